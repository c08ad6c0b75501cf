//! `fernhollow balance`, `export-accounts` and `trial-balance`: accounts at one op, by default the current one.

use anyhow::{Context, ensure};
use fernhollow::{AccountState, LedgerClient, LedgerTotals};
use vsrlog::{OpNumber, ReplicaId};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments, RowWriter, format_flags};
use super::{parse_id, parse_time, run_with_ledger};

pub(super) const ACCOUNT_COLUMNS: &[&str] = &[
    "account",
    "ledger",
    "debits",
    "credits",
    "balance",
    "debits_pending",
    "credits_pending",
    "code",
    "user_data",
    "overdraft_limit",
    "version",
    "flags",
    "controls",
];
/// Those of a table without `--details`.
const BASIC_COLUMN_COUNT: usize = 5;
const LEDGER_COLUMNS: &[&str] = &[
    "op",
    "ledger",
    "accounts",
    "debits",
    "credits",
    "debits_pending",
    "credits_pending",
    "debit_balances",
    "credit_balances",
];
pub(super) const ACCOUNT_FLAG_NAMES: &[&str] = &[
    "debits_must_not_exceed_credits",
    "credits_must_not_exceed_debits",
    "linked",
    "accepts_overdraft",
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The accounts' ids.
    #[arg(required = true, value_name = "ACCOUNT", value_parser = parse_id)]
    ids: Vec<u128>,
    /// Also show the pending totals, the user data and the current controls. JSON and CSV always have them.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    read: ReadArguments,
}

#[derive(clap::Args)]
pub(crate) struct ReadArguments {
    /// Read from this replica only. The answer is equally current.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    /// Show the totals exactly after this op, of any age.
    #[arg(long, value_name = "OP")]
    at_op: Option<u64>,
    /// Show the totals of the transfers before this log time, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "at_op")]
    at_time: Option<u64>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

impl ReadArguments {
    /// Calls `action` with a client, and with the op that the arguments name.
    fn run_at_op<T>(
        &self,
        action: impl AsyncFnOnce(LedgerClient, Option<OpNumber>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        run_with_ledger(&self.client, async |client| {
            let client = client.with_read_replica(self.replica.map(ReplicaId));
            let op = match self.at_time {
                Some(timestamp_ns) => Some(client.find_op_before_time(timestamp_ns).await?.0),
                None => self.at_op,
            };
            action(client, op.map(OpNumber)).await
        })
    }
}

async fn select_op(client: &LedgerClient, op: Option<OpNumber>) -> anyhow::Result<OpNumber> {
    Ok(match op {
        Some(op) => op,
        None => client.get_summary().await?.op,
    })
}

pub(crate) fn run_command(Arguments { ids, details, read }: Arguments) -> anyhow::Result<()> {
    let reply = read.run_at_op(async |client, op| {
        Ok(match op {
            Some(op) => client.lookup_accounts_at(op, &ids).await?,
            None => client.lookup_accounts(&ids).await?,
        })
    })?;
    let has_details = details || read.format.get_format().is_some();
    let mut output = read.format.create_writer(if has_details {
        ACCOUNT_COLUMNS
    } else {
        &ACCOUNT_COLUMNS[..BASIC_COLUMN_COUNT]
    });
    for (&id, state) in ids.iter().zip(reply.results) {
        write_account(
            &mut output,
            &state.with_context(|| format!("account {} does not exist", Cell::Id(id)))?,
        )?;
    }
    Ok(output.flush_rows()?)
}

pub(crate) fn run_export(arguments: &ReadArguments) -> anyhow::Result<()> {
    arguments.run_at_op(async |client, op| {
        let mut export = client.export_accounts(select_op(&client, op).await?);
        let mut output = RowWriter::new(
            arguments.format.get_format().unwrap_or(arguments.format.get_json_format()),
            ACCOUNT_COLUMNS,
        );
        while let Some(states) = export.next_batch().await? {
            states.iter().try_for_each(|state| write_account(&mut output, state))?;
        }
        Ok(output.flush_rows()?)
    })
}

pub(crate) fn run_trial_balance(arguments: &ReadArguments) -> anyhow::Result<()> {
    let (op, ledgers) = arguments.run_at_op(async |client, op| {
        let op = select_op(&client, op).await?;
        Ok((op, client.get_trial_balance(op).await?))
    })?;
    let mut output = arguments.format.create_writer(LEDGER_COLUMNS);
    for &LedgerTotals { ledger, account_count, totals, debit_balances, credit_balances, .. } in
        &ledgers
    {
        let numbers = [op.0, ledger.into(), account_count].map(Cell::Number);
        let amounts = [
            totals.debits,
            totals.credits,
            totals.debits_pending,
            totals.credits_pending,
            debit_balances,
            credit_balances,
        ];
        output.write_row(&[&numbers[..], &amounts.map(Cell::Amount)].concat())?;
    }
    output.flush_rows()?;
    for LedgerTotals { ledger, totals, .. } in ledgers {
        let is_balanced =
            (totals.debits, totals.debits_pending) == (totals.credits, totals.credits_pending);
        ensure!(is_balanced, "the debits of ledger {ledger} differ from its credits");
    }
    Ok(())
}

fn write_account(output: &mut RowWriter, state: &AccountState) -> std::io::Result<()> {
    let &AccountState { account, debits, credits, debits_pending, credits_pending, controls } =
        state;
    output.write_row(&[
        Cell::Id(account.id),
        Cell::Number(account.ledger.into()),
        Cell::Amount(debits),
        Cell::Amount(credits),
        Cell::Difference(credits, debits),
        Cell::Amount(debits_pending),
        Cell::Amount(credits_pending),
        Cell::Number(account.code.into()),
        Cell::Amount(account.user_data.into()),
        Cell::Amount(controls.overdraft_limit.into()),
        Cell::Number(controls.version.into()),
        Cell::Name(&format_flags(account.flags.into(), ACCOUNT_FLAG_NAMES)),
        Cell::Name(&format_flags(
            controls.flags,
            &["debits_frozen", "credits_frozen", "closed", "overdraft_granted"],
        )),
    ])
}
