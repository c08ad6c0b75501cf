//! The chunk index on disk: two files with the same pages, updated in place, one after the other.
//!
//! A page is overwritten in one file only while the other holds a valid copy of it, so a crash
//! leaves its old or its new content. Pages are independent: losing both copies of one loses only
//! its chunks. An unreadable copy is not lost, so loading fails if the other one is not valid.
//!
//! Two invalid copies may be wrong reads, so such a page is *quarantined*: neither it nor a block that it may
//! list is overwritten until a copy is valid again, or every needed chunk is durable elsewhere. So are the pages of
//! zeros if the other pages may lack a chunk of the checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vsrlog_format::types::Checksum;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::table::{Changes, SLOTS_PER_PAGE, Slot};
use super::{MAX_WRITE_BLOCK_COUNT, SharedTable};
use crate::disk::{BLOCK_SIZE, Block, Disk, count_blocks, create_file, read_surviving_blocks};
use crate::error::StorageError;

/// The files that list the stored chunks.
pub const CHUNK_INDEX_FILE_NAMES: [&str; 2] = ["chunk-index-a", "chunk-index-b"];

/// The size of a sequential read while opening: 4 MiB.
const LOAD_PAGE_COUNT: usize = 1024;

/// The pages that one step of the scrubber verifies in each file.
const SCRUB_PAGE_COUNT: usize = 16;

/// The name of a file in which the page is unreadable, by page index.
type UnreadablePages = BTreeMap<usize, &'static str>;

/// A block of zeros is a valid page without chunks.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Page {
    /// The checksum of the rest of the page, seeded with its index.
    checksum: Checksum,
    /// Of two valid copies, the one with the higher value is current.
    sequence: u64,
    reserved: [u8; 40],
    slots: [Slot; SLOTS_PER_PAGE],
}
const _: () = assert!(size_of::<Page>() == BLOCK_SIZE);

impl Page {
    fn decode(block: &Block, page_index: usize) -> Option<&Self> {
        let page = Self::ref_from_bytes(&block.0).expect("a page is a block");
        (page.checksum == page.compute_checksum(page_index) || block.is_zero()).then_some(page)
    }

    fn is_written(&self) -> bool {
        self.sequence > 0
    }

    fn compute_checksum(&self, page_index: usize) -> Checksum {
        Checksum::compute_salted(page_index as u64, &self.as_bytes()[size_of::<Checksum>()..])
    }
}

#[derive(Default)]
pub(super) struct IndexFiles {
    sequence: u64,
    page_counts: [usize; 2],
    /// The pages of each file that are damaged, torn or outdated.
    invalid_pages: [BTreeSet<usize>; 2],
    /// The pages that have had no valid copy since loading. They are not in `invalid_pages`.
    pub(super) quarantined_pages: BTreeSet<usize>,
    /// The pages whose only valid copies were zeros during loading.
    zero_pages: BTreeSet<usize>,
    /// Changes whose save has started and not completed.
    unsaved: Changes,
    next_scrubbed_page: usize,
}

impl IndexFiles {
    /// Returns the slots of all pages, and the sequence number of each page.
    pub(super) fn load_pages(
        &mut self,
        disk: &dyn Disk,
    ) -> Result<(Vec<Slot>, Vec<u64>), StorageError> {
        for (page_count, name) in self.page_counts.iter_mut().zip(CHUNK_INDEX_FILE_NAMES) {
            *page_count = count_blocks(disk, name)? as usize;
        }
        let page_count = self.page_counts[0].max(self.page_counts[1]);
        let mut slots = Vec::with_capacity(page_count * SLOTS_PER_PAGE);
        let (mut sequences, empty_page) = (Vec::new(), Page::new_zeroed());
        for start in (0..page_count).step_by(LOAD_PAGE_COUNT) {
            let pages = start..page_count.min(start + LOAD_PAGE_COUNT);
            let (files, unreadable_pages) = self.read_pages(disk, pages.clone())?;
            for page_index in pages {
                let (copies, current) = decode_copies(&files, start, page_index);
                if let (None, Some(&name)) = (current, unreadable_pages.get(&page_index)) {
                    let (name, block) = (name.to_owned(), page_index as u64);
                    return Err(StorageError::UnreadableBlock { name, block });
                }
                let is_quarantined = current.is_none();
                self.quarantined_pages.extend(is_quarantined.then_some(page_index));
                self.zero_pages
                    .extend(current.filter(|page| !page.is_written()).map(|_| page_index));
                let current = current.unwrap_or(&empty_page);
                for (copy, invalid_pages) in copies.into_iter().zip(&mut self.invalid_pages) {
                    if !is_quarantined && copy.is_none_or(|copy| copy.slots != current.slots) {
                        invalid_pages.insert(page_index);
                    }
                }
                slots.extend_from_slice(&current.slots);
                sequences.push(current.sequence);
                self.sequence = self.sequence.max(current.sequence);
            }
        }
        Ok((slots, sequences))
    }

