//! Rollback tolerances that the voters cannot provide, from a configuration file or from an earlier release.

use std::sync::Arc;

use vsrlog::backup::{Repository, create_backup, restore_backup};
use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{Replica, ReplicaId, ReplicaLocation, read_log};
use vsrlog_core::quorum::MembershipRecord;
use vsrlog_core::storage::{WriteCommand, WriteOperation};
use vsrlog_storage::{FileDisk, Storage, StorageOptions};

use crate::fixture::*;

/// Returns a stopped cluster whose first membership has `tolerance`, as `a31b98e` could store it.
fn create_with_stored_tolerance(voter_count: u8, tolerance: u8) -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(voter_count, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.demotion_timeout_ms = 0;
    for id in (0..voter_count).map(ReplicaId) {
        let directory = cluster.get_data_directory(id);
        let identity = read_log(directory).unwrap().get_identity().unwrap().clone();
        let disk = Arc::new(FileDisk::open(directory).unwrap());
        let options = StorageOptions { segment_size: 2 << 20, ..Default::default() };
        let Storage { mut writer, stored_state, membership, .. } =
            Storage::open(disk, &identity, &options).unwrap();
        let record = MembershipRecord { rollback_tolerance: Some(tolerance), ..membership.into() };
        let operation =
            WriteOperation::SaveMembership(record.try_into().unwrap(), stored_state.durable_state);
        writer.write_batch(&mut [WriteCommand { id: 1, operation }].into()).unwrap();
    }
    cluster
}

async fn wait_for_tolerance(cluster: &TestCluster<RequestCounter>, expected: u8) {
    wait_until(&format!("every running replica has the tolerance {expected}"), || {
        let mut memberships = cluster.iter_replicas().map(|(_, it)| it.get_status().membership);
        memberships.all(|it| it.find_rollback_tolerance() == Some(expected))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn configured_tolerance_above_the_limit_stops_the_start() {
    let create_cluster = |count| TestCluster::create(count, RequestCounter::default).unwrap();
    let cases =
        [(create_cluster(3), 2), (create_cluster(6), 3), (create_with_stored_tolerance(3, 2), 2)];
    for (mut cluster, tolerance) in cases {
        cluster.get_config_mut().protocol.rollback_tolerance = tolerance;

        let error = cluster.start_replica(ReplicaId(0)).unwrap_err().to_string();

        assert!(error.contains(&format!("protocol.rollback_tolerance = {tolerance}")), "{error}");
        assert!(error.contains(&format!("at most {}", tolerance - 1)), "{error}");
        cluster.get_config_mut().protocol.rollback_tolerance = tolerance - 1;
        cluster.start_stopped_replicas().unwrap();
        commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn configured_tolerance_is_ignored_beside_a_valid_stored_one_and_in_an_empty_directory() {
    let mut cluster = create_with_stored_tolerance(3, 1);
    cluster.get_config_mut().protocol.rollback_tolerance = 2;
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();

    cluster.erase_replica(ReplicaId(2)).unwrap();
    cluster.start_stopped_replicas().unwrap();

    cluster.wait_until_ready().unwrap();
    wait_for_tolerance(&cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_tolerance_that_covers_every_copy_of_a_commit_is_lowered() {
    for (voter_count, stored, expected) in [(1, 2, 1), (3, 2, 1), (6, 4, 2), (7, 5, 3)] {
        let mut cluster = create_with_stored_tolerance(voter_count, stored);

        cluster.start_stopped_replicas().unwrap();

        wait_for_tolerance(&cluster, expected).await;
        commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    }
}

/// A known issue: three rollbacks can revive an earlier epoch with three voters.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reported tolerance 3 is not guaranteed")]
async fn seven_voters_report_only_a_guaranteed_tolerance() {
    let mut cluster = create_with_stored_tolerance(7, 3);
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();

    let client = cluster.connect_client().await.unwrap();
    let membership = client.get_membership().await.unwrap();

    let tolerance = usize::from(membership.find_rollback_tolerance().unwrap());
    let is_guaranteed = tolerance <= membership.get_tolerance_limit();
    assert!(is_guaranteed, "the reported tolerance {tolerance} is not guaranteed");
}

/// Seven voters keep a stored 3, because it enlarges their vote quorums.
#[tokio::test(flavor = "multi_thread")]
async fn dead_voter_is_replaced_under_a_stored_tolerance_of_three() {
    for (voter_count, expected) in [(6, 2), (7, 3)] {
        let mut cluster = create_with_stored_tolerance(voter_count, 3);
        cluster.start_stopped_replicas().unwrap();
        let dead = cluster.stop_primary().unwrap();

        let added = cluster.add_standby(dead.0 % 3).await.unwrap();
        let operator = cluster.connect_operator().await.unwrap();
        operator.wait_until_caught_up(added, |_| {}).await.unwrap();
        operator.replace_voter(dead, added, false).await.unwrap();
        operator.remove_standby(dead).await.unwrap();

        wait_for_tolerance(&cluster, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_cluster_with_fewer_voters_gets_the_highest_tolerance_that_they_provide() {
    let mut cluster = create_with_stored_tolerance(5, 2);
    cluster.start_stopped_replicas().unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    cluster.wait_until_ready().unwrap();
    cluster.stop_all_replicas().unwrap();
    let directory = create_directory();
    let (source, backup) = (cluster.get_data_directory(ReplicaId(0)), directory.path().join("b"));
    create_backup(cluster.get_config(), source, &backup, &Default::default()).unwrap();
    let repository = Repository::open(backup).unwrap();

    for (voter_count, expected) in [(3, 1), (5, 2)] {
        let create_location = |zone| ReplicaLocation::new(find_free_address().unwrap(), zone);
        let locations: Vec<_> = (0..voter_count).map(create_location).collect();
        let target = directory.path().join(voter_count.to_string());
        let (config, _) = restore_backup(&repository, None, target, &locations).unwrap();

        assert_eq!(config.protocol.rollback_tolerance, expected);
        Replica::start(&config, ReplicaId(0), Default::default(), RequestCounter::default())
            .unwrap();
    }
}
