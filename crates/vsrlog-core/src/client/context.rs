//! What requests and queries share: time, jitter, connectivity, the memory bound and the output.

use std::collections::VecDeque;
use std::time::Duration;

use super::primary::PrimaryTracker;
use super::{CallError, CallId, ClientAction, ClientConfig, RandomSource, Reply};
use crate::entry::Body;
use crate::message::{AwaitReply, CLIENT, HEADER_SIZE, Message, Payload};
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::types::{Instant, RegistrationNonce, ReplicaId, ReplicaSet, SessionId};

/// A replica that lacks the session or is catching up ignores `AwaitReply`, so the client repeats it,
/// at intervals that double between these bounds.
const MIN_AWAIT_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_AWAIT_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

/// An accepted call. It counts against `max_pending_bytes` until it is released.
#[derive(Clone, Debug)]
pub(super) struct Call {
    pub(super) id: CallId,
    pub(super) body: Body,
    pub(super) deadline: Instant,
}

impl Call {
    pub(super) fn get_message_size(&self) -> usize {
        HEADER_SIZE + self.body.get_bytes().len()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Context {
    pub(super) now: Instant,
    pub(super) config: ClientConfig,
    pub(super) rng: fastrand::Rng,
    pub(super) primary: PrimaryTracker,
    pub(super) actions: VecDeque<ClientAction>,
    pub(super) pending_count: usize,
    pending_bytes: usize,
    connected: ReplicaSet,
    /// The session for which `AwaitReply` was last sent, when it was first sent, and when to send it again.
    awaited: Option<(SessionId, Instant, Instant)>,
    random: RandomSource,
}

impl Context {
    pub(super) fn new(membership: Membership, config: ClientConfig, random: RandomSource) -> Self {
        Self {
            now: Instant(0),
            config,
            rng: fastrand::Rng::with_seed(random.draw_number() as u64),
            connected: ReplicaSet((1 << MAX_REPLICA_COUNT) - 1),
            primary: PrimaryTracker::new(membership),
            actions: VecDeque::new(),
            pending_count: 0,
            pending_bytes: 0,
            awaited: None,
            random,
        }
    }

    pub(super) fn draw_nonce(&self) -> RegistrationNonce {
        self.random.draw_number().into()
    }

    /// The id is below 2^63, so the host may use higher ones for messages of its own.
    pub(super) fn draw_query_id(&self) -> u64 {
        self.random.draw_number() as u64 >> 1
    }

    pub(super) fn has_capacity(&self, size: usize) -> bool {
        let available_bytes = self.config.max_pending_bytes.saturating_sub(self.pending_bytes);
        self.pending_count == 0 || size.saturating_add(HEADER_SIZE) <= available_bytes
    }

    pub(super) fn retain_call(&mut self, call: &Call) {
        self.pending_count += 1;
        self.pending_bytes += call.get_message_size();
    }

    pub(super) fn release_call(&mut self, call: &Call) {
        self.pending_count -= 1;
        self.pending_bytes -= call.get_message_size();
    }

    pub(super) fn report_result(&mut self, id: CallId, result: Result<Reply, CallError>) {
        self.actions.push_back(ClientAction::Complete(id, result));
    }

    pub(super) fn finish_call(&mut self, call: &Call, result: Result<Reply, CallError>) {
        self.release_call(call);
        self.report_result(call.id, result);
    }

    pub(super) fn set_connected(&mut self, replica: ReplicaId, is_connected: bool) {
        self.awaited = None;
        self.primary.handle_connection(replica, is_connected);
        let others = self.connected.iter().filter(|&other| other != replica);
        self.connected = others.chain(is_connected.then_some(replica)).collect();
    }

    pub(super) fn is_connected(&self, replica: ReplicaId) -> bool {
        self.connected.contains(replica) && self.primary.get_membership().contains(replica)
    }

    /// Returns the first connected member from `skip_count` members after the next hop on, cyclically.
    pub(super) fn find_connected_replica(&self, skip_count: usize) -> Option<ReplicaId> {
        let members = self.primary.get_membership().get_members();
        let first_index =
            members.partition_point(|it| it.id < self.primary.get_next_hop()) + skip_count;
        (first_index..first_index + members.len())
            .map(|index| members[index % members.len()].id)
            .find(|&replica| self.is_connected(replica))
    }

    /// Returns a random connected backup that is not the current relay.
    pub(super) fn draw_relay(&mut self) -> Option<ReplicaId> {
        let excluded = [self.primary.get_replica(), self.primary.get_next_hop()];
        let backups: Vec<_> = self
            .connected
            .iter()
            .filter(|&id| self.is_connected(id) && !excluded.contains(&id))
            .collect();
        self.rng.choice(backups)
    }

    pub(super) fn send(&mut self, receiver: ReplicaId, payload: Payload) {
        self.send_through(receiver, receiver, payload);
    }

    pub(super) fn send_through(
        &mut self,
        next_hop: ReplicaId,
        receiver: ReplicaId,
        payload: Payload,
    ) {
        if self.is_connected(next_hop) {
            let epoch = self.primary.get_membership().get_epoch();
            let view = self.primary.get_view();
            let message = Message { epoch, view, sender: CLIENT, receiver, payload };
            self.actions.push_back(ClientAction::Send(next_hop, message));
        }
    }

    pub(super) fn send_to_primary(&mut self, payload: Payload) {
        self.send_through(self.primary.get_next_hop(), self.primary.get_replica(), payload);
    }

    /// Asks every replica to answer the requests of `session`, unless that was done recently.
    pub(super) fn await_backup_replies(&mut self, session: SessionId) {
        let (_, first_sent_at, renew_at) = (self.awaited.filter(|awaited| awaited.0 == session))
            .unwrap_or((session, self.now, self.now));
        if self.now >= renew_at {
            let interval = (self.now - first_sent_at)
                .clamp(MIN_AWAIT_RENEWAL_INTERVAL, MAX_AWAIT_RENEWAL_INTERVAL);
            self.awaited = Some((session, first_sent_at, self.now + interval));
            for replica in self.connected.iter() {
                self.send(replica, Payload::AwaitReply(AwaitReply { session }));
            }
        }
    }

    /// Returns when to resend an unanswered message of `size` bytes.
    pub(super) fn draw_retry_time(&mut self, retry_count: u32, size: usize) -> Instant {
        let size_in_mib = size as f64 / f64::from(1 << 20);
        let transmission_time = self.config.retry_timeout_per_mib.mul_f64(size_in_mib);
        self.draw_backoff_time(self.config.retry_timeout, retry_count) + transmission_time
    }

    /// Returns when to resend a rejected message.
    pub(super) fn draw_resume_time(&mut self, rejection_count: u32) -> Instant {
        self.draw_backoff_time(self.config.rejection_backoff, rejection_count)
    }

    /// Jitter of up to 50% separates clients from one another and from periodic loss.
    fn draw_backoff_time(&mut self, initial_delay: Duration, doubling_count: u32) -> Instant {
        let delay = initial_delay.saturating_mul(1 << doubling_count.min(20));
        let delay = delay.min(self.config.max_backoff.max(initial_delay));
        let jitter_ns = self.rng.u64(1..=(delay.as_nanos() / 2).max(1) as u64);
        self.now + delay + Duration::from_nanos(jitter_ns)
    }
}
