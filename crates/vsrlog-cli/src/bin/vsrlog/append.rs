//! `vsrlog append`. A record is stored byte for byte: only its delimiter is removed.
//!
//! One batch is in flight at a time, and holds whatever arrived during the previous one. So the log
//! always has a prefix of the input, and every error can say where that prefix ends.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::pin::{Pin, pin};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tokio::sync::mpsc;
use tokio::time::timeout;
use vsrlog::{Execution, LogClient, LogWriter, Position};
use vsrlog_cli::{ClientArguments, Interrupted, watch_stop_signals};

use crate::json;

const NOT_RELEASED: &str =
    "the log may refuse other appends until another `append --fence` has ended";
const READ_BYTES: usize = 64 << 10;
/// The reads that may wait while a batch is in flight.
const MAX_QUEUED_READ_COUNT: usize = 32;
/// What a record adds to the size of a batch.
const RECORD_OVERHEAD_BYTES: usize = 4;
/// See [`LogClient::append_after`].
const POSITION_OVERHEAD_BYTES: usize = 16;
/// JSON may write a byte as `\u0000`, and a line has other fields.
const MAX_JSON_EXPANSION: usize = 7;
/// After Ctrl-C, the time for which the result of the batch in flight is awaited.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(2);
/// A signal for a process group may end the producer before this process sees it. So a last record
/// without a delimiter waits this long for the signal.
const SIGNAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("format").multiple(false))]
pub(crate) struct Arguments {
    /// The records.
    #[arg(value_name = "RECORD", group = "format")]
    records: Vec<OsString>,
    /// Records on standard input end with a NUL byte instead of a newline.
    #[arg(long, short, group = "format")]
    zero_terminated: bool,
    /// All of standard input is one record.
    #[arg(long, group = "format")]
    raw: bool,
    /// Each line is a JSON object with the field `text` or `base64`, as `tail --json` prints it.
    #[arg(long, group = "format")]
    json: bool,
    /// Refuse all other appends until this command ends, and those of earlier writers permanently.
    #[arg(long)]
    fence: bool,
    /// Append only directly after the record at OP.INDEX, or for `none` to a log that has had no record.
    #[arg(long, value_name = "POSITION", conflicts_with = "fence", value_parser = parse_condition)]
    after: Option<Condition>,
    #[command(flatten)]
    client: ClientArguments,
}

/// What the log checks before it appends a batch.
#[derive(Clone)]
enum Condition {
    Writer(LogWriter),
    LastPosition(Option<Position>),
}

fn parse_condition(text: &str) -> Result<Condition, &'static str> {
    let position = (text != "none").then(|| text.parse()).transpose();
    position.map(Condition::LastPosition).map_err(|_| "expected a position or none")
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let summary = arguments.client.run_with_client(async |client| {
        let log = LogClient::new(client.clone());
        let mut stop_signal = pin!(watch_stop_signals()?);
        let writer = match arguments.fence {
            true => Some(acquire_writer(&log, stop_signal.as_mut()).await?),
            false => None,
        };
        let condition = writer.clone().map(Condition::Writer).or(arguments.after.clone());
        let mut appender = Appender::new(log, condition, stop_signal);
        let result = if arguments.records.is_empty() {
            appender.append_input(&arguments).await
        } else {
            appender.append_arguments(&arguments.records).await
        };
        // Invalid input does not affect the records before it.
        let mut result = appender.send_batch().await.and(result);
        if let Some(writer) = writer {
            let limit = if result.is_ok() { client.get_timeout() } else { INTERRUPT_TIMEOUT };
            if !matches!(timeout(limit, writer.release_log()).await, Ok(Ok(()))) {
                result = result.context(NOT_RELEASED).and(Err(anyhow!(NOT_RELEASED)));
            }
        }
        result.map(|()| appender.format_summary()).with_context(|| appender.format_summary())
    })?;
    // The error is not chained, because a closed pipe would then print nothing.
    writeln!(io::stdout(), "{summary}")
        .map_err(|error| anyhow!("{summary}, but cannot write to standard output: {error}"))
}

/// If it fails, the log is not fenced by this call, or the error says that it may be.
async fn acquire_writer(
    log: &LogClient,
    stop_signal: impl Future<Output = ()>,
) -> anyhow::Result<LogWriter> {
    let mut call = pin!(log.acquire_writer());
    tokio::select! {
        result = &mut call => result.map_err(|error| match error.get_execution() {
            Execution::NotExecuted => anyhow!(error),
            _ => anyhow!(error).context(NOT_RELEASED),
        }),
        () = stop_signal => {
            let release_log = async { call.await?.release_log().await };
            match timeout(INTERRUPT_TIMEOUT, release_log).await {
                Ok(Ok(())) => Err(Interrupted.into()),
                _ => Err(Interrupted).context(NOT_RELEASED),
            }
        }
    }
}

struct Appender<'a> {
    log: LogClient,
    condition: Option<Condition>,
    max_record_bytes: usize,
    /// It is not polled again after it has caused an error, because the batch is then empty.
    stop_signal: Pin<&'a mut dyn Future<Output = ()>>,
    batch: Vec<Vec<u8>>,
    batch_bytes: usize,
    appended_count: usize,
    last_position: Option<Position>,
}

