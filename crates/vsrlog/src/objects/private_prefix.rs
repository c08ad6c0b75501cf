//! Keeps the objects of a directory from other local users. The location itself may be a mount point that they can
//! enter, and objects have the default mode. The group keeps its permissions, because replicas of several users may
//! share an archive.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use super::{Location, ObjectError, ObjectStorage, TIMEOUT, convert_io_error};
use crate::permissions::{OTHER_USERS_MODE, restrict_directory};

impl ObjectStorage {
    /// Creates the directory `prefix` directly below the location if it is missing, and restricts it.
    pub(crate) fn create_private_prefix(&self, prefix: &str) -> Result<(), ObjectError> {
        self.change_directory(prefix, |path| {
            match DirBuilder::new().mode(0o777 & !OTHER_USERS_MODE).create(path) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    exclude_other_users(path)
                }
                result => result,
            }
        })
    }

    /// Removes the permissions of other users from the existing directory `prefix`.
    pub(crate) fn restrict_prefix(&self, prefix: &str) -> Result<(), ObjectError> {
        self.change_directory(prefix, exclude_other_users)
    }

    /// It does nothing for a bucket.
    fn change_directory(
        &self,
        prefix: &str,
        change: fn(&Path) -> io::Result<()>,
    ) -> Result<(), ObjectError> {
        let Location::Directory(root) = &self.location else { return Ok(()) };
        let path = root.join(prefix);
        self.run_attempt("write", prefix, TIMEOUT, move |_, _| async move {
            tokio::task::spawn_blocking(move || change(&path)).await?.map_err(convert_io_error)
        })
    }
}

fn exclude_other_users(path: &Path) -> io::Result<()> {
    restrict_directory(path, OTHER_USERS_MODE)
}
