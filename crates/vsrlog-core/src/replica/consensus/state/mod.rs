//! The state of a replica in figure 2 of the 2012 paper: configuration, view, status, log and commit number.
//!
//! The fields are private, and the transitions below are the only code that changes them. `invariants` has the
//! conditions that hold after every step.
//!
//! | Field | Transitions |
//! |---|---|
//! | Membership | [`ConsensusState::enter_epoch`] |
//! | View | [`ConsensusState::enter_view`] |
//! | Phase | [`ConsensusState::become_voter`], [`ConsensusState::withdraw_vote`], [`ConsensusState::become_backup`], [`ConsensusState::become_primary`] |
//! | Entries of the log | [`ConsensusState::append_own_entries`], [`ConsensusState::extend_log`], [`ConsensusState::reset_log`] |
//! | Commit number | [`ConsensusState::learn_commit`], [`ConsensusState::commit_through`] |

mod cache;
mod invariants;
pub(in crate::replica) mod log;
pub(in crate::replica) mod target;

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::message::{RecoveryState, Role, StartView};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{OpNumber, ReplicaId, View};

use self::log::Log;
use self::target::TargetLog;
use crate::config::ProtocolConfig;
use crate::replica::action::Actions;
use crate::replica::consensus::normal::{Backup, Primary};
use crate::replica::consensus::view_change::Voter;

/// What a replica does in its current view. Entering a view discards this state.
#[derive(Clone, Debug)]
pub(in crate::replica) enum Phase {
    /// It has not seen the view start, and may not vote for it.
    Observer,
    /// It has not seen the view start, and votes for it.
    Voter(Voter),
    Backup(Box<Backup>),
    Primary(Box<Primary>),
}

impl Phase {
    fn find_target_mut(&mut self) -> Option<&mut TargetLog> {
        match self {
            Self::Backup(backup) => Some(&mut backup.target),
            Self::Voter(voter) => voter.candidate.as_mut()?.find_target_mut(),
            Self::Observer | Self::Primary(_) => None,
        }
    }
}

/// The state on which the safety of the protocol depends.
#[derive(Clone, Debug)]
pub(in crate::replica) struct ConsensusState {
    id: ReplicaId,
    membership: Membership,
    view: View,
    phase: Phase,
    recovery_state: RecoveryState,
    log: Log,
    /// The highest op that any replica has reported as committed. The log may not hold it yet.
    /// At a far standby, it is only the highest one that a failover keeps.
    known_commit: OpNumber,
    /// At a far standby: the highest op that a replica of this epoch has reported as committed.
    reported_commit: OpNumber,
}

/// Transitions.
impl ConsensusState {
    pub(in crate::replica) fn new(
        id: ReplicaId,
        membership: Membership,
        recovery_state: RecoveryState,
        stored: StoredState,
        config: &ProtocolConfig,
    ) -> Self {
        Self {
            id,
            view: stored.durable_state.view,
            // The replica may have voted in its stored view, or led it, and forgotten.
            phase: Phase::Observer,
            recovery_state,
            known_commit: stored.commit,
            reported_commit: OpNumber(0),
            log: Log::new(stored, membership.get_epoch(), config),
            membership,
        }
    }

    /// Adopts `membership`, which the next write of the durable state saves, and returns the previous one.
    pub(super) fn enter_epoch(&mut self, membership: Membership) -> Membership {
        self.reported_commit = OpNumber(0);
        self.log.stage_membership(membership.clone());
        std::mem::replace(&mut self.membership, membership)
    }

    /// Leaves the current view, and becomes an observer of the higher `view`.
    pub(super) fn enter_view(&mut self, view: View) {
        (self.view, self.phase) = (view, Phase::Observer);
    }

    /// Starts to vote for the view that was just entered.
    pub(super) fn become_voter(&mut self, voter: Voter) {
        self.phase = Phase::Voter(voter);
    }

    /// Makes a voter an observer. It has no effect in another phase.
    pub(super) fn withdraw_vote(&mut self) {
        if self.is_voting() {
            self.phase = Phase::Observer;
        }
    }

