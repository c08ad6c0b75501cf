//! Fetches entries from peers: those that extend the log towards its target, and copies of damaged
//! ones. It replaces the state transfer of the 2012 paper (section 5.2), which truncates first.
//!
//! A transfer is one request for a range of any length. The source streams it within a window, which
//! the receiver moves by repeating the request with its progress, so the number of round trips does
//! not depend on the number of ops. Entries are recognized by their viewstamps (see `target`), so
//! the choice of a source affects only speed.
//!
//! Entries that are late are usually queued, and a second copy would lengthen that queue. So a timeout
//! only repeats the request, which the source answers with a [`Fence`] behind what it has sent. An entry
//! is requested anew once a fence shows its loss, or from another source after a much longer silence.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::action::TraceEvent;
use super::log::Reader;
use super::state_transfer::{SILENCE_TIMEOUTS, STALL_TIMEOUTS};
use super::{Phase, Replica, ResendTimer};
use crate::entry::EntryRange;
use crate::message::{Fence, Payload, RangeUnavailable, RequestRange};
use crate::types::{BootId, Instant, OpNumber, ReplicaId, ReplicaSet, View};

/// The number of concurrent transfers to one replica. A transfer's slot is its id modulo this.
pub(super) const TRANSFER_SLOT_COUNT: usize = 3;
const EXTENSION_SLOT: usize = 0;
const DAMAGE_SLOT: usize = 1;
const SALVAGE_SLOT: usize = 2;
/// A transfer's timeout doubles at most this many times while no source delivers anything.
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// A lane that delivers neither entries nor a fence for this many suspicion timeouts counts as blocked.
const BLOCKED_LANE_TIMEOUTS: u32 = 8;

#[derive(Clone, Copy, Debug)]
struct Transfer {
    source: ReplicaId,
    request: RequestRange,
    /// When the request is repeated.
    deadline: Instant,
    /// When it was first repeated with its current `first_op`.
    repeated_since: Option<Instant>,
    /// Whether a fence has shown that `first_op` is not on its way.
    is_lost: bool,
}

/// What a backup knows of the new entries that its primary sends.
#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    /// The last op of an entry or a fence. The entries up to it have arrived, or will not.
    last_op: OpNumber,
    /// Since when a peer has had a later entry, and nothing has arrived.
    awaited_since: Option<Instant>,
    is_blocked: bool,
}

#[derive(Clone, Debug, Default)]
struct Fetch {
    transfer: Option<Transfer>,
    /// Sources that are tried again only after all others.
    failed_sources: ReplicaSet,
    /// The transfers that were given up without a fence, at most one per source. Their entries may still
    /// be queued, so a source that is tried again continues its transfer.
    suspended: Vec<Transfer>,
    timeout_count: u32,
    /// Doubles the time after which a lane counts as blocked. It rises when such a lane delivers after
    /// all: the slow link may be this replica's, to which each further source would add a window.
    slow_link_exponent: u32,
    not_before: Instant,
    /// The first op that is needed, and for how long linked peers have not supplied it.
    waiting: (OpNumber, Duration),
    /// When `waiting` was last updated, unless the op has been unneeded since.
    waited_until: Option<Instant>,
    /// Whether a source has answered that it lacks an entry, since `waiting` began.
    is_refused: bool,
    is_stalled: bool,
}

impl Transfer {
    fn is_answered_by(&self, sender: ReplicaId, transfer_id: u64) -> bool {
        (self.source, self.request.transfer_id) == (sender, transfer_id)
    }

    fn contains_op(&self, op: OpNumber) -> bool {
        (self.request.first_op..=self.request.last_op).contains(&op)
    }
}

impl Fetch {
    /// Ends the fetch. The waiting time stays, because views may change faster than it reaches its
    /// limit, and the next view then needs the same op.
    fn reset_transfer(&mut self) {
        *self = Self { waiting: self.waiting, ..Self::default() };
    }
}

#[derive(Clone, Debug)]
pub(super) struct Repair {
    fetches: [Fetch; TRANSFER_SLOT_COUNT],
    stream: Stream,
    overlap_timer: ResendTimer,
    random: fastrand::Rng,
    pub(super) sent_request_count: u64,
    pub(super) received_range_count: u64,
}

