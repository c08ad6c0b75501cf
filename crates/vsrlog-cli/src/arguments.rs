//! The arguments that several commands share.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use vsrlog::node::{GroupRoute, NodeId, read_saved_records};
use vsrlog::{
    CONFIG_FILE_NAME, Client, ClientError, ClientOptions, Config, ConfigError, Connector,
    DeploymentClient,
};

use crate::process::{get_program_name, install_logger, run_async};

/// How long an offline command waits for the catalog if a node has saved the route.
const SAVED_ROUTE_TIMEOUT: Duration = Duration::from_secs(2);

/// Sets the default of `--timeout-ms`.
pub(crate) const TIMEOUT_VARIABLE: &str = "VSRLOG_TIMEOUT_MS";

/// The option `--config`.
#[derive(clap::Args)]
#[command(about = None)]
pub struct ConfigArguments {
    /// The configuration file, or the directory that holds cluster.toml.
    #[arg(
        id = "config",
        long = "config",
        value_name = "PATH",
        short = 'c',
        env = "VSRLOG_CONFIG",
        default_value_os_t = get_default_directory()
    )]
    pub(crate) path: PathBuf,
}

impl ConfigArguments {
    /// Reads and validates the configuration file.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        Config::load(self.get_file_path()).map_err(|error| match &error {
            ConfigError::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound => {
                // The library omits a name that may be a password.
                let (program, path) = (get_program_name(), get_default_directory());
                let error = match self.path == path && !path.exists() {
                    true => ConfigError::Io { operation: "read", path, cause: cause.clone() },
                    false => error.clone(),
                };
                anyhow!("{error}; pass --config, or create a cluster with `{program} init`")
            }
            _ => anyhow!(error),
        })
    }

    /// Like [`Self::load_config`], for a command that does not apply to a deployment.
    pub(crate) fn load_cluster_config(&self) -> anyhow::Result<Config> {
        let config = self.load_config()?;
        ensure!(
            config.nodes.is_empty(),
            "this command needs a cluster, and the configuration is that of a deployment; use the commands \
             `deployment`, `node` and `group`"
        );
        Ok(config)
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        if self.path.is_dir() { self.path.join(CONFIG_FILE_NAME) } else { self.path.clone() }
    }
}

/// The options `--config`, `--group` and `--timeout-ms`, for a command that calls the cluster.
#[derive(clap::Args)]
#[command(about = None)]
pub struct ClientArguments {
    #[command(flatten)]
    pub(crate) config: ConfigArguments,
    #[command(flatten)]
    group: GroupArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

/// The option `--group`.
#[derive(clap::Args)]
#[command(about = None)]
pub(crate) struct GroupArguments {
    /// The group, if the configuration is that of a deployment.
    #[arg(id = "group", long = "group", short = 'g', value_name = "NAME", env = "VSRLOG_GROUP")]
    name: Option<String>,
    /// The configuration of the deployment, and the first route that was found.
    #[arg(skip)]
    selection: OnceLock<Box<(Config, GroupRoute)>>,
}

impl GroupArguments {
    /// Returns the configuration of the selected group of the deployment `config`, or else that of the cluster.
    pub(crate) fn select_group(&self, config: Config, timeout: Duration) -> anyhow::Result<Config> {
        let Some(name) = &self.name else {
            ensure!(
                config.nodes.is_empty(),
                "the configuration is that of a deployment; pass --group"
            );
            return Ok(config);
        };
        if let Some((_, route)) = self.selection.get().map(Box::as_ref) {
            return Ok(config.to_group_config(route)?);
        }
        let client = DeploymentClient::new(&config, create_client_options(timeout))?;
        let route = run_async(async { Ok(client.find_route(name).await?) })?;
        let (config, route) = self.selection.get_or_init(|| Box::new((config, route))).as_ref();
        Ok(config.to_group_config(route)?)
    }

    /// If the catalog does not answer quickly, makes [`Self::select_group`] use the route that `node` has saved, or else
    /// the latest one of any node on this machine.
    pub(crate) fn select_saved_route(
        &self,
        config: &Config,
        node: Option<NodeId>,
    ) -> anyhow::Result<()> {
        let Some(name) = self.name.as_ref().filter(|_| self.selection.get().is_none()) else {
            return Ok(());
        };
        let mut groups = Vec::new();
        for (id, _) in
            config.iter_node_locations().filter(|&(id, _)| node.is_none_or(|node| node == id))
        {
            // The directory may be on another machine, and the catalog replaces a damaged file.
            let records = read_saved_records(&config.nodes[id.to_index()].data_directory);
            let records = records.into_iter().flatten();
            groups
                .extend(records.filter(|group| group.route.name == *name && group.has_member(id)));
        }
        let ids = BTreeSet::from_iter(groups.iter().map(|group| group.route.group_id));
        // With several groups of that name, only the catalog knows the current one.
        if ids.len() == 1
            && let Some(group) =
                groups.iter().max_by_key(|group| (group.epoch, group.route.generation))
            && let Err(error) = self.select_group(config.clone(), SAVED_ROUTE_TIMEOUT)
        {
            if let Some(vsrlog::ClientError::UnknownGroup { .. }) = error.downcast_ref() {
                return Err(error);
            }
            eprintln!(
                "warning: the catalog does not answer, so {name:?} is the group {} of this machine's records; \
                 it may have been deleted or replaced since",
                group.route.group_id
            );
            self.selection.get_or_init(|| Box::new((config.clone(), group.to_complete_route())));
        }
        Ok(())
    }

