//! Simulates deployments under faults. `world` checks the safety rules at each event, and `convergence` the result.
//! `CATALOG_SEED_COUNT` sets the number of seeds with random faults.

mod balancing;
mod convergence;
mod layouts;
mod model;
mod recovery;
mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use vsrlog_catalog::{Catalog, NodeState, Request};
use vsrlog_format::route::NodeId;

use self::model::get_node;
use self::world::{REPLACEMENT_TIMEOUT, World};

/// Names the case of a failure.
struct FailureContext(String);

impl Drop for FailureContext {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("failed case: {}", self.0);
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    EraseAndRestart,
    RestartAfterReplacement,
    Loss,
    EraseWhileRunning,
}

impl World {
    fn start_with_groups(seed: u64, zones: &[u8], group_count: usize) -> Self {
        let mut world = Self::start(seed, zones);
        world.run_until_converged();
        (0..group_count).for_each(|index| world.create_group(&format!("group-{index}"), 3));
        world.run_until_converged();
        world
    }

    fn inject_fault(&mut self, node: NodeId, fault: Fault) {
        match fault {
            Fault::Restart => {}
            Fault::EraseAndRestart => self.erase_node(node),
            Fault::RestartAfterReplacement => {
                self.stop_node(node);
                self.run_for(REPLACEMENT_TIMEOUT + Duration::from_secs(5));
            }
            Fault::EraseWhileRunning => {
                let node = &mut self.nodes[node.to_index()];
                node.directories.clear();
                return node.process.iter_mut().for_each(|process| process.running_ids.clear());
            }
            Fault::Loss => {
                self.erase_node(node);
                // The operator replaces the machine.
                let replacement = self.add_node(self.nodes[node.to_index()].location.zone);
                return self.restart_node(replacement);
            }
        }
        self.restart_node(node);
    }

    /// Injects each fault into each node before each event until the deployment has converged. Returns the results.
    fn inject_faults_at_every_step(mut self) -> Vec<Self> {
        let mut results = Vec::new();
        for step in 0.. {
            if self.find_difference().is_none() {
                break;
            }
            for node in (0..self.nodes.len() as u16).map(NodeId) {
                for fault in [
                    Fault::Restart,
                    Fault::EraseAndRestart,
                    Fault::RestartAfterReplacement,
                    Fault::Loss,
                    Fault::EraseWhileRunning,
                ] {
                    let erases_disk =
                        !matches!(fault, Fault::Restart | Fault::RestartAfterReplacement);
                    if erases_disk && self.is_indispensable(node) {
                        continue;
                    }
                    let _context =
                        FailureContext(format!("{fault:?} of node {node} at step {step}"));
                    let mut world = self.clone();
                    world.inject_fault(node, fault);
                    world.run_until_converged();
                    results.push(world);
                }
            }
            self.run_event();
        }
        eprintln!("{} cases", results.len());
        results
    }

    fn list_voter_nodes(&self, name: &str) -> Vec<NodeId> {
        self.groups[&self.expected_groups[name].unwrap()].iter_voters().map(get_node).collect()
    }

    fn drain_node(&mut self, node: NodeId) {
        assert!(self.apply_request(Request::SetDraining { node, is_draining: true }));
    }

    /// Returns whether a group of at most two voters, which has served or may do so, has a voter with data on `node`.
    fn is_indispensable(&self, node: NodeId) -> bool {
        self.groups.iter().any(|(&group_id, group)| {
            let is_imported = !self.find_record(group_id).is_some_and(|record| record.is_forming());
            group.membership.get_voter_count() <= 2
                && self.expected_groups.contains_key(&group.name)
                && (group.is_started || is_imported)
                && group.iter_voters().any(|voter| get_node(voter) == node)
        })
    }

    /// Returns whether every group of which `node` has data has that data on all of its voters.
    fn can_erase_node(&self, node: NodeId) -> bool {
        self.groups.iter().filter(|(group_id, _)| self.find_record(**group_id).is_some()).all(
            |(group_id, group)| {
                let has_data = |node: NodeId| {
                    let directory = self.nodes[node.to_index()].directories.get(group_id);
                    directory.is_some_and(|directory| directory.has_data)
                };
                !has_data(node) || group.iter_voters().map(get_node).all(has_data)
            },
        ) && !self.is_indispensable(node)
    }

