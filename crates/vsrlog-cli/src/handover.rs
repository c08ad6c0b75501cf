//! `handover` moves the primary's role to another replica, without failing a request.

use std::io::Write;

use vsrlog::ReplicaId;

use crate::arguments::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The new primary [default: the best backup].
    #[arg(long, value_name = "ID")]
    to: Option<u8>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let config = arguments.client.load_selected_config(vsrlog::Config::to_operator_config)?;
    let primary = arguments.client.run_with_config(&config, async |client| {
        Ok(client.hand_over_primary(arguments.to.map(ReplicaId)).await?)
    })?;
    Ok(writeln!(std::io::stdout(), "Replica {primary} is the primary")?)
}
