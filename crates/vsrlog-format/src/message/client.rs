//! The fields of messages between a client and a replica.

use std::time::Duration;

use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::{EntryPoints, HEADER_SIZE, define_wire_struct};
use crate::session::RequestChain;
use crate::timeline::TimelineId;
use crate::types::{
    Checksum, Instant, OpNumber, RegistrationNonce, ReplicaId, ReplicaSet, RequestNumber, SessionId,
};

define_wire_struct! {
    /// Asks the primary for a new session.
    Register {
        /// The same in every retry, and different for every session.
        nonce: RegistrationNonce,
        /// The client's last session, or zero. It ends first, so that none of its requests can execute
        /// after one of the new session.
        previous_session: SessionId,
    }
}

define_wire_struct! {
    /// The answer to [`Register`], sent when the registration is committed.
    Registered {
        /// The nonce of the registration.
        nonce: RegistrationNonce,
        /// The new session.
        session: SessionId,
        /// The session expires after this many milliseconds without a request.
        session_timeout_ms: u64,
        /// The largest request that the primary admits, in bytes.
        max_request_bytes: u32,
        /// The largest allowed value of `number - acknowledged` in a [`Request`].
        max_requests_in_flight: u32,
    }
}

define_wire_struct! {
    /// Asks the primary to append the body to the log. The primary ignores a request whose
    /// predecessor it has not admitted. The entry point answers, and a retry gets the original reply.
    Request {
        /// The session.
        session: SessionId,
        /// The position in the session.
        number: RequestNumber,
        /// The client needs no reply up to this number again. Lower than `number`.
        acknowledged: RequestNumber,
        /// How often the client has sent the request before. Only a retry may have executed already.
        retry_count: u32,
        /// The replicas to which the client sends a [`RequestCopy`].
        copy_recipients: ReplicaSet,
    }
}

impl Request {
    /// Returns the fields of a first transmission without a copy.
    pub fn new(session: SessionId, number: RequestNumber, acknowledged: RequestNumber) -> Self {
        Self {
            session,
            number,
            acknowledged,
            retry_count: 0,
            copy_recipients: ReplicaSet::default(),
        }
    }
}

/// The unanswered bytes up to which a client sends copies, and so the most that a replica holds for it.
pub const MAX_COPIED_BYTES: usize = 2 << 20;

define_wire_struct! {
    /// Tells the entry point of a [`Request`] with copies, before the client sends any of its bodies.
    RequestAnnouncement {
        /// The fields of that request.
        request: Request,
        /// The checksum of its body.
        body_checksum: Checksum,
        /// The size of its body.
        body_size: u64,
    }
}

define_wire_struct! {
    /// Gives a replica the body of a [`Request`] that the client sends to its entry point. It has no answer.
    RequestCopy {
        /// The session.
        session: SessionId,
        /// The request.
        number: RequestNumber,
    }
}

define_wire_struct! {
    /// Says that the copies of a [`Request`] were of no use.
    CopyDeclined {
        /// The time for which the client is to send no [`RequestCopy`].
        pause_ms: u64,
        /// Whether the request has followed its [`RequestAnnouncement`] too late.
        is_transfer_slow: bool,
        /// Zero.
        reserved: [u8; 7],
    }
}

impl CopyDeclined {
    /// Reports a slow transfer, and leaves the pause to the client.
    pub const SLOW_TRANSFER: Self = Self { pause_ms: 0, is_transfer_slow: true, reserved: [0; 7] };

    /// Returns the message that asks for a pause of at least `duration`.
    pub fn create_pause(duration: Duration) -> Self {
        let pause_ms = duration.as_millis() as u64 + 1;
        Self { pause_ms, is_transfer_slow: false, reserved: [0; 7] }
    }
}

define_wire_struct! {
    /// Asks the entry point for a grant, without which the next [`Request`] may not be sent. A client repeats it
    /// while it waits, and keeps its position. Sizes are those of whole messages.
    CreditRequest {
        /// Chosen by the client, and not zero. Another id replaces the connection's request or grant.
        id: u64,
        /// The size of the next request, or zero to release what remains of the grant with `id`.
        min_bytes: u64,
        /// The size of all requests that the client could send at once.
        max_bytes: u64,
        /// The time until the deadline of the last of those requests.
        timeout_us: u64,
    }
}

impl CreditRequest {
    /// The longest time between two repetitions.
    pub const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);

    /// Returns the message that releases the grant with `id`.
    pub fn create_release(id: u64) -> Self {
        Self { id, min_bytes: 0, max_bytes: 0, timeout_us: 0 }
    }

    /// Returns `timeout_us`, or an hour if that is less.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_micros(self.timeout_us).min(Duration::from_secs(3_600))
    }
}

