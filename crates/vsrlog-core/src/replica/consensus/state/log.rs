//! The replica's view of its own storage: what the log holds, what is synced and what is damaged.
//!
//! Every write and read passes through here. A completion may arrive several views after its
//! command, so each is interpreted against the truncations and repairs since.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::{Body, Entry, EntryRange, LogHead};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::load::LoadMeter;
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{DurableState, ReadCommand, ReadOutcome, StoredState};
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId, View};

use crate::config::ProtocolConfig;
use crate::replica::action::{Action, Actions, TraceEvent, stop_inconsistent};
use crate::replica::consensus::state::cache::EntryCache;

/// The most messages' worth of entries in one read. The executor prepares a range's later requests while it
/// applies the earlier ones, and the rate of a transfer to a peer is at most one read per disk latency.
const MAX_READ_RANGE_COUNT: usize = 4;

/// What a write changes once it is synced.
#[derive(Clone, Debug)]
enum PendingWrite {
    State { view: View, epoch: Option<Epoch> },
    Append { last_op: OpNumber, bytes: usize },
    Repair { first_op: OpNumber, last_op: OpNumber },
    Checkpoint(CheckpointDescriptor),
    Prewrite,
}

/// The user of a read. Each has at most one read in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::replica) enum Reader {
    Executor,
    Scrubber,
    Retry,
    Successor,
    Parent,
    Subscriber,
    Peer { replica: ReplicaId, slot: usize },
}

#[derive(Clone, Debug)]
struct PendingRead {
    reader: Reader,
    generation: u64,
}

/// The immediate result of [`Log::load_entries`].
pub(in crate::replica) enum Load {
    Ready(EntryRange),
    /// A read for this reader is in flight.
    Pending,
    /// The first op is trimmed, damaged or beyond the head.
    Unavailable,
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct Log {
    head: LogHead,
    history: ViewHistory,
    commit: OpNumber,
    /// The log holds the ops after this one.
    trimmed_op: OpNumber,
    /// The checkpoint that the superblock names.
    checkpoint: CheckpointDescriptor,
    /// The op of the last checkpoint that was or is being saved.
    last_checkpoint_op: OpNumber,
    pending_checkpoint_count: usize,
    synced_op: OpNumber,
    synced_view: View,
    synced_epoch: Epoch,
    unsaved_membership: Option<Membership>,
    unsynced_bytes: usize,
    cache: EntryCache,
    load: LoadMeter,

    /// The ops that cannot be read from disk.
    damaged_ops: RangeInclusiveSet<u64>,
    /// The subset of `damaged_ops` for which no repair is being written.
    missing_ops: RangeInclusiveSet<u64>,
    pending_writes: VecDeque<(u64, PendingWrite)>,
    pending_reads: BTreeMap<u64, PendingRead>,
    write_count: u64,
    read_count: u64,
    /// Increases when stored entries are replaced, which invalidates the reads in flight.
    generation: u64,
    cache_bytes: usize,
    max_range_bytes: usize,
    max_history_views: usize,
}

impl Log {
    pub(super) fn new(stored: StoredState, epoch: Epoch, config: &ProtocolConfig) -> Self {
        assert!(stored.is_consistent(), "storage must refuse to open {stored:?}");
        let damaged_ops: RangeInclusiveSet<u64> =
            stored.damaged_ranges.iter().map(|ops| ops.start().0..=ops.end().0).collect();
        let mut history = stored.history;
        history.trim_committed(stored.commit, config.max_history_views);
        Self {
            head: stored.head,
            history,
            commit: stored.commit,
            trimmed_op: stored.trimmed_op,
            checkpoint: stored.checkpoint,
            last_checkpoint_op: stored.checkpoint.head.op,
            pending_checkpoint_count: 0,
            synced_op: stored.head.op,
            synced_view: stored.durable_state.view,
            synced_epoch: epoch,
            unsaved_membership: None,
            unsynced_bytes: 0,
            load: LoadMeter::default(),
            cache: EntryCache::new(config.large_request_bytes),
            missing_ops: damaged_ops.clone(),
            damaged_ops,
            pending_writes: VecDeque::new(),
            pending_reads: BTreeMap::new(),
            write_count: 0,
            read_count: 0,
            generation: 0,
            cache_bytes: config.log_cache_bytes,
            max_range_bytes: config.max_range_bytes,
            max_history_views: config.max_history_views,
        }
    }

    pub(in crate::replica) fn get_head(&self) -> LogHead {
        self.head
    }

