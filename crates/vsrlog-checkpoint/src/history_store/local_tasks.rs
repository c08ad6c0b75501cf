//! The tasks that keep the segments on the local disk, in the order of their priority.

use std::sync::Arc;

use super::block_range::BlockRange;
use super::inventory::{ArchiveInventory, Position, SegmentInventory};
use super::segment::SegmentId;
use super::staging::STAGED_FILE_FLAG;
use super::store::SharedState;
use super::worker::{HistoryWorker, MAX_PROBED_COUNT, Step, StepOutcome, Task, TaskResult};
use crate::checkpoint::CheckpointError;

/// Each step checks that this many files exist.
const PROBED_FILE_COUNT: usize = 4;

impl HistoryWorker {
    pub(super) const LOCAL_TASKS: [Task; 13] = [
        Self::adopt_root,
        Self::apply_deletion,
        Self::divide_budget,
        Self::evict_segments,
        Self::detect_missing_files,
        Self::detect_leftover_files,
        Self::delete_file,
        Self::copy_newest_segment,
        Self::repair_segment,
        Self::copy_older_segment,
        Self::check_copy,
        Self::unlink_deleted_records,
        Self::scrub_segment,
    ];

    /// Makes the inventory refer to the command's root. It is kept only if the root continues its history,
    /// which an old disk or a nondeterministic state machine can prevent.
    fn adopt_root(&mut self, step: &mut Step<'_>) -> TaskResult {
        let root = &step.command.root;
        if self.has_adopted(root) {
            return Ok(StepOutcome::Idle);
        }
        let (last_segment, written) = {
            let state = self.store.lock_state();
            (state.inventory.last_segment, state.written.clone())
        };
        let (mut is_continued, mut new_ranges) = (last_segment.is_none(), Vec::new());
        let first_new_number = last_segment.map_or(0, |id| id.number + 1);
        if !self.has_task_failed() {
            if let Some(id) = last_segment {
                is_continued =
                    step.history.find_segment(id.number)?.is_some_and(|entry| entry.id == id);
            }
            for id in
                written.into_iter().filter(|id| !is_continued || id.number >= first_new_number)
            {
                let entry = step.history.find_segment(id.number)?;
                new_ranges.extend(entry.filter(|entry| entry.id == id).map(|entry| entry.range));
            }
        }
        let state = &mut *self.store.lock_state();
        if !is_continued {
            let (unlinked_end, archive) = (state.get_first_file_number(), state.inventory.archive);
            let archive = ArchiveInventory {
                fingerprint: archive.fingerprint,
                local_fingerprint: archive.local_fingerprint,
                marker_id: archive.marker_id,
                ..Default::default()
            };
            *state = SharedState {
                inventory: SegmentInventory { unlinked_end, archive, ..Default::default() },
                generation: state.generation + 1,
                ..Default::default()
            };
        }
        let inventory = &mut state.inventory;
        // The new segments may be deleted from the start.
        if inventory.start.number == first_new_number {
            inventory.deleted_stamp = 0;
        }
        inventory.last_segment = root.last_segment;
        new_ranges.into_iter().for_each(|range| inventory.insert_local(range));
        Ok(StepOutcome::Idle)
    }

    /// A full replica may be unable to reach the checkpoint that frees its disk. So it also deletes those of its
    /// released segments that a quorum has deleted, or that are below `unapplied_deleted_end`.
    fn apply_deletion(&mut self, step: &mut Step<'_>) -> TaskResult {
        let root = &step.command.root;
        let deleted_end = step.command.deleted_end.max(step.command.unapplied_deleted_end);
        let (mut start, deleted_stamp) = {
            let inventory = &self.store.lock_state().inventory;
            (inventory.start, inventory.deleted_stamp)
        };
        let mut adopted_stamp = 0;
        if deleted_stamp != root.deleted_stamp {
            start = step.history.find_position(root.deleted_stamp, start.offset)?;
        } else if step.command.is_disk_full && deleted_end > start.number {
            let resident_start = step.history.find_position(root.released_stamp, start.offset)?;
            let first_kept = step.history.find_segment(deleted_end)?;
            start =
                first_kept.map_or(resident_start, |entry| entry.range.start.min(resident_start));
            if let Some(number) = start.number.checked_sub(1) {
                let last_deleted = step.history.find_segment(number)?;
                adopted_stamp = last_deleted.map_or(0, |entry| entry.stamp.saturating_add(1));
            }
        } else {
            return Ok(StepOutcome::Idle);
        }
        let state = &mut *self.store.lock_state();
        (state.inventory.start, state.inventory.deleted_stamp) = (start, root.deleted_stamp);
        state.inventory.adopted_stamp = state.inventory.adopted_stamp.max(adopted_stamp);
        state.remove_local_before(start);
        state.damaged_in_archive.retain(|&number| number >= start.number);
        if start.number > 0 {
            state.inventory.lost.remove(0..start.number);
            state.release_files(0..start.number);
        }
        Ok(StepOutcome::Idle)
    }

