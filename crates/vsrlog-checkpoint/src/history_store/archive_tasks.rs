//! The tasks that keep the archive, in the order of their priority.
//!
//! The primary uploads each segment and reads it back, and its heartbeats tell the others how far it is.
//! A replica that frees its own copy reads the object once more, and replaces it if it is damaged.
//! It retains its file while the object lacks a block, because a later read of the file may succeed.
//! Both advance one segment at a time, and the lookahead workers do the slow part for the next ones.

use std::sync::Arc;

use super::archive::{Archive, ArchiveError};
use super::block_range::BlockRange;
use super::inventory::{ArchiveInventory, Position, SegmentInventory};
use super::segment::SegmentId;
use super::segment_table::SegmentEntry;
use super::store::SharedState;
use super::worker::{HistoryWorker, MAX_PROBED_COUNT, Step, StepOutcome, Task, TaskResult};
use crate::checkpoint::block::BLOCK_SIZE;

/// The scrubber repeats the last deletion after so many objects, and after each pass.
const DELETION_REPEAT_COUNT: u64 = 256;
/// The lookahead workers stay within this many segments of the archive worker.
const LOOKAHEAD_COUNT: u64 = 16;

impl SharedState {
    fn get_next_uploaded_number(&self) -> u64 {
        self.inventory.archive.archived_end.max(self.inventory.start).number
    }

    fn get_next_verified_number(&self) -> u64 {
        self.verified_end_number.max(self.inventory.unlinked_end).max(self.inventory.start.number)
    }

    /// Allows the deletion of the file of segment `number`, unless that is retained.
    fn record_verified(&mut self, number: u64) {
        if !self.retained_numbers.contains(&number) {
            self.verified_numbers.insert(number..number + 1);
        }
    }

    /// Discards what is known of the archive, as a start does after a move, because the store with `marker_id` has
    /// replaced it at the same location.
    fn reset_archive(&mut self, marker_id: u64) {
        let previous = self.inventory.archive;
        self.inventory.archive = ArchiveInventory {
            fingerprint: previous.fingerprint,
            local_fingerprint: previous.local_fingerprint,
            marker_id,
            unverified_end: previous.get_freed_end(),
            ..Default::default()
        };
        self.generation += 1;
        (self.verified_end, self.verified_end_number) = (Position::default(), 0);
        self.verified_numbers.clear();
        self.uploaded_numbers.clear();
        self.damaged_in_archive.clear();
        self.release_files(0..u64::MAX);
    }
}

fn compute_tag(state: &SharedState, id: SegmentId) -> u64 {
    state.inventory.archive.fingerprint ^ state.inventory.archive.marker_id ^ id.get_lineage().hash
}

pub(super) fn record_archived(state: &mut SharedState, entry: &SegmentEntry) {
    let tag = compute_tag(state, entry.id);
    let numbers = state.inventory.archive.archived_end.number..entry.range.end.number;
    (state.inventory.archive.archived_end, state.inventory.archive.tag) = (entry.range.end, tag);
    // The archive may have what was taken for lost, so the archive worker must read those objects.
    let lost = state.inventory.lost.clone();
    for number in
        lost.overlapping(&numbers).cloned().flatten().filter(|number| numbers.contains(number))
    {
        state.record_damaged_object(number);
    }
}

impl HistoryWorker {
    pub(super) const ARCHIVE_TASKS: [Task; 12] = [
        Self::adopt_archive_hint,
        Self::identify_archive,
        Self::detect_replaced_archive,
        Self::delete_objects,
        Self::check_reported_object,
        Self::verify_evicted_segment,
        Self::replace_damaged_object,
        Self::upload_segment,
        Self::repeat_failed_read,
        Self::check_copy,
        Self::probe_archive,
        Self::scrub_object,
    ];

    fn get_archive(&self) -> Arc<dyn Archive> {
        self.store.archive.clone().expect("the worker runs only with an archive")
    }

