//! Reads the rows of a CSV file by the names in its header.
//!
//! It refuses each irregularity that damage can cause, and never judges from the values whether damage has caused it.

use std::cmp::Reverse;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use twox_hash::XxHash3_128;

use super::columns::{Column, ColumnOptions, Header, Schema};
use super::values::{is_id_or_number, strip_formula};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title or other lines may precede the header.
const MAX_HEADER_INDEX: usize = 20;

#[derive(clap::Args)]
pub(super) struct TableOptions {
    /// The CSV file.
    pub(super) file: PathBuf,
    #[command(flatten)]
    columns: ColumnOptions,
    /// Do not import the row in this line, such as a total or a row that has failed. It can be repeated.
    #[arg(long, value_name = "LINE")]
    skip_line: Vec<u64>,
    /// The number of rows according to the file's producer, without the skipped ones. It detects missing rows.
    #[arg(long, value_name = "COUNT")]
    pub(super) row_count: Option<usize>,
    /// Accept a file that has a sign of damage, such as a last line without a line end.
    #[arg(long)]
    pub(super) assume_intact: bool,
}

/// A row after the header. Empty lines are no rows.
pub(super) struct ParsedRow<T> {
    /// It is `None` if the row is skipped.
    pub(super) item: Option<T>,
    pub(super) line: u64,
    /// The hash of the cells that are not read, or zero if all of those are empty.
    pub(super) ignored_hash: u32,
}

pub(super) struct Row<'a> {
    pub(super) line: u64,
    record: &'a StringRecord,
    header: &'a Header,
    /// The row's text, if its delimiter is a comma and its producer may have omitted empty fields at its end.
    splittable_text: Option<&'a str>,
}

impl Row<'_> {
    /// Returns each longer text that `column` has if unquoted commas have split its value, in a row without its last fields.
    pub(super) fn iter_joined_values(&self, column: Column) -> impl Iterator<Item = String> {
        let source = self.splittable_text.zip(self.header.find_index(column));
        source.into_iter().flat_map(|(text, index)| {
            let next_cells = (self.record.iter().skip(index + 1))
                .take_while(|cell| cell.starts_with(|character: char| character.is_ascii_digit()));
            next_cells.scan(self.record[index].to_owned(), |value, cell| {
                value.extend([",", cell]);
                // Quotes and spaces around a comma show that it is a delimiter.
                text.contains(value.as_str()).then(|| value.clone())
            })
        })
    }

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

