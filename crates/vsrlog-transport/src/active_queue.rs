//! The order in which the connections of a driver get their quanta.
//!
//! A *reader* is a connection that was last sent the result of a read, and not a reply. Readers have a queue of their
//! own, which gets a short time after the other connections in each turn. So a request or a reply waits for that time,
//! however many subscribers have packets to send or to handle. See `journal/readers.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;

/// A turn can receive more packets than its connections send. Otherwise an overloaded driver would
/// leave ACKs in the socket, and spend its time on the probes and retransmissions that this causes.
const MAX_TURN_CONNECTION_COUNT: usize = 64;
/// No reader starts its quantum later than this after the first one of the turn.
const MAX_TURN_READER_TIME: Duration = Duration::from_micros(200);

/// The connections that wait for a quantum. The driver pushes each at most once.
#[derive(Default)]
pub(crate) struct ActiveQueue {
    others: VecDeque<ConnectionHandle>,
    readers: VecDeque<ConnectionHandle>,
}

/// The quanta that remain of one turn.
pub(crate) struct TurnBudget {
    other_count: usize,
    reader_count: usize,
    reader_deadline: Option<Instant>,
}

impl ActiveQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.others.is_empty() && self.readers.is_empty()
    }

    pub(crate) fn iter_connections(&self) -> impl Iterator<Item = ConnectionHandle> {
        self.others.iter().chain(&self.readers).copied()
    }

    /// Yields the connections that are sure to get a quantum in the next turn.
    pub(crate) fn iter_next_turn(&self) -> impl Iterator<Item = ConnectionHandle> {
        self.others.iter().take(MAX_TURN_CONNECTION_COUNT).copied()
    }

    pub(crate) fn push_connection(&mut self, handle: ConnectionHandle, is_reader: bool) {
        if is_reader { &mut self.readers } else { &mut self.others }.push_back(handle);
    }

    /// Returns whether `handle` was queued, and not as a reader.
    pub(crate) fn remove_connection(&mut self, handle: ConnectionHandle) -> bool {
        remove_handle(&mut self.others, handle)
    }

    /// Moves `handle` to the other connections, if it is queued as a reader.
    pub(crate) fn promote_reader(&mut self, handle: ConnectionHandle) {
        if remove_handle(&mut self.readers, handle) {
            self.others.push_back(handle);
        }
    }

    pub(crate) fn begin_turn(&self) -> TurnBudget {
        TurnBudget {
            other_count: self.others.len().min(MAX_TURN_CONNECTION_COUNT),
            reader_count: self.readers.len().min(MAX_TURN_CONNECTION_COUNT),
            reader_deadline: None,
        }
    }

    /// Removes the next connection of the turn that has `budget`.
    pub(crate) fn pop_connection(
        &mut self,
        budget: &mut TurnBudget,
        read_clock: impl FnOnce() -> Instant,
    ) -> Option<ConnectionHandle> {
        if let Some(count) = budget.other_count.checked_sub(1) {
            budget.other_count = count;
            return self.others.pop_front();
        }
        budget.reader_count = budget.reader_count.checked_sub(1)?;
        let now = read_clock();
        let deadline = *budget.reader_deadline.get_or_insert(now + MAX_TURN_READER_TIME);
        self.readers.pop_front_if(|_| now < deadline)
    }
}

fn remove_handle(queue: &mut VecDeque<ConnectionHandle>, handle: ConnectionHandle) -> bool {
    let index = queue.iter().rposition(|&other| other == handle);
    index.and_then(|index| queue.remove(index)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the connections of one turn, in which each quantum takes `quantum_time`.
    fn run_turn(queue: &mut ActiveQueue, quantum_time: Duration) -> Vec<usize> {
        let (mut budget, mut now) = (queue.begin_turn(), Instant::now());
        let run_quantum = || {
            now += quantum_time;
            queue.pop_connection(&mut budget, || now).map(|handle| handle.0)
        };
        std::iter::from_fn(run_quantum).collect()
    }

    #[test]
    fn other_connections_overtake_readers_which_get_a_bounded_time() {
        let mut queue = ActiveQueue::default();
        (0..1000).for_each(|index| queue.push_connection(ConnectionHandle(index), true));
        queue.push_connection(ConnectionHandle(1000), false);
        queue.promote_reader(ConnectionHandle(500));
        queue.promote_reader(ConnectionHandle(1000));

        assert_eq!(run_turn(&mut queue, MAX_TURN_READER_TIME / 2), [1000, 500, 0, 1]);
        assert_eq!(run_turn(&mut queue, Duration::ZERO).len(), MAX_TURN_CONNECTION_COUNT);
    }

    #[test]
    fn each_turn_serves_a_reader_while_other_connections_saturate_the_driver() {
        let mut queue = ActiveQueue::default();
        (0..1000).for_each(|index| queue.push_connection(ConnectionHandle(index), index < 2));

        for reader_index in 0..2 {
            let indexes = run_turn(&mut queue, 10 * MAX_TURN_READER_TIME);
            assert_eq!(indexes[MAX_TURN_CONNECTION_COUNT..], [reader_index]);
        }
    }
}
