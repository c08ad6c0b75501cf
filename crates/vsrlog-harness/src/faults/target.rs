//! The topology of every scenario, and the nodes that a fault's target stands for.

use crate::emulator::Node;
use crate::scenario::{REPLICA_COUNT, Target, ZONE_COUNT};

pub(super) fn get_zone(node: Node) -> usize {
    match node {
        Node::Replica(index) => index % REPLICA_COUNT * ZONE_COUNT / REPLICA_COUNT,
        Node::Clients(zone) => zone,
    }
}

pub(crate) fn list_replica_zones() -> Vec<u8> {
    (0..REPLICA_COUNT).map(|index| get_zone(Node::Replica(index)) as u8).collect()
}

pub(super) fn list_all_nodes() -> impl Iterator<Item = Node> {
    list_nodes(REPLICA_COUNT)
}

pub(super) fn list_nodes(replica_count: usize) -> impl Iterator<Item = Node> {
    (0..replica_count).map(Node::Replica).chain((0..ZONE_COUNT).map(Node::Clients))
}

pub(super) fn list_replicas(nodes: &[Node]) -> Vec<usize> {
    (0..REPLICA_COUNT).filter(|&index| nodes.contains(&Node::Replica(index))).collect()
}

/// The replicas that the targets `primary` and `backup` stand for at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Roles {
    pub(super) primary: usize,
    /// A replica in another zone than the primary.
    pub(super) backup: usize,
}

impl Roles {
    /// Chooses as the backup the first replica after `primary` that is in another zone, and that
    /// is running if there is such a replica.
    pub(super) fn new(primary: usize, is_running: impl Fn(usize) -> bool) -> Self {
        let backup = ((1..REPLICA_COUNT).map(|offset| (primary + offset) % REPLICA_COUNT))
            .filter(|&index| get_zone(Node::Replica(index)) != get_zone(Node::Replica(primary)))
            .min_by_key(|&index| !is_running(index));
        Self { primary, backup: backup.expect("there are several zones") }
    }

    /// A zone target contains the zone's replicas but not its clients.
    pub(super) fn resolve_target(self, target: Target) -> Vec<Node> {
        let (primary, backup) = (Node::Replica(self.primary), Node::Replica(self.backup));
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
        list_all_nodes().filter(is_target).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_follow_the_primary() {
        let roles = Roles::new(4, |index| index != 0);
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
