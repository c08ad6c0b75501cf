//! Replicas that are behind a growing log.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::{Payload, TrafficClass};
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, Bottleneck, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions, D, E, F, Packet,
    Stage,
};

use crate::script::*;

const REQUEST_BYTES: usize = 8 << 10;
const RANGE_BYTES: usize = 32 << 10;
const REQUEST_INTERVAL: Duration = Duration::from_millis(5);
const REQUESTS_PER_S: u64 = 200;
const LOG_BYTES_PER_S: u64 = REQUESTS_PER_S * REQUEST_BYTES as u64;

/// Describes a cluster that takes a checkpoint, and retains its log, for 1.3 s of the load.
fn create_short_log_options(max_range_bytes: usize) -> ClusterOptions {
    let mut options = ClusterOptions::default();
    options.protocol.checkpoint_interval_bytes = 2 << 20;
    (options.protocol.max_range_bytes, options.protocol.repair_window_bytes) =
        (max_range_bytes, 2 * max_range_bytes);
    options.protocol.max_pipeline_bytes = 1 << 20;
    (options.storage.log_retention, options.storage.segment_size) = (2 << 20, 1 << 20);
    options.network.encode_probability = 0.0;
    options
}

/// Offers [`LOG_BYTES_PER_S`] for `duration_s`, and returns the share of those requests that committed.
fn offer_load(cluster: &mut Cluster, client: ClientId, duration_s: u64) -> f64 {
    let (initial_commit, request_count) = (cluster.get_commit(), duration_s * REQUESTS_PER_S);
    for _ in 0..request_count {
        let options = CallOptions { request_size: REQUEST_BYTES, ..Default::default() };
        cluster.submit_request_with(client, options);
        cluster.run_for(REQUEST_INTERVAL);
    }
    cluster.get_commit().count_since(initial_commit) as f64 / request_count as f64
}

/// Lets `replica` receive its peers' heartbeats and about `percent` of the log.
fn limit_ingress(cluster: &mut Cluster, replica: ReplicaId, percent: u64) {
    let heartbeat_bytes_per_s = 5 * 200 * 480;
    let rate = heartbeat_bytes_per_s + LOG_BYTES_PER_S * percent / 100;
    cluster.set_bandwidth(Bottleneck::Ingress(replica.into()), Some(rate));
}

/// Returns a cluster in which F has just returned from an outage of `duration_s` under load.
fn start_after_outage(duration_s: u64, options: ClusterOptions) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_options(options);
    cluster.isolate_replicas(&[F]);
    offer_load(&mut cluster, client, duration_s);
    cluster.restore_links();
    (cluster, client)
}

fn is_requested_by_f(packet: &Packet) -> bool {
    packet.destination == F
        && matches!(&packet.message.payload, Payload::Prepare(prepare, _) if prepare.transfer_id != 0)
}

fn is_bulk(packet: &Packet) -> bool {
    packet.message.payload.get_traffic_class() == TrafficClass::Bulk
}

fn compute_lag_s(cluster: &Cluster, replica: ReplicaId) -> f64 {
    let op_count = cluster.get_commit().count_since(cluster.get_status(replica).commit);
    op_count as f64 / REQUESTS_PER_S as f64
}

#[test]
fn transfer_ends_once_although_its_log_is_slower_than_the_load() {
    let (mut cluster, client) = start_after_outage(6, create_short_log_options(RANGE_BYTES));
    let is_requested_fence =
        match_packets!(Payload::BulkFence(fence) | Payload::ReplicationFence(fence), |_p| fence
            .transfer_id
            != 0);
    let rule = cluster.hold_packets(move |p| is_requested_by_f(p) || is_requested_fence(p));
    let chunks = cluster.hold_packets(match_packets!(Payload::Chunk(..)));
    while cluster.get_matched_packets(rule).is_empty() {
        cluster.commit_request(client);
    }
    let pinned_op = cluster.get_status(F).transfer.expect("the logs are trimmed").op;

    cluster.remove_rule(chunks);
    run_load(&mut cluster, client, Duration::from_millis(200));
    assert_eq!(cluster.get_status(F).checkpoint.head.op, pinned_op, "the chunks waited");
    offer_load(&mut cluster, client, 6);
    cluster.remove_rule(rule);
    offer_load(&mut cluster, client, 3);

    assert!(compute_lag_s(&cluster, F) < 0.1, "{cluster}");
    assert_eq!(cluster.get_status(F).transfer_count, 1);
    assert!(cluster.get_status(A).trimmed_op > pinned_op, "the lease has not ended");
}

