//! Past balances, the search by time, and the first answers of old ids.

use std::time::{Duration, UNIX_EPOCH};

use vsrlog::{CallError, ClientError, ClientRole, Execution, OpNumber, Timestamp};

use super::{BatchReply, LedgerClient, LedgerError, check_batch_size, start_call};
use crate::decisions::TransferState;
use crate::records::{AccountState, Transfer};
use crate::results::{Refusal, TransferResult};
use crate::wire::history::{
    LOADING_HISTORY_FLAG, LaterTotals, Progress, SummedAccount, TransferSums, decode_step,
    encode_query_at,
};
use crate::wire::{LedgerTime, Operation, ReplyError, ReplyItem, decode_reply, encode_request};

/// How long a call waits for log time to reach a time that has passed on the caller's clock.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);

/// Converts the errors with which operator commands report a missing quorum to the timeout of a read.
fn convert_quorum_error(error: ClientError) -> ClientError {
    match error {
        ClientError::NoQuorum { .. } | ClientError::NoPrimary { .. } => {
            CallError::Timeout { execution: Execution::NotExecuted, last_rejection: None }.into()
        }
        error => error,
    }
}

/// The result of a search by time.
#[derive(Clone, Copy)]
pub(super) struct TimeBound {
    /// The first op from that time on.
    pub(super) op: u64,
    /// The ledger's time at the search.
    pub(super) time: LedgerTime,
    /// The last op that was applied before the search.
    read_op: OpNumber,
    /// Whether the search proves that the log has reached that time, so that no later transfer can be earlier.
    pub(super) is_final: bool,
    /// Whether an operator can still load past transfers before that time.
    is_loading: bool,
}

/// Returns an error unless the history is whole from `first_op` on.
pub(super) fn check_progress(progress: &Progress, first_op: u64) -> Result<(), LedgerError> {
    if first_op < progress.first_retained_op {
        let first_op = OpNumber(progress.first_retained_op);
        Err(ClientError::from(CallError::Trimmed { first_op }).into())
    } else if first_op < progress.first_complete_op {
        Err(LedgerError::IncompleteHistory { first_op: OpNumber(progress.first_complete_op) })
    } else {
        Ok(())
    }
}

pub(super) fn read_local_time_ns() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Returns the result of `transfer`, which was outside the id window at `op`, given the `state` of its id.
fn resolve_result(transfer: &Transfer, op: OpNumber, state: TransferState) -> TransferResult {
    match state {
        TransferState::Found { op: first_op, result, transfer: first, .. } if first_op < op => {
            match result {
                TransferResult::Ok if transfer.is_retry_of(&first) => TransferResult::Exists,
                TransferResult::Ok => TransferResult::ExistsWithDifferentFields,
                _ => TransferResult::IdAlreadyFailed,
            }
        }
        TransferState::Deleted => TransferResult::IdHistoryDeleted,
        _ => TransferResult::IdOutOfWindow,
    }
}

impl LedgerClient {
    /// Replaces each `id_out_of_window` among the `codes` of `transfers` at `op` with what the history
    /// says of that id. `apply` cannot, because it must never wait for an archive.
    ///
    /// It also completes `amounts`, which is [`BatchReply::amounts`].
    pub(super) async fn resolve_old_ids(
        &self,
        op: OpNumber,
        transfers: &[Transfer],
        codes: &mut [u8],
        amounts: &mut Vec<u64>,
    ) -> Result<(), LedgerError> {
        let is_old = |&index: &usize| codes[index] == TransferResult::IdOutOfWindow as u8;
        let indexes: Vec<_> = (0..codes.len()).filter(is_old).collect();
        let ids: Vec<_> = indexes.iter().map(|&index| transfers[index].id).collect();
        let result = self.with_read_replica(None).read_transfers(&ids, Some(op)).await;
        let states = result
            .map_err(|cause| LedgerError::OldIdLookup { op, cause: cause.into_later_cause() })?;
        for (index, state) in indexes.into_iter().zip(states) {
            let transfer = &transfers[index];
            let result = resolve_result(transfer, op, state);
            codes[index] = result as u8;
            if let (TransferResult::Exists, TransferState::Found { amounts: first, .. }) =
                (result, state)
                && transfer.has_flag(Transfer::COMPUTED_AMOUNT_FLAGS)
                && let amount @ 1.. = first.get_effective_amount(transfer.flags)
            {
                amounts.resize(codes.len(), 0);
                amounts[index] = amount;
            }
        }
        Ok(())
    }

