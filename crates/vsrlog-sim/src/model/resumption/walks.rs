//! Random walks through the model of resumption, for bounds that are too large for an exhaustive search.

use stateright::Model;

use super::ResumptionModel;
use super::step::{DiskChoice, LocalStep, Quorum, Step};
use crate::model::search::{Counterexample, Report, create_counterexample};

const STEPS_PER_RESTART: usize = 8;
const STEP_KIND_COUNT: usize = 13;

fn get_kind_index(step: Step) -> usize {
    match step {
        Step::Local(_, LocalStep::TakeSnapshot) => 0,
        Step::Local(_, LocalStep::Promise) => 1,
        Step::Local(_, LocalStep::FollowEpoch) => 2,
        Step::Local(_, LocalStep::Verify) => 3,
        Step::Local(_, LocalStep::ShutDown { .. }) => 4,
        Step::Local(_, LocalStep::Restart(_, DiskChoice::Same)) => 5,
        Step::Local(_, LocalStep::Restart(_, DiskChoice::Snapshot)) => 6,
        Step::Local(_, LocalStep::Restart(_, DiskChoice::Erased)) => 7,
        Step::Admit(Quorum::ViewChange { .. }) => 8,
        Step::Admit(Quorum::Recovery { .. }) => 9,
        Step::AbortAdmission { .. } => 10,
        Step::ContinueView(_) => 11,
        Step::Local(_, LocalStep::Restart(_, DiskChoice::Trusted)) => 12,
    }
}

impl ResumptionModel {
    pub(super) fn run_walks(&self, walk_count: u64) -> Report {
        let mut state_count = 0;
        let counterexample = (0..walk_count).find_map(|seed| self.run_walk(seed, &mut state_count));
        let is_complete = counterexample.is_none();
        Report { state_count, is_complete, counterexample, unreached_events: Vec::new() }
    }

    /// Samples a kind of step and then a step of that kind, so that the many quorums do not dominate. Each walk has
    /// its own weights for the kinds.
    fn run_walk(&self, seed: u64, state_count: &mut usize) -> Option<Counterexample> {
        let mut random = fastrand::Rng::with_seed(seed);
        let weights: [usize; STEP_KIND_COUNT] =
            std::array::from_fn(|_| 1 << (2 * random.u32(0..3)));
        let (mut state, mut path, mut steps) = (self.init_states()[0], Vec::new(), Vec::new());
        for _ in 0..STEPS_PER_RESTART * usize::from(self.options.max_restart_count) {
            steps.clear();
            self.list_steps(&state, &mut steps);
            let kinds: Vec<usize> = (0..STEP_KIND_COUNT)
                .filter(|&kind| steps.iter().any(|&step| get_kind_index(step) == kind))
                .flat_map(|kind| std::iter::repeat_n(kind, weights[kind]))
                .collect();
            let kind = random.choice(kinds)?;
            steps.retain(|&step| get_kind_index(step) == kind);
            let step = *random.choice(&steps)?;
            path.push(step);
            state = self.next_state(&state, step)?;
            *state_count += 1;
            if state.has_counted_outdated_disk {
                return Some(create_counterexample(self, path));
            }
        }
        None
    }
}
