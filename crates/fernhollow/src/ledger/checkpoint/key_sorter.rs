//! Sorts keys whose leading bits are evenly distributed, as those of random ids are, in linear time.
//!
//! A counting sort by those bits leaves about one key in each bucket, and an insertion sort orders the
//! buckets. Other keys take a comparison sort.

/// Fewer keys do not repay the counts, and the buffers for more would leave the cache.
const BUCKETED_KEY_COUNTS: std::ops::Range<usize> = 32..1 << 18;
/// Bounds the quadratic cost of the insertion sort.
const MAX_BUCKET_SIZE: u32 = 32;

#[derive(Default)]
pub(in crate::ledger) struct KeySorter {
    /// The size of each bucket, and then the index of its next key.
    bucket_offsets: Vec<u32>,
    sorted_keys: Vec<u128>,
}

impl KeySorter {
    pub(in crate::ledger) fn sort_keys(&mut self, keys: &mut Vec<u128>) {
        if !BUCKETED_KEY_COUNTS.contains(&keys.len()) {
            return keys.sort_unstable();
        }
        let varying_bits = keys.iter().fold(0, |bits, key| bits | key ^ keys[0]);
        let bucket_count = (2 * keys.len()).next_power_of_two();
        let shift =
            (u128::BITS - varying_bits.leading_zeros()).saturating_sub(bucket_count.ilog2());
        let get_bucket = |key: u128| (key >> shift) as usize & (bucket_count - 1);

        self.bucket_offsets.clear();
        self.bucket_offsets.resize(bucket_count, 0);
        let offsets = &mut self.bucket_offsets[..];
        keys.iter().for_each(|&key| offsets[get_bucket(key)] += 1);
        if offsets.iter().any(|&size| size > MAX_BUCKET_SIZE) {
            return keys.sort_unstable();
        }
        let mut key_count = 0;
        for offset in offsets.iter_mut() {
            key_count += std::mem::replace(offset, key_count);
        }
        self.sorted_keys.resize(keys.len(), 0);
        let sorted_keys = &mut self.sorted_keys[..];
        for &key in keys.iter() {
            let offset = &mut offsets[get_bucket(key)];
            sorted_keys[*offset as usize] = key;
            *offset += 1;
        }
        for mut index in 1..sorted_keys.len() {
            while index > 0 && sorted_keys[index - 1] > sorted_keys[index] {
                sorted_keys.swap(index - 1, index);
                index -= 1;
            }
        }
        std::mem::swap(keys, &mut self.sorted_keys);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn result_equals_that_of_a_comparison_sort(
            key_lists in vec((vec(any::<u128>(), 0..400), any::<u128>(), 0..=128_u32), 1..4),
        ) {
            let mut sorter = KeySorter::default();
            for (values, shared_bits, shift) in key_lists {
                let mut keys: Vec<_> =
                    values.iter().map(|value| shared_bits ^ value.unbounded_shr(shift)).collect();
                let mut expected = keys.clone();
                expected.sort_unstable();
                sorter.sort_keys(&mut keys);
                prop_assert_eq!(keys, expected);
            }
        }
    }
}
