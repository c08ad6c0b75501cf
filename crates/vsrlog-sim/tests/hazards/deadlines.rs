//! Calls with short timeouts, and light clients, in a cluster whose links are the bottleneck.

use std::time::Duration;

use vsrlog_client_core::Execution;
use vsrlog_core::ProtocolConfig;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, B, Bottleneck, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions,
    Stage,
};

const REPLICAS: [ReplicaId; 3] = [A, B, C];
const STEP: Duration = Duration::from_millis(1);

/// Starts three replicas whose links carry `bytes_per_s`, and `client_count` clients with sessions at all of them.
fn start_with_links(seed: u64, bytes_per_s: u64, client_count: usize) -> (Cluster, Vec<ClientId>) {
    let mut options = ClusterOptions { seed, zones: vec![0, 1, 2], ..Default::default() };
    options.storage.segment_size = 4 << 20;
    options.network.encode_probability = 0.0;
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    let mut cluster = Cluster::start(options);
    let locations = REPLICAS.into_iter().cycle().map(ClientLocation::At).take(client_count);
    let clients: Vec<_> = locations.map(|location| cluster.add_client_at(location)).collect();
    cluster.run_for(Duration::from_secs(1));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    for replica in REPLICAS {
        cluster.set_bandwidth(Bottleneck::Egress(replica.into()), Some(bytes_per_s));
    }
    (cluster, clients)
}

/// Submits `calls_per_s` for `duration`, from each of `clients` in turn.
fn offer_load(
    cluster: &mut Cluster,
    clients: &[ClientId],
    options: CallOptions,
    calls_per_s: usize,
    duration: Duration,
) -> Vec<CallId> {
    let (start, mut calls) = (cluster.get_time(), Vec::new());
    while cluster.get_time() - start < duration {
        cluster.run_for(STEP);
        while (calls.len() as f64) < calls_per_s as f64 * (cluster.get_time() - start).as_secs_f64()
        {
            calls.push(cluster.submit_request_with(clients[calls.len() % clients.len()], options));
        }
    }
    calls
}

fn count_replies(cluster: &Cluster, calls: &[CallId]) -> usize {
    calls.iter().filter(|&&call| matches!(cluster.get_result(call), Some(Ok(_)))).count()
}

