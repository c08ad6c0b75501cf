//! One budget for all reads of the disk that no commit waits for, however small they are.
//!
//! A write of the log waits for the reads that the device has queued. So the budget limits the reads in flight, which
//! needs no estimate of the device's rate, and the [`Throttle`](super::Throttle) lowers it while writes are slow.
//! Reads that end quickly show that the device has no queue, so they raise the limit whatever has slowed the writes.
//! `journal/read-budget.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};

use super::DiskLoad;

/// The limit at the throttle's full share. It falls with the square of the share, to 4 at an eighth.
const MAX_READ_COUNT: f64 = 256.0;
/// A read that takes at most this long has delayed no write by more.
const MAX_FAST_LATENCY: Duration = Duration::from_micros(500);

pub(in crate::replica) struct ReadBudget {
    load: Arc<DiskLoad>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_count: usize,
    /// The number of reads in flight at which they have been fast.
    fast_count: f64,
    /// In order of arrival. A waiter starts when its sender is dropped.
    waiters: VecDeque<Sender<()>>,
}

impl State {
    /// Additive increase and multiplicative decrease, each once per round of reads. The read is still running.
    fn record_latency(&mut self, latency: Duration) {
        if latency > MAX_FAST_LATENCY {
            self.fast_count = (self.fast_count - 0.5).max(0.0);
        } else if self.running_count as f64 >= self.fast_count.floor() {
            self.fast_count =
                (self.fast_count + 1.0 / self.fast_count.max(1.0)).min(MAX_READ_COUNT);
        }
    }
}

/// One read in flight, and its start.
pub(super) struct ReadPermit<'a>(&'a ReadBudget, Instant);

impl ReadBudget {
    pub(in crate::replica) fn new(load: &Arc<DiskLoad>) -> Self {
        Self { load: Arc::clone(load), state: Mutex::default() }
    }

    /// Returns the number of reads that may be in flight, which is at least 1.
    fn get_limit(&self, state: &State) -> usize {
        let share = if self.load.is_log_growing() { self.load.get_throttle_share() } else { 1.0 };
        ((MAX_READ_COUNT * share * share).max(state.fast_count) as usize).max(1)
    }

    /// Blocks until a read may start.
    pub(super) fn acquire_permit(&self) -> ReadPermit<'_> {
        let mut state = self.lock_state();
        if state.waiters.is_empty() && state.running_count < self.get_limit(&state) {
            state.running_count += 1;
        } else {
            let (sender, receiver) = bounded(0);
            state.waiters.push_back(sender);
            drop(state);
            let _ = receiver.recv();
        }
        ReadPermit(self, Instant::now())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let (latency, mut state) = (self.1.elapsed(), self.0.lock_state());
        state.record_latency(latency);
        let limit = self.0.get_limit(&state);
        state.running_count -= 1;
        while state.running_count < limit && state.waiters.pop_front().is_some() {
            state.running_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_throttle_while_the_log_grows() {
        let load = Arc::new(DiskLoad::default());
        let limits = [(0, 0.125), (1, 0.125), (1, 0.5), (1, 1.0)].map(|(log_rate, share)| {
            load.set_log_rate(log_rate);
            load.set_bulk_share(share);
            ReadBudget::new(&load).get_limit(&State::default())
        });
        assert_eq!(limits, [256, 4, 64, 256]);
    }

    #[test]
    fn fast_reads_raise_the_limit_of_a_throttled_disk_and_slow_ones_restore_it() {
        let load = Arc::new(DiskLoad::default());
        load.set_log_rate(1);
        load.set_bulk_share(0.125);
        let (budget, mut state) = (ReadBudget::new(&load), State::default());
        let limits = [(1_000, 100), (40, 2_000)].map(|(read_count, latency_us)| {
            state.running_count = 16;
            (0..read_count).for_each(|_| state.record_latency(Duration::from_micros(latency_us)));
            budget.get_limit(&state)
        });
        assert_eq!(limits, [17, 4]);
    }

    #[test]
    fn reads_beyond_the_limit_start_in_order_of_arrival() {
        let load = Arc::new(DiskLoad::default());
        load.set_log_rate(1);
        load.set_bulk_share(0.125);
        let (budget, order) = (&ReadBudget::new(&load), &Mutex::new(Vec::new()));
        let [first_permit, _second, _third, _fourth] = [(); 4].map(|()| budget.acquire_permit());

        std::thread::scope(|scope| {
            for index in 0..4 {
                scope.spawn(move || {
                    let _permit = budget.acquire_permit();
                    order.lock().unwrap().push(index);
                });
                while budget.lock_state().waiters.len() <= index {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            drop(first_permit);
        });

        assert_eq!(*order.lock().unwrap(), [0, 1, 2, 3]);
        assert_eq!(budget.lock_state().running_count, 3);
    }
}
