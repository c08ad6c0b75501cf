//! Decides when the links of one driver dial, and which idle connections are probed.
//!
//! Thousands of links may lead to one replica, so the work is per destination and not per link.
//! While a destination is unreachable, one link dials it continuously and the others wait. While
//! it is reachable, one connection is probed, and the others only when that one is reset. Idle
//! and disconnected links thus cost almost nothing, and all of them notice a restart promptly.
//! A client's driver that has sent nothing for a while has no pending call, and probes rarely.
//!
//! A link with several addresses dials them in turn, and reports a failure only after a round of all.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::error::ConnectionError;
use crate::link::{DialTarget, LinkEvent, LinkId};
use crate::profile::Profile;

/// Concurrent handshakes with a reachable destination.
const MAX_HANDSHAKE_COUNT: usize = 16;
/// The delay before a link dials a replica that refused it.
const REFUSAL_DELAY: Duration = Duration::from_millis(500);
/// The delay after any other failed dial that did not already wait for a timeout.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// A destination without a connection gets a new source port after this many dials have timed out.
const TIMEOUT_COUNT_PER_PORT: u32 = 3;
/// A driver is inactive this long after its last message. A pending call repeats its message sooner.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) enum DialAction {
    /// The destination has neither a connection nor a dial in progress.
    ChangeSourcePort(SocketAddr),
    Dial(DialTarget, SocketAddr),
    /// Probe the link's connection if no ACK has arrived for this long.
    Probe(LinkId, Duration),
}

struct Link {
    target: DialTarget,
    /// The key of its destination. It changes only when its current dial or connection has ended.
    address: SocketAddr,
    /// The index in `target.addresses` of the next dial.
    next_index: usize,
    /// The failed dials of the current round, and the first error among them that was not a timeout.
    failure_count: usize,
    round_error: Option<ConnectionError>,
    /// The last error that the owner was told, so that retries do not repeat it.
    reported_error: Option<ConnectionError>,
}

#[derive(Default)]
struct Destination {
    waiting: VecDeque<LinkId>,
    dialing: BTreeSet<LinkId>,
    connected: BTreeSet<LinkId>,
    is_reachable: bool,
    /// The consecutive dials from the current source port that have timed out.
    timeout_count: u32,
    /// Whether a connection was reset or an outage ended since all connections were last probed.
    may_have_restarted: bool,
}

pub(crate) struct Dialer {
    links: HashMap<LinkId, Link>,
    destinations: HashMap<SocketAddr, Destination>,
    /// Links whose last dial failed, by the time of the next one.
    delayed: BTreeSet<(Instant, LinkId)>,
    probe_interval: Duration,
    /// Replaces `probe_interval` from `inactive_at` on.
    inactive_probe_interval: Duration,
    inactive_at: Instant,
    probe_at: Instant,
    may_dial: bool,
}

impl Dialer {
    pub(crate) fn new(profile: Profile, now: Instant) -> Self {
        let (links, destinations, delayed) = Default::default();
        Self {
            links,
            destinations,
            delayed,
            probe_interval: profile.get_idle_probe_interval(),
            inactive_probe_interval: profile.get_inactive_probe_interval(),
            inactive_at: now + ACTIVITY_TIMEOUT,
            probe_at: now,
            may_dial: false,
        }
    }

    /// Takes note of a message to send, or of the end of a connection.
    pub(crate) fn record_activity(&mut self, now: Instant) {
        self.inactive_at = now + ACTIVITY_TIMEOUT;
        self.probe_at = self.probe_at.min(now + self.probe_interval);
    }

    /// Adds a link, or changes its addresses. An established connection stays, because its peer is
    /// authenticated.
    pub(crate) fn add_link(&mut self, target: DialTarget) {
        let id = target.link;
        if let Some((link, destination)) = self.get_link(id) {
            if link.target.addresses == target.addresses {
                return;
            }
            link.target.addresses = target.addresses;
            (link.next_index, link.failure_count, link.round_error) = (0, 0, None);
            if !destination.waiting.contains(&id) {
                return;
            }
            destination.waiting.retain(|&other| other != id);
        } else {
            let (next_index, failure_count, round_error, reported_error) = Default::default();
            let address = target.addresses[0];
            let link =
                Link { target, address, next_index, failure_count, round_error, reported_error };
            self.links.insert(id, link);
        }
        self.enqueue_link(id);
    }

