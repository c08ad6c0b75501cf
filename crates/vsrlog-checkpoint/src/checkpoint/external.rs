//! Chunks that a state machine computes on demand from its embedded store, and that therefore take no
//! space in the chunk store. Peers, backups and the scrubber read them like any other chunk.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock, Weak};

use bytes::Bytes;

use super::manifest::{Manifest, Section};
use super::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore, KeyValueStore, SpillFile,
    SpillFileFactory,
};

/// Supplies the external chunks of one checkpoint.
pub trait ChunkSource: Any + Send + Sync {
    /// Returns whether the source can supply `id`.
    fn contains_chunk(&self, id: ChunkId) -> bool;

    /// Returns whether it contains every external chunk of its checkpoint. That of a damaged store does not.
    fn is_complete(&self) -> bool;

    /// Returns the verified content of a chunk that it contains.
    fn read_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError>;
}

/// The sources of checkpoints, each by a stored chunk that only its checkpoint has. Clones share them.
#[derive(Clone, Default)]
pub struct ChunkSources(Arc<RwLock<BTreeMap<ChunkId, Arc<dyn ChunkSource>>>>);

impl ChunkSources {
    /// Returns the current sources, which the result keeps also after their checkpoints are freed.
    pub fn copy_sources(&self) -> Self {
        Self(Arc::new(self.0.read().unwrap_or_else(PoisonError::into_inner).clone().into()))
    }

    /// Reads the external chunk `id`.
    pub fn read_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        self.find_source(id).ok_or(CheckpointError::Unavailable(id))?.read_chunk(id)
    }

    fn find_source(&self, id: ChunkId) -> Option<Arc<dyn ChunkSource>> {
        let sources = self.0.read().unwrap_or_else(PoisonError::into_inner);
        sources.values().find(|source| source.contains_chunk(id)).cloned()
    }
}

/// Calls `StoredStateMachine::open_store`.
pub type StoreOpener = fn(&Path) -> io::Result<Arc<dyn KeyValueStore>>;

type StoreProvider =
    dyn Fn(StoreOpener, &ChunkSources) -> io::Result<Arc<dyn KeyValueStore>> + Send + Sync;

type TaskRunner = dyn Fn(&(dyn Fn() + Sync)) + Send + Sync;

/// A [`ChunkStore`] that also reads the external chunks of the checkpoints that this process has written or restored.
pub struct ExternalChunkStore {
    disk: Arc<dyn ChunkStore>,
    provide_store: Box<StoreProvider>,
    store: OnceLock<Arc<dyn KeyValueStore>>,
    sources: ChunkSources,
    /// Every source that anything still holds, including those that only a backup does.
    live_sources: Mutex<Vec<Weak<dyn ChunkSource>>>,
    /// See [`Self::with_page_files`].
    pub create_page_file: Option<SpillFileFactory>,
    /// See [`Self::with_spill_files`].
    pub create_spill_file: Option<SpillFileFactory>,
    /// See [`Self::with_task_runner`].
    pub run_task: Option<Box<TaskRunner>>,
}

impl ExternalChunkStore {
    /// Wraps `disk`, which gets every write. `provide_store` returns the embedded store that belongs to `disk`.
    pub fn new(
        disk: Arc<dyn ChunkStore>,
        provide_store: impl Fn(StoreOpener, &ChunkSources) -> io::Result<Arc<dyn KeyValueStore>>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        Self {
            disk,
            provide_store: Box::new(provide_store),
            store: OnceLock::new(),
            sources: ChunkSources::default(),
            live_sources: Mutex::default(),
            create_page_file: None,
            create_spill_file: None,
            run_task: None,
        }
    }

    /// Sets the source of the files for changes beyond the memory limit. Without one, those stay in memory.
    pub fn with_spill_files(
        self,
        create_file: impl Fn() -> io::Result<Box<dyn SpillFile>> + Send + Sync + 'static,
    ) -> Self {
        Self { create_spill_file: Some(Arc::new(create_file)), ..self }
    }

    /// Sets the source of the files for the replaced pages of checkpoints that a peer or a backup still needs. Without one,
    /// such a checkpoint keeps its snapshot of the store. An append, even an empty one, should fail if space is short.
    pub fn with_page_files(
        self,
        create_file: impl Fn() -> io::Result<Box<dyn SpillFile>> + Send + Sync + 'static,
    ) -> Self {
        Self { create_page_file: Some(Arc::new(create_file)), ..self }
    }

    /// Lets `run_task` speed up a checkpoint's hashing. It may call its argument on any number of threads, or on none.
    pub fn with_task_runner(
        self,
        run_task: impl Fn(&(dyn Fn() + Sync)) + Send + Sync + 'static,
    ) -> Self {
        Self { run_task: Some(Box::new(run_task)), ..self }
    }

