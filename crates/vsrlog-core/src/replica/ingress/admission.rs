//! Turns forwarded submissions into log entries at the primary: each request once, in its session's
//! order, and no faster than the pipeline drains.
//!
//! A new primary admits nothing until its `ViewStart` entry is applied. The executor's session
//! table then describes the whole log, so the primary starts from a copy of it and keeps that copy
//! current as it appends. A request is therefore evaluated against the uncommitted suffix too, and the
//! log never contains it twice.
//!
//! The queue is served in order of arrival. The entry points keep it short, and fair among their clients.
//! While the stored data of a request is read, other sessions overtake it.
//!
//! The executor reports the state machine's version together with the table. Admission pauses from a
//! `Reconfigure` entry until its epoch starts, so every request is applied in the version that admitted it. Requests are validated
//! only here, because the version of any other replica, or of this one earlier, may be stale.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::checkpoint::ChunkId;
use crate::config::ProtocolConfig;
use crate::entry::{
    Body, ENTRY_HEADER_SIZE, Entry, EntryContent, EntryKind, EntryRange, LogHead,
    MEMORY_REFUSAL_CODE,
};
use crate::executor::{ExecutorCommand, FailedRead};
use crate::message::{
    BundleReader, Forwarded, ForwardedRegistration, ForwardedRejection, ForwardedRequest,
    ForwardingFence, Payload, Submission, ValidationQuery, ValidationResult,
};
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::replica::Replica;
use crate::replica::action::{Action, TraceEvent};
use crate::replica::context::create_context;
use crate::replica::ingress::peer_validation::PeerValidation;
use crate::replica::ingress::prefetch::Prefetches;
use crate::replica::ingress::sessions::Sessions;
use crate::replica::ingress::validation::{Validation, ValidationStep, Verdict};
use crate::replica::replication::batch_timer::BatchTimer;
use crate::replica::state::checkpoint_schedule::CheckpointSchedule;
use crate::replica::time::log_time::NextTimestamp;
use crate::replica::time::timers::TimerSchedule;
use crate::replica::window::ByteWindow;
use crate::session::SessionSummary;
use crate::types::{Checksum, Instant, OpNumber, ReplicaId, ReplicaSet, SessionId, Timestamp};

/// The shortest time between two admissions under a high load.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(1);
/// The queue waits if this many items are held, because each answer of the executor requeues them all.
const MAX_HELD_COUNT: usize = 1 << 15;

#[derive(Clone, Debug)]
enum QueueItem {
    Submission(Forwarded),
    Fence { token: u64 },
}

impl QueueItem {
    fn find_session(&self) -> Option<SessionId> {
        let Self::Submission(Forwarded { submission, .. }) = self else { return None };
        Some(match submission {
            Submission::Request(request, _) => request.session,
            Submission::Close(close) => close.session,
            Submission::Register(register) => register.previous_session,
        })
    }

    /// Returns the body of a request that is the next one of its session. No other gets an entry.
    fn find_next_body(&self, sessions: &mut Sessions) -> Option<&Body> {
        let Self::Submission(Forwarded { identity, submission, .. }) = self else { return None };
        let Submission::Request(request, body) = submission else { return None };
        let session = sessions.find_owned(request.session, *identity)?;
        (request.number == session.last_request + 1).then_some(body)
    }

    fn find_body(&self) -> Option<&Body> {
        match self {
            Self::Submission(Forwarded { submission: Submission::Request(_, body), .. }) => {
                Some(body)
            }
            _ => None,
        }
    }
}

/// The items that have left the queue until the executor has read the stored data of a request.
#[derive(Clone, Debug, Default)]
struct HeldItems {
    items: Vec<(ReplicaId, QueueItem)>,
    sessions: BTreeSet<SessionId>,
    /// The index of the first item that needs a `Validate` command. The earlier ones wait for a job.
    first_unchecked_index: Option<usize>,
}

impl HeldItems {
    /// Returns whether `item` must stay behind a held one. A fence would report that one as lost.
    fn blocks_item(&self, item: &QueueItem) -> bool {
        !self.items.is_empty()
            && (matches!(item, QueueItem::Fence { .. })
                || item.find_session().is_some_and(|id| self.sessions.contains(&id)))
    }

