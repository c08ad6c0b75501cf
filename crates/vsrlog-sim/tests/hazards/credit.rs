//! Admission by credit, under the default limits.

use std::time::Duration;

use vsrlog_client_core::Execution;
use vsrlog_core::TraceEvent;
use vsrlog_format::message::Payload;
use vsrlog_sim::{
    A, B, Bottleneck, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions,
    Stage,
};

use crate::script::*;

const BATCH_BYTES: usize = 250_000;
const LINK_BYTES_PER_S: u64 = 12_500_000;

fn create_options(zones: &[u8]) -> ClusterOptions {
    let mut options = ClusterOptions { zones: zones.to_vec(), ..Default::default() };
    options.storage.segment_size = 4 << 20;
    options.network.encode_probability = 0.0;
    options
}

/// Starts three replicas, and `client_count` clients at B that each have a session.
fn start_with_clients(client_count: usize) -> (Cluster, Vec<ClientId>) {
    let mut cluster = Cluster::start(create_options(&[0, 1, 2]));
    let clients: Vec<ClientId> =
        (0..client_count).map(|_| cluster.add_client_at(ClientLocation::At(B))).collect();
    cluster.run_for(Duration::from_secs(1));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    (cluster, clients)
}

fn submit_batch(cluster: &mut Cluster, client: ClientId) -> CallId {
    let options = CallOptions { request_size: BATCH_BYTES, ..Default::default() };
    cluster.submit_request_with(client, options)
}

/// Stalls the state machines, and submits more than the entry point admits.
fn exhaust_credit(cluster: &mut Cluster, client: ClientId) -> Vec<CallId> {
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    let calls = (0..8).map(|_| submit_batch(cluster, client)).collect();
    cluster.run_for(Duration::from_millis(200));
    calls
}

#[test]
fn idle_client_sends_a_full_batch_without_asking() {
    let (mut cluster, clients) = start_with_clients(2);
    for idle_time in [Duration::ZERO, Duration::from_secs(70)] {
        cluster.run_for(idle_time);
        let call = submit_batch(&mut cluster, clients[1]);
        cluster.wait_for_reply(call);
    }
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::GrantedCredit), 0);
}

#[test]
fn burst_on_narrow_links_is_sent_once_and_small_requests_pass_it() {
    let (mut cluster, clients) = start_with_clients(16);
    for replica in [A, B, C] {
        cluster.set_bandwidth(Bottleneck::Egress(replica.into()), Some(LINK_BYTES_PER_S));
        cluster.set_bandwidth(Bottleneck::Ingress(replica.into()), Some(LINK_BYTES_PER_S));
    }
    let retries = cluster.copy_packets(match_packets!(Payload::Request(request, body), |_p| {
        request.retry_count > 0 && body.get_bytes().len() == BATCH_BYTES
    }));
    let start = cluster.get_time();
    let senders = clients[1..].iter().cycle().take(240);
    let calls: Vec<CallId> = senders.map(|&client| submit_batch(&mut cluster, client)).collect();

    // The first windows have drained, and most of the burst still waits.
    cluster.run_for(Duration::from_secs(4));
    let small_start = cluster.get_time();
    cluster.commit_request(clients[0]);
    let small_latency = cluster.get_time() - small_start;
    assert!(small_latency < Duration::from_millis(400), "{small_latency:?}");
    assert!(calls.iter().filter(|&&call| cluster.get_result(call).is_none()).count() > 60);

    calls.iter().for_each(|&call| _ = cluster.wait_for_reply(call));
    // B sends two copies of each batch.
    let min_time = Duration::from_secs((2 * 240 * BATCH_BYTES as u64).div_ceil(LINK_BYTES_PER_S));
    assert!(cluster.get_time() - start < min_time * 6 / 5, "{:?}", cluster.get_time() - start);
    assert_eq!(cluster.get_matched_packets(retries).len(), 0);
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::RejectedOverload), 0);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn request_that_times_out_without_credit_is_not_executed() {
    let (mut cluster, clients) = start_with_clients(4);
    let calls: Vec<CallId> =
        clients[1..].iter().flat_map(|&client| exhaust_credit(&mut cluster, client)).collect();
    let timeout = Duration::from_millis(100);
    let options = CallOptions { request_size: BATCH_BYTES, timeout, ..Default::default() };
    let call = cluster.submit_request_with(clients[0], options);
    assert_eq!(cluster.wait_for_result(call).unwrap_err().get_execution(), Execution::NotExecuted);

    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
    calls.iter().for_each(|&call| _ = cluster.wait_for_reply(call));
    cluster.commit_request(clients[0]);
    assert_eq!(cluster.find_executed_op(call), None);
}

