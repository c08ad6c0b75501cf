//! Repeats a long poll until a replica answers it.
//!
//! A replica holds a poll for a short time, and rejects it if it has not reached the poll's op or cannot
//! answer. The poller then asks the next replica. It also does so if a replica is silent, but it abandons no
//! attempt, so a late answer counts. While a replica reports progress and is not silent, no other is asked.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::task::JoinHandle;
use vsrlog_core::client::{CallError, Execution, ReadTarget, Reply};
use vsrlog_core::message::RejectionReason;
use vsrlog_core::types::{OpNumber, ReplicaId};

use super::driver::{CallKind, Driver};
use super::poll_router::{ClusterState, MIN_ATTEMPT_TIMEOUT};
use super::{Call, Client, ClientError};

/// The time for which a replica holds a poll before it reports an idle log.
const POLL_DURATION: Duration = Duration::from_millis(200);
/// The longest time between two checks of the attempts' progress.
const CHECK_INTERVAL: Duration = MIN_ATTEMPT_TIMEOUT;
/// The same while only a replica's progress postpones the next attempt.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A caller that is later than this after a timer has not been waiting for it.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(100);
/// The time for which a further attempt at a replica that is not recommended delays the next one.
const UNRECOMMENDED_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(20);
/// The delay after a refusal. It doubles with each one, up to [`MIN_ATTEMPT_TIMEOUT`].
const MIN_BACKOFF: Duration = Duration::from_millis(5);

/// What a poll asks for.
#[derive(Clone, Debug)]
pub(crate) enum PollTarget {
    StaleRead { min_op: OpNumber, query: Bytes },
    Entries { first_op: OpNumber },
    CheckOp { op: OpNumber },
}

impl PollTarget {
    fn get_op(&self) -> OpNumber {
        let (Self::StaleRead { min_op: op, .. }
        | Self::Entries { first_op: op }
        | Self::CheckOp { op }) = self;
        *op
    }

    fn start_call(&self, client: &Client, replica: ReplicaId, time_limit: TimeLimit) -> Call {
        let (kind, bytes) = match self.clone() {
            Self::StaleRead { min_op, query } if time_limit == TimeLimit::Silence => {
                (CallKind::StatePoll(replica, min_op), query)
            }
            Self::StaleRead { min_op, query } => (CallKind::StaleRead(replica, min_op), query),
            Self::CheckOp { op } => (CallKind::CheckOp(replica, op), Bytes::new()),
            Self::Entries { first_op } => (CallKind::Entries(replica, first_op), Bytes::new()),
        };
        // The poller enforces the timeout, which an attempt may outlive.
        client.with_timeout(Duration::MAX).start_call(kind, bytes)
    }
}

/// What the client's timeout limits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TimeLimit {
    /// The wait for the reply.
    Reply,
    /// The same, but it restarts whenever a replica reports an idle log.
    Silence,
}

struct Attempt {
    call: Call,
    start_time: Instant,
    /// A job may hang, so after this long another replica is asked too.
    job_timeout: Duration,
}

/// The state of one question.
#[derive(Default)]
struct Exchange {
    attempts: BTreeMap<ReplicaId, Attempt>,
    /// `None` before the first attempt.
    next_attempt_time: Option<Instant>,
    backoff: Duration,
    wait: WaitState,
}

/// The state of one wait for the reply to a question.
#[derive(Default)]
struct WaitState {
    start_time: Option<Instant>,
    last_rejection: Option<RejectionReason>,
    /// Replicas trim separately. These have trimmed the op, and had this first op at this time. The others may
    /// still have it, also one that could not read it in time, so they are asked until the timeout.
    trimmed: BTreeMap<ReplicaId, (OpNumber, Instant)>,
    /// When the replicas in `trimmed` were asked again, because they may have trimmed more during the wait.
    refresh_time: Option<Instant>,
}

pub(super) struct Poller {
    client: Client,
    pinned_replica: Option<ReplicaId>,
    time_limit: TimeLimit,
    /// The receiver of the last attempt, or the sender of the last reply.
    last_replica: Option<ReplicaId>,
    exchange: Exchange,
    /// A task that ends at this time. Unlike a `Sleep`, it may be polled after its runtime has shut down.
    timer: Option<(Instant, JoinHandle<()>)>,
}

