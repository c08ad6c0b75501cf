//! The revocation of one key, and the names of callers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use vsrlog::certificates::{Certificate, Identity};
use vsrlog::identity::Revocation;
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Client, ClientError, Config, ConnectionError, OpNumber,
    RejectionReason, ReplicaId, TypedClient, TypedStateMachine, encode_input,
};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{Payload, Register, Request, RequestEntries};
use vsrlog_format::types::RequestNumber;

use crate::entry_points::PinnedClient;
use crate::roles::issue_config;

static APPLY_LOCK: Mutex<()> = Mutex::const_new(());

/// The caller of each request.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct CallerList<const IS_BLOCKING: bool>(Vec<String>);

impl<const IS_BLOCKING: bool> TypedStateMachine for CallerList<IS_BLOCKING> {
    const NAME: &'static str = "test";

    type Request = Vec<u8>;
    type Reply = ();
    type Query = ();
    type Answer = Vec<String>;

    fn apply_request(&mut self, context: &ApplyContext, _: Vec<u8>) {
        let _guard = IS_BLOCKING.then(|| APPLY_LOCK.blocking_lock());
        self.0.push(context.caller_name.to_string());
    }

    fn answer_query(&self, (): ()) -> Vec<String> {
        self.0.clone()
    }
}

type CallerClient = TypedClient<CallerList<false>>;

fn load_revocation(config: &Config) -> Revocation {
    Certificate::load_all(&config.client_certificate).unwrap()[0].to_revocation().unwrap()
}

/// Waits until `replica` refuses the key of `client`.
async fn wait_for_refusal(client: &Client, replica: ReplicaId) {
    let wait = async {
        while !matches!(
            client.get_status(replica).await,
            Err(ClientError::Incompatible { cause: ConnectionError::OwnKeyListed, .. })
        ) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the replica refuses the key");
}

#[tokio::test]
async fn revoked_key_stays_refused_and_another_key_of_its_name_works() {
    let mut cluster = TestCluster::start(3, CallerList::<false>::default).unwrap();
    let identity = Identity::Client("payments".into());
    let old_config = issue_config(cluster.get_config(), &identity);
    let old_client = Client::connect(&old_config).await.unwrap();
    CallerClient::new(old_client.clone()).submit(&vec![]).await.unwrap();
    let (revocation, operator) =
        (load_revocation(&old_config), cluster.connect_operator().await.unwrap());

    let error = old_client.revoke_key(&revocation).await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::NotPermitted { .. })), "{error}");
    assert_eq!(operator.list_revocations().await.unwrap(), []);
    for _ in 0..2 {
        operator.revoke_key(&revocation).await.unwrap();
    }
    for id in 0..3 {
        wait_for_refusal(&old_client, ReplicaId(id)).await;
    }

    let directory = cluster.get_directory().join("new-key");
    std::fs::create_dir(&directory).unwrap();
    let mut new_config = cluster.get_config().clone();
    (new_config.client_certificate, new_config.client_key) =
        (directory.join("pem"), directory.join("key"));
    let new_client =
        CallerClient::new(Client::connect(&issue_config(&new_config, &identity)).await.unwrap());
    let op = new_client.submit(&vec![]).await.unwrap().op;
    let mut subscription = operator.subscribe(OpNumber(1));
    subscription.next_record().await.unwrap();
    assert_eq!(
        subscription.next_record().await.unwrap().position.op,
        op,
        "a revocation is no request"
    );

    // A shutdown takes a checkpoint, which the erased replica then gets from a peer.
    cluster.stop_all_replicas().unwrap();
    cluster.erase_replica(ReplicaId(2)).unwrap();
    cluster.start_stopped_replicas().unwrap();
    for id in (0..3).map(ReplicaId) {
        operator.read_at(Some(id), op, encode_input(&()).unwrap()).await.unwrap();
        let client = vsrlog::Connector::new(&old_config, Default::default()).unwrap();
        wait_for_refusal(&client.connect_in_background().unwrap(), id).await;
    }
    new_client.submit(&vec![]).await.unwrap();
    assert_eq!(new_client.read(&()).await.unwrap().value, ["payments"; 3]);
    assert_eq!(operator.list_revocations().await.unwrap(), [revocation]);
}

