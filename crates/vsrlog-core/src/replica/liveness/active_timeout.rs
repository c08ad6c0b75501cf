//! How much sooner a replica suspects an *active* peer, which sends a heartbeat at every tick. That is a primary with
//! recent requests, or an entry point that receives entries.
//!
//! The suspicion timeout allows for three lost heartbeats of an idle peer. An active one needs only three ticks, plus
//! a margin for the gaps that this replica has observed. So loss, a congested link or a starved machine restore the whole
//! timeout before they cause a complaint. See `journal/failover.md`.

use std::time::Duration;

use vsrlog_format::types::Instant;

use crate::config::ProtocolConfig;

/// The shortest timeout, in heartbeat intervals.
const MIN_TIMEOUT_INTERVALS: u32 = 3;
/// The largest reduction, in heartbeat intervals. A raised `suspicion_timeout_ms` thus applies to the primary too.
const MAX_REDUCTION_INTERVALS: u32 = 9;
/// The margin is this multiple of the longest recent delay.
const DELAY_FACTOR: u32 = 2;
/// The margin halves while an active peer is observed for this many heartbeat intervals.
const HALF_LIFE_INTERVALS: f64 = 400.0;
/// A false suspicion suspends the reduction for this many heartbeat intervals, which limits the rate of needless view changes.
const SUSPENSION_INTERVALS: u32 = 12_000;

#[derive(Clone, Debug)]
pub(in crate::replica) struct ActiveTimeout {
    interval: Duration,
    max_reduction: Duration,
    /// At most `max_reduction`. It starts there, because nothing has been observed yet.
    margin: Duration,
    suspended_until: Instant,
}

impl ActiveTimeout {
    pub(in crate::replica) fn new(config: &ProtocolConfig) -> Self {
        let base_timeout = Duration::from_millis(config.suspicion_timeout_ms);
        let interval = Duration::from_millis(config.heartbeat_interval_ms);
        let max_reduction = (base_timeout.saturating_sub(interval * MIN_TIMEOUT_INTERVALS))
            .min(interval * MAX_REDUCTION_INTERVALS);
        Self { interval, max_reduction, margin: max_reduction, suspended_until: Instant(0) }
    }

    /// Returns what is subtracted from the suspicion timeout.
    pub(in crate::replica) fn get_reduction(&self) -> Duration {
        self.max_reduction - self.margin
    }

    /// Records the time between two messages of an active peer.
    pub(in crate::replica) fn record_gap(&mut self, now: Instant, gap: Duration) {
        if now >= self.suspended_until {
            // Not `exp2`, whose result may differ between platforms, and with it a simulation.
            let intervals = gap.min(self.interval).div_duration_f64(self.interval);
            let decay = intervals * std::f64::consts::LN_2 / HALF_LIFE_INTERVALS;
            self.margin = self.margin.saturating_sub(self.margin.mul_f64(decay));
        }
        self.record_delay(gap.saturating_sub(self.interval));
    }

    /// Records that a message of the peer, or a tick of this replica, was late by `delay`.
    pub(in crate::replica) fn record_delay(&mut self, delay: Duration) {
        self.margin = self.margin.max(delay.saturating_mul(DELAY_FACTOR)).min(self.max_reduction);
    }

    /// Records that a suspected primary has been heard again after a silence that was no outage.
    pub(in crate::replica) fn record_false_suspicion(&mut self, now: Instant) {
        self.margin = self.max_reduction;
        self.suspended_until = now + self.interval * SUSPENSION_INTERVALS;
    }
}
