//! Log time and ages against the true time, under faults of any number of clocks.
//!
//! | Rule | Unless |
//! |---|---|
//! | No timestamp is ahead of the true time | A quorum has had wrong clocks, among them a fast monotonic one and a wall clock that is ahead |
//! | | A majority of the wall clocks has been ahead, and the delay has passed, or they were ahead at boot and no confirmed steady clock was left, or an operator asked for a reset |
//! | No timestamp is below its parent's | An operator asked for a reset |
//! | No age exceeds the true age | The grace period may have passed |
//! | Running time never decreases, nor advances by more than the true time | |
//!
//! A timestamp may lag while heartbeats are late, so the driver checks the lower bound only after
//! the faults have stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_core::{Action, ProtocolConfig, ReplicaStatus};
use vsrlog_executor::state_machine::ApplyContext;
use vsrlog_format::entry::{Entry, EntryKind};
use vsrlog_format::message::{Payload, Role, SteadyState};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{BootId, Instant, OpNumber, ReplicaId, ReplicaSet, Timestamp};

use crate::clock::get_true_wall_time;

/// A replica extrapolates a peer's clock with its own monotonic clock, which may be fast, for up to
/// this many suspicion timeouts.
const MAX_EXTRAPOLATION_TIMEOUTS: u64 = 32;
/// The highest rate of a monotonic clock, as a multiple of the true rate.
const MAX_MONOTONIC_RATE: u32 = 4;
/// Steps within the error of a timestamp count as running time. An age may contain this many.
const MAX_AGE_ERROR_COUNT: u32 = 8;

#[derive(Clone, Copy)]
pub(crate) enum MonotonicFault {
    Fast,
    /// A low rate, or a step back.
    Slow,
    /// A step forward, which is harmless unless the wall clock confirms it.
    Jump,
}

/// The replicas that have had each fault, and what followed from that.
#[derive(Default)]
struct Faults {
    wall_ahead: ReplicaSet,
    wall_ahead_at_boot: ReplicaSet,
    wall_behind: ReplicaSet,
    monotonic_fast: ReplicaSet,
    monotonic_slow: ReplicaSet,
    monotonic_jump: ReplicaSet,
    /// Those whose wall clock gained time between the same two readings as such a jump.
    confirmed_jump: ReplicaSet,
    /// When `wall_ahead` became a majority.
    majority_ahead_at: Option<Instant>,
    /// Whether a replica could take its time from the wall clocks alone, after a majority had booted ahead.
    has_started_from_wall_clocks: bool,
}

pub(crate) struct TimestampChecker {
    /// The smallest values that the cluster has had.
    voter_count: usize,
    configured_voter_count: usize,
    replication_quorum: usize,
    config: ProtocolConfig,
    faults: Faults,
    is_reset_requested: bool,
    /// The offset of each replica's last wall clock reading, and whether its monotonic clock has jumped since.
    last_readings: [(i128, bool); MAX_REPLICA_COUNT],
    /// What each replica announced last.
    steady_states: [(BootId, SteadyState); MAX_REPLICA_COUNT],
    /// The true time at which each request's entry was created.
    creation_times: BTreeMap<(OpNumber, Timestamp), Instant>,
    executions: Vec<(OpNumber, Timestamp)>,
    pub(crate) last_context: Option<ApplyContext>,
}

fn count_configured_voters(membership: &Membership) -> usize {
    membership.get_voter_count()
        + membership.iter_replicas().filter(|&id| membership.is_demoted(id)).count()
}

impl TimestampChecker {
    pub(crate) fn new(membership: &Membership, config: &ProtocolConfig) -> Self {
        Self {
            voter_count: membership.get_voter_count(),
            configured_voter_count: count_configured_voters(membership),
            replication_quorum: membership.get_replication_quorum(),
            config: config.clone(),
            faults: Faults::default(),
            is_reset_requested: false,
            last_readings: Default::default(),
            steady_states: Default::default(),
            creation_times: BTreeMap::new(),
            executions: Vec::new(),
            last_context: None,
        }
    }

