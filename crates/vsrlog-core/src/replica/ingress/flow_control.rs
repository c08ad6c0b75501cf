//! How fast the primary sends new entries, and to which backups.
//!
//! - It admits entries only as fast as a replication quorum receives them (see `drain_window`).
//!   Received is not synced: a slow disk is bounded by the pipeline, and fills no link.
//! - A backup whose link trails the quorum's too far is *skipped* until its queue has drained, and fetches
//!   the gap from other backups. So no queue grows with its lag, and neither it nor its catch-up takes
//!   more of the primary's link than any other backup does.
//! - A backup cannot tell a lost entry from a queued one, and heartbeats overtake both. So the primary
//!   sends a [`Fence`] behind the entries of a backup that makes no progress, and only that or a later
//!   entry makes the backup fetch them.
//!
//! Nothing here affects safety. See `journal/flow-control.md`.

use std::time::Duration;

use vsrlog_format::entry::EntryRange;
use vsrlog_format::message::{Fence, Payload};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::config::ProtocolConfig;
use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::ingress::drain_window::DrainWindow;
use crate::replica::ingress::entry_point::EntryPoint;
use crate::replica::ingress::lag_pacing::LagPacing;
use crate::replica::replication::acknowledgements::Acknowledgements;
use crate::replica::window::ByteWindow;
use crate::replica::{Phase, ResendTimer};

/// The time for which an admitted entry may wait for the links of a quorum, beyond the round trips.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(40);
/// The window holds at least this many of the largest ranges, so that the links never idle.
const MIN_WINDOW_RANGE_COUNT: usize = 2;
/// Five copies of this take over half a millisecond at 1 Gbit/s.
const LOADED_BYTES: usize = 16 << 10;
/// A backup is skipped when its link trails the quorum's by a window and by this many suspicion timeouts.
const MAX_LAG_TIMEOUTS: u32 = 7;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct FlowControl {
    /// The entries that a replication quorum has not received.
    window: DrainWindow,
    /// Whether an entry was sent without its body. Its confirmation overestimates the rate of the links, so
    /// the window then grows only to twice the unconfirmed bytes.
    has_sent_headers: bool,
    /// The entries that it has received after `horizon_op`, tagged with the time of that.
    recent: ByteWindow<Instant>,
    /// The last op that it has received.
    quorum_op: OpNumber,
    /// A backup is skipped until this op, or a fence after it, has reached it.
    horizon_op: OpNumber,
    skipped: ReplicaSet,
    pub(super) lag_pacing: LagPacing,
    fence_timer: ResendTimer,
    /// The head, and the op that each backup had received, when `fence_timer` was last due.
    checked_ops: (OpNumber, [OpNumber; MAX_REPLICA_COUNT]),
}

impl FlowControl {
    /// Records new `entries`. If `has_sent_header`, one of them went to a backup without its body.
    pub(in crate::replica) fn record_entries_sent(
        &mut self,
        config: &ProtocolConfig,
        now: Instant,
        entries: &EntryRange,
        has_sent_header: bool,
    ) {
        let (last_op, bytes) = (entries.get_last_op(), entries.compute_encoded_size());
        self.has_sent_headers |= has_sent_header;
        self.window.record_sent(now, last_op, bytes);
        self.lag_pacing.record_entries(last_op, bytes, config.checkpoint_interval_bytes);
    }

    /// Returns the op up to which `replica` is known to have received the entries of this view.
    fn get_received_op(
        &self,
        context: &StepContext,
        acknowledgements: &Acknowledgements,
        replica: ReplicaId,
    ) -> OpNumber {
        if replica == context.id {
            return context.consensus.get_head().op;
        }
        let heartbeat = context
            .peers
            .find_heartbeat(replica)
            .filter(|heartbeat| heartbeat.head_view == context.consensus.get_view());
        (heartbeat.map(|heartbeat| heartbeat.head_op).unwrap_or_default())
            .max(acknowledgements.get_op(replica))
    }

    pub(in crate::replica) fn advance_flow_control(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        acknowledgements: &Acknowledgements,
        entry_point: &EntryPoint,
    ) {
        let received_ops: [OpNumber; MAX_REPLICA_COUNT] = std::array::from_fn(|index| {
            self.get_received_op(context, acknowledgements, ReplicaId(index as u8))
        });
        let quorum_op = (context.consensus.get_membership())
            .find_replicated_value((0..).map(ReplicaId).zip(received_ops))
            .max(context.consensus.get_commit());
        self.confirm_entries(context, quorum_op);
        self.lag_pacing.advance_lag_pacing(context, entry_point);
        self.update_skipped_backups(context, actions, &received_ops);
        self.send_fences(context, actions, received_ops);
    }