    /// The resident segments stay whatever their size, and then the newest released ones that fit.
    fn divide_budget(&mut self, step: &mut Step<'_>) -> TaskResult {
        let root = &step.command.root;
        if self.plan.as_ref().is_some_and(|(planned, _)| Arc::ptr_eq(planned, root)) {
            return Ok(StepOutcome::Idle);
        }
        let mut start = Position::default();
        if let Some(budget_bytes) =
            step.command.budget_bytes.filter(|_| self.store.archive.is_some())
        {
            let resident_start = step.history.find_position(root.released_stamp, 0)?;
            // The resident segments are copied even if the next search fails.
            self.plan = Some((Arc::default(), resident_start));
            let lowest_offset = root.end_offset.saturating_sub(budget_bytes);
            start = resident_start;
            if lowest_offset < resident_start.offset {
                start = step.history.find_position(root.deleted_stamp, lowest_offset)?;
            }
        }
        self.store.lock_state().budget_start = start;
        self.plan = Some((Arc::clone(root), start));
        Ok(StepOutcome::Idle)
    }

    /// Gives up the local segments that the archive worker has verified, and those that were never copied.
    fn evict_segments(&mut self, step: &mut Step<'_>) -> TaskResult {
        let state = &mut *self.store.lock_state();
        let end = state.get_eviction_limit().min(state.verified_end);
        state.remove_local_before(end);
        state.inventory.archive.evicted_end = state.inventory.archive.evicted_end.max(end);
        // A replaced disk inherits the bound, because the peers that report it may be replaced next.
        let SegmentInventory { local, archive, .. } = &mut state.inventory;
        let local_start = local.first().map_or(0, |range| range.start.number);
        let end = step.command.peer_unverified_end.min(state.budget_start.number).min(local_start);
        archive.unverified_end = archive.unverified_end.max(end);
        Ok(StepOutcome::Idle)
    }

    /// Finds deleted files long before the scrubber does. They are rarely deleted alone, so a missing one
    /// does not count towards [`PROBED_FILE_COUNT`].
    fn detect_missing_files(&mut self, _: &mut Step<'_>) -> TaskResult {
        let ranges = Vec::from_iter(self.store.lock_state().inventory.iter_local_numbers());
        let next_number = self.next_probed_number;
        let later = ranges.iter().flat_map(|range| range.start.max(next_number)..range.end);
        let earlier = ranges.iter().flat_map(|range| range.start..range.end.min(next_number));
        let mut remaining_count = PROBED_FILE_COUNT;
        for number in later.chain(earlier).take(MAX_PROBED_COUNT) {
            self.next_probed_number = number + 1;
            // An error does not show that the file is missing. The next read reports it, if it lasts.
            match self.store.files.get_size(number) {
                Ok(0) => self.store.lock_state().record_damaged_file(number),
                _ if remaining_count > 1 => remaining_count -= 1,
                _ => break,
            }
        }
        Ok(StepOutcome::Idle)
    }

    /// Looks once per boot for files of deleted segments below `unlinked_end`, which a lost write can leave.
    fn detect_leftover_files(&mut self, _: &mut Step<'_>) -> TaskResult {
        let end = {
            let inventory = &self.store.lock_state().inventory;
            self.unprobed_end.min(inventory.unlinked_end).min(inventory.start.number)
        };
        self.unprobed_end = end.saturating_sub(PROBED_FILE_COUNT as u64);
        for number in self.unprobed_end..end {
            // After an error, the next boot looks again.
            let has_file = |number| self.store.files.get_size(number).is_ok_and(|size| size > 0);
            if has_file(number) || has_file(number | STAGED_FILE_FLAG) {
                let inventory = &mut self.store.lock_state().inventory;
                inventory.unlinked_end = inventory.unlinked_end.min(number);
            }
        }
        Ok(StepOutcome::Idle)
    }

