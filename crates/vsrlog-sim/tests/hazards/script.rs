//! The steps and queries that the scripts share.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::entry::{EntryKind, EntryRange, LogHead};
use vsrlog_format::message::{Payload, Role};
use vsrlog_format::types::{OpNumber, ReplicaId, View};
use vsrlog_sim::{A, B, C, D, E, F};
use vsrlog_sim::{
    Answer, CallId, ClientId, Cluster, ClusterOptions, LinkState, Node, Packet, RuleId,
};

pub(crate) const ALL: [ReplicaId; 6] = [A, B, C, D, E, F];

/// Returns a predicate for packets whose payload matches `$pattern`, with an optional condition on
/// the packet.
macro_rules! match_packets {
    ($pattern:pat) => {
        |packet: &vsrlog_sim::Packet| matches!(&packet.message.payload, $pattern)
    };
    ($pattern:pat, |$packet:ident| $condition:expr) => {
        move |$packet: &vsrlog_sim::Packet| {
            matches!(&$packet.message.payload, $pattern if $condition)
        }
    };
}
pub(crate) use match_packets;

/// Starts six replicas with the default configuration. See [`start_with_options`].
pub(crate) fn start_cluster() -> (Cluster, ClientId) {
    start_with_options(ClusterOptions::default())
}

/// Starts six replicas with `protocol`. See [`start_with_options`].
pub(crate) fn start_with_protocol(protocol: ProtocolConfig) -> (Cluster, ClientId) {
    start_with_options(ClusterOptions { protocol, ..Default::default() })
}

/// Starts a cluster in view 1 in which every replica has applied one request of one client.
pub(crate) fn start_with_options(options: ClusterOptions) -> (Cluster, ClientId) {
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    (cluster, client)
}

/// Returns a configuration in which each `Prepare` has one entry, so that a rule can drop any entry.
pub(crate) fn configure_single_entry_ranges() -> ProtocolConfig {
    ProtocolConfig { max_range_bytes: 1, ..ClusterOptions::default().protocol }
}

/// Returns the entries of `packet` if it is a `Prepare`.
pub(crate) fn find_entries(packet: &Packet) -> Option<&EntryRange> {
    match &packet.message.payload {
        Payload::Prepare(_, entries) => Some(entries),
        _ => None,
    }
}

pub(crate) fn is_sent_to(packet: &Packet, replicas: &[ReplicaId]) -> bool {
    replicas.iter().any(|replica| packet.destination == *replica)
}

/// Commits one request per millisecond for `duration`, and returns the longest latency.
#[track_caller]
pub(crate) fn run_load(cluster: &mut Cluster, client: ClientId, duration: Duration) -> Duration {
    let (end, mut max_latency) = (cluster.get_time() + duration, Duration::ZERO);
    while cluster.get_time() < end {
        let start = cluster.get_time();
        cluster.commit_request(client);
        let latency = cluster.get_time() - start;
        max_latency = max_latency.max(latency);
        cluster.run_for(Duration::from_millis(1).saturating_sub(latency));
    }
    max_latency
}

/// Submits a request, and returns whether it is answered within 30 s, which is three demotion timeouts.
pub(crate) fn try_commit_request(cluster: &mut Cluster, client: ClientId) -> bool {
    let call = cluster.submit_request(client);
    cluster.run_until(Duration::from_secs(30), |cluster| {
        matches!(cluster.get_result(call), Some(Ok(_)))
    })
}

/// Returns the latency of a request that waits for no timer and no retry: four hops, two writes (a
/// group commit may be in progress) and the executor.
pub(crate) fn compute_latency_bound(cluster: &Cluster) -> Duration {
    let ClusterOptions { network, delays, .. } = cluster.get_options();
    4 * network.max_delay + 2 * *delays.write.end() + 2 * *delays.apply.end()
}

/// An entry is identified by the [`LogHead`] of the log that ends with it.
pub(crate) trait Script {
    /// Leaves only the links within each of `groups`. Clients still reach every replica.
    fn partition_replicas(&mut self, groups: &[&[ReplicaId]]);

