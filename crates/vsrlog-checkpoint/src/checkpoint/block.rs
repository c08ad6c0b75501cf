//! A stored chunk or segment is consecutive blocks, each a checksum followed by a part of the content.
//!
//! The checksum depends on the chunk's id and the block's index in the chunk. One block can thus be
//! verified alone, and a block of another chunk, such as a lost write leaves, never passes.

use vsrlog_format::types::Checksum;
use zerocopy::FromBytes;

use super::ChunkId;

/// The size of a block in bytes.
pub const BLOCK_SIZE: usize = 4096;
const CHECKSUM_SIZE: usize = size_of::<Checksum>();

/// The bytes of content in one block.
pub const PAYLOAD_SIZE: usize = BLOCK_SIZE - CHECKSUM_SIZE;

/// Returns the number of blocks of chunk `id`; at least one.
pub fn count_chunk_blocks(id: ChunkId) -> u64 {
    id.size.div_ceil(PAYLOAD_SIZE as u64).max(1)
}

/// Fills `block` as block `index` of chunk `id`, whose whole content is `bytes`.
pub fn encode_block(id: ChunkId, bytes: &[u8], index: usize, block: &mut [u8; BLOCK_SIZE]) {
    let content = &bytes[index * PAYLOAD_SIZE..bytes.len().min((index + 1) * PAYLOAD_SIZE)];
    encode_payload(id, index, content, block);
}

/// Fills `block` as block `index` of chunk `id`, whose part in that block is `content`.
pub fn encode_payload(id: ChunkId, index: usize, content: &[u8], block: &mut [u8; BLOCK_SIZE]) {
    let (checksum, payload) = block.split_at_mut(CHECKSUM_SIZE);
    payload[..content.len()].copy_from_slice(content);
    payload[content.len()..].fill(0);
    checksum.copy_from_slice(&compute_checksum(id, index, payload));
}

/// Returns the checksum that [`encode_block`] gives block `index`, without a copy of a whole one.
pub fn compute_block_checksum(id: ChunkId, bytes: &[u8], index: usize) -> [u8; CHECKSUM_SIZE] {
    if let Some(payload) = bytes[index * PAYLOAD_SIZE..].get(..PAYLOAD_SIZE) {
        return compute_checksum(id, index, payload);
    }
    let mut block = [0; BLOCK_SIZE];
    encode_block(id, bytes, index, &mut block);
    *block.first_chunk().expect("a block has a checksum")
}

/// Returns the payload of `block` if it is block `index` of chunk `id`.
pub fn decode_block(id: ChunkId, index: usize, block: &[u8; BLOCK_SIZE]) -> Option<&[u8]> {
    let (checksum, payload) = block.split_at(CHECKSUM_SIZE);
    (checksum == compute_checksum(id, index, payload)).then_some(payload)
}

/// The seed has only 64 bits, so 128 more bits of the id are mixed into the result.
fn compute_checksum(id: ChunkId, index: usize, payload: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let (seed, mask) = <[u8; 8]>::read_from_prefix(&id.hash).expect("a hash has 32 bytes");
    let seed = u64::from_le_bytes(seed).wrapping_add(index as u64);
    let checksum = Checksum::compute_salted(seed, payload).0;
    std::array::from_fn(|offset| checksum[offset] ^ mask[offset])
}
