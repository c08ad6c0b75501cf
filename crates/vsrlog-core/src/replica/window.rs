//! A sliding window over consecutive ops, measured in bytes.

use std::collections::VecDeque;

use vsrlog_format::types::OpNumber;

/// Each range has a tag of type `T`.
#[derive(Clone, Debug)]
pub(super) struct ByteWindow<T = ()> {
    /// The last op, the size and the tag of each range in the window.
    ranges: VecDeque<(OpNumber, usize, T)>,
    total_bytes: usize,
}

impl<T> Default for ByteWindow<T> {
    fn default() -> Self {
        Self { ranges: VecDeque::new(), total_bytes: 0 }
    }
}

impl ByteWindow {
    pub(super) fn push_range(&mut self, last_op: OpNumber, bytes: usize) {
        self.push_tagged_range(last_op, bytes, ());
    }
}

impl<T: Copy> ByteWindow<T> {
    pub(super) fn get_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns the size of the ranges that end at or before `op`. It visits only the later ones.
    pub(super) fn count_bytes_through(&self, op: OpNumber) -> usize {
        let later_ranges = self.ranges.iter().rev().take_while(|(last_op, ..)| *last_op > op);
        self.total_bytes - later_ranges.map(|(_, bytes, _)| bytes).sum::<usize>()
    }

    pub(super) fn push_tagged_range(&mut self, last_op: OpNumber, bytes: usize, tag: T) {
        self.ranges.push_back((last_op, bytes, tag));
        self.total_bytes += bytes;
    }

    /// Returns the last op, the size and the tag of the oldest range.
    pub(super) fn find_first_range(&self) -> Option<(OpNumber, usize, T)> {
        self.ranges.front().copied()
    }

    /// Removes the ranges that end at or before `op`, and returns the tag of the last one.
    pub(super) fn release_through(&mut self, op: OpNumber) -> Option<T> {
        let mut last_tag = None;
        while let Some((_, bytes, tag)) = self.ranges.pop_front_if(|(last_op, ..)| *last_op <= op) {
            self.total_bytes -= bytes;
            last_tag = Some(tag);
        }
        last_tag
    }
}
