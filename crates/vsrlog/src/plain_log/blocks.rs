//! The sealed blocks of the plain log in a checkpoint.
//!
//! They are chunks of the history, with their last op as the stamp. Under the first format, and during the
//! [migration](super::migration) from it, they are ordinary chunks.
//!
//! A *wrapper*, which is a state machine around the plain log, may store chunks of both kinds under any other key.
//! So a key only makes a chunk a candidate, and its content decides whether it is a block.
//!
//! A block holds up to 512 KiB, or one larger op. Sizes in parentheses are bytes.
//!
//! | Item | Encoding |
//! |---|---|
//! | Block | For each op: the op (8), its timestamp (8), a size (4), and its records. From format 4 on, it starts with the last op of the previous block (8), that op's record count (8), and a size of 0 |
//! | Record | A size (4), and the bytes |
//! | Chunk key | From the high bits: the block's last op (64), its last timestamp in ms (56), the chunk's index in the block (8) |
//! | Stamp | The block's last op |
//! | Value | The trimmed op, the last op with its record count and timeline, the last op of the last removed span, the retention, and the points at which a retention can cut: one per recent block, and ever fewer for older ones |

use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE,
};
use vsrlog_checkpoint::history_store::History;
use vsrlog_format::format::FIRST_FORMAT;
use vsrlog_format::types::OpNumber;

use super::format::Frame;
use super::migration::{read_queued_block, shorten_queue};
use super::spans::Span;

pub(super) const NANOSECONDS_PER_MS: u64 = 1_000_000;
/// The bits of a key that number the chunks of a block.
const INDEX_MASK: u128 = 0xff;

/// A sealed block in memory.
#[derive(Clone)]
pub(super) struct Block {
    pub(super) last_op: OpNumber,
    pub(super) last_timestamp_ms: u64,
    pub(super) frames: Arc<Vec<u8>>,
}

impl Block {
    fn iter_chunks(&self) -> impl Iterator<Item = (u128, &[u8])> {
        let first_key = compose_key(self.last_op, self.last_timestamp_ms);
        (first_key..).zip(self.frames.chunks(MAX_CHUNK_SIZE))
    }
}

/// Returns the key of a block's first chunk: its last op (64 bits), its last timestamp (56) and the index 0 (8).
pub(super) fn compose_key(last_op: OpNumber, last_timestamp_ms: u64) -> u128 {
    u128::from(last_op.0) << 64 | u128::from(last_timestamp_ms) << 8
}

pub(super) fn get_last_op(key: u128) -> OpNumber {
    OpNumber((key >> 64) as u64)
}

pub(super) fn is_first_chunk(key: u128) -> bool {
    key & INDEX_MASK == 0
}

/// Returns the frames of the block that starts at `first_key`, or `None` if that chunk is a wrapper's. A block
/// consists of whole frames, of which the last has the op and the timestamp of the key.
pub(super) fn assemble_block(
    first_key: u128,
    read_chunk: impl Fn(u128) -> Result<Option<Bytes>, CheckpointError>,
) -> Result<Option<Vec<u8>>, CheckpointError> {
    let mut frames = Vec::new();
    for key in (first_key..=first_key | INDEX_MASK).take_while(|_| is_first_chunk(first_key)) {
        let Some(chunk) = read_chunk(key)? else { break };
        frames.extend_from_slice(&chunk);
        let mut remainder = &frames[..];
        let last_key = std::iter::from_fn(|| Frame::take_from(&mut remainder))
            .last()
            .map(|frame| compose_key(frame.op, frame.timestamp.0 / NANOSECONDS_PER_MS));
        if remainder.is_empty() && last_key == Some(first_key) {
            return Ok(Some(frames));
        } else if chunk.len() < MAX_CHUNK_SIZE {
            break;
        }
    }
    Ok(None)
}

/// Adds `new_blocks`, and removes the blocks that end at `trimmed_op` or before. `previous_spans` are those of the
/// previous checkpoint.
pub(super) fn write_blocks(
    writer: &mut CheckpointWriter<'_>,
    previous_spans: &[Span],
    new_blocks: &[Block],
    trimmed_op: OpNumber,
) -> Result<(), CheckpointError> {
    let new_bytes = new_blocks.iter().map(|block| block.frames.len()).sum();
    let has_queue = shorten_queue(writer, previous_spans, trimmed_op, new_bytes)?;
    let is_first_format = writer.get_format() == FIRST_FORMAT;
    for (key, chunk) in new_blocks.iter().flat_map(Block::iter_chunks) {
        if has_queue || is_first_format {
            writer.write_chunk(key, chunk)?;
        } else {
            writer.write_history_chunk(key, get_last_op(key).0, chunk)?;
        }
    }
    if !is_first_format {
        // `apply` reads no block.
        writer.release_history_before(u64::MAX);
        writer.delete_history_before(trimmed_op.0 + 1);
    }
    Ok(())
}

/// Returns the frames of the first block that holds `op` or a later one. It may wait for peers or for the
/// archive.
pub(super) fn read_block(
    checkpoint: &Checkpoint,
    op: OpNumber,
) -> Result<Vec<u8>, CheckpointError> {
    // A link to `op` or a later one shows that a wrapper has replaced or removed the previous block.
    let is_next_block = |frames: &Vec<u8>| {
        Frame::take_from(&mut &frames[..])
            .is_some_and(|frame| !frame.records.is_empty() || frame.op < op)
    };
    // Any other reply would make a subscription skip records.
    (find_block(checkpoint, op)?.filter(is_next_block))
        .ok_or_else(|| CheckpointError::Fatal(format!("the checkpoint has no block with op {op}")))
}

/// Iterates over the last ops of the blocks from that of `op` on, as far as the index of the history is readable. It may
/// include those of a wrapper's chunks.
pub(super) fn iter_last_ops(history: &History, op: OpNumber) -> impl Iterator<Item = OpNumber> {
    let keys = history
        .iter_chunks(compose_key(op, 0)..=u128::MAX)
        .map_while(|chunk| Some(chunk.ok()?.get_key()));
    keys.filter(|&key| is_first_chunk(key)).map(get_last_op)
}

fn find_block(checkpoint: &Checkpoint, op: OpNumber) -> Result<Option<Vec<u8>>, CheckpointError> {
    let (history, keys) = (checkpoint.get_history(), compose_key(op, 0)..=u128::MAX);
    let read_chunk =
        |key| history.find_chunk(key)?.map(|chunk| history.read_chunk(&chunk)).transpose();
    let blocks =
        history.iter_chunks(keys.clone()).map(|chunk| assemble_block(chunk?.get_key(), read_chunk));
    let queued = checkpoint.iter_chunks(keys).map(|(key, _)| read_queued_block(checkpoint, key));
    blocks.chain(queued).find_map(Result::transpose).transpose()
}
