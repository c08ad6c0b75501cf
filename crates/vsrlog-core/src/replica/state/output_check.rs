//! Withholds the replies and answers of a restored replica until the longest-running peer has the same replies.
//!
//! A restore may omit a part of the state that no checkpoint shows, such as a cache of paid ids. The first sign is a
//! different reply, at any later time. Only a peer that has run through the restored checkpoint has that part, so the
//! *references* are the peers whose states were restored first. A replica without one sends its output at once.
//!
//! A reference that is slow or silent delays an output for at most the witness timeout. One that has another checksum
//! releases nothing, and `determinism` then reaches a verdict.

use std::collections::VecDeque;

use vsrlog_executor::executor::{ExecutorCommand, WithheldOutput};
use vsrlog_format::message::{Heartbeat, ReplyMark};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::{Action, Actions};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;
use crate::replica::state::replay_check::can_capture_state;

#[derive(Clone, Debug, Default)]
pub(super) struct OutputCheck {
    /// The value of the last [`ExecutorCommand::WithholdOutput`].
    is_withholding: bool,
    /// The outputs in the executor's order, each with the time of its arrival, and the size of their messages.
    outputs: VecDeque<(Instant, WithheldOutput)>,
    withheld_bytes: usize,
    confirmed_op: OpNumber,
    /// The first mark of each peer that the executor has not reached.
    later_marks: [Option<ReplyMark>; MAX_REPLICA_COUNT],
    /// The peers whose last compared mark was different.
    differing: ReplicaSet,
    /// The op of this replica's latest mark when it last requested a heartbeat for this check.
    announced_op: OpNumber,
}

impl OutputCheck {
    pub(super) fn record_output(&mut self, now: Instant, output: WithheldOutput) {
        self.withheld_bytes += output.compute_size();
        self.outputs.push_back((now, output));
    }

    /// Discards what the replaced state has produced. Clients repeat those calls.
    pub(super) fn record_restore(&mut self) {
        *self = Self { is_withholding: self.is_withholding, ..Self::default() };
    }

    pub(super) fn has_withheld_messages(&self) -> bool {
        self.withheld_bytes > 0
    }

    fn compare_marks(&mut self, peer: ReplicaId, latest: ReplyMark) {
        let Some(applied_op) = self.outputs.back().map(|(_, output)| output.get_last_op()) else {
            return;
        };
        let earlier = self.later_marks[peer.to_index()].take_if(|mark| mark.op <= applied_op);
        if latest.op > applied_op {
            self.later_marks[peer.to_index()].get_or_insert(latest);
        }
        for mark in earlier.into_iter().chain([latest]) {
            let index = self.outputs.partition_point(|(_, output)| output.get_last_op() < mark.op);
            match self.outputs.get(index).and_then(|(_, output)| output.find_mark(mark.op)) {
                Some(own) if own == mark => {
                    self.confirmed_op = self.confirmed_op.max(mark.op);
                    self.differing.remove(peer);
                }
                Some(_) => self.differing.insert(peer),
                None => {}
            }
        }
    }
}

impl StateManager {
    /// Returns the peers whose replies can show that this replica's restore was incomplete.
    fn find_references(&self, context: &StepContext) -> ReplicaSet {
        let restored_op = self.determinism.get_origin().restored_op;
        let candidates = context.peers.iter_linked().filter(|(_, heartbeat)| {
            heartbeat.origin.restored_op < restored_op
                && can_capture_state(heartbeat)
                && self.determinism.is_usable_source(heartbeat)
        });
        let first_op = candidates.clone().map(|(_, heartbeat)| heartbeat.origin.restored_op).min();
        candidates
            .filter(|(_, heartbeat)| Some(heartbeat.origin.restored_op) == first_op)
            .map(|(id, _)| id)
            .collect()
    }

    pub(super) fn advance_output_check(&mut self, context: &StepContext, actions: &mut Actions) {
        if !context.config.checks_replay || context.config.has_verified_logic {
            return;
        }
        let references = self.find_references(context);
        let has_references = references.count_replicas() > 0;
        let check = &mut self.output_check;
        if std::mem::replace(&mut check.is_withholding, has_references) != has_references {
            actions.push_back(Action::Execute(ExecutorCommand::WithholdOutput(has_references)));
        }
        let joined_op = self.determinism.get_origin().joined_op;
        for (id, heartbeat) in
            context.peers.iter_linked().filter(|&(id, _)| references.contains(id))
        {
            // Another release may have executed the earlier ops, and encoded their replies differently.
            let [latest, _] = heartbeat.reply_marks;
            if latest.op >= joined_op.max(heartbeat.origin.joined_op) {
                check.compare_marks(id, latest);
            }
        }
        let is_contradicted =
            check.differing.count_replicas() > 0 || !self.determinism.can_serve_requests();
        while let Some((arrival_time, output)) = check.outputs.front() {
            let is_confirmed = output.get_last_op() <= check.confirmed_op;
            let has_timed_out = context.get_now() - *arrival_time >= context.get_witness_timeout();
            let is_full = check.withheld_bytes > context.config.max_queue_bytes;
            if !is_confirmed && has_references && !has_timed_out && !is_full {
                break;
            }
            let (_, output) = check.outputs.pop_front().expect("the queue has a first output");
            check.withheld_bytes -= output.compute_size();
            if is_confirmed || !is_contradicted {
                for (connection, message) in output.messages {
                    actions.push_back(Action::SendToClient(connection, message));
                }
            }
        }
        check.differing.0 &= references.0;
        self.announce_reply_mark(context, actions);
    }

    /// Requests a heartbeat before the next tick, if it asks for a confirmation or gives one. Each question waits
    /// for the answer to the previous one.
    fn announce_reply_mark(&mut self, context: &StepContext, actions: &mut Actions) {
        let ([latest, _], check) = (self.determinism.get_own_marks(), &mut self.output_check);
        let restored_op = self.determinism.get_origin().restored_op;
        let is_question = |heartbeat: &Heartbeat| {
            heartbeat.replay.has_withheld_messages
                && heartbeat.origin.restored_op > restored_op
                && (check.announced_op + 1..=latest.op).contains(&heartbeat.reply_marks[0].op)
        };
        let is_due = check.has_withheld_messages() && check.announced_op <= check.confirmed_op
            || context.peers.iter_linked().any(|(_, heartbeat)| is_question(heartbeat));
        if is_due && latest.op > check.announced_op {
            check.announced_op = latest.op;
            actions.request_heartbeat();
        }
    }
}
