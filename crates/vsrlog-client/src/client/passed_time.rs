//! Asks the cluster whether log time has passed a timestamp.
//!
//! Only a committed entry proves that, because a clock or an uncommitted entry does not bind the next primary.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::select;
use vsrlog_core::ReplicaStatus;
use vsrlog_format::message::Role;
use vsrlog_format::operator::{OperatorCommand, OperatorError};
use vsrlog_format::types::{OpNumber, Timestamp};

use super::membership::RETRY_INTERVAL;
use super::{Client, ClientError};

impl Client {
    /// Returns whether an entry with `timestamp` or a later one has committed at `min_op` or later. If so, a linearizable read
    /// sees every op with an earlier timestamp that will ever commit, unless an operator resets log time after `min_op`.
    /// Pass the op of a linearizable read.
    ///
    /// An idle primary appends such an entry, also for a reader's certificate. The call returns `false` unless log time
    /// reaches `timestamp` within `max_delay`.
    pub async fn confirm_time_passed(
        &self,
        timestamp: Timestamp,
        min_op: OpNumber,
        max_delay: Duration,
    ) -> Result<bool, ClientError> {
        let (start_time, mut awaited_entry) = (Instant::now(), None);
        loop {
            // Any replica can show such an entry. Only the current primary can show that there is none.
            let mut status = self.find_serving_status().await?;
            if status.commit >= min_op && status.head.timestamp < timestamp {
                let direct = pin!(self.find_current_status());
                let forwarded = pin!(self.request_mark_through_backup(timestamp));
                status = select(direct, forwarded.map(Ok)).await.factor_first().0?;
            }
            let (primary, view, elapsed_time) = (status.primary, status.view, start_time.elapsed());
            awaited_entry.take_if(|(entry_view, _)| *entry_view != view);
            if status.commit < min_op || status.head.view != view {
                // The replica lags, or its last entry may not be in the log of this view.
            } else if status.head.timestamp >= timestamp {
                if status.commit >= awaited_entry.get_or_insert((view, status.head.op)).1 {
                    return Ok(true);
                }
            } else if let Some(log_time_ms) = status.clock.log_time_ms {
                let delay_ms = (timestamp.0 / 1_000_000).saturating_sub(log_time_ms);
                let max_delay = max_delay.saturating_sub(elapsed_time) + RETRY_INTERVAL;
                if Duration::from_millis(delay_ms) > max_delay {
                    return Ok(false);
                }
                match self
                    .send_operator_command(primary, &OperatorCommand::MarkTime(timestamp))
                    .await
                {
                    // The next status shows whether the command had an effect.
                    Ok(_)
                    | Err(
                        ClientError::Call(_)
                        | ClientError::Operator(OperatorError::NotPrimary { .. }),
                    ) => {}
                    Err(error) => return Err(error),
                }
            }
            if elapsed_time >= self.timeout.saturating_add(max_delay) {
                return Err(ClientError::NoQuorum { primary, view, timeout: self.timeout });
            }
            self.sleep_for(RETRY_INTERVAL).await;
        }
    }

    /// Returns the status of a backup whose log has reached `timestamp`. It serves a client that cannot reach the primary,
    /// and never returns for one that can.
    async fn request_mark_through_backup(&self, timestamp: Timestamp) -> ReplicaStatus {
        loop {
            self.sleep_for(RETRY_INTERVAL).await;
            let status = match self.find_serving_status().await {
                Ok(status) if status.role == Role::Backup => status,
                _ => continue,
            };
            if status.head.timestamp >= timestamp {
                return status;
            } else if status.clock.log_time_ms >= Some(timestamp.0 / 1_000_000) {
                // The next status shows whether the command had an effect.
                let command = OperatorCommand::MarkTime(timestamp);
                _ = self.send_operator_command(status.id, &command).await;
            }
        }
    }
}
