//! The planned end of a view: at an operator's request, at shutdown, or for a better primary.
//!
//! The primary names a successor in its heartbeats and keeps serving. The successor enters its next
//! view at once, without a timeout or a count of complaints, and an ordinary view change follows. If
//! it does not, the offer still makes the backups complain. Nothing here affects safety.

use std::time::Duration;

use vsrlog_format::message::{Heartbeat, Role, ViewChangeReason};
use vsrlog_format::operator::{OperatorError, OperatorReply, OperatorResult};
use vsrlog_format::types::{Instant, ReplicaId, View};

use crate::replica::Phase;
use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::liveness::Liveness;
use crate::replica::state::StateManager;

/// An offer stays unchanged for this many suspicion timeouts, so that two successors do not compete.
const OFFER_TIMEOUTS: u32 = 2;
/// A replica that is shutting down waits this many suspicion timeouts for the next view.
const SHUTDOWN_TIMEOUTS: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub(in crate::replica) struct Offer {
    pub(in crate::replica) successor: ReplicaId,
    pub(in crate::replica) reason: ViewChangeReason,
    view: View,
    expires_at: Instant,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Handover {
    /// The last offer of this boot.
    offer: Option<Offer>,
    /// Since when this primary has known a better one.
    pub(super) outranked_since: Option<Instant>,
    /// The view that this replica entered at an operator's request.
    pinned_view: Option<View>,
    shutdown_deadline: Option<Instant>,
    has_led_during_shutdown: bool,
}

impl Handover {
    /// See [`Replica::is_ready_to_stop`](crate::Replica::is_ready_to_stop).
    pub(in crate::replica) fn is_ready_to_stop(&self, context: &StepContext) -> bool {
        let Some(deadline) = self.shutdown_deadline else { return false };
        let is_needed = match context.consensus.get_phase() {
            Phase::Primary(_) => self.find_offer(context).is_some(),
            // No view can start if the others have stopped too, or are about to.
            _ => {
                self.has_led_during_shutdown
                    && !context.is_view_start_committed()
                    && context.peers.iter_heard().any(|(_, heartbeat)| heartbeat.can_lead)
            }
        };
        !is_needed || context.get_now() >= deadline
    }

    pub(in crate::replica) fn is_shutting_down(&self) -> bool {
        self.shutdown_deadline.is_some()
    }

    /// Returns whether an operator chose this primary, which then does not yield to a nearer one.
    pub(super) fn is_view_pinned(&self, context: &StepContext) -> bool {
        self.pinned_view == Some(context.consensus.get_view())
    }

    pub(super) fn find_offer(&self, context: &StepContext) -> Option<Offer> {
        (self.offer).filter(|offer| {
            offer.view == context.consensus.get_view() && context.get_now() < offer.expires_at
        })
    }

    fn offer_view(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        successor: ReplicaId,
        reason: ViewChangeReason,
    ) {
        let expires_at = context.get_now() + context.peers.get_timeout() * OFFER_TIMEOUTS;
        self.offer =
            Some(Offer { successor, reason, view: context.consensus.get_view(), expires_at });
        actions.request_heartbeat();
    }
}

impl Liveness {
    /// Makes this replica hand over if it is the primary, and refuse to become it again.
    pub(in crate::replica) fn begin_shutdown_handover(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        own_heartbeat: &Heartbeat,
    ) {
        let deadline = context.get_now() + context.peers.get_timeout() * SHUTDOWN_TIMEOUTS;
        self.handover.shutdown_deadline = Some(deadline);
        self.update_offer(context, actions, state, Some(own_heartbeat));
        actions.request_heartbeat();
    }

    /// Only a primary needs `own_heartbeat`.
    pub(in crate::replica) fn update_offer(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        own_heartbeat: Option<&Heartbeat>,
    ) {
        let Some((primary, own_heartbeat)) = context.consensus.find_primary().zip(own_heartbeat)
        else {
            return self.handover.outranked_since = None;
        };
        let (now, started_at) = (context.get_now(), primary.started_at);
        self.handover.has_led_during_shutdown = self.handover.is_shutting_down();
        if self.handover.find_offer(context).is_some() {
            return;
        }
        let stall = self.find_successor_for_stall(context, state, own_heartbeat);
        // The work of a primary can itself be the cause of its delays.
        let needs_backoff = match stall {
            Some(_) => !self.is_stall_local(context, state, own_heartbeat),
            None => self.degradation.is_degraded(),
        };
        match needs_backoff {
            true => self.stall_backoff.record_stall(now),
            false => self.stall_backoff.record_progress(
                now,
                started_at,
                context.config.get_health_timeout(),
            ),
        }
        if self.handover.is_shutting_down() {
            if let Some(successor) =
                context.find_best_successor(|heartbeat| !heartbeat.results.is_shutting_down)
            {
                self.handover.offer_view(
                    context,
                    actions,
                    successor,
                    ViewChangeReason::PrimaryShutdown,
                );
            }
        } else if let Some((successor, reason)) =
            stall.or_else(|| self.find_better_primary(context))
        {
            let interval = context.get_handover_interval();
            let (delay, event) = match reason {
                // The score of interruptions has taken its time, and the next one would end a delay.
                ViewChangeReason::PrimaryFlapping => {
                    (Duration::ZERO, TraceEvent::YieldedForFlapping)
                }
                ViewChangeReason::PrimaryDegraded => (
                    self.stall_backoff.compute_degradation_delay(interval),
                    TraceEvent::YieldedForDistance,
                ),
                _ if stall.is_some() => (
                    self.compute_stall_delay(context, state, own_heartbeat, reason),
                    TraceEvent::YieldedForImpairment,
                ),
                _ => (interval, TraceEvent::YieldedForDistance),
            };
            let outranked_since = *self.handover.outranked_since.get_or_insert(now);
            if now - outranked_since >= delay && now - started_at >= interval {
                if needs_backoff {
                    self.stall_backoff.record_handover(context.consensus.get_view());
                }
                actions.trace_event(event);
                self.handover.offer_view(context, actions, successor, reason);
            }
        } else {
            self.handover.outranked_since = None;
        }
    }

    pub(in crate::replica) fn request_handover(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        view: View,
        successor: Option<ReplicaId>,
    ) -> OperatorResult {
        if view != context.consensus.get_view() || !context.consensus.is_primary() {
            return Err(OperatorError::NotPrimary { replica: context.id, view });
        }
        let is_current = |heartbeat: &Heartbeat| !heartbeat.is_lagging;
        let successor = match successor {
            Some(replica) if replica == context.id => {
                self.handover.pinned_view = Some(view);
                return Ok(OperatorReply::Handover { successor: replica });
            }
            Some(replica) => (context.iter_successors())
                .any(|(id, heartbeat)| id == replica && is_current(heartbeat))
                .then_some(replica)
                .ok_or(OperatorError::UnsuitableSuccessor { replica })?,
            None => context.find_best_successor(is_current).ok_or(OperatorError::NoSuccessor)?,
        };
        self.handover.offer_view(context, actions, successor, ViewChangeReason::OperatorRequest);
        Ok(OperatorReply::Handover { successor })
    }

    /// Records that this replica has entered the view that the primary had offered.
    pub(in crate::replica) fn record_accepted_offer(&mut self, context: &StepContext) {
        let is_requested = self.view_reason.get_reason() == ViewChangeReason::OperatorRequest;
        self.handover.pinned_view = is_requested.then_some(context.consensus.get_view());
    }
}

fn find_offering_heartbeat<'a>(context: &StepContext<'a>) -> Option<&'a Heartbeat> {
    let heartbeat = context
        .peers
        .find_heartbeat_in_view(context.consensus.get_primary(), context.consensus.get_view());
    heartbeat.filter(|heartbeat| heartbeat.role == Role::Primary)
}

impl StepContext<'_> {
    /// Returns the replica to which the primary offers to hand over.
    pub(in crate::replica) fn find_named_successor(&self) -> Option<ReplicaId> {
        find_offering_heartbeat(self)?.successor.iter().next()
    }
}
