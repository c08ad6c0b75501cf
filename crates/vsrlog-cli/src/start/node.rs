//! `node start` runs one node of a deployment in this process, with its HTTP endpoint.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use vsrlog::StateMachine;
use vsrlog::errors::CatalogError;
use vsrlog::node::{DeploymentNode, NodeError, NodeId};

use super::endpoint::{Endpoint, Server};
use super::{ProcessArguments, SERVER_LOG_FILTER, wait_for_end_of_input};
use crate::arguments::ConfigArguments;
use crate::process::{install_server_logger, run_async, watch_stop_signals};

#[derive(clap::Args)]
#[group(id = "node_start")]
pub struct Arguments {
    #[command(flatten)]
    pub(crate) config: ConfigArguments,
    /// The node's index in the configuration file.
    #[arg(long, short, value_name = "ID")]
    node: u16,
    /// Vouch, for this start only, that the node's directory is the one that it last wrote. It lets groups
    /// resume with one replica fewer. If the directory is an older copy, committed requests can be lost.
    #[arg(long)]
    trust_disk: bool,
    #[command(flatten)]
    process: ProcessArguments,
}

pub(crate) fn run_command<S: StateMachine + Send + 'static>(
    Arguments { config, node, trust_disk, process }: Arguments,
    create_state_machine: impl Fn() -> anyhow::Result<S> + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let log = install_server_logger(SERVER_LOG_FILTER)?;
    raise_descriptor_limit();
    let result = run_async(async {
        let (config, id, stop_signal) =
            (config.load_config()?, NodeId(node), watch_stop_signals()?);
        let endpoint =
            Endpoint::start_server(&process.endpoint, config.nodes.get(id.to_index())).await?;
        endpoint.set_wait_reason("the node is starting");
        let builder = DeploymentNode::builder(&config, id)
            .trust_disk(trust_disk)
            .register_fallible_state_machine(create_state_machine);
        let node = Arc::new(spawn_blocking(move || builder.start()).await??);
        endpoint.attach_server(Server::Node(Arc::clone(&node)));
        let result = tokio::select! {
            result = node.wait_async() => result,
            () = stop_signal => node.shutdown_async().await,
            () = wait_for_end_of_input(), if process.stop_at_end_of_input => node.shutdown_async().await,
        };
        match result {
            // A service manager should not start it again.
            Err(NodeError::Refused(reason @ CatalogError::RemovedNode(_))) => {
                tracing::info!("{reason}")
            }
            result => result?,
        }
        Ok(())
    });
    log.flush_lines();
    result
}

/// The usual soft limit of 1,024 is too low for many groups.
fn raise_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}
