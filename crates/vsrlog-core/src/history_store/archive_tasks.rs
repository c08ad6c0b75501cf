//! The tasks that keep the archive, in the order of their priority.
//!
//! The primary uploads each segment and reads it back, and its heartbeats tell the others how far it is.
//! A replica that frees its own copy reads the object once more, and replaces it if it is damaged.

use std::sync::Arc;

use bytes::Bytes;

use super::archive::{Archive, ArchiveError};
use super::holdings::Holdings;
use super::piece::Piece;
use super::segment::SegmentId;
use super::segment_table::SegmentEntry;
use super::store::SharedState;
use super::worker::{HistoryWorker, MAX_PROBED_COUNT, Step, StepOutcome, Task, TaskResult};

/// The scrubber repeats the last deletion after so many objects, and after each pass.
const DELETION_REPEAT_COUNT: u64 = 256;

fn compute_tag(state: &SharedState, id: SegmentId) -> u64 {
    state.holdings.archive.fingerprint ^ id.get_lineage().hash
}

pub(super) fn record_archived(state: &mut SharedState, entry: &SegmentEntry) {
    let tag = compute_tag(state, entry.id);
    (state.holdings.archive.archived_end, state.holdings.archive.tag) = (entry.range.end, tag);
}

impl HistoryWorker {
    pub(super) const ARCHIVE_TASKS: [Task; 7] = [
        Self::adopt_archive_hint,
        Self::delete_objects,
        Self::verify_evicted_segment,
        Self::replace_damaged_object,
        Self::upload_segment,
        Self::repeat_failed_read,
        Self::scrub_object,
    ];

    fn get_archive(&self) -> Arc<dyn Archive> {
        self.store.archive.clone().expect("the lane runs only with an archive")
    }

    /// Calls `update` unless the holdings have been discarded during the step.
    fn update_state(&self, step: &Step<'_>, update: impl FnOnce(&mut SharedState)) -> TaskResult {
        let state = &mut *self.store.lock_state();
        if state.generation == step.generation {
            update(state);
        }
        Ok(StepOutcome::Progressed)
    }

    /// A peer's report counts only if it has the same archive and the same history.
    fn adopt_archive_hint(&mut self, step: &mut Step<'_>) -> TaskResult {
        let hint = step.command.archive_hint;
        let archived_end = self.store.lock_state().holdings.archive.archived_end;
        if hint.archived_end > archived_end.number
            && !self.has_task_failed()
            && let Some(entry) = step.history.find_segment(hint.archived_end - 1)?
            && hint.archive_tag == compute_tag(&self.store.lock_state(), entry.id)
        {
            return self.update_state(step, |state| record_archived(state, &entry));
        }
        Ok(StepOutcome::Idle)
    }

    /// One replica's checkpoint may be wrong or get lost, so a deletion waits for those of a quorum.
    fn delete_objects(&mut self, step: &mut Step<'_>) -> TaskResult {
        let (end, deleted_end) = {
            let holdings = &self.store.lock_state().holdings;
            (holdings.start.number.min(step.command.deleted_end), holdings.archive.deleted_end)
        };
        if end <= deleted_end {
            return Ok(StepOutcome::Idle);
        }
        self.get_archive().delete_segments_before(end)?;
        step.has_reached_archive = true;
        self.update_state(step, |state| state.holdings.archive.deleted_end = end)
    }

