//! Partitions, and the selective loss and delay of packets.

use std::time::Duration;

use vsrlog_format::message::Payload;
use vsrlog_format::types::{ReplicaId, ReplicaSet};

use super::Driver;
use super::faults::{Fault, FaultEnd};
use crate::bandwidth::Bottleneck;
use crate::cluster::Stage;
use crate::network::{LinkState, Node, Packet, RuleId};
use crate::random::RngExt;

const COMMAND_CLASS_COUNT: u32 = 13;
const BODY_CLASS: u32 = 12;
const MAX_REPLAY_COUNT: usize = 256;

/// Groups the commands that a fault affects together.
fn get_command_class(payload: &Payload) -> u32 {
    match payload {
        Payload::Heartbeat(_) => 0,
        Payload::Prepare(..) | Payload::PrepareHeader(..) => 1,
        Payload::PrepareOk(_) | Payload::Commit(_) => 2,
        Payload::DoViewChange(..) => 3,
        Payload::ConfirmVote(_) => 4,
        Payload::ConfirmVoteOk(_) => 5,
        Payload::StartView(..) => 6,
        Payload::Recovery(_) | Payload::RecoveryResponse(_) => 7,
        Payload::RequestRange(_)
        | Payload::RangeUnavailable(_)
        | Payload::ReplicationFence(_)
        | Payload::BulkFence(_) => 8,
        Payload::ConfirmView(_)
        | Payload::ConfirmViewOk(_)
        | Payload::RequestReadIndex(_)
        | Payload::ReadIndex(_) => 9,
        Payload::RequestChunk(_)
        | Payload::Chunk(..)
        | Payload::ChunkUnavailable(_)
        | Payload::RequestChunkFence(_)
        | Payload::ChunkFence(_) => 10,
        Payload::ForwardedRequest(..)
        | Payload::ForwardedChecksum(..)
        | Payload::ForwardedAnnouncement(..)
        | Payload::RequestAnnouncement(_)
        | Payload::RequestCopy(..)
        | Payload::RequestBodies(_)
        | Payload::BodyReceipt(_)
        | Payload::RequestBodyFence(_)
        | Payload::BodyFence(_) => BODY_CLASS,
        _ => 11,
    }
}

fn has_class(packet: &Packet, classes: u32) -> bool {
    classes >> get_command_class(&packet.message.payload) & 1 == 1
}

fn list_links(sources: &[ReplicaId], destinations: &[ReplicaId]) -> Vec<(Node, Node)> {
    let pairs = sources.iter().flat_map(|&a| destinations.iter().map(move |&b| (a, b)));
    pairs.filter(|(a, b)| a != b).map(|(a, b)| (a.into(), b.into())).collect()
}

impl Driver {
    pub(super) fn isolate_replica(&mut self, replica: ReplicaId) {
        let links = list_links(&[replica], &self.list_other_replicas(&[replica]));
        self.interrupt_links(links);
    }

    pub(super) fn partition_replicas(&mut self, replica: ReplicaId) {
        let all: Vec<_> = self.cluster.iter_replicas().collect();
        let count = self.rng.usize(1..=all.len().div_ceil(2));
        let group = self.sample_group(replica, count);
        let mut others = self.list_other_replicas(&group);
        let links = match self.rng.u8(..8) {
            // The others reach each other only through the group.
            0 => list_links(&others, &others),
            // One replica stays linked to both sides.
            1 => {
                self.rng.shuffle(&mut others);
                others.pop();
                list_links(&group, &others)
            }
            2 | 3 => {
                let (mut links, probability) = (list_links(&all, &all), self.rng.f64() / 2.0);
                links.retain(|_| self.rng.sample_bernoulli(probability));
                links
            }
            _ => list_links(&group, &others),
        };
        self.interrupt_links(links);
    }

    /// Cuts both directions of the links between `group` and `others` for `duration`.
    pub(super) fn separate_groups(
        &mut self,
        group: &[ReplicaId],
        others: &[ReplicaId],
        duration: Duration,
    ) {
        self.cluster.cut_links(group, others);
        self.cluster.cut_links(others, group);
        let links = [list_links(group, others), list_links(others, group)].concat();
        self.schedule_end_after(duration, FaultEnd::RestoreLinks(links));
    }

    /// Isolates the primary while clients read from it, and repeats what it last received.
    pub(super) fn create_stale_primary(&mut self, replica: ReplicaId) {
        let primary = self.cluster.find_primary().unwrap_or(replica);
        let rule = self.cluster.copy_packets(move |packet| {
            packet.destination == primary && matches!(packet.source, Node::Replica(_))
        });
        self.read_from_all_replicas();
        let delay = self.cluster.get_options().network.max_delay * 8;
        self.schedule_end_after(delay, FaultEnd::IsolateAndReplay(rule, primary));
    }

