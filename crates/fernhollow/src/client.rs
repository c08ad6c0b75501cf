//! The typed client: one batch per request, over a [`vsrlog::Client`].
//!
//! A call starts when its method is called, from any thread, and not when its future is polled. The
//! writes of one client execute in the order of the calls.

use bytes::Bytes;
use vsrlog::{Call, Client, ClientError, Config, Execution, OpNumber, ReplicaId};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::records::{Account, AccountState, Summary, Transfer, TransferState};
use crate::results::{AccountResult, TransferResult};
use crate::wire::{
    LedgerTime, MAX_BATCH_SIZE, Operation, ReplyError, decode_reply, decode_results,
    encode_request, encode_transfers,
};

/// The failure of a whole call. The failures of single items are results, not errors.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LedgerError {
    /// The batch was not sent.
    #[error("a batch has 1 to {MAX_BATCH_SIZE} items, and this one has {item_count}")]
    BatchSize {
        /// The number of items in the batch.
        item_count: usize,
    },
    /// The call ended without a reply.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The reply has no items.
    #[error(transparent)]
    Reply(#[from] ReplyError),
}

impl LedgerError {
    /// Returns whether the request took effect. If that is unknown, submitting the same accounts or
    /// transfers again is still safe, because an id takes effect at most once.
    pub fn get_execution(&self) -> Execution {
        match self {
            Self::BatchSize { .. } | Self::Reply(ReplyError::Refused(_)) => Execution::NotExecuted,
            Self::Client(error) => error.get_execution(),
            Self::Reply(ReplyError::Malformed { .. }) => Execution::Unknown,
        }
    }
}

/// The reply to a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BatchReply<T> {
    /// The op number of a write. For a read, the last op that the answering replica had applied.
    pub op: OpNumber,
    /// The log time and the id window at `op`.
    pub time: LedgerTime,
    /// One result for each item of the batch, in the same order.
    pub results: Vec<T>,
}

/// The reply to [`LedgerClient::get_summary`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SummaryReply {
    /// The last op that the answering replica had applied.
    pub op: OpNumber,
    /// The log time and the id window at `op`.
    pub time: LedgerTime,
    /// The state of the ledger at `op`.
    pub summary: Summary,
}

/// An encoded write whose results have the type `R`. Cloning it copies no items.
#[derive(Clone, Debug)]
pub struct WriteBatch<R> {
    body: Bytes,
    item_count: usize,
    decode_result: fn(u8) -> Option<R>,
}

impl WriteBatch<AccountResult> {
    /// Encodes a batch that creates `accounts`.
    pub fn from_accounts(accounts: &[Account]) -> Result<Self, LedgerError> {
        let body = encode_batch(Operation::CreateAccounts, accounts)?;
        Ok(Self { body, item_count: accounts.len(), decode_result: AccountResult::from_code })
    }
}

impl WriteBatch<TransferResult> {
    /// Encodes a batch that executes `transfers`.
    pub fn from_transfers(transfers: &[Transfer]) -> Result<Self, LedgerError> {
        check_batch_size(transfers.len())?;
        let body = encode_transfers(transfers).into();
        Ok(Self { body, item_count: transfers.len(), decode_result: TransferResult::from_code })
    }
}

/// A session with a ledger cluster. Clones share the session.
#[derive(Clone, Debug)]
pub struct LedgerClient {
    client: Client,
    read_replica: Option<ReplicaId>,
}

impl LedgerClient {
    /// Connects with the default options.
    pub async fn connect(config: &Config) -> Result<Self, LedgerError> {
        Ok(Self::new(Client::connect(config).await?))
    }

    /// Uses the session of `client`, for example one from a [`vsrlog::Connector`].
    pub fn new(client: Client) -> Self {
        Self { client, read_replica: None }
    }

    /// Returns the underlying client, which reports the replicas' status and closes the session.
    pub fn get_log_client(&self) -> &Client {
        &self.client
    }

    /// Returns a clone whose reads only `replica` answers, or any replica for `None`. Reads are
    /// linearizable in both cases.
    pub fn with_read_replica(&self, replica: Option<ReplicaId>) -> Self {
        Self { client: self.client.clone(), read_replica: replica }
    }

