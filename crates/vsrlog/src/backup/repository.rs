//! The objects of a repository: the [catalog](super::catalog_copies), copies of `cluster.toml` and of the
//! state machine's name, and the [contents](super::contents).
//!
//! Every object is written atomically, and the catalog last. An interrupted backup therefore leaves only
//! complete objects, which the next one reuses. Nothing needs direct I/O, so any file system will do.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointDescriptor, CheckpointError};
use vsrlog_checkpoint::history_store::SegmentId;
use vsrlog_executor::executor::load_op_gaps;
use vsrlog_format::entry::EntryRange;
use vsrlog_format::op_gaps::{OpGap, OpGaps};
use vsrlog_format::types::{ClusterId, OpNumber, StateMachineName};

use super::catalog::{Catalog, ClusterMetadata, LogRange, RestoreRange};
use super::catalog_copies::{CATALOG_NAMES, CatalogCopies};
use super::contents::{CHUNK_PREFIX, ChunkGenerations, Contents, HISTORY_PREFIX};
use super::required_log::RequiredOpReader;
use super::sources::open_checkpoint;
use super::{BackupError, check_cluster};
use crate::objects::{Location, ObjectStorage, WriterLock};
use crate::{CONFIG_FILE_NAME, Config, ConfigError, Membership, ReplicaLocation};

pub(super) const STATE_MACHINE_OBJECT_NAME: &str = "state-machine";
/// Exists while the two files of the metadata may be older than the catalog.
pub(super) const UPDATE_MARKER_NAME: &str = "metadata-update";

/// The backups of one cluster.
pub struct Repository {
    pub(super) storage: Arc<ObjectStorage>,
    pub(super) catalog: Catalog,
    pub(super) catalog_copies: CatalogCopies,
    pub(super) contents: Contents,
    /// Held by a writer. A reader needs none, so that it works without the right to write.
    pub(super) lock: Option<WriterLock>,
    pub(super) required_op_reader: Option<RequiredOpReader>,
    pub(super) allows_history_loss: bool,
    pub(super) omits_recomputable_segments: bool,
}

impl Repository {
    /// Opens the repository at `location`, a directory or a URL, for reading. Fails if it holds no
    /// complete backup.
    pub fn open(location: impl AsRef<Path>) -> Result<Self, BackupError> {
        let storage = open_storage(location.as_ref())?;
        let is_missing =
            matches!(storage.get_location(), Location::Directory(path) if !path.exists());
        if is_missing {
            return Err(BackupError::NoBackup(storage.get_location().to_path()));
        }
        Self::read_from(storage, None)
    }

