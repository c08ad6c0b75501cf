//! The keys of the ledger's chunks, and the policy by which runs are merged.
//!
//! Totals are divided into *groups*, which are ranges of accounts. A checkpoint adds one sorted *run* of
//! chunks to each group that changed, and sometimes merges it with the group's latest runs. The ids of
//! the first format have the same structure, with ranges of id time as groups. All of it is in the keys,
//! so the manifest is the only catalog:
//!
//! | Bits | 4 | 15, or 8 for sparse ids | 17 | 92, or 99 for sparse ids |
//! |---|---|---|---|---|
//! | Field | kind | group | run | suffix |

use std::ops::RangeInclusive;

use vsrlog::{Checkpoint, CheckpointWriter};

const KIND_SHIFT: u32 = 124;
const MAX_KEY_OP: u64 = (1 << (KIND_SHIFT - 64)) - 1;
const RUN_BITS: u32 = 17;
const DEFAULT_SUFFIX_BITS: u32 = 92;

/// The top bits of a key. No two kinds of ordinary chunks and of history chunks share a value.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::ledger) enum ChunkKind {
    TotalSamples = 0,
    /// The fields of accounts, and each [`TableGroup`].
    Fields = 1,
    Totals = 2,
    FirstDenseIds = 3,
    FirstSparseIds = 4,
    Imports = 5,
    /// The runs of sparse groups that may still be merged.
    OpenIndex = 6,
    DenseIndex = 7,
    SparseIndex = 8,
    Journal = 9,
    PastTotals = 10,
    /// The suffix of the key separates the times from the two lists of the audit log.
    WriteTimes = 11,
    WideOpenIndex = 12,
    WideDenseIndex = 13,
    WideSparseIndex = 14,
    /// A further bit separates its ordinary chunks from those of the history.
    AccountIndex = 15,
}

impl ChunkKind {
    pub(in crate::ledger) fn compose_key(self, suffix: u128) -> u128 {
        assert!(suffix >> KIND_SHIFT == 0, "key suffix {suffix:#x} exceeds {KIND_SHIFT} bits");
        (self as u128) << KIND_SHIFT | suffix
    }

    pub(in crate::ledger) fn get_keys(self) -> RangeInclusive<u128> {
        self.compose_key(0)..=self.compose_key((1 << KIND_SHIFT) - 1)
    }

    /// Returns a key that is ordered by `op`, which saturates at 60 bits, and then by `suffix`.
    pub(in crate::ledger) fn compose_op_key(self, op: u64, suffix: u64) -> u128 {
        self.compose_key(u128::from(op.min(MAX_KEY_OP)) << 64 | u128::from(suffix))
    }

    /// Returns the keys of [`ChunkKind::compose_op_key`] from `first_op` on.
    pub(in crate::ledger) fn get_keys_from_op(self, first_op: u64) -> RangeInclusive<u128> {
        self.compose_op_key(first_op, 0)..=*self.get_keys().end()
    }
}

/// The first group index of each table that shares [`ChunkKind::Fields`], whose group 0 has the fields.
#[derive(Clone, Copy)]
pub(in crate::ledger) enum TableGroup {
    UserData = 1,
    References = 2,
    Jobs = 3,
    Holds = 1 << 4,
    Statuses = 1 << 13,
}

impl TableGroup {
    pub(in crate::ledger) fn get_group(self, index: usize) -> Group {
        Group::new(ChunkKind::Fields, self as u64 + index as u64)
    }
}

/// Returns the arguments of [`ChunkKind::compose_op_key`].
pub(in crate::ledger) fn split_op_key(key: u128) -> (u64, u64) {
    ((key >> 64) as u64 & MAX_KEY_OP, key as u64)
}

/// The chunks of one kind and group. Its runs are numbered from 0, oldest first, without gaps.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct Group {
    first_key: u128,
    suffix_bits: u32,
}

impl Group {
    pub(in crate::ledger) fn new(kind: ChunkKind, index: u64) -> Self {
        Self::with_suffix_bits(kind, index, DEFAULT_SUFFIX_BITS)
    }

