//! Fetches chunks from peers and serves them. A chunk is verified by its name, so any replica may
//! supply it, and the choice of a source affects only speed.
//!
//! A late chunk is usually queued on a slow link, and a second copy would lengthen that queue. So a timeout only asks
//! the source for a fence behind its queued chunks. A chunk is requested anew once the fence has overtaken it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::{ChunkCommand, ChunkId};
use vsrlog_checkpoint::history_store::ChunkIdExt;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{BodyFence, ChunkRequest, Payload};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::ResendTimer;
use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;
use crate::replica::state::state_transfer::{SILENCE_TIMEOUTS, STALL_TIMEOUTS};

/// The most chunks that one fetcher has in flight, however small they are.
const MAX_REQUEST_COUNT: usize = 32;
/// The most chunks that wait to be read for one peer: those of its fetchers, which are rarely all busy.
const MAX_SERVED_COUNT: usize = 4 * MAX_REQUEST_COUNT;
/// A source that sends no chunk for this many suspicion timeouts is asked for a fence.
const REQUEST_TIMEOUTS: u32 = 4;
/// A source that then sends neither a chunk nor a fence for this many is given up, in time to try another.
const FENCE_TIMEOUTS: u32 = SILENCE_TIMEOUTS / 2;
/// The window halves at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// A fetcher that yields to the log pauses for this multiple of each chunk's duration, and for at most
/// [`MAX_PAUSE_TIMEOUTS`] suspicion timeouts.
const PAUSE_FACTOR: u32 = 7;
const MAX_PAUSE_TIMEOUTS: u32 = 64;
/// A source in another zone is used when those in this zone have this many more requests.
const OTHER_ZONE_PENALTY: usize = 2;

#[derive(Clone, Copy, Debug)]
enum RequestState {
    /// Waits for a source, not before this time.
    Unassigned(Instant),
    Sent {
        source: ReplicaId,
        deadline: Instant,
    },
    /// The deadline passed at `since`, and fences have been requested from then on.
    Overdue {
        source: ReplicaId,
        since: Instant,
    },
    Storing {
        source: ReplicaId,
    },
}

#[derive(Clone, Copy, Debug)]
struct Request {
    state: RequestState,
    failed_sources: ReplicaSet,
}

impl Request {
    fn fail_source(&mut self, source: ReplicaId, retry_at: Instant) {
        self.failed_sources.insert(source);
        self.state = RequestState::Unassigned(retry_at);
    }

    fn is_sent_to(&self, replica: ReplicaId) -> bool {
        matches!(self.state, RequestState::Sent { source, .. } | RequestState::Overdue { source, .. } if source == replica)
    }
}

/// A set of chunks that is being fetched within a window.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ChunkFetcher {
    /// The chunks in `queue` and in `requests`.
    missing: BTreeSet<ChunkId>,
    missing_bytes: u64,
    queue: VecDeque<ChunkId>,
    requests: BTreeMap<ChunkId, Request>,
    progress_at: Instant,
    /// Whether a source has lacked a chunk, or a chunk could not be stored, since `progress_at`.
    is_refused: bool,
    /// The sources that have said that they lack each missing block range of the history.
    refusals: BTreeMap<ChunkId, ReplicaSet>,
    /// Rises when a chunk arrives after its timeout, because the link is then too slow for the window. Falls when one
    /// arrives in time.
    backoff_exponent: u32,
    fence_timer: ResendTimer,
    /// When `requests` last ceased to be empty, and when a chunk was last stored.
    busy_since: Instant,
    busy_until: Instant,
    /// The chunk that was last read again from the local disk, and whether that read is in flight.
    reread_chunk: ChunkId,
    is_rereading: bool,
    reread_timer: ResendTimer,
}

impl ChunkFetcher {
    pub(super) fn count_missing(&self) -> usize {
        self.missing.len()
    }

    pub(super) fn get_missing_bytes(&self) -> u64 {
        self.missing_bytes
    }

    pub(super) fn is_fetching(&self, id: ChunkId) -> bool {
        self.missing.contains(&id)
    }

    pub(in crate::replica) fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub(super) fn iter_missing(&self) -> impl Iterator<Item = ChunkId> {
        self.missing.iter().copied()
    }

    /// Iterates over the missing block ranges that sources have refused. Yields the number of the segment, and
    /// those sources.
    pub(super) fn iter_refusals(&self) -> impl Iterator<Item = (u64, ReplicaSet)> {
        self.refusals.iter().filter_map(|(id, &sources)| Some((id.find_segment_number()?, sources)))
    }

