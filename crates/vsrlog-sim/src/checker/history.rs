//! What clients observe: linearizability, exactly-once execution, submission order, and the truth
//! of errors.
//!
//! All replicas must execute the same sequence of requests, which is thus the only candidate for a
//! linearization. It is one if no call observes a state older than one that any call had returned
//! before it was invoked.

use std::collections::BTreeMap;

use vsrlog_client_core::{CallError, Execution as Effect, Reply};
use vsrlog_format::types::OpNumber;

use crate::application::Application;
use crate::network::{ClientId, MAX_CLIENT_COUNT};
use crate::state_machine::{CallId, Execution, State, decode_reply};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallKind {
    Request,
    Read,
}

struct CallRecord {
    client: ClientId,
    /// The number of times that the client had restarted.
    restart_count: usize,
    kind: CallKind,
    /// The highest version that any call had returned when this one was invoked.
    min_version: u64,
    execution: Option<Execution>,
    result: Option<Result<Reply, CallError>>,
}

#[derive(Default)]
pub(crate) struct HistoryChecker {
    calls: Vec<CallRecord>,
    /// The execution that produced version 1 is at index 0.
    executions: Vec<Execution>,
    returned_version: u64,
    restart_counts: [usize; MAX_CLIENT_COUNT],
    /// Keyed by client index and restart count. Order holds within one boot of a client.
    last_executed_calls: BTreeMap<(usize, usize), CallId>,
    application: Option<Application>,
}

impl HistoryChecker {
    pub(crate) fn new(application: Option<Application>) -> Self {
        Self { application, ..Self::default() }
    }

    pub(crate) fn record_invocation(&mut self, client: ClientId, kind: CallKind) -> CallId {
        self.application.iter().for_each(|application| application.0.record_invocation(kind));
        self.calls.push(CallRecord {
            client,
            restart_count: self.restart_counts[client.0],
            kind,
            min_version: self.returned_version,
            execution: None,
            result: None,
        });
        CallId(self.calls.len() - 1)
    }

    pub(crate) fn record_client_restart(&mut self, client: ClientId) {
        self.restart_counts[client.0] += 1;
    }

    /// Records that the state machine of some replica executed a request.
    pub(crate) fn record_execution(&mut self, execution: Execution) {
        let Execution { call, op, state, .. } = execution;
        if let Some(first) = self.executions.get(state.version as usize - 1) {
            assert!(*first == execution, "replicas diverge: {first:?} and {execution:?}");
            return;
        }
        let record = &mut self.calls[call.0];
        assert!(record.kind == CallKind::Request, "the read {call:?} executed at op {op}");
        assert!(record.execution.is_none(), "{call:?} executed a second time at op {op}");
        record.execution = Some(execution);
        let previous_call =
            self.last_executed_calls.insert((record.client.0, record.restart_count), call);
        assert!(previous_call < Some(call), "{call:?} executed after the later {previous_call:?}");
        self.executions.push(execution);
        self.check_error(call);
    }

    /// Records that a failover has lost the ops after `op`. Later calls need not observe them.
    pub(crate) fn forget_executions_after(&mut self, op: OpNumber) {
        self.executions.retain(|execution| execution.op <= op);
        let version = self.executions.len() as u64;
        self.returned_version = self.returned_version.min(version);
        for record in &mut self.calls {
            record.min_version = record.min_version.min(version);
            record.execution.take_if(|execution| execution.op > op);
        }
    }

    pub(crate) fn record_result(&mut self, call: CallId, result: Result<Reply, CallError>) {
        if let Ok(reply) = &result {
            self.check_reply(call, reply);
        }
        if let Some(application) = &self.application {
            application.0.record_result(call, self.calls[call.0].kind, &result);
        }
        let previous_result = self.calls[call.0].result.replace(result);
        assert!(previous_result.is_none(), "{call:?} completed twice");
        self.check_error(call);
    }

    fn check_reply(&mut self, call: CallId, reply: &Reply) {
        let record = &self.calls[call.0];
        let (answered_call, state) = decode_reply(&reply.body);
        assert!(answered_call == call, "{call:?} got the reply to {answered_call:?}");
        assert!(
            state.version >= record.min_version,
            "{call:?} is stale: it returned version {}, but version {} had been returned earlier",
            state.version,
            record.min_version
        );
        let is_correct = match record.kind {
            CallKind::Request => record
                .execution
                .is_some_and(|actual| (actual.op, actual.state) == (reply.op, state)),
            CallKind::Read => state == self.find_state(reply.op),
        };
        assert!(
            is_correct,
            "{call:?} returned {state:?}, which is not the state at op {}",
            reply.op
        );
        self.returned_version = self.returned_version.max(state.version);
    }

    fn find_state(&self, op: OpNumber) -> State {
        let applied_count = self.executions.partition_point(|other| other.op <= op);
        self.executions[..applied_count].last().map_or(State::default(), |last| last.state)
    }

    /// Checks the `state` that a replica has restored from a checkpoint and applied up to `op`.
    pub(crate) fn check_restored_state(&self, op: OpNumber, state: State) {
        assert!(state == self.find_state(op), "the restored {state:?} is not the state at op {op}");
    }

    fn check_error(&mut self, call: CallId) {
        let record = &self.calls[call.0];
        let Some(Err(error)) = &record.result else { return };
        match (error.get_execution(), record.execution) {
            (Effect::NotExecuted, Some(_)) => panic!("{call:?} executed despite \"{error}\""),
            (Effect::Executed, None) => panic!("{call:?} did not execute despite \"{error}\""),
            (Effect::Executed, Some(execution)) => {
                self.returned_version = self.returned_version.max(execution.state.version);
            }
            _ => {}
        }
    }

    pub(crate) fn get_result(&self, call: CallId) -> Option<&Result<Reply, CallError>> {
        self.calls[call.0].result.as_ref()
    }

    pub(crate) fn get_execution(&self, call: CallId) -> Option<Execution> {
        self.calls[call.0].execution
    }

    pub(crate) fn get_client(&self, call: CallId) -> ClientId {
        self.calls[call.0].client
    }
}
