//! Releases expired holds at the ops of the library's timer.
//!
//! Each release is a void with an id of its own, so the journal, its index and every reader treat it like any
//! other transfer. No request can use an id of that form.

use vsrlog::ApplyContext;

use super::Ledger;
use super::audit_log::LEDGER_CALLER_NUMBER;
use super::history::{RecordDetails, RecordExtras, TransferRecord};
use super::journal::iter_sampled_offsets;
use super::tables::OpenHold;
use crate::records::{Transfer, compose_generated_id};
use crate::results::TransferResult;
use crate::wire::{LedgerTime, MAX_BATCH_SIZE};

impl Ledger {
    /// Returns the number of the next id that the ledger generates.
    pub(super) fn count_generated_ids(&self) -> u64 {
        self.tables.expired_hold_count + self.jobs.count_transfers()
    }

    /// Begins a timer's write of up to `count` transfers, and returns the time for their ids.
    ///
    /// While the window is empty it returns `None`, and the timer repeats. No request can use the funds either.
    pub(super) fn begin_generated_transfers(
        &mut self,
        context: &ApplyContext,
        count: usize,
    ) -> Option<u64> {
        self.begin_write(context);
        self.tables.select_hold_merges(context);
        let window_move = self.plan_window_move(context, count);
        self.history.move_window(&window_move);
        let LedgerTime { window_start_ms, window_end_ms, .. } = self.get_time();
        (window_start_ms <= window_end_ms)
            .then(|| window_move.now_ms.clamp(window_start_ms, window_end_ms))
    }

    /// Releases as many of the expired holds as a batch has transfers, ordered by deadline and then by id.
    pub(super) fn release_expired_holds(&mut self, context: &ApplyContext) {
        let holds = &self.tables.holds;
        let expired_holds = Vec::from_iter(holds.iter_expired_holds(context).take(MAX_BATCH_SIZE));
        if expired_holds.is_empty() {
            return;
        }
        let Some(id_time_ms) = self.begin_generated_transfers(context, expired_holds.len()) else {
            return;
        };
        self.audit_log.record_transfers(context, LEDGER_CALLER_NUMBER);
        let (first_number, timestamp_ns) = (self.count_generated_ids(), self.counters.timestamp_ns);
        for hold in &expired_holds {
            self.tables.holds.set_hold(OpenHold::create_tombstone(hold.id));
            for (side, row) in hold.rows.into_iter().enumerate() {
                let statuses =
                    self.balances.get_statuses_mut(self.balances.has_limited_status(row));
                statuses.add_pending(row, side, -i128::from(hold.remaining_amount), -1);
            }
        }
        self.tables.holds.update_deadlines();
        self.tables.expired_hold_count += expired_holds.len() as u64;
        self.size_estimate.add_extended_count(expired_holds.len());
        let records = (0..).zip(&expired_holds).map(|(item_index, hold)| TransferRecord {
            id: compose_generated_id(id_time_ms, first_number + u64::from(item_index)),
            op: context.op.0,
            timestamp_ns,
            amount: hold.remaining_amount,
            rows: hold.rows,
            item_index,
            code: hold.code,
            result: TransferResult::Ok as u8,
            flags: Transfer::VOID_PENDING | Transfer::EXPIRED | TransferRecord::HAS_DETAILS,
        });
        let build_extras = |record: &TransferRecord| {
            let pending_id = expired_holds[usize::from(record.item_index)].id;
            let transfer = Transfer { pending_id, ..Transfer::default() };
            RecordExtras { raw_fields: None, details: RecordDetails::new(&transfer) }
        };
        self.history.insert_records(records, &self.hasher, build_extras);
        let offsets = iter_sampled_offsets(context.op.0, expired_holds.len());
        let rows = offsets.flat_map(|offset| expired_holds[offset].rows);
        let is_limited = |row| self.accounts.get_fields().get_fields(row).has_limit();
        let samples = rows.map(|row| self.balances.sample_account(row, is_limited(row))).collect();
        self.balances
            .run_update(|state, totals| state.append_samples(totals, context.op.0, samples));
    }
}
