//! Objects whose state is unknown: after a failed upload, a read error, or a move of the archive.

use std::time::Duration;

use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, ArchiveFaults, B, C, Cluster, ClusterOptions};

use crate::history::{assert_history_is_readable, commit_checkpoints, create_options};
use crate::history::{get_history, replace_replica, start_with_history};
use crate::history_copies::try_change;
use crate::script::*;

const VOTERS: [ReplicaId; 3] = [A, B, C];
const SECOND_SEGMENT_FILE: &str = "history/000000000/000000000001";
const TIMEOUT: Duration = Duration::from_secs(120);

fn create_archive_options(voter_count: u8) -> ClusterOptions {
    ClusterOptions { zones: (0..voter_count).collect(), ..create_options(true) }
}

fn set_error_probability(cluster: &mut Cluster, error_probability: f64) {
    cluster.set_archive_faults(ArchiveFaults { error_probability, ..Default::default() });
}

#[track_caller]
fn wait_for_eviction(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    let is_evicted = |cluster: &Cluster| {
        replicas.iter().all(|&replica| {
            let history = get_history(cluster, replica);
            history.archived_bytes == Some(history.total_bytes)
                && (history.missing_bytes, history.lost_segment_count) == (0, 0)
                && cluster.list_segment_files(replica)[0] > 20
        })
    };
    assert!(cluster.run_until(TIMEOUT, is_evicted), "{cluster}");
}

#[test]
fn object_of_a_failed_upload_is_synced_before_it_counts_as_archived() {
    let (mut cluster, client) = start_with_options(create_archive_options(3));
    set_error_probability(&mut cluster, 0.3);
    commit_checkpoints(&mut cluster, client, &VOTERS, 30);
    wait_for_eviction(&mut cluster, &VOTERS);

    cluster.discard_unsynced_objects();

    assert_eq!(cluster.list_objects().len(), cluster.list_segments(A).len());
}

#[test]
fn unreadable_file_is_kept_until_its_object_is_complete() {
    for (voter_count, restarts) in [(1, false), (1, true), (3, false), (3, true)] {
        let voters = &VOTERS[..voter_count as usize];
        let (mut cluster, client) = start_with_options(create_archive_options(voter_count));
        set_error_probability(&mut cluster, 1.0);
        commit_checkpoints(&mut cluster, client, voters, 30);
        for &voter in voters {
            cluster.get_disk(voter).set_unreadable_prefix(Some(SECOND_SEGMENT_FILE));
        }
        set_error_probability(&mut cluster, 0.0);
        let is_archived = |cluster: &Cluster| {
            let history = get_history(cluster, A);
            history.archived_bytes == Some(history.total_bytes)
        };
        assert!(cluster.run_until(TIMEOUT, is_archived), "{cluster}");
        cluster.run_for_timeouts(256);
        for &voter in voters {
            let numbers = cluster.list_segment_files(voter);
            assert!(
                numbers[0] == 1 && numbers[1] > 20,
                "replica {voter} has the files {numbers:?}"
            );
        }

        if restarts {
            voters.iter().for_each(|&voter| cluster.restart_trusted(voter));
        }
        voters.iter().for_each(|&voter| cluster.get_disk(voter).set_unreadable_prefix(None));

        wait_for_eviction(&mut cluster, voters);
        assert_history_is_readable(&mut cluster, A);
    }
}

/// Restarts the voters with an archive whose verification outlasts the test.
fn restart_with_moved_archive(cluster: &mut Cluster) {
    cluster.move_archive("moved");
    let delay = Duration::from_secs(60);
    cluster.set_archive_faults(ArchiveFaults { delay, ..Default::default() });
    // The second boot reads the inventory that the first has saved.
    for _ in 0..2 {
        VOTERS.into_iter().for_each(|voter| cluster.restart_trusted(voter));
        cluster.run_for_timeouts(32);
    }
}

