//! Which replica the client addresses as the primary.
//!
//! The client follows the highest view that it hears of. A wrong belief costs only time, but it
//! must not last: if the believed primary is silent for a whole retry timeout while the primary of
//! a lower view answers, the client returns to that view.

use crate::message::{Message, Payload};
use crate::quorum::Membership;
use crate::types::{ReplicaId, View};

#[derive(Clone, Debug)]
pub(super) struct PrimaryTracker {
    membership: Membership,
    view: View,
    replica: ReplicaId,
    /// The highest view whose primary has answered a registration or a request.
    highest_replying_view: View,
    /// Whether `replica` has answered as the primary since the last timeout.
    has_primary_answered: bool,
    /// A view below `view` whose primary has answered since the last timeout.
    fallback_view: Option<View>,
}

impl PrimaryTracker {
    pub(super) fn new(membership: Membership) -> Self {
        Self {
            view: View(0),
            replica: membership.get_primary(View(1)),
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

    /// A primary of such a view has been deposed, and may not even know the client's session.
    pub(super) fn is_stale(&self, view: View) -> bool {
        view < self.highest_replying_view
    }

    /// Returns whether `message` announces a newer view.
    pub(super) fn observe_message(&mut self, message: &Message) -> bool {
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
                } else {
                    self.fallback_view = self.fallback_view.max(Some(message.view));
                }
                message.sender
            }
            _ => return false,
        };
        let is_newer = message.view > self.view;
        if is_newer {
            (self.view, self.replica, self.fallback_view) = (message.view, primary, None);
        }
        is_newer
    }

    /// Handles a retry timeout. Returns whether the client has returned to a lower view.
    pub(super) fn handle_timeout(&mut self) -> bool {
        let has_primary_answered = std::mem::take(&mut self.has_primary_answered);
        match self.fallback_view.take() {
            Some(view) if !has_primary_answered && !self.is_stale(view) => {
                (self.view, self.replica) = (view, self.membership.get_primary(view));
                true
            }
            _ => false,
        }
    }
}
