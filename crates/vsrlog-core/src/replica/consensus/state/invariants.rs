//! The conditions that hold for a [`ConsensusState`] after every step. Checking them takes constant time.

use vsrlog_format::message::RecoveryState;

use super::{ConsensusState, Phase};
use crate::replica::action::{Actions, stop_inconsistent};

/// Returns an error with both operands and their values unless the comparison holds.
macro_rules! check_relation {
    ($left:expr, $operator:tt, $right:expr) => {
        let (left, right) = ($left, $right);
        let is_satisfied = left $operator right;
        if !is_satisfied {
            let relation = [stringify!($left), stringify!($operator), stringify!($right)].join(" ");
            return Err(format!("the invariant `{relation}` is false for {left:?} and {right:?}"));
        }
    };
}

impl ConsensusState {
    /// Stops the replica if an invariant is false. The step's `actions` are then discarded, so that no write or
    /// message derives from the invalid state. A step that already stops the replica keeps its own error.
    pub(in crate::replica) fn assert_invariants(&self, actions: &mut Actions) {
        if let Err(message) = self.check_log().and_then(|()| self.check_phase())
            && !actions.contains_stop()
        {
            *actions = Actions::default();
            stop_inconsistent(actions, message);
        }
    }

    fn check_log(&self) -> Result<(), String> {
        let (log, head, commit) = (&self.log, self.get_head(), self.get_commit());
        check_relation!(commit, <=, head.op);
        check_relation!(log.get_synced_op(), <=, head.op);
        // Only committed entries are trimmed or replaced by a checkpoint.
        check_relation!(log.get_trimmed_op(), <=, commit);
        check_relation!(log.get_checkpoint().head.op, <=, commit);
        // A replica enters a view or an epoch before it stores anything of it.
        check_relation!(head.view, <=, self.view);
        check_relation!(log.get_synced_view(), <=, self.view);
        check_relation!(log.get_synced_epoch(), <=, self.membership.get_epoch());
        Ok(())
    }

    fn check_phase(&self) -> Result<(), String> {
        let head = self.get_head();
        match &self.phase {
            Phase::Observer => {}
            Phase::Voter(_) => {
                check_relation!(self.recovery_state, !=, RecoveryState::Empty);
            }
            Phase::Backup(backup) => {
                let matched_op = backup.target.get_matched_op();
                check_relation!(self.get_commit(), <=, matched_op);
                check_relation!(matched_op, <=, head.op);
            }
            Phase::Primary(primary) => {
                check_relation!(self.get_primary(), ==, self.id);
                check_relation!(head.view, ==, self.view);
                check_relation!(primary.start.view_start_op, <=, head.op);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::quorum::Membership;
    use vsrlog_format::storage::StoredState;
    use vsrlog_format::types::{Epoch, ReplicaId, View};

    use super::*;
    use crate::config::ProtocolConfig;
    use crate::replica::action::Action;
    use crate::replica::action::{FatalError, TraceEvent};

    /// Returns the actions that remain of `action` after a step that moves from view 2 to `view`.
    fn run_step(view: View, action: Action) -> Vec<Action> {
        let mut stored = StoredState::default();
        stored.durable_state.view = View(2);
        let (membership, config) =
            (Membership::new(Epoch(0), vec![0]).unwrap(), ProtocolConfig::default());
        let mut state =
            ConsensusState::new(ReplicaId(0), membership, RecoveryState::Verified, stored, &config);
        let mut actions = Actions::default();
        actions.push_back(action);
        state.enter_view(view);
        state.assert_invariants(&mut actions);
        std::iter::from_fn(|| actions.pop_front()).collect()
    }

    #[test]
    fn false_invariant_replaces_the_actions_with_a_stop() {
        let create_action = || Action::Trace(TraceEvent::StartedView);
        assert!(matches!(run_step(View(3), create_action())[..], [Action::Trace(_)]));

        let actions = run_step(View(1), create_action());

        let [Action::Stop(FatalError::Inconsistent(message))] = &actions[..] else {
            panic!("the actions are {actions:?}, expected only a stop");
        };
        assert!(message.contains("log.get_synced_view() <= self.view"), "{message}");
    }

    #[test]
    fn false_invariant_keeps_an_earlier_fatal_error() {
        let actions = run_step(View(1), Action::Stop(FatalError::Replaced));
        assert!(matches!(actions[..], [Action::Stop(FatalError::Replaced)]));
    }
}
