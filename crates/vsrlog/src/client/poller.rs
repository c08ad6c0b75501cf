//! Repeats a long poll until a replica answers it.
//!
//! A replica holds a poll for a short time, and rejects it if it has not reached the poll's op. The
//! poller then asks the next replica, so one that is isolated or dead costs one attempt. It stays
//! with a backup or a local replica that answers, which keeps this load off the primary.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_core::client::{CallError, Reply};
use vsrlog_core::message::RejectionReason;
use vsrlog_core::types::{OpNumber, ReplicaId, ReplicaSet};

use super::driver::CallKind;
use super::{Call, Client, ClientError};

/// Above the time for which a replica holds a poll. It doubles while attempts get no answer.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a replica that did not answer is asked only if no other is available.
const SUSPICION_DURATION: Duration = Duration::from_secs(5);

/// What a poll asks for.
#[derive(Clone, Debug)]
pub(crate) enum Question {
    StaleRead { min_op: OpNumber, query: Bytes },
    Entries { first_op: OpNumber },
    CheckOp { op: OpNumber },
}

/// What the client's timeout limits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TimeLimit {
    /// The wait for the reply.
    Reply,
    /// The time for which no replica responds at all.
    Silence,
}

pub(super) struct Poller {
    client: Client,
    pinned_replica: Option<ReplicaId>,
    time_limit: TimeLimit,
    /// The receiver of the current or next attempt.
    replica: ReplicaId,
    call: Option<Call>,
    attempt_timeout: Duration,
    /// The start of the current attempt, and its timeout.
    attempt_period: (Instant, Duration),
    wait_start: Option<Instant>,
    suspicions: Vec<(ReplicaId, Instant)>,
    /// Replicas trim separately. These have trimmed the op, and have this lowest op. The others may still
    /// have it, also one that could not read it in time, so they are asked until the timeout.
    trimmed: Option<(ReplicaSet, OpNumber)>,
}

impl Poller {
    pub(super) fn new(
        client: Client,
        pinned_replica: Option<ReplicaId>,
        time_limit: TimeLimit,
    ) -> Self {
        let mut poller = Self {
            client,
            pinned_replica,
            time_limit,
            replica: ReplicaId(0),
            call: None,
            attempt_timeout: MIN_ATTEMPT_TIMEOUT,
            attempt_period: (Instant::now(), Duration::ZERO),
            wait_start: (time_limit == TimeLimit::Reply).then(Instant::now),
            suspicions: Vec::new(),
            trimmed: None,
        };
        if poller.client.owner.driver.process.is_inherited() {
            // Its first attempt fails.
            return poller;
        }
        // It is near, connected, and differs among clients.
        poller.replica = poller.client.owner.driver.get_entry_point();
        poller.leave_primary();
        let local_replica = poller.client.owner.driver.find_local_replica();
        poller.replica = pinned_replica.or(local_replica).unwrap_or(poller.replica);
        poller
    }

    pub(super) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Sends `question`, unless an attempt is in flight.
    pub(super) fn start_attempt(&mut self, question: &Question) {
        self.get_or_start_call(question);
    }

    fn get_or_start_call(&mut self, question: &Question) -> &mut Call {
        let (replica, timeout) =
            (self.replica, self.attempt_timeout.min(self.get_remaining_time()));
        self.call.get_or_insert_with(|| {
            let (kind, bytes) = match question.clone() {
                Question::StaleRead { min_op, query } => {
                    (CallKind::StaleRead(replica, min_op), query)
                }
                Question::CheckOp { op } => (CallKind::CheckOp(replica, op), Bytes::new()),
                Question::Entries { first_op } => {
                    (CallKind::Entries(replica, first_op), Bytes::new())
                }
            };
            self.attempt_period = (Instant::now(), timeout);
            self.client.with_timeout(timeout).start_call(kind, bytes)
        })
    }

    /// Polls for the reply to `question`, which must stay the same until this is ready.
    pub(super) fn poll_reply(
        &mut self,
        context: &mut Context<'_>,
        question: &Question,
    ) -> Poll<Result<Reply, ClientError>> {
        loop {
            self.wait_start.get_or_insert_with(Instant::now);
            let result = ready!(Pin::new(self.get_or_start_call(question)).poll(context));
            self.call = None;
            self.exclude_unpolled_time();
            if let Some(result) = self.handle_result(result) {
                (self.wait_start, self.trimmed) = (None, None);
                return Poll::Ready(result);
            }
        }
    }

