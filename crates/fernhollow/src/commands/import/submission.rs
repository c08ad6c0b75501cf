//! Submits the rows of an import so that each succeeds at most once, however often and however late it is repeated.
//!
//! A transfer id needs a recent time. Each *attempt* of a named import therefore stores its time in an account, which is
//! permanent, and a row has one id in each attempt. A row moves on to the next attempt only if the ledger says that its
//! id can never succeed. `journal/csv-import.md` compares the alternatives.

use std::collections::VecDeque;

use anyhow::{Context, ensure};
use fernhollow::{
    Account, AccountResult, AccountState, BatchReply, LedgerClient, LedgerError, MAX_BATCH_SIZE,
    Transfer, TransferResult, TransferState, compose_transfer_id, generate_transfer_id,
    get_id_time_ms,
};
use foldhash::{HashMap, HashSet};
use indicatif::{ProgressBar, ProgressFinish};
use zerocopy::IntoBytes;

use super::values::{Notation, compute_hash};

/// The ledger of the accounts that store the times of attempts.
const MARKER_LEDGER: u32 = u32::MAX;
const MAX_PENDING_BATCH_COUNT: usize = 4;
const MAX_REPORTED_FAILURE_COUNT: u64 = 100;
/// The version and the variant of a UUIDv7, and the other bits below its time.
const ID_MARK: u128 = 0x7000_8000_0000_0000_0000;
const ID_HASH_MASK: u128 = 0x0fff_3fff_ffff_ffff_ffff;

/// An item, and its line in the file.
pub(super) type Line<T> = (T, u64);

#[derive(Default)]
pub(super) struct Outcome {
    pub(super) imported_count: u64,
    pub(super) existing_count: u64,
    pub(super) failed_count: u64,
}

impl Outcome {
    fn report_failure(&mut self, line: u64, result: impl std::fmt::Display) {
        self.failed_count += 1;
        if self.failed_count <= MAX_REPORTED_FAILURE_COUNT {
            eprintln!("line {line} failed: {result}");
        }
    }
}

