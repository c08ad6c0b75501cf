//! Stores the records of the plain log.
//!
//! Frames fill a block, which is sealed when it is full or at a capture, so every replica has the
//! same blocks. A checkpoint [stores](super::blocks) each new block once, and its memory is then reused.
//! The state keeps only [spans](super::spans) of the stored blocks, so neither memory nor a checkpoint
//! nor a restore grows with the log.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};
use vsrlog_executor::state_machine::{ApplyContext, ReadJob, StateMachine, StoredData};
use vsrlog_format::format::{FIRST_FORMAT, FOURTH_FORMAT, SIXTH_FORMAT};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{OpNumber, Timestamp};

use super::blocks::{
    Block, NANOSECONDS_PER_MS, compose_key, iter_last_ops, read_block, write_blocks,
};
use super::fence::{Fence, admit_batches};
use super::format::{
    FRAME_HEADER_SIZE, Frame, MAX_APPEND_BYTES, Query, Request, Response, WriterToken,
    decode_message, encode_message, take_record,
};
use super::limited_fetch::{MAX_NEXT_OP_COUNT, encode_limited_frames};
use super::migration::list_first_format_spans;
use super::offsets::Offsets;
use super::record_index::{IndexCache, RecordIndex, RecordRead};
use super::spans::{PRECISION_DIVISOR, Span, Spans};
use super::{LogBounds, Retention};
use crate::Position;

/// Up to this size the open block grows on demand, so that a rarely used log does not hold a whole block.
const MAX_GROWING_BLOCK_BYTES: usize = 16 << 10;

/// The size of a block, unless it is a single frame. A fetch returns at most one block.
const BLOCK_BYTES: usize = 512 << 10;
/// The longest duration of a new span. It bounds the error of a retention by age that is set later.
const MAX_OPEN_SPAN_MS: u64 = 1_000;

/// The state machine of a plain log. Use it with a [`LogClient`](super::LogClient).
///
/// It keeps every record until [`LogClient::trim`](super::LogClient::trim) or a [`Retention`]
/// removes it. Only the records since the last finished checkpoint are in memory.
#[derive(Default)]
pub struct PlainLog {
    summary: Summary,
    /// Covers the frames before `open_span`, from the span with the op after `summary.trimmed_op` on.
    spans: Spans,
    /// The last of `open_frames`. Before the fourth format, it has all of them.
    open_span: Option<Span>,
    /// Those of the blocks that no finished checkpoint holds.
    blocks: VecDeque<Block>,
    open_frames: Vec<u8>,
    last_timestamp_ms: u64,
    /// The number of records of `summary.last_op`, from the fourth format on.
    last_record_count: Option<u32>,
    /// The timeline of `summary.last_op`, from the seventh format on.
    last_timeline: TimelineId,
    /// The last op of the last removed span, from the fourth format on. A fetch up to it fails without a read.
    removed_op: Option<OpNumber>,
    /// The last op in a captured block.
    captured_op: OpNumber,
    /// Those of the last captured or restored checkpoint.
    captured_spans: Vec<Span>,
    /// Mapping and unmapping the memory of a whole checkpoint interval would delay replies.
    spare_buffers: Vec<Vec<u8>>,
    /// The last op in a block of a finished checkpoint.
    stored_op: OpNumber,
    fence: Option<Fence>,
    offsets: Offsets,
    index_cache: IndexCache,
    /// Covers the part of `open_frames` that the last read saw.
    open_index: Mutex<RecordIndex>,
}

/// The value of a checkpoint of the first format.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Summary {
    trimmed_op: OpNumber,
    last_op: OpNumber,
    retention: Retention,
}

/// The value of a checkpoint.
#[derive(PartialEq, Serialize, Deserialize)]
struct StoredState {
    summary: Summary,
    spans: Vec<Span>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_record_count: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    removed_op: Option<OpNumber>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fence: Option<Fence>,
    #[serde(default, skip_serializing_if = "Offsets::is_empty")]
    offsets: Offsets,
    #[serde(default, skip_serializing_if = "TimelineId::is_none")]
    last_timeline: TimelineId,
}

