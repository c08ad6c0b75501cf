//! Replicas whose states have diverged, the digests that refute them, and `keep-state`.

use vsrlog_client_core::{CallError, ReadTarget};
use vsrlog_core::{FatalError, TraceEvent, WaitReason};
use vsrlog_format::message::{Payload, RejectionReason};
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, B, C, CallOptions, ClientId, Cluster, ClusterOptions, HistoryOptions, Nondeterminism, Stage,
};
use vsrlog_storage::{Disk, format_history_file_name};

use crate::history::{commit_checkpoints, create_options, get_history};
use crate::replay::create_short_lease_options;
use crate::script::*;

#[test]
fn repairable_checkpoint_is_not_replaced_by_a_diverged_one_with_a_lost_segment() {
    let history =
        Some(HistoryOptions { has_archive: true, resident_count: 2, ..Default::default() });
    let options = ClusterOptions { zones: vec![0, 1, 2], history, ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.crash_replica(C);
    cluster.hide_checkpoint_digests();
    // Only the primary A uploads its variant of the segment.
    cluster.set_nondeterminism(A, Some(Nondeterminism::State));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.run_for_timeouts(16);
    let [archived, lost] = [A, B].map(|replica| *cluster.list_segments(replica).last().unwrap());
    assert_ne!(archived, lost);
    assert_eq!(cluster.list_objects().last(), Some(&(archived, true)));
    let checkpoint = cluster.get_status(A).checkpoint;

    // The repair from the archive takes longer than a transfer, and B cannot copy A's checkpoint yet.
    cluster.stall_stage(A, Stage::History);
    let rule = cluster
        .drop_packets(match_packets!(Payload::RequestChunk(_), |packet| packet.destination == A));
    // Each call damages a random block.
    for _ in 0..16 {
        assert!([A, B].into_iter().all(|replica| cluster.corrupt_segment(replica, lost.number)));
    }
    let call = cluster.submit_request(client);
    let is_blocked = |cluster: &Cluster, id| cluster.get_status(id).damaged_chunk_count > 0;
    cluster.wait_until(|cluster| is_blocked(cluster, A) && is_blocked(cluster, B));
    cluster.run_for_timeouts(64);
    assert_eq!(cluster.get_status(A).checkpoint, checkpoint);

    cluster.resume_stage(A, Stage::History);
    cluster.remove_rule(rule);
    cluster
        .wait_until(|cluster| cluster.get_result(call).is_some() && cluster.has_converged(&[A, B]));
    cluster.commit_request(client);
    assert!(cluster.list_segments(B).contains(&archived));
}

#[test]
fn transfer_of_a_diverged_checkpoint_keeps_the_saved_segments_until_it_is_saved() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..create_options(false) };
    options.protocol.scrub_interval_ms = 100;
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.crash_replica(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    cluster.hide_checkpoint_digests();
    commit_checkpoints(&mut cluster, client, &[A, B], 3);
    cluster.run_for_timeouts(16);
    let [fetched, saved] = [A, B].map(|replica| cluster.list_segments(replica));
    assert_ne!(fetched, saved);

    // B loses the chunks that only it has, so it fetches the checkpoint of A.
    let [checkpoint, own_checkpoint] = [A, B].map(|replica| cluster.get_status(replica).checkpoint);
    for id in cluster.list_checkpoint_chunks(&own_checkpoint) {
        if !cluster.list_checkpoint_chunks(&checkpoint).contains(&id) {
            cluster.corrupt_chunk(B, id);
        }
    }
    cluster.wait_until(|cluster| cluster.get_status(B).transfer.is_some());
    cluster.stall_stage(B, Stage::Write);
    cluster.wait_until(|cluster| cluster.count_event(TraceEvent::InstalledCheckpoint) == 1);

    assert_eq!(cluster.list_segments(B), saved);
    assert_eq!(cluster.select_stored_segments(B, &saved), saved);

    // After a crash, the fetched segments are complete without a peer.
    cluster.stall_stage(B, Stage::History);
    cluster.resume_stage(B, Stage::Write);
    cluster.wait_until(|cluster| cluster.get_status(B).checkpoint == checkpoint);
    cluster.crash_replica(A);
    cluster.restart_replica(B);
    assert!(cluster.read_whole_history(B));
    cluster.resume_stage(B, Stage::History);
    let is_staged = |name: &String| name.ends_with(".staged");
    cluster.wait_until(|cluster| !cluster.get_disk(B).list_files().unwrap().iter().any(is_staged));
    assert_eq!(cluster.select_stored_segments(B, &fetched), fetched);
}

