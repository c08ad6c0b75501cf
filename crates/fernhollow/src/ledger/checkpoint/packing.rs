//! Packs rows of integers by frame of reference: each column stores its distance from the column's
//! minimum in as few bits as its range needs. Rows have one size, so they can be read by index.

use std::ops::{Range, RangeInclusive};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

/// The bits that fit in a word beside those of an incomplete byte.
const MAX_APPEND_WIDTH: u32 = 56;

/// The encoding of a sequence of rows, which begins with it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub(in crate::ledger) struct Layout<const N: usize> {
    minimums: [u64; N],
    /// In bits.
    widths: [u8; N],
    row_count: u32,
}

/// A column of [`Layout::pack_column_page`].
#[derive(Clone, Copy)]
pub(in crate::ledger) struct PageColumn<'a> {
    /// One for each row, or only one if all are equal.
    pub(in crate::ledger) values: &'a [u64],
    /// It is added to each value, modulo 2^64, and must not change their order.
    pub(in crate::ledger) offset: u64,
}

/// The extreme values of each column.
#[derive(Clone, Copy)]
struct ColumnRanges<const N: usize> {
    minimums: [u64; N],
    maximums: [u64; N],
}

impl<const N: usize> ColumnRanges<N> {
    fn new() -> Self {
        Self { minimums: [u64::MAX; N], maximums: [0; N] }
    }

    #[inline(always)]
    fn add_row(&mut self, row: [u64; N]) {
        for (column, &value) in row.iter().enumerate() {
            self.minimums[column] = self.minimums[column].min(value);
            self.maximums[column] = self.maximums[column].max(value);
        }
    }

    #[inline(always)]
    fn to_layout(self, row_count: usize) -> Layout<N> {
        let Self { minimums, maximums } = self;
        let mut widths = [0; N];
        for column in 0..N {
            widths[column] =
                (u64::BITS - (maximums[column] - minimums[column]).leading_zeros()) as u8;
        }
        Layout { minimums, widths, row_count: row_count as u32 }
    }
}

impl<const N: usize> Layout<N> {
    /// The size of what [`Layout::encode_page_header`] appends.
    pub(in crate::ledger) const PAGE_HEADER_SIZE: usize = 1 + size_of::<Self>();

    /// Returns the smallest layout for `rows`, of which there is at least one.
    #[inline(always)]
    pub(in crate::ledger) fn fit_rows(rows: impl ExactSizeIterator<Item = [u64; N]>) -> Self {
        let (mut ranges, row_count) = (ColumnRanges::new(), rows.len());
        for row in rows {
            ranges.add_row(row);
        }
        ranges.to_layout(row_count)
    }

    /// Returns the layout of as many of `row_count` rows as fit in `capacity` bytes, but at least one. `add_rows` adds
    /// the rows at some indexes to the ranges, and returns the bytes that they need beside their columns.
    #[inline(always)]
    fn fit_page(
        row_count: usize,
        capacity: usize,
        add_rows: impl Fn(&mut ColumnRanges<N>, Range<usize>) -> usize,
    ) -> Self {
        let (mut ranges, mut layout, mut extra_size) = (ColumnRanges::new(), Self::new_zeroed(), 0);
        // The first rows predict how many fit. Smaller steps correct that, and each attempt costs as much as many rows.
        for (step, max_attempt_count) in [(32, 1), (0, 1), (32, usize::MAX), (8, 3), (2, 3), (1, 1)]
        {
            for _ in 0..max_attempt_count {
                let count = layout.count_rows();
                let end = match step {
                    0 => (count * capacity
                        / (layout.locate_rows(0..count).end + extra_size).max(1))
                    .min(row_count),
                    _ => count + step,
                };
                let is_too_large = |layout: &Self, extra_size| {
                    layout.locate_rows(0..end).end + extra_size > capacity && end > 1
                };
                if end <= count || end > row_count || is_too_large(&layout, extra_size) {
                    break;
                }
                let mut wider_ranges = ranges;
                let new_extra_size = extra_size + add_rows(&mut wider_ranges, count..end);
                let wider_layout = wider_ranges.to_layout(end);
                if is_too_large(&wider_layout, new_extra_size) {
                    break;
                }
                (ranges, layout, extra_size) = (wider_ranges, wider_layout, new_extra_size);
            }
        }
        layout
    }

