//! Faults of processes. A power loss here kills several at once; the kernel keeps what they wrote.

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::{Fault, Injector, ReplicaProcess};

pub(super) const FAULTS: &[Fault] =
    &[("kill", kill_replica), ("pause", pause_replica), ("shutdown", shut_down_replica)];

pub(super) const POWER_FAULTS: &[Fault] =
    &[("kill of a zone", kill_zone), ("kill of all replicas", kill_cluster)];

fn kill_replica(injector: &Injector, rng: &mut Rng) -> Result<()> {
    kill_replicas(injector, &[injector.draw_target(rng)], rng)
}

fn kill_zone(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let zone = injector.draw_target(rng).zone;
    let replicas: Vec<_> =
        injector.replicas.iter().filter(|replica| replica.zone == zone).collect();
    kill_replicas(injector, &replicas, rng)
}

fn kill_cluster(injector: &Injector, rng: &mut Rng) -> Result<()> {
    kill_replicas(injector, &injector.replicas.iter().collect::<Vec<_>>(), rng)
}

fn kill_replicas(injector: &Injector, replicas: &[&ReplicaProcess], rng: &mut Rng) -> Result<()> {
    // Stopping waits for the exit, during which the later replicas must not run.
    replicas.iter().try_for_each(|replica| replica.send_signal(Signal::KILL))?;
    replicas.iter().try_for_each(|replica| replica.stop_process())?;
    let ids: Vec<_> = replicas.iter().map(|replica| replica.id.0).collect();
    injector.hold_fault(rng, format_args!("replicas {ids:?} are killed"))?;
    replicas.iter().try_for_each(|replica| replica.resume_process())
}

fn pause_replica(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let replica = injector.draw_target(rng);
    replica.send_signal(Signal::STOP)?;
    injector.hold_fault(rng, format_args!("replica {} is paused", replica.id.0))?;
    replica.send_signal(Signal::CONT)
}

/// A short fault interrupts the shutdown with a kill.
fn shut_down_replica(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let replica = injector.draw_target(rng);
    replica.send_signal(Signal::TERM)?;
    injector.hold_fault(rng, format_args!("replica {} is shut down", replica.id.0))?;
    replica.stop_process()?;
    replica.resume_process()
}
