//! Carries out the actions of the reconciler. Each may fail or be cancelled at any point, and is then selected again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use vsrlog_catalog::{
    Action, Answer, FINAL_EPOCH, GroupRecord, GroupState, MembershipStep, Move, Query, Request,
    StoredReplica, plan_membership_step, select_start_route,
};
use vsrlog_format::types::Epoch;
use vsrlog_storage::ReplicaIdentity;

use super::{CALL_TIMEOUT, NodeContext};
use crate::Membership;
use crate::client::{Client, ClientError, reject_answer};
use crate::deployment::format_group;
use crate::group_archive::{delete_group_archive, mark_group_archive};
use crate::replica::{Replica, ReplicaOptions};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_millis(10);

/// The result of an action that has succeeded.
pub(super) enum Outcome {
    Done,
    Started(Box<Replica>),
    /// The directory was neither started nor deleted, because it has another replica than the record expects.
    OtherReplica(StoredReplica),
    Deleted,
    /// The catalog has applied or refused the request.
    Answered(Request),
}

/// Bound the actions that run at a time.
pub(super) struct ActionLimits {
    disk_permits: Semaphore,
    /// Each action with one of these opens connections to its group.
    client_permits: Semaphore,
}

impl Default for ActionLimits {
    fn default() -> Self {
        Self { disk_permits: Semaphore::new(16), client_permits: Semaphore::new(16) }
    }
}

/// `replica` is the running one, for [`Action::Delete`].
pub(super) async fn run_action(
    context: Arc<NodeContext>,
    limits: Arc<ActionLimits>,
    group: GroupRecord,
    action: Action,
    replica: Option<Replica>,
) -> Result<Outcome, String> {
    let (group_id, name) = (group.route.group_id, group.route.name.clone());
    // Another node may be able to take a new replica that this one cannot create.
    let withdrawal = match group.find_move() {
        _ if !matches!(action, Action::Format | Action::Start) => None,
        Some(Move { id, targets, .. })
            if targets.iter().any(|target| target.node == context.id) =>
        {
            Some(Request::CancelMove { group_id, move_id: *id, failed_target: Some(context.id) })
        }
        _ => group.is_forming().then_some(Request::AbandonFormation { group_id }),
    };
    let result =
        attempt_action(Arc::clone(&context), &limits, group, action.clone(), replica).await;
    if let Err(error) = &result {
        tracing::warn!(group = name, id = %group_id, ?action, "the action has failed: {error}");
        if let Some(request) = withdrawal {
            context.creation_failure_time.send_replace(Some(Instant::now()));
            // If this fails too, the action is repeated.
            let _ = submit_report(&context, request).await;
        }
    }
    result
}

async fn attempt_action(
    context: Arc<NodeContext>,
    limits: &ActionLimits,
    group: GroupRecord,
    action: Action,
    replica: Option<Replica>,
) -> Result<Outcome, String> {
    let result = match action {
        Action::Format | Action::Start | Action::Delete(_) => {
            // A state machine that blocks delays this, so it holds no permit.
            if let Some(replica) = replica {
                run_blocking(move || drop(replica)).await?;
            }
            // The catalog does not wait for the start of a thousand groups.
            let _permit = match group.is_catalog() {
                true => None,
                false => limits.disk_permits.acquire().await.ok(),
            };
            return run_blocking(move || match action {
                Action::Delete(max_epoch) => {
                    delete_replica(&context, &group, max_epoch).map_err(|error| error.to_string())
                }
                _ => start_replica(&context, &group, action == Action::Format),
            })
            .await?;
        }
        Action::Report(request) | Action::CancelMove(request) => {
            submit_report(&context, request).await
        }
        Action::ChangeMembers | Action::HandOver(_) => {
            let _permit = limits.client_permits.acquire().await;
            let client =
                context.catalog.connect_group(&group.to_complete_route(), CALL_TIMEOUT).await;
            let client = client.map_err(|error| error.to_string())?;
            let result = match action {
                Action::HandOver(successor) => {
                    client.hand_over_primary(Some(successor)).await.map(|_| Outcome::Done)
                }
                _ => change_members(&context, &client, group).await,
            };
            client.close().await;
            result
        }
    };
    result.map_err(|error| error.to_string())
}

fn to_stored_replica(identity: &ReplicaIdentity) -> StoredReplica {
    StoredReplica { id: identity.replica, epoch: identity.membership.get_epoch() }
}

