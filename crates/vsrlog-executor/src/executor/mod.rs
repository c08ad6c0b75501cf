//! Applies committed entries to the session table and the state machine, and produces replies and
//! snapshots.
//!
//! The executor runs on its own thread, so that a slow state machine never delays the protocol.
//! It takes commands from the `Replica` in order and decides nothing itself. A
//! command that needs a damaged chunk blocks the queue until the replica has repaired it.

mod command;
mod held_output;
mod prefetch;
mod preparation;
mod reads;
mod rebase;
mod replies;
mod revocations;
mod state;
mod timers;

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
pub use command::{ExecutorCommand, ExecutorEvent, ExecutorOutput, FailedRead, Retry};
pub use rebase::{Rebase, load_membership, load_op_gaps};

pub use self::prefetch::DeferredPrefetch;
use self::preparation::{PREPARATION_GROUP_SIZE, PreparedRequests};
pub use self::reads::DeferredRead;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, CheckpointJob, CheckpointWriter,
};
use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore, Manifest};
use vsrlog_format::access::{CallerName, Revocation};
use vsrlog_format::entry::{Entry, EntryBody, EntryHeader, EntryKind, LogHead, MAX_PAYLOAD_SIZE};
use vsrlog_format::format::{FIRST_FORMAT, SEVENTH_FORMAT, SIXTH_FORMAT};
use vsrlog_format::message::{RejectionReason, ReplyMark};
use vsrlog_format::op_gaps::{NO_GAPS, OpGaps};
use vsrlog_format::quorum::{INITIAL_VERSION, Membership};
use vsrlog_format::types::{
    Checksum, ClientAddress, ClientIdentity, OpNumber, ReplicaId, SessionId,
};

use self::held_output::HeldOutput;
use self::reads::PendingJobs;
use self::state::ExecutorState;
use crate::age::TimeSteps;
use crate::state_machine::{
    ApplyContext, CallerSelector, RequestSelector, StateMachine, UnsupportedVersion, apply_request,
    is_deletion, validate_requests,
};
use crate::timer::{PendingTimer, compute_running_ns};
use crate::typed::{encode_oversized_reply_error, find_reply_value};

/// Formats before the seventh take a periodic mark at the first entry of each interval of log time.
const MARK_INTERVAL_NS: u64 = 100_000_000;

/// Why a command cannot be performed.
enum Failure {
    Checkpoint(CheckpointError),
    /// See [`ExecutorEvent::Inconsistent`].
    Inconsistent(String),
    /// See [`ExecutorEvent::IncompatibleRequest`].
    Incompatible {
        op: OpNumber,
        cause: String,
    },
}

impl From<CheckpointError> for Failure {
    fn from(error: CheckpointError) -> Self {
        Self::Checkpoint(error)
    }
}

/// Stops the replica before an entry whose checksums are valid, but which no correct primary writes.
fn refuse_entry(header: &EntryHeader, cause: &dyn Display) -> Failure {
    let EntryHeader { kind, op, .. } = header;
    Failure::Inconsistent(format!("cannot apply the {kind:?} entry at op {op}: {cause}"))
}

/// A state machine with exactly-once sessions and checkpoints.
pub struct Executor<S> {
    replica: ReplicaId,
    state_machine: S,
    state: ExecutorState,
    /// A copy of `state.op_gaps` for [`ApplyContext`], which is `Copy` and has no lifetime.
    context_op_gaps: &'static OpGaps,
    checkpoint: Checkpoint,
    /// Whether the last captured or restored state, or an entry after it, has the first format.
    has_first_format_data: bool,
    /// Whether an operator's request since the last capture or restore [frees space](StateMachine::frees_space).
    has_uncaptured_deletion: bool,
    /// The last value of [`StateMachine::get_last_required_op`], once a command has read it.
    last_required_op: Option<OpNumber>,
    /// The last value of [`StateMachine::get_request_selector`].
    request_selector: Option<RequestSelector>,
    /// The last value of [`StateMachine::get_log_readers`].
    log_readers: Option<CallerSelector>,
    /// The value of the last [`ExecutorEvent::PendingTimerChanged`] since a restore began.
    reported_timer: Option<PendingTimer>,
    /// What remains of the last [`ExecutorCommand::RouteReplies`].
    routes: VecDeque<(OpNumber, ClientAddress)>,
    /// The marks for the next [`ExecutorEvent::Applied`].
    marks: Vec<ReplyMark>,
    /// The op of the last applied request or timer, or else that of the restored checkpoint.
    result_op: OpNumber,
    held_output: HeldOutput,
    prepared: PreparedRequests,
    pending_jobs: Arc<Mutex<PendingJobs>>,
    /// A failed command, and those after it.
    blocked_commands: VecDeque<ExecutorCommand>,
}