    /// No attempt starts while the caller does not poll, so that time does not count toward its timeout.
    fn exclude_unpolled_time(&mut self) {
        let (start, timeout) = self.attempt_period;
        let unpolled_time = start.elapsed().saturating_sub(timeout);
        self.wait_start = self.wait_start.map(|it| (it + unpolled_time).min(Instant::now()));
    }

    /// Returns the final result, or prepares the next attempt.
    fn handle_result(
        &mut self,
        result: Result<Reply, ClientError>,
    ) -> Option<Result<Reply, ClientError>> {
        match result {
            Ok(_) => {
                self.shorten_attempt_timeout();
                self.leave_primary();
                return Some(result);
            }
            Err(ClientError::Call(CallError::Trimmed { first_op })) => {
                let (replicas, lowest_op) =
                    self.trimmed.get_or_insert((ReplicaSet::default(), first_op));
                replicas.insert(self.replica);
                *lowest_op = first_op.min(*lowest_op);
                self.wait_start.take_if(|_| self.time_limit == TimeLimit::Silence);
            }
            Err(ClientError::Call(CallError::Timeout { last_rejection, .. })) => {
                if last_rejection == Some(RejectionReason::OpNotReached) {
                    self.shorten_attempt_timeout();
                    let is_idle = self.time_limit == TimeLimit::Silence && self.trimmed.is_none();
                    self.wait_start.take_if(|_| is_idle);
                } else {
                    self.suspect_replica();
                }
            }
            Err(ClientError::Call(CallError::UnknownReplica { .. }))
                if self.pinned_replica.is_none() => {}
            Err(_) => return Some(result),
        }
        let is_timed_out = self.get_remaining_time().is_zero();
        if let Some((replicas, first_op)) = self.trimmed {
            let mut members = self.client.owner.driver.get_membership().iter_replicas();
            if is_timed_out
                || self.pinned_replica.is_some()
                || members.all(|replica| replicas.contains(replica))
            {
                return Some(Err(CallError::Trimmed { first_op }.into()));
            }
        }
        self.select_next_replica();
        is_timed_out.then_some(result)
    }

    fn get_remaining_time(&self) -> Duration {
        let elapsed = self.wait_start.map_or(Duration::ZERO, |start| start.elapsed());
        self.client.timeout.saturating_sub(elapsed)
    }

    /// On a live connection the reply may only have been slow, so the next attempt gets longer. The
    /// limit leaves time for other replicas.
    fn suspect_replica(&mut self) {
        self.suspicions.push((self.replica, Instant::now()));
        if self.client.owner.driver.list_links().contains(&(self.replica, true)) {
            let max_timeout = MIN_ATTEMPT_TIMEOUT.max(self.client.timeout / 4);
            self.attempt_timeout = max_timeout.min(self.attempt_timeout * 2);
        }
    }

    fn shorten_attempt_timeout(&mut self) {
        self.attempt_timeout = MIN_ATTEMPT_TIMEOUT.max(self.attempt_timeout / 2);
    }

    fn leave_primary(&mut self) {
        let driver = &self.client.owner.driver;
        if self.replica == driver.get_primary() && Some(self.replica) != driver.find_local_replica()
        {
            self.select_next_replica();
        }
    }

    /// Selects the next replica in turn among the most promising ones.
    fn select_next_replica(&mut self) {
        self.suspicions.retain(|(_, time)| time.elapsed() < SUSPICION_DURATION);
        let links = self.client.owner.driver.list_links();
        let (trimmed_replicas, _) = self.trimmed.unwrap_or_default();
        let best = links.into_iter().min_by_key(|&(replica, is_reachable)| {
            let is_suspected = self.suspicions.iter().any(|&(other, _)| other == replica);
            (
                trimmed_replicas.contains(replica),
                !is_reachable,
                is_suspected,
                replica <= self.replica,
            )
        });
        self.replica = self.pinned_replica.or(best.map(|it| it.0)).unwrap_or(self.replica);
    }
}
