//! The size of a connection's packets, which follows the MTU of its path in each direction.
//!
//! quinn owns the size and has no setter, so this module steers quinn's discovery (RFC 8899). A
//! connection starts at 1,200 bytes and searches upward with padded PINGs. It falls back to 1,200
//! after four loss bursts of large packets with no acknowledged large packet after them, and then
//! searches again. `journal/path-mtu.md` has the alternatives and the measurements. quinn needs
//! three things from here:
//!
//! - *Bounds.* A size that fails costs three probes and their timeouts, so the more connections of
//!   a kind there may be, the less they search.
//! - *Copies* of its probes on a path that loses packets, because it gives a size only three tries.
//! - *Small probes in a black hole.* Only an ACK reveals losses. While data waits, a PING or a
//!   heartbeat shares a full packet with it and vanishes too, and each of them restarts the probe
//!   timeout, which is the only sender of packets that are limited to 1,200 bytes.

use std::mem;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use quinn_proto::{Connection, ConnectionStats, MtuDiscoveryConfig};
use rustix::net::sockopt;

use crate::profile::Profile;
use crate::random::draw_bytes;
use crate::socket::select_dial_address;
use crate::statistics::Counters;

/// The UDP payload that QUIC requires every path to carry.
pub(crate) const MIN_PACKET_SIZE: u16 = 1200;
/// The UDP payload of a jumbo frame of 9,000 bytes under IPv6.
pub(crate) const MAX_PACKET_SIZE: u16 = 8952;
const ETHERNET_MTU: u32 = 1500;

/// A search ends within about this many bytes of the path's limit.
const RESOLUTION_BYTES: u16 = 20;
/// Two probes then reach [`ETHERNET_MTU`].
const DENSE_RESOLUTION_BYTES: u16 = 120;

/// The mean times between two searches. A connection that is at its upper bound sends no probe.
const REPLICA_SEARCH_INTERVAL: Duration = Duration::from_secs(10);
const CLIENT_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
const DENSE_SEARCH_INTERVAL: Duration = Duration::from_secs(600);

/// Exceeds quinn's first probe timeout, which includes the peer's ACK delay of up to 25 ms.
const MIN_TIMER_ADVANCE: Duration = Duration::from_millis(64);
/// Twice this is below every profile's idle timeout, which therefore never expires early.
const MAX_TIMER_ADVANCE: Duration = Duration::from_secs(2);

/// Returns the bounds of the searches on a connection to `peer`. `is_dense` tells whether its driver
/// has many connections.
pub(crate) fn build_discovery_config(
    profile: Profile,
    is_dense: bool,
    peer: SocketAddr,
) -> MtuDiscoveryConfig {
    let peer = SocketAddr::new(peer.ip().to_canonical(), peer.port());
    let (max_mtu, resolution, interval) = if profile.is_between_replicas() {
        (u32::MAX, RESOLUTION_BYTES, REPLICA_SEARCH_INTERVAL)
    } else if is_dense {
        (ETHERNET_MTU, DENSE_RESOLUTION_BYTES, DENSE_SEARCH_INTERVAL)
    } else {
        // The bound lasts as long as the connection, and a lower MTU of the route may not.
        let route_mtu = get_route_mtu(peer).unwrap_or(0).max(ETHERNET_MTU);
        (route_mtu, RESOLUTION_BYTES, CLIENT_SEARCH_INTERVAL)
    };
    let header_size = if peer.is_ipv4() { 28 } else { 48 };
    // Connections that start together must not search together.
    let interval_factor = 0.5 + f64::from(draw_bytes::<1>()[0]) / 256.0;
    let mut config = MtuDiscoveryConfig::default();
    config
        .upper_bound((max_mtu - header_size).min(MAX_PACKET_SIZE.into()) as u16)
        .minimum_change(resolution)
        .interval(interval.mul_f64(interval_factor))
        .black_hole_cooldown(Duration::ZERO);
    config
}

/// Asks the kernel, without sending anything.
fn get_route_mtu(peer: SocketAddr) -> std::io::Result<u32> {
    let socket = UdpSocket::bind(select_dial_address(&[Some(peer)]))?;
    socket.connect(peer)?;
    Ok(if peer.is_ipv4() { sockopt::ip_mtu(&socket) } else { sockopt::ipv6_mtu(&socket) }?)
}

/// Follows the discovery of one connection.
pub(crate) struct PathMtu {
    /// The last values of quinn's statistics.
    packet_size: u16,
    probe_count: u64,
    ping_frame_count: u64,
    /// Whether the last PING, other than a probe of the MTU, was in a packet that may be too large.
    is_last_ping_large: bool,
}

impl Default for PathMtu {
    fn default() -> Self {
        Self {
            packet_size: MIN_PACKET_SIZE,
            probe_count: 0,
            ping_frame_count: 0,
            is_last_ping_large: false,
        }
    }
}

impl PathMtu {
    /// Takes note of a batch of `size` bytes, and returns how many times to send it at least.
    pub(crate) fn handle_sent(&mut self, size: usize, statistics: &ConnectionStats) -> usize {
        let (probe_count, ping_count) =
            (statistics.path.sent_plpmtud_probes, statistics.frame_tx.ping);
        let has_ping = mem::replace(&mut self.ping_frame_count, ping_count) != ping_count;
        if mem::replace(&mut self.probe_count, probe_count) != probe_count {
            return if statistics.path.lost_packets > 0 { 2 } else { 1 };
        }
        if has_ping {
            self.is_last_ping_large = size > MIN_PACKET_SIZE.into();
        }
        1
    }

    /// Counts and logs a change of the size.
    pub(crate) fn observe_size(&mut self, quic: &Connection, counters: &Counters) {
        let size = quic.current_mtu();
        let previous_size = mem::replace(&mut self.packet_size, size);
        if size != previous_size {
            counters.mtu_fallback_count.add((size < previous_size).into());
            let peer = quic.remote_address();
            tracing::debug!("the packet size for {peer} changed from {previous_size} to {size}");
        }
    }

    /// Makes the next two packets small if the last PING was large, by expiring quinn's probe timeout
    /// early. That timeout doubles until an ACK arrives, so it expires about whenever `silence`, the
    /// time without an ACK, has doubled. `received_at` is the arrival of the last packet.
    pub(crate) fn request_small_probes(
        &self,
        quic: &mut Connection,
        now: Instant,
        silence: Duration,
        received_at: Instant,
    ) {
        if self.is_last_ping_large && now < received_at + MAX_TIMER_ADVANCE {
            quic.handle_timeout(now + (silence + MIN_TIMER_ADVANCE).min(MAX_TIMER_ADVANCE));
        }
    }
}