/// The fences that follow the primary's queued entries would tell F too late.
#[test]
fn skipped_backup_gets_no_bodies() {
    let (mut cluster, _) = start_with_options(create_short_log_options(RANGE_BYTES));
    let client = cluster.add_client_at(ClientLocation::At(D));
    let bodies =
        cluster.copy_packets(match_packets!(Payload::ForwardedRequest(..), |p| p.destination == F));
    offer_load(&mut cluster, client, 1);
    cluster.hold_packets(|packet| {
        packet.destination == F
            && packet.message.payload.get_traffic_class() != TrafficClass::Heartbeat
            && !matches!(packet.message.payload, Payload::ForwardedRequest(..))
    });
    offer_load(&mut cluster, client, 2);
    let body_count = cluster.get_matched_packets(bodies).len();

    offer_load(&mut cluster, client, 1);

    assert!(body_count > 0 && cluster.count_event(TraceEvent::SkippedLaggingBackup) > 0);
    assert_eq!(cluster.get_matched_packets(bodies).len(), body_count);
}

#[test]
fn replica_catches_up_although_its_window_per_round_trip_is_below_the_load() {
    let (mut cluster, client) = start_after_outage(1, create_short_log_options(REQUEST_BYTES));
    let get_round_trip =
        |first, second| Duration::from_millis(if first == second { 0 } else { 50 });
    cluster.get_network_options_mut().set_zone_round_trips(&[0, 0, 0, 0, 0, 1], get_round_trip);
    let ranges = cluster.copy_packets(is_requested_by_f);

    offer_load(&mut cluster, client, 5);

    assert!(compute_lag_s(&cluster, F) < 0.1, "{cluster}");
    assert_eq!(cluster.get_status(F).transfer_count, 0);
    let ranges = cluster.get_matched_packets(ranges);
    assert!(is_bulk(&ranges[0]) && !ranges.iter().all(is_bulk));
}

#[test]
fn replica_catches_up_although_one_message_per_disk_read_is_below_the_load() {
    let mut options = create_short_log_options(RANGE_BYTES);
    options.protocol.log_cache_bytes = 4 * RANGE_BYTES;
    // A message holds three requests, and four arrive during a read.
    options.delays.read = 2 * REQUEST_INTERVAL..=2 * REQUEST_INTERVAL;
    let (mut cluster, client) = start_after_outage(1, options);
    let ranges = cluster.copy_packets(is_requested_by_f);

    offer_load(&mut cluster, client, 2);

    assert!(compute_lag_s(&cluster, F) < 0.1, "{cluster}");
    for packet in cluster.get_matched_packets(ranges) {
        let Payload::Prepare(_, entries) = &packet.message.payload else { unreachable!() };
        assert!(entries.compute_encoded_size() <= RANGE_BYTES);
    }
}

