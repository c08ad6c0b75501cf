//! What requests and queries share: time, jitter, connectivity, the memory bound and the output.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, HEADER_SIZE, Message, Payload, Probe};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{Instant, OpNumber, RegistrationNonce, ReplicaId};

use super::poll_router::PollRouter;
use super::polls::PollResponder;
use super::router::Router;
use super::silence::SilenceTracker;
use super::{CallError, CallId, ClientAction, ClientConfig, RandomSource, Reply, Topology};

/// The calls that share one limit of `max_pending_bytes`.
#[derive(Clone, Copy, Debug)]
pub(super) enum Budget {
    /// A subscription always has a poll pending, so no producer may have to wait until all of them end.
    Subscriptions,
    /// The attempts of reads at an op.
    StaleReads,
    OtherCalls,
}

/// An accepted call. It counts against `max_pending_bytes` until it is released.
#[derive(Clone, Debug)]
pub(super) struct Call {
    pub(super) id: CallId,
    pub(super) body: Body,
    pub(super) deadline: Instant,
    /// The time from its start to `deadline`.
    pub(super) timeout: Duration,
    pub(super) budget: Budget,
}

impl Call {
    /// Returns whether less than `required_time` remains. A call that has hardly waited is never late, so that some
    /// calls always test whether the estimate of that time still holds.
    pub(super) fn is_late(&self, now: Instant, required_time: Duration) -> bool {
        self.deadline - now < required_time.min(self.timeout / 4 * 3)
    }

