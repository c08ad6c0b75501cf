//! Keeps the objects of a directory from other local users. The location itself may be a mount point that they can
//! enter, and objects have the default mode. The group keeps its permissions, because replicas of several users may
//! share an archive.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{CWD, Dir, FileType, Gid, Mode, OFlags, Uid};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::{Location, ObjectError, ObjectStorage, TIMEOUT, convert_io_error};
use crate::permissions::{OTHER_USERS_MODE, restrict_directory};

const OTHER_USERS_WRITE_MODE: u32 = 0o002;

impl ObjectStorage {
    /// Creates the directory `prefix` directly below the location if it is missing, and restricts it.
    pub(crate) fn create_private_prefix(&self, prefix: &str) -> Result<(), ObjectError> {
        self.change_directory(prefix, |path| match fs::create_dir(path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => exclude_other_users(path),
        })
    }

    /// Returns whether the directory `prefix` exists. A bucket has none.
    pub(crate) fn has_prefix_directory(&self, prefix: &str) -> Result<bool, ObjectError> {
        self.change_directory(prefix, Path::try_exists)
    }

    /// Removes the permissions of other users from the existing directory `prefix`.
    pub(crate) fn restrict_prefix(&self, prefix: &str) -> Result<(), ObjectError> {
        self.change_directory(prefix, exclude_other_users)
    }

    /// Lets every user who may enter its directory read the object `name`, whatever the umask of this process is.
    pub(crate) fn allow_reads(&self, name: &str) -> Result<(), ObjectError> {
        self.change_directory(name, |path| {
            // The owner of the directory may have replaced the file with a link.
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let file = rustix::fs::open(path, flags, Mode::empty())?;
            let status = rustix::fs::fstat(&file)?;
            let mode = Mode::from_raw_mode(status.st_mode);
            let readable_mode = mode | Mode::RGRP | Mode::ROTH;
            if mode == readable_mode || status.st_nlink > 1 {
                return Ok(());
            }
            match rustix::fs::fchmod(&file, readable_mode) {
                // The file system has no modes.
                Err(Errno::PERM | Errno::INVAL | Errno::NOTSUP | Errno::NOSYS) => Ok(()),
                result => Ok(result?),
            }
        })
    }

    /// Gives the directory `prefix` and its content, if this user has created them, the owner and the group of the
    /// directory `template_prefix`, or else of the location. A command may run as another user than the replicas.
    pub(crate) fn assign_owner(
        &self,
        prefix: &str,
        template_prefix: &str,
    ) -> Result<(), ObjectError> {
        let template_prefix = template_prefix.to_owned();
        self.change_directory(prefix, move |path| {
            let template = match path.with_file_name(template_prefix).metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    path.with_file_name(".").metadata()?
                }
                result => result?,
            };
            let owner = geteuid().is_root().then(|| Uid::from_raw(template.uid()));
            match change_owner(CWD, path, owner, Gid::from_raw(template.gid())) {
                // This user is not in that group, or the file system has no owners.
                Err(Errno::PERM | Errno::INVAL | Errno::NOTSUP) => Ok(()),
                result => Ok(result?),
            }
        })
    }

    /// It does nothing for a bucket.
    fn change_directory<T: Default + Send + 'static>(
        &self,
        prefix: &str,
        change: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ObjectError> {
        let Location::Directory(root) = &self.location else { return Ok(T::default()) };
        let path = root.join(prefix);
        self.run_attempt("write", prefix, TIMEOUT, move |_, _| async move {
            tokio::task::spawn_blocking(move || change(&path)).await?.map_err(convert_io_error)
        })
    }
}

/// Changes `path` and everything below it that belongs to this user. The new owner may change the tree meanwhile, so
/// this follows no link, and changes a directory after its entries.
fn change_owner(
    parent: BorrowedFd<'_>,
    path: &Path,
    owner: Option<Uid>,
    group: Gid,
) -> Result<(), Errno> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = match rustix::fs::openat(parent, path, flags, Mode::empty()) {
        Err(Errno::LOOP | Errno::NOENT | Errno::ACCESS) => return Ok(()),
        result => result?,
    };
    let status = rustix::fs::fstat(&file)?;
    let is_directory = FileType::from_raw_mode(status.st_mode).is_dir();
    if status.st_uid != geteuid().as_raw()
        || (owner.unwrap_or(geteuid()).as_raw(), group.as_raw()) == (status.st_uid, status.st_gid)
        || !is_directory && status.st_nlink > 1
    {
        return Ok(());
    }
    if is_directory {
        for entry in Dir::read_from(&file)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." {
                change_owner(file.as_fd(), name.as_ref(), owner, group)?;
            }
        }
    }
    rustix::fs::fchown(&file, owner, Some(group))
}

/// Keeps a directory that other users may write, because replicas of users without a common group share it that way.
fn exclude_other_users(path: &Path) -> io::Result<()> {
    if path.metadata()?.mode() & OTHER_USERS_WRITE_MODE != 0 {
        tracing::warn!("every local user can read and change {}", path.display());
        return Ok(());
    }
    restrict_directory(path, OTHER_USERS_MODE)
}
