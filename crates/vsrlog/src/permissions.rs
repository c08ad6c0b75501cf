//! Keeps directories with the state of a cluster from other local users.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub(crate) const OTHER_USERS_MODE: u32 = 0o007;
pub(crate) const GROUP_MODE: u32 = 0o070;
/// The mode of a new file in a data directory.
pub(crate) const PRIVATE_FILE_MODE: u32 = 0o600;

/// Removes the permissions `removed_mode` from the directory `path`.
///
/// Only the owner may do that, and some file systems have no modes. Neither stops a replica or a backup.
pub(crate) fn restrict_directory(path: &Path, removed_mode: u32) -> io::Result<()> {
    let mode = path.metadata()?.permissions().mode();
    if mode & removed_mode != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(mode & !removed_mode))
        && mode & OTHER_USERS_MODE != 0
    {
        tracing::warn!(
            "every local user can read {}, whose mode cannot be changed: {error}",
            path.display()
        );
    }
    Ok(())
}
