//! The `serde` layer, and what it reports when the two sides disagree about types.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, ClientError, Execution, OpNumber, ReplicaError, ReplicaId, ReplicaOptions,
    TypedClient, TypedStateMachine, decode_input, decode_output, encode_input,
};

use crate::fixture::{create_client_options, wait_for_error, wait_until};

/// Adds numbers, and replies with the sum.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sum(u64);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Request {
    Add(u64),
}

impl TypedStateMachine for Sum {
    const NAME: &'static str = "test";

    type Request = Request;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _context: &ApplyContext, Request::Add(number): Request) -> u64 {
        self.0 = self.0.wrapping_add(number);
        self.0
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0
    }
}

/// A later release of `Sum`, with another request and another type of reply.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct NewerSum;

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum NewerRequest {
    Add(u64),
    Clear,
}

impl TypedStateMachine for NewerSum {
    const NAME: &'static str = "test";

    type Request = NewerRequest;
    type Reply = (u64, u64);
    type Query = ();
    type Answer = ();

    const VERSION: u32 = 2;

    fn get_request_version(request: &NewerRequest) -> u32 {
        match request {
            NewerRequest::Add(_) => 1,
            NewerRequest::Clear => 2,
        }
    }

    fn apply_request(&mut self, _context: &ApplyContext, _request: NewerRequest) -> (u64, u64) {
        (0, 0)
    }

    fn answer_query(&self, (): ()) {}
}

/// Counts requests of type `R`. Its state has the same encoding for every `R`.
#[derive(PartialEq, Serialize, Deserialize)]
struct Count<R>(u64, PhantomData<R>);

impl<R> Clone for Count<R> {
    fn clone(&self) -> Self {
        Self(self.0, PhantomData)
    }
}

impl<R> Default for Count<R> {
    fn default() -> Self {
        Self(0, PhantomData)
    }
}

impl<R: PartialEq + Serialize + DeserializeOwned + Send + 'static> TypedStateMachine for Count<R> {
    const NAME: &'static str = "test";

    type Request = R;
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _context: &ApplyContext, _request: R) {
        self.0 += 1;
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0
    }
}

/// Its `Deserialize` panics for zero.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "u64")]
struct Divisor(u64);

impl From<u64> for Divisor {
    fn from(value: u64) -> Self {
        assert_ne!(value, 0);
        Self(value)
    }
}

#[tokio::test]
async fn typed_state_survives_a_restart_from_a_checkpoint() {
    let mut cluster = TestCluster::create(3, Sum::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1000;
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Sum>::new(cluster.connect_client().await.unwrap());
    let calls: Vec<_> = (1..=100).map(|number| client.submit(&Request::Add(number))).collect();
    let mut op = OpNumber(0);
    for (number, call) in (1..).zip(calls) {
        let reply = call.await.unwrap();
        assert_eq!(reply.value, number * (number + 1) / 2);
        op = reply.op;
    }
    let record = client.get_client().subscribe(op).next_record().await.unwrap();
    assert_eq!(decode_input(&record.body), Ok(Request::Add(100)));
    for (_, replica) in cluster.iter_replicas() {
        wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op.0 > 0).await;
    }

    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_eq!(client.read(&()).await.unwrap().value, 5050);
    for id in cluster.get_config().iter_replica_ids() {
        assert_eq!(client.read_at(Some(id), op, &()).await.unwrap().value, 5050);
        assert_eq!(client.read_from(id, &()).await.unwrap().value, 5050);
    }
    assert_eq!(client.read_stale(&()).await.unwrap().value, 5050);
}

