//! The messages with which the primary asks a replica of another binary whether it can apply requests,
//! and the backups to load the stored data of requests.

use bytes::{Buf, Bytes};

use super::define_wire_struct;
use crate::entry::Body;
use crate::types::Checksum;

define_wire_struct! {
    /// Asks the receiver to run its validator. The body holds requests, each after its size in 4 bytes.
    ValidationQuery {
        /// The version of the state machine in which the requests would be applied.
        version: u32,
    }
}

define_wire_struct! {
    /// Answers a [`ValidationQuery`]. The body has a byte for each request: 1 if it is valid, and else 0.
    ValidationResult {
        /// The checksum of the query's body.
        query_checksum: Checksum,
        /// The sender's [`Heartbeat::validator_id`](super::Heartbeat).
        validator_id: u64,
    }
}

define_wire_struct! {
    /// Asks a backup to load the stored data of requests. The body is like that of a [`ValidationQuery`].
    PrefetchQuery {}
}

define_wire_struct! {
    /// Says that the sender has finished a [`PrefetchQuery`].
    PrefetchResult {
        /// The checksum of the query's body.
        query_checksum: Checksum,
    }
}

/// Returns the body of a [`ValidationQuery`] for `requests`.
pub fn join_requests<'a>(requests: impl IntoIterator<Item = &'a Bytes>) -> Body {
    let mut bytes = Vec::new();
    for request in requests {
        bytes.extend((request.len() as u32).to_le_bytes());
        bytes.extend_from_slice(request);
    }
    Body::new(bytes)
}

/// Iterates over the complete requests in the `body` of a [`ValidationQuery`].
pub fn split_requests(body: &Body) -> impl Iterator<Item = &[u8]> {
    let mut bytes = &body.get_bytes()[..];
    std::iter::from_fn(move || {
        let size = bytes.try_get_u32_le().ok()?;
        bytes.split_off(..size as usize)
    })
}
