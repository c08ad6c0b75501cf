//! Restarts with a binary whose logic has changed, and the checkpoints that shorten a replay.

use std::time::Duration;

use vsrlog_core::{FatalError, TraceEvent, WaitReason};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::Payload;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_sim::{
    A, B, C, ChangedLogic, ClientId, Cluster, ClusterOptions, HistoryOptions, Nondeterminism, Stage,
};

use crate::script::*;

pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) fn create_options(replica_count: u8) -> ClusterOptions {
    let mut options = ClusterOptions { zones: (0..replica_count).collect(), ..Default::default() };
    options.protocol.checks_replay = true;
    options
}

/// Starts a cluster whose history makes a checkpoint too costly for idle periods and ordinary shutdowns.
/// A request follows its checkpoint, and the log has the digest of its reply.
pub(crate) fn start_with_large_state(replica_count: u8) -> (Cluster, ClientId) {
    let history = Some(HistoryOptions::default());
    let (mut cluster, client) =
        start_with_options(ClusterOptions { history, ..create_options(replica_count) });
    cluster.run_for(2 * SECOND);
    cluster.commit_request(client);
    cluster.run_for(2 * SECOND);
    assert_eq!(count_checkpoints(&cluster), 1);
    (cluster, client)
}

fn count_checkpoints(cluster: &Cluster) -> usize {
    cluster.count_committed_entries(EntryKind::Checkpoint)
}

pub(crate) fn restart_replicas(
    cluster: &mut Cluster,
    replicas: &[ReplicaId],
    change: Option<ChangedLogic>,
) {
    for &replica in replicas {
        cluster.set_changed_logic(replica, change);
        cluster.restart_process(replica);
    }
}

/// Returns the duration of the shutdown.
#[track_caller]
pub(crate) fn shut_down_replicas(cluster: &mut Cluster, replicas: &[ReplicaId]) -> Duration {
    let start = cluster.get_time();
    replicas.iter().for_each(|&replica| cluster.shut_down_replica(replica));
    let have_stopped =
        |cluster: &Cluster| replicas.iter().all(|&replica| !cluster.is_running(replica));
    assert!(cluster.run_until(10 * SECOND, have_stopped), "{cluster}");
    cluster.get_time() - start
}

#[track_caller]
fn wait_for_mismatch(cluster: &mut Cluster, replica: ReplicaId, has_other_replies: bool) {
    assert!(cluster.run_until(5 * SECOND, |cluster| !cluster.is_running(replica)), "{cluster}");
    let error = cluster.find_fatal_error(replica);
    assert!(
        matches!(error, Some(FatalError::ReplayMismatch(mismatch)) if mismatch.has_other_replies == has_other_replies),
        "{error:?}"
    );
}

/// Asserts that `replicas` are refuted, and wait for an operator because no peer has the certified results.
#[track_caller]
fn assert_refuted(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    cluster.run_for(5 * SECOND);
    for &replica in replicas {
        let status = cluster.get_status(replica);
        assert!(matches!(status.wait_reason, Some(WaitReason::Outvoted { .. })), "{cluster}");
        assert!(status.is_state_refused);
    }
}

/// Asserts that `replica` differs from its only peer, and saves nothing.
#[track_caller]
fn assert_disputed(cluster: &mut Cluster, replica: ReplicaId) {
    let checkpoint = cluster.get_status(replica).checkpoint;
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(replica);
    assert_eq!((status.wait_reason, status.checkpoint), (Some(WaitReason::Diverged), checkpoint));
}

/// Runs `keep-state` for `replica` until it has kept a checkpoint.
#[track_caller]
pub(crate) fn keep_state(cluster: &mut Cluster, replica: ReplicaId) {
    let previous_op = cluster.get_status(replica).kept_op;
    cluster.send_keep_state(replica);
    cluster.wait_until(|cluster| cluster.get_status(replica).kept_op > previous_op);
}

/// Returns options with which a replica saves a checkpoint that no quorum has computed within half a second.
pub(crate) fn create_short_lease_options(replica_count: u8) -> ClusterOptions {
    let mut options = create_options(replica_count);
    options.protocol.checkpoint_lease_ms = 500;
    options
}

#[track_caller]
pub(crate) fn assert_all_respond(cluster: &mut Cluster, client: ClientId) {
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
    assert!(cluster.iter_replicas().all(|replica| cluster.is_running(replica)), "{cluster}");
}

#[test]
fn changed_state_stops_beside_running_peers_and_the_previous_binary_starts() {
    for (replica_count, replica) in [(3, A), (3, C), (2, B)] {
        let (mut cluster, client) = start_with_large_state(replica_count);
        restart_replicas(&mut cluster, &[replica], Some(ChangedLogic::State));
        match replica_count {
            2 => assert_disputed(&mut cluster, replica),
            _ => wait_for_mismatch(&mut cluster, replica, false),
        }

        restart_replicas(&mut cluster, &[replica], None);
        assert_all_respond(&mut cluster, client);
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
    }
}