impl<S: StateMachine> Executor<S> {
    /// Creates an executor for a state machine in its initial state.
    pub fn new(replica: ReplicaId, state_machine: S, store: Arc<dyn ChunkStore>) -> Self {
        Self {
            replica,
            state_machine,
            state: ExecutorState::default(),
            context_op_gaps: &NO_GAPS,
            checkpoint: Checkpoint::new(store),
            has_first_format_data: false,
            has_uncaptured_deletion: false,
            last_required_op: None,
            request_selector: None,
            log_readers: None,
            reported_timer: None,
            routes: VecDeque::new(),
            marks: Vec::new(),
            result_op: OpNumber(0),
            held_output: HeldOutput::default(),
            prepared: PreparedRequests::default(),
            pending_jobs: Arc::default(),
            blocked_commands: VecDeque::new(),
        }
    }

    /// Returns the state machine.
    pub fn get_state_machine(&self) -> &S {
        &self.state_machine
    }

    /// Returns the last applied entry. After a panic in `apply`, the next op caused it.
    pub fn get_applied_head(&self) -> LogHead {
        self.state.applied
    }

    /// Performs `command`, and passes each result to `emit` as soon as it exists.
    pub fn handle_command(
        &mut self,
        command: ExecutorCommand,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        if self.last_required_op.is_none() {
            self.report_required_op(emit);
        }
        match command {
            ExecutorCommand::Probe => {
                return emit(ExecutorOutput::Event(ExecutorEvent::ProbeAnswered));
            }
            ExecutorCommand::HoldOutput { first_op } => {
                return self.held_output.set_first_op(first_op, emit);
            }
            ExecutorCommand::Resume => self.blocked_commands.push_front(command),
            ExecutorCommand::Validate { version, timestamp, bodies, prefetched } => {
                return self.validate_new_requests(&bodies, &prefetched, version, timestamp, emit);
            }
            ExecutorCommand::Prefetch(requests) => return emit(self.prefetch_requests(&requests)),
            ExecutorCommand::ValidateForPrimary { version, requests } => {
                let validator = self.state_machine.get_request_validator();
                return emit(ExecutorOutput::Event(ExecutorEvent::ValidatedForPrimary {
                    query_checksum: requests.get_checksum(),
                    results: validate_requests(validator, &requests, version),
                }));
            }
            // The damaged chunk may not be part of the new checkpoint, and peers may have freed it.
            ExecutorCommand::FinishCheckpoint(_) => self.blocked_commands.push_front(command),
            ExecutorCommand::Restore(_) => {
                emit(ExecutorOutput::Event(ExecutorEvent::RestoreBegan));
                self.reported_timer = None;
                self.held_output.discard_outputs(emit);
                self.cancel_blocked_commands(emit);
                self.blocked_commands.push_front(command);
            }
            _ => {
                self.blocked_commands.push_back(command);
                if self.blocked_commands.len() > 1 {
                    return;
                }
            }
        }
        while let Some(command) = self.blocked_commands.pop_front() {
            if let Err(failure) = self.perform_or_hold(&command, emit) {
                self.blocked_commands.push_front(command);
                return emit(ExecutorOutput::Event(match failure {
                    Failure::Checkpoint(error) => ExecutorEvent::Blocked(error),
                    Failure::Inconsistent(message) => ExecutorEvent::Inconsistent(message),
                    Failure::Incompatible { op, cause } => {
                        ExecutorEvent::IncompatibleRequest { op, cause }
                    }
                }));
            }
        }
    }

    /// Keeps only the commands that are valid whatever the applied op is.
    fn cancel_blocked_commands(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        for command in std::mem::take(&mut self.blocked_commands) {
            match &command {
                ExecutorCommand::Read { connection, read_id, query, .. } => {
                    let route = self.route_read(*connection, *read_id, query);
                    route.send_result(Err(RejectionReason::ReadUnavailable), emit);
                }
                ExecutorCommand::RepeatReplies(_) => self.blocked_commands.push_back(command),
                _ => {}
            }
        }
    }

