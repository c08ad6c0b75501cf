//! Finds a few records in a block without reading or scanning all of it.
//!
//! An index is built at the first partial read of its block, and is only cached. So it works for the blocks of every
//! release, and a log that is never read this way has none. `journal/plain-log-writer.md` has the figures.

use std::sync::{Arc, OnceLock};

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError};
use vsrlog_checkpoint::history_store::HistoryChunk;
use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::types::{OpNumber, Timestamp};

use super::blocks::{NANOSECONDS_PER_MS, compose_key, read_block};
use super::format::{
    FRAME_HEADER_SIZE, Frame, LocatedRecord, Response, encode_message, take_record,
};
use super::limited_fetch::encode_limited_reply;
use crate::Position;

/// An index has 1% of the size of its block.
const CURSOR_INTERVAL_BYTES: u32 = 4 << 10;
/// They take up to 40 MiB, and cover 4 GiB of records.
const MAX_CACHED_INDEX_COUNT: usize = 8192;

/// The state of a scan of a block, between two records.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// It is above every earlier record, and not above any later one.
    position: Position,
    timestamp: Timestamp,
    offset: u32,
    frame_end: u32,
    /// The number of earlier records in the block.
    record_count: u32,
}

impl Cursor {
    /// Removes the next record from `bytes`, which start at `offset`.
    fn take_record<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<LocatedRecord<'a>> {
        while self.offset == self.frame_end {
            // `bytes` may end within the frame.
            let (op, remainder) = bytes.split_first_chunk()?;
            let (timestamp, remainder) = remainder.split_first_chunk()?;
            let (size, remainder) = remainder.split_first_chunk()?;
            *bytes = remainder;
            self.position = OpNumber(u64::from_le_bytes(*op)).into();
            self.timestamp = Timestamp(u64::from_le_bytes(*timestamp));
            self.offset += FRAME_HEADER_SIZE as u32;
            self.frame_end = self.offset + u32::from_le_bytes(*size);
        }
        let (position, body) = (self.position, take_record(bytes)?);
        self.position = position.to_next();
        self.offset += (size_of::<u32>() + body.len()) as u32;
        self.record_count += 1;
        Some(LocatedRecord { position, timestamp: self.timestamp, body })
    }
}

/// A read of records that are not trimmed.
#[derive(Clone, Copy)]
pub(super) struct RecordRead {
    pub(super) from: Position,
    pub(super) max_count: u32,
    /// That of the whole log.
    pub(super) last_op: OpNumber,
}

#[derive(Default)]
pub(super) struct RecordIndex {
    cursors: Vec<Cursor>,
    end: Cursor,
    first_op: Option<OpNumber>,
}

impl RecordIndex {
    /// Adds the part of `frames` that the index does not cover yet.
    pub(super) fn extend_to(&mut self, frames: &[u8]) {
        let mut remainder = &frames[self.end.offset as usize..];
        while let Some(record) = self.end.take_record(&mut remainder) {
            self.first_op.get_or_insert(record.position.op);
            let last_offset = self.cursors.last().map_or(0, |cursor| cursor.offset);
            if self.end.offset - last_offset >= CURSOR_INTERVAL_BYTES {
                self.cursors.push(self.end);
            }
        }
    }

    /// Returns the cursors between which the block has the first `max_count` records from `from` on.
    fn find_range(&self, from: Position, max_count: u32) -> (Cursor, Cursor) {
        let get_cursor = |index| self.cursors.get(index).copied().unwrap_or(self.end);
        let next_index = self.cursors.partition_point(|cursor| cursor.position <= from);
        let end_count = get_cursor(next_index).record_count.saturating_add(max_count) - 1;
        let end_index = self.cursors.partition_point(|cursor| cursor.record_count < end_count);
        let start = self.cursors[..next_index].last().copied().unwrap_or_default();
        (start, get_cursor(end_index.max(next_index)))
    }

    /// Returns the reply to `read` from all `frames` of the block.
    pub(super) fn answer_read(&self, read: RecordRead, frames: &[u8]) -> Vec<u8> {
        let (start, end) = self.find_range(read.from, read.max_count);
        self.encode_reply(read, start, &frames[start.offset as usize..end.offset as usize])
    }

    fn encode_reply(&self, read: RecordRead, mut cursor: Cursor, mut bytes: &[u8]) -> Vec<u8> {
        let next_op = Some(self.end.position.op + 1).filter(|&op| op <= read.last_op);
        let mut reply = encode_message(&Response::Records { next_op }, &[]);
        let header_size = reply.len();
        let records = std::iter::from_fn(|| cursor.take_record(&mut bytes))
            .skip_while(|record| record.position < read.from);
        for record in records.take(read.max_count as usize) {
            let previous_size = reply.len();
            record.append_to(&mut reply);
            if reply.len() > MAX_PAYLOAD_SIZE {
                // Any single record fits after this shorter header.
                let size = if previous_size > header_size { previous_size } else { reply.len() };
                return encode_message(&Response::TruncatedRecords, &reply[header_size..size]);
            }
        }
        reply
    }
}

