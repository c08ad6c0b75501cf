//! Which evidence a set of voters accepts, and whether they are a quorum.

use vsrlog_format::message::RecoveryState;
use vsrlog_format::quorum::{VoteConditions, VoteSummary};
use vsrlog_format::types::{Epoch, ReplicaId, ReplicaSet};

use super::state::{Evidence, Phase, State};
use super::{ResumptionModel, ResumptionRule as Rule};

impl ResumptionModel {
    fn get_conditions(&self, evidence: Evidence, epoch: u8) -> VoteConditions {
        let evidence_epoch = match epoch.saturating_sub(evidence.epoch) {
            1 if !self.has_rule(Rule::PreviousQuorum) => epoch,
            2.. if !self.has_rule(Rule::EvidenceExpires) => epoch - 1,
            _ => evidence.epoch,
        };
        let required_peers = evidence.required_peer.into_iter().collect();
        VoteConditions { epoch: Epoch(evidence_epoch.into()), required_peers }
    }

    /// Returns the evidence that `id` still claims in `epoch` once it has the admissions of `replicas`.
    pub(super) fn find_claimed_evidence(
        &self,
        state: &State,
        id: ReplicaId,
        epoch: u8,
        replicas: ReplicaSet,
    ) -> Option<Evidence> {
        let evidence = state.replicas[id.to_index()].evidence?;
        // In the worst case it has heard every replica that does not refute the evidence.
        let heard_replicas = self.select_replicas(state, |state| {
            !state.disk.is_empty
                && (state.disk.admissions[id.to_index()] <= evidence.admission
                    || !self.has_rule(Rule::LatestAdmission))
        });
        let conditions = self.get_conditions(evidence, epoch);
        let is_checked = conditions.epoch == Epoch(epoch.into())
            || self.get_membership(epoch).are_conditions_met(conditions, heard_replicas)
            || !self.has_rule(Rule::HeardBeforeAdmission);
        (is_checked && replicas.0 & !heard_replicas.0 == 0).then_some(evidence)
    }

    /// Returns the `voters` that the evidence or the shutdown marker of one of them requires.
    pub(super) fn select_required_peers(&self, state: &State, voters: ReplicaSet) -> ReplicaSet {
        let find_required_peer = |id: ReplicaId| {
            let replica = &state.replicas[id.to_index()];
            replica.evidence.or(replica.disk.shutdown_marker)?.required_peer
        };
        voters.iter().filter_map(find_required_peer).filter(|&peer| voters.contains(peer)).collect()
    }

    /// Returns whether `voters` start a view of `epoch` without the logs of `excluded`, if the votes of `distrusted`
    /// count as unverified.
    pub(super) fn is_vote_quorum(
        &self,
        state: &State,
        epoch: u8,
        voters: ReplicaSet,
        excluded: ReplicaSet,
        distrusted: ReplicaSet,
    ) -> bool {
        let confirming = self.select_confirming(voters, excluded);
        let summarize_vote = |id: ReplicaId| {
            let replica = &state.replicas[id.to_index()];
            let evidence = self.find_claimed_evidence(state, id, epoch, confirming);
            let recovery_state = match evidence {
                _ if replica.phase == Phase::Verified => RecoveryState::Verified,
                _ if replica.is_trusted && !distrusted.contains(id) => RecoveryState::Trusted,
                Some(_) if !distrusted.contains(id) => RecoveryState::Resumed,
                _ => RecoveryState::Unverified,
            };
            let marker = (replica.disk.shutdown_marker)
                .filter(|_| replica.is_trusted && self.has_rule(Rule::TrustKeepsConditions));
            let evidence = evidence.or(marker).unwrap_or(Evidence { epoch, ..Default::default() });
            let conditions = self.get_conditions(evidence, epoch);
            VoteSummary {
                replica: id,
                recovery_state,
                conditions,
                head_epoch: Epoch(replica.disk.head_epoch.into()),
            }
        };
        let votes: Vec<VoteSummary> = voters.iter().map(summarize_vote).collect();
        let (weight, quorum) =
            self.get_membership(epoch).count_votes_excluding(votes.iter().copied(), excluded, 1);
        weight >= quorum
    }

    /// Returns the `voters` that exchange their admissions.
    pub(super) fn select_confirming(&self, voters: ReplicaSet, excluded: ReplicaSet) -> ReplicaSet {
        match self.has_rule(Rule::ExcludedPeerConfirms) {
            true => voters,
            false => ReplicaSet(voters.0 & !excluded.0),
        }
    }

    /// Returns the replicas that lack a promise on which a view of `epoch` with `voters` depends. A log that ends
    /// in `epoch` supersedes the promises of earlier epochs.
    pub(super) fn select_outdated(
        &self,
        state: &State,
        epoch: u8,
        voters: ReplicaSet,
    ) -> ReplicaSet {
        let has_head_in_epoch =
            self.select_replicas(state, |state| state.disk.head_epoch == epoch).0 & voters.0 != 0;
        self.select_replicas(state, |state| {
            !state.is_disk_current() && (state.promised_epoch >= epoch || !has_head_in_epoch)
        })
    }
}
