//! Write access to the next checkpoint, for state machines.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_format::format::{CURRENT_FORMAT, SIXTH_FORMAT};
use vsrlog_value::{SetEncoding, StateDigests, compute_state_digests};

use super::ChunkId;
use super::comparison::{StateComparison, ValueWithoutOrder};
use super::manifest::{Manifest, Section, store_bytes, store_pinned_bytes};
use super::reader::Checkpoint;
use super::store::CheckpointError;
use crate::history_store::HistoryWriter;

/// The state of a state machine at one op, or its changes since the previous checkpoint.
///
/// It is written on a background thread while later requests are applied. A closure with the
/// signature of [`Snapshot::write_to`] is a snapshot.
pub trait Snapshot: Send {
    /// Writes the state. Every replica must write the same bytes under the same keys, apart from what
    /// [`CheckpointWriter::set_comparison`] allows.
    ///
    /// It may be called again with a new `writer`, after an error or after a success whose save has
    /// stalled. Each call must start from the beginning and write the same state.
    fn write_to(&mut self, writer: &mut CheckpointWriter<'_>) -> Result<(), CheckpointError>;
}

impl<F: FnMut(&mut CheckpointWriter<'_>) -> Result<(), CheckpointError> + Send> Snapshot for F {
    fn write_to(&mut self, writer: &mut CheckpointWriter<'_>) -> Result<(), CheckpointError> {
        self(writer)
    }
}

/// Returns a snapshot that consists of `value`, which [`Checkpoint::read_value`] reads back.
///
/// Its serialization must be deterministic. A `HashMap` or a `HashSet` is stored in a fixed order, unless
/// `flatten`, `into` or `with` hides its type.
/// It is verified and compared as by [`CheckpointWriter::write_value_with_comparison`].
pub fn capture_value_with_comparison<T>(value: T, comparison: StateComparison) -> Box<dyn Snapshot>
where
    T: PartialEq + Serialize + DeserializeOwned + Send + 'static,
{
    Box::new(move |writer: &mut CheckpointWriter<'_>| {
        writer.write_value_with_comparison(&value, comparison)
    })
}

/// Like [`capture_value_with_comparison`], for a value that needs no comparison to be selected.
pub fn capture_value<T>(value: T) -> Box<dyn Snapshot>
where
    T: ValueWithoutOrder + PartialEq + Serialize + DeserializeOwned + Send + 'static,
{
    Box::new(move |writer: &mut CheckpointWriter<'_>| writer.write_value(&value))
}

/// The next checkpoint. It starts with everything that the previous one holds, at no cost.
pub struct CheckpointWriter<'a> {
    previous: &'a Checkpoint,
    pub(super) manifest: Manifest,
    pub(crate) history: HistoryWriter,
    format: u32,
    pub(super) comparison: StateComparison,
    /// The digests of the value that `write_value` has written.
    pub(super) value_digests: Option<StateDigests>,
    /// It is stored last, because the comparison decides whether the checkpoint can have one.
    /// The keys that only one snapshot may change, and the chunks that it has left there.
    reservations: Vec<(RangeInclusive<u128>, ChunkIds)>,
}

type ChunkIds = BTreeMap<u128, ChunkId>;

fn list_chunk_ids(manifest: &Manifest, keys: &RangeInclusive<u128>) -> ChunkIds {
    let entries = (Section::Chunks, *keys.start())..=(Section::Chunks, *keys.end());
    manifest.entries.range(entries).map(|(&(_, key), &id)| (key, id)).collect()
}

impl<'a> CheckpointWriter<'a> {
    /// Begins the checkpoint after `previous`, in the same store.
    pub fn new(previous: &'a Checkpoint) -> Self {
        let history = HistoryWriter::new(previous.get_resident_history());
        Self {
            previous,
            manifest: Manifest::clone(&previous.manifest),
            history,
            format: CURRENT_FORMAT,
            // It is exact for a `ValueWithoutOrder`, and gives the digest that earlier checkpoints have.
            comparison: StateComparison::UnorderedValue,
            value_digests: None,
            reservations: Vec::new(),
        }
    }

    /// Returns the format at the checkpoint's op.
    pub fn get_format(&self) -> u32 {
        self.format
    }

    /// Selects the format. A replica does that before it passes the writer to a snapshot.
    pub fn set_format(&mut self, format: u32) {
        self.format = format;
    }

