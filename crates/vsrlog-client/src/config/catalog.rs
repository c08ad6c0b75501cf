//! The optional `[catalog]` table of a deployment, and where its catalog may run.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vsrlog_catalog::{
    CATALOG_NAME, NodeLocation, NodeState, NodeSummary, SILENCE_TIMEOUT, derive_replica_id,
};
use vsrlog_format::route::{GroupRoute, NodeId};
use vsrlog_format::types::{Checksum, ClusterId};
use vsrlog_transport::{CertificateAuthority, Identity};

use super::tuning::check_range;
use super::{Config, ConfigError, ReplicaConfig, ReplicaLocation};

/// How the catalog of a deployment places replicas. The limits may differ between nodes and between starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[non_exhaustive]
pub struct CatalogConfig {
    /// The time without a heartbeat after which a node's replicas are replaced on other nodes.
    pub replacement_timeout_s: u64,
    /// The number of replicas above which this node gets no more.
    pub max_replica_count: usize,
    /// The id of a catalog that has been rebuilt from the nodes. It must be the same in every copy of the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<ClusterId>,
}

impl Default for CatalogConfig {
    fn default() -> Self {
        Self { replacement_timeout_s: 300, max_replica_count: 1_024, id: None }
    }
}

impl CatalogConfig {
    pub(super) fn check_values(&self) -> Result<(), String> {
        let range = SILENCE_TIMEOUT.as_secs()..=u32::MAX.into();
        check_range("catalog.replacement_timeout_s", self.replacement_timeout_s, range)
    }
}

impl Config {
    /// Iterates over the nodes of this deployment that are not removed.
    #[doc(hidden)]
    pub fn iter_node_locations(&self) -> impl Iterator<Item = (NodeId, NodeLocation)> {
        let nodes =
            (0..=u16::MAX).map(NodeId).zip(&self.nodes).filter(|(_, node)| !node.is_removed);
        nodes
            .map(|(id, node)| (id, NodeLocation { address: node.address.clone(), zone: node.zone }))
    }

    /// Returns the id of this deployment's catalog.
    #[doc(hidden)]
    pub fn derive_catalog_id(&self) -> ClusterId {
        self.catalog.id.unwrap_or_else(|| ClusterId(Checksum::compute(&self.cluster_id.0).0))
    }

    /// Divides the nodes that satisfy `predicate` into routes of the catalog. A node has the replica id that the catalog
    /// would have there, so a route leads to the catalog if any of its nodes is a member.
    #[doc(hidden)]
    pub fn list_catalog_routes(&self, predicate: impl Fn(NodeId) -> bool) -> Vec<GroupRoute> {
        let (mut routes, group_id) = (Vec::<GroupRoute>::new(), self.derive_catalog_id());
        for (node, location) in self.iter_node_locations().filter(|&(node, _)| predicate(node)) {
            let member = location.to_member(derive_replica_id(node), node);
            let is_unused = |route: &&mut GroupRoute| {
                route.members.iter().all(|other| other.replica != member.replica)
            };
            match routes.iter_mut().find(is_unused) {
                Some(route) => route.members.push(member),
                None => {
                    let (name, members) = (CATALOG_NAME.to_owned(), vec![member]);
                    routes.push(GroupRoute { group_id, name, generation: 0, members });
                }
            }
        }
        routes
    }

    /// Adds the `nodes` of the catalog that this configuration lacks, with paths below `directory`, and marks the removed.
    pub fn merge_nodes(&mut self, nodes: &[NodeSummary], directory: &Path) {
        for NodeSummary { id, record, .. } in nodes {
            // An id that was assigned elsewhere, and whose node has never run, stays reserved.
            let reserved_entry = ReplicaConfig { is_removed: true, ..ReplicaConfig::default() };
            self.nodes.resize(self.nodes.len().max(id.to_index() + 1), reserved_entry);
            let entry = &mut self.nodes[id.to_index()];
            (entry.address, entry.zone) = (record.location.address.clone(), record.location.zone);
            entry.is_removed = record.state == NodeState::Removed;
        }
        self.complete_paths(directory);
    }

    /// Adds an entry for a node at `location`, with paths below `directory`, issues its certificate, and returns its id.
    /// The caller saves the configuration, and the node joins the deployment when it starts. The call can be repeated.
    pub fn add_node(
        &mut self,
        location: ReplicaLocation,
        directory: &Path,
    ) -> Result<NodeId, ConfigError> {
        self.check_deployment()?;
        let mut config = self.clone();
        let existing =
            self.iter_node_locations().find(|(_, other)| other.address == location.address);
        let index = match existing {
            Some((id, other)) if other.zone != location.zone => {
                let message =
                    format!("node {id} has the address {} and zone {}", other.address, other.zone);
                return Err(ConfigError::InvalidValue(message));
            }
            Some((id, _)) => id.to_index(),
            None => {
                config.nodes.push(location.into());
                self.nodes.len()
            }
        };
        config.complete_paths(directory);
        config.validate()?;
        let (id, ReplicaConfig { certificate, key, .. }) =
            (NodeId(index as u16), &config.nodes[index]);
        if !certificate.exists() {
            CertificateAuthority::load(&config.authority_certificate, &config.authority_key)?
                .issue_certificate(&Identity::Node(id))?
                .save(certificate, key)?;
        }
        *self = config;
        Ok(id)
    }

    /// Fails unless this is the configuration of a deployment.
    #[doc(hidden)]
    pub fn check_deployment(&self) -> Result<(), ConfigError> {
        let message = "it has [[replicas]], expected the [[nodes]] of a deployment";
        (self.replicas.is_empty().then_some(()))
            .ok_or(ConfigError::InvalidValue(message.to_owned()))
    }
}
