//! The evidence with which a restarted replica answers: certified checkpoints, and the executables in the log.

use std::time::Duration;

use vsrlog_core::{TraceEvent, WaitReason};
use vsrlog_format::message::RecoveryState;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_sim::{
    A, B, C, CallOptions, ClientId, Cluster, ClusterOptions, HistoryOptions, Nondeterminism, Stage,
};

use crate::replay::*;
use crate::script::*;

fn is_ready(cluster: &Cluster, replica: ReplicaId) -> bool {
    cluster.is_running(replica) && cluster.get_status(replica).is_ready()
}

#[track_caller]
fn assert_none_is_ready(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    let is_any_ready = |cluster: &Cluster| replicas.iter().any(|&id| is_ready(cluster, id));
    assert!(!cluster.run_until(30 * SECOND, is_any_ready), "{cluster}");
}

#[track_caller]
fn assert_replicas_respond(cluster: &mut Cluster, client: ClientId, replicas: &[ReplicaId]) {
    let are_ready = |cluster: &Cluster| replicas.iter().all(|&id| is_ready(cluster, id));
    assert!(cluster.run_until(5 * SECOND, are_ready), "{cluster}");
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
}

fn upgrade_in_turn(cluster: &mut Cluster, client: ClientId, replicas: &[ReplicaId], id: u64) {
    for &replica in replicas {
        restart_with_executable(cluster, &[replica], id);
        assert_replicas_respond(cluster, client, &[replica]);
        cluster.run_for(SECOND / 10);
    }
}

/// Commits requests, each of which is followed by an idle checkpoint.
fn take_checkpoints(cluster: &mut Cluster, client: ClientId, checkpoint_count: usize) {
    for _ in 0..checkpoint_count {
        cluster.commit_request(client);
        cluster.run_for(2 * SECOND);
    }
}

#[test]
fn silent_voter_does_not_count_as_unchanged_after_another_restart() {
    let (mut cluster, client) = start_with_large_state(3);
    upgrade_in_turn(&mut cluster, client, &[C], UPGRADED_EXECUTABLE_ID);
    cluster.kill_replica(C);
    cluster.commit_request(client);
    [A, B].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.erase_disk(B);
    // The changed voter does not stop before B has recovered.
    cluster.stall_stage(A, Stage::Apply);
    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    cluster.wait_until(|cluster| cluster.get_status(B).standing == RecoveryState::Verified);
    cluster.run_for(SECOND);

    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.resume_stage(A, Stage::Apply);
    cluster.run_for(SECOND);
    restart_replicas(&mut cluster, &[B, C], None);
    assert_none_is_ready(&mut cluster, &[B, C]);

    restart_with_executable(&mut cluster, &[A], 1);
    assert_all_respond(&mut cluster, client);
}

/// Erases the disk of `replica`, and waits until the executable `id` has recovered the log on it.
fn replace_disk(cluster: &mut Cluster, replica: ReplicaId, id: u64) {
    cluster.kill_replica(replica);
    cluster.erase_disk(replica);
    restart_with_executable(cluster, &[replica], id);
    cluster.wait_until(|cluster| cluster.get_status(replica).standing == RecoveryState::Verified);
    cluster.run_for(SECOND);
}

