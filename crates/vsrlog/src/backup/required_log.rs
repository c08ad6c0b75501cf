//! The log before a checkpoint that the state machine still requires, because the checkpoint lacks its data.

use std::sync::Arc;

use vsrlog_core::checkpoint::{Checkpoint, CheckpointDescriptor, CheckpointError, ChunkStore};
use vsrlog_core::op_gaps::OpGaps;
use vsrlog_core::state_machine::StateMachine;
use vsrlog_core::types::OpNumber;

use super::sources::open_checkpoint;
use super::{BackupError, BackupOptions, Repository};

/// [`StateMachine::read_last_required_op`].
pub(super) type RequiredOpReader = fn(&Checkpoint) -> Result<OpNumber, CheckpointError>;

impl BackupOptions {
    /// Makes the backup include the log that `S` [requires](StateMachine::read_last_required_op).
    pub fn with_state_machine<S: StateMachine>(self) -> Self {
        Self { required_op_reader: Some(S::read_last_required_op), ..self }
    }
}

impl Repository {
    /// Makes a restore include the log that `S` [requires](StateMachine::read_last_required_op).
    pub fn with_state_machine<S: StateMachine>(self) -> Self {
        Self { required_op_reader: Some(S::read_last_required_op), ..self }
    }

    /// Returns whether `checkpoint` requires a log that starts after `trimmed_op`. A damaged one may.
    pub(super) fn requires_log(
        &self,
        checkpoint: &CheckpointDescriptor,
        trimmed_op: OpNumber,
    ) -> Result<bool, BackupError> {
        let Some(read_required_op) = self.required_op_reader else { return Ok(false) };
        is_log_required(read_required_op, self.contents.to_reader(), checkpoint, trimmed_op)
    }

    /// Keeps the last `count` checkpoints in the catalog, and the log that they need. Returns whether
    /// that includes ops before the first one.
    pub(super) fn keep_checkpoints(&mut self, count: usize) -> Result<bool, BackupError> {
        let mut catalog = self.catalog.clone();
        catalog.keep_checkpoints(count);
        let first = catalog.checkpoints[0];
        let trimmed_op = self.catalog.find_log_start(first.head.op);
        let is_required = self.requires_log(&first, trimmed_op)?;
        if is_required {
            catalog.log_pieces = self.catalog.get_pieces_after(trimmed_op).to_vec();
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
    let result = open_checkpoint(Arc::clone(&chunks), checkpoint).and_then(|opened| {
        let gaps = OpGaps::load_from(chunks, checkpoint)?;
        let op = read_required_op(&opened)?;
        Ok(op != OpNumber(0) && trimmed_op < gaps.to_stored_op(op))
    });
    match result {
        Err(CheckpointError::Unavailable(_)) => Ok(true),
        result => Ok(result?),
    }
}
