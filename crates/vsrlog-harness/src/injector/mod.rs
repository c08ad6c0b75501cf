//! The fault injector: keeps the network and the replica processes in the state that the active
//! faults call for. A scenario's schedule and the audit's random one both act through it.
//!
//! Each fault owns one list of effects. The state is always derived from all lists, so faults can
//! overlap: a replica runs again only when the last fault that killed it has ended.

pub mod data_directory;
mod delayed_disk;
mod offset_clock;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;

pub use self::delayed_disk::DelayedDisk;
pub(crate) use self::delayed_disk::STALL;
use self::delayed_disk::format_delay_line;
pub use self::offset_clock::OffsetClock;
use crate::emulator::{Counters, Emulator, Rules};
use crate::launcher::{ReplicaProcesses, UnexpectedExit};

/// One thing that a fault does. A replica is an index of the [`ReplicaProcesses`].
#[derive(Clone)]
pub enum Effect {
    /// Changes the rules of the network without faults, after the faults with lower ids.
    Network(Arc<dyn Fn(&mut Rules) + Send + Sync>),
    /// SIGKILL.
    Kill(usize),
    /// SIGTERM. A process that is still running at the end of the fault is killed.
    Terminate(usize),
    /// SIGSTOP.
    Pause(usize),
    /// Delays each synchronous write of a replica that runs on a [`DelayedDisk`].
    DelayDisk(usize, Duration),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ReplicaCondition {
    is_killed: bool,
    is_terminated: bool,
    is_paused: bool,
    disk_delay: Duration,
}

impl ReplicaCondition {
    fn is_down(self) -> bool {
        self.is_killed || self.is_terminated
    }
}

struct State {
    effects: BTreeMap<usize, Vec<Effect>>,
    emulator: Option<Emulator>,
    rules: Rules,
    conditions: Vec<ReplicaCondition>,
}

impl State {
    fn get_emulator(&mut self) -> anyhow::Result<&mut Emulator> {
        self.emulator.as_mut().context("no emulator is running")
    }
}

/// Applies effects to an emulator and to replica processes.
pub struct Injector {
    initial_rules: Rules,
    processes: Arc<ReplicaProcesses>,
    state: Mutex<State>,
}

impl Injector {
    /// `network` is an emulator and its current rules. The first [`Self::set_effects`] starts each of
    /// `processes` that is not running, unless it kills it.
    pub fn new(processes: Arc<ReplicaProcesses>, network: Option<(Emulator, Rules)>) -> Self {
        let (emulator, rules) = network.unzip();
        let rules = rules.unwrap_or_default();
        let get_condition = |replica| ReplicaCondition {
            is_killed: processes.get_process_id(replica).is_none(),
            ..ReplicaCondition::default()
        };
        let conditions = (0..processes.get_replica_count()).map(get_condition).collect();
        let state = State { effects: BTreeMap::new(), emulator, rules: rules.clone(), conditions };
        Self { initial_rules: rules, processes, state: Mutex::new(state) }
    }

    /// Returns the processes that the effects act on.
    pub fn get_processes(&self) -> &ReplicaProcesses {
        &self.processes
    }

    /// Returns the rules of the network without faults.
    pub fn get_initial_rules(&self) -> &Rules {
        &self.initial_rules
    }

    /// Returns the emulator's activity since the previous call.
    pub fn take_emulator_counters(&self) -> anyhow::Result<Counters> {
        Ok(self.lock_state().get_emulator()?.take_counters()?)
    }

    /// Ends the emulator and waits for its exit, although tasks may still refer to this injector.
    pub(crate) fn stop_emulator(&self) {
        self.lock_state().emulator = None;
    }

