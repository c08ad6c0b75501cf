//! Adds the transfers of earlier releases to the account index, one [span](crate::wire::old_index) at a time.

use std::time::{Duration, Instant};

use vsrlog::OpNumber;

use super::old_log::sleep_for;
use super::{LedgerClient, LedgerError};
use crate::results::Refusal;
use crate::wire::history::ExportRange;
use crate::wire::old_index::{
    IndexEntry, IndexPage, IndexPart, IndexStatus, MAX_PAGE_ENTRY_COUNT, MAX_PART_COUNT,
    MAX_PART_ENTRY_COUNT, PartHeader,
};
use crate::wire::{Operation, ReplyError, encode_request};

/// The largest encoding of an entry, and a bound of the rest of a request.
const MAX_ENTRY_BYTES: usize = 4 + 8 + 1;
const MAX_HEADER_BYTES: usize = 80;
/// A packed entry has the account from this bit on, and below it the index of the chunk and 8 bits for the page.
const ACCOUNT_SHIFT: u32 = 32;
/// A span ends after this many chunks, so that their indexes fit into a packed entry.
const MAX_SPAN_CHUNK_COUNT: usize = 1 << 23;
/// The work of another client counts as abandoned after this time without an accepted part.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The entries of a span, at 8 bytes each.
struct SpanEntries {
    packed_entries: Vec<u64>,
    /// The last op of each chunk, in descending order.
    chunk_ops: Vec<u64>,
}

impl SpanEntries {
    /// Adds `entries`, whose ops precede those of all earlier calls.
    fn add_entries(&mut self, mut entries: Vec<IndexEntry>) {
        entries.sort_by_key(|&[_, op, _]| std::cmp::Reverse(op));
        for [account_index, op, page_index] in entries {
            if self.chunk_ops.last() != Some(&op) {
                self.chunk_ops.push(op);
            }
            let chunk_bits = u64::from(!(self.chunk_ops.len() as u32 - 1) << 8);
            self.packed_entries.push(account_index << ACCOUNT_SHIFT | chunk_bits | page_index);
        }
    }

    fn into_sorted_entries(mut self) -> impl Iterator<Item = IndexEntry> {
        self.packed_entries.sort_unstable();
        self.packed_entries.dedup();
        self.packed_entries.into_iter().map(move |packed| {
            let op = self.chunk_ops[(!(packed as u32) >> 8) as usize];
            [packed >> ACCOUNT_SHIFT, op, u64::from(packed as u8)]
        })
    }
}

/// Returns the next part that the ledger accepts, if one is needed. Its `first_op` is 0 if it begins a span.
fn plan_next_part(status: &IndexStatus) -> Option<PartHeader> {
    let last_part = status.last_part;
    let last_op = match last_part {
        PartHeader { ops: ExportRange { first_op: 0, .. }, .. } => status.first_indexed_op - 1,
        PartHeader { is_last: 0, .. } => {
            return Some(PartHeader { part_index: last_part.part_index + 1, ..last_part });
        }
        _ => last_part.ops.first_op - 1,
    };
    let ops = ExportRange { first_op: 0, last_op };
    (last_op >= status.first_available_op).then_some(PartHeader { ops, part_index: 0, is_last: 0 })
}

fn is_index_complete(status: &IndexStatus) -> bool {
    status.first_indexed_op <= status.first_available_op
}

impl LedgerClient {
    /// After an upgrade, adds the latest of the unindexed transfers to the index of statements, and returns their first op.
    /// Call it until it returns `None`, which means that the index is complete and in use.
    ///
    /// Unless nothing remains to be done, it needs the operator's role. It continues an interrupted call, and waits while
    /// another client does the work. It sorts about `memory_bytes` on the calling thread, at 16 bytes for each transfer.
    pub async fn index_history(
        &self,
        memory_bytes: usize,
    ) -> Result<Option<OpNumber>, LedgerError> {
        self.wait_for_index_checkpoint(|status| status.has_index != 0 || is_index_complete(status))
            .await?;
        loop {
            let status = self.read_index_page(0).await?.status;
            let Some(header) = plan_next_part(&status) else {
                return self.wait_for_index_checkpoint(is_index_complete).await.map(|()| None);
            };
            match self.index_span(&status, header, memory_bytes / size_of::<u64>()).await? {
                None => self.wait_for_other_indexer().await?,
                first_op => return Ok(first_op),
            }
        }
    }

