//! The manifest of a checkpoint.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore, MAX_CHUNK_SIZE, Manifest,
    MemoryChunkStore,
};

use crate::input::Input;
use crate::limit_allocation;

/// The root of a valid manifest, its content, and the content of its only page.
static ORIGINAL: LazyLock<(ChunkId, [Bytes; 2])> = LazyLock::new(|| {
    let store = Arc::new(MemoryChunkStore::default());
    let previous = Checkpoint::new(store.clone());
    let mut writer = CheckpointWriter::new(&previous);
    writer
        .write_value_with_comparison(
            &"value".to_owned(),
            vsrlog_checkpoint::checkpoint::StateComparison::UnorderedValue,
        )
        .unwrap();
    [0, 1, u128::MAX].into_iter().for_each(|key| writer.write_chunk(key, b"chunk").unwrap());
    let (checkpoint, root) = writer.finish_checkpoint().unwrap();
    let page = checkpoint.get_manifest().iter_chunks().next().unwrap();
    (root, [root, page].map(|id| store.read_chunk(id).unwrap()))
});

/// Returns chunks without checking their hashes: the root, and one page for any other id.
struct UncheckedStore([Bytes; 2]);

impl ChunkStore for UncheckedStore {
    fn contains_chunk(&self, _: ChunkId) -> bool {
        true
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        Ok(ranges.iter().map(|(id, _)| self.0[usize::from(*id != ORIGINAL.0)].clone()).collect())
    }

    fn write_chunk(&self, _: ChunkId, _: &[u8]) -> Result<(), CheckpointError> {
        Err(CheckpointError::DiskFull)
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    fn retain_chunks(&self, _: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        Ok(())
    }
}

/// Loads a manifest whose root and page are patched and extended. One that is accepted must name only
/// chunks of a possible size, because a replica adds up and requests those sizes.
pub fn check_manifest(input: &[u8]) -> bool {
    let max_bytes = (2 << 20) + 64 * input.len();
    let mut input = Input(input);
    let store = UncheckedStore(ORIGINAL.1.each_ref().map(|original| {
        let mut bytes = [original, input.take_slice()].concat();
        (0..input.take_index(4)).for_each(|_| input.patch_bytes(&mut bytes));
        bytes.into()
    }));
    let result = limit_allocation(max_bytes, || Manifest::load_from(&store, ORIGINAL.0));
    let Ok(manifest) = result else { return false };
    assert!(manifest.iter_chunks().all(|id| id.size <= MAX_CHUNK_SIZE as u64), "{manifest:?}");
    true
}
