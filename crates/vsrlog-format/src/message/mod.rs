//! The messages of the protocol and their encoding.
//!
//! A message is a fixed 128-byte [`Header`] and a body. The header holds the fields of most
//! commands, a checksum of itself and a checksum of the body. The protocol tolerates the loss,
//! duplication, delay and reordering of any message.
//!
//! Integers are little-endian, checksums are XXH3-128, and a nonzero reserved byte is an error. A structure is encoded as its
//! fields in order, without padding, unless its comment names `postcard`. `codec.rs` has the number of each command.
//!
//! A heartbeat's body omits its zero words. It starts with a bitmap that has one bit for each 8-byte word, lowest bit first,
//! and the nonzero words follow.

mod client;
mod codec;
mod forwarding;
mod header;
mod packed;
mod replica;
mod results;
mod sparse;
mod validation;

pub use client::*;
pub use codec::EncodedMessages;
pub use forwarding::*;
pub use header::{
    DecodeError, HEADER_SIZE, Header, MAX_BODY_SIZE, PROTOCOL_VERSION, PROTOCOL_VERSIONS,
};
pub use replica::*;
pub use results::*;
pub use validation::*;

use crate::entry::{Body, EntryRange};
use crate::history::ViewHistory;
use crate::types::{Epoch, ReplicaId, View};

/// The `sender` or `receiver` that stands for a client.
pub const CLIENT: ReplicaId = ReplicaId(u8::MAX);

/// A decoded message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// The sender's view. A client sends the highest view that it knows.
    pub view: View,
    /// The replica that created the message, or [`CLIENT`].
    pub sender: ReplicaId,
    /// The replica for which the message is meant, or [`CLIENT`]. Another replica relays it.
    pub receiver: ReplicaId,
    /// The command and its arguments.
    pub payload: Payload,
}

/// A command and its arguments. Each is described at its type.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant is documented at the type of its fields")]
pub enum Payload {
    // Between replicas.
    Heartbeat(Box<Heartbeat>),
    Prepare(Prepare, EntryRange),
    ForwardedRequest(ForwardedRequest, Body),
    ForwardedChecksum(ForwardedRequest, Body),
    ForwardedAnnouncement(ForwardedRequest, Body),
    RequestBodies(BodyFence),
    PrepareHeader(PrepareHeader, Body),
    RequestBodyFence(BodyFence),
    BodyFence(BodyFence),
    BodyReceipt(BodyReceipt),
    PrepareOk(PrepareOk),
    DoViewChange(Box<DoViewChange>, ViewHistory),
    ConfirmVote(VoteConfirmation),
    ConfirmVoteOk(VoteConfirmation),
    StartView(Box<StartView>, ViewHistory),
    Recovery(Recovery),
    RecoveryResponse(RecoveryResponse),
    RequestRange(RequestRange),
    RangeUnavailable(RangeUnavailable),
    ReplicationFence(Fence),
    BulkFence(Fence),
    ConfirmView(ViewConfirmation),
    ConfirmViewOk(ViewConfirmation),
    RequestReadIndex(RequestReadIndex),
    ReadIndex(ReadIndex),
    RequestChunk(ChunkRequest),
    Chunk(ChunkRequest, Body),
    ChunkUnavailable(ChunkRequest),
    /// Asks for a `ChunkFence` with the same fields.
    RequestChunkFence(BodyFence),
    /// Follows the chunks that its sender had queued when it was requested.
    ChunkFence(BodyFence),
    RequestMembership(NoFields),
    Membership(NoFields, Body),
    ConfirmEpoch(NoFields),
    ConfirmEpochOk(EpochConfirmation),
    Commit(Commit),
    ReplyMark(ReplyMark),
    Submissions(NoFields, Body),
    ForwardingFence(ForwardingFence),
    FenceCommitted(ForwardingFence),
    RequestTimeMark(RequestTimeMark),
    ForwardedRejection(ForwardedRejection),
    ForwardedRegistration(ForwardedRegistration),
    ForwardedHold(ForwardedHold),
    /// Its body is a list of [`WaitingSession`]s.
    WaitingSessions(NoFields, Body),
    ValidationQuery(ValidationQuery, Body),
    ValidationResult(ValidationResult, Body),
    PrefetchQuery(PrefetchQuery, Body),
    PrefetchResult(PrefetchResult),
    // From a client.
    Register(Register),
    Request(Request, Body),
    CreditRequest(CreditRequest),
    RequestAnnouncement(RequestAnnouncement),
    RequestCopy(RequestCopy, Body),
    Probe(Probe),
    CloseSession(CloseSession),
    Read(Read, Body),
    StaleRead(StaleRead, Body),
    RequestEntries(RequestEntries),
    CheckOp(CheckOp),
    RequestStatus(StatusQuery),
    OperatorRequest(StatusQuery, Body),
    // To a client.
    Registered(Registered),
    Credit(Credit),
    Reply(Reply, Body),
    ReplyUnavailable(ReplyUnavailable),
    CopyDeclined(CopyDeclined),
    ReadReply(ReadReply, Body),
    Entries(ReadReply, EntryRange),
    LogTrimmed(LogTrimmed),
    LostHistory(LostHistory),
    Rejection(Rejection),
    ViewNotification(ViewNotification),
    MembershipNotification(NoFields, Body),
    StatusReply(StatusQuery, Body),
    OperatorResponse(StatusQuery, Body),
}

