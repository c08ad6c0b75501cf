//! `fernhollow export`: the decided transfers and their results, as JSON Lines or CSV in log order.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use anyhow::anyhow;
use fernhollow::{ExportedTransfer, LedgerClient, LedgerError, LostFields, MAX_BATCH_SIZE};
use tokio::sync::oneshot;
use vsrlog::{Config, OpNumber, Position, ReplicaId};
use vsrlog_cli::{
    ClientArguments, exit_between_batches_on_signal, exit_when_output_closes, report_outage,
    write_whole_batch,
};

use super::output::FormatArguments;
use super::transfer_rows::{COLUMNS, convert_to_row};
use super::{parse_time, run_with_ledger};

/// The batches that are formatted at once, each on a thread, while an earlier one is written.
const MAX_QUEUED_BATCH_COUNT: usize = 3;
const TYPICAL_LINE_SIZE: usize = 360;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The first op to export, or the position of the first transfer.
    #[arg(long, value_name = "POSITION", default_value = "1", group = "start")]
    from_op: Position,
    /// Begin after the transfer with this `position`, or after the whole op if it has no index. Fail if that transfer is lost.
    #[arg(long, value_name = "POSITION", group = "start", value_parser = vsrlog_cli::parse_next_position)]
    after: Option<Position>,
    /// Begin with the first transfer at or after this log time: RFC 3339 in UTC, such as
    /// 2027-01-31T00:00:00Z, or Unix nanoseconds.
    #[arg(long, value_name = "TIME", value_parser = parse_time, group = "start")]
    from_time: Option<u64>,
    /// The last op to export [default: the latest write].
    #[arg(long, value_name = "OP", conflicts_with = "follow")]
    to_op: Option<u64>,
    /// End before the first transfer at or after this log time.
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with_all = ["follow", "to_op"])]
    to_time: Option<u64>,
    /// Continue with new transfers until Ctrl-C, also across an outage.
    #[arg(long, short)]
    follow: bool,
    /// Also print what remains of the ops from which release 0.1.0 discarded transfers.
    #[arg(long)]
    allow_incomplete: bool,
    /// Print only the transfers that the cluster with this configuration file lacks, or has with other fields or
    /// another result. It lists what a failover has lost.
    #[arg(long, value_name = "FILE", conflicts_with = "follow")]
    missing_from: Option<PathBuf>,
    /// Read from this replica only.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    super::check_period(arguments.from_time, arguments.to_time)?;
    exit_between_batches_on_signal()?;
    let format = arguments.format.get_format();
    io::stdout().write_all(&format.map_or(Vec::new(), |format| format.encode_header(COLUMNS)))?;
    let (sender, receiver) = mpsc::sync_channel::<JoinHandle<Vec<u8>>>(MAX_QUEUED_BATCH_COUNT);
    let (exit_sender, writer_exit) = oneshot::channel();
    let writer = thread::spawn(move || {
        let _exit_sender = exit_sender;
        let mut batches =
            receiver.into_iter().map(|handle| handle.join().expect("formatting panicked"));
        batches.try_for_each(|lines| write_whole_batch(|| io::stdout().write_all(&lines)))
    });
    let result = fetch_transfers(arguments, writer_exit, move |transfers| {
        let formatter = thread::spawn(move || {
            let mut lines = Vec::with_capacity(transfers.len() * TYPICAL_LINE_SIZE);
            transfers.iter().for_each(|transfer| match format {
                Some(format) => {
                    convert_to_row(transfer, |cells| format.append_line(COLUMNS, cells, &mut lines))
                }
                None => append_line(&mut lines, transfer),
            });
            lines
        });
        sender.send(formatter).is_ok()
    });
    writer.join().expect("the writer panicked")?;
    result
}

/// Passes each batch to `consume`, until that returns `false` or `writer_exit` completes.
fn fetch_transfers(
    arguments: Arguments,
    mut writer_exit: oneshot::Receiver<()>,
    consume: impl Fn(Vec<ExportedTransfer>) -> bool,
) -> anyhow::Result<()> {
    let Arguments {
        from_op,
        after,
        from_time,
        to_op,
        to_time,
        follow,
        allow_incomplete,
        missing_from,
        replica,
        client,
        ..
    } = arguments;
    if follow {
        exit_when_output_closes();
    }
    run_with_ledger(&client, async |client| {
        let client = client.with_read_replica(replica.map(ReplicaId));
        let other_ledger = match missing_from {
            Some(path) => Some(LedgerClient::connect(&Config::load(path)?).await?),
            None => None,
        };
        if let Some(to_op) = to_op {
            // An op that a restore discarded would silently end the export at the restored op.
            client.get_log_client().resolve_position(OpNumber(to_op.saturating_add(1))).await?;
        }
        let to_op = match to_time {
            Some(timestamp_ns) => Some(client.find_op_before_time(timestamp_ns).await?.0),
            None => to_op,
        };
        let write_op = if follow { u64::MAX } else { client.get_summary().await?.time.write_op };
        let last_op = OpNumber(write_op.min(to_op.unwrap_or(u64::MAX)));
        let mut export = client.export_transfers(match from_time {
            Some(timestamp_ns) => client.find_export_start(timestamp_ns).await?.into(),
            None => after.unwrap_or(from_op),
        });
        if allow_incomplete {
            export = export.allow_incomplete();
        }
        // The search ends at the latest write, and log time may reach `from_time` only later.
        let mut start_time_ns = from_time.unwrap_or(0);
        loop {
            let result = tokio::select! {
                result = export.next_batch_until(last_op) => result,
                _ = &mut writer_exit => return Ok(()),
            };
            let mut transfers = match result {
                Ok(Some(transfers)) => transfers,
                Ok(None) => return Ok(()),
                Err(LedgerError::Client(error)) if error.is_answer_in_transit() => continue,
                Err(LedgerError::Client(error)) if follow && report_outage(&error) => continue,
                Err(error @ LedgerError::IncompleteHistory { .. }) => {
                    return Err(anyhow!(
                        "{error}; pass that to --from-op, or pass --allow-incomplete"
                    ));
                }
                Err(error) => return Err(error.into()),
            };
            let is_early = |transfer: &&ExportedTransfer| {
                !transfer.lost_fields.timestamp && transfer.timestamp_ns < start_time_ns
            };
            transfers.drain(..transfers.iter().take_while(is_early).count());
            if transfers.first().is_some_and(|first| !first.lost_fields.timestamp) {
                start_time_ns = 0;
            }
            if let Some(other_ledger) = &other_ledger {
                transfers = select_missing_transfers(other_ledger, &transfers).await?;
            }
            if !consume(transfers) {
                return Ok(());
            }
        }
    })
}

