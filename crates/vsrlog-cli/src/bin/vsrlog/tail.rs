//! `vsrlog tail`. A record is printed byte for byte, followed by its delimiter.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Write};

use anyhow::Context;
use vsrlog::{CallError, Client, ClientError};
use vsrlog::{LogBounds, LogClient, OpNumber, Position, Record, ReplicaId, Subscription};
use vsrlog_cli::{
    ClientArguments, exit_between_batches_on_signal, exit_when_output_closes, report_outage,
    write_whole_batch,
};

use crate::json;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Start at this op or position [default: the first record].
    #[arg(long, value_name = "POSITION", group = "start")]
    from: Option<Position>,
    /// Start after the record with this `position` of --json, or after the whole op if it has no index. Fail if that record is lost.
    #[arg(long, value_name = "POSITION", group = "start", value_parser = vsrlog_cli::parse_next_position)]
    after: Option<Position>,
    /// Start with the last COUNT records.
    #[arg(long, short = 'n', value_name = "COUNT", group = "start")]
    last: Option<usize>,
    /// Continue with new records until Ctrl-C, also across an outage.
    #[arg(long, short)]
    follow: bool,
    /// Read from this replica only.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub(crate) struct OutputFormat {
    /// End each record with a NUL byte instead of a newline.
    #[arg(long, short, group = "format")]
    zero_terminated: bool,
    /// Print nothing between records.
    #[arg(long, group = "format")]
    raw: bool,
    /// Print JSON Lines, with each record's position, time, and `text` or `base64`.
    #[arg(long, group = "format")]
    json: bool,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.follow {
        exit_between_batches_on_signal()?;
        exit_when_output_closes();
    }
    arguments.client.run_with_client(async |client| {
        let bounds = LogClient::new(client.clone()).get_bounds().await?;
        print_records(client, &arguments, bounds, BufWriter::new(io::stdout().lock())).await
    })
}

/// A retention may have removed records since `bounds` were read.
async fn print_records(
    client: &Client,
    arguments: &Arguments,
    bounds: LogBounds,
    mut output: impl Write,
) -> anyhow::Result<()> {
    let log = LogClient::new(client.clone());
    let subscribe = |start: Position| match arguments.replica {
        Some(replica) => log.subscribe(start).with_replica(ReplicaId(replica)),
        None => log.subscribe(start),
    };
    let from = arguments.from.or(arguments.after);
    let mut last_records = None;
    let mut start = match (arguments.last, from) {
        (Some(count), _) => {
            let mut records = find_last_records(client, subscribe, bounds, count)
                .await
                .with_context(|| format!("cannot read the last {count} records"))?;
            let was_trimmed = records.bounds.first_op > bounds.first_op;
            if was_trimmed && records.positions.len() < count && !arguments.follow {
                records.update_bounds(&log, subscribe).await?;
            }
            last_records.insert(records).get_start()
        }
        (None, Some(position)) => {
            let next = client.resolve_position(position).await?.max(OpNumber(1).into());
            if next.op < bounds.first_op {
                log.check_retention(next).await?;
            }
            Position::from(bounds.first_op).max(next)
        }
        (None, None) => bounds.first_op.into(),
    };
    let last_op = last_records.as_ref().map_or(bounds, |records| records.bounds).last_op;
    let mut end_op = if arguments.follow { OpNumber(u64::MAX) } else { last_op };
    // From the start of the op, because the wait for a record after its last would never end.
    let mut reader = RangeReader::new(subscribe(Position { index: 0, ..start }), end_op);
    let mut may_advance_start = from.is_none();
    let mut has_warned = false;
    loop {
        let records = match reader.read_batch().await {
            Ok(Some(records)) => records,
            Ok(None) => return Ok(()),
            // A follower must get every record that is appended after its start.
            Err(ClientError::Call(CallError::Trimmed { mut first_op }))
                if may_advance_start && (!arguments.follow || first_op <= bounds.last_op + 1) =>
            {
                // With the old end, the output would be a range that the log never consisted of.
                if let Some(records) = last_records.as_mut().filter(|_| !arguments.follow) {
                    records.update_bounds(&log, subscribe).await?;
                    start = records.get_start();
                    (first_op, end_op) = (start.op, records.bounds.last_op);
                } else if !arguments.follow {
                    end_op = log.get_bounds().await?.last_op;
                }
                reader = RangeReader::new(subscribe(first_op.into()), end_op);
                continue;
            }
            // The trim may have removed only the records of the first op that precede `start`.
            Err(ClientError::Call(CallError::Trimmed { first_op }))
                if reader.subscription.get_position() < start =>
            {
                log.check_retention(start).await?;
                reader = RangeReader::new(subscribe(first_op.into()), end_op);
                continue;
            }
            Err(error) if arguments.follow && report_outage(&error) => continue,
            Err(error) => return Err(error.into()),
        };
        write_whole_batch(|| {
            for record in records.iter().filter(|record| record.position >= start) {
                write_record(&mut output, record, &arguments.format, &mut has_warned)?;
                may_advance_start = false;
            }
            output.flush()
        })?;
    }
}

