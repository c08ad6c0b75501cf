//! The requests that change the history, and the state that they and resets of log time leave.
//!
//! This is replicated state that `apply` changes. It stays at its default while the log has the first format.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vsrlog::Bytes;

use crate::ledger::checkpoint::ChunkKind;
use crate::ledger::history::{IdWindow, MAX_LEAD_MS, WINDOW_MS};
use crate::wire::history::{HistoryCut, Import};

/// A write whose timestamp was below that of the write before.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::ledger) struct TimeReset {
    pub(in crate::ledger) op: u64,
    pub(in crate::ledger) timestamp_ns: u64,
    pub(in crate::ledger) previous_timestamp_ns: u64,
}

/// The state when the log left the first format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::ledger) struct FormatSwitch {
    pub(in crate::ledger) write_op: u64,
    /// Release 0.1.0 has forgotten the ids below this.
    pub(in crate::ledger) window_start_ms: u64,
}

/// An import that no finished checkpoint holds.
#[derive(Clone)]
pub(in crate::ledger) struct UnsavedImport {
    pub(in crate::ledger) write_op: u64,
    pub(in crate::ledger) key: u128,
    pub(in crate::ledger) body: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::ledger) struct HistoryEdits {
    pub(in crate::ledger) format_switch: Option<FormatSwitch>,
    pub(in crate::ledger) time_resets: Vec<TimeReset>,
    /// Readers treat earlier ops as deleted at once. Their space is freed once their ids leave the window.
    pub(in crate::ledger) first_retained_op: u64,
    /// No deleted transfer has a later timestamp, unless it was more than two days ahead at its deletion.
    pub(in crate::ledger) deleted_timestamp_ns: u64,
    /// No deleted transfer has a later timestamp.
    deleted_peak_ns: u64,
    /// The ops that the latest imports cover without a gap.
    pub(in crate::ledger) imported_ops: Range<u64>,
    #[serde(skip)]
    pub(in crate::ledger) unsaved_imports: Vec<UnsavedImport>,
}

impl HistoryEdits {
    /// Each deleted id has an earlier time.
    pub(in crate::ledger) fn get_deleted_id_end_ms(&self) -> u64 {
        self.convert_to_id_end_ms(self.deleted_peak_ns)
    }

    fn convert_to_id_end_ms(&self, deleted_timestamp_ns: u64) -> u64 {
        match self.first_retained_op {
            0 => 0,
            _ => deleted_timestamp_ns / 1_000_000 + MAX_LEAD_MS + 1,
        }
    }

    /// Returns whether some deleted ids are above the floor of the window.
    pub(in crate::ledger) fn has_deleted_future_ids(&self) -> bool {
        self.deleted_peak_ns > self.deleted_timestamp_ns
    }

    /// Returns the id time below which records may be missing, and to which the window must not return.
    pub(in crate::ledger) fn get_window_floor_ms(&self, window: &IdWindow) -> u64 {
        let forgotten_end_ms =
            self.format_switch.map_or(window.get_expired_end_ms(), |it| it.window_start_ms);
        forgotten_end_ms.max(self.convert_to_id_end_ms(self.deleted_timestamp_ns))
    }

    pub(in crate::ledger) fn delete_history(&mut self, cut: HistoryCut, now_ns: u64) {
        if cut.op <= self.first_retained_op.max(1) {
            return;
        }
        // Records that are more than two days ahead are not freed before their time.
        let max_timestamp_ns = now_ns.saturating_add((2 * WINDOW_MS + MAX_LEAD_MS) * 1_000_000);
        let earlier_peaks = (self.time_resets.iter().filter(|reset| reset.op <= cut.op))
            .map(|reset| reset.previous_timestamp_ns)
            .filter(|&timestamp_ns| timestamp_ns <= max_timestamp_ns);
        let timestamp_ns = earlier_peaks.fold(cut.timestamp_ns.min(max_timestamp_ns), u64::max);
        self.first_retained_op = cut.op;
        self.deleted_timestamp_ns = self.deleted_timestamp_ns.max(timestamp_ns);
        let peaks = self.time_resets.iter().map(|reset| match reset.op <= cut.op {
            true => reset.previous_timestamp_ns,
            false => reset.previous_timestamp_ns.min(cut.timestamp_ns),
        });
        self.deleted_peak_ns = peaks.fold(self.deleted_peak_ns.max(timestamp_ns), u64::max);
    }

    /// Keeps what the import at `write_op` has of the ops that no earlier one has covered.
    pub(in crate::ledger) fn import_transfers(&mut self, write_op: u64, import: Import) {
        let Import { mut ops, mut transfers } = import;
        if ops.first_op > self.imported_ops.end {
            self.imported_ops = ops.first_op..ops.first_op;
        }
        ops.first_op = self.imported_ops.end;
        self.imported_ops.end = self.imported_ops.end.max(ops.last_op + 1);
        transfers.retain(|transfer| transfer.op.0 >= ops.first_op);
        if let Some(last) = transfers.last() {
            let key = ChunkKind::Imports.compose_op_key(last.op.0, last.timestamp_ns);
            let body = Import { ops, transfers }.encode_item().into();
            self.unsaved_imports.push(UnsavedImport { write_op, key, body });
        }
    }
}
