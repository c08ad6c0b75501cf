//! Metrics that come from polling the replicas' status.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{CheckpointCounters, RequestTiming};

/// A replica has caught up when it has applied all that was acknowledged this long before.
const CATCH_UP_MARGIN: Duration = Duration::from_millis(100);

/// One answer to a status query. The state held at some time between `queried` and `answered`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StatusSample {
    pub(crate) queried: Duration,
    pub(crate) answered: Duration,
    /// The replica's view, if it knows that the view has started.
    pub(crate) started_view: Option<u32>,
    pub(crate) is_verified: bool,
    pub(crate) applied_op: u64,
    /// Since the start of the boot.
    pub(crate) processor_time: Duration,
    pub(crate) checkpoints: CheckpointCounters,
}

/// The highest acknowledged op number as a function of time.
pub(crate) struct AcknowledgedOps(Vec<(Duration, u64)>);

impl AcknowledgedOps {
    /// `timings` are sorted by `completed`.
    pub(crate) fn new(timings: &[RequestTiming]) -> Self {
        let mut steps: Vec<(Duration, u64)> = Vec::new();
        for timing in timings {
            let highest_op = steps.last().map_or(0, |step| step.1);
            steps.extend(timing.op.filter(|&op| op > highest_op).map(|op| (timing.completed, op)));
        }
        Self(steps)
    }

    fn get_highest_op(&self, time: Duration) -> u64 {
        let steps = &self.0[..self.0.partition_point(|step| step.0 <= time)];
        steps.last().map_or(0, |step| step.1)
    }

    /// Returns the time from `undone` until one replica's `samples` show that it has caught up.
    pub(crate) fn find_catch_up_time(
        &self,
        samples: &[StatusSample],
        undone: Duration,
    ) -> Option<Duration> {
        let sample = samples.iter().filter(|sample| sample.queried >= undone).find(|sample| {
            let required_op = self.get_highest_op(sample.answered.saturating_sub(CATCH_UP_MARGIN));
            sample.is_verified && sample.applied_op >= required_op
        })?;
        Some(sample.answered - undone)
    }
}

/// Counts the views that any replica first reported as started within `window`.
pub(crate) fn count_view_changes(samples: &[Vec<StatusSample>], window: &Range<Duration>) -> u64 {
    let mut start_times = BTreeMap::new();
    for sample in samples.iter().flatten() {
        if let Some(view) = sample.started_view {
            let start_time = start_times.entry(view).or_insert(sample.answered);
            *start_time = sample.answered.min(*start_time);
        }
    }
    start_times.values().filter(|&time| window.contains(time)).count() as u64
}
