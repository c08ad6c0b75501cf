//! Automatic demotion and promotion: what they must not cost, in every layout of zones.

use std::collections::BTreeSet;
use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::message::RecoveryState;
use vsrlog_format::quorum::{MAX_VOTER_COUNT, Membership};
use vsrlog_format::types::Epoch;
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, E, F, Stage};

use crate::script::*;

const SHORT_DEMOTION_TIMEOUT_MS: u64 = 300;

fn start_with_zones(zones: &[u8], demotion_timeout_ms: u64) -> (Cluster, ClientId) {
    let protocol = ProtocolConfig { demotion_timeout_ms, ..ProtocolConfig::default() };
    start_with_options(ClusterOptions { zones: zones.to_vec(), protocol, ..Default::default() })
}

fn start_with_defaults(zones: &[u8]) -> (Cluster, ClientId) {
    start_with_zones(zones, ProtocolConfig::default().demotion_timeout_ms)
}

/// Returns the zone of each replica, for each way to split `count` replicas into zones of at most
/// `max_size`.
fn list_layouts(count: usize, max_size: usize) -> Vec<Vec<u8>> {
    if count == 0 {
        return vec![Vec::new()];
    }
    let list_with_first_zone = |size: usize| {
        let prepend_zone = move |rest: Vec<u8>| {
            vec![0; size].into_iter().chain(rest.iter().map(|index| index + 1)).collect()
        };
        list_layouts(count - size, size).into_iter().map(prepend_zone)
    };
    (1..=max_size.min(count)).flat_map(list_with_first_zone).collect()
}

/// Asserts that a new request is answered, and is then on `copy_count` disks in `zone_count` zones.
#[track_caller]
fn assert_durable_commit(
    cluster: &mut Cluster,
    client: ClientId,
    copy_count: usize,
    zone_count: usize,
) {
    let op = cluster.commit_request(client).op;
    let source_replicas = cluster.list_replicas_with_entry(cluster.get_committed_entry(op));
    let zones: BTreeSet<u8> = source_replicas.iter().map(|&id| cluster.get_zone(id)).collect();
    assert!(
        source_replicas.len() >= copy_count && zones.len() >= zone_count,
        "{source_replicas:?}\n{cluster}"
    );
    assert_eq!(cluster.get_membership().get_replication_quorum(), copy_count, "{cluster}");
}

/// Only a replication quorum stays intact. Of the other replicas, from the first or the last zone on,
/// `crashed_count` crash, and the disks of the rest hang at the first `trigger`, or at once. Returns
/// whether a voter was demoted.
fn run_degradation(
    zones: &[u8],
    is_reversed: bool,
    crashed_count: usize,
    trigger: Option<TraceEvent>,
) -> bool {
    let (mut cluster, client) = start_with_zones(zones, SHORT_DEMOTION_TIMEOUT_MS);
    let (primary, view_count) = (cluster.find_primary().unwrap(), cluster.count_started_views());
    let copy_count = cluster.get_membership().get_replication_quorum();
    let zone_count = BTreeSet::from_iter(zones).len().min(2);
    let mut backups: Vec<_> = cluster.iter_replicas().filter(|&id| id != primary).collect();
    if is_reversed {
        backups.reverse();
    }
    let (crashed, hung) = backups[..zones.len() - copy_count].split_at(crashed_count);
    crashed.iter().for_each(|&replica| cluster.crash_replica(replica));
    let duration = Duration::from_millis(SHORT_DEMOTION_TIMEOUT_MS * 3 / 2);
    if let Some(event) = trigger {
        cluster.run_until(duration, |cluster| cluster.count_event(event) > 0);
    }
    hung.iter().for_each(|&replica| cluster.stall_stage(replica, Stage::Write));

    let end = cluster.get_time() + duration;
    while cluster.get_time() < end {
        let max_latency = run_load(&mut cluster, client, Duration::from_millis(1));
        assert!(max_latency < Duration::from_millis(10), "{zones:?}: {max_latency:?}\n{cluster}");
        cluster.run_for(Duration::from_millis(20));
    }

    assert_durable_commit(&mut cluster, client, copy_count, zone_count);
    assert_eq!(cluster.count_started_views(), view_count);
    cluster.get_membership().get_voter_count() < zones.len()
}

