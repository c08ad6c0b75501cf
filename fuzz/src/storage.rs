//! The WAL and the superblock: a valid data directory is patched, opened, read and written.
//!
//! The offsets are those of `RecordHeader` and of the superblock's `Header` in `vsrlog-storage`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkId};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{
    DurableState, ReadCommand, ReadOutcome, WriteCommand, WriteOperation,
};
use vsrlog_format::types::{Checksum, Epoch, OpNumber, ReplicaId, View};
use vsrlog_storage::memory_disk::{MemoryDisk, SECTOR_SIZE};
use vsrlog_storage::{
    BLOCK_SIZE, Block, Disk, ReplicaIdentity, SUPERBLOCK_FILE_NAMES, Storage, StorageError,
    StorageOptions, format_directory,
};
use zerocopy::IntoBytes;

use crate::input::{CHECKSUM_SIZE, Input, read_u32, seal_bytes, seal_entries, write_bytes};
use crate::limit_allocation;

const SALT: u64 = 0x5a17;
const MAX_ALLOCATED_BYTES: usize = 16 << 20;
const MAX_PATCH_COUNT: usize = 8;

const RECORD_MAGIC: &[u8] = b"vsrlogWR";
const RECORD_HEADER_SIZE: usize = 224;
const RECORD_SEGMENT_OFFSET: usize = 48;
const RECORD_LAST_CHECKSUM_OFFSET: usize = 160;
const RECORD_PAYLOAD_SIZE_OFFSET: usize = 196;
const SECTOR_CONTENT_SIZE: usize = SECTOR_SIZE - 8;
const SUPERBLOCK_SIZE_OFFSET: usize = 28;

type Files = BTreeMap<String, Vec<Block>>;

/// A log of several segments and views, with a truncation, a repair and a checkpoint.
static ORIGINAL: LazyLock<Files> = LazyLock::new(|| {
    let disk = Arc::new(MemoryDisk::new(1));
    format_directory(&*disk, &create_identity(), DurableState::default()).unwrap();
    let mut storage = open_storage(&disk).unwrap();
    let first = create_entries(LogHead::default(), 1, &[0, 10, 20]);
    let truncated = create_entries(first.get_head(), 1, &[5000, 1]);
    let second = create_entries(first.get_head(), 3, &[0, 30]);
    let third = create_entries(second.get_head(), 3, &[40]);
    let (head, manifest) = (first.get_head(), ChunkId::compute(b"manifest"));
    let checkpoint = CheckpointDescriptor { head, view_start_op: OpNumber(1), manifest };
    let append = |entries, commit| WriteOperation::Append { entries, commit: OpNumber(commit) };
    for operation in [
        WriteOperation::SaveState(DurableState { view: View(3), ..Default::default() }),
        append(first.clone(), 0),
        append(truncated, 2),
        append(second, 3),
        WriteOperation::SaveCheckpoint(checkpoint),
        WriteOperation::Repair(first),
        append(third, 4),
    ] {
        write_operation(&mut storage, operation).unwrap();
    }
    let read_file = |name: String| {
        let mut blocks = Block::allocate_zeroed(disk.get_block_count(&name).unwrap() as usize);
        disk.read_blocks(&name, 0, &mut blocks).unwrap();
        (name, blocks)
    };
    disk.list_files().unwrap().into_iter().map(read_file).collect()
});

/// Patches or erases records, and possibly removes the superblock.
pub fn check_wal(input: &[u8]) -> bool {
    let (mut input, mut files) = (Input(input), ORIGINAL.clone());
    if input.take_index(4) == 3 {
        files.retain(|name, _| !SUPERBLOCK_FILE_NAMES.contains(&name.as_str()));
    }
    let blocks = files.values_mut().flatten();
    let mut records: Vec<_> =
        blocks.filter(|block| block.0[CHECKSUM_SIZE..].starts_with(RECORD_MAGIC)).collect();
    for _ in 0..MAX_PATCH_COUNT {
        if input.is_empty() {
            break;
        }
        let index = input.take_index(records.len());
        let record = &mut records[index].0;
        match input.take_index(8) {
            0..5 => input.patch_bytes(&mut record[..RECORD_HEADER_SIZE]),
            5..7 => input.patch_bytes(&mut record[RECORD_HEADER_SIZE..][..320]),
            _ => record.fill(0),
        }
        seal_record(record);
    }
    check_directory(&files)
}

/// Patches the copies of the superblock, all alike or only those of one file.
pub fn check_superblock(input: &[u8]) -> bool {
    let (mut input, mut files) = (Input(input), ORIGINAL.clone());
    let file_count = 2 - input.take_index(2);
    let mut copy = files[SUPERBLOCK_FILE_NAMES[0]][0].clone();
    let original_size = read_u32(&copy.0, SUPERBLOCK_SIZE_OFFSET) as usize;
    for _ in 0..MAX_PATCH_COUNT {
        if !input.is_empty() {
            input.patch_bytes(&mut copy.0[..original_size + 32]);
        }
    }
    let size = read_u32(&copy.0, SUPERBLOCK_SIZE_OFFSET) as usize;
    seal_bytes(&mut copy.0[..size.clamp(CHECKSUM_SIZE, BLOCK_SIZE)]);
    for name in &SUPERBLOCK_FILE_NAMES[..file_count] {
        files.get_mut(*name).unwrap().fill(copy.clone());
    }
    check_directory(&files)
}