    /// Returns the embedded store, which is the same for every call.
    pub fn open_store(&self, opener: StoreOpener) -> io::Result<Arc<dyn KeyValueStore>> {
        let store = (self.provide_store)(opener, &self.sources)?;
        Ok(Arc::clone(self.store.get_or_init(|| store)))
    }

    /// Returns whether `store` is the result of [`Self::open_store`].
    pub fn has_opened(&self, store: &Arc<dyn KeyValueStore>) -> bool {
        self.store.get().is_some_and(|own| Arc::ptr_eq(own, store))
    }

    /// A restore of the checkpoint with the chunk `header` must be able to attach an equal source after a crash,
    /// because stored copies of its chunks are now freed, if `source` is complete.
    pub fn attach_source(&self, header: ChunkId, source: Arc<dyn ChunkSource>) {
        {
            let mut live_sources = self.live_sources.lock().unwrap_or_else(PoisonError::into_inner);
            live_sources.retain(|source| source.strong_count() > 0);
            live_sources.push(Arc::downgrade(&source));
        }
        self.sources.0.write().unwrap_or_else(PoisonError::into_inner).insert(header, source);
    }

    /// Returns the attached sources of the type `T` that anything still holds, such as a backup.
    pub fn list_live_sources<T: ChunkSource>(&self) -> Vec<Arc<T>> {
        let live_sources = self.live_sources.lock().unwrap_or_else(PoisonError::into_inner);
        let downcast =
            |source: Arc<dyn ChunkSource>| (source as Arc<dyn Any + Send + Sync>).downcast().ok();
        live_sources.iter().filter_map(Weak::upgrade).filter_map(downcast).collect()
    }

    /// Returns whether the checkpoint with the chunk `header` has a source, complete or not.
    pub fn contains_source(&self, header: ChunkId) -> bool {
        self.sources.0.read().unwrap_or_else(PoisonError::into_inner).contains_key(&header)
    }

    /// Returns whether a source supplies all external chunks of `manifest`.
    pub fn has_source(&self, manifest: &Manifest) -> bool {
        let sources = self.sources.0.read().unwrap_or_else(PoisonError::into_inner);
        manifest
            .iter_stored_chunks()
            .any(|id| sources.get(&id).is_some_and(|source| source.is_complete()))
    }

    /// Returns whether `id` can be read only through a source. The checkpoint of that source keeps it durable, and no other.
    pub(crate) fn is_only_external(&self, id: ChunkId) -> bool {
        !self.disk.contains_chunk(id) && self.sources.find_source(id).is_some()
    }
}

impl ChunkStore for ExternalChunkStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.disk.contains_chunk(id) || self.sources.find_source(id).is_some()
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.disk.write_chunk(id, bytes)
    }

    fn pin_chunk(&self, id: ChunkId, bytes: Bytes) {
        self.disk.pin_chunk(id, bytes);
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let read_range = |range: &(ChunkId, Range<usize>)| {
            let result = self.disk.read_ranges(std::slice::from_ref(range));
            if matches!(result, Err(CheckpointError::Unavailable(_)))
                && let Some(source) = self.sources.find_source(range.0)
            {
                return Ok(source.read_chunk(range.0)?.slice(range.1.clone()));
            }
            Ok(result?.swap_remove(0))
        };
        ranges.iter().map(read_range).collect()
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.disk.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        let mut sources = self.sources.0.write().unwrap_or_else(PoisonError::into_inner);
        let freed: Vec<_> = sources.extract_if(.., |id, _| !retained.contains(id)).collect();
        // Readers must not wait while the memory is freed.
        drop(sources);
        drop(freed);
        self.disk.retain_chunks(retained)
    }

    fn find_external_store(&self) -> Option<&ExternalChunkStore> {
        Some(self)
    }
}

impl Manifest {
    /// Like [`Manifest::iter_chunks`], without the chunks that an embedded store supplies.
    pub fn iter_stored_chunks(&self) -> impl Iterator<Item = ChunkId> {
        let entries = self.entries.range(..(Section::External, 0));
        self.own_chunks.iter().chain(entries.map(|(_, id)| id)).copied()
    }

    /// Iterates over the other chunks, in the order in which they were set.
    pub fn iter_external_chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.entries.range((Section::External, 0)..).map(|(_, &id)| id)
    }
}

impl CheckpointWriter<'_> {
    /// Replaces the checkpoint's external chunks.
    #[doc(hidden)]
    pub fn set_external_chunks(&mut self, ids: impl Iterator<Item = ChunkId>) {
        self.manifest.entries.split_off(&(Section::External, 0));
        self.manifest.entries.extend((0..).map(|key| (Section::External, key)).zip(ids));
    }
}

impl Checkpoint {
    /// Returns the store of its chunks.
    #[doc(hidden)]
    pub fn get_store(&self) -> &dyn ChunkStore {
        &*self.store
    }
}
