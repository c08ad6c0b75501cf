//! Fetches entries from peers: those that extend the log towards its target, and copies of damaged
//! ones. It replaces the state transfer of the 2012 paper (section 5.2), which truncates first.
//!
//! A transfer is one request for a range of any length. The source streams it within a window, which
//! the receiver moves by repeating the request with its progress, so the number of round trips does
//! not depend on the number of ops. Entries are recognized by their viewstamps (see `target`), so
//! the choice of a source affects only speed.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::action::TraceEvent;
use super::log::Reader;
use super::state_transfer::{SILENCE_TIMEOUTS, STALL_TIMEOUTS};
use super::{Phase, Replica, ResendTimer};
use crate::entry::EntryRange;
use crate::message::{Payload, RangeUnavailable, RequestRange};
use crate::types::{BootId, Instant, OpNumber, ReplicaId, ReplicaSet};

/// The number of concurrent transfers to one replica. A transfer's slot is its id modulo this.
pub(super) const TRANSFER_SLOT_COUNT: usize = 3;
const EXTENSION_SLOT: usize = 0;
const DAMAGE_SLOT: usize = 1;
const SALVAGE_SLOT: usize = 2;
/// A transfer's timeout doubles at most this many times while no source delivers anything.
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Transfer {
    source: ReplicaId,
    request: RequestRange,
    deadline: Instant,
}

#[derive(Clone, Debug, Default)]
struct Fetch {
    transfer: Option<Transfer>,
    /// Sources that are tried again only after all others.
    failed_sources: ReplicaSet,
    timeout_count: u32,
    /// The lowest backoff exponent. It rises when entries arrive after their timeout: a repeated
    /// request would only add a second copy of the window to a link that is slow already.
    min_backoff_exponent: u32,
    not_before: Instant,
    /// The first op that is needed, and for how long linked peers have not supplied it.
    waiting: (OpNumber, Duration),
    /// When `waiting` was last updated, unless the op has been unneeded since.
    waited_until: Option<Instant>,
    /// Whether a source has answered that it lacks an entry, since `waiting` began.
    is_refused: bool,
    is_stalled: bool,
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
    /// The matched op of a backup, and when it last advanced or was the highest one known.
    last_progress: (OpNumber, Instant),
    overlap_timer: ResendTimer,
    random: fastrand::Rng,
    pub(super) sent_request_count: u64,
    pub(super) received_range_count: u64,
}

impl Repair {
    pub(super) fn new(boot_id: BootId) -> Self {
        Self {
            fetches: Default::default(),
            last_progress: Default::default(),
            overlap_timer: ResendTimer::default(),
            random: fastrand::Rng::with_seed(boot_id.0),
            sent_request_count: 0,
            received_range_count: 0,
        }
    }

