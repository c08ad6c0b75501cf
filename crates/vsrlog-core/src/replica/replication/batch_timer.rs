//! Delays small requests under a high load, so that one message carries many.
//!
//! Each `Prepare` wakes threads on every replica and causes a dozen acknowledgements, whatever its size.
//! Below `batching_ops_per_s` nothing is delayed. Nor is a large body, whose transfer is the longest step.

use std::time::Duration;

use crate::message::Submission;
use crate::replica::Replica;
use crate::replica::context::{StepContext, create_context};
use crate::replica::time::clock::Clock;
use crate::types::Instant;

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
}

impl StepContext<'_> {
    pub(super) fn is_batching(&self) -> bool {
        !self.consensus.get_log().get_load().is_light(self.config.batching_ops_per_s)
    }
}

impl Replica {
    /// Returns whether the batch of `timer` is due. Otherwise a step runs when it is.
    pub(in crate::replica) fn poll_batch_due(&mut self, timer: BatchTimer) -> bool {
        let is_due = !create_context!(self).is_batching()
            || self.clock.get_machine_time().monotonic >= timer.due_at;
        if !is_due {
            self.next_batch_at = self.next_batch_at.into_iter().chain([timer.due_at]).min();
        }
        is_due
    }
}
