//! Why the catalog refuses a request or a query.

use std::fmt;

use serde::{Deserialize, Serialize};
use vsrlog_format::quorum::MAX_VOTER_COUNT;
use vsrlog_format::route::{InvalidGroupName, NodeId};

use crate::records::{GroupSpecification, NodeLocation};

/// A refusal by the catalog. The request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum CatalogError {
    #[error(transparent)]
    InvalidName(#[from] InvalidGroupName),
    #[error("replica_count is {0}, expected 1 to {MAX_VOTER_COUNT}")]
    InvalidReplicaCount(usize),
    #[error("the deployment has no group {0:?}")]
    UnknownGroup(String),
    #[error("the group {0:?} is still being created")]
    IncompleteGroup(String),
    #[error(
        "the catalog has deleted the group {0:?}, but no node has saved that yet; the logs of the nodes have the cause"
    )]
    UnsavedDeletion(String),
    #[error(
        "the group {name:?} already exists, with {} replicas of the state machine {:?}",
        existing.replica_count, existing.state_machine
    )]
    ConflictingGroup { name: String, existing: GroupSpecification },
    #[error("the group {name:?} was not created, because {shortage}")]
    NoRoom { name: String, shortage: Box<NodeShortage> },
    #[error("node {node} cannot take a replica of the group: {nodes}")]
    UnusableNode { node: NodeId, nodes: Box<NodeShortage> },
    #[error("{limit} groups already wait for their creation")]
    TooManyCreations { limit: usize },
    #[error("the deployment has no node {0}")]
    UnknownNode(NodeId),
    #[error("node {0} has been drained and removed from the deployment")]
    RemovedNode(NodeId),
    #[error(
        "node {node} has the address {} and zone {}, which cannot change; add a node and drain this one",
        expected.address, expected.zone
    )]
    MovedNode { node: NodeId, expected: NodeLocation },
    #[error(
        "the catalog is being rebuilt, and awaits the nodes {0:?}; restart them with the new cluster.toml, or drain those that are lost"
    )]
    Rebuilding(Vec<u16>),
    #[error("the catalog has just been created, and does not know its nodes yet")]
    Uninitialized,
    #[error("the certificate is limited to prefixes of group names, and none of them matches")]
    OutsidePrefixes,
    #[error("the request needs an operator certificate")]
    NotPermitted,
    #[error("the catalog has changed since the request was planned")]
    Outdated,
}

/// Why no nodes can take a new group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct NodeShortage {
    /// The number of replicas of the group.
    pub replica_count: usize,
    /// The number of zones over which they must be spread evenly.
    pub zone_count: usize,
    /// The nodes that could take a replica.
    pub usable_nodes: Vec<NodeId>,
    /// The nodes that have sent no recent heartbeat.
    pub silent_nodes: Vec<NodeId>,
    /// The nodes that are being drained.
    pub draining_nodes: Vec<NodeId>,
    /// The nodes that have their `max_replica_count`.
    pub full_nodes: Vec<NodeId>,
    /// The nodes that lack disk space.
    pub nodes_without_disk_space: Vec<NodeId>,
    /// The nodes that have recently failed to create a replica.
    pub failing_nodes: Vec<NodeId>,
    /// The nodes whose program lacks the group's state machine.
    pub nodes_without_state_machine: Vec<NodeId>,
}

impl fmt::Display for NodeShortage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "it needs {} usable nodes", self.replica_count)?;
        if self.zone_count > 1 {
            write!(formatter, " that are spread evenly over {} zones", self.zone_count)?;
        }
        for (nodes, description) in [
            (&self.usable_nodes, "are usable"),
            (&self.silent_nodes, "are not running or not reachable"),
            (&self.draining_nodes, "are draining"),
            (&self.full_nodes, "have reached catalog.max_replica_count"),
            (&self.nodes_without_disk_space, "lack disk space"),
            (&self.failing_nodes, "have just failed to create a replica, as their logs explain"),
            (&self.nodes_without_state_machine, "do not have its state machine"),
        ] {
            if !nodes.is_empty() {
                let ids: Vec<_> = nodes.iter().map(|node| node.0).collect();
                write!(formatter, "; nodes {ids:?} {description}")?;
            }
        }
        Ok(())
    }
}
