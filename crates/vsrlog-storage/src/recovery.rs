//! Decides, without writing, what a data directory holds.
//!
//! With a current superblock, the log is what the scan finds, damaged ranges included. Without one,
//! the latest view, the history and the checkpoint are unknown: the replica is empty, and keeps only
//! the intact prefix of its log from op 1, whose history follows from the entries themselves.
//!
//! Recovery fails if it would discard something because a block is unreadable.

use std::collections::VecDeque;
use std::sync::Arc;

use vsrlog_format::entry::LogHead;
use vsrlog_format::history::ViewHistory;
use vsrlog_format::storage::{DurableState, StoredState};

use crate::disk::{Block, Disk, count_blocks, read_surviving_blocks};
use crate::error::StorageError;
use crate::index::SharedIndex;
use crate::options::ReplicaIdentity;
use crate::reader::LogReader;
use crate::record::RecordHeader;
use crate::retention::LogStart;
use crate::scan::{ScannedLog, SegmentFile, scan_log, scan_log_after_base};
use crate::segment::{Position, format_segment_name, parse_segment_name};
use crate::superblock::{Superblock, SuperblockFiles, SyncPoint};
use crate::tail::Tail;

/// Added to the generation when the superblock is lost, to exceed that of unreadable records too.
const LOST_GENERATION_MARGIN: u64 = 1 << 32;

pub(crate) struct RecoveredLog {
    pub(crate) state: DurableState,
    /// `None` if no record depends on a salt.
    pub(crate) salt: Option<u64>,
    /// The end of the log.
    pub(crate) sync_point: SyncPoint,
    pub(crate) index: SharedIndex,
    /// Whether the block at the sync point holds a torn write.
    pub(crate) has_discarded_tail: bool,
    pub(crate) unreadable_blocks: VecDeque<Position>,
}

impl RecoveredLog {
    pub(crate) fn to_stored_state(&self) -> StoredState {
        StoredState {
            durable_state: self.state,
            head: self.sync_point.head,
            commit: self.sync_point.commit,
            history: self.sync_point.history.clone(),
            damaged_ranges: self.index.lock_shared().list_damaged_ranges(),
            has_discarded_tail: self.has_discarded_tail,
            checkpoint: self.sync_point.start.checkpoint,
            trimmed_op: self.sync_point.start.trimmed_op,
        }
    }
}

/// Recovers the log from the files `file_names`. Without a `superblock`, the owner that the records
/// name is checked against `identity`. With one, it skips the segments before the checkpoint if it
/// `defers_retained_log`.
pub(crate) fn recover_log(
    disk: &Arc<dyn Disk>,
    file_names: &[String],
    superblock_files: &SuperblockFiles,
    superblock: Option<Superblock>,
    identity: Option<&ReplicaIdentity>,
    defers_retained_log: bool,
) -> Result<RecoveredLog, StorageError> {
    let segments = list_segments(&**disk, file_names)?;
    let (header, unreadable_header) = find_first_record(&**disk, &segments)?;
    let recover_as_empty = |reason: &str, state, salt| {
        superblock_files.check_readable()?;
        check_readable(unreadable_header)?;
        let log = recover_intact_prefix(disk, &segments, state, salt)?;
        tracing::warn!("{reason}; the replica starts empty");
        Ok(log)
    };
    let Some(Superblock { identity: owner, mut state, salt, sync_point, .. }) = superblock else {
        if let (Some(header), Some(identity)) = (header, identity) {
            identity.check_owner(header.cluster, header.replica)?;
        }
        let salt = header.map(|header| header.salt);
        return recover_as_empty("no valid superblock", DurableState::default(), salt);
    };

    // The salt is sampled after formatting, so under an initial superblock no record would be valid.
    let header = header.filter(|header| owner.check_owner(header.cluster, header.replica).is_ok());
    if let Some(header) = header.filter(|header| header.salt != salt) {
        let reason = "the superblock and the log have different salts";
        return recover_as_empty(reason, state, Some(header.salt));
    }
    let log = match defers_retained_log {
        true => scan_log_after_base(&**disk, &segments, salt, &sync_point)?,
        false => scan_log(&**disk, &segments, salt, Some(&sync_point))?,
    };
    if log.is_sync_point_stale {
        drop(log);
        return recover_as_empty("the superblock is older than the log", state, Some(salt));
    }
    if let Tail::Unreadable(position) = log.tail {
        return Err(StorageError::from_unreadable_position(position));
    }

    let SyncPoint { position, mut segment_block_count, mut history, start, .. } = sync_point;
    let last_file = segments.iter().find(|file| file.segment == position.segment);
    if last_file.map_or(0, |file| file.block_count) < segment_block_count {
        superblock_files.check_readable()?;
        let name = format_segment_name(position.segment);
        tracing::warn!("the last segment, {name}, is missing or short; the replica starts empty");
        (state.is_empty, segment_block_count) = (true, 0);
    }
    history.truncate_after(log.head.op);
    let salt = (log.end != Position::default()).then_some(salt);
    Ok(finish_recovery(log, state, salt, segment_block_count, history, start))
}

