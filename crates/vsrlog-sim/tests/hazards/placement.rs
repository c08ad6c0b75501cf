//! Which replica is the primary, and planned changes of it.

use std::collections::VecDeque;
use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::message::{Payload, Role};
use vsrlog_format::operator::{OperatorCommand, OperatorError, OperatorReply};
use vsrlog_format::operator::{OperatorResult, decode_result};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{
    A, B, Bottleneck, C, CallOptions, ClientId, Cluster, ClusterOptions, D, E, F, Stage,
};

use crate::script::*;

/// Starts a cluster with the round trips between the zones AB and CD, AB and EF, and CD and EF.
fn start_with_round_trips(round_trips_ms: [u64; 3]) -> (Cluster, ClientId) {
    let mut options = ClusterOptions::default();
    options.network.set_zone_round_trips(&options.zones, |first, second| {
        Duration::from_millis(round_trips_ms[usize::from(first + second - 1)])
    });
    start_with_options(options)
}

/// Returns the longest time without a reply after `action`, under a request every 500 µs, in round trips.
fn measure_reply_gap(action: impl FnOnce(&mut Cluster, ClientId)) -> f64 {
    // So long that writes hardly count.
    const ROUND_TRIP_MS: u64 = 10;
    let (mut cluster, client) = start_with_round_trips([ROUND_TRIP_MS; 3]);
    let (mut calls, mut action) = (VecDeque::new(), Some(action));
    let (mut reply_time, mut max_gap) = (cluster.get_time(), Duration::ZERO);
    for step in 0..600 {
        if let Some(action) = action.take_if(|_| step == 300) {
            max_gap = Duration::ZERO;
            action(&mut cluster, client);
        }
        calls.push_back(cluster.submit_request(client));
        cluster.run_for(Duration::from_micros(500));
        max_gap = max_gap.max(cluster.get_time() - reply_time);
        while calls.pop_front_if(|call| cluster.get_result(*call).is_some()).is_some() {
            reply_time = cluster.get_time();
        }
    }
    max_gap.div_duration_f64(Duration::from_millis(ROUND_TRIP_MS))
}

/// Half a round trip for the votes, and one each for their confirmation and for `ViewStart`.
#[test]
fn handover_under_load_fetches_no_entries() {
    let round_trips = measure_reply_gap(|cluster, _| cluster.shut_down_replica(A));
    assert!((2.0..3.0).contains(&round_trips), "{round_trips}");
}

/// One round trip for the confirmations, and one for the next request.
#[test]
fn epoch_change_under_load_takes_two_round_trips() {
    let round_trips = measure_reply_gap(|cluster, client| {
        let change = cluster.create_change(&[A, B, C, D, E], &[F]);
        cluster.request_membership_change(client, A, change);
    });
    assert!((1.5..2.5).contains(&round_trips), "{round_trips}");
}

fn request_handover(
    cluster: &mut Cluster,
    client: ClientId,
    successor: Option<ReplicaId>,
) -> OperatorResult {
    let responses = cluster.copy_packets(match_packets!(Payload::OperatorResponse(..)));
    cluster.send_operator_command(
        client,
        A,
        &OperatorCommand::Handover { view: View(1), successor },
    );
    match cluster.wait_for_packet(responses).message.payload {
        Payload::OperatorResponse(_, body) => decode_result(body.get_bytes()),
        payload => panic!("the rule matched {payload:?}"),
    }
}

#[test]
fn placement_moves_the_primary_once_for_a_difference_of_1_ms() {
    for (round_trips_ms, nearest) in [([2, 3, 1], [C, D]), ([1, 3, 2], [C, D]), ([3, 2, 1], [E, F])]
    {
        let (mut cluster, client) = start_with_round_trips(round_trips_ms);

        let max_latency = run_load(&mut cluster, client, Duration::from_secs(3));
        cluster.run_for(Duration::from_secs(40));

        assert!(nearest.contains(&cluster.find_primary().unwrap()), "{cluster}");
        assert_eq!(cluster.count_started_views(), 2);
        assert!(max_latency < Duration::from_millis(20), "{max_latency:?}");
    }
}