#[test]
fn replica_answers_nothing_and_acknowledges_until_its_state_is_compared() {
    let (mut cluster, client) = start_with_large_state(3);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.stall_stage(B, Stage::Checkpoint);
    restart_replicas(&mut cluster, &[C], Some(ChangedLogic::State));
    cluster.start_read(client, C);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(C).wait_reason, Some(WaitReason::ReplayCheck));

    cluster.kill_replica(B);
    cluster.commit_request(client);
    // Silent peers are not absent ones.
    cluster.partition_replicas(&[]);
    cluster.run_for(3 * SECOND);
    cluster.restore_links();
    cluster.resume_stage(A, Stage::Checkpoint);
    assert_disputed(&mut cluster, C);
    cluster.resume_stage(B, Stage::Checkpoint);
    restart_replicas(&mut cluster, &[B], None);
    wait_for_mismatch(&mut cluster, C, false);
}

/// A shared library or a setting can change the logic of an unchanged executable.
#[test]
fn replay_of_an_unchanged_executable_is_compared_with_a_running_peer() {
    let (mut cluster, _) = start_with_large_state(3);
    cluster.set_nondeterminism(C, Some(Nondeterminism::State));
    restart_replicas(&mut cluster, &[C], None);
    wait_for_mismatch(&mut cluster, C, false);
}

#[test]
fn restarted_replica_without_a_link_to_the_primary_serves_reads() {
    let (mut cluster, client) = start_with_large_state(5);
    cluster.cut_links(&[A], &[C]);
    cluster.cut_links(&[C], &[A]);
    restart_replicas(&mut cluster, &[C], None);

    let read = cluster.start_read(client, C);
    let is_served = cluster.run_until(10 * SECOND, |cluster| cluster.get_result(read).is_some());

    cluster.send_operator_command(client, A, &OperatorCommand::TakeCheckpoint);
    cluster.wait_for_reply(read);
    assert!(is_served, "the read waits for a checkpoint");
}

#[test]
fn replay_is_compared_at_a_checkpoint_that_the_peers_have_replaced() {
    for change in [None, Some(ChangedLogic::State)] {
        let (mut cluster, client) = start_with_options(create_options(3));
        cluster.kill_replica(C);
        for _ in 0..3 {
            cluster.commit_request(client);
            cluster.run_for(2 * SECOND);
        }
        assert_eq!(count_checkpoints(&cluster), 3);

        restart_replicas(&mut cluster, &[C], change);
        match change {
            None => assert_all_respond(&mut cluster, client),
            Some(_) => wait_for_mismatch(&mut cluster, C, false),
        }
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
    }
}

#[test]
fn changed_replies_are_refused_on_every_replica_after_all_were_killed() {
    for replicas in [&[A][..], &[A, B, C]] {
        let (mut cluster, client) = start_with_large_state(replicas.len() as u8);
        restart_replicas(&mut cluster, replicas, Some(ChangedLogic::Replies));
        assert_refuted(&mut cluster, replicas);

        restart_replicas(&mut cluster, replicas, None);
        assert_all_respond(&mut cluster, client);
    }
}

/// The difference may be one of encoding, because no running process has executed those requests.
#[test]
fn lagging_replica_fetches_the_checkpoint_that_its_peers_have_restored() {
    for change in [ChangedLogic::State, ChangedLogic::Replies] {
        let (mut cluster, client) = start_with_large_state(3);
        cluster.kill_replica(C);
        cluster.commit_request(client);
        shut_down_replicas(&mut cluster, &[A, B]);
        // A heartbeat that is still in transit would show C a process that has executed those requests.
        cluster.run_for(compute_latency_bound(&cluster));

        // The view starts before C has a checkpoint to compare.
        cluster.stall_stage(C, Stage::Checkpoint);
        restart_replicas(&mut cluster, &[A, B, C], Some(change));
        cluster.run_for(SECOND);
        cluster.resume_stage(C, Stage::Checkpoint);
        assert!(cluster.run_until(SECOND, |cluster| cluster.get_status(C).is_ready()), "{cluster}");
        assert_all_respond(&mut cluster, client);
        assert_eq!(cluster.get_status(C).transfer_count, 1);
        assert!(cluster.read_whole_history(C));
    }
}

#[test]
fn changed_reply_is_found_after_several_restarts() {
    let (mut cluster, client) = start_with_large_state(1);
    let op = cluster.commit_request(client).op;
    for _ in 0..2 {
        restart_replicas(&mut cluster, &[A], None);
        cluster.commit_request(client);
        cluster.run_for(2 * SECOND);
    }
    assert_eq!(count_checkpoints(&cluster), 1);

    restart_replicas(&mut cluster, &[A], Some(ChangedLogic::OneReply(op)));
    assert_refuted(&mut cluster, &[A]);

    restart_replicas(&mut cluster, &[A], None);
    assert_all_respond(&mut cluster, client);
}

