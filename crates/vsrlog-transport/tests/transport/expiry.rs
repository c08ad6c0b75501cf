//! Certificates that expire while their connections are open.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use tempfile::TempDir;
use vsrlog_transport::{
    ClientEvent, ClientTransportConfig, ConnectionError, Credentials, ReplicaEvent,
};

use crate::support::*;

/// The handshake must finish within this time.
const VALIDITY: Duration = Duration::from_secs(15);
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const FILE_NAMES: [&str; 3] = ["ca.pem", "client.pem", "client.key"];

/// `CertificateAuthority` issues certificates only for whole days.
fn write_certificate(cluster: &Cluster, directory: &TempDir, validity: Duration) {
    let authority = cluster.authority.to_pem();
    let authority_key = KeyPair::from_pem(&authority.private_key_pem).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&authority.certificate_pem, authority_key).unwrap();
    let mut parameters =
        CertificateParams::new(["test.client.vsrlog.internal".to_owned()]).unwrap();
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    parameters.not_after = (SystemTime::now() + validity).into();
    let key = KeyPair::generate().unwrap();
    let certificate_pem = parameters.signed_by(&key, &issuer).unwrap().pem();
    let texts = [authority.certificate_pem, certificate_pem, key.serialize_pem()];
    for (name, text) in FILE_NAMES.into_iter().zip(texts) {
        fs::write(directory.path().join(name), text).unwrap();
    }
}

fn start_short_lived_client(cluster: &Cluster, replica: &Replica, directory: &TempDir) -> Client {
    write_certificate(cluster, directory, VALIDITY);
    let [authority, certificate, key] = FILE_NAMES.map(|name| directory.path().join(name));
    let credentials = Credentials::load(authority, certificate, key).unwrap();
    let config = ClientTransportConfig::new(cluster.id, vec![replica.get_address()], credentials);
    let client = cluster.start_client(config);
    client.wait_until_connected();
    replica.wait_for_client();
    client
}

fn wait_for_disconnection(replica: &Replica) -> bool {
    let deadline = Instant::now() + VALIDITY + DISCONNECTION_TIMEOUT;
    std::iter::from_fn(|| replica.events.recv_deadline(deadline).ok())
        .any(|event| matches!(event, ReplicaEvent::ClientDisconnected(_)))
}

#[test]
fn connection_ends_when_its_certificate_expires() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let replica = cluster.start_replica(0, &[]);
    let client = start_short_lived_client(&cluster, &replica, &directory);

    assert!(wait_for_disconnection(&replica), "the connection outlives its certificate");

    client.wait_for_event(|event| match event {
        ClientEvent::Disconnected(_, ConnectionError::CertificateRejected(_)) => Some(()),
        ClientEvent::Connected(_) => panic!("the connection ended before the expiry"),
        _ => None,
    });
}

#[test]
fn client_reconnects_at_the_expiry_with_its_renewed_certificate() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let replica = cluster.start_replica(0, &[]);
    let client = start_short_lived_client(&cluster, &replica, &directory);
    write_certificate(&cluster, &directory, Duration::from_secs(3600));

    assert!(wait_for_disconnection(&replica), "the connection outlives its certificate");

    client.wait_until_connected();
}
