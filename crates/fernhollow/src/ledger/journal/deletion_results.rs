//! The state that shows whether a deletion had a transfer when its records are freed or unreadable.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::wire::MAX_BATCH_SIZE;
use crate::wire::history::{DeletionRequest, DeletionResult};

const MAX_SAMPLE_COUNT: usize = 512;
/// No call reports that it has read its result, so only this bounds those of abandoned deletions.
const MAX_RESULT_COUNT: usize = MAX_BATCH_SIZE;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct DeletionResults {
    /// The ops of each deletion that awaits a plan and has no stored result.
    pending_ops: Vec<Range<u64>>,
    /// The ops of the latest deletions that another call has finished, and whether they had a transfer.
    results: Vec<(Range<u64>, bool)>,
}

impl DeletionResults {
    pub(super) fn is_empty(&self) -> bool {
        self.pending_ops.is_empty() && self.results.is_empty()
    }

    /// Notes `request`, before which the history begins at `first_retained_op`.
    pub(in crate::ledger) fn track_request(
        &mut self,
        request: &DeletionRequest,
        first_retained_op: u64,
    ) {
        if request.awaits_plan == 0 && request.op >= first_retained_op {
            self.pending_ops.clear();
        } else if request.op > first_retained_op {
            self.pending_ops.push(first_retained_op..request.op);
        }
    }

    /// Ignores those of `results` whose deletions are not pending.
    pub(in crate::ledger) fn store_results(&mut self, results: &[DeletionResult]) {
        for &DeletionResult { first_op, end_op, has_transfers } in results {
            if let Some(index) = self.pending_ops.iter().position(|ops| *ops == (first_op..end_op))
            {
                self.results.push((self.pending_ops.remove(index), has_transfers != 0));
            }
        }
        self.results.drain(..self.results.len().saturating_sub(MAX_RESULT_COUNT));
    }

    /// Yields the ops of the pending deletions that end at or before `end_op`, up to one batch.
    pub(super) fn iter_pending_ops(&self, end_op: u64) -> impl Iterator<Item = Range<u64>> {
        self.pending_ops.iter().filter(move |ops| ops.end <= end_op).take(MAX_BATCH_SIZE).cloned()
    }

    pub(super) fn find_result(&self, ops: &Range<u64>) -> Option<bool> {
        self.results.iter().find(|result| result.0 == *ops).map(|result| result.1)
    }
}

/// Up to [`MAX_SAMPLE_COUNT`] ops that have a transfer, in ascending order and about evenly spaced.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SampledOps(Vec<u64>);

impl SampledOps {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends `new_ops`, and drops the ops before `first_stored_op`.
    pub(super) fn add_ops(&mut self, new_ops: impl Iterator<Item = u64>, first_stored_op: u64) {
        let ops = &mut self.0;
        ops.extend(new_ops);
        ops.retain(|&op| op >= first_stored_op);
        ops.dedup();
        while ops.len() > MAX_SAMPLE_COUNT {
            let index = (1..MAX_SAMPLE_COUNT).min_by_key(|&index| ops[index + 1] - ops[index - 1]);
            ops.remove(index.expect("MAX_SAMPLE_COUNT exceeds 1"));
        }
    }

    pub(super) fn overlaps_ops(&self, ops: &Range<u64>) -> bool {
        self.0.iter().any(|op| ops.contains(op))
    }
}
