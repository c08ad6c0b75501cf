//! Loopback addresses that stay free while their replica is stopped.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU16, Ordering};

/// The first port of Linux's default ephemeral range, from which sockets that bind port 0 sample.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Returns a UDP address for a replica on this machine.
///
/// The host is a loopback address derived from the process id, and the port is below the ephemeral
/// range and never returned twice. So neither a client socket, nor another cluster of this process,
/// nor another process takes the address while its replica is stopped.
pub fn find_free_address() -> io::Result<SocketAddr> {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(10_000);
    // A process id has at most 22 bits.
    let host = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let increment = |port| (port < FIRST_EPHEMERAL_PORT).then_some(port + 1);
    while let Ok(port) = NEXT_PORT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment) {
        match UdpSocket::bind((host, port)) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            result => return result?.local_addr(),
        }
    }
    let message = format!("no UDP port below {FIRST_EPHEMERAL_PORT} is left on {host}");
    Err(io::Error::new(io::ErrorKind::AddrInUse, message))
}