pub(crate) fn list_segments(
    disk: &dyn Disk,
    file_names: &[String],
) -> Result<Vec<SegmentFile>, StorageError> {
    let mut segments = Vec::new();
    for name in file_names {
        if let Some(segment) = parse_segment_name(name) {
            segments.push(SegmentFile { segment, block_count: count_blocks(disk, name)? as u32 });
        }
    }
    segments.sort_by_key(|file| file.segment);
    Ok(segments)
}

fn check_readable(unreadable_block: Option<Position>) -> Result<(), StorageError> {
    unreadable_block.map(StorageError::from_unreadable_position).map_or(Ok(()), Err)
}

/// Returns the latest valid header at the start of a segment. No request body is ever stored there,
/// so its salt can be trusted. Also returns the start of a later segment, if one is unreadable.
fn find_first_record(
    disk: &dyn Disk,
    segments: &[SegmentFile],
) -> Result<(Option<RecordHeader>, Option<Position>), StorageError> {
    let mut unreadable_header = None;
    for &file in segments.iter().rev().filter(|file| file.block_count > 0) {
        let position = Position { segment: file.segment, block: 0 };
        let mut blocks = Block::allocate_zeroed(1);
        let name = format_segment_name(file.segment);
        if !read_surviving_blocks(disk, &name, 0, &mut blocks)?.is_empty() {
            unreadable_header = Some(position);
        }
        let header = RecordHeader::decode_with_any_salt(&blocks[0], position);
        if header.is_some() {
            return Ok((header, unreadable_header));
        }
    }
    Ok((None, unreadable_header))
}

fn recover_intact_prefix(
    disk: &Arc<dyn Disk>,
    segments: &[SegmentFile],
    state: DurableState,
    salt: Option<u64>,
) -> Result<RecoveredLog, StorageError> {
    let mut log = match salt {
        Some(salt) => scan_log(&**disk, segments, salt, None)?,
        None => ScannedLog::default(),
    };
    check_readable(log.unreadable_blocks.front().copied())?;
    log.generation += LOST_GENERATION_MARGIN;
    let state = DurableState { is_empty: true, ..state };
    let (history, start) = (ViewHistory::default(), LogStart::default());
    let mut recovered = finish_recovery(log, state, salt, 0, history, start);

    let (sync_point, index) = (&mut recovered.sync_point, &recovered.index);
    let first_damage = index.lock_shared().list_damaged_ranges().first().cloned();
    let last_op = first_damage.map_or(sync_point.head.op, |damaged_ops| *damaged_ops.start() - 1);
    index.lock_exclusive().set_head(last_op);

    // The first entry of each view gives the history, and the last entry gives the head.
    let extents = index.lock_shared().get_extents().to_vec();
    let first_ops = extents.chunk_by(|a, b| a.view == b.view).map(|run| run[0].first_op);
    let mut reader = LogReader::new(Arc::clone(disk), index.clone());
    sync_point.head = LogHead::default();
    for op in first_ops.chain([last_op]) {
        let Some(entries) = reader.read_entry(op)? else {
            // The scan has just verified every entry in the index.
            check_readable(index.lock_shared().find_record(op))?;
            break;
        };
        sync_point.history.record_append(&entries);
        sync_point.head = entries.get_head();
    }
    sync_point.commit = sync_point.commit.min(sync_point.head.op);
    index.lock_exclusive().set_head(sync_point.head.op);
    recovered.state.view = recovered.state.view.max(sync_point.head.view);
    Ok(recovered)
}

pub(crate) fn finish_recovery(
    log: ScannedLog,
    state: DurableState,
    salt: Option<u64>,
    segment_block_count: u32,
    history: ViewHistory,
    start: LogStart,
) -> RecoveredLog {
    let ScannedLog { index, head, commit, end: position, generation, tail, .. } = log;
    RecoveredLog {
        state: DurableState { view: state.view.max(head.view).max(log.replica_view), ..state },
        salt,
        sync_point: SyncPoint {
            position,
            segment_block_count,
            generation,
            head,
            commit,
            history,
            start,
            has_sync_markers: true,
        },
        index: SharedIndex::new(index),
        has_discarded_tail: tail != Tail::Empty,
        unreadable_blocks: log.unreadable_blocks,
    }
}
