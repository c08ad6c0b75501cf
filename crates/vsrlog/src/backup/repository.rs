//! The files of a repository: `catalog`, a copy of `cluster.toml`, and in `chunks/` one immutable file
//! per chunk or piece of log, named by its BLAKE3 hash.
//!
//! Every file is written atomically, and the catalog last. An interrupted backup therefore leaves only
//! complete files, which the next one reuses. Nothing needs direct I/O, so any file system will do.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, TryLockError};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use vsrlog_core::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_core::types::ClusterId;

use super::catalog::{Catalog, RestoreRange};
use super::{BackupError, check_cluster, create_io_error};
use crate::files::{replace_file, sync_directory};
use crate::log_reader::list_chunks;
use crate::{CONFIG_FILE_NAME, Config};

const CATALOG_FILE_NAME: &str = "catalog";
const LOCK_FILE_NAME: &str = "lock";

/// The backups of one cluster.
pub struct Repository {
    directory: PathBuf,
    pub(super) catalog: Catalog,
    pub(super) chunks: ChunkFiles,
    /// Held by a writer. A reader needs none, so that it works on a read-only file system.
    _lock: Option<File>,
}

impl Repository {
    /// Opens the repository in `directory` for reading. Fails if it holds no complete backup.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, BackupError> {
        let directory = directory.as_ref();
        match read_catalog(directory)? {
            Some(catalog) if !catalog.checkpoints.is_empty() => {
                Ok(Self::new(directory, catalog, None))
            }
            _ => Err(BackupError::NoBackup(directory.to_owned())),
        }
    }

    /// Returns the id of the cluster that was backed up.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.catalog.cluster_id
    }

    /// Reads that cluster's configuration, as of the last backup.
    pub fn load_config(&self) -> Result<Config, BackupError> {
        Ok(Config::load(self.directory.join(CONFIG_FILE_NAME))?)
    }

    /// Returns what can be restored, in ascending order.
    pub fn list_ranges(&self) -> Vec<RestoreRange> {
        self.catalog.list_ranges()
    }

    /// Reads every file that a restore may need. Returns their number, and those that are missing or
    /// damaged.
    pub fn verify_files(&self) -> Result<(usize, Vec<PathBuf>), BackupError> {
        let (ids, mut damaged_paths) = (self.list_used_chunks(true)?, Vec::new());
        for &id in &ids {
            if self.chunks.read_file(id)?.is_none() {
                damaged_paths.push(self.chunks.get_path(id));
            }
        }
        Ok((ids.len(), damaged_paths))
    }

    /// Creates or opens the repository of `config`, and excludes other writers.
    pub(super) fn open_for_backup(directory: &Path, config: &Config) -> Result<Self, BackupError> {
        (fs::DirBuilder::new().recursive(true).mode(0o700).create(directory))
            .map_err(create_io_error("create", directory))?;
        // A name with a leading dot is the temporary file of an interrupted write.
        let is_foreign = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            !(name == LOCK_FILE_NAME || name == "lost+found" || name.starts_with(".catalog"))
        };
        if read_catalog(directory)?.is_none() && list_directory(directory)?.iter().any(is_foreign) {
            return Err(BackupError::ForeignDirectory(directory.to_owned()));
        }
        let repository = Self::open_locked(directory, config.cluster_id)?;
        repository.save_catalog()?;
        let (chunk_directory, parent) = (&repository.chunks.directory, directory.join(".."));
        for prefix in 0..=u8::MAX {
            let path = chunk_directory.join(format!("{prefix:02x}"));
            fs::create_dir_all(&path).map_err(create_io_error("create", &path))?;
        }
        for path in [chunk_directory, directory, &parent] {
            sync_directory(path).map_err(create_io_error("sync", path))?;
        }
        config.save(directory.join(CONFIG_FILE_NAME))?;
        Ok(repository)
    }

    pub(super) fn save_catalog(&self) -> Result<(), BackupError> {
        let path = self.directory.join(CATALOG_FILE_NAME);
        replace_file(&path, &self.catalog.encode()).map_err(create_io_error("write", &path))
    }

    fn new(directory: &Path, catalog: Catalog, lock: Option<File>) -> Self {
        let chunks = ChunkFiles { directory: directory.join("chunks") };
        Self { directory: directory.to_owned(), catalog, chunks, _lock: lock }
    }

    fn open_locked(directory: &Path, cluster_id: ClusterId) -> Result<Self, BackupError> {
        let path = directory.join(LOCK_FILE_NAME);
        let lock = File::create(&path).map_err(create_io_error("create", &path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => BackupError::Locked(directory.to_owned()),
            TryLockError::Error(cause) => create_io_error("lock", &path)(cause),
        })?;
        let catalog =
            read_catalog(directory)?.unwrap_or(Catalog { cluster_id, ..Catalog::default() });
        check_cluster(directory, catalog.cluster_id, cluster_id)?;
        Ok(Self::new(directory, catalog, Some(lock)))
    }

    /// If `allow_damage` is set, a damaged manifest counts as only its damaged chunk.
    fn list_used_chunks(&self, allow_damage: bool) -> Result<BTreeSet<ChunkId>, BackupError> {
        let mut ids: BTreeSet<_> = self.catalog.log_pieces.iter().map(|piece| piece.id).collect();
        for checkpoint in &self.catalog.checkpoints {
            match list_chunks(&self.chunks, checkpoint) {
                Err(CheckpointError::Unavailable(id)) if allow_damage => ids.extend([id]),
                result => ids.extend(result?),
            }
        }
        Ok(ids)
    }
}

