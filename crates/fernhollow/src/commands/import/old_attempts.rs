//! Reads what the commands of earlier releases have paid under a name, so that a job can adopt those rows once.
//!
//! Such a command submitted the rows itself, and recorded each *attempt* in *marker* accounts. It cannot connect any more,
//! so what it has paid is final.
//!
//! | Marker's key | `code` | `user_data` |
//! |---|---|---|
//! | The attempt's number | Its kind | The hash of the file's rows |
//! | `NUMBER.time` | | The time of its transfer ids |
//! | `NUMBER.TIME` | | The file's row count, and the checksum of its ignored cells |
//!
//! An attempt of release 0.2.0 has only the first marker, with its options and the time of its ids.

use anyhow::{Context, bail, ensure};
use fernhollow::wire::jobs::{JobRow, RowResult};
use fernhollow::{
    Account, ExportedTransfer, LedgerClient, Transfer, TransferResult, TransferState,
    compose_transfer_id, get_id_time_ms,
};
use foldhash::{HashMap, HashSet};
use vsrlog::OpNumber;
use zerocopy::IntoBytes;

use super::compute_batch_size;
use super::job::{
    JobName, JobOptions, NEW_NAME_ADVICE, RowResults, check_ignored_cells, describe_other_row_count,
};
use super::rows::ImportFile;
use super::values::compute_hash;
use crate::commands::output::Cell;

pub(super) const MARKER_LEDGER: u32 = u32::MAX;
const TRANSFERS_CODE: u16 = 0x00ff;
const BALANCES_CODE: u16 = 0x01ff;
/// The version and the variant of a UUIDv7, and the other bits below its time.
const ID_MARK: u128 = 0x7000_8000_0000_0000_0000;
const ID_HASH_MASK: u128 = 0x0fff_3fff_ffff_ffff_ffff;
/// How long before its id time a transfer can execute.
const MAX_ID_LEAD_MS: u64 = 60_000;
const HISTORY_MESSAGE: &str =
    "an earlier release began this import, and only its transfers show which rows are paid";

struct Attempt {
    marker_id: u128,
    time_ms: u64,
    /// The row count and the checksum of the ignored cells. Release 0.2.0 recorded neither.
    file: Option<(usize, u32)>,
}

/// A row that an attempt has submitted.
struct Decision {
    transfer: Transfer,
    result: TransferResult,
    /// Its index in the file, where the id tells.
    index: Option<usize>,
    attempt_index: usize,
}

fn compute_row_hash(row: Transfer) -> u128 {
    compute_hash(Transfer { id: 0, ..row }.as_bytes())
}

impl Attempt {
    /// The `key` of a balance is the hash of its account, and that of a transfer is its index. In release 0.2.0 the latter is its
    /// [`compute_row_hash`], plus its ordinal among equal rows.
    fn compose_id(&self, key: u128) -> u128 {
        compose_transfer_id(self.time_ms, (key ^ self.marker_id) & ID_HASH_MASK | ID_MARK)
    }

    /// Returns whether release 0.2.0 has derived the id of `transfer` from its fields in this attempt.
    fn has_hashed_id(&self, transfer: Transfer) -> bool {
        let row_hash = compute_row_hash(transfer);
        let ordinal = ((transfer.id ^ self.marker_id) as u32).wrapping_sub(row_hash as u32);
        self.file.is_none() && self.compose_id(row_hash.wrapping_add(ordinal.into())) == transfer.id
    }
}

/// Returns the attempts that may have submitted rows with `kind_code`, or `None` if the name has no marker.
async fn list_attempts(
    client: &LedgerClient,
    name: JobName<'_>,
    kind_code: u16,
) -> anyhow::Result<Option<Vec<Attempt>>> {
    let find_marker = async |key: String| -> anyhow::Result<Option<Account>> {
        Ok(client.lookup_accounts(&[name.compute_marker_id(key)]).await?.results[0]
            .map(|state| state.account))
    };
    let (mut attempts, mut marker_count) = (Vec::new(), 0);
    while let Some(Account { id: marker_id, code, user_data, .. }) =
        find_marker(marker_count.to_string()).await?
    {
        if ![TRANSFERS_CODE, BALANCES_CODE].contains(&code) {
            attempts.push(Attempt { marker_id, time_ms: user_data, file: None });
        } else if let Some(time) = find_marker(format!("{marker_count}.time")).await?
            && let Some(size) = find_marker(format!("{marker_count}.{}", time.user_data)).await?
        {
            ensure!(
                code == kind_code,
                "an earlier release has imported another kind of file under this --name. {NEW_NAME_ADVICE}"
            );
            let file = Some(((size.user_data >> 32) as usize, size.user_data as u32));
            attempts.push(Attempt { marker_id, time_ms: time.user_data, file });
        }
        marker_count += 1;
    }
    Ok((marker_count > 0).then_some(attempts))
}

