//! Submits the rows of an import so that each succeeds at most once, however often and however late it is repeated.
//!
//! A repetition first fences all earlier attempts, so that what it then reads of them is final. It submits the unpaid
//! rows with new ids, one batch at a time, so an error leaves no later row executed. `journal/csv-import.md` compares
//! the alternatives.

use anyhow::{Context, ensure};
use fernhollow::wire::ReplyError;
use fernhollow::{
    Account, AccountResult, BatchReply, LedgerClient, LedgerError, Refusal, Transfer,
    TransferResult, TransferState, WriteBatch,
};
use vsrlog::Execution;

use super::attempts::{Attempt, ImportKind, Markers, SUPERSEDED_MESSAGE};
use super::batches::{compute_batch_size, create_progress_bar, look_up_items};
use super::decisions::{
    Decision, build_tombstone, list_removed_legacy_keys, read_balance_states, read_histories,
};
use super::file::ImportFile;
use super::matching::{RowState, match_rows};
use super::report::Report;
use super::table::ParsedRow;

/// Awaits `call`, and leaves its `row_count` rows unknown in `report` unless it has a reply or had no effect.
async fn await_batch<R>(
    call: impl Future<Output = Result<BatchReply<R>, LedgerError>>,
    row_count: usize,
    report: &mut Report,
) -> Result<Vec<R>, LedgerError> {
    report.unknown_count = row_count;
    let result = call.await;
    if result.as_ref().err().is_none_or(|error| error.get_execution() == Execution::NotExecuted) {
        report.unknown_count = 0;
    }
    Ok(result?.results)
}

pub(super) async fn import_accounts(
    client: &LedgerClient,
    rows: &[ParsedRow<Account>],
    report: &mut Report,
) -> anyhow::Result<()> {
    report.plan_lines(rows.iter().map(|row| row.line).collect());
    let progress = create_progress_bar(rows.len());
    for batch in rows.chunks(compute_batch_size(client)) {
        let call = client.create_accounts(&Vec::from_iter(batch.iter().map(|row| row.item)));
        for (row, result) in batch.iter().zip(await_batch(call, batch.len(), report).await?) {
            match result {
                AccountResult::Ok => report.imported_count += 1,
                AccountResult::Exists => report.existing_count += 1,
                failure => report.add_failure(row.line, failure),
            }
        }
        report.finish_batch(batch.len());
        progress.inc(batch.len() as u64);
    }
    Ok(())
}

/// Returns the state of each row of `file` after `attempts`, and the result of [`list_removed_legacy_keys`].
async fn read_states(
    client: &LedgerClient,
    attempts: &[Attempt],
    file: &ImportFile,
) -> anyhow::Result<(Vec<RowState>, Vec<u128>)> {
    if file.summary.kind == ImportKind::Transfers {
        let histories = read_histories(client, attempts, file).await?;
        return Ok((match_rows(file, &histories)?, list_removed_legacy_keys(file, &histories)));
    }
    let mut states = read_balance_states(client, attempts, file).await?;
    // An opening balance of zero needs no transfer, but fails if a transfer would.
    let indexes = (0..states.len())
        .filter(|&index| file.rows[index].item.amount == 0 && states[index] == RowState::Unpaid);
    look_up_items(
        client,
        Vec::from_iter(indexes).into_iter(),
        |index| file.rows[index].item.credit_account_id,
        |ids| client.lookup_accounts(ids),
        |index, state| match state {
            None => states[index] = RowState::Failed(TransferResult::CreditAccountNotFound),
            Some(state) if state.account.ledger != file.rows[index].item.ledger => {
                states[index] = RowState::Failed(TransferResult::LedgerMismatch)
            }
            Some(_) => {}
        },
    )
    .await?;
    Ok((states, Vec::new()))
}

fn list_pending_indexes(file: &ImportFile, states: &[RowState]) -> Vec<usize> {
    let is_pending =
        |&index: &usize| states[index] == RowState::Unpaid && file.rows[index].item.amount > 0;
    (0..states.len()).filter(is_pending).collect()
}

/// A batch has one id time, so the ledger executes none of its rows if one has such a result.
fn is_outside_window(results: &[TransferResult]) -> bool {
    results.iter().any(|result| {
        [TransferResult::IdOutOfWindow, TransferResult::IdHistoryDeleted].contains(result)
    })
}

