//! The reads of decided transfers. The apply thread only collects what a read needs from memory, and
//! a job on another thread does the rest, so that no commit waits for a disk or an archive.

use std::sync::Arc;

use vsrlog::{Checkpoint, CheckpointError, ReadJob};
use zerocopy::{IntoBytes, Unalign};

use super::Ledger;
use super::history::{FullRecord, RecordRange};
use super::journal::{
    AccountScan, ChunkSource, JournalView, TimeSearch, TransferAdder, WriteTime,
    convert_to_id_end_ms, resolve_records,
};
use crate::decisions::TransferState;
use crate::records::get_id_time_ms;
use crate::wire::history::{
    ExportPage, ExportRange, FREED_RECORDS_FLAG, HistoryQuery, ImportStatus, LOADING_HISTORY_FLAG,
    LaterTotals, PAGE_HINT_COUNT, Progress, SummedAccount, encode_step,
};
use crate::wire::{LedgerTime, begin_reply, encode_items};

/// A lookup of more ids is deferred even if they are all in memory.
const MAX_INLINE_LOOKUP_COUNT: usize = 256;
/// A page of unsaved records ends with the op of this many.
const PAGE_RECORD_COUNT: u64 = 12_000;
/// The same for a step of a sum.
const STEP_RECORD_COUNT: u64 = 4 << 20;
/// The same for the records of one account, which are found through the index.
const STEP_ACCOUNT_RECORD_COUNT: usize = 10_000;

/// What memory shows of the ids of a lookup.
#[derive(Default)]
struct LookupPlan {
    /// In the order of the ids.
    records: Vec<FullRecord>,
    /// Further records of a lookup that is deferred for its size. Copies would take ten times the size of its query.
    shared_records: Vec<RecordRange>,
    /// The ids that may have other records.
    missing_ids: Vec<u128>,
    /// Those of `missing_ids` whose records may have been deleted and freed.
    freed_ids: Vec<u128>,
}

fn encode_states(
    time: LedgerTime,
    states: impl ExactSizeIterator<Item = TransferState>,
) -> Vec<u8> {
    encode_items(time, &Vec::from_iter(states.map(TransferState::to_reply_item)))
}

fn encode_item(time: LedgerTime, item: &[u8]) -> Vec<u8> {
    [&begin_reply::<u8>(time, 1), item].concat()
}

pub(super) fn create_job(
    view: JournalView,
    answer: impl FnOnce(&JournalView) -> Result<Vec<u8>, CheckpointError> + Send + 'static,
) -> ReadJob {
    Box::new(move || answer(&view))
}

impl Ledger {
    pub(super) fn create_view(&self, checkpoint: &Checkpoint) -> JournalView {
        JournalView {
            source: ChunkSource {
                checkpoint: checkpoint.clone(),
                history: checkpoint.get_history(),
            },
            journal: Arc::clone(&self.journal),
            edits: Arc::clone(&self.edits),
            fields: self.accounts.get_fields().clone(),
            catalog: self.catalog.clone(),
            index_cache: self.index_cache.clone(),
            time: self.get_time(),
        }
    }

    fn plan_lookup(&self, ids: &[Unalign<u128>]) -> LookupPlan {
        let (mut plan, mut other_ids) = (LookupPlan::default(), Vec::new());
        let (window, deleted_end_ms) =
            (self.history.get_window(), self.edits.get_deleted_id_end_ms());
        let may_be_freed = |time_ms| {
            time_ms < deleted_end_ms
                && (time_ms < self.edits.get_forgotten_end_ms(window)
                    || window.may_be_freed(time_ms))
        };
        for id in ids.iter().map(Unalign::get) {
            if let Some(number) = self.history.find_record_number(id, self.hasher.hash_id(id)) {
                let records = self.history.get_records();
                if ids.len() > MAX_INLINE_LOOKUP_COUNT
                    && let Some(range) = records.try_share_record(number)
                {
                    plan.shared_records.push(range);
                } else {
                    let (page, index) = records.locate_record(number);
                    plan.records.push(page.get_full_record(index));
                }
            } else if may_be_freed(get_id_time_ms(id)) {
                plan.missing_ids.push(id);
                plan.freed_ids.push(id);
            } else if get_id_time_ms(id) < self.get_time().window_start_ms {
                plan.missing_ids.push(id);
            } else {
                other_ids.push(id);
            }
        }
        plan.missing_ids.extend(self.history.get_filter().list_candidates(other_ids.into_iter()));
        plan
    }