    /// Calls `update` unless the inventory has been discarded during the step.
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
        let archived_end = self.store.lock_state().inventory.archive.archived_end;
        if hint.archived_end > archived_end.number
            && !self.has_task_failed()
            && let Some(entry) = step.history.find_segment(hint.archived_end - 1)?
            && hint.archive_tag == compute_tag(&self.store.lock_state(), entry.id)
        {
            return self.update_state(step, |state| record_archived(state, &entry));
        }
        Ok(StepOutcome::Idle)
    }

    /// Looks for the marker, until this process has seen it. An archive that is older than markers, or was copied
    /// without its marker, gets one if it has an object of this history. An empty store may be a mount point.
    fn identify_archive(&mut self, step: &mut Step<'_>) -> TaskResult {
        if self.has_seen_marker {
            return Ok(StepOutcome::Idle);
        }
        if let Err(error) = self.get_archive().check_marker() {
            if !self.has_own_object(step) {
                return Err(error.into());
            }
            self.get_archive().create_marker()?;
        }
        (self.has_seen_marker, step.has_reached_archive) = (true, true);
        Ok(StepOutcome::Idle)
    }

    /// A marker with another id shows that the store may lack any object that was verified before.
    fn detect_replaced_archive(&mut self, _: &mut Step<'_>) -> TaskResult {
        let marker_id = self.get_archive().find_marker_id();
        let state = &mut *self.store.lock_state();
        let Some(marker_id) = marker_id.filter(|&id| id != state.inventory.archive.marker_id)
        else {
            return Ok(StepOutcome::Idle);
        };
        state.reset_archive(marker_id);
        self.checked_damage_end = 0;
        Ok(StepOutcome::Progressed)
    }

    /// Returns whether the store is found to have the first block of the first retained segment, or of the last
    /// archived one. A block's checksum names its segment.
    fn has_own_object(&self, step: &mut Step<'_>) -> bool {
        let numbers = {
            let SegmentInventory { start, archive, .. } = self.store.lock_state().inventory;
            let archived_end = archive.archived_end.number.max(archive.unverified_end);
            [start.number, archived_end.saturating_sub(1)]
        };
        numbers.into_iter().any(|number| {
            let Ok(Some(SegmentEntry { id, .. })) = step.history.find_segment(number) else {
                return false;
            };
            let block_range = BlockRange::new(id, 0..1);
            self.read_object(step, id, &block_range)
                .is_ok_and(|bytes| block_range.matches_bytes(&bytes))
        })
    }

    /// One replica's checkpoint may be wrong or get lost, so a deletion waits for those of a quorum.
    fn delete_objects(&mut self, step: &mut Step<'_>) -> TaskResult {
        let (end, deleted_end) = {
            let inventory = &self.store.lock_state().inventory;
            (inventory.start.number.min(step.command.deleted_end), inventory.archive.deleted_end)
        };
        if end <= deleted_end {
            return Ok(StepOutcome::Idle);
        }
        self.get_archive().delete_segments_before(end)?;
        step.has_reached_archive = true;
        self.update_state(step, |state| state.inventory.archive.deleted_end = end)
    }

    /// Reads the object that a peer reports as damaged, so that the damage is still known without that peer.
    fn check_reported_object(&mut self, step: &mut Step<'_>) -> TaskResult {
        let end = step.command.peer_damaged_object_end;
        let archived_end = self.store.lock_state().inventory.archive.archived_end;
        if end == self.checked_damage_end || end > archived_end.number {
            return Ok(StepOutcome::Idle);
        }
        if let Some(number) = end.checked_sub(1) {
            self.check_object(step, number)?;
        }
        self.checked_damage_end = end;
        Ok(StepOutcome::Idle)
    }

    /// Goes by the files, not the inventory: after a crash, that can omit the last intact copy.
    fn verify_evicted_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let (first_number, limit) = {
            let state = self.store.lock_state();
            if state.verified_end >= state.get_eviction_limit() {
                return Ok(StepOutcome::Idle);
            }
            (state.get_next_verified_number(), state.get_eviction_limit())
        };
        let end_number = limit.number.min(first_number + MAX_PROBED_COUNT as u64);
        let mut end = (end_number, (end_number == limit.number).then_some(limit));
        for number in first_number..end_number {
            if self.store.files.get_size(number)? > 0 {
                let is_done = |state: &mut SharedState| state.verified_numbers.contains(&number);
                let Some(entry) = self.archive_in_order(step, number, is_done)? else {
                    return Ok(StepOutcome::Idle);
                };
                self.update_state(step, |state| state.record_verified(number))?;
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
        let damaged = {
            let state = self.store.lock_state();
            &state.damaged_in_archive | &state.retained_numbers
        };
        let Some(number) = self.choose_segment(|end| damaged.range(..end).next_back().copied())
        else {
            return Ok(StepOutcome::Idle);
        };
        let entry = self.ensure_archived(step, number, false)?;
        Ok(entry.map_or(StepOutcome::Idle, |_| StepOutcome::Progressed))
    }

    /// A full backup may be unable to reach the history that the hints describe, so it reads the objects itself.
    fn upload_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let number = self.store.lock_state().get_next_uploaded_number();
        let lacks_hint = step.command.is_disk_full
            && step.command.is_archive_ahead
            && number >= step.command.deleted_end
            && self.has_seen_marker;
        if !step.command.is_primary && !lacks_hint {
            return Ok(StepOutcome::Idle);
        }
        let is_done = |state: &mut SharedState| state.uploaded_numbers.remove(&number);
        let Some(entry) = self.archive_in_order(step, number, is_done)? else {
            return Ok(StepOutcome::Idle);
        };
        self.update_state(step, |state| record_archived(state, &entry))
    }

    /// Like `ensure_archived`, unless a lookahead worker `is_done` with segment `number`. Returns `None` while
    /// one is working on it.
    fn archive_in_order(
        &self,
        step: &mut Step<'_>,
        number: u64,
        is_done: impl FnOnce(&mut SharedState) -> bool,
    ) -> Result<Option<SegmentEntry>, StepOutcome> {
        let (is_claimed, is_done, is_lost) = {
            let state = &mut *self.store.lock_state();
            let is_claimed = state.claimed_numbers.contains(&number);
            (is_claimed, !is_claimed && is_done(state), state.inventory.lost.contains(&number))
        };
        match (is_claimed, is_done) {
            (true, _) => Ok(None),
            (_, true) => Ok(step.history.find_segment(number)?),
            _ => self.ensure_archived(step, number, is_lost),
        }
    }

    /// The task of a lookahead worker. The archive worker repeats whatever fails here.
    pub(super) fn archive_ahead(&self, step: &mut Step<'_>) -> TaskResult {
        let (uploads, verifications) = {
            let state = &mut *self.store.lock_state();
            let list_after = |next: u64, end: u64| next + 1..end.min(next + LOOKAHEAD_COUNT);
            let next_number = state.get_next_uploaded_number();
            state.uploaded_numbers.retain(|&number| number >= next_number);
            let end = if step.command.is_primary { step.command.root.count_segments() } else { 0 };
            let limit = state.get_eviction_limit().number;
            (list_after(next_number, end), list_after(state.get_next_verified_number(), limit))
        };
        let (uploads, verifications) =
            (uploads.map(|number| (number, true)), verifications.map(|number| (number, false)));
        for (number, is_upload) in verifications.chain(uploads) {
            if !is_upload && self.store.files.get_size(number)? == 0 {
                continue;
            }
            {
                let state = &mut *self.store.lock_state();
                let is_done = match is_upload {
                    true => state.uploaded_numbers.contains(&number),
                    false => state.verified_numbers.contains(&number),
                };
                if is_done || !state.claimed_numbers.insert(number) {
                    continue;
                }
            }
            let result = self.ensure_archived(step, number, false);
            // The claim may be newer than `step.generation`.
            let state = &mut *self.store.lock_state();
            state.claimed_numbers.remove(&number);
            if state.generation == step.generation {
                match result {
                    Ok(Some(_)) if is_upload => _ = state.uploaded_numbers.insert(number),
                    Ok(Some(_)) => state.record_verified(number),
                    _ => {}
                }
            }
            return match result {
                Ok(Some(_)) => Ok(StepOutcome::Progressed),
                Ok(None) | Err(StepOutcome::Missing(_)) => Ok(StepOutcome::Idle),
                Err(outcome) => Err(outcome),
            };
        }
        Ok(StepOutcome::Idle)
    }

    /// The status has only the errors of this worker, so this makes it show a reader's, and their end.
    fn repeat_failed_read(&mut self, step: &mut Step<'_>) -> TaskResult {
        let Some(id) = self.store.lock_state().unread_segment else { return Ok(StepOutcome::Idle) };
        self.read_object(step, id, &BlockRange::new(id, 0..1))?;
        self.store.lock_state().unread_segment.take_if(|segment_id| *segment_id == id);
        Ok(StepOutcome::Progressed)
    }

    /// Ends the report of an error whose request no task repeats, such as an upload by a former primary.
    /// Also polls the marker, because an idle replica makes no other request that reveals a replaced store.
    fn probe_archive(&mut self, step: &mut Step<'_>) -> TaskResult {
        if step.command.has_archive_error && self.failed_task_indexes.is_empty() {
            self.get_archive().check_marker()?;
            step.has_reached_archive = true;
        } else if self.failed_task_indexes.is_empty() {
            self.get_archive().poll_marker();
        }
        Ok(StepOutcome::Idle)
    }

    /// Reads one whole object. The replica then pauses the scrubber in proportion to its size.
    fn scrub_object(&mut self, step: &mut Step<'_>) -> TaskResult {
        if !step.command.may_scrub || !step.command.is_primary {
            return Ok(StepOutcome::Idle);
        }
        let mut number = None;
        self.update_state(step, |state| {
            let (start, archive) = (state.inventory.start, &mut state.inventory.archive);
            let numbers = start.number..archive.archived_end.number;
            number = archive.scrub_cursor.take_next_number([numbers]);
            // A lagging replica may have uploaded a deleted segment, and never delete it itself.
            if number.is_none_or(|number| (number + 1).is_multiple_of(DELETION_REPEAT_COUNT)) {
                archive.deleted_end = 0;
            }
        })?;
        let Some(number) = number else { return Ok(StepOutcome::Scrubbed(None)) };
        Ok(StepOutcome::Scrubbed(self.check_object(step, number)?))
    }

    /// Reads the object of segment `number` and records damage. Returns its size, or `None` if there is no such
    /// segment.
    fn check_object(&self, step: &mut Step<'_>, number: u64) -> Result<Option<u64>, StepOutcome> {
        let entry = step.history.find_segment(number)?;
        let Some(SegmentEntry { id, .. }) = entry else { return Ok(None) };
        self.verify_object(step, id)?;
        Ok(Some(id.get_object_size()))
    }

    /// Reads the object of segment `id`, records damage, and returns whether it is intact.
    pub(super) fn verify_object(
        &self,
        step: &mut Step<'_>,
        id: SegmentId,
    ) -> Result<bool, ArchiveError> {
        let is_intact =
            BlockRange::cover_segment(id).matches_bytes(&self.read_whole_object(step, id)?.0);
        if !is_intact {
            self.store.lock_state().record_damaged_object(id.number);
        }
        Ok(is_intact)
    }

    /// Reads the object of segment `number`, after an upload if it is missing or damaged. If `is_lost`, it
    /// needs only the blocks that this replica has. Returns `None` if there is no such segment.
    fn ensure_archived(
        &self,
        step: &mut Step<'_>,
        number: u64,
        is_lost: bool,
    ) -> Result<Option<SegmentEntry>, StepOutcome> {
        let Some(entry) = step.history.find_segment(number)? else { return Ok(None) };
        let (id, whole) = (entry.id, BlockRange::cover_segment(entry.id));
        let (mut object, media_error) = self.read_whole_object(step, id)?;
        let damaged = whole.find_invalid_parts(&object);
        let mut missing = Vec::new();
        if !damaged.is_empty() {
            self.store.lock_state().record_damaged_object(number);
            self.complete_object(step, &damaged, &mut object)?;
            missing = whole.find_invalid_parts(&object);
        }
        if !missing.is_empty() && (!is_lost || media_error.is_some()) {
            let state = &mut *self.store.lock_state();
            match media_error {
                // The archive has just answered, so it is no reason to doubt a loss.
                None => state.record_archive_read(id, false),
                // The object may have the missing blocks. The status shows either its damage or the error.
                Some(_) if state.damaged_in_archive.contains(&number) => {
                    state.unread_numbers.insert(number..number + 1);
                }
                Some(error) => return Err(error.into()),
            }
            return Err(StepOutcome::Missing(
                missing.iter().map(BlockRange::to_chunk_id).collect(),
            ));
        }
        if missing != damaged {
            match missing.is_empty() {
                true => self.get_archive().put_segment(id, object.into())?,
                false => self.get_archive().put_incomplete_segment(id, object.into())?,
            }
            let invalid = whole.find_invalid_parts(&self.read_object(step, id, &whole)?);
            // The archive keeps its intact blocks, so it may have more than were uploaded.
            if !invalid.iter().all(|part| part.is_within(&missing)) {
                let location = self.get_archive().get_location();
                let message = format!("object {id} in {location} differs from what was uploaded");
                return Err(ArchiveError::new(message).into());
            }
        }
        if missing.is_empty() {
            self.get_archive().sync_segment(id)?;
        }
        // A mount can disappear between two calls.
        self.get_archive().check_marker()?;
        let state = &mut *self.store.lock_state();
        if missing.is_empty() {
            state.damaged_in_archive.remove(&number);
            state.unread_numbers.remove(number..number + 1);
            state.inventory.lost.remove(number..number + 1);
            state.release_files(number..number + 1);
        } else if number >= state.inventory.start.number {
            state.retained_numbers.insert(number);
            state.verified_numbers.remove(number..number + 1);
        }
        Ok(Some(entry))
    }

    /// Returns all blocks of segment `id` in the archive, or zeros and the media error of that object.
    fn read_whole_object(
        &self,
        step: &mut Step<'_>,
        id: SegmentId,
    ) -> Result<(Vec<u8>, Option<ArchiveError>), ArchiveError> {
        let whole = BlockRange::cover_segment(id);
        match self.read_object(step, id, &whole) {
            Err(error) if error.is_media_error => {
                // An outage of a file system gives the same error for every object.
                self.get_archive().check_marker()?;
                Ok((vec![0; whole.get_size()], Some(error)))
            }
            result => Ok((result?, None)),
        }
    }

    /// Returns the blocks of `block_range` in the archive. Those that it lacks, even in part, are zeros.
    fn read_object(
        &self,
        step: &mut Step<'_>,
        id: SegmentId,
        block_range: &BlockRange,
    ) -> Result<Vec<u8>, ArchiveError> {
        let range = block_range.get_byte_range();
        let bytes = self.get_archive().read_segment(id, range.start as u64..range.end as u64)?;
        step.has_reached_archive = true;
        let mut bytes = bytes.map(Vec::from).unwrap_or_default();
        bytes.truncate(bytes.len() - bytes.len() % BLOCK_SIZE);
        bytes.resize(block_range.get_size(), 0);
        Ok(bytes)
    }

    /// Replaces the `damaged` parts of `object` with what the local disk has, or peers have sent.
    fn complete_object(
        &self,
        step: &mut Step<'_>,
        damaged: &[BlockRange],
        object: &mut [u8],
    ) -> Result<(), StepOutcome> {
        for part in damaged {
            (step.pace)(part.get_size());
            object[part.get_byte_range()].copy_from_slice(&self.store.read_block_range(part)?.0);
        }
        Ok(())
    }
}