    pub(in crate::replica) fn get_history(&self) -> &ViewHistory {
        &self.history
    }

    /// Returns the highest op that this log holds and that is known to be committed.
    pub(in crate::replica) fn get_commit(&self) -> OpNumber {
        self.commit
    }

    pub(in crate::replica) fn get_trimmed_op(&self) -> OpNumber {
        self.trimmed_op
    }

    pub(in crate::replica) fn get_checkpoint(&self) -> &CheckpointDescriptor {
        &self.checkpoint
    }

    /// Returns the lowest op of a checkpoint that may be saved.
    pub(in crate::replica) fn get_lowest_checkpoint_op(&self) -> OpNumber {
        self.last_checkpoint_op.max(self.trimmed_op)
    }

    pub(in crate::replica) fn is_saving_checkpoint(&self) -> bool {
        self.pending_checkpoint_count > 0
    }

    /// Returns whether the log continues the saved checkpoint, so that together they hold every op.
    pub(in crate::replica) fn is_complete(&self) -> bool {
        self.trimmed_op <= self.checkpoint.head.op
    }

    /// Returns whether the committed `entry` is part of this log.
    pub(in crate::replica) fn contains_entry(&self, entry: &LogHead) -> bool {
        entry.op <= self.commit
            || entry.op <= self.head.op && self.history.find_view(entry.op) == Some(entry.view)
    }

    /// Returns the first large request after `op` that is still in memory.
    pub(in crate::replica) fn find_large_request_after(&self, op: OpNumber) -> Option<&Entry> {
        self.cache.find_large_request_after(op)
    }

    pub(in crate::replica) fn get_load(&self) -> &LoadMeter {
        &self.load
    }

    pub(in crate::replica) fn get_synced_op(&self) -> OpNumber {
        self.synced_op
    }

    pub(in crate::replica) fn get_synced_view(&self) -> View {
        self.synced_view
    }

    pub(in crate::replica) fn get_synced_epoch(&self) -> Epoch {
        self.synced_epoch
    }

    pub(in crate::replica) fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Returns the number of this boot's writes that are complete, and of those that are not.
    pub(in crate::replica) fn count_writes(&self) -> (u64, usize) {
        (self.write_count - self.pending_writes.len() as u64, self.pending_writes.len())
    }

    pub(in crate::replica) fn count_damaged_ops(&self) -> u64 {
        self.damaged_ops.iter().map(|ops| ops.end() - ops.start() + 1).sum()
    }

    /// Returns the first damaged op after `op`.
    pub(in crate::replica) fn find_damage_after(&self, op: OpNumber) -> Option<OpNumber> {
        let ops = self.damaged_ops.iter().find(|ops| *ops.end() > op.0)?;
        Some(OpNumber(*ops.start()).max(op + 1))
    }

    /// Returns the first op from `op` on that is not known to be damaged.
    pub(in crate::replica) fn skip_damage(&self, op: OpNumber) -> OpNumber {
        self.damaged_ops.get(&op.0).map_or(op, |ops| OpNumber(ops.end() + 1))
    }

    /// Returns the first range of damaged ops after `op` that has to be fetched.
    pub(in crate::replica) fn find_missing_after(
        &self,
        op: OpNumber,
    ) -> Option<RangeInclusive<OpNumber>> {
        let ops = self.missing_ops.iter().find(|ops| *ops.end() > op.0)?;
        Some(OpNumber(*ops.start()).max(op + 1)..=OpNumber(*ops.end()))
    }

    /// Returns the highest op that this replica may count as a synced copy. A damaged entry that
    /// has not committed is no copy, and acknowledgements are cumulative.
    pub(in crate::replica) fn get_durable_op(&self) -> OpNumber {
        if !self.is_complete() {
            return OpNumber(0);
        }
        self.find_damage_after(self.commit).map_or(self.synced_op, |op| self.synced_op.min(op - 1))
    }

    /// Raises the commit number to `commit`. No other function changes it.
    pub(super) fn advance_commit(&mut self, commit: OpNumber) {
        assert!(commit <= self.head.op);
        self.commit = self.commit.max(commit);
        self.history.trim_committed(self.commit, self.max_history_views);
    }

    /// Returns the id of the write.
    pub(in crate::replica) fn save_state(
        &mut self,
        state: DurableState,
        actions: &mut Actions,
    ) -> u64 {
        let epoch = self.unsaved_membership.as_ref().map(Membership::get_epoch);
        let pending = PendingWrite::State { view: state.view, epoch };
        let operation = match self.unsaved_membership.take() {
            Some(membership) => WriteOperation::SaveMembership(membership, state),
            None => WriteOperation::SaveState(state),
        };
        self.issue_write(operation, pending, actions);
        self.write_count
    }

