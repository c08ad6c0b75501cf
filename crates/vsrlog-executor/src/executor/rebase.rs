//! Moves a checkpoint and the log around it to the [stored ops](vsrlog_format::op_gaps) of a restored cluster.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, CheckpointWriter, ChunkStore, Manifest,
};
use vsrlog_format::digest::{DigestKind, ExecutableSet, ResultDigest};
use vsrlog_format::entry::{Entry, EntryHeader, EntryKind, EntryRange, LogHead};
use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::op_gaps::{MIN_GAP_OPS, OpGaps};
use vsrlog_format::quorum::{INITIAL_VERSION, Membership};
use vsrlog_format::types::{Epoch, OpNumber, SessionId};

use super::state::ExecutorState;

/// The renumbering of one restore.
pub struct Rebase {
    previous: CheckpointDescriptor,
    state: ExecutorState,
    /// The stored op after which the gap is, as the previous cluster numbered it.
    common_op: OpNumber,
    shift: u64,
    head: LogHead,
    /// The last epoch and the active version of the state machine at `head`.
    epoch: Option<Epoch>,
    version: u32,
    /// The last converted op that calls the state machine, or zero.
    result_op: OpNumber,
}

impl Rebase {
    /// Prepares a restore of `checkpoint` that keeps the original ops up to the stored op `common_op`.
    /// Any later entries become new ops. `random` selects the first of those.
    pub fn new(
        store: Arc<dyn ChunkStore>,
        checkpoint: CheckpointDescriptor,
        common_op: OpNumber,
        random: u64,
    ) -> Result<Self, CheckpointError> {
        assert!(checkpoint.head.op <= common_op);
        let mut state = read_state(store, &checkpoint)?;
        let shift = state.op_gaps.add_gap(common_op, random);
        state.applied.op = state.applied.op + shift;
        state.view_start_op = state.view_start_op + shift;
        let (epoch, version) =
            (state.membership.as_ref().map(Membership::get_epoch), state.version);
        Ok(Self {
            previous: checkpoint,
            head: state.applied,
            state,
            common_op,
            shift,
            epoch,
            version,
            result_op: OpNumber(0),
        })
    }

    /// Starts the log at the entry `first`, which is at most the one after the checkpoint. Returns the
    /// argument of the [`ResetLog`](vsrlog_format::storage::WriteOperation::ResetLog) that precedes the appends.
    pub fn start_log(&mut self, first: Option<&EntryHeader>) -> CheckpointDescriptor {
        if let Some(first) = first.filter(|first| first.op <= self.previous.head.op) {
            // The parent is trimmed. Its view matters only if it is that of the checkpoint.
            let is_same_view = self.previous.view_start_op < first.op;
            let parent = if is_same_view { first.to_head() } else { LogHead::default() };
            self.head = LogHead {
                checksum: first.parent_checksum,
                op: first.op - 1 + self.shift,
                ..parent
            };
        }
        let view_start_op = self.state.view_start_op.min(self.head.op);
        CheckpointDescriptor { head: self.head, view_start_op, ..Default::default() }
    }

    /// Writes and syncs the new checkpoint in `store`, which holds the chunks of the previous one.
    /// The entries up to its op must have been converted, because that changes their checksums.
    pub fn write_checkpoint(
        &self,
        store: Arc<dyn ChunkStore>,
    ) -> Result<CheckpointDescriptor, CheckpointError> {
        assert!(self.head.op >= self.state.applied.op);
        let previous = open_checkpoint(store, &self.previous)?;
        let mut writer = CheckpointWriter::new(&previous);
        self.state.write_to(&mut writer)?;
        let (_, manifest) = writer.finish_checkpoint()?;
        let (head, view_start_op) = (self.state.applied, self.state.view_start_op);
        Ok(CheckpointDescriptor { head, view_start_op, manifest })
    }

    /// Returns the latest of the previous cluster's `marks` that a replay from the new checkpoint `rebased` must reach.
    /// A request that gets a new op may get another reply, so no mark may cover it.
    pub fn convert_reply_mark(
        &self,
        marks: &[StoredReplyMark],
        rebased: &CheckpointDescriptor,
    ) -> Option<StoredReplyMark> {
        let mark = (marks.iter())
            .filter(|mark| mark.continues_checkpoint(&self.previous) && mark.op <= self.common_op)
            .max_by_key(|mark| mark.op)?;
        let manifest_hash = rebased.manifest.get_hash_prefix();
        Some(StoredReplyMark { op: mark.op + self.shift, manifest_hash, ..*mark })
    }

