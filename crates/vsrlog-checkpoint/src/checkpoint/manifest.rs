//! The map from keys to chunks, and its encoding as a tree of two levels.
//!
//! A *page* chunk holds consecutive entries, and the *root* chunk lists the pages. Pages end where
//! the hash of an entry's chunk says so, not at fixed counts, so an insertion changes only one page.
//!
//! Both are encoded with `postcard`.
//!
//! | Chunk | Content |
//! |---|---|
//! | Root | The manifest version, and the list of the ids of the manifest pages. The version is 1, or 2 if the root of a history follows, or 3 if a map from sections to 64-bit digests (`value/digest.rs`) follows that |
//! | Manifest page | A list of entries, each a section, a `u128` key and a chunk id, ascending across all pages |
//!
//! A manifest page ends after an entry whose hash starts with a `u16` that is a multiple of 1,024, or after 16,384 entries. An
//! insertion therefore usually changes one page.
//!
//! | Section | Keys | Content |
//! |---|---|---|
//! | 0, executor | From 2^32 | The `ExecutorState`, which includes the sessions, in parts of 1 MiB |
//! | 1, value | From 2^32 | The state machine's `serde` value, in parts of 1 MiB |
//! | 2, chunks | Chosen by the state machine | Its own bytes |
//! | 3, external | Chosen by the embedded store | Pages that are computed from the store on demand, and are not in `chunks`. A page is a sequence of key size (4), key, value size (4) and value. |
//!
//! Each `ViewStart` entry names the *format* of the replicated state after it, which is unrelated to the directory's version.
//! Every replica therefore writes the same checkpoint at an op, whichever binary replays the log.
//!
//! | Format | Difference |
//! |---|---|
//! | 1 | Sections 0 and 1 use `postcard`, with keys from 0. |
//! | 2, 3 | They use the encoding of values. |
//! | 4 | The plain log and the ledger remove old data in finer steps. |
//! | 5 | The ledger stores the time of each write and the results of overlapping deletions, and limits the resident ids far above its window. |
//! | 6 | `write_value` sorts hashed collections. |
//! | 7 (current) | Each `ViewStart` entry begins a timeline, and the executor's state lists the last 4,096. The sessions include the unacknowledged replies that precede a reply of over 8 MiB. The log has `Digest` entries, and its first view resets the checksum of the replies. |

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vsrlog_format::types::Checksum;

use super::store::{CheckpointError, ChunkStore};
use super::{ChunkId, MAX_CHUNK_SIZE};
use crate::history_store::HistoryRoot;

/// The version of a root without a history.
const FIRST_MANIFEST_VERSION: u32 = 1;
/// The version of a root that ends with a [`HistoryRoot`].
const SECOND_MANIFEST_VERSION: u32 = 2;
/// The version of a root in which [`SectionDigests`] follow that.
const MANIFEST_VERSION: u32 = 3;
/// A page ends after one entry in this many, on average.
const MEAN_PAGE_ENTRIES: u16 = 1024;
/// An encoded entry takes at most 55 bytes.
const MAX_PAGE_ENTRIES: usize = MAX_CHUNK_SIZE / 64;

/// A namespace of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// The parts of the executor's own state, such as sessions.
    Executor,
    /// The parts of the state machine's `serde` value.
    Value,
    /// The state machine's chunks.
    Chunks,
    /// The [external](super::ExternalChunkStore) chunks. It must be the last section.
    External,
}

type Page = Vec<((Section, u128), ChunkId)>;
/// The hashes that stand for the chunks of their sections when replicas compare checkpoints.
type SectionDigests = BTreeMap<Section, u64>;

/// The content of a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub(super) entries: BTreeMap<(Section, u128), ChunkId>,
    /// The history as of this checkpoint.
    #[doc(hidden)]
    pub history: Arc<HistoryRoot>,
    /// The root and the pages, once the manifest is stored.
    pub(super) own_chunks: Vec<ChunkId>,
    pub(super) section_digests: SectionDigests,
    /// Zero until the manifest is stored.
    digest: u64,
}

impl Manifest {
    /// Reads the manifest whose root chunk is `root`.
    pub fn load_from(store: &dyn ChunkStore, root: ChunkId) -> Result<Self, CheckpointError> {
        let (mut own_chunks, history, section_digests) = Self::load_root(store, root)?;
        let mut entries = BTreeMap::new();
        for &id in &own_chunks {
            // Bytes can follow the empty list of a page of release 0230f188. They are replies to clients of that release.
            entries.extend(decode_chunk::<Page>(&read_pinned_bytes(store, id)?, id)?);
        }
        own_chunks.push(root);
        let mut manifest = Self { entries, history, own_chunks, section_digests, digest: 0 };
        manifest.digest = manifest.compute_digest(root)?;
        check_sizes(manifest.iter_chunks(), root)?;
        Ok(manifest)
    }

