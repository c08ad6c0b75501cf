//! The points at which a retention can cut the log.
//!
//! `apply` decides what a retention removes, and may not read stored blocks for that. So the state lists short
//! spans of frames, and merges older ones into ever larger spans. The number of spans grows with the logarithm
//! of the log's size and age: a few thousand for a petabyte.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use vsrlog_format::types::OpNumber;

/// A span has at most this fraction of the size of the newer frames, and of its own age, or was never merged.
pub(super) const PRECISION_DIVISOR: u64 = 50;

/// Consecutive frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub(super) last_op: OpNumber,
    pub(super) last_timestamp_ms: u64,
    /// The time from the first frame to the last one. Before the fourth format, it begins at the end of the first block.
    pub(super) duration_ms: u64,
    pub(super) size_bytes: u64,
}

#[derive(Default)]
pub(super) struct Spans {
    /// In ascending order.
    spans: VecDeque<Span>,
    size_bytes: u64,
    /// Whether `merge_old_spans` would change nothing.
    is_merged: bool,
}

impl Spans {
    pub(super) fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(super) fn get_first(&self) -> Option<Span> {
        self.spans.front().copied()
    }

    pub(super) fn to_vec(&self) -> Vec<Span> {
        self.spans.iter().copied().collect()
    }

    pub(super) fn push_span(&mut self, span: Span) {
        self.size_bytes += span.size_bytes;
        self.spans.push_back(span);
        self.is_merged = false;
    }

    pub(super) fn remove_first(&mut self) {
        self.size_bytes -= self.spans.pop_front().map_or(0, |span| span.size_bytes);
    }

    /// A second call changes nothing, so a replica that has just restored the spans gets the same result
    /// as one that skips the work.
    pub(super) fn merge_old_spans(&mut self) {
        let (Some(&newest), false) = (self.spans.back(), self.is_merged) else { return };
        let (mut newer_bytes, mut merged) = (self.size_bytes, VecDeque::<Span>::new());
        merged.reserve(self.spans.len() + 1);
        for mut span in self.spans.drain(..) {
            newer_bytes -= span.size_bytes;
            let age_ms = newest.last_timestamp_ms.abs_diff(span.last_timestamp_ms);
            // Log time goes back where an operator has reset it.
            while let Some(older) = merged.back()
                && let Some(step_ms) = span.last_timestamp_ms.checked_sub(older.last_timestamp_ms)
                && older.duration_ms + step_ms <= age_ms / PRECISION_DIVISOR
                && older.size_bytes + span.size_bytes <= newer_bytes / PRECISION_DIVISOR
            {
                span.duration_ms = older.duration_ms + step_ms;
                span.size_bytes += older.size_bytes;
                merged.pop_back();
            }
            merged.push_back(span);
        }
        (self.spans, self.is_merged) = (merged, true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_stay_few_and_precise_and_a_second_merge_changes_nothing() {
        let (mut spans, mut time_ms) = (Spans::default(), 0);
        let mut blocks = Vec::new();
        for op in 1..=200_000 {
            // Bursts and pauses, and blocks of all sizes.
            time_ms += if op % 1_000 == 0 { rand::random_range(..10_000_000_u64) } else { op % 50 };
            let size_bytes = rand::random_range(20..1 << 20);
            let (last_op, last_timestamp_ms) = (OpNumber(op), time_ms);
            blocks.push(Span { last_op, last_timestamp_ms, duration_ms: 0, size_bytes });
            spans.push_span(blocks[blocks.len() - 1]);
            if op % 37 == 0 || op == 200_000 {
                spans.merge_old_spans();
                let merged = spans.to_vec();
                spans.is_merged = false;
                spans.merge_old_spans();
                assert!(spans.spans == merged && merged.len() < 1_500, "{}", merged.len());
            }
        }
        let (mut first_index, mut newer_bytes) = (0, spans.get_size_bytes());
        for span in spans.to_vec() {
            let members = &blocks[first_index..span.last_op.0 as usize];
            (first_index, newer_bytes) =
                (first_index + members.len(), newer_bytes - span.size_bytes);
            assert_eq!(span.size_bytes, members.iter().map(|block| block.size_bytes).sum::<u64>());
            let duration_ms = span.last_timestamp_ms - members[0].last_timestamp_ms;
            assert!(members.len() == 1 || span.size_bytes * 50 <= newer_bytes);
            assert!(duration_ms * 50 <= time_ms - span.last_timestamp_ms);
        }
        assert_eq!((first_index, newer_bytes), (blocks.len(), 0));
    }
}