    fn run_random_operation(&mut self, replica_counts: &[usize]) {
        let node = NodeId(self.random.u16(..self.nodes.len() as u16));
        let name = format!("group-{}", self.random.u8(..4));
        match self.random.u8(..12) {
            0..3 => {
                let replica_count = self.random.choice(replica_counts.iter().copied()).unwrap();
                self.create_group(&name, replica_count);
            }
            3 => self.delete_group(&name),
            4 | 5 => self.restart_node(node),
            6 if self.nodes.iter().filter(|node| node.process.is_none()).count() < 2 => {
                self.stop_node(node);
            }
            7 if self.can_erase_node(node) => self.inject_fault(node, Fault::EraseAndRestart),
            8 | 9 => {
                // Another node keeps each zone.
                let is_draining = self.random.bool() && node.0 >= 3;
                self.apply_request(Request::SetDraining { node, is_draining });
            }
            10 if self.nodes.len() < 12 => {
                let zone = self.random.u8(..3);
                let node = self.add_node(zone);
                self.restart_node(node);
            }
            _ => {
                // An outdated plan may cancel any move.
                let group_ids: Vec<_> = self.expected_groups.values().flatten().copied().collect();
                let group_id = self.random.choice(group_ids).unwrap();
                if let Some(current_move) = self.find_record(group_id).unwrap().find_move() {
                    let (move_id, failed_target) = (current_move.id, None);
                    self.apply_request(Request::CancelMove { group_id, move_id, failed_target });
                }
            }
        }
    }
}

#[test]
fn creation_survives_a_fault_at_every_step() {
    let mut world = World::start_with_groups(1, &[0, 1, 2, 0], 0);
    world.create_group("new", 3);
    let results = world.inject_faults_at_every_step();
    assert!(results.iter().any(|world| world.abandonment_count > 0));
}

#[test]
fn move_survives_a_fault_at_every_step() {
    let mut world = World::start_with_groups(2, &[0, 1, 2], 1);
    let target = world.add_node(0);
    world.restart_node(target);
    world.drain_node(NodeId(0));
    let results = world.inject_faults_at_every_step();
    assert!(results.iter().all(|world| world.list_nodes()[0].record.state == NodeState::Removed));
    assert!(results.iter().any(|world| world.cancellation_count > 0));
}

#[test]
fn small_groups_survive_a_fault_at_every_step() {
    for replica_count in [1, 2] {
        let mut world = World::start_with_groups(9, &[0; 4], 0);
        world.create_group("small", replica_count);
        assert!(!world.clone().inject_faults_at_every_step().is_empty());
        world.run_until_converged();
        let mut moving_world = world.clone();
        moving_world.drain_node(world.list_voter_nodes("small")[0]);
        let results = moving_world.inject_faults_at_every_step();
        assert!(results.iter().all(|world| world.move_count > 0) && !results.is_empty());
        world.delete_group("small");
        assert!(!world.inject_faults_at_every_step().is_empty());
    }
}

#[test]
fn small_groups_survive_a_restart_of_all_nodes_at_every_step_of_a_move() {
    for replica_count in [1, 2] {
        let mut world = World::start_with_groups(10, &[0; 8], 0);
        world.create_group("small", replica_count);
        world.run_until_converged();
        world.drain_node(world.list_voter_nodes("small")[0]);
        while world.find_difference().is_some() {
            let mut restarted_world = world.clone();
            (0..8).for_each(|node| restarted_world.restart_node(NodeId(node)));
            restarted_world.run_until_converged();
            world.run_event();
        }
        assert_eq!(world.move_count, 1);
    }
}

#[test]
fn deletion_survives_a_fault_at_every_step() {
    let mut world = World::start_with_groups(3, &[0, 1, 2], 2);
    world.delete_group("group-0");
    assert!(!world.inject_faults_at_every_step().is_empty());
}

#[test]
fn deployment_converges_after_random_faults() {
    run_random_faults(&[3]);
}

#[test]
fn groups_of_any_size_converge_after_random_faults() {
    run_random_faults(&[1, 2, 3, 5]);
}

fn run_random_faults(replica_counts: &[usize]) {
    let seed_count = std::env::var("CATALOG_SEED_COUNT").map_or(500, |text| text.parse().unwrap());
    let mut totals = [0; 3];
    for seed in 0..seed_count {
        let _context = FailureContext(format!("seed {seed}"));
        let mut world = World::start_with_groups(seed, &[0, 1, 2, 0, 1, 2], 2);
        world.fault_rate = world.random.choice([0.0, 0.02, 0.1, 0.3]).unwrap();
        let max_interval_ms = world.random.choice([300, 2_000, 10_000]).unwrap();
        for _ in 0..80 {
            world.run_random_operation(replica_counts);
            let interval = Duration::from_millis(world.random.u64(..max_interval_ms));
            world.run_for(interval);
        }
        for node in (0..world.nodes.len() as u16).map(NodeId) {
            if world.nodes[node.to_index()].process.is_none() {
                world.restart_node(node);
            }
        }
        // A draining node of the catalog needs a spare one in its zone.
        for zone in 0..3 {
            let node = world.add_node(zone);
            world.restart_node(node);
        }
        // Every delayed message arrives within this time.
        world.fault_rate = 0.0;
        world.run_for(Duration::from_secs(60));
        world.run_until_converged();
        let counts = [world.move_count, world.cancellation_count, world.abandonment_count];
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
    }
    eprintln!("moves, cancelled moves and abandoned formations: {totals:?}");
    assert!(!totals.contains(&0));
}

