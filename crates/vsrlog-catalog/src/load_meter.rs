//! Measures the load of a replica, and selects what a node reports of its replicas' loads.
//!
//! A load is in bytes of log per second, in which each op counts as [`OP_COST_BYTES`] more.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vsrlog_format::types::{ClusterId, OpNumber};

/// The messages and the sync of an op take about as much processor time as this size of its body.
pub const OP_COST_BYTES: u64 = 16 << 10;
const INTERVAL: Duration = Duration::from_secs(4);
/// The load is the median of this many intervals, so that a burst or an outage within two of them changes nothing.
const INTERVAL_COUNT: usize = 5;
/// Bounds the size of a heartbeat.
const MAX_LISTED_COUNT: usize = 64;
/// The reports until a restarted node's meters are valid.
const STARTUP_REPORT_COUNT: usize = 16;
/// The reports within which a change of the traffic reaches all nodes' meters, whose intervals start at different times.
const STEADY_REPORT_COUNT: usize = 6;
/// Halves a value in the 86,400 reports of a day.
const PEAK_DECAY: f64 = 0.999_992;

/// Returns the difference from a node's `load` that is treated as noise. A light load is noisier, and not worth a move.
pub(crate) fn compute_tolerance(load: f64) -> f64 {
    (0.15 * load).max(100.0 * OP_COST_BYTES as f64)
}

/// The recent load of one replica.
#[derive(Clone, Debug, Default)]
pub struct LoadMeter {
    /// The start of the current interval, and the total cost until then.
    start: Option<(Instant, u64)>,
    /// The latest is last.
    rates: [u64; INTERVAL_COUNT],
}

impl LoadMeter {
    /// Records that the replica has applied its log up to `op`, and `total_bytes` since it started.
    pub fn record_progress(&mut self, now: Instant, op: OpNumber, total_bytes: u64) {
        let cost = op.0.wrapping_mul(OP_COST_BYTES).wrapping_add(total_bytes);
        let (start_time, start_cost) = *self.start.get_or_insert((now, cost));
        if now >= start_time + INTERVAL {
            let rate = cost.saturating_sub(start_cost) as f64 / (now - start_time).as_secs_f64();
            self.rates.rotate_left(1);
            (self.rates[INTERVAL_COUNT - 1], self.start) = (rate as u64, Some((now, cost)));
        }
    }

    /// Discards the current interval, because the replica has stopped or is catching up.
    pub fn discard_interval(&mut self) {
        self.start = None;
    }

    /// Returns the load.
    pub fn get_load(&self) -> u64 {
        let mut rates = self.rates;
        *rates.select_nth_unstable(INTERVAL_COUNT / 2).1
    }
}

/// The loads of a node's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The number of cores that the node may use. Its share of the load is in proportion.
    pub core_count: usize,
    /// The highest loads.
    pub group_loads: BTreeMap<ClusterId, u64>,
    /// The sum of the others.
    pub other_load: u64,
    /// Whether the total has stayed the same for long enough to be compared with those of other nodes.
    pub is_steady: bool,
    /// The highest total, of which half is forgotten each day.
    pub peak_load: u64,
}

impl LoadReport {
    /// Returns the sum of all loads.
    pub fn compute_total(&self) -> u64 {
        self.group_loads.values().fold(self.other_load, |sum, &load| sum.saturating_add(load))
    }
}

/// Creates the load reports of one boot of a node.
#[derive(Clone, Debug, Default)]
pub struct LoadReporter {
    /// The totals of the latest reports, the latest first.
    totals: VecDeque<u64>,
    peak_load: f64,
}

impl LoadReporter {
    /// Summarizes the `loads` of all replicas. Call it once for each heartbeat.
    pub fn create_report(
        &mut self,
        core_count: usize,
        mut loads: Vec<(ClusterId, u64)>,
    ) -> LoadReport {
        let total = loads.iter().map(|&(_, load)| load).sum();
        self.peak_load = (self.peak_load * PEAK_DECAY).max(total as f64);
        self.totals.push_front(total);
        self.totals.truncate(STARTUP_REPORT_COUNT);
        let is_close =
            |other: &u64| other.abs_diff(total) as f64 <= compute_tolerance(total as f64);
        let is_steady = self.totals.len() == STARTUP_REPORT_COUNT
            && self.totals.iter().take(STEADY_REPORT_COUNT).all(is_close);
        loads.retain(|&(_, load)| load > 0);
        loads.sort_unstable_by_key(|&(_, load)| Reverse(load));
        let other_load =
            loads.drain(MAX_LISTED_COUNT.min(loads.len())..).map(|(_, load)| load).sum();
        LoadReport {
            core_count,
            group_loads: loads.into_iter().collect(),
            other_load,
            is_steady,
            peak_load: self.peak_load as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_ignores_a_burst_and_a_catch_up_and_follows_a_lasting_change() {
        let (mut meter, mut now, mut op) = (LoadMeter::default(), Instant::now(), 0);
        let mut run_at_rate = |meter: &mut LoadMeter, ops_per_s: u64, duration_s: u32| {
            for _ in 0..duration_s {
                (now, op) = (now + Duration::from_secs(1), op + ops_per_s);
                meter.record_progress(now, OpNumber(op), op * OP_COST_BYTES);
            }
            meter.get_load() / (2 * OP_COST_BYTES)
        };
        assert_eq!(run_at_rate(&mut meter, 10, 21), 10);
        assert_eq!(run_at_rate(&mut meter, 1000, 8), 10);
        meter.discard_interval();
        assert_eq!(run_at_rate(&mut meter, 1_000_000, 1), 10);
        assert_eq!(run_at_rate(&mut meter, 10, 4), 10);
        assert_eq!(run_at_rate(&mut meter, 50, 12), 50);
    }
}
