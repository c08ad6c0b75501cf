//! The clients of vsrlog, a replicated, ordered, durable log, without its server and its storage.
//!
//! [`LogClient`] calls a log of opaque records, [`TypedClient`] a [`TypedStateMachine`], and [`Client`] any
//! state machine. They are async, and [`Wait`] makes them blocking. The crate `vsrlog` exports the same names.

// The hidden modules are shared with the replica in the crate `vsrlog`, and are not a stable interface.
#[doc(hidden)]
pub mod client;
#[doc(hidden)]
pub mod clock;
#[doc(hidden)]
pub mod config;
#[doc(hidden)]
pub mod files;
#[doc(hidden)]
pub mod location;
pub mod op_ranges;
#[doc(hidden)]
pub mod peer_addresses;
#[doc(hidden)]
pub mod plain_log;
#[doc(hidden)]
pub mod random;

pub use bytes::Bytes;
pub use vsrlog_core::client::{CallError, Execution, Reply};
pub use vsrlog_core::message::{RecoveryState as Standing, RejectionReason, Role};
pub use vsrlog_core::operator::ChangeRefusal;
pub use vsrlog_core::quorum::{Durability, Membership};
pub use vsrlog_core::typed::{
    EncodingError, TypedInterface, TypedStateMachine, decode_input, decode_output,
    decode_unchanged_input, encode_input,
};
pub use vsrlog_core::types::{
    Checksum, ClientIdentity, ClientRole, ClusterId, Epoch, OpNumber, ReplicaId, SessionId,
    StateMachineName, Timestamp, View,
};
pub use vsrlog_core::{FatalError, ReplicaStatus};
pub use vsrlog_transport::{CertificateError, ConnectionError, TransportError};

#[doc(hidden)]
pub use crate::client::RollbackCheck;
pub use crate::client::{
    Call, Client, ClientError, ClientOptions, Coalescer, Connector, Event, Position, Record,
    Subscription, TypedClient, TypedReply, Wait, Watch,
};
#[doc(hidden)]
pub use crate::config::parse_toml;
pub use crate::config::{
    ArchiveConfig, CONFIG_FILE_NAME, Config, ConfigError, NetworkConfig, ReplicaConfig,
    ReplicaLocation, StorageConfig,
};
pub use crate::plain_log::{Append, LogBounds, LogClient, LogWriter, OffsetError, Retention};

/// The types with which a client library uses a [`Coalescer`] or a long poll.
pub mod calls {
    pub use crate::client::{CoalescedCall, CoalescedReply, LongPoll, RequestEncoder};
}

/// The members of a [`Membership`], and the errors of an operator's calls.
pub mod operator {
    pub use vsrlog_core::operator::OperatorError;
    pub use vsrlog_core::quorum::{InvalidMembership, Member, MemberRole};
}

/// The types of the fields of a [`ReplicaStatus`], and the counters of the transport.
pub mod status {
    pub use vsrlog_core::history_store::HistoryStatus;
    pub use vsrlog_core::message::ViewChangeReason;
    pub use vsrlog_core::types::BootId;
    pub use vsrlog_core::{
        CertificateExpiry, ClockStatus, ClockWarning, DiskStatus, Divergence, LibraryVersions,
        TransferProgress, WaitReason,
    };
    pub use vsrlog_transport::TransportStatistics;
}

/// The protocol's settings within a [`Config`] and [`ClientOptions`].
pub mod tuning {
    pub use vsrlog_core::ProtocolConfig;
    pub use vsrlog_core::client::ClientConfig;
    pub use vsrlog_transport::CongestionControl;
}
