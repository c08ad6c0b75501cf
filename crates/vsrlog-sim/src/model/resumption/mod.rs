//! A model of the proof by which a restarted process is resumed (`resumption.rs` of the core).
//!
//! The model of one epoch shows that a vote may count in full if its disk is current. This one shows
//! that the disk of a resumed replica is current. So it has no log: one promise, by the first replica at any
//! time, stands for each acknowledgement and vote, and verification restores it.
//!
//! Each replica has two machines. A restart may change the machine, lose its record, and replace the
//! disk by any other that is not ahead, with the id of either record. That covers old copies, clones and
//! a process that could not open its record. The write, its record and the message are separate steps,
//! the first two in either order.

mod options;
mod state;
mod step;

use std::time::Duration;

pub use options::{ResumptionOptions, ResumptionRule};
use stateright::{Model, Property};
use vsrlog_core::quorum::Membership;
use vsrlog_core::types::Epoch;

use self::state::{Position, Proof, Record, ReplicaState, State};
use self::step::Step;
use super::search::{Report, search_states};

/// A resumed replica's disk holds every promise that the replica has made, on any machine.
pub const RESUMED_DISKS_ARE_CURRENT: &str = "a resumed replica has forgotten no promise";

/// Visits every state within the bounds of `options`, or as many as `timeout` allows.
pub fn check_resumption(
    options: &ResumptionOptions,
    thread_count: usize,
    timeout: Option<Duration>,
) -> Report {
    let zones = vec![0; options.replica_count.into()];
    let membership = Membership::new(Epoch(0), zones).expect("replica_count is in its range");
    let model = ResumptionModel { options: options.clone(), membership };
    search_states(model, thread_count, timeout, |_| Vec::new())
}

#[derive(Debug)]
struct ResumptionModel {
    options: ResumptionOptions,
    membership: Membership,
}

impl ResumptionModel {
    fn has_rule(&self, rule: ResumptionRule) -> bool {
        self.options.removed_rule != Some(rule)
    }
}

impl Model for ResumptionModel {
    type State = State;
    type Action = Step;

    /// Every replica is verified, and holds a token of every other.
    fn init_states(&self) -> Vec<State> {
        let (disk, tokens) = (Position { record_id: 1, has_promise: false }, [1; _]);
        let record = Record { position: disk, issued_tokens: tokens, held_tokens: tokens };
        let replica = ReplicaState { disk, record, proof: Proof::Verified, ..Default::default() };
        let replicas = vec![replica; self.options.replica_count.into()];
        vec![State { replicas, view_change: Default::default(), restart_count: 0, view_count: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let is_useful = |next: &State| self.can_violate(next) || !is_resumed_disk_current(next);
        Some(self.apply_step(state, step)).filter(is_useful)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(RESUMED_DISKS_ARE_CURRENT, |_, state| is_resumed_disk_current(state))]
    }
}

fn is_resumed_disk_current(state: &State) -> bool {
    let replica = &state.replicas[0];
    replica.proof != Proof::Resumed || replica.disk.has_promise || !replica.has_promised
}
