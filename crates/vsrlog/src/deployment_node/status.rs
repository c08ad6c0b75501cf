//! What a node reports about its replicas.

use std::time::{Duration, Instant};

use vsrlog_format::types::ClusterId;

/// A status of this age shows that the supervisor is stuck.
const MAX_STATUS_AGE: Duration = Duration::from_secs(5);

/// The state of the replicas of a [`DeploymentNode`](super::DeploymentNode).
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct NodeStatus {
    /// The number of groups of which it is a member, including the catalog.
    pub replica_count: usize,
    /// The number of its replicas that are primaries.
    pub primary_count: usize,
    /// The name of each group whose replica is not ready, with the reason. The catalog's name is empty.
    pub unready_replicas: Vec<(String, String)>,
    /// The groups that it runs although the catalog does not list them for it. They count in no other field.
    pub unlisted_groups: Vec<ClusterId>,
    /// Whether it has read its groups from the catalog since it started. Until then it may lack some.
    pub is_synchronized: bool,
    /// The recent load of each replica.
    pub(super) loads: Vec<(ClusterId, u64)>,
    pub(super) saved_generation: u64,
    pub(super) update_time: Option<Instant>,
}

impl NodeStatus {
    /// Fails, with the reason, unless the node knows its groups and each of its replicas is ready. In a rolling restart,
    /// wait for that before the next node.
    pub fn check_readiness(&self) -> Result<(), String> {
        if self.update_time.is_none_or(|time| time.elapsed() > MAX_STATUS_AGE) {
            return Err("the node is starting, has stopped, or does not respond".to_owned());
        } else if !self.is_synchronized {
            return Err("the node has not reached the catalog since its start".to_owned());
        }
        let Some((name, reason)) = self.unready_replicas.first() else { return Ok(()) };
        let (unready_count, replica_count) = (self.unready_replicas.len(), self.replica_count);
        let group = if name.is_empty() { "the catalog".to_owned() } else { format!("{name:?}") };
        Err(format!("{unready_count} of {replica_count} replicas are not ready; {group}: {reason}"))
    }
}
