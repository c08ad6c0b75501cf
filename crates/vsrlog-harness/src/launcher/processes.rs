//! One child process per replica, which can be killed, paused and restarted from any thread.
//!
//! A killed process stays in its slot until it is reaped, which can take a large fraction of a
//! second while the kernel frees its memory. Reaping therefore never happens under the lock.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::guard::ProcessGroup;
use super::resources::{get_peak_rss_bytes, get_rss_bytes};
use crate::processors::read_processor_time;

const LOG_TAIL_BYTES: u64 = 16 << 10;
const LOG_TAIL_LINE_COUNT: usize = 25;

/// A replica process that ended without being killed by its [`ReplicaProcesses`].
#[derive(Clone, Debug, thiserror::Error)]
#[error("replica {replica} exited by itself ({status}); its log ends with:\n{log_tail}")]
pub struct UnexpectedExit {
    /// The index of the replica.
    pub replica: usize,
    /// How the process ended.
    pub status: ExitStatus,
    /// The last lines of its output.
    pub log_tail: String,
}

struct Slot {
    command: Command,
    child: Option<Child>,
    is_killed: bool,
    /// The processor time of the processes that were killed.
    earlier_processor_time: Duration,
}

struct State {
    slots: Vec<Slot>,
    /// `None` after `shut_down`.
    group: Option<ProcessGroup>,
    exits: Vec<UnexpectedExit>,
    peak_rss_bytes: u64,
}

/// The processes of a local cluster. They are killed when this value is dropped or this process
/// ends. Methods panic if `replica` is not an index of the commands.
pub struct ReplicaProcesses {
    state: Mutex<State>,
    log_directory: PathBuf,
}

impl ReplicaProcesses {
    /// Creates a set without replicas. The output of replica `i` is appended to `replica-i.log` in
    /// `log_directory`.
    pub fn new(log_directory: &Path) -> anyhow::Result<Self> {
        let group = ProcessGroup::create().context("cannot start the watchdog /bin/sh")?;
        let state =
            State { slots: Vec::new(), group: Some(group), exits: Vec::new(), peak_rss_bytes: 0 };
        Ok(Self { state: Mutex::new(state), log_directory: log_directory.to_owned() })
    }

    /// Adds and starts one replica per command.
    pub fn start_all(commands: Vec<Command>, log_directory: &Path) -> anyhow::Result<Self> {
        let processes = Self::new(log_directory)?;
        for command in commands {
            processes.start_replica(processes.add_replica(command))?;
        }
        Ok(processes)
    }

    /// Adds a replica that runs `command` and is not started yet, and returns its index.
    pub fn add_replica(&self, mut command: Command) -> usize {
        let mut state = self.lock_state();
        state.group.iter().for_each(|group| group.add_command(&mut command));
        let earlier_processor_time = Duration::ZERO;
        state.slots.push(Slot { command, child: None, is_killed: false, earlier_processor_time });
        state.slots.len() - 1
    }

    /// Starts `replica` unless it is running. Blocks until its killed predecessor has exited.
    pub fn start_replica(&self, replica: usize) -> anyhow::Result<()> {
        self.reap_replica(replica);
        let mut state = self.lock_state();
        ensure!(state.group.is_some(), "cannot start replica {replica} after the shutdown");
        let slot = &mut state.slots[replica];
        if slot.child.is_none() {
            let log_path = self.get_log_path(replica);
            let log = (File::options().create(true).append(true).open(&log_path))
                .with_context(|| format!("cannot open {}", log_path.display()))?;
            slot.command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
            let child = slot.command.spawn();
            slot.child = Some(child.with_context(|| format!("cannot run {:?}", slot.command))?);
            slot.is_killed = false;
        }
        Ok(())
    }

    /// Sends SIGKILL to `replica`, if it is running, and returns at once.
    pub fn kill_replica(&self, replica: usize) {
        self.stop_replica(replica, Signal::KILL);
    }

