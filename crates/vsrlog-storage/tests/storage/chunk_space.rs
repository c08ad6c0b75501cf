//! The free blocks of the chunk file on a full disk.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use vsrlog_checkpoint::checkpoint::block::PAYLOAD_SIZE;
use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore};
use vsrlog_format::storage::{DiskState, DurableState};
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{
    BLOCK_SIZE, Block, CHUNK_FILE_NAME, Disk, DiskSpace, Storage, StorageOptions, format_directory,
};

use crate::chunks::list_unavailable;
use crate::fixture::*;

const MIB: u64 = 1 << 20;
const CAPACITY_BYTES: u64 = 80 * MIB;

/// A disk on which discarded blocks of the chunk file lose their content and their space.
struct SparseDisk {
    memory: MemoryDisk,
    holes: Mutex<BTreeSet<u64>>,
}

impl SparseDisk {
    fn count_holes(&self) -> u64 {
        self.holes.lock().unwrap().len() as u64
    }

    fn get_available_bytes(&self) -> u64 {
        CAPACITY_BYTES + self.count_holes() * BLOCK_SIZE as u64 - self.memory.count_used_bytes()
    }

    fn require_blocks(&self, block_count: u64) -> io::Result<()> {
        match block_count * BLOCK_SIZE as u64 <= self.get_available_bytes() {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    /// Takes all free space, as another program can.
    fn fill_disk(&self) {
        let block_count = self.get_block_count("filler").unwrap_or(0)
            + self.get_available_bytes() / BLOCK_SIZE as u64;
        self.allocate_file("filler", block_count).unwrap();
    }
}

impl Disk for SparseDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.memory.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.memory.get_block_count(name)
    }

    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        let hole_count = if name == CHUNK_FILE_NAME { self.count_holes() } else { 0 };
        Ok(self.get_block_count(name)? - hole_count)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.require_blocks(block_count.saturating_sub(self.get_block_count(name).unwrap_or(0)))?;
        self.memory.allocate_file(name, block_count)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.memory.read_blocks(name, first_block, blocks)
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        if name == CHUNK_FILE_NAME {
            let range = first_block..first_block + blocks.len() as u64;
            let hole_count = self.holes.lock().unwrap().range(range.clone()).count();
            self.require_blocks(hole_count as u64)?;
            self.holes.lock().unwrap().retain(|block| !range.contains(block));
        }
        self.memory.write_blocks(name, first_block, blocks)
    }

    fn discard_blocks(&self, name: &str, blocks: Range<u64>) -> io::Result<()> {
        assert_eq!(name, CHUNK_FILE_NAME);
        self.holes.lock().unwrap().extend(blocks.clone());
        let zeros = Block::allocate_zeroed((blocks.end - blocks.start) as usize);
        self.memory.write_blocks(name, blocks.start, &zeros)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.memory.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.memory.rename_file(name, new_name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.memory.delete_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.memory.sync_file(name)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.memory.sync_all_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.memory.sync_directory()
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace { total_bytes: CAPACITY_BYTES, available_bytes: self.get_available_bytes() })
    }
}

fn open_storage(disk: &Arc<SparseDisk>) -> Storage {
    // With segments of this size, only a full disk discards blocks.
    let options = StorageOptions {
        segment_size: 64 * MIB,
        reserve_margin: MIB,
        max_request_size: 64 << 10,
        ..create_options()
    };
    Storage::open(disk.clone(), &create_identity(), &options).unwrap()
}

/// Writes one chunk that occupies 1 MiB for each of `seeds`.
fn write_chunks(storage: &Storage, seeds: Range<u64>) -> Vec<ChunkId> {
    let write_chunk = |seed| {
        let bytes = create_bytes(seed, MIB as usize / BLOCK_SIZE * PAYLOAD_SIZE);
        let id = ChunkId::compute(&bytes);
        storage.chunks.write_chunk(id, &bytes).unwrap();
        id
    };
    seeds.map(write_chunk).collect()
}

/// Returns a chunk file that has held 70 MiB, of which the last `state_mib` remain.
fn create_storage(state_mib: usize) -> (Arc<SparseDisk>, Storage, Vec<ChunkId>) {
    let disk = Arc::new(SparseDisk { memory: MemoryDisk::new(1), holes: Mutex::default() });
    format_directory(&*disk, &create_identity(), DurableState::default()).unwrap();
    let mut storage = open_storage(&disk);
    assert_eq!(run_preparer(&mut storage), DiskState::Available);
    let ids = write_chunks(&storage, 0..70).split_off(70 - state_mib);
    storage.chunks.retain_chunks(&ids.iter().copied().collect()).unwrap();
    (disk, storage, ids)
}

fn run_preparer(storage: &mut Storage) -> DiskState {
    while storage.preparer.run_step().unwrap().is_some() {}
    storage.writer.get_space().disk
}

#[test]
fn free_chunk_blocks_do_not_keep_the_disk_full() {
    for is_restarted in [false, true] {
        let (disk, mut storage, ids) = create_storage(25);
        if is_restarted {
            drop(storage);
            storage = open_storage(&disk);
        }

        assert_eq!(run_preparer(&mut storage), DiskState::Available);

        assert_eq!(list_unavailable(&storage.chunks, &ids), []);
    }
}

#[test]
fn disk_with_space_keeps_its_free_chunk_blocks() {
    let (disk, mut storage, _) = create_storage(1);

    assert_eq!(run_preparer(&mut storage), DiskState::Available);

    assert_eq!(disk.count_holes(), 0);
}

#[test]
fn checkpoint_replaces_every_chunk_after_another_program_took_all_discarded_blocks() {
    let (disk, mut storage, mut ids) = create_storage(30);
    while {
        disk.fill_disk();
        storage.preparer.run_step().unwrap().is_some()
    } {}
    assert!(disk.count_holes() > 0);
    assert_ne!(storage.writer.get_space().disk, DiskState::Available);

    ids.extend(write_chunks(&storage, 100..130));

    storage.chunks.sync_chunks().unwrap();
    assert_eq!(list_unavailable(&storage.chunks, &ids), []);
}
