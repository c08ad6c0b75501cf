//! Bounds the reads that a replica holds, so that one connection cannot use up the room of the others.

use std::collections::BTreeMap;

use vsrlog_format::message::HEADER_SIZE;
use vsrlog_format::types::ConnectionId;

/// Four times what a client has in flight by default. One commit can make them all ready at once.
const MAX_CONNECTION_READ_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    read_count: usize,
    size_bytes: usize,
}

/// The unanswered reads, in the replica and at the executor.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ReadBudget {
    /// `None` stands for the questions of all backups.
    usages: BTreeMap<Option<ConnectionId>, Usage>,
    total_bytes: usize,
}

impl ReadBudget {
    /// Counts a read, and returns whether there was room for it. A connection may hold only as many bytes
    /// as remain free, so `n` that flood leave `max_bytes / (n + 1)` to the others.
    pub(super) fn reserve_read(
        &mut self,
        connection: Option<ConnectionId>,
        query_bytes: usize,
        max_bytes: usize,
    ) -> bool {
        let Usage { read_count, size_bytes } =
            self.usages.get(&connection).copied().unwrap_or_default();
        let has_capacity =
            read_count < MAX_CONNECTION_READ_COUNT && self.total_bytes + size_bytes < max_bytes;
        if has_capacity {
            let size_bytes = size_bytes + HEADER_SIZE + query_bytes;
            self.usages.insert(connection, Usage { read_count: read_count + 1, size_bytes });
            self.total_bytes += HEADER_SIZE + query_bytes;
        }
        has_capacity
    }

    pub(super) fn release_read(&mut self, connection: Option<ConnectionId>, query_bytes: usize) {
        let usage = self.usages.get_mut(&connection).expect("the read was reserved");
        usage.read_count -= 1;
        usage.size_bytes -= HEADER_SIZE + query_bytes;
        self.total_bytes -= HEADER_SIZE + query_bytes;
        if usage.read_count == 0 {
            self.usages.remove(&connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_leave_room_for_other_connections_and_for_the_backups() {
        let mut budget = ReadBudget::default();
        let mut flood_budget = |connection: Option<u64>, size: usize| {
            let (connection, query_bytes) = (connection.map(ConnectionId), size - HEADER_SIZE);
            (0..).take_while(|_| budget.reserve_read(connection, query_bytes, 64 << 20)).count()
        };

        let counts =
            [Some(1), Some(2), Some(3)].map(|connection| flood_budget(connection, 1 << 20));

        assert_eq!(counts, [32, 16, 8]);
        for connection in [Some(4), None] {
            assert_eq!(flood_budget(connection, HEADER_SIZE), MAX_CONNECTION_READ_COUNT);
        }
        (0..8).for_each(|_| budget.release_read(Some(ConnectionId(3)), (1 << 20) - HEADER_SIZE));
        assert_eq!((budget.usages.len(), budget.total_bytes >> 20), (4, 48));
    }
}
