//! The two steps of a past balance: the next known totals, and the sums of the transfers before those.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use vsrlog::CheckpointError;

use super::JournalView;
use super::past_totals::{find_next_copies, read_copy};
use super::total_samples::{SampleLog, find_stored_sample};
use super::transfer_chunks::visit_records;
use crate::decisions::ExportedTransfer;
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::GROUP_ACCOUNTS;
use crate::ledger::history::{FullRecord, RecordRange};
use crate::ledger::totals::{CREDIT, DEBIT};
use crate::records::AccountState;
use crate::results::TransferResult;
use crate::wire::history::{ExportPage, ExportRange, LaterTotals, Progress, TransferSums};

/// The copies of totals that one step decodes, at about 5 ms each.
const MAX_STEP_GROUP_COUNT: usize = 16;
/// The bytes of the journal that one step reads: about 750,000 transfers.
const STEP_SIZE: usize = 16 << 20;
const MAX_STEP_CHUNK_COUNT: usize = 256;
const FILTER_SIZE: usize = 1 << 18;

/// Adds up the successful transfers of some accounts.
pub(in crate::ledger) struct TransferAdder {
    first_op: u64,
    /// The last op that counts, and the sums so far.
    accounts: HashMap<AccountRow, (u64, TransferSums)>,
    /// Set at `row % FILTER_SIZE` for each of `accounts`.
    filter: Box<[bool; FILTER_SIZE]>,
}

impl TransferAdder {
    pub(in crate::ledger) fn new(
        first_op: u64,
        accounts: impl Iterator<Item = (AccountRow, u64)>,
    ) -> Self {
        let accounts: HashMap<_, _> =
            accounts.map(|(row, last_op)| (row, (last_op, TransferSums::default()))).collect();
        let mut filter: Box<[_; _]> =
            vec![false; FILTER_SIZE].try_into().expect("it has that size");
        accounts.keys().for_each(|&row| filter[row as usize % FILTER_SIZE] = true);
        Self { first_op, accounts, filter }
    }

    pub(in crate::ledger) fn get_sums(&self, row: AccountRow) -> TransferSums {
        self.accounts[&row].1
    }

    pub(in crate::ledger) fn add_records(&mut self, records: &[FullRecord]) {
        records.iter().for_each(|record| add_record(&mut self.accounts, self.first_op, record));
    }

    pub(in crate::ledger) fn add_ranges(&mut self, ranges: &[RecordRange]) {
        for range in ranges {
            for (index, record) in range.indexes.clone().zip(range.iter_records()) {
                if record.rows.iter().any(|&row| self.filter[row as usize % FILTER_SIZE]) {
                    add_record(
                        &mut self.accounts,
                        self.first_op,
                        &range.page.get_full_record(index),
                    );
                }
            }
        }
    }
}

fn add_amount(sums: &mut TransferSums, side: usize, amount: u64) {
    *[&mut sums.debits, &mut sums.credits][side] += u128::from(amount);
}

fn add_record(
    accounts: &mut HashMap<AccountRow, (u64, TransferSums)>,
    first_op: u64,
    (record, extras): &FullRecord,
) {
    let amounts = record.get_amounts(&extras.details);
    for side in [DEBIT, CREDIT] {
        if let Some((last_op, sums)) = accounts.get_mut(&record.rows[side])
            && (first_op..=*last_op).contains(&record.op)
        {
            add_amount(sums, side, amounts.posted);
            sums.pending[side] = sums.pending[side]
                .wrapping_add(amounts.held.into())
                .wrapping_sub(amounts.released.into());
        }
    }
}

impl JournalView {
    /// Replaces the current `totals` of the accounts at `rows` with their first copy at or after `op`.
    pub(in crate::ledger) fn rewind_totals(
        &self,
        op: u64,
        rows: &[Option<AccountRow>],
        totals: &mut [LaterTotals],
    ) -> Result<(), CheckpointError> {
        let mut items: BTreeMap<usize, Vec<(usize, &mut LaterTotals)>> = BTreeMap::new();
        for (row, totals) in rows.iter().zip(totals) {
            if let Some(row) = row.map(|row| row as usize) {
                items.entry(row / GROUP_ACCOUNTS).or_default().push((row % GROUP_ACCOUNTS, totals));
            }
        }
        let groups: BTreeSet<_> = items.keys().copied().collect();
        let (copies, mut group_count) = (find_next_copies(&self.source, op, &groups)?, 0);
        for (group, mut items) in items {
            let copy = copies.groups.get(&group);
            if copy.is_none() && !copies.is_round_complete {
                continue;
            }
            group_count += usize::from(copy.is_some());
            let is_pending = copy.is_some() && group_count > MAX_STEP_GROUP_COUNT;
            for (_, totals) in &mut items {
                let AccountState { account, controls, .. } = totals.state;
                totals.state = AccountState { account, controls, ..AccountState::default() };
                (totals.op, totals.is_pending) =
                    (copy.map_or(op, |copy| copy.0), is_pending.into());
            }
            let Some((_, chunks)) = copy.filter(|_| !is_pending) else { continue };
            items.sort_by_key(|(index, _)| *index);
            let (indexes, mut starts) = (items[0].0..=items[items.len() - 1].0, [0; 2]);
            read_copy(&self.source, chunks, indexes, |kind, number, total| {
                let start = &mut starts[kind];
                *start +=
                    items[*start..].iter().take_while(|(index, _)| *index < number / 2).count();
                for (_, totals) in
                    items[*start..].iter_mut().take_while(|(index, _)| *index == number / 2)
                {
                    let AccountState { debits, credits, debits_pending, credits_pending, .. } =
                        &mut totals.state;
                    *[[debits, credits], [debits_pending, credits_pending]][kind][number % 2] =
                        total;
                }
            })?;
        }
        Ok(())
    }