impl Repair {
    pub(super) fn new(boot_id: BootId) -> Self {
        Self {
            fetches: Default::default(),
            stream: Stream::default(),
            overlap_timer: ResendTimer::default(),
            random: fastrand::Rng::with_seed(boot_id.0),
            sent_request_count: 0,
            received_range_count: 0,
        }
    }

    /// Records the arrival of entries that answer the request with `transfer_id`.
    pub(super) fn record_range(&mut self, sender: ReplicaId, transfer_id: u64) {
        self.received_range_count += 1;
        let fetch = &mut self.fetches[transfer_id as usize % TRANSFER_SLOT_COUNT];
        if fetch.suspended.iter().any(|transfer| transfer.is_answered_by(sender, transfer_id)) {
            fetch.slow_link_exponent = (fetch.slow_link_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        }
    }

    fn find_transfer(&mut self, sender: ReplicaId, transfer_id: u64) -> Option<&mut Transfer> {
        let fetch = &mut self.fetches[transfer_id as usize % TRANSFER_SLOT_COUNT];
        fetch.transfer.as_mut().filter(|transfer| transfer.is_answered_by(sender, transfer_id))
    }

    /// Returns the op that extends the log, if no peer can supply it.
    pub(super) fn find_stalled_extension(&self) -> Option<OpNumber> {
        self.find_stalled_op(EXTENSION_SLOT)
    }

    /// Returns the damaged op that is being fetched, if no peer can supply it.
    pub(super) fn find_stalled_damage(&self) -> Option<OpNumber> {
        self.find_stalled_op(DAMAGE_SLOT)
    }

    fn find_stalled_op(&self, slot: usize) -> Option<OpNumber> {
        self.fetches[slot].is_stalled.then_some(self.fetches[slot].waiting.0)
    }

    /// Forgets the transfer towards the previous target.
    pub(super) fn abandon_extension(&mut self) {
        self.fetches[EXTENSION_SLOT].reset_transfer();
        self.stream = Stream::default();
    }

    pub(super) fn draw_op(&mut self, first_op: OpNumber, last_op: OpNumber) -> OpNumber {
        OpNumber(self.random.u64(first_op.0..=last_op.0))
    }
}

fn draw_transfer_id(random: &mut fastrand::Rng, slot: usize) -> u64 {
    let slot_count = TRANSFER_SLOT_COUNT as u64;
    random.u64(1..u64::MAX / slot_count) * slot_count + slot as u64
}

/// Ops to fetch, and the op up to which each linked replica seems to hold them.
struct Demand {
    ops: RangeInclusive<OpNumber>,
    sources: Vec<(ReplicaId, OpNumber)>,
}

impl Replica {
    pub(super) fn advance_repair(&mut self) {
        self.commit_common_prefix();
        let demand = self.find_extension_demand();
        self.advance_fetch(EXTENSION_SLOT, demand);
        let demand = self.find_damage_demand();
        self.advance_fetch(DAMAGE_SLOT, demand);
        self.request_overlapping_entry();
    }

    /// Without a target log, advances the commit number over the entries that a peer's heartbeat shows
    /// to be both in the local log and committed. A new primary accepts an entry that precedes its view
    /// history only from a replica that knows of the commit, and this one may have the only copy.
    fn commit_common_prefix(&mut self) {
        if self.find_view_start().is_some() || self.phase.find_target().is_some() {
            return;
        }
        let (history, head_op) = (self.log.get_history(), self.log.get_head().op);
        let committed_ops = self.peers.iter_linked().flat_map(|(_, heartbeat)| {
            let common_op = history.find_last_op(heartbeat.head_view, head_op);
            let checkpoint = &heartbeat.checkpoint.head;
            [
                common_op.map(|op| op.min(heartbeat.commit)),
                self.log.contains_entry(checkpoint).then_some(checkpoint.op),
            ]
        });
        if let Some(op) = committed_ops.flatten().max() {
            self.log.advance_commit(op);
        }
    }