    pub(super) fn isolate_and_replay(&mut self, rule: RuleId, primary: ReplicaId) {
        let duration = self.sample_timeouts(4.0, 8.0);
        self.cluster.remove_rule(rule);
        self.separate_groups(&[primary], &self.list_other_replicas(&[primary]), duration);
        self.schedule_bursts(Fault::Calls, duration);
        self.schedule_bursts(Fault::Reads, duration);
        for index in 5..8 {
            self.schedule_end_after(duration * index / 8, FaultEnd::ReplayPackets(rule));
        }
    }

    pub(super) fn partition_client(&mut self, replica: ReplicaId) {
        let (client, count) = (self.sample_client(), self.rng.usize(1..=self.get_replica_count()));
        let group = self.sample_group(replica, count);
        self.interrupt_links(group.into_iter().map(|id| (client.into(), id.into())).collect());
    }

    /// Cuts or holds `links`, their reverse directions, or both.
    fn interrupt_links(&mut self, links: Vec<(Node, Node)>) {
        let reversed = links.iter().map(|&(source, destination)| (destination, source));
        let links: Vec<_> = match self.rng.u8(..5) {
            0 => reversed.collect(),
            1 => links,
            _ => reversed.chain(links.iter().copied()).collect(),
        };
        let state = self.rng.sample_element(&[LinkState::Cut, LinkState::Cut, LinkState::Held]);
        for &(source, destination) in &links {
            self.cluster.set_link(source, destination, state);
        }
        self.schedule_end(FaultEnd::RestoreLinks(links));
    }

    /// From too little for the heartbeats to enough for most of the load.
    pub(super) fn limit_bandwidth(&mut self, replica: ReplicaId) {
        let (node, peer) = (Node::from(replica), Node::from(self.sample_replica()));
        let bottleneck = self.rng.sample_element(&[
            Bottleneck::Egress(node),
            Bottleneck::Ingress(node),
            Bottleneck::Link(node, peer),
        ]);
        let interval_ms = self.cluster.get_options().protocol.heartbeat_interval_ms;
        let bytes_per_s = self.rng.sample_log_uniform(256, 16 << 10) * 1000 / interval_ms;
        self.cluster.set_bandwidth(bottleneck, Some(bytes_per_s));
        self.schedule_end(FaultEnd::RestoreBandwidth(bottleneck));
    }

    /// Samples a bit mask of command classes.
    fn sample_command_classes(&mut self) -> u32 {
        match self.rng.u8(..4) {
            // Heartbeats, entries, acknowledgements or bodies.
            0 => 1 << self.rng.sample_element(&[0, 1, 2, BODY_CLASS]),
            1 => 1 << self.rng.u32(..COMMAND_CLASS_COUNT),
            2 => self.rng.u32(..) & self.rng.u32(..),
            _ => self.rng.u32(..),
        }
    }

    /// Samples a predicate for some commands from or to a group around `replica`.
    fn sample_packet_filter(&mut self, replica: ReplicaId) -> impl Fn(&Packet) -> bool + use<> {
        let classes = self.sample_command_classes();
        let count = self.rng.sample_log_uniform(1, self.get_replica_count() as u64) as usize;
        let group: ReplicaSet = self.sample_group(replica, count).into_iter().collect();
        let is_outbound = self.rng.bool();
        let description =
            format_args!("classes {classes:#b}, group {:#b}, outbound {is_outbound}", group.0);
        self.cluster.trace("driver", description);
        move |packet| {
            let node = if is_outbound { packet.source } else { packet.destination };
            has_class(packet, classes)
                && matches!(node, Node::Replica(replica) if group.contains(replica))
        }
    }

    pub(super) fn drop_selected_packets(&mut self, replica: ReplicaId) {
        if self.rng.sample_bernoulli(0.2) {
            // Longer than a backup waits for a body.
            let duration = self.sample_timeouts(5.0, 12.0);
            let rule = self.cluster.drop_packets(move |packet| {
                packet.destination == replica && has_class(packet, 1 << BODY_CLASS)
            });
            return self.schedule_end_after(duration, FaultEnd::RemoveRule(rule));
        }
        let filter = self.sample_packet_filter(replica);
        let rule = self.cluster.drop_packets(filter);
        self.schedule_end(FaultEnd::RemoveRule(rule));
    }

