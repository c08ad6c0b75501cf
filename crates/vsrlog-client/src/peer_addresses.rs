//! Keeps a transport dialing the right addresses while members come and go and host names move.
//!
//! A member's address comes from the membership, or else from the configuration. Nothing here blocks
//! after the start: a host name is looked up on a thread of its own, and used once it is known.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use vsrlog_core::quorum::Membership;
use vsrlog_core::types::ReplicaId;

use crate::config::{Config, ConfigError, resolve_address};

/// The host name of a replica that is not connected is looked up this often.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Once one address is known, a start waits this long for the others.
const START_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Lookup {
    address: Option<SocketAddr>,
    /// When the last lookup ended, or `None` while one is running.
    ended_at: Option<Instant>,
}

/// The last result for each host name. Clones share it.
#[derive(Clone, Default)]
pub struct Resolver(Arc<Mutex<HashMap<String, Lookup>>>);

impl Resolver {
    /// Returns what `name` last resolved to, and starts another lookup if that is old.
    pub fn poll_address(&self, name: &str) -> Option<SocketAddr> {
        if let Ok(address) = name.parse() {
            return Some(address);
        }
        let mut lookups = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_old =
            |lookup: &Lookup| lookup.ended_at.is_some_and(|it| it.elapsed() >= LOOKUP_INTERVAL);
        if lookups.get(name).is_none_or(is_old) {
            let (resolver, owned_name) = (self.clone(), name.to_owned());
            let thread = std::thread::Builder::new().name("vsr-resolve".to_owned());
            let has_failed = thread.spawn(move || drop(resolver.look_up(&owned_name))).is_err();
            lookups.entry(name.to_owned()).or_default().ended_at = has_failed.then(Instant::now);
        }
        lookups[name].address
    }

    /// Blocks on DNS. After a failure the last address stays in use.
    fn look_up(&self, name: &str) -> Result<SocketAddr, ConfigError> {
        self.record_result(name, resolve_address("address", name))
    }

    /// A wildcard, which is the answer of a DNS sinkhole, counts as a failure.
    fn record_result(
        &self,
        name: &str,
        result: Result<SocketAddr, ConfigError>,
    ) -> Result<SocketAddr, ConfigError> {
        let result = result.and_then(|address| match address.ip().is_unspecified() {
            true => Err(create_lookup_error(
                name,
                io::Error::other(format!("it resolves to the wildcard {}", address.ip())),
            )),
            false => Ok(address),
        });
        let mut lookups = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let lookup = lookups.entry(name.to_owned()).or_default();
        lookup.address = result.as_ref().ok().copied().or(lookup.address);
        lookup.ended_at = Some(Instant::now());
        result
    }
}

fn create_lookup_error(name: &str, cause: io::Error) -> ConfigError {
    let (key, address) = ("address".to_owned(), name.to_owned());
    ConfigError::UnresolvedAddress { key, address, cause: Arc::new(cause) }
}

#[derive(Clone)]
struct Peer {
    name: String,
    address: Option<SocketAddr>,
}

/// The addresses that one transport dials.
#[derive(Clone)]
pub struct PeerAddresses {
    configured_names: Arc<BTreeMap<ReplicaId, String>>,
    resolver: Resolver,
    peers: BTreeMap<ReplicaId, Peer>,
}

impl PeerAddresses {
    /// Resolves the configured addresses, which may block on DNS. Fails only if none resolves: the
    /// name of a dead machine may not exist. Slow lookups continue in the background, except that of `own_id`.
    pub fn resolve_configured(
        config: &Config,
        own_id: Option<ReplicaId>,
    ) -> Result<Self, ConfigError> {
        Self::resolve_concurrently(config, own_id, |name| resolve_address("address", name))
    }

    fn resolve_concurrently(
        config: &Config,
        own_id: Option<ReplicaId>,
        resolve_name: fn(&str) -> Result<SocketAddr, ConfigError>,
    ) -> Result<Self, ConfigError> {
        let names = config.iter_replicas().map(|(id, replica)| (id, replica.address.clone()));
        let configured_names = Arc::new(BTreeMap::from_iter(names));
        let lookups = configured_names.values().map(|name| (name.clone(), Lookup::default()));
        let resolver = Resolver(Arc::new(Mutex::new(lookups.collect())));
        let ((sender, results), mut peers) = (mpsc::channel(), BTreeMap::new());
        for (&id, name) in &*configured_names {
            peers.insert(id, Peer { name: name.clone(), address: None });
            let is_inline = Some(id) == own_id || name.parse::<SocketAddr>().is_ok();
            let (resolver, sender, name) = (resolver.clone(), sender.clone(), name.clone());
            let run_lookup =
                move || drop(sender.send((id, resolver.record_result(&name, resolve_name(&name)))));
            let thread = std::thread::Builder::new().name("vsr-resolve".to_owned());
            if is_inline || thread.spawn(run_lookup.clone()).is_err() {
                run_lookup();
            }
        }
        drop(sender);
        let (mut deadline, mut last_error) = (None::<Instant>, None);
        while let Some((id, result)) = match deadline {
            Some(time) => results.recv_timeout(time.saturating_duration_since(Instant::now())).ok(),
            None => results.recv().ok(),
        } {
            match result {
                Ok(address) => {
                    peers.entry(id).and_modify(|peer| peer.address = Some(address));
                    deadline.get_or_insert_with(|| Instant::now() + START_TIMEOUT);
                }
                Err(error) => last_error = Some(error),
            }
        }
        match last_error.filter(|_| peers.values().all(|peer| peer.address.is_none())) {
            Some(error) => Err(error),
            None => Ok(Self { configured_names, resolver, peers }),
        }
    }

