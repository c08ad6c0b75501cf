//! Counterexamples that an exhaustive search finds only after millions of states.

use super::step::DiskChoice::{Same, Snapshot};
use super::step::LocalStep::{Restart, ShutDown, TakeSnapshot, Verify};
use super::step::Step::Local;
use super::step::{Machine, Quorum};
use super::*;
use crate::{A, B, C};

fn change_view(voters: &[ReplicaId]) -> Step {
    let voters = voters.iter().copied().collect();
    Step::Admit(Quorum::ViewChange { epoch: 0, voters, excluded: ReplicaSet::default() })
}

#[track_caller]
fn assert_violation_only_without(rule: ResumptionRule, path: &[Step]) {
    for removed_rule in [Some(rule), None] {
        let model = ResumptionModel::new(&ResumptionOptions {
            voter_sets: vec!["ABC".parse().unwrap()],
            zone_count: 1,
            restarting_count: 2,
            max_restart_count: 4,
            walk_count: None,
            removed_rule,
        });
        let last_state = path.iter().try_fold(model.init_states()[0], |state, step| {
            let mut steps = Vec::new();
            model.list_steps(&state, &mut steps);
            model.next_state(&state, *steps.iter().find(|other| *other == step)?)
        });
        let is_violated = last_state.is_some_and(|state| state.has_counted_outdated_disk);
        assert_eq!(is_violated, removed_rule.is_some(), "removed_rule is {removed_rule:?}");
    }
}

#[test]
fn rollbacks_in_turn_erase_an_admission_that_no_record_covers() {
    let path = [
        Local(B, ShutDown { required_peer: Some(A) }),
        Local(B, TakeSnapshot),
        Local(B, Restart(Machine::Rebooted, Same)),
        change_view(&[A, B]),
        Local(A, Restart(Machine::Same, Snapshot)),
        change_view(&[A, C]),
        Local(A, Verify),
        Local(B, Restart(Machine::Rebooted, Snapshot)),
        change_view(&[A, B]),
    ];
    assert_violation_only_without(ResumptionRule::RecordCoversAdmissions, &path);
}

#[test]
fn two_simultaneous_rollbacks_accept_the_evidence_of_each_other() {
    let path = [
        Local(A, Restart(Machine::Other, Same)),
        Local(B, Restart(Machine::Other, Same)),
        change_view(&[A, B, C]),
        Local(A, Restart(Machine::Other, Snapshot)),
        Local(B, Restart(Machine::Other, Snapshot)),
        change_view(&[A, B]),
    ];
    assert_violation_only_without(ResumptionRule::RollbackLimit, &path);
}
