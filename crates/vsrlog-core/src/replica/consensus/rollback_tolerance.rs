//! The number of disks that may be silently rolled back at the same time: 1 by default, or 0.
//!
//! The next primary evaluates the votes, so a value that only some replicas have protects nothing. The
//! membership therefore stores it. Until it does, each replica uses the highest configured value that it
//! hears of, and the primary stores that value unless it is the default. It lowers a higher value of an earlier
//! release, which the host accepts only with an operator's consent.

use vsrlog_format::operator::{ChangeRefusal, OperatorReply, OperatorResult};
use vsrlog_format::quorum::{MemberRole, Membership, MembershipRecord};
use vsrlog_format::rollback_tolerance::{DEFAULT_ROLLBACK_TOLERANCE, MAX_ROLLBACK_TOLERANCE};
use vsrlog_format::types::Epoch;

use crate::replica::Replica;
use crate::replica::consensus::far_region::check_failover_unchanged;
use crate::replica::context::{StepContext, create_context};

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
        let next =
            MembershipRecord { rollback_tolerance: Some(tolerance), ..next.into() }.try_into()?;
        check_failover_unchanged(self.consensus.get_membership(), &next)?;
        Ok(next)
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
