//! The bound on what a failover to the [far region](vsrlog_format::far_region) loses, and the failover.
//!
//! Far standbys acknowledge like voters. An op is *kept* once it has committed, and a majority of them has acknowledged
//! it and the `ViewStart` entry in one view. By the argument for commits, every view of those standbys then contains it.
//!
//! - A far standby commits only kept ops. A failover is therefore an ordinary view change among the far standbys.
//! - A primary admits no request beyond the last kept op plus `max_lag_ops`. If that is 0, only kept ops commit.
//!
//! Those rules use no clock. A lease additionally ends the admissions and reads of a partitioned primary before the far
//! region begins to serve. See `journal/far-region.md`.

use std::time::Duration;

use vsrlog_format::far_region::FarRegion;
use vsrlog_format::message::RecoveryState;
use vsrlog_format::operator::{ChangeRefusal, OperatorError, OperatorReply, OperatorResult};
use vsrlog_format::quorum::{Membership, MembershipRecord};
use vsrlog_format::types::{Epoch, Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::Replica;
use crate::replica::consensus::normal::Primary;
use crate::replica::context::{StepContext, create_context};
use crate::replica::status::WaitReason;

/// A primary serves for this long after a majority of the far standbys was last in its generation.
const LEASE_DURATION: Duration = Duration::from_secs(2);
/// The promoted standbys wait for this long, which covers clock rates that differ by half.
const FAILOVER_DELAY: Duration = Duration::from_secs(3);

/// What the far region allows a primary.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct FarRegionLimits {
    /// Whether the primary lacks the lease, or the old site may still have it.
    is_suspended: bool,
    /// The last op that it may admit.
    op_limit: Option<OpNumber>,
    /// The last op that a failover is known to keep, and since when admissions or commits have waited for a later one.
    kept_op: Option<OpNumber>,
    waiting_since: Option<Instant>,
    /// After an operator's request to detach the far region, commits do not wait for it until this time. Admissions
    /// pause meanwhile, because the request may fail.
    detach_deadline: Option<Instant>,
}

impl Replica {
    /// Returns the op up to which a majority of `region` has synced the log of the current view, or 0 before that
    /// includes the `ViewStart` entry.
    fn find_far_op(&self, region: &FarRegion) -> OpNumber {
        let op = region.find_majority_value(|replica| self.acknowledgements.get_op(replica));
        let has_start =
            self.consensus.find_view_start().is_some_and(|(start, _)| op >= start.view_start_op);
        if has_start { op } else { OpNumber(0) }
    }

    /// Returns the last op that the acknowledgements of the voters may commit.
    pub(super) fn compute_commit_limit(&self) -> OpNumber {
        let is_detaching = self
            .consensus
            .find_primary()
            .is_some_and(|primary| primary.far_limits.detach_deadline.is_some());
        match self.consensus.get_membership().find_far_region() {
            Some(region) if region.max_lag_ops == 0 && !is_detaching => self.find_far_op(&region),
            _ => OpNumber(u64::MAX),
        }
    }

    /// Advances the commit number of a far standby over the kept ops.
    pub(super) fn learn_kept_ops(&mut self) {
        if let Some(region) = self.consensus.get_membership().find_far_region() {
            self.consensus.learn_kept_op(self.find_far_op(&region));
        }
    }

    fn has_far_lease(&self, region: &FarRegion) -> bool {
        // An echo is a time of this replica's clock, and precedes the sending of its heartbeat.
        let find_lease_end = |replica| {
            let (heartbeat, _) = self.peers.find_last_heartbeat(replica)?;
            (heartbeat.echo_boot_id == self.boot_id
                && heartbeat.recovery_state == RecoveryState::Verified)
                .then(|| heartbeat.echo + LEASE_DURATION)
        };
        region.find_majority_value(find_lease_end) > Some(self.clock.get_machine_time().monotonic)
    }

    /// Returns whether this far standby may have voted in a failover and forgotten that. It stays unverified until other
    /// standbys that intersect every view-change quorum have answered this boot in its generation.
    pub(super) fn may_have_forgotten_failover(&self) -> bool {
        let membership = self.consensus.get_membership();
        let Some(region) =
            membership.find_far_region().filter(|_| membership.is_far_standby(self.id))
        else {
            return false;
        };
        let may_have_forgotten = match self.consensus.get_recovery_state() {
            RecoveryState::Empty => true,
            RecoveryState::Unverified => create_context!(self).get_rollback_tolerance() > 0,
            _ => false,
        };
        let has_answered = |&replica: &ReplicaId| {
            (self.peers.find_last_heartbeat(replica))
                .is_some_and(|(heartbeat, _)| heartbeat.echo_boot_id == self.boot_id)
        };
        let count = region.replicas.count_replicas();
        may_have_forgotten
            && region.replicas.iter().filter(has_answered).count()
                < count.div_ceil(2).min(count - 1)
    }

