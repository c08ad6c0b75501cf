//! Makes a group from a backup or from the directories of a cluster.
//!
//! The data is written once, on one node, as the directory of a sole voter with a new id. The catalog then moves it to
//! the other nodes like any replica, and opens the group when all of them vote.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use vsrlog_catalog::GroupSpecification;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{ClusterId, ReplicaId};

use crate::backup::BackupError;
use crate::create::{CreateError, create_io_error, format_initial_directory, sync_directory};
use crate::deployment::generate_group_id;
use crate::group_archive::open_group_archive;
use crate::objects::SegmentObjects;
use crate::{ClientError, Config, DeploymentClient, GroupOptions, StateMachine};

/// A new group whose data is copied on the machine of one node, which may be running.
///
/// Pass it to [`restore_backup_as_group`](crate::backup::restore_backup_as_group) or to
/// [`Survivors::create_group`](crate::backup::Survivors::create_group), and then call [`Self::finish`].
#[derive(Debug)]
pub struct GroupImport {
    deployment: Config,
    /// That of the group on `node` alone.
    config: Config,
    name: String,
    specification: GroupSpecification,
    node: NodeId,
}

impl GroupImport {
    /// Checks that the deployment `config` of `client` can take the group `name` of `S`. It changes nothing.
    pub async fn prepare<S: StateMachine>(
        client: &DeploymentClient,
        config: &Config,
        name: &str,
        GroupOptions { replica_count }: GroupOptions,
        node: NodeId,
    ) -> Result<Self, ClientError> {
        let specification =
            GroupSpecification { state_machine: S::get_name().to_owned(), replica_count };
        client.check_import(name, &specification, node).await?;
        let route = config.create_route(generate_group_id(), name, &[node])?;
        let (deployment, name) = (config.clone(), name.to_owned());
        Ok(Self { config: config.to_group_config(&route)?, deployment, name, specification, node })
    }

    fn get_data_directory(&self) -> &PathBuf {
        &self.config.replicas[0].data_directory
    }

    /// Calls `write_state` with the configuration of an initial directory, the archive, and the id of the deployment. A crash
    /// leaves the directory as `import-ID` beside `groups/`.
    pub(crate) fn write_directory(
        &self,
        write_state: impl FnOnce(
            &Config,
            Option<Arc<SegmentObjects>>,
            ClusterId,
        ) -> Result<(), BackupError>,
    ) -> Result<Config, BackupError> {
        let archive = open_group_archive(&self.deployment, self.config.cluster_id)?;
        let node_directory = &self.deployment.get_node(self.node)?.data_directory;
        let partial_path = node_directory.join(format!("import-{}", self.config.cluster_id));
        let mut config = self.config.clone();
        config.replicas[0].data_directory.clone_from(&partial_path);
        // This fails on a machine that lacks the node's directory.
        fs::create_dir(&partial_path).map_err(create_io_error(&partial_path))?;
        let publish_directory = || -> Result<(), CreateError> {
            let path = self.get_data_directory();
            let parent = path.parent().unwrap_or(path);
            vsrlog_storage::create_directory(parent, 0o777).map_err(create_io_error(parent))?;
            fs::rename(&partial_path, path).map_err(create_io_error(path))?;
            sync_directory(parent).and_then(|()| sync_directory(node_directory))
        };
        let result = format_initial_directory(&config, ReplicaId(0), &partial_path)
            .map_err(BackupError::from)
            .and_then(|()| write_state(&config, archive, self.deployment.cluster_id))
            .and_then(|()| Ok(publish_directory()?));
        if result.is_err() {
            // The first error is the one to report.
            let _ = fs::remove_dir_all(&partial_path);
        }
        result.map(|()| self.config.clone())
    }

    /// Adds the group to the catalog, which needs an operator's certificate, and waits without a timeout until it has all of
    /// its replicas. The copy continues if this call is cancelled, and deleting the group ends it.
    pub async fn finish(self, client: &DeploymentClient) -> Result<(), ClientError> {
        let (path, group_id) = (self.get_data_directory(), self.config.cluster_id);
        if !path.exists() {
            let message = format!("no data has been imported into {}", path.display());
            return Err(crate::ConfigError::InvalidValue(message).into());
        }
        let result =
            client.submit_import(&self.name, &self.specification, group_id, self.node).await;
        if let Err(ClientError::Catalog(_)) = result {
            // The refusal is the error to report.
            let _ = fs::remove_dir_all(path);
        }
        result?;
        client
            .wait_until_open(&self.name, group_id)
            .await
            .map_err(ClientError::into_unknown_outcome)
    }
}
