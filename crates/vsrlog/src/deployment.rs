//! Creates a deployment, which is a set of [nodes](crate::node::Node), and the initial directories of its groups.

use std::fs;
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use vsrlog_format::route::NodeId;
use vsrlog_format::types::ClusterId;

use crate::config::{Config, ConfigError, ReplicaConfig, ReplicaLocation};
use crate::create::{
    CreateError, create_configured_files, create_io_error, format_initial_directory, sync_directory,
};

/// Like [`create_cluster`](crate::create_cluster), for nodes. The configuration has the slower timers and the smaller
/// files and caches with which a node can afford a thousand groups.
///
/// Each node gets a directory `node-N`, and up to five of those hold an initial directory of the catalog. Move each to its
/// machine, and keep no copy.
pub fn create_deployment(
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
) -> Result<Config, CreateError> {
    let directory = directory.as_ref();
    let directory = std::path::absolute(directory).map_err(create_io_error(directory))?;
    if locations.is_empty() {
        return Err(
            ConfigError::InvalidValue("a deployment needs at least one node".to_owned()).into()
        );
    }
    let mut config = Config::new(generate_group_id(), Vec::new(), &directory);
    config.nodes = locations.iter().cloned().map(ReplicaConfig::from).collect();
    config.complete_paths(&directory);
    config.validate()?;
    create_configured_files(config, &directory, |config| {
        let Config { protocol, storage, .. } = config;
        (protocol.heartbeat_interval_ms, protocol.suspicion_timeout_ms) = (333, 3_000);
        protocol.lag_timeout_ms = 3_000;
        protocol.log_cache_bytes = 4 << 20;
        (storage.segment_size_mib, storage.spare_segment_count) = (8, 1);
        (storage.checkpoint_interval_mib, storage.log_retention_mib) = (Some(32), 16);
        let zones: Vec<_> = config.nodes.iter().map(|node| node.zone).collect();
        format_catalog(config, &vsrlog_catalog::select_catalog_nodes(&zones))
    })
}

fn format_catalog(config: &Config, nodes: &[NodeId]) -> Result<(), CreateError> {
    let routes = config.list_catalog_routes(|node| nodes.contains(&node));
    let catalog_config = config.to_group_config(&routes[0])?;
    nodes.iter().try_for_each(|&node| format_group(&catalog_config, node))
}

/// Creates the directory of a new catalog on the machine of `node`, and sets `catalog.id` in the deployment `config`.
///
/// Save `config`, and restart every node with it. The new catalog collects the records that the nodes have saved, and
/// then grows to further nodes. Until each node has sent its records or is draining, it opens and changes no group.
pub fn rebuild_catalog(config: &mut Config, node: NodeId) -> Result<(), CreateError> {
    config.check_deployment()?;
    // The node's own directory must exist, because this may be another machine.
    let directory = &config.get_node(node)?.data_directory;
    fs::metadata(directory).map_err(create_io_error(directory))?;
    let mut new_config = config.clone();
    new_config.catalog.id = Some(generate_group_id());
    format_catalog(&new_config, &[node])?;
    *config = new_config;
    Ok(())
}

/// Returns a random id for a new group. Store it, because it is the group's only name.
pub fn generate_group_id() -> ClusterId {
    crate::random::generate_unique_number().into()
}

/// Creates the initial data directory of the new group `group_config` for its member `node`, on that node's machine.
/// It fails if the directory exists, and a crash leaves either a whole one or none.
///
/// Call it only while creating the group, and once for each member: **never because the directory is missing.** A replica
/// that started from a second initial directory would vote as if it had never acknowledged anything. A replacement
/// starts without a directory, and copies the state from its peers.
pub fn format_group(group_config: &Config, node: NodeId) -> Result<(), CreateError> {
    group_config.check_cluster_id()?;
    let replica = group_config.get_replica_on_node(node)?;
    let path = &group_config.replicas[replica.to_index()].data_directory;
    if path.as_os_str().is_empty() {
        let message = format!("the configuration of the deployment lacks nodes[{node}]");
        return Err(ConfigError::InvalidValue(message).into());
    }
    let parent = path.parent().unwrap_or(path);
    vsrlog_storage::create_directory(parent, 0o777).map_err(create_io_error(parent))?;
    let partial_path = path.with_extension(format!("partial-{:016x}", rand::random::<u64>()));
    let result = format_initial_directory(group_config, replica, &partial_path).and_then(|()| {
        renameat_with(CWD, &partial_path, CWD, path, RenameFlags::NOREPLACE)
            .map_err(|error| create_io_error(path)(error.into()))
    });
    if result.is_err() {
        // The first error is the one to report.
        let _ = fs::remove_dir_all(&partial_path);
    }
    result.and_then(|()| sync_directory(parent))
}
