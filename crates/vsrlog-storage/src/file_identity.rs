//! Notices that a file of a data directory is no longer the one under its path.
//!
//! An open file stays writable after it, or its directory, was deleted, replaced, moved or unmounted.
//! A restart would not find such writes, so they must not count as durable.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use rustix::io::Errno;

/// The device, the inode and its creation time, which tells a reused inode number from its predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileIdentity((u32, u32), u64, (i64, u32));

impl FileIdentity {
    /// Returns the identity of the open `file`.
    pub fn from_file(file: impl AsFd) -> io::Result<Self> {
        Ok(Self::query(file, Path::new(""), AtFlags::EMPTY_PATH)?)
    }

    /// Fails unless `path` names this file. The error is fatal, also for a read.
    pub fn check_path(self, path: &Path) -> io::Result<()> {
        let change = match Self::query(CWD, path, AtFlags::empty()) {
            Ok(identity) if identity == self => return Ok(()),
            Ok(_) => "replaced",
            Err(Errno::NOENT | Errno::NOTDIR) => "deleted, moved or unmounted",
            Err(errno) => return Err(io::Error::other(errno)),
        };
        let path = path.display();
        Err(io::Error::other(format!("{path} was {change} while the replica was using it")))
    }

    /// Opens this file by its `path`. The error is fatal.
    pub(crate) fn open_path(self, path: &Path, access_mode: OFlags) -> io::Result<File> {
        let result = rustix::fs::open(path, access_mode | OFlags::CLOEXEC, Mode::empty());
        if let Ok(file) = &result
            && Self::from_file(file)? == self
        {
            return Ok(result?.into());
        }
        // The error must not be `NotFound`, which callers take for a missing file.
        self.check_path(path)?;
        let cause = result.err().map_or("it was replaced".to_owned(), |errno| errno.to_string());
        Err(io::Error::other(format!("cannot open {}: {cause}", path.display())))
    }

    /// Asks for no modification time: since Linux 6.13 that would make the next write update the inode.
    fn query(directory: impl AsFd, path: &Path, flags: AtFlags) -> Result<Self, Errno> {
        let status = statx(directory, path, flags, StatxFlags::INO | StatxFlags::BTIME)?;
        let (device, time) = ((status.stx_dev_major, status.stx_dev_minor), status.stx_btime);
        Ok(Self(device, status.stx_ino, (time.tv_sec, time.tv_nsec)))
    }
}
