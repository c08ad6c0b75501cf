//! Stores the records of the plain log.
//!
//! Frames fill a block, which is sealed when it is full or at a capture, so every replica has the
//! same blocks. A checkpoint writes each new block once, as chunks, and its memory is then reused.
//! The keys of the chunks describe the blocks, so a restore reads no record.

use std::collections::VecDeque;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vsrlog_core::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE, Snapshot,
};
use vsrlog_core::state_machine::{ApplyContext, StateMachine, StoredData};
use vsrlog_core::types::{OpNumber, Timestamp};

use super::format::{
    FRAME_HEADER_SIZE, Frame, MAX_APPEND_BYTES, Query, Request, Response, decode_message,
    encode_message, take_record,
};
use super::{LogBounds, Retention};

/// The size of a block, unless it is a single frame. A fetch returns at most one block.
const BLOCK_BYTES: usize = 512 << 10;
const NANOSECONDS_PER_MS: u64 = 1_000_000;

/// The state machine of a plain log. Use it with a [`LogClient`](super::LogClient).
///
/// It keeps every record until [`LogClient::trim`](super::LogClient::trim) or a [`Retention`]
/// removes it. Only the records since the last finished checkpoint are in memory.
#[derive(Default)]
pub struct PlainLog {
    summary: Summary,
    /// The sealed blocks that hold an op after `summary.trimmed_op`.
    blocks: VecDeque<Block>,
    sealed_bytes: u64,
    open_frames: Vec<u8>,
    last_timestamp_ms: u64,
    /// The last op in a captured block.
    captured_op: OpNumber,
    /// Mapping and unmapping the memory of a whole checkpoint interval would delay replies.
    spare_buffers: Vec<Vec<u8>>,
    /// The last op and the content of the stored block that a fetch needed last.
    prefetched: (OpNumber, Bytes),
}

/// The part of the state that the chunks do not describe.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    trimmed_op: OpNumber,
    last_op: OpNumber,
    retention: Retention,
}

#[derive(Clone)]
struct Block {
    last_op: OpNumber,
    last_timestamp_ms: u64,
    size: usize,
    /// `None` once a finished checkpoint holds them.
    frames: Option<Arc<Vec<u8>>>,
}

impl Block {
    /// A key is the last op (64 bits), the last timestamp (56) and the index of the chunk (8).
    fn get_keys(&self) -> RangeInclusive<u128> {
        let first_key = u128::from(self.last_op.0) << 64 | u128::from(self.last_timestamp_ms) << 8;
        first_key..=first_key | 0xff
    }

    fn from_key(key: u128) -> Self {
        let (last_op, last_timestamp_ms) = (OpNumber((key >> 64) as u64), key as u64 >> 8);
        Self { last_op, last_timestamp_ms, size: 0, frames: None }
    }
}

impl PlainLog {
    fn append_records(&mut self, context: &ApplyContext, records: &[u8]) -> Response {
        let mut remainder = records;
        while take_record(&mut remainder).is_some() {}
        if !remainder.is_empty() {
            return Response::Malformed;
        } else if records.len() > MAX_APPEND_BYTES {
            return Response::TooLarge { size: records.len() };
        } else if records.is_empty() {
            return Response::Done;
        }
        let size = FRAME_HEADER_SIZE + records.len();
        if self.open_frames.len() + size > BLOCK_BYTES {
            self.seal_block();
        }
        if self.open_frames.is_empty() {
            self.open_frames.reserve_exact(size.max(BLOCK_BYTES));
        }
        Frame { op: context.op, timestamp: context.timestamp, records }
            .append_to(&mut self.open_frames);
        self.summary.last_op = context.op;
        self.last_timestamp_ms = context.timestamp.0 / NANOSECONDS_PER_MS;
        Response::Done
    }

    fn seal_block(&mut self) {
        if self.open_frames.is_empty() {
            return;
        }
        let frames = self.spare_buffers.pop().unwrap_or_default();
        let frames = std::mem::replace(&mut self.open_frames, frames);
        self.sealed_bytes += frames.len() as u64;
        self.blocks.push_back(Block {
            last_op: self.summary.last_op,
            last_timestamp_ms: self.last_timestamp_ms,
            size: frames.len(),
            frames: Some(Arc::new(frames)),
        });
    }

    fn get_size_bytes(&self) -> u64 {
        self.sealed_bytes + self.open_frames.len() as u64
    }

    /// Drops the blocks that are trimmed, or that the retention no longer covers.
    fn remove_old_blocks(&mut self, context: &ApplyContext) {
        let Summary { trimmed_op, last_op, retention } = self.summary;
        if trimmed_op >= last_op {
            self.open_frames.clear();
        }
        while let Some(block) = self.blocks.front() {
            let newer_bytes = self.get_size_bytes() - block.size as u64;
            // Timestamps are rounded down, so only a higher age is certain to have been reached.
            let timestamp = Timestamp(block.last_timestamp_ms * NANOSECONDS_PER_MS);
            let age_ms = context.get_age(block.last_op, timestamp).as_millis();
            let is_removable = block.last_op <= trimmed_op
                || retention.max_bytes.is_some_and(|max_bytes| newer_bytes >= max_bytes)
                || retention.max_age.is_some_and(|max_age| age_ms > max_age.as_millis());
            if !is_removable {
                return;
            }
            self.summary.trimmed_op = trimmed_op.max(block.last_op);
            self.sealed_bytes -= block.size as u64;
            self.blocks.pop_front();
        }
    }

