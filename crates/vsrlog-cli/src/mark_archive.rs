//! `mark-archive`, over [`vsrlog::mark_archive`].

use std::io::Write;

use anyhow::Context;
use vsrlog::{ClientOptions, DeploymentClient};

use crate::arguments::ConfigArguments;
use crate::process::run_async;

pub(crate) fn run_command(arguments: &ConfigArguments) -> anyhow::Result<()> {
    let config = arguments.load_config()?;
    vsrlog::mark_archive(&config)?;
    if !config.nodes.is_empty() {
        let client = DeploymentClient::new(&config, ClientOptions::default())?;
        let groups = run_async(async { Ok(client.list_groups("").await?) })
            .context("the store is marked for new groups, but not for the existing ones")?;
        for group in &groups {
            vsrlog::mark_archive(&config.to_group_config(&group.route)?)?;
        }
        let message =
            format!("Marked the archive of the deployment and its {} groups", groups.len());
        return Ok(writeln!(std::io::stdout(), "{message}")?);
    }
    Ok(writeln!(std::io::stdout(), "Marked the archive of cluster {}", config.cluster_id)?)
}
