//! Decides which entries to fetch from peers: those that extend the log towards its target, and copies of
//! damaged ones. It replaces the state transfer of the 2012 paper (section 5.2), which truncates first.
//! `range_fetcher` fetches them.

use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_format::entry::EntryRange;
use vsrlog_format::message::RequestRange;
use vsrlog_format::types::{BootId, Instant, OpNumber};

use crate::replica::action::Actions;
use crate::replica::consensus::state::log::Reader;
use crate::replica::consensus::state::target::find_authentic_prefix;
use crate::replica::context::{LogContext, StepContext};
use crate::replica::liveness::lag_timer::LagTimer;
use crate::replica::log_repair::catch_up::CatchUpMeter;
use crate::replica::log_repair::range_fetcher::{
    BLOCKED_TRAFFIC_CLASS_TIMEOUTS, Demand, Fetch, TRANSFER_SLOT_COUNT,
};
use crate::replica::log_repair::salvage::Salvage;
use crate::replica::{Phase, ResendTimer};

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
    pub(super) fetches: [Fetch; TRANSFER_SLOT_COUNT],
    stream: Stream,
    pub(super) catch_up: CatchUpMeter,
    /// How long committed entries take to arrive.
    arrival_lag: LagTimer,
    overlap_timer: ResendTimer,
    pub(super) salvage: Salvage,
    pub(super) random: fastrand::Rng,
    pub(super) sent_request_count: u64,
    received_range_count: u64,
}

