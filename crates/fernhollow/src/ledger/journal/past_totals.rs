//! Copies of the accounts' totals in the history, which bound the transfers between a past op and known totals.
//!
//! The groups of accounts take turns, so that each checkpoint copies a few. A group's turn comes after a
//! number of transfers that follows its size, which keeps the copies at about 2 bytes per transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use vsrlog::{CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::source::{ChunkSource, StoredChunk};
use crate::ledger::SIXTH_FORMAT;
use crate::ledger::checkpoint::{
    ChunkKind, GROUP_ACCOUNTS, build_format_error, decode_run, encode_run, iter_block_starts,
    split_op_key,
};
use crate::ledger::tables::AccountStatus;

/// All groups are copied once in this many transfers for each account.
const TRANSFERS_PER_ACCOUNT: usize = 4;
/// The index of the first chunk of a copy that has pending totals.
const FIRST_PENDING_INDEX: usize = 1 << 31;
/// The index of the chunk that lists the parts of a copy. A small copy, and one before the sixth format, has none.
const DIRECTORY_INDEX: usize = u32::MAX as usize;
/// The blocks of a part, which then has about 16 KiB.
const PART_BLOCKS: usize = 16;

/// Where decoding can begin, apart from the start of a run.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C, packed)]
struct PartStart {
    /// 0 in the run of the posted totals, and 1 in that of the pending totals.
    kind: u8,
    /// The number of the last total before the part.
    previous_number: u32,
    offset: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CopySchedule {
    next_group: usize,
    /// The transfers that count toward the turn of `next_group`.
    transfer_count: usize,
}

impl CopySchedule {
    /// Returns the groups whose turn comes with `transfer_count` more transfers.
    pub(super) fn take_groups(
        &mut self,
        transfer_count: usize,
        account_count: usize,
    ) -> Vec<usize> {
        let (mut groups, group_count) = (Vec::new(), account_count.div_ceil(GROUP_ACCOUNTS));
        self.transfer_count += transfer_count;
        while groups.len() < group_count {
            let group_size = GROUP_ACCOUNTS.min(account_count - self.next_group * GROUP_ACCOUNTS);
            let Some(rest) = self.transfer_count.checked_sub(TRANSFERS_PER_ACCOUNT * group_size)
            else {
                return groups;
            };
            groups.push(self.next_group);
            (self.next_group, self.transfer_count) = ((self.next_group + 1) % group_count, rest);
        }
        self.transfer_count = 0;
        groups
    }
}

/// Adds `run` and the pending totals of `statuses`, which are the whole totals of `group` after `op`.
pub(in crate::ledger) fn write_copy(
    writer: &mut CheckpointWriter<'_>,
    op: u64,
    group: usize,
    run: &[u8],
    statuses: &[AccountStatus],
) -> Result<(), CheckpointError> {
    let pending_run = encode_run(
        statuses
            .iter()
            .flat_map(|status| (2 * (status.row as usize % GROUP_ACCOUNTS)..).zip(status.pending)),
    );
    // Totals of zero are an empty run, which also needs its key.
    let chunks = (0..).zip(run.chunks(MAX_CHUNK_SIZE).chain(run.is_empty().then_some(run)));
    let mut parts = Vec::new();
    if writer.get_format() >= SIXTH_FORMAT {
        for (kind, run) in (0..).zip([run, &pending_run]) {
            let starts = iter_block_starts(run).step_by(PART_BLOCKS).skip(1);
            parts.extend(starts.map(|[previous_number, offset]| PartStart {
                kind,
                previous_number,
                offset,
            }));
        }
    }
    for (index, bytes) in chunks
        .chain((FIRST_PENDING_INDEX..).zip(pending_run.chunks(MAX_CHUNK_SIZE)))
        .chain((!parts.is_empty()).then_some((DIRECTORY_INDEX, parts.as_bytes())))
    {
        let key = ChunkKind::PastTotals.compose_op_key(op, (group << 32 | index) as u64);
        writer.write_history_chunk(key, op, bytes)?;
    }
    Ok(())
}

/// Passes the kind, the number and the value of totals of the copy in `chunks` to `visit`, in ascending order. They
/// include those of the accounts at `indexes` in the group, unless they are zero.
pub(super) fn read_copy(
    source: &ChunkSource,
    mut chunks: &[StoredChunk],
    indexes: RangeInclusive<usize>,
    mut visit: impl FnMut(usize, usize, u128),
) -> Result<(), CheckpointError> {
    let (key, mut directory) = (chunks[0].get_key(), vsrlog::Bytes::new());
    let get_index = |chunk: &StoredChunk| chunk.get_key() as u32 as usize;
    if let [run_chunks @ .., last] = chunks
        && get_index(last) == DIRECTORY_INDEX
    {
        (directory, chunks) = (source.read_chunks(&[*last])?.swap_remove(0), run_chunks);
    }
    let parts = <[PartStart]>::ref_from_bytes(&directory).map_err(|_| build_format_error(key))?;
    let runs =
        chunks.split_at(chunks.partition_point(|chunk| get_index(chunk) < FIRST_PENDING_INDEX));
    for (kind, run) in [runs.0, runs.1].into_iter().enumerate() {
        let mut parts = parts.iter().filter(|part| usize::from(part.kind) == kind);
        let first_part =
            parts.clone().rfind(|part| (part.previous_number as usize / 2) < *indexes.start());
        let next_part = parts.find(|part| part.previous_number as usize > 2 * indexes.end());
        let (base_number, start) =
            first_part.map_or((0, 0), |part| (part.previous_number as usize, part.offset as usize));
        let end = next_part.map_or(usize::MAX, |part| part.offset as usize);
        let ranges = (0..).step_by(MAX_CHUNK_SIZE).zip(run).filter_map(|(offset, &chunk)| {
            let range =
                start.saturating_sub(offset)..end.saturating_sub(offset).min(chunk.get_size());
            (!range.is_empty()).then_some((chunk, range))
        });
        let bytes = source.read_ranges(&Vec::from_iter(ranges))?.concat();
        let mut visit_total = |number, total| {
            visit(kind, base_number + number, total);
            Some(())
        };
        decode_run(&bytes, &mut visit_total).ok_or_else(|| build_format_error(key))?;
    }
    Ok(())
}

/// The first copy of each group at or after an op.
#[derive(Default)]
pub(super) struct NextCopies {
    /// The op and the chunks of each group that has one.
    pub(super) groups: BTreeMap<usize, (u64, Vec<StoredChunk>)>,
    /// Whether every group had its turn, so that any other one did not exist at the op.
    pub(super) is_round_complete: bool,
}

/// Finds the copies of at least `groups`. It visits the keys of at most one round of turns.
pub(super) fn find_next_copies(
    source: &ChunkSource,
    first_op: u64,
    groups: &BTreeSet<usize>,
) -> Result<NextCopies, CheckpointError> {
    let (mut copies, mut missing_count, mut previous_op) = (NextCopies::default(), groups.len(), 0);
    for chunk in source.iter_history_chunks(ChunkKind::PastTotals.get_keys_from_op(first_op)) {
        let chunk = chunk?;
        let (op, suffix) = split_op_key(chunk.get_key());
        if op != previous_op && (missing_count == 0 || copies.is_round_complete) {
            break;
        }
        previous_op = op;
        let group = (suffix >> 32) as usize;
        let (copy_op, chunks) = copies.groups.entry(group).or_insert_with(|| {
            missing_count -= usize::from(groups.contains(&group));
            (op, Vec::new())
        });
        if *copy_op == op { chunks.push(chunk) } else { copies.is_round_complete = true }
    }
    Ok(copies)
}