    /// Returns whether `source` has said that it lacks the missing block range `id`.
    pub(super) fn has_refused(&self, id: ChunkId, source: ReplicaId) -> bool {
        self.refusals.get(&id).is_some_and(|sources| sources.contains(source))
    }

    /// Returns for how long chunks have been missing and none has been stored.
    pub(in crate::replica) fn get_idle_time(&self, now: Instant) -> Duration {
        if self.missing.is_empty() { Duration::ZERO } else { now - self.progress_at }
    }

    /// Returns whether the missing chunks are unlikely to arrive, given the suspicion `timeout`.
    pub(in crate::replica) fn has_failed(&self, now: Instant, timeout: Duration) -> bool {
        let count = match self.is_refused {
            true => STALL_TIMEOUTS << self.backoff_exponent,
            false => SILENCE_TIMEOUTS,
        };
        self.get_idle_time(now) >= timeout * count
    }

    /// Adds `id`, and returns whether it is new.
    pub(super) fn add_chunk(&mut self, id: ChunkId, now: Instant) -> bool {
        if self.missing.is_empty() {
            self.progress_at = now;
        }
        let is_new = self.missing.insert(id);
        if is_new {
            self.missing_bytes += id.size;
            self.queue.push_back(id);
        }
        is_new
    }

    /// Records that `source` sent chunk `id`, and returns whether it should be stored.
    fn record_arrival(
        &mut self,
        source: ReplicaId,
        id: ChunkId,
        now: Instant,
        timeout: Duration,
    ) -> bool {
        if let Some(request) = self.requests.get(&id) {
            self.backoff_exponent = match request.state {
                RequestState::Sent { .. } if request.is_sent_to(source) => {
                    self.backoff_exponent.saturating_sub(1)
                }
                _ => (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT),
            };
        }
        let deadline = now + timeout * REQUEST_TIMEOUTS;
        // A source answers in order, so its other answers are still on their way.
        for request in self.requests.values_mut().filter(|request| request.is_sent_to(source)) {
            request.state = RequestState::Sent { source, deadline };
        }
        let request = self
            .requests
            .get_mut(&id)
            .filter(|request| !matches!(request.state, RequestState::Storing { .. }));
        request.map(|request| request.state = RequestState::Storing { source }).is_some()
    }