    /// The local log may hold the op at which the extension is stalled, unmatched. A peer's first
    /// retained entry shows that if it is at most one op after the local head. If the local log
    /// differs at that entry, its parent is read and compared.
    fn request_overlapping_entry(&mut self) {
        let Some(stalled_op) = self.repair.find_stalled_extension() else { return };
        let unmatched_ops = stalled_op..=self.log.get_head().op;
        let trimmed_op = (self.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.trimmed_op < heartbeat.head_op)
            .map(|(_, heartbeat)| heartbeat.trimmed_op)
            .filter(|op| unmatched_ops.contains(op))
            .min();
        if let Some(trimmed_op) = trimmed_op
            && self.repair.overlap_timer.poll_due(self.get_now(), self.peers.get_timeout())
        {
            self.request_from_all(trimmed_op + 1);
            if let Some(op) = self.phase.find_target().and_then(|it| it.find_unmatched_parent_op())
                && !self.log.is_reading(Reader::Parent)
            {
                self.log.start_read(Reader::Parent, op, op, &mut self.actions);
            }
        }
    }

    pub(super) fn handle_parent_read(&mut self, entries: &EntryRange) {
        if let Some(target) = self.phase.find_target() {
            target.match_parent(entries.get_head());
        }
    }

    /// Returns whether entries are arriving that close a gap before the primary's new ones.
    pub(super) fn is_filling_log_gap(&mut self) -> bool {
        let fetch = &self.repair.fetches[EXTENSION_SLOT];
        let is_receiving = fetch.transfer.is_some_and(|it| it.repeated_since.is_none())
            && fetch.timeout_count == 0;
        is_receiving
            && self.phase.find_target().is_some_and(|target| {
                target.get_first_queued_op().is_some()
                    || target.get_matched_op() < self.repair.stream.last_op
            })
    }

    /// Returns the damaged ops to repair next. Those that the executor has yet to pass come first.
    /// The others matter only to peers and after a restart, and are repaired while a peer retains them.
    pub(super) fn find_next_missing_ops(&self) -> Option<RangeInclusive<OpNumber>> {
        self.log.find_missing_after(self.apply_feed.get_sent_op()).or_else(|| {
            self.log.find_missing_after(OpNumber(0))?;
            let trimmed_ops = self.peers.iter_linked().map(|(_, heartbeat)| heartbeat.trimmed_op);
            let trimmed_op = trimmed_ops.min().unwrap_or_default();
            // Damage before the checkpoint may have no copy left, and must not delay the rest.
            (self.log.find_missing_after(trimmed_op.max(self.log.get_checkpoint().head.op)))
                .or_else(|| self.log.find_missing_after(trimmed_op))
        })
    }

    fn find_damage_demand(&self) -> Option<Demand> {
        let ops = self.find_next_missing_ops()?;
        let sources =
            self.peers.iter_linked().filter(|(_, heartbeat)| heartbeat.trimmed_op < *ops.start());
        Some(Demand {
            sources: sources.map(|(replica, heartbeat)| (replica, heartbeat.head_op)).collect(),
            ops,
        })
    }

    pub(super) fn handle_range_unavailable(
        &mut self,
        sender: ReplicaId,
        failure: RangeUnavailable,
    ) {
        let Some(transfer) = self.repair.find_transfer(sender, failure.transfer_id) else { return };
        // The entries before the unavailable one may still be on their way.
        transfer.request.last_op = transfer.request.last_op.min(failure.op - 1);
        let fetch = &mut self.repair.fetches[failure.transfer_id as usize % TRANSFER_SLOT_COUNT];
        fetch.failed_sources.insert(sender);
        fetch.is_refused = true;
        self.trace_event(TraceEvent::AbandonedTransfer);
    }

    pub(super) fn handle_fence(&mut self, sender: ReplicaId, view: View, fence: Fence) {
        if let Some(transfer) = self.repair.find_transfer(sender, fence.transfer_id) {
            transfer.is_lost |=
                transfer.repeated_since.is_some() && transfer.request.first_op == fence.op;
        } else if fence.transfer_id == 0 && view == self.view && sender == self.get_primary() {
            self.record_stream_arrival(sender, fence.op);
        }
    }

    /// Records that new entries or a fence up to `op` have arrived from `sender`, in the current view.
    pub(super) fn record_stream_arrival(&mut self, sender: ReplicaId, op: OpNumber) {
        self.record_primary_heard(sender);
        let last_op = self.repair.stream.last_op.max(op);
        self.repair.stream = Stream { last_op, ..Stream::default() };
    }

    /// See [`Heartbeat::streamed_op`](crate::message::Heartbeat::streamed_op).
    pub(super) fn get_streamed_op(&self) -> OpNumber {
        match &self.phase {
            Phase::Backup(backup)
                if backup.target.get_queued_bytes() <= self.config.max_pipeline_bytes / 2 =>
            {
                self.repair.stream.last_op
            }
            _ => OpNumber(0),
        }
    }