    fn requeue_items(&mut self, queue: &mut VecDeque<(ReplicaId, QueueItem)>) {
        self.sessions.clear();
        self.first_unchecked_index = None;
        self.items.drain(..).rev().for_each(|item| queue.push_front(item));
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Admission {
    has_requested_sessions: bool,
    sessions: Option<Sessions>,
    /// Each item has its entry point.
    queue: VecDeque<(ReplicaId, QueueItem)>,
    held: HeldItems,
    queued_bytes: [usize; MAX_REPLICA_COUNT],
    /// When each entry point's last submission arrived.
    arrival_times: [Instant; MAX_REPLICA_COUNT],
    batch_timer: BatchTimer,
    timer_schedule: TimerSchedule,
    /// The answers that wait for the commit of an op, in ascending order, and their entry points.
    responses: VecDeque<(OpNumber, ReplicaId, Payload)>,
    /// The entry points that have a fence in `queue` or `responses`.
    has_fence: [bool; MAX_REPLICA_COUNT],
    /// The entries that are not yet both synced and applied here.
    pipeline: ByteWindow,
    /// The memory that the unapplied entries will add to the state.
    unapplied_state: ByteWindow,
    pub(in crate::replica) checkpoint_schedule: CheckpointSchedule,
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

impl Admission {
    /// With the sessions loaded, the executor has reported every `Reconfigure` entry of the log.
    pub(in crate::replica) fn can_reconfigure(&self) -> bool {
        self.sessions.is_some() && !self.is_reconfiguring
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

    /// Returns when the last submission of `entry_point` arrived, unless one of them is still queued.
    pub(in crate::replica) fn find_last_arrival_time(
        &self,
        entry_point: ReplicaId,
    ) -> Option<Instant> {
        let index = entry_point.to_index();
        (*self.queued_bytes.get(index)? == 0).then(|| self.arrival_times[index])
    }

    /// Returns since when a request has waited for stored data from another replica.
    pub(in crate::replica) fn find_data_wait_start(&self) -> Option<Instant> {
        self.validation.awaited_data.find_wait_start()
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
        self.has_requested_sessions = self.sessions.is_some();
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
                let ForwardedRequest { token, identity, .. } = fields;
                let submission = Submission::Request(fields.to_request(), body);
                let item = Forwarded { token, identity, submission };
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
            self.queue.push_back((entry_point, QueueItem::Submission(item)));
        }
    }

    pub(super) fn queue_fence(&mut self, entry_point: ReplicaId, token: u64) {
        if !std::mem::replace(&mut self.has_fence[entry_point.to_index()], true) {
            self.queue.push_back((entry_point, QueueItem::Fence { token }));
        }
    }

    pub(in crate::replica) fn handle_sessions_loaded(
        &mut self,
        config: &ProtocolConfig,
        now: Instant,
        active_version: u32,
        summaries: Vec<SessionSummary>,
    ) {
        let timeout = Duration::from_millis(config.session_timeout_ms);
        self.sessions.get_or_insert_with(|| Sessions::new(active_version, timeout, summaries, now));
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

/// The entries of the next `Prepare`.
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    head: LogHead,
    timestamp: Timestamp,
    entry_points: ReplicaSet,
}

/// Returns the entry for an invalid `request`, which holds only its checksum. The session then stays in
/// order, and the request gets its error reply like any other.
fn refuse_request(request: EntryContent) -> EntryContent {
    let body = Body::new(request.body.get_checksum().0.to_vec());
    EntryContent { kind: EntryKind::RefusedRequest, body, ..request }
}

/// The same for a `request` by which the state would exceed a replica's memory.
fn refuse_for_memory(request: EntryContent) -> EntryContent {
    let refusal = refuse_request(request);
    let body = Body::new([&refusal.body.get_bytes()[..], &[MEMORY_REFUSAL_CODE]].concat());
    EntryContent { body, ..refusal }
}

impl Replica {
    /// Advances `admission`, which was taken from the primary, and puts it back.
    pub(in crate::replica) fn advance_admission(&mut self, mut admission: Admission) {
        let (has_clock_quorum, view) =
            (create_context!(self).has_clock_quorum(), self.consensus.get_view());
        let Some(primary) = self.consensus.find_primary() else { return };
        if !admission.has_requested_sessions
            && self.state.get_apply_feed().get_sent_op() >= primary.start.view_start_op
        {
            admission.has_requested_sessions = true;
            self.actions.push_back(Action::Execute(ExecutorCommand::LoadSessions { view }));
        }
        self.advance_peer_validation(&mut admission);
        admission
            .pipeline
            .release_through(self.state.get_apply_feed().get_processed_op(&create_context!(self)));
        admission.unapplied_state.release_through(self.state.get_apply_feed().get_applied_op());
        if !admission.validation.has_pending_command() {
            admission.check_start = (self.get_now(), self.state.get_apply_feed().get_sent_op());
        }
        if admission.validation.prefetches.finish_queries(self.get_now()) {
            admission.held.requeue_items(&mut admission.queue);
        }
        if has_clock_quorum {
            self.repeat_data_check(&mut admission);
            self.admit_submissions(&mut admission);
        }
        self.send_committed_responses(&mut admission);
        if let Some(primary) = self.consensus.find_primary_mut() {
            primary.admission = admission;
        }
    }

    fn repeat_data_check(&mut self, admission: &mut Admission) {
        if let Admission { sessions: Some(sessions), validation, .. } = admission {
            let parameters = (sessions.active_version, self.consensus.get_head().timestamp);
            let command = validation.poll_repeated_check(parameters, self.get_now());
            self.actions.extend(command.map(Action::Execute));
        }
    }

    fn send_committed_responses(&mut self, admission: &mut Admission) {
        let commit = self.consensus.get_commit();
        while let Some((_, entry_point, response)) =
            admission.responses.pop_front_if(|(op, ..)| *op <= commit)
        {
            if matches!(response, Payload::FenceCommitted(_)) {
                admission.has_fence[entry_point.to_index()] = false;
            }
            if !admission.queue.is_empty() {
                self.actions.request_step();
            }
            self.send_response(entry_point, response);
        }
    }

    fn advance_peer_validation(&mut self, admission: &mut Admission) {
        let Admission { sessions: Some(sessions), queue, held, peer_validation, .. } = admission
        else {
            return;
        };
        let requests = held.items.iter().chain(&*queue).filter_map(|(_, item)| item.find_body());
        let peers = self.validation_service.list_peer_validators(&create_context!(self));
        if let Some((body, receivers)) = peer_validation.poll_query(
            requests,
            &peers,
            self.consensus.get_membership(),
            self.get_now(),
        ) {
            let query = ValidationQuery { version: sessions.active_version };
            for receiver in receivers.iter() {
                self.send_to_replica(receiver, Payload::ValidationQuery(query, body.clone()));
            }
        }
    }

    fn send_response(&mut self, entry_point: ReplicaId, response: Payload) {
        if entry_point == self.id {
            self.handle_primary_response(response);
        } else {
            self.send_to_replica(entry_point, response);
        }
    }

    fn admit_submissions(&mut self, admission: &mut Admission) {
        let Admission {
            sessions: Some(sessions),
            queue,
            held,
            queued_bytes,
            batch_timer,
            timer_schedule,
            responses,
            pipeline,
            unapplied_state,
            checkpoint_schedule,
            validation,
            next_membership,
            is_reconfiguring,
            is_epoch_confirmed,
            peer_validation,
            ..
        } = admission
        else {
            return;
        };
        sessions.scan_idle_sessions(&create_context!(self), &self.state);
        let mut due_tick = sessions.find_due_session_tick(&create_context!(self), &self.state);
        let has_space = self.state.get_disk_space().has_space()
            && self.state.get_disk_space().find_space_refusal().is_none();
        let mut due_timer_entry = timer_schedule.find_due_timer_entry(
            &create_context!(self),
            &mut self.actions,
            &mut self.log_time,
            self.state.get_apply_feed(),
            has_space,
        );
        let entry_points =
            self.recommendation.describe_entry_points(&create_context!(self)).replicas;
        let is_checkpoint_due = !*is_reconfiguring
            && self.state.poll_checkpoint_due(
                &create_context!(self),
                &mut self.actions,
                entry_points,
                checkpoint_schedule,
            );
        if (queue.is_empty() || !batch_timer.poll_due(&create_context!(self), &mut self.actions))
            && sessions.idle_ids.is_empty()
            && due_tick.is_none()
            && due_timer_entry.is_none()
            && !is_checkpoint_due
            && next_membership.is_none()
            && !*is_epoch_confirmed
            && !self.log_time.is_time_reset_due(&create_context!(self))
        {
            return;
        }
        sessions.expiring.retain(|_, op| *op > self.consensus.get_commit());
        let head = self.consensus.get_head();
        let (timestamp, time_step) = match self.log_time.compute_timestamp(
            &create_context!(self),
            &mut self.actions,
            head.timestamp,
        ) {
            NextTimestamp::Continuous(timestamp) => (timestamp, None),
            NextTimestamp::Step(timestamp) => (head.timestamp, Some(timestamp)),
        };
        let (entries, entry_points) = Default::default();
        let mut batch = Batch { entries, bytes: 0, head, timestamp, entry_points };
        // It is exempt from the limits, because it is what frees a full log.
        if is_checkpoint_due {
            self.push_entry(
                &mut batch,
                EntryContent::new(EntryKind::Checkpoint, Body::new(Vec::new())),
                pipeline,
            );
            checkpoint_schedule.record_checkpoint(batch.head.op);
        }
        if let Some(membership) = next_membership.take() {
            let content = EntryContent::new(EntryKind::Reconfigure, Body::new(membership.encode()));
            self.push_entry(&mut batch, content, pipeline);
        }
        if std::mem::take(is_epoch_confirmed) {
            let content = EntryContent::new(EntryKind::EpochStart, Body::new(Vec::new()));
            self.push_entry(&mut batch, content, pipeline);
            sessions.active_version =
                sessions.active_version.max(self.consensus.get_membership().get_version());
            *is_reconfiguring = false;
        }
        if let Some(timestamp) =
            time_step.filter(|_| !*is_reconfiguring && self.state.get_disk_space().has_space())
        {
            batch.timestamp = timestamp;
            self.push_entry(&mut batch, EntryContent::new_time_step(head.timestamp), pipeline);
            self.log_time.record_time_step(
                &create_context!(self),
                &mut self.actions,
                batch.head.op,
            );
        }
        let last_allowed_op = self.state.get_apply_feed().get_processed_op(&create_context!(self))
            + self.config.max_pipeline_ops as u64;
        let stored_op = self.consensus.get_commit().min(self.consensus.get_log().get_synced_op());
        let max_pipeline_bytes = (pipeline.count_bytes_through(stored_op))
            .saturating_add(self.state.get_disk_space().get_max_in_flight_bytes())
            .min(self.config.max_pipeline_bytes);
        validation.begin_step(ValidationStep {
            now: self.get_now(),
            version: sessions.active_version,
            min_timestamp: batch.head.timestamp,
            other_members: self.iter_other_replicas().collect(),
        });
        let mut needs_validation = false;
        while !*is_reconfiguring
            && batch.head.op < last_allowed_op
            && held.items.len() < MAX_HELD_COUNT
            && responses.len() < self.config.max_pipeline_ops
            && pipeline.get_bytes() + batch.bytes < max_pipeline_bytes
            && batch.bytes < create_context!(self).get_admissible_bytes()
            && self.state.can_admit_entry(&create_context!(self), checkpoint_schedule)
            && (queue.front().and_then(|(_, item)| item.find_body()))
                .is_none_or(|request| peer_validation.find_verdict(request).is_some())
        {
            let op = batch.head.op + 1;
            let mut waiter = None;
            let content = if let Some(elapsed_time) = due_tick.take() {
                Some(sessions.create_tick(elapsed_time, self.get_now(), op))
            } else if let Some(entry) = due_timer_entry.take() {
                Some(timer_schedule.create_entry(entry, op, self.get_now()))
            } else if let Some((entry_point, item)) = queue.pop_front() {
                let selector = self.state.get_apply_feed().get_request_selector();
                let verdict = if held.blocks_item(&item) {
                    Verdict::Blocked
                } else if let Some(body) = item.find_next_body(sessions) {
                    validation.evaluate_body(self.request_validator, selector, body)
                } else {
                    Verdict::Valid
                };
                if verdict == Verdict::NeedsRead {
                    held.first_unchecked_index.get_or_insert(held.items.len());
                }
                if matches!(verdict, Verdict::NeedsRead | Verdict::Blocked) {
                    held.sessions.extend(item.find_session());
                    held.items.push((entry_point, item));
                    continue;
                } else if verdict == Verdict::NeedsValidation {
                    queue.push_front((entry_point, item));
                    needs_validation = true;
                    break;
                }
                if let QueueItem::Submission(item) = &item {
                    queued_bytes[entry_point.to_index()] -= item.submission.get_size();
                }
                let (content, response) =
                    self.evaluate_item(sessions, entry_point, item, verdict, op);
                let last_op = if content.is_some() { op } else { batch.head.op };
                waiter = response.is_none().then_some(entry_point);
                responses.extend(response.map(|response| (last_op, entry_point, response)));
                if verdict == Verdict::Valid { content } else { content.map(refuse_request) }
            } else if let Some(id) = sessions.idle_ids.pop() {
                let content = sessions.expire_idle_session(id, self.get_now(), op);
                content.inspect(|_| self.trace_event(TraceEvent::ExpiredSession))
            } else {
                break;
            };
            if let Some(mut content) = content {
                if content.kind == EntryKind::Request
                    && peer_validation.find_verdict(&content.body) == Some(false)
                {
                    content = refuse_request(content);
                }
                if !self.state.get_memory_limits().reserve_state_bytes(
                    &content,
                    op,
                    unapplied_state,
                ) {
                    content = refuse_for_memory(content);
                }
                let (estimator, body) =
                    (self.state.get_memory_limits().estimator, content.body.get_bytes());
                checkpoint_schedule
                    .record_entry(estimator.count_interval_bytes(content.kind, body));
                self.push_entry(&mut batch, content, pipeline);
            }
            waiter.inspect(|&entry_point| batch.entry_points.insert(entry_point));
        }
        if needs_validation || held.first_unchecked_index.is_some() {
            let held_items = &held.items[held.first_unchecked_index.unwrap_or(held.items.len())..];
            let bodies = held_items.iter().chain(&*queue).filter_map(|(_, item)| item.find_body());
            self.actions.extend(validation.create_command(bodies).map(Action::Execute));
        } else if queue.is_empty()
            && held.items.is_empty()
            && self.state.get_apply_feed().get_request_selector().is_some()
        {
            validation.clear_results();
        }
        if batch.head.op > head.op {
            *batch_timer = BatchTimer::start(&self.clock, ADMISSION_INTERVAL);
        }
        self.flush_batch(&mut batch, pipeline);
    }

    fn push_entry(&mut self, batch: &mut Batch, content: EntryContent, pipeline: &mut ByteWindow) {
        let size = ENTRY_HEADER_SIZE + content.body.get_bytes().len();
        if batch.bytes + size > self.config.max_range_bytes {
            self.flush_batch(batch, pipeline);
        }
        let entry = Entry::new(
            &batch.head,
            self.consensus.get_membership().get_epoch(),
            self.consensus.get_view(),
            batch.timestamp,
            content,
        );
        batch.head = entry.get_header().to_head();
        batch.bytes += size;
        batch.entries.push(entry);
    }

    fn flush_batch(&mut self, batch: &mut Batch, pipeline: &mut ByteWindow) {
        let entry_points = std::mem::take(&mut batch.entry_points);
        if batch.entries.is_empty() {
            // They have sent requests that the log holds already.
            self.acknowledgements.send_commit_of(
                &create_context!(self),
                &mut self.actions,
                batch.head.op,
                entry_points,
            );
        } else {
            pipeline.push_range(batch.head.op, std::mem::take(&mut batch.bytes));
            let entries = EntryRange::new(std::mem::take(&mut batch.entries));
            let entries = entries.expect("each entry was created from its parent");
            self.log_time.record_timestamp_used(&create_context!(self));
            self.consensus.append_own_entries(entries.clone(), &mut self.actions);
            self.send_prepare(&entries, entry_points);
        }
    }

    /// Returns the entry for `item` at `op`, and the answer that is due when the log up to it has committed.
    fn evaluate_item(
        &mut self,
        sessions: &mut Sessions,
        entry_point: ReplicaId,
        item: QueueItem,
        verdict: Verdict,
        op: OpNumber,
    ) -> (Option<EntryContent>, Option<Payload>) {
        let Forwarded { token, identity, submission } = match item {
            QueueItem::Submission(forwarded) => forwarded,
            QueueItem::Fence { token } => {
                return (
                    None,
                    Some(Payload::FenceCommitted(ForwardingFence { token, op: op - 1 })),
                );
            }
        };
        let result = match submission {
            Submission::Register(register) => sessions
                .evaluate_registration(
                    &create_context!(self),
                    &mut self.actions,
                    &self.state,
                    identity,
                    register,
                    op,
                )
                .map(|(content, session)| {
                    let registered =
                        sessions.create_registered(&create_context!(self), register, session);
                    let response = ForwardedRegistration { token, registered };
                    (content, Some(Payload::ForwardedRegistration(response)))
                }),
            Submission::Request(request, body) => sessions
                .evaluate_request(
                    &create_context!(self),
                    &mut self.actions,
                    &self.state,
                    self.frees_space,
                    identity,
                    request,
                    body,
                    verdict,
                    op,
                )
                .map(|content| (content, None)),
            Submission::Close(close) => {
                let is_owner = sessions.find_owned(close.session, identity).is_some();
                Ok((is_owner.then(|| sessions.remove_session(close.session, op)).flatten(), None))
            }
        };
        result.unwrap_or_else(|reason| {
            let rejection = ForwardedRejection { token, reason };
            self.send_response(entry_point, Payload::ForwardedRejection(rejection));
            (None, None)
        })
    }
}
