//! When the primary appends a `Checkpoint` entry, and how many bytes it admits until it does.
//!
//! A state machine holds its changes in memory until a checkpoint has them, so the distance between two
//! `Checkpoint` entries must be bounded. It is counted at the head of the log, which may be a whole
//! pipeline ahead of the executor.
//!
//! The entry is *overdue* while the interval is used up and the previous checkpoint is not finished.
//! The primary then spreads the remaining admissions over the time that this checkpoint still needs, so that the load
//! adapts to the checkpoints without a gap in replies. Light requests pass the others, up to half of what is released.
//! At `max_checkpoint_overrun_bytes` the entry is appended once the log has the previous digest: the primary's executor
//! waits at it, and a peer that has finished takes over. `journal/bounded-memory.md` has the figures.
//!
//! A backup stops applying at the entry until its own previous checkpoint is finished, and its clients wait meanwhile. So
//! the primary also defers the entry for an entry point, by a bounded size (`journal/checkpoint-tail.md`). The entry that
//! ends the replay of a restarted replica is deferred by a bounded time (`journal/failover.md`).
//!
//! A low load never reaches that distance, so the entry also follows the count of ops and the time. A
//! request that a checkpoint covers is never replayed, and so no later binary can change its result.

use std::time::Duration;

use vsrlog_format::message::RejectionReason;
use vsrlog_format::types::{Instant, OpNumber, ReplicaSet};

use crate::replica::Phase;
use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;

/// The share of `max_checkpoint_overrun_bytes` that is admitted without delay.
const UNDELAYED_OVERRUN_SHARE: f64 = 1.0 / 16.0;
/// The overrun is spread over at most this multiple of `lag_timeout_ms`, whatever the checkpoint's estimate.
const MAX_OVERRUN_LAG_TIMEOUTS: u32 = 25;
/// If the estimate is too low, the time since the entry became overdue, divided by this, replaces it.
const OVERDUE_TIME_DIVISOR: u32 = 4;

/// The time without a request after which the cluster is idle.
const IDLE_DELAY: Duration = Duration::from_millis(100);
/// The highest average rate of an idle cluster's checkpoints, if each one rewrites the whole state.
const IDLE_BYTES_PER_S: u64 = 64 << 10;
/// A cluster that is never idle takes them this many times less often.
const BUSY_INTERVAL_FACTOR: u32 = 10;
/// What a checkpoint costs if it ends a segment of the history, which stays a file and an object for good.
const SEGMENT_COST_BYTES: u64 = 16 << 20;
/// The shortest time from one checkpoint to that for `checkpoint_interval_ops`. A high load reaches
/// `checkpoint_interval_bytes` earlier, so it gets no additional checkpoint.
const MIN_OP_COUNT_INTERVAL: Duration = Duration::from_secs(60);

/// How soon the checkpoint that a replica writes is needed. Sizes are those of entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckpointDemand {
    /// The size at which the next checkpoint is due.
    pub interval_bytes: usize,
    /// The size between the previous checkpoint and this one.
    pub captured_bytes: usize,
    /// The size after this one.
    pub uncaptured_bytes: usize,
    /// Whether this checkpoint or the next one is needed before the end of its interval, for example by an operator.
    pub is_requested: bool,
    /// Whether clients or a shutdown wait for it.
    pub is_awaited: bool,
}

#[derive(Clone, Copy, Debug)]
struct Overrun {
    started_at: Instant,
    updated_at: Instant,
    /// The share of `max_checkpoint_overrun_bytes` that time has not released yet.
    withheld_share: f64,
}

