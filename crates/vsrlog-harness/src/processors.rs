//! Who used the processors during the measured time. Latency metrics mean little without this: on
//! a virtual machine they follow the steal time, during which the host ran something else.
//!
//! The kernel's counters only grow, so a [`ProcessorUsage`] is the difference of two samples.

use std::fmt;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vsrlog::stages::{CoreTimes, convert_ticks};

/// Processor time divided by the measured time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessorUsage {
    /// The cores that the run may use.
    pub core_count: usize,
    /// The time for which those cores waited for the host of the virtual machine.
    pub steal_cores: f64,
    /// The time for which they ran any process or interrupt handler, also outside the run.
    pub busy_cores: f64,
    /// The time of each replica, over all its boots.
    pub replica_cores: Vec<f64>,
    /// The time of the runner's process: the clients, the load generator and the status queries.
    pub client_cores: f64,
    /// The time of the emulator's relay threads.
    pub emulator_cores: f64,
}

/// The counters at one instant.
pub(crate) struct ProcessorSample {
    time: Instant,
    cores: CoreTimes,
    replica_times: Vec<Duration>,
    own_time: Duration,
}

impl ProcessorSample {
    /// Reads the counters of the machine and of this process.
    pub(crate) fn read_counters(replica_times: Vec<Duration>) -> Self {
        Self {
            time: Instant::now(),
            cores: CoreTimes::read_counters(),
            replica_times,
            own_time: read_processor_time(std::process::id()).unwrap_or_default(),
        }
    }

    pub(crate) fn compute_usage_since(&self, start: &Self, emulator_cores: f64) -> ProcessorUsage {
        let interval = (self.time - start.time).max(Duration::from_nanos(1));
        let to_cores = |start, end: Duration| end.saturating_sub(start).div_duration_f64(interval);
        let ticks_to_cores = |start, end| to_cores(convert_ticks(start), convert_ticks(end));
        let replica_times = start.replica_times.iter().zip(&self.replica_times);
        ProcessorUsage {
            core_count: self.cores.core_count,
            steal_cores: ticks_to_cores(start.cores.steal_ticks, self.cores.steal_ticks),
            busy_cores: ticks_to_cores(start.cores.busy_ticks, self.cores.busy_ticks),
            replica_cores: replica_times.map(|(&start, &end)| to_cores(start, end)).collect(),
            client_cores: to_cores(start.own_time, self.own_time),
            emulator_cores,
        }
    }
}

impl fmt::Display for ProcessorUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { core_count, steal_cores, busy_cores, client_cores, emulator_cores, .. } = self;
        write!(
            formatter,
            "cores: {busy_cores:.2} of {core_count} busy, steal {steal_cores:.3}; \
             clients {client_cores:.2}"
        )?;
        if let Some(highest) = self.replica_cores.iter().copied().reduce(f64::max) {
            let total: f64 = self.replica_cores.iter().sum();
            if *emulator_cores > 0.0 {
                write!(formatter, ", emulator {emulator_cores:.2}")?;
            }
            write!(formatter, ", replicas {total:.2} (busiest {highest:.2})")?;
        }
        Ok(())
    }
}

/// Returns the user and system time of all threads that the process `pid` has had.
pub(crate) fn read_processor_time(pid: u32) -> Option<Duration> {
    parse_process_ticks(&std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
        .map(convert_ticks)
}

/// `utime` and `stime` are fields 14 and 15. Field 2, the name, can contain any character.
fn parse_process_ticks(text: &str) -> Option<u64> {
    let fields = text.rsplit_once(')')?.1.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_name_does_not_shift_the_fields() {
        assert_eq!(parse_process_ticks("7 (a) b) S 1 7 7 0 -1 0 5 0 0 0 30 12 99 99"), Some(42));
    }
}