    /// Follows the current view, which another replica has started.
    pub(super) fn become_backup(&mut self, backup: Backup) {
        self.phase = Phase::Backup(Box::new(backup));
    }

    /// Leads the current view, whose `ViewStart` entry is the head of the log.
    pub(super) fn become_primary(&mut self, primary: Primary) {
        self.phase = Phase::Primary(Box::new(primary));
    }

    pub(super) fn set_recovery_state(&mut self, recovery_state: RecoveryState) {
        self.recovery_state = recovery_state;
    }

    /// Appends `entries` that this replica has created for its view. Returns false if the replica stops.
    pub(in crate::replica) fn append_own_entries(
        &mut self,
        entries: EntryRange,
        actions: &mut Actions,
    ) -> bool {
        self.log.append_entries(entries, self.known_commit, actions)
    }

    /// Queues those of a peer's `entries` that belong to the target log. Returns false without a target log.
    pub(super) fn queue_entries(
        &mut self,
        entries: &EntryRange,
        sender_commit: OpNumber,
        config: &ProtocolConfig,
        actions: &mut Actions,
    ) -> bool {
        let Some(target) = self.phase.find_target_mut() else { return false };
        target.match_local_prefix(entries, sender_commit, &self.log);
        target.queue_entries(entries, sender_commit, config, actions);
        true
    }

    /// Moves queued entries into the log while it has less than `max_unsynced_bytes` to write.
    /// Returns whether more of the log now matches the target log.
    pub(super) fn extend_log(&mut self, max_unsynced_bytes: usize, actions: &mut Actions) -> bool {
        let Some(target) = self.phase.find_target_mut() else { return false };
        let matched_op = target.get_matched_op();
        target.extend_log(&mut self.log, self.known_commit, max_unsynced_bytes, actions);
        target.get_matched_op() > matched_op
    }

    /// Discards the log, and continues it after the committed head of `checkpoint`.
    pub(in crate::replica) fn reset_log(
        &mut self,
        checkpoint: CheckpointDescriptor,
        actions: &mut Actions,
    ) {
        self.log.reset_to(checkpoint, actions);
    }

    /// Records a commit number from a replica whose view is at most the current one.
    pub(in crate::replica) fn learn_commit(&mut self, commit: OpNumber) {
        if self.membership.is_far_standby(self.id) {
            self.reported_commit = self.reported_commit.max(commit);
        } else {
            self.known_commit = self.known_commit.max(commit);
        }
    }

    /// Records that a failover keeps the committed entries up to `op`.
    pub(in crate::replica) fn learn_kept_op(&mut self, op: OpNumber) {
        self.known_commit = self.known_commit.max(op.min(self.reported_commit));
    }

    /// Commits the local entries up to `op`, which the caller knows to be the committed ones.
    pub(in crate::replica) fn commit_through(&mut self, op: OpNumber) {
        self.log.advance_commit(op);
    }
}

/// Access that changes no view, phase, entry or commit number.
impl ConsensusState {
    pub(in crate::replica) fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub(in crate::replica) fn get_view(&self) -> View {
        self.view
    }

    pub(in crate::replica) fn get_primary(&self) -> ReplicaId {
        self.membership.get_primary(self.view)
    }

    pub(in crate::replica) fn get_phase(&self) -> &Phase {
        &self.phase
    }

    pub(in crate::replica) fn get_recovery_state(&self) -> RecoveryState {
        self.recovery_state
    }

    pub(in crate::replica) fn get_log(&self) -> &Log {
        &self.log
    }

    /// Returns the log for reads, repairs, checkpoints and completions. Its methods that change the head
    /// or the commit number are private to this module.
    pub(in crate::replica) fn get_log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    pub(in crate::replica) fn get_head(&self) -> LogHead {
        self.log.get_head()
    }

    /// Returns the highest op that the log holds and that is known to be committed.
    pub(in crate::replica) fn get_commit(&self) -> OpNumber {
        self.log.get_commit()
    }

    pub(in crate::replica) fn get_known_commit(&self) -> OpNumber {
        self.known_commit
    }

