//! The index from transfer ids to pages of the journal.
//!
//! An entry has the time of an id, 24 or 44 [bits of its hash](super::hash_width), its op and its page, in
//! about 4 or 6 bytes. A match is only a candidate, which the page confirms. Id time is divided into
//! *groups*, each of which has a few sorted *runs* of chunks:
//!
//! | Bits of a key | 4 | 36, or 29 if sparse | 36 | 16 | 36, or 43 if sparse |
//! |---|---|---|---|---|---|
//! | Field | kind | group | run | index in the run | end of the last fingerprint |
//!
//! A key has 24 bits of a hash of either width.
//! A chunk is a *directory*, which has the first fingerprint of each page, and then the pages.

use std::ops::{Range, RangeInclusive};

use vsrlog::CheckpointError;
use zerocopy::IntoBytes;

use super::PAGE_SIZE;
use super::chunk_cache::ChunkCache;
use super::hash_width::HashWidth;
use super::source::{ChunkSource, StoredChunk};
use crate::ledger::checkpoint::{ChunkKind, Layout, build_format_error};
use crate::ledger::history::PERIOD_MS;
use crate::records::get_id_time_ms;

/// The bits of a hash in a key.
const KEY_HASH_BITS: u32 = HashWidth::Narrow.count_stored_bits();
/// The bits of a key between its group and its fingerprint.
const POSITION_BITS: u32 = 52;
const CHUNK_INDEX_BITS: u32 = 16;
const MAX_PAGE_ENTRIES: usize = 1 << 14;
const DIRECTORY_ENTRY_SIZE: usize = size_of::<u64>();

/// The fingerprint without the bits of its group, the op, and the index of the journal's page.
pub(super) type Entry = [u64; 3];
type EntryLayout = Layout<3>;

/// A division of id time into groups. An id is in one tier, and a lookup searches all of a width.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Tier {
    kind: ChunkKind,
    pub(super) group_ms: u64,
    pub(super) is_history: bool,
    pub(super) width: HashWidth,
    pub(super) typical_entry_size: usize,
}

impl Tier {
    /// History chunks of one period each, for ids that arrive in order and at a high rate.
    const DENSE: Self = Self {
        kind: ChunkKind::DenseIndex,
        group_ms: PERIOD_MS,
        is_history: true,
        width: HashWidth::Narrow,
        typical_entry_size: 4,
    };
    /// Ordinary chunks of about 9 minutes each, for all other ids. Their runs are merged.
    pub(super) const OPEN: Self = Self {
        kind: ChunkKind::OpenIndex,
        group_ms: 128 * PERIOD_MS,
        is_history: false,
        width: HashWidth::Narrow,
        typical_entry_size: 7,
    };
    /// History chunks for the runs of [`Tier::OPEN`] that are large, or whose group has left the window.
    pub(super) const SPARSE: Self =
        Self { kind: ChunkKind::SparseIndex, is_history: true, ..Self::OPEN };

    /// Returns the dense, the sparse and the open tier of `width`.
    pub(super) fn get_tiers(width: HashWidth) -> [Self; 3] {
        let widen_tier = |tier, kind| Self { kind, width, typical_entry_size: 5, ..tier };
        match width {
            HashWidth::Narrow => [Self::DENSE, Self::SPARSE, Self::OPEN],
            HashWidth::Wide => [
                widen_tier(Self::DENSE, ChunkKind::WideDenseIndex),
                widen_tier(Self::SPARSE, ChunkKind::WideSparseIndex),
                widen_tier(Self::OPEN, ChunkKind::WideOpenIndex),
            ],
        }
    }

    pub(super) fn iter_all_tiers() -> impl Iterator<Item = Self> {
        [HashWidth::Narrow, HashWidth::Wide].into_iter().flat_map(Self::get_tiers)
    }

    /// Returns the number of entries that always fit in a chunk: they have at most 15 bytes, or 17 if wide.
    pub(super) fn get_chunk_capacity(self) -> usize {
        match self.width {
            HashWidth::Narrow => 1 << 16,
            HashWidth::Wide => 1 << 15,
        }
    }

    /// Returns the size of a *suffix*, which is a fingerprint without the bits of its group.
    fn count_suffix_bits(self) -> u32 {
        self.group_ms.ilog2() + self.width.count_stored_bits()
    }

    /// Returns the number of leading bits of a suffix that a key has.
    fn count_key_bits(self) -> u32 {
        self.group_ms.ilog2() + KEY_HASH_BITS
    }

    fn get_suffix(self, fingerprint: u128) -> u64 {
        fingerprint as u64 & ((1 << self.count_suffix_bits()) - 1)
    }

