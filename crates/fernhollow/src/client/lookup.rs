//! Lookups of transfers, which take several reads if their ids are old and scattered, or exceed one query.

use vsrlog::{OpNumber, Reply};

use super::old_ids::split_old_ids;
use super::{BatchReply, LedgerClient, LedgerError, check_batch_size, start_call};
use crate::decisions::TransferState;
use crate::wire::history::{ExportPage, ExportRange};
use crate::wire::{Operation, decode_reply_time, encode_request};

impl LedgerClient {
    /// Reads the transfers with 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) ids of any age at one op, each
    /// with its op and its first result.
    pub fn lookup_transfers(
        &self,
        ids: &[u128],
    ) -> impl Future<Output = Result<BatchReply<TransferState>, LedgerError>> + Send + use<> {
        let (client, ids) = (self.clone(), ids.to_vec());
        start_call(async move {
            check_batch_size(ids.len())?;
            if client.split_lookup(&ids).len() > 1 {
                return client.read_transfers_at_one_op(&ids).await;
            }
            let convert_state = TransferState::from_bytes;
            client.read_items(Operation::LookupTransfers, &ids, None, convert_state).await
        })
    }

    fn split_lookup<'a>(&self, ids: &'a [u128]) -> Vec<&'a [u128]> {
        let queries = ids.chunks(self.count_max_query_items::<u128>());
        queries.flat_map(|ids| split_old_ids(ids, |&id| id)).collect()
    }

    /// Reads the parts of `ids` in turn. Each part can show a different op.
    pub(super) async fn read_transfers(
        &self,
        ids: &[u128],
        min_op: Option<OpNumber>,
    ) -> Result<Vec<TransferState>, LedgerError> {
        let mut states = Vec::with_capacity(ids.len());
        for ids in self.split_lookup(ids) {
            let convert_state = TransferState::from_bytes;
            let reply = self.read_items(Operation::LookupTransfers, ids, min_op, convert_state);
            states.extend(reply.await?.results);
        }
        Ok(states)
    }

    /// Returns the reply to an empty export, and the first retained op at the op of that reply.
    async fn select_lookup_op(&self) -> Result<(Reply, u64), LedgerError> {
        let query = encode_request(Operation::ExportTransfers, &[ExportRange::default()]);
        let reply = self.start_read(query, None).await?;
        let first_retained_op = ExportPage::decode(&reply.body)?.progress.first_retained_op;
        Ok((reply, first_retained_op))
    }

    /// Selects the reply's op in a first read, and derives the states at that op from later reads.
    ///
    /// `Deleted` does not say when the deletion executed. If one has executed since the first read, it therefore
    /// selects a new op, and reads the remaining `NotFound` ids again. Each repetition has fewer ids.
    ///
    /// Without such a deletion, only an unused id can have become `Deleted`, by leaving the id window.
    async fn read_transfers_at_one_op(
        &self,
        ids: &[u128],
    ) -> Result<BatchReply<TransferState>, LedgerError> {
        let mut results = vec![TransferState::NotFound; ids.len()];
        let (mut reply, mut first_retained_op) = self.select_lookup_op().await?;
        loop {
            let (missing_results, missing_ids): (Vec<_>, Vec<u128>) = (results.iter_mut().zip(ids))
                .filter(|(state, _)| **state == TransferState::NotFound)
                .unzip();
            let states = self.read_transfers(&missing_ids, None).await?;
            missing_results.into_iter().zip(&states).for_each(|(result, state)| *result = *state);
            if states.contains(&TransferState::Deleted) {
                let (later_reply, later_retained_op) = self.select_lookup_op().await?;
                if later_retained_op != first_retained_op {
                    (reply, first_retained_op) = (later_reply, later_retained_op);
                    continue;
                }
            }
            for result in &mut results {
                *result = match *result {
                    TransferState::Found { op, .. } if op > reply.op => TransferState::NotFound,
                    TransferState::Found { op, .. } if op.0 < first_retained_op => {
                        TransferState::Deleted
                    }
                    state => state,
                };
            }
            let time = decode_reply_time(&reply.body)?;
            return Ok(BatchReply::from_read(reply.op, time, results));
        }
    }
}