impl Overrun {
    /// Releases the withheld share at the rate at which it would last for `remaining_time` plus `lag_timeout`.
    ///
    /// Without an estimate, the checkpoint is assumed to need as long again as the entry has been overdue. Half of
    /// the overrun is then admitted within `lag_timeout`, and the rest within 15 times that.
    fn release_share(
        &mut self,
        now: Instant,
        remaining_time: Option<Duration>,
        lag_timeout: Duration,
    ) {
        let delay = self.updated_at - self.started_at;
        let remaining_time = remaining_time.map_or(delay, |time| {
            time.min(lag_timeout * MAX_OVERRUN_LAG_TIMEOUTS).max(delay / OVERDUE_TIME_DIVISOR)
        });
        let (horizon, step) = (remaining_time + lag_timeout, now - self.updated_at);
        self.withheld_share *= horizon.div_duration_f64(horizon + step);
        self.updated_at = now;
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct CheckpointSchedule {
    /// The last `Checkpoint` entry of this view, or 0.
    last_checkpoint_op: OpNumber,
    /// The size of the entries after the last `Checkpoint` entry of the log.
    uncaptured_bytes: usize,
    /// The size of the light entries since the entry became overdue.
    light_overrun_bytes: usize,
    /// It exists while the entry is overdue.
    overrun: Option<Overrun>,
    /// Whether a checkpoint is due before the end of its interval, or is such a one and not finished.
    has_early_checkpoint: bool,
    /// Whether an operator has asked for the entry.
    is_requested: bool,
    /// Whether a deletion of an earlier view awaits the entry. The operator's request ended with that view.
    has_inherited_deletion: bool,
    /// Whether the cluster is shutting down, so that no request may follow its last checkpoint.
    is_paused: bool,
}

impl CheckpointSchedule {
    pub(in crate::replica) fn record_entry(&mut self, encoded_size: usize, is_light: bool) {
        self.uncaptured_bytes += encoded_size;
        if is_light && self.overrun.is_some() {
            self.light_overrun_bytes += encoded_size;
        }
    }

    pub(in crate::replica) fn record_checkpoint(&mut self, op: OpNumber) {
        let Self { is_paused, has_early_checkpoint, .. } = *self;
        *self = Self { last_checkpoint_op: op, is_paused, has_early_checkpoint, ..Self::default() };
    }

    pub(in crate::replica) fn get_last_checkpoint_op(&self) -> OpNumber {
        self.last_checkpoint_op
    }

    pub(in crate::replica) fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    pub(in crate::replica) fn record_inherited_deletion(&mut self) {
        self.has_inherited_deletion = true;
    }
}

impl StateManager {
    /// Returns the interval between two checkpoints, and its overrun. Both shrink on a small disk, and with little memory.
    fn get_checkpoint_limits(&self, context: &StepContext) -> (usize, usize) {
        let (config, interval_bytes) =
            (context.config, self.disk_space.get_checkpoint_interval_bytes(context));
        let overrun_bytes = config.max_checkpoint_overrun_bytes;
        let is_reduced = interval_bytes < config.checkpoint_interval_bytes;
        let overrun_bytes =
            if is_reduced { overrun_bytes.min(interval_bytes.div_ceil(2)) } else { overrun_bytes };
        let max_bytes = self.memory_limits.get_max_uncaptured_bytes().max(1);
        let interval_bytes = interval_bytes.min(max_bytes - max_bytes / 3);
        (interval_bytes, overrun_bytes.min(max_bytes - interval_bytes))
    }

    /// Returns whether one more entry, which may be light, may be appended now. A refusal for lack of space never waits.
    pub(in crate::replica) fn can_admit_entry(
        &self,
        context: &StepContext,
        schedule: &CheckpointSchedule,
        is_light: bool,
    ) -> bool {
        if schedule.is_paused {
            return false;
        }
        let (interval_bytes, max_overrun_bytes) = self.get_checkpoint_limits(context);
        let Some(overrun_bytes) = schedule.uncaptured_bytes.checked_sub(interval_bytes) else {
            return true;
        };
        let share = UNDELAYED_OVERRUN_SHARE
            + schedule.overrun.map_or(0.0, |overrun| 1.0 - overrun.withheld_share);
        let released_bytes = (share.min(1.0) * max_overrun_bytes as f64).ceil() as usize;
        overrun_bytes < released_bytes
            || is_light
                && schedule.overrun.is_some()
                && overrun_bytes < max_overrun_bytes
                && 2 * schedule.light_overrun_bytes < released_bytes
            || self.disk_space.find_space_refusal() == Some(RejectionReason::DiskFull)
    }

    /// Returns the cost of a checkpoint that rewrites the state of the last one.
    pub(super) fn estimate_checkpoint_bytes(&self) -> u64 {
        self.checkpoints.chunk_bytes + u64::from(self.history.has_segments()) * SEGMENT_COST_BYTES
    }

    /// Returns the op from which on this replica's results or shutdown need a `Checkpoint` entry, or zero.
    fn get_own_uncaptured_op(&self, context: &StepContext) -> OpNumber {
        self.find_uncaptured_result_op(context)
            .max(self.find_shutdown_op(context))
            .unwrap_or_default()
    }

    /// Returns the same for this replica's heartbeats. They relay the needs of the peers without a link to the primary.
    pub(super) fn get_reported_uncaptured_op(&self, context: &StepContext) -> OpNumber {
        let primary = context.consensus.get_primary();
        let is_relay = context.peers.get_linked().contains(primary);
        (context.peers.iter_linked())
            .filter(|&(id, heartbeat)| {
                is_relay && id != primary && !heartbeat.linked.contains(primary)
            })
            .map(|(_, heartbeat)| heartbeat.results.uncaptured_op)
            .fold(self.get_own_uncaptured_op(context), OpNumber::max)
    }

    fn is_checkpoint_awaited(&self, context: &StepContext) -> bool {
        let peer_ops =
            context.peers.iter_linked().map(|(_, heartbeat)| heartbeat.results.uncaptured_op);
        peer_ops.fold(self.get_own_uncaptured_op(context), OpNumber::max)
            > self.apply_feed.get_last_checkpoint_op()
    }

    /// Returns whether the requests after the last checkpoint are so many or so old that another one is due.
    fn is_replay_too_long(&self, context: &StepContext) -> bool {
        let (now, feed) = (context.get_now(), &self.apply_feed);
        let Some((first_time, last_time)) = feed.find_uncaptured_times() else { return false };
        let age = now - self.checkpoints.adopted_at;
        let op_count = feed.get_sent_op().count_since(feed.get_last_checkpoint_op());
        let interval = Duration::from_secs(self.estimate_checkpoint_bytes() / IDLE_BYTES_PER_S)
            .max(Duration::from_millis(context.config.idle_checkpoint_interval_ms));
        let is_old = now - last_time >= IDLE_DELAY && age >= interval
            || age.min(now - first_time) >= interval * BUSY_INTERVAL_FACTOR;
        is_old && context.config.checks_replay
            || op_count >= context.config.checkpoint_interval_ops && age >= MIN_OP_COUNT_INTERVAL
    }

    /// Returns whether the primary appends a `Checkpoint` entry now. A full log or disk needs one early.
    /// `certified_op` is that of the last checkpoint whose digest it has appended.
    pub(in crate::replica) fn poll_checkpoint_due(
        &self,
        context: &StepContext,
        actions: &mut Actions,
        entry_points: ReplicaSet,
        certified_op: OpNumber,
        schedule: &mut CheckpointSchedule,
    ) -> bool {
        schedule.is_paused = self.is_shutdown_final(context);
        let is_previous_captured = self.apply_feed.get_sent_op() >= schedule.last_checkpoint_op;
        if is_previous_captured {
            // This includes the entries of earlier views.
            schedule.uncaptured_bytes =
                schedule.uncaptured_bytes.max(self.count_uncaptured_bytes());
        }
        let (interval_bytes, max_overrun_bytes) = self.get_checkpoint_limits(context);
        let is_awaited = self.is_checkpoint_awaited(context);
        let is_deferred = is_awaited
            && !schedule.is_paused
            && context.get_now() - self.checkpoints.adopted_at
                < context.config.get_health_timeout()
            && is_entry_point_checkpointing(context, entry_points);
        let is_urgent = is_awaited && !is_deferred
            || self.is_replay_too_long(context)
            || schedule.has_inherited_deletion && self.history.has_segments()
            || self.disk_space.find_space_refusal().is_some()
            || is_checkpoint_needed_by_peer(context);
        let due_bytes = if is_urgent {
            1
        } else if schedule.uncaptured_bytes >= interval_bytes
            && is_entry_point_checkpointing(context, entry_points)
        {
            interval_bytes + (max_overrun_bytes / 2).min(interval_bytes / 4)
        } else {
            interval_bytes
        };
        let is_due = schedule.is_requested || schedule.uncaptured_bytes >= due_bytes;
        let is_previous_finished = is_previous_captured && self.checkpoints.can_capture();
        schedule.has_early_checkpoint = (is_due || is_deferred)
            && schedule.uncaptured_bytes < interval_bytes
            || schedule.has_early_checkpoint && !is_previous_finished;
        if is_due && is_previous_finished {
            return true;
        }
        // An executor that waits at the entry must have passed the digest of the previous checkpoint.
        let previous_op = schedule.last_checkpoint_op.max(self.apply_feed.get_last_checkpoint_op());
        let is_previous_settled = !context.config.checks_replay
            || self.results.is_checkpoint_logged(previous_op)
            || previous_op
                <= certified_op.max(context.consensus.get_log().get_checkpoint().head.op);
        if schedule.uncaptured_bytes >= interval_bytes + max_overrun_bytes && is_previous_settled {
            actions.trace_event(TraceEvent::ReachedCheckpointOverrun);
            return true;
        }
        if schedule.uncaptured_bytes >= interval_bytes {
            let now = context.get_now();
            let overrun = Overrun { started_at: now, updated_at: now, withheld_share: 1.0 };
            // A peer that has finished can take over at the limit, so the load need not adapt to this replica.
            let remaining_time =
                self.checkpoints.remaining_time.filter(|_| !has_peer_finished(context));
            let lag_timeout = Duration::from_millis(context.config.lag_timeout_ms);
            schedule.overrun.get_or_insert(overrun).release_share(now, remaining_time, lag_timeout);
        }
        false
    }

    /// See [`Replica::get_checkpoint_demand`](crate::Replica::get_checkpoint_demand).
    pub(in crate::replica) fn get_checkpoint_demand(
        &self,
        context: &StepContext,
    ) -> CheckpointDemand {
        let mut heartbeats = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        CheckpointDemand {
            interval_bytes: self.get_checkpoint_limits(context).0,
            captured_bytes: self.apply_feed.get_captured_bytes(),
            uncaptured_bytes: self.count_uncaptured_bytes(),
            is_requested: has_early_checkpoint(context)
                || heartbeats.any(|heartbeat| heartbeat.is_checkpoint_requested),
            is_awaited: self.is_waiting_for_checkpoint(context)
                || !self.disk_space.has_space()
                || self.disk_space.find_space_refusal().is_some(),
        }
    }

    pub(in crate::replica) fn set_checkpoint_remaining_time(
        &mut self,
        remaining_time: Option<Duration>,
    ) {
        self.checkpoints.remaining_time = remaining_time;
    }

    /// Returns whether applying or admission is delayed by this replica's previous checkpoint, or would
    /// be if it were the primary.
    pub(in crate::replica) fn is_waiting_for_checkpoint(&self, context: &StepContext) -> bool {
        self.apply_feed.is_waiting_for_checkpoint()
            || self.checkpoints.is_job_advancing() && self.is_shutdown_final(context)
            || self.is_apply_out_of_memory()
            || self.count_uncaptured_bytes() >= self.get_checkpoint_limits(context).0
                && !self.checkpoints.can_capture()
    }
}

/// Returns the value for `Heartbeat::is_checkpoint_requested`.
pub(super) fn has_early_checkpoint(context: &StepContext) -> bool {
    matches!(context.consensus.get_phase(), Phase::Primary(primary) if primary.admission.checkpoint_schedule.has_early_checkpoint)
}

/// Returns whether a peer has saved a later checkpoint than this replica.
fn has_peer_finished(context: &StepContext) -> bool {
    let saved_op = context.consensus.get_log().get_checkpoint().head.op;
    context.peers.iter_linked().any(|(_, heartbeat)| heartbeat.checkpoint.head.op > saved_op)
}

/// Returns whether the log of a peer is full although it has saved the latest checkpoint.
fn is_checkpoint_needed_by_peer(context: &StepContext) -> bool {
    let saved_op = context.consensus.get_log().get_checkpoint().head.op;
    (context.peers.iter_linked()).any(|(_, heartbeat)| {
        !heartbeat.has_space
            && !heartbeat.is_disk_full()
            && heartbeat.checkpoint.head.op >= saved_op
    })
}

/// Returns whether a peer that serves clients has yet to save the latest checkpoint.
fn is_entry_point_checkpointing(context: &StepContext, entry_points: ReplicaSet) -> bool {
    let saved_op = context.consensus.get_log().get_checkpoint().head.op;
    context
        .peers
        .iter_linked()
        .any(|(id, heartbeat)| entry_points.contains(id) && heartbeat.checkpoint.head.op < saved_op)
}
