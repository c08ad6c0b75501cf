//! Calls a ledger as a replica does, with snapshots on a second thread, and times each call.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use fernhollow::Ledger;
use vsrlog::chunks::{ChunkId, ChunkStore, Manifest};
use vsrlog::testing::apply_request;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, OpNumber, Snapshot, StateMachine,
    Timestamp,
};

use crate::store::BenchmarkStore;

/// The time from a preview to its commit: a sync and an acknowledgement inside a zone.
const COMMIT_DELAY: Duration = Duration::from_micros(1_300);

#[derive(Clone, Copy, Default)]
pub(crate) struct CheckpointCost {
    /// The time for which `capture` and `finish_checkpoint` together occupy the apply thread.
    pub(crate) pause: Duration,
    pub(crate) wall_time: Duration,
    pub(crate) cpu_time: Duration,
    pub(crate) written_bytes: u64,
}

/// The time that one request occupies the apply thread.
#[derive(Clone, Copy)]
pub(crate) struct RequestCost {
    /// From the commit to the reply, including any capture before it.
    pub(crate) reply_time: Duration,
    /// Also the preview before the commit, and the work after the reply, but not that of other threads.
    pub(crate) total_time: Duration,
}

struct Job {
    snapshot: Box<dyn Snapshot>,
    previous: Arc<Checkpoint>,
    cost: CheckpointCost,
}

type JobResult = Result<(Checkpoint, ChunkId, CheckpointCost), CheckpointError>;

pub(crate) struct LedgerDriver {
    pub(crate) ledger: Ledger,
    pub(crate) context: ApplyContext,
    pub(crate) checkpoint: Arc<Checkpoint>,
    /// One for each finished checkpoint.
    pub(crate) costs: Vec<CheckpointCost>,
    /// The size from which a request is previewed.
    preview_bytes: usize,
    store: Arc<BenchmarkStore>,
    manifest_root: ChunkId,
    interval_bytes: usize,
    uncaptured_bytes: usize,
    is_writing: bool,
    jobs: mpsc::Sender<Job>,
    results: mpsc::Receiver<JobResult>,
}

impl LedgerDriver {
    pub(crate) fn new(
        directory: &Path,
        interval_bytes: usize,
        preview_bytes: usize,
    ) -> anyhow::Result<Self> {
        let store = Arc::new(BenchmarkStore::open(directory)?);
        let ((jobs, job_receiver), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
        let thread_store = Arc::clone(&store);
        std::thread::spawn(move || {
            job_receiver
                .iter()
                .try_for_each(|job| result_sender.send(run_job(job, &thread_store)).ok())
        });
        Ok(Self {
            ledger: Ledger::new()?,
            context: ApplyContext::new(OpNumber(0), Timestamp(1_800_000_000_000_000_000)),
            checkpoint: Arc::new(Checkpoint::new(store.clone())),
            costs: Vec::new(),
            preview_bytes,
            store,
            manifest_root: ChunkId::default(),
            interval_bytes,
            uncaptured_bytes: 0,
            is_writing: false,
            jobs,
            results,
        })
    }

    /// Returns the reply, and the time of all calls to the ledger that the request caused. That excludes
    /// any wait for the previous checkpoint, which only shows that the load is not paced.
    pub(crate) fn apply_request(
        &mut self,
        request: &[u8],
    ) -> anyhow::Result<(Vec<u8>, RequestCost)> {
        let mut duration = Duration::ZERO;
        if let Ok(result) = self.results.try_recv() {
            duration += self.finish_checkpoint(result)?;
        }
        if self.uncaptured_bytes >= self.interval_bytes {
            duration += self.wait_for_checkpoint()? + self.begin_checkpoint()?;
        }
        self.uncaptured_bytes += request.len();
        self.context.op.0 += 1;
        let request = &vsrlog::Bytes::copy_from_slice(request);
        let start = Instant::now();
        let prepared = self.ledger.prepare(request);
        self.ledger.prepare_batch(&[request]);
        let preview_time = start.elapsed();
        let mut reply_delay = preview_time;
        if request.len() >= self.preview_bytes {
            std::thread::sleep(COMMIT_DELAY.saturating_sub(preview_time));
            reply_delay = Duration::ZERO;
        }
        let committed_at = Instant::now();
        self.ledger.prefetch_request(&self.context, request, &self.checkpoint)?;
        let reply = apply_request(&mut self.ledger, &self.context, request, prepared);
        let reply_time = duration + reply_delay + committed_at.elapsed();
        self.ledger.finish_request();
        let total_time = duration + preview_time + committed_at.elapsed();
        Ok((reply, RequestCost { reply_time, total_time }))
    }

    /// Checkpoints the current state, and waits until it is written.
    pub(crate) fn take_checkpoint(&mut self) -> anyhow::Result<()> {
        self.wait_for_checkpoint()?;
        self.begin_checkpoint()?;
        self.wait_for_checkpoint().map(drop)
    }

    /// Restores the latest checkpoint into a new ledger, and returns how long that took.
    pub(crate) fn restore_checkpoint(&mut self) -> anyhow::Result<Duration> {
        self.ledger = Ledger::new()?;
        let start = Instant::now();
        Manifest::load_from(&*self.store, self.manifest_root)?;
        self.ledger.restore(&self.checkpoint)?;
        Ok(start.elapsed())
    }

    fn begin_checkpoint(&mut self) -> anyhow::Result<Duration> {
        let start = Instant::now();
        let snapshot = self.ledger.capture();
        let cost = CheckpointCost { pause: start.elapsed(), ..CheckpointCost::default() };
        let job = Job { snapshot, previous: Arc::clone(&self.checkpoint), cost };
        self.jobs.send(job).ok().context("the snapshot thread has ended")?;
        (self.is_writing, self.uncaptured_bytes) = (true, 0);
        Ok(cost.pause)
    }

    /// Returns the time in `StateMachine::finish_checkpoint`.
    pub(crate) fn wait_for_checkpoint(&mut self) -> anyhow::Result<Duration> {
        if self.is_writing {
            self.finish_checkpoint(self.results.recv()?)
        } else {
            Ok(Duration::ZERO)
        }
    }

    fn finish_checkpoint(&mut self, result: JobResult) -> anyhow::Result<Duration> {
        let (checkpoint, root, cost) = result?;
        (self.checkpoint, self.manifest_root, self.is_writing) = (checkpoint.into(), root, false);
        let start = Instant::now();
        self.ledger.finish_checkpoint();
        let duration = start.elapsed();
        self.costs.push(CheckpointCost { pause: cost.pause + duration, ..cost });
        Ok(duration)
    }
}

fn run_job(Job { mut snapshot, previous, cost }: Job, store: &BenchmarkStore) -> JobResult {
    store.retain_chunks(&previous.get_manifest().iter_chunks().collect())?;
    let (start, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
    let mut writer = CheckpointWriter::new(&previous);
    snapshot.write_to(&mut writer)?;
    let (checkpoint, root) = writer.finish_checkpoint()?;
    let cost = CheckpointCost {
        wall_time: start.elapsed(),
        cpu_time: read_thread_cpu_time() - start_cpu_time,
        written_bytes: store.take_written_bytes(),
        ..cost
    };
    Ok((checkpoint, root, cost))
}

/// Returns zero where Linux's scheduler statistics are unavailable.
fn read_thread_cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(0))
}
