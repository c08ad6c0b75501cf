//! `vsrlog trim` and `vsrlog retention`. Without them, the log keeps every record.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use vsrlog::{LogBounds, LogClient, OpNumber, Retention};
use vsrlog_cli::{ClientArguments, convert_later_error};

const NOT_FREED: &str = "the change has taken effect, but only a later checkpoint will free space";
const BOUNDS_UNAVAILABLE: &str =
    "the change has taken effect, but the read of the new bounds failed";

#[derive(clap::Args)]
pub(crate) struct TrimArguments {
    /// The first op to keep.
    #[arg(long, value_name = "OP")]
    before_op: u64,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Remove a record once the newer ones have this size.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    max_mib: Option<u64>,
    /// Remove a record once it has this age, such as 12h or 30days.
    #[arg(long, value_name = "DURATION", value_parser = parse_age)]
    max_age: Option<Duration>,
    /// Remove both limits.
    #[arg(long, conflicts_with_all = ["max_mib", "max_age"])]
    unlimited: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_trim(arguments: TrimArguments) -> anyhow::Result<()> {
    print_bounds(arguments.client.run_with_operator(async |client| {
        let (log, first_op) = (LogClient::new(client.clone()), OpNumber(arguments.before_op));
        // A mistyped op would remove everything.
        let end_op = log.get_bounds().await?.last_op + 1;
        ensure!(
            first_op <= end_op,
            "--before-op {first_op} is after the log, expected at most {end_op}"
        );
        log.trim(first_op).await?;
        client.request_checkpoint().await.map_err(|error| convert_later_error(error, NOT_FREED))?;
        log.get_bounds().await.map_err(|error| convert_later_error(error, BOUNDS_UNAVAILABLE))
    })?)
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { max_mib, max_age, unlimited, client } = arguments;
    if !unlimited && max_mib.is_none() && max_age.is_none() {
        return print_bounds(client.run_with_client(async |client| {
            Ok(LogClient::new(client.clone()).get_bounds().await?)
        })?);
    }
    print_bounds(client.run_with_operator(async |client| {
        let log = LogClient::new(client.clone());
        if unlimited {
            log.set_retention(Retention::default()).await?;
        } else {
            let max_bytes = max_mib.map(|mib| mib << 20);
            log.update_retention(Retention { max_bytes, max_age }).await?;
            client
                .request_checkpoint()
                .await
                .map_err(|error| convert_later_error(error, NOT_FREED))?;
        }
        log.get_bounds().await.map_err(|error| convert_later_error(error, BOUNDS_UNAVAILABLE))
    })?)
}

fn print_bounds(bounds: LogBounds) -> anyhow::Result<()> {
    let LogBounds { first_op, last_op, size_bytes, retention, .. } = bounds;
    let format_limit = |limit: Option<String>| limit.unwrap_or_else(|| "none".to_owned());
    let max_size = format_limit(retention.max_bytes.map(|bytes| format!("{bytes} bytes")));
    let max_age =
        format_limit(retention.max_age.map(|age| humantime::format_duration(age).to_string()));
    Ok(writeln!(
        std::io::stdout(),
        "first op: {first_op}\nlast op: {last_op}\nsize: {size_bytes} bytes\n\
         size limit: {max_size}\nage limit: {max_age}"
    )?)
}

/// Refuses zero, which other systems take to mean no limit, and which would remove everything here.
fn parse_age(text: &str) -> anyhow::Result<Duration> {
    let age = humantime::parse_duration(text)?;
    ensure!(!age.is_zero(), "expected more than zero; --unlimited removes the limits");
    Ok(age)
}