#[test]
fn checkpoint_that_is_saved_during_a_replay_does_not_change_its_checksum() {
    let (mut cluster, client) = start_with_large_state(3);
    let saved = cluster.get_status(C).checkpoint;
    cluster.stall_stage(C, Stage::Checkpoint);
    restart_replicas(&mut cluster, &[A, B, C], None);
    cluster.commit_request(client);
    // The comparison of the replays takes a checkpoint.
    cluster
        .wait_until(|cluster| [A, B].iter().all(|&id| cluster.get_status(id).checkpoint != saved));
    // The replay must last longer than the checkpoint takes, whichever of the two was first in the log.
    cluster.commit_request(client);
    let op = cluster.commit_request(client).op;
    cluster.run_for(2 * SECOND);

    cluster.kill_replica(C);
    cluster.resume_stage(C, Stage::Checkpoint);
    cluster.slow_stage(C, Stage::Apply, 1000);
    restart_replicas(&mut cluster, &[C], None);
    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint != saved);
    assert!(cluster.get_status(C).applied_op < op, "{cluster}");
    cluster.resume_stage(C, Stage::Apply);

    assert_all_respond(&mut cluster, client);
    assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
}

/// Returns a killed cluster of `replicas` whose replay exceeds the memory before it reaches the last digest.
fn prepare_replay_without_memory(replicas: &[ReplicaId]) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_options(create_options(replicas.len() as u8));
    replicas.iter().for_each(|&replica| cluster.stall_stage(replica, Stage::Checkpoint));
    // A digest covers a request after the `Checkpoint` entry that no replica has saved.
    for _ in 0..2 {
        cluster.commit_request(client);
        cluster.run_for(2 * SECOND);
    }
    assert_eq!(count_checkpoints(&cluster), 1);

    for &replica in replicas {
        cluster.kill_replica(replica);
        cluster.resume_stage(replica, Stage::Checkpoint);
        cluster.set_max_unsaved_bytes(replica, 256);
    }
    (cluster, client)
}

#[test]
fn changed_binary_that_lacks_memory_before_the_last_digest_saves_no_checkpoint() {
    for replicas in [&[A][..], &[A, B, C]] {
        let (mut cluster, client) = prepare_replay_without_memory(replicas);
        restart_replicas(&mut cluster, replicas, Some(ChangedLogic::Replies));

        let lease = Duration::from_millis(cluster.get_options().protocol.checkpoint_lease_ms);
        cluster.run_for(lease);
        assert_refuted(&mut cluster, replicas);
        assert!(
            replicas.iter().all(|&id| cluster.get_status(id).checkpoint.head.op == OpNumber(0))
        );

        restart_replicas(&mut cluster, replicas, None);
        assert_all_respond(&mut cluster, client);
    }
}

#[test]
fn reply_waits_for_the_commit_of_its_digest() {
    for has_verified_logic in [false, true] {
        let mut options = create_options(3);
        options.protocol.has_verified_logic = has_verified_logic;
        let (mut cluster, client) = start_with_options(options);
        cluster.run_for(2 * SECOND);
        let digests = cluster.drop_packets(|packet| {
            find_entries(packet)
                .is_some_and(|entries| entries.iter().any(|entry| entry.find_digest().is_some()))
        });
        let op = cluster.get_commit() + 1;
        let call = cluster.submit_request(client);
        cluster.wait_until(|cluster| cluster.get_status(A).applied_op >= op);
        let read = cluster.start_read(client, A);
        cluster.run_for(4 * compute_latency_bound(&cluster));
        let have_results = [call, read].map(|call| cluster.get_result(call).is_some());
        assert_eq!(have_results, [has_verified_logic; 2]);

        cluster.remove_rule(digests);
        assert_eq!(cluster.wait_for_reply(call).state, cluster.wait_for_reply(read).state);
    }
}

#[test]
fn checkpoint_is_saved_after_the_commit_of_its_digest() {
    for has_verified_logic in [false, true] {
        let mut options = create_options(3);
        options.protocol.has_verified_logic = has_verified_logic;
        let (mut cluster, client) = start_with_options(options);
        cluster.run_for(2 * SECOND);
        [A, B].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
        let op = cluster.commit_request(client).op;
        cluster.run_for(10 * SECOND);
        assert!(cluster.get_status(C).checkpoint.head.op < op, "{cluster}");

        cluster.resume_stage(B, Stage::Checkpoint);
        cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op > op);
        let stored = cluster.get_disk(C).scan_log().unwrap().get_stored_state().clone();
        assert!(stored.durable_state.results.certifies_checkpoint(&stored.checkpoint));
    }
}

