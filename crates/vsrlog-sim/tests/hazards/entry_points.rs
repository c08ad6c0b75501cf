//! Entry points that die, lag or lose what they forward, and clients that choose among them.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{BundleReader, Payload};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{
    A, B, C, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions, D, E, F,
};
use vsrlog_sim::{LinkState, Packet, RuleId, Stage};

use crate::script::*;

const FAILOVER_BUDGET: Duration = Duration::from_millis(100);
/// Longer than a client's probe round and the recheck after it, and shorter than the 6 s until its next probe
/// round.
const SETTLING_TIME: Duration = Duration::from_millis(5_500);

/// Makes one call every 100 ms.
fn run_light_load(cluster: &mut Cluster, clients: &[ClientId], duration: Duration) {
    let end = cluster.get_time() + duration;
    while cluster.get_time() < end {
        clients.iter().for_each(|&client| _ = cluster.commit_request(client));
        cluster.run_for(Duration::from_millis(100));
    }
}

/// Returns a client that has only its two connections, one of them to `replica`.
fn add_settled_client(cluster: &mut Cluster, replica: ReplicaId) -> ClientId {
    let client = cluster.add_client_at(ClientLocation::At(replica));
    run_light_load(cluster, &[client], SETTLING_TIME);
    let required = cluster.get_client(client).find_required_replicas().unwrap();
    let zones: Vec<_> =
        required.iter().map(|replica| cluster.get_membership().find_zone(replica)).collect();
    assert!(matches!(zones[..], [first, second] if first != second), "{required:?}");
    assert_eq!(cluster.get_client(client).get_entry_point(), replica);
    client
}

fn start_at(replica: ReplicaId) -> (Cluster, ClientId) {
    let (mut cluster, _) = start_cluster();
    let client = add_settled_client(&mut cluster, replica);
    (cluster, client)
}

fn count_forwarded(cluster: &Cluster, rule: RuleId) -> usize {
    let count_items = |packet: &Packet| match &packet.message.payload {
        Payload::Submissions(_, body) => BundleReader::new(body).count(),
        _ => 1,
    };
    cluster.get_matched_packets(rule).iter().map(count_items).sum()
}

#[test]
fn entry_point_answers_before_the_primary_knows_of_the_commit() {
    // Without D, the primary's zone supplies the third acknowledgement.
    for (stopped, expected_senders) in [(None, [A, D]), (Some(D), [A, B])] {
        let (mut cluster, client) = start_at(C);
        stopped.inspect(|&replica| cluster.crash_replica(replica));
        cluster.run_for_timeouts(2);
        cluster.drop_packets(match_packets!(Payload::Heartbeat(_)));
        cluster.drop_packets(match_packets!(Payload::PrepareOk(_), |p| p.destination == A));
        let acknowledgements =
            cluster.copy_packets(match_packets!(Payload::PrepareOk(_), |p| p.destination != A));

        let answer = cluster.commit_request(client);

        cluster.run_for(compute_latency_bound(&cluster));
        assert!(cluster.get_status(A).commit < answer.op);
        assert_eq!(cluster.list_senders(acknowledgements), expected_senders);
        assert_eq!(cluster.get_matched_packets(acknowledgements).len(), 2);
    }
}

#[test]
fn commit_of_the_primary_serves_its_own_zone_and_an_entry_point_with_a_slow_disk() {
    for entry_point in [B, C] {
        let (mut cluster, client) = start_at(entry_point);
        cluster.stall_stage(entry_point, Stage::Write);
        cluster.drop_packets(match_packets!(Payload::Heartbeat(_)));

        let latency = run_load(&mut cluster, client, Duration::from_millis(10));

        assert!(latency <= 2 * compute_latency_bound(&cluster), "{latency:?}");
    }
}

#[test]
fn client_leaves_a_failed_entry_point_within_the_budget_and_returns_later() {
    let faults: [fn(&mut Cluster); 6] = [
        |cluster| cluster.pause_replica(C),
        |cluster| cluster.isolate_replicas(&[C]),
        |cluster| cluster.cut_links(&[A], &[C]),
        |cluster| cluster.cut_links(&[C], &[A]),
        |cluster| cluster.stall_stage(C, Stage::Apply),
        |cluster| cluster.slow_stage(C, Stage::Apply, 200_000),
    ];
    for (index, start_fault) in faults.into_iter().enumerate() {
        let (mut cluster, client) = start_at(C);
        start_fault(&mut cluster);

        let max_latency = run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);

        assert!(max_latency <= FAILOVER_BUDGET, "fault {index}: {max_latency:?}");
        assert_ne!(cluster.get_client(client).get_entry_point(), C, "fault {index}");
        cluster.restore_links();
        cluster.resume_replica(C);
        cluster.resume_stage(C, Stage::Apply);
        cluster.slow_stage(C, Stage::Apply, 1);
        run_light_load(&mut cluster, &[client], 2 * SETTLING_TIME);
        assert_eq!(cluster.get_client(client).get_entry_point(), C, "fault {index}");
        assert_eq!(cluster.count_started_views(), 1);
    }
}

