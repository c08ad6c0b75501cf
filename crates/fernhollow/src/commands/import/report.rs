//! What an import has done, as far as it knows. It is reported after an error too.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};

use anyhow::ensure;

use super::matching::ChangedFile;
use crate::commands::output::{Cell, FormatArguments};

/// Prints `text` on standard error. A closed pipe must not interrupt an import.
pub(super) fn print_diagnostic(text: &str) {
    let _ = io::stderr().write_all(text.as_bytes());
}

#[derive(Default)]
pub(super) struct Report {
    pub(super) imported_count: u64,
    pub(super) existing_count: u64,
    failed_count: u64,
    /// The lines of the rows to submit, once they are known.
    planned_lines: Option<Vec<u64>>,
    /// The number of leading `planned_lines` that have a result.
    decided_count: usize,
    /// The number of `planned_lines` after those that may have executed.
    pub(super) unknown_count: usize,
    /// The failures that are not printed yet.
    failure_text: String,
}

impl Report {
    pub(super) fn add_failure(&mut self, line: u64, result: impl Display) {
        self.failed_count += 1;
        writeln!(self.failure_text, "line {line} failed: {result}")
            .expect("a string accepts all text");
    }

    pub(super) fn plan_lines(&mut self, lines: Vec<u64>) {
        self.planned_lines = Some(lines);
        self.finish_batch(0);
    }

    /// Notes that the results of the next `row_count` rows are counted.
    pub(super) fn finish_batch(&mut self, row_count: usize) {
        (self.decided_count, self.unknown_count) = (self.decided_count + row_count, 0);
        print_diagnostic(&std::mem::take(&mut self.failure_text));
    }

    fn describe_stop(&self) -> Option<String> {
        let remaining_lines = &self.planned_lines.as_ref()?[self.decided_count..];
        let (unknown_lines, unsent_lines) = remaining_lines.split_at(self.unknown_count);
        let unknown_text = match (unknown_lines.first(), unknown_lines.last()) {
            (Some(first), Some(last)) => {
                format!(
                    "{} in lines {first} to {last} may have been imported, ",
                    unknown_lines.len()
                )
            }
            _ => String::new(),
        };
        Some(format!(
            "the import stopped at line {}: it imported {} rows, {} were imported earlier, {} failed, {unknown_text}and it did not execute the last {}; \
             it is safe to repeat the command",
            remaining_lines.first()?,
            self.imported_count,
            self.existing_count,
            self.failed_count,
            unsent_lines.len()
        ))
    }

    /// Prints the counts if each row has a result, and otherwise adds them to the error of `result`.
    pub(super) fn print_outcome(
        &self,
        result: anyhow::Result<()>,
        format: FormatArguments,
    ) -> anyhow::Result<()> {
        if let Err(error) = result {
            let description = self.describe_stop();
            if description.is_some() || self.planned_lines.is_none() {
                return Err(match error.is::<ChangedFile>() {
                    true => error,
                    false => error.context(
                        description.unwrap_or("nothing was imported by this command".to_owned()),
                    ),
                });
            }
        }
        let &Self { imported_count, existing_count, failed_count, .. } = self;
        let text =
            format!("Imported {imported_count} rows; {existing_count} were imported earlier");
        format.print_result(
            &text,
            &["imported", "imported_earlier", "failed"],
            &[imported_count, existing_count, failed_count].map(Cell::Number),
        )?;
        ensure!(
            failed_count == 0,
            "{failed_count} rows failed; correct them in this file, and repeat the command to try only those again"
        );
        Ok(())
    }
}
