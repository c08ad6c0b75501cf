//! Binaries with changed logic, and the check that their replay reaches neither a client nor the disk.

use vsrlog_core::{Action, ProtocolConfig, TraceEvent};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{ExecutableState, Message, Payload, ReplayReport, ReplayStage};
use vsrlog_format::storage::{StoredState, WriteOperation};
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet};

use super::Cluster;
use super::host::Host;
use crate::network::Node;
use crate::state_machine::{ChangedLogic, HashChain};

/// The checksum of every binary with changed logic.
const CHANGED_EXECUTABLE_ID: u64 = u64::MAX - 1;

impl Host {
    pub(super) fn configure_executable(
        &mut self,
        config: &mut ProtocolConfig,
        stored: &StoredState,
        has_changed_logic: bool,
    ) {
        config.executable_id =
            if has_changed_logic { CHANGED_EXECUTABLE_ID } else { self.executable_id };
        self.has_run_other_executable |= !has_changed_logic && config.executable_id != 1;
        // An operator consents only to a binary with the original logic.
        config.accepted_executable_op =
            if has_changed_logic { 0 } else { self.accepted_executable_op };
        if !has_changed_logic {
            config.accepted_replay_op = config.accepted_replay_op.max(self.accepted_replay_op);
        }
        self.replaying_peers = ReplicaSet::default();
        self.has_consent = config.accepted_executable_op.max(config.accepted_replay_op)
            > stored.checkpoint.head.op.0;
        self.needs_consent = ![0, config.executable_id]
            .contains(&stored.durable_state.executable.id)
            && config.accepted_executable_op <= stored.checkpoint.head.op.0;
    }
}

impl Cluster {
    /// Gives the later boots of `replica` the binary `id`, which has the original logic. The first binary has the id 1.
    pub fn set_executable_id(&mut self, replica: ReplicaId, id: u64) {
        self.hosts[replica.to_index()].executable_id = id;
    }

    /// Sets `accepted_executable_op` for the later boots of `replica`.
    pub fn set_accepted_executable_op(&mut self, replica: ReplicaId, op: OpNumber) {
        self.hosts[replica.to_index()].accepted_executable_op = op.0;
    }

    /// Sets `accepted_replay_op` for the later boots of `replica`, if its earlier replies may have been the wrong ones.
    pub(crate) fn accept_other_replies(&mut self, replica: ReplicaId, op: OpNumber) {
        let host = &mut self.hosts[replica.to_index()];
        if host.has_given_wrong_replies {
            host.accepted_replay_op = op.0;
        }
    }

    /// Returns whether `replica` runs a changed executable without consent, and has not finished the check of its replay.
    pub(crate) fn is_executable_unaccepted(&self, replica: ReplicaId) -> bool {
        self.hosts[replica.to_index()].needs_consent && !self.is_executable_recorded(replica)
    }

    /// Records the sender of `message` if that is a heartbeat for `replica` with an unfinished check of a replay.
    pub(super) fn record_replaying_peer(&mut self, replica: ReplicaId, message: &Message) {
        if let Payload::Heartbeat(heartbeat) = &message.payload
            && message.receiver == replica
            && heartbeat.replay.stage != ReplayStage::Finished
        {
            self.hosts[replica.to_index()].replaying_peers.insert(message.sender);
        }
    }

    /// Returns whether `replica` may stop with `UncheckedReplay` at `last_op`. Its executable must need the consent, a
    /// request up to `last_op` must follow its checkpoint, and a replication quorum must have been checking a replay
    /// during this boot. The last condition excludes a rolling upgrade.
    pub(super) fn may_refuse_replay(&self, replica: ReplicaId, last_op: OpNumber) -> bool {
        use EntryKind::{RefusedRequest, Request, Timer};
        let (host, status) = (&self.hosts[replica.to_index()], self.get_status(replica));
        let has_request = self.protocol.log.get_committed_log().iter().any(|header| {
            (status.checkpoint.head.op + 1..=last_op).contains(&header.op)
                && matches!(header.kind, Request | RefusedRequest | Timer)
        });
        let replaying_members = host.replaying_peers.iter().chain([replica]);
        host.needs_consent
            && has_request
            && status.membership.find_replicated_value(replaying_members.map(|id| (id, true)))
    }

    /// Changed logic is reported as unchanged after its check, and on a directory that has never recorded an executable.
    /// The peers have then heard of another executable.
    pub(super) fn record_replay_report(&mut self, replica: ReplicaId, report: ReplayReport) {
        let is_other = self.has_changed_logic(replica)
            && matches!(report.executable, ExecutableState::Unchanged | ExecutableState::Majority);
        let host = &mut self.hosts[replica.to_index()];
        host.has_run_other_executable |= is_other;
        host.replay_report = report;
    }

