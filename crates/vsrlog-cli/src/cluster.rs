//! `cluster` runs `start` for every replica, as child processes.

use std::time::Duration;

use tokio::time::sleep;
use vsrlog::Config;

use crate::arguments::{ConfigArguments, create_connector, format_command};
use crate::child_processes::{POLL_INTERVAL, PROGRESS_INTERVAL, ProcessKind, run_processes};
use crate::line_queue::LineQueue;
use crate::status::wait_until_ready;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const REPLICA: ProcessKind =
    ProcessKind { noun: "replica", title: "Replica", command: "start", collective_noun: "cluster" };

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
}

pub(crate) fn run_command(Arguments { config: arguments }: Arguments) -> anyhow::Result<()> {
    let config = arguments.load_cluster_config()?;
    let ids = config.iter_replica_ids().map(|id| id.0.into()).collect();
    run_processes(&REPLICA, &arguments, ids, async |output| {
        wait_until_serving(&arguments, config, output).await
    })
}

async fn wait_until_serving(
    arguments: &ConfigArguments,
    mut config: Config,
    output: &LineQueue,
) -> anyhow::Result<()> {
    if config.check_cluster_id().is_err() {
        let command = format_command("bootstrap", &arguments.path);
        output.push_line(format!("The configuration has no cluster id. Run: {command}\n"));
    }
    while config.check_cluster_id().is_err() {
        sleep(POLL_INTERVAL).await;
        config = arguments.load_config().unwrap_or(config);
    }
    let config = &config;
    let client = create_connector(config, STATUS_TIMEOUT)?.connect_in_background()?;
    loop {
        match wait_until_ready(&client, config, PROGRESS_INTERVAL).await {
            (_, Some(reason)) => output.push_line(format!("Starting: {reason}\n")),
            (status, None) => {
                output.push_line(status.format_replicas() + &status.explanation + "\n");
                client.close().await;
                return Ok(());
            }
        }
    }
}
