//! A model of the evidence with which a restarted replica is resumed (`resumption.rs` of the core).
//!
//! The other models show that a vote may count in full if its disk is current. This one shows that no view depends
//! on the full vote of an outdated disk. So it has no log: one promise stands for each acknowledgement and vote, and
//! verification restores all of them. A confirmed view change is one step, and the real [`Membership`] counts its votes.
//! It may exclude the log of any required peer, as after damage to an uncommitted entry.
//!
//! Each replica has two machines and one snapshot of its disk. A restart may change the machine, lose its record,
//! restore the snapshot or erase the disk, or pass `--trust-disk` for a current one. One disk at a time is rolled back,
//! until its replica is verified. The next epoch may start at any time, by a view change or in a view that continues.

mod options;
mod state;
mod step;
#[cfg(test)]
mod tests;
mod votes;
mod walks;

use std::time::Duration;

pub use options::{ResumptionOptions, ResumptionRule};
use stateright::{Model, Property};
use vsrlog_format::quorum::{Member, Membership, MembershipRecord, select_tie_breakers};
use vsrlog_format::types::{Epoch, ReplicaId, ReplicaSet};

use self::state::{ReplicaState, State};
use self::step::Step;
use super::search::{Report, search_states};

/// No view starts that would lack a quorum if each replica that has forgotten a promise were unverified.
pub const RESUMED_DISKS_ARE_CURRENT: &str = "a vote that counts in full has forgotten no promise";

/// Visits every state within the bounds of `options`, or as many as `timeout` allows, or takes its random walks.
pub fn check_resumption(
    options: &ResumptionOptions,
    thread_count: usize,
    timeout: Option<Duration>,
) -> Report {
    let model = ResumptionModel::new(options);
    match options.walk_count {
        Some(walk_count) => model.run_walks(walk_count),
        None => search_states(model, thread_count, timeout, |_| Vec::new()),
    }
}

#[derive(Debug)]
struct ResumptionModel {
    options: ResumptionOptions,
    /// By epoch.
    memberships: Vec<Membership>,
    replica_count: usize,
    restarting_count: usize,
}

impl ResumptionModel {
    fn new(options: &ResumptionOptions) -> Self {
        let replica_count = options
            .voter_sets
            .iter()
            .map(|voter_set| voter_set.count_replicas())
            .max()
            .unwrap_or(0);
        let mut memberships: Vec<Membership> = Vec::new();
        for (epoch, voter_set) in (0..).map(Epoch).zip(&options.voter_sets) {
            let create_member = |id: ReplicaId| Member {
                id,
                zone: id.0 % options.zone_count,
                role: voter_set.get_role(id),
                address: None,
            };
            let members: Vec<Member> =
                (0..replica_count as u8).map(ReplicaId).map(create_member).collect();
            let record = MembershipRecord {
                epoch,
                tie_breakers: select_tie_breakers(&members),
                members,
                previous_voters: memberships.last().map(Membership::get_voters).unwrap_or_default(),
                previous_tie_breakers: memberships
                    .last()
                    .map(Membership::get_tie_breakers)
                    .unwrap_or_default(),
                ..Default::default()
            };
            memberships.push(record.try_into().expect("each epoch has 1 to 6 voters"));
        }
        let restarting_count = replica_count.min(options.restarting_count.into());
        Self { options: options.clone(), memberships, replica_count, restarting_count }
    }

    fn has_rule(&self, rule: ResumptionRule) -> bool {
        self.options.removed_rule != Some(rule)
    }

    fn get_membership(&self, epoch: u8) -> &Membership {
        &self.memberships[usize::from(epoch)]
    }

    fn select_replicas(
        &self,
        state: &State,
        predicate: impl Fn(&ReplicaState) -> bool,
    ) -> ReplicaSet {
        let replicas = (0..).map(ReplicaId).zip(&state.replicas[..self.replica_count]);
        replicas.filter(|(_, replica)| predicate(replica)).map(|(id, _)| id).collect()
    }

    fn normalize_state(&self, state: &mut State) {
        if let [membership] = &self.memberships[..] {
            // Within one epoch, a recovery quorum knows every completed admission.
            state.primary_admissions = Default::default();
            // Without required peers, the voters that never restart are interchangeable.
            if membership.get_voter_count() == self.replica_count
                && self.replica_count.is_multiple_of(2)
            {
                state.replicas[self.restarting_count..self.replica_count]
                    .sort_by_key(|state| state.disk.admissions);
            }
        }
        (0..self.restarting_count).for_each(|index| state.compress_counters(index));
    }
}

impl Model for ResumptionModel {
    type State = State;
    type Action = Step;

    /// Every replica is verified.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for replica in &mut state.replicas[..self.restarting_count] {
            replica.can_restart = true;
            replica.save_record();
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = self.apply_step(state, step);
        if next.restart_count == self.options.max_restart_count {
            // Only a restart reads these.
            for replica in &mut next.replicas {
                (replica.snapshot, replica.records, replica.is_rolled_back) = Default::default();
                replica.disk.shutdown_marker.take_if(|_| !replica.is_trusted);
            }
        }
        self.normalize_state(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(RESUMED_DISKS_ARE_CURRENT, |_, state: &State| {
            !state.has_counted_outdated_disk
        })]
    }
}
