//! The boundary between storage logic and a device: named files of blocks in one directory.
//!
//! Everything above this trait is deterministic, so the server and the simulator run the same code.

use std::io;
use std::ops::Range;

use vsrlog_checkpoint::history_store::SpaceRelease;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::error::StorageError;

/// The unit of all reads and writes, in bytes.
pub const BLOCK_SIZE: usize = vsrlog_checkpoint::checkpoint::block::BLOCK_SIZE;

const UNREADABLE_BYTE: u8 = 0xff;

/// One block, aligned in memory as direct I/O requires.
#[derive(Clone, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(4096))]
pub struct Block(pub [u8; BLOCK_SIZE]);

impl Block {
    /// Allocates `block_count` zero-filled blocks.
    pub fn allocate_zeroed(block_count: usize) -> Vec<Self> {
        vec![Self::new_zeroed(); block_count]
    }

    /// Returns whether every byte is zero.
    pub fn is_zero(&self) -> bool {
        self.0 == [0; BLOCK_SIZE]
    }

    /// Returns whether the block has the content that stands for a failed read.
    pub(crate) fn is_unreadable(&self) -> bool {
        self.0 == [UNREADABLE_BYTE; BLOCK_SIZE]
    }
}

/// The size of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// All of its space.
    pub total_bytes: u64,
    /// The space that an unprivileged process can still allocate.
    pub available_bytes: u64,
}

/// A directory of files. Calls block, and may come from several threads at once.
///
/// A name may contain `/`. [`Disk::list_files`] need not return such a file.
///
/// The kind of an error determines how storage reacts:
///
/// | [`io::ErrorKind`] | Meaning | Reaction |
/// |---|---|---|
/// | `InvalidData`, `UnexpectedEof`, `NotFound` from a read | The blocks are unreadable | Repair from peers, or read again |
/// | `StorageFull`, `QuotaExceeded` | No space | Retry later |
/// | Any other | Unknown | Stop the replica |
pub trait Disk: Send + Sync {
    /// Returns the names of all files, in any order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Returns the number of whole blocks in the file `name`.
    fn get_block_count(&self, name: &str) -> io::Result<u64>;

