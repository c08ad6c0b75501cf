//! Loads another ledger's transfers at their original times.
//!
//! Nothing can be inserted into a history later, so every row must succeed. The number of transfers in the ledger is the
//! position in the file, and each batch names the position that it expects, so a repetition continues where the load stopped.

use std::collections::VecDeque;

use anyhow::{Context, bail, ensure};
use fernhollow::wire::jobs::JobRow;
use fernhollow::{LedgerClient, PastWrite, Transfer, TransferResult, TransferState, WriteBatch};
use indicatif::{ProgressBar, ProgressFinish};

use super::report::{Outcome, Report};
use super::rows::PastTransfer;
use super::table::ParsedRow;
use super::{compute_batch_size, dry_run};

/// Each distinct time needs an op, so most batches are small.
const MAX_PENDING_BATCH_COUNT: usize = 1_024;
const MAX_PENDING_ROW_COUNT: usize = 32_000;
const RESTART_ADVICE: &str = "load the history into a new cluster";

/// A line, and its transfer.
type HistoryRow = (u64, PastTransfer);

pub(super) async fn load_history(
    client: &LedgerClient,
    file: &[ParsedRow<PastTransfer>],
    is_dry_run: bool,
    report: &mut Report,
) -> anyhow::Result<()> {
    let rows = Vec::from_iter(file.iter().filter_map(|row| Some((row.line, row.item?))));
    let loaded_count =
        count_loaded_rows(client, &rows).await.context("nothing was imported by this command")?;
    check_rows(client, &rows[loaded_count..])
        .await
        .context("nothing was imported by this command")?;
    if !is_dry_run {
        submit_rows(client, &rows, loaded_count).await?;
    }
    let (mut outcomes, mut imported_sum) =
        (std::iter::repeat_n(Outcome::ImportedEarlier, loaded_count), 0);
    for ParsedRow { item, line, .. } in file {
        let outcome = item.map_or(Outcome::Skipped, |row| {
            outcomes.next().unwrap_or_else(|| {
                imported_sum += u128::from(row.transfer.amount);
                Outcome::Imported
            })
        });
        report.add_row(*line, outcome, item.map(|row| row.transfer.id));
    }
    report.imported_sum = Some(imported_sum);
    Ok(())
}

/// Returns how many leading `rows` the ledger has. It fails if the ledger has any other transfer among that many.
async fn count_loaded_rows(client: &LedgerClient, rows: &[HistoryRow]) -> anyhow::Result<usize> {
    let transfer_count = client.get_summary().await?.summary.transfer_count;
    let loaded_rows = &rows[..rows.len().min(transfer_count as usize)];
    for batch in loaded_rows.chunks(compute_batch_size(client)) {
        let states = client
            .lookup_transfers(&Vec::from_iter(batch.iter().map(|(_, row)| row.transfer.id)))
            .await?
            .results;
        for ((line, row), state) in batch.iter().zip(states) {
            ensure!(
                matches!(state, TransferState::Found { transfer, timestamp_ns, result: TransferResult::Ok, .. }
                    if (transfer, timestamp_ns) == (row.transfer, row.timestamp_ns)),
                "the ledger has {transfer_count} transfers, and the row in line {line} is not among them; pass the whole history as one file, and {RESTART_ADVICE}"
            );
        }
    }
    Ok(loaded_rows.len())
}

/// Fails if one of `rows` would be declined.
async fn check_rows(client: &LedgerClient, rows: &[HistoryRow]) -> anyhow::Result<()> {
    let Some(((first_line, first_row), (last_line, last_row))) = rows.first().zip(rows.last())
    else {
        return Ok(());
    };
    ensure!(
        client.get_summary().await?.time.timestamp_ns <= first_row.timestamp_ns,
        "the ledger has a write after the time in line {first_line}; create the accounts with `import accounts --created-at` and an earlier time, and {RESTART_ADVICE}"
    );
    let now_ns = std::time::UNIX_EPOCH.elapsed()?.as_nanos();
    ensure!(
        u128::from(last_row.timestamp_ns) <= now_ns,
        "the time in line {last_line} is in the future"
    );
    let build_row = |(index, (_, row)): (u32, &HistoryRow)| JobRow {
        index,
        transfer: Transfer { id: 0, ..row.transfer },
        ..JobRow::default()
    };
    let results =
        dry_run::predict_rows(client, &Vec::from_iter((0..).zip(rows).map(build_row)), true)
            .await?;
    match rows.iter().zip(results).find(|(_, result)| *result != TransferResult::Ok) {
        Some(((line, _), result)) => bail!("line {line} would fail: {result}"),
        None => Ok(()),
    }
}

async fn submit_rows(
    client: &LedgerClient,
    rows: &[HistoryRow],
    loaded_count: usize,
) -> anyhow::Result<()> {
    let progress = ProgressBar::new(rows.len() as u64).with_finish(ProgressFinish::AndClear);
    let times =
        rows[loaded_count..].chunk_by(|(_, row), (_, next)| row.timestamp_ns == next.timestamp_ns);
    let mut batches = times.flat_map(|rows| rows.chunks(compute_batch_size(client)));
    let (mut calls, mut sent_count, mut done_count) = (VecDeque::new(), loaded_count, loaded_count);
    loop {
        while calls.len() < MAX_PENDING_BATCH_COUNT
            && sent_count - done_count < MAX_PENDING_ROW_COUNT
            && let Some(batch) = batches.next()
        {
            let write = PastWrite {
                timestamp_ns: batch[0].1.timestamp_ns,
                expected_transfer_count: sent_count as u64,
            };
            let request = WriteBatch::from_transfers(&Vec::from_iter(
                batch.iter().map(|(_, row)| row.transfer),
            ))?;
            calls.push_back((batch, client.submit_batch(request.with_past_time(write))));
            sent_count += batch.len();
        }
        let Some((batch, call)) = calls.pop_front() else { return Ok(()) };
        let reply = call.await.with_context(|| {
            format!(
                "the rows before line {} are loaded; repeat the command to continue",
                batch[0].0
            )
        })?;
        if let Some(((line, _), result)) =
            batch.iter().zip(reply.results).find(|(_, result)| *result != TransferResult::Ok)
        {
            bail!(
                "line {line} failed: {result}; the loaded history lacks it, so correct the cause, and {RESTART_ADVICE}"
            );
        }
        done_count += batch.len();
        progress.set_position(done_count as u64);
    }
}
