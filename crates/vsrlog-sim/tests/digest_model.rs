//! Explores every schedule of one request and one checkpoint, with the core's rule for certifying a result.
//!
//! Any replica may restart with any logic at any time, and the primary may reach any subset of them. Consensus is
//! abstracted to a log that never loses an entry.

use std::collections::HashSet;

use vsrlog_core::tally::{Ballot, Comparison, Seniority, find_support};
use vsrlog_format::digest::ExecutableSet;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId};

/// Each logic is one executable, and has another state after the request. Only the last has another reply.
const LOGIC_COUNT: u8 = 3;

fn compute_reply(logic: u8) -> u8 {
    logic / 2
}

/// A rule that a run of the model omits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Omission {
    HeldOutput,
    ExecutableNames,
    ReplyComparison,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Progress {
    #[default]
    Booted,
    Applied,
    Written,
    Saved,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Process {
    logic: u8,
    progress: Progress,
    is_replaying: bool,
    /// The bits of the logics that the log named at the boot, unless it named only this one.
    required_logics: u8,
    /// Whether a client had an answer before the boot. No rule reads it.
    is_late: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: Vec<Process>,
    logged_reply: Option<u8>,
    logged_checkpoint: Option<u8>,
    named_logics: u8,
    /// What clients have seen: the reply, and the bits of the states.
    seen_reply: Option<u8>,
    seen_states: u8,
    /// Whether a process that ran before the first answer has computed the logged checkpoint.
    has_live_supporter: bool,
}

struct Model {
    membership: Membership,
    logic_count: u8,
    omission: Option<Omission>,
    executables: Vec<ExecutableSet>,
}

impl Model {
    fn new(replica_count: u8, logic_count: u8, omission: Option<Omission>) -> Self {
        let membership = Membership::new(Epoch(0), (0..replica_count).collect()).unwrap();
        let to_set = |bits: u64| {
            (0..LOGIC_COUNT.into())
                .filter(|logic| bits >> logic & 1 == 1)
                .map(ExecutableSet::from_id)
                .fold(ExecutableSet::default(), ExecutableSet::merge_with)
        };
        let executables = (0..1 << LOGIC_COUNT).map(to_set).collect();
        Self { membership, logic_count, omission, executables }
    }

    fn is_refuted(&self, state: &State, process: Process) -> bool {
        let has_other_reply = self.omission != Some(Omission::ReplyComparison)
            && state.logged_reply.is_some_and(|reply| reply != compute_reply(process.logic));
        let has_other_state = state.logged_checkpoint.is_some_and(|value| value != process.logic);
        process.progress == Progress::Applied && has_other_reply
            || process.progress == Progress::Written && (has_other_reply || has_other_state)
    }

    /// Returns the states after the `Digest` entries that a primary which reaches the replicas in `reached_bits` may append.
    fn list_digest_steps(&self, state: &State, reached_bits: u32) -> Vec<State> {
        let reached = (0..).zip(&state.processes).filter(|&(index, &process)| {
            reached_bits >> index & 1 == 1
                && process.progress != Progress::Saved
                && !self.is_refuted(state, process)
        });
        let serving = reached.clone().filter(|(_, process)| !process.is_replaying);
        let named_logics =
            serving.fold(state.named_logics, |bits, (_, process)| bits | 1 << process.logic);
        let is_supported = |progress: Progress, is_equal: &dyn Fn(u8) -> bool| {
            let ballots = reached.clone().map(|(index, process)| Ballot {
                replica: ReplicaId(index),
                comparison: match (process.progress >= progress, is_equal(process.logic)) {
                    (true, true) => Comparison::Equal,
                    (true, false) => Comparison::Different,
                    (false, _) => Comparison::Pending,
                },
                is_replaying: process.is_replaying,
                restored_op: OpNumber(0),
                executable: self.executables[1 << process.logic],
                required_executables: match process.is_replaying && progress == Progress::Applied {
                    true => ExecutableSet::ALL,
                    false => self.executables[usize::from(process.required_logics)],
                },
            });
            find_support(&Vec::from_iter(ballots), &self.membership, Seniority::Protected).is_some()
        };
        let mut steps = Vec::new();
        for value in (0..self.logic_count).filter(|_| state.logged_checkpoint.is_none()) {
            if state.logged_reply.is_none_or(|reply| reply == value)
                && is_supported(Progress::Applied, &|logic| compute_reply(logic) == value)
            {
                steps.push(State { logged_reply: Some(value), named_logics, ..state.clone() });
            }
            if is_supported(Progress::Written, &|logic| logic == value) {
                let has_live_supporter = reached.clone().any(|(_, process)| {
                    (process.logic, process.progress, process.is_late)
                        == (value, Progress::Written, false)
                });
                let logged_checkpoint = Some(value);
                steps.push(State {
                    logged_checkpoint,
                    named_logics,
                    has_live_supporter,
                    ..state.clone()
                });
            }
        }
        steps
    }

    /// Returns the states after a step of the process at `index`, or the violation that its answer causes.
    fn list_process_steps(&self, state: &State, index: usize) -> Result<Vec<State>, String> {
        let process = state.processes[index];
        let is_saved = process.progress == Progress::Saved;
        let value = state.logged_checkpoint.filter(|_| is_saved).unwrap_or(process.logic);
        let is_certified =
            process.progress >= Progress::Written && state.logged_checkpoint == Some(value);
        let is_valid = process.progress > Progress::Booted && !self.is_refuted(state, process);
        let mut processes = Vec::from_iter((0..self.logic_count).map(|logic| {
            let is_foreign = state.named_logics & !(1 << logic) != 0
                && self.omission != Some(Omission::ExecutableNames);
            Process {
                logic,
                progress: if is_saved { Progress::Saved } else { Progress::Booted },
                is_replaying: true,
                required_logics: if is_foreign && !is_saved { state.named_logics } else { 0 },
                is_late: state.seen_states != 0,
            }
        }));
        processes.extend(
            match process.progress {
                Progress::Booted => Some(Progress::Applied),
                Progress::Applied => Some(Progress::Written),
                _ => is_certified.then_some(Progress::Saved),
            }
            .map(|progress| Process { progress, ..process }),
        );
        if is_valid && (process.required_logics == 0 || is_certified) {
            processes.push(Process { is_replaying: false, required_logics: 0, ..process });
        }
        let mut steps = Vec::from_iter(processes.into_iter().map(|process| {
            let mut next = state.clone();
            next.processes[index] = process;
            next
        }));
        let is_released = is_certified
            || state.logged_reply.is_some() && state.named_logics >> process.logic & 1 == 1
            || self.omission == Some(Omission::HeldOutput);
        if is_valid && !process.is_replaying && is_released {
            let reply = compute_reply(value);
            if state.seen_reply.is_some_and(|seen| seen != reply) {
                return Err(format!("a reply changes: {state:?}"));
            }
            if process.is_late && state.seen_states >> value & 1 == 0 && !state.has_live_supporter {
                return Err(format!("a restart changes the state: {state:?}"));
            }
            let seen_states = state.seen_states | 1 << value;
            steps.push(State { seen_reply: Some(reply), seen_states, ..state.clone() });
        }
        Ok(steps)
    }

    /// Returns all reachable states, or a violation.
    fn explore_states(&self) -> Result<HashSet<State>, String> {
        let replica_count = self.membership.get_members().len();
        let initial =
            State { processes: vec![Process::default(); replica_count], ..State::default() };
        let (mut visited, mut stack) = (HashSet::from([initial.clone()]), vec![initial]);
        while let Some(state) = stack.pop() {
            let mut steps = Vec::new();
            for index in 0..replica_count {
                steps.extend(self.list_process_steps(&state, index)?);
            }
            steps.extend(
                (1..1 << replica_count).flat_map(|bits| self.list_digest_steps(&state, bits)),
            );
            for mut next in steps {
                // All replicas have the same weight.
                next.processes.sort_unstable();
                if visited.insert(next.clone()) {
                    stack.push(next);
                }
            }
        }
        Ok(visited)
    }
}

#[test]
fn no_schedule_changes_a_reply_and_no_restart_changes_a_state() {
    // Two of four replicas are a replication quorum, as three of six are.
    for (replica_count, logic_count) in [(1, 3), (2, 3), (3, 3), (4, 2)] {
        let states = Model::new(replica_count, logic_count, None).explore_states().unwrap();

        println!("{replica_count} replicas, {logic_count} logics: {} states", states.len());
        let has_upgraded = |state: &State| {
            state.seen_states == 1
                && state.processes.iter().all(|process| {
                    (process.logic, process.is_late, process.is_replaying) == (1, true, false)
                })
        };
        assert!(states.iter().any(has_upgraded), "no schedule completes an upgrade");
    }
}

#[test]
fn each_omitted_rule_causes_a_violation() {
    for omission in [Omission::HeldOutput, Omission::ExecutableNames, Omission::ReplyComparison] {
        assert!(Model::new(3, 3, Some(omission)).explore_states().is_err(), "{omission:?}");
    }
}
