//! Services for the reproductions. `SERVICE` selects the service.
//!
//! Client commands: `submit JSON...`, `read JSON REPLICA` and `checkpoint`.
//! Every other command line goes to `vsrlog_cli::run_server`.

use std::collections::{BTreeSet, HashSet};
use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot, StateMachine};

/// Deducts the environment variable `FEE` from each amount, which emulates another build or machine.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Balance(u64);

impl TypedStateMachine for Balance {
    const NAME: &'static str = "balance";
    type Request = u64;
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _: &ApplyContext, amount: u64) {
        self.0 += amount - std::env::var("FEE").map_or(0, |fee| fee.parse().unwrap());
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0
    }
}

/// The same as `Balance`, but each reply has the new balance.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct ReplyingBalance(Balance);

impl TypedStateMachine for ReplyingBalance {
    const NAME: &'static str = "replying-balance";
    type Request = u64;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, context: &ApplyContext, amount: u64) -> u64 {
        self.0.apply_request(context, amount);
        self.0.0
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0.0
    }
}

/// Has a skipped cache that `PartialEq` ignores. No restore rebuilds it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Payments {
    paid_ids: Vec<u64>,
    #[serde(skip)]
    id_cache: BTreeSet<u64>,
}

impl PartialEq for Payments {
    fn eq(&self, other: &Self) -> bool {
        self.paid_ids == other.paid_ids
    }
}

impl TypedStateMachine for Payments {
    const NAME: &'static str = "payments";
    type Request = u64;
    /// Whether the id was new, and has been paid.
    type Reply = bool;
    type Query = ();
    type Answer = Vec<u64>;

    fn apply_request(&mut self, _: &ApplyContext, id: u64) -> bool {
        let is_new = self.id_cache.insert(id);
        self.paid_ids.extend(is_new.then_some(id));
        is_new
    }

    fn answer_query(&self, (): ()) -> Vec<u64> {
        self.paid_ids.clone()
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Amount {
    Cents(u64),
    Dollars(u64),
}

/// Derives `PartialEq`. Decoding loses `skipped_cents`, and turns `Dollars` into `Cents`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Wallet {
    mean_rating: f64,
    amounts: Vec<Amount>,
    #[serde(skip)]
    skipped_cents: u64,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum WalletRequest {
    /// The mean of an empty list is a NaN.
    SetRatings(Vec<u32>),
    AddSkippedCents(u64),
    AddDollars(u64),
}

impl TypedStateMachine for Wallet {
    const NAME: &'static str = "wallet";
    type Request = WalletRequest;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _: &ApplyContext, request: WalletRequest) -> u64 {
        match request {
            WalletRequest::SetRatings(ratings) => {
                self.mean_rating = f64::from(ratings.iter().sum::<u32>()) / ratings.len() as f64;
            }
            WalletRequest::AddSkippedCents(cents) => self.skipped_cents += cents,
            WalletRequest::AddDollars(dollars) => self.amounts.push(Amount::Dollars(dollars)),
        }
        self.answer_query(())
    }

    fn answer_query(&self, (): ()) -> u64 {
        let convert_to_cents = |amount: &Amount| match *amount {
            Amount::Cents(cents) => cents,
            Amount::Dollars(dollars) => 100 * dollars,
        };
        self.skipped_cents + self.amounts.iter().map(convert_to_cents).sum::<u64>()
    }
}

/// Defines a release whose request has the given additional field.
macro_rules! define_release {
    ($state:ident, $request:ident $(, $field:ident)?) => {
        #[derive(PartialEq, Serialize, Deserialize)]
        struct $request {
            amount: u64,
            $(#[serde(default)] $field: u64,)?
        }

        #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
        struct $state(u64);

        impl TypedStateMachine for $state {
            const NAME: &'static str = "deposits";
            type Request = $request;
            type Reply = u64;
            type Query = ();
            type Answer = u64;

            fn apply_request(&mut self, _: &ApplyContext, request: $request) -> u64 {
                self.0 += request.amount $(+ request.$field)?;
                self.0
            }

            fn answer_query(&self, (): ()) -> u64 {
                self.0
            }
        }
    };
}

define_release!(OldDeposits, OldDeposit);
define_release!(NewDeposits, NewDeposit, bonus);

/// A set that is serialized as a list in its iteration order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
struct ListedIds(HashSet<u64>);

impl From<Vec<u64>> for ListedIds {
    fn from(ids: Vec<u64>) -> Self {
        Self(HashSet::from_iter(ids))
    }
}

impl From<ListedIds> for Vec<u64> {
    fn from(ids: ListedIds) -> Self {
        Self::from_iter(ids.0)
    }
}

impl TypedStateMachine for ListedIds {
    const NAME: &'static str = "listed_ids";
    type Request = u64;
    type Reply = Self;
    type Query = ();
    type Answer = usize;

    fn apply_request(&mut self, _: &ApplyContext, id: u64) -> Self {
        self.0.insert(id);
        self.clone()
    }

    fn answer_query(&self, (): ()) -> usize {
        self.0.len()
    }
}

/// An untyped queue of one-byte job ids. It enqueues the distinct ids of a request in the order of a `HashSet`,
/// which differs in each process. With the environment variable `SORTED`, it sorts them.
#[derive(Default)]
struct Queue(Vec<u64>);

impl StateMachine for Queue {
    fn get_name() -> &'static str {
        "queue"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let mut ids =
            Vec::from_iter(request.iter().map(|&id| u64::from(id)).collect::<HashSet<_>>());
        if std::env::var("SORTED").is_ok() {
            ids.sort_unstable();
        }
        self.0.extend(ids);
        self.0.len().to_string().into_bytes()
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        self.0.iter().map(|&id| id as u8).collect()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let ids = self.0.clone();
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            writer.write_value_with_comparison(&ids, vsrlog::StateComparison::Exact)
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0 = checkpoint.read_value()?;
        Ok(())
    }
}

fn connect_client() -> anyhow::Result<Client> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = Client::connect(&config.to_operator_config()).wait()?;
    let timeout_ms = std::env::var("VSRLOG_TIMEOUT_MS").map_or(Ok(5000), |text| text.parse())?;
    Ok(client.with_timeout(std::time::Duration::from_millis(timeout_ms)))
}

