//! The history behaves as an ordered map, and writes to it read only resident segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::prelude::*;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, ChunkId};
use vsrlog_checkpoint::checkpoint::{MAX_CHUNK_SIZE, MemoryChunkStore};
use vsrlog_checkpoint::history_store::{History, HistoryLimits, SegmentId};

const TINY_LIMITS: HistoryLimits =
    HistoryLimits { segment_bytes: 300, node_item_count: 3, root_item_count: 4 };

type Model = BTreeMap<u128, (u64, Vec<u8>)>;

#[derive(Clone, Debug)]
struct Changes {
    /// The key, the age of the stamp and the content.
    chunks: Vec<(u128, u64, Vec<u8>)>,
    released_age: Option<u64>,
    deleted_age: Option<u64>,
}

fn generate_key() -> impl Strategy<Value = u128> {
    prop_oneof![9 => 0..200u128, 1 => u128::MAX - 2..=u128::MAX]
}

fn generate_changes() -> impl Strategy<Value = Changes> {
    let chunk = (generate_key(), 0..3u64, prop::collection::vec(any::<u8>(), 0..3));
    let ages = (prop::option::of(0..8u64), prop::option::weighted(0.2, 0..20u64));
    (prop::collection::vec(chunk, 0..12), ages).prop_map(|(chunks, (released_age, deleted_age))| {
        Changes { chunks, released_age, deleted_age }
    })
}

/// Returns the checkpoint `root` in a store without the segments that `history` does not list.
fn open_with_only(store: &MemoryChunkStore, root: ChunkId, history: &History) -> Checkpoint {
    let listed: BTreeSet<_> = history.iter_segments(0).map(Result::unwrap).collect();
    let copy = MemoryChunkStore::default();
    *copy.lock_chunks() = store.lock_chunks().clone();
    (copy.lock_chunks())
        .retain(|&id, _| SegmentId::from_chunk_id(id).is_none_or(|id| listed.contains(&id)));
    Checkpoint::open(Arc::new(copy), root).unwrap()
}

fn check_history(history: &History, model: &Model, lowest_stamp: u64, keys: (u128, u128)) {
    for keys in [0..=u128::MAX, keys.0..=keys.1] {
        let mut expected: Vec<_> = model.clone().into_iter().collect();
        expected.retain(|(key, (stamp, _))| keys.contains(key) && *stamp >= lowest_stamp);
        let chunks: Vec<_> = history.iter_chunks(keys.clone()).map(Result::unwrap).collect();
        let actual: Vec<_> = (chunks.iter())
            .map(|chunk| {
                (chunk.get_key(), (chunk.get_stamp(), history.read_chunk(chunk).unwrap().to_vec()))
            })
            .collect();
        assert_eq!(actual, expected);
        let backward = history.iter_chunks_backward(keys).map(Result::unwrap);
        assert!(backward.eq(chunks.into_iter().rev()));
    }
}

fn write_changes(previous: &Checkpoint, changes: &Changes, time: u64) -> (Checkpoint, ChunkId) {
    let mut writer = CheckpointWriter::new(previous);
    writer.set_history_limits(TINY_LIMITS);
    for (key, age, bytes) in &changes.chunks {
        writer.write_history_chunk(*key, time - age, bytes).unwrap();
    }
    writer.release_history_before(changes.released_age.map_or(0, |age| time - age));
    writer.delete_history_before(changes.deleted_age.map_or(0, |age| time - age));
    writer.finish_checkpoint().unwrap()
}

proptest! {
    #[test]
    fn history_equals_a_map_and_needs_only_its_listed_segments(
        steps in prop::collection::vec(generate_changes(), 1..30),
        keys in (generate_key(), generate_key()),
    ) {
        let store = Arc::new(MemoryChunkStore::default());
        let (mut checkpoint, mut resident) =
            (Checkpoint::new(store.clone()), Checkpoint::new(store.clone()));
        let (mut model, mut released_stamp, mut deleted_stamp) = (Model::new(), 0, 0);
        for (time, changes) in (20..).zip(&steps) {
            let root;
            (checkpoint, root) = write_changes(&checkpoint, changes, time);
            prop_assert_eq!(write_changes(&resident, changes, time).1, root);

            let chunks = changes.chunks.iter();
            model.extend(chunks.map(|(key, age, bytes)| (*key, (time - age, bytes.clone()))));
            deleted_stamp = deleted_stamp.max(changes.deleted_age.map_or(0, |age| time - age));
            released_stamp = released_stamp.max(changes.released_age.map_or(0, |age| time - age));
            let whole = open_with_only(&store, root, &checkpoint.get_history());
            check_history(&whole.get_history(), &model, deleted_stamp, keys);
            resident = open_with_only(&store, root, &checkpoint.get_resident_history());
            let lowest_stamp = released_stamp.max(deleted_stamp);
            check_history(&resident.get_resident_history(), &model, lowest_stamp, keys);
        }
    }
}

#[test]
fn root_and_index_overhead_stay_bounded_while_several_prefixes_grow() {
    for released_stamp in [0, u64::MAX] {
        let store = Arc::new(MemoryChunkStore::default());
        let mut checkpoint = Checkpoint::new(store.clone());
        for time in 0..1_000u64 {
            let mut writer = CheckpointWriter::new(&checkpoint);
            for (prefix, index) in (0..3).flat_map(|prefix| (0..100).map(move |i| (prefix, i))) {
                let key = prefix << 64 | u128::from(time * 100 + index);
                writer.write_history_chunk(key, time, &[1]).unwrap();
            }
            writer.release_history_before(released_stamp);
            let root;
            (checkpoint, root) = writer.finish_checkpoint().unwrap();
            assert!(root.size < 128 << 10, "the root has {} bytes at time {time}", root.size);
        }
        let history = checkpoint.get_history();
        assert_eq!(history.iter_chunks(0..=u128::MAX).map(Result::unwrap).count(), 300_000);
        let total_bytes: usize = history.iter_segments(0).map(|id| id.unwrap().size).sum();
        assert!(total_bytes < 300_000 * 80, "the segments have {total_bytes} bytes");
    }
}

#[test]
fn oversized_chunk_and_range_outside_a_chunk_are_fatal() {
    let previous = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let mut writer = CheckpointWriter::new(&previous);
    let result = writer.write_history_chunk(1, 0, &vec![0; MAX_CHUNK_SIZE + 1]);
    assert!(matches!(result, Err(CheckpointError::Fatal(_))));
    writer.write_history_chunk(1, 0, b"abc").unwrap();
    writer.write_history_chunk(2, 0, b"def").unwrap();
    let history = writer.finish_checkpoint().unwrap().0.get_history();
    let chunk = history.find_chunk(1).unwrap().unwrap();
    assert_eq!(history.read_ranges(&[(chunk, 1..3)]).unwrap(), [&b"bc"[..]]);
    assert!(matches!(history.read_ranges(&[(chunk, 1..4)]), Err(CheckpointError::Fatal(_))));
    assert_eq!(history.find_chunk(3), Ok(None));
}
