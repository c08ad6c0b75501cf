//! The topology of every scenario, and the nodes that a fault's target stands for.

use crate::emulator::Node;
use crate::scenario::{Target, ZONE_COUNT};

/// Three zones with equally many voters. Any further replicas repeat their pattern.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Topology {
    pub(crate) voter_count: usize,
}

impl Topology {
    pub(crate) fn get_zone(self, node: Node) -> usize {
        match node {
            Node::Replica(index) => index % self.voter_count * ZONE_COUNT / self.voter_count,
            Node::Clients(zone) => zone,
        }
    }

    pub(crate) fn list_replica_zones(self) -> Vec<u8> {
        (0..self.voter_count).map(|index| self.get_zone(Node::Replica(index)) as u8).collect()
    }
}

pub(super) fn list_nodes(replica_count: usize) -> impl Iterator<Item = Node> {
    (0..replica_count).map(Node::Replica).chain((0..ZONE_COUNT).map(Node::Clients))
}

pub(super) fn list_replicas(nodes: &[Node]) -> Vec<usize> {
    let get_index = |node: &Node| match *node {
        Node::Replica(index) => Some(index),
        Node::Clients(_) => None,
    };
    nodes.iter().filter_map(get_index).collect()
}

/// The replicas that the targets `primary` and `backup` stand for at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Roles {
    topology: Topology,
    primary: usize,
    /// A replica in another zone than the primary.
    backup: usize,
}

impl Roles {
    /// Chooses as the backup the first replica after `primary` that is in another zone, and that
    /// is running if there is such a replica.
    pub(super) fn new(
        topology: Topology,
        primary: usize,
        is_running: impl Fn(usize) -> bool,
    ) -> Self {
        let (zones, count) = (topology.list_replica_zones(), topology.voter_count);
        let backup = ((1..count).map(|offset| (primary + offset) % count))
            .filter(|&index| zones[index] != zones[primary])
            .min_by_key(|&index| !is_running(index));
        Self { topology, primary, backup: backup.expect("there are several zones") }
    }

    /// A zone target contains the zone's replicas but not its clients.
    pub(super) fn resolve_target(self, target: Target) -> Vec<Node> {
        let (primary, backup) = (Node::Replica(self.primary), Node::Replica(self.backup));
        let get_zone = |node| self.topology.get_zone(node);
        let is_target = |&node: &Node| {
            let is_replica = matches!(node, Node::Replica(_));
            match target {
                Target::Primary => node == primary,
                Target::Backup => node == backup,
                Target::PrimaryZone => is_replica && get_zone(node) == get_zone(primary),
                Target::BackupZone => is_replica && get_zone(node) == get_zone(backup),
                Target::Replicas => is_replica,
                Target::Clients => !is_replica,
                Target::All => true,
            }
        };
        list_nodes(self.topology.voter_count).filter(is_target).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_follow_the_primary() {
        let roles = Roles::new(Topology { voter_count: 6 }, 4, |index| index != 0);
        let resolve = |target| list_replicas(&roles.resolve_target(target));
        assert_eq!(resolve(Target::Primary), [4]);
        assert_eq!(resolve(Target::Backup), [1]);
        assert_eq!(resolve(Target::PrimaryZone), [4, 5]);
        assert_eq!(resolve(Target::BackupZone), [0, 1]);
        assert_eq!(roles.resolve_target(Target::Replicas).len(), 6);
        assert_eq!(roles.resolve_target(Target::Clients), [0, 1, 2].map(Node::Clients));
        assert_eq!(roles.resolve_target(Target::All).len(), 9);
    }
}