#[tokio::test]
async fn mismatched_types_tell_whether_the_request_executed() {
    let cluster = TestCluster::start(1, Sum::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let newer_client = TypedClient::<NewerSum>::new(client.clone());
    for (request, expected) in
        [(NewerRequest::Clear, Execution::NotExecuted), (NewerRequest::Add(7), Execution::Executed)]
    {
        let error = newer_client.submit(&request).await.unwrap_err();
        assert!(matches!(error, ClientError::Encoding(_)), "{error}");
        assert_eq!(error.get_execution(), expected, "{error}");
    }
    assert_eq!(TypedClient::<Sum>::new(client).read(&()).await.unwrap().value, 7);
}

/// Commits `u64` requests, starts a binary whose request type is `R`, and then the first binary.
async fn check_changed_request_type<R>(expected_cause: &str)
where
    R: PartialEq + Serialize + DeserializeOwned + Send + 'static,
{
    let mut cluster = TestCluster::start(1, Count::<u64>::default).unwrap();
    let client = TypedClient::<Count<u64>>::new(cluster.connect_client().await.unwrap());
    let first_op = client.submit(&2).await.unwrap().op;
    client.submit(&4).await.unwrap();
    cluster.stop_all_replicas().unwrap();

    // A checkpoint is due at once, and would make skipped requests permanent.
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas_with(|_| Count::<R>::default()).unwrap();
    let error = wait_for_error(&mut cluster, ReplicaId(0)).await;
    assert!(
        matches!(error, ReplicaError::IncompatibleRequest { op, .. } if op == first_op),
        "{error}"
    );
    assert!(error.to_string().contains(expected_cause), "{error}");

    cluster.start_stopped_replicas().unwrap();
    assert_eq!(client.read(&()).await.unwrap().value, 2);
}

#[tokio::test]
async fn changed_request_type_stops_the_replica_and_loses_nothing() {
    check_changed_request_type::<(u64, u64)>("the bytes are not a (u64, u64)").await;
    // `serde` alone converts any integer to a float.
    check_changed_request_type::<f64>("expected f64").await;
}

#[tokio::test]
async fn invalid_requests_get_errors_and_stop_no_replica() {
    let mut cluster = TestCluster::start(3, Count::<Divisor>::default).unwrap();
    let primary = cluster.get_replica(cluster.wait_until_ready().unwrap());
    let local_client = primary.connect_client(create_client_options()).unwrap();
    let client = TypedClient::<Count<Divisor>>::new(cluster.connect_client().await.unwrap());
    let invalid_requests = [
        Vec::new(),
        vec![0xff; 3],
        // It is large enough to be forwarded to the backups while it arrives.
        vec![0xff; 1 << 20],
        encode_input(&-1i64).unwrap(),
        encode_input(&0u64).unwrap(),
    ];
    for request in invalid_requests {
        for client in [client.get_client(), &local_client] {
            let reply = client.submit(request.clone()).await.unwrap();
            let error = decode_output::<()>(&reply.body).unwrap_err();
            assert_eq!(error.execution, Execution::NotExecuted, "{error}");
        }
    }
    let op = client.submit(&Divisor(1)).await.unwrap().op;

    // The replay has a type that accepts the zero, which must remain without effect.
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas_with(|_| Count::<u64>::default()).unwrap();
    for id in cluster.get_config().iter_replica_ids() {
        assert_eq!(client.read_at(Some(id), op, &()).await.unwrap().value, 1);
    }
}

#[tokio::test]
async fn new_variant_is_refused_until_its_version_is_active() {
    let mut cluster = TestCluster::create(3, || NewerSum).unwrap();
    let (old_id, options) = (ReplicaId(2), ReplicaOptions::default());
    cluster.start_replica_with(old_id, options, Count::<Request>::default()).unwrap();
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<NewerSum>::new(cluster.connect_client().await.unwrap());
    let error = client.submit(&NewerRequest::Clear).await.unwrap_err();
    assert!(matches!(error, ClientError::Encoding(_)), "{error}");
    assert_eq!(error.get_execution(), Execution::NotExecuted);
    client.get_client().read_from(old_id, "").await.unwrap();

    cluster.stop_replica(old_id).unwrap();
    cluster.start_replica(old_id).unwrap();
    for (_, replica) in cluster.iter_replicas() {
        let is_active = || replica.get_status().membership.get_version() == 2;
        wait_until("version 2 is active", is_active).await;
    }
    // Every replica has applied the activation once it answers a read.
    for id in cluster.get_config().iter_replica_ids() {
        client.read_from(id, &()).await.unwrap();
    }
    client.submit(&NewerRequest::Clear).await.unwrap();
}

#[tokio::test]
async fn added_reply_field_causes_no_lasting_divergence() {
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Original {}
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Extended {
        #[serde(default)]
        note: String,
    }
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Constant<T>(T);
    impl<T: Clone + PartialEq + Serialize + DeserializeOwned + Send + 'static> TypedStateMachine
        for Constant<T>
    {
        const NAME: &'static str = "test";

        type Request = ();
        type Reply = T;
        type Query = ();
        type Answer = ();

        fn apply_request(&mut self, _: &ApplyContext, (): ()) -> T {
            self.0.clone()
        }

        fn answer_query(&self, (): ()) {}
    }
    let mut cluster = TestCluster::create(3, Constant::<Original>::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    let commit_checkpoint = async |cluster: &TestCluster<_>| {
        let op = client.submit(encode_input(&()).unwrap()).await.unwrap().op;
        for (_, replica) in cluster.iter_replicas() {
            wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op > op)
                .await;
        }
    };
    commit_checkpoint(&cluster).await;
    cluster.stop_replica(ReplicaId(2)).unwrap();
    commit_checkpoint(&cluster).await;
    cluster.stop_all_replicas().unwrap();

    cluster.start_stopped_replicas_with(|_| Constant::<Extended>::default()).unwrap();
    commit_checkpoint(&cluster).await;

    wait_until("all replicas have one checkpoint and report no divergence", || {
        let expected = cluster.get_replica(ReplicaId(0)).get_status().checkpoint;
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| {
            status.checkpoint == expected
                && status.divergence.is_none()
                && status.wait_reason.is_none()
        })
    })
    .await;
}

