//! The number of disks that may be silently rolled back at the same time: 1 by default, or 0.
//!
//! The next primary evaluates the votes, so a value that only some replicas have protects nothing. The
//! membership therefore stores it. Until it does, each replica uses the highest configured value that it
//! hears of, and the primary stores that value unless it is the default. It lowers a higher value of an earlier
//! release, which the host accepts only with an operator's consent.

use crate::config::{DEFAULT_ROLLBACK_TOLERANCE, MAX_ROLLBACK_TOLERANCE};
use crate::operator::{ChangeRefusal, OperatorReply, OperatorResult};
use crate::quorum::{MemberRole, Membership, MembershipRecord};
use crate::replica::Replica;
use crate::replica::context::{StepContext, create_context};
use crate::types::{Epoch, ReplicaSet};

impl Replica {
    pub(in crate::replica) fn request_rollback_tolerance(
        &mut self,
        epoch: Epoch,
        tolerance: u8,
    ) -> OperatorResult {
        self.check_can_change(epoch)?;
        let next = self.create_membership_with_tolerance(tolerance)?;
        self.queue_membership(next);
        Ok(OperatorReply::ChangeMembership)
    }

    /// A value below the default is stored only if no voter, heard or not, can have a higher one.
    pub(super) fn propose_rollback_tolerance(&self) -> Option<Membership> {
        let tolerance = create_context!(self).get_rollback_tolerance();
        if self
            .consensus
            .get_membership()
            .find_rollback_tolerance()
            .is_some_and(|current| usize::from(current) > tolerance)
        {
            // This removes no protection, so it waits for no member.
            return self.check_tolerance_change(tolerance as u8).ok();
        }
        let are_all_heard = self.consensus.get_membership().get_members().iter().all(|member| {
            member.role == MemberRole::Standby
                || member.id == self.id
                || self.peers.get_heard().contains(member.id)
        });
        let is_due = self.consensus.get_membership().find_rollback_tolerance().is_none()
            && tolerance != DEFAULT_ROLLBACK_TOLERANCE
            && are_all_heard;
        is_due.then(|| self.create_membership_with_tolerance(tolerance as u8).ok())?
    }

    fn create_membership_with_tolerance(&self, tolerance: u8) -> Result<Membership, ChangeRefusal> {
        Membership::check_tolerance_limit(tolerance.into())?;
        let next = self.check_tolerance_change(tolerance)?;
        let writable =
            self.select_verified(|heartbeat| heartbeat.is_log_synced && !heartbeat.is_disk_stalled);
        next.check_tolerance_copies(
            combine_rollback_tolerances(&create_context!(self), usize::min),
            writable,
        )?;
        Ok(next)
    }

    /// Returns the next membership with the same members and `tolerance`, unless the cluster could not enter it.
    fn check_tolerance_change(&self, tolerance: u8) -> Result<Membership, ChangeRefusal> {
        let members = self.consensus.get_membership().get_members().to_vec();
        let next =
            self.check_change(members, self.consensus.get_membership().get_version(), false)?;
        Ok(MembershipRecord { rollback_tolerance: Some(tolerance), ..next.into() }.try_into()?)
    }
}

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

impl StepContext<'_> {
    pub(in crate::replica) fn get_rollback_tolerance(&self) -> usize {
        combine_rollback_tolerances(self, usize::max).min(MAX_ROLLBACK_TOLERANCE)
    }
}

/// Returns the stored value, or else the known configured values, reduced with `combine`.
fn combine_rollback_tolerances(context: &StepContext, combine: fn(usize, usize) -> usize) -> usize {
    let configured = context
        .peers
        .iter_heard()
        .map(|(_, heartbeat)| heartbeat.configured_rollback_tolerance.into());
    let combine_all = || configured.fold(context.config.rollback_tolerance, combine);
    context
        .consensus
        .get_membership()
        .find_rollback_tolerance()
        .map_or_else(combine_all, usize::from)
}
