//! Waits for a poll. The core client selects the replicas and repeats the attempts, without a deadline, so that a
//! poll outlives a timeout of its caller.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinHandle;
use vsrlog_client_core::{
    CallError, Execution, PollKind, PollRequest, PollResponder, PollStatus, ReadTarget, Reply,
};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use super::driver::{CallKind, Driver};
use super::{Call, Client, ClientError};

/// The longest time between two checks of the wait.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The longest wait for the current first ops of the replicas that have trimmed the op.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(400);
/// A caller that is later than this after a timer has not been waiting for it.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(100);
/// The shortest wait of a read for capacity in the client.
const MIN_CAPACITY_DELAY: Duration = Duration::from_millis(5);

/// What a poll asks for.
#[derive(Clone, Debug)]
pub(crate) enum PollTarget {
    StaleRead { min_op: OpNumber, query: Bytes },
    Entries { first_op: OpNumber },
    CheckOp { op: OpNumber },
}

/// What the client's timeout limits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TimeLimit {
    /// The wait for the reply.
    Reply,
    /// The same, but it restarts whenever a replica reports an idle log.
    Silence,
}

struct PendingPoll {
    request: PollRequest,
    /// `None` after the client has refused it for lack of capacity.
    call: Option<Call>,
    /// The result of the last check of the wait.
    status: Option<PollStatus>,
}

pub(super) struct Poller {
    client: Client,
    target: ReadTarget,
    time_limit: TimeLimit,
    /// The sender of the last reply.
    last_responder: Option<PollResponder>,
    pending_poll: Option<PendingPoll>,
    wait_start_time: Option<Instant>,
    /// Replicas may trim more during a wait, so all are asked once more before it fails with `Trimmed`. This is
    /// the earlier first op, and the deadline of that poll.
    refresh: Option<(OpNumber, Instant)>,
    /// A task that ends at this time. Unlike a `Sleep`, it may be polled after its runtime has shut down.
    timer: Option<(Instant, JoinHandle<()>)>,
    /// Whether a report of an idle log has restarted the wait since the last call of `take_idle_report`.
    has_idle_report: bool,
}

impl Poller {
    pub(super) fn new(
        client: Client,
        pinned_replica: Option<ReplicaId>,
        time_limit: TimeLimit,
    ) -> Self {
        let target = pinned_replica.map_or(ReadTarget::Any, ReadTarget::Replica);
        let (last_responder, pending_poll, wait_start_time, refresh, timer) = Default::default();
        Self {
            client,
            target,
            time_limit,
            last_responder,
            pending_poll,
            wait_start_time,
            refresh,
            timer,
            has_idle_report: false,
        }
    }

    pub(super) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns a poller for the same replicas, which first asks the sender of the last reply.
    pub(super) fn create_sibling(&self) -> Self {
        let poller = Self::new(self.client.clone(), None, self.time_limit);
        Self { target: self.target, ..poller.with_preferred_replica(self.find_last_replica()) }
    }

    /// Makes the first poll ask `replica` first.
    pub(super) fn with_preferred_replica(self, replica: Option<ReplicaId>) -> Self {
        let last_responder =
            replica.map(|replica| PollResponder { replica, transfer_duration: None });
        Self { last_responder, ..self }
    }

    /// Returns the sender of the reply that the last poll has ended with.
    pub(super) fn find_last_replica(&self) -> Option<ReplicaId> {
        self.last_responder.map(|responder| responder.replica)
    }

    /// Returns the last known state of the pending poll.
    pub(super) fn find_status(&self) -> Option<PollStatus> {
        self.pending_poll.as_ref()?.status
    }

    /// Returns whether a replica has reported an idle log since the last call.
    pub(super) fn take_idle_report(&mut self) -> bool {
        std::mem::take(&mut self.has_idle_report)
    }

    /// Cancels the pending poll, so that the next one may have another target.
    pub(super) fn cancel_poll(&mut self) {
        (self.pending_poll, self.wait_start_time, self.refresh) = (None, None, None);
    }

    /// Returns the time for which the last reply was in transit, if its sender has reported its progress.
    pub(super) fn get_transfer_duration(&self) -> Option<Duration> {
        self.last_responder?.transfer_duration
    }

    fn get_driver(&self) -> &Driver {
        &self.client.owner.driver
    }

    fn read_clock(&self) -> Instant {
        self.get_driver().clock.read_monotonic()
    }

    /// Sends `poll_target`, unless it has been sent.
    pub(super) fn start_poll(&mut self, poll_target: &PollTarget) {
        if self.pending_poll.as_ref().is_some_and(|poll| poll.call.is_some()) {
            return;
        }
        let (kind, op, bytes) = match poll_target.clone() {
            PollTarget::StaleRead { min_op, query } => (PollKind::StaleRead, min_op, query),
            PollTarget::Entries { first_op } => (PollKind::Entries, first_op, Bytes::new()),
            PollTarget::CheckOp { op } => (PollKind::CheckOp, op, Bytes::new()),
        };
        let request = PollRequest {
            kind,
            op,
            target: self.target,
            is_subscription: self.time_limit == TimeLimit::Silence,
            preferred_replica: self.find_last_replica(),
            is_broadcast: self.refresh.is_some(),
            timeout: self.client.timeout,
        };
        let call = Some(self.client.start_call(CallKind::Poll(request), bytes));
        self.pending_poll = Some(PendingPoll { request, call, status: None });
    }

