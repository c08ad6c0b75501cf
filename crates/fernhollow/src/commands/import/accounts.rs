//! Imports accounts. Creating one is idempotent and moves no money, so this needs no job.

use anyhow::Context;
use fernhollow::{Account, AccountResult, AccountState, LedgerClient, PastWrite, WriteBatch};
use indicatif::{ProgressBar, ProgressFinish};

use super::report::{Outcome, Report};
use super::table::ParsedRow;
use super::{compute_batch_size, dry_run};

/// Returns the state of each of `ids`, however many they are.
pub(super) async fn look_up_accounts(
    client: &LedgerClient,
    ids: &[u128],
) -> anyhow::Result<Vec<Option<AccountState>>> {
    let mut states = Vec::with_capacity(ids.len());
    for batch in ids.chunks(compute_batch_size(client)) {
        states.extend(client.lookup_accounts(batch).await?.results);
    }
    Ok(states)
}

async fn create_accounts(
    client: &LedgerClient,
    accounts: &[Account],
    past_time_ns: Option<u64>,
    is_dry_run: bool,
) -> anyhow::Result<Vec<AccountResult>> {
    match accounts {
        [] => Ok(Vec::new()),
        _ if is_dry_run => dry_run::predict_accounts(client, accounts).await,
        _ if let Some(timestamp_ns) = past_time_ns => {
            let expected_transfer_count = client.get_summary().await?.summary.transfer_count;
            let batch = WriteBatch::from_accounts(accounts)?
                .with_past_time(PastWrite { timestamp_ns, expected_transfer_count });
            Ok(client.submit_batch(batch).await?.results)
        }
        _ => Ok(client.create_accounts(accounts).await?.results),
    }
}

pub(super) async fn import_accounts(
    client: &LedgerClient,
    rows: &[ParsedRow<Account>],
    past_time_ns: Option<u64>,
    is_dry_run: bool,
    report: &mut Report,
) -> anyhow::Result<()> {
    let progress = ProgressBar::new(rows.len() as u64).with_finish(ProgressFinish::AndClear);
    for batch in rows.chunks(compute_batch_size(client)) {
        let accounts = Vec::from_iter(batch.iter().filter_map(|row| row.item));
        let results = create_accounts(client, &accounts, past_time_ns, is_dry_run).await.with_context(|| {
            let (first, last) = (batch[0].line, batch[batch.len() - 1].line);
            format!("the import stopped in lines {first} to {last}, and sent no later row; it is safe to repeat the command")
        })?;
        let mut results = results.into_iter();
        for row in batch {
            let outcome = match row.item.and_then(|_| results.next()) {
                None => Outcome::Skipped,
                Some(AccountResult::Ok) => Outcome::Imported,
                Some(AccountResult::Exists) => Outcome::ImportedEarlier,
                Some(failure) => Outcome::Failed(failure.get_name(), failure.get_description()),
            };
            report.add_row(row.line, outcome, None);
        }
        report.print_failures();
        progress.inc(batch.len() as u64);
    }
    Ok(())
}
