//! `group` creates, lists and deletes groups.

use std::io::Write;

use futures_util::stream::{self, StreamExt};
use vsrlog::node::{GroupRecord, GroupState, RouteMember};
use vsrlog::{Config, GroupOptions, StateMachine};

use super::{CatalogArguments, import};
use crate::output::{create_header, format_table};

const MAX_CONCURRENT_CREATION_COUNT: usize = 32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create groups, and wait until they can be used. It is safe to repeat.
    Create {
        /// Up to 128 ASCII letters, digits and characters of "-_./".
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// The number of replicas of each group.
        #[arg(long, value_name = "COUNT", default_value_t = GroupOptions::default().replica_count)]
        replica_count: usize,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
    /// Show where the groups run. `status --group NAME` shows the replicas of one.
    List {
        /// Show only the names that start with this.
        #[arg(default_value = "", hide_default_value = true)]
        prefix: String,
        /// Print JSON Lines.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
    /// Create a group from the backup of a group or of a cluster. Needs the operator's certificate.
    Restore(import::RestoreArguments),
    /// Create a group from the data directories of a stopped cluster, and retire those. Needs the operator's certificate.
    Import(import::ImportArguments),
    /// Permanently delete a group and its data. Needs the operator's certificate.
    Delete {
        /// The group.
        name: String,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
}

pub(super) fn run_command<S: StateMachine>(
    command: Command,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    match command {
        Command::Create { names, replica_count, catalog } => {
            catalog.run_with_client(Config::clone, async |client| {
                let create_group = async |name: String| {
                    client
                        .create_group::<S>(&name, GroupOptions { replica_count })
                        .await
                        .map(|()| name)
                };
                let creations = stream::iter(names).map(create_group);
                let mut results = creations.buffered(MAX_CONCURRENT_CREATION_COUNT);
                while let Some(result) = results.next().await {
                    writeln!(output, "Group {} is ready.", result?)?;
                }
                Ok(())
            })
        }
        Command::List { prefix, json, catalog } => {
            let groups = catalog.run_with_client(Config::clone, async |client| {
                Ok(client.list_groups(&prefix).await?)
            })?;
            if json {
                return Ok(groups
                    .iter()
                    .try_for_each(|group| writeln!(output, "{}", to_json(group)))?);
            }
            let mut rows = vec![create_header("name id nodes preferred_primary state")];
            rows.extend(groups.iter().map(format_row));
            Ok(write!(output, "{}", format_table(&rows))?)
        }
        Command::Restore(arguments) => import::run_restore::<S>(&arguments),
        Command::Import(arguments) => import::run_import(arguments, create_state_machine),
        Command::Delete { name, catalog } => {
            catalog.run_with_client(Config::to_operator_config, async |client| {
                client.delete_group(&name).await?;
                Ok(writeln!(output, "Group {name} is deleted.")?)
            })
        }
    }
}

fn list_nodes(members: &[RouteMember]) -> Vec<u16> {
    let mut nodes: Vec<_> = members.iter().map(|member| member.node.0).collect();
    nodes.sort_unstable();
    nodes
}

fn get_state_name(group: &GroupRecord) -> &'static str {
    match group.state {
        GroupState::Forming { .. } => "forming",
        _ if group.is_running() && !group.is_open() => "importing",
        GroupState::Active => "active",
        GroupState::Moving(_) => "moving",
        GroupState::Deleted => "deleted",
    }
}

fn format_row(group: &GroupRecord) -> Vec<String> {
    let nodes: Vec<_> = list_nodes(&group.route.members).iter().map(u16::to_string).collect();
    let details = group.find_move().map_or(String::new(), |current_move| {
        let suffix = if current_move.is_cancelled { ", cancelled" } else { "" };
        let [sources, targets] =
            [&current_move.sources, &current_move.targets].map(|members| list_nodes(members));
        format!(" from nodes {sources:?} to nodes {targets:?}{suffix}")
    });
    vec![
        group.route.name.clone(),
        group.route.group_id.to_string(),
        nodes.join(","),
        group.preferred_primary.to_string(),
        format!("{}{details}", get_state_name(group)),
    ]
}

fn to_json(group: &GroupRecord) -> serde_json::Value {
    serde_json::json!({
        "name": group.route.name,
        "id": group.route.group_id.to_string(),
        "state_machine": group.state_machine,
        "nodes": list_nodes(&group.route.members),
        "preferred_primary": group.preferred_primary,
        "state": get_state_name(group),
    })
}
