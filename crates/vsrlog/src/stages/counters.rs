//! Reads the kernel's counters of processor time. A counter that cannot be read is zero.

use std::fs::read_to_string;
use std::path::Path;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vsrlog_format::stage_records::{ProcessUsage, ThreadUsage};

/// Sums over a set of cores, in clock ticks.
#[derive(Debug, Default, PartialEq)]
pub struct CoreTimes {
    /// The size of the set.
    pub core_count: usize,
    /// The time of processes and interrupt handlers.
    pub busy_ticks: u64,
    /// The time that the host of the virtual machine withheld.
    pub steal_ticks: u64,
}

impl CoreTimes {
    /// Reads the counters of the cores that the main thread may use.
    pub fn read_counters() -> Self {
        let affinity = rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).ok();
        let text = read_to_string("/proc/stat").unwrap_or_default();
        Self::parse(&text, |core| affinity.is_none_or(|set| set.is_set(core)))
    }

    fn parse(text: &str, is_included: impl Fn(usize) -> bool) -> Self {
        let mut times = Self::default();
        for (name, fields) in text.lines().filter_map(|line| line.split_once(' ')) {
            let core = name.strip_prefix("cpu").and_then(|index| index.parse().ok());
            let ticks: Vec<u64> = fields.split(' ').map_while(|field| field.parse().ok()).collect();
            if let [user, nice, system, _idle, _iowait, irq, softirq, steal, ..] = ticks[..]
                && core.is_some_and(&is_included)
            {
                times.core_count += 1;
                times.busy_ticks += user + nice + system + irq + softirq;
                times.steal_ticks += steal;
            }
        }
        times
    }
}

/// Converts the kernel's clock ticks to a duration.
pub fn convert_ticks(ticks: u64) -> Duration {
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub(super) fn read_machine_id() -> String {
    read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

pub(super) fn read_process_usage() -> ProcessUsage {
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let running_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    ProcessUsage {
        machine_id: read_machine_id(),
        running_ns: running_time.unwrap_or_default().as_nanos() as u64,
        steal_ns: convert_ticks(CoreTimes::read_counters().steal_ticks).as_nanos() as u64,
        threads: tasks.filter_map(|task| read_thread_usage(&task.path())).collect(),
    }
}

fn read_thread_usage(directory: &Path) -> Option<ThreadUsage> {
    let text = read_to_string(directory.join("schedstat")).ok()?;
    let mut counters = text.split(' ').map(|field| field.parse().ok());
    Some(ThreadUsage {
        id: directory.file_name()?.to_str()?.parse().ok()?,
        name: read_to_string(directory.join("comm")).ok()?.trim_end().to_owned(),
        running_ns: counters.next()??,
        runnable_ns: counters.next()??,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_included_cores_are_summed() {
        let text = "cpu  9 9 9 9 9 9 9 9 0 0\n\
            cpu0 1 2 3 400 500 6 7 8 0 0\n\
            cpu1 9 9 9 9 9 9 9 9 0 0\n\
            cpu2 10 0 0 0 0 0 0 20 0 0\n\
            intr 1 2 3 4 5 6 7 8 9\n";
        let expected = CoreTimes { core_count: 2, busy_ticks: 29, steal_ticks: 28 };
        assert_eq!(CoreTimes::parse(text, |core| core != 1), expected);
    }
}
