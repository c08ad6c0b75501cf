//! The planned end of a view: at an operator's request, at shutdown, or for a better primary.
//!
//! The primary names a successor in its heartbeats and keeps serving. The successor enters its next
//! view at once, without a timeout or a count of complaints, and an ordinary view change follows. If
//! it does not, the offer still makes the backups complain. Nothing here affects safety.

use std::time::Duration;

use crate::message::{Heartbeat, Role, ViewChangeReason};
use crate::operator::{OperatorError, OperatorReply, OperatorResult};
use crate::replica::action::TraceEvent;
use crate::replica::context::create_context;
use crate::replica::{Phase, Replica};
use crate::types::{Instant, ReplicaId, View};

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

impl Replica {
    /// Makes this replica hand over if it is the primary, and refuse to become it again.
    pub(in crate::replica) fn begin_shutdown_handover(&mut self) {
        if !self.is_shutting_down() {
            let deadline = self.get_now() + self.peers.get_timeout() * SHUTDOWN_TIMEOUTS;
            self.handover.shutdown_deadline = Some(deadline);
            self.update_offer();
            self.actions.request_heartbeat();
            self.has_new_events = true;
        }
    }

    /// Returns whether the shutdown has begun, and waiting longer would not help the clients.
    pub fn is_ready_to_stop(&self) -> bool {
        let Some(deadline) = self.handover.shutdown_deadline else { return false };
        let is_needed = match self.consensus.get_phase() {
            Phase::Primary(_) => self.find_offer().is_some(),
            _ => {
                self.handover.has_led_during_shutdown
                    && !create_context!(self).is_view_start_committed()
            }
        };
        !is_needed || self.get_now() >= deadline
    }

    pub(in crate::replica) fn is_shutting_down(&self) -> bool {
        self.handover.shutdown_deadline.is_some()
    }

    /// Returns whether an operator chose this primary, which then does not yield to a nearer one.
    pub(super) fn is_view_pinned(&self) -> bool {
        self.handover.pinned_view == Some(self.consensus.get_view())
    }

    pub(super) fn find_offer(&self) -> Option<Offer> {
        (self.handover.offer).filter(|offer| {
            offer.view == self.consensus.get_view() && self.get_now() < offer.expires_at
        })
    }

    fn offer_view(&mut self, successor: ReplicaId, reason: ViewChangeReason) {
        let expires_at = self.get_now() + self.peers.get_timeout() * OFFER_TIMEOUTS;
        self.handover.offer =
            Some(Offer { successor, reason, view: self.consensus.get_view(), expires_at });
        self.actions.request_heartbeat();
    }

    pub(super) fn update_offer(&mut self) {
        let Some(primary) = self.consensus.find_primary() else {
            return self.handover.outranked_since = None;
        };
        let (now, started_at) = (self.get_now(), primary.started_at);
        self.handover.has_led_during_shutdown = self.is_shutting_down();
        if self.find_offer().is_some() {
            return;
        }
        let stall = self.find_successor_for_stall();
        let needs_backoff = stall.is_some() && !self.is_stall_local();
        match needs_backoff {
            true => self.stall_backoff.record_stall(now),
            false => self.stall_backoff.record_progress(
                now,
                started_at,
                self.config.get_health_timeout(),
            ),
        }
        if self.is_shutting_down() {
            if let Some(successor) =
                self.find_best_successor(|heartbeat| !heartbeat.replay.is_shutting_down)
            {
                self.offer_view(successor, ViewChangeReason::PrimaryShutdown);
            }
        } else if let Some((successor, reason)) = stall.or_else(|| self.find_better_primary()) {
            let interval = self.get_handover_interval();
            let (delay, event) = match reason {
                // The score of interruptions has taken its time, and the next one would end a delay.
                ViewChangeReason::PrimaryFlapping => {
                    (Duration::ZERO, TraceEvent::YieldedForFlapping)
                }
                _ if stall.is_some() => {
                    (self.compute_stall_delay(reason), TraceEvent::YieldedForImpairment)
                }
                _ => (interval, TraceEvent::YieldedForDistance),
            };
            let outranked_since = *self.handover.outranked_since.get_or_insert(now);
            if now - outranked_since >= delay && now - started_at >= interval {
                if needs_backoff {
                    self.stall_backoff.record_handover(self.consensus.get_view());
                }
                self.trace_event(event);
                self.offer_view(successor, reason);
            }
        } else {
            self.handover.outranked_since = None;
        }
    }

    fn find_offering_heartbeat(&self) -> Option<&Heartbeat> {
        let heartbeat = self
            .peers
            .find_heartbeat_in_view(self.consensus.get_primary(), self.consensus.get_view());
        heartbeat.filter(|heartbeat| heartbeat.role == Role::Primary)
    }

    /// Returns the replica to which the primary offers to hand over.
    pub(super) fn find_named_successor(&self) -> Option<ReplicaId> {
        self.find_offering_heartbeat()?.successor.iter().next()
    }

    /// Enters the next view if the primary has offered it to this replica.
    pub(super) fn accept_offer(&mut self) {
        if self.find_named_successor() == Some(self.id) && self.can_lead() {
            self.trace_event(TraceEvent::AcceptedHandover);
            self.propose_view();
            let is_requested = self.view_reason.get_reason() == ViewChangeReason::OperatorRequest;
            self.handover.pinned_view = is_requested.then_some(self.consensus.get_view());
        }
    }

    pub(in crate::replica) fn request_handover(
        &mut self,
        view: View,
        successor: Option<ReplicaId>,
    ) -> OperatorResult {
        if view != self.consensus.get_view() || !self.consensus.is_primary() {
            return Err(OperatorError::NotPrimary { replica: self.id, view });
        }
        let is_current = |heartbeat: &Heartbeat| !heartbeat.is_lagging;
        let successor = match successor {
            Some(replica) if replica == self.id => {
                self.handover.pinned_view = Some(view);
                return Ok(OperatorReply::Handover { successor: replica });
            }
            Some(replica) => (self.iter_successors())
                .any(|(id, heartbeat)| id == replica && is_current(heartbeat))
                .then_some(replica)
                .ok_or(OperatorError::UnsuitableSuccessor { replica })?,
            None => self.find_best_successor(is_current).ok_or(OperatorError::NoSuccessor)?,
        };
        self.offer_view(successor, ViewChangeReason::OperatorRequest);
        Ok(OperatorReply::Handover { successor })
    }
}