    /// Replaces the effects of `fault_id`. Kills take effect before anything else changes.
    pub fn set_effects(&self, fault_id: usize, effects: Vec<Effect>) -> anyhow::Result<()> {
        let state = &mut *self.lock_state();
        state.effects.insert(fault_id, effects);
        state.effects.retain(|_, effects| !effects.is_empty());
        let mut conditions = vec![ReplicaCondition::default(); state.conditions.len()];
        let mut rules = self.initial_rules.clone();
        for effect in state.effects.values().flatten() {
            match *effect {
                Effect::Network(ref change_rules) => change_rules(&mut rules),
                Effect::Kill(replica) => conditions[replica].is_killed = true,
                Effect::Terminate(replica) => conditions[replica].is_terminated = true,
                Effect::Pause(replica) => conditions[replica].is_paused = true,
                Effect::DelayDisk(replica, delay) => conditions[replica].disk_delay += delay,
            }
        }
        for (replica, (old, new)) in state.conditions.iter().zip(&conditions).enumerate() {
            if (new.is_killed && !old.is_killed) || (old.is_terminated && !new.is_terminated) {
                self.processes.kill_replica(replica);
            } else if new.is_terminated && !old.is_terminated {
                self.processes.stop_replica(replica, Signal::TERM);
            }
        }
        if rules != state.rules {
            state.get_emulator()?.set_rules(&rules)?;
            state.rules = rules;
        }
        for (replica, condition) in conditions.into_iter().enumerate() {
            let previous = std::mem::replace(&mut state.conditions[replica], condition);
            if previous != condition {
                self.apply_condition(replica, previous.disk_delay, condition)?;
            }
        }
        Ok(())
    }

    /// Returns the replicas that have exited by themselves since the previous call, and restarts
    /// those that no fault keeps down.
    pub fn restart_crashed_replicas(&self) -> anyhow::Result<Vec<UnexpectedExit>> {
        let state = self.lock_state();
        let exits = self.processes.take_exits();
        for exit in &exits {
            self.apply_condition(exit.replica, Duration::ZERO, state.conditions[exit.replica])?;
        }
        Ok(exits)
    }

    fn apply_condition(
        &self,
        replica: usize,
        previous_disk_delay: Duration,
        condition: ReplicaCondition,
    ) -> anyhow::Result<()> {
        if !condition.is_down() {
            self.processes.start_replica(replica)?;
        }
        // A replica without a `DelayedDisk` does not read the pipe, which would fill up.
        if !(previous_disk_delay.is_zero() && condition.disk_delay.is_zero()) {
            self.processes.send_line(replica, &format_delay_line(condition.disk_delay));
        }
        self.processes.set_paused(replica, condition.is_paused);
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Returns an injector with one stopped replica, which exits when it reads a line.
    fn create_injector(directory: &tempfile::TempDir) -> Injector {
        let processes = ReplicaProcesses::new(directory.path()).unwrap();
        let mut command = Command::new("/bin/sh");
        command.args(["-c", "trap '' TERM; read -r line; exit 3"]);
        processes.add_replica(command);
        Injector::new(Arc::new(processes), None)
    }

    #[test]
    fn replica_runs_again_only_after_the_last_of_overlapping_faults() {
        let directory = tempfile::tempdir().unwrap();
        let injector = create_injector(&directory);
        let set_effects = |fault_id, effects| {
            injector.set_effects(fault_id, effects).unwrap();
            injector.get_processes().get_process_id(0)
        };
        let first_process_id = set_effects(0, Vec::new()).unwrap();
        assert_eq!(set_effects(0, vec![Effect::Pause(0)]), Some(first_process_id));
        assert_eq!(set_effects(1, vec![Effect::Terminate(0)]), None);
        assert_ne!(set_effects(1, Vec::new()).unwrap(), first_process_id);
        assert_eq!(set_effects(1, vec![Effect::Kill(0)]), None);
        assert_eq!(set_effects(2, vec![Effect::Kill(0)]), None);
        assert_eq!(set_effects(1, Vec::new()), None);
        assert!(set_effects(2, Vec::new()).is_some());
        assert!(injector.restart_crashed_replicas().unwrap().is_empty());
    }

    #[tokio::test]
    async fn crash_is_reported_once_and_the_replica_is_restarted() {
        let directory = tempfile::tempdir().unwrap();
        let injector = create_injector(&directory);
        injector.set_effects(0, Vec::new()).unwrap();
        injector.get_processes().send_line(0, "exit");
        injector.get_processes().wait_for_exit().await;
        let exits = injector.restart_crashed_replicas().unwrap();
        assert_eq!(exits.iter().map(|exit| exit.status.code()).collect::<Vec<_>>(), [Some(3)]);
        assert!(injector.get_processes().get_process_id(0).is_some());
        assert!(injector.restart_crashed_replicas().unwrap().is_empty());
    }
}
