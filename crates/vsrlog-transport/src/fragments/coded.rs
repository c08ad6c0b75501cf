//! Fragments with forward error correction, for a path that loses or damages a few percent of its datagrams.
//!
//! The packet is padded to *data shards* of equal size, and up to three *recovery shards* follow them. Any shards as
//! many as the data shards restore the packet. Each datagram has a `CodedHeader`, one shard and a checksum, which
//! turns damage into loss.

use vsrlog_format::types::Checksum;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::erasure_code::encode_shards;
use super::{MAX_FRAGMENTED_SIZE, PacketLabel};
use crate::path_mtu::{MAX_PACKET_SIZE, MIN_PACKET_SIZE};

const MAGIC: [u8; 6] = *b"vsrfec";
const CHECKSUM_SIZE: usize = 4;
const OVERHEAD_SIZE: usize = size_of::<CodedHeader>() + CHECKSUM_SIZE;
/// At 1% loss, a packet of 23 data shards is then lost once in 8,000 times.
const MAX_RECOVERY_COUNT: usize = 3;
const DATA_SHARDS_PER_RECOVERY_SHARD: usize = 4;
const MAX_DATA_COUNT: usize =
    (MAX_FRAGMENTED_SIZE as usize).div_ceil(MIN_PACKET_SIZE as usize - OVERHEAD_SIZE);
const _: () = assert!(MAX_DATA_COUNT + MAX_RECOVERY_COUNT <= u32::BITS as usize);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct CodedHeader {
    label: PacketLabel,
    shard_index: u8,
    data_count: u8,
}

/// How a packet is divided into shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ShardLayout {
    pub(super) data_count: usize,
    /// It is even, because a symbol has two bytes.
    pub(super) shard_size: usize,
}

impl ShardLayout {
    fn new(packet_size: usize, data_count: usize) -> Self {
        Self { data_count, shard_size: packet_size.div_ceil(data_count).next_multiple_of(2) }
    }

    fn count_recovery_shards(self) -> usize {
        self.data_count.div_ceil(DATA_SHARDS_PER_RECOVERY_SHARD).min(MAX_RECOVERY_COUNT)
    }

    pub(super) fn count_shards(self) -> usize {
        self.data_count + self.count_recovery_shards()
    }
}

/// A received datagram whose checksum and sizes are valid.
pub(super) struct CodedFragment<'a> {
    pub(super) label: PacketLabel,
    pub(super) layout: ShardLayout,
    pub(super) shard_index: usize,
    pub(super) shard: &'a [u8],
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    (Checksum::compute(bytes).to_u64() as u32).to_le_bytes()
}

/// Appends the datagrams of `packet`, which has a short header and exceeds `max_datagram_size`, to `output`. Returns
/// the size of each.
pub fn append_coded_datagrams(
    packet: &[u8],
    max_datagram_size: usize,
    output: &mut Vec<u8>,
) -> usize {
    let data_count = packet.len().div_ceil((max_datagram_size - OVERHEAD_SIZE) / 2 * 2);
    let layout = ShardLayout::new(packet.len(), data_count);
    let mut data = Vec::with_capacity(data_count * layout.shard_size);
    data.extend_from_slice(packet);
    data.resize(data_count * layout.shard_size, 0);
    let label = PacketLabel::new(packet, MAGIC);
    let mut header = CodedHeader { label, shard_index: 0, data_count: data_count as u8 };
    let mut append_shard = |shard: &[u8]| {
        let start = output.len();
        output.extend_from_slice(header.as_bytes());
        output.extend_from_slice(shard);
        output.extend(compute_checksum(&output[start..]));
        header.shard_index += 1;
    };
    data.chunks(layout.shard_size).for_each(&mut append_shard);
    encode_shards(&data, layout.shard_size, layout.count_recovery_shards(), append_shard)
        .expect("the code supports every ShardLayout");
    layout.shard_size + OVERHEAD_SIZE
}

pub(super) fn is_coded_fragment(datagram: &[u8]) -> bool {
    PacketLabel::is_prefix_of(datagram, MAGIC)
}

/// Returns `None` if `datagram` is damaged.
pub(super) fn parse_coded_fragment(datagram: &[u8]) -> Option<CodedFragment<'_>> {
    let (contents, checksum) = datagram.split_last_chunk()?;
    let (CodedHeader { label, shard_index, data_count }, shard) =
        CodedHeader::read_from_prefix(contents).ok()?;
    let (shard_index, data_count) = (usize::from(shard_index), usize::from(data_count));
    let packet_size = label.find_packet_size()?;
    let layout = (2..=MAX_DATA_COUNT)
        .contains(&data_count)
        .then(|| ShardLayout::new(packet_size, data_count))?;
    let is_valid = shard.len() == layout.shard_size
        && datagram.len() <= MAX_PACKET_SIZE.into()
        && shard_index < layout.count_shards()
        && compute_checksum(contents) == *checksum;
    is_valid.then_some(CodedFragment { label, layout, shard_index, shard })
}