    /// Creates 1 to [`MAX_BATCH_SIZE`] accounts.
    pub fn create_accounts(
        &self,
        accounts: &[Account],
    ) -> impl Future<Output = Result<BatchReply<AccountResult>, LedgerError>> + Send + use<> {
        let reply = WriteBatch::from_accounts(accounts).map(|batch| self.submit_batch(batch));
        async { reply?.await }
    }

    /// Executes 1 to [`MAX_BATCH_SIZE`] transfers, one after another.
    pub fn create_transfers(
        &self,
        transfers: &[Transfer],
    ) -> impl Future<Output = Result<BatchReply<TransferResult>, LedgerError>> + Send + use<> {
        let reply = WriteBatch::from_transfers(transfers).map(|batch| self.submit_batch(batch));
        async { reply?.await }
    }

    /// Submits a batch that was encoded earlier.
    pub fn submit_batch<R: Clone + Send>(
        &self,
        batch: WriteBatch<R>,
    ) -> impl Future<Output = Result<BatchReply<R>, LedgerError>> + Send + use<R> {
        let WriteBatch { body, item_count, decode_result } = batch;
        let call = self.client.submit(body);
        async move {
            let reply = call.await?;
            let (time, results) = decode_results(&reply.body, item_count, decode_result)?;
            Ok(BatchReply { op: reply.op, time, results })
        }
    }

    /// Reads 1 to [`MAX_BATCH_SIZE`] accounts at one op. An unknown id yields `None`.
    pub fn lookup_accounts(
        &self,
        ids: &[u128],
    ) -> impl Future<Output = Result<BatchReply<Option<AccountState>>, LedgerError>> + Send + use<>
    {
        let call = encode_batch(Operation::LookupAccounts, ids).map(|query| self.start_read(query));
        receive_reply(call, ids.len(), |state: AccountState| {
            Some((state.account.id != 0).then_some(state))
        })
    }

    /// Reads the op number and the first result of 1 to [`MAX_BATCH_SIZE`] transfer ids.
    pub fn lookup_transfers(
        &self,
        ids: &[u128],
    ) -> impl Future<Output = Result<BatchReply<TransferState>, LedgerError>> + Send + use<> {
        let call =
            encode_batch(Operation::LookupTransfers, ids).map(|query| self.start_read(query));
        receive_reply(call, ids.len(), TransferState::from_bytes)
    }

    /// Reads the ledger's counters and its balance digest.
    pub fn get_summary(
        &self,
    ) -> impl Future<Output = Result<SummaryReply, LedgerError>> + Send + use<> {
        let call = self.start_read(encode_request::<u8>(Operation::GetSummary, &[]).into());
        async {
            let BatchReply { op, time, results } = receive_reply(Ok(call), 1, Some).await?;
            Ok(SummaryReply { op, time, summary: results[0] })
        }
    }

    fn start_read(&self, query: Bytes) -> Call {
        match self.read_replica {
            Some(replica) => self.client.read_from(replica, query),
            None => self.client.read(query),
        }
    }
}

fn check_batch_size(item_count: usize) -> Result<(), LedgerError> {
    match item_count {
        1..=MAX_BATCH_SIZE => Ok(()),
        _ => Err(LedgerError::BatchSize { item_count }),
    }
}

fn encode_batch<T: IntoBytes + Immutable>(
    operation: Operation,
    items: &[T],
) -> Result<Bytes, LedgerError> {
    check_batch_size(items.len())?;
    Ok(encode_request(operation, items).into())
}

async fn receive_reply<T: FromBytes + Immutable + Copy, U>(
    call: Result<Call, LedgerError>,
    item_count: usize,
    convert_item: impl Fn(T) -> Option<U>,
) -> Result<BatchReply<U>, LedgerError> {
    let reply = call?.await?;
    let (time, results) = decode_reply(&reply.body, item_count, convert_item)?;
    Ok(BatchReply { op: reply.op, time, results })
}