define_wire_struct! {
    /// What a client may send to the entry point. The windows apply until the next such message.
    Credit {
        /// The [`CreditRequest`] that this grants or refuses, or zero.
        id: u64,
        /// The size of the requests that may be sent now, whatever is in flight. It is zero in a refusal.
        granted_bytes: u64,
        /// The time that a request is expected to take from now, or zero. A refused client waits at least this long.
        expected_latency_us: u64,
        /// A request needs no grant while the unanswered ones have at most this size, its own included.
        window_bytes: u64,
        /// The same for a small request. One of them may always be in flight.
        small_window_bytes: u32,
        /// The size of the largest small request.
        max_small_bytes: u32,
    }
}

impl Credit {
    /// What a client may send before the first such message of an entry point.
    pub const DEFAULT: Self = Self {
        id: 0,
        granted_bytes: 0,
        expected_latency_us: 0,
        window_bytes: 0,
        small_window_bytes: 32 << 10,
        max_small_bytes: HEADER_SIZE as u32 + (4 << 10),
    };
    /// A call that has waited is sent only if it has this multiple of the expected latency left.
    pub const LATENCY_MARGIN: u32 = 2;

    /// Returns whether the calls of the [`CreditRequest`] have too little time left.
    pub fn is_refusal(&self) -> bool {
        self.id != 0 && self.granted_bytes == 0
    }

    /// Returns `expected_latency_us`, or an hour if that is less.
    pub fn get_expected_latency(&self) -> Duration {
        Duration::from_micros(self.expected_latency_us).min(Duration::from_secs(3_600))
    }
}

define_wire_struct! {
    /// The result of a committed and applied [`Request`].
    Reply {
        /// The session.
        session: SessionId,
        /// The request.
        number: RequestNumber,
        /// The request's position in the log.
        op: OpNumber,
        /// The low half of the checksum of the request that executed. A client whose request has
        /// another checksum shares its session with a clone, and must not use the reply.
        request_checksum: u64,
        /// The timeline of `op`.
        timeline: TimelineId,
        /// Zero.
        reserved: [u8; 4],
    }
}

define_wire_struct! {
    /// Answers a [`Request`] whose number has executed, if the reply was too large or is not retained.
    ReplyUnavailable {
        /// The session.
        session: SessionId,
        /// The request.
        number: RequestNumber,
        /// The session's last executed request.
        last_number: RequestNumber,
        /// Covers the session's requests up to `last_number`. It tells a client whether they were its own.
        chain: RequestChain,
    }
}

define_wire_struct! {
    /// Asks for a [`ViewNotification`], to measure the round trip or to learn whether the replica is of use.
    Probe {
        /// The client's monotonic time, which is not zero.
        sent_at: Instant,
    }
}

define_wire_struct! {
    /// Asks the primary to end a session. It has no answer.
    CloseSession {
        /// The session.
        session: SessionId,
    }
}

define_wire_struct! {
    /// Asks any verified replica for a linearizable read. It needs no session and may be repeated.
    Read {
        /// Chosen by the client.
        read_id: u64,
    }
}

define_wire_struct! {
    /// The result of a [`Read`].
    ReadReply {
        /// The read.
        read_id: u64,
        /// The last op that was applied before the read.
        op: OpNumber,
        /// The timeline of `op`, if the replica has applied its start.
        timeline: TimelineId,
        /// Zero.
        reserved: [u8; 4],
    }
}

impl ReadReply {
    /// Returns the fields for these values.
    pub fn new(read_id: u64, op: OpNumber, timeline: TimelineId) -> Self {
        Self { read_id, op, timeline, reserved: [0; _] }
    }
}

define_wire_struct! {
    /// Asks a verified replica for a read of its own state, without consulting its peers. The
    /// replica waits briefly for `min_op`, and answers with a [`ReadReply`].
    StaleRead {
        /// Chosen by the client.
        read_id: u64,
        /// The op that the state must include.
        min_op: OpNumber,
    }
}

define_wire_struct! {
    /// Asks a verified replica for committed entries. The replica waits briefly for `first_op`, and
    /// answers with `Entries`: a [`ReadReply`] with a committed op that covers them, and at least that entry.
    RequestEntries {
        /// Chosen by the client.
        read_id: u64,
        /// The first op to return.
        first_op: OpNumber,
    }
}

define_wire_struct! {
    /// Answers a [`RequestEntries`] for an op that the replica's log no longer holds.
    LogTrimmed {
        /// The read.
        read_id: u64,
        /// The first op that the log holds.
        first_op: OpNumber,
    }
}