/// Keeps the last `checkpoint_count` checkpoints of the repository in `directory` and the log after
/// them, and deletes all other data. Returns what remains.
pub fn prune_backups(
    directory: impl AsRef<Path>,
    checkpoint_count: NonZeroUsize,
) -> Result<Repository, BackupError> {
    let cluster_id = Repository::open(&directory)?.get_cluster_id();
    let mut repository = Repository::open_locked(directory.as_ref(), cluster_id)?;
    repository.catalog.keep_checkpoints(checkpoint_count.get());
    // If a file of the remaining backups is missing, the older ones may be the only usable ones.
    let retained = repository.list_used_chunks(false)?;
    if let Some(&id) = retained.iter().find(|&&id| !repository.chunks.contains_chunk(id)) {
        return Err(CheckpointError::Unavailable(id).into());
    }
    repository.save_catalog()?;
    repository.chunks.retain_chunks(&retained)?;
    Ok(Repository { _lock: None, ..repository })
}

fn read_catalog(directory: &Path) -> Result<Option<Catalog>, BackupError> {
    let path = directory.join(CATALOG_FILE_NAME);
    let Some(bytes) = read_optional_file(&path)? else { return Ok(None) };
    Catalog::decode(&bytes).map(Some).map_err(|reason| BackupError::InvalidCatalog { path, reason })
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, BackupError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(create_io_error("read", path)),
    }
}

fn list_directory(directory: &Path) -> Result<Vec<PathBuf>, BackupError> {
    let list_paths =
        || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>();
    list_paths().map_err(create_io_error("list", directory))
}

/// The directory `chunks/`.
pub(super) struct ChunkFiles {
    directory: PathBuf,
}

impl ChunkFiles {
    fn get_path(&self, id: ChunkId) -> PathBuf {
        let name: String = id.hash.iter().map(|byte| format!("{byte:02x}")).collect();
        self.directory.join(&name[..2]).join(name)
    }

    /// Returns `None` if the file is missing or damaged.
    fn read_file(&self, id: ChunkId) -> Result<Option<Bytes>, BackupError> {
        let bytes = read_optional_file(&self.get_path(id))?;
        Ok(bytes.filter(|bytes| ChunkId::compute(bytes) == id).map(Bytes::from))
    }
}

impl ChunkStore for ChunkFiles {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.get_path(id).metadata().is_ok_and(|metadata| metadata.len() == id.size)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        let path = self.get_path(id);
        let result = replace_file(&path, bytes).map_err(create_io_error("write", &path));
        result.map_err(CheckpointError::from_cause)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let read_range = |(id, range): &(ChunkId, Range<usize>)| {
            let bytes = self.read_file(*id).map_err(CheckpointError::from_cause)?;
            Ok(bytes.ok_or(CheckpointError::Unavailable(*id))?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    /// Each write is synced.
    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        let retained: HashSet<_> = retained.iter().map(|&id| self.get_path(id)).collect();
        let remove_files = || {
            for directory in list_directory(&self.directory)?.iter().filter(|path| path.is_dir()) {
                for path in
                    list_directory(directory)?.iter().filter(|path| !retained.contains(*path))
                {
                    fs::remove_file(path).map_err(create_io_error("delete", path))?;
                }
            }
            Ok::<_, BackupError>(())
        };
        remove_files().map_err(CheckpointError::from_cause)
    }
}
