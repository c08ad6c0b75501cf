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

mod backend;
pub mod block;
mod checkpointer;
mod comparison;
mod external;
mod manifest;
mod mirror;
mod reader;
mod section;
mod spill_file;
mod store;
mod worker;
mod writer;

pub use backend::{Entries, KeyValueStore, MemoryStore, StoreSnapshot};
pub use checkpointer::{CheckpointJob, Checkpointer, CheckpointerEvent};
pub use comparison::{StateComparison, ValueWithoutOrder};
pub use external::ChunkSource;
pub use external::{ChunkSources, ExternalChunkStore, StoreOpener};
pub use manifest::Manifest;
pub use manifest::Section;
pub(crate) use manifest::check_chunk_size;
pub use mirror::MirroredChunkStore;
pub use reader::Checkpoint;
pub use spill_file::{SpillFile, SpillFileFactory};
pub use store::{CheckpointError, ChunkStore, MemoryChunkStore};
pub use vsrlog_format::chunk::{CheckpointDescriptor, ChunkId, MAX_CHUNK_SIZE};
pub use worker::{ChunkCommand, ChunkEvent, ChunkWorker};
pub use writer::{CheckpointWriter, Snapshot, capture_value, capture_value_with_comparison};
