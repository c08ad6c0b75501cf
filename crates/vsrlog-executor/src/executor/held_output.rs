//! Holds the replies and answers of a state until the replica has seen a `Digest` entry for that state commit.
//!
//! The events that free a client's budget are held with its messages, so those budgets bound the queue.

use std::collections::VecDeque;

use vsrlog_format::types::OpNumber;

use super::{ExecutorEvent, ExecutorOutput};

#[derive(Debug)]
pub(super) struct HeldOutput {
    /// See [`ExecutorCommand::HoldOutput`](super::ExecutorCommand::HoldOutput).
    first_op: OpNumber,
    /// Each output, after the op of the last request that it may reveal.
    queue: VecDeque<(OpNumber, ExecutorOutput)>,
}

impl Default for HeldOutput {
    fn default() -> Self {
        Self { first_op: OpNumber(u64::MAX), queue: VecDeque::new() }
    }
}

impl HeldOutput {
    pub(super) fn is_enabled(&self) -> bool {
        self.first_op < OpNumber(u64::MAX)
    }

    pub(super) fn is_for_client(output: &ExecutorOutput) -> bool {
        matches!(
            output,
            ExecutorOutput::SendToClient(..)
                | ExecutorOutput::RunRead(_)
                | ExecutorOutput::Event(
                    ExecutorEvent::ReadAnswered { .. } | ExecutorEvent::RepliesRepeated { .. }
                )
        )
    }

    pub(super) fn push_outputs(
        &mut self,
        op: OpNumber,
        outputs: Vec<ExecutorOutput>,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        self.queue.extend(outputs.into_iter().map(|output| (op, output)));
        self.set_first_op(self.first_op, emit);
    }

    pub(super) fn set_first_op(
        &mut self,
        first_op: OpNumber,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        self.first_op = first_op;
        while let Some((_, output)) = self.queue.pop_front_if(|(op, _)| *op < first_op) {
            emit(output);
        }
    }

    /// Drops the results of a state that is replaced. The clients repeat those calls.
    pub(super) fn discard_outputs(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        for (_, output) in self.queue.drain(..) {
            match output {
                ExecutorOutput::SendToClient(..) => {}
                ExecutorOutput::RunRead(read) => read.expire_job(emit),
                ExecutorOutput::Event(ExecutorEvent::RepliesRepeated { retry_count, .. }) => {
                    let event =
                        ExecutorEvent::RepliesRepeated { retry_count, answered: Vec::new() };
                    emit(ExecutorOutput::Event(event));
                }
                output => emit(output),
            }
        }
    }
}