#[test]
fn replay_that_lacks_memory_before_the_last_digest_saves_its_checkpoint_without_a_timeout() {
    for replicas in [&[A][..], &[A, B, C]] {
        let (mut cluster, client) = prepare_replay_without_memory(replicas);
        restart_replicas(&mut cluster, replicas, None);

        let are_ready =
            |cluster: &Cluster| replicas.iter().all(|&id| cluster.get_status(id).is_ready());
        assert!(cluster.run_until(5 * SECOND, are_ready), "{cluster}");
        assert_all_respond(&mut cluster, client);
    }
}

#[test]
fn checkpoint_of_a_minority_does_not_replace_the_replay_of_the_majority() {
    let (mut cluster, client) = start_with_options(create_short_lease_options(3));
    cluster.run_for(2 * SECOND);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.stall_stage(B, Stage::Checkpoint);
    cluster.set_nondeterminism(C, Some(Nondeterminism::State));
    let op = cluster.commit_request(client).op;
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_status(C).checkpoint.head.op > op);
    cluster.set_nondeterminism(C, None);

    for replica in [A, B, C] {
        cluster.kill_replica(replica);
        cluster.resume_stage(replica, Stage::Checkpoint);
    }
    restart_replicas(&mut cluster, &[A, B, C], None);

    wait_for_mismatch(&mut cluster, C, false);
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
    assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
}

/// Returns a killed cluster in which only C has saved the last two checkpoints.
pub(crate) fn prepare_minority_checkpoints(
    nondeterminism: Option<Nondeterminism>,
) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_options(create_short_lease_options(3));
    let command =
        OperatorCommand::Handover { view: cluster.get_status(A).view, successor: Some(C) };
    cluster.send_operator_command(client, A, &command);
    cluster.wait_until(|cluster| cluster.find_primary() == Some(C));
    cluster.run_for(2 * SECOND);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.stall_stage(B, Stage::Checkpoint);
    cluster.set_nondeterminism(C, nondeterminism);
    for _ in 0..2 {
        let op = cluster.commit_request(client).op;
        cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op > op);
    }
    cluster.set_nondeterminism(C, None);
    for replica in [A, B, C] {
        cluster.kill_replica(replica);
        cluster.resume_stage(replica, Stage::Checkpoint);
    }
    (cluster, client)
}

#[test]
fn minority_that_has_forgotten_a_digest_neither_replaces_the_majority_nor_answers() {
    for delay in [Duration::ZERO, 3 * SECOND] {
        let (mut cluster, _) = prepare_minority_checkpoints(Some(Nondeterminism::State));
        let is_minority_ready =
            |cluster: &Cluster| cluster.is_running(C) && cluster.get_status(C).is_ready();
        restart_replicas(&mut cluster, &[A, C], None);
        assert!(!cluster.run_until(delay, is_minority_ready), "{cluster}");
        restart_replicas(&mut cluster, &[B], None);
        assert!(!cluster.run_until(5 * SECOND, is_minority_ready), "{cluster}");

        assert!(!cluster.is_running(C) && cluster.get_status(A).is_ready(), "{cluster}");
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
    }
}

#[test]
fn majority_replays_up_to_the_checkpoint_of_a_correct_minority() {
    for replicas in [&[A, C][..], &[A, B, C]] {
        let (mut cluster, client) = prepare_minority_checkpoints(None);
        restart_replicas(&mut cluster, replicas, None);
        let are_ready =
            |cluster: &Cluster| replicas.iter().all(|&id| cluster.get_status(id).is_ready());
        assert!(cluster.run_until(5 * SECOND, are_ready), "{cluster}");
        let answer = cluster.commit_request(client);
        cluster.assert_state(client, answer);
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
    }
}

#[test]
fn orderly_shutdown_under_load_leaves_no_executed_request_to_replay() {
    let orders: [&[&[ReplicaId]]; 4] =
        [&[&[A]], &[&[A, B, C]], &[&[A], &[B], &[C]], &[&[C], &[B], &[A]]];
    for order in orders {
        let replicas = order.concat();
        let (mut cluster, client) = start_with_large_state(replicas.len() as u8);
        let calls: Vec<_> = (0..2000).map(|_| cluster.submit_request(client)).collect();
        cluster.wait_for_reply(calls[0]);
        for group in order {
            assert!(shut_down_replicas(&mut cluster, group) < SECOND);
        }

        let answers = calls
            .iter()
            .filter_map(|&call| cluster.get_result(call)?.as_ref().ok().map(|answer| answer.op));
        let last_op = answers.max().unwrap();
        restart_replicas(&mut cluster, &replicas, None);
        let covering = replicas
            .iter()
            .filter(|&&replica| cluster.get_status(replica).checkpoint.head.op > last_op);
        assert!(covering.count() > replicas.len() / 2, "{order:?}: {cluster}");
    }
}

