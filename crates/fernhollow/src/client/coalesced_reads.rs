//! Merges concurrent lookups of accounts, holds or references into one query.
//!
//! Lookups of transfers are not merged, because an id on disk or in a damaged block would delay or fail the other calls.

use bytes::Bytes;
use vsrlog::calls::CoalescedCall;
use vsrlog::{Client, Coalescer};
use zerocopy::{Immutable, IntoBytes};

use super::{BatchReply, LedgerClient, LedgerError, check_batch_size};
use crate::wire::{Operation, ReferenceKey, ReplyItem, decode_reply_range, encode_lookup};

/// A larger query saves little, and delays the writes at its replica.
const MAX_COALESCED_KEY_COUNT: usize = 1_000;

enum PendingLookup<F> {
    Coalesced(CoalescedCall),
    Alone(F),
}

fn count_max_keys(client: &Client) -> usize {
    // The header of a query is smaller than the largest key.
    let key_count = (client.get_max_request_bytes() / size_of::<ReferenceKey>()).saturating_sub(1);
    key_count.min(MAX_COALESCED_KEY_COUNT)
}

/// `header` has the code of the operation and the size of a key.
fn encode_coalesced_lookups(header: &[u8], keys: &[u8]) -> Bytes {
    encode_lookup(header[0], keys.len() / usize::from(header[1]), keys).into()
}

pub(super) fn create_read_coalescer(client: &Client) -> Coalescer {
    Coalescer::for_reads(client.clone(), count_max_keys(client), encode_coalesced_lookups)
}

impl LedgerClient {
    /// Starts a linearizable read with one item for each of `keys`.
    pub(super) fn lookup_keys<K: IntoBytes + Immutable, T: ReplyItem, U>(
        &self,
        operation: Operation,
        keys: &[K],
        convert_item: fn(T) -> Option<U>,
    ) -> impl Future<Output = Result<BatchReply<U>, LedgerError>> + Send + use<K, T, U> {
        let key_count = keys.len();
        let lookup = check_batch_size(key_count).map(|()| {
            if self.read_replica.is_some() || key_count > count_max_keys(&self.client) {
                return PendingLookup::Alone(self.read_items(operation, keys, None, convert_item));
            }
            let header = [operation as u8, size_of::<K>() as u8];
            PendingLookup::Coalesced(self.read_coalescer.submit(
                &header,
                key_count,
                keys.as_bytes(),
            ))
        });
        async move {
            let lookup = lookup?;
            let reply = match lookup {
                PendingLookup::Coalesced(call) => call.await?,
                PendingLookup::Alone(call) => return call.await,
            };
            let indexes = reply.first_index..reply.first_index + key_count;
            let (time, results) =
                decode_reply_range(&reply.body, reply.item_count, indexes, convert_item)?;
            Ok(BatchReply::from_read(reply.op, time, results))
        }
    }
}
