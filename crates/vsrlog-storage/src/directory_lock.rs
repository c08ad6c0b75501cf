//! Locks a data directory without keeping a descriptor, of which a node with thousands of groups has too few.
//!
//! An `flock` belongs to an open file description, and a mapping keeps that open after its descriptor is closed. A
//! directory cannot be mapped, so such a lock is on a file in it. Whoever has locked the directory itself must also
//! [check that file](check_mapped_lock).

use std::fs::{File, TryLockError};
use std::io;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

const LOCK_FILE_NAME: &str = "lock";
/// The kernel may free the mappings of a killed process after its descriptors.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Dropping it releases the lock.
#[derive(Debug)]
pub(crate) struct MappedLock {
    _mapping: MmapRaw,
}

impl MappedLock {
    /// The caller must hold the exclusive lock of `directory`, and may then release that.
    pub(crate) fn acquire(directory: &File) -> Result<Self, TryLockError> {
        let file = open_lock_file(directory, OFlags::CREATE)
            .map_err(|errno| TryLockError::Error(errno.into()))?;
        wait_for_lock(|| file.try_lock())?;
        let map_file = || -> io::Result<Self> {
            let mapping = MmapOptions::new().len(1).map_raw_read_only(&file)?;
            mapping.advise(Advice::DontFork)?;
            Ok(Self { _mapping: mapping })
        };
        map_file().map_err(TryLockError::Error)
    }
}

/// Fails while `directory` has a [`MappedLock`].
pub(crate) fn check_mapped_lock(directory: &File) -> Result<(), TryLockError> {
    let file = match open_lock_file(directory, OFlags::empty()) {
        Err(Errno::NOENT) => return Ok(()),
        result => result.map_err(|errno| TryLockError::Error(errno.into()))?,
    };
    wait_for_lock(|| file.try_lock_shared())?;
    file.unlock().map_err(TryLockError::Error)
}

/// Returns whether `directory` has a [`MappedLock`] now.
pub(crate) fn has_mapped_lock(directory: &File) -> bool {
    open_lock_file(directory, OFlags::empty())
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

fn open_lock_file(directory: &File, flags: OFlags) -> Result<File, Errno> {
    let flags = flags | OFlags::RDONLY | OFlags::CLOEXEC;
    rustix::fs::openat(directory, LOCK_FILE_NAME, flags, Mode::RUSR | Mode::WUSR).map(File::from)
}

fn wait_for_lock(try_lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), TryLockError> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(RETRY_INTERVAL)
            }
            result => return result,
        }
    }
}
