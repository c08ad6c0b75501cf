//! Performs the replica's commands on the chunk store, in order.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_format::entry::Body;
use vsrlog_format::types::ReplicaId;

use super::ChunkId;
use super::manifest::Manifest;
use super::store::{CheckpointError, ChunkStore};
use crate::history_store::{ChunkIdExt, SegmentSources, SegmentTransfer, TieredStore};

/// Fetched chunks are synced after this many bytes, which bounds what a crash makes a transfer repeat.
const SYNC_INTERVAL_BYTES: u64 = 64 << 20;

/// An instruction from the replica. Each is answered by one [`ChunkEvent`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ChunkCommand {
    /// Reads chunk `id` for `replica`.
    Serve { replica: ReplicaId, id: ChunkId },
    /// Stores `bytes` from a peer if they are chunk `id`, and syncs them at once if `is_repair`.
    Store { id: ChunkId, bytes: Bytes, is_repair: bool },
    /// Reads chunk `id`, which no peer has supplied, in case its read error was transient.
    Reread { id: ChunkId },
    /// Finds the chunks that the checkpoint with root `manifest` lacks, and then the block ranges of its
    /// segments of which `sources` hold too few copies. Syncs if there are none.
    ListMissing { manifest: ChunkId, sources: SegmentSources },
    /// Frees every chunk outside the checkpoints with these roots. Nothing is freed if a `required`
    /// manifest is unreadable; an unreadable `optional` one is ignored.
    Collect { required: Vec<ChunkId>, optional: Vec<ChunkId> },
    /// Reads the chunk that follows `previous`, in the order of their names, in the checkpoint with
    /// root `manifest`.
    Scrub { manifest: ChunkId, previous: ChunkId },
}

/// A report for `Replica::handle_chunk_event`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ChunkEvent {
    /// The content of chunk `id`, if it is here and intact. It `is_damaged` if it is here and unreadable.
    Served { replica: ReplicaId, id: ChunkId, body: Option<Body>, is_damaged: bool },
    /// Whether chunk `id` was stored.
    Stored { id: ChunkId, is_stored: bool },
    /// Whether chunk `id` is here after all.
    Reread { id: ChunkId, is_intact: bool },
    /// The chunks to fetch next, or `None` if the command must be repeated. `total_bytes` is the size of the
    /// checkpoint, which is known once the whole manifest is here.
    /// Segments of `later_bytes` may have to follow the missing block ranges.
    Listed {
        manifest: ChunkId,
        missing: Option<Vec<ChunkId>>,
        total_bytes: Option<u64>,
        later_bytes: u64,
    },
    /// The collection ended. It was skipped if it found a `damaged` chunk.
    Collected { damaged: Option<ChunkId> },
    /// The chunk of `manifest` that was read, unless the pass has ended, and one that is `damaged`.
    Scrubbed { manifest: ChunkId, id: Option<ChunkId>, damaged: Option<ChunkId> },
    /// Answers no command: a reader lacks this chunk or block range, and waits for it for a limited time.
    Damaged(ChunkId),
    /// The disk failed, or a manifest is invalid. The replica stops with this message.
    Failed(String),
}

/// Serves, stores, scrubs and frees chunks.
pub struct ChunkWorker {
    store: Arc<dyn ChunkStore>,
    segments: SegmentTransfer,
    unsynced_bytes: u64,
    /// The root and the chunks of the checkpoint that is being scrubbed.
    scrubbed: (ChunkId, BTreeSet<ChunkId>),
}

impl ChunkWorker {
    /// Creates a worker for `store`, which is `tiers` or passes its calls to it.
    pub fn new(store: Arc<dyn ChunkStore>, tiers: Arc<TieredStore>) -> Self {
        Self {
            store,
            segments: SegmentTransfer::new(tiers),
            unsynced_bytes: 0,
            scrubbed: Default::default(),
        }
    }

    /// Performs `command`.
    pub fn handle_command(&mut self, command: ChunkCommand) -> ChunkEvent {
        self.perform_command(command).unwrap_or_else(ChunkEvent::Failed)
    }

