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
pub use vsrlog_core::client::{CallError, ClientConfig, Execution, Reply};
pub use vsrlog_core::message::{
    RecoveryState as Standing, RejectionReason, Role, ViewChangeReason,
};
pub use vsrlog_core::operator::{ChangeRefusal, OperatorError};
pub use vsrlog_core::quorum::{Durability, InvalidMembership, Member, MemberRole, Membership};
pub use vsrlog_core::typed::{
    EncodingError, TypedInterface, TypedStateMachine, decode_input, decode_output,
    decode_unchanged_input, encode_input,
};
pub use vsrlog_core::types::{
    BootId, Checksum, ClientIdentity, ClientRole, ClusterId, Epoch, OpNumber, ReplicaId, SessionId,
    StateMachineName, Timestamp, View,
};
pub use vsrlog_core::{
    CertificateExpiry, ClockStatus, ClockWarning, DiskStatus, Divergence, FatalError,
    ProtocolConfig, ReplicaStatus, TransferProgress, WaitReason,
};
pub use vsrlog_transport::{
    CertificateError, CongestionControl, ConnectionError, TransportError, TransportStatistics,
};

#[doc(hidden)]
pub use crate::client::RollbackCheck;
pub use crate::client::{
    Call, Client, ClientError, ClientOptions, CoalescedCall, CoalescedReply, Coalescer, Connector,
    Event, LongPoll, Position, Record, RequestEncoder, Subscription, TypedClient, TypedReply, Wait,
    Watch,
};
#[doc(hidden)]
pub use crate::config::parse_toml;
pub use crate::config::{
    ArchiveConfig, CONFIG_FILE_NAME, Config, ConfigError, NetworkConfig, ReplicaConfig,
    ReplicaLocation, StorageConfig,
};
pub use crate::plain_log::{Append, LogBounds, LogClient, LogWriter, OffsetError, Retention};
