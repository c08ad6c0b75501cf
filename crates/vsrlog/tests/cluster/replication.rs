//! Commit, reads, failover and restart.

use std::time::Duration;

use vsrlog::testing::TestCluster;
use vsrlog::{Execution, ReplicaId, ReplicaOptions, Standing};

use crate::fixture::{
    RequestCounter, assert_count, commit_requests, get_count, read_requests, reboot_machines,
    wait_until,
};

async fn check_commit_and_full_restart(replica_count: u8) {
    let mut cluster = TestCluster::start(replica_count, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 2000).await;
    assert_count(&cluster, &client, 2000).await;

    cluster.stop_all_replicas().unwrap();
    let expected: Vec<String> = (1..=2000).map(|number| number.to_string()).collect();
    let ids = cluster.get_config().iter_replica_ids();
    let logs: Vec<_> = ids.map(|id| read_requests(&cluster, id)).collect();
    assert!(logs.iter().all(|log| *log == expected[..log.len()]));
    let copy_count = logs.iter().filter(|log| log.len() == expected.len()).count();
    assert!(copy_count >= usize::from(replica_count.div_ceil(2)), "{copy_count} complete logs");

    cluster.start_stopped_replicas().unwrap();
    commit_requests(&client, 2000, 10).await;
    assert_count(&cluster, &client, 2010).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_replica_commits_and_restarts() {
    check_commit_and_full_restart(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_replicas_commit_and_restart() {
    check_commit_and_full_restart(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn six_replicas_commit_and_restart() {
    check_commit_and_full_restart(6).await;
}

#[tokio::test]
async fn read_on_any_replica_sees_the_last_reply() {
    let cluster = TestCluster::start(6, RequestCounter::default).unwrap();
    let (writer, reader) =
        (cluster.connect_client().await.unwrap(), cluster.connect_client().await.unwrap());
    for count in 1..=120 {
        let write = writer.submit("").await.unwrap();
        let read = reader.read_from(ReplicaId(count % 6), "query").await.unwrap();
        assert_eq!(get_count(&read), u64::from(count));
        assert_eq!(read.body[8..], *b"query");
        assert!(read.op >= write.op);
    }
    assert_eq!(get_count(&reader.read("").await.unwrap()), 120);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipelined_requests_survive_repeated_failovers_once_and_in_order() {
    for replica_count in [3, 6] {
        let mut cluster = TestCluster::start(replica_count, RequestCounter::default).unwrap();
        let client = cluster.connect_client().await.unwrap();
        let mut count = 0;
        for _ in 0..3 {
            assert_count(&cluster, &client, count).await;
            let mut calls = (0..5000).map(|_| client.submit("")).collect::<Vec<_>>().into_iter();
            assert_eq!(get_count(&calls.next().unwrap().await.unwrap()), count + 1);
            cluster.stop_primary().unwrap();
            for (expected, call) in (count + 2..).zip(calls) {
                assert_eq!(get_count(&call.await.unwrap()), expected);
            }
            commit_requests(&client, count + 5000, 1).await;
            count += 5001;
            cluster.start_stopped_replicas().unwrap();
        }
        assert_count(&cluster, &client, count).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn six_replicas_continue_without_the_primary_zone() {
    let mut cluster = TestCluster::start(6, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 100).await;
    assert_count(&cluster, &client, 100).await;
    let zone = cluster.wait_until_ready().unwrap().0 % 3;
    cluster.stop_replica(ReplicaId(zone)).unwrap();
    cluster.stop_replica(ReplicaId(zone + 3)).unwrap();
    commit_requests(&client, 100, 100).await;
    assert_count(&cluster, &client, 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_data_directory_can_be_erased_in_turn() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let large_request = vec![7; client.get_max_request_bytes()];
    for _ in 0..5 {
        assert_eq!(client.submit(large_request.clone()).await.unwrap().body[8..], large_request);
    }
    let mut count = 5;
    for id in cluster.get_config().iter_replica_ids() {
        assert_count(&cluster, &client, count).await;
        cluster.erase_replica(id).unwrap();
        commit_requests(&client, count, 100).await;
        count += 100;
        cluster.start_stopped_replicas().unwrap();
    }
    assert_count(&cluster, &client, count).await;
    cluster.stop_all_replicas().unwrap();
    assert_eq!(read_requests(&cluster, ReplicaId(2))[4], large_request);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebooted_majority_waits_unless_its_disks_are_trusted() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 10).await;
    assert_count(&cluster, &client, 10).await;
    let _runtime_directory = reboot_machines(&mut cluster);

    let majority = [ReplicaId(0), ReplicaId(1)];
    majority.iter().for_each(|&id| {
        cluster
            .start_replica_with(id, ReplicaOptions::default(), RequestCounter::default())
            .unwrap()
    });
    assert_eq!(client.get_status(ReplicaId(0)).await.unwrap().standing, Standing::Unverified);
    let error = client.with_timeout(Duration::from_secs(1)).read("").await.unwrap_err();
    assert_eq!(error.get_execution(), Execution::NotExecuted);
    cluster.stop_all_replicas().unwrap();

    let options = ReplicaOptions { trust_disk: true, ..Default::default() };
    majority.iter().for_each(|&id| {
        cluster.start_replica_with(id, options.clone(), RequestCounter::default()).unwrap()
    });
    commit_requests(&client, 10, 10).await;
    let replica = cluster.get_replica(ReplicaId(0));
    wait_until("the local status is verified", || {
        replica.get_status().standing == Standing::Verified
    })
    .await;
}
