//! `reset-time` sets log time to the replicas' wall clocks.

use std::io::Write;

use crate::arguments::ClientArguments;
use crate::output::format_timestamp;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let time =
        arguments.client.run_with_operator(async |client| Ok(client.reset_log_time().await?))?;
    Ok(writeln!(std::io::stdout(), "Log time is {}", format_timestamp(time))?)
}
