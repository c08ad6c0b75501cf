//! Links: what a driver's owner sends to and hears from.
//!
//! A link is the sequence of connections to one peer. It has at most one established connection
//! at a time.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{
    BootId, Checksum, ClientIdentity, ClusterId, Epoch, ReplicaId, StateMachineName,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::certificates::{Credentials, Identity};
use crate::congestion::Uplink;
use crate::connection::MessageBatch;
use crate::error::{ConnectionError, TransportError};
use crate::group::GroupTable;
use crate::revocation::ReplicaKeys;

/// Identifies a link within its driver.
pub(crate) type LinkId = u64;

pub(crate) enum LinkEvent<'a> {
    /// With a replica, the name is that of its state machine.
    Connected(&'a Identity, vsrlog_format::access::KeyTag, StateMachineName),
    /// The connection ended, or a dial failed with another error than the previous one.
    Disconnected(ConnectionError),
    /// See [`crate::ClientEvent::Silent`].
    Silent,
    /// A replica at this address dialed, and is not the right process. The event belongs to no link.
    Refused(SocketAddr, ConnectionError),
    /// The replica asks to be dialed at this address. See [`dial_requests`](crate::dial_requests).
    DialRequested {
        address: SocketAddr,
        /// See [`ReplicaKeys::is_new_key`].
        has_new_key: bool,
    },
    /// See [`crate::ReplicaEvent::RemovalNotification`].
    RemovalNotification(Epoch),
    /// See [`crate::ReplicaEvent::CrashNotice`]. The event belongs to no link.
    CrashNotice(BootId),
    Messages(ClientIdentity, MessageBatch),
    /// A client receives data that has not yet completed a message.
    DataArriving,
    /// See [`crate::ClientEvent::RequestInTransit`].
    RequestInTransit,
}

/// What a replica says about itself in its hello.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct ReplicaProcess {
    pub(crate) state_machine: StateMachineName,
    /// See [`duplicates`](crate::duplicates).
    pub(crate) location: Checksum,
    /// In a dial request, the sender's address. Otherwise zero.
    pub(crate) requested_address: EncodedAddress,
    /// In a removal notification, a little-endian epoch in which the receiver is no member. Otherwise zero.
    pub(crate) removal_epoch: [u8; 4],
}

impl ReplicaProcess {
    /// Returns the event of a connection that ends after this hello.
    pub(crate) fn find_hello_event(self) -> Option<LinkEvent<'static>> {
        match u32::from_le_bytes(self.removal_epoch) {
            0 => self
                .requested_address
                .decode_address()
                .map(|address| LinkEvent::DialRequested { address, has_new_key: false }),
            epoch => Some(LinkEvent::RemovalNotification(Epoch(epoch))),
        }
    }
}

/// An IPv6 or IPv4-mapped address, and a little-endian port.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct EncodedAddress([u8; 16], [u8; 2]);

impl EncodedAddress {
    pub(crate) fn encode_address(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Self(ip.octets(), address.port().to_le_bytes())
    }

    /// Returns `None` unless the address can be dialed.
    pub(crate) fn decode_address(self) -> Option<SocketAddr> {
        let (ip, port) = (Ipv6Addr::from(self.0).to_canonical(), u16::from_le_bytes(self.1));
        (port != 0 && !ip.is_unspecified()).then_some(SocketAddr::new(ip, port))
    }
}

/// The local end of links.
pub(crate) struct LinkOwner {
    pub(crate) cluster_id: ClusterId,
    /// Present for a node with many groups. Messages between nodes may then name any group, and each connection of a
    /// client passes to the owner of the group in its hello.
    pub(crate) groups: Option<Arc<GroupTable>>,
    /// Present for a group of such a node.
    pub(crate) group_name: Option<String>,
    /// Absent for a client.
    pub(crate) process: Option<ReplicaProcess>,
    /// Whether this is a replica that has not seen its cluster start a view. Only an acceptor reports it.
    pub(crate) awaits_first_view: Arc<AtomicBool>,
    pub(crate) credentials: Credentials,
    /// Empty for a client.
    pub(crate) replica_keys: Arc<ReplicaKeys>,
    /// Only connections of [`Profile::Replica`](crate::profile::Profile::Replica) use it.
    pub(crate) uplink: Uplink,
    /// Called on the driver's thread.
    pub(crate) sink: Box<dyn Fn(LinkId, LinkEvent<'_>) + Send + Sync>,
}

/// A replica or a node to which a driver keeps a link connected.
#[derive(Clone)]
pub(crate) struct DialTarget {
    pub(crate) link: LinkId,
    pub(crate) peer: Identity,
    /// Not empty. They are dialed in turn until the replica answers at one.
    pub(crate) addresses: Arc<[SocketAddr]>,
    pub(crate) owner: Arc<LinkOwner>,
}

impl DialTarget {
    /// Fails unless `actual`, which has answered at `address`, is the target.
    pub(crate) fn check_identity(
        &self,
        actual: &Identity,
        address: SocketAddr,
    ) -> Result<(), ConnectionError> {
        match self.peer {
            _ if self.peer == *actual => Ok(()),
            Identity::Node(expected) => {
                Err(ConnectionError::WrongNode { address, expected, actual: actual.clone() })
            }
            Identity::Replica(expected) => {
                Err(ConnectionError::WrongReplica { address, expected, actual: actual.clone() })
            }
            _ => Err(ConnectionError::RoleNotPermitted),
        }
    }
}

/// Checks the number of replicas, and that those known from `first_dialed_index` on can be dialed.
pub(crate) fn validate_addresses(
    addresses: &[Option<SocketAddr>],
    first_dialed_index: usize,
) -> Result<(), TransportError> {
    if !(1..=MAX_REPLICA_COUNT).contains(&addresses.len()) {
        return Err(TransportError::InvalidConfig(format!(
            "there are {} replica addresses, expected 1 to {MAX_REPLICA_COUNT}",
            addresses.len()
        )));
    }
    (0..).zip(addresses).skip(first_dialed_index).try_for_each(|(id, address)| {
        address
            .map_or(Ok(()), |address| validate_address(&Identity::Replica(ReplicaId(id)), address))
    })
}

fn validate_address(peer: &Identity, address: SocketAddr) -> Result<(), TransportError> {
    let problem = if let Identity::Replica(replica) = peer
        && replica.to_index() >= MAX_REPLICA_COUNT
    {
        format!("the replica id is {replica}, expected one below {MAX_REPLICA_COUNT}")
    } else if address.port() == 0 || address.ip().is_unspecified() {
        format!("{peer} has address {address}, expected a specific IP address and port")
    } else {
        return Ok(());
    };
    Err(TransportError::InvalidConfig(problem))
}

/// Returns the `addresses` of a [`DialTarget`] for `peer`.
pub(crate) fn create_address_list(
    peer: &Identity,
    addresses: &[SocketAddr],
) -> Result<Arc<[SocketAddr]>, TransportError> {
    if addresses.is_empty() {
        return Err(TransportError::InvalidConfig(format!("{peer} has no address")));
    }
    addresses.iter().map(|&address| validate_address(peer, address).map(|()| address)).collect()
}