    /// Answers a lookup for which [`Ledger::defer_lookup`] returned no job.
    pub(super) fn lookup_transfers(&self, ids: &[Unalign<u128>]) -> Vec<u8> {
        let LookupPlan { records, missing_ids, .. } = self.plan_lookup(ids);
        assert!(missing_ids.is_empty(), "defer_read must precede read");
        let transfers = resolve_records(&records, self.accounts.get_fields(), &self.journal);
        let mut transfers = transfers.into_iter().peekable();
        let states = ids.iter().map(|id| {
            let transfer = transfers.next_if(|found| found.transfer.id == id.get());
            transfer.map_or(TransferState::NotFound, TransferState::from)
        });
        encode_states(self.get_time(), states)
    }

    pub(super) fn defer_lookup(
        &mut self,
        ids: &[Unalign<u128>],
        checkpoint: &Checkpoint,
    ) -> Option<ReadJob> {
        let LookupPlan { mut records, shared_records, mut missing_ids, mut freed_ids } =
            self.plan_lookup(ids);
        if ids.len() <= MAX_INLINE_LOOKUP_COUNT
            && missing_ids.is_empty()
            && records.iter().all(|(record, _)| record.op >= self.edits.first_retained_op)
        {
            return None;
        }
        let ids: Vec<_> = ids.iter().map(Unalign::get).collect();
        let needs_search = !freed_ids.is_empty() && self.edits.has_unplanned_deletion();
        let unsaved_records = needs_search.then(|| self.share_unsaved_records());
        Some(create_job(self.create_view(checkpoint), move |view| {
            records.reserve_exact(shared_records.len());
            shared_records.into_iter().for_each(|range| records.extend(range.iter_full_records()));
            missing_ids.sort_unstable();
            missing_ids.dedup();
            if let Some(unsaved_records) = &unsaved_records {
                let end_ns = TimeSearch { view, unsaved_records }.find_deleted_end_ns()?;
                freed_ids.retain(|&id| get_id_time_ms(id) < convert_to_id_end_ms(end_ns));
            }
            freed_ids.sort_unstable();
            let states = view.lookup_transfers(&ids, records, &missing_ids, &freed_ids)?;
            Ok(encode_states(view.time, states.into_iter()))
        }))
    }

    pub(super) fn defer_history_query(
        &mut self,
        query: HistoryQuery<'_>,
        checkpoint: &Checkpoint,
    ) -> ReadJob {
        let view = self.create_view(checkpoint);
        match query {
            HistoryQuery::Export(ops) => self.defer_export(view, ops),
            HistoryQuery::FindOpAtTime { timestamp_ns } => {
                self.defer_time_search(view, move |search| {
                    Ok(encode_item(
                        search.view.time,
                        search.find_op_at_time(timestamp_ns)?.as_bytes(),
                    ))
                })
            }
            HistoryQuery::FindTimeBoundary { timestamp_ns } => {
                let last_deleted_op = self.edits.first_retained_op.saturating_sub(1);
                let last_deleted_write = self.find_unsaved_write(&view, last_deleted_op);
                let is_loading = self.may_load_before(timestamp_ns);
                self.defer_time_search(view, move |search| {
                    let item = match search.find_time_boundary(timestamp_ns, last_deleted_write)? {
                        Some(op) if is_loading => [op, LOADING_HISTORY_FLAG],
                        Some(op) => [op, 0],
                        None => [search.view.journal.get_first_format_last_op() + 1, 1],
                    };
                    Ok(encode_item(search.view.time, item.as_bytes()))
                })
            }
            HistoryQuery::PlanDeletion(bound) => self.defer_time_search(view, move |search| {
                let plan = search.plan_deletion(bound)?;
                Ok(encode_step(search.view.time, search.view.begin_progress(plan.op), &[plan]))
            }),
            HistoryQuery::FindDeletedTransfer(ops) => self.defer_time_search(view, move |search| {
                let has_transfers = search.has_transfers(ops.first_op.max(1)..ops.end_op)?;
                Ok(encode_item(
                    search.view.time,
                    &[has_transfers.map_or(FREED_RECORDS_FLAG, u8::from)],
                ))
            }),
            HistoryQuery::FindLastDeletedTransfer => self.defer_time_search(view, |search| {
                let transfer = search.find_last_deleted_transfer()?.unwrap_or_default();
                Ok(encode_item(search.view.time, transfer.as_bytes()))
            }),
            HistoryQuery::ListDeletionResults { end_op } => {
                self.defer_time_search(view, move |search| {
                    let results = search.list_pending_results(end_op)?;
                    Ok([&begin_reply::<u8>(search.view.time, results.len()), results.as_bytes()]
                        .concat())
                })
            }
            HistoryQuery::FindWriteTime { op } => self.defer_write_time(view, op),
            HistoryQuery::LookupLaterTotals { op, ids } => self.defer_later_totals(view, op, ids),
            HistoryQuery::SumTransfers { first_op, accounts } => {
                self.defer_sums(view, first_op, accounts)
            }
            HistoryQuery::ListAccountTransfers(search) => {
                self.defer_account_transfers(view, search)
            }
            HistoryQuery::ListAccounts { op, first_row } => {
                self.defer_account_page(view, op, first_row)
            }
            HistoryQuery::ListPostings { first_op, first_row, last_ops } => {
                self.defer_postings(view, first_op, first_row, last_ops)
            }
            HistoryQuery::ListIndexEntries { last_op } => self.defer_index_page(view, last_op),
            HistoryQuery::GetImportStatus => {
                let status = ImportStatus {
                    next_op: self.edits.imported_ops.end.max(1),
                    last_op: self.journal.get_first_format_last_op(),
                    max_account_count: self.limits.max_account_count.into(),
                    id_budget: self.limits.id_budget,
                    last_required_op: self.journal.get_last_required_op(),
                    is_writing_checkpoint: self.written_journal.is_some().into(),
                };
                create_job(view, move |view| Ok(encode_item(view.time, status.as_bytes())))
            }
        }
    }