    /// Returns whether the link has a dial in progress, which the caller must close. The id may be
    /// added again, and the result of that dial would then enqueue it twice.
    pub(crate) fn remove_link(&mut self, id: LinkId) -> bool {
        let Some((_, destination)) = self.get_link(id) else { return false };
        let is_dialing = destination.dialing.remove(&id);
        if !is_dialing && !destination.connected.remove(&id) {
            destination.waiting.retain(|&other| other != id);
            self.delayed.retain(|&(_, other)| other != id);
        }
        self.links.remove(&id);
        self.remove_unused_destinations();
        is_dialing
    }

    /// Returns false if the link has been removed.
    pub(crate) fn handle_connected(&mut self, id: LinkId) -> bool {
        let Some((link, destination)) = self.get_link(id) else { return false };
        (link.reported_error, link.failure_count, link.round_error) = (None, 0, None);
        destination.dialing.remove(&id);
        destination.connected.insert(id);
        destination.may_have_restarted |= !destination.is_reachable;
        destination.is_reachable = true;
        destination.timeout_count = 0;
        true
    }

    /// Reports the end of a dial or of a connection to the owner, and schedules the next dial.
    pub(crate) fn handle_failed(&mut self, now: Instant, id: LinkId, error: &ConnectionError) {
        let Some((link, destination)) = self.get_link(id) else { return };
        destination.dialing.remove(&id);
        let was_connected = destination.connected.remove(&id);
        let is_round_complete = link.record_failure(error, was_connected);
        let is_silent = matches!(error, ConnectionError::NoResponse(_));
        destination.is_reachable = !is_silent && *error != ConnectionError::Closed;
        destination.may_have_restarted |= was_connected && *error == ConnectionError::Reset;
        if !was_connected && !is_silent {
            let delay =
                if error.is_refusal() && is_round_complete { REFUSAL_DELAY } else { RETRY_DELAY };
            self.delayed.insert((now + delay, id));
            return;
        }
        if is_silent && !was_connected && destination.connected.is_empty() {
            destination.timeout_count += u32::from(destination.dialing.is_empty());
            // The dial was made on behalf of all waiting links.
            for id in mem::take(&mut destination.waiting) {
                self.links
                    .get_mut(&id)
                    .expect("a waiting link exists")
                    .record_failure(error, false);
                self.enqueue_link(id);
            }
        }
        self.enqueue_link(id);
    }

    pub(crate) fn iter_destinations(&self) -> impl Iterator<Item = SocketAddr> {
        self.destinations.keys().copied()
    }

    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        let probe_at = (!self.links.is_empty()).then_some(self.probe_at);
        probe_at.into_iter().chain(self.delayed.first().map(|&(dial_at, _)| dial_at)).min()
    }

    pub(crate) fn poll_actions(&mut self, now: Instant) -> Vec<DialAction> {
        let mut actions = Vec::new();
        while let Some(&(_, id)) = self.delayed.first().filter(|(dial_at, _)| *dial_at <= now) {
            self.delayed.pop_first();
            self.enqueue_link(id);
        }
        if mem::take(&mut self.may_dial) {
            for (&address, destination) in &mut self.destinations {
                if destination.timeout_count >= TIMEOUT_COUNT_PER_PORT {
                    destination.timeout_count = 0;
                    actions.push(DialAction::ChangeSourcePort(address));
                }
                let limit = if destination.is_reachable { MAX_HANDSHAKE_COUNT } else { 1 };
                while destination.dialing.len() < limit
                    && let Some(id) = destination.waiting.pop_front()
                {
                    destination.dialing.insert(id);
                    actions.push(DialAction::Dial(self.links[&id].target.clone(), address));
                }
            }
        }
        if now >= self.probe_at {
            let is_active = now < self.inactive_at;
            self.probe_at =
                now + if is_active { self.probe_interval } else { self.inactive_probe_interval };
            for destination in self.destinations.values_mut() {
                let is_restarted = mem::take(&mut destination.may_have_restarted);
                let links = destination.connected.iter();
                let links = links.take(if is_restarted { usize::MAX } else { 1 });
                actions.extend(links.map(|&id| DialAction::Probe(id, self.probe_interval / 2)));
            }
        }
        actions
    }

    /// Makes a link that is in no set of its destination wait for a dial, unless it was removed.
    fn enqueue_link(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let previous_address =
            mem::replace(&mut link.address, link.target.addresses[link.next_index]);
        self.destinations.entry(link.address).or_default().waiting.push_back(id);
        self.may_dial = true;
        // A destination keeps its `timeout_count` from one round to the next.
        if !link.target.addresses.contains(&previous_address) {
            self.remove_unused_destinations();
        }
    }

    fn remove_unused_destinations(&mut self) {
        self.destinations.retain(|_, destination| {
            destination.waiting.len() + destination.dialing.len() + destination.connected.len() > 0
        });
    }

    /// Every caller changes the state of the link, which may allow a dial.
    fn get_link(&mut self, id: LinkId) -> Option<(&mut Link, &mut Destination)> {
        self.may_dial = true;
        let link = self.links.get_mut(&id)?;
        let destination = self.destinations.entry(link.address).or_default();
        Some((link, destination))
    }
}

