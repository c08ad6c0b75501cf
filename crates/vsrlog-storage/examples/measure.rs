//! Measures append latency, scan speed and read speed on the file system of a given directory.
//!
//! `cargo run --release -p vsrlog-storage --example measure -- DIRECTORY`

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::{Epoch, ReplicaId, Timestamp, View};
use vsrlog_storage::{FileDisk, LogIterator, LogWriter, ReplicaIdentity, Storage, StorageOptions};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

struct Workload {
    name: &'static str,
    /// Zero means a `SaveState` instead of an append.
    entries_per_write: usize,
    body_size: usize,
    write_count: usize,
    pause_us: u64,
    has_preparer: bool,
    /// The writes between checkpoints, which retain no log; zero for no checkpoints.
    checkpoint_interval: u64,
}

fn main() -> Result<()> {
    let parent = std::env::args().nth(1).ok_or("usage: measure DIRECTORY")?;
    for (
        name,
        entries_per_write,
        body_size,
        write_count,
        pause_us,
        has_preparer,
        checkpoint_interval,
    ) in [
        ("SaveState", 0, 0, 1000, 0, true, 0),
        ("4 KiB", 1, 64, 20_000, 0, true, 0),
        ("4 KiB, no preparer", 1, 64, 2000, 0, false, 0),
        ("512 KiB, paced", 1, 510 << 10, 600, 5000, true, 0),
        ("512 KiB, paced, no preparer", 1, 510 << 10, 300, 5000, false, 0),
        ("512 KiB, saturated", 1, 510 << 10, 6200, 0, true, 0),
        ("512 KiB, saturated, trimmed", 1, 510 << 10, 6200, 0, true, 500),
        ("512 KiB of 160-byte entries", 3200, 64, 1000, 0, true, 0),
    ] {
        let workload = Workload {
            name,
            entries_per_write,
            body_size,
            write_count,
            pause_us,
            has_preparer,
            checkpoint_interval,
        };
        run_workload(tempfile::tempdir_in(&parent)?.path(), &workload)?;
    }
    Ok(())
}

fn run_workload(path: &Path, workload: &Workload) -> Result<()> {
    let membership = Membership::new(Epoch(0), vec![0])?;
    let identity = ReplicaIdentity { cluster: 1.into(), replica: ReplicaId(0), membership };
    let disk = Arc::new(FileDisk::open(path)?);
    let options = StorageOptions { log_retention: 0, ..StorageOptions::default() };
    let Storage { mut writer, mut preparer, .. } =
        Storage::open(disk.clone(), &identity, &options)?;
    while workload.has_preparer && preparer.run_step()?.is_some() {}
    let is_done = AtomicBool::new(!workload.has_preparer);
    let mut latencies = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                preparer.run_step().expect("cannot prepare a segment");
                thread::sleep(Duration::from_millis(1));
            }
        });
        let result = measure_writes(&mut writer, workload);
        is_done.store(true, Ordering::Relaxed);
        result
    })?;
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let gigabytes = writer.get_log_size() as f64 / 1e9;

    let start = Instant::now();
    Storage::open(disk.clone(), &identity, &StorageOptions::default())?;
    let open_time = start.elapsed();
    let mut entries = LogIterator::open(disk)?;
    let start = Instant::now();
    entries.try_for_each(|entry| entry.map(drop))?;
    println!(
        "{}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}; {gigabytes:.2} GB opened in {open_time:.2?}, read in {:.2?}",
        workload.name,
        start.elapsed(),
    );
    Ok(())
}

fn measure_writes(writer: &mut LogWriter, workload: &Workload) -> Result<Vec<Duration>> {
    let mut body = vec![0; workload.body_size];
    fastrand::Rng::with_seed(1).fill(&mut body);
    let content = EntryContent::new(EntryKind::Request, Body::new(body));
    let (mut head, mut latencies) = (LogHead::default(), Vec::new());
    for id in 0..workload.write_count as u64 {
        let commit = head.op;
        let entries = (0..workload.entries_per_write).map(|_| {
            let entry = Entry::new(&head, Epoch(0), View(1), Timestamp(0), content.clone());
            head = entry.get_header().to_head();
            entry
        });
        let operation = match EntryRange::new(entries.collect()) {
            Ok(entries) => WriteOperation::Append { entries, commit },
            Err(_) => WriteOperation::SaveState(DurableState::default()),
        };
        let mut queue = VecDeque::from([WriteCommand { id, operation }]);
        if (id + 1).is_multiple_of(workload.checkpoint_interval) {
            let checkpoint = CheckpointDescriptor { head, ..CheckpointDescriptor::default() };
            queue.push_back(WriteCommand {
                id,
                operation: WriteOperation::SaveCheckpoint(checkpoint),
            });
        }
        let start = Instant::now();
        while !queue.is_empty() {
            writer.write_batch(&mut queue)?;
        }
        latencies.push(start.elapsed());
        thread::sleep(Duration::from_micros(workload.pause_us));
    }
    Ok(latencies)
}
