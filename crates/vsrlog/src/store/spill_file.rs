//! The temporary files that hold an embedded store's changes beyond the memory limit, and the pages of its old
//! checkpoints.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use vsrlog_store::SpillFile;

/// The pages of old checkpoints leave this fraction of the file system free, up to [`MAX_FREE_BYTES`].
const FREE_SPACE_DIVISOR: u64 = 10;
const MAX_FREE_BYTES: u64 = 2 << 30;

struct UnlinkedFile(File);

/// A file that never takes the space that the log and the store need.
struct PageFile(File);

fn log_failure(error: &io::Error) {
    tracing::warn!("cannot spill the embedded store's changes, which stay in memory: {error}");
}

pub(super) fn create_spill_file(directory: &Path) -> io::Result<Box<dyn SpillFile>> {
    Ok(Box::new(UnlinkedFile(tempfile::tempfile_in(directory).inspect_err(log_failure)?)))
}

impl SpillFile for UnlinkedFile {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes).inspect_err(log_failure)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

fn log_page_failure(error: &io::Error) {
    tracing::warn!(
        "cannot keep the pages of an old checkpoint, so a backup or a state transfer that reads it starts again: {error}"
    );
}

pub(super) fn create_page_file(directory: &Path) -> io::Result<Box<dyn SpillFile>> {
    Ok(Box::new(PageFile(tempfile::tempfile_in(directory).inspect_err(log_page_failure)?)))
}

impl PageFile {
    fn check_free_space(&self, size: u64) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(&self.0)?;
        let total_bytes = status.f_blocks * status.f_frsize;
        let free_bytes = MAX_FREE_BYTES.min(total_bytes / FREE_SPACE_DIVISOR);
        // A file system without a limit reports no blocks.
        if total_bytes > 0 && status.f_bavail * status.f_frsize < free_bytes + size {
            let message = format!("less than {} MiB would stay free", free_bytes >> 20);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}

impl SpillFile for PageFile {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let result = self.check_free_space(bytes.len() as u64);
        result.and_then(|()| self.0.write_all(bytes)).inspect_err(log_page_failure)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}
