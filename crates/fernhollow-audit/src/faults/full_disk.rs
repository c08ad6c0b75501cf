//! Full disks. For this fault a data directory moves to a small file system in memory, which is then filled.
//! Each move is a restart, and one replica moves at a time.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use vsrlog::Wait;
use vsrlog::status::WaitReason;
use vsrlog_harness::SmallFileSystem;
use vsrlog_harness::injector::data_directory::copy_files_to;
use vsrlog_harness::launcher::get_disk_usage_bytes;

use super::disk::wait_until_verified;
use super::{Fault, POLL_INTERVAL, Replica, Scheduler};
use crate::history::Event;
use crate::print_event;

pub(super) const FAULTS: &[Fault] =
    &[("full disk", fill_one_disk), ("full disks", fill_several_disks)];

/// Larger directories would take too much memory, and stay where they are.
const MAX_DIRECTORY_MIB: u64 = 2_048;
/// A replica notices only when it has used its allocated files up. This limits the wait for that, as a
/// multiple of the typical duration of a fault.
const MAX_WAIT_FACTOR: u64 = 10;

fn fill_one_disk(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.disk_lock.lock().unwrap();
    fill_disks(scheduler, vec![scheduler.sample_target(rng)], rng)
}

fn fill_several_disks(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.disk_lock.lock().unwrap();
    let mut replicas = scheduler.list_members();
    rng.shuffle(&mut replicas);
    replicas.truncate(rng.usize(2..=replicas.len()));
    fill_disks(scheduler, replicas, rng)
}

fn fill_disks(scheduler: &Scheduler, mut replicas: Vec<&Replica>, rng: &mut Rng) -> Result<()> {
    let get_size_mib = |replica: &Replica| get_disk_usage_bytes(&replica.data_directory) >> 20;
    replicas.retain(|replica| get_size_mib(replica) <= MAX_DIRECTORY_MIB);
    let mut file_systems = Vec::new();
    for replica in &replicas {
        let file_system =
            SmallFileSystem::mount(get_size_mib(replica) + scheduler.disk_headroom_mib)?;
        let (path, target) = (&replica.data_directory, file_system.get_path().join("data"));
        file_systems.push(file_system);
        move_directory(scheduler, replica, "into memory", || {
            copy_files_to(path, &target)?;
            std::fs::remove_dir_all(path)?;
            std::os::unix::fs::symlink(&target, path)
        })?;
    }
    let ids: Vec<_> = replicas.iter().map(|replica| replica.id.0).collect();
    scheduler.run.send_event(Event::FullDisks { replicas: ids.clone() }).wait();
    file_systems.iter().try_for_each(SmallFileSystem::fill)?;
    print_event(format_args!("fault: the disks of replicas {ids:?} are filled"));
    wait_until_detected(scheduler, &replicas)?;
    scheduler.hold_fault(rng, format_args!("the disks of replicas {ids:?} stay full"))?;
    file_systems.iter().try_for_each(SmallFileSystem::remove_filler)?;
    print_event(format_args!("the disks of replicas {ids:?} have space again"));
    scheduler.run.send_event(Event::FullDisks { replicas: Vec::new() }).wait();
    for replica in &replicas {
        let condition = format!("replica {} uses its space again", replica.id.0);
        scheduler.wait_until(&condition, || find_is_full(scheduler, replica) == Some(false))?;
    }
    replicas.iter().try_for_each(|replica| {
        move_directory(scheduler, replica, "back", || restore_directory(&replica.data_directory))
    })
}

fn restore_directory(path: &Path) -> std::io::Result<()> {
    let source = std::fs::read_link(path)?;
    std::fs::remove_file(path)?;
    copy_files_to(&source, path)
}

fn move_directory(
    scheduler: &Scheduler,
    replica: &Replica,
    description: &str,
    move_files: impl FnOnce() -> std::io::Result<()>,
) -> Result<()> {
    print_event(format_args!(
        "fault: replica {} restarts to move its data {description}",
        replica.id.0
    ));
    let path = replica.data_directory.display();
    let action = || move_files().with_context(|| format!("cannot move {path} {description}"));
    scheduler.run_while_stopped(replica, action)?;
    wait_until_verified(scheduler, replica)
}

fn wait_until_detected(scheduler: &Scheduler, replicas: &[&Replica]) -> Result<()> {
    let timeout = Duration::from_millis(MAX_WAIT_FACTOR * scheduler.options.fault_duration_ms);
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        if replicas.iter().any(|replica| find_is_full(scheduler, replica) == Some(true)) {
            scheduler.run.count_occurrence("observed full disks".to_owned());
            break;
        }
        scheduler.sleep_until(Instant::now() + POLL_INTERVAL)?;
    }
    Ok(())
}

/// Returns `None` if `replica` does not answer.
fn find_is_full(scheduler: &Scheduler, replica: &Replica) -> Option<bool> {
    let status = scheduler.operator.with_timeout(super::STATUS_TIMEOUT).get_status(replica.id);
    let reason = status.wait().ok()?.wait_reason;
    Some(matches!(reason, Some(WaitReason::DiskFull | WaitReason::QuorumDisksFull)))
}