#[test]
fn rolling_restart_takes_a_checkpoint_at_shutdown_only_of_a_small_state() {
    let (mut cluster, client) = start_with_options(create_options(3));
    for replica in [A, B, C] {
        shut_down_replicas(&mut cluster, &[replica]);
        restart_replicas(&mut cluster, &[replica], Some(ChangedLogic::Replies));
        assert_all_respond(&mut cluster, client);
    }

    let (mut cluster, _) = start_with_large_state(3);
    assert!(shut_down_replicas(&mut cluster, &[C]) < cluster.get_suspicion_timeout());
    cluster.run_for(SECOND);
    assert_eq!(count_checkpoints(&cluster), 1);
}

#[test]
fn shutdown_ends_without_a_quorum_and_with_a_hung_disk() {
    let (mut cluster, _) = start_with_large_state(3);
    cluster.kill_replica(B);
    cluster.kill_replica(C);
    assert!(shut_down_replicas(&mut cluster, &[A]) < SECOND / 2);

    for (replica_count, stage, max_s) in [
        (3, Stage::Write, 1),
        (3, Stage::Checkpoint, 1),
        (1, Stage::Write, 3),
        (1, Stage::Checkpoint, 9),
    ] {
        let (mut cluster, _) = start_with_options(create_options(replica_count));
        cluster.stall_stage(A, stage);
        assert!(shut_down_replicas(&mut cluster, &[A]) < max_s * SECOND, "{stage:?}");
    }
}

#[test]
fn rate_of_idle_checkpoints_follows_their_cost() {
    let clusters =
        [(start_with_options(create_options(1)), 200..=300), (start_with_large_state(1), 2..=2)];
    for ((mut cluster, client), expected_counts) in clusters {
        for _ in 0..1500 {
            cluster.commit_request(client);
            cluster.run_for(SECOND / 5);
        }
        let count = count_checkpoints(&cluster);
        assert!(expected_counts.contains(&count), "{count} checkpoints in 300 s");

        cluster.run_for(30 * SECOND);
        assert!(count_checkpoints(&cluster) <= count + 1);
    }
}

#[test]
fn small_state_gets_a_checkpoint_under_a_continuous_load() {
    let (mut cluster, client) = start_with_options(create_options(1));
    for _ in 0..300 {
        cluster.commit_request(client);
        cluster.run_for(SECOND / 20);
    }
    assert_eq!(count_checkpoints(&cluster), 1);
}

#[test]
fn checkpoint_follows_the_count_of_ops_once_a_minute() {
    let mut options = ClusterOptions { zones: vec![0], ..Default::default() };
    options.protocol.checkpoint_interval_ops = 100;
    let (mut cluster, client) = start_with_options(options);
    for (request_count, duration_s, expected_count) in
        [(50, 70, 0), (50, 1, 1), (300, 50, 1), (0, 10, 2)]
    {
        cluster.commit_requests(client, request_count);
        cluster.run_for(duration_s * SECOND);
        assert_eq!(count_checkpoints(&cluster), expected_count);
    }
}

pub(crate) const UPGRADED_EXECUTABLE_ID: u64 = 2;

pub(crate) fn restart_with_executable(cluster: &mut Cluster, replicas: &[ReplicaId], id: u64) {
    replicas.iter().for_each(|&replica| cluster.set_executable_id(replica, id));
    restart_replicas(cluster, replicas, None);
}

/// Asserts that `replicas` wait for the executable that has answered from their replay.
#[track_caller]
fn assert_replay_unconfirmed(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    let is_any_ready =
        |cluster: &Cluster| replicas.iter().any(|&id| cluster.get_status(id).is_ready());
    let lease = Duration::from_millis(cluster.get_options().protocol.checkpoint_lease_ms);
    assert!(!cluster.run_until(lease + 5 * SECOND, is_any_ready), "{cluster}");
    for &replica in replicas {
        assert_eq!(cluster.get_status(replica).wait_reason, Some(WaitReason::ReplayCheck));
    }
}

#[test]
fn changed_executable_is_refused_after_a_crash_until_it_is_reverted_or_accepted() {
    for (replica_count, is_accepted) in
        [1, 2, 3, 6].map(|count| [(count, false), (count, true)]).concat()
    {
        let (mut cluster, client) = start_with_large_state(replica_count);
        let replicas: Vec<_> = cluster.iter_replicas().collect();
        let saved = cluster.get_status(A).checkpoint;
        restart_with_executable(&mut cluster, &replicas, UPGRADED_EXECUTABLE_ID);
        assert_replay_unconfirmed(&mut cluster, &replicas);
        restart_replicas(&mut cluster, &replicas, None);
        assert_replay_unconfirmed(&mut cluster, &replicas);
        for &replica in &replicas {
            assert_eq!(
                cluster.get_disk(replica).scan_log().unwrap().get_stored_state().checkpoint,
                saved
            );
        }

        if is_accepted {
            keep_state(&mut cluster, A);
        } else {
            restart_with_executable(&mut cluster, &replicas, 1);
        }
        assert_all_respond(&mut cluster, client);
    }
}

