//! Disks that another program fills, and deletions that must free space.

use std::time::Duration;

use vsrlog_checkpoint::history_store::HistoryLimits;
use vsrlog_core::WaitReason;
use vsrlog_format::message::{Payload, RecoveryState};
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, B, C, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions, D, E};
use vsrlog_sim::{ArchiveFaults, HistoryOptions, Stage};

use crate::history::get_history;
use crate::script::*;

const BUDGET_BYTES: u64 = 64 << 10;
const CAPACITY_BYTES: u64 = 64 << 20;
/// A record of the history is smaller on average.
const REQUEST_SIZE: usize = 1 << 10;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

fn start_with_zones(zones: &[u8]) -> (Cluster, ClientId) {
    start_with_history_options(zones, HistoryOptions { resident_count: 0, ..Default::default() })
}

/// Starts a cluster whose history has one checkpoint. Its archive, if it has one, is down. Automatic demotion would
/// hide a stall.
fn start_with_history_options(zones: &[u8], history: HistoryOptions) -> (Cluster, ClientId) {
    start_with_edited_options(zones, history, |_| {})
}

fn start_with_edited_options(
    zones: &[u8],
    history: HistoryOptions,
    edit_options: impl FnOnce(&mut ClusterOptions),
) -> (Cluster, ClientId) {
    let limits =
        HistoryLimits { segment_bytes: 16 << 10, node_item_count: 16, root_item_count: 32 };
    let budget_bytes = history.has_archive.then_some(BUDGET_BYTES);
    let history = Some(HistoryOptions { limits, ..history });
    let mut options = ClusterOptions { zones: zones.to_vec(), history, ..Default::default() };
    options.protocol.demotion_timeout_ms = 0;
    options.protocol.history_budget_bytes = budget_bytes;
    (options.storage.segment_size, options.storage.log_retention) = (64 << 10, 0);
    edit_options(&mut options);
    let (mut cluster, _) = start_with_options(options);
    cluster.set_archive_faults(ArchiveFaults { error_probability: 1.0, ..Default::default() });
    let client = cluster.add_client();
    (0..1_000).for_each(|_| assert!(try_request(&mut cluster, client)));
    request_checkpoint(&mut cluster);
    // The replicas delete their unused segments and the surplus of their reserves.
    for _ in 0..200 {
        cluster.iter_replicas().for_each(|replica| take_free_space(&cluster, replica));
        cluster.run_for(cluster.get_options().delays.idle);
    }
    for replica in cluster.iter_replicas() {
        cluster.get_disk(replica).get_memory().set_capacity(CAPACITY_BYTES);
    }
    cluster.run_for_timeouts(16);
    (cluster, client)
}

/// Returns whether a request commits within a second.
fn try_request(cluster: &mut Cluster, client: ClientId) -> bool {
    let timeout = Duration::from_secs(1);
    let options = CallOptions { request_size: REQUEST_SIZE, timeout, ..Default::default() };
    let call = cluster.submit_request_with(client, options);
    cluster.wait_for_result(call).is_ok()
}

fn get_operator(cluster: &Cluster) -> ClientId {
    cluster.iter_clients().next().unwrap()
}

fn request_checkpoint(cluster: &mut Cluster) {
    let (operator, primary) = (get_operator(cluster), cluster.find_primary().unwrap());
    cluster.send_operator_command(operator, primary, &OperatorCommand::TakeCheckpoint);
    cluster.run_for_timeouts(16);
}

fn delete_history(cluster: &mut Cluster) {
    let operator = get_operator(cluster);
    let options =
        CallOptions { deletes_history: true, timeout: RECOVERY_TIMEOUT, ..Default::default() };
    let call = cluster.submit_request_with(operator, options);
    assert!(cluster.wait_for_result(call).is_ok(), "the deletion fails\n{cluster}");
    request_checkpoint(cluster);
}

fn take_free_space(cluster: &Cluster, replica: ReplicaId) {
    let memory = cluster.get_disk(replica).get_memory();
    memory.set_capacity(memory.count_used_bytes());
}

/// Commits requests until `backup` is full and far behind, and returns their longest latency.
fn fill_backup(cluster: &mut Cluster, client: ClientId, backup: ReplicaId) -> Duration {
    let mut max_latency = Duration::ZERO;
    let deadline = cluster.get_time() + RECOVERY_TIMEOUT;
    while cluster.get_commit() < cluster.get_status(backup).head.op + 500 {
        assert!(cluster.get_time() < deadline, "the disk does not fill\n{cluster}");
        take_free_space(cluster, backup);
        let start_time = cluster.get_time();
        assert!(try_request(cluster, client), "{cluster}");
        max_latency = max_latency.max(cluster.get_time() - start_time);
    }
    assert_eq!(cluster.get_status(backup).wait_reason, Some(WaitReason::DiskFull));
    max_latency
}

