//! Why connecting or a call fails.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use vsrlog_core::client::{CallError, Execution};
use vsrlog_core::operator::OperatorError;
use vsrlog_core::typed::EncodingError;
use vsrlog_core::types::{ReplicaId, View};
use vsrlog_transport::{CertificateError, ConnectionError, TransportError};

use crate::config::ConfigError;

/// A client's failure. [`ClientError::get_execution`] says whether a request took effect.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants and their fields")]
pub enum ClientError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Encoding(#[from] EncodingError),
    #[error("cannot start the client's thread: {0}")]
    ThreadSpawn(Arc<io::Error>),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Operator(#[from] OperatorError),
    #[error("no view after view {view} started within {timeout:?}")]
    NoNewView { view: View, timeout: Duration },
    #[error("replica {actual} became the primary instead of replica {expected}")]
    OtherPrimary { expected: ReplicaId, actual: ReplicaId },
    #[error(transparent)]
    Certificate(Arc<CertificateError>),
    #[error(transparent)]
    Transport(Arc<TransportError>),
    /// The cluster id, the certificates or the versions of the two sides do not match.
    #[error("cannot connect to replica {replica} at {address}: {cause}")]
    Incompatible { replica: ReplicaId, address: SocketAddr, cause: ConnectionError },
    #[error(
        "no replica accepted a connection within {timeout:?}; tried UDP addresses {addresses:?}"
    )]
    Unreachable { timeout: Duration, addresses: Vec<SocketAddr> },
    #[error("cannot parse the status of replica {replica}: {message}")]
    InvalidStatus { replica: ReplicaId, message: String },
}

impl ClientError {
    /// Returns whether the request took effect.
    pub fn get_execution(&self) -> Execution {
        match self {
            Self::Call(error) => error.get_execution(),
            Self::Encoding(error) => error.execution,
            _ => Execution::NotExecuted,
        }
    }
}
