//! One copy of the primary's new entries crosses the link to the far region, where one standby relays it to the others.
//!
//! The primary chooses the relay from heartbeats. A standby that misses entries fetches them like any other backup, so
//! nothing here affects safety.

use vsrlog_format::message::{Message, Payload};
use vsrlog_format::types::{ReplicaId, ReplicaSet};

use crate::replica::action::Actions;
use crate::replica::context::StepContext;

impl StepContext<'_> {
    /// Returns the relay that this primary uses, and the standbys that get its entries and fences only from there.
    pub(in crate::replica) fn find_far_relay(&self) -> Option<(ReplicaId, ReplicaSet)> {
        let region = self.consensus.get_membership().find_far_region()?;
        let (view, skipped) = (self.consensus.get_view(), self.get_skipped_backups());
        let candidates = (region.replicas.iter().filter(|&replica| !skipped.contains(replica)))
            .filter_map(|replica| {
                Some((replica, self.peers.find_heartbeat_in_view(replica, view)?))
            });
        let (relay, heartbeat) = candidates.clone().next()?;
        let receivers = candidates.filter(|(replica, other)| {
            heartbeat.linked.contains(*replica) && other.linked.contains(relay)
        });
        Some((relay, receivers.map(|(replica, _)| replica).collect()))
    }

    /// At a far standby, passes a `message` of the primary's stream on to the other ones that the primary does not skip.
    pub(in crate::replica) fn relay_to_far_region(&self, actions: &mut Actions, message: &Message) {
        if !self.is_far_standby(self.id)
            || self.is_far_standby(message.sender)
            || message.view != self.consensus.get_view()
            || matches!(message.payload, Payload::PrepareHeader(..))
        {
            return;
        }
        let skipped = self
            .find_primary_heartbeat()
            .map(|heartbeat| heartbeat.skipped_backups)
            .unwrap_or_default();
        let receivers = (self.peers.get_linked().iter())
            .filter(|&replica| self.is_far_standby(replica) && !skipped.contains(replica));
        for receiver in receivers.filter(|_| !skipped.contains(self.id)) {
            self.send_to_replica(actions, receiver, message.payload.clone());
        }
    }
}
