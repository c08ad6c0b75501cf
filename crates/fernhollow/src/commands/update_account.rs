//! `fernhollow update-account`. It keeps the controls that it is not given.

use anyhow::{Context, bail};
use fernhollow::{AccountControls, AccountResult, AccountUpdate};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};
use super::{parse_id, run_with_role};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's id.
    #[arg(value_parser = parse_id)]
    id: u128,
    #[command(flatten)]
    changes: Changes,
    /// Fail unless the controls have this version [default: the version that the command reads first].
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u32>,
    /// Use the operator's certificate.
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Changes {
    /// Whether the account cannot pay.
    #[arg(long, value_name = "BOOL")]
    debits_frozen: Option<bool>,
    /// Whether the account cannot receive.
    #[arg(long, value_name = "BOOL")]
    credits_frozen: Option<bool>,
    /// Whether the account is closed, which needs a balance of zero and no open hold.
    #[arg(long, value_name = "BOOL")]
    closed: Option<bool>,
    /// How far an account with a limit may exceed it. Raising it needs --operator, unless the account accepts overdrafts.
    #[arg(long, value_name = "AMOUNT")]
    overdraft_limit: Option<u64>,
    /// Whether any client may exceed or raise the account's limit. Setting it needs --operator.
    #[arg(long, value_name = "BOOL")]
    overdraft_granted: Option<bool>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { id, changes, expected_version, operator, format, client } = arguments;
    let reply = run_with_role(&client, operator, async |client| {
        let state = client.lookup_accounts(&[id]).await?.results[0];
        let current = state.with_context(|| format!("account {id} does not exist"))?.controls;
        let select_flag = |is_set: Option<bool>, flag| {
            is_set.map_or(current.flags & flag, |is_enabled| u32::from(is_enabled) * flag)
        };
        let update = AccountUpdate {
            id,
            overdraft_limit: changes.overdraft_limit.unwrap_or(current.overdraft_limit),
            expected_version: expected_version.unwrap_or(current.version),
            flags: select_flag(changes.debits_frozen, AccountControls::DEBITS_FROZEN)
                | select_flag(changes.credits_frozen, AccountControls::CREDITS_FROZEN)
                | select_flag(changes.closed, AccountControls::CLOSED)
                | select_flag(changes.overdraft_granted, AccountControls::OVERDRAFT_GRANTED),
        };
        Ok(client.update_accounts(&[update]).await?)
    })?;
    let text = match reply.results[0] {
        AccountResult::Ok => format!("Updated account {id} at op {}", reply.op),
        AccountResult::Exists => format!("Account {id} already has this update"),
        failure @ AccountResult::AccountHasOpenHolds => {
            bail!("account {id} was not updated: {failure}; `list-holds {id}` shows its holds")
        }
        failure @ AccountResult::OverdraftNotPermitted => {
            bail!("account {id} was not updated: {failure}; pass --operator")
        }
        failure => bail!("account {id} was not updated: {failure}"),
    };
    let cells = [Cell::Id(id), Cell::Name(reply.results[0].get_name()), Cell::Number(reply.op.0)];
    Ok(format.print_result(&text, &["account", "result", "op"], &cells)?)
}