    /// Returns the pages, the history and the digests.
    pub(super) fn load_root(
        store: &dyn ChunkStore,
        root: ChunkId,
    ) -> Result<(Vec<ChunkId>, Arc<HistoryRoot>, SectionDigests), CheckpointError> {
        let bytes = read_pinned_bytes(store, root)?;
        let (version, pages): (u32, Vec<ChunkId>) = match decode_chunk(&bytes, root)? {
            FIRST_MANIFEST_VERSION..=MANIFEST_VERSION => decode_chunk(&bytes, root)?,
            version => {
                return Err(CheckpointError::Fatal(format!(
                    "manifest {root} has version {version}, expected 1 to {MANIFEST_VERSION}"
                )));
            }
        };
        check_sizes(pages.iter().copied(), root)?;
        let (history, digests) = match version {
            FIRST_MANIFEST_VERSION => Default::default(),
            SECOND_MANIFEST_VERSION => {
                (decode_chunk::<(u32, Vec<ChunkId>, _)>(&bytes, root)?.2, BTreeMap::new())
            }
            _ => decode_chunk::<(u32, Vec<ChunkId>, _)>(&bytes, root)?.2,
        };
        Ok((pages, history, digests))
    }

    /// Returns the hash by which replicas compare checkpoints. Unlike the root's, it does not depend on the
    /// encoding of values.
    #[doc(hidden)]
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    fn compute_digest(&self, root: ChunkId) -> Result<u64, CheckpointError> {
        if self.section_digests.is_empty() {
            return Ok(root.get_hash_prefix());
        }
        let other_entries: Vec<_> = (self.entries.iter())
            .filter(|((section, _), _)| !self.section_digests.contains_key(section))
            .collect();
        let bytes = encode_value(&(&self.section_digests, other_entries, &self.history))?;
        Ok(Checksum::compute(&bytes).to_u64())
    }

    /// Writes the manifest, and returns its root chunk.
    pub(super) fn save_to(&mut self, store: &dyn ChunkStore) -> Result<ChunkId, CheckpointError> {
        let entries: Page = self.entries.iter().map(|(&key, &id)| (key, id)).collect();
        let continues_page = |id: &ChunkId| {
            !u16::from_le_bytes([id.hash[0], id.hash[1]]).is_multiple_of(MEAN_PAGE_ENTRIES)
        };
        self.own_chunks = (entries.chunk_by(|(_, id), _| continues_page(id)))
            .flat_map(|page| page.chunks(MAX_PAGE_ENTRIES))
            .map(|page| store_pinned_bytes(store, encode_value(page)?.into()))
            .collect::<Result<_, _>>()?;
        let root = store_pinned_bytes(store, self.encode_root(&self.own_chunks)?.into())?;
        self.own_chunks.push(root);
        self.digest = self.compute_digest(root)?;
        Ok(root)
    }

    fn encode_root(&self, pages: &[ChunkId]) -> Result<Vec<u8>, CheckpointError> {
        if !self.section_digests.is_empty() {
            encode_value(&(MANIFEST_VERSION, pages, &self.history, &self.section_digests))
        } else if *self.history != HistoryRoot::default() {
            encode_value(&(SECOND_MANIFEST_VERSION, pages, &self.history))
        } else {
            encode_value(&(FIRST_MANIFEST_VERSION, pages))
        }
    }

    /// Iterates over every chunk of the checkpoint, those of the manifest included, but not
    /// over the segments of its history.
    pub fn iter_chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.own_chunks.iter().chain(self.entries.values()).copied()
    }
}

pub(super) fn store_bytes(
    store: &dyn ChunkStore,
    bytes: &[u8],
) -> Result<ChunkId, CheckpointError> {
    check_chunk_size(bytes)?;
    let id = ChunkId::compute(bytes);
    store.write_chunk(id, bytes)?;
    Ok(id)
}

pub(super) fn store_pinned_bytes(
    store: &dyn ChunkStore,
    bytes: Bytes,
) -> Result<ChunkId, CheckpointError> {
    check_chunk_size(&bytes)?;
    let id = ChunkId::compute(&bytes);
    store.pin_chunk(id, bytes.clone());
    store.write_chunk(id, &bytes)?;
    Ok(id)
}

pub(super) fn read_pinned_bytes(
    store: &dyn ChunkStore,
    id: ChunkId,
) -> Result<Bytes, CheckpointError> {
    store.read_chunk(id).inspect(|bytes| store.pin_chunk(id, bytes.clone()))
}

pub(crate) fn check_chunk_size(bytes: &[u8]) -> Result<(), CheckpointError> {
    if bytes.len() > MAX_CHUNK_SIZE {
        let size = bytes.len();
        return Err(CheckpointError::Fatal(format!(
            "a chunk has {size} bytes, above the limit of {MAX_CHUNK_SIZE}"
        )));
    }
    Ok(())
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
