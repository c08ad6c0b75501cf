//! Relates ops to timestamps: the search by time, and the bounds of a deletion.
//!
//! Timestamps ascend only within a [`MonotonicRun`], so each run is searched separately, in log order.

use std::ops::Range;

use vsrlog::CheckpointError;

use super::edits::MonotonicRun;
use super::transfer_chunks::visit_records;
use super::{JournalView, StoredChunk, WriteTime, WriteTimes};
use crate::ledger::checkpoint::{ChunkKind, split_op_key};
use crate::ledger::history::{RecordRange, TransferRecord};
use crate::wire::history::{DeletionBound, DeletionPlan, DeletionResult, LastDeletedTransfer};

const SEARCH_READ_SIZE: usize = 8 * super::PAGE_SIZE;

/// Searches the retained transfers.
pub(in crate::ledger) struct TimeSearch<'a> {
    pub(in crate::ledger) view: &'a JournalView,
    /// All records after the checkpoint of `view`.
    pub(in crate::ledger) unsaved_records: &'a [RecordRange],
}

impl TimeSearch<'_> {
    /// Returns an op before which every transfer is earlier than `timestamp_ns`, or else a deleted op.
    pub(in crate::ledger) fn find_op_at_time(
        &self,
        timestamp_ns: u64,
    ) -> Result<u64, CheckpointError> {
        let edits = &self.view.edits;
        if timestamp_ns < edits.get_deleted_times().end_ns
            && timestamp_ns < self.find_deleted_end_ns()?
        {
            // A later op can be one that a restore has skipped.
            return Ok(1);
        }
        self.find_retained_op(timestamp_ns)
    }

    /// Like [`TimeSearch::find_op_at_time`], but skips all ops before a reset of log time to `timestamp_ns` or less. Those
    /// executed before `timestamp_ns`, whatever their timestamps are. It is `None` if it depends on a lost timestamp.
    ///
    /// `last_deleted_write` is the last write before the first retained op, if the unsaved write times have it.
    pub(in crate::ledger) fn find_time_boundary(
        &self,
        timestamp_ns: u64,
        last_deleted_write: Option<WriteTime>,
    ) -> Result<Option<u64>, CheckpointError> {
        if let Some(op) = self.find_boundary_after_reset(timestamp_ns, last_deleted_write)? {
            return Ok(Some(op));
        }
        let op = self.find_op_at_time(timestamp_ns)?;
        let is_known =
            op < self.view.edits.first_retained_op || self.view.has_next_timestamp(op)?;
        Ok(is_known.then_some(op))
    }

    /// Returns `None` if log time was not reset to `timestamp_ns` or less, or if the boundary may be deleted.
    fn find_boundary_after_reset(
        &self,
        timestamp_ns: u64,
        last_deleted_write: Option<WriteTime>,
    ) -> Result<Option<u64>, CheckpointError> {
        let edits = &self.view.edits;
        let Some(reset) =
            edits.time_resets.iter().rfind(|record| record.timestamp_ns <= timestamp_ns)
        else {
            return Ok(None);
        };
        let next_reset = edits.time_resets.iter().find(|record| record.op > reset.op);
        let end_op = next_reset.map_or(self.view.time.write_op + 1, |reset| reset.op);
        let ops = reset.op.max(edits.first_retained_op)..end_op;
        let follows_deleted_transfers = ops.start <= end_op
            && match edits.find_last_deleted_transfer() {
                Some(last) => last.op < reset.op || last.timestamp_ns < timestamp_ns,
                None => (edits.get_deleted_times().last_run_end_ns)
                    .is_some_and(|end_ns| end_ns <= timestamp_ns),
            };
        if ops.start > reset.op
            && !follows_deleted_transfers
            && self
                .find_first_record(ops.clone(), 0)?
                .is_none_or(|record| record.timestamp_ns >= timestamp_ns)
        {
            // In the first case, `find_op_at_time` finds a retained op. In the second, the whole stretch is deleted.
            if timestamp_ns >= edits.get_deleted_times().end_ns || ops.start > end_op {
                return Ok(None);
            }
            let last_write = match last_deleted_write {
                None => self.find_write_time(ops.start - 1)?,
                write => write,
            };
            if last_write.is_none_or(|[op, time_ns]| op < reset.op || time_ns >= timestamp_ns) {
                return Ok(None);
            }
        }
        Ok(Some(self.find_first_record(ops, timestamp_ns)?.map_or(end_op, |record| record.op)))
    }

    pub(in crate::ledger) fn plan_deletion(
        &self,
        bound: DeletionBound,
    ) -> Result<DeletionPlan, CheckpointError> {
        let first_retained_op = self.view.edits.first_retained_op.max(1);
        let mut op = first_retained_op.max(match bound {
            DeletionBound::Op(op) => op.0,
            DeletionBound::Time { timestamp_ns } => self.find_retained_op(timestamp_ns)?,
        });
        let first_stored_op = self.view.edits.get_first_stored_op();
        let (mut end_op, mut end_ns, mut earlier_op) = (first_retained_op, 0, 0);
        for run in self.list_runs(first_stored_op.max(1)..op) {
            if let Some((run_end_op, run_end_ns)) = self.find_transfer_end(run.ops)? {
                (end_op, end_ns) = (end_op.max(run_end_op), end_ns.max(run_end_ns));
            }
        }
        let mut has_transfers = end_ns > 0;
        if let DeletionBound::Time { timestamp_ns } = bound {
            // The records before `first_retained_op` belong to an unfinished deletion by op.
            has_transfers = end_op > first_retained_op;
            earlier_op = self.find_earlier_op(op, timestamp_ns)?.unwrap_or(0);
            // The ops between two transfers are kept if they can be after `timestamp_ns`.
            let first_kept = self.find_first_record(op..op + 1, 0)?;
            if !has_transfers || first_kept.is_none_or(|record| record.timestamp_ns > timestamp_ns)
            {
                op = end_op;
            }
        }
        Ok(DeletionPlan {
            op,
            end_timestamp_ns: end_ns.max(self.estimate_end_ns(first_stored_op)?),
            has_transfers: has_transfers.into(),
            earlier_op,
        })
    }

    /// Returns `None` if the last deleted transfer is freed without a record of it, or is one of release 0.1.0.
    pub(in crate::ledger) fn find_last_deleted_transfer(
        &self,
    ) -> Result<Option<LastDeletedTransfer>, CheckpointError> {
        let edits = &self.view.edits;
        let (first_op, end_op) = (edits.get_first_stored_op().max(1), edits.first_retained_op);
        for run in self.list_runs(first_op..end_op).into_iter().rev() {
            if let Some((transfer_end_op, _)) = self.find_transfer_end(run.ops)? {
                let record = self.find_last_record(transfer_end_op - 1)?;
                return Ok(record.map(|record| LastDeletedTransfer {
                    end_op,
                    op: record.op,
                    end_index: u64::from(record.item_index) + 1,
                    timestamp_ns: record.timestamp_ns,
                }));
            }
        }
        let earlier = match first_op {
            1 => Some(LastDeletedTransfer::default()),
            _ => edits.last_deleted_transfer.filter(|transfer| transfer.end_op >= first_op),
        };
        Ok(earlier.map(|transfer| LastDeletedTransfer { end_op, ..transfer }))
    }

    /// Returns the last record of `op`. No op spans two chunks.
    fn find_last_record(&self, op: u64) -> Result<Option<TransferRecord>, CheckpointError> {
        let records = match self.bisect_chunks(&(op..op + 1), |last_op, _| last_op >= op)? {
            [_, Some(chunk)] => self.read_records(chunk, 0..chunk.get_size())?,
            [_, None] => (self.unsaved_records.iter())
                .rfind(|range| range.page.get_record(range.indexes.start).op <= op)
                .map_or(Vec::new(), |range| range.iter_records().collect()),
        };
        Ok(records.into_iter().rfind(|record| record.op == op))
    }

    /// Returns whether `ops` have a transfer, or `None` if only the records that a checkpoint has freed could tell.
    pub(in crate::ledger) fn has_transfers(
        &self,
        ops: Range<u64>,
    ) -> Result<Option<bool>, CheckpointError> {
        if let Some(has_transfers) = self.view.edits.deletion_results.find_result(&ops) {
            return Ok(Some(has_transfers));
        }
        if self.view.journal.sampled_ops.overlaps_ops(&ops) {
            return Ok(Some(true));
        }
        let is_stored = ops.is_empty() || ops.start >= self.view.source.history.get_lowest_stamp();
        for run in self.list_runs(ops) {
            if self.find_transfer_end(run.ops)?.is_some() {
                return Ok(Some(true));
            }
        }
        Ok(is_stored.then_some(false))
    }

    /// Returns the results of the deletions up to `end_op` that await a plan and have no stored result.
    pub(in crate::ledger) fn list_pending_results(
        &self,
        end_op: u64,
    ) -> Result<Vec<DeletionResult>, CheckpointError> {
        let mut results = Vec::new();
        for ops in self.view.edits.deletion_results.iter_pending_ops(end_op) {
            if let Some(has_transfers) = self.has_transfers(ops.clone())?.map(u64::from) {
                results.push(DeletionResult {
                    first_op: ops.start,
                    end_op: ops.end,
                    has_transfers,
                });
            }
        }
        Ok(results)
    }

    /// Returns the latest write up to `op`, given that the unsaved write times begin after `op`. Before the fifth
    /// format, only an op with a record or an imported transfer has a stored time.
    pub(in crate::ledger) fn find_write_time(
        &self,
        op: u64,
    ) -> Result<Option<WriteTime>, CheckpointError> {
        let JournalView { journal, source, .. } = self.view;
        if let Some(write) = journal.write_times.find_write(op) {
            return Ok(Some(write));
        }
        if let Some(write) = WriteTimes::read_chunk(source, op)?.find_write(op) {
            return Ok(Some(write));
        }
        if let Some(timestamp_ns) = self.view.find_imported_timestamp_ns(op)? {
            return Ok(Some([op, timestamp_ns]));
        }
        let record = self.find_first_record(op..op.saturating_add(1), 0)?;
        Ok(record.map(|record| [record.op, record.timestamp_ns]))
    }

    /// Returns a time after the timestamp of each deleted transfer. It reads a record only if the latest
    /// deletion had no [`DeletionPlan`].
    pub(in crate::ledger) fn find_deleted_end_ns(&self) -> Result<u64, CheckpointError> {
        self.estimate_end_ns(self.view.edits.first_retained_op)
    }

    /// Returns a time after each transfer before `op`. Those are deleted, and it reads only resident ones.
    fn estimate_end_ns(&self, op: u64) -> Result<u64, CheckpointError> {
        let deleted = self.view.edits.get_deleted_times();
        let mut end_ns = deleted.planned_end_ns;
        for MonotonicRun { ops, timestamps_ns } in self.list_runs(deleted.planned_op..u64::MAX) {
            if ops.start >= op {
                break;
            }
            let run_end_ns = if op - 1 <= self.get_first_format_last_op() {
                self.view.find_first_format_end_ns(ops.start..op)?
            } else if let Some(end_ns) = self.find_resident_end_ns(ops.start..op.min(ops.end))? {
                end_ns
            } else {
                let first_kept = self.find_first_record(op..ops.end, 0)?;
                first_kept.map_or(timestamps_ns.end, |record| record.timestamp_ns.saturating_add(1))
            };
            end_ns = end_ns.max(run_end_ns);
        }
        Ok(end_ns.min(deleted.end_ns))
    }

    /// Returns the time just after the last transfer of `ops`, which are in one stretch, if that is resident.
    fn find_resident_end_ns(&self, ops: Range<u64>) -> Result<Option<u64>, CheckpointError> {
        let first_resident_op = self.view.journal.residency.get_first_resident_op();
        let first_op = ops.start.max(first_resident_op).max(self.get_first_format_last_op() + 1);
        Ok(self.find_transfer_end(first_op..ops.end)?.map(|(_, end_ns)| end_ns))
    }

    fn get_first_format_last_op(&self) -> u64 {
        self.view.journal.get_first_format_last_op()
    }

    fn list_runs(&self, ops: Range<u64>) -> Vec<MonotonicRun> {
        self.view.edits.list_runs(ops, self.view.time.timestamp_ns)
    }

    /// Returns the first retained op with a transfer from `timestamp_ns` on, or the op after the latest
    /// write. It is an earlier op if release 0.1.0 did not keep the timestamps that would tell.
    fn find_retained_op(&self, timestamp_ns: u64) -> Result<u64, CheckpointError> {
        let first_retained_op = self.view.edits.first_retained_op;
        if first_retained_op <= self.get_first_format_last_op()
            && let Some(op) = self.view.find_first_format_op(timestamp_ns)?
        {
            return Ok(op.max(first_retained_op));
        }
        for run in self.list_runs(first_retained_op..u64::MAX) {
            if timestamp_ns < run.timestamps_ns.end
                && let Some(record) = self.find_first_record(run.ops, timestamp_ns)?
            {
                return Ok(record.op);
            }
        }
        Ok(self.view.time.write_op + 1)
    }

    /// Returns the first op with a transfer before `timestamp_ns` in the stretches after that of `op`.
    fn find_earlier_op(&self, op: u64, timestamp_ns: u64) -> Result<Option<u64>, CheckpointError> {
        for run in self.list_runs(op..u64::MAX).into_iter().skip(1) {
            if run.timestamps_ns.start < timestamp_ns
                && let Some(record) = self.find_first_record(run.ops, 0)?
                && record.timestamp_ns < timestamp_ns
            {
                return Ok(Some(record.op));
            }
        }
        Ok(None)
    }

    /// Returns the first record of `ops`, which are in one stretch, from `timestamp_ns` on.
    fn find_first_record(
        &self,
        ops: Range<u64>,
        timestamp_ns: u64,
    ) -> Result<Option<TransferRecord>, CheckpointError> {
        let is_reached =
            |op, time_ns| op >= ops.end || (op >= ops.start && time_ns >= timestamp_ns);
        let is_match = |record: &TransferRecord| is_reached(record.op, record.timestamp_ns);
        let record = match self.bisect_chunks(&ops, is_reached)? {
            [_, Some(chunk)] => self.find_stored_record(chunk, is_match)?,
            [_, None] => (self.unsaved_records.iter())
                .find(|range| is_match(&range.page.get_record(range.indexes.end - 1)))
                .and_then(|range| range.iter_records().find(is_match)),
        };
        Ok(record.filter(|record| ops.contains(&record.op)))
    }

    /// Returns the op and the time just after the last transfer of `ops`, which are in one stretch.
    fn find_transfer_end(&self, ops: Range<u64>) -> Result<Option<(u64, u64)>, CheckpointError> {
        let get_position = |record: TransferRecord| (record.op, record.timestamp_ns);
        let mut last = (self.unsaved_records.iter())
            .rfind(|range| range.page.get_record(range.indexes.start).op < ops.end)
            .and_then(|range| range.iter_records().take_while(|record| record.op < ops.end).last())
            .map(get_position);
        if last.is_none() {
            let [earlier_chunk, chunk] = self.bisect_chunks(&ops, |op, _| op >= ops.end)?;
            let records = chunk
                .map(|chunk| self.read_records(chunk, 0..chunk.get_size()))
                .transpose()?
                .unwrap_or_default();
            last = (records.into_iter().rfind(|record| record.op < ops.end).map(get_position))
                .or(earlier_chunk.map(|chunk| split_op_key(chunk.get_key())));
        }
        match last {
            Some((op, timestamp_ns)) if op >= ops.start => {
                Ok(Some((op + 1, timestamp_ns.saturating_add(1))))
            }
            _ if ops.start <= self.get_first_format_last_op() => {
                let end_op = ops.end.min(self.get_first_format_last_op() + 1);
                let end_ns = self.view.find_first_format_end_ns(ops)?;
                Ok((end_ns > 0).then_some((end_op, end_ns)))
            }
            _ => Ok(None),
        }
    }

    /// Among the chunks that can have records of `ops`, returns the last one whose last op and timestamp do
    /// not satisfy `is_reached`, and the first one whose do.
    fn bisect_chunks(
        &self,
        ops: &Range<u64>,
        is_reached: impl Fn(u64, u64) -> bool,
    ) -> Result<[Option<StoredChunk>; 2], CheckpointError> {
        let JournalView { source, journal, .. } = self.view;
        let mut start = ops.start.max(self.get_first_format_last_op() + 1);
        let (mut end, mut chunks) = (ops.end.min(journal.last_op + 1), [None; 2]);
        let first_resident_op = journal.residency.get_first_resident_op();
        while start < end {
            // A search that ends among the resident ops should not need the archive.
            let middle = match (start..end).contains(&first_resident_op) {
                true => first_resident_op,
                false => start.midpoint(end),
            };
            let keys = ChunkKind::Journal.get_keys_from_op(middle);
            let Some(chunk) = source.iter_history_chunks(keys).next().transpose()? else {
                end = middle;
                continue;
            };
            let (last_op, last_timestamp_ns) = split_op_key(chunk.get_key());
            if is_reached(last_op, last_timestamp_ns) {
                (end, chunks[1]) = (middle, Some(chunk));
            } else {
                (start, chunks[0]) = (last_op + 1, Some(chunk));
            }
        }
        Ok(chunks)
    }

    /// The last op of a chunk begins near its start, so this seldom reads all of it.
    fn find_stored_record(
        &self,
        chunk: StoredChunk,
        is_match: impl Fn(&TransferRecord) -> bool,
    ) -> Result<Option<TransferRecord>, CheckpointError> {
        for start in (0..chunk.get_size()).step_by(SEARCH_READ_SIZE) {
            let records =
                self.read_records(chunk, start..chunk.get_size().min(start + SEARCH_READ_SIZE))?;
            if let Some(record) = records.into_iter().find(&is_match) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// `range` consists of whole pages.
    fn read_records(
        &self,
        chunk: StoredChunk,
        range: Range<usize>,
    ) -> Result<Vec<TransferRecord>, CheckpointError> {
        let (bytes, mut records) = (self.view.source.read_ranges(&[(chunk, range)])?, Vec::new());
        visit_records(
            chunk.get_key(),
            &bytes[0],
            |_: [u64; 2]| true,
            |(record, _)| records.push(record),
        )?;
        Ok(records)
    }
}
