//! The simulated network.
//!
//! Random faults and the delay are sampled when a packet is sent. Links and rules apply when it
//! arrives, so that they also catch the packets that are in flight when they are installed.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use vsrlog_format::message::{Message, TrafficClass};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{ClusterId, Instant, ReplicaId};

use crate::random::RngExt;

/// The largest number of clients in one simulation.
pub const MAX_CLIENT_COUNT: usize = 16;
const ENDPOINT_COUNT: usize = MAX_REPLICA_COUNT + MAX_CLIENT_COUNT;
const TRAFFIC_CLASS_COUNT: usize = TrafficClass::ToClient as usize + 1;

/// The index of a client in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientId(pub usize);

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    /// A replica.
    Replica(ReplicaId),
    /// A client.
    Client(ClientId),
}

impl Node {
    pub(crate) fn to_index(self) -> usize {
        match self {
            Self::Replica(replica) => replica.to_index(),
            Self::Client(client) => MAX_REPLICA_COUNT + client.0,
        }
    }
}

impl From<ReplicaId> for Node {
    fn from(replica: ReplicaId) -> Self {
        Self::Replica(replica)
    }
}

impl From<ClientId> for Node {
    fn from(client: ClientId) -> Self {
        Self::Client(client)
    }
}

impl PartialEq<ReplicaId> for Node {
    fn eq(&self, replica: &ReplicaId) -> bool {
        *self == Self::Replica(*replica)
    }
}

impl PartialEq<ClientId> for Node {
    fn eq(&self, client: &ClientId) -> bool {
        *self == Self::Client(*client)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(formatter, "{}", char::from(b'A' + replica.0)),
            Self::Client(client) => write!(formatter, "client{}", client.0),
        }
    }
}

/// A message on one hop. A relayed message keeps its original `sender` and `receiver`.
#[derive(Clone, Debug)]
pub struct Packet {
    /// The start of the hop.
    pub source: Node,
    /// The end of the hop.
    pub destination: Node,
    /// The message.
    pub message: Message,
}

/// The delays and random faults of all links.
#[derive(Clone, Debug)]
pub struct NetworkOptions {
    /// The shortest one-way delay.
    pub min_delay: Duration,
    /// The longest one-way delay of a packet that is not reordered.
    pub max_delay: Duration,
    /// Added to the delay between replicas, by the indexes of the source and the destination.
    pub link_delays: [[Duration; MAX_REPLICA_COUNT]; MAX_REPLICA_COUNT],
    /// The probability that a packet is lost.
    pub loss_probability: f64,
    /// The probability that a second, reordered copy of a packet arrives.
    pub duplicate_probability: f64,
    /// The probability that a packet leaves the order of its traffic class.
    pub reorder_probability: f64,
    /// Replaces `reorder_probability` on [`TrafficClass::Control`], which carries the view change.
    pub control_reorder_probability: f64,
    /// The longest delay of a reordered packet.
    pub max_reorder_delay: Duration,
    /// The probability that a bit of a packet is inverted or that the packet is cut short.
    pub damage_probability: f64,
    /// The probability that a packet is encoded and decoded instead of being passed as a value.
    pub encode_probability: f64,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            min_delay: Duration::from_micros(100),
            max_delay: Duration::from_micros(200),
            link_delays: Default::default(),
            loss_probability: 0.0,
            duplicate_probability: 0.0,
            reorder_probability: 0.0,
            control_reorder_probability: 0.0,
            max_reorder_delay: Duration::from_millis(10),
            damage_probability: 0.0,
            encode_probability: 1.0,
        }
    }
}

impl NetworkOptions {
    /// Delays the links between the replicas in `zones` by half of the round trip that
    /// `get_round_trip` returns for their two different zones, the lower one first.
    pub fn set_zone_round_trips(
        &mut self,
        zones: &[u8],
        get_round_trip: impl Fn(u8, u8) -> Duration,
    ) {
        for (row, &source) in self.link_delays.iter_mut().zip(zones) {
            for (delay, &destination) in
                row.iter_mut().zip(zones).filter(|&(_, &zone)| zone != source)
            {
                *delay = get_round_trip(source.min(destination), source.max(destination)) / 2;
            }
        }
    }
}

/// The state of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// Packets arrive.
    Up,
    /// Packets are lost.
    Cut,
    /// Packets wait, and arrive in order when the link is up again.
    Held,
}

/// Identifies a rule that drops, holds or copies packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RuleEffect {
    Drop,
    Hold,
    Copy,
}

pub(crate) type PacketPredicate = Box<dyn FnMut(&Packet) -> bool>;

struct Rule {
    id: RuleId,
    effect: RuleEffect,
    predicate: PacketPredicate,
}

pub(crate) struct Network {
    pub(crate) options: NetworkOptions,
    cluster_id: ClusterId,
    links: [[LinkState; ENDPOINT_COUNT]; ENDPOINT_COUNT],
    /// The arrival time of the last ordered packet, by source, destination and traffic class.
    last_arrivals: Vec<[[Instant; TRAFFIC_CLASS_COUNT]; ENDPOINT_COUNT]>,
    packets_on_held_links: Vec<Packet>,
    rules: Vec<Rule>,
    /// The packets that each rule has matched, by rule id. They outlive the rule.
    matched_packets: Vec<Vec<Packet>>,
}

