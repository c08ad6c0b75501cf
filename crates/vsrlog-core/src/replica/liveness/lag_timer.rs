//! Measures how long a replica takes to process what its peers have processed.

use std::time::Duration;

use vsrlog_format::types::{Instant, OpNumber};

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct LagTimer {
    /// An op that peers have processed and this replica has not, and for how long.
    mark: Option<(OpNumber, Duration)>,
    lag: Duration,
    updated_at: Instant,
}

impl LagTimer {
    pub(in crate::replica) fn get_lag(&self) -> Duration {
        self.lag
    }

    pub(super) fn find_awaited_op(&self) -> Option<OpNumber> {
        self.mark.map(|(op, _)| op)
    }

    /// The time since the previous call does not count if the timer `is_paused`.
    pub(in crate::replica) fn record_ops(
        &mut self,
        now: Instant,
        own_op: OpNumber,
        reference_op: OpNumber,
        is_paused: bool,
    ) {
        if own_op >= reference_op {
            return *self = Self::default();
        }
        let elapsed = if is_paused { Duration::ZERO } else { now - self.updated_at };
        (self.mark, self.lag) = match self.mark.map(|(op, age)| (op, age + elapsed)) {
            Some((op, age)) if own_op < op => (Some((op, age)), self.lag.max(age)),
            reached_mark => (
                Some((reference_op, Duration::ZERO)),
                reached_mark.map_or(Duration::ZERO, |(_, age)| age),
            ),
        };
        self.updated_at = now;
    }
}
