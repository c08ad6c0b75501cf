//! Segments of the history that share the bodies of large entries with the files of the log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkStore};
use vsrlog_checkpoint::history_store::{Archive, ArchiveError, SegmentId, TieredStore};
use vsrlog_format::entry::{Entry, EntryRange};
use vsrlog_format::storage::WriteOperation;
use vsrlog_format::types::OpNumber;
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{BLOCK_SIZE, Disk, StorageOptions, format_history_file_name};

use crate::fixture::{
    Fixture, create_bytes, create_checkpoint, create_entry, create_options, get_head,
    write_operation,
};

/// About 6 MiB. The small bodies are literals, and the last of them is in a record that continues in further blocks.
const BODY_SIZES: [usize; 10] =
    [1_900_000, 100, 20_000, 1_500_000, 17_000, 17_000, 9_000, 1_200_000, 800_000, 700_001];

type DamageFn<'a> = &'a dyn Fn(&MemoryDisk);

fn create_fixture() -> Fixture {
    Fixture::new(StorageOptions { segment_size: 2 << 20, log_retention: 0, ..create_options() })
}

fn open_store(fixture: &Fixture) -> TieredStore {
    TieredStore::open(fixture.storage.chunks.clone(), fixture.storage.segments.clone(), None)
        .unwrap()
}

/// Returns the bodies of `entries` as the plain log stores them: with another header, and after the end of the previous one.
fn create_content(entries: &[Entry]) -> Vec<u8> {
    let mut content = Vec::new();
    for entry in entries {
        content.extend(create_bytes(entry.get_header().op.0, 20));
        content.extend_from_slice(&entry.get_body()[5..]);
    }
    content
}

/// Returns a fixture whose log has the bodies of a segment, with the id and the content of that segment.
fn prepare_segment() -> (Fixture, SegmentId, Vec<u8>) {
    let mut fixture = create_fixture();
    fixture.append_entries(0, &BODY_SIZES);
    let content = create_content(&fixture.log);
    (fixture, compute_id(&content), content)
}

fn compute_id(content: &[u8]) -> SegmentId {
    SegmentId { number: 0, hash: [content[content.len() / 2]; 16], size: content.len() }
}

fn write_segment(fixture: &Fixture, id: SegmentId, content: &[u8]) -> Result<(), CheckpointError> {
    let (chunks, segments) = (fixture.storage.chunks.clone(), fixture.storage.segments.clone());
    TieredStore::open(chunks, segments, None)?.write_segment(id, content, &mut drop)
}

fn read_segment(fixture: &Fixture, id: SegmentId) -> Result<Vec<u8>, CheckpointError> {
    open_store(fixture).read_chunk(id.to_chunk_id()).map(Vec::from)
}

fn list_history_files(disk: &MemoryDisk) -> Vec<String> {
    let name = format_history_file_name(0);
    Vec::from_iter(
        disk.list_files()
            .unwrap()
            .iter()
            .filter_map(|other| Some(other.strip_prefix(&name)?.to_owned())),
    )
}

/// Trims the whole log, and writes so many entries that every file is recycled or replaced.
fn overwrite_log(fixture: &mut Fixture) -> Result<(), vsrlog_storage::StorageError> {
    for _ in 0..3 {
        fixture.save_checkpoint(fixture.log.len())?;
        fixture.replace_entries(fixture.log.len(), 0, &[1_900_000; 3], 0)?;
    }
    Ok(())
}

