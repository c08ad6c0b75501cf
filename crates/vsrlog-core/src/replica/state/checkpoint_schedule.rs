//! When the primary appends a `Checkpoint` entry, and how many bytes it admits until it does.
//!
//! A state machine holds its changes in memory until a checkpoint has them, so the distance between two
//! `Checkpoint` entries must be bounded. It is counted at the head of the log, which may be a whole
//! pipeline ahead of the executor.
//!
//! The entry is *overdue* while the interval is used up and the previous checkpoint is not finished.
//! Admission then slows down continuously, so that the load adapts to the checkpoints without a gap in
//! replies. At `max_checkpoint_overrun_bytes` the entry is appended anyway: the primary's executor
//! waits at it, and a peer that has finished takes over. `journal/bounded-memory.md` has the figures.

use std::time::Duration;

use crate::message::RejectionReason;
use crate::operator::{OperatorError, OperatorReply, OperatorResult};
use crate::replica::action::TraceEvent;
use crate::replica::{Phase, Replica};
use crate::types::{Instant, OpNumber};

/// The share of `max_checkpoint_overrun_bytes` that is admitted without delay.
const UNDELAYED_OVERRUN_SHARE: f64 = 1.0 / 16.0;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct CheckpointSchedule {
    /// The last `Checkpoint` entry of this view, or 0.
    last_checkpoint_op: OpNumber,
    /// The size of the entries after the last `Checkpoint` entry of the log.
    uncaptured_bytes: usize,
    overdue_since: Option<Instant>,
    /// Whether an operator has asked for the entry.
    is_requested: bool,
    /// Whether a deletion of an earlier view awaits the entry. The operator's request ended with that view.
    has_inherited_deletion: bool,
}

impl CheckpointSchedule {
    pub(in crate::replica) fn record_entry(&mut self, encoded_size: usize) {
        self.uncaptured_bytes += encoded_size;
    }

    pub(in crate::replica) fn record_checkpoint(&mut self, op: OpNumber) {
        *self = Self { last_checkpoint_op: op, ..Self::default() };
    }
}

impl Replica {
    /// Returns the interval between two checkpoints, and its overrun, which shrinks with it on a small disk.
    fn get_checkpoint_limits(&self) -> (usize, usize) {
        let (config, interval_bytes) = (&self.config, self.get_checkpoint_interval_bytes());
        let overrun_bytes = config.max_checkpoint_overrun_bytes;
        let is_reduced = interval_bytes < config.checkpoint_interval_bytes;
        (
            interval_bytes,
            if is_reduced { overrun_bytes.min(interval_bytes.div_ceil(2)) } else { overrun_bytes },
        )
    }

    /// Returns whether one more entry may be appended now. A refusal for lack of space never waits.
    ///
    /// The allowed overrun is a hyperbola in time: half of it is admitted within `lag_timeout_ms`, and
    /// the rest within 15 times that.
    pub(in crate::replica) fn can_admit_entry(&self, schedule: &CheckpointSchedule) -> bool {
        let (interval_bytes, max_overrun_bytes) = self.get_checkpoint_limits();
        let Some(overrun_bytes) = schedule.uncaptured_bytes.checked_sub(interval_bytes) else {
            return true;
        };
        let delay = schedule.overdue_since.map_or(Duration::ZERO, |since| self.get_now() - since);
        let share = UNDELAYED_OVERRUN_SHARE
            + delay.div_duration_f64(delay + Duration::from_millis(self.config.lag_timeout_ms));
        (overrun_bytes as f64) < share.min(1.0) * max_overrun_bytes as f64
            || self.find_space_refusal() == Some(RejectionReason::DiskFull)
    }

    pub(in crate::replica) fn request_checkpoint(&mut self) -> OperatorResult {
        let Phase::Primary(primary) = &mut self.phase else {
            return Err(OperatorError::NotPrimary { replica: self.id, view: self.view });
        };
        primary.admission.checkpoint_schedule.is_requested = true;
        Ok(OperatorReply::TakeCheckpoint)
    }

    pub(super) fn record_inherited_deletion(&mut self) {
        if let Phase::Primary(primary) = &mut self.phase {
            primary.admission.checkpoint_schedule.has_inherited_deletion = true;
        }
    }

    /// Returns whether the log of a peer is full although it has saved the latest checkpoint.
    fn is_checkpoint_needed_by_peer(&self) -> bool {
        let saved_op = self.log.get_checkpoint().head.op;
        (self.peers.iter_linked())
            .any(|(_, it)| !it.has_space && !it.is_disk_full() && it.checkpoint.head.op >= saved_op)
    }

    /// Returns whether the primary appends a `Checkpoint` entry now. A full log or disk needs one early.
    pub(in crate::replica) fn poll_checkpoint_due(
        &mut self,
        schedule: &mut CheckpointSchedule,
    ) -> bool {
        let is_previous_captured = self.apply_feed.get_sent_op() >= schedule.last_checkpoint_op;
        if is_previous_captured {
            // This includes the entries of earlier views.
            schedule.uncaptured_bytes =
                schedule.uncaptured_bytes.max(self.apply_feed.get_bytes_since_checkpoint());
        }
        let (interval_bytes, max_overrun_bytes) = self.get_checkpoint_limits();
        let is_urgent = schedule.is_requested
            || schedule.has_inherited_deletion && self.history.has_segments()
            || self.find_space_refusal().is_some()
            || self.is_checkpoint_needed_by_peer();
        let due_bytes = if is_urgent { 1 } else { interval_bytes };
        if schedule.uncaptured_bytes >= due_bytes && is_previous_captured && self.can_capture() {
            return true;
        }
        if schedule.uncaptured_bytes >= interval_bytes + max_overrun_bytes {
            self.trace_event(TraceEvent::ReachedCheckpointOverrun);
            return true;
        }
        if schedule.uncaptured_bytes >= interval_bytes {
            schedule.overdue_since.get_or_insert(self.get_now());
        }
        false
    }

    /// Returns whether applying or admission is delayed by this replica's previous checkpoint, or would
    /// be if it were the primary.
    pub(in crate::replica) fn is_waiting_for_checkpoint(&self) -> bool {
        self.apply_feed.is_waiting_for_checkpoint()
            || self.apply_feed.get_bytes_since_checkpoint() >= self.get_checkpoint_interval_bytes()
                && !self.can_capture()
    }
}
