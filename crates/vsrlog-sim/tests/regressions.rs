//! The bugs that the random driver has found, as scripts. `journal/simulator-findings.md` explains
//! each.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent, WaitReason};
use vsrlog_format::message::Payload;
use vsrlog_format::operator::OperatorCommand;
use vsrlog_sim::{
    A, B, C, Cluster, ClusterOptions, D, DiskFaults, E, Nondeterminism, Stage, get_true_wall_time,
};
use vsrlog_storage::{BLOCK_SIZE, SUPERBLOCK_FILE_NAMES};

fn start_three_replicas(protocol: ProtocolConfig) -> Cluster {
    Cluster::start(ClusterOptions { zones: vec![0, 1, 2], protocol, ..Default::default() })
}

#[test]
fn entries_are_read_again_after_a_transient_error_on_every_replica() {
    let mut cluster =
        start_three_replicas(ProtocolConfig { scrub_interval_ms: 100, ..Default::default() });
    let client = cluster.add_client();
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    for replica in [A, B, C] {
        cluster.restart_replica(replica);
        cluster.get_disk(replica).set_faults(DiskFaults { read_error: 1.0, ..Default::default() });
    }
    cluster.wait_until(|cluster| {
        [A, B, C].map(|id| cluster.get_status(id).damaged_op_count > 0) == [true; 3]
    });

    for replica in [A, B, C] {
        cluster.get_disk(replica).set_faults(DiskFaults::default());
    }

    assert_eq!(cluster.commit_request(client).state.version, 2);
    cluster.wait_for_convergence();
}

#[test]
fn entries_older_than_the_view_history_are_repaired_from_a_stale_replica() {
    let mut cluster =
        start_three_replicas(ProtocolConfig { max_history_views: 1, ..Default::default() });
    let client = cluster.add_client();
    cluster.commit_request(client);
    // C syncs two entries and never learns that they are committed.
    let rule = cluster.drop_packets(|packet| {
        packet.destination == C && !matches!(packet.message.payload, Payload::Prepare(..))
    });
    let calls = [cluster.submit_request(client), cluster.submit_request(client)];
    let ops = calls.map(|call| cluster.wait_for_reply(call).op);
    cluster.wait_until(|cluster| cluster.get_status(C).synced_op == ops[1]);
    assert!(cluster.get_status(C).commit < ops[0]);
    cluster.isolate_replicas(&[C]);
    cluster.remove_rule(rule);
    // A new view pushes view 1 out of the history, and then the other two copies are damaged.
    cluster.restart_trusted(A);
    cluster.commit_request(client);
    cluster.commit_request(client);
    for replica in [A, B] {
        ops.into_iter().for_each(|op| cluster.corrupt_entry(replica, op));
        cluster.restart_trusted(replica);
    }

    cluster.restore_links();

    assert_eq!(cluster.commit_request(client).state.version, 6);
    cluster.wait_for_convergence();
}

#[test]
fn late_heartbeats_do_not_leave_a_wrong_clock_alone() {
    let mut cluster = start_three_replicas(ProtocolConfig::default());
    let client = cluster.add_client();
    let heartbeats = cluster.copy_packets(|packet| {
        packet.destination == A && matches!(packet.message.payload, Payload::Heartbeat(_))
    });
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.remove_rule(heartbeats);
    // A replica accepts any heartbeat of another boot than the one that it heard last.
    for replica in [B, C] {
        cluster.restart_replica(replica);
        cluster.wait_for_convergence();
        // A offers to resign if it is linked to neither backup.
        cluster.run_for(cluster.get_suspicion_timeout());
    }
    cluster.run_for(Duration::from_secs(5));
    cluster.set_wall_clock_offset(A, 86_400_000);
    cluster.commit_request(client);
    assert_eq!(cluster.find_primary(), Some(A));

    cluster.drop_packets(|packet| {
        packet.destination == A && matches!(packet.message.payload, Payload::Heartbeat(_))
    });
    cluster.replay_packets(heartbeats);
    let op = cluster.commit_request(client).op;

    let timestamp = cluster.get_committed_log()[op.0 as usize - 1].timestamp;
    assert!(timestamp <= get_true_wall_time(cluster.get_time() + Duration::from_secs(1)));
}

/// Returns options with frequent checkpoints that trim nothing.
fn create_retaining_options(zones: Vec<u8>) -> ClusterOptions {
    let mut options = ClusterOptions { zones, ..Default::default() }.with_checkpoints();
    (options.storage.log_retention, options.protocol.log_cache_bytes) = (1 << 30, 0);
    options
}