    /// Iterates over the replicas that are dialed, or would be if their names resolved.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (ReplicaId, Option<SocketAddr>)> {
        self.peers.iter().map(|(&id, peer)| (id, peer.address))
    }

    /// Returns the addresses with which a transport starts, by replica id.
    pub fn list_addresses(&self) -> Vec<Option<SocketAddr>> {
        let ids = (0..=self.peers.keys().last().map_or(0, |id| id.0)).map(ReplicaId);
        ids.map(|id| self.peers.get(&id)?.address).collect()
    }

    /// Returns whether [`Self::update_peers`] may find a new address for `replica` by waiting.
    pub fn has_host_name(&self, replica: ReplicaId) -> bool {
        self.peers.get(&replica).is_some_and(|peer| peer.name.parse::<SocketAddr>().is_err())
    }

    /// Returns, in order, the changes after which the transport dials the members of `membership`.
    /// `None` ends a link. Unless the membership `is_current`, the other configured replicas stay
    /// too, because they may be the only ones that know a later one.
    pub fn update_peers(
        &mut self,
        membership: &Membership,
        is_current: bool,
        is_connected: impl Fn(ReplicaId) -> bool,
    ) -> Vec<(ReplicaId, Option<SocketAddr>)> {
        let mut names: BTreeMap<ReplicaId, &String> =
            self.configured_names.iter().map(|(&id, name)| (id, name)).collect();
        names.retain(|&id, _| membership.contains(id) || !is_current);
        let members = membership.get_members().iter();
        names.extend(members.filter_map(|member| Some((member.id, member.address.as_ref()?))));

        let ended = self.peers.extract_if(.., |id, peer| names.get(id) != Some(&&peer.name));
        let mut changes: Vec<_> = ended.map(|(id, _)| (id, None)).collect();
        for (id, name) in names {
            let peer =
                self.peers.entry(id).or_insert_with(|| Peer { name: name.clone(), address: None });
            if peer.address.is_none() || !is_connected(id) {
                let address = self.resolver.poll_address(name);
                if std::mem::replace(&mut peer.address, address) != address {
                    changes.push((id, address));
                }
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_core::quorum::{Member, MemberRole};
    use vsrlog_core::types::Epoch;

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

        let moved = [(ReplicaId(1), None), (ReplicaId(1), "127.0.0.1:9".parse().ok())];
        assert_eq!(peers.update_peers(&membership, false, |_| true), moved);
        assert_eq!(peers.update_peers(&membership, true, |_| false), [(ReplicaId(2), None)]);
        assert_eq!(peers.update_peers(&membership, true, |_| false), []);
    }

    #[test]
    fn host_name_is_looked_up_again_while_its_replica_is_not_connected() {
        let mut peers = resolve_names(&["localhost:1"]).unwrap();
        let (membership, old_address) =
            (create_membership(&[(0, None)]), "127.0.0.9:1".parse().ok());
        let address = std::mem::replace(
            &mut peers.peers.get_mut(&ReplicaId(0)).unwrap().address,
            old_address,
        );
        peers.resolver.0.lock().unwrap().get_mut("localhost:1").unwrap().address = old_address;

        assert_eq!(peers.update_peers(&membership, true, |_| true), []);
        let deadline = Instant::now() + vsrlog::testing::TEST_TIMEOUT;
        while peers.update_peers(&membership, true, |_| false) != [(ReplicaId(0), address)] {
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
            Ok((if name == "wildcard:1" { [0; 4] } else { [127, 0, 0, 1] }, 1).into())
        };
        let config = create_config(&["slow:1", "wildcard:1", "valid:1"]);
        let peers = PeerAddresses::resolve_concurrently(&config, None, resolve_name).unwrap();
        assert_eq!(peers.list_addresses(), [None, None, "127.0.0.1:1".parse().ok()]);
    }

    /// A name without a port fails without a query.
    #[test]
    fn start_fails_only_if_no_name_resolves() {
        let peers = resolve_names(&["dead", "127.0.0.1:2"]).unwrap();
        assert!(peers.iter_addresses().map(|(_, address)| address.is_some()).eq([false, true]));
        assert!(matches!(resolve_names(&["dead"]), Err(ConfigError::UnresolvedAddress { .. })));
    }
}
