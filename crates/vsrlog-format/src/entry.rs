//! Log entries. An entry is immutable and has the same encoding on the wire and on disk: a
//! 96-byte header, then the body. Each header holds the checksum of its body and of the previous
//! header, so the checksum of one entry identifies the whole log up to it.

use std::fmt;
use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::access::{CallerName, CommandRecord};
use crate::digest::ResultDigest;
use crate::format::ViewParameters;
use crate::message::DecodeError;
use crate::quorum::Membership;
use crate::session::{MAX_TICK_UNITS, Registration};
use crate::types::{Checksum, Epoch, OpNumber, RequestNumber, SessionId, Timestamp, View};

/// The size of an encoded [`EntryHeader`] in bytes.
pub const ENTRY_HEADER_SIZE: usize = 96;
const _: () = assert!(size_of::<EntryHeader>() == ENTRY_HEADER_SIZE);

/// The largest request, query or reply that the formats allow, in bytes.
pub const MAX_PAYLOAD_SIZE: usize = 8 << 20;

/// Bytes together with their checksum, which is computed once and travels with them.
#[derive(Clone, PartialEq, Eq)]
pub struct Body {
    bytes: Bytes,
    checksum: Checksum,
}

impl Body {
    /// Computes the checksum of `bytes`.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { checksum: Checksum::compute(&bytes), bytes }
    }

    pub(crate) fn verify(bytes: Bytes, expected: Checksum) -> Result<Self, DecodeError> {
        let body = Self::new(bytes);
        if body.checksum == expected { Ok(body) } else { Err(DecodeError::BodyChecksum) }
    }

    /// Returns the bytes.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the checksum of the bytes.
    pub fn get_checksum(&self) -> Checksum {
        self.checksum
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Body({} bytes)", self.bytes.len())
    }
}

/// What an entry does when it is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
pub enum EntryKind {
    /// The first entry of every view. The body is the [`ViewParameters`].
    ViewStart = 1,
    /// Creates a session, and ends the one in the header unless that is zero. The body is a
    /// [`Registration`], followed by the [`CallerName`] of its owner.
    Register = 2,
    /// A client's request. The body is passed to the state machine.
    Request = 3,
    /// Ends the session in the header. It has no body.
    Expire = 4,
    /// Makes every replica take a checkpoint. It has no body.
    Checkpoint = 5,
    /// Defines the next epoch. The body is its [`Membership`].
    Reconfigure = 6,
    /// The first entry of an epoch into which a view continues. It has no body.
    EpochStart = 7,
    /// Moves log time forward by more than has elapsed, or back. The body is its parent's timestamp.
    TimeStep = 8,
    /// A request that the primary refused, which is applied as the empty request. The body is the checksum of
    /// the refused one, followed by the byte 1 if that exceeded a memory limit.
    RefusedRequest = 9,
    /// Says how much monotonic time has at least passed since the previous such entry. The body is one byte,
    /// at most 128, in units of 1/1024 of the session timeout.
    SessionTick = 10,
    /// Calls the state machine if its earliest deadline is reached. It has no body.
    Timer = 11,
    /// Advances log time while a deadline is pending and no request arrives. It has no body.
    TimeMark = 12,
    /// Certifies a result of an earlier op. The body is a [`ResultDigest`].
    Digest = 13,
    /// Records who has given a command that changes the cluster, and precedes its effect. The body is a [`CommandRecord`].
    OperatorCommand = 14,
}

impl EntryKind {
    /// Returns whether the result of such an entry depends on the state machine's logic.
    #[doc(hidden)]
    pub fn calls_state_machine(self) -> bool {
        matches!(self, Self::Request | Self::RefusedRequest | Self::Timer)
    }
}

