//! Which replicas count as copies of the history, and the membership changes that depend on them.

use std::time::Duration;

use vsrlog_format::operator::MembershipChange;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, ArchiveFaults, B, C, ClientId, Cluster, ClusterOptions, D, E, F, Stage};
use vsrlog_storage::{Disk, RESERVE_DIRECTORY_NAME, format_history_file_name};

use crate::history::*;
use crate::script::*;

/// Repeats `change` as the operator's command does, and returns whether it has committed.
pub(crate) fn try_change(cluster: &mut Cluster, change: MembershipChange) -> bool {
    for _ in 0..16 {
        if let Some(primary) = cluster.find_primary() {
            cluster.request_membership_change(ClientId(0), primary, change.clone());
        }
        cluster.run_for_timeouts(1);
    }
    cluster.get_membership().get_epoch() > change.epoch
}

/// Once `voter` has lost one segment, removes all other members, which must need `allows_history_loss`.
pub(crate) fn assert_removal_requires_waiver(cluster: &mut Cluster, voter: ReplicaId) {
    assert!(
        cluster.run_until(Duration::from_secs(20), |cluster| has_only_lost_segments(
            cluster, voter, 1
        ))
    );
    let removal = cluster.create_change(&[voter], &[]);
    assert!(!try_change(cluster, removal.clone()));
    assert!(try_change(cluster, MembershipChange { allows_history_loss: true, ..removal }));
}

/// A is the only voter, and the standby B does not copy the history.
fn start_with_incomplete_standby() -> Cluster {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    let (mut cluster, _) = start_with_history(options);
    cluster.stall_stage(B, Stage::History);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_for_convergence();
    cluster
}

/// Makes A a standby with the only copy, and returns its removal.
fn start_with_last_copy_on_standby() -> (Cluster, MembershipChange) {
    let mut cluster = start_with_incomplete_standby();
    cluster.commit_membership(&[B], &[A]);
    cluster.wait_for_convergence();
    let removal = cluster.create_change(&[B], &[]);
    (cluster, removal)
}

fn create_three_voter_options() -> ClusterOptions {
    ClusterOptions { zones: vec![0, 1, 2], spare_zones: vec![1], ..create_options(false) }
}

#[test]
fn silent_member_with_the_last_copy_is_removed_only_if_the_loss_is_allowed() {
    let (mut cluster, removal) = start_with_last_copy_on_standby();
    cluster.isolate_replicas(&[A]);
    assert!(!try_change(&mut cluster, removal.clone()));

    // This boot of the primary has never heard A.
    cluster.crash_replica(A);
    cluster.restart_replica(B);
    cluster.wait_until(|cluster| cluster.find_primary() == Some(B));
    assert!(!try_change(&mut cluster, removal.clone()));

    assert!(try_change(&mut cluster, MembershipChange { allows_history_loss: true, ..removal }));
}

#[test]
fn restarted_member_is_not_removed_before_it_reports_its_inventory() {
    let (mut cluster, removal) = start_with_last_copy_on_standby();
    cluster.stall_stage(A, Stage::History);
    cluster.restart_replica(A);
    assert!(!try_change(&mut cluster, removal));

    cluster.resume_stage(B, Stage::History);
    cluster.commit_membership(&[B], &[]);
    assert_eq!(count_stored_segments(&cluster, B), cluster.list_segments(B).len());
}

#[test]
fn dead_member_is_replaced_before_its_successor_has_copied_the_history() {
    let (mut cluster, _) = start_with_history(create_three_voter_options());
    cluster.crash_replica(B);
    cluster.stall_stage(D, Stage::History);
    cluster.commit_membership(&[A, B, C], &[D]);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, C, D]));
    for standbys in [&[B][..], &[]] {
        let mut change = cluster.create_change(&[A, C, D], standbys);
        change.allows_single_point_of_failure = false;
        assert!(try_change(&mut cluster, change));
    }
}

#[test]
fn promotion_waits_until_a_quorum_of_the_new_voters_has_the_history() {
    let mut cluster = start_with_incomplete_standby();
    let mut promotion = cluster.create_change(&[A, B], &[]);
    promotion.allows_single_point_of_failure = false;
    assert!(!try_change(&mut cluster, promotion.clone()));

    cluster.resume_stage(B, Stage::History);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    assert_eq!(get_history(&cluster, A).voter_copy_count, 1);
    assert!(try_change(&mut cluster, promotion));
    assert_eq!(get_history(&cluster, A).voter_copy_count, 2);
}