/// If `is_new`, it first creates the initial directory.
fn start_replica(
    context: &NodeContext,
    group: &GroupRecord,
    is_new: bool,
) -> Result<Outcome, String> {
    // The start reports a directory that cannot be read.
    let identity = context.directories.read_identity(group.route.group_id).ok().flatten();
    let is_trusted = context.started_groups.as_ref().is_some_and(|groups| {
        groups.lock().expect("no holder panics").insert(group.route.group_id) && identity.is_some()
    });
    let route =
        select_start_route(group, context.id, identity.as_ref().map(|stored| &stored.membership));
    let own_id = route.find_member(context.id).map(|member| member.replica);
    if let Some(identity) = identity.filter(|identity| Some(identity.replica) != own_id) {
        return Ok(Outcome::OtherReplica(to_stored_replica(&identity)));
    }
    let config = context.config.to_group_config(&route).map_err(|error| error.to_string())?;
    if is_new {
        if let Err(error) = mark_group_archive(&context.config, route.group_id) {
            tracing::warn!(
                group = route.name,
                "run `mark-archive` once the archive works: {error}"
            );
        }
        format_group(&config, context.id).map_err(|error| error.to_string())?;
    }
    // A directory that this call has created is no old copy.
    let options = ReplicaOptions { trust_disk: is_new || is_trusted, ..ReplicaOptions::default() };
    (context.state_machines.start_replica(&group.state_machine, &context.node, &config, options))
        .map(|replica| Outcome::Started(Box::new(replica)))
}

/// Carries out [`Action::Delete`] for a replica that has stopped. A directory that may still be needed is only renamed.
fn delete_replica(
    context: &NodeContext,
    group: &GroupRecord,
    max_epoch: Option<Epoch>,
) -> std::io::Result<Outcome> {
    let (directories, group_id, name) =
        (&context.directories, group.route.group_id, &group.route.name);
    let is_obsolete = match (max_epoch, directories.read_identity(group_id)) {
        (Some(FINAL_EPOCH), _) | (_, Ok(None)) => true,
        (_, Err(_)) => false,
        (None, Ok(Some(_))) => directories.is_unused(group_id),
        (Some(epoch), Ok(Some(identity))) if identity.membership.get_epoch() > epoch => {
            return Ok(Outcome::OtherReplica(to_stored_replica(&identity)));
        }
        (Some(_), Ok(Some(_))) => true,
    };
    if is_obsolete {
        if group.state == GroupState::Deleted
            && let Err(error) = delete_group_archive(&context.config, group_id)
        {
            tracing::warn!(group = name, "the archive keeps the objects below {group_id}: {error}");
        }
        directories.delete_directory(group_id)?;
        tracing::info!(group = name, id = %group_id, "deleted the replica");
    } else {
        let path = directories.preserve_directory(group_id)?;
        tracing::warn!(
            group = name,
            "the catalog has removed the replica, but its directory does not confirm that; it is kept as {}",
            path.display()
        );
    }
    Ok(Outcome::Deleted)
}

async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    tokio::task::spawn_blocking(job).await.map_err(|error| error.to_string())
}

async fn submit_report(context: &NodeContext, request: Request) -> Result<Outcome, ClientError> {
    match context.catalog.submit_request(&request).await {
        Ok(()) | Err(ClientError::Catalog(_)) => Ok(Outcome::Answered(request)),
        Err(error) => Err(error),
    }
}

/// Waits while a voter answers with an earlier epoch. Until it has entered that of `membership`, it cannot replace the primary.
async fn wait_until_epoch_is_known(client: &Client, membership: &Membership) {
    let (client, deadline) = (client.with_timeout(STATUS_TIMEOUT), Instant::now() + CALL_TIMEOUT);
    for replica in membership.get_voters().iter() {
        while Instant::now() < deadline
            && let Ok(status) = client.get_status(replica).await
            && status.membership.get_epoch() < membership.get_epoch()
        {
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }
}

/// Takes steps until none is left. The order of the two reads is part of the safety argument of [`plan_membership_step`].
async fn change_members(
    context: &NodeContext,
    client: &Client,
    mut earlier_group: GroupRecord,
) -> Result<Outcome, ClientError> {
    loop {
        let membership = client.get_membership().await?;
        let query = Query::FindGroup(earlier_group.route.group_id);
        let group = match context.catalog.read_answer(&query).await? {
            Answer::Groups(mut groups) => groups.pop(),
            answer => return Err(reject_answer(&answer)),
        };
        let Some(group) = group else { return Ok(Outcome::Done) };
        match plan_membership_step(&earlier_group, &membership, &group) {
            Some(MembershipStep::ChangeMembers(members)) => {
                client.replace_membership(&membership, members).await?;
            }
            Some(MembershipStep::Report(request)) => {
                wait_until_epoch_is_known(client, &membership).await;
                tracing::info!(group = group.route.name, ?request, "reported the members");
                return submit_report(context, request).await;
            }
            None => return Ok(Outcome::Done),
        }
        earlier_group = group;
    }
}
