//! `fernhollow statement`: the successful transfers of an account, each with the balance after it.

use std::io::{self, Write};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fernhollow::{ExportedTransfer, MAX_BATCH_SIZE, StatementQuery, StatementRow, Transfer};
use vsrlog::ReplicaId;
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};
use super::{parse_id, parse_time, run_with_ledger};

const COLUMNS: &[&str] = &[
    "time",
    "op",
    "id",
    "kind",
    "counterparty",
    "debit",
    "credit",
    "balance",
    "debits_pending",
    "credits_pending",
    "code",
    "reference",
    "value_date",
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's id.
    #[arg(value_name = "ACCOUNT", value_parser = parse_id)]
    account_id: u128,
    /// Include the transfers from this log time on, such as 2027-01-01T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from_time: Option<u64>,
    /// Include the transfers before this log time.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<u64>,
    /// Begin with the latest transfer.
    #[arg(long)]
    newest_first: bool,
    /// Stop after this many rows.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Read from this replica only.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { account_id, from_time, to_time, newest_first, limit, replica, format, client } =
        arguments;
    super::check_period(from_time, to_time)?;
    let query = StatementQuery {
        account_id,
        from_time_ns: from_time,
        to_time_ns: to_time,
        is_newest_first: newest_first,
    };
    run_with_ledger(&client, async |client| {
        let (client, mut output) =
            (client.with_read_replica(replica.map(ReplicaId)), format.create_writer(COLUMNS));
        let mut remaining_count = limit.map_or(usize::MAX, |limit| limit as usize);
        if to_time
            .is_some_and(|time_ns| UNIX_EPOCH + Duration::from_nanos(time_ns) > SystemTime::now())
        {
            let _ = writeln!(
                io::stderr(),
                "warning: --to-time is in the future, so later transfers can still fall into this period"
            );
        }
        let mut page = client.get_statement(query, remaining_count.min(MAX_BATCH_SIZE)).await?;
        if from_time.is_none() && page.first_available_op.0 > 1 {
            let _ = writeln!(
                io::stderr(),
                "warning: the statement lacks the ops before op {}, which are deleted or of release 0.1.0",
                page.first_available_op
            );
        }
        loop {
            page.rows.iter().try_for_each(|row| output.write_row(&list_cells(account_id, row)))?;
            output.flush_rows()?;
            remaining_count -= page.rows.len();
            let Some(cursor) = page.cursor.filter(|_| remaining_count > 0) else { return Ok(()) };
            page = client.continue_statement(cursor, remaining_count.min(MAX_BATCH_SIZE)).await?;
        }
    })
}

fn list_cells(account_id: u128, row: &StatementRow) -> [Cell<'static>; COLUMNS.len()] {
    let (ExportedTransfer { op, timestamp_ns, transfer, amounts, .. }, totals) =
        (row.exported, row.totals);
    let is_debit = transfer.debit_account_id == account_id;
    let kinds = [
        (Transfer::EXPIRED, "expiry"),
        (Transfer::VOID_PENDING, "void"),
        (Transfer::POST_PENDING, "post"),
        (Transfer::PENDING, "hold"),
    ];
    let select_amount =
        |is_selected| Cell::Amount(if is_selected { amounts.posted.into() } else { 0 });
    [
        Cell::Time(timestamp_ns),
        Cell::Number(op.0),
        Cell::Id(transfer.id),
        Cell::Name(
            kinds
                .iter()
                .find(|(flag, _)| transfer.has_flag(*flag))
                .map_or("transfer", |kind| kind.1),
        ),
        Cell::Id(if is_debit { transfer.credit_account_id } else { transfer.debit_account_id }),
        select_amount(is_debit),
        select_amount(!is_debit),
        Cell::Difference(totals.credits, totals.debits),
        Cell::Amount(totals.debits_pending),
        Cell::Amount(totals.credits_pending),
        Cell::Number(transfer.code.into()),
        if transfer.reference == 0 { Cell::Missing } else { Cell::Id(transfer.reference) },
        if transfer.value_date == 0 {
            Cell::Missing
        } else {
            Cell::Number(transfer.value_date.into())
        },
    ]
}
