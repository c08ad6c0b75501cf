//! The steps of the model of resumption.

use vsrlog_format::types::{ReplicaId, ReplicaSet};

use super::state::{Admissions, Disk, Evidence, Phase, ReplicaState, State};
use super::{ResumptionModel, ResumptionRule as Rule};
use crate::model::search::DescribeStep;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Machine {
    Same,
    Rebooted,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DiskChoice {
    Same,
    Snapshot,
    Erased,
    /// The same disk, with `--trust-disk`.
    Trusted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LocalStep {
    TakeSnapshot,
    Promise,
    /// Syncs an entry of the latest epoch, without any admission.
    FollowEpoch,
    Verify,
    ShutDown {
        required_peer: Option<ReplicaId>,
    },
    Restart(Machine, DiskChoice),
}

/// The replicas that admit boots.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Quorum {
    /// The `excluded` ones of the `voters` confirm and are admitted, but the view ignores their logs.
    ViewChange {
        epoch: u8,
        voters: ReplicaSet,
        excluded: ReplicaSet,
    },
    Recovery {
        id: ReplicaId,
        responders: ReplicaSet,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Local(ReplicaId, LocalStep),
    Admit(Quorum),
    /// The admission of `id` reaches only `peer`.
    AbortAdmission {
        quorum: Quorum,
        id: ReplicaId,
        peer: ReplicaId,
    },
    /// These replicas confirm the next epoch to the primary.
    ContinueView(ReplicaSet),
}

fn iter_subsets(set: ReplicaSet) -> impl Iterator<Item = ReplicaSet> {
    (1..=set.0).filter(move |subset| subset & !set.0 == 0).map(ReplicaSet)
}

impl ResumptionModel {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let verified = self.select_replicas(state, |state| state.phase == Phase::Verified);
        let mut add_admissions = |quorum, admitted: ReplicaSet, peers: ReplicaSet| {
            steps.push(Step::Admit(quorum));
            for id in admitted.iter().filter(|_| !state.has_aborted_admission) {
                steps.extend(peers.iter().map(|peer| Step::AbortAdmission { quorum, id, peer }));
            }
        };
        let last_epoch = (state.epoch + 1).min(self.memberships.len() as u8 - 1);
        for epoch in 0..=last_epoch {
            let membership = self.get_membership(epoch);
            let running = self.select_replicas(state, |state| {
                state.phase != Phase::Stopped
                    && !state.disk.is_empty
                    && state.disk.head_epoch <= epoch
            });
            for voters in iter_subsets(ReplicaSet(running.0 & membership.get_voting_set().0)) {
                if membership.compute_weight(voters.iter()) < membership.get_view_change_quorum() {
                    continue;
                }
                let required_peers = self.select_required_peers(state, voters);
                for excluded in iter_subsets(required_peers).chain([ReplicaSet::default()]) {
                    if self.is_vote_quorum(state, epoch, voters, excluded, ReplicaSet::default()) {
                        add_admissions(
                            Quorum::ViewChange { epoch, voters, excluded },
                            ReplicaSet(voters.0 & !verified.0),
                            voters,
                        );
                    }
                }
            }
        }
        let membership = self.get_membership(state.epoch);
        let iter_verified_sets = |weight| {
            let replicas = verified.iter().filter(|&id| membership.has_weight(id)).collect();
            iter_subsets(replicas)
                .filter(move |replicas| membership.compute_weight(replicas.iter()) == weight)
        };
        for id in self.select_replicas(state, |state| state.phase == Phase::Started).iter() {
            for responders in iter_verified_sets(membership.get_recovery_quorum()) {
                add_admissions(
                    Quorum::Recovery { id, responders },
                    [id].into_iter().collect(),
                    responders,
                );
            }
        }
        if state.epoch < last_epoch {
            steps.extend(
                iter_verified_sets(membership.get_confirmation_quorum()).map(Step::ContinueView),
            );
        }
        for id in membership.iter_replicas() {
            self.list_local_steps(state, id, &mut |step| steps.push(Step::Local(id, step)));
        }
    }

    fn list_local_steps(&self, state: &State, id: ReplicaId, emit: &mut dyn FnMut(LocalStep)) {
        let replica = &state.replicas[id.to_index()];
        if replica.phase == Phase::Verified && replica.disk.head_epoch < state.epoch {
            emit(LocalStep::FollowEpoch);
        }
        match replica.phase {
            Phase::Verified if replica.can_restart => emit(LocalStep::Promise),
            Phase::Admitted => emit(LocalStep::Verify),
            _ => {}
        }
        if !replica.can_restart || state.restart_count == self.options.max_restart_count {
            return;
        }
        emit(LocalStep::TakeSnapshot);
        if let Some(evidence) = self.find_marker_evidence(replica, id) {
            let membership = self.get_membership(evidence.epoch);
            if membership.get_total_weight().is_multiple_of(2)
                || evidence.required_peer.is_some()
                || !self.has_rule(Rule::RequiredPeer)
            {
                emit(LocalStep::ShutDown { required_peer: evidence.required_peer });
            } else {
                let peers = membership.get_voters().iter().filter(|&peer| peer != id);
                peers.for_each(|peer| emit(LocalStep::ShutDown { required_peer: Some(peer) }));
            }
        }
        let can_roll_back = !self.has_rule(Rule::RollbackLimit)
            || self
                .select_replicas(state, |state| state.is_rolled_back)
                .iter()
                .all(|replica| replica == id);
        let can_trust =
            replica.is_disk_current() && !replica.is_rolled_back && !replica.disk.is_empty;
        for (disk, is_allowed) in [
            (DiskChoice::Same, true),
            (DiskChoice::Snapshot, can_roll_back),
            (DiskChoice::Erased, true),
            (DiskChoice::Trusted, can_trust),
        ] {
            if is_allowed {
                let machines = [Machine::Same, Machine::Rebooted, Machine::Other];
                machines.into_iter().for_each(|machine| emit(LocalStep::Restart(machine, disk)));
            }
        }
    }

    fn find_marker_evidence(&self, replica: &ReplicaState, id: ReplicaId) -> Option<Evidence> {
        let Disk { admissions, head_epoch: epoch, is_empty, .. } = replica.disk;
        let unproven =
            Evidence { admission: admissions[id.to_index()], epoch, required_peer: None };
        let is_allowed = !self.has_rule(Rule::MarkerNeedsEvidence) && !is_empty;
        replica
            .evidence
            .or(is_allowed.then_some(unproven))
            .filter(|_| replica.phase != Phase::Stopped)
    }

    pub(super) fn apply_step(&self, state: &State, step: Step) -> State {
        let mut next = *state;
        match step {
            Step::Local(id, step) => self.apply_local_step(&mut next, id, step),
            Step::Admit(quorum) => self.admit_boots(&mut next, quorum, None),
            Step::AbortAdmission { quorum, id, peer } => {
                self.admit_boots(&mut next, quorum, Some((id, peer)))
            }
            Step::ContinueView(replicas) => {
                let admissions = state.merge_admissions(replicas, state.primary_admissions);
                self.sync_quorum(&mut next, replicas, admissions, state.epoch + 1);
            }
        }
        next
    }

    fn apply_local_step(&self, state: &mut State, id: ReplicaId, step: LocalStep) {
        let replica = &mut state.replicas[id.to_index()];
        match step {
            LocalStep::TakeSnapshot => replica.snapshot = replica.disk,
            LocalStep::Promise => replica.make_promise(),
            LocalStep::FollowEpoch => {
                replica.disk.head_epoch = state.epoch;
                replica.make_promise();
            }
            LocalStep::Verify => {
                (replica.phase, replica.is_rolled_back) = (Phase::Verified, false);
                replica.is_trusted = false;
                let version = replica.promised_version;
                replica.disk =
                    Disk { version, shutdown_marker: None, is_empty: false, ..replica.disk };
                replica.make_promise();
            }
            LocalStep::ShutDown { required_peer } => {
                let marker = self
                    .find_marker_evidence(replica, id)
                    .map(|evidence| Evidence { required_peer, ..evidence });
                (replica.phase, replica.evidence, replica.disk.shutdown_marker) =
                    (Phase::Stopped, marker, marker);
                if self.has_rule(Rule::MarkerReplacesRecord) {
                    replica.save_record();
                }
            }
            LocalStep::Restart(machine, disk) => {
                (state.restart_count, state.has_aborted_admission) =
                    (state.restart_count + 1, false);
                self.restart_replica(replica, id, machine, disk);
            }
        }
    }

    fn restart_replica(
        &self,
        replica: &mut ReplicaState,
        id: ReplicaId,
        machine: Machine,
        disk: DiskChoice,
    ) {
        match machine {
            Machine::Same => {}
            Machine::Rebooted => replica.records[0] = None,
            Machine::Other => replica.records.swap(0, 1),
        }
        match disk {
            DiskChoice::Trusted if self.has_rule(Rule::TrustWithoutOtherRecord) => {
                replica.records[1] = None
            }
            DiskChoice::Same | DiskChoice::Trusted => {}
            DiskChoice::Snapshot => {
                (replica.disk, replica.is_rolled_back) = (replica.snapshot, true)
            }
            DiskChoice::Erased => replica.disk = Disk { is_empty: true, ..Disk::default() },
        }
        let record = replica.records[0].filter(|record| {
            !replica.disk.is_empty
                && (record.disk_version <= replica.disk.version
                    || !self.has_rule(Rule::DiskHoldsRecord))
        });
        let mut candidates =
            record.map(|record| record.evidence).into_iter().chain(replica.disk.shutdown_marker);
        replica.evidence = candidates
            .find(|evidence| evidence.admission >= replica.disk.admissions[id.to_index()]);
        (replica.phase, replica.is_trusted) = (Phase::Started, disk == DiskChoice::Trusted);
        replica.evidence.take_if(|_| replica.is_trusted);
        replica.save_record();
        if !self.has_rule(Rule::RecordKeepsRequiredPeer) {
            replica.records[0].iter_mut().for_each(|record| record.evidence.required_peer = None);
        }
    }

    /// Admits the restarted replicas of `quorum`, or only the first replica of `abort` with its second as the peer.
    fn admit_boots(
        &self,
        state: &mut State,
        quorum: Quorum,
        abort: Option<(ReplicaId, ReplicaId)>,
    ) {
        let before = *state;
        let (epoch, replicas, excluded, known_admissions) = match quorum {
            Quorum::ViewChange { epoch, voters, excluded } => {
                let counted = ReplicaSet(voters.0 & !excluded.0);
                let outdated = self.select_outdated(&before, epoch, counted);
                state.has_counted_outdated_disk |= epoch < before.epoch
                    || outdated.0 & counted.0 != 0
                        && !self.is_vote_quorum(&before, epoch, voters, excluded, outdated);
                (epoch, self.select_confirming(voters, excluded), excluded, Admissions::default())
            }
            Quorum::Recovery { id, responders } => {
                let replicas = responders.iter().chain([id]).collect();
                (before.epoch, replicas, ReplicaSet::default(), before.primary_admissions)
            }
        };
        let mut admissions = before.merge_admissions(replicas, known_admissions);
        let is_admitted = |&id: &ReplicaId| match abort {
            Some((replica, _)) => replica == id,
            None => !excluded.contains(id) || self.has_rule(Rule::ExcludedBootIsAdmitted),
        };
        for id in replicas.iter().filter(is_admitted) {
            let (replica, admission) =
                (&mut state.replicas[id.to_index()], &mut admissions[id.to_index()]);
            if replica.phase != Phase::Verified {
                replica.last_admission += 1;
                *admission = replica.last_admission;
                let evidence = self.find_claimed_evidence(&before, id, epoch, replicas);
                replica.evidence =
                    evidence.map(|evidence| Evidence { admission: *admission, ..evidence });
                replica.save_record();
            }
        }
        match abort {
            Some((_, peer)) => {
                (state.replicas[peer.to_index()].disk.admissions, state.has_aborted_admission) =
                    (admissions, true);
            }
            None => {
                self.sync_quorum(state, ReplicaSet(replicas.0 & !excluded.0), admissions, epoch);
                for id in ReplicaSet(replicas.0 & excluded.0).iter() {
                    let replica = &mut state.replicas[id.to_index()];
                    if std::mem::replace(&mut replica.disk.admissions, admissions) != admissions
                        && self.has_rule(Rule::RecordCoversAdmissions)
                    {
                        replica.make_promise();
                    }
                }
            }
        }
    }

    fn sync_quorum(
        &self,
        state: &mut State,
        replicas: ReplicaSet,
        admissions: Admissions,
        epoch: u8,
    ) {
        (state.epoch, state.primary_admissions) = (epoch, admissions);
        for id in replicas.iter() {
            let replica = &mut state.replicas[id.to_index()];
            let is_promise = replica.phase != Phase::Verified
                || replica.disk.head_epoch != epoch
                || replica.disk.admissions != admissions
                    && self.has_rule(Rule::RecordCoversAdmissions);
            (replica.disk.admissions, replica.disk.head_epoch) = (admissions, epoch);
            if replica.phase == Phase::Started {
                replica.phase = Phase::Admitted;
            }
            if is_promise {
                replica.make_promise();
            }
        }
    }
}

impl DescribeStep for ResumptionModel {
    fn describe_step(&self, _: &State, step: Step, _: &State) -> String {
        format!("{step:?}")
    }
}
