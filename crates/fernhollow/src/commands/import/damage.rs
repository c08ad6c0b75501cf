//! Finds the signs of damage in a file that is still valid CSV. `--assume-intact` skips these checks, and `--control-sum`
//! replaces those whose damage would change the sum.

use anyhow::{bail, ensure};
use csv::StringRecord;

use super::UNIQUE_REFERENCE;
use super::columns::{Header, Schema};
use super::splits::SplitDetector;
use super::values::{is_digits, parse_number, strip_formula};
use crate::commands::parse_id;

/// The length of a date in which no cut leaves another valid date.
const FULL_DATE_LENGTH: usize = "2027-01-31".len();

#[derive(Clone, Copy, Default)]
pub(super) struct DamageOptions {
    pub(super) assumes_intact: bool,
    pub(super) has_control_sum: bool,
    pub(super) decimals: usize,
    pub(super) decimal_mark: Option<char>,
}

pub(super) struct DamageDetector<'a> {
    header: &'a Header,
    schema: Schema,
    delimiter: u8,
    options: DamageOptions,
    amount_index: Option<usize>,
    /// The decimal mark of the latest amount that had all decimals.
    decimal_mark: Option<u8>,
    /// It is `None` if no comma can split an amount, or if an option vouches for the sum.
    split_detector: Option<SplitDetector>,
    /// The index of the column after the last required one. A missing cell moves its value into that one.
    following_index: usize,
    /// The field count and the line of the first row with the fewest fields, without those that may have moved.
    shortest_row: (usize, u64),
    /// The highest field count of a row that has a number at `following_index`.
    max_field_count: usize,
}

/// Splits one line of a record at each `delimiter` outside of a pair of quotes. A quote without a partner is text.
fn split_line(line: &str, delimiter: char) -> Vec<&str> {
    let (mut fields, mut rest) = (Vec::new(), line);
    loop {
        let quoted_text = (rest.strip_prefix('"').filter(|text| !text.starts_with(delimiter)))
            .and_then(|text| Some(text.split_once(&format!("\"{delimiter}"))?.0))
            .filter(|text| !text.contains(&format!("{delimiter}\"")));
        let start = quoted_text.map_or(0, |text| text.len() + 1);
        let Some(length) = rest[start..].find(delimiter).map(|index| start + index) else {
            fields.push(rest);
            return fields;
        };
        fields.push(&rest[..length]);
        rest = &rest[length + 1..];
    }
}

impl<'a> DamageDetector<'a> {
    pub(super) fn new(
        header: &'a Header,
        schema: Schema,
        delimiter: u8,
        options: DamageOptions,
    ) -> Self {
        let amount_index = schema.amount.and_then(|column| header.find_index(column));
        let may_be_split = delimiter == b',' && !options.assumes_intact && !options.has_control_sum;
        Self {
            header,
            schema,
            delimiter,
            options,
            amount_index,
            decimal_mark: None,
            split_detector: amount_index.filter(|_| may_be_split).map(|index| {
                SplitDetector::new(header, index, options.decimals, options.decimal_mark)
            }),
            following_index: (schema.required.iter())
                .filter_map(|column| header.find_index(column))
                .max()
                .map_or(0, |index| index + 1),
            shortest_row: (usize::MAX, 0),
            max_field_count: 0,
        }
    }

    fn is_sum_trusted(&self) -> bool {
        self.options.assumes_intact || self.options.has_control_sum
    }

