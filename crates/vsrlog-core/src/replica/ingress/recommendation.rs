//! Which replicas clients should use as entry points, and the notifications that tell them.
//!
//! The primary decides, because an entry point is of use only if the primary hears it. Its heartbeats carry
//! the set, and every replica passes a change on to its clients. So a client learns of a failed entry point
//! from its spare, as soon as the failure detector does, and needs no short timeout of its own.
//!
//! Two rules keep clients from moving back and forth. Slow and degraded replicas are excluded only while they are a
//! minority, backlogged ones included, so overload moves few clients. A restarted replica that has not been recommended
//! again counts as down there, so its catch-up does not keep clients at a slow one. Only a lag of the health timeout excludes a
//! replica regardless. And a replica returns only after it has been fit for a hold time,
//! which doubles if it fails again soon.
//!
//! A minority that has just fallen silent is *suspended* instead: it is missing from the set only until its next heartbeat,
//! and gets no hold time unless the suspicion timeout passes (see `silent_entry_points`).
//!
//! While half of the replicas are backlogged, clients wait anyway and every uplink is needed. None is then suspended, and one returns
//! once its lag has been below a quarter of the health timeout for half of that timeout. Nothing here affects safety.

use std::time::Duration;

use vsrlog_format::message::{
    CLIENT, EntryPoints, Heartbeat, Payload, RecoveryState, ViewChangeReason, ViewNotification,
};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{BootId, ConnectionId, Instant, OpNumber, ReplicaId, ReplicaSet, View};