    /// Returns the number of those blocks that occupy space. A sparse copy of a file has fewer.
    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        self.get_block_count(name)
    }

    /// Creates the file `name` if it is missing, and extends it to at least `block_count` blocks.
    /// Existing blocks are kept, and new ones read as zeros. The size is durable on return; a new
    /// name is durable only after [`Disk::sync_directory`].
    ///
    /// It reserves space for the new blocks or, if there are none, for the holes of the file.
    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()>;

    /// Like [`Disk::allocate_file`], but may leave the new blocks as holes, so that a write to them may find the disk full.
    fn extend_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.allocate_file(name, block_count)
    }

    /// Fills all of `blocks` from the file `name`, starting at block `first_block`.
    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()>;

    /// Overwrites allocated blocks of the file `name`, starting at block `first_block`, and returns
    /// when they are durable. After an error or a power loss, any subset of their sectors may have
    /// been written.
    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()>;

    /// Like [`Disk::write_blocks`], but the blocks need not be durable before [`Disk::sync_file`].
    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.write_blocks(name, first_block, blocks)
    }

    /// Returns the space of `blocks` of the file `name` to the file system, if that is possible. Their
    /// content becomes undefined, and a write to them may find the disk full.
    fn discard_blocks(&self, name: &str, blocks: Range<u64>) -> io::Result<()> {
        let _ = (name, blocks);
        Ok(())
    }

    /// Gives the file `name` the name `new_name`, replacing any file of that name. After a power
    /// loss before [`Disk::sync_directory`], it has either name.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;

    /// Durably gives the file `name` the further name `new_name`, as a hard link does, and syncs its content. By default,
    /// it fails with [`io::ErrorKind::Unsupported`], and large requests are then written twice.
    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let _ = (name, new_name);
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns the number of names of the file `name`. It has no default, because another [`Disk`] may have linked a file of
    /// the same directory, and recycling that file would destroy history.
    fn count_links(&self, name: &str) -> io::Result<u64>;

    /// Durably deletes the file `name`.
    fn delete_file(&self, name: &str) -> io::Result<()>;

    /// Does the same, but may leave it to the result to free the file's space in parts.
    fn unlink_file(&self, name: &str) -> io::Result<SpaceRelease> {
        let size = self.get_block_count(name)? as usize * BLOCK_SIZE;
        self.delete_file(name).map(|()| Box::new(std::iter::once(size)) as _)
    }

    /// Makes the readable content of the file `name` durable, whichever process wrote it.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Makes the names of all files durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Makes the names and the content of all files durable, also those in subdirectories. It has no default,
    /// because [`Disk::list_files`] need not list those.
    fn sync_all_files(&self) -> io::Result<()>;

    /// Returns the size of the file system, by default an unlimited one. The log is sized from it.
    fn measure_space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace { total_bytes: u64::MAX, available_bytes: u64::MAX })
    }

    /// Fails if something else has deleted or replaced a file that has been used, so that a restart
    /// would not find it. A running replica calls this periodically.
    fn check_files(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the names of all files of `disk`.
pub(crate) fn list_files(disk: &dyn Disk) -> Result<Vec<String>, StorageError> {
    disk.list_files().map_err(StorageError::from_io("list", "the data directory"))
}

/// Makes the names of all files of `disk` durable.
pub(crate) fn sync_directory(disk: &dyn Disk) -> Result<(), StorageError> {
    disk.sync_directory().map_err(StorageError::from_io("sync", "the data directory"))
}

/// Creates or extends the file `name`, and makes its name and size durable.
pub(crate) fn create_file(
    disk: &dyn Disk,
    name: &str,
    block_count: u64,
) -> Result<(), StorageError> {
    disk.allocate_file(name, block_count).map_err(StorageError::from_io("allocate", name))?;
    sync_directory(disk)
}

/// Reserves space for the holes of the existing file `name`, which a sparse copy leaves.
pub(crate) fn allocate_holes(disk: &dyn Disk, name: &str) -> Result<(), StorageError> {
    let block_count = count_blocks(disk, name)?;
    if block_count > 0 && count_allocated_blocks(disk, name)? < block_count {
        disk.allocate_file(name, block_count).map_err(StorageError::from_io("allocate", name))?;
    }
    Ok(())
}

pub(crate) fn count_allocated_blocks(disk: &dyn Disk, name: &str) -> Result<u64, StorageError> {
    disk.count_allocated_blocks(name).map_err(StorageError::from_io("open", name))
}

/// Durably deletes the file `name`, if it exists.
pub(crate) fn delete_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    ignore_missing_file(disk.delete_file(name))
}

pub(crate) fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns the number of blocks in the file `name`; zero if it is missing.
pub(crate) fn count_blocks(disk: &dyn Disk, name: &str) -> Result<u64, StorageError> {
    match disk.get_block_count(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => result.map_err(StorageError::from_io("open", name)),
    }
}

/// Reads `blocks` and fills the lost ones with ones, which fail every checksum and differ from
/// unused space. Returns their indexes in the file, in ascending order.
///
/// A later read of such a block may succeed, so it is no reason to discard or overwrite the only copy.
pub(crate) fn read_surviving_blocks(
    disk: &dyn Disk,
    name: &str,
    first_block: u64,
    blocks: &mut [Block],
) -> Result<Vec<u64>, StorageError> {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};

    // A single block is read twice, because a medium error can be transient.
    let attempt_count = if blocks.len() == 1 { 2 } else { 1 };
    for _ in 0..attempt_count {
        match disk.read_blocks(name, first_block, blocks) {
            Err(error) if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) => {}
            Err(error) => return Err(StorageError::from_io("read", name)(error)),
            Ok(()) => return Ok(Vec::new()),
        }
    }
    if blocks.len() <= 1 {
        blocks.as_mut_bytes().fill(UNREADABLE_BYTE);
        return Ok((first_block..).take(blocks.len()).collect());
    }
    let (first_half, second_half) = blocks.split_at_mut(blocks.len() / 2);
    let middle_block = first_block + first_half.len() as u64;
    let mut unreadable_blocks = read_surviving_blocks(disk, name, first_block, first_half)?;
    unreadable_blocks.extend(read_surviving_blocks(disk, name, middle_block, second_half)?);
    Ok(unreadable_blocks)
}

/// Returns the first `block_count` blocks of a reusable `buffer`, which grows as needed.
pub(crate) fn reserve_blocks(buffer: &mut Vec<Block>, block_count: usize) -> &mut [Block] {
    if buffer.len() < block_count {
        buffer.resize(block_count, Block::new_zeroed());
    }
    &mut buffer[..block_count]
}
