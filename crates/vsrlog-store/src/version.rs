//! The state at one checkpoint, and how the next checkpoint is written.
//!
//! | Chunks of a checkpoint | Content |
//! |---|---|
//! | [`HEADER_KEY`] | The [`Header`] |
//! | From [`INDEX_KEY`] | Entries with the first key of each page, and the number of its chunks (4) |
//! | From [`CHANGES_KEY`] | The changes since the previous checkpoint |
//! | External | The pages |

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    CheckpointError, CheckpointWriter, ChunkId, ChunkStore, MAX_CHUNK_SIZE,
};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::StoreSnapshot;
use super::changes::Changes;
use super::page::{Page, encode_entry};
use super::page_update::PageUpdater;
use super::restore::import_pages;
use super::shared::{Digest, MARKER_KEY, SharedStore, convert_error};

pub(super) const HEADER_KEY: u128 = 0;
pub(super) const INDEX_KEY: u128 = 1 << 64;
pub(super) const CHANGES_KEY: u128 = 2 << 64;
/// A wrapper may use all other keys.
const RESERVED_KEYS: [RangeInclusive<u128>; 2] =
    [HEADER_KEY..=HEADER_KEY, INDEX_KEY..=CHANGES_KEY + u64::MAX as u128];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Header {
    /// It counts the checkpoints, so that each has its own header.
    number: U64,
    pub(super) digest: Digest,
    pub(super) previous_digest: Digest,
}

/// The state at one checkpoint.
pub(super) struct Version {
    pub(super) store: SharedStore,
    pub(super) header: Header,
    /// There is at least one, and the first starts at the lowest key.
    pub(super) pages: Vec<Page>,
    /// The state is `snapshot` with `changes`.
    pub(super) snapshot: Arc<dyn StoreSnapshot>,
    pub(super) changes: Arc<Changes>,
}

fn encode_index(pages: &[Page]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for Page { first_key, chunks, .. } in pages {
        encode_entry(first_key, Some(&(chunks.len() as u32).to_le_bytes()), &mut bytes);
    }
    bytes
}

fn compute_digest(index: &[u8], pages: &[Page]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(index.len() as u64).to_le_bytes()).update(index);
    pages.iter().for_each(|page| _ = hasher.update(page.chunks.as_bytes()));
    hasher.finalize().into()
}

/// Returns the key before which the page at `index` ends.
pub(super) fn get_end_key(pages: &[Page], index: usize) -> Bytes {
    pages.get(index + 1).map_or(Bytes::from_static(MARKER_KEY), |page| page.first_key.clone())
}

impl Version {
    /// Returns the state before the first checkpoint. It ignores what the store holds.
    pub(super) fn create_initial(store: SharedStore) -> Self {
        let pages = vec![Page {
            first_key: Bytes::from_static(&[0]),
            chunks: Vec::new(),
            block_index: Arc::default(),
        }];
        let digest = compute_digest(&encode_index(&pages), &pages);
        let header = Header { number: 0.into(), digest, previous_digest: digest };
        Self { store, header, pages, snapshot: Arc::new(BTreeMap::new()), changes: Arc::default() }
    }

