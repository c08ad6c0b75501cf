//! An immutable set of the wide fingerprints of one period, at about 4.4 bytes each.
//!
//! The leading bits of a hash select one of the *buckets* of its millisecond, whose number follows the
//! number of hashes. A search therefore has two cache misses, however many ids share that millisecond.

use std::ops::Range;

use super::{BURST_SIZE, FilterRun};
use crate::ledger::history::PERIOD_MS;
use crate::ledger::journal::{Fingerprint, HashWidth, WIDE_HASH_BITS};
use crate::records::get_id_time_ms;
use crate::table::prefetch;

/// A bucket has between this many hashes and twice as many, on average.
const MIN_BUCKET_SIZE: usize = 8;
/// The values that are compared at once. Few buckets have more.
const WINDOW_SIZE: usize = 24;
/// The bits of a hash that its value lacks.
const HIGH_BITS: u32 = WIDE_HASH_BITS - u32::BITS;
const TIME_WORD_COUNT: usize = PERIOD_MS as usize / 64;

/// The hashes of one millisecond.
#[derive(Clone, Copy)]
struct Section {
    /// The id time within the period.
    time_ms: u16,
    bucket_bits: u8,
    first_bucket: u32,
    /// Its first index in [`WideRun::high_parts`].
    first_high_part: u32,
}

impl Section {
    fn get_buckets(self) -> Range<usize> {
        self.first_bucket as usize..self.first_bucket as usize + (1 << self.bucket_bits)
    }

    #[inline(always)]
    fn get_bucket_shift(self) -> u32 {
        WIDE_HASH_BITS - u32::from(self.bucket_bits)
    }

    #[inline(always)]
    fn locate_bucket(self, hash: u64) -> usize {
        self.first_bucket as usize + (hash >> self.get_bucket_shift()) as usize
    }

    /// Returns whether a bucket and a value together omit bits of a hash.
    #[inline(always)]
    fn has_high_parts(self) -> bool {
        u32::from(self.bucket_bits) < HIGH_BITS
    }
}

pub(super) struct WideRun {
    /// In ascending order of time.
    sections: Vec<Section>,
    /// For every 64 ms, a bit for each time that has a section, and the index of the first of those.
    time_words: Box<[(u64, u16); TIME_WORD_COUNT]>,
    /// The index of the first value of each bucket, and then their count.
    offsets: Vec<u32>,
    /// The low 32 bits of each hash, in any order within a bucket.
    values: Vec<u32>,
    /// The other bits, for the sections that [need them](Section::has_high_parts). Only a merge reads them.
    high_parts: Vec<u16>,
}

impl Default for WideRun {
    fn default() -> Self {
        Self {
            sections: Vec::new(),
            time_words: Box::new([(0, 0); TIME_WORD_COUNT]),
            offsets: vec![0],
            values: Vec::new(),
            high_parts: Vec::new(),
        }
    }
}

impl WideRun {
    /// Adds `hash_count` `hashes` with `id_time_ms`, which is later than all earlier times of the run. It is a
    /// counting sort, whose memory accesses are sequential if the hashes are a few ascending sequences.
    pub(super) fn append_section(
        &mut self,
        id_time_ms: u64,
        hash_count: usize,
        hashes: impl Iterator<Item = u64> + Clone,
    ) {
        let Self { sections, time_words, offsets, values, high_parts } = self;
        let section = Section {
            time_ms: (id_time_ms % PERIOD_MS) as u16,
            bucket_bits: (hash_count / MIN_BUCKET_SIZE).max(1).ilog2() as u8,
            first_bucket: offsets.len() as u32 - 1,
            first_high_part: high_parts.len() as u32,
        };
        assert!(
            sections.last().is_none_or(|last| last.time_ms < section.time_ms),
            "id_time_ms {id_time_ms} does not ascend"
        );
        let (time_bits, first_section) = &mut time_words[usize::from(section.time_ms / 64)];
        *first_section = sections.len() as u16 - time_bits.count_ones() as u16;
        *time_bits |= 1 << (section.time_ms % 64);
        sections.push(section);
        // The end offset of a bucket is first its size, and then the index of its next value.
        offsets.resize(section.get_buckets().end + 1, 0);
        let ends = &mut offsets[1..];
        hashes.clone().for_each(|hash| ends[section.locate_bucket(hash)] += 1);
        let (first_value, mut value_count) = (values.len(), values.len() as u32);
        for end in &mut ends[section.get_buckets()] {
            value_count += std::mem::replace(end, value_count);
        }
        assert_eq!(value_count as usize, first_value + hash_count);
        values.resize(first_value + hash_count, 0);
        high_parts.resize(high_parts.len() + usize::from(section.has_high_parts()) * hash_count, 0);
        let (values, high_parts) =
            (&mut values[..], &mut high_parts[section.first_high_part as usize..]);
        hashes.for_each(|hash| {
            let end = &mut ends[section.locate_bucket(hash)];
            let index = std::mem::replace(end, *end + 1) as usize;
            values[index] = hash as u32;
            if let Some(high_part) = high_parts.get_mut(index - first_value) {
                *high_part = (hash >> u32::BITS) as u16;
            }
        });
    }

