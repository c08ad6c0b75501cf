//! `fernhollow delete-history`: the only way in which a decided transfer is ever removed.

use std::io::Write;

use anyhow::{Context, ensure};
use fernhollow::{DeletionBound, LedgerClient};
use vsrlog::OpNumber;
use vsrlog_cli::{ClientArguments, convert_later_error};

use super::output::{Cell, FormatArguments};
use super::parse_time;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    position: Position,
    /// Also free the deleted transfers of the last 24 hours, apart from about 10 s. Ids from before then leave
    /// the id window: new ones are refused, and deleted ones no longer get their first answer.
    #[arg(long)]
    shorten_id_window: bool,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Position {
    /// The first op to keep.
    #[arg(long, value_name = "OP")]
    before_op: Option<u64>,
    /// The first log time to keep: RFC 3339 in UTC, such as 2027-01-31T00:00:00Z, or Unix nanoseconds.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before_time: Option<u64>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let bound = match arguments.position {
        Position { before_op: Some(op), .. } => DeletionBound::Op(OpNumber(op)),
        Position { before_time, .. } => {
            DeletionBound::Time { timestamp_ns: before_time.expect("one is required") }
        }
    };
    let outcome = arguments.client.run_with_operator(async |client| {
        let ledger = LedgerClient::new(client.clone());
        let outcome = ledger.delete_transfers(bound).await?;
        if arguments.shorten_id_window {
            let message =
                "the transfers are deleted, but the separate call for --shorten-id-window failed";
            ledger.shorten_id_window().await.context(message)?;
        }
        let message =
            "the transfers are deleted, but only a later checkpoint will free their space";
        client.request_checkpoint().await.map_err(|error| convert_later_error(error, message))?;
        Ok(outcome)
    })?;
    let first_op = outcome.first_retained_op;
    let (text, result) = if outcome.has_deleted_transfers {
        if !arguments.shorten_id_window {
            let _ = writeln!(
                std::io::stderr(),
                "note: transfers keep their disk space while their ids are in the id window; see --shorten-id-window"
            );
        }
        let (suffix, result) = if outcome.is_result_known {
            ("", "deleted")
        } else {
            (", if there were any; their records are unreadable", "unknown")
        };
        (format!("Deleted the transfers before op {first_op}{suffix}"), result)
    } else {
        (format!("Nothing was deleted; the history begins at op {first_op}"), "nothing_deleted")
    };
    let cells = [Cell::Name(result), Cell::Number(first_op.0)];
    arguments.format.print_result(&text, &["result", "first_retained_op"], &cells)?;
    if let Some(earlier_op) = outcome.earlier_op {
        let message = format!(
            "op {earlier_op} has a timestamp before --before-time, but is kept: log time was reset, and a \
             transfer before it has a later timestamp; to delete both, pass --before-op"
        );
        // A command that has deleted transfers must not look like one without an effect.
        ensure!(outcome.has_deleted_transfers, message);
        let _ = writeln!(std::io::stderr(), "warning: {message}");
    }
    Ok(())
}