impl Network {
    pub(crate) fn new(options: NetworkOptions, cluster_id: ClusterId) -> Self {
        Self {
            options,
            cluster_id,
            links: [[LinkState::Up; ENDPOINT_COUNT]; ENDPOINT_COUNT],
            last_arrivals: vec![
                [[Instant(0); TRAFFIC_CLASS_COUNT]; ENDPOINT_COUNT];
                ENDPOINT_COUNT
            ],
            packets_on_held_links: Vec::new(),
            rules: Vec::new(),
            matched_packets: Vec::new(),
        }
    }

    /// Calls `schedule` with the arrival time of each copy of `packet`.
    pub(crate) fn send_packet(
        &mut self,
        rng: &mut Rng,
        now: Instant,
        mut packet: Packet,
        mut schedule: impl FnMut(Instant, Packet),
    ) {
        let options = &self.options;
        if rng.sample_bernoulli(options.loss_probability) {
            return;
        }
        if rng.sample_bernoulli(options.damage_probability) {
            return self.check_damage_detection(rng, &packet.message);
        }
        if rng.sample_bernoulli(options.encode_probability) {
            let decoded = Message::decode(packet.message.encode(self.cluster_id), self.cluster_id);
            assert_eq!(decoded.as_ref(), Ok(&packet.message), "encoding changed a message");
            packet.message = decoded.expect("compared above");
        }
        let sample_late_arrival =
            |rng: &mut Rng| now + rng.sample_duration(options.max_delay, options.max_reorder_delay);
        if rng.sample_bernoulli(options.duplicate_probability) {
            schedule(sample_late_arrival(rng), packet.clone());
        }
        let traffic_class = packet.message.payload.get_traffic_class();
        let reorder_probability = match traffic_class {
            TrafficClass::Control => options.control_reorder_probability,
            _ => options.reorder_probability,
        };
        if rng.sample_bernoulli(reorder_probability) {
            return schedule(sample_late_arrival(rng), packet);
        }
        let (source, destination) = (packet.source.to_index(), packet.destination.to_index());
        let last_arrival = &mut self.last_arrivals[source][destination][traffic_class as usize];
        let delay = rng.sample_duration(options.min_delay, options.max_delay);
        let link_delay = options.link_delays.get(source).and_then(|row| row.get(destination));
        *last_arrival = (now + delay + link_delay.copied().unwrap_or_default()).max(*last_arrival);
        schedule(*last_arrival, packet);
    }

    fn check_damage_detection(&self, rng: &mut Rng, message: &Message) {
        let mut bytes = message.encode(self.cluster_id).to_vec();
        let index = rng.usize(..bytes.len());
        if rng.sample_bernoulli(0.9) {
            bytes[index] ^= 1 << rng.u8(..8);
        } else {
            bytes.truncate(index);
        }
        let decoded = Message::decode(bytes.into(), self.cluster_id);
        assert!(decoded.is_err(), "damage at byte {index} of {message:?} was not detected");
    }

    /// Applies the link and then the rules to an arriving packet. Returns it if it is delivered.
    pub(crate) fn filter_packet(&mut self, packet: Packet) -> Option<Packet> {
        match self.get_link(packet.source, packet.destination) {
            LinkState::Up => {}
            LinkState::Cut => return None,
            LinkState::Held => {
                self.packets_on_held_links.push(packet);
                return None;
            }
        }
        for rule in &mut self.rules {
            if (rule.predicate)(&packet) {
                self.matched_packets[rule.id.0].push(packet.clone());
                if rule.effect != RuleEffect::Copy {
                    return None;
                }
            }
        }
        Some(packet)
    }

    pub(crate) fn get_link(&self, source: Node, destination: Node) -> LinkState {
        self.links[source.to_index()][destination.to_index()]
    }

    pub(crate) fn set_link(&mut self, source: Node, destination: Node, state: LinkState) {
        self.links[source.to_index()][destination.to_index()] = state;
    }

    /// Removes the packets that waited on a link that is now up.
    pub(crate) fn take_resumed_packets(&mut self) -> Vec<Packet> {
        let links = &self.links;
        let is_up = |packet: &mut Packet| {
            links[packet.source.to_index()][packet.destination.to_index()] == LinkState::Up
        };
        self.packets_on_held_links.extract_if(.., is_up).collect()
    }

    pub(crate) fn add_rule(&mut self, effect: RuleEffect, predicate: PacketPredicate) -> RuleId {
        let id = RuleId(self.matched_packets.len());
        self.matched_packets.push(Vec::new());
        self.rules.push(Rule { id, effect, predicate });
        id
    }

    /// Stops the rule `id`. Returns its effect if it was still active.
    pub(crate) fn remove_rule(&mut self, id: RuleId) -> Option<RuleEffect> {
        let index = self.rules.iter().position(|rule| rule.id == id)?;
        Some(self.rules.remove(index).effect)
    }

    pub(crate) fn get_matched_packets(&self, id: RuleId) -> &[Packet] {
        &self.matched_packets[id.0]
    }
}
