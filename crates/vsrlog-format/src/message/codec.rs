//! Conversion between [`Message`] and bytes.

use bytes::{Buf, Bytes, BytesMut};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::header::{DecodeError, FIELDS_SIZE, HEADER_SIZE, Header, PROTOCOL_VERSION};
use super::packed::{pack_entries, unpack_entries};
use super::sparse::expand_heartbeat;
use super::{Message, Payload};
use crate::entry::{Body, Entry, EntryRange};
use crate::history::ViewHistory;
use crate::types::{Checksum, ClusterId};

/// A body of at least this many bytes is shared with the output instead of copied into it.
const MIN_SHARED_BODY_SIZE: usize = 4096;

/// The command of a `Prepare` whose entries are packed.
const PACKED_PREPARE_COMMAND: u8 = 26;

/// The encoding of consecutive messages, as a list of buffers for a vectored write.
#[derive(Debug)]
pub struct EncodedMessages {
    protocol_version: u16,
    chunks: Vec<Bytes>,
    tail: BytesMut,
}

impl Default for EncodedMessages {
    fn default() -> Self {
        Self::new(PROTOCOL_VERSION)
    }
}

impl EncodedMessages {
    /// Returns an empty encoding in `protocol_version`, which is one of [`PROTOCOL_VERSIONS`](super::PROTOCOL_VERSIONS).
    pub fn new(protocol_version: u16) -> Self {
        Self { protocol_version, chunks: Vec::new(), tail: BytesMut::new() }
    }

    /// Appends the encoding of `message`.
    pub fn push_message(&mut self, message: &Message, cluster_id: ClusterId) {
        let (mut command, fields, mut body) = split_payload(&message.payload);
        if let Payload::Prepare(_, entries) = &message.payload
            && let Some(bytes) = pack_entries(entries, MIN_SHARED_BODY_SIZE - 1)
        {
            command = PACKED_PREPARE_COMMAND;
            body = BodySource::Packed(entries.get_head().checksum, bytes);
        }
        let (body_checksum, body_size) = match &body {
            BodySource::Owned(body) => (body.get_checksum(), body.get_bytes().len()),
            BodySource::Packed(checksum, bytes) => (*checksum, bytes.len()),
            BodySource::Entries(entries) => {
                (entries.get_head().checksum, entries.compute_encoded_size())
            }
        };
        let mut header = Header {
            header_checksum: Checksum::default(),
            body_checksum,
            cluster_id,
            body_size: u32::try_from(body_size).expect("body size is below 4 GiB"),
            epoch: message.epoch,
            view: message.view,
            protocol_version: self.protocol_version,
            command,
            sender: message.sender,
            receiver: message.receiver,
            reserved: [0; 7],
            fields: [0; FIELDS_SIZE],
        };
        header.fields[..fields.len()].copy_from_slice(fields);
        header.header_checksum = header.compute_checksum();
        self.tail.extend_from_slice(header.as_bytes());
        match body {
            BodySource::Owned(body) => self.push_body(body.get_bytes()),
            BodySource::Packed(_, bytes) => self.push_body(&bytes),
            BodySource::Entries(entries) => {
                for entry in entries.iter() {
                    self.tail.extend_from_slice(entry.get_header().as_bytes());
                    self.push_body(entry.get_body());
                }
            }
        }
    }

    /// Removes and returns the buffers, none of which is empty.
    pub fn take_chunks(&mut self) -> Vec<Bytes> {
        self.finish_tail();
        std::mem::take(&mut self.chunks)
    }

    fn push_body(&mut self, body: &Bytes) {
        if body.len() < MIN_SHARED_BODY_SIZE {
            self.tail.extend_from_slice(body);
        } else {
            self.finish_tail();
            self.chunks.push(body.clone());
        }
    }

    fn finish_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push(self.tail.split().freeze());
        }
    }
}

impl Message {
    /// Encodes the message into one buffer.
    pub fn encode(&self, cluster_id: ClusterId) -> Bytes {
        self.encode_in_version(cluster_id, PROTOCOL_VERSION)
    }

    /// Like [`Self::encode`], for a connection that has negotiated `protocol_version`.
    pub fn encode_in_version(&self, cluster_id: ClusterId, protocol_version: u16) -> Bytes {
        let mut encoded = EncodedMessages::new(protocol_version);
        encoded.push_message(self, cluster_id);
        encoded.take_chunks().concat().into()
    }

    /// Decodes and verifies a buffer that holds exactly one message.
    pub fn decode(mut bytes: Bytes, cluster_id: ClusterId) -> Result<Self, DecodeError> {
        let too_short = DecodeError::WrongSize { expected: HEADER_SIZE, actual: bytes.len() };
        let header = Header::decode(bytes.first_chunk().ok_or(too_short)?, cluster_id)?;
        bytes.advance(HEADER_SIZE);
        Self::decode_body(&header, bytes)
    }

