//! Releases expired holds at the ops of the library's timer.
//!
//! Each release is a void with an id of its own, so the journal, its index and every reader treat it like any
//! other transfer. No request can use an id of that form.

use vsrlog::ApplyContext;

use super::Ledger;
use super::history::{RecordDetails, RecordExtras, TransferRecord};
use super::tables::OpenHold;
use crate::records::{Transfer, compose_expiry_id};
use crate::results::TransferResult;
use crate::wire::MAX_BATCH_SIZE;

impl Ledger {
    /// Releases as many of the expired holds as a batch has transfers, ordered by deadline and then by id.
    pub(super) fn release_expired_holds(&mut self, context: &ApplyContext) {
        let holds = &self.tables.holds;
        let expired_holds: Vec<_> = (holds.iter_deadlines().take(MAX_BATCH_SIZE))
            .take_while(|&(deadline, _)| context.has_reached(deadline))
            .map(|(_, id)| holds.find_hold(id).expect("each deadline has a hold"))
            .collect();
        if expired_holds.is_empty() {
            return;
        }
        self.begin_write(context);
        self.tables.select_hold_merges(context);
        let window_move = self.plan_window_move(context, expired_holds.len());
        self.history.move_window(&window_move);
        let time = self.get_time();
        // While the window is empty, no transfer can use the funds either. The timer repeats.
        if time.window_start_ms > time.window_end_ms {
            return;
        }
        let id_time_ms = window_move.now_ms.clamp(time.window_start_ms, time.window_end_ms);
        for hold in &expired_holds {
            self.tables.holds.set_hold(OpenHold::create_tombstone(hold.id));
            for (side, row) in hold.rows.into_iter().enumerate() {
                self.tables.statuses.add_pending(row, side, -i128::from(hold.remaining_amount), -1);
            }
        }
        self.tables.holds.update_deadlines();
        let first_number = self.tables.expired_hold_count;
        self.tables.expired_hold_count += expired_holds.len() as u64;
        self.size_estimate.add_extended_count(expired_holds.len());
        let records = (0..).zip(&expired_holds).map(|(item_index, hold)| TransferRecord {
            id: compose_expiry_id(id_time_ms, first_number + u64::from(item_index)),
            op: context.op.0,
            timestamp_ns: time.timestamp_ns,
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
        let records = records.map(|record| (record, self.hasher.hash_id(record.id)));
        self.history.insert_records(records, build_extras);
    }
}