    /// Appends the layout after its number of columns, so that a later format can have more of them.
    pub(in crate::ledger) fn encode_page_header(&self, bytes: &mut Vec<u8>) {
        bytes.push(N as u8);
        bytes.extend_from_slice(self.as_bytes());
    }

    /// Splits a page into its layout, and the rows with what follows them. Columns that the page lacks
    /// are zero.
    pub(in crate::ledger) fn split_page(mut page: &[u8]) -> Option<(Self, &[u8])> {
        let column_count = usize::from(*page.split_off_first()?);
        let mut header = [[0; 8]; N];
        let minimums = page.split_off(..8 * column_count)?;
        header.as_flattened_mut().get_mut(..minimums.len())?.copy_from_slice(minimums);
        let mut widths = [0; N];
        widths[..column_count].copy_from_slice(page.split_off(..column_count)?);
        let (row_count, rows) = u32::read_from_prefix(page).ok()?;
        let layout = Self { minimums: header.map(u64::from_le_bytes), widths, row_count };
        let is_valid = widths.iter().all(|&width| width <= 64)
            && (1..=u32::from(u16::MAX)).contains(&row_count)
            && layout.locate_rows(0..layout.count_rows()).end <= rows.len();
        is_valid.then_some((layout, rows))
    }

    /// Returns a range that contains each value of `column`.
    pub(in crate::ledger) fn get_bounds(&self, column: usize) -> RangeInclusive<u64> {
        let (minimum, width) = ({ self.minimums }[column], u32::from(self.widths[column]));
        minimum..=minimum.saturating_add(!u64::MAX.unbounded_shl(width))
    }

    /// Appends a layout and `rows`, of which there is at least one, and returns the layout.
    pub(in crate::ledger) fn pack_rows(
        rows: impl ExactSizeIterator<Item = [u64; N]> + Clone,
        bytes: &mut Vec<u8>,
    ) -> Self {
        let layout = Self::fit_rows(rows.clone());
        bytes.extend_from_slice(layout.as_bytes());
        layout.encode_rows(rows, bytes);
        layout
    }

    /// Appends the header and as many of `rows` as fit in `capacity` bytes, but at least one, and returns their number.
    #[inline(always)]
    pub(in crate::ledger) fn pack_page(
        rows: &[[u64; N]],
        capacity: usize,
        bytes: &mut Vec<u8>,
    ) -> usize {
        let layout = Self::fit_page(rows.len(), capacity, |ranges, indexes| {
            rows[indexes].iter().for_each(|&row| ranges.add_row(row));
            0
        });
        layout.encode_page_header(bytes);
        layout.encode_rows(rows[..layout.count_rows()].iter().copied(), bytes);
        layout.count_rows()
    }