#[test]
fn state_transfer_begins_although_views_change_faster_than_its_timeout() {
    // A commit needs four replicas, so it waits until A or B has recovered.
    let mut cluster = Cluster::start(create_retaining_options(vec![0, 1, 2, 2, 2]));
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.commit_checkpoint(client, &[A, B, C, D, E]);
    [C, D, E].into_iter().for_each(|replica| cluster.corrupt_entry(replica, op));

    for replica in [A, B] {
        cluster.erase_disk(replica);
        cluster.restart_replica(replica);
    }

    let call = cluster.submit_request(client);
    let deadline = cluster.get_time() + cluster.get_suspicion_timeout() * 1_000;
    while cluster.get_result(call).is_none() {
        if let Some(primary) = cluster.find_primary() {
            let view = cluster.get_status(primary).view;
            let command = OperatorCommand::Handover { view, successor: None };
            cluster.send_operator_command(client, primary, &command);
        }
        cluster.run_for(cluster.get_suspicion_timeout());
        assert!(cluster.get_time() < deadline, "the request has no result\n{cluster}");
    }

    cluster.wait_for_reply(call);
    assert!(cluster.count_started_views() > 8);
    assert!(cluster.get_coverage().count_event(TraceEvent::InstalledCheckpoint) > 0);
}

#[test]
fn wrong_replica_and_its_copy_do_not_outvote_the_correct_one() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    cluster.erase_disk(C);
    cluster.set_nondeterminism(B, Some(Nondeterminism::State));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.cut_links(&[A], &[C]);
    cluster.restart_replica(C);
    cluster
        .wait_until(|cluster| cluster.get_status(C).checkpoint == cluster.get_status(B).checkpoint);

    cluster.restore_links();
    let (op, command) =
        (cluster.get_commit(), vsrlog_format::operator::OperatorCommand::TakeCheckpoint);
    cluster.send_operator_command(client, cluster.find_primary().unwrap(), &command);
    cluster.wait_until(|cluster| {
        [A, B, C].iter().all(|&id| cluster.get_status(id).checkpoint.head.op > op)
    });
    cluster.run_for(cluster.get_suspicion_timeout());

    assert_eq!(cluster.get_status(C).checkpoint, cluster.get_status(B).checkpoint);
    assert!([A, B, C].into_iter().all(|replica| cluster.is_running(replica)), "{cluster}");
}

#[test]
fn only_copy_of_a_chunk_survives_a_transient_read_error() {
    let options = ClusterOptions { zones: vec![0], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A]);
    let version = cluster.commit_request(client).state.version;
    cluster.restart_replica(A);
    cluster.get_disk(A).set_faults(DiskFaults { read_error: 1.0, ..Default::default() });
    cluster.wait_until(|cluster| cluster.get_status(A).damaged_chunk_count > 0);

    cluster.get_disk(A).set_faults(DiskFaults::default());

    assert_eq!(cluster.commit_request(client).state.version, version + 1);
}

#[test]
fn only_copy_of_an_entry_survives_a_transient_read_error_during_the_boot() {
    let mut cluster = Cluster::start(ClusterOptions { zones: vec![0], ..Default::default() });
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.commit_request(client);
    cluster.crash_replica(A);
    let (image, location) = (cluster.copy_disk(A), cluster.get_disk(A).locate_entry(op).unwrap());
    let block_index = (location.byte_range.start / BLOCK_SIZE) as u64;
    cluster.get_disk(A).mark_unreadable(&location.file_name, block_index);
    cluster.restart_replica(A);
    assert_eq!(cluster.get_status(A).damaged_op_count, 1);

    cluster.get_disk(A).restore_file(&location.file_name, &image);

    assert_eq!(cluster.commit_request(client).state.version, 3);
    assert_eq!(cluster.list_damaged_ops(A), []);
}

