//! The rules of `docs/membership-protocol.md` that are not quorum sizes (for those see `epochs`): what a
//! primary may propose, how a replica crosses an epoch boundary, and that an epoch stays ended.

use std::collections::{BTreeMap, BTreeSet};

use vsrlog_core::{ProtocolConfig, ReplicaStatus, WaitReason};
use vsrlog_format::entry::{Entry, EntryKind};
use vsrlog_format::message::{Message, Payload, RecoveryState, Role};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, MemberRole, Membership};
use vsrlog_format::types::{Epoch, ReplicaId, ReplicaSet, View};

use super::epochs::{CastVote, EpochChecker, Quorums};
use crate::network::Node;

/// Automatic demotion leaves at least this many voters.
const MIN_VOTERS_AFTER_DEMOTION: usize = 4;

#[derive(Clone, Copy, Default)]
struct ReplicaRecord {
    /// The epoch that the disk must hold at the next boot.
    synced_epoch: Epoch,
    /// Over all boots.
    has_been_verified: bool,
    max_head_view: View,
    max_supported_version: u32,
    /// The remaining fields describe the current boot.
    has_placeholder: bool,
    /// The highest epoch and view that had started before it.
    prior_epoch: Epoch,
    prior_view: View,
    /// The epoch and view at the last step at which it knew its membership.
    position: Option<(Epoch, View)>,
}

/// A started view.
struct ViewRecord {
    first_epoch: Epoch,
    last_epoch: Epoch,
    /// Whether its last entry is a `Reconfigure` entry.
    is_ending: bool,
}

pub(crate) struct ReconfigurationChecker {
    is_demotion_enabled: bool,
    rollback_tolerance: usize,
    replicas: [ReplicaRecord; MAX_REPLICA_COUNT],
    views: BTreeMap<View, ViewRecord>,
    /// The replicas that have confirmed each continued epoch.
    confirmations: BTreeMap<Epoch, ReplicaSet>,
    /// The epochs that an operator has asked to end even if that lowers durability.
    waived_epochs: BTreeSet<Epoch>,
}

impl ReconfigurationChecker {
    pub(super) fn new(config: &ProtocolConfig) -> Self {
        let (replicas, views, confirmations, waived_epochs) = Default::default();
        Self {
            is_demotion_enabled: config.demotion_timeout_ms > 0,
            rollback_tolerance: config.rollback_tolerance,
            replicas,
            views,
            confirmations,
            waived_epochs,
        }
    }

    pub(crate) fn record_waiver(&mut self, epoch: Epoch) {
        self.waived_epochs.insert(epoch);
    }

    /// Records a boot that found `epoch`.
    pub(crate) fn record_boot(&mut self, replica: ReplicaId, epoch: Epoch, is_empty: bool) {
        let record = &mut self.replicas[replica.to_index()];
        *record = ReplicaRecord {
            synced_epoch: epoch,
            has_placeholder: is_empty && epoch == Epoch(0),
            prior_epoch: self
                .views
                .values()
                .map(|record| record.last_epoch)
                .max()
                .unwrap_or_default(),
            prior_view: self.views.keys().next_back().copied().unwrap_or_default(),
            position: None,
            ..*record
        };
    }

    pub(super) fn get_synced_epoch(&self, replica: ReplicaId) -> Epoch {
        self.replicas[replica.to_index()].synced_epoch
    }

    pub(super) fn record_membership_issued(&mut self, replica: ReplicaId) {
        self.replicas[replica.to_index()].has_placeholder = false;
    }

    pub(super) fn record_membership_synced(&mut self, replica: ReplicaId, epoch: Epoch) {
        self.replicas[replica.to_index()].synced_epoch = epoch;
    }