#[test]
fn linked_replica_with_an_old_checkpoint_and_log_is_no_copy() {
    let (mut cluster, client) = start_with_history(create_three_voter_options());
    cluster.stall_stage(D, Stage::History);
    cluster.commit_membership(&[A, B, C], &[D]);
    cluster.wait_for_convergence();
    cluster.commit_membership(&[A, C, D], &[B]);
    cluster.wait_for_convergence();
    cluster.stall_stage(C, Stage::Write);
    commit_checkpoints(&mut cluster, client, &[A, B, D], 5);
    cluster.run_for_timeouts(4);

    assert!(cluster.get_status(A).linked_replicas.contains(&C));
    assert_eq!(get_history(&cluster, A).copy_count, 2);
    let removal = cluster.create_change(&[A, C, D], &[]);
    assert!(!try_change(&mut cluster, removal));
}

#[test]
fn stopped_member_that_may_have_a_lost_block_is_not_removed() {
    let (mut cluster, _) = start_with_history(create_options(false));
    cluster.commit_membership(&ALL[..5], &[F]);
    cluster.crash_replica(F);
    lose_block(&mut cluster, &ALL[..5]);
    assert!(!cluster.read_whole_history(A));
    let is_lost =
        |cluster: &Cluster| ALL[..5].iter().all(|&id| has_only_lost_segments(cluster, id, 1));
    assert!(cluster.run_until(Duration::from_secs(20), is_lost));

    let removal = cluster.create_change(&ALL[..5], &[]);
    assert!(!try_change(&mut cluster, removal));

    cluster.restart_replica(F);
    cluster.commit_membership(&ALL[..5], &[]);
    assert_history_is_readable(&mut cluster, A);
}

#[test]
fn replaced_disks_copy_unarchived_history_beyond_the_budget() {
    let (mut cluster, client) = start_with_options(create_options(true));
    cluster.set_archive_faults(ArchiveFaults { error_probability: 1.0, ..Default::default() });
    commit_checkpoints(&mut cluster, client, &ALL, 30);
    let segment_count = cluster.list_segments(A).len();
    for replica in [A, C, E, B, D, F] {
        replace_replica(&mut cluster, replica);
        cluster.wait_until(|cluster| get_history(cluster, replica).copy_count == 6);
        assert_eq!(count_stored_segments(&cluster, replica), segment_count);
    }
}

#[test]
fn deleted_files_are_restored_without_a_reader_or_the_scrubber() {
    let mut options = create_options(false);
    options.protocol.scrub_interval_ms = 3_600_000;
    let (mut cluster, _) = start_with_history(options);
    let segments = cluster.list_segments(B);
    for id in &segments {
        cluster.get_disk(B).remove_file(&format_history_file_name(id.number));
    }

    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 5);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 6);
    assert_eq!(count_stored_segments(&cluster, B), segments.len());
}

#[test]
fn scrubbers_return_to_old_segments_while_the_history_outgrows_them() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..create_options(true) };
    options.protocol.history_budget_bytes = None;
    (options.protocol.scrub_interval_ms, options.protocol.scrub_bytes_per_s) = (1, 64 << 10);
    let (mut cluster, client) = start_with_options(options);
    let grow_history = |cluster: &mut Cluster| {
        commit_checkpoints(cluster, client, &[A, B, C], 1);
        cluster.run_for(Duration::from_millis(50));
    };
    (0..10).for_each(|_| grow_history(&mut cluster));
    let oldest = cluster.list_segments(B)[0];
    assert!(cluster.corrupt_segment(B, oldest.number));
    cluster.corrupt_object(oldest, 0);

    let is_repaired = (0..200).any(|_| {
        grow_history(&mut cluster);
        cluster.select_stored_segments(B, &[oldest]) == [oldest]
            && cluster.list_objects().contains(&(oldest, true))
    });
    assert!(is_repaired);
}

#[test]
fn replica_computes_a_segment_that_is_damaged_everywhere_before_it_discards_its_log() {
    let mut options =
        ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    options.protocol.scrub_interval_ms = 100;
    let (mut cluster, client) = start_with_history(options);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    cluster.stall_stage(B, Stage::Apply);
    // The first capture is already queued, so even a transfer would not cancel it.
    commit_checkpoints(&mut cluster, client, &[A], 2);
    cluster.run_for_timeouts(1);
    let id = *cluster.list_segments(A).last().unwrap();
    cluster.isolate_replicas(&[B]);
    commit_checkpoints(&mut cluster, client, &[A], 20);
    cluster.get_disk(A).flip_bit(&format_history_file_name(id.number), 99);
    cluster.wait_until(|cluster| get_history(cluster, A).damaged_segment_count == 1);

    cluster.restore_links();
    cluster.run_for_timeouts(128);
    cluster.resume_stage(B, Stage::Apply);
    cluster.wait_for_convergence();

    assert!(cluster.get_status(B).transfer_count > 0);
    cluster.wait_until(|cluster| cluster.select_stored_segments(A, &[id]) == [id]);
}

