//! Finds the signs of damage in a file that is still valid CSV. `--assume-intact` skips these checks, and `--control-sum`
//! replaces those whose damage would change the sum.

use anyhow::{bail, ensure};
use csv::StringRecord;

use super::columns::{Header, Schema};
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
    /// The first rows whose amount may continue in the next column: with a whole number, and with a fraction.
    split_amounts: [Option<(u64, String)>; 2],
    /// Whether that column has a number of each of those shapes that cannot continue its amount.
    has_other_number: [bool; 2],
    /// Whether that column has a value that is no number.
    has_text: bool,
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
        Self {
            header,
            schema,
            delimiter,
            options,
            amount_index: schema.amount.and_then(|column| header.find_index(column)),
            decimal_mark: None,
            split_amounts: [None, None],
            has_other_number: [false; 2],
            has_text: false,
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
        if !self.is_sum_trusted() {
            self.note_split_amount(line, record, text);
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

    /// An unquoted `1,234.56` or `12,50` has the right number of fields in a row that omits its last column.
    fn note_split_amount(&mut self, line: u64, record: &StringRecord, text: &str) {
        let Some(index) = self.amount_index.filter(|_| self.delimiter == b',') else { return };
        let Some(rest) = record.get(index + 1).filter(|rest| !rest.is_empty()) else { return };
        let unsigned_rest = rest.trim_end_matches(['-', '+', ')']);
        let (group, fraction) = unsigned_rest.split_once('.').unwrap_or((unsigned_rest, "0"));
        let is_number = is_digits(group.trim_start_matches('-')) && is_digits(fraction);
        let (amount, DamageOptions { decimals, decimal_mark, .. }) = (&record[index], self.options);
        let mut joined_texts = (record.iter().skip(index + 1))
            .take_while(|cell| cell.starts_with(|character: char| character.is_ascii_digit()))
            .scan(amount.to_owned(), |joined_text, cell| {
                joined_text.extend([",", cell]);
                Some(joined_text.clone())
            });
        let first_text = format!("{amount},{rest}");
        let grouped_text = joined_texts
            .find(|joined_text| parse_number(joined_text.trim_end_matches('+'), '.').is_some());
        // Further zeros are decimals only if the file is known to have decimal commas.
        let has_decimal_comma =
            parse_number(first_text.trim_end_matches('+'), ',').is_some_and(|number| {
                number.fraction.len() <= decimals
                    && (decimal_mark == Some(',')
                        || rest.bytes().filter(u8::is_ascii_digit).count() <= decimals)
            });
        // As decimals, zeros would not change the amount, so they are evidence of neither reading.
        if grouped_text.is_none() && has_decimal_comma && rest.bytes().all(|byte| byte == b'0') {
            return;
        }
        let joined_text =
            grouped_text.or(has_decimal_comma.then_some(first_text)).filter(|joined_text| {
                decimal_mark.is_none_or(|mark| !amount.contains(mark)) && text.contains(joined_text)
            });
        self.has_text |= !is_number;
        let shape = usize::from(rest.contains('.'));
        match joined_text {
            Some(joined_text) => _ = self.split_amounts[shape].get_or_insert((line, joined_text)),
            None => self.has_other_number[shape] |= is_number,
        }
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
        // A whole number is an ordinary value of each column that is read.
        let is_read = self
            .amount_index
            .is_some_and(|index| self.header.find_column_name(index + 1).is_some());
        let has_numbers = [self.has_other_number[0] || is_read, self.has_other_number[1]];
        for (split_amount, has_numbers) in self.split_amounts.iter().zip(has_numbers) {
            if let Some((line, amount)) =
                split_amount.as_ref().filter(|_| self.has_text || !has_numbers)
            {
                bail!(
                    "line {line}: {amount} may be one amount; quote it, or, {}",
                    self.describe_override()
                );
            }
        }
        Ok(())
    }
}
