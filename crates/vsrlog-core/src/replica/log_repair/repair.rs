//! Decides which entries to fetch from peers: those that extend the log towards its target, and copies of
//! damaged ones. It replaces the state transfer of the 2012 paper (section 5.2), which truncates first.
//! `range_fetcher` fetches them.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::entry::{EntryRange, LogHead};
use crate::message::{Fence, RequestRange};
use crate::replica::consensus::state::log::Reader;
use crate::replica::log_repair::catch_up::CatchUpMeter;
use crate::replica::log_repair::range_fetcher::{
    BLOCKED_TRAFFIC_CLASS_TIMEOUTS, Demand, Fetch, TRANSFER_SLOT_COUNT,
};
use crate::replica::{Phase, Replica, ResendTimer};
use crate::types::{BootId, Instant, OpNumber, ReplicaId, View};

const EXTENSION_SLOT: usize = 0;
const DAMAGE_SLOT: usize = 1;
const SALVAGE_SLOT: usize = 2;

/// What a backup knows of the new entries that its primary sends.
#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    /// The last op of an entry or a fence. The entries up to it have arrived, or will not.
    last_op: OpNumber,
    /// Since when a peer has had a later entry, and nothing has arrived.
    awaited_since: Option<Instant>,
    is_blocked: bool,
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct Repair {
    pub(in crate::replica) fetches: [Fetch; TRANSFER_SLOT_COUNT],
    stream: Stream,
    pub(super) catch_up: CatchUpMeter,
    overlap_timer: ResendTimer,
    pub(in crate::replica) random: fastrand::Rng,
    pub(in crate::replica) sent_request_count: u64,
    pub(in crate::replica) received_range_count: u64,
}

impl Repair {
    pub(in crate::replica) fn new(boot_id: BootId) -> Self {
        Self {
            fetches: Default::default(),
            stream: Stream::default(),
            catch_up: CatchUpMeter::default(),
            overlap_timer: ResendTimer::default(),
            random: fastrand::Rng::with_seed(boot_id.0),
            sent_request_count: 0,
            received_range_count: 0,
        }
    }

    /// Returns the op that extends the log, if no peer can supply it.
    pub(in crate::replica) fn find_stalled_extension(&self) -> Option<OpNumber> {
        self.fetches[EXTENSION_SLOT].find_stalled_op()
    }

    /// Returns the damaged op that is being fetched, if no peer can supply it.
    pub(in crate::replica) fn find_stalled_damage(&self) -> Option<OpNumber> {
        self.fetches[DAMAGE_SLOT].find_stalled_op()
    }

    /// Forgets the transfer towards the previous target.
    pub(in crate::replica) fn abandon_extension(&mut self) {
        self.fetches[EXTENSION_SLOT].reset_transfer();
        self.stream = Stream::default();
    }

    pub(super) fn sample_op(&mut self, first_op: OpNumber, last_op: OpNumber) -> OpNumber {
        OpNumber(self.random.u64(first_op.0..=last_op.0))
    }
}

impl Replica {
    pub(in crate::replica) fn advance_repair(&mut self) {
        self.commit_common_prefix();
        let demand = self.find_extension_demand();
        if let Some(demand) = &demand {
            let (now, period) = (self.get_now(), Duration::from_millis(self.config.lag_timeout_ms));
            let (matched_op, commit) = (*demand.ops.start() - 1, self.consensus.get_known_commit());
            self.repair.catch_up.record_ops(now, period, matched_op, commit);
        }
        self.advance_fetch(EXTENSION_SLOT, demand);
        let demand = self.find_damage_demand();
        self.advance_fetch(DAMAGE_SLOT, demand);
        self.request_overlapping_entry();
    }

    /// Without a target log, advances the commit number over the entries that a peer's heartbeat shows
    /// to be both in the local log and committed. A new primary accepts an entry that precedes its view
    /// history only from a replica that knows of the commit, and this one may have the only copy.
    fn commit_common_prefix(&mut self) {
        if self.consensus.find_view_start().is_some() || self.consensus.find_target().is_some() {
            return;
        }
        let (history, head_op) =
            (self.consensus.get_log().get_history(), self.consensus.get_head().op);
        let committed_ops = self.peers.iter_linked().flat_map(|(_, heartbeat)| {
            let common_op = history.find_last_op(heartbeat.head_view, head_op);
            let find_op =
                |head: &LogHead| self.consensus.get_log().contains_entry(head).then_some(head.op);
            [
                common_op.map(|op| op.min(heartbeat.commit)),
                find_op(&heartbeat.checkpoint.head),
                find_op(&heartbeat.pinned_head),
            ]
        });
        if let Some(op) = committed_ops.flatten().max() {
            self.consensus.commit_through(op);
        }
    }

    /// The local log may hold the op at which the extension is stalled, unmatched. A peer's first
    /// retained entry shows that if it is at most one op after the local head. If the local log
    /// differs at that entry, its parent is read and compared.
    fn request_overlapping_entry(&mut self) {
        let Some(stalled_op) = self.repair.find_stalled_extension() else { return };
        let unmatched_ops = stalled_op..=self.consensus.get_head().op;
        let trimmed_op = (self.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.trimmed_op < heartbeat.head_op)
            .map(|(_, heartbeat)| heartbeat.trimmed_op)
            .filter(|op| unmatched_ops.contains(op))
            .min();
        if let Some(trimmed_op) = trimmed_op
            && self.repair.overlap_timer.poll_due(self.get_now(), self.peers.get_timeout())
        {
            self.request_from_all(trimmed_op + 1);
            if let Some(op) =
                self.consensus.find_target().and_then(|log| log.find_unmatched_parent_op())
                && !self.consensus.get_log().is_reading(Reader::Parent)
            {
                self.consensus.get_log_mut().start_read(Reader::Parent, op, op, &mut self.actions);
            }
        }
    }

