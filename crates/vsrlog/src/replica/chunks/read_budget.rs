//! One budget for all reads of the disk that no commit waits for, however small they are.
//!
//! A write of the log waits for the reads that the device has queued. So the budget limits the reads in flight, which
//! needs no estimate of the device's rate, and the [`Throttle`](super::Throttle) lowers it while writes are slow.
//! `journal/read-budget.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crossbeam_channel::{Sender, bounded};

use super::DiskLoad;

/// The limit at the throttle's full share. It falls with the square of the share, to 4 at an eighth.
const MAX_READ_COUNT: f64 = 256.0;

pub(in crate::replica) struct ReadBudget {
    load: Arc<DiskLoad>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_count: usize,
    /// In order of arrival. A waiter starts when its sender is dropped.
    waiters: VecDeque<Sender<()>>,
}

/// One read in flight.
pub(super) struct ReadPermit<'a>(&'a ReadBudget);

impl ReadBudget {
    pub(in crate::replica) fn new(load: &Arc<DiskLoad>) -> Self {
        Self { load: Arc::clone(load), state: Mutex::default() }
    }

    /// Returns the number of reads that may be in flight, which is at least 1.
    fn get_limit(&self) -> usize {
        let share = if self.load.is_log_growing() { self.load.get_throttle_share() } else { 1.0 };
        ((MAX_READ_COUNT * share * share) as usize).max(1)
    }

    /// Blocks until a read may start.
    pub(super) fn acquire_permit(&self) -> ReadPermit<'_> {
        let mut state = self.lock_state();
        if state.waiters.is_empty() && state.running_count < self.get_limit() {
            state.running_count += 1;
        } else {
            let (sender, receiver) = bounded(0);
            state.waiters.push_back(sender);
            drop(state);
            let _ = receiver.recv();
        }
        ReadPermit(self)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let (mut state, limit) = (self.0.lock_state(), self.0.get_limit());
        state.running_count -= 1;
        while state.running_count < limit && state.waiters.pop_front().is_some() {
            state.running_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn limit_follows_the_throttle_while_the_log_grows() {
        let load = Arc::new(DiskLoad::default());
        let limits = [(0, 0.125), (1, 0.125), (1, 0.5), (1, 1.0)].map(|(log_rate, share)| {
            load.set_log_rate(log_rate);
            load.set_bulk_share(share);
            ReadBudget::new(&load).get_limit()
        });
        assert_eq!(limits, [256, 4, 64, 256]);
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