    /// Returns whether every [`Log::save_state`] so far is synced.
    pub(in crate::replica) fn is_state_synced(&self) -> bool {
        !self.pending_writes.iter().any(|(_, write)| matches!(write, PendingWrite::State { .. }))
    }

    /// Makes the next [`Log::save_state`] save `membership` too.
    pub(super) fn stage_membership(&mut self, membership: Membership) {
        self.unsaved_membership = Some(membership);
    }

    pub(in crate::replica) fn save_checkpoint(
        &mut self,
        checkpoint: CheckpointDescriptor,
        actions: &mut Actions,
    ) {
        let (op, allowed_ops) = (checkpoint.head.op, self.get_lowest_checkpoint_op()..=self.commit);
        if !allowed_ops.contains(&op) {
            let message = format!("a checkpoint has op {op}, expected one in {allowed_ops:?}");
            return stop_inconsistent(actions, message);
        }
        self.last_checkpoint_op = checkpoint.head.op;
        self.pending_checkpoint_count += 1;
        self.issue_write(
            WriteOperation::SaveCheckpoint(checkpoint),
            PendingWrite::Checkpoint(checkpoint),
            actions,
        );
    }

    /// Discards the log, and continues it after the head of `checkpoint`.
    pub(super) fn reset_to(&mut self, checkpoint: CheckpointDescriptor, actions: &mut Actions) {
        let op = checkpoint.head.op;
        assert!(!self.contains_entry(&checkpoint.head));
        self.truncate_after(self.commit);
        self.cache.truncate_after(OpNumber(0));
        (self.head, self.history) = (checkpoint.head, checkpoint.get_view_run().into());
        self.advance_commit(op);
        self.record_trimmed(op);
        self.issue_write(
            WriteOperation::ResetLog(checkpoint),
            PendingWrite::Append { last_op: op, bytes: 0 },
            actions,
        );
    }

    /// Records that storage no longer holds the ops up to `op`, and returns whether that is new.
    pub(in crate::replica) fn record_trimmed(&mut self, op: OpNumber) -> bool {
        self.damaged_ops.remove(0..=op.0);
        self.missing_ops.remove(0..=op.0);
        let is_new = op > self.trimmed_op;
        self.trimmed_op = self.trimmed_op.max(op);
        is_new
    }

    /// Appends `entries`, which replace any entries from their first op on. `commit` is the highest
    /// op that is known to be committed in the log to which they belong.
    ///
    /// Stops the replica and returns false if they would replace a committed entry or leave a gap.
    pub(super) fn append_entries(
        &mut self,
        entries: EntryRange,
        commit: OpNumber,
        actions: &mut Actions,
    ) -> bool {
        let (parent_op, first) = (entries.get_first_op() - 1, entries[0].get_header());
        if (self.commit..self.head.op).contains(&parent_op) {
            self.truncate_after(parent_op);
            actions.push_back(Action::Trace(TraceEvent::TruncatedLog));
        } else if (parent_op, first.parent_checksum) != (self.head.op, self.head.checksum) {
            let message = format!(
                "{entries:?} does not continue the log at {:?} with commit {}: the cluster's logs have diverged",
                self.head, self.commit
            );
            stop_inconsistent(actions, message);
            return false;
        }
        let bytes = entries.compute_encoded_size();
        self.head = entries.get_head();
        self.load.record_head(&self.head);
        self.history.record_append(&entries);
        self.advance_commit(commit.min(self.head.op));
        self.unsynced_bytes += bytes;
        self.cache.push_range(entries.clone());
        let pending = PendingWrite::Append { last_op: self.head.op, bytes };
        self.issue_write(WriteOperation::Append { entries, commit: self.commit }, pending, actions);
        true
    }

    fn truncate_after(&mut self, op: OpNumber) {
        assert!(op >= self.commit, "truncation after op {op}, below commit {}", self.commit);
        self.generation += 1;
        self.synced_op = self.synced_op.min(op);
        self.cache.truncate_after(op);
        self.damaged_ops.remove(op.0 + 1..=u64::MAX - 1);
        self.missing_ops.remove(op.0 + 1..=u64::MAX - 1);
        for (_, write) in &mut self.pending_writes {
            if let PendingWrite::Append { last_op, .. } | PendingWrite::Repair { last_op, .. } =
                write
            {
                *last_op = op.min(*last_op);
            }
        }
    }

