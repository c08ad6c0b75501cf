//! States in which a quorum runs, and must commit despite slow disks, slow links or cut links.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::{Payload, ViewChangeReason};
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{A, B, Bottleneck, C, CallId, CallOptions, ClientId, Cluster, ClusterOptions};
use vsrlog_sim::{D, E, F, LinkState, Nondeterminism, Stage};
use vsrlog_storage::format_history_file_name;

use crate::history::{commit_checkpoints, create_options};
use crate::script::*;

const ONE_DAY_MS: u64 = 86_400_000;
/// An entry of [`submit_large_request`] takes about 10 s at this rate, beside the heartbeats.
const SLOW_LINK_BYTES_PER_S: u64 = 250_000;

/// Returns options without automatic demotion and scrubbing, which would end some stalls.
fn configure_zones(zones: &[u8], mut options: ClusterOptions) -> ClusterOptions {
    options.zones = zones.to_vec();
    (options.protocol.demotion_timeout_ms, options.protocol.scrub_interval_ms) = (0, ONE_DAY_MS);
    options
}

fn start_with_zones(zones: &[u8]) -> (Cluster, ClientId) {
    let mut options = configure_zones(zones, ClusterOptions::default());
    options.storage.segment_size = 4 << 20;
    start_with_options(options)
}

/// Makes a write of each of `replicas` take at most `duration_ms`, and at least half of that.
fn slow_writes(cluster: &mut Cluster, replicas: &[ReplicaId], duration_ms: u32) {
    let factor = duration_ms * 1_000 / cluster.get_options().delays.write.end().as_micros() as u32;
    replicas.iter().for_each(|&replica| cluster.slow_stage(replica, Stage::Write, factor));
}

fn cut_both_directions(cluster: &mut Cluster, first: &[ReplicaId], second: &[ReplicaId]) {
    cluster.cut_links(first, second);
    cluster.cut_links(second, first);
}

fn slow_links(cluster: &mut Cluster, replica: ReplicaId) {
    limit_links(cluster, replica, Some(SLOW_LINK_BYTES_PER_S));
}

fn limit_links(cluster: &mut Cluster, replica: ReplicaId, bytes_per_s: Option<u64>) {
    for peer in cluster.iter_replicas().filter(|&peer| peer != replica) {
        for (source, destination) in [(replica, peer), (peer, replica)] {
            let link = Bottleneck::Link(source.into(), destination.into());
            cluster.set_bandwidth(link, bytes_per_s);
        }
    }
}

fn submit_large_request(cluster: &mut Cluster, client: ClientId) -> CallId {
    let timeout = Duration::from_secs(60);
    let options = CallOptions { request_size: 1_000_000, timeout, ..Default::default() };
    cluster.submit_request_with(client, options)
}

#[test]
fn empty_voter_that_every_commit_needs_recovers_without_a_view_change() {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1]);
    assert_eq!(cluster.get_membership().get_replication_quorum(), 3);
    cluster.erase_disk(B);
    slow_writes(&mut cluster, &[B], 200);

    cluster.restart_replica(B);
    cluster.commit_request(client);

    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn view_change_finishes_on_disks_that_are_almost_stalled() {
    for zones in [&[0, 1, 2][..], &[0, 0, 1, 1, 2, 2]] {
        let (mut cluster, client) = start_with_zones(zones);
        slow_writes(&mut cluster, &ALL[..zones.len()], 1_900);

        cluster.crash_replica(A);
        cluster.commit_request(client);

        assert_eq!(cluster.get_status(C).view, View(2));
    }
}

#[test]
fn candidate_with_a_hung_disk_is_skipped_before_the_health_timeout() {
    let (mut cluster, client) = start_cluster();
    cluster.stall_stage(C, Stage::Write);
    let start = cluster.get_time();

    cluster.crash_replica(A);
    cluster.commit_request(client);

    assert!(cluster.get_status(E).view > View(2));
    assert!(cluster.get_time() - start < cluster.get_suspicion_timeout() * 8);
}

#[test]
fn membership_change_on_slow_disks_starts_no_view() {
    for slow_replicas in [&ALL[..], &ALL[1..]] {
        let (mut cluster, client) = start_cluster();
        slow_writes(&mut cluster, slow_replicas, 300);

        cluster.commit_membership(&[A, B, C, D, E], &[F]);
        cluster.commit_request(client);

        assert_eq!(cluster.get_status(A).view, View(1));
    }
}

