//! What every call has.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::log::Position;

/// The scalar arguments of a call. Each operation names those that it reads, and the others are zero.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Arguments {
    /// A writer, a subscription or an export: the `call_id` of the call that created it.
    pub handle: u64,
    /// A position in the log.
    pub position: Position,
    /// A log time, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The maximum number of records or rows.
    pub max_count: u64,
    /// A ledger, that is, a currency.
    pub ledger: u32,
    /// A combination of the flags of this type.
    pub flags: u32,
}

impl Arguments {
    /// An export also returns what remains of the ops from which release 0.1.0 may have discarded transfers.
    pub const ALLOW_INCOMPLETE: u32 = 1;
    /// A fetch returns no item, instead of waiting for one, once a replica answers or reports an idle log.
    pub const RETURN_ON_PROGRESS: u32 = 2;
}

/// The settings of a session. A field that is zero has its default.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ConnectSettings {
    /// The time after which a call fails. The default is 30 seconds.
    pub timeout_ns: u64,
    /// The time after which connecting fails. The default is 10 seconds.
    pub connect_timeout_ns: u64,
    /// The most bytes that incomplete calls may hold.
    pub max_pending_bytes: u64,
    /// The `ABI_VERSION` with which the caller was built. It has no default.
    pub abi_version: u32,
    /// A combination of the flags of this type.
    pub flags: u32,
}

impl ConnectSettings {
    /// The version of this interface. It changes with the layout of any type and the meaning of any operation.
    pub const ABI_VERSION: u32 = 1;
    /// The session uses the operator's certificate.
    pub const OPERATOR: u32 = 1;
}

/// The outcome of a call. Its data follows it in memory: the items of the result, or the UTF-8 message of an error.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct Completion {
    /// The `call_id` with which the call was started.
    pub call_id: u64,
    /// The size of the data.
    pub size_bytes: u64,
    /// The position that the operation or the error kind describes.
    pub position: Position,
    /// The log time of the latest write up to `position`, in Unix nanoseconds, or 0 if it is unknown.
    pub timestamp_ns: u64,
    /// After a lost history, the op at which the log continues.
    pub next_op: u64,
    /// The cause of a failure.
    pub error_kind: ErrorKind,
    /// Whether a failed call took effect.
    pub execution: Execution,
    /// Zero.
    pub reserved: [u8; 6],
}

/// Whether a failed call took effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub enum Execution {
    /// It had no effect, and will have none.
    NotExecuted = 0,
    /// It may have taken effect, or may still do so.
    #[default]
    Unknown = 1,
    /// It took effect, and a later step failed.
    Executed = 2,
}

/// The cause of a failed call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub enum ErrorKind {
    /// The call succeeded.
    #[default]
    None = 0,
    /// The message names the cause.
    Other = 1,
    /// The configuration file or a certificate is missing or invalid.
    Config = 2,
    /// No replica is reachable, or the cluster id, certificates, versions or state machines differ.
    Connect = 3,
    /// No reply arrived within the timeout.
    Timeout = 4,
    /// An argument is invalid, or the batch is too large.
    InvalidRequest = 5,
    /// The certificate lacks the role or the grant that the call needs.
    NotPermitted = 6,
    /// Incomplete calls hold the maximum number of bytes.
    QueueFull = 7,
    /// The requested op is no longer retained. The position of the error is the first that is.
    Trimmed = 8,
    /// The position of the error is of another history, as after a rollback of all disks.
    RolledBack = 9,
    /// A restore discarded the requested op. The position of the error has the last op that was kept.
    LostHistory = 10,
    /// The client, the subscription or the writer is closed.
    Closed = 11,
    /// The caller stopped waiting for the call.
    Cancelled = 12,
    /// Another writer has acquired the log.
    Fenced = 13,
    /// An earlier append of this writer has failed.
    WriterStopped = 14,
    /// The last record is not the expected one. It has the position of the error.
    PositionMismatch = 15,
    /// The account of a statement does not exist.
    AccountNotFound = 16,
    /// The export has returned its last item.
    EndOfExport = 17,
}