    /// Performs `command`, and holds its output for clients unless that is released.
    fn perform_or_hold(
        &mut self,
        command: &ExecutorCommand,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), Failure> {
        let (is_holding, mut outputs) = (self.held_output.is_enabled(), Vec::new());
        let result = self.perform_command(command, &mut |output| {
            if is_holding && HeldOutput::is_for_client(&output) {
                outputs.push(output)
            } else {
                emit(output)
            }
        });
        self.held_output.push_outputs(self.result_op, outputs, emit);
        result
    }

    fn report_applied(&mut self) -> ExecutorOutput {
        let (op, marks) = (self.state.applied.op, std::mem::take(&mut self.marks));
        ExecutorOutput::Event(ExecutorEvent::Applied { op, marks })
    }

    /// Performs `command`, or as much of it as an earlier attempt has left.
    fn perform_command(
        &mut self,
        command: &ExecutorCommand,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), Failure> {
        match *command {
            ExecutorCommand::Apply(ref entries) => {
                let applied_count =
                    (self.state.applied.op + 1).count_since(entries.get_first_op()) as usize;
                let result = entries[applied_count.min(entries.len())..]
                    .chunks(PREPARATION_GROUP_SIZE)
                    .try_for_each(|group| {
                        self.prepare_group(group);
                        group.iter().try_for_each(|entry| self.apply_entry(entry, emit))
                    });
                self.report_pending_timer(emit);
                self.report_log_readers(emit);
                emit(self.report_applied());
                result?;
            }
            ExecutorCommand::LoadSessions { view } => {
                if self.has_first_format_data && !S::supports_first_format() {
                    emit(ExecutorOutput::Event(ExecutorEvent::FirstFormatFound));
                }
                if self.has_uncaptured_deletion {
                    emit(ExecutorOutput::Event(ExecutorEvent::UncapturedDeletionFound));
                }
                let sessions = self.state.sessions.summarize_sessions();
                let version = self.state.version.max(INITIAL_VERSION);
                let op = self.state.applied.op;
                let event = ExecutorEvent::SessionsLoaded { view, op, version, sessions };
                emit(ExecutorOutput::Event(event));
            }
            ExecutorCommand::RouteReplies(ref routes) => {
                self.routes.clear();
                self.routes.extend(routes);
            }
            ExecutorCommand::RepeatReplies(ref retries) => {
                let answered =
                    retries.iter().copied().filter(|&retry| self.repeat_reply(retry, emit));
                let (retry_count, answered) = (retries.len(), answered.collect());
                let event = ExecutorEvent::RepliesRepeated { retry_count, answered };
                emit(ExecutorOutput::Event(event));
            }
            ExecutorCommand::Prepare(ref entry) => self.prepare_entry(entry, true),
            ExecutorCommand::Read { connection, caller, read_id, ref query } => {
                self.answer_read(self.route_read(connection, read_id, query), caller, query, emit)?;
            }
            ExecutorCommand::Capture { job_id } => {
                self.state_machine.prepare_capture(&self.get_applied_context());
                self.has_uncaptured_deletion = false;
                emit(ExecutorOutput::WriteCheckpoint(self.capture_state(job_id)))
            }
            ExecutorCommand::FinishCheckpoint(ref manifest) => {
                self.checkpoint.manifest = Arc::clone(manifest);
                self.state_machine.finish_checkpoint();
                self.report_adopted(emit);
            }
            ExecutorCommand::Restore(ref descriptor) => {
                self.restore_state(descriptor, emit)?;
                self.report_restored_revocations(emit);
                self.report_log_readers(emit);
                emit(self.state.report_view(self.state.applied));
                self.report_adopted(emit);
                self.report_pending_timer(emit);
                emit(self.report_applied());
            }
            ExecutorCommand::Resume
            | ExecutorCommand::Probe
            | ExecutorCommand::HoldOutput { .. }
            | ExecutorCommand::Validate { .. }
            | ExecutorCommand::Prefetch(_)
            | ExecutorCommand::ValidateForPrimary { .. } => {}
        }
        Ok(())
    }

