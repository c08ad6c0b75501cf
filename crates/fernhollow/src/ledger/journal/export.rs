//! Reads the journal in order, one page of an export at a time.

use vsrlog::CheckpointError;

use super::transfer_chunks::visit_records;
use super::{JournalView, StoredChunk, resolve_records};
use crate::ledger::checkpoint::{ChunkKind, split_op_key};
use crate::ledger::history::{FullRecord, RecordRange};
use crate::wire::history::{ExportPage, ExportRange, PAGE_HINT_COUNT};

/// A page ends with the chunk that gives it this many bytes, which are about 12,000 transfers.
const MIN_PAGE_SIZE: usize = 256 << 10;
/// Bounds a page of transfers that take few bytes in the journal.
const MAX_PAGE_CHUNK_COUNT: usize = 4;

fn get_last_op(chunk: &StoredChunk) -> u64 {
    split_op_key(chunk.get_key()).0
}

impl JournalView {
    /// Returns the chunks from `first_op` on, until one reaches `last_op` or they have `min_size` bytes.
    pub(super) fn list_chunks(
        &self,
        ops: ExportRange,
        min_size: usize,
        max_count: usize,
    ) -> Result<Vec<StoredChunk>, CheckpointError> {
        let (mut chunks, mut size) = (Vec::new(), 0);
        let keys = ChunkKind::Journal.get_keys_from_op(ops.first_op);
        for chunk in self.source.iter_history_chunks(keys).take(max_count) {
            let chunk = chunk?;
            chunks.push(chunk);
            size += chunk.get_size();
            if size >= min_size || get_last_op(&chunk) >= ops.last_op {
                break;
            }
        }
        Ok(chunks)
    }

    /// Returns the last op of `ops` that `chunks`, which [`JournalView::list_chunks`] returned, cover.
    pub(super) fn get_covered_op(&self, chunks: &[StoredChunk], ops: ExportRange) -> u64 {
        chunks.last().map_or(self.journal.last_op, get_last_op).min(ops.last_op)
    }

    /// Returns the first page of `ops`, which begin in the checkpoint.
    pub(in crate::ledger) fn export_stored(
        &self,
        ops: ExportRange,
    ) -> Result<ExportPage, CheckpointError> {
        if ops.first_op <= self.journal.get_first_format_last_op() {
            return self.export_first_format(ops, true);
        }
        let chunks = self.list_chunks(ops, MIN_PAGE_SIZE, MAX_PAGE_CHUNK_COUNT)?;
        let (mut records, last_op) =
            (Vec::with_capacity(1 << 14), self.get_covered_op(&chunks, ops));
        for (chunk, bytes) in chunks.iter().zip(self.source.read_chunks(&chunks)?) {
            visit_records(
                chunk.get_key(),
                &bytes,
                |_: [u64; 2]| true,
                |record| {
                    records
                        .extend((ops.first_op..=last_op).contains(&record.0.op).then_some(record));
                },
            )?;
        }
        let (mut hints, mut previous_op) = ([0; PAGE_HINT_COUNT], last_op);
        for hint in &mut hints {
            let later_ops = ExportRange { first_op: previous_op + 1, last_op: u64::MAX };
            let chunks = self.list_chunks(later_ops, MIN_PAGE_SIZE, MAX_PAGE_CHUNK_COUNT)?;
            let Some(chunk) = chunks.last() else { break };
            (*hint, previous_op) = (get_last_op(chunk), get_last_op(chunk));
        }
        Ok(self.build_page(&records, last_op, hints))
    }

    pub(in crate::ledger) fn export_unsaved(
        &self,
        ranges: &[RecordRange],
        last_op: u64,
        hints: [u64; PAGE_HINT_COUNT],
    ) -> ExportPage {
        let mut records = Vec::with_capacity(ranges.iter().map(|range| range.indexes.len()).sum());
        ranges.iter().for_each(|range| records.extend(range.iter_full_records()));
        self.build_page(&records, last_op, hints)
    }

    fn build_page(
        &self,
        records: &[FullRecord],
        last_op: u64,
        hints: [u64; PAGE_HINT_COUNT],
    ) -> ExportPage {
        let transfers = resolve_records(records, &self.fields, &self.journal);
        ExportPage { progress: self.begin_progress(last_op.saturating_add(1)), hints, transfers }
    }
}
