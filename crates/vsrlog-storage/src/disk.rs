//! The boundary between storage logic and a device: named files of blocks in one directory.
//!
//! Everything above this trait is deterministic, so the server and the simulator run the same code.

use std::io;

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

/// The unit of all reads and writes, in bytes.
pub const BLOCK_SIZE: usize = 4096;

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
}

/// A directory of files. Calls block, and may come from several threads at once.
///
/// The kind of an error determines how storage reacts:
///
/// | [`io::ErrorKind`] | Meaning | Reaction |
/// |---|---|---|
/// | `InvalidData`, `UnexpectedEof`, `NotFound` from a read | The blocks are lost | Repair from peers |
/// | `StorageFull`, `QuotaExceeded` | No space | Retry later |
/// | Any other | Unknown | Stop the replica |
pub trait Disk: Send + Sync {
    /// Returns the names of all files, in any order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Returns the number of whole blocks in the file `name`.
    fn get_block_count(&self, name: &str) -> io::Result<u64>;

    /// Creates the file `name` if it is missing, and reserves space for at least `block_count`
    /// blocks. Existing blocks are kept, and new ones read as zeros. The size is durable on return;
    /// a new name is durable only after [`Disk::sync_directory`].
    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()>;

    /// Fills all of `blocks` from the file `name`, starting at block `first_block`.
    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()>;

    /// Overwrites allocated blocks of the file `name`, starting at block `first_block`, and returns
    /// when they are durable. After an error or a power loss, any subset of their sectors may have
    /// been written.
    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()>;

    /// Makes the readable content of the file `name` durable, whichever process wrote it.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Makes the names of all files durable.
    fn sync_directory(&self) -> io::Result<()>;
}
