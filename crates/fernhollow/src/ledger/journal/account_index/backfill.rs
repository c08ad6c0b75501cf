//! Extends the account index backward, over the journal of releases that had none.
//!
//! A checkpoint must not read that journal: it would wait for the archive, and one lost block would stop all
//! checkpoints. A client therefore reads the entries and submits them through the log. A span becomes one history run
//! of each group. Its op is below `first_indexed_op`, so no search lists the run until the span is complete.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Bytes, CheckpointError, CheckpointWriter, ReadJob};

use super::chunks::{Entry, MAX_CHUNK_ENTRY_COUNT, RunEncoder, RunKeys, set_chunk_index};
use crate::ledger::Ledger;
use crate::ledger::checkpoint::{ChunkKind, GROUP_ACCOUNTS, split_op_key};
use crate::ledger::history_queries::create_job;
use crate::ledger::journal::transfer_chunks::visit_records;
use crate::ledger::journal::{JournalState, JournalView, PAGE_SIZE, StoredChunk};
use crate::results::{Refusal, TransferResult};
use crate::wire::old_index::{
    IndexEntry, IndexPage, IndexPart, IndexStatus, MAX_PART_ENTRY_COUNT, PartHeader,
};

/// The chunks of the journal in one reply. Each has fewer than 22,000 entries.
const PAGE_CHUNK_COUNT: usize = 16;

const _: () = assert!(MAX_PART_ENTRY_COUNT <= MAX_CHUNK_ENTRY_COUNT);

/// The latest accepted part.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct BackfillProgress {
    /// The fields of its [`PartHeader`].
    header: [u64; 4],
    last_entry: IndexEntry,
}

/// An accepted part that no finished checkpoint holds.
#[derive(Clone)]
pub(in crate::ledger) struct UnsavedPart {
    pub(in crate::ledger) write_op: u64,
    item: Bytes,
}

impl BackfillProgress {
    fn get_header(self) -> PartHeader {
        zerocopy::transmute!(self.header)
    }

    /// Returns the progress after `part`, or `None` unless that directly follows `previous`.
    fn accept_part(previous: Option<Self>, part: &IndexPart) -> Option<Self> {
        let (header, mut last_entry) = (part.header, IndexEntry::default());
        let is_next = match previous.map(|progress| (progress.get_header(), progress.last_entry)) {
            None => header.part_index == 0,
            Some((PartHeader { ops, part_index, is_last: 0 }, entry)) => {
                last_entry = entry;
                (header.ops, header.part_index) == (ops, part_index + 1)
                    && part.entries.first().is_none_or(|first| *first > entry)
            }
            Some((PartHeader { ops, .. }, _)) => {
                (header.ops.last_op, header.part_index) == (ops.first_op - 1, 0)
            }
        };
        let last_entry = part.entries.last().copied().unwrap_or(last_entry);
        is_next.then_some(Self { header: zerocopy::transmute!(header), last_entry })
    }
}

impl Ledger {
    /// Accepts the encoded [`IndexPart`] in `item`, or changes nothing.
    pub(in crate::ledger) fn store_index_part(
        &mut self,
        context: &ApplyContext,
        item: &[u8],
    ) -> Result<(), Refusal> {
        if !context.has_operator_permission() {
            return Err(Refusal::OperatorRequired);
        }
        let account_count = self.accounts.count_accounts() as u64;
        let part = IndexPart::decode_item(item)
            .filter(|part| part.entries.last().is_none_or(|&[row, ..]| row < account_count))
            .ok_or(Refusal::MalformedItems)?;
        let progress = BackfillProgress::accept_part(self.edits.backfill_progress, &part)
            .filter(|_| part.header.ops.last_op <= self.counters.write_op)
            .ok_or(Refusal::OpOutOfRange)?;
        let edits = Arc::make_mut(&mut self.edits);
        edits.backfill_progress = Some(progress);
        let item = Bytes::copy_from_slice(item);
        edits.unsaved_index_parts.push(UnsavedPart { write_op: context.op.0, item });
        Ok(())
    }

