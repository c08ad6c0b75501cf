//! Services whose states have floats. `SERVICE` selects one. The clients are `submit JSON...` and `read JSON REPLICA`.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};

fn compute_mean(ratings: &[u32]) -> f64 {
    ratings.iter().map(|&rating| f64::from(rating)).sum::<f64>() / ratings.len() as f64
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Amount {
    Cents(u64),
    Dollars(u64),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Wallet {
    mean_rating: f64,
    amounts: Vec<Amount>,
    #[serde(skip)]
    skipped_cents: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum WalletRequest {
    SetRatings(Vec<u32>),
    AddDollars(u64),
    AddSkippedCents(u64),
}

const WALLET: Table<(), Wallet> = Table::new(0);

/// The wallet of caveats-4 as the value of a table.
struct StoredWallet;

impl StoredStateMachine for StoredWallet {
    const NAME: &'static str = "stored-wallet";
    type Request = WalletRequest;
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        _: &ApplyContext,
        request: WalletRequest,
    ) -> io::Result<()> {
        let mut wallet = WALLET.find_value(transaction, &())?.unwrap_or_default();
        match request {
            WalletRequest::SetRatings(ratings) => wallet.mean_rating = compute_mean(&ratings),
            WalletRequest::AddDollars(dollars) => wallet.amounts.push(Amount::Dollars(dollars)),
            WalletRequest::AddSkippedCents(cents) => wallet.skipped_cents += cents,
        }
        WALLET.set_value(transaction, &(), &wallet)
    }

    fn answer_query(transaction: &Transaction, (): ()) -> io::Result<u64> {
        let wallet = WALLET.find_value(transaction, &())?.unwrap_or_default();
        let to_cents = |amount: &Amount| match amount {
            Amount::Cents(cents) => *cents,
            Amount::Dollars(dollars) => dollars * 100,
        };
        Ok(wallet.skipped_cents + wallet.amounts.iter().map(to_cents).sum::<u64>())
    }
}

/// All of it is serialized, and it has no serde attribute.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Rating<const USES_TOTAL_ORDER: bool> {
    mean: f64,
    count: u32,
}

impl<const USES_TOTAL_ORDER: bool> PartialEq for Rating<USES_TOTAL_ORDER> {
    fn eq(&self, other: &Self) -> bool {
        let is_same_nan = USES_TOTAL_ORDER && self.mean.total_cmp(&other.mean).is_eq();
        (self.mean == other.mean || is_same_nan) && self.count == other.count
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Ratings<const USES_TOTAL_ORDER: bool>(BTreeMap<String, Rating<USES_TOTAL_ORDER>>);

impl<const USES_TOTAL_ORDER: bool> TypedStateMachine for Ratings<USES_TOTAL_ORDER> {
    const NAME: &'static str = "ratings";
    type Request = (String, Vec<u32>);
    type Reply = ();
    type Query = ();
    type Answer = usize;

    fn apply_request(&mut self, _: &ApplyContext, (product, ratings): Self::Request) {
        self.0
            .insert(product, Rating { mean: compute_mean(&ratings), count: ratings.len() as u32 });
    }

    fn answer_query(&self, (): ()) -> usize {
        self.0.len()
    }
}

/// Assigns the seats 1 and 2. It has only standard types, and no padding.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Seats {
    mean_rating: f64,
    free_seats: std::ops::RangeInclusive<u64>,
    assigned_seats: Vec<u64>,
}

impl Default for Seats {
    fn default() -> Self {
        Self { mean_rating: 0.0, free_seats: 1..=2, assigned_seats: Vec::new() }
    }
}

impl TypedStateMachine for Seats {
    const NAME: &'static str = "seats";
    type Request = Vec<u32>;
    type Reply = ();
    type Query = ();
    type Answer = Vec<u64>;

    fn apply_request(&mut self, _: &ApplyContext, ratings: Vec<u32>) {
        self.mean_rating = compute_mean(&ratings);
        self.assigned_seats.extend(self.free_seats.next());
    }

    fn answer_query(&self, (): ()) -> Vec<u64> {
        self.assigned_seats.clone()
    }
}

macro_rules! run_service {
    ($service:ty) => {{
        let arguments: Vec<_> = std::env::args().skip(1).collect();
        if !matches!(arguments.first().map(String::as_str), Some("submit" | "read")) {
            return vsrlog_cli::run_server(<$service>::default);
        }
        let path = format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG").unwrap());
        let client =
            Client::connect(&Config::load(path).unwrap().to_operator_config()).wait().unwrap();
        let client =
            TypedClient::<$service>::new(client.with_timeout(std::time::Duration::from_secs(5)));
        if arguments[0] == "submit" {
            for text in &arguments[1..] {
                client.submit(&serde_json::from_str(text).unwrap()).wait().unwrap();
            }
        } else {
            let reply =
                client.read_from(ReplicaId(arguments[2].parse().unwrap()), &()).wait().unwrap();
            println!("{}", serde_json::to_string(&reply.value).unwrap());
        }
        ExitCode::SUCCESS
    }};
}

fn main() -> ExitCode {
    match std::env::var("SERVICE").unwrap_or_default().as_str() {
        "stored_wallet" => run_service!(Stored<StoredWallet>),
        "ratings" => run_service!(Ratings<false>),
        "ordered_ratings" => run_service!(Ratings<true>),
        "seats" => run_service!(Seats),
        name => panic!("SERVICE has the unknown value {name:?}"),
    }
}