#[test]
fn large_bodies_are_stored_once_and_outlive_the_log() {
    let (mut fixture, id, content) = prepare_segment();
    let used_bytes = fixture.disk.count_used_bytes();

    write_segment(&fixture, id, &content).unwrap();

    assert_eq!(list_history_files(&fixture.disk), [".log-0", ".log-1", ".log-2", ".log-3", ".map"]);
    assert!(fixture.disk.count_used_bytes() - used_bytes < content.len() as u64 / 40);
    overwrite_log(&mut fixture).unwrap();
    fixture.restart_and_compare();
    assert!(!fixture.disk.list_files().unwrap().contains(&"wal-0000000001".to_owned()));
    let object =
        fixture.storage.segments.read_blocks(0, 0..id.get_object_size() as usize / BLOCK_SIZE);
    assert!(object.unwrap() == id.encode_object(&content));
    let (store, mut rng) = (open_store(&fixture), fastrand::Rng::with_seed(1));
    for _ in 0..200 {
        let start = rng.usize(..content.len());
        let range = start..content.len().min(start + (1 << rng.u32(..20)));
        assert!(
            store.read_ranges(&[(id.to_chunk_id(), range.clone())]).unwrap()[0] == content[range]
        );
    }

    fixture.storage.segments.delete_segment(0).unwrap();
    assert_eq!(list_history_files(&fixture.disk), [""; 0]);
}

#[test]
fn spare_files_are_not_zero_filled_while_the_history_links_them() {
    for is_linked in [true, false] {
        let (mut fixture, id, content) = prepare_segment();
        write_segment(&fixture, id, &content).unwrap();
        if !is_linked {
            write_segment(&fixture, SegmentId { number: 1, ..id }, &create_bytes(1, content.len()))
                .unwrap();
        }
        fixture.save_checkpoint(fixture.log.len()).unwrap();

        let written_bytes: usize =
            std::iter::from_fn(|| fixture.storage.preparer.run_step().unwrap()).sum();

        assert_eq!(written_bytes >> 20, if is_linked { 0 } else { 4 });
    }
}

#[test]
fn repetitive_bodies_are_linked() {
    let mut fixture = create_fixture();
    for first_number in (0..5_000_u64).step_by(100) {
        let mut body = vec![1; 5 + 100 * 1_024];
        for (number, record) in (first_number..).zip(body[5..].chunks_mut(1_024)) {
            record[..8].copy_from_slice(&number.to_le_bytes());
        }
        fixture.log.push(create_entry(&get_head(&fixture.log), 0, body));
    }
    let (entries, content) =
        (EntryRange::new(fixture.log.clone()).unwrap(), create_content(&fixture.log));
    write_operation(
        &mut fixture.storage.writer,
        WriteOperation::Append { entries, commit: OpNumber(0) },
    )
    .unwrap();
    let (id, used_bytes) = (compute_id(&content), fixture.disk.count_used_bytes());

    write_segment(&fixture, id, &content).unwrap();

    assert!(fixture.disk.count_used_bytes() - used_bytes < content.len() as u64 / 40);
    assert!(read_segment(&fixture, id).unwrap() == content);
}

#[test]
fn body_that_differs_in_one_byte_is_not_linked() {
    let (fixture, _, mut content) = prepare_segment();
    *content.last_mut().unwrap() ^= 1;
    let id = compute_id(&content);

    write_segment(&fixture, id, &content).unwrap();

    assert!(list_history_files(&fixture.disk).contains(&".map".to_owned()));
    assert!(read_segment(&fixture, id).unwrap() == content);
}

#[test]
fn segment_is_copied_if_the_log_is_sparse_or_trimmed() {
    let mut sparse_fixture = create_fixture();
    sparse_fixture.append_entries(0, &[900_000; 11]);
    let content = create_content(&Vec::from_iter(sparse_fixture.log.iter().step_by(2).cloned()));
    let sparse_segment = (sparse_fixture, compute_id(&content), content);
    let mut trimmed_segment = prepare_segment();
    overwrite_log(&mut trimmed_segment.0).unwrap();

    for (fixture, id, content) in [sparse_segment, trimmed_segment] {
        write_segment(&fixture, id, &content).unwrap();

        assert_eq!(list_history_files(&fixture.disk), [""]);
        assert!(read_segment(&fixture, id).unwrap() == content);
    }
}

