//! Submits the writes of a client in the order of their calls.
//!
//! Small batches of transfers are coalesced.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use vsrlog::calls::CoalescedCall;
use vsrlog::{Call, Client, ClientError, Coalescer, OpNumber};
use zerocopy::{FromBytes, IntoBytes};

use super::SubmittedItems;
use super::old_ids::split_old_ids;
use crate::records::Transfer;
use crate::wire::{compute_max_batch_size, encode_transfers};

/// A larger batch gains little from company, and is encoded without a copy.
const MAX_COALESCED_BATCH_SIZE: usize = 1_000;

/// Clones share the order of their writes.
#[derive(Clone, Debug)]
pub(super) struct Writer {
    coalescer: Coalescer,
    max_coalesced_size: usize,
}

/// A write that has its position in the order of the client's writes.
pub(super) enum PendingWrite {
    Coalesced(CoalescedCall),
    Alone(Call),
}

/// The reply to the request that contained a batch.
pub(super) struct WriteReply {
    pub(super) op: OpNumber,
    pub(super) body: Bytes,
    pub(super) request_item_count: usize,
    /// The items of the batch in that request.
    pub(super) item_indexes: Range<usize>,
}

fn encode_coalesced_transfers(_header: &[u8], records: &[u8]) -> Bytes {
    let records = records.chunks_exact(size_of::<Transfer>());
    let transfers =
        records.map(|record| Transfer::read_from_bytes(record).expect("the size is exact"));
    encode_transfers(&transfers.collect::<Vec<_>>()).into()
}

impl Writer {
    pub(super) fn new(client: Client) -> Self {
        let max_batch_size = compute_max_batch_size(client.get_max_request_bytes());
        Self {
            coalescer: Coalescer::with_encoder(client, max_batch_size, encode_coalesced_transfers),
            max_coalesced_size: max_batch_size.min(MAX_COALESCED_BATCH_SIZE),
        }
    }

    pub(super) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { coalescer: self.coalescer.with_timeout(timeout), ..*self }
    }

    /// Submits a batch whose size is valid.
    pub(super) fn submit_transfers(
        &self,
        transfers: &[Transfer],
    ) -> (PendingWrite, SubmittedItems) {
        // An open chain would continue in the batch of the next caller, which must not wait for the reads of old ids either.
        let is_open = transfers.last().is_some_and(|last| last.flags & Transfer::LINKED != 0);
        if !is_open
            && transfers.len() <= self.max_coalesced_size
            && split_old_ids(transfers, |transfer| transfer.id).len() == 1
        {
            let call = self.coalescer.submit(&[], transfers.len(), transfers.as_bytes());
            return (PendingWrite::Coalesced(call), SubmittedItems::Transfers(transfers.to_vec()));
        }
        let request = Bytes::from(encode_transfers(transfers));
        (self.submit_request(request.clone()), SubmittedItems::Request(request))
    }

    /// Submits `request` as an op of its own.
    pub(super) fn submit_request(&self, request: Bytes) -> PendingWrite {
        PendingWrite::Alone(self.coalescer.submit_alone(request))
    }
}

impl PendingWrite {
    /// Waits for the reply to a batch of `item_count` items.
    pub(super) async fn receive_reply(self, item_count: usize) -> Result<WriteReply, ClientError> {
        let reply = match self {
            Self::Coalesced(call) => {
                let reply = call.await?;
                return Ok(WriteReply {
                    op: reply.op,
                    body: reply.body,
                    request_item_count: reply.item_count,
                    item_indexes: reply.first_index..reply.first_index + item_count,
                });
            }
            Self::Alone(call) => call.await?,
        };
        let (op, body) = (reply.op, reply.body);
        Ok(WriteReply { op, body, request_item_count: item_count, item_indexes: 0..item_count })
    }
}
