//! The deferred reads of statements, and of all accounts at one op.

use vsrlog::ReadJob;
use zerocopy::Unalign;

use super::Ledger;
use super::accounts::AccountRow;
use super::history::{FullRecord, RecordRange};
use super::history_queries::create_job;
use super::journal::{AccountScan, JournalView, resolve_records};
use super::totals::Totals;
use crate::records::AccountState;
use crate::results::TransferResult;
use crate::wire::MAX_BATCH_SIZE;
use crate::wire::accounts::{
    AccountPage, AccountSearch, AccountTransfers, AvailableOps, PAGE_ACCOUNT_COUNT, Posting,
    PostingPage,
};
use crate::wire::history::{ExportRange, LaterTotals};

/// A reply ends with the op or the chunks that give it this many postings. It then has less than 8 MiB.
const MIN_POSTING_COUNT: usize = 100_000;
/// The chunks of the journal that are read at once for postings, and the number of such reads.
const POSTING_CHUNK_COUNT: usize = 6;
const MAX_POSTING_READ_COUNT: usize = 32;

fn get_available_ops(view: &JournalView) -> AvailableOps {
    AvailableOps {
        first_retained_op: view.edits.first_retained_op,
        first_journal_op: view.journal.get_first_format_last_op() + 1,
    }
}

/// Collects the postings of consecutive pages of accounts.
struct PostingCollector {
    first_op: u64,
    first_row: u64,
    /// The last op that counts for each page.
    last_ops: Vec<u64>,
    postings: Vec<Posting>,
}

impl PostingCollector {
    fn add_record(&mut self, (record, extras): &FullRecord) {
        for (side, row) in (0..).zip(record.rows) {
            let index = u64::from(row).wrapping_sub(self.first_row);
            if let Some(&last_op) = self.last_ops.get(index as usize / PAGE_ACCOUNT_COUNT)
                && (self.first_op..=last_op).contains(&record.op)
                && record.result == TransferResult::Ok as u8
            {
                self.postings.push(Posting {
                    number: 2 * index + side,
                    amounts: record.get_amounts(&extras.details),
                });
            }
        }
    }
}

impl Ledger {
    /// Returns a job that performs `scan` on the available ops up to the latest write, and then calls `encode_reply`.
    pub(super) fn defer_account_scan(
        &mut self,
        view: JournalView,
        mut scan: AccountScan,
        encode_reply: impl FnOnce(&JournalView, AccountScan) -> Vec<u8> + Send + 'static,
    ) -> ReadJob {
        scan.ops.first_op = scan.ops.first_op.max(get_available_ops(&view).get_first_op());
        scan.ops.last_op = scan.ops.last_op.min(view.time.write_op);
        let needs_unsaved = scan.ops.last_op > self.journal.get_last_op();
        let unsaved = needs_unsaved.then(|| self.history.share_unsaved_records(scan.row));
        create_job(view, move |view| {
            scan.find_records(view, unsaved.unwrap_or_default())?;
            Ok(encode_reply(view, scan))
        })
    }

    pub(super) fn defer_account_transfers(
        &mut self,
        view: JournalView,
        search: AccountSearch,
    ) -> ReadJob {
        let account = self.find_account_states([search.account_id].into_iter()).next().flatten();
        let Some((row, state)) = account else {
            return create_job(view, |view| Ok(AccountTransfers::default().encode(view.time)));
        };
        let (is_descending, min_count) =
            (search.is_descending != 0, search.min_count.min(MAX_BATCH_SIZE as u64) as usize);
        let scan =
            AccountScan { row, ops: search.ops, is_descending, min_count, records: Vec::new() };
        self.defer_account_scan(view, scan, move |view, scan| {
            let transfers = resolve_records(&scan.records, &view.fields, &view.journal);
            AccountTransfers {
                available_ops: get_available_ops(view),
                remaining_ops: scan.ops,
                state,
                transfers,
            }
            .encode(view.time)
        })
    }

    pub(super) fn defer_account_page(&self, view: JournalView, op: u64, first_row: u64) -> ReadJob {
        let end_row = first_row
            .saturating_add(PAGE_ACCOUNT_COUNT as u64)
            .min(self.accounts.count_accounts() as u64);
        let rows = first_row.min(end_row) as AccountRow..end_row as AccountRow;
        let totals =
            Vec::from_iter(rows.clone().map(|row| self.balances.get_all_totals().get_totals(row)));
        let statuses = self.balances.list_statuses(rows.clone());
        let user_data =
            Vec::from_iter(rows.clone().map(|row| self.accounts.get_user_data().get_value(row)));
        create_job(view, move |view| {
            let current_op = op.max(view.time.write_op);
            let build_totals = |((row, Totals { debits, credits }), user_data)| {
                let account = view.fields.get_fields(row).to_account(user_data);
                LaterTotals {
                    state: AccountState { account, debits, credits, ..AccountState::default() },
                    op: current_op,
                    is_pending: 0,
                }
            };
            let mut totals =
                Vec::from_iter(rows.clone().zip(totals).zip(user_data).map(build_totals));
            for status in statuses {
                let state = &mut totals[(status.row - rows.start) as usize].state;
                ([state.debits_pending, state.credits_pending], state.controls) =
                    (status.pending, status.controls);
            }
            view.rewind_totals(op, &Vec::from_iter(rows.map(Some)), &mut totals)?;
            let op = totals.first().map_or(op, |totals| totals.op);
            Ok(AccountPage { op, states: totals.iter().map(|totals| totals.state).collect() }
                .encode(view.time))
        })
    }

    pub(super) fn defer_postings(
        &mut self,
        view: JournalView,
        first_op: u64,
        first_row: u64,
        last_ops: &[Unalign<u64>],
    ) -> ReadJob {
        let last_ops = Vec::from_iter(last_ops.iter().map(Unalign::get));
        let mut ops =
            ExportRange { first_op, last_op: last_ops.iter().copied().fold(first_op, u64::max) };
        let is_stored = first_op <= self.journal.get_last_op();
        let ranges = if is_stored {
            Vec::new()
        } else {
            self.share_unsaved(&mut ops, MIN_POSTING_COUNT as u64)
        };
        create_job(view, move |view| {
            let (available_ops, row_count) =
                (get_available_ops(view), (last_ops.len() * PAGE_ACCOUNT_COUNT) as u64);
            if first_op < available_ops.get_first_op() {
                return Ok(PostingPage { available_ops, next_op: first_op, postings: Vec::new() }
                    .encode(view.time));
            }
            let mut collector =
                PostingCollector { first_op, first_row, last_ops, postings: Vec::new() };
            ranges
                .iter()
                .flat_map(RecordRange::iter_full_records)
                .for_each(|record| collector.add_record(&record));
            let mut next_op = if is_stored { first_op } else { ops.last_op.saturating_add(1) };
            for _ in 0..MAX_POSTING_READ_COUNT {
                if next_op > ops.last_op.min(view.journal.get_last_op())
                    || collector.postings.len() >= MIN_POSTING_COUNT
                {
                    break;
                }
                let is_selected =
                    |rows: [u64; 2]| rows.iter().any(|row| row.wrapping_sub(first_row) < row_count);
                let ops = ExportRange { first_op: next_op, ..ops };
                next_op =
                    1 + view.visit_stored(ops, POSTING_CHUNK_COUNT, is_selected, |record| {
                        collector.add_record(&record)
                    })?;
            }
            Ok(PostingPage { available_ops, next_op, postings: collector.postings }
                .encode(view.time))
        })
    }
}