    /// Writes those of `entries` that are copies of damaged entries of this log, and returns
    /// whether there were any. `entries` must belong to this log.
    pub(in crate::replica) fn repair_entries(
        &mut self,
        entries: &EntryRange,
        actions: &mut Actions,
    ) -> bool {
        let offered_ops = entries.get_first_op().0..=entries.get_last_op().0;
        let copies: Vec<EntryRange> = (self.missing_ops.overlapping(&offered_ops))
            .filter_map(|ops| entries.slice_ops(OpNumber(*ops.start()), OpNumber(*ops.end())))
            .collect();
        self.missing_ops.remove(offered_ops);
        let has_copies = !copies.is_empty();
        for entries in copies {
            let (first_op, last_op) = (entries.get_first_op(), entries.get_last_op());
            let pending = PendingWrite::Repair { first_op, last_op };
            self.issue_write(WriteOperation::Repair(entries), pending, actions);
            actions.push_back(Action::Trace(TraceEvent::RepairedDamage));
        }
        has_copies
    }

    /// Writes `body` at the end of the log, unless that would divide a group commit. Returns whether it does.
    pub(in crate::replica) fn prewrite_body(&mut self, body: Body, actions: &mut Actions) -> bool {
        let is_issued = self.pending_writes.len() <= 1;
        if is_issued {
            self.issue_write(WriteOperation::Prewrite(body), PendingWrite::Prewrite, actions);
        }
        is_issued
    }

    fn issue_write(
        &mut self,
        operation: WriteOperation,
        pending: PendingWrite,
        actions: &mut Actions,
    ) {
        self.write_count += 1;
        self.pending_writes.push_back((self.write_count, pending));
        actions.push_back(Action::Write(WriteCommand { id: self.write_count, operation }));
    }

    /// Records that the view of the incomplete [`Log::save_state`] with `write_id` is synced.
    pub(in crate::replica) fn record_promised_write(&mut self, write_id: u64) {
        let write = self.pending_writes.iter().find(|(id, _)| *id == write_id);
        if let Some(&(_, PendingWrite::State { view, .. })) = write {
            self.synced_view = self.synced_view.max(view);
        }
    }

    pub(in crate::replica) fn complete_writes(&mut self, last_id: u64) {
        while let Some((_, write)) = self.pending_writes.pop_front_if(|(id, _)| *id <= last_id) {
            match write {
                PendingWrite::State { view, epoch } => {
                    (self.synced_view, self.synced_epoch) =
                        (self.synced_view.max(view), epoch.unwrap_or(self.synced_epoch));
                }
                PendingWrite::Append { last_op, bytes } => {
                    self.synced_op = self.synced_op.max(last_op);
                    self.unsynced_bytes -= bytes;
                }
                PendingWrite::Repair { first_op, last_op } if first_op <= last_op => {
                    self.generation += 1;
                    self.damaged_ops.remove(first_op.0..=last_op.0);
                    self.missing_ops.remove(first_op.0..=last_op.0);
                }
                PendingWrite::Repair { .. } | PendingWrite::Prewrite => {}
                PendingWrite::Checkpoint(checkpoint) => {
                    self.checkpoint = checkpoint;
                    self.pending_checkpoint_count -= 1;
                }
            }
        }
        self.cache.evict_ranges(self.cache_bytes, self.synced_op);
    }

    /// Returns one message's worth of entries from `first_op` on if they are cached, and otherwise
    /// starts to read them, with the following ones that fit in the reader's `free_bytes`.
    pub(in crate::replica) fn load_entries(
        &mut self,
        reader: Reader,
        first_op: OpNumber,
        last_op: OpNumber,
        free_bytes: usize,
        actions: &mut Actions,
    ) -> Load {
        if self.is_reading(reader) {
            return Load::Pending;
        }
        if let Some(entries) = self.cache.find_entries(first_op, last_op, self.max_range_bytes) {
            return Load::Ready(entries);
        }
        let last_uncached_op = self.cache.get_first_op().map_or(self.head.op, |op| op - 1);
        let Some(ops) = self.find_readable_ops(first_op, last_op.min(last_uncached_op)) else {
            return Load::Unavailable;
        };
        let max_bytes = self.max_range_bytes.saturating_mul(MAX_READ_RANGE_COUNT);
        self.push_read(reader, ops, free_bytes.clamp(self.max_range_bytes, max_bytes), actions);
        Load::Pending
    }

