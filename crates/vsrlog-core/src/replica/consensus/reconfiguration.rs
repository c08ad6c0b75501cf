//! The primary's part of a membership change: it checks the change, and appends its entry.
//!
//! Any committed membership is safe (see `epoch`). The checks protect durability and availability: the
//! new epoch needs both the old and the new voters to start, and there is no way back from it.
//!
//! The primary also proposes changes by itself. It demotes voters that nobody hears, promotes them
//! when they have synced the log again, and activates a state machine version that every replica
//! supports. A demotion keeps R, so the voters that commit it can also confirm it and commit after it.
//! It also keeps every quorum that could start a view before it (see [`vsrlog_format::quorum`]).

use std::time::Duration;

use vsrlog_format::message::{Heartbeat, RecoveryState};
use vsrlog_format::operator::OperatorResult;
use vsrlog_format::operator::{ChangeRefusal, MembershipChange, OperatorError, OperatorReply};
use vsrlog_format::quorum::{
    FirstView, MAX_REPLICA_COUNT, Member, MemberRole, Membership, MembershipRecord,
    select_tie_breakers,
};
use vsrlog_format::types::{Epoch, Instant, ReplicaId, ReplicaSet};

use crate::replica::action::TraceEvent;
use crate::replica::consensus::far_region::check_failover_unchanged;
use crate::replica::context::create_context;
use crate::replica::{Phase, Replica};

/// Automatic demotion leaves at least this many voters, which survive one more failure.
const MIN_VOTERS_AFTER_DEMOTION: usize = 4;

/// Fewer voters than this stop with the first failure.
const MIN_FAULT_TOLERANT_VOTERS: usize = 3;

/// When each member was last seen in two states. Every replica tracks this, so that a view change
/// does not restart the delays.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct MemberHealth {
    heard_at: [Instant; MAX_REPLICA_COUNT],
    unfit_at: [Instant; MAX_REPLICA_COUNT],
}

impl MemberHealth {
    /// Iterates over the replicas that this boot or one of its peers has heard within `duration` before `now`.
    pub(super) fn iter_heard_within(
        &self,
        now: Instant,
        duration: Duration,
    ) -> impl Iterator<Item = ReplicaId> {
        let times = (0..).map(ReplicaId).zip(self.heard_at);
        times.filter(move |&(_, time)| time > Instant(0) && now - time < duration).map(|(id, _)| id)
    }
}

impl Replica {
    pub(in crate::replica) fn request_membership_change(
        &mut self,
        change: MembershipChange,
    ) -> OperatorResult {
        self.check_can_change(change.epoch)?;
        let version = self.consensus.get_membership().get_version();
        let check = |is_waived| self.check_change(change.members.clone(), version, is_waived);
        let mut result = check(change.allows_single_point_of_failure);
        // `LowerDurability` comes last, so that `allows_fewer_copies` waives nothing else.
        if matches!(result, Ok(_) | Err(ChangeRefusal::LowerDurability { .. })) {
            let next = check(true)?;
            // An automatic demotion is exempt, because it follows the loss of the zone.
            if !change.allows_single_point_of_failure
                && let Some(zone) = find_newly_required_zone(self.consensus.get_membership(), &next)
            {
                return Err(ChangeRefusal::ZoneRequired { zone }.into());
            }
            self.state.check_history_copies(&create_context!(self), &next, &change)?;
            if change.allows_fewer_copies {
                result = Ok(next);
            }
        }
        let next = result?;
        self.state.check_removal_is_verified(&create_context!(self), &next, &change)?;
        self.queue_membership(next);
        Ok(OperatorReply::ChangeMembership)
    }

    /// Fails unless this replica can end the `expected` epoch now.
    pub(super) fn check_can_change(&self, expected: Epoch) -> Result<(), OperatorError> {
        if !self.consensus.is_primary() {
            return Err(OperatorError::NotPrimary {
                replica: self.id,
                view: self.consensus.get_view(),
            });
        }
        let actual = self.consensus.get_membership().get_epoch();
        if expected != actual {
            return Err(ChangeRefusal::WrongEpoch { expected, actual }.into());
        }
        if self.can_reconfigure() { Ok(()) } else { Err(ChangeRefusal::Busy.into()) }
    }

    fn can_reconfigure(&self) -> bool {
        matches!(self.consensus.get_phase(), Phase::Primary(primary) if primary.admission.can_reconfigure(&create_context!(self)))
            && self.consensus.get_recovery_state() == RecoveryState::Verified
            && !self.state.get_disk_space().is_log_full()
            && !self.is_failover_delayed()
    }

