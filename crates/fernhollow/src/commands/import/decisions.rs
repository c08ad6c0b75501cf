//! Reads what the ledger has decided for the ids of earlier attempts.

use fernhollow::{
    ExportedTransfer, LedgerClient, LedgerError, Transfer, TransferResult, TransferState,
    get_id_time_ms,
};
use foldhash::{HashMap, HashSet};
use vsrlog::{CallError, ClientError, OpNumber};

use super::attempts::{Attempt, FileSummary};
use super::batches::look_up_items;
use super::file::{ImportFile, compute_row_hash};
use super::matching::{ChangedFile, RowState};

/// How long before its id time a transfer can execute.
const MAX_ID_LEAD_MS: u64 = 60_000;

/// A row that an attempt has submitted.
pub(super) struct Decision {
    pub(super) id: u128,
    pub(super) row_hash: u128,
    /// The index of the row in the file of that attempt.
    pub(super) index: usize,
    pub(super) result: TransferResult,
}

/// The decisions of one attempt of `import transfers`, or of all those of release 0.2.0.
#[derive(Default)]
pub(super) struct AttemptHistory {
    pub(super) file: Option<FileSummary>,
    /// In the order of their indexes.
    pub(super) decisions: Vec<Decision>,
    /// The rows whose ids are in deleted history, or may be.
    pub(super) deleted_indexes: Vec<usize>,
    /// The ledger and the reference of each row that was declined with `duplicate_reference`.
    pub(super) duplicate_references: Vec<(u32, u128)>,
}

impl AttemptHistory {
    fn add_decision(&mut self, index: usize, transfer: Transfer, result: TransferResult) {
        if is_tombstone(&transfer) {
            return;
        }
        if result == TransferResult::DuplicateReference {
            self.duplicate_references.push((transfer.ledger, transfer.reference));
        }
        let (id, row_hash) = (transfer.id, compute_row_hash(transfer));
        self.decisions.push(Decision { id, row_hash, index, result });
    }
}

/// Returns a transfer that the ledger declines, after which `id` can never succeed.
pub(super) fn build_tombstone(id: u128) -> Transfer {
    Transfer { id, ..Transfer::default() }
}

fn is_tombstone(transfer: &Transfer) -> bool {
    *transfer == build_tombstone(transfer.id)
}

/// Returns the histories of those `attempts` that have submitted a row, in their order.
pub(super) async fn read_histories(
    client: &LedgerClient,
    attempts: &[Attempt],
    file: &ImportFile,
) -> anyhow::Result<Vec<AttemptHistory>> {
    let mut histories = vec![read_legacy_history(client, attempts, file).await?];
    let (mut rows_hash, mut is_paid) = (None, Vec::new());
    // With guards, each attempt has seen all payments of the earlier ones.
    let has_guards = attempts.iter().all(|attempt| attempt.guard.is_some());
    let mut payment_count = 0;
    for attempt in attempts {
        let Some(summary) = attempt.file else { continue };
        // An attempt omits the rows that an earlier attempt with the same file has paid.
        if rows_hash.replace(summary.rows_hash) != Some(summary.rows_hash) {
            is_paid = vec![false; summary.row_count as usize];
        }
        let mut history = AttemptHistory { file: Some(summary), ..AttemptHistory::default() };
        look_up_items(
            client,
            (0..is_paid.len()).filter(|&index| !is_paid[index]),
            |index| attempt.compose_id(index as u128),
            |ids| client.lookup_transfers(ids),
            |index, state| match state {
                TransferState::Found { transfer, result, .. } => {
                    history.add_decision(index, transfer, result)
                }
                TransferState::NotFound => {}
                _ => history.deleted_indexes.push(index),
            },
        )
        .await?;
        // An attempt omits one row for each earlier payment. If all its other rows are decided, it has not used the
        // remaining ids, although their time may be that of deleted history.
        if has_guards && payment_count + history.decisions.len() == is_paid.len() {
            history.deleted_indexes.clear();
        }
        for decision in &history.decisions {
            is_paid[decision.index] = decision.result == TransferResult::Ok;
            payment_count += usize::from(is_paid[decision.index]);
        }
        histories.push(history);
    }
    histories
        .retain(|history| !history.decisions.is_empty() || !history.deleted_indexes.is_empty());
    Ok(histories)
}

