//! Converts the replicas' counters of processor time to cores.

use std::collections::{BTreeMap, BTreeSet};

use super::report::ThreadRow;
use super::sampler::ReplicaRun;
use crate::ReplicaId;

/// The cores that one replica's process has used.
pub(super) struct CoreUsage {
    pub(super) busy_cores: f64,
    pub(super) steal_cores: f64,
    /// Running and runnable, by the name of the threads.
    threads: BTreeMap<String, [f64; 2]>,
}

impl CoreUsage {
    pub(super) fn compute(run: &ReplicaRun) -> Option<Self> {
        let [(start_ns, start), (end_ns, end)] = &run.usages[..] else { return None };
        let to_cores = |before: u64, after: u64| {
            after.saturating_sub(before) as f64 / (end_ns - start_ns).max(1) as f64
        };
        let mut threads = BTreeMap::<String, [f64; 2]>::new();
        for thread in &end.threads {
            let before = start.threads.iter().find(|other| other.id == thread.id);
            let name = thread.name.replace(|character: char| character.is_ascii_digit(), "");
            let [running, runnable] = threads.entry(name.trim_end_matches('-').into()).or_default();
            *running += to_cores(before.map_or(0, |other| other.running_ns), thread.running_ns);
            *runnable += to_cores(before.map_or(0, |other| other.runnable_ns), thread.runnable_ns);
        }
        let busy_cores = to_cores(start.running_ns, end.running_ns);
        let listed_cores: f64 = threads.values().map(|[running, _]| running).sum();
        threads.insert("(ended)".to_owned(), [(busy_cores - listed_cores).max(0.0), 0.0]);
        Some(Self { busy_cores, steal_cores: to_cores(start.steal_ns, end.steal_ns), threads })
    }
}

pub(super) fn list_threads(usages: &BTreeMap<ReplicaId, CoreUsage>) -> Vec<ThreadRow> {
    let names = BTreeSet::from_iter(usages.values().flat_map(|usage| usage.threads.keys()));
    let mut rows = Vec::from_iter(names.into_iter().map(|name| {
        let [running_cores, runnable_cores] = [0, 1].map(|column| {
            let cores = usages.values().filter_map(|usage| Some(usage.threads.get(name)?[column]));
            [cores.clone().sum::<f64>() / usages.len() as f64, cores.fold(0.0, f64::max)]
        });
        ThreadRow { name: name.clone(), running_cores, runnable_cores }
    }));
    rows.sort_by(|first, second| second.running_cores[0].total_cmp(&first.running_cores[0]));
    rows
}

#[cfg(test)]
mod tests {
    use vsrlog_format::stage_records::{ProcessUsage, ThreadUsage};

    use super::*;

    fn create_usage(running_ns: u64, threads: &[(u32, &str, u64)]) -> ProcessUsage {
        let create_thread = |&(id, name, running_ns): &(u32, &str, u64)| ThreadUsage {
            id,
            name: name.to_owned(),
            running_ns,
            runnable_ns: running_ns / 2,
        };
        let threads = threads.iter().map(create_thread).collect();
        ProcessUsage { running_ns, steal_ns: running_ns / 8, threads, ..ProcessUsage::default() }
    }

    #[test]
    fn threads_are_summed_by_name_including_new_and_ended_ones() {
        let mut run = ReplicaRun::new(ReplicaId(0), 0);
        run.usages.push((1000, create_usage(800, &[(1, "pool-0", 300), (2, "other", 500)])));
        assert!(CoreUsage::compute(&run).is_none());
        run.usages.push((2000, create_usage(1800, &[(1, "pool-0", 800), (3, "pool-1", 250)])));
        let usage = CoreUsage::compute(&run).unwrap();
        assert_eq!((usage.busy_cores, usage.steal_cores), (1.0, 0.125));
        let expected = [("(ended)".to_owned(), [0.25, 0.0]), ("pool".to_owned(), [0.75, 0.375])];
        assert_eq!(usage.threads, expected.into());
    }
}