    pub(super) fn get_message_size(&self) -> usize {
        HEADER_SIZE + self.body.get_bytes().len()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Context {
    pub(super) now: Instant,
    pub(super) config: ClientConfig,
    pub(super) is_deletion: fn(&[u8]) -> bool,
    pub(super) rng: fastrand::Rng,
    pub(super) router: Router,
    pub(super) poll_router: PollRouter,
    /// The sender of each poll's reply, until the driver takes it.
    pub(super) poll_responders: BTreeMap<CallId, PollResponder>,
    /// The highest op of a reply to any call since the latest connection, which may follow a rollback of all disks.
    pub(super) committed_op: OpNumber,
    pub(super) actions: VecDeque<ClientAction>,
    pub(super) pending_count: usize,
    /// By replica: when it last reported unacknowledged answers.
    pub(super) transit_report_times: [Option<Instant>; MAX_REPLICA_COUNT],
    pub(super) silence: SilenceTracker,
    /// By replica: the number of its latest connection. All connections share one ascending sequence.
    connection_numbers: [u64; MAX_REPLICA_COUNT],
    /// The number of the latest connection to any replica.
    pub(super) last_connection_number: u64,
    /// By [`Budget`].
    pending_bytes: [usize; 3],
    random: RandomSource,
}

impl Context {
    pub(super) fn new(
        membership: Membership,
        config: ClientConfig,
        random: RandomSource,
        topology: Topology,
    ) -> Self {
        let mut rng = fastrand::Rng::with_seed(random.sample_number() as u64);
        Self {
            now: Instant(0),
            config,
            is_deletion: |_| false,
            router: Router::new(membership, topology, rng.fork()),
            poll_router: PollRouter::default(),
            poll_responders: BTreeMap::new(),
            committed_op: OpNumber(0),
            rng,
            actions: VecDeque::new(),
            pending_count: 0,
            transit_report_times: [None; MAX_REPLICA_COUNT],
            silence: SilenceTracker::default(),
            connection_numbers: [0; MAX_REPLICA_COUNT],
            last_connection_number: 0,
            pending_bytes: [0; 3],
            random,
        }
    }

    pub(super) fn generate_nonce(&self) -> RegistrationNonce {
        self.random.sample_number().into()
    }

    /// The id is below 2^63, so the host may use higher ones for messages of its own.
    pub(super) fn generate_query_id(&self) -> u64 {
        self.random.sample_number() as u64 >> 1
    }

    pub(super) fn has_capacity(&self, budget: Budget, size: usize) -> bool {
        let pending_bytes = self.pending_bytes[budget as usize];
        let available_bytes = self.config.max_pending_bytes.saturating_sub(pending_bytes);
        pending_bytes == 0 || size.saturating_add(HEADER_SIZE) <= available_bytes
    }

    pub(super) fn get_pending_bytes(&self, budget: Budget) -> usize {
        self.pending_bytes[budget as usize]
    }

    pub(super) fn retain_call(&mut self, call: &Call) {
        self.pending_count += 1;
        self.pending_bytes[call.budget as usize] += call.get_message_size();
    }

    pub(super) fn release_call(&mut self, call: &Call) {
        self.pending_count -= 1;
        self.pending_bytes[call.budget as usize] -= call.get_message_size();
    }

    pub(super) fn report_result(&mut self, id: CallId, result: Result<Reply, CallError>) {
        if let Ok(reply) = &result {
            self.committed_op = self.committed_op.max(reply.op);
        }
        self.actions.push_back(ClientAction::Complete(id, result));
    }

    pub(super) fn finish_call(&mut self, call: &Call, result: Result<Reply, CallError>) {
        self.release_call(call);
        self.report_result(call.id, result);
    }

    pub(super) fn record_connection(&mut self, replica: ReplicaId) {
        self.last_connection_number += 1;
        self.committed_op = OpNumber(0);
        self.connection_numbers[replica.to_index()] = self.last_connection_number;
    }

    /// Returns the number of the latest connection to `replica`, or zero.
    pub(super) fn get_connection_number(&self, replica: ReplicaId) -> u64 {
        self.connection_numbers.get(replica.to_index()).copied().unwrap_or(0)
    }

    pub(super) fn is_entry_point_connected(&self) -> bool {
        self.router.is_connected(self.router.get_entry_point())
    }

    /// Returns the connected member that is `skip_count` such members after `first`, cyclically.
    /// Silent members count only if all connected members are silent.
    pub(super) fn find_connected_replica(
        &self,
        first: ReplicaId,
        skip_count: usize,
    ) -> Option<ReplicaId> {
        let members = self.router.get_membership().get_members();
        let (before, after) = members.split_at(members.partition_point(|member| member.id < first));
        let ids = after.iter().chain(before).map(|member| member.id);
        let connected = ids.filter(|&replica| self.router.is_connected(replica));
        let is_silent = |replica| self.silence.is_silent(self.now, replica);
        let are_all_silent = connected.clone().all(is_silent);
        let mut candidates = connected.filter(|&replica| are_all_silent || !is_silent(replica));
        candidates.nth(skip_count.checked_rem(candidates.clone().count())?)
    }

    pub(super) fn send(&mut self, receiver: ReplicaId, payload: Payload) {
        if self.router.is_connected(receiver) {
            let (epoch, view) = (self.router.get_membership().get_epoch(), self.router.get_view());
            let message = Message { epoch, view, sender: CLIENT, receiver, payload };
            self.actions.push_back(ClientAction::Send(receiver, message));
        }
    }

    pub(super) fn send_to_entry_point(&mut self, payload: Payload) {
        self.send(self.router.get_entry_point(), payload);
    }

    pub(super) fn send_probes(&mut self) {
        for replica in self.router.take_unprobed().iter() {
            self.send(replica, Payload::Probe(Probe { sent_at: self.now.max(Instant(1)) }));
        }
    }

    /// Returns when to resend an unanswered message of `size` bytes.
    pub(super) fn sample_retry_time(&mut self, retry_count: u32, size: usize) -> Instant {
        let size_in_mib = size as f64 / f64::from(1 << 20);
        let transmission_time = self.config.retry_timeout_per_mib.mul_f64(size_in_mib);
        self.sample_backoff_time(self.config.retry_timeout, retry_count) + transmission_time
    }

    /// Returns when to resend a rejected message.
    pub(super) fn sample_resume_time(&mut self, rejection_count: u32) -> Instant {
        self.sample_backoff_time(self.config.rejection_backoff, rejection_count)
    }

    /// Jitter of up to 50% separates clients from one another and from periodic loss.
    pub(super) fn sample_backoff_time(
        &mut self,
        initial_delay: Duration,
        doubling_count: u32,
    ) -> Instant {
        let delay = initial_delay.saturating_mul(1 << doubling_count.min(20));
        let delay = delay.min(self.config.max_backoff.max(initial_delay));
        let jitter_ns = self.rng.u64(1..=(delay.as_nanos() / 2).max(1) as u64);
        self.now + delay + Duration::from_nanos(jitter_ns)
    }
}
