//! The ops in each chunk of the first format, and whether that release discarded a successful transfer.
//!
//! No checkpoint says either, so reads collect both from the chunks, a bounded part at a time.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use vsrlog::CheckpointError;

use super::FirstFormatIds;
use super::id_chunks::{OP_COLUMN, RecordLayout, decode_chunk};
use crate::ledger::checkpoint::build_format_error;
use crate::ledger::journal::{ChunkSource, StoredChunk};
use crate::results::TransferResult;

/// The chunks whose layouts one step reads.
const STEP_LAYOUT_COUNT: usize = 2_048;
/// The chunks that one step reads whole.
const STEP_CHUNK_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Catalog {
    /// Each chunk with a range that contains its ops. Ordered by the first op once all are listed.
    pub(super) chunks: Vec<(StoredChunk, RangeInclusive<u64>)>,
    /// The successful transfers in `chunks`, if the counters leave open whether all are stored.
    ok_record_count: u64,
    /// Whether no successful transfer was discarded. No counter distinguishes a discarded declined transfer
    /// from a repetition.
    pub(super) has_all_ok_records: bool,
}

#[derive(Default)]
struct CatalogSlot {
    /// The last op of the checkpoint that the catalog describes.
    last_op: u64,
    partial: Catalog,
    finished: Option<Arc<Catalog>>,
}

/// A cache that the reads of one replica share.
#[derive(Clone, Default)]
pub(in crate::ledger) struct SharedCatalog {
    slot: Arc<Mutex<CatalogSlot>>,
    /// The slices of id time in each import that a lookup has read, by its key.
    id_slices: Arc<Mutex<HashMap<u128, Arc<[u64]>>>>,
}

impl SharedCatalog {
    pub(super) fn find_id_slices(&self, import_key: u128) -> Option<Arc<[u64]>> {
        self.id_slices.lock().unwrap_or_else(PoisonError::into_inner).get(&import_key).cloned()
    }

    pub(super) fn insert_id_slices(&self, import_key: u128, slices: Arc<[u64]>) {
        self.id_slices.lock().unwrap_or_else(PoisonError::into_inner).insert(import_key, slices);
    }

    /// Does one step of work, and returns the catalog of `ids` once it is finished.
    pub(super) fn advance_catalog(
        &self,
        source: &ChunkSource,
        ids: &FirstFormatIds,
    ) -> Result<Option<Arc<Catalog>>, CheckpointError> {
        let mut slot = self.slot.lock().unwrap_or_else(PoisonError::into_inner);
        if slot.last_op != ids.last_op {
            *slot = CatalogSlot { last_op: ids.last_op, ..CatalogSlot::default() };
        }
        if slot.finished.is_none() && slot.partial.add_chunks(source, ids)? {
            slot.finished = Some(Arc::new(std::mem::take(&mut slot.partial)));
        }
        Ok(slot.finished.clone())
    }
}

impl Catalog {
    /// Returns whether that finished the catalog.
    fn add_chunks(
        &mut self,
        source: &ChunkSource,
        ids: &FirstFormatIds,
    ) -> Result<bool, CheckpointError> {
        let must_count = !ids.has_all_records() && ids.record_count >= ids.ok_transfer_count;
        let keys = FirstFormatIds::get_id_keys();
        let first_key = self.chunks.last().map_or(*keys.start(), |(chunk, _)| chunk.get_key() + 1);
        let step_count = if must_count { STEP_CHUNK_COUNT } else { STEP_LAYOUT_COUNT };
        let plan_read = |(key, size): (u128, usize)| {
            let read_size = if must_count { size } else { size.min(size_of::<RecordLayout>()) };
            (StoredChunk::Ordinary { key, size }, 0..read_size)
        };
        let chunks = source.checkpoint.iter_chunks(first_key..=*keys.end());
        let reads: Vec<_> = chunks.take(step_count).map(plan_read).collect();
        let mut records = Vec::new();
        for (&(chunk, _), bytes) in reads.iter().zip(source.read_ranges(&reads)?) {
            let key = chunk.get_key();
            let (layout, _) =
                RecordLayout::split_chunk(&bytes).ok_or_else(|| build_format_error(key))?;
            if must_count {
                decode_chunk(key, &bytes, &mut records)?;
                let ok_records =
                    records.drain(..).filter(|record| record.result == TransferResult::Ok as u8);
                self.ok_record_count += ok_records.count() as u64;
            }
            self.chunks.push((chunk, layout.get_bounds(OP_COLUMN)));
        }
        if reads.len() == step_count {
            return Ok(false);
        }
        self.chunks.sort_by_key(|(_, ops)| *ops.start());
        self.has_all_ok_records =
            ids.has_all_records() || (must_count && self.ok_record_count == ids.ok_transfer_count);
        Ok(true)
    }
}