    fn delete_file(&mut self, step: &mut Step<'_>) -> TaskResult {
        let numbers = {
            let SharedState { inventory, verified_end, budget_start, .. } =
                &*self.store.lock_state();
            let end = inventory.archive.evicted_end.min(*verified_end).min(*budget_start);
            inventory.unlinked_end..end.max(inventory.start).number
        };
        if numbers.is_empty() {
            return Ok(StepOutcome::Idle);
        }
        // After a crash, a missing file that the saved inventory lists is damage. A full disk needs the deletion first.
        match self.store.save_inventory() {
            Err(CheckpointError::DiskFull) => {}
            result => result?,
        }
        for number in numbers.take(MAX_PROBED_COUNT) {
            if self.skip_retained_file(number) {
                break;
            }
            let staged_size = self.store.files.get_size(number | STAGED_FILE_FLAG)?;
            let size = self.store.files.get_size(number)?;
            if size > 0 && self.restart_verification(number) {
                break;
            }
            if staged_size > 0 {
                self.store.files.delete_segment(number | STAGED_FILE_FLAG)?;
            }
            let space = self.store.files.unlink_segment(number)?;
            {
                let state = &mut *self.store.lock_state();
                // Another thread has created an earlier file meanwhile.
                if state.inventory.unlinked_end < number {
                    break;
                }
                state.inventory.unlinked_end = number + 1;
                state.verified_numbers.remove(0..number + 1);
            }
            if size > 0 {
                space.for_each(&mut *step.pace_deletion);
                break;
            }
        }
        Ok(StepOutcome::Progressed)
    }

    /// Copies the first segments after a deletion if they link a file of the log that may start with deleted records.
    fn unlink_deleted_records(&mut self, step: &mut Step<'_>) -> TaskResult {
        let (start, deleted_stamp) = {
            let inventory = &self.store.lock_state().inventory;
            (inventory.start, inventory.deleted_stamp.max(inventory.adopted_stamp))
        };
        // A deletion before op 1 removes nothing. Any other can remove records that no segment has had.
        if deleted_stamp <= 1 && start.number == 0 {
            return Ok(StepOutcome::Idle);
        }
        let deletion = (step.generation, deleted_stamp);
        let cursor = self.link_cursor.filter(|&(other, _)| other == deletion);
        let first_number = cursor.map_or(start.number, |(_, number)| number);
        let end = step.command.root.get_end().number.min(start.number + MAX_PROBED_COUNT as u64);
        for number in first_number..end {
            if let Some(link_offset) = self.store.files.find_link_offset(number)? {
                let Some(entry) = step.history.find_segment(number)? else { break };
                // If that file has a deleted record, it also has all retained ones before this segment. The
                // margin covers the checksums and the padding of their segments.
                let retained_size = entry.range.start.offset.saturating_sub(start.offset);
                if link_offset < retained_size - retained_size / 8 {
                    self.link_cursor = Some((deletion, u64::MAX));
                    break;
                }
                {
                    let state = self.store.lock_state();
                    if state.damaged.contains(&number) || !state.inventory.is_local(number) {
                        break;
                    }
                }
                self.store
                    .copy_linked_segment(entry.id, step.pace)?
                    .for_each(&mut *step.pace_deletion);
                return Ok(StepOutcome::Progressed);
            }
            self.link_cursor = Some((deletion, number + 1));
        }
        Ok(StepOutcome::Idle)
    }

    /// Returns whether the file of segment `number` is retained, and then moves the deletion past it.
    fn skip_retained_file(&self, number: u64) -> bool {
        let state = &mut *self.store.lock_state();
        let is_retained = state.retained_numbers.contains(&number);
        if is_retained && state.inventory.unlinked_end == number {
            state.inventory.unlinked_end += 1;
        }
        is_retained
    }

    /// Returns whether the archive worker must read segment `number` before its file is deleted, and makes it
    /// do so. A checkpoint job that a transfer has superseded can write a file after that worker has passed it.
    fn restart_verification(&self, number: u64) -> bool {
        let state = &mut *self.store.lock_state();
        let is_unverified =
            number >= state.inventory.start.number && !state.verified_numbers.contains(&number);
        if is_unverified {
            (state.verified_end, state.verified_end_number) = (Position::default(), number);
        }
        is_unverified
    }

