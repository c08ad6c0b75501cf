//! Carries out the actions of the reconciler. Each may fail or be cancelled at any point, and is then selected again.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::Semaphore;
use vsrlog_catalog::{
    Action, Answer, GroupRecord, MembershipStep, Move, Query, Request, plan_membership_step,
};
use vsrlog_format::types::ReplicaId;

use super::{CALL_TIMEOUT, NodeContext};
use crate::client::{Client, ClientError, reject_answer};
use crate::deployment::format_group;
use crate::replica::Replica;

/// The result of an action that has succeeded.
pub(super) enum Outcome {
    Done,
    Started(Box<Replica>),
    /// No replica has started, because the directory has this id.
    OtherReplica(ReplicaId),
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
        Some(Move { id, target, .. }) if target.node == context.id => {
            Some(Request::CancelMove { group_id, move_id: *id })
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
    let group_id = group.route.group_id;
    let route = group.to_complete_route();
    let result = match action {
        Action::Format | Action::Start | Action::Delete => {
            // A state machine that blocks delays this, so it holds no permit.
            if let Some(replica) = replica {
                run_blocking(move || drop(replica)).await?;
            }
            // The catalog does not wait for the start of a thousand groups.
            let _permit = match group.is_catalog() {
                true => None,
                false => limits.disk_permits.acquire().await.ok(),
            };
            return run_blocking(move || {
                if action == Action::Delete {
                    // Either the directory or the catalog is an old copy, and the ids do not show which.
                    let member = route.find_member(context.id);
                    if let Some((member, stored_id)) =
                        member.zip(context.directories.read_replica_id(group_id))
                        && member.replica != stored_id
                    {
                        let path = (context.directories.preserve_directory(group_id))
                            .map_err(|error| error.to_string())?;
                        tracing::warn!(
                            group = route.name,
                            "the directory has replica {stored_id}, and the catalog expects {}; it is kept as {}",
                            member.replica,
                            path.display()
                        );
                        return Ok(Outcome::Deleted);
                    }
                    context
                        .directories
                        .delete_directory(group_id)
                        .map_err(|error| error.to_string())?;
                    tracing::info!(group = route.name, id = %group_id, "deleted the replica");
                    return Ok(Outcome::Deleted);
                }
                let config =
                    context.config.to_group_config(&route).map_err(|error| error.to_string())?;
                if action == Action::Format {
                    format_group(&config, context.id).map_err(|error| error.to_string())?;
                    return Ok(Outcome::Done);
                }
                let stored_replica = context.directories.read_replica_id(group_id);
                if let Some(id) = stored_replica
                    .filter(|&id| config.get_replica_on_node(context.id).ok() != Some(id))
                {
                    return Ok(Outcome::OtherReplica(id));
                }
                let state_machines = &context.state_machines;
                state_machines
                    .start_replica(&group.state_machine, &context.node, &config)
                    .map(|replica| Outcome::Started(Box::new(replica)))
            })
            .await?;
        }
        Action::Report(request) => submit_report(&context, request).await,
        Action::ChangeMembers | Action::HandOver(_) => {
            let _permit = limits.client_permits.acquire().await;
            let client = context.catalog.connect_group(&route, CALL_TIMEOUT).await;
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
                tracing::info!(group = group.route.name, ?request, "finished a move");
                return submit_report(context, request).await;
            }
            None => return Ok(Outcome::Done),
        }
        earlier_group = group;
    }
}