#[test]
fn primary_with_a_hung_disk_hands_over_although_it_is_not_linked_to_the_votes() {
    for (zones, unlinked) in [(&[0, 1, 2][..], &[C][..]), (&[0, 0, 1, 1, 2, 2], &[E, F])] {
        let (mut cluster, client) = start_with_zones(zones);
        cut_both_directions(&mut cluster, &[A], unlinked);
        cluster.stall_stage(A, Stage::Write);

        run_load(&mut cluster, client, Duration::from_secs(4));

        assert_ne!(cluster.find_primary(), Some(A));
        assert_eq!(cluster.count_started_views(), 2);
    }
}

#[test]
fn view_change_verifies_restarted_voters_whose_recovery_needs_a_hung_disk() {
    for (zones, restarted) in
        [(&[0, 1, 2, 3, 4][..], &[D, E][..]), (&[0, 0, 1, 1, 2, 2], &[D, E, F])]
    {
        for hung_replica in [A, B] {
            let (mut cluster, client) = start_with_zones(zones);
            cluster.stall_stage(hung_replica, Stage::Write);

            restarted.iter().for_each(|&replica| cluster.restart_replica(replica));

            assert!(try_commit_request(&mut cluster, client), "{hung_replica} hangs\n{cluster}");
            cluster.run_for(Duration::from_secs(10));
            assert_eq!(cluster.count_started_views(), 2, "{cluster}");
        }
    }
}

#[test]
fn view_change_verifies_a_demoted_zone_whose_recovery_needs_a_hung_disk() {
    for hung_replica in [A, B] {
        let (mut cluster, client) = start_cluster();
        [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.wait_until(|cluster| {
            cluster.get_membership().get_tie_breakers().count_replicas() == 2
        });
        cluster.commit_request(client);
        cluster.crash_replica(D);
        cluster.stall_stage(hung_replica, Stage::Write);

        [E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));

        assert!(try_commit_request(&mut cluster, client), "{hung_replica} hangs\n{cluster}");
    }
}

#[test]
fn recovery_causes_no_view_change_that_needs_a_stalled_disk() {
    for (zones, stalled, restarted) in
        [(&[0, 1, 2][..], &[B][..], C), (&[0, 1, 2, 3, 4], &[B, C], D)]
    {
        let (mut cluster, client) = start_with_zones(zones);
        let view = cluster.get_status(A).view;
        slow_writes(&mut cluster, stalled, 5_000);
        cluster.submit_request(client);

        cluster.restart_replica(restarted);
        cluster.run_for(Duration::from_secs(30));

        assert_eq!(cluster.get_status(A).view, view, "{cluster}");
        assert!(try_commit_request(&mut cluster, client), "{cluster}");
    }
}

#[test]
#[should_panic(expected = "a view change has interrupted the recovery")]
fn recovery_causes_no_view_change_that_needs_a_second_slow_disk() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2, 3, 4]);
    let view = cluster.get_status(A).view;
    slow_writes(&mut cluster, &[B], 5_000);
    slow_writes(&mut cluster, &[E], 1_900);
    cluster.submit_request(client);

    [C, D].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(Duration::from_secs(30));

    assert_eq!(cluster.get_status(A).view, view, "a view change has interrupted the recovery");
}

#[test]
fn view_change_finishes_if_it_needs_one_disk_with_writes_of_seconds() {
    check_view_change_with_slow_disk(3_000);
}

#[test]
fn view_change_finishes_if_it_needs_one_disk_that_stalls_at_each_write() {
    check_view_change_with_slow_disk(10_000);
}

fn check_view_change_with_slow_disk(write_time_ms: u32) {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    slow_writes(&mut cluster, &[B], write_time_ms);

    cluster.restart_replica(A);

    let has_committed = (0..3).any(|_| try_commit_request(&mut cluster, client));
    assert!(has_committed, "no request has committed in 90 s");
}

