//! The kernel's counters of processor time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::thread::Pid;
use rustix::time::{ClockId, clock_gettime};

/// The counters at one instant.
pub(super) struct UsageSample {
    pub(super) time: Instant,
    /// For each core, the clock ticks in which it ran no thread.
    unused_ticks: BTreeMap<usize, u64>,
    own_time: Duration,
}

/// Processor time between two samples, divided by their interval.
#[derive(Debug)]
pub(super) struct Usage {
    /// The load of each core from the threads of all processes.
    pub(super) core_loads: BTreeMap<usize, f64>,
    /// The load from this process.
    pub(super) own_load: f64,
}

impl UsageSample {
    /// Without `/proc`, the sample has no cores.
    pub(super) fn read_counters(time: Instant) -> Self {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let own_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { time, unused_ticks: parse_unused_ticks(&text), own_time }
    }

    pub(super) fn compute_usage_since(&self, start: &Self) -> Usage {
        let interval = self.time - start.time;
        let tick_count = interval.as_secs_f64() * procfs::ticks_per_second() as f64;
        let compute_load = |(&core, ticks): (&usize, &u64)| {
            let unused_count = ticks.saturating_sub(*start.unused_ticks.get(&core)?);
            Some((core, (1.0 - unused_count as f64 / tick_count).max(0.0)))
        };
        Usage {
            core_loads: self.unused_ticks.iter().filter_map(compute_load).collect(),
            own_load: self.own_time.saturating_sub(start.own_time).div_duration_f64(interval),
        }
    }
}

impl Usage {
    /// A core without counters counts as busy.
    pub(super) fn get_core_load(&self, core: usize) -> f64 {
        self.core_loads.get(&core).copied().unwrap_or(1.0)
    }

    /// Returns a lower bound on the load that other processes put on `cores`.
    pub(super) fn compute_foreign_load(&self, cores: &[usize]) -> f64 {
        cores.iter().map(|&core| self.get_core_load(core)).sum::<f64>() - self.own_load
    }
}

/// Sums `idle`, `iowait`, `irq`, `softirq` and `steal`. The kernel measures idle time, but only samples that of threads.
/// `procfs::KernelStats` omits the numbers of the cores, which have gaps if one is offline.
fn parse_unused_ticks(text: &str) -> BTreeMap<usize, u64> {
    let parse_line = |line: &str| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        let ticks = fields.split(' ').skip(3).take(5).map(|field| field.parse::<u64>().ok());
        Some((core.parse().ok()?, ticks.sum::<Option<u64>>()?))
    };
    text.lines().filter_map(parse_line).collect()
}

/// Returns how long the thread `id` of this process has waited for a core, if the kernel counts that.
pub(super) fn read_wait_time(id: Pid) -> Option<Duration> {
    let text = std::fs::read_to_string(format!("/proc/self/task/{id}/schedstat")).ok()?;
    text.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_of_a_core_is_the_time_in_which_it_ran_threads() {
        let (start_time, tick_count) = (Instant::now(), procfs::ticks_per_second());
        let create_sample = |seconds: u64| {
            let ticks = seconds * tick_count / 10;
            let text = format!(
                "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 {ticks} {ticks} {ticks} {ticks} {ticks} 0 0\n\
                 cpu2 9 9 9 {} 0 0 0 0 0 0\nintr 1 2 3 4 5 6 7 8 9\n",
                seconds * tick_count
            );
            UsageSample {
                time: start_time + Duration::from_secs(seconds),
                unused_ticks: parse_unused_ticks(&text),
                own_time: Duration::from_secs(seconds) / 4,
            }
        };
        let usage = create_sample(30).compute_usage_since(&create_sample(10));
        assert_eq!([0, 1, 2].map(|core| usage.get_core_load(core)), [0.5, 1.0, 0.0]);
        assert_eq!(usage.compute_foreign_load(&[0, 2]), 0.25);
    }
}
