//! The thread that owns the state machine. It sends replies directly to the transport and snapshots
//! directly to the checkpointer, so they do not pass through the protocol thread.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};

use bytes::Bytes;
use vsrlog_core::checkpoint::{Checkpoint, CheckpointError, Snapshot};
use vsrlog_core::quorum::INITIAL_VERSION;
use vsrlog_core::state_machine::{ApplyContext, MAX_PREVIEW_COUNT, ReadJob, StateMachine};
use vsrlog_core::types::OpNumber;
use vsrlog_core::{Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput, ProtocolConfig};

use super::ReplicaError;
use super::checkpoint_threads::CheckpointerCommand;
use super::chunks::{JobStore, ManagedStore, StoreContext};
use super::client_output::ClientOutput;
use super::command_queue::{CommandQueue, Task};
use super::lifecycle::describe_panic;
use super::protocol_host::Event;
use super::query_threads::QueryPool;

/// The running call to the state machine, for the report of a panic.
#[derive(Default)]
struct CallTracker {
    /// The method, and its op unless that is the last applied one.
    current_call: Cell<Option<(&'static str, Option<OpNumber>)>>,
    restored_op: Cell<Option<OpNumber>>,
    /// Why the executor is blocked permanently, before a committed request.
    validation_error: OnceCell<ReplicaError>,
}

impl CallTracker {
    fn track_call<T>(
        &self,
        method: &'static str,
        op: Option<OpNumber>,
        call: impl FnOnce() -> T,
    ) -> T {
        self.current_call.set(Some((method, op)));
        let result = call();
        self.current_call.set(None);
        result
    }
}

struct TrackedStateMachine<'a, S> {
    inner: S,
    tracker: &'a CallTracker,
    /// The version of the latest applied request.
    active_version: u32,
    /// The previewed requests that the validator accepted, and the version in which it did. This keeps
    /// the decoding of a large typed request off the path from commit to reply.
    valid_previews: VecDeque<(Bytes, u32)>,
}

impl<'a, S: StateMachine> TrackedStateMachine<'a, S> {
    fn new(inner: S, tracker: &'a CallTracker) -> Self {
        Self { inner, tracker, active_version: INITIAL_VERSION, valid_previews: VecDeque::new() }
    }

    /// Returns whether `request` was found valid in `version` or an earlier one, and forgets its preview.
    fn take_valid_preview(&mut self, request: &[u8], version: u32) -> bool {
        // The queue keeps its buffers alive, so an equal address means equal bytes.
        let index = self.valid_previews.iter().position(|it| std::ptr::eq(&*it.0, request));
        let preview = index.and_then(|index| self.valid_previews.drain(..=index).next_back());
        preview.is_some_and(|(_, previewed_version)| previewed_version <= version)
    }

    /// Returns the reason why `request` must not be in the log while `version` is active. The primary
    /// empties such a request, so a committed one was accepted by another binary.
    fn validate_request(&self, request: &[u8], version: u32) -> Result<(), String> {
        let validator = self.inner.get_request_validator().filter(|_| !request.is_empty());
        let Some(validator) = validator else { return Ok(()) };
        catch_unwind(|| validator(request, version)).unwrap_or_else(|panic| {
            Err(format!("the validator panicked: {}", describe_panic(&*panic)))
        })
    }
}

impl<S: StateMachine> StateMachine for TrackedStateMachine<'_, S> {
    fn get_name() -> &'static str {
        S::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let call = || self.inner.apply(context, request);
        self.tracker.track_call("StateMachine::apply", Some(context.op), call)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.tracker.track_call("StateMachine::read", None, || self.inner.read(query))
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.tracker.track_call("StateMachine::capture", None, || self.inner.capture())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let op = self.tracker.restored_op.get();
        self.tracker.track_call("StateMachine::restore", op, || self.inner.restore(checkpoint))
    }

    fn get_version(&self) -> u32 {
        self.inner.get_version()
    }

    fn finish_checkpoint(&mut self) {
        let call = || self.inner.finish_checkpoint();
        self.tracker.track_call("StateMachine::finish_checkpoint", None, call);
    }

    fn finish_request(&mut self) {
        self.tracker
            .track_call("StateMachine::finish_request", None, || self.inner.finish_request());
    }

    fn preview_shared_request(&mut self, request: &Bytes) {
        if self.inner.get_request_validator().is_some()
            && self.validate_request(request, self.active_version).is_ok()
        {
            if self.valid_previews.len() == MAX_PREVIEW_COUNT {
                self.valid_previews.pop_front();
            }
            self.valid_previews.push_back((request.clone(), self.active_version));
        }
        let call = || self.inner.preview_shared_request(request);
        self.tracker.track_call("StateMachine::preview_request", None, call);
    }

    fn preview_small_requests(&mut self, requests: &[&[u8]]) {
        let call = || self.inner.preview_small_requests(requests);
        self.tracker.track_call("StateMachine::preview_small_requests", None, call);
    }

    fn prefetch_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.active_version = context.version;
        if !self.take_valid_preview(request, context.version)
            && let Err(cause) = self.validate_request(request, context.version)
        {
            let error = ReplicaError::IncompatibleRequest { op: context.op, cause };
            let error = self.tracker.validation_error.get_or_init(|| error);
            return Err(CheckpointError::from_cause(error));
        }
        let call = || self.inner.prefetch_request(context, request, checkpoint);
        self.tracker.track_call("StateMachine::prefetch_request", Some(context.op), call)
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let call = || self.inner.prefetch_query(query, checkpoint);
        self.tracker.track_call("StateMachine::prefetch_query", None, call)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let call = || self.inner.defer_read(query, checkpoint);
        self.tracker.track_call("StateMachine::defer_read", None, call)
    }
}