    pub(super) fn check_message(&mut self, message: &Message, epochs: &EpochChecker) {
        let Message { sender, epoch, .. } = *message;
        let (name, record) = (Node::from(sender), &self.replicas[sender.to_index()]);
        assert!(
            !record.has_placeholder || matches!(message.payload, Payload::RequestMembership(_)),
            "{name} sends {:?} before it knows the membership",
            message.payload
        );
        if matches!(message.payload, Payload::ConfirmEpochOk(_)) {
            assert!(
                record.synced_epoch >= epoch,
                "{name} confirms epoch {epoch} before syncing it"
            );
            self.confirmations.entry(epoch).or_default().insert(sender);
        }
        if matches!(message.payload, Payload::RecoveryResponse(response) if response.head_op.0 > 0)
        {
            let has_started = self.views[&message.view].last_epoch >= epoch;
            assert!(has_started, "{name} answers a probe before epoch {epoch} has started");
        }
        if matches!(message.payload, Payload::DoViewChange(..)) {
            assert!(
                Some(message.view) > epochs.get_membership(epoch).find_continued_view(),
                "{name} votes in view {}, which started before epoch {epoch}",
                message.view
            );
            assert!(
                record.synced_epoch >= epoch,
                "{name} votes in epoch {epoch} before syncing it"
            );
            let may_vote = epochs.is_in_voting_set(epoch, sender);
            assert!(
                may_vote,
                "{name} votes in epoch {epoch} without being a current or past voter"
            );
        }
    }

    pub(super) fn check_status(&mut self, status: &ReplicaStatus, epochs: &EpochChecker) {
        let (name, record) = (Node::from(status.id), &mut self.replicas[status.id.to_index()]);
        record.max_supported_version = record.max_supported_version.max(status.supported_version);
        record.max_head_view = record.max_head_view.max(status.head.view);
        if status.wait_reason == Some(WaitReason::Membership) {
            return;
        }
        let (epoch, view) = (status.membership.get_epoch(), status.view);
        if let Some((old_epoch, old_view)) = record.position.replace((epoch, view)) {
            let may_keep_view = status.membership.find_continued_view() == Some(old_view);
            assert!(
                epoch == old_epoch || epoch > old_epoch && (view > old_view || may_keep_view),
                "{name} moves from epoch {old_epoch} view {old_view} to epoch {epoch} view {view}"
            );
        }
        assert!(
            status.role != Role::Primary || epochs.get_quorums(epoch).voters.contains(status.id),
            "{name} leads view {view} as a standby"
        );
        if status.standing == RecoveryState::Verified {
            record.has_been_verified = true;
            assert!(
                view >= record.prior_view && epoch >= record.prior_epoch,
                "{name} is verified in epoch {epoch} view {view}, although epoch {} and view {} had \
                 started before its boot",
                record.prior_epoch,
                record.prior_view
            );
        }
    }

    /// Checks an entry that `primary` has just created.
    pub(super) fn check_entry(&mut self, primary: ReplicaId, entry: &Entry, epochs: &EpochChecker) {
        let header = entry.get_header();
        let (epoch, view) = (header.epoch, header.view);
        if header.kind == EntryKind::ViewStart {
            let record = ViewRecord { first_epoch: epoch, last_epoch: epoch, is_ending: false };
            self.views.insert(view, record);
        }
        let record = self.views.get_mut(&view).expect("a view begins with ViewStart");
        assert!(
            record.is_ending == (header.kind == EntryKind::EpochStart),
            "view {view} appends {:?}, and EpochStart must be exactly the entry after Reconfigure",
            header.kind
        );
        (record.last_epoch, record.is_ending) = (epoch, header.kind == EntryKind::Reconfigure);
        match header.kind {
            EntryKind::Reconfigure => {
                let next = Membership::decode(entry.get_body()).expect("the body is a membership");
                return self.check_proposal(primary, view, epochs.get_membership(epoch), &next);
            }
            EntryKind::EpochStart => self.check_continuation(primary, epoch, epochs),
            EntryKind::ViewStart => {}
            _ => return,
        }
        let is_ordered = self
            .views
            .values()
            .flat_map(|record| [record.first_epoch, record.last_epoch])
            .is_sorted();
        assert!(is_ordered, "view {view} of epoch {epoch} is out of order with other epochs");
    }

    /// Checks that a majority or a replication quorum of the previous voters has left its epoch.
    fn check_continuation(&self, primary: ReplicaId, epoch: Epoch, epochs: &EpochChecker) {
        let mut confirmed = self.confirmations.get(&epoch).copied().unwrap_or_default();
        if self.replicas[primary.to_index()].synced_epoch >= epoch {
            confirmed.insert(primary);
        }
        let previous = epochs.get_quorums(Epoch(epoch.0 - 1));
        assert!(
            2 * previous.compute_weight(confirmed) > previous.get_total_weight()
                || previous.is_replication_quorum(confirmed),
            "epoch {epoch} starts with only the confirmations {confirmed:?}"
        );
    }