#[test]
fn disks_are_replaced_while_a_moved_archive_is_verified() {
    let (mut cluster, _) = start_with_history(create_archive_options(3));
    let expected_files = cluster.list_segment_files(A);
    restart_with_moved_archive(&mut cluster);

    for voter in VOTERS {
        replace_replica(&mut cluster, voter);
        cluster.run_for_timeouts(16);
        let history = get_history(&cluster, voter);
        assert_eq!((history.lost_segment_count, history.copy_count), (0, 0));
        assert_eq!(cluster.list_segment_files(voter), expected_files);
    }

    cluster.set_archive_faults(ArchiveFaults::default());
    assert!(
        cluster.run_until(TIMEOUT, |cluster| get_history(cluster, A).copy_count == 3),
        "{cluster}"
    );
    assert_history_is_readable(&mut cluster, A);
}

#[test]
fn lagging_replica_causes_no_download_while_a_moved_archive_is_verified() {
    let (mut cluster, client) = start_with_history(create_archive_options(3));
    cluster.crash_replica(C);
    commit_checkpoints(&mut cluster, client, &[A, B], 30);
    cluster.run_for_timeouts(16);
    let expected_files = cluster.list_segment_files(A);

    restart_with_moved_archive(&mut cluster);

    cluster.wait_for_convergence();
    assert_eq!(cluster.list_segment_files(A), expected_files);
    assert_eq!(cluster.list_segment_files(B), expected_files);
}

#[test]
fn former_primary_reports_no_archive_error_after_the_outage() {
    let mut options = create_archive_options(3);
    options.protocol.history_budget_bytes = Some(1 << 30);
    let (mut cluster, client) = start_with_history(options);
    set_error_probability(&mut cluster, 1.0);
    commit_checkpoints(&mut cluster, client, &VOTERS, 2);
    cluster.wait_until(|cluster| get_history(cluster, A).archive_error.is_some());
    cluster.commit_membership(&[B, C], &[A]);
    cluster.wait_for_convergence();

    set_error_probability(&mut cluster, 0.0);

    cluster.wait_until(|cluster| get_history(cluster, A).archive_error.is_none());
}

#[test]
fn member_is_not_removed_with_the_retained_file_of_an_incomplete_object() {
    let options = ClusterOptions { spare_zones: vec![0], ..create_archive_options(1) };
    let (mut cluster, client) = start_with_options(options);
    set_error_probability(&mut cluster, 1.0);
    commit_checkpoints(&mut cluster, client, &[A], 30);
    cluster.get_disk(A).set_unreadable_prefix(Some(SECOND_SEGMENT_FILE));
    set_error_probability(&mut cluster, 0.0);
    cluster.wait_until(|cluster| cluster.list_segment_files(A)[1] > 20);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_for_convergence();
    cluster.commit_membership(&[B], &[A]);
    cluster.wait_for_convergence();

    let removal = cluster.create_change(&[B], &[]);
    assert!(!try_change(&mut cluster, removal));

    cluster.get_disk(A).set_unreadable_prefix(None);
    cluster.commit_membership(&[B], &[]);
    assert_history_is_readable(&mut cluster, B);
}

#[test]
fn unreadable_object_is_replaced_only_with_a_complete_copy() {
    let mut options = create_archive_options(3);
    options.protocol.scrub_interval_ms = 100;
    let (mut cluster, client) = start_with_history(options);
    let segments = cluster.list_segments(A);
    let (evicted, local) = (segments[1], *segments.last().unwrap());
    cluster.set_unreadable_objects(&[evicted, local]);

    commit_checkpoints(&mut cluster, client, &VOTERS, 15);

    cluster.wait_until(|cluster| {
        VOTERS.iter().all(|&id| cluster.list_segment_files(id)[0] > local.number)
    });
    cluster.wait_until(|cluster| get_history(cluster, A).damaged_object_count == 1);
    cluster.run_for_timeouts(128);
    assert!(VOTERS.iter().all(|&voter| get_history(&cluster, voter).lost_segment_count == 0));

    cluster.set_unreadable_objects(&[]);
    cluster.wait_until(|cluster| get_history(cluster, A).damaged_object_count == 0);
    assert_history_is_readable(&mut cluster, A);
}
