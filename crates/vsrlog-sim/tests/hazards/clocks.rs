//! Wrong clocks on one, some or all replicas.

use std::time::Duration;

use vsrlog_core::{ClockWarning, ProtocolConfig, TraceEvent};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, E, F, get_true_wall_time};

use crate::script::*;

const DAY_MS: i64 = 86_400_000;
const YEAR_MS: i64 = 365 * DAY_MS;
const JUMP_DELAY: Duration = Duration::from_secs(10);
const GRACE_PERIOD: Duration = Duration::from_secs(30);
const SECOND: Duration = Duration::from_secs(1);

fn create_options(replica_count: u8) -> ClusterOptions {
    let protocol = ProtocolConfig {
        clock_jump_delay_ms: JUMP_DELAY.as_millis() as u64,
        clock_jump_grace_ms: GRACE_PERIOD.as_millis() as u64,
        ..ProtocolConfig::default()
    };
    let zones = (0..replica_count).map(|index| index * 3 / replica_count).collect();
    ClusterOptions { zones, protocol, ..ClusterOptions::default() }
}

fn start_replicas(replica_count: u8) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_options(create_options(replica_count));
    cluster.run_for_timeouts(2);
    (cluster, client)
}

fn set_offsets(cluster: &mut Cluster, replicas: &[ReplicaId], offset_ms: i64) {
    replicas.iter().for_each(|&replica| cluster.set_wall_clock_offset(replica, offset_ms));
}

fn restart_all_replicas(cluster: &mut Cluster) {
    cluster.iter_replicas().for_each(|replica| cluster.crash_replica(replica));
    cluster.iter_replicas().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
}

/// Commits a request, and asserts that its timestamp is within 2 s of the true time plus `offset_ms`.
#[track_caller]
fn assert_log_time(cluster: &mut Cluster, client: ClientId, offset_ms: i64) -> OpNumber {
    let op = cluster.commit_request(client).op;
    let timestamp_ns = cluster.get_committed_entry(op).timestamp.0 as i64;
    let actual_ms = (timestamp_ns - get_true_wall_time(cluster.get_time()).0 as i64) / 1_000_000;
    assert!((actual_ms - offset_ms).abs() < 2_000, "log time is {actual_ms} ms ahead\n{cluster}");
    op
}

/// Returns whether the primary accepted a reset by an operator whose clock has `offset_ms`.
fn reset_log_time(cluster: &mut Cluster, client: ClientId, offset_ms: i64) -> bool {
    let mut operator_time = get_true_wall_time(cluster.get_time());
    operator_time.0 = operator_time.0.saturating_add_signed(offset_ms * 1_000_000);
    let primary = cluster.find_primary().unwrap();
    cluster.send_operator_command(client, primary, &OperatorCommand::ResetTime { operator_time });
    let is_resetting = |cluster: &Cluster| cluster.get_status(primary).clock.is_resetting;
    let is_accepted = cluster.run_until(cluster.get_suspicion_timeout(), is_resetting);
    cluster.wait_until(|cluster| !is_resetting(cluster));
    is_accepted
}

fn find_warning(cluster: &Cluster, replica: ReplicaId) -> Option<ClockWarning> {
    cluster.get_status(replica).clock.find_warning()
}

#[test]
fn step_back_of_the_correct_clocks_does_not_leave_a_wrong_one_alone() {
    for (wrong, offsets_ms) in [(A, [300, -300]), (F, [1_200, 0]), (A, [0, -1_000])] {
        let (mut cluster, client) = start_replicas(6);
        for offset_ms in offsets_ms {
            set_offsets(&mut cluster, &ALL, offset_ms);
            cluster.set_wall_clock_offset(wrong, YEAR_MS);
            run_load(&mut cluster, client, SECOND / 5);
        }
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
    }
}

