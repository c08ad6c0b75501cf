//! Deployments whose nodes run in this process.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use tempfile::TempDir;
use vsrlog::errors::CatalogError;
use vsrlog::node::{DeploymentNode, NodeError, NodeId, NodeState, create_deployment};
use vsrlog::testing::find_free_address;
use vsrlog::{
    ClientError, Config, DeploymentClient, GroupOptions, LogClient, PlainLog, ReplicaLocation, Wait,
};

use crate::fixture::{expect_success, wait_until};
use crate::load::{Load, connect_client, read_log};

struct TestDeployment {
    config: Config,
    /// It keeps the first configuration.
    client: DeploymentClient,
    nodes: BTreeMap<u16, DeploymentNode>,
    directory: TempDir,
}

fn create_location(zone: u8) -> ReplicaLocation {
    ReplicaLocation::new(find_free_address().unwrap(), zone)
}

impl TestDeployment {
    fn start(zones: &[u8], edit_config: impl FnOnce(&mut Config)) -> Self {
        vsrlog_cli::install_logger("off");
        let directory = tempfile::tempdir().unwrap();
        let locations: Vec<_> = zones.iter().copied().map(create_location).collect();
        let mut config = create_deployment(&directory, &locations).unwrap();
        edit_config(&mut config);
        let client = connect_client(&config.to_operator_config());
        let mut deployment = Self { config, client, nodes: BTreeMap::new(), directory };
        (0..zones.len() as u16).for_each(|id| deployment.start_node(id));
        deployment.wait_until_settled();
        deployment
    }

    fn start_node(&mut self, id: u16) {
        let builder = DeploymentNode::builder(&self.config, NodeId(id));
        self.nodes.insert(id, builder.register_state_machine(PlainLog::default).start().unwrap());
    }

    fn add_node(&mut self, zone: u8) -> u16 {
        let id = self.config.add_node(create_location(zone), self.directory.path()).unwrap().0;
        self.start_node(id);
        id
    }

    fn create_group(&self, name: &str, replica_count: usize) -> Result<(), ClientError> {
        self.client.create_group::<PlainLog>(name, GroupOptions { replica_count }).wait()
    }

    fn create_groups(&self, group_count: usize) -> Vec<String> {
        let names: Vec<_> = (0..group_count).map(|index| format!("topic-{index}")).collect();
        names.iter().for_each(|name| self.create_group(name, 3).unwrap());
        names
    }

