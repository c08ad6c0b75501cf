//! Faults of a stopped replica's data directory.

use std::path::Path;

use anyhow::{Context, Result};
use fastrand::Rng;
use vsrlog_harness::injector::data_directory::{copy_files, corrupt_files, replace_directory};

use super::{Fault, Replica, Scheduler};
use crate::print_event;

const DAMAGED_BLOCK_COUNT: usize = 30;

pub(super) const FAULTS: &[Fault] = &[
    ("erased disk", erase_disk),
    ("rolled-back disk", roll_back_disk),
    ("damaged disk", damage_disk),
];

fn erase_disk(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.disk_lock.lock().unwrap();
    change_disk(scheduler, scheduler.sample_target(rng), "erased", |path| {
        discard_directory(path, None)
    })
}

fn damage_disk(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.disk_lock.lock().unwrap();
    change_disk(scheduler, scheduler.sample_target(rng), "damaged", |path| {
        Ok(corrupt_files(path, DAMAGED_BLOCK_COUNT, rng.u64(..))?)
    })
}

fn roll_back_disk(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.disk_lock.lock().unwrap();
    let replica = scheduler.sample_target(rng);
    let path = &replica.data_directory;
    let copy = scheduler.run_while_stopped(replica, || {
        copy_files(path).with_context(|| format!("cannot copy {}", path.display()))
    })?;
    // A copy is old only once the replica has acknowledged more.
    wait_until_verified(scheduler, replica)?;
    scheduler.hold_fault(rng, format_args!("replica {} advances beyond its copy", replica.id.0))?;
    change_disk(scheduler, replica, "rolled back", |path| discard_directory(path, Some(&copy)))?;
    // The copy is left if the scheduler's turn did not come.
    if copy.exists() { remove_directory(&copy) } else { Ok(()) }
}

/// Stops `replica`, applies `change` to its data directory, and waits until it is verified again.
fn change_disk(
    scheduler: &Scheduler,
    replica: &Replica,
    description: &str,
    change: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    if !scheduler.wait_for_turn()? {
        return Ok(());
    }
    scheduler.run_while_stopped(replica, || {
        // The scheduler may have been paused since it saw the others verified. From here on, the stopped
        // replica keeps other schedulers from starting a disk fault.
        if scheduler.has_turn() {
            print_event(format_args!(
                "fault: the disk of replica {} is {description}",
                replica.id.0
            ));
            let path = &replica.data_directory;
            change(path).with_context(|| format!("cannot change {}", path.display()))?;
        }
        Ok(())
    })?;
    wait_until_verified(scheduler, replica)
}

pub(super) fn wait_until_verified(scheduler: &Scheduler, replica: &Replica) -> Result<()> {
    let condition = format!("replica {} is verified", replica.id.0);
    scheduler.wait_until(&condition, || scheduler.is_verified(replica.id))
}

/// Deletes the contents of `directory`, and moves those of `replacement` there.
pub(super) fn discard_directory(directory: &Path, replacement: Option<&Path>) -> Result<()> {
    remove_directory(&replace_directory(directory, replacement)?)
}

fn remove_directory(path: &Path) -> Result<()> {
    std::fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))
}
