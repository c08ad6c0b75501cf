//! The chunk store.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use vsrlog_checkpoint::checkpoint::{
    CheckpointError, ChunkId, ChunkStore, MAX_CHUNK_SIZE, MirroredChunkStore,
};
use vsrlog_storage::memory_disk::{FaultProbabilities, MemoryDisk, WriteFault};
use vsrlog_storage::{CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, DiskChunkStore};

use crate::fixture::*;

/// The bytes of content in one block.
const PAYLOAD_SIZE: usize = 4080;

fn write_chunk(store: &DiskChunkStore, seed: u64, size: usize) -> Result<ChunkId, CheckpointError> {
    let bytes = create_bytes(seed, size);
    let id = ChunkId::compute(&bytes);
    store.write_chunk(id, &bytes).map(|()| id)
}

/// Returns the chunks of `ids` that are unavailable, and asserts that the others are intact.
pub(crate) fn list_unavailable(store: &DiskChunkStore, ids: &[ChunkId]) -> Vec<ChunkId> {
    let is_unavailable = |id: &ChunkId| {
        let result = store.read_chunk(*id).map(|bytes| ChunkId::compute(&bytes));
        assert!(
            result == Ok(*id) || result == Err(CheckpointError::Unavailable(*id)),
            "{result:?}"
        );
        assert_eq!(store.contains_chunk(*id), result.is_ok());
        result.is_err()
    };
    ids.iter().copied().filter(is_unavailable).collect()
}

fn get_chunk_size(seed: u64) -> usize {
    if seed.is_multiple_of(30) { 10_000 } else { 100 }
}

/// Synced chunks that fill more than one page of the index. The index in the result is the seed.
fn create_store() -> (Fixture, Vec<ChunkId>) {
    let fixture = Fixture::new(create_options());
    let store = &fixture.storage.chunks;
    let ids =
        (0..100).map(|seed| write_chunk(store, seed, get_chunk_size(seed)).unwrap()).collect();
    store.sync_chunks().unwrap();
    (fixture, ids)
}

#[test]
fn ranges_at_block_boundaries_read_only_their_blocks() {
    let mut fixture = Fixture::new(create_options());
    let disk = ObservedDisk::attach_to(&mut fixture);
    let store = &fixture.storage.chunks;
    for size in [0, 1, PAYLOAD_SIZE, PAYLOAD_SIZE + 1, 64 * PAYLOAD_SIZE, MAX_CHUNK_SIZE] {
        let (id, bytes) = (write_chunk(store, 1, size).unwrap(), create_bytes(1, size));
        let offsets = [0, 1, PAYLOAD_SIZE - 1, PAYLOAD_SIZE, PAYLOAD_SIZE + 1, size];
        for (start, end) in offsets.into_iter().flat_map(|start| offsets.map(|end| (start, end))) {
            if start <= end && end <= size {
                disk.take_reads();
                assert_eq!(store.read_ranges(&[(id, start..end)]).unwrap(), [&bytes[start..end]]);
                let block_count = (end.div_ceil(PAYLOAD_SIZE) - start / PAYLOAD_SIZE).max(1);
                assert_eq!(disk.take_reads(), [(CHUNK_FILE_NAME.to_owned(), block_count)]);
            }
        }
    }
    assert_eq!(disk.take_writes().into_iter().max(), Some(64));
}

#[test]
fn opening_reads_no_content_and_repeated_calls_write_nothing() {
    let (mut fixture, ids) = create_store();
    let disk = ObservedDisk::attach_to(&mut fixture);
    assert!(disk.take_reads().iter().all(|(name, _)| name != CHUNK_FILE_NAME));
    assert_eq!(disk.take_writes().len(), 2, "only the superblock is written");
    let store = &fixture.storage.chunks;
    write_chunk(store, 1, get_chunk_size(1)).unwrap();
    store.retain_chunks(&ids.iter().copied().collect()).unwrap();
    store.sync_chunks().unwrap();
    assert_eq!(disk.take_writes(), []);
    assert_eq!(list_unavailable(store, &ids), []);
}

#[test]
fn invalid_sizes_and_ranges_are_errors() {
    let (fixture, ids) = create_store();
    let store = &fixture.storage.chunks;
    for result in [
        store.write_chunk(ids[1], &[0; 99]),
        store.write_chunk(ChunkId::default(), &[]),
        write_chunk(store, 1, MAX_CHUNK_SIZE + 1).map(drop),
        store.read_ranges(&[(ids[1], 0..101)]).map(drop),
    ] {
        assert!(matches!(result, Err(CheckpointError::Fatal(_))));
    }
}

