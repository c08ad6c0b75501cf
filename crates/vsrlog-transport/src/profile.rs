//! The kinds of connections, and every limit and timing that differs between them.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::{AckFrequencyConfig, Side, TransportConfig, VarInt};
use vsrlog_format::message::TrafficClass;

use crate::congestion::{CongestionConfig, CongestionControl, DelayConfig};
use crate::path_mtu::MIN_PACKET_SIZE;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// Bytes of one stream in flight. quinn closes a connection whose stream has over 1,024 gaps,
/// which a larger window would reach under heavy loss.
pub(crate) const STREAM_WINDOW_BYTES: usize = 4 * MIB;

/// The `n`th concurrent client of a driver gets this many bytes divided by `n` as its receive window,
/// within [`MIN_CLIENT_WINDOW_BYTES`] and [`STREAM_WINDOW_BYTES`]. Granted credit cannot be revoked,
/// and this keeps the sum of all windows logarithmic in the number of clients.
const CLIENT_WINDOW_SCALE_BYTES: usize = 256 * MIB;
pub(crate) const MIN_CLIENT_WINDOW_BYTES: usize = 32 * KIB;

/// Holds the heartbeats of one turn of receiving, which may all be of different groups.
const HEARTBEAT_INBOUND_BYTES: usize = MIB;

/// On a client connection an ACK waits this long for a reply or a request to carry it, unless more
/// than [`MAX_UNACKNOWLEDGED_PACKET_COUNT`] packets or a gap make it due at once.
const MAX_ACK_DELAY: Duration = Duration::from_millis(5);
const MAX_UNACKNOWLEDGED_PACKET_COUNT: u32 = 3;
/// A driver with this many connections lets the peers of further ones wait longer, as long as quinn
/// allows. More ACKs then need no packet, and a short stall does not make every connection probe.
/// The first loss of a last packet is noticed that much later (`journal/small-requests.md`).
pub(crate) const MIN_DENSE_CONNECTION_COUNT: usize = 64;
pub(crate) const DENSE_ACK_DELAY: Duration = Duration::from_millis(25);

/// Properties of the network and of the hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkOptions {
    /// The size requested for each socket's send and receive buffer. The default is 4 MiB.
    pub socket_buffer_size: usize,
    /// The algorithm that limits what this end sends.
    pub congestion_control: CongestionControl,
    /// The size of the received messages that each client thread of a replica may hold. It may hold twice as much in
    /// incomplete ones, and four times as much in unsent ones. The default is 64 MiB.
    pub client_buffer_size: usize,
    /// The size of the heartbeats that may wait for one connection, beyond which the oldest are dropped. The default of
    /// 4 KiB is for one group.
    pub heartbeat_buffer_size: usize,
    /// Whether the peers are nodes with many groups. Their connections tolerate a longer delay before they slow down.
    pub is_deployment: bool,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            socket_buffer_size: 4 * MIB,
            congestion_control: CongestionControl::Delay,
            client_buffer_size: 64 * MIB,
            heartbeat_buffer_size: 4 * KIB,
            is_deployment: false,
        }
    }
}

/// What a connection carries, as seen from the local end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Profile {
    /// Heartbeats, control and replication between two replicas.
    Replica,
    /// Repair between two replicas. As a separate connection it shares no congestion window,
    /// socket buffer or thread with [`Self::Replica`].
    Bulk,
    /// The replica's end of a client connection.
    ClientAcceptor,
    /// The client's end.
    ClientDialer,
}

impl Profile {
    pub(crate) fn can_send(self, traffic_class: TrafficClass) -> bool {
        match self {
            Self::Replica => matches!(
                traffic_class,
                TrafficClass::Heartbeat | TrafficClass::Control | TrafficClass::Replication
            ),
            Self::Bulk => traffic_class == TrafficClass::Bulk,
            Self::ClientAcceptor => {
                matches!(traffic_class, TrafficClass::ToClient | TrafficClass::Responses)
            }
            Self::ClientDialer => traffic_class == TrafficClass::FromClient,
        }
    }

    pub(crate) fn can_receive(self, traffic_class: TrafficClass) -> bool {
        match self {
            Self::Replica | Self::Bulk => self.can_send(traffic_class),
            Self::ClientAcceptor => Self::ClientDialer.can_send(traffic_class),
            Self::ClientDialer => Self::ClientAcceptor.can_send(traffic_class),
        }
    }

    /// Returns the longest time between probes of a peer that does not acknowledge.
    pub(crate) fn get_max_probe_interval(self) -> Duration {
        Duration::from_millis(if self.is_between_replicas() { 10 } else { 50 })
    }

    /// Returns the batches of up to 64 KiB that a connection sends in one turn, which bounds the delay of the others. A
    /// client completes the copy of a request before it begins the original, so that neither waits for both.
    pub(crate) fn get_quantum_batch_count(self) -> usize {
        if self == Self::ClientDialer { 8 } else { 2 }
    }

    /// Returns the time for which the prober expects the peer to withhold an ACK.
    pub(crate) fn get_expected_ack_delay(self) -> Duration {
        if self.is_between_replicas() { Duration::ZERO } else { MAX_ACK_DELAY }
    }

