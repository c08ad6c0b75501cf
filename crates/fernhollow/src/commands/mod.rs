//! One module per ledger command. The operator commands are those of `vsrlog-cli`.

pub(crate) mod balance;
#[cfg(feature = "bench")]
pub(crate) mod bench;
pub(crate) mod create_account;
#[cfg(feature = "bench")]
pub(crate) mod demo;
pub(crate) mod export;
pub(crate) mod transfer;

use fernhollow::LedgerClient;
use vsrlog_cli::ClientArguments;

fn run_with_ledger<T>(
    arguments: &ClientArguments,
    action: impl AsyncFnOnce(LedgerClient) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    arguments.run_with_client(async |client| action(LedgerClient::new(client.clone())).await)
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

#[cfg(test)]
mod tests {
    use super::*;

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
