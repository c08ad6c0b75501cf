//! Torn, lost, damaged and unreadable data on disk.

use vsrlog_core::{ProtocolConfig, TraceEvent, WaitReason};
use vsrlog_format::message::{Payload, RecoveryState, Role};
use vsrlog_format::types::{OpNumber, View};
use vsrlog_sim::{
    A, B, BootFailure, C, CallOptions, Cluster, ClusterOptions, D, DiskImage, E, F, Stage,
};
use vsrlog_storage::memory_disk::WriteFault;
use vsrlog_storage::{BLOCK_SIZE, EntryLocation, SUPERBLOCK_FILE_NAMES};

use crate::script::*;

/// Returns the options of a request whose entry spans several blocks.
fn configure_large_request() -> CallOptions {
    CallOptions { request_size: 3 * BLOCK_SIZE, ..Default::default() }
}

#[test]
fn s01_total_power_loss_with_torn_writes_loses_no_answered_request() {
    let mut max_torn_count = 0;
    for seed in 0..20 {
        let (mut cluster, client) =
            start_with_options(ClusterOptions { seed, ..Default::default() });
        let (answer, x) = cluster.commit_on(&[A, C, E], client);
        cluster.wait_for_convergence();
        ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
        let calls =
            [(); 4].map(|()| cluster.submit_request_with(client, configure_large_request()));
        cluster
            .wait_until(|cluster| ALL.iter().all(|&id| cluster.get_status(id).head.op == x.op + 4));

        for replica in ALL {
            cluster.get_disk(replica).get_memory().schedule_power_loss(0);
            cluster.resume_stage(replica, Stage::Write);
        }
        cluster.wait_until(|cluster| ALL.iter().all(|&replica| !cluster.is_running(replica)));
        cluster.recover_cluster();

        let versions = calls.map(|call| cluster.wait_for_reply(call).state.version);
        assert_eq!(versions, [1, 2, 3, 4].map(|count| answer.state.version + count));
        assert_eq!(cluster.list_replicas_with_entry(x), ALL);
        max_torn_count =
            max_torn_count.max(cluster.get_coverage().count_mark("boot: DiscardedTail"));
    }
    assert!(max_torn_count >= 3, "at most {max_torn_count} replicas of a run had a torn write");
}

/// With five of the six ranges damaged on every replica, each entry has one intact copy.
#[test]
fn s02_different_damaged_log_ranges_on_every_replica_are_repaired() {
    for damaged_range_count in [1, 5] {
        let (mut cluster, client) = start_cluster();
        let answers = cluster.commit_requests(client, 12);
        cluster.run_for_timeouts(1);
        for replica in ALL {
            let ops = answers.iter().map(|answer| answer.op).cycle().skip(2 * replica.to_index());
            let mut ops: Vec<OpNumber> = ops.take(2 * damaged_range_count).collect();
            ops.sort();
            ops.iter().for_each(|&op| cluster.corrupt_entry(replica, op));
            cluster.restart_replica(replica);
            assert_eq!(cluster.list_damaged_ops(replica), ops);
        }

        cluster.wait_for_convergence();

        assert!(ALL.iter().all(|&replica| cluster.list_damaged_ops(replica).is_empty()));
        cluster.assert_state(client, answers[11]);
    }
}

/// Alagappan et al., "Protocol-Aware Recovery".
#[test]
fn s03_cluster_waits_while_the_only_reachable_copy_of_a_committed_entry_is_damaged() {
    for (candidate, voters) in [(C, [D, E, F]), (D, [C, E, F])] {
        let (mut cluster, client) = start_cluster();
        let (answer, x) = cluster.commit_on(&[A, B, C], client);
        cluster.partition_replicas(&[]);
        cluster.run_for_timeouts(1);
        cluster.corrupt_entry(C, x.op);
        // With --trust-disk, four votes are a quorum, so only the damage stops the view change.
        cluster.restart_trusted(C);
        cluster.connect_star(candidate, &voters);
        cluster.run_for_timeouts(4);
        let selected_log = WaitReason::SelectedLog { op: x.op };
        let damaged_entry = WaitReason::DamagedEntry { op: x.op };
        let wait_reason = if candidate == C { damaged_entry } else { selected_log };
        assert_eq!(cluster.get_status(candidate).wait_reason, Some(wait_reason));
        cluster.partition_replicas(&[&[C, D, E, F]]);
        cluster.run_for_timeouts(100);

        assert!(cluster.get_status(C).view > View(6));
        assert_eq!(cluster.count_started_views(), 1);
        assert_eq!(cluster.get_status(C).head.get_viewstamp(), x.get_viewstamp());
        assert_eq!(cluster.get_status(C).wait_reason, Some(damaged_entry));

        cluster.crash_replica(A);
        cluster.restore_links();
        cluster.wait_for_convergence();
        assert_eq!(cluster.list_replicas_with_entry(x), ALL);
        cluster.assert_state(client, answer);
    }
}

