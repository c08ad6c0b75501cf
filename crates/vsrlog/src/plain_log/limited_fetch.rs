//! The reply to a fetch with a size limit.

use vsrlog_format::types::OpNumber;

use super::format::{FRAME_HEADER_SIZE, Frame, Response, encode_message, take_record};
use crate::Position;

/// A reply names the first ops of at most this many later blocks.
pub(super) const MAX_NEXT_OP_COUNT: usize = 8;

/// Returns the reply with the records of `frames` from `from` on, up to about `max_bytes`. It has at least one record
/// if any remains, and truncates only the frame of that record.
pub(super) fn encode_limited_frames(
    frames: &[u8],
    from: Position,
    max_bytes: usize,
    next_ops: Vec<OpNumber>,
) -> Vec<u8> {
    let mut remainder = frames;
    let (frame, first_index) = loop {
        let Some(mut frame) = Frame::take_from(&mut remainder) else {
            return encode_message(
                &Response::Frames { first_index: 0, is_truncated: false, next_ops },
                &[],
            );
        };
        let first_index = if frame.op == from.op { from.index } else { 0 };
        std::iter::from_fn(|| take_record(&mut frame.records))
            .take(first_index as usize)
            .for_each(drop);
        if !frame.records.is_empty() || remainder.is_empty() {
            break (frame, first_index);
        }
    };
    encode_limited_reply(frame, first_index, remainder, max_bytes, next_ops)
}

/// Returns the reply that starts with `frame`, whose first record has `first_index`, and continues with the frames in
/// `remainder`. The input may end anywhere after both its first record and its first `max_bytes`.
pub(super) fn encode_limited_reply(
    mut frame: Frame<'_>,
    first_index: u32,
    remainder: &[u8],
    max_bytes: usize,
    next_ops: Vec<OpNumber>,
) -> Vec<u8> {
    let size = frame.records.len();
    if size > max_bytes {
        let mut later_records = frame.records;
        take_record(&mut later_records);
        let max_bytes = max_bytes.max(size - later_records.len());
        frame.records = take_prefix(frame.records, max_bytes, |bytes| take_record(bytes).is_some());
    }
    let is_truncated = frame.records.len() < size;
    let later_frames = take_prefix(remainder, max_bytes.saturating_sub(size), |bytes| {
        Frame::take_from(bytes).is_some()
    });
    let mut reply = encode_message(&Response::Frames { first_index, is_truncated, next_ops }, &[]);
    reply.reserve_exact(FRAME_HEADER_SIZE + frame.records.len() + later_frames.len());
    frame.append_to(&mut reply);
    reply.extend_from_slice(later_frames);
    reply
}

/// Returns the longest prefix of `items` within `max_bytes` that consists of whole items.
fn take_prefix(items: &[u8], max_bytes: usize, skip_item: fn(&mut &[u8]) -> bool) -> &[u8] {
    let Some(prefix) = items.get(..max_bytes) else { return items };
    let mut remainder = prefix;
    while skip_item(&mut remainder) {}
    &prefix[..prefix.len() - remainder.len()]
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::Timestamp;

    use super::super::format::{decode_message, encode_size};
    use super::*;

    #[test]
    fn reply_has_at_least_one_record_and_truncates_only_its_first_frame() {
        let (records, mut frames) =
            ([&encode_size(b"record")[..], b"record"].concat().repeat(3), Vec::new());
        for op in [5, 7].map(OpNumber) {
            Frame { op, timestamp: Timestamp(0), records: &records }.append_to(&mut frames);
        }
        for (op, index, max_bytes, expected) in [
            (5, 0, 0, (0, true, vec![(5, 1)])),
            (4, 2, 29, (0, true, vec![(5, 2)])),
            (5, 1, 10, (1, true, vec![(5, 1)])),
            (5, 2, 0, (2, false, vec![(5, 1)])),
            (5, 1, 69, (1, false, vec![(5, 2)])),
            (5, 1, 70, (1, false, vec![(5, 2), (7, 3)])),
            (5, u32::MAX, usize::MAX, (0, false, vec![(7, 3)])),
        ] {
            let from = Position::new(OpNumber(op), index);
            let reply = encode_limited_frames(&frames, from, max_bytes, Vec::new());

            let Some((Response::Frames { first_index, is_truncated, .. }, mut payload)) =
                decode_message(&reply)
            else {
                panic!("expected Response::Frames");
            };
            let record_counts = std::iter::from_fn(|| Frame::take_from(&mut payload))
                .map(|frame| (frame.op.0, frame.records.len() / 10));
            assert_eq!((first_index, is_truncated, record_counts.collect()), expected, "{from}");
        }
    }
}
