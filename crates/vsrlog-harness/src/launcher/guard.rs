//! Processes and directories that cannot outlive this process, even if it gets SIGKILL.
//!
//! Each resource has a watchdog: a shell in its own process group that blocks on a pipe from this
//! process, and releases the resource when the pipe closes. `PR_SET_PDEATHSIG` would need a `fork`,
//! whose page-table copy and copy-on-write faults stall a load generator at every restart.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

fn spawn_watchdog(script: &str, argument: &Path) -> io::Result<Child> {
    // The kernel sends SIGHUP to an orphaned process group that has a stopped member.
    Command::new("/bin/sh")
        .arg("-c")
        .arg(format!("trap '' HUP INT TERM; read -r line; {script}"))
        .arg("vsrlog-watchdog")
        .arg(argument)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
}

/// A process group whose members are killed when it is dropped or this process ends. Ctrl-C in the
/// terminal does not reach the members.
#[derive(Debug)]
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    /// Creates a group without members.
    pub fn create() -> io::Result<Self> {
        Ok(Self { watchdog: spawn_watchdog("kill -s KILL 0", Path::new(""))? })
    }

    /// Makes the processes that `command` spawns members of the group.
    pub fn add_command(&self, command: &mut Command) {
        command.process_group(self.watchdog.id().cast_signed());
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.watchdog.wait();
    }
}

/// A new directory that is deleted when it is dropped or this process ends.
#[derive(Debug)]
pub struct TemporaryDirectory {
    path: PathBuf,
    watchdog: Child,
}

impl TemporaryDirectory {
    /// Creates a directory with a random name in `parent`, which is created if it is missing.
    pub fn create(parent: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(parent)?;
        let directory = tempfile::Builder::new().prefix("vsrlog-").tempdir_in(parent)?;
        // A process that is being killed can still create a file during the first attempt.
        let script = r#"rm -rf -- "$1"; sleep 1; rm -rf -- "$1""#;
        let watchdog = spawn_watchdog(script, directory.path())?;
        Ok(Self { path: directory.keep(), watchdog })
    }

    /// Returns the absolute path of the directory.
    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        if std::fs::remove_dir_all(&self.path).is_ok() {
            let _ = self.watchdog.kill();
        }
        let _ = self.watchdog.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn dropping_a_group_kills_its_members() {
        let group = ProcessGroup::create().unwrap();
        let mut command = Command::new("sleep");
        group.add_command(command.arg("600"));
        let mut child = command.spawn().unwrap();
        drop(group);
        assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
    }

    #[test]
    fn watchdog_deletes_the_directory_when_its_pipe_closes() {
        let parent = tempfile::tempdir().unwrap();
        let mut directory = TemporaryDirectory::create(&parent.path().join("a b")).unwrap();
        std::fs::write(directory.get_path().join("file"), "data").unwrap();
        directory.watchdog.wait().unwrap();
        assert!(!directory.get_path().exists());
    }
}