    /// Returns how often a dialer checks an idle destination for a restart.
    pub(crate) fn get_idle_probe_interval(self) -> Duration {
        Duration::from_millis(match self {
            // Heartbeats, which are more frequent, usually show a restart first.
            Self::Replica | Self::ClientAcceptor | Self::ClientDialer => 100,
            // A reconnection of the `Replica` link also triggers a probe.
            Self::Bulk => 500,
        })
    }

    /// Returns that interval for a driver that has sent no message for a while.
    pub(crate) fn get_inactive_probe_interval(self) -> Duration {
        match self {
            Self::ClientDialer => Duration::from_secs(5),
            _ => self.get_idle_probe_interval(),
        }
    }

    /// Returns the limit of unread bytes on all streams of the `connection_count`th connection of a
    /// driver. Between replicas there is none, because it would let one traffic class block another.
    pub(crate) fn get_receive_window(self, connection_count: usize) -> Option<u32> {
        let window = CLIENT_WINDOW_SCALE_BYTES / connection_count;
        let window = window.clamp(MIN_CLIENT_WINDOW_BYTES, STREAM_WINDOW_BYTES);
        (self == Self::ClientAcceptor).then_some(window as u32)
    }

    pub(crate) fn build_quic_config(
        self,
        side: Side,
        options: NetworkOptions,
        is_dense: bool,
    ) -> TransportConfig {
        let ack_delay = if is_dense { DENSE_ACK_DELAY } else { MAX_ACK_DELAY };
        let idle_timeout_ms = if self.is_between_replicas() { 5_000 } else { 60_000 };
        let delay = if self == Self::Bulk { DelayConfig::BULK } else { DelayConfig::INTERACTIVE };
        let delay = if options.is_deployment { delay.to_node_config() } else { delay };
        let congestion = CongestionConfig { algorithm: options.congestion_control, delay };
        // Each traffic class needs a second stream to replace a rejected one.
        let stream_count: u32 =
            if matches!(self, Self::Replica | Self::ClientDialer) { 4 } else { 2 };
        let mut config = TransportConfig::default();
        config
            .max_concurrent_bidi_streams(1u32.into())
            .max_concurrent_uni_streams(stream_count.into())
            .stream_receive_window((STREAM_WINDOW_BYTES as u32).into())
            .receive_window(self.get_receive_window(usize::MAX).map_or(VarInt::MAX, VarInt::from))
            .send_window(4 * STREAM_WINDOW_BYTES as u64)
            .datagram_receive_buffer_size(
                (self == Self::Replica).then_some(HEARTBEAT_INBOUND_BYTES),
            )
            .datagram_send_buffer_size(options.heartbeat_buffer_size)
            .max_idle_timeout(Some(VarInt::from_u32(idle_timeout_ms).into()))
            .initial_mtu(MIN_PACKET_SIZE)
            .min_mtu(MIN_PACKET_SIZE)
            .mtu_discovery_config(None)
            // Jitter reorders a burst by hundreds of packets, so only time indicates a loss.
            .packet_threshold(u32::MAX)
            .time_threshold(1.25)
            // A dialer's probes drive its handshake. A long initial RTT keeps quinn's timer from
            // backing off many times while the peer is down.
            .initial_rtt(Duration::from_millis(if side.is_client() { 100 } else { 5 }))
            .congestion_controller_factory(Arc::new(congestion));
        if self == Self::ClientDialer {
            config.keep_alive_interval(Some(Duration::from_secs(20)));
        }
        // Heartbeats keep a `Replica` connection's ACKs flowing.
        if self != Self::Replica {
            let mut acknowledgements = AckFrequencyConfig::default();
            let threshold = if self == Self::Bulk { 0 } else { MAX_UNACKNOWLEDGED_PACKET_COUNT };
            acknowledgements
                .ack_eliciting_threshold(threshold.into())
                .reordering_threshold(1u32.into())
                .max_ack_delay(Some(ack_delay));
            config.ack_frequency_config(Some(acknowledgements));
        }
        config
    }

    pub(crate) fn is_between_replicas(self) -> bool {
        matches!(self, Self::Replica | Self::Bulk)
    }
}

/// The limits of one traffic class of one connection. Each may be exceeded by one message.
pub(crate) struct TrafficClassLimits {
    /// Bytes that wait for the stream's window. Further messages are dropped.
    pub(crate) outbound_bytes: usize,
    /// Bytes of undropped [`crate::MessageBatch`]es. The stream is then not read.
    pub(crate) inbound_bytes: usize,
}

pub(crate) fn get_traffic_class_limits(traffic_class: TrafficClass) -> TrafficClassLimits {
    let (outbound_bytes, inbound_bytes) = match traffic_class {
        TrafficClass::Heartbeat => (0, HEARTBEAT_INBOUND_BYTES),
        TrafficClass::Control => (4 * MIB, 4 * MIB),
        TrafficClass::Replication => (128 * MIB, 64 * MIB),
        TrafficClass::Bulk => (64 * MIB, 16 * MIB),
        // Queued requests share their memory with the client's copies for retransmission.
        TrafficClass::FromClient => (256 * MIB, 4 * MIB),
        TrafficClass::ToClient | TrafficClass::Responses => (64 * MIB, 4 * MIB),
    };
    TrafficClassLimits { outbound_bytes, inbound_bytes }
}
