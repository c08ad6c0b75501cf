//! The log before the checkpoint, which a replica verifies only after it has started.

use std::fs;
use std::os::unix::fs::FileExt;

use vsrlog::testing::TestCluster;
use vsrlog::{Client, ReplicaId};

use crate::fixture::{RequestCounter, assert_count, commit_requests, wait_until};

const REQUEST_COUNT: u64 = 80;

fn build_request(number: u64) -> Vec<u8> {
    format!("request {number:08}").repeat(4_096).into_bytes()
}

/// Neither scrubber repairs an entry within a test.
fn start_cluster() -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let config = cluster.get_config_mut();
    (config.storage.segment_size_mib, config.storage.checkpoint_interval_mib) = (1, Some(1));
    config.protocol.scrub_interval_ms = 86_400_000;
    cluster.start_stopped_replicas().unwrap();
    cluster
}

/// Fills several segments before the checkpoint of every running replica.
async fn fill_log(cluster: &TestCluster<RequestCounter>, client: &Client) {
    for number in 0..REQUEST_COUNT {
        client.submit(build_request(number)).await.unwrap();
    }
    wait_until("the checkpoints cover most of the log", || {
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| status.checkpoint.head.op.0 > REQUEST_COUNT / 2)
    })
    .await;
}

#[tokio::test]
async fn damage_before_the_checkpoint_is_repaired_after_a_restart_without_a_read() {
    let (mut cluster, id) = (start_cluster(), ReplicaId(2));
    fill_log(&cluster, &cluster.connect_client().await.unwrap()).await;
    cluster.stop_replica(id).unwrap();
    let (directory, marker) = (cluster.get_data_directory(id).to_owned(), &build_request(3)[..64]);
    let list_copies = || -> Vec<_> {
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| path.file_name().unwrap().to_str().unwrap() >= "wal-");
        let find_copy = |path| {
            let bytes = fs::read(&path).ok()?;
            Some((path, bytes.windows(marker.len()).position(|window| window == marker)?))
        };
        paths.filter_map(find_copy).collect()
    };
    let [(path, offset)] = &list_copies()[..] else { panic!("the request has one copy") };
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(b"damage", *offset as u64).unwrap();

    cluster.start_replica(id).unwrap();
    wait_until("a later segment has a copy of the request", || list_copies().len() == 2).await;
}

#[tokio::test]
async fn lagging_replica_gets_the_retained_log_from_peers_that_have_just_started() {
    let (mut cluster, id) = (start_cluster(), ReplicaId(2));
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 1).await;
    assert_count(&cluster, &client, 1).await;
    cluster.stop_replica(id).unwrap();
    fill_log(&cluster, &client).await;
    cluster.stop_all_replicas().unwrap();

    cluster.start_stopped_replicas().unwrap();
    commit_requests(&client, 1 + REQUEST_COUNT, 1).await;
    assert_count(&cluster, &client, 2 + REQUEST_COUNT).await;
    assert_eq!(cluster.get_replica(id).get_status().trimmed_op.0, 0, "it copied a checkpoint");
}
