//! Clients that flood a replica or never read do not stop another client.

use std::sync::mpsc;

use vsrlog::{Bytes, Config, ReplicaId};
use vsrlog_core::entry::Body;
use vsrlog_core::message::{CLIENT, Message, Payload, Read, Request, StatusQuery};
use vsrlog_transport::{
    ClientEvent, ClientSocketPool, ClientTransport, ClientTransportConfig, Credentials,
};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::monitoring::read_metric;

/// A client without the limits of the real one. Unless it reads, its messages stay in `events`.
struct Flooder {
    transport: ClientTransport,
    events: mpsc::Receiver<ClientEvent>,
}

impl Flooder {
    fn connect(config: &Config, is_reading: bool) -> Self {
        let Config { authority_certificate, client_certificate, client_key, .. } = config;
        let credentials = Credentials::load(authority_certificate, client_certificate, client_key);
        let address: std::net::SocketAddr = config.replicas[0].address.parse().unwrap();
        let config =
            ClientTransportConfig::new(config.cluster_id, vec![address], credentials.unwrap());
        let (sender, events) = mpsc::channel();
        let sink = move |event| {
            if !(is_reading && matches!(event, ClientEvent::Messages(..))) {
                let _ = sender.send(event);
            }
        };
        let transport = ClientTransport::connect(&ClientSocketPool::new(1), config, sink).unwrap();
        while !matches!(events.recv_timeout(TIMEOUT).unwrap(), ClientEvent::Connected(_)) {}
        Self { transport, events }
    }

    fn send_copies(&self, payload: &Payload, count: usize) {
        let (epoch, view, receiver) = Default::default();
        let message = Message { epoch, view, sender: CLIENT, receiver, payload: payload.clone() };
        (0..count).for_each(|_| self.transport.send_to_replica(ReplicaId(0), message.clone()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_is_served_beside_floods_and_one_that_never_reads_is_disconnected() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.network.client_thread_count = Some(1));
    let processes = cluster.start_replicas();
    let client = cluster.connect_client().await;
    let [non_reader, reader] =
        [false, true].map(|is_reading| Flooder::connect(&cluster.config, is_reading));
    let body = Body::new(Bytes::from(vec![0; 1 << 20]));
    let (session, number, acknowledged) = Default::default();
    let floods = [
        (Payload::Request(Request { session, number, acknowledged }, body.clone()), 2),
        (Payload::Read(Read { read_id: 1 }, body), 2),
        (Payload::RequestStatus(StatusQuery { query_id: 1 }), 2000),
    ];

    let address = &cluster.config.replicas[0].address;
    let mut round_count = 0;
    while read_metric(address, "vsrlog_slow_clients_total") == 0 {
        for (payload, count) in &floods {
            [&non_reader, &reader].iter().for_each(|it| it.send_copies(payload, *count));
        }
        client.submit("request").await.unwrap();
        round_count += 1;
        assert!(round_count < 100_000, "the client that never reads is still connected");
    }
    let is_disconnected = |event| matches!(event, ClientEvent::Disconnected(..));
    while !is_disconnected(non_reader.events.recv_timeout(TIMEOUT).unwrap()) {}
    client.submit("request").await.unwrap();
    processes.check_for_exit().unwrap();
}
