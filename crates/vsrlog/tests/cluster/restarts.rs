//! Restarts without a restart record, as after a reboot or in a new container.

use std::time::Duration;

use vsrlog::status::WaitReason;
use vsrlog::testing::TestCluster;
use vsrlog::{Config, ReplicaId};

use crate::fixture::*;
use crate::survivors::FixedCounter;

/// Returns three voters of which replica 2 has been down for so long that the others write shutdown markers.
async fn start_bare_majority(runtime_directory: &str) -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().storage.runtime_directory = runtime_directory.into();
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    wait_until("no replica is linked to replica 2", || {
        cluster.iter_replicas().all(|(_, replica)| replica.get_status().linked_replicas.len() == 1)
    })
    .await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    cluster
}

fn shut_down_replica<S>(cluster: &mut TestCluster<S>, id: ReplicaId) {
    cluster.get_replica(id).shutdown().unwrap();
    cluster.stop_replica(id).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_without_a_runtime_directory_keeps_its_vote_after_a_shutdown_but_not_a_crash() {
    let mut cluster = start_bare_majority("/nonexistent").await;
    let client = cluster.connect_client().await.unwrap();
    for (id, request_count) in [(ReplicaId(0), 1), (ReplicaId(1), 2)] {
        shut_down_replica(&mut cluster, id);
        cluster.start_replica(id).unwrap();
        commit_requests(&client, request_count, 1).await;
    }

    cluster.stop_replica(ReplicaId(0)).unwrap();
    cluster.start_replica(ReplicaId(0)).unwrap();

    let expected = Some(WaitReason::VotesAfterRestart { vote_count: 2, required_count: 3 });
    wait_until("both replicas wait for a third vote", || {
        cluster.iter_replicas().all(|(_, replica)| replica.get_status().wait_reason == expected)
    })
    .await;
}

/// A copy of the directory may have run elsewhere with that peer.
#[tokio::test(flavor = "multi_thread")]
async fn restart_record_has_the_required_peer_of_the_shutdown_marker() {
    let mut cluster = start_bare_majority("/dev/shm").await;
    let [peer, replica, other] = [0, 1, 2].map(ReplicaId);
    shut_down_replica(&mut cluster, replica);
    cluster.stop_replica(peer).unwrap();

    [replica, other].into_iter().for_each(|id| cluster.start_replica(id).unwrap());

    let expected = Some(WaitReason::RequiredPeer { replica, peer });
    wait_until("both replicas wait for the required peer", || {
        cluster.iter_replicas().all(|(_, replica)| replica.get_status().wait_reason == expected)
    })
    .await;
    cluster.start_replica(peer).unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 1, 1).await;
}

/// A restore gives new ops to the entries that are not recorded as committed.
#[tokio::test(flavor = "multi_thread")]
async fn shutdown_records_the_last_commit() {
    let mut cluster = TestCluster::create(1, FixedCounter::default).unwrap();
    cluster.get_config_mut().protocol.membership_check_ms = 0;
    let id = ReplicaId(0);
    // The commit number also reaches the writer periodically, which can hide the fault in one iteration.
    for _ in 0..20 {
        cluster.start_replica(id).unwrap();
        let client = cluster.connect_client().await.unwrap();
        let op = client.submit("last").await.unwrap().op;

        shut_down_replica(&mut cluster, id);

        let commit = vsrlog::read_log(cluster.get_data_directory(id)).unwrap().get_commit();
        assert!(commit >= op, "the stored commit number is {commit}, expected at least {op}");
    }
}

#[test]
fn configuration_file_with_uses_restart_record_loads() {
    let cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let (directory, mut config) = (create_directory(), cluster.get_config().clone());
    let path = directory.path().join("cluster.toml");
    config.storage.spare_segment_count = 5;
    config.save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    for value in [true, false] {
        let edited =
            text.replace("[storage]", &format!("[storage]\nuses_restart_record = {value}"));
        assert_ne!(edited, text);
        std::fs::write(&path, edited).unwrap();

        Config::load(&path).unwrap().save(&path).unwrap();

        assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
    }
}
