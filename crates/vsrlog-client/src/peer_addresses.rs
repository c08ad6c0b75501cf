//! Keeps a transport dialing the right addresses while members come and go and host names move.
//!
//! A member's address comes from the membership, or else from the configuration. Nothing here blocks
//! after the start: a host name is looked up on a thread of its own, and used once it is known.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use vsrlog_format::quorum::Membership;
use vsrlog_format::route::{NodeId, split_member_address};
use vsrlog_format::types::ReplicaId;

use crate::config::{Config, ConfigError, resolve_addresses};

/// The host name of a replica that is not connected is looked up this often.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Once one address is known, a start waits this long for the others.
const START_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Lookup {
    addresses: Vec<SocketAddr>,
    /// When the last lookup ended, or `None` while one is running.
    ended_at: Option<Instant>,
}

/// The last result for each host name. Clones share it.
#[derive(Clone, Default)]
pub struct Resolver(Arc<Mutex<HashMap<String, Lookup>>>);

impl Resolver {
    /// Returns what `name` last resolved to, and starts another lookup if that is old.
    pub fn poll_addresses(&self, name: &str) -> Vec<SocketAddr> {
        if let Some(address) = parse_numeric_address(name) {
            return vec![address];
        }
        let mut lookups = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_old =
            |lookup: &Lookup| lookup.ended_at.is_some_and(|time| time.elapsed() >= LOOKUP_INTERVAL);
        if lookups.get(name).is_none_or(is_old) {
            let (resolver, owned_name) = (self.clone(), name.to_owned());
            let thread = std::thread::Builder::new().name("vsr-resolve".to_owned());
            let has_failed = thread.spawn(move || drop(resolver.look_up(&owned_name))).is_err();
            lookups.entry(name.to_owned()).or_default().ended_at = has_failed.then(Instant::now);
        }
        lookups[name].addresses.clone()
    }

    /// Blocks on DNS. After a failure the last addresses stay in use.
    pub fn look_up(&self, name: &str) -> Result<Vec<SocketAddr>, ConfigError> {
        self.record_result(name, resolve_addresses("address", name))
    }

    /// A wildcard, which is the answer of a DNS sinkhole, counts as a failure.
    fn record_result(
        &self,
        name: &str,
        result: Result<Vec<SocketAddr>, ConfigError>,
    ) -> Result<Vec<SocketAddr>, ConfigError> {
        let result = result.and_then(|mut addresses| {
            match addresses.extract_if(.., |address| address.ip().is_unspecified()).last() {
                Some(wildcard) if addresses.is_empty() => Err(create_lookup_error(
                    name,
                    io::Error::other(format!("it resolves to the wildcard {}", wildcard.ip())),
                )),
                _ => Ok(addresses),
            }
        });
        let mut lookups = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let lookup = lookups.entry(name.to_owned()).or_default();
        if let Ok(addresses) = &result {
            lookup.addresses.clone_from(addresses);
        }
        lookup.ended_at = Some(Instant::now());
        result
    }
}

fn parse_numeric_address(name: &str) -> Option<SocketAddr> {
    split_member_address(name).1.parse().ok()
}

fn create_lookup_error(name: &str, cause: io::Error) -> ConfigError {
    let (key, address) = ("address".to_owned(), name.to_owned());
    ConfigError::UnresolvedAddress { key, address, cause: Arc::new(cause) }
}

#[derive(Clone)]
struct Peer {
    name: String,
    /// Empty until `name` resolves.
    addresses: Vec<SocketAddr>,
}

/// The addresses that one transport dials.
#[derive(Clone)]
pub struct PeerAddresses {
    configured_names: Arc<BTreeMap<ReplicaId, String>>,
    /// The members of a group's route, which override all other names.
    pub(crate) route_names: BTreeMap<ReplicaId, String>,
    resolver: Resolver,
    peers: BTreeMap<ReplicaId, Peer>,
}

fn resolve_replica_name(name: &str) -> Result<Vec<SocketAddr>, ConfigError> {
    resolve_addresses("address", name)
}

impl PeerAddresses {
    /// Resolves the configured addresses, which may block on DNS. Fails only if none resolves: the
    /// name of a dead machine may not exist. Slow lookups continue in the background, except that of `own_id`.
    pub fn resolve_configured(
        config: &Config,
        own_id: Option<ReplicaId>,
    ) -> Result<Self, ConfigError> {
        Self::resolve_concurrently(config, own_id, Duration::MAX, resolve_replica_name)
    }

    /// Like [`Self::resolve_configured`] for a client, but also fails if no name resolves within `timeout`.
    pub(crate) fn resolve_with_timeout(
        config: &Config,
        timeout: Duration,
    ) -> Result<Self, ConfigError> {
        Self::resolve_concurrently(config, None, timeout, resolve_replica_name)
    }

