//! Why a replica does not start, or stops by itself.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use vsrlog_core::FatalError;
use vsrlog_core::types::{OpNumber, ReplicaId};
use vsrlog_storage::StorageError;
use vsrlog_transport::{CertificateError, TransportError};

use crate::config::ConfigError;

/// Why a replica did not start, or has stopped.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants and their fields")]
pub enum ReplicaError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("replica {replica} does not exist; the configuration has replicas 0 to {}", replica_count - 1)]
    UnknownReplica { replica: ReplicaId, replica_count: usize },
    #[error(transparent)]
    Certificate(Arc<CertificateError>),
    #[error(transparent)]
    Transport(Arc<TransportError>),
    #[error("storage error in {}: {cause}", data_directory.display())]
    Storage { data_directory: PathBuf, cause: Arc<StorageError> },
    #[error("cannot start thread {thread}: {cause}")]
    ThreadSpawn { thread: String, cause: Arc<io::Error> },
    #[error(transparent)]
    Fatal(FatalError),
    #[error("{method} panicked at op {op}: {message}")]
    StateMachinePanic { method: &'static str, op: OpNumber, message: String },
    #[error("thread {thread} panicked: {message}")]
    ThreadPanic { thread: String, message: String },
}
