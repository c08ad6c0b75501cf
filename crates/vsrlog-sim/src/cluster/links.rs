//! Sending and delivering packets, and the network's part of the scripting interface.

use vsrlog_format::message::Message;
use vsrlog_format::types::ReplicaId;

use super::host::Input;
use super::{Cluster, Event};
use crate::bandwidth::{Bottleneck, FlowId};
use crate::network::{LinkState, NetworkOptions, Node, Packet, RuleEffect, RuleId};

impl Cluster {
    /// Returns the delays and random faults of the network, which may be changed at any time.
    pub fn get_network_options_mut(&mut self) -> &mut NetworkOptions {
        &mut self.network.options
    }

    /// Returns the state of one direction of one link.
    pub fn get_link(&self, source: impl Into<Node>, destination: impl Into<Node>) -> LinkState {
        self.network.get_link(source.into(), destination.into())
    }

    /// Sets one direction of one link.
    pub fn set_link(
        &mut self,
        source: impl Into<Node>,
        destination: impl Into<Node>,
        state: LinkState,
    ) {
        let (source, destination) = (source.into(), destination.into());
        if self.network.get_link(source, destination) != state {
            self.trace(source, format_args!("link to {destination} is {state:?}"));
            self.network.set_link(source, destination, state);
            let packets = self.network.take_resumed_packets();
            self.inject_packets(packets);
        }
    }

    /// Sets the links from each of `sources` to each of `destinations`, in that direction only.
    pub fn set_links(
        &mut self,
        sources: &[ReplicaId],
        destinations: &[ReplicaId],
        state: LinkState,
    ) {
        for &source in sources {
            for &destination in destinations.iter().filter(|&&replica| replica != source) {
                self.set_link(source, destination, state);
            }
        }
    }

    /// Cuts the links from each of `sources` to each of `destinations`, in that direction only.
    pub fn cut_links(&mut self, sources: &[ReplicaId], destinations: &[ReplicaId]) {
        self.set_links(sources, destinations, LinkState::Cut);
    }

    /// Cuts all links between `group` and the other replicas. Clients still reach everyone.
    pub fn isolate_replicas(&mut self, group: &[ReplicaId]) {
        let others: Vec<_> = self.iter_replicas().filter(|id| !group.contains(id)).collect();
        self.cut_links(group, &others);
        self.cut_links(&others, group);
    }

    /// Restores every link, also those of clients. Rules stay active.
    pub fn restore_links(&mut self) {
        let replicas = self.iter_replicas().map(Node::from);
        let nodes: Vec<_> = replicas.chain(self.iter_clients().map(Node::from)).collect();
        for &source in &nodes {
            for &destination in &nodes {
                self.set_link(source, destination, LinkState::Up);
            }
        }
    }

    /// Limits `bottleneck` to `bytes_per_s`, or removes its limit. Messages queue before it, by traffic class.
    pub fn set_bandwidth(&mut self, bottleneck: Bottleneck, bytes_per_s: Option<u64>) {
        self.trace("network", format_args!("{bottleneck:?} carries {bytes_per_s:?} bytes/s"));
        self.bandwidth.set_limit(bottleneck, bytes_per_s);
    }

    /// Returns the size of the longest queue that `source` has before a bottleneck.
    pub fn get_max_queued_bytes(&self, source: impl Into<Node>) -> u64 {
        self.bandwidth.get_max_queued_bytes(source.into())
    }

    /// Drops the arriving packets that match `predicate`, until [`Cluster::remove_rule`].
    pub fn drop_packets(&mut self, predicate: impl FnMut(&Packet) -> bool + 'static) -> RuleId {
        self.network.add_rule(RuleEffect::Drop, Box::new(predicate))
    }

    /// Holds the arriving packets that match `predicate`, until [`Cluster::remove_rule`].
    pub fn hold_packets(&mut self, predicate: impl FnMut(&Packet) -> bool + 'static) -> RuleId {
        self.network.add_rule(RuleEffect::Hold, Box::new(predicate))
    }

    /// Records the arriving packets that match `predicate`, and lets them pass.
    pub fn copy_packets(&mut self, predicate: impl FnMut(&Packet) -> bool + 'static) -> RuleId {
        self.network.add_rule(RuleEffect::Copy, Box::new(predicate))
    }

    /// Ends `rule`, and releases the packets that it holds.
    pub fn remove_rule(&mut self, rule: RuleId) {
        if self.network.remove_rule(rule) == Some(RuleEffect::Hold) {
            self.replay_packets(rule);
        }
    }

    /// Returns all packets that `rule` has dropped, held or copied, also after its removal.
    pub fn get_matched_packets(&self, rule: RuleId) -> &[Packet] {
        self.network.get_matched_packets(rule)
    }

    /// Injects a copy of each packet that `rule` has matched.
    pub fn replay_packets(&mut self, rule: RuleId) {
        self.inject_packets(self.get_matched_packets(rule).to_vec());
    }

    /// Delivers `packets` in order, in the next steps, regardless of links and rules.
    pub fn inject_packets(&mut self, packets: impl IntoIterator<Item = Packet>) {
        for packet in packets {
            self.schedule_event(self.now, Event::Injection(Box::new(packet)));
        }
    }

    pub(super) fn send_message(
        &mut self,
        source: impl Into<Node>,
        destination: impl Into<Node>,
        message: Message,
    ) {
        let packet = Packet { source: source.into(), destination: destination.into(), message };
        if !self.bandwidth.delays_packet(&packet) {
            self.transmit_packet(packet);
        } else if let Some(flow) = self.bandwidth.queue_packet(packet) {
            self.start_segment(flow);
        }
    }

    fn start_segment(&mut self, flow: FlowId) {
        if let Some(time) = self.bandwidth.start_segment(self.now, flow) {
            self.schedule_event(time, Event::Segment(flow));
        }
    }

    pub(super) fn finish_segment(&mut self, flow: FlowId) {
        if let Some(packet) = self.bandwidth.finish_segment(flow) {
            self.transmit_packet(packet);
        }
        self.start_segment(flow);
    }

    fn transmit_packet(&mut self, packet: Packet) {
        self.network.send_packet(&mut self.rng, self.now, packet, |time, packet| {
            self.events.push_event(time, Event::Arrival(Box::new(packet)));
        });
    }

    pub(super) fn deliver_packet(&mut self, packet: Packet) {
        let Packet { source, destination, mut message } = packet;
        self.trace_message(source, destination, &message);
        match (source, destination) {
            (_, Node::Client(client)) => self.deliver_to_client(client, message),
            (Node::Replica(_), Node::Replica(replica)) => {
                self.health.record_arrival(replica, self.now);
                if let vsrlog_format::message::Payload::Heartbeat(heartbeat) = &mut message.payload
                    && self.hosts[replica.to_index()].are_digests_hidden
                {
                    heartbeat.checkpoint_digest = 0;
                }
                self.push_input(replica, Input::ReplicaMessage(message));
            }
            (Node::Client(client), Node::Replica(replica)) => {
                if let Some(address) = self.find_client_address(client, replica) {
                    self.push_input(replica, Input::ClientMessage(address, message));
                }
            }
        }
    }
}