#[test]
fn s03_cluster_waits_for_a_commit_that_is_damaged_in_the_last_write_of_two_sources() {
    let (mut cluster, client) = start_cluster();
    cluster.partition_replicas(&[&[A, B, C]]);
    let answer = cluster.commit_request(client);
    ALL.into_iter().for_each(|replica| cluster.crash_replica(replica));
    // A message in flight would tell the next boots that the entry is committed.
    cluster.run_for_timeouts(1);
    [A, B].into_iter().for_each(|replica| cluster.corrupt_entry(replica, answer.op));
    cluster.restore_links();
    [A, B, D, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for_timeouts(50);
    assert_eq!(cluster.count_started_views(), 1);

    cluster.recover_cluster();
    cluster.assert_state(client, answer);
}

#[test]
fn s08_read_errors_during_the_boot_of_every_replica_lose_nothing() {
    for prefix in ["", "wal-", "superblock-"] {
        let (mut cluster, client) = start_cluster();
        let answers = cluster.commit_requests(client, 3);
        ALL.into_iter().for_each(|replica| cluster.crash_replica(replica));
        for replica in ALL {
            cluster.get_disk(replica).set_unreadable_prefix(Some(prefix));
            assert_eq!(cluster.boot_replica(replica, false), Err(BootFailure::DeviceError));
            cluster.get_disk(replica).set_unreadable_prefix(None);
        }

        cluster.recover_cluster();
        cluster.assert_state(client, answers[2]);
    }
}

#[test]
fn s04_view_starts_without_an_uncommitted_entry_whose_only_copy_is_damaged() {
    let (mut cluster, client) = start_cluster();
    let (calls, x) = cluster.prepare_on(&[A], client, 1);
    cluster.restart_client(client);
    cluster.partition_replicas(&[]);
    cluster.run_for_timeouts(1);
    cluster.corrupt_entry(A, x.op);
    cluster.restart_trusted(A);
    cluster.connect_star(C, &[A, B, D]);
    let selected_log = Some(WaitReason::SelectedLog { op: x.op });
    cluster.wait_until(|cluster| cluster.get_status(C).wait_reason == selected_log);

    // With E, four voters lack x, which proves that it is not committed.
    cluster.connect_star(C, &[A, B, D, E]);
    cluster.wait_for_primary_after(View(1));

    assert_eq!(cluster.get_role(C), (Role::Primary, View(2)));
    assert_eq!(cluster.count_event(TraceEvent::ExcludedSources), 1);
    cluster.recover_cluster();
    assert_eq!(cluster.find_executed_op(calls[0]), None);
    assert_eq!(cluster.list_damaged_ops(A), []);
}

#[test]
fn s05_lost_rewrite_does_not_restore_a_truncated_suffix() {
    for (has_later_write, has_seal) in [(false, false), (false, true), (true, false)] {
        let (mut cluster, client) = start_cluster();
        let common_op = cluster.get_commit();
        let (_, x) = cluster.prepare_on(&[A, D], client, 3);
        cluster.restart_client(client);
        cluster.crash_replica(A);
        cluster.elect_primary(C, &[B, E, F]);
        cluster.commit_request(client);
        assert_eq!(cluster.get_commit(), x.op);

        cluster.get_disk(D).fail_next_record(WriteFault::Lost);
        cluster.connect_star(C, &[B, D, E, F]);
        cluster.wait_for_convergence();
        assert_eq!(cluster.count_event(TraceEvent::TruncatedLog), 1);
        if has_later_write {
            cluster.commit_request(client);
            cluster.wait_for_convergence();
        }
        if has_seal {
            cluster.run_for_timeouts(1);
        }
        cluster.restart_replica(D);

        let (status, lost_op_count) = (cluster.get_status(D), x.op.count_since(common_op));
        let expected = (x.op + u64::from(has_later_write), lost_op_count);
        assert_eq!((status.head.op, status.damaged_op_count), expected);
        assert_eq!(cluster.list_replicas_with_entry(x), [A]);
        let answer = cluster.commit_request(client);
        cluster.recover_cluster();
        cluster.assert_state(client, answer);
    }
}

/// Damages the disk of the stopped replica D, and checks that it boots twice with
/// `expected_recovery_state` and then recovers. `damage_disk` gets an image from an earlier view and the
/// location of the last entry.
#[track_caller]
fn check_boot_after_damage(
    expected_recovery_state: RecoveryState,
    damage_disk: impl FnOnce(&Cluster, &DiskImage, &EntryLocation),
) {
    let (mut cluster, client) = start_cluster();
    let old_image = cluster.copy_disk(D);
    cluster.elect_primary(C, &[D, E, F]);
    cluster.recover_cluster();
    let answer = cluster.commit_request(client);
    cluster.run_for_timeouts(1);
    cluster.kill_replica(D);
    let location = cluster.get_disk(D).locate_entry(answer.op).expect("D has synced the entry");

    damage_disk(&cluster, &old_image, &location);

    // Only the first boot has a restart record.
    let is_intact = expected_recovery_state == RecoveryState::Unverified;
    for expected in [
        if is_intact { RecoveryState::Resumed } else { expected_recovery_state },
        expected_recovery_state,
    ] {
        cluster.restart_replica(D);
        assert_eq!(cluster.get_status(D).standing, expected);
    }
    cluster.wait_for_convergence();
    // The empty mark is removed by one more write.
    cluster.run_for_timeouts(1);
    cluster.restart_replica(D);
    let status = cluster.get_status(D);
    assert_eq!((status.standing, status.head.op), (RecoveryState::Unverified, answer.op));
    assert_eq!(cluster.list_damaged_ops(D), []);
    cluster.assert_state(client, answer);
}

#[test]
fn s06_old_superblock_under_a_newer_log_is_detected() {
    for (file_count, recovery_state) in [(1, RecoveryState::Unverified), (2, RecoveryState::Empty)]
    {
        check_boot_after_damage(recovery_state, |cluster, old_image, _| {
            for name in &SUPERBLOCK_FILE_NAMES[..file_count] {
                cluster.get_disk(D).restore_file(name, old_image);
            }
        });
    }
}

#[test]
fn s06_flipped_bits_in_padding_are_harmless() {
    check_boot_after_damage(RecoveryState::Unverified, |cluster, _, location| {
        let disk = cluster.get_disk(D);
        assert_ne!(location.byte_range.end % BLOCK_SIZE, 0, "the record has no padding");
        disk.flip_bit(&location.file_name, location.byte_range.end);
        SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| disk.flip_bit(name, BLOCK_SIZE - 1));
    });
}

