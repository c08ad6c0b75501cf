//! Spaces bulk disk I/O evenly in time, so that a write of the log never queues behind a burst.
//!
//! The rate of a [`Pacer`] is a base rate plus a multiple of the log's rate, so that its work overtakes the log. While
//! the log's writes are slow, a [`Throttle`](super::Throttle) lowers every rate that is not urgent. A checkpoint has a
//! deadline instead (`checkpoint_pacer.rs`). `journal/checkpoint-pacing.md` has the measurements.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_core::{DiskStatus, ReplicaStatus};
use vsrlog_format::types::{OpNumber, ReplicaSet};

use super::checkpoint_pacer::CheckpointPlan;
use crate::replica::lifecycle::Lifecycle;

/// Lets a transfer or a read of the log overtake the log, at any load.
const LOG_RATE_MULTIPLE: u64 = 2;
/// Multiplies the rate while clients may be waiting for the work.
const URGENT_RATE_FACTOR: u64 = 4;
/// Throttling leaves this rate, so that no request for a chunk times out.
const MIN_THROTTLED_BYTES_PER_S: u64 = 16 << 20;
/// Below this rate of the log, nothing is throttled. A cluster that restarts writes a few entries without any client,
/// and its clients wait for the bulk I/O.
const MIN_PROTECTED_LOG_BYTES_PER_S: u64 = 256 << 10;
/// Above this rate of the log, the disk's bandwidth matters more than the 0.2 ms that zero-filling saves a write.
const MAX_ZERO_FILLED_LOG_BYTES_PER_S: u64 = 16 << 20;
/// The unused time that is made up for. It absorbs late wake-ups, and bounds a burst.
const MAX_CREDIT: Duration = Duration::from_millis(2);
/// What a tiny chunk costs the disk, in bytes of a large one.
const MIN_COST_BYTES: usize = 16 << 10;
const RATE_WINDOW: Duration = Duration::from_millis(250);

/// The inputs of pacing and of sealing the log that other threads measure.
#[derive(Default)]
pub(in crate::replica) struct DiskLoad {
    log_bytes_per_s: AtomicU64,
    /// The bits of an `f64`: the fraction by which bulk rates are lowered.
    rate_reduction: AtomicU64,
    pub(in crate::replica) checkpoint_plan: CheckpointPlan,
    is_scan_awaited: AtomicBool,
    synced_commit: AtomicU64,
    last_required_op: AtomicU64,
    excess_checkpoint_bytes: AtomicU64,
    /// The first op of a preserved log that may be discarded, or 0.
    discardable_op: AtomicU64,
    /// The first op that a peer has yet to fetch, or 0.
    leased_op: AtomicU64,
    disk_status: Mutex<Option<DiskStatus>>,
    checkpointing_peers: AtomicU32,
}

impl DiskLoad {
    /// Returns an op up to which the log is both synced and committed.
    pub(in crate::replica) fn get_synced_commit(&self) -> OpNumber {
        OpNumber(self.synced_commit.load(Ordering::Relaxed))
    }

    pub(in crate::replica) fn get_last_required_op(&self) -> OpNumber {
        OpNumber(self.last_required_op.load(Ordering::Relaxed))
    }

    pub(in crate::replica) fn get_discardable_op(&self) -> OpNumber {
        OpNumber(self.discardable_op.load(Ordering::Relaxed))
    }

    pub(in crate::replica) fn set_discardable_op(&self, op: OpNumber) {
        self.discardable_op.store(op.0, Ordering::Relaxed);
    }

    pub(in crate::replica) fn find_leased_op(&self) -> Option<OpNumber> {
        Some(OpNumber(self.leased_op.load(Ordering::Relaxed))).filter(|op| op.0 > 0)
    }

    pub(in crate::replica) fn set_leased_op(&self, op: Option<OpNumber>) {
        self.leased_op.store(op.unwrap_or_default().0, Ordering::Relaxed);
    }

    pub(in crate::replica) fn set_last_required_op(&self, op: OpNumber) {
        self.last_required_op.store(op.0, Ordering::Relaxed);
    }