/// Decodes `request` as the releases with `format` did.
fn decode_request(request: &[u8], format: u32) -> Option<(Request, &[u8])> {
    decode_message(request).filter(|(request, _)| match request {
        Request::AcquireWriter(_)
        | Request::ReleaseWriter(_)
        | Request::WriterAppend(_)
        | Request::AppendAfter(_)
        | Request::SetOffset { .. } => format >= SIXTH_FORMAT,
        _ => true,
    })
}

impl PlainLog {
    fn append_batches(
        &mut self,
        context: &ApplyContext,
        token: WriterToken,
        batches: &[u8],
    ) -> Response {
        let (records, fence) = match admit_batches(self.fence, token, batches) {
            Ok(admitted) => admitted,
            Err(refusal) => return refusal,
        };
        let response = self.append_records(context, &records);
        if matches!(response, Response::Done) {
            self.fence = Some(fence);
        }
        response
    }

    fn append_records(&mut self, context: &ApplyContext, records: &[u8]) -> Response {
        let mut remainder = records;
        let record_count = std::iter::from_fn(|| take_record(&mut remainder)).count();
        if !remainder.is_empty() {
            return Response::Malformed;
        } else if records.len() > MAX_APPEND_BYTES {
            return Response::TooLarge { size: records.len() };
        } else if records.is_empty() {
            return Response::Done;
        }
        self.end_old_span(context);
        let size = FRAME_HEADER_SIZE + records.len();
        if self.open_frames.len() + size > BLOCK_BYTES {
            self.seal_block();
        }
        if self.open_frames.len() + size > MAX_GROWING_BLOCK_BYTES {
            let link_size = if self.open_frames.is_empty() { FRAME_HEADER_SIZE } else { 0 };
            let remaining_size = BLOCK_BYTES.saturating_sub(self.open_frames.len());
            self.open_frames.reserve_exact((link_size + size).max(remaining_size));
        }
        if self.open_frames.is_empty() {
            self.open_index = Mutex::default();
            if context.format >= FOURTH_FORMAT {
                Frame::create_link(self.get_end()).append_to(&mut self.open_frames);
            }
        }
        Frame { op: context.op, timestamp: context.timestamp, records }
            .append_to(&mut self.open_frames);
        self.summary.last_op = context.op;
        self.last_record_count = (context.format >= FOURTH_FORMAT).then_some(record_count as u32);
        self.last_timeline = context.timeline;
        self.last_timestamp_ms = context.timestamp.0 / NANOSECONDS_PER_MS;
        let (last_op, last_timestamp_ms) = (context.op, self.last_timestamp_ms);
        let mut span = Span { last_op, last_timestamp_ms, duration_ms: 0, size_bytes: size as u64 };
        if let Some(previous) = self.open_span {
            span.size_bytes += previous.size_bytes;
            if context.format >= FOURTH_FORMAT {
                span.duration_ms =
                    previous.duration_ms + last_timestamp_ms - previous.last_timestamp_ms;
            }
        }
        self.open_span = Some(span);
        Response::Done
    }

    /// Ends the open span if a retention by age must be able to cut the log before the entry of `context`.
    fn end_old_span(&mut self, context: &ApplyContext) {
        let max_age_ms = self.summary.retention.max_age.map_or(u128::MAX, |age| age.as_millis());
        let max_duration_ms =
            (max_age_ms / u128::from(PRECISION_DIVISOR)).min(MAX_OPEN_SPAN_MS.into());
        let is_old = |span: &mut Span| {
            // Log time goes back where an operator has reset it.
            let step_ms =
                (context.timestamp.0 / NANOSECONDS_PER_MS).checked_sub(span.last_timestamp_ms);
            step_ms.is_none_or(|step_ms| u128::from(span.duration_ms + step_ms) > max_duration_ms)
        };
        if context.format >= FOURTH_FORMAT
            && let Some(span) = self.open_span.take_if(is_old)
        {
            self.spans.push_span(span);
        }
    }