    fn report_adopted(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        self.report_required_op(emit);
        let selector = self.state_machine.get_request_selector();
        if std::mem::replace(&mut self.request_selector, selector.clone()) != selector {
            emit(ExecutorOutput::Event(ExecutorEvent::RequestSelectorChanged(selector)));
        }
        let history = Arc::clone(&self.checkpoint.manifest.history);
        let chunk_bytes = self.checkpoint.manifest.iter_stored_chunks().map(|id| id.size).sum();
        let digest = self.checkpoint.manifest.get_digest();
        emit(ExecutorOutput::Event(ExecutorEvent::CheckpointAdopted {
            history,
            chunk_bytes,
            digest,
        }));
    }

    fn report_required_op(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        let op = match self.state_machine.get_last_required_op() {
            OpNumber(0) => OpNumber(0),
            op => self.state.op_gaps.to_stored_op(op),
        };
        if self.last_required_op.replace(op).unwrap_or_default() != op {
            emit(ExecutorOutput::Event(ExecutorEvent::LastRequiredOpChanged(op)));
        }
    }

    fn apply_entry(
        &mut self,
        entry: &Entry,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), Failure> {
        let (header, parent) = (entry.get_header(), self.state.applied);
        let refuse = |cause: &dyn Display| refuse_entry(header, cause);
        if header.op.count_since(parent.op) != 1 || header.parent_checksum != parent.checksum {
            return Err(refuse(&format_args!("it does not follow the applied op {}", parent.op)));
        }
        let body = entry.decode_body().map_err(|error| refuse(&error))?;
        if self.state.format == FIRST_FORMAT
            && matches!(body, EntryBody::RefusedRequest { .. } | EntryBody::SessionTick(_))
        {
            return Err(refuse(&format_args!("format {FIRST_FORMAT} has no such kind")));
        }
        let original_op = self.state.op_gaps.to_original_op(header.op);
        // The state takes this copy only once the entry is applied, because a prefetch may fail.
        let mut time_steps = self.state.time_steps;
        time_steps.record_entry(parent.timestamp, header, original_op);
        match body {
            EntryBody::ViewStart(parameters) => {
                self.state.sessions.set_parameters(parameters);
                // The replicas have replayed different parts of an earlier format, perhaps with another encoding of replies.
                let is_upgrade =
                    (self.state.format + 1..=parameters.format).contains(&SEVENTH_FORMAT);
                self.state.format = parameters.format;
                self.has_first_format_data |= parameters.format == FIRST_FORMAT;
                if (parameters.resets_reply_checksum || is_upgrade) && parent.op > OpNumber(0) {
                    if !self.marks.is_empty() {
                        self.report_pending_timer(emit);
                        self.report_log_readers(emit);
                        emit(self.report_applied());
                    }
                    let mark = ReplyMark { op: header.op, checksum: self.state.reply_checksum };
                    emit(ExecutorOutput::Event(ExecutorEvent::ReplyChecksumReset(mark)));
                    (self.state.reply_checksum, self.state.periodic_mark) = Default::default();
                }
                self.state.history_budget_bytes = parameters.history_budget_bytes;
                time_steps.grace_period_ms = parameters.clock_jump_grace_ms;
                self.state.view_start_op = header.op;
                if !parameters.timeline.is_none() {
                    self.state.timelines.push_timeline(original_op, parameters.timeline);
                }
                self.report_log_readers(emit);
                emit(self.state.report_view(header.to_head()));
            }
            EntryBody::Register(registration, name) => {
                if header.session != SessionId(0) {
                    self.state
                        .sessions
                        .expire_session(header.session)
                        .map_err(|error| refuse(&error))?;
                }
                (self.state.sessions.register_session(
                    SessionId(original_op.0),
                    registration,
                    name,
                ))
                .map_err(|error| refuse(&error))?;
            }
            EntryBody::Request(request) => {
                let context = self.create_context(header, original_op, time_steps)?;
                self.apply_request(header, &context, request, header.body_checksum, emit)?
            }
            EntryBody::RefusedRequest { checksum, exceeds_memory_limit, request } => {
                let context = self.create_context(header, original_op, time_steps)?;
                let context = ApplyContext { exceeds_memory_limit, ..context };
                self.apply_request(header, &context, request, checksum, emit)?
            }
            EntryBody::Expire => self
                .state
                .sessions
                .expire_session(header.session)
                .map_err(|error| refuse(&error))?,
            EntryBody::SessionTick(units) => {
                self.state.sessions.record_tick(units);
                emit(ExecutorOutput::Event(ExecutorEvent::SessionTickApplied));
            }
            EntryBody::Timer => {
                self.apply_timer_entry(&self.create_entry_context(header, original_op, time_steps))
            }
            EntryBody::OperatorCommand(record) => self.apply_command_record(
                self.create_entry_context(header, original_op, time_steps),
                &record,
            ),
            EntryBody::Marker => {}
            EntryBody::Reconfigure(membership) => {
                let epoch = self.state.membership.as_ref().map(Membership::get_epoch);
                if epoch < Some(membership.get_epoch()) {
                    self.report_membership(&membership, membership.get_version(), emit)?;
                    self.state.version = self.state.version.max(membership.get_version());
                    self.state.membership = Some(membership);
                }
            }
        }
        if self.state.format != FIRST_FORMAT {
            self.state.time_steps = time_steps;
        }
        self.state.running_ns = self.compute_running_ns(header);
        self.state.applied = header.to_head();
        if self.state.format < SEVENTH_FORMAT
            && header.timestamp.0 / MARK_INTERVAL_NS != parent.timestamp.0 / MARK_INTERVAL_NS
        {
            self.state.periodic_mark = self.state.get_latest_mark();
        }
        if header.kind.calls_state_machine() {
            self.result_op = header.op;
            self.marks.push(self.state.get_latest_mark());
        }
        Ok(())
    }

