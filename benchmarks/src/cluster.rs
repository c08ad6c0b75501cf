//! The processes and the data directory of one cluster. Neither outlives this process.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use vsrlog_harness::launcher::{
    ProcessGroup, ReplicaProcesses, TemporaryDirectory, check_free_resources,
};

use crate::Arguments;

/// Bounds every wait for the cluster. Only a broken one reaches it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Cluster {
    /// Declared before `directory`, so that the processes end before their files are deleted.
    processes: ReplicaProcesses,
    group: ProcessGroup,
    directory: TemporaryDirectory,
    /// The replica of each of `processes`. A replica of ultima_cluster has several.
    process_replicas: Vec<usize>,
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
            processes: ReplicaProcesses::new(directory.get_path())?,
            group: ProcessGroup::create()?,
            directory,
            process_replicas: Vec::new(),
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

    fn iter_processes(&self, replica: usize) -> impl Iterator<Item = usize> {
        (0..self.process_replicas.len())
            .filter(move |&index| self.process_replicas[index] == replica)
    }

    /// Returns the output of all processes of `replica`.
    pub(crate) fn read_log(&self, replica: usize) -> std::io::Result<String> {
        let paths = self.iter_processes(replica).map(|index| self.processes.get_log_path(index));
        paths.map(std::fs::read_to_string).collect()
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

    pub(crate) fn spawn_process(&mut self, replica: usize, command: Command) -> anyhow::Result<()> {
        self.process_replicas.push(replica);
        self.processes.start_replica(self.processes.add_replica(command))
    }

    /// Sends SIGKILL to every process of `replica`, and returns at once.
    pub(crate) fn kill_replica(&self, replica: usize) {
        self.iter_processes(replica).for_each(|index| self.processes.kill_replica(index));
    }

    /// Fails if a process has exited by itself, or if the disk is nearly full.
    pub(crate) fn check_health(&self) -> anyhow::Result<()> {
        if let Err(exit) = self.processes.check_for_exit() {
            let replica = self.process_replicas[exit.replica];
            anyhow::bail!("a process of replica {replica} ended with {}", exit.status);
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
            let log = cluster.read_log(replica)?;
            ensure!(log.contains(text), "replica {replica} has not printed {text:?}");
            Ok(())
        })
    }

    /// Prints the last lines of each replica's output, which is about to be deleted.
    pub(crate) fn print_logs(&self) {
        for replica in 0..self.replica_count {
            let log = self.read_log(replica).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            for line in &lines[lines.len().saturating_sub(5)..] {
                eprintln!("replica {replica}: {line}");
            }
        }
    }
}
