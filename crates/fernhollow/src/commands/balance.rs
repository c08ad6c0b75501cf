//! `fernhollow balance`: accounts at one op, which is the current one unless an audit names another.

use std::io::Write;

use anyhow::Context;
use fernhollow::AccountState;
use vsrlog::{OpNumber, ReplicaId};
use vsrlog_cli::{ClientArguments, format_table};

use super::{parse_id, run_with_ledger};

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
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { ids, replica, at_op, client } = arguments;
    let reply = run_with_ledger(&client, async |client| {
        let client = client.with_read_replica(replica.map(ReplicaId));
        Ok(match at_op {
            Some(op) => client.lookup_accounts_at(OpNumber(op), &ids).await?,
            None => client.lookup_accounts(&ids).await?,
        })
    })?;
    let mut rows =
        vec![["ACCOUNT", "LEDGER", "DEBITS", "CREDITS", "BALANCE"].map(str::to_owned).to_vec()];
    for (id, state) in ids.iter().zip(reply.results) {
        let AccountState { account, debits, credits } =
            state.with_context(|| format!("account {id} does not exist"))?;
        let sign = if debits > credits { "-" } else { "" };
        let mut row =
            [*id, account.ledger.into(), debits, credits].map(|value| value.to_string()).to_vec();
        row.push(format!("{sign}{}", credits.abs_diff(debits)));
        rows.push(row);
    }
    Ok(std::io::stdout().write_all(format_table(&rows).as_bytes())?)
}
