//! The reads of open holds and unique references, and their limits.

use super::{BatchReply, LedgerClient, LedgerError, check_batch_size, start_call};
use crate::decisions::TransferState;
use crate::records::{Hold, TableLimits, TableUsage, Transfer};
use crate::results::TransferResult;
use crate::wire::accounts::{AccountSearch, AccountTransfers};
use crate::wire::history::ExportRange;
use crate::wire::{HoldSearch, Operation, ReferenceKey, decode_hold_page, encode_request};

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

    /// Reads up to `max_count` open holds that debit or credit `account_id`, or of all accounts if that is 0. `max_count`
    /// is 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE), and fewer holds end the list.
    ///
    /// Holds have a fixed, arbitrary order. Pass 0 as `after_id`, and then the id of the last hold. Each hold that stays
    /// open meanwhile is listed exactly once.
    pub fn list_holds(
        &self,
        account_id: u128,
        after_id: u128,
        max_count: usize,
    ) -> impl Future<Output = Result<Vec<Hold>, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            check_batch_size(max_count)?;
            let (mut holds, mut first_bucket) = (Vec::new(), 0);
            loop {
                let free_count = (max_count - holds.len()) as u64;
                let search =
                    HoldSearch { account_id, after_id, first_bucket, max_count: free_count };
                let reply =
                    client.start_read(encode_request(Operation::ListHolds, &[search]), None);
                let (page, next_bucket) = decode_hold_page(&reply.await?.body)?;
                holds.extend(page);
                if next_bucket == 0 || holds.len() >= max_count {
                    return Ok(holds);
                }
                first_bucket = next_bucket;
            }
        })
    }

    /// Reads the post, the void or the expiry that has ended the hold `id`. It yields `NotFound` if the hold is open or has never
    /// existed, and `Deleted` if its history is. It searches the later transfers of the hold's debit account.
    pub fn find_hold_release(
        &self,
        id: u128,
    ) -> impl Future<Output = Result<TransferState, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            let state = client.lookup_transfers(&[id]).await?.results[0];
            // In this order, a hold that is created meanwhile does not count as ended.
            let is_open = client.lookup_holds(&[id]).await?.results[0].is_some();
            let hold = match state.to_exported() {
                None if !is_open => return Ok(state),
                Some(hold)
                    if !is_open
                        && hold.result == Some(TransferResult::Ok)
                        && hold.transfer.has_flag(Transfer::PENDING) =>
                {
                    hold
                }
                _ => return Ok(TransferState::NotFound),
            };
            let (mut ops, mut remaining_amount) =
                (ExportRange { first_op: hold.op.0, last_op: u64::MAX }, hold.amounts.held);
            while ops.first_op <= ops.last_op {
                let search = AccountSearch {
                    account_id: hold.transfer.debit_account_id,
                    ops,
                    min_count: 1_000,
                    is_descending: 0,
                };
                let body = client
                    .start_read(encode_request(Operation::ListAccountTransfers, &[search]), None)
                    .await?
                    .body;
                let (_, page) = AccountTransfers::decode(&body)?;
                if page.available_ops.get_first_op() > ops.first_op {
                    return Ok(TransferState::Deleted);
                }
                for release in page.transfers.into_iter().filter(|it| it.transfer.pending_id == id)
                {
                    remaining_amount = remaining_amount.saturating_sub(release.amounts.released);
                    if remaining_amount == 0 {
                        return Ok(release.into());
                    }
                }
                ops = page.remaining_ops;
            }
            Ok(TransferState::NotFound)
        })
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
    /// unless its limits are `expected`.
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
