//! Calls that send nothing. Each holds the capacity and the deadline of a request that waits outside the client.

use std::collections::BTreeMap;

use vsrlog_format::types::Instant;

use super::context::{Call, Context};
use super::{CallError, CallId, Execution};

#[derive(Clone, Debug, Default)]
pub(super) struct Reservations(BTreeMap<CallId, Call>);

impl Reservations {
    pub(super) fn push_call(&mut self, call: Call) {
        self.0.insert(call.id, call);
    }

    pub(super) fn cancel_call(&mut self, context: &mut Context, id: CallId) {
        if let Some(call) = self.0.remove(&id) {
            let execution = Execution::NotExecuted;
            context.finish_call(&call, Err(CallError::Cancelled { execution }));
        }
    }

    pub(super) fn close_calls(&mut self, context: &mut Context) {
        for call in std::mem::take(&mut self.0).into_values() {
            let execution = Execution::NotExecuted;
            context.finish_call(&call, Err(CallError::Closed { execution }));
        }
    }

    /// Fails the calls whose deadline has passed, and returns the earliest remaining deadline.
    pub(super) fn expire_calls(&mut self, context: &mut Context) -> Option<Instant> {
        let (now, execution) = (context.now, Execution::NotExecuted);
        for (_, call) in self.0.extract_if(.., |_, call| call.deadline <= now) {
            context.finish_call(&call, Err(CallError::Timeout { execution, last_rejection: None }));
        }
        self.0.values().map(|call| call.deadline).min()
    }
}
