//! The files of a node: the saved records of its groups, and the directory of each.

use std::path::{Path, PathBuf};
use std::{fs, io};

use vsrlog_catalog::{CATALOG_NAME, Catalog, GroupRecord};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::route::GroupRoute;
use vsrlog_format::types::{ClusterId, OpNumber};
use vsrlog_storage::{ReplicaIdentity, StorageError};

use crate::config::GROUP_DIRECTORY;
use crate::files::{replace_file, sync_directory};
use crate::permissions::PRIVATE_FILE_MODE;
use crate::replica::Replica;

const RECORD_FILE_NAME: &str = "groups.json";
const DELETED_EXTENSION: &str = "deleted";
/// A node with less free space gets no new replicas.
const MIN_AVAILABLE_BYTES: u64 = 256 << 20;

pub(super) struct GroupDirectories {
    record_path: PathBuf,
    parent_path: PathBuf,
}

impl GroupDirectories {
    pub(super) fn new(node_directory: &Path) -> Self {
        Self {
            record_path: node_directory.join(RECORD_FILE_NAME),
            parent_path: node_directory.join(GROUP_DIRECTORY),
        }
    }

    pub(super) fn get_path(&self, group_id: ClusterId) -> PathBuf {
        self.parent_path.join(group_id.to_string())
    }

    /// Returns false only if the directory certainly does not exist.
    pub(super) fn may_have_directory(&self, group_id: ClusterId) -> bool {
        let result = self.get_path(group_id).symlink_metadata();
        !result.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    pub(super) fn read_records(&self) -> io::Result<Vec<GroupRecord>> {
        Ok(serde_json::from_slice(&fs::read(&self.record_path)?)?)
    }

    /// The records are a copy of the catalog's, so a file that cannot be read only delays the start of the replicas.
    pub(super) fn load_records(&self) -> Vec<GroupRecord> {
        self.read_records().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                let path = self.record_path.display();
                tracing::warn!("cannot read {path}, so the replicas wait for the catalog: {error}");
            }
            Vec::new()
        })
    }

    /// Returns a record with which the catalog's replica starts, if it has a directory and no saved record.
    pub(super) fn read_catalog_record(&self, group_id: ClusterId) -> Option<GroupRecord> {
        let log_error = |error| tracing::warn!("cannot read the directory of the catalog: {error}");
        let identity = self.read_identity(group_id).map_err(log_error).ok()??;
        let route = GroupRoute {
            group_id,
            name: CATALOG_NAME.to_owned(),
            generation: 0,
            members: Vec::new(),
        };
        Some(Catalog::create_own_record(route.with_membership(&identity.membership)))
    }

    /// Returns `None` if no replica has written a directory.
    pub(super) fn read_identity(
        &self,
        group_id: ClusterId,
    ) -> Result<Option<ReplicaIdentity>, StorageError> {
        if !self.may_have_directory(group_id) {
            return Ok(None);
        }
        match Replica::read_stored_identity(&self.get_path(group_id)) {
            Err(StorageError::NotFormatted) => Ok(None),
            Ok(None) => Err(StorageError::NotFormatted),
            result => result,
        }
    }

    /// Returns whether the stopped replica of the group certainly has no request of a client.
    pub(super) fn is_unused(&self, group_id: ClusterId) -> bool {
        let Ok(log) = crate::read_log(self.get_path(group_id)) else { return false };
        log.get_trimmed_op() == OpNumber(0)
            && (log.into_iter())
                .all(|entry| entry.is_ok_and(|entry| entry.get_header().kind != EntryKind::Request))
    }

    pub(super) fn save_records(&self, records: &[GroupRecord]) -> io::Result<()> {
        replace_file(&self.record_path, &serde_json::to_vec(records)?, PRIVATE_FILE_MODE)
    }

    /// A crash leaves either the whole directory or none.
    pub(super) fn delete_directory(&self, group_id: ClusterId) -> io::Result<()> {
        let path = self.get_path(group_id);
        let deleted_path =
            path.with_extension(format!("{DELETED_EXTENSION}-{:016x}", rand::random::<u64>()));
        fs::rename(path, &deleted_path)?;
        sync_directory(&self.parent_path)?;
        fs::remove_dir_all(deleted_path)
    }

    /// Moves the group's directory beside `groups/`, where it stays until an operator deletes it. Returns its new path.
    pub(super) fn preserve_directory(&self, group_id: ClusterId) -> io::Result<PathBuf> {
        let name = format!("replaced-{group_id}-{:016x}", rand::random::<u64>());
        let new_path = self.parent_path.with_file_name(name);
        fs::rename(self.get_path(group_id), &new_path)?;
        sync_directory(&self.parent_path.with_file_name("."))?;
        sync_directory(&self.parent_path)?;
        Ok(new_path)
    }

    /// Removes what interrupted creations and deletions have left. None may be in progress.
    pub(super) fn remove_incomplete_directories(&self) -> io::Result<()> {
        if !self.parent_path.try_exists()? {
            return Ok(());
        }
        // A process that was killed may not have synced its last rename.
        sync_directory(&self.parent_path)?;
        for entry in fs::read_dir(&self.parent_path)? {
            let path = entry?.path();
            let extension =
                path.extension().and_then(|extension| extension.to_str()?.split_once('-'));
            if let Some(("partial" | DELETED_EXTENSION, _)) = extension {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(())
    }

    pub(super) fn has_disk_space(&self) -> bool {
        let directory = self.record_path.parent().unwrap_or(&self.parent_path);
        // A file system without a limit reports no blocks.
        rustix::fs::statvfs(directory).is_ok_and(|status| {
            status.f_blocks == 0 || status.f_bavail * status.f_frsize >= MIN_AVAILABLE_BYTES
        })
    }
}
