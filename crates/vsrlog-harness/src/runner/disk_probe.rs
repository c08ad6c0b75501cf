//! Times synced writes to the replicas' disk without a replica, for `--stages`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use vsrlog::storage::{BLOCK_SIZE, Block, Disk, FileDisk};

use crate::metrics::{DurationHistogram, Percentiles};

pub(super) const WRITE_PROBE_COUNT: usize = 50;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const FILE_NAME: &str = "probe";

/// A temporary file whose blocks are allocated and written.
struct ProbeFile {
    disk: FileDisk,
    blocks: Vec<Block>,
    _directory: TempDir,
}

impl ProbeFile {
    fn create(parent_directory: &Path, block_count: usize) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let (disk, blocks) =
            (FileDisk::open(directory.path())?, Block::allocate_zeroed(block_count));
        disk.allocate_file(FILE_NAME, block_count as u64)?;
        disk.write_blocks(FILE_NAME, 0, &blocks)?;
        Ok(Self { disk, blocks, _directory: directory })
    }

    fn time_write(&self, block_indexes: std::ops::Range<usize>) -> std::io::Result<Duration> {
        let start_time = Instant::now();
        self.disk.write_blocks(
            FILE_NAME,
            block_indexes.start as u64,
            &self.blocks[block_indexes],
        )?;
        Ok(start_time.elapsed())
    }
}

/// Returns the shortest time of a synced write of `size_bytes` and of one block after it.
pub(super) fn measure_write(
    parent_directory: &Path,
    size_bytes: usize,
) -> anyhow::Result<Duration> {
    let block_count = size_bytes / BLOCK_SIZE + 1;
    let file = ProbeFile::create(parent_directory, block_count + 1)?;
    (0..WRITE_PROBE_COUNT).try_fold(Duration::MAX, |min_time, _| {
        let time =
            file.time_write(0..block_count)? + file.time_write(block_count..block_count + 1)?;
        Ok(min_time.min(time))
    })
}

/// Returns the latency of synced writes of one block from `start_time` to `end_time`.
///
/// A write that ends after the start times of later ones also counts for those, with the rest of its duration. So each
/// stall has the weight that it has in an open loop.
pub(super) async fn sample_write_latency(
    parent_directory: &Path,
    start_time: Instant,
    end_time: Instant,
) -> anyhow::Result<Percentiles> {
    let file = Arc::new(tokio::task::block_in_place(|| ProbeFile::create(parent_directory, 1))?);
    let mut histogram = DurationHistogram::default();
    tokio::time::sleep_until(start_time.into()).await;
    while Instant::now() < end_time {
        let file = Arc::clone(&file);
        let latency = tokio::task::spawn_blocking(move || file.time_write(0..1)).await??;
        record_latency(&mut histogram, latency);
        tokio::time::sleep(SAMPLE_INTERVAL.saturating_sub(latency)).await;
    }
    Ok(histogram.get_percentiles())
}

fn record_latency(histogram: &mut DurationHistogram, latency: Duration) {
    std::iter::successors(Some(latency), |latency| latency.checked_sub(SAMPLE_INTERVAL))
        .for_each(|latency| histogram.record(latency, 1));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_counts_for_each_interval_that_it_covers() {
        let mut histogram = DurationHistogram::default();
        (0..10).for_each(|_| record_latency(&mut histogram, Duration::from_millis(1)));
        record_latency(&mut histogram, 29 * SAMPLE_INTERVAL + Duration::from_millis(10));
        let Percentiles { p50_ms, max_ms, .. } = histogram.get_percentiles();
        assert_eq!([p50_ms, max_ms].map(f64::round), [190.0, 590.0]);
    }
}