    pub(in crate::ledger) fn with_suffix_bits(
        kind: ChunkKind,
        index: u64,
        suffix_bits: u32,
    ) -> Self {
        let group_bits = KIND_SHIFT - RUN_BITS - suffix_bits;
        assert!(index < 1 << group_bits, "group index {index} exceeds {group_bits} bits");
        let first_key = kind.compose_key(u128::from(index) << (RUN_BITS + suffix_bits));
        Self { first_key, suffix_bits }
    }

    /// Returns the key for as many low bits of `suffix` as it has room for.
    pub(in crate::ledger) fn compose_key(self, run: usize, suffix: u128) -> u128 {
        assert!(run < 1 << RUN_BITS, "run number {run} exceeds {RUN_BITS} bits");
        self.first_key | (run as u128) << self.suffix_bits | suffix & ((1 << self.suffix_bits) - 1)
    }

    /// Returns the keys of `run` from `first_suffix` on.
    pub(in crate::ledger) fn get_run_keys(
        self,
        run: usize,
        first_suffix: u128,
    ) -> RangeInclusive<u128> {
        self.compose_key(run, first_suffix)..=self.compose_key(run, u128::MAX)
    }

    /// Returns the keys of `first_run` and of all later runs.
    pub(in crate::ledger) fn get_keys_from(self, first_run: usize) -> RangeInclusive<u128> {
        self.compose_key(first_run, 0)..=self.compose_key((1 << RUN_BITS) - 1, u128::MAX)
    }

    /// Returns the size in bytes of each run.
    pub(in crate::ledger) fn list_run_sizes(self, checkpoint: &Checkpoint) -> Vec<usize> {
        let mut sizes = Vec::new();
        for (key, size) in checkpoint.iter_chunks(self.get_keys_from(0)) {
            let run = ((key - self.first_key) >> self.suffix_bits) as usize;
            sizes.resize(run + 1, 0);
            sizes[run] += size;
        }
        sizes
    }

    /// Removes what the previous checkpoint holds of `first_run` and of all later runs.
    pub(in crate::ledger) fn remove_runs(
        self,
        writer: &mut CheckpointWriter<'_>,
        first_run: usize,
    ) {
        for (key, _) in writer.get_previous().iter_chunks(self.get_keys_from(first_run)) {
            writer.remove_chunk(key);
        }
    }
}

/// Returns the first of the runs that are merged with a new run, or `run_sizes.len()` for none.
///
/// A run is merged once it is at most twice the size of everything after it, unless the result would
/// exceed `max_size`. Sizes then fall geometrically, so both the number of runs and the number of
/// times that a byte is rewritten are logarithmic.
pub(in crate::ledger) fn select_first_merged_run(
    run_sizes: &[usize],
    new_size: usize,
    max_size: usize,
) -> usize {
    let (mut first_run, mut later_size) = (run_sizes.len(), new_size);
    for (run, &size) in run_sizes.iter().enumerate().rev() {
        if size + later_size > max_size {
            break;
        }
        if size <= 2 * later_size {
            first_run = run;
        }
        later_size += size;
    }
    first_run
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_count_and_rewritten_bytes_are_logarithmic() {
        let patterns: [&[usize]; 3] = [&[1], &[100, 1], &[81, 27, 9, 3, 1]];
        for pattern in patterns {
            let (mut sizes, mut written_size, mut total_size) = (Vec::new(), 0, 0_usize);
            for &new_size in pattern.iter().cycle().take(10_000) {
                let first_run = select_first_merged_run(&sizes, new_size, usize::MAX);
                let merged_size = new_size + sizes.drain(first_run..).sum::<usize>();
                sizes.push(merged_size);
                written_size += merged_size;
                total_size += new_size;
                assert!(sizes.len() <= total_size.ilog2() as usize + 1, "{sizes:?}");
            }
            assert!(written_size < 14 * total_size, "{written_size} bytes for {total_size}");
        }
    }

    #[test]
    fn merge_does_not_exceed_max_size() {
        assert_eq!(select_first_merged_run(&[4, 4, 4], 4, 16), 0);
        assert_eq!(select_first_merged_run(&[4, 4, 4], 4, 15), 1);
        assert_eq!(select_first_merged_run(&[4, 4, 4], 4, 7), 3);
    }
}
