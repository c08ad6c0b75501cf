//! A mutex in shared memory that the kernel unlocks when its owner dies.
//!
//! That happens before the owner's memory is freed. Its pipes, sockets and file locks are closed only afterwards, which
//! takes up to a second for a large process.

#![expect(unsafe_code, reason = "the standard library and rustix have no robust mutexes")]

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;

use libc::pthread_mutex_t;
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

const SIZE: usize = size_of::<pthread_mutex_t>();

pub(super) struct RobustMutex(MmapRaw);

fn check_result(code: libc::c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code)) }
}

impl RobustMutex {
    /// Returns an unlocked mutex, and the file through which another process can open it.
    pub(super) fn create() -> io::Result<(Self, File)> {
        let file = File::from(memfd_create("vsrlog-watchdog", MemfdFlags::CLOEXEC)?);
        file.set_len(SIZE as u64)?;
        let mutex = Self::open(&file)?;
        let mut storage = MaybeUninit::uninit();
        let attributes = storage.as_mut_ptr();
        // SAFETY: `attributes` is initialized before its other uses, and holds no resources on Linux. The mapping is
        // aligned to a page, has the size of a mutex, and is not yet shared.
        unsafe {
            check_result(libc::pthread_mutexattr_init(attributes))?;
            check_result(libc::pthread_mutexattr_setpshared(
                attributes,
                libc::PTHREAD_PROCESS_SHARED,
            ))?;
            check_result(libc::pthread_mutexattr_setrobust(
                attributes,
                libc::PTHREAD_MUTEX_ROBUST,
            ))?;
            check_result(libc::pthread_mutex_init(mutex.0.as_mut_ptr().cast(), attributes))?;
        }
        Ok((mutex, file))
    }

    /// Maps `file`, which [`Self::create`] has returned.
    pub(super) fn open(file: &File) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        if mapping.len() != SIZE {
            return Err(io::Error::other("the file does not have the size of a mutex"));
        }
        Ok(Self(mapping))
    }

    /// Locks the mutex until this thread ends, or returns true once its owner has died. Every waiter learns of that.
    pub(super) fn lock_until_exit(self) -> io::Result<bool> {
        // A locked mutex is linked into a list of its thread, so it is never unmapped.
        let mutex = std::mem::ManuallyDrop::new(self.0).as_mut_ptr().cast();
        // SAFETY: the mapping holds an initialized mutex, and stays valid.
        match unsafe { libc::pthread_mutex_lock(mutex) } {
            libc::EOWNERDEAD => {
                // SAFETY: this thread has locked the mutex. Without `pthread_mutex_consistent`, it becomes unrecoverable.
                check_result(unsafe { libc::pthread_mutex_unlock(mutex) }).map(|()| true)
            }
            libc::ENOTRECOVERABLE => Ok(true),
            code => check_result(code).map(|()| false),
        }
    }
}