#[test]
fn segment_is_copied_until_large_bodies_fill_half_of_the_log_file() {
    for (later_body_count, expected) in [(0, &[""][..]), (2, &[".log-0", ".map"])] {
        let mut fixture =
            Fixture::new(StorageOptions { segment_size: 16 << 20, ..create_options() });
        fixture.append_entries(0, &BODY_SIZES);
        let content = create_content(&fixture.log);
        let id = compute_id(&content);
        for _ in 0..later_body_count {
            fixture.append_entries(0, &[1_900_000]);
        }

        write_segment(&fixture, id, &content).unwrap();

        assert_eq!(list_history_files(&fixture.disk), expected);
        assert!(read_segment(&fixture, id).unwrap() == content);
    }
}

#[test]
fn segment_is_copied_if_the_file_system_reports_no_link_counts() {
    let (mut fixture, id, content) = prepare_segment();
    fixture.disk.disable_link_counts();

    write_segment(&fixture, id, &content).unwrap();
    overwrite_log(&mut fixture).unwrap();

    assert!(read_segment(&fixture, id).unwrap() == content);
    assert_eq!(list_history_files(&fixture.disk), [""]);
}

/// An archive that receives no request, because no history worker runs.
struct UnusedArchive;

impl Archive for UnusedArchive {
    fn get_location(&self) -> String {
        "unused".to_owned()
    }

    fn put_segment(&self, _: SegmentId, _: Bytes) -> Result<(), ArchiveError> {
        unreachable!()
    }

    fn sync_segment(&self, _: SegmentId) -> Result<(), ArchiveError> {
        unreachable!()
    }

    fn read_segment(&self, _: SegmentId, _: Range<u64>) -> Result<Option<Bytes>, ArchiveError> {
        unreachable!()
    }

    fn delete_segments_before(&self, _: u64) -> Result<(), ArchiveError> {
        unreachable!()
    }
}

#[test]
fn segment_with_an_archive_occupies_the_size_that_the_local_budget_counts() {
    let (fixture, id, content) = prepare_segment();
    let (chunks, segments) = (fixture.storage.chunks.clone(), fixture.storage.segments.clone());
    let store = TieredStore::open(chunks, segments, Some(Arc::new(UnusedArchive))).unwrap();

    store.write_segment(id, &content, &mut drop).unwrap();

    assert_eq!(list_history_files(&fixture.disk), [""]);
    assert_eq!(fixture.storage.segments.get_size(0).unwrap(), id.get_object_size());
}

#[test]
fn power_loss_at_any_point_keeps_a_finished_segment_and_leaves_no_file_after_a_deletion() {
    for operation_count in 0.. {
        let (mut fixture, id, content) = prepare_segment();
        fixture.disk.set_seed(operation_count);
        fixture.disk.schedule_power_loss(operation_count);
        let is_written = write_segment(&fixture, id, &content).is_ok();
        // This trims every linked file but the last, and replaces the first.
        let operation = WriteOperation::SaveCheckpoint(create_checkpoint(&fixture.log));
        let is_finished = write_operation(&mut fixture.storage.writer, operation).is_ok()
            && fixture.storage.preparer.run_step().is_ok();
        fixture.restart_and_compare();

        if is_written {
            assert!(list_history_files(&fixture.disk).contains(&".map".to_owned()));
        } else {
            write_segment(&fixture, id, &content).unwrap();
        }
        overwrite_log(&mut fixture).unwrap();
        assert!(
            read_segment(&fixture, id).unwrap() == content,
            "after {operation_count} operations"
        );

        fixture.disk.schedule_power_loss(operation_count % 16);
        let _ = fixture.storage.segments.delete_segment(0);
        fixture.restart_storage();
        let has_files = !list_history_files(&fixture.disk).is_empty();
        assert_eq!(fixture.storage.segments.get_size(0).unwrap() > 0, has_files);
        fixture.storage.segments.delete_segment(0).unwrap();
        assert_eq!(list_history_files(&fixture.disk), [""; 0]);
        if is_finished {
            return assert!(operation_count > 15);
        }
    }
}

