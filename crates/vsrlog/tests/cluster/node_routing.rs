//! Groups that move between nodes, and the clients that follow them.

use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use vsrlog::errors::FatalError;
use vsrlog::node::{
    GroupRoute, Node, NodeId, RouteFuture, RouteSource, Router, format_group, generate_group_id,
};
use vsrlog::testing::{TEST_TIMEOUT, find_free_address};
use vsrlog::{
    Client, ClientError, Config, Connector, Execution, Replica, ReplicaError, ReplicaId,
    ReplicaLocation,
};
use vsrlog_transport::{CertificateAuthority, Identity};

use crate::fixture::{
    RequestCounter, commit_requests, create_client_options, get_count, wait_until,
};
use crate::node::{ALL_NODES, Deployment, connect_client};

/// A running group, and an operator of it that has the certificate of a node.
struct Group {
    route: GroupRoute,
    replicas: Vec<(NodeId, Replica)>,
    operator: Client,
}

impl Group {
    async fn create(deployment: &Deployment, name: &str, nodes: &[NodeId]) -> Self {
        let route = deployment.config.create_route(generate_group_id(), name, nodes).unwrap();
        let operator_config = deployment.config.to_node_client_config(nodes[0]).unwrap();
        let operator_config = operator_config.to_group_config(&route).unwrap();
        let connector = Connector::new(&operator_config, create_client_options()).unwrap();
        let operator = connector.connect_in_background().unwrap();
        let mut group = Self { route, replicas: Vec::new(), operator };
        for &node in nodes {
            format_group(&group.to_config(deployment), node).unwrap();
            group.start_replica(deployment, &group.to_config(deployment), node);
        }
        group
    }

    fn to_config(&self, deployment: &Deployment) -> Config {
        let mut config = deployment.config.to_group_config(&self.route).unwrap();
        // A removed replica stops after 32 of these timeouts.
        (config.protocol.heartbeat_interval_ms, config.protocol.suspicion_timeout_ms) = (20, 200);
        config
    }

    fn start_replica(&mut self, deployment: &Deployment, config: &Config, node: NodeId) {
        self.replicas
            .push((node, deployment.start_replica(config, node, RequestCounter::default())));
    }

    fn take_replica(&mut self, node: NodeId) -> Replica {
        let index = self.replicas.iter().position(|(other, _)| *other == node).unwrap();
        self.replicas.remove(index).1
    }

    /// Replaces the member on `old_node` by one on `new_node` that has the lowest unused id.
    async fn move_member(&mut self, deployment: &Deployment, old_node: NodeId, new_node: NodeId) {
        let is_unused =
            |id: &ReplicaId| self.route.members.iter().all(|member| member.replica != *id);
        let (old_id, new_id) = (
            self.route.find_member(old_node).unwrap().replica,
            (0..).map(ReplicaId).find(is_unused).unwrap(),
        );
        let address =
            deployment.config.create_route_member(new_id, new_node).unwrap().to_member_address();
        let membership = self.operator.add_standby(new_id, Some(&address), 0).await.unwrap();
        self.route = self.route.with_membership(&membership);
        self.start_replica(deployment, &self.to_config(deployment), new_node);
        self.operator.wait_until_caught_up(new_id, |_| {}).await.unwrap();
        self.operator.replace_voter(old_id, new_id, false).await.unwrap();
        self.route =
            self.route.with_membership(&self.operator.remove_standby(old_id).await.unwrap());
        self.route.generation += 1;
    }
}

async fn wait_for_removal(replica: Replica) {
    let result = tokio::time::timeout(TEST_TIMEOUT, replica.wait_async()).await.unwrap();
    assert!(matches!(result, Err(ReplicaError::Fatal(FatalError::Removed { .. }))), "{result:?}");
}

fn load_authority(config: &Config) -> CertificateAuthority {
    CertificateAuthority::load(&config.authority_certificate, &config.authority_key).unwrap()
}