/// Returns those of `transfers` that `ledger` is not known to have with the same fields and result.
async fn select_missing_transfers(
    ledger: &LedgerClient,
    transfers: &[ExportedTransfer],
) -> Result<Vec<ExportedTransfer>, LedgerError> {
    let mut missing_transfers = Vec::new();
    for batch in transfers.chunks(MAX_BATCH_SIZE) {
        let ids = Vec::from_iter(batch.iter().map(|exported| exported.transfer.id));
        for (exported, state) in batch.iter().zip(ledger.lookup_transfers(&ids).await?.results) {
            let other = state.to_exported().map(|other| (other.transfer, other.result));
            if other != Some((exported.transfer, exported.result)) {
                missing_transfers.push(*exported);
            }
        }
    }
    Ok(missing_transfers)
}

#[inline(always)]
fn append_number(line: &mut Vec<u8>, prefix: &str, value: impl itoa::Integer) {
    line.extend_from_slice(prefix.as_bytes());
    line.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// Appends what `serde_json` would, which takes several times as long.
fn append_line(line: &mut Vec<u8>, exported: &ExportedTransfer) {
    let &ExportedTransfer { op, item_index, timestamp_ns, transfer, lost_fields, .. } = exported;
    let is_simple = lost_fields == LostFields::default()
        && exported.is_plain()
        && transfer.amount <= ExportedTransfer::MAX_NUMERIC_AMOUNT;
    let Some(result) = exported.result.filter(|_| is_simple) else {
        serde_json::to_writer(&mut *line, exported).expect("a transfer is valid JSON");
        return line.push(b'\n');
    };
    append_number(line, r#"{"op":"#, op.0);
    append_number(line, r#","item_index":"#, item_index);
    append_number(line, r#","timestamp_ns":""#, timestamp_ns);
    append_number(line, r#"","id":""#, transfer.id);
    append_number(line, r#"","debit_account_id":""#, transfer.debit_account_id);
    append_number(line, r#"","credit_account_id":""#, transfer.credit_account_id);
    append_number(line, r#"","amount":"#, transfer.amount);
    append_number(line, r#","ledger":"#, transfer.ledger);
    append_number(line, r#","code":"#, transfer.code);
    append_number(line, r#","flags":"#, transfer.flags);
    line.extend_from_slice(br#","result":""#);
    line.extend_from_slice(result.get_name().as_bytes());
    if !exported.timeline.is_none() {
        append_number(line, r#"","position":""#, op.0);
        append_number(line, ".", item_index);
        line.push(b'@');
        let get_digit =
            |index: u32| b"0123456789abcdef"[(exported.timeline.0 >> (4 * index) & 15) as usize];
        line.extend((0..8).rev().map(get_digit));
    }
    line.extend_from_slice(b"\"}\n");
}

#[cfg(test)]
mod tests {
    use fernhollow::TransferResult;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn line_equals_the_serialization_of_its_transfer(
            (op, item_index, timestamp_ns) in any::<(u64, u32, u64)>(),
            fields in any::<[u64; 8]>(),
            optional_fields in prop_oneof![Just([0; 6]), any::<[u64; 6]>()],
            code in 0..40_u8,
            timeline in prop_oneof![Just(0), any::<u32>()],
            amount_shift in 0..64,
            (timestamp, accounts) in any::<(bool, bool)>(),
        ) {
            let fields: [u64; 14] = [&fields[..], &optional_fields].concat().try_into().unwrap();
            let (transfer, result) = (zerocopy::transmute!(fields), TransferResult::from_code(code));
            let mut exported = ExportedTransfer::new(OpNumber(op), item_index, timestamp_ns, transfer, result);
            exported.transfer.amount >>= amount_shift;
            exported.lost_fields = LostFields { timestamp, accounts };
            exported.timeline = vsrlog::TimelineId(timeline);
            let mut line = Vec::new();
            append_line(&mut line, &exported);
            prop_assert_eq!(String::from_utf8(line).unwrap(), serde_json::to_string(&exported).unwrap() + "\n");
        }
    }
}
