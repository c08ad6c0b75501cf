//! A replica's storage on a `MemoryDisk`, beside the log that it is expected to hold.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkId};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{
    DurableState, ReadCommand, ReadOutcome, StoredState, WriteCommand, WriteOperation,
};
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId, Timestamp, View};
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{
    Block, Disk, EntryLocation, LogReader, LogWriter, ReplicaIdentity, Storage, StorageError,
    StorageOptions, format_directory,
};

pub(crate) fn create_identity() -> ReplicaIdentity {
    let membership = Membership::new(Epoch(0), vec![0, 0, 1, 1, 2, 2]).unwrap();
    ReplicaIdentity { cluster: 7.into(), replica: ReplicaId(2), membership }
}

pub(crate) fn create_options() -> StorageOptions {
    StorageOptions {
        segment_size: 64 << 10,
        salt: Some(0x5a17),
        reserve_margin: 0,
        ..StorageOptions::default()
    }
}

pub(crate) fn get_head(log: &[Entry]) -> LogHead {
    log.last().map(|entry| entry.get_header().to_head()).unwrap_or_default()
}

pub(crate) fn create_entry(parent: &LogHead, view: u32, body: Vec<u8>) -> Entry {
    let content = EntryContent::new(EntryKind::Request, Body::new(body));
    Entry::new(parent, Epoch(0), View(view), Timestamp(parent.timestamp.0 + 1), content)
}

/// Returns one entry of `view` per body size. The bodies depend only on the viewstamps.
pub(crate) fn create_entries(mut parent: LogHead, view: u32, body_sizes: &[usize]) -> EntryRange {
    let entries = body_sizes.iter().map(|&size| {
        let body = create_bytes(u64::from(view) << 32 | parent.op.0, size);
        let entry = create_entry(&parent, view, body);
        parent = entry.get_header().to_head();
        entry
    });
    EntryRange::new(entries.collect()).unwrap()
}

/// Returns the checkpoint at the last entry of `log`.
pub(crate) fn create_checkpoint(log: &[Entry]) -> CheckpointDescriptor {
    let head = get_head(log);
    let earlier_count = log.partition_point(|entry| entry.get_header().view < head.view);
    let manifest = ChunkId::compute(&head.checksum.0);
    CheckpointDescriptor { head, view_start_op: OpNumber(earlier_count as u64 + 1), manifest }
}

pub(crate) fn create_bytes(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// Calls `run_seed` for 500 seeds, or for those that `STORAGE_SEEDS=first..end` selects.
pub(crate) fn run_seeds(run_seed: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let seeds = std::env::var("STORAGE_SEEDS").unwrap_or_else(|_| "0..500".to_owned());
    let (first_seed, end_seed) = seeds.split_once("..").expect("STORAGE_SEEDS is first..end");
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        let result = std::panic::catch_unwind(|| run_seed(seed));
        assert!(result.is_ok(), "failed with STORAGE_SEEDS={seed}..{}", seed + 1);
    }
}

pub(crate) fn to_op_range(ops: RangeInclusive<u64>) -> RangeInclusive<OpNumber> {
    OpNumber(*ops.start())..=OpNumber(*ops.end())
}

pub(crate) fn create_queue(
    operations: impl IntoIterator<Item = WriteOperation>,
) -> VecDeque<WriteCommand> {
    (1..).zip(operations).map(|(id, operation)| WriteCommand { id, operation }).collect()
}

pub(crate) fn write_operation(
    writer: &mut LogWriter,
    operation: WriteOperation,
) -> Result<(), StorageError> {
    let mut queue = create_queue([operation]);
    while writer.write_batch(&mut queue)?.is_none() {}
    assert!(queue.is_empty());
    Ok(())
}

pub(crate) fn read_from(reader: &mut LogReader, first_op: u64) -> ReadOutcome {
    let (first_op, last_op) = (OpNumber(first_op), OpNumber(u64::MAX));
    reader.read_entries(&ReadCommand { id: 0, first_op, last_op, max_bytes: 1 << 20 }).unwrap()
}

/// Asserts that every readable entry equals that of `log`, and returns the unreadable ops.
pub(crate) fn compare_entries(reader: &mut LogReader, log: &[Entry]) -> Vec<u64> {
    compare_retained_entries(reader, log, OpNumber(0))
}

