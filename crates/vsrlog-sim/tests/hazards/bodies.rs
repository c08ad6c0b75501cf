//! Large bodies that their entry point sends to every replica.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::entry::{Body, EntryKind};
use vsrlog_format::message::Payload;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, B, Bottleneck, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions,
    Packet, RuleId,
};

use crate::script::{ALL, Script, is_sent_to, match_packets, start_cluster};

const DURATION: Duration = Duration::from_secs(20);

/// A cluster whose primary is A, and a client whose entry point is a backup.
struct Fixture {
    cluster: Cluster,
    client: ClientId,
    entry_point: ReplicaId,
    /// The other four backups.
    others: Vec<ReplicaId>,
}

impl Fixture {
    fn start() -> Self {
        let (mut cluster, _) = start_cluster();
        let client = cluster.add_client_at(ClientLocation::At(C));
        cluster.commit_requests(client, 2);
        let forwarded = cluster.copy_packets(match_packets!(Payload::ForwardedRequest(..)));
        let mut fixture = Self { cluster, client, entry_point: A, others: Vec::new() };
        fixture.commit_large_request();
        fixture.cluster.remove_rule(forwarded);
        let entry_point = fixture.cluster.get_matched_packets(forwarded)[0].message.sender;
        let others =
            ALL.into_iter().filter(|&replica| replica != A && replica != entry_point).collect();
        Self { entry_point, others, ..fixture }
    }

    fn submit_large_request(&mut self) -> CallId {
        let request_size = self.cluster.get_options().protocol.large_request_bytes;
        let options = CallOptions { request_size, ..Default::default() };
        self.cluster.submit_request_with(self.client, options)
    }

    fn commit_large_request(&mut self) {
        let call = self.submit_large_request();
        self.cluster.wait_for_reply(call);
        self.cluster.wait_for_convergence();
    }

    /// Holds the bodies from the entry point to `receivers`, as a long queue would.
    fn hold_bodies(&mut self, receivers: &[ReplicaId]) -> RuleId {
        let receivers = receivers.to_vec();
        self.cluster.hold_packets(match_packets!(
            Payload::ForwardedRequest(..) | Payload::BodyFence(_),
            |packet| is_sent_to(packet, &receivers)
        ))
    }

    /// Submits a large request whose body only the primary receives, until that has sent its header.
    fn prepare_without_bodies(&mut self) -> (CallId, RuleId) {
        let rule = self.hold_bodies(&self.others.clone());
        let headers = self.cluster.copy_packets(match_packets!(Payload::PrepareHeader(..)));
        let call = self.submit_large_request();
        self.cluster.wait_for_packet(headers);
        (call, rule)
    }

    /// Returns a rule that copies the `Prepare` messages with a large body.
    fn copy_large_prepares(&mut self) -> RuleId {
        let min_size = self.cluster.get_options().protocol.large_request_bytes;
        self.cluster.copy_packets(match_packets!(Payload::Prepare(_, entries), |_packet| {
            entries.iter().any(|entry| entry.get_body().len() >= min_size)
        }))
    }

    fn assert_executed_once(&mut self, call: CallId) {
        let version = self.cluster.wait_for_reply(call).state.version;
        self.cluster.recover_cluster();
        assert_eq!(self.cluster.count_committed_entries(EntryKind::Request) as u64, version);
    }
}

#[test]
fn primary_sends_only_the_header_of_a_distributed_body() {
    let mut fixture = Fixture::start();
    let prepares = fixture.copy_large_prepares();
    let joined_count = fixture.cluster.count_event(TraceEvent::JoinedBody);

    fixture.commit_large_request();

    assert_eq!(fixture.cluster.list_senders(prepares), []);
    assert_eq!(fixture.cluster.count_event(TraceEvent::JoinedBody), joined_count + 5);
}