const UPGRADED: ReplicaId = ReplicaId(0);

trait Value: PartialEq + Serialize + DeserializeOwned + Send + 'static {}
impl<T: PartialEq + Serialize + DeserializeOwned + Send + 'static> Value for T {}

fn upgrade_replica<Old: Value, New: Value>(cluster: &mut TestCluster<Count<Old>>, id: ReplicaId) {
    cluster.stop_replica(id).unwrap();
    cluster.start_replica_with(id, ReplicaOptions::default(), Count::<New>::default()).unwrap();
    cluster.wait_until_ready().unwrap();
}

async fn make_upgraded_primary<Old: Value>(cluster: &TestCluster<Count<Old>>) {
    cluster.connect_operator().await.unwrap().hand_over_primary(Some(UPGRADED)).await.unwrap();
}

/// Upgrades each replica from the request type `Old`, which cannot represent `new_request`.
async fn check_rolling_upgrade<Old: Value, New: Value>(old_request: New, new_request: New) {
    let mut cluster = TestCluster::start(3, Count::<Old>::default).unwrap();
    let client = TypedClient::<Count<New>>::new(cluster.connect_client().await.unwrap());
    for id in (0..3).map(ReplicaId) {
        let (refused_call, call) = (client.submit(&new_request), client.submit(&old_request));
        let error = refused_call.await.expect_err("the request was admitted");
        assert!(matches!(error, ClientError::Encoding(_)), "{error}");
        assert_eq!(error.get_execution(), Execution::NotExecuted);
        call.await.unwrap();
        upgrade_replica::<Old, New>(&mut cluster, id);
        make_upgraded_primary(&cluster).await;
    }
    client.submit(&new_request).await.unwrap();
    for id in (0..3).map(ReplicaId) {
        assert_eq!(client.read_from(id, &()).await.unwrap().value, 4);
    }
}

#[tokio::test]
async fn new_variant_without_a_new_version_is_refused_while_a_replica_lacks_it() {
    check_rolling_upgrade::<Request, _>(NewerRequest::Add(1), NewerRequest::Clear).await;
}

#[tokio::test]
async fn new_field_of_a_large_tagged_request_is_refused_while_a_replica_lacks_it() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Original {
        Add { text: String },
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Extended {
        Add {
            text: String,
            #[serde(default, skip_serializing_if = "Option::is_none")]
            priority: Option<u8>,
        },
    }
    let create_request = |priority| Extended::Add { text: "x".repeat(100_000), priority };
    check_rolling_upgrade::<Original, _>(create_request(None), create_request(Some(5))).await;
}

#[tokio::test]
async fn wider_integer_is_refused_while_a_replica_lacks_it() {
    check_rolling_upgrade::<u32, _>(1, u64::MAX).await;
}

#[tokio::test]
async fn running_replica_protects_a_stopped_one_with_the_same_binary() {
    let mut cluster = TestCluster::start(3, Count::<Request>::default).unwrap();
    upgrade_replica::<_, NewerRequest>(&mut cluster, UPGRADED);
    make_upgraded_primary(&cluster).await;
    cluster.stop_replica(ReplicaId(2)).unwrap();
    let client = TypedClient::<Count<NewerRequest>>::new(cluster.connect_client().await.unwrap());
    client.submit(&NewerRequest::Clear).await.expect_err("the request was admitted");
    client.submit(&NewerRequest::Add(1)).await.unwrap();

    cluster.start_stopped_replicas().unwrap();

    assert_eq!(client.read_from(ReplicaId(2), &()).await.unwrap().value, 1);
}

#[tokio::test]
async fn last_old_replica_that_missed_a_new_variant_stops_alone_and_can_be_upgraded() {
    let mut cluster = TestCluster::start(3, Count::<Request>::default).unwrap();
    for id in [UPGRADED, ReplicaId(1)] {
        upgrade_replica::<_, NewerRequest>(&mut cluster, id);
    }
    make_upgraded_primary(&cluster).await;
    let old_id = ReplicaId(2);
    cluster.stop_replica(old_id).unwrap();
    let client = TypedClient::<Count<NewerRequest>>::new(cluster.connect_client().await.unwrap());
    client.submit(&NewerRequest::Clear).await.unwrap();

    cluster.start_stopped_replicas().unwrap();

    let error = wait_for_error(&mut cluster, old_id).await;
    assert!(matches!(error, ReplicaError::IncompatibleRequest { .. }), "{error}");
    client.submit(&NewerRequest::Clear).await.unwrap();
    upgrade_replica::<_, NewerRequest>(&mut cluster, old_id);
    assert_eq!(client.read_from(old_id, &()).await.unwrap().value, 2);
}
