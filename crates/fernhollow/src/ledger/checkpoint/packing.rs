//! Packs rows of integers by frame of reference: each column stores its distance from the column's
//! minimum in as few bits as its range needs. Rows have one size, so they can be read by index.

use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The bits that fit in a word beside those of an incomplete byte.
const MAX_LOAD_WIDTH: u32 = 56;

/// The encoding of a sequence of rows, which begins with it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub(in crate::ledger) struct Layout<const N: usize> {
    minimums: [u64; N],
    /// In bits.
    widths: [u8; N],
    row_count: u32,
}

/// Consecutive columns that are appended together.
#[derive(Clone, Copy, Default)]
struct PackedWord {
    /// In bits. It is zero for a column that ends no word.
    width: u32,
    /// The sum of the shifted minimums, modulo 2^64.
    base: u64,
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

    /// Returns the layout of as many of `row_count` rows as fit in `capacity` bytes, but at least one.
    /// `get_row` returns a row, and the bytes that it needs beside its columns.
    #[inline(always)]
    pub(in crate::ledger) fn fit_page(
        row_count: usize,
        capacity: usize,
        get_row: impl Fn(usize) -> ([u64; N], usize),
    ) -> Self {
        let (mut range, mut count, mut extra_size) = (ColumnRanges::new(), 0, 0);
        // The size takes longer to compute than a row takes to add.
        for step in [32, 4, 1] {
            while count + step <= row_count {
                let (mut wider_range, mut new_extra_size) = (range, extra_size);
                for index in count..count + step {
                    let (row, size) = get_row(index);
                    wider_range.add_row(row);
                    new_extra_size += size;
                }
                let row_size = wider_range.to_layout(0).locate_rows(0..count + step).end;
                if row_size + new_extra_size > capacity && count + step > 1 {
                    break;
                }
                (range, count, extra_size) = (wider_range, count + step, new_extra_size);
            }
        }
        range.to_layout(count)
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

    /// Appends the header and the rows of the page that [`Layout::fit_page`] returns, and returns their number.
    #[inline(always)]
    pub(in crate::ledger) fn pack_page(
        row_count: usize,
        capacity: usize,
        get_row: impl Fn(usize) -> ([u64; N], usize),
        bytes: &mut Vec<u8>,
    ) -> usize {
        let layout = Self::fit_page(row_count, capacity, &get_row);
        layout.encode_page_header(bytes);
        layout.encode_rows((0..layout.count_rows()).map(|index| get_row(index).0), bytes);
        layout.count_rows()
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

    /// Returns the offset in bits of each column in a row, if a row has at most [`MAX_LOAD_WIDTH`] bits.
    fn find_shifts(&self) -> Option<[u8; N]> {
        (self.get_row_width() <= MAX_LOAD_WIDTH as usize)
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
        let end = bytes.len() + self.locate_rows(0..self.count_rows()).end;
        let (mut offset, mut pending_bits, mut pending_width) = (bytes.len(), 0, 0);
        // The pending bits are stored as 8 bytes each time, which needs no branch.
        bytes.resize(end + 8, 0);
        let output = &mut bytes[..];
        let mut append_word = |sum: u64, word: PackedWord| {
            let (bits, width) = (sum.wrapping_sub(word.base), pending_width + word.width);
            let low_bits = pending_bits | bits << pending_width;
            *output[offset..].first_chunk_mut().expect("8 bytes are spare") =
                u64::to_le_bytes(low_bits);
            pending_bits =
                select_unpredictable(width >= 64, bits >> 1 >> (63 - pending_width), low_bits);
            (offset, pending_width) = (offset + width as usize / 64 * 8, width % 64);
        };
        let (factors, words) = self.divide_row();
        if words[..N - 1].iter().all(|word| word.width == 0) {
            for row in rows {
                let mut sum = 0_u64;
                for column in 0..N {
                    sum = sum.wrapping_add(row[column].wrapping_mul(factors[column]));
                }
                append_word(sum, words[N - 1]);
            }
        } else {
            for row in rows {
                let mut sum = 0_u64;
                visit_columns::<N>(
                    #[inline(always)]
                    |column| {
                        sum = sum.wrapping_add(row[column].wrapping_mul(factors[column]));
                        // Every row takes the same branches.
                        if words[column].width > 0 {
                            append_word(std::mem::take(&mut sum), words[column]);
                        }
                    },
                );
            }
        }
        output[offset..][..8].copy_from_slice(&pending_bits.to_le_bytes());
        bytes.truncate(end);
    }

    /// Divides the columns into words of up to 64 bits. Returns the factor that shifts each column to its position in its
    /// word, and the word that ends with each column. A product takes fewer instructions than a variable shift.
    #[inline(always)]
    fn divide_row(&self) -> ([u64; N], [PackedWord; N]) {
        let Self { minimums, widths, .. } = *self;
        let (mut factors, mut words, mut word) =
            ([0; N], [PackedWord::default(); N], PackedWord::default());
        for column in 0..N {
            let width = u32::from(widths[column]);
            if word.width + width > u64::BITS {
                words[column - 1] = std::mem::take(&mut word);
            }
            factors[column] = if width == 0 { 0 } else { 1 << word.width };
            word.base = word.base.wrapping_add(minimums[column].wrapping_mul(factors[column]));
            word.width += width;
        }
        words[N - 1] = word;
        (factors, words)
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

/// Calls `visit` with each index below `N`. The compiler does not unroll such a loop, and then copies each row to the stack.
#[inline(always)]
fn visit_columns<const N: usize>(mut visit: impl FnMut(usize)) {
    macro_rules! visit_each {
        ($($column:literal)*) => { $(if $column < N { visit($column) })* };
    }
    visit_each!(0 1 2 3 4 5 6 7 8 9 10 11);
    (12..N).for_each(visit);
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
        fn page_is_full_and_is_read_by_a_format_with_more_columns(
            rows in vec((any::<[u64; 2]>(), 0..64_u32), 1..200),
            capacity in 16..1_000_usize,
        ) {
            let rows: Vec<_> = rows.iter().map(|(row, shift)| row.map(|value| value >> shift)).collect();
            let layout = Layout::fit_page(rows.len(), capacity, |index| (rows[index], 1));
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