#[test]
fn lost_credit_messages_are_repeated() {
    let (mut cluster, clients) = start_with_clients(1);
    let options = CallOptions { request_size: 1 << 20, ..Default::default() };
    let lost_requests = cluster.drop_packets(match_packets!(Payload::CreditRequest(_)));
    let lost_grants = cluster.drop_packets(match_packets!(Payload::Credit(_)));
    let call = cluster.submit_request_with(clients[0], options);
    for rule in [lost_requests, lost_grants] {
        cluster.wait_until(|cluster| !cluster.get_matched_packets(rule).is_empty());
        assert!(cluster.get_result(call).is_none());
        cluster.remove_rule(rule);
    }
    cluster.wait_for_reply(call);
    assert_eq!(cluster.get_client(clients[0]).get_entry_point(), B);
}

#[test]
fn longer_commit_path_does_not_reduce_the_throughput() {
    let mut options = create_options(&[0, 1, 2]);
    let get_round_trip = |a, b| Duration::from_millis(if a == 2 || b == 2 { 100 } else { 2 });
    options.network.set_zone_round_trips(&options.zones, get_round_trip);
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client_at(ClientLocation::At(A));
    let options = CallOptions { request_size: 32_000, ..Default::default() };
    for index in 0..450 {
        if index == 150 {
            cluster.crash_replica(B);
        }
        cluster.submit_request_with(client, options);
        cluster.run_for(Duration::from_secs(1) / 150);
        // One round trip holds 15 requests.
        assert!(index < 300 || cluster.iter_pending_calls(client).len() <= 20, "request {index}");
    }
}

#[test]
fn backlog_uses_the_uplinks_of_all_entry_points() {
    const REQUEST_BYTES: usize = 32_000;
    let mut cluster = Cluster::start(create_options(&[0, 0, 1, 1, 2, 2]));
    let add_client = |&replica| cluster.add_client_at(ClientLocation::At(replica));
    let clients: Vec<ClientId> = ALL.iter().cycle().take(12).map(add_client).collect();
    cluster.run_for(Duration::from_secs(1));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    for replica in ALL {
        cluster.set_bandwidth(Bottleneck::Egress(replica.into()), Some(LINK_BYTES_PER_S));
    }
    let options = CallOptions { request_size: REQUEST_BYTES, ..Default::default() };
    let senders = clients.iter().cycle().take(2_400);
    let calls: Vec<CallId> =
        senders.map(|&client_id| cluster.submit_request_with(client_id, options)).collect();

    let [first_count, second_count] = [1, 2].map(|duration_s| {
        cluster.run_for(Duration::from_secs(duration_s));
        calls.iter().filter(|&&call| cluster.get_result(call).is_some()).count()
    });

    // Each of six links carries five copies.
    let capacity = 2 * 6 * LINK_BYTES_PER_S as usize / 5 / REQUEST_BYTES;
    let answered_count = second_count - first_count;
    println!("{answered_count} of {capacity} requests were answered");
    assert!(answered_count >= capacity * 85 / 100, "{answered_count} of {capacity}");
}

#[test]
fn longest_backlog_spreads_over_drained_entry_points_without_resends_and_its_clients_return() {
    let mut options = create_options(&[0, 0, 1, 1, 2, 2]);
    let get_round_trip = |a, b| Duration::from_millis(if a == b { 0 } else { 2 });
    options.network.set_zone_round_trips(&options.zones, get_round_trip);
    let mut cluster = Cluster::start(options);
    let replicas = [B; 12].into_iter().chain(ALL.into_iter().skip(2));
    let clients: Vec<ClientId> =
        replicas.map(|replica| cluster.add_client_at(ClientLocation::At(replica))).collect();
    cluster.run_for(Duration::from_secs(1));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    for replica in ALL {
        cluster.set_bandwidth(Bottleneck::Egress(replica.into()), Some(LINK_BYTES_PER_S));
    }
    let requests = cluster.copy_packets(match_packets!(Payload::Request(..)));
    let senders =
        clients[..12].iter().cycle().take(160).chain(clients[12..].iter().cycle().take(100));
    let calls: Vec<CallId> = senders.map(|&client| submit_batch(&mut cluster, client)).collect();

    // The uplink of B alone needs 16 s for five copies.
    cluster.run_for(Duration::from_secs(13));

    let answered_count = calls.iter().filter(|&&call| cluster.get_result(call).is_some()).count();
    assert_eq!(answered_count, calls.len());
    assert_eq!(cluster.get_matched_packets(requests).len(), calls.len());
    for _ in 0..10 {
        cluster.run_for(Duration::from_secs(1));
        clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    }
    assert!(clients[..10].iter().all(|&client| cluster.get_client(client).get_entry_point() == B));
}
