//! Starts that must fail, and must leave the disk and the running cluster as they were.

use std::net::UdpSocket;
use std::process::Command;

use vsrlog::storage::StorageError;
use vsrlog::testing::TestCluster;
use vsrlog::{Config, Replica, ReplicaError, ReplicaId};

use crate::fixture::{RequestCounter, commit_requests, compute_checksums};

fn expect_start_error(config: &Config, id: u8) -> ReplicaError {
    Replica::start(config, ReplicaId(id), Default::default(), RequestCounter::default())
        .unwrap_err()
}

#[tokio::test]
async fn port_in_use_changes_nothing_on_disk() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.erase_replica(ReplicaId(2)).unwrap();
    let checksums = compute_checksums(cluster.get_directory());
    for id in [0, 2] {
        let address = &cluster.get_config().replicas[usize::from(id)].address;
        let _socket = UdpSocket::bind(address).unwrap();
        let message = expect_start_error(cluster.get_config(), id).to_string();
        assert!(message.contains(address) && message.contains("in use"), "{message}");
    }
    assert_eq!(compute_checksums(cluster.get_directory()), checksums);

    let options = vsrlog::ReplicaOptions { trust_disk: true, ..Default::default() };
    [0, 1].into_iter().for_each(|id| {
        cluster
            .start_replica_with(ReplicaId(id), options.clone(), RequestCounter::default())
            .unwrap()
    });
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
}

/// The second process is this test, run again with the path of a configuration.
#[tokio::test]
async fn second_process_on_a_directory_is_refused() {
    const CONFIG_VARIABLE: &str = "VSRLOG_TEST_SECOND_PROCESS_CONFIG";
    if let Some(path) = std::env::var_os(CONFIG_VARIABLE) {
        return println!("{}", expect_start_error(&Config::load(path).unwrap(), 0));
    }
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 10).await;
    let path = cluster.get_directory().join("second.toml");
    for listen_address in [None, Some(vsrlog::testing::find_free_address().unwrap().to_string())] {
        let mut config = cluster.get_config().clone();
        config.replicas[0].listen_address = listen_address;
        config.save(&path).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["second_process_on_a_directory_is_refused", "--nocapture"]);
        let output = command.env(CONFIG_VARIABLE, &path).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(text.contains("replica-0 is in use by another process"), "{output:?}");
    }
    let result = vsrlog::read_log(cluster.get_data_directory(ReplicaId(0)));
    assert!(matches!(result, Err(StorageError::DirectoryLocked(_))));
    commit_requests(&client, 10, 10).await;
}

#[tokio::test]
async fn mismatched_configuration_changes_nothing_on_disk() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let checksums = compute_checksums(cluster.get_directory());
    let check_error = |change: &dyn Fn(&mut Config), expected: &str| {
        let mut config = cluster.get_config().clone();
        change(&mut config);
        let message = expect_start_error(&config, 0).to_string();
        assert!(message.contains(expected), "{message}");
    };
    let other = cluster.get_config().replicas[1].clone();
    check_error(&|config| config.cluster_id = 1.into(), "belongs to cluster");
    check_error(&|config| config.replicas[0].zone = 1, "zone 0, but zone 1");
    check_error(&|config| config.replicas[0].address = "x".into(), "replicas[0].address");
    check_error(&|config| config.replicas[0].key.push("missing"), "missing");
    check_error(
        &|config| config.replicas[0].data_directory = other.data_directory.clone(),
        "belongs to replica 1",
    );
    check_error(
        &|config| {
            config.replicas[0].certificate = other.certificate.clone();
            config.replicas[0].key = other.key.clone();
        },
        "replica 1",
    );
    let message = expect_start_error(cluster.get_config(), 3).to_string();
    assert_eq!(message, "replica 3 does not exist; the configuration has replicas 0 to 2");
    assert_eq!(compute_checksums(cluster.get_directory()), checksums);

    cluster.start_stopped_replicas().unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
}

#[tokio::test]
async fn host_name_and_separate_listen_address_work() {
    // Other processes share the address of "localhost", so a port may be taken at any moment. The
    // last replica is the only one that is dialed, and learns its port before its peer starts.
    let mut cluster = TestCluster::create(2, RequestCounter::default).unwrap();
    let is_started = (9_000..10_000).any(|port| {
        let replica = &mut cluster.get_config_mut().replicas[1];
        replica.listen_address = Some(format!("127.0.0.1:{port}"));
        replica.address = format!("localhost:{port}");
        match cluster.start_replica(ReplicaId(1)) {
            Err(error) if error.to_string().contains("in use") => false,
            result => result.map(|()| true).unwrap(),
        }
    });
    assert!(is_started, "no port from 9000 to 9999 is free");
    cluster.start_stopped_replicas().unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
}
