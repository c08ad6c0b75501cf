//! What the network does to packets. A [`Rules`] value describes the whole network and replaces
//! the previous one atomically. Packets that are already in flight keep their fate.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{EmulatorConfig, EmulatorError, Node};

/// The bytes of an IPv4 header and a UDP header, which count toward the MTU and bandwidth limits.
pub(super) const PACKET_OVERHEAD_BYTES: usize = 28;

const MAX_DELAY: Duration = Duration::from_secs(60);

/// A bottleneck with a drop-tail queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BandwidthLimit {
    /// The rate, counting 28 header bytes per packet.
    pub bytes_per_second: u64,
    /// A packet that would raise the backlog above this size is dropped.
    pub queue_bytes: u64,
}

/// Loss in bursts of geometrically distributed length (the Gilbert model).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BurstLoss {
    /// The probability that a packet outside a burst starts one.
    pub start_probability: f64,
    /// The mean number of consecutive packets that a burst drops; at least 1.
    pub mean_packet_count: f64,
}

/// What happens to each packet in one direction between two nodes. The default is a perfect link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkRule {
    /// The one-way delay.
    pub delay: Duration,
    /// An additional delay, uniform between zero and this value. It never reorders a flow.
    pub jitter: Duration,
    /// Drops every packet.
    pub is_cut: bool,
    /// The probability that a packet is dropped, independently of the others.
    pub loss_probability: f64,
    /// Loss in bursts, in addition to `loss_probability`.
    pub burst_loss: Option<BurstLoss>,
    /// The probability that a packet is delivered twice.
    pub duplicate_probability: f64,
    /// The probability that a packet is delayed by `reorder_delay`, so that later ones pass it.
    pub reorder_probability: f64,
    /// The additional delay of a reordered packet.
    pub reorder_delay: Duration,
    /// The probability that a packet has one bit flipped or, equally often, is truncated.
    pub corrupt_probability: f64,
    /// A limit on all flows of the link together.
    pub bandwidth: Option<BandwidthLimit>,
    /// An MTU for this link, which applies in addition to [`Rules::mtu`].
    pub mtu: Option<usize>,
}

/// The behavior of the whole network. The default has perfect links and an MTU of 1,500 bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    /// A UDP payload of more than `mtu - 28` bytes is dropped.
    pub mtu: usize,
    links: Vec<(Node, Node, LinkRule)>,
    ingress_limits: Vec<(Node, BandwidthLimit)>,
    egress_limits: Vec<(Node, BandwidthLimit)>,
    moved_replicas: Vec<(usize, SocketAddr)>,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            mtu: 1500,
            links: Vec::new(),
            ingress_limits: Vec::new(),
            egress_limits: Vec::new(),
            moved_replicas: Vec::new(),
        }
    }
}

impl Rules {
    /// Returns the rule for packets that `sender` sends to `receiver`.
    pub fn get_link_mut(&mut self, sender: Node, receiver: Node) -> &mut LinkRule {
        let index = self.links.iter().position(|link| (link.0, link.1) == (sender, receiver));
        let index = index.unwrap_or_else(|| {
            self.links.push((sender, receiver, LinkRule::default()));
            self.links.len() - 1
        });
        &mut self.links[index].2
    }

    /// Returns every rule that [`Self::get_link_mut`] has created, after its sender and its receiver.
    pub fn iter_links_mut(&mut self) -> impl Iterator<Item = (Node, Node, &mut LinkRule)> {
        self.links.iter_mut().map(|(sender, receiver, rule)| (*sender, *receiver, rule))
    }

    /// Sets or removes the limit on what `receiver` receives from all nodes together.
    pub fn set_ingress_limit(&mut self, receiver: Node, limit: Option<BandwidthLimit>) {
        set_entry(&mut self.ingress_limits, receiver, limit);
    }

    /// Sets or removes the limit on what `sender` sends to all nodes together.
    pub fn set_egress_limit(&mut self, sender: Node, limit: Option<BandwidthLimit>) {
        set_entry(&mut self.egress_limits, sender, limit);
    }

    /// Makes the routes to `replica` lead to `address`, which must have the configured IP address.
    pub fn move_replica(&mut self, replica: usize, address: SocketAddr) {
        set_entry(&mut self.moved_replicas, replica, Some(address));
    }
}

fn set_entry<K: PartialEq, V>(entries: &mut Vec<(K, V)>, key: K, value: Option<V>) {
    entries.retain(|entry| entry.0 != key);
    entries.extend(value.map(|value| (key, value)));
}

