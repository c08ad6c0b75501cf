//! Where the log starts, and how far it may be trimmed.
//!
//! Trimming is one update of the superblock, which raises the trimmed op and the first segment.
//! Earlier segments are never read again, and are recycled only when that update is durable.

use std::collections::VecDeque;

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::LogHead;
use vsrlog_format::types::OpNumber;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// A segment before the one that is being written.
#[derive(Clone, Copy)]
pub(crate) struct FinishedSegment {
    pub(crate) segment: u32,
    /// The size of the file in bytes.
    pub(crate) size: u64,
    /// The lowest head of the log since the segment was finished. Every later op of the log was
    /// appended to a later segment, so recovery needs this one only for ops up to here.
    pub(crate) last_op: OpNumber,
}

/// The part of the superblock that describes the start of the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub(crate) struct LogStart {
    pub(crate) checkpoint: CheckpointDescriptor,
    /// The head of `checkpoint`, or that of a later reset. The log is never truncated below it.
    pub(crate) base: LogHead,
    /// At most `base.op`.
    pub(crate) trimmed_op: OpNumber,
    pub(crate) first_segment: u32,
    reserved: u32,
}

impl LogStart {
    /// Returns the retention that keeps `first_op` and the later ops in `segments`.
    pub(crate) fn compute_retention(
        &self,
        segments: &VecDeque<FinishedSegment>,
        first_op: OpNumber,
    ) -> u64 {
        let ops = first_op..=self.base.op;
        let covered = segments.iter().filter(|segment| ops.contains(&segment.last_op));
        covered.map(|segment| segment.size).sum()
    }

    /// Trims as much as leaves `retention` bytes of whole `segments` before the base, and returns
    /// whether anything changed. Without retention, all ops up to the base are trimmed.
    pub(crate) fn trim_log(
        &mut self,
        segments: &VecDeque<FinishedSegment>,
        retention: u64,
    ) -> bool {
        let previous = *self;
        if retention == 0 {
            self.trimmed_op = self.base.op;
        }
        let covered_count = segments.partition_point(|segment| segment.last_op <= self.base.op);
        let mut retained_size = 0;
        for segment in segments.range(..covered_count).rev() {
            if retained_size >= retention || segment.last_op <= self.trimmed_op {
                self.trimmed_op = self.trimmed_op.max(segment.last_op);
                self.first_segment = self.first_segment.max(segment.segment + 1);
                break;
            }
            retained_size += segment.size;
        }
        *self != previous
    }
}