    pub(super) fn free_spare_capacity(&mut self) {
        self.sections.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self.values.shrink_to_fit();
        self.high_parts.shrink_to_fit();
    }

    #[inline(always)]
    fn locate_values(&self, buckets: Range<usize>) -> Range<usize> {
        self.offsets[buckets.start] as usize..self.offsets[buckets.end] as usize
    }

    #[inline(always)]
    fn iter_hashes(&self, section: Section) -> impl Iterator<Item = u64> + Clone {
        let first_value = self.locate_values(section.get_buckets()).start;
        let high_parts = &self.high_parts[section.first_high_part as usize..];
        section.get_buckets().flat_map(move |bucket| {
            let prefix =
                (bucket as u64 - u64::from(section.first_bucket)) << section.get_bucket_shift();
            self.locate_values(bucket..bucket + 1).map(move |index| {
                let high_bits = match section.has_high_parts() {
                    true => u64::from(high_parts[index - first_value]) << u32::BITS,
                    false => prefix,
                };
                high_bits | u64::from(self.values[index])
            })
        })
    }

    fn compute_union(runs: &[&Self]) -> Self {
        let mut sections: Vec<_> = runs
            .iter()
            .flat_map(|&run| run.sections.iter().map(move |&section| (run, section)))
            .collect();
        sections.sort_by_key(|(_, section)| section.time_ms);
        let mut union = Self::default();
        union.values.reserve_exact(runs.iter().map(|run| run.values.len()).sum());
        for parts in sections.chunk_by(|first, second| first.1.time_ms == second.1.time_ms) {
            union.append_section(
                parts[0].1.time_ms.into(),
                parts
                    .iter()
                    .map(|(run, section)| run.locate_values(section.get_buckets()).len())
                    .sum(),
                parts.iter().flat_map(|&(run, section)| run.iter_hashes(section)),
            );
        }
        union.free_spare_capacity();
        union
    }

    /// Returns whether one of `indexes` has `value`. A window of fixed size denies that without a mispredicted branch.
    #[inline(always)]
    fn contains_value(&self, indexes: Range<usize>, value: u32) -> bool {
        let window = self.values[indexes.start..].first_chunk::<WINDOW_SIZE>();
        (window.filter(|_| indexes.len() <= WINDOW_SIZE)).is_none_or(|window| {
            window.iter().fold(false, |is_found, &other| is_found | (other == value))
        }) && self.values[indexes].contains(&value)
    }

    #[inline(always)]
    fn find_section(&self, id_time_ms: u64) -> Option<&Section> {
        let (time_bits, first_section) = self.time_words[(id_time_ms % PERIOD_MS / 64) as usize];
        let time_bit = 1 << (id_time_ms % 64);
        let rank = (time_bits & (time_bit - 1)).count_ones() as usize;
        (time_bits & time_bit != 0).then(|| &self.sections[usize::from(first_section) + rank])
    }
}

impl FilterRun for WideRun {
    const WIDTH: HashWidth = HashWidth::Wide;

