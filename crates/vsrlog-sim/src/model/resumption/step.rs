//! The steps of the model of resumption.

use super::ResumptionModel;
use super::options::ResumptionRule as Rule;
use super::state::{Position, Proof, Record, ReplicaState, State, ViewChange, find_unused_value};
use crate::model::search::DescribeStep;
use crate::model::state::{ReplicaMask, iter_mask};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Operation {
    Restart {
        is_moved: bool,
        loses_record: bool,
        disk: Position,
    },
    WritePromise,
    RecordPromise,
    SendPromise,
    /// A heartbeat of this peer arrives.
    ReceiveToken(usize),
    /// This peer answers the replica's probe.
    ReceiveAnswer(usize),
    /// These replicas vote. The step's replica has no meaning.
    BeginViewChange(ReplicaMask),
    ConfirmVote,
    BecomeVerified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step(usize, Operation);

impl DescribeStep for ResumptionModel {
    fn describe_step(&self, before: &State, Step(index, operation): Step, after: &State) -> String {
        let get_name = |index: usize| char::from(b'A' + index as u8);
        let name = get_name(index);
        let description = match operation {
            Operation::Restart { is_moved, loses_record, disk } => [
                (true, format!("{name} restarts").as_str()),
                (is_moved, " on its other machine"),
                (loses_record, " without a record"),
                (disk != before.replicas[index].disk, " with an old disk"),
            ]
            .into_iter()
            .filter_map(|(is_included, text)| is_included.then_some(text))
            .collect(),
            Operation::WritePromise => format!("{name} syncs a promise"),
            Operation::RecordPromise => format!("{name} records a promise"),
            Operation::SendPromise => format!("{name} sends the promise"),
            Operation::ReceiveToken(peer) => format!("{name} gets a token of {}", get_name(peer)),
            Operation::ReceiveAnswer(peer) => {
                format!("{} answers the probe of {name}", get_name(peer))
            }
            Operation::BeginViewChange(voters) => {
                format!("{} vote", iter_mask(voters).map(get_name).collect::<String>())
            }
            Operation::ConfirmVote => format!("{name} confirms its vote"),
            Operation::BecomeVerified => format!("{name} becomes verified"),
        };
        format!("{description:<52} {after}")
    }
}

impl ResumptionModel {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_promise_steps(&state.replicas[0], &mut |operation| {
            steps.push(Step(0, operation))
        });
        for (index, replica) in state.replicas.iter().enumerate() {
            let mut emit = |operation| steps.push(Step(index, operation));
            let ViewChange { confirmed, remaining_round_count, .. } = state.view_change;
            if replica.is_voter && remaining_round_count > 0 && confirmed >> index & 1 == 0 {
                emit(Operation::ConfirmVote);
            }
            if index < self.options.restarting_count.into() {
                self.list_restarts(state, index, &mut emit);
                self.list_exchanges(state, index, &mut emit);
            }
        }
        if state.view_count < self.options.max_view_count {
            let is_minimal_quorum = |&voters: &ReplicaMask| {
                let unproven_count = select_unproven(state, voters).count_ones() as usize;
                voters.count_ones() as usize == self.membership.get_vote_quorum(unproven_count, 1)
                    && unproven_count > 0
            };
            let quorums = (1..1 << state.replicas.len()).filter(is_minimal_quorum);
            steps.extend(quorums.map(|voters| Step(0, Operation::BeginViewChange(voters))));
        }
    }

    /// Returns whether the first replica could still forget its promise, or be resumed after it has.
    pub(super) fn can_violate(&self, state: &State) -> bool {
        let replica = &state.replicas[0];
        state.restart_count < self.options.max_restart_count
            || matches!(replica.proof, Proof::Claimed(_))
                && replica.has_promised
                && !replica.disk.has_promise
    }

    fn list_restarts(&self, state: &State, index: usize, emit: &mut impl FnMut(Operation)) {
        if state.restart_count == self.options.max_restart_count {
            return;
        }
        let replica = &state.replicas[index];
        let can_roll_back = (state.replicas.iter().enumerate())
            .all(|(other, it)| other == index || !it.is_rolled_back);
        for (is_moved, record) in [(false, replica.record), (true, replica.other_record)] {
            emit(Operation::Restart { is_moved, loses_record: true, disk: replica.disk });
            emit(Operation::Restart { is_moved, loses_record: false, disk: replica.disk });
            for has_promise in
                [false, replica.disk.has_promise].into_iter().filter(|_| can_roll_back)
            {
                let disk = Position { has_promise, ..record.position };
                emit(Operation::Restart { is_moved, loses_record: false, disk });
            }
        }
    }

    fn list_exchanges(&self, state: &State, index: usize, emit: &mut impl FnMut(Operation)) {
        let replica = &state.replicas[index];
        for peer in (0..state.replicas.len()).filter(|&peer| peer != index) {
            if replica.is_proven() || !self.has_rule(Rule::HoldOnlyIfProven) {
                emit(Operation::ReceiveToken(peer));
            }
            if !replica.is_proven() && state.replicas[peer].proof == Proof::Verified {
                emit(Operation::ReceiveAnswer(peer));
            }
        }
        let has_recovered =
            replica.responders.count_ones() as usize >= self.membership.get_recovery_quorum();
        let is_listed = replica.is_voter && state.view_change.remaining_round_count == 0;
        // The verification of a resumed replica revokes nothing, so it needs no steps of its peers.
        if replica.proof == Proof::Resumed || !replica.is_proven() && (has_recovered || is_listed) {
            emit(Operation::BecomeVerified);
        }
    }

    /// A resumed replica can make a promise too, by its vote.
    fn list_promise_steps(&self, replica: &ReplicaState, emit: &mut impl FnMut(Operation)) {
        if !replica.is_proven() {
            return;
        }
        emit(Operation::WritePromise);
        emit(Operation::RecordPromise);
        let is_recorded =
            replica.record.position.has_promise || !self.has_rule(Rule::RecordBeforeSend);
        if replica.disk.has_promise && is_recorded {
            emit(Operation::SendPromise);
        }
    }

    pub(super) fn apply_step(&self, state: &State, Step(index, operation): Step) -> State {
        let mut state = state.clone();
        let replica = &mut state.replicas[index];
        match operation {
            Operation::Restart { is_moved, loses_record, disk } => {
                self.restart_replica(replica, is_moved, loses_record, disk);
                state.restart_count += 1;
            }
            Operation::WritePromise => replica.disk.has_promise = true,
            Operation::RecordPromise => replica.record.position.has_promise = true,
            Operation::SendPromise => replica.has_promised = true,
            Operation::ReceiveToken(peer) => receive_token(&mut state, index, peer),
            Operation::ReceiveAnswer(peer) => {
                replica.responders |= 1 << peer;
                if self.has_rule(Rule::RevokeOnProbe) {
                    state.replicas[peer].record.issued_tokens[index] = 0;
                }
            }
            Operation::BeginViewChange(voters) => self.begin_view_change(&mut state, voters),
            Operation::ConfirmVote => self.confirm_vote(&mut state, index),
            Operation::BecomeVerified => self.verify_replica(replica),
        }
        self.collect_witnesses(&mut state);
        discard_unusable_votes(&mut state);
        state
    }

    fn restart_replica(
        &self,
        replica: &mut ReplicaState,
        is_moved: bool,
        loses_record: bool,
        disk: Position,
    ) {
        if is_moved {
            std::mem::swap(&mut replica.record, &mut replica.other_record);
        }
        replica.is_rolled_back |= std::mem::replace(&mut replica.disk, disk) != disk;
        let recorded = replica.record.position;
        let is_matching = !loses_record
            && recorded.record_id != 0
            && (disk.record_id == recorded.record_id || !self.has_rule(Rule::RecordId))
            && (disk.has_promise >= recorded.has_promise || !self.has_rule(Rule::DiskHoldsRecord));
        if !is_matching {
            let record_id =
                find_unused_value(&[disk.record_id, replica.other_record.position.record_id]);
            replica.record =
                Record { position: Position { record_id, ..disk }, ..Record::default() };
        }
        replica.record.position.has_promise = disk.has_promise;
        replica.proof = if is_matching { Proof::Claimed(0) } else { Proof::Missing };
        (replica.responders, replica.is_voter) = (0, false);
    }

    fn begin_view_change(&self, state: &mut State, voters: ReplicaMask) {
        let unproven = select_unproven(state, voters);
        let has_second_round = unproven.count_ones() > 1 && self.has_rule(Rule::SecondRound);
        let remaining_round_count = 1 + u8::from(has_second_round);
        state.view_change = ViewChange { voters, unproven, confirmed: 0, remaining_round_count };
        state.view_count += 1;
        for (index, replica) in state.replicas.iter_mut().enumerate() {
            replica.is_voter = voters >> index & 1 == 1;
            if replica.is_voter {
                replica.disk.record_id = replica.record.position.record_id;
            }
        }
    }

    fn confirm_vote(&self, state: &mut State, index: usize) {
        let State { replicas, view_change, .. } = state;
        for peer in
            iter_mask(view_change.unproven).filter(|_| self.has_rule(Rule::RevokeOnConfirmation))
        {
            replicas[index].record.issued_tokens[peer] = 0;
        }
        view_change.confirmed |= 1 << index;
        if view_change.confirmed == view_change.voters {
            view_change.confirmed = 0;
            view_change.remaining_round_count -= 1;
        }
    }

    fn verify_replica(&self, replica: &mut ReplicaState) {
        if replica.proof != Proof::Resumed && self.has_rule(Rule::RevokeWithoutProof) {
            replica.record.issued_tokens = Default::default();
        }
        replica.record.position.has_promise = replica.disk.has_promise || replica.has_promised;
        replica.disk = replica.record.position;
        (replica.proof, replica.responders, replica.is_rolled_back) = (Proof::Verified, 0, false);
    }

    /// A witness counts as early as it can. A replica whose heartbeats are lost instead only revokes more
    /// tokens, and needs larger quorums.
    fn collect_witnesses(&self, state: &mut State) {
        let required_count = match self.has_rule(Rule::Witnesses) {
            true => {
                self.membership.get_view_change_quorum()
                    - 1
                    - usize::from(!self.has_rule(Rule::WitnessQuorum))
            }
            false => 0,
        };
        for index in 0..state.replicas.len() {
            let Proof::Claimed(mut witnesses) = state.replicas[index].proof else { continue };
            let held_tokens = state.replicas[index].record.held_tokens;
            for (peer, witness) in state.replicas.iter().enumerate().filter(|it| it.0 != index) {
                let token = witness.record.issued_tokens[index];
                witnesses |= ReplicaMask::from(token != 0 && token == held_tokens[peer]) << peer;
            }
            let is_proven = witnesses.count_ones() as usize >= required_count;
            state.replicas[index].proof =
                if is_proven { Proof::Resumed } else { Proof::Claimed(witnesses) };
        }
    }
}

