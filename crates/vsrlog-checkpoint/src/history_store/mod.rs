//! The *history*: a state machine's immutable chunks, of unbounded number.
//!
//! Each checkpoint appends its new chunks to numbered, immutable *segments*, which are the same on every
//! replica. The checkpoint itself holds only the [root](HistoryRoot) of two trees, whose other nodes are
//! in the segments too: one finds a chunk by its key, and one lists the segments. So no checkpoint, restart
//! or table in memory grows with the history.
//!
//! Each chunk has a *stamp*, which roughly rises over time. Two thresholds on stamps divide the history,
//! and with it the sequence of segments, into a deleted, a released and a *resident* part. Applying requests
//! and writing checkpoints read only the resident part, which never moves to the archive.
//!
//! Where a segment is differs between replicas. The [`TieredStore`] finds it on the local disk, at a peer or in
//! the [`Archive`], and [`HistoryWorker`]s move it between them in the background.

mod archive;
mod archive_tasks;
mod block_range;
mod copy_check;
mod index;
mod inventory;
mod local_tasks;
mod node_cache;
mod reader;
mod restored;
mod segment;
mod segment_table;
mod staging;
mod store;
#[cfg(test)]
mod tests;
mod transfer;
mod verification;
mod worker;
mod writer;

pub use archive::{Archive, ArchiveError};
pub use block_range::ChunkIdExt;
pub use copy_check::{CopyCheck, IntactCopy};
pub use index::{HistoryLimits, HistoryRoot};
pub(crate) use node_cache::NodeCache;
pub use reader::{History, HistoryChunk};
pub use segment::SegmentId;
pub use staging::STAGED_FILE_FLAG;
pub use store::{INVENTORY_FILE_NUMBER, PaceFn, SegmentFiles, SpaceRelease, TieredStore};
pub use transfer::SegmentSources;
pub(crate) use transfer::SegmentTransfer;
pub use verification::HistoryVerification;
pub use vsrlog_format::history_summary::{HistorySummary, Lineage, PackedHistorySummary};
pub use worker::StepOutcome;
pub use worker::{HistoryCommand, HistoryEvent, HistoryStatus, HistoryWorker, HistoryWorkerId};
pub(crate) use writer::HistoryWriter;
