//! Reads the rows of a CSV file by the names in its header.

use std::cmp::Reverse;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use twox_hash::XxHash3_128;

use super::columns::{
    Column, Header, Schema, ValueClassifier, describe_significant_column, normalize_name,
};
use super::damage::{DamageDetector, DamageOptions};
use super::values::strip_formula;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title or other lines may precede the header.
const MAX_HEADER_INDEX: usize = 20;

pub(super) struct ParsedRow<T> {
    pub(super) item: T,
    pub(super) line: u64,
    /// The hash of the cells that are not read, or zero if all of those are empty.
    pub(super) ignored_hash: u32,
}

pub(super) struct Row<'a> {
    pub(super) line: u64,
    record: &'a StringRecord,
    header: &'a Header,
}

impl Row<'_> {
    /// Returns `None` if the file lacks `column`, or if this row leaves it empty.
    pub(super) fn parse_optional<T>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let text =
            self.header.find_index(column).and_then(|index| self.record.get(index)).unwrap_or("");
        let text = strip_formula(text);
        (!text.is_empty())
            .then(|| parse(text).with_context(|| format!("invalid {} {text:?}", column[0])))
            .transpose()
    }

    pub(super) fn parse_required<T>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.parse_optional(column, parse)?.with_context(|| format!("{} is empty", column[0]))
    }
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes())
}

/// Returns whether `record_text` has several lines and a quote without a valid closing quote. The CSV reader accepts that, and
/// appends the following rows to the field.
fn has_unclosed_quote(record_text: &str, delimiter: u8) -> bool {
    let mut unquoted_parts = record_text.split('"').step_by(2).skip(1);
    let is_field_end = |part: &str| {
        part.bytes()
            .find(|&byte| byte != b' ')
            .is_none_or(|byte| [delimiter, b'\r', b'\n'].contains(&byte))
    };
    record_text.trim_end().contains(['\r', '\n'])
        && (record_text.matches('"').count() % 2 == 1 || !unquoted_parts.all(is_field_end))
}

/// Removes the spaces before each opening quote, after which the CSV reader would take that quote for text. Also returns
/// whether the result ends inside a quoted field. It ends early at a quote after a space that its line does not close,
/// because that quote may be text, such as a ditto mark.
fn remove_spaces_before_quotes(text: &str, delimiter: u8) -> (String, bool) {
    let (mut output, mut is_quoted, mut has_just_closed) =
        (String::with_capacity(text.len()), false, false);
    let mut follows_space = false;
    for part in text.split_inclusive('"') {
        if is_quoted && follows_space && part.contains(['\r', '\n']) {
            break;
        }
        let Some(prefix) = part.strip_suffix('"') else {
            output.push_str(part);
            break;
        };
        let trimmed_prefix = prefix.trim_end_matches(' ');
        let is_opening = !is_quoted
            && (trimmed_prefix.ends_with([delimiter.into(), '\r', '\n'])
                || output.is_empty() && trimmed_prefix.is_empty());
        if is_opening {
            follows_space = trimmed_prefix.len() < prefix.len();
        }
        let is_escaped = has_just_closed && prefix.is_empty();
        (has_just_closed, is_quoted) = (is_quoted, is_opening || is_escaped);
        output.extend([if is_opening { trimmed_prefix } else { prefix }, "\""]);
    }
    (output, is_quoted)
}

/// A file as one delimiter divides it.
struct Table {
    text: String,
    ends_inside_quotes: bool,
    delimiter: u8,
    header: Header,
    /// The number of records before the header.
    title_count: usize,
    header_line: u64,
}

fn get_offset(text: &str, record: &StringRecord) -> usize {
    // The reader's own position is that of the empty lines before a record.
    let offset = record.position().map_or(0, |position| position.byte() as usize);
    text.len() - text[offset..].trim_start_matches(['\r', '\n']).len()
}

fn count_lines(text: &str) -> u64 {
    text.matches('\n').count().max(text.matches('\r').count()) as u64
}

/// Selects the delimiter that gives the earliest header, and among those the one with the most columns that are read.
fn find_table(text: &str, schema: Schema, ignored_names: &[String]) -> Option<Table> {
    let tables = DELIMITERS.into_iter().filter_map(|delimiter| {
        let (text, ends_inside_quotes) = remove_spaces_before_quotes(text, delimiter);
        let records = create_reader(&text, delimiter).into_records().take(MAX_HEADER_INDEX);
        let (title_count, header, offset) =
            records.map_while(Result::ok).enumerate().find_map(|(index, record)| {
                Some((
                    index,
                    Header::parse_record(&record, schema, ignored_names)?,
                    get_offset(&text, &record),
                ))
            })?;
        let header_line = 1 + count_lines(&text[..offset]);
        Some(Table { text, ends_inside_quotes, delimiter, header, title_count, header_line })
    });
    tables.min_by_key(|table| (table.header_line, Reverse(table.header.indexes.len())))
}

