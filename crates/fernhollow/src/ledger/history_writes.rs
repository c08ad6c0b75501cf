//! What every write records of the log's time and format, and the rules of the writes that change history.

use std::sync::Arc;

use vsrlog::ApplyContext;

use super::history::WindowMove;
use super::journal::{FormatSwitch, TimeReset};
use super::{FIRST_FORMAT, Ledger};
use crate::results::Refusal;
use crate::wire::begin_reply;
use crate::wire::history::{HistoryWrite, Import};

impl Ledger {
    /// Returns why `edit` is refused.
    pub(super) fn check_edit(
        &self,
        context: &ApplyContext,
        edit: &HistoryWrite,
    ) -> Result<(), Refusal> {
        let is_in_range = match edit {
            HistoryWrite::Delete(cut) => cut.op <= context.op.0,
            HistoryWrite::Import(Import { ops, .. }) => {
                let switch_op =
                    self.edits.format_switch.map_or(self.counters.write_op, |it| it.write_op);
                ops.last_op <= switch_op && ops.first_op <= ops.last_op + 1
            }
        };
        if !context.has_operator_permission() {
            Err(Refusal::OperatorRequired)
        } else if !is_in_range {
            Err(Refusal::OpOutOfRange)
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
        self.counters.write_op = op;
    }

    /// Calls the import hook if the log may hold more of the first format than the latest checkpoint.
    pub(super) fn report_pending_import(&self) {
        if self.edits.imported_ops.end.max(1) <= self.journal.get_first_format_last_op() {
            self.import_hook.iter().for_each(|hook| hook());
        }
    }

    pub(super) fn edit_history(&mut self, context: &ApplyContext, write: &HistoryWrite) -> Vec<u8> {
        let edits = Arc::make_mut(&mut self.edits);
        match write {
            HistoryWrite::Delete(cut) => edits.delete_history(*cut, self.counters.timestamp_ns),
            HistoryWrite::Import(import) => {
                edits.import_transfers(self.counters.write_op, import.clone())
            }
        }
        // Deleted records stay while their ids are in the window, and on a full disk no transfer moves it.
        if matches!(write, HistoryWrite::Delete(cut) if cut.shortens_window != 0) {
            let window_move = self.plan_window_move(context, 0);
            self.history.move_window(&WindowMove { max_resident_count: 0, ..window_move });
        }
        begin_reply::<u8>(self.get_time(), 0)
    }
}
