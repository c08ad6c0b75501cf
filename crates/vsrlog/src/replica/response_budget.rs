//! Bounds the memory of the answers that clients have not acknowledged, in queues or in QUIC's buffers.
//!
//! The size of an answer is known only once it exists. So a connection's reads do not start while it is
//! behind with its earlier answers, which keeps a reader at the speed of its own link. A large answer that
//! exceeds the replica's limit is discarded, and its client repeats the read.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use vsrlog_format::types::ConnectionId;

/// The answers of a connection from which on its reads wait.
const MAX_CONNECTION_BYTES: usize = 4 << 20;
/// The limit for all connections together, unless the replica has little memory.
const MAX_TOTAL_BYTES: usize = 256 << 20;
/// A connection may have this much regardless of the others, so that slow readers fail no small read.
const GUARANTEED_CONNECTION_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Usage {
    connection_bytes: BTreeMap<ConnectionId, usize>,
    total_bytes: usize,
}

pub(super) struct ResponseBudget {
    usage: Mutex<Usage>,
    max_total_bytes: usize,
}

impl ResponseBudget {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { usage: Mutex::default(), max_total_bytes: MAX_TOTAL_BYTES.min(limit_bytes) }
    }

    /// Returns whether a read of `connection` may start. Its limit shrinks with the free part of the total.
    pub(super) fn can_respond(&self, connection: ConnectionId) -> bool {
        let usage = self.lock_usage();
        let free_bytes = self.max_total_bytes.saturating_sub(usage.total_bytes);
        let limit = free_bytes / (self.max_total_bytes / MAX_CONNECTION_BYTES);
        usage.connection_bytes.get(&connection).is_none_or(|&size| size < limit)
    }

    /// Returns `None` if an answer of `size` bytes does not fit.
    pub(super) fn try_charge(
        self: &Arc<Self>,
        connection: ConnectionId,
        size: usize,
    ) -> Option<ResponseCharge> {
        let mut usage = self.lock_usage();
        let own_bytes = usage.connection_bytes.get(&connection).unwrap_or(&0) + size;
        if own_bytes > GUARANTEED_CONNECTION_BYTES
            && usage.total_bytes + size > self.max_total_bytes
        {
            return None;
        }
        usage.connection_bytes.insert(connection, own_bytes);
        usage.total_bytes += size;
        Some(ResponseCharge { budget: Arc::clone(self), connection, size })
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Counts one answer until it is dropped.
pub(super) struct ResponseCharge {
    budget: Arc<ResponseBudget>,
    connection: ConnectionId,
    size: usize,
}

impl Drop for ResponseCharge {
    fn drop(&mut self) {
        let mut usage = self.budget.lock_usage();
        usage.total_bytes -= self.size;
        match usage.connection_bytes.get_mut(&self.connection) {
            Some(size) if *size > self.size => *size -= self.size,
            _ => drop(usage.connection_bytes.remove(&self.connection)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_answers_share_one_limit_and_small_ones_still_pass() {
        const SIZE: usize = 512 << 10;
        let budget = Arc::new(ResponseBudget::new(usize::MAX));
        let charges: Vec<_> =
            (0..2000).filter_map(|id| budget.try_charge(ConnectionId(id), SIZE)).collect();
        assert_eq!(charges.len() * SIZE, MAX_TOTAL_BYTES);

        let (busy, idle) = (ConnectionId(0), ConnectionId(2000));
        assert!(!budget.can_respond(busy) && budget.can_respond(idle));
        assert!(budget.try_charge(idle, GUARANTEED_CONNECTION_BYTES).is_some());
        assert!(budget.try_charge(idle, SIZE).is_none());

        drop(charges);
        assert!(budget.can_respond(busy) && budget.try_charge(idle, SIZE).is_some());
    }
}
