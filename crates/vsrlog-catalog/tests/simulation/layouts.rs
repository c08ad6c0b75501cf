//! Moves that change the number of a group's voters, or their zones.

use std::time::Duration;

use vsrlog_catalog::CATALOG_NAME;
use vsrlog_format::route::NodeId;

use crate::world::World;

impl World {
    fn start_nodes(&mut self, zones: &[u8]) {
        for &zone in zones {
            let node = self.add_node(zone);
            self.restart_node(node);
        }
    }

    /// Returns the number of voters in each of three zones, once the deployment has converged.
    fn count_voters(&mut self, name: &str) -> [usize; 3] {
        self.run_until_converged();
        let nodes = self.list_voter_nodes(name);
        let zones = nodes.iter().map(|node| self.nodes[node.to_index()].location.zone);
        [0, 1, 2].map(|zone| zones.clone().filter(|&other| other == zone).count())
    }
}

#[test]
fn catalog_grows_with_the_nodes_and_shrinks_for_a_drain() {
    let mut world = World::start_with_groups(1, &[0], 0);
    for expected in [1, 3, 3, 5, 5] {
        world.start_nodes(&[0]);
        assert_eq!(world.count_voters(CATALOG_NAME), [expected, 0, 0]);
    }
    for (node, expected) in [(0, 5), (1, 3), (2, 3)] {
        world.drain_node(NodeId(node));
        assert_eq!(world.count_voters(CATALOG_NAME), [expected, 0, 0]);
    }
}

#[test]
fn growth_and_shrinking_survive_a_fault_at_every_step() {
    let mut world = World::start_with_groups(2, &[0, 1, 2], 0);
    world.start_nodes(&[0, 1]);
    for mut result in world.clone().inject_faults_at_every_step() {
        assert_eq!(result.count_voters(CATALOG_NAME), [2, 2, 1]);
    }
    world.run_until_converged();
    world.drain_node(NodeId(0));
    assert!(!world.inject_faults_at_every_step().is_empty());
}

#[test]
fn import_survives_a_fault_at_every_step() {
    let mut world = World::start_with_groups(3, &[0, 1, 2], 0);
    world.import_group("imported", NodeId(1), 3);
    let results = world.inject_faults_at_every_step();
    assert!(!results.is_empty());
    results.into_iter().for_each(|mut world| assert_eq!(world.count_voters("imported"), [1; 3]));
}

#[test]
fn groups_follow_a_deployment_from_one_zone_to_three() {
    let mut world = World::start_with_groups(4, &[0, 0, 0], 1);
    for (zone, expected, expected_in_catalog) in
        [(1, [3, 0, 0], [3, 0, 0]), (1, [2, 2, 0], [2, 2, 0]), (2, [1, 1, 1], [2, 2, 1])]
    {
        world.start_nodes(&[zone]);
        assert_eq!(world.count_voters("group-0"), expected);
        assert_eq!(world.count_voters(CATALOG_NAME), expected_in_catalog);
    }
}

#[test]
fn two_zones_survive_the_failure_of_any_node() {
    let mut world = World::start_with_groups(5, &[0, 1, 0, 1, 0, 1], 3);
    assert_eq!(world.count_voters("group-0"), [2, 2, 0]);
    for node in (0..6).map(NodeId) {
        let mut world = world.clone();
        world.erase_node(node);
        assert!(world.groups.keys().all(|&group_id| world.has_quorum(group_id)));
        assert_eq!(world.count_voters("group-0"), [2, 2, 0]);
    }
}

#[test]
fn repair_avoids_a_target_that_reaches_only_the_catalog() {
    let mut world = World::start_with_groups(6, &[0, 1, 2], 1);
    world.start_nodes(&[0, 0, 0]);
    world.run_until_converged();
    assert!(world.list_voter_nodes("group-0").contains(&NodeId(3)));
    // Node 0 has the catalog, so it is the last choice.
    [4, 5].into_iter().for_each(|index| world.nodes[index].is_partitioned = true);
    world.drain_node(NodeId(3));
    world.run_for(Duration::from_secs(120));
    assert!(world.list_voter_nodes("group-0").contains(&NodeId(0)));
    assert_eq!(world.cancellation_count, 2);

    world.nodes[4].is_partitioned = false;
    world.run_for(Duration::from_secs(300));
    assert!(world.list_voter_nodes("group-0").contains(&NodeId(4)));
}
