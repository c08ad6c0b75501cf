//! Supplies the pages of a checkpoint as chunks, also long after later checkpoints have replaced it.
//!
//! A peer or a backup can keep a checkpoint for any time. A store reuses no space while an old snapshot exists, so it would
//! grow by every written byte. An old source therefore moves to the newest [`Version`], and copies the pages that differ
//! to a temporary file. That file never exceeds the state of the checkpoints that share it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    CheckpointError, ChunkId, ChunkSource, ChunkStore, ExternalChunkStore, MAX_CHUNK_SIZE,
};

use super::SpillFile;
use super::shared::convert_error;
use super::version::Version;

/// A source keeps its own snapshot for this many later checkpoints. In a healthy cluster it is freed before that.
const MAX_SNAPSHOT_AGE: u64 = 3;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The readable pages of a version, by their chunks.
struct VersionPages {
    version: Arc<Version>,
    page_indexes: HashMap<ChunkId, usize>,
}

impl VersionPages {
    fn read_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        let version = &self.version;
        let index = *self.page_indexes.get(&id).ok_or(CheckpointError::Unavailable(id))?;
        let bytes = version
            .read_page(&*version.snapshot, &[&version.changes], index)
            .map_err(convert_error)?;
        let earlier_chunks = version.pages[index].chunks.iter().take_while(|&&other| other != id);
        let offset = earlier_chunks.count() * MAX_CHUNK_SIZE;
        Ok(bytes.slice(offset..offset + id.size as usize))
    }
}

/// Chunks in a temporary file. After an error it is empty for good, and their readers must take a later checkpoint.
struct ChunkCopies {
    /// That of the checkpoint for which the file was created.
    number: u64,
    file: Option<Box<dyn SpillFile>>,
    size: u64,
    offsets: HashMap<ChunkId, u64>,
}

impl ChunkCopies {
    /// Appends `bytes`, and returns their offset.
    fn append_bytes(&mut self, bytes: &[u8]) -> Option<u64> {
        if self.file.as_mut()?.append_bytes(bytes).is_err() {
            (self.file, self.offsets) = Default::default();
            return None;
        }
        self.size += bytes.len() as u64;
        Some(self.size - bytes.len() as u64)
    }

    fn read_chunk(&self, id: ChunkId) -> Option<Bytes> {
        let (offset, mut bytes) = (*self.offsets.get(&id)?, vec![0; id.size as usize]);
        self.file.as_ref()?.read_bytes(offset, &mut bytes).ok()?;
        (ChunkId::compute(&bytes) == id).then(|| bytes.into())
    }
}

#[derive(Clone)]
struct SourceState {
    /// Those of the source's own checkpoint, or of a later one if there are `copies`.
    pages: Arc<VersionPages>,
    copies: Option<Arc<Mutex<ChunkCopies>>>,
}

struct PageSource {
    number: u64,
    is_complete: bool,
    /// The chunks of its checkpoint that are not in the copies.
    uncopied_ids: Mutex<Vec<ChunkId>>,
    state: Mutex<SourceState>,
}

impl PageSource {
    fn get_state(&self) -> SourceState {
        lock(&self.state).clone()
    }

    /// Adds the chunks that `latest` lacks to `copies`, and releases the previous snapshot.
    fn move_to_version(
        &self,
        latest: &Arc<VersionPages>,
        copies: Arc<Mutex<ChunkCopies>>,
        chunks: &dyn ChunkStore,
    ) -> Result<(), CheckpointError> {
        let (pages, mut uncopied_ids) = (self.get_state().pages, lock(&self.uncopied_ids));
        // The file must also end if something else has used up the free space.
        lock(&copies).append_bytes(&[]);
        for &id in uncopied_ids.iter().filter(|id| !latest.page_indexes.contains_key(id)) {
            chunks.check_active()?;
            let is_needed = {
                let copies = lock(&copies);
                copies.file.is_some() && !copies.offsets.contains_key(&id)
            };
            if is_needed {
                let (bytes, copies) = (pages.read_chunk(id)?, &mut *lock(&copies));
                let offset = copies.append_bytes(&bytes);
                copies.offsets.extend(offset.map(|offset| (id, offset)));
            }
        }
        uncopied_ids.retain(|id| latest.page_indexes.contains_key(id));
        *lock(&self.state) = SourceState { pages: Arc::clone(latest), copies: Some(copies) };
        Ok(())
    }
}

impl ChunkSource for PageSource {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        let SourceState { pages, copies } = self.get_state();
        pages.page_indexes.contains_key(&id)
            || copies.is_some_and(|copies| lock(&copies).offsets.contains_key(&id))
    }

    fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn read_chunk(&self, id: ChunkId) -> Result<Bytes, CheckpointError> {
        let SourceState { pages, copies } = self.get_state();
        let copy = copies.and_then(|copies| lock(&copies).read_chunk(id));
        copy.map_or_else(|| pages.read_chunk(id), Ok)
    }
}

impl Version {
    /// Lets `external` read the pages at `indexes`, for as long as it keeps the header.
    pub(super) fn attach_pages(
        self: Arc<Self>,
        indexes: Vec<usize>,
        external: &ExternalChunkStore,
    ) {
        let (header_id, number) = (self.compute_header_id(), self.get_number());
        let is_complete = indexes.len() == self.pages.len();
        let entries = Vec::from_iter(
            (indexes.into_iter())
                .flat_map(|index| self.pages[index].chunks.iter().map(move |&id| (id, index))),
        );
        let uncopied_ids = Mutex::new(entries.iter().map(|&(id, _)| id).collect());
        let page_indexes = entries.into_iter().collect();
        let pages = Arc::new(VersionPages { version: self, page_indexes });
        let state = Mutex::new(SourceState { pages, copies: None });
        let source = Arc::new(PageSource { number, is_complete, uncopied_ids, state });
        external.attach_source(header_id, source);
    }

    /// Moves the old sources of `chunks` to this version, which must be attached.
    pub(super) fn release_old_snapshots(
        self: &Arc<Self>,
        chunks: &dyn ChunkStore,
    ) -> Result<(), CheckpointError> {
        let Some(external) = chunks.find_external_store() else {
            return Ok(());
        };
        let sources = external.list_live_sources::<PageSource>();
        let mut all_pages = sources.iter().map(|source| source.get_state().pages);
        let latest = all_pages.find(|pages| Arc::ptr_eq(&pages.version, self));
        let Some((latest, create_file)) = latest.zip(external.create_page_file.as_ref()) else {
            return Ok(());
        };
        for source in &sources {
            let is_near = |number: u64| number.abs_diff(source.number) <= MAX_SNAPSHOT_AGE;
            let own_copies = source.get_state().copies;
            if own_copies.is_none() && is_near(self.get_number()) {
                continue;
            }
            // A backup keeps several consecutive checkpoints, which have most pages in common.
            let mut other_copies = sources.iter().filter_map(|other| other.get_state().copies);
            let copies = own_copies
                .or_else(|| other_copies.find(|copies| is_near(lock(copies).number)))
                .unwrap_or_else(|| {
                    let (number, file) = (source.number, create_file().ok());
                    Arc::new(ChunkCopies { number, file, size: 0, offsets: HashMap::new() }.into())
                });
            source.move_to_version(&latest, copies, chunks)?;
        }
        Ok(())
    }
}