/// The header of a log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct EntryHeader {
    /// The checksum of the remaining 80 bytes of this header.
    pub checksum: Checksum,
    /// The `checksum` of the previous entry; zero for op 1.
    pub parent_checksum: Checksum,
    /// The checksum of the body, as computed by the client.
    pub body_checksum: Checksum,
    /// The position in the log.
    pub op: OpNumber,
    /// The primary's time; lower than the previous entry's only in a `TimeStep` entry.
    pub timestamp: Timestamp,
    /// The session of a request, or the one that an `Expire` or `Register` entry ends; otherwise zero.
    pub session: SessionId,
    /// The number of a `Request` entry in its session; otherwise zero.
    pub request_number: RequestNumber,
    /// The epoch in which the entry was created.
    pub epoch: Epoch,
    /// The view in which the entry was created.
    pub view: View,
    /// The size of the body in bytes.
    pub body_size: u32,
    /// The client has every reply up to `request_number - unacknowledged_count`.
    pub unacknowledged_count: u16,
    /// What the entry does.
    pub kind: EntryKind,
    /// Zero.
    pub reserved: u8,
}

impl EntryHeader {
    /// Decodes and verifies the header at the start of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (header, _) = Self::try_read_from_prefix(bytes)
            .map_err(|_| DecodeError::InvalidField("entry header"))?;
        if header.checksum != header.compute_checksum() {
            return Err(DecodeError::EntryChecksum);
        }
        if header.reserved != 0 {
            return Err(DecodeError::ReservedBytes);
        }
        if header.body_size as usize > MAX_PAYLOAD_SIZE || header.op == OpNumber(0) {
            return Err(DecodeError::InvalidField("entry body_size or op"));
        }
        Ok(header)
    }

    fn compute_checksum(&self) -> Checksum {
        Checksum::compute(&self.as_bytes()[size_of::<Checksum>()..])
    }

    /// Returns the head of a log that ends with this entry.
    pub fn to_head(&self) -> LogHead {
        let Self { checksum, op, timestamp, epoch, view, .. } = *self;
        LogHead { checksum, op, timestamp, epoch, view }
    }
}

/// The last entry of a log. The default value is the head of an empty log.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct LogHead {
    /// The entry's checksum.
    pub checksum: Checksum,
    /// The entry's op number.
    pub op: OpNumber,
    /// The entry's timestamp.
    pub timestamp: Timestamp,
    /// The epoch in which the entry was created.
    pub epoch: Epoch,
    /// The view in which the entry was created.
    pub view: View,
}

impl LogHead {
    /// Returns the viewstamp, by which a view change orders logs.
    pub fn get_viewstamp(&self) -> (View, OpNumber) {
        (self.view, self.op)
    }
}

/// The part of an entry that does not depend on its position in the log.
#[derive(Clone, Debug)]
pub struct EntryContent {
    /// See [`EntryHeader::kind`].
    pub kind: EntryKind,
    /// See [`EntryHeader::session`].
    pub session: SessionId,
    /// See [`EntryHeader::request_number`].
    pub request_number: RequestNumber,
    /// See [`EntryHeader::unacknowledged_count`].
    pub unacknowledged_count: u16,
    /// The body.
    pub body: Body,
}

impl EntryContent {
    /// Creates content whose session fields are zero.
    pub fn new(kind: EntryKind, body: Body) -> Self {
        let (session, request_number) = Default::default();
        Self { kind, session, request_number, unacknowledged_count: 0, body }
    }

    /// Creates the content of the `TimeStep` entry after an entry with `parent_timestamp`.
    pub fn new_time_step(parent_timestamp: Timestamp) -> Self {
        Self::new(EntryKind::TimeStep, Body::new(parent_timestamp.as_bytes().to_vec()))
    }
}

/// A log entry whose checksums are valid.
#[derive(Clone, PartialEq, Eq)]
pub struct Entry {
    header: EntryHeader,
    body: Bytes,
}