/// Offers `factor` times the capacity with `timeout`, and requires that 90% of the capacity is answered in time.
fn check_timely_goodput(
    seed: u64,
    client_count: usize,
    request_size: usize,
    timeout: Duration,
    factor: usize,
) {
    const CALLS_PER_S: usize = 300;
    // Each entry point sends two copies of a third of the large requests. The primary sends those of all small ones.
    let sender_count =
        if request_size < ProtocolConfig::default().large_request_bytes { 1 } else { 3 };
    let bytes_per_s = (CALLS_PER_S * request_size * 2 / sender_count) as u64;
    let options = CallOptions { request_size, ..Default::default() };
    let capacity = {
        let (mut cluster, clients) = start_with_links(seed, bytes_per_s, 12);
        let calls =
            offer_load(&mut cluster, &clients, options, 2 * CALLS_PER_S, Duration::from_secs(4));
        count_replies(&cluster, &calls)
    };
    let (mut cluster, clients) = start_with_links(seed, bytes_per_s, client_count);
    let (options, calls_per_s) = (CallOptions { timeout, ..options }, factor * CALLS_PER_S);
    offer_load(&mut cluster, &clients, options, calls_per_s, Duration::from_secs(4));

    let calls = offer_load(&mut cluster, &clients, options, calls_per_s, Duration::from_secs(4));
    cluster.run_for(Duration::from_secs(2));

    let reply_count = count_replies(&cluster, &calls);
    assert!(10 * reply_count >= 9 * capacity, "{reply_count} timely replies of {capacity}");
    for call in calls {
        let result = cluster.get_result(call).expect("the timeout has passed");
        let is_refused = result.is_err_and(|error| error.get_execution() == Execution::NotExecuted);
        assert!(!is_refused || cluster.find_executed_op(call).is_none());
    }
    let calls =
        offer_load(&mut cluster, &clients, options, CALLS_PER_S / 4, Duration::from_secs(1));
    cluster.run_for(timeout);
    for (index, call) in calls.into_iter().enumerate() {
        let result = cluster.get_result(call);
        assert!(
            matches!(result, Some(Ok(_))),
            "call {index} after the overload: {result:?}\n{cluster}"
        );
    }
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn clients_with_medium_requests_get_the_capacity_within_their_timeouts() {
    for (seed, factor) in [(0, 2), (1, 2), (1, 10), (2, 10)] {
        check_timely_goodput(seed, 6, 32_000, Duration::from_millis(200), factor);
        check_timely_goodput(seed, 16, 32_000, Duration::from_millis(100), factor);
    }
}

#[test]
fn clients_with_full_batches_get_the_capacity_within_their_timeouts() {
    for (seed, factor) in [(0, 2), (1, 2), (1, 10), (2, 10)] {
        check_timely_goodput(seed, 15, 250_000, Duration::from_millis(150), factor);
    }
}

#[test]
fn clients_with_small_requests_get_the_capacity_within_their_timeouts() {
    check_timely_goodput(0, 15, 4_000, Duration::from_millis(300), 4);
}

#[test]
fn small_request_waits_behind_few_batches_of_a_bulk_load() {
    const BATCH_BYTES: usize = 250_000;
    // A batch occupies the link of its entry point for 15 ms.
    let (mut cluster, clients) = start_with_links(0, BATCH_BYTES as u64 * 200 * 2 / 3, 15);
    let (light_clients, bulk_clients) = clients.split_at(3);
    let options = CallOptions { request_size: BATCH_BYTES, ..Default::default() };
    let senders = bulk_clients.iter().cycle().take(480);
    let bulk_calls =
        Vec::from_iter(senders.map(|&client| cluster.submit_request_with(client, options)));
    let start = cluster.get_time();

    while cluster.get_time() - start < Duration::from_secs(2) {
        for &client in light_clients {
            let submitted_at = cluster.get_time();
            cluster.commit_request(client);
            let latency = cluster.get_time() - submitted_at;
            let is_steady = submitted_at - start > Duration::from_millis(300);
            assert!(!is_steady || latency < Duration::from_millis(60), "{latency:?}");
        }
    }

    let reply_count = count_replies(&cluster, &bulk_calls);
    assert!((340..480).contains(&reply_count), "{reply_count} of 400 batches are answered");
}

#[test]
fn timeout_of_twice_the_latency_does_not_reduce_the_throughput() {
    let (mut cluster, clients) = start_with_links(0, 1 << 30, 6);
    let zones = cluster.get_options().zones.clone();
    let network = cluster.get_network_options_mut();
    network.set_zone_round_trips(&zones, |_, _| Duration::from_millis(20));
    let timeout = Duration::from_millis(90);
    let options = CallOptions { request_size: 2_000, timeout, ..Default::default() };
    offer_load(&mut cluster, &clients, options, 600, Duration::from_secs(3));

    let calls = offer_load(&mut cluster, &clients, options, 600, Duration::from_secs(2));

    cluster.run_for(timeout);
    assert_eq!(count_replies(&cluster, &calls), calls.len());
}

#[test]
fn disks_that_become_slow_do_not_limit_a_load_that_they_can_take() {
    let (mut cluster, clients) = start_with_links(0, 1 << 30, 6);
    let (light_clients, bulk_clients) = clients.split_at(3);
    let options = CallOptions { request_size: 250_000, ..Default::default() };
    let mut calls = Vec::new();
    for second in 0..10 {
        if second == 1 {
            REPLICAS.into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Write, 400));
        }
        for index in 0..30 {
            cluster.submit_request(light_clients[index % 3]);
            calls.push(cluster.submit_request_with(bulk_clients[index % 3], options));
            cluster.run_for(Duration::from_secs(1) / 30);
        }
        let waiting_count = calls.len() - count_replies(&cluster, &calls);
        assert!(
            waiting_count <= 15,
            "{waiting_count} batches are unanswered after second {second}"
        );
    }
}