    /// Returns the highest number below `end` whose segment the replica should hold and does not.
    ///
    /// The budget exempts only archived segments. The others are taken from a peer or from an existing file.
    /// Without either, they are in an archive that has yet to be read back, and could fill the disk.
    /// So could those that were evicted before a move of the archive, even if a lagging peer has some.
    fn find_missing_number(&self, step: &Step<'_>) -> impl Fn(u64) -> Option<u64> + use<> {
        let (inventory, root_end) =
            (&self.store.lock_state().inventory, step.command.root.get_end());
        let budget_start = self.plan.as_ref().map_or(root_end, |&(_, start)| start);
        let start = budget_start.min(inventory.archive.archived_end).max(inventory.start);
        let gaps: Vec<_> = inventory.local.gaps(&(start..root_end)).collect();
        let unverified_end = inventory.archive.unverified_end.max(step.command.peer_unverified_end);
        let first_peer_number = step.command.first_peer_number.unwrap_or(u64::MAX);
        let first_fetched_number = budget_start.number.min(first_peer_number.max(unverified_end));
        let files = Arc::clone(&self.store.files);
        move |end| {
            let gap = gaps.iter().rfind(|gap| gap.start.number < end)?;
            let number = gap.end.number.min(end) - 1;
            let has_file = || files.get_size(number).is_ok_and(|size| size > 0);
            (number >= first_fetched_number || has_file()).then_some(number)
        }
    }

    /// The newest segments are the resident ones, and the ones with the fewest copies.
    fn copy_newest_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let number = self.find_missing_number(step)(u64::MAX);
        self.complete_segment(step, number)
    }

    fn copy_older_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let number = self.choose_segment(self.find_missing_number(step));
        self.complete_segment(step, number)
    }

    fn repair_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        let damaged = self.store.lock_state().damaged.clone();
        let number = self.choose_segment(|end| damaged.range(..end).next_back().copied());
        self.complete_segment(step, number)
    }

    /// Returns the block ranges that the file of segment `number` lacks, or records that it is complete.
    fn complete_segment(&mut self, step: &mut Step<'_>, number: Option<u64>) -> TaskResult {
        let Some(number) = number else { return Ok(StepOutcome::Idle) };
        let Some(entry) = step.history.find_segment(number)? else { return Ok(StepOutcome::Idle) };
        let mut missing = self.store.prepare_copy(entry.id, step.pace)?;
        if self.prefers_archive && !missing.is_empty() {
            self.download_segment(step, entry.id)?;
            missing = self.store.list_missing_block_ranges(entry.id, step.pace)?;
        }
        if !missing.is_empty() {
            self.incomplete_segment = Some(entry);
            return Err(StepOutcome::Missing(missing));
        }
        let state = &mut *self.store.lock_state();
        state.inventory.lost.remove(number..number + 1);
        state.damaged.remove(&number);
        state.inventory.insert_local(entry.range);
        Ok(StepOutcome::Progressed)
    }

    /// Writes the blocks of segment `id` that are intact in the archive and not in its file.
    fn download_segment(&self, step: &mut Step<'_>, id: SegmentId) -> Result<(), StepOutcome> {
        let whole = BlockRange::cover_segment(id);
        let (mut object, missing) = self.store.read_block_range(&whole)?;
        self.store.complete_from_archive(id, &whole, &mut object);
        for part in missing {
            (step.pace)(part.get_size());
            let bytes = &object[part.get_byte_range()];
            for valid in part.find_valid_parts(bytes) {
                let bytes = &object[valid.get_byte_range()];
                self.store.files.write_blocks(id.number, valid.blocks.start, bytes)?;
            }
        }
        Ok(())
    }

    fn scrub_segment(&mut self, step: &mut Step<'_>) -> TaskResult {
        if !step.command.may_scrub {
            return Ok(StepOutcome::Idle);
        }
        let number = {
            let inventory = &mut self.store.lock_state().inventory;
            let ranges = Vec::from_iter(inventory.iter_local_numbers());
            inventory.scrub_cursor.take_next_number(ranges)
        };
        let Some(number) = number else { return Ok(StepOutcome::Scrubbed(None)) };
        let Some(entry) = step.history.find_segment(number)? else { return Ok(StepOutcome::Idle) };
        self.store.list_missing_block_ranges(entry.id, step.pace)?;
        Ok(StepOutcome::Scrubbed(Some(entry.id.get_object_size())))
    }
}
