//! The number of disks that may be silently rolled back at the same time.
//!
//! The next primary judges the votes, so a value that only some replicas have protects nothing. The
//! membership therefore stores it. Until it does, each replica uses the highest configured value that it
//! hears of, and the primary stores that value unless it is the default.

use super::Replica;
use crate::config::DEFAULT_ROLLBACK_TOLERANCE;
use crate::operator::{ChangeRefusal, OperatorReply, OperatorResult};
use crate::quorum::{MemberRole, Membership, MembershipRecord};
use crate::types::Epoch;

impl Replica {
    pub(super) fn get_rollback_tolerance(&self) -> usize {
        let configured =
            self.peers.iter_heard().map(|(_, it)| it.configured_rollback_tolerance.into());
        let find_highest = || configured.fold(self.config.rollback_tolerance, usize::max);
        self.membership.find_rollback_tolerance().map_or_else(find_highest, usize::from)
    }

    pub(super) fn request_rollback_tolerance(
        &mut self,
        epoch: Epoch,
        tolerance: u8,
    ) -> OperatorResult {
        self.check_can_change(epoch)?;
        let next = self.create_membership_with_tolerance(tolerance)?;
        let previous = self
            .membership
            .find_rollback_tolerance()
            .map_or(DEFAULT_ROLLBACK_TOLERANCE, usize::from);
        let required_count = next.get_tolerance_change_quorum(previous, tolerance.into());
        let live_count = next.compute_weight(self.select_verified(|it| !it.is_disk_stalled).iter());
        if live_count < required_count {
            let voters = next.get_voters().iter().collect();
            return Err(ChangeRefusal::NoLiveQuorum { voters, live_count, required_count }.into());
        }
        self.queue_membership(next);
        Ok(OperatorReply::ChangeMembership)
    }

    /// A value below the default is stored only if no voter, heard or not, can have a higher one.
    pub(super) fn propose_rollback_tolerance(&self) -> Option<Membership> {
        let tolerance = self.get_rollback_tolerance();
        let are_all_heard = self.membership.get_members().iter().all(|it| {
            it.role == MemberRole::Standby
                || it.id == self.id
                || self.peers.get_heard().contains(it.id)
        });
        let is_due = self.membership.find_rollback_tolerance().is_none()
            && tolerance != DEFAULT_ROLLBACK_TOLERANCE
            && (tolerance > DEFAULT_ROLLBACK_TOLERANCE || are_all_heard);
        is_due.then(|| self.create_membership_with_tolerance(tolerance as u8).ok())?
    }

    fn create_membership_with_tolerance(&self, tolerance: u8) -> Result<Membership, ChangeRefusal> {
        let members = self.membership.get_members().to_vec();
        let next = self.check_change(members, self.membership.get_version(), false)?;
        Ok(MembershipRecord { rollback_tolerance: Some(tolerance), ..next.into() }.try_into()?)
    }
}