define_wire_struct! {
    /// Asks a verified replica whether an op is, or may become, part of its history. If so, it answers
    /// with an empty [`ReadReply`].
    CheckOp {
        /// Chosen by the client.
        read_id: u64,
        /// The op.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// Answers a [`StaleRead`], [`RequestEntries`] or [`CheckOp`] for an op of another history.
    LostHistory {
        /// The read.
        read_id: u64,
        /// Its op.
        op: OpNumber,
        /// The last op before the [gap](crate::op_gaps), or zero if the cluster has none.
        restored_op: OpNumber,
        /// The first op after it, or zero.
        next_op: OpNumber,
    }
}

/// Why a replica refuses a message, and which message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u64)]
pub enum RejectionReason {
    /// [`Register`]: the session table is full.
    TooManySessions = 1,
    /// [`Request`]: the session does not exist or has another owner. An earlier attempt may have
    /// executed.
    SessionExpired = 2,
    /// [`Register`] or [`Request`]: the entry point's queue is full. Retry after a delay.
    Overloaded = 3,
    /// [`Register`] or [`Request`]: the primary's log has no room. Retry after a delay.
    LogFull = 4,
    /// [`Request`]: it exceeds a limit in [`Registered`]. An earlier attempt may have executed.
    LimitExceeded = 5,
    /// Any read: this replica cannot answer now, or the read has waited too long for its turn. Retry, here
    /// or at another replica.
    ReadUnavailable = 7,
    /// [`Read`]: the query or its result is too large.
    ReadTooLarge = 8,
    /// [`StaleRead`] or [`RequestEntries`]: the replica has waited for the op, and has not seen it commit.
    OpNotReached = 9,
    /// [`Register`] or [`Request`]: the connection has a reader's certificate.
    NotPermitted = 10,
    /// [`Read`] or [`StaleRead`]: it needs a part of the history of which no intact copy is left.
    DataDamaged = 11,
    /// [`Register`] or [`Request`]: it did not reach the log. Resend it, and the requests after it.
    Lost = 12,
    /// [`Register`] or [`Request`]: the disk of the primary or of too many voters is full. Retry after a delay.
    DiskFull = 13,
    /// [`Read`] or [`StaleRead`]: its job has not finished. This refuses nothing: wait for the answer.
    ReadRunning = 14,
    /// Any read: its answer follows, and is large. With the id zero: the connection has unacknowledged answers,
    /// behind which any other is queued. This refuses nothing: wait for them.
    AnswerInTransit = 15,
    /// [`Request`]: the primary is fetching stored data that it needs. Retry after a delay.
    DataUnavailable = 16,
    /// [`Register`] or [`Request`]: the replica's state differs from that of a peer. Retry after a delay.
    Diverged = 17,
    /// [`Read`] or [`StaleRead`]: the same. Retry, here or at another replica.
    ReadDiverged = 18,
    /// [`RequestEntries`]: the state machine does not let the connection's certificate read the log.
    NotGranted = 24,
}

define_wire_struct! {
    /// Refuses a message.
    Rejection {
        /// The cause.
        reason: RejectionReason,
        /// The session of a refused [`Request`]; otherwise zero.
        session: SessionId,
        /// The `number` of a refused [`Request`], the `read_id` of a refused [`Read`], or zero.
        id: u64,
    }
}

define_wire_struct! {
    /// Describes the message's view. A replica sends it to a client that connects or probes, and to all of
    /// its clients when the view or the entry points change.
    ViewNotification {
        /// The `sent_at` of the [`Probe`] that this answers, or zero.
        echo: Instant,
        /// Empty if the sender is not linked to a primary.
        entry_points: EntryPoints,
        /// The primary, or [`CLIENT`](super::CLIENT) if the sender has not seen the view start.
        primary: ReplicaId,
        /// Whether the sender has a queue of requests that moves. A long wait is then no sign of a fault.
        is_backlogged: bool,
        /// Whether the sender has drained its own backlog, and would grant credit at once.
        has_spare_capacity: bool,
        /// Zero.
        reserved: [u8; 1],
        /// The sender's `session_timeout_ms`, which applies once it is the primary, or zero if that exceeds the field.
        session_timeout_ms: u32,
    }
}

define_wire_struct! {
    /// Asks for (`RequestStatus`) or carries (`StatusReply`) a replica's status as JSON. It also
    /// identifies an [operator's command](crate::operator) and its result.
    StatusQuery {
        /// Chosen by the client.
        query_id: u64,
    }
}
