//! The errors that the catalog gives to clients and nodes, and the paging of its answers.

use std::time::Duration;

use vsrlog_catalog::{
    Answer, CATALOG_NAME, Catalog, CatalogError, GroupLookup, GroupSpecification, NodeLocation,
    NodeReport, Query, Reconciler, Request, SILENCE_TIMEOUT, select_catalog_nodes,
};
use vsrlog_format::route::{GroupRoute, NodeId};
use vsrlog_format::types::{BootId, ClientRole, Epoch, ReplicaId};

struct Fixture {
    catalog: Catalog,
    time: Duration,
}

fn create_location(node: u16) -> NodeLocation {
    NodeLocation { address: format!("host-{node}:7400"), zone: node as u8 }
}

fn create_request(name: &str, state_machine: &str, replica_count: usize) -> Request {
    let specification = GroupSpecification { state_machine: state_machine.into(), replica_count };
    Request::CreateGroup { name: name.into(), specification }
}

impl Fixture {
    /// Has three nodes in three zones, of which node 0 runs the catalog.
    fn new() -> Self {
        let mut fixture = Self { catalog: Catalog::default(), time: Duration::ZERO };
        let members = vec![create_location(0).to_member(ReplicaId(0), NodeId(0))];
        let route =
            GroupRoute { group_id: 1.into(), name: CATALOG_NAME.into(), generation: 0, members };
        fixture
            .submit_request(Request::Initialize { route, nodes: [].into(), is_rebuilt: false })
            .unwrap();
        (0..3).for_each(|node| fixture.report_node(node, |_| {}));
        fixture
    }

    fn submit_request(&mut self, request: Request) -> Result<(), CatalogError> {
        self.catalog.execute_request(self.time, ClientRole::Operator, request)
    }

    fn report_node(&mut self, node: u16, edit: impl FnOnce(&mut NodeReport)) {
        let mut report = NodeReport {
            state_machines: ["log".into()].into(),
            max_replica_count: 1_000,
            has_disk_space: true,
            ..NodeReport::default()
        };
        edit(&mut report);
        let (node, location) = (NodeId(node), create_location(node));
        self.submit_request(Request::ReportNode { node, location, report }).unwrap();
    }

    fn look_up_name(&self, name: &str) -> Result<GroupLookup, CatalogError> {
        match self.catalog.execute_query(Query::FindName(name.into())) {
            Answer::Lookup(result) => result,
            answer => panic!("unexpected {answer:?}"),
        }
    }

