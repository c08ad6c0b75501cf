//! Checks that backups which are not behind their source have the source's history.
//!
//! No entry is copied from such a source, so the hash chain does not compare the two. The source may be lagging, or
//! all disks of its cluster may have been rolled back.

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_format::entry::LogHead;
use vsrlog_format::types::{Checksum, OpNumber};
use vsrlog_storage::LogIterator;

use super::BackupError;
use super::catalog::Catalog;
use super::copy::Backup;

/// Returns the checksum of the entry at `op`, if that is readable in `log` or is `checkpoint_head`.
fn find_source_checksum(
    log: &mut LogIterator,
    checkpoint_head: LogHead,
    op: OpNumber,
) -> Option<Checksum> {
    let (head, trimmed_op) = (log.get_stored_state().head, log.get_stored_state().trimmed_op);
    if let Some(head) = [checkpoint_head, head].into_iter().find(|head| head.op == op) {
        return Some(head.checksum);
    }
    if op <= trimmed_op || op > head.op {
        return None;
    }
    log.seek_to_op(op);
    let entry_head = log.next()?.ok()?.get_header().to_head();
    (entry_head.op == op).then_some(entry_head.checksum)
}

impl Backup<'_> {
    /// Fails if `catalog`, which has only committed entries, reaches `end_op` with another history than the source.
    pub(super) fn check_common_history(
        &self,
        log: &mut LogIterator,
        catalog: &Catalog,
        checkpoint_head: LogHead,
        end_op: OpNumber,
    ) -> Result<(), BackupError> {
        let Some(head) = catalog.find_head().filter(|head| head.op >= end_op) else {
            return Ok(());
        };
        if end_op == OpNumber(0)
            || find_source_checksum(log, checkpoint_head, head.op) == Some(head.checksum)
        {
            return Ok(());
        }
        let to_original_op =
            |op| self.repository.load_op_gaps().unwrap_or_default().to_original_op(op);
        let actual = find_source_checksum(log, checkpoint_head, end_op);
        match actual.zip(self.find_catalog_checksum(catalog, end_op)?) {
            Some((actual, expected)) if actual == expected => Ok(()),
            Some(_) => Err(BackupError::ConflictingHistory {
                data_directory: self.source.data_directory.to_owned(),
                op: to_original_op(end_op),
            }),
            // A stopped replica may be older than all backups, and still have a part of the required log.
            None if self.source.options.commit.is_none() => Ok(()),
            // If a concurrent backup has stored `head`, a running replica has it at a later attempt.
            None => Err(self.source.report_unavailable(format!(
                "it lacks op {} of the backups, which need a new location if all disks were rolled back",
                to_original_op(head.op)
            ))),
        }
    }

    /// Returns the checksum of the entry at `op`, unless `catalog` has a gap or damage there.
    fn find_catalog_checksum(
        &self,
        catalog: &Catalog,
        op: OpNumber,
    ) -> Result<Option<Checksum>, BackupError> {
        let mut heads = (catalog.checkpoints.iter().map(|checkpoint| checkpoint.head))
            .chain(catalog.log_ranges.iter().map(|log_range| log_range.head));
        if let Some(head) = heads.find(|head| head.op == op) {
            return Ok(Some(head.checksum));
        }
        let Some(log_range) = catalog.get_log_ranges_after(op).first() else { return Ok(None) };
        match self.repository.read_entries(log_range, op..=op) {
            Err(BackupError::Checkpoint(CheckpointError::Unavailable(_))) => Ok(None),
            entries => Ok(entries?.map(|entries| entries.get_head().checksum)),
        }
    }
}
