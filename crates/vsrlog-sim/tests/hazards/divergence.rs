//! Replicas whose states have diverged, without a majority that stops either.

use vsrlog_core::message::Payload;
use vsrlog_sim::{A, B, C, Cluster, ClusterOptions, HistoryOptions, Nondeterminism, Stage};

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