#[test]
fn lost_entry_before_the_checkpoint_does_not_delay_the_repair_of_later_ones() {
    let mut options = create_retaining_options(vec![0, 1, 2]);
    options.protocol.scrub_interval_ms = 100;
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    let lost_op = cluster.commit_request(client).op;
    cluster.commit_checkpoint(client, &[A, B, C]);
    let op = cluster.commit_request(client).op;
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    [A, B, C].into_iter().for_each(|replica| cluster.corrupt_entry(replica, lost_op));
    [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    assert!(cluster.get_status(C).checkpoint.head.op < op);

    cluster.corrupt_entry(C, op);
    cluster.run_for(Duration::from_secs(1));

    assert_eq!(cluster.list_damaged_ops(C), [lost_op]);
}

#[test]
fn recomputed_checkpoint_replaces_a_damaged_copy_of_its_chunk() {
    let mut cluster = Cluster::start(create_retaining_options(vec![0, 1, 2]));
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.wait_for_convergence();
    let root = cluster.get_status(A).checkpoint.manifest;
    assert!([A, B, C].into_iter().all(|replica| cluster.corrupt_chunk(replica, root)));

    // Without its superblock, C keeps its chunks and applies the log from op 1.
    cluster.crash_replica(C);
    SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| cluster.get_disk(C).remove_file(name));
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint_count == 1);

    assert_eq!(cluster.get_status(C).checkpoint.manifest, root);
    assert_eq!(cluster.list_damaged_chunks(C), []);
}

#[test]
fn transfer_falls_back_to_an_earlier_checkpoint_if_the_latest_has_lost_a_chunk() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    let first_op = cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.stall_stage(B, Stage::Checkpoint);
    let requests =
        cluster.drop_packets(|packet| matches!(packet.message.payload, Payload::RequestChunk(_)));
    cluster.erase_disk(C);
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.get_status(C).transfer.is_some());
    cluster.commit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(C).trimmed_op == first_op);
    let second_op = cluster.commit_checkpoint(client, &[A]);
    assert!(cluster.corrupt_chunk(A, cluster.get_status(A).checkpoint.manifest));
    cluster.wait_until(|cluster| {
        cluster.get_status(C).transfer.is_some_and(|progress| progress.op == second_op)
    });

    cluster.remove_rule(requests);

    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op == second_op);
    assert_eq!(cluster.get_status(C).checkpoint_count, 1);
}

#[test]
fn old_log_recomputes_a_pinned_checkpoint_that_has_lost_a_chunk() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    let early_op = cluster.commit_request(client).op;
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    cluster.crash_replica(C);
    cluster.stall_stage(B, Stage::Checkpoint);
    let checkpoint_op = cluster.commit_checkpoint(client, &[A]);
    cluster.wait_until(|cluster| cluster.get_status(A).trimmed_op == checkpoint_op);
    // Only C holds `early_op`, only B holds the entries that C lacks, and only A has the checkpoint.
    cluster.crash_replica(B);
    cluster.corrupt_entry(B, early_op);
    assert!(cluster.corrupt_chunk(A, cluster.get_status(A).checkpoint.manifest));
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.get_status(C).transfer.is_some());
    cluster.run_for(cluster.get_suspicion_timeout() * 4);

    cluster.resume_stage(B, Stage::Checkpoint);
    cluster.restart_replica(B);

    cluster.wait_until(|cluster| {
        [B, C].iter().all(|&id| cluster.get_status(id).checkpoint.head.op == checkpoint_op)
    });
    assert_eq!(cluster.commit_request(client).op, cluster.get_commit());
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::ResetLog), 0);
}

#[test]
fn segment_that_ends_at_the_loss_of_the_superblock_counts_towards_the_log_size() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let segment_size = options.storage.segment_size;
    options.storage.max_log_size = 2 * segment_size;
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    cluster.commit_request(client);

    // Each of these boots continues the log in a new segment, so two of them fill it.
    for _ in 0..2 {
        cluster.wait_for_convergence();
        cluster.crash_replica(C);
        SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| cluster.get_disk(C).remove_file(name));
        cluster.restart_replica(C);
        cluster.commit_request(client);
    }

    cluster.wait_until(|cluster| cluster.get_status(C).wait_reason == Some(WaitReason::LogSpace));
}

