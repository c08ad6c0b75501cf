//! A typed service that records the version of each request, and replies with as many bytes as the request asks for.
//!
//! `SERVICE_VERSION=2` selects version 2, and `UNTYPED=1` a `StateMachine` with the same replies.
//! `history CONFIG REPLICA` prints the recorded versions. After a line of input,
//! `replies CONFIG SIZE` submits a request with a small reply, and one with a reply of `SIZE` bytes.
//! Every other command line goes to `vsrlog_cli::run_server`.

use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Config, ReplicaId, TypedClient, TypedStateMachine};
use vsrlog::{Checkpoint, CheckpointError, Snapshot, StateMachine};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Service<const VERSION: u32> {
    request_versions: Vec<u32>,
}

impl<const VERSION: u32> TypedStateMachine for Service<VERSION> {
    const NAME: &'static str = "versioned_replies";
    const VERSION: u32 = VERSION;
    type Request = usize;
    type Reply = String;
    type Query = ();
    type Answer = Vec<u32>;

    fn apply_request(&mut self, context: &ApplyContext, reply_size: usize) -> String {
        self.request_versions.push(context.version);
        "r".repeat(reply_size)
    }

    fn answer_query(&self, (): ()) -> Vec<u32> {
        self.request_versions.clone()
    }
}

/// Its replies have no digest, so the library treats them as plain bytes.
#[derive(Default)]
struct UntypedService(Service<1>);

impl StateMachine for UntypedService {
    fn get_name() -> &'static str {
        Service::<1>::NAME
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply(context, request)
    }

    fn compute_reply_digest(&self, _request: &[u8], _reply: &[u8]) -> Option<u64> {
        None
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_client(arguments: &[String]) -> anyhow::Result<()> {
    let client = TypedClient::<Service<2>>::connect(&Config::load(&arguments[2])?).await?;
    if arguments[1] == "history" {
        println!("{:?}", client.read_from(ReplicaId(arguments[3].parse()?), &()).await?.value);
        return Ok(());
    }
    let (client, large_size) =
        (client.with_timeout(Duration::from_secs(60)), arguments[3].parse()?);
    client.submit(&0).await?;
    println!("connected");
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await??;
    let (small, large) = (client.submit(&10), client.submit(&large_size));
    let (small, large) = (small.await.map(|reply| reply.op), large.await.map(|reply| reply.op));
    println!("small reply: {small:?}; large reply: {large:?}");
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    if matches!(arguments.get(1).map(String::as_str), Some("history" | "replies")) {
        return run_client(&arguments)
            .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS);
    }
    if std::env::var("UNTYPED").is_ok() {
        return vsrlog_cli::run_server(UntypedService::default);
    }
    match std::env::var("SERVICE_VERSION").as_deref() {
        Ok("2") => vsrlog_cli::run_server(Service::<2>::default),
        _ => vsrlog_cli::run_server(Service::<1>::default),
    }
}