    pub(in crate::replica) fn get_excess_checkpoint_bytes(&self) -> u64 {
        self.excess_checkpoint_bytes.load(Ordering::Relaxed)
    }

    /// The apply thread calls this for each request, so an unchanged value causes no store.
    pub(in crate::replica) fn set_excess_checkpoint_bytes(&self, bytes: u64) {
        if bytes != self.get_excess_checkpoint_bytes() {
            self.excess_checkpoint_bytes.store(bytes, Ordering::Relaxed);
        }
    }

    pub(in crate::replica) fn get_disk_status(&self) -> Option<DiskStatus> {
        *self.disk_status.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(in crate::replica) fn set_disk_status(&self, status: DiskStatus) {
        *self.disk_status.lock().unwrap_or_else(PoisonError::into_inner) = Some(status);
    }

    pub(super) fn get_checkpointing_peers(&self) -> ReplicaSet {
        zerocopy::transmute!(self.checkpointing_peers.load(Ordering::Relaxed))
    }

    pub(in crate::replica) fn set_checkpointing_peers(&self, peers: ReplicaSet) {
        self.checkpointing_peers.store(zerocopy::transmute!(peers), Ordering::Relaxed);
    }

    pub(in crate::replica) fn set_log_rate(&self, bytes_per_s: u64) {
        self.log_bytes_per_s.store(bytes_per_s, Ordering::Relaxed);
    }

    pub(in crate::replica) fn set_bulk_share(&self, share: f64) {
        self.rate_reduction.store((1.0 - share).to_bits(), Ordering::Relaxed);
    }

    pub(super) fn get_throttle_share(&self) -> f64 {
        1.0 - f64::from_bits(self.rate_reduction.load(Ordering::Relaxed))
    }

    fn get_bulk_share(&self) -> f64 {
        if self.is_log_idle() { 1.0 } else { self.get_throttle_share() }
    }

    /// Returns whether the log has too few writes for bulk I/O to yield to them.
    pub(super) fn is_log_idle(&self) -> bool {
        self.log_bytes_per_s.load(Ordering::Relaxed) < MIN_PROTECTED_LOG_BYTES_PER_S
    }

    /// Lets the start of a load take effect before the end of its first window.
    pub(in crate::replica) fn raise_log_rate(&self, min_bytes_per_s: u64) {
        if min_bytes_per_s >= MIN_PROTECTED_LOG_BYTES_PER_S {
            self.log_bytes_per_s.fetch_max(min_bytes_per_s, Ordering::Relaxed);
        }
    }

    /// Records that a read waits for the scan of the retained log.
    pub(in crate::replica) fn mark_scan_awaited(&self) {
        self.is_scan_awaited.store(true, Ordering::Relaxed);
    }

    /// Returns whether the log is too fast for zero-filling, which doubles its writes until it recycles segments.
    pub(in crate::replica) fn is_log_fast(&self) -> bool {
        self.log_bytes_per_s.load(Ordering::Relaxed) > MAX_ZERO_FILLED_LOG_BYTES_PER_S
    }

    pub(super) fn is_log_growing(&self) -> bool {
        self.log_bytes_per_s.load(Ordering::Relaxed) > 0
    }

    pub(in crate::replica) fn record_status(&self, status: &ReplicaStatus) {
        self.synced_commit.store(status.commit.min(status.synced_op).0, Ordering::Relaxed);
    }
}

/// Measures a rate over consecutive windows.
pub(in crate::replica) struct RateMeter {
    window_start: Instant,
    window_bytes: usize,
}

impl RateMeter {
    pub(in crate::replica) fn new(now: Instant) -> Self {
        Self { window_start: now, window_bytes: 0 }
    }

    /// Returns the rate in bytes per second that the current window has if it gets no more bytes.
    pub(in crate::replica) fn compute_min_rate(&self) -> u64 {
        (self.window_bytes as f64 / RATE_WINDOW.as_secs_f64()) as u64
    }

