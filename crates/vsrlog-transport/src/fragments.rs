//! Lets one QUIC packet span several UDP datagrams, so that the cost of a packet is paid once per 32 KiB.
//!
//! Fragments are not authenticated. QUIC authenticates the reassembled packet, so a wrong fragment only loses
//! it. Each starts with a `FragmentHeader`, and `path_mtu::fragment_policy` decides when they are used.

use std::net::SocketAddr;

use bytes::BytesMut;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::path_mtu::MIN_PACKET_SIZE;

/// The datagrams of two such packets fit into one system call.
pub const MAX_FRAGMENTED_SIZE: u16 = 32_700;
/// The most datagrams of one packet.
pub(crate) const MAX_FRAGMENT_COUNT: usize = (MAX_FRAGMENTED_SIZE / MIN_PACKET_SIZE) as usize;
/// A socket reassembles this many packets at a time, and drops the oldest for another.
pub const MAX_PARTIAL_PACKET_COUNT: usize = 64;

const HEADER_SIZE: usize = size_of::<FragmentHeader>();
/// Two fragments of a packet start at least this many bytes apart.
const MIN_FRAGMENT_SIZE: usize = MIN_PACKET_SIZE as usize - HEADER_SIZE;
const SHORT_HEADER: u8 = 0x40;
const MAGIC: [u8; 6] = *b"vsrfrg";

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct FragmentHeader {
    /// With `route`, it makes the kernel select the same socket as for the packet.
    flags: u8,
    route: u8,
    /// A QUIC packet has the random part of its connection id here.
    magic: [u8; 6],
    /// The end of the packet's authentication tag.
    packet_id: [u8; 4],
    packet_size: U16,
    offset: U16,
}

/// Returns the size of a packet that fills a whole number of datagrams of `datagram_size` bytes.
pub(crate) fn compute_fragmented_size(datagram_size: u16) -> u16 {
    MAX_FRAGMENTED_SIZE / datagram_size * (datagram_size - HEADER_SIZE as u16)
}

/// Appends the datagrams of `packet`, which has a short header, to `output`. All but the last have
/// `datagram_size` bytes.
pub fn append_datagrams(packet: &[u8], datagram_size: usize, output: &mut Vec<u8>) {
    if packet.len() <= datagram_size {
        return output.extend_from_slice(packet);
    }
    let fragment_size = datagram_size - HEADER_SIZE;
    for (index, fragment) in packet.chunks(fragment_size).enumerate() {
        let header = FragmentHeader {
            flags: SHORT_HEADER,
            route: packet[1],
            magic: MAGIC,
            packet_id: *packet.last_chunk().expect("the packet exceeds datagram_size"),
            packet_size: U16::new(packet.len() as u16),
            offset: U16::new((index * fragment_size) as u16),
        };
        output.extend_from_slice(header.as_bytes());
        output.extend_from_slice(fragment);
    }
}

fn split_fragment(datagram: &[u8]) -> Option<(FragmentHeader, &[u8])> {
    let (header, fragment) = FragmentHeader::read_from_prefix(datagram).ok()?;
    (header.flags == SHORT_HEADER && header.magic == MAGIC).then_some((header, fragment))
}

pub(crate) fn is_fragment(datagram: &[u8]) -> bool {
    split_fragment(datagram).is_some()
}

struct PartialPacket {
    key: (SocketAddr, [u8; 4], usize),
    bytes: BytesMut,
    /// Has one bit for each fragment that has arrived.
    fragment_mask: u32,
    received_bytes: usize,
}

/// The packets of which a socket has received only some fragments, in any order.
#[derive(Default)]
pub struct Reassembler(Vec<PartialPacket>);

impl Reassembler {
    /// Returns the packet that `datagram` is or completes.
    pub fn push_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<BytesMut> {
        let Some((header, fragment)) = split_fragment(datagram) else {
            return Some(datagram.into());
        };
        let (size, offset) = (usize::from(header.packet_size), usize::from(header.offset));
        if size > MAX_FRAGMENTED_SIZE.into() || offset + fragment.len() > size {
            return None;
        }
        let key = (source, header.packet_id, size);
        let index = self.0.iter().rposition(|packet| packet.key == key).unwrap_or_else(|| {
            if self.0.len() == MAX_PARTIAL_PACKET_COUNT {
                self.0.remove(0);
            }
            let bytes = BytesMut::zeroed(size);
            self.0.push(PartialPacket { key, bytes, fragment_mask: 0, received_bytes: 0 });
            self.0.len() - 1
        });
        let (packet, bit) = (&mut self.0[index], 1 << (offset / MIN_FRAGMENT_SIZE));
        if packet.fragment_mask & bit != 0 {
            return None;
        }
        packet.bytes[offset..][..fragment.len()].copy_from_slice(fragment);
        packet.fragment_mask |= bit;
        packet.received_bytes += fragment.len();
        (packet.received_bytes >= size).then(|| self.0.remove(index).bytes)
    }
}
