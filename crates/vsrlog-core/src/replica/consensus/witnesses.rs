//! Which peers prove that a restarted replica has not run elsewhere (see `resumption`).
//!
//! An unverified witness may itself have returned to an old disk and record, and so have forgotten a revocation.
//! The rollback tolerance limits only how many have done so at one time. Such witnesses therefore repeat their
//! tokens in a round that begins after all of them were heard, which shows that they all ran at its beginning.

use crate::message::{Heartbeat, Standing};
use crate::quorum::MAX_REPLICA_COUNT;
use crate::types::{BootId, ReplicaId, ReplicaSet};

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Witnesses {
    /// The witnesses that cannot be rolled back in addition to this replica.
    reliable: ReplicaSet,
    /// The boot of each other witness when `round` began.
    unverified_boot_ids: [BootId; MAX_REPLICA_COUNT],
    /// Those of them that have echoed `round`.
    unverified: ReplicaSet,
    round: u32,
}

impl Witnesses {
    pub(super) fn get_round(&self) -> u32 {
        self.round
    }

    /// Adds `sender`, whose `heartbeat` has the recorded token. Up to `rollback_count` peers may be rolled back.
    pub(super) fn add_witness(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
        rollback_count: usize,
    ) {
        let boot_id = &mut self.unverified_boot_ids[sender.to_index()];
        if heartbeat.standing != Standing::Unverified || rollback_count == 0 {
            self.reliable.insert(sender);
        } else if std::mem::replace(boot_id, heartbeat.boot_id) != heartbeat.boot_id {
            (self.round, self.unverified) = (self.round.wrapping_add(1), ReplicaSet::default());
        } else if heartbeat.echo_witness_round == self.round {
            self.unverified.insert(sender);
        }
    }

    /// Returns whether the witnesses satisfy `is_quorum` without any `rollback_count` unverified ones.
    pub(in crate::replica) fn has_quorum(
        &self,
        rollback_count: usize,
        is_quorum: impl Fn(ReplicaSet) -> bool,
    ) -> bool {
        let (all, unverified) =
            (self.reliable.0 | self.unverified.0, self.unverified.0 & !self.reliable.0);
        let subsets =
            std::iter::successors(Some(unverified), |it| Some(it.checked_sub(1)? & unverified));
        subsets
            .filter(|subset| subset.count_ones() as usize <= rollback_count)
            .all(|subset| is_quorum(ReplicaSet(all & !subset)))
    }
}