/// The indexes of sealed blocks, by the key of their first chunk. Clones share them.
#[derive(Clone, Default)]
pub(super) struct IndexCache(Arc<OnceLock<quick_cache::sync::Cache<u128, Arc<RecordIndex>>>>);

impl IndexCache {
    /// An empty cache takes 24 KiB, so a log without a sealed block has none.
    fn get_cache(&self) -> &quick_cache::sync::Cache<u128, Arc<RecordIndex>> {
        self.0.get_or_init(|| quick_cache::sync::Cache::new(MAX_CACHED_INDEX_COUNT))
    }

    /// Returns the index of the block with `key` and `frames`.
    pub(super) fn get_index(&self, key: u128, frames: &[u8]) -> Arc<RecordIndex> {
        self.get_cache().get(&key).unwrap_or_else(|| self.add_index(frames))
    }

    pub(super) fn add_index(&self, frames: &[u8]) -> Arc<RecordIndex> {
        let mut index = RecordIndex::default();
        index.extend_to(frames);
        let key = compose_key(index.end.position.op, index.end.timestamp.0 / NANOSECONDS_PER_MS);
        let index = Arc::new(index);
        self.get_cache().insert(key, Arc::clone(&index));
        index
    }

    /// Returns the stored block that covers `op`, if it is a single chunk and its index is cached.
    fn find_indexed_chunk(
        &self,
        checkpoint: &Checkpoint,
        op: OpNumber,
    ) -> Result<Option<(HistoryChunk, Arc<RecordIndex>)>, CheckpointError> {
        let history = checkpoint.get_history();
        let chunk = history.iter_chunks(compose_key(op, 0)..=u128::MAX).next().transpose()?;
        Ok(chunk.and_then(|chunk| {
            let index = self.get_cache().get(&chunk.get_key())?;
            (index.first_op? <= op && index.end.offset as usize == chunk.get_size())
                .then_some((chunk, index))
        }))
    }

    /// Returns the reply to a limited fetch, for which it reads about `max_bytes` of a block of `checkpoint`. Returns
    /// `None` if the caller must read the whole block.
    pub(super) fn answer_stored_fetch(
        &self,
        checkpoint: &Checkpoint,
        from: Position,
        max_bytes: usize,
        next_ops: &[OpNumber],
    ) -> Result<Option<Vec<u8>>, CheckpointError> {
        let Some((chunk, index)) = self.find_indexed_chunk(checkpoint, from.op)? else {
            return Ok(None);
        };
        let (mut cursor, end) = index.find_range(from, 1);
        let end_offset = (end.offset as usize + 1).saturating_add(max_bytes).min(chunk.get_size());
        let range = (chunk, cursor.offset as usize..end_offset);
        let bytes = checkpoint.get_history().read_ranges(&[range])?.swap_remove(0);
        let mut remainder = &bytes[..];
        let first_record = std::iter::from_fn(|| cursor.take_record(&mut remainder))
            .find(|record| record.position >= from);
        Ok(first_record.map(|LocatedRecord { position, timestamp, body }| {
            let record_size = size_of::<u32>() + body.len();
            let bytes = &bytes[bytes.len() - remainder.len() - record_size..];
            let frame_size = record_size + (cursor.frame_end - cursor.offset) as usize;
            let (records, later_frames) = bytes.split_at(frame_size.min(bytes.len()));
            let frame = Frame { op: position.op, timestamp, records };
            encode_limited_reply(frame, position.index, later_frames, max_bytes, next_ops.to_vec())
        }))
    }

    /// Returns the reply to `read` from a block of `checkpoint`. It may wait for peers or for the archive.
    pub(super) fn answer_stored_read(
        &self,
        checkpoint: &Checkpoint,
        read: RecordRead,
    ) -> Result<Vec<u8>, CheckpointError> {
        let history = checkpoint.get_history();
        if let Some((chunk, index)) = self.find_indexed_chunk(checkpoint, read.from.op)? {
            let (start, end) = index.find_range(read.from, read.max_count);
            let ranges =
                history.read_ranges(&[(chunk, start.offset as usize..end.offset as usize)])?;
            return Ok(index.encode_reply(read, start, &ranges[0]));
        }
        let frames = read_block(checkpoint, read.from.op)?;
        Ok(self.add_index(&frames).answer_read(read, &frames))
    }
}