/// Fences an `attempt` whose batches have no guard, by deciding the ids that it could still submit. It begins with the
/// last row, so that the rows which a running attempt executes meanwhile have no gap.
async fn submit_tombstones(
    client: &LedgerClient,
    earlier_attempts: &[Attempt],
    attempt: &Attempt,
    file: &ImportFile,
    states: &[RowState],
    removed_legacy_keys: &[u128],
) -> anyhow::Result<()> {
    let unpaid_indexes = (0..states.len()).filter(|&index| states[index] != RowState::Paid);
    let keys: Vec<_> = match attempt.file {
        None => {
            let keys = file.list_legacy_keys();
            unpaid_indexes
                .map(|index| keys[index])
                .chain(removed_legacy_keys.iter().copied())
                .collect()
        }
        Some(other)
            if other.kind == ImportKind::Transfers && other.rows_hash != file.summary.rows_hash =>
        {
            (0..other.row_count.into()).collect()
        }
        Some(_) => unpaid_indexes.map(|index| file.get_key(index)).collect(),
    };
    for keys in keys.rchunks(compute_batch_size(client)) {
        let tombstones =
            Vec::from_iter(keys.iter().map(|&key| build_tombstone(attempt.compose_id(key))));
        let reply = client.create_transfers(&tombstones).await?;
        if is_outside_window(&reply.results) {
            ensure!(
                attempt.time_ms <= reply.time.window_end_ms
                    || !may_be_running(client, earlier_attempts, attempt, file).await?,
                "an unfinished import with this --name has ids of Unix time {} ms, which is ahead of log time, so it cannot be stopped yet; \
                 repeat the command once that time has come",
                attempt.time_ms
            );
            break;
        }
    }
    Ok(())
}

/// Returns whether `attempt`, whose ids are ahead of log time, may still submit a row.
async fn may_be_running(
    client: &LedgerClient,
    earlier_attempts: &[Attempt],
    attempt: &Attempt,
    file: &ImportFile,
) -> anyhow::Result<bool> {
    if let Some(summary) = attempt.file {
        if summary.kind == ImportKind::Balances {
            return Ok(true);
        }
        // An attempt omits one row for each earlier payment, and has finished once all its other rows are decided.
        let attempts = [earlier_attempts, &[*attempt]].concat();
        let histories = read_histories(client, &attempts, file).await?;
        let is_paid_or_own = |decision: &&Decision| {
            decision.result == TransferResult::Ok
                || decision.id == attempt.compose_id(decision.index as u128)
        };
        let decisions = histories.iter().flat_map(|history| &history.decisions);
        return Ok(decisions.filter(is_paid_or_own).count() < summary.row_count as usize);
    }
    // An attempt of release 0.2.0 has the time of its client's clock, and ends at its first batch if that is ahead of log time.
    let mut has_decided_id = false;
    look_up_items(
        client,
        file.list_legacy_keys().into_iter(),
        |key| attempt.compose_id(key),
        |ids| client.lookup_transfers(ids),
        |_, state| has_decided_id |= state != TransferState::NotFound,
    )
    .await?;
    Ok(has_decided_id)
}

/// Returns the final states of the rows and a new attempt with its number, unless the import is finished.
async fn take_over_import(
    markers: Markers<'_>,
    file: &ImportFile,
    initial_attempt_count: u64,
) -> anyhow::Result<(Vec<RowState>, Option<(Attempt, u64)>)> {
    let (client, kind) = (markers.client, file.summary.kind);
    // These states are not final. They keep a refused or finished file from fencing an import that is running.
    let (attempts, mut number) = markers.list_attempts(kind).await?;
    let (states, removed_legacy_keys) = read_states(client, &attempts, file).await?;
    // An attempt with another file may still pay rows that this one lacks, or another balance in place of a zero.
    let has_other_rows = (attempts.last().and_then(|attempt| attempt.file))
        .is_some_and(|other| other.rows_hash != file.summary.rows_hash);
    if list_pending_indexes(file, &states).is_empty() && !has_other_rows {
        return Ok((states, None));
    }
    let attempt = loop {
        match markers.begin_attempt(number, file.summary).await? {
            Some(attempt) => break attempt,
            None => number += 1,
        }
    };
    let (mut attempts, next_number) = markers.list_attempts(kind).await?;
    ensure!(next_number == number + 1, SUPERSEDED_MESSAGE);
    attempts.pop();
    for (index, attempt) in attempts.iter().enumerate().filter(|(_, other)| other.guard.is_none()) {
        submit_tombstones(client, &attempts[..index], attempt, file, &states, &removed_legacy_keys)
            .await?;
    }
    // The order of two commands that have checked their files concurrently is unknown, so neither may continue.
    ensure!(
        !markers.has_other_file(initial_attempt_count..number, file.summary).await?,
        "an import of another file with this --name began while this command was checking its file, and either file may be outdated; \
         that import is stopped too, unless it has finished; repeat the command with the current file"
    );
    Ok((read_states(client, &attempts, file).await?.0, Some((attempt, number))))
}

