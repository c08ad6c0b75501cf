//! The deletion of history: a read in which the ledger derives the bounds from its records, and a write.
//!
//! A deletion by op takes effect in an earlier write, so that it keeps its position in the order of the calls.
//! A deletion by time begins with a barrier, and deletes only ops before that.
//! A write reads no record, so neither an archive nor a damaged chunk can stop the commits at it.

use vsrlog::{CallError, ClientError, Execution, OpNumber};

use super::history::read_local_time_ns;
use super::import::is_import_blocked;
use super::{LedgerClient, LedgerError, start_call};
use crate::results::Refusal;
use crate::wire::history::{
    DeletedRange, DeletionBound, DeletionPlan, DeletionRequest, DeletionResult, ExportPage,
    ExportRange, FREED_RECORDS_FLAG, LastDeletedTransfer, Progress, decode_deletion_results,
    decode_step,
};
use crate::wire::{
    LedgerTime, Operation, ReplyError, decode_reply, decode_reply_time, encode_request,
};

/// The result of [`LedgerClient::delete_transfers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DeletionOutcome {
    /// The first op that is kept.
    pub first_retained_op: OpNumber,
    /// It is `false` if no transfer was left before `first_retained_op`.
    pub has_deleted_transfers: bool,
    /// It is `false` if the deleted ops were unreadable. `has_deleted_transfers` is then `true`, although they
    /// may have had no transfer.
    pub is_result_known: bool,
    /// The first op with a transfer before the requested time that is kept, because it follows a transfer
    /// from that time on. Only a reset of log time causes that.
    pub earlier_op: Option<OpNumber>,
}

/// Returns `None` if `result` is the error for records that are damaged or in an unavailable archive.
fn ignore_unreadable<T>(result: Result<T, LedgerError>) -> Result<Option<T>, LedgerError> {
    match result {
        Err(LedgerError::Client(ClientError::Call(
            CallError::Timeout { .. } | CallError::DataDamaged,
        ))) => Ok(None),
        result => result.map(Some),
    }
}

/// Converts the `error` of a step that follows the deletion of the ops before `first_retained_op`.
fn convert_later_error(error: LedgerError, first_retained_op: OpNumber) -> LedgerError {
    match error {
        LedgerError::UnfinishedDeletion { .. } => error,
        _ => LedgerError::UnfinishedDeletion { first_retained_op, cause: error.into_later_cause() },
    }
}

impl LedgerClient {
    /// Deletes the transfers of all ops before `op`, for ever, and returns `false` if there were none. It
    /// needs the operator's role, and `op` must not lie beyond the next op of the log.
    ///
    /// Reads of those ops fail at once. Their space is freed once their ids have left the id window.
    /// An error after the deletion has taken effect is [`LedgerError::UnfinishedDeletion`] or
    /// [`LedgerError::UnknownDeletionResult`].
    pub fn delete_history(
        &self,
        op: OpNumber,
    ) -> impl Future<Output = Result<bool, LedgerError>> + Send + use<> {
        let deletion = self.delete_transfers(DeletionBound::Op(op));
        async {
            let outcome = deletion.await?;
            let error =
                LedgerError::UnknownDeletionResult { first_retained_op: outcome.first_retained_op };
            outcome.is_result_known.then_some(outcome.has_deleted_transfers).ok_or(error)
        }
    }

    /// Like [`LedgerClient::delete_history`], up to the first transfer with a timestamp of `timestamp_ns` or
    /// later. Returns the first op that is kept. It refuses a time after log time.
    pub fn delete_history_before_time(
        &self,
        timestamp_ns: u64,
    ) -> impl Future<Output = Result<OpNumber, LedgerError>> + Send + use<> {
        let deletion = self.delete_transfers(DeletionBound::Time { timestamp_ns });
        async { Ok(deletion.await?.first_retained_op) }
    }