    pub(in crate::replica) fn handle_parent_read(&mut self, entries: &EntryRange) {
        if let Some(target) = self.consensus.find_target() {
            target.match_parent(entries.get_head());
        }
    }

    /// Returns whether entries are arriving that close a gap before the primary's new ones.
    pub(in crate::replica) fn is_filling_log_gap(&mut self) -> bool {
        self.repair.fetches[EXTENSION_SLOT].is_receiving()
            && self.consensus.find_target().is_some_and(|target| {
                target.get_first_queued_op().is_some()
                    || target.get_matched_op() < self.repair.stream.last_op
            })
    }

    /// Returns the damaged ops to repair next. Those that the executor has yet to pass come first.
    /// The others matter only to peers and after a restart, and are repaired while a peer retains them.
    pub(super) fn find_next_missing_ops(&self) -> Option<RangeInclusive<OpNumber>> {
        self.consensus.get_log().find_missing_after(self.apply_feed.get_sent_op()).or_else(|| {
            self.consensus.get_log().find_missing_after(OpNumber(0))?;
            let trimmed_ops = self.peers.iter_linked().map(|(_, heartbeat)| heartbeat.trimmed_op);
            let trimmed_op = trimmed_ops.min().unwrap_or_default();
            // Damage before the checkpoint may have no copy left, and must not delay the rest.
            (self.consensus.get_log().find_missing_after(
                trimmed_op.max(self.consensus.get_log().get_checkpoint().head.op),
            ))
            .or_else(|| self.consensus.get_log().find_missing_after(trimmed_op))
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

    pub(in crate::replica) fn handle_fence(&mut self, sender: ReplicaId, view: View, fence: Fence) {
        if fence.transfer_id != 0 {
            self.handle_transfer_fence(sender, fence);
        } else if view == self.consensus.get_view() && sender == self.consensus.get_primary() {
            self.record_stream_arrival(sender, fence.op);
        }
    }

    /// Records that new entries or a fence up to `op` have arrived from `sender`, in the current view.
    pub(in crate::replica) fn record_stream_arrival(&mut self, sender: ReplicaId, op: OpNumber) {
        self.record_primary_heard(sender);
        let last_op = self.repair.stream.last_op.max(op);
        self.repair.stream = Stream { last_op, ..Stream::default() };
    }

    /// See [`Heartbeat::streamed_op`](crate::message::Heartbeat::streamed_op).
    pub(in crate::replica) fn get_streamed_op(&self) -> OpNumber {
        match self.consensus.get_phase() {
            Phase::Backup(backup)
                if backup.target.get_queued_bytes() <= self.config.max_pipeline_bytes / 2 =>
            {
                self.repair.stream.last_op
            }
            _ => OpNumber(0),
        }
    }

    fn find_extension_demand(&mut self) -> Option<Demand> {
        let (now, primary) = (self.get_now(), self.consensus.get_primary());
        let required_op = match self.consensus.get_phase() {
            Phase::Backup(backup) => backup.start.view_start_op,
            Phase::Voter(voter) => voter.candidate.as_ref()?.find_selected_op()?,
            Phase::Observer | Phase::Primary(_) => return None,
        };
        let known_commit = self.consensus.get_known_commit();
        let target = self.consensus.find_target()?;
        let (matched_op, first_queued_op) = (target.get_matched_op(), target.get_first_queued_op());

        let iter_available_ops = || {
            (self.peers.iter_linked()).map(|(replica, heartbeat)| {
                (replica, heartbeat, target.find_available_op(heartbeat))
            })
        };
        let known_op = iter_available_ops().map(|(.., op)| op).max().unwrap_or_default();
        let (stream, fetch) = (&mut self.repair.stream, &self.repair.fetches[EXTENSION_SLOT]);
        stream.awaited_since = (known_op > matched_op).then(|| stream.awaited_since.unwrap_or(now));
        let max_silence = self.peers.get_timeout() * BLOCKED_TRAFFIC_CLASS_TIMEOUTS;
        stream.is_blocked |= stream.awaited_since.is_some_and(|time| now - time >= max_silence);

        // A replica that joins a running view has missed its committed entries too.
        let is_joining = matched_op < required_op && stream.last_op == OpNumber(0);
        let passed_op = if is_joining { known_commit.min(known_op) } else { stream.last_op };
        // Heartbeats overtake entries, so those after `missing_op` may be queued at the primary. If its
        // link or its traffic class fails, they are fetched from the others.
        let missing_op = first_queued_op.map_or(required_op.max(passed_op), |op| op - 1);
        let last_op = if first_queued_op.is_some() {
            missing_op
        } else if stream.is_blocked || !self.peers.get_linked().contains(primary) {
            missing_op.max(known_op)
        } else {
            missing_op.max(fetch.find_last_op().unwrap_or_default())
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

    /// Asks every linked replica for the entry at `op`, once.
    pub(super) fn request_from_all(&mut self, op: OpNumber) {
        let transfer_id = self.sample_transfer_id(SALVAGE_SLOT);
        for source in self.peers.get_linked().iter() {
            let request = RequestRange::new(transfer_id, op, op);
            self.send_range_request(source, request);
        }
    }
}
