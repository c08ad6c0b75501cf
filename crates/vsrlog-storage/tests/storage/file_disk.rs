//! Storage on a real file system.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore};
use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::storage::{DurableState, WriteOperation};
use vsrlog_format::types::OpNumber;
use vsrlog_storage::{BLOCK_SIZE, StorageOptions};
use vsrlog_storage::{Block, Disk, FileDisk, LogIterator, Storage, StorageError, format_directory};

use crate::fixture::*;

/// The system's temporary directory may be a file system without direct I/O.
fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn open_storage(path: &Path) -> Storage {
    let disk = Arc::new(FileDisk::open(path).unwrap());
    Storage::open(disk, &create_identity(), &create_options()).unwrap()
}

/// Writes more segments than `FileDisk` keeps open.
fn write_log(path: &Path) -> EntryRange {
    let disk = FileDisk::open(path).unwrap();
    format_directory(&disk, &create_identity(), DurableState::default()).unwrap();
    drop(disk);
    let mut storage = open_storage(path);
    while storage.preparer.run_step().unwrap().is_some() {}
    let entries = create_entries(LogHead::default(), 1, &[30_000; 70]);
    let operation = WriteOperation::Append { entries: entries.clone(), commit: OpNumber(60) };
    write_operation(&mut storage.writer, operation).unwrap();
    entries
}

#[test]
fn log_survives_reopening_and_is_iterable_read_only() {
    let directory = create_directory();
    let entries = write_log(directory.path());
    let disk = Arc::new(FileDisk::open_read_only(directory.path()).unwrap());
    let iterated: Vec<_> = LogIterator::open(disk).unwrap().map(Result::unwrap).collect();
    assert_eq!(iterated, *entries);
    let mut storage = open_storage(directory.path());
    assert_opened_log(&mut storage, &entries);
    assert!(storage.stored_state.damaged_ranges.is_empty());
}

#[test]
fn s6_changed_short_and_missing_files_are_damaged_ranges() {
    let directory = create_directory();
    let entries = write_log(directory.path());
    let open_file = |name| fs::File::options().write(true).open(directory.path().join(name));
    open_file("wal-0000000001").unwrap().write_all_at(b"damage", 1000).unwrap();
    open_file("wal-0000000003").unwrap().set_len(40_001).unwrap();
    fs::remove_file(directory.path().join("wal-0000000005")).unwrap();
    open_file("superblock-a").unwrap().set_len(100).unwrap();
    let mut storage = open_storage(directory.path());
    assert_opened_log(&mut storage, &entries);
    assert_eq!(storage.stored_state.damaged_ranges, [1..=1, 6..=6, 9..=10].map(to_op_range));
    assert!(!storage.stored_state.durable_state.is_empty);
}

#[test]
fn copy_of_a_directory_opens() {
    let (original, copy) = (create_directory(), create_directory());
    let entries = write_log(original.path());
    for entry in fs::read_dir(original.path()).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }

    assert_opened_log(&mut open_storage(original.path()), &entries);
    assert_opened_log(&mut open_storage(copy.path()), &entries);
}

#[test]
fn directory_is_locked_until_its_disk_is_dropped() {
    let directory = create_directory();
    let disk = FileDisk::open(directory.path()).unwrap();
    for result in [FileDisk::open(directory.path()), FileDisk::open_read_only(directory.path())] {
        assert!(
            matches!(result, Err(StorageError::DirectoryLocked(path)) if path == directory.path())
        );
    }
    drop(disk);
    FileDisk::open(directory.path()).unwrap();
}

#[test]
fn missing_directory_opens_as_an_empty_replica_but_not_read_only() {
    let directory = create_directory();
    let path = directory.path().join("missing/replica-2");
    assert!(FileDisk::open_read_only(&path).unwrap_err().to_string().contains("replica-2"));
    assert!(open_storage(&path).stored_state.durable_state.is_empty);
}

