//! The reads of clients, which do not enter the log. [`Queries`] owns them.

mod local_reads;
mod read_budget;
mod reads;

use bytes::Bytes;
use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_format::message::{Payload, RejectionReason};
use vsrlog_format::types::{ClientAddress, ConnectionId, ReplicaId, SessionId};

use crate::replica::action::{Action, Actions};
use crate::replica::context::StepContext;
use crate::replica::queries::local_reads::LocalReads;
use crate::replica::queries::read_budget::ReadBudget;
use crate::replica::queries::reads::Reads;
use crate::replica::state::StateManager;

#[derive(Clone, Debug, Default)]
pub(super) struct Queries {
    reads: Reads,
    local_reads: LocalReads,
    read_budget: ReadBudget,
}

impl Queries {
    /// Handles a message of the current view.
    pub(super) fn handle_replica_message(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        sender: ReplicaId,
        payload: Payload,
    ) {
        match payload {
            Payload::ConfirmView(confirmation) => {
                context.handle_confirm_view(actions, sender, confirmation)
            }
            Payload::ConfirmViewOk(confirmation) => {
                self.reads.handle_confirm_view_ok(sender, confirmation)
            }
            Payload::RequestReadIndex(request) => self.reads.handle_request_read_index(
                context,
                &mut self.read_budget,
                sender,
                request,
            ),
            _ => {}
        }
    }

    pub(super) fn reject_reads(&mut self, context: &StepContext, actions: &mut Actions) {
        self.reads.reject_reads(context, actions, &mut self.read_budget);
    }

    pub(super) fn handle_read_answered(&mut self, connection: ConnectionId, query_bytes: usize) {
        self.read_budget.release_read(Some(connection), query_bytes);
    }

    /// Ignores a `payload` that is no query.
    pub(super) fn handle_client_query(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        client: ClientAddress,
        payload: Payload,
    ) {
        match payload {
            Payload::Read(read, query) => {
                self.handle_read(context, actions, state, client, read, &query)
            }
            Payload::StaleRead(read, query) => {
                self.handle_stale_read(context, actions, state, client, read, &query)
            }
            Payload::CheckOp(request) => {
                self.handle_check_op(context, actions, state, client, request)
            }
            Payload::RequestEntries(request) => {
                self.handle_request_entries(context, actions, state, client, request)
            }
            _ => {}
        }
    }

    /// Passes a read that holds a part of the read budget to the executor, unless the state may be wrong.
    fn execute_read(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        ClientAddress { connection, identity: caller }: ClientAddress,
        read_id: u64,
        query: Bytes,
    ) {
        if state.get_results().can_serve_requests() {
            let command = ExecutorCommand::Read { connection, caller, read_id, query };
            actions.push_back(Action::Execute(command));
        } else {
            self.read_budget.release_read(Some(connection), query.len());
            context.send_rejection(
                actions,
                connection,
                RejectionReason::ReadDiverged,
                SessionId(0),
                read_id,
            );
        }
    }
}
