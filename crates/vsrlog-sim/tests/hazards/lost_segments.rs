//! Segments of the history that every voter has lost, and files that a replica has forgotten.

use vsrlog_checkpoint::history_store::HistoryLimits;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, ArchiveFaults, B, C, Cluster, ClusterOptions, F, HistoryOptions, Stage};
use vsrlog_storage::format_history_file_name;

use crate::history::{
    commit_checkpoints, create_options, find_record_segment, get_history, lose_block,
    start_with_history,
};
use crate::script::*;

/// Skipping the request needs the agreement of all members, because one of them may have applied it.
#[test]
#[should_panic(expected = "the request has no result")]
fn request_that_needs_a_lost_segment_gets_a_result() {
    let history = Some(HistoryOptions { resident_count: 2, ..Default::default() });
    let options = ClusterOptions { zones: vec![0, 1, 2], history, ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    commit_checkpoints(&mut cluster, client, &[A, B, C], 2);
    cluster.run_for_timeouts(16);
    let number = cluster.list_segments(A).last().unwrap().number;
    // Each call damages a random block.
    for _ in 0..16 {
        assert!([A, B, C].into_iter().all(|replica| cluster.corrupt_segment(replica, number)));
    }

    let call = cluster.submit_request(client);
    cluster.run_for_timeouts(64);

    assert!(cluster.get_result(call).is_some(), "the request has no result");
}

#[test]
fn standby_repairs_the_segment_and_the_object_that_the_only_voter_has_declared_lost() {
    let options =
        ClusterOptions { zones: vec![0], spare_zones: vec![0, 0], ..create_options(true) };
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&[A], &[B, C]);
    cluster.wait_for_convergence();
    cluster.set_archive_faults(ArchiveFaults { error_probability: 1.0, ..Default::default() });
    commit_checkpoints(&mut cluster, client, &[A, B, C], 30);
    cluster.run_for_timeouts(16);
    let segment = cluster.list_segments(A)[1];
    cluster.isolate_replicas(&[B]);
    // The archive worker of B is stalled, so only A can upload.
    cluster.stall_stage(B, Stage::History);
    for replica in [A, C] {
        cluster.get_disk(replica).flip_bit(&format_history_file_name(segment.number), 100);
    }
    cluster.set_archive_faults(ArchiveFaults::default());
    cluster.run_for_timeouts(128);
    assert!(cluster.list_objects().contains(&(segment, false)));
    assert_eq!(get_history(&cluster, A).lost_segment_count, 1);

    cluster.resume_stage(B, Stage::History);
    cluster.restore_links();
    cluster.run_for_timeouts(256);

    assert!(cluster.list_objects().contains(&(segment, true)));
    assert_eq!(get_history(&cluster, A).lost_segment_count, 0);
}

/// Seed 9010461. The list of the segments has nodes in some of them, and a copy of each node in another one.
#[test]
fn transfer_reads_the_copy_of_a_node_whose_loss_is_not_confirmed() {
    let limits = HistoryLimits { segment_bytes: 4096, node_item_count: 4, root_item_count: 2 };
    let history = Some(HistoryOptions { limits, resident_count: 2, ..Default::default() });
    for index in 0..12 {
        let options = ClusterOptions {
            zones: vec![0],
            spare_zones: vec![0, 0],
            history,
            ..Default::default()
        };
        let (mut cluster, client) = start_with_options(options.with_checkpoints());
        cluster.commit_membership(&[A], &[B, C]);
        cluster.wait_for_convergence();
        commit_checkpoints(&mut cluster, client, &[A, B, C], 8);
        cluster.run_for_timeouts(16);
        cluster.isolate_replicas(&[B, C]);
        let number = (cluster.list_segments(B).len() + index) as u64;
        commit_checkpoints(&mut cluster, client, &[A], 30);
        // Each call damages a random block.
        (0..16).for_each(|_| assert!(cluster.corrupt_segment(A, number)));

        // The transfer of each standby looks up the last segment of the other one.
        cluster.restore_links();

        let timeout = cluster.get_suspicion_timeout() * 1000;
        let has_converged = cluster.run_until(timeout, |cluster| cluster.has_converged(&[A, B, C]));
        assert!(has_converged, "a transfer waits for segment {number}\n{cluster}");
    }
}

/// Runs until `replica` counts a segment as lost, and then checks for a while that it does not confirm that.
#[track_caller]
fn assert_loss_is_unconfirmed(cluster: &mut Cluster, replica: ReplicaId) {
    for _ in 0..16 {
        assert!(!cluster.read_whole_history(replica));
        cluster.run_for_timeouts(16);
        let history = get_history(cluster, replica);
        assert!(history.lost_segment_count == 0 || history.is_loss_unconfirmed, "{cluster}");
    }
    assert!(get_history(cluster, replica).lost_segment_count > 0);
}

fn has_confirmed_loss(cluster: &Cluster) -> bool {
    let history = get_history(cluster, A);
    history.lost_segment_count == 1 && !history.is_loss_unconfirmed
}

#[test]
fn loss_is_confirmed_only_once_the_silent_member_lacks_the_block_too() {
    let (mut cluster, _) = start_with_history(create_options(false));
    lose_block(&mut cluster, &ALL);
    cluster.isolate_replicas(&[F]);
    assert_loss_is_unconfirmed(&mut cluster, A);

    cluster.restore_links();

    cluster.wait_until(has_confirmed_loss);
}

#[test]
fn read_error_of_any_member_confirms_no_loss() {
    for (zones, unreadable_replica) in [(vec![0], A), (vec![0, 1, 2], A), (vec![0, 1, 2], C)] {
        let replicas = &ALL[..zones.len()];
        let (mut cluster, _) =
            start_with_history(ClusterOptions { zones, ..create_options(false) });
        let name = format_history_file_name(find_record_segment(&cluster).number);
        lose_block(&mut cluster, replicas);
        cluster.get_disk(unreadable_replica).mark_unreadable(&name, 0);
        assert_loss_is_unconfirmed(&mut cluster, A);

        cluster.get_disk(unreadable_replica).get_memory().corrupt_unreadable_blocks();

        cluster.wait_until(has_confirmed_loss);
    }
}

/// A replayed checkpoint leaves such a file if the disk loses the write that lowers `unlinked_end`.
#[test]
fn file_of_a_deleted_segment_below_the_saved_bound_is_freed() {
    let history = Some(HistoryOptions { deletion_period: 512, ..Default::default() });
    let options = ClusterOptions { zones: vec![0, 1, 2], history, ..Default::default() };
    let (mut cluster, client) = start_with_options(options.with_checkpoints());
    let has_first_file = |cluster: &Cluster| cluster.list_segment_files(C).contains(&0);
    while !has_first_file(&cluster) {
        cluster.commit_checkpoint(client, &[A, B, C]);
    }
    let image = cluster.get_disk(C).copy_image();
    while has_first_file(&cluster) {
        cluster.commit_checkpoint(client, &[A, B, C]);
        cluster.run_for_timeouts(1);
    }
    cluster.run_for_timeouts(64);
    cluster.crash_replica(C);
    cluster.get_disk(C).restore_file(&format_history_file_name(0), &image);

    cluster.restart_replica(C);
    cluster.wait_for_convergence();
    cluster.run_for_timeouts(64);

    assert!(!has_first_file(&cluster), "the file of segment 0 stays");
}
