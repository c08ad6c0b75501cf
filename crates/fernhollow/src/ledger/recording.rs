//! The work that follows the reply to a batch of transfers.
//!
//! The apply thread inserts the new ids, because the next decision needs them. The records and the changes of
//! unlimited accounts each have an `ApplyStage`. While other requests wait, those run on their own threads, and
//! otherwise on the apply thread, whose cache has the batch. `journal/staged-apply.md` has the figures.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;

use super::Ledger;
use super::balances::UnlimitedBalances;
use super::batch::TransferBatch;
use super::history::{
    FullRecord, RawFields, RecentRecords, RecordDetails, RecordExtras, TransferRecord,
};
use super::journal::{SampledAccount, iter_sampled_offsets};
use super::totals::{CREDIT, DEBIT, Posting, TotalTable, locate_total};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::table::prefetch;
use crate::wire::{MAX_BATCH_SIZE, TransferItem};

/// With fewer cores, the stages would share one with a checkpoint, and a read would wait for its time slice.
const MIN_STAGING_CORE_COUNT: usize = 6;
/// Fewer transfers do not repay a wake-up.
const MIN_WAKING_TRANSFER_COUNT: usize = 6_000;
/// Beyond either of these, the apply thread completes the stages. That bounds their memory, and the wait of a read.
const MAX_QUEUED_TRANSFER_COUNT: usize = 8 * MAX_BATCH_SIZE;
const MAX_QUEUED_BATCH_COUNT: usize = 512;

/// The batches that the stages may still read.
pub(super) struct BatchQueue {
    batches: VecDeque<Arc<TransferBatch>>,
    transfer_count: usize,
    /// The transfers that were queued since the latest wake-up.
    unannounced_count: usize,
    has_spare_cores: bool,
}

impl BatchQueue {
    pub(super) fn new() -> Self {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            batches: VecDeque::new(),
            transfer_count: 0,
            unannounced_count: 0,
            has_spare_cores: core_count >= MIN_STAGING_CORE_COUNT,
        }
    }

    /// Removes the first batch if no stage needs it any more.
    fn pop_finished_batch(&mut self) -> Option<TransferBatch> {
        let batch = self.batches.pop_front_if(|batch| Arc::get_mut(batch).is_some())?;
        self.transfer_count -= batch.items.len();
        Arc::into_inner(batch)
    }
}

impl Ledger {
    /// Completes the decided batch, or lets the stages do that.
    pub(super) fn finish_transfers(&mut self) {
        let is_stage_busy =
            self.history.get_stage().is_worker_busy() | self.balances.get_stage().is_worker_busy();
        let queue = &self.batch_queue;
        if (is_stage_busy || self.preparer.has_waiting_batches())
            && queue.has_spare_cores
            && queue.transfer_count < MAX_QUEUED_TRANSFER_COUNT
            && queue.batches.len() < MAX_QUEUED_BATCH_COUNT
        {
            self.queue_transfers();
        } else {
            self.record_transfers();
        }
        while let Some(batch) = self.batch_queue.pop_finished_batch() {
            self.preparer.recycle_batch(batch);
        }
    }

    /// Completes the decided batch on this thread.
    pub(super) fn record_transfers(&mut self) {
        self.batch.prefetch_for_recording();
        let (samples, op_and_time) = (self.insert_ids(), self.get_op_and_time());
        let Self { batch, history, balances, accounts, .. } = self;
        history.run_update(|records| append_records(records, batch, op_and_time));
        balances.run_update(|state, totals| {
            match batch.effects.is_empty() {
                true => state.post_transfers(totals, batch),
                false => state.complete_effects(totals, batch, accounts.get_fields()),
            }
            state.append_samples(totals, op_and_time[0], samples);
        });
        self.batch_queue.unannounced_count = 0;
    }

    fn queue_transfers(&mut self) {
        let (samples, op_and_time) = (self.insert_ids(), self.get_op_and_time());
        let (batch, queue) = (Arc::new(std::mem::take(&mut self.batch)), &mut self.batch_queue);
        queue.transfer_count += batch.items.len();
        queue.unannounced_count += batch.items.len();
        queue.batches.push_back(Arc::clone(&batch));

        let record_batch = Arc::clone(&batch);
        self.history.queue_update(move |records| {
            record_batch.prefetch_for_recording();
            append_records(records, &record_batch, op_and_time);
        });
        let fields = (!batch.effects.is_empty()).then(|| self.accounts.get_fields().clone());
        self.balances.queue_update(move |state, totals| {
            batch.prefetch_for_recording();
            match &fields {
                None => state.post_transfers(totals, &batch),
                Some(fields) => state.complete_effects(totals, &batch, fields),
            }
            state.append_samples(totals, op_and_time[0], samples);
        });
        if queue.unannounced_count >= MIN_WAKING_TRANSFER_COUNT {
            queue.unannounced_count = 0;
            self.balances.get_stage().wake_worker();
            self.history.get_stage().wake_worker();
        }
    }

    fn get_op_and_time(&self) -> [u64; 2] {
        [self.counters.write_op, self.counters.timestamp_ns]
    }