/// Converts each row after the header that is not empty. The header is the first row with all required columns.
pub(super) fn read_rows<T>(
    path: &Path,
    schema: Schema,
    ignored_names: &[String],
    damage_options: DamageOptions,
    mut convert_row: impl FnMut(&Row<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<ParsedRow<T>>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let ignored_names = Vec::from_iter(ignored_names.iter().map(|name| normalize_name(name)));
    let Table { text, ends_inside_quotes, delimiter, header, title_count, .. } = find_table(
        &encoding_rs::UTF_8.decode(&bytes).0,
        schema,
        &ignored_names,
    )
    .ok_or_else(|| {
        let names = Vec::from_iter(schema.required.iter().map(|column| column[0])).join(", ");
        anyhow!(
            "the first {MAX_HEADER_INDEX} rows of {} have no header with the columns {names}",
            path.display()
        )
    })?;
    drop(bytes);
    let describe_line =
        |line: u64| format!("nothing was imported: line {line} of {}", path.display());
    let mut detector = DamageDetector::new(&header, schema, delimiter, damage_options);
    let mut shape = RowShape::new(&header, schema);
    let mut unknown_columns = Vec::from_iter(
        header.unknown_indexes.iter().map(|&index| (index, ValueClassifier::default())),
    );
    let ignored_indexes = Vec::from_iter(
        (0..header.names.len()).filter(|&index| header.find_column_name(index).is_none()),
    );
    let mut reader = create_reader(&text, delimiter);
    let (mut record, mut rows, mut line, mut counted_offset) =
        (StringRecord::new(), Vec::new(), 1, 0);
    for record_index in 0.. {
        if !reader.read_record(&mut record)? {
            break;
        }
        let start = get_offset(&text, &record);
        let record_text = &text[start..reader.position().byte() as usize];
        line += count_lines(&text[std::mem::replace(&mut counted_offset, start)..start]);
        let mut read_record = || {
            if record_index < title_count {
                return detector.check_title(&record);
            }
            ensure!(
                !has_unclosed_quote(record_text, delimiter),
                "it has a quote that is not closed at the end of a field"
            );
            if record_index == title_count {
                shape.header_field_count = record.len();
                detector.check_quoted_lines(record_text, 0)?;
                return header.check_unknown_columns(schema);
            }
            if record.iter().all(str::is_empty) {
                return Ok(());
            }
            shape.check_row(line, &record, record_text)?;
            ensure!(
                !ends_inside_quotes || start + record_text.len() < text.len(),
                "it has a quote that is not closed"
            );
            detector.check_row(line, &record, record_text)?;
            for (index, classifier) in &mut unknown_columns {
                classifier.add_value(record.get(*index).unwrap_or(""));
            }
            let ignored_cells = ignored_indexes
                .iter()
                .filter_map(|&index| record.get(index))
                .filter(|cell| !cell.is_empty());
            let ignored_hash = ignored_cells.fold(0, |seed, cell| {
                XxHash3_128::oneshot_with_seed(u64::from(seed), cell.as_bytes()) as u32
            });
            let item = convert_row(&Row { line, record: &record, header: &header })?;
            rows.push(ParsedRow { item, line, ignored_hash });
            Ok(())
        };
        read_record().with_context(|| describe_line(line))?;
    }
    ensure!(!ends_inside_quotes, "{} has a quote that is not closed", describe_line(line));
    let result = match unknown_columns.iter().find(|(_, classifier)| classifier.is_significant()) {
        Some(&(index, _)) => Err(anyhow!(describe_significant_column(&header.names[index]))),
        None => detector.check_file(rows.len()),
    };
    result.with_context(|| format!("nothing was imported from {}", path.display()))?;
    Ok(rows)
}

/// Checks the number of fields of each row. Further fields come from a delimiter inside a value, and fewer from a file
/// that was cut off.
struct RowShape<'a> {
    header: &'a Header,
    required_indexes: Vec<usize>,
    /// It includes the empty fields at the end of the header.
    header_field_count: usize,
    /// The line and the field count of the first row.
    first_row: Option<(u64, usize)>,
}

impl<'a> RowShape<'a> {
    fn new(header: &'a Header, schema: Schema) -> Self {
        let required_indexes =
            schema.required.iter().filter_map(|column| header.find_index(column)).collect();
        Self { header, required_indexes, header_field_count: 0, first_row: None }
    }

    fn check_row(&mut self, line: u64, record: &StringRecord, text: &str) -> anyhow::Result<()> {
        let column_count = self.header.names.len();
        let is_complete = self.header.indexes.iter().all(|&(_, index)| index < record.len())
            && (record.len() >= column_count || text.ends_with(['\r', '\n']))
            && record.iter().skip(column_count).all(str::is_empty);
        ensure!(is_complete, "it has {} fields, and the header has {column_count}", record.len());
        // A delimiter inside a value moves an empty last field beyond the header, where it resembles a trailing delimiter.
        let is_required = |index: usize| self.required_indexes.contains(&index);
        if is_required(column_count - 1) {
            return Ok(());
        }
        let field_count = record.len().max(self.header_field_count);
        let (first_line, first_field_count) = *self.first_row.get_or_insert((line, field_count));
        ensure!(
            field_count == first_field_count,
            "it has {} fields, and line {first_line} has {first_field_count}; quote each value that contains the delimiter",
            record.len()
        );
        let may_continue_number = |index: usize| {
            is_required(index - 1)
                && !is_required(index)
                && record[index].starts_with(|character: char| character.is_ascii_digit())
                && record[index].parse::<f64>().is_ok()
        };
        ensure!(
            record.len() <= self.header_field_count || !(1..column_count).any(may_continue_number),
            "it has {} fields, and the header has {}; name each column, quote each number that contains the delimiter, or end the header with a delimiter too",
            record.len(),
            self.header_field_count
        );
        Ok(())
    }
}
