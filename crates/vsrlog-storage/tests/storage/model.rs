//! Seeded comparison with a model, under power losses at random disk operations.
//!
//! The model is a tree of logs, as a cluster produces it: each view is a branch, and the replica
//! moves between branches, also back to lower views, without ever leaving its committed prefix.
//! It saves checkpoints of that prefix, and is reset to checkpoints of other branches.

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;
use vsrlog_format::entry::{Body, Entry, EntryRange};
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::{OpNumber, View};
use vsrlog_storage::memory_disk::{FaultProbabilities, MemoryDisk, WriteFault};
use vsrlog_storage::{
    BLOCK_SIZE, Block, Disk, SUPERBLOCK_FILE_NAMES, Storage, StorageError, StorageOptions,
};

use crate::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Faults {
    /// Power losses, failed syncs and full disks. Nothing that completed may be lost.
    Crashes,
    /// Also any damage to segments, once the superblock has recorded the head. The head survives.
    SyncedDamage,
    /// Anything at any time. The log may go back, but only to a log that it once was.
    Arbitrary,
}

#[derive(Clone, Default)]
struct Snapshot {
    log: Vec<Entry>,
    state: DurableState,
    commit: usize,
    checkpoint_op: usize,
    /// The op of the checkpoint, or of a later reset.
    base_op: usize,
}

struct Model {
    rng: Rng,
    faults: Faults,
    /// The longest log of each view; view `n` is at index `n - 1`.
    branches: Vec<Vec<Entry>>,
    /// The state after the last completed command, then after each command in `queue`.
    snapshots: VecDeque<Snapshot>,
    queue: VecDeque<WriteCommand>,
    next_id: u64,
    /// The highest commit that was ever issued.
    committed_log: Vec<Entry>,
    has_checkpoints: bool,
    has_prewrites: bool,
    /// The last value that the writer reported.
    trimmed_op: OpNumber,
}

fn count_common_entries(a: &[Entry], b: &[Entry]) -> usize {
    let pairs = a.iter().zip(b);
    pairs.take_while(|(a, b)| a.get_header().checksum == b.get_header().checksum).count()
}

impl Model {
    fn issue_command(&mut self) {
        let mut next = self.snapshots.back().unwrap().clone();
        let checkpoint_ops =
            next.base_op.max(1)..=count_common_entries(&next.log, &self.committed_log);
        let operation = match self.rng.u8(..if self.has_checkpoints { 25 } else { 10 }) {
            20..24 if !checkpoint_ops.is_empty() => {
                let op = self.rng.usize(checkpoint_ops);
                (next.checkpoint_op, next.base_op, next.commit) = (op, op, next.commit.max(op));
                WriteOperation::SaveCheckpoint(create_checkpoint(&next.log[..op]))
            }
            24 => {
                let branch = self.extend_branch();
                let op =
                    self.rng.usize(count_common_entries(&next.log, &branch) + 1..=branch.len());
                (next.log, next.base_op, next.commit) = (branch[..op].to_vec(), op, op);
                if op > self.committed_log.len() {
                    self.committed_log = next.log.clone();
                }
                WriteOperation::ResetLog(create_checkpoint(&next.log))
            }
            0 => {
                next.state.view = View(self.branches.len() as u32).max(next.state.view) + 1;
                next.state.is_empty = self.rng.u8(..4) == 0;
                WriteOperation::SaveState(next.state)
            }
            1 | 10 | 11 if !next.log.is_empty() => {
                let start = self.rng.usize(next.base_op.saturating_sub(10)..next.log.len());
                let end = self.rng.usize(start..next.log.len().min(start + 8));
                WriteOperation::Repair(EntryRange::new(next.log[start..=end].to_vec()).unwrap())
            }
            _ => {
                let branch = self.extend_branch();
                let start = count_common_entries(&next.log, &branch);
                next.log = branch[..self.rng.usize(start + 1..=branch.len())].to_vec();
                if self.rng.u8(..4) == 0 {
                    next.commit = self.rng.usize(next.commit..=next.log.len());
                }
                if next.commit > self.committed_log.len() {
                    self.committed_log = next.log[..next.commit].to_vec();
                }
                let entries = EntryRange::new(next.log[start..].to_vec()).unwrap();
                WriteOperation::Append { entries, commit: OpNumber(next.commit as u64) }
            }
        };
        self.next_id += 1;
        self.queue.push_back(WriteCommand { id: self.next_id, operation });
        self.snapshots.push_back(next);
    }