impl Poller {
    pub(super) fn new(
        client: Client,
        pinned_replica: Option<ReplicaId>,
        time_limit: TimeLimit,
    ) -> Self {
        let (last_replica, exchange, timer) = Default::default();
        Self { client, pinned_replica, time_limit, last_replica, exchange, timer }
    }

    pub(super) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns the number of the connection that delivered the last reply, or of a later one to the same replica.
    pub(super) fn get_connection_number(&self) -> u64 {
        self.last_replica.map_or(0, |replica| self.get_driver().get_connection_number(replica))
    }

    fn get_driver(&self) -> &Driver {
        &self.client.owner.driver
    }

    /// Sends `poll_target`, unless it has been sent.
    pub(super) fn start_attempt(&mut self, poll_target: &PollTarget) {
        let driver = self.get_driver();
        if self.exchange.next_attempt_time.is_some() || driver.process.is_inherited() {
            return;
        }
        let cluster = driver.get_cluster_state();
        // The entry point is near, connected, and differs among clients.
        let preferred = self.last_replica.or(cluster.local_replica).unwrap_or(cluster.entry_point);
        let replica = (self.pinned_replica)
            .or_else(|| driver.poll_router.select_first_replica(&cluster, preferred));
        self.ask_replica(replica.unwrap_or(preferred), poll_target);
    }

    /// Polls for the reply to `poll_target`, which must stay the same until the result is other than a timeout.
    /// After a timeout, the next call continues the attempts.
    pub(super) fn poll_reply(
        &mut self,
        context: &mut Context<'_>,
        poll_target: &PollTarget,
    ) -> Poll<Result<Reply, ClientError>> {
        self.get_driver().process.check_process(Execution::NotExecuted)?;
        self.resume_wait();
        self.start_attempt(poll_target);
        let result = loop {
            if let Some((replica, result)) = self.poll_attempts(context) {
                match self.handle_result(replica, result, poll_target) {
                    Some(result) => break result,
                    None => continue,
                }
            }
            match self.advance_attempts(poll_target) {
                Ok(Some(wake_time)) => ready!(self.poll_timer(context, wake_time))?,
                Ok(None) => {}
                Err(error) => break Err(error),
            }
        };
        match result {
            Err(ClientError::Call(CallError::Timeout { .. })) => {
                self.exchange.wait = WaitState::default()
            }
            _ => self.exchange = Exchange::default(),
        }
        Poll::Ready(result)
    }

    /// No attempt starts while the caller does not poll, so that time does not count toward its timeout.
    fn resume_wait(&mut self) {
        let now = Instant::now();
        let unpolled_time =
            self.timer.as_ref().map_or(Duration::ZERO, |(time, _)| now - (*time + MAX_WAKE_DELAY));
        let start_time = self.exchange.wait.start_time.get_or_insert(now);
        *start_time = now.min(*start_time + unpolled_time);
    }

    fn poll_attempts(
        &mut self,
        context: &mut Context<'_>,
    ) -> Option<(ReplicaId, Result<Reply, ClientError>)> {
        self.exchange.attempts.iter_mut().find_map(|(&replica, attempt)| {
            let Poll::Ready(result) = Pin::new(&mut attempt.call).poll(context) else {
                return None;
            };
            Some((replica, result))
        })
    }

    /// Is ready at `wake_time` or earlier.
    fn poll_timer(
        &mut self,
        context: &mut Context<'_>,
        wake_time: Instant,
    ) -> Poll<Result<(), CallError>> {
        self.timer.take_if(|(time, _)| *time > wake_time);
        let runtime = &self.client.owner.driver.runtime.handle;
        let (_, task) = self.timer.get_or_insert_with(|| {
            let sleep = async move { tokio::time::sleep_until(wake_time.into()).await };
            (wake_time, runtime.spawn(sleep))
        });
        let result = ready!(Pin::new(task).poll(context));
        self.timer = None;
        Poll::Ready(result.map_err(|_| CallError::Closed { execution: Execution::NotExecuted }))
    }

