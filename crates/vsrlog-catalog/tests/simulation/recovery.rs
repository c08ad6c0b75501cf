//! A catalog whose disks were all rolled back or lost.

use std::time::Duration;

use vsrlog_catalog::{Answer, Catalog, Query, Request};
use vsrlog_format::route::NodeId;

use crate::FailureContext;
use crate::world::World;

impl World {
    /// Returns whether a client's deletion of `name` would return.
    fn is_deletion_saved(&self, name: &str) -> bool {
        self.catalog.execute_query(Query::ListUnsavedDeletions(name.into()))
            == Answer::Groups(Vec::new())
    }

    /// Rebuilds the catalog, starts every node, and runs until the catalog has all records.
    fn complete_rebuild(&mut self) {
        self.rebuild_catalog(NodeId(1));
        (0..self.nodes.len() as u16).for_each(|node| self.restart_node(NodeId(node)));
        while self.is_catalog_outdated {
            self.run_event();
        }
    }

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

/// To the previous catalog, a node that already runs with the new one is down.
#[test]
fn confirmed_deletion_survives_a_rebuild_with_the_records_of_a_stopped_node() {
    for replica_count in [1, 3] {
        let mut world = World::start_with_groups(4, &[0, 1, 2], 0);
        world.create_group("orders", replica_count);
        world.run_until_converged();
        let group_id = world.expected_groups["orders"].unwrap();
        world.stop_node(world.list_voter_nodes("orders")[0]);
        world.delete_group("orders");
        assert!(!world.is_deletion_saved("orders"));
        while !world.is_deletion_saved("orders") {
            world.run_event();
        }
        for step in 0..200 {
            let _context = FailureContext(format!("{replica_count} replicas, step {step}"));
            let mut rebuilt_world = world.clone();
            rebuilt_world.complete_rebuild();
            assert!(rebuilt_world.find_record(group_id).unwrap().is_deleted());
            rebuilt_world.run_until_converged();
            rebuilt_world.run_for(Duration::from_secs(2));
            for node in &rebuilt_world.nodes {
                assert!(!node.directories.contains_key(&group_id));
                assert!(node.saved_groups.iter().all(|group| group.route.group_id != group_id));
            }
            (0..3).for_each(|_| world.run_event());
        }
    }
}

#[test]
fn record_of_a_former_member_does_not_restore_a_deleted_group() {
    let mut world = World::start_with_groups(5, &[0; 4], 0);
    world.create_group("orders", 1);
    world.run_until_converged();
    let (group_id, source) =
        (world.expected_groups["orders"].unwrap(), world.list_voter_nodes("orders")[0]);
    world.drain_node(source);
    while world.find_record(group_id).unwrap().has_member(source) {
        world.run_event();
    }
    world.apply_request(Request::SetDraining { node: source, is_draining: false });
    while world.find_record(group_id).unwrap().involves_node(source) {
        world.run_event();
    }
    world.stop_node(source);
    assert!(
        world.nodes[source.to_index()]
            .saved_groups
            .iter()
            .any(|group| group.route.group_id == group_id)
    );
    world.delete_group("orders");
    world.run_for(Duration::from_secs(10));
    world.complete_rebuild();
    assert_eq!(world.find_record(group_id), None);
}

/// The previous catalog continues without the stopped node for `step_count` events.
#[test]
fn creation_that_loses_a_node_before_a_rebuild_serves_or_is_abandoned() {
    let mut world = World::start_with_groups(6, &[0, 1, 2], 0);
    world.create_group("new", 3);
    let (mut kept_count, mut abandoned_count) = (0, 0);
    while world.find_difference().is_some() {
        for step_count in [0, 50, 1_000] {
            let _context = FailureContext(format!("{:?}, {step_count} steps", world.time));
            let mut world = world.clone();
            world.stop_node(NodeId(0));
            (0..step_count).for_each(|_| world.run_event());
            world.complete_rebuild();
            let mut records = world.groups.keys().filter_map(|&id| world.find_record(id));
            match records.find(|record| record.route.name == "new" && record.is_open()) {
                Some(record) => {
                    let previous =
                        world.expected_groups.insert("new".into(), Some(record.route.group_id));
                    assert!(previous.flatten().is_none_or(|id| id == record.route.group_id));
                    kept_count += 1;
                }
                None => {
                    assert_eq!(world.expected_groups["new"], None);
                    world.create_group("new", 3);
                    abandoned_count += 1;
                }
            }
            world.run_until_converged();
        }
        world.run_event();
    }
    assert!(kept_count > 0 && abandoned_count > 0);
}