    /// Returns the id of the cluster that was backed up.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.catalog.cluster_id
    }

    /// Reads that cluster's configuration, as of the last backup.
    pub fn load_config(&self) -> Result<Config, BackupError> {
        read_config(&self.storage, self.catalog.metadata.as_ref())
    }

    /// Returns the locations of that cluster's members, as of the last backup.
    pub fn list_locations(&self) -> Result<Vec<ReplicaLocation>, BackupError> {
        Ok(self.load_layout()?.locations)
    }

    pub(super) fn find_membership(&self) -> Option<&Membership> {
        self.catalog.metadata.as_ref()?.membership.as_ref()
    }

    /// Fails if a failover separates the backups from a source with `membership`. Both sites have the cluster's id, and
    /// across a gap no hash chain would show that their logs have forked.
    pub(super) fn check_generation(
        &self,
        membership: Option<&Membership>,
    ) -> Result<(), BackupError> {
        let stored_epoch = (self.find_membership().map(Membership::get_epoch))
            .or_else(|| Some(self.catalog.find_head()?.epoch));
        let generations = [stored_epoch, membership.map(Membership::get_epoch)]
            .map(|epoch| Some(epoch?.get_generation()));
        match generations {
            [Some(stored_generation), Some(source_generation)]
                if stored_generation != source_generation =>
            {
                let path = self.storage.get_location().to_path();
                Err(BackupError::WrongGeneration { path, stored_generation, source_generation })
            }
            _ => Ok(()),
        }
    }

    /// Reads the name of that cluster's state machine, which is empty if it had none.
    pub fn read_state_machine_name(&self) -> Result<StateMachineName, BackupError> {
        if let Some(metadata) = &self.catalog.metadata {
            return Ok(StateMachineName::new(&metadata.state_machine));
        }
        let bytes = self.storage.read_object(STATE_MACHINE_OBJECT_NAME)?.unwrap_or_default();
        Ok(StateMachineName::new(&String::from_utf8_lossy(&bytes)))
    }

    /// Returns what can be restored, in ascending order. A range may span [skipped ops](Self::list_skipped_ops).
    pub fn list_ranges(&self) -> Vec<RestoreRange> {
        // Without the gaps no checkpoint is intact, and `list_skipped_ops` returns that error.
        let gaps = self.load_op_gaps().unwrap_or_default();
        let to_original_range = |mut range: RestoreRange| {
            range.checkpoint.head = gaps.to_original_head(range.checkpoint.head);
            RestoreRange { head: gaps.to_original_head(range.head), ..range }
        };
        self.catalog.list_ranges().into_iter().map(to_original_range).collect()
    }

    /// Returns the ops that do not exist in that cluster, because its formation or a restore has skipped them.
    pub fn list_skipped_ops(&self) -> Result<Vec<RangeInclusive<OpNumber>>, BackupError> {
        let to_range = |gap: OpGap| gap.restored_op + 1..=gap.next_op - 1;
        Ok(self.load_op_gaps()?.iter_gaps().map(to_range).collect())
    }

    /// Returns the ops before the last one at which no restore can stop, in ascending order. Their
    /// effects are part of every later state.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<OpNumber>> {
        self.list_gaps_of(&self.catalog)
    }

    /// Does the same for `usable`, a part of the catalog.
    pub(super) fn list_gaps_of(&self, usable: &Catalog) -> Vec<RangeInclusive<OpNumber>> {
        let gaps = usable.list_gaps(self.catalog.find_head().unwrap_or_default().op);
        let op_gaps = self.load_op_gaps().unwrap_or_default();
        // The initial state of a restored cluster is stored above op 0.
        (gaps.iter().filter(|gap| *gap.end() >= op_gaps.to_stored_op(OpNumber(0))))
            .map(|gap| op_gaps.to_original_op(*gap.start())..=op_gaps.to_original_op(*gap.end()))
            .collect()
    }

    /// Reads the ops that earlier restores made the cluster skip, which each of its checkpoints lists.
    pub(super) fn load_op_gaps(&self) -> Result<OpGaps, BackupError> {
        let mut result = Ok(OpGaps::default());
        for checkpoint in self.catalog.checkpoints.iter().rev() {
            result = load_op_gaps(self.contents.to_reader(), checkpoint);
            if !matches!(result, Err(CheckpointError::Unavailable(_))) {
                break;
            }
        }
        Ok(result?)
    }

    /// Creates or opens the repository of `config`, and excludes other writers. With `repairs`, a
    /// repository without an intact catalog gets an empty one.
    pub(super) fn open_for_backup(
        location: &Path,
        config: &Config,
        mut state_machine: StateMachineName,
        membership: Option<Membership>,
        repairs: bool,
    ) -> Result<Self, BackupError> {
        let storage = open_storage(location)?;
        storage.create_directory()?;
        let (path, names) = (storage.get_location().to_path(), storage.list_children("")?);
        let has_name = |name: &str| names.iter().any(|other| other == name);
        // A name with a leading dot is the temporary file of an interrupted write.
        let is_empty = names.iter().all(|name| {
            name == WriterLock::NAME || name == "lost+found" || name.starts_with(".catalog")
        });
        // The catalog is written first, so a repository that another process is creating has one.
        let is_repository = CATALOG_NAMES.into_iter().any(has_name)
            || [CHUNK_PREFIX, CONFIG_FILE_NAME, STATE_MACHINE_OBJECT_NAME]
                .into_iter()
                .all(has_name);
        if !is_empty && !is_repository {
            return Err(BackupError::ForeignDirectory(path));
        }
        let lock = acquire_lock(&storage)?;
        let copies = CatalogCopies::read_from(&storage)?;
        let empty_catalog = Catalog { cluster_id: config.cluster_id, ..Catalog::default() };
        let catalog = match copies.find_latest(&storage) {
            Ok(Some(catalog)) => catalog,
            Ok(None) if is_empty => empty_catalog,
            Ok(None) | Err(BackupError::InvalidCatalog { .. }) if repairs => {
                check_cluster(&path, read_config(&storage, None)?.cluster_id, config.cluster_id)?;
                copies.preserve_damaged(&storage)?;
                let chunk_generations = ChunkGenerations::recover_from(&storage)?;
                Catalog { chunk_generations, ..empty_catalog }
            }
            Ok(None) => {
                let reason = "it is missing; `backup create --repair` starts a new catalog".into();
                return Err(BackupError::InvalidCatalog {
                    path: path.join(CATALOG_NAMES[0]),
                    reason,
                });
            }
            Err(error) => return Err(error),
        };
        check_cluster(&path, catalog.cluster_id, config.cluster_id)?;
        let mut repository = Self::new(Arc::clone(&storage), catalog, copies, Some(lock));
        repository.check_generation(membership.as_ref())?;
        if state_machine.is_empty() {
            state_machine = repository.read_state_machine_name()?;
        }
        let memberships = repository.find_membership().cloned().into_iter().chain(membership);
        let metadata = ClusterMetadata {
            membership: memberships.max_by_key(Membership::get_epoch),
            config: config.encode_file(&get_config_directory(&storage), &[])?,
            state_machine: state_machine.to_text(),
        };
        let previous = repository.catalog.metadata.replace(metadata.clone());
        let needs_marker = !repository.catalog.checkpoints.is_empty()
            && previous.is_none_or(|previous| {
                previous.config != metadata.config
                    || previous.state_machine != metadata.state_machine
            });
        if needs_marker {
            storage.write_object(UPDATE_MARKER_NAME, Default::default())?;
        }
        // This also fails the condition of each catalog write that an earlier writer has yet to make.
        repository.save_catalog()?;
        storage.create_private_prefix(CHUNK_PREFIX)?;
        storage.create_private_prefix(HISTORY_PREFIX)?;
        repository.contents.get_write_keys()?;
        storage.write_object(CONFIG_FILE_NAME, metadata.config.into())?;
        storage.write_object(STATE_MACHINE_OBJECT_NAME, metadata.state_machine.into())?;
        if needs_marker || has_name(UPDATE_MARKER_NAME) {
            storage
                .delete_objects(&[UPDATE_MARKER_NAME.to_owned()], &|| repository.confirm_lock())?;
        }
        Ok(repository)
    }

    /// Returns the numbers of the segments that backups had to omit, in ascending order. A restore of a checkpoint
    /// that has one needs [`Self::with_history_loss_allowed`], unless an earlier checkpoint recomputes it.
    pub fn list_missing_segments(&self) -> Vec<u64> {
        let ids = self.catalog.missing_segments.iter();
        let mut numbers: Vec<_> =
            ids.filter_map(|&id| Some(SegmentId::from_chunk_id(id)?.number)).collect();
        numbers.sort_unstable();
        numbers
    }

    /// Opens a repository that holds a backup, and excludes other writers.
    pub(super) fn open_locked(location: &Path) -> Result<Self, BackupError> {
        let Self { storage, .. } = Self::open(location)?;
        let lock = acquire_lock(&storage)?;
        Self::read_from(storage, Some(lock))
    }

    /// Reads the stored catalog again, without a lock.
    pub(super) fn reopen_for_reading(&self) -> Result<Self, BackupError> {
        Self::read_from(Arc::clone(&self.storage), None)
    }

    /// Returns the current repository if a prune has started since this one was opened. A reader has no
    /// lock, so that prune may have deleted what its catalog names.
    pub(super) fn reopen_if_pruned(&self) -> Result<Option<Self>, BackupError> {
        let current = self.reopen_for_reading()?;
        let is_pruned = current.catalog.chunk_generations.is_after(&self.catalog.chunk_generations);
        Ok(is_pruned.then_some(current))
    }

    /// Reads those entries of `log_range` that are in `ops`. If there are none, it reads nothing.
    pub(super) fn read_entries(
        &self,
        log_range: &LogRange,
        ops: RangeInclusive<OpNumber>,
    ) -> Result<Option<EntryRange>, BackupError> {
        let (first_op, last_op) =
            (log_range.first_op.max(*ops.start()), log_range.head.op.min(*ops.end()));
        if first_op > last_op {
            return Ok(None);
        }
        let entries = EntryRange::decode(self.contents.to_reader().read_chunk(log_range.id)?);
        let entries = entries.map_err(|_| BackupError::BrokenChain(log_range.first_op))?;
        Ok(entries.slice_ops(first_op, last_op))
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

    pub(super) fn save_catalog(&mut self) -> Result<(), BackupError> {
        self.confirm_lock()?;
        self.catalog.chunk_generations = self.contents.lock_generations().clone();
        self.catalog_copies.save_catalog(&self.storage, &mut self.catalog)
    }

    /// Fails if another writer has taken over while this process was paused or cut off.
    pub(super) fn confirm_lock(&self) -> Result<(), BackupError> {
        let is_held = self.lock.as_ref().expect("a writer has the lock").confirm_ownership()?;
        is_held
            .then_some(())
            .ok_or_else(|| BackupError::Locked(self.storage.get_location().to_path()))
    }

    fn read_from(
        storage: Arc<ObjectStorage>,
        lock: Option<WriterLock>,
    ) -> Result<Self, BackupError> {
        let copies = CatalogCopies::read_from(&storage)?;
        match copies.find_latest(&storage)? {
            Some(catalog) if !catalog.checkpoints.is_empty() => {
                Ok(Self::new(storage, catalog, copies, lock))
            }
            _ => Err(BackupError::NoBackup(storage.get_location().to_path())),
        }
    }

    fn new(
        storage: Arc<ObjectStorage>,
        catalog: Catalog,
        catalog_copies: CatalogCopies,
        lock: Option<WriterLock>,
    ) -> Self {
        let contents = Contents::new(&storage, catalog.chunk_generations.clone());
        Self {
            storage,
            catalog,
            catalog_copies,
            contents,
            lock,
            required_op_reader: None,
            allows_history_loss: false,
            omits_recomputable_segments: false,
        }
    }
}

