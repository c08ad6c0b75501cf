//! A wall clock with an adjustable offset, for other processes. It needs `cc`, and no privileges.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};

/// Adds the number of seconds that the symbolic link `OFFSET_LINK` has as its target.
const LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void find_clock(void) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t id, struct timespec *result) {
    int status = read_clock ? read_clock(id, result) : syscall(SYS_clock_gettime, id, result);
    char offset[32] = {0};
    if (status == 0 && id == CLOCK_REALTIME && readlink(OFFSET_LINK, offset, sizeof offset - 1) > 0)
        result->tv_sec += atoll(offset);
    return status;
}
"#;

/// A library that replaces `clock_gettime` in the processes that it is attached to.
#[derive(Debug)]
pub struct OffsetClock {
    // `LD_PRELOAD` takes no path with a space, which a cluster's directory may have.
    directory: tempfile::TempDir,
}

impl OffsetClock {
    /// Compiles a clock that is correct at first.
    pub fn create() -> anyhow::Result<Self> {
        let clock = Self { directory: tempfile::tempdir()? };
        std::fs::write(clock.get_path("clock.c"), LIBRARY_SOURCE)?;
        let output = Command::new("cc")
            .current_dir(&clock.directory)
            .args(["-shared", "-fPIC", "-o", "clock.so", "clock.c", "-ldl"])
            .arg(format!("-DOFFSET_LINK={:?}", clock.get_path("offset")))
            .output()
            .context("cannot run cc")?;
        ensure!(output.status.success(), "cc failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(clock)
    }

    /// Sets how far the clock is ahead, also in running processes.
    pub fn set_offset(&self, offset_s: i64) -> std::io::Result<()> {
        std::os::unix::fs::symlink(offset_s.to_string(), self.get_path("next"))?;
        std::fs::rename(self.get_path("next"), self.get_path("offset"))
    }

    /// Returns `command` with this clock.
    pub fn attach_to(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", self.get_path("clock.so"));
        command
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }
}