    /// Returns the highest op that this replica may commit. A far standby commits only what a failover keeps.
    pub(in crate::replica) fn get_max_commit(&self) -> OpNumber {
        if self.membership.is_far_standby(self.id) { self.known_commit } else { OpNumber(u64::MAX) }
    }

    pub(in crate::replica) fn get_role(&self) -> Role {
        match self.phase {
            Phase::Observer => Role::Observer,
            Phase::Voter(_) => Role::Voter,
            Phase::Backup(_) => Role::Backup,
            Phase::Primary(_) => Role::Primary,
        }
    }

    pub(in crate::replica) fn is_primary(&self) -> bool {
        matches!(self.phase, Phase::Primary(_))
    }

    /// Returns whether this replica is a primary whose epoch has no entry yet.
    pub(in crate::replica) fn is_epoch_pending(&self) -> bool {
        self.is_primary() && self.get_head().epoch < self.get_membership().get_epoch()
    }

    pub(in crate::replica) fn is_backup(&self) -> bool {
        matches!(self.phase, Phase::Backup(_))
    }

    pub(in crate::replica) fn is_voting(&self) -> bool {
        matches!(self.phase, Phase::Voter(_))
    }

    pub(in crate::replica) fn find_primary(&self) -> Option<&Primary> {
        if let Phase::Primary(primary) = &self.phase { Some(primary) } else { None }
    }

    pub(in crate::replica) fn find_primary_mut(&mut self) -> Option<&mut Primary> {
        if let Phase::Primary(primary) = &mut self.phase { Some(primary) } else { None }
    }

    pub(in crate::replica) fn find_backup(&self) -> Option<&Backup> {
        if let Phase::Backup(backup) = &self.phase { Some(backup) } else { None }
    }

    pub(super) fn find_backup_mut(&mut self) -> Option<&mut Backup> {
        if let Phase::Backup(backup) = &mut self.phase { Some(backup) } else { None }
    }

    pub(in crate::replica) fn find_voter(&self) -> Option<&Voter> {
        if let Phase::Voter(voter) = &self.phase { Some(voter) } else { None }
    }

    pub(super) fn find_voter_mut(&mut self) -> Option<&mut Voter> {
        if let Phase::Voter(voter) = &mut self.phase { Some(voter) } else { None }
    }

    /// Returns the log that the local log is being made equal to.
    pub(in crate::replica) fn find_target(&self) -> Option<&TargetLog> {
        match &self.phase {
            Phase::Backup(backup) => Some(&backup.target),
            Phase::Voter(voter) => voter.candidate.as_ref()?.find_target(),
            Phase::Observer | Phase::Primary(_) => None,
        }
    }

    pub(in crate::replica) fn find_target_mut(&mut self) -> Option<&mut TargetLog> {
        self.phase.find_target_mut()
    }

    /// Returns the announcement of the current view and the viewstamps of its log, if it started.
    pub(in crate::replica) fn find_view_start(&self) -> Option<(&StartView, &ViewHistory)> {
        match &self.phase {
            Phase::Primary(primary) => Some((&primary.start, self.log.get_history())),
            Phase::Backup(backup) => Some((&backup.start, backup.target.get_history())),
            Phase::Observer | Phase::Voter(_) => None,
        }
    }

    /// Returns the op up to which the local log is known to be the log of the current view.
    pub(in crate::replica) fn get_matched_op(&self) -> OpNumber {
        match &self.phase {
            Phase::Primary(_) => self.log.get_head().op,
            Phase::Backup(backup) => backup.target.get_matched_op(),
            Phase::Observer | Phase::Voter(_) => OpNumber(0),
        }
    }

    /// Returns the op up to which this replica counts as a copy of its view's log.
    ///
    /// Only a verified voter or far standby counts, only for what it has synced, and only in its current view:
    /// entering a view is a promise to acknowledge nothing more in earlier ones.
    pub(in crate::replica) fn get_acknowledged_op(&self) -> OpNumber {
        let is_counted =
            self.membership.has_weight(self.id) || self.membership.is_far_standby(self.id);
        if self.recovery_state != RecoveryState::Verified || !is_counted {
            return OpNumber(0);
        }
        self.log.get_durable_op().min(self.get_matched_op())
    }
}
