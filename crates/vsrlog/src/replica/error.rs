//! Why a replica does not start, or stops by itself.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vsrlog_core::FatalError;
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_storage::StorageError;
use vsrlog_transport::{CertificateError, ConnectionError, TransportError};

use crate::config::ConfigError;
use crate::runtime::SpawnError;

/// Why a replica did not start, or has stopped.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ReplicaError {
    /// The configuration is not valid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// `replica` is not among the `replica_count` configured ones.
    #[error("replica {replica} does not exist; the configuration has replicas 0 to {}", replica_count - 1)]
    UnknownReplica { replica: ReplicaId, replica_count: usize },
    /// The replica's certificate or key cannot be loaded.
    #[error(transparent)]
    Certificate(Arc<CertificateError>),
    /// The port cannot be bound, or the network threads cannot start.
    #[error(transparent)]
    Transport(Arc<TransportError>),
    /// `data_directory` cannot be opened, or a write or sync in it failed.
    #[error("{}", describe_storage_error(data_directory, cause))]
    Storage { data_directory: PathBuf, cause: Arc<StorageError> },
    /// A peer, or the process at its own address, says that `replica` is running already.
    #[error(
        "another process runs as replica {replica}; stop one of the two, and erase this one's data \
         directory if it is a copy"
    )]
    Duplicate { replica: ReplicaId },
    /// The file `marker` says that a forced cluster has replaced this one.
    #[error(
        "force-new-cluster has retired this data directory; start the new cluster, whose id ends the name of {}. \
         Only if that cluster has never served and never will, delete that file to use this directory again",
        marker.display()
    )]
    Retired { marker: PathBuf },
    /// The replica has no data, and its peers have another state machine.
    #[error("this program cannot join the cluster: {0}")]
    WrongProgram(ConnectionError),
    /// The [`Node`](crate::node::Node) on which the replica was to start has stopped.
    #[error("the node has stopped, so it cannot start a replica")]
    NodeStopped,
    /// The operating system refused to start `thread`.
    #[error("cannot start thread {thread}: {cause}")]
    ThreadSpawn { thread: String, cause: Arc<io::Error> },
    /// The replica has other results than a majority, or a checkpoint cannot be used.
    #[error(transparent)]
    Fatal(FatalError),
    /// The state machine's validator refuses the committed request at `op`, which was not applied.
    #[error(
        "this binary cannot apply the committed request at op {op}: {cause}; the request type differs \
         from that of the binary that accepted it, so start that binary on this data directory"
    )]
    IncompatibleRequest { op: OpNumber, cause: String },
    /// A shutdown has ended the quorum, and its checkpoint of the requests up to `last_op` has timed out. Nothing is lost.
    #[error(
        "the shutdown timed out before a checkpoint covered the requests up to op {last_op}. The data directory is \
         intact, but a changed binary may refuse it; before an upgrade, start this binary, wait until `status` shows \
         a checkpoint of that op, and shut the cluster down again. Client::request_checkpoint shortens the wait"
    )]
    ShutdownCheckpointTimeout { last_op: OpNumber },
    /// The application's `method` panicked with `message`, at `op`.
    #[error("{method} panicked at op {op}: {message}")]
    StateMachinePanic { method: &'static str, op: OpNumber, message: String },
    /// `thread` panicked with `message`, outside the state machine.
    #[error("thread {thread} panicked: {message}")]
    ThreadPanic { thread: String, message: String },
}

impl From<SpawnError> for ReplicaError {
    fn from(SpawnError { thread, cause }: SpawnError) -> Self {
        Self::ThreadSpawn { thread, cause: Arc::new(cause) }
    }
}

fn describe_storage_error(data_directory: &Path, cause: &StorageError) -> String {
    match cause {
        StorageError::DirectoryLocked(_) => cause.to_string(),
        _ => format!("storage error in {}: {cause}", data_directory.display()),
    }
}