    fn find_extension_demand(&mut self) -> Option<Demand> {
        let (now, primary) = (self.get_now(), self.get_primary());
        let required_op = match &self.phase {
            Phase::Backup(backup) => backup.start.view_start_op,
            Phase::Voter(voter) => voter.candidate.as_ref()?.find_selected_op()?,
            Phase::Observer | Phase::Primary(_) => return None,
        };
        let target = self.phase.find_target()?;
        let (matched_op, first_queued_op) = (target.get_matched_op(), target.get_first_queued_op());

        let iter_available_ops = || {
            (self.peers.iter_linked()).map(|(replica, heartbeat)| {
                (replica, heartbeat, target.find_available_op(heartbeat))
            })
        };
        let known_op = iter_available_ops().map(|(.., op)| op).max().unwrap_or_default();
        let (stream, fetch) = (&mut self.repair.stream, &self.repair.fetches[EXTENSION_SLOT]);
        stream.awaited_since = (known_op > matched_op).then(|| stream.awaited_since.unwrap_or(now));
        let max_silence = self.peers.get_timeout() * BLOCKED_LANE_TIMEOUTS;
        stream.is_blocked |= stream.awaited_since.is_some_and(|time| now - time >= max_silence);

        // A replica that joins a running view has missed its committed entries too.
        let is_joining = matched_op < required_op && stream.last_op == OpNumber(0);
        let passed_op = if is_joining { self.known_commit.min(known_op) } else { stream.last_op };
        // Heartbeats overtake entries, so those after `missing_op` may be queued at the primary. If its
        // link or its lane fails, they are fetched from the others.
        let missing_op = first_queued_op.map_or(required_op.max(passed_op), |op| op - 1);
        let last_op = if first_queued_op.is_some() {
            missing_op
        } else if stream.is_blocked || !self.peers.get_linked().contains(primary) {
            missing_op.max(known_op)
        } else {
            missing_op.max(fetch.transfer.map(|it| it.request.last_op).unwrap_or_default())
        };
        (matched_op < last_op).then(|| Demand {
            ops: matched_op + 1..=last_op,
            sources: iter_available_ops()
                .filter(|(_, heartbeat, _)| heartbeat.trimmed_op <= matched_op)
                .map(|(replica, heartbeat, op)| {
                    (
                        replica,
                        if replica == primary { missing_op.max(heartbeat.commit) } else { op },
                    )
                })
                .collect(),
        })
    }

    fn advance_fetch(&mut self, slot: usize, demand: Option<Demand>) {
        let Some(demand) = demand else {
            return self.repair.fetches[slot].reset_transfer();
        };
        let (now, first_op) = (self.get_now(), *demand.ops.start());
        let fetch = &mut self.repair.fetches[slot];
        if fetch.transfer.is_some_and(|transfer| first_op > transfer.request.first_op) {
            fetch.timeout_count = 0;
        }
        let deadline = now + self.draw_transfer_timeout(slot);
        let is_disk_busy = self.log.get_unsynced_bytes() > self.config.repair_window_bytes;
        let fetch = &mut self.repair.fetches[slot];
        let waited_until = fetch.waited_until.replace(now).unwrap_or(now);
        if fetch.waiting.0 != first_op || is_disk_busy {
            (fetch.waiting, fetch.is_refused) = ((first_op, Duration::ZERO), false);
        } else if self.peers.get_linked() != ReplicaSet::default() {
            fetch.waiting.1 += now - waited_until;
        }
        let has_source = demand.sources.iter().any(|&(_, op)| op >= first_op);
        let stall_timeouts = match has_source {
            false => 1,
            true if self.state_transfer.is_active() && !fetch.is_refused => SILENCE_TIMEOUTS,
            true if fetch.is_refused => STALL_TIMEOUTS,
            true => STALL_TIMEOUTS << fetch.slow_link_exponent,
        };
        fetch.is_stalled = fetch.waiting.1 >= self.peers.get_timeout() * stall_timeouts;
        let max_silence =
            self.peers.get_timeout() * (BLOCKED_LANE_TIMEOUTS << fetch.slow_link_exponent);
        if let Some(transfer) = &mut fetch.transfer {
            let Transfer { source, request, repeated_since, .. } = *transfer;
            let silence = now - repeated_since.unwrap_or(now);
            if !transfer.contains_op(first_op) {
                fetch.transfer = None;
            } else if is_disk_busy {
                // The window stays where it is until the disk has caught up.
                return (transfer.repeated_since, transfer.deadline) = (None, deadline);
            } else if first_op > request.first_op {
                return self.continue_transfer(
                    source,
                    RequestRange { first_op, ..request },
                    deadline,
                );
            } else if transfer.is_lost
                || silence >= max_silence
                || !self.peers.get_linked().contains(source)
            {
                fetch.failed_sources.insert(source);
                fetch.timeout_count += 1;
                fetch.suspended.extend(fetch.transfer.take().filter(|it| !it.is_lost));
                self.trace_event(TraceEvent::AbandonedTransfer);
            } else if now >= transfer.deadline {
                let interval = self.peers.get_resend_interval().max(silence / 4);
                (transfer.deadline, transfer.repeated_since) =
                    (now + interval, repeated_since.or(Some(now)));
                return self.send_range_request(source, request);
            } else {
                return;
            }
        }
        self.start_transfer(slot, &demand, deadline);
    }

