//! Space that is allocated now for writes that must succeed later.
//!
//! Free space is no reserve, because another program can take it. So the reserve is a stack of files without
//! content. A write through [`Reserve`]'s implementation of [`Disk`] that finds the disk full deletes those
//! files until it fits. Optional work, such as a spare segment, uses the plain disk instead.
//!
//! The groups of a node have one [`SharedReserve`], which holds all of their checkpoints and one margin.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use vsrlog_checkpoint::history_store::SpaceRelease;

use crate::disk::{
    BLOCK_SIZE, Block, Disk, DiskSpace, count_allocated_blocks, count_blocks, delete_if_present,
};
use crate::error::{StorageError, is_disk_full};

/// The subdirectory of the files.
pub const RESERVE_DIRECTORY_NAME: &str = "reserve";

/// A data directory, and the files from which its writes may take space.
pub(crate) struct Reserve {
    disk: Arc<dyn Disk>,
    pub(crate) files: SharedReserve,
}

/// The reserve of all data directories that are opened with a clone of it. They must be on its file system.
#[derive(Clone)]
pub struct SharedReserve(Arc<ReserveFiles>);

impl SharedReserve {
    /// Finds the files of an earlier boot in the directory `disk`.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        Ok(Self(Arc::new(ReserveFiles::open(disk)?)))
    }
}

impl std::ops::Deref for SharedReserve {
    type Target = ReserveFiles;

    fn deref(&self) -> &ReserveFiles {
        &self.0
    }
}

impl std::fmt::Debug for SharedReserve {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("SharedReserve").field(&self.get_size()).finish()
    }
}

impl PartialEq for SharedReserve {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for SharedReserve {}

pub struct ReserveFiles {
    disk: Arc<dyn Disk>,
    /// The bytes that the next checkpoints of all directories need, as each has last reported them.
    pub(crate) checkpoint_size: AtomicU64,
    /// The allocated bytes of each file. It stays locked from a deletion until the write that needs the space.
    file_sizes: Mutex<Vec<u64>>,
    /// Their sum, for threads that must not wait.
    size: AtomicU64,
}

fn format_file_name(index: usize) -> String {
    format!("{RESERVE_DIRECTORY_NAME}/space-{index}")
}

impl Reserve {
    /// Without `shared`, the files are in `disk`.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        shared: Option<SharedReserve>,
    ) -> Result<Self, StorageError> {
        let files = shared.map_or_else(|| SharedReserve::open(Arc::clone(&disk)), Ok)?;
        Ok(Self { disk, files })
    }
}

impl ReserveFiles {
    fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let mut file_sizes = Vec::new();
        while let name = format_file_name(file_sizes.len())
            && count_blocks(&*disk, &name)? > 0
        {
            file_sizes.push(count_allocated_blocks(&*disk, &name)? * BLOCK_SIZE as u64);
        }
        let size = AtomicU64::new(file_sizes.iter().sum());
        Ok(Self { disk, checkpoint_size: 0.into(), file_sizes: Mutex::new(file_sizes), size })
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    /// Adds a file of `block_count` blocks, unless another directory has meanwhile raised the size to `min_size`.
    pub(crate) fn add_file(&self, block_count: u64, min_size: u64) -> Result<(), StorageError> {
        let mut file_sizes = self.lock_file_sizes();
        if self.get_size() >= min_size {
            return Ok(());
        }
        while file_sizes.last() == Some(&0) {
            self.delete_last_file(&mut file_sizes)
                .map_err(StorageError::from_io("delete a file of", RESERVE_DIRECTORY_NAME))?;
        }
        let name = format_file_name(file_sizes.len());
        if let Err(error) = self.disk.allocate_file(&name, block_count) {
            // A failed allocation may keep a part of the space.
            delete_if_present(&*self.disk, &name)
                .map_err(StorageError::from_io("delete", &name))?;
            return Err(StorageError::from_io("allocate", &name)(error));
        }
        file_sizes.push(block_count * BLOCK_SIZE as u64);
        self.size.fetch_add(block_count * BLOCK_SIZE as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Deletes the last file if `min_size` bytes remain without it, and returns whether it did.
    pub(crate) fn release_surplus(&self, min_size: u64) -> Result<bool, StorageError> {
        let mut file_sizes = self.lock_file_sizes();
        let has_surplus = file_sizes.last().is_some_and(|size| self.get_size() - size >= min_size);
        if has_surplus {
            self.delete_last_file(&mut file_sizes)
                .map_err(StorageError::from_io("delete a file of", RESERVE_DIRECTORY_NAME))?;
        }
        Ok(has_surplus)
    }

    fn lock_file_sizes(&self) -> MutexGuard<'_, Vec<u64>> {
        self.file_sizes.lock().expect("a thread panicked while it changed the reserve")
    }

    fn delete_last_file(&self, file_sizes: &mut Vec<u64>) -> io::Result<()> {
        delete_if_present(&*self.disk, &format_file_name(file_sizes.len() - 1))?;
        self.size.fetch_sub(file_sizes.pop().unwrap_or(0), Ordering::Relaxed);
        Ok(())
    }

    /// Repeats `write` with more space while it finds the disk full and any is left.
    fn run_with_reserve(&self, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let mut result = write();
        if result.as_ref().is_err_and(is_disk_full) {
            let mut file_sizes = self.lock_file_sizes();
            while result.as_ref().is_err_and(is_disk_full) && !file_sizes.is_empty() {
                self.delete_last_file(&mut file_sizes)?;
                result = write();
            }
        }
        result
    }
}

impl Disk for Reserve {
    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.files.run_with_reserve(|| self.disk.allocate_file(name, block_count))
    }

    fn extend_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.files.run_with_reserve(|| self.disk.extend_file(name, block_count))
    }

    /// An overwrite needs space in a discarded range, and on a copy-on-write file system.
    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        self.files.run_with_reserve(|| self.disk.write_blocks(name, first_block, blocks))
    }

    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.files.run_with_reserve(|| self.disk.write_unsynced_blocks(name, first_block, blocks))
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.disk.link_file(name, new_name)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.disk.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.files.run_with_reserve(|| self.disk.rename_file(name, new_name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.disk.get_block_count(name)
    }

    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        self.disk.count_allocated_blocks(name)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.disk.read_blocks(name, first_block, blocks)
    }

    fn discard_blocks(&self, name: &str, blocks: Range<u64>) -> io::Result<()> {
        self.disk.discard_blocks(name, blocks)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.disk.delete_file(name)
    }

    fn unlink_file(&self, name: &str) -> io::Result<SpaceRelease> {
        self.disk.unlink_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.disk.sync_file(name)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.disk.sync_all_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        self.disk.measure_space()
    }
}