    /// Does the same for rows that need `extra_sizes` bytes beside their `columns`. `words` is a buffer.
    ///
    /// Wide rows take half as long this way, because most steps are vector operations, and
    /// a column with one value takes none.
    pub(in crate::ledger) fn pack_column_page(
        columns: [PageColumn<'_>; N],
        extra_sizes: &[u8],
        capacity: usize,
        words: &mut Vec<u64>,
        bytes: &mut Vec<u8>,
    ) -> usize {
        let layout = Self::fit_page(extra_sizes.len(), capacity, |ranges, indexes| {
            for (index, column) in columns.iter().enumerate() {
                let values = column.values.get(indexes.clone()).unwrap_or(column.values);
                let (minimum, maximum) = (&mut ranges.minimums[index], &mut ranges.maximums[index]);
                (*minimum, *maximum) = (values.iter())
                    .fold((*minimum, *maximum), |(minimum, maximum), &value| {
                        (minimum.min(value), maximum.max(value))
                    });
            }
            extra_sizes[indexes].iter().copied().map(usize::from).sum()
        });
        let mut minimums = layout.minimums;
        for (minimum, column) in minimums.iter_mut().zip(columns) {
            *minimum = minimum.wrapping_add(column.offset);
        }
        Self { minimums, ..layout }.encode_page_header(bytes);
        layout.encode_columns(columns, words, bytes);
        layout.count_rows()
    }

    /// Appends the rows that the layout was fitted to. `words` receives the first 64 bits of all rows, then the next 64, and so on.
    fn encode_columns(
        &self,
        columns: [PageColumn<'_>; N],
        words: &mut Vec<u64>,
        bytes: &mut Vec<u8>,
    ) {
        let (row_count, row_width) = (self.count_rows(), self.get_row_width());
        words.clear();
        words.resize(row_width.div_ceil(64) * row_count, 0);
        let mut bit_offset = 0;
        for ((column, minimum), width) in
            columns.iter().zip(self.minimums).zip(self.widths).filter(|&(_, width)| width > 0)
        {
            let (values, shift) = (&column.values[..row_count], bit_offset % 64);
            let (low_words, high_words) =
                words[bit_offset / 64 * row_count..].split_at_mut(row_count);
            low_words
                .iter_mut()
                .zip(values)
                .for_each(|(word, value)| *word |= value.wrapping_sub(minimum) << shift);
            if shift + usize::from(width) > 64 {
                high_words
                    .iter_mut()
                    .zip(values)
                    .for_each(|(word, value)| *word = value.wrapping_sub(minimum) >> (64 - shift));
            }
            bit_offset += usize::from(width);
        }

        let (start, size) = (bytes.len(), self.locate_rows(0..row_count).end);
        bytes.resize(start + size + 16, 0);
        let output = &mut bytes[start..];
        match row_width.div_ceil(64) {
            0 => {}
            // A constant unrolls the loop over the words of a row.
            3 => join_words(words, 3, row_width, output),
            4 => join_words(words, 4, row_width, output),
            word_count => join_words(words, word_count, row_width, output),
        }
        bytes.truncate(start + size);
    }

    /// Removes what [`Layout::pack_rows`] appended from the start of `bytes`, and returns the rows.
    pub(in crate::ledger) fn unpack_rows<'a>(
        bytes: &mut &'a [u8],
    ) -> Option<impl ExactSizeIterator<Item = [u64; N]> + use<'a, N>> {
        let (layout, rows) = Self::split_chunk(bytes)?;
        *bytes = rows.get(layout.locate_rows(0..layout.count_rows()).end..)?;
        let (Self { minimums, widths, .. }, row_width) = (layout, layout.get_row_width());
        let (masks, shifts) =
            (widths.map(|width| !u64::MAX.unbounded_shl(width.into())), layout.find_shifts());
        Some((0..layout.count_rows()).map(
            #[inline(always)]
            move |index| {
                let bit_offset = index * row_width;
                let (Some(shifts), Some(&word)) = (&shifts, rows[bit_offset / 8..].first_chunk())
                else {
                    return layout.decode_row(rows, index);
                };
                let bits = u64::from_le_bytes(word) >> (bit_offset % 8);
                let mut row = minimums;
                for column in 0..N {
                    row[column] = row[column].wrapping_add(bits >> shifts[column] & masks[column]);
                }
                row
            },
        ))
    }

    /// Returns the offset in bits of each column in a row, if a row has at most [`MAX_APPEND_WIDTH`] bits.
    fn find_shifts(&self) -> Option<[u8; N]> {
        (self.get_row_width() <= MAX_APPEND_WIDTH as usize)
            .then(|| std::array::from_fn(|column| { self.widths }[..column].iter().sum()))
    }

