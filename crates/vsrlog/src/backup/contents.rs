//! The immutable objects of a repository. `chunks/` has one per chunk or log range, named by its BLAKE3
//! hash and its [generation](ChunkGenerations).
//! `history/` has one per segment of the history, as an archive does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_checkpoint::history_store::SegmentId;

use super::sources::create_reader;
use crate::objects::{Keys, ObjectError, ObjectStorage, SegmentObjects};

pub(super) const CHUNK_PREFIX: &str = "chunks";
pub(super) const HISTORY_PREFIX: &str = "history";

/// Keeps a backup from using a name that a prune has deleted, because that deletion may take effect at
/// any later time. Each prune starts a generation, and deletes only objects of earlier ones. Segments
/// need none: a deleted one is in no later checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChunkGenerations {
    /// The generation of new objects.
    current: u64,
    /// The generation of each chunk in use, once `current` is above 0.
    by_chunk: BTreeMap<ChunkId, u64>,
}

impl ChunkGenerations {
    /// Continues after the generation of every object in `storage`, whose catalog is lost.
    pub(super) fn recover_from(storage: &ObjectStorage) -> Result<Self, ObjectError> {
        let mut current = 0;
        for prefix in storage.list_children(CHUNK_PREFIX)? {
            for name in storage.list_children(&prefix)? {
                current = current.max(parse_generation(&name) + 1);
            }
        }
        Ok(Self { current, ..Self::default() })
    }

    /// Returns whether a prune has started since `earlier`.
    pub(super) fn is_after(&self, earlier: &Self) -> bool {
        self.current > earlier.current
    }

    /// Forgets all chunks but `retained`, and returns the new generation.
    pub(super) fn start_generation(&mut self, retained: &BTreeSet<ChunkId>) -> u64 {
        let ids = retained.iter().filter(|&&id| SegmentId::from_chunk_id(id).is_none());
        self.by_chunk = ids.map(|&id| (id, self.get_generation(id))).collect();
        self.current += 1;
        self.current
    }

    /// Assigns the current generation to a chunk that is not in use.
    fn add_chunk(&mut self, id: ChunkId) {
        if self.current > 0 && SegmentId::from_chunk_id(id).is_none() {
            self.by_chunk.entry(id).or_insert(self.current);
        }
    }

    fn get_generation(&self, id: ChunkId) -> u64 {
        self.by_chunk.get(&id).copied().unwrap_or(0)
    }
}

/// Returns the generation in the name of a chunk's object.
pub(super) fn parse_generation(name: &str) -> u64 {
    name.rsplit_once('-').and_then(|(_, suffix)| suffix.parse().ok()).unwrap_or(0)
}

