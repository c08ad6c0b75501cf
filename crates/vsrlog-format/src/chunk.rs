//! The names of chunks and of checkpoints, as messages and the superblock contain them.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::entry::LogHead;
use crate::history::ViewRun;
use crate::types::OpNumber;

/// The largest chunk, in bytes.
pub const MAX_CHUNK_SIZE: usize = 1 << 20;
/// The last bytes of the `hash` of a [`ChunkId`] that names a segment of the history.
pub const SEGMENT_MARKER: [u8; 8] = *b"\xffsegment";

/// The name of a chunk. The default value names no chunk.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct ChunkId {
    /// The BLAKE3 hash of the content.
    pub hash: [u8; 32],
    /// The size of the content in bytes, from 0 to [`MAX_CHUNK_SIZE`].
    pub size: u64,
}

impl ChunkId {
    /// Returns the first 8 bytes of the hash, which tell chunks apart unless an attacker has chosen them.
    #[doc(hidden)]
    pub fn get_hash_prefix(&self) -> u64 {
        u64::from_le_bytes(self.hash.as_chunks().0[0])
    }

    /// Returns whether this names a segment of the history. Such a name is no hash of the content alone,
    /// and its size may exceed [`MAX_CHUNK_SIZE`].
    pub fn is_segment(&self) -> bool {
        self.hash[24..] == SEGMENT_MARKER
    }

    /// Computes the name of the chunk with content `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self { hash: blake3::hash(bytes).into(), size: bytes.len() as u64 }
    }
}

impl fmt::Display for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from(self.hash).to_hex()[..16])
    }
}

impl fmt::Debug for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ChunkId({self}, {} bytes)", self.size)
    }
}

/// Identifies a checkpoint. The default value, at op 0, stands for the initial state.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct CheckpointDescriptor {
    /// The `Checkpoint` entry, which is the last one that the state includes.
    pub head: LogHead,
    /// The op of the `ViewStart` entry of `head.view`.
    pub view_start_op: OpNumber,
    /// The root chunk of the manifest.
    pub manifest: ChunkId,
}

impl CheckpointDescriptor {
    /// Returns the root chunk of the manifest, or `None` for the initial state.
    pub fn find_manifest(&self) -> Option<ChunkId> {
        (self.head.op != OpNumber(0)).then_some(self.manifest)
    }

    /// Returns the whole view history of a log that starts at this checkpoint.
    pub fn get_view_run(&self) -> ViewRun {
        ViewRun { first_op: self.view_start_op, epoch: self.head.epoch, view: self.head.view }
    }
}
