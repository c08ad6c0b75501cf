//! The part of the emulator's settings that is fixed while it runs: topology and resource bounds.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::EmulatorError;

const MAX_NODE_COUNT: usize = 64;
/// Linux shares contended cores per thread. With fewer threads than this beside those of the replicas,
/// the emulator falls seconds behind even their heartbeats, and no view starts.
const MIN_THREAD_COUNT: usize = 12;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    /// The replica with this index in [`EmulatorConfig::replica_addresses`].
    Replica(usize),
    /// All clients of the zone with this index.
    Clients(usize),
}

/// The topology and the resource bounds of an emulator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmulatorConfig {
    /// The loopback address on which each replica really listens.
    pub replica_addresses: Vec<SocketAddr>,
    /// The number of [`Node::Clients`] nodes.
    pub zone_count: usize,
    /// The seed of all random decisions.
    pub seed: u64,
    /// The number of relay threads. Half of them relay between replicas, and client flows are
    /// spread over the others.
    pub thread_count: usize,
    /// The cores that the relay threads are pinned to, one each and in turn. Empty leaves them unpinned.
    pub cores: Vec<usize>,
    /// The bound on upstream sockets, lowered to fit the hard limit on open files. Each thread has
    /// an equal share, and evicts its least recently active flow to stay within it.
    pub max_flow_count: usize,
    /// A flow without a packet in either direction for this long is closed.
    pub flow_idle_timeout: Duration,
    /// The bound on the memory that delayed packets occupy in each thread.
    pub max_queued_bytes_per_thread: usize,
}

impl EmulatorConfig {
    /// Creates a configuration with default bounds, and a thread count that suits the available cores.
    pub fn new(replica_addresses: Vec<SocketAddr>, zone_count: usize, seed: u64) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            thread_count: core_count.max(MIN_THREAD_COUNT).min(2 * replica_addresses.len()),
            cores: Vec::new(),
            replica_addresses,
            zone_count,
            seed,
            max_flow_count: 36_000,
            flow_idle_timeout: Duration::from_secs(60),
            max_queued_bytes_per_thread: 256 << 20,
        }
    }

    /// Returns every node: the replicas, then the clients of each zone.
    pub fn list_nodes(&self) -> Vec<Node> {
        let replicas = (0..self.replica_addresses.len()).map(Node::Replica);
        replicas.chain((0..self.zone_count).map(Node::Clients)).collect()
    }

    pub(super) fn count_nodes(&self) -> usize {
        self.replica_addresses.len().saturating_add(self.zone_count)
    }

    /// Returns the index of `node` in [`Self::list_nodes`].
    pub(super) fn get_node_index(&self, node: Node) -> Result<usize, EmulatorError> {
        let replica_count = self.replica_addresses.len();
        match node {
            Node::Replica(index) if index < replica_count => Ok(index),
            Node::Clients(zone) if zone < self.zone_count => Ok(replica_count + zone),
            _ => Err(EmulatorError::InvalidSetting(format!(
                "{node:?} does not exist among {replica_count} replicas and {} zones",
                self.zone_count
            ))),
        }
    }

    pub(super) fn validate(&self) -> Result<(), EmulatorError> {
        let reject = |message| Err(EmulatorError::InvalidSetting(message));
        if let Some(address) = (self.replica_addresses.iter())
            .find(|address| !address.ip().is_loopback() || address.port() == 0)
        {
            return reject(format!("replica address {address} is not a loopback port"));
        }
        for (name, count) in [
            ("the number of replicas", self.replica_addresses.len()),
            ("the number of nodes", self.count_nodes()),
            ("thread_count", self.thread_count),
        ] {
            if !(1..=MAX_NODE_COUNT).contains(&count) {
                return reject(format!("{name} is {count}, expected 1 to {MAX_NODE_COUNT}"));
            }
        }
        if self.max_flow_count < self.thread_count {
            return reject(format!(
                "max_flow_count is {}, expected at least thread_count ({})",
                self.max_flow_count, self.thread_count
            ));
        }
        if self.flow_idle_timeout.is_zero() {
            return reject("flow_idle_timeout is zero".to_owned());
        }
        Ok(())
    }
}