    fn create_context(
        &self,
        header: &EntryHeader,
        original_op: OpNumber,
        time_steps: TimeSteps,
    ) -> Result<ApplyContext, Failure> {
        let (caller, caller_name) = self
            .state
            .sessions
            .check_request(header)
            .map_err(|error| refuse_entry(header, &error))?;
        Ok(ApplyContext {
            caller,
            caller_name,
            is_refused: header.kind == EntryKind::RefusedRequest,
            validator_address: self
                .state_machine
                .get_replay_validator()
                .map(|function| function as usize),
            ..self.create_entry_context(header, original_op, time_steps)
        })
    }

    /// Returns the context of the next entry, which has `header`, without a caller.
    fn create_entry_context(
        &self,
        header: &EntryHeader,
        original_op: OpNumber,
        time_steps: TimeSteps,
    ) -> ApplyContext {
        ApplyContext {
            op: original_op,
            timestamp: header.timestamp,
            running_time: Duration::from_nanos(self.compute_running_ns(header)),
            time_steps,
            ..self.get_applied_context()
        }
    }

    /// Returns the running time at the next entry, which has `header`. Checkpoints of earlier formats have none.
    fn compute_running_ns(&self, header: &EntryHeader) -> u64 {
        let ExecutorState { format, running_ns, applied, .. } = self.state;
        if format < SIXTH_FORMAT {
            return running_ns;
        }
        running_ns.saturating_add(compute_running_ns(applied.timestamp, header))
    }

    /// Returns the context of the last applied entry, without a caller.
    fn get_applied_context(&self) -> ApplyContext {
        ApplyContext {
            caller: ClientIdentity::default(),
            caller_name: CallerName::UNKNOWN,
            is_refused: false,
            exceeds_memory_limit: false,
            op: self.state.op_gaps.to_original_op(self.state.applied.op),
            timestamp: self.state.applied.timestamp,
            running_time: Duration::from_nanos(self.state.running_ns),
            version: self.state.version.max(INITIAL_VERSION),
            format: self.state.format,
            timeline: self.state.timelines.get_timeline(OpNumber(u64::MAX)),
            history_budget_bytes: self.state.history_budget_bytes,
            time_steps: self.state.time_steps,
            op_gaps: self.context_op_gaps,
            validator_address: None,
        }
    }

