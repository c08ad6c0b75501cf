//! Ordinary faults of a deployment: a store that throttles, old certificate chains, stale names and late addresses.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddrV4, TcpListener, UdpSocket};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustix::process::Signal;
use vsrlog::{ClientError, ClientOptions, ConnectionError, Connector};

use crate::backup_store::build_url_command;
use crate::fixture::{TIMEOUT, TestCluster, expect_error, send_signal, wait_until};

/// Runs `backup verify` against a server that answers with `statuses` in order, and then with 403. The command must
/// report the 403. Returns the number of requests.
fn count_requests_until_forbidden(statuses: Vec<u16>) -> usize {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("s3://bucket/backups?endpoint=http://{}", listener.local_addr().unwrap());
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            if BufReader::new(&stream).lines().map_while(Result::ok).any(|line| line.is_empty()) {
                let status = statuses.get(counter.fetch_add(1, Ordering::SeqCst)).unwrap_or(&403);
                let headers = "Content-Length: 0\r\nConnection: close";
                let _ = write!(stream, "HTTP/1.1 {status} Error\r\n{headers}\r\n\r\n");
            }
        }
    });
    let mut command = build_url_command("backup verify", &url);
    command
        .env_clear()
        .env("AWS_ACCESS_KEY_ID", "test-id")
        .env("AWS_SECRET_ACCESS_KEY", "test-key");
    expect_error(&mut command, "403 Forbidden");
    request_count.load(Ordering::SeqCst)
}

#[test]
#[cfg_attr(not(feature = "cloud"), ignore = "needs the feature `cloud`")]
fn only_an_https_endpoint_needs_root_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let address = vsrlog::testing::find_free_address().unwrap();
    for (scheme, expected) in [("http", "cannot read"), ("https", "No CA certificates")] {
        let url = format!("s3://bucket/backups?endpoint={scheme}://{address}");
        let mut command = build_url_command("backup verify", &url);
        command.env_clear().env("SSL_CERT_DIR", directory.path());
        command.env("AWS_ACCESS_KEY_ID", "test-id").env("AWS_SECRET_ACCESS_KEY", "test-key");
        expect_error(&mut command, expected);
    }
}

#[test]
#[cfg_attr(not(feature = "cloud"), ignore = "needs the feature `cloud`")]
fn command_repeats_a_throttled_request_but_not_a_forbidden_one() {
    assert_eq!(count_requests_until_forbidden(vec![]), 1);
    assert_eq!(count_requests_until_forbidden(vec![503; 5]), 6);
    assert_eq!(count_requests_until_forbidden(vec![429; 5]), 6);
}

#[test]
fn expired_intermediate_fails_a_chain_only_if_its_path_needs_it() {
    let create_parameters = |name: &str| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters
    };
    let cluster = TestCluster::create(1);
    let config = &cluster.config;
    let [root_key, intermediate_key, leaf_key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let root_certificate = create_parameters("root").self_signed(&root_key).unwrap();
    let root = Issuer::new(create_parameters("root"), root_key);
    let mut parameters = create_parameters("intermediate");
    let valid = parameters.signed_by(&intermediate_key, &root).unwrap().pem();
    parameters.not_after = (SystemTime::now() - Duration::from_secs(86_400)).into();
    let expired = parameters.signed_by(&intermediate_key, &root).unwrap().pem();
    let leaf = CertificateParams::new(["default.client.vsrlog.internal".to_owned()]).unwrap();
    let leaf = leaf.signed_by(&leaf_key, &Issuer::new(parameters, intermediate_key)).unwrap().pem();
    fs::write(&config.authority_certificate, root_certificate.pem()).unwrap();
    fs::write(&config.client_key, leaf_key.serialize_pem()).unwrap();
    let load_chain = |chain: String| {
        fs::write(&config.client_certificate, chain).unwrap();
        Connector::new(config, ClientOptions::default())
            .map(drop)
            .map_err(|error| error.to_string())
    };

    assert_eq!(load_chain(format!("{leaf}{expired}{valid}")), Ok(()));
    assert_eq!(load_chain(format!("{leaf}{valid}{expired}")), Ok(()));
    let error = load_chain(format!("{leaf}{expired}")).unwrap_err();
    assert!(error.contains("client.pem expired"), "{error}");
}

#[test]
fn clients_wait_while_each_host_name_leads_to_another_replica() {
    let mut cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let mut moved_config = cluster.config.clone();
    for (index, replica) in moved_config.replicas.iter_mut().enumerate() {
        let address: SocketAddrV4 =
            cluster.config.replicas[(index + 1) % 3].address.parse().unwrap();
        // vsrlog treats this hexadecimal form as a host name, and `getaddrinfo` resolves it without DNS.
        replica.address = format!("{:#x}:{}", address.ip().to_bits(), address.port());
    }
    let arguments = format!("append record --timeout-ms {}", 2 * TIMEOUT.as_millis());
    let mut command =
        cluster.build_misconfigured_command(&arguments, |config| config.clone_from(&moved_config));
    let mut writer = command.stdout(Stdio::null()).spawn().unwrap();

    let (runtime, connect_timeout) =
        (tokio::runtime::Runtime::new().unwrap(), Duration::from_secs(3));
    wait_until("the error after connect_timeout names the wrong replica", || {
        let options = ClientOptions { connect_timeout, ..Default::default() };
        let connector = Connector::new(&moved_config, options).unwrap();
        let error = runtime.block_on(connector.connect()).err();
        matches!(
            error,
            Some(ClientError::Incompatible { cause: ConnectionError::WrongReplica { .. }, .. })
        )
        .then_some(())
    });

    drop(processes);
    cluster.edit_config(|config| *config = moved_config);
    let _processes = cluster.start_replicas();
    assert!(writer.wait().unwrap().success());
    wait_until("the log has the record", || {
        (cluster.run_client("tail") == "record\n").then_some(())
    });
}

#[test]
fn start_waits_for_a_missing_address_until_sigterm() {
    let mut cluster = TestCluster::create(1);
    // RFC 5737 reserves this address for documentation. Nothing is sent to it.
    cluster
        .edit_config(|config| config.replicas[0].listen_address = Some("203.0.113.77:7400".into()));
    let log_path = cluster.get_directory().join("start.log");
    let mut command = cluster.build_command("start --replica 0 --no-http");
    let mut process = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
    wait_until("the replica logs its wait", || {
        let log = fs::read_to_string(&log_path).unwrap();
        assert_eq!(process.try_wait().unwrap(), None, "{log}");
        (log.contains("waits for its address") && log.contains("203.0.113.77:7400")).then_some(())
    });
    send_signal(process.id(), Signal::TERM);
    assert!(process.wait().unwrap().success());
}

#[test]
fn replica_whose_name_maps_to_a_loopback_address_is_reachable_at_another_one() {
    let mut cluster = TestCluster::create(1);
    // Other tests use the configured port on other loopback addresses.
    let port = UdpSocket::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    // This host name resolves to 127.0.1.1 without DNS.
    cluster.edit_config(|config| config.replicas[0].address = format!("0x7f000101:{port}"));
    let _processes = cluster.start_replicas();
    let mut command = cluster.build_misconfigured_command("append record", |config| {
        config.replicas[0].address = format!("127.0.0.1:{port}");
    });
    assert!(command.stdout(Stdio::null()).status().unwrap().success());
}
