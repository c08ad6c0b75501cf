//! Overlaps the cache misses of a batch.
//!
//! A lookup is a chain of dependent misses: an index bucket, sometimes the next bucket, then a row. A
//! group of items therefore passes through four stages together, and the cache lines that a stage needs
//! are prefetched in one burst before it. Only the last stage has effects, and it runs in batch order.

use crate::table::PrefetchQueue;

/// Small enough that the cache lines of a group, about 8 per transfer, stay in the L1 cache.
const GROUP_SIZE: usize = 64;

/// The processing of one batch. Items are named by their index.
pub(super) trait Stages {
    /// What the earlier stages of an item pass to the later ones.
    type Lookup: Copy + Default;

    /// Hashes the item's ids and starts loading their buckets.
    fn prefetch_buckets(&self, item_index: usize, queue: &mut PrefetchQueue) -> Self::Lookup;

    /// Reads the buckets, and starts loading the rows or the next buckets.
    fn probe_first_buckets(
        &self,
        item_index: usize,
        lookup: &mut Self::Lookup,
        queue: &mut PrefetchQueue,
    );

    /// Starts loading the rows that were not in their first buckets.
    fn probe_later_buckets(&self, _lookup: &mut Self::Lookup, _queue: &mut PrefetchQueue) {}

    /// Executes the item and appends its result to the reply.
    fn execute_item(&mut self, item_index: usize, lookup: &Self::Lookup);
}

/// Passes the items `0..item_count` through `stages`.
#[inline]
pub(super) fn run_stages<S: Stages>(mut stages: S, item_count: usize) {
    let mut lookups = [S::Lookup::default(); GROUP_SIZE];
    let queue = &mut PrefetchQueue::new();
    for start in (0..item_count).step_by(GROUP_SIZE) {
        let lookups = &mut lookups[..GROUP_SIZE.min(item_count - start)];
        for (item_index, lookup) in (start..).zip(lookups.iter_mut()) {
            *lookup = stages.prefetch_buckets(item_index, queue);
        }
        queue.issue_prefetches();
        for (item_index, lookup) in (start..).zip(lookups.iter_mut()) {
            stages.probe_first_buckets(item_index, lookup, queue);
        }
        queue.issue_prefetches();
        for lookup in lookups.iter_mut() {
            stages.probe_later_buckets(lookup, queue);
        }
        queue.issue_prefetches();
        for (item_index, lookup) in (start..).zip(lookups.iter()) {
            stages.execute_item(item_index, lookup);
        }
    }
}
