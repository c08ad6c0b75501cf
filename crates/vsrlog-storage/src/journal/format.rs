//! The layout of a journal's file: two copies of its header, and then a ring of batches.

use vsrlog_format::types::Checksum;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::disk::{BLOCK_SIZE, Block, reserve_blocks};
use crate::stamp::SECTOR_SIZE;

pub(super) const HEADER_COPY_COUNT: u64 = 2;
const FILE_PREFIX: &str = "journal-";
const MARKER_PREFIX: &str = "uses-journal-";
const MAGIC: u64 = u64::from_le_bytes(*b"vsrjrnl1");
/// The end of each sector is stored verbatim, because a stamp follows the zeros of a mostly empty one.
const SECTOR_SUFFIX_SIZE: usize = 8;

pub(super) fn format_file_name(journal_id: u64) -> String {
    format!("{FILE_PREFIX}{journal_id:016x}")
}

pub(super) fn parse_file_name(name: &str) -> Option<u64> {
    let id = u64::from_str_radix(name.strip_prefix(FILE_PREFIX)?, 16).ok()?;
    (format_file_name(id) == name).then_some(id)
}

/// An empty file in a data directory, whose name says that the entries of `lease_id` in a journal belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Marker {
    pub(super) journal_id: u64,
    pub(super) lease_id: u64,
}

impl Marker {
    pub(super) fn to_file_name(self) -> String {
        format!("{MARKER_PREFIX}{:016x}-{}", self.journal_id, self.lease_id)
    }

    pub(super) fn from_file_name(name: &str) -> Option<Self> {
        let (journal_id, lease_id) = name.strip_prefix(MARKER_PREFIX)?.split_once('-')?;
        let journal_id = u64::from_str_radix(journal_id, 16).ok()?;
        Some(Self { journal_id, lease_id: lease_id.parse().ok()? })
            .filter(|marker| marker.to_file_name() == name)
    }
}

/// The geometry of a ring. A *position* counts blocks from the creation of the journal, and never wraps.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ring {
    pub(super) block_count: u64,
}

impl Ring {
    /// So many blocks follow the ring, so that its last batch is contiguous.
    pub(super) fn get_max_batch_block_count(self) -> u64 {
        self.block_count / 16
    }

    pub(super) fn count_file_blocks(self) -> u64 {
        HEADER_COPY_COUNT + self.block_count + self.get_max_batch_block_count()
    }

    pub(super) fn to_file_block(self, position: u64) -> u64 {
        HEADER_COPY_COUNT + position % self.block_count
    }

    /// Returns the position of the successor of a batch of `block_count` blocks at `position`.
    pub(super) fn find_next_position(self, position: u64, block_count: u64) -> u64 {
        (position + block_count).min((position + 1).next_multiple_of(self.block_count))
    }
}

/// Starts a copy of the file's header, which has no payload, and each batch.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(super) struct Header {
    /// Of the rest of the header and the payload.
    checksum: Checksum,
    magic: u64,
    /// It is random, so that no content of an entry can pass for a header.
    journal_id: u64,
    pub(super) ring_block_count: u64,
    /// That of the batch. In the file's header, that of the first batch to replay.
    pub(super) position: u64,
    pub(super) previous_position: u64,
    /// The payload starts with the lease id of each entry of the previous batch, whose loss then affects no other.
    previous_lease_count: u32,
    entries_size: u32,
}

/// A header and its payload.
pub(super) struct Batch<'a> {
    pub(super) header: Header,
    previous_lease_ids: &'a [u8],
    entries: &'a [u8],
}

pub(super) fn count_batch_blocks(previous_lease_count: usize, entries_size: usize) -> u64 {
    (size_of::<Header>() + previous_lease_count * size_of::<u64>() + entries_size)
        .div_ceil(BLOCK_SIZE) as u64
}

impl Header {
    pub(super) fn new(journal_id: u64, ring: Ring, position: u64, previous_position: u64) -> Self {
        let ring_block_count = ring.block_count;
        Self {
            magic: MAGIC,
            journal_id,
            ring_block_count,
            position,
            previous_position,
            ..Self::new_zeroed()
        }
    }

    pub(super) fn encode_batch<'a>(
        mut self,
        previous_lease_ids: &[u64],
        entries: &[u8],
        buffer: &'a mut Vec<Block>,
    ) -> &'a [Block] {
        (self.previous_lease_count, self.entries_size) =
            (previous_lease_ids.len() as u32, entries.len() as u32);
        let block_count = count_batch_blocks(previous_lease_ids.len(), entries.len());
        let blocks = reserve_blocks(buffer, block_count as usize);
        let (bytes, mut size) = (blocks.as_mut_bytes(), 0);
        for part in [self.as_bytes(), previous_lease_ids.as_bytes(), entries] {
            bytes[size..][..part.len()].copy_from_slice(part);
            size += part.len();
        }
        bytes[size..].fill(0);
        let checksum = Checksum::compute(&bytes[size_of::<Checksum>()..size]);
        bytes[..size_of::<Checksum>()].copy_from_slice(checksum.as_bytes());
        blocks
    }
}