#[test]
fn freed_space_is_reused_for_chunks_of_any_size() {
    let fixture = Fixture::new(create_options());
    let (store, mut rng) = (&fixture.storage.chunks, fastrand::Rng::with_seed(1));
    let (mut ids, mut max_size) = (Vec::new(), 0);
    for _ in 0..100 {
        while ids.len() < 100 {
            ids.push(write_chunk(store, rng.u64(..), rng.usize(8..100_000)).unwrap());
        }
        max_size = max_size.max(ids.iter().map(|id| id.size).sum());
        ids.retain(|_| rng.u8(..4) > 0);
        store.retain_chunks(&ids.iter().copied().collect()).unwrap();
    }
    assert_eq!(list_unavailable(store, &ids), []);
    assert!(fixture.disk.count_used_bytes() < max_size * 5 / 4);
}

#[test]
fn retain_examines_more_chunks_than_one_batch() {
    let mut fixture = Fixture::new(create_options());
    let store = &fixture.storage.chunks;
    let ids: Vec<ChunkId> = (0..7000).map(|seed| write_chunk(store, seed, 8).unwrap()).collect();
    let retained: BTreeSet<ChunkId> = ids.into_iter().step_by(3).collect();
    store.retain_chunks(&retained).unwrap();
    fixture.restart_storage();
    assert_eq!(fixture.storage.chunks.list_chunks(), Vec::from_iter(retained));
}

#[test]
fn full_disk_refuses_new_chunks_but_allows_sync_repair_and_collection() {
    let (mut fixture, mut ids) = create_store();
    fixture.disk.set_capacity(fixture.disk.count_used_bytes() + 10_000);
    let store = &fixture.storage.chunks;
    ids.extend((1000..).map_while(|seed| write_chunk(store, seed, 100).ok()));
    assert_eq!(write_chunk(store, 0, 100), Err(CheckpointError::DiskFull));
    store.sync_chunks().unwrap();

    fixture.disk.corrupt_block(CHUNK_FILE_NAME, store.locate_chunk(ids[0])[1]);
    assert_eq!(list_unavailable(store, &ids), [ids[0]]);
    write_chunk(store, 0, get_chunk_size(0)).unwrap();

    ids.truncate(50);
    store.retain_chunks(&ids.iter().copied().collect()).unwrap();
    ids.push(write_chunk(store, 0, 50_000).unwrap());
    store.sync_chunks().unwrap();
    fixture.restart_storage();
    assert_eq!(list_unavailable(&fixture.storage.chunks, &ids), []);
}

#[test]
fn s2_damage_of_every_block_loses_at_most_the_chunk_in_it() {
    let (original, ids) = create_store();
    let mut repair_count = 0;
    for (name, block) in original.disk.list_used_blocks() {
        for damage in [MemoryDisk::corrupt_block, MemoryDisk::mark_unreadable] {
            let disk = MemoryDisk::clone(&original.disk);
            damage(&disk, &name, block);
            let mut fixture = original.open_copy(disk);
            let store = &fixture.storage.chunks;
            let is_in_block = |id: &ChunkId| store.locate_chunk(*id).contains(&block);
            let seed = ids.iter().position(is_in_block).filter(|_| name == CHUNK_FILE_NAME);
            assert_eq!(list_unavailable(store, &ids), Vec::from_iter(seed.map(|seed| ids[seed])));
            if let Some(seed) = seed {
                write_chunk(store, seed as u64, get_chunk_size(seed as u64)).unwrap();
                store.sync_chunks().unwrap();
                repair_count += 1;
            }
            fixture.restart_storage();
            assert_eq!(list_unavailable(&fixture.storage.chunks, &ids), []);
        }
    }
    assert_eq!(repair_count, 2 * 108);
}

#[test]
fn s6_opening_and_scrubbing_restore_either_index_file() {
    let (mut fixture, ids) = create_store();
    for name in CHUNK_INDEX_FILE_NAMES.repeat(2) {
        fixture.disk.remove_file(name);
        fixture.restart_storage();
    }
    for name in CHUNK_INDEX_FILE_NAMES {
        fixture.disk.corrupt_block(name, 0);
        fixture.disk.mark_unreadable(name, 1);
    }
    fixture.storage.scrubber.run_step().unwrap();
    fixture.restart_storage();
    assert_eq!(list_unavailable(&fixture.storage.chunks, &ids), []);
}

