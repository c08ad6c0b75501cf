//! Finds the newest membership that any replica knows, and queries the status of its members.

use std::collections::{BTreeMap, BTreeSet};

use vsrlog::status::WaitReason;
use vsrlog::{CallError, Client, ClientError, Config, Epoch, Membership, ReplicaId, ReplicaStatus};

type StatusResults = BTreeMap<ReplicaId, Result<ReplicaStatus, ClientError>>;

/// Returns the newest membership and a result for each of its members. If no replica has reported a
/// membership, the results are those of the replicas in `config`.
pub(super) async fn query_members(
    client: &Client,
    config: &Config,
) -> (Option<Membership>, StatusResults) {
    let mut known = client.get_known_membership();
    let ids = config.iter_replica_ids().chain(known.iter_replicas());
    let mut results = query_statuses(client, ids.collect()).await;
    // The client reaches only the members that it knows, and learns later ones while it connects.
    loop {
        let previous = std::mem::replace(&mut known, client.get_known_membership());
        let was_queried = |id: ReplicaId| match results.get(&id) {
            None | Some(Err(ClientError::Call(CallError::UnknownReplica { .. }))) => false,
            Some(_) => find_address(&previous, config, id) == find_address(&known, config, id),
        };
        let ids: BTreeSet<_> = known.iter_replicas().filter(|&id| !was_queried(id)).collect();
        if ids.is_empty() {
            break;
        }
        results.extend(query_statuses(client, ids).await);
    }
    let statuses = results
        .values()
        .flatten()
        .filter(|status| status.wait_reason != Some(WaitReason::Membership));
    // In epoch 0, the client's membership may be only the configured one.
    let announced = Some(&known).filter(|membership| membership.get_epoch() > Epoch(0));
    let memberships = announced.into_iter().chain(statuses.map(|status| &status.membership));
    let membership = memberships.max_by_key(|membership| membership.get_epoch()).cloned();
    if let Some(membership) = &membership {
        results.retain(|&id, _| membership.contains(id));
        let added = membership.iter_replicas().filter(|id| !results.contains_key(id)).collect();
        results.extend(query_statuses(client, added).await);
    }
    // The wait for a silent replica has outdated the other answers.
    if results.values().any(Result::is_err) {
        let answered = results.values().flatten().map(|status| status.id).collect();
        results.extend(query_statuses(client, answered).await);
    }
    (membership, results)
}

fn find_address<'a>(
    membership: &'a Membership,
    config: &'a Config,
    id: ReplicaId,
) -> Option<&'a String> {
    (membership.find_member(id).and_then(|member| member.address.as_ref()))
        .or(config.replicas.get(id.to_index()).map(|replica| &replica.address))
}

async fn query_statuses(client: &Client, ids: BTreeSet<ReplicaId>) -> StatusResults {
    // Each call starts here, so their timeouts run concurrently.
    let calls: Vec<_> = ids.into_iter().map(|id| (id, client.get_status(id))).collect();
    let mut results = BTreeMap::new();
    for (id, call) in calls {
        results.insert(id, call.await);
    }
    results
}