    fn resolve_concurrently(
        config: &Config,
        own_id: Option<ReplicaId>,
        timeout: Duration,
        resolve_name: fn(&str) -> Result<Vec<SocketAddr>, ConfigError>,
    ) -> Result<Self, ConfigError> {
        let names = config.iter_replicas().map(|(id, replica)| (id, replica.address.clone()));
        let configured_names = Arc::new(BTreeMap::from_iter(names));
        let lookups = configured_names.values().map(|name| (name.clone(), Lookup::default()));
        let resolver = Resolver(Arc::new(Mutex::new(lookups.collect())));
        let ((sender, results), mut peers) = (mpsc::channel(), BTreeMap::new());
        for (&id, name) in &*configured_names {
            peers.insert(id, Peer { name: name.clone(), addresses: Vec::new() });
            let is_inline = Some(id) == own_id || parse_numeric_address(name).is_some();
            let (resolver, sender, name) = (resolver.clone(), sender.clone(), name.clone());
            let run_lookup =
                move || drop(sender.send((id, resolver.record_result(&name, resolve_name(&name)))));
            let thread = std::thread::Builder::new().name("vsr-resolve".to_owned());
            if is_inline || thread.spawn(run_lookup.clone()).is_err() {
                run_lookup();
            }
        }
        drop(sender);
        let (mut deadline, mut last_error) = (Instant::now().checked_add(timeout), None);
        while let Some((id, result)) = match deadline {
            Some(time) => results.recv_timeout(time.saturating_duration_since(Instant::now())).ok(),
            None => results.recv().ok(),
        } {
            match result {
                Ok(addresses) => {
                    peers.entry(id).and_modify(|peer| peer.addresses = addresses);
                    let start_deadline = Instant::now() + START_TIMEOUT;
                    deadline =
                        Some(deadline.map_or(start_deadline, |time| time.min(start_deadline)));
                }
                Err(error) => last_error = Some(error),
            }
        }
        let last_error = last_error.or_else(|| {
            let message = format!("the name server has not answered within {timeout:?}");
            Some(ConfigError::UnresolvedAddress {
                key: "address".to_owned(),
                address: configured_names.values().next()?.clone(),
                cause: Arc::new(io::Error::new(io::ErrorKind::TimedOut, message)),
            })
        });
        match last_error.filter(|_| peers.values().all(|peer| peer.addresses.is_empty())) {
            Some(error) => Err(error),
            None => Ok(Self { configured_names, route_names: BTreeMap::new(), resolver, peers }),
        }
    }