    fn list_directories(&self, id: u16) -> BTreeSet<String> {
        let entries =
            fs::read_dir(self.config.nodes[usize::from(id)].data_directory.join("groups"));
        let entries = entries.into_iter().flatten();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    /// Waits until the running nodes are ready, and have all replicas and no other directories.
    fn wait_until_settled(&self) {
        wait_until("the deployment is settled", || {
            let summaries = self.client.list_nodes().wait().unwrap();
            let is_settled = summaries.iter().all(|summary| match self.nodes.get(&summary.id.0) {
                Some(node) => {
                    let status = node.get_status();
                    let counts = [status.replica_count, self.list_directories(summary.id.0).len()];
                    summary.is_running
                        && status.check_readiness().is_ok()
                        && counts == [summary.replica_count; 2]
                }
                None => summary.replica_count == 0,
            });
            (is_settled && summaries.len() == self.config.nodes.len()).then_some(())
        });
    }

    fn list_catalog_nodes(&self) -> Vec<u16> {
        let summaries = self.client.list_nodes().wait().unwrap().into_iter();
        summaries.filter(|summary| summary.has_catalog).map(|summary| summary.id.0).collect()
    }

    fn wait_for_catalog(&self, expected: &[u16]) {
        wait_until("the catalog has moved", || {
            (self.list_catalog_nodes() == expected).then_some(())
        });
    }

    fn wait_for_zones(&self, name: &str, expected: &[u8]) {
        wait_until("the group has moved", || {
            let members = self.client.find_route(name).wait().unwrap().members;
            let mut zones: Vec<_> = members.iter().map(|member| member.zone).collect();
            zones.sort_unstable();
            (zones == expected).then_some(())
        });
    }

    fn drain_node(&mut self, id: u16) {
        self.client.drain_node(NodeId(id)).wait().unwrap();
        wait_until("the node is removed", || {
            let summaries = self.client.list_nodes().wait().unwrap();
            (summaries[usize::from(id)].record.state == NodeState::Removed).then_some(())
        });
        let result = self.nodes.remove(&id).unwrap().wait();
        assert!(
            matches!(result, Err(NodeError::Refused(CatalogError::RemovedNode(_)))),
            "{result:?}"
        );
        assert_eq!(self.list_directories(id), BTreeSet::new());
    }
}

#[track_caller]
fn expect_message<T>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.err().expect("the call has succeeded").to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn groups_are_created_opened_and_deleted_by_name() {
    let deployment = TestDeployment::start(&[0, 1, 2], |_| {});
    let client = &deployment.client;
    let logs = ["first", "second"].map(|name| {
        deployment.create_group(name, 3).unwrap();
        let log = LogClient::new(client.open_group(name).wait().unwrap());
        log.append(name).wait().unwrap();
        log
    });
    deployment.create_group("first", 3).unwrap();
    assert_eq!(read_log(client, "first"), ["first"]);

    let unprivileged_client = connect_client(&deployment.config);
    expect_message(
        unprivileged_client.delete_group("first").wait(),
        "needs an operator certificate",
    );
    client.delete_group("first").wait().unwrap();
    expect_message(client.open_group("first").wait(), "\"first\" does not exist, or was deleted");
    expect_message(client.delete_group("first").wait(), "\"first\" does not exist, or was deleted");
    deployment.wait_until_settled();
    assert_eq!(deployment.list_directories(0).len(), 2);

    unprivileged_client.create_group::<PlainLog>("first", GroupOptions::default()).wait().unwrap();
    expect_message(logs[0].append("late").wait(), "was deleted");
    assert_eq!(read_log(client, "first"), [""; 0]);
    assert_eq!(read_log(client, "second"), ["second"]);
}

#[test]
fn impossible_creations_name_their_cause_and_leave_nothing() {
    let deployment =
        TestDeployment::start(&[0, 1, 2], |config| config.catalog.max_replica_count = 2);
    let client = &deployment.client;
    expect_message(deployment.create_group("a b", 3), "the group name \"a b\" is invalid");
    expect_message(deployment.create_group("wide", 4), "it needs 4 usable nodes");
    let creation = client.create_named_group("other", "queue", GroupOptions::default());
    expect_message(creation.wait(), "nodes [0, 1, 2] do not have its state machine");
    deployment.create_group("last", 3).unwrap();
    expect_message(deployment.create_group("last", 1), "already exists, with 3 replicas");
    expect_message(deployment.create_group("full", 3), "have reached catalog.max_replica_count");

    client.delete_group("last").wait().unwrap();
    deployment.wait_until_settled();
    assert_eq!(client.list_groups("").wait().unwrap(), []);
}

#[test]
fn catalog_and_groups_follow_a_deployment_from_one_node_to_three_zones() {
    let mut deployment = TestDeployment::start(&[0], |_| {});
    [0, 0].into_iter().for_each(|zone| _ = deployment.add_node(zone));
    deployment.wait_for_catalog(&[0, 1, 2]);
    let load = Load::start(&deployment.client, &deployment.create_groups(1));
    deployment.add_node(1);
    deployment.wait_until_settled();
    expect_message(
        deployment.create_group("other", 3),
        "it needs 4 usable nodes that are spread evenly over 2 zones",
    );
    deployment.add_node(1);
    deployment.wait_for_zones("topic-0", &[0, 0, 1, 1]);
    deployment.wait_for_catalog(&[0, 1, 3, 4]);
    deployment.wait_until_settled();
    deployment.nodes.remove(&4);
    load.wait_for_progress();
    deployment.start_node(4);
    deployment.add_node(2);
    deployment.wait_for_zones("topic-0", &[0, 1, 2]);
    deployment.wait_for_catalog(&[0, 1, 3, 4, 5]);
    deployment.drain_node(3);
    assert_eq!(deployment.list_catalog_nodes(), [0, 4, 5]);
    load.verify_records(&deployment.client);
}

#[test]
fn catalog_shrinks_if_no_node_can_replace_its_dead_replicas() {
    let mut deployment =
        TestDeployment::start(&[0; 5], |config| config.catalog.replacement_timeout_s = 5);
    deployment.nodes.retain(|&id, _| id >= 2);
    deployment.wait_for_catalog(&[2, 3, 4]);
    deployment.nodes.remove(&2);
    deployment.create_group("after", 1).unwrap();
}

#[test]
fn node_that_cannot_start_a_replica_is_avoided() {
    let mut deployment = TestDeployment::start(&[0, 1, 2], |_| {});
    deployment.nodes.remove(&0).unwrap().shutdown().unwrap();
    let builder = DeploymentNode::builder(&deployment.config, NodeId(0))
        .register_fallible_state_machine(|| Err::<PlainLog, _>("out of memory"));
    deployment.nodes.insert(0, builder.start().unwrap());
    deployment.wait_until_settled();
    expect_message(
        deployment.create_group("new", 3),
        "nodes [0] have just failed to create a replica",
    );
    deployment.add_node(0);
    deployment.wait_until_settled();
    deployment.create_group("new", 3).unwrap();
    assert!(deployment.client.find_route("new").wait().unwrap().find_member(NodeId(3)).is_some());

    // Node 0 then has as few replicas as node 4 and a lower id, so it is the first target of the drain.
    deployment.add_node(0);
    deployment.wait_until_settled();
    deployment.create_group("other", 3).unwrap();
    wait_until("node 0 is usable again", || {
        let report = deployment.client.list_nodes().wait().unwrap().swap_remove(0).record.report?;
        (!report.has_creation_failure).then_some(())
    });
    deployment.drain_node(3);
    assert!(deployment.client.find_route("new").wait().unwrap().find_member(NodeId(4)).is_some());
}

#[test]
fn groups_restart_and_commit_without_the_catalog() {
    // The catalog is on the nodes 0 to 4, and the second group on the nodes 5 to 7.
    let mut deployment = TestDeployment::start(&[0; 8], |_| {});
    let names = deployment.create_groups(1);
    let route = deployment.client.find_route(&names[0]).wait().unwrap();
    assert!(route.members.iter().all(|member| member.node.0 >= 5), "{route:?}");
    let load = Load::start(&deployment.client, &names);
    deployment.nodes.clear();
    (5..8).for_each(|id| deployment.start_node(id));
    load.wait_for_progress();
    expect_message(
        deployment.nodes[&5].get_status().check_readiness(),
        "has not reached the catalog",
    );
    (0..5).for_each(|id| deployment.start_node(id));
    deployment.wait_until_settled();
    load.verify_records(&deployment.client);
}

#[test]
fn each_node_in_turn_is_erased_and_copies_its_groups() {
    let mut deployment = TestDeployment::start(&[0, 1, 2], |_| {});
    let load = Load::start(&deployment.client, &deployment.create_groups(3));
    for id in 0..3 {
        deployment.nodes.remove(&id);
        fs::remove_dir_all(&deployment.config.nodes[usize::from(id)].data_directory).unwrap();
        load.wait_for_progress();
        deployment.start_node(id);
        deployment.wait_until_settled();
    }
    load.verify_records(&deployment.client);
}

#[test]
fn all_nodes_are_replaced_under_load() {
    let mut deployment = TestDeployment::start(&[0, 1, 2], |_| {});
    let mut names = deployment.create_groups(3);
    deployment.create_group("single", 1).unwrap();
    names.push("single".to_owned());
    let load = Load::start(&deployment.client, &names);
    let idle_log = LogClient::new(deployment.client.open_group(&names[0]).wait().unwrap());
    for id in 0..3 {
        deployment.add_node(id as u8);
        deployment.drain_node(id);
        deployment.wait_until_settled();
    }
    assert_eq!(idle_log.read_records(vsrlog::OpNumber(1), 1).wait().unwrap()[0].body, "topic-0 0");
    load.verify_records(&connect_client(&deployment.config));
}

#[test]
fn replicas_of_a_dead_node_are_replaced_and_it_rejoins_with_any_disk() {
    let mut deployment = TestDeployment::start(&[0, 1, 2, 0], |config| {
        config.catalog.replacement_timeout_s = 5;
        // A removed replica keeps running for 32 suspicion timeouts.
        (config.protocol.heartbeat_interval_ms, config.protocol.suspicion_timeout_ms) = (100, 400);
    });
    let load = Load::start(&deployment.client, &deployment.create_groups(5));
    deployment.nodes.remove(&0);
    let (directory, old_copy) = (
        deployment.config.nodes[0].data_directory.clone(),
        deployment.directory.path().join("copy"),
    );
    expect_success(Command::new("cp").arg("-a").args([&directory, &old_copy]));
    deployment.wait_until_settled();
    assert_eq!(deployment.list_directories(3).len(), 6);

    deployment.start_node(0);
    wait_until("replicas and primaries are balanced", || {
        let statuses: Vec<_> = deployment.nodes.values().map(DeploymentNode::get_status).collect();
        let is_balanced = statuses.iter().map(|status| status.replica_count).eq([3, 6, 6, 3])
            && statuses.iter().all(|status| (1..=2).contains(&status.primary_count));
        is_balanced.then_some(())
    });
    deployment.wait_until_settled();

    // Each replica of the old copy has moved, and some have come back with other ids.
    deployment.nodes.remove(&0);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(old_copy, directory).unwrap();
    deployment.start_node(0);
    deployment.wait_until_settled();
    load.verify_records(&deployment.client);
}
