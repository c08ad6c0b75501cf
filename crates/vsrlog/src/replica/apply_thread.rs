//! The thread that owns the state machine. It sends replies directly to the transport, so they do
//! not pass through the protocol thread.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crossbeam_channel::{Receiver, Sender};
use vsrlog_core::state_machine::{ApplyContext, StateMachine};
use vsrlog_core::types::OpNumber;
use vsrlog_core::{Executor, ExecutorCommand, ExecutorOutput, ProtocolConfig};
use vsrlog_transport::ReplicaTransport;

use super::ReplicaError;
use super::lifecycle::{Lifecycle, describe_panic};
use super::protocol_thread::Event;

/// Records the op that is being applied, for the report of a panic.
struct TrackedStateMachine<'a, S> {
    inner: S,
    current_op: &'a Cell<Option<OpNumber>>,
}

impl<S: StateMachine> StateMachine for TrackedStateMachine<'_, S> {
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.current_op.set(Some(context.op));
        let reply = self.inner.apply(context, request);
        self.current_op.set(None);
        reply
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.inner.read(query)
    }
}

pub(super) fn run_executor(
    lifecycle: &Lifecycle,
    config: &ProtocolConfig,
    state_machine: impl StateMachine,
    commands: &Receiver<ExecutorCommand>,
    events: &Sender<Event>,
    transport: &ReplicaTransport,
) -> Result<(), ReplicaError> {
    let current_op = Cell::new(None);
    let state_machine = TrackedStateMachine { inner: state_machine, current_op: &current_op };
    let mut executor = Executor::new(lifecycle.replica, config, state_machine);
    let mut emit = |output| match output {
        ExecutorOutput::SendToClient(connection, message) => {
            transport.send_to_client(connection, message);
        }
        ExecutorOutput::Event(event) => drop(events.send(Event::Executor(event))),
    };
    let result = catch_unwind(AssertUnwindSafe(|| {
        for command in commands.iter().take_while(|_| !lifecycle.is_stopping()) {
            executor.handle_command(command, &mut emit);
        }
    }));
    result.map_err(|panic| match current_op.get() {
        Some(op) => ReplicaError::ApplyPanic { op, message: describe_panic(&*panic) },
        None => resume_unwind(panic),
    })
}