    /// Adds entries to the current branch, an older one or a new one, and returns that branch.
    fn extend_branch(&mut self) -> Vec<Entry> {
        let log = &self.snapshots.back().unwrap().log;
        let commit = self.committed_log.len();
        let view = match self.rng.u8(..8) {
            0 => 0,
            1 => self.rng.usize(..=self.branches.len()),
            _ => get_head(log).view.0 as usize,
        };
        let has_commit = |log: &[Entry]| count_common_entries(log, &self.committed_log) == commit;
        let view = if view > 0 && has_commit(&self.branches[view - 1]) {
            view
        } else {
            let base = if has_commit(log) { log } else { &self.committed_log };
            self.branches.push(base[..self.rng.usize(commit..=base.len())].to_vec());
            self.branches.len()
        };
        let body_sizes: Vec<usize> = (0..self.rng.usize(1..5))
            .map(|_| match self.rng.u8(..40) {
                0 => self.rng.usize(..80_000),
                1..10 => self.rng.usize(..6000),
                _ => self.rng.usize(..100),
            })
            .collect();
        let branch = &mut self.branches[view - 1];
        branch.extend_from_slice(&create_entries(get_head(branch), view as u32, &body_sizes));
        branch.clone()
    }

    /// Prewrites the body that the next append begins with, or another one.
    fn prewrite_body(&mut self, storage: &mut Storage) -> Result<(), StorageError> {
        let Some(command) = self.queue.front().filter(|_| self.has_prewrites) else {
            return Ok(());
        };
        let bytes = match &command.operation {
            WriteOperation::Append { entries, .. } if self.rng.u8(..4) > 0 => {
                entries[0].get_body().to_vec()
            }
            _ => create_bytes(self.rng.u64(..), self.rng.usize(..20_000)),
        };
        write_operation(&mut storage.writer, WriteOperation::Prewrite(Body::new(bytes)))
    }