#[tokio::test]
async fn restarted_replica_refuses_a_revoked_key_before_it_has_a_state() {
    let mut cluster = TestCluster::start(3, CallerList::<false>::default).unwrap();
    let config = issue_config(cluster.get_config(), &Identity::Client("payments".into()));
    let (client, id) = (Client::connect(&config).await.unwrap(), ReplicaId(0));
    cluster.connect_operator().await.unwrap().revoke_key(&load_revocation(&config)).await.unwrap();
    wait_for_refusal(&client, id).await;
    cluster.stop_all_replicas().unwrap();

    let path = cluster.get_data_directory(id).join("revocations");
    let content = std::fs::read(&path).unwrap();
    cluster.erase_replica(id).unwrap();
    std::fs::create_dir_all(cluster.get_data_directory(id)).unwrap();
    std::fs::write(&path, content).unwrap();
    cluster.start_replica(id).unwrap();

    let connector = vsrlog::Connector::new(&config, Default::default()).unwrap();
    wait_for_refusal(&connector.connect_in_background().unwrap(), id).await;
}

#[tokio::test]
async fn replica_that_has_not_applied_a_revocation_gives_the_key_nothing() {
    let mut cluster = TestCluster::create(1, CallerList::<true>::default).unwrap();
    cluster.start_stopped_replicas_with(|_| CallerList::<false>::default()).unwrap();
    let standby = cluster.add_standby(0).await.unwrap();
    let config = issue_config(cluster.get_config(), &Identity::Client("payments".into()));
    let mut client = PinnedClient::connect(&config, standby);
    let create_register = |nonce: u128| {
        Payload::Register(Register { nonce: nonce.into(), previous_session: Default::default() })
    };
    let session = client.send_payload(create_register(1), |answer, _| match answer {
        Payload::Registered(answer) => Some(answer.session),
        _ => None,
    });
    let session = session.await;

    let (operator, guard) = (cluster.connect_operator().await.unwrap(), APPLY_LOCK.lock().await);
    let typed_operator = CallerClient::new(operator.clone());
    typed_operator.submit(&vec![]).await.unwrap();
    let op = operator.revoke_key(&load_revocation(&config)).await.unwrap();

    let create_request = |size| {
        let request = Request::new(session, RequestNumber(1), RequestNumber(0));
        Payload::Request(request, Body::new(encode_input(&vec![7_u8; size]).unwrap()))
    };
    // A large request is forwarded by itself, and the others in a bundle.
    for (payload, expected) in [
        (create_register(2), RejectionReason::Lost),
        (create_request(1), RejectionReason::Lost),
        (create_request(100_000), RejectionReason::Lost),
        (
            Payload::RequestEntries(RequestEntries { read_id: 1, first_op: op }),
            RejectionReason::ReadUnavailable,
        ),
    ] {
        let reason = client.send_payload(payload, |answer, sent| match (answer, sent) {
            (Payload::Rejection(rejection), Payload::RequestEntries(_)) => Some(rejection.reason)
                .filter(|&reason| {
                    ![RejectionReason::Lost, RejectionReason::OpNotReached].contains(&reason)
                }),
            (Payload::Rejection(rejection), _) => Some(rejection.reason),
            (Payload::Registered(answer), Payload::Register(sent))
                if answer.nonce == sent.nonce =>
            {
                panic!("the key got a session")
            }
            (Payload::Entries(..), _) => panic!("the key read the log"),
            _ => None,
        });
        assert_eq!(reason.await, expected);
    }
    assert_eq!(typed_operator.read(&()).await.unwrap().value.len(), 1);
    drop(guard);
}