/// A class of traffic. Messages of different classes must not queue behind one another. Within a
/// class, delivery in order is expected for speed, not for safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// Small periodic messages, which are never retransmitted.
    Heartbeat,
    /// Small messages between replicas on which latency depends.
    Control,
    /// New entries from the primary, requested ones that have not committed, and forwarded submissions.
    Replication,
    /// Committed entries and chunks for a replica that is catching up.
    Bulk,
    /// Messages from a client to a replica.
    FromClient,
    /// The results of reads. They get what the other messages to clients leave over.
    Responses,
    /// The other messages from a replica to a client.
    ToClient,
}

impl Payload {
    /// Returns the checksum of the sender's [`BootRecord`]s, if the message counts only where they are equal.
    pub fn find_boots_checksum_mut(&mut self) -> Option<&mut u64> {
        match self {
            Self::PrepareOk(fields) => Some(&mut fields.boots_checksum),
            Self::ConfirmVote(fields) | Self::ConfirmVoteOk(fields) => {
                Some(&mut fields.boots_checksum)
            }
            Self::ConfirmView(fields) | Self::ConfirmViewOk(fields) => {
                Some(&mut fields.boots_checksum)
            }
            Self::ConfirmEpochOk(fields) => Some(&mut fields.boots_checksum),
            Self::RecoveryResponse(fields) => Some(&mut fields.boots_checksum),
            _ => None,
        }
    }

    /// Returns the traffic class of the message.
    pub fn get_traffic_class(&self) -> TrafficClass {
        match self {
            Self::Heartbeat(_) => TrafficClass::Heartbeat,
            Self::Prepare(prepare, entries)
                if prepare.transfer_id == 0
                    || prepare.is_urgent
                    || entries.get_first_op() > prepare.commit =>
            {
                TrafficClass::Replication
            }
            Self::Submissions(..)
            | Self::ForwardingFence(_)
            | Self::ForwardedRequest(..)
            | Self::ForwardedChecksum(..)
            | Self::ForwardedAnnouncement(..)
            | Self::PrepareHeader(..)
            | Self::ValidationQuery(..)
            | Self::PrefetchQuery(..)
            | Self::BodyFence(_) => TrafficClass::Replication,
            Self::ReplicationFence(_) => TrafficClass::Replication,
            Self::Prepare(..) | Self::Chunk(..) | Self::BulkFence(_) | Self::ChunkFence(_) => {
                TrafficClass::Bulk
            }
            Self::PrepareOk(_)
            | Self::Commit(_)
            | Self::ReplyMark(_)
            | Self::FenceCommitted(_)
            | Self::RequestTimeMark(_)
            | Self::ForwardedRejection(_)
            | Self::ForwardedRegistration(_)
            | Self::ForwardedHold(_)
            | Self::WaitingSessions(..)
            | Self::ValidationResult(..)
            | Self::PrefetchResult(_)
            | Self::DoViewChange(..)
            | Self::ConfirmVote(_)
            | Self::ConfirmVoteOk(_)
            | Self::StartView(..)
            | Self::Recovery(_)
            | Self::RecoveryResponse(_)
            | Self::RequestRange(_)
            | Self::RequestBodyFence(_)
            | Self::BodyReceipt(_)
            | Self::RequestBodies(_)
            | Self::RangeUnavailable(_)
            | Self::RequestChunk(_)
            | Self::RequestChunkFence(_)
            | Self::ChunkUnavailable(_)
            | Self::RequestMembership(_)
            | Self::Membership(..)
            | Self::ConfirmEpoch(_)
            | Self::ConfirmEpochOk(_)
            | Self::ConfirmView(_)
            | Self::ConfirmViewOk(_)
            | Self::RequestReadIndex(_)
            | Self::ReadIndex(_) => TrafficClass::Control,
            Self::Register(_)
            | Self::Request(..)
            | Self::CreditRequest(_)
            | Self::RequestAnnouncement(_)
            | Self::RequestCopy(..)
            | Self::Probe(_)
            | Self::CloseSession(_)
            | Self::OperatorRequest(..)
            | Self::Read(..)
            | Self::StaleRead(..)
            | Self::RequestEntries(_)
            | Self::CheckOp(_)
            | Self::RequestStatus(_) => TrafficClass::FromClient,
            Self::ReadReply(..) | Self::Entries(..) => TrafficClass::Responses,
            Self::Registered(_)
            | Self::Credit(_)
            | Self::Reply(..)
            | Self::ReplyUnavailable(_)
            | Self::CopyDeclined(_)
            | Self::LogTrimmed(_)
            | Self::LostHistory(_)
            | Self::Rejection(_)
            | Self::OperatorResponse(..)
            | Self::ViewNotification(_)
            | Self::MembershipNotification(..)
            | Self::StatusReply(..) => TrafficClass::ToClient,
        }
    }
}

/// Defines a structure whose memory layout is its encoding.
macro_rules! define_wire_struct {
    ($(#[$attribute:meta])* $name:ident { $($(#[$field_attribute:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[derive(zerocopy::TryFromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
        #[repr(C)]
        pub struct $name { $($(#[$field_attribute])* pub $field: $type,)* }
    };
}
pub(crate) use define_wire_struct;
