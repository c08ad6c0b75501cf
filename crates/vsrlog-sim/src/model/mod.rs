//! A bounded model check of the view change, recovery and vote confirmation under restarts, erased
//! disks and silent rollbacks. `docs/model-check.md` has the results and the limits.
//!
//! The model is an abstraction of [`vsrlog_core::Replica`] that allows at least what the replica
//! does, and takes its quorums from the real [`Membership`]. A step is one choice of the scheduler
//! (`step`, `view_change`, `faults`), followed by everything that needs no choice (`eager`).
//! `coarse` abstracts further for larger bounds, and `real` runs real replicas for the smallest.
//! `epochs` is a separate model of membership changes, and `resumption` of the proof that a disk is current.
//!
//! The arguments that a simplification hides no violation are not machine-checked. A `coarse` counterexample may be impossible
//! for real replicas, so confirm it at another level of `--detail`.

mod coarse;
mod coverage;
mod eager;
mod epochs;
mod faults;
mod identity;
mod options;
mod properties;
mod real;
mod resumption;
mod search;
mod state;
mod step;
mod tree;
mod view_change;

pub use coverage::Event;
pub use epochs::{EpochOptions, EpochRule, VIEWS_START_IN_ORDER, VoterSet, check_epochs};
pub use options::{Detail, InvalidModelOptions, ModelOptions, Rule};
pub use properties::{COMMITS_SURVIVE, ONE_ORDER, READS_ARE_CURRENT, VIEW_STARTS_ONCE};
pub use resumption::{
    RESUMED_DISKS_ARE_CURRENT, ResumptionOptions, ResumptionRule, check_resumption,
};
pub use search::{Counterexample, Report, check_exhaustively, check_random_walks};
use stateright::{Model, Property};
use vsrlog_format::quorum::Membership;

use self::coverage::Coverage;
use self::state::State;
use self::step::{OPERATION_LISTS, Step};

#[derive(Debug)]
struct ProtocolModel {
    options: ModelOptions,
    membership: Membership,
    coverage: Coverage,
}

impl ProtocolModel {
    fn new(options: &ModelOptions) -> Result<Self, InvalidModelOptions> {
        let membership = options.create_membership()?;
        Ok(Self { options: options.clone(), membership, coverage: Coverage::default() })
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.options.removed_rule != Some(rule)
    }

    /// Returns `quorum`, or one less if `rule` is removed.
    fn reduce_without(&self, rule: Rule, quorum: usize) -> usize {
        quorum - usize::from(!self.has_rule(rule))
    }
}

impl Model for ProtocolModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.create_initial_state()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // The tree cannot represent the logs of a view that started twice.
        if state.has_view_started_twice {
            return;
        }
        let duplicates = state.find_duplicates();
        for replica in (0..state.replicas.len()).filter(|index| duplicates >> index & 1 == 0) {
            for (list_operations, _) in OPERATION_LISTS {
                list_operations(self, state, replica, &mut |operation| {
                    steps.push(Step { replica, operation })
                });
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(self.apply_step(state, step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}
