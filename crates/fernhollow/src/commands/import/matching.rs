//! Matches the transfers that earlier attempts have paid with the rows of a file.
//!
//! Each paid transfer needs a row of its own with the same fields, or the file is refused. So the payments under one
//! name are always rows of the latest accepted file, however it was edited. Among equal rows, the position decides
//! which is the paid one, and affects only the order of the remaining payments.

use std::collections::BTreeSet;

use fernhollow::{Transfer, TransferResult};
use foldhash::{HashMap, HashSet};

use super::decisions::{AttemptHistory, Decision};
use super::file::{ImportFile, compute_ignored_checksum};
use crate::commands::output::Cell;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowState {
    Unpaid,
    Paid,
    /// The row must not be submitted.
    Failed(TransferResult),
}

/// The reason why a file cannot continue the import that has its name.
#[derive(Debug, thiserror::Error)]
pub(super) enum ChangedFile {
    #[error(
        "nothing was imported: an earlier import with this --name has paid a row that this file lacks, or that differs under these options. \
         `fernhollow lookup-transfer {} --json` shows it. Restore the paid rows and the earlier options, and change only unpaid rows. \
         Use a new --name only for a file that has no paid row",
        Cell::Id(*id)
    )]
    MissingRow { id: u128 },
    #[error(
        "nothing was imported: unpaid rows of an earlier import with this --name were removed or changed, and line {line} can be either a paid row or \
         an equal unpaid one. Keep all earlier rows in their order, with their ignored columns. Use a new --name only for a file that has no paid row"
    )]
    AmbiguousRow { line: u64 },
    #[error(
        "nothing was imported: line {line} failed: exists_with_different_fields: an earlier import with this --name has booked another opening \
         balance for its account. Restore that row and the earlier options, and book the difference as a transfer"
    )]
    Balance { line: u64 },
}

const UNKNOWN: RowState = RowState::Failed(TransferResult::IdHistoryDeleted);

fn iter_payments(history: &AttemptHistory) -> impl Iterator<Item = &Decision> {
    history.decisions.iter().filter(|decision| decision.result == TransferResult::Ok)
}

/// Returns the state of each row of `file`.
pub(super) fn match_rows(
    file: &ImportFile,
    histories: &[AttemptHistory],
) -> Result<Vec<RowState>, ChangedFile> {
    let has_same_rows = |history: &&AttemptHistory| {
        history.file.is_some_and(|other| other.rows_hash == file.summary.rows_hash)
    };
    let (other_histories, own_histories) = histories
        .split_at(histories.len() - histories.iter().rev().take_while(has_same_rows).count());
    // An attempt submits only unpaid rows, so a decline supersedes what is unknown of earlier attempts.
    let mut states = vec![None; file.rows.len()];
    for history in own_histories {
        for &index in &history.deleted_indexes {
            states[index] = Some(UNKNOWN);
        }
        for &Decision { index, result, .. } in &history.decisions {
            states[index] =
                Some(if result == TransferResult::Ok { RowState::Paid } else { RowState::Unpaid });
        }
    }
    for history in other_histories.iter().rev() {
        match_payments(file, history, &mut states)?;
    }
    let has_deleted_ids = other_histories.iter().any(|history| !history.deleted_indexes.is_empty());
    let default_state = if has_deleted_ids { UNKNOWN } else { RowState::Unpaid };
    let mut states = Vec::from_iter(states.into_iter().map(|state| state.unwrap_or(default_state)));
    if own_histories.is_empty() && !has_deleted_ids {
        check_removed_rows(file, histories, &states)?;
    }
    fail_duplicate_references(file, histories, &mut states);
    Ok(states)
}

/// Marks one row as paid for each payment of `history`, whose file was another one.
fn match_payments(
    file: &ImportFile,
    history: &AttemptHistory,
    states: &mut [Option<RowState>],
) -> Result<(), ChangedFile> {
    let is_available = |state: Option<RowState>| state.is_none_or(|state| state == UNKNOWN);
    let has_other_length =
        history.file.is_some_and(|other| other.row_count != file.summary.row_count);
    // The distance by which insertions and removals have moved the previous paid row.
    let mut shift = 0;
    // Only a row that has moved needs this index.
    let mut available_rows: Option<BTreeSet<(u128, usize)>> = None;
    for &Decision { id, row_hash, index, .. } in iter_payments(history) {
        let expected_index = index.saturating_add_signed(shift);
        let is_at_expected_index = file
            .rows
            .get(expected_index)
            .is_some_and(|row| row.item.id == row_hash && is_available(states[expected_index]));
        let new_index = if is_at_expected_index {
            expected_index
        } else {
            let rows = available_rows.get_or_insert_with(|| {
                let indexes = (0..states.len()).filter(|&index| is_available(states[index]));
                indexes.map(|index| (file.rows[index].item.id, index)).collect()
            });
            let next = rows.range((row_hash, expected_index)..=(row_hash, usize::MAX)).next();
            let previous = rows.range((row_hash, 0)..(row_hash, expected_index)).next_back();
            let indexes = next.into_iter().chain(previous).map(|&(_, index)| index);
            indexes
                .min_by_key(|index| index.abs_diff(expected_index))
                .ok_or(ChangedFile::MissingRow { id })?
        };
        states[new_index] = Some(RowState::Paid);
        if let Some(rows) = &mut available_rows {
            rows.remove(&(row_hash, new_index));
        }
        if has_other_length {
            shift = new_index as isize - index as isize;
        }
    }
    Ok(())
}