#[test]
fn transfer_keeps_the_log_of_a_segment_whose_damage_is_undetected() {
    check_segment_is_recomputed(|cluster, _| cluster.run_for_timeouts(128));
}

#[test]
fn transfer_after_a_hung_computation_keeps_the_log_until_it_has_verified_the_segments() {
    check_segment_is_recomputed(|cluster, client| {
        for _ in 0..50 {
            cluster.commit_request(client);
            cluster.run_for(Duration::from_secs(1));
        }
    });
}

#[test]
fn transfer_keeps_the_log_of_a_damaged_segment_although_a_later_entry_is_damaged() {
    check_segment_is_recomputed(|cluster, _| {
        cluster.corrupt_entry(B, cluster.get_status(B).head.op);
        cluster.restart_replica(B);
        cluster.stall_stage(B, Stage::Apply);
        cluster.run_for_timeouts(128);
    });
}

/// Known bug: a full replica has no space to fetch the peers' segments first, so it trusts their reports.
#[test]
#[should_panic(expected = "the segment is not recomputed")]
fn transfer_keeps_the_log_of_a_damaged_segment_although_the_disk_is_full() {
    check_segment_is_recomputed(|cluster, _| {
        let names = cluster.get_disk(B).get_memory().list_files().unwrap();
        cluster.crash_replica(B);
        for name in names.iter().filter(|name| name.starts_with(RESERVE_DIRECTORY_NAME)) {
            cluster.get_disk(B).remove_file(name);
        }
        let memory = cluster.get_disk(B).get_memory();
        memory.set_capacity(memory.count_used_bytes());
        cluster.restart_replica(B);
        cluster.stall_stage(B, Stage::Apply);
        for _ in 0..128 {
            let memory = cluster.get_disk(B).get_memory();
            memory.set_capacity(memory.count_used_bytes());
            cluster.run_for_timeouts(1);
        }
        cluster.get_disk(B).get_memory().set_capacity(u64::MAX);
        cluster.run_for_timeouts(128);
    });
}

/// Damages the only copy of a segment, whose entries a standby has not applied. It applies none during `run_stall`.
fn check_segment_is_recomputed(run_stall: impl FnOnce(&mut Cluster, vsrlog_sim::ClientId)) {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    let (mut cluster, client) = start_with_history(options);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    cluster.stall_stage(B, Stage::Apply);
    commit_checkpoints(&mut cluster, client, &[A], 2);
    // The segment does not depend on this last entry of the standby.
    cluster.commit_request(client);
    cluster.run_for_timeouts(1);
    let id = *cluster.list_segments(A).last().unwrap();
    cluster.isolate_replicas(&[B]);
    commit_checkpoints(&mut cluster, client, &[A], 20);
    cluster.get_disk(A).flip_bit(&format_history_file_name(id.number), 99);

    cluster.restore_links();
    run_stall(&mut cluster, client);
    cluster.resume_stage(B, Stage::Apply);
    cluster.run_for_timeouts(256);

    assert!(cluster.get_status(B).transfer_count > 0);
    assert_eq!(cluster.select_stored_segments(B, &[id]), [id], "the segment is not recomputed");
    let is_repaired = |cluster: &Cluster| cluster.select_stored_segments(A, &[id]) == [id];
    assert!(
        cluster.run_until(Duration::from_secs(120), is_repaired),
        "the scrubber finds no source"
    );
}

#[test]
fn last_source_of_the_history_stays_a_voter_until_its_successor_has_a_copy() {
    let mut cluster = start_with_incomplete_standby();
    let mut change = cluster.create_change(&[B], &[A]);
    change.allows_fewer_copies = true;
    for is_allowed in [false, true] {
        change.allows_single_point_of_failure = is_allowed;
        assert!(!try_change(&mut cluster, change.clone()), "{change:?}");
    }

    cluster.resume_stage(B, Stage::History);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    assert!(try_change(&mut cluster, change));
}

#[test]
fn member_with_read_errors_is_not_removed_with_the_last_copy() {
    let (mut cluster, removal) = start_with_last_copy_on_standby();
    let name = format_history_file_name(find_record_segment(&cluster).number);
    cluster.get_disk(A).set_unreadable_prefix(Some(name.leak()));
    cluster.resume_stage(B, Stage::History);
    let is_lost =
        |cluster: &Cluster| [A, B].iter().all(|&id| has_only_lost_segments(cluster, id, 1));
    assert!(cluster.run_until(Duration::from_secs(20), is_lost));
    assert!(!try_change(&mut cluster, removal));

    cluster.get_disk(A).set_unreadable_prefix(None);
    cluster.commit_membership(&[B], &[]);
    assert_history_is_readable(&mut cluster, B);
}