#[test]
fn demotion_keeps_the_copies_the_zones_and_the_commits_of_every_layout() {
    let layouts: Vec<_> =
        (1..=MAX_VOTER_COUNT).flat_map(|count| list_layouts(count, count)).collect();
    assert_eq!(layouts.len(), 96);
    let mut demoting_layouts = BTreeSet::new();
    for zones in &layouts {
        let membership = Membership::new(Epoch(0), zones.clone()).unwrap();
        for crashed_count in 1..=zones.len() - membership.get_replication_quorum() {
            for (is_reversed, trigger) in [
                (true, None),
                (false, Some(TraceEvent::DemotedVoter)),
                (true, Some(TraceEvent::EnteredEpoch)),
                (false, Some(TraceEvent::ContinuedView)),
            ] {
                if run_degradation(zones, is_reversed, crashed_count, trigger) {
                    demoting_layouts.insert(&zones[..]);
                }
            }
        }
    }
    for zones in [&[0, 0, 1, 1, 2, 2][..], &[0; 6], &[0, 0, 0, 1, 1, 1, 2, 2]] {
        assert!(demoting_layouts.contains(zones), "{zones:?}");
    }
}

/// R is 5, so the cluster waits for the second zone. That returns for a moment, in which it is overdue.
#[test]
fn demotion_never_leaves_a_reply_in_one_zone() {
    for return_ms in (10..=200).step_by(10) {
        let (mut cluster, client) =
            start_with_zones(&[0, 0, 0, 0, 1, 1], SHORT_DEMOTION_TIMEOUT_MS);
        for (isolated, duration_ms) in [(&[E, F][..], 400), (&[F], return_ms), (&[E, F], 1_000)] {
            cluster.restore_links();
            cluster.isolate_replicas(isolated);
            cluster.run_for(Duration::from_millis(duration_ms));
        }
        let call = cluster.submit_request(client);
        cluster.run_for(Duration::from_secs(1));

        assert_eq!(cluster.get_result(call), None);
        cluster.restore_links();
        assert_durable_commit(&mut cluster, client, 5, 2);
    }
}

#[test]
fn demotion_keeps_three_copies_in_five_zones() {
    let (mut cluster, client) = start_with_defaults(&[0, 1, 2, 3, 4]);
    cluster.crash_replica(E);
    cluster.run_for(Duration::from_secs(11));
    assert_durable_commit(&mut cluster, client, 3, 2);
}

/// The primary cannot hand over, because a view change needs its vote. After the demotion it can.
#[test]
fn cluster_commits_with_a_zone_down_whichever_other_disk_hangs() {
    for hung in [A, B, D] {
        let (mut cluster, client) = start_with_defaults(&[0, 0, 1, 1, 2, 2]);
        [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.stall_stage(hung, Stage::Write);

        let max_latency = run_load(&mut cluster, client, Duration::from_secs(12));

        assert!(max_latency < Duration::from_millis(20), "{max_latency:?}");
        assert_eq!(cluster.get_membership().get_voters(), [A, B, C, D].into_iter().collect());
        assert_ne!(cluster.find_primary(), Some(hung));
    }
}

#[test]
fn returned_zone_is_promoted_before_two_disks_are_lost_100_ms_later() {
    let (mut cluster, client) = start_with_defaults(&[0, 0, 1, 1, 2, 2]);
    cluster.isolate_replicas(&[E, F]);
    cluster.run_for(Duration::from_secs(11));
    let answer = cluster.commit_request(client);
    assert_eq!(cluster.get_membership().get_voter_count(), 4);
    cluster.restore_links();
    cluster.run_for(Duration::from_millis(100));

    for replica in [A, B] {
        cluster.erase_disk(replica);
        cluster.restart_replica(replica);
    }

    assert_eq!(cluster.commit_request(client).state.version, answer.state.version + 1);
}

/// Starts six replicas, of which E and F are down and demoted.
fn start_with_demoted_zone() -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2], SHORT_DEMOTION_TIMEOUT_MS);
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    run_load(&mut cluster, client, Duration::from_secs(1));
    assert_eq!(cluster.get_membership().get_voter_count(), 4);
    (cluster, client)
}

