//! Runs the replicas of a cluster, or the nodes of a deployment, as child processes.
//!
//! Until they first serve, the exit of one ends the command. After that the others keep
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

use crate::arguments::{ConfigArguments, format_command};
use crate::line_queue::LineQueue;
use crate::process::{install_server_logger, run_async, watch_stop_signals};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The time that replicas get to seal their logs before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_BYTES: u64 = 4096;

/// The words for one kind of process.
pub(crate) struct ProcessKind {
    /// It is also the option that takes the id.
    pub(crate) noun: &'static str,
    pub(crate) title: &'static str,
    /// The subcommand that runs one.
    pub(crate) command: &'static str,
    pub(crate) collective_noun: &'static str,
}

struct ChildProcess {
    id: u16,
    child: Child,
    log_path: PathBuf,
    /// The length of the log before this process started.
    log_start_offset: u64,
}

/// Runs a process for each of `ids` until a stop signal arrives.
pub(crate) fn run_processes(
    kind: &ProcessKind,
    arguments: &ConfigArguments,
    ids: Vec<u16>,
    wait_until_serving: impl AsyncFnOnce(&LineQueue) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    install_server_logger("off")?;
    // A closed or blocked standard output must neither stop the processes nor keep them running.
    let output = &LineQueue::start_for_stream(std::io::stdout())?;
    run_async(async {
        let stop_signal = watch_stop_signals()?;
        let mut processes = Vec::new();
        let supervision = async {
            for id in ids {
                processes.push(ChildProcess::spawn_process(
                    kind,
                    &arguments.get_file_path(),
                    id,
                    output,
                )?);
            }
            tokio::select! {
                (id, log_line) = wait_for_exit(&mut processes) => bail!("{} {id} did not start: {log_line}", kind.noun),
                result = wait_until_serving(output) => result?,
            }
            report_exits(kind, arguments, output, &mut processes).await
        };
        let result = tokio::select! {
            Err(error) = supervision => Err(error),
            () = stop_signal => Ok(()),
        };
        processes.iter_mut().for_each(|process| process.child.stdin = None);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for ChildProcess { child, .. } in &mut processes {
            if timeout_at(deadline, child.wait()).await.is_err() {
                child.kill().await?;
            }
        }
        output.flush_lines();
        result
    })
}

async fn report_exits(
    ProcessKind { noun, title, command, collective_noun }: &ProcessKind,
    arguments: &ConfigArguments,
    output: &LineQueue,
    processes: &mut Vec<ChildProcess>,
) -> anyhow::Result<Infallible> {
    output.push_line(format!("Press Ctrl-C to stop the {collective_noun}.\n"));
    loop {
        let (id, log_line) = wait_for_exit(processes).await;
        if processes.is_empty() {
            bail!("all {noun}s have exited; {noun} {id}: {log_line}");
        }
        let command = format_command(&format!("{command} --{noun} {id}"), &arguments.path);
        output.push_line(format!(
            "{title} {id} exited. Its last output: {log_line}\nRestart it with: {command}\n"
        ));
    }
}

/// Removes the next process that exits, and returns its id and its exit message.
async fn wait_for_exit(processes: &mut Vec<ChildProcess>) -> (u16, String) {
    loop {
        // `Child::wait` would close the child's standard input.
        let has_exited = |process: &mut ChildProcess| !matches!(process.child.try_wait(), Ok(None));
        if let Some(process) = processes.extract_if(.., has_exited).next() {
            let log_line = read_exit_message(&process.log_path, process.log_start_offset)
                .unwrap_or_else(|e| format!("({e})"));
            return (process.id, log_line);
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl ChildProcess {
    fn spawn_process(
        ProcessKind { noun, title, command, .. }: &ProcessKind,
        config_path: &Path,
        id: u16,
        output: &LineQueue,
    ) -> anyhow::Result<Self> {
        let log_path = config_path.with_file_name(format!("{noun}-{id}.log"));
        let log = (File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_start_offset = log.metadata()?.len();
        let executable = std::env::current_exe().context("cannot find the path of this program")?;
        let child = Command::new(&executable)
            .args(command.split(' '))
            .args(["--stop-at-end-of-input", &format!("--{noun}={id}"), "--config"])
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
            "{title} {id} is process {process_id}, log {}\n",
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