fn copy_segment(fixture: &Fixture, id: SegmentId) -> Result<(), CheckpointError> {
    let (chunks, segments) = (fixture.storage.chunks.clone(), fixture.storage.segments.clone());
    TieredStore::open(chunks, segments, None)?.copy_linked_segment(id, &mut drop).map(drop)
}

#[test]
fn power_loss_at_any_point_of_a_copy_keeps_the_segment_and_leaks_no_file() {
    let (mut linked_fixture, id, content) = prepare_segment();
    write_segment(&linked_fixture, id, &content).unwrap();
    overwrite_log(&mut linked_fixture).unwrap();
    for operation_count in 0.. {
        let mut fixture = linked_fixture.open_copy(MemoryDisk::clone(&linked_fixture.disk));
        fixture.disk.set_seed(operation_count);
        fixture.disk.schedule_power_loss(operation_count);
        let is_finished = copy_segment(&fixture, id).is_ok();
        fixture.restart_storage();
        assert!(read_segment(&fixture, id).unwrap() == content, "{operation_count} operations");

        let deleting_fixture = fixture.open_copy(MemoryDisk::clone(&fixture.disk));
        deleting_fixture.storage.segments.delete_segment(0).unwrap();
        assert_eq!(list_history_files(&deleting_fixture.disk), [""; 0]);

        if fixture.storage.segments.find_link_offset(0).unwrap().is_some() {
            assert!(!is_finished);
            copy_segment(&fixture, id).unwrap();
        }
        assert_eq!(list_history_files(&fixture.disk), [""]);
        assert!(read_segment(&fixture, id).unwrap() == content, "{operation_count} operations");
        if is_finished {
            return assert!(operation_count > 15);
        }
    }
}

#[test]
fn segment_keeps_its_links_if_it_is_damaged_or_written_or_the_disk_is_full() {
    let (linked_fixture, id, content) = prepare_segment();
    write_segment(&linked_fixture, id, &content).unwrap();
    let (expected, object) = (list_history_files(&linked_fixture.disk), id.encode_object(&content));
    let open_fixture = || linked_fixture.open_copy(MemoryDisk::clone(&linked_fixture.disk));

    let fixture = open_fixture();
    fixture.disk.mark_unreadable(&(format_history_file_name(0) + ".log-1"), 100);
    copy_segment(&fixture, id).unwrap();
    assert_eq!(list_history_files(&fixture.disk), expected);

    let fixture = open_fixture();
    fixture.disk.set_capacity(fixture.disk.count_used_bytes() + (1 << 20));
    assert_eq!(copy_segment(&fixture, id), Err(CheckpointError::DiskFull));
    assert_eq!(list_history_files(&fixture.disk), expected);

    let fixture = open_fixture();
    let segments = &fixture.storage.segments;
    let read_after_write =
        || segments.write_blocks(0, 0, &[1; BLOCK_SIZE]).map(|()| object.to_vec());
    drop(segments.replace_links(id, &mut std::iter::once_with(read_after_write)).unwrap());
    assert_eq!(list_history_files(&fixture.disk)[1..], expected);
    assert_eq!(segments.read_blocks(0, 0..1).unwrap(), [1; BLOCK_SIZE]);
}

