//! `catalog` shows the catalog's own replicas, and replaces a catalog that is lost or outdated.

use std::io::Write;

use anyhow::bail;
use vsrlog::node::{NodeId, rebuild_catalog};

use super::CatalogArguments;
use super::node::check_rebuild;
use crate::arguments::{ConfigArguments, format_command};
use crate::locked_config::LockedConfig;
use crate::process::run_async;
use crate::status::ClusterStatus;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each replica of the catalog, which needs no quorum. Fails unless the catalog serves.
    Status {
        /// Print a JSON object instead of a table.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
    /// Replace the catalog with one that collects the records of the nodes. No group is stopped or changed.
    Rebuild {
        /// The node on this machine that gets the first replica of the new catalog. It may be running.
        #[arg(long, short, value_name = "ID")]
        node: u16,
        #[command(flatten)]
        config: ConfigArguments,
    },
}

pub(super) fn run_command(command: Command) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    match command {
        Command::Status { json, catalog } => {
            let config = catalog.config.load_config()?;
            catalog.run_with_config(&config, async |client| {
                let catalog_client = client.get_catalog_client().await?;
                let route = &config.list_catalog_routes(|_| true)[0];
                let status =
                    ClusterStatus::fetch_statuses(&catalog_client, &config.to_group_config(route)?)
                        .await;
                output.write_all(status.format_report(json)?.as_bytes())?;
                if let Some(error) = status.find_error() {
                    bail!("{error}");
                }
                Ok(check_rebuild(&client.list_nodes().await?)?)
            })
        }
        Command::Rebuild { node, config: arguments } => {
            let path = arguments.get_file_path();
            let mut file = run_async(LockedConfig::load_file(path.clone()))?;
            rebuild_catalog(&mut file.config, NodeId(node))?;
            let config = file.save_changes()?;
            Ok(writeln!(
                output,
                "Created catalog {} on node {node}. Give {} to every node and client, and restart each node.\n\
                 Drain the nodes that are lost. This shows which nodes the catalog still awaits: {}",
                config.derive_catalog_id(),
                path.display(),
                format_command("catalog status", &arguments.path)
            )?)
        }
    }
}