    fn start_transfer(&mut self, slot: usize, demand: &Demand, deadline: Instant) {
        let (now, primary) = (self.get_now(), self.get_primary());
        let (first_op, last_op) = (*demand.ops.start(), *demand.ops.end());
        let fetch = &self.repair.fetches[slot];
        if now < fetch.not_before {
            return;
        }
        // Prefer a source that has most of the range, then spare the primary and the links between zones.
        // No client waits for committed entries, so they take the primary's link only as a last resort.
        let is_committed = first_op <= self.known_commit;
        let middle_op = first_op + last_op.count_since(first_op) / 2;
        let source = (demand.sources.iter())
            .filter(|&&(replica, op)| op >= first_op && !fetch.failed_sources.contains(replica))
            .min_by_key(|&&(replica, op)| {
                let is_primary = replica == primary;
                (
                    is_primary && is_committed,
                    op < middle_op,
                    is_primary,
                    !self.is_in_own_zone(replica),
                )
            });
        let fetch = &mut self.repair.fetches[slot];
        let Some(&(source, available_op)) = source else {
            if std::mem::take(&mut fetch.failed_sources) != ReplicaSet::default() {
                fetch.not_before = now + self.peers.get_resend_interval();
            }
            return;
        };
        let suspended = fetch.suspended.extract_if(.., |it| it.source == source).last();
        let request = match suspended.filter(|transfer| transfer.contains_op(first_op)) {
            Some(transfer) => RequestRange { first_op, ..transfer.request },
            None => {
                let transfer_id = draw_transfer_id(&mut self.repair.random, slot);
                RequestRange { transfer_id, first_op, last_op: last_op.min(available_op) }
            }
        };
        self.continue_transfer(source, request, deadline);
    }

    /// Sends `request`, which starts a transfer or reports progress, and repeats it from `deadline` on.
    fn continue_transfer(&mut self, source: ReplicaId, request: RequestRange, deadline: Instant) {
        self.repair.fetches[request.transfer_id as usize % TRANSFER_SLOT_COUNT].transfer =
            Some(Transfer { source, request, deadline, repeated_since: None, is_lost: false });
        self.send_range_request(source, request);
    }

    /// Asks every linked replica for the entry at `op`, once.
    pub(super) fn request_from_all(&mut self, op: OpNumber) {
        let transfer_id = draw_transfer_id(&mut self.repair.random, SALVAGE_SLOT);
        for source in self.peers.get_linked().iter() {
            let request = RequestRange { transfer_id, first_op: op, last_op: op };
            self.send_range_request(source, request);
        }
    }

    /// The jitter keeps retries from resonating with periodic loss.
    fn draw_transfer_timeout(&mut self, slot: usize) -> Duration {
        let backoff = 1 << self.repair.fetches[slot].timeout_count.min(MAX_BACKOFF_EXPONENT);
        self.peers.get_timeout() * backoff * self.repair.random.u32(50..100) / 100
    }

    fn send_range_request(&mut self, source: ReplicaId, request: RequestRange) {
        self.repair.sent_request_count += 1;
        self.send_to_replica(source, Payload::RequestRange(request));
    }
}
