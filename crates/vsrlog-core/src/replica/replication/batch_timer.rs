//! Delays small requests while earlier ones are uncommitted, so that one message carries many.
//!
//! Each `Prepare` wakes threads on every replica and causes a dozen acknowledgements, whatever its size. Without a delay,
//! the event loop sends one for each request until it is saturated, and large requests then queue behind that work.
//!
//! The interval between batches grows with the number of uncommitted ops, so a lone request never waits. From
//! `batching_ops_per_s` on it has its full length. A large body, whose transfer is the longest step, is never delayed.
//! See `journal/commit-path-cost.md`.

use std::time::Duration;

use vsrlog_format::message::Submission;
use vsrlog_format::types::Instant;

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::time::clock::Clock;

const MIN_UNDELAYED_BYTES: usize = 64 << 10;
/// Below `batching_ops_per_s`, each uncommitted op adds this to the interval, up to half of its full length.
const INTERVAL_PER_UNCOMMITTED_OP: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct BatchTimer {
    /// In machine time.
    started_at: Instant,
    full_interval: Duration,
}

impl BatchTimer {
    /// Returns the timer of a batch that follows the current one after at most `full_interval`.
    pub(in crate::replica) fn start(clock: &Clock, full_interval: Duration) -> Self {
        Self { started_at: clock.get_machine_time().monotonic, full_interval }
    }

    /// Makes the batch due if `submission` is large.
    pub(in crate::replica) fn record_item(&mut self, submission: &Submission) {
        if submission.get_size() >= MIN_UNDELAYED_BYTES {
            *self = Self::default();
        }
    }

    /// Returns whether the batch is due. Otherwise a step runs when it is.
    pub(in crate::replica) fn poll_due(self, context: &StepContext, actions: &mut Actions) -> bool {
        let due_at = self.started_at + self.compute_interval(context);
        let is_due = context.clock.get_machine_time().monotonic >= due_at;
        if !is_due {
            actions.request_step_at(due_at);
        }
        is_due
    }

    fn compute_interval(self, context: &StepContext) -> Duration {
        if context.is_batching() {
            return self.full_interval;
        }
        let op_count = context.consensus.get_head().op.count_since(context.consensus.get_commit());
        let interval = INTERVAL_PER_UNCOMMITTED_OP * op_count.try_into().unwrap_or(u32::MAX);
        interval.min(self.full_interval / 2)
    }
}

impl StepContext<'_> {
    pub(super) fn is_batching(&self) -> bool {
        !self.consensus.get_log().get_load().is_light(self.config.batching_ops_per_s)
    }
}
