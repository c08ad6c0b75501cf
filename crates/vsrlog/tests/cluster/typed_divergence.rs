//! Typed states that differ between replicas although all replies are equal.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog::status::WaitReason;
use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, FatalError, ReplicaError, ReplicaId, TypedClient, TypedStateMachine};

use crate::fixture::{wait_for_distinct_checkpoints, wait_for_error, wait_until};
use crate::survivors::take_checkpoint;

/// A map that is encoded as a list in its iteration order, so that equal values have different checkpoints.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
struct Limits(HashMap<u32, u64>);

impl From<Vec<(u32, u64)>> for Limits {
    fn from(pairs: Vec<(u32, u64)>) -> Self {
        Self(HashMap::from_iter(pairs))
    }
}

impl From<Limits> for Vec<(u32, u64)> {
    fn from(limits: Limits) -> Self {
        Self::from_iter(limits.0)
    }
}

/// Each `FEE` stands for another build.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Bank<const FEE: u64> {
    total: u64,
    limits: Limits,
}

impl<const FEE: u64> Default for Bank<FEE> {
    fn default() -> Self {
        Self { total: 0, limits: Limits((0..64).map(|key| (key, 1)).collect()) }
    }
}

impl<const FEE: u64> TypedStateMachine for Bank<FEE> {
    const NAME: &'static str = "test";

    type Request = u64;
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _: &ApplyContext, amount: u64) {
        self.total += amount - FEE;
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.total
    }
}

type Cluster = TestCluster<Bank<0>>;

async fn connect_client(cluster: &Cluster) -> TypedClient<Bank<0>> {
    TypedClient::new(cluster.connect_client().await.unwrap())
}

async fn submit_and_take_checkpoint(cluster: &Cluster, amount: u64) {
    let op = connect_client(cluster).await.submit(&amount).await.unwrap().op;
    take_checkpoint(cluster, op).await;
}

async fn submit_and_request_checkpoint(cluster: &Cluster, amount: u64) {
    connect_client(cluster).await.submit(&amount).await.unwrap();
    cluster.connect_operator().await.unwrap().request_checkpoint().await.unwrap();
}

async fn assert_calls_refused(cluster: &Cluster, ids: &[u8]) {
    let client = connect_client(cluster).await.with_timeout(Duration::from_secs(2));
    for id in ids.iter().copied().map(ReplicaId) {
        wait_until("the replica disputes its checkpoint", || {
            cluster.get_replica(id).get_status().wait_reason == Some(WaitReason::Diverged)
        })
        .await;
        assert_eq!(client.read_from(id, &()).await.ok().map(|reply| reply.value), None);
    }
    let error = client.submit(&10).await.unwrap_err().to_string();
    assert!(error.contains("keep-state"), "{error}");
}

async fn assert_totals(cluster: &Cluster, ids: &[u8], expected: u64) {
    let client = connect_client(cluster).await;
    for id in ids.iter().copied().map(ReplicaId) {
        assert_eq!(client.read_from(id, &()).await.unwrap().value, expected, "replica {id}");
    }
}

#[tokio::test]
async fn states_without_a_majority_refuse_calls_until_one_is_kept() {
    let mut cluster = Cluster::create(3, Bank::default).unwrap();
    cluster.start_replica_with(ReplicaId(1), Default::default(), Bank::<1>::default()).unwrap();
    cluster.start_replica_with(ReplicaId(2), Default::default(), Bank::<2>::default()).unwrap();
    cluster.start_stopped_replicas().unwrap();
    submit_and_request_checkpoint(&cluster, 100).await;
    assert_calls_refused(&cluster, &[0, 1, 2]).await;

    cluster.stop_all_replicas().unwrap();
    cluster.start_replica_with(ReplicaId(1), Default::default(), Bank::<1>::default()).unwrap();
    cluster.start_replica_with(ReplicaId(2), Default::default(), Bank::<2>::default()).unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_calls_refused(&cluster, &[0, 1, 2]).await;

    cluster.connect_operator().await.unwrap().keep_state(ReplicaId(0)).await.unwrap();
    assert_totals(&cluster, &[0, 1, 2], 100).await;
}

#[tokio::test]
async fn third_replica_ends_the_dispute_of_the_state_that_it_equals() {
    let mut cluster = Cluster::create(3, Bank::default).unwrap();
    cluster.start_replica_with(ReplicaId(1), Default::default(), Bank::<1>::default()).unwrap();
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    submit_and_request_checkpoint(&cluster, 100).await;
    assert_calls_refused(&cluster, &[0, 1]).await;

    cluster.start_stopped_replicas().unwrap();

    assert_totals(&cluster, &[0, 2], 100).await;
    let error = wait_for_error(&mut cluster, ReplicaId(1)).await;
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Diverged(_))), "{error}");
}

#[tokio::test]
async fn restored_majority_refuses_calls_beside_a_differing_state_that_kept_running() {
    let mut cluster = Cluster::start(3, Bank::default).unwrap();
    submit_and_take_checkpoint(&cluster, 10).await;
    for id in [0, 1].map(ReplicaId) {
        cluster.stop_replica(id).unwrap();
        cluster.start_replica_with(id, Default::default(), Bank::<1>::default()).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    submit_and_request_checkpoint(&cluster, 100).await;
    assert_calls_refused(&cluster, &[0, 1, 2]).await;

    cluster.connect_operator().await.unwrap().keep_state(ReplicaId(2)).await.unwrap();
    assert_totals(&cluster, &[0, 1, 2], 110).await;
}

#[tokio::test]
async fn equal_states_with_different_encodings_answer_reads() {
    let cluster = Cluster::start(3, Bank::default).unwrap();
    for expected in (100..=800).step_by(100) {
        submit_and_take_checkpoint(&cluster, 100).await;
        wait_for_distinct_checkpoints(&cluster).await;
        assert_totals(&cluster, &[0, 1, 2], expected).await;
        assert!(
            cluster.iter_replicas().all(|(_, replica)| replica.get_status().divergence.is_none())
        );
    }
}
