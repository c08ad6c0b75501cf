//! Packs rows of integers by frame of reference: each column stores its distance from the column's
//! minimum in as few whole bytes as its range needs. Rows have one size, so they can be read by index.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The encoding of the rows of one chunk, which begins with it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub(super) struct Layout<const N: usize> {
    minimums: [u128; N],
    widths: [u8; N],
    row_count: u32,
}

impl<const N: usize> Layout<N> {
    /// Returns the smallest layout for `rows`, of which there is at least one.
    pub(super) fn fit_rows(rows: impl ExactSizeIterator<Item = [u128; N]>) -> Self {
        let row_count = rows.len() as u32;
        let (mut minimums, mut maximums) = ([u128::MAX; N], [0; N]);
        for row in rows {
            for column in 0..N {
                minimums[column] = minimums[column].min(row[column]);
                maximums[column] = maximums[column].max(row[column]);
            }
        }
        let widths = std::array::from_fn(|column| {
            16 - ((maximums[column] - minimums[column]).leading_zeros() / 8) as u8
        });
        Self { minimums, widths, row_count }
    }

    /// Splits the start of a chunk into its layout and the bytes that follow.
    pub(super) fn split_chunk(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (layout, remainder) = Self::read_from_prefix(bytes).ok()?;
        { layout.widths }.iter().all(|&width| width <= 16).then_some((layout, remainder))
    }

    pub(super) fn count_rows(&self) -> usize {
        self.row_count as usize
    }

    #[inline]
    pub(super) fn get_row_size(&self) -> usize {
        { self.widths }.iter().map(|&width| usize::from(width)).sum()
    }

    /// Appends `rows`, which are those that the layout was fitted to.
    pub(super) fn encode_rows(&self, rows: impl Iterator<Item = [u128; N]>, bytes: &mut Vec<u8>) {
        let minimums = self.minimums;
        let mut offset = bytes.len();
        // Each value is stored as 16 bytes, and the next value overwrites the excess.
        bytes.resize(offset + self.count_rows() * self.get_row_size() + 16, 0);
        for row in rows {
            for column in 0..N {
                let distance = row[column] - minimums[column];
                bytes[offset..offset + 16].copy_from_slice(&distance.to_le_bytes());
                offset += usize::from(self.widths[column]);
            }
        }
        bytes.truncate(offset);
    }

    /// Decodes the row at `index` of `rows`.
    #[inline]
    pub(super) fn decode_row(&self, rows: &[u8], index: usize) -> [u128; N] {
        let mut offset = index * self.get_row_size();
        let mut row = self.minimums;
        for (value, width) in row.iter_mut().zip(self.widths.map(usize::from)) {
            if width > 0 {
                *value = value.wrapping_add(read_integer(&rows[offset..], width));
                offset += width;
            }
        }
        row
    }
}

/// Reads the first `width` bytes, 1 to 16, as a little-endian integer.
#[inline]
fn read_integer(bytes: &[u8], width: usize) -> u128 {
    match bytes.first_chunk() {
        Some(&word) => u128::from_le_bytes(word) & u128::MAX >> (128 - 8 * width),
        None => bytes[..width].iter().rfold(0, |value, &byte| value << 8 | u128::from(byte)),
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
            rows in vec(any::<[u128; 3]>(), 1..20),
            shifts in [0..=128_u32, 0..=128, 0..=128],
        ) {
            let narrow_row = |row: &[u128; 3]| -> [u128; 3] {
                std::array::from_fn(|column| !row[column].unbounded_shr(shifts[column]))
            };
            let layout = Layout::fit_rows(rows.iter().map(narrow_row));
            let mut bytes = layout.as_bytes().to_vec();
            layout.encode_rows(rows.iter().map(narrow_row), &mut bytes);
            let (layout, packed) = Layout::<3>::split_chunk(&bytes).unwrap();
            prop_assert_eq!(packed.len(), rows.len() * layout.get_row_size());
            for (index, row) in rows.iter().enumerate() {
                prop_assert_eq!(layout.decode_row(packed, index), narrow_row(row));
            }
        }
    }
}
