//! `fernhollow transfer`. Repeating it with the same id and fields succeeds, and moves nothing.

use std::io::Write;

use anyhow::{anyhow, bail};
use fernhollow::{Transfer, TransferResult, generate_transfer_id, get_id_time_ms};
use uuid::Uuid;
use vsrlog::Execution;
use vsrlog_cli::ClientArguments;

use super::{parse_id, run_with_ledger};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account that pays (the debit account).
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
    from: u128,
    /// The account that receives (the credit account).
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
    to: u128,
    /// A whole number of the currency's smallest unit.
    #[arg(long)]
    amount: u64,
    /// The currency of both accounts.
    #[arg(long, default_value_t = 1)]
    ledger: u32,
    /// A number that is stored with the transfer.
    #[arg(long, default_value_t = 0)]
    code: u16,
    /// The transfer's UUIDv7, which takes effect at most once [default: a new one].
    #[arg(long, value_parser = parse_id)]
    id: Option<u128>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from, to, amount, ledger, code, id, client } = arguments;
    let transfer = Transfer {
        id: id.unwrap_or_else(generate_transfer_id),
        debit_account_id: from,
        credit_account_id: to,
        amount,
        ledger,
        code,
        flags: 0,
    };
    let id = Uuid::from_u128(transfer.id);
    let reply = run_with_ledger(&client, async |client| {
        client.create_transfers(&[transfer]).await.map_err(|error| match error.get_execution() {
            Execution::NotExecuted => anyhow!(error),
            _ => anyhow!("{error}; repeat the command with --id {id} to learn the result"),
        })
    })?;
    let mut output = std::io::stdout();
    match reply.results[0] {
        TransferResult::Ok => writeln!(output, "Transfer {id} committed at op {}", reply.op)?,
        TransferResult::Exists => writeln!(output, "Transfer {id} was committed earlier")?,
        failure @ TransferResult::IdOutOfWindow => bail!(
            "transfer {id} failed: {failure}; the id has Unix time {} ms, and the window is {} to {} ms",
            get_id_time_ms(transfer.id),
            reply.time.window_start_ms,
            reply.time.window_end_ms
        ),
        failure => bail!("transfer {id} failed: {failure}"),
    }
    Ok(())
}