    /// Iterates over the replicas that are dialed, or would be if their names resolved.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (ReplicaId, &[SocketAddr])> {
        self.peers.iter().map(|(&id, peer)| (id, &peer.addresses[..]))
    }

    /// Returns the first address of each replica, by id.
    pub fn list_addresses(&self) -> Vec<Option<SocketAddr>> {
        let ids = (0..=self.peers.keys().last().map_or(0, |id| id.0)).map(ReplicaId);
        ids.map(|id| self.peers.get(&id)?.addresses.first().copied()).collect()
    }

    /// Returns whether any replica has a host name.
    pub fn has_host_names(&self) -> bool {
        self.peers.keys().any(|&replica| self.has_host_name(replica))
    }

    /// Returns whether [`Self::update_peers`] may find a new address for `replica` by waiting.
    pub fn has_host_name(&self, replica: ReplicaId) -> bool {
        self.peers.get(&replica).is_some_and(|peer| parse_numeric_address(&peer.name).is_none())
    }

    /// Returns the node that runs `replica`, if that belongs to a group.
    pub fn find_node(&self, replica: ReplicaId) -> Option<NodeId> {
        split_member_address(&self.peers.get(&replica)?.name).0
    }

    /// Returns, in order, the changes after which the transport dials the members of `membership`.
    /// An empty list ends a link. Unless the membership `is_current`, the other configured replicas stay
    /// too, because they may be the only ones that know a later one.
    pub fn update_peers(
        &mut self,
        membership: &Membership,
        is_current: bool,
        is_connected: impl Fn(ReplicaId) -> bool,
    ) -> Vec<(ReplicaId, Vec<SocketAddr>)> {
        let mut names: BTreeMap<ReplicaId, &String> =
            self.configured_names.iter().map(|(&id, name)| (id, name)).collect();
        names.retain(|&id, _| membership.contains(id) || !is_current);
        let members = membership.get_members().iter();
        names.extend(members.filter_map(|member| Some((member.id, member.address.as_ref()?))));
        names.extend(self.route_names.iter().map(|(&id, name)| (id, name)));

        let ended = self.peers.extract_if(.., |id, peer| names.get(id) != Some(&&peer.name));
        let mut changes: Vec<_> = ended.map(|(id, _)| (id, Vec::new())).collect();
        for (id, name) in names {
            let peer = self
                .peers
                .entry(id)
                .or_insert_with(|| Peer { name: name.clone(), addresses: Vec::new() });
            if peer.addresses.is_empty() || !is_connected(id) {
                let addresses = self.resolver.poll_addresses(name);
                if peer.addresses != addresses {
                    peer.addresses.clone_from(&addresses);
                    changes.push((id, addresses));
                }
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::quorum::{Member, MemberRole};
    use vsrlog_format::types::Epoch;

    use super::*;
    use crate::ReplicaConfig;

    fn resolve_names(names: &[&str]) -> Result<PeerAddresses, ConfigError> {
        PeerAddresses::resolve_configured(&create_config(names), None)
    }

    fn create_config(names: &[&str]) -> Config {
        let to_replica =
            |name: &&str| ReplicaConfig { address: name.to_string(), ..Default::default() };
        let replicas = names.iter().map(to_replica).collect();
        Config::new(1.into(), replicas, "/".as_ref())
    }

    fn create_membership(members: &[(u8, Option<&str>)]) -> Membership {
        let to_member = |&(id, address): &(u8, Option<&str>)| {
            let address = address.map(str::to_owned);
            Member { id: ReplicaId(id), zone: 0, role: MemberRole::Voter, address }
        };
        Membership::from_members(Epoch(1), members.iter().map(to_member).collect()).unwrap()
    }

    #[test]
    fn membership_overrides_the_configuration() {
        let mut peers = resolve_names(&["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]).unwrap();
        let membership = create_membership(&[(0, None), (1, Some("127.0.0.1:9"))]);

        let moved = [(ReplicaId(1), vec![]), (ReplicaId(1), vec!["127.0.0.1:9".parse().unwrap()])];
        assert_eq!(peers.update_peers(&membership, false, |_| true), moved);
        assert_eq!(peers.update_peers(&membership, true, |_| false), [(ReplicaId(2), vec![])]);
        assert_eq!(peers.update_peers(&membership, true, |_| false), []);
    }

    #[test]
    fn host_name_is_looked_up_again_while_its_replica_is_not_connected() {
        let mut peers = resolve_names(&["localhost:1"]).unwrap();
        let (membership, old_addresses) =
            (create_membership(&[(0, None)]), vec!["127.0.0.9:1".parse().unwrap()]);
        let addresses = std::mem::replace(
            &mut peers.peers.get_mut(&ReplicaId(0)).unwrap().addresses,
            old_addresses.clone(),
        );
        peers.resolver.0.lock().unwrap().get_mut("localhost:1").unwrap().addresses = old_addresses;

        assert_eq!(peers.update_peers(&membership, true, |_| true), []);
        let deadline = Instant::now() + vsrlog::testing::TEST_TIMEOUT;
        while peers.update_peers(&membership, true, |_| false)
            != [(ReplicaId(0), addresses.clone())]
        {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn start_omits_a_wildcard_answer_and_does_not_wait_for_a_slow_lookup() {
        let resolve_name = |name: &str| {
            if name == "slow:1" {
                std::thread::sleep(vsrlog::testing::TEST_TIMEOUT);
            }
            let ips = [[0; 4], [127, 0, 0, 1], [127, 0, 0, 2]];
            let ip_count = if name == "wildcard:1" { 1 } else { ips.len() };
            Ok(ips[..ip_count].iter().map(|&ip| (ip, 1).into()).collect())
        };
        let config = create_config(&["slow:1", "wildcard:1", "valid:1"]);
        let peers = PeerAddresses::resolve_concurrently(&config, None, Duration::MAX, resolve_name)
            .unwrap();
        assert_eq!(peers.list_addresses(), [None, None, "127.0.0.1:1".parse().ok()]);
        assert!(peers.iter_addresses().map(|(_, addresses)| addresses.len()).eq([0, 0, 2]));
    }

    #[test]
    fn silent_name_server_fails_at_the_timeout() {
        let resolve_name = |_: &str| {
            std::thread::sleep(vsrlog::testing::TEST_TIMEOUT);
            Ok(vec![([127, 0, 0, 1], 1).into()])
        };
        let (config, timeout) = (create_config(&["slow:1"]), Duration::from_millis(1));
        let result = PeerAddresses::resolve_concurrently(&config, None, timeout, resolve_name);
        let Err(ConfigError::UnresolvedAddress { cause, .. }) = result else {
            panic!("the lookup has not failed");
        };
        assert_eq!(cause.kind(), io::ErrorKind::TimedOut);
    }

    /// A name without a port fails without a query.
    #[test]
    fn start_fails_only_if_no_name_resolves() {
        let peers = resolve_names(&["dead", "127.0.0.1:2"]).unwrap();
        assert!(peers.iter_addresses().map(|(_, addresses)| addresses.len()).eq([0, 1]));
        assert!(matches!(resolve_names(&["dead"]), Err(ConfigError::UnresolvedAddress { .. })));
    }
}