    /// Applies `request`. `request_checksum` is that of the request as its client sent it.
    fn apply_request(
        &mut self,
        header: &EntryHeader,
        context: &ApplyContext,
        request: &[u8],
        request_checksum: Checksum,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), Failure> {
        let reply = match Revocation::decode_request(request) {
            Some(revocation) if context.format >= SEVENTH_FORMAT => {
                self.apply_revocation(context, &revocation, emit)
            }
            _ => {
                self.check_request(header, request, context.version)?;
                self.state_machine.prefetch_request(context, request, &self.checkpoint)?;
                let prepared = self.prepared.take_value(header);
                apply_request(&mut self.state_machine, context, request, prepared)
            }
        };
        // A boxed slice has no spare capacity that the reply budget would not count.
        let reply = Bytes::from(reply.into_boxed_slice());
        let (request_checksum, is_too_large) =
            (request_checksum.to_u64(), reply.len() > MAX_PAYLOAD_SIZE);
        let client = self.take_route(header.op, context.caller);
        if let Some(client) = client.filter(|_| !is_too_large) {
            self.send_first_reply(client.connection, header, request_checksum, &reply, emit);
        }
        let digest = self.state_machine.compute_reply_digest(request, &reply);
        self.state.extend_reply_checksum(&reply, digest);
        self.state_machine.finish_request();
        self.has_uncaptured_deletion =
            self.has_uncaptured_deletion || is_deletion(S::frees_space, context.caller, request);
        let stored_checksum = (self.state.format != FIRST_FORMAT).then_some(request_checksum);
        let retained_reply = match is_too_large {
            true => (self.state.has_typed_replies && find_reply_value(request, &reply).is_some())
                .then(|| encode_oversized_reply_error().into()),
            false => Some(reply),
        };
        self.state.sessions.record_reply(header, stored_checksum, retained_reply);
        if is_too_large && self.state.format < SEVENTH_FORMAT {
            self.state.sessions.evict_displaced_replies();
        }
        if let Some(client) = client.filter(|_| is_too_large) {
            let (session, number) = (header.session, header.request_number);
            self.repeat_reply(Retry { client, session, number }, emit);
        }
        Ok(())
    }

    /// Fails, so that nothing more is applied, if the state machine is older than `active`.
    fn report_membership(
        &self,
        membership: &Membership,
        active: u32,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), CheckpointError> {
        emit(ExecutorOutput::Event(ExecutorEvent::MembershipApplied(membership.clone())));
        let supported = self.state_machine.get_version();
        if active > supported {
            return Err(CheckpointError::Fatal(
                UnsupportedVersion { active, supported }.to_string(),
            ));
        }
        Ok(())
    }

    fn capture_state(&mut self, id: u64) -> CheckpointJob {
        let (state, mut snapshot) = (self.state.clone(), self.state_machine.capture());
        self.has_first_format_data = state.format == FIRST_FORMAT;
        CheckpointJob {
            id,
            descriptor: CheckpointDescriptor {
                head: state.applied,
                view_start_op: state.view_start_op,
                manifest: ChunkId::default(),
            },
            previous: self.checkpoint.clone(),
            snapshot: Box::new(move |writer: &mut CheckpointWriter<'_>| {
                writer.set_format(state.format);
                snapshot.write_to(writer)?;
                state.write_to(writer)
            }),
        }
    }

    fn restore_state(
        &mut self,
        descriptor: &CheckpointDescriptor,
        emit: &mut impl FnMut(ExecutorOutput),
    ) -> Result<(), Failure> {
        self.has_uncaptured_deletion = false;
        self.prepared = PreparedRequests::default();
        self.checkpoint.manifest =
            Arc::new(Manifest::load_from(&*self.checkpoint.store, descriptor.manifest)?);
        let mut state = ExecutorState::read_from(&self.checkpoint)?;
        if state.applied != descriptor.head || !state.sessions.is_consistent() {
            return Err(Failure::Inconsistent(format!(
                "the checkpoint of op {} holds the state of op {}, or an inconsistent session table",
                descriptor.head.op, state.applied.op
            )));
        }
        if let Some(membership) = &state.membership {
            self.report_membership(membership, state.version, emit)?;
        }
        emit(ExecutorOutput::Event(ExecutorEvent::OpGapsLoaded(state.op_gaps.clone())));
        if !std::mem::take(&mut state.is_initial) {
            self.state_machine.restore(&self.checkpoint)?;
        } else if self.state.applied.op > state.applied.op {
            let message = "a state machine cannot return to its initial state; restart the replica";
            return Err(CheckpointError::Fatal(message.to_owned()).into());
        }
        if *self.context_op_gaps != state.op_gaps {
            // A cluster's gaps never change, so this leaks 16 bytes per gap, once.
            self.context_op_gaps = Box::leak(Box::new(state.op_gaps.clone()));
        }
        self.has_first_format_data = state.format == FIRST_FORMAT;
        self.result_op = state.applied.op;
        self.state = state;
        Ok(())
    }
}
