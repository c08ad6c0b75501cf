//! `fernhollow balance`: accounts at one op, which is the current one unless an audit names another.

use std::io::Write;

use anyhow::Context;
use fernhollow::{Account, AccountControls, AccountState};
use vsrlog::{OpNumber, ReplicaId};
use vsrlog_cli::{ClientArguments, format_table};

use super::{parse_id, run_with_ledger};

const DETAIL_HEADINGS: [&str; 6] =
    ["DEBITS_PENDING", "CREDITS_PENDING", "USER_DATA", "OVERDRAFT_LIMIT", "VERSION", "FLAGS"];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The accounts' ids.
    #[arg(required = true, value_name = "ACCOUNT", value_parser = parse_id)]
    ids: Vec<u128>,
    /// Read from this replica only. The answer is equally current.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    /// Show the totals exactly after this op, of any age.
    #[arg(long, value_name = "OP")]
    at_op: Option<u64>,
    /// Also show the pending totals, the user data and the current controls.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { ids, replica, at_op, details, client } = arguments;
    let reply = run_with_ledger(&client, async |client| {
        let client = client.with_read_replica(replica.map(ReplicaId));
        Ok(match at_op {
            Some(op) => client.lookup_accounts_at(OpNumber(op), &ids).await?,
            None => client.lookup_accounts(&ids).await?,
        })
    })?;
    let mut rows =
        vec![["ACCOUNT", "LEDGER", "DEBITS", "CREDITS", "BALANCE"].map(str::to_owned).to_vec()];
    if details {
        rows[0].extend(DETAIL_HEADINGS.map(str::to_owned));
    }
    for (id, state) in ids.iter().zip(reply.results) {
        let state = state.with_context(|| format!("account {id} does not exist"))?;
        let AccountState { account, debits, credits, .. } = state;
        let sign = if debits > credits { "-" } else { "" };
        let mut row =
            [*id, account.ledger.into(), debits, credits].map(|value| value.to_string()).to_vec();
        row.push(format!("{sign}{}", credits.abs_diff(debits)));
        if details {
            row.extend(format_details(&state));
        }
        rows.push(row);
    }
    Ok(std::io::stdout().write_all(format_table(&rows).as_bytes())?)
}

fn format_details(state: &AccountState) -> [String; DETAIL_HEADINGS.len()] {
    let AccountState { account, controls, .. } = state;
    let flags = [
        (
            account.flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0,
            "debits_must_not_exceed_credits",
        ),
        (
            account.flags & Account::CREDITS_MUST_NOT_EXCEED_DEBITS != 0,
            "credits_must_not_exceed_debits",
        ),
        (controls.flags & AccountControls::DEBITS_FROZEN != 0, "debits_frozen"),
        (controls.flags & AccountControls::CREDITS_FROZEN != 0, "credits_frozen"),
        (controls.flags & AccountControls::CLOSED != 0, "closed"),
    ];
    let names =
        Vec::from_iter(flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)));
    [
        state.debits_pending.to_string(),
        state.credits_pending.to_string(),
        account.user_data.to_string(),
        controls.overdraft_limit.to_string(),
        controls.version.to_string(),
        if names.is_empty() { "none".to_owned() } else { names.join(",") },
    ]
}
