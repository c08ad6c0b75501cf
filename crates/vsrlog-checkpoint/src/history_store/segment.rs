//! The names of segments, and their encoding as [blocks](crate::checkpoint::block).
//!
//! A segment, and a *block range* of one, can be named by a [`ChunkId`] whose last 8 bytes are a marker. The
//! stores and the messages of chunks therefore serve the history too.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vsrlog_format::chunk::SEGMENT_MARKER;
use vsrlog_format::history_summary::Lineage;

use crate::checkpoint::ChunkId;
use crate::checkpoint::block::{
    BLOCK_SIZE, PAYLOAD_SIZE, compute_block_checksum, count_chunk_blocks, decode_block,
};

/// The name of a segment of the history.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// The position in the history, from 0 and below 2^48.
    pub number: u64,
    /// The first 8 bytes of the BLAKE3 hash of the content, and 8 bytes that hash the ids of all earlier
    /// segments and the content. Histories with one equal id are therefore equal up to there.
    pub hash: [u8; 16],
    /// The size of the content in bytes.
    pub size: usize,
}

impl SegmentId {
    /// Returns the identity of the history up to and including this segment.
    pub(super) fn get_lineage(self) -> Lineage {
        let hash = u64::from_le_bytes(std::array::from_fn(|index| self.hash[8 + index]));
        Lineage { segment_count: self.number + 1, hash }
    }

    /// Computes the name of the segment with `content` that follows `previous`.
    pub(super) fn compute(previous: Option<Self>, content: &[u8]) -> Self {
        let content_hash = blake3::hash(content);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&previous.unwrap_or_default().hash).update(content_hash.as_bytes());
        let mut hash = [0; 16];
        hash[..8].copy_from_slice(&content_hash.as_bytes()[..8]);
        hash[8..].copy_from_slice(&hasher.finalize().as_bytes()[..8]);
        Self { number: previous.map_or(0, |id| id.number + 1), hash, size: content.len() }
    }

    /// Returns whether `content` is that of this segment.
    pub fn matches_content(self, content: &[u8]) -> bool {
        content.len() == self.size && blake3::hash(content).as_bytes()[..8] == self.hash[..8]
    }

    /// Returns the name under which a [`ChunkStore`](crate::checkpoint::ChunkStore) holds the segment.
    pub fn to_chunk_id(self) -> ChunkId {
        let mut hash = [0; 32];
        hash[..16].copy_from_slice(&self.hash);
        hash[16..22].copy_from_slice(&self.number.to_le_bytes()[..6]);
        hash[24..].copy_from_slice(&SEGMENT_MARKER);
        ChunkId { hash, size: self.size as u64 }
    }

    /// Reverses [`SegmentId::to_chunk_id`]. Returns `None` for an ordinary chunk.
    pub fn from_chunk_id(id: ChunkId) -> Option<Self> {
        id.is_segment().then(|| Self::parse_name(id))
    }

    /// Reads the fields of the name of a segment or of a block range.
    pub(super) fn parse_name(id: ChunkId) -> Self {
        let mut number = [0; 8];
        number[..6].copy_from_slice(&id.hash[16..22]);
        Self {
            number: u64::from_le_bytes(number),
            hash: std::array::from_fn(|index| id.hash[index]),
            size: id.size as usize,
        }
    }

    /// Returns the size of the segment's file, and of its object in the archive.
    pub fn get_object_size(self) -> u64 {
        count_chunk_blocks(self.to_chunk_id()) * BLOCK_SIZE as u64
    }

    /// Returns the object of this segment, whose content is `content`.
    pub fn encode_object(self, content: &[u8]) -> Vec<u8> {
        self.encode_blocks(content, 0..self.get_object_size() as usize / BLOCK_SIZE)
    }

    /// Returns the blocks of that object at `indexes`.
    pub(super) fn encode_blocks(self, content: &[u8], indexes: Range<usize>) -> Vec<u8> {
        let (id, mut bytes) = (self.to_chunk_id(), Vec::with_capacity(indexes.len() * BLOCK_SIZE));
        for index in indexes {
            bytes.extend(compute_block_checksum(id, content, index));
            bytes.extend_from_slice(
                &content[index * PAYLOAD_SIZE..content.len().min((index + 1) * PAYLOAD_SIZE)],
            );
            bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        }
        bytes
    }

    /// Returns the content of `object`, unless that is damaged or belongs to another segment.
    pub fn decode_object(self, object: &[u8]) -> Option<Bytes> {
        let (id, mut content) = (self.to_chunk_id(), Vec::with_capacity(object.len()));
        for (index, block) in object.as_chunks().0.iter().enumerate() {
            content.extend_from_slice(decode_block(id, index, block)?);
        }
        content.truncate(self.size);
        (object.len() as u64 == self.get_object_size() && self.matches_content(&content))
            .then(|| content.into())
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012x}-{:032x}", self.number, u128::from_be_bytes(self.hash))
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SegmentId({self}, {} bytes)", self.size)
    }
}
