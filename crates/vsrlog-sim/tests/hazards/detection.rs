//! The failure detector: what it costs, how soon it acts, and what does not mislead it.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::Payload;
use vsrlog_format::types::View;
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, E, F};

use crate::script::*;

/// Starts six replicas in zones that are 2 ms apart.
fn start_with_seed(seed: u64) -> (Cluster, ClientId) {
    let mut options = ClusterOptions { seed, ..Default::default() };
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    start_with_options(options)
}

/// Crashes the primary, and returns the time until the next view has committed.
fn measure_failover(cluster: &mut Cluster) -> Duration {
    let (start, primary) = (cluster.get_time(), cluster.find_primary().unwrap());
    let view = cluster.get_status(primary).view;
    cluster.crash_replica(primary);
    cluster.wait_until(|cluster| cluster.get_committed_log().last().unwrap().view > view);
    cluster.get_time() - start
}

/// Returns the heartbeats that arrive on one link in a second, on average.
fn measure_heartbeat_rate(cluster: &mut Cluster) -> usize {
    let heartbeats = cluster.copy_packets(match_packets!(Payload::Heartbeat(_)));
    cluster.run_for(Duration::from_secs(1));
    cluster.remove_rule(heartbeats);
    cluster.get_matched_packets(heartbeats).len() / 30
}

#[test]
fn idle_heartbeats_are_rare_unless_some_are_lost() {
    let (mut cluster, _) = start_with_seed(1);
    cluster.run_for(Duration::from_secs(2));
    assert!(measure_heartbeat_rate(&mut cluster) <= 55);

    cluster.get_network_options_mut().loss_probability = 0.3;
    assert!(measure_heartbeat_rate(&mut cluster) >= 120);

    cluster.get_network_options_mut().loss_probability = 0.0;
    cluster.crash_replica(F);
    cluster.run_for(Duration::from_secs(2));
    assert!(measure_heartbeat_rate(&mut cluster) <= 55);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn failover_takes_one_timeout_and_a_few_round_trips_also_for_a_zone() {
    for seed in 0..20 {
        let (mut cluster, client) = start_with_seed(seed);
        match seed % 2 {
            0 => cluster.run_for(Duration::from_millis(2_000 + seed)),
            _ => _ = run_load(&mut cluster, client, Duration::from_millis(100)),
        }
        if seed >= 10 {
            cluster.crash_replica(B);
        }

        let duration = measure_failover(&mut cluster);

        assert!(duration < Duration::from_millis(75), "seed {seed} took {duration:?}");
    }
}

/// Starts a cluster whose backups have observed an active primary on a calm network.
fn start_with_calm_load(seed: u64) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_seed(seed);
    run_load(&mut cluster, client, Duration::from_millis(12_000 + seed));
    (cluster, client)
}

#[test]
fn active_primary_is_replaced_after_a_few_heartbeat_intervals_on_a_calm_network() {
    for seed in 0..3 {
        let duration = measure_failover(&mut start_with_calm_load(seed).0);

        assert!(duration < Duration::from_millis(30), "seed {seed} took {duration:?}");
    }
}

#[test]
fn end_of_the_load_and_onset_of_loss_depose_no_primary() {
    for seed in 0..3 {
        let (mut cluster, client) = start_with_calm_load(seed);
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1, "seed {seed}");

        run_load(&mut cluster, client, Duration::from_secs(1));
        cluster.get_network_options_mut().loss_probability = 0.3;
        run_load(&mut cluster, client, Duration::from_secs(5));
        assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1, "seed {seed}");
    }
}

#[test]
fn pauses_of_50_ms_at_every_primary_cost_at_most_one_view_change_per_minute() {
    let (mut cluster, client) = start_with_calm_load(1);

    for _ in 0..5 {
        let primary = cluster.find_primary().unwrap();
        cluster.pause_replica(primary);
        cluster.run_for(Duration::from_millis(50));
        cluster.resume_replica(primary);
        run_load(&mut cluster, client, Duration::from_secs(8));
    }

    assert_eq!(cluster.count_started_views(), 2);
}

#[test]
fn pause_of_all_replicas_deposes_no_active_primary() {
    let (mut cluster, client) = start_with_calm_load(1);

    [A, B, C, D, E, F].into_iter().for_each(|replica| cluster.pause_replica(replica));
    cluster.run_for(Duration::from_millis(500));
    [B, C, D, E, F].into_iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.run_for(Duration::from_millis(10));
    cluster.resume_replica(A);
    run_load(&mut cluster, client, Duration::from_millis(200));

    assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1);
}

#[test]
fn crash_notice_replaces_an_idle_or_active_primary_without_a_timeout() {
    for seed in 0..10 {
        let (mut cluster, client) = start_with_seed(seed);
        run_load(&mut cluster, client, Duration::from_millis(100));
        cluster.run_for(Duration::from_secs(seed % 2 * 3));

        cluster.report_crash(A, &[B, C, D, E, F]);
        let duration = measure_failover(&mut cluster);

        assert!(duration < Duration::from_millis(12), "seed {seed} took {duration:?}");
    }
}

