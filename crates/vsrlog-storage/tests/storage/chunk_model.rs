//! Seeded comparison of the chunk store with a set, under power losses at random disk operations.

use std::collections::BTreeSet;

use fastrand::Rng;
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId, ChunkStore};
use vsrlog_storage::memory_disk::{FaultProbabilities, MemoryDisk, WriteFault};
use vsrlog_storage::{CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, Disk, Storage};

use crate::chunks::list_unavailable;
use crate::fixture::*;
use crate::model::open_with_crashes;

#[derive(Default)]
struct Model {
    written: BTreeSet<ChunkId>,
    synced: BTreeSet<ChunkId>,
}

impl Model {
    fn run_step(
        &mut self,
        storage: &mut Storage,
        disk: &MemoryDisk,
        rng: &mut Rng,
    ) -> Result<(), CheckpointError> {
        let store = &storage.chunks;
        match rng.u8(..10) {
            0..5 => {
                for _ in 0..rng.usize(1..20) {
                    // Few contents, so that freed chunks are written again.
                    let seed = rng.u64(..400);
                    let size = if seed.is_multiple_of(10) { seed * seed * 2 } else { seed };
                    let bytes = create_bytes(seed, size as usize);
                    let id = ChunkId::compute(&bytes);
                    store.write_chunk(id, &bytes)?;
                    self.written.insert(id);
                }
            }
            5 | 6 => {
                store.sync_chunks()?;
                self.synced = self.written.clone();
            }
            7 => {
                self.written.retain(|_| rng.u8(..4) > 0);
                self.synced.retain(|id| self.written.contains(id));
                store.retain_chunks(&self.written)?;
            }
            8 => assert_eq!(storage.scrubber.run_step()?, None),
            _ => {
                let faults = [WriteFault::NoSpace, WriteFault::NoSpace, WriteFault::FailedSync];
                disk.schedule_write_fault(rng.u64(..20), rng.choice(faults).unwrap());
            }
        }
        Ok(())
    }
}

fn damage_disk(disk: &MemoryDisk, old_copy: &MemoryDisk, rng: &mut Rng) {
    let names = [CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES[0], CHUNK_INDEX_FILE_NAMES[1]];
    for name in names {
        let Ok(block_count @ 1..) = disk.get_block_count(name) else { continue };
        let block = rng.u64(..block_count);
        match rng.u8(..10) {
            0 | 1 => disk.corrupt_block(name, block),
            2 => disk.mark_unreadable(name, block),
            3 => disk.truncate_file(name, block),
            4 => disk.remove_file(name),
            5..8 if old_copy.get_block_count(name).is_ok() => disk.restore_file(name, old_copy),
            _ => {}
        }
    }
}

fn run_seed(seed: u64, has_damage: bool) {
    let (mut rng, mut model) = (Rng::with_seed(seed), Model::default());
    let Fixture { disk, mut storage, options, .. } = Fixture::new(create_options());
    disk.set_seed(seed);
    let mut old_copy = MemoryDisk::clone(&disk);
    for _ in 0..8 {
        disk.schedule_power_loss(rng.u64(..150));
        if has_damage {
            let (lost_write, misdirected_write) = (rng.f64() * 0.2, rng.f64() * 0.1);
            let probabilities =
                FaultProbabilities { lost_write, misdirected_write, ..Default::default() };
            disk.set_fault_probabilities(probabilities);
        }
        for _ in 0..20 {
            if let Err(CheckpointError::Fatal(_)) = model.run_step(&mut storage, &disk, &mut rng) {
                break;
            }
        }
        if rng.bool() {
            disk.cut_power();
        }
        disk.restore_power();
        if has_damage {
            damage_disk(&disk, &old_copy, &mut rng);
        }
        if rng.u8(..3) == 0 {
            old_copy = MemoryDisk::clone(&disk);
        }
        storage = open_with_crashes(&disk, &options, &mut rng);

        let listed = storage.chunks.list_chunks();
        let blocks: Vec<u64> =
            listed.iter().flat_map(|&id| storage.chunks.locate_chunk(id)).collect();
        assert_eq!(BTreeSet::from_iter(&blocks).len(), blocks.len(), "chunks overlap");
        let unavailable = list_unavailable(&storage.chunks, &listed);
        model.written = storage.chunks.list_chunks().into_iter().collect();
        assert!(has_damage || unavailable.is_empty() && model.synced.is_subset(&model.written));
        model.synced = model.written.clone();
    }
}

#[test]
fn s7_crashes_lose_no_synced_chunk_and_leave_no_damaged_one() {
    run_seeds(|seed| run_seed(seed, false));
}

#[test]
fn arbitrary_faults_never_yield_wrong_bytes_or_a_failed_open() {
    run_seeds(|seed| run_seed(seed, true));
}