#[test]
fn recycled_segments_and_chunks_survive_reopening() {
    let directory = create_directory();
    let mut log = write_log(directory.path()).to_vec();
    let count_segments = || {
        let names = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("wal-")).count()
    };
    let segment_count = count_segments();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let options = vsrlog_storage::StorageOptions { log_retention: 0, ..create_options() };
    let mut storage = Storage::open(disk, &create_identity(), &options).unwrap();
    let bytes = create_bytes(1, 300_000);
    let id = ChunkId::compute(&bytes);
    storage.chunks.write_chunk(id, &bytes).unwrap();
    storage.chunks.sync_chunks().unwrap();
    let operation = WriteOperation::SaveCheckpoint(create_checkpoint(&log));
    write_operation(&mut storage.writer, operation).unwrap();
    let entries = create_entries(get_head(&log), 1, &[20_000; 61]);
    log.extend_from_slice(&entries);
    let operation = WriteOperation::Append { entries, commit: OpNumber(70) };
    write_operation(&mut storage.writer, operation).unwrap();
    drop(storage);

    let mut storage = open_storage(directory.path());
    assert_opened_log(&mut storage, &log);
    let state = &storage.stored_state;
    assert!(state.damaged_ranges.is_empty() && !state.has_discarded_tail);
    assert_eq!((state.trimmed_op, count_segments()), (OpNumber(70), segment_count));
    assert_eq!(storage.chunks.read_chunk(id).unwrap(), bytes);
}

#[test]
fn check_and_write_fail_for_a_file_that_something_else_has_removed_or_replaced() {
    type Change = fn(&Path) -> std::io::Result<()>;
    let changes: [(Change, bool); 4] = [
        (|path| fs::remove_file(path.join("renamed")), true),
        (|path| fs::rename(path.join("foreign"), path.join("renamed")), true),
        (|path| fs::remove_file(path.join("other")), false),
        (|path| fs::remove_dir_all(path.join("nested")), false),
    ];
    for (change_directory, is_write_affected) in changes {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (disk, blocks) = (FileDisk::open(directory.path()).unwrap(), Block::allocate_zeroed(1));
        fs::write(directory.path().join("foreign"), [0; 4096]).unwrap();
        for name in ["first", "other", "nested/a", "nested/b"] {
            disk.allocate_file(name, 1).unwrap();
        }
        disk.rename_file("first", "renamed").unwrap();
        disk.delete_file("nested/a").unwrap();
        disk.write_blocks("renamed", 0, &blocks).unwrap();
        disk.check_files().unwrap();

        change_directory(directory.path()).unwrap();
        assert!(disk.check_files().is_err());
        assert_eq!(disk.write_blocks("renamed", 0, &blocks).is_err(), is_write_affected);
    }
}

#[test]
fn chunks_that_shrink_return_their_space_and_those_that_are_replaced_do_not() {
    let directory = create_directory();
    let disk = FileDisk::open(directory.path()).unwrap();
    format_directory(&disk, &create_identity(), DurableState::default()).unwrap();
    drop(disk);
    let store = open_storage(directory.path()).chunks;
    let write_chunks = |seeds: std::ops::Range<u64>| -> Vec<ChunkId> {
        let write_chunk = |seed| {
            let bytes = create_bytes(seed, 1 << 20);
            store.write_chunk(ChunkId::compute(&bytes), &bytes).unwrap();
            ChunkId::compute(&bytes)
        };
        seeds.map(write_chunk).collect()
    };
    let path = directory.path().join(vsrlog_storage::CHUNK_FILE_NAME);
    let measure_used_mib = || (fs::metadata(&path).unwrap().blocks() * 512) >> 20;
    let mut ids = Vec::new();
    for round in 0..3 {
        ids = write_chunks(round * 20..round * 20 + 20);
        store.retain_chunks(&ids.iter().copied().collect()).unwrap();
    }
    assert!(measure_used_mib() >= 40);
    ids = ids.into_iter().step_by(7).collect();
    store.retain_chunks(&ids.iter().copied().collect()).unwrap();
    assert_eq!(measure_used_mib(), 3);
    ids.extend(write_chunks(60..70));
    store.sync_chunks().unwrap();
    drop(store);
    let store = open_storage(directory.path()).chunks;
    assert_eq!(crate::chunks::list_unavailable(&store, &ids), []);
}

/// XFS refuses a range that exceeds the free space, even if most of it is allocated. A hole shows the
/// range on any file system.
#[test]
fn extension_of_a_file_requests_space_only_for_its_new_blocks() {
    let directory = create_directory();
    let disk = FileDisk::open(directory.path()).unwrap();
    disk.allocate_file("file", 1_000).unwrap();
    disk.discard_blocks("file", 0..900).unwrap();

    disk.allocate_file("file", 1_100).unwrap();

    let metadata = fs::metadata(directory.path().join("file")).unwrap();
    assert_eq!(metadata.len(), 1_100 * BLOCK_SIZE as u64);
    assert!((200..1_000).contains(&(metadata.blocks() * 512 / BLOCK_SIZE as u64)), "{metadata:?}");
}

