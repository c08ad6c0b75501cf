//! The sealed blocks of the plain log in a checkpoint.
//!
//! They are chunks of the history, with their last op as the stamp. Under the first format they are ordinary
//! chunks. Each later checkpoint moves the oldest of those to the history, and until none is left, new blocks
//! queue behind them. So the history receives all blocks in the order of their ops, and a trim frees a prefix.

use std::sync::Arc;

use vsrlog_core::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use vsrlog_core::format::FIRST_FORMAT;
use vsrlog_core::types::OpNumber;

use super::spans::Span;

/// By how much a checkpoint shortens the queue of ordinary chunks. All of it at once could take so long
/// that the write-ahead log fills.
const MIGRATION_BYTES: usize = if cfg!(test) { 2 << 20 } else { 1 << 30 };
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
    /// A key is the last op (64 bits), the last timestamp (56) and the index of the chunk (8).
    fn iter_chunks(&self) -> impl Iterator<Item = (u128, &[u8])> {
        let first_key = u128::from(self.last_op.0) << 64 | u128::from(self.last_timestamp_ms) << 8;
        (first_key..).zip(self.frames.chunks(MAX_CHUNK_SIZE))
    }
}

fn get_last_op(key: u128) -> OpNumber {
    OpNumber((key >> 64) as u64)
}

fn is_first_chunk(key: u128) -> bool {
    key & INDEX_MASK == 0
}

/// Adds `new_blocks`, and removes the blocks that end at `trimmed_op` or before.
pub(super) fn write_blocks(
    writer: &mut CheckpointWriter<'_>,
    new_blocks: &[Block],
    trimmed_op: OpNumber,
) -> Result<(), CheckpointError> {
    let (previous, mut has_queue) = (writer.get_previous(), writer.get_format() == FIRST_FORMAT);
    let new_bytes: usize = new_blocks.iter().map(|block| block.frames.len()).sum();
    let mut remaining_bytes = if has_queue { 0 } else { MIGRATION_BYTES + new_bytes };
    for (key, size) in previous.iter_chunks(0..=u128::MAX) {
        if get_last_op(key) > trimmed_op {
            if remaining_bytes == 0 && is_first_chunk(key) {
                has_queue = true;
                break;
            }
            writer.write_history_chunk(key, get_last_op(key).0, &previous.read_chunk(key)?)?;
            remaining_bytes = remaining_bytes.saturating_sub(size);
        }
        writer.remove_chunk(key);
    }
    for (key, chunk) in new_blocks.iter().flat_map(Block::iter_chunks) {
        if has_queue {
            writer.write_chunk(key, chunk)?;
        } else {
            writer.write_history_chunk(key, get_last_op(key).0, chunk)?;
        }
    }
    if writer.get_format() != FIRST_FORMAT {
        // `apply` reads no block.
        writer.release_history_before(u64::MAX);
        writer.delete_history_before(trimmed_op.0 + 1);
    }
    Ok(())
}

/// Returns the free bytes that the migration of `checkpoint` needs: for the copy of one step, for the blocks of the
/// previous step until they are freed, and for the reserve and the log.
pub(crate) fn compute_migration_space(checkpoint: &Checkpoint) -> u64 {
    let queue_bytes: usize = checkpoint.iter_chunks(0..=u128::MAX).map(|(_, size)| size).sum();
    3 * queue_bytes.min(MIGRATION_BYTES) as u64
}

/// Returns one span per block of a checkpoint of the first format, whose keys describe its blocks.
pub(super) fn list_first_format_spans(checkpoint: &Checkpoint) -> Vec<Span> {
    let mut spans = Vec::new();
    for (key, size) in checkpoint.iter_chunks(0..=u128::MAX) {
        if is_first_chunk(key) || spans.is_empty() {
            let (last_op, last_timestamp_ms) = (get_last_op(key), key as u64 >> 8);
            spans.push(Span { last_op, last_timestamp_ms, duration_ms: 0, size_bytes: 0 });
        }
        spans.last_mut().expect("the chunk has a span").size_bytes += size as u64;
    }
    spans
}

/// Returns the frames of the first block that holds `op` or a later one. It may wait for peers or for the
/// archive.
pub(super) fn read_block(
    checkpoint: &Checkpoint,
    op: OpNumber,
) -> Result<Vec<u8>, CheckpointError> {
    let (history, keys) = (checkpoint.get_history(), u128::from(op.0) << 64..=u128::MAX);
    if let Some(first) = history.iter_chunks(keys.clone()).next().transpose()? {
        let chunks = history.iter_chunks(first.get_key()..=first.get_key() | INDEX_MASK);
        let ranges = chunks.map(|chunk| chunk.map(|chunk| (chunk, 0..chunk.get_size())));
        return Ok(history.read_ranges(&ranges.collect::<Result<Vec<_>, _>>()?)?.concat());
    }
    let Some((first_key, _)) = checkpoint.iter_chunks(keys).next() else {
        // An empty reply would make a subscription skip records.
        return Err(CheckpointError::Fatal(format!("the checkpoint has no block with op {op}")));
    };
    let chunks = checkpoint.iter_chunks(first_key..=first_key | INDEX_MASK);
    let ranges: Vec<_> = chunks.map(|(key, size)| (key, 0..size)).collect();
    Ok(checkpoint.read_ranges(&ranges)?.concat())
}
