//! Lists and reads whole chunks of stored ids, in either format, for the filter.

use std::ops::Range;

use vsrlog::CheckpointError;

use super::index_chunks::{Tier, visit_entries};
use super::{ChunkSource, HashWidth, JournalState, StoredChunk};
use crate::ledger::first_format;
use crate::records::get_id_time_ms;

/// No chunk has ids on both sides of a multiple of this time.
pub(in crate::ledger) const LISTED_GROUP_MS: u64 = Tier::SPARSE.group_ms;

/// The hash has at least the bits that the index on disk has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::ledger) struct Fingerprint {
    pub(in crate::ledger) id_time_ms: u64,
    pub(in crate::ledger) hash: u64,
}

impl Fingerprint {
    pub(in crate::ledger) fn from_id(id: u128, width: HashWidth) -> Self {
        Self { id_time_ms: get_id_time_ms(id), hash: width.compute_hash(id) }
    }
}

pub(in crate::ledger) struct IdChunk {
    chunk: StoredChunk,
    width: HashWidth,
    /// The time from which its entries count, or `None` if it has the first format.
    group_start_ms: Option<u64>,
    pub(in crate::ledger) last_time_ms: u64,
    /// The ids that it typically has, as entries of the index. A chunk of the first format has fewer,
    /// but takes as long to read.
    pub(in crate::ledger) entry_count: usize,
}

impl IdChunk {
    /// Fills the empty `fingerprints` in ascending order.
    pub(in crate::ledger) fn read_fingerprints(
        &self,
        source: &ChunkSource,
        fingerprints: &mut Vec<Fingerprint>,
    ) -> Result<(), CheckpointError> {
        let (key, bytes) =
            (self.chunk.get_key(), source.read_chunks(&[self.chunk])?.swap_remove(0));
        if let Some(start_ms) = self.group_start_ms {
            return visit_entries(key, &bytes, |[suffix]| {
                let (time_ms, hash) = self.width.split_fingerprint(suffix);
                fingerprints.push(Fingerprint { id_time_ms: start_ms + time_ms, hash });
            });
        }
        let ids = first_format::decode_ids(key, &bytes)?;
        fingerprints.extend(ids.map(|id| Fingerprint::from_id(id, self.width)));
        (fingerprints.chunk_by_mut(|first, second| first.id_time_ms == second.id_time_ms))
            .for_each(<[_]>::sort_unstable);
        Ok(())
    }
}

impl JournalState {
    /// Returns the chunks of `source` that can have ids with `width` and `times_ms`, which are within one
    /// multiple of [`LISTED_GROUP_MS`] and not empty.
    pub(in crate::ledger) fn list_id_chunks(
        &self,
        source: &ChunkSource,
        width: HashWidth,
        times_ms: Range<u64>,
    ) -> Result<Vec<IdChunk>, CheckpointError> {
        let (first_ms, last_ms, mut chunks) = (times_ms.start, times_ms.end - 1, Vec::new());
        if !self
            .iter_id_times_ms(width)
            .any(|range| *range.start() <= last_ms && first_ms <= *range.end())
        {
            return Ok(chunks);
        }
        for tier in Tier::get_tiers(width) {
            for chunk in
                tier.list_chunks(source, first_ms / tier.group_ms..=last_ms / tier.group_ms)?
            {
                let start_ms = tier.split_key(chunk.get_key()).0 * tier.group_ms;
                let last_suffix = *tier.get_last_suffix_bounds(chunk.get_key()).end();
                let last_time_ms = start_ms + width.split_fingerprint(last_suffix).0;
                let entry_count = chunk.get_size().div_ceil(tier.typical_entry_size);
                chunks.push(IdChunk {
                    chunk,
                    width,
                    group_start_ms: Some(start_ms),
                    last_time_ms,
                    entry_count,
                });
            }
        }
        if width == HashWidth::Narrow
            && let Some(old_times_ms) = self.first_format.map(|ids| ids.get_id_times_ms())
        {
            let times_ms = first_ms.max(*old_times_ms.start())..=last_ms.min(*old_times_ms.end());
            for (chunk, last_time_ms) in first_format::list_chunks(source, times_ms) {
                let entry_count = chunk.get_size().div_ceil(Tier::SPARSE.typical_entry_size);
                chunks.push(IdChunk {
                    chunk,
                    width,
                    group_start_ms: None,
                    last_time_ms,
                    entry_count,
                });
            }
        }
        chunks.retain(|chunk| chunk.last_time_ms >= first_ms);
        Ok(chunks)
    }
}
