//! A wall clock with an adjustable offset, for the processes of a [`TestCluster`]. It needs `cc`. The
//! tests of `fernhollow` include this file too.

use std::process::Command;

use vsrlog_harness::injector;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::TestCluster;

pub(crate) const YEAR_S: i64 = 365 * 86_400;

pub(crate) struct OffsetClock(injector::OffsetClock);

impl OffsetClock {
    /// Creates a clock that is correct at first.
    pub(crate) fn create() -> Self {
        Self(injector::OffsetClock::create().unwrap())
    }

    pub(crate) fn set_offset(&self, offset_s: i64) {
        self.0.set_offset(offset_s).unwrap();
    }

    /// Returns `command` with this clock.
    pub(crate) fn attach_to(&self, command: Command) -> Command {
        self.0.attach_to(command)
    }

    /// Starts every replica, the first `wrong_count` of them with this clock, and waits until all are ready.
    pub(crate) fn start_replicas(
        &self,
        cluster: &TestCluster,
        wrong_count: usize,
    ) -> ReplicaProcesses {
        let replica_count = cluster.config.replicas.len();
        let commands = (0..replica_count).map(|replica| {
            let command = cluster.build_command(&format!("start --replica {replica}"));
            if replica < wrong_count { self.attach_to(command) } else { command }
        });
        let processes =
            ReplicaProcesses::start_all(commands.collect(), cluster.get_directory()).unwrap();
        cluster.wait_until_ready(&processes, replica_count);
        processes
    }
}