#[track_caller]
fn assert_requests_resume(cluster: &mut Cluster) {
    let (client, deadline) = (cluster.add_client(), cluster.get_time() + RECOVERY_TIMEOUT);
    while !try_request(cluster, client) {
        assert!(cluster.get_time() < deadline, "requests are still refused\n{cluster}");
    }
}

fn commit_large_request(cluster: &mut Cluster, client: ClientId, request_size: usize) {
    let call =
        cluster.submit_request_with(client, CallOptions { request_size, ..Default::default() });
    assert!(cluster.wait_for_result(call).is_ok(), "{cluster}");
}

/// Starts three replicas, of which C is verified and has an append that exceeds its free space and its reserve.
fn start_with_blocked_append() -> Cluster {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    take_free_space(&cluster, C);
    commit_large_request(&mut cluster, client, 1_000_000);
    cluster.run_for(RECOVERY_TIMEOUT);
    let status = cluster.get_status(C);
    assert!(status.synced_op < status.head.op, "{cluster}");
    cluster
}

#[test]
fn backup_whose_append_has_no_space_answers_a_recovery() {
    let mut cluster = start_with_blocked_append();
    let view = cluster.get_status(A).view;

    cluster.restart_replica(B);

    assert_requests_resume(&mut cluster);
    assert_eq!(cluster.get_status(A).view, view);
}

#[test]
fn backup_whose_append_has_no_space_votes_and_keeps_its_view_in_a_crash() {
    let mut cluster = start_with_blocked_append();

    cluster.restart_replica(A);

    assert_requests_resume(&mut cluster);
    let view = cluster.get_status(C).view;
    cluster.isolate_replicas(&[C]);
    cluster.restart_replica(C);
    assert_eq!(cluster.get_status(C).view, view);
}

/// The new epoch is written after the blocked append, and no view number may precede it.
#[test]
#[should_panic(expected = "requests are still refused")]
fn backup_whose_append_has_no_space_answers_a_recovery_after_a_membership_change() {
    let mut cluster = start_with_blocked_append();
    let (operator, epoch) = (get_operator(&cluster), cluster.get_membership().get_epoch());
    let command = OperatorCommand::SetRollbackTolerance { epoch, tolerance: 1 };
    cluster.send_operator_command(operator, A, &command);
    cluster.wait_until(|cluster| cluster.get_status(C).membership.get_epoch() > epoch);
    let client = cluster.add_client();
    cluster.commit_request(client);

    cluster.restart_replica(B);

    assert_requests_resume(&mut cluster);
}

#[test]
fn backup_that_has_voted_before_its_append_catches_up_when_it_has_space() {
    let mut cluster = start_with_blocked_append();
    cluster.restart_replica(A);
    assert_requests_resume(&mut cluster);

    cluster.get_disk(C).get_memory().set_capacity(CAPACITY_BYTES);

    assert!(
        cluster.run_until(RECOVERY_TIMEOUT, |cluster| cluster.get_status(C).is_ready()),
        "{cluster}"
    );
}

#[test]
fn view_change_verifies_a_restarted_backup_while_a_full_voter_cannot_catch_up() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    fill_backup(&mut cluster, client, C);
    (0..300).for_each(|_| commit_large_request(&mut cluster, client, 10_000));
    cluster.restart_replica(C);
    cluster.restart_replica(A);
    assert_requests_resume(&mut cluster);
    cluster.run_for_timeouts(16);
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);
    let backup = if cluster.find_primary() == Some(A) { B } else { A };

    cluster.restart_replica(backup);

    assert_requests_resume(&mut cluster);
    let view = cluster.get_status(backup).view;
    cluster.run_for(RECOVERY_TIMEOUT);
    assert_eq!(cluster.get_status(backup).view, view);
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);
}

#[test]
fn full_unverified_primary_resigns_for_a_restarted_backup() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    cluster.crash_replica(C);
    commit_large_request(&mut cluster, client, 1_000_000);
    cluster.partition_replicas(&[]);
    // A candidate takes no entry after one without space, so A must not append a `Checkpoint` entry.
    cluster.restart_replica(A);
    cluster.restart_replica(C);
    take_free_space(&cluster, C);
    cluster.elect_primary(C, &[A, B]);
    cluster.run_for_timeouts(4);
    assert_eq!(cluster.find_primary(), Some(C));
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);

    cluster.restart_replica(B);
    cluster.restore_links();

    assert_requests_resume(&mut cluster);
    let view = cluster.get_status(B).view;
    cluster.run_for(RECOVERY_TIMEOUT);
    assert_eq!(cluster.get_status(B).view, view);
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);
}