    pub(crate) fn record_membership(&mut self, membership: &Membership) {
        self.voter_count = self.voter_count.min(membership.get_voter_count());
        self.configured_voter_count =
            self.configured_voter_count.min(count_configured_voters(membership));
        self.replication_quorum = self.replication_quorum.min(membership.get_replication_quorum());
    }

    /// Records that `replica` has read `wall` at the true time `now`.
    pub(crate) fn record_wall_clock(&mut self, now: Instant, replica: ReplicaId, wall: Timestamp) {
        let true_time = get_true_wall_time(now);
        let offset_ns = i128::from(wall.0) - i128::from(true_time.0);
        let (last_offset_ns, has_jumped) =
            std::mem::replace(&mut self.last_readings[replica.to_index()], (offset_ns, false));
        if has_jumped && offset_ns > last_offset_ns {
            self.faults.confirmed_jump.insert(replica);
        }
        if wall.0.abs_diff(true_time.0) > self.config.max_clock_offset_ms * 1_000_000 {
            let Faults { wall_ahead, wall_behind, .. } = &mut self.faults;
            (if wall > true_time { wall_ahead } else { wall_behind }).insert(replica);
        }
        if self.faults.wall_ahead.count_replicas() > self.configured_voter_count / 2 {
            self.faults.majority_ahead_at.get_or_insert(now);
        }
    }

    /// Records that `replica` has booted with `wall` at the true time `now`.
    pub(crate) fn record_boot(&mut self, now: Instant, replica: ReplicaId, wall: Timestamp) {
        self.record_wall_clock(now, replica, wall);
        if wall.0 > get_true_wall_time(now).0 + self.config.max_clock_offset_ms * 1_000_000 {
            self.faults.wall_ahead_at_boot.insert(replica);
        }
    }

    pub(crate) fn record_monotonic_fault(&mut self, replica: ReplicaId, fault: MonotonicFault) {
        match fault {
            MonotonicFault::Fast => self.faults.monotonic_fast.insert(replica),
            MonotonicFault::Slow => self.faults.monotonic_slow.insert(replica),
            MonotonicFault::Jump => {
                self.faults.monotonic_jump.insert(replica);
                self.last_readings[replica.to_index()].1 = true;
            }
        }
    }

    pub(crate) fn record_reset_request(&mut self) {
        self.is_reset_requested = true;
    }

    /// Records that a failover has lost the ops after `op`.
    pub(super) fn forget_executions_after(&mut self, op: OpNumber) {
        self.executions.retain(|&(executed_op, _)| executed_op <= op);
        self.last_context.take_if(|context| context.op > op);
    }

    pub(crate) fn forget_faults(&mut self) {
        self.faults = Faults::default();
    }

    /// Call it before the entries among `actions` are checked.
    pub(crate) fn record_step(&mut self, status: &ReplicaStatus, actions: &[Action]) {
        let (boot_id, state) = &mut self.steady_states[status.id.to_index()];
        if std::mem::replace(boot_id, status.boot_id) != status.boot_id {
            *state = SteadyState::Unset;
        }
        let may_start = *state == SteadyState::Provisional
            || *state == SteadyState::Unset && status.role == Role::Primary;
        self.faults.has_started_from_wall_clocks |= may_start
            && self.faults.wall_ahead_at_boot.count_replicas() > self.configured_voter_count / 2;
        for action in actions {
            if let Action::SendToReplica(_, message) = action
                && let Payload::Heartbeat(heartbeat) = &message.payload
                && message.sender == status.id
            {
                *state = heartbeat.steady_state;
            }
        }
    }

    /// Returns how far a timestamp may be from the true time without a fault.
    pub(crate) fn get_max_error(&self) -> Duration {
        let extrapolation_ms = MAX_EXTRAPOLATION_TIMEOUTS * self.config.suspicion_timeout_ms;
        Duration::from_millis(2 * self.config.max_clock_offset_ms + extrapolation_ms)
    }

