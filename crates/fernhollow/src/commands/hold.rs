//! `fernhollow post`, `void` and `lookup-hold`.

use anyhow::Context;
use fernhollow::{Transfer, generate_transfer_id};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};
use super::submission::{DetailArguments, submit_transfers};
use super::{combine_flags, parse_id, run_with_ledger};

#[derive(clap::Args)]
pub(crate) struct ReleaseArguments {
    /// The id of the pending transfer.
    #[arg(value_name = "HOLD", value_parser = parse_id)]
    pending_id: u128,
    #[command(flatten)]
    details: DetailArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(crate) struct PostArguments {
    /// The amount to move [default: all that remains of the hold].
    #[arg(long)]
    amount: Option<u64>,
    /// Keep the remainder held, instead of releasing it.
    #[arg(long, requires = "amount")]
    keep_open: bool,
    #[command(flatten)]
    release: ReleaseArguments,
}

#[derive(clap::Args)]
pub(crate) struct LookupArguments {
    /// The ids of the pending transfers.
    #[arg(required = true, value_name = "HOLD", value_parser = parse_id)]
    ids: Vec<u128>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_post(arguments: &PostArguments) -> anyhow::Result<()> {
    let flags =
        Transfer::POST_PENDING | combine_flags([(arguments.keep_open, Transfer::KEEP_OPEN)]);
    submit_release(&arguments.release, flags, arguments.amount.unwrap_or(Transfer::WHOLE_AMOUNT))
}

pub(crate) fn run_void(arguments: &ReleaseArguments) -> anyhow::Result<()> {
    submit_release(arguments, Transfer::VOID_PENDING, 0)
}

fn submit_release(arguments: &ReleaseArguments, flags: u16, amount: u64) -> anyhow::Result<()> {
    let &ReleaseArguments { pending_id, ref details, ref client } = arguments;
    let id = details.id.unwrap_or_else(generate_transfer_id);
    let transfer = Transfer { id, pending_id, amount, flags, ..Transfer::default() };
    submit_transfers(client, details.format, &[details.add_to(transfer)])
}

pub(crate) fn run_lookup(
    LookupArguments { ids, format, client }: LookupArguments,
) -> anyhow::Result<()> {
    let reply = run_with_ledger(&client, async |client| Ok(client.lookup_holds(&ids).await?))?;
    let mut output = format.create_writer(&["hold", "from", "to", "ledger", "remaining"]);
    for (id, hold) in ids.into_iter().map(Cell::Id).zip(reply.results) {
        let hold = hold.with_context(|| format!("transfer {id} is not an open hold"))?;
        let [from, to] = [hold.debit_account_id, hold.credit_account_id].map(Cell::Id);
        output.write_row(&[
            id,
            from,
            to,
            Cell::Number(hold.ledger.into()),
            Cell::Amount(hold.remaining_amount.into()),
        ])?;
    }
    Ok(output.flush_rows()?)
}