    pub(in crate::ledger) fn get_index_status(&self) -> IndexStatus {
        let (journal, progress) = (&self.journal, self.edits.backfill_progress.unwrap_or_default());
        IndexStatus {
            first_available_op: (journal.get_first_format_last_op() + 1)
                .max(self.edits.first_retained_op),
            first_indexed_op: journal.first_indexed_op.unwrap_or(journal.last_op + 1),
            has_index: journal.first_indexed_op.is_some().into(),
            is_writing_checkpoint: self.written_journal.is_some().into(),
            last_part: progress.get_header(),
            last_entry: progress.last_entry,
        }
    }

    pub(in crate::ledger) fn defer_index_page(&self, view: JournalView, last_op: u64) -> ReadJob {
        let status = self.get_index_status();
        create_job(view, move |view| Ok(read_index_page(view, status, last_op)?.encode(view.time)))
    }
}

/// Returns the entries of the last chunks of the journal that end at or before `last_op`.
fn read_index_page(
    view: &JournalView,
    status: IndexStatus,
    last_op: u64,
) -> Result<IndexPage, CheckpointError> {
    let mut page = IndexPage { status, first_op: 1, entries: Vec::new() };
    if last_op < status.first_available_op {
        return Ok(page);
    }
    let keys = ChunkKind::Journal.compose_op_key(status.first_available_op, 0)
        ..=ChunkKind::Journal.compose_op_key(last_op, u64::MAX);
    let mut chunks = (view.source.history.iter_chunks_backward(keys).take(PAGE_CHUNK_COUNT + 1))
        .map(|chunk| chunk.map(StoredChunk::History))
        .collect::<Result<Vec<_>, _>>()?;
    if let Some(earlier_chunk) = chunks.get(PAGE_CHUNK_COUNT) {
        page.first_op = split_op_key(earlier_chunk.get_key()).0 + 1;
        chunks.pop();
    }
    for (chunk, bytes) in chunks.iter().zip(view.source.read_chunks(&chunks)?) {
        let (op, _) = split_op_key(chunk.get_key());
        for (page_index, bytes) in (0..).zip(bytes.chunks(PAGE_SIZE)) {
            visit_records(
                chunk.get_key(),
                bytes,
                |_: [u64; 2]| true,
                |(record, _)| {
                    if record.result == TransferResult::Ok as u8 {
                        page.entries.extend(record.rows.map(|row| [row.into(), op, page_index]));
                    }
                },
            )?;
        }
    }
    Ok(page)
}

impl JournalState {
    /// Writes one chunk for each group in each of `parts`. It ignores a span that does not end where the index begins,
    /// which `apply` cannot refuse: replicas finish the first checkpoint with an index at different ops.
    pub(in crate::ledger::journal) fn write_index_parts(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        parts: &[UnsavedPart],
    ) -> Result<(), CheckpointError> {
        let (mut encoder, get_group) =
            (RunEncoder::default(), |entry: &IndexEntry| entry[0] as usize / GROUP_ACCOUNTS);
        for part in parts {
            let IndexPart { header, entries } =
                IndexPart::decode_item(&part.item).expect("`apply` has decoded the part");
            let run_op = header.ops.last_op;
            if self.first_indexed_op != Some(run_op + 1) {
                continue;
            }
            self.last_backfilled_op.get_or_insert(run_op);
            for entries in entries.chunk_by(|first, second| get_group(first) == get_group(second)) {
                for &[row, op, page_index] in entries {
                    let row = (row % GROUP_ACCOUNTS as u64) as u32;
                    encoder.append_entry(Entry { op, row, page_index: page_index as u8 });
                }
                let keys = RunKeys { group: get_group(&entries[0]), is_open: false };
                for (suffix, bytes) in encoder.take_run() {
                    let key = keys.compose_key(run_op, set_chunk_index(suffix, header.part_index));
                    writer.write_history_chunk(key, run_op, &bytes)?;
                }
            }
            if header.is_last != 0 {
                self.first_indexed_op = Some(header.ops.first_op);
            }
        }
        Ok(())
    }
}
