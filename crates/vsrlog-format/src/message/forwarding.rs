//! The messages between an entry point and the primary, and the encoding of a bundle of submissions.
//!
//! An entry point numbers what it forwards with *tokens*, which increase within its boot and start at a
//! random value. The primary's answers name a token instead of a client.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::{CloseSession, DecodeError, HEADER_SIZE, Register, Registered, RejectionReason};
use super::{Request, define_wire_struct};
use crate::access::{CallerName, KeyTag};
use crate::entry::{Body, MAX_PAYLOAD_SIZE};
use crate::types::{
    ClientIdentity, OpNumber, RegistrationNonce, RequestNumber, SessionId, Timestamp,
};

define_wire_struct! {
    /// Follows submissions on their traffic class (`ForwardingFence`). The primary returns it
    /// (`FenceCommitted`) once it has evaluated them, and their entries have committed.
    ForwardingFence {
        /// The last token that was forwarded before the fence.
        token: u64,
        /// In the answer, an op that covers those entries. Otherwise zero.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// Passes a client's request for a `TimeMark` entry from a backup to the primary. It has no answer.
    RequestTimeMark {
        /// The log time that the entry must reach.
        timestamp: Timestamp,
    }
}

define_wire_struct! {
    /// Refuses a forwarded submission.
    ForwardedRejection {
        /// The submission.
        token: u64,
        /// The cause.
        reason: RejectionReason,
    }
}

define_wire_struct! {
    /// Says that a forwarded submission waits at the primary for stored data, while other sessions overtake it.
    ForwardedHold {
        /// The submission.
        token: u64,
    }
}

define_wire_struct! {
    /// A session whose request has been pending at an entry point for a while. The primary counts it as active.
    WaitingSession {
        /// The session that the request names.
        id: SessionId,
        /// The sender of the request.
        identity: ClientIdentity,
    }
}

impl WaitingSession {
    /// Yields the elements of the `body` of a `WaitingSessions` message.
    pub fn decode_list(body: &[u8]) -> impl Iterator<Item = Self> {
        let elements = body.chunks_exact(size_of::<Self>());
        elements.filter_map(|bytes| zerocopy::TryFromBytes::try_read_from_bytes(bytes).ok())
    }
}

define_wire_struct! {
    /// Says that a forwarded registration has committed.
    ForwardedRegistration {
        /// The submission.
        token: u64,
        /// The answer for the client, with the limits of the primary.
        registered: Registered,
    }
}

/// A client message that may become an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant is documented at the type of its fields")]
pub enum Submission {
    Register(Register, CallerName),
    Request(Request, Body),
    Close(CloseSession),
}

impl Submission {
    /// Returns the size of the client's message, which queues and windows are charged with.
    pub fn get_size(&self) -> usize {
        match self {
            Self::Request(_, body) => HEADER_SIZE + body.get_bytes().len(),
            Self::Register(..) | Self::Close(_) => HEADER_SIZE,
        }
    }
}

/// A submission on its way from an entry point to the primary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forwarded {
    /// Its position among the entry point's submissions.
    pub token: u64,
    /// The identity that the entry point has authenticated.
    pub identity: ClientIdentity,
    /// The key with which it has.
    pub key_tag: KeyTag,
    /// What the client sent. A bundle omits [`Request::retry_count`] and [`Request::copy_recipients`].
    pub submission: Submission,
}

/// Postcard encodes the integers as varints.
#[derive(Serialize, Deserialize)]
struct PackedItem {
    token_increase: u64,
    /// The identity and the key tag. Absent if they are those of the previous item.
    sender: Option<([u8; 16], u32)>,
    fields: PackedFields,
}

#[derive(Serialize, Deserialize)]
enum PackedFields {
    Register { nonce: [u8; 16], previous_session: u64, name: CallerName },
    Request { session: u64, number: u64, unacknowledged_count: u64, body_size: u32 },
    Close { session: u64 },
}

