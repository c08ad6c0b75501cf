//! What distinguishes a poll from other queries: it waits for an op, and any replica that has the op may answer.
//!
//! A replica holds a poll for a short time, and rejects it if it has not reached the op or cannot answer. The
//! next attempt then goes to another replica. That also happens if a replica is silent, but no attempt is
//! abandoned, so a late answer counts. While a replica reports progress and is not silent, no other is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_format::message::RejectionReason;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use super::ReadTarget;
use super::context::Context;
use super::poll_router::MIN_ATTEMPT_TIMEOUT;
use super::queries::Query;

/// The time for which a replica holds a poll before it reports an idle log.
const POLL_DURATION: Duration = Duration::from_millis(200);
/// The time between two checks while a replica's progress postpones the next attempt.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The time for which a further attempt at a replica that is not recommended delays the next one.
const UNRECOMMENDED_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(20);
/// Added to the retry timeout before an attempt is resent, because other replicas are asked much earlier.
const RESEND_DELAY: Duration = Duration::from_secs(1);
/// The delay after a refusal. It doubles with each one, up to [`MIN_ATTEMPT_TIMEOUT`].
const MIN_BACKOFF: Duration = Duration::from_millis(5);

/// What a poll asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PollKind {
    /// The answer to a query from a state that includes the op, and need not be current.
    StaleRead,
    /// An encoded range of committed entries from the op on.
    Entries,
    /// Whether the op is of the replica's history.
    CheckOp,
}

/// The argument of [`Client::start_poll`](super::Client::start_poll).
#[derive(Clone, Copy, Debug)]
pub struct PollRequest {
    /// What it asks for.
    pub kind: PollKind,
    /// The op for which it waits.
    pub op: OpNumber,
    /// The replicas that may answer.
    pub target: ReadTarget,
    /// Whether it waits without a limit while the log is idle.
    pub is_subscription: bool,
    /// The replica that answered the caller's previous poll.
    pub preferred_replica: Option<ReplicaId>,
    /// Whether the first attempt for [`ReadTarget::Any`] goes to all members.
    pub is_broadcast: bool,
    /// How long the caller waits at a time. The attempts share it.
    pub timeout: Duration,
}

/// The state of a caller's wait for an incomplete poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PollStatus {
    /// The start of the wait, or a later report of an idle log.
    pub wait_start_time: Instant,
    /// When the wait times out.
    pub deadline: Instant,
    /// The progress that a replica reports, or else the last rejection during the wait.
    pub last_rejection: Option<RejectionReason>,
    /// The lowest first op of the replicas that have trimmed the op, unless another one reports progress.
    pub first_retained_op: Option<OpNumber>,
    /// The highest number of a connection that has reported that the op is not reached, or zero.
    pub idle_connection_number: u64,
}

impl PollStatus {
    /// Returns whether a replica reports that it computes or sends an answer.
    pub fn has_progress(&self) -> bool {
        matches!(
            self.last_rejection,
            Some(RejectionReason::ReadRunning | RejectionReason::AnswerInTransit)
        )
    }
}

/// The sender of a poll's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PollResponder {
    /// Its id.
    pub replica: ReplicaId,
    /// The time from its last report on the poll to the reply, which therefore excludes the time that it took to
    /// compute the reply. It reports a running job repeatedly, and a large reply just before sending it.
    pub transfer_duration: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    start_time: Instant,
    resend_time: Instant,
    send_count: u32,
}

/// The part of a [`Query`] that only a poll uses.
#[derive(Clone, Debug, Default)]
pub(super) struct PollState {
    attempts: BTreeMap<ReplicaId, Attempt>,
    /// Whether the last attempt has timed out, and no further one could start yet.
    is_attempt_due: bool,
    backoff: Duration,
    last_rejection: Option<(RejectionReason, Instant)>,
    /// When a replica last reported an idle log.
    idle_time: Instant,
    /// Replicas trim separately. These have trimmed the op, and had this first op.
    first_retained_ops: BTreeMap<ReplicaId, OpNumber>,
    idle_connection_number: u64,
}

impl Query {
    pub(super) fn start_poll(&mut self, context: &mut Context, request: PollRequest) {
        let replica = match request.target {
            ReadTarget::Replica(replica) => replica,
            ReadTarget::Any => {
                context.poll_router.select_first_replica(&context.router, request, context.now)
            }
        };
        self.start_attempt(context, request, replica);
        while request.is_broadcast
            && let Some(replica) = self.select_next_replica(context, request)
        {
            self.start_attempt(context, request, replica);
        }
    }

