//! Packs rows of integers by frame of reference: each column stores its distance from the column's
//! minimum in as few bits as its range needs. Rows have one size, so they can be read by index.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The bits that fit in a word beside those of an incomplete byte.
const MAX_APPEND_WIDTH: u32 = 56;

/// The encoding of a sequence of rows, which begins with it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub(super) struct Layout<const N: usize> {
    minimums: [u64; N],
    /// In bits.
    widths: [u8; N],
    row_count: u32,
}

impl<const N: usize> Layout<N> {
    /// Returns the smallest layout for `rows`, of which there is at least one.
    pub(super) fn fit_rows(rows: impl ExactSizeIterator<Item = [u64; N]>) -> Self {
        let row_count = rows.len() as u32;
        let (mut minimums, mut maximums) = ([u64::MAX; N], [0; N]);
        for row in rows {
            for column in 0..N {
                minimums[column] = minimums[column].min(row[column]);
                maximums[column] = maximums[column].max(row[column]);
            }
        }
        let widths = std::array::from_fn(|column| {
            (u64::BITS - (maximums[column] - minimums[column]).leading_zeros()) as u8
        });
        Self { minimums, widths, row_count }
    }

    /// Appends a layout and `rows`, of which there is at least one.
    pub(super) fn pack_rows(
        rows: impl ExactSizeIterator<Item = [u64; N]> + Clone,
        bytes: &mut Vec<u8>,
    ) {
        let layout = Self::fit_rows(rows.clone());
        bytes.extend_from_slice(layout.as_bytes());
        layout.encode_rows(rows, bytes);
    }

    /// Removes what [`Layout::pack_rows`] appended from the start of `bytes`, and returns the rows.
    pub(super) fn unpack_rows<'a>(
        bytes: &mut &'a [u8],
    ) -> Option<impl ExactSizeIterator<Item = [u64; N]> + use<'a, N>> {
        let (layout, rows) = Self::split_chunk(bytes)?;
        *bytes = rows.get(layout.locate_rows(0..layout.count_rows()).end..)?;
        Some((0..layout.count_rows()).map(move |index| layout.decode_row(rows, index)))
    }

    /// Splits the start of a chunk into its layout and the bytes that follow.
    pub(super) fn split_chunk(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (layout, remainder) = Self::read_from_prefix(bytes).ok()?;
        { layout.widths }.iter().all(|&width| width <= 64).then_some((layout, remainder))
    }

    pub(super) fn count_rows(&self) -> usize {
        self.row_count as usize
    }

    #[inline]
    fn get_row_width(&self) -> usize {
        { self.widths }.iter().map(|&width| usize::from(width)).sum()
    }

    /// Returns the bytes that hold `rows`. A row whose index is a multiple of 8 begins a byte.
    pub(super) fn locate_rows(&self, rows: Range<usize>) -> Range<usize> {
        rows.start * self.get_row_width() / 8..(rows.end * self.get_row_width()).div_ceil(8)
    }

    /// Appends `rows`, which are those that the layout was fitted to.
    pub(super) fn encode_rows(&self, rows: impl Iterator<Item = [u64; N]>, bytes: &mut Vec<u8>) {
        let Self { minimums, widths, .. } = *self;
        let end = bytes.len() + self.locate_rows(0..self.count_rows()).end;
        let (mut offset, mut pending_bits, mut pending_width) = (bytes.len(), 0, 0);
        // The pending bits are stored as 8 bytes each time, which needs no branch.
        bytes.resize(end + 8, 0);
        let output = &mut bytes[..];
        let mut append_bits = |bits: u64, width: u32| {
            pending_bits |= bits << pending_width;
            pending_width += width;
            output[offset..offset + 8].copy_from_slice(&u64::to_le_bytes(pending_bits));
            offset += pending_width as usize / 8;
            pending_bits >>= pending_width & !7;
            pending_width %= 8;
        };
        for row in rows {
            // Narrow columns are appended together. Every row takes the same branches.
            let (mut bits, mut bit_count) = (0, 0);
            for column in 0..N {
                let (distance, width) = (row[column] - minimums[column], u32::from(widths[column]));
                if bit_count + width > MAX_APPEND_WIDTH {
                    append_bits(std::mem::take(&mut bits), std::mem::take(&mut bit_count));
                }
                if width > MAX_APPEND_WIDTH {
                    append_bits(distance & ((1 << MAX_APPEND_WIDTH) - 1), MAX_APPEND_WIDTH);
                    (bits, bit_count) = (distance >> MAX_APPEND_WIDTH, width - MAX_APPEND_WIDTH);
                } else {
                    bits |= distance << bit_count;
                    bit_count += width;
                }
            }
            append_bits(bits, bit_count);
        }
        bytes.truncate(end);
    }

    /// Decodes the row at `index` of `rows`.
    #[inline]
    pub(super) fn decode_row(&self, rows: &[u8], index: usize) -> [u64; N] {
        self.decode_first_columns(rows, index)
    }

    /// Decodes the first `M` columns of the row at `index` of `rows`.
    #[inline(always)]
    pub(super) fn decode_first_columns<const M: usize>(
        &self,
        rows: &[u8],
        index: usize,
    ) -> [u64; M] {
        let (mut bit_offset, minimums) = (index * self.get_row_width(), self.minimums);
        let mut row: [u64; M] = std::array::from_fn(|column| minimums[column]);
        for (value, width) in row.iter_mut().zip(self.widths) {
            if width > 0 {
                let bits = (read_word(&rows[bit_offset / 8..]) >> (bit_offset % 8)) as u64;
                *value = value.wrapping_add(bits & u64::MAX >> (64 - width));
                bit_offset += usize::from(width);
            }
        }
        row
    }
}

/// Reads up to 16 bytes as a little-endian integer.
#[inline]
fn read_word(bytes: &[u8]) -> u128 {
    match bytes.first_chunk() {
        Some(&word) => u128::from_le_bytes(word),
        None => bytes.iter().rfold(0, |value, &byte| value << 8 | u128::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rows_of_any_width_round_trip(
            rows in vec(any::<[u64; 3]>(), 1..20),
            shifts in [0..=64_u32, 0..=64, 0..=64],
        ) {
            let narrow_row = |row: &[u64; 3]| -> [u64; 3] {
                std::array::from_fn(|column| !row[column].unbounded_shr(shifts[column]))
            };
            let mut bytes = Vec::new();
            Layout::pack_rows(rows.iter().map(narrow_row), &mut bytes);
            let mut remainder = &bytes[..];
            let unpacked = Layout::<3>::unpack_rows(&mut remainder).unwrap();
            prop_assert!(unpacked.eq(rows.iter().map(narrow_row)));
            prop_assert!(remainder.is_empty());
        }
    }
}
