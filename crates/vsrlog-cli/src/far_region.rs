//! `far-region` attaches and detaches the standbys of another region, and `failover` makes them the voters.

use std::io::Write;

use vsrlog::ReplicaId;

use crate::arguments::ClientArguments;
use crate::member::print_membership;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make standbys the far region, which bounds how far the voters run ahead of them.
    Attach {
        /// The standbys.
        #[arg(value_name = "ID", required = true)]
        ids: Vec<u8>,
        /// The most ops that a failover may lose. With 0, every commit waits for the far region.
        #[arg(long, value_name = "COUNT")]
        max_lag_ops: u64,
        #[command(flatten)]
        client: ClientArguments,
    },
    /// Let the voters commit without the far region. First make sure that nobody runs `failover`.
    Detach(ClientArguments),
}

pub(crate) fn run_command(command: &Command) -> anyhow::Result<()> {
    let (Command::Attach { client: arguments, .. } | Command::Detach(arguments)) = command;
    let config = arguments.load_selected_config(vsrlog::Config::to_operator_config)?;
    let membership = arguments.run_with_config(&config, async |client| {
        Ok(match command {
            Command::Attach { ids, max_lag_ops, .. } => {
                let standbys = Vec::from_iter(ids.iter().copied().map(ReplicaId));
                client.attach_far_region(&standbys, *max_lag_ops).await?
            }
            Command::Detach(_) => client.detach_far_region().await?,
        })
    })?;
    print_membership(&membership)
}

pub(crate) fn run_failover(arguments: &ClientArguments) -> anyhow::Result<()> {
    let config = arguments.load_selected_config(vsrlog::Config::to_operator_config)?;
    let status =
        arguments.run_with_config(&config, async |client| Ok(client.fail_over().await?))?;
    print_membership(&status.membership)?;
    if let Some(op) = status.failover_op {
        writeln!(std::io::stdout(), "The log of the old site is kept up to op {op}")?;
    }
    Ok(())
}