    fn start_attempt(&mut self, context: &mut Context, request: PollRequest, replica: ReplicaId) {
        // Silence of several replicas suggests a slow link. The limit leaves time for the other replicas.
        let attempt_timeout = (context.poll_router.get_attempt_timeout())
            .saturating_mul(1 + self.poll.attempts.len() as u32)
            .min(MIN_ATTEMPT_TIMEOUT.max(request.timeout / 4));
        (self.receiver, self.start_time) = (Some(replica), context.now);
        (self.retry_time, self.poll.is_attempt_due) = (context.now + attempt_timeout, false);
        self.send_poll(context, replica);
    }

    fn send_poll(&mut self, context: &mut Context, replica: ReplicaId) {
        let new_attempt =
            Attempt { start_time: context.now, resend_time: context.now, send_count: 0 };
        let attempt = self.poll.attempts.entry(replica).or_insert(new_attempt);
        attempt.resend_time = context
            .sample_retry_time(attempt.send_count, self.call.get_message_size())
            + RESEND_DELAY;
        attempt.send_count = attempt.send_count.saturating_add(1);
        context.router.record_query_target(replica);
        self.send_to_replica(context, replica);
    }

    fn select_next_replica(&self, context: &Context, request: PollRequest) -> Option<ReplicaId> {
        let candidates = context.router.get_membership().iter_replicas().filter(|&replica| {
            [ReadTarget::Any, ReadTarget::Replica(replica)].contains(&request.target)
                && !self.pending_receivers.contains(replica)
                && !self.poll.first_retained_ops.contains_key(&replica)
        });
        context.poll_router.select_next_replica(candidates, self.receiver?, context.now)
    }

    pub(super) fn retry_poll(&mut self, context: &mut Context, request: PollRequest) {
        self.poll.is_attempt_due = true;
        if self.check_attempts(context, request) {
            self.retry_time = context.now + PROGRESS_CHECK_INTERVAL;
        } else if let Some(replica) = self.select_next_replica(context, request) {
            self.start_attempt(context, request, replica);
            if request.target == ReadTarget::Any
                && !context.router.get_recommended_replicas().contains(replica)
            {
                self.retry_time = context.now + UNRECOMMENDED_ATTEMPT_TIMEOUT;
            }
        } else {
            self.retry_time = context.now + MIN_ATTEMPT_TIMEOUT;
        }
    }

    /// Tells the router of overdue attempts, and resends those that may be lost. Returns whether a reply is to
    /// be awaited without a further attempt.
    fn check_attempts(&mut self, context: &mut Context, request: PollRequest) -> bool {
        let (now, mut is_reply_expected) = (context.now, false);
        for (replica, attempt) in self.poll.attempts.clone() {
            if !context.router.get_membership().contains(replica) {
                self.end_attempt(replica, now);
                continue;
            }
            context.router.record_query_target(replica);
            let (duration, report) = (now - attempt.start_time, self.find_report(context, replica));
            if report.is_none() && now >= attempt.resend_time {
                self.send_poll(context, replica);
            }
            let progress = report.filter(|_| !context.silence.is_silent(now, replica));
            match progress {
                _ if duration < MIN_ATTEMPT_TIMEOUT => {}
                Some(RejectionReason::AnswerInTransit) => {
                    context.poll_router.record_slow_transfer(replica, now)
                }
                _ => context.poll_router.record_failure(replica, duration, now),
            }
            is_reply_expected |= match progress {
                // A job may hang, so the second half of the time is for the other replicas.
                Some(RejectionReason::ReadRunning) => {
                    duration < request.timeout / (1 << self.count_earlier_attempts(attempt)) / 2
                }
                _ => progress.is_some(),
            };
        }
        is_reply_expected
    }

    fn count_earlier_attempts(&self, attempt: Attempt) -> usize {
        self.poll.attempts.values().filter(|other| other.start_time < attempt.start_time).count()
    }

    /// Ends the attempt at `replica`. The next one starts at `retry_time`, unless a later one is running.
    fn end_attempt(&mut self, replica: ReplicaId, retry_time: Instant) {
        self.remove_receiver(replica);
        self.poll.attempts.remove(&replica);
        if self.receiver == Some(replica) || self.poll.is_attempt_due {
            self.retry_time = retry_time;
        }
    }

    fn fail_attempt(&mut self, context: &mut Context, replica: ReplicaId) {
        context.poll_router.record_failure(replica, Duration::ZERO, context.now);
        self.poll.backoff = (self.poll.backoff * 2).clamp(MIN_BACKOFF, MIN_ATTEMPT_TIMEOUT);
        self.end_attempt(replica, context.now + self.poll.backoff);
    }

