//! Selects the removed replicas that are told of their removal.
//!
//! A machine that is restored to a time at which it was the sole voter, or one of two, knows no current member. It
//! serves unless one reaches it within `membership_check_ms`. No membership records who once had such a quorum, so
//! notifications go to every replica that is no member, at its last address in a membership or else in the
//! configuration.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vsrlog_format::quorum::Membership;
use vsrlog_format::types::ReplicaId;

use crate::config::Config;
use crate::peer_addresses::Resolver;

/// Every second interval ends soon after an unanswered notification has timed out.
const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(550);

pub(super) struct RemovalNotifications {
    /// The last `host:port` of each id.
    names: BTreeMap<ReplicaId, String>,
    resolver: Resolver,
    due_at: Instant,
}

impl RemovalNotifications {
    pub(super) fn new(config: &Config) -> Self {
        let names = (0..=u8::MAX)
            .map(ReplicaId)
            .zip(config.replicas.iter().map(|config| config.address.clone()));
        let names = names.filter(|(_, name)| !name.is_empty()).collect();
        Self { names, resolver: Resolver::default(), due_at: Instant::now() }
    }

    /// Returns the replicas that are due for a notification that `membership` lacks them. The machine of such
    /// a replica may have become a member with another id, and needs no notification while `has_linked_peer`
    /// is true for its address.
    pub(super) fn poll_receivers(
        &mut self,
        now: Instant,
        membership: &Membership,
        has_linked_peer: impl Fn(SocketAddr) -> bool,
    ) -> Vec<(ReplicaId, Vec<SocketAddr>)> {
        let members = membership.get_members().iter();
        self.names.extend(members.filter_map(|member| Some((member.id, member.address.clone()?))));
        if now < self.due_at {
            return Vec::new();
        }
        self.due_at = now + NOTIFICATION_INTERVAL;
        (self.names.iter().filter(|&(&id, _)| !membership.contains(id)))
            .map(|(&id, name)| (id, self.resolver.poll_addresses(name)))
            .filter(|(_, addresses)| !addresses.iter().all(|&address| has_linked_peer(address)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::quorum::{Member, MemberRole};
    use vsrlog_format::types::Epoch;

    use super::*;
    use crate::ReplicaConfig;

    #[test]
    fn notices_go_to_known_addresses_without_a_linked_peer() {
        let replicas = [("127.0.0.1:1", true), ("", true), ("127.0.0.1:3", false)].map(
            |(address, is_removed)| {
                let mut replica = ReplicaConfig::default();
                (replica.address, replica.is_removed) = (address.into(), is_removed);
                replica
            },
        );
        let config = Config::new(1.into(), replicas.into(), "/".as_ref());
        let (mut notifications, start) = (RemovalNotifications::new(&config), Instant::now());
        let mut poll_ports = |interval_count, id, port: u16| {
            let address = Some(format!("127.0.0.1:{port}"));
            let member = Member { id: ReplicaId(id), zone: 0, role: MemberRole::Voter, address };
            let membership = Membership::from_members(Epoch(1), vec![member]).unwrap();
            let receivers = notifications.poll_receivers(
                start + NOTIFICATION_INTERVAL * interval_count,
                &membership,
                |address| address.port() == port,
            );
            Vec::from_iter(receivers.iter().map(|(id, addresses)| (id.0, addresses[0].port())))
        };
        assert_eq!(poll_ports(0, 2, 3), [(0, 1)]);
        assert_eq!(poll_ports(0, 3, 4), []);
        assert_eq!(poll_ports(1, 4, 1), [(2, 3), (3, 4)]);
    }
}