/// Passes batches of `lines` to `submit` in order, several at a time, and then each with its reply to `handle_reply`.
async fn submit_batches<T, R, F: Future<Output = Result<BatchReply<R>, LedgerError>>>(
    client: &LedgerClient,
    lines: &[Line<T>],
    submit: impl Fn(&[Line<T>]) -> F,
    mut handle_reply: impl FnMut(&[Line<T>], BatchReply<R>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let progress = ProgressBar::new(lines.len() as u64).with_finish(ProgressFinish::AndClear);
    let batch_size = (client.get_log_client().get_max_request_bytes()
        / (size_of::<Transfer>() + 8))
        .clamp(1, MAX_BATCH_SIZE);
    let mut calls = lines.chunks(batch_size).map(|batch| (batch, submit(batch)));
    let mut pending_calls = VecDeque::from_iter(calls.by_ref().take(MAX_PENDING_BATCH_COUNT));
    while let Some((batch, call)) = pending_calls.pop_front() {
        let reply = call.await.with_context(|| {
            format!("the import stopped at line {}; it is safe to repeat the command", batch[0].1)
        })?;
        pending_calls.extend(calls.next());
        handle_reply(batch, reply)?;
        progress.inc(batch.len() as u64);
    }
    Ok(())
}

pub(super) async fn import_accounts(
    client: &LedgerClient,
    lines: &[Line<Account>],
) -> anyhow::Result<Outcome> {
    let mut outcome = Outcome::default();
    let submit = |batch: &[Line<Account>]| {
        client.create_accounts(&Vec::from_iter(batch.iter().map(|line| line.0)))
    };
    let handle_reply = |batch: &[Line<Account>], reply: BatchReply<AccountResult>| {
        for (&(_, line), result) in batch.iter().zip(reply.results) {
            match result {
                AccountResult::Ok => outcome.imported_count += 1,
                AccountResult::Exists => outcome.existing_count += 1,
                failure => outcome.report_failure(line, failure),
            }
        }
        Ok(())
    };
    submit_batches(client, lines, submit, handle_reply).await?;
    Ok(outcome)
}

/// Returns the marker with `marker_id`, whose `user_data` is an id time, and whether this call has created it.
async fn create_marker(
    client: &LedgerClient,
    marker_id: u128,
    notation: Notation,
) -> anyhow::Result<(Account, bool)> {
    let time_ms = get_id_time_ms(generate_transfer_id());
    let marker = Account {
        id: marker_id,
        ledger: MARKER_LEDGER,
        code: notation.encode_options(),
        user_data: time_ms,
        ..Account::default()
    };
    let result = client.create_accounts(&[marker]).await?.results[0];
    let stored = client.lookup_accounts(&[marker_id]).await?.results[0]
        .filter(|state| state.account.ledger == MARKER_LEDGER);
    let stored = stored
        .with_context(|| format!("cannot create the account that marks the import: {result}"))?;
    notation.check_earlier_options(stored.account.code)?;
    Ok((stored.account, result == AccountResult::Ok))
}

/// `key` is the number of an attempt or the name of an option.
fn compute_marker_id(name: &str, key: impl std::fmt::Display) -> u128 {
    compute_hash(format!("fernhollow import {key} {name}").as_bytes())
}

fn assign_id(row: Transfer, marker: &Account) -> Transfer {
    Transfer {
        id: compose_transfer_id(marker.user_data, (row.id ^ marker.id) & ID_HASH_MASK | ID_MARK),
        ..row
    }
}

/// Returns the markers of the attempts that have begun, in their order.
async fn list_markers(client: &LedgerClient, name: &str) -> anyhow::Result<Vec<Account>> {
    let mut markers = Vec::new();
    loop {
        let marker_id = compute_marker_id(name, markers.len() as u64);
        match client.lookup_accounts(&[marker_id]).await?.results[0] {
            Some(state) => markers.push(state.account),
            None => return Ok(markers),
        }
    }
}

/// Passes the state of each of `lines` in the attempt with `marker` to `handle_state`.
async fn look_up_lines(
    client: &LedgerClient,
    marker: &Account,
    lines: &[Line<Transfer>],
    mut handle_state: impl FnMut(&Line<Transfer>, TransferState),
) -> anyhow::Result<()> {
    let look_up = |batch: &[Line<Transfer>]| {
        client.lookup_transfers(&Vec::from_iter(
            batch.iter().map(|line| assign_id(line.0, marker).id),
        ))
    };
    let handle_reply = |batch: &[Line<Transfer>], reply: BatchReply<TransferState>| {
        batch.iter().zip(reply.results).for_each(|(line, state)| handle_state(line, state));
        Ok(())
    };
    submit_batches(client, lines, look_up, handle_reply).await
}

/// Removes the rows that have succeeded in any attempt. Returns, by line, the number of leading attempts in which a row
/// can no longer succeed. After a reset of log time, a row's unused id from before its success can be in the window again.
async fn remove_successes(
    client: &LedgerClient,
    markers: &[Account],
    lines: &mut Vec<Line<Transfer>>,
    outcome: &mut Outcome,
) -> anyhow::Result<HashMap<u64, usize>> {
    let mut attempts = HashMap::default();
    for (attempt, marker) in markers.iter().enumerate() {
        // This read precedes the lookups, so an expired id that they do not find was never used.
        let is_expired =
            marker.user_data < client.lookup_accounts(&[marker.id]).await?.time.window_start_ms;
        let mut remaining_lines = Vec::new();
        let handle_state = |line: &Line<Transfer>, state: TransferState| {
            let is_final = match state {
                TransferState::Found { result: TransferResult::Ok, transfer, .. } => {
                    return match transfer == assign_id(line.0, marker) {
                        true => outcome.existing_count += 1,
                        false => outcome
                            .report_failure(line.1, TransferResult::ExistsWithDifferentFields),
                    };
                }
                TransferState::Found { .. } => true,
                TransferState::NotFound => is_expired,
                _ => false,
            };
            if is_final && attempts.get(&line.1).unwrap_or(&0) == &attempt {
                attempts.insert(line.1, attempt + 1);
            }
            remaining_lines.push(*line);
        };
        look_up_lines(client, marker, lines, handle_state).await?;
        *lines = remaining_lines;
    }
    Ok(attempts)
}

/// Removes the opening balances of zero, which need no transfer, and reports those that a transfer would fail.
async fn remove_zero_balances(
    client: &LedgerClient,
    lines: &mut Vec<Line<Transfer>>,
    outcome: &mut Outcome,
) -> anyhow::Result<()> {
    let zero_lines = Vec::from_iter(lines.extract_if(.., |line| line.0.amount == 0));
    let look_up = |batch: &[Line<Transfer>]| {
        client.lookup_accounts(&Vec::from_iter(batch.iter().map(|line| line.0.credit_account_id)))
    };
    let handle_reply = |batch: &[Line<Transfer>], reply: BatchReply<Option<AccountState>>| {
        for (&(row, line), state) in batch.iter().zip(reply.results) {
            match state {
                None => outcome.report_failure(line, TransferResult::CreditAccountNotFound),
                Some(state) if state.account.ledger != row.ledger => {
                    outcome.report_failure(line, TransferResult::LedgerMismatch)
                }
                Some(_) => {}
            }
        }
        Ok(())
    };
    submit_batches(client, &zero_lines, look_up, handle_reply).await
}

/// Returns the hash of all fields of `row` but its id.
pub(super) fn compute_row_hash(row: Transfer) -> u128 {
    compute_hash(Transfer { id: 0, ..row }.as_bytes())
}

/// The state of the ids that follow those of equal rows.
#[derive(Default)]
struct EqualRows {
    /// The last id that the file has, or that was looked up.
    last_id: u128,
    success_count: usize,
    is_history_deleted: bool,
}

/// Removes one of `failed_lines` for each success of an equal row with an id that is not among `file_ids`.
///
/// Equal rows have consecutive ids. If a declined one is corrected, the next one receives its id, also if it has succeeded.
/// `groups` has the results of the earlier calls, so that each success counts once.
async fn remove_renumbered_successes(
    client: &LedgerClient,
    markers: &[Account],
    file_ids: &HashSet<u128>,
    groups: &mut HashMap<u128, EqualRows>,
    failed_lines: &mut Vec<Line<Transfer>>,
    outcome: &mut Outcome,
) -> anyhow::Result<()> {
    let mut probes = failed_lines.clone();
    while !probes.is_empty() {
        for (row, _) in &mut probes {
            let group = (groups.entry(compute_row_hash(*row)))
                .or_insert(EqualRows { last_id: row.id, ..EqualRows::default() });
            row.id = group.last_id.wrapping_add(1);
            while file_ids.contains(&row.id) {
                row.id = row.id.wrapping_add(1);
            }
            group.last_id = row.id;
        }
        let mut used_ids = HashSet::default();
        for marker in markers {
            let handle_state = |&(row, _): &Line<Transfer>, state: TransferState| {
                let group = groups.entry(compute_row_hash(row)).or_default();
                group.is_history_deleted |= matches!(state, TransferState::Deleted);
                if let Some(exported) = state.to_exported() {
                    group.success_count += usize::from(exported.result == Some(TransferResult::Ok));
                    used_ids.insert(row.id);
                }
            };
            look_up_lines(client, marker, &probes, handle_state).await?;
        }
        probes.retain(|(row, _)| used_ids.contains(&row.id));
    }
    failed_lines.retain(|&(row, line)| {
        let group = groups.entry(compute_row_hash(row)).or_default();
        if group.success_count > 0 {
            group.success_count -= 1;
            outcome.existing_count += 1;
            return false;
        }
        if group.is_history_deleted {
            outcome.report_failure(line, TransferResult::IdHistoryDeleted);
        }
        !group.is_history_deleted
    });
    Ok(())
}

/// The `id` of each of `lines` identifies its row within the import `name`.
pub(super) async fn import_transfers(
    client: &LedgerClient,
    name: &str,
    notation: Notation,
    mut lines: Vec<Line<Transfer>>,
) -> anyhow::Result<Outcome> {
    let mut outcome = Outcome::default();
    let mut markers = list_markers(client, name).await?;
    markers.iter().try_for_each(|marker| notation.check_earlier_options(marker.code))?;
    // A repetition can be the first to pass an option, so each option has a marker of its own.
    for (option, is_passed) in [
        ("decimal-mark", notation.decimal_mark.is_some()),
        ("date-order", notation.date_order.is_some()),
    ] {
        if is_passed {
            create_marker(client, compute_marker_id(name, option), notation).await?;
        }
    }
    let file_ids = HashSet::from_iter(lines.iter().map(|line| line.0.id));
    let mut attempts = remove_successes(client, &markers, &mut lines, &mut outcome).await?;
    remove_zero_balances(client, &mut lines, &mut outcome).await?;
    let mut groups = HashMap::default();
    // The rows that have just been found to need more than the first attempt.
    let mut failed_lines =
        Vec::from_iter(lines.extract_if(.., |line| attempts.contains_key(&line.1)));
    // A further pass is needed only if the id window moves, or if the same import runs concurrently.
    loop {
        remove_renumbered_successes(
            client,
            &markers,
            &file_ids,
            &mut groups,
            &mut failed_lines,
            &mut outcome,
        )
        .await?;
        lines.append(&mut failed_lines);
        lines.sort_unstable_by_key(|line| line.1);
        let get_attempt = |line: &Line<Transfer>| attempts.get(&line.1).copied().unwrap_or(0);
        let Some(last_attempt) = lines.iter().map(get_attempt).max() else { return Ok(outcome) };
        let mut new_time_ms = None;
        if last_attempt == markers.len() {
            let (marker, is_new) =
                create_marker(client, compute_marker_id(name, last_attempt), notation).await?;
            new_time_ms = is_new.then_some(marker.user_data);
            markers.push(marker);
        }
        let submit = |batch: &[Line<Transfer>]| {
            client.create_transfers(&Vec::from_iter(
                batch.iter().map(|line| assign_id(line.0, &markers[get_attempt(line)])),
            ))
        };
        let mut remaining_lines = Vec::new();
        let handle_reply = |batch: &[Line<Transfer>], reply: BatchReply<TransferResult>| {
            if let Some(time_ms) = new_time_ms.take() {
                ensure!(
                    time_ms >= reply.time.window_start_ms,
                    "this machine's time, Unix time {time_ms} ms, is before the cluster's id window"
                );
            }
            for (line, result) in batch.iter().zip(reply.results) {
                let time_ms = markers[get_attempt(line)].user_data;
                ensure!(
                    time_ms <= reply.time.window_end_ms,
                    "the import began at Unix time {time_ms} ms, which is ahead of the cluster's time; check the clocks, and repeat it once that time has come"
                );
                match result {
                    TransferResult::Ok => outcome.imported_count += 1,
                    TransferResult::Exists => outcome.existing_count += 1,
                    TransferResult::IdAlreadyFailed | TransferResult::IdOutOfWindow => {
                        remaining_lines.push(*line)
                    }
                    failure => outcome.report_failure(line.1, failure),
                }
            }
            Ok(())
        };
        submit_batches(client, &lines, submit, handle_reply).await?;
        lines.clear();
        for line in remaining_lines {
            let attempt = attempts.entry(line.1).or_default();
            *attempt += 1;
            if *attempt == 1 { failed_lines.push(line) } else { lines.push(line) }
        }
    }
}