/// Starts a node of which the configurations of the running ones know nothing.
fn add_node(deployment: &mut Deployment) -> NodeId {
    let (id, config) = (NodeId(deployment.nodes.len() as u16), &mut deployment.config);
    config.nodes.push(ReplicaLocation::new(find_free_address().unwrap(), 0).into());
    config.complete_paths(deployment.directory.path());
    let (entry, issued) = (
        &config.nodes[id.to_index()],
        load_authority(config).issue_certificate(&Identity::Node(id)),
    );
    issued.unwrap().save(&entry.certificate, &entry.key).unwrap();
    deployment.nodes.push(Node::start(config, id).unwrap());
    id
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_whose_ids_share_a_driver_connect_only_to_those_with_a_common_group() {
    let deployment = Deployment::start(32);
    let node_lists = [[0, 15, 30], [1, 16, 31], [0, 16, 31]].map(|ids| ids.map(NodeId));
    let groups = node_lists.map(|nodes| deployment.create_group(&nodes));
    let [_first, _second, third] =
        groups.each_ref().map(|group| deployment.start_group(group, RequestCounter::default));
    let clients = join_all(groups.iter().map(connect_client)).await;
    join_all((10..).zip(&clients).map(|(count, client)| commit_requests(client, 0, count))).await;
    let has_peers = |node: usize, peers: &[u16]| {
        deployment.nodes[node].list_connected_nodes().iter().map(|peer| &peer.0).eq(peers)
    };
    wait_until("the members are connected", || {
        has_peers(0, &[15, 16, 30, 31]) && has_peers(31, &[0, 1, 16])
    })
    .await;
    assert!(has_peers(2, &[]));

    drop(third);
    wait_until("the unused connections are closed", || {
        has_peers(0, &[15, 30]) && has_peers(31, &[1, 16])
    })
    .await;
    join_all((10..).zip(&clients[..2]).map(|(count, client)| commit_requests(client, count, 1)))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn group_moves_under_load_to_nodes_that_have_joined_and_reuses_its_replica_ids() {
    let mut deployment = Deployment::start(3);
    let mut group = Group::create(&deployment, "moving", &ALL_NODES).await;
    let client = connect_client(&group.to_config(&deployment)).await;
    let new_nodes = [(); 3].map(|()| add_node(&mut deployment));
    let is_moved = std::cell::Cell::new(false);
    let move_group = async {
        for (old_node, new_node) in ALL_NODES.into_iter().zip(new_nodes) {
            group.move_member(&deployment, old_node, new_node).await;
        }
        is_moved.set(true);
    };
    let commit_until_moved = async {
        let mut count = 0;
        while !is_moved.get() {
            commit_requests(&client, count, 20).await;
            count += 20;
        }
        count
    };
    let ((), count) = tokio::join!(move_group, commit_until_moved);
    assert!(group.route.members.iter().map(|member| member.replica.0).eq([0, 1, 3]));
    join_all(ALL_NODES.map(|node| wait_for_removal(group.take_replica(node)))).await;
    wait_until("the previous nodes have no connections", || {
        deployment.nodes[..3].iter().all(|node| node.list_connected_nodes().is_empty())
    })
    .await;
    commit_requests(&client, count, 20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_missed_a_move_learn_it_from_nodes_that_their_route_lacks() {
    let deployment = Deployment::start(7);
    let nodes = [0, 1, 2, 3, 4].map(NodeId);
    let mut group = Group::create(&deployment, "moving", &nodes).await;
    let old_config = group.to_config(&deployment);
    commit_requests(&group.operator, 0, 10).await;
    // The first is removed, and its id is reused. The second stays a member.
    let [removed_node, lagging_node] = [NodeId(0), NodeId(4)];
    for node in [removed_node, lagging_node] {
        group.take_replica(node).shutdown_async().await.unwrap();
    }
    group.move_member(&deployment, removed_node, NodeId(5)).await;
    group.move_member(&deployment, NodeId(1), NodeId(6)).await;
    assert_eq!(group.route.find_member(NodeId(6)).unwrap().replica, ReplicaId(0));
    group.start_replica(&deployment, &old_config, removed_node);
    commit_requests(&group.operator, 10, 10).await;
    wait_for_removal(group.take_replica(removed_node)).await;

    // Only the two members that the lagging replica does not know remain.
    [1, 2, 3].into_iter().for_each(|node| drop(group.take_replica(NodeId(node))));
    group.start_replica(&deployment, &old_config, lagging_node);
    wait_until("the lagging replica has the current members", || {
        let membership = group.replicas.last().unwrap().1.get_status().membership;
        group.route.with_membership(&membership) == group.route
    })
    .await;
    [2, 3].into_iter().for_each(|node| group.start_replica(&deployment, &old_config, NodeId(node)));
    commit_requests(&group.operator, 20, 10).await;
}

#[tokio::test]
async fn member_without_a_node_of_its_own_is_refused() {
    let deployment = Deployment::start(1);
    let group = Group::create(&deployment, "group", &ALL_NODES[..1]).await;
    for (address, expected) in [
        (None, "expected NODE@host:port"),
        (Some("127.0.0.1:1"), "expected NODE@host:port"),
        (Some("0@127.0.0.1:1"), "which has another member"),
    ] {
        let error = group.operator.add_standby(ReplicaId(1), address, 0).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn limited_certificate_opens_only_its_prefixes_and_reads_the_catalog() {
    let deployment = Deployment::start(1);
    let (authority, mut config) = (load_authority(&deployment.config), deployment.config.clone());
    let prefixes = ["acme/".to_owned(), "shared".to_owned()];
    let issued =
        authority.issue_limited_certificate(&Identity::Operator("acme".to_owned()), &prefixes);
    [config.client_certificate, config.client_key] =
        ["acme.pem", "acme.key"].map(|name| deployment.directory.path().join(name));
    issued.unwrap().save(&config.client_certificate, &config.client_key).unwrap();
    // A renewal keeps the limit.
    let renewed = authority.renew_certificate(&config.client_certificate).unwrap();
    std::fs::write(&config.client_certificate, renewed).unwrap();

    for (name, expected) in [
        ("acme/orders", None),
        ("shared-2", None),
        ("acme", Some("none of them matches")),
        ("other/acme/orders", Some("none of them matches")),
        ("", Some("certificate")),
    ] {
        let group = Group::create(&deployment, name, &ALL_NODES[..1]).await;
        // The name in the client's route is not trusted.
        let route = GroupRoute { name: "acme/orders".to_owned(), ..group.route.clone() };
        let connector =
            Connector::new(&config.to_group_config(&route).unwrap(), create_client_options())
                .unwrap();
        let submit_request = async {
            let client = connector.connect().await?;
            client.read("").await.unwrap();
            client.submit("").await
        };
        match (submit_request.await, expected) {
            (Ok(_), None) => {}
            (Err(error), Some(expected)) => {
                assert!(error.to_string().contains(expected), "{error}")
            }
            (result, _) => panic!("{name}: {result:?}"),
        }
        commit_requests(&group.operator, expected.is_none().into(), 1).await;
    }
    for (identity, prefix) in
        [(Identity::Node(NodeId(0)), "acme"), (Identity::Client("acme".to_owned()), "")]
    {
        assert!(authority.issue_limited_certificate(&identity, &[prefix.to_owned()]).is_err());
    }
}

/// Has at most one route. Clones share it.
#[derive(Clone, Default)]
struct RouteSlot(Arc<Mutex<Option<GroupRoute>>>);

impl RouteSlot {
    fn set_route(&self, route: &GroupRoute) {
        *self.0.lock().unwrap() = Some(route.clone());
    }
}

impl RouteSource for RouteSlot {
    fn find_route<'a>(&'a self, name: &'a str) -> RouteFuture<'a> {
        Box::pin(
            async move { Ok(self.0.lock().unwrap().clone().filter(|route| route.name == name)) },
        )
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_that_missed_a_whole_move_finds_its_group_and_keeps_the_order_of_its_requests() {
    let mut deployment = Deployment::start(6);
    let (mut group, slot) =
        (Group::create(&deployment, "moving", &ALL_NODES).await, RouteSlot::default());
    slot.set_route(&group.route);
    let router = Router::new(&deployment.config, create_client_options(), slot.clone()).unwrap();
    // Connectors that have no client learn nothing of the move.
    let connectors = join_all([(); 3].map(|()| router.create_connector("moving"))).await;
    for node in ALL_NODES {
        group.move_member(&deployment, node, NodeId(node.0 + 3)).await;
    }
    let (old_route, mut count) = (slot.0.lock().unwrap().clone().unwrap(), 0);
    // The previous nodes first have removed replicas, then no replicas, and then do not run.
    for (step, connector) in connectors.into_iter().enumerate() {
        match step {
            1 => ALL_NODES.into_iter().for_each(|node| drop(group.take_replica(node))),
            2 => drop(deployment.nodes.drain(..3)),
            _ => {}
        }
        slot.set_route(&old_route);
        let client = connector.unwrap().connect_in_background().unwrap();
        let calls = Vec::from_iter((0..50).map(|_| client.submit("")));
        slot.set_route(&group.route);
        for call in calls {
            count += 1;
            assert_eq!(get_count(&call.await.unwrap()), count);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_a_deleted_group_fails_and_never_reaches_a_successor_with_its_name() {
    let (deployment, slot) = (Deployment::start(3), RouteSlot::default());
    let router = Router::new(&deployment.config, create_client_options(), slot.clone()).unwrap();
    let error = router.open_group("orders").await.unwrap_err();
    assert!(matches!(error, ClientError::UnknownGroup { .. }), "{error}");
    let error = router.open_group("../orders").await.unwrap_err();
    assert!(error.to_string().contains("is invalid"), "{error}");

    let group = Group::create(&deployment, "orders", &ALL_NODES).await;
    slot.set_route(&group.route);
    let client = router.open_group("orders").await.unwrap();
    commit_requests(&client, 0, 5).await;
    let successor = Group::create(&deployment, "orders", &ALL_NODES).await;
    slot.set_route(&successor.route);
    let successor_client = router.open_group("orders").await.unwrap();
    commit_requests(&successor_client, 0, 1).await;
    commit_requests(&client, 5, 1).await;

    drop(group);
    let error = client.submit("").await.unwrap_err();
    assert!(error.to_string().contains("was deleted"), "{error}");
    let error = client.submit("").await.unwrap_err();
    assert!(matches!(error, ClientError::UnknownGroup { .. }), "{error}");
    assert_eq!(error.get_execution(), Execution::NotExecuted);
    commit_requests(&successor_client, 1, 1).await;
}