    pub(super) fn delay_selected_packets(&mut self, replica: ReplicaId) {
        let filter = self.sample_packet_filter(replica);
        let rule = match self.rng.sample_bernoulli(0.7) {
            true => self.cluster.drop_packets(filter),
            false => self.cluster.copy_packets(filter),
        };
        let delay = self.sample_timeouts(0.1, 32.0);
        self.schedule_end(FaultEnd::ScheduleReplay(rule, delay));
    }

    pub(super) fn delay_packets_across_restart(&mut self, replica: ReplicaId) {
        let rule = self.cluster.drop_packets(move |packet| packet.source == replica);
        let (window, delay) =
            (self.cluster.get_options().network.max_delay, self.sample_timeouts(0.2, 16.0));
        self.crash_replica(replica);
        self.schedule_end_after(window, FaultEnd::ScheduleReplay(rule, delay));
        self.replace_disk(replica);
        if self.rng.bool() {
            self.invert_links(replica);
        }
    }

    pub(super) fn restart_across_partition(&mut self, replica: ReplicaId) {
        self.crash_replica(replica);
        self.replace_disk(replica);
        self.invert_links(replica);
    }

    /// If `replica` is cut off from some replicas, links it to exactly those.
    pub(super) fn invert_links(&mut self, replica: ReplicaId) {
        let others = self.list_other_replicas(&[replica]).into_iter();
        let (near, far): (Vec<_>, Vec<_>) =
            others.partition(|&other| self.cluster.get_link(other, replica) == LinkState::Up);
        if !far.is_empty() {
            self.cluster.set_links(&[replica], &far, LinkState::Up);
            self.cluster.set_links(&far, &[replica], LinkState::Up);
            self.interrupt_links(list_links(&[replica], &near));
        }
    }

    pub(super) fn replace_partition(&mut self, replica: ReplicaId) {
        let all = self.list_other_replicas(&[]);
        self.cluster.set_links(&all, &all, LinkState::Up);
        let count = self.rng.usize(1..=(all.len() / 2).max(1));
        let group = self.sample_group(replica, count);
        self.cluster.isolate_replicas(&group);
    }

    pub(super) fn create_divergent_suffix(&mut self, replica: ReplicaId) {
        let primary = self.cluster.find_primary().unwrap_or(replica);
        let count = self.rng.usize(1..=self.cluster.get_membership().get_replication_quorum());
        let source_replicas: ReplicaSet = self.sample_group(primary, count).into_iter().collect();
        let rule = self.cluster.drop_packets(move |packet| {
            matches!(packet.message.payload, Payload::Prepare(..))
                && matches!(packet.destination, Node::Replica(other) if !source_replicas.contains(other))
        });
        // A read of the suffix for a peer then spans its truncation.
        if self.rng.sample_bernoulli(0.2) {
            for source_replica in source_replicas.iter() {
                self.cluster.stall_stage(source_replica, Stage::Read);
                let duration = self.sample_timeouts(4.0, 16.0);
                self.schedule_end_after(duration, FaultEnd::ResumeReads(source_replica));
            }
        }
        self.start_calls();
        let delay = self.sample_timeouts(0.1, 1.0);
        self.schedule_end_after(delay, FaultEnd::FailPrimary(rule, primary));
    }

    /// Starts to record the packets for [`Driver::replay_old_packets`], except most heartbeats.
    pub(super) fn start_archive(&mut self) {
        let mut heartbeat_count = 0;
        let rule = self.cluster.copy_packets(move |packet| {
            let is_heartbeat = matches!(packet.message.payload, Payload::Heartbeat(_));
            heartbeat_count += u32::from(is_heartbeat);
            !is_heartbeat || heartbeat_count.is_multiple_of(7)
        });
        self.archive = Some(rule);
    }

    pub(super) fn replay_old_packets(&mut self, replica: ReplicaId) {
        let classes = self.sample_command_classes() | self.sample_command_classes();
        let Some(rule) = self.archive else { return };
        let packets = self.cluster.get_matched_packets(rule);
        let first_index =
            packets.len() - self.rng.sample_log_uniform(0, packets.len() as u64) as usize;
        let first_index =
            if self.rng.bool() { first_index } else { self.rng.usize(..=packets.len()) };
        let is_selected =
            |packet: &&Packet| packet.destination == replica && has_class(packet, classes);
        let selected = packets[first_index..].iter().filter(is_selected).take(MAX_REPLAY_COUNT);
        self.cluster.inject_packets(selected.cloned().collect::<Vec<_>>());
    }
}
