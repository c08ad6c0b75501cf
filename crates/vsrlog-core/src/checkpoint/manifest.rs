//! The map from keys to chunks, and its encoding as a tree of two levels.
//!
//! A *page* chunk holds consecutive entries, and the *root* chunk lists the pages. Pages end where
//! the hash of an entry's chunk says so, not at fixed counts, so an insertion changes only one page.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::store::{CheckpointError, ChunkId, ChunkStore, MAX_CHUNK_SIZE};

const MANIFEST_VERSION: u32 = 1;
/// A page ends after one entry in this many, on average.
const MEAN_PAGE_ENTRIES: u16 = 1024;
/// An encoded entry takes at most 55 bytes.
const MAX_PAGE_ENTRIES: usize = MAX_CHUNK_SIZE / 64;

/// A namespace of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Section {
    /// The pieces of the executor's own state, such as sessions.
    Executor,
    /// The pieces of the state machine's `serde` value.
    Value,
    /// The state machine's chunks.
    Chunks,
}

type Page = Vec<((Section, u128), ChunkId)>;

/// The content of a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub(super) entries: BTreeMap<(Section, u128), ChunkId>,
    /// The root and the pages, once the manifest is stored.
    own_chunks: Vec<ChunkId>,
}

impl Manifest {
    /// Reads the manifest whose root chunk is `root`.
    pub fn load_from(store: &dyn ChunkStore, root: ChunkId) -> Result<Self, CheckpointError> {
        let mut own_chunks = Self::load_page_ids(store, root)?;
        let mut entries = BTreeMap::new();
        for &id in &own_chunks {
            entries.extend(decode_chunk::<Page>(&store.read_chunk(id)?, id)?);
        }
        own_chunks.push(root);
        let manifest = Self { entries, own_chunks };
        check_sizes(manifest.iter_chunks(), root)?;
        Ok(manifest)
    }

    pub(super) fn load_page_ids(
        store: &dyn ChunkStore,
        root: ChunkId,
    ) -> Result<Vec<ChunkId>, CheckpointError> {
        let bytes = store.read_chunk(root)?;
        match decode_chunk(&bytes, root)? {
            MANIFEST_VERSION => {
                let (_, pages) = decode_chunk::<(u32, Vec<ChunkId>)>(&bytes, root)?;
                check_sizes(pages.iter().copied(), root).map(|()| pages)
            }
            version => Err(CheckpointError::Fatal(format!(
                "manifest {root} has version {version}, expected {MANIFEST_VERSION}"
            ))),
        }
    }

    /// Writes the manifest, and returns its root chunk.
    pub(super) fn save_to(&mut self, store: &dyn ChunkStore) -> Result<ChunkId, CheckpointError> {
        let entries: Page = self.entries.iter().map(|(&key, &id)| (key, id)).collect();
        let continues_page = |id: &ChunkId| {
            !u16::from_le_bytes([id.hash[0], id.hash[1]]).is_multiple_of(MEAN_PAGE_ENTRIES)
        };
        self.own_chunks = (entries.chunk_by(|(_, id), _| continues_page(id)))
            .flat_map(|page| page.chunks(MAX_PAGE_ENTRIES))
            .map(|page| store_bytes(store, &encode_value(page)?))
            .collect::<Result<_, _>>()?;
        let root = store_bytes(store, &encode_value(&(MANIFEST_VERSION, &self.own_chunks))?)?;
        self.own_chunks.push(root);
        Ok(root)
    }

    /// Iterates over every chunk of the checkpoint, those of the manifest included.
    pub fn iter_chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.own_chunks.iter().chain(self.entries.values()).copied()
    }
}

pub(super) fn store_bytes(
    store: &dyn ChunkStore,
    bytes: &[u8],
) -> Result<ChunkId, CheckpointError> {
    if bytes.len() > MAX_CHUNK_SIZE {
        let size = bytes.len();
        return Err(CheckpointError::Fatal(format!(
            "a chunk has {size} bytes, above the limit of {MAX_CHUNK_SIZE}"
        )));
    }
    let id = ChunkId::compute(bytes);
    store.write_chunk(id, bytes)?;
    Ok(id)
}

fn encode_value<T: Serialize + ?Sized>(value: &T) -> Result<Vec<u8>, CheckpointError> {
    postcard::to_stdvec(value).map_err(|error| {
        CheckpointError::Fatal(format!(
            "cannot serialize {} for a checkpoint: {error}",
            std::any::type_name::<T>()
        ))
    })
}

fn check_sizes(
    mut ids: impl Iterator<Item = ChunkId>,
    root: ChunkId,
) -> Result<(), CheckpointError> {
    let Some(id) = ids.find(|id| id.size > MAX_CHUNK_SIZE as u64) else { return Ok(()) };
    Err(CheckpointError::Fatal(format!(
        "manifest {root} lists {id:?}, above the limit of {MAX_CHUNK_SIZE} bytes"
    )))
}

fn decode_chunk<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    id: ChunkId,
) -> Result<T, CheckpointError> {
    postcard::from_bytes(bytes).map_err(|error| {
        CheckpointError::Fatal(format!("chunk {id} is not part of a manifest: {error}"))
    })
}
