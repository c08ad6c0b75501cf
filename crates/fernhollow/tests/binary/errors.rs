//! Each mistake of a user gives one clear line, and leaves the cluster and its data as they were.

use std::net::UdpSocket;

use fernhollow::wire::{ReplyError, decode_reply, encode_transfers};
use fernhollow::{LedgerError, MAX_BATCH_SIZE, Refusal, Transfer, generate_transfer_id};
use vsrlog::{Config, Execution};

use crate::fixture::{
    TestCluster, build_command_for, compute_checksums, create_command, expect_error,
};

const TRANSFER: &str = "transfer --from 1 --to 2 --amount 1 --timeout-ms 120000";

/// Creates a stopped cluster of one replica in which account 2 has a balance of 100.
fn create_used_cluster() -> TestCluster {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversized_and_malformed_requests_change_nothing() {
    let cluster = create_used_cluster();
    let _processes = cluster.start_replicas();
    let client = cluster.connect_ledger().await;
    let summary_before = client.get_summary().await.unwrap().summary;
    let transfer = Transfer {
        id: generate_transfer_id(),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 1,
        ledger: 1,
        ..Transfer::default()
    };
    let oversized = vec![transfer; MAX_BATCH_SIZE + 1];

    let error = client.create_transfers(&oversized).await.unwrap_err();
    assert_eq!(error.to_string(), "a batch has 1 to 8000 items, and this one has 8001");
    assert_eq!(error.get_execution(), Execution::NotExecuted);
    let result = client.lookup_accounts(&[]).await;
    assert!(matches!(result, Err(LedgerError::BatchSize { item_count: 0 })), "{result:?}");

    let log_client = client.get_log_client();
    for (body, expected) in [
        (encode_transfers(&oversized), Refusal::ItemCountOutOfRange),
        (encode_transfers(&[transfer])[..20].to_vec(), Refusal::MalformedItems),
        (b"transfer 100 to account 2".to_vec(), Refusal::UnsupportedVersion),
        (Vec::new(), Refusal::HeaderTruncated),
    ] {
        let reply = log_client.submit(body).await.unwrap();
        assert_eq!(decode_reply(&reply.body, 0, Some::<u8>), Err(ReplyError::Refused(expected)));
    }
    let reply = log_client.read(vec![0xff; 100]).await.unwrap();
    assert_eq!(
        decode_reply(&reply.body, 0, Some::<u8>),
        Err(ReplyError::Refused(Refusal::UnsupportedVersion))
    );
    let error = log_client.submit(vec![0; 2 << 20]).await.unwrap_err();
    assert!(error.to_string().contains("above the limit"), "{error}");

    assert_eq!(client.get_summary().await.unwrap().summary, summary_before);
}

#[test]
fn wrong_cluster_id_is_refused_by_storage_and_by_the_network() {
    let cluster = create_used_cluster();
    let change_id = |config: &mut Config| config.cluster_id = 7.into();
    let expected = format!("belongs to cluster {}", cluster.config.cluster_id);
    let data_directory = &cluster.config.replicas[0].data_directory;
    let checksums_before = compute_checksums(data_directory);
    expect_error(
        &mut cluster.build_misconfigured_command("start --replica 0", change_id),
        &expected,
    );
    assert_eq!(compute_checksums(data_directory), checksums_before);

    let _processes = cluster.start_replicas();
    expect_error(&mut cluster.build_misconfigured_command(TRANSFER, change_id), &expected);
    expect_error(
        &mut cluster.build_misconfigured_command("status --timeout-ms 120000", change_id),
        &expected,
    );
    assert_eq!(cluster.get_balance("2"), 100);
}

#[test]
fn wrong_certificate_is_refused() {
    let cluster = create_used_cluster();
    let other = TestCluster::create(1);
    let use_client_certificate = |config: &mut Config| {
        config.replicas[0].certificate = config.client_certificate.clone();
        config.replicas[0].key = config.client_key.clone();
    };
    let mut command =
        cluster.build_misconfigured_command("start --replica 0", use_client_certificate);
    expect_error(&mut command, "expected the certificate of replica 0");

    let _processes = cluster.start_replicas();
    let use_other_certificate = |config: &mut Config| {
        config.client_certificate = other.config.client_certificate.clone();
        config.client_key = other.config.client_key.clone();
    };
    expect_error(
        &mut cluster.build_misconfigured_command(TRANSFER, use_other_certificate),
        "certificate",
    );
    let use_other_authority = |config: &mut Config| {
        use_other_certificate(config);
        config.authority_certificate = other.config.authority_certificate.clone();
    };
    expect_error(
        &mut cluster.build_misconfigured_command(TRANSFER, use_other_authority),
        "certificate authority",
    );
    let use_missing_key = |config: &mut Config| config.client_key.set_file_name("missing.key");
    expect_error(
        &mut cluster.build_misconfigured_command(TRANSFER, use_missing_key),
        "missing.key",
    );
    assert_eq!(cluster.get_balance("2"), 100);
}

#[test]
fn bad_configuration_file_is_reported_with_its_path_and_cause() {
    let cluster = TestCluster::create(1);
    let valid = std::fs::read_to_string(cluster.get_directory().join("cluster.toml")).unwrap();
    let data_directory = &cluster.config.replicas[0].data_directory;
    let checksums_before = compute_checksums(data_directory);
    let path = cluster.get_directory().join("bad.toml");
    expect_error(&mut build_command_for(&path, "status"), "fernhollow init");
    for (text, expected) in [
        (String::new(), "missing field `replicas`"),
        (format!("[[replicas\n{valid}"), "line 1"),
        (valid.replace("zone =", "zoen ="), "zoen"),
        (valid.replace(&cluster.config.replicas[0].address, "127.0.0.1"), "replicas[0].address"),
        (valid.replace("segment_size_mib = 2", "segment_size_mib = 0"), "segment_size_mib is 0"),
    ] {
        std::fs::write(&path, text).unwrap();
        for arguments in ["start --replica 0", "cluster", "status", "balance 1"] {
            let error = expect_error(&mut build_command_for(&path, arguments), expected);
            assert!(error.contains("bad.toml"), "{error}");
        }
    }
    expect_error(&mut cluster.build_command("start --replica 1"), "replica 1 does not exist");
    assert_eq!(compute_checksums(data_directory), checksums_before);
}

#[test]
fn bad_layout_creates_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--replica-count 10", "10"),
        ("--replica-count 2 --zone-count 3", "--zone-count 3"),
        ("--base-port 65533", "--base-port 65533"),
        ("--replica 127.0.0.1", "replicas[0].address"),
        ("--replica 127.0.0.1:7400 --replica 127.0.0.1:7400", "also the address"),
    ] {
        expect_error(
            create_command().arg("init").args(arguments.split(' ')).current_dir(&directory),
            expected,
        );
    }
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn port_in_use_is_reported_by_start_and_by_cluster() {
    let cluster = create_used_cluster();
    let replica = &cluster.config.replicas[0];
    let checksums_before = compute_checksums(&replica.data_directory);
    let socket = UdpSocket::bind(&replica.address).unwrap();
    let expected = format!("{} is already in use", replica.address);
    expect_error(&mut cluster.build_command("start --replica 0"), &expected);
    expect_error(&mut cluster.build_command("cluster"), &expected);
    assert_eq!(compute_checksums(&replica.data_directory), checksums_before);

    drop(socket);
    let _processes = cluster.start_replicas();
    assert_eq!(cluster.get_balance("2"), 100);
}

#[test]
fn second_process_on_a_data_directory_is_refused() {
    let cluster = create_used_cluster();
    let processes = cluster.start_replicas();
    let expected = "in use by another process";
    expect_error(&mut cluster.build_command("start --replica 0"), expected);
    expect_error(&mut cluster.build_command("cluster"), expected);
    let use_free_port = |config: &mut Config| {
        config.replicas[0].address = vsrlog::testing::find_free_address().unwrap().to_string();
    };
    expect_error(
        &mut cluster.build_misconfigured_command("start --replica 0", use_free_port),
        expected,
    );

    cluster.run_client("transfer --from 1 --to 2 --amount 1");
    assert_eq!(cluster.get_balance("2"), 101);
    processes.check_for_exit().unwrap();
}