    fn run_step(&mut self, storage: &mut Storage, disk: &MemoryDisk) -> Result<(), StorageError> {
        match self.rng.u8(..20) {
            0..9 => self.issue_command(),
            9..15 => {
                self.prewrite_body(storage)?;
                let first_id = self.next_id + 1 - self.queue.len() as u64;
                let completed_id = storage.writer.write_batch(&mut self.queue)?;
                self.snapshots.drain(..completed_id.map_or(0, |id| id + 1 - first_id) as usize);
                assert_eq!(self.snapshots.len(), self.queue.len() + 1);
                assert!(storage.writer.get_trimmed_op() >= self.trimmed_op);
                self.trimmed_op = storage.writer.get_trimmed_op();
            }
            15 => drop(storage.writer.run_idle_step()?),
            16 => drop(storage.preparer.run_step()?),
            17 => {
                let damaged_ops = storage.scrubber.run_step()?;
                assert!(self.faults != Faults::Crashes || damaged_ops.is_none());
            }
            18 => {
                let faults = [WriteFault::NoSpace, WriteFault::NoSpace, WriteFault::FailedSync];
                disk.schedule_write_fault(self.rng.u64(..6), self.rng.choice(faults).unwrap());
            }
            _ if self.queue.is_empty() => {
                // A read must not consume the scheduled power loss.
                disk.restore_power();
                // Reads already skip the ops of a trim whose save found the disk full.
                storage.writer.write_batch(&mut self.queue)?;
                let (log, trimmed_op) = (&self.snapshots[0].log, storage.writer.get_trimmed_op());
                assert!(trimmed_op.0 as usize <= self.snapshots[0].base_op);
                let damaged_ops = compare_retained_entries(&mut storage.reader, log, trimmed_op);
                assert!(self.faults != Faults::Crashes || damaged_ops.is_empty());
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks what a restart found, and continues from it.
    fn check_restart(&mut self, storage: &mut Storage, disk: &MemoryDisk) {
        let stored = storage.stored_state.clone();
        let length = stored.head.op.0 as usize;
        let log = match stored.head.view.0 as usize {
            0 => Vec::new(),
            view => self.branches[view - 1][..length].to_vec(),
        };
        // Otherwise later steps run while the retained log is not scanned.
        if !storage.reader.needs_scan(stored.trimmed_op + 1) || self.next_id.is_multiple_of(2) {
            let retained_ranges = storage.reader.finish_scan(disk).unwrap();
            storage.stored_state.damaged_ranges.splice(..0, retained_ranges);
            assert_opened_log(storage, &log);
        } else {
            assert_opened_state(&stored, &log);
        }
        let commit = stored.commit.0 as usize;
        assert!(count_common_entries(&log, &self.committed_log) >= commit, "{stored:?}");
        let checkpoint_op = stored.checkpoint.head.op.0 as usize;
        let base_op = checkpoint_op.max(stored.trimmed_op.0 as usize);

        if self.faults != Faults::Arbitrary {
            let completed = &self.snapshots[0];
            let is_between = |before: &Snapshot, after: &Snapshot| {
                (after.checkpoint_op, after.base_op) == (checkpoint_op, base_op)
                    && count_common_entries(&log, &after.log) == length
                    && length >= count_common_entries(&before.log, &after.log)
            };
            let mut pairs = self.snapshots.iter().zip(self.snapshots.iter().skip(1));
            let is_completed = log == completed.log
                && (completed.checkpoint_op, completed.base_op) == (checkpoint_op, base_op);
            assert!(is_completed || pairs.any(|(before, after)| is_between(before, after)));
            assert!(commit >= completed.commit && stored.trimmed_op >= self.trimmed_op);
            assert!(self.snapshots.iter().any(|snapshot| {
                snapshot.state.is_empty == stored.durable_state.is_empty
                    && snapshot.state.view <= stored.durable_state.view
            }));
            assert!(stored.durable_state.view >= completed.state.view);
        }
        assert!(self.faults != Faults::Crashes || stored.damaged_ranges.is_empty());
        self.queue.clear();
        self.trimmed_op = stored.trimmed_op;
        let state = stored.durable_state;
        self.snapshots = VecDeque::from([Snapshot { log, state, commit, checkpoint_op, base_op }]);
    }

    fn damage_disk(&mut self, disk: &MemoryDisk, old_copy: &MemoryDisk) {
        let mut used_blocks = disk.list_used_blocks();
        if self.faults == Faults::SyncedDamage {
            used_blocks.retain(|(name, _)| name != SUPERBLOCK_FILE_NAMES[0]);
        }
        for _ in 0..self.rng.usize(..6) {
            let Some((name, block)) = self.rng.choice(&used_blocks).cloned() else { return };
            if disk.get_block_count(&name).unwrap_or(0) <= block {
                continue;
            }
            match self.rng.u8(..if self.faults == Faults::Arbitrary { 8 } else { 3 }) {
                0 => disk.corrupt_block(&name, block),
                1 => disk.mark_unreadable(&name, block),
                2 | 3 => disk.flip_bit(&name, block as usize * BLOCK_SIZE + self.rng.usize(..600)),
                4 => disk.truncate_file(&name, block),
                5 => disk.remove_file(&name),
                6 if old_copy.get_block_count(&name).is_ok() => disk.restore_file(&name, old_copy),
                _ => {
                    for name in SUPERBLOCK_FILE_NAMES {
                        if self.rng.bool() && old_copy.get_block_count(name).is_ok() {
                            disk.restore_file(name, old_copy);
                        } else {
                            disk.remove_file(name);
                        }
                    }
                }
            }
        }
    }
}

fn run_seed(seed: u64, faults: Faults) {
    run_seed_with(seed, faults, false, |_, _, _| {});
}

/// Calls `prepare_restart` after the faults of each round.
fn run_seed_with(
    seed: u64,
    faults: Faults,
    has_prewrites: bool,
    prepare_restart: fn(&Arc<MemoryDisk>, &StorageOptions, &mut Rng),
) {
    let mut rng = Rng::with_seed(seed);
    let options = StorageOptions {
        segment_size: BLOCK_SIZE as u64 * rng.u64(1..40),
        spare_segment_count: rng.usize(1..3),
        max_history_run_count: rng.choice([0, 2, 128]).unwrap(),
        log_retention: rng.choice([0, 1, 100_000, u64::MAX]).unwrap(),
        max_log_size: rng.choice([50_000, 300_000, u64::MAX]).unwrap(),
        ..create_options()
    };
    let Fixture { disk, mut storage, .. } = Fixture::new(options.clone());
    disk.set_seed(seed);
    let mut model = Model {
        rng: rng.fork(),
        faults,
        branches: Vec::new(),
        snapshots: VecDeque::from([Snapshot::default()]),
        queue: VecDeque::new(),
        next_id: 0,
        committed_log: Vec::new(),
        has_checkpoints: rng.u8(..4) > 0,
        has_prewrites,
        trimmed_op: OpNumber(0),
    };
    let mut old_copy = MemoryDisk::clone(&disk);
    for _ in 0..8 {
        disk.schedule_power_loss(rng.u64(..60));
        if faults == Faults::Arbitrary {
            let (lost_write, misdirected_write) = (rng.f64() * 0.1, rng.f64() * 0.05);
            let probabilities =
                FaultProbabilities { lost_write, misdirected_write, ..Default::default() };
            disk.set_fault_probabilities(probabilities);
        }
        let mut has_error = false;
        let has_failed = (0..50).any(|_| {
            let result = model.run_step(&mut storage, &disk);
            has_error |= result.is_err();
            result.is_err_and(|error| !error.is_retryable())
        });
        // Otherwise only the process ends, and unsynced data stays readable.
        if rng.bool() {
            disk.cut_power();
        }
        disk.restore_power();
        if faults == Faults::SyncedDamage && !has_failed {
            while storage.writer.run_idle_step().unwrap() {}
        }
        if faults == Faults::Arbitrary || (faults == Faults::SyncedDamage && !has_failed) {
            model.damage_disk(&disk, &old_copy);
        }
        if rng.u8(..3) == 0 {
            old_copy = MemoryDisk::clone(&disk);
        }
        prepare_restart(&disk, &options, &mut rng);
        // A misdirected write of `open` could damage entries after it has reported them as intact.
        let lost_write = if faults == Faults::Arbitrary { 0.05 } else { 0.0 };
        disk.set_fault_probabilities(FaultProbabilities { lost_write, ..Default::default() });
        compare_deferred_scan(&disk, &options);
        storage = open_with_crashes(&disk, &options, &mut rng);
        model.check_restart(&mut storage, &disk);
        assert!(faults != Faults::Crashes || has_error || !storage.stored_state.has_discarded_tail);
    }
}

/// Asserts that a boot which skips the retained log finds the same head, and later every entry, as one
/// which does not.
fn compare_deferred_scan(disk: &MemoryDisk, options: &StorageOptions) {
    let [(expected, lost_ops), (state, deferred_lost_ops)] = [false, true]
        .map(|defers_retained_log| {
            let disk = Arc::new(disk.clone());
            disk.set_fault_probabilities(FaultProbabilities::default());
            let options = StorageOptions { defers_retained_log, ..options.clone() };
            let Storage { stored_state, reader, .. } =
                Storage::open(disk.clone(), &create_identity(), &options).ok()?;
            let ranges =
                [reader.finish_scan(&*disk).unwrap(), stored_state.damaged_ranges].concat();
            let lost_ops: Vec<_> =
                ranges.iter().flat_map(|ops| ops.start().0..=ops.end().0).collect();
            Some(((stored_state.head, stored_state.commit, stored_state.durable_state), lost_ops))
        })
        .map(Option::unzip);
    assert_eq!(state, expected);
    assert_eq!(deferred_lost_ops, lost_ops);
}

pub(crate) fn open_with_crashes(
    disk: &Arc<MemoryDisk>,
    options: &StorageOptions,
    rng: &mut Rng,
) -> Storage {
    loop {
        if rng.bool() {
            disk.schedule_power_loss(rng.u64(..60));
        }
        let salt = rng.u64(..);
        let defers_retained_log = !salt.is_multiple_of(4);
        let options = StorageOptions { salt: Some(salt), defers_retained_log, ..options.clone() };
        let result = Storage::open(disk.clone(), &create_identity(), &options);
        let has_power = disk.has_power();
        disk.restore_power();
        match result {
            Ok(storage) => return storage,
            Err(StorageError::UnreadableBlock { name, block }) => {
                disk.read_blocks(&name, block, &mut Block::allocate_zeroed(1)).unwrap_err();
                disk.corrupt_unreadable_blocks();
            }
            // The replica then opens as empty, which the model accepts only after arbitrary damage.
            Err(StorageError::InvalidSuperblock) => {
                SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| disk.remove_file(name));
            }
            Err(error) => assert!(!has_power, "open failed: {error}"),
        }
    }
}

#[test]
fn crashes_lose_no_completed_write() {
    run_seeds(|seed| run_seed(seed, Faults::Crashes));
}

#[test]
fn damage_to_synced_data_keeps_the_head_and_the_history() {
    run_seeds(|seed| run_seed(seed, Faults::SyncedDamage));
}

#[test]
fn arbitrary_faults_never_yield_a_wrong_entry_or_a_failed_open() {
    run_seeds(|seed| run_seed(seed, Faults::Arbitrary));
}

#[test]
fn prewrites_change_no_result_of_any_fault() {
    let fault_kinds = [Faults::Crashes, Faults::SyncedDamage, Faults::Arbitrary];
    run_seeds(|seed| run_seed_with(seed, fault_kinds[seed as usize % 3], true, |_, _, _| {}));
}

/// `open` cannot report what its own writes damage, so the model checks the following boot.
#[test]
fn misdirected_writes_of_open_never_yield_a_wrong_entry_or_a_failed_open() {
    run_seeds(|seed| {
        run_seed_with(seed, Faults::Arbitrary, false, |disk, options, rng| {
            let probabilities = FaultProbabilities { misdirected_write: 0.2, ..Default::default() };
            disk.set_fault_probabilities(probabilities);
            open_with_crashes(disk, options, rng);
        });
    });
}
