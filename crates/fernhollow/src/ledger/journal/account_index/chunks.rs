//! The keys and the chunks of the account index. A chunk is a directory, and then blocks of packed entries.

use std::ops::{Range, RangeInclusive};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ledger::checkpoint::{ChunkKind, Layout};

/// About 4 KiB.
const BLOCK_ENTRIES: usize = 1_024;
const CHUNK_BLOCKS: usize = 80;
pub(super) const MAX_CHUNK_ENTRY_COUNT: usize = CHUNK_BLOCKS * BLOCK_ENTRIES;

/// The distance from the previous row, the op and the page.
type BlockLayout = Layout<3>;

const _: () = assert!(CHUNK_BLOCKS * (BLOCK_ENTRIES * 12 + 128) <= vsrlog::MAX_CHUNK_SIZE);

/// Says that a page of the journal has a transfer of an account.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Entry {
    /// The last op of the page's chunk.
    pub(super) op: u64,
    /// The row of the account in its group.
    pub(super) row: u32,
    pub(super) page_index: u8,
}

/// Describes a block in the directory.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub(super) struct BlockHeader {
    /// Those of the first and of the last entry.
    rows: [u32; 2],
    ops: [u64; 2],
    /// The start and the end, after the directory.
    offsets: [u32; 2],
}

impl BlockHeader {
    pub(super) fn may_have_entries(self, row: u32, ops: &RangeInclusive<u64>) -> bool {
        let [first, last] = [0, 1].map(|index| ({ self.rows }[index], { self.ops }[index]));
        first <= (row, *ops.end()) && last >= (row, *ops.start())
    }

    /// Returns the bytes of the block in the chunk under `key`.
    pub(super) fn locate_block(self, key: u128) -> Range<usize> {
        let [start, end] = { self.offsets }.map(|offset| get_directory_size(key) + offset as usize);
        start..end
    }

    /// Returns the entries of `row`, or `None` if `bytes` is not a block.
    pub(super) fn find_entries(
        self,
        bytes: &[u8],
        row: u32,
    ) -> Option<impl Iterator<Item = Entry>> {
        let (layout, rows) = BlockLayout::split_chunk(bytes)?;
        let distance = row.checked_sub({ self.rows }[0])?;
        let indexes = layout.find_running_sum(rows, distance.into())?;
        Some(indexes.map(move |index| {
            let [_, op, page_index] = layout.decode_row(rows, index);
            Entry { op, row, page_index: page_index as u8 }
        }))
    }

    /// Returns `None` if `bytes` is not a block.
    pub(super) fn decode_entries(self, mut bytes: &[u8]) -> Option<impl Iterator<Item = Entry>> {
        let mut row = { self.rows }[0];
        Some(BlockLayout::unpack_rows(&mut bytes)?.map(move |[distance, op, page_index]| {
            row = row.wrapping_add(distance as u32);
            Entry { op, row, page_index: page_index as u8 }
        }))
    }
}

/// The open runs or the history runs of one group. Their keys have these fields, from the highest bit:
///
/// | Bits | 4 | 1 | 13 | 60 | 18 | 24 | 8 |
/// |---|---|---|---|---|---|---|---|
/// | Field | kind | is open | group | op of the run | last row | index in the run | block count |
#[derive(Clone, Copy)]
pub(super) struct RunKeys {
    pub(super) group: usize,
    pub(super) is_open: bool,
}

const OP_SHIFT: u32 = 50;
const MAX_OP: u64 = (1 << 60) - 1;
/// No run has 2^24 - 256 chunks. The higher suffixes leave `u128::MAX` and the keys near it to wrappers.
const MAX_SUFFIX: u64 = (1 << OP_SHIFT) - (1 << 16) - 1;

impl RunKeys {
    pub(super) fn compose_key(self, op: u64, suffix: u64) -> u128 {
        let prefix = u128::from(self.is_open) << 13 | self.group as u128;
        let run = prefix << 60 | u128::from(op.min(MAX_OP));
        ChunkKind::AccountIndex.compose_key(run << OP_SHIFT | u128::from(suffix))
    }