    /// Returns whether the lease of the old site may be valid. It ends with the votes for the first view.
    pub(super) fn is_failover_delayed(&self) -> bool {
        self.consensus.get_membership().is_failover_epoch()
            && (self.epochs.failover_view_seen_at)
                .is_none_or(|time| self.get_now() - time < FAILOVER_DELAY)
    }

    pub(in crate::replica) fn advance_far_region(&mut self) {
        let membership = self.consensus.get_membership();
        let region = membership.find_far_region();
        if membership.is_failover_epoch() && self.consensus.find_view_start().is_some() {
            let now = self.get_now();
            self.epochs.failover_view_seen_at.get_or_insert(now);
        }
        if !self.consensus.is_primary() {
            return;
        }
        let is_suspended =
            self.is_failover_delayed() || region.is_some_and(|region| !self.has_far_lease(&region));
        let (head_op, commit, now) =
            (self.consensus.get_head().op, self.consensus.get_commit(), self.get_now());
        let far_op = region.map(|region| self.find_far_op(&region));
        let kept_op = far_op.map(|op| op.min(commit));
        let op_limit = region.zip(kept_op).map(|(region, op)| region.compute_op_limit(op));
        let is_waiting =
            region.zip(far_op).is_some_and(|(region, far_op)| match region.max_lag_ops {
                0 => far_op <= commit && far_op < head_op,
                _ => far_op < commit && Some(head_op) >= op_limit,
            });
        if let Some(Primary { far_limits, .. }) = self.consensus.find_primary_mut() {
            let previous_start = far_limits.waiting_since.filter(|_| far_limits.kept_op == kept_op);
            let is_synchronous = region.is_some_and(|region| region.max_lag_ops == 0);
            let detach_deadline =
                far_limits.detach_deadline.filter(|&time| is_synchronous && now < time);
            *far_limits = FarRegionLimits {
                is_suspended,
                op_limit: detach_deadline.map_or(op_limit, |_| Some(OpNumber(0))),
                kept_op,
                waiting_since: is_waiting.then(|| previous_start.unwrap_or(now)),
                detach_deadline,
            };
        }
    }

    /// Returns the reason if the far region or a failover has stopped this primary.
    pub(in crate::replica) fn find_far_region_wait(&self) -> Option<WaitReason> {
        let FarRegionLimits { is_suspended, waiting_since, .. } =
            create_context!(self).get_far_limits();
        let is_stalled = waiting_since
            .is_some_and(|time| self.get_now() - time >= self.config.get_health_timeout());
        if is_suspended && self.is_failover_delayed() {
            Some(WaitReason::FailoverDelay)
        } else {
            (is_suspended || is_stalled).then_some(WaitReason::FarRegion)
        }
    }

    /// At the primary of a cluster with a far region, returns the number of committed ops that are not known to be kept.
    pub(in crate::replica) fn find_far_lag(&self) -> Option<u64> {
        let kept_op = self.consensus.find_primary()?.far_limits.kept_op?;
        // The acknowledgements of a new view count only from its `ViewStart` entry on.
        let kept_op = kept_op.max(create_context!(self).find_far_commit()?);
        Some(self.consensus.get_commit().count_since(kept_op))
    }

    /// Returns the last op before the last failover, while the view table of the log reaches back to it.
    pub(in crate::replica) fn find_failover_op(&self) -> Option<OpNumber> {
        let lowest_view = self.get_epoch().get_lowest_view();
        let runs = self.consensus.get_log().get_history().get_runs();
        let pair = runs
            .windows(2)
            .find(|pair| pair[0].view < lowest_view && lowest_view <= pair[1].view)?;
        Some(pair[1].first_op - 1)
    }

