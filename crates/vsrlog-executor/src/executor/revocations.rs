//! Applies the requests that revoke keys and the records of commands, and reports who may read the log.

use std::sync::Arc;

use vsrlog_format::access::{CommandRecord, OperatorAction, Revocation, RevocationResult};
use vsrlog_format::types::ClientRole;

use super::{Executor, ExecutorEvent, ExecutorOutput};
use crate::state_machine::{ApplyContext, StateMachine};

impl<S: StateMachine> Executor<S> {
    /// Returns the reply. The event precedes it, and every answer from a later state.
    pub(super) fn apply_revocation(
        &mut self,
        context: &ApplyContext,
        revocation: &Revocation,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Vec<u8> {
        let result = match context.caller.get_role() {
            ClientRole::Operator => {
                Arc::make_mut(&mut self.state.revoked_keys).insert_key(revocation)
            }
            ClientRole::Client | ClientRole::Reader => RevocationResult::NotPermitted,
        };
        if result == RevocationResult::Revoked {
            emit(ExecutorOutput::Event(ExecutorEvent::KeysRevoked(vec![*revocation])));
            self.state_machine
                .record_operator_action(context, OperatorAction::RevokeKey(revocation));
        }
        vec![result as u8]
    }

    pub(super) fn apply_command_record(&mut self, context: ApplyContext, record: &CommandRecord) {
        let context =
            ApplyContext { caller: record.caller, caller_name: record.caller_name, ..context };
        self.state_machine
            .record_operator_action(&context, OperatorAction::RunCommand(&record.description));
        self.state_machine.finish_request();
    }

    pub(super) fn report_restored_revocations(&self, emit: &mut impl FnMut(ExecutorOutput)) {
        if !self.state.revoked_keys.is_empty() {
            let revocations = self.state.revoked_keys.iter_revocations().collect();
            emit(ExecutorOutput::Event(ExecutorEvent::KeysRevoked(revocations)));
        }
    }

    /// Must precede each `Applied`, up to whose op the replica serves its log.
    pub(super) fn report_log_readers(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        let readers = self.state_machine.get_log_readers();
        if readers != self.log_readers {
            self.log_readers.clone_from(&readers);
            emit(ExecutorOutput::Event(ExecutorEvent::LogReadersChanged(readers)));
        }
    }
}
