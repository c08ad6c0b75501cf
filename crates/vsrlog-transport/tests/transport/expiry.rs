//! Certificates that expire while their connections are open.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use tempfile::TempDir;
use vsrlog_transport::{ClientTransportConfig, Credentials, ReplicaEvent};

use crate::support::*;

/// The handshake must finish within this time.
const VALIDITY: Duration = Duration::from_secs(15);
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// `CertificateAuthority` issues certificates only for whole days.
fn issue_short_lived_credentials(cluster: &Cluster) -> Credentials {
    let authority = cluster.authority.to_pem();
    let authority_key = KeyPair::from_pem(&authority.private_key_pem).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&authority.certificate_pem, authority_key).unwrap();
    let mut parameters =
        CertificateParams::new(["test.client.vsrlog.internal".to_owned()]).unwrap();
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    parameters.not_after = (SystemTime::now() + VALIDITY).into();
    let key = KeyPair::generate().unwrap();
    let certificate_pem = parameters.signed_by(&key, &issuer).unwrap().pem();
    let directory = TempDir::new().unwrap();
    let write_file = |name: &str, text: &str| {
        let path = directory.path().join(name);
        fs::write(&path, text).unwrap();
        path
    };
    Credentials::load(
        write_file("ca.pem", &authority.certificate_pem),
        write_file("client.pem", &certificate_pem),
        write_file("client.key", &key.serialize_pem()),
    )
    .unwrap()
}

#[test]
#[should_panic(expected = "the connection outlives its certificate")]
fn connection_ends_when_its_certificate_expires() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let credentials = issue_short_lived_credentials(&cluster);
    let deadline = Instant::now() + VALIDITY + DISCONNECTION_TIMEOUT;
    let config = ClientTransportConfig::new(cluster.id, vec![replica.get_address()], credentials);
    let client = cluster.start_client(config);
    client.wait_until_connected();
    replica.wait_for_client();

    let is_disconnected = std::iter::from_fn(|| replica.events.recv_deadline(deadline).ok())
        .any(|event| matches!(event, ReplicaEvent::ClientDisconnected(_)));

    assert!(is_disconnected, "the connection outlives its certificate");
}