    fn count_blocks_through(&self, op: OpNumber) -> usize {
        self.blocks.partition_point(|block| block.last_op <= op)
    }

    /// Returns the first sealed block that holds `op` or a later one.
    fn find_block(&self, op: OpNumber) -> Option<&Block> {
        self.blocks.get(self.count_blocks_through(op - 1))
    }

    fn fetch_frames(&self, first_op: OpNumber) -> Vec<u8> {
        let mut frames: &[u8] = match self.find_block(first_op) {
            Some(Block { frames: Some(frames), .. }) => frames,
            Some(block) => {
                assert_eq!(self.prefetched.0, block.last_op, "prefetch_query precedes read");
                &self.prefetched.1
            }
            None => &self.open_frames,
        };
        let mut remainder = frames;
        while Frame::take_from(&mut remainder).is_some_and(|frame| frame.op < first_op) {
            frames = remainder;
        }
        encode_message(&Response::Done, frames)
    }
}

impl StateMachine for PlainLog {
    fn get_name() -> &'static str {
        super::NAME
    }

    fn check_data(&self, data: StoredData<'_>) -> Result<(), CheckpointError> {
        match data {
            StoredData::Request(request) => (decode_message::<Request>(request).map(drop))
                .ok_or_else(|| CheckpointError::Fatal("not a request of the plain log".to_owned())),
            StoredData::Checkpoint(checkpoint) => Self::default().restore(checkpoint),
        }
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let response = match decode_message(request) {
            Some((Request::Append, records)) => self.append_records(context, records),
            Some(_) if !context.has_operator_permission() => Response::NotPermitted,
            Some((Request::Trim { first_op }, [])) => {
                let Summary { trimmed_op, last_op, .. } = &mut self.summary;
                *trimmed_op = (first_op - 1).clamp(*trimmed_op, *last_op);
                Response::Done
            }
            Some((Request::SetRetention(retention), [])) => {
                self.summary.retention = retention;
                Response::Done
            }
            _ => Response::Malformed,
        };
        self.remove_old_blocks(context);
        encode_message(&response, &[])
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        if let Some((Query::Fetch { first_op }, [])) = decode_message(query)
            && first_op > self.summary.trimmed_op
            && let Some(block) = self.find_block(first_op)
            && block.frames.is_none()
            && block.last_op != self.prefetched.0
        {
            let chunks = checkpoint.iter_chunks(block.get_keys());
            let ranges: Vec<_> = chunks.map(|(key, size)| (key, 0..size)).collect();
            let frames = match &checkpoint.read_ranges(&ranges)?[..] {
                [chunk] => chunk.clone(),
                chunks => chunks.concat().into(),
            };
            self.prefetched = (block.last_op, frames);
        }
        Ok(())
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        let Summary { trimmed_op, last_op, retention } = self.summary;
        let response = match decode_message(query) {
            Some((Query::Fetch { first_op }, [])) if first_op > trimmed_op => {
                return self.fetch_frames(first_op);
            }
            Some((Query::Fetch { .. }, [])) => Response::Trimmed { first_op: trimmed_op + 1 },
            Some((Query::GetBounds, [])) => {
                let (first_op, size_bytes) = (trimmed_op + 1, self.get_size_bytes());
                Response::Bounds(LogBounds { first_op, last_op, size_bytes, retention })
            }
            _ => Response::Malformed,
        };
        encode_message(&response, &[])
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.seal_block();
        let summary = self.summary;
        let first_index = self.count_blocks_through(self.captured_op);
        let new_blocks: Vec<Block> = self.blocks.range(first_index..).cloned().collect();
        self.captured_op = summary.last_op;
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            let last_trimmed_key = u128::from(summary.trimmed_op.0) << 64 | u128::from(u64::MAX);
            for (key, _) in writer.get_previous().iter_chunks(0..=last_trimmed_key) {
                writer.remove_chunk(key);
            }
            for block in &new_blocks {
                let frames = block.frames.as_ref().expect("a new block is in memory");
                for (key, chunk) in block.get_keys().zip(frames.chunks(MAX_CHUNK_SIZE)) {
                    writer.write_chunk(key, chunk)?;
                }
            }
            writer.write_value(&summary)
        })
    }

    fn finish_checkpoint(&mut self) {
        let captured_count = self.count_blocks_through(self.captured_op);
        let captured = self.blocks.range_mut(..captured_count).rev();
        let buffers = captured.map_while(|block| block.frames.take()).filter_map(Arc::into_inner);
        let previous_count = self.spare_buffers.len();
        for mut buffer in buffers {
            buffer.clear();
            self.spare_buffers.push(buffer);
        }
        // The next two intervals cannot need more.
        self.spare_buffers.truncate(2 * (self.spare_buffers.len() - previous_count));
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let summary: Summary = checkpoint.read_value()?;
        *self = Self { summary, captured_op: summary.last_op, ..Self::default() };
        for (key, size) in checkpoint.iter_chunks(0..=u128::MAX) {
            if self.blocks.back().is_none_or(|block| !block.get_keys().contains(&key)) {
                self.blocks.push_back(Block::from_key(key));
            }
            self.blocks.back_mut().expect("the chunk has a block").size += size;
            self.sealed_bytes += size as u64;
        }
        Ok(())
    }
}

impl fmt::Debug for PlainLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { trimmed_op, last_op, .. } = self.summary;
        formatter.debug_tuple("PlainLog").field(&(trimmed_op + 1..=last_op)).finish()
    }
}
