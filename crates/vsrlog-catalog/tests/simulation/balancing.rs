//! Balancing by load. Each heartbeat has the loads of [`World::group_loads`], with noise.

use std::time::Duration;

use vsrlog_catalog::OP_COST_BYTES;
use vsrlog_format::route::NodeId;

use crate::model::get_node;
use crate::world::World;

impl World {
    fn start_with_zones(node_count: u8, group_count: usize) -> Self {
        Self::start_with_groups(
            5,
            &Vec::from_iter((0..node_count).map(|node| node % 3)),
            group_count,
        )
    }

    /// Divides `ops_per_s` among the groups by Zipf's law, in the order of their random ids from `first_index` on.
    fn set_zipf_loads(&mut self, ops_per_s: f64, exponent: f64, first_index: usize) {
        let mut ids: Vec<_> =
            self.groups.keys().copied().filter(|&id| id != self.catalog_id).collect();
        ids.rotate_left(first_index);
        let weights = (1..=ids.len()).map(|rank| (rank as f64).powf(-exponent));
        let unit = ops_per_s * OP_COST_BYTES as f64 / weights.clone().sum::<f64>();
        self.group_loads = ids.into_iter().zip(weights.map(|weight| weight * unit)).collect();
    }

    /// Returns the load of each node, in which a primary counts 1.5 times, divided by its share of the total.
    fn list_relative_loads(&self) -> Vec<f64> {
        let mut loads = vec![0.0; self.nodes.len()];
        for (group_id, load) in &self.group_loads {
            let group = &self.groups[group_id];
            group.iter_voters().for_each(|voter| loads[get_node(voter).to_index()] += load);
            loads[group.primary.unwrap().to_index()] += load / 2.0;
        }
        let core_counts = self.nodes.iter().map(|node| node.core_count as f64);
        let mean = loads.iter().sum::<f64>() / core_counts.clone().sum::<f64>();
        loads.iter().zip(core_counts).map(|(load, core_count)| load / core_count / mean).collect()
    }

    fn find_highest_load(&self) -> f64 {
        self.list_relative_loads().into_iter().fold(0.0, f64::max)
    }

    /// Returns the number of moves and handovers in `duration_s`.
    fn count_changes(&mut self, duration_s: u64) -> usize {
        let previous_count = self.move_count + self.handover_count;
        self.run_for(Duration::from_secs(duration_s));
        self.move_count + self.handover_count - previous_count
    }

    /// Lets the catalog balance, checks that it then stops despite the noise, and returns the number of moves.
    fn run_until_balanced(&mut self) -> usize {
        let (previous_count, change_count) = (self.move_count, self.count_changes(60));

        let late_count = self.count_changes(60);
        assert!(late_count <= change_count / 10, "{late_count} changes after {change_count}");
        self.run_until_converged();
        self.move_count - previous_count
    }
}

#[test]
fn uneven_load_is_spread_over_48_nodes_and_again_after_it_shifts() {
    let mut world = World::start_with_zones(48, 768);
    for first_index in [0, 300] {
        world.set_zipf_loads(30_000.0, 0.7, first_index);
        assert!(world.find_highest_load() > 1.5);
        assert!(world.run_until_balanced() < 3 * 768 / 10);
        assert!(world.find_highest_load() < 1.16, "{:?}", world.list_relative_loads());
    }
}

#[test]
fn group_that_exceeds_a_node_gets_its_nodes_to_itself() {
    let mut world = World::start_with_zones(12, 24);
    world.set_zipf_loads(10_000.0, 1.5, 0);
    world.run_until_balanced();
    let highest_load = world.group_loads.values().copied().fold(0.0, f64::max);
    let limit = 1.5 * highest_load / (3.5 * world.group_loads.values().sum::<f64>() / 12.0);
    assert!(world.find_highest_load() < limit * 1.05, "{limit}: {:?}", world.list_relative_loads());

    let (group_loads, move_count) = (std::mem::take(&mut world.group_loads), world.move_count);
    world.run_for(Duration::from_secs(60));
    world.group_loads = group_loads;
    assert!(
        world.find_highest_load() < limit * 1.05,
        "{} moves while idle",
        world.move_count - move_count
    );
    world.run_until_balanced();

    world.create_group("new", 3);
    world.run_until_converged();
    let loads = world.list_relative_loads();
    let mut voters = world.groups[&world.expected_groups["new"].unwrap()].iter_voters();
    assert!(voters.all(|voter| loads[get_node(voter).to_index()] < 1.1), "{loads:?}");
}

#[test]
fn even_or_light_load_changes_nothing() {
    // Each node has more busy replicas than its heartbeat lists.
    let mut world = World::start_with_zones(6, 400);
    world.set_zipf_loads(20_000.0, 0.0, 0);
    assert_eq!(world.count_changes(60), 0);
    world.set_zipf_loads(50.0, 3.0, 0);
    assert_eq!(world.count_changes(20), 0);
}

#[test]
fn larger_nodes_get_load_in_proportion_to_their_cores() {
    let mut world = World::start_with_zones(6, 60);
    world.set_zipf_loads(20_000.0, 0.5, 0);
    for zone in 0..3 {
        let node: NodeId = world.add_node(zone);
        world.nodes[node.to_index()].core_count *= 4;
        world.restart_node(node);
    }
    world.run_until_balanced();
    assert!(world.find_highest_load() < 1.16, "{:?}", world.list_relative_loads());
}
