//! Reads the ordinary chunks and the history chunks of one checkpoint through one interface.

use std::ops::{Range, RangeInclusive};

use vsrlog::chunks::HistoryChunk;
use vsrlog::{Bytes, Checkpoint, CheckpointError, History};

#[derive(Clone, Copy)]
pub(in crate::ledger) enum StoredChunk {
    Ordinary { key: u128, size: usize },
    History(HistoryChunk),
}

impl StoredChunk {
    pub(in crate::ledger) fn get_key(self) -> u128 {
        match self {
            Self::Ordinary { key, .. } => key,
            Self::History(chunk) => chunk.get_key(),
        }
    }

    pub(in crate::ledger) fn get_size(self) -> usize {
        match self {
            Self::Ordinary { size, .. } => size,
            Self::History(chunk) => chunk.get_size(),
        }
    }
}

pub(in crate::ledger) struct ChunkSource {
    pub(in crate::ledger) checkpoint: Checkpoint,
    /// All of the checkpoint's history, or its resident part.
    pub(in crate::ledger) history: History,
}

impl ChunkSource {
    pub(in crate::ledger) fn list_ordinary_chunks(
        &self,
        keys: RangeInclusive<u128>,
    ) -> Vec<StoredChunk> {
        let chunks = self.checkpoint.iter_chunks(keys);
        chunks.map(|(key, size)| StoredChunk::Ordinary { key, size }).collect()
    }

    pub(in crate::ledger) fn iter_history_chunks(
        &self,
        keys: RangeInclusive<u128>,
    ) -> impl Iterator<Item = Result<StoredChunk, CheckpointError>> {
        self.history.iter_chunks(keys).map(|chunk| chunk.map(StoredChunk::History))
    }

    /// Reads a range of each of several chunks, in at most one call to the store for each class of chunk.
    pub(in crate::ledger) fn read_ranges(
        &self,
        ranges: &[(StoredChunk, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let (mut ordinary_ranges, mut history_ranges) = (Vec::new(), Vec::new());
        for (chunk, range) in ranges.iter().cloned() {
            match chunk {
                StoredChunk::Ordinary { key, .. } => ordinary_ranges.push((key, range)),
                StoredChunk::History(chunk) => history_ranges.push((chunk, range)),
            }
        }
        let (mut ordinary_bytes, mut history_bytes) = Default::default();
        if !ordinary_ranges.is_empty() {
            ordinary_bytes = self.checkpoint.read_ranges(&ordinary_ranges)?.into_iter();
        }
        if !history_ranges.is_empty() {
            history_bytes = self.history.read_ranges(&history_ranges)?.into_iter();
        }
        let take_bytes = |(chunk, _): &(StoredChunk, _)| match chunk {
            StoredChunk::Ordinary { .. } => ordinary_bytes.next(),
            StoredChunk::History(_) => history_bytes.next(),
        };
        Ok(ranges.iter().filter_map(take_bytes).collect())
    }

    pub(in crate::ledger) fn read_chunks(
        &self,
        chunks: &[StoredChunk],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let ranges: Vec<_> = chunks.iter().map(|&chunk| (chunk, 0..chunk.get_size())).collect();
        self.read_ranges(&ranges)
    }
}
