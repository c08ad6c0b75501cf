//! The sector layout of format version 4, which tells whether a record with a [trailer](crate::record) is torn.
//!
//! Every sector that is written to a segment ends with a *stamp*: the tag of its write, and a check value. A power
//! loss leaves each sector old or new, so a torn record has a sector with a valid stamp of another write. Bit flips,
//! zeros, read errors and misplaced sectors produce no valid stamp.
//!
//! A record with a sync marker does not depend on its stamps. `journal/sector-stamps.md` has the reasons.

use std::ops::Range;

use bytes::Bytes;
use zerocopy::IntoBytes;

use crate::disk::{BLOCK_SIZE, Block};

/// The unit that a power loss cannot tear, in bytes.
pub(crate) const SECTOR_SIZE: usize = 512;
const SECTOR_CONTENT_SIZE: usize = SECTOR_SIZE - size_of::<u64>();
const SECTORS_PER_BLOCK: usize = BLOCK_SIZE / SECTOR_SIZE;

/// How the header and the entries of a record are stored in its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layout {
    /// Without stamps, before format version 4.
    Contiguous,
    /// Between the stamps.
    Stamped,
}

impl Layout {
    /// Returns the size of a block without its stamps.
    pub(crate) const fn get_block_content_size(self) -> usize {
        match self {
            Self::Contiguous => BLOCK_SIZE,
            Self::Stamped => SECTORS_PER_BLOCK * SECTOR_CONTENT_SIZE,
        }
    }

    /// Converts `content_offset`, which excludes stamps, to an offset that includes them.
    pub(crate) fn to_byte_offset(self, content_offset: usize) -> usize {
        match self {
            Self::Contiguous => content_offset,
            Self::Stamped => {
                content_offset / SECTOR_CONTENT_SIZE * SECTOR_SIZE
                    + content_offset % SECTOR_CONTENT_SIZE
            }
        }
    }

    /// Converts `content_offsets`, which is not empty, to the range from its first byte to its last.
    pub(crate) fn to_byte_range(self, content_offsets: Range<usize>) -> Range<usize> {
        self.to_byte_offset(content_offsets.start)..self.to_byte_offset(content_offsets.end - 1) + 1
    }

    /// Copies the content of `blocks` at `content_offsets`, or the part of it before their end.
    pub(crate) fn read_content(self, blocks: &[Block], content_offsets: Range<usize>) -> Bytes {
        let end = content_offsets.end.min(blocks.len() * self.get_block_content_size());
        let (bytes, offsets) = (blocks.as_bytes(), content_offsets.start..end);
        if self == Self::Contiguous {
            return Bytes::copy_from_slice(&bytes[offsets]);
        }
        let mut content = Vec::with_capacity(offsets.len());
        iter_content_ranges(offsets).for_each(|range| content.extend_from_slice(&bytes[range]));
        content.into()
    }
}

/// Iterates over the byte ranges between stamps that hold `content_offsets`.
pub(crate) fn iter_content_ranges(
    mut content_offsets: Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let remaining_size = SECTOR_CONTENT_SIZE - content_offsets.start % SECTOR_CONTENT_SIZE;
        let size = content_offsets.len().min(remaining_size);
        let start = Layout::Stamped.to_byte_offset(content_offsets.start);
        content_offsets.start += size;
        (size > 0).then_some(start..start + size)
    })
}

/// Copies `content` between the stamps of `blocks`, from `content_offset` on.
pub(crate) fn write_content(blocks: &mut [Block], content_offset: usize, mut content: &[u8]) {
    for range in iter_content_ranges(content_offset..content_offset + content.len()) {
        let part = content.split_off(..range.len()).expect("the ranges have the size of `content`");
        blocks.as_mut_bytes()[range].copy_from_slice(part);
    }
}

/// Returns whether `block` has a nonzero byte outside its stamps.
pub(crate) fn has_content(block: &[u8; BLOCK_SIZE]) -> bool {
    (block.chunks_exact(SECTOR_SIZE))
        .any(|sector| sector[..SECTOR_CONTENT_SIZE] != [0; SECTOR_CONTENT_SIZE])
}

/// The two highest bits are constant, so that no stamp is all zeros or all ones.
fn compute_stamp(tag: u32, sector_index: usize) -> [u8; 8] {
    let mix_bits = |value: u64| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let check = mix_bits(mix_bits(u64::from(tag) << 32 | sector_index as u64)) >> 34 | 1 << 30;
    (check << 32 | u64::from(tag)).to_le_bytes()
}

/// Stamps `blocks`, which start at `first_block` of their file, with `tag`.
pub(crate) fn stamp_blocks(blocks: &mut [Block], first_block: u32, tag: u32) {
    let sectors = blocks.as_mut_bytes().chunks_exact_mut(SECTOR_SIZE);
    for (index, sector) in (first_block as usize * SECTORS_PER_BLOCK..).zip(sectors) {
        sector[SECTOR_CONTENT_SIZE..].copy_from_slice(&compute_stamp(tag, index));
    }
}

/// Iterates over the tags of the valid stamps in `blocks`, which start at `first_block` of their file.
pub(crate) fn iter_tags(blocks: &[Block], first_block: u32) -> impl Iterator<Item = u32> {
    let sectors = blocks.as_bytes().chunks_exact(SECTOR_SIZE);
    (first_block as usize * SECTORS_PER_BLOCK..).zip(sectors).filter_map(|(index, sector)| {
        let stamp = &sector[SECTOR_CONTENT_SIZE..];
        let tag = u32::from_le_bytes(*stamp.first_chunk()?);
        (stamp == compute_stamp(tag, index)).then_some(tag)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_produces_no_valid_stamp() {
        for tag in (0..u32::MAX).step_by(21_474_836) {
            let mut blocks = Block::allocate_zeroed(1);
            stamp_blocks(&mut blocks, 5, tag);
            assert!(iter_tags(&blocks, 5).eq([tag; SECTORS_PER_BLOCK]));
            assert!((0..64).all(|index| index == 5 || iter_tags(&blocks, index).count() == 0));
            for bit_index in SECTOR_CONTENT_SIZE * 8..SECTOR_SIZE * 8 {
                let mut damaged = blocks.clone();
                damaged[0].0[bit_index / 8] ^= 1 << (bit_index % 8);
                assert_eq!(iter_tags(&damaged, 5).count(), SECTORS_PER_BLOCK - 1);
            }
        }
        for byte in [0, 0xff] {
            assert_eq!(iter_tags(&[Block([byte; BLOCK_SIZE])], 0).count(), 0);
        }
    }
}
