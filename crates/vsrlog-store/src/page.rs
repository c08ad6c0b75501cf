//! Pages, sets of changes, and their encoding.
//!
//! Both are a sequence of entries in ascending order: the key's size (4), the key, the value's size (4) and the value. A
//! removed key has the size `u32::MAX`.

use std::io;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use vsrlog_checkpoint::checkpoint::{ChunkId, MAX_CHUNK_SIZE};

use super::StoreSnapshot;
use super::block::BlockIndex;
use super::changes::Changes;

const REMOVAL_SIZE: u32 = u32::MAX;

/// A key and its new value, or `None` if it is removed.
pub(super) type Change = (Bytes, Option<Bytes>);
/// Changes in ascending order.
pub(super) type ChangeIterator<'a> = Box<dyn Iterator<Item = io::Result<Change>> + 'a>;

pub(super) fn compute_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The entries from `first_key` on, and before that of the next page.
#[derive(Clone)]
pub(super) struct Page {
    pub(super) first_key: Bytes,
    /// Those of its encoding. An empty page has none, and only a large entry needs several.
    pub(super) chunks: Vec<ChunkId>,
    /// Shared by the versions that have this page.
    pub(super) block_index: Arc<OnceLock<BlockIndex>>,
}

impl Page {
    /// Returns its encoding, if `snapshot` with `layers` has exactly its entries before `end_key`.
    pub(super) fn read_if_intact(
        &self,
        snapshot: &dyn StoreSnapshot,
        layers: &[&Changes],
        end_key: &Bytes,
    ) -> io::Result<Option<Bytes>> {
        let size = self.chunks.iter().map(|id| id.size as usize).sum();
        let bytes =
            MergedEntries::new(snapshot, layers, &self.first_key, end_key)?.encode_page(size)?;
        Ok((self.chunks == compute_chunk_ids(&bytes)).then(|| bytes.into()))
    }
}

pub(super) fn compute_chunk_ids(bytes: &[u8]) -> Vec<ChunkId> {
    bytes.chunks(MAX_CHUNK_SIZE).map(ChunkId::compute).collect()
}

pub(super) fn encode_entry(key: &[u8], value: Option<&[u8]>, bytes: &mut Vec<u8>) {
    let convert_size = |part: &[u8]| {
        (u32::try_from(part.len()).ok().filter(|&size| size != REMOVAL_SIZE))
            .expect("a key or a value of the embedded store must be smaller than 4 GiB")
    };
    bytes.extend(convert_size(key).to_le_bytes());
    bytes.extend_from_slice(key);
    bytes.extend(value.map_or(REMOVAL_SIZE, convert_size).to_le_bytes());
    bytes.extend_from_slice(value.unwrap_or_default());
}

/// Returns the size of the key, and of the value unless it is removed, if `bytes` starts with a complete entry.
pub(super) fn find_entry_sizes(mut bytes: &[u8]) -> Option<(usize, Option<usize>)> {
    let key_size = bytes.try_get_u32_le().ok()? as usize;
    bytes = bytes.get(key_size..)?;
    match bytes.try_get_u32_le().ok()? {
        REMOVAL_SIZE => Some((key_size, None)),
        size => (size as usize <= bytes.len()).then_some((key_size, Some(size as usize))),
    }
}

/// Removes the first entry from `bytes`. The result shares their memory.
pub(super) fn take_entry(bytes: &mut (impl Buf + AsRef<[u8]>)) -> io::Result<Change> {
    let (key_size, value_size) = find_entry_sizes(bytes.as_ref()).ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidData, "a checkpoint ends within an entry")
    })?;
    bytes.advance(size_of::<u32>());
    let key = bytes.copy_to_bytes(key_size);
    bytes.advance(size_of::<u32>());
    Ok((key, value_size.map(|size| bytes.copy_to_bytes(size))))
}

pub(super) fn decode_entries(mut bytes: Bytes) -> ChangeIterator<'static> {
    Box::new(std::iter::from_fn(move || (!bytes.is_empty()).then(|| take_entry(&mut bytes))))
}

/// Iterates over the verified encoding of a page.
pub(super) fn iter_page_entries(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut take_part = move || {
        let size = bytes.try_get_u32_le().ok()?;
        bytes.split_off(..size as usize)
    };
    std::iter::from_fn(move || take_part().zip(take_part()))
}

/// The newest change of each key in several sorted sequences. It must not be used after an error.
pub(super) struct MergedEntries<'a> {
    /// The next change and the remainder of each sequence that has not ended. The newest is first.
    sources: Vec<(Change, ChangeIterator<'a>)>,
}

impl Iterator for MergedEntries<'_> {
    type Item = io::Result<Change>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_entry().transpose()
    }
}

impl<'a> MergedEntries<'a> {
    /// Returns a range of `snapshot` under `layers`, of which the first is the newest. `start` is below `end`.
    pub(super) fn new(
        snapshot: &'a dyn StoreSnapshot,
        layers: &[&'a Changes],
        start: &Bytes,
        end: &Bytes,
    ) -> io::Result<Self> {
        let stored = snapshot.iter_entries(start, end)?;
        let stored: ChangeIterator<'a> =
            Box::new(stored.map(|entry| entry.map(|(key, value)| (key, Some(value)))));
        Self::from_sources(
            layers.iter().flat_map(|layer| layer.iter_sources(start, end)).chain([stored]),
        )
    }

    /// The first of `iterators` is the newest.
    pub(super) fn from_sources(
        iterators: impl Iterator<Item = ChangeIterator<'a>>,
    ) -> io::Result<Self> {
        let mut sources = Vec::new();
        for mut iterator in iterators {
            sources.extend(iterator.next().transpose()?.map(|change| (change, iterator)));
        }
        Ok(Self { sources })
    }

    /// Returns the next key, and its value unless that is removed.
    pub(super) fn take_entry(&mut self) -> io::Result<Option<Change>> {
        let keys = self.sources.iter().map(|((key, _), _)| key);
        // Among equal keys, this selects the first.
        let Some((index, _)) = keys.enumerate().min_by_key(|&(_, key)| key) else {
            return Ok(None);
        };
        for older_index in (index + 1..self.sources.len()).rev() {
            if self.sources[older_index].0.0 == self.sources[index].0.0 {
                self.advance_source(older_index)?;
            }
        }
        self.advance_source(index).map(Some)
    }

    fn advance_source(&mut self, index: usize) -> io::Result<Change> {
        let (change, iterator) = &mut self.sources[index];
        Ok(match iterator.next().transpose()? {
            Some(next_change) => std::mem::replace(change, next_change),
            None => self.sources.remove(index).0,
        })
    }

    /// Returns the encoding of the present entries. It stops once that exceeds `max_size`.
    fn encode_page(mut self, max_size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(max_size);
        while bytes.len() <= max_size
            && let Some((key, value)) = self.take_entry()?
        {
            value.inspect(|value| encode_entry(&key, Some(value), &mut bytes));
        }
        Ok(bytes)
    }
}
