//! The contract of [`ObjectStorage`] on a directory. The tests of `vsrlog-cli` cover S3.

use vsrlog_checkpoint::checkpoint::block::BLOCK_SIZE;
use vsrlog_checkpoint::history_store::{Archive, SegmentId};

use super::*;

fn open_directory(path: impl Into<PathBuf>) -> ObjectStorage {
    ObjectStorage::open(&Location::Directory(path.into())).unwrap()
}

#[test]
fn other_users_cannot_enter_a_new_or_existing_archive() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let open_archive =
        || SegmentObjects::new(&Arc::new(open_directory(directory.path())), "cluster");
    let path = directory.path().join("cluster");
    let read_mode = || path.metadata().unwrap().permissions().mode() & 0o7777;
    open_archive().write_marker().unwrap();
    assert_eq!(read_mode() & 0o007, 0);
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o1775)).unwrap();
    open_archive().check_marker().unwrap();
    assert_eq!(read_mode(), 0o1770);
}

#[test]
fn marker_id_changes_only_if_the_marker_was_missing() {
    let directory = tempfile::tempdir().unwrap();
    let archive = SegmentObjects::new(&Arc::new(open_directory(directory.path())), "cluster");
    let renew_marker_id = || {
        archive.renew_marker().unwrap();
        archive.check_marker().unwrap();
        archive.find_marker_id().unwrap()
    };
    archive.write_marker().unwrap();
    let mut previous_id = 0;
    for _ in 0..2 {
        assert_eq!(renew_marker_id(), previous_id);
        std::fs::remove_file(directory.path().join("cluster/marker")).unwrap();
        let marker_id = renew_marker_id();
        assert_ne!(marker_id, previous_id);
        previous_id = marker_id;
    }
}

#[test]
fn other_users_cannot_enter_an_archive_that_has_no_marker_yet() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let archive = SegmentObjects::new(&Arc::new(open_directory(directory.path())), "cluster");
    let (content, mut id) = (b"records", SegmentId { size: 7, ..SegmentId::default() });
    id.hash[..8]
        .copy_from_slice(&vsrlog_checkpoint::checkpoint::ChunkId::compute(content).hash[..8]);
    archive.write_verified(id, content).unwrap();
    let mode = directory.path().join("cluster").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o007, 0);
}

#[test]
fn archive_that_other_users_may_write_stays_shared() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster");
    std::fs::create_dir(&path).unwrap();
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o777)).unwrap();
    let archive = SegmentObjects::new(&Arc::new(open_directory(directory.path())), "cluster");
    archive.write_marker().unwrap();
    archive.check_marker().unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o777);
}

#[test]
fn objects_are_written_read_listed_and_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let storage = open_directory(directory.path().join("a b%20#1/../c?"));
    std::fs::create_dir(directory.path().join("a b%20#1")).unwrap();
    storage.create_directory().unwrap();
    for (name, content) in [("x/1", "old"), ("x/1", "0123456789"), ("x/y/2", "")] {
        storage.write_object(name, content.into()).unwrap();
    }
    assert_eq!(std::fs::read(directory.path().join("c?/x/1")).unwrap(), b"0123456789");
    assert_eq!(storage.read_object("x/y/2").unwrap(), Some(Bytes::new()));
    assert_eq!(storage.read_size("x/1").unwrap(), Some(10));
    assert_eq!(storage.read_range("x/1", 7..10).unwrap(), Some("789".into()));
    for range in [7..11, 10..11, 20..30] {
        assert_eq!(storage.read_range("x/1", range).unwrap(), None);
    }
    assert_eq!(storage.list_children("x").unwrap(), ["x/1", "x/y"]);
    storage
        .delete_objects::<ObjectError>(&["x/0".to_owned(), "x/1".to_owned()], &|| Ok(()))
        .unwrap();
    assert_eq!(storage.read_object("x/1").unwrap(), None);
    assert_eq!(storage.read_size("x/1").unwrap(), None);
    assert_eq!(storage.read_range("x/1", 0..1).unwrap(), None);
}

#[test]
fn missing_directory_is_an_error_and_is_not_created_by_a_write() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("unmounted");
    let storage = open_directory(&path);
    let error = storage.write_object("a", Bytes::new()).unwrap_err().to_string();
    assert!(error.contains("cannot write") && error.contains("No such file"), "{error}");
    assert!(storage.read_object("a").is_err() && !path.exists());
}

#[test]
fn cancellation_ends_a_call_that_hangs_in_the_file_system() {
    let directory = tempfile::tempdir().unwrap();
    // Opening a FIFO blocks until it has a writer.
    let mode = rustix::fs::Mode::RWXU;
    rustix::fs::mkfifoat(rustix::fs::CWD, directory.path().join("hung"), mode).unwrap();
    let storage = open_directory(directory.path());
    std::thread::scope(|scope| {
        let call = scope.spawn(|| storage.read_object("hung"));
        storage.write_object("other", Bytes::new()).unwrap();
        assert!(!call.is_finished());
        storage.cancel_calls();
        assert!(call.join().unwrap().unwrap_err().to_string().contains("cancelled"));
    });
    assert!(storage.read_object("other").is_err());
}