    /// Returns the op of the unsaved record that is `record_count` after the first one from `first_op` on.
    fn find_later_op(&self, first_op: u64, record_count: u64) -> Option<u64> {
        let recent = self.history.get_records();
        let number = recent.find_unsaved_record(|record| record.op >= first_op) + record_count;
        recent.get_unsaved_numbers().contains(&number).then(|| recent.get_record(number).op)
    }

    /// Shares the unsaved records of `ops`, after shortening those to about `record_count` records.
    pub(super) fn share_unsaved(
        &mut self,
        ops: &mut ExportRange,
        record_count: u64,
    ) -> Vec<RecordRange> {
        ops.last_op =
            ops.last_op.min(self.find_later_op(ops.first_op, record_count).unwrap_or(u64::MAX));
        let recent = self.history.get_records();
        let start = recent.find_unsaved_record(|record| record.op >= ops.first_op);
        let end = recent.find_unsaved_record(|record| record.op > ops.last_op);
        self.history.share_records(start..end)
    }

    fn defer_export(&mut self, view: JournalView, mut ops: ExportRange) -> ReadJob {
        ops.first_op = ops.first_op.max(1);
        if ops.first_op < self.edits.first_retained_op || ops.first_op > ops.last_op {
            let page =
                ExportPage { progress: view.begin_progress(ops.first_op), ..ExportPage::default() };
            return create_job(view, move |view| Ok(page.encode(view.time)));
        }
        if ops.first_op <= self.journal.get_last_op() {
            return create_job(view, move |view| Ok(view.export_stored(ops)?.encode(view.time)));
        }
        let ranges = self.share_unsaved(&mut ops, PAGE_RECORD_COUNT);
        let find_next_hint = |op: &u64| self.find_later_op(op.checked_add(1)?, PAGE_RECORD_COUNT);
        let mut later_ops = std::iter::successors(find_next_hint(&ops.last_op), find_next_hint);
        let hints: [_; PAGE_HINT_COUNT] = std::array::from_fn(|_| later_ops.next().unwrap_or(0));
        create_job(view, move |view| {
            Ok(view.export_unsaved(&ranges, ops.last_op, hints).encode(view.time))
        })
    }

    fn share_unsaved_records(&mut self) -> Vec<RecordRange> {
        self.history.share_records(self.history.get_records().get_unsaved_numbers())
    }