/// The records of a subscription up to `end_op`, which is the op of a record or is never reached.
struct RangeReader {
    subscription: Subscription,
    end_op: OpNumber,
}

impl RangeReader {
    fn new(subscription: Subscription, end_op: OpNumber) -> Self {
        Self { subscription, end_op }
    }

    async fn read_batch(&mut self) -> Result<Option<Vec<Record>>, ClientError> {
        if self.subscription.get_position().op > self.end_op {
            return Ok(None);
        }
        let mut records = loop {
            match self.subscription.next_partial_batch().await {
                Err(error) if error.is_answer_in_transit() => {}
                result => break result?,
            }
        };
        records.retain(|record| record.position.op <= self.end_op);
        Ok(Some(records))
    }
}

/// The positions of the last `count` records up to `bounds.last_op`. A trim may have removed some of them.
struct LastRecords {
    count: usize,
    bounds: LogBounds,
    positions: VecDeque<Position>,
}

impl LastRecords {
    fn get_start(&self) -> Position {
        self.positions.front().copied().unwrap_or((self.bounds.last_op + 1).into())
    }

    /// Moves to the current bounds of the log. It reads only the new records, because the next trim could
    /// overtake a whole new search too.
    async fn update_bounds(
        &mut self,
        log: &LogClient,
        subscribe: impl Fn(Position) -> Subscription,
    ) -> Result<(), ClientError> {
        let Self { count, bounds, positions } = self;
        let previous_last_op = bounds.last_op;
        *bounds = log.get_bounds().await?;
        // A restore may have skipped the op after `previous_last_op`.
        let subscription = subscribe(previous_last_op.max(bounds.first_op).into());
        let mut reader = RangeReader::new(subscription, bounds.last_op);
        while let Some(result) = reader.read_batch().await.transpose() {
            if let Err(ClientError::Call(CallError::Trimmed { first_op })) = result {
                bounds.first_op = first_op;
                reader = RangeReader::new(subscribe(first_op.into()), bounds.last_op);
                continue;
            }
            let batch_positions = result?.into_iter().map(|record| record.position);
            positions.extend(batch_positions.filter(|position| position.op > previous_last_op));
            positions.drain(..positions.len().saturating_sub(*count));
        }
        positions.retain(|position| position.op >= bounds.first_op);
        Ok(())
    }
}

/// Finds the last `count` records within `bounds` that are still retained.
async fn find_last_records(
    client: &Client,
    subscribe: impl Fn(Position) -> Subscription,
    mut bounds: LogBounds,
    count: usize,
) -> Result<LastRecords, ClientError> {
    loop {
        match list_last_positions(client, &subscribe, bounds, count).await {
            Err(ClientError::Call(CallError::Trimmed { first_op })) => bounds.first_op = first_op,
            result => return Ok(LastRecords { count, bounds, positions: result? }),
        }
    }
}

