//! `group restore` and `group import` make a group from a backup or from a stopped cluster.

use std::io::Write;
use std::path::PathBuf;

use vsrlog::backup::restore_backup_as_group;
use vsrlog::node::{GroupImport, NodeId};
use vsrlog::{GroupOptions, StateMachine};

use super::CatalogArguments;
use crate::arguments::ConfigArguments;
use crate::backup::{
    RepositoryArguments, RestoreOptions, explain_lost_segment, install_progress_logger,
};
use crate::lost_quorum::{SourceArguments, read_survivors};

/// The new group.
#[derive(clap::Args)]
#[command(about = None)]
struct TargetArguments {
    /// The name of the new group, which must be free.
    name: String,
    /// The node on this machine that gets the first replica. It must be running.
    #[arg(long, short, value_name = "ID")]
    node: u16,
    /// The number of replicas of the group.
    #[arg(long, value_name = "COUNT", default_value_t = GroupOptions::default().replica_count)]
    replica_count: usize,
    #[command(flatten)]
    catalog: CatalogArguments,
}

#[derive(clap::Args)]
#[group(id = "group_restore")]
pub struct RestoreArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    repository: RepositoryArguments,
    #[command(flatten)]
    options: RestoreOptions,
}

#[derive(clap::Args)]
pub struct ImportArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The configuration file of the cluster, or the directory that holds its cluster.toml.
    #[arg(value_name = "CLUSTER")]
    cluster_path: PathBuf,
    #[command(flatten)]
    source: SourceArguments,
}

pub(super) fn run_restore<S: StateMachine>(arguments: &RestoreArguments) -> anyhow::Result<()> {
    let RestoreArguments { target, repository, options } = arguments;
    target.import_group::<S>(|import| {
        let repository = options.open_repository::<S>(repository)?;
        options.run_restore(&repository, |last_op| {
            restore_backup_as_group(&repository, last_op, import).map(|head| ((), head))
        })
    })
}

pub(super) fn run_import<S: StateMachine>(
    ImportArguments { target, cluster_path, source }: ImportArguments,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    let config = ConfigArguments { path: cluster_path }.load_cluster_config()?;
    target.import_group::<S>(|import| {
        let timeout = target.catalog.timeout.get_timeout();
        let survivors = read_survivors(&source, &config, timeout, create_state_machine)?;
        survivors.create_group(import).map_err(explain_lost_segment)
    })
}

impl TargetArguments {
    /// `copy_data` runs outside any async runtime, and may take hours.
    fn import_group<S: StateMachine>(
        &self,
        copy_data: impl FnOnce(&GroupImport) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        install_progress_logger();
        let Self { ref name, node, replica_count, ref catalog } = *self;
        let config = catalog.config.load_config()?.to_operator_config();
        let import = catalog.run_with_config(&config, async |client| {
            let options = GroupOptions { replica_count };
            Ok(GroupImport::prepare::<S>(client, &config, name, options, NodeId(node)).await?)
        })?;
        copy_data(&import)?;
        let mut output = std::io::stdout();
        writeln!(
            output,
            "Node {node} has the data, and the other nodes copy it. `group list` shows them."
        )?;
        catalog.run_with_config(&config, async |client| Ok(import.finish(client).await?))?;
        Ok(writeln!(output, "Group {name} is ready.")?)
    }
}