/// C restores a checkpoint that B had too, so it has not copied the difference from A.
#[test]
fn diverged_replica_is_stopped_by_a_majority_with_a_restarted_replica() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.crash_replica(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    cluster.run_for_timeouts(1);
    cluster.stall_stage(A, Stage::Checkpoint);
    cluster.commit_checkpoint(client, &[B]);

    cluster.restart_replica(C);
    cluster.run_for_timeouts(16);
    cluster.resume_stage(A, Stage::Checkpoint);
    cluster.commit_checkpoint(client, &[A, C]);
    cluster.run_for_timeouts(16);

    assert_eq!(cluster.get_status(C).transfer_count, 0);
    assert_eq!(cluster.get_status(C).checkpoint, cluster.get_status(A).checkpoint);
    assert!(!cluster.is_running(B), "the diverged replica is still running");
}

/// Starts three replicas that have run through one checkpoint.
fn start_with_checkpoint() -> (Cluster, ClientId) {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let mut options = options.with_checkpoints();
    // No checkpoint becomes due by size.
    options.protocol.checkpoint_interval_bytes = 1 << 20;
    options.protocol.checks_replay = true;
    options.storage.log_retention = 1 << 30;
    let (mut cluster, client) = start_with_options(options);
    take_checkpoint(&mut cluster, client, &[A, B, C]);
    (cluster, client)
}

/// Commits a request and a checkpoint, and waits until `replicas` have compared that.
fn take_checkpoint(cluster: &mut Cluster, client: ClientId, replicas: &[ReplicaId]) {
    let op = cluster.commit_request(client).op;
    let command = OperatorCommand::TakeCheckpoint;
    cluster.send_operator_command(client, cluster.find_primary().unwrap(), &command);
    cluster.wait_until(|cluster| {
        replicas.iter().all(|&id| cluster.get_status(id).checkpoint.head.op > op)
    });
    cluster.run_for_timeouts(2);
}

/// Commits a request and a `Checkpoint` entry, whose checkpoint need not be certified.
fn write_checkpoint(cluster: &mut Cluster, client: ClientId) {
    cluster.commit_request(client);
    let command = OperatorCommand::TakeCheckpoint;
    cluster.send_operator_command(client, cluster.find_primary().unwrap(), &command);
    cluster.run_for_timeouts(16);
}

fn restart_replicas(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    replicas.iter().for_each(|&replica| cluster.crash_replica(replica));
    replicas.iter().for_each(|&replica| cluster.restart_replica(replica));
    cluster.run_for_timeouts(16);
}

/// Lets the running replicas apply a request, which need not be answered.
fn apply_request(cluster: &mut Cluster, client: ClientId) {
    let timeout = cluster.get_suspicion_timeout() * 8;
    cluster.submit_request_with(client, CallOptions { timeout, ..Default::default() });
    cluster.run_for_timeouts(16);
}

#[track_caller]
fn assert_disputed(cluster: &mut Cluster, client: ClientId, replicas: &[ReplicaId]) {
    for &replica in replicas {
        assert!(cluster.is_running(replica), "replica {replica} has stopped");
        let status = cluster.get_status(replica);
        assert_eq!((status.wait_reason, status.is_serving), (Some(WaitReason::Diverged), false));
    }
    let options =
        CallOptions { timeout: cluster.get_suspicion_timeout() * 8, ..Default::default() };
    let mut calls = vec![(cluster.submit_request_with(client, options), RejectionReason::Diverged)];
    for &replica in replicas {
        let call = cluster.start_read_with(client, ReadTarget::Replica(replica), options);
        calls.push((call, RejectionReason::ReadDiverged));
    }
    cluster.run_for_timeouts(16);
    for (call, reason) in calls {
        let result = cluster.get_result(call);
        assert!(
            matches!(&result, Some(Err(CallError::Timeout { last_rejection, .. })) if *last_rejection == Some(reason)),
            "{result:?} is no timeout after {reason:?}"
        );
    }
}

