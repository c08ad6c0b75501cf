//! Prints rows as an aligned table, as JSON Lines or as CSV.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use vsrlog_cli::format_table;

/// A spreadsheet keeps 15 digits of a number.
const MAX_DECIMAL_ID: u128 = 999_999_999_999_999;
const MAX_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    Table(IdNotation),
    Json(IdNotation),
    Csv(IdNotation),
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub(super) enum IdNotation {
    /// Decimal up to 15 digits, and otherwise a UUID, which a spreadsheet does not round.
    #[default]
    Auto,
    /// Always decimal.
    Decimal,
    /// Always a UUID.
    Uuid,
}

impl Format {
    /// Returns the header line of CSV, or nothing.
    pub(super) fn encode_header(self, columns: &[&str]) -> Vec<u8> {
        if let Self::Csv(_) = self { (columns.join(",") + "\n").into() } else { Vec::new() }
    }

    /// Appends a line of CSV, or else of JSON.
    pub(super) fn append_line(self, columns: &[&str], cells: &[Cell<'_>], buffer: &mut Vec<u8>) {
        let (Self::Table(notation) | Self::Json(notation) | Self::Csv(notation)) = self;
        if let Self::Csv(_) = self {
            for (cell, index) in cells.iter().zip(1..) {
                cell.append_text(notation, buffer);
                buffer.push(if index < cells.len() { b',' } else { b'\n' });
            }
        } else {
            for (index, (cell, name)) in cells.iter().zip(columns).enumerate() {
                let (prefix, suffix) = match cell {
                    Cell::Number(_) => ("", ""),
                    Cell::Missing => ("null", ""),
                    _ => ("\"", "\""),
                };
                for text in [if index == 0 { "{\"" } else { ",\"" }, name, "\":", prefix] {
                    buffer.extend_from_slice(text.as_bytes());
                }
                cell.append_text(notation, buffer);
                buffer.extend_from_slice(suffix.as_bytes());
            }
            buffer.extend_from_slice(b"}\n");
        }
    }
}

#[derive(Clone, Copy, clap::Args)]
pub(super) struct FormatArguments {
    /// Print JSON Lines, in which ids and amounts are strings.
    #[arg(long)]
    json: bool,
    /// Print CSV.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// How rows show ids. Each notation is accepted as input.
    #[arg(long = "ids", id = "id_notation", value_name = "NOTATION", default_value = "auto")]
    id_notation: IdNotation,
}

impl FormatArguments {
    pub(super) fn get_format(self) -> Option<Format> {
        self.json
            .then_some(self.get_json_format())
            .or(self.csv.then_some(Format::Csv(self.id_notation)))
    }

    pub(super) fn get_json_format(self) -> Format {
        Format::Json(self.id_notation)
    }

    /// Prints `cells` as one row if a format is selected, and else the line `text`.
    pub(super) fn print_result(
        self,
        text: &str,
        columns: &'static [&'static str],
        cells: &[Cell<'_>],
    ) -> io::Result<()> {
        let Some(format) = self.get_format() else { return writeln!(io::stdout(), "{text}") };
        let mut output = RowWriter::new(format, columns);
        output.write_row(cells)?;
        output.flush_rows()
    }

    /// Returns a writer that prints a table by default.
    pub(super) fn create_writer(self, columns: &'static [&'static str]) -> RowWriter {
        RowWriter::new(self.get_format().unwrap_or(Format::Table(self.id_notation)), columns)
    }
}

/// A value in a row. None has a character that JSON or CSV would escape.
#[derive(Clone, Copy)]
pub(super) enum Cell<'a> {
    /// It is written in an [`IdNotation`].
    Id(u128),
    Amount(u128),
    /// The first amount minus the second.
    Difference(u128, u128),
    /// The only number in JSON. It is below 2^53.
    Number(u64),
    /// In Unix nanoseconds.
    Time(u64),
    /// Lowercase letters, digits, underscores, hyphens, colons and spaces.
    Name(&'a str),
    Missing,
}

impl Cell<'_> {
    fn to_text(self, notation: IdNotation) -> String {
        let mut text = Vec::new();
        self.append_text(notation, &mut text);
        String::from_utf8_lossy(&text).into_owned()
    }

    fn append_text(self, notation: IdNotation, text: &mut Vec<u8>) {
        let mut append_integer = |sign: &str, value: u128| {
            text.extend_from_slice(sign.as_bytes());
            text.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        };
        match self {
            Self::Id(id @ ..=MAX_DECIMAL_ID) if notation == IdNotation::Auto => {
                append_integer("", id)
            }
            Self::Id(id) if notation == IdNotation::Decimal => append_integer("", id),
            Self::Amount(value) => append_integer("", value),
            Self::Difference(first, second) => {
                append_integer(if first < second { "-" } else { "" }, first.abs_diff(second))
            }
            Self::Number(value) => append_integer("", value.into()),
            Self::Id(id) => text.extend_from_slice(
                uuid::Uuid::from_u128(id).hyphenated().encode_lower(&mut [0; 36]).as_bytes(),
            ),
            Self::Time(time_ns) => {
                let time =
                    humantime::format_rfc3339_nanos(UNIX_EPOCH + Duration::from_nanos(time_ns));
                write!(text, "{time}").expect("a vector accepts all bytes");
            }
            Self::Name(name) => text.extend_from_slice(name.as_bytes()),
            Self::Missing => {}
        }
    }
}

impl std::fmt::Display for Cell<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.to_text(IdNotation::Auto))
    }
}

/// Returns the names of the bits that are set in `flags`, separated by spaces.
pub(super) fn format_flags(flags: u32, names: &[&str]) -> String {
    Vec::from_iter((0..).zip(names).filter(|(bit, _)| flags >> bit & 1 != 0).map(|(_, name)| *name))
        .join(" ")
}

/// Writes to standard output. Its last rows appear with [`RowWriter::flush_rows`].
pub(super) struct RowWriter {
    format: Format,
    columns: &'static [&'static str],
    /// The rows of a table.
    rows: Vec<Vec<String>>,
    /// The rows of another format.
    buffer: Vec<u8>,
}

impl RowWriter {
    pub(super) fn new(format: Format, columns: &'static [&'static str]) -> Self {
        let mut writer =
            Self { format, columns, rows: Vec::new(), buffer: format.encode_header(columns) };
        if let Format::Table(_) = format {
            writer.rows.push(columns.iter().map(|name| name.to_uppercase()).collect());
        }
        writer
    }

    /// Writes as many of `cells` as there are columns.
    pub(super) fn write_row(&mut self, cells: &[Cell<'_>]) -> io::Result<()> {
        let cells = &cells[..self.columns.len()];
        if let Format::Table(notation) = self.format {
            let format_cell = |cell: &Cell<'_>| {
                Some(cell.to_text(notation))
                    .filter(|text| !text.is_empty())
                    .unwrap_or("-".to_owned())
            };
            self.rows.push(cells.iter().map(format_cell).collect());
        } else {
            self.format.append_line(self.columns, cells, &mut self.buffer);
        }
        if self.buffer.len() + 100 * self.rows.len() < MAX_BUFFER_BYTES {
            Ok(())
        } else {
            self.flush_rows()
        }
    }

    pub(super) fn flush_rows(&mut self) -> io::Result<()> {
        if !self.rows.is_empty() {
            self.buffer = format_table(&std::mem::take(&mut self.rows)).into();
        }
        let result = io::stdout().write_all(&self.buffer);
        self.buffer.clear();
        result
    }
}
