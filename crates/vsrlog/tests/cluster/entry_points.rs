//! Requests that reach the primary through another replica.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::time::timeout;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    ApplyContext, Config, Execution, ReplicaId, ReplicaOptions, TypedStateMachine, decode_output,
    encode_input,
};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, Register, Request};
use vsrlog_format::types::RequestNumber;
use vsrlog_transport::{
    ClientEvent, ClientSocketPool, ClientTransport, ClientTransportConfig, Credentials,
};

use crate::fixture::wait_until;
use crate::typed::{NewerRequest, NewerSum};

const PRIMARY: ReplicaId = ReplicaId(0);

static APPLY_LOCK: Mutex<()> = Mutex::const_new(());

/// `NewerSum` in a binary of version `VERSION`. Version 2 applies nothing while `APPLY_LOCK` is held.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct BlockingSum<const VERSION: u32>;

impl<const VERSION: u32> TypedStateMachine for BlockingSum<VERSION> {
    const NAME: &'static str = "test";

    type Request = NewerRequest;
    type Reply = (u64, u64);
    type Query = ();
    type Answer = ();

    const VERSION: u32 = VERSION;

    fn get_request_version(request: &NewerRequest) -> u32 {
        NewerSum::get_request_version(request)
    }

    fn apply_request(&mut self, context: &ApplyContext, request: NewerRequest) -> (u64, u64) {
        let _guard = (VERSION == 2).then(|| APPLY_LOCK.blocking_lock());
        NewerSum.apply_request(context, request)
    }

    fn answer_query(&self, (): ()) {}
}

/// Is connected only to `entry_point`, whatever the cluster recommends.
pub(crate) struct PinnedClient {
    entry_point: ReplicaId,
    transport: ClientTransport,
    payloads: mpsc::UnboundedReceiver<Payload>,
}

impl PinnedClient {
    pub(crate) fn connect(config: &Config, entry_point: ReplicaId) -> Self {
        let Config { authority_certificate, client_certificate, client_key, .. } = config;
        let credentials = Credentials::load(authority_certificate, client_certificate, client_key);
        let addresses: Vec<Option<std::net::SocketAddr>> = (config.iter_replicas())
            .map(|(id, replica)| (id == entry_point).then(|| replica.address.parse().unwrap()))
            .collect();
        let config = ClientTransportConfig::new(config.cluster_id, addresses, credentials.unwrap());
        let (sender, payloads) = mpsc::unbounded_channel();
        let sink = move |event| {
            if let ClientEvent::Messages(_, batch) = event {
                batch.for_each(|message| drop(sender.send(message.payload)));
            }
        };
        let transport = ClientTransport::connect(&ClientSocketPool::new(1), config, sink).unwrap();
        Self { entry_point, transport, payloads }
    }

    /// Resends `payload` until `select` returns a value for an answer.
    pub(crate) async fn send_payload<T>(
        &mut self,
        payload: Payload,
        select: fn(Payload, &Payload) -> Option<T>,
    ) -> T {
        let (epoch, view) = Default::default();
        let mut message =
            Message { epoch, view, sender: CLIENT, receiver: self.entry_point, payload };
        let exchange = async {
            loop {
                self.transport.send_to_replica(self.entry_point, message.clone());
                let retry_interval = Duration::from_millis(50);
                while let Ok(Some(answer)) = timeout(retry_interval, self.payloads.recv()).await {
                    if let Some(value) = select(answer, &message.payload) {
                        return value;
                    }
                }
                // Only a retry gets the reply to a request that executed during the check of a replay.
                if let Payload::Request(request, _) = &mut message.payload {
                    request.retry_count = 1;
                }
            }
        };
        timeout(TEST_TIMEOUT, exchange).await.expect("the entry point answers")
    }

    /// Submits `request` in a new session with `nonce`, and returns the body of the reply.
    pub(crate) async fn submit_request(&mut self, nonce: u128, request: Vec<u8>) -> Body {
        let register = Payload::Register(Register {
            nonce: nonce.into(),
            previous_session: Default::default(),
        });
        let session = self.send_payload(register, |answer, sent| match (answer, sent) {
            (Payload::Registered(answer), Payload::Register(sent)) => {
                (answer.nonce == sent.nonce).then_some(answer.session)
            }
            _ => None,
        });
        let (session, number, acknowledged) = (session.await, RequestNumber(1), RequestNumber(0));
        let request =
            Payload::Request(Request::new(session, number, acknowledged), Body::new(request));
        let body = self.send_payload(request, |answer, sent| match (answer, sent) {
            (Payload::Reply(reply, body), Payload::Request(sent, _)) => {
                (reply.session == sent.session).then_some(body)
            }
            _ => None,
        });
        body.await
    }
}

#[tokio::test]
async fn lagging_entry_point_forwards_requests_unchanged() {
    let mut cluster = TestCluster::create(1, || BlockingSum::<2>).unwrap();
    cluster.start_stopped_replicas_with(|_| BlockingSum::<1>).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let old_op = client.submit(encode_input(&NewerRequest::Add(1)).unwrap()).await.unwrap().op;
    cluster.stop_all_replicas().unwrap();
    cluster.start_replica_with(PRIMARY, ReplicaOptions::default(), NewerSum).unwrap();
    let is_active = || cluster.get_replica(PRIMARY).get_status().membership.get_version() == 2;
    wait_until("version 2 is active", is_active).await;

    // The standby is blocked in `old_op`, which precedes the activation.
    let guard = APPLY_LOCK.lock().await;
    let standby = cluster.add_standby(0).await.unwrap();
    let get_applied_op = |replica| cluster.get_replica(replica).get_status().applied_op;
    let op = client.submit(encode_input(&NewerRequest::Add(1)).unwrap()).await.unwrap().op;
    let get_checkpoint_op = || cluster.get_replica(PRIMARY).get_status().checkpoint.head.op;
    wait_until("the idle primary has a checkpoint", || get_checkpoint_op() > op).await;
    let last_op = get_checkpoint_op();
    let submit_request = async |nonce, request| {
        PinnedClient::connect(cluster.get_config(), standby).submit_request(nonce, request).await
    };
    let unblock_standby = async {
        // Two registrations and two requests.
        let is_applied = || get_applied_op(PRIMARY) >= last_op + 4;
        wait_until("the primary has applied the requests", is_applied).await;
        assert!(get_applied_op(standby) < old_op);
        drop(guard);
    };
    let (valid_reply, reply, ()) = tokio::join!(
        submit_request(1, encode_input(&NewerRequest::Clear).unwrap()),
        submit_request(2, vec![0xff; 3]),
        unblock_standby
    );
    assert_eq!(decode_output::<(u64, u64)>(valid_reply.get_bytes()).unwrap(), (0, 0));
    let error = decode_output::<(u64, u64)>(reply.get_bytes()).unwrap_err();
    assert_eq!(error.execution, Execution::NotExecuted, "{error}");

    // Undecodable bytes in the log would stop the standby before this read.
    client.read_from(standby, "").await.unwrap();
}
