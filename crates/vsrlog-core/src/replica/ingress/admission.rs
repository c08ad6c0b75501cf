//! Turns forwarded submissions into log entries at the primary: each request once, in its session's
//! order, and no faster than the pipeline drains.
//!
//! A new primary admits nothing until it has a session table that describes the whole log. It starts from
//! a copy of the executor's, adds the requests that are not applied yet (see `inherited_entries`), and keeps that copy
//! current as it appends. A request is therefore evaluated against the uncommitted suffix too, and the
//! log never contains it twice.
//!
//! The queue is served in order of arrival. The entry points keep it short, and fair among their clients.
//! While the stored data of a request is read, or a bulk request waits for a late checkpoint, other sessions overtake it.
//!
//! The executor reports the state machine's version together with the table. Admission pauses from a
//! `Reconfigure` entry until its epoch starts, so every request is applied in the version that admitted it. Requests are validated
//! only here, because the version of any other replica, or of this one earlier, may be stale.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_executor::executor::{ExecutorCommand, FailedRead};
use vsrlog_executor::state_machine::{RequestValidator, is_deletion};
use vsrlog_format::entry::{
    Body, EntryContent, EntryKind, MAX_PAYLOAD_SIZE, MEMORY_REFUSAL_CODE, RESTRICTED_REQUEST_OFFSET,
};
use vsrlog_format::memory::LimitPolicy;
use vsrlog_format::message::{
    BundleReader, Forwarded, ForwardedHold, ForwardedRegistration, ForwardedRejection,
    ForwardedRequest, ForwardingFence, Payload, RecoveryState, RejectionReason, Submission,
    ValidationQuery, ValidationResult, WaitingSession,
};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::session::SessionSummary;
use vsrlog_format::types::{
    Checksum, Instant, OpNumber, ReplicaId, ReplicaSet, SessionId, Timestamp,
};

use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::ingress::bulk_window::get_max_light_cost;
use crate::replica::ingress::evaluation::CheckedRequest;
use crate::replica::ingress::inherited_entries::find_inherited_entries;
use crate::replica::ingress::peer_validation::PeerValidation;
use crate::replica::ingress::prefetch::Prefetches;
use crate::replica::ingress::sessions::Sessions;
use crate::replica::ingress::validation::{Validation, ValidationStep, Verdict};
use crate::replica::ingress::validation_service::ValidationService;
use crate::replica::replication::batch_timer::BatchTimer;
use crate::replica::state::StateManager;
use crate::replica::state::checkpoint_schedule::CheckpointSchedule;
use crate::replica::state::memory_limits::MemoryRefusals;
use crate::replica::state::results::proposal::DigestSchedule;
use crate::replica::time::log_time::LogTime;
use crate::replica::time::timers::{TimerEntry, TimerSchedule};
use crate::replica::window::ByteWindow;

/// The shortest time between two admissions under a high load.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(1);
/// The queue waits if this many items are held, because each answer of the executor requeues them all.
const MAX_HELD_COUNT: usize = 1 << 15;

#[derive(Clone, Debug)]
enum QueueItem {
    /// The flag says that its entry point has a [`ForwardedHold`] for it. It then counts against no window.
    Submission(Forwarded, bool),
    Fence {
        token: u64,
    },
}

impl QueueItem {
    fn find_session(&self) -> Option<SessionId> {
        let Self::Submission(Forwarded { submission, .. }, _) = self else { return None };
        Some(match submission {
            Submission::Request(request, _) => request.session,
            Submission::Close(close) => close.session,
            Submission::Register(register, _) => register.previous_session,
        })
    }

    /// Returns the body of a request that is the next one of its session. No other gets an entry.
    fn find_next_body(&self, sessions: &mut Sessions) -> Option<&Body> {
        let Self::Submission(Forwarded { identity, submission, .. }, _) = self else { return None };
        let Submission::Request(request, body) = submission else { return None };
        let session = sessions.find_owned(request.session, *identity)?;
        (request.number == session.last_request + 1).then_some(body)
    }

    fn find_body(&self) -> Option<&Body> {
        match self {
            Self::Submission(Forwarded { submission: Submission::Request(_, body), .. }, _) => {
                Some(body)
            }
            _ => None,
        }
    }
}

