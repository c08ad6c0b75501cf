//! The deletion of history: a read in which the ledger derives the bounds from its records, and a write.
//!
//! A deletion by op takes effect in an earlier write, so that it keeps its position in the order of the calls.
//! A write reads no record, so neither an archive nor a damaged chunk can stop the commits at it.

use vsrlog::{CallError, ClientError, OpNumber};

use super::history::{check_past_time, read_local_time_ns};
use super::import::is_import_blocked;
use super::{LedgerClient, LedgerError, SummaryReply};
use crate::results::Refusal;
use crate::wire::history::{
    DeletedRange, DeletionBound, DeletionPlan, DeletionRequest, ExportPage, ExportRange, Progress,
    decode_step,
};
use crate::wire::{Operation, ReplyError, decode_reply, encode_request};

/// The result of [`LedgerClient::delete_transfers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DeletionOutcome {
    /// The first op that is kept.
    pub first_retained_op: OpNumber,
    /// It is `false` if no transfer was left before `first_retained_op`.
    pub has_deleted_transfers: bool,
    /// The first op with a transfer before the requested time that is kept, because it follows a transfer
    /// from that time on. Only a reset of log time causes that.
    pub earlier_op: Option<OpNumber>,
}

impl LedgerClient {
    /// Deletes the transfers of all ops before `op`, for ever, and returns `false` if there were none. It
    /// needs the operator's role, and `op` must not lie beyond the next op of the log.
    ///
    /// Reads of those ops fail at once. Their space is freed once their ids have left the id window.
    /// An error after the deletion has taken effect is [`LedgerError::UnfinishedDeletion`].
    pub async fn delete_history(&self, op: OpNumber) -> Result<bool, LedgerError> {
        Ok(self.delete_transfers(DeletionBound::Op(op)).await?.has_deleted_transfers)
    }

    /// Like [`LedgerClient::delete_history`], up to the first transfer with a timestamp of `timestamp_ns` or
    /// later. Returns the first op that is kept. It refuses a time after log time.
    pub async fn delete_history_before_time(
        &self,
        timestamp_ns: u64,
    ) -> Result<OpNumber, LedgerError> {
        Ok(self.delete_transfers(DeletionBound::Time { timestamp_ns }).await?.first_retained_op)
    }

    /// Performs [`LedgerClient::delete_history`] or [`LedgerClient::delete_history_before_time`], and
    /// returns the whole outcome.
    pub async fn delete_transfers(
        &self,
        bound: DeletionBound,
    ) -> Result<DeletionOutcome, LedgerError> {
        match bound {
            DeletionBound::Op(op) => self.delete_before_op(op).await,
            DeletionBound::Time { timestamp_ns } => self.delete_before_time(timestamp_ns).await,
        }
    }

    /// Moves the start of the id window up to about 10 s ago, from where the window grows again. The next
    /// checkpoint then frees the deleted transfers that were in it, and their retries no longer get their
    /// first answer. It needs an operator's certificate.
    pub async fn shorten_id_window(&self) -> Result<(), LedgerError> {
        let request = DeletionRequest { shortens_window: 1, ..DeletionRequest::default() };
        self.delete_ops(request).await.map(drop)
    }

    async fn delete_before_op(&self, op: OpNumber) -> Result<DeletionOutcome, LedgerError> {
        let request = DeletionRequest { awaits_plan: 1, ..DeletionRequest::without_plan(op.0) };
        let result = self.delete_ops(request).await;
        if let Err(LedgerError::Reply(ReplyError::Refused(Refusal::OpOutOfRange))) = result {
            // An op of a lost history has an error of its own.
            self.client.resolve_position(op).await?;
        }
        let ops = result?;
        let first_retained_op = OpNumber(ops.end_op);
        let has_deleted_transfers = self.finish_deletion(ops).await.map_err(|error| {
            // The message of a step must not say that the call had no effect.
            let cause = Box::new(match error {
                LedgerError::Client(error) => error.into_unknown_outcome().into(),
                error => error,
            });
            LedgerError::UnfinishedDeletion { first_retained_op, cause }
        })?;
        Ok(DeletionOutcome { first_retained_op, has_deleted_transfers, earlier_op: None })
    }

