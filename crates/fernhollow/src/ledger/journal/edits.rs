//! The requests that change the history, and the state that they and resets of log time leave.
//!
//! This is replicated state that `apply` changes. It stays at its default while the log has the first format.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vsrlog::Bytes;

use super::account_index::{BackfillProgress, UnsavedPart};
use super::deletion_results::DeletionResults;
use crate::decisions::ExportedTransfer;
use crate::formats::SECOND_VERSION;
use crate::ledger::checkpoint::ChunkKind;
use crate::ledger::history::{IdWindow, MAX_LEAD_MS, WINDOW_MS};
use crate::wire::MAX_BATCH_SIZE;
use crate::wire::history::{DeletionRequest, ExportRange, HistoryCut, Import, LastDeletedTransfer};

/// A write whose timestamp was below that of the write before.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct TimeReset {
    pub(in crate::ledger) op: u64,
    pub(in crate::ledger) timestamp_ns: u64,
    pub(in crate::ledger) previous_timestamp_ns: u64,
}

/// Consecutive ops within which log time does not go back.
pub(super) struct MonotonicRun {
    pub(super) ops: Range<u64>,
    /// Contains the timestamp of each of their writes.
    pub(super) timestamps_ns: Range<u64>,
}

/// Exclusive upper bounds of the timestamps of deleted transfers.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct DeletedTimes {
    /// The bound of all of them.
    pub(in crate::ledger) end_ns: u64,
    /// The first op that the latest deletion with a plan kept.
    pub(super) planned_op: u64,
    /// The bound of those before `planned_op`, which is derived from their records.
    pub(super) planned_end_ns: u64,
    /// The records from this op on are deleted, but stay on disk until their bound is derived.
    awaiting_op: Option<u64>,
    /// The bound of those that follow the last deleted reset of log time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) last_run_end_ns: Option<u64>,
}

/// Returns a time after that of each id that was decided before `end_timestamp_ns`.
pub(in crate::ledger) fn convert_to_id_end_ms(end_timestamp_ns: u64) -> u64 {
    end_timestamp_ns.checked_sub(1).map_or(0, |last_ns| last_ns / 1_000_000 + MAX_LEAD_MS + 1)
}

/// The state when the log left the first format.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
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
    /// The latest timestamp that a [`HistoryCut`] implies, up to two days after its entry.
    deleted_timestamp_ns: u64,
    /// The same without that limit.
    deleted_peak_ns: u64,
    /// Replaces those two from the first `DeletionRequest` on. Until then, checkpoints keep their bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    deleted_times: Option<DeletedTimes>,
    #[serde(default, skip_serializing_if = "DeletionResults::is_empty")]
    pub(in crate::ledger) deletion_results: DeletionResults,
    /// That of the latest deletion which has stored one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(in crate::ledger) last_deleted_transfer: Option<LastDeletedTransfer>,
    /// The ops that the latest imports cover without a gap.
    pub(in crate::ledger) imported_ops: Range<u64>,
    /// The earlier values of `imported_ops` that a declared gap has ended, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(in crate::ledger) earlier_imported_ops: Vec<Range<u64>>,
    /// An encoded [`Import`] with the first transfers of the op after `imported_ops`, or nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    partial_import: Vec<u8>,
    #[serde(skip)]
    pub(in crate::ledger) unsaved_imports: Vec<UnsavedImport>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) backfill_progress: Option<BackfillProgress>,
    #[serde(skip)]
    pub(in crate::ledger) unsaved_index_parts: Vec<UnsavedPart>,
}

/// The checkpoint stores `unsaved_imports` and `unsaved_index_parts` as history chunks.
impl PartialEq for HistoryEdits {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            format_switch,
            time_resets,
            first_retained_op,
            deleted_timestamp_ns,
            deleted_peak_ns,
            deleted_times,
            deletion_results,
            last_deleted_transfer,
            imported_ops,
            earlier_imported_ops,
            partial_import,
            unsaved_imports: _,
            backfill_progress,
            unsaved_index_parts: _,
        } = self;
        *format_switch == other.format_switch
            && *time_resets == other.time_resets
            && *first_retained_op == other.first_retained_op
            && *deleted_timestamp_ns == other.deleted_timestamp_ns
            && *deleted_peak_ns == other.deleted_peak_ns
            && *deleted_times == other.deleted_times
            && *deletion_results == other.deletion_results
            && *last_deleted_transfer == other.last_deleted_transfer
            && *imported_ops == other.imported_ops
            && *earlier_imported_ops == other.earlier_imported_ops
            && *partial_import == other.partial_import
            && *backfill_progress == other.backfill_progress
    }
}

