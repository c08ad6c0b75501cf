//! Checkpoints: the applied state at one op, as immutable chunks that are named by their hashes.
//!
//! A checkpoint maps keys to chunks, and starts as a copy of the previous one, so a state machine
//! writes only what changed. Its [`Manifest`] is stored in chunks too; the hash of the manifest's
//! root therefore names the whole state, and any replica that holds a chunk can supply it.
//!
//! A `Checkpoint` entry makes every replica capture a [`Snapshot`] at the same op. Two workers, each
//! meant for its own thread, do the I/O over a [`ChunkStore`]: the [`Checkpointer`] turns snapshots
//! into checkpoints, and the [`ChunkWorker`] serves, stores, scrubs and frees chunks. The replica
//! decides when.

pub mod block;
mod checkpointer;
mod comparison;
mod external;
mod manifest;
mod mirror;
mod reader;
mod section;
mod store;
mod worker;
mod writer;

pub use checkpointer::{CheckpointJob, Checkpointer, CheckpointerEvent};
pub use comparison::{StateComparison, ValueWithoutOrder};
pub(crate) use external::ChunkSource;
pub use external::{ChunkSources, ExternalChunkStore, StoreOpener};
pub use manifest::Manifest;
pub(crate) use manifest::{Section, check_chunk_size};
pub use mirror::MirroredChunkStore;
pub use reader::Checkpoint;
use serde::{Deserialize, Serialize};
pub use store::{CheckpointError, ChunkId, ChunkStore, MAX_CHUNK_SIZE, MemoryChunkStore};
pub use worker::{ChunkCommand, ChunkEvent, ChunkWorker};
pub use writer::{CheckpointWriter, Snapshot, capture_value, capture_value_with_comparison};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::entry::LogHead;
use crate::history::ViewRun;
use crate::types::OpNumber;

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
