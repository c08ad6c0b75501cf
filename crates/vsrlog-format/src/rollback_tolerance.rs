//! The conditions under which a membership may tolerate a number of silently rolled-back disks.

use crate::operator::ChangeRefusal;
use crate::quorum::Membership;
use crate::types::{Epoch, ReplicaSet};

/// The rollback tolerance of a cluster that has not set one.
pub const DEFAULT_ROLLBACK_TOLERANCE: usize = 1;
/// The highest rollback tolerance. Two disks that are rolled back together can accept each other's shutdown markers.
pub const MAX_ROLLBACK_TOLERANCE: usize = 1;

impl Membership {
    /// Fails if `tolerance` exceeds [`MAX_ROLLBACK_TOLERANCE`].
    pub fn check_tolerance_limit(tolerance: usize) -> Result<(), ChangeRefusal> {
        let max_tolerance = MAX_ROLLBACK_TOLERANCE;
        if tolerance > max_tolerance {
            return Err(ChangeRefusal::ToleranceTooHigh { max_tolerance });
        }
        Ok(())
    }

    /// Fails if the rollbacks that this membership tolerates can undo its tolerance although `synced_replicas` have
    /// synced it. That happens if the rolled-back replicas and those outside `synced_replicas` are a
    /// view-change quorum of any earlier epoch, under `previous_tolerance` or the default.
    pub fn check_tolerance_copies(
        &self,
        previous_tolerance: usize,
        synced_replicas: ReplicaSet,
    ) -> Result<(), ChangeRefusal> {
        let tolerance = self.find_rollback_tolerance().map_or(0, usize::from);
        self.check_copies_in_epoch(self.get_epoch(), tolerance, previous_tolerance, synced_replicas)
    }

    /// Like [`Self::check_tolerance_copies`] for the next epoch, if that only sets `tolerance`.
    pub fn check_next_tolerance_copies(
        &self,
        tolerance: usize,
        previous_tolerance: usize,
        synced_replicas: ReplicaSet,
    ) -> Result<(), ChangeRefusal> {
        let epoch = Epoch(self.get_epoch().0 + 1);
        self.check_copies_in_epoch(epoch, tolerance, previous_tolerance, synced_replicas)
    }

    fn check_copies_in_epoch(
        &self,
        epoch: Epoch,
        tolerance: usize,
        previous_tolerance: usize,
        synced_replicas: ReplicaSet,
    ) -> Result<(), ChangeRefusal> {
        // A higher previous value may never have had enough copies.
        let previous_tolerance = previous_tolerance.min(DEFAULT_ROLLBACK_TOLERANCE);
        let replicas: Vec<_> =
            self.iter_replicas().filter(|&id| !synced_replicas.contains(id)).collect();
        // The voters of all earlier epochs are known only if there is one such epoch. Otherwise any member
        // may have been a voter.
        let has_quorum = epoch == Epoch(1)
            && self.compute_weight(synced_replicas.iter())
                + self.get_vote_quorum(tolerance, previous_tolerance)
                > self.get_total_weight() + tolerance;
        if tolerance <= previous_tolerance || replicas.is_empty() || has_quorum {
            Ok(())
        } else {
            Err(ChangeRefusal::ToleranceNeedsMembers { replicas })
        }
    }
}