#[test]
fn cluster_commits_with_two_disks_that_stall_at_each_write_and_restarted_voters() {
    for (zones, restarted) in
        [(&[0, 1, 2, 3, 4][..], &[A, D][..]), (&[0, 0, 1, 1, 2, 2], &[A, D, E])]
    {
        let (mut cluster, client) = start_with_zones(zones);
        slow_writes(&mut cluster, &[B, C], 10_000);

        restarted.iter().for_each(|&replica| cluster.restart_replica(replica));

        let has_committed = (0..3).any(|_| try_commit_request(&mut cluster, client));
        assert!(has_committed, "no request has committed in 90 s\n{cluster}");
    }
}

fn start_with_entry_point(entry_point: ReplicaId) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2]);
    for replica in ALL.into_iter().filter(|&replica| replica != entry_point) {
        cluster.set_link(client, replica, LinkState::Cut);
    }
    cluster.commit_request(client);
    (cluster, client)
}

/// Commits a large request through `entry_point`, with slow links between `slow_replica` and its peers.
/// Also returns its latency.
fn commit_with_slow_links(entry_point: ReplicaId, slow_replica: ReplicaId) -> (Cluster, Duration) {
    let (mut cluster, client) = start_with_entry_point(entry_point);
    slow_links(&mut cluster, slow_replica);
    let (start, call) = (cluster.get_time(), submit_large_request(&mut cluster, client));
    cluster.wait_for_reply(call);
    let latency = cluster.get_time() - start;
    (cluster, latency)
}

#[test]
fn primary_with_slow_links_hands_over() {
    for entry_point in [A, E] {
        let (cluster, latency) = commit_with_slow_links(entry_point, A);

        let max_latency = cluster.get_options().protocol.get_health_timeout() * 3;
        // A request that enters at A needs its slow links in any view.
        assert!(entry_point == A || latency < max_latency, "{latency:?}");
        assert_ne!(cluster.find_primary(), Some(A), "entry point {entry_point}");
        assert_eq!(cluster.count_started_views(), 2);
    }
}

#[test]
fn entry_point_with_slow_links_causes_no_view_change() {
    assert_eq!(commit_with_slow_links(E, E).0.count_started_views(), 1);
}

#[test]
fn slow_links_between_all_replicas_cause_at_most_one_handover() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    [A, B, C].into_iter().for_each(|replica| slow_links(&mut cluster, replica));

    for _ in 0..12 {
        let call = submit_large_request(&mut cluster, client);
        cluster.wait_for_reply(call);
    }

    assert!(cluster.count_started_views() <= 2, "{cluster}");
}

#[test]
fn view_with_another_reason_allows_no_second_handover_for_slow_links() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    [A, B, C].into_iter().for_each(|replica| slow_links(&mut cluster, replica));
    let commit_large_requests = |cluster: &mut Cluster| {
        for _ in 0..2 {
            let call = submit_large_request(cluster, client);
            cluster.wait_for_reply(call);
        }
    };
    commit_large_requests(&mut cluster);
    assert_eq!(cluster.count_started_views(), 2, "{cluster}");
    hand_over_to(&mut cluster, client, A);

    commit_large_requests(&mut cluster);

    assert_eq!(cluster.count_started_views(), 3, "{cluster}");
}

pub(crate) fn hand_over_to(cluster: &mut Cluster, client: ClientId, successor: ReplicaId) {
    let (primary, view_count) = (cluster.find_primary().unwrap(), cluster.count_started_views());
    let view = cluster.get_status(primary).view;
    let command = OperatorCommand::Handover { view, successor: Some(successor) };
    cluster.send_operator_command(client, primary, &command);
    cluster.wait_until(|cluster| cluster.count_started_views() == view_count + 1);
}

/// Slows the links of the primary for one large request, and asserts that one handover commits it.
#[track_caller]
fn assert_handover_for_slow_links(cluster: &mut Cluster, client: ClientId) {
    let (primary, view_count) = (cluster.find_primary().unwrap(), cluster.count_started_views());
    limit_links(cluster, primary, Some(50_000));
    let call = submit_large_request(cluster, client);
    cluster.wait_for_reply(call);
    assert_eq!(
        cluster.count_started_views(),
        view_count + 1,
        "replica {primary} did not hand over"
    );
    let status = cluster.get_status(cluster.find_primary().unwrap());
    assert_eq!(status.view_reason, ViewChangeReason::ReplicationStalled);
    limit_links(cluster, primary, None);
}

