//! Lets one QUIC packet span several UDP datagrams, so that the cost of a packet is paid once per 32 KiB.
//!
//! Fragments are not authenticated. QUIC authenticates the reassembled packet, so a wrong fragment only loses
//! it. A *plain* one starts with a `FragmentHeader`, and a *coded* one is described in `coded`.
//! `path_mtu::fragment_policy` decides when each kind is used.

mod coded;
mod erasure_code;

use std::net::SocketAddr;

use bytes::BytesMut;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::coded::append_coded_datagrams;
use self::coded::{CodedFragment, ShardLayout, is_coded_fragment, parse_coded_fragment};
pub use self::erasure_code::compute_tables;
pub(crate) use self::erasure_code::poll_tables;
use self::erasure_code::restore_shards;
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

/// The start of a fragment of either kind.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PacketLabel {
    /// With `route`, it makes the kernel select the same socket as for the packet.
    flags: u8,
    route: u8,
    /// A QUIC packet has the random part of its connection id here.
    magic: [u8; 6],
    /// The end of the packet's authentication tag.
    packet_id: [u8; 4],
    packet_size: U16,
}

impl PacketLabel {
    fn new(packet: &[u8], magic: [u8; 6]) -> Self {
        Self {
            flags: SHORT_HEADER,
            route: packet[1],
            magic,
            packet_id: *packet.last_chunk().expect("the packet exceeds a datagram"),
            packet_size: U16::new(packet.len() as u16),
        }
    }

    fn is_prefix_of(datagram: &[u8], magic: [u8; 6]) -> bool {
        Self::read_from_prefix(datagram)
            .is_ok_and(|(label, _)| label.flags == SHORT_HEADER && label.magic == magic)
    }

    fn find_packet_size(&self) -> Option<usize> {
        Some(self.packet_size.into()).filter(|size| (1..=MAX_FRAGMENTED_SIZE.into()).contains(size))
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct FragmentHeader {
    label: PacketLabel,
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
        let offset = U16::new((index * fragment_size) as u16);
        let header = FragmentHeader { label: PacketLabel::new(packet, MAGIC), offset };
        output.extend_from_slice(header.as_bytes());
        output.extend_from_slice(fragment);
    }
}

pub(crate) fn is_fragment(datagram: &[u8]) -> bool {
    PacketLabel::is_prefix_of(datagram, MAGIC) || is_coded_fragment(datagram)
}

/// The source and the label of a packet's fragments, and their layout if they are coded.
type PacketKey = (SocketAddr, PacketLabel, Option<ShardLayout>);

struct PartialPacket {
    key: PacketKey,
    bytes: BytesMut,
    /// Has one bit for each fragment that has arrived.
    fragment_mask: u32,
    received_bytes: usize,
}

/// A result of [`Reassembler::push_datagram`].
pub struct CompletePacket {
    /// The QUIC packet.
    pub bytes: BytesMut,
    /// Whether a recovery shard has replaced a part of it.
    pub is_restored: bool,
}

/// The packets of which a socket has received only some fragments, in any order.
#[derive(Default)]
pub struct Reassembler(Vec<PartialPacket>);

impl Reassembler {
    /// Returns the packet that `datagram` is or completes.
    pub fn push_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<CompletePacket> {
        if is_coded_fragment(datagram) {
            return self.push_coded_fragment(source, parse_coded_fragment(datagram)?);
        }
        let bytes = match PacketLabel::is_prefix_of(datagram, MAGIC) {
            true => self.push_plain_fragment(source, datagram)?,
            false => datagram.into(),
        };
        Some(CompletePacket { bytes, is_restored: false })
    }

    fn push_plain_fragment(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<BytesMut> {
        let (header, fragment) = FragmentHeader::read_from_prefix(datagram).ok()?;
        let (size, offset) = (header.label.find_packet_size()?, usize::from(header.offset));
        if offset + fragment.len() > size {
            return None;
        }
        let index = self.find_or_insert_packet((source, header.label, None), size);
        self.0[index].add_fragment(offset / MIN_FRAGMENT_SIZE, offset, fragment);
        (self.0[index].received_bytes >= size).then(|| self.0.remove(index).bytes)
    }

    fn push_coded_fragment(
        &mut self,
        source: SocketAddr,
        CodedFragment { label, layout, shard_index, shard }: CodedFragment<'_>,
    ) -> Option<CompletePacket> {
        let (key, ShardLayout { data_count, shard_size }) = ((source, label, Some(layout)), layout);
        let index = match shard_index < data_count {
            true => self.find_or_insert_packet(key, layout.count_shards() * shard_size),
            // Most recovery shards arrive after their packet is complete.
            false => self.find_packet(key).filter(|_| poll_tables())?,
        };
        self.0[index].add_fragment(shard_index, shard_index * shard_size, shard);
        if self.0[index].received_bytes < data_count * shard_size {
            return None;
        }
        let PartialPacket { mut bytes, fragment_mask, .. } = self.0.remove(index);
        let is_restored = fragment_mask >> data_count != 0;
        if is_restored {
            restore_shards(&mut bytes, shard_size, data_count, fragment_mask).ok()?;
        }
        bytes.truncate(label.packet_size.into());
        Some(CompletePacket { bytes, is_restored })
    }

    fn find_packet(&self, key: PacketKey) -> Option<usize> {
        self.0.iter().rposition(|packet| packet.key == key)
    }

    fn find_or_insert_packet(&mut self, key: PacketKey, buffer_size: usize) -> usize {
        self.find_packet(key).unwrap_or_else(|| {
            if self.0.len() == MAX_PARTIAL_PACKET_COUNT {
                self.0.remove(0);
            }
            let bytes = BytesMut::zeroed(buffer_size);
            self.0.push(PartialPacket { key, bytes, fragment_mask: 0, received_bytes: 0 });
            self.0.len() - 1
        })
    }
}

impl PartialPacket {
    /// Ignores a `fragment_index` that has arrived before.
    fn add_fragment(&mut self, fragment_index: usize, offset: usize, fragment: &[u8]) {
        if self.fragment_mask & 1 << fragment_index == 0 {
            self.bytes[offset..][..fragment.len()].copy_from_slice(fragment);
            self.fragment_mask |= 1 << fragment_index;
            self.received_bytes += fragment.len();
        }
    }
}

#[cfg(test)]
mod tests;
