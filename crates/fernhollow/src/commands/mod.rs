//! One module per ledger command. The operator commands are those of `vsrlog-cli`.

pub(crate) mod audit;
pub(crate) mod balance;
#[cfg(feature = "bench")]
pub(crate) mod bench;
pub(crate) mod create_account;
pub(crate) mod delete_history;
#[cfg(feature = "bench")]
pub(crate) mod demo;
pub(crate) mod export;
pub(crate) mod grant;
pub(crate) mod hold;
pub(crate) mod import;
pub(crate) mod import_log;
pub(crate) mod index_history;
pub(crate) mod limits;
pub(crate) mod lookup_transfer;
mod output;
pub(crate) mod statement;
mod submission;
pub(crate) mod transfer;
mod transfer_rows;
pub(crate) mod update_account;

use fernhollow::LedgerClient;
use vsrlog_cli::{ClientArguments, parse_time};

fn run_with_ledger<T>(
    arguments: &ClientArguments,
    action: impl AsyncFnOnce(LedgerClient) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    arguments.run_with_client(async |client| action(LedgerClient::new(client.clone())).await)
}

/// Like [`run_with_ledger`], with the operator's certificate if `is_operator`.
fn run_with_role<T>(
    arguments: &ClientArguments,
    is_operator: bool,
    action: impl AsyncFnOnce(LedgerClient) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    if !is_operator {
        return run_with_ledger(arguments, action);
    }
    arguments.run_with_operator(async |client| action(LedgerClient::new(client.clone())).await)
}

/// Returns the union of the flags that are selected.
fn combine_flags<const N: usize>(flags: [(bool, u16); N]) -> u16 {
    flags.iter().filter(|(is_selected, _)| *is_selected).fold(0, |union, (_, flag)| union | flag)
}

/// Parses a 128-bit id: decimal, hexadecimal after `0x`, or a hyphenated UUID.
fn parse_id(text: &str) -> Result<u128, String> {
    let id = match text.strip_prefix("0x") {
        Some(digits) => u128::from_str_radix(digits, 16).ok(),
        None if text.contains('-') => uuid::Uuid::try_parse(text).ok().map(|id| id.as_u128()),
        None => text.parse().ok(),
    };
    id.ok_or_else(|| "expected a 128-bit id: decimal, hexadecimal after 0x, or a UUID".to_owned())
}

/// Parses YYYY-MM-DD into the decimal number YYYYMMDD.
fn parse_date(text: &str) -> Result<u32, String> {
    (humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok())
        .and_then(|_| text.replace('-', "").parse().ok())
        .ok_or_else(|| "expected a date from 1970 on as YYYY-MM-DD, such as 2027-01-31".to_owned())
}

/// Parses a duration into seconds.
fn parse_seconds(text: &str) -> Result<u32, String> {
    (humantime::parse_duration(text).ok())
        .filter(|duration| !duration.is_zero() && duration.subsec_nanos() == 0)
        .and_then(|duration| duration.as_secs().try_into().ok())
        .ok_or_else(|| {
            "expected whole seconds from 1s to 136years with a unit, such as 30s or 7days"
                .to_owned()
        })
}

/// Fails if `--to-time` precedes `--from-time`.
fn check_period(from_time: Option<u64>, to_time: Option<u64>) -> anyhow::Result<()> {
    if let (Some(start_ns), Some(end_ns)) = (from_time, to_time)
        && end_ns < start_ns
    {
        let [start, end] = [start_ns, end_ns]
            .map(|time_ns| vsrlog_cli::format_timestamp(vsrlog::Timestamp(time_ns)));
        anyhow::bail!("--to-time is {end}, which is before --from-time {start}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_a_date_in_utc_or_nanoseconds() {
        assert_eq!(parse_time("2027-01-15T08:00:00.000000001Z"), Ok(1_800_000_000_000_000_001));
        assert_eq!(parse_time("2027-01-15T08:00:00Z"), Ok(1_800_000_000_000_000_000));
        assert_eq!(parse_time("2027-01-15T08:00:00.5+00:00"), Ok(1_800_000_000_500_000_000));
        assert_eq!(parse_time("1800000000000000001"), Ok(1_800_000_000_000_000_001));
        for text in [
            "",
            "1800000000",
            "1800000000000000",
            "2027-01-15",
            "2027-01-15T08:00:00+01:00",
            "2027-01-15T08:00:00.5+0900Z",
            "2027-01-15T08:00:00Z-05Z",
        ] {
            assert!(parse_time(text).is_err(), "{text:?} was accepted");
        }
    }

    #[test]
    fn ids_parse_in_three_notations() {
        assert_eq!(parse_id("255"), Ok(255));
        assert_eq!(parse_id("0xff"), Ok(255));
        assert_eq!(parse_id("00000000-0000-0000-0000-0000000000ff"), Ok(255));
        assert_eq!(parse_id(&u128::MAX.to_string()), Ok(u128::MAX));
        for text in ["", "-1", "ff", "0x", "1.5", "340282366920938463463374607431768211456"] {
            assert!(parse_id(text).is_err(), "{text:?} was accepted");
        }
    }
}