    pub(super) fn handle_poll_rejection(
        &mut self,
        context: &mut Context,
        request: PollRequest,
        replica: ReplicaId,
        reason: RejectionReason,
    ) {
        let now = context.now;
        self.poll.last_rejection = Some((reason, now));
        if reason != RejectionReason::OpNotReached {
            return self.fail_attempt(context, replica);
        }
        self.poll.idle_connection_number =
            self.poll.idle_connection_number.max(context.get_connection_number(replica));
        if request.op <= context.committed_op {
            context.poll_router.record_failure(replica, POLL_DURATION, now);
        } else if request.is_subscription && self.poll.first_retained_ops.is_empty() {
            (self.poll.idle_time, self.poll.last_rejection) = (now, None);
            context.poll_router.record_idle_log(replica, request.op, now);
        }
        self.end_attempt(replica, now);
    }

    /// Handles the start or the end of a connection to `replica`.
    pub(super) fn handle_poll_connection(&mut self, context: &mut Context, replica: ReplicaId) {
        if !self.pending_receivers.contains(replica) {
            return;
        }
        // The attempt stays, and is resent on the next connection.
        self.remove_receiver(replica);
        self.send_poll(context, replica);
        if context.poll_router.is_unreachable(replica) && self.receiver == Some(replica) {
            self.retry_time = context.now;
        }
    }

    /// Records that `replica` has trimmed the op. Returns the lowest first op once all members have.
    pub(super) fn record_trimmed(
        &mut self,
        context: &Context,
        replica: ReplicaId,
        first_op: OpNumber,
    ) -> Option<OpNumber> {
        self.end_attempt(replica, context.now);
        let first_ops = &mut self.poll.first_retained_ops;
        first_ops.insert(replica, first_op);
        let mut members = context.router.get_membership().iter_replicas();
        first_ops.values().copied().min().filter(|_| members.all(|id| first_ops.contains_key(&id)))
    }

    pub(super) fn record_poll_reply(&self, context: &mut Context, sender: ReplicaId) {
        let is_overdue = (self.poll.attempts.get(&sender))
            .is_some_and(|attempt| context.now - attempt.start_time >= MIN_ATTEMPT_TIMEOUT);
        context.poll_router.record_reply(is_overdue && self.receiver != Some(sender));
        let transfer_duration = self.reports.get(&sender).map(|&(_, time)| context.now - time);
        let responder = PollResponder { replica: sender, transfer_duration };
        context.poll_responders.insert(self.call.id, responder);
    }

    /// Returns whether a replica has declined the last attempt, or has trimmed the op. Such a poll may never end.
    pub(super) fn is_poll_declined(&self) -> bool {
        self.receiver.is_some_and(|replica| !self.pending_receivers.contains(replica))
            || !self.poll.first_retained_ops.is_empty()
    }
}

impl PollState {
    /// Returns the state of a wait that began at `start_time`. A replica reports `progress`.
    pub(super) fn compute_status(
        &self,
        context: &Context,
        request: PollRequest,
        start_time: Instant,
        progress: Option<RejectionReason>,
    ) -> PollStatus {
        let may_be_idle = request.is_subscription
            && request.op > context.committed_op
            && self.first_retained_ops.is_empty();
        // The poll may wait for the window behind those of other idle subscriptions.
        let idle_time =
            context.poll_router.find_idle_time(request.target, request.op).filter(|_| may_be_idle);
        let wait_start_time = start_time.max(self.idle_time).max(idle_time.unwrap_or_default());
        // However short the timeout is, a replica must have the time to report an idle log.
        let extension = if may_be_idle { POLL_DURATION } else { Duration::ZERO };
        let rejection = self.last_rejection.filter(|&(_, time)| time >= wait_start_time);
        // The answers in transit may be those of other reads. They did not cause a timeout if the only
        // target has rejected the poll for most of the wait.
        let is_waiting_for_op = request.target != ReadTarget::Any
            && rejection.is_some_and(|(_, time)| context.now - time < time - wait_start_time);
        let progress = progress.filter(|_| !is_waiting_for_op);
        PollStatus {
            wait_start_time,
            deadline: wait_start_time + request.timeout + extension,
            last_rejection: progress.or(rejection.map(|(reason, _)| reason)),
            first_retained_op: self
                .first_retained_ops
                .values()
                .copied()
                .min()
                .filter(|_| progress.is_none()),
            idle_connection_number: self.idle_connection_number,
        }
    }
}
