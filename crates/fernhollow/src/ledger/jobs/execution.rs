//! Executes the rows of committed uploads at the ops of the library's timer, one page at a time.
//!
//! The library gives timers at most 100 ops a second and half of the apply thread, and requests commit between them. A row
//! gets an id of the form that no request can use, so it is new without a read of the history.

use std::time::Duration;

use vsrlog::{ApplyContext, Deadline};

use super::{JobTable, PageResults, encode_page};
use crate::ledger::Ledger;
use crate::ledger::create_transfers::IdSource;
use crate::ledger::permissions::Permissions;
use crate::records::{AccountTotals, Transfer, compose_generated_id};
use crate::results::TransferResult;
use crate::wire::jobs::{JobRow, PAGE_ROW_COUNT, RowResult};
use crate::wire::{decode_transfer_request, encode_transfers};

fn get_offset(row: &JobRow) -> usize {
    (row.index % PAGE_ROW_COUNT) as usize
}

impl JobTable {
    pub(in crate::ledger) fn discard_expired_uploads(&mut self, context: &ApplyContext) {
        self.uploads.retain(|upload| {
            upload.find_job_number().is_some()
                || !context.has_reached(Deadline(upload.header.deadline_ns))
        });
    }

    /// Returns whether this op of the timer is a step of a job. Steps and expiries of holds alternate while both are due.
    pub(in crate::ledger) fn take_turn(&mut self, has_expired_hold: bool) -> bool {
        let is_running = self.uploads.iter().any(|upload| upload.find_job_number().is_some());
        let has_turn = is_running && !(has_expired_hold && self.counters.has_last_turn != 0);
        self.counters.has_last_turn = has_turn.into();
        has_turn
    }

    fn store_page(&mut self, number: usize, page: u32, results: &PageResults) {
        let spans = encode_page(page, results);
        self.span_count += spans.len() as u64;
        let previous = self.get_job_mut(number).pages.insert(page, spans);
        self.span_count -= previous.map_or(0, |spans| spans.len() as u64);
    }
}

impl Ledger {
    /// Executes the next page of the job whose turn it is.
    pub(in crate::ledger) fn execute_job_step(&mut self, context: &ApplyContext) {
        let Some(id_time_ms) = self.begin_generated_transfers(context, PAGE_ROW_COUNT as usize)
        else {
            return;
        };
        let (position, number) = (self.jobs.uploads.iter().enumerate())
            .find_map(|(position, upload)| Some((position, upload.find_job_number()?)))
            .expect("a job is running");
        let mut upload = self.jobs.uploads.remove(position).expect("the position was found");
        self.audit_log.record_transfers(context, upload.header.caller_number);
        let mut rows = upload.take_page();
        let (page, row_count) = (rows[0].index / PAGE_ROW_COUNT, rows.len());
        let mut results = self.jobs.jobs[number].decode_page(page);
        rows.retain(|row| !results[get_offset(row)].is_some_and(RowResult::is_final));
        let new_results = if upload.header.is_adoption != 0 {
            rows.iter().map(adopt_row).collect()
        } else {
            let permissions =
                Permissions { may_override_limits: upload.header.may_override_limits != 0 };
            self.execute_rows(context, permissions, id_time_ms, &rows)
        };

        let status = &mut self.jobs.get_job_mut(number).status;
        status.remaining_count -= row_count as u64;
        for (row, result) in rows.iter().zip(new_results) {
            results[get_offset(row)] = Some(result);
            if result.is_paid() {
                status.paid.add_row(row);
            } else if result.is_final() {
                status.duplicates.add_row(row);
            }
        }
        self.jobs.store_page(number, page, &results);
        if !upload.parts.is_empty() {
            // The library slows a timer whose deadline does not change.
            upload.header.deadline_ns = context.compute_deadline(Duration::ZERO).0;
            self.jobs.uploads.push_back(upload);
        }
    }

    /// Returns whether each of `rows` is the opening balance of an account that has a transfer.
    fn find_used_accounts(&self, rows: &[JobRow]) -> Vec<bool> {
        let find_opened_id = |row: &JobRow| match row.flags {
            flags if flags & JobRow::OPENS_DEBIT_ACCOUNT != 0 => {
                Some(row.transfer.debit_account_id)
            }
            flags if flags & JobRow::OPENS_CREDIT_ACCOUNT != 0 => {
                Some(row.transfer.credit_account_id)
            }
            _ => None,
        };
        let mut states = self.find_account_states(rows.iter().filter_map(find_opened_id));
        let is_used = |row| {
            let state = find_opened_id(row).and_then(|_| states.next()?);
            state.is_some_and(|(_, state)| state.get_totals() != AccountTotals::default())
        };
        rows.iter().map(is_used).collect()
    }

    /// Executes `rows` as one batch of transfers, and returns their results.
    fn execute_rows(
        &mut self,
        context: &ApplyContext,
        permissions: Permissions,
        id_time_ms: u64,
        rows: &[JobRow],
    ) -> Vec<RowResult> {
        let are_used = self.find_used_accounts(rows);
        let executed_rows = rows.iter().zip(&are_used).filter(|(_, is_used)| !**is_used);
        let transfers = Vec::from_iter((self.count_generated_ids()..).zip(executed_rows).map(
            |(number, (row, _))| Transfer {
                id: compose_generated_id(id_time_ms, number),
                ..row.transfer
            },
        ));
        self.jobs.counters.transfer_count += transfers.len() as u64;
        if !transfers.is_empty() {
            let request = encode_transfers(&transfers);
            let packed = decode_transfer_request(&request).expect("a page is a valid batch");
            self.preparer.prepare_batch(&packed, &self.accounts, &mut self.batch);
            self.decide_batch(context, permissions, IdSource::Ledger);
            self.record_transfers();
        }
        let mut executed = (transfers.iter().zip(&self.batch.results))
            .map(|(transfer, &result)| RowResult { result, transfer_id: Some(transfer.id) });
        let get_result = |is_used| match is_used {
            true => RowResult { result: TransferResult::AccountHasTransfers, transfer_id: None },
            false => executed.next().expect("each other row has a transfer"),
        };
        are_used.into_iter().map(get_result).collect()
    }
}

fn adopt_row(row: &JobRow) -> RowResult {
    let is_duplicate = row.flags & JobRow::IS_DUPLICATE != 0;
    let result =
        if is_duplicate { TransferResult::DuplicateReference } else { TransferResult::Exists };
    RowResult { result, transfer_id: None }
}
