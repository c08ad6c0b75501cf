//! The submissions that wait at an entry point, in an order in which no client delays another for long.
//!
//! The log is applied in order, so a request waits for everything that was admitted before it. Taking
//! turns at the head of the queue would not help, because the pipeline behind it is far longer. So each
//! connection has a *share*: the bytes that it may have in the queue and the pipeline together. What
//! exceeds the share is deferred, and joins the queue as the connection's earlier entries are applied.
//!
//! While the queue and the pipeline hold less than one share, nothing is charged to anybody, so a load
//! that the cluster keeps up with costs no lookup. See `journal/fair-admission.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vsrlog_format::types::{ConnectionId, Instant};

use crate::config::ProtocolConfig;

/// A connection is alone if no other has submitted anything, at any entry point, for this long.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that is alone has this many shares, which by default hold a client's whole window.
const UNCONTENDED_SHARE_COUNT: usize = 8;

/// The part of its connection's share that a popped item takes.
#[derive(Clone, Copy, Debug)]
pub(in crate::replica) struct Charge {
    connection: ConnectionId,
    size: usize,
}

#[derive(Clone, Debug)]
struct QueuedItem<T> {
    item: T,
    size: usize,
    charged_connection: Option<ConnectionId>,
}

/// The state of a connection that has a charge. Only such a one has deferred items.
#[derive(Clone, Debug)]
struct Account<T> {
    charged_bytes: usize,
    deferred: VecDeque<QueuedItem<T>>,
    deferred_bytes: usize,
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct FairQueue<T> {
    queue: VecDeque<QueuedItem<T>>,
    /// The size of the items in `queue` and of the deferred ones.
    total_bytes: usize,
    accounts: BTreeMap<ConnectionId, Account<T>>,
    last_connection: Option<ConnectionId>,
    contended_until: Instant,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            total_bytes: 0,
            accounts: BTreeMap::new(),
            last_connection: None,
            contended_until: Instant(0),
        }
    }
}

impl<T> FairQueue<T> {
    /// Returns whether [`Self::pop_item`] would return `None`.
    pub(in crate::replica) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub(super) fn get_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns whether an item of `connection` may be pushed. A connection may defer only as many bytes
    /// as remain free, so `n` that flood leave room of `max_queue_bytes / (n + 1)` to the others.
    pub(in crate::replica) fn has_capacity(
        &self,
        connection: ConnectionId,
        config: &ProtocolConfig,
    ) -> bool {
        let deferred_bytes =
            self.accounts.get(&connection).map_or(0, |account| account.deferred_bytes);
        self.total_bytes + deferred_bytes < config.max_queue_bytes
    }

    /// Appends `item`, which has `size` bytes, while the pipeline holds `pipeline_bytes`.
    pub(super) fn push_item(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        (item, size): (T, usize),
        pipeline_bytes: usize,
        config: &ProtocolConfig,
    ) {
        if self.last_connection.replace(connection).is_some_and(|last| last != connection) {
            self.record_contention(now);
        }
        let share_bytes = self.compute_share_bytes(now, config);
        let is_charged = self.total_bytes + pipeline_bytes >= config.client_pipeline_bytes;
        self.total_bytes += size;
        let account = match self.accounts.entry(connection) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) if is_charged => {
                entry.insert(Account { charged_bytes: 0, deferred: [].into(), deferred_bytes: 0 })
            }
            Entry::Vacant(_) => {
                return self.queue.push_back(QueuedItem { item, size, charged_connection: None });
            }
        };
        account.deferred_bytes += size;
        account.deferred.push_back(QueuedItem { item, size, charged_connection: Some(connection) });
        account.promote_items(share_bytes, &mut self.queue);
    }

    /// Records that more than one connection is submitting.
    pub(super) fn record_contention(&mut self, now: Instant) {
        self.contended_until = now + CONTENTION_TIMEOUT;
    }

    /// Removes the next item. It counts against its connection's share until its charge is released.
    pub(super) fn pop_item(&mut self) -> Option<(T, Option<Charge>)> {
        let QueuedItem { item, size, charged_connection } = self.queue.pop_front()?;
        self.total_bytes -= size;
        Some((item, charged_connection.map(|connection| Charge { connection, size })))
    }

    /// Returns `charges` to their connections, and moves deferred items into the queue.
    pub(super) fn release_charges(
        &mut self,
        now: Instant,
        charges: impl IntoIterator<Item = Charge>,
        config: &ProtocolConfig,
    ) {
        let share_bytes = self.compute_share_bytes(now, config);
        for Charge { connection, size } in charges {
            let account = self.accounts.get_mut(&connection).expect("a charge keeps its account");
            account.charged_bytes -= size;
            account.promote_items(share_bytes, &mut self.queue);
            if account.charged_bytes == 0 {
                self.accounts.remove(&connection);
            }
        }
    }

    fn compute_share_bytes(&self, now: Instant, config: &ProtocolConfig) -> usize {
        let share_count = if now < self.contended_until { 1 } else { UNCONTENDED_SHARE_COUNT };
        share_count * config.client_pipeline_bytes
    }
}

