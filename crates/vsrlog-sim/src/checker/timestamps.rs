//! One wrong clock must not move the log's time ahead, because timestamps never come back.
//!
//! A timestamp may lag while heartbeats are late, so the driver checks the lower bound only after
//! the faults have stopped.

use std::time::Duration;

use vsrlog_core::ProtocolConfig;
use vsrlog_core::entry::EntryHeader;
use vsrlog_core::types::{Instant, ReplicaId, ReplicaSet};

use crate::clock::get_true_wall_time;

/// A replica extrapolates a peer's clock with its own monotonic clock, which may be fast, for up to
/// this many suspicion timeouts.
const MAX_EXTRAPOLATION_TIMEOUTS: u64 = 32;

pub(crate) struct TimestampChecker {
    /// The smallest number of voters that the cluster has had.
    voter_count: usize,
    max_clock_offset_ms: u64,
    extrapolation_error_ms: u64,
    /// The replicas whose wall clock has ever been off by more than `max_clock_offset_ms`.
    wrong_clocks: ReplicaSet,
    has_wrong_monotonic_clock: bool,
}

impl TimestampChecker {
    pub(crate) fn new(voter_count: usize, config: &ProtocolConfig) -> Self {
        Self {
            voter_count,
            max_clock_offset_ms: config.max_clock_offset_ms,
            extrapolation_error_ms: MAX_EXTRAPOLATION_TIMEOUTS * config.suspicion_timeout_ms,
            wrong_clocks: ReplicaSet(0),
            has_wrong_monotonic_clock: false,
        }
    }

    pub(crate) fn record_clock_offset(&mut self, replica: ReplicaId, offset_ms: i64) {
        if offset_ms.unsigned_abs() > self.max_clock_offset_ms {
            self.wrong_clocks.insert(replica);
        }
    }

    pub(crate) fn record_voter_count(&mut self, voter_count: usize) {
        self.voter_count = self.voter_count.min(voter_count);
    }

    pub(crate) fn record_wrong_monotonic_clock(&mut self) {
        self.has_wrong_monotonic_clock = true;
    }

    /// Returns how far a timestamp may be from the true time, or `None` if a wall clock has
    /// been wrong and either another clock has been too, or there is no third one to outvote it.
    pub(crate) fn find_max_error(&self) -> Option<Duration> {
        let max_wrong_count = usize::from(self.voter_count >= 3 && !self.has_wrong_monotonic_clock);
        (self.wrong_clocks.count_replicas() <= max_wrong_count).then(|| {
            Duration::from_millis(2 * self.max_clock_offset_ms + self.extrapolation_error_ms)
        })
    }

    pub(crate) fn check_new_entry(&self, now: Instant, header: &EntryHeader) {
        let lead =
            Duration::from_nanos(header.timestamp.0.saturating_sub(get_true_wall_time(now).0));
        assert!(
            self.find_max_error().is_none_or(|max_error| lead <= max_error),
            "the timestamp of entry {}.{} is {lead:?} ahead of the correct clocks",
            header.view,
            header.op
        );
    }
}