#[test]
fn s6_lost_page_or_short_content_loses_only_its_chunks() {
    let (mut fixture, ids) = create_store();
    CHUNK_INDEX_FILE_NAMES.into_iter().for_each(|name| fixture.disk.corrupt_block(name, 1));
    fixture.restart_storage();
    assert_eq!(list_unavailable(&fixture.storage.chunks, &ids), ids[84..]);
    fixture.disk.truncate_file(CHUNK_FILE_NAME, fixture.storage.chunks.locate_chunk(ids[30])[1]);
    fixture.restart_storage();
    assert_eq!(fixture.storage.chunks.list_chunks().len(), 30);
    assert_eq!(list_unavailable(&fixture.storage.chunks, &ids), ids[30..]);
}

#[test]
fn lost_write_does_not_expose_the_previous_chunk() {
    let (fixture, _) = create_store();
    let store = &fixture.storage.chunks;
    store.retain_chunks(&BTreeSet::new()).unwrap();
    fixture.disk.schedule_write_fault(0, WriteFault::Lost);
    let id = write_chunk(store, 1000, get_chunk_size(0)).unwrap();
    assert_eq!(list_unavailable(store, &[id]), [id]);
}

#[test]
fn mirrored_chunk_counts_as_stored_only_after_an_intact_rewrite() {
    let (fixture, _) = create_store();
    let store = MirroredChunkStore::new(fixture.storage.chunks.clone(), u64::MAX, drop);
    let id = ChunkId::compute(b"content");
    fixture
        .disk
        .set_fault_probabilities(FaultProbabilities { lost_write: 1.0, ..Default::default() });
    store.write_chunk(id, b"content").unwrap();

    for is_stored in [false, true] {
        assert_eq!(store.read_chunk(id).unwrap(), "content");
        assert_eq!(store.contains_chunk(id), is_stored);
        fixture.disk.set_fault_probabilities(FaultProbabilities::default());
    }
}

#[test]
fn s7_power_loss_at_every_disk_operation_keeps_synced_chunks_and_lists_no_damaged_one() {
    let (original, ids) = create_store();
    let retained: Vec<ChunkId> = ids.iter().copied().skip(1).step_by(2).collect();
    let mut crash_count = 0;
    for seed in 0..10 {
        for operation_count in 0.. {
            let mut fixture = original.open_copy(MemoryDisk::clone(&original.disk));
            fixture.disk.set_seed(seed << 16 | operation_count);
            fixture.disk.schedule_power_loss(operation_count);
            let (store, mut synced) = (&fixture.storage.chunks, retained.clone());
            let result = [100, 300_000, 9000].into_iter().try_for_each(|size| {
                store.retain_chunks(&synced.iter().copied().collect())?;
                write_chunk(store, 1000, size)?;
                let id = write_chunk(store, 1001, size)?;
                store.sync_chunks().map(|()| synced.push(id))
            });
            fixture.restart_storage();
            let store = &fixture.storage.chunks;
            assert_eq!(list_unavailable(store, &[synced, store.list_chunks()].concat()), []);
            if result.is_ok() {
                break;
            }
            crash_count += 1;
        }
    }
    assert!(crash_count > 10 * 20);
}

#[test]
fn read_that_races_with_reuse_returns_the_new_copy_or_nothing() {
    for is_rewritten in [false, true] {
        let (mut fixture, ids) = create_store();
        let disk = ObservedDisk::attach_to(&mut fixture);
        let store = fixture.storage.chunks.clone();
        *disk.before_read.lock().unwrap() = Some(Box::new(move || {
            store.retain_chunks(&BTreeSet::new()).unwrap();
            write_chunk(&store, 1000, 50_000).unwrap();
            if is_rewritten {
                write_chunk(&store, 1, get_chunk_size(1)).unwrap();
            }
        }));
        assert_eq!(list_unavailable(&fixture.storage.chunks, &ids[1..2]).is_empty(), is_rewritten);
    }
}

#[test]
fn concurrent_calls_never_affect_retained_chunks() {
    let (mut fixture, ids) = create_store();
    let (store, is_done) = (&fixture.storage.chunks, AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                store.retain_chunks(&ids.iter().copied().collect()).unwrap();
            }
        });
        let run_writer = || {
            for seed in 0..2000 {
                let id = write_chunk(store, 1000 + seed % 150, 9000).unwrap();
                let result = store.read_chunk(id).map(|bytes| ChunkId::compute(&bytes));
                assert!(result == Ok(id) || result == Err(CheckpointError::Unavailable(id)));
                assert_eq!(list_unavailable(store, &ids[seed as usize % 100..][..1]), []);
                store.sync_chunks().unwrap();
            }
        };
        let results = [(); 3].map(|()| scope.spawn(run_writer)).map(|thread| thread.join());
        is_done.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    fixture.restart_storage();
    let store = &fixture.storage.chunks;
    assert_eq!(list_unavailable(store, &[ids, store.list_chunks()].concat()), []);
}