#[test]
fn changed_executable_needs_consent_after_every_record_of_the_previous_one_is_erased() {
    for (upgraded, erased) in [(&[C][..], &[A, B][..]), (&[], &[A, B, C]), (&[], &[A, B, C, A, B])]
    {
        let (mut cluster, client) = start_with_large_state(3);
        upgrade_in_turn(&mut cluster, client, upgraded, UPGRADED_EXECUTABLE_ID);
        cluster.commit_request(client);
        cluster.run_for(SECOND / 10);
        [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
        // No replica finishes or refuses its replay while the disks are replaced.
        [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
        restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
        cluster.run_for(SECOND);
        erased.iter().for_each(|&id| replace_disk(&mut cluster, id, UPGRADED_EXECUTABLE_ID));

        [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
        [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
        cluster.run_for(SECOND);
        restart_replicas(&mut cluster, &[A, B, C], None);
        assert_none_is_ready(&mut cluster, &[A, B, C]);

        keep_state(&mut cluster, C);
        assert_replicas_respond(&mut cluster, client, &[A, B, C]);
    }
}

/// Kills all replicas, replaces the disks of `erased` under the executable `id` before any replica is ready, and kills
/// all replicas again.
fn replace_disks_before_replay(cluster: &mut Cluster, erased: &[ReplicaId], id: u64) {
    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    restart_with_executable(cluster, &[A, B, C], id);
    cluster.run_for(SECOND);
    erased.iter().for_each(|&replica| replace_disk(cluster, replica, id));
    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
    cluster.run_for(SECOND);
}

/// Replaces every disk under a changed executable before any replica is ready, and then starts the executable `id`.
fn start_after_erasing_all_disks(id: u64) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_large_state(3);
    replace_disks_before_replay(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    restart_with_executable(&mut cluster, &[A, B, C], id);
    (cluster, client)
}

#[test]
fn previous_executable_needs_no_consent_after_every_disk_is_erased() {
    let (mut cluster, client) = start_after_erasing_all_disks(1);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn executable_that_first_starts_after_every_disk_is_erased_needs_consent() {
    for is_accepted in [true, false] {
        let (mut cluster, client) = start_after_erasing_all_disks(UPGRADED_EXECUTABLE_ID + 1);
        assert_none_is_ready(&mut cluster, &[A, B, C]);

        if is_accepted {
            keep_state(&mut cluster, C);
        } else {
            restart_with_executable(&mut cluster, &[A, B, C], 1);
        }
        assert_replicas_respond(&mut cluster, client, &[A, B, C]);
    }
}

/// Replaces the disks of B and C while A is ready, and then that of A. Asserts that a further executable does not answer.
#[track_caller]
fn assert_refusal_after_erasures_beside_ready_voter(mut cluster: Cluster) -> Cluster {
    cluster.stall_stage(A, Stage::Checkpoint);
    for replica in [B, C] {
        cluster.stall_stage(replica, Stage::Apply);
        replace_disk(&mut cluster, replica, UPGRADED_EXECUTABLE_ID);
    }
    cluster.stall_stage(A, Stage::Apply);
    replace_disk(&mut cluster, A, UPGRADED_EXECUTABLE_ID);
    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.resume_stage(A, Stage::Checkpoint);
    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
    cluster.run_for(SECOND);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID + 1);
    assert_none_is_ready(&mut cluster, &[A, B, C]);
    cluster
}

#[test]
fn changed_executable_needs_consent_after_the_disks_are_erased_beside_a_ready_voter() {
    let (cluster, client) = start_with_large_state(3);
    let mut cluster = assert_refusal_after_erasures_beside_ready_voter(cluster);

    restart_with_executable(&mut cluster, &[A, B, C], 1);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn unchanged_voter_needs_consent_for_the_requests_of_another_executable_beside_erased_disks() {
    let (mut cluster, client) = start_with_large_state(3);
    upgrade_in_turn(&mut cluster, client, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    cluster.kill_replica(C);
    upgrade_in_turn(&mut cluster, client, &[A, B], 1);
    cluster.commit_request(client);
    cluster.run_for(SECOND / 10);
    replace_disks_before_replay(&mut cluster, &[A, B], 1);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_none_is_ready(&mut cluster, &[A, B, C]);
}

#[test]
fn refused_executable_causes_no_consent_for_the_previous_one_beside_erased_disks() {
    let (mut cluster, client) = start_with_large_state(3);
    cluster.kill_replica(C);
    cluster.commit_request(client);
    [A, B].into_iter().for_each(|replica| cluster.kill_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    cluster.run_for(SECOND);
    [A, B].into_iter().for_each(|id| replace_disk(&mut cluster, id, UPGRADED_EXECUTABLE_ID));

    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));
    cluster.run_for(SECOND);
    restart_with_executable(&mut cluster, &[A, B, C], 1);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn uncertified_checkpoint_beside_full_disks_answers_after_a_restart() {
    let history = Some(HistoryOptions::default());
    let mut options = ClusterOptions { history, ..create_short_lease_options(3) };
    options.storage.segment_size = 64 << 10;
    let (mut cluster, client) = start_with_options(options);
    cluster.run_for(2 * SECOND);
    [A, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    let op = cluster.commit_request(client).op;
    cluster.send_operator_command(client, A, &OperatorCommand::TakeCheckpoint);
    cluster.wait_until(|cluster| cluster.get_status(B).checkpoint.head.op > op);
    let is_full =
        |cluster: &Cluster, id| cluster.get_status(id).wait_reason == Some(WaitReason::DiskFull);
    let deadline = cluster.get_time() + 3 * SECOND;
    while !(is_full(&cluster, A) && is_full(&cluster, C)) {
        assert!(cluster.get_time() < deadline, "the disks do not fill\n{cluster}");
        for disk in [A, C].map(|replica| cluster.get_disk(replica).get_memory()) {
            disk.set_capacity(disk.count_used_bytes());
        }
        let options = CallOptions { request_size: 8 << 10, timeout: SECOND, ..Default::default() };
        let call = cluster.submit_request_with(client, options);
        drop(cluster.wait_for_result(call));
    }
    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.run_for(SECOND);

    restart_replicas(&mut cluster, &[A, B, C], None);
    [A, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    cluster.run_for(10 * SECOND);
    let read = cluster.start_read(client, B);
    cluster.run_for(5 * SECOND);
    let has_answered = matches!(cluster.get_result(read), Some(Ok(_)));
    assert!(has_answered, "{cluster}");

    [A, C].into_iter().for_each(|id| cluster.get_disk(id).get_memory().set_capacity(u64::MAX));
    [A, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn lagging_and_erased_voters_are_confirmed_by_the_logged_digests() {
    let (mut cluster, client) = start_with_options(create_options(3));
    upgrade_in_turn(&mut cluster, client, &[C], UPGRADED_EXECUTABLE_ID);
    cluster.kill_replica(C);
    take_checkpoints(&mut cluster, client, 2);
    [A, B].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.erase_disk(B);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
    assert_eq!([B, C].map(|replica| cluster.get_status(replica).transfer_count), [0, 0]);
}

#[test]
fn two_of_three_voters_become_ready_after_an_upgrade_although_one_lags() {
    for is_killed in [false, true] {
        let (mut cluster, client) = start_with_options(create_options(3));
        shut_down_replicas(&mut cluster, &[B]);
        take_checkpoints(&mut cluster, client, 2);
        if is_killed {
            [A, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
        } else {
            shut_down_replicas(&mut cluster, &[A, C]);
        }
        cluster.run_for(SECOND);

        restart_with_executable(&mut cluster, &[A, B], UPGRADED_EXECUTABLE_ID);
        assert_replicas_respond(&mut cluster, client, &[A, B]);
    }
}

#[test]
fn wrong_minority_does_not_answer_after_an_upgrade_with_an_absent_member() {
    let (mut cluster, _) = prepare_minority_checkpoints(Some(Nondeterminism::State));
    restart_with_executable(&mut cluster, &[A, C], UPGRADED_EXECUTABLE_ID);
    assert_none_is_ready(&mut cluster, &[C]);
    assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
}

#[test]
fn wrong_minority_does_not_answer_beside_peers_that_have_started_first() {
    for is_stalled in [false, true] {
        let (mut cluster, client) = prepare_minority_checkpoints(Some(Nondeterminism::State));
        // The last heartbeats of C expire in transit.
        cluster.run_for(SECOND);
        restart_replicas(&mut cluster, &[A, B], None);
        if is_stalled {
            [A, B].into_iter().for_each(|id| cluster.stall_stage(id, Stage::Checkpoint));
        } else {
            assert_replicas_respond(&mut cluster, client, &[A, B]);
        }
        cluster.run_for(3 * SECOND);
        restart_replicas(&mut cluster, &[C], None);
        assert_none_is_ready(&mut cluster, &[C]);
    }
}

#[test]
fn lagging_replica_does_not_fetch_the_later_checkpoint_of_a_minority() {
    let (mut cluster, client) = start_with_options(create_short_lease_options(5));
    let replicas: Vec<_> = cluster.iter_replicas().collect();
    cluster.kill_replica(B);
    take_checkpoints(&mut cluster, client, 3);
    let confirmed = cluster.get_status(A).checkpoint;
    replicas[2..].iter().for_each(|&id| cluster.stall_stage(id, Stage::Checkpoint));
    take_checkpoints(&mut cluster, client, 1);
    assert_ne!(cluster.get_status(A).checkpoint, confirmed);
    replicas.iter().filter(|&&id| id != B).for_each(|&id| cluster.kill_replica(id));
    cluster.run_for(SECOND);

    restart_replicas(&mut cluster, &replicas, None);
    cluster.wait_until(|cluster| cluster.get_status(B).checkpoint.head.op >= confirmed.head.op);
    assert_eq!(cluster.get_status(B).checkpoint, confirmed);
    assert_eq!(cluster.get_status(B).transfer_count, 0);
}

/// Kills all replicas when only C has saved its last checkpoint, and no log of a peer continues that of B. Returns the
/// op of that checkpoint.
fn prepare_transfer_beside_minority_checkpoint(
    nondeterminism: Option<Nondeterminism>,
) -> (Cluster, ClientId, OpNumber) {
    let (mut cluster, client) =
        start_with_options(create_short_lease_options(3).with_checkpoints());
    cluster.kill_replica(B);
    let b_head_op = cluster.get_commit();
    while [A, C].iter().any(|&id| cluster.get_status(id).trimmed_op <= b_head_op) {
        cluster.commit_checkpoint(client, &[A, C]);
    }
    cluster.run_for(SECOND / 10);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.set_nondeterminism(C, nondeterminism);
    let op = cluster.commit_checkpoint(client, &[C]);
    cluster.run_for(SECOND / 10);
    cluster.set_nondeterminism(C, None);
    [A, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.resume_stage(A, Stage::Checkpoint);
    cluster.run_for(SECOND);
    (cluster, client, op)
}

#[test]
fn replica_that_is_too_far_behind_for_a_replay_does_not_copy_a_wrong_minority() {
    for is_erased in [false, true] {
        let (mut cluster, client, _) =
            prepare_transfer_beside_minority_checkpoint(Some(Nondeterminism::State));
        let saved = cluster.get_disk(A).scan_log().unwrap().get_stored_state().checkpoint;
        if is_erased {
            cluster.erase_disk(B);
        }
        restart_replicas(&mut cluster, &[A, B, C], None);
        cluster.wait_until(|cluster| cluster.get_status(B).checkpoint.head.op > OpNumber(0));
        assert_eq!(cluster.get_status(B).checkpoint, saved, "{cluster}");
        assert_none_is_ready(&mut cluster, &[C]);
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 1);

        cluster.kill_replica(C);
        cluster.run_for(SECOND);
        restart_replicas(&mut cluster, &[A, B], None);
        assert_replicas_respond(&mut cluster, client, &[A, B]);
    }
}

#[test]
fn replica_that_is_too_far_behind_for_a_replay_confirms_a_correct_minority() {
    for replicas in [&[A, B, C][..], &[B, C]] {
        let (mut cluster, client, _) = prepare_transfer_beside_minority_checkpoint(None);
        restart_replicas(&mut cluster, replicas, None);
        assert_replicas_respond(&mut cluster, client, replicas);
    }
}

/// B and C cannot distinguish this from the second case of the previous test.
#[test]
#[should_panic(expected = "B has copied the wrong checkpoint")]
fn replica_that_is_too_far_behind_does_not_copy_a_wrong_minority_while_the_third_is_down() {
    let (mut cluster, _, op) =
        prepare_transfer_beside_minority_checkpoint(Some(Nondeterminism::State));
    restart_replicas(&mut cluster, &[B, C], None);
    let has_copy = |cluster: &Cluster| cluster.get_status(B).checkpoint.head.op >= op;
    assert!(!cluster.run_until(30 * SECOND, has_copy), "B has copied the wrong checkpoint");
}

#[test]
fn executable_of_most_voters_does_not_accept_the_requests_after_their_rollback() {
    let (mut cluster, client) = start_with_large_state(3);
    upgrade_in_turn(&mut cluster, client, &[A, B], UPGRADED_EXECUTABLE_ID);
    cluster.kill_replica(A);
    upgrade_in_turn(&mut cluster, client, &[B], 1);
    [B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));

    // The second start finds the requests in the log of A.
    for _ in 0..2 {
        cluster.run_for(SECOND);
        restart_with_executable(&mut cluster, &[A, C], UPGRADED_EXECUTABLE_ID);
        assert_none_is_ready(&mut cluster, &[A, C]);
    }
}

#[test]
fn voter_that_acknowledged_for_another_executable_does_not_count_as_unchanged() {
    let (mut cluster, client) = start_with_large_state(3);
    upgrade_in_turn(&mut cluster, client, &[A], UPGRADED_EXECUTABLE_ID);
    cluster.kill_replica(B);
    cluster.stall_stage(C, Stage::Checkpoint);
    restart_with_executable(&mut cluster, &[C], UPGRADED_EXECUTABLE_ID);
    cluster.commit_request(client);
    assert!(!is_ready(&cluster, C), "{cluster}");
    [A, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.resume_stage(C, Stage::Checkpoint);
    cluster.run_for(SECOND);

    restart_with_executable(&mut cluster, &[A, B, C], 1);
    assert_none_is_ready(&mut cluster, &[A, B, C]);
}

/// A and B commit a request and crash after `crash_delay`. The disk of B loses it, and all start a changed executable.
fn start_after_rollback_of_request(crash_delay: Duration) -> (Cluster, ClientId) {
    let history = Some(HistoryOptions::default());
    let (mut cluster, client) = start_with_options(ClusterOptions { history, ..create_options(3) });
    cluster.run_for(2 * SECOND);
    let image = cluster.get_disk(B).copy_image();
    cluster.kill_replica(C);
    cluster.commit_request(client);
    cluster.run_for(crash_delay);
    [A, B].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.restore_disk(B, &image);
    cluster.run_for(SECOND);

    for replica in [A, B, C] {
        cluster.set_executable_id(replica, UPGRADED_EXECUTABLE_ID);
        cluster.restart_replica(replica);
    }
    (cluster, client)
}

#[test]
fn rolled_back_disk_does_not_hide_the_last_request() {
    let (mut cluster, _) = start_after_rollback_of_request(Duration::ZERO);
    let has_answered = cluster.run_until(30 * SECOND, |cluster| is_ready(cluster, A));
    assert!(!has_answered, "the changed executable answers");
}

#[test]
fn rolled_back_disk_does_not_hide_that_a_request_was_executed() {
    let (mut cluster, client) = start_after_rollback_of_request(2 * SECOND);
    assert_none_is_ready(&mut cluster, &[A, B, C]);

    restart_with_executable(&mut cluster, &[A, B, C], 1);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn unchanged_replica_does_not_answer_before_the_later_checkpoint_of_its_peers_is_compared() {
    let (mut cluster, client) = start_with_large_state(3);
    cluster.kill_replica(C);
    cluster.commit_request(client);
    shut_down_replicas(&mut cluster, &[A, B]);
    cluster.run_for(SECOND);

    cluster.stall_stage(C, Stage::Checkpoint);
    restart_replicas(&mut cluster, &[A, B, C], None);
    assert!(!cluster.run_until(3 * SECOND, |cluster| is_ready(cluster, C)), "{cluster}");
    cluster.resume_stage(C, Stage::Checkpoint);
    assert_replicas_respond(&mut cluster, client, &[A, B, C]);
}

#[test]
fn shutdown_waits_for_the_confirmation_by_a_slower_peer() {
    for (replicas, delay) in [(&[A, B, C][..], 2 * SECOND), (&[C], SECOND / 10)] {
        let (mut cluster, client) = start_with_options(create_options(3));
        let op = cluster.commit_request(client).op;
        cluster.run_for(SECOND / 100);
        [A, B].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
        replicas.iter().for_each(|&replica| cluster.shut_down_replica(replica));
        cluster.run_for(delay);
        assert!(
            cluster.is_running(C) && cluster.get_status(C).checkpoint.head.op < op,
            "{cluster}"
        );

        [A, B].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
        assert!(cluster.run_until(SECOND, |cluster| !cluster.is_running(C)), "{cluster}");
        assert!(cluster.get_disk(C).scan_log().unwrap().get_stored_state().checkpoint.head.op > op);
    }
}

#[test]
fn wait_for_a_confirmation_does_not_count_toward_a_timer() {
    let delay = 10 * SECOND;
    let options = ClusterOptions { timer_delay: Some(delay), ..create_short_lease_options(3) };
    let (mut cluster, client) = start_with_options(options);
    assert!(cluster.run_until(2 * delay, Cluster::have_timers_fired));
    cluster.run_for(2 * SECOND);
    cluster.commit_request(client);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_none_is_ready(&mut cluster, &[A, B, C]);
    keep_state(&mut cluster, A);
    cluster.run_for(delay / 2);
    assert!(!cluster.have_timers_fired(), "the wait has counted as running time");
    assert!(cluster.run_until(delay, Cluster::have_timers_fired), "{cluster}");
}

#[test]
fn final_shutdown_waits_longer_for_the_checkpoint_of_a_large_state() {
    let (mut cluster, client) = start_with_large_state(1);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.shut_down_replica(A);
    cluster.run_for(9 * SECOND);
    cluster.resume_stage(A, Stage::Checkpoint);
    cluster.wait_until(|cluster| !cluster.is_running(A));

    restart_with_executable(&mut cluster, &[A], UPGRADED_EXECUTABLE_ID);
    assert_all_respond(&mut cluster, client);
}

#[test]
fn standby_with_other_results_does_not_stop_a_sole_voter() {
    let (mut cluster, client) = start_with_options(create_options(2));
    cluster.commit_membership(&[A], &[B]);
    upgrade_in_turn(&mut cluster, client, &[B], UPGRADED_EXECUTABLE_ID);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    take_checkpoints(&mut cluster, client, 1);
    assert!(is_ready(&cluster, A), "the voter refuses clients");
}

#[test]
fn erased_voters_do_not_wait_beside_the_only_checkpoint_if_they_compute_another_one() {
    let (mut cluster, client) = start_with_options(create_short_lease_options(3));
    [A, B].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    cluster.set_nondeterminism(C, Some(Nondeterminism::Snapshots));
    let op = cluster.commit_request(client).op;
    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op > op);
    cluster.set_nondeterminism(C, None);
    restart_replicas(&mut cluster, &[A, B, C], None);
    [A, B].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    cluster.run_for(SECOND);
    [A, B].into_iter().for_each(|replica| replace_disk(&mut cluster, replica, 1));
    [A, B].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));

    let has_result = |cluster: &Cluster| {
        [A, B, C].into_iter().any(|id| !cluster.is_running(id) || is_ready(cluster, id))
    };
    assert!(
        cluster.run_until(120 * SECOND, has_result),
        "every replica runs, and none answers or stops\n{cluster}"
    );
}