fn run_typed_client<S: TypedStateMachine>(
    client: &Client,
    arguments: &[String],
) -> anyhow::Result<()> {
    let typed_client = TypedClient::<S>::new(client.clone());
    if arguments[0] == "submit" {
        for text in &arguments[1..] {
            let reply = typed_client.submit(&serde_json::from_str(text)?).wait()?;
            println!("{}", serde_json::to_string(&reply.value)?);
        }
    } else {
        let (query, replica) = (serde_json::from_str(&arguments[1])?, arguments[2].parse()?);
        let reply = typed_client.read_from(ReplicaId(replica), &query).wait()?;
        println!("{}", serde_json::to_string(&reply.value)?);
    }
    Ok(())
}

fn run_untyped_client(client: &Client, arguments: &[String]) -> anyhow::Result<()> {
    let body = arguments[1].clone().into_bytes();
    let value = match arguments[0].as_str() {
        "submit" => client.submit(body).wait()?.body,
        _ => client.read_from(ReplicaId(arguments[2].parse()?), body).wait()?.body,
    };
    println!("{}", String::from_utf8_lossy(&value));
    Ok(())
}

fn run_service<S: StateMachine + Default + Send + 'static>(
    run_client: fn(&Client, &[String]) -> anyhow::Result<()>,
) -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if !matches!(arguments.first().map(String::as_str), Some("submit" | "read" | "checkpoint")) {
        return vsrlog_cli::run_server(S::default);
    }
    let result = connect_client().and_then(|client| {
        match arguments[0].as_str() {
            "checkpoint" => client.request_checkpoint().wait()?,
            _ => run_client(&client, &arguments)?,
        }
        client.close().wait();
        Ok(())
    });
    result.map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}

fn run_typed_service<S: TypedStateMachine + Default>() -> ExitCode {
    run_service::<S>(run_typed_client::<S>)
}

fn main() -> ExitCode {
    match std::env::var("SERVICE").unwrap_or_default().as_str() {
        "balance" => run_typed_service::<Balance>(),
        "replying_balance" => run_typed_service::<ReplyingBalance>(),
        "payments" => run_typed_service::<Payments>(),
        "wallet" => run_typed_service::<Wallet>(),
        "old_deposits" => run_typed_service::<OldDeposits>(),
        "new_deposits" => run_typed_service::<NewDeposits>(),
        "listed_ids" => run_typed_service::<ListedIds>(),
        "queue" => run_service::<Queue>(run_untyped_client),
        name => panic!("SERVICE has the unknown value {name:?}"),
    }
}
