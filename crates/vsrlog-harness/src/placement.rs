//! Gives each replica of a run its own cores, as separate machines would. `journal/core-placement.md` has the
//! layouts that were measured.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MIN_CORES_PER_REPLICA: usize = 4;
/// The cores that the clients and the emulator share.
const HARNESS_CORE_COUNT: usize = 8;
/// The emulator leaves the other cores of the harness to the clients.
const EMULATOR_CORE_COUNT: usize = 6;

/// Disjoint sets of cores for each replica and for the harness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CorePlacement {
    cores_by_replica: Vec<Vec<usize>>,
    harness_cores: Vec<usize>,
}

impl CorePlacement {
    /// Divides the cores that the calling thread may use. Returns `None` if they are too few for the replicas,
    /// or if the client threads would outnumber their cores and so limit the load.
    pub(crate) fn divide_available_cores(
        replica_count: usize,
        client_thread_count: usize,
    ) -> io::Result<Option<Self>> {
        let set = sched_getaffinity(None)?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
        Ok(Self::divide_cores(&cores, replica_count, client_thread_count))
    }

    fn divide_cores(
        cores: &[usize],
        replica_count: usize,
        client_thread_count: usize,
    ) -> Option<Self> {
        let cores_per_replica = cores.len().saturating_sub(HARNESS_CORE_COUNT) / replica_count;
        let (replica_cores, harness_cores) = cores.split_at(cores_per_replica * replica_count);
        let has_enough_cores = cores_per_replica >= MIN_CORES_PER_REPLICA
            && harness_cores.len() >= client_thread_count;
        has_enough_cores.then(|| Self {
            cores_by_replica: replica_cores.chunks(cores_per_replica).map(Vec::from).collect(),
            harness_cores: harness_cores.to_vec(),
        })
    }

    pub(crate) fn count_cores_per_replica(&self) -> usize {
        self.cores_by_replica[0].len()
    }

    pub(crate) fn get_client_cores(&self) -> &[usize] {
        &self.harness_cores
    }

    pub(crate) fn get_emulator_cores(&self) -> &[usize] {
        &self.harness_cores[..EMULATOR_CORE_COUNT]
    }

    /// Restricts the processes of `command` to the cores of `replica`. A spare shares those of the replica that it replaces.
    #[expect(unsafe_code, reason = "`Command` has no safe way to set an affinity")]
    pub(crate) fn pin_replica_command(&self, command: &mut Command, replica: usize) {
        let set = build_set(&self.cores_by_replica[replica % self.cores_by_replica.len()]);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &set)?)) };
    }
}

/// Restricts the calling thread to `cores`, unless that is empty.
pub(crate) fn pin_current_thread(cores: &[usize]) {
    if !cores.is_empty() {
        sched_setaffinity(None, &build_set(cores)).expect("the process may still use its cores");
    }
}

fn build_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_and_the_harness_get_disjoint_cores() {
        let cores = Vec::from_iter(2..23);
        let placement = CorePlacement::divide_cores(&cores, 3, 6).unwrap();
        assert_eq!(placement.cores_by_replica, [[2, 3, 4, 5], [6, 7, 8, 9], [10, 11, 12, 13]]);
        assert_eq!(placement.get_client_cores(), &cores[12..]);
        assert_eq!(CorePlacement::divide_cores(&cores[..19], 3, 6), None);
        assert_eq!(CorePlacement::divide_cores(&cores[..2], 3, 6), None);
    }

    #[test]
    fn cores_are_shared_if_the_client_threads_outnumber_the_cores_of_the_harness() {
        let cores = Vec::from_iter(0..32);
        assert!(CorePlacement::divide_cores(&cores, 6, 8).is_some());
        assert_eq!(CorePlacement::divide_cores(&cores, 6, 9), None);
    }

    #[test]
    fn child_process_has_only_the_cores_of_its_replica() {
        let core = rustix::thread::sched_getcpu();
        let placement =
            CorePlacement { cores_by_replica: vec![vec![core]], harness_cores: Vec::new() };
        let mut command = Command::new("cat");
        placement.pin_replica_command(command.arg("/proc/self/status"), 1);
        let status = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(status.contains(&format!("Cpus_allowed_list:\t{core}\n")), "{status}");
    }
}