    pub(in crate::replica) fn queue_membership(&mut self, next: Membership) {
        if let Some(primary) = self.consensus.find_primary_mut() {
            primary.admission.queue_membership(next);
        }
    }

    /// Returns the verified linked replicas, this one included, that satisfy `predicate`.
    pub(super) fn select_verified(&self, predicate: impl Fn(&Heartbeat) -> bool) -> ReplicaSet {
        let own_heartbeat = self.describe_self();
        (self.peers.iter_linked().chain([(self.id, &own_heartbeat)]))
            .filter(|(_, heartbeat)| {
                heartbeat.recovery_state == RecoveryState::Verified && predicate(heartbeat)
            })
            .map(|(replica, _)| replica)
            .collect()
    }

    /// The rule for every promotion. A voter only acknowledges and votes, so it needs the log synced, and
    /// not applied.
    pub(super) fn find_promotable_replicas(&self) -> ReplicaSet {
        let replicas = self.select_verified(|heartbeat| {
            heartbeat.is_log_synced && heartbeat.has_space && !heartbeat.is_disk_slow
        });
        // A replica in an earlier view has measured itself against another primary.
        let is_in_view = |id| {
            id == self.id
                || self.peers.find_heartbeat_in_view(id, self.consensus.get_view()).is_some()
        };
        replicas.iter().filter(|&replica| is_in_view(replica)).collect()
    }

    /// Returns the next membership, unless the cluster could not continue with it.
    pub(super) fn check_change(
        &self,
        members: Vec<Member>,
        version: u32,
        allows_single_point_of_failure: bool,
    ) -> Result<Membership, ChangeRefusal> {
        let current = self.consensus.get_membership();
        let (epoch, previous_voters) = (Epoch(current.get_epoch().0 + 1), current.get_voters());
        let record = MembershipRecord {
            epoch,
            version,
            tie_breakers: select_tie_breakers(&members),
            previous_tie_breakers: current.get_tie_breakers(),
            members,
            previous_voters,
            first_view: FirstView::Next,
            rollback_tolerance: current.find_rollback_tolerance(),
            far_region: current.find_far_region(),
            promoted_epoch: current.find_promoted_epoch(),
        };
        let next = Membership::try_from(record.clone())?;
        check_failover_unchanged(current, &next)?;
        let promotable = self.find_promotable_replicas();
        for member in next.get_members() {
            let replica = member.id;
            let is_moved =
                |other: &Member| (other.zone, &other.address) != (member.zone, &member.address);
            if current.find_member(replica).is_some_and(is_moved) {
                return Err(ChangeRefusal::MovedMember { replica });
            } else if next.is_voter(replica)
                && !current.is_voter(replica)
                && !promotable.contains(replica)
            {
                return Err(ChangeRefusal::NotReady { replica });
            }
        }
        // A full backup follows the log only while the primary refuses requests.
        let is_refusing = self.state.get_disk_space().find_space_refusal().is_some();
        let follows_log = |heartbeat: &Heartbeat| {
            !heartbeat.is_disk_full() || is_refusing && heartbeat.is_log_synced
        };
        let verified = self.select_verified(|_| true);
        let writable =
            self.select_verified(|heartbeat| !heartbeat.is_disk_slow && follows_log(heartbeat));
        let ending_quorum = if next.is_voter(self.id) {
            current.get_confirmation_quorum()
        } else {
            current.get_view_change_quorum()
        };
        let quorums = [
            (current, verified, current.get_view_change_quorum()),
            (current, writable, ending_quorum),
            (&next, writable, next.get_view_change_quorum().max(next.get_replication_quorum())),
        ];
        for (voters, replicas, required_count) in quorums {
            // A removed tie-breaker takes no part in the change.
            let live_count =
                voters.compute_weight(replicas.iter().filter(|&replica| next.contains(replica)));
            if live_count < required_count {
                let voters = voters.get_voters().iter().collect();
                return Err(ChangeRefusal::NoLiveQuorum { voters, live_count, required_count });
            }
        }
        if !allows_single_point_of_failure {
            check_fault_tolerance(current, &next)?;
            check_durability(current, &next)?;
        }
        let first_view = if next.is_voter(self.id) {
            FirstView::Continued { view: self.consensus.get_view(), primary: self.id }
        } else {
            let applied =
                self.select_verified(|heartbeat| !heartbeat.is_lagging && heartbeat.has_space);
            let linked_to_quorums = self.peers.iter_linked().filter(|&(id, heartbeat)| {
                let is_linked = |&replica: &ReplicaId| {
                    next.contains(replica) && (replica == id || heartbeat.linked.contains(replica))
                };
                quorums.iter().all(|&(voters, replicas, required_count)| {
                    voters.compute_weight(replicas.iter().filter(is_linked)) >= required_count
                })
            });
            let successor = (linked_to_quorums.map(|(id, _)| id))
                .filter(|&id| writable.contains(id) && next.is_voter(id))
                .min_by_key(|&replica| (!applied.contains(replica), !self.is_in_own_zone(replica)));
            FirstView::LedBy(successor.ok_or(ChangeRefusal::NoLinkedSuccessor)?)
        };
        Ok(MembershipRecord { first_view, ..record }.try_into()?)
    }