#[track_caller]
fn assert_serving(cluster: &mut Cluster, client: ClientId, replicas: &[ReplicaId]) {
    cluster.commit_request(client);
    cluster.run_for_timeouts(16);
    for &replica in replicas {
        let status = cluster.get_status(replica);
        assert_eq!((status.wait_reason, status.divergence), (None, None), "replica {replica}");
        let call = cluster.start_read(client, replica);
        cluster.wait_for_reply(call);
    }
}

#[track_caller]
fn assert_outvoted(cluster: &Cluster, replica: ReplicaId) {
    let error = cluster.find_fatal_error(replica);
    assert!(
        matches!(error, Some(FatalError::Diverged(_) | FatalError::ReplayMismatch(_))),
        "replica {replica} has {error:?}"
    );
}

fn keep_state(cluster: &mut Cluster, replica: ReplicaId) {
    for _ in 0..2 {
        cluster.send_keep_state(replica);
        cluster.run_for_timeouts(8);
    }
}

/// Returns a cluster in which B differs from A while C is down.
fn start_dispute_of_two() -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_checkpoint();
    cluster.crash_replica(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
    apply_request(&mut cluster, client);
    cluster.set_nondeterminism(B, None);
    (cluster, client)
}

/// Returns a cluster in which A and B have the same error, because they have restored a checkpoint.
fn start_dispute_with_restored_majority() -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_checkpoint();
    for replica in [A, B] {
        cluster.set_nondeterminism(replica, Some(Nondeterminism::Restore));
        restart_replicas(&mut cluster, &[replica]);
    }
    apply_request(&mut cluster, client);
    (cluster, client)
}

#[test]
fn two_differing_replicas_refuse_clients_until_the_third_decides() {
    let (mut cluster, client) = start_dispute_of_two();
    assert_disputed(&mut cluster, client, &[A, B]);

    restart_replicas(&mut cluster, &[C]);

    assert_outvoted(&cluster, B);
    assert_serving(&mut cluster, client, &[A, C]);
}

#[test]
fn restarted_replica_is_outvoted_before_it_saves_a_differing_checkpoint() {
    let (mut cluster, client) = start_with_checkpoint();
    cluster.set_nondeterminism(C, Some(Nondeterminism::State));
    restart_replicas(&mut cluster, &[C]);
    let checkpoint = cluster.get_status(C).checkpoint;

    [A, B].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    cluster.commit_request(client);
    cluster.send_operator_command(client, A, &OperatorCommand::TakeCheckpoint);
    cluster.run_for_timeouts(8);
    assert_eq!(cluster.get_status(C).checkpoint, checkpoint);
    [A, B].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    cluster.run_for_timeouts(16);
    assert_outvoted(&cluster, C);

    // The logged digest needs no witness.
    cluster.drop_packets(match_packets!(Payload::Chunk(..)));
    restart_replicas(&mut cluster, &[A, B, C]);
    let status = cluster.get_status(C);
    assert_eq!((status.checkpoint, status.is_state_refused), (checkpoint, true));

    cluster.set_nondeterminism(C, None);
    restart_replicas(&mut cluster, &[C]);
    assert_serving(&mut cluster, client, &[A, B, C]);
    assert_eq!(cluster.get_status(C).transfer_count, 0);
}

