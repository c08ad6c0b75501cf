//! Links of limited bandwidth, with the transport's queues before them.
//!
//! Each traffic class of each link is a *flow* with a queue that keeps its order and drops nothing, except
//! outdated heartbeats. A flow transmits one short segment at a time, which occupies every bottleneck on
//! its path. So the flows share a bottleneck evenly, and a small message overtakes the backlog of
//! another traffic class, as under a congestion controller that keeps the network's own queue short.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vsrlog_format::message::{Message, Payload, TrafficClass};
use vsrlog_format::types::Instant;

use crate::network::{Node, Packet};

/// A segment takes this long at the slowest bottleneck, unless that makes it smaller than a packet.
const SEGMENT_TIME: Duration = Duration::from_micros(500);
const MIN_SEGMENT_BYTES: u64 = 1200;
const MAX_QUEUED_HEARTBEAT_COUNT: usize = 8;

/// A part of the network whose bandwidth can be limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// All that a node sends.
    Egress(Node),
    /// All that a node receives.
    Ingress(Node),
    /// What the first node sends to the second.
    Link(Node, Node),
}

impl Bottleneck {
    fn is_on_path(self, packet: &Packet) -> bool {
        match self {
            Self::Egress(node) => packet.source == node,
            Self::Ingress(node) => packet.destination == node,
            Self::Link(source, destination) => {
                (packet.source, packet.destination) == (source, destination)
            }
        }
    }
}

struct Limit {
    bottleneck: Bottleneck,
    bytes_per_s: u64,
    /// When the segments so far have passed.
    idle_at: Instant,
}

/// The indexes of the source, the destination and the traffic class.
pub(crate) type FlowId = (usize, usize, usize);

/// It exists while one of its segments is being transmitted.
#[derive(Default)]
struct Flow {
    packets: VecDeque<Packet>,
    /// The size of `packets`, and the part of the first one that is in finished or current segments.
    queued_bytes: u64,
    started_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Bandwidth {
    limits: Vec<Limit>,
    flows: BTreeMap<FlowId, Flow>,
}

/// Returns the bytes that `message` takes on a link.
pub(crate) fn compute_wire_bytes(message: &Message) -> u64 {
    let heartbeat_bytes = if let Payload::Heartbeat(heartbeat) = &message.payload {
        heartbeat.encode_body().len()
    } else {
        0
    };
    (message.estimate_size() + heartbeat_bytes) as u64
}

fn get_flow_id(packet: &Packet) -> FlowId {
    let traffic_class = packet.message.payload.get_traffic_class();
    (packet.source.to_index(), packet.destination.to_index(), traffic_class as usize)
}

impl Bandwidth {
    pub(crate) fn set_limit(&mut self, bottleneck: Bottleneck, bytes_per_s: Option<u64>) {
        assert_ne!(bytes_per_s, Some(0), "a link without bandwidth is a cut link");
        self.limits.retain(|limit| limit.bottleneck != bottleneck);
        let create_limit = |bytes_per_s| Limit { bottleneck, bytes_per_s, idle_at: Instant(0) };
        self.limits.extend(bytes_per_s.map(create_limit));
    }

    /// Returns whether `packet` must pass through [`Self::queue_packet`].
    pub(crate) fn delays_packet(&self, packet: &Packet) -> bool {
        self.limits.iter().any(|limit| limit.bottleneck.is_on_path(packet))
            || self.flows.contains_key(&get_flow_id(packet))
    }

    /// Queues `packet`. Returns its flow if that was idle, and needs [`Self::start_segment`].
    pub(crate) fn queue_packet(&mut self, packet: Packet) -> Option<FlowId> {
        let id = get_flow_id(&packet);
        let is_idle = !self.flows.contains_key(&id);
        let flow = self.flows.entry(id).or_default();
        if id.2 == TrafficClass::Heartbeat as usize
            && flow.packets.len() == MAX_QUEUED_HEARTBEAT_COUNT
        {
            let dropped = flow.packets.remove(1).expect("the queue is full");
            flow.queued_bytes -= compute_wire_bytes(&dropped.message);
        }
        flow.queued_bytes += compute_wire_bytes(&packet.message);
        flow.packets.push_back(packet);
        is_idle.then_some(id)
    }

    /// Starts the next segment of flow `id` and returns its end, or ends the flow if it is empty.
    pub(crate) fn start_segment(&mut self, now: Instant, id: FlowId) -> Option<Instant> {
        let flow = self.flows.get_mut(&id)?;
        let Some(packet) = flow.packets.front() else {
            self.flows.remove(&id);
            return None;
        };
        let is_on_path = |limit: &&mut Limit| limit.bottleneck.is_on_path(packet);
        let rates = self.limits.iter_mut().filter(is_on_path).map(|limit| limit.bytes_per_s);
        let max_bytes =
            rates.min().map_or(u64::MAX, |rate| rate * SEGMENT_TIME.as_micros() as u64 / 1_000_000);
        let remaining_bytes = compute_wire_bytes(&packet.message) - flow.started_bytes;
        let bytes = remaining_bytes.min(max_bytes.max(MIN_SEGMENT_BYTES));
        flow.started_bytes += bytes;
        let occupy_limit = |limit: &mut Limit| {
            let duration = Duration::from_nanos(bytes * 1_000_000_000 / limit.bytes_per_s);
            limit.idle_at = limit.idle_at.max(now) + duration;
            limit.idle_at
        };
        Some(self.limits.iter_mut().filter(is_on_path).map(occupy_limit).max().unwrap_or(now))
    }

    /// Ends the current segment of flow `id`, and returns the packet that it completes.
    pub(crate) fn finish_segment(&mut self, id: FlowId) -> Option<Packet> {
        let flow = self.flows.get_mut(&id)?;
        let packet = flow
            .packets
            .pop_front_if(|packet| compute_wire_bytes(&packet.message) == flow.started_bytes)?;
        flow.queued_bytes -= std::mem::take(&mut flow.started_bytes);
        Some(packet)
    }

    /// Discards what is queued by and for `node`, whose connections have ended.
    pub(crate) fn discard_queues(&mut self, node: Node) {
        let is_affected = |id: &FlowId| [id.0, id.1].contains(&node.to_index());
        for (_, flow) in self.flows.iter_mut().filter(|(id, _)| is_affected(id)) {
            *flow = Flow::default();
        }
    }

    /// Returns the size of the longest queue of `source`.
    pub(crate) fn get_max_queued_bytes(&self, source: Node) -> u64 {
        let flows = self.flows.iter().filter(|(id, _)| id.0 == source.to_index());
        flows.map(|(_, flow)| flow.queued_bytes).max().unwrap_or(0)
    }
}