/// Returns a cluster whose primary has observed its backups under load, a client of C, and a client of E.
fn start_with_calm_load() -> (Cluster, ClientId, ClientId) {
    let (mut cluster, client) = start_at(C);
    let other_client = add_settled_client(&mut cluster, E);
    run_load(&mut cluster, other_client, Duration::from_secs(12));
    assert_eq!(cluster.count_event(TraceEvent::SuspendedEntryPoint), 0);
    (cluster, client, other_client)
}

#[test]
fn client_leaves_a_silent_entry_point_after_a_few_heartbeat_intervals_while_others_commit() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.pause_replica(C),
        |cluster| cluster.isolate_replicas(&[C, D]),
        |cluster| cluster.cut_links(&[C], &[A]),
    ];
    for (index, start_fault) in faults.into_iter().enumerate() {
        let (mut cluster, client, other_client) = start_with_calm_load();
        start_fault(&mut cluster);
        let (start, call) = (cluster.get_time(), cluster.submit_request(client));

        while cluster.get_result(call).is_none() {
            run_load(&mut cluster, other_client, Duration::from_millis(1));
        }

        let latency = cluster.get_time() - start;
        assert!(latency < Duration::from_millis(30), "fault {index}: {latency:?}");
    }
}

#[test]
fn short_pause_of_an_entry_point_has_no_hold_time_and_lengthens_its_timeout() {
    let (mut cluster, client, other_client) = start_with_calm_load();

    for _ in 0..3 {
        cluster.pause_replica(C);
        run_load(&mut cluster, other_client, Duration::from_millis(30));
        cluster.resume_replica(C);
        run_load(&mut cluster, other_client, Duration::from_millis(30));
        cluster.commit_request(client);
        assert_eq!(cluster.get_client(client).get_entry_point(), C);
    }

    assert_eq!(cluster.count_event(TraceEvent::SuspendedEntryPoint), 1);
}

#[test]
fn idle_periods_suspend_no_entry_point_and_loss_suspends_each_rarely() {
    let (mut cluster, client, _) = start_with_calm_load();
    for idle_ms in 0..60 {
        cluster.run_for(Duration::from_millis(idle_ms * 7));
        cluster.commit_request(client);
    }
    assert_eq!(cluster.count_event(TraceEvent::SuspendedEntryPoint), 0);

    cluster.get_network_options_mut().loss_probability = 0.3;
    run_load(&mut cluster, client, Duration::from_secs(10));

    let suspension_count = cluster.count_event(TraceEvent::SuspendedEntryPoint);
    assert!(suspension_count <= 10, "{suspension_count}");
}

#[test]
fn client_leaves_a_slow_entry_point_within_the_budget_while_a_restarted_zone_catches_up() {
    let (mut cluster, client) = start_at(C);
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);
    [E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    [E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);

    cluster.stall_stage(C, Stage::Apply);
    let max_latency = run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);

    assert!(max_latency <= FAILOVER_BUDGET, "{max_latency:?}");
}

#[test]
fn client_of_a_silent_primary_is_served_within_the_budget() {
    let (mut cluster, client) = start_at(A);
    cluster.pause_replica(A);
    let max_latency = run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);
    assert!(max_latency <= FAILOVER_BUDGET, "{max_latency:?}");
}

#[test]
fn client_finds_another_replica_when_its_entry_point_and_its_spare_are_cut_off() {
    let (mut cluster, client) = start_at(C);
    let required = cluster.get_client(client).find_required_replicas().unwrap();
    cluster.isolate_replicas(&required.iter().collect::<Vec<_>>());
    let max_latency = run_load(&mut cluster, client, Duration::from_millis(1));
    assert!(max_latency <= Duration::from_millis(1_200), "{max_latency:?}");
}