/// The items that have left the queue until the executor has read the stored data of a request, or bulk requests are admitted again.
#[derive(Clone, Debug, Default)]
struct HeldItems {
    items: Vec<(ReplicaId, QueueItem)>,
    sessions: BTreeSet<SessionId>,
    /// Those of `sessions` that wait for a job.
    prefetching_sessions: BTreeSet<SessionId>,
    /// The index of the first item that needs a `Validate` command. The earlier ones wait for a job.
    first_unchecked_index: Option<usize>,
    /// Whether a bulk request waits for a late checkpoint.
    has_paced_request: bool,
}

impl HeldItems {
    /// Returns whether `item` must stay behind a held one. A fence would report that one as lost.
    fn blocks_item(&self, item: &QueueItem) -> bool {
        !self.items.is_empty()
            && (matches!(item, QueueItem::Fence { .. })
                || item.find_session().is_some_and(|id| self.sessions.contains(&id)))
    }

    /// Adds `item`. If it begins to wait for a job, returns the notification for `entry_point` and its size.
    fn hold_item(
        &mut self,
        entry_point: ReplicaId,
        mut item: QueueItem,
        verdict: Verdict,
    ) -> Option<(ForwardedHold, usize)> {
        let mut notification = None;
        if verdict == Verdict::NeedsRead {
            self.first_unchecked_index.get_or_insert(self.items.len());
        } else if verdict == Verdict::AwaitsPrefetch {
            self.prefetching_sessions.extend(item.find_session());
            if let QueueItem::Submission(Forwarded { token, submission, .. }, is_reported) =
                &mut item
                && !std::mem::replace(is_reported, true)
            {
                notification = Some((ForwardedHold { token: *token }, submission.get_size()));
            }
        }
        self.sessions.extend(item.find_session());
        self.items.push((entry_point, item));
        notification
    }

    fn is_prefetching(&self, item: &QueueItem) -> bool {
        !self.items.is_empty()
            && item.find_session().is_some_and(|id| self.prefetching_sessions.contains(&id))
    }

    fn requeue_items(&mut self, queue: &mut VecDeque<(ReplicaId, QueueItem)>) {
        self.sessions.clear();
        self.prefetching_sessions.clear();
        (self.first_unchecked_index, self.has_paced_request) = (None, false);
        self.items.drain(..).rev().for_each(|item| queue.push_front(item));
    }
}

/// The state of the `LoadSessions` command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SessionRequest {
    /// The view has just started, and the command may precede the inherited entries.
    #[default]
    Due,
    /// It must follow the `ViewStart` entry.
    Deferred,
    Issued,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Admission {
    pub(in crate::replica) command_records: super::command_records::CommandRecords,
    session_request: SessionRequest,
    sessions: Option<Sessions>,
    /// Each item has its entry point.
    queue: VecDeque<(ReplicaId, QueueItem)>,
    held: HeldItems,
    queued_bytes: [usize; MAX_REPLICA_COUNT],
    /// When each entry point's last submission arrived.
    arrival_times: [Instant; MAX_REPLICA_COUNT],
    batch_timer: BatchTimer,
    pub(in crate::replica) timer_schedule: TimerSchedule,
    /// The answers that wait for the commit of an op, in ascending order, and their entry points.
    responses: VecDeque<(OpNumber, ReplicaId, Payload)>,
    /// The entry points that have a fence in `queue` or `responses`.
    has_fence: [bool; MAX_REPLICA_COUNT],
    /// The entries that are not yet both synced and applied here.
    pipeline: ByteWindow,
    /// The memory that the unapplied entries will add to the state.
    unapplied_state: ByteWindow,
    pub(in crate::replica) memory_refusals: MemoryRefusals,
    pub(in crate::replica) checkpoint_schedule: CheckpointSchedule,
    pub(in crate::replica) digest_schedule: DigestSchedule,
    validation: Validation,
    /// When the pending `Validate` command was issued, and the last op that the executor applies before it.
    check_start: (Instant, OpNumber),
    /// A membership whose entry is not appended yet.
    next_membership: Option<Membership>,
    /// Whether the epoch is ending. Nothing follows its `Reconfigure` entry, so that no entry of it
    /// commits by the quorum of the next epoch.
    is_reconfiguring: bool,
    /// Whether the `EpochStart` entry may be appended.
    is_epoch_confirmed: bool,
    peer_validation: PeerValidation,
}

/// Returns the highest op that the pipeline's limit and the far region allow.
pub(in crate::replica) fn compute_last_allowed_op(
    context: &StepContext,
    state: &StateManager,
) -> OpNumber {
    (state.get_apply_feed().get_processed_op(context) + context.config.max_pipeline_ops as u64)
        .min(context.get_far_op_limit())
}

