//! A [`Disk`] on a real directory.
//!
//! Files are opened with `O_DIRECT | O_DSYNC`, so one `pwrite` is one durable write and the page
//! cache never holds data that the device does not. The directory itself carries the `flock`.

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::disk::{BLOCK_SIZE, Block, Disk};
use crate::error::StorageError;

/// Bounds the file descriptors in use, however many segments the log has.
const MAX_OPEN_FILE_COUNT: usize = 32;

/// A locked data directory.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    directory: File,
    access_mode: OFlags,
    /// The most recently used file is first.
    open_files: Mutex<VecDeque<(String, Arc<File>)>>,
}

impl FileDisk {
    /// Opens and exclusively locks the directory `path`, and creates it if it is missing.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        let path = path.as_ref();
        create_directory(path)
            .map_err(StorageError::from_io("create data directory", &path.to_string_lossy()))?;
        Self::lock_directory(path, OFlags::RDWR, File::try_lock)
    }

    /// Opens the existing directory `path` for reading. Fails while a replica runs on it.
    pub fn open_read_only(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        Self::lock_directory(path.as_ref(), OFlags::RDONLY, File::try_lock_shared)
    }

    /// Opens the existing directory `path` for reading, even while a replica changes it. A file that
    /// has been read once stays open under its old name if the replica renames it.
    pub fn open_unlocked(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        Self::lock_directory(path.as_ref(), OFlags::RDONLY, |_| Ok(()))
    }

    fn lock_directory(
        path: &Path,
        access_mode: OFlags,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<Self, StorageError> {
        let name = path.to_string_lossy();
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory: File = rustix::fs::open(path, flags, Mode::empty())
            .map_err(|errno| StorageError::from_io("open data directory", &name)(errno.into()))?
            .into();
        try_lock(&directory).map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::DirectoryLocked(path.to_owned()),
            TryLockError::Error(cause) => StorageError::from_io("lock", &name)(cause),
        })?;
        Ok(Self { path: path.to_owned(), directory, access_mode, open_files: Mutex::default() })
    }

    fn open_file(&self, name: &str, extra_flags: OFlags) -> io::Result<Arc<File>> {
        let lock_files = || self.open_files.lock().unwrap_or_else(PoisonError::into_inner);
        {
            let mut files = lock_files();
            if let Some(index) = files.iter().position(|(open_name, _)| open_name == name) {
                files.make_contiguous()[..=index].rotate_right(1);
                return Ok(Arc::clone(&files[0].1));
            }
        }
        // Creating a file can wait for the file system's journal, so the lock is not held here.
        let flags = self.access_mode | OFlags::DIRECT | OFlags::DSYNC | OFlags::CLOEXEC;
        let mode = Mode::RUSR | Mode::WUSR;
        let file = match rustix::fs::openat(&self.directory, name, flags | extra_flags, mode) {
            Ok(descriptor) => Arc::new(File::from(descriptor)),
            Err(Errno::INVAL) => {
                let path = self.path.display();
                let message = format!("the file system of {path} does not support O_DIRECT");
                return Err(io::Error::new(io::ErrorKind::Unsupported, message));
            }
            Err(errno) => return Err(errno.into()),
        };
        let mut files = lock_files();
        files.truncate(MAX_OPEN_FILE_COUNT - 1);
        files.push_front((name.to_owned(), Arc::clone(&file)));
        Ok(file)
    }
}

impl Drop for FileDisk {
    fn drop(&mut self) {
        // A child process shares the descriptor between fork and exec, so closing it would not
        // always release the lock. If unlocking fails, closing still does so eventually.
        let _ = self.directory.unlock();
    }
}

/// Creates `path` and its missing ancestors, and makes their names durable.
fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Makes the error of an `fsync` fatal, even `ENOSPC`. Linux reports it only once, so a repeated call
/// could succeed although nothing has become durable.
fn convert_sync_error(error: io::Error) -> io::Error {
    io::Error::other(error)
}

fn to_byte_count(block_count: u64) -> u64 {
    block_count * BLOCK_SIZE as u64
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        Ok(self.open_file(name, OFlags::empty())?.metadata()?.len() / BLOCK_SIZE as u64)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        let file = self.open_file(name, OFlags::CREATE)?;
        let size = to_byte_count(block_count);
        match rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size)
        }) {
            // Without a reservation, a full disk is reported by a later write.
            Err(Errno::OPNOTSUPP) => file.set_len(size.max(file.metadata()?.len()))?,
            result => result?,
        }
        file.sync_all().map_err(convert_sync_error)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        let file = self.open_file(name, OFlags::empty())?;
        file.read_exact_at(blocks.as_mut_bytes(), to_byte_count(first_block)).map_err(|error| {
            // The codes by which Linux reports a medium error or a file system checksum mismatch.
            match Errno::from_io_error(&error) {
                Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG | Errno::UCLEAN) => {
                    io::Error::new(io::ErrorKind::InvalidData, error)
                }
                _ => error,
            }
        })
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        let file = self.open_file(name, OFlags::empty())?;
        file.write_all_at(blocks.as_bytes(), to_byte_count(first_block))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        rustix::fs::renameat(&self.directory, name, &self.directory, new_name)?;
        let mut files = self.open_files.lock().unwrap_or_else(PoisonError::into_inner);
        files.retain(|(open_name, _)| open_name != name && open_name != new_name);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.open_file(name, OFlags::empty())?.sync_all().map_err(convert_sync_error)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all().map_err(convert_sync_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disk_is_retryable_for_a_write_and_fatal_for_a_sync() {
        for errno in [Errno::NOSPC, Errno::DQUOT] {
            let write_error = StorageError::from_io("write", "file")(errno.into());
            let sync_error =
                StorageError::from_io("sync", "file")(convert_sync_error(errno.into()));
            assert!(write_error.is_retryable() && !sync_error.is_retryable());
            assert!(sync_error.to_string().contains(&errno.to_string()), "{sync_error}");
        }
    }
}