/// Queueing at the primary lengthens its round trips more than those of any backup.
#[test]
fn placement_keeps_a_busy_primary_among_equal_zones() {
    let (mut cluster, client) = start_with_round_trips([2, 2, 2]);
    let delays = &mut cluster.get_network_options_mut().link_delays;
    delays[A.to_index()].iter_mut().for_each(|delay| *delay += Duration::from_millis(2));

    run_load(&mut cluster, client, Duration::from_secs(10));

    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn placement_leaves_a_far_zone_and_does_not_return_after_a_crash() {
    let (mut cluster, client) = start_with_round_trips([30, 30, 2]);
    let primary = cluster.wait_for_primary_after(View(1));
    cluster.wait_for_convergence();

    for _ in 0..3 {
        let crashed = cluster.find_primary().unwrap();
        assert!(![A, B].contains(&crashed), "{cluster}");
        cluster.crash_replica(crashed);
        run_load(&mut cluster, client, Duration::from_secs(1));
        cluster.restart_replica(crashed);
        run_load(&mut cluster, client, Duration::from_secs(2));
    }

    assert_eq!((primary, cluster.count_started_views()), (C, 5));
}

/// The queue before A's saturated link adds over a millisecond to each of its round trips, for longer than
/// the samples from before the load are kept otherwise.
#[test]
fn primary_with_a_saturated_link_does_not_look_distant() {
    let protocol = ProtocolConfig { max_range_bytes: 16 << 10, ..ProtocolConfig::default() };
    let mut options = ClusterOptions { protocol, ..Default::default() };
    options.storage.segment_size = 4 << 20;
    let (mut cluster, client) = start_with_options(options);
    cluster.set_bandwidth(Bottleneck::Egress(A.into()), Some(2 << 20));
    let options = CallOptions { request_size: 16 << 10, ..Default::default() };
    let calls: Vec<_> = (0..800).map(|_| cluster.submit_request_with(client, options)).collect();

    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));

    assert!(cluster.get_time().0 > 40_000_000_000, "{cluster}");
    assert_eq!(cluster.count_started_views(), 1);
}

/// A is the only replica of the nearest zone that runs.
#[test]
fn placement_returns_to_a_flapping_replica_only_after_it_is_stable() {
    let (mut cluster, client) = start_with_round_trips([1, 1, 3]);
    cluster.crash_replica(B);
    let down_time = Duration::from_millis(250);

    for up_ms in [250, 250, 250, 2_000, 2_000, 2_000] {
        cluster.isolate_replicas(&[A]);
        cluster.run_for(down_time);
        cluster.restore_links();
        run_load(&mut cluster, client, Duration::from_millis(up_ms));
    }
    assert_eq!(cluster.count_started_views(), 2);

    cluster.wait_until(|cluster| cluster.find_primary() == Some(A));
    assert_eq!(cluster.count_started_views(), 3);
}

#[test]
fn placement_replaces_a_primary_whose_outages_are_shorter_than_the_timeout() {
    let (mut cluster, client) = start_cluster();

    for _ in 0..40 {
        cluster.isolate_replicas(&[A]);
        cluster.run_for(Duration::from_millis(50));
        cluster.restore_links();
        run_load(&mut cluster, client, Duration::from_millis(50));
    }

    assert_eq!(cluster.count_event(TraceEvent::YieldedForFlapping), 1);
    assert_eq!(cluster.count_started_views(), 2);
}

/// C and E are the next in line. Every view change needs their slow disks.
#[test]
fn placement_avoids_lagging_replicas_when_only_four_run() {
    for failed_view_count in [0, 3] {
        let (mut cluster, client) = start_cluster();
        cluster.crash_replica(B);
        for replica in [C, E] {
            cluster.slow_stage(replica, Stage::Write, 2_000);
            cluster.stall_stage(replica, Stage::Apply);
        }
        run_load(&mut cluster, client, Duration::from_secs(1));
        let expected_count = cluster.count_event(TraceEvent::ProposedView) + failed_view_count + 1;
        let votes = cluster.drop_packets(match_packets!(Payload::DoViewChange(..)));

        cluster.crash_replica(A);
        cluster
            .wait_until(|cluster| cluster.count_event(TraceEvent::ProposedView) >= expected_count);
        cluster.remove_rule(votes);
        cluster.commit_request(client);

        assert_eq!(cluster.count_event(TraceEvent::ProposedView), expected_count);
        assert!([D, F].contains(&cluster.find_primary().unwrap()), "{cluster}");
        assert_eq!(cluster.count_started_views(), 2);
    }
}

