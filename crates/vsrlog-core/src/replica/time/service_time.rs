//! The *service time* since the primary's last timestamp: the elapsed time without outages.
//!
//! It bounds the difference of two continuous timestamps, and thereby the running time of timers and ages. Only monotonic
//! clocks measure it, so that no step of a wall clock counts. In an *outage* the primary runs, but cannot commit.

use std::time::Duration;

use vsrlog_format::types::{Instant, OpNumber};

/// A shorter stall is within the precision of log time.
const MIN_OUTAGE: Duration = Duration::from_secs(1);

/// The monotonic clocks at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MonotonicSample {
    pub(super) elapsed_time: Instant,
    /// The median of the peers' steady clocks. It keeps a slow monotonic clock of the primary from delaying timers.
    pub(super) peer_steady_ns: Option<u64>,
}

/// Why the primary cannot commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StallCause {
    NoQuorum,
    /// It admits no request before it has applied the log, or no replica answers before its replay is checked.
    Replay,
    /// It refuses requests for lack of space.
    NoSpace,
    UncommittedEntry,
}

#[derive(Clone, Copy, Debug)]
struct Stall {
    /// The cause at the last tick.
    cause: StallCause,
    commit: OpNumber,
    started_at: Instant,
    /// A slow commit is an outage only beyond [`MIN_OUTAGE`], so that timers still run if every commit is slow.
    outage_start: Instant,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ServiceTime {
    /// The sample at which the last timestamp was chosen.
    origin: MonotonicSample,
    stall: Option<Stall>,
    /// The time since `origin` in outages that have ended.
    past_outage_duration: Duration,
}

impl ServiceTime {
    /// Records the primary's state at a tick.
    pub(super) fn record_progress(
        &mut self,
        now: Instant,
        commit: OpNumber,
        cause: Option<StallCause>,
    ) {
        // Entries also commit during the check of a replay and on full disks, but ordinary requests get no answer.
        let has_progressed = |stall: Stall| {
            stall.commit != commit
                && !matches!(cause, Some(StallCause::Replay | StallCause::NoSpace))
        };
        if self.stall.is_some_and(|stall| cause.is_none() || has_progressed(stall)) {
            self.past_outage_duration = self.find_outage_duration(now).unwrap_or_default();
            self.stall = None;
        }
        if let Some(cause) = cause {
            let outage_start =
                if cause == StallCause::UncommittedEntry { now + MIN_OUTAGE } else { now };
            let stall =
                self.stall.get_or_insert(Stall { cause, commit, started_at: now, outage_start });
            stall.cause = cause;
            stall.outage_start = stall.outage_start.min(outage_start);
        }
    }

    fn find_current_outage(&self, now: Instant) -> Option<Stall> {
        self.stall.filter(|stall| now - stall.started_at >= MIN_OUTAGE)
    }

    /// Returns the cause of the outage that lasts at `now`.
    pub(super) fn find_outage_cause(&self, now: Instant) -> Option<StallCause> {
        self.find_current_outage(now).map(|stall| stall.cause)
    }

    /// Returns the time in outages since the last timestamp, if there was any outage.
    pub(super) fn find_outage_duration(&self, now: Instant) -> Option<Duration> {
        let Some(stall) = self.find_current_outage(now) else {
            return Some(self.past_outage_duration).filter(|duration| !duration.is_zero());
        };
        Some(self.past_outage_duration + (now - stall.outage_start.max(self.origin.elapsed_time)))
    }

    /// Returns the service time from the last timestamp to `sample`.
    pub(super) fn compute_duration(&self, sample: MonotonicSample) -> Duration {
        let own_duration = sample.elapsed_time - self.origin.elapsed_time;
        if let Some(outage_duration) = self.find_outage_duration(sample.elapsed_time) {
            return own_duration.saturating_sub(outage_duration);
        }
        let peer_times = sample.peer_steady_ns.zip(self.origin.peer_steady_ns);
        let peer_ns = peer_times.map_or(0, |(end_ns, start_ns)| end_ns.saturating_sub(start_ns));
        own_duration.max(Duration::from_nanos(peer_ns))
    }

    /// Ignores the peers' steady clocks until the next timestamp, because they may jump.
    pub(super) fn discard_peer_time(&mut self) {
        self.origin.peer_steady_ns = None;
    }

    /// Starts measuring at `sample`, at which the log's last timestamp was chosen.
    pub(super) fn set_origin(&mut self, sample: MonotonicSample) {
        (self.origin, self.past_outage_duration) = (sample, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_on_full_disks_do_not_end_the_outage() {
        let (mut service_time, mut sample) = (ServiceTime::default(), MonotonicSample::default());
        for commit in 0..100 {
            let cause = (commit < 99).then_some(StallCause::NoSpace);
            service_time.record_progress(sample.elapsed_time, OpNumber(commit), cause);
            sample.elapsed_time = sample.elapsed_time + MIN_OUTAGE / 4;
        }
        assert_eq!(service_time.compute_duration(sample), MIN_OUTAGE / 4);
    }
}
