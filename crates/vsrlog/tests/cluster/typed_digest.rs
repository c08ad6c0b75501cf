//! Typed states and replies that differ only in `false` and an omitted default `true`.

use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, FatalError, ReplicaError, ReplicaId, TypedClient, TypedStateMachine};

use crate::fixture::wait_for_error;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Card {
    #[serde(default = "get_true", skip_serializing_if = "Clone::clone")]
    is_enabled: bool,
}

fn get_true() -> bool {
    true
}

/// The parameters are the values of `is_enabled` that a build stores and replies.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Cards<const STORED: bool, const REPLIED: bool>(Vec<Card>);

impl<const STORED: bool, const REPLIED: bool> TypedStateMachine for Cards<STORED, REPLIED> {
    const NAME: &'static str = "test";

    type Request = ();
    type Reply = Card;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _: &ApplyContext, (): ()) -> Card {
        self.0.push(Card { is_enabled: STORED });
        Card { is_enabled: REPLIED }
    }

    fn answer_query(&self, (): ()) {}
}

async fn assert_outvoted(state_machine: impl TypedStateMachine) {
    let mut cluster = TestCluster::create(3, Cards::<false, false>::default).unwrap();
    cluster.start_replica_with(ReplicaId(2), Default::default(), state_machine).unwrap();
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    let client = TypedClient::<Cards<false, false>>::new(cluster.connect_client().await.unwrap());
    client.submit(&()).await.unwrap();

    let error = wait_for_error(&mut cluster, ReplicaId(2)).await;
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Diverged(_))), "{error}");
    assert!(!client.submit(&()).await.unwrap().value.is_enabled);
}

#[tokio::test]
async fn omitted_default_in_a_state_is_outvoted() {
    assert_outvoted(Cards::<true, false>::default()).await;
}

#[tokio::test]
async fn omitted_default_in_a_reply_is_outvoted() {
    assert_outvoted(Cards::<false, true>::default()).await;
}
