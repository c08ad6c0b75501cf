//! A catalog whose disks were all rolled back or lost.

use std::time::Duration;

use vsrlog_catalog::{Catalog, Request};
use vsrlog_format::route::NodeId;

use crate::FailureContext;
use crate::world::World;

impl World {
    /// Runs until it has converged, and appends each state of the catalog in which a group has changed to `catalogs`.
    fn record_catalogs(&mut self, catalogs: &mut Vec<Catalog>) {
        let list_records =
            |world: &Self| Vec::from_iter(world.groups.keys().map(|&id| world.find_record(id)));
        while self.find_difference().is_some() {
            let records = list_records(self);
            self.run_event();
            if records != list_records(self) {
                catalogs.push(self.catalog.clone());
            }
        }
    }
}

/// The model fails if a node deletes a voter.
#[test]
fn rollback_of_the_catalog_to_any_state_deletes_no_voter() {
    for replica_count in [1, 2, 3] {
        let (mut world, mut catalogs) = (World::start_with_groups(1, &[0; 6], 0), Vec::new());
        // No node can take another replica of this group, so a drain removes no node.
        world.create_group("unmovable", 6);
        world.run_until_converged();
        world.create_group("orders", replica_count);
        world.record_catalogs(&mut catalogs);
        for _ in 0..6 {
            let node = *world.list_voter_nodes("orders").iter().max().unwrap();
            world.drain_node(node);
            while world.list_voter_nodes("orders").contains(&node) {
                world.run_event();
            }
            world.apply_request(Request::SetDraining { node, is_draining: false });
            catalogs.push(world.catalog.clone());
            world.record_catalogs(&mut catalogs);
        }
        for (index, catalog) in catalogs.into_iter().enumerate() {
            for has_saved_records in [true, false] {
                let _context = FailureContext(format!("{replica_count} replicas, state {index}"));
                let mut world = world.clone();
                (world.catalog, world.is_catalog_outdated) = (catalog.clone(), true);
                for node in 0..6 {
                    let saved_groups = &mut world.nodes[usize::from(node)].saved_groups;
                    saved_groups.retain(|group| has_saved_records || group.is_catalog());
                    world.restart_node(NodeId(node));
                }
                world.run_for(Duration::from_secs(60));
                let group_id = world.expected_groups["orders"].unwrap();
                for node in world.list_voter_nodes("orders") {
                    assert!(world.nodes[node.to_index()].directories[&group_id].has_data);
                }
                assert!(world.has_quorum(group_id) || !has_saved_records);
            }
        }
    }
}

#[test]
fn catalog_is_rebuilt_at_every_step_of_a_creation_move_and_deletion() {
    let mut world = World::start_with_groups(2, &[0, 1, 2], 3);
    let target = world.add_node(0);
    world.restart_node(target);
    world.drain_node(NodeId(0));
    world.delete_group("group-1");
    let deleted_id = *world.groups.iter().find(|(_, group)| group.name == "group-1").unwrap().0;
    world.create_group("new", 3);
    let mut step_count = 0;
    while world.find_difference().is_some() {
        let _context = FailureContext(format!("step {step_count}"));
        let mut rebuilt_world = world.clone();
        rebuilt_world.rebuild_catalog(NodeId(1));
        while rebuilt_world.is_catalog_outdated {
            rebuilt_world.run_event();
        }
        // Their callers repeat the changes that no node had learned.
        if let Some(record) = rebuilt_world.find_record(deleted_id) {
            rebuilt_world.apply_request(Request::DeleteGroup { name: record.route.name });
        }
        let new_id = rebuilt_world.groups.iter().find(|(_, group)| group.name == "new");
        let new_record = new_id.and_then(|(&id, _)| rebuilt_world.find_record(id));
        if rebuilt_world.expected_groups["new"].is_none() {
            rebuilt_world.delete_group("new");
            rebuilt_world.create_group("new", 3);
        } else {
            assert!(new_record.unwrap().is_open());
        }
        rebuilt_world.run_until_converged();
        world.run_event();
        step_count += 1;
    }
    assert!(step_count > 100);
}

#[test]
fn rebuild_waits_for_each_node_until_it_is_drained() {
    let mut world = World::start_with_groups(3, &[0, 1, 2, 0, 1, 2], 4);
    world.erase_node(NodeId(0));
    world.rebuild_catalog(NodeId(1));
    world.run_for(Duration::from_secs(60));
    let awaited_nodes = world.list_nodes().into_iter().filter(|node| node.is_awaited);
    assert_eq!(Vec::from_iter(awaited_nodes.map(|node| node.id)), [NodeId(0)]);
    world.create_group("other", 3);
    assert!(!world.expected_groups.contains_key("other"));
    world.drain_node(NodeId(0));
    world.run_until_converged();
    assert_eq!(world.list_voter_nodes("").len(), 5);
}
