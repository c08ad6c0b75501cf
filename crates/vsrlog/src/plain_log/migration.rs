//! Moves the blocks of the first format, which are ordinary chunks, to the history.
//!
//! Each later checkpoint moves the oldest of them, and until none is left, new blocks *queue* behind them. So the
//! history receives all blocks in the order of their ops, and a trim frees a prefix.

use std::ops::RangeInclusive;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE,
};
use vsrlog_format::format::FIRST_FORMAT;
use vsrlog_format::types::OpNumber;

use super::blocks::{assemble_block, compose_key, get_last_op, is_first_chunk};
use super::spans::Span;

/// By how much a checkpoint shortens the queue. All of it at once could take so long that the write-ahead log fills.
const MIGRATION_BYTES: usize = if cfg!(test) { 2 << 20 } else { 1 << 30 };
/// September 2001, long before the first release.
const MIN_PLAUSIBLE_TIMESTAMP_MS: u64 = 1_000_000_000_000;

/// Returns the keys of the blocks that end after `previous_op`, and at `last_op` or before.
fn compose_keys(previous_op: OpNumber, last_op: OpNumber) -> RangeInclusive<u128> {
    compose_key(previous_op + 1, 0)..=compose_key(last_op + 1, 0) - 1
}

/// Returns the frames of the queued block that starts at `first_key`, if there is one.
pub(super) fn read_queued_block(
    checkpoint: &Checkpoint,
    first_key: u128,
) -> Result<Option<Vec<u8>>, CheckpointError> {
    assemble_block(first_key, |key| {
        checkpoint.iter_chunks(key..=key).next().map(|_| checkpoint.read_chunk(key)).transpose()
    })
}

/// Removes the queued blocks that end at `trimmed_op` or before, and moves the next ones to the history. Returns
/// whether any remain. `spans` are those of the previous checkpoint, and `new_bytes` is the size of the new blocks.
pub(super) fn shorten_queue(
    writer: &mut CheckpointWriter<'_>,
    spans: &[Span],
    trimmed_op: OpNumber,
    new_bytes: usize,
) -> Result<bool, CheckpointError> {
    let previous = writer.get_previous();
    // A queue ends with the last block.
    let Some(last_span) = spans.last().filter(|span| {
        let key = compose_key(span.last_op, span.last_timestamp_ms);
        previous.iter_chunks(key..=key).next().is_some()
    }) else {
        return Ok(false);
    };
    let mut remaining_bytes =
        if writer.get_format() == FIRST_FORMAT { 0 } else { MIGRATION_BYTES + new_bytes };
    let mut previous_op = OpNumber(0);
    for span in spans {
        let keys = compose_keys(std::mem::replace(&mut previous_op, span.last_op), span.last_op);
        let iter_chunks = || previous.iter_chunks(keys.clone());
        // A trim has no size limit, so it must not read each block. A wrapper's chunk would add to the size.
        if span.last_op <= trimmed_op
            && iter_chunks().map(|(_, size)| size as u64).sum::<u64>() == span.size_bytes
        {
            iter_chunks()
                .filter(|(_, size)| *size > 0)
                .for_each(|(key, _)| writer.remove_chunk(key));
            continue;
        }
        for (first_key, _) in iter_chunks() {
            let last_op = get_last_op(first_key);
            if last_op > trimmed_op && remaining_bytes == 0 && is_first_chunk(first_key) {
                return Ok(true);
            }
            let Some(frames) = read_queued_block(previous, first_key)? else { continue };
            for (key, chunk) in (first_key..).zip(frames.chunks(MAX_CHUNK_SIZE)) {
                if last_op > trimmed_op {
                    writer.write_history_chunk(key, last_op.0, chunk)?;
                    remaining_bytes = remaining_bytes.saturating_sub(chunk.len());
                }
                writer.remove_chunk(key);
            }
            if last_op == last_span.last_op {
                return Ok(false);
            }
        }
    }
    Ok(false)
}

/// Returns the free bytes that the migration of `checkpoint` needs: for the copy of one step, for the blocks of the
/// previous step until they are freed, and for the reserve and the log.
pub(crate) fn compute_migration_space(checkpoint: &Checkpoint) -> u64 {
    let queue_bytes: usize = checkpoint.iter_chunks(0..=u128::MAX).map(|(_, size)| size).sum();
    3 * queue_bytes.min(MIGRATION_BYTES) as u64
}

/// Returns one span per block of a checkpoint of the first format, whose records are those after `trimmed_op`
/// through `last_op`.
///
/// Reading every block would make a start as slow as the log is large. So they are read only if the keys are not
/// those of a sequence of blocks.
pub(super) fn list_first_format_spans(
    checkpoint: &Checkpoint,
    trimmed_op: OpNumber,
    last_op: OpNumber,
) -> Result<Vec<Span>, CheckpointError> {
    let create_span = |(key, size): (u128, usize)| Span {
        last_op: get_last_op(key),
        last_timestamp_ms: key as u64 >> 8,
        duration_ms: 0,
        size_bytes: size as u64,
    };
    let chunks: Vec<_> = (checkpoint.iter_chunks(0..=u128::MAX))
        .filter(|&(key, _)| trimmed_op < get_last_op(key) && get_last_op(key) <= last_op)
        .collect();
    let blocks: Vec<_> = (chunks.chunk_by(|a, b| a.0 + 1 == b.0 && a.1 == MAX_CHUNK_SIZE))
        .map(|chunks| (chunks[0].0, chunks.iter().map(|(_, size)| size).sum()))
        .collect();
    let spans: Vec<_> = blocks.iter().copied().map(create_span).collect();
    if blocks.iter().all(|&(key, _)| is_first_chunk(key))
        && spans.first().is_none_or(|span| span.last_timestamp_ms >= MIN_PLAUSIBLE_TIMESTAMP_MS)
        && spans.is_sorted_by(|a, b| {
            a.last_op < b.last_op && a.last_timestamp_ms <= b.last_timestamp_ms
        })
    {
        return Ok(spans);
    }
    let read_span = |(key, _)| {
        Ok(read_queued_block(checkpoint, key)?.map(|block| create_span((key, block.len()))))
    };
    chunks.into_iter().map(read_span).filter_map(Result::transpose).collect()
}
