//! Stores a map of fixed-size rows in checkpoints, at a cost that follows its changes.
//!
//! `apply` keeps the latest version of each changed row in a log. A snapshot turns that into one sorted run for each group,
//! which it sometimes merges with the group's latest runs. The last version of a key counts.

use std::cmp::Reverse;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign};

use crate::ledger::checkpoint::{
    Group, MAX_ENCODER_COUNT, build_format_error, select_first_merged_run,
};
use crate::table::run_pipeline;

/// The log grows by this many changes at a time, so that no append copies it.
const BLOCK_SIZE: usize = 4_096;

pub(in crate::ledger) trait StoredRow:
    FromBytes + IntoBytes + Immutable + Copy + Send + Sync
{
    fn get_key(&self) -> u128;
    fn get_group_index(&self) -> usize;
    fn get_group(index: usize) -> Group;
    /// Returns whether this version stands for the absence of its key.
    fn is_tombstone(&self) -> bool;
}

/// Locates the change of a row in the log. The default, and a number from before the latest capture, locate none.
#[derive(Clone, Copy, Default)]
pub(super) struct ChangeNumber(u64);

/// A key has at most two changes: the removal of the row that the previous checkpoint has, and a new row.
#[derive(Default)]
pub(in crate::ledger) struct ChangeLog<R> {
    /// Each change is a version, and whether its key was absent before. The tombstone of an absent key is a free slot.
    blocks: Vec<Vec<(Unalign<R>, bool)>>,
    slot_count: usize,
    free_indexes: Vec<usize>,
    /// The slots of all captured logs.
    captured_slot_count: u64,
}

impl<R: StoredRow> ChangeLog<R> {
    /// Records that `row` replaces the version with the number `previous`, or that its key was absent.
    #[inline]
    pub(super) fn record_change(&mut self, previous: Option<ChangeNumber>, row: R) -> ChangeNumber {
        let first_number = self.captured_slot_count + 1;
        let index = match previous.and_then(|number| number.0.checked_sub(first_number)) {
            Some(index) => index as usize,
            None => self.allocate_slot((Unalign::new(row), previous.is_none())),
        };
        let (version, was_absent) = &mut self.blocks[index / BLOCK_SIZE][index % BLOCK_SIZE];
        version.set(row);
        if row.is_tombstone() && *was_absent {
            self.free_indexes.push(index);
        }
        ChangeNumber(first_number + index as u64)
    }

    /// Returns the address of the change with `number`.
    #[inline]
    pub(super) fn locate_change(&self, number: ChangeNumber) -> Option<*const (Unalign<R>, bool)> {
        let index = number.0.checked_sub(self.captured_slot_count + 1)? as usize;
        Some(self.blocks[index / BLOCK_SIZE].as_ptr().wrapping_add(index % BLOCK_SIZE))
    }

    fn allocate_slot(&mut self, change: (Unalign<R>, bool)) -> usize {
        if let Some(index) = self.free_indexes.pop() {
            self.blocks[index / BLOCK_SIZE][index % BLOCK_SIZE] = change;
            return index;
        }
        if self.slot_count.is_multiple_of(BLOCK_SIZE) {
            self.blocks.push(Vec::with_capacity(BLOCK_SIZE));
        }
        self.blocks[self.slot_count / BLOCK_SIZE].push(change);
        self.slot_count += 1;
        self.slot_count - 1
    }

    /// Returns the changes since the previous call.
    pub(super) fn take_changes(&mut self) -> Self {
        let captured_slot_count = self.captured_slot_count + self.slot_count as u64;
        let (blocks, slot_count, free_indexes) = Default::default();
        std::mem::replace(self, Self { blocks, slot_count, free_indexes, captured_slot_count })
    }

    /// Returns the union of two results of [`Self::take_changes`] that have no key in common.
    pub(in crate::ledger) fn join_changes(mut self, other: Self) -> Self {
        self.blocks.extend(other.blocks);
        self
    }

    /// Adds the changes to the previous checkpoint. Each of `whole_groups` is merged into one run, which
    /// `keep_rows` receives with the group's index.
    pub(super) fn write_runs(
        &self,
        writer: &mut CheckpointWriter<'_>,
        whole_groups: &[usize],
        mut keep_rows: impl FnMut(usize, Vec<R>),
    ) -> Result<(), CheckpointError> {
        let (previous, groups) =
            (writer.get_previous(), self.group_changes(whole_groups.iter().copied()));
        let merge_group = |(): &mut (), position: usize| {
            let (index, changes) = &groups[position];
            MergedRun::new(previous, *index, changes, whole_groups.contains(index))
        };
        run_pipeline(groups.len(), &mut [(); MAX_ENCODER_COUNT], merge_group, |run| {
            run.write_chunks(writer)?;
            if whole_groups.contains(&run.group_index) {
                keep_rows(run.group_index, run.rows);
            }
            Ok(())
        })
    }

