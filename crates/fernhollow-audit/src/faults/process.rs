//! Faults of processes. A power loss here kills several at once; the kernel keeps what they wrote.

use anyhow::Result;
use fastrand::Rng;
use vsrlog_harness::injector::Effect;

use super::{Fault, Replica, Scheduler};

pub(super) const FAULTS: &[Fault] =
    &[("kill", kill_replica), ("pause", pause_replica), ("shutdown", shut_down_replica)];

pub(super) const POWER_FAULTS: &[Fault] =
    &[("kill of a zone", kill_zone), ("kill of all replicas", kill_cluster)];

fn kill_replica(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    kill_replicas(scheduler, &[scheduler.sample_target(rng)], rng)
}

fn kill_zone(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let zone = scheduler.sample_target(rng).zone;
    let replicas: Vec<_> =
        scheduler.replicas.iter().filter(|replica| replica.zone == zone).collect();
    kill_replicas(scheduler, &replicas, rng)
}

fn kill_cluster(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    kill_replicas(scheduler, &scheduler.replicas.iter().collect::<Vec<_>>(), rng)
}

fn kill_replicas(scheduler: &Scheduler, replicas: &[&Replica], rng: &mut Rng) -> Result<()> {
    let ids: Vec<_> = replicas.iter().map(|replica| replica.id.to_index()).collect();
    scheduler.run_with_effects(ids.iter().copied().map(Effect::Kill).collect(), || {
        scheduler.hold_fault(rng, format_args!("replicas {ids:?} are killed"))
    })
}

fn pause_replica(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let index = scheduler.sample_target(rng).id.to_index();
    scheduler.run_with_effects(vec![Effect::Pause(index)], || {
        scheduler.hold_fault(rng, format_args!("replica {index} is paused"))
    })
}

/// A short fault interrupts the shutdown with a kill.
fn shut_down_replica(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let index = scheduler.sample_target(rng).id.to_index();
    scheduler.run_with_effects(vec![Effect::Terminate(index)], || {
        scheduler.hold_fault(rng, format_args!("replica {index} is shut down"))
    })
}