#[test]
fn flapping_entry_point_delays_its_client_only_once() {
    let (mut cluster, client) = start_at(C);
    let max_latencies = [(); 16].map(|()| {
        cluster.isolate_replicas(&[C]);
        let max_latency = run_load(&mut cluster, client, Duration::from_millis(300));
        cluster.restore_links();
        max_latency.max(run_load(&mut cluster, client, Duration::from_millis(200)))
    });
    let bound = 2 * compute_latency_bound(&cluster);
    assert!(max_latencies[1..].iter().all(|&duration| duration <= bound), "{max_latencies:?}");
}

/// The flapping has lengthened the replica's own timeout, so it claims to hear the primary for long.
#[test]
fn client_leaves_a_deaf_entry_point_that_has_flapped_before_within_the_budget() {
    let (mut cluster, client) = start_at(C);
    let other = add_settled_client(&mut cluster, E);
    for _ in 0..8 {
        cluster.cut_links(&ALL, &[C]);
        cluster.run_for(Duration::from_millis(200));
        cluster.restore_links();
        cluster.run_for(Duration::from_millis(200));
    }
    while cluster.get_client(client).get_entry_point() != C {
        run_light_load(&mut cluster, &[client], Duration::from_millis(1));
    }
    cluster.cut_links(&ALL, &[C]);

    let call = cluster.submit_request(client);
    run_load(&mut cluster, other, FAILOVER_BUDGET);

    assert!(cluster.get_result(call).is_some());
}

#[test]
fn distant_entry_point_does_not_count_as_slow() {
    let mut options = ClusterOptions::default();
    let get_round_trip = |_, zone| Duration::from_millis(if zone == 2 { 100 } else { 2 });
    options.network.set_zone_round_trips(&options.zones, get_round_trip);
    let (mut cluster, client) = start_with_options(options);
    run_load(&mut cluster, client, Duration::from_secs(3));
    let distant_client = add_settled_client(&mut cluster, E);
    let excluded_count = cluster.count_event(TraceEvent::ExcludedEntryPoint);

    run_load(&mut cluster, client, Duration::from_secs(2));

    assert_eq!(cluster.count_event(TraceEvent::ExcludedEntryPoint), excluded_count);
    assert_eq!(cluster.get_client(distant_client).get_entry_point(), E);
}

#[test]
fn overload_of_backlogged_entry_points_excludes_none() {
    assert_eq!(run_overload(true, 1), 0);
}

#[test]
fn overload_leaves_a_majority_of_the_entry_points_and_moves_no_client_back_and_forth() {
    // About half of the schedules exclude an entry point.
    assert!((1..=8).map(|seed| run_overload(false, seed)).sum::<u64>() > 0);
}

#[test]
fn third_slow_entry_point_of_six_is_not_excluded() {
    for is_resumed in [false, true] {
        let (mut cluster, client) = start_at(A);
        let initial_count = cluster.count_event(TraceEvent::ExcludedEntryPoint);

        let exclusion_counts = [C, D, E].map(|replica| {
            cluster.stall_stage(replica, Stage::Apply);
            run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);
            if is_resumed {
                cluster.resume_stage(replica, Stage::Apply);
            }
            cluster.count_event(TraceEvent::ExcludedEntryPoint) - initial_count
        });

        // Every replica records each exclusion.
        let expected = [1, 2, 2].map(|count| count * ALL.len() as u64);
        assert_eq!(exclusion_counts, expected, "is_resumed = {is_resumed}");
    }
}

#[test]
fn third_slow_entry_point_is_excluded_once_it_is_a_health_timeout_behind() {
    let (mut cluster, client) = start_at(A);
    let initial_count = cluster.count_event(TraceEvent::ExcludedEntryPoint);
    [C, D, E].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));

    let timeout = cluster.get_options().protocol.get_health_timeout();
    run_load(&mut cluster, client, timeout + FAILOVER_BUDGET);

    let exclusion_count = cluster.count_event(TraceEvent::ExcludedEntryPoint) - initial_count;
    assert_eq!(exclusion_count, 3 * ALL.len() as u64);
}

#[test]
fn overload_shortens_the_hold_time_of_an_excluded_entry_point() {
    let (mut cluster, client) = start_with_protocol(configure_single_entry_ranges());
    let clients = [A, B, C, D, E].map(|replica| add_settled_client(&mut cluster, replica));
    let is_recommended =
        |cluster: &Cluster| cluster.get_client(client).get_recommended_replicas().contains(F);
    // The fourth exclusion has a hold time of 8 s.
    for _ in 0..4 {
        while !is_recommended(&cluster) {
            cluster.run_for(Duration::from_millis(100));
        }
        cluster.stall_stage(F, Stage::Apply);
        run_load(&mut cluster, client, 2 * FAILOVER_BUDGET);
        cluster.resume_stage(F, Stage::Apply);
        assert!(!is_recommended(&cluster));
    }
    ALL.into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Apply, 400));

    (0..1_800).for_each(|index| _ = cluster.submit_request(clients[index % clients.len()]));
    cluster.run_for(Duration::from_secs(3));

    assert!(is_recommended(&cluster));
}