impl Admission {
    /// Returns whether it admits nothing yet, because the executor is still applying the log before the view.
    pub(in crate::replica) fn is_loading_sessions(&self) -> bool {
        self.sessions.is_none()
    }

    /// With the sessions loaded, the executor has reported every `Reconfigure` entry of the log. Another log can still
    /// replace this one until the `ViewStart` has committed.
    pub(in crate::replica) fn can_reconfigure(&self, context: &StepContext) -> bool {
        self.sessions.is_some() && !self.is_reconfiguring && context.is_view_start_committed()
    }

    pub(in crate::replica) fn queue_membership(&mut self, membership: Membership) {
        (self.next_membership, self.is_reconfiguring) = (Some(membership), true);
    }

    /// Returns whether the entry was not queued already.
    pub(in crate::replica) fn queue_epoch_start(&mut self) -> bool {
        !std::mem::replace(&mut self.is_epoch_confirmed, true)
    }

    pub(in crate::replica) fn has_queued_submissions(&self) -> bool {
        !self.queue.is_empty() || !self.held.items.is_empty()
    }

    /// Returns whether a queued deletion is the next request of its session, and so no duplicate.
    pub(in crate::replica) fn has_next_deletion(&mut self, rules: RequestRules) -> bool {
        let Some(sessions) = &mut self.sessions else { return false };
        self.queue.iter().any(|(_, item)| {
            let QueueItem::Submission(Forwarded { identity, .. }, _) = item else { return false };
            item.find_next_body(sessions)
                .is_some_and(|body| is_deletion(rules.frees_space, *identity, body.get_bytes()))
        })
    }

    /// Returns when the last submission of `entry_point` arrived, unless one of them is still queued.
    pub(in crate::replica) fn find_last_arrival_time(
        &self,
        entry_point: ReplicaId,
    ) -> Option<Instant> {
        let index = entry_point.to_index();
        (*self.queued_bytes.get(index)? == 0).then(|| self.arrival_times[index])
    }

    /// Returns since when a request has waited for stored data that another replica has, or has read already.
    pub(in crate::replica) fn find_data_wait_start(&self) -> Option<Instant> {
        let Validation { awaited_data, prefetches, .. } = &self.validation;
        awaited_data.find_wait_start().into_iter().chain(prefetches.find_late_job_start()).min()
    }

    /// Returns when the pending `Validate` command was issued, if an executor at `applied_op` has reached it.
    pub(in crate::replica) fn find_check_start(&self, applied_op: OpNumber) -> Option<Instant> {
        let (time, preceding_op) = self.check_start;
        (self.validation.has_pending_command() && applied_op >= preceding_op).then_some(time)
    }

    /// Takes the executor's answer to a `Validate` command with the version and the timestamp in `parameters`.
    pub(in crate::replica) fn record_validation(
        &mut self,
        parameters: (u32, Timestamp),
        results: BTreeMap<Checksum, bool>,
        failed_reads: &[FailedRead],
        now: Instant,
    ) {
        self.validation.record_results(parameters, results, failed_reads, now);
        self.held.requeue_items(&mut self.queue);
    }

    /// A restore cancels the executor's queued commands, so the sessions are requested again.
    pub(in crate::replica) fn forget_session_request(&mut self) {
        if self.sessions.is_none() {
            self.session_request = SessionRequest::Deferred;
        }
    }

    /// Queues the submissions or the fence in a message of `entry_point`. See [`Self::queue_forwarded`].
    pub(in crate::replica) fn queue_message(
        &mut self,
        now: Instant,
        max_bytes: usize,
        entry_point: ReplicaId,
        payload: Payload,
    ) {
        match payload {
            Payload::ForwardedRequest(fields, body) => {
                let ForwardedRequest { token, identity, key_tag, .. } = fields;
                let submission = Submission::Request(fields.to_request(), body);
                let item = Forwarded { token, identity, key_tag, submission };
                self.queue_forwarded(now, max_bytes, entry_point, item);
            }
            Payload::Submissions(_, body) => {
                for item in BundleReader::new(&body).map_while(Result::ok) {
                    self.queue_forwarded(now, max_bytes, entry_point, item);
                }
            }
            Payload::ForwardingFence(fence) => self.queue_fence(entry_point, fence.token),
            _ => {}
        }
    }

