//! The settings service of the guide, with watch scenarios.
//!
//! Client commands: `share`, `set KEY VALUE_BYTES COUNT` and `watch PREFIX OP`.
//! Every other command line goes to `vsrlog_cli::run_server`.

use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use vsrlog::{ApplyContext, Config, Events, OpNumber, TypedClient, TypedStateMachine};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Settings {
    request_count: u64,
    events: Events,
}

impl TypedStateMachine for Settings {
    const NAME: &'static str = "settings";
    type Request = (String, String);
    type Reply = ();
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, context: &ApplyContext, (key, value): Self::Request) {
        self.events.emit_event(context, &key, &value);
        self.request_count += 1;
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.request_count
    }

    fn find_events(&self) -> Option<&Events> {
        Some(&self.events)
    }
}

/// Runs two watches on one client. One waits all the time. The other has a cancelled call, and is resumed after 6 MB of events.
async fn share_client(client: TypedClient<Settings>) -> anyhow::Result<()> {
    let first_op = client.submit(&("other".into(), String::new())).await?.op + 1;
    let mut waiting_watch = client.watch_events("web/", first_op);
    let waiting_task = tokio::spawn(async move { waiting_watch.next_event().await });
    let mut slow_watch = client.watch_events("mail/", first_op);
    if std::env::var("CONTROL").as_deref() != Ok("1") {
        tokio::select! {
            biased;
            event = slow_watch.next_event() => anyhow::bail!("unexpected result {event:?}"),
            () = std::future::ready(()) => {}
        }
    }
    for _ in 0..300 {
        client.submit(&("other".into(), "x".repeat(20_000))).await?;
        sleep(Duration::from_millis(10)).await;
    }
    println!("slow watch: {:?}", timeout(Duration::from_secs(2), slow_watch.next_event()).await);
    sleep(Duration::from_secs(1)).await;
    client.submit(&("web/port".into(), "443".into())).await?;
    let result = timeout(Duration::from_secs(10), waiting_task).await??;
    println!("waiting watch: {:?}", result.map(|event| event.key));
    Ok(())
}

async fn run_client(arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = TypedClient::<Settings>::connect(&config).await?;
    match arguments[0].as_str() {
        "share" => share_client(client).await?,
        "set" => {
            for _ in 0..arguments[3].parse::<u32>()? {
                let request = (arguments[1].clone(), "x".repeat(arguments[2].parse()?));
                println!("{}", client.submit(&request).await?.op);
            }
        }
        _ => {
            let mut watch = client.watch_events(&arguments[1], OpNumber(arguments[2].parse()?));
            while let Ok(event) = timeout(Duration::from_secs(60), watch.next_event()).await {
                let event = event?;
                println!("{}", event.position.op);
                if event.key.ends_with(b"last") {
                    break;
                }
            }
        }
    }
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if !matches!(arguments.first().map(String::as_str), Some("share" | "set" | "watch")) {
        return vsrlog_cli::run_server(Settings::default);
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .expect("the runtime starts");
    runtime
        .block_on(run_client(&arguments))
        .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}