#[test]
fn changed_executable_is_compared_with_an_unchanged_majority_after_a_crash() {
    for change in [None, Some(ChangedLogic::State)] {
        let (mut cluster, client) = start_with_large_state(3);
        cluster.set_executable_id(C, UPGRADED_EXECUTABLE_ID);
        restart_replicas(&mut cluster, &[A, B], None);
        restart_replicas(&mut cluster, &[C], change);
        match change {
            None => assert_all_respond(&mut cluster, client),
            Some(_) => wait_for_mismatch(&mut cluster, C, false),
        }
    }
}

#[test]
fn replica_that_was_upgraded_first_does_not_accept_the_requests_that_it_missed() {
    let (mut cluster, client) = start_with_large_state(3);
    restart_with_executable(&mut cluster, &[C], UPGRADED_EXECUTABLE_ID);
    assert_all_respond(&mut cluster, client);
    cluster.kill_replica(C);
    cluster.commit_request(client);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_replay_unconfirmed(&mut cluster, &[A, B, C]);

    restart_with_executable(&mut cluster, &[A, B], 1);
    assert_all_respond(&mut cluster, client);
}

#[test]
fn rolling_upgrade_needs_no_consent_while_the_witnesses_are_slow() {
    let (mut cluster, client) = start_with_large_state(3);
    let lease = Duration::from_millis(cluster.get_options().protocol.checkpoint_lease_ms);
    for (replica, peers) in [(A, [B, C]), (B, [A, C]), (C, [A, B])] {
        peers.iter().for_each(|&peer| cluster.stall_stage(peer, Stage::Checkpoint));
        restart_with_executable(&mut cluster, &[replica], UPGRADED_EXECUTABLE_ID);
        cluster.run_for(lease + 5 * SECOND);
        assert_eq!(cluster.get_status(replica).wait_reason, Some(WaitReason::ReplayCheck));
        peers.iter().for_each(|&peer| cluster.resume_stage(peer, Stage::Checkpoint));
        assert_all_respond(&mut cluster, client);
    }
}

#[test]
fn upgrade_after_an_orderly_shutdown_under_load_needs_no_consent() {
    for (replica_count, step) in [(1, 1), (2, 1), (3, 1), (3, 2), (3, 3), (5, 1), (6, 1), (6, 4)] {
        for is_reversed in [false, true] {
            let (mut cluster, client) = start_with_large_state(replica_count);
            let mut replicas: Vec<_> = cluster.iter_replicas().collect();
            if is_reversed {
                replicas.reverse();
            }
            for group in replicas.chunks(step) {
                (0..200).for_each(|_| _ = cluster.submit_request(client));
                shut_down_replicas(&mut cluster, group);
                // The remaining replicas may append these requests, even if they cannot commit them.
                (0..5).for_each(|_| _ = cluster.submit_request(client));
                cluster.run_for(SECOND / 2);
            }

            restart_with_executable(&mut cluster, &replicas, UPGRADED_EXECUTABLE_ID);
            assert_all_respond(&mut cluster, client);
        }
    }
}

#[test]
fn verified_logic_needs_no_consent_after_a_crash() {
    let mut options = create_options(3);
    options.protocol.has_verified_logic = true;
    let (mut cluster, client) = start_with_options(options);
    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_all_respond(&mut cluster, client);
    assert!(cluster.count_event(TraceEvent::AcceptedUncomparedReplay) > 0);
}

/// Returns a cluster in which the `restarted` replicas have restored a checkpoint in turn, and later ones have agreed.
/// The client reaches only A.
fn start_with_restored_replicas(
    restarted: &[ReplicaId],
    has_verified_logic: bool,
) -> (Cluster, ClientId) {
    let mut options = create_options(3);
    options.protocol.has_verified_logic = has_verified_logic;
    let (mut cluster, client) = start_with_options(options);
    for &replica in restarted {
        cluster.run_for(2 * SECOND);
        restart_replicas(&mut cluster, &[replica], None);
        assert_all_respond(&mut cluster, client);
    }
    cluster.drop_packets(|packet| {
        [A, B, C].iter().all(|&replica| packet.source != replica) && packet.destination != A
    });
    cluster.commit_request(client);
    cluster.run_for(2 * SECOND);
    (cluster, client)
}