#[test]
fn groups_restart_without_the_catalog() {
    let mut world = World::start_with_groups(4, &[0, 1, 2, 0, 1, 2, 0, 1, 2], 9);
    let catalog_nodes: Vec<_> =
        world.groups[&world.catalog_id].iter_voters().map(get_node).collect();
    (0..9).map(NodeId).for_each(|node| world.stop_node(node));
    let other_nodes = (0..9).map(NodeId).filter(|node| !catalog_nodes.contains(node));
    other_nodes.for_each(|node| world.restart_node(node));
    world.run_for(Duration::from_secs(5));
    assert!(!world.has_quorum(world.catalog_id));
    for node in &world.nodes {
        if let Some(process) = &node.process {
            assert!(
                !node.directories.is_empty() && node.directories.keys().eq(&process.running_ids)
            );
        }
    }
}

#[test]
fn group_that_the_catalog_lacks_keeps_running() {
    let mut world = World::start_with_groups(5, &[0, 1, 2], 0);
    let old_catalog = world.catalog.clone();
    world.create_group("later", 3);
    world.run_until_converged();
    let group_id = world.expected_groups.remove("later").flatten().unwrap();
    world.catalog = old_catalog;
    world.restart_node(NodeId(0));
    world.run_for(Duration::from_secs(60));
    let group = &world.groups[&group_id];
    assert!(group.iter_voters().all(|voter| world.is_current(group_id, voter)));
}

#[test]
fn old_copy_of_a_disk_loses_the_replicas_that_have_moved_since() {
    let mut world = World::start_with_groups(8, &[0, 1, 2], 6);
    let old_node = world.nodes[0].clone();
    let added_node = world.add_node(0);
    world.restart_node(added_node);
    world.stop_node(NodeId(0));
    world.run_for(3 * REPLACEMENT_TIMEOUT);
    world.restart_node(NodeId(0));
    world.run_until_converged();
    let directories = &world.nodes[0].directories;
    assert!((1..old_node.directories.len()).contains(&directories.len()));
    assert!(
        directories
            .iter()
            .all(|(id, directory)| directory.replica != old_node.directories[id].replica)
    );
    world.nodes[0] = old_node;
    world.restart_node(NodeId(0));
    world.run_until_converged();
}

#[test]
fn hundred_nodes_stay_balanced_through_growth_failure_and_drain() {
    const GROUP_COUNT: usize = 1_000;
    let zones: Vec<u8> = (0..99).map(|index| index % 3).collect();
    let mut world = World::start_with_groups(6, &zones, GROUP_COUNT);
    let check_balance = |world: &World| {
        let mut summaries = world.list_nodes();
        summaries.retain(|node| node.is_running && node.record.state == NodeState::Active);
        for zone in 0..3 {
            let nodes = summaries.iter().filter(|node| node.record.location.zone == zone);
            let counts: BTreeSet<_> = nodes.map(|node| node.replica_count).collect();
            assert!(counts.last().unwrap() - counts.first().unwrap() <= 1, "{counts:?}");
        }
        let count_primaries = |node: &vsrlog_catalog::NodeSummary| {
            world.groups.values().filter(|group| group.primary == Some(node.id)).count()
        };
        let counts: BTreeSet<_> = summaries.iter().map(count_primaries).collect();
        assert!(counts.last().unwrap() - counts.first().unwrap() <= 3, "{counts:?}");
        for (_, group) in world.groups.iter().filter(|&(&group_id, _)| group_id != world.catalog_id)
        {
            assert_eq!(BTreeSet::from_iter(group.iter_voters().map(|voter| voter.zone)).len(), 3);
        }
    };
    check_balance(&world);
    let groups = world.groups.values();
    let node_sets: BTreeSet<BTreeSet<_>> =
        groups.map(|group| group.iter_voters().map(get_node).collect()).collect();
    assert!(node_sets.len() <= 100, "{} distinct sets of nodes", node_sets.len());
    assert_eq!(world.move_count, 0);

    let added_node = world.add_node(0);
    world.restart_node(added_node);
    world.run_until_converged();
    check_balance(&world);
    assert_eq!(world.move_count, world.nodes[added_node.to_index()].directories.len());

    world.erase_node(NodeId(0));
    world.drain_node(NodeId(1));
    world.run_until_converged();
    check_balance(&world);
    assert_eq!(world.list_nodes()[0].replica_count, 0);
    assert!(world.nodes[1].directories.is_empty());

    let bytes = vsrlog_value::encode_value(&world.catalog, Vec::new()).unwrap();
    assert_eq!(vsrlog_value::decode_value::<Catalog>(&bytes).unwrap(), world.catalog);
}

#[test]
fn outage_of_a_zone_moves_nothing_into_the_others() {
    let mut world = World::start_with_groups(7, &[0, 1, 2, 0, 1, 2], 6);
    [2, 5].into_iter().for_each(|node| world.stop_node(NodeId(node)));
    world.run_for(3 * REPLACEMENT_TIMEOUT);
    assert_eq!(world.move_count, 0);
    assert!(world.groups.keys().all(|&group_id| world.has_quorum(group_id)));
}