impl<'a> Appender<'a> {
    fn new(
        log: LogClient,
        condition: Option<Condition>,
        stop_signal: Pin<&'a mut dyn Future<Output = ()>>,
    ) -> Self {
        let max_record_bytes = match &condition {
            Some(Condition::Writer(writer)) => writer.get_max_record_bytes(),
            Some(Condition::LastPosition(_)) => {
                log.get_max_record_bytes().saturating_sub(POSITION_OVERHEAD_BYTES)
            }
            None => log.get_max_record_bytes(),
        };
        let (batch, batch_bytes, appended_count, last_position) = Default::default();
        Self {
            log,
            condition,
            max_record_bytes,
            stop_signal,
            batch,
            batch_bytes,
            appended_count,
            last_position,
        }
    }

    async fn append_arguments(&mut self, records: &[OsString]) -> anyhow::Result<()> {
        for record in records {
            self.add_record(record.clone().into_vec()).await?;
        }
        Ok(())
    }

    async fn append_input(&mut self, arguments: &Arguments) -> anyhow::Result<()> {
        let delimiter = if arguments.zero_terminated { 0 } else { b'\n' };
        let expansion = if arguments.json { MAX_JSON_EXPANSION } else { 1 };
        let (mut reads, mut partial, mut line_number) = (start_reading_input(), Vec::new(), 0);
        let mut parse_record = |bytes: Vec<u8>| {
            line_number += 1;
            if !arguments.json {
                return Ok(Some(bytes));
            }
            json::parse_record(&bytes).with_context(|| format!("line {line_number} is invalid"))
        };
        loop {
            if reads.is_empty() {
                self.send_batch().await?;
            }
            // Ctrl-C also ends the program that writes to the pipe, perhaps within a record.
            let bytes = tokio::select! {
                biased;
                () = &mut self.stop_signal => return self.discard_batch(Interrupted.into()),
                bytes = reads.recv() => bytes.transpose().context("cannot read standard input")?,
            };
            let Some(bytes) = bytes else { break };
            let mut parts = bytes.split(|&byte| byte == delimiter && !arguments.raw);
            partial.extend_from_slice(parts.next().unwrap_or_default());
            for part in parts {
                if let Some(record) = parse_record(std::mem::replace(&mut partial, part.into()))? {
                    self.add_record(record).await?;
                }
            }
            self.check_size(partial.len() / expansion)?;
        }
        if !arguments.raw && partial.is_empty() {
            return Ok(());
        }
        if timeout(SIGNAL_DELIVERY_TIMEOUT, &mut self.stop_signal).await.is_ok() {
            return self.discard_batch(Interrupted.into());
        }
        if let Some(record) = parse_record(partial)? {
            self.add_record(record).await?;
        }
        Ok(())
    }

    fn check_size(&self, size: usize) -> anyhow::Result<()> {
        ensure!(
            size <= self.max_record_bytes,
            "record {} exceeds the limit of {} bytes, which follows from protocol.max_request_bytes",
            self.appended_count + self.batch.len() + 1,
            self.max_record_bytes
        );
        Ok(())
    }

    async fn add_record(&mut self, record: Vec<u8>) -> anyhow::Result<()> {
        self.check_size(record.len())?;
        if self.batch_bytes + record.len() > self.max_record_bytes {
            self.send_batch().await?;
        }
        self.batch_bytes += record.len() + RECORD_OVERHEAD_BYTES;
        self.batch.push(record);
        Ok(())
    }

    fn discard_batch(&mut self, error: anyhow::Error) -> anyhow::Result<()> {
        self.batch.clear();
        Err(error)
    }

    async fn send_batch(&mut self) -> anyhow::Result<()> {
        let record_count = self.batch.len();
        if record_count == 0 {
            return Ok(());
        }
        let batch = std::mem::take(&mut self.batch);
        let mut append: Pin<Box<dyn Future<Output = _>>> = match &self.condition {
            Some(Condition::Writer(writer)) => Box::pin(writer.append_batch(batch)),
            Some(Condition::LastPosition(last)) => Box::pin(self.log.append_after(*last, batch)),
            None => Box::pin(self.log.append_batch(batch)),
        };
        self.batch_bytes = 0;
        let uncertainty =
            || format!("the next {record_count} are either all in the log or none is");
        let (result, is_interrupted) = tokio::select! {
            result = &mut append => (result, false),
            () = &mut self.stop_signal => {
                let result = timeout(INTERRUPT_TIMEOUT, append).await;
                (result.map_err(|_| Interrupted).with_context(uncertainty)?, true)
            }
        };
        let first = result.map_err(|error| match error.get_execution() {
            Execution::NotExecuted => anyhow!(error),
            _ => anyhow!(error).context(uncertainty()),
        })?;
        self.appended_count += record_count;
        self.last_position =
            Some(Position { index: first.index + record_count as u32 - 1, ..first });
        if let Some(Condition::LastPosition(last)) = &mut self.condition {
            *last = self.last_position;
        }
        ensure!(!is_interrupted, Interrupted);
        Ok(())
    }

    fn format_summary(&self) -> String {
        match (self.appended_count, self.last_position) {
            (1, Some(position)) => format!("appended 1 record, at {position}"),
            (count, Some(position)) => format!("appended {count} records, the last at {position}"),
            (_, None) => "appended 0 records".to_owned(),
        }
    }
}

/// Reads standard input on a thread, which never delays the exit of the process.
fn start_reading_input() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_READ_COUNT);
    std::thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        loop {
            let result = match io::stdin().read(&mut buffer) {
                Ok(0) => return,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.map(|size| buffer[..size].to_vec()),
            };
            if sender.blocking_send(result).is_err() {
                return;
            }
        }
    });
    receiver
}
