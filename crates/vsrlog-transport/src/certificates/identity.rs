//! The mapping between identities and the DNS names in certificates.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use vsrlog_format::access::CallerName;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{ClientIdentity, ReplicaId};

const DOMAIN_SUFFIX: &str = ".vsrlog.internal";

/// A second name of every replica. Dialers verify this name in TLS and the replica id afterwards,
/// so that they can report which replica they reached instead of a TLS alert.
pub(crate) const ANY_REPLICA_NAME: &str = "vsrlog.internal";

/// The owner of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Identity {
    /// A replica.
    Replica(ReplicaId),
    /// A client. The name has 1 to 63 lowercase letters, digits and inner hyphens.
    Client(String),
    /// An operator, who may also do what a client may. The name is restricted like a client's.
    Operator(String),
    /// A client that may only read. The name is restricted like a client's.
    Reader(String),
    /// A node of a deployment. It may also connect to any group as an operator.
    Node(NodeId),
}

impl Identity {
    /// Returns the identity that a deployment's catalog sees for a reader, and for any certificate with `group_prefixes`.
    /// It lets the catalog check the prefixes that a query claims.
    pub fn from_group_prefixes(group_prefixes: &[String]) -> Self {
        let text: String =
            group_prefixes.iter().map(|prefix| format!("{}:{prefix}", prefix.len())).collect();
        let hash = digest(&SHA256, text.as_bytes());
        let prefix = *hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes");
        Self::Reader(format!("prefixes-{:032x}", u128::from_le_bytes(prefix)))
    }

    /// Returns the owner of the sessions of this identity. It depends only on the role and the
    /// name, so sessions survive the replacement of a certificate.
    pub fn to_client_identity(&self) -> ClientIdentity {
        let hash = digest(&SHA256, self.to_dns_name().as_bytes());
        let prefix = *hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes");
        match (self, u128::from_le_bytes(prefix)) {
            (Self::Reader(_), name_hash) => ClientIdentity::new_reader(name_hash),
            (_, name_hash) => {
                ClientIdentity::new(name_hash, matches!(self, Self::Operator(_) | Self::Node(_)))
            }
        }
    }

    /// Returns the name that the log records for this identity. It is empty unless [`Self::is_valid`] holds.
    pub fn to_caller_name(&self) -> CallerName {
        let name = match self {
            Self::Client(name) | Self::Operator(name) | Self::Reader(name) => name,
            Self::Replica(replica) => &format!("replica.{replica}"),
            Self::Node(node) => &format!("node.{node}"),
        };
        CallerName::from_bytes(name.as_bytes()).filter(|_| self.is_valid()).unwrap_or_default()
    }

    /// Returns the id of a replica or a node among its peers. A replica outside a deployment is a node by itself.
    pub(crate) fn find_peer_id(&self) -> Option<NodeId> {
        match *self {
            Self::Replica(replica) => Some(to_peer_id(replica)),
            Self::Node(node) => Some(node),
            Self::Client(_) | Self::Operator(_) | Self::Reader(_) => None,
        }
    }

    /// Returns the identity that the peer `id` of this replica or node has.
    pub(crate) fn to_peer_identity(&self, id: NodeId) -> Self {
        match self {
            Self::Node(_) => Self::Node(id),
            _ => Self::Replica(ReplicaId(id.0 as u8)),
        }
    }

    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        certificate.valid_dns_names().find_map(Self::from_dns_name)
    }

    pub(super) fn to_dns_name(&self) -> String {
        match self {
            Self::Replica(replica) => format!("{replica}.replica{DOMAIN_SUFFIX}"),
            Self::Client(name) => format!("{name}.client{DOMAIN_SUFFIX}"),
            Self::Operator(name) => format!("{name}.operator{DOMAIN_SUFFIX}"),
            Self::Reader(name) => format!("{name}.reader{DOMAIN_SUFFIX}"),
            Self::Node(node) => format!("{node}.node{DOMAIN_SUFFIX}"),
        }
    }

    /// Returns whether a certificate can have this identity.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Replica(replica) => replica.to_index() < MAX_REPLICA_COUNT,
            Self::Node(_) => true,
            Self::Client(name) | Self::Operator(name) | Self::Reader(name) => {
                (1..=63).contains(&name.len())
                    && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
                    && name.trim_matches('-') == name
            }
        }
    }

    fn from_dns_name(dns_name: &str) -> Option<Self> {
        let identity = match dns_name.strip_suffix(DOMAIN_SUFFIX)?.split_once('.')? {
            (id, "replica") => Self::Replica(ReplicaId(id.parse().ok()?)),
            (id, "node") => Self::Node(NodeId(id.parse().ok()?)),
            (name, "client") => Self::Client(name.into()),
            (name, "operator") => Self::Operator(name.into()),
            (name, "reader") => Self::Reader(name.into()),
            _ => return None,
        };
        identity.is_valid().then_some(identity)
    }
}

/// Returns the id under which the transport knows a replica outside a deployment.
pub(crate) fn to_peer_id(replica: ReplicaId) -> NodeId {
    NodeId(replica.0.into())
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(formatter, "replica {replica}"),
            Self::Client(name) => write!(formatter, "client {name:?}"),
            Self::Operator(name) => write!(formatter, "operator {name:?}"),
            Self::Reader(name) => write!(formatter, "reader {name:?}"),
            Self::Node(node) => write!(formatter, "node {node}"),
        }
    }
}