    /// Returns the previous checkpoint, which this writer does not change.
    pub fn get_previous(&self) -> &'a Checkpoint {
        self.previous
    }

    /// Replaces the checkpoint's value, which may have any size. It is stored with the names of its
    /// fields and variants, and is deserialized once to prove that it restores to an equal value.
    /// So the `PartialEq` of `T` must ignore a cache that has `#[serde(skip)]`, and should compare floats with
    /// `total_cmp`: a value with a NaN is refused unless its layout proves that all of it is serialized.
    ///
    /// It passes `comparison` to [`set_comparison`](Self::set_comparison).
    pub fn write_value_with_comparison<T: PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        value: &T,
        comparison: StateComparison,
    ) -> Result<(), CheckpointError> {
        self.set_comparison(comparison);
        let encoding =
            if self.format >= SIXTH_FORMAT { SetEncoding::Sorted } else { SetEncoding::Tagged };
        self.write_comparable_value(value, encoding)?;
        if self.format >= SIXTH_FORMAT {
            self.value_digests = compute_state_digests(value);
        }
        Ok(())
    }

    /// Like [`write_value_with_comparison`](Self::write_value_with_comparison), for a value that needs no comparison
    /// to be selected.
    pub fn write_value<T: ValueWithoutOrder + PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        value: &T,
    ) -> Result<(), CheckpointError> {
        self.write_value_with_comparison(value, self.comparison)
    }

    /// Adds or replaces the chunk under `key`. `bytes` has at most [`MAX_CHUNK_SIZE`](super::MAX_CHUNK_SIZE)
    /// bytes.
    pub fn write_chunk(&mut self, key: u128, bytes: &[u8]) -> Result<(), CheckpointError> {
        let id = store_bytes(&*self.previous.store, bytes)?;
        self.manifest.entries.insert((Section::Chunks, key), id);
        Ok(())
    }

    /// Does the same, and keeps `bytes` in memory as long as the chunk exists, so that the replica can
    /// repair it without a peer. Use it for the chunks that `restore` reads with
    /// [`Checkpoint::read_pinned_chunk`].
    pub fn write_pinned_chunk(&mut self, key: u128, bytes: Bytes) -> Result<(), CheckpointError> {
        let id = store_pinned_bytes(&*self.previous.store, bytes)?;
        self.manifest.entries.insert((Section::Chunks, key), id);
        Ok(())
    }

    /// Removes the chunk under `key`, if there is one.
    pub fn remove_chunk(&mut self, key: u128) {
        self.manifest.entries.remove(&(Section::Chunks, key));
    }

    /// Lets only `write_chunks` change the chunks under `key_ranges`. Any other change there fails the checkpoint, so a
    /// wrapper cannot store a chunk that this state machine would later misread or remove.
    pub fn write_reserved_chunks(
        &mut self,
        key_ranges: &[RangeInclusive<u128>],
        write_chunks: impl FnOnce(&mut Self) -> Result<(), CheckpointError>,
    ) -> Result<(), CheckpointError> {
        for keys in key_ranges {
            self.check_reservation(keys, &list_chunk_ids(&self.previous.manifest, keys))?;
        }
        write_chunks(self)?;
        let reserve_keys =
            |keys: &RangeInclusive<u128>| (keys.clone(), list_chunk_ids(&self.manifest, keys));
        self.reservations.extend(key_ranges.iter().map(reserve_keys));
        Ok(())
    }

    fn check_reservation(
        &self,
        keys: &RangeInclusive<u128>,
        expected: &ChunkIds,
    ) -> Result<(), CheckpointError> {
        let actual = list_chunk_ids(&self.manifest, keys);
        match actual.keys().chain(expected.keys()).find(|key| actual.get(key) != expected.get(key))
        {
            Some(key) => Err(CheckpointError::Fatal(format!(
                "a wrapper has changed the chunk under the key {key:#x}, but the inner state machine reserves the keys {:#x} to {:#x}",
                keys.start(),
                keys.end()
            ))),
            None => Ok(()),
        }
    }

    /// Stores the manifest, makes every chunk durable, and returns the checkpoint and its root.
    pub fn finish_checkpoint(mut self) -> Result<(Checkpoint, ChunkId), CheckpointError> {
        self.reservations.iter().try_for_each(|(keys, ids)| self.check_reservation(keys, ids))?;
        let store = Arc::clone(&self.previous.store);
        self.apply_comparison();
        self.manifest.history = self.history.finish_history()?;
        let root = self.manifest.save_to(&*store)?;
        store.sync_chunks()?;
        Ok((self.previous.with_manifest(Arc::new(self.manifest)), root))
    }
}