    /// Drops what exceeds `max_bytes`, the window of `entry_point`, which only copies and an earlier boot can cause.
    pub(super) fn queue_forwarded(
        &mut self,
        now: Instant,
        max_bytes: usize,
        entry_point: ReplicaId,
        item: Forwarded,
    ) {
        let index = entry_point.to_index();
        if self.queued_bytes[index] < max_bytes {
            self.queued_bytes[index] += item.submission.get_size();
            self.arrival_times[index] = now;
            self.batch_timer.record_item(&item.submission);
            self.queue.push_back((entry_point, QueueItem::Submission(item, false)));
        }
    }

    pub(in crate::replica) fn record_waiting_sessions(
        &mut self,
        now: Instant,
        waiting_sessions: impl IntoIterator<Item = WaitingSession>,
    ) {
        let Some(sessions) = &mut self.sessions else { return };
        for WaitingSession { id, identity } in waiting_sessions {
            if let Some(session) = sessions.find_owned(id, identity) {
                session.attach_client(now);
            }
        }
    }

    pub(super) fn queue_fence(&mut self, entry_point: ReplicaId, token: u64) {
        if !std::mem::replace(&mut self.has_fence[entry_point.to_index()], true) {
            self.queue.push_back((entry_point, QueueItem::Fence { token }));
        }
    }

    /// Takes the version and the sessions as of `applied_op`, and accounts for the later entries as if it had admitted them.
    pub(in crate::replica) fn handle_sessions_loaded(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        rules: RequestRules,
        (applied_op, active_version, summaries): (OpNumber, u32, Vec<SessionSummary>),
    ) {
        if self.sessions.is_some() {
            return;
        }
        let Some(entries) = find_inherited_entries(context, rules, applied_op) else {
            return self.forget_session_request();
        };
        let timeout = Duration::from_millis(context.config.session_timeout_ms);
        let mut sessions = Sessions::new(active_version, timeout, summaries, context.get_now());
        let estimator = state.get_memory_limits().estimator;
        self.checkpoint_schedule.record_entry(state.count_uncaptured_bytes(), false);
        for entry in &entries {
            let (header, body) = (entry.get_header(), entry.get_body());
            sessions.record_inherited_entry(header, context.get_now());
            self.pipeline.push_range(header.op, entry.get_encoded_size());
            let state_bytes = estimator.estimate_entry(header.kind, body).state_bytes;
            self.unapplied_state.push_range(header.op, state_bytes as usize);
            if header.op > state.get_apply_feed().get_sent_op() {
                let bytes = estimator.count_interval_bytes(header.kind, body);
                self.checkpoint_schedule.record_entry(bytes, false);
            }
        }
        if entries.iter().any(|entry| entry.get_header().kind == EntryKind::Request) {
            actions.trace_event(TraceEvent::InheritedRequests);
        }
        (self.sessions, self.session_request) = (Some(sessions), SessionRequest::Issued);
    }

    pub(in crate::replica) fn record_absent_chunk(
        &mut self,
        chunk: ChunkId,
        sender: ReplicaId,
        deadline: Instant,
    ) {
        self.validation.awaited_data.record_absence(chunk, sender, deadline);
    }

    pub(in crate::replica) fn record_peer_validation(
        &mut self,
        sender: ReplicaId,
        result: ValidationResult,
        body: &[u8],
    ) {
        self.peer_validation.record_result(sender, result, body);
    }

    pub(in crate::replica) fn get_prefetches_mut(&mut self) -> &mut Prefetches {
        &mut self.validation.prefetches
    }
}

/// The functions of the state machine that evaluate a request without its state.
#[derive(Clone, Copy, Debug)]
pub(in crate::replica) struct RequestRules {
    pub(in crate::replica) validator: Option<RequestValidator>,
    pub(in crate::replica) frees_space: fn(&[u8]) -> bool,
}

/// The state of the admissions of one step.
#[derive(Default)]
pub(in crate::replica) struct AdmissionRound {
    due_tick: Option<Duration>,
    due_timer_entry: Option<TimerEntry>,
    is_checkpoint_due: bool,
    last_allowed_op: OpNumber,
    max_pipeline_bytes: usize,
    /// Whether the first queued request waits for a `Validate` command.
    needs_validation: bool,
}

/// The outcome of one submission, or an entry of the primary's own.
pub(in crate::replica) enum AdmittedItem {
    /// `content` is the next entry, if there is one. The entry point `waiter` awaits the commit of the log up to it.
    Accepted { content: Option<EntryContent>, waiter: Option<ReplicaId> },
    /// The entry point learns that the submission waits for a job.
    Held(ReplicaId, ForwardedHold),
    /// The entry point gets the rejection at once.
    Rejected(ReplicaId, ForwardedRejection),
}

