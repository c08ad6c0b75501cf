//! Prints the size of a catalog with 100 nodes, and the time of its queries, for up to 33,000 groups, or about 1,000 replicas on each.

use std::time::{Duration, Instant};

use vsrlog_catalog::{
    Answer, CATALOG_NAME, Catalog, GroupSpecification, NodeLocation, NodeReport, Query, Request,
};
use vsrlog_format::route::{GroupRoute, NodeId};
use vsrlog_format::types::{ClientRole, ReplicaId};

const NODE_COUNT: u16 = 100;
const BATCH_SIZE: usize = 50;

fn submit_request(catalog: &mut Catalog, request: Request) {
    catalog
        .execute_request(Duration::ZERO, ClientRole::Operator, request)
        .expect("the request is valid");
}

fn create_location(node: u16) -> NodeLocation {
    NodeLocation { address: format!("node-{node}.example.com:7400"), zone: (node % 3) as u8 }
}

fn create_plan_query(nonce: usize) -> Query {
    Query::PlanChanges { replacement_timeout: Duration::MAX, nonce: nonce as u128 }
}

fn create_groups(catalog: &mut Catalog, first_index: usize) {
    for index in first_index..first_index + BATCH_SIZE {
        let specification = GroupSpecification { state_machine: "log".into(), replica_count: 3 };
        submit_request(
            catalog,
            Request::CreateGroup { name: format!("tenant-{index}"), specification },
        );
    }
    let Answer::Plan(requests) = catalog.execute_query(create_plan_query(first_index)) else {
        unreachable!()
    };
    for request in requests {
        if let Request::PlaceGroup { group_id, members, .. } = request.clone() {
            submit_request(catalog, request);
            for (_, node) in members {
                submit_request(catalog, Request::ConfirmFormation { group_id, node });
            }
        }
    }
}

/// Returns the shortest of 20 runs.
fn measure_query(catalog: &Catalog, query: &Query) -> Duration {
    let measure_once = |_| {
        let start_time = Instant::now();
        std::hint::black_box(catalog.execute_query(query.clone()));
        start_time.elapsed()
    };
    (0..20).map(measure_once).min().unwrap_or_default()
}

fn main() {
    let mut catalog = Catalog::default();
    let members = vec![create_location(0).to_member(ReplicaId(0), NodeId(0))];
    let route =
        GroupRoute { group_id: 1.into(), name: CATALOG_NAME.into(), generation: 0, members };
    submit_request(
        &mut catalog,
        Request::Initialize { route, nodes: [].into(), is_rebuilt: false },
    );
    for node in 0..NODE_COUNT {
        let report = NodeReport {
            state_machines: ["log".into()].into(),
            max_replica_count: usize::MAX,
            has_disk_space: true,
            ..NodeReport::default()
        };
        let (node, location) = (NodeId(node), create_location(node));
        submit_request(&mut catalog, Request::ReportNode { node, location, report });
    }
    for group_count in (BATCH_SIZE..=33_000).step_by(BATCH_SIZE) {
        create_groups(&mut catalog, group_count - BATCH_SIZE);
        if [1_000, 10_000, 33_000].contains(&group_count) {
            let size =
                vsrlog_value::encode_value(&catalog, Vec::new()).expect("it has an encoding").len();
            // Each group has taken five generations, so this asks for the last batch.
            let generation = 5 * (group_count - BATCH_SIZE) as u64;
            let poll = Query::ListAssignments { node: NodeId(1), generation };
            let [plan_time, poll_time] =
                [create_plan_query(0), poll].map(|query| measure_query(&catalog, &query));
            println!(
                "{group_count} groups: {} KiB, plan {plan_time:?}, poll after a change {poll_time:?}",
                size >> 10
            );
        }
    }
}