/// Validated rules, indexed by node index.
pub(super) struct RuleTable {
    mtu: usize,
    pub(super) replica_addresses: Vec<SocketAddr>,
    /// Indexed by sender, then by receiver.
    pub(super) links: Vec<Vec<LinkRule>>,
    pub(super) ingress_limits: Vec<Option<BandwidthLimit>>,
    pub(super) egress_limits: Vec<Option<BandwidthLimit>>,
}

impl RuleTable {
    pub(super) fn new(config: &EmulatorConfig, rules: &Rules) -> Result<Self, EmulatorError> {
        validate_mtu(rules.mtu).map_err(EmulatorError::InvalidSetting)?;
        let node_count = config.count_nodes();
        let mut table = Self {
            mtu: rules.mtu,
            replica_addresses: config.replica_addresses.clone(),
            links: vec![vec![LinkRule::default(); node_count]; node_count],
            ingress_limits: vec![None; node_count],
            egress_limits: vec![None; node_count],
        };
        for &(sender, receiver, rule) in &rules.links {
            validate_link(&rule).map_err(|cause| {
                EmulatorError::InvalidSetting(format!("link {sender:?} to {receiver:?}: {cause}"))
            })?;
            table.links[config.get_node_index(sender)?][config.get_node_index(receiver)?] = rule;
        }
        for (name, limits, limits_by_index) in [
            ("ingress", &rules.ingress_limits, &mut table.ingress_limits),
            ("egress", &rules.egress_limits, &mut table.egress_limits),
        ] {
            for &(node, limit) in limits {
                validate_limit(&limit).map_err(|cause| {
                    EmulatorError::InvalidSetting(format!("{name} of {node:?}: {cause}"))
                })?;
                limits_by_index[config.get_node_index(node)?] = Some(limit);
            }
        }
        for &(replica, address) in &rules.moved_replicas {
            let previous =
                &mut table.replica_addresses[config.get_node_index(Node::Replica(replica))?];
            if address.ip() != previous.ip() || address.port() == 0 {
                return Err(EmulatorError::InvalidSetting(format!(
                    "replica {replica} cannot move to {address}, expected a port of {}",
                    previous.ip()
                )));
            }
            *previous = address;
        }
        Ok(table)
    }

    pub(super) fn get_max_payload_size(&self, link: &LinkRule) -> usize {
        self.mtu.min(link.mtu.unwrap_or(usize::MAX)) - PACKET_OVERHEAD_BYTES
    }
}

fn validate_mtu(mtu: usize) -> Result<(), String> {
    if mtu <= PACKET_OVERHEAD_BYTES {
        return Err(format!("mtu is {mtu}, expected more than {PACKET_OVERHEAD_BYTES}"));
    }
    Ok(())
}

fn validate_link(rule: &LinkRule) -> Result<(), String> {
    for (name, probability) in [
        ("loss_probability", rule.loss_probability),
        ("duplicate_probability", rule.duplicate_probability),
        ("reorder_probability", rule.reorder_probability),
        ("corrupt_probability", rule.corrupt_probability),
        ("start_probability", rule.burst_loss.map_or(0.0, |burst| burst.start_probability)),
    ] {
        if !(0.0..=1.0).contains(&probability) {
            return Err(format!("{name} is {probability}, expected 0 to 1"));
        }
    }
    for (name, delay) in
        [("delay", rule.delay), ("jitter", rule.jitter), ("reorder_delay", rule.reorder_delay)]
    {
        if delay > MAX_DELAY {
            return Err(format!("{name} is {delay:?}, expected at most {MAX_DELAY:?}"));
        }
    }
    if let Some(BurstLoss { mean_packet_count, .. }) = rule.burst_loss
        && !(1.0..f64::INFINITY).contains(&mean_packet_count)
    {
        return Err(format!("mean_packet_count is {mean_packet_count}, expected at least 1"));
    }
    if rule.reorder_probability > 0.0 && rule.reorder_delay.is_zero() {
        return Err("reorder_probability is set, but reorder_delay is zero".to_owned());
    }
    rule.mtu.map_or(Ok(()), validate_mtu)?;
    rule.bandwidth.as_ref().map_or(Ok(()), validate_limit)
}

fn validate_limit(limit: &BandwidthLimit) -> Result<(), String> {
    let BandwidthLimit { bytes_per_second, queue_bytes } = *limit;
    if bytes_per_second == 0 || queue_bytes == 0 {
        return Err(format!(
            "bytes_per_second is {bytes_per_second} and queue_bytes is {queue_bytes}, expected \
             both above 0"
        ));
    }
    if queue_bytes > bytes_per_second.saturating_mul(MAX_DELAY.as_secs()) {
        return Err(format!(
            "queue_bytes is {queue_bytes}, which takes more than {MAX_DELAY:?} to drain at \
             {bytes_per_second} bytes per second"
        ));
    }
    Ok(())
}