/// Starts five replicas, of which D and E are full and unverified, so that every commit needs A, B and C.
/// Also returns a backup among those three.
fn start_with_two_full_unverified_voters() -> (Cluster, ReplicaId) {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2, 3, 4]);
    fill_backup(&mut cluster, client, D);
    fill_backup(&mut cluster, client, E);
    (0..300).for_each(|_| commit_large_request(&mut cluster, client, 10_000));
    [D, E, A].into_iter().for_each(|replica| cluster.restart_replica(replica));
    assert_requests_resume(&mut cluster);
    cluster.run_for_timeouts(16);
    assert_eq!(
        [D, E].map(|replica| cluster.get_status(replica).standing),
        [RecoveryState::Unverified; 2]
    );
    let backup = if cluster.find_primary() == Some(B) { C } else { B };
    (cluster, backup)
}

#[test]
fn view_change_waits_for_the_late_vote_that_replaces_a_full_voter() {
    for write_duration_ms in [20, 40, 150] {
        let (mut cluster, backup) = start_with_two_full_unverified_voters();
        let view_count = cluster.count_started_views();
        let default_duration = *cluster.get_options().delays.write.end();
        let factor = write_duration_ms * 1_000 / default_duration.as_micros() as u32;
        cluster.slow_stage(backup, Stage::Write, factor);

        cluster.restart_replica(backup);

        assert_requests_resume(&mut cluster);
        let added_count = cluster.count_started_views() - view_count;
        // The wait doubles with each view, and the fifth is the longest.
        assert!(added_count <= 5, "{added_count} views with writes of {write_duration_ms} ms");
    }
}

#[test]
fn view_starts_without_a_restarted_voter_whose_vote_or_confirmation_is_lost() {
    for is_vote_lost in [false, true] {
        let (mut cluster, backup) = start_with_two_full_unverified_voters();
        let view_count = cluster.count_started_views();
        let rule = cluster.drop_packets(move |packet| match packet.message.payload {
            Payload::DoViewChange(..) => packet.source == backup && is_vote_lost,
            Payload::ConfirmVoteOk(_) => packet.source == backup,
            _ => false,
        });

        cluster.restart_replica(backup);

        cluster.wait_until(|cluster| cluster.count_started_views() > view_count);
        assert_eq!(cluster.list_senders(rule), [backup]);
        cluster.remove_rule(rule);
        assert_requests_resume(&mut cluster);
    }
}

#[test]
fn primary_commits_with_two_backups_while_two_are_full_and_one_is_down() {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2]);
    fill_backup(&mut cluster, client, B);
    cluster.crash_replica(E);
    fill_backup(&mut cluster, client, C);
}

#[test]
fn primary_commits_with_two_backups_while_one_is_full_and_a_zone_is_cut_off() {
    let (mut cluster, client) = start_with_zones(&[0, 0, 1, 1, 2, 2]);
    fill_backup(&mut cluster, client, B);
    cluster.cut_links(&[A], &[C, D]);
    cluster.cut_links(&[C, D], &[A]);
    cluster.run_for_timeouts(16);
    (0..100).for_each(|_| assert!(try_request(&mut cluster, client), "{cluster}"));
}

#[test]
fn deletion_frees_slow_disks_that_fill_during_a_burst() {
    for (zones, slow_replicas) in
        [(&[0][..], &[A][..]), (&[0, 1, 2], &[A, B, C]), (&[0, 1, 2], &[B, C]), (&[0, 1, 2], &[A])]
    {
        let (mut cluster, _) = start_with_zones(zones);
        let clients = Vec::from_iter((0..10).map(|_| cluster.add_client()));
        clients.iter().for_each(|&client| _ = cluster.commit_request(client));
        slow_replicas.iter().for_each(|&replica| cluster.stall_stage(replica, Stage::Write));
        let timeout = Duration::from_secs(1);
        let options = CallOptions { request_size: REQUEST_SIZE, timeout, ..Default::default() };
        for &client in clients.iter().cycle().take(1_500) {
            cluster.submit_request_with(client, options);
        }
        cluster.run_for(Duration::from_millis(30));
        for replica in cluster.iter_replicas() {
            take_free_space(&cluster, replica);
            cluster.resume_stage(replica, Stage::Write);
        }
        cluster.run_for(2 * timeout);
        // A session resends its requests after their timeouts.
        clients.iter().for_each(|&client| cluster.restart_client(client));
        cluster.run_for(timeout);

        delete_history(&mut cluster);

        assert_requests_resume(&mut cluster);
        let is_ready =
            |cluster: &Cluster| cluster.iter_replicas().all(|id| cluster.get_status(id).is_ready());
        assert!(cluster.run_until(RECOVERY_TIMEOUT, is_ready), "{cluster}");
    }
}

