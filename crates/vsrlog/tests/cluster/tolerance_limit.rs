//! Rollback tolerances above 1, from a configuration file or from an earlier release.

use std::sync::Arc;

use vsrlog::backup::{Repository, create_backup, restore_backup};
use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{Replica, ReplicaId, ReplicaLocation, read_log};
use vsrlog_format::quorum::MembershipRecord;
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_storage::{FileDisk, Storage, StorageOptions};

use crate::fixture::*;
use crate::survivors::create_lenient_options;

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
        let mut memberships =
            cluster.iter_replicas().map(|(_, replica)| replica.get_status().membership);
        memberships.all(|membership| membership.find_rollback_tolerance() == Some(expected))
    })
    .await;
}

/// Returns the error of a start, and asserts that it has not changed the directory.
fn expect_refused_start(cluster: &mut TestCluster<RequestCounter>) -> String {
    let checksums = compute_checksums(cluster.get_data_directory(ReplicaId(0)));
    let error = cluster.start_replica(ReplicaId(0)).unwrap_err().to_string();
    assert_eq!(compute_checksums(cluster.get_data_directory(ReplicaId(0))), checksums);
    error
}

#[tokio::test(flavor = "multi_thread")]
async fn configured_tolerance_above_the_limit_stops_the_start() {
    let mut cluster = TestCluster::create(6, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.rollback_tolerance = 2;

    let error = expect_refused_start(&mut cluster);

    assert!(error.contains("protocol.rollback_tolerance is 2, expected 0 to 1"), "{error}");
    cluster.get_config_mut().protocol.rollback_tolerance = 1;
    cluster.start_stopped_replicas().unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_tolerance_above_the_limit_is_lowered_only_after_an_operator_accepts_that() {
    for (voter_count, stored) in [(1, 2), (3, 2), (6, 2), (7, 3), (9, 4)] {
        let mut cluster = create_with_stored_tolerance(voter_count, stored);
        let error = expect_refused_start(&mut cluster);
        assert!(error.contains(&format!("rollback tolerance of {stored}")), "{error}");
        assert!(error.contains("storage.accepts_lower_rollback_tolerance = true"), "{error}");

        cluster.get_config_mut().storage.accepts_lower_rollback_tolerance = true;
        cluster.start_stopped_replicas().unwrap();

        wait_for_tolerance(&cluster, 1).await;
        commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_voter_is_replaced_under_a_stored_tolerance_of_three() {
    for voter_count in [6, 7] {
        let mut cluster = create_with_stored_tolerance(voter_count, 3);
        cluster.get_config_mut().storage.accepts_lower_rollback_tolerance = true;
        cluster.start_stopped_replicas().unwrap();
        let dead = cluster.stop_primary().unwrap();

        let added = cluster.add_standby(dead.0 % 3).await.unwrap();
        let operator = cluster.connect_operator().await.unwrap();
        operator.wait_until_caught_up(added, |_| {}).await.unwrap();
        operator.replace_voter(dead, added, false).await.unwrap();
        operator.remove_standby(dead).await.unwrap();

        wait_for_tolerance(&cluster, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_with_a_tolerance_of_two_restores_a_cluster_with_one() {
    let mut cluster = TestCluster::create(5, RequestCounter::default).unwrap();
    cluster.start_stopped_replicas().unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    cluster.wait_until_ready().unwrap();
    cluster.stop_all_replicas().unwrap();
    cluster.get_config_mut().protocol.rollback_tolerance = 2;
    let directory = create_directory();
    let (source, backup) = (cluster.get_data_directory(ReplicaId(0)), directory.path().join("b"));
    create_backup(cluster.get_config(), source, &backup, &create_lenient_options()).unwrap();
    let repository = Repository::open(backup).unwrap();

    for voter_count in [3, 5] {
        let create_location = |zone| ReplicaLocation::new(find_free_address().unwrap(), zone);
        let locations: Vec<_> = (0..voter_count).map(create_location).collect();
        let target = directory.path().join(voter_count.to_string());
        let (config, _) = restore_backup(&repository, None, target, &locations).unwrap();

        assert_eq!(config.protocol.rollback_tolerance, 1);
        Replica::start(&config, ReplicaId(0), Default::default(), RequestCounter::default())
            .unwrap();
    }
}
