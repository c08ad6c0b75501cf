//! A sliding window over consecutive ops, measured in bytes.

use std::collections::VecDeque;

use crate::types::OpNumber;

#[derive(Clone, Debug, Default)]
pub(super) struct ByteWindow {
    /// The last op and the size of each range in the window.
    ranges: VecDeque<(OpNumber, usize)>,
    total_bytes: usize,
}

impl ByteWindow {
    pub(super) fn get_bytes(&self) -> usize {
        self.total_bytes
    }

    pub(super) fn push_range(&mut self, last_op: OpNumber, bytes: usize) {
        self.ranges.push_back((last_op, bytes));
        self.total_bytes += bytes;
    }

    /// Removes the ranges that end at or before `op`.
    pub(super) fn release_through(&mut self, op: OpNumber) {
        while let Some((_, bytes)) = self.ranges.pop_front_if(|(last_op, _)| *last_op <= op) {
            self.total_bytes -= bytes;
        }
    }
}
