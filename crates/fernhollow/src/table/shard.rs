//! Spreads the growth of the shards of one table over many insertions.
//!
//! Shards fill evenly, so all would double within a few batches, and `apply` would pause for tens of milliseconds.

use hashbrown::HashTable;

/// A smaller shard grows in microseconds.
const MIN_CAPACITY: usize = 128;

/// Doubles `shard` at a load from 5/8 to 1, which depends on its `index` of `shard_count`. Call it after an insertion.
///
/// A shard that a restore has filled beyond that load grows only when it is full. The memory per entry stays below
/// that of a table whose shards have all just doubled.
#[inline(always)]
pub(crate) fn grow_shard_early<T>(
    shard: &mut HashTable<T>,
    (index, shard_count): (usize, usize),
    hash_entry: impl Fn(&T) -> u64,
) {
    let capacity = shard.capacity();
    let free_count = capacity * 3 * index / (8 * shard_count);
    if shard.len() + free_count == capacity && capacity >= MIN_CAPACITY {
        shard.reserve(free_count + 1, hash_entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evenly_filled_shards_grow_at_different_sizes_and_stay_half_full_in_total() {
        let hash_entry = |&value: &u64| value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut shards = vec![HashTable::new(); 16];
        for value in 0..10_000 {
            let mut grown_count = 0;
            for (index, shard) in shards.iter_mut().enumerate() {
                let capacity = shard.capacity();
                shard.insert_unique(hash_entry(&value), value, hash_entry);
                grow_shard_early(shard, (index, 16), hash_entry);
                grown_count += usize::from(shard.capacity() > capacity);
            }
            let capacity: usize = shards.iter().map(HashTable::capacity).sum();
            assert!(value < 300 || grown_count <= 1, "{grown_count} shards grew at {value}");
            assert!(value < 300 || capacity <= 2 * 16 * shards[0].len(), "{capacity} at {value}");
        }
    }
}