#[test]
fn s06_missing_or_shortened_file_is_repaired() {
    for (file_count, recovery_state) in [(1, RecoveryState::Unverified), (2, RecoveryState::Empty)]
    {
        let names = &SUPERBLOCK_FILE_NAMES[..file_count];
        check_boot_after_damage(recovery_state, |cluster, _, _| {
            names.iter().for_each(|name| cluster.get_disk(D).get_memory().remove_file(name));
        });
        check_boot_after_damage(recovery_state, |cluster, _, _| {
            names.iter().for_each(|name| cluster.get_disk(D).get_memory().truncate_file(name, 0));
        });
    }
    check_boot_after_damage(RecoveryState::Empty, |cluster, _, location| {
        cluster.get_disk(D).get_memory().remove_file(&location.file_name);
    });
    check_boot_after_damage(RecoveryState::Empty, |cluster, _, location| {
        let block_count = (location.byte_range.start / BLOCK_SIZE) as u64;
        cluster.get_disk(D).get_memory().truncate_file(&location.file_name, block_count);
    });
}

#[test]
fn s07_power_loss_at_every_disk_operation_of_a_boot_and_a_truncation_is_survived() {
    let (mut interrupted_boot_count, mut interrupted_recovery_count) = (0, 0);
    for operation_count in 0.. {
        let (mut cluster, client) = start_cluster();
        let (calls, x) = cluster.prepare_on(&[A, D], client, 2);
        cluster.crash_replica(A);
        cluster.kill_replica(D);
        cluster.elect_primary(C, &[B, E, F]);
        let answer = cluster.wait_for_reply(calls[1]);
        cluster.restore_links();

        cluster.get_disk(D).get_memory().schedule_power_loss(operation_count);
        let has_power = |cluster: &Cluster| cluster.get_disk(D).get_memory().has_power();
        if cluster.boot_replica(D, false).is_err() {
            interrupted_boot_count += 1;
        } else {
            cluster.wait_until(|cluster| !has_power(cluster) || cluster.has_converged(&[D]));
            if has_power(&cluster) {
                assert_eq!(cluster.count_event(TraceEvent::TruncatedLog), 1);
                break;
            }
            interrupted_recovery_count += 1;
        }
        cluster.crash_replica(D);
        cluster.restart_replica(D);

        assert_eq!(cluster.get_status(D).standing, RecoveryState::Unverified);
        cluster.wait_for_convergence();
        assert_eq!(cluster.list_replicas_with_entry(x), [A]);
        cluster.assert_state(client, answer);
    }
    assert!(interrupted_boot_count >= 4 && interrupted_recovery_count >= 4);
}

