//! Certificates that expire, or lose their authority, while their connections are open.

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
const LONG_VALIDITY: Duration = Duration::from_secs(3600);
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const FILE_NAMES: [&str; 3] = ["ca.pem", "client.pem", "client.key"];

/// `CertificateAuthority` issues certificates only for whole days.
fn write_certificate(cluster: &Cluster, directory: &TempDir, name: &str, validity: Duration) {
    let authority = cluster.authority.to_pem();
    let authority_key = KeyPair::from_pem(&authority.private_key_pem).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&authority.certificate_pem, authority_key).unwrap();
    let mut parameters =
        CertificateParams::new([format!("{name}.vsrlog.internal"), "vsrlog.internal".to_owned()])
            .unwrap();
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    parameters.not_after = (SystemTime::now() + validity).into();
    let key = KeyPair::generate().unwrap();
    let certificate_pem = parameters.signed_by(&key, &issuer).unwrap().pem();
    let texts = [authority.certificate_pem, certificate_pem, key.serialize_pem()];
    for (name, text) in FILE_NAMES.into_iter().zip(texts) {
        fs::write(directory.path().join(name), text).unwrap();
    }
}

fn create_credentials(
    cluster: &Cluster,
    directory: &TempDir,
    name: &str,
    validity: Duration,
) -> Credentials {
    write_certificate(cluster, directory, name, validity);
    let [authority, certificate, key] = FILE_NAMES.map(|name| directory.path().join(name));
    Credentials::load(authority, certificate, key).unwrap()
}

fn start_short_lived_client(cluster: &Cluster, replica: &Replica, directory: &TempDir) -> Client {
    let credentials = create_credentials(cluster, directory, "test.client", VALIDITY);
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
    write_certificate(&cluster, &directory, "test.client", LONG_VALIDITY);

    assert!(wait_for_disconnection(&replica), "the connection outlives its certificate");

    client.wait_until_connected();
}

/// Starts the replicas 0 and 1, of which `replica_id` has `credentials`, and waits for their link.
fn start_linked_replicas(
    cluster: &Cluster,
    replica_id: u8,
    credentials: &Credentials,
) -> [Replica; 2] {
    let start_replica = |id, higher_addresses: &[_]| {
        let mut config = cluster.configure_replica(id, higher_addresses);
        if id == replica_id {
            config.credentials = credentials.clone();
        }
        Replica::start(config)
    };
    let acceptor = start_replica(1, &[]);
    let dialer = start_replica(0, &[acceptor.get_address()]);
    wait_for_link(&dialer);
    [dialer, acceptor]
}

fn wait_for_link(dialer: &Replica) {
    dialer.wait_for_event(|event| matches!(event, ReplicaEvent::ReplicaConnected(_)).then_some(()));
}

fn wait_for_refused_link(dialer: &Replica) {
    dialer.wait_for_event(|event| match event {
        ReplicaEvent::ReplicaDisconnected(
            _,
            ConnectionError::CertificateRejected(_) | ConnectionError::UntrustedPeer(_),
        ) => Some(()),
        _ => None,
    });
}

#[test]
fn link_ends_when_the_certificate_of_either_replica_expires() {
    let cluster = Cluster::new();
    let [of_dialer, of_acceptor, renewed] = [0, 1, 1].map(|id| {
        let directory = TempDir::new().unwrap();
        let credentials =
            create_credentials(&cluster, &directory, &format!("{id}.replica"), VALIDITY);
        (start_linked_replicas(&cluster, id, &credentials), directory)
    });
    write_certificate(&cluster, &renewed.1, "1.replica", LONG_VALIDITY);

    wait_for_refused_link(&of_dialer.0[0]);
    wait_for_refused_link(&of_acceptor.0[0]);
    wait_for_link(&renewed.0[0]);
}

#[test]
fn connections_end_when_their_authority_is_removed() {
    let (old_cluster, new_cluster, directory) =
        (Cluster::new(), Cluster::new(), TempDir::new().unwrap());
    let credentials = create_credentials(&old_cluster, &directory, "0.replica", LONG_VALIDITY);
    let [replica, _peer] = start_linked_replicas(&old_cluster, 0, &credentials);
    let (client, _) = old_cluster.connect_client(&replica, replica.get_address());

    write_certificate(&new_cluster, &directory, "0.replica", LONG_VALIDITY);

    wait_for_refused_link(&replica);
    client.wait_for_event(|event| matches!(event, ClientEvent::Disconnected(..)).then_some(()));
}