#[test]
fn deletion_of_segments_crosses_prefixes_and_spares_later_ones_and_other_objects() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Arc::new(open_directory(directory.path()));
    let segments = SegmentObjects::new(&storage, "history");
    segments.write_marker().unwrap();
    let numbers = [0, 1, 0xfff, 0x1000, 0x1001, 0xff_ffff, 0x100_0000, 0x100_1000, (1 << 48) - 1];
    let get_name = |number| segments.get_name(SegmentId { number, ..SegmentId::default() });
    let other_names = ["history/abc", "history/000000/000/0", "history2/000000/000/000000000000-0"];
    for name in numbers.map(get_name).iter().map(String::as_str).chain(other_names) {
        storage.write_object(name, Bytes::new()).unwrap();
    }
    let exists = |name: &str| storage.read_size(name).unwrap().is_some();
    for end in numbers.into_iter().filter(|&number| number != 0xff_ffff).chain([u64::MAX]) {
        segments.delete_segments_before(end).unwrap();
        assert_eq!(
            numbers.map(|number| exists(&get_name(number))),
            numbers.map(|number| number >= end),
            "{end:x}"
        );
    }
    assert!(other_names.into_iter().all(exists));
}

#[tokio::test]
async fn storage_can_be_used_and_dropped_inside_an_async_runtime() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(open_directory(directory.path()).read_size("a").unwrap(), None);
}

impl ObjectStorage {
    /// Returns an empty bucket that has conditional writes.
    pub(crate) fn create_in_memory() -> Self {
        let mut storage = open_directory("");
        storage.location = Location::Bucket("s3://memory".parse().unwrap());
        storage.backend = Backend::Bucket(Arc::new(object_store::memory::InMemory::new()));
        storage
    }
}

#[test]
fn deletion_removes_the_staged_files_of_its_segments() {
    let directory = tempfile::tempdir().unwrap();
    let segments = SegmentObjects::new(&Arc::new(open_directory(directory.path())), "history");
    let paths = [1, 2]
        .map(|number| directory.path().join(format!("history/000000/000/{number:012x}-ab#1")));
    std::fs::create_dir_all(paths[0].parent().unwrap()).unwrap();
    paths.iter().for_each(|path| std::fs::write(path, "record").unwrap());
    segments.delete_before::<ObjectError>(2, &|| Ok(())).unwrap();
    assert_eq!(paths.map(|path| path.exists()), [false, true]);
}

/// Opening a bucket sends no request.
#[cfg(feature = "cloud")]
#[test]
fn location_of_an_archive_has_its_endpoint_and_no_password() {
    let [first, second] = [1, 2].map(|port| {
        let url = format!("s3://bucket/a?endpoint=http://user:hidden@127.0.0.1:{port}");
        let storage = ObjectStorage::open(&Location::parse(url.as_ref()).unwrap()).unwrap();
        SegmentObjects::new(&Arc::new(storage), "cluster").get_location()
    });
    assert!(first != second && !first.contains("hidden"), "{first}");
}

#[test]
fn writer_fails_once_its_directory_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("mount");
    let storage = Arc::new(open_directory(&path));
    storage.create_directory().unwrap();
    let _lock = WriterLock::acquire(&storage).unwrap().unwrap();
    storage.write_object("first", Bytes::new()).unwrap();
    std::fs::rename(&path, directory.path().join("volume")).unwrap();
    std::fs::create_dir(&path).unwrap();
    let error = storage.write_object("second", Bytes::new()).unwrap_err().to_string();
    assert!(error.contains("unmounted or replaced"), "{error}");
    assert!(storage.read_object("first").is_err() && !path.join("second").exists());
}

#[test]
fn incomplete_upload_keeps_the_intact_blocks_of_the_stored_object() {
    let directory = tempfile::tempdir().unwrap();
    let mut bucket = open_directory(directory.path());
    bucket.location = Location::Bucket("memory://bucket".parse().unwrap());
    bucket.backend = Backend::Bucket(Arc::new(object_store::memory::InMemory::new()));
    let content = vec![7; 3 * BLOCK_SIZE];
    let id = SegmentId { size: content.len() as _, ..SegmentId::default() };
    let object = id.encode_object(&content);
    let erase_block = |index: usize| {
        let mut object = object.clone();
        object[index * BLOCK_SIZE..][..BLOCK_SIZE].fill(0);
        Bytes::from(object)
    };
    for storage in [open_directory(directory.path()), bucket].map(Arc::new) {
        let segments = SegmentObjects::new(&storage, "history");
        let read_object = || storage.read_object(&segments.get_name(id)).unwrap().unwrap();
        segments.write_marker().unwrap();
        segments.put_incomplete_segment(id, erase_block(3)).unwrap();
        assert!(read_object() == erase_block(3));
        for index in [0, 1] {
            segments.put_incomplete_segment(id, erase_block(index)).unwrap();
            assert!(read_object() == object, "the upload without block {index} removed a block");
        }
    }
}

