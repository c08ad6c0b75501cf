//! The ops of surviving directories that a gap or damage separates from the selected log. Each run of them that a new
//! cluster keeps becomes a preserved log of its replicas.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::storage::{ReadCommand, ReadOutcome};
use vsrlog_format::types::OpNumber;
use vsrlog_storage::{LogReader, StorageError};

use super::copy::confirms_entry;
use super::merged_log::{APPEND_BYTES, SourceLog};
use super::restore::BoxedLog;
use super::{BackupError, create_storage_error};
use crate::op_ranges::find_uncovered_ops;

/// Consecutive committed entries, from any directories.
pub(super) struct EarlierLog {
    parts: Vec<LogPart>,
    ops: RangeInclusive<OpNumber>,
}

/// Consecutive committed entries of one directory.
#[derive(Clone)]
struct LogPart {
    path: PathBuf,
    reader: LogReader,
    ops: RangeInclusive<OpNumber>,
}

impl EarlierLog {
    /// Returns all intact ones up to `last_op`, ascending.
    pub(super) fn list_intact(
        sources: &[SourceLog],
        last_op: OpNumber,
    ) -> Result<Vec<Self>, BackupError> {
        let (mut logs, mut committed_heads) = (Vec::new(), Vec::new());
        for source in sources {
            committed_heads.push(find_first_committed_head(source)?);
        }
        for source in sources {
            let reader = source.entries.create_reader_with_preserved_log();
            let reader = reader.map_err(create_storage_error(source.path))?;
            let state = source.entries.get_stored_state();
            let is_head_committed =
                committed_heads.iter().any(|head| confirms_entry(head, &state.head));
            let commit = if is_head_committed { state.head.op } else { state.commit };
            for ops in list_retained_ops(source, last_op.min(commit))? {
                let log = LogPart { path: source.path.to_owned(), reader: reader.clone(), ops };
                logs.extend(log.split_at_damage()?);
            }
        }
        let join_parts = |run: Vec<(usize, RangeInclusive<OpNumber>)>| {
            let ops = *run[0].1.start()..=*run[run.len() - 1].1.end();
            let parts = run.into_iter().map(|(index, ops)| LogPart { ops, ..logs[index].clone() });
            Self { parts: parts.collect(), ops }
        };
        Ok(list_runs(logs.iter().map(|log| log.ops.clone())).into_iter().map(join_parts).collect())
    }

    pub(super) fn get_first_op(&self) -> OpNumber {
        *self.ops.start()
    }

    pub(super) fn get_ops(&self) -> RangeInclusive<OpNumber> {
        self.ops.clone()
    }

    pub(super) fn to_entries(&self) -> BoxedLog<'static> {
        Box::new(self.parts.clone().into_iter().flatten())
    }
}

/// Returns the first entry of the current log of `source` if that is intact and committed, or else its checkpoint's.
fn find_first_committed_head(source: &SourceLog) -> Result<LogHead, BackupError> {
    let state = source.entries.get_stored_state();
    let reader = source.entries.create_reader_with_preserved_log();
    let reader = reader.map_err(create_storage_error(source.path))?;
    let ops = state.trimmed_op + 1..=state.commit.min(state.trimmed_op + 1);
    Ok(match (LogPart { path: source.path.to_owned(), reader, ops }).next() {
        Some(Ok(entries)) => entries.get_head(),
        _ => state.checkpoint.head,
    })
}

/// Returns the runs of consecutive ops in `ranges`, as ascending disjoint parts, each with the index of a range that
/// contains it.
fn list_runs(
    ranges: impl Iterator<Item = RangeInclusive<OpNumber>>,
) -> Vec<Vec<(usize, RangeInclusive<OpNumber>)>> {
    let mut ranges: Vec<_> = ranges.enumerate().collect();
    ranges.sort_by_key(|(_, ops)| *ops.start());
    let mut next_op = OpNumber(0);
    ranges.retain_mut(|(_, ops)| {
        *ops = next_op.max(*ops.start())..=*ops.end();
        next_op = next_op.max(*ops.end() + 1);
        ops.start() <= ops.end()
    });
    let runs = ranges.chunk_by(|(_, first), (_, second)| *first.end() + 1 == *second.start());
    runs.map(<[_]>::to_vec).collect()
}