impl Entry {
    /// Creates the entry that follows `parent`.
    pub fn new(
        parent: &LogHead,
        epoch: Epoch,
        view: View,
        timestamp: Timestamp,
        content: EntryContent,
    ) -> Self {
        assert!(content.body.bytes.len() <= MAX_PAYLOAD_SIZE);
        let mut header = EntryHeader {
            checksum: Checksum::default(),
            parent_checksum: parent.checksum,
            body_checksum: content.body.checksum,
            op: parent.op + 1,
            timestamp: match content.kind {
                EntryKind::TimeStep => timestamp,
                _ => timestamp.max(parent.timestamp),
            },
            session: content.session,
            request_number: content.request_number,
            epoch,
            view,
            body_size: content.body.bytes.len() as u32,
            unacknowledged_count: content.unacknowledged_count,
            kind: content.kind,
            reserved: 0,
        };
        header.checksum = header.compute_checksum();
        Self { header, body: content.body.bytes }
    }

    /// Removes one entry from the front of `bytes` and verifies both of its checksums.
    pub fn decode(bytes: &mut Bytes) -> Result<Self, DecodeError> {
        let header = EntryHeader::decode(bytes)?;
        bytes.advance(ENTRY_HEADER_SIZE);
        if header.body_size as usize > bytes.len() {
            return Err(DecodeError::InvalidField("entry body_size or op"));
        }
        Self::from_parts(header, Body::new(bytes.split_to(header.body_size as usize)))
    }

    /// Joins a verified `header` to its `body`.
    #[doc(hidden)]
    pub fn from_parts(header: EntryHeader, body: Body) -> Result<Self, DecodeError> {
        if (body.checksum, body.bytes.len()) != (header.body_checksum, header.body_size as usize) {
            return Err(DecodeError::BodyChecksum);
        }
        Ok(Self { header, body: body.bytes })
    }

    /// Returns the header. `header.as_bytes()` followed by the body is the entry's encoding.
    pub fn get_header(&self) -> &EntryHeader {
        &self.header
    }

    /// Returns the body.
    pub fn get_body(&self) -> &Bytes {
        &self.body
    }

    /// Checks that the body is what the entry's kind requires.
    ///
    /// [`Entry::decode`] leaves this out, because storage takes its errors for damage, and would discard an
    /// intact entry that a newer binary wrote.
    pub fn validate_body(&self) -> Result<(), DecodeError> {
        self.decode_body().map(drop)
    }

    /// Returns the membership that this entry proposes, if it is a reconfiguration.
    pub fn find_membership(&self) -> Option<Membership> {
        match self.decode_body() {
            Ok(EntryBody::Reconfigure(membership)) => Some(membership),
            _ => None,
        }
    }

    /// Returns the result that this entry certifies, if it is a valid `Digest` entry.
    pub fn find_digest(&self) -> Option<ResultDigest> {
        (self.header.kind == EntryKind::Digest)
            .then(|| ResultDigest::try_read_from_bytes(&self.body).ok())?
            .filter(|digest| digest.op_distance > 0)
    }

