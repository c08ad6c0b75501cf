//! Typed services that build against `a31b98e` and the current code. `SERVICE` selects one.
//!
//! The commands are those of `typed_services.rs`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::process::ExitCode;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};

/// Stores each request, and replies with it.
#[derive(Clone, Serialize, Deserialize)]
struct Store<T>(Vec<T>);

impl<T> Default for Store<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> TypedStateMachine
    for Store<T>
{
    const NAME: &'static str = "store";
    type Request = T;
    type Reply = T;
    type Query = ();
    type Answer = String;

    fn apply_request(&mut self, _: &ApplyContext, request: T) -> T {
        self.0.push(request.clone());
        request
    }

    fn answer_query(&self, (): ()) -> String {
        serde_json::to_string(self).unwrap()
    }
}

type FixedMap = HashMap<String, u64, BuildHasherDefault<DefaultHasher>>;

#[derive(Clone, Default, Serialize, Deserialize)]
struct FlattenedBalances {
    #[serde(flatten)]
    balances: FixedMap,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct PlainBalances {
    balances: FixedMap,
}

/// The map is written as pairs, as `serde_with` does.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(String, u64)>", into = "Vec<(String, u64)>")]
struct PairedBalances {
    balances: FixedMap,
}

impl From<Vec<(String, u64)>> for PairedBalances {
    fn from(pairs: Vec<(String, u64)>) -> Self {
        Self { balances: pairs.into_iter().collect() }
    }
}

impl From<PairedBalances> for Vec<(String, u64)> {
    fn from(state: PairedBalances) -> Self {
        state.balances.into_iter().collect()
    }
}

macro_rules! define_balances {
    ($($state:ty),*) => {$(
        impl TypedStateMachine for $state {
            const NAME: &'static str = "balances";
            type Request = Vec<(String, u64)>;
            type Reply = ();
            type Query = ();
            type Answer = String;

            fn apply_request(&mut self, _: &ApplyContext, deposits: Self::Request) {
                for (name, amount) in deposits {
                    *self.balances.entry(name).or_default() += amount;
                }
            }

            fn answer_query(&self, (): ()) -> String {
                self.balances.values().sum::<u64>().to_string()
            }
        }
    )*};
}
define_balances!(FlattenedBalances, PlainBalances, PairedBalances);

macro_rules! define_values {
    ($($item:item)*) => {
        $(#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)] $item)*
    };
}

define_values! {
    struct Grant { user: u64, account: u64 }

    enum OldFlag { Urgent, Audited, Limit { amount: u32 } }
    enum NewFlag {
        #[serde(alias = "Limit")]
        Maximum { #[serde(alias = "amount")] value: u64, #[serde(default)] unit: u8 },
        Audited,
        #[serde(alias = "Urgent")]
        Express,
    }

    struct OldRoute { cost: u32, hops: Vec<u32>, flags: BTreeSet<OldFlag> }
    struct NewRoute { hops: Vec<u32>, cost: u32, flags: BTreeSet<NewFlag> }

    struct OldMixed {
        limits: BTreeMap<OldFlag, u8>,
        routes: BTreeSet<OldRoute>,
        note: Option<String>,
    }
    struct NewMixed {
        #[serde(alias = "note", default, skip_serializing_if = "Option::is_none")]
        comment: Option<String>,
        routes: BTreeSet<NewRoute>,
        limits: BTreeMap<NewFlag, u64>,
    }
}

#[derive(Serialize, Deserialize)]
struct Order<H> {
    hops: H,
    #[serde(flatten)]
    labels: HashMap<String, String>,
}

/// Stores only the hops of each request, so the state has no hashed collection.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Orders<H>(Vec<H>);

impl<H: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> TypedStateMachine
    for Orders<H>
{
    const NAME: &'static str = "orders";
    type Request = Order<H>;
    type Reply = ();
    type Query = ();
    type Answer = String;

    fn apply_request(&mut self, _: &ApplyContext, order: Order<H>) {
        self.0.push(order.hops);
    }

    fn answer_query(&self, (): ()) -> String {
        serde_json::to_string(self).unwrap()
    }
}

/// Writes a list as a map, and reads it through a `BTreeMap`.
mod as_map {
    use super::*;

    pub(super) fn serialize<S: serde::Serializer>(
        jobs: &[(String, u64)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_map(jobs.iter().map(|(name, cost)| (name, cost)))
    }

    pub(super) fn deserialize<'de, D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<(String, u64)>, D::Error> {
        Ok(BTreeMap::<String, u64>::deserialize(deserializer)?.into_iter().collect())
    }
}

#[derive(Serialize, Deserialize)]
enum Jobs {
    Flattened {
        #[serde(flatten, with = "as_map")]
        jobs: Vec<(String, u64)>,
    },
    Plain {
        #[serde(with = "as_map")]
        jobs: Vec<(String, u64)>,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct JobQueue;

impl TypedStateMachine for JobQueue {
    const NAME: &'static str = "jobs";
    type Request = bool;
    type Reply = Jobs;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _: &ApplyContext, is_flattened: bool) -> Jobs {
        let jobs = vec![("b".to_owned(), 1), ("a".to_owned(), 2)];
        if is_flattened { Jobs::Flattened { jobs } } else { Jobs::Plain { jobs } }
    }

    fn answer_query(&self, (): ()) {}
}

fn run_client<S: TypedStateMachine>(arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = Client::connect(&config.to_operator_config()).wait()?;
    let typed_client = TypedClient::<S>::new(client.clone());
    match arguments[0].as_str() {
        "checkpoint" => client.request_checkpoint().wait()?,
        "submit" => {
            for text in &arguments[1..] {
                let text =
                    text.strip_prefix('@').map_or(Ok(text.clone()), std::fs::read_to_string)?;
                let reply = typed_client.submit(&serde_json::from_str(&text)?).wait()?;
                println!("{}", serde_json::to_string(&reply.value)?);
            }
        }
        _ => {
            let query = serde_json::from_str(&arguments[1])?;
            let reply = match arguments.get(2) {
                Some(id) => typed_client.read_from(ReplicaId(id.parse()?), &query).wait()?,
                None => typed_client.read(&query).wait()?,
            };
            println!("{}", serde_json::to_value(&reply.value)?.as_str().unwrap_or_default());
        }
    }
    client.close().wait();
    Ok(())
}

fn run_service<S: TypedStateMachine + Default>() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if !matches!(arguments.first().map(String::as_str), Some("submit" | "read" | "checkpoint")) {
        return vsrlog_cli::run_server(S::default);
    }
    run_client::<S>(&arguments)
        .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    match std::env::var("SERVICE").unwrap_or_default().as_str() {
        "grant_set" => run_service::<Store<BTreeSet<Grant>>>(),
        "grant_list" => run_service::<Store<Vec<Grant>>>(),
        "mixed-1" => run_service::<Store<OldMixed>>(),
        "mixed-2" => run_service::<Store<NewMixed>>(),
        "flattened_balances" => run_service::<FlattenedBalances>(),
        "plain_balances" => run_service::<PlainBalances>(),
        "paired_balances" => run_service::<PairedBalances>(),
        "orders-1" => run_service::<Orders<Vec<u64>>>(),
        "orders-2" => run_service::<Orders<BTreeSet<u64>>>(),
        "jobs" => run_service::<JobQueue>(),
        name => panic!("SERVICE is {name:?}, expected the name of a service"),
    }
}
