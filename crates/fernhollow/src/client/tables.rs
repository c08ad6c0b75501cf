//! The reads of open holds and unique references, and their limits.

use super::{BatchReply, LedgerClient, LedgerError, start_call};
use crate::records::{Hold, TableLimits, TableUsage};
use crate::wire::{Operation, ReferenceKey, encode_request};

impl LedgerClient {
    /// Reads 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) holds of any age at one op. An id without an open
    /// hold yields `None`.
    pub fn lookup_holds(
        &self,
        ids: &[u128],
    ) -> impl Future<Output = Result<BatchReply<Option<Hold>>, LedgerError>> + Send + use<> {
        let convert_hold = |hold: Hold| Some((hold.debit_account_id != 0).then_some(hold));
        self.lookup_keys(Operation::LookupHolds, ids, convert_hold)
    }

    /// Reads, for each of 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) `references`, the id of the transfer
    /// that has it as its unique reference in `ledger`. It yields `None` if that reference is not remembered.
    pub fn lookup_references(
        &self,
        ledger: u32,
        references: &[u128],
    ) -> impl Future<Output = Result<BatchReply<Option<u128>>, LedgerError>> + Send + use<> {
        let build_key = |&reference| ReferenceKey { reference, ledger, reserved: [0; _] };
        let keys: Vec<_> = references.iter().map(build_key).collect();
        let convert_id = |id: u128| Some((id != 0).then_some(id));
        self.lookup_keys(Operation::LookupReferences, &keys, convert_id)
    }

    /// Reads the numbers of holds and unique references, and their limits.
    pub fn get_table_usage(
        &self,
    ) -> impl Future<Output = Result<TableUsage, LedgerError>> + Send + use<> {
        let reply = self.read_items(Operation::GetTableUsage, &[(); 0], None, Some);
        async { Ok(reply.await?.results[0]) }
    }

    /// Replaces the limits, which needs the operator's role. A lower count removes nothing, and a lower age
    /// forgets the references that have reached it.
    pub fn set_table_limits(
        &self,
        limits: TableLimits,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        let (client, request) =
            (self.clone(), encode_request(Operation::SetTableLimits, &[limits]));
        start_call(async move { client.submit_edit(request).await })
    }

    /// Like [`LedgerClient::set_table_limits`], but the ledger refuses it with [`Refusal::GuardFailed`](crate::Refusal::GuardFailed)
    /// unless its limits are `expected`. It needs version 2 of the ledger.
    pub fn replace_table_limits(
        &self,
        expected: TableLimits,
        limits: TableLimits,
    ) -> impl Future<Output = Result<(), LedgerError>> + Send + use<> {
        let (client, request) =
            (self.clone(), encode_request(Operation::ReplaceTableLimits, &[[expected, limits]]));
        start_call(async move { client.submit_edit(request).await })
    }
}
