//! Makes the transport and the watchdog follow a membership, and logs each new one.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vsrlog_format::types::{ReplicaId, ReplicaSet};
use vsrlog_transport::{BootSecret, NodeTransport, Watchdog};

use super::lifecycle::Lifecycle;
use super::removal_notifications::RemovalNotifications;
use crate::Membership;
use crate::peer_addresses::PeerAddresses;

/// A new member is a standby, so no request waits for its connection.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a node knows about its peers.
pub(super) struct PeerView {
    pub(super) membership: Membership,
    /// Whether no peer may know a later membership.
    pub(super) is_current: bool,
    pub(super) linked_replicas: ReplicaSet,
}

pub(super) async fn follow_membership(
    lifecycle: &Lifecycle,
    mut peers: PeerAddresses,
    mut notifications: RemovalNotifications,
    secret: BootSecret,
    get_view: impl Fn() -> PeerView,
    transport: &NodeTransport,
) {
    let (replica, mut logged_epoch) = (lifecycle.replica.0, Default::default());
    let set_addresses = |peer: ReplicaId, addresses: &[SocketAddr]| {
        if addresses.is_empty() {
            transport.remove_replica(peer);
        } else if let Err(error) = transport.set_replica_addresses(peer, addresses) {
            tracing::error!(replica, peer = peer.0, "cannot dial: {error}");
        }
    };
    // The transport has started with only the first address of each name.
    for (peer, addresses) in peers.iter_addresses().filter(|(_, addresses)| addresses.len() > 1) {
        set_addresses(peer, addresses);
    }
    let log_watchdog_error = |error| {
        tracing::warn!(
            replica,
            "the watchdog has failed, so peers notice a crash by their timeout: {error}"
        );
    };
    let mut watchdog = Watchdog::start(secret).map_err(log_watchdog_error).ok().flatten();
    loop {
        let PeerView { membership, is_current, linked_replicas } = get_view();
        let is_linked = |peer| peer == lifecycle.replica || linked_replicas.contains(peer);
        for (peer, addresses) in peers.update_peers(&membership, is_current, is_linked) {
            set_addresses(peer, &addresses);
        }
        if let Some(watchdog) = &mut watchdog {
            let others = peers.iter_addresses().filter(|&(peer, _)| peer != lifecycle.replica);
            let addresses = others.flat_map(|(_, addresses)| addresses).copied().collect();
            watchdog.set_addresses(addresses).unwrap_or_else(log_watchdog_error);
        }
        if let Err(error) = transport.process_dial_requests(is_linked) {
            tracing::error!(replica, "cannot dial a replica that requested it: {error}");
        }
        let (epoch, version) = (membership.get_epoch(), membership.get_version());
        let has_linked_peer = |address| {
            peers
                .iter_addresses()
                .any(|(id, addresses)| addresses.contains(&address) && is_linked(id))
        };
        for (peer, addresses) in
            notifications.poll_receivers(Instant::now(), &membership, has_linked_peer)
        {
            if peer != lifecycle.replica {
                transport.send_removal_notification(peer, &addresses, epoch);
            }
        }
        if std::mem::replace(&mut logged_epoch, epoch) != epoch {
            let members = membership.get_members().iter();
            let members: Vec<_> = members.map(|member| (member.id.0, member.role)).collect();
            tracing::info!(replica, epoch = epoch.0, version, ?members, "entered an epoch");
        }
        if !lifecycle.wait_for_poll(POLL_INTERVAL).await {
            return;
        }
    }
}
