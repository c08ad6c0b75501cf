//! Pages, sets of changes, and their encoding.
//!
//! Both are a sequence of entries in ascending order: the key's size (4), the key, the value's size (4) and the value. A
//! removed key has the size `u32::MAX`.

use std::collections::{BTreeMap, btree_map};
use std::io;
use std::iter::Peekable;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};

use super::block::BlockIndex;
use super::{Entries, StoreSnapshot};
use crate::checkpoint::{ChunkId, MAX_CHUNK_SIZE};

const REMOVAL_SIZE: u32 = u32::MAX;

/// New values, and `None` for removed keys.
pub(super) type Changes = BTreeMap<Bytes, Option<Bytes>>;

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

/// The result shares the memory of `bytes`.
pub(super) fn decode_entries(mut bytes: Bytes) -> io::Result<Changes> {
    let take_part = |bytes: &mut Bytes| match bytes.try_get_u32_le() {
        Ok(REMOVAL_SIZE) => Ok(None),
        Ok(size) if size as usize <= bytes.len() => Ok(Some(bytes.split_to(size as usize))),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a checkpoint ends within an entry")),
    };
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        entries.push((take_part(&mut bytes)?.unwrap_or_default(), take_part(&mut bytes)?));
    }
    Ok(Changes::from_iter(entries))
}

/// Iterates over the verified encoding of a page.
pub(super) fn iter_page_entries(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut take_part = move || {
        let size = bytes.try_get_u32_le().ok()?;
        bytes.split_off(..size as usize)
    };
    std::iter::from_fn(move || take_part().zip(take_part()))
}

/// A range of a snapshot under layers of changes.
pub(super) struct MergedEntries<'a> {
    stored: Entries<'a>,
    next_stored: Option<(Bytes, Bytes)>,
    layers: Vec<Peekable<btree_map::Range<'a, Bytes, Option<Bytes>>>>,
}

impl<'a> MergedEntries<'a> {
    /// The first of `layers` is the newest. `start` is below `end`.
    pub(super) fn new(
        snapshot: &'a dyn StoreSnapshot,
        layers: &[&'a Changes],
        start: &Bytes,
        end: &Bytes,
    ) -> io::Result<Self> {
        let mut stored = snapshot.iter_entries(start, end)?;
        let layers =
            layers.iter().map(|layer| layer.range::<Bytes, _>(start..end).peekable()).collect();
        Ok(Self { next_stored: stored.next().transpose()?, stored, layers })
    }

    /// Returns the next key, and its value unless a layer has removed it.
    pub(super) fn take_entry(&mut self) -> io::Result<Option<(Bytes, Option<Bytes>)>> {
        let changes = self.layers.iter_mut().filter_map(|layer| layer.peek().copied());
        let change = changes.min_by_key(|&(key, _)| key);
        let is_due = |(key, _): &mut (Bytes, Bytes)| change.is_none_or(|(other, _)| *key <= *other);
        if let Some((key, value)) = self.next_stored.take_if(is_due) {
            self.next_stored = self.stored.next().transpose()?;
            if change.is_none_or(|(other, _)| key < *other) {
                return Ok(Some((key, Some(value))));
            }
        }
        let Some((key, value)) = change else { return Ok(None) };
        for layer in &mut self.layers {
            layer.next_if(|&(other, _)| other == key);
        }
        Ok(Some((key.clone(), value.clone())))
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
