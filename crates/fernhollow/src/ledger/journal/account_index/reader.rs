//! Finds the successful transfers of one account, in either order. Each round of reads is one call to the store.

use std::ops::{Range, RangeInclusive};

use vsrlog::CheckpointError;
use vsrlog::chunks::HistoryChunk;

use super::chunks::{
    BlockHeader, RunKeys, decode_directory, get_directory_size, get_last_row, get_run_op,
};
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{ChunkKind, GROUP_ACCOUNTS, build_format_error, split_op_key};
use crate::ledger::history::{FullRecord, UnsavedRecords};
use crate::ledger::journal::transfer_chunks::visit_records;
use crate::ledger::journal::{JournalView, PAGE_SIZE, StoredChunk};
use crate::results::TransferResult;
use crate::wire::history::ExportRange;

/// The runs of one step.
const MAX_RUN_COUNT: usize = 64;
/// The blocks of the index in one round.
const MAX_BLOCK_COUNT: usize = 32;
/// The pages of the journal in one round.
const MAX_PAGE_COUNT: usize = 256;
/// The chunks of one step through ops that have no index.
const MAX_UNINDEXED_CHUNK_COUNT: usize = 64;

/// One step of a search. It collects the records of whole ops, until it has `min_count` or has done enough work.
pub(in crate::ledger) struct AccountScan {
    pub(in crate::ledger) row: AccountRow,
    /// The ops that are not covered yet.
    pub(in crate::ledger) ops: ExportRange,
    pub(in crate::ledger) is_descending: bool,
    pub(in crate::ledger) min_count: usize,
    pub(in crate::ledger) records: Vec<FullRecord>,
}

/// Where the records of a range of ops are.
#[derive(Clone, Copy)]
enum Region {
    Unindexed,
    Indexed,
    Unsaved,
}

/// The op with which a search of a region has ended, or `None` if it has found enough.
type Coverage = Result<Option<u64>, CheckpointError>;

impl AccountScan {
    /// Performs the step. No op of release 0.1.0 and no deleted one is among `self.ops`.
    pub(in crate::ledger) fn find_records(
        &mut self,
        view: &JournalView,
        mut unsaved: UnsavedRecords,
    ) -> Result<(), CheckpointError> {
        let end_op = view.journal.last_op + 1;
        let index_op = view.journal.first_indexed_op.unwrap_or(end_op);
        let mut regions = [
            (Region::Unindexed, 0..index_op),
            (Region::Indexed, index_op..end_op),
            (Region::Unsaved, end_op..u64::MAX),
        ];
        self.apply_order(&mut regions);
        for (region, bounds) in regions {
            if self.ops.first_op >= bounds.end
                || bounds.start > self.ops.last_op
                || self.ops.first_op > self.ops.last_op
                || bounds.is_empty()
            {
                continue;
            }
            let ops = self.ops.first_op.max(bounds.start)..=self.ops.last_op.min(bounds.end - 1);
            let final_op = self.get_final_op(&ops);
            // The first chunk that reaches the end of a region can belong to the next one, which will read it again.
            let region_ops = ExportRange { first_op: *ops.start(), last_op: *ops.end() };
            let all_ops = std::mem::replace(&mut self.ops, region_ops);
            let covered_op = match region {
                Region::Unindexed => self.search_chunks(view, ops)?,
                Region::Indexed => self.search_index(view, ops)?,
                Region::Unsaved => self.search_unsaved(&mut unsaved).then_some(final_op),
            };
            self.ops = all_ops;
            let op = covered_op.unwrap_or_else(|| self.records[self.records.len() - 1].0.op);
            match self.is_descending {
                true => self.ops.last_op = op - 1,
                false => self.ops.first_op = op + 1,
            }
            if covered_op != Some(final_op) || self.records.len() >= self.min_count {
                break;
            }
        }
        Ok(())
    }

    /// Turns `items`, which ascend, into the order of the search.
    fn apply_order<T>(&self, items: &mut [T]) {
        if self.is_descending {
            items.reverse();
        }
    }

    fn get_final_op(&self, ops: &RangeInclusive<u64>) -> u64 {
        *if self.is_descending { ops.start() } else { ops.end() }
    }

    /// Moves the matches among `records`, which ascend, to the result. Returns whether it needs more.
    fn take_records(&mut self, records: &mut Vec<FullRecord>) -> bool {
        self.apply_order(records);
        for full_record @ (record, _) in records.drain(..) {
            if record.result == TransferResult::Ok as u8
                && (self.ops.first_op..=self.ops.last_op).contains(&record.op)
            {
                if self.records.len() >= self.min_count
                    && self.records.last().is_some_and(|last| last.0.op != record.op)
                {
                    return false;
                }
                self.records.push(full_record);
            }
        }
        true
    }

