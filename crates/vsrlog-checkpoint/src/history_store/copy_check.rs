//! The task that reads the copies on which the removal of a member relies.

use std::collections::BTreeSet;
use std::ops::Bound;

use super::worker::{HistoryWorker, HistoryWorkerId, Step, StepOutcome, TaskResult};
use crate::checkpoint::{ChunkId, ChunkStore, Manifest};

/// A step reads chunks until it has this many bytes.
const STEP_BYTES: u64 = 16 << 20;

/// What one step reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyCheck {
    /// The chunks of `manifest` that follow `previous` in the order of their names.
    Chunks {
        /// The root of a checkpoint.
        manifest: ChunkId,
        /// The last chunk that has been checked.
        previous: ChunkId,
    },
    /// The file of the segment with this number, or in the archive worker its object.
    Segment(u64),
}

/// What a step has found intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntactCopy {
    /// The chunks up to this one, in the order of their names.
    ChunksThrough(ChunkId),
    /// Every chunk of the manifest.
    AllChunks,
    /// The segment with this number.
    Segment(u64),
}

impl HistoryWorker {
    /// Damage is recorded for the tasks that repair it, and the replica repeats the check.
    pub(super) fn check_copy(&mut self, step: &mut Step<'_>) -> TaskResult {
        match step.command.copy_check {
            None => Ok(StepOutcome::Idle),
            Some(CopyCheck::Chunks { manifest, previous }) => {
                self.check_chunks(step, manifest, previous)
            }
            Some(CopyCheck::Segment(number)) => self.check_segment(step, number),
        }
    }

    fn check_chunks(
        &self,
        step: &mut Step<'_>,
        manifest: ChunkId,
        previous: ChunkId,
    ) -> TaskResult {
        let chunks =
            BTreeSet::from_iter(Manifest::load_from(&*self.store, manifest)?.iter_chunks());
        let (mut size_bytes, mut last_intact) = (0, None);
        for &id in chunks.range((Bound::Excluded(previous), Bound::Unbounded)) {
            (step.pace)(id.size as usize);
            if let Err(error) = self.store.read_chunk(id) {
                // A later checkpoint may have freed the chunk. If it is damaged instead, the next step fails at it.
                let copy = IntactCopy::ChunksThrough(last_intact.ok_or(error)?);
                return Ok(StepOutcome::Checked { copy, size_bytes });
            }
            (size_bytes, last_intact) = (size_bytes + id.size, Some(id));
            if size_bytes >= STEP_BYTES {
                return Ok(StepOutcome::Checked {
                    copy: IntactCopy::ChunksThrough(id),
                    size_bytes,
                });
            }
        }
        Ok(StepOutcome::Checked { copy: IntactCopy::AllChunks, size_bytes })
    }

    fn check_segment(&self, step: &mut Step<'_>, number: u64) -> TaskResult {
        let copy = IntactCopy::Segment(number);
        let Some(entry) = step.history.find_segment(number)? else {
            return Ok(StepOutcome::Checked { copy, size_bytes: 0 });
        };
        let is_intact = if step.command.worker_id == HistoryWorkerId::Local {
            let is_local = self.store.lock_state().inventory.is_local(number);
            is_local && self.store.verify_segment(entry.id, step.pace)?
        } else {
            self.verify_object(step, entry.id)?
        };
        let size_bytes = entry.id.get_object_size();
        Ok(if is_intact { StepOutcome::Checked { copy, size_bytes } } else { StepOutcome::Idle })
    }
}