    fn confirm_entries(&mut self, context: &StepContext, quorum_op: OpNumber) {
        let (now, config) = (context.get_now(), context.config);
        self.quorum_op = quorum_op;
        let FlowControl { window, recent, horizon_op, has_sent_headers, .. } = self;
        let target_latency = context.peers.get_resend_interval() + TARGET_QUEUE_DELAY;
        let previous_bytes = window.get_unconfirmed_bytes();
        let mut max_bytes = config.max_queue_bytes / 4;
        if *has_sent_headers {
            max_bytes = max_bytes.min(window.get_limit_bytes().max(2 * previous_bytes));
        }
        let allowed_bytes = MIN_WINDOW_RANGE_COUNT * config.max_range_bytes..=max_bytes;
        window.confirm_through(now, quorum_op, target_latency, allowed_bytes);
        if window.get_unconfirmed_bytes() < previous_bytes {
            let confirmed_bytes = previous_bytes - window.get_unconfirmed_bytes();
            recent.push_tagged_range(quorum_op, confirmed_bytes, now);
        }
        let max_lag = context.peers.get_timeout() * MAX_LAG_TIMEOUTS;
        while let Some((last_op, bytes, confirmed_at)) = recent.find_first_range()
            && let later_bytes = recent.get_bytes() - bytes
            && later_bytes >= window.get_limit_bytes()
            && (now - confirmed_at >= max_lag || later_bytes >= config.max_queue_bytes)
        {
            recent.release_through(last_op);
            *horizon_op = last_op;
        }
    }

    fn update_skipped_backups(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        received_ops: &[OpNumber],
    ) {
        let view = context.consensus.get_view();
        let get_streamed_op = |backup| {
            let heartbeat = context.peers.find_heartbeat_in_view(backup, view);
            heartbeat.map(|heartbeat| heartbeat.streamed_op).unwrap_or_default()
        };
        let skipped: ReplicaSet = (context.peers.get_heard().iter())
            .filter(|&replica| {
                get_streamed_op(replica).max(received_ops[replica.to_index()]) < self.horizon_op
            })
            .collect();
        let previous = std::mem::replace(&mut self.skipped, skipped);
        if skipped.iter().any(|backup| !previous.contains(backup)) {
            actions.trace_event(TraceEvent::SkippedLaggingBackup);
        }
    }

    fn send_fences(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        received_ops: [OpNumber; MAX_REPLICA_COUNT],
    ) {
        let (now, head_op) = (context.get_now(), context.consensus.get_head().op);
        if !self.fence_timer.poll_due(now, context.peers.get_resend_interval()) {
            return;
        }
        let (previous_head_op, previous_ops) =
            std::mem::replace(&mut self.checked_ops, (head_op, received_ops));
        let is_stalled = |backup: ReplicaId| {
            let op = received_ops[backup.to_index()];
            op < previous_head_op && op <= previous_ops[backup.to_index()]
        };
        let skipped = self.skipped;
        let relay = context.find_far_relay();
        // A fence takes the path of the entries, or it would overtake them.
        let receivers: ReplicaSet = (context.peers.get_heard().iter())
            .filter(|&backup| skipped.contains(backup) || is_stalled(backup))
            .map(|backup| match relay {
                Some((relay, relayed)) if relayed.contains(backup) && !skipped.contains(backup) => {
                    relay
                }
                _ => backup,
            })
            .collect();
        for backup in receivers.iter() {
            let fence = Fence { transfer_id: 0, op: head_op };
            context.send_to_replica(actions, backup, Payload::ReplicationFence(fence));
        }
    }
}

fn find_flow_control<'a>(context: &StepContext<'a>) -> Option<&'a FlowControl> {
    match context.consensus.get_phase() {
        Phase::Primary(primary) => Some(&primary.flow_control),
        _ => None,
    }
}

impl StepContext<'_> {
    /// Returns the last op that a replication quorum has received, if this replica is a primary whose link also
    /// carries the headers of other entry points' requests.
    pub(super) fn find_quorum_op(&self) -> Option<OpNumber> {
        find_flow_control(self)
            .filter(|flow_control| flow_control.has_sent_headers)
            .map(|flow_control| flow_control.quorum_op)
    }

    /// Returns the bytes that the primary may admit. The last entry may exceed them.
    pub(super) fn get_admissible_bytes(&self) -> usize {
        find_flow_control(self).map_or(0, |FlowControl { window, lag_pacing, .. }| {
            (window.get_limit_bytes().saturating_sub(window.get_unconfirmed_bytes()))
                .min(lag_pacing.get_admissible_bytes(self.get_now()))
        })
    }

    /// Returns whether this is a primary whose window is full, or whose entries have been in transit for over `max_delay`.
    pub(in crate::replica) fn are_links_saturated(&self, max_delay: Duration) -> bool {
        find_flow_control(self).is_some_and(|FlowControl { window, .. }| {
            self.get_admissible_bytes() == 0
                || window
                    .find_first_send_time()
                    .is_some_and(|time| self.get_now() - time > max_delay)
        })
    }

    /// Returns whether this is a primary with enough entries in transit to lengthen its round trips.
    pub(in crate::replica) fn are_links_loaded(&self) -> bool {
        find_flow_control(self)
            .is_some_and(|flow_control| flow_control.window.get_unconfirmed_bytes() >= LOADED_BYTES)
    }

    /// Returns the heard backups to which this primary sends no new entries.
    pub(in crate::replica) fn get_skipped_backups(&self) -> ReplicaSet {
        find_flow_control(self).map(|flow_control| flow_control.skipped).unwrap_or_default()
    }

    /// Returns the backups to which the primary sends new entries.
    pub(in crate::replica) fn iter_streamed_backups(
        &self,
    ) -> impl Iterator<Item = ReplicaId> + use<> {
        let skipped = self.get_skipped_backups();
        let (_, relayed) = self.find_far_relay().unwrap_or_default();
        self.peers
            .get_heard()
            .iter()
            .filter(move |&backup| !skipped.contains(backup) && !relayed.contains(backup))
    }
}
