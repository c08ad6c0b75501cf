//! Messages that are damaged above TLS, between real processes.

use std::time::Instant;

use vsrlog::testing::find_free_address;
use vsrlog::{Client, EntryKind};

use crate::damage_relay::{Damage, DamageRelay, TrafficClass};
use crate::fixture::{TIMEOUT, TestCluster};
use crate::log_fixture::terminate_replica;
use crate::monitoring::read_metric;

const DAMAGES: [Damage; 7] = [
    Damage::FlipHeaderBit,
    Damage::FlipBodyBit,
    Damage::Truncate,
    Damage::Splice,
    Damage::ChangeSize(-1),
    Damage::ChangeSize(50_000),
    Damage::ChangeCluster,
];

/// Commits distinct requests, and remembers them.
struct Writer {
    client: Client,
    requests: Vec<Vec<u8>>,
}

impl Writer {
    /// Commits at least one request, and more until `is_done`.
    async fn write_until(&mut self, description: &str, mut is_done: impl FnMut() -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let request = format!("{:8}", self.requests.len()).repeat(500).into_bytes();
            self.client.submit(request.clone()).await.expect(description);
            self.requests.push(request);
            if is_done() {
                return;
            }
            assert!(Instant::now() < deadline, "timeout at {description}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_messages_are_counted_and_never_applied_and_their_streams_recover() {
    let mut cluster = TestCluster::create(3);
    cluster.edit_config(|config| {
        for replica in &mut config.replicas {
            replica.listen_address = Some(find_free_address().unwrap().to_string());
        }
    });
    let relay = DamageRelay::start(&cluster.config);
    let processes = cluster.start_replicas();
    let count_rejections = || -> u64 {
        let addresses = cluster.config.replicas.iter().flat_map(|config| &config.listen_address);
        addresses.map(|address| read_metric(address, "vsrlog_rejected_messages_total")).sum()
    };
    let mut writer = Writer { client: cluster.connect_client().await, requests: Vec::new() };

    let (mut stopped_count, mut rejected_count) = (0, 0);
    for traffic_class in [
        TrafficClass::Control,
        TrafficClass::Replication,
        TrafficClass::FromClient,
        TrafficClass::ToClient,
    ] {
        for damage in DAMAGES {
            // Acknowledgements and the plain log's replies have no body.
            let needs_body = matches!(damage, Damage::FlipBodyBit | Damage::ChangeSize(..0));
            if needs_body && matches!(traffic_class, TrafficClass::Control | TrafficClass::ToClient)
            {
                continue;
            }
            let description = format!("{damage:?} on {traffic_class:?}");
            relay.lock_state().pending_damage = Some((traffic_class, damage));
            stopped_count += 1;
            let is_stopped = || {
                let mut state = relay.lock_state();
                // A client that moves to another entry point closes the connection.
                if std::mem::take(&mut state.is_damaged_connection_closed) {
                    assert!(
                        matches!(traffic_class, TrafficClass::FromClient | TrafficClass::ToClient),
                        "{description}"
                    );
                    println!("repeating {description}, because its connection was closed");
                    state.pending_damage = Some((traffic_class, damage));
                }
                state.stopped_stream_count >= stopped_count
            };
            writer.write_until(&description, is_stopped).await;
            rejected_count += u64::from(traffic_class != TrafficClass::ToClient);
            assert_eq!(count_rejections(), rejected_count, "{description}");
        }
    }
    for damage in DAMAGES {
        // A datagram may be lost, so the damage is repeated until it is counted.
        let previous_count = count_rejections();
        let is_counted = || {
            let is_counted = count_rejections() > previous_count;
            relay.lock_state().pending_damage =
                (!is_counted).then_some((TrafficClass::Heartbeat, damage));
            is_counted
        };
        writer.write_until(&format!("{damage:?} on heartbeats"), is_counted).await;
    }
    assert_eq!(relay.lock_state().stopped_stream_count, stopped_count);

    for id in cluster.config.iter_replica_ids() {
        writer.client.read_from(id, "").await.unwrap();
    }
    for (index, replica) in cluster.config.replicas.iter().enumerate() {
        terminate_replica(&processes, index);
        let entries = vsrlog::read_log(&replica.data_directory).unwrap().map(Result::unwrap);
        let requests = entries.filter(|entry| entry.get_header().kind == EntryKind::Request);
        let bodies: Vec<_> = requests.map(|entry| entry.get_body().clone()).collect();
        assert!(bodies == writer.requests, "the log of replica {index} differs from the requests");
    }
}
