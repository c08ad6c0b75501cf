//! Schedules in which other systems stop making progress, or change views without need.
//!
//! All durations are simulated time, which does not depend on the machine that runs the test.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent, WaitReason};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{Payload, RecoveryState, Role, TrafficClass};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{A, B, C, CallOptions, Cluster, ClusterOptions, D, E, F};
use vsrlog_sim::{LinkState, Packet, Stage, get_true_wall_time};

use crate::script::*;

#[track_caller]
fn assert_no_view_change(cluster: &Cluster) {
    let mut statuses = cluster.iter_replicas().filter_map(|id| cluster.find_status(id));
    assert!(statuses.all(|status| status.view == View(1)), "{cluster}");
}

#[test]
fn p01_backup_that_does_not_hear_the_primary_follows_through_peers() {
    let (mut cluster, client) = start_cluster();
    let ranges = cluster.copy_packets(match_packets!(Payload::Prepare(..), |p| p.destination == F));
    cluster.set_link(A, F, LinkState::Cut);
    let complaint_count = cluster.count_event(TraceEvent::Complained);

    run_load(&mut cluster, client, Duration::from_secs(1));
    cluster.wait_for_convergence();

    assert_eq!(cluster.count_event(TraceEvent::Complained), complaint_count + 1);
    assert!(!cluster.list_senders(ranges).contains(&A));
    assert_no_view_change(&cluster);
}

/// C is the next primary in line.
#[test]
fn p01_flapping_backup_causes_no_view_change() {
    let (mut cluster, client) = start_cluster();
    let complaint_count = cluster.count_event(TraceEvent::Complained);

    for outage_ms in [30, 70, 130, 250, 500, 1_000] {
        cluster.isolate_replicas(&[C]);
        run_load(&mut cluster, client, Duration::from_millis(outage_ms));
        cluster.restore_links();
        run_load(&mut cluster, client, Duration::from_millis(20));
    }
    cluster.wait_for_convergence();

    assert!(cluster.count_event(TraceEvent::Complained) >= complaint_count + 5);
    assert_no_view_change(&cluster);
}

#[test]
fn p02_primary_that_receives_nothing_is_replaced_also_when_idle() {
    for is_idle in [true, false] {
        let (mut cluster, client) = start_cluster();
        cluster.cut_links(&ALL, &[A]);
        let call = (!is_idle).then(|| cluster.submit_request(client));

        assert_eq!(cluster.wait_for_primary_after(View(1)), C);

        assert_eq!(cluster.get_role(A), (Role::Primary, View(1)));
        assert_eq!(cluster.count_event(TraceEvent::OfferedStepDown), 1);
        let call = call.unwrap_or_else(|| cluster.submit_request(client));
        assert_eq!(cluster.wait_for_reply(call).state.version, 2);
    }
}

/// The constrained election of the Omni-Paxos paper.
#[test]
fn p03_only_replica_that_reaches_a_quorum_becomes_primary_despite_a_stale_log() {
    let (mut cluster, client) = start_cluster();
    let stale_op = cluster.get_commit();
    let entries = cluster.drop_entries_to(&[F]);
    run_load(&mut cluster, client, Duration::from_secs(1));
    cluster.connect_star(F, &[A, B, C, D, E]);
    cluster.wait_until(|cluster| cluster.get_status(F).view > View(1));
    assert_eq!(cluster.get_status(F).head.op, stale_op);
    cluster.remove_rule(entries);

    assert_eq!(cluster.wait_for_primary_after(View(1)), F);

    run_load(&mut cluster, client, Duration::from_secs(3));
    assert_eq!(cluster.count_started_views(), 2);
}

#[test]
fn p04_primary_keeps_committing_through_an_even_partition_and_its_end() {
    let (mut cluster, client) = start_cluster();
    let stale_op = cluster.get_commit();
    cluster.partition_replicas(&[&[A, B, C], &[D, E, F]]);

    let max_latency = run_load(&mut cluster, client, Duration::from_secs(2));
    let wait_reason = WaitReason::Votes { vote_count: 3, required_count: 4 };
    assert_eq!(cluster.get_status(D).wait_reason, Some(wait_reason));
    assert_eq!(cluster.get_status(D).head.op, stale_op);
    cluster.restore_links();
    let max_latency = max_latency.max(run_load(&mut cluster, client, Duration::from_secs(2)));

    assert!(max_latency <= compute_latency_bound(&cluster), "{max_latency:?}");
    cluster.wait_for_convergence();
    assert_no_view_change(&cluster);
}