/// The ids of release 0.2.0 depend on the fields of a file that may have changed, so only an export finds all of them.
/// It continues to the latest write, because a reset of log time can make an id valid at any later op.
async fn read_legacy_history(
    client: &LedgerClient,
    attempts: &[Attempt],
    file: &ImportFile,
) -> anyhow::Result<AttemptHistory> {
    let mut history = AttemptHistory::default();
    let attempts = Vec::from_iter(attempts.iter().filter(|attempt| attempt.file.is_none()));
    let times_ms = HashSet::from_iter(attempts.iter().map(|attempt| attempt.time_ms));
    let Some(first_time_ms) = times_ms.iter().min() else { return Ok(history) };
    let start_ns = first_time_ms.saturating_sub(MAX_ID_LEAD_MS).saturating_mul(1_000_000);
    let mut export = client.export_transfers(client.find_export_start(start_ns).await?);
    let last_op = OpNumber(client.get_summary().await?.time.write_op);
    let indexes_by_key: HashMap<_, _> = file.list_legacy_keys().into_iter().zip(0..).collect();
    // The position of each key's latest decision, which replaces a decline of that key in an earlier attempt.
    let mut positions_by_key = HashMap::<u128, usize>::default();
    loop {
        let transfers = match export.next_batch_until(last_op).await {
            Ok(Some(transfers)) => transfers,
            Ok(None) => break,
            Err(LedgerError::Client(ClientError::Call(CallError::Trimmed { first_op }))) => {
                history.deleted_indexes = Vec::from_iter(0..file.rows.len());
                export = client.export_transfers(first_op);
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        for ExportedTransfer { transfer, result, .. } in transfers {
            let Some(result) = result.filter(|_| times_ms.contains(&get_id_time_ms(transfer.id)))
            else {
                continue;
            };
            let row_hash = compute_row_hash(transfer);
            let ordinal =
                attempts.iter().find_map(|attempt| attempt.find_ordinal(transfer.id, row_hash));
            let Some(ordinal) = ordinal.filter(|_| !is_tombstone(&transfer)) else { continue };
            let key = row_hash.wrapping_add(ordinal.into());
            history.add_decision(
                *indexes_by_key.get(&key).unwrap_or(&file.rows.len()),
                transfer,
                result,
            );
            let position = *positions_by_key.entry(key).or_insert(history.decisions.len() - 1);
            if position + 1 < history.decisions.len()
                && history.decisions[position].result != TransferResult::Ok
            {
                history.decisions.swap_remove(position);
            }
        }
    }
    history.decisions.sort_by_key(|decision| decision.index);
    Ok(history)
}

/// Returns the keys of release 0.2.0 that an earlier version of `file` may have had beside those of `file`. Correcting a
/// declined row removes the last ordinal of its equal rows.
pub(super) fn list_removed_legacy_keys(
    file: &ImportFile,
    histories: &[AttemptHistory],
) -> Vec<u128> {
    let decisions = histories
        .iter()
        .filter(|history| history.file.is_none())
        .flat_map(|history| &history.decisions);
    let declined_hashes = Vec::from_iter(
        decisions
            .filter(|decision| decision.result != TransferResult::Ok)
            .map(|decision| decision.row_hash),
    );
    let mut last_keys = HashMap::from_iter(declined_hashes.iter().map(|&hash| (hash, hash)));
    let mut take_next_key = |hash: u128| {
        let key = last_keys.get_mut(&hash)?;
        *key = key.wrapping_add(1);
        Some(*key)
    };
    for row in &file.rows {
        take_next_key(row.item.id);
    }
    declined_hashes.into_iter().filter_map(take_next_key).collect()
}

/// Returns the state of each opening balance of `file`. Its account identifies it, so other rows do not matter.
pub(super) async fn read_balance_states(
    client: &LedgerClient,
    attempts: &[Attempt],
    file: &ImportFile,
) -> anyhow::Result<Vec<RowState>> {
    let mut states = vec![RowState::Unpaid; file.rows.len()];
    let mut changed_line = None;
    for attempt in attempts {
        let indexes =
            Vec::from_iter((0..states.len()).filter(|&index| states[index] != RowState::Paid));
        look_up_items(
            client,
            indexes.into_iter(),
            |index| attempt.compose_id(file.get_key(index)),
            |ids| client.lookup_transfers(ids),
            |index, state| match state {
                TransferState::Found { result: TransferResult::Ok, transfer, .. } => {
                    let row = &file.rows[index];
                    states[index] = RowState::Paid;
                    if transfer != (Transfer { id: transfer.id, ..row.item }) {
                        changed_line.get_or_insert(row.line);
                    }
                }
                // The attempt has submitted the row only because no earlier one had paid it.
                TransferState::Found { transfer, .. }
                    if attempt.file.is_some() && !is_tombstone(&transfer) =>
                {
                    states[index] = RowState::Unpaid
                }
                TransferState::Found { .. } | TransferState::NotFound => {}
                _ => states[index] = RowState::Failed(TransferResult::IdHistoryDeleted),
            },
        )
        .await?;
    }
    changed_line.map_or(Ok(states), |line| Err(ChangedFile::Balance { line }.into()))
}
