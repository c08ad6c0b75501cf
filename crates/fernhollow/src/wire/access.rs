//! The requests and replies of grants and of the audit log. Each has one item, which is encoded with `postcard`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::{LedgerTime, Operation, ReplyError, RequestHeader, begin_reply, decode_reply_items};
use crate::audit::AuditAction;
use crate::results::Refusal;

/// The reply to [`Operation::ListEvents`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPage {
    /// The page is empty if the query names an earlier op.
    pub first_retained_op: u64,
    /// The last op that can have an event of the query so far.
    pub last_op: u64,
    /// The first op that the page does not cover.
    pub next_op: u64,
    /// The op, the timestamp, the caller and the action of each event.
    pub events: Vec<(u64, u64, String, AuditAction)>,
}

/// The reply to [`Operation::LookupCallers`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallerPage {
    /// The page is empty if the query names an earlier op.
    pub first_retained_op: u64,
    /// For at least the first of the ops otherwise.
    pub callers: Vec<Option<String>>,
}

/// Encodes a request whose item is `value`.
pub fn encode_value_request(operation: Operation, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, RequestHeader::new(operation, 1).as_bytes().to_vec())
        .expect("a vector has no size limit")
}

fn decode_whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(bytes).ok()?;
    remainder.is_empty().then_some(value)
}

pub(super) fn decode_value_item<T: DeserializeOwned>(
    header: &RequestHeader,
    item: &[u8],
) -> Result<T, Refusal> {
    if header.item_count != 1 {
        return Err(Refusal::ItemCountOutOfRange);
    }
    decode_whole(item).ok_or(Refusal::MalformedItems)
}

pub(crate) fn encode_value_reply(time: LedgerTime, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, begin_reply::<u8>(time, 1)).expect("a vector has no size limit")
}

/// Decodes a reply whose item is a `T`.
pub fn decode_value_reply<T: DeserializeOwned>(body: &[u8]) -> Result<(LedgerTime, T), ReplyError> {
    decode_reply_items(body, 1, decode_whole)
}
