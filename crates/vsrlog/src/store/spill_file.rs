//! The temporary files that hold an embedded store's changes beyond the memory limit.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use vsrlog_core::store::SpillFile;

struct UnlinkedFile(File);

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