pub(super) fn run_executor(
    context: &Arc<StoreContext>,
    config: &ProtocolConfig,
    state_machine: impl StateMachine,
    commands: &Receiver<ExecutorCommand>,
    checkpointer: &Sender<CheckpointerCommand>,
    clients: &ClientOutput,
    query_pool: &QueryPool,
) -> Result<(), ReplicaError> {
    let StoreContext { lifecycle, protocol, .. } = &**context;
    let tracker = CallTracker::default();
    let state_machine = TrackedStateMachine::new(state_machine, &tracker);
    let store = ManagedStore::new(context);
    let mut executor =
        Executor::new(lifecycle.replica, config, state_machine, Arc::new(store.clone()));
    let mut job_store = ManagedStore::new(context);
    let mut emit = |output| match output {
        ExecutorOutput::SendToClient(connection, message) => {
            drop(clients.queue_message(connection, message));
        }
        ExecutorOutput::RunRead(read) => query_pool.queue_read(read),
        ExecutorOutput::WriteCheckpoint(mut job) => {
            job_store = ManagedStore::new(context);
            job.set_store(Arc::new(JobStore::new(job_store.clone(), job.get_op())));
            let _ = checkpointer.send(CheckpointerCommand::Write(job));
        }
        ExecutorOutput::Event(event) => {
            match event {
                ExecutorEvent::RestoreBegan => {
                    store.set_restoring(true);
                    // A restore supersedes the running job, and frees the chunks that it reads.
                    job_store.cancel_calls();
                }
                ExecutorEvent::CheckpointAdopted(_) => store.set_restoring(false),
                // This thread returns the error, which the protocol would report as a checkpoint's.
                ExecutorEvent::Blocked(_) if tracker.validation_error.get().is_some() => return,
                _ => {}
            }
            protocol.send_event(Event::Executor(event));
        }
    };
    let result = catch_unwind(AssertUnwindSafe(|| {
        let mut queue = CommandQueue::new(commands);
        while let Some(Task { command, is_expired }) =
            queue.wait_for_task(|it| clients.can_answer(it))
            && !lifecycle.is_stopping()
        {
            if let ExecutorCommand::Restore(checkpoint) = &command {
                tracker.restored_op.set(Some(checkpoint.head.op));
            }
            match command {
                ExecutorCommand::Read { connection, read_id, query } if is_expired => {
                    executor.expire_read(connection, read_id, &query, &mut emit)
                }
                _ => executor.handle_command(command, &mut emit),
            }
            if let Some(error) = tracker.validation_error.get() {
                return Err(error.clone());
            }
        }
        Ok(())
    }));
    result.map_err(|panic| match tracker.current_call.get() {
        Some((method, op)) => ReplicaError::StateMachinePanic {
            method,
            op: op.unwrap_or(executor.get_applied_head().op),
            message: describe_panic(&*panic),
        },
        None => resume_unwind(panic),
    })?
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use vsrlog_core::checkpoint::MemoryChunkStore;
    use vsrlog_core::typed::{TypedStateMachine, encode_input};
    use vsrlog_core::types::Timestamp;

    use super::*;

    thread_local!(static VALIDATION_COUNT: Cell<usize> = const { Cell::new(0) });

    /// A request is the version that it requires.
    #[derive(Clone, Serialize, Deserialize)]
    struct VersionedMachine;

    impl TypedStateMachine for VersionedMachine {
        const NAME: &'static str = "versioned-machine";

        type Request = u32;
        type Reply = ();
        type Query = ();
        type Answer = ();

        fn get_request_version(request: &u32) -> u32 {
            VALIDATION_COUNT.set(VALIDATION_COUNT.get() + 1);
            *request
        }

        fn apply_request(&mut self, _: &ApplyContext, _: u32) {}

        fn answer_query(&self, (): ()) {}
    }

    #[test]
    fn preview_replaces_the_validation_of_a_valid_request_only() {
        let (tracker, checkpoint) =
            (CallTracker::default(), Checkpoint::new(Arc::new(MemoryChunkStore::default())));
        let mut machine = TrackedStateMachine::new(VersionedMachine, &tracker);
        // The required version, the active one, whether it is accepted, and the validations in all.
        let cases = [(1, 1, true, 1), (2, 1, false, 2), (2, 2, true, 2), (2, 1, false, 2)];
        for (required, active, is_accepted, validation_count) in cases {
            let request = Bytes::from(encode_input::<u32>(&required).unwrap());
            let mut context = ApplyContext::new(OpNumber(1), Timestamp(0));
            context.version = active;
            machine.preview_shared_request(&request);
            let result = machine.prefetch_request(&context, &request, &checkpoint);
            assert_eq!((result.is_ok(), VALIDATION_COUNT.take()), (is_accepted, validation_count));
        }
    }
}
