//! `fernhollow create-account`. Repeating it with the same fields succeeds.

use anyhow::bail;
use fernhollow::{Account, AccountResult};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};
use super::{combine_flags, parse_id, run_with_ledger};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's id: decimal, hexadecimal after 0x, or a UUID.
    #[arg(value_parser = parse_id)]
    id: u128,
    /// The currency.
    #[arg(long, default_value_t = 1)]
    ledger: u32,
    /// A number that is stored with the account.
    #[arg(long, default_value_t = 0)]
    code: u16,
    /// Refuse transfers that would overdraw the account.
    #[arg(long, visible_alias = "no-overdraft")]
    debits_must_not_exceed_credits: bool,
    /// Refuse transfers by which the account would have received more than it has paid.
    #[arg(long, conflicts_with = "debits_must_not_exceed_credits")]
    credits_must_not_exceed_debits: bool,
    /// Let any client exceed the account's limit with --allow-overdraft, or raise its --overdraft-limit.
    #[arg(long)]
    accepts_overdraft: bool,
    /// A 64-bit number that is stored with the account.
    #[arg(long, default_value_t = 0)]
    user_data: u64,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let flags = combine_flags([
        (arguments.debits_must_not_exceed_credits, Account::DEBITS_MUST_NOT_EXCEED_CREDITS),
        (arguments.credits_must_not_exceed_debits, Account::CREDITS_MUST_NOT_EXCEED_DEBITS),
        (arguments.accepts_overdraft, Account::ACCEPTS_OVERDRAFT),
    ]);
    let Arguments { id, ledger, code, user_data, format, client, .. } = arguments;
    let account = Account { id, ledger, code, flags, user_data };
    let reply =
        run_with_ledger(&client, async |client| Ok(client.create_accounts(&[account]).await?))?;
    let text = match reply.results[0] {
        AccountResult::Ok => format!("Created account {id} at op {}", reply.op),
        AccountResult::Exists => format!("Account {id} already exists with these fields"),
        failure => bail!("account {id} was not created: {failure}"),
    };
    let cells = [Cell::Id(id), Cell::Name(reply.results[0].get_name()), Cell::Number(reply.op.0)];
    Ok(format.print_result(&text, &["account", "result", "op"], &cells)?)
}