    /// Submits the plan that lets a checkpoint free `ops`, and returns whether they had a transfer.
    async fn finish_deletion(&self, ops: DeletedRange) -> Result<bool, LedgerError> {
        let read_records = async {
            // A plan covers at least the ops that are already deleted.
            let (plan, _) = self.plan_deletion(DeletionBound::Op(OpNumber(0))).await?;
            let query = encode_request(Operation::FindDeletedTransfer, &[ops]);
            let reply = self.start_read(query, None).await?;
            let (_, flags) = decode_reply(&reply.body, 1, |flag: u8| Some(flag != 0))?;
            Ok((plan.op, plan.end_timestamp_ns, flags[0]))
        };
        let (op, end_timestamp_ns, has_transfers) = match read_records.await {
            // The records are damaged, or in an unavailable archive. The ledger then assumes the latest
            // timestamp that they can have.
            Err(LedgerError::Client(ClientError::Call(
                CallError::Timeout { .. } | CallError::DataDamaged,
            ))) => (ops.end_op, u64::MAX, ops.first_op < ops.end_op),
            result => result?,
        };
        // A later deletion still needs its records, and its plan covers `ops` too.
        if op == ops.end_op {
            self.delete_ops(DeletionRequest { op, end_timestamp_ns, ..Default::default() }).await?;
        }
        Ok(has_transfers)
    }

    async fn delete_ops(&self, request: DeletionRequest) -> Result<DeletedRange, LedgerError> {
        let request = encode_request(Operation::DeleteHistory, &[request]);
        Ok(self.submit_operator_request(request, 1).await?[0])
    }

    async fn delete_before_time(&self, timestamp_ns: u64) -> Result<DeletionOutcome, LedgerError> {
        let SummaryReply { time, .. } = self.get_summary().await?;
        let max_timestamp_ns = time.timestamp_ns.saturating_add(1);
        let future_time = LedgerError::FutureTime { timestamp_ns, max_timestamp_ns };
        // The ledger compares the time with log time, which can itself be ahead.
        check_past_time(timestamp_ns, &time, read_local_time_ns())?;
        let (plan, lacks_import) = self.plan_deletion(DeletionBound::Time { timestamp_ns }).await?;
        let logged_op = match lacks_import {
            true => self.find_logged_op_at_time(timestamp_ns).await?,
            false => None,
        };
        let outcome = match self.submit_deletion(plan, timestamp_ns).await {
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::FutureTime))) => Err(future_time),
            result => result,
        }?;
        let Some(op) = logged_op.filter(|&op| op > outcome.first_retained_op) else {
            return Ok(outcome);
        };
        let mut rest = self.delete_before_op(op).await?;
        rest.has_deleted_transfers |= outcome.has_deleted_transfers;
        Ok(DeletionOutcome { earlier_op: outcome.earlier_op, ..rest })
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

    async fn submit_deletion(
        &self,
        plan: DeletionPlan,
        requested_timestamp_ns: u64,
    ) -> Result<DeletionOutcome, LedgerError> {
        let DeletionPlan { op, end_timestamp_ns, has_transfers, earlier_op } = plan;
        let request = DeletionRequest {
            op,
            end_timestamp_ns,
            requested_timestamp_ns,
            ..DeletionRequest::default()
        };
        let ops = self.delete_ops(request).await?;
        Ok(DeletionOutcome {
            first_retained_op: OpNumber(ops.end_op),
            has_deleted_transfers: has_transfers != 0 && ops.first_op < ops.end_op,
            earlier_op: (earlier_op != 0).then_some(OpNumber(earlier_op)),
        })
    }
}
