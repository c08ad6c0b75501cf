//! The configuration of one group of a deployment.

use vsrlog_format::types::{ClusterId, ReplicaId};

use super::{Config, ConfigError};

/// The directory, within that of a node, that has the data directory of each group.
const GROUP_DIRECTORY: &str = "groups";

impl Config {
    /// Returns the configuration of the group `group_id` of this deployment, whose initial `members` are the nodes with
    /// those ids. It is that of a cluster, so every client and tool accepts it.
    pub fn to_group_config(
        &self,
        group_id: ClusterId,
        members: &[ReplicaId],
    ) -> Result<Self, ConfigError> {
        if [ClusterId::UNASSIGNED, self.cluster_id].contains(&group_id) {
            let message = format!(
                "group_id is {group_id}, expected neither zero nor the id of the deployment"
            );
            return Err(ConfigError::InvalidValue(message));
        }
        for (index, &member) in members.iter().enumerate() {
            if !self.iter_replica_ids().any(|id| id == member) || members[..index].contains(&member)
            {
                let message = format!(
                    "members[{index}] is {member}, expected a node of the deployment, and each once"
                );
                return Err(ConfigError::InvalidValue(message));
            }
        }
        let mut config = Self { cluster_id: group_id, ..self.clone() };
        for (id, replica) in (0..).map(ReplicaId).zip(&mut config.replicas) {
            replica.data_directory =
                replica.data_directory.join(GROUP_DIRECTORY).join(group_id.to_string());
            replica.is_removed = !members.contains(&id);
        }
        config.validate()?;
        Ok(config)
    }
}