pub(super) fn format_hash(id: ChunkId) -> String {
    id.hash.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A [`ChunkId`] may name a chunk or a segment.
#[derive(Clone)]
pub(super) struct Contents {
    storage: Arc<ObjectStorage>,
    pub(super) segments: SegmentObjects,
    generations: Arc<Mutex<ChunkGenerations>>,
    synced_prefixes: Arc<Mutex<BTreeSet<String>>>,
    write_keys: Arc<OnceLock<Keys>>,
}

impl Contents {
    pub(super) fn new(storage: &Arc<ObjectStorage>, generations: ChunkGenerations) -> Self {
        Self {
            storage: Arc::clone(storage),
            segments: SegmentObjects::new(storage, HISTORY_PREFIX),
            generations: Arc::new(Mutex::new(generations)),
            synced_prefixes: Arc::default(),
            write_keys: Arc::default(),
        }
    }

    /// Loads and records the keys once, because the writer's lock excludes other backups.
    pub(super) fn get_write_keys(&self) -> Result<&Keys, ObjectError> {
        if let Some(keys) = self.write_keys.get() {
            return Ok(keys);
        }
        let keys = self.segments.load_write_keys()?;
        Ok(self.write_keys.get_or_init(|| keys))
    }

    pub(super) fn lock_generations(&self) -> MutexGuard<'_, ChunkGenerations> {
        self.generations.lock().expect("no holder panics")
    }

    pub(super) fn get_path(&self, id: ChunkId) -> PathBuf {
        self.storage.get_location().join_name(&self.get_name(id))
    }

    pub(super) fn get_name(&self, id: ChunkId) -> String {
        if let Some(id) = SegmentId::from_chunk_id(id) {
            return self.segments.get_name(id);
        }
        let hash = format_hash(id);
        match self.lock_generations().get_generation(id) {
            0 => format!("{CHUNK_PREFIX}/{}/{hash}", &hash[..2]),
            generation => format!("{CHUNK_PREFIX}/{}/{hash}-{generation}", &hash[..2]),
        }
    }

    /// Marks `id` as in use, and returns whether its object already exists with the right size.
    pub(super) fn reuse_object(&self, id: ChunkId) -> Result<bool, ObjectError> {
        self.lock_generations().add_chunk(id);
        let chunk_size = self.get_write_keys()?.compute_stored_size(id);
        let size = SegmentId::from_chunk_id(id).map_or(chunk_size, SegmentId::get_object_size);
        let name = self.get_name(id);
        let exists = self.storage.read_size(&name)? == Some(size);
        if exists {
            self.sync_prefix(&name)?;
        }
        Ok(exists)
    }

    /// Syncs the directories of the object `name`, which an interrupted backup may have left unsynced. Once per
    /// prefix suffices, because the writer's lock excludes other backups.
    fn sync_prefix(&self, name: &str) -> Result<(), ObjectError> {
        let (prefix, _) = name.rsplit_once('/').expect("every name has a prefix");
        let lock_prefixes = || self.synced_prefixes.lock().expect("no holder panics");
        if !lock_prefixes().contains(prefix) {
            self.storage.sync_object(prefix)?;
            lock_prefixes().insert(prefix.to_owned());
        }
        Ok(())
    }

    /// Returns `None` if the object is missing or damaged.
    pub(super) fn read_content(&self, id: ChunkId) -> Result<Option<Bytes>, ObjectError> {
        let result = match SegmentId::from_chunk_id(id) {
            Some(id) => self.segments.read_content(id),
            None => self.read_chunk(id),
        };
        result.or_else(|error| if error.is_media_error() { Ok(None) } else { Err(error) })
    }

    fn read_chunk(&self, id: ChunkId) -> Result<Option<Bytes>, ObjectError> {
        let Some(stored) = self.storage.read_object(&self.get_name(id))? else { return Ok(None) };
        let keys = self.segments.load_keys()?;
        let content = keys.decrypt_chunk(id, stored);
        if content.is_none() {
            self.segments.require_recorded_keys(&keys)?;
        }
        Ok(content)
    }

    pub(super) fn write_content(&self, id: ChunkId, content: Bytes) -> Result<(), ObjectError> {
        self.lock_generations().add_chunk(id);
        let (name, keys) = (self.get_name(id), self.get_write_keys()?);
        let stored = match SegmentId::from_chunk_id(id) {
            Some(segment) => keys.encrypt_blocks(id, segment.encode_object(&content).into()),
            None => keys.encrypt_chunk(id, content),
        };
        self.storage.write_object(&name, stored)?;
        self.sync_prefix(&name)
    }

    pub(super) fn to_reader(&self) -> Arc<dyn ChunkStore> {
        let contents = self.clone();
        create_reader(move |id| contents.read_content(id).map_err(CheckpointError::from_cause))
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    use super::*;

    /// A sync has no inotify event, but no other step opens a directory.
    #[test]
    fn reuse_of_an_object_syncs_each_of_its_directories() {
        let directory = tempfile::tempdir().unwrap();
        let location = crate::objects::Location::Directory(directory.path().into());
        let storage = Arc::new(ObjectStorage::open(&location).unwrap());
        let open_contents = || Contents::new(&storage, ChunkGenerations::default());
        let id = ChunkId::compute(b"content");
        open_contents().write_content(id, "content".into()).unwrap();
        for path in open_contents().get_path(id).ancestors().skip(1).take(3) {
            let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
            inotify::add_watch(&events, path, WatchFlags::OPEN).unwrap();
            assert!(open_contents().reuse_object(id).unwrap());
            let mut buffer = [std::mem::MaybeUninit::uninit(); 1024];
            let mut reader = inotify::Reader::new(&events, &mut buffer);
            // An event with a name is about a child of `path`.
            while reader.next().expect("the directory is synced").file_name().is_some() {}
        }
    }
}