/// Returns the directory to which the paths of the stored configuration are relative.
fn get_config_directory(storage: &ObjectStorage) -> PathBuf {
    match storage.get_location() {
        Location::Directory(path) => std::path::absolute(path).unwrap_or_default(),
        Location::Bucket(_) => "/".into(),
    }
}

fn open_storage(location: &Path) -> Result<Arc<ObjectStorage>, BackupError> {
    let (location, key_file) =
        Location::parse_with_key_file(location).map_err(BackupError::InvalidLocation)?;
    let mut storage = ObjectStorage::open(&location)?;
    storage.set_key_file(key_file);
    Ok(Arc::new(storage))
}

fn acquire_lock(storage: &Arc<ObjectStorage>) -> Result<WriterLock, BackupError> {
    WriterLock::acquire(storage)?
        .ok_or_else(|| BackupError::Locked(storage.get_location().to_path()))
}

/// Parses the configuration in `metadata`, or else the one in the file.
fn read_config(
    storage: &ObjectStorage,
    metadata: Option<&ClusterMetadata>,
) -> Result<Config, BackupError> {
    let bytes = match metadata {
        Some(metadata) => Some(metadata.config.clone().into()),
        None => storage.read_object(CONFIG_FILE_NAME)?,
    };
    let parse_config = || {
        let bytes = bytes.ok_or_else(|| "it is missing".to_owned())?;
        Config::parse(&bytes, &get_config_directory(storage))
    };
    let path = storage.get_location().join_name(CONFIG_FILE_NAME);
    parse_config().map_err(|message| ConfigError::InvalidFile { path, message }.into())
}
