//! `fernhollow index-history`, and the same work in the background of a replica that finds unindexed transfers.

use std::io::Write;
use std::sync::Once;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use fernhollow::wire::old_index::IndexPage;
use fernhollow::wire::{Operation, encode_request};
use fernhollow::{Ledger, LedgerClient, LedgerError};
use vsrlog::resources::ThreadClass;
use vsrlog::{Client, Config, OpNumber, ReplicaId, ReplicaStatus, Wait};
use vsrlog_cli::ClientArguments;

use super::import_log::{REPLICA_DELAY, is_transient};
use super::output::{Cell, FormatArguments};

/// With 40 million accounts, a run of the index then has nearly two entries for each.
const MAX_MEMORY_BYTES: usize = 512 << 20;
/// Indexing leaves this much of each disk free, or the size of the history plus [`LOG_BYTES`] if that is less.
const MIN_FREE_PERCENT: u64 = 10;
/// The space by which the write-ahead log and the reserve may grow.
const LOG_BYTES: u64 = 1 << 30;
/// Bounds the size of a span in the write-ahead log, the reserve and the history together.
const DISK_BYTES_PER_MEMORY_BYTE: u64 = 4;
/// A stopped replica delays each span by this time.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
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
        while let Some(op) = index_next_span(&client, MAX_MEMORY_BYTES).await? {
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
                repeat_indexing(&config, spare_bytes.min(MAX_MEMORY_BYTES))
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
fn repeat_indexing(config: &Config, memory_bytes: usize) -> Result<(), LedgerError> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        let error = match LedgerClient::connect(config).wait() {
            Err(LedgerError::Client(error)) if is_transient(&error) => error.into(),
            Err(error) => return Err(error),
            Ok(client) => {
                let result = index_while_disks_have_space(&client, memory_bytes);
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

fn index_while_disks_have_space(client: &LedgerClient, memory_bytes: usize) -> anyhow::Result<()> {
    while let Some(op) = index_next_span(client, memory_bytes).wait()? {
        tracing::info!(first_op = op.0, "indexed transfers of an earlier release");
    }
    tracing::info!("the transfers of earlier releases are indexed");
    Ok(())
}

/// Calls [`LedgerClient::index_history`]. The index is optional, so it must not take the disk space that transfers need.
async fn index_next_span(
    client: &LedgerClient,
    memory_bytes: usize,
) -> anyhow::Result<Option<OpNumber>> {
    let log_client = client.get_log_client();
    let reply = log_client.read(encode_request(Operation::ListIndexEntries, &[0_u64])).await?;
    let status = IndexPage::decode(&reply.body)?.status;
    if status.first_indexed_op <= status.first_available_op {
        return Ok(None);
    }
    let max_bytes = find_spare_disk_bytes(log_client).await? / DISK_BYTES_PER_MEMORY_BYTE;
    Ok(client.index_history(max_bytes.min(memory_bytes as u64) as usize).await?)
}

/// Returns the space that the index may take on each replica that answers. Fails if one has none.
async fn find_spare_disk_bytes(client: &Client) -> anyhow::Result<u64> {
    let (membership, client) = (client.get_known_membership(), client.with_timeout(STATUS_TIMEOUT));
    let mut spare_sizes = Vec::new();
    for (id, call) in
        Vec::from_iter(membership.iter_replicas().map(|id| (id, client.get_status(id))))
    {
        let Ok(ReplicaStatus { disk: Some(disk), history, .. }) = call.await else { continue };
        // The index is smaller than the history, so that much space suffices on a disk of any size.
        let min_free_bytes = (disk.total_bytes / 100 * MIN_FREE_PERCENT)
            .min(history.map_or(u64::MAX, |history| history.total_bytes + LOG_BYTES));
        ensure!(
            disk.available_bytes >= min_free_bytes,
            "the disk of replica {id} has {} MiB free, and indexing needs {} MiB",
            disk.available_bytes >> 20,
            min_free_bytes.div_ceil(1 << 20)
        );
        spare_sizes.push(disk.available_bytes - min_free_bytes);
    }
    spare_sizes.into_iter().min().context("no replica has reported its free disk space")
}