/// Returns the decisions of the attempt at `attempt_index` for `keys`, each of which has the index of its row.
async fn look_up_keys(
    client: &LedgerClient,
    attempts: &[Attempt],
    attempt_index: usize,
    keys: &[(usize, u128)],
) -> anyhow::Result<Vec<Decision>> {
    let mut decisions = Vec::new();
    for batch in keys.chunks(compute_batch_size(client)) {
        let ids =
            Vec::from_iter(batch.iter().map(|&(_, key)| attempts[attempt_index].compose_id(key)));
        for (&(index, _), state) in batch.iter().zip(client.lookup_transfers(&ids).await?.results) {
            match state {
                TransferState::Found { transfer, result, .. } => {
                    decisions.push(Decision { transfer, result, index: Some(index), attempt_index })
                }
                TransferState::NotFound => {}
                _ => bail!("the history that may have them is deleted. {NEW_NAME_ADVICE}"),
            }
        }
    }
    Ok(decisions)
}

/// The ids of release 0.2.0 depend on the fields of a file that may have changed, so only an export finds all of them.
/// It continues to the latest write, because a reset of log time can make an id valid at any later op.
async fn export_hashed_ids(
    client: &LedgerClient,
    attempts: &[Attempt],
) -> anyhow::Result<Vec<Decision>> {
    let old_attempts = attempts.iter().filter(|attempt| attempt.file.is_none());
    let (times_ms, mut decisions) =
        (HashSet::from_iter(old_attempts.map(|attempt| attempt.time_ms)), Vec::new());
    let Some(first_time_ms) = times_ms.iter().min() else { return Ok(decisions) };
    let start_ns = first_time_ms.saturating_sub(MAX_ID_LEAD_MS).saturating_mul(1_000_000);
    let mut export = client.export_transfers(client.find_export_start(start_ns).await?);
    let last_op = OpNumber(client.get_summary().await?.time.write_op);
    while let Some(transfers) = export.next_batch_until(last_op).await? {
        for ExportedTransfer { transfer, result, .. } in transfers {
            if let Some(result) = result.filter(|_| times_ms.contains(&get_id_time_ms(transfer.id)))
                && let Some(attempt_index) =
                    attempts.iter().position(|attempt| attempt.has_hashed_id(transfer))
            {
                decisions.push(Decision { transfer, result, index: None, attempt_index });
            }
        }
    }
    Ok(decisions)
}

async fn list_decisions(
    client: &LedgerClient,
    attempts: &[Attempt],
    file: &ImportFile,
) -> anyhow::Result<Vec<Decision>> {
    let mut decisions = if file.against_id.is_none() {
        export_hashed_ids(client, attempts).await?
    } else {
        Vec::new()
    };
    for (attempt_index, attempt) in attempts.iter().enumerate() {
        let keys = match (file.against_id, attempt.file) {
            (Some(against_id), _) => {
                Vec::from_iter(file.rows.iter().enumerate().filter_map(|(index, row)| {
                    let account_id =
                        row.item?.debit_account_id ^ row.item?.credit_account_id ^ against_id;
                    Some((index, compute_hash(account_id.as_bytes())))
                }))
            }
            (None, Some((row_count, _))) => Vec::from_iter((0..row_count).zip(0..)),
            (None, None) => Vec::new(),
        };
        decisions.extend(look_up_keys(client, attempts, attempt_index, &keys).await?);
    }
    // A later attempt has fenced an earlier one with transfers that have only an id.
    decisions.retain(|decision| decision.transfer.amount > 0);
    Ok(decisions)
}

