//! A queue in which certificates get equal shares of the cost, and the connections of a certificate divide its share.
//!
//! Both levels use self-clocked fair queueing: the next turn is that of the flow whose first item would finish first if
//! all were served at one rate. So cheap items pass expensive ones, none starves, and an empty flow needs no state.

use std::collections::{BTreeMap, VecDeque};

use vsrlog_format::types::{ClientAddress, ClientIdentity, ConnectionId};

/// The order of the flows that have items.
#[derive(Clone, Debug)]
struct Schedule<K> {
    virtual_time: u64,
    /// Each flow and the virtual start of its first item, by the virtual finish of that item and then by arrival.
    turns: BTreeMap<(u64, u64), (K, u64)>,
    turn_count: u64,
}

impl<K> Default for Schedule<K> {
    fn default() -> Self {
        Self { virtual_time: 0, turns: BTreeMap::new(), turn_count: 0 }
    }
}

impl<K: Copy> Schedule<K> {
    fn insert_flow(&mut self, flow: K, first_cost: usize) {
        self.insert_turn(flow, self.virtual_time, first_cost);
    }

    fn insert_turn(&mut self, flow: K, start: u64, cost: usize) {
        self.turn_count += 1;
        self.turns.insert((start + cost as u64, self.turn_count), (flow, start));
    }

    fn find_next_flow(&self) -> Option<K> {
        self.turns.first_key_value().map(|(_, &(flow, _))| flow)
    }

    /// Charges the next flow with `cost`. It stays if it has another item, which has `next_cost`.
    fn finish_turn(&mut self, cost: usize, next_cost: Option<usize>) {
        let (_, (flow, start)) = self.turns.pop_first().expect("a flow has its turn");
        let finish = start + cost as u64;
        self.virtual_time = self.virtual_time.max(finish);
        next_cost.inspect(|&next_cost| self.insert_turn(flow, finish, next_cost));
    }
}

#[derive(Clone, Debug)]
struct CertificateQueue<T> {
    schedule: Schedule<ConnectionId>,
    /// Each item has its cost. No connection is empty.
    connections: BTreeMap<ConnectionId, VecDeque<(T, usize)>>,
}

impl<T> CertificateQueue<T> {
    fn find_next_item(&self) -> Option<&(T, usize)> {
        self.connections[&self.schedule.find_next_flow()?].front()
    }
}

/// The items of one connection keep their order.
#[derive(Clone, Debug)]
pub(super) struct FairQueue<T> {
    schedule: Schedule<ClientIdentity>,
    certificates: BTreeMap<ClientIdentity, CertificateQueue<T>>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { schedule: Schedule::default(), certificates: BTreeMap::new() }
    }
}

impl<T> FairQueue<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.certificates.is_empty()
    }

    pub(super) fn push_item(&mut self, client: ClientAddress, item: T, cost: usize) {
        let queue = self.certificates.entry(client.identity).or_insert_with(|| {
            self.schedule.insert_flow(client.identity, cost);
            CertificateQueue { schedule: Schedule::default(), connections: BTreeMap::new() }
        });
        let items = queue.connections.entry(client.connection).or_default();
        if items.is_empty() {
            queue.schedule.insert_flow(client.connection, cost);
        }
        items.push_back((item, cost));
    }

    /// Returns what [`Self::pop_item`] would.
    pub(super) fn find_next_item(&self) -> Option<&T> {
        self.certificates[&self.schedule.find_next_flow()?].find_next_item().map(|(item, _)| item)
    }

    pub(super) fn pop_item(&mut self) -> Option<T> {
        let identity = self.schedule.find_next_flow()?;
        let queue = self.certificates.get_mut(&identity)?;
        let connection = queue.schedule.find_next_flow()?;
        let items = queue.connections.get_mut(&connection)?;
        let (item, cost) = items.pop_front()?;
        queue.schedule.finish_turn(cost, items.front().map(|&(_, cost)| cost));
        if items.is_empty() {
            queue.connections.remove(&connection);
        }
        self.schedule.finish_turn(cost, queue.find_next_item().map(|&(_, cost)| cost));
        if queue.connections.is_empty() {
            self.certificates.remove(&identity);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues 100 items for each certificate, connection and cost in `flows`. Returns the cost that each has received
    /// when the total reaches `total_cost`.
    fn serve_flows<const N: usize>(
        flows: [(u128, u64, usize); N],
        total_cost: usize,
    ) -> [usize; N] {
        let mut queue = FairQueue::default();
        for (index, (identity, connection, cost)) in flows.into_iter().enumerate() {
            let (identity, connection) = (identity.into(), ConnectionId(connection));
            let client = ClientAddress { identity, connection };
            (0..100).for_each(|number| queue.push_item(client, (index, number), cost));
        }
        let mut served_costs = [0; N];
        while served_costs.iter().sum::<usize>() < total_cost {
            let (index, number) = queue.pop_item().unwrap();
            assert_eq!(number * flows[index].2, served_costs[index], "the order of a connection");
            served_costs[index] += flows[index].2;
        }
        served_costs
    }

    #[test]
    fn further_connections_gain_a_certificate_nothing() {
        let flows = [(2, 1, 10), (2, 2, 10), (2, 3, 10), (4, 4, 10)];
        assert_eq!(serve_flows(flows, 600), [100, 100, 100, 300]);
    }

    #[test]
    fn shares_are_of_the_cost_and_not_of_the_items() {
        for second_identity in [2, 4] {
            assert_eq!(serve_flows([(2, 1, 100), (second_identity, 2, 10)], 1_000), [500, 500]);
        }
    }

    #[test]
    fn series_of_new_flows_starves_no_expensive_item() {
        let mut queue = FairQueue::default();
        let create_client = |index: u64| ClientAddress {
            identity: u128::from(2 * index).into(),
            connection: ConnectionId(index),
        };
        queue.push_item(create_client(1), true, 100);
        let position = (2..100).position(|index| {
            queue.push_item(create_client(index), false, 10);
            queue.pop_item().unwrap()
        });
        assert_eq!(position, Some(9));
    }
}
