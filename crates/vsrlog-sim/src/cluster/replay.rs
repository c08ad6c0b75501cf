//! Binaries with changed logic, and the checks that only certified results reach a client or the disk.

use std::collections::BTreeMap;

use vsrlog_core::{Action, FatalError, ProtocolConfig, TraceEvent};
use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_format::digest::{ExecutableSet, ResultDigest};
use vsrlog_format::message::{Message, Payload};
use vsrlog_format::storage::WriteOperation;
use vsrlog_format::types::{Checksum, OpNumber, ReplicaId, ReplicaSet};

use super::Cluster;
use super::host::Host;
use crate::network::Node;
use crate::state_machine::{ChangedLogic, HashChain};

/// What the committed `Digest` entries and the operator have certified.
#[derive(Default)]
pub(super) struct LoggedResults {
    /// By the op of the entry.
    digests: BTreeMap<OpNumber, ResultDigest>,
    /// The last op with a certified result.
    covered_op: OpNumber,
    /// The replicas whose states have ever been wrong.
    deviated_replicas: ReplicaSet,
    /// Whether those replicas were a quorum or its only able part, or an operator has kept such a state.
    may_be_wrong: bool,
}

impl Host {
    pub(super) fn configure_executable(
        &mut self,
        config: &mut ProtocolConfig,
        changed_logic: Option<(ChangedLogic, OpNumber)>,
    ) {
        // A change that affects other ops is another binary.
        config.executable_id = changed_logic.map_or(self.executable_id, |(change, op)| {
            Checksum::compute(format!("{change:?} {op}").as_bytes()).to_u64()
        });
        self.running_executable_id = config.executable_id;
        self.has_run_changed_logic = changed_logic.is_some();
    }
}

impl Cluster {
    /// Gives the later boots of `replica` the binary `id`, which has the original logic. The first binary has the id 1.
    pub fn set_executable_id(&mut self, replica: ReplicaId, id: u64) {
        self.hosts[replica.to_index()].executable_id = id;
    }

    /// Gives the next boot of `replica`, and no later one, a binary with `change`. That affects the requests whose
    /// results were certified before that boot.
    pub fn set_changed_logic(&mut self, replica: ReplicaId, change: Option<ChangedLogic>) {
        self.hosts[replica.to_index()].changed_logic = change;
    }

    /// Limits the memory for the changes without a checkpoint, from the next boot of `replica` on.
    pub fn set_max_unsaved_bytes(&mut self, replica: ReplicaId, max_bytes: u64) {
        self.hosts[replica.to_index()].memory_budget.max_unsaved_bytes = max_bytes;
    }

    /// Returns the change for the next boot, and the last op that it affects.
    pub(super) fn take_changed_logic(
        &mut self,
        replica: ReplicaId,
    ) -> Option<(ChangedLogic, OpNumber)> {
        let change = self.hosts[replica.to_index()].changed_logic.take()?;
        let op = self.logged_results.covered_op;
        self.trace(Node::from(replica), format_args!("has changed {change:?} through op {op}"));
        Some((change, op))
    }

    /// Returns whether each replica of `group` replays a result from which an executable may have answered that no
    /// replica of `group` runs on a certified checkpoint.
    pub(crate) fn lacks_logged_executable(&self, group: &[ReplicaId]) -> bool {
        // An uncertified checkpoint has replaced the earlier one that its executable could have confirmed.
        let is_uncertified = |replica: ReplicaId| {
            let stored =
                self.get_disk(replica).scan_log().map(|log| log.get_stored_state().clone());
            stored.is_some_and(|stored| {
                !stored.durable_state.results.certifies_checkpoint(&stored.checkpoint)
            })
        };
        let running = (group.iter().filter(|&&id| !is_uncertified(id)))
            .map(|id| ExecutableSet::from_id(self.hosts[id.to_index()].running_executable_id))
            .fold(ExecutableSet::default(), ExecutableSet::merge_with);
        group.iter().all(|&replica| {
            let status = self.get_status(replica);
            let saved_op = self.hosts[replica.to_index()].get_process().restored_op;
            !status.is_ready()
                && self
                    .logged_results
                    .digests
                    .range(saved_op..)
                    .any(|(_, digest)| !running.contains_all(digest.executables))
        })
    }