    /// Reads 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) accounts with their totals exactly after
    /// `op`, from the replica of [`LedgerClient::with_read_replica`], or else from any. It needs a quorum.
    ///
    /// It waits until the replica has applied `op`, and fails with [`CallError::Trimmed`] if the next op
    /// is deleted. An account that was created later has totals of zero.
    ///
    /// The reply's `time` has the current id window, and the latest write up to `op`. If an earlier release wrote
    /// `op` and stored no time for it, `time` has the latest write of all, whose `write_op` exceeds `op`.
    pub fn lookup_accounts_at(
        &self,
        op: OpNumber,
        ids: &[u128],
    ) -> impl Future<Output = Result<BatchReply<Option<AccountState>>, LedgerError>> + Send + use<>
    {
        let (client, ids) = (self.clone(), ids.to_vec());
        start_call(async move { client.read_accounts_at(op, &ids).await })
    }

    async fn read_accounts_at(
        &self,
        op: OpNumber,
        ids: &[u128],
    ) -> Result<BatchReply<Option<AccountState>>, LedgerError> {
        check_batch_size(ids.len())?;
        let (mut time, mut results) = (LedgerTime::default(), Vec::new());
        for ids in ids.chunks(self.count_max_query_items::<SummedAccount>()) {
            let states;
            (time, states) = self.read_past_states(op, ids).await?;
            results.extend(states);
        }
        if time.write_op > op.0 {
            let query = encode_request(Operation::FindWriteTime, &[op.0]);
            let reply = self.start_read(query, Some(op)).await?;
            [time.write_op, time.timestamp_ns] =
                decode_reply(&reply.body, 1, Some::<[u64; 2]>)?.1[0];
        }
        // A replica that lags behind lacks the deletions, the accounts and the controls after its last op.
        let first_retained_op = self.read_first_retained_op().await?;
        check_progress(&Progress { first_retained_op, ..Progress::default() }, op.0 + 1)?;
        let max_count = self.count_max_query_items::<u128>();
        for (ids, results) in ids.chunks(max_count).zip(results.chunks_mut(max_count)) {
            let reply = self.with_read_replica(None).lookup_accounts(ids).await?;
            for (result, state) in results.iter_mut().zip(reply.results) {
                *result = state.map(|state| AccountState {
                    account: state.account,
                    controls: state.controls,
                    ..result.unwrap_or_default()
                });
            }
        }
        Ok(BatchReply::from_read(op, time, results))
    }

    /// Returns how many items of the type `T` fit in a query, after its header and an op.
    pub(super) fn count_max_query_items<T>(&self) -> usize {
        (self.client.get_max_request_bytes().saturating_sub(2 * size_of::<u64>()) / size_of::<T>())
            .max(1)
    }

