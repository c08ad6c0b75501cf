//! The objects of a repository: `catalog`, a copy of `cluster.toml`, the state machine's name, and
//! the [contents](super::contents).
//!
//! Every object is written atomically, and the catalog last. An interrupted backup therefore leaves only
//! complete objects, which the next one reuses. Nothing needs direct I/O, so any file system will do.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vsrlog_core::checkpoint::{Checkpoint, CheckpointDescriptor, CheckpointError};
use vsrlog_core::history_store::SegmentId;
use vsrlog_core::op_gaps::OpGaps;
use vsrlog_core::types::{ClusterId, OpNumber, StateMachineName};

use super::catalog::{Catalog, RestoreRange};
use super::contents::Contents;
use super::sources::open_checkpoint;
use super::{BackupError, check_cluster};
use crate::objects::{Location, ObjectStorage, WriterLock};
use crate::{CONFIG_FILE_NAME, Config, ConfigError};

const CATALOG_NAME: &str = "catalog";
pub(super) const STATE_MACHINE_OBJECT_NAME: &str = "state-machine";

/// The backups of one cluster.
pub struct Repository {
    pub(super) storage: Arc<ObjectStorage>,
    pub(super) catalog: Catalog,
    pub(super) contents: Contents,
    /// Held by a writer. A reader needs none, so that it works without the right to write.
    pub(super) lock: Option<WriterLock>,
}

impl Repository {
    /// Opens the repository at `location`, a directory or a URL, for reading. Fails if it holds no
    /// complete backup.
    pub fn open(location: impl AsRef<Path>) -> Result<Self, BackupError> {
        let storage = open_storage(location.as_ref())?;
        let is_missing =
            matches!(storage.get_location(), Location::Directory(path) if !path.exists());
        match if is_missing { None } else { read_catalog(&storage)? } {
            Some(catalog) if !catalog.checkpoints.is_empty() => {
                Ok(Self::new(storage, catalog, None))
            }
            _ => Err(BackupError::NoBackup(storage.get_location().to_path())),
        }
    }