    /// Decodes and verifies the body that follows `header`. The message shares its memory.
    pub fn decode_body(header: &Header, body: Bytes) -> Result<Self, DecodeError> {
        let (expected, actual) = (header.get_body_size(), body.len());
        if expected != actual {
            return Err(DecodeError::WrongSize { expected, actual });
        }
        let Header { epoch, view, sender, receiver, .. } = *header;
        let payload = join_payload(header, body)?;
        let has_zero_reserved_bytes = match &payload {
            Payload::DoViewChange(vote, _) => is_zero(&vote.reserved),
            Payload::Heartbeat(heartbeat) => {
                is_zero(&heartbeat.reserved) && is_zero(&heartbeat.results.reserved)
            }
            Payload::ViewNotification(notification) => is_zero(&notification.reserved),
            Payload::BodyReceipt(receipt) => is_zero(&receipt.reserved),
            Payload::CopyDeclined(declined) => is_zero(&declined.reserved),
            Payload::Prepare(prepare, _) => is_zero(&prepare.reserved),
            Payload::PrepareHeader(fields, _) => {
                is_zero(&fields.reserved) && is_zero(&fields.prepare.reserved)
            }
            Payload::RequestRange(request) => is_zero(&request.reserved),
            _ => true,
        };
        if !has_zero_reserved_bytes {
            return Err(DecodeError::ReservedBytes);
        }
        Ok(Self { epoch, view, sender, receiver, payload })
    }

    /// Returns approximately the size of the encoding in bytes, for the accounting of queues.
    pub fn estimate_size(&self) -> usize {
        HEADER_SIZE
            + match &self.payload {
                Payload::Prepare(_, entries) | Payload::Entries(_, entries) => {
                    entries.compute_encoded_size()
                }
                Payload::Chunk(_, body)
                | Payload::ForwardedRequest(_, body)
                | Payload::ForwardedChecksum(_, body)
                | Payload::ForwardedAnnouncement(_, body)
                | Payload::PrepareHeader(_, body)
                | Payload::OperatorRequest(_, body)
                | Payload::OperatorResponse(_, body)
                | Payload::Submissions(_, body)
                | Payload::WaitingSessions(_, body)
                | Payload::ValidationQuery(_, body)
                | Payload::ValidationResult(_, body)
                | Payload::PrefetchQuery(_, body)
                | Payload::Request(_, body)
                | Payload::RequestCopy(_, body)
                | Payload::Read(_, body)
                | Payload::StaleRead(_, body)
                | Payload::Reply(_, body)
                | Payload::ReadReply(_, body)
                | Payload::StatusReply(_, body) => body.get_bytes().len(),
                _ => 0,
            }
    }
}

enum BodySource<'a> {
    Owned(Body),
    Entries(&'a EntryRange),
    Packed(Checksum, Bytes),
}

/// Verifies the checksum of the last entry, whose hash chain covers the whole body.
fn verify_head(header: &Header, entries: EntryRange) -> Result<EntryRange, DecodeError> {
    let is_intact = entries.get_head().checksum == header.body_checksum;
    is_intact.then_some(entries).ok_or(DecodeError::BodyChecksum)
}

/// Generates both directions of the conversion from one table of command numbers.
macro_rules! define_commands {
    (
        header_only { $($plain:ident = $plain_command:literal,)* }
        with_body { $($opaque:ident = $opaque_command:literal,)* }
        with_history { $($history:ident = $history_command:literal,)* }
        with_entries { $($range:ident = $range_command:literal,)* }
        Heartbeat = $heartbeat_command:literal,
    ) => {
        /// Returns whether `command` is one that never has a body.
        pub(super) fn is_header_only(command: u8) -> bool {
            matches!(command, $($plain_command)|*)
        }

        fn split_payload(payload: &Payload) -> (u8, &[u8], BodySource<'_>) {
            let concatenate = |parts: &[&[u8]]| BodySource::Owned(Body::new(parts.concat()));
            match payload {
                $(Payload::$plain(fields) => ($plain_command, encode_fields(fields), concatenate(&[])),)*
                $(Payload::$opaque(fields, body) => {
                    ($opaque_command, encode_fields(fields), BodySource::Owned(body.clone()))
                })*
                $(Payload::$history(fields, history) => {
                    ($history_command, &[], concatenate(&[fields.as_bytes(), history.as_bytes()]))
                })*
                Payload::Heartbeat(fields) => ($heartbeat_command, &[], BodySource::Owned(Body::new(fields.encode_body()))),
                $(Payload::$range(fields, entries) => {
                    ($range_command, encode_fields(fields), BodySource::Entries(entries))
                })*
            }
        }

        fn join_payload(header: &Header, body: Bytes) -> Result<Payload, DecodeError> {
            $(if header.command == $range_command {
                let entries = verify_head(header, EntryRange::decode(body)?)?;
                entries.iter().try_for_each(Entry::validate_body)?;
                return Ok(Payload::$range(decode_fields(header)?, entries));
            })*
            if header.command == PACKED_PREPARE_COMMAND {
                let entries = verify_head(header, unpack_entries(body)?)?;
                entries.iter().try_for_each(Entry::validate_body)?;
                return Ok(Payload::Prepare(decode_fields(header)?, entries));
            }
            let body = Body::verify(body, header.body_checksum)?;
            let bytes = body.get_bytes();
            match header.command {
                $($plain_command => Ok(Payload::$plain(decode_fields(header)?)),)*
                $($opaque_command => Ok(Payload::$opaque(decode_fields(header)?, body)),)*
                $($history_command => {
                    let (fields, history) = decode_body_fields(header, bytes)?;
                    Ok(Payload::$history(fields, ViewHistory::decode(history)?))
                })*
                $heartbeat_command => {
                    let bytes = expand_heartbeat(bytes)?;
                    let (fields, remainder) = decode_body_fields(header, &bytes)?;
                    require_empty(remainder)?;
                    Ok(Payload::Heartbeat(fields))
                }
                command => Err(DecodeError::UnknownCommand(command)),
            }
        }
    };
}

