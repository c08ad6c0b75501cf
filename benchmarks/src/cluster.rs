//! The processes and the data directory of one cluster. Neither outlives this process.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use vsrlog_harness::launcher::{ProcessGroup, TemporaryDirectory, check_free_resources};

use crate::Arguments;

/// Bounds every wait for the cluster. Only a broken one reaches it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Cluster {
    /// Declared before `directory`, so that the processes end before their files are deleted.
    group: ProcessGroup,
    directory: TemporaryDirectory,
    /// The running processes, each with the index of its replica.
    processes: Vec<(usize, Child)>,
    program: PathBuf,
    replica_count: usize,
    reserved_bytes: u64,
}

impl Cluster {
    pub(crate) fn create(arguments: &Arguments) -> anyhow::Result<Self> {
        let directory = TemporaryDirectory::create(&arguments.directory)
            .with_context(|| format!("cannot create a directory in {:?}", arguments.directory))?;
        let min_free_bytes = u64::from(arguments.min_free_gib) << 30;
        check_free_resources(directory.get_path(), 0, min_free_bytes)?;
        Ok(Self {
            group: ProcessGroup::create()?,
            directory,
            processes: Vec::new(),
            program: arguments.program.clone(),
            replica_count: arguments.replicas.into(),
            reserved_bytes: min_free_bytes / 10,
        })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        self.directory.get_path()
    }

    pub(crate) fn get_replica_count(&self) -> usize {
        self.replica_count
    }

    pub(crate) fn get_data_path(&self, replica: usize) -> PathBuf {
        self.get_directory().join(format!("data-{replica}"))
    }

    /// Returns the file that has the output of all processes of `replica`.
    pub(crate) fn get_log_path(&self, replica: usize) -> PathBuf {
        self.get_directory().join(format!("output-{replica}.log"))
    }

    /// Returns one loopback address per replica.
    pub(crate) fn allocate_addresses(&self) -> std::io::Result<Vec<SocketAddr>> {
        (0..self.replica_count).map(|_| vsrlog::testing::find_free_address()).collect()
    }

    /// Returns a command that runs the server program.
    pub(crate) fn create_command(&self) -> Command {
        let mut command = Command::new(&self.program);
        self.group.add_command(&mut command);
        command
    }

    /// Runs `command` until it exits successfully, and returns its standard output.
    pub(crate) fn run_command(&self, command: &mut Command) -> anyhow::Result<String> {
        let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{command:?} failed with {}: {errors}", output.status);
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    pub(crate) fn spawn_process(
        &mut self,
        replica: usize,
        command: &mut Command,
    ) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(self.get_log_path(replica))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
        self.processes.push((replica, child));
        Ok(())
    }

    /// Sends SIGKILL to every process of `replica`, and returns at once.
    pub(crate) fn kill_replica(&mut self, replica: usize) -> std::io::Result<()> {
        let mut processes = self.processes.extract_if(.., |(index, _)| *index == replica);
        processes.try_for_each(|(_, mut child)| child.kill())
    }

    /// Fails if a process has exited by itself, or if the disk is nearly full.
    pub(crate) fn check_health(&mut self) -> anyhow::Result<()> {
        for (replica, child) in &mut self.processes {
            if let Some(status) = child.try_wait()? {
                bail!("a process of replica {replica} ended with {status}");
            }
        }
        check_free_resources(self.get_directory(), 0, self.reserved_bytes)
    }

    /// Repeats `attempt` until it succeeds, for at most [`TIMEOUT`].
    pub(crate) fn retry_until_success<T>(
        &mut self,
        mut attempt: impl FnMut(&Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let start_time = Instant::now();
        loop {
            self.check_health()?;
            match attempt(self) {
                Err(_) if start_time.elapsed() < TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(50));
                }
                result => return result,
            }
        }
    }

    pub(crate) fn wait_for_output(&mut self, replica: usize, text: &str) -> anyhow::Result<()> {
        self.retry_until_success(|cluster| {
            let log = std::fs::read_to_string(cluster.get_log_path(replica))?;
            ensure!(log.contains(text), "replica {replica} has not printed {text:?}");
            Ok(())
        })
    }

    /// Prints the last lines of each replica's output, which is about to be deleted.
    pub(crate) fn print_logs(&self) {
        for replica in 0..self.replica_count {
            let log = std::fs::read_to_string(self.get_log_path(replica)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            for line in &lines[lines.len().saturating_sub(5)..] {
                eprintln!("replica {replica}: {line}");
            }
        }
    }
}

/// A file's space is freed only once its process has ended, which must not overlap the next run.
impl Drop for Cluster {
    fn drop(&mut self) {
        for (_, child) in &mut self.processes {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
