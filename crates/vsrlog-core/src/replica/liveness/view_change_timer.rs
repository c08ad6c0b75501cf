//! The timeout of a view change, which grows until a view commits.
//!
//! Each attempt queues more writes on every disk, so a view change that needs a slow disk finishes only if its
//! timeout has no upper bound. That part of the timeout applies only while such a disk is needed. Otherwise the
//! attempts during a partition or a heavy loss would leave a long timeout for the recovery after it.

use std::time::Duration;

use vsrlog_format::types::Instant;

/// Without slow disks, the timeout is at most `2.pow(MAX_BACKOFF_EXPONENT)` suspicion timeouts.
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// After a replica has synced the view number, a peer may still have to sync it and the boot records.
const AWAITED_WRITE_COUNT: u32 = 2;
/// Multiplies the time for the writes of a needed slow disk whenever it has not sufficed.
const WRITE_TIME_FACTOR: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct ViewChangeTimer {
    /// The number of views entered since one was seen to commit its `ViewStart`.
    attempt_count: u32,
    /// The number of those that timed out while they needed a slow disk, and whether the current one has.
    disk_expiry_count: u32,
    has_disk_expired: bool,
    /// Until when a slow disk counts as needed.
    disk_needed_until: Instant,
    /// When the view was entered or its view change last moved entries. `None` in the boot's view.
    progress_at: Option<Instant>,
    /// When the view was entered, and how long the sync of its number has taken.
    entered_at: Instant,
    view_sync_time: Duration,
}

/// The timeouts from which that of a view change derives.
#[derive(Clone, Copy, Debug)]
pub(super) struct BaseTimeouts {
    pub(super) suspicion: Duration,
    pub(super) health: Duration,
}

impl ViewChangeTimer {
    pub(super) fn get_attempt_count(&self) -> u32 {
        self.attempt_count
    }

    pub(super) fn is_boot_view(&self) -> bool {
        self.progress_at.is_none()
    }

    pub(super) fn get_idle_time(&self, now: Instant) -> Duration {
        now - self.progress_at.unwrap_or_default()
    }

    pub(super) fn record_new_view(&mut self, now: Instant) {
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.disk_expiry_count += u32::from(std::mem::take(&mut self.has_disk_expired));
        (self.progress_at, self.entered_at, self.view_sync_time) = (Some(now), now, Duration::ZERO);
    }

    pub(super) fn record_commit(&mut self) {
        (self.attempt_count, self.disk_expiry_count, self.has_disk_expired) = (0, 0, false);
    }

    pub(super) fn record_progress(&mut self, now: Instant) {
        self.progress_at = self.progress_at.map(|_| now);
    }

    /// Records that the sync of the view number is still in progress.
    pub(super) fn record_view_sync(&mut self, now: Instant) {
        self.view_sync_time = now - self.entered_at;
        self.record_progress(now);
    }

    /// Records that any view change needs a slow disk, at least until `end`.
    pub(super) fn record_needed_disk(&mut self, end: Instant) {
        self.disk_needed_until = end;
    }

    /// Returns whether the view change has timed out.
    pub(super) fn poll_expired(&mut self, now: Instant, timeouts: BaseTimeouts) -> bool {
        let is_expired = self.get_idle_time(now) >= self.compute_timeout(now, timeouts);
        self.has_disk_expired |= is_expired && now < self.disk_needed_until;
        is_expired
    }

    /// Returns whether the view was entered less than half of the timeout ago.
    pub(super) fn is_in_first_half(&self, now: Instant, timeouts: BaseTimeouts) -> bool {
        now - self.entered_at < self.compute_timeout(now, timeouts) / 2
    }

    /// Unless a slow disk is needed, assumes that the peers' disks are as slow as this replica's. So V
    /// replicas with fast disks do not wait for a slow candidate.
    fn compute_timeout(&self, now: Instant, timeouts: BaseTimeouts) -> Duration {
        let backoff = 1 << self.attempt_count.clamp(1, MAX_BACKOFF_EXPONENT);
        let write_time = match now < self.disk_needed_until {
            true => timeouts.health * WRITE_TIME_FACTOR.saturating_pow(self.disk_expiry_count),
            false => timeouts.health.min(self.view_sync_time),
        };
        timeouts.suspicion * backoff + write_time * AWAITED_WRITE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_has_an_upper_bound_unless_a_slow_disk_is_needed() {
        let (suspicion, health) = (Duration::from_millis(60), Duration::from_secs(2));
        let timeouts = BaseTimeouts { suspicion, health };
        let (mut timer, mut now) = (ViewChangeTimer::default(), Instant(0));
        timer.record_needed_disk(Instant(u64::MAX));
        for expected_s in [4, 16, 64, 256, 1_025, 4_097] {
            timer.record_new_view(now);
            assert_eq!(timer.compute_timeout(now, timeouts).as_secs(), expected_s);
            now = now + timer.compute_timeout(now, timeouts);
            assert!(timer.poll_expired(now, timeouts));
        }

        timer.record_needed_disk(now);
        assert_eq!(timer.compute_timeout(now, timeouts), suspicion * 32);

        timer.record_commit();
        timer.record_needed_disk(Instant(u64::MAX));
        assert_eq!(timer.compute_timeout(now, timeouts).as_secs(), 4);
    }
}
