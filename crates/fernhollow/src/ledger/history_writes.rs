//! What every write records of the log's time and format, and the rules of the writes that change history.

use std::sync::Arc;

use vsrlog::{ApplyContext, OpNumber};
use zerocopy::IntoBytes;

use super::history::WindowMove;
use super::journal::{FormatSwitch, TimeReset};
use super::{FIFTH_FORMAT, FIRST_FORMAT, FOURTH_FORMAT, Ledger};
use crate::audit::AuditAction;
use crate::results::Refusal;
use crate::wire::begin_reply;
use crate::wire::history::{DeletedRange, DeletionRequest, HistoryCut, HistoryWrite, Import};

impl Ledger {
    /// Returns why `edit` is refused.
    pub(super) fn check_edit(
        &self,
        context: &ApplyContext,
        edit: &HistoryWrite,
    ) -> Result<(), Refusal> {
        let is_in_range = match edit {
            HistoryWrite::Delete(DeletionRequest { op, .. }) => {
                let op = context.resolve_op(OpNumber(*op));
                op <= context.op && context.find_lost_history(op).is_none()
            }
            HistoryWrite::LegacyDelete(cut) => {
                context.resolve_op_if_enabled(OpNumber(cut.op)) <= context.op
            }
            HistoryWrite::StoreResults(_) | HistoryWrite::StoreLastDeleted(_) => true,
            HistoryWrite::Import(Import { ops, .. }) => {
                let switch_op = self
                    .edits
                    .format_switch
                    .map_or(self.counters.write_op, |switch| switch.write_op);
                // A `last_op` of 0 declares a gap before `first_op`.
                let max_op = if ops.last_op == 0 { switch_op } else { ops.last_op };
                ops.last_op <= switch_op && ops.first_op <= max_op + 1
            }
        };
        if !context.has_operator_permission() {
            Err(Refusal::OperatorRequired)
        } else if !is_in_range {
            Err(Refusal::OpOutOfRange)
        } else if let HistoryWrite::Delete(request) = edit
            && request.requested_timestamp_ns > context.timestamp.0.saturating_add(1)
        {
            Err(Refusal::FutureTime)
        } else {
            Ok(())
        }
    }

    #[inline]
    pub(super) fn begin_write(&mut self, context: &ApplyContext) {
        if context.format != FIRST_FORMAT && self.edits.format_switch.is_none() {
            let window_start_ms = self.history.get_window().get_expired_end_ms();
            let switch = FormatSwitch { write_op: self.counters.write_op, window_start_ms };
            Arc::make_mut(&mut self.edits).format_switch = Some(switch);
            self.history.start_closed_ids();
        }
        let (op, timestamp_ns) = (context.op.0, self.get_timestamp_ns(context));
        let previous_timestamp_ns =
            std::mem::replace(&mut self.counters.timestamp_ns, timestamp_ns);
        if timestamp_ns < previous_timestamp_ns {
            let reset = TimeReset { op, timestamp_ns, previous_timestamp_ns };
            Arc::make_mut(&mut self.edits).time_resets.push(reset);
        }
        let previous_op = std::mem::replace(&mut self.counters.write_op, op);
        if context.format >= super::SEVENTH_FORMAT {
            self.write_running_ns = context.running_time.as_nanos() as u64;
        }
        if context.format >= FIFTH_FORMAT {
            self.write_times.append_write([previous_op, previous_timestamp_ns], [op, timestamp_ns]);
        }
    }

    /// Calls the import hook if the log may hold more of the first format than the latest checkpoint, and the index
    /// hook if that checkpoint has unindexed transfers.
    pub(super) fn report_pending_migrations(&self) {
        if self.edits.imported_ops.end.max(1) <= self.journal.get_first_format_last_op() {
            self.import_hook.iter().for_each(|hook| hook());
        }
        let status = self.get_index_status();
        if status.first_indexed_op > status.first_available_op {
            let spare_bytes = self.history.get_cache_limits().index_bytes;
            self.index_hook.iter().for_each(|hook| hook(spare_bytes));
        }
    }

    fn delete_history(&mut self, context: &ApplyContext, mut request: DeletionRequest) {
        request.op = context.resolve_op(OpNumber(request.op)).0;
        // Both ends of the ops that a restore skips name one position. The lower keeps the restored op readable.
        if request.op > self.edits.first_retained_op
            && let Some(gap) = context.find_lost_history(OpNumber(request.op - 1))
        {
            request.op = gap.restored_op.0 + 1;
        }
        let previous_floor_ms = self.edits.get_window_floor_ms(self.history.get_window());
        let edits = Arc::make_mut(&mut self.edits);
        let previous_end_ms = edits.get_deleted_id_end_ms();
        if context.format >= FIFTH_FORMAT {
            edits.deletion_results.track_request(&request, edits.first_retained_op.max(1));
        }
        edits.delete_history(request, self.counters.timestamp_ns, context.version);
        self.history.update_deleted_ids(previous_end_ms, edits.get_deleted_id_end_ms());
        // The first such deletion removes the floor of the legacy rules, which can be in the future.
        let window_move = self.plan_window_move(context, 0);
        if previous_floor_ms > window_move.floor_ms.max(window_move.now_ms) {
            self.history.rewind_window(&window_move);
        }
    }

    pub(super) fn edit_history(&mut self, context: &ApplyContext, write: &HistoryWrite) -> Vec<u8> {
        let first_op = self.edits.first_retained_op.max(1);
        let shortens_window = match write {
            HistoryWrite::Delete(request) => {
                self.delete_history(context, *request);
                request.shortens_window != 0
            }
            HistoryWrite::LegacyDelete(cut) => {
                if self.edits.has_legacy_rules() {
                    let op = context.resolve_op_if_enabled(OpNumber(cut.op)).0;
                    Arc::make_mut(&mut self.edits)
                        .apply_legacy_cut(HistoryCut { op, ..*cut }, self.counters.timestamp_ns);
                } else {
                    self.delete_history(context, DeletionRequest::without_plan(cut.op));
                }
                cut.shortens_window != 0
            }
            HistoryWrite::StoreResults(results) => {
                Arc::make_mut(&mut self.edits).deletion_results.store_results(results);
                false
            }
            HistoryWrite::StoreLastDeleted(transfer) => {
                if transfer.end_op == self.edits.first_retained_op {
                    Arc::make_mut(&mut self.edits).last_deleted_transfer = Some(*transfer);
                }
                false
            }
            HistoryWrite::Import(import) => {
                Arc::make_mut(&mut self.edits)
                    .import_transfers(self.counters.write_op, import.clone());
                false
            }
        };
        if let before_op = self.edits.first_retained_op
            && before_op > first_op
        {
            self.audit_log.record_event(context, AuditAction::DeleteHistory { before_op });
        }
        // Deleted records stay while their ids are in the window, and on a full disk no transfer moves it.
        if shortens_window {
            let window_move = self.plan_window_move(context, 0);
            if context.format >= FOURTH_FORMAT {
                self.history.shorten_window(&window_move);
            } else {
                self.history.move_window(&WindowMove { max_resident_count: 0, ..window_move });
            }
        }
        if let HistoryWrite::Delete(_) = write {
            let ops = DeletedRange { first_op, end_op: self.edits.first_retained_op.max(1) };
            return [&begin_reply::<u8>(self.get_time(), 1), ops.as_bytes()].concat();
        }
        begin_reply::<u8>(self.get_time(), 0)
    }
}
