//! `stages` samples the requests of a running cluster, and shows where their time goes.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Context;
use vsrlog::stages::StageSampler;
use vsrlog::{Client, ReplicaId};

use crate::arguments::ClientArguments;

/// The time over which the load is measured before the sampling.
const RATE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// Sample for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    duration_s: u32,
    /// Print JSON instead of tables.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArguments,
}

/// Returns the members, and the ops that the cluster commits per second.
async fn measure_load(client: &Client) -> anyhow::Result<(Vec<ReplicaId>, f64)> {
    let (first_status, start_time) = (client.find_serving_status().await?, Instant::now());
    tokio::time::sleep(RATE_INTERVAL).await;
    let status = client.find_serving_status().await?;
    let op_count = status.commit.0.saturating_sub(first_status.commit.0);
    let ops_per_s = op_count as f64 / start_time.elapsed().as_secs_f64();
    Ok((status.membership.iter_replicas().collect(), ops_per_s))
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let report = arguments.client.run_with_operator(async |client| {
        let (replicas, ops_per_s) = measure_load(client).await?;
        let sampler = StageSampler::start(client, replicas, ops_per_s);
        tokio::time::sleep(Duration::from_secs(arguments.duration_s.into())).await;
        let samples = sampler.finish_sampling().await;
        if let Some(error) = samples.find_total_failure() {
            return Err(error.clone()).context("no replica has returned timestamps");
        }
        Ok(samples.create_report(None))
    })?;
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&report)? + "\n",
        false => report.to_string(),
    };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
