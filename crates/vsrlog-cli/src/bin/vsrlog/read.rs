//! `vsrlog read`. Unlike `tail`, it transfers only the records that it prints.

use std::io::{self, BufWriter, Write};

use anyhow::ensure;
use vsrlog::{LogClient, Position};
use vsrlog_cli::ClientArguments;

use crate::tail::{OutputFormat, write_record};

/// About the size of the records of one read, as estimated from the previous read.
const PAGE_BYTES: usize = 4 << 20;
const MAX_PAGE_RECORD_COUNT: usize = 4096;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// An op or a position. Without --count, a record must have exactly this position.
    position: Position,
    /// Print up to COUNT records at or after the position.
    #[arg(long, short = 'n')]
    count: Option<usize>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { mut position, count, format, client } = arguments;
    client.run_with_client(async |client| {
        let (log, mut output) =
            (LogClient::new(client.clone()), BufWriter::new(io::stdout().lock()));
        let (mut remaining_count, mut page_count, mut has_warned) = (count.unwrap_or(1), 1, false);
        while remaining_count > 0 {
            let records = log.read_records(position, page_count.min(remaining_count)).await?;
            ensure!(
                count.is_some()
                    || records.first().is_some_and(|record| record.position == position),
                "the log has no record at position {position}"
            );
            let Some(max_size) = records.iter().map(|record| record.body.len()).max() else {
                break;
            };
            for record in &records {
                write_record(&mut output, record, &format, &mut has_warned)?;
                position = record.position.to_next();
            }
            remaining_count -= records.len();
            page_count =
                PAGE_BYTES.div_ceil(max_size + 1).min(MAX_PAGE_RECORD_COUNT).min(4 * page_count);
        }
        Ok(output.flush()?)
    })
}
