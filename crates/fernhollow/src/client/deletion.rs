//! The deletion of history: a read in which the ledger derives the bounds from its records, and a write.
//!
//! A deletion by op takes effect in an earlier write, so that it keeps its position in the order of the calls.
//! A write reads no record, so neither an archive nor a damaged chunk can stop the commits at it.

use std::time::UNIX_EPOCH;

use vsrlog::{CallError, ClientError, OpNumber};

use super::{LedgerClient, LedgerError, SummaryReply};
use crate::results::Refusal;
use crate::wire::history::{
    DeletionBound, DeletionPlan, DeletionRequest, ExportPage, ExportRange, Progress, decode_step,
};
use crate::wire::{Operation, ReplyError, encode_request};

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
        self.submit_edit(encode_request(Operation::DeleteHistory, &[request])).await
    }

    async fn delete_before_op(&self, op: OpNumber) -> Result<DeletionOutcome, LedgerError> {
        let request = DeletionRequest { awaits_plan: 1, ..DeletionRequest::without_plan(op.0) };
        let result = self.submit_edit(encode_request(Operation::DeleteHistory, &[request])).await;
        if let Err(LedgerError::Reply(ReplyError::Refused(Refusal::OpOutOfRange))) = result {
            // An op of a lost history has an error of its own.
            self.client.resolve_position(op).await?;
        }
        result?;
        // A plan covers at least the ops that are already deleted.
        let plan = match self.plan_deletion(DeletionBound::Op(OpNumber(0))).await {
            // The records are damaged, or in an unavailable archive. The ledger then assumes the latest
            // timestamp that they can have.
            Err(LedgerError::Client(ClientError::Call(
                CallError::Timeout { .. } | CallError::DataDamaged,
            ))) => {
                let first_retained_op = self.read_first_retained_op().await?;
                DeletionPlan {
                    op: first_retained_op,
                    end_timestamp_ns: u64::MAX,
                    has_transfers: (op.0 >= first_retained_op).into(),
                    earlier_op: 0,
                }
            }
            plan => plan?,
        };
        self.submit_deletion(plan, 0).await
    }

    async fn delete_before_time(&self, timestamp_ns: u64) -> Result<DeletionOutcome, LedgerError> {
        let SummaryReply { time, .. } = self.get_summary().await?;
        let max_timestamp_ns = time.timestamp_ns.saturating_add(1);
        let future_time = LedgerError::FutureTime { timestamp_ns, max_timestamp_ns };
        // The ledger compares the time with log time, which can itself be ahead.
        let local_time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        if timestamp_ns > local_time_ns.max(max_timestamp_ns) {
            return Err(future_time);
        }
        let plan = self.plan_deletion(DeletionBound::Time { timestamp_ns }).await?;
        match self.submit_deletion(plan, timestamp_ns).await {
            Err(LedgerError::Reply(ReplyError::Refused(Refusal::FutureTime))) => Err(future_time),
            result => result,
        }
    }

    /// Reads the plan, after an import if it keeps ops whose timestamps only the log has.
    async fn plan_deletion(&self, bound: DeletionBound) -> Result<DeletionPlan, LedgerError> {
        let (progress, plan) = self.read_deletion_plan(bound).await?;
        if plan.op < progress.first_imported_op {
            self.try_import_log().await?;
            return Ok(self.read_deletion_plan(bound).await?.1);
        }
        Ok(plan)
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
    async fn read_first_retained_op(&self) -> Result<u64, LedgerError> {
        let query = encode_request(Operation::ExportTransfers, &[ExportRange::default()]);
        let reply = self.start_read(query, None).await?;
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
        self.submit_edit(encode_request(Operation::DeleteHistory, &[request])).await?;
        Ok(DeletionOutcome {
            first_retained_op: OpNumber(op),
            has_deleted_transfers: has_transfers != 0,
            earlier_op: (earlier_op != 0).then_some(OpNumber(earlier_op)),
        })
    }
}
