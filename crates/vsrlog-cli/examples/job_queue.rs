//! A replicated job queue on redb. A worker leases a job, which returns to the queue unless it is completed in time.
//!
//! `job_queue add TEXT`, `job_queue work` and `job_queue count` are clients. Every other command line, such as `init` and
//! `cluster`, goes to `vsrlog_cli::run_server`.

use std::io;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::{ApplyContext, Deadline, OpNumber, TypedClient};
use vsrlog_cli::ClientArguments;

/// The id of a job is the op that added it.
const PAYLOADS: Table<OpNumber, String> = Table::new(0);
const READY_JOBS: Table<OpNumber, ()> = Table::new(1);
const LEASES: Table<Lease, ()> = Table::new(2);
const JOB_COUNT: Table<(), u64> = Table::new(3);

/// Requests wait while leases expire, so one call handles only this many.
const MAX_EXPIRY_COUNT: usize = 1000;

pub(crate) type Lease = (Deadline, OpNumber);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Request {
    Add(String),
    Claim(Duration),
    Complete(Lease),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Added(OpNumber),
    Claimed(Lease, String),
    Empty,
    Completed,
    LeaseEnded,
}

pub(crate) struct JobQueue;

fn add_to_count(transaction: &mut Transaction, difference: i64) -> io::Result<()> {
    let count = JOB_COUNT.find_value(transaction, &())?.unwrap_or(0);
    JOB_COUNT.set_value(transaction, &(), &count.strict_add_signed(difference))
}

fn mark_ready(
    transaction: &mut Transaction,
    context: &ApplyContext,
    id: OpNumber,
) -> io::Result<()> {
    READY_JOBS.set_value(transaction, &id, &())?;
    transaction.emit_event(context, "ready", id.to_string())
}

impl StoredStateMachine for JobQueue {
    const NAME: &'static str = "job-queue";
    type Request = Request;
    type Reply = Reply;
    type Query = ();
    /// The number of jobs that are not completed.
    type Answer = u64;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        context: &ApplyContext,
        request: Request,
    ) -> io::Result<Reply> {
        Ok(match request {
            Request::Add(payload) => {
                PAYLOADS.set_value(transaction, &context.op, &payload)?;
                mark_ready(transaction, context, context.op)?;
                add_to_count(transaction, 1)?;
                Reply::Added(context.op)
            }
            Request::Claim(duration) => {
                let Some((id, ())) = READY_JOBS.find_first(transaction)? else {
                    return Ok(Reply::Empty);
                };
                let lease = (context.compute_deadline(duration), id);
                READY_JOBS.remove_key(transaction, &id);
                LEASES.set_value(transaction, &lease, &())?;
                Reply::Claimed(lease, PAYLOADS.find_value(transaction, &id)?.unwrap_or_default())
            }
            Request::Complete(lease) if LEASES.find_value(transaction, &lease)?.is_some() => {
                LEASES.remove_key(transaction, &lease);
                PAYLOADS.remove_key(transaction, &lease.1);
                add_to_count(transaction, -1)?;
                Reply::Completed
            }
            Request::Complete(_) => Reply::LeaseEnded,
        })
    }

    fn answer_query(transaction: &Transaction, (): ()) -> io::Result<u64> {
        Ok(JOB_COUNT.find_value(transaction, &())?.unwrap_or(0))
    }

    fn find_earliest_deadline(transaction: &Transaction) -> io::Result<Option<Deadline>> {
        Ok(LEASES.find_first(transaction)?.map(|((deadline, _), ())| deadline))
    }

    fn handle_deadline(transaction: &mut Transaction, context: &ApplyContext) -> io::Result<()> {
        for _ in 0..MAX_EXPIRY_COUNT {
            let first = LEASES.find_first(transaction)?;
            let Some((lease, ())) = first.filter(|(lease, ())| context.has_reached(lease.0)) else {
                break;
            };
            LEASES.remove_key(transaction, &lease);
            mark_ready(transaction, context, lease.1)?;
        }
        Ok(())
    }
}

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a job.
    Add {
        text: String,
        #[command(flatten)]
        client: ClientArguments,
    },
    /// Print and complete each job, and wait for new ones.
    Work(ClientArguments),
    /// Print the number of jobs that are not completed.
    Count(ClientArguments),
    #[command(flatten)]
    Operator(vsrlog_cli::OperatorCommand),
}

async fn run_worker(queue: TypedClient<Stored<JobQueue>>) -> anyhow::Result<()> {
    loop {
        let reply = queue.submit(&Request::Claim(Duration::from_secs(30))).await?;
        if let Reply::Claimed(lease, text) = reply.value {
            println!("{text}");
            queue.submit(&Request::Complete(lease)).await?;
        } else {
            queue.watch_events("ready", reply.op + 1).next_event().await?;
        }
    }
}

fn main() -> ExitCode {
    let open_queue = |client: &vsrlog::Client| TypedClient::<Stored<JobQueue>>::new(client.clone());
    let result = match CommandLine::parse().command {
        Command::Add { text, client } => client.run_with_client(async |client| {
            println!("{:?}", open_queue(client).submit(&Request::Add(text)).await?.value);
            Ok(())
        }),
        Command::Work(client) => {
            client.run_with_client(async |client| run_worker(open_queue(client)).await)
        }
        Command::Count(client) => client.run_with_client(async |client| {
            println!("{}", open_queue(client).read(&()).await?.value);
            Ok(())
        }),
        Command::Operator(command) => command.run_command(|| Ok(Stored::<JobQueue>::default())),
    };
    result.map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}
