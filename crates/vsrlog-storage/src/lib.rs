//! The write-ahead log and superblock of vsrlog.

mod disk;
mod error;
mod file_disk;
pub mod memory_disk;

pub use disk::{BLOCK_SIZE, Block, Disk};
pub use error::StorageError;
pub use file_disk::FileDisk;
