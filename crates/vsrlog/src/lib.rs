//! A replicated, ordered, durable log on Viewstamped Replication.

pub use bytes::Bytes;
pub use vsrlog_core::state_machine::{ApplyContext, StateMachine};
pub use vsrlog_core::types::{
    Checksum, ClusterId, OpNumber, ReplicaId, SessionId, Timestamp, View,
};