impl HistoryEdits {
    /// Returns the parts of `ops` between resets of log time. The latest write has `last_timestamp_ns`.
    pub(super) fn list_runs(&self, ops: Range<u64>, last_timestamp_ns: u64) -> Vec<MonotonicRun> {
        let end =
            TimeReset { op: u64::MAX, timestamp_ns: 0, previous_timestamp_ns: last_timestamp_ns };
        let resets = self.time_resets.iter().copied();
        (std::iter::once(TimeReset::default()).chain(resets.clone()).zip(resets.chain([end])))
            .map(|(start, end)| MonotonicRun {
                ops: start.op.max(ops.start)..end.op.min(ops.end),
                timestamps_ns: start.timestamp_ns..end.previous_timestamp_ns.saturating_add(1),
            })
            .filter(|run| !run.ops.is_empty())
            .collect()
    }

    /// Returns whether the log has had no `DeletionRequest`.
    pub(in crate::ledger) fn has_legacy_rules(&self) -> bool {
        self.deleted_times.is_none()
    }

    pub(in crate::ledger) fn get_deleted_times(&self) -> DeletedTimes {
        if !self.has_legacy_rules() || self.first_retained_op == 0 {
            return self.deleted_times.unwrap_or_default();
        }
        // A cut's timestamp can be from after a later reset, and then does not bound the ops before that.
        let index = self.time_resets.partition_point(|reset| reset.op <= self.first_retained_op);
        let (later_resets, mut peak_ns) = (&self.time_resets[index..], self.deleted_peak_ns);
        if later_resets.iter().any(|reset| reset.timestamp_ns <= peak_ns) {
            peak_ns = peak_ns.max(later_resets[0].previous_timestamp_ns);
        }
        DeletedTimes { end_ns: peak_ns.saturating_add(1), ..DeletedTimes::default() }
    }

    /// Returns the last transfer before `first_retained_op`, if that is stored.
    pub(super) fn find_last_deleted_transfer(&self) -> Option<LastDeletedTransfer> {
        self.last_deleted_transfer.filter(|transfer| transfer.end_op == self.first_retained_op)
    }

    /// Returns whether the first kept record can give a lower bound than [`DeletedTimes::end_ns`].
    pub(in crate::ledger) fn has_unplanned_deletion(&self) -> bool {
        self.get_deleted_times().planned_op < self.first_retained_op
    }

    /// Each deleted id has an earlier time.
    pub(in crate::ledger) fn get_deleted_id_end_ms(&self) -> u64 {
        convert_to_id_end_ms(self.get_deleted_times().end_ns)
    }

    /// Returns whether a [`HistoryCut`] has deleted ids above the floor of the window.
    pub(in crate::ledger) fn has_deleted_future_ids(&self) -> bool {
        self.has_legacy_rules() && self.deleted_peak_ns > self.deleted_timestamp_ns
    }

    /// Returns a time above each id that left the window while the log had the first format.
    pub(in crate::ledger) fn get_forgotten_end_ms(&self, window: &IdWindow) -> u64 {
        self.format_switch.map_or(window.get_expired_end_ms(), |switch| switch.window_start_ms)
    }

    /// Returns the id time below which records may be missing, and to which the window must not return.
    pub(in crate::ledger) fn get_window_floor_ms(&self, window: &IdWindow) -> u64 {
        let deleted_end_ms = match self.has_legacy_rules() && self.first_retained_op > 0 {
            true => convert_to_id_end_ms(self.deleted_timestamp_ns.saturating_add(1)),
            false => 0,
        };
        self.get_forgotten_end_ms(window).max(deleted_end_ms)
    }

    /// Returns the op before which a checkpoint may free records.
    pub(super) fn get_first_stored_op(&self) -> u64 {
        self.deleted_times.and_then(|times| times.awaiting_op).unwrap_or(self.first_retained_op)
    }