    /// Returns the bounds of the last suffix in the chunk under `key`.
    pub(super) fn get_last_suffix_bounds(self, key: u128) -> RangeInclusive<u64> {
        let shift = self.count_suffix_bits() - self.count_key_bits();
        let start = self.get_suffix(key << shift);
        start..=start + ((1 << shift) - 1)
    }

    pub(super) fn compose_key(self, group: u64, run: u64, index: usize, suffix: u64) -> u128 {
        assert!(index < 1 << CHUNK_INDEX_BITS, "a run has {index} chunks");
        let position = (run << CHUNK_INDEX_BITS | index as u64) % (1 << POSITION_BITS);
        let prefix = u128::from(group) << POSITION_BITS | u128::from(position);
        let leading_bits = suffix >> (self.count_suffix_bits() - self.count_key_bits());
        self.kind.compose_key(prefix << self.count_key_bits() | u128::from(leading_bits))
    }

    /// Returns the group and the run of `key`.
    pub(super) fn split_key(self, key: u128) -> (u64, u64) {
        let prefix = (key - self.kind.compose_key(0)) >> self.count_key_bits();
        (
            (prefix >> POSITION_BITS) as u64,
            (prefix as u64 % (1 << POSITION_BITS)) >> CHUNK_INDEX_BITS,
        )
    }

    pub(super) fn get_keys(self, groups: RangeInclusive<u64>) -> RangeInclusive<u128> {
        let group_key_count = 1 << (POSITION_BITS + self.count_key_bits());
        self.compose_key(*groups.start(), 0, 0, 0)
            ..=self.compose_key(*groups.end(), 0, 0, 0) + (group_key_count - 1)
    }

    pub(super) fn list_chunks(
        self,
        source: &ChunkSource,
        groups: RangeInclusive<u64>,
    ) -> Result<Vec<StoredChunk>, CheckpointError> {
        match self.is_history {
            true => source.iter_history_chunks(self.get_keys(groups)).collect(),
            false => Ok(source.list_ordinary_chunks(self.get_keys(groups))),
        }
    }
}

/// Replaces `bytes` with the chunk of 1 to [`Tier::get_chunk_capacity`] sorted `entries`.
pub(super) fn encode_chunk(mut entries: &[Entry], bytes: &mut Vec<u8>) {
    let mut directory = Vec::new();
    bytes.clear();
    while !entries.is_empty() {
        bytes.resize(bytes.len().next_multiple_of(PAGE_SIZE), 0);
        directory.push(entries[0][0]);
        let (count, capacity) =
            (entries.len().min(MAX_PAGE_ENTRIES), PAGE_SIZE - EntryLayout::PAGE_HEADER_SIZE);
        entries =
            &entries[EntryLayout::pack_page(count, capacity, |index| (entries[index], 0), bytes)..];
    }
    bytes.splice(..0, directory.as_bytes().iter().copied());
}

fn get_directory_size(chunk_size: usize) -> usize {
    (chunk_size.div_ceil(DIRECTORY_ENTRY_SIZE + PAGE_SIZE) * DIRECTORY_ENTRY_SIZE).min(chunk_size)
}

/// Passes the first `M` columns of each entry of `bytes`, which is the chunk under `key`, to `visit`.
#[inline(always)]
pub(super) fn visit_entries<const M: usize>(
    key: u128,
    bytes: &[u8],
    mut visit: impl FnMut([u64; M]),
) -> Result<(), CheckpointError> {
    for page in bytes[get_directory_size(bytes.len())..].chunks(PAGE_SIZE) {
        let (layout, rows) =
            EntryLayout::split_page(page).ok_or_else(|| build_format_error(key))?;
        (0..layout.count_rows()).for_each(|index| visit(layout.decode_first_columns(rows, index)));
    }
    Ok(())
}

/// The fingerprints that one chunk can hold.
struct ChunkSearch<'a> {
    tier: Tier,
    chunk: StoredChunk,
    fingerprints: &'a [u128],
}

/// Returns the op and the page index of each entry of `width` that matches one of `ids`, in ascending order
/// and without repetitions. It reads directories, and then pages.
pub(super) fn find_candidates(
    source: &ChunkSource,
    cache: &mut ChunkCache,
    width: HashWidth,
    ids: &[u128],
) -> Result<Vec<[u64; 2]>, CheckpointError> {
    let compute_fingerprint =
        |id| width.compose_fingerprint(get_id_time_ms(id), width.compute_hash(id));
    let mut fingerprints: Vec<_> = ids.iter().map(|&id| compute_fingerprint(id)).collect();
    fingerprints.sort_unstable();
    fingerprints.dedup();
    let searches = plan_chunk_searches(source, width, &fingerprints)?;
    let directory_ranges: Vec<_> = searches
        .iter()
        .map(|search| (search.chunk, 0..get_directory_size(search.chunk.get_size())))
        .collect();
    let (mut page_searches, mut page_ranges) = (Vec::new(), Vec::new());
    cache.visit_ranges(source, &directory_ranges, |index, directory| {
        for (range, page_search) in searches[index].plan_page_searches(directory)? {
            page_ranges.push((page_search.chunk, range));
            page_searches.push(page_search);
        }
        Ok(())
    })?;
    let mut candidates = Vec::new();
    cache.visit_ranges(source, &page_ranges, |index, page| {
        page_searches[index].collect_candidates(page, &mut candidates)
    })?;
    candidates.sort_unstable();
    candidates.dedup();
    Ok(candidates)
}

