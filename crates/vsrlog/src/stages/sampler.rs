//! Polls the replicas for their timestamps.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinSet;
use vsrlog_format::stage_records::{ProcessUsage, StageBatch, StageQuery, StageRecord};

use super::clock::{ClockOffsets, ClockSample, convert_instant};
use super::counters::read_machine_id;
use crate::{Client, ClientError, ReplicaId};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Above this rate, the replicas record only a sample of the requests.
const MAX_SAMPLED_REQUESTS_PER_S: f64 = 2_000.0;
/// The sampler halves its sample whenever its records reach this count, which is 256 MiB.
const MAX_RECORD_COUNT: usize = 8 << 20;

/// What one run of one replica has returned.
pub(super) struct ReplicaRun {
    pub(super) replica: ReplicaId,
    pub(super) records: Vec<StageRecord>,
    pub(super) clock_samples: Vec<ClockSample>,
    /// The first and the last counters, with the replica's time.
    pub(super) usages: Vec<(i64, ProcessUsage)>,
    pub(super) lost_record_count: u64,
    next_index: u64,
}

impl ReplicaRun {
    pub(super) fn new(replica: ReplicaId, next_index: u64) -> Self {
        let (records, clock_samples, usages) = Default::default();
        Self { replica, records, clock_samples, usages, lost_record_count: 0, next_index }
    }

    pub(super) fn estimate_clock(&self) -> ClockOffsets {
        let machine_id = read_machine_id();
        let is_same_machine = (self.usages.first())
            .is_some_and(|(_, usage)| !machine_id.is_empty() && usage.machine_id == machine_id);
        ClockOffsets::estimate(&self.clock_samples, is_same_machine)
    }
}

/// What a [`StageSampler`] has collected. [`StageSamples::create_report`] evaluates it.
#[derive(Default)]
pub struct StageSamples {
    pub(super) sample_level: u8,
    /// By the id of the run.
    pub(super) runs: BTreeMap<u64, ReplicaRun>,
    /// The last error of each replica that has failed a query.
    pub(super) errors: BTreeMap<ReplicaId, ClientError>,
}

impl StageSamples {
    /// Returns the error of a replica if none has answered.
    pub fn find_total_failure(&self) -> Option<&ClientError> {
        self.errors.values().next().filter(|_| self.runs.is_empty())
    }

    pub(super) fn limit_record_count(&mut self, max_count: usize) {
        while self.runs.values().map(|run| run.records.len()).sum::<usize>() > max_count {
            self.sample_level += 1;
            for run in self.runs.values_mut() {
                run.records.retain(|record| record.key.is_sampled(self.sample_level));
            }
        }
    }
}

/// Collects the timestamps of a running cluster. The replicas stop recording a few seconds after it is dropped.
pub struct StageSampler {
    samples: Arc<Mutex<StageSamples>>,
    stop_sender: watch::Sender<()>,
    tasks: JoinSet<()>,
}

impl StageSampler {
    /// Starts one task for each of `replicas` on the current tokio runtime. `client` needs an operator's certificate.
    /// `requests_per_s` is the expected load, and determines the share of the requests that is sampled.
    pub fn start(
        client: &Client,
        replicas: impl IntoIterator<Item = ReplicaId>,
        requests_per_s: f64,
    ) -> Self {
        let sample_level = (requests_per_s / MAX_SAMPLED_REQUESTS_PER_S).log2().ceil() as u8;
        let samples = Arc::new(Mutex::new(StageSamples { sample_level, ..Default::default() }));
        let (stop_sender, stop_signal) = watch::channel(());
        let create_task = |replica| {
            let (client, samples) = (client.with_timeout(QUERY_TIMEOUT), Arc::clone(&samples));
            Poller { client, replica, samples }.poll_until_stopped(stop_signal.clone())
        };
        let tasks = replicas.into_iter().map(create_task).collect();
        Self { samples, stop_sender, tasks }
    }

    /// Fetches the remaining timestamps, and returns all. It waits about 2 s for a replica that is down.
    pub async fn finish_sampling(self) -> StageSamples {
        drop(self.stop_sender);
        self.tasks.join_all().await;
        std::mem::take(&mut lock_samples(&self.samples))
    }
}

fn lock_samples(samples: &Mutex<StageSamples>) -> MutexGuard<'_, StageSamples> {
    samples.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Poller {
    client: Client,
    replica: ReplicaId,
    samples: Arc<Mutex<StageSamples>>,
}

impl Poller {
    async fn poll_until_stopped(self, mut stop_signal: watch::Receiver<()>) {
        let mut is_last = false;
        loop {
            if let Err(error) = self.poll_replica(is_last).await {
                lock_samples(&self.samples).errors.insert(self.replica, error);
            }
            if is_last {
                return;
            }
            is_last = tokio::time::timeout(POLL_INTERVAL, stop_signal.changed()).await.is_ok();
        }
    }

    async fn send_query(
        &self,
        first_index: Option<u64>,
        includes_usage: bool,
    ) -> Result<StageBatch, ClientError> {
        let sample_level = lock_samples(&self.samples).sample_level;
        let query = StageQuery { sample_level, first_index, includes_usage };
        self.client.query_stages(self.replica, query).await
    }

    async fn poll_replica(&self, is_last: bool) -> Result<(), ClientError> {
        // This query returns no records, so that its two directions are equally fast.
        let sent_ns = convert_instant(Instant::now());
        let StageBatch { run_id, time_ns, end_index, .. } = self.send_query(None, false).await?;
        let received_ns = convert_instant(Instant::now());
        let (mut next_index, mut needs_usage) = {
            let runs = &mut lock_samples(&self.samples).runs;
            let run = runs.entry(run_id).or_insert(ReplicaRun::new(self.replica, end_index));
            run.clock_samples.push(ClockSample { sent_ns, remote_ns: time_ns, received_ns });
            (run.next_index, is_last || run.usages.is_empty())
        };
        while next_index < end_index || needs_usage {
            let batch = self.send_query(Some(next_index), std::mem::take(&mut needs_usage)).await?;
            if batch.run_id != run_id {
                break;
            }
            let samples = &mut *lock_samples(&self.samples);
            let run = samples.runs.get_mut(&run_id).expect("the run was added above");
            run.lost_record_count += batch.first_index.saturating_sub(next_index);
            next_index = batch.first_index + batch.records.len() as u64;
            run.next_index = next_index;
            run.usages.extend(batch.usage.map(|usage| (batch.time_ns, usage)));
            let is_sampled = |record: &StageRecord| record.key.is_sampled(samples.sample_level);
            run.records.extend(batch.records.into_iter().filter(is_sampled));
            samples.limit_record_count(MAX_RECORD_COUNT);
        }
        Ok(())
    }
}