#[test]
fn incompletely_restored_replica_sends_nothing_that_the_longest_running_one_contradicts() {
    for (restarted, has_verified_logic) in
        [(&[A][..], false), (&[A, B], false), (&[B, A], false), (&[A], true)]
    {
        let (mut cluster, client) = start_with_restored_replicas(restarted, has_verified_logic);
        let outputs = cluster.drop_packets(|packet| {
            matches!(packet.message.payload, Payload::Reply(..) | Payload::ReadReply(..))
        });
        restarted
            .iter()
            .for_each(|&id| cluster.set_nondeterminism(id, Some(Nondeterminism::Restore)));
        let op = cluster.get_status(A).applied_op;
        cluster.submit_request(client);
        cluster.wait_until(|cluster| cluster.get_status(A).applied_op > op);
        cluster.start_read(client, A);
        cluster.run_for(2 * SECOND);

        assert_eq!(cluster.list_senders(outputs).contains(&A), has_verified_logic, "{cluster}");
        assert!(!cluster.is_running(A) || !cluster.get_status(A).is_ready(), "{cluster}");
    }
}

#[test]
fn restored_replica_replies_without_a_tick_and_while_the_longest_running_one_is_slow_or_down() {
    let (mut cluster, client) = start_with_restored_replicas(&[B, A], false);
    let tick = Duration::from_millis(cluster.get_options().protocol.heartbeat_interval_ms);
    let measure_requests = |cluster: &mut Cluster, client| {
        let start = cluster.get_time();
        (0..100).for_each(|_| _ = cluster.commit_request(client));
        (cluster.get_time() - start) / 100
    };
    let (mut unchecked_cluster, unchecked_client) = start_with_restored_replicas(&[B, A], true);
    let unchecked_latency = measure_requests(&mut unchecked_cluster, unchecked_client);
    let latency = measure_requests(&mut cluster, client);
    assert!(latency < unchecked_latency + tick / 2, "{latency:?} instead of {unchecked_latency:?}");

    cluster.stall_stage(C, Stage::Apply);
    cluster.commit_request(client);
    cluster.resume_stage(C, Stage::Apply);
    cluster.commit_request(client);
    cluster.kill_replica(C);
    let answer = cluster.commit_request(client);
    let read = cluster.start_read(client, A);
    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

#[test]
fn unchanged_majority_of_a_view_does_not_accept_the_requests_that_it_missed() {
    let (mut cluster, client) = start_with_large_state(5);
    let replicas: Vec<_> = cluster.iter_replicas().collect();
    for replica in [B, C] {
        restart_with_executable(&mut cluster, &[replica], UPGRADED_EXECUTABLE_ID);
        assert_all_respond(&mut cluster, client);
    }
    [B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.commit_request(client);
    replicas[3..].iter().for_each(|&replica| cluster.kill_replica(replica));

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert!(
        !cluster.run_until(5 * SECOND, |cluster| cluster.get_status(B).is_ready()),
        "{cluster}"
    );
}

#[test]
fn bare_majority_with_a_lagging_replica_answers_after_an_orderly_upgrade() {
    let (mut cluster, client) = start_with_options(create_options(3));
    shut_down_replicas(&mut cluster, &[B]);
    for _ in 0..3 {
        cluster.commit_request(client);
        cluster.run_for(2 * SECOND);
    }
    shut_down_replicas(&mut cluster, &[A, C]);
    cluster.run_for(SECOND);

    restart_with_executable(&mut cluster, &[A, B], UPGRADED_EXECUTABLE_ID);
    assert!(
        cluster.run_until(15 * SECOND, |cluster| cluster.get_status(A).is_ready()),
        "{cluster}"
    );
}

#[test]
fn bare_majority_answers_after_an_orderly_upgrade_under_load() {
    for replica_count in [3, 5] {
        for (step, is_reversed) in [(1, false), (1, true), (2, true), (3, false)] {
            let (mut cluster, client) = start_with_large_state(replica_count);
            let mut running: Vec<_> = cluster.iter_replicas().collect();
            let absent = running.split_off(running.len() / 2 + 1);
            shut_down_replicas(&mut cluster, &absent);
            cluster.commit_request(client);
            if is_reversed {
                running.reverse();
            }
            for group in running.chunks(step) {
                (0..200).for_each(|_| _ = cluster.submit_request(client));
                shut_down_replicas(&mut cluster, group);
                (0..5).for_each(|_| _ = cluster.submit_request(client));
                cluster.run_for(SECOND / 2);
            }

            restart_with_executable(&mut cluster, &running, UPGRADED_EXECUTABLE_ID);
            let are_ready = |cluster: &Cluster| {
                running
                    .iter()
                    .all(|&id| cluster.is_running(id) && cluster.get_status(id).is_ready())
            };
            assert!(cluster.run_until(15 * SECOND, are_ready), "{running:?}, {step}: {cluster}");
            let answer = cluster.commit_request(client);
            cluster.assert_state(client, answer);
        }
    }
}

/// Clients may have read the state of either executable.
#[test]
fn crash_in_a_rolling_upgrade_needs_both_executables() {
    for (first_id, second_id) in [(1, UPGRADED_EXECUTABLE_ID), (UPGRADED_EXECUTABLE_ID, 1)] {
        let (mut cluster, client) = start_with_large_state(3);
        restart_with_executable(&mut cluster, &[A], UPGRADED_EXECUTABLE_ID);
        assert_all_respond(&mut cluster, client);
        cluster.commit_request(client);
        cluster.kill_replica(B);

        restart_with_executable(&mut cluster, &[A, C], first_id);
        assert_replay_unconfirmed(&mut cluster, &[A, C]);

        restart_with_executable(&mut cluster, &[C], second_id);
        let answer = cluster.commit_request(client);
        cluster.assert_state(client, answer);
    }
}

#[test]
fn checkpoint_is_certified_without_slow_standbys() {
    for (voter_count, standby_count) in [(1, 1), (3, 3), (1, 2)] {
        let (mut cluster, client) = start_with_options(create_options(voter_count + standby_count));
        let replicas: Vec<_> = cluster.iter_replicas().collect();
        let (voters, standbys) = replicas.split_at(voter_count.into());
        for count in (voters.len()..replicas.len()).rev() {
            cluster.commit_membership(&replicas[..count], &replicas[count..]);
        }
        cluster.run_for(2 * SECOND);
        standbys.iter().for_each(|&id| cluster.stall_stage(id, Stage::Checkpoint));
        let op = cluster.commit_request(client).op;
        cluster.wait_until(|cluster| cluster.get_status(A).checkpoint.head.op > op);

        let stored = cluster.get_disk(A).scan_log().unwrap().get_stored_state().clone();
        assert!(stored.durable_state.results.certifies_checkpoint(&stored.checkpoint), "{cluster}");
    }
}

#[test]
fn replaced_disk_does_not_count_as_an_unchanged_executable() {
    let (mut cluster, client) = start_with_large_state(3);
    restart_with_executable(&mut cluster, &[C], UPGRADED_EXECUTABLE_ID);
    assert_all_respond(&mut cluster, client);
    cluster.kill_replica(C);
    cluster.commit_request(client);
    [A, B].into_iter().for_each(|replica| cluster.kill_replica(replica));
    cluster.erase_disk(B);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    assert_replay_unconfirmed(&mut cluster, &[A, B, C]);

    restart_with_executable(&mut cluster, &[A, B], 1);
    assert_all_respond(&mut cluster, client);
}

#[test]
fn lagging_replica_of_a_bare_majority_becomes_ready_after_an_orderly_upgrade() {
    let (mut cluster, client) = start_with_options(create_options(5));
    shut_down_replicas(&mut cluster, &[B]);
    for _ in 0..3 {
        cluster.commit_request(client);
        cluster.run_for(2 * SECOND);
    }
    let running: Vec<_> = cluster.iter_replicas().filter(|&replica| replica != B).collect();
    shut_down_replicas(&mut cluster, &running);
    cluster.run_for(SECOND);

    restart_with_executable(&mut cluster, &[A, B, C], UPGRADED_EXECUTABLE_ID);
    let are_ready =
        |cluster: &Cluster| [A, B, C].iter().all(|&id| cluster.get_status(id).is_ready());
    assert!(cluster.run_until(15 * SECOND, are_ready), "{cluster}");
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
}

#[test]
fn wrong_minority_does_not_answer_after_a_timeout_without_an_upgrade() {
    let (mut cluster, _) = prepare_minority_checkpoints(Some(Nondeterminism::State));
    restart_replicas(&mut cluster, &[A, C], None);
    let is_minority_ready = |cluster: &Cluster| cluster.get_status(C).is_ready();
    assert!(!cluster.run_until(30 * SECOND, is_minority_ready), "{cluster}");
}

/// A and C are a majority of the members, but every replication quorum includes B, which saves no checkpoint on its way
/// to theirs.
#[test]
fn changed_executable_with_an_older_checkpoint_does_not_block_its_unchanged_peers() {
    for (zones, has_standby) in [(vec![0, 1, 0], false), (vec![0, 1, 2], true)] {
        let options = ClusterOptions { zones, ..create_options(3) };
        let (mut cluster, client) = start_with_options(options.with_checkpoints());
        if has_standby {
            cluster.commit_membership(&[A, B], &[C]);
        }
        cluster.commit_checkpoint(client, &[A, B, C]);
        cluster.stall_stage(B, Stage::Checkpoint);
        (0..3).for_each(|_| _ = cluster.commit_checkpoint(client, &[A, C]));
        [A, B, C].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.resume_stage(B, Stage::Checkpoint);
        cluster.set_executable_id(B, UPGRADED_EXECUTABLE_ID);

        [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));

        let are_all_ready =
            |cluster: &Cluster| [A, B, C].into_iter().all(|id| cluster.get_status(id).is_ready());
        assert!(cluster.run_until(120 * SECOND, are_all_ready), "{cluster}");
        assert_all_respond(&mut cluster, client);
    }
}