/// Recomputes the checksums of a record, and those of its entries if they lie in its first block.
fn seal_record(block: &mut [u8]) {
    let sectors = block.chunks(SECTOR_SIZE);
    let mut content: Vec<u8> =
        sectors.flat_map(|sector| &sector[..SECTOR_CONTENT_SIZE]).copied().collect();
    let (header, payload) = content.split_at_mut(RECORD_HEADER_SIZE);
    let payload_size = read_u32(header, RECORD_PAYLOAD_SIZE_OFFSET) as usize;
    if let Some(checksum) = payload.get_mut(..payload_size).and_then(seal_entries) {
        write_bytes(header, RECORD_LAST_CHECKSUM_OFFSET, &checksum);
    }
    let salt = SALT + u64::from(read_u32(header, RECORD_SEGMENT_OFFSET));
    let checksum = Checksum::compute_salted(salt, &header[CHECKSUM_SIZE..]);
    write_bytes(header, 0, checksum.as_bytes());
    for (sector, part) in block.chunks_mut(SECTOR_SIZE).zip(content.chunks(SECTOR_CONTENT_SIZE)) {
        write_bytes(sector, 0, part);
    }
}

/// Returns whether the directory opens, with data and without damage.
fn check_directory(files: &Files) -> bool {
    let disk = Arc::new(MemoryDisk::new(1));
    for (name, blocks) in files {
        disk.allocate_file(name, blocks.len() as u64).unwrap();
        disk.write_blocks(name, 0, blocks).unwrap();
    }
    limit_allocation(MAX_ALLOCATED_BYTES, || use_storage(&disk).unwrap_or(false))
}

fn use_storage(disk: &Arc<MemoryDisk>) -> Result<bool, StorageError> {
    let mut storage = open_storage(disk)?;
    let state = storage.stored_state.clone();
    assert!(state.is_consistent(), "a replica cannot boot from {state:?}");
    let mut first_op = state.trimmed_op + 1;
    for _ in 0..16 {
        let command = ReadCommand { id: 0, first_op, last_op: state.head.op, max_bytes: 1 << 20 };
        if first_op > state.head.op {
            break;
        }
        first_op = match storage.reader.read_entries(&command)? {
            ReadOutcome::Entries(entries) => {
                assert_eq!(entries.get_first_op(), first_op);
                entries.get_last_op() + 1
            }
            ReadOutcome::Damaged(ops) => *ops.end() + 1,
            ReadOutcome::Truncated => panic!("op {first_op} is truncated in {state:?}"),
        };
    }
    (0..4).try_for_each(|_| storage.scrubber.run_step().map(drop))?;
    let entries = create_entries(state.head, state.durable_state.view.0, &[1]);
    write_operation(&mut storage, WriteOperation::Append { entries, commit: state.commit })?;
    open_storage(disk)?;
    Ok(!state.durable_state.is_empty && state.damaged_ranges.is_empty())
}

fn create_identity() -> ReplicaIdentity {
    let membership = Membership::new(Epoch(0), vec![0, 1, 2]).unwrap();
    ReplicaIdentity { cluster: 7.into(), replica: ReplicaId(0), membership }
}

fn open_storage(disk: &Arc<MemoryDisk>) -> Result<Storage, StorageError> {
    let options = StorageOptions {
        segment_size: 16 << 10,
        reserve_margin: 16 << 10,
        salt: Some(SALT),
        ..Default::default()
    };
    Storage::open(disk.clone(), &create_identity(), &options)
}

fn create_entries(mut head: LogHead, view: u32, body_sizes: &[usize]) -> EntryRange {
    let entries = body_sizes.iter().map(|&size| {
        let content = EntryContent::new(EntryKind::Request, Body::new(vec![9; size]));
        let entry = Entry::new(&head, head.epoch, View(view), head.timestamp, content);
        head = entry.get_header().to_head();
        entry
    });
    EntryRange::new(entries.collect()).unwrap()
}

fn write_operation(storage: &mut Storage, operation: WriteOperation) -> Result<(), StorageError> {
    let mut queue = VecDeque::from([WriteCommand { id: 1, operation }]);
    while storage.writer.write_batch(&mut queue)?.is_none() {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sealing_reproduces_the_checksums_of_every_record() {
        let blocks = ORIGINAL.values().flatten();
        let records: Vec<_> =
            blocks.filter(|block| block.0[CHECKSUM_SIZE..].starts_with(RECORD_MAGIC)).collect();
        assert!(records.len() >= 5);
        for record in records {
            let mut sealed = record.clone();
            seal_record(&mut sealed.0);
            assert_eq!(sealed.0, record.0, "the offsets differ from the disk format");
        }
        assert!(check_wal(&[]) && check_superblock(&[]));
    }
}