    /// Returns the version of the state machine that is active after the converted entries.
    pub fn get_active_version(&self) -> u32 {
        self.version.max(INITIAL_VERSION)
    }

    /// Renumbers the next `entries` of the log.
    pub fn convert_entries(&mut self, entries: &EntryRange) -> EntryRange {
        // The id of a session is the original op of its registration.
        let convert_session =
            |id: SessionId| if id.0 > self.common_op.0 { SessionId(id.0 + self.shift) } else { id };
        // The gap changes every later checkpoint, and a request with a new op may get another reply.
        let convert_digest = |entry: &Entry| {
            let digest = entry.find_digest()?;
            let is_valid = digest.kind == DigestKind::Replies
                && digest.get_result_op(entry.get_header().op) <= self.common_op;
            let renumbered = ResultDigest { kind: DigestKind::Renumbered, ..digest };
            (!is_valid).then(|| renumbered.to_content().body)
        };
        let entries = entries.renumber_after(self.head, convert_session, convert_digest);
        self.head = entries.get_head();
        for header in entries.iter().map(Entry::get_header) {
            if header.kind.calls_state_machine() {
                self.result_op = header.op;
            }
        }
        for entry in
            entries.iter().filter(|entry| entry.get_header().kind == EntryKind::Reconfigure)
        {
            // Only the first entry that proposes an epoch has an effect.
            if let Some(membership) = Membership::decode(entry.get_body())
                && self.epoch < Some(membership.get_epoch())
            {
                self.epoch = Some(membership.get_epoch());
                self.version = self.version.max(membership.get_version());
            }
        }
        self.state.op_gaps.record_carried_op(self.head.op);
        if let Some(applied) = entries.slice_ops(self.state.applied.op, self.state.applied.op) {
            self.state.applied = applied.get_head();
        }
        entries
    }

    /// Returns the entry that ends a log which was cut before a digest with `executables`, unless no replay needs one.
    pub fn create_digest_entry(&mut self, executables: ExecutableSet) -> Option<EntryRange> {
        if executables == ExecutableSet::default() || self.result_op <= self.state.applied.op {
            return None;
        }
        let LogHead { op, timestamp, epoch, view, .. } = self.head;
        let op_distance = (op + 1).count_since(self.result_op);
        let digest =
            ResultDigest { kind: DigestKind::Renumbered, op_distance, value: 0, executables };
        let entry = Entry::new(&self.head, epoch, view, timestamp, digest.to_content());
        let entries = EntryRange::new(vec![entry]).expect("one entry is a chain");
        self.head = entries.get_head();
        self.state.op_gaps.record_carried_op(self.head.op);
        Some(entries)
    }
}

/// Reads the gaps of the cluster that took `checkpoint`.
pub fn load_op_gaps(
    store: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
) -> Result<OpGaps, CheckpointError> {
    // A restore raises every stored op by at least this number, so these gaps need no intact chunk.
    if checkpoint.head.op.0 < MIN_GAP_OPS {
        return Ok(OpGaps::default());
    }
    Ok(read_state(store, checkpoint)?.op_gaps)
}

/// Reads the membership of the last reconfiguration up to `checkpoint`, if there was one.
pub fn load_membership(
    store: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
) -> Result<Option<Membership>, CheckpointError> {
    Ok(read_state(store, checkpoint)?.membership)
}

fn open_checkpoint(
    store: Arc<dyn ChunkStore>,
    descriptor: &CheckpointDescriptor,
) -> Result<Checkpoint, CheckpointError> {
    let mut checkpoint = Checkpoint::new(store);
    if let Some(root) = descriptor.find_manifest() {
        checkpoint.manifest = Arc::new(Manifest::load_from(&*checkpoint.store, root)?);
    }
    Ok(checkpoint)
}

fn read_state(
    store: Arc<dyn ChunkStore>,
    descriptor: &CheckpointDescriptor,
) -> Result<ExecutorState, CheckpointError> {
    if descriptor.find_manifest().is_none() {
        return Ok(ExecutorState { is_initial: true, ..ExecutorState::default() });
    }
    ExecutorState::read_from(&open_checkpoint(store, descriptor)?)
}
