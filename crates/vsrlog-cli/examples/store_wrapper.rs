//! A `Wrapper` around an embedded store that keeps a setting in a chunk of its own, and writes it only after a change.
//!
//! `set-limit VALUE`, `get-limit` and `add` are clients. With `WRITES_ALWAYS=1`, every snapshot writes that chunk.

use std::io;
use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use vsrlog::state_machine::{Prepared, Wrapped, Wrapper, apply_request};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, ReadJob, Snapshot, StateMachine,
    TypedClient,
};
use vsrlog_cli::ClientArguments;

const COUNT: Table<(), u64> = Table::new(0);
const LIMIT_KEY: u128 = u128::MAX;
const LIMIT_PREFIX: &[u8] = b"limit:";

struct Counter;

impl StoredStateMachine for Counter {
    const NAME: &'static str = "store-wrapper";
    type Request = ();
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(transaction: &mut Transaction, _: &ApplyContext, (): ()) -> io::Result<()> {
        let count = Self::answer_query(transaction, ())? + 1;
        COUNT.set_value(transaction, &(), &count)
    }

    fn answer_query(transaction: &Transaction, (): ()) -> io::Result<u64> {
        Ok(COUNT.find_value(transaction, &())?.unwrap_or(0))
    }
}

#[derive(Default)]
struct LimitWrapper {
    inner: Stored<Counter>,
    limit: Vec<u8>,
    has_changed: bool,
}

impl Wrapper for LimitWrapper {
    type Inner = Stored<Counter>;

    fn get_inner(&self) -> &Self::Inner {
        &self.inner
    }

    fn get_inner_mut(&mut self) -> &mut Self::Inner {
        &mut self.inner
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if query == LIMIT_PREFIX { self.limit.clone() } else { self.inner.read(query) }
    }

    fn defer_read(&mut self, _: &[u8], _: &Checkpoint) -> Result<Option<ReadJob>, CheckpointError> {
        Ok(None)
    }

    fn apply_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Option<Prepared>,
    ) -> Vec<u8> {
        let Some(limit) = request.strip_prefix(LIMIT_PREFIX) else {
            return apply_request(&mut self.inner, context, request, prepared);
        };
        (self.limit, self.has_changed) = (limit.to_vec(), true);
        b"stored".to_vec()
    }

    fn get_request_validator(&self) -> Option<vsrlog::state_machine::RequestValidator> {
        None
    }

    fn get_replay_validator(&self) -> Option<vsrlog::state_machine::RequestValidator> {
        None
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let must_write =
            std::mem::take(&mut self.has_changed) || std::env::var("WRITES_ALWAYS").is_ok();
        let (mut inner, limit) = (self.inner.capture(), self.limit.clone());
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            inner.write_to(writer)?;
            if must_write && !limit.is_empty() {
                writer.write_chunk(LIMIT_KEY, &limit)
            } else {
                Ok(())
            }
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let has_limit = checkpoint.iter_chunks(LIMIT_KEY..=LIMIT_KEY).next().is_some();
        self.limit =
            if has_limit { checkpoint.read_chunk(LIMIT_KEY)?.to_vec() } else { Vec::new() };
        self.has_changed = false;
        self.inner.restore(checkpoint)
    }
}

#[derive(Parser)]
enum Command {
    SetLimit {
        value: String,
        #[command(flatten)]
        client: ClientArguments,
    },
    GetLimit(ClientArguments),
    Add(ClientArguments),
    #[command(flatten)]
    Operator(vsrlog_cli::OperatorCommand),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::SetLimit { value, client } => client.run_with_client(async |client| {
            let reply = client.submit([LIMIT_PREFIX, value.as_bytes()].concat()).await?;
            println!("{}", String::from_utf8_lossy(&reply.body));
            Ok(())
        }),
        Command::GetLimit(client) => client.run_with_client(async |client| {
            println!(
                "{}",
                String::from_utf8_lossy(&client.read(LIMIT_PREFIX.to_vec()).await?.body)
            );
            Ok(())
        }),
        Command::Add(client) => client.run_with_client(async |client| {
            TypedClient::<Stored<Counter>>::new(client.clone()).submit(&()).await?;
            Ok(())
        }),
        Command::Operator(command) => command.run_command(|| Ok(Wrapped(LimitWrapper::default()))),
    };
    result.map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}