    fn seal_block(&mut self) {
        if self.open_frames.is_empty() {
            return;
        }
        let frames = self.spare_buffers.pop().unwrap_or_default();
        let frames = std::mem::replace(&mut self.open_frames, frames);
        let (last_op, last_timestamp_ms) = (self.summary.last_op, self.last_timestamp_ms);
        self.open_span.take().into_iter().for_each(|span| self.spans.push_span(span));
        self.blocks.push_back(Block { last_op, last_timestamp_ms, frames: Arc::new(frames) });
    }

    fn get_size_bytes(&self) -> u64 {
        self.spans.get_size_bytes() + self.open_span.map_or(0, |span| span.size_bytes)
    }

    /// Drops the blocks that are trimmed, or that the retention no longer covers.
    fn remove_old_blocks(&mut self, context: &ApplyContext) {
        let Summary { trimmed_op, last_op, retention } = self.summary;
        self.end_old_span(context);
        while let Some(span) = self.spans.get_first() {
            let newer_bytes = self.get_size_bytes() - span.size_bytes;
            // Timestamps are rounded down, so only a higher age is certain to have been reached.
            let timestamp = Timestamp(span.last_timestamp_ms * NANOSECONDS_PER_MS);
            let age_ms = context.get_age(span.last_op, timestamp).as_millis();
            let is_removable = span.last_op <= trimmed_op
                || retention.max_bytes.is_some_and(|max_bytes| newer_bytes >= max_bytes)
                || retention.max_age.is_some_and(|max_age| age_ms > max_age.as_millis());
            if !is_removable {
                break;
            }
            self.summary.trimmed_op = trimmed_op.max(span.last_op);
            self.removed_op = (context.format >= FOURTH_FORMAT).then_some(span.last_op);
            self.spans.remove_first();
        }
        if self.summary.trimmed_op >= last_op {
            self.open_frames.clear();
            self.open_span = None;
        }
        self.blocks.drain(..self.count_blocks_through(self.summary.trimmed_op));
        if context.format != FIRST_FORMAT {
            self.spans.merge_old_spans();
        }
    }

    fn count_blocks_through(&self, op: OpNumber) -> usize {
        self.blocks.partition_point(|block| block.last_op <= op)
    }

    /// Returns the position after the last record, or the end of its op if an earlier format has appended it.
    fn get_end(&self) -> Position {
        Position::new(self.summary.last_op, self.last_record_count.unwrap_or(u32::MAX))
    }

    /// The index is 0 if an earlier format has appended the record. The client then converts it.
    fn find_last_position(&self) -> Option<Position> {
        let (op, record_count) = (self.summary.last_op, self.last_record_count.unwrap_or(1));
        (op > OpNumber(0)).then(|| Position {
            op,
            index: record_count - 1,
            timeline: self.last_timeline,
        })
    }

    /// Returns whether the request of `context` names the last record with `expected`.
    fn is_last_position(&self, context: &ApplyContext, expected: Option<Position>) -> bool {
        let resolve_position = |position: Position| Position {
            op: context.resolve_op_if_enabled(position.op),
            ..position
        };
        expected.map(resolve_position) == self.find_last_position()
            && expected.is_none_or(|position| position.timeline.matches(self.last_timeline))
    }

    /// Returns the op whose block answers a fetch from `position`, unless a record from there on is known to be removed.
    fn find_fetched_op(&self, position: Position) -> Option<OpNumber> {
        (self.removed_op.is_none_or(|op| position > op.into()))
            .then(|| position.op.max(self.summary.trimmed_op + 1))
    }

    /// Returns the ops at which the fetches of the next blocks start, after each block in memory from that of `op` on.
    fn list_next_ops(&self, op: OpNumber) -> Vec<OpNumber> {
        let next_ops =
            self.blocks.range(self.count_blocks_through(op - 1)..).map(|block| block.last_op + 1);
        next_ops.take_while(|&op| op <= self.summary.last_op).take(MAX_NEXT_OP_COUNT).collect()
    }

