//! The two UDP payloads that are not QUIC packets. The documentation of this crate describes them.

use std::net::{IpAddr, SocketAddr};

use quinn_proto::Transmit;

use super::{MAX_PACKET_SIZE, MIN_PACKET_SIZE};
use crate::socket::PacketSocket;

/// Ends a probe, where a QUIC packet has its authentication tag.
const TRAILER: &[u8; 16] = b"vsrlog path mtu.";
/// The first byte of a QUIC packet with a short header, whose second byte is a route too.
const SHORT_HEADER: u8 = 0x40;
const ECHO_SIZE: usize = 12 + TRAILER.len();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeKind {
    /// Is padded to its `size`.
    Request,
    /// Is much smaller than the request that it answers, and gets no answer.
    Echo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Probe {
    pub(super) kind: ProbeKind,
    /// Leads to the right driver at whichever end is the acceptor.
    pub(super) route: u8,
    pub(super) size: u16,
    pub(super) token: u64,
}

impl Probe {
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[SHORT_HEADER, route, low, high, ref token @ ..], _) =
            bytes.strip_suffix(TRAILER)?.split_first_chunk::<12>()?
        else {
            return None;
        };
        let size = u16::from_le_bytes([low, high]);
        let kind = match bytes.len() {
            _ if !(MIN_PACKET_SIZE..=MAX_PACKET_SIZE).contains(&size) => return None,
            ECHO_SIZE => ProbeKind::Echo,
            length if length == size.into() => ProbeKind::Request,
            _ => return None,
        };
        Some(Self { kind, route, size, token: u64::from_le_bytes(*token) })
    }

    fn encode(self) -> Vec<u8> {
        let length = if self.kind == ProbeKind::Echo { ECHO_SIZE } else { self.size.into() };
        let mut bytes = Vec::with_capacity(length);
        bytes.extend([SHORT_HEADER, self.route]);
        bytes.extend(self.size.to_le_bytes());
        bytes.extend(self.token.to_le_bytes());
        bytes.resize(length - TRAILER.len(), 0);
        bytes.extend(TRAILER);
        bytes
    }

    /// Sends `segment_count` copies in one batch.
    pub(super) fn send(
        self,
        segment_count: usize,
        socket: &mut PacketSocket,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
    ) {
        let bytes = self.encode().repeat(segment_count);
        let size = bytes.len();
        let segment_size = (segment_count > 1).then_some(size / segment_count);
        let transmit = Transmit { destination, ecn: None, size, segment_size, src_ip };
        socket.send_batch(&transmit, &bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_probe_of_a_valid_size_is_decoded() {
        for kind in [ProbeKind::Request, ProbeKind::Echo] {
            let probe = Probe { kind, route: 17, size: 1472, token: u64::MAX - 1 };
            let bytes = probe.encode();
            assert_eq!(Probe::decode(&bytes), Some(probe));
            assert_eq!(crate::routing::read_route(&bytes), Some(17));
            for length in 0..bytes.len() {
                assert_eq!(Probe::decode(&bytes[..length]), None);
                assert_eq!(Probe::decode(&bytes[bytes.len() - length..]), None);
            }
            for size in [MIN_PACKET_SIZE - 1, MAX_PACKET_SIZE + 1] {
                assert_eq!(Probe::decode(&Probe { size, ..probe }.encode()), None);
            }
        }
    }
}