/// Fails if a row that counts as paid may be an equal row of the previous file that was not paid. That is so if the file
/// may consist of only the unpaid rows, or if an ignored column such as an invoice number may tell the two apart.
fn check_removed_rows(
    file: &ImportFile,
    histories: &[AttemptHistory],
    states: &[RowState],
) -> Result<(), ChangedFile> {
    let Some(AttemptHistory { file: previous, decisions, .. }) = histories.last() else {
        return Ok(());
    };
    let iter_rows = |state| {
        (file.rows.iter().zip(states))
            .filter(move |(_, other)| **other == state)
            .map(|(row, _)| row)
    };
    let mut removed_counts = HashMap::<u128, usize>::default();
    let declines = decisions.iter().filter(|decision| {
        ![TransferResult::Ok, TransferResult::DuplicateReference].contains(&decision.result)
    });
    declines
        .clone()
        .for_each(|decision| *removed_counts.entry(decision.row_hash).or_default() += 1);
    for row in iter_rows(RowState::Unpaid) {
        removed_counts.entry(row.item.id).and_modify(|count| *count = count.saturating_sub(1));
    }
    // Release 0.2.0 recorded nothing of its file but the decisions.
    let previous_count = previous.map_or(decisions.len(), |previous| previous.row_count as usize);
    let duplicate_count: usize =
        histories.iter().map(|history| history.duplicate_references.len()).sum();
    let unpaid_count =
        previous_count.saturating_sub(iter_rows(RowState::Paid).count() + duplicate_count);
    let may_be_remainder = file.rows.len() <= unpaid_count;
    let has_unsent_rows = unpaid_count > declines.count();
    let has_other_ignored_cells = previous.is_some_and(|previous| {
        compute_ignored_checksum(&file.rows[..previous_count.min(file.rows.len())])
            != previous.ignored_checksum
    });
    // A correction can also have made an unpaid row equal to a paid one. The declines of release 0.2.0 include rows
    // that were corrected and paid since, so they do not show that. A row with a paid unique reference is never due.
    let may_hide_row = |row: &Transfer| {
        has_unsent_rows || previous.is_some() && row.flags & Transfer::UNIQUE_REFERENCE == 0
    };
    let ambiguous_row = iter_rows(RowState::Paid).find(|row| {
        let equals_removed_row = removed_counts.get(&row.item.id).is_some_and(|&count| count > 0);
        equals_removed_row && has_other_ignored_cells
            || (equals_removed_row || may_hide_row(&row.item)) && may_be_remainder
    });
    ambiguous_row.map_or(Ok(()), |row| Err(ChangedFile::AmbiguousRow { line: row.line }))
}

/// The ledger forgets a unique reference after some days, but an import remembers those that it has used or found in use.
fn fail_duplicate_references(
    file: &ImportFile,
    histories: &[AttemptHistory],
    states: &mut [RowState],
) {
    let get_reference = |row: &Transfer| {
        (row.flags & Transfer::UNIQUE_REFERENCE != 0).then_some((row.ledger, row.reference))
    };
    let paid_rows = file.rows.iter().zip(&*states).filter(|(_, state)| **state != RowState::Unpaid);
    let used_references: HashSet<_> = (paid_rows.filter_map(|(row, _)| get_reference(&row.item)))
        .chain(histories.iter().flat_map(|history| history.duplicate_references.iter().copied()))
        .collect();
    for (row, state) in file.rows.iter().zip(states) {
        if *state == RowState::Unpaid
            && get_reference(&row.item)
                .is_some_and(|reference| used_references.contains(&reference))
        {
            *state = RowState::Failed(TransferResult::DuplicateReference);
        }
    }
}
