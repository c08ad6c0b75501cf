//! `fernhollow index-history`, and the same work in the background of a replica that finds unindexed transfers.

use std::io::Write;
use std::sync::Once;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use fernhollow::{Ledger, LedgerClient, LedgerError};
use vsrlog::resources::ThreadClass;
use vsrlog::{Config, ReplicaId, Wait};
use vsrlog_cli::ClientArguments;

use super::import_log::{REPLICA_DELAY, is_transient};
use super::output::{Cell, FormatArguments};

/// With 40 million accounts, a run of the index then has nearly two entries for each.
const MAX_MEMORY_BYTES: usize = 512 << 20;
/// A replica does not index while less of its disk is free.
const MIN_FREE_PERCENT: u64 = 10;
/// The delay after a failure doubles between these two.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    (arguments.client).run_with_operator(async |client| {
        let client = LedgerClient::new(client.clone());
        while let Some(op) = client.index_history(MAX_MEMORY_BYTES).await? {
            let _ = writeln!(std::io::stderr(), "Indexed the transfers from op {op} on");
        }
        Ok(())
    })?;
    Ok(arguments.format.print_result("The history is indexed", &["result"], &[Cell::Name("ok")])?)
}

/// Makes `ledger`, which replica `id` of `config` runs, index the transfers of earlier releases when it finds some.
/// That succeeds only on a machine that has the operator's certificate.
pub(crate) fn index_when_pending(ledger: Ledger, config: Config, id: ReplicaId) -> Ledger {
    let started = Once::new();
    ledger.with_index_hook(move |spare_bytes| {
        started.call_once(|| {
            let config = config.to_operator_config();
            let run_indexer = move || {
                ThreadClass::Background.assign_current_thread();
                thread::sleep(REPLICA_DELAY * id.0.into());
                repeat_indexing(&config, id, spare_bytes.min(MAX_MEMORY_BYTES))
                    .unwrap_or_else(log_failure);
            };
            let builder = thread::Builder::new().name("index-history".to_owned());
            builder.spawn(run_indexer).map_or_else(log_failure, drop);
        });
    })
}

fn log_failure(error: impl std::fmt::Display) {
    tracing::warn!(
        "cannot index the transfers of earlier releases: {error}; run `fernhollow index-history`, because \
         statements scan them until then"
    );
}

/// Retries until the index is complete, unless this machine's files do not permit the work.
fn repeat_indexing(config: &Config, id: ReplicaId, memory_bytes: usize) -> Result<(), LedgerError> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        let error = match LedgerClient::connect(config).wait() {
            Err(LedgerError::Client(error)) if is_transient(&error) => error.into(),
            Err(error) => return Err(error),
            Ok(client) => {
                let result = index_while_disk_has_space(&client, id, memory_bytes);
                client.get_log_client().close().wait();
                let Err(error) = result else { return Ok(()) };
                error
            }
        };
        tracing::warn!("indexing the transfers of earlier releases resumes in {delay:?}: {error}");
        thread::sleep(delay);
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// The index is optional, so it must not take the disk space that transfers need on replica `id`.
fn index_while_disk_has_space(
    client: &LedgerClient,
    id: ReplicaId,
    memory_bytes: usize,
) -> anyhow::Result<()> {
    loop {
        if let Some(disk) = client.get_log_client().get_status(id).wait()?.disk {
            ensure!(
                disk.available_bytes >= disk.total_bytes / 100 * MIN_FREE_PERCENT,
                "less than {MIN_FREE_PERCENT}% of the disk is free; `fernhollow index-history` ignores that limit"
            );
        }
        let Some(op) = client.index_history(memory_bytes).wait()? else { break };
        tracing::info!(first_op = op.0, "indexed transfers of an earlier release");
    }
    tracing::info!("the transfers of earlier releases are indexed");
    Ok(())
}
