//! Each mistake in a configuration yields an error that names it.

use std::net::UdpSocket;

use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_transport::*;

use crate::support::*;

fn wait_for_error(
    client: &Client,
    is_expected: impl Fn(&ConnectionError) -> bool,
) -> ConnectionError {
    client.wait_for_event(|event| match event {
        ClientEvent::Disconnected(_, error) => Some(error).filter(&is_expected),
        event => panic!("unexpected {event:?}"),
    })
}

fn wait_for_permanent_error(client: &Client) -> ConnectionError {
    wait_for_error(client, ConnectionError::is_permanent)
}

#[test]
fn client_of_another_authority_does_not_trust_the_replica() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    let replica = cluster.start_replica(0, &[]);
    let client = cluster.start_client(other_cluster.configure_client(&[replica.get_address()]));
    assert!(matches!(wait_for_permanent_error(&client), ConnectionError::UntrustedPeer(_)));
    assert!(replica.events.is_empty());
}

#[test]
fn replica_rejects_a_certificate_of_another_authority() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    let replica = cluster.start_replica(0, &[]);
    let directory = tempfile::tempdir().unwrap();
    let [bundle, certificate, key] = ["ca", "cert", "key"].map(|name| directory.path().join(name));
    let authorities =
        [&cluster, &other_cluster].map(|cluster| cluster.authority.get_certificate_pem());
    std::fs::write(&bundle, authorities.concat()).unwrap();
    let issued = other_cluster.authority.issue_certificate(&Identity::Client("test".into()));
    issued.unwrap().save(&certificate, &key).unwrap();

    let mut config = cluster.configure_client(&[replica.get_address()]);
    config.credentials = Credentials::load(bundle, certificate, key).unwrap();
    let client = cluster.start_client(config);
    assert!(matches!(wait_for_permanent_error(&client), ConnectionError::CertificateRejected(_)));
    assert!(replica.events.is_empty());
    assert!(replica.transport.get_statistics().refused_connection_count > 0);
}

#[test]
fn wrong_cluster_id_is_reported_with_both_ids() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let mut config = cluster.configure_client(&[replica.get_address()]);
    config.cluster_id = ClusterId::from(8);
    let error = ConnectionError::WrongCluster { expected: config.cluster_id, actual: cluster.id };
    assert_eq!(wait_for_permanent_error(&cluster.start_client(config)), error);
    assert!(replica.events.is_empty());
}

#[test]
fn wrong_replica_at_an_address_is_reported_to_clients_and_replicas() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(2, &[]);
    let address = replica.get_address();
    let create_error = |id| {
        let actual = Identity::Replica(ReplicaId(2));
        ConnectionError::WrongReplica { address, expected: ReplicaId(id), actual }
    };
    let client = cluster.start_client(cluster.configure_client(&[address]));
    assert_eq!(wait_for_permanent_error(&client), create_error(0));
    let error = cluster.start_replica(0, &[address]).wait_for_event(|event| match event {
        ReplicaEvent::ReplicaDisconnected(_, error) => {
            Some(error).filter(|error| error.is_permanent())
        }
        event => panic!("unexpected {event:?}"),
    });
    assert_eq!(error, create_error(1));
    assert!(replica.events.is_empty());
}

#[test]
fn silent_address_is_reported_to_every_client() {
    let cluster = Cluster::new();
    let silent_socket = UdpSocket::bind(ANY_PORT).unwrap();
    let address = silent_socket.local_addr().unwrap();
    let config = cluster.configure_client(&[address]);
    let clients: Vec<_> = (0..200).map(|_| cluster.start_client(config.clone())).collect();
    for client in &clients {
        assert_eq!(wait_for_error(client, |_| true), ConnectionError::NoResponse(address));
    }
}

#[test]
fn client_above_the_limit_is_refused_until_another_leaves() {
    let cluster = Cluster::new();
    let config = cluster.configure_replica(0, &[]);
    let replica = Replica::start(ReplicaTransportConfig {
        client_thread_count: 1,
        max_clients_per_thread: 1,
        ..config
    });
    let (first, first_address) = cluster.connect_client(&replica, replica.get_address());
    let second = cluster.start_client(cluster.configure_client(&[replica.get_address()]));
    wait_for_error(&second, |error| *error == ConnectionError::TooManyClients);
    drop(first);
    second.wait_until_connected();
    assert_ne!(replica.wait_for_client().connection, first_address.connection);
}

#[test]
fn port_in_use_is_reported() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let listen_address = replica.get_address();
    let config = ReplicaTransportConfig { listen_address, ..cluster.configure_replica(0, &[]) };
    let result = RunningTransport::start(config, drop);
    assert!(
        matches!(result, Err(TransportError::AddressInUse(address)) if address == listen_address)
    );
    cluster.connect_client(&replica, listen_address);
}

#[test]
fn invalid_configurations_are_refused_at_start() {
    let cluster = Cluster::new();
    let config = cluster.configure_replica(0, &[]);
    let start_replica = |config| RunningTransport::start(config, drop).err().unwrap();
    let credentials = cluster.configure_replica(1, &[]).credentials;
    assert_eq!(
        start_replica(ReplicaTransportConfig { credentials, ..config.clone() }).to_string(),
        "the certificate belongs to replica 1, expected the certificate of replica 0"
    );
    let error = start_replica(cluster.configure_replica(0, &[ANY_PORT]));
    assert!(matches!(error, TransportError::InvalidConfig(_)));

    let replica = Replica::start(config.clone());
    let client_config = cluster.configure_client(&[replica.get_address()]);
    let connect = |config| ClientTransport::connect(&cluster.pool, config, drop).err().unwrap();
    assert!(matches!(connect(client_config.clone()), TransportError::NoRuntime));
    let error = connect(ClientTransportConfig { credentials: config.credentials, ..client_config });
    assert!(matches!(error, TransportError::WrongCertificate { .. }));
}
