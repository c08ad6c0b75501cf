//! The key and the certificate that `Config::add_replica` gives to a new replica.

use std::fs;

use vsrlog::certificates::{CertificateAuthority, Credentials, Identity};
use vsrlog::testing::TestCluster;
use vsrlog::{Config, ReplicaConfig, ReplicaId, ReplicaLocation};

use crate::fixture::RequestCounter;

/// Adds a replica at `port` to `config`, checks its files, and returns its entry and its key.
fn add_replica(
    cluster: &TestCluster<RequestCounter>,
    config: &mut Config,
    port: u16,
) -> (ReplicaConfig, Vec<u8>) {
    let membership = cluster.get_replica(ReplicaId(0)).get_status().membership;
    let location = ReplicaLocation::new(format!("127.0.0.1:{port}"), 0);
    let id = config.add_replica(location, &membership, cluster.get_directory()).unwrap();
    let replica = config.replicas[id.to_index()].clone();
    Credentials::load(&config.authority_certificate, &replica.certificate, &replica.key).unwrap();
    let key = fs::read(&replica.key).unwrap();
    (replica, key)
}

#[test]
fn interrupted_issue_of_a_certificate_is_repeated() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let add_to_copy = || add_replica(&cluster, &mut cluster.get_config().clone(), 1);
    let (replica, key) = add_to_copy();
    assert_eq!(add_to_copy().1, key, "complete files are kept");
    fs::remove_file(&replica.certificate).unwrap();
    add_to_copy();
    fs::write(&replica.certificate, "").unwrap();
    add_to_copy();
}

#[tokio::test(flavor = "multi_thread")]
async fn reused_id_gets_a_new_key_once() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut config = cluster.get_config().clone();
    let removed: Vec<_> = (1..15).map(|port| add_replica(&cluster, &mut config, port)).collect();
    config.replicas[1..].iter_mut().for_each(|replica| replica.is_removed = true);

    let (replica, key) = add_replica(&cluster, &mut config, 15);
    assert_eq!(replica.key, removed[0].0.key);
    assert!(key != removed[0].1, "the new replica has the removed replica's key");
    assert_eq!(add_replica(&cluster, &mut config, 15).1, key);

    let operator = cluster.connect_operator().await.unwrap();
    let membership = operator.add_standby(ReplicaId(1), Some(&replica.address), 0).await.unwrap();
    let location = ReplicaLocation::new(&replica.address, 0);
    config.add_replica(location, &membership, cluster.get_directory()).unwrap();
    assert_eq!(fs::read(&replica.key).unwrap(), key);
}

/// The entry has no `is_removed`, as after a removal through another copy of the file, or only the files remain.
#[tokio::test(flavor = "multi_thread")]
async fn entry_that_is_no_member_gets_a_new_key() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap().with_history_loss_allowed();
    let mut config = cluster.get_config().clone();
    let (replica, mut removed_key) = add_replica(&cluster, &mut config, 1);
    for mut config in [config, cluster.get_config().clone()] {
        operator.add_standby(ReplicaId(1), Some(&replica.address), 0).await.unwrap();
        let membership = operator.remove_standby(ReplicaId(1)).await.unwrap();
        let location = ReplicaLocation::new(&replica.address, 0);
        config.add_replica(location, &membership, cluster.get_directory()).unwrap();
        let key = fs::read(&replica.key).unwrap();
        assert!(key != removed_key, "the new replica has the removed replica's key");
        removed_key = key;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_was_issued_in_advance_is_kept_until_its_removal() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut config = cluster.get_config().clone();
    let [certificate_path, key_path] = ["replica-1.pem", "replica-1.key"]
        .map(|name| config.authority_certificate.with_file_name(name));
    let authority =
        CertificateAuthority::load(&config.authority_certificate, &config.authority_key).unwrap();
    let issued = authority.issue_certificate(&Identity::Replica(ReplicaId(1))).unwrap();
    issued.save(&certificate_path, &key_path).unwrap();
    let issued_key = fs::read(&key_path).unwrap();
    for _ in 0..2 {
        let (replica, key) = add_replica(&cluster, &mut config, 1);
        assert_eq!(replica.key, key_path);
        assert!(key == issued_key, "the key was replaced");
    }

    let operator = cluster.connect_operator().await.unwrap().with_history_loss_allowed();
    let address = &config.replicas[1].address;
    operator.add_standby(ReplicaId(1), Some(address), 0).await.unwrap();
    let membership = operator.remove_standby(ReplicaId(1)).await.unwrap();
    let (mut config, location) = (cluster.get_config().clone(), ReplicaLocation::new(address, 0));
    config.add_replica(location, &membership, cluster.get_directory()).unwrap();
    assert!(fs::read(&key_path).unwrap() != issued_key, "the revoked key was kept");
}

#[test]
fn key_that_a_rotation_has_locked_out_is_replaced() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut config = cluster.get_config().clone();
    let (_, removed_key) = add_replica(&cluster, &mut config, 1);
    [config.authority_certificate, config.authority_key] =
        ["new-authority.pem", "new-authority.key"].map(|name| cluster.get_directory().join(name));
    let authority = CertificateAuthority::generate().unwrap().to_pem();
    authority.save(&config.authority_certificate, &config.authority_key).unwrap();

    let (_, key) = add_replica(&cluster, &mut config, 1);
    assert!(key != removed_key, "the new replica has the removed replica's key");
}

/// Writes files without a comment for replica 1, as `certificate issue` does, and returns the key.
fn issue_files(config: &Config) -> Vec<u8> {
    let [certificate_path, key_path] = ["replica-1.pem", "replica-1.key"]
        .map(|name| config.authority_certificate.with_file_name(name));
    let authority =
        CertificateAuthority::load(&config.authority_certificate, &config.authority_key).unwrap();
    let issued = authority.issue_certificate(&Identity::Replica(ReplicaId(1))).unwrap();
    issued.save(&certificate_path, &key_path).unwrap();
    fs::read(&key_path).unwrap()
}

#[test]
fn key_that_was_issued_for_an_existing_entry_is_kept() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut config = cluster.get_config().clone();
    config.replicas.push(ReplicaLocation::new("127.0.0.1:1", 0).into());
    let issued_key = issue_files(&config);
    assert!(add_replica(&cluster, &mut config, 1).1 == issued_key, "the key was replaced");
}