    /// Polls for the reply to `poll_target`, which must stay the same until the result is other than a timeout.
    /// After a timeout, the next call continues the poll.
    pub(super) fn poll_reply(
        &mut self,
        context: &mut Context<'_>,
        poll_target: &PollTarget,
    ) -> Poll<Result<Reply, ClientError>> {
        self.get_driver().process.check_process(Execution::NotExecuted)?;
        self.resume_wait();
        let result = loop {
            self.start_poll(poll_target);
            match self.poll_call(context) {
                Poll::Ready(Err(ClientError::Call(CallError::Trimmed { first_op })))
                    if self.target == ReadTarget::Any && self.refresh.is_none() =>
                {
                    self.refresh = Some((first_op, self.read_clock() + REFRESH_TIMEOUT));
                    self.pending_poll = None;
                    continue;
                }
                Poll::Ready(Err(ClientError::Call(CallError::QueueFull { .. })))
                    if self.time_limit == TimeLimit::Reply => {}
                Poll::Ready(result) => break result,
                Poll::Pending => {}
            }
            match self.check_wait() {
                Ok(wake_time) => ready!(self.poll_timer(context, wake_time))?,
                Err(error) => break Err(error),
            }
        };
        if !matches!(result, Err(ClientError::Call(CallError::Timeout { .. }))) {
            self.pending_poll = None;
        }
        (self.wait_start_time, self.refresh) = (None, None);
        Poll::Ready(result)
    }

    /// The time for which the caller has not polled does not count toward its timeout.
    fn resume_wait(&mut self) {
        let now = self.read_clock();
        let late_timer = self.timer.take_if(|(time, _)| *time + MAX_WAKE_DELAY < now);
        let unpolled_time =
            late_timer.map_or(Duration::ZERO, |(time, _)| now - (time + MAX_WAKE_DELAY));
        self.wait_start_time =
            Some(self.wait_start_time.map_or(now, |time| now.min(time + unpolled_time)));
    }

    fn poll_call(&mut self, context: &mut Context<'_>) -> Poll<Result<Reply, ClientError>> {
        let poll = self.pending_poll.as_mut().expect("start_poll has set pending_poll");
        let call = poll.call.as_mut().expect("start_poll has set call");
        let id = call.find_id();
        let result = ready!(Pin::new(call).poll(context));
        poll.call = None;
        self.last_responder = id.and_then(|id| self.get_driver().take_poll_responder(id));
        Poll::Ready(result)
    }

    /// Fails if the wait is over. Otherwise it returns when to check again.
    fn check_wait(&mut self) -> Result<Instant, ClientError> {
        let (now, driver) = (self.read_clock(), &self.client.owner.driver);
        let poll = self.pending_poll.as_mut().expect("start_poll has set pending_poll");
        if let Some(error) = driver.find_incompatibility(CallKind::Poll(poll.request)) {
            return Err(error);
        }
        let id = poll.call.as_ref().and_then(Call::find_id);
        let status = driver.get_poll_status(id, poll.request, self.wait_start_time.unwrap_or(now));
        self.has_idle_report |= status.wait_start_time > self.wait_start_time.unwrap_or(now);
        (self.wait_start_time, poll.status) = (Some(status.wait_start_time), Some(status));
        let mut deadline = status.deadline;
        if let Some((earlier_op, refresh_deadline)) =
            self.refresh.filter(|_| !status.has_progress())
        {
            deadline = deadline.min(refresh_deadline);
            if now >= deadline {
                let first_op = status.first_retained_op.unwrap_or(earlier_op);
                return Err(CallError::Trimmed { first_op }.into());
            }
        } else if now >= deadline {
            let (execution, last_rejection) = (Execution::NotExecuted, status.last_rejection);
            return Err(CallError::Timeout { execution, last_rejection }.into());
        }
        let check_interval = match id {
            Some(_) => CHECK_INTERVAL,
            None => (now - status.wait_start_time).clamp(MIN_CAPACITY_DELAY, CHECK_INTERVAL),
        };
        Ok(deadline.min(now + check_interval))
    }

    /// Is ready at `wake_time` or earlier.
    fn poll_timer(
        &mut self,
        context: &mut Context<'_>,
        wake_time: Instant,
    ) -> Poll<Result<(), CallError>> {
        self.timer.take_if(|(time, _)| *time > wake_time);
        let driver = &self.client.owner.driver;
        let (_, task) = self.timer.get_or_insert_with(|| {
            let deadline = driver.clock.convert_instant(wake_time);
            let sleep = async move { tokio::time::sleep_until(deadline.into()).await };
            (wake_time, driver.runtime.handle.spawn(sleep))
        });
        let result = ready!(Pin::new(task).poll(context));
        self.timer = None;
        Poll::Ready(result.map_err(|_| CallError::Closed { execution: Execution::NotExecuted }))
    }
}