    /// Replaces the `totals` of the account at `row` with an earlier sample at or after `op`, if there is one.
    pub(in crate::ledger) fn rewind_to_sample(
        &self,
        op: u64,
        row: AccountRow,
        unsaved_samples: [&SampleLog; 2],
        totals: &mut LaterTotals,
    ) -> Result<(), CheckpointError> {
        let stored_sample = match find_stored_sample(&self.source, row, op, totals.op) {
            // The answer does not need samples, so a lost one must not fail it.
            Err(CheckpointError::Unavailable(_)) => None,
            result => result?,
        };
        let find_unsaved =
            || unsaved_samples.iter().find_map(|log| log.find_sample(row, op, totals.op));
        if let Some(sample) = stored_sample.or_else(find_unsaved) {
            let state = &mut totals.state;
            [state.debits, state.credits, state.debits_pending, state.credits_pending] =
                sample.totals;
            totals.op = sample.op;
        }
        Ok(())
    }

    /// Passes the first transfers of `ops`, which begin in the checkpoint, to `adder`.
    pub(in crate::ledger) fn sum_stored(
        &self,
        ops: ExportRange,
        adder: &mut TransferAdder,
    ) -> Result<Progress, CheckpointError> {
        if ops.first_op <= self.journal.get_first_format_last_op() {
            return self.sum_first_format(ops, adder);
        }
        let TransferAdder { first_op, accounts, filter } = adder;
        let is_selected = |[debit, credit]: [u64; 2]| {
            filter[debit as usize % FILTER_SIZE] | filter[credit as usize % FILTER_SIZE]
        };
        let add_record = |record| add_record(accounts, *first_op, &record);
        Ok(self.begin_progress(
            self.visit_stored(ops, MAX_STEP_CHUNK_COUNT, is_selected, add_record)? + 1,
        ))
    }

    /// Passes the records of the first chunks of `ops` to `visit`, if `is_selected` holds for their rows. Returns the last op of
    /// `ops` that those chunks cover. They can also have other ops.
    pub(in crate::ledger) fn visit_stored(
        &self,
        ops: ExportRange,
        max_chunk_count: usize,
        is_selected: impl Fn([u64; 2]) -> bool,
        mut visit: impl FnMut(FullRecord),
    ) -> Result<u64, CheckpointError> {
        let chunks = self.list_chunks(ops, STEP_SIZE, max_chunk_count)?;
        for (chunk, bytes) in chunks.iter().zip(self.source.read_chunks(&chunks)?) {
            visit_records(chunk.get_key(), &bytes, &is_selected, &mut visit)?;
        }
        Ok(self.get_covered_op(&chunks, ops))
    }

    /// A transfer whose result is lost makes the ops up to its own incomplete.
    fn sum_first_format(
        &self,
        ops: ExportRange,
        adder: &mut TransferAdder,
    ) -> Result<Progress, CheckpointError> {
        let ExportPage { mut progress, transfers, .. } = self.export_first_format(ops, false)?;
        let mut accounts: HashMap<_, _> = (adder.accounts.iter_mut())
            .map(|(&row, account)| (self.fields.get_fields(row).id, account))
            .collect();
        for ExportedTransfer { op, transfer, result, .. } in transfers {
            for (side, id) in
                [(DEBIT, transfer.debit_account_id), (CREDIT, transfer.credit_account_id)]
            {
                let account = accounts.get_mut(&id).filter(|(last_op, _)| op.0 <= *last_op);
                match (account, result) {
                    (Some((_, sums)), Some(TransferResult::Ok)) => {
                        add_amount(sums, side, transfer.amount)
                    }
                    (Some(_), None) => {
                        progress.first_complete_op = progress.first_complete_op.max(op.0 + 1)
                    }
                    _ => {}
                }
            }
        }
        Ok(progress)
    }
}