    /// Returns the id of the cluster that was backed up.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.catalog.cluster_id
    }

    /// Reads that cluster's configuration, as of the last backup.
    pub fn load_config(&self) -> Result<Config, BackupError> {
        let bytes = self.storage.read_object(CONFIG_FILE_NAME)?;
        let config = bytes.ok_or_else(|| "it is missing".to_owned());
        let path = self.storage.get_location().join_name(CONFIG_FILE_NAME);
        (config.and_then(|bytes| Config::parse(&bytes, &self.get_config_directory())))
            .map_err(|message| ConfigError::InvalidFile { path, message }.into())
    }

    /// Reads the name of that cluster's state machine, which is empty if it had none.
    pub fn read_state_machine_name(&self) -> Result<StateMachineName, BackupError> {
        let bytes = self.storage.read_object(STATE_MACHINE_OBJECT_NAME)?.unwrap_or_default();
        Ok(StateMachineName::new(&String::from_utf8_lossy(&bytes)))
    }

    /// Returns what can be restored, in ascending order.
    pub fn list_ranges(&self) -> Vec<RestoreRange> {
        self.catalog.list_ranges()
    }

    /// Returns the ops before the last one at which no restore can stop, in ascending order. Their
    /// effects are part of every later state.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<OpNumber>> {
        self.list_gaps_of(&self.catalog)
    }

    /// Does the same for `usable`, a part of the catalog.
    pub(super) fn list_gaps_of(&self, usable: &Catalog) -> Vec<RangeInclusive<OpNumber>> {
        let mut gaps = usable.list_gaps(self.catalog.find_head().unwrap_or_default().op);
        // The first checkpoint of a restored cluster is stored above its original op.
        if let (Some(first), Ok(op_gaps)) = (gaps.first_mut(), self.load_op_gaps()) {
            let end_op = op_gaps.to_original_op(*first.end() + 1);
            if end_op == OpNumber(0) {
                gaps.remove(0);
            } else {
                *first = op_gaps.to_original_op(*first.start())..=end_op - 1;
            }
        }
        gaps
    }

    /// Reads the ops that earlier restores made the cluster skip, which each of its checkpoints lists.
    pub(super) fn load_op_gaps(&self) -> Result<OpGaps, BackupError> {
        let mut result = Ok(OpGaps::default());
        for checkpoint in self.catalog.checkpoints.iter().rev() {
            result = OpGaps::load_from(self.contents.to_reader(), checkpoint);
            if !matches!(result, Err(CheckpointError::Unavailable(_))) {
                break;
            }
        }
        Ok(result?)
    }

    /// Creates or opens the repository of `config`, and excludes other writers.
    pub(super) fn open_for_backup(location: &Path, config: &Config) -> Result<Self, BackupError> {
        let storage = open_storage(location)?;
        storage.create_directory()?;
        // A name with a leading dot is the temporary file of an interrupted write.
        let is_foreign = |name: &String| {
            !(name == WriterLock::NAME || name == "lost+found" || name.starts_with(".catalog"))
        };
        // The catalog is written first, so a repository that another process is creating has one.
        if storage.list_children("")?.iter().any(is_foreign) && read_catalog(&storage)?.is_none() {
            return Err(BackupError::ForeignDirectory(storage.get_location().to_path()));
        }
        let repository = Self::open_locked(storage, config.cluster_id)?;
        repository.save_catalog()?;
        let text = config.encode_file(&repository.get_config_directory())?;
        repository.storage.write_object(CONFIG_FILE_NAME, text.into())?;
        Ok(repository)
    }

    pub(super) fn open_locked(
        storage: Arc<ObjectStorage>,
        cluster_id: ClusterId,
    ) -> Result<Self, BackupError> {
        let path = storage.get_location().to_path();
        let lock =
            WriterLock::acquire(&storage)?.ok_or_else(|| BackupError::Locked(path.clone()))?;
        let catalog =
            read_catalog(&storage)?.unwrap_or(Catalog { cluster_id, ..Catalog::default() });
        check_cluster(&path, catalog.cluster_id, cluster_id)?;
        Ok(Self::new(storage, catalog, Some(lock)))
    }

    pub(super) fn open_checkpoint(
        &self,
        descriptor: &CheckpointDescriptor,
    ) -> Result<Checkpoint, CheckpointError> {
        open_checkpoint(self.contents.to_reader(), descriptor)
    }

    /// Returns the end of a checkpoint's history, unless it has none or its manifest is damaged.
    pub(super) fn find_last_segment(
        &self,
        descriptor: &CheckpointDescriptor,
    ) -> Result<Option<SegmentId>, CheckpointError> {
        match self.open_checkpoint(descriptor) {
            Err(CheckpointError::Unavailable(_)) => Ok(None),
            checkpoint => Ok(checkpoint?.get_history().get_last_segment()),
        }
    }

    pub(super) fn save_catalog(&self) -> Result<(), BackupError> {
        self.confirm_lock()?;
        Ok(self.storage.write_object(CATALOG_NAME, self.catalog.encode().into())?)
    }

    /// Fails if another writer has taken over while this process was paused or cut off.
    pub(super) fn confirm_lock(&self) -> Result<(), BackupError> {
        let is_held = self.lock.as_ref().expect("a writer has the lock").confirm_ownership()?;
        is_held
            .then_some(())
            .ok_or_else(|| BackupError::Locked(self.storage.get_location().to_path()))
    }

    fn new(storage: Arc<ObjectStorage>, catalog: Catalog, lock: Option<WriterLock>) -> Self {
        Self { contents: Contents::new(&storage), storage, catalog, lock }
    }

    /// Returns the directory to which the paths of the stored configuration are relative.
    fn get_config_directory(&self) -> PathBuf {
        match self.storage.get_location() {
            Location::Directory(path) => std::path::absolute(path).unwrap_or_default(),
            Location::Bucket(_) => "/".into(),
        }
    }
}

fn open_storage(location: &Path) -> Result<Arc<ObjectStorage>, BackupError> {
    let location = Location::parse(location).map_err(BackupError::InvalidLocation)?;
    Ok(Arc::new(ObjectStorage::open(&location)?))
}

fn read_catalog(storage: &ObjectStorage) -> Result<Option<Catalog>, BackupError> {
    let Some(bytes) = storage.read_object(CATALOG_NAME)? else { return Ok(None) };
    let path = storage.get_location().join_name(CATALOG_NAME);
    Catalog::decode(&bytes).map(Some).map_err(|reason| BackupError::InvalidCatalog { path, reason })
}
