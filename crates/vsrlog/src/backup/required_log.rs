//! The log before a checkpoint that the state machine still requires, because the checkpoint lacks its data.

use std::ops::RangeInclusive;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkStore,
};
use vsrlog_executor::executor::load_op_gaps;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::types::{OpNumber, ReplicaId};

use super::sources::open_checkpoint;
use super::{BackupError, BackupOptions, Repository};
use crate::PlainLog;
use crate::op_ranges::find_uncovered_ops;

/// [`StateMachine::read_last_required_op`].
pub(super) type RequiredOpReader = fn(&Checkpoint) -> Result<OpNumber, CheckpointError>;

/// The [`RequiredOpReader`] of a caller that names no state machine.
pub(super) fn assume_required_op(checkpoint: &Checkpoint) -> Result<OpNumber, CheckpointError> {
    PlainLog::read_last_required_op(checkpoint)
}

impl BackupOptions {
    /// Makes the backup include the log that `S` [requires](StateMachine::read_last_required_op), and tells it whether
    /// `S` has [verified logic](StateMachine::has_verified_logic).
    pub fn with_state_machine<S: StateMachine>(self) -> Self {
        let has_verified_logic = S::has_verified_logic();
        Self { required_op_reader: Some(S::read_last_required_op), has_verified_logic, ..self }
    }
}

impl Repository {
    /// Makes a restore include the log that `S` [requires](StateMachine::read_last_required_op).
    pub fn with_state_machine<S: StateMachine>(self) -> Self {
        Self { required_op_reader: Some(S::read_last_required_op), ..self }
    }

    /// Lets a restore omit a required log up to its last damaged log range, and the segments without an
    /// intact copy.
    pub fn with_history_loss_allowed(self) -> Self {
        Self { allows_history_loss: true, ..self }
    }

    /// Like [`Self::with_history_loss_allowed`], and also omits the damaged segments that the log after an earlier
    /// checkpoint can recompute. Use it if that replay needs another segment that is lost.
    pub fn with_recomputable_segments_omitted(self) -> Self {
        Self { allows_history_loss: true, omits_recomputable_segments: true, ..self }
    }

    /// Returns the last stored op that `checkpoint` requires from the log before it, or 0.
    pub(super) fn read_required_op(
        &self,
        checkpoint: &CheckpointDescriptor,
    ) -> Result<OpNumber, CheckpointError> {
        let reader = self.required_op_reader.unwrap_or(assume_required_op);
        read_stored_required_op(reader, self.contents.to_reader(), checkpoint)
    }