    /// Returns a connector for a result of [`Self::select_group`]. Its clients ask the catalog again if the group moves.
    pub(crate) fn create_connector(
        &self,
        config: &Config,
        timeout: Duration,
    ) -> anyhow::Result<Connector> {
        let Some((deployment, route)) = self.selection.get().map(Box::as_ref) else {
            return create_connector(config, timeout);
        };
        let mut deployment = deployment.clone();
        deployment.client_certificate.clone_from(&config.client_certificate);
        deployment.client_key.clone_from(&config.client_key);
        let client = DeploymentClient::new(&deployment, create_client_options(timeout))?;
        Ok(client.get_router().create_route_connector(route)?)
    }
}

/// The option `--timeout-ms`.
#[derive(clap::Args)]
#[command(about = None)]
pub(crate) struct TimeoutArguments {
    /// How long to wait for a connection, and then for each reply.
    #[arg(long, value_name = "MS", env = TIMEOUT_VARIABLE, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

impl TimeoutArguments {
    pub(crate) fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }
}

impl ClientArguments {
    /// Starts an async runtime, connects, and runs `action`. Then it closes the session, which would
    /// otherwise occupy the cluster's session table until it expires.
    pub fn run_with_client<T>(
        &self,
        action: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_with_config(&self.load_config()?, action)
    }

    /// Like [`Self::run_with_client`], with the configuration's `operator_certificate`.
    pub fn run_with_operator<T>(
        &self,
        action: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let config = self.load_selected_config(Config::to_operator_config)?;
        self.run_with_config(&config, action).map_err(|error| match error.downcast_ref() {
            Some(ClientError::Certificate(_)) => {
                error.context("this command needs an operator certificate")
            }
            _ => error,
        })
    }

    /// Like [`Self::run_with_operator`], but calls the catalog of a deployment unless a group is selected. `action` also gets the
    /// configuration file.
    pub(crate) fn run_with_cluster_operator<T>(
        &self,
        action: impl AsyncFnOnce(&Client, &Config) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let config = self.config.load_config()?.to_operator_config();
        if config.nodes.is_empty() || self.group.name.is_some() {
            let selected_config = self.group.select_group(config.clone(), self.get_timeout())?;
            return self
                .run_with_config(&selected_config, async |client| action(client, &config).await);
        }
        let deployment = DeploymentClient::new(&config, create_client_options(self.get_timeout()))?;
        run_async(async {
            let result = action(&deployment.get_catalog_client().await?, &config).await;
            deployment.close().await;
            result
        })
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.timeout.get_timeout()
    }

    /// Reads and validates the configuration file. It may be a pipe, so a command must do that only once. With `--group`,
    /// it asks the catalog and returns that group's configuration, so call it outside any async runtime.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        self.load_selected_config(Config::clone)
    }

    pub(crate) fn load_selected_config(
        &self,
        select_certificate: fn(&Config) -> Config,
    ) -> anyhow::Result<Config> {
        self.group.select_group(select_certificate(&self.config.load_config()?), self.get_timeout())
    }

    /// Like [`Self::run_with_client`], with a `config` that is already loaded.
    pub fn run_with_config<T>(
        &self,
        config: &Config,
        action: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        install_logger(CLIENT_LOG_FILTER);
        let connector = self.group.create_connector(config, self.get_timeout())?;
        run_async(async {
            let client = connector.connect().await?;
            let result = action(&client).await;
            client.close().await;
            result
        })
    }
}

/// A command that runs no replica logs only the warnings about its certificates.
pub(crate) const CLIENT_LOG_FILTER: &str = "vsrlog_transport::certificates=warn";

pub(crate) fn create_connector(config: &Config, timeout: Duration) -> anyhow::Result<Connector> {
    Ok(Connector::new(config, create_client_options(timeout))?)
}

pub(crate) fn create_client_options(timeout: Duration) -> ClientOptions {
    ClientOptions { timeout, connect_timeout: timeout, ..ClientOptions::default() }
}

pub(crate) fn get_default_directory() -> PathBuf {
    format!("{}-cluster", get_program_name()).into()
}

/// Returns the command line that runs this program with `arguments` on the cluster at `config_path`.
pub(crate) fn format_command(arguments: &str, config_path: &Path) -> String {
    let command = format!("{} {arguments}", get_program_name());
    if config_path == get_default_directory() {
        command
    } else {
        format!("{command} --config {config_path:?}")
    }
}

/// Parses a time into Unix nanoseconds.
pub fn parse_time(text: &str) -> Result<u64, String> {
    /// The year 1973. A smaller number is surely in another unit.
    const MIN_TIMESTAMP_NS: u64 = 100_000_000_000_000_000;
    let parse_date = || {
        // `parse_rfc3339` ignores an offset before a final `Z`.
        let date_time = text.strip_suffix('Z').or_else(|| text.strip_suffix("+00:00"))?;
        if date_time.contains(['+', 'Z']) {
            return None;
        }
        let duration =
            humantime::parse_rfc3339(text).ok()?.duration_since(std::time::UNIX_EPOCH).ok()?;
        Some(duration.as_nanos().try_into().unwrap_or(u64::MAX))
    };
    (text.parse().ok().filter(|&number| number >= MIN_TIMESTAMP_NS).or_else(parse_date)).ok_or_else(
        || "expected a time in UTC, such as 2027-01-31T00:00:00Z, or Unix nanoseconds".to_owned(),
    )
}

/// Parses the position of a consumed item, and returns the position after that item. Without an index, that is the
/// position after the whole op.
pub fn parse_next_position(
    text: &str,
) -> Result<vsrlog::Position, vsrlog::errors::ParsePositionError> {
    let position: vsrlog::Position = text.parse()?;
    Ok(if text.contains('.') { position.to_next() } else { position.to_next_op() })
}
