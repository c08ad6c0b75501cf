//! Makes the transport follow the replica's membership, and logs each new one.

use std::time::{Duration, Instant};

use vsrlog_core::ReplicaStatus;
use vsrlog_transport::ReplicaTransport;

use super::lifecycle::Lifecycle;
use super::removal_notices::RemovalNotices;
use super::shared_status::SharedStatus;
use crate::peer_addresses::PeerAddresses;

/// A new member is a standby, so no request waits for its connection.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn follow_membership(
    lifecycle: &Lifecycle,
    mut peers: PeerAddresses,
    mut notices: RemovalNotices,
    shared_status: &SharedStatus,
    transport: &ReplicaTransport,
) {
    let (replica, mut logged_epoch) = (lifecycle.replica.0, Default::default());
    loop {
        let ReplicaStatus { membership, linked_replicas, wait_reason, .. } =
            shared_status.get_status();
        let is_linked = |peer| peer == lifecycle.replica || linked_replicas.contains(&peer);
        for (peer, address) in peers.update_peers(&membership, wait_reason.is_none(), is_linked) {
            match address.map(|address| transport.set_replica_address(peer, address)) {
                None => transport.remove_replica(peer),
                Some(Ok(())) => {}
                Some(Err(error)) => tracing::error!(replica, peer = peer.0, "cannot dial: {error}"),
            }
        }
        if let Err(error) = transport.process_dial_requests(is_linked) {
            tracing::error!(replica, "cannot dial a replica that requested it: {error}");
        }
        let (epoch, version) = (membership.get_epoch(), membership.get_version());
        let has_linked_peer =
            |address| peers.iter_addresses().any(|(id, it)| it == Some(address) && is_linked(id));
        for (peer, address) in notices.poll_receivers(Instant::now(), &membership, has_linked_peer)
        {
            if peer != lifecycle.replica {
                transport.send_removal_notice(peer, address, epoch);
            }
        }
        if std::mem::replace(&mut logged_epoch, epoch) != epoch {
            let members = membership.get_members().iter();
            let members: Vec<_> = members.map(|member| (member.id.0, member.role)).collect();
            tracing::info!(replica, epoch = epoch.0, version, ?members, "entered an epoch");
        }
        if !lifecycle.sleep_while_running(POLL_INTERVAL) {
            return;
        }
    }
}