    pub(in crate::replica) fn advance_reconfiguration(&mut self) {
        if !self.actions.is_heartbeat_due() {
            return;
        }
        self.update_member_health();
        if !self.can_reconfigure() {
            return;
        }
        let proposal = (self
            .propose_promotion()
            .map(|membership| (membership, TraceEvent::PromotedVoter)))
        .or_else(|| {
            self.propose_demotion().map(|membership| (membership, TraceEvent::DemotedVoter))
        })
        .or_else(|| {
            self.propose_tie_breakers().map(|membership| (membership, TraceEvent::AddedTieBreakers))
        })
        .or_else(|| {
            self.propose_version().map(|membership| (membership, TraceEvent::ActivatedVersion))
        })
        .or_else(|| {
            self.propose_rollback_tolerance()
                .map(|membership| (membership, TraceEvent::StoredRollbackTolerance))
        });
        if let Some((next, event)) = proposal {
            self.trace_event(event);
            self.queue_membership(next);
        }
    }

    fn update_member_health(&mut self) {
        let (now, promotable) = (self.get_now(), self.find_promotable_replicas());
        let heard = (self.peers.iter_heard())
            .fold(self.peers.get_heard().0, |mask, (_, heartbeat)| mask | heartbeat.heard.0);
        for replica in (0..MAX_REPLICA_COUNT as u8).map(ReplicaId) {
            if ReplicaSet(heard).contains(replica) || replica == self.id {
                self.member_health.heard_at[replica.to_index()] = now;
            }
            if !promotable.contains(replica) {
                self.member_health.unfit_at[replica.to_index()] = now;
            }
        }
    }

    /// Gives `role` to as many of `replicas` as the checks allow, or returns `None` if that is none.
    fn assign_role(
        &self,
        replicas: impl Iterator<Item = ReplicaId>,
        role: MemberRole,
    ) -> Option<Membership> {
        let mut replicas: Vec<ReplicaId> = replicas.collect();
        while !replicas.is_empty() {
            let mut members = self.consensus.get_membership().get_members().to_vec();
            (members.iter_mut().filter(|member| replicas.contains(&member.id)))
                .for_each(|member| member.role = role);
            // A promotion only returns to the voters that an operator chose.
            let (version, is_promotion) =
                (self.consensus.get_membership().get_version(), role == MemberRole::Voter);
            if let Ok(next) = self.check_change(members, version, is_promotion)
                && (is_promotion || next.is_demotion_beneficial())
            {
                return Some(next);
            }
            replicas.pop();
        }
        None
    }

    /// Returns the members with `role` whose entry in `times` is older than `delay_ms`, if one is.
    /// Those that are halfway there are included, so that a zone changes in one step.
    fn select_overdue(
        &self,
        role: MemberRole,
        times: &[Instant],
        delay_ms: u64,
    ) -> impl Iterator<Item = ReplicaId> {
        let (now, delay) = (self.get_now(), Duration::from_millis(delay_ms));
        let members = self
            .consensus
            .get_membership()
            .get_members()
            .iter()
            .filter(move |member| member.role == role);
        let ages = members.map(move |member| (member.id, now - times[member.id.to_index()]));
        let is_due = ages.clone().any(|(_, age)| age >= delay);
        ages.filter(move |&(_, age)| is_due && age >= delay / 2).map(|(replica, _)| replica)
    }

    fn propose_promotion(&self) -> Option<Membership> {
        let (times, delay_ms) = (&self.member_health.unfit_at, self.config.promotion_delay_ms);
        self.assign_role(
            self.select_overdue(MemberRole::Demoted, times, delay_ms),
            MemberRole::Voter,
        )
    }

    fn propose_demotion(&self) -> Option<Membership> {
        let (times, delay_ms) = (&self.member_health.heard_at, self.config.demotion_timeout_ms);
        let max_count = self
            .consensus
            .get_membership()
            .get_voter_count()
            .saturating_sub(MIN_VOTERS_AFTER_DEMOTION);
        let voters = self.select_overdue(MemberRole::Voter, times, delay_ms);
        self.assign_role(
            voters.take(if delay_ms == 0 { 0 } else { max_count }),
            MemberRole::Demoted,
        )
    }