#[test]
fn promotion_does_not_wait_for_the_state_machine() {
    let (mut cluster, client) = start_with_demoted_zone();
    for replica in [E, F] {
        cluster.stall_stage(replica, Stage::Apply);
        cluster.restart_replica(replica);
    }
    run_load(&mut cluster, client, Duration::from_secs(1));
    assert_eq!(cluster.get_membership().get_voter_count(), 6);
    assert_eq!(cluster.get_status(E).applied_op.0, 0);

    [A, B].into_iter().for_each(|replica| cluster.crash_replica(replica));
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(1));

    assert!(max_latency < Duration::from_millis(200), "{max_latency:?}");
}

/// F stays verified through a partition, and then receives everything but entries.
#[test]
fn promotion_waits_until_the_log_is_synced() {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2], SHORT_DEMOTION_TIMEOUT_MS);
    cluster.isolate_replicas(&[F]);
    run_load(&mut cluster, client, Duration::from_secs(1));
    let entries = cluster.drop_entries_to(&[F]);
    cluster.restore_links();
    run_load(&mut cluster, client, Duration::from_secs(1));
    assert_eq!(cluster.get_status(F).standing, RecoveryState::Verified);
    assert!(cluster.get_membership().is_demoted(F));

    let commit = cluster.get_commit();
    cluster.remove_rule(entries);
    cluster.wait_until(|cluster| cluster.get_membership().is_voter(F));

    assert!(cluster.get_status(F).synced_op >= commit);
}

/// Demotes as many of the last `absent_count` backups as possible. Then only they and as few others as
/// a fixed membership needs are running, without the primary. Returns whether any was demoted.
fn run_exchange_of_failures(zones: &[u8], absent_count: usize, is_restarted: bool) -> bool {
    let (mut cluster, client) = start_with_zones(zones, SHORT_DEMOTION_TIMEOUT_MS);
    let fixed = cluster.get_membership().clone();
    let quorum = fixed.get_replication_quorum().max(fixed.get_view_change_quorum());
    let mut replicas: Vec<_> = cluster.iter_replicas().collect();
    replicas.sort_by_key(|&id| Some(id) != cluster.find_primary());
    let (failed, absent) =
        (&replicas[..zones.len() - quorum], &replicas[zones.len() - absent_count..]);
    cluster.isolate_replicas(absent);
    cluster.run_for(Duration::from_millis(SHORT_DEMOTION_TIMEOUT_MS * 3 / 2));
    let answer = cluster.commit_request(client);
    let is_demoted = cluster.get_membership().get_voter_count() < zones.len();
    let has_joint_weight = cluster.get_membership().get_tie_breakers().count_replicas() > 1;

    failed.iter().for_each(|&replica| cluster.crash_replica(replica));
    if is_restarted && has_joint_weight && absent_count == 2 {
        absent.iter().for_each(|&replica| cluster.restart_replica(replica));
    }
    cluster.restore_links();

    assert_eq!(cluster.commit_request(client).state.version, answer.state.version + 1, "{zones:?}");
    assert_durable_commit(
        &mut cluster,
        client,
        fixed.get_replication_quorum(),
        fixed.get_durability().zone_count,
    );
    is_demoted
}

#[test]
fn quorum_of_the_configured_voters_continues_after_a_demotion_in_every_layout() {
    let mut demoting_layouts = BTreeSet::new();
    for zones in (1..=MAX_VOTER_COUNT).flat_map(|count| list_layouts(count, count)) {
        let fixed = Membership::new(Epoch(0), zones.clone()).unwrap();
        let quorum = fixed.get_replication_quorum().max(fixed.get_view_change_quorum());
        for absent_count in 1..=zones.len() - quorum {
            for is_restarted in [false, true] {
                if run_exchange_of_failures(&zones, absent_count, is_restarted) {
                    demoting_layouts.insert(zones.clone());
                }
            }
        }
    }
    for zones in [&[0, 0, 1, 1, 2, 2][..], &[0; 6], &[0, 0, 0, 1, 1, 1, 2, 2]] {
        assert!(demoting_layouts.contains(zones), "{zones:?}");
    }
}

