//! Idle groups that sleep between their rounds of heartbeats.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, WaitReason};
use vsrlog_format::message::Payload;
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, Stage};

use crate::script::*;

const SECOND: Duration = Duration::from_secs(1);

/// Starts a group with the timers of a deployment, and leaves it idle until it sleeps.
fn start_sleeping_group(seed: u64, zones: &[u8]) -> (Cluster, ClientId) {
    let protocol = ProtocolConfig {
        heartbeat_interval_ms: 333,
        suspicion_timeout_ms: 3_000,
        lag_timeout_ms: 3_000,
        session_timeout_ms: 86_400_000,
        sleeps_when_idle: true,
        ..ClusterOptions::default().protocol
    };
    let mut options =
        ClusterOptions { seed, zones: zones.to_vec(), protocol, ..Default::default() };
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_request(client);
    cluster.run_for(SECOND * 150 + Duration::from_millis(seed * 701));
    (cluster, client)
}

fn is_ready(cluster: &Cluster) -> bool {
    cluster.iter_replicas().filter_map(|id| cluster.find_status(id)).all(|status| status.is_ready())
}

/// Asserts that the running replicas stay ready for 300 s, and returns their heartbeats to `A` meanwhile.
fn count_heartbeats(cluster: &mut Cluster) -> usize {
    let rule = cluster.copy_packets(|packet| {
        matches!(packet.message.payload, Payload::Heartbeat(_)) && is_sent_to(packet, &[A])
    });
    assert!(!cluster.run_until(SECOND * 300, |cluster| !is_ready(cluster)));
    cluster.remove_rule(rule);
    cluster.get_matched_packets(rule).len()
}

fn measure_commit(cluster: &mut Cluster, client: ClientId) -> Duration {
    let start_time = cluster.get_time();
    cluster.commit_request(client);
    cluster.get_time() - start_time
}

#[test]
fn idle_group_stays_ready_with_a_fifth_of_the_heartbeats_also_without_a_member() {
    for (seed, zones) in (0..12).zip([&[0, 1, 2][..], &[0, 0, 1, 1, 2, 2]].into_iter().cycle()) {
        let (mut cluster, _) = start_sleeping_group(seed, zones);
        let count = count_heartbeats(&mut cluster) / (zones.len() - 1);
        assert!((20..=60).contains(&count), "seed {seed} has {count} heartbeats in 300 s");

        let backup = [B, C].into_iter().find(|&id| cluster.find_primary() != Some(id)).unwrap();
        cluster.crash_replica(backup);
        cluster.run_for(SECOND * 200);
        let count = count_heartbeats(&mut cluster) / (zones.len() - 2);
        assert!((20..=60).contains(&count), "seed {seed} has {count} heartbeats without {backup}");
        assert_eq!(cluster.count_started_views(), 1);
    }
}

#[test]
fn request_to_a_sleeping_group_commits_at_once_with_the_current_time() {
    for seed in 0..40 {
        let (mut cluster, client) = start_sleeping_group(seed, &[0, 1, 2]);
        let (old_op, old_time) = (cluster.commit_request(client).op, cluster.get_time());
        cluster.run_for(SECOND * 150 + Duration::from_millis(seed * 311));

        let duration = measure_commit(&mut cluster, client);

        assert!(duration < Duration::from_millis(30), "seed {seed} took {duration:?}");
        let (age, expected) = (cluster.get_entry_age(old_op), cluster.get_time() - old_time);
        assert!(
            age.abs_diff(expected) < SECOND / 10,
            "seed {seed}: {age:?}, expected {expected:?}"
        );
        assert_eq!(cluster.count_started_views(), 1);
    }
}

#[test]
fn crashed_primary_of_a_sleeping_group_is_replaced_at_once_after_a_notice_and_later_without() {
    for seed in 0..40 {
        let (mut cluster, client) = start_sleeping_group(seed, &[0, 1, 2]);
        let (primary, start_time) = (cluster.find_primary().unwrap(), cluster.get_time());
        let (view, has_notice) = (cluster.get_status(primary).view, seed % 2 == 0);
        if has_notice {
            let backups = Vec::from_iter(cluster.iter_replicas().filter(|&id| id != primary));
            cluster.report_crash(primary, &backups);
        }
        cluster.crash_replica(primary);

        cluster.wait_until(|cluster| cluster.get_committed_log().last().unwrap().view > view);

        let limit = if has_notice { Duration::from_millis(30) } else { SECOND * 17 };
        let duration = cluster.get_time() - start_time;
        assert!(duration < limit, "seed {seed} took {duration:?}");
        cluster.commit_request(client);
    }
}

#[test]
fn hung_disk_or_executor_of_a_sleeping_group_is_reported_within_two_minutes() {
    for (seed, stage) in (0..8).zip([Stage::Write, Stage::Apply].into_iter().cycle()) {
        let (mut cluster, _) = start_sleeping_group(seed, &[0, 1, 2]);
        cluster.stall_stage(C, stage);
        assert!(cluster.run_until(SECOND * 120, |cluster| {
            let reason = cluster.get_status(C).wait_reason;
            matches!(reason, Some(WaitReason::DiskStalled | WaitReason::ApplyStalled { .. }))
        }));
    }
}

#[test]
fn loss_and_a_restart_cause_no_view_change_in_a_sleeping_group() {
    for seed in 0..10 {
        let (mut cluster, client) = start_sleeping_group(seed, &[0, 1, 2]);
        cluster.get_network_options_mut().loss_probability = 0.05;
        cluster.run_for(SECOND * 600);
        cluster.get_network_options_mut().loss_probability = 0.0;
        cluster.run_for(SECOND * 150);
        let backup = [B, C].into_iter().find(|&id| cluster.find_primary() != Some(id)).unwrap();
        cluster.crash_replica(backup);
        cluster.restart_replica(backup);
        assert!(cluster.run_until(SECOND * 5, is_ready), "seed {seed}");
        cluster.commit_request(client);
        assert_eq!(cluster.count_started_views(), 1, "seed {seed}");
    }
}