#[test]
fn upload_does_not_recreate_an_archive_that_is_renamed_meanwhile() {
    let directory = tempfile::tempdir().unwrap();
    let [path, renamed_path] = ["archive", "renamed"].map(|name| directory.path().join(name));
    let segments = SegmentObjects::new(&Arc::new(open_directory(&path)), "cluster");
    segments.storage.create_directory().unwrap();
    segments.write_marker().unwrap();
    let uploads = [SegmentObjects::put_segment, SegmentObjects::put_incomplete_segment];
    for delay_us in (0..2_000).step_by(10) {
        std::thread::scope(|scope| {
            for (number, upload) in (0..8).zip(uploads.iter().cycle()) {
                let (segments, id) = (&segments, SegmentId { number, ..SegmentId::default() });
                scope.spawn(move || upload(segments, id, Bytes::new()));
            }
            std::thread::sleep(Duration::from_micros(delay_us));
            std::fs::rename(&path, &renamed_path).unwrap();
        });
        assert!(!path.exists(), "an upload recreated the archive at delay_us = {delay_us}");
        std::fs::rename(&renamed_path, &path).unwrap();
    }
}

#[test]
fn sync_of_a_segment_needs_its_intact_object_beside_the_marker() {
    let directory = tempfile::tempdir().unwrap();
    let segments = SegmentObjects::new(&Arc::new(open_directory(directory.path())), "cluster");
    let id = SegmentId { size: 3, ..SegmentId::default() };
    let (name, object) = (segments.get_name(id), Bytes::from(id.encode_object(b"abc")));
    segments.storage.write_object(&name, object.clone()).unwrap();
    let error = segments.sync_segment(id).unwrap_err().to_string();
    assert!(error.contains("marker of the cluster's archive"), "{error}");

    segments.write_marker().unwrap();
    segments.put_segment(id, vec![0; object.len()].into()).unwrap();
    assert!(segments.sync_segment(id).unwrap_err().to_string().contains("it differs"));
    segments.put_segment(id, object).unwrap();
    segments.sync_segment(id).unwrap();
}

/// Returns a bucket whose server sends `responses` in order, each with a status and the content of a `DeleteResult`.
#[cfg(feature = "cloud")]
fn open_scripted_bucket(responses: Vec<(u16, &'static str)>) -> ObjectStorage {
    use std::io::{BufRead, BufReader, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let bucket = object_store::aws::AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id("test-id")
        .with_secret_access_key("test-key")
        .with_retry(object_store::RetryConfig { max_retries: 0, ..Default::default() });
    std::thread::spawn(move || {
        for ((status, content), stream) in responses.into_iter().zip(listener.incoming()) {
            let mut stream = BufReader::new(stream.unwrap());
            let mut request = Vec::new();
            while !request.ends_with(b"</Delete>") {
                assert!(stream.read_until(b'>', &mut request).unwrap() > 0);
            }
            let body = format!("<DeleteResult>{content}</DeleteResult>");
            let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
            write!(stream.get_mut(), "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}")
                .unwrap();
        }
    });
    let mut storage = open_directory("unused");
    storage.backend = Backend::Bucket(Arc::new(bucket.build().unwrap()));
    storage
}

#[test]
#[cfg(feature = "cloud")]
fn server_errors_are_retried_and_network_errors_only_after_a_success() {
    let object_error =
        "<Error><Key>a</Key><Code>InternalError</Code><Message>Retry</Message></Error>";
    let (deleted, invalid_response) = ((200, "<Deleted><Key>a</Key></Deleted>"), (0, ""));
    let storage = open_scripted_bucket(
        [
            &[invalid_response][..],
            &[(500, ""), (200, object_error), deleted],
            &[invalid_response, (504, ""), deleted],
            &[(403, ""), deleted],
        ]
        .concat(),
    );

    let results =
        [(); 4].map(|()| storage.delete_objects::<ObjectError>(&["a".to_owned()], &|| Ok(())));

    assert_eq!(results.each_ref().map(Result::is_ok), [false, true, true, false], "{results:?}");
}

#[test]
#[cfg(feature = "cloud")]
fn throttled_deletion_is_repeated_only_while_the_lock_is_confirmed() {
    let object_error =
        "<Error><Key>a</Key><Code>SlowDown</Code><Message>Reduce the rate</Message></Error>";
    let responses =
        vec![(503, ""), (429, ""), (200, object_error), (200, "<Deleted><Key>a</Key></Deleted>")];
    for (max_confirmation_count, is_success_expected) in [(4, true), (3, false)] {
        let storage = open_scripted_bucket(responses.clone());
        let confirmation_count = std::cell::Cell::new(0);
        let confirm_lock = || {
            confirmation_count.set(confirmation_count.get() + 1);
            (confirmation_count.get() <= max_confirmation_count)
                .then_some(())
                .ok_or_else(|| storage.create_error("renew", "lock", "it has expired"))
        };

        let result = storage.delete_objects(&["a".to_owned()], &confirm_lock);

        assert_eq!(
            (result.is_ok(), confirmation_count.get()),
            (is_success_expected, 4),
            "{result:?}"
        );
    }
}