/// Like [`compare_entries`], for a log that starts after `trimmed_op`.
pub(crate) fn compare_retained_entries(
    reader: &mut LogReader,
    log: &[Entry],
    trimmed_op: OpNumber,
) -> Vec<u64> {
    assert_eq!(read_from(reader, trimmed_op.0), ReadOutcome::Truncated);
    let (mut op, mut damaged_ops) = (trimmed_op.0 + 1, Vec::new());
    while op <= log.len() as u64 {
        match read_from(reader, op) {
            ReadOutcome::Entries(entries) => {
                assert_eq!(*entries, log[op as usize - 1..][..entries.len()]);
                op += entries.len() as u64;
            }
            ReadOutcome::Damaged(ops) => {
                assert!(ops.contains(&OpNumber(op)), "{ops:?} does not contain op {op}");
                damaged_ops.extend(op..=ops.end().0);
                op = ops.end().0 + 1;
            }
            ReadOutcome::Truncated => panic!("op {op} of {} is truncated", log.len()),
        }
    }
    assert_eq!(read_from(reader, log.len() as u64 + 1), ReadOutcome::Truncated);
    damaged_ops
}

/// Asserts that `state` describes `log`.
pub(crate) fn assert_opened_state(state: &StoredState, log: &[Entry]) {
    // The timestamp of a head that was damaged when the log was truncated to it is an upper bound.
    let expected_head = get_head(log);
    assert_eq!(LogHead { timestamp: expected_head.timestamp, ..state.head }, expected_head);
    assert!(state.head.timestamp >= expected_head.timestamp);
    assert!(state.commit <= state.head.op && state.durable_state.view >= state.head.view);
    let checkpoint_op = state.checkpoint.head.op;
    assert!(checkpoint_op.max(state.trimmed_op) <= state.commit);
    if checkpoint_op > OpNumber(0) {
        assert_eq!(state.checkpoint, create_checkpoint(&log[..checkpoint_op.0 as usize]));
    }
    for header in log.iter().map(Entry::get_header) {
        let view = state.history.find_view(header.op);
        let is_trimmed = view.is_none() && header.op < state.commit;
        assert!(view == Some(header.view) || is_trimmed, "op {}: {state:?}", header.op);
    }
    assert!(state.history.get_runs().iter().all(|run| run.first_op <= state.head.op));
}

/// Asserts that `storage`, which was just opened, holds `log` apart from its damaged ranges.
pub(crate) fn assert_opened_log(storage: &mut Storage, log: &[Entry]) {
    let state = &storage.stored_state;
    assert_opened_state(state, log);
    let reported_ops: Vec<u64> =
        state.damaged_ranges.iter().flat_map(|ops| ops.start().0..=ops.end().0).collect();
    assert_eq!(compare_retained_entries(&mut storage.reader, log, state.trimmed_op), reported_ops);
}

pub(crate) struct Fixture {
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) options: StorageOptions,
    pub(crate) storage: Storage,
    pub(crate) log: Vec<Entry>,
}

impl Fixture {
    pub(crate) fn new(options: StorageOptions) -> Self {
        let disk = Arc::new(MemoryDisk::new(1));
        format_directory(&*disk, &create_identity(), DurableState::default()).unwrap();
        let storage = Storage::open(disk.clone(), &create_identity(), &options).unwrap();
        Self { disk, options, storage, log: Vec::new() }
    }

    /// Cuts the power and opens the disk again.
    pub(crate) fn restart_storage(&mut self) -> StoredState {
        self.disk.cut_power();
        self.disk.restore_power();
        self.storage = Storage::open(self.disk.clone(), &create_identity(), &self.options).unwrap();
        self.storage.stored_state.clone()
    }

    /// Appends entries of `view` after op `parent_op`, with the commit at `commit`.
    pub(crate) fn replace_entries(
        &mut self,
        parent_op: usize,
        view: u32,
        body_sizes: &[usize],
        commit: u64,
    ) -> Result<(), StorageError> {
        self.log.truncate(parent_op);
        let entries = create_entries(get_head(&self.log), view, body_sizes);
        self.log.extend_from_slice(&entries);
        let operation = WriteOperation::Append { entries, commit: OpNumber(commit) };
        write_operation(&mut self.storage.writer, operation)
    }

    pub(crate) fn append_entries(&mut self, view: u32, body_sizes: &[usize]) {
        self.replace_entries(self.log.len(), view, body_sizes, 0).unwrap();
    }

    pub(crate) fn repair_entries(&mut self, ops: RangeInclusive<OpNumber>) {
        let entries = self.log[ops.start().0 as usize - 1..ops.end().0 as usize].to_vec();
        let operation = WriteOperation::Repair(EntryRange::new(entries).unwrap());
        write_operation(&mut self.storage.writer, operation).unwrap();
    }

    pub(crate) fn save_view(&mut self, view: u32) {
        let state = DurableState { view: View(view), ..Default::default() };
        write_operation(&mut self.storage.writer, WriteOperation::SaveState(state)).unwrap();
    }

    pub(crate) fn save_checkpoint(&mut self, op: usize) -> Result<(), StorageError> {
        let operation = WriteOperation::SaveCheckpoint(create_checkpoint(&self.log[..op]));
        write_operation(&mut self.storage.writer, operation)
    }

