//! The accounts' totals, as runs of increments. An account's totals are the sum of its increments.
//!
//! A run lists, in row order, only the accounts that changed: the distance from the previous row, and
//! the increments of the debits and the credits, as `postcard` variable-length integers. That byte
//! sequence is cut into chunks.

use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::FromZeros;

use super::runs::{ChunkKind, Group, select_first_merged_run};
use super::{build_format_error, load_slices};
use crate::ledger::accounts::{AccountRow, Totals};
use crate::ledger::history::TransferRecord;
use crate::results::TransferResult;

const GROUP_ACCOUNTS: usize = 1 << 18;
/// A group merges at only one checkpoint in this many, and the groups take turns. Under uniform load
/// they would otherwise all merge at once, and no chunk of totals would survive that checkpoint.
const MERGE_STRIDE: u64 = 8;
/// A group with this many runs merges out of turn: it may never change at its turn.
const MAX_RUN_COUNT: usize = 40;

/// One side of a successful transfer.
struct Posting {
    row: AccountRow,
    is_debit: bool,
    amount: u64,
}

/// Adds the successful transfers among `records` to the totals.
pub(super) fn write_totals(
    writer: &mut CheckpointWriter<'_>,
    records: &[TransferRecord],
    checkpoint_count: u64,
) -> Result<(), CheckpointError> {
    let previous = writer.get_previous();
    let mut merged_totals = Vec::new();
    for (index, mut postings) in group_postings(records).into_iter().enumerate() {
        if postings.is_empty() {
            continue;
        }
        postings.sort_unstable_by_key(|posting| posting.row);
        let accounts = postings.chunk_by(|first, second| first.row == second.row);
        let mut bytes = encode_run(accounts.map(sum_postings));

        let group = Group::new(ChunkKind::Totals, index);
        let run_sizes = group.list_run_sizes(previous);
        let mut run = run_sizes.len();
        if (checkpoint_count + index as u64).is_multiple_of(MERGE_STRIDE) || run >= MAX_RUN_COUNT {
            run = select_first_merged_run(&run_sizes, bytes.len(), usize::MAX);
        }
        if run < run_sizes.len() {
            merged_totals.clear();
            merged_totals.resize(GROUP_ACCOUNTS, Totals::new_zeroed());
            add_run(&bytes, &mut merged_totals).expect("the run was encoded above");
            add_stored_runs(previous, group, run, &mut merged_totals)?;
            let increments = merged_totals.iter().copied().enumerate();
            bytes = encode_run(increments.filter(|(_, totals)| totals.debits | totals.credits > 0));
            group.remove_runs(writer, run);
        }
        for (suffix, chunk) in (0..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
            writer.write_chunk(group.compose_key(run, suffix), chunk)?;
        }
    }
    Ok(())
}

pub(super) fn read_totals(
    checkpoint: &Checkpoint,
    totals: &mut [Totals],
) -> Result<(), CheckpointError> {
    load_slices(totals, GROUP_ACCOUNTS, |index, totals| {
        // This also faults in the rows that have no increments, which `apply` would otherwise do.
        totals.zero();
        add_stored_runs(checkpoint, Group::new(ChunkKind::Totals, index), 0, totals)
    })
}

/// Returns the postings of each group.
fn group_postings(records: &[TransferRecord]) -> Vec<Vec<Posting>> {
    let mut groups: Vec<Vec<Posting>> = Vec::new();
    for record in records.iter().filter(|record| record.result == TransferResult::Ok as u8) {
        for (row, is_debit) in [(record.debit_row, true), (record.credit_row, false)] {
            let index = row as usize / GROUP_ACCOUNTS;
            if index >= groups.len() {
                groups.resize_with(index + 1, Vec::new);
            }
            groups[index].push(Posting { row, is_debit, amount: record.amount });
        }
    }
    groups
}

/// Returns the offset of one account in its group, and the sums of its `postings`.
fn sum_postings(postings: &[Posting]) -> (usize, Totals) {
    let mut totals = Totals::new_zeroed();
    for posting in postings {
        let total = if posting.is_debit { &mut totals.debits } else { &mut totals.credits };
        *total += u128::from(posting.amount);
    }
    (postings[0].row as usize % GROUP_ACCOUNTS, totals)
}

/// Encodes `increments`, whose offsets ascend.
fn encode_run(increments: impl Iterator<Item = (usize, Totals)>) -> Vec<u8> {
    let (mut bytes, mut previous_offset) = (Vec::new(), 0);
    for (offset, Totals { debits, credits }) in increments {
        let increment = ((offset - previous_offset) as u32, debits, credits);
        bytes = postcard::to_extend(&increment, bytes).expect("integers can be serialized");
        previous_offset = offset;
    }
    bytes
}

/// Adds a run to the `totals` of its group. Returns `None` if `bytes` is not a run of that group.
fn add_run(mut bytes: &[u8], totals: &mut [Totals]) -> Option<()> {
    let mut offset = 0;
    while !bytes.is_empty() {
        let ((distance, debits, credits), remainder) =
            postcard::take_from_bytes::<(u32, u128, u128)>(bytes).ok()?;
        bytes = remainder;
        offset += distance as usize;
        let account = totals.get_mut(offset)?;
        account.debits = account.debits.checked_add(debits)?;
        account.credits = account.credits.checked_add(credits)?;
    }
    Some(())
}

/// Adds `first_run` and all later runs of `group` to its `totals`.
fn add_stored_runs(
    checkpoint: &Checkpoint,
    group: Group,
    first_run: usize,
    totals: &mut [Totals],
) -> Result<(), CheckpointError> {
    let mut bytes = Vec::new();
    for run in first_run..group.list_run_sizes(checkpoint).len() {
        bytes.clear();
        for (key, _) in checkpoint.iter_chunks(group.get_run_keys(run, 0)) {
            bytes.extend_from_slice(&checkpoint.read_chunk(key)?);
        }
        add_run(&bytes, totals).ok_or_else(|| build_format_error(group.compose_key(run, 0)))?;
    }
    Ok(())
}