#[test]
fn p05_idle_primaries_of_different_views_converge() {
    let (mut cluster, client) =
        start_with_options(ClusterOptions { zones: vec![0, 1, 2], ..Default::default() });
    cluster.isolate_replicas(&[A]);
    let primary = cluster.wait_for_primary_after(View(1));
    cluster.wait_until(|cluster| cluster.has_converged(&[B, C]));
    cluster.crash_replica(if primary == B { C } else { B });
    cluster.run_for_timeouts(10);
    assert_eq!([A, primary].map(|replica| cluster.get_role(replica).0), [Role::Primary; 2]);
    let client_messages = cluster.copy_packets(move |packet| packet.source == client);

    cluster.restore_links();
    cluster.wait_for_convergence();

    assert!(cluster.get_matched_packets(client_messages).is_empty());
    assert_eq!(cluster.get_status(A).view, cluster.get_status(primary).view);
    assert_eq!(cluster.commit_request(client).state.version, 2);
}

#[test]
fn p06_primary_whose_disk_hangs_is_replaced() {
    let (mut cluster, client) = start_cluster();
    let synced_op = cluster.get_commit();
    cluster.stall_stage(A, Stage::Write);

    run_load(&mut cluster, client, Duration::from_secs(2));

    assert_eq!(cluster.get_status(A).synced_op, synced_op);
    assert!(cluster.get_status(C).linked_replicas.contains(&A));
    assert_eq!(cluster.count_event(TraceEvent::OfferedStepDown), 1);
    assert_eq!((cluster.find_primary(), cluster.count_started_views()), (Some(C), 2));
}

/// Crashes A, and asserts that `expected_primary` succeeds it in one attempt and two timeouts.
#[track_caller]
fn check_direct_failover(cluster: &mut Cluster, expected_primary: ReplicaId) {
    let (start, proposal_count) =
        (cluster.get_time(), cluster.count_event(TraceEvent::ProposedView));
    cluster.crash_replica(A);
    cluster.wait_until(|cluster| cluster.count_event(TraceEvent::ProposedView) > proposal_count);
    assert_eq!(cluster.wait_for_primary_after(View(1)), expected_primary);
    assert_eq!(cluster.count_event(TraceEvent::ProposedView), proposal_count + 1);
    let duration = cluster.get_time() - start;
    assert!(duration < 2 * cluster.get_suspicion_timeout(), "the failover took {duration:?}");
}

#[test]
fn p07_dead_replicas_are_skipped_without_a_timeout_each() {
    let (mut cluster, _) =
        start_with_options(ClusterOptions { zones: vec![0; 9], ..Default::default() });
    [B, C, D].into_iter().for_each(|replica| cluster.crash_replica(replica));

    check_direct_failover(&mut cluster, E);

    assert_eq!(cluster.get_status(E).view, View(5));
}

/// Lag is measured in time, so the number of missing ops does not matter.
#[test]
fn p07_lagging_replicas_are_skipped_without_a_timeout_each() {
    let (mut cluster, client) = start_cluster();
    let stale_op = cluster.get_commit();
    cluster.drop_entries_to(&[C, E]);
    run_load(&mut cluster, client, Duration::from_secs(1));

    check_direct_failover(&mut cluster, B);

    assert_eq!([C, E].map(|replica| cluster.get_status(replica).head.op), [stale_op; 2]);
}

/// Drops the packets that match `predicate` during the first three quarters of each `period`, until
/// `condition` holds. Asserts that the loss delayed it, and by at most 60 s.
#[track_caller]
fn run_with_periodic_loss(
    cluster: &mut Cluster,
    period: Duration,
    predicate: impl Fn(&Packet) -> bool + Copy + 'static,
    condition: impl Fn(&Cluster) -> bool,
) {
    let (deadline, mut lost_count) = (cluster.get_time() + Duration::from_secs(60), 0);
    while !condition(cluster) {
        assert!(cluster.get_time() < deadline, "no progress with period {period:?}\n{cluster}");
        let rule = cluster.drop_packets(predicate);
        cluster.run_for(period * 3 / 4);
        // The first period lasts until the exchange has begun.
        if lost_count == 0 {
            cluster.wait_until(|cluster| {
                !cluster.get_matched_packets(rule).is_empty() || condition(cluster)
            });
        }
        cluster.remove_rule(rule);
        lost_count += cluster.get_matched_packets(rule).len();
        cluster.run_until(period / 4, &condition);
    }
    assert!(lost_count > 0, "nothing was lost with period {period:?}");
}

