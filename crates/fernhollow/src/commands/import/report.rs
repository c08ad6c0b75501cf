//! The outcome of each row: the failures on standard error, the result file, and the counts.

use std::fmt::Write as _;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use fernhollow::wire::jobs::ResultSpan;

use crate::commands::output::{Cell, Format, FormatArguments};

const COLUMNS: &[&str] = &["row", "line", "result", "transfer_id"];
const NOT_EXECUTED: &str = "not_executed";

#[derive(Clone, Copy)]
pub(super) enum Outcome {
    Imported,
    ImportedEarlier,
    /// The row needs no transfer or account, or an option excludes it.
    Skipped,
    /// The import was cancelled before it.
    NotExecuted,
    /// The name and the description of a result.
    Failed(&'static str, &'static str),
}

pub(super) struct ResultFile {
    path: PathBuf,
    writer: BufWriter<File>,
    /// The first error. It must not keep the command from reporting what it has paid.
    result: io::Result<()>,
    row_count: u64,
}

impl ResultFile {
    pub(super) fn create(path: &Path, input_path: Option<&Path>) -> anyhow::Result<Self> {
        let find_identity = |path: &Path| path.metadata().ok().map(|data| (data.dev(), data.ino()));
        ensure!(
            input_path
                .and_then(find_identity)
                .is_none_or(|input| find_identity(path) != Some(input)),
            "nothing was imported: --result-file would overwrite the imported file"
        );
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = BufWriter::new(file);
        let result = writer.write_all(&Format::Csv(Default::default()).encode_header(COLUMNS));
        Ok(Self { path: path.to_owned(), writer, result, row_count: 0 })
    }

    fn write_row(&mut self, line: Option<u64>, result: &str, transfer_id: Option<u128>) {
        self.row_count += 1;
        let cells = [
            Cell::Number(self.row_count),
            line.map_or(Cell::Missing, Cell::Number),
            Cell::Name(result),
            transfer_id.map_or(Cell::Missing, Cell::Id),
        ];
        let mut text = Vec::new();
        Format::Csv(Default::default()).append_line(COLUMNS, &cells, &mut text);
        if self.result.is_ok() {
            self.result = self.writer.write_all(&text);
        }
    }

    /// Writes the stored results of a job with `row_count` rows.
    pub(super) fn write_spans(
        mut self,
        row_count: u32,
        spans: &[ResultSpan],
    ) -> anyhow::Result<()> {
        let mut results = spans.iter().flat_map(|span| span.iter_results()).peekable();
        for index in 0..row_count {
            match results.next_if(|&(other, _)| other == index) {
                Some((_, row)) => self.write_row(None, row.result.get_name(), row.transfer_id),
                None => self.write_row(None, NOT_EXECUTED, None),
            }
        }
        self.finish_file()
    }

    fn finish_file(mut self) -> anyhow::Result<()> {
        (self.result.and_then(|()| self.writer.flush()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[derive(Default)]
pub(super) struct Report {
    is_dry_run: bool,
    result_file: Option<ResultFile>,
    imported_count: u64,
    earlier_count: u64,
    failed_count: u64,
    unexecuted_count: u64,
    /// The sum of the amounts of the imported rows.
    pub(super) imported_sum: Option<u128>,
    /// One line for each failure that is not printed yet.
    failure_text: String,
}

impl Report {
    pub(super) fn new(is_dry_run: bool, result_file: Option<ResultFile>) -> Self {
        Self { is_dry_run, result_file, ..Self::default() }
    }

    /// Adds the next row of the file.
    pub(super) fn add_row(&mut self, line: u64, outcome: Outcome, transfer_id: Option<u128>) {
        let (name, count) = match outcome {
            Outcome::Imported => ("ok", &mut self.imported_count),
            Outcome::ImportedEarlier => ("exists", &mut self.earlier_count),
            Outcome::Skipped => ("skipped", &mut 0),
            Outcome::NotExecuted => (NOT_EXECUTED, &mut self.unexecuted_count),
            Outcome::Failed(name, description) => {
                let verb = if self.is_dry_run { "would fail" } else { "failed" };
                writeln!(self.failure_text, "line {line} {verb}: {name} ({description})")
                    .expect("a string accepts all text");
                (name, &mut self.failed_count)
            }
        };
        *count += 1;
        self.result_file.iter_mut().for_each(|file| file.write_row(Some(line), name, transfer_id));
    }

    /// A closed pipe must not interrupt an import.
    pub(super) fn print_failures(&mut self) {
        let _ = io::stderr().write_all(std::mem::take(&mut self.failure_text).as_bytes());
    }

    /// Prints the counts, and fails unless each row has succeeded or is skipped.
    pub(super) fn print_outcome(mut self, format: FormatArguments) -> anyhow::Result<()> {
        self.print_failures();
        let file_result = self.result_file.take().map_or(Ok(()), ResultFile::finish_file);
        let Self { imported_count, earlier_count, failed_count, unexecuted_count, .. } = self;
        let verb = if self.is_dry_run { "Would import" } else { "Imported" };
        let mut text =
            format!("{verb} {imported_count} rows; {earlier_count} were imported earlier");
        if let Some(sum) = self.imported_sum {
            text += &format!("; the new rows add up to {sum} minor units");
        }
        let counts = [imported_count, earlier_count, failed_count, unexecuted_count];
        let columns = &["imported", "imported_earlier", "failed", NOT_EXECUTED];
        let print_result = format.print_result(&text, columns, &counts.map(Cell::Number));
        ensure!(
            !self.is_dry_run || failed_count == 0,
            "{failed_count} rows would fail; nothing was imported"
        );
        ensure!(
            unexecuted_count == 0,
            "the import was cancelled before {unexecuted_count} rows, and {failed_count} rows failed; repeat the command to execute them"
        );
        ensure!(
            failed_count == 0,
            "{failed_count} rows failed; correct them in this file, or pass --skip-line, and repeat the command to try only those again"
        );
        file_result?;
        Ok(print_result?)
    }
}
