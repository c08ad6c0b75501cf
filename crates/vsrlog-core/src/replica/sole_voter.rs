//! How a replica whose stored membership has no other voter learns that this membership is current.
//!
//! Such a replica is a quorum by itself, so no vote reveals a directory from before the cluster grew. It therefore
//! votes only once the other replicas in its configuration file have shown no later epoch. Any
//! of them may have missed the growth, so it waits for all. That includes those that it knows as removed: they may
//! have been added again.

use super::{Replica, ReplicaOptions};
use crate::message::{Message, Standing};
use crate::types::{ReplicaId, ReplicaSet};

#[derive(Clone, Debug)]
pub(super) struct SoleVoterCheck {
    configured_replicas: ReplicaSet,
    /// The replicas that this boot has heard without a later epoch.
    responders: ReplicaSet,
}

impl SoleVoterCheck {
    pub(super) fn new(options: &ReplicaOptions) -> Self {
        Self { configured_replicas: options.configured_replicas, responders: ReplicaSet::default() }
    }
}

impl Replica {
    /// Iterates over the replicas that this one must hear before it votes.
    pub(super) fn iter_unchecked_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_set: ReplicaSet = [self.id].into_iter().collect();
        let is_required = matches!(self.standing, Standing::Unverified | Standing::Resumed)
            && self.membership.get_voters() == own_set;
        let SoleVoterCheck { configured_replicas, responders } = self.sole_voter_check;
        ReplicaSet(if is_required { configured_replicas.0 & !responders.0 & !own_set.0 } else { 0 })
            .iter()
    }

    pub(super) fn is_membership_checked(&self) -> bool {
        self.iter_unchecked_replicas().next().is_none()
    }

    pub(super) fn record_sender_epoch(&mut self, message: &Message) {
        if !self.is_membership_checked() && message.epoch <= self.membership.get_epoch() {
            self.sole_voter_check.responders.insert(message.sender);
        }
    }
}
