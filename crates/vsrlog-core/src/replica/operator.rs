//! Passes each command of an operator to the part that executes it.

use vsrlog_format::access::CommandRecord;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{Payload, RejectionReason, RequestTimeMark, StatusQuery};
use vsrlog_format::operator::{
    OperatorCommand, OperatorError, OperatorReply, OperatorResult, decode_command, encode_result,
};
use vsrlog_format::types::{ClientAddress, ClientRole, Timestamp};

use crate::replica::Replica;
use crate::replica::context::create_context;

impl Replica {
    pub(super) fn handle_operator_request(
        &mut self,
        client: ClientAddress,
        query: StatusQuery,
        command: &Body,
    ) {
        let command = decode_command(command.get_bytes());
        let description = command.as_ref().ok().and_then(OperatorCommand::describe_change);
        let key_tag = self.client_certificates.get_key_tag(client.connection);
        // The transport closes the connection, but may have delivered this command before.
        if self.state.revoked_keys.contains(&(client.identity, key_tag)) {
            return;
        }
        let result = match command {
            Ok(OperatorCommand::MarkTime(timestamp)) if self.consensus.is_backup() => {
                let request = RequestTimeMark { timestamp };
                self.send_to_replica(
                    self.consensus.get_primary(),
                    Payload::RequestTimeMark(request),
                );
                Ok(OperatorReply::MarkTime)
            }
            Ok(OperatorCommand::MarkTime(timestamp)) => self.request_time_mark(timestamp),
            _ if client.identity.get_role() < ClientRole::Operator => {
                Err(OperatorError::NotPermitted)
            }
            Ok(OperatorCommand::Handover { view, successor }) => self.liveness.request_handover(
                &create_context!(self),
                &mut self.actions,
                view,
                successor,
            ),
            Ok(OperatorCommand::SetRollbackTolerance { epoch, tolerance }) => {
                self.request_rollback_tolerance(epoch, tolerance)
            }
            Ok(OperatorCommand::SetFarRegion { epoch, replicas, max_lag_ops }) => {
                self.request_far_region(epoch, replicas, max_lag_ops)
            }
            Ok(OperatorCommand::Failover { attach_epoch }) => self.request_failover(attach_epoch),
            Ok(OperatorCommand::ChangeMembership(change)) => self.request_membership_change(change),
            Ok(OperatorCommand::ResetTime { operator_time }) => {
                self.request_time_reset(operator_time)
            }
            Ok(OperatorCommand::TakeCheckpoint) => self.request_checkpoint(),
            Ok(OperatorCommand::KeepState) => self.state.keep_own_state(&create_context!(self)),
            Ok(OperatorCommand::SampleStages(_)) => Err(OperatorError::InvalidEncoding),
            Err(error) => Err(error),
        };
        let caller_name = self.client_certificates.get_name(client.connection);
        if let Some(description) = description.filter(|_| result.is_ok() && !caller_name.is_empty())
            && let Some(primary) = self.consensus.find_primary_mut()
        {
            primary.admission.command_records.push_record(CommandRecord {
                caller: client.identity,
                caller_name,
                description,
            });
        }
        let response = Payload::OperatorResponse(query, Body::new(encode_result(&result)));
        self.send_to_client(client.connection, response);
    }

    pub(super) fn request_checkpoint(&mut self) -> OperatorResult {
        let Some(primary) = self.consensus.find_primary_mut() else {
            return Err(OperatorError::NotPrimary {
                replica: self.id,
                view: self.consensus.get_view(),
            });
        };
        primary.admission.checkpoint_schedule.request_checkpoint();
        Ok(OperatorReply::TakeCheckpoint)
    }

    pub(super) fn request_time_mark(&mut self, timestamp: Timestamp) -> OperatorResult {
        let (replica, view) = (self.id, self.consensus.get_view());
        let primary =
            self.consensus.find_primary_mut().ok_or(OperatorError::NotPrimary { replica, view })?;
        if self.state.get_disk_space().find_space_refusal() == Some(RejectionReason::DiskFull) {
            return Err(OperatorError::NoSpaceForTimeMark);
        }
        primary.admission.timer_schedule.request_mark(timestamp);
        Ok(OperatorReply::MarkTime)
    }

    fn request_time_reset(&mut self, operator_time: Timestamp) -> OperatorResult {
        let time = self.log_time.check_time_reset(&create_context!(self), operator_time)?;
        let view = self.consensus.get_view();
        // An entry of an earlier view may revoke the caller's key.
        let applied_op = self.state.get_apply_feed().get_applied_op();
        if self
            .consensus
            .find_primary()
            .is_none_or(|primary| applied_op < primary.start.view_start_op)
        {
            return Err(OperatorError::NotPrimary { replica: self.id, view });
        }
        self.log_time.reset_time(&mut self.clock, view, time);
        self.actions.request_heartbeat();
        Ok(OperatorReply::ResetTime { view })
    }
}