#[test]
fn placement_replaces_a_lagging_primary_when_only_four_run() {
    let (mut cluster, client) = start_cluster();
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    [A, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));

    cluster.commit_request(client);

    assert_eq!((cluster.find_primary(), cluster.count_started_views()), (Some(B), 2));
}

/// The backlog takes each backup 2.7 s. A primary that needs 3.5 s is merely busier.
#[test]
fn placement_replaces_a_slow_primary_and_not_an_overloaded_one() {
    for (slowdown_factor, view_count) in [(2_600, 1), (20_000, 2)] {
        let protocol = configure_single_entry_ranges();
        let mut options = ClusterOptions { protocol, ..Default::default() };
        options.delays.apply = Duration::from_nanos(5_400)..=Duration::from_nanos(5_400);
        let (mut cluster, client) = start_with_options(options);
        ALL.into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Apply, 2_000));
        cluster.slow_stage(A, Stage::Apply, slowdown_factor);

        let calls = [(); 250].map(|()| cluster.submit_request(client));
        cluster.wait_for_reply(calls[249]);

        assert_eq!(cluster.count_started_views(), view_count);
    }
}

/// E is in the most distant zone.
#[test]
fn handover_to_a_named_successor_takes_a_few_round_trips_and_lasts() {
    let (mut cluster, client) = start_with_round_trips([1, 2, 3]);

    let result = request_handover(&mut cluster, client, Some(E));
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(5));

    assert_eq!(result, Ok(OperatorReply::Handover { successor: E }));
    assert!(max_latency < Duration::from_millis(15), "{max_latency:?}");
    let repeated = request_handover(&mut cluster, client, Some(E));
    assert_eq!(repeated, Err(OperatorError::NotPrimary { replica: A, view: View(1) }));
    assert_eq!((cluster.find_primary(), cluster.count_started_views()), (Some(E), 2));
}

#[test]
fn handover_is_refused_for_a_client_or_an_unsuitable_successor() {
    let (mut cluster, operator) = start_cluster();
    let client = cluster.add_client();
    cluster.crash_replica(B);
    cluster.stall_stage(C, Stage::Apply);
    run_load(&mut cluster, client, Duration::from_secs(1));

    assert_eq!(request_handover(&mut cluster, client, None), Err(OperatorError::NotPermitted));
    for replica in [B, C, ReplicaId(200)] {
        let result = request_handover(&mut cluster, operator, Some(replica));
        assert_eq!(result, Err(OperatorError::UnsuitableSuccessor { replica }));
    }
    cluster.partition_replicas(&[&[A, D, E]]);
    cluster.run_for_timeouts(3);
    assert_eq!(request_handover(&mut cluster, operator, None), Err(OperatorError::NoSuccessor));

    cluster.commit_request(client);
    assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1);
}

#[test]
fn handover_to_a_successor_that_crashes_goes_to_the_next_candidate() {
    let (mut cluster, client) = start_cluster();
    cluster.crash_replica(F);
    let start = cluster.get_time();

    assert!(request_handover(&mut cluster, client, Some(F)).is_ok());

    assert_eq!(cluster.wait_for_primary_after(View(1)), C);
    assert!(cluster.get_time() - start < cluster.get_suspicion_timeout());
}

#[test]
fn handover_at_shutdown_lets_all_replicas_restart_in_turn_without_a_timeout() {
    let (mut cluster, client) = start_with_round_trips([2, 2, 2]);

    for _ in ALL {
        let primary = cluster.find_primary().unwrap();
        cluster.shut_down_replica(primary);
        let max_latency = run_load(&mut cluster, client, Duration::from_millis(30));
        assert!(max_latency < Duration::from_millis(15), "{max_latency:?}");
        assert!(!cluster.is_running(primary));
        cluster.recover_cluster();
    }

    assert_eq!(cluster.count_event(TraceEvent::AcceptedHandover), 6);
    assert_eq!(cluster.count_started_views(), 7);
}

#[test]
fn handover_at_shutdown_does_not_wait_for_a_view_that_cannot_start() {
    let (mut cluster, _) = start_cluster();
    cluster.shut_down_replica(F);
    assert!(!cluster.is_running(F));
    cluster.drop_packets(match_packets!(Payload::DoViewChange(..)));

    cluster.shut_down_replica(A);
    cluster.run_for_timeouts(4);
    assert_eq!(cluster.get_status(A).role, Role::Voter);
    cluster.run_for_timeouts(5);

    assert!(!cluster.is_running(A));
}
