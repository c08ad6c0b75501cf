//! Owns the replicas of a node, asks the reconciler about each group, and runs one action for a group at a time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use vsrlog_catalog::{Action, GroupRecord, LoadMeter, LocalState, Reconciler, StoredReplica};
use vsrlog_core::FatalError;
use vsrlog_format::message::ViewChangeReason;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::ClusterId;

use super::actions::{ActionLimits, Outcome, run_action};
use super::catalog_calls::{read_assignments, select_poll_interval, send_heartbeats, submit_plans};
use super::{Command, NodeContext, NodeError, NodeStatus};
use crate::replica::{Replica, ReplicaError};

pub(super) const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// The longest time between two examinations of the replicas.
const RECONCILE_INTERVAL: Duration = Duration::from_millis(250);
/// The delay after an action that the node's records may not show yet.
const REPETITION_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A preferred primary that has given up its role for being slow would usually give it up again within this time.
const SLOW_PRIMARY_DELAY: Duration = Duration::from_secs(30);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

/// What the supervisor has of one group.
#[derive(Default)]
struct Slot {
    replica: Option<Replica>,
    /// What its directory has, once that has been read.
    stored_replica: Option<StoredReplica>,
    /// Whether its last replica has stopped because the group has removed it.
    is_removed: bool,
    is_busy: bool,
    load_meter: LoadMeter,
    /// No action starts before this time, unless the record changes.
    retry_time: Option<Instant>,
    /// The failures since the replica was last ready, and the last one's message.
    failure_count: u32,
    error: Option<String>,
    /// The action that waits for its delay, and since when the reconciler has asked for it.
    delayed_action: Option<(Action, Instant)>,
}

pub(super) struct Supervisor {
    context: Arc<NodeContext>,
    reconciler: Reconciler,
    slots: BTreeMap<ClusterId, Slot>,
    tasks: JoinSet<(ClusterId, Result<Outcome, String>)>,
    limits: Arc<ActionLimits>,
    /// Set while this node has the catalog's primary.
    catalog_membership: watch::Sender<Option<Membership>>,
}

impl Slot {
    fn record_failure(&mut self, error: String) {
        let delay = REPETITION_DELAY.saturating_mul(2_u32.saturating_pow(self.failure_count));
        self.retry_time = Some(Instant::now() + delay.min(MAX_RETRY_DELAY));
        (self.failure_count, self.error) = (self.failure_count.saturating_add(1), Some(error));
    }

    /// Discards a replica that has stopped by itself.
    fn discard_stopped_replica(&mut self, name: &str) {
        let result = self.replica.as_ref().and_then(|replica| replica.wait_async().now_or_never());
        let Some(result) = result else { return };
        let error = result.err().unwrap_or(ReplicaError::NodeStopped);
        self.is_removed = matches!(error, ReplicaError::Fatal(FatalError::Removed { .. }));
        if !self.is_removed {
            tracing::error!(
                group = name,
                "the replica has stopped, and starts again later: {error}"
            );
        }
        self.replica = None;
        self.record_failure(error.to_string());
    }
}