#[test]
fn demoted_zone_replaces_any_two_voters_and_is_then_promoted() {
    for failed in [[A, B], [A, C], [A, D], [B, C], [B, D], [C, D]] {
        let (mut cluster, client) = start_with_demoted_zone();
        let answer = cluster.commit_request(client);
        failed.into_iter().for_each(|replica| cluster.crash_replica(replica));
        let call = cluster.submit_request(client);
        cluster.restart_replica(E);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.get_result(call), None, "one tie-breaker has no weight");

        cluster.restart_replica(F);

        assert_eq!(cluster.commit_request(client).state.version, answer.state.version + 2);
        cluster
            .wait_until(|cluster| [E, F].iter().all(|&id| cluster.get_membership().is_voter(id)));
    }
}

/// Only A, B and the tie-breakers hold the request. B is rolled back, and votes with C and D.
#[test]
fn rolled_back_voter_does_not_erase_a_commit_of_the_tie_breakers() {
    let protocol = ProtocolConfig {
        demotion_timeout_ms: SHORT_DEMOTION_TIMEOUT_MS,
        promotion_delay_ms: 60_000,
        ..ProtocolConfig::default()
    };
    let (mut cluster, client) = start_with_protocol(protocol);
    cluster.isolate_replicas(&[E, F]);
    run_load(&mut cluster, client, Duration::from_secs(1));
    cluster.restore_links();
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_membership().get_tie_breakers(), [E, F].into_iter().collect());
    let image = cluster.copy_disk(B);
    cluster.isolate_replicas(&[C, D]);
    let answer = cluster.commit_request(client);

    [A, E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.restore_disk(B, &image);
    cluster.restart_replica(B);
    cluster.restore_links();
    let view_count = cluster.count_started_views();
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.count_started_views(), view_count);

    [E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    assert_eq!(cluster.commit_request(client).state.version, answer.state.version + 1);
}

/// B, C and D could start a view after the demotion, so A, E and F are no replication quorum.
#[test]
#[should_panic(expected = "commits stop with demotion_timeout_ms = 300")]
fn primary_commits_with_a_returned_zone_while_three_voters_are_down() {
    for demotion_timeout_ms in [0, SHORT_DEMOTION_TIMEOUT_MS] {
        let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2], demotion_timeout_ms);
        cluster.isolate_replicas(&[E, F]);
        cluster.run_for(Duration::from_secs(1));

        [B, C, D].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.restore_links();

        let is_answered = try_commit_request(&mut cluster, client);
        assert!(is_answered, "commits stop with demotion_timeout_ms = {demotion_timeout_ms}");
    }
}

#[test]
#[should_panic(expected = "four intact disks start no view")]
fn cluster_continues_with_two_erased_and_two_restarted_replicas() {
    let (mut cluster, client) = start_with_demoted_zone();
    cluster.commit_request(client);
    [A, E].into_iter().for_each(|replica| cluster.erase_disk(replica));

    [A, B, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));

    assert!(try_commit_request(&mut cluster, client), "four intact disks start no view");
}

/// A slow shutdown of all replicas demotes the first ones, or ends within their demotion.
#[test]
fn cluster_restarts_after_a_staggered_shutdown() {
    let mut demotion_count = 0;
    for interval_ms in (0..500).step_by(20) {
        let (mut cluster, client) = start_with_protocol(ProtocolConfig {
            demotion_timeout_ms: SHORT_DEMOTION_TIMEOUT_MS,
            ..Default::default()
        });
        cluster.wait_for_convergence();
        for replica in [F, E, D, C, B, A] {
            cluster.crash_replica(replica);
            cluster.run_for(Duration::from_millis(interval_ms));
        }
        demotion_count += cluster.count_event(TraceEvent::DemotedVoter);

        ALL.into_iter().for_each(|replica| cluster.restart_replica(replica));
        cluster.commit_request(client);
        cluster.wait_until(|cluster| cluster.get_membership().get_voter_count() == 6);
    }
    assert!(demotion_count > 0);
}