    /// Returns the keys of the runs whose op is in `ops`.
    pub(super) fn get_keys(self, ops: RangeInclusive<u64>) -> RangeInclusive<u128> {
        self.compose_key(*ops.start(), 0)..=self.compose_key(*ops.end(), MAX_SUFFIX)
    }
}

/// Returns the keys of the open runs of all groups through `last_group`.
pub(in crate::ledger) fn get_open_run_keys(last_group: usize) -> RangeInclusive<u128> {
    let [first, last] = [0, last_group].map(|group| RunKeys { group, is_open: true });
    first.compose_key(0, 0)..=last.compose_key(MAX_OP, MAX_SUFFIX)
}

/// Turns `suffix`, which is that of the first chunk of a run, into that of the chunk at `index`.
pub(super) fn set_chunk_index(suffix: u64, index: u64) -> u64 {
    suffix | index << 8
}

pub(super) fn get_run_op(key: u128) -> u64 {
    (key >> OP_SHIFT) as u64 & MAX_OP
}

pub(super) fn get_last_row(key: u128) -> u32 {
    (key >> 32) as u32 % (1 << (OP_SHIFT - 32))
}

pub(super) fn get_directory_size(key: u128) -> usize {
    usize::from(key as u8) * size_of::<BlockHeader>()
}

/// Returns the directory at the start of `bytes` of the chunk under `key`.
pub(super) fn decode_directory(key: u128, bytes: &[u8]) -> Option<&[BlockHeader]> {
    let headers = <[BlockHeader]>::ref_from_bytes(bytes.get(..get_directory_size(key))?).ok()?;
    ({ headers.last()?.rows }[1] == get_last_row(key)).then_some(headers)
}

/// Encodes entries that ascend by row, op and page.
#[derive(Default)]
pub(super) struct RunEncoder {
    /// Those of the next block, as its layout has them.
    entries: Vec<[u64; 3]>,
    /// The first and the last row of `entries`.
    rows: [u32; 2],
    directory: Vec<BlockHeader>,
    blocks: Vec<u8>,
    chunks: EncodedRun,
}

/// The suffix of the key and the bytes of each chunk.
pub(super) type EncodedRun = Vec<(u64, Vec<u8>)>;

impl RunEncoder {
    #[inline(always)]
    pub(super) fn append_entry(&mut self, Entry { op, row, page_index }: Entry) {
        if self.entries.is_empty() {
            self.rows = [row; 2];
        }
        let distance = row - std::mem::replace(&mut self.rows[1], row);
        self.entries.push([distance.into(), op, page_index.into()]);
        if self.entries.len() == BLOCK_ENTRIES {
            self.finish_block();
        }
    }

    fn finish_block(&mut self) {
        let (start, ops) =
            (self.blocks.len(), [0, self.entries.len() - 1].map(|index| self.entries[index][1]));
        BlockLayout::pack_rows(self.entries.iter().copied(), &mut self.blocks);
        self.entries.clear();
        let offsets = [start as u32, self.blocks.len() as u32];
        self.directory.push(BlockHeader { rows: self.rows, ops, offsets });
        if self.directory.len() == CHUNK_BLOCKS {
            self.finish_chunk();
        }
    }

    fn finish_chunk(&mut self) {
        let suffix =
            u64::from(self.rows[1]) << 32 | (self.chunks.len() << 8 | self.directory.len()) as u64;
        self.chunks.push((suffix, [self.directory.as_bytes(), &self.blocks].concat()));
        self.directory.clear();
        self.blocks.clear();
    }

    /// Returns the run of all appended entries, and begins the next one.
    pub(super) fn take_run(&mut self) -> EncodedRun {
        if !self.entries.is_empty() {
            self.finish_block();
        }
        if !self.directory.is_empty() {
            self.finish_chunk();
        }
        std::mem::take(&mut self.chunks)
    }
}
