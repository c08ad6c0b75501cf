//! A document service on an embedded store, with timers and events, and a load with a checker.
//!
//! `submit JSON..`, `read JSON [REPLICA]` and `load SECONDS` are clients. `EXPIRY_FEE` selects the logic of the timer
//! handler, and `ACCOUNT_TYPE` the type of the accounts, as another build would.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::{ApplyContext, Deadline, ReplicaId, TypedClient};
use vsrlog_cli::ClientArguments;

const VALUES: Table<(u32, u32), (u64, String)> = Table::new(0);
const COUNTERS: Table<u32, u64> = Table::new(1);
const TIMERS: Table<(Deadline, u64), ()> = Table::new(2);
const FEES: Table<(), u64> = Table::new(3);
const DOCUMENTS: Table<u32, Document> = Table::new(4);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Document {
    revisions: Vec<Revision>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Revision {
    body: serde_json::Value,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Request {
    Put { owner: u32, first: u32, count: u32, step: u32, size: u32 },
    Remove { owner: u32, first: u32, count: u32 },
    Schedule { delay_ms: u64 },
    Deposit { id: u32, amount: u64 },
    Save { id: u32, body: serde_json::Value },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Query {
    Scan { owner: u32, first: u32, end: u32 },
    Fees,
}

struct Service;

/// Defines a function that adds to the field `$balance` of an account with the given fields, and returns the sum.
macro_rules! define_deposit {
    ($function:ident, $balance:ident, { $($fields:tt)* }) => {
        fn $function(transaction: &mut Transaction, id: u32, amount: u64) -> io::Result<u64> {
            #[derive(Default, PartialEq, Serialize, Deserialize)]
            struct Account { $($fields)* }
            const ACCOUNTS: Table<u32, Account> = Table::new(5);
            let mut account = ACCOUNTS.find_value(transaction, &id)?.unwrap_or_default();
            account.$balance += amount;
            account.deposit_count += 1;
            ACCOUNTS.set_value(transaction, &id, &account)?;
            Ok(account.$balance)
        }
    };
}
define_deposit!(deposit_original, balance, { balance: u64, deposit_count: u64 });
define_deposit!(deposit_renamed, total, { total: u64, deposit_count: u64 });
define_deposit!(deposit_reordered, balance, { deposit_count: u64, balance: u64 });
define_deposit!(deposit_extended, balance, { balance: u64, deposit_count: u64, #[serde(default)] note: Option<String> });

fn increment_counter(
    transaction: &mut Transaction,
    context: &ApplyContext,
    owner: u32,
) -> io::Result<u64> {
    let counter = COUNTERS.find_value(transaction, &owner)?.unwrap_or(0) + 1;
    COUNTERS.set_value(transaction, &owner, &counter)?;
    transaction.emit_event(context, format!("owner/{owner}/"), counter.to_string())?;
    Ok(counter)
}

impl StoredStateMachine for Service {
    const NAME: &'static str = "store-service";
    type Request = Request;
    /// The owner's counter, and the sum of the counters in the replaced values.
    type Reply = (u64, u64);
    type Query = Query;
    /// The number of entries, and the sum of their counters.
    type Answer = (u64, u64);

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        context: &ApplyContext,
        request: Request,
    ) -> io::Result<(u64, u64)> {
        Ok(match request {
            Request::Put { owner, first, count, step, size } => {
                let (counter, mut sum) = (increment_counter(transaction, context, owner)?, 0);
                for key in (0..count).map(|index| (owner, first + index * step)) {
                    sum += VALUES.find_value(transaction, &key)?.map_or(0, |value| value.0);
                    let text = format!("<{owner:04}:{:08}>", key.1).repeat(size as usize / 15);
                    VALUES.set_value(transaction, &key, &(counter, text))?;
                }
                (counter, sum)
            }
            Request::Remove { owner, first, count } => {
                let counter = increment_counter(transaction, context, owner)?;
                let entries = VALUES
                    .iter_entries(transaction, (owner, first)..=(owner, u32::MAX))
                    .take(count as usize);
                let entries = entries.collect::<io::Result<Vec<_>>>()?;
                entries.iter().for_each(|(key, _)| VALUES.remove_key(transaction, key));
                (counter, entries.iter().map(|(_, value)| value.0).sum())
            }
            Request::Schedule { delay_ms } => {
                let deadline = context.compute_deadline(Duration::from_millis(delay_ms));
                TIMERS.set_value(transaction, &(deadline, context.op.0), &())?;
                (0, 0)
            }
            Request::Deposit { id, amount } => {
                let apply_deposit = match std::env::var("ACCOUNT_TYPE").as_deref() {
                    Ok("renamed") => deposit_renamed,
                    Ok("reordered") => deposit_reordered,
                    Ok("extended") => deposit_extended,
                    _ => deposit_original,
                };
                (0, apply_deposit(transaction, id, amount)?)
            }
            Request::Save { id, body } => {
                DOCUMENTS.set_value(
                    transaction,
                    &id,
                    &Document { revisions: vec![Revision { body }] },
                )?;
                (0, 0)
            }
        })
    }

    fn answer_query(transaction: &Transaction, query: Query) -> io::Result<(u64, u64)> {
        match query {
            Query::Scan { owner, first, end } => (VALUES
                .iter_entries(transaction, (owner, first)..(owner, end)))
            .try_fold((0, 0), |(count, sum), entry| Ok((count + 1, sum + entry?.1.0))),
            Query::Fees => {
                let timer_count = TIMERS.iter_entries(transaction, ..).count() as u64;
                Ok((timer_count, FEES.find_value(transaction, &())?.unwrap_or(0)))
            }
        }
    }

    fn find_earliest_deadline(transaction: &Transaction) -> io::Result<Option<Deadline>> {
        Ok(TIMERS.find_first(transaction)?.map(|((deadline, _), ())| deadline))
    }

    fn handle_deadline(transaction: &mut Transaction, context: &ApplyContext) -> io::Result<()> {
        let fee: u64 = std::env::var("EXPIRY_FEE")
            .map_or(1, |text| text.parse().expect("EXPIRY_FEE is an integer"));
        while let Some((key, ())) =
            TIMERS.find_first(transaction)?.filter(|(key, ())| context.has_reached(key.0))
        {
            TIMERS.remove_key(transaction, &key);
            let total = FEES.find_value(transaction, &())?.unwrap_or(0) + fee;
            FEES.set_value(transaction, &(), &total)?;
            transaction.emit_event(context, format!("timer/{}/", key.1), total.to_string())?;
        }
        Ok(())
    }
}

type ServiceClient = TypedClient<Stored<Service>>;

/// Compares every reply, scan and event of `owner` with a model.
async fn run_owner(client: ServiceClient, owner: u32, end_time: Instant) -> anyhow::Result<u64> {
    let mut seed = u64::from(owner) * 7919 + u64::from(std::process::id());
    let mut draw_number = move |limit: u32| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) as u32 % limit
    };
    let (mut model, mut counter, mut event_count) = (BTreeMap::<u32, u64>::new(), 0, 0);
    let prefix = format!("owner/{owner}/");
    let mut watch = client.watch_events(&prefix, client.read(&Query::Fees).await?.op + 1);
    while Instant::now() < end_time {
        counter += 1;
        let first = draw_number(8000);
        let (request, sum) = if draw_number(5) == 0 {
            let count = if draw_number(20) == 0 { 3000 } else { draw_number(60) };
            let keys: Vec<u32> =
                model.range(first..).take(count as usize).map(|(key, _)| *key).collect();
            (
                Request::Remove { owner, first, count },
                keys.iter().filter_map(|key| model.remove(key)).sum(),
            )
        } else {
            let (count, size) = match draw_number(300) {
                0 => (1, 1_500_000),
                1 => (2000, 1000),
                _ => (draw_number(40), draw_number(600)),
            };
            let step = 1 + draw_number(3);
            let sum =
                (0..count).filter_map(|index| model.insert(first + index * step, counter)).sum();
            (Request::Put { owner, first, count, step, size }, sum)
        };
        let reply = client.submit(&request).await?.value;
        ensure!(
            reply == (counter, sum),
            "MISMATCH: {request:?} gave {reply:?}, expected {:?}",
            (counter, sum)
        );
        let first = draw_number(8000);
        let end = first + if draw_number(30) == 0 { 20000 } else { draw_number(200) };
        let expected = model
            .range(first..end)
            .fold((0, 0), |(count, sum), (_, value)| (count + 1, sum + value));
        let answer = client.read(&Query::Scan { owner, first, end }).await?.value;
        ensure!(
            answer == expected,
            "MISMATCH: scan {first}..{end} gave {answer:?}, expected {expected:?}"
        );
        while event_count < counter && draw_number(4) != 0 {
            let event = tokio::time::timeout(Duration::from_secs(60), watch.next_event()).await??;
            event_count += 1;
            ensure!(
                event.value == event_count.to_string(),
                "MISMATCH: {event:?}, expected {event_count}"
            );
        }
        if draw_number(20) == 0 {
            watch = client.watch_events(&prefix, watch.get_position());
        }
        if draw_number(30) == 0 {
            let (start_time, delay_ms) = (Instant::now(), u64::from(draw_number(400)));
            let op = client.submit(&Request::Schedule { delay_ms }).await?.op;
            let mut timer_watch = client.watch_events(format!("timer/{}/", op.0), op);
            tokio::time::timeout(Duration::from_secs(60), timer_watch.next_event()).await??;
            ensure!(
                start_time.elapsed().as_millis() >= delay_ms.into(),
                "MISMATCH: the timer of op {op} fired early"
            );
        }
    }
    println!("OWNER {owner} {} {}", model.len(), model.values().sum::<u64>());
    Ok(counter)
}

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Submit {
        requests: Vec<String>,
        #[command(flatten)]
        client: ClientArguments,
    },
    SaveNested {
        depth: usize,
        #[command(flatten)]
        client: ClientArguments,
    },
    Read {
        query: String,
        replica_id: Option<u8>,
        #[command(flatten)]
        client: ClientArguments,
    },
    Watch {
        prefix: String,
        #[command(flatten)]
        client: ClientArguments,
    },
    Load {
        duration_s: u64,
        first_owner: u32,
        #[command(flatten)]
        client: ClientArguments,
    },
    #[command(flatten)]
    Operator(vsrlog_cli::OperatorCommand),
}

fn main() -> ExitCode {
    let result = match CommandLine::parse().command {
        Command::Submit { requests, client } => client.run_with_client(async |client| {
            for request in requests {
                let reply = ServiceClient::new(client.clone())
                    .submit(&serde_json::from_str(&request)?)
                    .await?;
                println!("[{}, {}]", reply.value.0, reply.value.1);
            }
            Ok(())
        }),
        Command::SaveNested { depth, client } => client.run_with_client(async |client| {
            let body =
                serde_json::from_str(&format!("{}1{}", "[".repeat(depth), "]".repeat(depth)))?;
            ServiceClient::new(client.clone()).submit(&Request::Save { id: 0, body }).await?;
            Ok(())
        }),
        Command::Read { query, replica_id, client } => client.run_with_client(async |client| {
            let (client, query) =
                (ServiceClient::new(client.clone()), serde_json::from_str(&query)?);
            let answer = match replica_id {
                Some(id) => client.read_from(ReplicaId(id), &query).await?,
                None => client.read(&query).await?,
            };
            println!("[{}, {}]", answer.value.0, answer.value.1);
            Ok(())
        }),
        Command::Watch { prefix, client } => client.run_with_client(async |client| {
            let mut watch = client.watch_events(prefix, vsrlog::OpNumber(1));
            loop {
                println!("{}", String::from_utf8_lossy(&watch.next_event().await?.value));
            }
        }),
        Command::Load { duration_s, first_owner, client } => {
            client.run_with_client(async |client| {
                let client =
                    ServiceClient::new(client.clone()).with_timeout(Duration::from_secs(60));
                let end_time = Instant::now() + Duration::from_secs(duration_s);
                let mut tasks = tokio::task::JoinSet::new();
                for owner in first_owner..first_owner + 8 {
                    tasks.spawn(run_owner(client.clone(), owner, end_time));
                }
                let mut request_count = 0;
                while let Some(result) = tasks.join_next().await {
                    request_count += result??;
                }
                println!("CHECKED {request_count}");
                Ok(())
            })
        }
        Command::Operator(command) => command.run_command(|| Ok(Stored::<Service>::default())),
    };
    result.map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}