    fn record_stored(&mut self, id: ChunkId, is_stored: bool, now: Instant, retry_at: Instant) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let RequestState::Storing { source } = request.state else { return };
        if is_stored {
            self.remove_chunk(id, now);
        } else {
            request.fail_source(source, retry_at);
            self.is_refused = true;
        }
    }

    fn remove_chunk(&mut self, id: ChunkId, now: Instant) {
        if self.missing.remove(&id) {
            if self.requests.remove(&id).is_none() {
                self.queue.retain(|&other| other != id);
            }
            self.missing_bytes -= id.size;
            self.refusals.remove(&id);
            (self.progress_at, self.busy_until, self.is_refused) = (now, now, false);
        }
    }

    /// Returns each missing chunk in turn, one per `timeout`, while no peer supplies any.
    fn poll_reread(&mut self, now: Instant, timeout: Duration) -> Option<ChunkId> {
        if self.is_rereading
            || self.get_idle_time(now) < timeout
            || !self.reread_timer.poll_due(now, timeout)
        {
            return None;
        }
        let mut later = self.missing.range(self.reread_chunk..);
        self.reread_chunk = *later.find(|&&id| id != self.reread_chunk).or(self.missing.first())?;
        self.is_rereading = true;
        Some(self.reread_chunk)
    }

    /// Returns whether to request nothing now, so that the link is free for most of the time. A window of one chunk does
    /// not achieve that: its connection is almost never idle, and gets the same share of a full link as any other.
    pub(super) fn poll_pause(&mut self, now: Instant, timeout: Duration) -> bool {
        if !self.requests.is_empty() {
            return false;
        }
        let pause = (self.busy_until - self.busy_since) * PAUSE_FACTOR;
        // A pause is no evidence against the sources.
        self.progress_at = now;
        now < self.busy_until + pause.min(timeout * MAX_PAUSE_TIMEOUTS)
    }

    fn fill_window(&mut self, max_bytes: usize, now: Instant) {
        if self.requests.is_empty() {
            self.busy_since = now;
        }
        let mut bytes: u64 = self.requests.keys().map(|id| id.size).sum();
        while bytes < max_bytes as u64
            && self.requests.len() < MAX_REQUEST_COUNT
            && let Some(id) = self.queue.pop_front()
        {
            bytes += id.size;
            self.requests.insert(
                id,
                Request {
                    state: RequestState::Unassigned(now),
                    failed_sources: ReplicaSet::default(),
                },
            );
        }
    }

    /// Sends the requests that the window has room for. The chunks belong to the checkpoint at `op`.
    pub(super) fn request_chunks(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        op: OpNumber,
        window_bytes: usize,
    ) {
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        if let Some(id) = self.poll_reread(now, timeout) {
            actions.push_back(Action::Chunk(ChunkCommand::Reread { id }));
        }
        self.fill_window((window_bytes >> self.backoff_exponent).max(1), now);
        let ids: Vec<ChunkId> = self.requests.keys().copied().collect();
        for id in ids {
            let mut request = self.requests[&id];
            match request.state {
                RequestState::Sent { source, .. } | RequestState::Overdue { source, .. }
                    if !context.peers.get_linked().contains(source) =>
                {
                    request.fail_source(source, now)
                }
                RequestState::Sent { source, deadline } if now >= deadline => {
                    request.state = RequestState::Overdue { source, since: now }
                }
                RequestState::Overdue { source, since }
                    if now - since >= timeout * FENCE_TIMEOUTS =>
                {
                    request.fail_source(source, now)
                }
                _ => {}
            }
            if matches!(request.state, RequestState::Unassigned(time) if now >= time) {
                if let Some(source) = choose_chunk_source(context, self, request.failed_sources, op)
                {
                    let deadline = now + timeout * REQUEST_TIMEOUTS;
                    request.state = RequestState::Sent { source, deadline };
                    context.send_to_replica(
                        actions,
                        source,
                        Payload::RequestChunk(ChunkRequest { id }),
                    );
                } else if request.failed_sources != ReplicaSet::default() {
                    request = Request {
                        state: RequestState::Unassigned(now + timeout),
                        failed_sources: ReplicaSet::default(),
                    };
                    // A chunk that nobody has must not keep the others out of the window.
                    if let Some(next_id) = self.queue.pop_front() {
                        self.requests.remove(&id);
                        self.requests.insert(next_id, request);
                        self.queue.push_back(id);
                        continue;
                    }
                }
            }
            self.requests.insert(id, request);
        }
        self.request_fences(context, actions);
    }

    fn request_fences(&mut self, context: &StepContext, actions: &mut Actions) {
        let find_overdue_source = |request: &Request| match request.state {
            RequestState::Overdue { source, .. } => Some(source),
            _ => None,
        };
        let sources: ReplicaSet = self.requests.values().filter_map(find_overdue_source).collect();
        let fence = BodyFence { boot_id: context.boot_id, requested_at: context.get_now() };
        if sources.count_replicas() > 0
            && self.fence_timer.poll_due(fence.requested_at, context.peers.get_timeout())
        {
            for source in sources.iter() {
                context.send_to_replica(actions, source, Payload::RequestChunkFence(fence));
            }
        }
    }
}

impl StateManager {
    pub(super) fn report_damaged_chunk(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        id: ChunkId,
    ) {
        if self.chunk_repair.add_chunk(id, context.get_now()) {
            actions.trace_event(TraceEvent::FoundDamagedChunk);
        }
    }

    /// A missing block range counts only if no peer supplies it. Its segment may not be copied yet, and the
    /// history's own status reports damage to the copied ones.
    pub(in crate::replica) fn count_damaged_chunks(&self, context: &StepContext) -> usize {
        let has_failed =
            self.chunk_repair.has_failed(context.get_now(), context.peers.get_timeout());
        self.chunk_repair.iter_missing().filter(|id| has_failed || !id.is_block_range()).count()
    }

    pub(in crate::replica) fn advance_chunk_repair(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
    ) {
        if self.chunk_repair.count_missing() > 0 {
            self.chunk_repair.request_chunks(
                context,
                actions,
                context.consensus.get_log().get_checkpoint().head.op,
                context.config.transfer_window_bytes,
            );
        }
    }

    fn iter_chunk_fetchers(&mut self) -> impl Iterator<Item = &mut ChunkFetcher> {
        let fetchers = [&mut self.chunk_repair].into_iter().chain(self.history.iter_fetchers());
        fetchers.chain(self.state_transfer.find_fetcher())
    }