    /// Does what later decisions depend on, and returns the accounts that the batch samples.
    fn insert_ids(&mut self) -> Vec<SampledAccount> {
        self.tables.holds.update_deadlines();
        let Self { batch, balances, .. } = self;
        // Unless an id is repeated, these are the sampled transfers. A worker's core has them.
        (iter_sampled_offsets(self.counters.write_op, batch.items.len()))
            .for_each(|index| prefetch(&batch.accounts[index]));
        let record_count = self.history.insert_ids(&batch.id_keys, &batch.results);
        self.size_estimate.add_batch(batch, record_count);

        let (mut samples, mut next_offset) = (Vec::new(), 0);
        let mut new_indexes = batch.iter_new_indexes();
        for offset in iter_sampled_offsets(self.counters.write_op, record_count) {
            let skipped_count = offset - std::mem::replace(&mut next_offset, offset + 1);
            let index = match record_count == batch.items.len() {
                true => offset,
                false => new_indexes.nth(skipped_count).expect("each record has a transfer"),
            };
            if batch.results[index] == TransferResult::Ok {
                let accounts = batch.get_changed_accounts(index);
                samples.extend([DEBIT, CREDIT].map(|side| {
                    balances.sample_account(accounts.rows[side], accounts.are_limited[side])
                }));
            }
        }
        samples
    }
}

fn append_records(
    records: &mut RecentRecords,
    batch: &TransferBatch,
    [op, timestamp_ns]: [u64; 2],
) {
    if batch.is_extended() {
        for index in batch.iter_new_indexes() {
            let (record, extras) = build_full_record(batch, index);
            records.append_record(&TransferRecord { op, timestamp_ns, ..record }, || extras);
        }
    } else {
        for index in batch.iter_new_indexes() {
            let record = TransferRecord { op, timestamp_ns, ..build_plain_record(batch, index) };
            records.append_record(&record, || build_invalid_extras(batch, index));
        }
    }
}

impl UnlimitedBalances {
    /// Adds the successful transfers of a batch without effects to the sums, and to the totals of unlimited accounts.
    ///
    /// Both conditions are unpredictable, so every posting is written and only some are kept.
    fn post_transfers(&mut self, totals: &TotalTable, batch: &TransferBatch) {
        let TransferBatch { items, accounts, results, digest_terms, .. } = batch;
        if self.postings.len() < 2 * items.len() {
            self.postings.resize(2 * items.len(), Posting::default());
        }
        let (postings, mut sums, mut posting_count) = (&mut self.postings[..], self.sums, 0);
        for (((item, accounts), &result), term) in
            items.iter().zip(accounts).zip(results).zip(digest_terms)
        {
            let is_ok = result == TransferResult::Ok;
            let ok_count = u64::from(is_ok);
            sums.total_amount += u128::from(ok_count * item.amount);
            sums.balance_digest = sums.balance_digest.wrapping_add(ok_count * term);
            sums.ok_transfer_count += ok_count;
            for side in [DEBIT, CREDIT] {
                postings[posting_count] = (locate_total(accounts.rows[side], side), item.amount);
                posting_count += usize::from(is_ok & !accounts.are_limited[side]);
            }
        }
        self.sums = sums;
        totals.add_postings(&postings[..posting_count]);
    }
}

/// Returns the record of the plain transfer at `index`, without its op and timestamp.
#[inline(always)]
fn build_plain_record(batch: &TransferBatch, index: usize) -> TransferRecord {
    let TransferItem { id, amount, code, flags, .. } = batch.items[index];
    TransferRecord {
        id,
        amount,
        rows: batch.accounts[index].rows,
        item_index: index as u16,
        code,
        result: batch.results[index] as u8,
        flags: flags & Transfer::LINKED,
        ..TransferRecord::default()
    }
}

#[inline(never)]
fn build_invalid_extras(batch: &TransferBatch, index: usize) -> RecordExtras {
    build_full_record(batch, index).1
}

/// Like [`build_plain_record`], for any transfer.
#[inline(always)]
pub(super) fn build_full_record(batch: &TransferBatch, index: usize) -> FullRecord {
    let TransferItem { amount, ledger, flags, .. } = batch.items[index];
    let mut record = build_plain_record(batch, index);
    let mut details = RecordDetails {
        optional_words: batch.get_optional_words(index),
        ..RecordDetails::default()
    };
    if let (Some(effect), TransferResult::Ok) = (batch.effects.get(index), batch.results[index]) {
        (record.rows, record.code) = (effect.accounts.rows, effect.code);
        record.amount = effect.amounts.get_effective_amount(flags);
        details.amount_difference = amount.wrapping_sub(record.amount);
        details.released_remainder = effect.amounts.released.saturating_sub(record.amount);
    }
    if !record.is_invalid() {
        record.flags = flags;
    }
    let words: [u64; 8] = zerocopy::transmute!(details);
    let has_details = words.into_iter().fold(0, |bits, word| bits | word) != 0;
    record.flags |= u16::from(has_details) * TransferRecord::HAS_DETAILS;
    let build_raw_fields =
        || RawFields { account_ids: batch.get_account_ids(index), ledger, flags };
    (record, RecordExtras { raw_fields: record.is_invalid().then(build_raw_fields), details })
}
