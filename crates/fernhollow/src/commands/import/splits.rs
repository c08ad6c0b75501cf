//! Finds amounts that an unquoted comma has split. A `1,234.56` or `12,50` has the right number of fields in a row that
//! omits its last cells, so only the other rows can show whether those cells are one amount.
//!
//! A *reading* is an amount that the parser accepts when it is joined with following cells. Each cell of a reading must be an
//! ordinary value of the column in which it lands, or the file is refused. `journal/csv-import.md` has the measurements.

use csv::StringRecord;

use super::columns::Header;
use super::values::{is_digits, parse_number};

/// A line, and its longest reading.
type SplitAmount = (u64, String);

/// The cells of one column after the amount. Each array has an entry for whole numbers, and one for numbers with a fraction.
#[derive(Clone, Default)]
struct ColumnProfile {
    /// Whether a cell is not a plain number.
    has_text: bool,
    /// Whether a number is part of no reading.
    has_number: [bool; 2],
    /// The first reading that includes a cell of this column.
    split_amounts: [Option<SplitAmount>; 2],
}

pub(super) struct SplitDetector {
    amount_index: usize,
    decimals: usize,
    decimal_mark: Option<char>,
    columns: Vec<ColumnProfile>,
    /// The first reading that has more digits than `decimals` after a decimal comma, such as `1234,5600`.
    padded_split_amount: Option<SplitAmount>,
    has_decimal_point: bool,
    /// Whether an amount such as `12.50` shows that the file has a fixed number of decimals.
    has_trailing_zero: bool,
    /// Whether an amount without a decimal point is part of no reading.
    has_whole_amount: bool,
}

fn is_plain_number(cell: &str) -> bool {
    let unsigned_cell = cell.trim_end_matches(['-', '+', ')']);
    let (whole, fraction) = unsigned_cell.split_once('.').unwrap_or((unsigned_cell, "0"));
    is_digits(whole.trim_start_matches('-')) && is_digits(fraction)
}

impl SplitDetector {
    pub(super) fn new(
        header: &Header,
        amount_index: usize,
        decimals: usize,
        decimal_mark: Option<char>,
    ) -> Self {
        Self {
            amount_index,
            decimals,
            decimal_mark,
            columns: vec![ColumnProfile::default(); header.names.len() - amount_index - 1],
            padded_split_amount: None,
            has_decimal_point: false,
            has_trailing_zero: false,
            has_whole_amount: false,
        }
    }

    /// Adds the row with the fields `record` and the source `text`.
    pub(super) fn add_row(&mut self, line: u64, record: &StringRecord, text: &str) {
        let amount = &record[self.amount_index];
        let cells = record.iter().skip(self.amount_index + 1);
        let has_decimal_mark = self.decimal_mark.is_some_and(|mark| amount.contains(mark));
        let numeric_cells = (cells.clone())
            .take_while(|cell| cell.starts_with(|character: char| character.is_ascii_digit()));
        let (mut joined_text, mut reading, mut cell_count) = (amount.to_owned(), None, 0);
        let (mut has_zero_decimals, mut has_padded_reading) = (false, false);
        for (offset, cell) in numeric_cells.enumerate() {
            joined_text.extend([",", cell]);
            let parse_reading = |mark| parse_number(joined_text.trim_end_matches('+'), mark);
            let has_decimal_comma = offset == 0
                && parse_reading(',').is_some_and(|number| number.fraction.len() <= self.decimals);
            let is_zero = cell.bytes().all(|byte| byte == b'0');
            let is_padded = self.decimal_mark != Some(',')
                && cell.bytes().filter(u8::is_ascii_digit).count() > self.decimals;
            has_zero_decimals |= has_decimal_comma && is_zero && !is_padded;
            // Quotes and spaces around a comma show that it is a delimiter.
            if has_decimal_mark || !text.contains(&joined_text) {
                break;
            }
            if parse_reading('.').is_some() || has_decimal_comma && !is_zero && !is_padded {
                (reading, cell_count) = (Some((line, joined_text.clone())), offset + 1);
            } else if has_decimal_comma && !is_zero && self.decimal_mark.is_none() {
                has_padded_reading = true;
                self.padded_split_amount.get_or_insert_with(|| (line, joined_text.clone()));
            }
        }
        for (offset, (column, cell)) in self.columns.iter_mut().zip(cells).enumerate() {
            let shape = usize::from(cell.contains('.'));
            let is_plain = is_plain_number(cell);
            column.has_text |= !is_plain && !cell.is_empty();
            if offset < cell_count {
                column.split_amounts[shape] =
                    column.split_amounts[shape].take().or(reading.clone());
            // As decimals, zeros would not change the amount, so they are evidence of neither reading.
            } else if !(column.has_number[shape] || offset == 0 && has_zero_decimals) {
                column.has_number[shape] = is_plain || parse_number(cell, '.').is_some();
            }
        }
        let has_decimal_point = amount.contains('.') && parse_number(amount, ',').is_none();
        self.has_decimal_point |= has_decimal_point;
        self.has_trailing_zero |= has_decimal_point && amount.ends_with('0');
        self.has_whole_amount |= !amount.contains('.') && reading.is_none() && !has_padded_reading;
    }

    /// Returns the first reading that has a cell which is not an ordinary value of its column.
    pub(super) fn find_split_amount(&self, header: &Header) -> Option<&SplitAmount> {
        // The first cell of `1,234.56` is a whole number, which is not ordinary among amounts with a fixed number of decimals.
        let has_fixed_decimals = self.has_trailing_zero && !self.has_whole_amount;
        // Where `7.5` and `1234` are both ordinary amounts, a `1234,5600` is no sign of a decimal comma.
        let may_have_decimal_comma = !self.has_decimal_point || has_fixed_decimals;
        let split_amounts = self.columns.iter().enumerate().flat_map(|(offset, column)| {
            let ColumnProfile { has_text, has_number: [has_whole, has_fraction], .. } = *column;
            // A whole number is an ordinary value of each column that is read.
            let is_read = header.find_column_name(self.amount_index + 1 + offset).is_some();
            // One comma suffices to reach the first column, so there a number needs more evidence.
            let is_ordinary = match offset {
                0 => [!has_text && (has_whole || is_read), !has_text && has_fraction],
                _ => [!has_text || has_whole || is_read, has_fraction],
            };
            let [whole, fraction] = column.split_amounts.each_ref().map(Option::as_ref);
            [
                whole.filter(|_| !is_ordinary[0]),
                fraction.filter(|_| !is_ordinary[1] || has_fixed_decimals),
                // A round number such as 4100 is an ordinary value of each column without text.
                (self.padded_split_amount.as_ref())
                    .filter(|_| offset == 0 && has_text && may_have_decimal_comma),
            ]
        });
        split_amounts.flatten().min()
    }
}