    /// Checks that only an operator who accepts it lowers the copies or the zones of a reply.
    fn check_durability(&self, current: &Membership, next: &Membership) {
        let is_demotion = current.get_voters().iter().any(|id| next.is_demoted(id));
        let [before, after] = [current, next].map(|membership| {
            let quorums = Quorums::new(membership);
            let zones: BTreeSet<_> =
                quorums.voters.iter().map(|id| membership.find_zone(id)).collect();
            (quorums.replication_quorum, zones.len().min(2))
        });
        assert!(
            after.0 >= before.0 && after.1 >= before.1
                || !is_demotion && self.waived_epochs.contains(&current.get_epoch()),
            "epoch {} lowers the copies and zones of a reply from {before:?} to {after:?}",
            next.get_epoch()
        );
    }

    fn check_proposal(
        &self,
        primary: ReplicaId,
        view: View,
        current: &Membership,
        next: &Membership,
    ) {
        self.check_durability(current, next);
        let epoch = next.get_epoch();
        check_demotion(current, next, self.rollback_tolerance);
        let has_weight = |&id: &ReplicaId| {
            [current, next].iter().any(|membership| Quorums::new(membership).has_weight(id))
        };
        let voting_set = next.iter_replicas().filter(has_weight).collect();
        assert!(next.get_voting_set() == voting_set, "epoch {epoch} has wrong previous voters");
        for member in next.get_members() {
            let (name, record) = (Node::from(member.id), &self.replicas[member.id.to_index()]);
            let previous = current.find_member(member.id);
            assert!(
                previous.is_none_or(
                    |other| (other.zone, &other.address) == (member.zone, &member.address)
                ),
                "epoch {epoch} moves {name}"
            );
            match (previous.map(|member| member.role), member.role) {
                (Some(MemberRole::Voter), MemberRole::Demoted) => assert!(
                    self.is_demotion_enabled
                        && member.id != primary
                        && next.get_voter_count() >= MIN_VOTERS_AFTER_DEMOTION
                        && (!next.has_zone_majority() || current.has_zone_majority()),
                    "epoch {epoch} may not demote {name}: {next:?}"
                ),
                (Some(MemberRole::Voter), _) => {}
                (role, MemberRole::Voter) => assert!(
                    role.is_some() && record.has_been_verified && record.max_head_view >= view,
                    "epoch {epoch} promotes {name}, which has not caught up as a standby"
                ),
                _ => {}
            }
            assert!(
                next.get_version() == current.get_version()
                    || member.role == MemberRole::Standby
                    || record.max_supported_version >= next.get_version(),
                "epoch {epoch} activates version {}, which {name} has never had",
                next.get_version()
            );
        }
    }
}

/// Checks that a demotion stops no group of replicas that could start a view and commit if no voter were
/// demoted, whether they are all verified or all unverified.
fn check_demotion(current: &Membership, next: &Membership, rollback_tolerance: usize) {
    if !current.get_voters().iter().any(|id| next.is_demoted(id)) {
        return;
    }
    let mut members = next.get_members().to_vec();
    members.retain(|member| member.role != MemberRole::Standby);
    members.iter_mut().for_each(|member| member.role = MemberRole::Voter);
    // An operator may have added so many voters that the demoted ones cannot all return.
    let Ok(fixed) = Membership::from_members(Epoch(0), members) else { return };
    let (before, after, all) = (Quorums::new(&fixed), Quorums::new(next), fixed.get_voters().0);
    for group in std::iter::successors(Some(all), |mask| Some(mask.checked_sub(1)? & all)) {
        for recovery_state in [RecoveryState::Verified, RecoveryState::Unverified] {
            let create_vote = |replica| CastVote { replica, recovery_state, head_epoch: Epoch(0) };
            let votes: Vec<_> = ReplicaSet(group).iter().map(create_vote).collect();
            let can_continue = |quorums: Quorums| {
                quorums.is_replication_quorum(ReplicaSet(group))
                    && quorums.is_vote_quorum(&votes, rollback_tolerance)
            };
            assert!(
                can_continue(after) || !can_continue(before),
                "epoch {} stops the {recovery_state:?} replicas {:?}, which would continue without a demotion",
                next.get_epoch(),
                ReplicaSet(group)
            );
        }
    }
}
