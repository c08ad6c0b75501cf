//! Delays small requests under a high load, so that one message carries many.
//!
//! Each `Prepare` wakes threads on every replica and causes a dozen acknowledgements, whatever its size.
//! Below `batching_ops_per_s` nothing is delayed. Nor is a large body, whose transfer is the longest step.

use std::time::Duration;

use vsrlog_format::message::Submission;
use vsrlog_format::types::Instant;

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::time::clock::Clock;

const MIN_UNDELAYED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct BatchTimer {
    /// In machine time.
    due_at: Instant,
}

impl BatchTimer {
    /// Returns the timer of a batch that follows the current one after `interval`.
    pub(in crate::replica) fn start(clock: &Clock, interval: Duration) -> Self {
        Self { due_at: clock.get_machine_time().monotonic + interval }
    }

    /// Makes the batch due if `submission` is large.
    pub(in crate::replica) fn record_item(&mut self, submission: &Submission) {
        if submission.get_size() >= MIN_UNDELAYED_BYTES {
            *self = Self::default();
        }
    }

    /// Returns whether the batch is due. Otherwise a step runs when it is.
    pub(in crate::replica) fn poll_due(self, context: &StepContext, actions: &mut Actions) -> bool {
        let is_due =
            !context.is_batching() || context.clock.get_machine_time().monotonic >= self.due_at;
        if !is_due {
            actions.request_step_at(self.due_at);
        }
        is_due
    }
}

impl StepContext<'_> {
    pub(super) fn is_batching(&self) -> bool {
        !self.consensus.get_log().get_load().is_light(self.config.batching_ops_per_s)
    }
}
