//! Faults of a stopped replica's data directory.
//!
//! The machine may lose power at any step, so a directory is only ever replaced by a rename.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use fastrand::Rng;

use super::{Fault, Injector, ReplicaProcess};
use crate::print_event;

const BLOCK_SIZE: usize = 4_096;
const DAMAGED_BLOCK_COUNT: usize = 30;

pub(super) const FAULTS: &[Fault] = &[
    ("erased disk", erase_disk),
    ("rolled-back disk", roll_back_disk),
    ("damaged disk", damage_disk),
];

fn erase_disk(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let _lock = injector.disk_lock.lock().unwrap();
    change_disk(injector, injector.draw_target(rng), "erased", erase_directory)
}

fn damage_disk(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let _lock = injector.disk_lock.lock().unwrap();
    change_disk(injector, injector.draw_target(rng), "damaged", |path| overwrite_blocks(path, rng))
}

fn roll_back_disk(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let _lock = injector.disk_lock.lock().unwrap();
    let replica = injector.draw_target(rng);
    let copy = replica.data_directory.with_extension("copy");
    replica.stop_process()?;
    copy_directory(&replica.data_directory, &copy)
        .with_context(|| format!("cannot create {}", copy.display()))?;
    replica.resume_process()?;
    // A copy is old only once the replica has acknowledged more.
    wait_until_verified(injector, replica)?;
    injector.hold_fault(rng, format_args!("replica {} advances beyond its copy", replica.id.0))?;
    change_disk(injector, replica, "rolled back", |path| {
        erase_directory(path)?;
        fs::rename(&copy, path)?;
        sync_parent(path)
    })?;
    remove_directory(&copy)
}

/// Stops `replica`, applies `change` to its data directory, and waits until it is verified again.
fn change_disk(
    injector: &Injector,
    replica: &ReplicaProcess,
    description: &str,
    change: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    if !injector.wait_for_turn()? {
        return Ok(());
    }
    replica.stop_process()?;
    // The injector may have been paused since it saw the others verified. From here on, the stopped
    // replica keeps other injectors from starting a disk fault.
    if injector.has_turn() {
        print_event(format_args!("fault: the disk of replica {} is {description}", replica.id.0));
        let path = &replica.data_directory;
        change(path).with_context(|| format!("cannot change {}", path.display()))?;
    }
    replica.resume_process()?;
    wait_until_verified(injector, replica)
}

fn wait_until_verified(injector: &Injector, replica: &ReplicaProcess) -> Result<()> {
    let condition = format!("replica {} is verified", replica.id.0);
    injector.wait_until(&condition, || injector.is_verified(replica.id))
}

pub(super) fn erase_directory(directory: &Path) -> Result<()> {
    let renamed = directory.with_extension("erased");
    remove_directory(&renamed)?;
    if directory.exists() {
        fs::rename(directory, &renamed)?;
        sync_parent(directory)?;
    }
    remove_directory(&renamed)
}

fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", directory.display())),
    }
}

fn sync_parent(path: &Path) -> Result<()> {
    Ok(File::open(path.parent().context("a data directory has no parent")?)?.sync_all()?)
}

/// Returns the files of `directory` with their sizes. A new standby may have no directory yet.
fn list_files(directory: &Path) -> Result<Vec<(fs::DirEntry, u64)>> {
    let entries = directory.exists().then(|| fs::read_dir(directory)).transpose()?;
    let add_size = |entry: fs::DirEntry| entry.metadata().map(|metadata| (entry, metadata.len()));
    Ok(entries.into_iter().flatten().map(|entry| add_size(entry?)).collect::<Result<_, _>>()?)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    remove_directory(destination)?;
    fs::create_dir(destination)?;
    for (file, _) in list_files(source)? {
        let path = destination.join(file.file_name());
        fs::copy(file.path(), &path)?;
        File::open(path)?.sync_all()?;
    }
    Ok(())
}

/// Overwrites random blocks. A file's weight is the square root of its size, so that the small
/// files with the metadata are hit too.
fn overwrite_blocks(directory: &Path, rng: &mut Rng) -> Result<()> {
    let files = list_files(directory)?;
    let get_block_count = |size: u64| size / BLOCK_SIZE as u64;
    let weighted_files: Vec<_> = (files.iter())
        .flat_map(|file| std::iter::repeat_n(file, get_block_count(file.1).isqrt() as usize))
        .collect();
    for _ in 0..DAMAGED_BLOCK_COUNT {
        let Some((entry, size)) = rng.choice(&weighted_files) else { break };
        let mut block = [0; BLOCK_SIZE];
        rng.fill(&mut block);
        let file = File::options().write(true).open(entry.path())?;
        file.write_all_at(&block, rng.u64(..get_block_count(*size)) * BLOCK_SIZE as u64)?;
        file.sync_data()?;
    }
    Ok(())
}