#[test]
fn deletion_during_a_checkpoint_frees_its_space_after_a_restart_of_the_primary() {
    for zones in [&[0][..], &[0, 1, 2]] {
        let (mut cluster, client) = start_with_zones(zones);
        let initial_bytes = get_history(&cluster, A).total_bytes;
        cluster.commit_request(client);
        cluster.stall_stage(A, Stage::Checkpoint);
        request_checkpoint(&mut cluster);
        delete_history(&mut cluster);
        assert_eq!(get_history(&cluster, A).total_bytes, initial_bytes);

        cluster.restart_replica(A);
        cluster.resume_stage(A, Stage::Checkpoint);

        cluster.run_for(RECOVERY_TIMEOUT);
        for replica in cluster.iter_replicas() {
            assert!(get_history(&cluster, replica).total_bytes < initial_bytes / 4, "{cluster}");
        }
    }
}

#[test]
fn transfer_that_the_quorum_needs_uses_the_reserve_of_a_full_disk() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    cluster.isolate_replicas(&[C]);
    (0..100).for_each(|_| assert!(try_request(&mut cluster, client)));
    request_checkpoint(&mut cluster);
    take_free_space(&cluster, C);
    cluster.crash_replica(B);
    cluster.restore_links();

    delete_history(&mut cluster);

    assert!(cluster.get_status(C).transfer_count > 0);
    assert_requests_resume(&mut cluster);
}

#[test]
fn backup_whose_checkpoint_does_not_fit_answers_reads_from_a_transferred_one() {
    let (mut cluster, client) = start_with_zones(&[0, 1, 2]);
    // Earlier checkpoints leave free blocks in the chunk file.
    for _ in 0..5 {
        cluster.commit_request(client);
        request_checkpoint(&mut cluster);
    }
    // The records of these small requests exceed the reserve.
    cluster.commit_requests(client, 800);
    cluster.stall_stage(C, Stage::Checkpoint);
    request_checkpoint(&mut cluster);
    cluster.commit_request(client);
    request_checkpoint(&mut cluster);
    assert_eq!(cluster.get_status(C).head, cluster.get_status(A).checkpoint.head);

    take_free_space(&cluster, C);
    cluster.resume_stage(C, Stage::Checkpoint);

    cluster.run_for(RECOVERY_TIMEOUT);
    let read = cluster.start_read(client, C);
    cluster.run_for_timeouts(4);
    assert!(matches!(cluster.get_result(read), Some(Ok(_))), "{cluster}");
}

#[test]
fn full_backup_follows_the_deletion_of_a_single_peer_only_with_verified_logic() {
    for has_verified_logic in [true, false] {
        let history = HistoryOptions { resident_count: 0, ..Default::default() };
        let (mut cluster, client) = start_with_edited_options(&[0, 1, 2], history, |options| {
            options.protocol.checks_replay = true;
            options.protocol.has_verified_logic = has_verified_logic;
        });
        // The records of these small requests exceed the reserve.
        let calls: Vec<_> = (0..800).map(|_| cluster.submit_request(client)).collect();
        calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
        let checkpoint = cluster.get_status(C).checkpoint;
        cluster.stall_stage(C, Stage::Checkpoint);
        request_checkpoint(&mut cluster);
        delete_history(&mut cluster);
        cluster.crash_replica(B);
        cluster.wait_until(|cluster| cluster.get_status(C).linked_replicas.len() == 1);
        // No transfer can bring a checkpoint with the deletion.
        cluster.drop_packets(match_packets!(Payload::Chunk(..)));

        take_free_space(&cluster, C);
        cluster.resume_stage(C, Stage::Checkpoint);

        let has_deleted = cluster
            .run_until(RECOVERY_TIMEOUT, |cluster| !cluster.list_segment_files(C).contains(&0));
        assert_eq!(has_deleted, has_verified_logic, "{cluster}");
        assert_eq!(cluster.get_status(C).checkpoint, checkpoint);
    }
}

