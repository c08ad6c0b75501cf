//! The settings service of the guide, with a watch client.
//!
//! Client commands: `set VALUE_BYTES` and `retry TIMEOUT_S DURATION_S`.
//! Every other command line goes to `vsrlog_cli::run_server`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, Events, OpNumber, TypedClient, TypedStateMachine};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Settings {
    counts: BTreeMap<String, u64>,
    events: Events,
}

impl TypedStateMachine for Settings {
    const NAME: &'static str = "settings";
    /// The key and the padding of each event. A value starts with the number of earlier events of its key.
    type Request = Vec<(String, usize)>;
    type Reply = ();
    type Query = ();
    type Answer = BTreeMap<String, u64>;

    fn apply_request(&mut self, context: &ApplyContext, request: Self::Request) {
        for (key, size) in request {
            let count = self.counts.entry(key.clone()).or_default();
            self.events.emit_event(
                context,
                &key,
                [&count.to_le_bytes()[..], &vec![0; size]].concat(),
            );
            *count += 1;
        }
    }

    fn answer_query(&self, (): ()) -> Self::Answer {
        self.counts.clone()
    }

    fn find_events(&self) -> Option<&Events> {
        Some(&self.events)
    }
}

async fn run_client(arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = TypedClient::<Settings>::connect(&config).await?;
    let parse_seconds = |index: usize| arguments[index].parse().map(Duration::from_secs);
    match arguments[0].as_str() {
        "set" => {
            client.submit(&vec![("a".into(), arguments[1].parse()?)]).await?;
        }
        _ => {
            let client = Client::connect(&config).await?.with_timeout(parse_seconds(1)?);
            let (end_time, mut watch) =
                (Instant::now() + parse_seconds(2)?, client.watch_events("a", OpNumber(1)));
            while Instant::now() < end_time {
                match watch.next_event().await {
                    Ok(event) => {
                        println!("event of {} bytes", event.value.len());
                        break;
                    }
                    Err(error) => println!("{error}"),
                }
            }
        }
    }
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    if !arguments.first().is_some_and(|name| ["set", "retry"].contains(&name.as_str())) {
        return vsrlog_cli::run_server(Settings::default);
    }
    tokio::runtime::Runtime::new().unwrap().block_on(run_client(&arguments)).unwrap();
    ExitCode::SUCCESS
}