    /// Like [`Self::write_runs`], but merges whole groups, the largest first, until all `group_count` groups store
    /// at most `max_version_count` versions, tombstones included.
    pub(super) fn write_bounded_runs(
        &self,
        writer: &mut CheckpointWriter<'_>,
        group_count: usize,
        max_version_count: usize,
    ) -> Result<(), CheckpointError> {
        let mut groups = Vec::new();
        for (index, changes) in self.group_changes(0..group_count) {
            let size: usize =
                R::get_group(index).list_run_sizes(writer.get_previous()).iter().sum();
            groups.push((size / size_of::<R>() + changes.len(), index, changes));
        }
        groups.sort_by_key(|&(version_count, ..)| Reverse(version_count));
        let mut total_count: usize = groups.iter().map(|(version_count, ..)| version_count).sum();
        let (previous, mut remaining_groups) = (writer.get_previous(), &groups[..]);
        while !remaining_groups.is_empty() {
            // A merge removes at most all versions of its group, so these are merged whatever the others remove.
            let mut min_total_count = total_count;
            let whole_count = (remaining_groups.iter())
                .take_while(|(version_count, ..)| {
                    let earlier_count = min_total_count;
                    min_total_count = min_total_count.saturating_sub(*version_count);
                    earlier_count > max_version_count
                })
                .count();
            let is_whole = whole_count > 0;
            let count = if is_whole { whole_count } else { remaining_groups.len() };
            let groups = remaining_groups.split_off(..count).expect("they were counted");
            let merge_group = |(): &mut (), position: usize| {
                let (version_count, index, changes) = &groups[position];
                Ok((version_count, MergedRun::new(previous, *index, changes, is_whole)?))
            };
            // Each thread holds up to three merged groups, so more would need a copy of the whole table.
            run_pipeline(count, &mut [(); 2], merge_group, |(version_count, run)| {
                if is_whole {
                    total_count -= version_count - run.rows.len();
                }
                run.write_chunks(writer)
            })?;
        }
        Ok(())
    }

    /// Returns the index and the changes of each group that has any, and of each of `required_groups`, in ascending order.
    fn group_changes(
        &self,
        required_groups: impl Iterator<Item = usize>,
    ) -> Vec<(usize, Vec<&Change<R>>)> {
        let mut groups = Vec::<Option<Vec<_>>>::new();
        let mut add_change = |index: usize, change| {
            if index >= groups.len() {
                groups.resize(index + 1, None);
            }
            groups[index].get_or_insert_default().extend(change);
        };
        required_groups.for_each(|index| add_change(index, None));
        for change @ (version, was_absent) in self.blocks.iter().flatten() {
            let row = version.get();
            if !(*was_absent && row.is_tombstone()) {
                add_change(row.get_group_index(), Some(change));
            }
        }
        (0..).zip(groups).filter_map(|(index, changes)| Some((index, changes?))).collect()
    }
}

/// A new version, and whether its key was absent before.
type Change<R> = (Unalign<R>, bool);

/// Returns the last version of each key of `changes`, ordered by key.
fn list_last_versions<R: StoredRow>(changes: &[&Change<R>]) -> Vec<R> {
    let mut changes = Vec::from_iter(
        changes.iter().map(|(version, was_absent)| (version.get().get_key(), *was_absent, version)),
    );
    changes.sort_unstable_by_key(|&(key, was_absent, _)| (key, was_absent));
    let versions = changes.chunk_by(|first, second| first.0 == second.0);
    versions.map(|versions| versions[versions.len() - 1].2.get()).collect()
}

/// The rows that replace a run of a group and all later ones.
struct MergedRun<R> {
    group_index: usize,
    /// `None` if the group does not change.
    run: Option<usize>,
    rows: Vec<R>,
}

impl<R: StoredRow> MergedRun<R> {
    /// Merges `changes` with all runs of the group if it `is_whole`, and else with its latest runs that are small enough.
    fn new(
        previous: &Checkpoint,
        group_index: usize,
        changes: &[&Change<R>],
        is_whole: bool,
    ) -> Result<Self, CheckpointError> {
        let (group, rows) = (R::get_group(group_index), list_last_versions(changes));
        let run = match is_whole {
            true => 0,
            false if rows.is_empty() => return Ok(Self { group_index, run: None, rows }),
            false => select_first_merged_run(
                &group.list_run_sizes(previous),
                size_of_val(&*rows),
                usize::MAX,
            ),
        };
        Ok(Self { group_index, run: Some(run), rows: merge_runs(previous, group, run, rows)? })
    }

    fn write_chunks(&self, writer: &mut CheckpointWriter<'_>) -> Result<(), CheckpointError> {
        let (group, Some(run)) = (R::get_group(self.group_index), self.run) else { return Ok(()) };
        group.remove_runs(writer, run);
        for (suffix, rows) in (0..).zip(self.rows.chunks(MAX_CHUNK_SIZE / size_of::<R>())) {
            let bytes = Bytes::copy_from_slice(rows.as_bytes());
            writer.write_pinned_chunk(group.compose_key(run, suffix), bytes)?;
        }
        Ok(())
    }
}

/// Returns the last version of each key among the runs from `first_run` on, and `rows` after them.
fn merge_runs<R: StoredRow>(
    checkpoint: &Checkpoint,
    group: Group,
    first_run: usize,
    mut rows: Vec<R>,
) -> Result<Vec<R>, CheckpointError> {
    let chunks = Vec::from_iter(checkpoint.iter_chunks(group.get_keys_from(first_run)));
    for &(key, _) in chunks.iter().rev() {
        let bytes = checkpoint.read_pinned_chunk(key)?;
        let stored = <[Unalign<R>]>::ref_from_bytes(&bytes).map_err(|_| build_format_error(key))?;
        rows.extend(stored.iter().map(Unalign::get));
    }
    // The sort is stable, so the latest version of a key comes first.
    rows.sort_by_key(R::get_key);
    rows.dedup_by_key(|row| row.get_key());
    rows.retain(|row| first_run > 0 || !row.is_tombstone());
    Ok(rows)
}

/// Yields the rows of the group at `index`.
pub(super) fn read_rows<R: StoredRow>(
    checkpoint: &Checkpoint,
    index: usize,
) -> Result<impl Iterator<Item = R>, CheckpointError> {
    merge_runs(checkpoint, R::get_group(index), 0, Vec::new()).map(Vec::into_iter)
}
