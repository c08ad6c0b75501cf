//! Replicas whose states have diverged, without a majority that stops either.

use vsrlog_core::TraceEvent;
use vsrlog_core::message::Payload;
use vsrlog_sim::{A, B, C, Cluster, ClusterOptions, HistoryOptions, Nondeterminism, Stage};
use vsrlog_storage::Disk;

use crate::history::{commit_checkpoints, create_options};
use crate::script::*;

#[test]
fn repairable_checkpoint_is_not_replaced_by_a_diverged_one_with_a_lost_segment() {
    let history =
        Some(HistoryOptions { has_archive: true, resident_count: 2, ..Default::default() });
    let options = ClusterOptions { zones: vec![0, 1, 2], history, ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.crash_replica(C);
    // Only the primary A uploads its variant of the segment.
    cluster.set_nondeterminism(A, Some(Nondeterminism::Replies));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.run_for_timeouts(16);
    let [archived, lost] = [A, B].map(|replica| *cluster.list_segments(replica).last().unwrap());
    assert_ne!(archived, lost);
    assert_eq!(cluster.list_objects().last(), Some(&(archived, true)));
    let checkpoint = cluster.get_status(A).checkpoint;

    // The repair from the archive takes longer than a transfer, and B cannot copy A's checkpoint yet.
    cluster.stall_stage(A, Stage::History);
    let rule =
        cluster.drop_packets(match_packets!(Payload::RequestChunk(_), |it| it.destination == A));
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
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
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
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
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

#[test]
#[should_panic(expected = "the diverged replica is still running")]
fn one_of_two_differing_replicas_stops_while_the_third_is_down() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    cluster.crash_replica(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.run_for_timeouts(16);

    assert!(cluster.get_status(A).divergence.is_some());
    assert!(!cluster.is_running(B), "the diverged replica is still running");
}
