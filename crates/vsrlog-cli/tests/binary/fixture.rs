//! A cluster that `init` creates in a temporary directory, on free loopback ports. The tests of
//! `fernhollow` include this file too.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use vsrlog::{Checksum, Client, ClientOptions, Config, Connector};
use vsrlog_harness::launcher::ReplicaProcesses;

/// Long enough for a loaded machine. No passing test waits for it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) fn create_command() -> Command {
    let mut command = Command::new(crate::PROGRAM_PATH);
    command.env_remove("RUST_LOG").env_remove("VSRLOG_CONFIG").env_remove("VSRLOG_TIMEOUT_MS");
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub(crate) fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the error of a command that must exit with code 1 and one line that contains `expected`.
#[track_caller]
pub(crate) fn expect_error(command: &mut Command, expected: &str) -> String {
    check_error(command.output().unwrap(), expected, command)
}

/// Like [`expect_error`], for the `output` of a `command` that has ended.
#[track_caller]
pub(crate) fn check_error(output: Output, expected: &str, command: impl Debug) -> String {
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), error.lines().count()), (Some(1), 1), "{command:?}: {error}");
    assert!(error.starts_with("error: ") && error.contains(expected), "{command:?}: {error}");
    error
}

#[track_caller]
pub(crate) fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id.cast_signed()).unwrap(), signal).unwrap();
}

/// Returns the checksum of each file below `directory`.
pub(crate) fn compute_checksums(directory: &Path) -> BTreeMap<PathBuf, Checksum> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let compute = |path: PathBuf| match path.is_dir() {
        true => compute_checksums(&path),
        false => [(path.clone(), Checksum::compute(&std::fs::read(path).unwrap()))].into(),
    };
    paths.flat_map(compute).collect()
}

pub(crate) struct TestCluster {
    pub(crate) config: Config,
    config_path: PathBuf,
    directory: TempDir,
}

impl TestCluster {
    /// Creates a cluster in up to three zones, and starts nothing.
    pub(crate) fn create(replica_count: usize) -> Self {
        Self::create_with_options(replica_count, &[])
    }

    /// Like [`Self::create`], with further `options` of `init`.
    pub(crate) fn create_with_options(replica_count: usize, options: &[&str]) -> Self {
        let mut cluster =
            Self::create_with(replica_count, create_command().arg("init").args(options));
        cluster.edit_config(|config| {
            config.storage.segment_size_mib = 2;
            config.storage.spare_segment_count = 1;
        });
        cluster
    }

    /// Creates a cluster with `command`, which takes a directory and a layout as `init` does.
    pub(crate) fn create_with(replica_count: usize, command: &mut Command) -> Self {
        // The space checks that paths are passed as single arguments.
        let directory = tempfile::Builder::new().prefix("cluster test").tempdir().unwrap();
        command.arg(directory.path());
        for index in 0..replica_count {
            let address = vsrlog::testing::find_free_address().unwrap();
            command.arg(format!("--replica={address},zone={}", index * 3 / replica_count));
        }
        expect_success(command);
        let config_path = directory.path().join("cluster.toml");
        Self { config: Config::load(&config_path).unwrap(), config_path, directory }
    }

    pub(crate) fn edit_config(&mut self, edit: impl FnOnce(&mut Config)) {
        edit(&mut self.config);
        self.config.save(&self.config_path).unwrap();
    }

    /// Makes the replicas take a checkpoint after each MiB of requests, and keep no log before it.
    pub(crate) fn trim_log_early(&mut self) {
        self.edit_config(|config| {
            config.storage.checkpoint_interval_mib = Some(1);
            config.storage.log_retention_mib = 0;
        });
    }

    /// Builds a command that adds the state of `replica` to the backups in `directory`.
    pub(crate) fn build_backup_command(&self, replica: usize, directory: &Path) -> Command {
        let mut command = self.build_client_command(&format!("backup create --replica {replica}"));
        command.arg(directory);
        command
    }

    pub(crate) fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Builds a command for this cluster. `arguments` is split at spaces.
    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        build_command_for(&self.config_path, arguments)
    }

    /// Builds a command that uses a copy of the configuration, changed by `edit_config`.
    pub(crate) fn build_misconfigured_command(
        &self,
        arguments: &str,
        edit_config: impl FnOnce(&mut Config),
    ) -> Command {
        let (mut config, path) = (self.config.clone(), self.get_directory().join("changed.toml"));
        edit_config(&mut config);
        config.save(&path).unwrap();
        build_command_for(&path, arguments)
    }

    /// Starts every replica and waits until all are ready.
    pub(crate) fn start_replicas(&self) -> ReplicaProcesses {
        let processes = self.launch_replicas();
        self.wait_until_ready(&processes, self.config.replicas.len());
        processes
    }

    /// Starts every replica, and does not wait for it.
    pub(crate) fn launch_replicas(&self) -> ReplicaProcesses {
        let build = |replica| self.build_command(&format!("start --replica {replica}"));
        let commands = self.config.iter_replica_ids().map(build).collect();
        ReplicaProcesses::start_all(commands, self.get_directory()).unwrap()
    }

    /// Waits until the cluster serves with `ready_count` verified replicas, and returns its primary.
    pub(crate) fn wait_until_ready(
        &self,
        processes: &ReplicaProcesses,
        ready_count: usize,
    ) -> usize {
        wait_until("the replicas are ready", || {
            processes.check_for_exit().unwrap();
            let status = self.get_status();
            let statuses = status["replicas"].as_array()?.iter().map(|replica| &replica["status"]);
            let ready: Vec<_> = statuses
                .filter(|status| {
                    status["standing"] == "verified" && status["wait_reason"].is_null()
                })
                .collect();
            let primary =
                ready.iter().find(|status| status["role"] == "primary")?["id"].as_u64()?;
            (status["is_serving"] == true && ready.len() == ready_count).then_some(primary as usize)
        })
    }

    /// Waits until each replica has a checkpoint after `op`.
    pub(crate) fn wait_for_checkpoint(&self, op: u64) {
        wait_until("each replica has a checkpoint", || {
            let status = self.get_status();
            let mut replicas = status["replicas"].as_array()?.iter();
            replicas
                .all(|value| value["status"]["checkpoint"]["head"]["op"].as_u64() > Some(op))
                .then_some(())
        });
    }

    pub(crate) fn get_status(&self) -> Value {
        let output = self.build_command("status --json --timeout-ms 1000").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_healthy = status["is_serving"] == true
            && status["log_time_error"].is_null()
            && status["memory_error"].is_null();
        assert_eq!(is_healthy, output.status.success());
        status
    }

    /// Builds a client command with a timeout that a loaded machine meets.
    pub(crate) fn build_client_command(&self, arguments: &str) -> Command {
        self.build_command(&format!("{arguments} --timeout-ms {}", TIMEOUT.as_millis()))
    }

    /// Runs a client command that must succeed.
    #[track_caller]
    pub(crate) fn run_client(&self, arguments: &str) -> String {
        expect_success(&mut self.build_client_command(arguments))
    }

    pub(crate) async fn connect_client(&self) -> Client {
        let options =
            ClientOptions { timeout: TIMEOUT, connect_timeout: TIMEOUT, ..Default::default() };
        Connector::new(&self.config, options).unwrap().connect().await.unwrap()
    }
}

pub(crate) fn build_command_for(config_path: &Path, arguments: &str) -> Command {
    let mut command = create_command();
    command.args(arguments.split(' ')).arg("--config").arg(config_path);
    command
}