    /// Resets the log to op `op` of a branch of `view` that starts after op `parent_op`.
    pub(crate) fn reset_log(
        &mut self,
        parent_op: usize,
        view: u32,
        op: usize,
    ) -> Result<(), StorageError> {
        self.log.truncate(parent_op);
        let entries = create_entries(get_head(&self.log), view, &vec![1; op - parent_op]);
        self.log.extend_from_slice(&entries);
        let operation = WriteOperation::ResetLog(create_checkpoint(&self.log));
        write_operation(&mut self.storage.writer, operation)
    }

    pub(crate) fn run_idle_steps(&mut self) {
        while self.storage.writer.run_idle_step().unwrap() {}
    }

    pub(crate) fn locate_entry(&mut self, op: u64) -> EntryLocation {
        self.storage.reader.locate_entry(OpNumber(op)).unwrap().unwrap()
    }

    /// Flips a bit in the last byte of the entry at `op`.
    pub(crate) fn damage_body(&mut self, op: u64) {
        let EntryLocation { file_name, byte_range } = self.locate_entry(op);
        self.disk.flip_bit(&file_name, byte_range.end - 1);
    }

    /// Flips a bit in the header of the record whose first entry is `op`.
    pub(crate) fn damage_record_header(&mut self, op: u64) {
        let EntryLocation { file_name, byte_range } = self.locate_entry(op);
        self.disk.flip_bit(&file_name, byte_range.start - 1);
    }

    /// Restores the state before the last write's sync marker or trailer, in which that write may be torn.
    pub(crate) fn erase_sync_marker(&self) {
        let is_marker = |(name, block): &(String, u64)| {
            let mut blocks = Block::allocate_zeroed(1);
            self.disk.read_blocks(name, *block, &mut blocks).unwrap();
            let bytes = &blocks[0].0;
            let segment = u32::from_le_bytes(bytes[48..52].try_into().unwrap());
            &bytes[16..24] == b"vsrlogWR"
                && bytes[205] != 0
                && *name == format!("wal-{segment:010}")
        };
        let (name, block) = self.disk.list_used_blocks().into_iter().rfind(is_marker).unwrap();
        self.disk.write_blocks(&name, block, &Block::allocate_zeroed(1)).unwrap();
    }

    /// Restarts, asserts that the whole expected log is found, and returns the state.
    pub(crate) fn restart_and_compare(&mut self) -> StoredState {
        let state = self.restart_storage();
        assert_opened_log(&mut self.storage, &self.log);
        state
    }

    /// Opens an independent copy of `disk` that is expected to hold the same log.
    pub(crate) fn open_copy(&self, disk: MemoryDisk) -> Self {
        let disk = Arc::new(disk);
        let storage = Storage::open(disk.clone(), &create_identity(), &self.options).unwrap();
        Self { disk, options: self.options.clone(), storage, log: self.log.clone() }
    }
}

/// A disk that counts reads and writes, and can run a function just before its next read.
pub(crate) struct ObservedDisk {
    pub(crate) memory: Arc<MemoryDisk>,
    pub(crate) before_read: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    /// The file name and the number of blocks of each read.
    pub(crate) reads: Mutex<Vec<(String, usize)>>,
    /// The number of blocks of each write.
    pub(crate) writes: Mutex<Vec<usize>>,
}

impl ObservedDisk {
    /// Opens the directory of `fixture` again, through a new observer.
    pub(crate) fn attach_to(fixture: &mut Fixture) -> Arc<Self> {
        let (before_read, reads, writes) = Default::default();
        let disk = Arc::new(Self { memory: fixture.disk.clone(), before_read, reads, writes });
        fixture.storage =
            Storage::open(disk.clone(), &create_identity(), &fixture.options).unwrap();
        disk
    }

    pub(crate) fn take_reads(&self) -> Vec<(String, usize)> {
        std::mem::take(&mut self.reads.lock().unwrap())
    }

    pub(crate) fn take_writes(&self) -> Vec<usize> {
        std::mem::take(&mut self.writes.lock().unwrap())
    }
}

impl Disk for ObservedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.memory.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.memory.get_block_count(name)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.memory.allocate_file(name, block_count)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        let function = self.before_read.lock().unwrap().take();
        function.into_iter().for_each(|function| function());
        self.reads.lock().unwrap().push((name.to_owned(), blocks.len()));
        self.memory.read_blocks(name, first_block, blocks)
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        self.writes.lock().unwrap().push(blocks.len());
        self.memory.write_blocks(name, first_block, blocks)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.memory.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.memory.rename_file(name, new_name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.memory.delete_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.memory.sync_file(name)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.memory.sync_all_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.memory.sync_directory()
    }
}
