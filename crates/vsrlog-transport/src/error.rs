//! Why a transport cannot start, and why a connection fails.

use std::io;
use std::net::SocketAddr;

use vsrlog_format::message::PROTOCOL_VERSIONS;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{ClusterId, Epoch, ReplicaId, StateMachineName};

use crate::certificates::Identity;

/// Why a transport cannot start.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum TransportError {
    #[error("UDP address {0} is already in use; is another replica running on this port?")]
    AddressInUse(SocketAddr),
    #[error("cannot open a UDP socket on {address}: {source}")]
    Socket { address: SocketAddr, source: io::Error },
    #[error("cannot start a network thread: {0}")]
    Thread(#[source] io::Error),
    #[error("the certificate belongs to {actual}, expected the certificate of {expected}")]
    WrongCertificate { expected: String, actual: Identity },
    #[error("invalid transport configuration: {0}")]
    InvalidConfig(String),
    #[error("group {0} already runs on this node")]
    DuplicateGroup(ClusterId),
    #[error("a client must be created inside a tokio runtime")]
    NoRuntime,
}

/// Why a connection ended or could not be established.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum ConnectionError {
    #[error("no response from UDP address {0}; is the replica running and reachable?")]
    NoResponse(SocketAddr),
    #[error(
        "the peer's certificate is not valid under the configured certificate authority, so the \
         peer may belong to another cluster ({0})"
    )]
    UntrustedPeer(String),
    #[error("the peer rejected the local certificate ({0})")]
    CertificateRejected(String),
    #[error("the peer belongs to cluster {actual}, expected cluster {expected}")]
    WrongCluster { expected: ClusterId, actual: ClusterId },
    #[error(
        "the replica is empty and has no cluster id; it waits for its peers or for `bootstrap`"
    )]
    NotFormed,
    #[error(
        "the replica waits for a peer with a common wire version, and until then its data directory stays \
         usable by the previous binary; stop all replicas, and start them with the new binary"
    )]
    NotConverted,
    #[error(
        "the node does not run the group; it is unknown there, has stopped, or has not started yet"
    )]
    UnknownGroup,
    #[error("{actual} listens at {address}, expected replica {expected}")]
    WrongReplica { address: SocketAddr, expected: ReplicaId, actual: Identity },
    #[error("{actual} listens at {address}, expected node {expected}")]
    WrongNode { address: SocketAddr, expected: NodeId, actual: Identity },
    #[error("the certificate is limited to prefixes of group names, and none of them matches")]
    GroupNotPermitted,
    #[error("the peer runs {actual}, and this replica runs {expected}")]
    WrongStateMachine { expected: StateMachineName, actual: StateMachineName },
    #[error("another process runs as the same replica")]
    DuplicateReplica,
    #[error("the peer has the key of a replica that was removed by epoch {epoch}")]
    PeerKeyRevoked { epoch: Epoch },
    #[error("the local key is that of a replica that was removed by epoch {epoch}")]
    OwnKeyRevoked { epoch: Epoch },
    #[error("an operator has revoked the peer's key")]
    PeerKeyListed,
    #[error("an operator has revoked the key of the local certificate; issue another one")]
    OwnKeyListed,
    #[error("{}", describe_version_mismatch(*.0))]
    UnsupportedVersion(u16),
    #[error("the role of the certificate does not permit this connection")]
    RoleNotPermitted,
    #[error("the replica has reached its limit of client connections")]
    TooManyClients,
    #[error("the replica closed the connection because the client did not read its messages")]
    SlowReader,
    #[error("the peer restarted or discarded the connection")]
    Reset,
    #[error("the peer closed the connection")]
    Closed,
    #[error("QUIC error: {0}")]
    Protocol(String),
}

fn describe_version_mismatch(peer_version: u16) -> String {
    let (lowest, highest) = PROTOCOL_VERSIONS.into_inner();
    let versions = match lowest == highest {
        true => format!("version {highest}"),
        false => format!("versions {lowest} to {highest}"),
    };
    let release = env!("CARGO_PKG_VERSION");
    let step = match peer_version < lowest {
        true => format!(
            "stop all replicas, and then start the replicas and the clients with release {release}"
        ),
        false => "upgrade this program to the peer's release".to_owned(),
    };
    format!(
        "the peer has wire version {peer_version}, and this program has only {versions}; {step}"
    )
}

impl ConnectionError {
    pub(crate) fn is_refusal(&self) -> bool {
        self.is_permanent() || self.is_waiting_to_start() || *self == Self::TooManyClients
    }

    /// Returns whether a dial did not reach its replica, so that another address of it may work.
    pub(crate) fn may_be_wrong_address(&self) -> bool {
        matches!(
            self,
            Self::NoResponse(_)
                | Self::UntrustedPeer(_)
                | Self::WrongCluster { .. }
                | Self::WrongReplica { .. }
                | Self::WrongNode { .. }
                | Self::PeerKeyRevoked { .. }
                | Self::PeerKeyListed
                | Self::Protocol(_)
        )
    }

    /// Returns whether the replica's process runs, and starts by itself once its cluster allows that.
    pub fn is_waiting_to_start(&self) -> bool {
        matches!(self, Self::UnknownGroup | Self::NotFormed | Self::NotConverted)
    }

    /// Returns whether the error persists until a configuration or a certificate is changed.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::UntrustedPeer(_)
                | Self::CertificateRejected(_)
                | Self::WrongCluster { .. }
                | Self::WrongReplica { .. }
                | Self::WrongNode { .. }
                | Self::WrongStateMachine { .. }
                | Self::DuplicateReplica
                | Self::PeerKeyRevoked { .. }
                | Self::OwnKeyRevoked { .. }
                | Self::PeerKeyListed
                | Self::OwnKeyListed
                | Self::UnsupportedVersion(_)
                | Self::RoleNotPermitted
                | Self::GroupNotPermitted
        )
    }
}