/// Fails if `file` may consist of only the unpaid rows of an import of transfers. Those could be taken for equal paid ones.
fn check_completeness(
    attempts: &[Attempt],
    decisions: &[Decision],
    file: &ImportFile,
    options: JobOptions,
) -> anyhow::Result<()> {
    let Some(last_index) = decisions.iter().map(|decision| decision.attempt_index).max() else {
        return Ok(());
    };
    if let Some((row_count, expected_checksum)) = attempts[last_index].file {
        if row_count != file.rows.len() {
            return Err(describe_other_row_count(row_count, file));
        }
        let terms = file
            .rows
            .iter()
            .zip((1..).step_by(2))
            .map(|(row, factor)| row.ignored_hash.wrapping_mul(factor));
        return check_ignored_cells(terms.fold(0, u32::wrapping_add) == expected_checksum, options);
    }
    let mut counts = HashMap::<u128, usize>::default();
    file.rows
        .iter()
        .filter_map(|row| row.item)
        .for_each(|row| *counts.entry(compute_row_hash(row)).or_default() += 1);
    for Decision { transfer, result, attempt_index, .. } in decisions {
        // That release paid a corrected row in the attempt that had declined it.
        if *result == TransferResult::Ok || *attempt_index == last_index && !options.assumes_intact
        {
            let count = counts.entry(compute_row_hash(*transfer)).or_default();
            *count = count.checked_sub(1).with_context(|| {
                format!(
                    "release 0.2.0 began this import, and this file lacks its row that `lookup-transfer {}` shows. Repeat the command \
                     with that release's last file and options, and correct the file afterwards. If that row was declined, and this is the whole \
                     corrected file, pass --assume-intact. {NEW_NAME_ADVICE}",
                    Cell::Id(transfer.id)
                )
            })?;
        }
    }
    Ok(())
}

/// Gives each payment a row of its own with the same fields: the one at its index, or else the first that is free.
fn match_rows(decisions: &[Decision], file: &ImportFile) -> anyhow::Result<RowResults> {
    let mut results: RowResults = vec![None; file.rows.len()];
    let paid = Some(RowResult { result: TransferResult::Exists, transfer_id: None });
    let mut moved_payments = Vec::new();
    for Decision { transfer, index, .. } in
        decisions.iter().rev().filter(|decision| decision.result == TransferResult::Ok)
    {
        let is_own_row = |&index: &usize| {
            file.rows.get(index).is_some_and(|row| {
                row.item == Some(Transfer { id: 0, ..*transfer }) && results[index].is_none()
            })
        };
        match index.filter(is_own_row) {
            Some(index) => results[index] = paid,
            None => moved_payments.push(*transfer),
        }
    }
    let mut free_indexes = HashMap::<u128, Vec<usize>>::default();
    for (index, row) in
        file.rows.iter().enumerate().rev().filter(|&(index, _)| results[index].is_none())
    {
        row.item
            .into_iter()
            .for_each(|row| free_indexes.entry(compute_row_hash(row)).or_default().push(index));
    }
    for transfer in moved_payments {
        let index = free_indexes.get_mut(&compute_row_hash(transfer)).and_then(Vec::pop).with_context(|| {
            format!(
                "an earlier import with this --name has paid a row that this file lacks, or that differs under these options. \
                 `lookup-transfer {}` shows it. {NEW_NAME_ADVICE}",
                Cell::Id(transfer.id)
            )
        })?;
        results[index] = paid;
    }
    let has_used_reference = |decision: &&Decision| {
        decision.transfer.has_flag(Transfer::UNIQUE_REFERENCE)
            && matches!(decision.result, TransferResult::Ok | TransferResult::DuplicateReference)
    };
    let get_key = |transfer: Transfer| (transfer.ledger, transfer.reference, transfer.flags);
    let used_keys = HashSet::from_iter(
        decisions.iter().filter(has_used_reference).map(|decision| get_key(decision.transfer)),
    );
    for (row, result) in file.rows.iter().zip(&mut results) {
        if row.item.is_some_and(|transfer| used_keys.contains(&get_key(transfer))) {
            result.get_or_insert(RowResult {
                result: TransferResult::DuplicateReference,
                transfer_id: None,
            });
        }
    }
    Ok(results)
}

/// Returns the final results that earlier releases have given the rows of `file`, or `None` if none has used `name`.
pub(super) async fn find_results(
    client: &LedgerClient,
    name: JobName<'_>,
    file: &ImportFile,
    options: JobOptions,
) -> anyhow::Result<Option<RowResults>> {
    let kind_code = if file.against_id.is_some() { BALANCES_CODE } else { TRANSFERS_CODE };
    let Some(attempts) = list_attempts(client, name, kind_code).await? else { return Ok(None) };
    let decisions = list_decisions(client, &attempts, file).await.context(HISTORY_MESSAGE)?;
    if file.against_id.is_none()
        && decisions.iter().any(|decision| decision.result == TransferResult::Ok)
    {
        check_completeness(&attempts, &decisions, file, options)?;
    }
    match_rows(&decisions, file).map(Some)
}

/// Returns the rows of the run that adopts `results`.
pub(super) fn list_adopted_rows(file: &ImportFile, results: &RowResults) -> Vec<JobRow> {
    let adopt_row = |row: JobRow| {
        let flags = if results[row.index as usize]?.is_paid() { 0 } else { JobRow::IS_DUPLICATE };
        Some(JobRow { flags, ..row })
    };
    file.iter_job_rows().filter_map(adopt_row).collect()
}