#[test]
fn incomplete_log_is_not_reset_towards_a_checkpoint_that_has_lost_a_chunk() {
    let options = ClusterOptions { zones: vec![0; 5], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    let first_op = cluster.commit_checkpoint(client, &[A, B, C, D, E]);
    let requests =
        cluster.drop_packets(|packet| matches!(packet.message.payload, Payload::RequestChunk(_)));
    cluster.erase_disk(E);
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.restart_replica(E);
    cluster.wait_until(|cluster| cluster.get_status(E).transfer.is_some());
    cluster.commit_request(client);
    cluster.run_for(cluster.get_suspicion_timeout());

    // D has the first checkpoint, E the entries up to the second, and C those up to the third.
    cluster.crash_replica(D);
    let second_op = cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.wait_until(|cluster| cluster.get_status(E).synced_op >= second_op);
    assert_eq!(cluster.get_status(E).trimmed_op, first_op);
    cluster.crash_replica(E);
    cluster.stall_stage(C, Stage::Checkpoint);
    let third_op = cluster.commit_checkpoint(client, &[A, B]);
    for root in [A, C].map(|replica| cluster.get_status(replica).checkpoint.manifest) {
        [A, B, C].into_iter().for_each(|replica| _ = cluster.corrupt_chunk(replica, root));
    }
    cluster.crash_replica(C);
    cluster.restart_replica(C);
    cluster.remove_rule(requests);

    cluster.restart_replica(E);
    cluster.run_for(cluster.get_suspicion_timeout() * 4);
    cluster.restart_replica(D);

    cluster.wait_until(|cluster| cluster.get_status(D).applied_op >= third_op);
}

#[test]
fn read_confirmation_for_an_earlier_boot_does_not_lower_a_read_index() {
    let mut cluster = start_three_replicas(ProtocolConfig::default());
    let client = cluster.add_client();
    let confirmations =
        cluster.copy_packets(|packet| matches!(packet.message.payload, Payload::ConfirmViewOk(_)));
    for _ in 0..3 {
        let read = cluster.start_read(client, A);
        cluster.wait_for_reply(read);
    }
    cluster.remove_rule(confirmations);
    cluster.cut_links(&[B, C], &[B, C]);
    cluster.run_for(cluster.get_suspicion_timeout() * 2);
    cluster.restart_replica(A);
    cluster.replay_packets(confirmations);
    cluster.wait_until(|cluster| cluster.find_primary() == Some(A));
    cluster.restore_links();
    cluster.commit_request(client);

    // B and C commit a request without the knowledge of A, and B shows it to a client.
    let acknowledgements = cluster.hold_packets(|packet| {
        let payload = &packet.message.payload;
        packet.destination == A && matches!(payload, Payload::PrepareOk(_) | Payload::Heartbeat(_))
    });
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.find_executed_op(call).is_some());
    let read = cluster.start_read(client, A);
    cluster.run_for(cluster.get_suspicion_timeout() / 4);
    cluster.remove_rule(acknowledgements);

    assert_eq!(cluster.wait_for_reply(read).state.version, 2);
}

#[test]
fn late_collection_does_not_report_damage_of_a_superseded_checkpoint() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    let mut cluster = Cluster::start(options.with_checkpoints());
    let client = cluster.add_client();
    cluster.stall_stage(C, Stage::Checkpoint);
    let old_op = cluster.commit_checkpoint(client, &[A, B]);
    cluster.wait_until(|cluster| cluster.get_status(C).applied_op >= old_op);
    cluster.isolate_replicas(&[C]);
    let new_op = [(); 3].map(|()| cluster.commit_checkpoint(client, &[A, B]))[2];
    // C must not fetch the trimmed entries from a cache, on the word of an old heartbeat.
    cluster.run_for(cluster.get_suspicion_timeout() * 8);
    cluster.restore_links();

    // The end of its own checkpoint lets C queue a collection behind the last step of its transfer.
    cluster.wait_until(|cluster| {
        cluster
            .get_status(C)
            .transfer
            .is_some_and(|progress| progress.total_bytes > 0 && progress.remaining_bytes == 0)
    });
    cluster.stall_stage(C, Stage::Chunk);
    cluster.resume_stage(C, Stage::Checkpoint);
    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op == old_op);
    cluster.run_for(Duration::from_millis(10));
    assert!(cluster.corrupt_chunk(C, cluster.get_status(C).checkpoint.manifest));
    cluster.resume_stage(C, Stage::Chunk);
    cluster.wait_until(|cluster| cluster.get_status(C).transfer.is_none());
    cluster.stall_stage(C, Stage::Chunk);
    cluster.wait_until(|cluster| cluster.get_status(C).applied_op >= new_op);
    cluster.resume_stage(C, Stage::Chunk);
    cluster.run_for(cluster.get_suspicion_timeout());

    assert_eq!(cluster.get_coverage().count_event(TraceEvent::FoundDamagedChunk), 0);
    cluster.wait_for_convergence();
}