#[test]
fn damage_to_the_map_or_a_linked_file_is_repaired_from_a_peer() {
    let (mut peer_fixture, id, content) = prepare_segment();
    write_segment(&peer_fixture, id, &content).unwrap();
    overwrite_log(&mut peer_fixture).unwrap();
    let (peer, name) = (open_store(&peer_fixture), format_history_file_name(0));
    let (map_name, link_name) = (&format!("{name}.map"), &format!("{name}.log-1"));
    let last_map_block = peer_fixture.disk.get_block_count(map_name).unwrap() - 1;
    // Each has the most blocks that its repair may need.
    let faults: [(DamageFn<'_>, u64); 8] = [
        (&|disk| disk.flip_bit(link_name, 100 * BLOCK_SIZE + 9), 1),
        (&|disk| disk.mark_unreadable(link_name, 100), 2),
        (&|disk| disk.truncate_file(link_name, 300), 100),
        (&|disk| disk.remove_file(link_name), 400),
        (&|disk| disk.corrupt_block(map_name, 0), 64),
        (&|disk| disk.corrupt_block(map_name, last_map_block), 64),
        (&|disk| disk.mark_unreadable(map_name, 3), 64),
        (&|disk| disk.truncate_file(map_name, 22), 256),
    ];
    for (index, (damage_disk, max_block_count)) in faults.into_iter().enumerate() {
        let disk = MemoryDisk::clone(&peer_fixture.disk);
        damage_disk(&disk);
        let mut fixture = peer_fixture.open_copy(disk);
        let (store, mut repaired_bytes) = (open_store(&fixture), 0);

        while let Err(error) = store.read_chunk(id.to_chunk_id()) {
            let CheckpointError::Unavailable(range) = error else { panic!("{error}") };
            assert_eq!(fixture.storage.segments.has_read_errors(), [1, 6].contains(&index));
            store.write_chunk(range, &peer.read_chunk(range).unwrap()).unwrap();
            repaired_bytes += range.size;
        }

        assert!(
            (1..=max_block_count).contains(&(repaired_bytes / BLOCK_SIZE as u64)),
            "fault {index}: {repaired_bytes}"
        );
        assert!(!fixture.storage.segments.has_read_errors(), "fault {index}");
        fixture.restart_storage();
        assert!(read_segment(&fixture, id).unwrap() == content, "fault {index}");
    }
}

#[test]
fn only_a_small_repair_takes_space_from_the_reserve() {
    let options = StorageOptions { reserve_margin: 8 << 20, ..create_fixture().options };
    let mut fixture = Fixture::new(options);
    fixture.append_entries(0, &BODY_SIZES);
    let content = create_content(&fixture.log);
    let (id, segments) = (compute_id(&content), fixture.storage.segments.clone());
    write_segment(&fixture, id, &content).unwrap();
    while fixture.storage.preparer.run_step().unwrap().is_some() {}
    fixture.disk.flip_bit(&(format_history_file_name(0) + ".log-0"), 10 * BLOCK_SIZE + 9);
    fixture.disk.set_capacity(fixture.disk.count_used_bytes());
    let object = id.encode_object(&content);

    assert_eq!(segments.write_blocks(0, 0, &object), Err(CheckpointError::DiskFull));
    assert!(read_segment(&fixture, id).is_err());
    segments.write_blocks(0, 0, &object[..64 * BLOCK_SIZE]).unwrap();

    assert!(read_segment(&fixture, id).unwrap() == content);
}

#[test]
fn deletion_removes_the_links_after_a_missing_one() {
    let (fixture, id, content) = prepare_segment();
    write_segment(&fixture, id, &content).unwrap();
    for extension in [".log-0", ".log-2"] {
        fixture.disk.remove_file(&(format_history_file_name(0) + extension));
    }

    fixture.storage.segments.delete_segment(0).unwrap();

    assert_eq!(list_history_files(&fixture.disk), [""; 0]);
}

#[test]
fn any_damage_to_the_start_of_a_record_yields_the_content_or_an_error() {
    let (fixture, id, content) = prepare_segment();
    write_segment(&fixture, id, &content).unwrap();
    let (store, map_name) = (open_store(&fixture), format_history_file_name(0) + ".map");
    let (intact_disk, range) = (MemoryDisk::clone(&fixture.disk), 783_360..1_044_480);
    // The header and the pieces of the fourth part.
    for offset in (0..16).chain(1_040..1_090).flat_map(|offset| [offset; 4]) {
        fixture.disk.flip_bit(&map_name, 3 * BLOCK_SIZE + offset);

        match store.read_ranges(&[(id.to_chunk_id(), range.clone())]) {
            Ok(bytes) => assert!(bytes[0] == content[range.clone()]),
            Err(error) => assert!(matches!(error, CheckpointError::Unavailable(_)), "{error}"),
        }
        fixture.disk.restore_file(&map_name, &intact_disk);
    }
}