    /// Leaves only the links between `hub` and each of `spokes`, so that only `hub` can be elected.
    fn connect_star(&mut self, hub: ReplicaId, spokes: &[ReplicaId]);

    /// Connects a star, runs until `candidate` has started a new view, and returns that view.
    fn elect_primary(&mut self, candidate: ReplicaId, voters: &[ReplicaId]) -> View;

    /// Drops every `Prepare`, new or requested, that arrives at one of `replicas`.
    fn drop_entries_to(&mut self, replicas: &[ReplicaId]) -> RuleId;

    /// Submits `count` requests that only `source_replicas` sync. Returns the calls and the last entry.
    /// The backups learn no commit number until the caller lets time pass with the links up.
    fn prepare_on(
        &mut self,
        source_replicas: &[ReplicaId],
        client: ClientId,
        count: usize,
    ) -> (Vec<CallId>, LogHead);

    /// Commits one request on exactly `source_replicas`. Only the primary knows that it is committed.
    fn commit_on(&mut self, source_replicas: &[ReplicaId], client: ClientId) -> (Answer, LogHead);

    /// Commits `count` requests, one at a time.
    fn commit_requests(&mut self, client: ClientId, count: usize) -> Vec<Answer>;

    /// Runs for `count` suspicion timeouts.
    fn run_for_timeouts(&mut self, count: u32);

    /// Runs until `rule` has matched a packet, and returns the first one.
    fn wait_for_packet(&mut self, rule: RuleId) -> Packet;

    /// Restores all links, starts all stopped replicas and runs until the cluster has converged.
    fn recover_cluster(&mut self);

    /// Asserts that a read from each running replica returns the state of `answer`.
    fn assert_state(&mut self, client: ClientId, answer: Answer);

    /// Returns the replicas, running or not, whose disks have an intact copy of `entry`.
    fn list_replicas_with_entry(&self, entry: LogHead) -> Vec<ReplicaId>;

    /// Returns the distinct senders of the packets that `rule` has matched, in ascending order.
    fn list_senders(&self, rule: RuleId) -> Vec<ReplicaId>;

    fn is_committed(&self, entry: LogHead) -> bool;

    fn get_committed_entry(&self, op: OpNumber) -> LogHead;

    fn count_committed_entries(&self, kind: EntryKind) -> usize;

    fn count_event(&self, event: TraceEvent) -> u64;

    fn get_role(&self, replica: ReplicaId) -> (Role, View);
}

impl Script for Cluster {
    fn partition_replicas(&mut self, groups: &[&[ReplicaId]]) {
        let replicas: Vec<_> = self.iter_replicas().collect();
        self.cut_links(&replicas, &replicas);
        groups.iter().for_each(|group| self.set_links(group, group, LinkState::Up));
    }

    fn connect_star(&mut self, hub: ReplicaId, spokes: &[ReplicaId]) {
        self.partition_replicas(&[]);
        self.set_links(&[hub], spokes, LinkState::Up);
        self.set_links(spokes, &[hub], LinkState::Up);
    }

    #[track_caller]
    fn elect_primary(&mut self, candidate: ReplicaId, voters: &[ReplicaId]) -> View {
        let view = self.get_status(candidate).view;
        self.connect_star(candidate, voters);
        self.wait_until(|cluster| {
            matches!(cluster.get_role(candidate), (Role::Primary, new_view) if new_view > view)
        });
        self.get_status(candidate).view
    }

    fn drop_entries_to(&mut self, replicas: &[ReplicaId]) -> RuleId {
        let replicas = replicas.to_vec();
        self.drop_packets(match_packets!(Payload::Prepare(..), |p| is_sent_to(p, &replicas)))
    }

    #[track_caller]
    fn prepare_on(
        &mut self,
        source_replicas: &[ReplicaId],
        client: ClientId,
        count: usize,
    ) -> (Vec<CallId>, LogHead) {
        let primary = self.find_primary().expect("a view has started");
        let last_op = self.get_status(primary).head.op + count as u64;
        let rule = drop_all_but_entries(self, primary, source_replicas);
        let calls = (0..count).map(|_| self.submit_request(client)).collect();
        self.wait_until(|cluster| {
            source_replicas
                .iter()
                .all(|&source_replica| cluster.get_status(source_replica).synced_op >= last_op)
        });
        self.remove_rule(rule);
        let entry = self.get_status(primary).head;
        assert_eq!(
            (entry.op, self.list_replicas_with_entry(entry)),
            (last_op, source_replicas.to_vec())
        );
        (calls, entry)
    }