    fn from_fingerprints(fingerprints: &[Fingerprint]) -> Self {
        let mut run = Self::default();
        for part in fingerprints.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            run.append_section(
                part[0].id_time_ms,
                part.len(),
                part.iter().map(|fingerprint| fingerprint.hash),
            );
        }
        run.free_spare_capacity();
        run
    }

    fn count_words(&self) -> usize {
        let Self { sections, time_words, offsets, values, high_parts } = self;
        let other_size =
            size_of_val(&sections[..]) + size_of_val(&**time_words) + size_of_val(&high_parts[..]);
        offsets.len() + values.len() + other_size / size_of::<u32>()
    }

    fn can_merge_run(&self, _: &Self) -> bool {
        true
    }

    fn merge_run(&self, other: &Self) -> Self {
        Self::compute_union(&[self, other])
    }

    fn merge_runs(runs: Vec<Self>) -> Self {
        Self::compute_union(&Vec::from_iter(&runs))
    }

    fn collect_matches(searches: &[(u128, &Self)], matches: &mut Vec<u128>) {
        for searches in searches.chunks(BURST_SIZE) {
            let mut sections = [None; BURST_SIZE];
            for (section, &(id, run)) in sections.iter_mut().zip(searches) {
                *section =
                    run.find_section(get_id_time_ms(id)).inspect(|&section| prefetch(section));
            }
            let (mut values, mut offsets) = ([0; BURST_SIZE], [&[0; 2]; BURST_SIZE]);
            for (index, &(id, run)) in searches.iter().enumerate() {
                if let Some(section) = sections[index] {
                    let hash = Self::WIDTH.compute_hash(id);
                    let bounds = run.offsets[section.locate_bucket(hash)..].first_chunk();
                    (values[index], offsets[index]) =
                        (hash as u32, bounds.expect("a bucket has an end"));
                }
            }
            offsets[..searches.len()].iter().for_each(|&bounds| prefetch(bounds));
            for ((_, run), &[start, _]) in searches.iter().zip(offsets) {
                let window = run.values.as_ptr().wrapping_add(start as usize);
                prefetch(window);
                prefetch(window.wrapping_add(WINDOW_SIZE / 2));
                prefetch(window.wrapping_add(WINDOW_SIZE - 1));
            }
            for ((&(id, run), &[start, end]), value) in searches.iter().zip(offsets).zip(values) {
                if run.contains_value(start as usize..end as usize, value) {
                    matches.push(id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::compose_transfer_id;

    fn list_fingerprints(ids: &[u128]) -> Vec<Fingerprint> {
        let mut fingerprints: Vec<_> =
            ids.iter().map(|&id| Fingerprint::from_id(id, HashWidth::Wide)).collect();
        fingerprints.sort_unstable();
        fingerprints
    }

    /// The largest section has high parts before the merges, and none after them.
    #[test]
    fn merged_run_has_exactly_the_ids_of_its_parts() {
        let list_ids = |parity: u128| -> Vec<_> {
            let counts = [(0, 1), (1, 20), (7, 50_000), (PERIOD_MS - 1, 3_000)].into_iter();
            let iter_ids = |(time_ms, id_count)| {
                (0..id_count).map(move |index| compose_transfer_id(time_ms, 2 * index + parity))
            };
            counts.flat_map(iter_ids).collect()
        };
        let (stored_ids, mut new_ids) = (list_ids(0), list_ids(1));
        new_ids.push(compose_transfer_id(2, 0));
        let mut runs: Vec<_> = (stored_ids.chunks(7_000))
            .map(|ids| WideRun::from_fingerprints(&list_fingerprints(ids)))
            .collect();
        let run = runs.remove(2).merge_run(&WideRun::merge_runs(runs));

        let mut fingerprints = Vec::new();
        for &section in &run.sections {
            let id_time_ms = section.time_ms.into();
            fingerprints
                .extend(run.iter_hashes(section).map(|hash| Fingerprint { id_time_ms, hash }));
        }
        fingerprints.sort_unstable();
        assert!(fingerprints == list_fingerprints(&stored_ids));

        let searches: Vec<_> = stored_ids.iter().chain(&new_ids).map(|&id| (id, &run)).collect();
        let mut matches = Vec::new();
        WideRun::collect_matches(&searches, &mut matches);
        assert_eq!(matches, stored_ids);
    }
}