#[test]
fn queued_body_is_not_fetched_and_later_entries_wait_behind_it() {
    let mut fixture = Fixture::start();
    let other_client = fixture.cluster.add_client();
    fixture.cluster.commit_request(other_client);
    let prepares = fixture.copy_large_prepares();
    let (call, rule) = fixture.prepare_without_bodies();
    let later_call = fixture.cluster.submit_request(other_client);

    fixture.cluster.run_for_timeouts(2);
    assert!(fixture.cluster.get_result(later_call).is_none());
    fixture.cluster.remove_rule(rule);

    fixture.cluster.wait_for_reply(call);
    fixture.assert_executed_once(later_call);
    assert_eq!(fixture.cluster.list_senders(prepares), []);
}

#[test]
fn lost_body_is_fetched_as_soon_as_a_fence_shows_the_loss() {
    let mut fixture = Fixture::start();
    let others = fixture.others.clone();
    let bodies = (fixture.cluster)
        .drop_packets(match_packets!(Payload::ForwardedRequest(..), |p| is_sent_to(p, &others)));
    let start = fixture.cluster.get_time();

    let call = fixture.submit_large_request();
    fixture.cluster.wait_for_reply(call);

    assert!(fixture.cluster.get_time() - start < fixture.cluster.get_suspicion_timeout());
    assert_eq!(fixture.cluster.get_matched_packets(bodies).len(), 4);
    assert_eq!(fixture.cluster.count_event(TraceEvent::RefusedSlowEntryPoint), 0);
}

#[test]
fn entry_commits_in_its_view_when_the_entry_point_dies_before_the_backups_have_the_body() {
    let mut fixture = Fixture::start();
    let (call, _) = fixture.prepare_without_bodies();
    let entry = fixture.cluster.get_status(A).head;

    fixture.cluster.crash_replica(fixture.entry_point);
    fixture.cluster.run_for_timeouts(2);

    assert!(fixture.cluster.is_committed(entry));
    fixture.assert_executed_once(call);
    assert_eq!(fixture.cluster.count_started_views(), 1);
}

#[test]
fn request_executes_once_when_the_view_changes_between_its_body_and_its_header() {
    for is_header_first in [false, true] {
        let mut fixture = Fixture::start();
        let (call, held) = if is_header_first {
            fixture.prepare_without_bodies()
        } else {
            let headers = fixture.cluster.hold_packets(match_packets!(Payload::PrepareHeader(..)));
            let call = fixture.submit_large_request();
            fixture.cluster.wait_for_packet(headers);
            (call, headers)
        };

        fixture.cluster.crash_replica(A);
        fixture.cluster.wait_until(|cluster| cluster.count_started_views() == 2);
        fixture.cluster.remove_rule(held);

        fixture.assert_executed_once(call);
    }
}

#[test]
fn backup_takes_bodies_from_the_primary_while_the_link_from_their_entry_point_is_slow() {
    let mut fixture = Fixture::start();
    let backup = fixture.others[0];
    let rule = fixture.hold_bodies(&[backup]);
    fixture.commit_large_request();
    fixture.cluster.run_for_timeouts(1);
    assert_eq!(fixture.cluster.count_event(TraceEvent::RefusedSlowEntryPoint), 1);
    let prepares = fixture.copy_large_prepares();

    fixture.commit_large_request();
    fixture.cluster.remove_rule(rule);
    fixture.cluster.run_for_timeouts(1);
    fixture.commit_large_request();

    let packets = fixture.cluster.get_matched_packets(prepares);
    let hops: Vec<_> = packets.iter().map(|packet| (packet.source, packet.destination)).collect();
    assert_eq!(hops, [(A.into(), backup.into())]);
}

