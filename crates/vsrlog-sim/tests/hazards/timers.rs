//! The state machine's timers under failovers, outages, wrong clocks and misuse.

use std::time::Duration;

use vsrlog_format::entry::EntryKind;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{Instant, ReplicaId};
use vsrlog_sim::{A, B, C, CallOptions, ClientId, Cluster, ClusterOptions, Stage};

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
fn backup_forwards_the_request_for_a_time_mark() {
    let (mut cluster, client) = start_cluster(None);
    cluster.run_for(SECOND);
    let primary = cluster.find_primary().unwrap();
    let backup = cluster.iter_replicas().find(|&replica| replica != primary).unwrap();
    let timestamp = cluster.get_wall_time(primary);

    cluster.send_operator_command(client, backup, &OperatorCommand::MarkTime(timestamp));
    cluster.run_for(SECOND);

    assert_eq!(count_timer_entries(&cluster), [0, 1]);
    assert!(cluster.get_status(backup).head.timestamp >= timestamp);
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

/// Starts a timer, lets `run_outage` stop all commits for twice its delay, and expects the rest of the delay afterwards.
#[track_caller]
fn assert_outage_extends_timer(run_outage: impl FnOnce(&mut Cluster, ClientId, &[ReplicaId])) {
    let (mut cluster, client) = start_cluster(Some(DELAY));
    start_timer(&mut cluster, client);
    let primary = cluster.find_primary().unwrap();
    let backups = Vec::from_iter(cluster.iter_replicas().filter(|&replica| replica != primary));
    run_outage(&mut cluster, client, &backups);
    let ended_at = cluster.get_time();
    cluster.run_for(DELAY / 2);
    assert!(!cluster.have_timers_fired(), "the outage has counted as running time");
    assert!(cluster.run_until(DELAY, Cluster::have_timers_fired), "{cluster}");
    // The first second of a commit counts, and an idle primary starts one only after a second.
    let remaining_time = cluster.get_time() - ended_at;
    let expected_range = DELAY - SECOND * 5 / 2..DELAY + SECOND * 2;
    assert!(expected_range.contains(&remaining_time), "{remaining_time:?}");
}

#[test]
fn time_without_a_quorum_does_not_count_toward_a_timer() {
    assert_outage_extends_timer(|cluster, _, backups| {
        backups.iter().for_each(|&replica| cluster.crash_replica(replica));
        cluster.run_for(DELAY * 2);
        // The primary appends once it hears this backup, which cannot acknowledge before the other has returned.
        cluster.restart_replica(backups[0]);
        cluster.run_for(SECOND);
        cluster.restart_replica(backups[1]);
    });
}

#[test]
fn replay_after_a_restart_of_all_replicas_does_not_count_toward_a_timer() {
    assert_outage_extends_timer(|cluster, _, _| {
        cluster.iter_replicas().for_each(|replica| cluster.crash_replica(replica));
        for replica in cluster.iter_replicas() {
            cluster.restart_replica(replica);
            cluster.stall_stage(replica, Stage::Apply);
        }
        cluster.run_for(DELAY * 2);
        cluster.iter_replicas().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
    });
}

/// Takes the free space of all disks, and returns whether a request still commits.
fn try_request_without_free_space(cluster: &mut Cluster, client: ClientId) -> bool {
    for replica in cluster.iter_replicas() {
        let memory = cluster.get_disk(replica).get_memory();
        memory.set_capacity(memory.count_used_bytes());
    }
    let options = CallOptions { request_size: 1 << 10, timeout: SECOND / 4, ..Default::default() };
    let call = cluster.submit_request_with(client, options);
    cluster.wait_for_result(call).is_ok()
}

/// Fills all disks, and expects them to refuse requests for twice `DELAY`.
fn keep_disks_full(cluster: &mut Cluster, client: ClientId) {
    let is_full = (0..1_000).any(|_| !try_request_without_free_space(cluster, client));
    assert!(is_full, "the disks do not fill\n{cluster}");
    let (view, end_time) = (cluster.get_status(A).view, cluster.get_time() + DELAY * 2);
    while cluster.get_time() < end_time {
        assert!(!try_request_without_free_space(cluster, client));
    }
    assert_eq!(cluster.get_status(A).view, view);
    assert_eq!(cluster.count_committed_entries(EntryKind::TimeStep), 0);
    // An uncommitted entry would cause an outage by itself.
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.get_status(A).head.op, cluster.get_commit(), "{cluster}");
}

fn free_disks(cluster: &Cluster) {
    for replica in cluster.iter_replicas() {
        cluster.get_disk(replica).get_memory().set_capacity(u64::MAX);
    }
}

#[test]
fn deletion_on_full_disks_gets_the_current_time() {
    let (mut cluster, operator) = start_cluster(Some(DELAY));
    let client = cluster.add_client();
    keep_disks_full(&mut cluster, client);
    for _ in 0..2 {
        cluster.run_for(SECOND / 10);
        let start_time = cluster.get_wall_time(cluster.find_primary().unwrap());
        let options = CallOptions { deletes_history: true, ..Default::default() };
        let call = cluster.submit_request_with(operator, options);
        let op = cluster.wait_for_reply(call).op;
        assert!(cluster.get_committed_log()[op.0 as usize - 1].timestamp >= start_time);
    }
}

