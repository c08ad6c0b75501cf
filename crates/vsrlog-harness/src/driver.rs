//! The interface through which the runner uses the ledger. The harness does not depend on the
//! ledger's crate, so that its verifier cannot share logic with what it checks.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use vsrlog::ReplicaId;

use crate::records::{
    AccountLookup, AccountState, Batch, Decision, StatementRow, Summary, TransferState,
};

/// The reply to a write.
#[derive(Clone, Debug)]
pub struct WriteReply {
    /// The request's op number.
    pub op: u64,
    /// The log timestamp of the request.
    pub timestamp_ns: u64,
    /// The result code of each item.
    pub result_codes: Vec<u8>,
}

/// The reply to an account lookup.
#[derive(Clone, Debug)]
pub struct LookupReply {
    /// The last op that the answering replica had applied.
    pub op: u64,
    /// One item per id.
    pub states: Vec<Option<AccountState>>,
}

impl LookupReply {
    /// Pairs each of `ids` with its state. A missing item counts as an account that was not found.
    pub(crate) fn into_lookups(self, ids: &[u128]) -> Vec<AccountLookup> {
        let mut states = self.states.into_iter();
        ids.iter().map(|&id| AccountLookup { id, state: states.next().flatten() }).collect()
    }
}

/// A call that ended without a reply.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct DriverError {
    /// The client's description of the error.
    pub message: String,
    /// `false` if the client promises that the request did not execute.
    pub may_have_executed: bool,
}

/// One ledger client with its own session.
pub trait Driver: Send + Sync + 'static {
    /// A batch in the form that the client accepts.
    type Request: Send + 'static;

    /// Returns the name of the ledger's state machine, with which a group is created.
    fn get_state_machine_name() -> &'static str;

    /// Converts `batch`. This runs ahead of the send time, and is not part of the latency.
    fn prepare_request(batch: &Batch) -> Self::Request;

    /// Submits `request` before it returns, without blocking, on any thread. Requests must execute
    /// in the order of these calls.
    fn submit_request(
        &self,
        request: Self::Request,
    ) -> impl Future<Output = Result<WriteReply, DriverError>> + Send + use<Self>;

    /// Reads accounts linearizably from `replica`, or else from the replica that the client chooses.
    fn lookup_accounts(
        &self,
        replica: Option<ReplicaId>,
        ids: &[u128],
    ) -> impl Future<Output = Result<LookupReply, DriverError>> + Send;

    /// Reads accounts from `replica`, with their totals exactly after `op`.
    fn lookup_past_accounts(
        &self,
        replica: ReplicaId,
        op: u64,
        ids: &[u128],
    ) -> impl Future<Output = Result<LookupReply, DriverError>> + Send;

    /// Exports the transfers of `ops` from `replica`, or else from the replica that the client chooses.
    /// Sends them to `rows` in order, until that is closed. The last of `ops` holds a write.
    fn export_transfers(
        &self,
        replica: Option<ReplicaId>,
        ops: RangeInclusive<u64>,
        rows: mpsc::Sender<Vec<Decision>>,
    ) -> impl Future<Output = Result<(), DriverError>> + Send;

    /// Reads what `replica` remembers of the transfer `ids`, one item per id.
    fn lookup_transfers(
        &self,
        replica: ReplicaId,
        ids: &[u128],
    ) -> impl Future<Output = Result<Vec<TransferState>, DriverError>> + Send;

    /// Returns the latest write, and the latest `row_count` transfers of an account up to it, the latest first.
    fn read_statement(
        &self,
        account_id: u128,
        row_count: usize,
    ) -> impl Future<Output = Result<(u64, Vec<StatementRow>), DriverError>> + Send;

    /// Returns the number of open holds.
    fn count_open_holds(&self) -> impl Future<Output = Result<u64, DriverError>> + Send;

    /// Reads the summary of `replica`.
    fn get_summary(
        &self,
        replica: ReplicaId,
    ) -> impl Future<Output = Result<Summary, DriverError>> + Send;
}
