//! The Viewstamped Replication protocol of vsrlog, without I/O, clocks or threads.
//!
//! Each state machine here takes events through `handle_*` methods and yields actions through
//! `poll_*` methods, so the server and the simulator run the same logic.

#![forbid(unsafe_code)]

#[cfg(target_endian = "big")]
compile_error!("the wire and disk formats are the little-endian memory layouts of their types");

mod age;
pub mod checkpoint;
pub mod client;
pub mod config;
pub mod entry;
pub mod events;
pub mod executor;
pub mod format;
pub mod history;
pub mod history_store;
mod load;
mod membership_encoding;
pub mod memory;
pub mod message;
pub mod op_gaps;
pub mod operator;
pub mod quorum;
mod recent_bytes;
pub mod replica;
mod restart_record;
pub mod session;
pub mod state_machine;
pub mod storage;
pub mod store;
pub mod timer;
pub mod typed;
pub mod types;
pub mod value;
pub mod verdict;
pub mod workload;
pub mod wrapper;

pub use config::ProtocolConfig;
pub use executor::{
    DeferredPrefetch, DeferredRead, Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput,
};
pub use replica::{
    Action, CertificateExpiry, ClockStatus, ClockWarning, DiskStatus, FatalError, LibraryVersions,
    LogProgress, MAX_PREPARED_COUNT, Now, ReplayMismatch, Replica, ReplicaOptions, ReplicaStatus,
    TraceEvent, TransferProgress, ViewChangeReport, WaitReason,
};
pub use restart_record::{DiskEvidence, RestartRecord};
pub use verdict::Divergence;
