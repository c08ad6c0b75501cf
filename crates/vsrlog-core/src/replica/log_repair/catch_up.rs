//! Lets a replica that is behind reach the head of a growing log.
//!
//! - Its heartbeats are a *lease* on the entries that it lacks, so its peers trim them later than usual.
//! - Committed entries are fetched as bulk traffic, which yields to everything else and has a small window. If that
//!   gains too little on the log, the fetch becomes *urgent*: it has the traffic class of new entries, and a window
//!   that follows its rate (see `range_server`).
//!
//! `ingress::lag_pacing` slows the log if even that is not enough. Nothing here affects safety. See
//! `journal/catch-up.md`.

use std::time::Duration;

use vsrlog_format::types::{Instant, OpNumber};

use crate::replica::context::StepContext;

/// Bulk traffic suffices while it fetches this many entries for each new one.
const MIN_BULK_RATE_RATIO: f64 = 1.5;

/// Compares the progress of the local log with that of the cluster's, in consecutive periods.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CatchUpMeter {
    /// The start of the period, with the matched op and the known commit number at that time.
    started_at: Instant,
    matched_op: OpNumber,
    commit: OpNumber,
    is_urgent: bool,
}

impl CatchUpMeter {
    pub(super) fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// A fetch stays urgent until `matched_op` is less than one `period` behind `commit`.
    pub(super) fn record_ops(
        &mut self,
        now: Instant,
        period: Duration,
        matched_op: OpNumber,
        commit: OpNumber,
    ) {
        if now - self.started_at < period {
            return;
        }
        let fetched_count = matched_op.count_since(self.matched_op) as f64;
        let committed_count = commit.count_since(self.commit) as f64;
        let is_urgent = matched_op < self.commit
            && (self.is_urgent || fetched_count < MIN_BULK_RATE_RATIO * committed_count);
        *self = Self { started_at: now, matched_op, commit, is_urgent };
    }
}

impl StepContext<'_> {
    /// See [`Replica::find_leased_op`](crate::Replica::find_leased_op).
    pub(in crate::replica) fn find_leased_op(&self) -> Option<OpNumber> {
        (self.peers.iter_recent(self.get_now(), self.config.get_health_timeout()))
            .map(|heartbeat| heartbeat.commit.max(heartbeat.pinned_head.op))
            .chain(self.find_far_commit())
            .filter(|op| {
                (self.consensus.get_log().get_trimmed_op()..self.consensus.get_log().get_commit())
                    .contains(op)
            })
            .min()
            .map(|op| op + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetch_is_urgent_from_a_period_with_too_little_gain_until_it_has_caught_up() {
        let (mut meter, mut now) = (CatchUpMeter::default(), Instant(0));
        let period = Duration::from_secs(1);
        for (matched_op, commit, expected) in [
            (0, 1000, false),
            (200, 1100, false),
            (340, 1200, true),
            (900, 1300, true),
            (1300, 1400, false),
            (1400, 1500, false),
        ] {
            now = now + period;
            meter.record_ops(now, period, OpNumber(matched_op), OpNumber(commit));
            assert_eq!(meter.is_urgent(), expected, "at op {matched_op}");
        }
    }
}