    #[track_caller]
    fn commit_on(&mut self, source_replicas: &[ReplicaId], client: ClientId) -> (Answer, LogHead) {
        let primary = self.find_primary().expect("a view has started");
        let rule = drop_all_but_entries(self, primary, source_replicas);
        let answer = self.commit_request(client);
        self.remove_rule(rule);
        let entry = self.get_committed_entry(answer.op);
        let mut expected_sources = source_replicas.to_vec();
        expected_sources.sort();
        assert_eq!(self.list_replicas_with_entry(entry), expected_sources);
        for &backup in source_replicas.iter().filter(|&&source_replica| source_replica != primary) {
            assert!(self.get_status(backup).commit < entry.op, "{self}");
        }
        (answer, entry)
    }

    #[track_caller]
    fn commit_requests(&mut self, client: ClientId, count: usize) -> Vec<Answer> {
        (0..count).map(|_| self.commit_request(client)).collect()
    }

    fn run_for_timeouts(&mut self, count: u32) {
        self.run_for(self.get_suspicion_timeout() * count);
    }

    #[track_caller]
    fn wait_for_packet(&mut self, rule: RuleId) -> Packet {
        self.wait_until(|cluster| !cluster.get_matched_packets(rule).is_empty());
        self.get_matched_packets(rule)[0].clone()
    }

    #[track_caller]
    fn recover_cluster(&mut self) {
        self.restore_links();
        for replica in self.iter_replicas() {
            if !self.is_running(replica) {
                self.restart_replica(replica);
            }
        }
        self.wait_for_convergence();
    }

    #[track_caller]
    fn assert_state(&mut self, client: ClientId, answer: Answer) {
        for replica in self.iter_replicas() {
            if self.is_running(replica) {
                let read = self.start_read(client, replica);
                assert_eq!(self.wait_for_reply(read).state, answer.state, "replica {replica}");
            }
        }
    }

    fn list_replicas_with_entry(&self, entry: LogHead) -> Vec<ReplicaId> {
        let is_source = |&replica: &ReplicaId| {
            let mut stored = self.get_disk(replica).scan_log().into_iter().flatten().flatten();
            stored.any(|stored| stored.get_header().checksum == entry.checksum)
        };
        self.iter_replicas().filter(is_source).collect()
    }

    fn list_senders(&self, rule: RuleId) -> Vec<ReplicaId> {
        let packets = self.get_matched_packets(rule);
        let is_sender = |&replica: &ReplicaId| packets.iter().any(|p| p.message.sender == replica);
        self.iter_replicas().filter(is_sender).collect()
    }

    fn is_committed(&self, entry: LogHead) -> bool {
        entry.op <= self.get_commit() && self.get_committed_entry(entry.op) == entry
    }

    fn get_committed_entry(&self, op: OpNumber) -> LogHead {
        self.get_committed_log()[op.0 as usize - 1].to_head()
    }

    fn count_committed_entries(&self, kind: EntryKind) -> usize {
        self.get_committed_log().iter().filter(|header| header.kind == kind).count()
    }

    fn count_event(&self, event: TraceEvent) -> u64 {
        self.get_coverage().count_event(event)
    }

    #[track_caller]
    fn get_role(&self, replica: ReplicaId) -> (Role, View) {
        let status = self.get_status(replica);
        (status.role, status.view)
    }
}

/// Drops what `primary` sends to other replicas, except for entries to `source_replicas`.
fn drop_all_but_entries(
    cluster: &mut Cluster,
    primary: ReplicaId,
    source_replicas: &[ReplicaId],
) -> RuleId {
    let source_replicas = source_replicas.to_vec();
    cluster.drop_packets(move |packet| {
        packet.source == primary
            && matches!(packet.destination, Node::Replica(_))
            && !(find_entries(packet).is_some() && is_sent_to(packet, &source_replicas))
    })
}