    /// Writes the checkpoint of this state with `changes`. The checkpoint of this state must be the saved one.
    pub(super) fn write_successor(
        &self,
        changes: Arc<Changes>,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<Arc<Self>, CheckpointError> {
        let chunks = writer.get_previous().get_store();
        let snapshot = self.update_store(chunks)?;
        let pages = PageUpdater { version: self, snapshot: &*snapshot, changes: &changes, chunks }
            .update_pages()?;
        let index = encode_index(&pages);
        let header = Header {
            number: self.header.number + 1,
            digest: compute_digest(&index, &pages),
            previous_digest: self.header.digest,
        };
        writer.write_reserved_chunks(&RESERVED_KEYS, |writer| {
            let previous = writer.get_previous();
            for (key, _) in RESERVED_KEYS.into_iter().flat_map(|keys| previous.iter_chunks(keys)) {
                writer.remove_chunk(key);
            }
            for (first_key, bytes) in [(HEADER_KEY, header.as_bytes()), (INDEX_KEY, &index)] {
                for (key, part) in (first_key..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
                    writer.write_chunk(key, part)?;
                }
            }
            write_change_chunks(&changes, writer)
        })?;
        writer.set_external_chunks(pages.iter().flat_map(|page| &page.chunks).copied());
        let version =
            Self { store: self.store.clone(), header, pages, snapshot, changes }.attach_to(chunks);
        version.release_old_snapshots(chunks)?;
        Ok(version)
    }

    /// Makes the store hold this state, and returns a snapshot of it.
    fn update_store(
        &self,
        chunks: &dyn ChunkStore,
    ) -> Result<Arc<dyn StoreSnapshot>, CheckpointError> {
        let (writer, header) = (self.store.open_writer(chunks)?, &self.header);
        if writer.has_marker(&header.digest)? {
            return writer.open_snapshot();
        } else if header.number == 0 {
            import_pages(&writer, &header.digest, &self.pages, &self.changes, chunks)?;
        } else if writer.has_marker(&header.previous_digest)? {
            writer.write_changes(&self.changes, Some(&header.digest))?;
        } else {
            let cause = "the embedded store has lost a write, or another process has changed it";
            return Err(CheckpointError::from_cause(cause));
        }
        writer.open_snapshot()
    }

    /// Returns the verified encoding of the page at `index`. `snapshot` with `layers` holds this state.
    pub(super) fn read_page(
        &self,
        snapshot: &dyn StoreSnapshot,
        layers: &[&Changes],
        index: usize,
    ) -> io::Result<Bytes> {
        let (page, end_key) = (&self.pages[index], get_end_key(&self.pages, index));
        self.store.require_intact(&page.first_key, page.read_if_intact(snapshot, layers, &end_key))
    }

    /// Lets `chunks` read the pages, for as long as it keeps the header.
    pub(super) fn attach_to(self, chunks: &dyn ChunkStore) -> Arc<Self> {
        let version = Arc::new(self);
        if let Some(external) = chunks.find_external_store() {
            Arc::clone(&version).attach_pages(Vec::from_iter(0..version.pages.len()), external);
        }
        version
    }

    /// Lets `chunks` read the pages that match their hashes, so that replicas with damage in different pages can repair
    /// each other. It reads the whole store, unless an earlier call has done so.
    pub(super) fn attach_intact_pages(
        self,
        chunks: &dyn ChunkStore,
    ) -> Result<(), CheckpointError> {
        let header_id = self.compute_header_id();
        let Some(external) =
            chunks.find_external_store().filter(|store| !store.contains_source(header_id))
        else {
            return Ok(());
        };
        let mut indexes = Vec::new();
        for (index, page) in self.pages.iter().enumerate() {
            chunks.check_active()?;
            let result = page.read_if_intact(
                &*self.snapshot,
                &[&self.changes],
                &get_end_key(&self.pages, index),
            );
            indexes.extend(matches!(result, Ok(Some(_))).then_some(index));
        }
        Arc::new(self).attach_pages(indexes, external);
        Ok(())
    }

    pub(super) fn compute_header_id(&self) -> ChunkId {
        ChunkId::compute(self.header.as_bytes())
    }

    /// Returns the number of checkpoints up to this one.
    pub(super) fn get_number(&self) -> u64 {
        self.header.number.get()
    }
}

/// Writes the encoding of `changes` in chunks of the maximum size.
fn write_change_chunks(
    changes: &Changes,
    writer: &mut CheckpointWriter<'_>,
) -> Result<(), CheckpointError> {
    let (mut changes, mut bytes) = (changes.iter_all().map_err(convert_error)?, Vec::new());
    let mut chunk_key = CHANGES_KEY;
    while let Some((key, value)) = changes.take_entry().map_err(convert_error)? {
        encode_entry(&key, value.as_deref(), &mut bytes);
        for part in bytes.chunks_exact(MAX_CHUNK_SIZE) {
            writer.write_chunk(chunk_key, part)?;
            chunk_key += 1;
        }
        bytes.drain(..bytes.len() / MAX_CHUNK_SIZE * MAX_CHUNK_SIZE);
    }
    if bytes.is_empty() { Ok(()) } else { writer.write_chunk(chunk_key, &bytes) }
}