#[test]
fn client_leaves_an_entry_point_whose_disk_fills() {
    let (mut cluster, _) = start_with_zones(&[0, 0, 1, 1, 2, 2]);
    let client = cluster.add_client_at(ClientLocation::At(C));
    run_load(&mut cluster, client, Duration::from_secs(1));
    assert_eq!(cluster.get_client(client).get_entry_point(), C);

    let max_latency = fill_backup(&mut cluster, client, C);

    assert!(max_latency < Duration::from_millis(80), "{max_latency:?}");
}

#[test]
fn deletion_frees_the_resident_history_of_a_full_backup_whose_log_ends_at_its_checkpoint() {
    let history = HistoryOptions { resident_count: u64::MAX, ..Default::default() };
    let (mut cluster, client) = start_with_history_options(&[0, 1, 2], history);
    while try_request(&mut cluster, client) {
        [B, C].into_iter().for_each(|replica| take_free_space(&cluster, replica));
    }
    cluster.restart_client(client);
    cluster.get_disk(B).get_memory().set_capacity(CAPACITY_BYTES);
    cluster.run_for_timeouts(16);
    let status = cluster.get_status(C);
    assert_eq!(
        (status.head, &status.wait_reason),
        (status.checkpoint.head, &Some(WaitReason::DiskFull))
    );

    delete_history(&mut cluster);

    let lease = Duration::from_millis(cluster.get_options().protocol.checkpoint_lease_ms);
    assert!(
        cluster.run_until(lease + RECOVERY_TIMEOUT, |cluster| cluster.get_status(C).is_ready()),
        "{cluster}"
    );
}

#[test]
fn full_backup_frees_what_was_archived_after_it_fell_behind() {
    let history = HistoryOptions { has_archive: true, ..Default::default() };
    let (mut cluster, client) = start_with_history_options(&[0, 1, 2], history);
    fill_backup(&mut cluster, client, C);
    // This stands for a disk without space for the chunks of a transfer.
    cluster.stall_stage(C, Stage::Chunk);
    cluster.isolate_replicas(&[C]);
    request_checkpoint(&mut cluster);
    cluster.set_archive_faults(ArchiveFaults::default());
    cluster.wait_until(|cluster| get_history(cluster, A).local_bytes <= BUDGET_BYTES);
    cluster.run_for_timeouts(64);

    cluster.restore_links();

    let is_freed = |cluster: &Cluster| get_history(cluster, C).local_bytes <= BUDGET_BYTES;
    assert!(cluster.run_until(RECOVERY_TIMEOUT, is_freed), "{cluster}");
}

#[test]
fn full_logs_of_the_backups_force_a_checkpoint() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    (options.storage.segment_size, options.storage.max_log_size) = (32 << 10, 256 << 10);
    let (mut cluster, client) = start_with_options(options);
    // Its larger group commits have less padding, so its log is shorter.
    cluster.slow_stage(A, Stage::Write, 20);

    cluster.commit_requests(client, 100);

    cluster.run_for(RECOVERY_TIMEOUT);
    assert!(
        cluster.iter_replicas().all(|replica| cluster.get_status(replica).is_ready()),
        "{cluster}"
    );
}

#[test]
fn idle_cluster_does_not_fill_its_logs_behind_the_digest_of_its_last_checkpoint() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
    options.storage.max_log_size = 128 << 10;
    (options.protocol.checks_replay, options.protocol.idle_checkpoint_interval_ms) = (true, 1_000);
    let (mut cluster, client) = start_with_options(options);
    cluster.close_client(client);

    cluster.run_for(Duration::from_secs(90));

    assert!(cluster.get_status(A).checkpoint.head.op.0 > 0, "{cluster}");
    assert!(
        cluster.iter_replicas().all(|replica| cluster.get_status(replica).is_ready()),
        "{cluster}"
    );
    cluster.restart_client(client);
    cluster.commit_request(client);
}

#[test]
fn deletion_succeeds_after_a_refused_request_of_its_session() {
    let (mut cluster, client) = start_with_zones(&[0]);
    let deadline = cluster.get_time() + RECOVERY_TIMEOUT;
    while try_request(&mut cluster, client) {
        assert!(cluster.get_time() < deadline, "the disk does not fill\n{cluster}");
        take_free_space(&cluster, A);
    }
    assert_eq!(cluster.get_status(A).wait_reason, Some(WaitReason::DiskFull));
    let operator = get_operator(&cluster);
    let options = CallOptions { timeout: 4 * RECOVERY_TIMEOUT, ..Default::default() };
    cluster.submit_request_with(operator, options);

    delete_history(&mut cluster);
}
