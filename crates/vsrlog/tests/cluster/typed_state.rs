//! Checkpoints of `serde` states, across restarts and changes of their types.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, FatalError, ReplicaError, ReplicaId, TypedClient, TypedStateMachine};

use crate::fixture::{wait_for_error, wait_until};

const REPLICA: ReplicaId = ReplicaId(0);

/// Stores the values of its requests under their keys.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Table<Row>(BTreeMap<u32, Row>);

impl<Row> Default for Table<Row> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Row: Clone + PartialEq + Serialize + DeserializeOwned + Default + Send + 'static>
    TypedStateMachine for Table<Row>
{
    const NAME: &'static str = "test";

    /// `None` stores the default row.
    type Request = (u32, Option<Row>);
    type Reply = ();
    type Query = u32;
    type Answer = Option<Row>;

    fn apply_request(&mut self, _: &ApplyContext, (key, row): Self::Request) {
        self.0.insert(key, row.unwrap_or_default());
    }

    fn answer_query(&self, key: u32) -> Option<Row> {
        self.0.get(&key).cloned()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    notes: Vec<String>,
    debits: u64,
    credits: u64,
}

/// Returns a stopped cluster whose checkpoint holds `account` under key 1.
async fn store_in_checkpoint(account: &Account) -> TestCluster<Table<Account>> {
    let mut cluster = TestCluster::create(1, Table::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Table<Account>>::new(cluster.connect_client().await.unwrap());
    let op = client.submit(&(1, Some(account.clone()))).await.unwrap().op;
    let replica = cluster.get_replica(REPLICA);
    wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op > op).await;
    cluster.stop_all_replicas().unwrap();
    cluster
}

#[tokio::test]
async fn skipped_and_swapped_fields_keep_their_values() {
    #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Swapped {
        credits: u64,
        debits: u64,
    }
    let account = Account { notes: Vec::new(), debits: 1, credits: 2 };
    let mut cluster = store_in_checkpoint(&account).await;

    cluster.start_stopped_replicas_with(|_| Table::<Swapped>::default()).unwrap();

    let client = TypedClient::<Table<Swapped>>::new(cluster.connect_client().await.unwrap());
    assert_eq!(client.read(&1).await.unwrap().value, Some(Swapped { credits: 2, debits: 1 }));
}

#[tokio::test]
async fn type_that_would_drop_a_stored_field_stops_the_replica() {
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(default)]
        comments: Vec<String>,
        debits: u64,
        credits: u64,
    }
    let account = Account { notes: vec!["frozen".into()], debits: 1, credits: 2 };
    let mut cluster = store_in_checkpoint(&account).await;

    cluster.start_stopped_replicas_with(|_| Table::<Renamed>::default()).unwrap();

    let error = wait_for_error(&mut cluster, REPLICA).await;
    assert!(error.to_string().contains("`notes`"), "{error}");
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Table<Account>>::new(cluster.connect_client().await.unwrap());
    assert_eq!(client.read(&1).await.unwrap().value, Some(account));
}

#[tokio::test]
async fn state_that_does_not_deserialize_is_never_saved() {
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct WithoutDefault {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        notes: Vec<String>,
        debits: u64,
        credits: u64,
    }
    let mut cluster = TestCluster::start(1, Table::<WithoutDefault>::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    TypedClient::<Table<WithoutDefault>>::new(client.clone()).submit(&(1, None)).await.unwrap();
    cluster.stop_all_replicas().unwrap();

    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();

    let error = wait_for_error(&mut cluster, REPLICA).await;
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Checkpoint(_))), "{error}");
    assert!(error.to_string().contains("missing field `notes`"), "{error}");
    // This type could not restore a checkpoint, so it must find none and replay the log.
    cluster.start_stopped_replicas_with(|_| Table::<u8>::default()).unwrap();
    assert_eq!(TypedClient::<Table<u8>>::new(client).read(&1).await.unwrap().value, Some(0));
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Amount {
    Narrow(u32),
    Wide(u64),
}

/// Stores every amount as `Wide`, which is decoded as `Narrow` if it is small.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct LastAmount(Option<Amount>);

impl TypedStateMachine for LastAmount {
    const NAME: &'static str = "test";

    type Request = Amount;
    type Reply = ();
    type Query = ();
    type Answer = Option<Amount>;

    fn apply_request(&mut self, _: &ApplyContext, amount: Amount) {
        self.0 = Some(match amount {
            Amount::Narrow(number) => Amount::Wide(number.into()),
            wide => wide,
        });
    }

    fn answer_query(&self, (): ()) -> Option<Amount> {
        self.0.clone()
    }
}

#[tokio::test]
async fn ambiguous_untagged_variant_is_an_error_in_a_request_an_answer_and_a_checkpoint() {
    let mut cluster = TestCluster::start(1, LastAmount::default).unwrap();
    let client = TypedClient::<LastAmount>::new(cluster.connect_client().await.unwrap());
    client.submit(&Amount::Wide(u64::MAX)).await.unwrap();
    let error = client.submit(&Amount::Wide(1)).await.unwrap_err();
    assert_eq!(error.get_execution(), vsrlog::Execution::NotExecuted, "{error}");
    assert_eq!(client.read(&()).await.unwrap().value, Some(Amount::Wide(u64::MAX)));

    client.submit(&Amount::Narrow(1)).await.unwrap();
    let error = client.read(&()).await.unwrap_err();
    assert!(error.to_string().contains("decodes to the same value"), "{error}");

    cluster.stop_all_replicas().unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();
    let error = wait_for_error(&mut cluster, REPLICA).await.to_string();
    assert!(error.contains("`untagged`") && error.contains("no checkpoint was saved"), "{error}");
}

#[tokio::test]
async fn deeply_nested_state_is_restored_or_refused_without_a_stack_overflow() {
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Revision {
        number: u32,
        parent: Option<Box<Self>>,
    }
    impl TypedStateMachine for Revision {
        const NAME: &'static str = "test";

        type Request = u32;
        type Reply = ();
        type Query = ();
        type Answer = u32;

        fn apply_request(&mut self, _: &ApplyContext, revision_count: u32) {
            for number in 1..=revision_count {
                *self = Self { number, parent: Some(Box::new(std::mem::take(self))) };
            }
        }

        fn answer_query(&self, (): ()) -> u32 {
            self.number
        }
    }
    let mut cluster = TestCluster::create(1, Revision::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = 1;
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Revision>::new(cluster.connect_client().await.unwrap());
    let op = client.submit(&120_000).await.unwrap().op;
    let replica = cluster.get_replica(REPLICA);
    wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op > op).await;
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_eq!(client.read(&()).await.unwrap().value, 120_000);

    let _call = client.submit(&10_000);
    let error = wait_for_error(&mut cluster, REPLICA).await;
    assert!(error.to_string().contains("levels of nesting"), "{error}");
}