#[test]
fn copies_that_agreed_before_a_member_was_added_do_not_outvote_it() {
    let options = ClusterOptions { spare_zones: vec![2], ..create_retaining_options(vec![0, 1]) };
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.wait_for_convergence();
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_for_convergence();
    cluster.set_nondeterminism(A, Some(Nondeterminism::State));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.wait_for_convergence();
    cluster.crash_replica(B);
    cluster.commit_membership(&[A], &[]);
    // Without this entry, C has to copy the wrong state.
    cluster.corrupt_entry(A, op);
    cluster.commit_membership(&[A], &[C]);
    cluster.restart_replica(C);
    cluster.wait_for_convergence();
    cluster.run_for(cluster.get_suspicion_timeout());
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::InstalledCheckpoint), 1);

    cluster.commit_membership(&[A], &[B, C]);
    cluster.wait_for_convergence();
    cluster.restart_replica(B);
    cluster.wait_until(|cluster| cluster.get_status(B).commit == cluster.get_commit());
    cluster.run_for(cluster.get_suspicion_timeout());

    assert!([A, B, C].into_iter().all(|replica| cluster.is_running(replica)), "{cluster}");
}

#[test]
fn copies_that_agreed_with_a_member_do_not_outvote_its_old_disk() {
    let options = ClusterOptions { spare_zones: vec![2], ..create_retaining_options(vec![0, 1]) };
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.wait_for_convergence();
    let image = cluster.copy_disk(B);
    cluster.set_nondeterminism(A, Some(Nondeterminism::State));
    cluster.commit_checkpoint(client, &[A, B]);
    cluster.erase_disk(B);
    // Without this entry, B and C have to copy the wrong state.
    cluster.corrupt_entry(A, op);
    cluster.restart_replica(B);
    cluster.wait_for_convergence();
    cluster.commit_membership(&[A, B], &[C]);
    cluster.wait_for_convergence();
    cluster.run_for(cluster.get_suspicion_timeout());
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::InstalledCheckpoint), 2);

    cluster.restore_disk(B, &image);
    cluster.restart_replica(B);
    cluster.wait_until(|cluster| cluster.get_status(B).commit == cluster.get_commit());
    cluster.run_for(cluster.get_suspicion_timeout());

    assert!(cluster.is_running(B), "{cluster}");

    // Its own later checkpoint does not make its state one of those that agreed.
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.crash_replica(B);
    cluster.restart_replica(B);
    cluster.wait_until(|cluster| cluster.get_status(B).applied_op == cluster.get_commit());
    cluster.run_for(cluster.get_suspicion_timeout());
    assert!(cluster.is_running(B), "{cluster}");
}

#[test]
fn replica_that_goes_wrong_at_a_restart_is_outvoted_by_peers_that_all_restored_once() {
    let mut cluster = Cluster::start(create_retaining_options(vec![0, 1, 2]));
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A, B, C]);
    [A, B, C].into_iter().for_each(|replica| cluster.crash_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.crash_replica(B);
    cluster.commit_checkpoint(client, &[A, C]);

    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));
    cluster.restart_replica(B);
    cluster.wait_until(|cluster| !cluster.is_running(B));

    assert!(matches!(cluster.find_fatal_error(B), Some(vsrlog_core::FatalError::Diverged(_))));
}

#[test]
fn session_does_not_expire_while_its_entry_waits_for_a_commit() {
    let mut cluster =
        start_three_replicas(ProtocolConfig { session_timeout_ms: 300, ..Default::default() });
    cluster.wait_for_convergence();
    let entries =
        cluster.hold_packets(|packet| matches!(packet.message.payload, Payload::Prepare(..)));
    let client = cluster.add_client();
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| !cluster.get_matched_packets(entries).is_empty());
    let retries =
        cluster.drop_packets(|packet| matches!(packet.message.payload, Payload::Register(_)));

    cluster.run_for(Duration::from_secs(1));
    cluster.remove_rule(entries);
    cluster.remove_rule(retries);

    cluster.wait_for_reply(call);
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::ExpiredSession), 0);
}

#[test]
fn earlier_copy_replaces_a_damaged_repair() {
    let protocol =
        ProtocolConfig { scrub_interval_ms: 100, log_cache_bytes: 0, ..Default::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { zones: vec![0], protocol, ..Default::default() });
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.get_disk(A).set_faults(DiskFaults { read_error: 1.0, ..Default::default() });
    cluster.wait_until(|cluster| cluster.get_status(A).damaged_op_count >= op.0);
    let original = cluster.get_disk(A).locate_entry(op);
    cluster.get_disk(A).set_faults(DiskFaults::default());
    cluster.wait_for_convergence();
    assert_ne!(cluster.get_disk(A).locate_entry(op), original);

    cluster.corrupt_entry(A, op);
    assert_eq!(cluster.list_damaged_ops(A), [op]);
    cluster.run_for(Duration::from_secs(30));

    assert_eq!(cluster.list_damaged_ops(A), []);
}
