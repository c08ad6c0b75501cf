//! Reads the rows of a CSV file by the names in its header.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title or other lines may precede the header.
const MAX_HEADER_INDEX: usize = 20;

/// The names that a column may have. Errors use the first one.
pub(super) type Column = &'static [&'static str];

pub(super) struct Row<'a> {
    pub(super) line: u64,
    record: &'a StringRecord,
    /// The first name and the index of each column that the file has.
    indexes: &'a [(&'static str, usize)],
}

impl Row<'_> {
    /// Returns `None` if the file lacks `column`, or if this row leaves it empty.
    pub(super) fn parse_optional<T>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let index = self.indexes.iter().find(|(name, _)| *name == column[0]);
        let text = index.and_then(|&(_, index)| self.record.get(index)).unwrap_or("");
        // Banks keep a long number as text with this formula.
        let unquoted_text = text.strip_prefix("=\"").and_then(|text| text.strip_suffix('"'));
        let text = unquoted_text.filter(|value| !value.contains('"')).unwrap_or(text);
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

fn normalize_name(name: &str) -> String {
    name.to_lowercase().replace([' ', '-', '\u{a0}'], "_")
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

/// Reads up to the first row that has all `required` columns, and returns that row.
fn read_header(reader: &mut csv::Reader<&[u8]>, required: &[Column]) -> Option<StringRecord> {
    reader.records().take(MAX_HEADER_INDEX).map_while(Result::ok).find(|record| {
        required
            .iter()
            .all(|column| record.iter().any(|name| column.contains(&&*normalize_name(name))))
    })
}

/// Converts each row after the header that is not empty. The header is the first row with all `required` columns.
pub(super) fn read_rows<T>(
    path: &Path,
    required: &[Column],
    optional: &[Column],
    mut convert_row: impl FnMut(&Row<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<T>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let find_header = |delimiter| {
        let (text, ends_inside_quotes) = remove_spaces_before_quotes(&text, delimiter);
        read_header(&mut create_reader(&text, delimiter), required)?;
        Some((text, ends_inside_quotes, delimiter))
    };
    let (text, ends_inside_quotes, delimiter) =
        DELIMITERS.into_iter().find_map(find_header).ok_or_else(|| {
            let names = Vec::from_iter(required.iter().map(|column| column[0])).join(", ");
            anyhow!(
                "the first {MAX_HEADER_INDEX} rows of {} have no header with the columns {names}",
                path.display()
            )
        })?;
    let mut reader = create_reader(&text, delimiter);
    let header = read_header(&mut reader, required).expect("the header was found above");
    let get_offset =
        |record: &StringRecord| record.position().map_or(0, |position| position.byte() as usize);
    ensure!(
        !has_unclosed_quote(
            text[get_offset(&header)..reader.position().byte() as usize].trim_start(),
            delimiter
        ),
        "the header of {} has a quote that is not closed at the end of a field",
        path.display()
    );
    let mut names = Vec::from_iter(header.iter().map(normalize_name));
    // Trailing delimiters of the header add no columns.
    while names.pop_if(|name| name.is_empty()).is_some() {}
    let mut indexes = Vec::new();
    for (index, name) in names.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        let Some(column) = required.iter().chain(optional).find(|column| column.contains(&&**name))
        else {
            eprintln!("note: the column {name:?} is ignored");
            continue;
        };
        ensure!(
            indexes.iter().all(|(other, _)| *other != column[0]),
            "{} has two columns for {}",
            path.display(),
            column[0]
        );
        indexes.push((column[0], index));
    }
    let (mut record, mut items, mut line, mut counted_offset) =
        (StringRecord::new(), Vec::new(), 1, 0);
    // A delimiter inside a value moves an empty last field beyond the header, where it resembles a trailing delimiter.
    let is_required = |index: usize| required.iter().any(|column| column.contains(&&*names[index]));
    let is_last_column_required = is_required(names.len() - 1);
    let mut first_row = None;
    while reader.read_record(&mut record)? {
        // The reader's own line is that of the empty lines before a record.
        let start = text.len() - text[get_offset(&record)..].trim_start_matches(['\r', '\n']).len();
        let record_text = &text[start..reader.position().byte() as usize];
        let passed = &text[std::mem::replace(&mut counted_offset, start)..start];
        line += passed.matches('\n').count().max(passed.matches('\r').count()) as u64;
        if record.iter().all(str::is_empty) {
            continue;
        }
        // Further fields come from a delimiter inside a value, and fewer from a file that was cut off.
        let is_complete = indexes.iter().all(|&(_, index)| index < record.len())
            && (record.len() >= names.len() || record_text.ends_with(['\r', '\n']))
            && record.iter().skip(names.len()).all(str::is_empty);
        let field_count = record.len().max(header.len());
        let (first_line, first_field_count) = *first_row.get_or_insert((line, field_count));
        let may_continue_number = |index: usize| {
            is_required(index - 1)
                && !is_required(index)
                && record[index].starts_with(|character: char| character.is_ascii_digit())
                && record[index].parse::<f64>().is_ok()
        };
        let item = if has_unclosed_quote(record_text, delimiter) {
            Err(anyhow!("it has a quote that is not closed at the end of a field"))
        } else if !is_complete {
            Err(anyhow!("it has {} fields, and the header has {}", record.len(), names.len()))
        } else if field_count != first_field_count && !is_last_column_required {
            Err(anyhow!(
                "it has {} fields, and line {first_line} has {first_field_count}; quote each value that contains the delimiter",
                record.len()
            ))
        } else if delimiter == b','
            && record.len() > header.len()
            && !is_last_column_required
            && (1..names.len()).any(may_continue_number)
        {
            Err(anyhow!(
                "it has {} fields, and the header has {}; quote each number that contains a comma, or end the header with a comma too",
                record.len(),
                header.len()
            ))
        } else {
            convert_row(&Row { line, record: &record, indexes: &indexes })
        };
        items.push(
            item.with_context(|| {
                format!("nothing was imported: line {line} of {}", path.display())
            })?,
        );
    }
    ensure!(
        !ends_inside_quotes,
        "nothing was imported: line {line} of {} has a quote that is not closed",
        path.display()
    );
    Ok(items)
}
