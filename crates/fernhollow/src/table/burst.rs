//! Overlaps the cache misses of scattered addresses. A load or a prefetch retires only after its page walk, so walks
//! overlap only in a loop that does nothing else. `journal/payments-day.md` has the figures.

use hashbrown::HashTable;

use super::prefetch;

const BURST_SIZE: usize = 64;
/// The control bytes that `hashbrown` compares at once.
const GROUP_WIDTH: usize = 16;

/// Computes up to [`BURST_SIZE`] of `items` at a time, and passes them to `visit_burst`.
#[inline(always)]
fn visit_bursts<T: Copy>(mut items: impl Iterator<Item = T>, visit_burst: impl Fn(&[T])) {
    let Some(first) = items.next() else { return };
    let (mut burst, mut count) = ([first; BURST_SIZE], 1);
    items.for_each(|item| {
        if count == BURST_SIZE {
            visit_burst(&burst);
            count = 0;
        }
        burst[count] = item;
        count += 1;
    });
    visit_burst(&burst[..count]);
}

/// Starts loading the first and the last byte at each of `addresses`, which need not be valid.
#[inline(always)]
pub(crate) fn prefetch_values<T>(addresses: impl Iterator<Item = *const T>) {
    visit_bursts(addresses, |addresses| {
        addresses.iter().for_each(|&address| prefetch(address));
        addresses.iter().for_each(|address| prefetch(address.wrapping_add(1).wrapping_byte_sub(1)));
    });
}

/// Starts loading the bucket in which the search of each table for its hash begins.
#[inline(always)]
pub(crate) fn prefetch_buckets<'a, T: 'a>(searches: impl Iterator<Item = (&'a HashTable<T>, u64)>) {
    let buckets = searches.map(|(table, hash)| (table, hash as usize & (table.num_buckets() - 1)));
    visit_bursts(buckets, |buckets| {
        // A search loads a group of control bytes, which can span two cache lines.
        let count_occupied = |&(table, index): &(&HashTable<T>, usize)| {
            let last_index = (index + GROUP_WIDTH - 1).min(table.num_buckets() - 1);
            usize::from(table.get_bucket(index).is_some())
                + usize::from(table.get_bucket(last_index).is_some())
        };
        std::hint::black_box(buckets.iter().map(count_occupied).sum::<usize>());
        // Only an occupied bucket has an address. Those of later buckets are lower.
        prefetch_values(buckets.iter().filter_map(|&(table, index)| {
            let other_index =
                (0..8).map(|bits| index ^ bits).find(|&other| table.get_bucket(other).is_some())?;
            let address = std::ptr::from_ref(table.get_bucket(other_index)?);
            Some(address.wrapping_add(other_index).wrapping_sub(index))
        }));
    });
}