    /// Completes a demotion by release 0.1.0, which gave the demoted voters no joint vote.
    fn propose_tie_breakers(&self) -> Option<Membership> {
        let (members, version) = (
            self.consensus.get_membership().get_members(),
            self.consensus.get_membership().get_version(),
        );
        (self.consensus.get_membership().get_tie_breakers() != select_tie_breakers(members))
            .then(|| self.check_change(members.to_vec(), version, false).ok())?
    }

    /// A silent member holds the version back, because it may be running the old binary.
    fn propose_version(&self) -> Option<Membership> {
        let members = self.consensus.get_membership().get_members();
        let find_version = |member: &Member| match self.peers.find_heartbeat(member.id) {
            Some(heartbeat) => heartbeat.supported_version,
            None if member.id == self.id => u32::MAX,
            None => 0,
        };
        let version =
            members.iter().map(find_version).fold(self.epochs.supported_version, u32::min);
        (version > self.consensus.get_membership().get_version())
            .then(|| self.check_change(members.to_vec(), version, false).ok())?
    }
}

/// Refuses a change that makes one replica or one zone a single point of failure.
fn check_fault_tolerance(current: &Membership, next: &Membership) -> Result<(), ChangeRefusal> {
    if next.get_voter_count() < current.get_voter_count().min(MIN_FAULT_TOLERANT_VOTERS) {
        Err(ChangeRefusal::TooFewVoters { voters: next.get_voters().iter().collect() })
    } else if next.has_zone_majority() && !current.has_zone_majority()
        || can_reach_zone_majority(next) && !can_reach_zone_majority(current)
    {
        Err(ChangeRefusal::ZoneMajority)
    } else if requires_all_voters(next) && !requires_all_voters(current) {
        Err(ChangeRefusal::AllVotersRequired { voter_count: next.get_voter_count() })
    } else {
        Ok(())
    }
}

/// Returns whether a zone has a majority of the voters once its demoted voters are promoted, which
/// happens without a check.
fn can_reach_zone_majority(membership: &Membership) -> bool {
    let members = membership.get_members().iter();
    members.clone().any(|&Member { zone, .. }| {
        let inside = members
            .clone()
            .filter(|member| member.zone == zone && member.role != MemberRole::Standby);
        let outside = members
            .clone()
            .filter(|member| member.zone != zone && member.role == MemberRole::Voter);
        inside.count() > outside.count()
    })
}

/// Returns a zone that `next` requires although `current` requires none, either now or once the demoted voters of both
/// have returned.
fn find_newly_required_zone(current: &Membership, next: &Membership) -> Option<u8> {
    let promote_demoted = |membership: &Membership| {
        let mut members = membership.get_members().to_vec();
        (members.iter_mut().filter(|member| member.role == MemberRole::Demoted))
            .for_each(|member| member.role = MemberRole::Voter);
        // Promotions beyond the largest number of voters never happen.
        Membership::from_members(Epoch(0), members).unwrap_or_else(|_| membership.clone())
    };
    let find_zone = |current: &Membership, next: &Membership| {
        find_required_zone(next).filter(|_| find_required_zone(current).is_none())
    };
    find_zone(current, next)
        .or_else(|| find_zone(&promote_demoted(current), &promote_demoted(next)))
}

/// Returns a zone without which the other voters cannot start a view or cannot commit.
fn find_required_zone(membership: &Membership) -> Option<u8> {
    let quorum = membership.get_replication_quorum().max(membership.get_view_change_quorum());
    let members = membership.get_members().iter();
    members.clone().map(|member| member.zone).find(|&zone| {
        let others = members.clone().filter(|member| member.zone != zone);
        membership.count_voters(others.map(|member| member.id)) < quorum
    })
}

fn requires_all_voters(membership: &Membership) -> bool {
    membership.get_replication_quorum() == membership.get_voter_count()
}

/// Refuses a change of the voters after which a reply proves less than it does now, or less than it
/// would if no voter were demoted.
fn check_durability(current: &Membership, next: &Membership) -> Result<(), ChangeRefusal> {
    let actual = next.get_durability();
    let unmet = [current.get_durability(), next.get_configured_durability()]
        .into_iter()
        .find(|&expected| next.get_voters() != current.get_voters() && actual.is_below(expected));
    unmet.map_or(Ok(()), |expected| Err(ChangeRefusal::LowerDurability { expected, actual }))
}