    /// Returns whether it needs more records.
    fn search_unsaved(&mut self, unsaved: &mut UnsavedRecords) -> bool {
        unsaved.prefetch_buckets(self.row);
        let (mut blocks, mut records) =
            (Vec::from_iter(unsaved.blocks.iter().map(Some).chain([None])), Vec::new());
        self.apply_order(&mut blocks);
        blocks.into_iter().all(|block| {
            match block {
                Some(block)
                    if *block.ops.end() < self.ops.first_op
                        || *block.ops.start() > self.ops.last_op => {}
                Some(block) => block.find_account_records(self.row, &mut records),
                None => records.append(&mut unsaved.latest_records),
            }
            records.is_empty() || self.take_records(&mut records)
        })
    }

    /// Reads `pages` of the journal, which are in the order of the search, and returns whether it needs more.
    fn search_pages(
        &mut self,
        view: &JournalView,
        pages: &[(StoredChunk, Range<usize>)],
    ) -> Result<bool, CheckpointError> {
        let (row, mut records) = (u64::from(self.row), Vec::new());
        for ((chunk, _), bytes) in pages.iter().zip(view.source.read_ranges(pages)?) {
            visit_records(
                chunk.get_key(),
                &bytes,
                |rows: [u64; 2]| rows.contains(&row),
                |record| records.push(record),
            )?;
            if !self.take_records(&mut records) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn search_chunks(&mut self, view: &JournalView, ops: RangeInclusive<u64>) -> Coverage {
        let end_op = find_journal_chunk(view, *ops.end())?
            .map_or(*ops.end(), |chunk| get_last_op(chunk.get_key()));
        let keys = ChunkKind::Journal.compose_op_key(*ops.start(), 0)
            ..=ChunkKind::Journal.compose_op_key(end_op, u64::MAX);
        let chunks =
            iter_history_chunks(view, keys, self.is_descending).take(MAX_UNINDEXED_CHUNK_COUNT + 1);
        let chunks: Vec<_> = chunks.collect::<Result<_, _>>()?;
        let pages = Vec::from_iter(
            chunks
                .iter()
                .take(MAX_UNINDEXED_CHUNK_COUNT)
                .map(|&chunk| (chunk, 0..chunk.get_size())),
        );
        let chunk_ops = Vec::from_iter(chunks.iter().map(|chunk| get_last_op(chunk.get_key())));
        Ok(self
            .search_pages(view, &pages)?
            .then(|| self.get_covered_op(&chunk_ops, pages.len(), &ops)))
    }

    /// Returns the op with which a search of `ops` ends after the first `count` of the runs or chunks with `last_ops`.
    fn get_covered_op(&self, last_ops: &[u64], count: usize, ops: &RangeInclusive<u64>) -> u64 {
        match last_ops.get(count) {
            None => self.get_final_op(ops),
            Some(next_op) if self.is_descending => next_op + 1,
            Some(_) => last_ops[count - 1],
        }
    }

    fn search_index(&mut self, view: &JournalView, ops: RangeInclusive<u64>) -> Coverage {
        let (mut runs, row) = (self.list_runs(view, &ops)?, self.row % GROUP_ACCOUNTS as u32);
        let run_ops = Vec::from_iter(runs.iter().map(|run| get_run_op(run[0].get_key())));
        runs.truncate(MAX_RUN_COUNT);
        let end_op = find_journal_chunk(view, *ops.end())?
            .map_or(*ops.end(), |chunk| get_last_op(chunk.get_key()));
        let entry_ops = *ops.start()..=end_op;
        for blocks in self.list_blocks(view, runs, row, &entry_ops)?.chunks(MAX_BLOCK_COUNT) {
            let ranges = Vec::from_iter(
                blocks.iter().map(|(chunk, header)| (*chunk, header.locate_block(chunk.get_key()))),
            );
            let mut entries = Vec::new();
            for ((chunk, header), bytes) in
                blocks.iter().zip(view.index_cache.read_ranges(&view.source, &ranges)?)
            {
                let (start, block) = (
                    entries.len(),
                    header
                        .find_entries(&bytes, row)
                        .ok_or_else(|| build_format_error(chunk.get_key()))?,
                );
                entries.extend(block.filter(|entry| entry_ops.contains(&entry.op)));
                self.apply_order(&mut entries[start..]);
            }
            let mut entries = entries.into_iter().peekable();
            while entries.peek().is_some() {
                let (missing_count, mut pages) =
                    (self.min_count.saturating_sub(self.records.len()), Vec::new());
                let entries = Vec::from_iter(
                    entries.by_ref().take((missing_count + 1).clamp(4, MAX_PAGE_COUNT)),
                );
                let keys =
                    entries.iter().map(|entry| ChunkKind::Journal.compose_op_key(entry.op, 0));
                view.source.history.prefetch_keys(keys)?;
                for entry in entries {
                    let offset = usize::from(entry.page_index) * PAGE_SIZE;
                    let chunk = find_journal_chunk(view, entry.op)?.filter(|chunk| {
                        get_last_op(chunk.get_key()) == entry.op && offset < chunk.get_size()
                    });
                    // A client has submitted this entry, so a wrong one must not stop the replica.
                    if chunk.is_none() && Some(entry.op) <= view.journal.last_backfilled_op {
                        continue;
                    }
                    let chunk = chunk.ok_or_else(|| {
                        build_format_error(ChunkKind::Journal.compose_op_key(entry.op, 0))
                    })?;
                    pages.push((chunk, offset..chunk.get_size().min(offset + PAGE_SIZE)));
                }
                if !self.search_pages(view, &pages)? {
                    return Ok(None);
                }
            }
        }
        Ok(Some(self.get_covered_op(&run_ops, MAX_RUN_COUNT, &ops)))
    }

    /// Returns the runs that may have `ops`, in the order of the search, and at most one more than a step reads.
    fn list_runs(
        &self,
        view: &JournalView,
        ops: &RangeInclusive<u64>,
    ) -> Result<Vec<Vec<StoredChunk>>, CheckpointError> {
        let [history_keys, open_keys] = [false, true]
            .map(|is_open| RunKeys { group: self.row as usize / GROUP_ACCOUNTS, is_open });
        let list_open_chunks = |ops| view.source.list_ordinary_chunks(open_keys.get_keys(ops));
        let later_ops = *ops.end()..=u64::MAX;
        let last_chunk = iter_history_chunks(view, history_keys.get_keys(later_ops.clone()), false)
            .next()
            .transpose()?;
        let last_chunk = last_chunk.or_else(|| list_open_chunks(later_ops).first().copied());
        let run_ops =
            *ops.start()..=last_chunk.map_or(u64::MAX, |chunk| get_run_op(chunk.get_key()));
        let mut open_chunks = list_open_chunks(run_ops.clone());
        self.apply_order(&mut open_chunks);
        let (first, last) =
            open_chunks.split_at(if self.is_descending { open_chunks.len() } else { 0 });
        let history_chunks =
            iter_history_chunks(view, history_keys.get_keys(run_ops), self.is_descending);
        let mut runs = Vec::<Vec<StoredChunk>>::new();
        for chunk in
            first.iter().copied().map(Ok).chain(history_chunks).chain(last.iter().copied().map(Ok))
        {
            let chunk = chunk?;
            match runs.last_mut() {
                Some(run) if get_run_op(run[0].get_key()) == get_run_op(chunk.get_key()) => {
                    run.push(chunk)
                }
                _ => runs.push(vec![chunk]),
            }
            if runs.len() > MAX_RUN_COUNT {
                break;
            }
        }
        Ok(runs)
    }

    /// Returns the blocks of `runs` that may have entries of `row` and `ops`, in the order of the search.
    fn list_blocks(
        &self,
        view: &JournalView,
        runs: Vec<Vec<StoredChunk>>,
        row: u32,
        ops: &RangeInclusive<u64>,
    ) -> Result<Vec<(StoredChunk, BlockHeader)>, CheckpointError> {
        let mut ranges = Vec::new();
        for mut run in runs {
            self.apply_order(&mut run);
            run.retain(|chunk| get_last_row(chunk.get_key()) >= row);
            run.truncate(1 + run.partition_point(|chunk| get_last_row(chunk.get_key()) == row));
            self.apply_order(&mut run);
            ranges.extend(
                run.into_iter().map(|chunk| (chunk, 0..get_directory_size(chunk.get_key()))),
            );
        }
        let mut blocks = Vec::new();
        for (&(chunk, _), bytes) in
            ranges.iter().zip(view.index_cache.read_ranges(&view.source, &ranges)?)
        {
            let (start, key) = (blocks.len(), chunk.get_key());
            let headers = decode_directory(key, &bytes).ok_or_else(|| build_format_error(key))?;
            blocks.extend(
                headers
                    .iter()
                    .filter(|header| header.may_have_entries(row, ops))
                    .map(|&header| (chunk, header)),
            );
            self.apply_order(&mut blocks[start..]);
        }
        Ok(blocks)
    }
}

fn get_last_op(journal_key: u128) -> u64 {
    split_op_key(journal_key).0
}

/// Returns the first chunk of the journal that reaches `op`.
fn find_journal_chunk(view: &JournalView, op: u64) -> Result<Option<StoredChunk>, CheckpointError> {
    view.source.iter_history_chunks(ChunkKind::Journal.get_keys_from_op(op)).next().transpose()
}

fn iter_history_chunks(
    view: &JournalView,
    keys: RangeInclusive<u128>,
    is_descending: bool,
) -> impl Iterator<Item = Result<StoredChunk, CheckpointError>> {
    let history = &view.source.history;
    let chunks: Box<dyn Iterator<Item = Result<HistoryChunk, _>>> = match is_descending {
        true => Box::new(history.iter_chunks_backward(keys)),
        false => Box::new(history.iter_chunks(keys)),
    };
    chunks.map(|chunk| chunk.map(StoredChunk::History))
}