    fn describe_override(&self) -> &'static str {
        match self.amount_index {
            Some(_) => "if the file is intact, pass --control-sum or --assume-intact",
            None => "if the file is intact, pass --assume-intact",
        }
    }

    /// Returns whether `fields` has an account id or an amount in each required column.
    fn resembles_row(&self, fields: &[&str]) -> bool {
        self.schema.required.iter().filter_map(|column| self.header.find_index(column)).all(
            |index| {
                let text = fields.get(index).map_or("", |text| text.trim_matches([' ', '"', '=']));
                match Some(index) == self.amount_index {
                    true => text.contains(|character: char| character.is_ascii_digit()),
                    false => parse_id(text).is_ok(),
                }
            },
        )
    }

    /// Checks a `record` that precedes the header.
    pub(super) fn check_title(&self, record: &StringRecord) -> anyhow::Result<()> {
        ensure!(
            self.is_sum_trusted() || !self.resembles_row(&Vec::from_iter(record)),
            "it resembles a row, but precedes the header; move the header above it, or, {}",
            self.describe_override()
        );
        Ok(())
    }

    /// Checks the row with the fields `record` and the source `text`.
    pub(super) fn check_row(
        &mut self,
        line: u64,
        record: &StringRecord,
        text: &str,
    ) -> anyhow::Result<()> {
        if !text.ends_with(['\r', '\n']) {
            self.check_unterminated_row(record, text)?;
        }
        let Self { amount_index, decimal_mark, .. } = *self;
        self.decimal_mark =
            amount_index.and_then(|index| self.find_decimal_mark(&record[index])).or(decimal_mark);
        self.check_quoted_lines(text, 1)?;
        self.check_unique_reference(record)?;
        if let Some(detector) = &mut self.split_detector {
            detector.add_row(line, record, text);
        }
        let is_number = |cell| {
            ['.', ','].into_iter().any(|mark| parse_number(strip_formula(cell), mark).is_some())
        };
        let mut field_count = record.len();
        match record.get(self.following_index) {
            Some(cell) if is_number(cell) => {
                self.max_field_count = self.max_field_count.max(field_count)
            }
            // This text may have moved here from a later column, which the other rows omit.
            Some(cell) if !cell.is_empty() && field_count < self.header.names.len() => {
                field_count = self.following_index
            }
            _ => {}
        }
        self.shortest_row = self.shortest_row.min((field_count, line));
        Ok(())
    }

    /// A reference such as `4711.0` is text, and so differs from the number 4711 that an earlier file has paid.
    fn check_unique_reference(&self, record: &StringRecord) -> anyhow::Result<()> {
        let cell = self.header.find_index(UNIQUE_REFERENCE).and_then(|index| record.get(index));
        let Some(cell) = cell.filter(|_| !self.options.assumes_intact) else { return Ok(()) };
        let is_whole_number = |mark| {
            parse_number(cell, mark)
                .is_some_and(|number| !number.is_negative && number.fraction.is_empty())
        };
        ensure!(
            parse_id(cell).is_ok() || !['.', ','].into_iter().any(is_whole_number),
            "the unique_reference {cell:?} may be a formatted number, which would not match that number; write it as in earlier imports: as plain digits, or, if it is text or an earlier import had this form, pass --assume-intact"
        );
        Ok(())
    }

    /// Fails if the source `text` of one record has several lines, of which more than `max_row_count` resemble rows.
    pub(super) fn check_quoted_lines(
        &self,
        text: &str,
        max_row_count: usize,
    ) -> anyhow::Result<()> {
        let text = text.trim_end();
        if self.is_sum_trusted() || !text.contains(['\r', '\n']) {
            return Ok(());
        }
        let min_field_count = self.header.names.len().min(2);
        let is_row =
            |fields: Vec<&str>| fields.len() >= min_field_count && self.resembles_row(&fields);
        // The quotes of a line may be stray ones, or enclose delimiters.
        let delimiter = char::from(self.delimiter);
        let is_row_line = |line: &&str| {
            is_row(line.split(delimiter).collect()) || is_row(split_line(line, delimiter))
        };
        ensure!(
            text.split(['\r', '\n']).filter(is_row_line).count() <= max_row_count,
            "a quoted field contains lines that resemble rows; remove the stray quotes, or, {}",
            self.describe_override()
        );
        Ok(())
    }

    /// Returns the mark in `amount` that exactly the expected number of decimals follows.
    fn find_decimal_mark(&self, amount: &str) -> Option<u8> {
        let (whole, fraction) = amount.rsplit_once(['.', ','])?;
        (is_digits(fraction) && fraction.len() == self.options.decimals)
            .then(|| amount.as_bytes()[whole.len()])
            .filter(|&mark| {
                self.options.decimal_mark.is_none_or(|expected| expected == char::from(mark))
            })
    }

    fn check_unterminated_row(&self, record: &StringRecord, text: &str) -> anyhow::Result<()> {
        let index = record.len() - 1;
        let Some(name) = self.header.find_column_name(index) else { return Ok(()) };
        let is_complete = match name {
            // A balance is not complete after its decimals, because its sign may follow them.
            "amount"
                if self.decimal_mark.is_some()
                    && self.decimal_mark == self.find_decimal_mark(&record[index]) =>
            {
                true
            }
            "value_date" => record[index].len() >= FULL_DATE_LENGTH,
            _ => self.options.has_control_sum && Some(index) == self.amount_index,
        };
        // A cut within `="0123"`, or between the doubled quotes of a quoted field, leaves a final quote too.
        let is_closed = text.ends_with('"')
            && record[index].matches('"').count().is_multiple_of(2)
            && record[index].trim() != "=";
        ensure!(
            is_complete || self.options.assumes_intact || is_closed,
            "it has no line end, so the file may be cut off within its {name}; {}",
            match Some(index) == self.amount_index {
                true =>
                    "if the file is complete, add a line end, or pass --control-sum or --assume-intact",
                false => "if the file is complete, add a line end, or pass --assume-intact",
            }
        );
        Ok(())
    }

    /// Checks what depends on all `row_count` rows.
    pub(super) fn check_file(&self, row_count: usize) -> anyhow::Result<()> {
        // Balances, unlike transfers, can add up to zero.
        let is_sum_conclusive =
            self.options.has_control_sum && self.header.find_index(&["amount"]).is_some();
        ensure!(
            row_count > 0 || self.options.assumes_intact || is_sum_conclusive,
            "it has no row after its header; if the file is intact, pass --assume-intact"
        );
        let (min_field_count, line) = self.shortest_row;
        // A missing cell changes the sum only if the amount is the last required column.
        let (is_shift_excluded, options) = match self.amount_index {
            None => (true, ""),
            Some(index) if index + 1 == self.following_index => {
                (self.is_sum_trusted(), "--control-sum or --assume-intact")
            }
            Some(_) => (self.options.assumes_intact, "--assume-intact"),
        };
        ensure!(
            is_shift_excluded || min_field_count >= self.max_field_count,
            "line {line}: it has fewer fields than the header or another row, so a number may have moved into another column; add its empty fields, or, if the file is intact, pass {options}"
        );
        let detector = self.split_detector.as_ref();
        if let Some((line, amount)) =
            detector.and_then(|detector| detector.find_split_amount(self.header))
        {
            bail!(
                "line {line}: {amount} may be one amount; quote it, or, {}",
                self.describe_override()
            );
        }
        Ok(())
    }
}
