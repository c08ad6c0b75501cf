//! An immutable set of the narrow fingerprints of one period, at a little over 4 bytes each.
//!
//! A *key* is an id's time within its period, and then 32 bits of its hash. The keys are sorted, a
//! directory finds those of a millisecond, and their even distribution predicts the position of one.

use std::ops::Range;

use super::{BURST_SIZE, FilterRun};
use crate::ledger::history::PERIOD_MS;
use crate::ledger::journal::{Fingerprint, HashWidth};
use crate::records::get_id_time_ms;
use crate::table::prefetch;

const PERIOD_BITS: u32 = PERIOD_MS.ilog2();
/// The bits of a hash that a coarse run lacks.
const COARSE_SHIFT: u32 = 8;
/// A coarse run's directory has one bucket for at least this many keys, as far as it can.
const MIN_BUCKET_KEYS: usize = 16;
/// The values around a predicted position that are compared at once.
const WINDOW_SIZE: usize = 16;

pub(super) type Key = u64;

#[inline(always)]
pub(super) fn compose_key(id_time_ms: u64, hash: u32) -> Key {
    (id_time_ms % PERIOD_MS) << u32::BITS | u64::from(hash)
}

/// How many bits of a hash a run keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Precision {
    /// The 24 that the index on disk has. A value then has room for the times of a wider bucket.
    Coarse,
    /// All 32, which takes a bucket for each millisecond.
    Fine,
}

impl Precision {
    /// Returns the dropped bits and the bits of a bucket's index, in a run of `key_count` keys.
    fn select_bit_counts(self, key_count: usize) -> (u32, u32) {
        match self {
            Self::Fine => (0, PERIOD_BITS),
            Self::Coarse => {
                let bits = (key_count / MIN_BUCKET_KEYS).max(1).ilog2();
                (COARSE_SHIFT, bits.clamp(PERIOD_BITS - COARSE_SHIFT, PERIOD_BITS))
            }
        }
    }
}

/// Fills `merged` with the ascending `first` and `second`, without an unpredictable branch.
fn merge_values(first: &[u32], second: &[u32], merged: &mut [u32]) {
    let (mut first_index, mut second_index) = (0, 0);
    while let (Some(&left), Some(&right)) = (first.get(first_index), second.get(second_index)) {
        merged[first_index + second_index] = left.min(right);
        first_index += usize::from(left <= right);
        second_index += usize::from(left > right);
    }
    let rest =
        if first_index < first.len() { &first[first_index..] } else { &second[second_index..] };
    merged[first_index + second_index..].copy_from_slice(rest);
}

pub(super) struct Run {
    /// A key is stored without this many low bits.
    dropped_bits: u32,
    /// The bits of a stored key below its bucket, at most 32.
    bucket_shift: u32,
    /// The index of the first value of each bucket, and then their count.
    offsets: Box<[u32]>,
    /// The low halves of the stored keys.
    values: Box<[u32]>,
}

/// A search whose cache misses overlap those of others.
struct Probe<'a> {
    /// The values of the key's bucket.
    values: &'a [u32],
    value: u32,
    bucket_shift: u32,
    predicted_index: usize,
}

impl Run {
    /// Creates a run of `key_count` ascending `keys`.
    pub(super) fn from_keys(
        precision: Precision,
        key_count: usize,
        keys: impl Iterator<Item = Key>,
    ) -> Self {
        let (dropped_bits, bucket_bits) = precision.select_bit_counts(key_count);
        let bucket_shift = PERIOD_BITS + u32::BITS - dropped_bits - bucket_bits;
        let mut offsets = vec![0; (1 << bucket_bits) + 1];
        let mut values = Vec::with_capacity(key_count);
        keys.for_each(|key| {
            values.push((key >> dropped_bits) as u32);
            offsets[(key >> dropped_bits >> bucket_shift) as usize + 1] = values.len() as u32;
        });
        for index in 1..offsets.len() {
            offsets[index] = offsets[index].max(offsets[index - 1]);
        }
        Self { dropped_bits, bucket_shift, offsets: offsets.into(), values: values.into() }
    }

    fn get_precision(&self) -> Precision {
        if self.dropped_bits == 0 { Precision::Fine } else { Precision::Coarse }
    }

    fn count_keys(&self) -> usize {
        self.values.len()
    }

