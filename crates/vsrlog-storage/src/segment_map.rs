//! A *linked* segment of the history: hard links to files of the log, and a *map* that composes the segment's blocks from them.
//!
//! The map has a record for each *part* of 64 blocks, which starts in the block with the part's index:
//!
//! | Field | Content |
//! |---|---|
//! | [`PartHeader`] | The sizes of the other fields, and the block at which a longer record continues |
//! | Checksums | That of each block of the part |
//! | [`Piece`]s | The ranges of the part's content that a file of the log has, in ascending order |
//! | Literals | The rest of its content |
//!
//! It has no checksum of its own. Damage to it or to a linked file yields blocks that fail theirs.

use std::ops::Range;

use vsrlog_checkpoint::checkpoint::block::{PAYLOAD_SIZE, compute_block_checksum};
use vsrlog_checkpoint::history_store::SegmentId;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::disk::{BLOCK_SIZE, Block, Disk, count_blocks, read_surviving_blocks, reserve_blocks};
use crate::error::StorageError;
use crate::large_bodies::BodyMatch;
use crate::stamp::{Layout, iter_content_ranges};

const PART_BLOCK_COUNT: usize = 64;
const PART_SIZE: usize = PART_BLOCK_COUNT * PAYLOAD_SIZE;
const CHECKSUM_SIZE: usize = BLOCK_SIZE - PAYLOAD_SIZE;
/// No record is larger, even if all of its part is literal.
const MAX_RECORD_SIZE: usize = (PART_BLOCK_COUNT + 1) * BLOCK_SIZE;
/// One read fetches the pieces of a file that are at most this far apart.
const MAX_GAP_SIZE: usize = 16 << 10;

pub(crate) fn format_map_name(segment_name: &str) -> String {
    format!("{segment_name}.map")
}

/// Returns the name of the incomplete file that is to replace the links and the map.
pub(crate) fn format_copy_name(segment_name: &str) -> String {
    format!("{segment_name}.copy")
}

/// The links of a segment are numbered from 0, without gaps.
pub(crate) fn format_link_name(segment_name: &str, link_index: usize) -> String {
    format!("{segment_name}.log-{link_index}")
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
struct PartHeader {
    block_count: u32,
    piece_count: u32,
    /// Of the whole record.
    size: u32,
    next_block: u32,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
struct Piece {
    /// The offset in the part's content.
    offset: u32,
    size: u32,
    link_index: u32,
    /// The offset in the linked file, without stamps.
    log_offset: u32,
}

impl Piece {
    fn get_range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.size as usize
    }

    fn get_log_range(self) -> Range<usize> {
        self.log_offset as usize..self.log_offset as usize + self.size as usize
    }

    /// Returns the piece of the content in `range`, unless that is empty.
    fn clip_to(self, range: &Range<usize>) -> Option<Self> {
        let common = intersect_ranges(&self.get_range(), range)?;
        let log_offset = self.log_offset.checked_add(common.start as u32 - self.offset)?;
        Some(Self { offset: common.start as u32, size: common.len() as u32, log_offset, ..self })
    }
}

fn intersect_ranges(first: &Range<usize>, second: &Range<usize>) -> Option<Range<usize>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

/// Returns the map of segment `id`. The link with each index is to the file of the log at that index of `log_segments`.
pub(crate) fn encode_map(
    id: SegmentId,
    content: &[u8],
    matches: &[BodyMatch],
    log_segments: &[u32],
) -> Vec<Block> {
    let pieces = Vec::from_iter(matches.iter().map(|body| Piece {
        offset: body.content_offset as u32,
        size: body.size as u32,
        link_index: log_segments.binary_search(&body.segment).expect("each file has a link") as u32,
        log_offset: body.log_offset as u32,
    }));
    let mut blocks = Block::allocate_zeroed(content.len().div_ceil(PART_SIZE));
    for (part_index, part) in content.chunks(PART_SIZE).enumerate() {
        let start = part_index * PART_SIZE;
        let clipped = pieces.iter().filter_map(|piece| piece.clip_to(&(start..start + part.len())));
        let pieces = Vec::from_iter(
            clipped.map(|piece| Piece { offset: piece.offset - start as u32, ..piece }),
        );

        let (mut record, block_count) =
            (vec![0; size_of::<PartHeader>()], part.len().div_ceil(PAYLOAD_SIZE));
        for index in (part_index * PART_BLOCK_COUNT..).take(block_count) {
            record.extend(compute_block_checksum(id.to_chunk_id(), content, index));
        }
        record.extend_from_slice(pieces.as_bytes());
        let mut literal_start = 0;
        for Range { start, end } in pieces.iter().map(|piece| piece.get_range()) {
            record.extend_from_slice(&part[std::mem::replace(&mut literal_start, end)..start]);
        }
        record.extend_from_slice(&part[literal_start..]);
        let [block_count, piece_count, size, next_block] =
            [block_count, pieces.len(), record.len(), blocks.len()].map(|count| count as u32);
        let header = PartHeader { block_count, piece_count, size, next_block };
        record[..size_of::<PartHeader>()].copy_from_slice(header.as_bytes());

        record.resize(record.len().next_multiple_of(BLOCK_SIZE), 0);
        let mut record_blocks = record.as_chunks().0.iter().copied().map(Block);
        blocks[part_index] = record_blocks.next().expect("a record has a header");
        blocks.extend(record_blocks);
    }
    blocks
}

/// Composes blocks of one linked segment.
pub(crate) struct MapReader<'a> {
    pub(crate) disk: &'a dyn Disk,
    pub(crate) segment_name: &'a str,
    pub(crate) buffer: &'a mut Vec<Block>,
    /// Whether a block that the result depends on had a read error.
    pub(crate) has_read_error: bool,
}

