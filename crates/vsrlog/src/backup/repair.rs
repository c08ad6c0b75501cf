//! Replaces the damaged objects of a repository with what a replica and the archive still have.

use std::collections::BTreeSet;
use std::sync::Mutex;

use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId};

use super::BackupError;
use super::catalog::LogRange;
use super::copy::Backup;
use super::parallel::run_in_parallel;
use super::verify::ContentCheck;

impl Backup<'_> {
    /// Repairs all that it can, and fails if any damage remains.
    pub(super) fn repair_contents(&mut self) -> Result<(), BackupError> {
        let (mut attempted, mut intact) = (BTreeSet::new(), BTreeSet::new());
        // A repaired manifest or index can reveal further damage.
        loop {
            let ContentCheck { ids, damaged, .. } = self.repository.check_contents(&intact)?;
            intact.extend(ids.difference(&damaged));
            let Some(&first_id) = damaged.first() else { return Ok(()) };
            let ids: Vec<_> = damaged.iter().copied().filter(|&id| attempted.insert(id)).collect();
            if ids.is_empty() {
                let path = self.repository.contents.get_path(first_id);
                return Err(BackupError::RepairIncomplete { file_count: damaged.len(), path });
            }
            let store = self.source.open_chunks(&self.source.read_metadata()?)?;
            let mut chunk_ids = Vec::new();
            for id in ids {
                match self.repository.catalog.log_ranges.iter().position(|range| range.id == id) {
                    Some(index) => intact.extend(self.repair_log_range(index)?),
                    None => chunk_ids.push(Ok::<ChunkId, BackupError>(id)),
                }
            }
            self.repository.save_catalog()?;
            let intact = Mutex::new(&mut intact);
            run_in_parallel(chunk_ids.into_iter(), |id| match store.read_chunk(id) {
                Err(CheckpointError::Unavailable(_)) => Ok(()),
                content => {
                    self.write_content(id, content?)?;
                    intact.lock().expect("no holder panics").insert(id);
                    Ok(())
                }
            })?;
        }
    }

    /// Copies the log range at `index` again. If the replica has trimmed its first entries, copies the part
    /// that follows a checkpoint, and leaves the earlier ops in the damaged object.
    /// Returns the objects that it wrote.
    fn repair_log_range(&mut self, index: usize) -> Result<Vec<ChunkId>, BackupError> {
        let catalog = &self.repository.catalog;
        let (log_range, (mut log, commit)) = (catalog.log_ranges[index], self.source.open_log()?);
        let state = log.get_stored_state();
        let trimmed_op = state.trimmed_op;
        let has_log_range = commit >= log_range.head.op
            || (state.head.view >= log_range.head.view && state.head.op >= log_range.head.op);
        if !has_log_range {
            return Ok(Vec::new());
        }
        let (mut log_ranges, mut parent) = (Vec::new(), log_range.head);
        if log_range.first_op > trimmed_op {
            log.seek_to_op(log_range.first_op);
            let Some(entry) = log.next() else { return Ok(Vec::new()) };
            let entry = entry.map_err(|error| self.source.convert_error(error))?;
            (parent.op, parent.checksum) =
                (log_range.first_op - 1, entry.get_header().parent_checksum);
        } else {
            let mut heads = catalog.checkpoints.iter().map(|checkpoint| checkpoint.head);
            let Some(head) = heads.find(|head| (trimmed_op..log_range.head.op).contains(&head.op))
            else {
                return Ok(Vec::new());
            };
            log_ranges.push(LogRange { head, ..log_range });
            parent = head;
        }
        let copied = self.copy_log(&mut log, parent, log_range.head.op)?;
        log_ranges.extend(&copied);
        if log_ranges.last().map(|last| last.head) != Some(log_range.head) {
            return Err(BackupError::BrokenChain(log_range.head.op));
        }
        let catalog = &mut self.repository.catalog;
        catalog.log_ranges.splice(index..=index, log_ranges);
        let checkpoint_count = catalog.checkpoints.len();
        self.repository.keep_checkpoints(checkpoint_count)?;
        Ok(copied.iter().map(|log_range| log_range.id).collect())
    }
}
