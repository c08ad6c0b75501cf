//! Derives from the latency of the log's writes which share of its rate each [`Pacer`](super::Pacer) of a replica gets.
//!
//! The capacity of a disk varies, and other processes may use it, so no fixed rate keeps its queue short.
//! `journal/checkpoint-pacing.md` has the measurements.

use std::time::{Duration, Instant};

const MIN_SHARE: f64 = 1.0 / 8.0;
/// A write is slow if it takes this much more than twice the base latency of its size.
const LATENCY_MARGIN: Duration = Duration::from_millis(1);
/// A slow write halves the share, and this many others double it. So about 1% are slow while the share is steady.
const WRITES_PER_DOUBLING: f64 = 100.0;
/// The share also doubles in this time, so that it recovers while the log has few writes.
const SHARE_DOUBLING_TIME: Duration = Duration::from_secs(4);
/// A base latency is a minimum that doubles in this time, so that it follows a disk that stays slower.
const BASE_DOUBLING_TIME: Duration = Duration::from_secs(30);

/// Multiplicative decrease and increase of one share.
pub(in crate::replica) struct Throttle {
    share: f64,
    update_time: Instant,
    /// For each power of 4 of the size in bytes, the base latency in seconds and the time of its last write.
    base_latencies: [Option<(f64, Instant)>; usize::BITS as usize / 2],
}

impl Throttle {
    /// The share starts at its minimum, because a restart's I/O would otherwise delay writes before any is measured.
    pub(in crate::replica) fn new(now: Instant) -> Self {
        Self { share: MIN_SHARE, update_time: now, base_latencies: Default::default() }
    }

    /// Records that a write of `bytes` took `latency`, and ended at `now`.
    pub(in crate::replica) fn record_write(
        &mut self,
        bytes: usize,
        latency: Duration,
        now: Instant,
    ) {
        let base = &mut self.base_latencies[bytes.max(1).ilog(4) as usize];
        let latency_s = latency.as_secs_f64();
        let base_s = base.map_or(latency_s, |(base_s, time)| {
            latency_s.min(base_s * (now - time).div_duration_f64(BASE_DOUBLING_TIME).exp2())
        });
        *base = Some((base_s, now));
        let is_slow = latency_s > 2.0 * base_s + LATENCY_MARGIN.as_secs_f64();
        self.scale_share(if is_slow { -1.0 } else { WRITES_PER_DOUBLING.recip() });
    }

    /// Returns the share at `now`, which is at most 1.
    pub(in crate::replica) fn update_share(&mut self, now: Instant) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.scale_share(elapsed.div_duration_f64(SHARE_DOUBLING_TIME));
        self.share
    }

    fn scale_share(&mut self, doubling_count: f64) {
        self.share = (self.share * doubling_count.exp2()).clamp(MIN_SHARE, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `write_count` writes 10 ms apart, and returns the share.
    fn record_writes(
        throttle: &mut Throttle,
        write_count: usize,
        bytes: usize,
        latency_ms: u64,
    ) -> f64 {
        for _ in 0..write_count {
            let now = throttle.update_time + Duration::from_millis(10);
            throttle.record_write(bytes, Duration::from_millis(latency_ms), now);
            throttle.update_share(now);
        }
        throttle.share
    }

    #[test]
    fn slow_writes_lower_the_share_and_other_writes_or_time_restore_it() {
        let throttle = &mut Throttle::new(Instant::now());
        assert_eq!(record_writes(throttle, 300, 4096, 1), 1.0);
        assert!((0.5..0.51).contains(&record_writes(throttle, 1, 4096, 5)));
        assert!(record_writes(throttle, 9, 4096, 5) < 1.01 * MIN_SHARE);
        assert_eq!(throttle.update_share(throttle.update_time + 3 * SHARE_DOUBLING_TIME), 1.0);
    }

    #[test]
    fn large_writes_and_a_disk_that_stays_slower_get_the_full_share() {
        let throttle = &mut Throttle::new(Instant::now());
        record_writes(throttle, 300, 4096, 1);
        assert_eq!(record_writes(throttle, 10, 4 << 20, 20), 1.0);
        assert!(record_writes(throttle, 1000, 4096, 9) < 1.01 * MIN_SHARE);
        assert_eq!(record_writes(throttle, 6000, 4096, 9), 1.0);
    }
}
