//! `node` starts, lists, adds and drains nodes, and keeps the configuration file in step.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use vsrlog::errors::CatalogError;
use vsrlog::node::{NodeId, NodeState, NodeSummary};
use vsrlog::{ClientError, Config, DeploymentClient, ReplicaLocation, StateMachine};

use super::CatalogArguments;
use crate::arguments::format_command;
use crate::init::parse_location;
use crate::locked_config::LockedConfig;
use crate::output::{create_header, format_list, format_table};
use crate::start;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node until SIGTERM or Ctrl-C, or until it has been drained.
    Start(start::node::Arguments),
    /// Show each node's state and replicas, as of its last heartbeat.
    List {
        /// Print JSON Lines.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
    /// Add a node to the configuration file and issue its certificate. It gets replicas once it runs.
    Add {
        /// HOST:PORT[,zone=N][,listen=HOST:PORT]
        #[arg(value_parser = parse_location)]
        location: ReplicaLocation,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
    /// Move all replicas off a running or dead node, and remove it permanently. It is safe to repeat.
    Drain {
        /// The node.
        id: u16,
        /// Stop the drain instead, and keep the node.
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
}

pub(super) fn run_command<S: StateMachine + Send + 'static>(
    command: Command,
    create_state_machine: impl Fn() -> anyhow::Result<S> + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    match command {
        Command::Start(arguments) => start::node::run_command(arguments, create_state_machine),
        Command::List { json, catalog } => {
            let nodes = catalog
                .run_with_client(Config::clone, async |client| Ok(client.list_nodes().await?))?;
            match json {
                true => {
                    Ok(nodes.iter().try_for_each(|node| writeln!(output, "{}", to_json(node)))?)
                }
                false => Ok(write!(output, "{}", format_nodes(&nodes))?),
            }
        }
        Command::Add { location, catalog } => catalog
            .run_with_client(Config::clone, async |client| {
                add_node(client, &catalog, location).await
            }),
        Command::Drain { id, cancel: true, catalog } => {
            catalog.run_with_client(Config::to_operator_config, async |client| {
                client.cancel_drain(NodeId(id)).await?;
                Ok(writeln!(output, "Node {id} stays in the deployment.")?)
            })
        }
        Command::Drain { id, cancel: false, catalog } => {
            catalog.run_with_client(Config::to_operator_config, async |client| {
                drain_node(client, NodeId(id)).await?;
                lock_merged_config(client, &catalog).await?.save_changes()?;
                Ok(writeln!(
                    output,
                    "Node {id} is removed, and stops by itself. Erase its directory."
                )?)
            })
        }
    }
}

/// Locks the configuration file and then adds the catalog's nodes, so that no id is assigned twice.
async fn lock_merged_config(
    client: &DeploymentClient,
    arguments: &CatalogArguments,
) -> anyhow::Result<LockedConfig> {
    let mut file = LockedConfig::load_file(arguments.config.get_file_path()).await?;
    let directory = std::path::absolute(file.get_directory())?;
    file.config.merge_nodes(&client.list_nodes().await?, &directory);
    Ok(file)
}

async fn add_node(
    client: &DeploymentClient,
    arguments: &CatalogArguments,
    location: ReplicaLocation,
) -> anyhow::Result<()> {
    let mut file = lock_merged_config(client, arguments).await?;
    let directory = std::path::absolute(file.get_directory())?;
    let id = file.config.add_node(location, &directory)?;
    let (config, path) = (file.save_changes()?, arguments.config.get_file_path());
    let node = &config.nodes[id.to_index()];
    let files = [&path, &config.authority_certificate, &node.certificate, &node.key];
    Ok(writeln!(
        std::io::stdout(),
        "Node {id} is at {}, in zone {}. Copy these files to its machine: {}\nRun there: {}",
        node.address,
        node.zone,
        format_list(files.map(|path| path.display())),
        format_command(&format!("node start --node {id}"), &arguments.config.path)
    )?)
}

async fn drain_node(client: &DeploymentClient, id: NodeId) -> anyhow::Result<()> {
    match client.drain_node(id).await {
        Err(ClientError::Catalog(CatalogError::RemovedNode(_))) => return Ok(()),
        result => result?,
    }
    let (mut report_time, mut reported_count) = (Instant::now(), usize::MAX);
    loop {
        let nodes = client.list_nodes().await;
        let nodes =
            nodes.map_err(ClientError::into_unknown_outcome).context("the drain continues")?;
        let node = nodes.iter().find(|node| node.id == id).context("the catalog lacks the node")?;
        if node.record.state == NodeState::Removed {
            return Ok(());
        }
        ensure!(node.record.state == NodeState::Draining, "the drain has been cancelled");
        check_rebuild(&nodes).context("the drain continues after the rebuild")?;
        ensure!(
            node.unmovable_count == 0,
            "no other node can take {} replicas of node {id}; it stays draining, so start or add a node with room \
             in zone {}, or run this command with --cancel",
            node.unmovable_count,
            node.record.location.zone
        );
        if node.replica_count != reported_count && Instant::now() >= report_time {
            (report_time, reported_count) =
                (Instant::now() + PROGRESS_INTERVAL, node.replica_count);
            writeln!(std::io::stdout(), "Node {id} has {reported_count} replicas.")?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails while the catalog is being rebuilt.
pub(super) fn check_rebuild(nodes: &[NodeSummary]) -> Result<(), CatalogError> {
    let ids: Vec<_> = nodes.iter().filter(|node| node.is_awaited).map(|node| node.id.0).collect();
    ids.is_empty().then_some(()).ok_or(CatalogError::Rebuilding(ids))
}

fn get_state_name(node: &NodeSummary) -> &'static str {
    match (node.record.state, node.is_running) {
        _ if node.is_awaited => "awaited",
        (NodeState::Active, true) => "running",
        (NodeState::Active, false) => "silent",
        (NodeState::Draining, true) => "draining",
        (NodeState::Draining, false) => "draining,silent",
        (NodeState::Removed, _) => "removed",
    }
}

/// Returns the numbers of primaries and of replicas that are not ready, unless the node is silent.
fn find_counts(node: &NodeSummary) -> Option<[usize; 2]> {
    let report = node.record.report.as_ref().filter(|_| node.is_running)?;
    Some([report.primary_count, report.unready_count])
}

/// Returns the load of a running node's replicas.
fn find_load(node: &NodeSummary) -> Option<u64> {
    Some(node.record.report.as_ref().filter(|_| node.is_running)?.load.compute_total())
}

pub(super) fn format_nodes(nodes: &[NodeSummary]) -> String {
    let mut rows =
        vec![create_header("node address zone state catalog replicas primaries unready load")];
    for node in nodes {
        let (id, location) = (node.id.to_string(), &node.record.location);
        let mut row = vec![id, location.address.clone(), location.zone.to_string()];
        row.extend(
            [get_state_name(node), if node.has_catalog { "yes" } else { "no" }].map(str::to_owned),
        );
        row.push(node.replica_count.to_string());
        row.extend(find_counts(node).into_iter().flatten().map(|count| count.to_string()));
        row.extend(
            find_load(node).map(|load| format!("{:.1} MiB/s", load as f64 / f64::from(1 << 20))),
        );
        rows.push(row);
    }
    format_table(&rows)
}

fn to_json(node: &NodeSummary) -> serde_json::Value {
    serde_json::json!({
        "node": node.id,
        "address": node.record.location.address,
        "zone": node.record.location.zone,
        "state": get_state_name(node),
        "has_catalog": node.has_catalog,
        "replica_count": node.replica_count,
        "primary_count": find_counts(node).map(|[count, _]| count),
        "load_bytes_per_s": find_load(node),
        "unready_count": find_counts(node).map(|[_, count]| count),
    })
}