    /// Performs [`LedgerClient::delete_history`] or [`LedgerClient::delete_history_before_time`], and
    /// returns the whole outcome.
    pub fn delete_transfers(
        &self,
        bound: DeletionBound,
    ) -> impl Future<Output = Result<DeletionOutcome, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            match bound {
                DeletionBound::Op(op) => {
                    client.delete_before_op(DeletionRequest::without_plan(op.0)).await
                }
                DeletionBound::Time { timestamp_ns } => {
                    client.delete_before_time(timestamp_ns).await
                }
            }
        })
    }

    /// Moves the start of the id window up to about 10 s ago, from where the window grows again. The next
    /// checkpoint then frees the deleted transfers that were in it, and their retries no longer get their
    /// first answer. It needs an operator's certificate.
    pub fn shorten_id_window(
        &self,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        let request = DeletionRequest { shortens_window: 1, ..DeletionRequest::default() };
        let client = self.clone();
        start_call(async move { client.delete_ops(request).await.map(drop) })
    }

    async fn delete_before_op(
        &self,
        request: DeletionRequest,
    ) -> Result<DeletionOutcome, LedgerError> {
        let result = self.delete_ops(DeletionRequest { awaits_plan: 1, ..request }).await;
        if let Err(LedgerError::Reply(ReplyError::Refused(Refusal::OpOutOfRange))) = result {
            // An op of a lost history has an error of its own.
            self.client.resolve_position(OpNumber(request.op)).await?;
        }
        let ops = result?;
        let first_retained_op = OpNumber(ops.end_op);
        let result = self.finish_deletion(ops).await;
        let has_transfers =
            result.map_err(|error| convert_later_error(error, first_retained_op))?;
        Ok(DeletionOutcome {
            first_retained_op,
            has_deleted_transfers: has_transfers.unwrap_or(true),
            is_result_known: has_transfers.is_some(),
            earlier_op: None,
        })
    }

    /// Submits the plan that lets a checkpoint free `ops`. Returns whether they had a transfer, if that is known.
    async fn finish_deletion(&self, ops: DeletedRange) -> Result<Option<bool>, LedgerError> {
        // If the plan times out, this read has had the same period.
        let concurrent_read = start_call(self.find_deleted_transfer(ops));
        // A plan covers at least the ops that are already deleted.
        let plan = ignore_unreadable(self.plan_deletion(DeletionBound::Op(OpNumber(0))).await)?;
        let (op, end_timestamp_ns, result) = match plan {
            // The plan may have imported the ops of release 0.1.0.
            Some((plan, _)) => {
                (plan.op, plan.end_timestamp_ns, self.find_deleted_transfer(ops).await)
            }
            // The ledger then assumes the latest timestamp that the records can have.
            None => (ops.end_op, u64::MAX, concurrent_read.await),
        };
        let has_transfers = ignore_unreadable(result)?.flatten();
        // A later deletion still needs its records, and its plan covers `ops` too.
        if op == ops.end_op {
            self.store_earlier_results(ops.first_op).await?;
            if plan.is_some() {
                self.store_last_deleted_transfer().await?;
            }
            self.delete_ops(DeletionRequest { op, end_timestamp_ns, ..Default::default() }).await?;
        }
        Ok(has_transfers)
    }

    /// Returns whether `ops` had a transfer, or `None` if their records were freed without a stored result.
    async fn find_deleted_transfer(&self, ops: DeletedRange) -> Result<Option<bool>, LedgerError> {
        if ops.first_op == ops.end_op {
            return Ok(Some(false));
        }
        let query = encode_request(Operation::FindDeletedTransfer, &[ops]);
        let reply = self.start_read(query, None).await?;
        let (_, flags) = decode_reply(&reply.body, 1, Some::<u8>)?;
        Ok((flags[0] != FREED_RECORDS_FLAG).then_some(flags[0] != 0))
    }

    /// Stores the results of the unfinished deletions up to `end_op`, whose records the caller is about to free.
    async fn store_earlier_results(&self, end_op: u64) -> Result<(), LedgerError> {
        let query = encode_request(Operation::ListDeletionResults, &[end_op]);
        let result = self.start_read(query, None).await.map_err(LedgerError::from);
        let Some(reply) = ignore_unreadable(result)? else { return Ok(()) };
        let results = decode_deletion_results(&reply.body)?;
        for results in results.chunks(self.count_max_query_items::<DeletionResult>()) {
            self.submit_edit(encode_request(Operation::StoreDeletionResults, results)).await?;
        }
        Ok(())
    }

    /// Stores where the deleted transfers end, because the caller is about to free their records.
    async fn store_last_deleted_transfer(&self) -> Result<(), LedgerError> {
        let query = encode_request::<u8>(Operation::FindLastDeletedTransfer, &[]);
        let result = self.start_read(query, None).await.map_err(LedgerError::from);
        let Some(reply) = ignore_unreadable(result)? else { return Ok(()) };
        let (_, transfers) = decode_reply(&reply.body, 1, Some::<LastDeletedTransfer>)?;
        if transfers[0].end_op == 0 {
            return Ok(());
        }
        self.submit_edit(encode_request(Operation::StoreLastDeletedTransfer, &transfers)).await
    }

    async fn delete_ops(&self, request: DeletionRequest) -> Result<DeletedRange, LedgerError> {
        let request = encode_request(Operation::DeleteHistory, &[request]);
        Ok(self.submit_operator_request(request, 1).await?[0])
    }

    /// Submits a deletion that the ledger always refuses, and that full disks admit. Returns its op and the time there.
    async fn submit_barrier(&self) -> Result<(OpNumber, LedgerTime), LedgerError> {
        let request = DeletionRequest { requested_timestamp_ns: u64::MAX, ..Default::default() };
        let request = encode_request(Operation::DeleteHistory, &[request]);
        let write = self.writer.submit_request(request.into());
        let mut result = write.receive_reply(0).await;
        if let Err(ClientError::Call(CallError::Timeout { execution, .. })) = &mut result {
            *execution = Execution::NotExecuted;
        }
        let reply = result?;
        Ok((reply.op, decode_reply_time(&reply.body)?))
    }

    async fn delete_before_time(&self, timestamp_ns: u64) -> Result<DeletionOutcome, LedgerError> {
        let local_time_ns = read_local_time_ns();
        let (barrier_op, time) = self.submit_barrier().await?;
        let max_timestamp_ns = time.timestamp_ns.saturating_add(1);
        let future_time = LedgerError::FutureTime { timestamp_ns, max_timestamp_ns };
        // The ledger compares the time with log time, which can itself be ahead.
        if timestamp_ns > local_time_ns.max(max_timestamp_ns) {
            return Err(future_time);
        }
        let (plan, lacks_import) = self.plan_deletion(DeletionBound::Time { timestamp_ns }).await?;
        let logged_op = match lacks_import {
            true => self.find_logged_op_at_time(timestamp_ns).await?,
            false => None,
        };
        // A write that was called later can have an earlier timestamp, if the client's clock is ahead.
        let (op, end_timestamp_ns, earlier_op) = match plan.op > barrier_op.0 {
            true => (barrier_op.0, u64::MAX, 0),
            false => (plan.op, plan.end_timestamp_ns, plan.earlier_op),
        };
        let earlier_op = (earlier_op != 0).then_some(OpNumber(earlier_op));
        let request = DeletionRequest {
            op,
            end_timestamp_ns,
            requested_timestamp_ns: timestamp_ns,
            ..Default::default()
        };
        let outcome = match self.delete_before_op(request).await {
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::FutureTime))) => Err(future_time),
            result => result,
        }?;
        let Some(op) = logged_op.filter(|&op| op > outcome.first_retained_op) else {
            return Ok(DeletionOutcome { earlier_op, ..outcome });
        };
        let rest = self.delete_before_op(DeletionRequest::without_plan(op.0)).await;
        let rest = rest.map_err(|error| convert_later_error(error, outcome.first_retained_op))?;
        let first_retained_op = rest.first_retained_op;
        let outcome = if outcome.has_deleted_transfers { outcome } else { rest };
        Ok(DeletionOutcome { first_retained_op, earlier_op, ..outcome })
    }

    /// Reads the plan, after an import if it keeps ops whose timestamps only the log has. Also returns whether that
    /// import was blocked.
    async fn plan_deletion(
        &self,
        bound: DeletionBound,
    ) -> Result<(DeletionPlan, bool), LedgerError> {
        let (progress, plan) = self.read_deletion_plan(bound).await?;
        if plan.op >= progress.first_imported_op {
            return Ok((plan, false));
        }
        let is_blocked = match self.import_log_with_bounded_memory().await {
            Err(error) if is_import_blocked(&error) => true,
            result => result.map(|_| false)?,
        };
        Ok((self.read_deletion_plan(bound).await?.1, is_blocked))
    }

    async fn read_deletion_plan(
        &self,
        bound: DeletionBound,
    ) -> Result<(Progress, DeletionPlan), LedgerError> {
        let reply = self.start_read(bound.encode_query(), None).await?;
        let (_, progress, mut plans) = decode_step(&reply.body, 1)?;
        Ok((progress, plans.pop().ok_or(ReplyError::Malformed { size: reply.body.len() })?))
    }

    /// An export of no op reads no chunk.
    pub(super) async fn read_first_retained_op(&self) -> Result<u64, LedgerError> {
        let query = encode_request(Operation::ExportTransfers, &[ExportRange::default()]);
        let reply = self.client.read(query).await?;
        Ok(ExportPage::decode(&reply.body)?.progress.first_retained_op.max(1))
    }
}
