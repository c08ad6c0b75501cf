//! Read-only access to a data directory, for verification and backups.
//!
//! A running replica changes its directory during the read. Nothing that it has synced changes until it
//! is recycled, and recycled blocks fail their checksums, so such a read finds right data or reports it
//! as damaged. The caller then reads again.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkStore};
use vsrlog_checkpoint::history_store::SegmentFiles;
use vsrlog_format::digest::ResultRecord;
use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::types::StateMachineName;

use crate::chunks::DiskChunkStore;
use crate::disk::Disk;
use crate::error::StorageError;
use crate::history_files::HistoryFiles;
use crate::iterator::LogIterator;
use crate::open::list_storage_files;
use crate::options::ReplicaIdentity;
use crate::recovery::{finish_recovery, list_segments};
use crate::scan::scan_log;
use crate::superblock::{Superblock, SuperblockFiles};
use crate::usage::find_log_end;

/// A replica writes the two files of its superblock in the order in which they are read, so one read can
/// find both of them torn.
const SUPERBLOCK_ATTEMPT_COUNT: usize = 3;

/// The superblock and the chunks of a data directory. Opening it reads no log and no content.
pub struct DirectoryMetadata {
    /// The owner, unless every copy of the superblock is damaged.
    pub identity: Option<ReplicaIdentity>,
    /// The state machine to which it is bound, or the empty name.
    pub state_machine: StateMachineName,
    /// The latest checkpoint, which is at op 0 if there is none.
    pub checkpoint: CheckpointDescriptor,
    /// Whether that checkpoint is certified.
    pub results: ResultRecord,
    /// The last checksum of the replies that an earlier release has stored.
    pub reply_mark: StoredReplyMark,
    /// The chunks, for reading.
    pub chunks: Arc<dyn ChunkStore>,
    /// The segments of the history, for reading.
    pub segments: Arc<dyn SegmentFiles>,
    /// Whether an earlier release was the last to write the superblock.
    pub is_from_earlier_release: bool,
    /// Whether all copies of the superblock are intact and current.
    pub has_all_superblock_copies: bool,
    /// Whether both copies of the chunk index are intact and current.
    pub has_all_index_copies: bool,
}

impl DirectoryMetadata {
    /// Reads only [`Self::identity`]. Fails with [`StorageError::NotFormatted`] if `disk` has no file of a replica.
    pub fn read_identity(disk: &dyn Disk) -> Result<Option<ReplicaIdentity>, StorageError> {
        if list_storage_files(disk)?.is_empty() {
            return Err(StorageError::NotFormatted);
        }
        Ok(read_superblock(disk)?.1.map(|superblock| superblock.identity))
    }

    /// Returns the owner of `disk` if it still has an earlier disk format.
    pub fn read_unconverted_identity(
        disk: &dyn Disk,
    ) -> Result<Option<ReplicaIdentity>, StorageError> {
        let (files, superblock) = read_superblock(disk)?;
        Ok(superblock.filter(|_| !files.has_current_format).map(|superblock| superblock.identity))
    }

    /// Returns the owner of `disk` if release 0.2.0 was the last to write its superblock.
    pub fn read_identity_of_earlier_release(
        disk: &dyn Disk,
    ) -> Result<Option<ReplicaIdentity>, StorageError> {
        let (files, superblock) = read_superblock(disk)?;
        let superblock = superblock.filter(|_| files.is_from_earlier_release);
        Ok(superblock.map(|superblock| superblock.identity))
    }

    /// Reads the metadata on `disk`, whose replica may be running. It never writes.
    pub fn read_from(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        // The index comes second, because a checkpoint's chunks are synced before it is saved.
        let (files, superblock) = read_superblock(&*disk)?;
        let (chunks, has_all_index_copies) = DiskChunkStore::open_read_only(Arc::clone(&disk))?;
        Ok(Self {
            results: superblock
                .as_ref()
                .map(|superblock| superblock.state.results)
                .unwrap_or_default(),
            reply_mark: superblock
                .as_ref()
                .map(|superblock| superblock.state.reply_mark)
                .unwrap_or_default(),
            checkpoint: superblock
                .as_ref()
                .map(|superblock| superblock.sync_point.start.checkpoint)
                .unwrap_or_default(),
            state_machine: superblock
                .as_ref()
                .map(|superblock| superblock.state_machine)
                .unwrap_or_default(),
            identity: superblock.map(|superblock| superblock.identity),
            chunks: Arc::new(chunks),
            segments: Arc::new(HistoryFiles::new(Arc::clone(&disk), disk)),
            is_from_earlier_release: files.is_from_earlier_release,
            has_all_superblock_copies: files.has_all_copies(),
            has_all_index_copies,
        })
    }
}

impl LogIterator {
    /// Scans the log of a replica that may be running, as far as it was written at the start of this
    /// call. `disk` must not have been read before, because it may keep renamed files open.
    pub fn open_live(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let superblock = read_superblock(&*disk)?.1;
        let superblock = superblock.ok_or(StorageError::NotFormatted)?;
        let (end, sync_marker) = find_log_end(&*disk, &superblock)?;
        // Later records may belong to a later superblock, which would make this one look stale.
        let mut segments = list_segments(&*disk, &list_storage_files(&*disk)?)?;
        segments.retain(|file| file.segment <= end.segment);
        if let Some(file) = segments.last_mut().filter(|file| file.segment == end.segment) {
            file.block_count = file.block_count.min(end.block);
        }
        let Superblock { state, salt, mut sync_point, .. } = superblock;
        // The next record may overwrite the marker during the scan, so the sync point represents it.
        if let Some(marker) = sync_marker {
            if marker.history_checksum != sync_point.compute_history_checksum() {
                return Err(StorageError::StaleSuperblock);
            }
            (sync_point.position, sync_point.head, sync_point.commit) =
                (end, marker.head, marker.commit);
        }
        let log = scan_log(&*disk, &segments, salt, Some(&sync_point))?;
        if log.is_sync_point_stale {
            return Err(StorageError::StaleSuperblock);
        }
        let log = finish_recovery(
            log,
            state,
            Some(salt),
            end.block,
            sync_point.history,
            sync_point.start,
        );
        Ok(Self::from_log(disk, log))
    }
}

fn read_superblock(disk: &dyn Disk) -> Result<(SuperblockFiles, Option<Superblock>), StorageError> {
    for _ in 1..SUPERBLOCK_ATTEMPT_COUNT {
        if let result @ (_, Some(_)) = SuperblockFiles::read_copies(disk)? {
            return Ok(result);
        }
    }
    let (files, superblock) = SuperblockFiles::read_copies(disk)?;
    if superblock.is_none() {
        files.check_readable()?;
    }
    Ok((files, superblock))
}
