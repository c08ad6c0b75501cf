//! Measures the chunk store on the file system of a given directory.
//!
//! `cargo run --release -p vsrlog-storage --example measure_chunks -- DIRECTORY`

use std::collections::BTreeSet;
use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use fastrand::Rng;
use vsrlog_checkpoint::checkpoint::{ChunkId, ChunkStore};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Epoch, ReplicaId};
use vsrlog_storage::memory_disk::MemoryDisk;
use vsrlog_storage::{
    Block, CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, Disk, DiskChunkStore, FileDisk,
    ReplicaIdentity, Storage, StorageOptions,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const CONTENT_SIZE: usize = 512 << 20;
const INDEX_CHUNK_COUNT: u64 = 600_000;

fn main() -> Result<()> {
    let parent = env::args().nth(1).ok_or("usage: measure_chunks DIRECTORY")?;
    if env::args().nth(2).is_some() {
        return measure_index(Path::new(&parent));
    }
    for chunk_size in [64 << 10, 1 << 20] {
        measure_content(tempfile::tempdir_in(&parent)?.path(), chunk_size)?;
    }
    let directory = tempfile::tempdir_in(&parent)?;
    create_index(directory.path())?;
    // A new process has no freed memory that would hide the size of the index.
    Command::new(env::current_exe()?).arg(directory.path()).arg("index").status()?;
    Ok(())
}

fn open_store(disk: Arc<dyn Disk>) -> Result<Arc<DiskChunkStore>> {
    let membership = Membership::new(Epoch(0), vec![0])?;
    let identity = ReplicaIdentity { cluster: 1.into(), replica: ReplicaId(0), membership };
    Ok(Storage::open(disk, &identity, &StorageOptions::default())?.chunks)
}

fn print_rate(name: &str, duration: Duration) {
    println!("  {name}: {:.0} MB/s", CONTENT_SIZE as f64 / 1e6 / duration.as_secs_f64());
}

fn measure_content(path: &Path, chunk_size: usize) -> Result<()> {
    println!("Chunks of {} KiB", chunk_size >> 10);
    let store = open_store(Arc::new(FileDisk::open(path)?))?;
    let mut content = vec![0; CONTENT_SIZE];
    Rng::with_seed(1).fill(&mut content);
    let ids: Vec<ChunkId> = content.chunks(chunk_size).map(ChunkId::compute).collect();
    for name in ["write to new space", "write to reused space"] {
        store.retain_chunks(&BTreeSet::new())?;
        let start = Instant::now();
        for (&id, bytes) in ids.iter().zip(content.chunks(chunk_size)) {
            store.write_chunk(id, bytes)?;
        }
        store.sync_chunks()?;
        print_rate(name, start.elapsed());
    }
    let start = Instant::now();
    ids.iter().try_for_each(|&id| store.read_chunk(id).map(drop))?;
    print_rate("read", start.elapsed());

    let read_ranges = || {
        let mut rng = Rng::new();
        let read_range = |_| {
            let (id, offset) = (ids[rng.usize(..ids.len())], rng.usize(..chunk_size - 1024));
            let start = Instant::now();
            store.read_ranges(&[(id, offset..offset + 1024)]).expect("cannot read a range");
            start.elapsed()
        };
        (0..3000).map(read_range).collect::<Vec<_>>()
    };
    for thread_count in [1, 16] {
        let start = Instant::now();
        let mut latencies: Vec<Duration> = thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(read_ranges)).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("a read failed")).collect()
        });
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!(
            "  1 KiB ranges, {thread_count} threads: {rate:.0}/s, p50 {p50:.2?}, p99 {p99:.2?}"
        );
    }
    Ok(())
}

/// Builds the index in memory and copies it. Opening reads no content, so none is copied.
fn create_index(path: &Path) -> Result<()> {
    let (source, target) = (Arc::new(MemoryDisk::new(1)), FileDisk::open(path)?);
    let store = open_store(source.clone())?;
    for bytes in (0..INDEX_CHUNK_COUNT).map(u64::to_le_bytes) {
        store.write_chunk(ChunkId::compute(&bytes), &bytes)?;
    }
    store.sync_chunks()?;
    target.allocate_file(CHUNK_FILE_NAME, source.get_block_count(CHUNK_FILE_NAME)?)?;
    for name in CHUNK_INDEX_FILE_NAMES {
        let mut blocks = Block::allocate_zeroed(source.get_block_count(name)? as usize);
        source.read_blocks(name, 0, &mut blocks)?;
        target.allocate_file(name, blocks.len() as u64)?;
        target.write_blocks(name, 0, &blocks)?;
    }
    Ok(())
}

fn measure_index(path: &Path) -> Result<()> {
    let start = Instant::now();
    let store = open_store(Arc::new(FileDisk::open(path)?))?;
    println!("{INDEX_CHUNK_COUNT} chunks\n  open: {:.2?}", start.elapsed());
    let status = fs::read_to_string("/proc/self/status")?;
    for line in status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"))
    {
        println!("  {line}");
    }
    let mut retained: BTreeSet<ChunkId> = store.list_chunks().into_iter().collect();
    retained.retain(|id| id.hash[0] >= 3);
    let start = Instant::now();
    store.retain_chunks(&retained)?;
    println!("  free a random 1%: {:.2?}", start.elapsed());
    Ok(())
}