fn plan_chunk_searches<'a>(
    source: &ChunkSource,
    width: HashWidth,
    fingerprints: &'a [u128],
) -> Result<Vec<ChunkSearch<'a>>, CheckpointError> {
    let mut searches = Vec::new();
    for tier in Tier::get_tiers(width) {
        let get_group = |fingerprint: u128| (fingerprint >> tier.count_suffix_bits()) as u64;
        for group_fingerprints in fingerprints.chunk_by(|&a, &b| get_group(a) == get_group(b)) {
            let group = get_group(group_fingerprints[0]);
            let chunks = tier.list_chunks(source, group..=group)?;
            let get_run = |chunk: &StoredChunk| tier.split_key(chunk.get_key()).1;
            for run_chunks in chunks.chunk_by(|first, second| get_run(first) == get_run(second)) {
                // Equal fingerprints can continue in the next chunk.
                let mut first_suffix = 0;
                for &chunk in run_chunks {
                    let bounds = tier.get_last_suffix_bounds(chunk.get_key());
                    let suffixes =
                        std::mem::replace(&mut first_suffix, *bounds.start())..=*bounds.end();
                    let fingerprints = select_fingerprints(tier, group_fingerprints, suffixes);
                    if !fingerprints.is_empty() {
                        searches.push(ChunkSearch { tier, chunk, fingerprints });
                    }
                }
            }
        }
    }
    Ok(searches)
}

/// Returns those of the `fingerprints` of one group that have one of `suffixes`.
fn select_fingerprints(
    tier: Tier,
    fingerprints: &[u128],
    suffixes: RangeInclusive<u64>,
) -> &[u128] {
    let start = fingerprints
        .partition_point(|&fingerprint| tier.get_suffix(fingerprint) < *suffixes.start());
    let later = &fingerprints[start..];
    &later[..later.partition_point(|&fingerprint| tier.get_suffix(fingerprint) <= *suffixes.end())]
}

impl ChunkSearch<'_> {
    /// Divides the search by the chunk's `directory`, and returns the bytes of each part's page.
    fn plan_page_searches(
        &self,
        directory: &[u8],
    ) -> Result<Vec<(Range<usize>, Self)>, CheckpointError> {
        let first_suffixes: Vec<_> =
            directory.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)).collect();
        if first_suffixes.iter().any(|&suffix| suffix != self.tier.get_suffix(suffix.into())) {
            return Err(build_format_error(self.chunk.get_key()));
        }
        let plan_search = |(index, &first_suffix): (usize, &u64)| {
            let last_suffix = first_suffixes.get(index + 1).copied().unwrap_or(u64::MAX);
            let fingerprints =
                select_fingerprints(self.tier, self.fingerprints, first_suffix..=last_suffix);
            let start = directory.len() + index * PAGE_SIZE;
            let range = start..self.chunk.get_size().min(start + PAGE_SIZE);
            (!fingerprints.is_empty()).then_some((range, Self { fingerprints, ..*self }))
        };
        Ok(first_suffixes.iter().enumerate().filter_map(plan_search).collect())
    }

    fn collect_candidates(
        &self,
        page: &[u8],
        candidates: &mut Vec<[u64; 2]>,
    ) -> Result<(), CheckpointError> {
        let (layout, rows) = EntryLayout::split_page(page)
            .ok_or_else(|| build_format_error(self.chunk.get_key()))?;
        let get_suffix = |index| layout.decode_first_columns::<1>(rows, index)[0];
        let mut start = 0;
        for suffix in self.fingerprints.iter().map(|&fingerprint| self.tier.get_suffix(fingerprint))
        {
            let mut end = layout.count_rows();
            while start < end {
                let middle = start.midpoint(end);
                if get_suffix(middle) < suffix { start = middle + 1 } else { end = middle }
            }
            while start < layout.count_rows() && get_suffix(start) == suffix {
                let [_, op, page_index] = layout.decode_row(rows, start);
                candidates.push([op, page_index]);
                start += 1;
            }
        }
        Ok(())
    }
}
