//! Reads everything that a restore may need, and finds what damage has made impossible.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Mutex;

use vsrlog_core::checkpoint::CheckpointError;
use vsrlog_core::types::OpNumber;

use super::parallel::run_in_parallel;
use super::{BackupError, Repository};
use crate::log_reader::list_chunks;

/// What [`Repository::verify_files`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BackupVerification {
    /// The number of files or objects that were checked.
    pub file_count: usize,
    /// Those that are missing or damaged.
    pub damaged_paths: Vec<PathBuf>,
    /// The [gaps](Repository::list_gaps), including the ops whose restore needs a damaged file.
    pub gaps: Vec<RangeInclusive<OpNumber>>,
}

impl Repository {
    /// Reads every file or object that a restore may need. Damage is a result, not an error.
    pub fn verify_files(&self) -> Result<BackupVerification, BackupError> {
        // A damaged manifest counts as only its damaged chunk.
        let list_ids = |checkpoint: &_| match list_chunks(&*self.chunks, checkpoint) {
            Err(CheckpointError::Unavailable(id)) => Ok([id].into()),
            result => result,
        };
        let mut ids: BTreeSet<_> = self.catalog.log_pieces.iter().map(|piece| piece.id).collect();
        for checkpoint in &self.catalog.checkpoints {
            ids.extend(list_ids(checkpoint)?);
        }
        let damaged = Mutex::new(BTreeSet::new());
        run_in_parallel(ids.iter().map(Ok), |&id| {
            if self.chunks.read_object(id)?.is_none() {
                damaged.lock().expect("no holder panics").insert(id);
            }
            Ok(())
        })?;
        let damaged = damaged.into_inner().expect("no holder panics");

        let mut intact = self.catalog.clone();
        intact.log_pieces.retain(|piece| !damaged.contains(&piece.id));
        intact.checkpoints.clear();
        for checkpoint in &self.catalog.checkpoints {
            if damaged.is_empty() || list_ids(checkpoint)?.is_disjoint(&damaged) {
                intact.checkpoints.push(*checkpoint);
            }
        }
        let get_path = |id| self.storage.get_location().join_name(&self.chunks.get_name(id));
        Ok(BackupVerification {
            file_count: ids.len(),
            damaged_paths: damaged.into_iter().map(get_path).collect(),
            gaps: intact.list_gaps(self.catalog.find_head().unwrap_or_default().op),
        })
    }
}
