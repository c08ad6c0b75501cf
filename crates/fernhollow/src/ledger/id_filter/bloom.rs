//! A Bloom filter of fixed size, which replaces the runs of the wide ids once those would outgrow their memory.
//!
//! Runs cover a period whole or not at all, and each new id of an uncovered period reads a page for every million
//! stored ones. This filter has more false matches as it fills instead. `journal/crowded-milliseconds.md` has the figures.
//!
//! Successive checkpoints share its bits. They are only ever set, so an earlier checkpoint sees only more false matches.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::CheckpointError;

use super::BURST_SIZE;
use super::loader::StoredIds;
use crate::ledger::digest::mix_bits;
use crate::ledger::history::PERIOD_MS;
use crate::ledger::journal::{Fingerprint, HashWidth, WIDE_HASH_BITS};
use crate::records::get_id_time_ms;
use crate::table::prefetch;

const BLOCK_WORD_COUNT: usize = 8;
/// With this many ids in a block, a third of all new ids match.
const MAX_IDS_PER_BLOCK: usize = 128;
/// With this many, one in 1,000 does.
const ACCURATE_IDS_PER_BLOCK: usize = 32;

/// A cache line. A fingerprint has one bit in each word.
#[derive(Default)]
#[repr(align(64))]
struct Block([AtomicU64; BLOCK_WORD_COUNT]);

/// The bits of one fingerprint.
#[derive(Clone, Copy)]
struct Probe<'a> {
    block: &'a Block,
    /// Each byte selects the bit of one word.
    bit_indexes: [u8; BLOCK_WORD_COUNT],
}

impl<'a> Probe<'a> {
    #[inline(always)]
    fn iter_masks(self) -> impl Iterator<Item = (&'a AtomicU64, u64)> {
        self.block.0.iter().zip(self.bit_indexes.map(|index| 1 << (index % 64)))
    }
}

#[derive(Clone)]
pub(super) struct BloomFilter {
    blocks: Arc<[Block]>,
    /// It has every stored wide id of these periods.
    periods: Range<u64>,
    /// Contains the time of each id that was inserted.
    id_times_ms: Range<u64>,
    id_count: usize,
}

/// The periods that a filter must and may cover.
pub(super) struct Coverage {
    pub(super) window_periods: Range<u64>,
    /// The last of `window_periods`, in which new ids arrive.
    pub(super) needed_periods: Range<u64>,
}

impl BloomFilter {
    /// Returns a filter of `word_count` words of 4 bytes for the needed periods of `stored_ids`, which continues
    /// `previous` if possible. Returns `None` if runs suffice, or if those periods have too many ids even for this filter.
    pub(super) fn derive_filter(
        previous: Option<&Self>,
        word_count: usize,
        stored_ids: &StoredIds<'_>,
        Coverage { window_periods, needed_periods }: Coverage,
    ) -> Result<Option<Self>, CheckpointError> {
        let block_count = word_count / (size_of::<Block>() / size_of::<u32>());
        // A merge of runs needs their memory twice.
        let (min_count, max_count) =
            (word_count / 2, block_count.saturating_mul(MAX_IDS_PER_BLOCK));
        let Some(needed_count) = stored_ids.count_ids(needed_periods.clone(), max_count)? else {
            return Ok(None);
        };
        let mut filter = previous.cloned().filter(|filter| {
            filter.id_count <= (2 * needed_count).max(block_count * ACCURATE_IDS_PER_BLOCK)
                // New accounts lower `word_count`.
                && filter.blocks.len() <= block_count + block_count / 8
        });
        if let Some(Self { periods, .. }) = &mut filter {
            let clamp_period =
                |period: u64| period.max(window_periods.start).min(window_periods.end);
            *periods = clamp_period(periods.start)..clamp_period(periods.end);
            if stored_ids.count_ids(periods.clone(), min_count)?.is_some() {
                filter = None;
            }
        }
        let mut filter = match filter {
            Some(filter) => filter,
            None if needed_count <= min_count => return Ok(None),
            None => Self::new(block_count, needed_periods.end),
        };
        let Range { start, end } = filter.periods;
        filter.periods = start.min(needed_periods.start)..needed_periods.end;
        let is_complete = filter.load_periods(stored_ids, filter.periods.start..start)?
            && filter.load_periods(stored_ids, end..needed_periods.end)?;
        Ok(is_complete.then_some(filter))
    }

    fn new(block_count: usize, period: u64) -> Self {
        let blocks = (0..block_count).map(|_| Block::default()).collect();
        Self { blocks, periods: period..period, id_times_ms: 0..0, id_count: 0 }
    }

    pub(super) fn get_periods(&self) -> Range<u64> {
        self.periods.clone()
    }