#[test]
fn p11_client_retries_do_not_resonate_with_periodic_loss() {
    let (mut cluster, client) = start_cluster();
    let period = cluster.get_options().client.retry_timeout;
    for _ in 0..10 {
        let call = cluster.submit_request(client);
        let requests = match_packets!(Payload::Request(..));
        run_with_periodic_loss(&mut cluster, period, requests, |c| c.get_result(call).is_some());
    }
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), 11);
}

/// Returns the periods of the loss, each with two delays before it begins. Timers expire at ticks,
/// so without jitter each timer would be in phase with one of these.
fn iter_loss_schedules() -> impl Iterator<Item = (Duration, Duration)> {
    let tick = Duration::from_millis(ProtocolConfig::default().heartbeat_interval_ms);
    (1..=26).flat_map(move |count| [(tick * count, Duration::ZERO), (tick * count, tick / 2)])
}

#[test]
fn p11_repair_does_not_resonate_with_periodic_loss() {
    for (period, delay) in iter_loss_schedules() {
        let (mut cluster, client) = start_cluster();
        cluster.run_for(delay);
        cluster.commit_on(&[A, B, C], client);
        let is_range =
            |packet: &Packet| packet.message.payload.get_traffic_class() == TrafficClass::Bulk;
        // The next entry reveals the gap to D, E and F.
        cluster.submit_request(client);

        run_with_periodic_loss(&mut cluster, period, is_range, |c| c.has_converged(&ALL));
    }
}

#[test]
fn p11_control_messages_do_not_resonate_with_periodic_loss() {
    let is_control =
        |packet: &Packet| packet.message.payload.get_traffic_class() == TrafficClass::Control;
    for (period, delay) in iter_loss_schedules() {
        let (mut cluster, client) = start_cluster();
        cluster.run_for(delay);
        let read = cluster.start_read(client, B);
        run_with_periodic_loss(&mut cluster, period, is_control, |c| c.get_result(read).is_some());

        cluster.restart_replica(F);
        run_with_periodic_loss(&mut cluster, period, is_control, |c| c.has_converged(&[F]));

        cluster.restart_replica(A);
        run_with_periodic_loss(&mut cluster, period, is_control, |c| c.has_converged(&ALL));
    }
}

/// The primary keeps no entries for a backup: it sends each at most once, and none to a dead one.
#[test]
fn p12_dead_or_slow_backup_does_not_delay_or_burden_the_primary() {
    for is_dead in [true, false] {
        let protocol = ProtocolConfig { max_pipeline_ops: 16, ..Default::default() };
        let (mut cluster, client) = start_with_protocol(protocol);
        let stale_op = cluster.get_commit();
        let prepares = cluster.copy_packets(match_packets!(Payload::Prepare(..), |p| p.source
            == A
            && p.destination == B));
        if is_dead {
            cluster.crash_replica(B);
        } else {
            cluster.slow_stage(B, Stage::Write, 10_000);
        }

        let max_latency = run_load(&mut cluster, client, Duration::from_secs(1));

        assert!(max_latency <= compute_latency_bound(&cluster), "{max_latency:?}");
        assert!(cluster.find_status(B).is_none_or(|status| status.synced_op == stale_op));
        let op_count = cluster.get_commit().count_since(stale_op) as usize;
        let max_sent_count = if is_dead { op_count / 10 } else { op_count };
        let sent = cluster.get_matched_packets(prepares).iter().filter_map(find_entries);
        assert!(sent.map(|entries| entries.len()).sum::<usize>() <= max_sent_count);
        assert_no_view_change(&cluster);
    }
}

/// The ledger's id window follows the timestamps of entries, so it does not move either.
#[test]
fn p13_jump_of_the_primarys_wall_clock_moves_no_timestamp_and_expires_no_session() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    let (mut cluster, client) = start_cluster();
    let session = cluster.get_client(client).get_session();
    let max_offset_ns = (cluster.get_options().protocol.max_clock_offset_ms + 10) * 1_000_000;

    for offset_ms in [YEAR_MS, -YEAR_MS, YEAR_MS] {
        let correction_count = cluster.count_event(TraceEvent::CorrectedClock);
        cluster.set_wall_clock_offset(A, offset_ms);
        for _ in 0..10 {
            cluster.run_for_timeouts(5);
            let op = cluster.commit_request(client).op;
            let (entry, now) =
                (cluster.get_committed_entry(op), get_true_wall_time(cluster.get_time()));
            assert!(entry.timestamp >= cluster.get_committed_entry(op - 1).timestamp);
            assert!(entry.timestamp.0.abs_diff(now.0) <= max_offset_ns, "{entry:?} at {now}");
        }
        assert!(cluster.count_event(TraceEvent::CorrectedClock) > correction_count);
    }

    assert_eq!(cluster.get_client(client).get_session(), session);
    assert_eq!(cluster.count_committed_entries(EntryKind::Expire), 0);
    assert_no_view_change(&cluster);
}