/// Consecutive blocks of a segment.
struct OutputBlocks<'a> {
    /// The offset of the first block's content in its part.
    start: usize,
    bytes: &'a mut [u8],
}

impl OutputBlocks<'_> {
    fn get_range(&self) -> Range<usize> {
        self.start..self.start + self.bytes.len() / BLOCK_SIZE * PAYLOAD_SIZE
    }

    /// Copies what these blocks hold of `content`, which is at `offset` in the part.
    fn write_content(&mut self, offset: usize, content: &[u8]) {
        let mut range =
            intersect_ranges(&(offset..offset + content.len()), &self.get_range()).unwrap_or(0..0);
        while !range.is_empty() {
            let (index, skipped_size) = (
                (range.start - self.start) / PAYLOAD_SIZE,
                (range.start - self.start) % PAYLOAD_SIZE,
            );
            let size = range.len().min(PAYLOAD_SIZE - skipped_size);
            self.bytes[index * BLOCK_SIZE + CHECKSUM_SIZE + skipped_size..][..size]
                .copy_from_slice(&content[range.start - offset..][..size]);
            range.start += size;
        }
    }
}

impl MapReader<'_> {
    /// Fills `bytes`, which are zero, with the blocks from `first_block` on. Missing and damaged ones have arbitrary content.
    pub(crate) fn read_blocks(
        &mut self,
        mut first_block: usize,
        mut bytes: &mut [u8],
    ) -> Result<(), StorageError> {
        while !bytes.is_empty() {
            let first_index = first_block % PART_BLOCK_COUNT;
            let size = bytes.len().min((PART_BLOCK_COUNT - first_index) * BLOCK_SIZE);
            let part_bytes = bytes.split_off_mut(..size).expect("the size is bounded");
            let output = OutputBlocks { start: first_index * PAYLOAD_SIZE, bytes: part_bytes };
            self.read_part(first_block / PART_BLOCK_COUNT, output)?;
            first_block += size / BLOCK_SIZE;
        }
        Ok(())
    }

    /// Reads those of `blocks` that the file `name` has into the buffer. Returns their count, and the unreadable ones.
    fn read_file(
        &mut self,
        name: &str,
        blocks: Range<usize>,
    ) -> Result<(usize, Vec<u64>), StorageError> {
        let count = blocks
            .len()
            .min((count_blocks(self.disk, name)? as usize).saturating_sub(blocks.start));
        if count == 0 {
            return Ok((0, Vec::new()));
        }
        Ok((
            count,
            read_surviving_blocks(
                self.disk,
                name,
                blocks.start as u64,
                reserve_blocks(self.buffer, count),
            )?,
        ))
    }

    /// Appends `blocks` of the map to `record`, as far as they exist.
    fn read_map(&mut self, blocks: Range<usize>, record: &mut Vec<u8>) -> Result<(), StorageError> {
        let (count, unreadable_blocks) =
            self.read_file(&format_map_name(self.segment_name), blocks)?;
        self.has_read_error |= !unreadable_blocks.is_empty();
        record.extend_from_slice(self.buffer[..count].as_bytes());
        Ok(())
    }

    fn read_record(&mut self, part_index: usize) -> Result<Vec<u8>, StorageError> {
        let mut record = Vec::new();
        self.read_map(part_index..part_index + 1, &mut record)?;
        if let Ok((header, _)) = PartHeader::read_from_prefix(&record) {
            let (size, next_block) = (header.size as usize, header.next_block as usize);
            if (BLOCK_SIZE + 1..=MAX_RECORD_SIZE).contains(&size) {
                self.read_map(next_block..next_block + (size - 1) / BLOCK_SIZE, &mut record)?;
            }
        }
        Ok(record)
    }

    /// Returns the offset of the first piece in the first linked file, or `u64::MAX` if the first part does not show it.
    pub(crate) fn read_link_offset(&mut self) -> Result<u64, StorageError> {
        let record = self.read_record(0)?;
        let piece = split_record(&record).and_then(|(_, pieces, _)| pieces.first());
        let piece = piece.filter(|piece| { piece.link_index } == 0);
        Ok(piece.map_or(u64::MAX, |piece| piece.log_offset.into()))
    }

    fn read_part(
        &mut self,
        part_index: usize,
        mut output: OutputBlocks<'_>,
    ) -> Result<(), StorageError> {
        let record = self.read_record(part_index)?;
        let Some((checksums, pieces, mut literals)) = split_record(&record) else { return Ok(()) };

        let checksums = checksums.iter().skip(output.start / PAYLOAD_SIZE);
        for (block, checksum) in output.bytes.chunks_mut(BLOCK_SIZE).zip(checksums) {
            block[..CHECKSUM_SIZE].copy_from_slice(checksum);
        }
        let mut literal_start = 0;
        for Range { start, end } in pieces.iter().map(|piece| piece.get_range()) {
            let literal =
                start.checked_sub(literal_start).and_then(|size| literals.split_off(..size));
            output.write_content(
                std::mem::replace(&mut literal_start, end),
                literal.unwrap_or_default(),
            );
        }
        output.write_content(literal_start, literals);

        let pieces =
            Vec::from_iter(pieces.iter().filter_map(|piece| piece.clip_to(&output.get_range())));
        let is_adjacent = |first: &Piece, second: &Piece| {
            let end = first.get_log_range().end;
            ({ first.link_index } == { second.link_index })
                && (end..=end + MAX_GAP_SIZE).contains(&second.get_log_range().start)
                && first.get_range().end <= second.get_range().start
        };
        pieces.chunk_by(is_adjacent).try_for_each(|pieces| self.read_pieces(pieces, &mut output))
    }

    /// Reads `pieces`, which ascend in one file, with one call.
    fn read_pieces(
        &mut self,
        pieces: &[Piece],
        output: &mut OutputBlocks<'_>,
    ) -> Result<(), StorageError> {
        let block_size = Layout::Stamped.get_block_content_size();
        let locate_blocks = |piece: &Piece| {
            let Range { start, end } = piece.get_log_range();
            start / block_size..end.div_ceil(block_size)
        };
        let blocks = locate_blocks(&pieces[0]).start..locate_blocks(&pieces[pieces.len() - 1]).end;
        let name = format_link_name(self.segment_name, pieces[0].link_index as usize);
        let (count, unreadable_blocks) = self.read_file(&name, blocks.clone())?;
        let (bytes, skipped_size) = (self.buffer[..count].as_bytes(), blocks.start * block_size);
        for piece in pieces {
            self.has_read_error |= unreadable_blocks
                .iter()
                .any(|&block| locate_blocks(piece).contains(&(block as usize)));
            let (Range { start, end }, mut offset) = (piece.get_log_range(), piece.offset as usize);
            for content in iter_content_ranges(start - skipped_size..end - skipped_size)
                .map_while(|range| bytes.get(range))
            {
                output.write_content(offset, content);
                offset += content.len();
            }
        }
        Ok(())
    }
}

/// The checksums, the pieces and the literals of a record.
type RecordFields<'a> = (&'a [[u8; CHECKSUM_SIZE]], &'a [Piece], &'a [u8]);

fn split_record(record: &[u8]) -> Option<RecordFields<'_>> {
    let (header, _) = PartHeader::read_from_prefix(record).ok()?;
    let fields = record.get(size_of::<PartHeader>()..header.size as usize)?;
    let (checksums, fields) =
        FromBytes::ref_from_prefix_with_elems(fields, header.block_count as usize).ok()?;
    let (pieces, literals) =
        FromBytes::ref_from_prefix_with_elems(fields, header.piece_count as usize).ok()?;
    Some((checksums, pieces, literals))
}