use crate::replica::Phase;
use crate::replica::action::{Action, Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::ingress::entry_point::EntryPoint;
use crate::replica::ingress::silent_entry_points::SilenceDetector;
use crate::replica::state::StateManager;

/// The longest hold time, in `handover_interval_ms`. A failure this long after a return starts again at one.
const MAX_HOLD_INTERVALS: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// Zero until the replica is first excluded.
    hold_time: Duration,
    /// When it was last seen to be unfit, or when it returned.
    changed_at: Instant,
    /// An op that half of the replicas had processed at the given time, and that this one has not.
    lag_mark: Option<(OpNumber, Instant)>,
    /// The last boot that is known to have been recommended.
    fit_boot_id: BootId,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Recommendation {
    /// The latest set, and the view whose primary chose it.
    entry_points: EntryPoints,
    view: View,
    /// The replicas that are missing from that set only for a short silence. A backup knows of none.
    suspended: ReplicaSet,
    silence_detector: SilenceDetector,
    /// A backup keeps these too, for the time when it is the primary.
    records: [Record; MAX_REPLICA_COUNT],
}

impl Recommendation {
    /// Returns the set for this replica's heartbeats.
    pub(in crate::replica) fn describe_entry_points(&self, context: &StepContext) -> EntryPoints {
        let Recommendation { entry_points, view, .. } = *self;
        if view == context.consensus.get_view() { entry_points } else { EntryPoints::default() }
    }

    /// A primary selects the entry points anew if it gets `own_heartbeat`.
    pub(in crate::replica) fn advance_recommendation(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        entry_point: &EntryPoint,
        state: &StateManager,
        own_heartbeat: Option<&Heartbeat>,
    ) {
        let current = self.describe_entry_points(context);
        let (next, suspended) = match (context.consensus.get_phase(), own_heartbeat) {
            (Phase::Primary(_), Some(own_heartbeat)) if hears_quorum(context) => {
                let (replicas, suspended) = self.select_entry_points(context, state, own_heartbeat);
                let version = current.version.wrapping_add((replicas != current.replicas).into());
                (EntryPoints { replicas, version }, suspended)
            }
            (Phase::Backup(_), _) => {
                let heartbeat = context.find_primary_heartbeat();
                (
                    heartbeat.map_or(current, |heartbeat| heartbeat.entry_points),
                    ReplicaSet::default(),
                )
            }
            _ => (current, self.suspended),
        };
        if next != current || next != EntryPoints::default() && suspended != self.suspended {
            self.adopt_entry_points(context, actions, next, suspended);
        }
        if next != current {
            let notification = context.create_message(
                CLIENT,
                self.create_view_notification(context, entry_point, Instant(0)),
            );
            actions.push_back(Action::SendToAllClients(notification));
        }
    }

    /// Returns the replicas that are recommended, or would be if they were not suspended.
    fn get_fit_replicas(&self) -> ReplicaSet {
        ReplicaSet(self.entry_points.replicas.0 | self.suspended.0)
    }

    /// Returns the recommended replicas, and the suspended ones.
    fn select_entry_points(
        &mut self,
        context: &StepContext,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
    ) -> (ReplicaSet, ReplicaSet) {
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        // A new primary is about to be verified.
        let own_heartbeat = Heartbeat { recovery_state: RecoveryState::Verified, ..*own_heartbeat };
        let was_adopted = self.view == context.consensus.get_view();
        let fit_replicas = self.get_fit_replicas();
        let Recommendation { records, silence_detector, .. } = self;
        let (mut working, mut slow) = (ReplicaSet::default(), ReplicaSet::default());
        let (mut far_behind, mut established) = (ReplicaSet::default(), ReplicaSet::default());
        let heartbeats = (context.peers.iter_linked().chain([(context.id, &own_heartbeat)]))
            .filter(|(_, heartbeat)| heartbeat.recovery_state == RecoveryState::Verified);
        let refusing = heartbeats
            .clone()
            .filter(|(_, heartbeat)| state.get_results().is_sender_refusing(heartbeat));
        let refusing: ReplicaSet = refusing.map(|(replica, _)| replica).collect();
        let backlogged = heartbeats.clone().filter(|(_, heartbeat)| heartbeat.is_backlogged);
        let backlogged: ReplicaSet = backlogged.map(|(replica, _)| replica).collect();
        let is_overloaded = 2 * backlogged.count_replicas() >= heartbeats.clone().count();
        let degraded = heartbeats.clone().filter(|(_, heartbeat)| heartbeat.is_degraded);
        // Clients gain nothing by moving if most hosts withhold their cores.
        let is_common = 2 * degraded.clone().count() > heartbeats.clone().count();
        let degraded: ReplicaSet = degraded.filter(|_| !is_common).map(|(id, _)| id).collect();
        let health_timeout = context.config.get_health_timeout();
        let mut ops: Vec<OpNumber> =
            heartbeats.clone().map(|(_, heartbeat)| heartbeat.processed_op).collect();
        ops.sort_unstable();
        let median_op = ops[ops.len() / 2];
        // The primary measures the lag, because a replica that receives nothing does not know of its own.
        for (replica, &Heartbeat { boot_id, processed_op, is_lagging, results, .. }) in heartbeats {
            if results.is_replaying {
                continue;
            }
            let Record { lag_mark: mark, fit_boot_id, .. } = &mut records[replica.to_index()];
            mark.take_if(|&mut (op, _)| op <= processed_op || !was_adopted);
            *mark = mark.or((processed_op < median_op).then_some((median_op, now)));
            working.insert(replica);
            if fit_replicas.contains(replica) || *fit_boot_id == boot_id {
                established.insert(replica);
            }
            // Half of the timeout for a return, so that a lag near the limit causes no repetition.
            let max_lag = context.peers.get_round_trip(replica)
                + if fit_replicas.contains(replica) { timeout } else { timeout / 2 };
            let max_lag = if is_overloaded { max_lag.max(health_timeout / 4) } else { max_lag };
            if (is_lagging || degraded.contains(replica)) && !is_overloaded
                || mark.is_some_and(|(_, time)| now - time >= max_lag)
            {
                slow.insert(replica);
            }
            if mark.is_some_and(|(_, time)| now - time >= health_timeout) {
                far_behind.insert(replica);
            }
        }
        let max_hold_time = if is_overloaded { health_timeout / 2 } else { Duration::MAX };
        let is_held = |replica: ReplicaId, record: &Record| {
            !fit_replicas.contains(replica)
                && now - record.changed_at < record.hold_time.min(max_hold_time)
        };
        // Those that are excluded already count too, or one after another could be.
        let impaired = established.iter().filter(|&replica| {
            slow.contains(replica)
                || backlogged.contains(replica)
                || !fit_replicas.contains(replica)
        });
        let may_exclude = 2 * impaired.count() < established.count_replicas();
        let mut selected = ReplicaSet::default();
        for replica in context.consensus.get_membership().iter_replicas() {
            let record = &mut records[replica.to_index()];
            let is_slow = far_behind.contains(replica)
                || slow.contains(replica) && (may_exclude || !fit_replicas.contains(replica));
            if !working.contains(replica) || is_slow || refusing.contains(replica) {
                if !fit_replicas.contains(replica) {
                    record.changed_at = now;
                }
            } else if replica == context.id && !was_adopted || !is_held(replica, record) {
                selected.insert(replica);
            }
        }
        let selected = if selected.count_replicas() == 0 { working } else { selected };
        let silent = ReplicaSet(silence_detector.poll_silent_replicas(context).0 & selected.0);
        let may_suspend = !is_overloaded && 2 * silent.count_replicas() < selected.count_replicas();
        let suspended = if may_suspend { silent } else { ReplicaSet::default() };
        (ReplicaSet(selected.0 & !suspended.0), suspended)
    }

    fn adopt_entry_points(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        next: EntryPoints,
        suspended: ReplicaSet,
    ) {
        let (now, interval) = (context.get_now(), context.get_handover_interval());
        self.view = context.consensus.get_view();
        if suspended.0 & !self.suspended.0 != 0 {
            actions.trace_event(TraceEvent::SuspendedEntryPoint);
        }
        let previous = self.get_fit_replicas();
        (self.entry_points, self.suspended) = (next, suspended);
        let boots = context.peers.iter_heard().map(|(id, heartbeat)| (id, heartbeat.boot_id));
        for (replica, boot_id) in boots.chain([(context.id, context.boot_id)]) {
            if next.replicas.contains(replica) {
                self.records[replica.to_index()].fit_boot_id = boot_id;
            }
        }
        for replica in ReplicaSet(previous.0 ^ self.get_fit_replicas().0).iter() {
            let Some(record) = self.records.get_mut(replica.to_index()) else {
                continue;
            };
            let elapsed_time = now - std::mem::replace(&mut record.changed_at, now);
            if previous.contains(replica) {
                let max_time = interval * MAX_HOLD_INTERVALS;
                let factor = if elapsed_time < max_time { 2 } else { 0 };
                record.hold_time = (record.hold_time * factor).clamp(interval, max_time);
                actions.trace_event(TraceEvent::ExcludedEntryPoint);
            } else if !context.consensus.is_primary() && elapsed_time < context.peers.get_timeout()
            {
                // Only a suspension ends so soon, and this backup has counted it as an exclusion.
                record.hold_time /= 2;
            }
        }
    }

    fn create_view_notification(
        &self,
        context: &StepContext,
        entry_point: &EntryPoint,
        echo: Instant,
    ) -> Payload {
        let has_primary = match context.consensus.get_phase() {
            Phase::Primary(_) => hears_quorum(context),
            Phase::Backup(_) => (context.find_primary_heartbeat()).is_some_and(|heartbeat| {
                heartbeat.complaint_reason != ViewChangeReason::PrimaryLostQuorum
            }),
            Phase::Observer | Phase::Voter(_) => false,
        };
        Payload::ViewNotification(ViewNotification {
            echo,
            entry_points: if has_primary {
                self.describe_entry_points(context)
            } else {
                Default::default()
            },
            primary: context
                .consensus
                .find_view_start()
                .map_or(CLIENT, |_| context.consensus.get_primary()),
            is_backlogged: entry_point.is_backlogged(context),
            has_spare_capacity: entry_point.has_spare_capacity(context),
            reserved: [0; 1],
            session_timeout_ms: context.config.session_timeout_ms.try_into().unwrap_or(0),
        })
    }

    /// Answers a probe that was sent at `echo`, or greets a connection if that is zero.
    pub(in crate::replica) fn send_view_notification(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        entry_point: &EntryPoint,
        connection: ConnectionId,
        echo: Instant,
    ) {
        context.send_to_client(
            actions,
            connection,
            self.create_view_notification(context, entry_point, echo),
        );
    }
}

/// A primary that is itself cut off would exclude the healthy replicas one after another.
fn hears_quorum(context: &StepContext) -> bool {
    let overdue = context.peers.find_overdue(context.get_now());
    let peers = context.peers.get_linked().iter().filter(|&replica| !overdue.contains(replica));
    context.count_voters_with_self(peers)
        >= context.consensus.get_membership().get_replication_quorum()
}
