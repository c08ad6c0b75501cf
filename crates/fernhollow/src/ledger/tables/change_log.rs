//! Stores a map of fixed-size rows in checkpoints, at a cost that follows its changes.
//!
//! `apply` appends each new version of a row to a log. A snapshot reduces that to one sorted run for each group,
//! which it sometimes merges with the group's latest runs. The last version of a key counts.

use std::collections::BTreeMap;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign};

use crate::ledger::checkpoint::{Group, build_format_error, select_first_merged_run};

/// The log grows by this many changes at a time, so that no append copies it.
const BLOCK_SIZE: usize = 4_096;

pub(super) trait StoredRow: FromBytes + IntoBytes + Immutable + Copy {
    fn get_key(&self) -> u128;
    fn get_group_index(&self) -> usize;
    fn get_group(index: usize) -> Group;
    /// Returns whether this version stands for the absence of its key.
    fn is_tombstone(&self) -> bool;
}

/// Each change is a new version, and whether its key was absent before.
#[derive(Default)]
pub(super) struct ChangeLog<R>(Vec<Vec<(Unalign<R>, bool)>>);

impl<R: StoredRow> ChangeLog<R> {
    pub(super) fn append_change(&mut self, previous: &R, row: R) {
        if self.0.last().is_none_or(|block| block.len() == BLOCK_SIZE) {
            self.0.push(Vec::with_capacity(BLOCK_SIZE));
        }
        let block = self.0.last_mut().expect("a block was added above");
        block.push((Unalign::new(row), previous.is_tombstone()));
    }

    /// Adds the changes to the previous checkpoint. Each of `whole_groups` is merged into one run, which
    /// `keep_rows` receives with the group's index.
    pub(super) fn write_runs(
        &self,
        writer: &mut CheckpointWriter<'_>,
        whole_groups: &[usize],
        mut keep_rows: impl FnMut(usize, Vec<R>),
    ) -> Result<(), CheckpointError> {
        let mut groups: BTreeMap<_, _> =
            whole_groups.iter().map(|&index| (index, Vec::new())).collect();
        for change in self.0.iter().flatten() {
            let row = change.0.get();
            groups.entry(row.get_group_index()).or_default().push((row.get_key(), change));
        }
        for (index, mut changes) in groups {
            changes.sort_by_key(|&(key, _)| key);
            let versions = changes.chunk_by(|first, second| first.0 == second.0);
            let rows = versions.filter_map(|versions| {
                let (was_absent, row) = (versions[0].1.1, versions[versions.len() - 1].1.0.get());
                (!(was_absent && row.is_tombstone())).then_some(row)
            });
            let (rows, is_whole) = (Vec::from_iter(rows), whole_groups.contains(&index));
            if is_whole {
                keep_rows(index, write_run(writer, R::get_group(index), 0, rows)?);
            } else if !rows.is_empty() {
                let sizes = R::get_group(index).list_run_sizes(writer.get_previous());
                let run = select_first_merged_run(&sizes, size_of_val(&*rows), usize::MAX);
                write_run(writer, R::get_group(index), run, rows)?;
            }
        }
        Ok(())
    }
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
