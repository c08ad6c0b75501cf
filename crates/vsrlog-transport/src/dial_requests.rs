//! Lets the higher id of two replicas start their link.
//!
//! The lower id dials, but it has no address for a replica that was added without its knowledge, or that was
//! removed. So a replica without a link to a lower one sends it *dial requests*: connections that end after
//! the hello, which has the sender's address. The link itself is dialed and authenticated as always.
//!
//! A former sole voter with an old directory must be reached within its `membership_check_ms`. So a request starts
//! soon after the last heartbeat, although the connection of a killed process times out only after 5 s, and it is
//! repeated without a backoff until it is answered.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vsrlog_format::route::NodeId;

/// The time without a link before the first request, and between requests.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// The time between the packets of a request. The link may be silent only because its path is congested.
pub(crate) const REQUEST_PING_INTERVAL: Duration = Duration::from_millis(50);
/// A requested address is dialed for this long after the last request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum RequestAction {
    SendRequest { addresses: Arc<[SocketAddr]>, own_address: SocketAddr },
    StartDialing(Arc<[SocketAddr]>),
    StopDialing,
}

#[derive(Default)]
struct Peer {
    /// The addresses that the transport's user has set. A request adds its address to them only if it has
    /// a new key, as when the id was reused without this replica's knowledge.
    addresses: Option<Arc<[SocketAddr]>>,
    is_connected: bool,
    /// For a lower id: when the next request is due.
    request_time: Option<Instant>,
    /// For a higher id: the address and the arrival time of its last request.
    last_request: Option<(SocketAddr, Instant)>,
    /// The address that is dialed because of a request.
    requested_address: Option<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct DialRequests(BTreeMap<NodeId, Peer>);

impl DialRequests {
    /// The caller also changes or removes the link.
    pub(crate) fn set_addresses(&mut self, id: NodeId, addresses: Option<Arc<[SocketAddr]>>) {
        self.0.entry(id).or_default().addresses = addresses;
        self.forget_request(id);
    }

    pub(crate) fn forget_request(&mut self, id: NodeId) {
        let peer = self.0.entry(id).or_default();
        (peer.last_request, peer.requested_address) = (None, None);
    }

    /// Makes the next poll stop the dialing that `id` has requested.
    pub(crate) fn expire_request(&mut self, id: NodeId) {
        self.0.entry(id).or_default().last_request = None;
    }

    pub(crate) fn set_connected(&mut self, id: NodeId, is_connected: bool) {
        self.0.entry(id).or_default().is_connected = is_connected;
    }

    pub(crate) fn is_connected(&self, id: NodeId) -> bool {
        self.0.get(&id).is_some_and(|peer| peer.is_connected)
    }

    pub(crate) fn list_connected_peers(&self) -> Vec<NodeId> {
        self.0.iter().filter(|(_, peer)| peer.is_connected).map(|(&id, _)| id).collect()
    }

    pub(crate) fn record_request(
        &mut self,
        now: Instant,
        sender: NodeId,
        address: SocketAddr,
        has_new_key: bool,
    ) {
        let peer = self.0.entry(sender).or_default();
        if peer.addresses.is_none() || has_new_key {
            peer.last_request = Some((address, now));
        }
    }

    pub(crate) fn poll_actions(
        &mut self,
        now: Instant,
        own_id: NodeId,
        is_heard: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, RequestAction)> {
        let own_address = self.0.get(&own_id).and_then(|peer| Some(peer.addresses.as_ref()?[0]));
        let poll_peer = |(&id, peer): (&NodeId, &mut Peer)| match id < own_id {
            true => Some((id, peer.poll_request(now, own_address?, is_heard(id))?)),
            false => Some((id, peer.poll_dialing(now)?)),
        };
        self.0.iter_mut().filter_map(poll_peer).collect()
    }
}

impl Peer {
    fn poll_request(
        &mut self,
        now: Instant,
        own_address: SocketAddr,
        is_heard: bool,
    ) -> Option<RequestAction> {
        if self.is_connected && is_heard {
            self.request_time = None;
            return None;
        }
        let addresses = self.addresses.clone()?;
        let request_time = self.request_time.get_or_insert(now + REQUEST_INTERVAL);
        (now >= *request_time).then(|| {
            *request_time = now + REQUEST_INTERVAL;
            RequestAction::SendRequest { addresses, own_address }
        })
    }

    fn poll_dialing(&mut self, now: Instant) -> Option<RequestAction> {
        self.last_request.take_if(|(_, time)| !self.is_connected && now >= *time + REQUEST_TIMEOUT);
        let address = self.last_request.map(|(address, _)| address);
        if std::mem::replace(&mut self.requested_address, address) == address {
            return None;
        }
        let known_addresses = self.addresses.as_deref().unwrap_or_default();
        let new_address = address.filter(|address| !known_addresses.contains(address));
        let addresses = Arc::from_iter(known_addresses.iter().copied().chain(new_address));
        Some(match addresses.is_empty() {
            true => RequestAction::StopDialing,
            false => RequestAction::StartDialing(addresses),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_connection_gets_a_request_before_it_times_out() {
        let (mut requests, start) = (DialRequests::default(), Instant::now());
        let ([lower, own_id], address) = ([0, 1].map(NodeId), ([127, 0, 0, 1], 1).into());
        [lower, own_id]
            .into_iter()
            .for_each(|id| requests.set_addresses(id, Some([address].into())));
        requests.set_connected(lower, true);
        for (index, is_heard) in (0..).zip([true, true, false, true, false]) {
            assert_eq!(
                requests.poll_actions(start + REQUEST_INTERVAL * index, own_id, |_| is_heard),
                []
            );
        }
        let expected = [(
            lower,
            RequestAction::SendRequest { addresses: [address].into(), own_address: address },
        )];
        assert_eq!(
            requests.poll_actions(start + REQUEST_INTERVAL * 5, own_id, |_| false),
            expected
        );
    }

    #[test]
    fn request_overrides_no_address_and_expires_only_without_a_connection() {
        let (mut requests, now) = (DialRequests::default(), Instant::now());
        let [own_id, known, unknown] = [0, 1, 2].map(NodeId);
        let address = SocketAddr::from(([127, 0, 0, 1], 2));
        requests.set_addresses(known, Some([([127, 0, 0, 1], 1).into()].into()));
        requests.record_request(now, known, address, false);
        requests.record_request(now, unknown, address, false);
        let expected = [(unknown, RequestAction::StartDialing([address].into()))];
        assert_eq!(requests.poll_actions(now, own_id, |_| true), expected);

        requests.set_connected(unknown, true);
        assert_eq!(requests.poll_actions(now + REQUEST_TIMEOUT, own_id, |_| true), []);
        requests.set_connected(unknown, false);
        let expected = [(unknown, RequestAction::StopDialing)];
        assert_eq!(requests.poll_actions(now + REQUEST_TIMEOUT, own_id, |_| true), expected);
    }
}