impl Supervisor {
    /// Returns once the node and its replicas have stopped.
    pub(super) fn run_node(
        context: Arc<NodeContext>,
        runtime: Runtime,
        mut command: watch::Receiver<Command>,
    ) -> Result<(), NodeError> {
        let mut supervisor = Self::new(Arc::clone(&context));
        let catalog_membership = supervisor.catalog_membership.subscribe();
        let result = runtime.block_on(async {
            let result = tokio::select! {
                _ = command.wait_for(|&command| command != Command::Run) => Ok(()),
                result = context.node.wait_async() => result.map_err(NodeError::Node),
                error = send_heartbeats(&context) => Err(NodeError::Refused(error)),
                never = submit_plans(&context, catalog_membership) => match never {},
                never = super::revocations::follow_revocations(&context) => match never {},
                never = supervisor.reconcile_forever() => match never {},
            };
            supervisor.tasks.abort_all();
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, context.catalog.close()).await;
            result
        });
        context.status.send_replace(NodeStatus::default());
        // The disk operations in progress end while the node still has the lock on its directory.
        drop(runtime);
        if *command.borrow() == Command::Stop {
            context.node.request_stop();
            return context.node.wait().map_err(NodeError::Node);
        }
        let shutdown_result = context.node.shutdown().map_err(NodeError::Node);
        for (group_id, slot) in &supervisor.slots {
            if let Some(Err(error)) = slot.replica.as_ref().map(Replica::wait) {
                tracing::error!(id = %group_id, "the replica has not shut down in order: {error}");
            }
        }
        result.and(shutdown_result)
    }

    fn new(context: Arc<NodeContext>) -> Self {
        let NodeContext { id, boot_id, ref config, ref directories, .. } = *context;
        if let Err(error) = directories.remove_incomplete_directories() {
            tracing::warn!("cannot remove the remains of deleted groups: {error}");
        }
        let mut records = directories.load_records();
        let catalog_id = config.derive_catalog_id();
        for record in records
            .extract_if(.., |record| record.is_catalog() && record.route.group_id != catalog_id)
        {
            let path = directories.get_path(record.route.group_id);
            tracing::warn!(
                "catalog.id has changed, so this node no longer uses {}",
                path.display()
            );
        }
        if !records.iter().any(GroupRecord::is_catalog) {
            records.extend(directories.read_catalog_record(catalog_id));
        }
        if let Some(record) = records.iter().find(|record| record.is_catalog()) {
            context.catalog.set_route(record.to_complete_route());
        }
        Self {
            reconciler: Reconciler::new(id, boot_id, records),
            context,
            slots: BTreeMap::new(),
            tasks: JoinSet::new(),
            limits: Arc::default(),
            catalog_membership: watch::Sender::new(None),
        }
    }

    async fn reconcile_forever(&mut self) -> Infallible {
        let (context, mut change_time) = (Arc::clone(&self.context), Instant::now());
        let start_poll = |reconciler: &Reconciler, requests, delay| {
            let query = reconciler.create_query();
            Box::pin(read_assignments(Arc::clone(&context), requests, query, delay))
        };
        let mut poll = start_poll(&self.reconciler, Vec::new(), Duration::ZERO);
        let mut timer = tokio::time::interval(RECONCILE_INTERVAL);
        timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let mut changed_ids = Vec::new();
            tokio::select! {
                _ = timer.tick() => {
                    self.save_records().await;
                    self.reconcile_all_groups();
                }
                result = &mut poll => {
                    let mut requests = Vec::new();
                    // The heartbeats report an unavailable catalog.
                    if let Ok(assignments) = result {
                        if assignments.awaits_records {
                            let has_directory = |id| context.directories.may_have_directory(id);
                            requests = self.reconciler.create_restore_requests(has_directory);
                        }
                        for group in &assignments.groups {
                            changed_ids.push(group.route.group_id);
                            self.slots.entry(group.route.group_id).or_default().retry_time = None;
                            if group.is_catalog() {
                                context.catalog.set_route(group.to_complete_route());
                            }
                        }
                        self.reconciler.handle_assignments(assignments);
                    }
                    if !changed_ids.is_empty() {
                        change_time = Instant::now();
                    }
                    self.save_records().await;
                    // A creator waits until these are ready.
                    let groups = self.reconciler.get_groups().values();
                    let forming_groups = groups.filter(|group| group.is_forming());
                    changed_ids.extend(forming_groups.map(|group| group.route.group_id));
                    poll = start_poll(&self.reconciler, requests, select_poll_interval(change_time));
                }
                Some(result) = self.tasks.join_next() => {
                    let (group_id, outcome) = result.expect("an action neither panics nor is aborted");
                    self.handle_outcome(group_id, outcome);
                    changed_ids.push(group_id);
                }
            }
            for group_id in changed_ids {
                self.reconcile_group(group_id, &mut NodeStatus::default());
            }
        }
    }

    /// The actions continue after a failure, because a deletion may free the space that is lacking.
    async fn save_records(&mut self) {
        let Some(records) = self.reconciler.list_records_to_save() else { return };
        let context = Arc::clone(&self.context);
        match spawn_blocking(move || context.directories.save_records(&records)).await {
            Ok(Err(error)) => {
                tracing::error!("cannot save the records of the node's groups: {error}")
            }
            Ok(Ok(())) => self.reconciler.mark_saved(),
            Err(_) => {}
        }
    }

    fn handle_outcome(&mut self, group_id: ClusterId, outcome: Result<Outcome, String>) {
        let slot = self.slots.entry(group_id).or_default();
        slot.is_busy = false;
        match outcome {
            Ok(Outcome::Done) => {}
            Ok(Outcome::Started(replica)) => {
                (slot.replica, slot.is_removed) = (Some(*replica), false)
            }
            Ok(Outcome::OtherReplica(stored @ StoredReplica { id, epoch })) => {
                slot.stored_replica = Some(stored);
                slot.record_failure(format!(
                    "its directory has replica {id} of epoch {epoch}, which the catalog does not expect"
                ));
            }
            Ok(Outcome::Deleted) => *slot = Slot::default(),
            Ok(Outcome::Answered(request)) => self.reconciler.handle_reply(&request),
            Err(error) => slot.record_failure(error),
        }
    }

    fn reconcile_all_groups(&mut self) {
        let groups = self.reconciler.get_groups();
        self.slots.retain(|group_id, slot| {
            groups.contains_key(group_id) || slot.is_busy || slot.replica.is_some()
        });
        let mut status = NodeStatus {
            is_synchronized: self.reconciler.is_synchronized(),
            saved_generation: self.reconciler.get_saved_generation(),
            update_time: Some(Instant::now()),
            ..NodeStatus::default()
        };
        for group_id in groups.keys().copied().collect::<Vec<_>>() {
            self.reconcile_group(group_id, &mut status);
        }
        if !status.unlisted_groups.is_empty()
            && status.unlisted_groups != self.context.status.borrow().unlisted_groups
        {
            tracing::warn!(
                ids = ?status.unlisted_groups,
                "the catalog does not list these groups for this node, so its disk or the catalog is an old copy; \
                 their directories stay unless their groups have removed them; `catalog rebuild` repairs an old catalog"
            );
        }
        self.context.status.send_replace(status);
    }

    /// Starts the next action of a group, and adds its replica to `node_status`.
    fn reconcile_group(&mut self, group_id: ClusterId, node_status: &mut NodeStatus) {
        let Some(group) = self.reconciler.get_groups().get(&group_id) else { return };
        let (slot, now) = (self.slots.entry(group_id).or_default(), Instant::now());
        slot.discard_stopped_replica(&group.route.name);
        if let Some(replica) = slot.replica.as_ref().filter(|_| group.is_forming()) {
            replica.poll_formation(group.preferred_primary == self.context.id);
        }
        let status = slot.replica.as_ref().map(Replica::get_status);
        let is_ready = status.as_ref().is_some_and(|status| status.is_ready());
        if let Some(status) = &status {
            let epoch = status.membership.get_epoch();
            slot.stored_replica = Some(StoredReplica { id: status.id, epoch });
        }
        if is_ready {
            (slot.failure_count, slot.error) = (0, None);
        }
        match status.as_ref().filter(|_| is_ready) {
            Some(status) => {
                slot.load_meter.record_progress(now, status.applied_op, status.applied_bytes)
            }
            None => slot.load_meter.discard_interval(),
        }
        node_status.loads.extend(status.is_some().then(|| (group_id, slot.load_meter.get_load())));
        if self.reconciler.is_unlisted(group_id) {
            node_status.unlisted_groups.push(group_id);
        } else if group.has_member(self.context.id) {
            node_status.replica_count += 1;
            node_status.primary_count +=
                usize::from(status.as_ref().is_some_and(|status| status.is_serving));
            if !is_ready {
                let wait_reason = status.as_ref().and_then(|status| status.wait_reason);
                let reason =
                    (wait_reason.map(|reason| reason.to_string()).or_else(|| slot.error.clone()))
                        .unwrap_or_else(|| "the replica is starting".to_owned());
                node_status.unready_replicas.push((group.route.name.clone(), reason));
            }
        }
        let has_replaced_slow_primary = status.as_ref().is_some_and(|status| {
            use ViewChangeReason::{
                PrimaryDegraded, PrimaryFlapping, PrimaryImpaired, ReplicationStalled,
            };
            matches!(
                status.view_reason,
                PrimaryDegraded | PrimaryFlapping | PrimaryImpaired | ReplicationStalled
            )
        });
        let local = match status {
            Some(status) if status.is_serving => LocalState::Primary {
                membership: status.membership,
                linked_replicas: status.linked_replicas,
            },
            Some(_) => LocalState::Backup { is_ready },
            None if !self.context.directories.may_have_directory(group_id) => LocalState::Absent,
            None if slot.is_removed => LocalState::Removed,
            None => LocalState::Stopped,
        };
        if group.is_catalog() {
            self.catalog_membership.send_replace(match &local {
                LocalState::Primary { membership, .. } => Some(membership.clone()),
                _ => None,
            });
        }
        if slot.is_busy || slot.retry_time.is_some_and(|time| now < time) {
            return;
        }
        let stored_replica = slot.stored_replica.filter(|_| local != LocalState::Absent);
        let delayed_action = slot.delayed_action.take();
        let Some(action) = self.reconciler.select_action(group_id, &local, stored_replica) else {
            return;
        };
        let delayed_action = delayed_action.filter(|(other, _)| *other == action);
        let request_time = delayed_action.map_or(now, |(_, time)| time);
        let delay = match action {
            Action::HandOver(_) if has_replaced_slow_primary => SLOW_PRIMARY_DELAY,
            _ => action.get_delay(),
        };
        if now < request_time + delay {
            slot.delayed_action = Some((action, request_time));
            return;
        } else if matches!(action, Action::Report(_) | Action::ChangeMembers) {
            slot.retry_time = Some(now + REPETITION_DELAY);
        }
        slot.is_busy = true;
        let replica = slot.replica.take_if(|_| matches!(action, Action::Delete(_)));
        let group = self.reconciler.get_groups()[&group_id].clone();
        let task =
            run_action(Arc::clone(&self.context), Arc::clone(&self.limits), group, action, replica);
        self.tasks.spawn(task.map(move |result| (group_id, result)));
    }
}
