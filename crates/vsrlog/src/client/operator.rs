//! The calls that need an operator's certificate.

use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_core::ReplicaStatus;
use vsrlog_core::message::Role;
use vsrlog_core::operator::{OperatorCommand, OperatorError, OperatorReply};
use vsrlog_core::operator::{decode_result, encode_command};
use vsrlog_core::types::{ReplicaId, View};

use super::driver::CallKind;
use super::{Client, ClientError};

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
        let ReplicaStatus { view, primary, .. } = self.wait_for_view_after(View(0)).await?;
        let command = OperatorCommand::Handover { view, successor };
        match self.send_operator_command(primary, &command).await {
            Ok(OperatorReply::Handover { successor }) if successor == primary => {
                return Ok(primary);
            }
            // A repetition of the command may have arrived after the handover.
            Ok(_) | Err(ClientError::Operator(OperatorError::NotPrimary { .. })) => {}
            Err(error) => return Err(error),
        }
        let actual = self.wait_for_view_after(view).await?.primary;
        match successor {
            Some(expected) if expected != actual => {
                Err(ClientError::OtherPrimary { expected, actual })
            }
            _ => Ok(actual),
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

    /// Returns the status of a replica that has seen a view after `view` start.
    pub(super) async fn wait_for_view_after(
        &self,
        view: View,
    ) -> Result<ReplicaStatus, ClientError> {
        let deadline = Instant::now() + VIEW_TIMEOUT;
        while Instant::now() < deadline {
            let reply = self.start_call(CallKind::PrimaryStatus, Bytes::new()).await?;
            let status: ReplicaStatus =
                serde_json::from_slice(&reply.body).map_err(|_| OperatorError::InvalidEncoding)?;
            if status.view > view && matches!(status.role, Role::Primary | Role::Backup) {
                return Ok(status);
            }
        }
        Err(ClientError::NoNewView { view, timeout: VIEW_TIMEOUT })
    }
}