    pub(in crate::ledger) fn delete_history(
        &mut self,
        request: DeletionRequest,
        now_ns: u64,
        version: u32,
    ) {
        let DeletionRequest { op, end_timestamp_ns, awaits_plan, .. } = request;
        let mut times = self.get_deleted_times();
        if op >= self.first_retained_op.max(2) {
            let runs = self.list_runs(self.first_retained_op..op, now_ns);
            let ends_ns = runs.iter().map(|run| run.timestamps_ns.end);
            times.end_ns = ends_ns.fold(times.end_ns, u64::max).min(end_timestamp_ns);
            if end_timestamp_ns != u64::MAX {
                (times.planned_op, times.planned_end_ns) = (op, times.end_ns);
            }
            if version >= SECOND_VERSION && op > self.first_retained_op {
                times.last_run_end_ns = self.find_last_run_end_ns(request, now_ns);
            }
            times.awaiting_op = (awaits_plan != 0).then(|| self.get_first_stored_op());
            self.first_retained_op = op;
        }
        self.deleted_times = Some(times);
    }

    /// Returns [`DeletedTimes::last_run_end_ns`] after `request`, which deletes further ops.
    fn find_last_run_end_ns(&self, request: DeletionRequest, now_ns: u64) -> Option<u64> {
        self.time_resets.first().filter(|reset| reset.op < request.op)?;
        let end_ns = self.list_runs(request.op - 1..request.op, now_ns).pop()?.timestamps_ns.end;
        // The plan of a deletion by time ends after a retained transfer, and each such transfer is earlier.
        let has_time_plan =
            request.requested_timestamp_ns != 0 && request.end_timestamp_ns != u64::MAX;
        Some(if has_time_plan { end_ns.min(request.requested_timestamp_ns) } else { end_ns })
    }

    /// Replays a deletion of commit `a31b98e`. Later results depend on it, so it must not change.
    pub(in crate::ledger) fn apply_legacy_cut(&mut self, cut: HistoryCut, now_ns: u64) {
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
            // Commit `a31b98e` declared no gap, so the checkpoints of its entries keep their bytes.
            if ops.last_op == 0 && !self.imported_ops.is_empty() {
                self.earlier_imported_ops.push(self.imported_ops.clone());
            }
            self.imported_ops = ops.first_op..ops.first_op;
        }
        ops.first_op = self.imported_ops.end;
        self.imported_ops.end = self.imported_ops.end.max(ops.last_op + 1);
        transfers.retain(|transfer| transfer.op.0 >= ops.first_op);
        if let Some(Import { ops: partial_ops, transfers: mut merged }) =
            Import::decode_item(&std::mem::take(&mut self.partial_import))
            && partial_ops.first_op == ops.first_op
        {
            let last_position = merged.last().map(|transfer| transfer.get_position());
            let count = transfers.partition_point(|transfer| transfer.op.0 == ops.first_op);
            merged.extend(
                transfers
                    .drain(..count)
                    .filter(|transfer| Some(transfer.get_position()) > last_position),
            );
            merged.truncate(MAX_BATCH_SIZE);
            self.store_import(write_op, partial_ops, merged);
            ops.first_op += 1;
        }
        self.store_import(write_op, ops, transfers);
    }

    /// Makes those of `transfers` readable whose ops are in `imported_ops`, and keeps the others in `partial_import`.
    fn store_import(
        &mut self,
        write_op: u64,
        ops: ExportRange,
        mut transfers: Vec<ExportedTransfer>,
    ) {
        let next_op = self.imported_ops.end;
        let partial =
            transfers.split_off(transfers.partition_point(|transfer| transfer.op.0 < next_op));
        if !partial.is_empty() {
            let ops = ExportRange { first_op: next_op, last_op: next_op };
            self.partial_import = Import { ops, transfers: partial }.encode_item();
        }
        if let Some(last) = transfers.last() {
            let key = ChunkKind::Imports.compose_op_key(last.op.0, last.timestamp_ns);
            let body = Import { ops, transfers }.encode_item().into();
            self.unsaved_imports.push(UnsavedImport { write_op, key, body });
        }
    }
}
