//! Finds the reply checksum that a backup stores, so that the replay after a restore can be checked.

use std::time::{Duration, Instant};

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::EntryKind;
use vsrlog_format::storage::StoredReplyMark;
use vsrlog_format::types::{OpNumber, StateMachineName};

use super::BackupError;
use super::copy::Source;
use crate::{PlainLog, StateMachine};

/// A running replica stores its reply checksum at least once per second.
const MARK_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the last op whose result `checkpoint` or one of its `marks` records.
pub(super) fn find_covered_op(
    checkpoint: &CheckpointDescriptor,
    marks: &[StoredReplyMark],
) -> OpNumber {
    let marks = marks.iter().filter(|mark| mark.continues_checkpoint(checkpoint));
    marks.map(|mark| mark.op).fold(checkpoint.head.op, OpNumber::max)
}

impl Source<'_> {
    /// Waits until the directory records the result of every request up to `commit`, for at most
    /// [`MARK_TIMEOUT`]. Returns whether it does.
    pub(super) fn wait_for_reply_mark(&self, commit: OpNumber) -> Result<bool, BackupError> {
        // The format of the log selects the logic of the plain log, which stores no checksum.
        if self.read_metadata()?.state_machine == StateMachineName::new(PlainLog::get_name()) {
            return Ok(false);
        }
        let read_covered_op = || {
            self.read_metadata()
                .map(|metadata| find_covered_op(&metadata.checkpoint, &[metadata.reply_mark]))
        };
        // The copy reports an unreadable log.
        let request_op = self.find_last_request_op(read_covered_op()?, commit).unwrap_or(commit);
        let deadline = Instant::now() + MARK_TIMEOUT;
        while read_covered_op()? < request_op {
            if Instant::now() >= deadline {
                tracing::warn!(
                    "the replica has stored no reply checksum for op {request_op}, so a restore cannot check the \
                     replay of the last requests"
                );
                return Ok(false);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    /// Returns the op of the last request after `covered_op` and up to `commit`, or else `covered_op`.
    fn find_last_request_op(
        &self,
        covered_op: OpNumber,
        commit: OpNumber,
    ) -> Result<OpNumber, BackupError> {
        let (mut log, _) = self.open_log()?;
        log.seek_to_op(covered_op + 1);
        log.take(commit.count_since(covered_op) as usize).try_fold(covered_op, |op, entry| {
            let header = *entry.map_err(|error| self.convert_error(error))?.get_header();
            let is_request = matches!(header.kind, EntryKind::Request | EntryKind::RefusedRequest);
            Ok(if is_request { header.op } else { op })
        })
    }
}