fn is_light_body(context: &StepContext, body: &Body) -> bool {
    body.get_bytes().len() <= get_max_light_cost(context.config)
}

/// Returns the entry for an invalid `request`, which holds only its checksum. The session then stays in
/// order, and the request gets its error reply like any other.
fn refuse_request(request: EntryContent) -> EntryContent {
    let body = Body::new(request.body.get_checksum().0.to_vec());
    EntryContent { kind: EntryKind::RefusedRequest, body, ..request }
}

/// The same for a `request` by which the state would exceed a replica's memory. It stays in the entry if `policy` says so.
fn refuse_for_memory(request: EntryContent, policy: LimitPolicy) -> EntryContent {
    let bytes = request.body.get_bytes();
    let is_kept = policy == LimitPolicy::Restrict
        && RESTRICTED_REQUEST_OFFSET + bytes.len() <= MAX_PAYLOAD_SIZE;
    let kept_bytes = if is_kept { &bytes[..] } else { &[] };
    let checksum = request.body.get_checksum();
    let body = Body::new([&checksum.0[..], &[MEMORY_REFUSAL_CODE], kept_bytes].concat());
    EntryContent { kind: EntryKind::RefusedRequest, body, ..request }
}

impl Admission {
    /// Takes the progress of the executor, and issues the commands and queries that admissions wait for.
    pub(in crate::replica) fn begin_step(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        rules: RequestRules,
        validation_service: &ValidationService,
    ) {
        let Some(primary) = context.consensus.find_primary() else { return };
        let (now, view, feed) =
            (context.get_now(), context.consensus.get_view(), state.get_apply_feed());
        // A restarted primary may be replaying entries of another format.
        let can_inherit = self.session_request == SessionRequest::Due
            && context.consensus.get_recovery_state() == RecoveryState::Verified
            && find_inherited_entries(context, rules, feed.get_sent_op()).is_some();
        if self.session_request == SessionRequest::Due {
            self.session_request = SessionRequest::Deferred;
        }
        if self.session_request == SessionRequest::Deferred
            && (can_inherit || feed.get_sent_op() >= primary.start.view_start_op)
        {
            self.session_request = SessionRequest::Issued;
            actions.push_back(Action::Execute(ExecutorCommand::LoadSessions { view }));
        }
        self.advance_peer_validation(context, actions, validation_service);
        self.pipeline.release_through(feed.get_processed_op(context));
        self.unapplied_state.release_through(feed.get_applied_op());
        if !self.validation.has_pending_command() {
            self.check_start = (now, feed.get_sent_op());
        }
    }

    fn advance_peer_validation(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        validation_service: &ValidationService,
    ) {
        let Admission { sessions: Some(sessions), queue, held, peer_validation, .. } = self else {
            return;
        };
        let requests = held.items.iter().chain(&*queue).filter_map(|(_, item)| item.find_body());
        let peers = validation_service.list_peer_validators(context);
        if let Some((body, receivers)) = peer_validation.poll_query(
            requests,
            &peers,
            context.consensus.get_membership(),
            context.get_now(),
        ) {
            let query = ValidationQuery { version: sessions.active_version };
            for receiver in receivers.iter() {
                context.send_to_replica(
                    actions,
                    receiver,
                    Payload::ValidationQuery(query, body.clone()),
                );
            }
        }
    }

    pub(in crate::replica) fn repeat_data_check(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        if let Admission { sessions: Some(sessions), validation, .. } = self {
            let parameters = (sessions.active_version, context.consensus.get_head().timestamp);
            let command = validation.poll_repeated_check(parameters, context.get_now());
            actions.extend(command.map(Action::Execute));
        }
    }