    pub(super) async fn read_past_states(
        &self,
        op: OpNumber,
        ids: &[u128],
    ) -> Result<(LedgerTime, Vec<Option<AccountState>>), LedgerError> {
        let (time, mut totals) = self.read_later_totals(op, ids).await?;
        let mut next_op = op.0 + 1;
        loop {
            let open_totals: Vec<_> =
                totals.iter_mut().filter(|totals| totals.op >= next_op).collect();
            let Some(last_op) = open_totals.iter().map(|totals| totals.op).max() else { break };
            let accounts: Vec<_> = (open_totals.iter())
                .map(|totals| SummedAccount {
                    id: totals.state.account.id,
                    last_op: totals.op,
                    reserved: 0,
                })
                .collect();
            let query = encode_query_at(Operation::SumTransfers, next_op, &accounts);
            let reply = self.start_read(query, Some(OpNumber(last_op))).await?;
            let (_, progress, sums) = decode_step::<TransferSums>(&reply.body, accounts.len())?;
            if next_op < progress.first_imported_op
                && next_op < progress.first_complete_op
                && self.try_import_log().await?
            {
                continue;
            }
            check_progress(&progress, next_op)?;
            for (totals, TransferSums { debits, credits, pending }) in
                open_totals.into_iter().zip(sums)
            {
                let state = &mut totals.state;
                state.debits_pending = state.debits_pending.wrapping_sub(pending[0]);
                state.credits_pending = state.credits_pending.wrapping_sub(pending[1]);
                let earlier =
                    state.debits.checked_sub(debits).zip(state.credits.checked_sub(credits));
                (state.debits, state.credits) =
                    earlier.ok_or(ReplyError::Malformed { size: reply.body.len() })?;
            }
            next_op = progress.next_op;
        }
        let results =
            totals.iter().map(|totals| (totals.state.account.id != 0).then_some(totals.state));
        Ok((time, results.collect()))
    }

    /// Reads the first totals of each of `ids` that the ledger has kept from `op` on.
    async fn read_later_totals(
        &self,
        op: OpNumber,
        ids: &[u128],
    ) -> Result<(LedgerTime, Vec<LaterTotals>), LedgerError> {
        let mut totals = vec![LaterTotals { is_pending: 1, ..LaterTotals::default() }; ids.len()];
        loop {
            let pending = totals.iter_mut().zip(ids).filter(|(totals, _)| totals.is_pending != 0);
            let (pending_totals, ids): (Vec<_>, Vec<u128>) = pending.unzip();
            let query = encode_query_at(Operation::LookupLaterTotals, op.0, &ids);
            let reply = self.start_read(query, Some(op)).await?;
            let (time, progress, items) = decode_step(&reply.body, ids.len())?;
            check_progress(&progress, progress.next_op)?;
            pending_totals.into_iter().zip(items).for_each(|(totals, item)| *totals = item);
            if totals.iter().all(|totals| totals.is_pending == 0) {
                return Ok((time, totals));
            }
        }
    }