impl LogPart {
    fn split_at_damage(self) -> Result<Vec<Self>, BackupError> {
        let (mut logs, mut first_op) = (Vec::new(), *self.ops.start());
        for result in self.clone() {
            match result {
                Err(BackupError::Storage { cause: StorageError::DamagedEntries(ops), .. }) => {
                    logs.push(Self { ops: first_op..=*ops.start() - 1, ..self.clone() });
                    first_op = *ops.end() + 1;
                }
                result => drop(result?),
            }
        }
        logs.push(Self { ops: first_op..=*self.ops.end(), ..self });
        logs.retain(|log| !log.ops.is_empty());
        Ok(logs)
    }
}

impl Iterator for LogPart {
    type Item = Result<EntryRange, BackupError>;

    fn next(&mut self) -> Option<Self::Item> {
        let (first_op, last_op) =
            Some(self.ops.clone()).filter(|range| !range.is_empty())?.into_inner();
        let command = ReadCommand { id: 0, first_op, last_op, max_bytes: APPEND_BYTES };
        let report_damage = |op| (op, Err(StorageError::DamagedEntries(first_op..=op)));
        let (read_op, result) = match self.reader.read_entries(&command) {
            Ok(ReadOutcome::Entries(entries)) => (entries.get_last_op(), Ok(entries)),
            Ok(ReadOutcome::Damaged(ops)) => report_damage(*ops.end()),
            Ok(ReadOutcome::Truncated) => report_damage(last_op),
            Err(error) => (last_op, Err(error)),
        };
        self.ops = read_op + 1..=last_op;
        Some(result.map_err(create_storage_error(&self.path)))
    }
}

/// Returns the first op up to `last_op` that a source retains or preserves, intact or not, and that is not in `kept_ops`,
/// with that source's path.
pub(super) fn find_first_omitted_op<'a>(
    sources: &[SourceLog<'a>],
    last_op: OpNumber,
    kept_ops: &[RangeInclusive<OpNumber>],
) -> Result<Option<(OpNumber, &'a Path)>, BackupError> {
    let mut first_ops = Vec::new();
    for source in sources {
        for ops in list_retained_ops(source, last_op)? {
            first_ops.extend(
                find_uncovered_ops(ops, kept_ops).map(|range| (*range.start(), source.path)),
            );
        }
    }
    Ok(first_ops.into_iter().min())
}

/// Returns the ops up to `last_op` of the preserved logs and of the current one. A range may be empty.
fn list_retained_ops(
    source: &SourceLog,
    last_op: OpNumber,
) -> Result<Vec<RangeInclusive<OpNumber>>, BackupError> {
    let state = source.entries.get_stored_state();
    let preserved_ops =
        source.entries.read_preserved_ops().map_err(create_storage_error(source.path))?;
    let ranges = preserved_ops.into_iter().chain([state.trimmed_op + 1..=state.head.op]);
    Ok(ranges.map(|ops| *ops.start()..=last_op.min(*ops.end())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_overlapping_and_adjacent_ranges() {
        let to_ops = |(first, last)| OpNumber(first)..=OpNumber(last);
        let ranges = [(95, 394), (500, 895), (1, 137), (100, 120), (395, 400)].map(to_ops);
        let expected =
            [vec![(2, (1, 137)), (0, (138, 394)), (4, (395, 400))], vec![(1, (500, 895))]];
        let to_run =
            |run: Vec<_>| Vec::from_iter(run.into_iter().map(|(index, run)| (index, to_ops(run))));
        assert_eq!(list_runs(ranges.into_iter()), expected.map(to_run));
        assert!(list_runs(std::iter::empty()).is_empty());
    }
}