impl Repair {
    pub(in crate::replica) fn new(boot_id: BootId) -> Self {
        Self {
            fetches: Default::default(),
            stream: Stream::default(),
            catch_up: CatchUpMeter::default(),
            arrival_lag: LagTimer::default(),
            overlap_timer: ResendTimer::default(),
            salvage: Salvage::default(),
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

    pub(in crate::replica) fn record_received_range(&mut self) {
        self.received_range_count += 1;
    }

    pub(in crate::replica) fn get_request_count(&self) -> u64 {
        self.sent_request_count
    }

    pub(in crate::replica) fn get_response_count(&self) -> u64 {
        self.received_range_count
    }

    pub(in crate::replica) fn advance_repair(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        sent_op: OpNumber,
        is_transferring_state: bool,
    ) {
        let commit = context.consensus.get_known_commit();
        let matched_op = context.consensus.find_target().map_or(commit, |log| log.get_matched_op());
        self.arrival_lag.record_ops(context.get_now(), matched_op, commit, false);
        let demand = self.find_extension_demand(&context.to_read_only());
        if demand.is_some() {
            let (now, period) =
                (context.get_now(), Duration::from_millis(context.config.lag_timeout_ms));
            self.catch_up.record_ops(now, period, matched_op, commit);
        }
        self.advance_fetch(
            &context.to_read_only(),
            actions,
            is_transferring_state,
            EXTENSION_SLOT,
            demand,
        );
        let demand = find_damage_demand(&context.to_read_only(), sent_op);
        self.advance_fetch(
            &context.to_read_only(),
            actions,
            is_transferring_state,
            DAMAGE_SLOT,
            demand,
        );
        self.request_overlapping_entry(context, actions);
    }

    /// The local log may hold the op at which the extension is stalled, unmatched. A peer's first
    /// retained entry shows that if it is at most one op after the local head. If the local log
    /// differs at that entry, its parent is read and compared.
    fn request_overlapping_entry(&mut self, context: &mut LogContext, actions: &mut Actions) {
        let Some(stalled_op) = self.find_stalled_extension() else { return };
        let unmatched_ops = stalled_op..=context.consensus.get_head().op;
        let trimmed_op = (context.peers.iter_linked())
            .filter(|(_, heartbeat)| heartbeat.trimmed_op < heartbeat.head_op)
            .map(|(_, heartbeat)| heartbeat.trimmed_op)
            .filter(|op| unmatched_ops.contains(op))
            .min();
        if let Some(trimmed_op) = trimmed_op
            && self.overlap_timer.poll_due(context.get_now(), context.peers.get_timeout())
        {
            self.request_from_all(&context.to_read_only(), actions, trimmed_op + 1);
            if let Some(op) =
                context.consensus.find_target().and_then(|log| log.find_unmatched_parent_op())
                && !context.consensus.get_log().is_reading(Reader::Parent)
            {
                context.consensus.get_log_mut().start_read(Reader::Parent, op, op, actions);
            }
        }
    }

    /// Returns whether entries are arriving that close a gap before the primary's new ones.
    pub(in crate::replica) fn is_filling_log_gap(&self, context: &StepContext) -> bool {
        self.fetches[EXTENSION_SLOT].is_receiving()
            && context.consensus.find_target().is_some_and(|target| {
                target.get_first_queued_op().is_some()
                    || target.get_matched_op() < self.stream.last_op
            })
    }

    /// Returns whether the log has a gap that is being filled, or receives committed entries a suspicion timeout late.
    pub(in crate::replica) fn is_log_behind(&self, context: &StepContext) -> bool {
        self.is_filling_log_gap(context)
            || self.arrival_lag.get_lag() >= context.peers.get_timeout()
    }

    /// Records that new entries or a fence up to `op` have arrived in the current view.
    pub(in crate::replica) fn record_stream_arrival(&mut self, op: OpNumber) {
        let last_op = self.stream.last_op.max(op);
        self.stream = Stream { last_op, ..Stream::default() };
    }

    /// See [`Heartbeat::streamed_op`](vsrlog_format::message::Heartbeat::streamed_op).
    pub(in crate::replica) fn get_streamed_op(&self, context: &StepContext) -> OpNumber {
        match context.consensus.get_phase() {
            Phase::Backup(backup)
                if backup.target.get_queued_bytes() <= context.config.max_pipeline_bytes / 2 =>
            {
                self.stream.last_op
            }
            _ => OpNumber(0),
        }
    }

    fn find_extension_demand(&mut self, context: &StepContext) -> Option<Demand> {
        let (now, primary) = (context.get_now(), context.consensus.get_primary());
        let required_op = match context.consensus.get_phase() {
            Phase::Backup(backup) => backup.start.view_start_op,
            Phase::Voter(voter) => voter.candidate.as_ref()?.find_selected_op()?,
            Phase::Observer | Phase::Primary(_) => return None,
        };
        let known_commit = context.consensus.get_known_commit();
        let target = context.consensus.find_target()?;
        let (matched_op, first_queued_op) = (target.get_matched_op(), target.get_first_queued_op());

        let iter_available_ops = || {
            (context.peers.iter_linked()).map(|(replica, heartbeat)| {
                (replica, heartbeat, target.find_available_op(heartbeat))
            })
        };
        let known_op = iter_available_ops().map(|(.., op)| op).max().unwrap_or_default();
        let (stream, fetch) = (&mut self.stream, &self.fetches[EXTENSION_SLOT]);
        stream.awaited_since = (known_op > matched_op).then(|| stream.awaited_since.unwrap_or(now));
        let max_silence = context.peers.get_timeout() * BLOCKED_TRAFFIC_CLASS_TIMEOUTS;
        stream.is_blocked |= stream.awaited_since.is_some_and(|time| now - time >= max_silence);

        // A replica that joins a running view has missed its committed entries too.
        let is_joining = matched_op < required_op && stream.last_op == OpNumber(0);
        let passed_op = if is_joining { known_commit.min(known_op) } else { stream.last_op };
        // Heartbeats overtake entries, so those after `missing_op` may be queued at the primary. If its
        // link or its traffic class fails, they are fetched from the others.
        let missing_op = first_queued_op.map_or(required_op.max(passed_op), |op| op - 1);
        let last_op = if first_queued_op.is_some() {
            missing_op
        } else if stream.is_blocked || !context.peers.get_linked().contains(primary) {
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
    pub(super) fn request_from_all(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        op: OpNumber,
    ) {
        let transfer_id = self.sample_transfer_id(SALVAGE_SLOT);
        for source in context.peers.get_linked().iter() {
            let request = RequestRange::new(transfer_id, op, op);
            self.send_range_request(context, actions, source, request);
        }
    }

    /// Replaces damaged entries with their copies in `entries`, whose sender knew `commit`. Returns whether it wrote any.
    pub(in crate::replica) fn repair_damaged_entries(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        entries: &EntryRange,
        commit: OpNumber,
    ) -> bool {
        let log = context.consensus.get_log();
        if log.find_missing_after(OpNumber(0)).is_some()
            && let Some(entries) = entries.slice_ops(OpNumber(0), context.consensus.get_head().op)
            && let Some(copies) = (self.salvage.is_expected(&entries).then(|| entries.clone()))
                .or_else(|| find_authentic_prefix(&entries, log.get_history(), commit))
        {
            return context.consensus.get_log_mut().repair_entries(&copies, actions);
        }
        false
    }
}

impl StepContext<'_> {
    /// Returns the damaged ops to repair next. Those that the executor has yet to pass come first.
    /// The others matter only to peers and after a restart, and are repaired while a peer retains them.
    pub(super) fn find_next_missing_ops(
        &self,
        sent_op: OpNumber,
    ) -> Option<RangeInclusive<OpNumber>> {
        self.consensus.get_log().find_missing_after(sent_op).or_else(|| {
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
}

fn find_damage_demand(context: &StepContext, sent_op: OpNumber) -> Option<Demand> {
    let ops = context.find_next_missing_ops(sent_op)?;
    let sources =
        context.peers.iter_linked().filter(|(_, heartbeat)| heartbeat.trimmed_op < *ops.start());
    Some(Demand {
        sources: sources.map(|(replica, heartbeat)| (replica, heartbeat.head_op)).collect(),
        ops,
    })
}