    pub(super) fn has_all_copies(&self) -> bool {
        self.quarantined_pages.is_empty() && self.invalid_pages.iter().all(BTreeSet::is_empty)
    }

    /// Must precede the first write.
    pub(super) fn quarantine_zero_pages(&mut self, table: &SharedTable) {
        for pages in &mut self.invalid_pages {
            pages.retain(|page_index| !self.zero_pages.contains(page_index));
        }
        table.lock_exclusive().quarantine_pages(&self.zero_pages);
        self.quarantined_pages.append(&mut self.zero_pages);
    }

    /// Replaces the quarantined pages with empty ones. Every needed chunk must be in a saved page.
    pub(super) fn clear_quarantined_pages(
        &mut self,
        disk: &dyn Disk,
        table: &SharedTable,
    ) -> Result<(), StorageError> {
        while let Some(&page_index) = self.quarantined_pages.first() {
            self.restore_page(table, page_index, &Page::new_zeroed());
            self.invalid_pages.iter_mut().for_each(|pages| pages.extend([page_index]));
        }
        self.save_changes(disk, table)
    }

    /// Enters `page` in `table` if page `page_index` is quarantined.
    fn restore_page(&mut self, table: &SharedTable, page_index: usize, page: &Page) {
        if self.quarantined_pages.remove(&page_index) {
            let mut table = table.lock_exclusive();
            table.restore_page(page_index, &page.slots);
            self.sequence = self.sequence.max(page.sequence);
            if self.quarantined_pages.is_empty() {
                table.release_quarantined_blocks();
            }
        }
    }

    /// Makes both files at least `page_count` pages long.
    pub(super) fn extend_files(
        &mut self,
        disk: &dyn Disk,
        page_count: usize,
    ) -> Result<(), StorageError> {
        for (file_page_count, name) in self.page_counts.iter_mut().zip(CHUNK_INDEX_FILE_NAMES) {
            if *file_page_count < page_count {
                create_file(disk, name, page_count as u64)?;
                *file_page_count = page_count;
            }
        }
        Ok(())
    }

    /// Returns whether [`IndexFiles::save_changes`] would free blocks.
    pub(super) fn has_removed_blocks(&self, table: &SharedTable) -> bool {
        !self.unsaved.removed_blocks.is_empty()
            || !table.lock_shared().changes.removed_blocks.is_empty()
    }

    /// Makes all changes of `table` durable, and frees the blocks of removed chunks. May be repeated
    /// after an error.
    pub(super) fn save_changes(
        &mut self,
        disk: &dyn Disk,
        table: &SharedTable,
    ) -> Result<(), StorageError> {
        let mut changes = std::mem::take(&mut table.lock_exclusive().changes);
        self.unsaved.dirty_pages.append(&mut changes.dirty_pages);
        self.unsaved.removed_blocks.append(&mut changes.removed_blocks);
        let page_count = table.lock_shared().count_pages();
        self.extend_files(disk, page_count)?;

        // These writes span no other pages, which may be the only valid copies.
        self.sequence += 1;
        for file_index in 0..2 {
            for pages in group_pages(&self.invalid_pages[file_index], 1) {
                self.write_pages(disk, table, file_index, pages)?;
            }
        }
        self.sequence += 1;
        let max_distance =
            if self.quarantined_pages.is_empty() { MAX_WRITE_BLOCK_COUNT } else { 1 };
        for file_index in 0..2 {
            for pages in group_pages(&self.unsaved.dirty_pages, max_distance) {
                self.write_pages(disk, table, file_index, pages)?;
            }
        }
        for blocks in std::mem::take(&mut self.unsaved).removed_blocks {
            table.lock_exclusive().allocator.free_blocks(blocks);
        }
        Ok(())
    }

