//! How long a request takes from its first transmission, and so whether a waiting call can still finish in time.
//!
//! A backlog is served oldest first. Without this estimate every call would be sent just before its deadline, and the
//! cluster would execute only calls that have failed with an unknown outcome.

use std::time::Duration;

use vsrlog_format::types::Instant;

use super::context::Call;

/// A longer latency is that of an outage, which says nothing about the next request. Nor does an older estimate.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// A shorter time without any reply is an outage too, if it exceeds this plus ten times the mean.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(200);
/// A timeout is at risk below this multiple of the latency. An entry point aims at a lower multiple.
const MIN_TIMEOUT_MULTIPLE: u32 = 6;

/// A smoothed latency and its deviation, as in RFC 6298.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
    last_sample: Duration,
    /// It is absent before the first sample, and directly after an outage.
    sampled_at: Option<Instant>,
    replied_at: Instant,
    /// The requests that were sent before this time have waited for an outage.
    outage_end: Instant,
}

impl LatencyEstimate {
    /// Records the reply to a request that was first sent at `sent_at`.
    pub(super) fn record_reply(&mut self, now: Instant, sent_at: Instant) {
        let latency = (now - sent_at).min(MAX_SAMPLE);
        self.last_sample = latency;
        let silence = now - sent_at.max(std::mem::replace(&mut self.replied_at, now));
        let max_silence =
            self.sampled_at.map_or(MAX_SAMPLE, |_| MIN_OUTAGE_DURATION + 10 * self.mean);
        if silence > max_silence.min(MAX_SAMPLE) {
            (self.outage_end, self.sampled_at) = (now, None);
        }
        if sent_at < self.outage_end {
            return;
        }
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