    /// Returns whether `replica` is checking its replay without the consent, and has not stored that most voters ran its
    /// executable when its log received the requests.
    pub(crate) fn is_replay_unproven(&self, replica: ReplicaId) -> bool {
        let Host { has_consent, replay_report, .. } = &self.hosts[replica.to_index()];
        !has_consent
            && replay_report.stage == ReplayStage::CheckingState
            && replay_report.executable != ExecutableState::Majority
    }

    pub(crate) fn has_run_other_executable(&self) -> bool {
        self.hosts.iter().any(|host| host.has_run_other_executable)
    }

    /// Returns whether the directory of `replica` records the executable that has the original logic.
    pub(crate) fn is_executable_recorded(&self, replica: ReplicaId) -> bool {
        self.protocol.get_recorded_executable_id(replica)
            == self.hosts[replica.to_index()].executable_id
    }

    /// Gives the next boot of `replica`, and no later one, a binary with `change`.
    ///
    /// If that process accepts its replay without a comparison, which the guarantees allow, it is killed.
    pub fn set_changed_logic(&mut self, replica: ReplicaId, change: Option<ChangedLogic>) {
        self.hosts[replica.to_index()].changed_logic = change;
    }

    /// Limits the memory for the changes without a checkpoint, from the next boot of `replica` on.
    pub fn set_max_unsaved_bytes(&mut self, replica: ReplicaId, max_bytes: u64) {
        self.hosts[replica.to_index()].memory_budget.max_unsaved_bytes = max_bytes;
    }

    /// Returns the change for a boot from `stored`, and an op that was executed before that boot.
    pub(super) fn take_changed_logic(
        &mut self,
        replica: ReplicaId,
        stored: &StoredState,
    ) -> Option<(ChangedLogic, OpNumber)> {
        let change = self.hosts[replica.to_index()].changed_logic.take()?;
        let commit =
            self.find_primary().map(|replica| self.get_status(replica).commit).unwrap_or_default();
        let op = commit.max(stored.commit).max(stored.durable_state.reply_mark.op);
        let op = if let ChangedLogic::OneReply(reply_op) = change { op.max(reply_op) } else { op };
        self.trace(Node::from(replica), format_args!("has changed {change:?} through op {op}"));
        Some((change, op))
    }

    fn find_state_machine(&self, replica: ReplicaId) -> Option<&HashChain> {
        self.hosts[replica.to_index()]
            .process
            .as_ref()
            .map(|process| process.executor.get_state_machine())
    }

    pub(crate) fn has_changed_logic(&self, replica: ReplicaId) -> bool {
        self.find_state_machine(replica).is_some_and(|chain| chain.changed_logic.is_some())
    }

    fn is_state_rewritten(&self, replica: ReplicaId) -> bool {
        self.find_state_machine(replica).is_some_and(|chain| chain.is_rewritten)
    }

    /// Changed logic has no effect on the ops that a restored checkpoint covers.
    fn may_rewrite_state(&self, replica: ReplicaId) -> bool {
        let change = self.find_state_machine(replica).and_then(|chain| chain.changed_logic);
        change.is_some_and(|(_, op)| op > self.get_status(replica).checkpoint.head.op)
    }

    pub(super) fn may_fail_replay(&self, replica: ReplicaId) -> bool {
        self.is_state_rewritten(replica)
            || self.iter_replicas().any(|replica| self.protocol.has_deviated(replica))
    }

    pub(super) fn check_replay_answer(&self, replica: ReplicaId) {
        let name = Node::from(replica);
        assert!(!self.is_state_rewritten(replica), "{name} answers from a rewritten state");
    }

    /// Checks `action`, and returns whether the process continues.
    pub(super) fn check_replay_action(&mut self, replica: ReplicaId, action: &Action) -> bool {
        match action {
            _ if !self.has_changed_logic(replica) => {}
            Action::Trace(TraceEvent::AcceptedUncomparedReplay)
                if self.may_rewrite_state(replica) =>
            {
                self.coverage.record_mark("host: AcceptedChangedLogic");
                return false;
            }
            Action::Write(command) => {
                if let WriteOperation::SaveCheckpoint(checkpoint) = &command.operation {
                    let is_rewritten = self.protocol.checkpoints.is_divergent(checkpoint);
                    assert!(!is_rewritten, "{} saves a rewritten state", Node::from(replica));
                }
            }
            _ => {}
        }
        true
    }
}
