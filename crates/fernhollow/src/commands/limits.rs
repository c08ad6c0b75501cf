//! `fernhollow limits`: the numbers of holds and unique references, and their limits.

use std::time::Duration;

use fernhollow::wire::ReplyError;
use fernhollow::{LedgerClient, LedgerError, Refusal, TableLimits, TableUsage};
use vsrlog::status::MemoryStatus;
use vsrlog_cli::{ClientArguments, convert_later_error};

use super::output::{Cell, FormatArguments};
use super::{parse_seconds, run_with_ledger};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Set the maximum number of open holds.
    #[arg(long, value_name = "COUNT")]
    max_holds: Option<u64>,
    /// Set the maximum number of remembered unique references.
    #[arg(long, value_name = "COUNT")]
    max_references: Option<u64>,
    /// Set the time for which a reference stays unique, such as 7days. A lower one forgets the older references.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    reference_age: Option<u32>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

/// Applies `change_limits` to the current limits, so that it undoes no concurrent change of another limit.
async fn update_limits(
    client: &LedgerClient,
    change_limits: impl Fn(TableLimits) -> TableLimits,
) -> Result<(), LedgerError> {
    loop {
        let current = client.get_table_usage().await?.limits;
        match client.replace_table_limits(current, change_limits(current)).await {
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::GuardFailed))) => {}
            result => return result,
        }
    }
}

/// Returns the memory of the primary's state. The limits of the tables do not depend on it, so an error yields `None`.
async fn find_memory(client: &LedgerClient) -> Option<MemoryStatus> {
    let call = client.get_log_client().find_serving_status();
    tokio::time::timeout(STATUS_TIMEOUT, call).await.ok()?.ok()?.memory
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { max_holds, max_references, reference_age, format, client } = arguments;
    let (usage, memory) = if (max_holds, max_references, reference_age) == (None, None, None) {
        run_with_ledger(&client, async |client| {
            Ok((client.get_table_usage().await?, find_memory(&client).await))
        })?
    } else {
        client.run_with_operator(async |client| {
            let client = LedgerClient::new(client.clone());
            let change_limits = |current: TableLimits| TableLimits {
                max_hold_count: max_holds.unwrap_or(current.max_hold_count),
                max_reference_count: max_references.unwrap_or(current.max_reference_count),
                reference_age_s: reference_age.map_or(current.reference_age_s, u64::from),
            };
            update_limits(&client, change_limits).await?;
            let usage = client.get_table_usage().await.map_err(|error| match error {
                LedgerError::Client(error) => {
                    convert_later_error(error, "the limits are changed, but cannot be read")
                }
                error => error.into(),
            })?;
            Ok((usage, find_memory(&client).await))
        })?
    };
    let TableUsage { hold_count, expired_hold_count, reference_count, limits, .. } = usage;
    let TableLimits { max_hold_count, max_reference_count, reference_age_s } = limits;
    let age = humantime::format_duration(Duration::from_secs(reference_age_s));
    let mut text = format!(
        "Open holds: {hold_count} of at most {max_hold_count}\nExpired holds: {expired_hold_count}\n\
         Unique references: {reference_count} of at most {max_reference_count}, each for {age}"
    );
    if let Some(MemoryStatus { state_bytes, max_state_bytes, .. }) = memory {
        let (state_mib, max_state_mib) = (state_bytes >> 20, max_state_bytes >> 20);
        text += &format!(
            "\nMemory of accounts, holds and references: {state_mib} of at most {max_state_mib} MiB on the primary"
        );
    }
    let columns =
        &["holds", "max_holds", "expired_holds", "references", "max_references", "reference_age_s"];
    let counts = [
        hold_count,
        max_hold_count,
        expired_hold_count,
        reference_count,
        max_reference_count,
        reference_age_s,
    ];
    Ok(format.print_result(&text, columns, &counts.map(|count| Cell::Amount(count.into())))?)
}