    /// Returns a round if an entry may be due. `entry_points` are the recommended ones.
    pub(in crate::replica) fn begin_round(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        log_time: &mut LogTime,
        entry_points: ReplicaSet,
    ) -> Option<AdmissionRound> {
        let (now, health_timeout) = (context.get_now(), context.config.get_health_timeout());
        // Clients can remain at a replica that is not recommended.
        let suspicion_timeout = Duration::from_millis(context.config.suspicion_timeout_ms);
        let has_clients = |replica: &ReplicaId| {
            entry_points.contains(*replica)
                || now - self.arrival_times[replica.to_index()] < suspicion_timeout
        };
        let awaited_backups = context.iter_other_replicas().filter(has_clients).collect();
        if self.validation.prefetches.finish_queries(now, health_timeout, awaited_backups) {
            self.held.requeue_items(&mut self.queue);
        }
        let Admission {
            sessions,
            queue,
            held,
            batch_timer,
            timer_schedule,
            checkpoint_schedule,
            digest_schedule,
            next_membership,
            is_reconfiguring,
            is_epoch_confirmed,
            ..
        } = self;
        let sessions = sessions.as_mut()?;
        sessions.scan_idle_sessions(context, state);
        let due_tick = sessions.find_due_session_tick(context, state);
        let has_space = state.get_disk_space().has_space()
            && state.get_disk_space().find_space_refusal().is_none();
        let due_timer_entry = timer_schedule.find_due_timer_entry(
            context,
            actions,
            log_time,
            state.get_apply_feed(),
            has_space,
        );
        let is_checkpoint_due = !*is_reconfiguring
            && state.poll_checkpoint_due(
                context,
                actions,
                entry_points,
                digest_schedule.get_checkpoint_op(),
                checkpoint_schedule,
            );
        if held.has_paced_request
            && (is_checkpoint_due || state.can_admit_entry(context, checkpoint_schedule, false))
        {
            held.requeue_items(queue);
        }
        if (queue.is_empty() || !batch_timer.poll_due(context, actions))
            && sessions.idle_ids.is_empty()
            && due_tick.is_none()
            && due_timer_entry.is_none()
            && self.command_records.is_empty()
            && !is_checkpoint_due
            && next_membership.is_none()
            && !*is_epoch_confirmed
            && !log_time.is_time_reset_due(context)
        {
            return None;
        }
        sessions.expiring.retain(|_, op| *op > context.consensus.get_commit());
        Some(AdmissionRound { due_tick, due_timer_entry, is_checkpoint_due, ..Default::default() })
    }

    /// Returns the next entry that is exempt from the limits, which gets `op`. A `Checkpoint` entry is one, because it
    /// is what frees a full log.
    pub(in crate::replica) fn poll_exempt_entry(
        &mut self,
        context: &StepContext,
        round: &mut AdmissionRound,
        op: OpNumber,
    ) -> Option<EntryContent> {
        let sessions = self.sessions.as_mut()?;
        if std::mem::take(&mut round.is_checkpoint_due) {
            self.checkpoint_schedule.record_checkpoint(op);
            Some(EntryContent::new(EntryKind::Checkpoint, Body::new(Vec::new())))
        } else if self.next_membership.is_some() && !self.command_records.is_empty() {
            self.command_records.pop_entry()
        } else if let Some(membership) = self.next_membership.take() {
            Some(EntryContent::new(EntryKind::Reconfigure, Body::new(membership.encode())))
        } else if std::mem::take(&mut self.is_epoch_confirmed) {
            sessions.active_version =
                sessions.active_version.max(context.consensus.get_membership().get_version());
            self.is_reconfiguring = false;
            Some(EntryContent::new(EntryKind::EpochStart, Body::new(Vec::new())))
        } else {
            None
        }
    }

    /// Returns a `TimeMark` entry, which gets `op` and precedes a `TimeStep` entry. The pipeline must be empty,
    /// because the limits of `round` are not set yet.
    pub(in crate::replica) fn poll_time_mark(
        &mut self,
        context: &StepContext,
        state: &StateManager,
        round: &mut AdmissionRound,
        op: OpNumber,
    ) -> Option<EntryContent> {
        let has_capacity = op == state.get_apply_feed().get_processed_op(context) + 1
            && state.can_admit_entry(context, &self.checkpoint_schedule, true);
        let content = match has_capacity.then(|| round.due_timer_entry.take())? {
            Some(entry) => self.timer_schedule.create_entry(entry, op, context.get_now()),
            None => EntryContent::new(EntryKind::TimeMark, Body::new(Vec::new())),
        };
        Some(self.finish_entry(context, state, content, op))
    }

    /// Sets the limits of `round` for [`Self::poll_item`]. Its entries have at least `min_timestamp`.
    pub(in crate::replica) fn begin_items(
        &mut self,
        context: &StepContext,
        state: &StateManager,
        round: &mut AdmissionRound,
        min_timestamp: Timestamp,
    ) {
        let Some(sessions) = &self.sessions else { return };
        round.last_allowed_op = compute_last_allowed_op(context, state);
        let stored_op =
            context.consensus.get_commit().min(context.consensus.get_log().get_synced_op());
        round.max_pipeline_bytes = (self.pipeline.count_bytes_through(stored_op))
            .saturating_add(state.get_disk_space().get_max_in_flight_bytes())
            .min(context.config.max_pipeline_bytes);
        self.validation.begin_step(ValidationStep {
            now: context.get_now(),
            version: sessions.active_version,
            min_timestamp,
            other_members: context.iter_other_replicas().collect(),
        });
    }

