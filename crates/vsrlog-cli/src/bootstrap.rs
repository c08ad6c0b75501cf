//! `bootstrap` forms a cluster from replicas that wait on empty data directories.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use vsrlog::ClusterId;
use vsrlog::formation::{Formation, form_cluster};

use crate::arguments::{CLIENT_LOG_FILTER, ConfigArguments, TIMEOUT_VARIABLE, create_connector};
use crate::locked_config::LockedConfig;
use crate::process::{install_logger, run_async};
use crate::status::wait_until_ready;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Only print the cluster id, and do not write it to the configuration file.
    #[arg(long)]
    no_save: bool,
    /// How long to wait until every replica is reachable, and then until every replica is ready.
    #[arg(long, value_name = "MS", env = TIMEOUT_VARIABLE, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

pub(crate) fn run_command(arguments: &Arguments, state_machine: &str) -> anyhow::Result<()> {
    install_logger(CLIENT_LOG_FILTER);
    let (mut config, path) =
        (arguments.config.load_cluster_config()?, arguments.config.get_file_path());
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    run_async(async {
        let Formation { cluster_id, is_new, .. } =
            form_cluster(&config, state_machine, timeout).await?;
        config.cluster_id = cluster_id;
        let client = create_connector(&config.to_operator_config(), STATUS_TIMEOUT)?
            .connect_in_background()?;
        let (status, wait_reason) = wait_until_ready(&client, &config, timeout).await;
        client.close().await;
        let setting = format!("cluster_id = \"{cluster_id}\"");
        if let (Some(reason), false) = (&wait_reason, is_new || status.is_serving) {
            bail!(
                "the replicas belong to cluster {cluster_id}, which is never formed twice, and it does not serve: \
                 {reason}; mount its volumes, or, for a new cluster, start every replica on an empty directory \
                 and without cluster_id"
            );
        }
        if !arguments.no_save {
            save_cluster_id(path.clone(), cluster_id).await.with_context(|| {
                format!("the cluster is formed, but {} lacks the line {setting}", path.display())
            })?;
        }
        if let Some(reason) = wait_reason {
            bail!("cluster {cluster_id} is formed, but {reason}");
        }
        let summary = if is_new { "Formed a new cluster" } else { "The cluster is already formed" };
        let advice = match arguments.no_save {
            true => "Clients need this as the first line of their configuration:".to_owned(),
            false => format!("Give clients {}, which has its id:", path.display()),
        };
        Ok(writeln!(std::io::stdout(), "{summary}. {advice}\n{setting}")?)
    })
}

async fn save_cluster_id(path: PathBuf, cluster_id: ClusterId) -> anyhow::Result<()> {
    let mut file = LockedConfig::load_file(path).await?;
    let previous_id = std::mem::replace(&mut file.config.cluster_id, cluster_id);
    ensure!(
        [ClusterId::UNASSIGNED, cluster_id].contains(&previous_id),
        "its cluster_id has changed to {previous_id}"
    );
    file.save_changes().map(drop)
}