    /// Ends `epoch` with `replicas` as the far region. If they are empty, it detaches the far region.
    pub(in crate::replica) fn request_far_region(
        &mut self,
        epoch: Epoch,
        replicas: ReplicaSet,
        max_lag_ops: u64,
    ) -> OperatorResult {
        let current = self.consensus.get_membership().clone();
        let is_detaching = replicas == ReplicaSet(0);
        // Only the groups of a deployment sleep, and they would not renew the lease meanwhile.
        if self.config.sleeps_when_idle && !is_detaching {
            return Err(ChangeRefusal::FarRegionOfGroup.into());
        }
        let deadline = self.get_now() + self.config.get_health_timeout();
        // If commits wait for the far region, the checks below cannot pass before this.
        if is_detaching
            && epoch == current.get_epoch()
            && let Some(primary) = self.consensus.find_primary_mut()
        {
            primary.far_limits.detach_deadline = Some(deadline);
        }
        self.check_can_change(epoch)?;
        let attach_epoch = match current.find_far_region() {
            Some(region) if region.replicas == replicas => region.attach_epoch,
            Some(_) if !is_detaching => return Err(ChangeRefusal::FarRegionAttached.into()),
            _ => Epoch(epoch.0 + 1),
        };
        let next =
            self.check_change(current.get_members().to_vec(), current.get_version(), false)?;
        let far_region =
            (!is_detaching).then_some(FarRegion { replicas, max_lag_ops, attach_epoch });
        let next = Membership::try_from(MembershipRecord { far_region, ..next.into() })
            .map_err(ChangeRefusal::from)?;
        let promotable = self.find_promotable_replicas();
        if let Some(replica) = replicas.iter().find(|&replica| !promotable.contains(replica)) {
            return Err(ChangeRefusal::NotReady { replica }.into());
        }
        if let Some(region) = &far_region {
            self.state.check_far_history(&create_context!(self), region)?;
        }
        self.queue_membership(next);
        Ok(OperatorReply::ChangeMembership)
    }

    /// Enters the epoch in which the far region that `attach_epoch` attached has the voters.
    pub(in crate::replica) fn request_failover(&mut self, attach_epoch: Epoch) -> OperatorResult {
        let current = self.consensus.get_membership();
        if current.find_promoted_epoch() == Some(attach_epoch) {
            return Ok(OperatorReply::ChangeMembership);
        }
        let replica = self.id;
        let next = (current.create_failover_membership())
            .filter(|next| next.find_promoted_epoch() == Some(attach_epoch))
            .filter(|next| current.is_promoted_by(next, replica) && !self.epochs.is_joining)
            .filter(|next| self.consensus.get_view() < next.get_epoch().get_lowest_view())
            .ok_or(OperatorError::NotFarStandby { replica, attach_epoch })?;
        if self.consensus.get_head().epoch < attach_epoch {
            return Err(OperatorError::LogBeforeAttachment { replica, attach_epoch });
        }
        self.learn_membership(next, Default::default());
        Ok(OperatorReply::ChangeMembership)
    }
}

/// Fails if a failover from `next` would give another membership than one from `current`.
pub(super) fn check_failover_unchanged(
    current: &Membership,
    next: &Membership,
) -> Result<(), ChangeRefusal> {
    let is_unchanged = current.create_failover_membership() == next.create_failover_membership();
    is_unchanged.then_some(()).ok_or(ChangeRefusal::FarRegionAttached)
}

impl StepContext<'_> {
    fn get_far_limits(&self) -> FarRegionLimits {
        self.consensus.find_primary().map(|primary| primary.far_limits).unwrap_or_default()
    }

    /// Returns the last op that the far region allows this primary to admit.
    pub(in crate::replica) fn get_far_op_limit(&self) -> OpNumber {
        let FarRegionLimits { is_suspended, op_limit, .. } = self.get_far_limits();
        if is_suspended { OpNumber(0) } else { op_limit.unwrap_or(OpNumber(u64::MAX)) }
    }

    /// Returns whether this is a primary that must begin no read, because the other site may be serving.
    pub(in crate::replica) fn is_suspended_by_far_region(&self) -> bool {
        self.get_far_limits().is_suspended
    }

    /// Returns whether this primary waits for the far region, as any successor would.
    pub(in crate::replica) fn is_waiting_for_far_region(&self) -> bool {
        let FarRegionLimits { is_suspended, waiting_since, .. } = self.get_far_limits();
        is_suspended || waiting_since.is_some()
    }

    /// Returns the last known commit number of a majority of the far region. That majority cannot replace later entries
    /// with a checkpoint, so its lease on them does not expire.
    pub(in crate::replica) fn find_far_commit(&self) -> Option<OpNumber> {
        let region = self.consensus.get_membership().find_far_region()?;
        region
            .find_majority_value(|replica| Some(self.peers.find_last_heartbeat(replica)?.0.commit))
    }

    pub(in crate::replica) fn is_far_standby(&self, replica: ReplicaId) -> bool {
        self.consensus.get_membership().is_far_standby(replica)
    }
}