    /// Returns its size in words of 4 bytes.
    pub(super) fn count_words(&self) -> usize {
        size_of_val(&*self.blocks) / size_of::<u32>()
    }

    /// Inserts the stored ids of `periods`, and returns whether all of them could be read.
    fn load_periods(
        &mut self,
        stored_ids: &StoredIds<'_>,
        periods: Range<u64>,
    ) -> Result<bool, CheckpointError> {
        let insert_part = |part: &[Fingerprint]| {
            self.set_bits(part.iter().copied());
            (part[0].id_time_ms..part[part.len() - 1].id_time_ms + 1, part.len())
        };
        let (start, parts) =
            stored_ids.read_periods(periods.clone(), |_| usize::MAX, insert_part)?;
        parts.into_iter().for_each(|(_, (times_ms, count))| self.record_ids(times_ms, count));
        Ok(start <= periods.start)
    }

    /// Inserts the `hashes` of new ids with `id_time_ms`, if it covers that time.
    pub(super) fn insert_hashes(
        &mut self,
        id_time_ms: u64,
        hashes: impl ExactSizeIterator<Item = u64> + Clone,
    ) {
        if self.periods.contains(&(id_time_ms / PERIOD_MS)) {
            self.record_ids(id_time_ms..id_time_ms + 1, hashes.len());
            self.set_bits(hashes.map(|hash| Fingerprint { id_time_ms, hash }));
        }
    }

    fn record_ids(&mut self, times_ms: Range<u64>, id_count: usize) {
        let Range { start, end } = if self.id_count == 0 { &times_ms } else { &self.id_times_ms };
        self.id_times_ms = times_ms.start.min(*start)..times_ms.end.max(*end);
        self.id_count += id_count;
    }

    /// The filter of a checkpoint reaches other threads through a lock, which publishes these bits.
    fn set_bits(&self, fingerprints: impl Iterator<Item = Fingerprint> + Clone) {
        let mut later_fingerprints = fingerprints.clone().skip(BURST_SIZE);
        for fingerprint in fingerprints {
            later_fingerprints.next().inspect(|&later| prefetch(self.locate_bits(later).block));
            for (word, mask) in self.locate_bits(fingerprint).iter_masks() {
                word.fetch_or(mask, Ordering::Relaxed);
            }
        }
    }

    /// The ascending hashes of one millisecond have ascending blocks, apart from one wraparound.
    #[inline(always)]
    fn locate_bits(&self, Fingerprint { id_time_ms, hash }: Fingerprint) -> Probe<'_> {
        let key = (hash << (u64::BITS - WIDE_HASH_BITS)).wrapping_add(mix_bits(id_time_ms));
        let index = (u128::from(key) * self.blocks.len() as u128) >> u64::BITS;
        Probe { block: &self.blocks[index as usize], bit_indexes: mix_bits(key).to_le_bytes() }
    }

    /// Appends each of `ids` that may have been inserted to `matches`.
    pub(super) fn collect_matches(&self, ids: &[u128], matches: &mut Vec<u128>) {
        let mut probes = Vec::new();
        for ids in ids.chunks(BURST_SIZE) {
            for &id in ids.iter().filter(|&&id| self.id_times_ms.contains(&get_id_time_ms(id))) {
                let probe = self.locate_bits(Fingerprint::from_id(id, HashWidth::Wide));
                prefetch(probe.block);
                probes.push((id, probe));
            }
            for (id, probe) in probes.drain(..) {
                let missing_bits = (probe.iter_masks())
                    .fold(0, |bits, (word, mask)| bits | mask & !word.load(Ordering::Relaxed));
                matches.extend((missing_bits == 0).then_some(id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::compose_transfer_id;

    #[test]
    fn all_inserted_ids_match_and_others_at_the_documented_rate() {
        const BLOCK_COUNT: usize = 2_000;
        for (ids_per_block, max_ratio) in
            [(ACCURATE_IDS_PER_BLOCK, 0.0015), (MAX_IDS_PER_BLOCK, 0.34)]
        {
            let id_count = BLOCK_COUNT * ids_per_block;
            let ids: Vec<_> =
                (0..2 * id_count).map(|index| compose_transfer_id(7, index as u128)).collect();
            let mut filter = BloomFilter { periods: 0..1, ..BloomFilter::new(BLOCK_COUNT, 0) };
            filter.insert_hashes(
                7,
                ids[..id_count].iter().map(|&id| HashWidth::Wide.compute_hash(id)),
            );

            let mut matches = Vec::new();
            filter.collect_matches(&ids, &mut matches);

            assert!(matches.starts_with(&ids[..id_count]));
            let ratio = (matches.len() - id_count) as f64 / id_count as f64;
            assert!(
                ratio < max_ratio,
                "{ratio} of new ids match with {ids_per_block} ids per block"
            );
        }
    }
}
