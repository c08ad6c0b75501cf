//! Keeps a node connected to exactly those nodes with which it shares a group.
//!
//! Each replica holds a [`PeerLease`] for the node of each other member. So a node needs no list of the deployment's
//! nodes, and one that joins later is dialed as soon as a membership has it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use vsrlog_format::route::NodeId;
use vsrlog_transport::{BootSecret, NodeTransport, Watchdog};

use super::lifecycle::Lifecycle;
use crate::peer_addresses::Resolver;

/// A new member is a standby, so no request waits for its connection.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A node and its `host:port`.
type Peer = (NodeId, String);
/// Its peer is dialed while a clone exists.
pub(super) type PeerLease = Arc<Peer>;

/// The leases of all groups of a node. Clones share them.
#[derive(Clone, Default)]
pub(super) struct NodePeers(Arc<Mutex<BTreeMap<Peer, Weak<Peer>>>>);

impl NodePeers {
    pub(super) fn acquire_lease(&self, node: NodeId, address: &str) -> PeerLease {
        let mut leases = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let entry = leases.entry((node, address.to_owned())).or_default();
        let lease = entry.upgrade().unwrap_or_else(|| Arc::new((node, address.to_owned())));
        *entry = Arc::downgrade(&lease);
        lease
    }

    /// Returns the addresses of each leased node.
    fn list_names(&self) -> BTreeMap<NodeId, Vec<String>> {
        let mut leases = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        leases.retain(|_, lease| lease.strong_count() > 0);
        let mut names = BTreeMap::<_, Vec<_>>::new();
        leases.keys().for_each(|(node, name)| names.entry(*node).or_default().push(name.clone()));
        names
    }

    /// Makes `transport` dial the leased nodes other than `own_id`, and a watchdog report a crash to them, until
    /// `lifecycle` stops.
    pub(super) async fn follow_leases(
        &self,
        lifecycle: &Lifecycle,
        own_id: NodeId,
        secret: BootSecret,
        transport: &NodeTransport,
    ) {
        let (resolver, mut dialed) =
            (Resolver::default(), BTreeMap::<NodeId, Vec<SocketAddr>>::new());
        let log_watchdog_error = |error| {
            tracing::warn!(
                "the watchdog has failed, so peers notice a crash by their probes: {error}"
            )
        };
        let mut watchdog = Watchdog::start(secret).map_err(log_watchdog_error).ok().flatten();
        while lifecycle.wait_for_poll(POLL_INTERVAL).await {
            let mut names = self.list_names();
            names.remove(&own_id);
            for (peer, _) in dialed.extract_if(.., |peer, _| !names.contains_key(peer)) {
                transport.remove_peer(peer);
            }
            for (peer, names) in names {
                let known_addresses = dialed.entry(peer).or_default();
                if !known_addresses.is_empty() && transport.is_connected(peer) {
                    continue;
                }
                let addresses =
                    Vec::from_iter(names.iter().flat_map(|name| resolver.poll_addresses(name)));
                if !addresses.is_empty() && addresses != *known_addresses {
                    match transport.set_peer_addresses(peer, &addresses) {
                        Ok(()) => *known_addresses = addresses,
                        Err(error) => tracing::error!(peer = peer.0, "cannot dial: {error}"),
                    }
                }
            }
            if let Some(watchdog) = &mut watchdog {
                let addresses = dialed.values().flatten().copied().collect();
                watchdog.set_addresses(addresses).unwrap_or_else(log_watchdog_error);
            }
            if let Err(error) = transport.process_dial_requests(|_| true) {
                tracing::error!("cannot dial a node that requested it: {error}");
            }
        }
    }
}