/// Forgets a view change that no step can depend on any more.
fn discard_unusable_votes(state: &mut State) {
    let State { replicas, view_change, .. } = state;
    let ViewChange { voters, confirmed, remaining_round_count, .. } = *view_change;
    if remaining_round_count == 0 {
        *view_change = ViewChange::default();
        replicas.iter_mut().for_each(|replica| replica.is_voter &= !replica.is_proven());
    }
    // Further confirmations of a view that cannot start would only revoke tokens.
    let awaited = if remaining_round_count > 1 { voters } else { voters & !confirmed };
    if remaining_round_count > 0 && iter_mask(awaited).any(|index| !replicas[index].is_voter) {
        *view_change = ViewChange::default();
        replicas.iter_mut().for_each(|replica| replica.is_voter = false);
    }
}

fn select_unproven(state: &State, voters: ReplicaMask) -> ReplicaMask {
    iter_mask(voters).filter(|&it| !state.replicas[it].is_proven()).map(|it| 1 << it).sum()
}

fn receive_token(state: &mut State, index: usize, peer: usize) {
    let (holder, issuer) = (state.replicas[index], &mut state.replicas[peer]);
    if issuer.record.issued_tokens[index] == 0 {
        issuer.record.issued_tokens[index] = find_unused_value(&[
            issuer.other_record.issued_tokens[index],
            holder.record.held_tokens[peer],
            holder.other_record.held_tokens[peer],
        ]);
    }
    state.replicas[index].record.held_tokens[peer] =
        state.replicas[peer].record.issued_tokens[index];
}
