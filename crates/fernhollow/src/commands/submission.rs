//! What `transfer`, `post` and `void` share: the optional fields, the call and its report.

use std::io::Write;

use anyhow::{anyhow, bail};
use fernhollow::{Transfer, TransferResult, get_id_time_ms};
use uuid::Uuid;
use vsrlog::Execution;
use vsrlog_cli::{ClientArguments, Interrupted, watch_stop_signals};

use super::output::{Cell, FormatArguments};
use super::{combine_flags, parse_date, parse_id, run_with_role};

#[derive(clap::Args)]
pub(super) struct DetailArguments {
    /// The transfer's UUIDv7, which takes effect at most once [default: a new one].
    #[arg(long, value_parser = parse_id)]
    pub(super) id: Option<u128>,
    /// An external identifier of 128 bits, such as a UETR.
    #[arg(long, value_parser = parse_id)]
    reference: Option<u128>,
    /// The same, but fail if an earlier transfer of the ledger has it as its unique reference.
    #[arg(long, value_name = "REFERENCE", value_parser = parse_id, conflicts_with = "reference")]
    unique_reference: Option<u128>,
    /// A date that is stored with the transfer, such as 2027-01-31.
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    value_date: Option<u32>,
    /// A 64-bit number that is stored with the transfer.
    #[arg(long, default_value_t = 0)]
    user_data: u64,
    #[command(flatten)]
    pub(super) format: FormatArguments,
}

impl DetailArguments {
    /// Returns `transfer` with all of these fields but the id.
    pub(super) fn add_to(&self, transfer: Transfer) -> Transfer {
        let flag = combine_flags([(self.unique_reference.is_some(), Transfer::UNIQUE_REFERENCE)]);
        Transfer {
            flags: transfer.flags | flag,
            reference: self.unique_reference.or(self.reference).unwrap_or(0),
            value_date: self.value_date.unwrap_or(0),
            user_data: self.user_data,
            ..transfer
        }
    }
}

/// Executes one transfer or one chain, and prints the outcome.
pub(super) fn submit_transfers(
    client: &ClientArguments,
    is_operator: bool,
    format: FormatArguments,
    transfers: &[Transfer],
) -> anyhow::Result<()> {
    let first_id = Uuid::from_u128(transfers[0].id);
    let reply = run_with_role(client, is_operator, async |client| {
        let advice = format!("repeat the command with --id {first_id} to learn the result");
        let stop_signal = watch_stop_signals()?;
        tokio::select! {
            biased;
            result = client.create_transfers(transfers) => {
                result.map_err(|error| match error.get_execution() {
                    Execution::NotExecuted => anyhow!(error),
                    _ => anyhow!("{error}; {advice}"),
                })
            }
            () = stop_signal => Err(anyhow!(advice).context(Interrupted)),
        }
    })?;

    let outcome = if reply.results.iter().all(|result| *result == TransferResult::Ok) {
        format!("committed at op {}", reply.op)
    } else if reply.results.iter().all(|result| *result == TransferResult::Exists) {
        "was committed earlier".to_owned()
    } else {
        // The cause is reported, not the transfers that failed because of it.
        let rank_result = |result: &TransferResult| match result {
            TransferResult::Ok | TransferResult::Exists => 2,
            TransferResult::LinkedTransferFailed => 1,
            _ => 0,
        };
        let results = transfers.iter().zip(reply.results).zip(1..);
        let ((transfer, failure), number) =
            results.min_by_key(|((_, result), _)| rank_result(result)).expect("it is not empty");
        let mut subject = format!("transfer {}", Uuid::from_u128(transfer.id));
        if transfers.len() > 1 {
            subject += &format!(", number {number} of the chain,");
        }
        if failure == TransferResult::DuplicateReference {
            bail!(
                "{subject} failed: {failure}; `lookup-transfer --by-reference` shows that transfer"
            );
        }
        let is_limit =
            matches!(failure, TransferResult::ExceedsCredits | TransferResult::ExceedsDebits);
        if is_limit && transfer.has_flag(Transfer::ALLOW_OVERDRAFT) {
            bail!(
                "{subject} failed: {failure}; that account does not accept overdrafts, so pass --operator"
            );
        }
        if failure != TransferResult::IdOutOfWindow {
            bail!("{subject} failed: {failure}");
        }
        bail!(
            "{subject} failed: {failure}; the id has Unix time {} ms, and the window is {} to {} ms",
            get_id_time_ms(transfer.id),
            reply.time.window_start_ms,
            reply.time.window_end_ms
        );
    };
    if format.get_format().is_some() {
        let mut output = format.create_writer(&["id", "result", "op", "computed_amount"]);
        let write_row = |(index, transfer): (usize, &Transfer)| {
            let result = reply.results[index];
            let has_amount = matches!(result, TransferResult::Ok | TransferResult::Exists)
                && transfer.has_flag(Transfer::COMPUTED_AMOUNT_FLAGS);
            let amount = if has_amount {
                Cell::Amount(reply.get_amount(index).into())
            } else {
                Cell::Missing
            };
            output.write_row(&[
                Cell::Id(transfer.id),
                Cell::Name(result.get_name()),
                Cell::Number(reply.op.0),
                amount,
            ])
        };
        let result =
            transfers.iter().enumerate().try_for_each(write_row).and_then(|()| output.flush_rows());
        return result.map_err(|error| {
            anyhow!("transfer {first_id} {outcome}, but cannot write to standard output: {error}")
        });
    }
    for (index, transfer) in transfers.iter().enumerate() {
        let mut outcome = outcome.clone();
        if transfer.has_flag(Transfer::COMPUTED_AMOUNT_FLAGS) {
            outcome += &format!(" with the amount {}", reply.get_amount(index));
        }
        // The error is not chained, because a closed pipe would then print nothing.
        let id = Uuid::from_u128(transfer.id);
        if let Err(error) = writeln!(std::io::stdout(), "Transfer {id} {outcome}") {
            bail!("transfer {first_id} {outcome}, but cannot write to standard output: {error}");
        }
    }
    Ok(())
}
