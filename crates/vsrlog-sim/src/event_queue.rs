//! A priority queue of future events. Events of the same time leave in the order of their insertion.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use vsrlog_format::types::Instant;

struct Scheduled<T> {
    key: (Instant, u64),
    event: T,
}

impl<T> Ord for Scheduled<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Scheduled<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Scheduled<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Scheduled<T> {}

pub(crate) struct EventQueue<T> {
    heap: BinaryHeap<Scheduled<T>>,
    push_count: u64,
}

impl<T> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self { heap: BinaryHeap::new(), push_count: 0 }
    }

    pub(crate) fn push_event(&mut self, time: Instant, event: T) {
        self.push_count += 1;
        self.heap.push(Scheduled { key: (time, self.push_count), event });
    }

    pub(crate) fn get_next_time(&self) -> Option<Instant> {
        self.heap.peek().map(|scheduled| scheduled.key.0)
    }

    /// Removes the earliest event, unless it is after `limit`.
    pub(crate) fn pop_event(&mut self, limit: Instant) -> Option<(Instant, T)> {
        self.get_next_time().filter(|&time| time <= limit)?;
        self.heap.pop().map(|scheduled| (scheduled.key.0, scheduled.event))
    }
}
