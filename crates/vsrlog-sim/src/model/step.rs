//! The steps among which the checker chooses, and the two that need no file of their own: assigning
//! a request (`admission.rs` of the core) and syncing entries of another log (`target.rs`).

use super::coverage::Event;
use super::faults::Fault;
use super::search::DescribeStep;
use super::state::{Phase, ReplicaMask, State, iter_mask};
use super::tree::Viewstamp;
use super::{ProtocolModel, view_change};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Operation {
    /// The primary appends a request in memory and sends it.
    AssignRequest,
    /// The replica syncs `log`, a prefix of the log of `view` or of the log that it has selected.
    SyncLog {
        view: u8,
        log: Viewstamp,
    },
    /// The replica syncs the view number and sends `DoViewChange`.
    Vote {
        view: u8,
    },
    /// The candidate sends a new nonce to every voter.
    BeginConfirmation,
    /// The voter answers the nonce.
    ConfirmVote,
    /// The candidate selects `log` from the votes of `voters`.
    SelectLog {
        voters: ReplicaMask,
        log: Viewstamp,
    },
    /// The candidate appends `ViewStart` in memory and sends `StartView`.
    StartView,
    /// The five operations above as one step, with the replica as the candidate.
    ChangeView {
        view: u8,
        voters: ReplicaMask,
        log: Viewstamp,
    },
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    /// An index into the replicas of the state before the step.
    pub(super) replica: usize,
    pub(super) operation: Operation,
}

impl DescribeStep for ProtocolModel {
    fn describe_step(&self, before: &State, step: Step, after: &State) -> String {
        format!("{:<40} {after}", step.format_step(before))
    }
}

impl Step {
    fn format_step(self, state: &State) -> String {
        let list_names = |mask: ReplicaMask| {
            let mut names: Vec<u8> = iter_mask(mask).map(|index| state.names[index]).collect();
            names.sort_unstable();
            names.into_iter().map(char::from).collect::<String>()
        };
        let description = match self.operation {
            Operation::AssignRequest => "assigns a request".to_owned(),
            Operation::SyncLog { view, log } => format!("syncs log {log} in view {view}"),
            Operation::Vote { view } => format!("votes for view {view}"),
            Operation::BeginConfirmation => "sends a new nonce".to_owned(),
            Operation::ConfirmVote => "confirms its vote".to_owned(),
            Operation::SelectLog { voters, log } => {
                format!("selects log {log} from {}", list_names(voters))
            }
            Operation::StartView => "starts its view".to_owned(),
            Operation::ChangeView { view, voters, log } => {
                format!("starts view {view} after {log} with {}", list_names(voters))
            }
            Operation::Fault(Fault::PowerLoss) => return "every replica restarts".to_owned(),
            Operation::Fault(Fault::Restart) => "restarts".to_owned(),
            Operation::Fault(Fault::TrustedRestart) => "restarts with --trust-disk".to_owned(),
            Operation::Fault(Fault::Erasure) => "is erased".to_owned(),
            Operation::Fault(Fault::Rollback(log)) => format!("is rolled back to log {log}"),
        };
        format!("{} {description}", list_names(1 << self.replica))
    }
}

/// The steps of one kind that one replica can take.
pub(super) type ListOperations = fn(&ProtocolModel, &State, usize, &mut dyn FnMut(Operation));

/// Every kind of step, with its base weight in a random walk.
pub(super) const OPERATION_LISTS: [(ListOperations, usize); 6] = [
    (ProtocolModel::list_requests, 8),
    (ProtocolModel::list_syncs, 16),
    (ProtocolModel::list_votes, 8),
    (ProtocolModel::list_candidate_operations, 32),
    (ProtocolModel::list_view_changes, 2),
    (ProtocolModel::list_faults, 1),
];

impl ProtocolModel {
    /// Returns the state after `step` and everything that follows from it without a choice.
    pub(super) fn apply_step(&self, state: &State, Step { replica, operation }: Step) -> State {
        let mut state = state.clone();
        let view = state.replicas[replica].view;
        match operation {
            Operation::AssignRequest => state.tree[view].head_op += 1,
            Operation::SyncLog { view, log } => self.sync_log(&mut state, replica, view, log),
            Operation::Vote { view } => self.cast_vote(&mut state, replica, view),
            Operation::BeginConfirmation => self.begin_confirmation(&mut state, replica),
            Operation::ConfirmVote => self.confirm_vote(&mut state, replica),
            Operation::SelectLog { voters, log } => {
                self.select_log(&mut state, replica, voters, log)
            }
            Operation::StartView => self.start_view(&mut state, replica),
            Operation::ChangeView { view, voters, log } => {
                self.change_view(&mut state, replica, view, voters, log)
            }
            Operation::Fault(fault) => self.apply_fault(&mut state, replica, fault),
        }
        view_change::clear_unusable_votes(self, &mut state);
        self.forget_former_primaries(&mut state);
        self.deliver_eager_messages(&mut state);
        state.sort_replicas();
        state
    }

    /// A primary admits nothing until its `ViewStart` has committed.
    fn list_requests(&self, state: &State, index: usize, emit: &mut dyn FnMut(Operation)) {
        let replica = &state.replicas[index];
        if replica.progress.phase == Phase::Primary
            && state.tree[replica.view].commit_op >= state.tree[replica.view].get_start_op()
            && state.tree.count_requests() < self.options.max_request_count
        {
            emit(Operation::AssignRequest);
        }
    }

    /// A replica may follow any started view from its own on, whether or not that view's primary
    /// is alive, and may stop after any entry. Steps that can only reduce its choices are left out.
    fn list_syncs(&self, state: &State, index: usize, emit: &mut dyn FnMut(Operation)) {
        let (replica, tree) = (&state.replicas[index], &state.tree);
        let may_follow = |view: u8| {
            let is_active_primary =
                view == replica.view && replica.progress.phase == Phase::Primary;
            // A restarted primary takes no part in its view.
            view >= replica.view && (is_active_primary || !replica.messages[view].is_primary)
        };
        let is_useful = |view: u8, log: Viewstamp| {
            let mut synced = *replica;
            synced.store_log(view, log);
            if self.find_verification(&synced).is_some() {
                true
            } else if !self.may_vote(replica) {
                // The log of an empty replica has no effect until it completes the recovery.
                false
            } else if tree.contains(replica.log, log) {
                true
            } else if self.is_coarse() {
                self.is_new_acknowledgement(state, replica, view, log)
            } else {
                // If it can sync the same log in a lower view, that leaves it more choices.
                view == replica.view || view == log.view || !may_follow(log.view)
            }
        };
        let mut emit_prefixes = |view: u8, target: Viewstamp| {
            let matched_op = tree.find_matched_op(replica.log, target);
            // A crash may leave the truncation of a divergent suffix done without the append.
            let can_truncate = matched_op < replica.log.op && matched_op < target.op;
            for op in matched_op + u8::from(!can_truncate)..=target.op {
                let log = tree.get_prefix(target, op);
                if is_useful(view, log) {
                    emit(Operation::SyncLog { view, log });
                }
            }
        };
        if replica.progress.phase == Phase::Fetching {
            emit_prefixes(replica.view, replica.progress.selected_log);
        }
        for view in tree.iter_started_views().filter(|&view| may_follow(view)) {
            emit_prefixes(view, tree.get_head(view));
        }
    }

    fn sync_log(&self, state: &mut State, index: usize, view: u8, log: Viewstamp) {
        let replica = &mut state.replicas[index];
        if !state.tree.contains(log, replica.log) {
            self.coverage.record_event(Event::TruncatedLog);
        }
        replica.store_log(view, log);
    }
}