#[test]
fn skew_and_a_crash_do_not_leave_the_wrong_primary_alone() {
    let (mut cluster, client) = start_replicas(3);
    for (replica, offset_ms) in [(A, YEAR_MS), (B, 300), (C, -300)] {
        cluster.set_wall_clock_offset(replica, offset_ms);
    }
    run_load(&mut cluster, client, SECOND / 5);
    cluster.crash_replica(B);
    run_load(&mut cluster, client, SECOND / 5);
    cluster.run_for(JUMP_DELAY * 2);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn wrong_half_of_an_even_partition_commits_at_the_true_time() {
    let (mut cluster, client) = start_replicas(6);
    set_offsets(&mut cluster, &[A, E, F], YEAR_MS);
    cluster.run_for(JUMP_DELAY * 2);
    assert_log_time(&mut cluster, client, 0);
    cluster.partition_replicas(&[&[A, E, F], &[B, C, D]]);
    cluster.run_for(JUMP_DELAY * 2);
    assert_log_time(&mut cluster, client, 0);
}

/// As many other replicas are down as the cluster survives.
#[test]
fn one_wrong_clock_neither_stops_nor_moves_log_time_at_any_size() {
    let faults: [fn(&mut Cluster, ReplicaId); 8] = [
        |cluster, id| cluster.set_wall_clock_offset(id, YEAR_MS),
        |cluster, id| cluster.set_wall_clock_offset(id, -YEAR_MS),
        |cluster, id| cluster.set_wall_clock_rate(id, 0),
        |cluster, id| cluster.set_wall_clock_rate(id, 1_000),
        |cluster, id| cluster.set_clock_rate(id, 50),
        |cluster, id| cluster.set_clock_rate(id, 200),
        |cluster, id| cluster.advance_monotonic_clock(id, SECOND * 86_400),
        |cluster, id| cluster.rewind_monotonic_clock(id, SECOND * 86_400),
    ];
    for (replica_count, down_count) in (2..).zip([0, 1, 1, 2, 2, 3, 3, 4]) {
        for (start_fault, wrong) in faults.into_iter().flat_map(|fault| [(fault, A), (fault, B)]) {
            let mut options = create_options(replica_count);
            options.protocol.clock_jump_delay_ms = 2_000;
            let (mut cluster, client) = start_with_options(options);
            cluster.run_for_timeouts(2);
            (1..=down_count)
                .for_each(|index| cluster.crash_replica(ReplicaId(replica_count - index)));
            start_fault(&mut cluster, wrong);
            cluster.run_for(SECOND * 6);
            assert_log_time(&mut cluster, client, 0);
        }
    }
}

#[test]
fn machine_whose_clocks_both_run_fast_does_not_advance_log_time() {
    for (replica_count, wrong) in [(2, A), (2, B), (3, A), (6, A)] {
        let (mut cluster, client) = start_replicas(replica_count);
        cluster.set_clock_rate(wrong, 200);
        cluster.set_wall_clock_rate(wrong, 200);
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
    }
}

#[test]
fn single_replica_continues_through_a_short_jump_of_either_clock() {
    let (mut cluster, client) = start_replicas(1);
    // Log time stands still while the wall clock is behind it.
    for (offset_ms, expected_ms) in [(YEAR_MS, 0), (-YEAR_MS, -5_000), (0, 0)] {
        cluster.set_wall_clock_offset(A, offset_ms);
        cluster.run_for(JUMP_DELAY / 2);
        assert_log_time(&mut cluster, client, expected_ms);
    }
    cluster.advance_monotonic_clock(A, SECOND * 86_400);
    assert_log_time(&mut cluster, client, 0);
    cluster.rewind_monotonic_clock(A, SECOND * 86_400);
    cluster.run_for(JUMP_DELAY / 2);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn one_of_two_replicas_restarts_with_a_wrong_clock() {
    for (wrong, offset_ms) in [(A, YEAR_MS), (A, -YEAR_MS), (B, YEAR_MS), (B, -YEAR_MS)] {
        // Two clocks that disagree cannot measure a total outage, so this one must take no time.
        let mut options = create_options(2);
        options.protocol.membership_check_ms = 0;
        let (mut cluster, client) = start_with_options(options);
        cluster.run_for_timeouts(2);
        cluster.run_for(SECOND * 5);
        cluster.set_wall_clock_offset(wrong, offset_ms);
        cluster.restart_replica(wrong);
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
        restart_all_replicas(&mut cluster);
        cluster.run_for(SECOND * 5);
        assert_log_time(&mut cluster, client, 0);
    }
}

/// Nothing tells this correction from a jump of `B` to the wrong time of `A`.
#[test]
fn start_from_a_clock_that_is_behind_is_corrected_after_the_delay() {
    let mut cluster = Cluster::new(create_options(2));
    cluster.set_wall_clock_offset(B, -YEAR_MS);
    let client = cluster.add_client();
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, -YEAR_MS);
    cluster.set_wall_clock_offset(B, 0);
    cluster.run_for(JUMP_DELAY - SECOND);
    assert_log_time(&mut cluster, client, -YEAR_MS);
    cluster.run_for(SECOND * 2);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn voter_that_boots_late_outvotes_a_clock_that_is_behind_without_the_delay() {
    let (mut cluster, client) = start_replicas(5);
    set_offsets(&mut cluster, &[A, B], -YEAR_MS);
    cluster.iter_replicas().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(SECOND * 5);
    [A, B, C, D].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, -6_000);
    cluster.restart_replica(E);
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn jump_of_clocks_that_booted_behind_the_log_waits_for_the_delay() {
    let (mut cluster, client) = start_replicas(6);
    set_offsets(&mut cluster, &ALL, -20 * YEAR_MS);
    restart_all_replicas(&mut cluster);
    cluster.run_for(SECOND * 5);
    assert_log_time(&mut cluster, client, -5_000);
    set_offsets(&mut cluster, &ALL, YEAR_MS);
    cluster.run_for(SECOND * 5);
    assert_log_time(&mut cluster, client, -10_000);
    set_offsets(&mut cluster, &ALL, 0);
    cluster.run_for(SECOND * 6);
    assert_log_time(&mut cluster, client, 0);
}

/// No majority agrees at boot, because half of the clocks are ahead.
#[test]
fn jump_after_a_start_from_disagreeing_clocks_waits_for_the_delay() {
    for (down, restarted) in [(None, &[][..]), (Some(F), &[]), (None, &ALL)] {
        let (mut cluster, client) = start_replicas(6);
        set_offsets(&mut cluster, &[A, B, C], YEAR_MS);
        ALL.into_iter().for_each(|replica| cluster.crash_replica(replica));
        ALL.into_iter()
            .filter(|&replica| Some(replica) != down)
            .for_each(|replica| cluster.restart_replica(replica));
        cluster.run_for(SECOND * 2);
        assert_log_time(&mut cluster, client, 0);
        set_offsets(&mut cluster, &ALL, YEAR_MS);
        for &replica in restarted {
            cluster.restart_replica(replica);
            cluster.run_for(SECOND / 2);
        }
        cluster.run_for(JUMP_DELAY / 2);
        assert_log_time(&mut cluster, client, 0);
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, YEAR_MS);
    }
}

#[test]
fn jump_before_the_first_view_waits_for_the_delay() {
    let (mut cluster, client) = start_replicas(3);
    cluster.partition_replicas(&[&[A], &[B], &[C]]);
    [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(SECOND);
    set_offsets(&mut cluster, &[A, B, C], YEAR_MS);
    cluster.partition_replicas(&[&[A, B, C]]);
    cluster.run_for(JUMP_DELAY / 2);
    assert_log_time(&mut cluster, client, 0);
}

/// The others are running, or as many are down as the cluster survives.
#[test]
fn fast_monotonic_clocks_do_not_advance_log_time_beyond_the_wall_clocks() {
    for (replica_count, down_count) in [(1, 0), (2, 0), (3, 0), (3, 1), (6, 0), (6, 3)] {
        let (mut cluster, client) = start_replicas(replica_count);
        (1..=down_count).for_each(|index| cluster.crash_replica(ReplicaId(2 * index - 1)));
        let old_op = cluster.commit_request(client).op;
        cluster.iter_replicas().for_each(|replica| cluster.set_clock_rate(replica, 200));
        for elapsed_s in [4, 8, 12, 16] {
            cluster.run_for(SECOND * 4);
            assert_log_time(&mut cluster, client, 0);
            assert!(cluster.get_entry_age(old_op).as_secs() <= elapsed_s + 1);
        }
    }
}

#[test]
fn replica_that_restarted_with_a_clock_behind_does_not_pass_that_time_on() {
    let (mut cluster, client) = start_replicas(3);
    cluster.crash_replica(A);
    cluster.set_wall_clock_offset(B, -YEAR_MS);
    cluster.restart_replica(B);
    cluster.run_for(SECOND);
    cluster.crash_replica(C);
    cluster.run_for(SECOND * 4);
    [A, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn short_jump_of_all_clocks_is_not_adopted_across_restarts_and_view_changes() {
    for offset_ms in [YEAR_MS, -YEAR_MS] {
        let (mut cluster, client) = start_replicas(6);
        cluster.commit_request(client);
        set_offsets(&mut cluster, &ALL, offset_ms);
        let jump_time = cluster.get_time();
        for replica in ALL {
            cluster.restart_replica(replica);
            cluster.run_for(SECOND / 2);
            // Log time stands still while the wall clocks are behind it.
            let elapsed_ms = (cluster.get_time() - jump_time).as_millis() as i64;
            assert_log_time(&mut cluster, client, if offset_ms < 0 { -elapsed_ms } else { 0 });
        }
        assert!(cluster.count_started_views() > 2);
        assert_ne!(cluster.get_status(F).clock.pending_jump_ms, 0);
        set_offsets(&mut cluster, &ALL, 0);
        cluster.run_for(SECOND);
        assert_log_time(&mut cluster, client, 0);
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
        assert_eq!(ALL.map(|replica| find_warning(&cluster, replica)), [None; 6]);
    }
}

#[test]
fn one_surviving_replica_holds_back_a_majority_that_boots_with_wrong_clocks() {
    let (mut cluster, client) = start_replicas(3);
    set_offsets(&mut cluster, &[A, B], YEAR_MS);
    [A, B].into_iter().for_each(|replica| cluster.crash_replica(replica));
    [A, B].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(JUMP_DELAY / 2);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn lasting_jump_is_adopted_after_the_delay_and_a_further_one_after_its_own() {
    let (mut cluster, client) = start_replicas(3);
    let old_op = cluster.commit_request(client).op;
    set_offsets(&mut cluster, &[A, B, C], DAY_MS);
    cluster.run_for(JUMP_DELAY - SECOND);
    assert_log_time(&mut cluster, client, 0);
    assert!(matches!(
        find_warning(&cluster, B),
        Some(ClockWarning::PendingJump { offset_ms, remaining_ms: 500..1_500 })
            if (offset_ms - DAY_MS).abs() < 100
    ));

    set_offsets(&mut cluster, &[A, B, C], YEAR_MS);
    cluster.run_for(SECOND * 2);
    assert_log_time(&mut cluster, client, DAY_MS);
    cluster.run_for(JUMP_DELAY);
    assert_log_time(&mut cluster, client, YEAR_MS);
    assert_eq!(cluster.count_committed_entries(EntryKind::TimeStep), 2);
    assert!(cluster.get_entry_age(old_op) < JUMP_DELAY * 3);
}

#[test]
fn racing_wall_clocks_are_not_followed_in_small_steps() {
    let (mut cluster, client) = start_replicas(3);
    [A, B, C].into_iter().for_each(|replica| cluster.set_wall_clock_rate(replica, 1_000));
    run_load(&mut cluster, client, JUMP_DELAY / 2);
    assert_log_time(&mut cluster, client, 0);
}

#[test]
fn pause_of_all_replicas_is_no_jump_and_no_running_time() {
    let (mut cluster, client) = start_replicas(3);
    let old_op = cluster.commit_request(client).op;
    [A, B, C].into_iter().for_each(|replica| cluster.pause_replica(replica));
    cluster.run_for(GRACE_PERIOD * 4);
    [A, B, C].into_iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, 0);
    assert_eq!(cluster.count_event(TraceEvent::AdoptedClockJump), 0);
    assert!(cluster.get_entry_age(old_op) < SECOND * 2);
}

#[test]
fn idle_time_counts_toward_ages_at_once() {
    let (mut cluster, client) = start_replicas(3);
    let old_op = cluster.commit_request(client).op;
    cluster.run_for(SECOND * 10);
    cluster.commit_request(client);
    assert_eq!(cluster.get_entry_age(old_op).as_secs(), 10);
}

#[test]
fn jump_at_boot_counts_toward_ages_only_after_the_grace_period_despite_restarts() {
    let (mut cluster, client) = start_with_options(create_options(3).with_checkpoints());
    let old_op = cluster.commit_request(client).op;
    set_offsets(&mut cluster, &[A, B, C], 3 * YEAR_MS);
    restart_all_replicas(&mut cluster);
    let new_op = assert_log_time(&mut cluster, client, 3 * YEAR_MS);
    for running_s in 1..=28 {
        cluster.run_for(SECOND);
        cluster.commit_request(client);
        for op in [old_op, new_op] {
            assert!(cluster.get_entry_age(op).as_secs().abs_diff(running_s) <= 1);
        }
        if running_s % 10 == 0 {
            // Neither does an outage count as running time.
            cluster.iter_replicas().for_each(|replica| cluster.crash_replica(replica));
            cluster.run_for(GRACE_PERIOD * 2);
            restart_all_replicas(&mut cluster);
        }
    }
    cluster.run_for(SECOND * 3);
    cluster.commit_request(client);
    assert_eq!(cluster.get_entry_age(old_op).as_secs() / 86_400, 3 * 365);
    assert!(cluster.get_entry_age(new_op) < GRACE_PERIOD * 2);
    cluster.run_for(GRACE_PERIOD);
    cluster.commit_request(client);
    assert!(cluster.get_entry_age(new_op) > GRACE_PERIOD * 6);
}

#[test]
fn reset_returns_log_time_and_ages_from_the_future() {
    let (mut cluster, client) = start_replicas(6);
    let old_op = cluster.commit_request(client).op;
    set_offsets(&mut cluster, &ALL, YEAR_MS);
    restart_all_replicas(&mut cluster);
    let future_op = assert_log_time(&mut cluster, client, YEAR_MS);
    assert!(!reset_log_time(&mut cluster, client, 0), "the operator's clock differs");
    set_offsets(&mut cluster, &[A, B, C], 0);
    cluster.run_for(SECOND);
    assert!(!reset_log_time(&mut cluster, client, 0), "no majority agrees");
    set_offsets(&mut cluster, &[D], 0);
    cluster.run_for(SECOND);
    assert!(matches!(find_warning(&cluster, A), Some(ClockWarning::LogTimeAhead { .. })));

    assert!(reset_log_time(&mut cluster, client, 0));
    // The next primary must not return to its earlier steady clock.
    cluster.crash_replica(cluster.find_primary().unwrap());
    assert_log_time(&mut cluster, client, 0);
    restart_all_replicas(&mut cluster);
    cluster.run_for(GRACE_PERIOD * 2);
    assert_log_time(&mut cluster, client, 0);
    assert!((60..70).contains(&cluster.get_entry_age(old_op).as_secs()));
    assert!((59..70).contains(&cluster.get_entry_age(future_op).as_secs()));
    assert_eq!(find_warning(&cluster, A), None);
    assert!(matches!(
        find_warning(&cluster, F),
        Some(ClockWarning::WallClockOffset { offset_ms }) if (offset_ms - YEAR_MS).abs() < 100
    ));
}

#[test]
fn grace_period_stands_still_while_log_time_is_ahead_of_the_clocks() {
    let (mut cluster, client) = start_replicas(3);
    let old_op = cluster.commit_request(client).op;
    for offset_ms in [YEAR_MS, 0] {
        set_offsets(&mut cluster, &[A, B, C], offset_ms);
        restart_all_replicas(&mut cluster);
        cluster.commit_request(client);
    }
    cluster.run_for(GRACE_PERIOD * 3);
    cluster.commit_request(client);
    assert!(cluster.get_entry_age(old_op) < SECOND);
}

#[test]
fn reset_adopts_a_pending_jump_and_needs_an_operator() {
    let (mut cluster, operator) = start_replicas(3);
    let client = cluster.add_client();
    let old_op = cluster.commit_request(client).op;
    set_offsets(&mut cluster, &[A, B, C], DAY_MS);
    cluster.run_for(SECOND);
    assert!(!reset_log_time(&mut cluster, client, DAY_MS));
    assert_log_time(&mut cluster, client, 0);
    assert!(reset_log_time(&mut cluster, operator, DAY_MS));
    assert_log_time(&mut cluster, client, DAY_MS);
    assert!(cluster.get_entry_age(old_op) < JUMP_DELAY);
}

#[test]
fn reset_to_a_wrong_past_time_does_not_age_earlier_entries() {
    let (mut cluster, client) = start_replicas(3);
    let old_op = cluster.commit_request(client).op;
    for offset_ms in [-YEAR_MS, 0] {
        set_offsets(&mut cluster, &[A, B, C], offset_ms);
        cluster.run_for(SECOND);
        assert!(reset_log_time(&mut cluster, client, offset_ms));
        assert_log_time(&mut cluster, client, offset_ms);
    }
    cluster.run_for(GRACE_PERIOD * 2);
    cluster.commit_request(client);
    assert!(cluster.get_entry_age(old_op) < GRACE_PERIOD * 3);
}

#[test]
fn primary_that_resumes_before_its_backups_does_not_use_the_time_of_the_pause() {
    let (mut cluster, client) = start_replicas(3);
    assert_log_time(&mut cluster, client, 0);
    [A, B, C].into_iter().for_each(|replica| cluster.pause_replica(replica));
    cluster.run_for(SECOND * 20);
    let call = cluster.submit_request(client);
    cluster.resume_replica(A);
    cluster.run_for(cluster.get_suspicion_timeout() / 4);
    [B, C].into_iter().for_each(|replica| cluster.resume_replica(replica));
    let op = cluster.wait_for_reply(call).op;
    let timestamp_ns = cluster.get_committed_entry(op).timestamp.0;
    let lag_ms = (get_true_wall_time(cluster.get_time()).0 - timestamp_ns) / 1_000_000;
    assert!(lag_ms < 2_000, "log time is {lag_ms} ms behind\n{cluster}");
}

#[test]
fn resumed_primary_does_not_use_the_readings_of_backups_that_are_still_paused() {
    let (mut cluster, client) = start_replicas(6);
    assert_log_time(&mut cluster, client, 0);
    [A, B, C, D].into_iter().for_each(|replica| cluster.pause_replica(replica));
    cluster.run_for(SECOND * 20);
    let call = cluster.submit_request(client);

    cluster.resume_replica(A);

    let op = cluster.wait_for_reply(call).op;
    let timestamp_ns = cluster.get_committed_entry(op).timestamp.0;
    let lag_ms = (get_true_wall_time(cluster.get_time()).0 - timestamp_ns) / 1_000_000;
    assert!(lag_ms < 2_000, "log time is {lag_ms} ms behind\n{cluster}");
}

#[test]
fn primary_that_stalls_again_after_a_pause_does_not_use_outdated_readings() {
    for running_ms in [1, 5, 10, 20, 40] {
        let (mut cluster, client) = start_replicas(6);
        assert_log_time(&mut cluster, client, 0);
        [A, B, C, D].into_iter().for_each(|replica| cluster.pause_replica(replica));
        cluster.run_for(SECOND * 20);
        let call = cluster.submit_request(client);

        cluster.resume_replica(A);
        cluster.run_for(SECOND * running_ms / 1000);
        cluster.pause_replica(A);
        cluster.run_for_timeouts(3);
        cluster.resume_replica(A);

        let op = cluster.wait_for_reply(call).op;
        let timestamp_ns = cluster.get_committed_entry(op).timestamp.0;
        let lag_ms = (get_true_wall_time(cluster.get_time()).0 - timestamp_ns) / 1_000_000;
        assert!(lag_ms < 2_000, "log time is {lag_ms} ms behind\n{cluster}");
    }
}

#[test]
fn rolling_restarts_do_not_move_log_time_back() {
    let mut options = create_options(3);
    options.protocol.clock_jump_delay_ms = ProtocolConfig::default().clock_jump_delay_ms;
    options.protocol.max_clock_offset_ms = 10;
    let (mut cluster, client) = start_with_options(options);
    for replica in [A, B, C].into_iter().cycle().take(300) {
        cluster.crash_replica(replica);
        cluster.restart_replica(replica);
        cluster.wait_for_convergence();
        cluster.run_for_timeouts(2);
    }
    let start_time = get_true_wall_time(cluster.get_time());
    let op = cluster.commit_request(client).op;
    assert!(cluster.get_committed_entry(op).timestamp >= start_time, "{cluster}");
    assert_eq!([A, B, C].map(|replica| find_warning(&cluster, replica)), [None; 3]);
}

fn set_rates(cluster: &mut Cluster, replicas: &[ReplicaId], rate_percent: u64) {
    for &replica in replicas {
        cluster.set_clock_rate(replica, rate_percent);
        cluster.set_wall_clock_rate(replica, rate_percent);
    }
}

fn hand_over_to(cluster: &mut Cluster, client: ClientId, successor: ReplicaId) {
    cluster.wait_until(|cluster| cluster.find_primary().is_some());
    let primary = cluster.find_primary().unwrap();
    let view = cluster.get_status(primary).view;
    let handover = OperatorCommand::Handover { view, successor: Some(successor) };
    cluster.send_operator_command(client, primary, &handover);
    cluster.wait_until(|cluster| cluster.find_primary() == Some(successor));
}

/// The primary's suspicion timeout grows with its clock rate, and it hears the crashed voter for that long.
#[test]
fn fast_primary_does_not_advance_log_time_with_the_reading_of_a_crashed_voter() {
    for (rate_percent, other_rate_percent, cut_count) in [(1_600, 100, 8), (800, 25, 0)] {
        let mut options = create_options(4);
        options.protocol.max_clock_offset_ms = 10;
        let (mut cluster, client) = start_with_options(options);
        set_rates(&mut cluster, &[A, C], rate_percent);
        [B, D].into_iter().for_each(|replica| cluster.set_clock_rate(replica, other_rate_percent));
        cluster.run_for(SECOND);
        hand_over_to(&mut cluster, client, A);
        for cut_number in 1..=cut_count {
            cluster.cut_links(&[B, D], &[A]);
            cluster.run_for(Duration::from_millis(cut_number * 4_000 / rate_percent));
            cluster.restore_links();
            cluster.commit_request(client);
        }
        hand_over_to(&mut cluster, client, A);
        cluster.crash_replica(B);
        run_load(&mut cluster, client, SECOND);
        assert_log_time(&mut cluster, client, 0);
    }
}

#[test]
fn fast_clocks_of_half_of_the_voters_do_not_advance_log_time() {
    for down in [&[][..], &[F]] {
        let (mut cluster, client) = start_replicas(6);
        down.iter().for_each(|&replica| cluster.crash_replica(replica));
        set_rates(&mut cluster, &[A, B, C], 200);
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
    }
}

/// A known issue: these three commit, and see the same as three voters with correct clocks.
#[test]
#[should_panic(expected = "ms ahead")]
fn fast_clocks_of_the_only_running_half_do_not_advance_log_time() {
    let (mut cluster, client) = start_replicas(6);
    [D, E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    set_rates(&mut cluster, &[A, B, C], 200);
    cluster.run_for(JUMP_DELAY);
    assert_log_time(&mut cluster, client, 0);
}

/// Starts six replicas, and crashes `down` until they are demoted.
fn start_with_demotion(down: &[ReplicaId]) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_replicas(6);
    down.iter().for_each(|&replica| cluster.crash_replica(replica));
    cluster.run_for(Duration::from_millis(ProtocolConfig::default().demotion_timeout_ms) + SECOND);
    assert_ne!(cluster.count_event(TraceEvent::DemotedVoter), 0);
    (cluster, client)
}

#[test]
fn demotion_does_not_make_three_wall_clocks_of_six_a_majority() {
    for (down, has_outage) in [(&[F][..], false), (&[F], true), (&[E, F], false), (&[E, F], true)] {
        let (mut cluster, client) = start_with_demotion(down);
        set_offsets(&mut cluster, &[A, B, C], YEAR_MS);
        let restarted = ALL.into_iter().filter(|replica| has_outage && !down.contains(replica));
        restarted.clone().for_each(|replica| cluster.crash_replica(replica));
        restarted.for_each(|replica| cluster.restart_replica(replica));
        cluster.run_for(JUMP_DELAY * 2);
        assert_log_time(&mut cluster, client, 0);
        assert!(!reset_log_time(&mut cluster, client, YEAR_MS));
    }
}

#[test]
fn three_running_voters_of_six_reset_log_time_after_a_demotion() {
    let (mut cluster, client) = start_with_demotion(&[E, F]);
    cluster.crash_replica(D);
    set_offsets(&mut cluster, &ALL, -DAY_MS);
    cluster.run_for(SECOND);
    assert!(reset_log_time(&mut cluster, client, -DAY_MS));
    cluster.run_for(SECOND * 5);
    assert_log_time(&mut cluster, client, -DAY_MS);
}

/// Demotes two voters of six, and restarts only three after a total outage, with clocks at `offset_ms`.
fn restart_half_after_demotion(offset_ms: i64) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_demotion(&[E, F]);
    cluster.run_for(SECOND * 5);
    [A, B, C, D].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(SECOND * 5);
    set_offsets(&mut cluster, &[A, B, C], offset_ms);
    [A, B, C].into_iter().for_each(|replica| cluster.restart_trusted(replica));
    (cluster, client)
}

#[test]
fn three_restarted_voters_of_six_advance_log_time_after_a_demotion() {
    let (mut cluster, client) = restart_half_after_demotion(0);
    assert_log_time(&mut cluster, client, 0);
    cluster.run_for(SECOND * 5);
    assert_log_time(&mut cluster, client, 0);
    [D, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for(SECOND * 5);
    assert_log_time(&mut cluster, client, 0);
}

/// A known issue: the replicas see the same as after an outage of a year.
#[test]
#[should_panic(expected = "ahead of the correct clocks")]
fn wrong_clocks_of_the_only_restarted_half_do_not_advance_log_time() {
    let (mut cluster, client) = restart_half_after_demotion(YEAR_MS);
    assert_log_time(&mut cluster, client, 0);
}

/// A known issue: the replicas see the same as if three of the six clocks were ahead.
#[test]
#[should_panic(expected = "log time lags")]
fn one_clock_that_is_behind_among_a_restarted_majority_does_not_hide_an_outage() {
    let (mut cluster, client) = start_with_demotion(&[E, F]);
    [A, B, C, D].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(SECOND * 70);
    set_offsets(&mut cluster, &[B], -DAY_MS);
    [A, B, C, D].into_iter().for_each(|replica| cluster.restart_replica(replica));

    let op = cluster.commit_request(client).op;

    let timestamp = cluster.get_committed_entry(op).timestamp;
    let lag_ns = get_true_wall_time(cluster.get_time()).0.saturating_sub(timestamp.0);
    assert!(Duration::from_nanos(lag_ns) < SECOND * 60, "log time lags by {lag_ns} ns");
}

fn check_reset_with_a_distant_zone(fail_near_replica: fn(&mut Cluster)) {
    for round_trip_ms in [2, 100] {
        let mut options = create_options(6);
        options.network.set_zone_round_trips(&options.zones, |_, zone| {
            Duration::from_millis(if zone == 2 { round_trip_ms } else { 2 })
        });
        let (mut cluster, client) = start_with_options(options);
        cluster.run_for(SECOND);
        fail_near_replica(&mut cluster);
        cluster.run_for(SECOND * 2);

        let is_reset = reset_log_time(&mut cluster, client, 0);

        assert!(is_reset, "the reset fails with round_trip_ms = {round_trip_ms}");
    }
}

#[test]
fn correct_clocks_of_a_distant_zone_count_for_a_reset() {
    check_reset_with_a_distant_zone(|cluster| cluster.crash_replica(D));
}

#[test]
fn correct_clocks_of_a_distant_zone_replace_a_wrong_near_clock() {
    check_reset_with_a_distant_zone(|cluster| set_offsets(cluster, &[D], 3_600_000));
}

#[test]
fn near_clock_that_is_behind_at_a_boot_does_not_delay_log_time() {
    for round_trip_ms in [2, 200] {
        let mut options = create_options(6);
        options.protocol.suspicion_timeout_ms = 60;
        let max_lag_ms = options.protocol.max_clock_offset_ms + round_trip_ms;
        options.network.set_zone_round_trips(&options.zones, |_, zone| {
            Duration::from_millis(if zone == 2 { round_trip_ms } else { 2 })
        });
        let (mut cluster, client) = start_with_options(options);
        ALL.into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.run_for(SECOND * 20);
        set_offsets(&mut cluster, &[C], -DAY_MS);
        ALL.into_iter().for_each(|replica| cluster.restart_replica(replica));
        cluster.run_for(SECOND * 5);

        let op = cluster.commit_request(client).op;

        let timestamp = cluster.get_committed_entry(op).timestamp;
        let lag_ns = get_true_wall_time(cluster.get_time()).0.saturating_sub(timestamp.0);
        assert!(
            lag_ns / 1_000_000 <= max_lag_ms,
            "log time lags with round_trip_ms = {round_trip_ms}"
        );
    }
}

#[test]
fn reset_removes_a_lead_of_any_size() {
    for lead_ms in [300, 700, 1_100, 3_000] {
        let (mut cluster, client) = start_replicas(3);
        set_offsets(&mut cluster, &[A, B, C], lead_ms);
        cluster.run_for(JUMP_DELAY * 2);
        cluster.commit_request(client);
        set_offsets(&mut cluster, &[A, B, C], 0);
        cluster.run_for_timeouts(1);
        assert!(reset_log_time(&mut cluster, client, 0));
        let op = cluster.commit_request(client).op;
        let timestamp = cluster.get_committed_entry(op).timestamp;
        assert!(timestamp <= get_true_wall_time(cluster.get_time()), "lead_ms = {lead_ms}");
    }
}

/// A known issue: the replicas see the same as in a jump from the true time to a wrong one.
#[test]
#[should_panic(expected = "ms ahead")]
fn first_synchronization_of_the_clocks_is_adopted_at_once() {
    let mut cluster = Cluster::new(create_options(3));
    set_offsets(&mut cluster, &[A, B, C], -DAY_MS);
    restart_all_replicas(&mut cluster);
    let client = cluster.add_client();
    set_offsets(&mut cluster, &[A, B, C], 0);
    cluster.run_for(SECOND);
    assert_log_time(&mut cluster, client, 0);
}

/// A known issue: the replicas see the same as in the first synchronization of their clocks.
#[test]
#[should_panic(expected = "ms ahead")]
fn lasting_wrong_jump_of_a_majority_is_not_adopted() {
    let (mut cluster, client) = start_replicas(3);
    set_offsets(&mut cluster, &[A, B, C], DAY_MS);
    cluster.run_for(JUMP_DELAY * 2);
    assert_log_time(&mut cluster, client, 0);
}

/// A known issue: the replicas see the same as if the clock of `A` were ahead.
#[test]
#[should_panic(expected = "ms ahead")]
fn one_of_two_clocks_that_is_behind_at_boot_does_not_hide_an_outage() {
    let (mut cluster, client) = start_replicas(2);
    [A, B].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(SECOND * 100);
    cluster.set_wall_clock_offset(B, -90_000);
    restart_all_replicas(&mut cluster);
    cluster.run_for(JUMP_DELAY * 2);
    assert_log_time(&mut cluster, client, 0);
}