impl Link {
    /// Selects the next address. Returns whether the round is complete, and then reports its error.
    fn record_failure(&mut self, error: &ConnectionError, was_connected: bool) -> bool {
        let addresses = &self.target.addresses;
        let mut round_error = None;
        if !was_connected
            && error.may_be_wrong_address()
            && addresses[self.next_index] == self.address
        {
            self.next_index = (self.next_index + 1) % addresses.len();
            self.failure_count += 1;
            if !matches!(error, ConnectionError::NoResponse(_)) {
                self.round_error.get_or_insert_with(|| error.clone());
            }
            if self.failure_count < addresses.len() {
                return false;
            }
            round_error = self.round_error.take();
        }
        (self.failure_count, self.round_error) = (0, None);
        self.report_error(round_error.as_ref().unwrap_or(error));
        true
    }

    fn report_error(&mut self, error: &ConnectionError) {
        if self.reported_error.as_ref() != Some(error) {
            self.reported_error = Some(error.clone());
            (self.target.owner.sink)(self.target.link, LinkEvent::Disconnected(error.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vsrlog_format::types::ReplicaId;

    use super::*;
    use crate::certificates::{CertificateAuthority, Identity};
    use crate::link::LinkOwner;

    #[test]
    fn client_probes_often_only_after_activity() {
        let authority = CertificateAuthority::generate().unwrap();
        let owner = Arc::new(LinkOwner {
            groups: None,
            group_name: None,
            uplink: Default::default(),
            awaits_first_view: Arc::default(),
            replica_keys: Arc::default(),
            cluster_id: 1.into(),
            process: None,
            credentials: authority.issue_credentials(&Identity::Client("test".into())).unwrap(),
            sink: Box::new(|_, _| {}),
        });
        let (start, addresses) = (Instant::now(), [([127, 0, 0, 1], 1).into()].into());
        let mut dialer = Dialer::new(Profile::ClientDialer, start);
        dialer.add_link(DialTarget {
            link: 0,
            peer: Identity::Replica(ReplicaId(0)),
            addresses,
            owner,
        });
        dialer.poll_actions(start);
        dialer.handle_connected(0);
        let count_probes = |dialer: &mut Dialer, end_s| {
            let mut probe_count = 0;
            while let Some(now) =
                dialer.get_deadline().filter(|&time| time <= start + Duration::from_secs(end_s))
            {
                probe_count += dialer.poll_actions(now).len();
            }
            probe_count
        };

        assert_eq!(count_probes(&mut dialer, 3), 30);
        assert_eq!(count_probes(&mut dialer, 63), 12);
        dialer.record_activity(start + Duration::from_secs(64));
        assert_eq!(count_probes(&mut dialer, 65), 10);
    }
}
