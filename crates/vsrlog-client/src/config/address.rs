//! Network addresses as written in the configuration.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use vsrlog_format::route::split_member_address;

use super::ConfigError;

/// An address in a form that can be compared without DNS.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Address {
    Numeric(SocketAddr),
    Named { host: String, port: u16 },
}

impl Address {
    /// Returns, on failure, a phrase that follows the key and value in the error message.
    pub(super) fn parse(text: &str) -> Result<Self, &'static str> {
        const SYNTAX_ERROR: &str = "is not of the form host:port, 10.0.0.1:port or [::1]:port";
        let (_, text) = split_member_address(text);
        let (host, port) = text.rsplit_once(':').ok_or(SYNTAX_ERROR)?;
        let port = port.parse().ok().filter(|&port: &u16| port != 0);
        let port = port.ok_or("does not end with a port from 1 to 65535")?;
        if let Ok(address) = text.parse() {
            return Ok(Self::Numeric(address));
        }
        let is_host_name = host.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.".contains(&b))
            && host.bytes().any(|byte| byte.is_ascii_alphabetic());
        let host = host.to_ascii_lowercase();
        if is_host_name { Ok(Self::Named { host, port }) } else { Err(SYNTAX_ERROR) }
    }

    pub(super) fn is_unspecified(&self) -> bool {
        matches!(self, Self::Numeric(address) if address.ip().is_unspecified())
    }
}

/// Fails unless other machines could dial `address`.
pub(crate) fn check_address(address: &str) -> Result<(), ConfigError> {
    let to_error = |reason| ConfigError::InvalidValue(format!("address = {address:?} {reason}"));
    match Address::parse(address).map_err(to_error)?.is_unspecified() {
        true => Err(to_error("is a wildcard")),
        false => Ok(()),
    }
}

/// Returns at least one address. Loopback ones come last, and IPv4 before IPv6, whatever the resolver's order.
pub(crate) fn resolve_addresses(key: &str, address: &str) -> Result<Vec<SocketAddr>, ConfigError> {
    let result = split_member_address(address).1.to_socket_addrs().and_then(|addresses| {
        let mut addresses = Vec::from_iter(addresses);
        addresses.sort_by_key(|address| (address.ip().is_loopback(), *address));
        addresses.dedup();
        match addresses.is_empty() {
            true => Err(io::Error::new(io::ErrorKind::NotFound, "the host name has no address")),
            false => Ok(addresses),
        }
    });
    result.map_err(|cause| ConfigError::UnresolvedAddress {
        key: key.to_owned(),
        address: address.to_owned(),
        cause: Arc::new(cause),
    })
}