    fn ask_replica(&mut self, replica: ReplicaId, poll_target: &PollTarget) {
        let (start_time, timeout) = (Instant::now(), self.client.timeout);
        // Silence of several replicas suggests a slow link. The limit leaves time for the other replicas.
        let attempt_timeout = (self.get_driver().poll_router.get_attempt_timeout())
            .saturating_mul(1 + self.exchange.attempts.len() as u32)
            .min(MIN_ATTEMPT_TIMEOUT.max(timeout / 4));
        let job_timeout = timeout.saturating_sub(self.get_wait_duration()) / 2;
        let call = poll_target.start_call(&self.client, replica, self.time_limit);
        self.exchange.attempts.insert(replica, Attempt { call, start_time, job_timeout });
        self.exchange.next_attempt_time = Some(start_time + attempt_timeout);
        self.last_replica = Some(replica);
    }

    /// Ends the attempt at `replica`, and returns `result` if it is final.
    fn handle_result(
        &mut self,
        replica: ReplicaId,
        result: Result<Reply, ClientError>,
        poll_target: &PollTarget,
    ) -> Option<Result<Reply, ClientError>> {
        let (driver, now) = (&self.client.owner.driver, Instant::now());
        let Exchange { attempts, next_attempt_time, backoff, wait } = &mut self.exchange;
        let is_last_attempt = self.last_replica == Some(replica);
        let is_overdue = attempts
            .remove(&replica)
            .is_some_and(|attempt| now - attempt.start_time >= MIN_ATTEMPT_TIMEOUT);
        if let Err(ClientError::Call(CallError::Timeout { last_rejection, .. })) = result {
            wait.last_rejection = last_rejection;
        }
        let delay = match result {
            Ok(_) => {
                driver.poll_router.record_reply(is_overdue && !is_last_attempt);
                self.last_replica = Some(replica);
                return Some(result);
            }
            Err(ClientError::Call(CallError::Timeout {
                last_rejection: Some(RejectionReason::OpNotReached),
                ..
            })) => {
                if poll_target.get_op() <= driver.get_cluster_state().committed_op {
                    driver.poll_router.record_failure(replica, POLL_DURATION);
                } else if self.time_limit == TimeLimit::Silence && wait.trimmed.is_empty() {
                    *wait = WaitState { start_time: Some(now), ..WaitState::default() };
                    driver.poll_router.record_idle_log(replica, poll_target.get_op());
                }
                Duration::ZERO
            }
            Err(ClientError::Call(CallError::Trimmed { first_op }))
                if self.pinned_replica.is_none() =>
            {
                wait.trimmed.insert(replica, (first_op, now));
                Duration::ZERO
            }
            // Each attempt takes capacity again, so a refusal would end a call that has started.
            Err(ClientError::Call(CallError::QueueFull { .. }))
                if self.time_limit == TimeLimit::Reply =>
            {
                *backoff = (*backoff * 2).clamp(MIN_BACKOFF, MIN_ATTEMPT_TIMEOUT);
                *backoff
            }
            Err(ref error) if can_repeat_after(error, self.pinned_replica.is_some()) => {
                driver.poll_router.record_failure(replica, Duration::ZERO);
                *backoff = (*backoff * 2).clamp(MIN_BACKOFF, MIN_ATTEMPT_TIMEOUT);
                *backoff
            }
            Err(_) => return Some(result),
        };
        if is_last_attempt {
            *next_attempt_time = Some(now + delay);
        }
        None
    }