#[test]
fn replica_leaves_a_slow_source_that_is_itself_behind() {
    let (mut cluster, client) = start_after_outage(1, create_short_log_options(RANGE_BYTES));
    let ranges = cluster.copy_packets(|p| is_requested_by_f(p) && p.message.sender != A);
    while cluster.get_matched_packets(ranges).is_empty() {
        cluster.commit_request(client);
    }
    let source = cluster.get_matched_packets(ranges)[0].message.sender;
    let is_log_traffic = |p: &Packet| {
        matches!(
            p.message.payload,
            Payload::Prepare(..) | Payload::BulkFence(_) | Payload::ReplicationFence(_)
        )
    };
    cluster.hold_packets(move |p| p.destination == source && is_log_traffic(p));
    let missed_op = cluster.get_commit();

    // The source delivers one window per iteration, and so less than half of the missed ops.
    for _ in 0..10 {
        let rule = cluster.hold_packets(move |p| p.message.sender == source && is_log_traffic(p));
        run_load(&mut cluster, client, Duration::from_millis(200));
        cluster.remove_rule(rule);
    }

    assert!(cluster.get_status(F).commit > missed_op, "{cluster}");
}

/// Limits the ingress of each replica in `percents`. Returns the cluster and the committed share of the load.
fn run_with_slow_replicas(percents: &[(ReplicaId, u64)]) -> (Cluster, f64) {
    let (mut cluster, client) = start_with_options(create_short_log_options(RANGE_BYTES));
    percents.iter().for_each(|&(replica, percent)| limit_ingress(&mut cluster, replica, percent));
    let share = offer_load(&mut cluster, client, 30);
    (cluster, share)
}

#[test]
fn admission_slows_for_healthy_voters_of_two_zones() {
    let (mut cluster, share) = run_with_slow_replicas(&[(D, 70), (E, 70), (F, 70)]);
    let lag_s = compute_lag_s(&cluster, F);
    offer_load(&mut cluster, ClientId(0), 10);

    assert!((0.6..0.9).contains(&share), "the committed share is {share}");
    for replica in [D, E, F] {
        assert!(compute_lag_s(&cluster, replica) < lag_s, "{cluster}");
        assert_eq!(cluster.get_status(replica).transfer_count, 0);
        cluster.set_bandwidth(Bottleneck::Ingress(replica.into()), None);
    }
    assert!(offer_load(&mut cluster, ClientId(0), 10) > 1.0, "the backlog does not drain");
}

#[test]
fn admission_stays_slow_after_the_slow_voters_have_caught_up() {
    let (mut cluster, _) = run_with_slow_replicas(&[(D, 80), (E, 80), (F, 80)]);

    for _ in 0..25 {
        offer_load(&mut cluster, ClientId(0), 1);
        assert!(compute_lag_s(&cluster, F) < 2.5, "{cluster}");
    }
}

#[test]
fn slow_zone_or_faulty_replicas_do_not_slow_admission() {
    for percents in [&[(F, 70)][..], &[(E, 70), (F, 70)], &[(D, 20), (F, 70)]] {
        let (mut cluster, client) = start_with_options(create_short_log_options(RANGE_BYTES));
        percents
            .iter()
            .for_each(|&(replica, percent)| limit_ingress(&mut cluster, replica, percent));
        // Each state transfer resets the lag, so it is sampled every second of the second half.
        let (mut share, mut max_lag_s) = (0.0, 0.0);
        for elapsed_s in 0..30 {
            share += offer_load(&mut cluster, client, 1) / 30.0;
            if elapsed_s >= 15 {
                max_lag_s = compute_lag_s(&cluster, F).max(max_lag_s);
            }
        }

        assert!(share > 0.99, "the committed share is {share} with {percents:?}");
        assert!(max_lag_s > 3.0, "{cluster}");
    }
}

#[test]
fn admission_slows_for_voters_of_two_zones_that_store_in_time_and_apply_slowly() {
    let (mut cluster, client) = start_with_options(create_short_log_options(REQUEST_BYTES));
    // An entry then takes about 7 ms.
    [D, F].into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Apply, 900));

    let share = offer_load(&mut cluster, client, 30);

    assert!((0.6..0.9).contains(&share), "the committed share is {share}: {cluster}");
    assert_eq!([D, F].map(|replica| cluster.get_status(replica).transfer_count), [0, 0]);
}
