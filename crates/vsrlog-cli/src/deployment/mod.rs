//! The commands `deployment`, `node`, `group` and `catalog`, for many groups on one set of nodes.

mod catalog;
mod group;
mod import;
mod local;
mod node;

use vsrlog::{Config, DeploymentClient, StateMachine};

use crate::arguments::{
    CLIENT_LOG_FILTER, ConfigArguments, TimeoutArguments, create_client_options,
};
use crate::process::{install_logger, run_async};

/// The commands of `docs/groups.md`, as `clap` subcommands. Flatten them into the top level of the program's own, because
/// `deployment run` runs the program again with the arguments `node start`.
#[derive(clap::Subcommand)]
#[non_exhaustive]
pub enum DeploymentCommand {
    /// Create a deployment, whose nodes run many named groups, or run one on this machine.
    #[command(subcommand)]
    Deployment(local::Command),
    /// Start, list, add and drain the nodes of a deployment.
    #[command(subcommand)]
    Node(node::Command),
    /// Create, list, restore and delete the groups of a deployment.
    #[command(subcommand)]
    Group(group::Command),
    /// Show or rebuild the catalog of a deployment, which records where its groups run.
    #[command(subcommand)]
    Catalog(catalog::Command),
}

impl DeploymentCommand {
    /// Returns the configuration if the command is `node start`.
    pub fn load_started_config(&self) -> anyhow::Result<Option<Config>> {
        let Self::Node(node::Command::Start(arguments)) = self else { return Ok(None) };
        arguments.config.load_config().map(Some)
    }

    /// Runs the command, outside any async runtime. `create_state_machine` returns the initial state, and is called at each
    /// start of a group's replica.
    pub fn run_command<S: StateMachine + Send + 'static>(
        self,
        create_state_machine: impl Fn() -> anyhow::Result<S> + Send + Sync + 'static,
    ) -> anyhow::Result<()> {
        match self {
            Self::Deployment(command) => local::run_command(command),
            Self::Node(command) => node::run_command(command, create_state_machine),
            Self::Group(command) => group::run_command(command, create_state_machine),
            Self::Catalog(command) => catalog::run_command(command),
        }
    }
}

/// The options of a command that calls the catalog.
#[derive(clap::Args)]
#[command(about = None)]
pub struct CatalogArguments {
    #[command(flatten)]
    config: ConfigArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

impl CatalogArguments {
    /// `select_certificate` is [`Config::clone`] or [`Config::to_operator_config`].
    fn run_with_client<T>(
        &self,
        select_certificate: fn(&Config) -> Config,
        action: impl AsyncFnOnce(&DeploymentClient) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_with_config(&select_certificate(&self.config.load_config()?), action)
    }

    fn run_with_config<T>(
        &self,
        config: &Config,
        action: impl AsyncFnOnce(&DeploymentClient) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        install_logger(CLIENT_LOG_FILTER);
        let client =
            DeploymentClient::new(config, create_client_options(self.timeout.get_timeout()))?;
        run_async(async {
            let result = action(&client).await;
            client.close().await;
            result
        })
    }
}