impl<'a> Batch<'a> {
    /// Returns the intact batch of `journal_id` at the start of `blocks`.
    pub(super) fn decode(journal_id: u64, blocks: &'a [Block]) -> Option<Self> {
        let (header, payload) = Header::read_from_prefix(blocks.as_bytes()).ok()?;
        if (header.magic, header.journal_id) != (MAGIC, journal_id) {
            return None;
        }
        let (previous_lease_ids, rest) =
            payload.split_at_checked(header.previous_lease_count as usize * size_of::<u64>())?;
        let entries = rest.get(..header.entries_size as usize)?;
        let size = size_of::<Header>() + previous_lease_ids.len() + entries.len();
        (Checksum::compute(&blocks.as_bytes()[size_of::<Checksum>()..size]) == header.checksum)
            .then_some(Self { header, previous_lease_ids, entries })
    }

    pub(super) fn count_blocks(&self) -> u64 {
        count_batch_blocks(self.header.previous_lease_count as usize, self.entries.len())
    }

    pub(super) fn iter_previous_lease_ids(&self) -> impl Iterator<Item = u64> {
        self.previous_lease_ids.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes))
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let mut bytes = self.entries;
        std::iter::from_fn(move || {
            let (header, rest) = EntryHeader::read_from_prefix(bytes).ok()?;
            let (name, rest) = rest.split_at(header.name_size.into());
            let sectors;
            (sectors, bytes) = rest.split_at(header.sectors_size as usize);
            let name = str::from_utf8(name).expect("the checksum covers the name");
            Some(Entry { header, name, sectors })
        })
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct EntryHeader {
    lease_id: u64,
    first_block: u64,
    sectors_size: u32,
    block_count: u16,
    name_size: u16,
}

/// One write to a file of a data directory.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    header: EntryHeader,
    pub(super) name: &'a str,
    /// For each sector: the size of its content without trailing zeros (2), that content, and its suffix.
    sectors: &'a [u8],
}

impl Entry<'_> {
    pub(super) fn encode(lease_id: u64, name: &str, first_block: u64, blocks: &[Block]) -> Vec<u8> {
        let sectors_offset = size_of::<EntryHeader>() + name.len();
        let mut bytes = Vec::with_capacity(sectors_offset + size_of_val(blocks) * 129 / 128);
        bytes.resize(size_of::<EntryHeader>(), 0);
        bytes.extend_from_slice(name.as_bytes());
        for sector in blocks.as_bytes().chunks_exact(SECTOR_SIZE) {
            let (content, suffix) = sector.split_at(SECTOR_SIZE - SECTOR_SUFFIX_SIZE);
            let words = content.as_chunks::<8>().0;
            let size =
                words.iter().rposition(|word| *word != [0; 8]).map_or(0, |last| 8 * last + 8);
            bytes.extend_from_slice(&(size as u16).to_le_bytes());
            bytes.extend_from_slice(&content[..size]);
            bytes.extend_from_slice(suffix);
        }
        let header = EntryHeader {
            lease_id,
            first_block,
            sectors_size: (bytes.len() - sectors_offset) as u32,
            block_count: blocks.len().try_into().expect("a larger write bypasses the journal"),
            name_size: name.len() as u16,
        };
        bytes[..size_of::<EntryHeader>()].copy_from_slice(header.as_bytes());
        bytes
    }

    pub(super) fn get_lease_id(&self) -> u64 {
        self.header.lease_id
    }

    pub(super) fn get_first_block(&self) -> u64 {
        self.header.first_block
    }

    pub(super) fn decode_blocks(&self) -> Vec<Block> {
        let (mut blocks, mut bytes) =
            (Block::allocate_zeroed(self.header.block_count.into()), self.sectors);
        for sector in blocks.as_mut_bytes().chunks_exact_mut(SECTOR_SIZE) {
            let size = usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
            let (content, suffix);
            (content, bytes) = bytes[size_of::<u16>()..].split_at(size);
            (suffix, bytes) = bytes.split_at(SECTOR_SUFFIX_SIZE);
            sector[..size].copy_from_slice(content);
            sector[SECTOR_SIZE - SECTOR_SUFFIX_SIZE..].copy_from_slice(suffix);
        }
        blocks
    }
}
