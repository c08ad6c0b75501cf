//! The routes and configurations of the groups of a deployment.

use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Member};
use vsrlog_format::route::{
    GroupRoute, NodeId, RouteMember, check_group_name, split_member_address,
};
use vsrlog_format::types::{ClusterId, ReplicaId};

use super::{Config, ConfigError, ReplicaConfig};

/// The directory, within that of a node, that has the data directory of each group.
pub const GROUP_DIRECTORY: &str = "groups";

impl Config {
    /// Returns the entry of `node` in this deployment, unless it is missing or removed.
    pub fn get_node(&self, node: NodeId) -> Result<&ReplicaConfig, ConfigError> {
        self.nodes.get(node.to_index()).filter(|entry| !entry.is_removed).ok_or_else(|| {
            let message = format!(
                "nodes[{node}] is missing or removed; nodes has {} entries",
                self.nodes.len()
            );
            ConfigError::InvalidValue(message)
        })
    }

    /// Returns the member `replica` of a group, for the node `node` of this deployment.
    pub fn create_route_member(
        &self,
        replica: ReplicaId,
        node: NodeId,
    ) -> Result<RouteMember, ConfigError> {
        let ReplicaConfig { address, zone, .. } = self.get_node(node)?;
        Ok(RouteMember { replica, node, address: address.clone(), zone: *zone })
    }

    /// Returns the route of a new group of this deployment. Each replica's id is its index in `nodes`.
    pub fn create_route(
        &self,
        group_id: ClusterId,
        name: &str,
        nodes: &[NodeId],
    ) -> Result<GroupRoute, ConfigError> {
        let members = (0..=u8::MAX)
            .zip(nodes)
            .map(|(id, &node)| self.create_route_member(ReplicaId(id), node));
        let members = members.collect::<Result<_, _>>()?;
        let route = GroupRoute { group_id, name: name.to_owned(), generation: 0, members };
        self.to_group_config(&route).map(|_| route)
    }

    /// Returns the configuration of the group of this deployment that has `route`. It is that of a cluster, so every
    /// client and tool accepts it. A node that [`Config::nodes`] lacks gets no paths.
    pub fn to_group_config(&self, route: &GroupRoute) -> Result<Self, ConfigError> {
        let GroupRoute { group_id, name, members, .. } = route;
        let create_error = |message| Err(ConfigError::InvalidValue(message));
        if [ClusterId::UNASSIGNED, self.cluster_id].contains(group_id) {
            return create_error(format!(
                "group_id is {group_id}, expected neither zero nor the id of the deployment"
            ));
        } else if let (false, Err(error)) = (name.is_empty(), check_group_name(name)) {
            return create_error(error.to_string());
        }
        let mut replicas = Vec::new();
        for member in members {
            let (id, index) = (member.replica, member.replica.to_index());
            replicas.resize(
                replicas.len().max(index + 1),
                ReplicaConfig { is_removed: true, ..Default::default() },
            );
            if index >= MAX_REPLICA_COUNT || !replicas[index].is_removed {
                return create_error(format!(
                    "the route has the replica id {id}, expected each once and below {MAX_REPLICA_COUNT}"
                ));
            }
            let mut entry = self.nodes.get(member.node.to_index()).cloned().unwrap_or_default();
            if !entry.data_directory.as_os_str().is_empty() {
                entry.data_directory.extend([GROUP_DIRECTORY, &group_id.to_string()]);
            }
            let (address, zone) = (member.to_member_address(), member.zone);
            replicas[index] = ReplicaConfig { address, zone, is_removed: false, ..entry };
        }
        let (cluster_id, group_name) = (*group_id, Some(name.clone()));
        let mut config =
            Self { cluster_id, group_name, replicas, nodes: Vec::new(), ..self.clone() };
        // The catalog has no history.
        config.archive.take_if(|_| name.is_empty());
        config.validate()?;
        Ok(config)
    }

    /// Returns the id of the replica that this configuration of a group has on `node`.
    pub fn get_replica_on_node(&self, node: NodeId) -> Result<ReplicaId, ConfigError> {
        let is_on_node =
            |entry: &ReplicaConfig| split_member_address(&entry.address).0 == Some(node);
        let replica = self.iter_replicas().find(|(_, entry)| is_on_node(entry)).map(|(id, _)| id);
        replica.ok_or_else(|| {
            ConfigError::InvalidValue(format!(
                "node {node} is no member of the group {}",
                self.cluster_id
            ))
        })
    }

    /// Returns a copy of this deployment whose clients present the certificate of `node`, and are operators.
    pub fn to_node_client_config(&self, node: NodeId) -> Result<Self, ConfigError> {
        let ReplicaConfig { certificate, key, .. } = self.get_node(node)?.clone();
        let (operator_certificate, operator_key) = (certificate, key);
        Ok(Self { operator_certificate, operator_key, ..self.clone() }.to_operator_config())
    }
}

/// Fails unless either none of `members` has a node, or each has one of its own.
pub(crate) fn check_member_nodes(members: &[Member]) -> Result<(), String> {
    let nodes =
        Vec::from_iter(members.iter().map(|member| Some(RouteMember::from_member(member)?.node)));
    for (index, (member, node)) in members.iter().zip(&nodes).enumerate() {
        let id = member.id;
        match node {
            _ if node.is_some() != nodes[0].is_some() => {
                return Err(format!(
                    "the address of replica {id} is {:?}, expected NODE@host:port for each member of a group, and host:port in any other cluster",
                    member.address.as_deref().unwrap_or_default()
                ));
            }
            Some(node) if nodes[..index].contains(&Some(*node)) => {
                return Err(format!(
                    "replica {id} is on node {node}, which has another member of the group"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}
