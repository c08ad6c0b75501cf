//! Which replica the client addresses as the primary.
//!
//! The client follows the highest view that it hears of. A wrong belief costs only time, but it
//! must not last: if the believed primary is silent for a whole retry timeout while the primary of
//! a lower view answers, the client returns to that view.
//!
//! The primary may also be silent because only this client cannot reach it. The client then repeats
//! its registration through one backup after another, and uses the first that brings an answer as a
//! *relay*, until the primary answers directly or the view ends.

use crate::message::{Message, Payload};
use crate::quorum::Membership;
use crate::types::{ReplicaId, View};

#[derive(Clone, Debug)]
pub(super) struct PrimaryTracker {
    membership: Membership,
    view: View,
    replica: ReplicaId,
    relay: Option<ReplicaId>,
    /// The highest view whose primary has answered a registration or a request.
    highest_replying_view: View,
    /// Whether `replica` has answered as the primary since the last timeout, by any path.
    has_primary_answered: bool,
    /// A view below `view` whose primary has answered since the last timeout.
    fallback_view: Option<View>,
}

impl PrimaryTracker {
    pub(super) fn new(membership: Membership) -> Self {
        Self {
            view: View(0),
            replica: membership.get_primary(View(1)),
            relay: None,
            membership,
            highest_replying_view: View(0),
            has_primary_answered: false,
            fallback_view: None,
        }
    }

    pub(super) fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Adopts `membership` unless a later one is known. The first one replaces the configured one.
    pub(super) fn learn_membership(&mut self, membership: Membership) {
        if membership.get_epoch() > self.membership.get_epoch() {
            self.fallback_view = None;
        }
        if membership.get_epoch() >= self.membership.get_epoch() {
            self.membership = membership;
        }
    }

    pub(super) fn get_view(&self) -> View {
        self.view
    }

    pub(super) fn get_replica(&self) -> ReplicaId {
        self.replica
    }

    /// Returns the replica to which messages for the primary are sent.
    pub(super) fn get_next_hop(&self) -> ReplicaId {
        self.relay.unwrap_or(self.replica)
    }

    pub(super) fn has_primary_answered(&self) -> bool {
        self.has_primary_answered
    }

    /// Handles the start or the end of the connection to `replica`.
    pub(super) fn handle_connection(&mut self, replica: ReplicaId, is_connected: bool) {
        if replica == if is_connected { self.replica } else { self.get_next_hop() } {
            self.relay = None;
        }
    }

    /// A primary of such a view has been deposed, and may not even know the client's session.
    pub(super) fn is_stale(&self, view: View) -> bool {
        view < self.highest_replying_view
    }

    /// Returns whether `message` shows a newer view, or another path to the primary.
    pub(super) fn observe_message(&mut self, message: &Message) -> bool {
        let mut has_new_path = false;
        let primary = match message.payload {
            Payload::ViewNotice(notice) if self.membership.contains(notice.primary) => {
                notice.primary
            }
            Payload::Registered(_) | Payload::Reply(..)
                if message.epoch == self.membership.get_epoch()
                    && message.sender == self.membership.get_primary(message.view) =>
            {
                self.highest_replying_view = self.highest_replying_view.max(message.view);
                if message.view >= self.view {
                    self.has_primary_answered = true;
                    has_new_path = self.relay.take().is_some();
                } else {
                    self.fallback_view = self.fallback_view.max(Some(message.view));
                }
                message.sender
            }
            Payload::Registered(_) | Payload::Reply(..) if self.relay == Some(message.sender) => {
                self.has_primary_answered = true;
                return false;
            }
            // A backup sends this only as a relay.
            Payload::Registered(_) if message.view == self.view && !self.has_primary_answered => {
                (self.relay, self.has_primary_answered) = (Some(message.sender), true);
                return true;
            }
            _ => return false,
        };
        let is_newer = message.view > self.view;
        if is_newer {
            (self.view, self.replica, self.fallback_view) = (message.view, primary, None);
            self.relay = None;
        }
        is_newer || has_new_path
    }

    /// Handles a retry timeout. Returns whether the client has returned to a lower view.
    pub(super) fn handle_timeout(&mut self) -> bool {
        let has_primary_answered = std::mem::take(&mut self.has_primary_answered);
        match self.fallback_view.take() {
            Some(view) if !has_primary_answered && !self.is_stale(view) => {
                (self.view, self.replica) = (view, self.membership.get_primary(view));
                self.relay = None;
                true
            }
            _ => false,
        }
    }
}