#[test]
fn successor_hands_over_if_its_links_become_slow_later() {
    for entry_point in [D, F] {
        let (mut cluster, client) = start_with_entry_point(entry_point);
        assert_handover_for_slow_links(&mut cluster, client);
        cluster.run_for(Duration::from_secs(4));

        assert_handover_for_slow_links(&mut cluster, client);
    }
}

#[test]
fn third_primary_hands_over_if_its_links_become_slow_soon() {
    let (mut cluster, client) = start_with_entry_point(F);
    for _ in 0..2 {
        assert_handover_for_slow_links(&mut cluster, client);
        cluster.run_for(Duration::from_secs(4));
    }
    let primary = cluster.find_primary().unwrap();
    limit_links(&mut cluster, primary, Some(50_000));

    submit_large_request(&mut cluster, client);
    cluster.run_for(cluster.get_options().protocol.get_health_timeout() * 6);

    assert_ne!(cluster.find_primary(), Some(primary), "the third primary has not handed over");
}

#[test]
fn primary_hands_over_if_its_links_become_slow_after_a_congestion_of_all_links() {
    for has_later_view in [false, true] {
        let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
        [A, B, C].into_iter().for_each(|replica| slow_links(&mut cluster, replica));
        for _ in 0..2 {
            let call = submit_large_request(&mut cluster, client);
            cluster.wait_for_reply(call);
        }
        assert_eq!(cluster.count_started_views(), 2, "{cluster}");
        [A, B, C].into_iter().for_each(|replica| limit_links(&mut cluster, replica, None));
        if has_later_view {
            cluster.wait_for_convergence();
            cluster.run_for_timeouts(16);
            hand_over_to(&mut cluster, client, A);
        }
        cluster.run_for(Duration::from_secs(20));

        assert_handover_for_slow_links(&mut cluster, client);
    }
}

#[test]
fn successor_hands_over_if_its_links_are_slow_from_the_start() {
    let (mut cluster, client) = start_with_entry_point(E);
    let slow_replicas = [A, B, C];
    slow_replicas.into_iter().for_each(|replica| limit_links(&mut cluster, replica, Some(50_000)));

    submit_large_request(&mut cluster, client);
    cluster.run_for(cluster.get_options().protocol.get_health_timeout() * 9);

    let primary = cluster.find_primary().unwrap();
    assert!(!slow_replicas.contains(&primary), "the primary has slow links");
}

#[test]
fn replica_that_learns_of_an_old_stall_hands_over_for_a_new_one() {
    for is_erased in [false, true] {
        let (mut cluster, client) = start_with_entry_point(F);
        assert_handover_for_slow_links(&mut cluster, client);
        cluster.run_for(Duration::from_secs(70));
        if is_erased {
            cluster.erase_disk(B)
        } else {
            cluster.crash_replica(B)
        }
        cluster.recover_cluster();
        cluster.run_for_timeouts(8);
        assert_eq!(cluster.get_status(B).view_reason, ViewChangeReason::ReplicationStalled);
        hand_over_to(&mut cluster, client, B);

        assert_handover_for_slow_links(&mut cluster, client);
    }
}

/// A successor may receive the first request in time, and then takes the next stall for a new one.
#[test]
fn handovers_end_if_all_links_are_slow_and_large_requests_are_rare() {
    for bytes_per_s in [200_000, 250_000, 300_000] {
        let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
        [A, B, C]
            .into_iter()
            .for_each(|replica| limit_links(&mut cluster, replica, Some(bytes_per_s)));
        let mut commit_large_requests = || {
            for _ in 0..4 {
                let call = submit_large_request(&mut cluster, client);
                cluster.wait_for_reply(call);
                cluster.run_for(Duration::from_secs(8));
            }
            cluster.count_started_views()
        };

        let view_count = commit_large_requests();

        assert_eq!(commit_large_requests(), view_count, "{bytes_per_s} bytes/s");
    }
}