    fn perform_command(&mut self, command: ChunkCommand) -> Result<ChunkEvent, String> {
        Ok(match command {
            // A segment exceeds the size of a message, and is served in block ranges.
            ChunkCommand::Serve { replica, id } if id.is_segment() => {
                ChunkEvent::Served { replica, id, body: None, is_damaged: false }
            }
            ChunkCommand::Serve { replica, id } => {
                let is_stored = !id.is_block_range() && self.store.contains_chunk(id);
                let result = match id.is_block_range() {
                    true => self.segments.store.read_surviving_blocks(id),
                    false => self.store.read_chunk(id),
                };
                let body = separate_fatal(result)?.ok().map(Body::new);
                ChunkEvent::Served { replica, id, is_damaged: is_stored && body.is_none(), body }
            }
            ChunkCommand::Reread { id } => {
                ChunkEvent::Reread { id, is_intact: separate_fatal(self.verify_chunk(id))?.is_ok() }
            }
            ChunkCommand::Store { id, bytes, is_repair } => {
                let is_valid = id.matches_bytes(&bytes);
                let is_stored =
                    is_valid && separate_fatal(self.store_chunk(id, &bytes, is_repair))?.is_ok();
                ChunkEvent::Stored { id, is_stored }
            }
            ChunkCommand::ListMissing { manifest, sources } => {
                match separate_fatal(self.list_missing(manifest, &sources))? {
                    Ok((missing, total_bytes)) => {
                        let later_bytes = std::mem::take(&mut self.segments.later_bytes);
                        ChunkEvent::Listed { manifest, missing, total_bytes, later_bytes }
                    }
                    Err(damaged) => ChunkEvent::Listed {
                        manifest,
                        missing: damaged.map(|id| vec![id]),
                        total_bytes: None,
                        later_bytes: 0,
                    },
                }
            }
            ChunkCommand::Collect { required, optional } => ChunkEvent::Collected {
                damaged: separate_fatal(self.collect_chunks(&required, &optional))?.err().flatten(),
            },
            ChunkCommand::Scrub { manifest, previous } => {
                match separate_fatal(self.find_next_chunk(manifest, previous))? {
                    Ok(Some(id)) => {
                        let damaged = separate_fatal(self.verify_chunk(id))?.err().flatten();
                        ChunkEvent::Scrubbed { manifest, id: Some(id), damaged }
                    }
                    result => {
                        ChunkEvent::Scrubbed { manifest, id: None, damaged: result.err().flatten() }
                    }
                }
            }
        })
    }

    /// Fails also for a chunk that can be read only from memory, because the disk has no space for it.
    fn verify_chunk(&self, id: ChunkId) -> Result<(), CheckpointError> {
        self.store.read_chunk(id)?;
        let is_on_disk = id.is_block_range() || self.store.contains_chunk(id);
        is_on_disk.then_some(()).ok_or(CheckpointError::Unavailable(id))
    }

    fn store_chunk(
        &mut self,
        id: ChunkId,
        bytes: &[u8],
        is_repair: bool,
    ) -> Result<(), CheckpointError> {
        if id.is_block_range() && !is_repair {
            return self.segments.store.write_transferred_block_range(id, bytes);
        }
        self.store.write_chunk(id, bytes)?;
        if id.is_block_range() {
            return Ok(());
        }
        self.unsynced_bytes += id.size;
        if is_repair || self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.store.sync_chunks()?;
            self.unsynced_bytes = 0;
        }
        Ok(())
    }

    fn list_missing(
        &mut self,
        root: ChunkId,
        sources: &SegmentSources,
    ) -> Result<(Option<Vec<ChunkId>>, Option<u64>), CheckpointError> {
        // An import of the checkpoint overwrites the embedded store, so it must not depend on that.
        let external = self.store.find_external_store();
        let is_missing = |&id: &ChunkId| {
            !self.store.contains_chunk(id)
                || external.is_some_and(|store| store.is_only_external(id))
        };
        let (mut missing, history, _) = Manifest::load_root(&*self.store, root)?;
        missing.retain(is_missing);
        if !missing.is_empty() {
            return Ok((Some(missing), None));
        }
        let chunks: BTreeSet<ChunkId> =
            Manifest::load_from(&*self.store, root)?.iter_chunks().collect();
        missing.extend(chunks.iter().copied().filter(is_missing));
        let total_bytes = Some(chunks.iter().map(|id| id.size).sum());
        if missing.is_empty() {
            self.store.sync_chunks()?;
            return Ok((self.segments.list_missing(&history, sources)?, total_bytes));
        }
        Ok((Some(missing), total_bytes))
    }

    fn collect_chunks(
        &self,
        required: &[ChunkId],
        optional: &[ChunkId],
    ) -> Result<(), CheckpointError> {
        let (mut retained, external) = (BTreeSet::new(), self.store.find_external_store());
        for root in required.iter().chain(optional) {
            if retained.contains(root) {
                continue;
            }
            match Manifest::load_from(&*self.store, *root) {
                Ok(manifest) if external.is_some_and(|store| store.has_source(&manifest)) => {
                    retained.extend(manifest.iter_stored_chunks())
                }
                Ok(manifest) => retained.extend(manifest.iter_chunks()),
                Err(CheckpointError::Unavailable(_)) if !required.contains(root) => {}
                Err(error) => return Err(error),
            }
        }
        self.store.retain_chunks(&retained)
    }

    fn find_next_chunk(
        &mut self,
        root: ChunkId,
        previous: ChunkId,
    ) -> Result<Option<ChunkId>, CheckpointError> {
        if self.scrubbed.0 != root {
            self.scrubbed =
                (root, Manifest::load_from(&*self.store, root)?.iter_chunks().collect());
        }
        Ok(self.scrubbed.1.range(previous..).copied().find(|&id| id != previous))
    }
}

/// Moves a fatal error to the outer result. The inner error is the damaged chunk, or `None` if no
/// chunk is damaged.
fn separate_fatal<T>(
    result: Result<T, CheckpointError>,
) -> Result<Result<T, Option<ChunkId>>, String> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(CheckpointError::Unavailable(id)) => Ok(Err(Some(id))),
        Err(CheckpointError::DiskFull | CheckpointError::Cancelled) => Ok(Err(None)),
        Err(CheckpointError::Fatal(message)) => Err(message),
    }
}
