//! The chunks of a wrapper beside those of an embedded store.

use std::sync::Arc;

use vsrlog::store::{MemoryStore, Stored};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, StateMachine};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};

use crate::map::Map;

const CONTENT: &[u8] = b"a wrapper's setting";

pub(crate) fn create_empty_checkpoint() -> Checkpoint {
    let (disk, store) = (Arc::new(MemoryChunkStore::default()), Arc::new(MemoryStore::default()));
    Checkpoint::new(Arc::new(ExternalChunkStore::new(disk, move |_, _| Ok(store.clone()))))
}

/// Writes the checkpoint after `previous`, with a chunk at `first_key` before the store's, and one at `last_key` after them.
pub(crate) fn write_checkpoint(
    map: &mut impl StateMachine,
    previous: &Checkpoint,
    [first_key, last_key]: [Option<u128>; 2],
) -> Result<Checkpoint, CheckpointError> {
    let mut writer = CheckpointWriter::new(previous);
    first_key.map(|key| writer.write_chunk(key, CONTENT)).transpose()?;
    map.capture().write_to(&mut writer)?;
    last_key.map(|key| writer.write_chunk(key, CONTENT)).transpose()?;
    let (checkpoint, _) = writer.finish_checkpoint()?;
    map.finish_checkpoint();
    Ok(checkpoint)
}

#[test]
fn later_checkpoints_keep_the_chunks_of_a_wrapper() {
    for keys in [[1, u128::MAX], [3 << 64, u128::from(u64::MAX)]] {
        let mut map = Stored::<Map>::default();
        let first = write_checkpoint(&mut map, &create_empty_checkpoint(), keys.map(Some)).unwrap();
        let second = write_checkpoint(&mut map, &first, [None; 2]).unwrap();
        assert_eq!(keys.map(|key| second.read_chunk(key).unwrap()), [CONTENT; 2]);
        Stored::<Map>::default().restore(&second).unwrap();
    }
}

#[test]
fn chunk_of_a_wrapper_under_a_key_of_the_store_fails_the_checkpoint() {
    for key in [0, 1 << 64, (2 << 64) + 7] {
        for keys in [[Some(key), None], [None, Some(key)]] {
            let result =
                write_checkpoint(&mut Stored::<Map>::default(), &create_empty_checkpoint(), keys);
            let message = result.err().expect("the checkpoint must fail").to_string();
            assert!(message.contains(&format!("{key:#x}")), "{message}");
        }
    }
}