    /// Starts the attempts that are due. If there are none, it returns when to check again.
    fn advance_attempts(
        &mut self,
        poll_target: &PollTarget,
    ) -> Result<Option<Instant>, ClientError> {
        let target = self.pinned_replica.map_or(ReadTarget::Any, ReadTarget::Replica);
        if let Some(error) = self.get_driver().find_incompatibility(CallKind::Read(target)) {
            return Err(error);
        }
        let (cluster, now) = (self.get_driver().get_cluster_state(), Instant::now());
        // The attempts may wait in the client's queue behind those of other idle subscriptions.
        if self.may_be_idle(&cluster, poll_target) {
            let router = &self.get_driver().poll_router;
            let idle_time = router.find_idle_time(self.pinned_replica, poll_target.get_op());
            self.exchange.wait.start_time = self.exchange.wait.start_time.max(idle_time);
        }
        let remaining_time = self.get_remaining_time(&cluster, poll_target);
        let (progress, is_reply_expected) = self.check_progress();
        let mut wake_time = now + remaining_time.min(CHECK_INTERVAL);

        let trimmed = &self.exchange.wait.trimmed;
        if !trimmed.is_empty() && progress.is_none() {
            let refresh_timeout = MIN_ATTEMPT_TIMEOUT.min(self.client.timeout / 4);
            if remaining_time <= refresh_timeout
                || cluster.members.iter().all(|replica| trimmed.contains_key(&replica))
            {
                return self.refresh_trimmed_ops(poll_target, wake_time, remaining_time.is_zero());
            }
            wake_time = now + (remaining_time - refresh_timeout).min(CHECK_INTERVAL);
        }
        if remaining_time.is_zero() {
            let last_rejection = progress.or(self.exchange.wait.last_rejection);
            let execution = Execution::NotExecuted;
            return Err(CallError::Timeout { execution, last_rejection }.into());
        }
        if let Some(time) = self.exchange.next_attempt_time.filter(|&time| time > now) {
            return Ok(Some(wake_time.min(time)));
        }
        match self.select_next_replica(&cluster) {
            Some(_) if is_reply_expected => {
                return Ok(Some(wake_time.min(now + PROGRESS_CHECK_INTERVAL)));
            }
            Some(replica) => {
                self.ask_replica(replica, poll_target);
                if self.pinned_replica.is_none() && !cluster.recommended.contains(replica) {
                    self.exchange.next_attempt_time = Some(now + UNRECOMMENDED_ATTEMPT_TIMEOUT);
                }
            }
            None => return Ok(Some(wake_time)),
        }
        Ok(None)
    }

    /// Tells the router of overdue attempts. Returns the progress that a replica reports, and whether its reply
    /// is to be awaited without a further attempt.
    fn check_progress(&self) -> (Option<RejectionReason>, bool) {
        let Exchange { attempts, wait, .. } = &self.exchange;
        let (mut progress, mut is_reply_expected) = (None, false);
        for (&replica, attempt) in
            attempts.iter().filter(|(replica, _)| !wait.trimmed.contains_key(*replica))
        {
            let (duration, report) = (attempt.start_time.elapsed(), attempt.call.find_progress());
            let router = &self.get_driver().poll_router;
            // The answers in transit may be those of other reads. They did not cause a timeout if a pinned
            // replica has lacked the op for most of the wait.
            let is_waiting_for_op = self.pinned_replica.is_some()
                && matches!(
                    wait.last_rejection,
                    Some(
                        RejectionReason::OpNotReached
                            | RejectionReason::ReadUnavailable
                            | RejectionReason::ReadDiverged
                    )
                )
                && duration < self.get_wait_duration() / 2;
            progress = progress.or(report.filter(|_| !is_waiting_for_op));
            if report.is_some() && self.get_driver().is_silent(replica) {
                router.record_failure(replica, duration);
                continue;
            }
            match report {
                _ if duration < MIN_ATTEMPT_TIMEOUT => {}
                Some(RejectionReason::AnswerInTransit) => router.record_slow_transfer(replica),
                _ => router.record_failure(replica, duration),
            }
            is_reply_expected |= match report {
                Some(RejectionReason::ReadRunning) => duration < attempt.job_timeout,
                _ => report.is_some(),
            };
        }
        (progress, is_reply_expected)
    }

    /// Asks the replicas that have trimmed the op once more, and fails with their lowest current first op.
    /// Until then, it returns what [`Self::advance_attempts`] does.
    fn refresh_trimmed_ops(
        &mut self,
        poll_target: &PollTarget,
        wake_time: Instant,
        is_timed_out: bool,
    ) -> Result<Option<Instant>, ClientError> {
        let Exchange { attempts, wait, .. } = &mut self.exchange;
        let Some(refresh_time) = wait.refresh_time else {
            wait.refresh_time = Some(Instant::now());
            let replicas: Vec<_> = wait.trimmed.keys().copied().collect();
            replicas.into_iter().for_each(|replica| self.ask_replica(replica, poll_target));
            return Ok(None);
        };
        let deadline = refresh_time + MIN_ATTEMPT_TIMEOUT;
        let is_pending = wait.trimmed.keys().any(|replica| attempts.contains_key(replica));
        if is_pending && !is_timed_out && Instant::now() < deadline {
            return Ok(Some(wake_time.min(deadline)));
        }
        let answers = wait.trimmed.values().map(|&(op, time)| (time < refresh_time, op));
        let (_, first_op) = answers.min().expect("a replica has trimmed the op");
        Err(CallError::Trimmed { first_op }.into())
    }

