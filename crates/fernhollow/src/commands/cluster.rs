//! `fernhollow cluster`: runs `fernhollow start` for every replica, as child processes.
//!
//! Until the cluster first serves, the exit of a replica ends the command. After that the others keep
//! running, so that a failover can be tried by hand. No child outlives this process, even after SIGKILL.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, anyhow};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};
use vsrlog::Config;
use vsrlog_harness::launcher::ReplicaProcesses;

use super::status::ClusterStatus;
use super::{
    ConfigArguments, create_connector, format_config_option, run_async, watch_stop_signals,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The time that replicas get to seal their logs before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
}

struct LocalCluster {
    config: Config,
    config_option: String,
    processes: ReplicaProcesses,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    crate::install_logger("off");
    let config = arguments.config.load_config()?;
    let config_path = std::path::absolute(arguments.config.get_file_path())?;
    let executable = std::env::current_exe().context("cannot find the path of this executable")?;
    let create_command = |replica| {
        let mut command = Command::new(&executable);
        command.arg("start").arg(format!("--replica={replica}")).arg("--config").arg(&config_path);
        command
    };
    let commands = config.iter_replica_ids().map(create_command).collect();
    run_async(async {
        let stop_signal = watch_stop_signals()?;
        let log_directory = config_path.parent().unwrap_or(Path::new("."));
        let cluster = LocalCluster {
            processes: ReplicaProcesses::start_all(commands, log_directory)?,
            config_option: format_config_option(&arguments.config.config),
            config,
        };
        let result = tokio::select! {
            Err(error) = cluster.supervise_replicas() => Err(error),
            () = stop_signal => Ok(()),
        };
        cluster.stop_replicas().await;
        result
    })
}

impl LocalCluster {
    async fn supervise_replicas(&self) -> anyhow::Result<Infallible> {
        let mut running = self.list_running_replicas();
        for &(replica, process_id) in &running {
            let log_path = self.processes.get_log_path(replica);
            print_line(&format!(
                "Replica {replica} is process {process_id}, log {}",
                log_path.display()
            ));
        }
        tokio::select! {
            biased;
            exit = self.processes.wait_for_exit() => {
                return Err(anyhow!("replica {} did not start: {}", exit.replica, self.read_last_log_line(exit.replica)));
            }
            result = self.wait_until_serving() => result?,
        }
        print_line("Press Ctrl-C to stop the cluster.");
        loop {
            sleep(POLL_INTERVAL).await;
            let previous = std::mem::replace(&mut running, self.list_running_replicas());
            for &(replica, _) in previous.iter().filter(|process| !running.contains(process)) {
                let log_line = self.read_last_log_line(replica);
                anyhow::ensure!(
                    !running.is_empty(),
                    "all replicas have exited; replica {replica}: {log_line}"
                );
                print_line(&format!(
                    "Replica {replica} exited. Its last output: {log_line}\n\
                     Restart it with: fernhollow start --replica {replica}{}",
                    self.config_option
                ));
            }
        }
    }

    async fn wait_until_serving(&self) -> anyhow::Result<()> {
        let client = create_connector(&self.config, STATUS_TIMEOUT)?.connect_in_background()?;
        let mut progress_time = std::time::Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let status = ClusterStatus::fetch_statuses(&client, &self.config).await;
            if status.is_fully_serving() {
                print_line(status.format_report().trim_end());
                client.close().await;
                return Ok(());
            }
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = std::time::Instant::now();
                print_line(&format!("Starting: {}", status.get_explanation()));
            }
        }
    }

    /// Returns the index and the process id of each replica that has not exited.
    fn list_running_replicas(&self) -> Vec<(usize, u32)> {
        // This call notices every exit, but reports only the first.
        let _ = self.processes.check_for_exit();
        let get_process = |replica| Some((replica, self.processes.get_process_id(replica)?));
        (0..self.config.replicas.len()).filter_map(get_process).collect()
    }

    fn read_last_log_line(&self, replica: usize) -> String {
        let tail = self.processes.read_log_tail(replica);
        let line = tail.lines().next_back().unwrap_or("(none)");
        line.strip_prefix("error: ").unwrap_or(line).to_owned()
    }

    async fn stop_replicas(self) {
        for (_, process_id) in self.list_running_replicas() {
            // The child has not been reaped, so its id cannot belong to another process.
            if let Some(process_id) = Pid::from_raw(process_id.cast_signed()) {
                let _ = kill_process(process_id, Signal::TERM);
            }
        }
        let wait_for_exits = async {
            while !self.list_running_replicas().is_empty() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(STOP_TIMEOUT, wait_for_exits).await;
        self.processes.shut_down();
    }
}

/// A closed standard output is no reason to stop the cluster.
fn print_line(line: &str) {
    let _ = writeln!(std::io::stdout(), "{line}");
}