    /// Records the arrival of entries that answer the request with `transfer_id`.
    pub(super) fn record_range(&mut self, transfer_id: u64) {
        self.received_range_count += 1;
        let fetch = &mut self.fetches[transfer_id as usize % TRANSFER_SLOT_COUNT];
        if fetch.timeout_count > 0
            && fetch.transfer.is_none_or(|transfer| transfer.request.transfer_id != transfer_id)
        {
            let exponent = fetch.min_backoff_exponent.max(fetch.timeout_count) + 1;
            fetch.min_backoff_exponent = exponent.min(MAX_BACKOFF_EXPONENT);
        }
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

    /// Returns whether entries are arriving that close a gap before queued ones.
    pub(super) fn is_filling_log_gap(&mut self) -> bool {
        let fetch = &self.repair.fetches[EXTENSION_SLOT];
        let is_receiving = fetch.transfer.is_some() && fetch.timeout_count == 0;
        is_receiving
            && self.phase.find_target().is_some_and(|target| target.get_first_queued_op().is_some())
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

    pub(super) fn handle_range_unavailable(&mut self, failure: RangeUnavailable) {
        let slot = failure.transfer_id as usize % TRANSFER_SLOT_COUNT;
        let fetch = &mut self.repair.fetches[slot];
        let Some(transfer) =
            fetch.transfer.as_mut().filter(|t| t.request.transfer_id == failure.transfer_id)
        else {
            return;
        };
        fetch.failed_sources.insert(transfer.source);
        fetch.is_refused = true;
        // The entries before the unavailable one may still be on their way.
        transfer.request.last_op = transfer.request.last_op.min(failure.op - 1);
        self.trace_event(TraceEvent::AbandonedTransfer);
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

        let last_op = match first_queued_op {
            Some(op) => op - 1,
            None => self
                .peers
                .iter_linked()
                .map(|(_, heartbeat)| target.find_available_op(heartbeat))
                .fold(required_op, OpNumber::max),
        };
        if last_op <= matched_op || self.repair.last_progress.0 != matched_op {
            self.repair.last_progress = (matched_op, now);
        }
        // Heartbeats overtake entries, so a higher head alone is no sign of loss until the entries
        // from the primary have stopped for a while.
        let is_needed = matched_op < required_op
            || first_queued_op.is_some()
            || self.repair.fetches[EXTENSION_SLOT].transfer.is_some()
            || !self.peers.get_linked().contains(primary)
            || now - self.repair.last_progress.1 >= self.peers.get_timeout() / 2;
        (is_needed && matched_op < last_op).then(|| Demand {
            ops: matched_op + 1..=last_op,
            sources: (self.peers.iter_linked())
                .filter(|(_, heartbeat)| heartbeat.trimmed_op <= matched_op)
                .map(|(replica, heartbeat)| {
                    (
                        replica,
                        if replica == primary {
                            last_op
                        } else {
                            target.find_available_op(heartbeat)
                        },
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
            true => STALL_TIMEOUTS,
        };
        fetch.is_stalled = fetch.waiting.1 >= self.peers.get_timeout() * stall_timeouts;
        if let Some(transfer) = &mut fetch.transfer {
            if !(transfer.request.first_op..=transfer.request.last_op).contains(&first_op) {
                fetch.transfer = None;
            } else if is_disk_busy {
                // The window stays where it is until the disk has caught up.
                return transfer.deadline = deadline;
            } else if first_op > transfer.request.first_op {
                (transfer.request.first_op, transfer.deadline) = (first_op, deadline);
                let transfer = *transfer;
                return self.send_range_request(transfer);
            } else if now >= transfer.deadline || !self.peers.get_linked().contains(transfer.source)
            {
                fetch.failed_sources.insert(transfer.source);
                fetch.timeout_count += 1;
                fetch.transfer = None;
                self.trace_event(TraceEvent::AbandonedTransfer);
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
        let middle_op = first_op + last_op.count_since(first_op) / 2;
        let source = (demand.sources.iter())
            .filter(|&&(replica, op)| op >= first_op && !fetch.failed_sources.contains(replica))
            .min_by_key(|&&(replica, op)| {
                (op < middle_op, replica == primary, !self.is_in_own_zone(replica))
            });
        let fetch = &mut self.repair.fetches[slot];
        let Some(&(source, available_op)) = source else {
            if std::mem::take(&mut fetch.failed_sources) != ReplicaSet::default() {
                fetch.not_before = now + self.peers.get_resend_interval();
            }
            return;
        };
        let transfer_id = draw_transfer_id(&mut self.repair.random, slot);
        let request = RequestRange { transfer_id, first_op, last_op: last_op.min(available_op) };
        let transfer = *fetch.transfer.insert(Transfer { source, request, deadline });
        self.send_range_request(transfer);
    }

    /// Asks every linked replica for the entry at `op`, once.
    pub(super) fn request_from_all(&mut self, op: OpNumber) {
        let transfer_id = draw_transfer_id(&mut self.repair.random, SALVAGE_SLOT);
        for source in self.peers.get_linked().iter() {
            let request = RequestRange { transfer_id, first_op: op, last_op: op };
            self.send_range_request(Transfer { source, request, deadline: self.get_now() });
        }
    }

    /// The jitter keeps retries from resonating with periodic loss.
    fn draw_transfer_timeout(&mut self, slot: usize) -> Duration {
        let Fetch { timeout_count, min_backoff_exponent, .. } = self.repair.fetches[slot];
        let backoff = 1 << timeout_count.max(min_backoff_exponent).min(MAX_BACKOFF_EXPONENT);
        self.peers.get_timeout() * backoff * self.repair.random.u32(50..100) / 100
    }

    fn send_range_request(&mut self, transfer: Transfer) {
        self.repair.sent_request_count += 1;
        self.send_to_replica(transfer.source, Payload::RequestRange(transfer.request));
    }
}