    #[inline(always)]
    fn get_bucket(&self, bucket: usize) -> Range<usize> {
        self.offsets[bucket] as usize..self.offsets[bucket + 1] as usize
    }

    /// Yields the keys in ascending order, with zeros for the dropped bits.
    fn iter_keys(&self) -> impl DoubleEndedIterator<Item = Key> {
        (0..self.offsets.len() - 1).flat_map(move |bucket| {
            let high_bits = (bucket as u64) << self.bucket_shift;
            let values = self.values[self.get_bucket(bucket)].iter();
            values.map(move |&value| (high_bits | u64::from(value)) << self.dropped_bits)
        })
    }

    /// Starts loading what [`Run::begin_probe`] reads.
    #[inline(always)]
    fn prefetch_directory(&self, key: Key) {
        prefetch(&self.offsets[(key >> self.dropped_bits >> self.bucket_shift) as usize]);
    }

    /// Returns `None` if the bucket of `key` is empty.
    #[inline(always)]
    fn begin_probe(&self, key: Key) -> Option<Probe<'_>> {
        let (key, bucket_shift) = (key >> self.dropped_bits, self.bucket_shift);
        let values = &self.values[self.get_bucket((key >> bucket_shift) as usize)];
        let predicted_index = (key % (1 << bucket_shift) * values.len() as u64) >> bucket_shift;
        let predicted_index = predicted_index as usize;
        (!values.is_empty()).then_some(Probe {
            values,
            value: key as u32,
            bucket_shift,
            predicted_index,
        })
    }
}

impl FilterRun for Run {
    const WIDTH: HashWidth = HashWidth::Narrow;

    fn from_fingerprints(fingerprints: &[Fingerprint]) -> Self {
        let keys = fingerprints
            .iter()
            .map(|fingerprint| compose_key(fingerprint.id_time_ms, fingerprint.hash as u32));
        Self::from_keys(Precision::Coarse, fingerprints.len(), keys)
    }

    fn count_words(&self) -> usize {
        self.count_keys()
    }

    fn can_merge_run(&self, other: &Self) -> bool {
        self.get_precision() == other.get_precision()
    }

    fn merge_run(&self, other: &Self) -> Self {
        let (precision, key_count) = (self.get_precision(), self.count_keys() + other.count_keys());
        let bucket_count = 1 << precision.select_bit_counts(key_count).1;
        let resized = [self, other].map(|run| {
            (run.offsets.len() != bucket_count + 1)
                .then(|| Self::from_keys(precision, key_count, run.iter_keys()))
        });
        let (first, second) =
            (resized[0].as_ref().unwrap_or(self), resized[1].as_ref().unwrap_or(other));
        let offsets = first.offsets.iter().zip(&second.offsets).map(|(left, right)| left + right);
        let mut run =
            Self { offsets: offsets.collect(), values: vec![0; key_count].into(), ..*first };
        for bucket in 0..bucket_count {
            let [left, right] = [first, second].map(|run| &run.values[run.get_bucket(bucket)]);
            let indexes = run.get_bucket(bucket);
            merge_values(left, right, &mut run.values[indexes]);
        }
        run
    }

    /// Most of the `runs` follow one another.
    fn merge_runs(mut runs: Vec<Self>) -> Self {
        runs.sort_by_cached_key(|run| run.iter_keys().next());
        let mut chains: Vec<(Option<Key>, Vec<Self>)> = Vec::new();
        for run in runs {
            let (first_key, last_key) = (run.iter_keys().next(), run.iter_keys().next_back());
            match chains.iter_mut().find(|(end_key, _)| *end_key <= first_key) {
                Some((end_key, chain)) => {
                    *end_key = last_key;
                    chain.push(run);
                }
                None => chains.push((last_key, vec![run])),
            }
        }
        let concatenate = |(_, mut chain): (_, Vec<Self>)| match chain.len() {
            1 => chain.swap_remove(0),
            _ => {
                let key_count = chain.iter().map(Self::count_keys).sum();
                let keys = chain.iter().flat_map(Self::iter_keys);
                Self::from_keys(Precision::Coarse, key_count, keys)
            }
        };
        let mut runs: Vec<_> = chains.into_iter().map(concatenate).collect();
        runs.sort_by_key(Self::count_keys);
        runs.into_iter().reduce(|merged, run| merged.merge_run(&run)).expect("there is a run")
    }