#[test]
fn time_with_full_disks_counts_toward_ages_only_if_the_state_machine_selects_that() {
    for is_counted in [false, true] {
        let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
        options.protocol.counts_time_with_full_disks = is_counted;
        let (mut cluster, client) = start_with_options(options.with_checkpoints());
        let op = cluster.commit_request(client).op;
        keep_disks_full(&mut cluster, client);
        free_disks(&cluster);
        cluster.commit_request(client);
        cluster.wait_for_convergence();
        let age = cluster.get_entry_age(op);
        let expected_range =
            if is_counted { DELAY * 2..DELAY * 3 } else { Duration::ZERO..SECOND * 3 };
        assert!(expected_range.contains(&age), "{age:?}");
    }
}

#[test]
fn pending_timer_keeps_the_time_with_full_disks_from_counting_in_any_state_machine() {
    let timer_delay = Some(DELAY);
    let mut options = ClusterOptions { zones: vec![0, 1, 2], timer_delay, ..Default::default() };
    options.protocol.counts_time_with_full_disks = true;
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    let op = cluster.commit_request(client).op;
    keep_disks_full(&mut cluster, client);
    free_disks(&cluster);
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    let age = cluster.get_entry_age(op);
    assert!(age < SECOND * 3, "{age:?}");
}

#[test]
fn time_with_paused_backups_does_not_count_toward_a_timer() {
    assert_outage_extends_timer(|cluster, _, backups| {
        backups.iter().for_each(|&replica| cluster.pause_replica(replica));
        cluster.run_for(DELAY * 2);
        backups.iter().for_each(|&replica| cluster.resume_replica(replica));
    });
}

#[test]
fn one_way_partitions_do_not_count_toward_a_timer() {
    for is_inbound in [false, true] {
        assert_outage_extends_timer(|cluster, _, backups| {
            let primary = [cluster.find_primary().unwrap()];
            let sources = if is_inbound { backups } else { &primary };
            cluster.cut_links(sources, &[A, B, C]);
            cluster.cut_links(backups, backups);
            cluster.run_for(DELAY * 2);
            cluster.restore_links();
        });
    }
}

#[test]
fn one_way_partition_adds_no_running_time() {
    let (mut cluster, client) = start_cluster(None);
    let op = cluster.commit_request(client).op;
    let primary = cluster.find_primary().unwrap();
    let backups = Vec::from_iter(cluster.iter_replicas().filter(|&replica| replica != primary));
    // The primary hears both backups, and they hear nobody.
    cluster.cut_links(&[A, B, C], &backups);
    let first_call = cluster.submit_request(client);
    cluster.run_for(SECOND * 5);
    let calls = [first_call, cluster.submit_request(client)];
    cluster.run_for(SECOND / 10);
    cluster.restore_links();
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    cluster.wait_for_convergence();
    let age = cluster.get_entry_age(op);
    assert!(age < SECOND * 3 / 2, "{age:?}");
}

#[test]
fn time_with_hung_disks_does_not_count_toward_a_timer() {
    assert_outage_extends_timer(|cluster, client, _| {
        cluster.iter_replicas().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
        cluster.submit_request(client);
        cluster.run_for(DELAY * 2);
        cluster.iter_replicas().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    });
}

#[test]
fn entries_that_are_appended_during_an_outage_add_no_running_time() {
    let (mut cluster, client) = start_cluster(None);
    let op = cluster.commit_request(client).op;
    cluster.iter_replicas().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    let mut calls = Vec::new();
    for _ in 0..50 {
        calls.push(cluster.submit_request(client));
        cluster.run_for(SECOND / 10);
    }
    cluster.iter_replicas().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    let age = cluster.get_entry_age(op);
    assert!(age < SECOND * 3 / 2, "{age:?}");
    let step_count = cluster.count_committed_entries(EntryKind::TimeStep);
    assert!(step_count <= 10, "{step_count}");
}

#[test]
fn small_steps_of_wall_clocks_do_not_fire_a_timer_early() {
    for (affects_all, first_offset_ms, second_offset_ms) in
        [(true, -1_000, 0), (true, 0, 300), (false, -450, 450), (false, 0, 100)]
    {
        let (mut cluster, client) = start_cluster(Some(DELAY));
        let primary = cluster.find_primary().unwrap();
        let set_offsets = |cluster: &mut Cluster, offset_ms| {
            for replica in cluster.iter_replicas().filter(|&id| affects_all || id == primary) {
                cluster.set_wall_clock_offset(replica, offset_ms);
            }
        };
        set_offsets(&mut cluster, first_offset_ms);
        cluster.run_for(SECOND * 2);
        let started_at = start_timer(&mut cluster, client);
        cluster.run_for(SECOND / 2);
        set_offsets(&mut cluster, second_offset_ms);
        assert_firing_time(&mut cluster, started_at, SECOND * 3 / 2);
    }
}

#[test]
fn idle_time_before_a_small_clock_step_counts_toward_ages() {
    let (mut cluster, client) = start_cluster(None);
    let op = cluster.commit_request(client).op;
    cluster.run_for(SECOND * 3);
    cluster.iter_replicas().for_each(|replica| cluster.set_wall_clock_offset(replica, 100));
    cluster.run_for(SECOND / 10);
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    let age = cluster.get_entry_age(op);
    assert!(age >= SECOND * 3, "{age:?}");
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