    /// Returns the op from which an export has every transfer with a timestamp of `timestamp_ns` or later.
    /// After a reset of log time, earlier timestamps can follow.
    ///
    /// If some of those may be deleted, the op is too. If release 0.1.0 did not keep the timestamps that
    /// would tell, the op is an earlier one.
    ///
    /// It fails with [`LedgerError::FutureTime`] if log time has not reached that time. If the caller's clock has, it
    /// first waits for up to a second.
    pub fn find_op_at_time(
        &self,
        timestamp_ns: u64,
    ) -> impl Future<Output = Result<OpNumber, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            let bound = client.search_past_time(Operation::FindOpAtTime, timestamp_ns).await?;
            Ok(OpNumber(bound.op))
        })
    }

    /// Like [`LedgerClient::find_op_at_time`], but accepts a future time. An export from the op can then begin with
    /// earlier transfers, which the caller must skip.
    pub fn find_export_start(
        &self,
        timestamp_ns: u64,
    ) -> impl Future<Output = Result<OpNumber, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            Ok(OpNumber(client.search_time(Operation::FindOpAtTime, timestamp_ns).await?.op))
        })
    }

    /// Returns the op after which the accounts had their totals of the log time `timestamp_ns`, and with which a statement
    /// up to that time ends. All ops before a reset of log time to an earlier time count, whatever their timestamps are.
    ///
    /// For deleted transfers and future times, it behaves like [`LedgerClient::find_op_at_time`].
    pub fn find_op_before_time(
        &self,
        timestamp_ns: u64,
    ) -> impl Future<Output = Result<OpNumber, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            let bound = client.search_past_time(Operation::FindTimeBoundary, timestamp_ns).await?;
            Ok(OpNumber(bound.op.saturating_sub(1)))
        })
    }

    /// Like [`LedgerClient::search_time`], but fails unless the result is final. The caller's clock only selects how long
    /// the call waits for log time.
    pub(super) async fn search_past_time(
        &self,
        operation: Operation,
        timestamp_ns: u64,
    ) -> Result<TimeBound, LedgerError> {
        let search_loaded_time = async || {
            let bound = self.search_time(operation, timestamp_ns).await?;
            let loaded_timestamp_ns = bound.time.timestamp_ns;
            match bound.is_loading {
                true => Err(LedgerError::LoadingHistory { timestamp_ns, loaded_timestamp_ns }),
                false => Ok(bound),
            }
        };
        let bound = search_loaded_time().await?;
        if bound.is_final {
            return Ok(bound);
        }
        let max_delay =
            if timestamp_ns <= read_local_time_ns() { MAX_CLOCK_LEAD } else { Duration::ZERO };
        if !self
            .client
            .confirm_time_passed(Timestamp(timestamp_ns), bound.read_op, max_delay)
            .await
            .map_err(convert_quorum_error)?
        {
            let max_timestamp_ns = bound.time.timestamp_ns.saturating_add(1);
            return Err(LedgerError::FutureTime { timestamp_ns, max_timestamp_ns });
        }
        Ok(TimeBound { is_final: true, ..search_loaded_time().await? })
    }

    /// `operation` is [`Operation::FindOpAtTime`] or [`Operation::FindTimeBoundary`].
    pub(super) async fn search_time(
        &self,
        operation: Operation,
        timestamp_ns: u64,
    ) -> Result<TimeBound, LedgerError> {
        self.try_import_log().await?;
        let reply = self.start_read(encode_request(operation, &[timestamp_ns]), None).await?;
        let (time, items) = match operation {
            Operation::FindOpAtTime => decode_reply(&reply.body, 1, |op: u64| Some([op, 0]))?,
            _ => decode_reply(&reply.body, 1, Some::<[u64; 2]>)?,
        };
        match items[0] {
            [op, flag @ (0 | LOADING_HISTORY_FLAG)] => {
                // An entry after the latest write can be a reset of log time, which the ledger learns only at its next write.
                let is_final = reply.op.0 == time.write_op
                    && (op <= time.write_op || timestamp_ns <= time.timestamp_ns);
                let is_loading = flag == LOADING_HISTORY_FLAG;
                Ok(TimeBound { op, time, read_op: reply.op, is_final, is_loading })
            }
            [first_op, _] => Err(LedgerError::FirstFormatHistory { first_op: OpNumber(first_op) }),
        }
    }

    /// Submits an operator's request whose reply has no items.
    pub(super) async fn submit_edit(&self, request: Vec<u8>) -> Result<(), LedgerError> {
        self.submit_operator_request::<u8>(request, 0).await.map(drop)
    }

    /// Submits a request that needs the operator's role, and returns the `item_count` items of its reply.
    pub(super) async fn submit_operator_request<T: ReplyItem>(
        &self,
        request: Vec<u8>,
        item_count: usize,
    ) -> Result<Vec<T>, LedgerError> {
        let reply = self.writer.submit_request(request.into()).receive_reply(0).await?;
        match decode_reply(&reply.body, item_count, Some) {
            Ok((_, items)) => Ok(items),
            Err(ReplyError::Refused(Refusal::OperatorRequired)) => {
                Err(ClientError::from(CallError::NotPermitted { required: ClientRole::Operator })
                    .into())
            }
            Err(error) => Err(error.into()),
        }
    }
}
