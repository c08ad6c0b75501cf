//! Fires the state machine's [timers](crate::timer), and reports the next one to the replica.

use super::{Executor, ExecutorEvent, ExecutorOutput};
use crate::state_machine::{ApplyContext, StateMachine};
use crate::timer::PendingTimer;

impl<S: StateMachine> Executor<S> {
    /// Applies the `Timer` entry with `context`. A request or a jump before it may have moved the deadline.
    pub(super) fn apply_timer_entry(&mut self, context: &ApplyContext) {
        let deadline = self.state_machine.find_next_deadline();
        if let Some(deadline) = deadline.filter(|&deadline| context.has_reached(deadline)) {
            self.state_machine.apply_timer(context);
            // A replica that fires another timer, or none, then differs like one with another reply.
            self.state.extend_reply_checksum(&deadline.0.to_le_bytes(), None);
            self.state_machine.finish_request();
        }
    }

    pub(super) fn report_pending_timer(&mut self, emit: &mut impl FnMut(ExecutorOutput)) {
        let timer = (self.state_machine.find_next_deadline()).map(|deadline| {
            PendingTimer::new(deadline, self.state.applied.timestamp, self.state.running_ns)
        });
        if std::mem::replace(&mut self.reported_timer, timer) != timer {
            emit(ExecutorOutput::Event(ExecutorEvent::PendingTimerChanged(timer)));
        }
    }
}
