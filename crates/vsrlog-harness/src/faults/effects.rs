//! Keeps the network and the replica processes in the state that the active faults call for.
//!
//! Each fault owns one list of effects. The state is always derived from all lists, so faults can
//! overlap: a replica runs again only when the last fault that killed it has ended.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Context;

use super::disk::format_delay_line;
use super::network::{Impairment, build_rules};
use crate::emulator::{Counters, Emulator, Rules};
use crate::launcher::ReplicaProcesses;
use crate::scenario::{Network, REPLICA_COUNT};

/// One thing that a fault does.
#[derive(Clone, Debug)]
pub(super) enum Effect {
    Network(Impairment),
    Kill(usize),
    Pause(usize),
    DelayDisk(usize, Duration),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ReplicaCondition {
    is_killed: bool,
    is_paused: bool,
    disk_delay: Duration,
}

struct State {
    effects: BTreeMap<usize, Vec<Effect>>,
    /// `None` after `stop_emulator`.
    emulator: Option<Emulator>,
    rules: Rules,
    conditions: [ReplicaCondition; REPLICA_COUNT],
}

impl State {
    fn get_emulator(&mut self) -> anyhow::Result<&mut Emulator> {
        self.emulator.as_mut().context("the emulator has been stopped")
    }
}

/// Applies effects to an emulator and to replica processes.
pub(crate) struct EffectTable {
    network: Network,
    processes: Arc<ReplicaProcesses>,
    state: Mutex<State>,
}

/// Returns the rules of `network` without any fault.
pub(crate) fn build_initial_rules(network: &Network, replica_count: usize) -> Rules {
    build_rules(network, replica_count, [].iter())
}

impl EffectTable {
    /// `emulator` has the initial rules of `network`, and all `processes` are running.
    pub(crate) fn new(
        network: Network,
        emulator: Emulator,
        processes: Arc<ReplicaProcesses>,
    ) -> Self {
        let rules = build_initial_rules(&network, processes.get_replica_count());
        let state = State {
            effects: BTreeMap::new(),
            emulator: Some(emulator),
            rules,
            conditions: Default::default(),
        };
        Self { network, processes, state: Mutex::new(state) }
    }

    pub(crate) fn take_emulator_counters(&self) -> anyhow::Result<Counters> {
        Ok(self.lock_state().get_emulator()?.take_counters()?)
    }

    /// Ends the emulator and waits for its exit, although tasks may still refer to this table.
    pub(crate) fn stop_emulator(&self) {
        self.lock_state().emulator = None;
    }

    /// Replaces the effects of `fault_id`. Kills take effect before anything else changes.
    pub(super) fn set_effects(&self, fault_id: usize, effects: Vec<Effect>) -> anyhow::Result<()> {
        let state = &mut *self.lock_state();
        state.effects.insert(fault_id, effects);
        let mut conditions = [ReplicaCondition::default(); REPLICA_COUNT];
        let mut impairments = Vec::new();
        for effect in state.effects.values().flatten() {
            match *effect {
                Effect::Network(ref impairment) => impairments.push(impairment),
                Effect::Kill(replica) => conditions[replica].is_killed = true,
                Effect::Pause(replica) => conditions[replica].is_paused = true,
                Effect::DelayDisk(replica, delay) => conditions[replica].disk_delay += delay,
            }
        }
        for replica in (0..REPLICA_COUNT).filter(|&replica| conditions[replica].is_killed) {
            self.processes.kill_replica(replica);
            state.conditions[replica] = conditions[replica];
        }
        let rules =
            build_rules(&self.network, self.processes.get_replica_count(), impairments.into_iter());
        if rules != state.rules {
            state.get_emulator()?.set_rules(&rules)?;
            state.rules = rules;
        }
        for (replica, condition) in conditions.into_iter().enumerate() {
            if std::mem::replace(&mut state.conditions[replica], condition) != condition {
                self.processes.start_replica(replica)?;
                self.processes.send_line(replica, &format_delay_line(condition.disk_delay));
                self.processes.set_paused(replica, condition.is_paused);
            }
        }
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
