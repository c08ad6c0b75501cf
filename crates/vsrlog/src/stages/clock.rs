//! The clock of the timestamps, and the conversion from a replica's clock to the sampler's.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

/// The offset is taken from the fastest query of this many on each side of a time.
const NEIGHBOR_COUNT: usize = 10;

/// Converts `time` to the Unix time that the wall clock would show if it had never stepped since the first call.
/// The processes of one machine therefore agree to within a microsecond.
pub(super) fn convert_instant(time: Instant) -> i64 {
    static ORIGIN: LazyLock<(Instant, i64)> = LazyLock::new(|| {
        let read_clocks = |_| {
            let (before, wall_time, after) = (Instant::now(), SystemTime::now(), Instant::now());
            let unix_time = wall_time.duration_since(UNIX_EPOCH).unwrap_or_default();
            (after - before, (before, unix_time.as_nanos() as i64))
        };
        (0..5).map(read_clocks).min().expect("there are five readings").1
    });
    let (origin, origin_ns) = *ORIGIN;
    match time.checked_duration_since(origin) {
        Some(elapsed) => origin_ns + elapsed.as_nanos() as i64,
        None => origin_ns - (origin - time).as_nanos() as i64,
    }
}

/// A replica read `remote_ns` between the sampler's `sent_ns` and `received_ns`.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockSample {
    pub(super) sent_ns: i64,
    pub(super) remote_ns: i64,
    pub(super) received_ns: i64,
}

impl ClockSample {
    pub(super) fn get_round_trip_ns(&self) -> i64 {
        self.received_ns - self.sent_ns
    }
}

/// The offsets of one clock from the sampler's, in order of time.
pub(super) struct ClockOffsets {
    /// A remote time, and what to add to the remote times around it.
    offsets: Vec<(i64, i64)>,
    /// The largest error of a conversion, apart from the drift between two samples.
    pub(super) max_error_ns: i64,
}

impl ClockOffsets {
    /// Assumes that both directions of the fastest query took equally long. For a replica on the sampler's machine
    /// the offset is exactly zero, unless the samples show that the wall clock has stepped.
    pub(super) fn estimate(samples: &[ClockSample], is_same_machine: bool) -> Self {
        let allows_zero = |sample: &ClockSample| {
            (sample.sent_ns..=sample.received_ns).contains(&sample.remote_ns)
        };
        let mut clock = Self { offsets: Vec::new(), max_error_ns: 0 };
        if is_same_machine && samples.iter().all(allows_zero) {
            return clock;
        }
        for (index, sample) in samples.iter().enumerate() {
            let end = samples.len().min(index + NEIGHBOR_COUNT + 1);
            let neighbors = samples[index.saturating_sub(NEIGHBOR_COUNT)..end].iter();
            let fastest = neighbors.min_by_key(|other| other.get_round_trip_ns()).unwrap_or(sample);
            let offset_ns = fastest.sent_ns.midpoint(fastest.received_ns) - fastest.remote_ns;
            clock.offsets.push((sample.remote_ns, offset_ns));
            clock.max_error_ns = clock.max_error_ns.max(fastest.get_round_trip_ns() / 2);
        }
        clock
    }

    pub(super) fn convert_time(&self, remote_ns: i64) -> i64 {
        let index = self.offsets.partition_point(|&(time_ns, _)| time_ns < remote_ns);
        remote_ns + self.offsets.get(index).or(self.offsets.last()).map_or(0, |offset| offset.1)
    }
}