    fn create_active_group(&mut self, name: &str) {
        self.submit_request(create_request(name, "log", 3)).unwrap();
        let query = Query::PlanChanges { replacement_timeout: Duration::MAX, nonce: 7 };
        let Answer::Plan(requests) = self.catalog.execute_query(query) else { panic!() };
        let Request::PlaceGroup { group_id, .. } = requests[0] else { panic!("{requests:?}") };
        self.submit_request(requests[0].clone()).unwrap();
        for node in (0..3).map(NodeId) {
            self.submit_request(Request::ConfirmFormation { group_id, node }).unwrap();
        }
    }
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    let mut fixture = Fixture::new();
    fixture.create_active_group("orders");
    fixture.create_active_group("old");
    fixture.submit_request(Request::DeleteGroup { name: "old".into() }).unwrap();
    let expected_catalog = fixture.catalog.clone();
    let (node, location, report) = (NodeId(1), create_location(2), NodeReport::default());
    for (request, expected) in [
        (create_request("a b", "log", 3), "the group name \"a b\" is invalid"),
        (create_request("new", "log", 0), "replica_count is 0, expected 1 to 9"),
        (
            create_request("orders", "log", 1),
            "already exists, with 3 replicas of the state machine \"log\"",
        ),
        (Request::DeleteGroup { name: CATALOG_NAME.into() }, "the group name \"\" is invalid"),
        (Request::DeleteGroup { name: "other".into() }, "the deployment has no group \"other\""),
        (Request::DeleteGroup { name: "old".into() }, "the deployment has no group \"old\""),
        (Request::WithdrawGroup { name: "orders".into() }, "the catalog has changed"),
        (
            Request::SetDraining { node: NodeId(9), is_draining: true },
            "the deployment has no node 9",
        ),
        (Request::RemoveNode { node }, "the catalog has changed"),
        (
            Request::ReportNode { node, location, report },
            "node 1 has the address host-1:7400 and zone 1",
        ),
    ] {
        let message = fixture.submit_request(request).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let deletion = Request::DeleteGroup { name: "orders".into() };
    let result = fixture.catalog.execute_request(fixture.time, ClientRole::Client, deletion);
    assert_eq!(result, Err(CatalogError::NotPermitted));
    assert_eq!(fixture.submit_request(create_request("orders", "log", 3)), Ok(()));
    assert_eq!(fixture.catalog, expected_catalog);
}

#[test]
fn shortage_names_the_obstacle_of_each_node() {
    let mut fixture = Fixture::new();
    fixture.time += 2 * SILENCE_TIMEOUT;
    fixture.report_node(0, |report| report.max_replica_count = 1);
    fixture.report_node(1, |report| report.has_disk_space = false);
    fixture.report_node(3, |report| report.state_machines.clear());
    (4..6).for_each(|node| fixture.report_node(node, |_| {}));
    fixture.submit_request(Request::SetDraining { node: NodeId(4), is_draining: true }).unwrap();
    fixture.submit_request(create_request("new", "log", 3)).unwrap();
    let Ok(GroupLookup::Pending(Some(shortage))) = fixture.look_up_name("new") else { panic!() };
    assert_eq!(
        shortage.to_string(),
        "it needs 3 usable nodes that are spread evenly over 6 zones; nodes [5] are usable; nodes [2] are not running \
         or not reachable; nodes [4] are draining; nodes [0] have reached catalog.max_replica_count; nodes [1] lack \
         disk space; nodes [3] do not have its state machine"
    );
    fixture.submit_request(Request::WithdrawGroup { name: "new".into() }).unwrap();
    assert_eq!(fixture.look_up_name("new"), Err(CatalogError::UnknownGroup("new".into())));
}

#[test]
fn pages_cover_every_group_once() {
    let mut fixture = Fixture::new();
    let expected: Vec<_> = (0..600).map(|index| format!("b/{index:03}")).collect();
    expected
        .iter()
        .map(String::as_str)
        .chain(["a", "c"])
        .for_each(|name| fixture.create_active_group(name));
    let mut names = Vec::<String>::new();
    loop {
        let (prefix, after_name) = ("b/".into(), names.last().cloned().unwrap_or_default());
        match fixture.catalog.execute_query(Query::ListGroups { prefix, after_name }) {
            Answer::Groups(groups) if groups.is_empty() => break,
            Answer::Groups(groups) => {
                names.extend(groups.into_iter().map(|group| group.route.name))
            }
            answer => panic!("unexpected {answer:?}"),
        }
    }
    assert_eq!(names, expected);

    let mut reconciler = Reconciler::new(NodeId(1), BootId(1), Vec::new());
    let Answer::Assignments(page) = Catalog::default().execute_query(reconciler.create_query())
    else {
        panic!()
    };
    reconciler.handle_assignments(page);
    assert!(!reconciler.is_synchronized());
    while !reconciler.is_synchronized() {
        let Answer::Assignments(page) = fixture.catalog.execute_query(reconciler.create_query())
        else {
            panic!()
        };
        reconciler.handle_assignments(page);
    }
    assert_eq!(reconciler.get_groups().len(), 603);
}

#[test]
fn catalog_is_spread_over_zones() {
    let cases: [(&[u8], &[u16]); 6] = [
        (&[0, 0], &[0]),
        (&[0, 0, 0, 0], &[0, 1, 2]),
        (&[0, 0, 1, 1, 2, 2], &[0, 2, 4, 1, 3]),
        (&[0, 0, 0, 1, 1], &[0, 3, 1, 4]),
        (&[0, 0, 0, 1, 2], &[0, 3, 4]),
        // Node 15 would have the replica id of node 0.
        (&[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 2], &[0, 14, 16]),
    ];
    for (zones, expected) in cases {
        assert_eq!(Vec::from_iter(select_catalog_nodes(zones).iter().map(|node| node.0)), expected);
    }
}

#[test]
fn move_for_balance_yields_to_the_replacement_of_another_member() {
    let mut fixture = Fixture::new();
    fixture.create_active_group("orders");
    fixture.report_node(3, |_| {});
    let Ok(GroupLookup::Placed(group)) = fixture.look_up_name("orders") else { panic!() };
    let (group_id, generation) = (group.route.group_id, group.route.generation);
    let (sources, targets) = (vec![NodeId(1)], vec![(ReplicaId(3), NodeId(3))]);
    fixture.submit_request(Request::StartMove { group_id, generation, sources, targets }).unwrap();
    for (node, is_draining, expected) in [(2, false, false), (2, true, true), (1, true, false)] {
        fixture.submit_request(Request::SetDraining { node: NodeId(node), is_draining }).unwrap();
        let query = Query::PlanChanges { replacement_timeout: Duration::MAX, nonce: 7 };
        let Answer::Plan(requests) = fixture.catalog.execute_query(query) else { panic!() };
        let is_cancelled =
            requests.iter().any(|request| matches!(request, Request::CancelMove { .. }));
        assert_eq!(is_cancelled, expected, "node {node}: {requests:?}");
    }
}

#[test]
fn move_to_a_node_with_an_unconfirmed_tombstone_is_refused() {
    let mut fixture = Fixture::new();
    fixture.create_active_group("orders");
    fixture.report_node(3, |_| {});
    let find_group = |fixture: &Fixture| match fixture.look_up_name("orders") {
        Ok(GroupLookup::Placed(group)) => group,
        result => panic!("unexpected {result:?}"),
    };
    let start_move = |fixture: &mut Fixture, source, replica, target| {
        let GroupRoute { group_id, generation, .. } = find_group(fixture).route;
        let (sources, targets) = (vec![NodeId(source)], vec![(ReplicaId(replica), NodeId(target))]);
        fixture.submit_request(Request::StartMove { group_id, generation, sources, targets })
    };
    start_move(&mut fixture, 1, 3, 3).unwrap();
    let group = find_group(&fixture);
    let (group_id, move_id) = (group.route.group_id, group.find_move().unwrap().id);
    let request = Request::FinishMove { group_id, move_id, is_moved: true, epoch: Epoch(3) };
    fixture.submit_request(request).unwrap();
    assert_eq!(start_move(&mut fixture, 2, 4, 1), Err(CatalogError::Outdated));

    let (node, generation) = (NodeId(1), find_group(&fixture).tombstones[&NodeId(1)]);
    fixture.submit_request(Request::ConfirmDeletion { group_id, node, generation }).unwrap();
    assert_eq!(start_move(&mut fixture, 2, 4, 1), Ok(()));
}

#[test]
fn groups_that_are_created_in_equal_batches_do_not_share_nodes_by_their_index() {
    let mut fixture = Fixture::new();
    (3..24).for_each(|node| fixture.report_node(node, |_| {}));
    let mut first_nodes = std::collections::BTreeSet::new();
    for batch in 0..8 {
        for index in 0..24 {
            fixture.submit_request(create_request(&format!("{index}/{batch}"), "log", 1)).unwrap();
        }
        let query = Query::PlanChanges { replacement_timeout: Duration::MAX, nonce: batch };
        let Answer::Plan(requests) = fixture.catalog.execute_query(query) else { panic!() };
        for request in requests {
            if let Request::PlaceGroup { name, members, .. } = &request {
                first_nodes.extend(name.starts_with("0/").then_some(members[0].1));
                fixture.submit_request(request).unwrap();
            }
        }
    }
    assert!(first_nodes.len() > 4, "{first_nodes:?}");
}