    /// Splits the start of a chunk into its layout and the bytes that follow.
    pub(in crate::ledger) fn split_chunk(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (layout, remainder) = Self::read_from_prefix(bytes).ok()?;
        { layout.widths }.iter().all(|&width| width <= 64).then_some((layout, remainder))
    }

    pub(in crate::ledger) fn count_rows(&self) -> usize {
        self.row_count as usize
    }

    #[inline]
    fn get_row_width(&self) -> usize {
        { self.widths }.iter().map(|&width| usize::from(width)).sum()
    }

    /// Returns the bytes that hold `rows`. A row whose index is a multiple of 8 begins a byte.
    #[inline]
    pub(in crate::ledger) fn locate_rows(&self, rows: Range<usize>) -> Range<usize> {
        rows.start * self.get_row_width() / 8..(rows.end * self.get_row_width()).div_ceil(8)
    }

    /// Appends `rows`, which are those that the layout was fitted to.
    #[inline(always)]
    pub(in crate::ledger) fn encode_rows(
        &self,
        rows: impl Iterator<Item = [u64; N]>,
        bytes: &mut Vec<u8>,
    ) {
        let Self { minimums, widths, .. } = *self;
        let end = bytes.len() + self.locate_rows(0..self.count_rows()).end;
        let (mut offset, mut pending_bits, mut pending_width) = (bytes.len(), 0, 0);
        // The pending bits are stored as 8 bytes each time, which needs no branch.
        bytes.resize(end + 8, 0);
        let output = &mut bytes[..];
        let mut append_bits = |bits: u64, width: u32| {
            pending_bits |= bits << pending_width;
            pending_width += width;
            *output[offset..].first_chunk_mut().expect("8 bytes are spare") =
                u64::to_le_bytes(pending_bits);
            offset += pending_width as usize / 8;
            pending_bits >>= pending_width & !7;
            pending_width %= 8;
        };
        if let Some(shifts) = self.find_shifts() {
            let row_width = self.get_row_width() as u32;
            for row in rows {
                let mut bits = 0;
                for column in 0..N {
                    bits |= (row[column] - minimums[column]) << shifts[column];
                }
                append_bits(bits, row_width);
            }
            return bytes.truncate(end);
        }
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
    #[inline(always)]
    pub(in crate::ledger) fn decode_row(&self, rows: &[u8], index: usize) -> [u64; N] {
        self.decode_first_columns(rows, index)
    }

    /// Yields the value of `column` in each of `rows`.
    #[inline(always)]
    pub(in crate::ledger) fn iter_column(
        &self,
        rows: &[u8],
        column: usize,
    ) -> impl Iterator<Item = u64> {
        let start: usize = { self.widths }[..column].iter().map(|&width| usize::from(width)).sum();
        let (row_width, minimum) = (self.get_row_width(), { self.minimums }[column]);
        let mask = !u64::MAX.unbounded_shl(self.widths[column].into());
        (0..self.count_rows()).map(move |index| {
            let bit_offset = start + index * row_width;
            let bits = (read_word(&rows[bit_offset / 8..]) >> (bit_offset % 8)) as u64;
            minimum.wrapping_add(bits & mask)
        })
    }

    /// Returns the indexes of the rows up to which the first column adds up to `sum`, or `None` if `rows` is too short.
    pub(in crate::ledger) fn find_running_sum(
        &self,
        rows: &[u8],
        sum: u64,
    ) -> Option<Range<usize>> {
        rows.get(self.locate_rows(0..self.count_rows()))?;
        let (mut indexes, mut running_sum) = (0..0, 0_u64);
        for value in self.iter_column(rows, 0) {
            running_sum = running_sum.wrapping_add(value);
            if running_sum > sum {
                break;
            }
            indexes = indexes.start + usize::from(running_sum < sum)..indexes.end + 1;
        }
        Some(indexes)
    }

    /// Decodes the first `M` columns of the row at `index` of `rows`.
    #[inline(always)]
    pub(in crate::ledger) fn decode_first_columns<const M: usize>(
        &self,
        rows: &[u8],
        index: usize,
    ) -> [u64; M] {
        let (mut bit_offset, minimums) = (index * self.get_row_width(), self.minimums);
        let mut row: [u64; M] = *minimums.first_chunk().expect("M is at most N");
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

/// Fills `output` with rows of `row_width` bits, from the `words` of [`Layout::encode_columns`]. It needs 16 spare bytes.
#[inline(always)]
fn join_words(words: &[u64], word_count: usize, row_width: usize, output: &mut [u8]) {
    let row_count = words.len() / word_count;
    for row_index in 0..row_count {
        let (offset, shift) = (row_index * row_width / 8, row_index * row_width % 8);
        // Each row also stores zeros after its end, which the next row overwrites.
        let (row_words, last_byte) = output[offset..=offset + 8 * word_count].as_chunks_mut::<8>();
        let mut pending_bits = u64::from(row_words[0][0]);
        for (index, row_word) in row_words.iter_mut().enumerate().take(word_count) {
            let word = words[index * row_count + row_index];
            *row_word = (pending_bits | word << shift).to_le_bytes();
            pending_bits = word >> 1 >> (63 - shift);
        }
        last_byte[0] = pending_bits as u8;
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

        #[test]
        fn page_of_columns_equals_that_of_rows(
            rows in vec(any::<[u64; 4]>(), 1..300),
            shifts in [0..=70_u32, 0..=70, 0..=70, 0..=70],
            capacity in 1..3_000_usize,
        ) {
            let values: [Vec<u64>; 4] =
                std::array::from_fn(|column| rows.iter().map(|row| !row[column].unbounded_shr(shifts[column])).collect());
            let rows = Vec::from_iter((0..rows.len()).map(|index| values.each_ref().map(|values| values[index])));
            let columns: [_; 4] = std::array::from_fn(|column| {
                PageColumn { values: &values[column][..if shifts[column] > 66 { 1 } else { rows.len() }], offset: 0 }
            });
            let (mut expected, mut bytes) = (vec![7], vec![7]);
            let expected_count = Layout::pack_page(&rows, capacity, &mut expected);

            let count = Layout::pack_column_page(columns, &vec![0; rows.len()], capacity, &mut vec![9], &mut bytes);

            prop_assert_eq!((count, bytes), (expected_count, expected));
        }

        #[test]
        fn page_is_full_and_is_read_by_a_format_with_more_columns(
            rows in vec((any::<[u64; 2]>(), 0..64_u32), 1..200),
            capacity in 16..1_000_usize,
        ) {
            let rows: Vec<_> = rows.iter().map(|(row, shift)| row.map(|value| value >> shift)).collect();
            let layout = Layout::fit_page(rows.len(), capacity, |ranges, indexes| {
                rows[indexes.clone()].iter().for_each(|&row| ranges.add_row(row));
                indexes.len()
            });
            let count = layout.count_rows();
            let get_size = |count: usize| {
                Layout::fit_rows(rows[..count].iter().copied()).locate_rows(0..count).end + count
            };
            prop_assert!(get_size(count) <= capacity);
            prop_assert!(count == rows.len() || get_size(count + 1) > capacity);

            let mut page = Vec::new();
            layout.encode_page_header(&mut page);
            layout.encode_rows(rows[..count].iter().copied(), &mut page);
            let (wider, bytes) = Layout::<3>::split_page(&page).unwrap();
            for (index, &[first, second]) in rows[..count].iter().enumerate() {
                prop_assert_eq!(wider.decode_row(bytes, index), [first, second, 0]);
            }
            prop_assert!(Layout::<1>::split_page(&page).is_none());
        }
    }
}
