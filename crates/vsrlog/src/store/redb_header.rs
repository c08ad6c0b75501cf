//! A second copy of the header of a redb file.
//!
//! redb overwrites its first sector at each commit, and both of its commit slots are in that sector. A power loss can
//! leave it with random bytes, or unreadable. So another file has the last synced header whenever the sector is written.
//! To restore that copy is to discard the interrupted write, from which redb recovers as from any crash.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use vsrlog_checkpoint::checkpoint::ChunkId;
use zerocopy::IntoBytes;

use crate::permissions::PRIVATE_FILE_MODE;

/// The first page has only the header. The kernel would have to read that page to write a part of it.
const HEADER_SIZE: usize = 4096;

/// How the copy relates to the header in the database file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CopyState {
    /// This process has not written the copy.
    Unknown,
    /// Both are synced and equal.
    Current,
    /// The header has been written since its last sync, whose result the copy has.
    Previous,
}

/// A [`FileBackend`] that keeps the copy.
#[derive(Debug)]
pub(super) struct HeaderCopyBackend {
    backend: FileBackend,
    path: PathBuf,
    copy_path: PathBuf,
    /// Empty while the file at `copy_path` is one that this user may not write.
    copy_file: OnceLock<File>,
    state: Mutex<CopyState>,
}

impl HeaderCopyBackend {
    /// Opens the database file at `path`, and opens or creates the copy at `copy_path`.
    pub(super) fn open(path: &Path, copy_path: &Path) -> io::Result<Self> {
        let backend = FileBackend::new(File::options().read(true).write(true).open(path)?);
        let copy_file = match open_copy(path, copy_path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && copy_path.exists() => {
                OnceLock::new()
            }
            result => result?.into(),
        };
        let (path, copy_path) = (path.to_owned(), copy_path.to_owned());
        Ok(Self { backend, path, copy_path, copy_file, state: CopyState::Unknown.into() })
    }

    /// Replaces a file of another user. That is deferred until its content would be overwritten, because it may be
    /// needed to restore the header.
    fn get_or_replace_copy(&self) -> io::Result<&File> {
        if let Some(copy_file) = self.copy_file.get() {
            return Ok(copy_file);
        }
        std::fs::remove_file(&self.copy_path)?;
        let copy_file = open_copy(&self.path, &self.copy_path)?;
        Ok(self.copy_file.get_or_init(|| copy_file))
    }

    fn lock_state(&self) -> MutexGuard<'_, CopyState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The header must be synced, because a power loss can damage the copy during this call.
    fn write_copy(&self) -> Result<(), BackendError> {
        let mut header = [0; HEADER_SIZE];
        self.backend.read(0, &mut header)?;
        let copy_file = self.get_or_replace_copy()?;
        copy_file.write_all_at(&encode_copy(&header), 0)?;
        Ok(copy_file.sync_data()?)
    }
}

/// Opens or creates the copy at `copy_path` for the database file at `path`, and syncs its name.
fn open_copy(path: &Path, copy_path: &Path) -> io::Result<File> {
    let result =
        File::options().write(true).create_new(true).mode(PRIVATE_FILE_MODE).open(copy_path);
    let copy_file = match result {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            File::options().write(true).open(copy_path)?
        }
        result => {
            // An offline command can run as root, and the replica as another user. Without the capability for
            // this call, the copy stays with its creator until the replica replaces it.
            let (copy_file, metadata) = (result?, path.metadata()?);
            let _ = fchown(&copy_file, Some(metadata.uid()), Some(metadata.gid()));
            copy_file
        }
    };
    File::open(copy_path.with_file_name("."))?.sync_all()?;
    Ok(copy_file)
}

/// Pads the copy to whole blocks, so that writing it reads no block that a power loss has left unreadable.
fn encode_copy(header: &[u8]) -> Vec<u8> {
    let mut copy = [header, ChunkId::compute(header).as_bytes()].concat();
    copy.resize(2 * HEADER_SIZE, 0);
    copy
}

/// Restores the header at `path` from an intact copy, if it may be the cause of `open_error`. Returns whether it did.
///
/// Release 0.2.0 does not update the copy, so a header that is readable and that redb has accepted always stays.
pub(super) fn restore_header(
    path: &Path,
    copy_path: &Path,
    open_error: &io::Error,
) -> io::Result<bool> {
    let copy = std::fs::read(copy_path)?;
    let Some(saved_header) = copy.get(..HEADER_SIZE).filter(|header| encode_copy(header) == copy)
    else {
        return Ok(false);
    };
    let (file, mut header) = (File::options().read(true).write(true).open(path)?, [0; HEADER_SIZE]);
    let is_damaged = match file.read_exact_at(&mut header, 0) {
        Ok(()) => open_error.kind() == io::ErrorKind::InvalidData && header != saved_header,
        Err(error) => {
            open_error.raw_os_error().is_some_and(|code| error.raw_os_error() == Some(code))
        }
    };
    if is_damaged {
        file.write_all_at(saved_header, 0)?;
        file.sync_data()?;
    }
    Ok(is_damaged)
}

impl StorageBackend for HeaderCopyBackend {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset >= HEADER_SIZE as u64 {
            return self.backend.write(offset, data);
        }
        let mut state = self.lock_state();
        if *state == CopyState::Unknown {
            self.backend.sync_data()?;
            self.write_copy()?;
        }
        *state = CopyState::Previous;
        self.backend.write(offset, data)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut state = self.lock_state();
        self.backend.sync_data()?;
        if *state == CopyState::Previous {
            // After an error, the copy may be damaged.
            *state = CopyState::Unknown;
            self.write_copy()?;
            *state = CopyState::Current;
        }
        Ok(())
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.backend.set_len(len)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.backend.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.query_lock_range(start, end)
    }
}