/// Submits the rows of `file` at `indexes` as one batch of `attempt`. Returns false if its ids are outside the id window.
async fn submit_rows(
    client: &LedgerClient,
    attempt: &Attempt,
    file: &ImportFile,
    indexes: &[usize],
    report: &mut Report,
) -> anyhow::Result<bool> {
    let transfers = Vec::from_iter((indexes.iter()).map(|&index| Transfer {
        id: attempt.compose_id(file.get_key(index)),
        ..file.rows[index].item
    }));
    let batch = match attempt.guard {
        Some(guard) => WriteBatch::from_guarded_transfers(guard, &transfers),
        None => WriteBatch::from_transfers(&transfers),
    };
    let results = match await_batch(client.submit_batch(batch?), indexes.len(), report).await {
        Err(LedgerError::Reply(ReplyError::Refused(Refusal::GuardFailed))) => {
            anyhow::bail!(SUPERSEDED_MESSAGE)
        }
        result => result?,
    };
    if is_outside_window(&results) {
        return Ok(false);
    }
    // Only the tombstones of a later attempt can have decided these ids.
    let executed_count =
        (results.iter().rposition(|&result| result != TransferResult::IdAlreadyFailed))
            .map_or(0, |index| index + 1);
    for (&index, &result) in indexes.iter().zip(&results[..executed_count]) {
        match result {
            TransferResult::Ok | TransferResult::Exists => report.imported_count += 1,
            failure => report.add_failure(file.rows[index].line, failure),
        }
    }
    report.finish_batch(executed_count);
    ensure!(executed_count == indexes.len(), SUPERSEDED_MESSAGE);
    Ok(true)
}

/// `initial_attempt_count` is the number of attempts that had begun before `file` was read.
pub(super) async fn import_transfers(
    markers: Markers<'_>,
    file: &ImportFile,
    initial_attempt_count: u64,
    report: &mut Report,
) -> anyhow::Result<()> {
    let (states, attempt) = take_over_import(markers, file, initial_attempt_count).await?;
    for (row, &state) in file.rows.iter().zip(&states) {
        match state {
            RowState::Paid => report.existing_count += 1,
            RowState::Failed(result) => report.add_failure(row.line, result),
            RowState::Unpaid => {}
        }
    }
    let indexes = list_pending_indexes(file, &states);
    report.plan_lines(indexes.iter().map(|&index| file.rows[index].line).collect());
    let Some((mut attempt, mut number)) = attempt else { return Ok(()) };
    let progress = create_progress_bar(indexes.len());
    for batch in indexes.chunks(compute_batch_size(markers.client)) {
        // Tombstones cannot fence an attempt while its ids are outside the window.
        ensure!(
            attempt.guard.is_some() || markers.is_latest_attempt(number).await?,
            SUPERSEDED_MESSAGE
        );
        if !submit_rows(markers.client, &attempt, file, batch, report).await? {
            // This process knows all results of its attempt, so the next one needs no lookups.
            number += 1;
            attempt =
                markers.begin_attempt(number, file.summary).await?.context(SUPERSEDED_MESSAGE)?;
            ensure!(
                submit_rows(markers.client, &attempt, file, batch, report).await?,
                "the id window does not contain log time, Unix time {} ms; check the clocks of the replicas",
                attempt.time_ms
            );
        }
        progress.inc(batch.len() as u64);
    }
    Ok(())
}
