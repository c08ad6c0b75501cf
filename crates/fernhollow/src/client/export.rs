//! The transfers of the log with their outcomes, and balances at a past op.
//!
//! The log holds requests but no replies. The id history holds the op, the index and the result of
//! each decision, so joining the two yields every decided transfer once. A past balance is a current
//! one less the transfers since.

use std::collections::VecDeque;
use std::fmt::Display;

use foldhash::HashMap;
use serde::{Serialize, Serializer};
use vsrlog::{OpNumber, Record, Subscription};

use super::{BatchReply, LedgerClient, LedgerError, check_batch_size, convert_account_state};
use crate::ledger::WINDOW_MS;
use crate::records::{AccountState, Transfer, TransferState, get_id_time_ms};
use crate::results::TransferResult;
use crate::wire::{MAX_BATCH_SIZE, Operation, Write};

/// A transfer that the ledger has decided. It serializes as one flat object, with the ids as decimal
/// strings and the result by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ExportedTransfer {
    /// The op that decided it.
    pub op: OpNumber,
    /// Its index in the request of that op.
    pub item_index: u32,
    /// The log timestamp of that op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The transfer as it was submitted.
    pub transfer: Transfer,
    /// `None` if its id has left the id window since. It may then also be a repetition.
    pub result: Option<TransferResult>,
}

impl Serialize for ExportedTransfer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        /// Many JSON parsers round a number of more than 53 bits.
        struct Text<T>(T);

        impl<T: Display> Serialize for Text<T> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&self.0)
            }
        }

        use serde::ser::SerializeStruct;
        let Self { op, item_index, timestamp_ns, transfer, result } = self;
        let mut object = serializer.serialize_struct("ExportedTransfer", 11)?;
        object.serialize_field("op", &op.0)?;
        object.serialize_field("item_index", item_index)?;
        object.serialize_field("timestamp_ns", timestamp_ns)?;
        object.serialize_field("id", &Text(transfer.id))?;
        object.serialize_field("debit_account_id", &Text(transfer.debit_account_id))?;
        object.serialize_field("credit_account_id", &Text(transfer.credit_account_id))?;
        object.serialize_field("amount", &transfer.amount)?;
        object.serialize_field("ledger", &transfer.ledger)?;
        object.serialize_field("code", &transfer.code)?;
        object.serialize_field("flags", &transfer.flags)?;
        object.serialize_field("result", &result.map(TransferResult::get_name))?;
        object.end()
    }
}

/// The decided transfers from an op on, in log order, across failovers. Each id appears once, with
/// its first result: transfers with the results 1 to 4 changed nothing, and are left out.
#[derive(Debug)]
#[must_use = "an export fetches transfers only when it is asked for them"]
pub struct TransferExport {
    client: LedgerClient,
    subscription: Subscription,
    /// Fetched, and not yet returned.
    requests: VecDeque<Record>,
}

impl TransferExport {
    /// Waits for the transfers of the next one or more ops. An op is never split, so an export from
    /// the op after the last transfer continues this one.
    ///
    /// An error or a cancelled call loses nothing. If the next op is no longer in the log, the error
    /// is [`CallError::Trimmed`](vsrlog::CallError::Trimmed).
    pub async fn next_batch(&mut self) -> Result<Vec<ExportedTransfer>, LedgerError> {
        loop {
            let transfers = self.fetch_transfers(|_| true).await?;
            if !transfers.is_empty() {
                return Ok(transfers);
            }
        }
    }

    /// Like [`TransferExport::next_batch`], but returns `None` after the transfers of `last_op`, and
    /// discards later ones. That op must hold a write, as [`LedgerTime::write_op`](crate::wire::LedgerTime) does.
    pub async fn next_batch_until(
        &mut self,
        last_op: OpNumber,
    ) -> Result<Option<Vec<ExportedTransfer>>, LedgerError> {
        while self.get_next_op() <= last_op {
            let transfers = self.fetch_transfers(|exported| exported.op <= last_op).await?;
            if !transfers.is_empty() {
                return Ok(Some(transfers));
            }
        }
        Ok(None)
    }

    /// Returns the first op that has not been exported.
    pub fn get_next_op(&self) -> OpNumber {
        self.requests.front().map_or(self.subscription.get_position(), |record| record.position).op
    }