    /// Returns the body as the entry's kind defines it.
    #[doc(hidden)]
    pub fn decode_body(&self) -> Result<EntryBody<'_>, DecodeError> {
        let body = &self.body[..];
        let decoded = match self.header.kind {
            EntryKind::Request => Some(EntryBody::Request(body)),
            EntryKind::ViewStart => ViewParameters::decode(body).ok().map(EntryBody::ViewStart),
            EntryKind::Register => {
                Registration::read_from_prefix(body).ok().and_then(|(registration, name)| {
                    Some(EntryBody::Register(registration, CallerName::from_bytes(name)?))
                })
            }
            EntryKind::RefusedRequest => match Checksum::read_from_prefix(body) {
                Ok((checksum, suffix @ ([] | [MEMORY_REFUSAL_CODE, ..]))) => {
                    Some(EntryBody::RefusedRequest {
                        checksum,
                        exceeds_memory_limit: !suffix.is_empty(),
                        request: suffix.get(1..).unwrap_or_default(),
                    })
                }
                _ => None,
            },
            EntryKind::Reconfigure => Membership::decode(body).map(EntryBody::Reconfigure),
            EntryKind::SessionTick => match *body {
                [units @ ..=MAX_TICK_UNITS] => Some(EntryBody::SessionTick(units)),
                _ => None,
            },
            EntryKind::Expire => body.is_empty().then_some(EntryBody::Expire),
            EntryKind::TimeStep => {
                (body.len() == size_of::<Timestamp>()).then_some(EntryBody::Marker)
            }
            EntryKind::Digest => self.find_digest().map(|_| EntryBody::Marker),
            EntryKind::OperatorCommand => CommandRecord::decode_body(body)
                .map(|record| EntryBody::OperatorCommand(Box::new(record))),
            EntryKind::Timer => body.is_empty().then_some(EntryBody::Timer),
            EntryKind::Checkpoint | EntryKind::EpochStart | EntryKind::TimeMark => {
                body.is_empty().then_some(EntryBody::Marker)
            }
        };
        decoded.ok_or(DecodeError::InvalidField("body of a control entry"))
    }

    /// Returns an upper bound of the previous entry's timestamp.
    pub fn get_max_parent_timestamp(&self) -> Timestamp {
        match (self.header.kind, Timestamp::read_from_bytes(&self.body)) {
            (EntryKind::TimeStep, Ok(parent_timestamp)) => parent_timestamp,
            _ => self.header.timestamp,
        }
    }

    /// Returns the size of the entry's encoding in bytes.
    pub fn get_encoded_size(&self) -> usize {
        ENTRY_HEADER_SIZE + self.body.len()
    }
}

/// Follows the checksum in the body of an [`EntryKind::RefusedRequest`] that exceeded a memory limit.
pub const MEMORY_REFUSAL_CODE: u8 = 1;
/// The request follows that code if it is only [restricted](crate::memory::LimitPolicy::Restrict).
pub const RESTRICTED_REQUEST_OFFSET: usize = size_of::<Checksum>() + 1;

/// The decoded body of an entry of the [`EntryKind`] with the same name.
pub enum EntryBody<'a> {
    /// The client's request.
    Request(&'a [u8]),
    /// A request that is answered without being applied.
    RefusedRequest {
        /// That of the request as its client sent it.
        checksum: Checksum,
        /// Whether the memory limit is the reason.
        exceeds_memory_limit: bool,
        /// Empty unless the request is only restricted.
        request: &'a [u8],
    },
    /// The primary's settings for the view.
    ViewStart(ViewParameters),
    /// The owner of the new session.
    Register(Registration, CallerName),
    /// The membership of the next epoch.
    Reconfigure(Membership),
    /// The units of time by which idle sessions have aged.
    SessionTick(u8),
    /// The state machine's deadline has passed.
    Timer,
    /// An operator's command.
    OperatorCommand(Box<CommandRecord>),
    /// The session in the header ends.
    Expire,
    /// An entry of which the executor needs only the header.
    Marker,
}

impl fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The model check identifies states by this text, and two boots create different entries with one viewstamp.
        let EntryHeader { view, op, kind, checksum, .. } = self.header;
        write!(formatter, "{kind:?}@{view}.{op}#{:016x}", checksum.to_u64())
    }
}

/// One or more consecutive, hash-chained entries. Cloning and slicing copy no entry.
#[derive(Clone)]
pub struct EntryRange {
    entries: Arc<[Entry]>,
    indexes: Range<usize>,
}

impl EntryRange {
    /// Creates a range. Fails if `entries` is empty or is not a chain.
    pub fn new(entries: Vec<Entry>) -> Result<Self, DecodeError> {
        let is_chain = entries.windows(2).all(|pair| {
            let (parent, child) = (&pair[0].header, &pair[1].header);
            child.parent_checksum == parent.checksum
                && child.op.count_since(parent.op) == 1
                && child.view >= parent.view
        });
        if entries.is_empty() || !is_chain {
            return Err(DecodeError::BrokenChain);
        }
        Ok(Self { indexes: 0..entries.len(), entries: entries.into() })
    }

