//! The periodic calls of a node to the catalog.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use vsrlog_catalog::{
    Answer, Assignments, CatalogError, HEARTBEAT_INTERVAL, LoadReporter, NodeReport, Query, Request,
};
use vsrlog_format::quorum::Membership;

use super::NodeContext;
use crate::client::{ClientError, reject_answer};

const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// One change is usually followed by others within this time.
const ACTIVITY_DURATION: Duration = Duration::from_secs(1);
/// A node gets no new replicas for this long after it has failed to create one.
const FAILURE_DURATION: Duration = Duration::from_secs(10);
/// A plan examines every group, and delays the catalog's requests, so the pause after it is this many times as long.
const PLAN_INTERVAL_FACTOR: u32 = 4;

/// Returns the time until the next poll, if the last change was at `change_time`.
pub(super) fn select_poll_interval(change_time: Instant) -> Duration {
    if change_time.elapsed() < ACTIVITY_DURATION {
        ACTIVE_POLL_INTERVAL
    } else {
        IDLE_POLL_INTERVAL
    }
}

/// Sends heartbeats until the catalog refuses the node.
pub(super) async fn send_heartbeats(context: &Arc<NodeContext>) -> CatalogError {
    let (node, mut is_failing) = (context.id, false);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut load_reporter = LoadReporter::default();
    let mut locations = context.config.iter_node_locations();
    let (_, location) = locations.find(|&(id, _)| id == node).expect("the node has started");
    loop {
        let (status, disk_context) = (context.status.borrow().clone(), Arc::clone(context));
        let measurement =
            tokio::task::spawn_blocking(move || disk_context.directories.has_disk_space());
        let failure_time = *context.creation_failure_time.borrow();
        let report = NodeReport {
            boot_id: context.boot_id,
            state_machines: context.state_machines.list_names(),
            max_replica_count: context.config.catalog.max_replica_count,
            has_disk_space: measurement.await.unwrap_or(false),
            has_creation_failure: failure_time
                .is_some_and(|time| time.elapsed() < FAILURE_DURATION),
            primary_count: status.primary_count,
            unready_count: status.unready_replicas.len(),
            saved_generation: status.saved_generation,
            load: load_reporter.create_report(core_count, status.loads),
        };
        let request = Request::ReportNode { node, location: location.clone(), report };
        match context.catalog.submit_request(&request).await {
            Ok(()) if std::mem::take(&mut is_failing) => {
                tracing::info!(node = node.0, "the catalog is available");
            }
            Err(ClientError::Catalog(error)) => return error,
            Err(error) if !std::mem::replace(&mut is_failing, true) => {
                tracing::warn!(
                    node = node.0,
                    "the catalog is unavailable, and groups continue: {error}"
                );
            }
            _ => {}
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Submits `requests`, and answers `query` after `delay`.
pub(super) async fn read_assignments(
    context: Arc<NodeContext>,
    requests: Vec<Request>,
    query: Query,
    delay: Duration,
) -> Result<Assignments, ClientError> {
    sleep(delay).await;
    for request in &requests {
        context.catalog.submit_request(request).await?;
    }
    match context.catalog.read_answer(&query).await? {
        Answer::Assignments(assignments) => Ok(assignments),
        answer => Err(reject_answer(&answer)),
    }
}

/// Submits the planned changes while `catalog_membership` says that this node has the catalog's primary. It does no harm
/// if two nodes believe that.
pub(super) async fn submit_plans(
    context: &NodeContext,
    catalog_membership: watch::Receiver<Option<Membership>>,
) -> Infallible {
    let (mut change_time, mut is_initialized) = (Instant::now(), false);
    let mut plan_duration = Duration::ZERO;
    loop {
        let min_interval = std::mem::take(&mut plan_duration) * PLAN_INTERVAL_FACTOR;
        sleep(select_poll_interval(change_time).max(min_interval.min(HEARTBEAT_INTERVAL))).await;
        let Some(membership) = catalog_membership.borrow().clone() else { continue };
        if !is_initialized {
            let route =
                context.config.list_catalog_routes(|_| true)[0].with_membership(&membership);
            let nodes = context.config.iter_node_locations().collect();
            let is_rebuilt = context.config.catalog.id.is_some();
            let request = Request::Initialize { route, nodes, is_rebuilt };
            let result = context.catalog.submit_request(&request).await;
            is_initialized = matches!(result, Ok(()) | Err(ClientError::Catalog(_)));
        }
        let replacement_timeout = Duration::from_secs(context.config.catalog.replacement_timeout_s);
        let query = Query::PlanChanges { replacement_timeout, nonce: rand::random() };
        let start_time = Instant::now();
        // The heartbeats report an unavailable catalog.
        let Ok(Answer::Plan(requests)) = context.catalog.read_answer(&query).await else {
            continue;
        };
        plan_duration = start_time.elapsed();
        let results =
            join_all(requests.iter().map(|request| context.catalog.submit_request(request)));
        for (request, _) in requests.iter().zip(results.await).filter(|(_, result)| result.is_ok())
        {
            tracing::info!(?request, "changed the catalog");
            change_time = Instant::now();
        }
    }
}