    pub(in crate::replica) fn handle_chunk(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        sender: ReplicaId,
        id: ChunkId,
        body: &Body,
    ) {
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        let mut is_repair = false;
        for fetcher in [&mut self.chunk_repair].into_iter().chain(self.history.iter_fetchers()) {
            is_repair |= fetcher.record_arrival(sender, id, now, timeout);
        }
        let is_transfer = self
            .state_transfer
            .find_fetcher()
            .is_some_and(|fetcher| fetcher.record_arrival(sender, id, now, timeout));
        if is_repair || is_transfer {
            actions.push_back(Action::Chunk(ChunkCommand::Store {
                id,
                bytes: body.get_bytes().clone(),
                is_repair,
            }));
        }
    }

    pub(in crate::replica) fn handle_chunk_unavailable(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        id: ChunkId,
    ) {
        let now = context.get_now();
        for fetcher in self.iter_chunk_fetchers() {
            if let Some(request) =
                fetcher.requests.get_mut(&id).filter(|request| request.is_sent_to(sender))
            {
                request.fail_source(sender, now);
                fetcher.is_refused = true;
                if id.is_block_range() {
                    fetcher.refusals.entry(id).or_default().insert(sender);
                }
            }
        }
    }

    /// A request that was overdue when `fence` was requested is lost, or waits for the disk of `sender`.
    pub(in crate::replica) fn handle_chunk_fence(
        &mut self,
        context: &StepContext,
        sender: ReplicaId,
        fence: BodyFence,
    ) {
        for request in self.iter_chunk_fetchers().flat_map(|fetcher| fetcher.requests.values_mut())
        {
            if matches!(request.state, RequestState::Overdue { source, since } if source == sender && since <= fence.requested_at)
                && fence.boot_id == context.boot_id
            {
                request.fail_source(sender, context.get_now());
            }
        }
    }

    pub(super) fn handle_chunk_stored(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        id: ChunkId,
        is_stored: bool,
    ) {
        let now = context.get_now();
        let retry_at = now + context.peers.get_timeout() * REQUEST_TIMEOUTS;
        if is_stored && self.chunk_repair.is_fetching(id) {
            actions.trace_event(TraceEvent::RepairedChunk);
        }
        self.iter_chunk_fetchers()
            .for_each(|fetcher| fetcher.record_stored(id, is_stored, now, retry_at));
    }

    pub(super) fn handle_chunk_reread(
        &mut self,
        context: &StepContext,
        id: ChunkId,
        is_intact: bool,
    ) {
        let now = context.get_now();
        for fetcher in self.iter_chunk_fetchers() {
            fetcher.is_rereading &= fetcher.reread_chunk != id;
            if is_intact {
                fetcher.remove_chunk(id, now);
            }
        }
    }

    pub(in crate::replica) fn handle_request_chunk(
        &mut self,
        actions: &mut Actions,
        replica: ReplicaId,
        id: ChunkId,
    ) {
        let served_chunks = &mut self.served_chunks[replica.to_index()];
        if served_chunks.len() < MAX_SERVED_COUNT && served_chunks.insert(id) {
            actions.push_back(Action::Chunk(ChunkCommand::Serve { replica, id }));
        }
    }

    pub(super) fn send_chunk(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        replica: ReplicaId,
        id: ChunkId,
        body: Option<Body>,
    ) {
        self.served_chunks[replica.to_index()].remove(&id);
        let request = ChunkRequest { id };
        context.send_to_replica(
            actions,
            replica,
            body.map_or(Payload::ChunkUnavailable(request), |body| Payload::Chunk(request, body)),
        );
    }
}

/// Prefers a source that should have the chunk, then spares the primary, then spreads the load.
fn choose_chunk_source(
    context: &StepContext,
    fetcher: &ChunkFetcher,
    failed_sources: ReplicaSet,
    op: OpNumber,
) -> Option<ReplicaId> {
    let sources =
        context.peers.iter_linked().filter(|&(replica, _)| !failed_sources.contains(replica));
    let source = sources.min_by_key(|&(replica, heartbeat)| {
        let request_count =
            fetcher.requests.values().filter(|request| request.is_sent_to(replica)).count();
        let zone_penalty = if context.is_in_own_zone(replica) { 0 } else { OTHER_ZONE_PENALTY };
        (
            heartbeat.checkpoint.head.op < op,
            replica == context.consensus.get_primary(),
            request_count + zone_penalty,
        )
    });
    source.map(|(replica, _)| replica)
}