    fn defer_time_search(
        &mut self,
        view: JournalView,
        answer: impl FnOnce(TimeSearch<'_>) -> Result<Vec<u8>, CheckpointError> + Send + 'static,
    ) -> ReadJob {
        let records = self.share_unsaved_records();
        create_job(view, move |view| answer(TimeSearch { view, unsaved_records: &records }))
    }

    /// Returns the latest write up to `op`, unless only the checkpoint of `view` has it.
    fn find_unsaved_write(&self, view: &JournalView, op: u64) -> Option<WriteTime> {
        (view.time.write_op <= op)
            .then_some([view.time.write_op, view.time.timestamp_ns])
            .or_else(|| self.write_times.find_write(op))
            .or_else(|| self.captured_write_times.find_write(op))
    }

    fn defer_write_time(&mut self, view: JournalView, op: u64) -> ReadJob {
        let latest_write = [view.time.write_op, view.time.timestamp_ns];
        if let Some(write) = self.find_unsaved_write(&view, op) {
            return create_job(view, move |view| Ok(encode_item(view.time, write.as_bytes())));
        }
        self.defer_time_search(view, move |search| {
            let write = search.find_write_time(op)?.unwrap_or(latest_write);
            Ok(encode_item(search.view.time, write.as_bytes()))
        })
    }

    fn defer_later_totals(&self, view: JournalView, op: u64, ids: &[Unalign<u128>]) -> ReadJob {
        let current_op = op.max(self.counters.write_op);
        let (rows, mut totals): (Vec<_>, Vec<_>) = (self
            .find_account_states(ids.iter().map(Unalign::get)))
        .map(|account| {
            let (row, state) = account.unzip();
            let op = if row.is_some() { current_op } else { op };
            (row, LaterTotals { state: state.unwrap_or_default(), op, is_pending: 0 })
        })
        .unzip();
        let unsaved_samples = (rows.len() == 1).then(|| {
            (
                Arc::clone(&self.captured_samples),
                self.balances.get_stage().get_state().samples.clone(),
            )
        });
        create_job(view, move |view| {
            let progress = view.begin_progress(op.saturating_add(1));
            if progress.next_op < progress.first_retained_op {
                totals.clear();
            }
            view.rewind_totals(op, &rows, &mut totals)?;
            if let ([Some(row)], [totals], Some((captured, latest))) =
                (&rows[..], &mut totals[..], &unsaved_samples)
            {
                view.rewind_to_sample(op, *row, [captured, latest], totals)?;
            }
            Ok(encode_step(view.time, progress, &totals))
        })
    }

    fn defer_sums(
        &mut self,
        view: JournalView,
        first_op: u64,
        accounts: &[Unalign<SummedAccount>],
    ) -> ReadJob {
        let first_op = first_op.max(1);
        let last_ops: Vec<_> = accounts.iter().map(|account| account.get().last_op).collect();
        let states = self.find_account_states(accounts.iter().map(|account| account.get().id));
        let rows: Vec<_> = states.map(|account| account.map(|(row, _)| row)).collect();
        let mut ops =
            ExportRange { first_op, last_op: last_ops.iter().copied().fold(first_op, u64::max) };
        if let [Some(row)] = rows[..]
            && first_op
                >= self.edits.first_retained_op.max(self.journal.get_first_format_last_op() + 1)
            && first_op <= self.counters.write_op
        {
            let scan = AccountScan {
                row,
                ops,
                is_descending: false,
                min_count: STEP_ACCOUNT_RECORD_COUNT,
                records: Vec::new(),
            };
            return self.defer_account_scan(view, scan, move |view, scan| {
                let mut adder = TransferAdder::new(first_op, [(row, last_ops[0])].into_iter());
                adder.add_records(&scan.records);
                encode_step(
                    view.time,
                    view.begin_progress(scan.ops.first_op),
                    &[adder.get_sums(row)],
                )
            });
        }
        let is_stored = first_op <= self.journal.get_last_op();
        let ranges =
            if is_stored { Vec::new() } else { self.share_unsaved(&mut ops, STEP_RECORD_COUNT) };
        create_job(view, move |view| {
            if first_op < view.edits.first_retained_op {
                return Ok(encode_step::<u8>(view.time, view.begin_progress(first_op), &[]));
            }
            let accounts = rows.iter().zip(last_ops).filter_map(|(row, op)| Some(((*row)?, op)));
            let mut adder = TransferAdder::new(first_op, accounts);
            adder.add_ranges(&ranges);
            let progress: Progress = match is_stored {
                true => view.sum_stored(ops, &mut adder)?,
                false => view.begin_progress(ops.last_op.saturating_add(1)),
            };
            let get_sums = |row: &Option<_>| row.map(|row| adder.get_sums(row)).unwrap_or_default();
            Ok(encode_step(view.time, progress, &rows.iter().map(get_sums).collect::<Vec<_>>()))
        })
    }
}
