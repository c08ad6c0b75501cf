//! Clients that flood a replica or never read do not stop another client, or delay it for long.

use rustix::process::{Pid, WaitOptions, waitpid};
use vsrlog::ReplicaId;
use vsrlog_format::message::{Payload, Read, Request, StatusQuery};
use vsrlog_format::types::OpNumber;
use vsrlog_transport::ClientEvent;

use crate::fixture::TestCluster;
use crate::flooder::{Flooder, Received, create_append};
use crate::monitoring::read_metric;

const STATUS_QUERY: Payload = Payload::RequestStatus(StatusQuery { query_id: 1 });

impl Flooder {
    /// Returns once the replica has handled everything that was sent before.
    fn wait_until_handled(&self) {
        self.send_payload(STATUS_QUERY);
        self.wait_for(|received| {
            matches!(received, Received::Message(Payload::StatusReply(..))).then_some(())
        });
    }

    fn wait_for_reply(&self) -> OpNumber {
        self.wait_for(|received| match received {
            Received::Message(Payload::Reply(reply, _)) => Some(reply.op),
            _ => None,
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_is_served_beside_floods_and_one_that_never_reads_is_disconnected() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.network.client_thread_count = Some(1));
    let processes = cluster.start_replicas();
    let client = cluster.connect_client().await;
    let [non_reader, reader] =
        [0, usize::MAX].map(|count| Flooder::connect(&cluster.config, ReplicaId(0), count));
    let body = create_append(1_000_000);
    let (session, number, acknowledged) = Default::default();
    let floods = [
        (Payload::Request(Request::new(session, number, acknowledged), body.clone()), 2),
        (Payload::Read(Read { read_id: 1 }, body), 2),
        (STATUS_QUERY, 2000),
    ];

    let address = &cluster.config.replicas[0].address;
    let mut round_count = 0;
    while read_metric(address, "vsrlog_slow_clients_total") == 0 {
        for (payload, count) in &floods {
            for flooder in [&non_reader, &reader] {
                (0..*count).for_each(|_| flooder.send_payload(payload.clone()));
            }
        }
        client.submit("request").await.unwrap();
        round_count += 1;
        assert!(round_count < 100_000, "the client that never reads is still connected");
    }
    non_reader.wait_for(|received| {
        matches!(received, Received::Event(ClientEvent::Disconnected(..))).then_some(())
    });
    client.submit("request").await.unwrap();
    processes.check_for_exit().unwrap();
}

/// The backup is paused while the requests arrive, so their order in the log does not depend on timing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_overtakes_a_flood_of_valid_requests_that_arrived_before_it() {
    const RECORD_SIZE: u32 = 16 << 10;
    const FLOOD_COUNT: u64 = 500;
    let mut cluster = TestCluster::create(2);
    cluster.edit_config(|config| {
        let protocol = &mut config.protocol;
        protocol.client_pipeline_bytes = 4 * RECORD_SIZE as usize;
        (protocol.lag_timeout_ms, protocol.handover_interval_ms) = (3_600_000, 3_600_000);
        // The pause must end before this. The first view starts after a third of it.
        protocol.suspicion_timeout_ms = 30_000;
    });
    let processes = cluster.start_replicas();
    let primary = cluster.wait_until_ready(&processes, 2);
    let [(flooder, flood_session), (other, other_session)] = [1, 2].map(|nonce| {
        let client = Flooder::connect(&cluster.config, ReplicaId(primary as u8), usize::MAX);
        let session = client.register_session(nonce);
        (client, session)
    });

    processes.set_paused(1 - primary, true);
    // SIGSTOP is asynchronous. Until it takes effect, requests commit, and `wait_until_handled` would
    // discard their replies.
    let backup_pid = Pid::from_raw(processes.get_process_id(1 - primary).unwrap() as i32).unwrap();
    assert!(waitpid(Some(backup_pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    let body = create_append(RECORD_SIZE);
    (1..=FLOOD_COUNT).for_each(|number| flooder.send_request(flood_session, number, 0, &body));
    flooder.wait_until_handled();
    other.send_request(other_session, 1, 0, &create_append(1));
    other.wait_until_handled();
    processes.set_paused(1 - primary, false);

    let other_op = other.wait_for_reply();
    let flood_ops: Vec<_> = (0..FLOOD_COUNT).map(|_| flooder.wait_for_reply()).collect();
    // One share is not charged, and the flood has at most the eight of a client that is alone.
    let preceding_count = flood_ops.iter().filter(|&&op| op < other_op).count();
    assert!(preceding_count <= 9 * 4, "{preceding_count} requests of the flood precede {other_op}");
    assert!(flood_ops.is_sorted());
}
