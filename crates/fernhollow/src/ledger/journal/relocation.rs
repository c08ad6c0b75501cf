//! Copies the chunks of ops whose ids are above the window to the end of the history.
//!
//! After a reset of log time, the window will reach those ids again, so their records must stay. But the history
//! releases and deletes only a prefix. A copy has the same key and a later stamp, so readers find it in place of the
//! original, and the ops after the original can be released.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vsrlog::{CheckpointError, CheckpointWriter};

use super::index_chunks::Tier;
use super::transfer_chunks::visit_records;
use super::{ChunkSource, StoredChunk};
use crate::ledger::RESIDENT_BYTES_PER_ID;
use crate::ledger::checkpoint::{ChunkKind, split_op_key};
use crate::ledger::history::PERIOD_MS;
use crate::records::get_id_time_ms;

/// A copy must fit in the reserve of a full disk, whose margin is 1/32 of the disk, within 4 to 64 MiB.
const MAX_COPY_SIZE: usize = 32 << 20;
const SMALL_COPY_SIZE: usize = 1 << 20;
/// A copy above [`SMALL_COPY_SIZE`] must release this multiple of its size.
const MIN_RELEASE_FACTOR: usize = 64;
/// Bounds the size of a record and its entry of the index.
const MAX_BYTES_PER_ID: u64 = 100;

/// Returns how many records can stay pinned for any time: their copy is allowed, and the ops that await it
/// fit in `budget_bytes`.
pub(in crate::ledger) fn compute_max_copied_count(budget_bytes: Option<u64>) -> u64 {
    let size =
        (budget_bytes.unwrap_or(u64::MAX) / MIN_RELEASE_FACTOR as u64).max(SMALL_COPY_SIZE as u64);
    (size / RESIDENT_BYTES_PER_ID).min(MAX_COPY_SIZE as u64 / MAX_BYTES_PER_ID)
}

pub(super) struct Relocation {
    /// The ops to copy. The previous checkpoint has them in its resident history.
    pub(super) copied_ops: Vec<Range<u64>>,
    /// The ops that are released if the copy is made.
    pub(super) released_ops: Range<u64>,
    pub(super) window_start_ms: u64,
    pub(super) stamp: u64,
}

fn iter_journal_chunks(
    source: &ChunkSource,
    ops: Range<u64>,
) -> impl Iterator<Item = Result<StoredChunk, CheckpointError>> {
    let chunks = source.iter_history_chunks(ChunkKind::Journal.get_keys_from_op(ops.start));
    chunks
        .take_while(move |chunk| !chunk.as_ref().is_ok_and(|chunk| get_last_op(*chunk) >= ops.end))
}

fn get_last_op(chunk: StoredChunk) -> u64 {
    split_op_key(chunk.get_key()).0
}

impl Relocation {
    /// Copies the records, and the index of those that are not below the window. Returns a time after that of each
    /// other id, or `None` if the copy would be too large.
    pub(super) fn copy_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<Option<u64>, CheckpointError> {
        let checkpoint = writer.get_previous().clone();
        let source = ChunkSource { history: checkpoint.get_resident_history(), checkpoint };
        let (mut chunks, mut size) = (BTreeMap::new(), 0);
        for chunk in
            self.copied_ops.iter().flat_map(|ops| iter_journal_chunks(&source, ops.clone()))
        {
            let chunk = chunk?;
            size += chunk.get_size();
            if size > MAX_COPY_SIZE {
                return Ok(None);
            }
            chunks.insert(chunk.get_key(), chunk);
        }
        if !self.is_copy_allowed(&source, size)? {
            return Ok(None);
        }

        let (mut periods, mut expired_end_ms) = (BTreeSet::new(), 0);
        for (&key, &chunk) in &chunks {
            visit_records(
                key,
                &source.read_chunks(&[chunk])?[0],
                |_: [u64; 2]| true,
                |(record, _)| match get_id_time_ms(record.id) {
                    time_ms if time_ms < self.window_start_ms => {
                        expired_end_ms = expired_end_ms.max(time_ms + 1);
                    }
                    time_ms => _ = periods.insert(time_ms / PERIOD_MS),
                },
            )?;
        }
        for tier in Tier::iter_all_tiers().filter(|tier| tier.is_history) {
            for group in
                BTreeSet::from_iter(periods.iter().map(|period| period * PERIOD_MS / tier.group_ms))
            {
                let index_chunks = tier.list_chunks(&source, group..=group)?;
                chunks.extend(index_chunks.into_iter().map(|chunk| (chunk.get_key(), chunk)));
            }
        }
        if !self.is_copy_allowed(&source, chunks.values().map(|chunk| chunk.get_size()).sum())? {
            return Ok(None);
        }
        for (key, chunk) in chunks {
            writer.write_history_chunk(key, self.stamp, &source.read_chunks(&[chunk])?[0])?;
        }
        Ok(Some(expired_end_ms))
    }

    /// Returns whether a copy of `size` bytes releases enough of the journal.
    fn is_copy_allowed(&self, source: &ChunkSource, size: usize) -> Result<bool, CheckpointError> {
        if size > MAX_COPY_SIZE {
            return Ok(false);
        }
        let required_size = if size > SMALL_COPY_SIZE { size * MIN_RELEASE_FACTOR } else { size };
        let mut released_size = 0;
        for chunk in iter_journal_chunks(source, self.released_ops.clone()) {
            let chunk = chunk?;
            if !self.copied_ops.iter().any(|ops| ops.contains(&get_last_op(chunk))) {
                released_size += chunk.get_size();
            }
            if released_size >= required_size {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