    /// Sends SIGTERM to `replica`, if it is running, and blocks until it has exited.
    pub fn terminate_replica(&self, replica: usize) {
        self.stop_replica(replica, Signal::TERM);
        self.reap_replica(replica);
    }

    /// Appends `argument` to the command of later starts of `replica`.
    pub fn add_argument(&self, replica: usize, argument: &str) {
        self.lock_state().slots[replica].command.arg(argument);
    }

    /// Returns the number of commands.
    pub fn get_replica_count(&self) -> usize {
        self.lock_state().slots.len()
    }

    /// Sends `signal`, after which an exit of `replica` is expected, and returns at once.
    pub(crate) fn stop_replica(&self, replica: usize, signal: Signal) {
        // An earlier exit must not be mistaken for the effect of this signal.
        let _ = self.check_for_exit();
        let mut state = self.lock_state();
        state.update_peak_rss(replica);
        let slot = &mut state.slots[replica];
        slot.earlier_processor_time = slot.get_processor_time();
        if let Some(child) = &mut slot.child {
            slot.is_killed = true;
            // The process has not been reaped, so its id is still its own.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Blocks until the process of `replica` has exited, if it was killed.
    pub fn reap_replica(&self, replica: usize) {
        loop {
            let mut state = self.lock_state();
            let slot = &mut state.slots[replica];
            let Some(child) = slot.child.as_mut().filter(|_| slot.is_killed) else { return };
            if !matches!(child.try_wait(), Ok(None)) {
                slot.child = None;
                return;
            }
            drop(state);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Sends SIGSTOP or SIGCONT to `replica`, if it has a process.
    pub fn set_paused(&self, replica: usize, is_paused: bool) {
        if let Some(child) = &self.lock_state().slots[replica].child {
            let signal = if is_paused { Signal::STOP } else { Signal::CONT };
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Writes `line` to the standard input of `replica`, if it is running.
    pub fn send_line(&self, replica: usize, line: &str) {
        let mut state = self.lock_state();
        let child = state.slots[replica].get_running_child();
        if let Some(input) = child.and_then(|child| child.stdin.as_mut()) {
            // A broken pipe means that the process has exited, which `check_for_exit` reports.
            let _ = input.write_all(format!("{line}\n").as_bytes());
        }
    }

    /// Returns the process id of `replica`, if it is running.
    pub fn get_process_id(&self, replica: usize) -> Option<u32> {
        self.lock_state().slots[replica].get_running_child().map(|child| child.id())
    }

    /// Returns the replicas that have a process which has not been killed.
    pub fn list_running_replicas(&self) -> Vec<usize> {
        let mut state = self.lock_state();
        let slots = state.slots.iter_mut().enumerate();
        slots.filter_map(|(replica, slot)| slot.get_running_child().map(|_| replica)).collect()
    }

    /// Fails, from then on, once any replica has exited by itself.
    pub fn check_for_exit(&self) -> Result<(), UnexpectedExit> {
        let state = &mut *self.lock_state();
        for (replica, slot) in state.slots.iter_mut().enumerate() {
            if let Some(Ok(Some(status))) = slot.get_running_child().map(Child::try_wait) {
                slot.child = None;
                let log_tail = self.read_log_tail(replica);
                state.exits.push(UnexpectedExit { replica, status, log_tail });
            }
        }
        state.exits.first().cloned().map_or(Ok(()), Err)
    }

    /// Returns the replicas that have exited by themselves, which [`Self::check_for_exit`] then forgets.
    pub(crate) fn take_exits(&self) -> Vec<UnexpectedExit> {
        let _ = self.check_for_exit();
        std::mem::take(&mut self.lock_state().exits)
    }

    /// Completes when any replica has exited by itself.
    pub async fn wait_for_exit(&self) -> UnexpectedExit {
        loop {
            match self.check_for_exit() {
                Ok(()) => tokio::time::sleep(Duration::from_millis(50)).await,
                Err(exit) => return exit,
            }
        }
    }

    /// Returns the resident set size of `replica`, or 0 if it is not running.
    pub fn get_rss_bytes(&self, replica: usize) -> u64 {
        self.get_process_id(replica).and_then(get_rss_bytes).unwrap_or(0)
    }

    /// Returns the largest resident set size that any replica process has had.
    pub fn get_peak_rss_bytes(&self) -> u64 {
        let mut state = self.lock_state();
        (0..state.slots.len()).for_each(|replica| state.update_peak_rss(replica));
        state.peak_rss_bytes
    }

    /// Returns the processor time that each replica has used, over all its processes.
    pub fn list_processor_times(&self) -> Vec<Duration> {
        self.lock_state().slots.iter_mut().map(Slot::get_processor_time).collect()
    }

    /// Returns the file that holds the output of all processes of `replica`.
    pub fn get_log_path(&self, replica: usize) -> PathBuf {
        self.log_directory.join(format!("replica-{replica}.log"))
    }

    /// Returns the last lines of the output of `replica`.
    pub fn read_log_tail(&self, replica: usize) -> String {
        let mut bytes = Vec::new();
        let result = File::open(self.get_log_path(replica)).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)
        });
        if let Err(error) = result {
            return format!("(cannot read the log: {error})");
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Kills all replicas, waits until they have exited, and refuses any later start.
    pub fn shut_down(&self) {
        let (group, replica_count) = {
            let mut state = self.lock_state();
            (state.group.take(), state.slots.len())
        };
        (0..replica_count).for_each(|replica| self.kill_replica(replica));
        (0..replica_count).for_each(|replica| self.reap_replica(replica));
        drop(group);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for ReplicaProcesses {
    fn drop(&mut self) {
        self.shut_down();
    }
}

impl Slot {
    fn get_running_child(&mut self) -> Option<&mut Child> {
        self.child.as_mut().filter(|_| !self.is_killed)
    }

    fn get_processor_time(&mut self) -> Duration {
        let time = self.get_running_child().and_then(|child| read_processor_time(child.id()));
        self.earlier_processor_time + time.unwrap_or_default()
    }
}

impl State {
    fn update_peak_rss(&mut self, replica: usize) {
        let child = self.slots[replica].get_running_child();
        let rss_bytes = child.and_then(|child| get_peak_rss_bytes(child.id()));
        self.peak_rss_bytes = self.peak_rss_bytes.max(rss_bytes.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_shells(count: usize, directory: &Path) -> ReplicaProcesses {
        let create_command = |_| {
            let mut command = Command::new("/bin/sh");
            command.args(["-c", "read -r line; echo \"got $line\"; exit 3"]);
            command
        };
        ReplicaProcesses::start_all((0..count).map(create_command).collect(), directory).unwrap()
    }

    #[tokio::test]
    async fn exit_is_reported_with_the_log_but_a_kill_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let processes = start_shells(2, directory.path());
        let first_pid = processes.get_process_id(0).unwrap();
        processes.kill_replica(0);
        processes.start_replica(0).unwrap();
        assert_ne!(processes.get_process_id(0).unwrap(), first_pid);
        processes.check_for_exit().unwrap();

        processes.send_line(1, "stop");
        let exit = processes.wait_for_exit().await;
        assert_eq!((exit.replica, exit.status.code()), (1, Some(3)));
        assert_eq!(exit.log_tail, "got stop");
    }

    #[test]
    fn shutdown_ends_paused_processes_and_prevents_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let processes = start_shells(1, directory.path());
        let pid = processes.get_process_id(0).unwrap();
        processes.set_paused(0, true);
        processes.shut_down();
        assert!(!Path::new(&format!("/proc/{pid}")).exists());
        assert!(processes.start_replica(0).is_err());
    }
}