    async fn read_index_page(&self, last_op: u64) -> Result<IndexPage, LedgerError> {
        let query = encode_request(Operation::ListIndexEntries, &[last_op]);
        Ok(IndexPage::decode(&self.start_read(query, None).await?.body)?)
    }

    /// Submits a span from the part with `header` on, and returns its first op. A new span has about `entry_count`
    /// entries. Returns `None` if another client has submitted a part since `status`.
    async fn index_span(
        &self,
        status: &IndexStatus,
        mut header: PartHeader,
        entry_count: usize,
    ) -> Result<Option<OpNumber>, LedgerError> {
        let max_bytes = self.client.get_max_request_bytes().saturating_sub(MAX_HEADER_BYTES);
        let part_size = (max_bytes / MAX_ENTRY_BYTES).clamp(1, MAX_PART_ENTRY_COUNT);
        let entry_count = entry_count.min(part_size * MAX_PART_COUNT as usize / 2);
        let packed_entries = Vec::with_capacity(entry_count + MAX_PAGE_ENTRY_COUNT);
        let (mut span, ops) =
            (SpanEntries { packed_entries, chunk_ops: Vec::new() }, &mut header.ops);
        let mut first_read_op = ops.last_op + 1;
        while first_read_op > ops.first_op {
            let mut page = self.read_index_page(first_read_op - 1).await?;
            if page.status.last_part != status.last_part {
                return Ok(None);
            }
            page.entries.retain(|&[_, op, _]| op >= ops.first_op);
            span.add_entries(page.entries);
            first_read_op = page.first_op;
            let is_full = span.packed_entries.len() >= entry_count
                || span.chunk_ops.len() >= MAX_SPAN_CHUNK_COUNT;
            if ops.first_op == 0 && (is_full || first_read_op == 1) {
                ops.first_op = first_read_op;
            }
        }
        let last_entry = (header.part_index > 0).then_some(status.last_entry);
        let mut entries = span.into_sorted_entries().peekable();
        while entries.next_if(|&entry| Some(entry) <= last_entry).is_some() {}
        while header.is_last == 0 {
            let part_entries = Vec::from_iter(entries.by_ref().take(part_size));
            header.is_last = entries.peek().is_none().into();
            match self.submit_edit(IndexPart { header, entries: part_entries }.encode()).await {
                Err(LedgerError::Reply(ReplyError::Refused(Refusal::OpOutOfRange))) => {
                    return Ok(None);
                }
                result => result?,
            }
            header.part_index += 1;
        }
        Ok(Some(OpNumber(header.ops.first_op)))
    }

    /// Waits until all parts are accepted, or none has been for [`TAKEOVER_TIMEOUT`].
    async fn wait_for_other_indexer(&self) -> Result<(), LedgerError> {
        let (mut last_part, mut progress_time) = (PartHeader::default(), Instant::now());
        while progress_time.elapsed() < TAKEOVER_TIMEOUT {
            let status = self.read_index_page(0).await?.status;
            if plan_next_part(&status).is_none() {
                break;
            }
            if std::mem::replace(&mut last_part, status.last_part) != status.last_part {
                progress_time = Instant::now();
            }
            sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Requests checkpoints until the status satisfies `predicate`, at intervals that double.
    async fn wait_for_index_checkpoint(
        &self,
        predicate: fn(&IndexStatus) -> bool,
    ) -> Result<(), LedgerError> {
        let (mut request_time, mut interval) = (Instant::now(), POLL_INTERVAL);
        loop {
            let status = self.read_index_page(0).await?.status;
            if predicate(&status) {
                return Ok(());
            }
            if status.is_writing_checkpoint == 0 && Instant::now() >= request_time {
                self.client.request_checkpoint().await?;
                interval *= 2;
                request_time = Instant::now() + interval;
            }
            sleep_for(POLL_INTERVAL).await;
        }
    }
}
