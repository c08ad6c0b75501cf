//! Selects the address that a replica binds.
//!
//! Other machines may reach a host name at any of its addresses, or at one that this machine's resolver hides behind
//! a line such as `127.0.1.1 OWN_NAME`. Such a replica binds a wildcard, unless it is meant for this machine alone.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use vsrlog_format::types::ReplicaId;

use super::address::{Address, resolve_addresses};
use super::{Config, ConfigError, ReplicaConfig};

impl Config {
    /// Resolves the address that `replica` binds, given the known address of each replica. It may block on DNS.
    #[doc(hidden)]
    pub fn resolve_listen_address(
        &self,
        replica: ReplicaId,
        replica_addresses: &[Option<SocketAddr>],
    ) -> Result<SocketAddr, ConfigError> {
        let peers: Vec<_> = (self.iter_replicas().filter(|&(id, _)| id != replica))
            .map(|(id, _)| replica_addresses.get(id.to_index()).copied().flatten())
            .collect();
        self.replicas[replica.to_index()]
            .resolve_listen_address(&format!("replicas[{replica}]"), &peers)
    }
}

impl ReplicaConfig {
    /// Resolves the address that the entry `entry_key` binds, given the known addresses of its `peers`.
    #[doc(hidden)]
    pub fn resolve_listen_address(
        &self,
        entry_key: &str,
        peers: &[Option<SocketAddr>],
    ) -> Result<SocketAddr, ConfigError> {
        let (key, name) = match &self.listen_address {
            Some(name) => ("listen_address", name),
            None => ("address", &self.address),
        };
        let addresses = resolve_addresses(&format!("{entry_key}.{key}"), name)?;
        let may_use_wildcard = self.listen_address.is_none() && is_public_name(name);
        let is_local = |ip| UdpSocket::bind((ip, 0)).is_ok();
        Ok(select_address(&addresses, peers, may_use_wildcard, is_local))
    }
}

fn is_public_name(address: &str) -> bool {
    matches!(Address::parse(address), Ok(Address::Named { host, .. })
        if !host.split('.').any(|label| label == "localhost"))
}

/// Returns an address that this machine lacks if it has none of `addresses`, so that the start waits for it.
fn select_address(
    addresses: &[SocketAddr],
    peers: &[Option<SocketAddr>],
    may_use_wildcard: bool,
    is_local: impl Fn(IpAddr) -> bool,
) -> SocketAddr {
    let Some(&address) = addresses.iter().find(|address| is_local(address.ip())) else {
        return addresses[0];
    };
    let is_unambiguous = addresses.len() == 1 && !address.ip().is_loopback();
    let is_loopback_cluster = !peers.is_empty()
        && peers.iter().all(|peer| peer.is_some_and(|address| address.ip().is_loopback()));
    let shares_port = |peer: &SocketAddr| peer.port() == address.port() && is_local(peer.ip());
    if !may_use_wildcard
        || is_unambiguous
        || is_loopback_cluster
        || peers.iter().flatten().any(shares_port)
    {
        return address;
    }
    let uses_ipv6 = addresses.iter().chain(peers.iter().flatten()).any(SocketAddr::is_ipv6);
    match uses_ipv6 && is_local(Ipv6Addr::UNSPECIFIED.into()) {
        true => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
        false => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wildcard_is_selected_only_for_an_ambiguous_name_that_other_machines_dial() {
        let parse_addresses = |text: &str| {
            Vec::from_iter(text.split(' ').map(|address| address.parse::<SocketAddr>().unwrap()))
        };
        let is_local = |ip: IpAddr| !ip.to_string().starts_with("198.51.100.");
        for (addresses, peers, expected) in [
            ("192.0.2.1:7", "198.51.100.2:7", "192.0.2.1:7"),
            ("127.0.1.1:7", "198.51.100.2:7", "0.0.0.0:7"),
            ("127.0.1.1:7", "127.0.1.1:8 198.51.100.2:7", "0.0.0.0:7"),
            ("198.51.100.1:7 192.0.2.1:7", "198.51.100.2:7", "0.0.0.0:7"),
            ("192.0.2.1:7 [2001:db8::1]:7", "198.51.100.2:7", "[::]:7"),
            ("198.51.100.1:7 198.51.100.3:7", "198.51.100.2:7", "198.51.100.1:7"),
            ("127.0.1.1:7", "127.0.1.1:8", "127.0.1.1:7"),
            ("198.51.100.1:7 192.0.2.1:7", "192.0.2.2:7", "192.0.2.1:7"),
        ] {
            let peers = Vec::from_iter(parse_addresses(peers).into_iter().map(Some));
            let address = select_address(&parse_addresses(addresses), &peers, true, is_local);
            assert_eq!(address.to_string(), expected, "{addresses} with {peers:?}");
        }
        let names = ["host0:7", "localhost:7", "host0.localhost:7", "127.0.1.1:7"];
        assert_eq!(names.map(is_public_name), [true, false, false, false]);
    }
}
