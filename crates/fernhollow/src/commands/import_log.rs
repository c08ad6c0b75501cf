//! `fernhollow import-log`, and the same import in the background of a replica that finds one pending.

use std::ops::RangeInclusive;
use std::sync::Once;
use std::thread;
use std::time::Duration;

use fernhollow::{Ledger, LedgerClient, LedgerError};
use vsrlog::op_ranges::parse_op_range;
use vsrlog::resources::find_memory_limit;
use vsrlog::{CallError, ClientError, Config, OpNumber, ReplicaId};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};

/// Each replica waits this much longer than the one before, so that normally only one does the work.
pub(super) const REPLICA_DELAY: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt replays the log up to the transfers that do not fit.
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A replica leaves an eighth of its memory limit free.
const MEMORY_LIMIT_DIVISOR: u64 = 8;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
    /// Omit these ops for ever if no member returns them. `verify` lists a replica's damaged ops.
    #[arg(long, value_name = "OP|FIRST-LAST", value_delimiter = ',', value_parser = parse_op_range)]
    skip_ops: Vec<RangeInclusive<OpNumber>>,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    (arguments.client).run_with_operator(async |client| {
        Ok(LedgerClient::new(client.clone()).import_log_skipping(&arguments.skip_ops).await?)
    })?;
    Ok(arguments.format.print_result(
        "The log of release 0.1.0 is imported",
        &["result"],
        &[Cell::Name("ok")],
    )?)
}

/// Makes `ledger`, which replica `id` of `config` runs, start the import when it finds one pending.
/// That succeeds only on a machine that has the operator's certificate.
pub(crate) fn import_when_pending(ledger: Ledger, config: Config, id: ReplicaId) -> Ledger {
    let started = Once::new();
    ledger.with_import_hook(move || {
        started.call_once(|| {
            let config = config.to_operator_config();
            let run_import = move || {
                thread::sleep(REPLICA_DELAY * id.0.into());
                match repeat_import(&config) {
                    Ok(()) => tracing::info!("the log of release 0.1.0 is imported"),
                    Err(error) => tracing::warn!(
                        "cannot import the log of release 0.1.0: {error}; run `fernhollow import-log`, \
                         because the log is not trimmed until then"
                    ),
                }
            };
            if let Err(error) = thread::Builder::new().spawn(run_import) {
                tracing::warn!("cannot start the import: {error}; run `fernhollow import-log`");
            }
        });
    })
}

/// Waits for the cluster for as long as that takes.
fn repeat_import(config: &Config) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let max_bytes = find_memory_limit(config).unwrap_or(u64::MAX) / MEMORY_LIMIT_DIVISOR;
    loop {
        let result = runtime.block_on(async {
            let client = LedgerClient::connect(config).await?;
            let result = client.import_log_within_memory(max_bytes).await;
            client.get_log_client().close().await;
            result
        });
        match result {
            Err(LedgerError::Client(error)) if is_transient(&error) => thread::sleep(RETRY_DELAY),
            Err(error @ LedgerError::NoImportSpace { .. }) => {
                tracing::warn!("{error}");
                thread::sleep(FULL_DISK_RETRY_DELAY);
            }
            Err(error @ LedgerError::LogUnavailable { .. }) => {
                tracing::warn!("{error}");
                thread::sleep(RETRY_DELAY);
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

/// Returns whether `error` can end without a change of this machine's files.
pub(super) fn is_transient(error: &ClientError) -> bool {
    match error {
        ClientError::UnknownOutcome { cause } => is_transient(cause),
        ClientError::Unreachable { .. }
        | ClientError::NoPrimary { .. }
        | ClientError::NoQuorum { .. }
        | ClientError::Incompatible { .. }
        | ClientError::Call(CallError::Timeout { .. } | CallError::SessionExpired) => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn automatic_import_is_repeated_after_a_lost_quorum() {
        let (primary, view, timeout) = Default::default();
        let error = ClientError::NoQuorum { primary, view, timeout };
        assert!(is_transient(&error));
        assert!(is_transient(&ClientError::UnknownOutcome { cause: error.into() }));
        let required = vsrlog::ClientRole::Operator;
        assert!(!is_transient(&CallError::NotPermitted { required }.into()));
    }
}
