//! `deployment` creates a deployment, and runs its nodes as child processes.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use tokio::time::{Instant, sleep};
use vsrlog::node::create_deployment;
use vsrlog::{CONFIG_FILE_NAME, Config, DeploymentClient, ReplicaLocation};

use super::node::format_nodes;
use crate::arguments::{
    ConfigArguments, create_client_options, format_command, get_default_directory,
};
use crate::child_processes::{POLL_INTERVAL, PROGRESS_INTERVAL, ProcessKind, run_processes};
use crate::init::{create_loopback_locations, parse_location};
use crate::line_queue::LineQueue;

const NODE: ProcessKind = ProcessKind {
    noun: "node",
    title: "Node",
    command: "node start",
    collective_noun: "deployment",
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a deployment: its configuration file, certificates and the first directories of its catalog.
    Init {
        /// Where to write cluster.toml, certificates/ and node-N/. Nothing is overwritten.
        #[arg(default_value_os_t = get_default_directory())]
        directory: PathBuf,
        #[command(flatten)]
        layout: LoopbackArguments,
        /// One node, instead of the loopback layout: HOST:PORT[,zone=N][,listen=HOST:PORT]. Repeat it for each node,
        /// in the order of their ids.
        #[arg(
            long = "node",
            value_name = "LOCATION",
            value_parser = parse_location,
            conflicts_with_all = ["node_count", "zone_count", "base_port"]
        )]
        locations: Vec<ReplicaLocation>,
    },
    /// Run all nodes on this machine until SIGTERM or Ctrl-C. A missing directory is first created, as by `init`.
    Run {
        #[command(flatten)]
        config: ConfigArguments,
        #[command(flatten)]
        layout: LoopbackArguments,
    },
}

#[derive(clap::Args)]
pub struct LoopbackArguments {
    /// The number of nodes on loopback [default: 3].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    node_count: Option<u8>,
    /// The number of zones over which they are spread [default: 3, or 1 below three nodes].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    zone_count: Option<u8>,
    /// The UDP port of node 0 on loopback. The others use the following ports [default: 7400].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

impl LoopbackArguments {
    fn to_locations(&self) -> anyhow::Result<Vec<ReplicaLocation>> {
        create_loopback_locations(
            "node",
            self.node_count.unwrap_or(3),
            self.zone_count,
            self.base_port,
        )
    }
}

pub(super) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init { directory, layout, locations } => {
            let locations = if locations.is_empty() { layout.to_locations()? } else { locations };
            create_files(&directory, &locations)?;
            Ok(writeln!(
                std::io::stdout(),
                "Run all nodes here with: {}\nOr move each node-N directory to its machine, keep no copy \
                 of it, and run there: {}",
                format_command("deployment run", &directory),
                format_command("node start --node N", &directory)
            )?)
        }
        Command::Run { config: arguments, layout } => {
            let path = &arguments.path;
            if !path.try_exists()? && path.extension().is_none_or(|extension| extension != "toml") {
                create_files(path, &layout.to_locations()?)?;
            }
            let config = arguments.load_config()?;
            config.check_deployment()?;
            let ids: Vec<_> = config.iter_node_locations().map(|(id, _)| id.0).collect();
            let node_count = ids.len();
            ensure!(
                layout.node_count.is_none_or(|count| usize::from(count) == node_count),
                "the deployment exists, with {node_count} nodes; omit --node-count, or use `node add` or `node drain`"
            );
            run_processes(&NODE, &arguments, ids, async |output| {
                wait_until_serving(&config, node_count, output).await
            })
        }
    }
}

fn create_files(directory: &Path, locations: &[ReplicaLocation]) -> anyhow::Result<()> {
    let config = create_deployment(directory, locations)?;
    let path = directory.join(CONFIG_FILE_NAME);
    Ok(writeln!(
        std::io::stdout(),
        "Created deployment {} in {}",
        config.cluster_id,
        path.display()
    )?)
}

async fn wait_until_serving(
    config: &Config,
    node_count: usize,
    output: &LineQueue,
) -> anyhow::Result<()> {
    let client = DeploymentClient::new(config, create_client_options(PROGRESS_INTERVAL))?;
    let mut report_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let result = client.list_nodes().await;
        let nodes = result.as_deref().unwrap_or_default();
        // The catalog has no replicas until it is initialized.
        if nodes.iter().filter(|node| node.is_running).count() >= node_count
            && nodes.iter().any(|node| node.replica_count > 0)
        {
            output.push_line(format_nodes(nodes));
            return Ok(());
        } else if Instant::now() >= report_time {
            let reason =
                result.err().map_or("a node is silent".to_owned(), |error| error.to_string());
            output.push_line(format!("Starting: {reason}\n"));
            report_time = Instant::now() + PROGRESS_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}
