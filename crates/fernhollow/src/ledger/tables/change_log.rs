//! Stores a map of fixed-size rows in checkpoints, at a cost that follows its changes.
//!
//! `apply` keeps the latest version of each changed row in a log. A snapshot turns that into one sorted run for each group,
//! which it sometimes merges with the group's latest runs. The last version of a key counts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign};

use crate::ledger::checkpoint::{Group, build_format_error, select_first_merged_run};

/// The log grows by this many changes at a time, so that no append copies it.
const BLOCK_SIZE: usize = 4_096;

pub(in crate::ledger) trait StoredRow:
    FromBytes + IntoBytes + Immutable + Copy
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
        for (index, changes) in self.group_changes(whole_groups.iter().copied()) {
            let (group, rows) = (R::get_group(index), list_last_versions(changes));
            if whole_groups.contains(&index) {
                keep_rows(index, write_run(writer, group, 0, rows)?);
            } else {
                add_run(writer, group, rows)?;
            }
        }
        Ok(())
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
        for (version_count, index, changes) in groups {
            let (group, rows) = (R::get_group(index), list_last_versions(changes));
            if total_count > max_version_count {
                total_count -= version_count - write_run(writer, group, 0, rows)?.len();
            } else {
                add_run(writer, group, rows)?;
            }
        }
        Ok(())
    }

    /// Returns the changes of each group that has any, and of each of `required_groups`.
    fn group_changes(
        &self,
        required_groups: impl Iterator<Item = usize>,
    ) -> BTreeMap<usize, Vec<Change<'_, R>>> {
        let mut groups: BTreeMap<_, _> = required_groups.map(|index| (index, Vec::new())).collect();
        for (version, was_absent) in self.blocks.iter().flatten() {
            let row = version.get();
            if !(*was_absent && row.is_tombstone()) {
                let changes = groups.entry(row.get_group_index()).or_default();
                changes.push((row.get_key(), *was_absent, version));
            }
        }
        groups
    }
}

/// A key, whether it was absent before, and its new version.
type Change<'a, R> = (u128, bool, &'a Unalign<R>);

/// Returns the last version of each key of `changes`, ordered by key.
fn list_last_versions<R: StoredRow>(mut changes: Vec<Change<'_, R>>) -> Vec<R> {
    changes.sort_unstable_by_key(|&(key, was_absent, _)| (key, was_absent));
    let versions = changes.chunk_by(|first, second| first.0 == second.0);
    versions.map(|versions| versions[versions.len() - 1].2.get()).collect()
}

/// Adds `rows` to `group`, merged with those of its latest runs that are small enough.
fn add_run<R: StoredRow>(
    writer: &mut CheckpointWriter<'_>,
    group: Group,
    rows: Vec<R>,
) -> Result<(), CheckpointError> {
    if !rows.is_empty() {
        let sizes = group.list_run_sizes(writer.get_previous());
        let run = select_first_merged_run(&sizes, size_of_val(&*rows), usize::MAX);
        write_run(writer, group, run, rows)?;
    }
    Ok(())
}

/// Replaces `run` and all later runs with their merger with `new_rows`, and returns that.
fn write_run<R: StoredRow>(
    writer: &mut CheckpointWriter<'_>,
    group: Group,
    run: usize,
    new_rows: Vec<R>,
) -> Result<Vec<R>, CheckpointError> {
    let rows = merge_runs(writer.get_previous(), group, run, new_rows)?;
    group.remove_runs(writer, run);
    for (suffix, rows) in (0..).zip(rows.chunks(MAX_CHUNK_SIZE / size_of::<R>())) {
        let bytes = Bytes::copy_from_slice(rows.as_bytes());
        writer.write_pinned_chunk(group.compose_key(run, suffix), bytes)?;
    }
    Ok(rows)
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
