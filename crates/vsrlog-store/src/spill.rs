//! Sorted runs of changes in temporary files. The log makes their changes durable, so they are never synced.

use std::io;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::SpillFile;
use vsrlog_format::types::Checksum;

use super::page::{Change, encode_entry, take_entry};

/// A larger entry is a block of its own, which a read of another key does not fetch.
const BLOCK_BYTES: usize = 16 << 10;

struct RunBlock {
    first_key: Box<[u8]>,
    last_key: Box<[u8]>,
    offset: u64,
    size: usize,
    checksum: Checksum,
}

/// Changes in ascending order. The keys and the checksum of each block stay in memory.
pub(super) struct SpilledRun {
    file: Box<dyn SpillFile>,
    blocks: Vec<RunBlock>,
}

impl SpilledRun {
    pub(super) fn write_changes(
        mut file: Box<dyn SpillFile>,
        changes: impl Iterator<Item = io::Result<Change>>,
    ) -> io::Result<Self> {
        let (mut changes, mut blocks, mut offset) = (changes.peekable(), Vec::new(), 0);
        while let Some((first_key, value)) = changes.next().transpose()? {
            let (mut bytes, mut last_key) = (Vec::with_capacity(BLOCK_BYTES), first_key.clone());
            encode_entry(&first_key, value.as_deref(), &mut bytes);
            while let Some(Ok((key, value))) = changes.peek()
                && bytes.len() + key.len() + value.as_ref().map_or(0, Bytes::len) <= BLOCK_BYTES
            {
                encode_entry(key, value.as_deref(), &mut bytes);
                last_key = key.clone();
                changes.next();
            }
            file.append_bytes(&bytes)?;
            blocks.push(RunBlock {
                first_key: first_key[..].into(),
                last_key: last_key[..].into(),
                offset,
                size: bytes.len(),
                checksum: Checksum::compute(&bytes),
            });
            offset += bytes.len() as u64;
        }
        Ok(Self { file, blocks })
    }

    /// Iterates over the changes from `start` on and before `end`. It reads only the blocks that may have one.
    pub(super) fn iter_changes(
        &self,
        start: Bytes,
        end: Bytes,
    ) -> impl Iterator<Item = io::Result<Change>> {
        let first_index = self.blocks.partition_point(|block| *block.last_key < *start);
        let (mut blocks, mut bytes) = (self.blocks[first_index..].iter(), Bytes::new());
        let mut take_change = move || loop {
            if bytes.is_empty() {
                match blocks.next().filter(|block| *block.first_key < *end) {
                    Some(block) => bytes = self.read_block(block)?,
                    None => return Ok(None),
                }
            }
            let change = take_entry(&mut bytes)?;
            if change.0 >= start {
                return Ok((change.0 < end).then_some(change));
            }
        };
        std::iter::from_fn(move || take_change().transpose())
    }

    fn read_block(&self, block: &RunBlock) -> io::Result<Bytes> {
        let mut bytes = vec![0; block.size];
        self.file.read_bytes(block.offset, &mut bytes)?;
        if Checksum::compute(&bytes) != block.checksum {
            let message = format!("checksum mismatch at offset {} of a spill file", block.offset);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(bytes.into())
    }
}