/// Returns whether a quoted field of `record_text` does not end with its closing quote. The CSV reader accepts that, and
/// appends what follows to the field.
fn has_unclosed_quote(record_text: &str, delimiter: u8) -> bool {
    let (mut rest, separators) = (record_text, [delimiter.into(), '\r', '\n']);
    loop {
        // A doubled quote ends one quoted part, and begins the next.
        while let Some(quoted) = rest.strip_prefix('"') {
            let Some((_, after)) = quoted.split_once('"') else { return true };
            let next = after.trim_start_matches(' ');
            if !(after.starts_with('"') || next.is_empty() || next.starts_with(separators)) {
                return true;
            }
            rest = after;
        }
        let Some((_, next_fields)) = rest.split_once(separators) else { return false };
        rest = next_fields;
    }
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
fn find_table(text: &str, schema: Schema, options: &ColumnOptions) -> Option<Table> {
    let tables = DELIMITERS.into_iter().filter_map(|delimiter| {
        let (text, ends_inside_quotes) = remove_spaces_before_quotes(text, delimiter);
        let records = create_reader(&text, delimiter).into_records().take(MAX_HEADER_INDEX);
        let (title_count, header, offset) =
            records.map_while(Result::ok).enumerate().find_map(|(index, record)| {
                Some((
                    index,
                    Header::parse_record(&record, schema, options)?,
                    get_offset(&text, &record),
                ))
            })?;
        let header_line = 1 + count_lines(&text[..offset]);
        Some(Table { text, ends_inside_quotes, delimiter, header, title_count, header_line })
    });
    tables.min_by_key(|table| (table.header_line, Reverse(table.header.indexes.len())))
}

/// Converts each row after the header. The header is the first row with all required columns.
pub(super) fn read_rows<T>(
    options: &TableOptions,
    schema: Schema,
    mut convert_row: impl FnMut(&Row<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<ParsedRow<T>>> {
    options.columns.check_fields(schema)?;
    let path = options.file.display();
    let bytes = std::fs::read(&options.file).with_context(|| format!("cannot read {path}"))?;
    let table = find_table(&encoding_rs::UTF_8.decode(&bytes).0, schema, &options.columns);
    let Table { text, ends_inside_quotes, delimiter, header, title_count, .. } = table.ok_or_else(|| {
        let names = Vec::from_iter(schema.required.iter().map(|column| column[0])).join(", ");
        anyhow!(
            "the first {MAX_HEADER_INDEX} rows of {path} have no header with the columns {names}; \
             if they have other names, pass --column FIELD=NAME"
        )
    })?;
    drop(bytes);
    let describe_line = |line: u64| format!("nothing was imported: line {line} of {path}");
    let mut checker = RowChecker { header: &header, schema, options, first_row: None };
    let is_splittable =
        delimiter == b',' && !options.assume_intact && !checker.is_last_column_required();
    let mut reader = create_reader(&text, delimiter);
    let mut unused_skips = options.skip_line.clone();
    let (mut record, mut rows, mut line, mut counted_offset) =
        (StringRecord::new(), Vec::new(), 1, 0);
    for record_index in 0.. {
        if !reader.read_record(&mut record)? {
            break;
        }
        let start = get_offset(&text, &record);
        let record_text = &text[start..reader.position().byte() as usize];
        line += count_lines(&text[std::mem::replace(&mut counted_offset, start)..start]);
        let is_skipped = record_index != title_count && options.skip_line.contains(&line);
        unused_skips.retain(|&other| !is_skipped || other != line);
        let mut read_record = || {
            let is_cut = ends_inside_quotes && start + record_text.len() == text.len();
            ensure!(
                !is_cut && !has_unclosed_quote(record_text, delimiter),
                "it has a quote that is not closed at the end of a field"
            );
            checker.check_line_count(record_text)?;
            if record_index < title_count {
                return if is_skipped { Ok(()) } else { checker.check_title(&record) };
            } else if record_index == title_count {
                return header.check_columns(schema, &options.columns);
            } else if record.iter().all(str::is_empty) {
                return Ok(());
            }
            let mut item = None;
            if !is_skipped {
                checker.check_row(line, &record, record_text)?;
                let splittable_text = is_splittable.then_some(record_text);
                let row = Row { line, record: &record, header: &header, splittable_text };
                item = Some(convert_row(&row)?);
            }
            rows.push(ParsedRow { item, line, ignored_hash: hash_ignored_cells(&header, &record) });
            Ok(())
        };
        read_record().with_context(|| describe_line(line))?;
    }
    ensure!(!ends_inside_quotes, "{} has a quote that is not closed", describe_line(line));
    if let Some(line) = unused_skips.first() {
        bail!(
            "nothing was imported: --skip-line is {line}, and no row of {path} begins in that line"
        );
    }
    let row_count = rows.iter().filter(|row| row.item.is_some()).count();
    if let Some(expected) = options.row_count.filter(|&expected| expected != row_count) {
        bail!("nothing was imported: {path} has {row_count} rows, and --row-count is {expected}");
    }
    ensure!(
        row_count > 0 || checker.detects_missing_rows() || options.assume_intact,
        "nothing was imported: {path} has no row after its header; if the file is intact, pass --row-count 0"
    );
    Ok(rows)
}

/// Attempts of earlier releases have recorded a sum of this function's results.
fn hash_ignored_cells(header: &Header, record: &StringRecord) -> u32 {
    let is_ignored = |&(index, cell): &(usize, &str)| {
        !cell.is_empty() && header.find_column_name(index).is_none()
    };
    record.iter().enumerate().filter(is_ignored).fold(0, |seed, (_, cell)| {
        XxHash3_128::oneshot_with_seed(u64::from(seed), cell.as_bytes()) as u32
    })
}

/// Checks the shape of each record.
struct RowChecker<'a> {
    header: &'a Header,
    schema: Schema,
    options: &'a TableOptions,
    /// The line and the field count of the first row.
    first_row: Option<(u64, usize)>,
}

impl RowChecker<'_> {
    fn detects_missing_rows(&self) -> bool {
        self.schema.summed.is_some() || self.options.row_count.is_some()
    }

    /// Only a last column that can be empty lets a further delimiter resemble a final one.
    fn is_last_column_required(&self) -> bool {
        let last_index = Some(self.header.named_count - 1);
        self.schema.required.iter().any(|column| self.header.find_index(column) == last_index)
    }

    /// Two stray quotes turn the rows between them into one field.
    fn check_line_count(&self, text: &str) -> anyhow::Result<()> {
        ensure!(
            self.detects_missing_rows()
                || self.options.assume_intact
                || !text.trim_end().contains(['\r', '\n']),
            "a quoted field has several lines, which may be rows; remove the stray quotes, or pass --row-count"
        );
        Ok(())
    }

    /// Sorting a file can move its header below rows.
    fn check_title(&self, record: &StringRecord) -> anyhow::Result<()> {
        let has_number = |column: &Column| {
            let cell = self.header.find_index(column).and_then(|index| record.get(index));
            cell.is_some_and(|cell| is_id_or_number(strip_formula(cell)))
        };
        ensure!(
            !self.schema.required.iter().all(has_number),
            "it may be a row that precedes the header; move it, or pass its number as --skip-line"
        );
        Ok(())
    }

    /// A delimiter inside a value, or a missing one, moves values into other columns.
    fn check_row(&mut self, line: u64, record: &StringRecord, text: &str) -> anyhow::Result<()> {
        let (Self { header, schema, options, .. }, field_count) = (&*self, record.len());
        let is_blank =
            |index: usize| index >= header.named_count || header.blank_indexes.contains(&index);
        if let Some(index) =
            (0..field_count).find(|&index| is_blank(index) && !record[index].is_empty())
        {
            ensure!(
                index < header.count_fields(),
                "it has {field_count} fields, and the header has {}; quote each value that contains the delimiter",
                header.count_fields()
            );
            bail!(
                "its field {number} has a value, and no name in the header; quote each value that contains the delimiter, or pass --ignore-column {number}",
                number = index + 1
            );
        }
        if options.assume_intact {
            return Ok(());
        }
        let is_last_required = self.is_last_column_required();
        let max_count = if is_last_required { usize::MAX } else { header.count_fields() };
        ensure!(
            (header.named_count..=max_count).contains(&field_count),
            "it has {field_count} fields, and the header has {}, so a value may have moved into another column; \
             correct its delimiters, pass --skip-line if it is no row, or, if the file is intact, pass --assume-intact",
            header.count_fields()
        );
        if let Some(name) = header.find_column_name(field_count - 1) {
            ensure!(
                text.ends_with(['\r', '\n'])
                    || schema.summed.is_some_and(|column| column[0] == name),
                "it has no line end, so the file may be cut off within its {name}; add one, or, if the file is complete, pass --assume-intact"
            );
        }
        let (first_line, first_count) = *self.first_row.get_or_insert((line, field_count));
        ensure!(
            is_last_required || field_count == first_count,
            "it has {field_count} fields, and line {first_line} has {first_count}, so a value may have moved into another column; \
             correct its delimiters, or, if the file is intact, pass --assume-intact"
        );
        Ok(())
    }
}