#[test]
fn s08_read_error_while_serving_a_range_is_reported_to_the_peer() {
    let (mut cluster, client) =
        start_with_protocol(ProtocolConfig { log_cache_bytes: 0, ..Default::default() });
    cluster.isolate_replicas(&[F]);
    let answers = [(); 5].map(|()| {
        let call = cluster.submit_request_with(client, configure_large_request());
        cluster.wait_for_reply(call)
    });
    cluster.run_for_timeouts(2);
    let unreadable_op = answers[2].op;
    let location = cluster.get_disk(E).locate_entry(unreadable_op).expect("E has the entry");
    let body_block = (location.byte_range.start / BLOCK_SIZE) as u64 + 1;
    cluster.get_disk(E).mark_unreadable(&location.file_name, body_block);

    let errors = cluster.copy_packets(match_packets!(Payload::RangeUnavailable(_)));
    cluster.partition_replicas(&[&[A, B, C, D, E], &[E, F]]);
    let error = cluster.wait_for_packet(errors);

    assert!(error.source == E && error.destination == F);
    assert!(matches!(error.message.payload, Payload::RangeUnavailable(e) if e.op == unreadable_op));
    assert!(cluster.get_status(F).head.op < unreadable_op);
    cluster.wait_for_convergence();
    assert_eq!(cluster.list_damaged_ops(E), []);
    cluster.assert_state(client, answers[4]);
}

#[test]
fn s09_restarted_replica_does_not_apply_its_uncommitted_entries() {
    let (mut cluster, client) = start_cluster();
    let commit = cluster.get_commit();
    let (calls, x) = cluster.prepare_on(&[A, B], client, 2);
    cluster.restart_client(client);
    cluster.partition_replicas(&[&[A, B]]);
    [A, B].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for_timeouts(10);
    for replica in [A, B] {
        let status = cluster.get_status(replica);
        assert_eq!((status.head, status.applied_op), (x, commit));
    }

    // The commit number of the new view passes x.op, and refers to other entries.
    cluster.elect_primary(C, &[D, E, F]);
    let answer = cluster.commit_request(client);
    assert!(answer.op > x.op);
    cluster.recover_cluster();

    assert!(calls.iter().all(|&call| cluster.find_executed_op(call).is_none()));
    cluster.assert_state(client, answer);
}

/// C may have acknowledged the entry before it was erased, so a fix may add an operator's command here.
#[test]
#[should_panic(expected = "commits stop with is_damaged = true")]
fn cluster_with_an_erased_voter_continues_without_a_damaged_uncommitted_entry() {
    for is_damaged in [false, true] {
        let (mut cluster, client) =
            start_with_options(ClusterOptions { zones: vec![0, 1, 2], ..Default::default() });
        let (_, entry) = cluster.prepare_on(&[A], client, 1);
        cluster.restart_client(client);
        cluster.partition_replicas(&[]);
        cluster.run_for_timeouts(1);
        if is_damaged {
            cluster.corrupt_entry(A, entry.op);
        }
        cluster.restart_trusted(A);
        cluster.erase_disk(C);
        cluster.restart_replica(C);
        assert!(!cluster.is_committed(entry));
        assert_eq!(cluster.list_replicas_with_entry(entry).is_empty(), is_damaged);

        cluster.restore_links();

        let is_answered = try_commit_request(&mut cluster, client);
        assert!(is_answered, "commits stop with is_damaged = {is_damaged}\n{cluster}");
    }
}