/// Returns the positions of the last `count` records. The log is read only forward, so this reads
/// suffixes of doubling length.
async fn list_last_positions(
    client: &Client,
    subscribe: impl Fn(Position) -> Subscription,
    bounds: LogBounds,
    count: usize,
) -> Result<VecDeque<Position>, ClientError> {
    let (mut op_count, mut end_op) = (1u64, bounds.last_op + 1);
    loop {
        let first_op = (end_op - op_count).max(bounds.first_op);
        match client.resolve_position(first_op).await {
            // The suffixes continue before the ops that a restore has skipped.
            Err(ClientError::Call(CallError::LostHistory { restored_op, .. })) => {
                (op_count, end_op) = (1, restored_op + 1);
                continue;
            }
            result => result?,
        };
        let mut reader = RangeReader::new(subscribe(first_op.into()), bounds.last_op);
        let mut positions = VecDeque::new();
        while let Some(records) = reader.read_batch().await? {
            positions.extend(records.iter().map(|record| record.position));
            positions.drain(..positions.len().saturating_sub(count));
        }
        if positions.len() == count || first_op == bounds.first_op {
            return Ok(positions);
        }
        op_count = op_count.saturating_mul(2);
    }
}

pub(crate) fn write_record(
    output: &mut impl Write,
    record: &Record,
    format: &OutputFormat,
    has_warned: &mut bool,
) -> io::Result<()> {
    if format.json {
        return json::write_record(output, record);
    }
    output.write_all(&record.body)?;
    if format.raw {
        return Ok(());
    }
    let delimiter = if format.zero_terminated { 0 } else { b'\n' };
    if !*has_warned && record.body.contains(&delimiter) {
        *has_warned = true;
        let _ = writeln!(
            io::stderr(),
            "warning: record {} contains the delimiter and looks like several; --json tells them apart",
            record.position
        );
    }
    output.write_all(&[delimiter])
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use vsrlog::PlainLog;
    use vsrlog::testing::TestCluster;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn trim_after_the_bounds_were_read_fails_only_if_a_requested_record_is_removed() {
        let cluster = TestCluster::start(1, PlainLog::default).unwrap();
        let client = cluster.connect_operator().await.unwrap();
        let log = LogClient::new(client.clone());
        let first = log.append("a").await.unwrap();
        log.append("b").await.unwrap();
        log.append("c").await.unwrap();
        let bounds = log.get_bounds().await.unwrap();
        let fourth = log.append("d").await.unwrap();
        log.append("e").await.unwrap();
        let from_first_end = format!("tail --from {}", first.to_next());

        for (trimmed_op, line, expected) in [
            (first.op, "tail -n 2", Some("b\nc\n")),
            (first.op, "tail -n 3", Some("c\nd\ne\n")),
            (first.op, "tail -n 9", Some("b\nc\nd\ne\n")),
            (first.op, "tail --from 1", None),
            (first.op, &from_first_end, Some("b\nc\n")),
            (first.op, "tail", Some("b\nc\nd\ne\n")),
            (fourth.op, &from_first_end, None),
            (fourth.op, "tail -n 0", Some("")),
            (fourth.op, "tail -n 2", Some("e\n")),
            (fourth.op, "tail -n 2 --follow", None),
        ] {
            log.trim(trimmed_op + 1).await.unwrap();
            let command = Arguments::augment_args(Command::new("tail"));
            let matches = command.get_matches_from(line.split(' ').chain(["--config", "unused"]));
            let (arguments, mut output) =
                (Arguments::from_arg_matches(&matches).unwrap(), Vec::new());
            let result = print_records(&client, &arguments, bounds, &mut output).await;
            assert_eq!(result.ok().map(|()| str::from_utf8(&output).unwrap()), expected, "{line}");
        }
    }
}