    /// Returns the next item within the limits. Its entry gets `op`, after entries of `batch_bytes` that are not appended yet.
    pub(in crate::replica) fn poll_item(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        rules: RequestRules,
        round: &mut AdmissionRound,
        (op, batch_bytes): (OpNumber, usize),
    ) -> Option<AdmittedItem> {
        let Admission {
            sessions,
            queue,
            held,
            queued_bytes,
            timer_schedule,
            responses,
            pipeline,
            checkpoint_schedule,
            validation,
            is_reconfiguring,
            peer_validation,
            ..
        } = self;
        let sessions = sessions.as_mut()?;
        while !*is_reconfiguring
            && op <= round.last_allowed_op
            && held.items.len() < MAX_HELD_COUNT
            && responses.len() < context.config.max_pipeline_ops
            && pipeline.get_bytes() + batch_bytes < round.max_pipeline_bytes
            && batch_bytes < context.get_admissible_bytes()
            && state.can_admit_entry(context, checkpoint_schedule, true)
            && (queue.front().and_then(|(_, item)| item.find_body()))
                .is_none_or(|request| peer_validation.find_verdict(request).is_some())
        {
            let mut waiter = None;
            let content = if let Some(elapsed_time) = round.due_tick.take() {
                Some(sessions.create_tick(elapsed_time, context.get_now(), op))
            } else if let Some(entry) = round.due_timer_entry.take() {
                Some(timer_schedule.create_entry(entry, op, context.get_now()))
            } else if let Some(content) = self.command_records.pop_entry() {
                Some(content)
            } else if let Some((entry_point, item)) = queue.pop_front() {
                let selector = state.get_apply_feed().get_request_selector();
                let verdict = if held.is_prefetching(&item) {
                    Verdict::AwaitsPrefetch
                } else if held.blocks_item(&item) {
                    Verdict::Blocked
                } else if item.find_body().is_some_and(|body| !is_light_body(context, body))
                    && !state.can_admit_entry(context, checkpoint_schedule, false)
                {
                    held.has_paced_request = true;
                    Verdict::Blocked
                } else if let Some(body) = item.find_next_body(sessions) {
                    validation.evaluate_body(rules.validator, selector, body)
                } else {
                    Verdict::Valid
                };
                if let Verdict::NeedsRead | Verdict::AwaitsPrefetch | Verdict::Blocked = verdict {
                    match held.hold_item(entry_point, item, verdict) {
                        Some((hold, size)) => {
                            queued_bytes[entry_point.to_index()] -= size;
                            return Some(AdmittedItem::Held(entry_point, hold));
                        }
                        None => continue,
                    }
                } else if verdict == Verdict::NeedsValidation {
                    queue.push_front((entry_point, item));
                    round.needs_validation = true;
                    break;
                }
                if let QueueItem::Submission(item, false) = &item {
                    queued_bytes[entry_point.to_index()] -= item.submission.get_size();
                }
                let (content, response) = match evaluate_item(
                    context,
                    actions,
                    state,
                    rules,
                    sessions,
                    (item, verdict),
                    op,
                ) {
                    Ok(outcome) => outcome,
                    Err(rejection) => return Some(AdmittedItem::Rejected(entry_point, rejection)),
                };
                let last_op = if content.is_some() { op } else { op - 1 };
                waiter = response.is_none().then_some(entry_point);
                responses.extend(response.map(|response| (last_op, entry_point, response)));
                if verdict == Verdict::Valid { content } else { content.map(refuse_request) }
            } else if let Some(id) = sessions.idle_ids.pop() {
                let content = sessions.expire_idle_session(id, context.get_now(), op);
                content.inspect(|_| actions.trace_event(TraceEvent::ExpiredSession))
            } else {
                break;
            };
            let content = content.map(|content| self.finish_entry(context, state, content, op));
            return Some(AdmittedItem::Accepted { content, waiter });
        }
        None
    }

