//! A replicated, ordered, durable log on Viewstamped Replication.
//!
//! Every replica applies the same requests in the same order, and a reply means that the request is
//! synced to disk on a quorum. Create a cluster with [`create_cluster`], and run a [`Replica`] on
//! each machine, with one of these:
//!
//! | For | State machine | Client |
//! |---|---|---|
//! | A log of opaque records | [`PlainLog`] | [`LogClient`] |
//! | A `serde` state that fits in memory | Your [`TypedStateMachine`] | [`TypedClient`] |
//! | Tables in an embedded store | Your [`store::StoredStateMachine`] | [`TypedClient`] |
//! | Any state and any encoding | Your [`StateMachine`] | [`Client`] |
//!
//! Clients are async, and [`Wait`] makes them blocking. The module `testing`, behind the default
//! feature of that name, tests your state machine.
//!
//! ```
#![doc = include_str!("../examples/key_value.rs")]
//! ```

pub mod backup;
#[expect(hidden_glob_reexports, reason = "the client's module is internal")]
mod clock;
mod create;
pub mod formation;
mod log_reader;
mod objects;
#[expect(hidden_glob_reexports, reason = "the client's module is internal")]
mod plain_log;
mod replica;
mod storage_options;
pub mod store;
#[cfg(feature = "testing")]
pub mod testing;

pub use prometheus_client;
#[doc(inline)]
pub use vsrlog_client::*;
pub use vsrlog_core::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE, Snapshot, StateComparison,
    capture_value,
};
pub use vsrlog_core::entry::EntryKind;
pub use vsrlog_core::events::Events;
pub use vsrlog_core::history_store::History;
pub use vsrlog_core::state_machine::{
    ApplyContext, PrefetchJob, Prepared, ReadJob, RequestSelector, RequestValidator, StateMachine,
    StoredData, UnsupportedVersion,
};
pub use vsrlog_core::timer::Deadline;

pub use crate::create::{CreateError, create_cluster, create_cluster_with_archive, mark_archive};
pub use crate::log_reader::read_log;
pub use crate::plain_log::PlainLog;
pub use crate::replica::{Replica, ReplicaError, ReplicaOptions, RoleState, RoleWatcher};

/// Returns the release of this library, with its wire versions and its disk format.
pub fn get_library_versions() -> status::LibraryVersions {
    status::LibraryVersions {
        release: env!("CARGO_PKG_VERSION").to_owned(),
        wire_versions: vsrlog_core::message::PROTOCOL_VERSIONS,
        disk_format: vsrlog_storage::FORMAT_VERSION,
    }
}

/// Issuing and reading certificates, as the `certificate` commands of `vsrlog-cli` do.
pub mod certificates {
    pub use vsrlog_transport::{
        Certificate, CertificateAuthority, Credentials, Identity, IssuedCertificate,
    };
}

/// The stored form of a [`Checkpoint`] and of its [`History`].
pub mod chunks {
    pub use vsrlog_core::checkpoint::{
        CheckpointDescriptor, ChunkId, ChunkStore, Manifest, MemoryChunkStore,
    };
    pub use vsrlog_core::history_store::{HistoryChunk, SegmentId};
}

/// Memory accounting and thread pools, for a [`StateMachine`] that manages its own.
pub mod resources {
    pub use crate::replica::set_memory_release_hook;
    pub use vsrlog_core::memory::{MemoryBudget, RequestMemory};
    pub use vsrlog_transport::{PoolOptions, ThreadClass, ThreadPool};
}

/// What [`read_log`] returns, and the device interface for applications that supply [`ReplicaOptions::disk`].
pub mod storage {
    pub use crate::log_reader::{LogReader, Verification, read_state_machine_name};
    pub use vsrlog_core::entry::{Entry, EntryHeader, LogHead};
    pub use vsrlog_core::history_store::HistoryVerification;
    pub use vsrlog_storage::{
        BLOCK_SIZE, Block, CHUNK_FILE_NAME, Disk, FileDisk, ReplicaIdentity, StorageError,
    };
}

/// Runs the other examples, and the code in the manual. `docs/` holds links to its pages.
#[cfg(doctest)]
mod examples {
    #[doc = concat!("```\n", include_str!("../examples/counter.rs"), "```")]
    struct Counter;

    #[doc = concat!("```\n", include_str!("../examples/log_consumer.rs"), "```")]
    struct LogConsumer;

    #[doc = concat!("```\n", include_str!("../examples/blob_store.rs"), "```")]
    struct BlobStore;

    #[doc = concat!("```\n", include_str!("../examples/request_history.rs"), "```")]
    struct RequestHistory;

    #[doc = include_str!(concat!("../", env!("CARGO_PKG_README")))]
    struct Readme;

    #[doc = include_str!("../docs/guide.md")]
    struct Guide;

    #[doc = include_str!("../docs/state-machines.md")]
    struct StateMachines;

    #[doc = include_str!("../docs/embedded-store.md")]
    struct EmbeddedStore;
}