    /// Answers a fetch or a read from the blocks in memory.
    fn read_from_memory(&self, position: Position, limit: ReadLimit) -> Vec<u8> {
        let Summary { trimmed_op, last_op, .. } = self.summary;
        let Some(first_op) = self.find_fetched_op(position) else {
            return encode_trimmed(trimmed_op + 1);
        };
        assert!(first_op > self.stored_op, "defer_read answers for stored blocks");
        let block = self.blocks.get(self.count_blocks_through(first_op - 1));
        let (frames, previous_end) = match first_op > last_op {
            true => (&[][..], Some(self.get_end())),
            false => (&block.map_or(&self.open_frames, |block| &block.frames)[..], None),
        };
        if is_record_trimmed(frames, position, first_op, previous_end) {
            return encode_trimmed(first_op);
        }
        let ReadLimit::Count(max_count) = limit else {
            return encode_frames(
                frames,
                position.max(first_op.into()),
                limit,
                self.list_next_ops(first_op),
            );
        };
        let read = RecordRead { from: position.max(first_op.into()), max_count, last_op };
        if first_op > last_op {
            encode_message(&Response::Records { next_op: None }, &[])
        } else if let Some(block) = block {
            let key = compose_key(block.last_op, block.last_timestamp_ms);
            self.index_cache.get_index(key, frames).answer_read(read, frames)
        } else {
            let mut index = self.open_index.lock().expect("a panic stops the replica");
            index.extend_to(frames);
            index.answer_read(read, frames)
        }
    }
}

/// Returns the last of `frames` before `first_op`, and the frames after that one.
fn split_frames(mut frames: &[u8], first_op: OpNumber) -> (Option<Frame<'_>>, &[u8]) {
    let (mut remainder, mut skipped) = (frames, None);
    while let Some(frame) = Frame::take_from(&mut remainder).filter(|frame| frame.op < first_op) {
        (frames, skipped) = (remainder, Some(frame));
    }
    (skipped, frames)
}

/// Returns whether a record from `position` on may precede `first_op`. `previous_end` is the position after the last
/// record before `frames`, if it is known.
fn is_record_trimmed(
    frames: &[u8],
    position: Position,
    first_op: OpNumber,
    previous_end: Option<Position>,
) -> bool {
    position.op < first_op
        && (split_frames(frames, first_op).0.map(Frame::compute_end).or(previous_end))
            .is_none_or(|end| position < end)
}

fn encode_trimmed(first_op: OpNumber) -> Vec<u8> {
    encode_message(&Response::Trimmed { first_op }, &[])
}

/// Returns the reply to a fetch of `frames` that starts at `from`.
fn encode_frames(
    frames: &[u8],
    from: Position,
    limit: ReadLimit,
    next_ops: Vec<OpNumber>,
) -> Vec<u8> {
    let frames = split_frames(frames, from.op).1;
    match limit {
        ReadLimit::Bytes(max_bytes) => encode_limited_frames(frames, from, max_bytes, next_ops),
        _ => encode_message(&Response::Done, frames),
    }
}

/// What ends the reply to a query for records.
#[derive(Clone, Copy)]
enum ReadLimit {
    Block,
    Bytes(usize),
    Count(u32),
}

/// Returns the first position and the limit of `query`, if it asks for records.
fn decode_record_query(query: &[u8]) -> Option<(Position, ReadLimit)> {
    match decode_message(query)? {
        (Query::Fetch(from), []) => Some((from, ReadLimit::Block)),
        (Query::LimitedFetch { from, max_bytes }, []) => Some((from, ReadLimit::Bytes(max_bytes))),
        (Query::Read { from, max_count }, []) => Some((from, ReadLimit::Count(max_count))),
        _ => None,
    }
}

