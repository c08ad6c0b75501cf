//! How long a request takes from its first transmission, and so whether a waiting call can still finish in time.
//!
//! A backlog is served oldest first. Without this estimate every call would be sent just before its deadline, and the
//! cluster would execute only calls that have failed with an unknown outcome.

use std::time::Duration;

use vsrlog_format::types::Instant;

use super::context::Call;

/// A longer latency is that of an outage, which says nothing about the next request. Nor does an older estimate.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// A timeout is at risk below this multiple of the latency. An entry point aims at a lower multiple.
const MIN_TIMEOUT_MULTIPLE: u32 = 6;

/// A smoothed latency and its deviation, as in RFC 6298.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
    last_sample: Duration,
    /// It is absent before the first sample.
    sampled_at: Option<Instant>,
}

impl LatencyEstimate {
    pub(super) fn record_sample(&mut self, now: Instant, latency: Duration) {
        let latency = latency.min(MAX_SAMPLE);
        self.last_sample = latency;
        (self.mean, self.deviation) = match self.sampled_at.replace(now) {
            Some(time) if now - time < MAX_SAMPLE => (
                (7 * self.mean + latency) / 8,
                (3 * self.deviation + self.mean.abs_diff(latency)) / 4,
            ),
            _ => (latency, latency / 2),
        };
    }

    /// Returns whether the entry point must learn of `timeout`, so that it admits less from all of its clients.
    pub(super) fn is_timeout_at_risk(&self, timeout: Duration) -> bool {
        self.last_sample * MIN_TIMEOUT_MULTIPLE > timeout
    }

    /// Returns the time that `call` needs, or zero if no request was answered within its timeout.
    pub(super) fn get_required_time(&self, now: Instant, call: &Call) -> Duration {
        match self.sampled_at {
            Some(time) if now - time < call.timeout => {
                (self.mean + 4 * self.deviation).min(2 * MAX_SAMPLE)
            }
            _ => Duration::ZERO,
        }
    }
}