    /// Compares the next few pages of both files with `table`, and rewrites those that differ.
    pub(super) fn scrub_pages(
        &mut self,
        disk: &dyn Disk,
        table: &SharedTable,
    ) -> Result<(), StorageError> {
        let page_count = table.lock_shared().count_pages();
        let start = self.next_scrubbed_page;
        let end = page_count.min(start + SCRUB_PAGE_COUNT);
        self.next_scrubbed_page = if end == page_count { 0 } else { end };
        let (files, _) = self.read_pages(disk, start..end)?;
        for page_index in start..end {
            if let (_, Some(page)) = decode_copies(&files, start, page_index)
                && page.is_written()
            {
                self.restore_page(table, page_index, page);
            }
        }
        for (file_index, blocks) in files.iter().enumerate() {
            let table = table.lock_shared();
            for (page_index, block) in (start..).zip(blocks) {
                let is_dirty = table.changes.dirty_pages.contains(&page_index)
                    || self.unsaved.dirty_pages.contains(&page_index);
                let is_valid = Page::decode(block, page_index)
                    .is_some_and(|page| is_dirty || page.slots == table.get_page(page_index));
                if !is_valid && !self.quarantined_pages.contains(&page_index) {
                    self.invalid_pages[file_index].insert(page_index);
                }
            }
        }
        if self.has_all_copies() {
            return Ok(());
        }
        self.save_changes(disk, table)
    }

    /// Returns the blocks of `pages` in each file, as far as the file extends.
    fn read_pages(
        &self,
        disk: &dyn Disk,
        pages: Range<usize>,
    ) -> Result<([Vec<Block>; 2], UnreadablePages), StorageError> {
        let mut unreadable_pages = UnreadablePages::new();
        let mut files = self
            .page_counts
            .map(|count| Block::allocate_zeroed((pages.start..pages.end.min(count)).len()));
        for (blocks, name) in files.iter_mut().zip(CHUNK_INDEX_FILE_NAMES) {
            if !blocks.is_empty() {
                let indexes = read_surviving_blocks(disk, name, pages.start as u64, blocks)?;
                unreadable_pages.extend(indexes.into_iter().map(|index| (index as usize, name)));
            }
        }
        Ok((files, unreadable_pages))
    }

    fn write_pages(
        &mut self,
        disk: &dyn Disk,
        table: &SharedTable,
        file_index: usize,
        pages: Range<usize>,
    ) -> Result<(), StorageError> {
        let mut blocks = Block::allocate_zeroed(pages.len());
        for (page_index, block) in pages.clone().zip(&mut blocks) {
            let page = Page::mut_from_bytes(&mut block.0).expect("a page is a block");
            page.sequence = self.sequence;
            page.slots.copy_from_slice(table.lock_shared().get_page(page_index));
            page.checksum = page.compute_checksum(page_index);
        }
        let name = CHUNK_INDEX_FILE_NAMES[file_index];
        let result = disk.write_blocks(name, pages.start as u64, &blocks);
        let invalid_pages = &mut self.invalid_pages[file_index];
        for page_index in pages {
            match result {
                Ok(()) => invalid_pages.remove(&page_index),
                Err(_) => invalid_pages.insert(page_index),
            };
        }
        result.map_err(StorageError::from_io("write", name))
    }
}

/// Returns the valid copies of page `page_index` in `files`, which begin at page `start`, and the current one.
fn decode_copies(
    files: &[Vec<Block>; 2],
    start: usize,
    page_index: usize,
) -> ([Option<&Page>; 2], Option<&Page>) {
    let copies =
        files.each_ref().map(|blocks| Page::decode(blocks.get(page_index - start)?, page_index));
    (copies, copies.into_iter().flatten().max_by_key(|page| page.sequence))
}

/// Returns ranges, each small enough for one write, that cover `page_indexes`. Indexes share a range
/// only if each is at most `max_distance` from its predecessor.
fn group_pages(page_indexes: &BTreeSet<usize>, max_distance: usize) -> Vec<Range<usize>> {
    let mut groups: Vec<Range<usize>> = Vec::new();
    for &index in page_indexes {
        match groups.last_mut() {
            Some(last)
                if index < last.end + max_distance
                    && index < last.start + MAX_WRITE_BLOCK_COUNT =>
            {
                last.end = index + 1;
            }
            _ => groups.push(index..index + 1),
        }
    }
    groups
}
