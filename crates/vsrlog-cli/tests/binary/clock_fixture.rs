//! A wall clock with an adjustable offset, for the processes of a [`TestCluster`]. It needs `cc`. The
//! tests of `fernhollow` include this file too.

use std::path::PathBuf;
use std::process::Command;

use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_success};

pub(crate) const YEAR_S: i64 = 365 * 86_400;

/// Adds the number of seconds that the symbolic link `OFFSET_LINK` has as its target.
const LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, id, result);
    char offset[32] = {0};
    if (status == 0 && id == CLOCK_REALTIME && readlink(OFFSET_LINK, offset, sizeof offset - 1) > 0)
        result->tv_sec += atoll(offset);
    return status;
}
"#;

pub(crate) struct OffsetClock {
    // `LD_PRELOAD` takes no path with a space, which the cluster's directory has.
    directory: tempfile::TempDir,
}

impl OffsetClock {
    /// Creates a clock that is correct at first.
    pub(crate) fn create() -> Self {
        let clock = Self { directory: tempfile::tempdir().unwrap() };
        std::fs::write(clock.get_path("clock.c"), LIBRARY_SOURCE).unwrap();
        let mut command = Command::new("cc");
        command
            .current_dir(&clock.directory)
            .args(["-shared", "-fPIC", "-o", "clock.so", "clock.c"]);
        expect_success(command.arg(format!("-DOFFSET_LINK={:?}", clock.get_path("offset"))));
        clock
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn set_offset(&self, offset_s: i64) {
        std::os::unix::fs::symlink(offset_s.to_string(), self.get_path("next")).unwrap();
        std::fs::rename(self.get_path("next"), self.get_path("offset")).unwrap();
    }

    /// Returns `command` with this clock.
    pub(crate) fn attach_to(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", self.get_path("clock.so"));
        command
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
