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
pub use vsrlog_client_core::{CallError, Execution, Reply};
pub use vsrlog_executor::typed::{TypedInterface, TypedStateMachine};
pub use vsrlog_format::timeline::TimelineId;
pub use vsrlog_format::types::{OpNumber, ReplicaId, Timestamp};

#[doc(hidden)]
pub use crate::client::StreamCursor;
pub use crate::client::{
    Call, Client, ClientError, ClientOptions, Coalescer, Connector, DeploymentClient, Event,
    GroupOptions, Position, Record, Subscription, TypedClient, TypedReply, Wait, Watch,
};
#[doc(hidden)]
pub use crate::config::parse_toml;
pub use crate::config::{Config, ReplicaLocation};
pub use crate::plain_log::{Append, LogBounds, LogClient, LogWriter, OffsetError, Retention};
// Programs for earlier releases import these names from the root.
#[doc(hidden)]
pub use crate::{
    encoding::{decode_input, decode_output, encode_input},
    errors::{
        CertificateError, ConfigError, ConnectionError, EncodingError, FatalError, RejectionReason,
        TransportError, UnsupportedVersion,
    },
    identity::{ClientIdentity, ClientRole, ClusterId, SessionId, StateMachineName},
    operator::{ChangeRefusal, Durability, Membership},
    status::{Checksum, Epoch, ReplicaStatus, Role, Standing, View},
    tuning::{ArchiveConfig, CONFIG_FILE_NAME, NetworkConfig, ReplicaConfig, StorageConfig},
};

/// The encoding of a [`TypedStateMachine`]'s calls, for code that handles them as bytes.
pub mod encoding {
    pub use vsrlog_executor::typed::{
        decode_input, decode_output, decode_unchanged_input, encode_input,
    };
}

/// The causes within the errors of clients and replicas.
pub mod errors {
    pub use vsrlog_catalog::{CatalogError, NodeShortage};
    pub use vsrlog_core::FatalError;
    pub use vsrlog_executor::state_machine::UnsupportedVersion;
    pub use vsrlog_executor::typed::EncodingError;
    pub use vsrlog_format::message::RejectionReason;
    pub use vsrlog_transport::{CertificateError, ConnectionError, TransportError};

    pub use crate::client::ParsePositionError;
    pub use crate::config::ConfigError;
}

/// The identifiers of clusters, state machines, callers and sessions.
pub mod identity {
    pub use vsrlog_format::access::{
        CallerName, KeyFingerprint, OperatorAction, Revocation, format_caller, format_fingerprint,
    };
    pub use vsrlog_format::types::{
        ClientIdentity, ClientRole, ClusterId, SessionId, StateMachineName,
    };
    pub use vsrlog_transport::Identity;
}

/// Opening the groups of a deployment by name.
pub mod routing {
    pub use vsrlog_format::route::{GroupRoute, NodeId, RouteMember};

    pub use crate::client::{RouteFuture, RouteSource, Router};
}

/// What a [`DeploymentClient`] lists.
pub mod catalog {
    pub use vsrlog_catalog::{
        GroupRecord, GroupSpecification, GroupState, Move, NodeLocation, NodeRecord, NodeReport,
        NodeState, NodeSummary,
    };
}

/// The types with which a client library uses a [`Coalescer`] or a long poll.
pub mod calls {
    pub use crate::client::{CoalescedCall, CoalescedReply, LongPoll, RequestEncoder};
}

/// The membership of a cluster, and the errors of an operator's calls.
pub mod operator {
    pub use vsrlog_format::operator::{ChangeRefusal, OperatorError};
    pub use vsrlog_format::quorum::{
        Durability, InvalidMembership, Member, MemberRole, Membership,
    };
}

/// A replica's status with the types of its fields, and the counters of the transport.
pub mod status {
    pub use vsrlog_checkpoint::history_store::HistoryStatus;
    pub use vsrlog_core::{
        CertificateExpiry, ClockStatus, ClockWarning, DiskStatus, LibraryVersions, LinkStatus,
        ReplicaStatus, TransferProgress, WaitReason,
    };
    pub use vsrlog_format::digest::Divergence;
    pub use vsrlog_format::memory::MemoryStatus;
    pub use vsrlog_format::message::{RecoveryState as Standing, Role, ViewChangeReason};
    pub use vsrlog_format::types::{BootId, Checksum, Epoch, View};
    pub use vsrlog_transport::TransportStatistics;
}

/// The settings within a [`Config`] and [`ClientOptions`].
pub mod tuning {
    pub use vsrlog_client_core::ClientConfig;
    pub use vsrlog_core::ProtocolConfig;
    pub use vsrlog_transport::CongestionControl;

    pub use crate::config::{
        ArchiveConfig, CONFIG_FILE_NAME, CatalogConfig, NetworkConfig, ReplicaConfig, StorageConfig,
    };
}
