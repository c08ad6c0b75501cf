//! Verifies what a read gets from the store, including the absence of a key. Stores need not verify what they read.
//!
//! The hash of a page proves all of its entries, but is too slow for each read. So a verified page is divided into
//! *blocks* of a few entries, whose first keys and checksums stay in memory. A read fetches a whole block and compares its
//! checksum, which also detects damage that is newer than the verification of the page. Blocks are local to a process.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use vsrlog_format::types::Checksum;

use super::changes::Changes;
use super::page::{MergedEntries, iter_page_entries};
use super::version::{Version, get_end_key};
use super::{Entries, StoreSnapshot};

/// The removed keys between its entries count too, because a read must skip them.
const MAX_BLOCK_KEY_COUNT: usize = 16;
/// A larger entry is a block of its own, which a read of another key does not fetch.
const MAX_BLOCK_BYTES: usize = 2 << 10;

struct Block {
    /// Its first key, in [`BlockIndex::keys`].
    key_offset: u32,
    key_size: u32,
    entry_count: u32,
    checksum: u64,
}

impl Block {
    fn get_key_range(&self) -> Range<usize> {
        self.key_offset as usize..self.key_offset as usize + self.key_size as usize
    }
}

/// The blocks of one page, in ascending order.
pub(super) struct BlockIndex {
    keys: Bytes,
    blocks: Box<[Block]>,
}

fn extend_checksum(checksum: u64, key: &[u8], value: &[u8]) -> u64 {
    Checksum::compute_salted(Checksum::compute_salted(checksum, key).to_u64(), value).to_u64()
}

impl BlockIndex {
    /// `page` is a verified encoding, and `changes` are those of its version.
    pub(super) fn new(page: &[u8], changes: &Changes) -> io::Result<Self> {
        let mut entries = iter_page_entries(page).peekable();
        let start = Bytes::copy_from_slice(entries.peek().map_or(&[], |(key, _)| key));
        let end =
            Bytes::copy_from_slice(iter_page_entries(page).last().map_or(&[], |(key, _)| key));
        let mut changes = changes.iter_range(&start, &end)?.peekable();
        let (mut keys, mut blocks) = (Vec::new(), Vec::<Block>::new());
        let (mut key_count, mut size) = (0, 0);
        for (key, value) in entries {
            while let Some(change) =
                changes.next_if(|change| !matches!(change, Ok((other, _)) if other[..] >= *key))
            {
                key_count += usize::from(change?.1.is_none());
            }
            (key_count, size) = (key_count + 1, size + key.len() + value.len());
            let has_space = key_count <= MAX_BLOCK_KEY_COUNT && size <= MAX_BLOCK_BYTES;
            // The first byte of a key is the id of its table.
            match blocks
                .last_mut()
                .filter(|block| has_space && keys[block.key_offset as usize] == key[0])
            {
                Some(block) => {
                    block.entry_count += 1;
                    block.checksum = extend_checksum(block.checksum, key, value);
                }
                None => {
                    blocks.push(Block {
                        key_offset: keys.len() as u32,
                        key_size: key.len() as u32,
                        entry_count: 1,
                        checksum: extend_checksum(0, key, value),
                    });
                    keys.extend_from_slice(key);
                    (key_count, size) = (1, key.len() + value.len());
                }
            }
        }
        Ok(Self { keys: keys.into_boxed_slice().into(), blocks: blocks.into() })
    }

    /// Returns the indexes of the blocks that may have an entry from `start` on and before `end`.
    fn find_blocks(&self, start: &[u8], end: &[u8]) -> Range<usize> {
        let get_key = |block: &Block| &self.keys[block.get_key_range()];
        let next_index = self.blocks.partition_point(|block| get_key(block) <= start);
        let previous = self.blocks[..next_index].last();
        let overlaps =
            previous.is_some_and(|block| block.entry_count > 1 || get_key(block) == start);
        next_index - usize::from(overlaps)
            ..self.blocks.partition_point(|block| get_key(block) < end)
    }
}

impl Version {
    /// The first call for a page that this process has not written reads and hashes it.
    fn load_block_index(&self, page_index: usize) -> io::Result<&BlockIndex> {
        let cell = &self.pages[page_index].block_index;
        if let Some(index) = cell.get() {
            return Ok(index);
        }
        let bytes = self.read_page(&*self.snapshot, &[&self.changes], page_index)?;
        let index = BlockIndex::new(&bytes, &self.changes)?;
        Ok(cell.get_or_init(|| index))
    }

    /// Returns the verified entries of a block.
    fn read_block(&self, page_index: usize, block_index: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let BlockIndex { keys, blocks } = self.load_block_index(page_index)?;
        let block = &blocks[block_index];
        let start = keys.slice(block.get_key_range());
        let end = (blocks.get(block_index + 1)).map_or_else(
            || get_end_key(&self.pages, page_index),
            |next| keys.slice(next.get_key_range()),
        );
        let read_entries = || {
            let mut source = MergedEntries::new(&*self.snapshot, &[&self.changes], &start, &end)?;
            let (mut entries, mut checksum) = (Vec::with_capacity(block.entry_count as usize), 0);
            while entries.len() < block.entry_count as usize
                && let Some((key, value)) = source.take_entry()?
            {
                if let Some(value) = value {
                    checksum = extend_checksum(checksum, &key, &value);
                    entries.push((key, value));
                }
            }
            Ok((checksum == block.checksum).then_some(entries))
        };
        self.store.require_intact(&start, read_entries())
    }
}

/// The verified state.
impl StoreSnapshot for Version {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if let Some(value) = self.changes.find_change(key)? {
            return Ok(value);
        }
        let entry = self.iter_entries(key, &[key, &[0]].concat())?.next().transpose()?;
        Ok(entry.map(|(_, value)| value))
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        Ok(Box::new(VerifiedEntries {
            version: self,
            keys: start.to_vec()..end.to_vec(),
            next_page_index: self.pages.partition_point(|page| page.first_key <= start) - 1,
            block_indexes: 0..0,
            entries: Vec::new().into_iter(),
        }))
    }
}

struct VerifiedEntries<'a> {
    version: &'a Version,
    keys: Range<Vec<u8>>,
    next_page_index: usize,
    /// The remaining ones of the previous page.
    block_indexes: Range<usize>,
    /// The remaining ones of the previous block.
    entries: std::vec::IntoIter<(Bytes, Bytes)>,
}

impl VerifiedEntries<'_> {
    fn take_entry(&mut self) -> io::Result<Option<(Bytes, Bytes)>> {
        let Self { version, keys, next_page_index, block_indexes, entries } = self;
        loop {
            if let Some(entry) = entries.find(|(key, _)| *key >= keys.start) {
                return Ok((entry.0 < keys.end).then_some(entry));
            } else if let Some(block_index) = block_indexes.next() {
                *entries = version.read_block(*next_page_index - 1, block_index)?.into_iter();
            } else if version
                .pages
                .get(*next_page_index)
                .is_some_and(|page| page.first_key < keys.end)
            {
                *block_indexes =
                    version.load_block_index(*next_page_index)?.find_blocks(&keys.start, &keys.end);
                *next_page_index += 1;
            } else {
                return Ok(None);
            }
        }
    }
}

impl Iterator for VerifiedEntries<'_> {
    type Item = io::Result<(Bytes, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_entry().transpose()
    }
}
