//! `cluster` runs `start` for every replica, as child processes.
//!
//! Until the cluster first serves, the exit of a replica ends the command. After that the others keep
//! running, so that a failover can be tried by hand. A child stops when its standard input closes, so
//! none outlives this process, even after SIGKILL.

use std::convert::Infallible;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout_at};
use vsrlog::{Config, ReplicaId};

use crate::arguments::{ConfigArguments, create_connector, format_command};
use crate::line_queue::LineQueue;
use crate::process::{install_server_logger, run_async, watch_stop_signals};
use crate::status::wait_until_ready;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The time that replicas get to seal their logs before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_BYTES: u64 = 4096;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
}

struct ReplicaProcess {
    id: ReplicaId,
    child: Child,
    log_path: PathBuf,
    /// The length of the log before this process started.
    log_start_offset: u64,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    install_server_logger("off")?;
    // A closed or blocked standard output must neither stop the cluster nor keep it running.
    let output = &LineQueue::start_for_stream(std::io::stdout())?;
    let config = arguments.config.load_config()?;
    run_async(async {
        let stop_signal = watch_stop_signals()?;
        let mut processes = Vec::new();
        let result = tokio::select! {
            Err(error) = supervise_replicas(&arguments.config, &config, output, &mut processes) => Err(error),
            () = stop_signal => Ok(()),
        };
        processes.iter_mut().for_each(|process| process.child.stdin = None);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for ReplicaProcess { child, .. } in &mut processes {
            if timeout_at(deadline, child.wait()).await.is_err() {
                child.kill().await?;
            }
        }
        output.flush_lines();
        result
    })
}

async fn supervise_replicas(
    arguments: &ConfigArguments,
    config: &Config,
    output: &LineQueue,
    processes: &mut Vec<ReplicaProcess>,
) -> anyhow::Result<Infallible> {
    for id in config.iter_replica_ids() {
        processes.push(ReplicaProcess::spawn_process(&arguments.get_file_path(), id, output)?);
    }
    tokio::select! {
        (id, log_line) = wait_for_exit(processes) => bail!("replica {id} did not start: {log_line}"),
        result = wait_until_serving(arguments, config.clone(), output) => result?,
    }
    output.push_line("Press Ctrl-C to stop the cluster.\n");
    loop {
        let (id, log_line) = wait_for_exit(processes).await;
        if processes.is_empty() {
            bail!("all replicas have exited; replica {id}: {log_line}");
        }
        let command = format_command(&format!("start --replica {id}"), &arguments.path);
        output.push_line(format!(
            "Replica {id} exited. Its last output: {log_line}\nRestart it with: {command}\n"
        ));
    }
}

async fn wait_until_serving(
    arguments: &ConfigArguments,
    mut config: Config,
    output: &LineQueue,
) -> anyhow::Result<()> {
    if config.check_cluster_id().is_err() {
        let command = format_command("bootstrap", &arguments.path);
        output.push_line(format!("The configuration has no cluster id. Run: {command}\n"));
    }
    while config.check_cluster_id().is_err() {
        sleep(POLL_INTERVAL).await;
        config = arguments.load_config().unwrap_or(config);
    }
    let config = &config;
    let client = create_connector(config, STATUS_TIMEOUT)?.connect_in_background()?;
    loop {
        match wait_until_ready(&client, config, PROGRESS_INTERVAL).await {
            (_, Some(reason)) => output.push_line(format!("Starting: {reason}\n")),
            (status, None) => {
                output.push_line(status.format_replicas() + &status.explanation + "\n");
                client.close().await;
                return Ok(());
            }
        }
    }
}

/// Removes the next process that exits, and returns its replica and its exit message.
async fn wait_for_exit(processes: &mut Vec<ReplicaProcess>) -> (ReplicaId, String) {
    loop {
        // `Child::wait` would close the child's standard input.
        let has_exited =
            |process: &mut ReplicaProcess| !matches!(process.child.try_wait(), Ok(None));
        if let Some(process) = processes.extract_if(.., has_exited).next() {
            let log_line = read_exit_message(&process.log_path, process.log_start_offset)
                .unwrap_or_else(|e| format!("({e})"));
            return (process.id, log_line);
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl ReplicaProcess {
    fn spawn_process(
        config_path: &Path,
        id: ReplicaId,
        output: &LineQueue,
    ) -> anyhow::Result<Self> {
        let log_path = config_path.with_file_name(format!("replica-{id}.log"));
        let log = (File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_start_offset = log.metadata()?.len();
        let executable = std::env::current_exe().context("cannot find the path of this program")?;
        let child = Command::new(&executable)
            .args(["start", "--stop-at-end-of-input", &format!("--replica={id}"), "--config"])
            .arg(config_path)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C in the terminal reaches only this process.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", executable.display()))?;
        let process_id = child.id().unwrap_or_default();
        output.push_line(format!(
            "Replica {id} is process {process_id}, log {}\n",
            log_path.display()
        ));
        Ok(Self { id, child, log_path, log_start_offset })
    }
}

/// Returns the last error after `start_offset`, or else the last line. The error need not be the last
/// line, because a process that already runs as this replica appends to the same file.
fn read_exit_message(path: &Path, start_offset: u64) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    let tail_offset = file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES);
    file.seek(SeekFrom::Start(tail_offset.max(start_offset)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let error = text.lines().rev().find_map(|line| line.strip_prefix("error: "));
    Ok(error.or(text.lines().next_back()).unwrap_or("(none)").to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exit_message_is_the_error_of_this_process() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let earlier_output = "error: earlier failure\n";
        for (output, expected) in [
            ("error: in use\nINFO other process\n", "in use"),
            ("INFO started\n", "INFO started"),
            ("", "(none)"),
        ] {
            std::fs::write(&log, [earlier_output, output].concat()).unwrap();
            let start_offset = earlier_output.len() as u64;
            assert_eq!(read_exit_message(log.path(), start_offset).unwrap(), expected);
        }
    }
}
