//! One thread's NAT table: an upstream socket for each source socket that sends to a route.
//! Sources open a new socket whenever they reconnect, so flows expire and the table is bounded.

use std::io;
use std::net::SocketAddr;

use foldhash::HashMap;

use super::PacketCounters;
use super::socket::RelaySocket;

/// Identifies a flow within its thread. Never reused, so a delayed packet cannot reach a newer flow.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FlowId(pub(super) u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Direction {
    ToReplica,
    ToSource,
}

pub(super) struct Flow {
    pub(super) route_index: usize,
    pub(super) source_address: SocketAddr,
    pub(super) upstream: RelaySocket,
    /// The due time of the latest ordered packet, indexed by [`Direction`].
    pub(super) last_due_ns: [u64; 2],
    pub(super) last_arrival_ns: u64,
}

pub(super) struct FlowTable {
    flows: HashMap<FlowId, Flow>,
    ids: HashMap<(usize, SocketAddr), FlowId>,
    opened_count: u64,
    max_flow_count: usize,
}

impl FlowTable {
    pub(super) fn new(max_flow_count: usize) -> Self {
        Self { flows: HashMap::default(), ids: HashMap::default(), opened_count: 0, max_flow_count }
    }

    pub(super) fn get_flow(&mut self, id: FlowId) -> Option<&mut Flow> {
        self.flows.get_mut(&id)
    }

    /// Returns the flow of `source_address` on a route, calling `open_upstream` if it is new.
    pub(super) fn find_or_open_flow(
        &mut self,
        route_index: usize,
        source_address: SocketAddr,
        counters: &mut PacketCounters,
        open_upstream: impl FnOnce(FlowId) -> io::Result<RelaySocket>,
    ) -> io::Result<FlowId> {
        if let Some(&id) = self.ids.get(&(route_index, source_address)) {
            return Ok(id);
        }
        if self.flows.len() >= self.max_flow_count
            && let Some((&id, _)) = self.flows.iter().min_by_key(|(_, flow)| flow.last_arrival_ns)
        {
            counters.flows_evicted += 1;
            self.close_flow(id, counters)?;
        }
        let id = FlowId(self.opened_count);
        let upstream = open_upstream(id)?;
        self.opened_count += 1;
        counters.flows_opened += 1;
        self.ids.insert((route_index, source_address), id);
        let flow =
            Flow { route_index, source_address, upstream, last_due_ns: [0; 2], last_arrival_ns: 0 };
        self.flows.insert(id, flow);
        Ok(id)
    }

    /// Closes the flows on which no packet has arrived or been due since `cutoff_ns`.
    pub(super) fn expire_flows(
        &mut self,
        cutoff_ns: u64,
        counters: &mut PacketCounters,
    ) -> io::Result<()> {
        let is_idle = |flow: &Flow| {
            flow.last_due_ns.into_iter().fold(flow.last_arrival_ns, u64::max) < cutoff_ns
        };
        let idle_ids: Vec<FlowId> =
            self.flows.iter().filter(|(_, flow)| is_idle(flow)).map(|(&id, _)| id).collect();
        counters.flows_expired += idle_ids.len() as u64;
        idle_ids.into_iter().try_for_each(|id| self.close_flow(id, counters))
    }

    /// Closing the socket also removes it from the thread's epoll set.
    fn close_flow(&mut self, id: FlowId, counters: &mut PacketCounters) -> io::Result<()> {
        let mut flow = self.flows.remove(&id).expect("the id comes from the table");
        self.ids.remove(&(flow.route_index, flow.source_address));
        counters.dropped_by_kernel += flow.upstream.take_drop_count()?;
        Ok(())
    }

    pub(super) fn iterate_sockets(&mut self) -> impl Iterator<Item = &mut RelaySocket> {
        self.flows.values_mut().map(|flow| &mut flow.upstream)
    }
}
