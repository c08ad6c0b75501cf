//! `status` asks every replica for its state, which needs no quorum, and explains it.

mod disk;
mod far_region;
mod formation;
mod history;
mod log_time;
mod memory;
mod queries;
mod redundancy;
mod report;

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use anyhow::bail;
use tokio::time::sleep;
use vsrlog::{Client, Config};

pub(crate) use self::report::{ClusterStatus, list_storage_notes};
use crate::arguments::{CLIENT_LOG_FILTER, ConfigArguments, GroupArguments, TIMEOUT_VARIABLE};
use crate::process::{install_logger, run_async};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(50);
/// Moves the cursor to the top left and erases the screen.
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    #[command(flatten)]
    group: GroupArguments,
    /// Print a JSON object instead of a table; with --watch, one per line.
    #[arg(long)]
    json: bool,
    /// Repeat every second until Ctrl-C.
    #[arg(long, short)]
    watch: bool,
    /// First wait until every replica is ready, and fail if that takes longer than this.
    #[arg(long, value_name = "SECONDS", conflicts_with = "watch")]
    wait_s: Option<u32>,
    /// How long to wait for the replicas' answers.
    #[arg(long, value_name = "MS", env = TIMEOUT_VARIABLE, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    install_logger(CLIENT_LOG_FILTER);
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    let mut config = arguments.group.select_group(arguments.config.load_config()?, timeout)?;
    if config.check_cluster_id().is_err() {
        config.cluster_id = run_async(formation::find_cluster_id(&config, &arguments))?;
    }
    let connector = arguments.group.create_connector(&config, timeout)?;
    run_async(async {
        let client = connector.connect_in_background()?;
        let result = if arguments.watch {
            watch_cluster(&client, &config, arguments.json).await
        } else {
            print_cluster(&client, &config, &arguments).await
        };
        client.close().await;
        result
    })
}

/// Polls until every replica is ready or `timeout` has passed. Returns the last statuses, and after a
/// timeout what is still missing.
pub(crate) async fn wait_until_ready(
    client: &Client,
    config: &Config,
    timeout: Duration,
) -> (ClusterStatus, Option<String>) {
    let start_time = Instant::now();
    loop {
        let status = ClusterStatus::fetch_statuses(client, config).await;
        let reason = (!status.is_serving).then(|| status.explanation.clone()).or_else(|| {
            let replica = status.replicas.iter().find(|replica| !replica.is_ready)?;
            let cause = (replica.status.as_ref().and_then(|status| status.wait_reason))
                .map_or("it does not answer".to_owned(), |reason| reason.to_string());
            Some(format!("replica {} is not ready: {cause}", replica.id))
        });
        if reason.is_none() || start_time.elapsed() >= timeout {
            return (status, reason);
        }
        sleep(WAIT_INTERVAL).await;
    }
}

async fn print_cluster(
    client: &Client,
    config: &Config,
    arguments: &Arguments,
) -> anyhow::Result<()> {
    let timeout = Duration::from_secs(arguments.wait_s.unwrap_or(0).into());
    let (status, reason) = wait_until_ready(client, config, timeout).await;
    std::io::stdout().write_all(status.format_report(arguments.json)?.as_bytes())?;
    if let Some((wait_s, reason)) = arguments.wait_s.zip(reason) {
        bail!("after {wait_s} s, {reason}");
    }
    if let Some(error) = status.find_error() {
        bail!("{error}");
    }
    Ok(())
}

async fn watch_cluster(client: &Client, config: &Config, is_json: bool) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    let separator = if output.is_terminal() { CLEAR_SCREEN } else { "\n" };
    loop {
        let status = ClusterStatus::fetch_statuses(client, config).await;
        if is_json {
            writeln!(output, "{}", serde_json::to_string(&status)?)?;
        } else {
            let summary = status.find_error().unwrap_or(&status.explanation);
            writeln!(output, "{separator}{}{summary}", status.format_replicas())?;
        }
        sleep(WATCH_INTERVAL).await;
    }
}