    /// Returns whether `replica` has stopped for its results, although its binary had the original logic.
    pub(crate) fn is_refuted(&self, replica: ReplicaId) -> bool {
        match self.find_fatal_error(replica) {
            Some(FatalError::ReplayMismatch(_)) => {
                !self.hosts[replica.to_index()].has_run_changed_logic
            }
            error => matches!(error, Some(FatalError::Diverged(_))),
        }
    }

    pub(crate) fn may_log_wrong_results(&self) -> bool {
        self.logged_results.may_be_wrong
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

    pub(super) fn may_be_refuted(&self, replica: ReplicaId) -> bool {
        self.protocol.has_deviated(replica)
            || self.is_state_rewritten(replica)
            || self.logged_results.may_be_wrong
    }

    /// Checks that an application's `message` reveals only a state that the log or an operator has certified.
    pub(super) fn check_released_message(&self, replica: ReplicaId, message: &Message) {
        let (name, results) = (Node::from(replica), &self.logged_results);
        let op = match &message.payload {
            Payload::Reply(reply, _) => reply.op,
            Payload::ReadReply(reply, _) => reply.op,
            _ => return,
        };
        assert!(!self.is_state_rewritten(replica), "{name} answers from a rewritten state");
        if !self.options.protocol.checks_replay || self.options.protocol.has_verified_logic {
            return;
        }
        let log = self.protocol.log.get_committed_log();
        let mut uncovered =
            log.get(results.covered_op.0 as usize..op.0 as usize).into_iter().flatten();
        assert!(
            !uncovered.any(|header| header.kind.calls_state_machine()),
            "{name} answers at op {op}, but the log certifies only op {}",
            results.covered_op
        );
        let wrong_op = self.find_state_machine(replica).and_then(|chain| chain.first_wrong_op);
        assert!(
            results.may_be_wrong || wrong_op.is_none_or(|wrong_op| op < wrong_op),
            "{name} gives a wrong answer at op {op} that no quorum has computed"
        );
    }

    /// Checks `action`, and returns whether the process continues.
    pub(super) fn check_replay_action(&mut self, replica: ReplicaId, action: &Action) -> bool {
        // Changed logic counts for nothing, so it excuses no wrong result.
        let has_deviated = self.protocol.has_deviated(replica) && !self.has_changed_logic(replica);
        let is_rewritten = self.is_state_rewritten(replica);
        let results = &mut self.logged_results;
        if has_deviated {
            results.deviated_replicas.insert(replica);
        }
        match action {
            Action::Execute(ExecutorCommand::Apply(entries)) => {
                for entry in entries.iter() {
                    let (Some(digest), op) = (entry.find_digest(), entry.get_header().op) else {
                        continue;
                    };
                    results.digests.insert(op, digest);
                    results.covered_op = results.covered_op.max(digest.get_result_op(op));
                }
            }
            Action::Trace(TraceEvent::CertifiedWithoutQuorum) => {
                results.may_be_wrong |= results.deviated_replicas.count_replicas() > 0
            }
            Action::Trace(TraceEvent::KeptState) => {
                let op = self.hosts[replica.to_index()].get_process().status.kept_op;
                results.covered_op = results.covered_op.max(op);
                results.may_be_wrong |= results.deviated_replicas.count_replicas() > 0;
            }
            // Its log ends before the first digest of its replay. The checkpoint would need an erasure.
            Action::Trace(TraceEvent::SavedUncertifiedCheckpoint) if is_rewritten => {
                let status = self.get_status(replica);
                let (saved_op, digests) = (status.checkpoint.head.op, &self.logged_results.digests);
                return (digests.range(..=status.applied_op))
                    .any(|(&op, digest)| digest.get_result_op(op) > saved_op);
            }
            Action::Write(command) => {
                let membership = &self.hosts[replica.to_index()].get_process().status.membership;
                let deviated = results.deviated_replicas;
                results.may_be_wrong |= deviated.count_replicas() > 0
                    && (2 * deviated.count_replicas() > membership.get_members().len()
                        || membership.find_replicated_value(deviated.iter().map(|id| (id, true))));
                if let WriteOperation::SaveCheckpoint(checkpoint) = &command.operation {
                    let is_rewritten = self.has_changed_logic(replica)
                        && self.protocol.checkpoints.is_divergent(checkpoint);
                    assert!(!is_rewritten, "{} saves a rewritten state", Node::from(replica));
                }
            }
            _ => {}
        }
        true
    }
}