#[test]
fn false_crash_notice_excludes_no_replica_for_long() {
    let (mut cluster, client) = start_with_seed(1);

    cluster.report_crash(A, &[B, C, D]);
    cluster.report_crash(F, &[A, B, C, D, E]);
    run_load(&mut cluster, client, Duration::from_millis(200));

    assert_eq!(cluster.count_started_views(), 1);
    assert_eq!(cluster.get_status(B).linked_replicas, [A, C, D, E, F]);
}

/// Each pause is longer than the last, and the later ones exceed the configured timeout.
#[test]
fn timeout_grows_with_the_pauses_of_a_starved_primary_and_decays_afterwards() {
    let (mut cluster, client) = start_with_seed(1);

    for pause_ms in [50, 60, 80, 110, 160] {
        run_load(&mut cluster, client, Duration::from_millis(50));
        cluster.pause_replica(A);
        cluster.run_for(Duration::from_millis(pause_ms));
        cluster.resume_replica(A);
    }
    assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1);

    cluster.run_for(Duration::from_secs(30));
    assert!(measure_failover(&mut cluster) < Duration::from_millis(80));
}

#[test]
fn primary_that_commits_does_not_resign_for_late_heartbeats() {
    let (mut cluster, client) = start_with_seed(1);
    cluster.drop_packets(match_packets!(Payload::Heartbeat(_), |p| p.destination == A));
    let start = cluster.get_time();

    while cluster.get_time() - start < cluster.get_suspicion_timeout() * 3 / 2 {
        cluster.submit_request(client);
        cluster.run_for(Duration::from_millis(1));
    }

    assert!(cluster.get_status(A).linked_replicas.is_empty());
    assert_eq!(cluster.count_event(TraceEvent::OfferedStepDown), 0);
}

/// Whole messages are lost here, which is harsher than the loss of packets below QUIC.
#[test]
fn loss_of_30_percent_stops_no_progress_and_costs_one_view_change_per_crash() {
    for seed in 0..20 {
        let (mut cluster, client) = start_with_seed(seed);
        cluster.run_for(Duration::from_secs(2));
        cluster.get_network_options_mut().loss_probability = 0.3;
        cluster.commit_requests(client, 10);
        assert_eq!(cluster.count_event(TraceEvent::ProposedView), 1, "seed {seed}");

        let duration = measure_failover(&mut cluster);
        cluster.restart_replica(A);
        cluster.commit_requests(client, 10);
        cluster.wait_for_convergence();

        assert!(duration < Duration::from_millis(400), "seed {seed} took {duration:?}");
        assert!(cluster.count_started_views() <= 3, "seed {seed}\n{cluster}");
    }
}

#[test]
fn view_number_stays_while_no_group_is_a_quorum() {
    let (mut cluster, client) = start_with_seed(1);
    cluster.crash_replica(A);

    for index in 0..30 {
        let mut replicas = [B, C, D, E, F];
        replicas.rotate_left(index % 5);
        // The pause lets the links of the previous groups expire.
        cluster.partition_replicas(&[]);
        cluster.run_for_timeouts(20);
        cluster.partition_replicas(&[&replicas[..3], &replicas[3..]]);
        cluster.run_for_timeouts(5);
    }
    assert_eq!([B, C, D, E, F].map(|replica| cluster.get_status(replica).view), [View(1); 5]);

    cluster.restore_links();
    cluster.commit_request(client);
    assert_eq!(cluster.count_started_views(), 2);
}

/// The copies include the first heartbeat of a boot, which hears nobody, and later ones with an echo.
#[test]
fn late_heartbeat_of_an_earlier_boot_does_not_make_the_primary_resign() {
    let (mut cluster, _) =
        start_with_options(ClusterOptions { zones: vec![0, 1, 2], ..Default::default() });
    let heartbeats = cluster.copy_packets(match_packets!(Payload::Heartbeat(_), |p| p.source == B));
    cluster.restart_replica(B);
    cluster.run_for_timeouts(2);
    cluster.remove_rule(heartbeats);
    cluster.restart_replica(B);
    cluster.wait_for_convergence();
    cluster.crash_replica(C);
    cluster.run_for(Duration::from_secs(2));

    for packet in cluster.get_matched_packets(heartbeats).to_vec() {
        cluster.inject_packets([packet]);
        cluster.run_for(Duration::from_millis(1));
        assert!(cluster.get_status(A).linked_replicas.contains(&B));
        cluster.run_for_timeouts(1);
    }

    assert_eq!(cluster.count_event(TraceEvent::OfferedStepDown), 0);
}

#[test]
fn restart_of_the_primary_is_detected_before_the_timeout() {
    for seed in 0..20 {
        let (mut cluster, _) = start_with_seed(seed);
        cluster.run_for(Duration::from_millis(2_000 + seed));
        let start = cluster.get_time();

        cluster.restart_replica(A);
        cluster.wait_until(|cluster| cluster.count_started_views() == 2);

        let duration = cluster.get_time() - start;
        assert!(duration < cluster.get_suspicion_timeout(), "seed {seed} took {duration:?}");
    }
}