    /// Replaces `content` with a refusal if the peers or the memory limits require that, and counts it.
    fn finish_entry(
        &mut self,
        context: &StepContext,
        state: &StateManager,
        mut content: EntryContent,
        op: OpNumber,
    ) -> EntryContent {
        if content.kind == EntryKind::Request
            && self.peer_validation.find_verdict(&content.body) == Some(false)
        {
            content = refuse_request(content);
        }
        let limits = state.get_memory_limits();
        if let Err(policy) = limits.reserve_state_bytes(
            &content,
            op,
            &mut self.unapplied_state,
            &mut self.memory_refusals,
        ) {
            content = refuse_for_memory(content, policy);
        }
        let (estimator, body) = (state.get_memory_limits().estimator, content.body.get_bytes());
        let bytes = estimator.count_interval_bytes(content.kind, body);
        self.checkpoint_schedule.record_entry(bytes, is_light_body(context, &content.body));
        content
    }

    pub(in crate::replica) fn finish_round(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        round: AdmissionRound,
        has_appended: bool,
    ) {
        let Admission { queue, held, batch_timer, validation, .. } = self;
        if round.needs_validation || held.first_unchecked_index.is_some() {
            let held_items = &held.items[held.first_unchecked_index.unwrap_or(held.items.len())..];
            let items = held_items.iter().chain(&*queue).map(|(_, item)| item);
            let bodies =
                items.filter(|item| !held.is_prefetching(item)).filter_map(QueueItem::find_body);
            actions.extend(validation.create_command(bodies).map(Action::Execute));
        } else if queue.is_empty()
            && held.items.is_empty()
            && state.get_apply_feed().get_request_selector().is_some()
        {
            validation.clear_results();
        }
        if has_appended {
            *batch_timer = BatchTimer::start(context.clock, ADMISSION_INTERVAL);
        }
    }

    pub(in crate::replica) fn record_appended(&mut self, last_op: OpNumber, bytes: usize) {
        self.pipeline.push_range(last_op, bytes);
    }

    pub(in crate::replica) fn count_sessions(&self) -> Option<usize> {
        self.sessions.as_ref().map(Sessions::count_sessions)
    }

    pub(in crate::replica) fn is_reconfiguring(&self) -> bool {
        self.is_reconfiguring
    }

    /// Returns the next response that is due at `commit`, and its entry point.
    pub(in crate::replica) fn pop_committed_response(
        &mut self,
        actions: &mut Actions,
        commit: OpNumber,
    ) -> Option<(ReplicaId, Payload)> {
        let (_, entry_point, response) = self.responses.pop_front_if(|(op, ..)| *op <= commit)?;
        if matches!(response, Payload::FenceCommitted(_)) {
            self.has_fence[entry_point.to_index()] = false;
        }
        if !self.queue.is_empty() {
            actions.request_step();
        }
        Some((entry_point, response))
    }
}

/// Returns the entry for `item` at `op`, and the answer that is due when the log up to it has committed.
fn evaluate_item(
    context: &StepContext,
    actions: &mut Actions,
    state: &StateManager,
    rules: RequestRules,
    sessions: &mut Sessions,
    (item, verdict): (QueueItem, Verdict),
    op: OpNumber,
) -> Result<(Option<EntryContent>, Option<Payload>), ForwardedRejection> {
    let Forwarded { token, identity, key_tag, submission } = match item {
        QueueItem::Submission(forwarded, _) => forwarded,
        QueueItem::Fence { token } => {
            return Ok((
                None,
                Some(Payload::FenceCommitted(ForwardingFence { token, op: op - 1 })),
            ));
        }
    };
    let result = match submission {
        // The entry point closes the connection once it has applied the revocation too.
        _ if state.revoked_keys.contains(&(identity, key_tag)) => Err(RejectionReason::Lost),
        Submission::Register(register, name) => sessions
            .evaluate_registration(context, actions, state, (identity, name), register, op)
            .map(|(content, session)| {
                let registered = sessions.create_registered(context, register, session);
                let response = ForwardedRegistration { token, registered };
                (content, Some(Payload::ForwardedRegistration(response)))
            }),
        Submission::Request(request, body) => {
            let request = CheckedRequest { identity, request, body, verdict };
            sessions
                .evaluate_request(context, actions, state, rules.frees_space, request, op)
                .map(|content| (content, None))
        }
        Submission::Close(close) => {
            let is_owner = sessions.find_owned(close.session, identity).is_some();
            Ok((is_owner.then(|| sessions.remove_session(close.session, op)).flatten(), None))
        }
    };
    result.map_err(|reason| ForwardedRejection { token, reason })
}
