//! Spreads the ranges of one read over several threads, to keep several disk reads in flight.
//!
//! The caller reads too, and every thread claims the next range from a shared counter. A call
//! therefore never waits for a helper that is busy with another call: it only gets less help.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, select, unbounded};
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId};

use crate::replica::ReplicaError;
use crate::replica::lifecycle::Lifecycle;
use crate::replica::task_group::{TaskGroup, TaskPool};
use crate::resources::{PoolOptions, ThreadClass};

/// The size of the reads that one call has in flight. Large reads reach the disk's bandwidth with
/// few threads, and more would only queue in front of the log's writes.
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;

type ChunkRange = (ChunkId, Range<usize>);

pub(in crate::replica) struct ReadPool {
    helpers: TaskPool,
    thread_count: usize,
    stop_signal: Receiver<()>,
}

/// The ranges of one call.
struct SharedRead<F> {
    ranges: Vec<ChunkRange>,
    next_index: AtomicUsize,
    failure_count: AtomicUsize,
    max_failure_count: usize,
    read_range: F,
    /// Gets one message per range, with `None` for one that was skipped.
    results: Sender<(usize, Option<Result<Bytes, CheckpointError>>)>,
}

impl<F: Fn(&ChunkRange) -> Result<Bytes, CheckpointError>> SharedRead<F> {
    fn read_unclaimed_ranges(&self) {
        loop {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            let Some(range) = self.ranges.get(index) else { return };
            let is_needed = self.failure_count.load(Ordering::Relaxed) < self.max_failure_count;
            let result = is_needed.then(|| (self.read_range)(range));
            if matches!(result, Some(Err(_))) {
                self.failure_count.fetch_add(1, Ordering::Relaxed);
            }
            let _ = self.results.send((index, result));
        }
    }
}

impl ReadPool {
    /// Creates a pool of up to `thread_count` helpers in `threads`.
    pub(in crate::replica) fn new(
        lifecycle: &Lifecycle,
        threads: &mut TaskGroup,
        class: ThreadClass,
        thread_count: usize,
    ) -> Result<Self, ReplicaError> {
        let options = PoolOptions::new("chunk-read", class, thread_count).mark_optional();
        let helpers = threads.create_pool(options)?;
        Ok(Self { helpers, thread_count, stop_signal: lifecycle.get_stop_signal().clone() })
    }