define_commands! {
    header_only {
        PrepareOk = 3,
        ConfirmVote = 5,
        ConfirmVoteOk = 6,
        Recovery = 8,
        RecoveryResponse = 9,
        RequestRange = 10,
        RangeUnavailable = 11,
        ReplicationFence = 30,
        BulkFence = 31,
        RequestBodyFence = 32,
        BodyFence = 33,
        BodyReceipt = 34,
        RequestBodies = 35,
        ConfirmView = 12,
        ConfirmViewOk = 13,
        RequestReadIndex = 14,
        ReadIndex = 15,
        RequestChunk = 16,
        ChunkUnavailable = 18,
        RequestChunkFence = 36,
        ChunkFence = 37,
        RequestMembership = 40,
        ConfirmEpoch = 42,
        ConfirmEpochOk = 43,
        ForwardingFence = 51,
        FenceCommitted = 52,
        ForwardedRejection = 53,
        ForwardedRegistration = 54,
        Commit = 55,
        PrefetchResult = 59,
        ForwardedHold = 63,
        RequestTimeMark = 49,
        ReplyMark = 60,
        Register = 64,
        CloseSession = 66,
        RequestStatus = 68,
        Probe = 69,
        RequestEntries = 71,
        CheckOp = 80,
        CreditRequest = 81,
        RequestAnnouncement = 74,
        Registered = 128,
        Rejection = 131,
        ViewNotification = 132,
        LogTrimmed = 135,
        LostHistory = 144,
        CopyDeclined = 145,
        ReplyUnavailable = 150,
        Credit = 151,
    }
    with_body {
        Chunk = 17,
        Membership = 41,
        MembershipNotification = 140,
        ForwardedRequest = 24,
        PrepareHeader = 25,
        ForwardedChecksum = 27,
        ForwardedAnnouncement = 28,
        WaitingSessions = 47,
        Submissions = 50,
        ValidationQuery = 56,
        ValidationResult = 57,
        PrefetchQuery = 58,
        Request = 65,
        RequestCopy = 73,
        Read = 67,
        StaleRead = 70,
        OperatorRequest = 72,
        Reply = 129,
        ReadReply = 130,
        StatusReply = 133,
        OperatorResponse = 136,
    }
    with_history {
        DoViewChange = 4,
        StartView = 7,
    }
    with_entries {
        Prepare = 2,
        Entries = 134,
    }
    Heartbeat = 1,
}

fn encode_fields<T: IntoBytes + Immutable>(fields: &T) -> &[u8] {
    const { assert!(size_of::<T>() <= FIELDS_SIZE) };
    fields.as_bytes()
}

fn decode_prefix<T: TryFromBytes>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    T::try_read_from_prefix(bytes).map_err(|_| DecodeError::InvalidField("command fields"))
}

fn decode_fields<T: TryFromBytes>(header: &Header) -> Result<T, DecodeError> {
    let (fields, padding) = decode_prefix(&header.fields)?;
    if is_zero(padding) { Ok(fields) } else { Err(DecodeError::ReservedBytes) }
}

/// Decodes fields that are too large for the header from the start of the body.
fn decode_body_fields<'a, T: TryFromBytes>(
    header: &Header,
    body: &'a [u8],
) -> Result<(Box<T>, &'a [u8]), DecodeError> {
    decode_fields::<()>(header)?;
    decode_prefix(body).map(|(fields, remainder)| (Box::new(fields), remainder))
}

fn require_empty(bytes: &[u8]) -> Result<(), DecodeError> {
    if bytes.is_empty() { Ok(()) } else { Err(DecodeError::InvalidField("body size")) }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
