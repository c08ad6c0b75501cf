//! `fernhollow post`, `void`, `lookup-hold` and `list-holds`.

use anyhow::{Context, bail};
use fernhollow::{Hold, MAX_BATCH_SIZE, Transfer, TransferState, generate_transfer_id};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments, RowWriter};
use super::submission::{DetailArguments, submit_transfers};
use super::{combine_flags, parse_id, run_with_ledger};

const COLUMNS: &[&str] = &["hold", "from", "to", "ledger", "remaining", "expires"];

#[derive(clap::Args)]
pub(crate) struct ReleaseArguments {
    /// The id of the pending transfer.
    #[arg(value_name = "HOLD", value_parser = parse_id)]
    pending_id: u128,
    /// The ledger of the hold, which a certificate with a grant of some ledgers must name.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    ledger: u32,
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

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    /// The account that pays or receives [default: all accounts].
    #[arg(value_parser = parse_id)]
    account: Option<u128>,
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
    let &ReleaseArguments { pending_id, ledger, ref details, ref client } = arguments;
    let id = details.id.unwrap_or_else(generate_transfer_id);
    let transfer = Transfer { id, pending_id, ledger, amount, flags, ..Transfer::default() };
    submit_transfers(client, false, details.format, &[details.add_to(transfer)])
}

pub(crate) fn run_lookup(
    LookupArguments { ids, format, client }: LookupArguments,
) -> anyhow::Result<()> {
    run_with_ledger(&client, async |client| {
        let mut output = format.create_writer(COLUMNS);
        for (&id, hold) in ids.iter().zip(client.lookup_holds(&ids).await?.results) {
            let Some(hold) = hold else {
                let release = client.find_hold_release(id).await?;
                bail!("transfer {} is not an open hold{}", Cell::Id(id), describe_release(release));
            };
            write_hold(&mut output, hold)?;
        }
        Ok(output.flush_rows()?)
    })
}

fn describe_release(release: TransferState) -> String {
    let TransferState::Found { transfer, timestamp_ns, .. } = release else {
        return if release == TransferState::Deleted { ", and its history is deleted" } else { "" }
            .to_owned();
    };
    let verb = match transfer.flags {
        flags if flags & Transfer::EXPIRED != 0 => "expired",
        flags if flags & Transfer::VOID_PENDING != 0 => "was voided",
        _ => "was posted",
    };
    format!(": it {verb} at {} with transfer {}", Cell::Time(timestamp_ns), Cell::Id(transfer.id))
}

pub(crate) fn run_list(
    ListArguments { account, format, client }: ListArguments,
) -> anyhow::Result<()> {
    run_with_ledger(&client, async |client| {
        if let Some(id) = account {
            let state = client.lookup_accounts(&[id]).await?.results[0];
            state.with_context(|| format!("account {} does not exist", Cell::Id(id)))?;
        }
        let (mut output, mut after_id) = (format.create_writer(COLUMNS), 0);
        loop {
            let holds = client.list_holds(account.unwrap_or(0), after_id, MAX_BATCH_SIZE).await?;
            holds.iter().try_for_each(|&hold| write_hold(&mut output, hold))?;
            match holds.get(MAX_BATCH_SIZE - 1) {
                Some(last_hold) => after_id = last_hold.id,
                None => return Ok(output.flush_rows()?),
            }
        }
    })
}

fn write_hold(output: &mut RowWriter, hold: Hold) -> std::io::Result<()> {
    output.write_row(&[
        Cell::Id(hold.id),
        Cell::Id(hold.debit_account_id),
        Cell::Id(hold.credit_account_id),
        Cell::Number(hold.ledger.into()),
        Cell::Amount(hold.remaining_amount.into()),
        if hold.expiry_time_ns == 0 { Cell::Missing } else { Cell::Time(hold.expiry_time_ns) },
    ])
}