    /// Returns one message's worth of committed entries from `first_op` on, if they are cached.
    pub(in crate::replica) fn find_cached_committed(
        &self,
        first_op: OpNumber,
    ) -> Option<EntryRange> {
        assert!(first_op <= self.commit);
        self.cache.find_entries(first_op, self.commit, self.max_range_bytes)
    }

    /// Returns the entries from `first_op` on that fit in `max_bytes`, and at least one, if they are cached.
    pub(in crate::replica) fn find_cached(
        &self,
        first_op: OpNumber,
        max_bytes: usize,
    ) -> Option<EntryRange> {
        self.cache.find_entries(first_op, self.head.op, max_bytes)
    }

    pub(in crate::replica) fn is_reading(&self, reader: Reader) -> bool {
        self.pending_reads.values().any(|read| read.reader == reader)
    }

    /// Starts a disk read. Returns false if `first_op` is trimmed, damaged or not synced.
    pub(in crate::replica) fn start_read(
        &mut self,
        reader: Reader,
        first_op: OpNumber,
        last_op: OpNumber,
        actions: &mut Actions,
    ) -> bool {
        let Some(ops) = self.find_readable_ops(first_op, last_op) else { return false };
        self.push_read(reader, ops, self.max_range_bytes, actions);
        true
    }

    /// Returns the longest prefix of the ops that is retained, intact and synced, unless it is empty.
    fn find_readable_ops(
        &self,
        first_op: OpNumber,
        last_op: OpNumber,
    ) -> Option<RangeInclusive<OpNumber>> {
        let last_intact_op = self.find_damage_after(first_op - 1).map_or(last_op, |op| op - 1);
        let last_op = last_op.min(last_intact_op).min(self.synced_op);
        (first_op <= last_op && first_op > self.trimmed_op).then_some(first_op..=last_op)
    }

    /// Starts a disk read of synced ops, damaged or not.
    pub(in crate::replica) fn issue_read(
        &mut self,
        reader: Reader,
        first_op: OpNumber,
        last_op: OpNumber,
        actions: &mut Actions,
    ) {
        self.push_read(reader, first_op..=last_op, self.max_range_bytes, actions);
    }

    fn push_read(
        &mut self,
        reader: Reader,
        ops: RangeInclusive<OpNumber>,
        max_bytes: usize,
        actions: &mut Actions,
    ) {
        self.read_count += 1;
        let (id, (first_op, last_op)) = (self.read_count, ops.into_inner());
        self.pending_reads.insert(id, PendingRead { reader, generation: self.generation });
        actions.push_back(Action::Read(ReadCommand { id, first_op, last_op, max_bytes }));
    }

    /// Ends a read. Entries that are returned are entries of the log as it is now. Otherwise the
    /// reader tries again, and then finds any damage that was recorded.
    pub(in crate::replica) fn complete_read(
        &mut self,
        id: u64,
        outcome: ReadOutcome,
        actions: &mut Actions,
    ) -> Option<(Reader, EntryRange)> {
        let read = self.pending_reads.remove(&id)?;
        if read.generation != self.generation {
            actions.push_back(Action::Trace(TraceEvent::IgnoredStaleRead));
            return None;
        }
        match outcome {
            ReadOutcome::Entries(entries) => return Some((read.reader, entries)),
            ReadOutcome::Damaged(ops) => self.record_damage(ops, actions),
            ReadOutcome::Truncated => {}
        }
        None
    }

    pub(in crate::replica) fn record_damage(
        &mut self,
        ops: RangeInclusive<OpNumber>,
        actions: &mut Actions,
    ) {
        // Storage may still hold, above `synced_op`, a suffix whose truncation is in flight.
        let (first_op, last_op) =
            (*ops.start().max(&(self.trimmed_op + 1)), self.synced_op.min(*ops.end()));
        if first_op > last_op {
            return;
        }
        self.damaged_ops.insert(first_op.0..=last_op.0);
        self.missing_ops.insert(first_op.0..=last_op.0);
        actions.push_back(Action::Trace(TraceEvent::FoundDamage));
        let first_cached_op = self.cache.get_first_op().map(|op| op.max(first_op));
        if let Some(op) = first_cached_op.filter(|&op| op <= last_op)
            && let Some(entries) = self.cache.find_entries(op, last_op, usize::MAX)
        {
            self.repair_entries(&entries, actions);
        }
    }
}
