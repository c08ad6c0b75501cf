//! The process of one replica, which several faults may stop at once.
//!
//! It runs while no fault holds it down. Each `stop_process` needs one `resume_process`.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use vsrlog::{Config, ReplicaId};

pub(crate) struct ReplicaProcess {
    pub(super) id: ReplicaId,
    pub(super) zone: u8,
    pub(super) data_directory: PathBuf,
    config_path: PathBuf,
    log_path: PathBuf,
    id_budget: u64,
    state: Mutex<State>,
}

struct State {
    child: Option<Child>,
    stop_count: u32,
    /// Whether the child has been sent SIGTERM.
    is_exit_expected: bool,
    unexpected_exit: Option<ExitStatus>,
}

impl State {
    fn poll_exit(&mut self) -> Result<()> {
        if let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.child = None;
            if !self.is_exit_expected {
                self.unexpected_exit = Some(status);
            }
        }
        Ok(())
    }
}

impl ReplicaProcess {
    /// Saves `config` in `output_directory`, where the replica's log goes too. The replica is stopped.
    pub(crate) fn new(
        config: &Config,
        id: ReplicaId,
        output_directory: &Path,
        id_budget: u64,
    ) -> Result<Self> {
        let replica = (config.replicas.get(id.to_index()))
            .with_context(|| format!("the configuration has no replica {}", id.0))?;
        let config_path = output_directory.join(format!("replica-{}.toml", id.0));
        config.save(&config_path)?;
        let state =
            State { child: None, stop_count: 1, is_exit_expected: false, unexpected_exit: None };
        Ok(Self {
            id,
            zone: replica.zone,
            data_directory: replica.data_directory.clone(),
            log_path: config_path.with_extension("log"),
            config_path,
            id_budget,
            state: Mutex::new(state),
        })
    }

    /// Kills the process, and returns once it has ended.
    pub(super) fn stop_process(&self) -> Result<()> {
        self.send_signal(Signal::KILL)?;
        let mut state = self.state.lock().unwrap();
        state.stop_count += 1;
        if let Some(mut child) = state.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    pub(super) fn resume_process(&self) -> Result<()> {
        let mut state = self.state.lock().unwrap();
        state.stop_count -= 1;
        self.start_unless_stopped(&mut state)
    }

    pub(super) fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut state = self.state.lock().unwrap();
        state.poll_exit()?;
        state.is_exit_expected |= signal == Signal::TERM || signal == Signal::KILL;
        if let Some(child) = &state.child {
            kill_process(Pid::from_child(child), signal)?;
        }
        Ok(())
    }

    /// Returns the status of a process that has ended by itself, and starts another one.
    pub(super) fn restart_after_crash(&self) -> Result<Option<ExitStatus>> {
        let mut state = self.state.lock().unwrap();
        state.poll_exit()?;
        let status = state.unexpected_exit.take();
        if status.is_some() {
            self.start_unless_stopped(&mut state)?;
        }
        Ok(status)
    }

    /// Returns the resident size and the size of the data directory, in MiB. A process or a file
    /// that disappears meanwhile counts as 0.
    pub(super) fn measure_usage(&self) -> (u64, u64) {
        let read_resident_kib = |process_id| {
            let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
            status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        };
        let process_id = self.state.lock().unwrap().child.as_ref().map(Child::id);
        let files = fs::read_dir(&self.data_directory).into_iter().flatten().flatten();
        let sector_count: u64 =
            files.flat_map(|file| file.metadata()).map(|file| file.blocks()).sum();
        (process_id.and_then(read_resident_kib).unwrap_or(0) >> 10, sector_count >> 11)
    }

    fn start_unless_stopped(&self, state: &mut State) -> Result<()> {
        if state.stop_count == 0 && state.child.is_none() {
            let log = (File::options().create(true).append(true).open(&self.log_path))
                .with_context(|| format!("cannot open {}", self.log_path.display()))?;
            let child = Command::new("/proc/self/exe")
                .args(["start", "--no-http", "--exit-with-stdin"])
                .args([
                    "--id-budget",
                    &self.id_budget.to_string(),
                    "--replica",
                    &self.id.0.to_string(),
                ])
                .arg("--config")
                .arg(&self.config_path)
                // If the group of a paused process loses its parent, such as a shell, it gets SIGHUP.
                .process_group(0)
                .stdin(Stdio::piped())
                .stdout(log.try_clone()?)
                .stderr(log)
                .spawn();
            state.child =
                Some(child.with_context(|| format!("cannot start replica {}", self.id.0))?);
            state.is_exit_expected = false;
        }
        Ok(())
    }
}

impl Drop for ReplicaProcess {
    fn drop(&mut self) {
        // After an error here, the child still ends when its standard input closes.
        let _ = self.stop_process();
    }
}
