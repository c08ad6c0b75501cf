//! The operator's calls that attach and detach a far region, and that fail over to it.

use std::time::Instant;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use vsrlog_client_core::CallError;
use vsrlog_core::ReplicaStatus;
use vsrlog_format::far_region::FarRegion;
use vsrlog_format::operator::{ChangeRefusal, FailoverRefusal, OperatorCommand, OperatorError};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{ReplicaId, ReplicaSet};

use super::membership::{RETRY_INTERVAL, STATUS_TIMEOUT};
use super::{Client, ClientError};

impl From<FailoverRefusal> for ClientError {
    fn from(refusal: FailoverRefusal) -> Self {
        Self::Operator(refusal.into())
    }
}

impl Client {
    /// Makes `standbys` the far region. The voters then admit at most `max_lag_ops` ops beyond those that a majority of
    /// `standbys` has synced. If that is 0, each commit waits for them. It returns once that majority has the history, and
    /// every op that has committed under an earlier bound.
    pub async fn attach_far_region(
        &self,
        standbys: &[ReplicaId],
        max_lag_ops: u64,
    ) -> Result<Membership, ClientError> {
        let membership = self
            .repeat_command(|membership| {
                let epoch = membership.get_epoch();
                if let Some(&replica) =
                    standbys.iter().find(|&&id| membership.find_member(id).is_none())
                {
                    return Err(CallError::UnknownReplica { replica, epoch }.into());
                }
                let replicas: ReplicaSet = standbys.iter().copied().collect();
                let is_done = membership.find_far_region().map_or(standbys.is_empty(), |region| {
                    (region.replicas, region.max_lag_ops) == (replicas, max_lag_ops)
                });
                Ok((!is_done).then_some(OperatorCommand::SetFarRegion {
                    epoch,
                    replicas,
                    max_lag_ops,
                }))
            })
            .await?;
        if let Some(region) = membership.find_far_region() {
            self.wait_for_far_region(&region).await.map_err(ClientError::into_unknown_outcome)?;
        }
        Ok(membership)
    }

    /// Waits until a majority of `region` has committed what the primary has committed now.
    async fn wait_for_far_region(&self, region: &FarRegion) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.timeout;
        let ReplicaStatus { membership, commit, .. } = self.find_current_status().await?;
        let epoch = membership.get_epoch();
        let mut current = ReplicaSet::default();
        loop {
            for status in self.list_far_statuses(region).await {
                let is_same_site = status.head.epoch.get_generation() == epoch.get_generation();
                if is_same_site && status.head.epoch >= epoch && status.commit >= commit {
                    current.insert(status.id);
                }
            }
            let lagging = region.replicas.iter().find(|&id| !current.contains(id));
            match lagging.filter(|_| !region.find_majority_value(|id| current.contains(id))) {
                None => return Ok(()),
                Some(replica) if Instant::now() >= deadline => {
                    return Err(OperatorError::from(ChangeRefusal::NotReady { replica }).into());
                }
                Some(_) => self.sleep_for(RETRY_INTERVAL).await,
            }
        }
    }

    /// Returns whether a standby of the far region of `membership` reports a failover since then.
    pub(super) async fn has_failed_over(&self, membership: &Membership) -> bool {
        let Some(region) = membership.find_far_region() else { return false };
        let client = self.with_timeout(STATUS_TIMEOUT);
        let queries: FuturesUnordered<_> =
            region.replicas.iter().map(|id| client.get_status(id)).collect();
        let generation = membership.get_epoch().get_generation();
        (queries.filter_map(|result| std::future::ready(result.ok())))
            .take(region.replicas.count_replicas() / 2 + 1)
            .any(|status| {
                std::future::ready(status.membership.get_epoch().get_generation() > generation)
            })
            .await
    }

    async fn list_far_statuses(&self, region: &FarRegion) -> Vec<ReplicaStatus> {
        let client = self.with_timeout(STATUS_TIMEOUT);
        let results = join_all(region.replicas.iter().map(|id| client.get_status(id))).await;
        results.into_iter().flatten().collect()
    }

    /// Lets the voters commit without the far region. If someone also [fails over](Client::fail_over) to that region,
    /// both sites serve, and nothing bounds their difference.
    pub async fn detach_far_region(&self) -> Result<Membership, ClientError> {
        self.attach_far_region(&[], 0).await
    }

    /// Makes the standbys of the far region the voters, and returns the status of their primary once it serves. The ops
    /// that they lack are lost, and the old voters stop when they learn of it. It cannot be undone, and may be repeated.
    ///
    /// It changes nothing if too few standbys answer, if an answer shows that the far region is detached, or if a primary
    /// is serving.
    pub async fn fail_over(&self) -> Result<ReplicaStatus, ClientError> {
        let deadline = Instant::now() + self.timeout;
        let client = self.with_timeout(STATUS_TIMEOUT);
        let statuses = client.list_statuses().await;
        let latest = statuses.iter().max_by_key(|status| status.membership.get_epoch());
        let membership = &latest.ok_or(FailoverRefusal::NoAnswer)?.membership;
        let epoch = membership.get_epoch();
        if !membership.is_failover_epoch() {
            let region =
                membership.find_far_region().ok_or(FailoverRefusal::NotAttached { epoch })?;
            if let Some(status) = statuses.iter().find(|status| status.is_serving) {
                return Err(FailoverRefusal::PrimaryIsServing { replica: status.id }.into());
            }
            let is_usable = |id| {
                statuses
                    .iter()
                    .any(|status| status.id == id && status.head.epoch >= region.attach_epoch)
            };
            let standbys = Vec::from_iter(region.replicas.iter().filter(|&id| is_usable(id)));
            if !region.find_majority_value(is_usable) {
                let (standby_count, required_count) =
                    (standbys.len(), region.replicas.count_replicas() / 2 + 1);
                return Err(
                    FailoverRefusal::TooFewStandbys { standby_count, required_count }.into()
                );
            }
            let command = OperatorCommand::Failover { attach_epoch: region.attach_epoch };
            let calls = standbys.iter().map(|&id| client.send_operator_command(id, &command));
            // The standbys pass the new membership on, so one success suffices.
            join_all(calls).await.into_iter().reduce(Result::or).transpose()?;
        }
        loop {
            let status =
                self.find_current_status().await.map_err(ClientError::into_unknown_outcome)?;
            if status.is_serving
                && status.membership.find_promoted_epoch().is_some()
                && status.membership.get_epoch() >= epoch
            {
                return Ok(status);
            } else if Instant::now() >= deadline {
                let ReplicaStatus { id: replica, view, wait_reason: reason, .. } = status;
                let error = ClientError::NoPrimary { replica, view, reason, timeout: self.timeout };
                return Err(error.into_unknown_outcome());
            }
            self.sleep_for(RETRY_INTERVAL).await;
        }
    }

    /// Returns the statuses of the members that answer, including those of which the first answers have told this client.
    async fn list_statuses(&self) -> Vec<ReplicaStatus> {
        let mut queried = ReplicaSet::default();
        let mut statuses = Vec::new();
        loop {
            let members = self.get_known_membership().iter_replicas();
            let ids = Vec::from_iter(members.filter(|&id| !queried.contains(id)));
            if ids.is_empty() {
                return statuses;
            }
            ids.iter().for_each(|&id| queried.insert(id));
            statuses.extend(
                join_all(ids.iter().map(|&id| self.get_status(id))).await.into_iter().flatten(),
            );
        }
    }
}