    #[inline]
    fn collect_matches(searches: &[(u128, &Self)], matches: &mut Vec<u128>) {
        let mut probes = Vec::new();
        for searches in searches.chunks(BURST_SIZE) {
            let mut keys = [0; BURST_SIZE];
            for (key, &(id, run)) in keys.iter_mut().zip(searches) {
                *key = compose_key(get_id_time_ms(id), Self::WIDTH.compute_hash(id) as u32);
                run.prefetch_directory(*key);
            }
            let searches = searches.iter().zip(&keys);
            probes.clear();
            probes
                .extend(searches.filter_map(|((id, run), &key)| Some((id, run.begin_probe(key)?))));
            probes.iter().for_each(|(_, probe)| probe.prefetch_prediction());
            probes.iter_mut().for_each(|(_, probe)| probe.refine_prediction());
            matches.extend(
                probes.iter().filter(|(_, probe)| probe.finish_search()).map(|(id, _)| **id),
            );
        }
    }
}

impl Probe<'_> {
    #[inline(always)]
    fn prefetch_prediction(&self) {
        prefetch(self.values.as_ptr().wrapping_add(self.predicted_index));
    }

    /// Corrects the prediction by the value that is there, and starts loading its surroundings.
    #[inline(always)]
    fn refine_prediction(&mut self) {
        let distance = i64::from(self.value) - i64::from(self.values[self.predicted_index]);
        let step = distance.wrapping_mul(self.values.len() as i64) >> self.bucket_shift;
        self.predicted_index =
            self.predicted_index.saturating_add_signed(step as isize).min(self.values.len() - 1);
        let center = self.values.as_ptr().wrapping_add(self.predicted_index);
        prefetch(center.wrapping_sub(WINDOW_SIZE / 2));
        prefetch(center.wrapping_add(WINDOW_SIZE / 2));
    }

    /// Returns whether the run has the key.
    #[inline(always)]
    fn finish_search(&self) -> bool {
        let Self { values, value, .. } = *self;
        let Some(last_start) = values.len().checked_sub(WINDOW_SIZE) else {
            return values.contains(&value);
        };
        let start = self.predicted_index.saturating_sub(WINDOW_SIZE / 2).min(last_start);
        let window: &[u32; WINDOW_SIZE] = values[start..].first_chunk().expect("it was clamped");
        if value < window[0] {
            values[..start].binary_search(&value).is_ok()
        } else if value > window[WINDOW_SIZE - 1] {
            values[start + WINDOW_SIZE..].binary_search(&value).is_ok()
        } else {
            window.iter().fold(false, |is_found, &other| is_found | (other == value))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn contains_key(run: &Run, key: Key) -> bool {
        run.begin_probe(key).is_some_and(|mut probe| {
            probe.refine_prediction();
            probe.finish_search()
        })
    }

    proptest! {
        #[test]
        fn merged_run_has_exactly_the_keys_of_its_parts(
            parts in vec((vec(any::<(u64, u32)>(), 1..600), 0..PERIOD_MS, 0..=PERIOD_BITS), 1..6),
            hash_shift in 0..30_u32,
            is_fine: bool,
        ) {
            let precision = if is_fine { Precision::Fine } else { Precision::Coarse };
            let mask = if is_fine { Key::MAX } else { Key::MAX << COARSE_SHIFT };
            let (mut expected, mut runs) = (BTreeSet::new(), Vec::new());
            for (values, start_ms, time_bits) in parts {
                let to_key = |&(time_ms, hash): &(u64, u32)| {
                    compose_key(start_ms + time_ms % (1 << time_bits), hash >> hash_shift)
                };
                let mut keys: Vec<_> = values.iter().map(to_key).collect();
                keys.sort_unstable();
                expected.extend(keys.iter().map(|key| key & mask));
                runs.push(Run::from_keys(precision, keys.len(), keys.into_iter()));
            }
            let run = match is_fine {
                true => runs.into_iter().reduce(|merged, run| merged.merge_run(&run)).unwrap(),
                false => Run::merge_runs(runs),
            };
            prop_assert!(run.iter_keys().is_sorted());
            prop_assert_eq!(&run.iter_keys().collect::<BTreeSet<_>>(), &expected);
            for &key in &expected {
                for other in [key, key ^ 1, key ^ 1 << 8, key ^ 1 << 31, key ^ 1 << 32, key ^ 1 << 43] {
                    prop_assert_eq!(contains_key(&run, other), expected.contains(&(other & mask)));
                }
            }
        }
    }
}