/// Builds the body of a `Submissions` message. Each item takes less than [`Submission::get_size`].
#[derive(Debug, Default)]
pub struct BundleWriter {
    bytes: Vec<u8>,
    token: u64,
    sender: Option<([u8; 16], u32)>,
}

impl BundleWriter {
    /// Returns the size of the body so far.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Appends `item`.
    pub fn push_item(&mut self, item: &Forwarded) {
        let (fields, body): (_, &[u8]) = match &item.submission {
            Submission::Register(Register { nonce, previous_session }, name) => (
                PackedFields::Register {
                    nonce: nonce.0,
                    previous_session: previous_session.0,
                    name: *name,
                },
                &[],
            ),
            Submission::Request(request, body) => {
                let fields = PackedFields::Request {
                    session: request.session.0,
                    number: request.number.0,
                    unacknowledged_count: request.number.0.wrapping_sub(request.acknowledged.0),
                    body_size: body.get_bytes().len() as u32,
                };
                (fields, body.get_bytes())
            }
            Submission::Close(close) => (PackedFields::Close { session: close.session.0 }, &[]),
        };
        let sender = (item.identity.0, item.key_tag.0);
        let is_new_sender = self.sender.replace(sender) != Some(sender);
        let packed = PackedItem {
            token_increase: item.token.wrapping_sub(std::mem::replace(&mut self.token, item.token)),
            sender: is_new_sender.then_some(sender),
            fields,
        };
        postcard::to_io(&packed, &mut self.bytes).expect("a vector accepts every write");
        self.bytes.extend_from_slice(body);
    }

    /// Returns the body unless it is empty, and starts the next one.
    pub fn take_body(&mut self) -> Option<Body> {
        (!self.bytes.is_empty()).then(|| Body::new(std::mem::take(self).bytes))
    }
}

/// Iterates over the items in the body of a `Submissions` message, and ends after an error.
#[derive(Debug)]
pub struct BundleReader {
    bytes: Bytes,
    token: u64,
    sender: Option<([u8; 16], u32)>,
}

impl BundleReader {
    /// Starts at the first item of `body`. The items share its memory.
    pub fn new(body: &Body) -> Self {
        Self { bytes: body.get_bytes().clone(), token: 0, sender: None }
    }

    fn read_item(&mut self) -> Option<Forwarded> {
        let (packed, remainder) = postcard::take_from_bytes::<PackedItem>(&self.bytes).ok()?;
        self.bytes.advance(self.bytes.len() - remainder.len());
        self.token = self.token.wrapping_add(packed.token_increase);
        self.sender = packed.sender.or(self.sender);
        let submission = match packed.fields {
            PackedFields::Register { nonce, previous_session, name } => Submission::Register(
                Register {
                    nonce: RegistrationNonce(nonce),
                    previous_session: SessionId(previous_session),
                },
                name,
            ),
            PackedFields::Request { session, number, unacknowledged_count, body_size } => {
                if body_size as usize > self.bytes.len().min(MAX_PAYLOAD_SIZE) {
                    return None;
                }
                let acknowledged = RequestNumber(number.wrapping_sub(unacknowledged_count));
                let request = Request::new(SessionId(session), RequestNumber(number), acknowledged);
                Submission::Request(request, Body::new(self.bytes.split_to(body_size as usize)))
            }
            PackedFields::Close { session } => {
                Submission::Close(CloseSession { session: SessionId(session) })
            }
        };
        let (identity, key_tag) = self.sender?;
        Some(Forwarded {
            token: self.token,
            identity: ClientIdentity(identity),
            key_tag: KeyTag(key_tag),
            submission,
        })
    }
}

impl Iterator for BundleReader {
    type Item = Result<Forwarded, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.bytes.is_empty()).then(|| {
            self.read_item().ok_or_else(|| {
                self.bytes.clear();
                DecodeError::InvalidField("forwarded submission")
            })
        })
    }
}
