//! The calls that need an operator's certificate.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use vsrlog_core::ReplicaStatus;
use vsrlog_format::message::Role;
use vsrlog_format::operator::{OperatorCommand, OperatorError, OperatorReply};
use vsrlog_format::operator::{decode_result, encode_command};
use vsrlog_format::quorum::Membership;
use vsrlog_format::stage_records::{StageBatch, StageQuery};
use vsrlog_format::types::{OpNumber, ReplicaId, Timestamp, View};

use super::driver::CallKind;
use super::membership::{RETRY_INTERVAL, STATUS_TIMEOUT};
use super::{Client, ClientError};
use crate::clock::read_wall_clock;

/// The longest wait for the start of a view, which normally takes a few round trips.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Makes `successor`, or the best backup, the primary, and returns the new primary once its view
    /// has started. Requests wait for a few round trips meanwhile, and none fails.
    ///
    /// The new primary stays until it fails, lags or is asked to hand over, even if another replica is
    /// nearer to a quorum.
    pub async fn hand_over_primary(
        &self,
        successor: Option<ReplicaId>,
    ) -> Result<ReplicaId, ClientError> {
        let ReplicaStatus { view, primary, .. } = self.find_current_status().await?;
        let command = OperatorCommand::Handover { view, successor };
        match self.send_operator_command(primary, &command).await {
            Ok(OperatorReply::Handover { successor }) if successor == primary => Ok(primary),
            Ok(_) => self
                .wait_for_successor(view, successor)
                .await
                .map_err(ClientError::into_unknown_outcome),
            // The view has ended for another reason.
            Err(ClientError::Operator(OperatorError::NotPrimary { .. })) => {
                self.wait_for_successor(view, successor).await
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the primary of a started view after `view`, which must be `successor` if that is given.
    async fn wait_for_successor(
        &self,
        view: View,
        successor: Option<ReplicaId>,
    ) -> Result<ReplicaId, ClientError> {
        let actual =
            match self.poll_status(|status| status.view > view && is_serving(status)).await? {
                Ok(status) => status.primary,
                Err(status) if is_serving(&status) => {
                    return Err(ClientError::NoNewView { view, timeout: VIEW_TIMEOUT });
                }
                Err(status) => return Err(describe_outage(&status)),
            };
        match successor {
            Some(expected) if expected != actual => {
                Err(ClientError::OtherPrimary { expected, actual })
            }
            _ => Ok(actual),
        }
    }

    /// Sets log time to the replicas' wall clocks, and returns it once that has committed. Use it after
    /// wrong clocks have moved log time into the future, or to adopt a correct jump without the delay.
    ///
    /// It fails, and changes nothing, unless a majority of the voters' clocks agree with each other
    /// and with this machine's. It is the only way in which timestamps decrease along the log.
    pub async fn reset_log_time(&self) -> Result<Timestamp, ClientError> {
        let mut is_accepted = false;
        let result = self.repeat_time_reset(&mut is_accepted).await;
        result.map_err(|error| if is_accepted { error.into_unknown_outcome() } else { error })
    }

    /// Sets `is_accepted` once a primary has accepted an attempt.
    async fn repeat_time_reset(&self, is_accepted: &mut bool) -> Result<Timestamp, ClientError> {
        let deadline = Instant::now() + VIEW_TIMEOUT;
        loop {
            let primary = self.find_current_status().await?.primary;
            let command = OperatorCommand::ResetTime { operator_time: read_wall_clock() };
            let view = match self.send_operator_command(primary, &command).await {
                Ok(OperatorReply::ResetTime { view }) => view,
                Ok(_) => return Err(OperatorError::InvalidEncoding.into()),
                // A new primary hears the other clocks only after a few heartbeats.
                Err(ClientError::Operator(
                    OperatorError::NotPrimary { .. } | OperatorError::ClocksDisagree { .. },
                )) if Instant::now() < deadline => continue,
                Err(error) => return Err(error),
            };
            *is_accepted = true;
            let is_done = |status: &ReplicaStatus| {
                (status.id, status.view, status.role) == (primary, view, Role::Primary)
                    && !status.clock.is_resetting
            };
            match self.poll_status(|status| is_done(status) || status.view > view).await? {
                Ok(status) if is_done(&status) => return Ok(status.head.timestamp),
                Ok(_) if Instant::now() < deadline => {}
                Ok(status) | Err(status) => return Err(describe_outage(&status)),
            }
        }
    }

    /// Asks for a checkpoint now, and does not wait for it. Only a checkpoint frees the space of deleted
    /// history, and otherwise the next one may be hours away.
    pub async fn request_checkpoint(&self) -> Result<(), ClientError> {
        let deadline = Instant::now() + VIEW_TIMEOUT;
        loop {
            let primary = self.find_current_status().await?.primary;
            match self.send_operator_command(primary, &OperatorCommand::TakeCheckpoint).await {
                Err(ClientError::Operator(OperatorError::NotPrimary { .. }))
                    if Instant::now() < deadline => {}
                result => return result.map(drop),
            }
        }
    }

    /// Ends a [divergence](ReplicaStatus::divergence): every other replica discards its state, now or when it
    /// returns, and fetches that of `replica`. Returns the op of the kept checkpoint, and does not wait for
    /// the transfers. It fails, and discards nothing, if `replica` knows of no divergence or no quorum runs. After any
    /// other error the choice may still take effect, so repeat the call until it succeeds.
    pub async fn keep_state(&self, replica: ReplicaId) -> Result<OpNumber, ClientError> {
        self.find_current_status().await?;
        let start_time = Instant::now();
        loop {
            match self.send_operator_command(replica, &OperatorCommand::KeepState).await {
                Ok(OperatorReply::KeepState { op }) => return Ok(op),
                Ok(_) => return Err(OperatorError::InvalidEncoding.into()),
                Err(ClientError::Operator(OperatorError::CheckpointRequired { .. }))
                    if start_time.elapsed() < self.timeout.max(VIEW_TIMEOUT) =>
                {
                    self.request_checkpoint().await?;
                    self.sleep_for(RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends one query of `vsrlog::stages::StageSampler`.
    #[doc(hidden)]
    pub async fn query_stages(
        &self,
        replica: ReplicaId,
        query: StageQuery,
    ) -> Result<StageBatch, ClientError> {
        match self.send_operator_command(replica, &OperatorCommand::SampleStages(query)).await? {
            OperatorReply::SampleStages(batch) => Ok(batch),
            _ => Err(OperatorError::InvalidEncoding.into()),
        }
    }

    pub(super) async fn send_operator_command(
        &self,
        replica: ReplicaId,
        command: &OperatorCommand,
    ) -> Result<OperatorReply, ClientError> {
        let reply = self.start_call(CallKind::Operator(replica), encode_command(command)).await?;
        Ok(decode_result(&reply.body)?)
    }

    /// Returns the status of a primary whose view and epoch a quorum has confirmed during this call.
    pub(super) async fn find_current_status(&self) -> Result<ReplicaStatus, ClientError> {
        let start_time = Instant::now();
        loop {
            let ReplicaStatus { membership, primary, view, .. } =
                self.find_serving_status().await?;
            let confirmation = self.poll_confirmed_primary(&membership);
            if let Ok(Some(status)) =
                self.owner.driver.runtime.limit_time(STATUS_TIMEOUT, confirmation).await
                // The old site answers first if it is nearer, and does not know of the failover.
                && !self.has_failed_over(&status.membership).await
            {
                return Ok(status);
            } else if start_time.elapsed() >= self.timeout {
                return Err(ClientError::NoQuorum { primary, view, timeout: self.timeout });
            }
        }
    }

    /// Polls each member of `membership` until the statuses confirm a primary. Returns `None` once a query
    /// of every member has failed.
    async fn poll_confirmed_primary(&self, membership: &Membership) -> Option<ReplicaStatus> {
        let query_status = |id, is_repeated| async move {
            if is_repeated {
                self.sleep_for(RETRY_INTERVAL).await;
            }
            self.get_status(id).await
        };
        let mut queries: FuturesUnordered<_> =
            membership.iter_replicas().map(|id| query_status(id, false)).collect();
        let mut statuses = BTreeMap::new();
        while let Some(result) = queries.next().await {
            let Ok(status) = result else { continue };
            // A partitioned old site still confirms its primary after a failover.
            if status.membership.get_epoch().get_generation()
                < membership.get_epoch().get_generation()
                && !status.membership.is_promoted_by(membership, status.id)
            {
                continue;
            }
            queries.push(query_status(status.id, true));
            statuses.insert(status.id, status);
            let primary = (statuses.values()).find(|status| {
                is_serving(status) && status.is_confirmed_primary(statuses.values())
            });
            if primary.is_some() {
                return primary.cloned();
            }
        }
        None
    }

    /// Returns the status of a replica that is serving the last epoch that this client knows. The cluster
    /// may have left that view and epoch.
    #[doc(hidden)]
    pub async fn find_serving_status(&self) -> Result<ReplicaStatus, ClientError> {
        let is_current = |status: &ReplicaStatus| {
            status.membership.get_epoch() >= self.owner.driver.get_membership().get_epoch()
                && is_serving(status)
        };
        self.poll_status(is_current).await?.map_err(|status| describe_outage(&status))
    }

    /// Returns the first status of the believed primary that satisfies `predicate`. At the timeout, the
    /// last status is the inner error.
    async fn poll_status(
        &self,
        predicate: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<Result<ReplicaStatus, ReplicaStatus>, ClientError> {
        let deadline = Instant::now() + VIEW_TIMEOUT;
        loop {
            let reply = self.start_call(CallKind::PrimaryStatus, Bytes::new()).await?;
            let status: ReplicaStatus =
                serde_json::from_slice(&reply.body).map_err(|_| OperatorError::InvalidEncoding)?;
            if predicate(&status) {
                return Ok(Ok(status));
            } else if Instant::now() >= deadline {
                return Ok(Err(status));
            }
        }
    }
}

/// Returns whether the replica has seen its view and its epoch start.
fn is_serving(status: &ReplicaStatus) -> bool {
    matches!(status.role, Role::Primary | Role::Backup)
        && status.head.epoch == status.membership.get_epoch()
}

fn describe_outage(status: &ReplicaStatus) -> ClientError {
    let &ReplicaStatus { id, view, wait_reason, .. } = status;
    ClientError::NoPrimary { replica: id, view, reason: wait_reason, timeout: VIEW_TIMEOUT }
}
