//! The temporary files that a replica provides to an embedded store.

use std::io;
use std::sync::Arc;

/// A temporary file, which is deleted when it is dropped or the process ends.
pub trait SpillFile: Send + Sync {
    /// Adds `bytes` at the end.
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` with the bytes from `offset` on.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// The file of a state machine without a data directory, as in the testing kit.
impl SpillFile for Vec<u8> {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(self, bytes)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut &self[offset as usize..], buffer)
    }
}

/// Creates an empty [`SpillFile`].
pub type SpillFileFactory = Arc<dyn Fn() -> io::Result<Box<dyn SpillFile>> + Send + Sync>;