    /// Decodes and verifies concatenated entries. The bodies share the memory of `bytes`.
    pub fn decode(mut bytes: Bytes) -> Result<Self, DecodeError> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            entries.push(Entry::decode(&mut bytes)?);
        }
        Self::new(entries)
    }

    /// Returns the concatenated entries, as [`EntryRange::decode`] takes them.
    pub fn encode(&self) -> Bytes {
        let parts = self.iter().flat_map(|entry| [entry.header.as_bytes(), &entry.body]);
        parts.collect::<Vec<_>>().concat().into()
    }

    /// Returns the op number of the first entry.
    pub fn get_first_op(&self) -> OpNumber {
        self[0].header.op
    }

    /// Returns the op number of the last entry.
    pub fn get_last_op(&self) -> OpNumber {
        self[self.len() - 1].header.op
    }

    /// Returns the head of a log that ends with this range.
    pub fn get_head(&self) -> LogHead {
        self[self.len() - 1].header.to_head()
    }

    /// Returns the size of the range's encoding in bytes.
    pub fn compute_encoded_size(&self) -> usize {
        self.iter().map(Entry::get_encoded_size).sum()
    }

    /// Returns the same content as a chain that follows `parent`, with converted session ids. `convert_body` may return
    /// another body of the same size.
    pub fn renumber_after(
        &self,
        mut parent: LogHead,
        convert_session: impl Fn(SessionId) -> SessionId,
        convert_body: impl Fn(&Entry) -> Option<Body>,
    ) -> Self {
        let entries = self.iter().map(|entry| {
            let header = &entry.header;
            let Body { bytes: body, checksum: body_checksum } =
                convert_body(entry).unwrap_or_else(|| Body {
                    bytes: entry.body.clone(),
                    checksum: header.body_checksum,
                });
            let (op, parent_checksum) = (parent.op + 1, parent.checksum);
            let session = convert_session(header.session);
            let mut header = EntryHeader { op, parent_checksum, body_checksum, session, ..*header };
            header.checksum = header.compute_checksum();
            parent = header.to_head();
            Entry { header, body }
        });
        Self { indexes: 0..self.len(), entries: entries.collect() }
    }

    /// Returns the longest prefix of at most `max_bytes`, or the first entry if that is larger.
    pub fn slice_prefix(mut self, max_bytes: usize) -> Self {
        let mut total_bytes = 0;
        let fitting_entries = self.iter().take_while(|entry| {
            total_bytes += entry.get_encoded_size();
            total_bytes <= max_bytes
        });
        self.indexes.end = self.indexes.start + fitting_entries.count().max(1);
        self
    }

    /// Returns the entries from `first_op` to `last_op` inclusive, if the range has any of them.
    pub fn slice_ops(&self, first_op: OpNumber, last_op: OpNumber) -> Option<Self> {
        let first_op = first_op.max(self.get_first_op());
        let last_op = last_op.min(self.get_last_op());
        let to_index =
            |op: OpNumber| self.indexes.start + op.count_since(self.get_first_op()) as usize;
        (first_op <= last_op).then(|| Self {
            entries: Arc::clone(&self.entries),
            indexes: to_index(first_op)..to_index(last_op) + 1,
        })
    }
}

impl From<Entry> for EntryRange {
    fn from(entry: Entry) -> Self {
        Self { entries: Arc::new([entry]), indexes: 0..1 }
    }
}

impl Deref for EntryRange {
    type Target = [Entry];
    fn deref(&self) -> &[Entry] {
        &self.entries[self.indexes.clone()]
    }
}

impl PartialEq for EntryRange {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for EntryRange {}

impl fmt::Debug for EntryRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{:?}..={:?}]", self[0], self[self.len() - 1])
    }
}
