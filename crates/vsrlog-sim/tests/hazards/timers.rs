//! The state machine's timers under failovers, outages, wrong clocks and misuse.

use std::time::Duration;

use vsrlog_core::entry::EntryKind;
use vsrlog_core::types::Instant;
use vsrlog_sim::{A, B, C, CallOptions, ClientId, Cluster, ClusterOptions};

use crate::script::*;

const SECOND: Duration = Duration::from_secs(1);
const DELAY: Duration = Duration::from_secs(10);
const YEAR_MS: i64 = 365 * 86_400_000;

/// Returns a cluster without a pending timer.
fn start_cluster(timer_delay: Option<Duration>) -> (Cluster, ClientId) {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], timer_delay, ..Default::default() };
    options.protocol.clock_jump_delay_ms = 2_000;
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    assert!(cluster.run_until(DELAY * 2, Cluster::have_timers_fired));
    (cluster, client)
}

fn start_timer(cluster: &mut Cluster, client: ClientId) -> Instant {
    let started_at = cluster.get_time();
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    started_at
}

#[track_caller]
fn assert_firing_time(cluster: &mut Cluster, started_at: Instant, max_lateness: Duration) {
    assert!(cluster.run_until(DELAY * 2, Cluster::have_timers_fired), "{cluster}");
    let elapsed_time = cluster.get_time() - started_at;
    assert!((DELAY..DELAY + max_lateness).contains(&elapsed_time), "{elapsed_time:?}");
}

fn count_timer_entries(cluster: &Cluster) -> [usize; 2] {
    [EntryKind::Timer, EntryKind::TimeMark].map(|kind| cluster.count_committed_entries(kind))
}

#[test]
fn state_machine_without_deadlines_gets_no_entries() {
    let (mut cluster, client) = start_cluster(None);
    cluster.commit_request(client);
    cluster.run_for(DELAY);
    assert_eq!(count_timer_entries(&cluster), [0, 0]);
}

#[test]
fn idle_cluster_fires_a_timer_once() {
    let (mut cluster, client) = start_cluster(Some(DELAY));
    let [initial_count, _] = count_timer_entries(&cluster);
    let started_at = start_timer(&mut cluster, client);
    assert_firing_time(&mut cluster, started_at, SECOND / 40);
    let [_, mark_count] = count_timer_entries(&cluster);
    cluster.run_for(DELAY);
    assert_eq!(count_timer_entries(&cluster), [initial_count + 1, mark_count]);
}

#[test]
fn failover_of_an_idle_cluster_does_not_restart_a_timer() {
    let (mut cluster, client) = start_cluster(Some(DELAY));
    let started_at = start_timer(&mut cluster, client);
    cluster.run_for(DELAY - SECOND * 3 / 2);
    cluster.crash_replica(cluster.find_primary().unwrap());
    assert_firing_time(&mut cluster, started_at, SECOND * 3 / 2);
}

#[test]
fn timer_in_a_checkpoint_ignores_an_outage_and_wrong_clocks_at_boot() {
    let (mut cluster, client) = start_cluster(Some(DELAY));
    let started_at = cluster.get_time();
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.run_for(DELAY / 2);
    for replica in [A, B, C] {
        cluster.crash_replica(replica);
        cluster.set_wall_clock_offset(replica, YEAR_MS);
    }
    cluster.iter_replicas().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    assert_firing_time(&mut cluster, started_at, SECOND * 2);
}

#[test]
fn adopted_clock_jump_does_not_fire_a_timer() {
    let (mut cluster, client) = start_cluster(Some(DELAY));
    let started_at = start_timer(&mut cluster, client);
    cluster.iter_replicas().for_each(|replica| cluster.set_wall_clock_offset(replica, YEAR_MS));
    assert_firing_time(&mut cluster, started_at, SECOND * 2);
    assert!(cluster.count_committed_entries(EntryKind::TimeStep) > 0);
}

#[test]
fn wrong_monotonic_clock_of_the_primary_does_not_move_a_timer() {
    for rate_percent in [25, 400] {
        let (mut cluster, client) = start_cluster(Some(DELAY));
        let started_at = start_timer(&mut cluster, client);
        cluster.set_clock_rate(cluster.find_primary().unwrap(), rate_percent);
        assert_firing_time(&mut cluster, started_at, SECOND * 2);
    }
}

#[test]
fn deadline_that_is_never_removed_fires_once_a_second() {
    let (mut cluster, client) = start_cluster(Some(Duration::ZERO));
    let options = CallOptions { starts_endless_timer: true, ..CallOptions::default() };
    cluster.submit_request_with(client, options);
    cluster.run_for(DELAY);
    let [initial_count, _] = count_timer_entries(&cluster);
    assert!(initial_count < 100, "{initial_count}");
    cluster.run_for(SECOND * 10);
    let added_count = count_timer_entries(&cluster)[0] - initial_count;
    assert!((9..=10).contains(&added_count), "{added_count}");
}

#[test]
fn timers_that_are_always_due_fire_at_a_limited_rate() {
    let (mut cluster, client) = start_cluster(Some(Duration::ZERO));
    let end_time = cluster.get_time() + SECOND;
    while cluster.get_time() < end_time {
        cluster.commit_request(client);
    }
    let [timer_count, _] = count_timer_entries(&cluster);
    assert!((50..=101).contains(&timer_count), "{timer_count}");
}