/// Overloads the state machines, checks the recommendations and the clients' moves, and returns the number of
/// exclusions. The requests exceed what an entry point admits only if `is_backlogged`.
fn run_overload(is_backlogged: bool, seed: u64) -> u64 {
    let mut protocol = configure_single_entry_ranges();
    if !is_backlogged {
        protocol.max_range_bytes = ProtocolConfig::default().max_range_bytes;
    }
    let (mut cluster, _) =
        start_with_options(ClusterOptions { protocol, seed, ..Default::default() });
    let clients = ALL.map(|replica| add_settled_client(&mut cluster, replica));
    for (replica, factor) in ALL.into_iter().zip([400, 410, 420, 430, 440, 450]) {
        cluster.slow_stage(replica, Stage::Apply, factor);
    }
    let notifications = cluster.copy_packets(match_packets!(Payload::ViewNotification(_)));
    let requests = cluster.copy_packets(match_packets!(Payload::Request(..)));

    let calls: Vec<_> =
        (0..1_800).map(|index| cluster.submit_request(clients[index % 6])).collect();
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));

    for packet in cluster.get_matched_packets(notifications) {
        let Payload::ViewNotification(notification) = packet.message.payload else {
            unreachable!()
        };
        assert!(notification.entry_points.replicas.count_replicas() >= 4, "{notification:?}");
    }
    for client in clients {
        let packets =
            cluster.get_matched_packets(requests).iter().filter(|packet| packet.source == client);
        let mut entry_points: Vec<_> = packets.map(|packet| packet.destination).collect();
        entry_points.dedup();
        // Its own, its spare, the best one of its next review, and its own again at the end.
        let own = entry_points[0];
        entry_points.pop_if(|last| *last == own);
        assert!(entry_points.len() <= 3, "{entry_points:?}");
    }
    cluster.count_event(TraceEvent::ExcludedEntryPoint)
}

#[test]
fn entry_point_resends_after_a_view_change_and_its_client_does_not() {
    let (mut cluster, client) = start_at(E);
    let version = cluster.commit_request(client).state.version;
    let requests = cluster.copy_packets(match_packets!(Payload::Request(..)));
    // Three survive the view change in the log, three are only on the primary, and three never reach it.
    let (mut calls, _) = cluster.prepare_on(&[A, C], client, 3);
    cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| p.source == A));
    calls.extend([(); 3].map(|()| cluster.submit_request(client)));
    cluster.run_for(compute_latency_bound(&cluster));
    cluster.crash_replica(A);
    calls.extend([(); 3].map(|()| cluster.submit_request(client)));
    let start = cluster.get_time();

    let versions = calls.iter().map(|&call| cluster.wait_for_reply(call).state.version);

    assert!(versions.eq(version + 1..=version + 9));
    assert!(cluster.get_time() - start <= FAILOVER_BUDGET);
    assert_eq!(cluster.get_matched_packets(requests).len(), calls.len());
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 0);
}

#[test]
fn retry_of_a_pending_request_is_not_forwarded_again() {
    let protocol = ProtocolConfig { large_request_bytes: 200, ..Default::default() };
    for (request_size, expected_count) in [(100, 1), (200, 5)] {
        let (mut cluster, _) = start_with_protocol(protocol.clone());
        let client = add_settled_client(&mut cluster, C);
        let forwarded = cluster
            .copy_packets(match_packets!(Payload::Submissions(..) | Payload::ForwardedRequest(..)));
        // The traffic class is as slow as a long queue would make it.
        let rule = cluster.hold_packets(match_packets!(
            Payload::Submissions(..) | Payload::ForwardedRequest(..) | Payload::ForwardingFence(_)
        ));
        let options = CallOptions { request_size, ..Default::default() };
        let call = cluster.submit_request_with(client, options);

        cluster.wait_until(|cluster| cluster.count_event(TraceEvent::AbsorbedRetry) == 3);

        cluster.remove_rule(rule);
        cluster.wait_for_reply(call);
        assert_eq!(count_forwarded(&cluster, forwarded), expected_count);
    }
}