    /// Goes by the files, not the holdings: after a crash, those can omit the last intact copy.
    fn verify_evicted_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let (first_number, limit) = {
            let state = self.store.lock_state();
            let Holdings { unlinked_end, start, .. } = state.holdings;
            if state.verified_end >= state.get_eviction_limit() {
                return Ok(StepOutcome::Idle);
            }
            let first_number = state.verified_end_number.max(unlinked_end).max(start.number);
            (first_number, state.get_eviction_limit())
        };
        let end_number = limit.number.min(first_number + MAX_PROBED_COUNT as u64);
        let mut end = (end_number, (end_number == limit.number).then_some(limit));
        for number in first_number..end_number {
            if self.store.files.get_size(number)? > 0 {
                let Some(entry) = self.ensure_archived(step, Some(number))? else {
                    return Ok(StepOutcome::Idle);
                };
                self.update_state(step, |state| state.verified_numbers.insert(number..number + 1))?;
                end = (number + 1, Some(entry.range.end));
                break;
            }
        }
        self.update_state(step, |state| {
            (state.verified_end_number, state.verified_end) =
                (end.0, end.1.unwrap_or(state.verified_end));
        })
    }

    fn replace_damaged_object(&mut self, step: &mut Step<'_>) -> TaskResult {
        let damaged = self.store.lock_state().damaged_in_archive.clone();
        let number = self.choose_segment(|end| damaged.range(..end).next_back().copied());
        Ok(self
            .ensure_archived(step, number)?
            .map_or(StepOutcome::Idle, |_| StepOutcome::Progressed))
    }

    fn upload_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let number = {
            let holdings = &self.store.lock_state().holdings;
            holdings.archive.archived_end.max(holdings.start).number
        };
        let Some(entry) = self.ensure_archived(step, step.command.is_primary.then_some(number))?
        else {
            return Ok(StepOutcome::Idle);
        };
        self.update_state(step, |state| record_archived(state, &entry))
    }

    /// The status has only the errors of this lane, so this makes it show a reader's, and their end.
    fn repeat_failed_read(&mut self, step: &mut Step<'_>) -> TaskResult {
        let Some(id) = self.store.lock_state().unread_segment else { return Ok(StepOutcome::Idle) };
        self.is_piece_archived(step, id, &Piece::new(id, 0..1))?;
        self.store.lock_state().unread_segment.take_if(|it| *it == id);
        Ok(StepOutcome::Progressed)
    }

    /// Reads only the last block of an object, because an archive charges for each byte. That finds
    /// missing and truncated objects; the archive's own checksums, and each read, guard the rest.
    fn scrub_object(&mut self, step: &mut Step<'_>) -> TaskResult {
        if !step.command.may_scrub || !step.command.is_primary {
            return Ok(StepOutcome::Idle);
        }
        let (number, end) = {
            let holdings = &self.store.lock_state().holdings;
            let archive = &holdings.archive;
            (archive.next_scrubbed_number.max(holdings.start.number), archive.archived_end.number)
        };
        let next_number = if number < end { number + 1 } else { 0 };
        self.update_state(step, |state| {
            let archive = &mut state.holdings.archive;
            archive.next_scrubbed_number = next_number;
            // A lagging replica may have uploaded a deleted segment, and never delete it itself.
            if next_number.is_multiple_of(DELETION_REPEAT_COUNT) {
                archive.deleted_end = 0;
            }
        })?;
        let entry = if number < end { step.history.find_segment(number)? } else { None };
        let Some(SegmentEntry { id, .. }) = entry else { return Ok(StepOutcome::Scrubbed(None)) };
        let block_count = Piece::cover_segment(id).blocks.end;
        if !self.is_piece_archived(step, id, &Piece::new(id, block_count - 1..block_count))? {
            self.store.lock_state().record_damaged_object(number);
        }
        Ok(StepOutcome::Scrubbed(Some(id.get_object_size())))
    }

    /// Reads the object of segment `number`, after an upload if it is missing or damaged. Returns `None`
    /// if there is no such segment.
    fn ensure_archived(
        &self,
        step: &mut Step<'_>,
        number: Option<u64>,
    ) -> Result<Option<SegmentEntry>, StepOutcome> {
        let Some(number) = number else { return Ok(None) };
        let Some(entry) = step.history.find_segment(number)? else { return Ok(None) };
        let (id, whole) = (entry.id, Piece::cover_segment(entry.id));
        if !self.is_piece_archived(step, id, &whole)? {
            self.store.lock_state().record_damaged_object(number);
            self.get_archive().put_segment(id, self.assemble_object(step, id)?)?;
            if !self.is_piece_archived(step, id, &whole)? {
                let location = self.get_archive().get_location();
                let message = format!("object {id} in {location} differs from what was uploaded");
                return Err(ArchiveError(message).into());
            }
        }
        self.store.lock_state().damaged_in_archive.remove(&number);
        Ok(Some(entry))
    }

    fn is_piece_archived(
        &self,
        step: &mut Step<'_>,
        id: SegmentId,
        piece: &Piece,
    ) -> Result<bool, ArchiveError> {
        let range = piece.get_byte_range();
        let bytes = self.get_archive().read_segment(id, range.start as u64..range.end as u64)?;
        step.has_reached_archive = true;
        Ok(bytes.is_some_and(|bytes| piece.matches_bytes(&bytes)))
    }

    /// Takes each block from the local disk, from a peer, or from the damaged object.
    fn assemble_object(&self, step: &mut Step<'_>, id: SegmentId) -> Result<Bytes, StepOutcome> {
        let whole = Piece::cover_segment(id);
        let mut object = Vec::with_capacity(whole.get_size());
        for part in whole.iter_parts() {
            (step.pace)(part.get_size());
            object.extend(self.store.read_piece(&part)?.0);
        }
        if !whole.matches_bytes(&object) {
            let missing = self.store.complete_from_archive(id, &whole, &mut object);
            if !missing.is_empty() {
                return Err(StepOutcome::Missing(missing.iter().map(Piece::to_chunk_id).collect()));
            }
        }
        Ok(object.into())
    }
}