#[test]
fn damaged_object_prevents_a_removal_after_the_primary_that_found_it_is_erased() {
    let mut options =
        ClusterOptions { zones: vec![0, 1, 2], spare_zones: vec![1], ..create_options(true) };
    options.protocol.scrub_interval_ms = 100;
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&[A, B, C], &[D]);
    commit_checkpoints(&mut cluster, client, &[A, B, C, D], 10);
    let mut segments = cluster.select_stored_segments(D, &cluster.list_segments(D)).into_iter();
    let id = segments.rfind(|id| id.get_object_size() > 8 << 10).unwrap();
    cluster.crash_replica(D);
    commit_checkpoints(&mut cluster, client, &[A, B, C], 30);
    cluster.wait_until(|cluster| {
        [A, B, C].iter().all(|&replica| cluster.select_stored_segments(replica, &[id]).is_empty())
    });
    cluster.corrupt_object(id, 0);
    let is_found = |cluster: &Cluster| get_history(cluster, A).damaged_object_count == 1;
    assert!(cluster.run_until(Duration::from_secs(20), is_found));
    let removal = cluster.create_change(&[A, B, C], &[]);
    assert!(!try_change(&mut cluster, removal.clone()));

    cluster.erase_disk(A);
    [B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::History));
    assert!(!try_change(&mut cluster, removal));

    [B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::History));
    cluster.restart_replica(D);
    cluster.commit_membership(&[A, B, C], &[]);
    assert!(cluster.list_objects().contains(&(id, true)));
}

#[test]
fn member_is_not_removed_with_the_last_log_that_has_required_ops() {
    for last_required_op in [u64::MAX, 1] {
        let mut options =
            ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
        options.storage.log_retention = 256 << 10;
        options.history.as_mut().unwrap().last_required_op = last_required_op;
        let (mut cluster, _) = start_with_history(options);
        cluster.commit_membership(&[A], &[B]);
        cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
        cluster.commit_membership(&[B], &[A]);
        cluster.wait_for_convergence();
        let [old_op, new_op] = [A, B].map(|id| cluster.get_status(id).trimmed_op.0);
        assert!(old_op < new_op, "{old_op} and {new_op}");

        let removal = cluster.create_change(&[B], &[]);
        assert_eq!(try_change(&mut cluster, removal), last_required_op == 1);
    }
}

#[test]
fn replica_reports_its_required_log_until_storage_has_reset_it() {
    let mut options = ClusterOptions { zones: vec![0, 1, 2], ..create_options(false) };
    options.storage.log_retention = 0;
    options.history.as_mut().unwrap().last_required_op = u64::MAX;
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_requests(client, 3);
    cluster.wait_for_convergence();
    let (trimmed_op, head_op) = (cluster.get_status(C).trimmed_op, cluster.get_status(C).head.op);
    assert!(trimmed_op < head_op);
    cluster.crash_replica(C);
    commit_checkpoints(&mut cluster, client, &[A, B], 30);
    cluster.restart_replica(C);

    cluster.wait_until(|cluster| {
        cluster.find_status(C).is_some_and(|status| status.commit > head_op + 10)
    });
    assert_eq!(cluster.get_status(C).trimmed_op, trimmed_op);

    // The simulated storage preserves no log.
    cluster.wait_for_convergence();
    assert!(cluster.get_status(C).trimmed_op > head_op);
}

#[test]
fn removal_first_repairs_a_segment_whose_damage_is_undetected() {
    let mut options =
        ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    options.protocol.scrub_interval_ms = 3_600_000;
    let (mut cluster, _) = start_with_history(options);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    cluster.run_for_timeouts(16);
    let id = find_record_segment(&cluster);
    cluster.get_disk(A).flip_bit(&format_history_file_name(id.number), 99);

    let removal = cluster.create_change(&[A], &[]);
    assert!(try_change(&mut cluster, removal));

    assert_eq!(cluster.select_stored_segments(A, &[id]), [id], "the last intact copy is removed");
}

#[test]
fn concurrent_removals_do_not_restart_each_others_verification() {
    let options =
        ClusterOptions { zones: vec![0], spare_zones: vec![0, 0], ..create_options(false) };
    let (mut cluster, _) = start_with_history(options);
    cluster.commit_membership(&[A], &[B, C]);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 3);
    cluster.run_for_timeouts(16);
    let removals = [B, C].map(|standby| cluster.create_change(&[A], &[standby]));
    let epoch = cluster.get_membership().get_epoch();

    let has_committed = removals.iter().cycle().take(20_000).any(|removal| {
        cluster.request_membership_change(ClientId(0), A, removal.clone());
        cluster.run_for(Duration::from_micros(200));
        cluster.get_membership().get_epoch() > epoch
    });

    assert!(has_committed, "neither removal has committed");
}