    /// Returns whether the only fault was of one wall clock, which two others could outvote.
    pub(crate) fn is_outvoting_certain(&self) -> bool {
        let faults = &self.faults;
        let wrong_count = (faults.wall_ahead.0 | faults.wall_behind.0).count_ones();
        let monotonic = faults.monotonic_fast.0 | faults.monotonic_slow.0 | faults.monotonic_jump.0;
        monotonic == 0 && wrong_count <= u32::from(self.voter_count >= 3)
    }

    /// Returns whether the only faults were monotonic clocks that gained time, which cannot delay log time.
    pub(crate) fn is_lag_excluded(&self) -> bool {
        let faults = &self.faults;
        faults.wall_ahead.0 | faults.wall_behind.0 | faults.monotonic_slow.0 == 0
    }

    fn may_be_ahead(&self, now: Instant) -> bool {
        let faults = &self.faults;
        let wrong_wall = faults.wall_ahead.0 | faults.wall_behind.0;
        let fast = faults.monotonic_fast.0 | faults.confirmed_jump.0;
        let quorum = self.replication_quorum.min(self.configured_voter_count / 2 + 1);
        let delay = Duration::from_millis(self.config.clock_jump_delay_ms);
        fast != 0 && faults.wall_ahead.0 != 0 && (fast | wrong_wall).count_ones() as usize >= quorum
            || faults.majority_ahead_at.is_some_and(|time| {
                now - time + self.get_max_error() >= delay || faults.has_started_from_wall_clocks
            })
            || self.is_reset_requested && faults.wall_ahead.count_replicas() > self.voter_count / 2
    }

    pub(crate) fn check_new_entry(&mut self, now: Instant, entry: &Entry) {
        let header = entry.get_header();
        let (view, op, timestamp) = (header.view, header.op, header.timestamp);
        let lead = Duration::from_nanos(timestamp.0.saturating_sub(get_true_wall_time(now).0));
        assert!(
            lead <= self.get_max_error() || self.may_be_ahead(now),
            "the timestamp of entry {view}.{op} is {lead:?} ahead of the correct clocks"
        );
        assert!(
            timestamp >= entry.get_max_parent_timestamp() || self.is_reset_requested,
            "entry {view}.{op} sets log time back without an operator"
        );
        if header.kind == EntryKind::Request {
            self.creation_times.entry((op, timestamp)).or_insert(now);
        }
    }

    /// Checks the ages that a request sees of the first, a middle and the previous one.
    pub(crate) fn check_ages(&mut self, now: Instant, context: &ApplyContext) {
        if self.executions.last().is_some_and(|&(op, _)| op >= context.op) {
            return;
        }
        let previous = self.last_context.replace(*context).unwrap_or(*context);
        self.executions.push((context.op, context.timestamp));
        let error = self.get_max_error() * MAX_AGE_ERROR_COUNT;
        let compute_max_age = |since: Instant| (now - since) * MAX_MONOTONIC_RATE + error;
        let running_time = context.running_time.checked_sub(previous.running_time);
        let max_time = compute_max_age(self.creation_times[&(previous.op, previous.timestamp)]);
        assert!(
            running_time.is_some_and(|time| time <= max_time),
            "the running time from op {} to op {} is {running_time:?}",
            previous.op,
            context.op
        );
        if compute_max_age(Instant(0)) >= Duration::from_millis(self.config.clock_jump_grace_ms) {
            return;
        }
        let count = self.executions.len();
        for (op, timestamp) in
            [0, count / 2, count.saturating_sub(2)].map(|index| self.executions[index])
        {
            let age = context.get_age(op, timestamp);
            assert!(
                age <= compute_max_age(self.creation_times[&(op, timestamp)]),
                "op {op} has an age of {age:?} at op {}, before the end of the grace period",
                context.op
            );
        }
    }
}