impl StateMachine for PlainLog {
    fn get_name() -> &'static str {
        super::NAME
    }

    fn supports_first_format() -> bool {
        true
    }

    fn has_fixed_logic() -> bool {
        true
    }

    fn check_data(&mut self, data: StoredData<'_>) -> Result<(), CheckpointError> {
        match data {
            StoredData::Request(request) => (decode_message::<Request>(request).map(drop))
                .ok_or_else(|| CheckpointError::Fatal("not a request of the plain log".to_owned())),
            StoredData::Checkpoint(checkpoint) => Self::default().restore(checkpoint),
        }
    }

    /// A backup or a directory of an earlier release names no state machine, so `checkpoint` may be that of a ledger
    /// before its import. A single value holds its whole state.
    fn read_last_required_op(checkpoint: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        if checkpoint.iter_chunks(0..=u128::MAX).next().is_none() {
            return Ok(OpNumber(0));
        }
        match Self::default().restore(checkpoint) {
            Err(CheckpointError::Fatal(_)) => Ok(OpNumber(u64::MAX)),
            result => result.map(|()| OpNumber(0)),
        }
    }

    fn frees_space(request: &[u8]) -> bool {
        vsrlog_client::plain_log::format::is_deletion(request)
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let response = match decode_request(request, context.format) {
            Some((Request::Append | Request::AppendAfter(_), _)) if self.fence.is_some() => {
                Response::Fenced
            }
            Some((Request::AppendAfter(expected), _))
                if !self.is_last_position(context, expected) =>
            {
                Response::PositionMismatch { last: self.find_last_position() }
            }
            Some((Request::Append | Request::AppendAfter(_), records)) => {
                self.append_records(context, records)
            }
            Some((Request::WriterAppend(token), batches)) => {
                self.append_batches(context, token, batches)
            }
            Some((Request::AcquireWriter(token), [])) => {
                self.fence = Some(Fence { token, batch_count: 0 });
                Response::LastPosition(self.find_last_position())
            }
            Some((Request::ReleaseWriter(token), [])) => {
                self.fence.take_if(|fence| fence.token == token);
                Response::Done
            }
            Some((Request::SetOffset { consumer, position }, [])) => {
                self.offsets.set_offset(context, consumer, position)
            }
            Some(_) if !context.has_operator_permission() => Response::NotPermitted,
            Some((Request::CheckedTrim { first_op: op }, []))
                if op != OpNumber(u64::MAX)
                    && let Some(gap) = context.find_lost_history(context.resolve_op(op)) =>
            {
                Response::LostHistory { op, restored_op: gap.restored_op, next_op: gap.next_op }
            }
            Some((Request::Trim { first_op } | Request::CheckedTrim { first_op }, [])) => {
                let Summary { trimmed_op, last_op, .. } = &mut self.summary;
                *trimmed_op = (context.resolve_op(first_op) - 1).clamp(*trimmed_op, *last_op);
                Response::Done
            }
            Some((Request::SetRetention(retention), [])) => {
                self.summary.retention = retention;
                Response::Done
            }
            Some((Request::UpdateRetention(Retention { max_bytes, max_age }), [])) => {
                let retention = &mut self.summary.retention;
                retention.max_bytes = max_bytes.or(retention.max_bytes);
                retention.max_age = max_age.or(retention.max_age);
                Response::Done
            }
            _ => Response::Malformed,
        };
        self.remove_old_blocks(context);
        encode_message(&response, &[])
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let Some((position, limit)) = decode_record_query(query) else { return Ok(None) };
        let Some(first_op) = self.find_fetched_op(position).filter(|&op| op <= self.stored_op)
        else {
            return Ok(None);
        };
        let (checkpoint, index_cache) = (checkpoint.clone(), self.index_cache.clone());
        let (from, last_op) = (position.max(first_op.into()), self.summary.last_op);
        let read = match limit {
            ReadLimit::Count(max_count) => Some(RecordRead { from, max_count, last_op }),
            ReadLimit::Block | ReadLimit::Bytes(_) => None,
        };
        let (stored_op, unstored_ops) = (self.stored_op, self.list_next_ops(first_op));
        Ok(Some(Box::new(move || {
            let mut next_ops = Vec::new();
            if let ReadLimit::Bytes(_) = limit {
                let history = checkpoint.get_history();
                let stored_ops = iter_last_ops(&history, first_op)
                    .take_while(|&op| op <= stored_op && op < last_op);
                next_ops.extend(
                    stored_ops.map(|op| op + 1).chain(unstored_ops).take(MAX_NEXT_OP_COUNT),
                );
            }
            if let ReadLimit::Bytes(max_bytes) = limit
                && position.op == first_op
                && let Some(reply) =
                    index_cache.answer_stored_fetch(&checkpoint, from, max_bytes, &next_ops)?
            {
                return Ok(reply);
            }
            let mut frames = Vec::new();
            if read.is_none() || position.op < first_op {
                frames = read_block(&checkpoint, first_op)?;
            }
            if matches!(limit, ReadLimit::Bytes(max_bytes) if max_bytes < frames.len()) {
                index_cache.add_index(&frames);
            }
            match read {
                _ if is_record_trimmed(&frames, position, first_op, None) => {
                    Ok(encode_trimmed(first_op))
                }
                Some(read) => index_cache.answer_stored_read(&checkpoint, read),
                None => Ok(encode_frames(&frames, from, limit, next_ops)),
            }
        })))
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if let Some((position, limit)) = decode_record_query(query) {
            return self.read_from_memory(position, limit);
        }
        let Summary { trimmed_op, last_op, retention } = self.summary;
        let response = match decode_message(query) {
            Some((Query::FindLastPosition, [])) => {
                Response::LastPosition(self.find_last_position())
            }
            Some((Query::FindUncountedPosition, [])) => Response::LastPosition(
                self.find_last_position().filter(|_| self.last_record_count.is_none()),
            ),
            Some((Query::ListOffsets { consumer }, [])) => self.offsets.list_offsets(consumer),
            Some((Query::GetBounds, [])) => {
                let (first_op, size_bytes) = (trimmed_op + 1, self.get_size_bytes());
                Response::Bounds(LogBounds::new(first_op, last_op, size_bytes, retention))
            }
            _ => Response::Malformed,
        };
        encode_message(&response, &[])
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.seal_block();
        let Self { summary, last_record_count, removed_op, fence, last_timeline, .. } = *self;
        let (spans, offsets) = (self.spans.to_vec(), self.offsets.clone());
        let state = StoredState {
            summary,
            spans,
            last_record_count,
            removed_op,
            fence,
            offsets,
            last_timeline,
        };
        let first_index = self.count_blocks_through(self.captured_op);
        let new_blocks: Vec<Block> = self.blocks.range(first_index..).cloned().collect();
        self.captured_op = self.summary.last_op;
        let previous_spans = std::mem::replace(&mut self.captured_spans, state.spans.clone());
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            write_blocks(writer, &previous_spans, &new_blocks, state.summary.trimmed_op)?;
            let comparison = crate::StateComparison::Exact;
            match writer.get_format() {
                FIRST_FORMAT => writer.write_value_with_comparison(&state.summary, comparison),
                _ => writer.write_value_with_comparison(&state, comparison),
            }
        })
    }

    fn finish_checkpoint(&mut self) {
        self.stored_op = self.captured_op;
        let stored = self.blocks.drain(..self.count_blocks_through(self.stored_op));
        let buffers = stored.filter_map(|block| Arc::into_inner(block.frames));
        let previous_count = self.spare_buffers.len();
        for mut buffer in buffers {
            buffer.clear();
            self.spare_buffers.push(buffer);
        }
        // The next two intervals cannot need more.
        self.spare_buffers.truncate(2 * (self.spare_buffers.len() - previous_count));
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let StoredState {
            summary,
            spans,
            last_record_count,
            removed_op,
            fence,
            offsets,
            last_timeline,
        } = if checkpoint.has_first_format_value() {
            let summary: Summary = checkpoint.read_value()?;
            let spans = list_first_format_spans(checkpoint, summary.trimmed_op, summary.last_op)?;
            let (last_record_count, removed_op, fence, offsets, last_timeline) = Default::default();
            StoredState {
                summary,
                spans,
                last_record_count,
                removed_op,
                fence,
                offsets,
                last_timeline,
            }
        } else {
            checkpoint.read_value()?
        };
        let (captured_op, stored_op) = (summary.last_op, summary.last_op);
        *self = Self {
            summary,
            last_record_count,
            last_timeline,
            removed_op,
            captured_op,
            captured_spans: spans.clone(),
            stored_op,
            fence,
            offsets,
            ..Self::default()
        };
        spans.into_iter().for_each(|span| self.spans.push_span(span));
        Ok(())
    }
}

impl fmt::Debug for PlainLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { trimmed_op, last_op, .. } = self.summary;
        formatter.debug_tuple("PlainLog").field(&(trimmed_op + 1..=last_op)).finish()
    }
}