    /// Returns the results of `read_range` in the order of `ranges`, or the first error in that order. No read
    /// starts after `max_failure_count` have failed.
    pub(super) fn read_ranges(
        &self,
        ranges: &[ChunkRange],
        max_failure_count: NonZeroUsize,
        read_range: impl Fn(&ChunkRange) -> Result<Bytes, CheckpointError> + Send + Sync + 'static,
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let total_bytes: usize = ranges.iter().map(|(_, range)| range.len()).sum();
        let reader_count =
            (MAX_IN_FLIGHT_BYTES * ranges.len() / total_bytes.max(1)).min(ranges.len());
        let helper_count = reader_count.saturating_sub(1).min(self.thread_count);
        if ranges.len() <= 1 {
            return ranges.iter().map(read_range).collect();
        }
        let (results, result_receiver) = unbounded();
        let read = Arc::new(SharedRead {
            ranges: ranges.to_vec(),
            next_index: AtomicUsize::new(0),
            failure_count: AtomicUsize::new(0),
            max_failure_count: max_failure_count.get(),
            read_range,
            results,
        });
        for _ in 0..helper_count {
            // A weak reference, so that a task that is never run keeps nothing alive.
            let read = Arc::downgrade(&read);
            self.helpers.offer_task(self.thread_count, move |_| {
                read.upgrade().iter().for_each(|read| read.read_unclaimed_ranges());
                Ok(())
            });
        }
        read.read_unclaimed_ranges();
        let mut output = vec![None; ranges.len()];
        for _ in ranges {
            select! {
                recv(result_receiver) -> message => {
                    let (index, result) = message.expect("`read` holds the sender");
                    output[index] = result;
                }
                // A helper that panics sends no result, and stops the replica.
                recv(self.stop_signal) -> _ => {
                    return Err(CheckpointError::from_cause("cancelled by a shutdown"));
                }
            }
        }
        output.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use vsrlog_format::types::ReplicaId;

    use super::*;
    use crate::runtime::{NodeThreads, Tenancy};

    fn start_pool(thread_count: usize) -> (ReadPool, TaskGroup) {
        let lifecycle = Arc::new(Lifecycle::new(ReplicaId(0), Default::default()));
        let mut threads = TaskGroup::new(
            &lifecycle,
            &NodeThreads::start(ReplicaId(0), Tenancy::SingleGroup).unwrap(),
        );
        (
            ReadPool::new(&lifecycle, &mut threads, ThreadClass::Interactive, thread_count)
                .unwrap(),
            threads,
        )
    }

    fn create_ranges(count: usize) -> Vec<ChunkRange> {
        (0..count).map(|index| (ChunkId::default(), index..index + 1)).collect()
    }

    fn read_offset((_, range): &ChunkRange) -> Result<Bytes, CheckpointError> {
        Ok(range.start.to_string().into())
    }

    #[test]
    fn results_keep_their_order_and_an_error_ends_the_call() {
        for (thread_count, range_count) in [(0, 500), (4, 0), (4, 1), (4, 500)] {
            let (pool, _threads) = start_pool(thread_count);
            let ranges = create_ranges(range_count);
            let expected = ranges.iter().map(read_offset).collect();
            assert_eq!(pool.read_ranges(&ranges, NonZeroUsize::MIN, read_offset), expected);
            let result = pool.read_ranges(&create_ranges(500), NonZeroUsize::MIN, |range| {
                match range.1.start {
                    250 => Err(CheckpointError::DiskFull),
                    _ => read_offset(range),
                }
            });
            assert_eq!(result, Err(CheckpointError::DiskFull));
        }
    }

    #[test]
    fn reads_continue_until_max_failure_count() {
        let (pool, _threads) = start_pool(0);
        let (offsets, offset_receiver) = unbounded();
        let max_failure_count = NonZeroUsize::new(3).unwrap();
        let result = pool.read_ranges(&create_ranges(9), max_failure_count, move |(_, range)| {
            offsets.send(range.start).unwrap();
            Err(CheckpointError::from_cause(range.start))
        });
        assert_eq!(result, Err(CheckpointError::from_cause(0)));
        assert_eq!(Vec::from_iter(offset_receiver), [0, 1, 2]);
    }

    #[test]
    fn call_completes_while_another_occupies_every_helper() {
        let (pool, _threads) = start_pool(3);
        let barrier = Arc::new(Barrier::new(5));
        let reader_barrier = Arc::clone(&barrier);
        let read_slowly = move |range: &ChunkRange| {
            reader_barrier.wait();
            reader_barrier.wait();
            read_offset(range)
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                pool.read_ranges(&create_ranges(4), NonZeroUsize::MIN, read_slowly).unwrap()
            });
            barrier.wait();
            assert_eq!(
                pool.read_ranges(&create_ranges(100), NonZeroUsize::MIN, read_offset)
                    .unwrap()
                    .len(),
                100
            );
            barrier.wait();
        });
    }

    #[test]
    fn panic_in_a_helper_fails_the_call() {
        let (pool, _threads) = start_pool(1);
        let (barrier, caller) = (Barrier::new(2), std::thread::current().id());
        let result = pool.read_ranges(&create_ranges(2), NonZeroUsize::MIN, move |range| {
            barrier.wait();
            assert_eq!(std::thread::current().id(), caller, "injected panic");
            read_offset(range)
        });
        assert!(matches!(result, Err(CheckpointError::Fatal(_))));
    }
}
