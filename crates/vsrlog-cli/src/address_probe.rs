//! Finds out whether a replica listens at an address, without certificates and for any protocol version.
//!
//! A QUIC server answers a packet of an unknown version with a Version Negotiation packet (RFC 9000, 6.1).

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

/// A server ignores a smaller first packet.
const PROBE_SIZE: usize = 1200;
/// A long header, and a version that RFC 9000, 15 reserves to force a negotiation.
const PROBE_PREFIX: [u8; 5] = [0xc0, 0x0a, 0x0a, 0x0a, 0x0a];
/// A connection id after its length.
const CONNECTION_ID: &[u8] = b"\x08liveness";
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// How glibc and musl describe `EAI_NONAME` and `EAI_NODATA`. The standard library exposes only this text.
const UNKNOWN_NAME_MESSAGES: [&str; 4] = [
    "Name or service not known",
    "No address associated with hostname",
    "Name does not resolve",
    "Name has no usable address",
];

/// Returns whether `address` answers within `timeout`. A host name that does not exist gives `false`.
/// Any other failure of the resolver is an error, because the host may exist.
pub(crate) fn probe_address(address: &str, timeout: Duration) -> io::Result<bool> {
    // Replicas and clients also select the lowest address.
    let target = match address.to_socket_addrs() {
        Err(error)
            if UNKNOWN_NAME_MESSAGES.iter().any(|message| error.to_string().ends_with(message)) =>
        {
            None
        }
        targets => targets?.min(),
    };
    target.map_or(Ok(false), |target| probe_socket_address(target, timeout))
}

fn probe_socket_address(target: SocketAddr, timeout: Duration) -> io::Result<bool> {
    let socket = UdpSocket::bind(if target.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.set_read_timeout(Some(PROBE_INTERVAL))?;
    let mut probe = [&PROBE_PREFIX, CONNECTION_ID, CONNECTION_ID].concat();
    probe.resize(PROBE_SIZE, 0);
    // The reply has version 0 and the same ids.
    let expected = [&[0; 4], CONNECTION_ID, CONNECTION_ID].concat();
    let (deadline, mut reply) = (Instant::now() + timeout, [0; PROBE_SIZE]);
    loop {
        if let Err(error) = socket.send_to(&probe, target)
            && !matches!(error.kind(), ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable)
        {
            return Err(error);
        }
        match socket.recv(&mut reply) {
            Ok(_) if reply[1..].starts_with(&expected) => return Ok(true),
            Err(error)
                if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                return Err(error);
            }
            _ if Instant::now() >= deadline => return Ok(false),
            _ => {}
        }
    }
}