#[test]
fn restored_majority_does_not_outvote_a_replica_that_ran_through_its_checkpoint() {
    let (mut cluster, client) = start_dispute_with_restored_majority();
    assert_disputed(&mut cluster, client, &[A, B, C]);

    [A, B].into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
    keep_state(&mut cluster, C);

    assert_eq!([A, B, C].map(|replica| cluster.get_status(replica).transfer_count), [1, 1, 0]);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn primary_that_ran_through_the_checkpoint_is_not_outvoted_while_it_applies() {
    let (mut cluster, client) = start_with_checkpoint();
    for replica in [B, C] {
        cluster.set_nondeterminism(replica, Some(Nondeterminism::Restore));
        restart_replicas(&mut cluster, &[replica]);
    }
    assert_eq!(cluster.find_primary(), Some(A));

    cluster.stall_stage(A, Stage::Apply);
    let timeout = cluster.get_suspicion_timeout();
    cluster.submit_request_with(client, CallOptions { timeout, ..Default::default() });
    cluster.run_for(timeout / 2);
    cluster.resume_stage(A, Stage::Apply);
    cluster.run_for_timeouts(16);

    assert_disputed(&mut cluster, client, &[A, B, C]);
}

#[test]
fn dispute_outlasts_the_silence_of_the_differing_replica() {
    let (mut cluster, client) = start_dispute_with_restored_majority();

    cluster.pause_replica(C);
    cluster.run_for_timeouts(64);
    assert_disputed(&mut cluster, client, &[A, B]);

    cluster.resume_replica(C);
    cluster.run_for_timeouts(16);
    assert_disputed(&mut cluster, client, &[A, B, C]);
    [A, B].into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
    keep_state(&mut cluster, C);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn dispute_outlasts_restarts_during_the_silence_of_the_differing_replica() {
    for kept in [A, C] {
        let (mut cluster, client) = start_dispute_with_restored_majority();
        cluster.pause_replica(C);
        for replica in [A, B, A] {
            cluster.restart_process(replica);
            cluster.run_for_timeouts(16);
        }
        let options =
            CallOptions { timeout: cluster.get_suspicion_timeout() * 32, ..Default::default() };
        let calls = [A, B]
            .map(|replica| cluster.start_read_with(client, ReadTarget::Replica(replica), options));
        cluster.run_for_timeouts(64);
        for (replica, call) in [A, B].into_iter().zip(calls) {
            assert_eq!(cluster.get_status(replica).wait_reason, Some(WaitReason::Diverged));
            assert!(matches!(cluster.get_result(call), Some(Err(CallError::Timeout { .. }))));
        }

        [A, B].into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
        if kept == C {
            cluster.resume_replica(C);
            cluster.run_for_timeouts(16);
        }
        keep_state(&mut cluster, kept);
        assert_serving(&mut cluster, client, &[A, B]);
        cluster.crash_replica(C);
        [A, B].into_iter().for_each(|replica| cluster.restart_process(replica));
        assert_serving(&mut cluster, client, &[A, B]);
    }
}

#[test]
fn majority_can_be_kept_after_the_differing_replica_has_crashed() {
    let (mut cluster, client) = start_dispute_with_restored_majority();
    cluster.crash_replica(C);
    cluster.run_for_timeouts(64);
    assert_disputed(&mut cluster, client, &[A, B]);

    [A, B].into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
    keep_state(&mut cluster, A);

    assert_serving(&mut cluster, client, &[A, B]);
}

#[test]
fn dispute_outlasts_the_restarts_of_the_restored_replicas() {
    let (mut cluster, client) = start_dispute_with_restored_majority();
    let command = OperatorCommand::TakeCheckpoint;
    cluster.send_operator_command(client, cluster.find_primary().unwrap(), &command);
    cluster.run_for_timeouts(8);
    let checkpoint = cluster.get_status(C).checkpoint;

    for replica in [A, B] {
        restart_replicas(&mut cluster, &[replica]);
        assert!([A, B].iter().all(|&id| cluster.get_status(id).is_state_refused), "{cluster}");
        assert!([A, B, C].iter().all(|&id| cluster.get_status(id).checkpoint == checkpoint));
    }

    [A, B].into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
    keep_state(&mut cluster, C);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn replica_that_was_down_or_erased_adopts_the_kept_state() {
    let (mut cluster, client) = start_dispute_of_two();
    keep_state(&mut cluster, B);
    let kept = cluster.get_status(B).clone();
    assert_eq!((cluster.get_status(A).checkpoint, kept.transfer_count), (kept.checkpoint, 0));

    for is_erased in [false, true] {
        if is_erased {
            cluster.erase_disk(C);
        }
        restart_replicas(&mut cluster, &[C]);
        let status = cluster.get_status(C);
        assert_eq!((status.kept_op, status.transfer_count), (kept.kept_op, 1));
        assert_serving(&mut cluster, client, &[A, B, C]);
    }
    restart_replicas(&mut cluster, &[A, B, C]);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn kept_state_is_adopted_although_its_history_has_a_lost_segment() {
    let mut options = ClusterOptions { zones: vec![0, 1], ..create_options(false) };
    options.protocol.scrub_interval_ms = 100;
    options.protocol.checks_replay = true;
    let (mut cluster, client) = start_with_options(options);
    commit_checkpoints(&mut cluster, client, &[A, B], 3);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    write_checkpoint(&mut cluster, client);
    cluster.set_nondeterminism(B, None);
    let file_name = format_history_file_name(cluster.list_segments(A)[0].number);
    for replica in [A, B] {
        cluster.get_disk(replica).flip_bit(&file_name, 100);
    }
    cluster.run_for_timeouts(128);
    assert_eq!(get_history(&cluster, A).lost_segment_count, 1);
    assert!(cluster.get_status(B).is_state_refused);

    cluster.send_operator_command(client, A, &OperatorCommand::KeepState);
    cluster.run_for_timeouts(256);

    let (status, kept) = (cluster.get_status(B), cluster.get_status(A).checkpoint);
    assert_eq!(status.transfer_count, 1);
    assert_eq!((status.checkpoint, status.is_state_refused), (kept, false), "{cluster}");
}

#[test]
fn keep_state_has_no_effect_without_a_divergence() {
    let (mut cluster, client) = start_with_checkpoint();

    keep_state(&mut cluster, B);

    assert_eq!(cluster.count_event(TraceEvent::KeptState), 0);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn outvoted_checkpoint_is_not_saved() {
    let (mut cluster, client) = start_with_checkpoint();
    let checkpoint = cluster.get_status(B).checkpoint;
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    take_checkpoint(&mut cluster, client, &[A, C]);
    cluster.wait_until(|cluster| !cluster.is_running(B));
    cluster.set_nondeterminism(B, None);
    [A, C].into_iter().for_each(|replica| cluster.crash_replica(replica));

    let stored = cluster.get_disk(B).scan_log().unwrap().get_stored_state().clone();
    assert_eq!(stored.checkpoint, checkpoint);

    restart_replicas(&mut cluster, &[A, B, C]);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn outvoted_replica_with_an_earlier_checkpoint_returns_only_with_the_state_of_the_majority() {
    let (mut cluster, client) = start_with_checkpoint();
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
    apply_request(&mut cluster, client);
    assert_outvoted(&cluster, B);

    restart_replicas(&mut cluster, &[A, B, C]);
    assert!(!cluster.is_running(B) || cluster.get_status(B).transfer_count == 1, "{cluster}");

    cluster.set_nondeterminism(B, None);
    restart_replicas(&mut cluster, &[B]);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn refuted_checkpoint_is_no_source_of_a_transfer() {
    let (mut cluster, client) = start_with_options(create_short_lease_options(3));
    cluster.run_for_timeouts(64);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    [A, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    take_checkpoint(&mut cluster, client, &[B]);
    let op = cluster.get_status(B).checkpoint.head.op;
    // B stops only beside a peer that serves the certified results.
    let rule = cluster.drop_packets(move |packet| {
        matches!(&packet.message.payload, Payload::Heartbeat(heartbeat)
            if packet.destination == B && heartbeat.results.verified_op >= op)
    });
    [A, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    cluster.wait_until(|cluster| {
        cluster.get_status(B).divergence.is_some() && cluster.get_status(C).checkpoint.head.op == op
    });
    cluster.run_for_timeouts(2);
    [A, C].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for_timeouts(2);
    cluster.remove_rule(rule);
    assert!(cluster.corrupt_chunk(
        C,
        cluster.get_disk(C).scan_log().unwrap().get_stored_state().checkpoint.manifest
    ));
    cluster.restart_replica(C);
    cluster.run_for_timeouts(64);

    assert!(cluster.is_running(B));
    assert_eq!(cluster.get_status(C).transfer_count, 0);
}

#[test]
fn checkpoint_that_differs_from_a_restored_majority_is_disputed_until_one_is_kept() {
    let (mut cluster, client) = start_with_checkpoint();
    [A, B].into_iter().for_each(|replica| restart_replicas(&mut cluster, &[replica]));
    cluster.set_nondeterminism(C, Some(Nondeterminism::Snapshots));

    write_checkpoint(&mut cluster, client);

    assert_disputed(&mut cluster, client, &[A, B, C]);
    cluster.set_nondeterminism(C, None);
    keep_state(&mut cluster, C);
    assert_serving(&mut cluster, client, &[A, B, C]);
}

#[test]
fn two_differing_states_refuse_clients_until_the_third_replica_decides() {
    let (mut cluster, client) = start_with_checkpoint();
    cluster.crash_replica(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    write_checkpoint(&mut cluster, client);
    assert_disputed(&mut cluster, client, &[A, B]);

    restart_replicas(&mut cluster, &[C]);

    assert_outvoted(&cluster, B);
    assert_serving(&mut cluster, client, &[A, C]);
}

#[test]
fn copy_of_a_wrong_state_does_not_stop_a_correct_replica() {
    for checks_replay in [false, true] {
        let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
        options.protocol.checks_replay = checks_replay;
        let (mut cluster, client) = start_with_options(options.with_checkpoints());
        cluster.crash_replica(C);
        while [A, B].iter().any(|&replica| cluster.get_status(replica).trimmed_op.0 == 0) {
            cluster.commit_checkpoint(client, &[A, B]);
        }
        cluster.run_for_timeouts(2);
        cluster.set_nondeterminism(B, Some(Nondeterminism::State));
        write_checkpoint(&mut cluster, client);
        cluster.set_nondeterminism(B, None);
        cluster.erase_disk(C);
        restart_replicas(&mut cluster, &[C]);

        write_checkpoint(&mut cluster, client);

        assert!(cluster.is_running(A), "{cluster}");
        // An application's erased replica gets only the certified checkpoint, and so decides the dispute.
        assert!(!checks_replay || !cluster.is_running(B), "{cluster}");
    }
}

#[test]
fn three_against_three_refuse_clients_until_one_state_is_kept() {
    let (mut cluster, client) = start_with_options(create_short_lease_options(6));
    cluster.run_for_timeouts(64);
    for replica in &ALL[3..] {
        cluster.set_nondeterminism(*replica, Some(Nondeterminism::Restore));
        restart_replicas(&mut cluster, &[*replica]);
    }
    apply_request(&mut cluster, client);
    // The first three may have completed a quorum before any other reported.
    if ALL.iter().all(|&replica| cluster.is_running(replica)) {
        assert_disputed(&mut cluster, client, &ALL);
        ALL.into_iter().for_each(|replica| cluster.set_nondeterminism(replica, None));
        keep_state(&mut cluster, A);
    }
    assert_serving(&mut cluster, client, &ALL[..3]);
}

#[test]
fn replay_with_other_replies_on_a_replaced_disk_does_not_stop_the_majority() {
    let mut options =
        ClusterOptions { zones: vec![0, 1, 2], ..Default::default() }.with_checkpoints();
    options.storage.log_retention = 1 << 30;
    options.protocol.checks_replay = true;
    let (mut cluster, client) = start_with_options(options);
    take_checkpoint(&mut cluster, client, &[A, B, C]);
    [A, B].into_iter().for_each(|replica| restart_replicas(&mut cluster, &[replica]));
    cluster.erase_disk(C);
    cluster.set_nondeterminism(C, Some(Nondeterminism::Replies));

    restart_replicas(&mut cluster, &[C]);
    cluster.commit_request(client);
    cluster.run_for_timeouts(16);

    assert_eq!([A, B].map(|replica| cluster.get_status(replica).wait_reason), [None, None]);
    assert_outvoted(&cluster, C);
}