    /// Fails if a member may have required ops that the last backup lacks.
    pub(super) fn check_member_logs(
        &self,
        list_trimmed_ops: impl FnOnce() -> Result<Vec<(ReplicaId, Option<OpNumber>)>, BackupError>,
    ) -> Result<(), BackupError> {
        let checkpoint = self.catalog.checkpoints.last().copied().unwrap_or_default();
        let start_op = self.catalog.find_log_start(checkpoint.head.op);
        if start_op == OpNumber(0) || !self.requires_log(&checkpoint, OpNumber(0))? {
            return Ok(());
        }
        let gaps = self.load_op_gaps()?;
        let lowest_op = gaps.to_stored_op(OpNumber(1)) - 1;
        let logs = list_trimmed_ops()?.into_iter().map(|(id, op)| (op.unwrap_or(lowest_op), id));
        match logs.min() {
            Some((op, replica)) if op < start_op && op < self.read_required_op(&checkpoint)? => {
                Err(BackupError::RequiredLogMissing {
                    replica,
                    last_op: gaps.to_original_op(start_op),
                })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `checkpoint` requires a log that starts after `trimmed_op`. A damaged one may.
    pub(super) fn requires_log(
        &self,
        checkpoint: &CheckpointDescriptor,
        trimmed_op: OpNumber,
    ) -> Result<bool, BackupError> {
        let read_required_op = self.required_op_reader.unwrap_or(assume_required_op);
        is_log_required(read_required_op, self.contents.to_reader(), checkpoint, trimmed_op)
    }

    /// Keeps the last `count` checkpoints in the catalog, and the log that they need. Returns whether
    /// that includes ops before the first one.
    pub(super) fn keep_checkpoints(&mut self, count: usize) -> Result<bool, BackupError> {
        let mut catalog = self.catalog.clone();
        catalog.keep_checkpoints(count);
        let first = catalog.checkpoints[0];
        // A gap may follow the required ops.
        let trimmed_op =
            self.catalog.log_ranges.first().map_or(first.head.op, |range| range.first_op - 1);
        let is_required = self.requires_log(&first, trimmed_op)?;
        if is_required {
            catalog.log_ranges = self.catalog.get_log_ranges_after(trimmed_op).to_vec();
        }
        self.catalog = catalog;
        Ok(is_required)
    }
}

/// [`Repository::requires_log`] for a checkpoint in `chunks`.
pub(super) fn is_log_required(
    read_required_op: RequiredOpReader,
    chunks: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
    trimmed_op: OpNumber,
) -> Result<bool, BackupError> {
    if trimmed_op >= checkpoint.head.op {
        return Ok(false);
    }
    match read_stored_required_op(read_required_op, chunks, checkpoint) {
        Err(CheckpointError::Unavailable(_)) => Ok(true),
        op => Ok(trimmed_op < op?),
    }
}

/// Fails if `checkpoint` requires one of `unconfirmed_ops` that is in neither `kept_ops` nor `skipped_ops`. The last
/// are original ops, and the others stored ones.
pub(super) fn check_unconfirmed_ops(
    read_required_op: RequiredOpReader,
    chunks: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
    unconfirmed_ops: &[RangeInclusive<OpNumber>],
    mut kept_ops: Vec<RangeInclusive<OpNumber>>,
    skipped_ops: &[RangeInclusive<OpNumber>],
) -> Result<(), BackupError> {
    kept_ops.extend(to_stored_ranges(Arc::clone(&chunks), checkpoint, skipped_ops)?);
    let find_omitted_ops = |last_op: OpNumber| {
        let mut ranges = unconfirmed_ops.iter();
        ranges.find_map(|ops| find_uncovered_ops(*ops.start()..=last_op.min(*ops.end()), &kept_ops))
    };
    if find_omitted_ops(checkpoint.head.op).is_none() {
        return Ok(());
    }
    let required_op =
        match read_stored_required_op(read_required_op, Arc::clone(&chunks), checkpoint) {
            Err(CheckpointError::Unavailable(_)) => checkpoint.head.op,
            op => op?.min(checkpoint.head.op),
        };
    let Some(ops) = find_omitted_ops(required_op) else { return Ok(()) };
    let gaps = load_op_gaps(chunks, checkpoint)?;
    let [first_op, last_op] = [ops.start(), ops.end()].map(|&op| gaps.to_original_op(op));
    Err(BackupError::UnconfirmedOpsOmitted { first_op, last_op })
}

/// Converts `ranges` of original ops to the stored ops of the cluster that took `checkpoint`.
pub(super) fn to_stored_ranges(
    chunks: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
    ranges: &[RangeInclusive<OpNumber>],
) -> Result<Vec<RangeInclusive<OpNumber>>, CheckpointError> {
    // The checkpoint may be damaged, so it is read only if necessary.
    if ranges.is_empty() {
        return Ok(Vec::new());
    }
    let gaps = load_op_gaps(chunks, checkpoint)?;
    Ok(ranges
        .iter()
        .map(|range| {
            let last_op = gaps.find_gap(*range.end()).map_or(*range.end(), |gap| gap.restored_op);
            gaps.to_stored_op(*range.start())..=gaps.to_stored_op(last_op)
        })
        .collect())
}

fn read_stored_required_op(
    read_required_op: RequiredOpReader,
    chunks: Arc<dyn ChunkStore>,
    checkpoint: &CheckpointDescriptor,
) -> Result<OpNumber, CheckpointError> {
    match read_required_op(&open_checkpoint(Arc::clone(&chunks), checkpoint)?)? {
        OpNumber(0) => Ok(OpNumber(0)),
        op => Ok(load_op_gaps(chunks, checkpoint)?.to_stored_op(op)),
    }
}