    fn select_next_replica(&self, cluster: &ClusterState) -> Option<ReplicaId> {
        let Exchange { attempts, wait, .. } = &self.exchange;
        let is_candidate =
            |id: &ReplicaId| !attempts.contains_key(id) && !wait.trimmed.contains_key(id);
        if self.pinned_replica.is_some() {
            return self.pinned_replica.filter(is_candidate);
        }
        let candidates = cluster.members.iter().filter(is_candidate);
        self.get_driver().poll_router.select_next_replica(cluster, candidates, self.last_replica?)
    }

    fn get_wait_duration(&self) -> Duration {
        self.exchange.wait.start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn may_be_idle(&self, cluster: &ClusterState, poll_target: &PollTarget) -> bool {
        self.time_limit == TimeLimit::Silence
            && poll_target.get_op() > cluster.committed_op
            && self.exchange.wait.trimmed.is_empty()
    }

    fn get_remaining_time(&self, cluster: &ClusterState, poll_target: &PollTarget) -> Duration {
        // However short the timeout is, a replica must have the time to report an idle log.
        let extension =
            if self.may_be_idle(cluster, poll_target) { POLL_DURATION } else { Duration::ZERO };
        self.client.timeout.saturating_add(extension).saturating_sub(self.get_wait_duration())
    }
}

/// Returns whether a later attempt may succeed, which is at the same replica if the poll `is_pinned`.
fn can_repeat_after(error: &ClientError, is_pinned: bool) -> bool {
    match error {
        ClientError::Call(CallError::Timeout { .. }) => true,
        ClientError::Call(CallError::UnknownReplica { .. }) | ClientError::Incompatible { .. } => {
            !is_pinned
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use vsrlog::PlainLog;
    use vsrlog::testing::{TEST_TIMEOUT, TestCluster};

    use super::*;
    use crate::{ClientOptions, Config, Connector};

    /// Passes `OpNotReached` for `op` to the poller of a subscription, and returns whether its timeout restarted.
    fn reject_attempt(client: &Client, replica: ReplicaId, op: OpNumber) -> bool {
        let mut poller = Poller::new(client.clone(), None, TimeLimit::Silence);
        let start_time = Some(Instant::now() - POLL_DURATION);
        poller.exchange.wait.start_time = start_time;
        let error = CallError::Timeout {
            execution: Execution::NotExecuted,
            last_rejection: Some(RejectionReason::OpNotReached),
        };
        let poll_target = PollTarget::Entries { first_op: op };
        assert!(poller.handle_result(replica, Err(error.into()), &poll_target).is_none());
        poller.exchange.wait.start_time != start_time
    }

    #[tokio::test]
    async fn op_not_reached_is_no_idle_log_if_the_client_has_seen_the_commit() {
        let cluster = TestCluster::start(1, PlainLog::default).unwrap();
        // The types of `vsrlog` belong to another build of this crate.
        let config: Config =
            toml::Value::try_from(cluster.get_config()).unwrap().try_into().unwrap();
        let (timeout, connect_timeout) = (TEST_TIMEOUT, TEST_TIMEOUT);
        let options = ClientOptions { timeout, connect_timeout, ..Default::default() };
        let client = Connector::new(&config, options).unwrap().connect().await.unwrap();
        let op = crate::LogClient::new(client.clone()).append("").await.unwrap().op;
        let (replica, router) = (ReplicaId(0), &client.owner.driver.poll_router);

        assert!(!reject_attempt(&client, replica, op), "the timeout restarted for op {op}");
        assert_eq!(router.find_idle_time(None, op + 1), None);

        assert!(reject_attempt(&client, replica, op + 1), "the timeout continued after op {op}");
        assert!(router.find_idle_time(None, op + 1).is_some());
    }
}
