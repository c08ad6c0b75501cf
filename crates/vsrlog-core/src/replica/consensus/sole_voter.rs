//! How a replica whose stored membership has no other voter learns that this membership is current.
//!
//! Such a replica is a quorum by itself, so no vote reveals a directory from before the cluster grew. It therefore
//! votes only once the other replicas in its configuration file have shown no later epoch. Any
//! of them may have missed the growth, so it waits for all. That includes those that it knows as removed: they may
//! have been added again.
//!
//! An empty replica may have lost a disk that has a later epoch. It counts only if a primary has admitted it on its
//! current disk: no later epoch existed then, and the disk has every later one in which it has voted or acknowledged.
//!
//! A restored machine has an old configuration file too, which names no peer. So the replica also waits for
//! `membership_check_ms`, in which any running peer that has it as a member connects and shows its later epoch.
//! A peer that has removed it sends a removal notification instead, and the wait then lasts until the replica
//! stops. The wait includes the first boot of a directory, which may be a snapshot from before the real first
//! boot.
//!
//! A directory can also be restored while its machine keeps running. The restart record then has the voters of a later
//! epoch, and the replica waits until it has learned of that epoch.
//!
//! One of two voters waits likewise while both are unverified: a later epoch may tolerate the rollback of both disks.

use std::time::Duration;

use vsrlog_format::message::{Message, Payload, RecoveryState};
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{BootId, Instant, ReplicaId, ReplicaSet};

use crate::replica::{Replica, ReplicaOptions};

#[derive(Clone, Debug)]
pub(in crate::replica) struct SoleVoterCheck {
    configured_replicas: ReplicaSet,
    /// The replicas that this boot has heard without a later epoch.
    responders: ReplicaSet,
    /// The running time at which the wait for unknown peers began.
    wait_started_at: Instant,
    /// An earlier boot that wrote this disk, or zero.
    previous_boot_id: BootId,
}

impl SoleVoterCheck {
    pub(in crate::replica) fn new(options: &ReplicaOptions, stored: &StoredState) -> Self {
        Self {
            configured_replicas: options.configured_replicas,
            responders: ReplicaSet::default(),
            wait_started_at: Instant(0),
            previous_boot_id: stored.durable_state.record_id,
        }
    }
}

impl Replica {
    /// Iterates over the replicas that this one must hear before it votes.
    pub(in crate::replica) fn iter_unchecked_replicas(
        &self,
    ) -> impl Iterator<Item = ReplicaId> + use<> {
        let SoleVoterCheck { configured_replicas, responders, .. } = self.sole_voter_check;
        let membership = self.consensus.get_membership();
        let unchecked = configured_replicas.0 & !responders.0 & !membership.get_voters().0
            | self.get_restart_record().get_added_voters(membership).0;
        ReplicaSet(if self.may_have_outdated_quorum() { unchecked } else { 0 }).iter()
    }

    /// Returns whether this replica is a voter, and tolerated rollbacks may have hit all voters.
    fn may_have_outdated_quorum(&self) -> bool {
        let has_current_disk = |voter| {
            let heartbeat = self.peers.find_heartbeat(voter);
            heartbeat.is_some_and(|heartbeat| {
                matches!(heartbeat.recovery_state, RecoveryState::Verified | RecoveryState::Trusted)
            })
        };
        self.is_voter()
            && match (
                self.consensus.get_membership().get_voter_count(),
                self.consensus.get_recovery_state(),
            ) {
                (1, RecoveryState::Unverified | RecoveryState::Resumed) => true,
                (2, RecoveryState::Unverified | RecoveryState::Resumed) => {
                    !self.consensus.get_membership().get_voters().iter().any(has_current_disk)
                }
                _ => false,
            }
    }

    pub(in crate::replica) fn is_awaiting_unknown_peers(&self) -> bool {
        let timeout = Duration::from_millis(self.config.membership_check_ms);
        (self.get_now() < self.sole_voter_check.wait_started_at + timeout
            || self.epochs.is_removed())
            && self.may_have_outdated_quorum()
    }

    pub(in crate::replica) fn is_membership_checked(&self) -> bool {
        self.iter_unchecked_replicas().next().is_none() && !self.is_awaiting_unknown_peers()
    }

    /// Returns whether the latest admitted boot of this replica ran on this disk.
    pub(in crate::replica) fn is_disk_admitted(&self) -> bool {
        let boot_id = self.boots.get_record(self.id).boot_id;
        boot_id != BootId(0)
            && [self.boot_id, self.sole_voter_check.previous_boot_id].contains(&boot_id)
    }

    /// Only heartbeats count, because a replica whose membership is a placeholder sends none.
    pub(in crate::replica) fn record_sender_epoch(&mut self, message: &Message) {
        // The sender's membership takes another round trip, in which the wait must not end.
        if message.epoch > self.consensus.get_membership().get_epoch()
            && self.is_awaiting_unknown_peers()
        {
            self.sole_voter_check.wait_started_at = self.get_now();
        }
        if let Payload::Heartbeat(heartbeat) = &message.payload
            && (heartbeat.recovery_state != RecoveryState::Empty || heartbeat.is_disk_admitted)
            && !self.is_membership_checked()
            && message.epoch <= self.consensus.get_membership().get_epoch()
        {
            self.sole_voter_check.responders.insert(message.sender);
        }
    }
}