/// A client probes the other replicas only if none of its connections recommends an entry point.
#[test]
fn primary_and_standby_without_a_quorum_recommend_no_entry_point() {
    let options = ClusterOptions { spare_zones: vec![0], ..Default::default() };
    let (mut cluster, _) = start_with_options(configure_zones(&[0, 1, 2], options));
    cluster.commit_membership(&[A, B, C], &[D]);
    cluster.wait_for_convergence();
    cluster.isolate_replicas(&[A, D]);
    cluster.run_for_timeouts(8);

    let notifications = cluster.copy_packets(match_packets!(Payload::ViewNotification(_)));
    cluster.add_client();
    cluster.wait_until(|cluster| cluster.list_senders(notifications) == [A, B, C, D]);

    for packet in cluster.get_matched_packets(notifications) {
        let (sender, payload) = (packet.message.sender, &packet.message.payload);
        let Payload::ViewNotification(notification) = payload else {
            panic!("the rule matched {payload:?}")
        };
        let has_entry_points = notification.entry_points.replicas.count_replicas() > 0;
        assert_eq!(has_entry_points, [B, C].contains(&sender), "replica {sender}");
    }
}

#[test]
fn only_source_of_a_transfer_repairs_the_manifest_that_it_cannot_serve() {
    let options = configure_zones(&[0, 1, 2], ClusterOptions::default().with_checkpoints());
    let (mut cluster, client) = start_with_options(options);
    cluster.erase_disk(C);
    commit_checkpoints(&mut cluster, client, &[A, B], 30);
    cluster.run_for_timeouts(16);
    assert!(cluster.corrupt_chunk(A, cluster.get_status(A).checkpoint.manifest));
    cut_both_directions(&mut cluster, &[B], &[C]);

    cluster.restart_replica(C);
    cluster.wait_for_convergence();

    assert_eq!(cluster.get_status(C).transfer_count, 1);
    assert_eq!(cluster.list_damaged_chunks(A), []);
}

#[test]
fn transfer_omits_a_lost_segment_after_an_attempt_at_an_unavailable_checkpoint() {
    let (mut cluster, client) =
        start_with_options(configure_zones(&[0, 1, 2], create_options(false)));
    commit_checkpoints(&mut cluster, client, &[A, B, C], 30);
    cluster.erase_disk(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    cluster.hide_checkpoint_digests();
    commit_checkpoints(&mut cluster, client, &[A, B], 3);
    cluster.run_for_timeouts(16);
    assert_ne!(cluster.list_segments(A), cluster.list_segments(B));
    let file_name = format_history_file_name(cluster.list_segments(A)[1].number);
    [A, B].into_iter().for_each(|replica| cluster.get_disk(replica).flip_bit(&file_name, 100));
    assert!(cluster.corrupt_chunk(B, cluster.get_status(B).checkpoint.manifest));

    cluster.restart_replica(C);
    cluster
        .wait_until(|cluster| cluster.get_status(C).checkpoint == cluster.get_status(A).checkpoint);

    assert!(cluster.count_event(TraceEvent::AbandonedStateTransfer) >= 2);
}

#[test]
fn primary_with_slow_links_hands_over_although_small_requests_commit() {
    for has_small_requests in [false, true] {
        let (mut cluster, client) = start_with_entry_point(E);
        let other_client = cluster.add_client();
        cluster.commit_request(other_client);
        limit_links(&mut cluster, A, Some(50_000));
        let timeout = cluster.get_options().protocol.get_health_timeout() * 8;
        let options = CallOptions { request_size: 1_000_000, timeout, ..Default::default() };

        let call = cluster.submit_request_with(client, options);
        while !cluster
            .run_until(Duration::from_secs(1), |cluster| cluster.get_result(call).is_some())
        {
            if has_small_requests {
                cluster.commit_request(other_client);
            }
        }

        assert!(
            cluster.wait_for_result(call).is_ok(),
            "the large request fails with has_small_requests = {has_small_requests}\n{cluster}"
        );
    }
}

/// A, B and C are a replication quorum, but a view change needs four disks.
#[test]
#[should_panic(expected = "commits stop with has_handover = true")]
fn cluster_commits_if_two_disks_hang_during_a_handover_with_one_replica_down() {
    for has_handover in [false, true] {
        let (mut cluster, client) = start_cluster();
        cluster.crash_replica(F);
        cluster.run_for_timeouts(4);
        if has_handover {
            let command = OperatorCommand::Handover { view: View(1), successor: Some(C) };
            cluster.send_operator_command(client, A, &command);
        }

        [D, E].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
        cluster.run_for_timeouts(1);

        let is_answered = try_commit_request(&mut cluster, client);
        assert!(is_answered, "commits stop with has_handover = {has_handover}");
    }
}