#[test]
fn entry_point_repeats_a_reply_without_the_primary() {
    let (mut cluster, client) = start_at(C);
    let replies = cluster.drop_packets(match_packets!(Payload::Reply(..)));
    let call = cluster.submit_request(client);
    cluster.wait_for_packet(replies);
    cluster.remove_rule(replies);
    cluster.partition_replicas(&[]);

    let answer = cluster.wait_for_reply(call);

    assert_eq!(Some(answer.op), cluster.find_executed_op(call));
    assert_eq!(cluster.count_event(TraceEvent::RepeatedReply), 1);
}

#[test]
fn retry_of_a_committed_request_is_not_reported_as_lost_while_the_executor_is_behind() {
    let (mut cluster, client) = start_at(C);
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    let call = cluster.submit_request(client);
    cluster.run_for(compute_latency_bound(&cluster));
    let fences = cluster.copy_packets(match_packets!(Payload::FenceCommitted(_)));

    cluster.report_crash(C, &[A]);
    cluster.wait_for_packet(fences);
    cluster.run_for(compute_latency_bound(&cluster));
    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));

    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_event(TraceEvent::RepeatedReply), 1);
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 0);
}

#[test]
fn lost_bundle_costs_one_fence_even_while_later_requests_keep_arriving() {
    let (mut cluster, client) = start_at(C);
    let version = cluster.commit_request(client).state.version;
    let mut is_first = true;
    cluster
        .drop_packets(match_packets!(Payload::Submissions(..), |_p| std::mem::take(&mut is_first)));

    let calls = [(); 1_000].map(|()| {
        cluster.run_for(Duration::from_micros(50));
        cluster.submit_request(client)
    });

    cluster.run_for(2 * compute_latency_bound(&cluster));
    let versions = calls.map(|call| cluster.get_result(call).unwrap().unwrap().state.version);
    assert!(versions.into_iter().eq(version + 1..=version + 1_000));
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 1);
}

#[test]
fn entry_point_forwards_one_window_and_keeps_room_for_another_client() {
    let (mut cluster, flood) = start_at(C);
    let other = add_settled_client(&mut cluster, C);
    let options = CallOptions { request_size: 64 << 10, ..Default::default() };
    let calls = [(); 256].map(|()| cluster.submit_request_with(flood, options));
    cluster.wait_for_reply(calls[128]);
    let start_op = cluster.get_commit();

    let answer = cluster.commit_request(other);

    // One share of the flood and one common share, in requests of 64 KiB.
    assert!(answer.op <= start_op + 34, "{start_op} {answer:?}");
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
}

#[test]
fn high_load_shares_messages_and_a_large_request_does_not_wait() {
    let protocol = ProtocolConfig { batching_ops_per_s: 0, ..Default::default() };
    let (mut cluster, _) = start_with_protocol(protocol);
    let clients = ALL.map(|replica| cluster.add_client_at(ClientLocation::At(replica)));
    clients.into_iter().for_each(|client| _ = cluster.commit_request(client));
    let prepares =
        cluster.copy_packets(match_packets!(Payload::Prepare(..), |p| p.destination == B));
    let bundles = cluster.copy_packets(match_packets!(Payload::Submissions(..), |p| p.source == B));

    for client in clients.into_iter().cycle().take(1_000) {
        cluster.submit_request(client);
        cluster.run_for(Duration::from_micros(20));
    }

    assert!((18..=21).contains(&cluster.get_matched_packets(prepares).len()));
    assert!((36..=41).contains(&cluster.get_matched_packets(bundles).len()));
    let large = CallOptions { request_size: 64 << 10, ..Default::default() };
    let headers = cluster.copy_packets(match_packets!(Payload::PrepareHeader(..)));
    let start = cluster.get_time();
    cluster.submit_request_with(clients[2], large);
    cluster.wait_for_packet(headers);
    assert!(cluster.get_time() - start <= 3 * cluster.get_options().network.max_delay);
}

#[test]
fn client_without_a_link_to_its_entry_point_returns_once_that_answers_again() {
    let (mut cluster, client) = start_at(C);
    cluster.set_link(C, client, LinkState::Cut);
    cluster.commit_request(client);
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(15));
    assert!(max_latency <= 2 * compute_latency_bound(&cluster), "{max_latency:?}");

    cluster.restore_links();
    run_light_load(&mut cluster, &[client], SETTLING_TIME);

    assert_eq!(cluster.get_client(client).get_entry_point(), C);
    assert_eq!(cluster.count_committed_entries(EntryKind::Register), 2);
    assert_eq!(cluster.get_status(A).view, View(1));
}