#[test]
fn header_is_not_joined_to_another_body_with_its_request_number() {
    let mut fixture = Fixture::start();
    let others = fixture.others.clone();
    let bodies =
        fixture.cluster.drop_packets(match_packets!(Payload::ForwardedRequest(_, body), |p| {
            is_sent_to(p, &others) && body.get_bytes().iter().any(|&byte| byte != 0)
        }));
    let call = fixture.submit_large_request();
    fixture.cluster.wait_until(|cluster| cluster.get_matched_packets(bodies).len() == 4);
    let replace_body = |packet: &Packet| {
        let mut packet = packet.clone();
        let Payload::ForwardedRequest(_, body) = &mut packet.message.payload else { return None };
        *body = Body::new(vec![0; body.get_bytes().len()]);
        Some(packet)
    };
    let packets = fixture.cluster.get_matched_packets(bodies);
    let packets: Vec<_> = packets.iter().filter_map(replace_body).collect();

    fixture.cluster.inject_packets(packets);

    fixture.assert_executed_once(call);
    assert_eq!(fixture.cluster.count_event(TraceEvent::MissedBody), 4);
}

#[test]
fn entry_point_with_slow_links_rarely_delays_the_clients_of_another() {
    for bytes_per_s in [250_000, 100_000, 40_000, 10_000] {
        let Fixture { mut cluster, client, entry_point, others } = Fixture::start();
        let other_client = cluster.add_client_at(ClientLocation::At(A));
        cluster.commit_request(other_client);
        for backup in others {
            let link = Bottleneck::Link(entry_point.into(), backup.into());
            cluster.set_bandwidth(link, Some(bytes_per_s));
        }
        let create_options = || CallOptions { request_size: 5_760, ..Default::default() };
        let mut call = cluster.submit_request_with(client, create_options());
        let (end, mut large_count) = (cluster.get_time() + DURATION, 0);
        let mut delayed_time = Duration::ZERO;
        while cluster.get_time() < end {
            if cluster.get_result(call).is_some() {
                call = cluster.submit_request_with(client, create_options());
                large_count += 1;
            }
            let start = cluster.get_time();
            cluster.commit_request(other_client);
            let latency = cluster.get_time() - start;
            delayed_time += latency * u32::from(latency > Duration::from_millis(10));
            cluster.run_for(Duration::from_millis(10));
        }
        assert!(
            delayed_time < DURATION / 10 && large_count >= 20,
            "at {bytes_per_s} B/s, others waited for {delayed_time:?} during {large_count} requests"
        );
    }
}

/// A backup that has the body acknowledges a header at once, which says nothing about the primary's link.
#[test]
fn acknowledged_headers_do_not_let_the_primary_queue_a_burst_of_its_own_clients() {
    const BYTES_PER_S: u64 = 500_000;
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    (options.protocol.max_range_bytes, options.protocol.large_request_bytes) = (16 << 10, 1024);
    options.storage.segment_size = 4 << 20;
    let mut cluster = Cluster::start(options);
    let [backup_client, primary_client] =
        [C, A].map(|replica| cluster.add_client_at(ClientLocation::At(replica)));
    [backup_client, primary_client]
        .into_iter()
        .for_each(|client_id| _ = cluster.commit_requests(client_id, 2));
    for backup in [B, C] {
        cluster.set_bandwidth(Bottleneck::Link(A.into(), backup.into()), Some(BYTES_PER_S));
    }
    let submit_request = |cluster: &mut Cluster, client| {
        let options = CallOptions { request_size: 16 << 10, ..Default::default() };
        cluster.submit_request_with(client, options)
    };
    let call = submit_request(&mut cluster, backup_client);
    cluster.wait_for_reply(call);
    assert!(cluster.get_coverage().count_event(TraceEvent::JoinedBody) > 0);

    let calls: Vec<_> = (0..16).map(|_| submit_request(&mut cluster, primary_client)).collect();

    cluster.wait_until(|cluster| {
        let queued_bytes = cluster.get_max_queued_bytes(A);
        assert!(queued_bytes < BYTES_PER_S / 4, "the primary has queued {queued_bytes} bytes");
        calls.iter().all(|&call| matches!(cluster.get_result(call), Some(Ok(_))))
    });
}