#[test]
fn sparse_copy_of_a_directory_gets_the_space_of_its_reserve_and_segments() {
    let directory = create_directory();
    let options =
        StorageOptions { segment_size: 1 << 20, reserve_margin: 1 << 20, ..create_options() };
    let open_and_prepare = || {
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let mut storage = Storage::open(disk, &create_identity(), &options).unwrap();
        while storage.preparer.run_step().unwrap().is_some() {}
        storage
    };
    let list_large_files = || -> Vec<_> {
        let entries = ["", "reserve"].map(|name| directory.path().join(name).read_dir().unwrap());
        let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.metadata().unwrap().len() >= 1 << 18).collect()
    };
    let entries = create_entries(LogHead::default(), 1, &[30_000]);
    let operation = WriteOperation::Append { entries, commit: OpNumber(0) };
    write_operation(&mut open_and_prepare().writer, operation).unwrap();
    for path in list_large_files() {
        let content = fs::read(&path).unwrap();
        let data_size = content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        let file = fs::File::create(&path).unwrap();
        file.write_all_at(&content[..data_size], 0).unwrap();
        file.set_len(content.len() as u64).unwrap();
    }

    let storage = open_and_prepare();

    assert_eq!(storage.stored_state.head.op, OpNumber(1));
    assert!(storage.preparer.get_disk_status().reserve_bytes >= options.reserve_margin);
    for path in list_large_files() {
        let metadata = path.metadata().unwrap();
        assert!(metadata.blocks() * 512 >= metadata.len(), "{path:?} is sparse");
    }
}

/// No test can cut a drive's power, so this checks the flag on which the durability of each write depends.
#[test]
fn files_are_written_through_descriptors_with_o_dsync() {
    let directory = create_directory();
    let path = directory.path().canonicalize().unwrap().join("file");
    for is_new in [true, false] {
        let disk = FileDisk::open(directory.path()).unwrap();
        if is_new {
            disk.allocate_file("file", 1).unwrap();
        }
        disk.write_blocks("file", 0, &Block::allocate_zeroed(1)).unwrap();

        let mut entries = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let entry =
            entries.find(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path));
        let info_path = Path::new("/proc/self/fdinfo").join(entry.unwrap().file_name());
        let info = fs::read_to_string(info_path).unwrap();
        let flags = info.lines().find_map(|line| line.strip_prefix("flags:")).unwrap();
        let flags = i32::from_str_radix(flags.trim(), 8).unwrap();
        assert_ne!(flags & rustix::fs::OFlags::DSYNC.bits() as i32, 0, "the flags are {flags:o}");
    }
}

#[test]
fn unlinked_file_is_freed_in_parts_unless_it_has_another_link() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    let (path, link_path) = (directory.path().join("history/file"), directory.path().join("link"));
    let size = (5 << 20) / 2;

    disk.allocate_file("history/file", size / 4096).unwrap();
    let file = std::fs::File::open(&path).unwrap();
    let space = disk.unlink_file("history/file").unwrap();
    assert!(!path.exists());
    let steps = Vec::from_iter(space.map(|part_size| (part_size, file.metadata().unwrap().len())));
    assert_eq!(steps, [(1 << 20, 3 << 19), (1 << 20, 1 << 19), (1 << 19, 0)]);

    disk.allocate_file("history/file", size / 4096).unwrap();
    std::fs::hard_link(&path, &link_path).unwrap();
    assert_eq!(disk.unlink_file("history/file").unwrap().count(), 0);
    assert!(!path.exists());
    assert_eq!(link_path.metadata().unwrap().len(), size);
}

#[test]
fn extended_file_is_sparse_and_never_shrinks() {
    let directory = create_directory();
    let (disk, name) = (FileDisk::open(directory.path()).unwrap(), "history/0/segment");

    disk.extend_file(name, 4_096).unwrap();
    disk.write_blocks(name, 4_095, &[Block([7; BLOCK_SIZE])]).unwrap();
    disk.extend_file(name, 1).unwrap();

    assert!(disk.count_allocated_blocks(name).unwrap() < 64);
    let mut blocks = Block::allocate_zeroed(2);
    disk.read_blocks(name, 4_094, &mut blocks).unwrap();
    assert!([blocks[0].0, blocks[1].0] == [[0; BLOCK_SIZE], [7; BLOCK_SIZE]]);
}