    /// Returns the rate in bytes per second if a window has ended.
    pub(in crate::replica) fn record_bytes(&mut self, bytes: usize, now: Instant) -> Option<u64> {
        self.window_bytes += bytes;
        let elapsed = now - self.window_start;
        (elapsed >= RATE_WINDOW).then(|| {
            let window_bytes = std::mem::replace(self, Self::new(now)).window_bytes;
            (window_bytes as f64 / elapsed.as_secs_f64()) as u64
        })
    }
}

/// Returns what an operation on `bytes` costs the disk, in bytes of a large one.
pub(super) fn compute_cost_bytes(bytes: usize) -> usize {
    bytes.max(MIN_COST_BYTES)
}

/// The start times of one sequence of disk operations.
pub(super) struct OperationSchedule {
    next_start: Instant,
}

impl OperationSchedule {
    pub(super) fn new(now: Instant) -> Self {
        Self { next_start: now }
    }

    /// Returns the delay from `now` until the operation starts. `bytes_per_s` is positive.
    pub(super) fn schedule_operation(
        &mut self,
        bytes: usize,
        bytes_per_s: f64,
        now: Instant,
    ) -> Duration {
        let start = self.next_start.max(now.checked_sub(MAX_CREDIT).unwrap_or(now));
        self.next_start =
            start + Duration::from_secs_f64(compute_cost_bytes(bytes) as f64 / bytes_per_s);
        start.saturating_duration_since(now)
    }
}

/// Paces work that has no deadline.
pub(in crate::replica) struct Pacer {
    base_bytes_per_s: u64,
    /// The multiple of the log's rate that is added to `base_bytes_per_s`.
    log_rate_multiple: u64,
    is_urgent: fn(&DiskLoad) -> bool,
    load: Arc<DiskLoad>,
    schedule: OperationSchedule,
}

impl Pacer {
    pub(in crate::replica) fn new(base_mib_s: u64, load: &Arc<DiskLoad>) -> Self {
        Self {
            base_bytes_per_s: base_mib_s << 20,
            log_rate_multiple: LOG_RATE_MULTIPLE,
            is_urgent: |_| false,
            load: Arc::clone(load),
            schedule: OperationSchedule::new(Instant::now()),
        }
    }

    /// Creates a pacer that ignores the log.
    pub(in crate::replica) fn with_fixed_rate(mib_s: u64) -> Self {
        Self::new(mib_s, &Arc::default())
    }

    /// Creates the pacer of a restore or a replay. It does not add the log's rate, which is highest while a replica
    /// catches up.
    pub(in crate::replica) fn for_restore(mib_s: u64, load: &Arc<DiskLoad>) -> Self {
        Self { log_rate_multiple: 0, ..Self::new(mib_s, load) }
    }

    /// Creates the pacer of log reads, which accelerates while the log is idle: there are no writes
    /// to protect then.
    pub(in crate::replica) fn for_log_reads(base_mib_s: u64, load: &Arc<DiskLoad>) -> Self {
        Self { is_urgent: |load| !load.is_log_growing(), ..Self::new(base_mib_s, load) }
    }

    /// Creates the pacer of deletions, which have `idle_mib_s` only while the log is idle.
    pub(in crate::replica) fn for_deletions(idle_mib_s: u64, load: &Arc<DiskLoad>) -> Self {
        let base_mib_s = idle_mib_s.div_ceil(URGENT_RATE_FACTOR);
        Self { is_urgent: DiskLoad::is_log_idle, ..Self::new(base_mib_s, load) }
    }

    /// Creates the pacer of the scan of the retained log, which accelerates once a read waits for it.
    pub(in crate::replica) fn for_log_scan(base_mib_s: u64, load: &Arc<DiskLoad>) -> Self {
        Self {
            is_urgent: |load| load.is_scan_awaited.load(Ordering::Relaxed),
            ..Self::new(base_mib_s, load)
        }
    }

    /// Blocks until an operation on `bytes` may start, or until a stop is requested.
    pub(in crate::replica) fn wait_for_budget(&mut self, lifecycle: &Lifecycle, bytes: usize) {
        let delay = self.schedule_operation(bytes, Instant::now());
        if !delay.is_zero() {
            lifecycle.sleep_while_running(delay);
        }
    }