    /// Consumes at least one request, and returns those of its transfers for which `is_selected` holds.
    async fn fetch_transfers(
        &mut self,
        is_selected: impl Fn(&ExportedTransfer) -> bool,
    ) -> Result<Vec<ExportedTransfer>, LedgerError> {
        if self.requests.is_empty() {
            self.requests = self.subscription.next_batch().await?.into();
        }
        let (mut transfers, mut request_count) = (Vec::new(), 0);
        while transfers.len() < MAX_BATCH_SIZE && request_count < self.requests.len() {
            transfers.extend(list_transfers(&self.requests[request_count]).filter(&is_selected));
            request_count += 1;
        }
        let mut decided = Vec::with_capacity(transfers.len());
        for batch in transfers.chunks(MAX_BATCH_SIZE) {
            let ids: Vec<_> = batch.iter().map(|exported| exported.transfer.id).collect();
            let min_op = batch[batch.len() - 1].op;
            let states = self.client.read_transfers(&ids, Some(min_op)).await?.results;
            decided.extend(batch.iter().zip(states).filter_map(join_outcome));
        }
        self.requests.drain(..request_count);
        Ok(decided)
    }
}

/// Yields the transfers of a request without their results, or none if it is another request.
fn list_transfers(request: &Record) -> impl Iterator<Item = ExportedTransfer> {
    let transfers = match Write::decode(&request.body) {
        Ok(Write::CreateTransfers(transfers)) => transfers.unpack_transfers(),
        _ => Vec::new(),
    };
    let (op, timestamp_ns) = (request.position.op, request.timestamp.0);
    (0..).zip(transfers).map(move |(item_index, transfer)| ExportedTransfer {
        op,
        item_index,
        timestamp_ns,
        transfer,
        result: None,
    })
}

/// Returns `exported` with its result, unless `state` shows that it did not decide its id.
fn join_outcome((exported, state): (&ExportedTransfer, TransferState)) -> Option<ExportedTransfer> {
    match state {
        TransferState::NotFound => None,
        TransferState::Found { op, item_index, result } => {
            let is_decision = (op, item_index) == (exported.op, exported.item_index);
            is_decision.then_some(ExportedTransfer { result: Some(result), ..*exported })
        }
        TransferState::BelowWindow => {
            let expiry_ms = get_id_time_ms(exported.transfer.id) + WINDOW_MS;
            (expiry_ms >= exported.timestamp_ns / 1_000_000).then_some(*exported)
        }
    }
}

impl LedgerClient {
    /// Returns the decided transfers of all clients from `first_op` on. They come from the replica
    /// of [`LedgerClient::with_read_replica`], or else from any.
    pub fn export_transfers(&self, first_op: OpNumber) -> TransferExport {
        let mut subscription = self.client.subscribe(first_op);
        if let Some(replica) = self.read_replica {
            subscription = subscription.with_replica(replica);
        }
        TransferExport { client: self.clone(), subscription, requests: VecDeque::new() }
    }

    /// Reads 1 to [`MAX_BATCH_SIZE`] accounts with their totals exactly after `op`, from the replica
    /// of [`LedgerClient::with_read_replica`], or else from any. It needs no quorum.
    ///
    /// It waits until the replica has applied `op`, and reads the log from there on, which must be
    /// retained. An account that was created later has totals of zero. The reply's `time` is current.
    pub async fn lookup_accounts_at(
        &self,
        op: OpNumber,
        ids: &[u128],
    ) -> Result<BatchReply<Option<AccountState>>, LedgerError> {
        check_batch_size(ids.len())?;
        let current =
            self.read_items(Operation::LookupAccounts, ids, Some(op), convert_account_state);
        let mut reply = current.await?;
        let last_op = OpNumber(reply.time.write_op);
        let mut states: HashMap<_, _> =
            reply.results.iter().flatten().map(|&state| (state.account.id, state)).collect();
        let mut export = self.export_transfers(op + 1);
        while export.get_next_op() <= last_op {
            let is_selected = |&ExportedTransfer { op, transfer, .. }: &ExportedTransfer| {
                let ids = [transfer.debit_account_id, transfer.credit_account_id];
                op <= last_op && ids.iter().any(|id| states.contains_key(id))
            };
            for ExportedTransfer { op, transfer, result, .. } in
                export.fetch_transfers(is_selected).await?
            {
                let expired = LedgerError::OutcomeExpired { op, id: transfer.id };
                if result.ok_or(expired)? == TransferResult::Ok {
                    let amount = u128::from(transfer.amount);
                    states.entry(transfer.debit_account_id).and_modify(|it| it.debits -= amount);
                    states.entry(transfer.credit_account_id).and_modify(|it| it.credits -= amount);
                }
            }
        }
        reply.results.iter_mut().flatten().for_each(|state| *state = states[&state.account.id]);
        Ok(BatchReply { op, ..reply })
    }
}
