//! `vsrlog offset`.

use std::io::{self, BufWriter, Write};

use anyhow::Context;
use vsrlog::{LogClient, Position};
use vsrlog_cli::ClientArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The consumer's name [default: list the position and the name of each].
    consumer: Option<String>,
    /// Store this op, or this position.
    #[arg(long, value_name = "POSITION", requires = "consumer")]
    set: Option<Position>,
    /// Delete the offset.
    #[arg(long, requires = "consumer", conflicts_with = "set")]
    delete: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { consumer, set, delete, client } = arguments;
    client.run_with_client(async |client| {
        let (log, mut output) =
            (LogClient::new(client.clone()), BufWriter::new(io::stdout().lock()));
        match (&consumer, set) {
            (Some(consumer), Some(position)) => log.store_offset(consumer, position).await?,
            (Some(consumer), None) if delete => log.delete_offset(consumer).await?,
            (Some(consumer), None) => {
                let position = (log.find_offset(consumer).await?)
                    .with_context(|| format!("the consumer {consumer:?} has no stored offset"))?;
                writeln!(output, "{position}")?;
            }
            (None, _) => {
                for (consumer, position) in log.list_offsets().await? {
                    writeln!(output, "{position}\t{consumer}")?;
                }
            }
        }
        Ok(output.flush()?)
    })
}