    /// Returns the current rate in bytes per second.
    fn compute_rate(&self) -> u64 {
        let log_rate = self.load.log_bytes_per_s.load(Ordering::Relaxed);
        let full_rate = self.base_bytes_per_s + self.log_rate_multiple * log_rate;
        if (self.is_urgent)(&self.load) {
            return full_rate * URGENT_RATE_FACTOR;
        }
        let min_rate = MIN_THROTTLED_BYTES_PER_S.max(LOG_RATE_MULTIPLE * log_rate).min(full_rate);
        min_rate.max((full_rate as f64 * self.load.get_bulk_share()) as u64)
    }

    /// Returns the delay from `now` until the operation starts.
    pub(super) fn schedule_operation(&mut self, bytes: usize, now: Instant) -> Duration {
        self.schedule.schedule_operation(bytes, self.compute_rate() as f64, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of an operation that follows 64 MiB of others.
    fn schedule_burst(pacer: &mut Pacer, now: Instant) -> Duration {
        (0..=64).map(|_| pacer.schedule_operation(1 << 20, now)).last().unwrap()
    }

    #[test]
    fn rate_follows_the_log_and_idle_time_is_not_saved() {
        let load = Arc::new(DiskLoad::default());
        let mut pacer = Pacer::for_log_scan(64, &load);
        let start = Instant::now();
        let mut assert_delay = |start_s, expected_ms| {
            let delay = schedule_burst(&mut pacer, start + Duration::from_secs(start_s));
            assert_eq!(((delay + MAX_CREDIT).as_secs_f64() * 1e3).round(), expected_ms);
        };
        assert_delay(10, 1000.0);
        load.set_log_rate(16 << 20);
        assert_delay(20, 667.0);
        load.set_log_rate(80 << 20);
        assert_delay(30, 286.0);
        load.mark_scan_awaited();
        assert_delay(40, 71.0);
    }

    #[test]
    fn log_reads_accelerate_only_while_the_log_is_idle() {
        let load = Arc::new(DiskLoad::default());
        for (log_bytes_per_s, expected_ms) in [(0, 250.0), (32 << 20, 500.0)] {
            load.set_log_rate(log_bytes_per_s);
            let mut pacer = Pacer::for_log_reads(64, &load);
            let delay = schedule_burst(&mut pacer, Instant::now() + Duration::from_secs(1));
            assert_eq!(((delay + MAX_CREDIT).as_secs_f64() * 1e3).round(), expected_ms);
        }
    }

    #[test]
    fn deletions_yield_to_the_log_and_overtake_it() {
        let load = Arc::new(DiskLoad::default());
        let rates = [0, 4, 300].map(|log_mib_s| {
            load.set_log_rate(log_mib_s << 20);
            Pacer::for_deletions(128, &load).compute_rate() >> 20
        });
        assert_eq!(rates, [128, 40, 632]);
    }

    #[test]
    fn throttling_spares_urgent_work_and_lets_all_work_overtake_the_log() {
        let load = Arc::new(DiskLoad::default());
        let pacers =
            [Pacer::for_log_scan(32, &load), Pacer::for_restore(1024, &load), Pacer::new(8, &load)];
        let compute_rates = |log_mib_s: u64| {
            load.set_log_rate(log_mib_s << 20);
            pacers.each_ref().map(|pacer| pacer.compute_rate() >> 20)
        };
        assert_eq!(compute_rates(4), [40, 1024, 16]);
        load.set_bulk_share(0.125);
        assert_eq!(compute_rates(0), [32, 1024, 8]);
        assert_eq!(compute_rates(4), [16, 128, 16]);
        assert_eq!(compute_rates(100), [200, 200, 200]);
        load.mark_scan_awaited();
        assert_eq!(compute_rates(4), [160, 128, 16]);
    }

    #[test]
    fn meter_reports_each_window_once() {
        let start = Instant::now();
        let mut meter = RateMeter::new(start);
        assert_eq!(meter.record_bytes(100, start + RATE_WINDOW / 2), None);
        assert_eq!(meter.compute_min_rate(), 400);
        assert_eq!(meter.record_bytes(900, start + Duration::from_secs(2)), Some(500));
        assert_eq!(meter.record_bytes(0, start + Duration::from_secs(3)), Some(0));
    }
}