impl<T> Account<T> {
    fn promote_items(&mut self, share_bytes: usize, queue: &mut VecDeque<QueuedItem<T>>) {
        while self.charged_bytes < share_bytes
            && let Some(item) = self.deferred.pop_front()
        {
            self.deferred_bytes -= item.size;
            self.charged_bytes += item.size;
            queue.push_back(item);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ITEM_SIZE: usize = 100;

    /// A queue of `(connection, sequence number)` before a pipeline, with shares of two items.
    struct Fixture {
        queue: FairQueue<(u64, usize)>,
        pipeline: VecDeque<((u64, usize), Option<Charge>)>,
        now: Instant,
        config: ProtocolConfig,
    }

    impl Fixture {
        fn new() -> Self {
            let config = ProtocolConfig {
                client_pipeline_bytes: 2 * ITEM_SIZE,
                max_queue_bytes: 120 * ITEM_SIZE,
                ..Default::default()
            };
            let (queue, pipeline, now) = Default::default();
            Self { queue, pipeline, now, config }
        }

        /// Returns the number of accepted items.
        fn submit_items(&mut self, connection: u64, count: usize) -> usize {
            let id = ConnectionId(connection);
            for index in 0..count {
                if !self.queue.has_capacity(id, &self.config) {
                    return index;
                }
                let item = ((connection, index), ITEM_SIZE);
                let pipeline_bytes = self.pipeline.len() * ITEM_SIZE;
                self.queue.push_item(self.now, id, item, pipeline_bytes, &self.config);
                self.admit_items();
            }
            count
        }

        fn admit_items(&mut self) {
            self.pipeline.extend(std::iter::from_fn(|| self.queue.pop_item()));
        }

        fn apply_all(&mut self) -> Vec<(u64, usize)> {
            let mut applied = Vec::new();
            while let Some((item, charge)) = self.pipeline.pop_front() {
                applied.push(item);
                self.queue.release_charges(self.now, charge, &self.config);
                self.admit_items();
            }
            assert!(self.queue.total_bytes == 0 && self.queue.accounts.is_empty());
            applied
        }
    }

    #[test]
    fn floods_alternate_in_their_own_order_and_delay_another_client_by_their_shares() {
        let mut fixture = Fixture::new();
        for (connection, count) in [(3, 1), (1, 30), (2, 30), (3, 1)] {
            assert_eq!(fixture.submit_items(connection, count), count);
        }

        let applied = fixture.apply_all();

        // One uncharged share, and one share of each flood.
        assert_eq!(applied.iter().rposition(|item| item.0 == 3), Some(6));
        for connection in [1, 2] {
            assert!(
                applied
                    .iter()
                    .filter(|(id, _)| *id == connection)
                    .map(|(_, index)| *index)
                    .eq(0..30)
            );
        }
        assert!(
            applied[7..55]
                .windows(3)
                .all(|items| items.iter().any(|(connection, _)| *connection != items[0].0))
        );
    }

    #[test]
    fn connection_that_is_alone_has_more_shares() {
        let mut fixture = Fixture::new();
        fixture.submit_items(2, 1);
        for (idle_time, share_count) in [(Duration::ZERO, 1), (CONTENTION_TIMEOUT, 8)] {
            fixture.apply_all();
            fixture.now = fixture.now + idle_time;
            fixture.submit_items(1, 30);
            assert_eq!(fixture.pipeline.len(), 2 + 2 * share_count);
        }
    }

    #[test]
    fn floods_are_rejected_while_the_queue_has_room_for_another_client() {
        let mut fixture = Fixture::new();
        fixture.submit_items(9, 2);

        let accepted_counts = [1, 2, 3].map(|connection| fixture.submit_items(connection, 1000));

        assert_eq!(accepted_counts, [2 + 60, 2 + 30, 2 + 15]);
        assert_eq!(fixture.submit_items(9, 2), 2);
        assert_eq!(fixture.apply_all().len(), 4 + accepted_counts.iter().sum::<usize>());
    }
}