#[test]
fn p14_view_starts_with_the_pipeline_at_its_limit() {
    for protocol in [
        ProtocolConfig { max_pipeline_ops: 8, ..Default::default() },
        // A small request is an entry of 120 bytes.
        ProtocolConfig { max_pipeline_bytes: 8 * 120, ..Default::default() },
    ] {
        let (mut cluster, client) = start_with_protocol(protocol);
        let (mut calls, last_entry) = cluster.prepare_on(&[A, C], client, 8);
        cluster.partition_replicas(&[&[A, C]]);
        calls.extend((0..8).map(|_| cluster.submit_request(client)));
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.get_status(A).head, last_entry);

        cluster.crash_replica(A);
        cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| p.message.view == View(1)));
        cluster.elect_primary(C, &[D, E, F]);

        let status = cluster.get_status(C);
        assert_eq!((status.commit, status.head.op), (last_entry.op - 8, last_entry.op + 1));
        assert!(
            calls.into_iter().map(|call| cluster.wait_for_reply(call).state.version).eq(2..=17)
        );
    }
}

#[test]
fn p14_view_starts_with_every_log_full() {
    let mut options = ClusterOptions::default();
    options.storage.max_log_size = 4 * options.storage.segment_size;
    let (mut cluster, client) = start_with_options(options);
    // A checkpoint would free the logs.
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    let timeout = Duration::from_secs(1);
    let request = CallOptions { request_size: 20_000, timeout, ..Default::default() };
    let answers = std::iter::from_fn(|| {
        let call = cluster.submit_request_with(client, request);
        cluster.wait_for_result(call).ok()
    });
    let last_answer = answers.take(1_000).last().expect("the log had space at first");
    assert_eq!(ALL.map(|id| cluster.get_status(id).wait_reason), [Some(WaitReason::LogSpace); 6]);

    cluster.crash_replica(A);
    let primary = cluster.wait_for_primary_after(View(1));

    let view_start = cluster.get_status(primary).head;
    cluster.assert_state(client, last_answer);
    assert!(cluster.is_committed(view_start));
    assert_eq!(cluster.get_status(primary).wait_reason, Some(WaitReason::LogSpace));
    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    assert!(cluster.commit_request(client).op > view_start.op);
}

/// A and B are too few to answer a recovery, and nobody suspects A.
#[test]
fn p15_five_replicas_resume_after_three_restart_within_the_timeout() {
    let (mut cluster, client) = start_cluster();
    cluster.crash_replica(F);
    cluster.run_for_timeouts(2);
    let count_events = |cluster: &Cluster| {
        [TraceEvent::OfferedStepDown, TraceEvent::StartedViewWithUnverifiedVoter]
            .map(|event| cluster.count_event(event))
    };
    let old_counts = count_events(&cluster);

    [C, D, E].into_iter().for_each(|replica| cluster.restart_replica(replica));

    assert_eq!(cluster.commit_request(client).state.version, 2);
    cluster.wait_for_convergence();
    assert_eq!(count_events(&cluster), old_counts.map(|count| count + 1));
}

#[test]
fn p16_replicas_follow_a_higher_view_after_its_complaints_have_expired() {
    let (mut cluster, client) = start_cluster();
    let vote = cluster.drop_packets(match_packets!(Payload::DoViewChange(..), |p| p.source == D));
    cluster.connect_star(C, &[D, E, F]);
    cluster.wait_for_packet(vote);
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.partition_replicas(&[&[A, B]]);
    cluster.run_for_timeouts(20);
    cluster.remove_rule(vote);
    assert_eq!([A, B, C, D].map(|id| cluster.get_status(id).view), [1, 1, 2, 2].map(View));

    cluster.restore_links();

    assert_eq!(cluster.commit_request(client).state.version, 2);
    cluster.wait_for_convergence();
    assert!(cluster.get_status(A).view >= View(2));
}

