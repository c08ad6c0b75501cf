//! The contract of [`ObjectStorage`] on a directory. The tests of `vsrlog-cli` cover S3.

use super::*;

fn open_directory(path: impl Into<PathBuf>) -> ObjectStorage {
    ObjectStorage::open(&Location::Directory(path.into())).unwrap()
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
    storage.delete_objects(&["x/0".to_owned(), "x/1".to_owned()]).unwrap();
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

#[tokio::test]
async fn storage_can_be_used_and_dropped_inside_an_async_runtime() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(open_directory(directory.path()).read_size("a").unwrap(), None);
}
