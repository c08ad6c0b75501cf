//! `keep-state` ends a divergence: every other replica adopts the state of the chosen one.

use std::io::Write;

use vsrlog::ReplicaId;

use crate::arguments::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica whose state is kept. The states of all others are discarded.
    #[arg(long, value_name = "ID")]
    replica: u8,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let replica = ReplicaId(arguments.replica);
    let op = arguments
        .client
        .run_with_operator(async |client| Ok(client.keep_state(replica).await?))?;
    Ok(writeln!(
        std::io::stdout(),
        "Kept the state of replica {replica}. Each other replica answers once it has adopted the \
         checkpoint at op {op}."
    )?)
}