#[test]
fn p17_commits_resume_after_a_pause_on_the_primarys_side_of_an_even_partition() {
    let (mut cluster, client) = start_cluster();
    cluster.partition_replicas(&[&[A, B, C], &[D, E, F]]);
    run_load(&mut cluster, client, Duration::from_millis(200));
    cluster.pause_replica(B);
    let call = cluster.submit_request(client);
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.count_event(TraceEvent::OfferedStepDown), 1);
    assert_eq!(cluster.get_result(call), None);

    cluster.resume_replica(B);

    let timeout = cluster.get_suspicion_timeout() / 2;
    assert!(cluster.run_until(timeout, |cluster| cluster.get_result(call).is_some()), "{cluster}");
    run_load(&mut cluster, client, Duration::from_millis(200));
    cluster.recover_cluster();
    assert_no_view_change(&cluster);
}

#[test]
fn p18_restarted_backup_recovers_through_peers() {
    for recovery_state in [RecoveryState::Unverified, RecoveryState::Empty] {
        let (mut cluster, client) = start_cluster();
        cluster.partition_replicas(&[&[A, B, C, D, E], &[B, C, D, E, F]]);
        match recovery_state {
            RecoveryState::Empty => cluster.erase_disk(F),
            _ => cluster.crash_replica(F),
        }
        let answers = cluster.commit_requests(client, 200);
        let relayed = cluster.copy_packets(match_packets!(Payload::RecoveryResponse(_), |p| {
            p.message.sender == A && p.destination == F
        }));

        cluster.restart_replica(F);
        assert_eq!(cluster.get_status(F).standing, recovery_state);
        cluster.wait_for_convergence();

        assert!(cluster.wait_for_packet(relayed).source != A);
        cluster.assert_state(client, answers[199]);
        assert_no_view_change(&cluster);
    }
}

/// Backups with full logs take no entries either.
#[test]
fn read_does_not_wait_for_a_request_that_too_few_replicas_hold() {
    let (mut cluster, client) = start_cluster();
    let entries = cluster.drop_entries_to(&[C, D, E, F]);
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(B).synced_op > cluster.get_commit());

    for replica in ALL {
        let read = cluster.start_read(client, replica);
        assert_eq!(cluster.wait_for_reply(read).state.version, 1);
    }

    cluster.remove_rule(entries);
    assert_eq!(cluster.wait_for_reply(call).state.version, 2);
}

/// F follows through its peers, and each transfer completes in one step while the next is needed.
#[test]
fn repair_backoff_ends_with_a_completed_transfer() {
    let (mut cluster, client) = start_cluster();
    cluster.set_link(A, F, LinkState::Cut);
    let outage = cluster.drop_entries_to(&[F]);
    cluster.commit_request(client);
    cluster.run_for_timeouts(40);
    cluster.remove_rule(outage);
    let delayed =
        cluster.hold_packets(match_packets!(Payload::Prepare(..), |p| p.destination == F));
    cluster.wait_for_packet(delayed);
    cluster.commit_request(client);
    cluster.run_for(Duration::from_millis(10));

    cluster.remove_rule(delayed);
    let lost = cluster.drop_entries_to(&[F]);
    cluster.wait_for_packet(lost);
    cluster.remove_rule(lost);

    let timeout = cluster.get_suspicion_timeout() * 2;
    assert!(cluster.run_until(timeout, |cluster| cluster.has_converged(&[F])), "{cluster}");
}

#[test]
#[should_panic(expected = "the read waits for the checkpoint of C")]
fn new_view_answers_reads_although_it_needs_a_lagging_backup_with_a_full_log() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    options.storage.max_log_size = 4 * options.storage.segment_size;
    let (mut cluster, client) = start_with_options(options);
    cluster.stall_stage(C, Stage::Checkpoint);
    let request = CallOptions { request_size: 20_000, ..Default::default() };
    while cluster.get_commit() < cluster.get_status(C).head.op + 4 {
        let call = cluster.submit_request_with(client, request);
        cluster.wait_for_reply(call);
    }
    assert_eq!(cluster.get_status(C).wait_reason, Some(WaitReason::LogSpace));

    cluster.crash_replica(A);
    let read = cluster.start_read(client, B);
    let is_answered = cluster.run_until(Duration::from_secs(10), |cluster| {
        matches!(cluster.get_result(read), Some(Ok(_)))
    });
    cluster.resume_stage(C, Stage::Checkpoint);
    cluster.commit_request(client);

    assert!(is_answered, "the read waits for the checkpoint of C");
}
