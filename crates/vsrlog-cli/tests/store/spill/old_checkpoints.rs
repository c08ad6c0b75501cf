//! Checkpoints that a peer or a backup keeps while later ones replace their pages.

use std::io;
use std::sync::Arc;

use vsrlog::chunks::{ChunkId, ChunkStore};
use vsrlog::store::Stored;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, OpNumber, StateMachine, Timestamp,
    encode_input,
};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};
use vsrlog_store::SpillFile;

use crate::map::{Change, Map};

const KEY_COUNT: u32 = 200;
const VALUE_SIZE: u32 = 15_000;
const STATE_BYTES: u64 = (KEY_COUNT * VALUE_SIZE) as u64;

/// Takes 40 checkpoints, each of which rewrites half of the values, and frees none. Checks that the store stays small.
/// Returns the result of reading each page of each checkpoint.
fn overwrite_state(
    create_page_file: fn() -> io::Result<Box<dyn SpillFile>>,
) -> Vec<Vec<Result<(), CheckpointError>>> {
    let directory = tempfile::tempdir().unwrap();
    let (path, disk) = (directory.path().to_owned(), Arc::new(MemoryChunkStore::default()));
    let chunks = ExternalChunkStore::new(disk, move |open_store, _| open_store(&path));
    let chunks = Arc::new(chunks.with_page_files(create_page_file));
    let (mut map, mut checkpoint) = (Stored::<Map>::default(), Checkpoint::new(chunks.clone()));
    let mut page_ids = Vec::new();
    for round in 0..40 {
        let (first_key, key_count) = (round % 2 * KEY_COUNT / 2, KEY_COUNT as u8 / 2);
        let suffix = Some(("x".to_owned(), if round < 2 { VALUE_SIZE } else { 1 }));
        let context = ApplyContext::new(OpNumber(u64::from(round) + 1), Timestamp(0));
        map.apply(&context, &encode_input(&Change { first_key, key_count, suffix }).unwrap());
        let mut writer = CheckpointWriter::new(&checkpoint);
        map.capture().write_to(&mut writer).unwrap();
        checkpoint = writer.finish_checkpoint().unwrap().0;
        map.finish_checkpoint();
        page_ids.push(Vec::from_iter(checkpoint.get_manifest().iter_external_chunks()));
    }
    let file_size = directory.path().join("state.redb").metadata().unwrap().len();
    assert!(file_size < 12 * STATE_BYTES, "the store has {file_size} bytes");
    let read_page = |id| chunks.read_chunk(id).map(|page| assert_eq!(ChunkId::compute(&page), id));
    page_ids.into_iter().map(|ids| ids.into_iter().map(read_page).collect()).collect()
}

#[test]
fn old_checkpoints_stay_readable_and_do_not_grow_the_store() {
    let results = overwrite_state(|| Ok(Box::new(Vec::new())));
    assert!(results.iter().all(|pages| !pages.is_empty() && pages.iter().all(Result::is_ok)));
}

struct FullFile;

impl SpillFile for FullFile {
    fn append_bytes(&mut self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn read_bytes(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        unreachable!("the file is empty")
    }
}

#[test]
fn lack_of_space_costs_only_the_pages_of_old_checkpoints() {
    let results = overwrite_state(|| Ok(Box::new(FullFile)));
    assert!(results[0].iter().all(|page| matches!(page, Err(CheckpointError::Unavailable(_)))));
    assert!(results[36..].iter().flatten().all(Result::is_ok));
}
