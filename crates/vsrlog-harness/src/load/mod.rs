//! The load: accounts and id history first, at full speed, and then the open-loop schedule.
//!
//! ```text
//! per shard:  generator thread --(batches, ahead of time)--> sender thread --> client
//! per reply:  a task reads the clock --> recorder thread
//! ```
//!
//! Sender threads sleep in the kernel until each intended send time, because tokio's timers are
//! up to a millisecond late. They never wait for a reply.

mod recorder;
mod schedule;
#[cfg(test)]
mod tests;
mod workload;

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use vsrlog::ReplicaId;

use self::recorder::ScheduledSend;
pub(crate) use self::recorder::{RecordedClient, Recorder};
use self::schedule::{Arrival, Schedule};
pub(crate) use self::workload::{BatchDescription, Workload};
use crate::driver::{Driver, DriverError};
use crate::scenario::{MAX_BATCH_SIZE, REPLICA_COUNT, Scenario};

/// How long before its send time a batch is generated.
pub(crate) const LOOKAHEAD: Duration = Duration::from_millis(250);
/// The generator sleeps at least this long, so that it wakes once for many small batches.
const MIN_GENERATOR_SLEEP: Duration = Duration::from_millis(5);
const MAX_QUEUED_BATCH_COUNT: usize = 16_384;

/// At these rates, the threads of a shard are idle most of the time.
const TRANSFERS_PER_S_PER_SHARD: f64 = 1_000_000.0;
const REQUESTS_PER_S_PER_SHARD: f64 = 40_000.0;
const MAX_SHARD_COUNT: usize = 8;

const PRELOAD_BATCHES_IN_FLIGHT: usize = 32;
const ID_HISTORY_SPAN_MS: u64 = 20 * 3_600_000;

const READ_INTERVAL: Duration = Duration::from_millis(10);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const ACCOUNTS_PER_READ: usize = 4;

fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    std::thread::Builder::new().name(name.to_owned()).spawn(run).expect("cannot start a thread")
}

/// Passes a panic on, because a thread that ended early would leave requests out of the figures.
fn join_thread<T>(thread: JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Returns the batches that create the accounts and then the id history, oldest ids first.
pub(crate) fn list_preload_batches(scenario: &Scenario) -> impl Iterator<Item = BatchDescription> {
    let split_into_batches = |total: u64| {
        let starts = (0..total).step_by(MAX_BATCH_SIZE as usize);
        starts.map(move |start| (start, (total - start).min(MAX_BATCH_SIZE.into()) as u32))
    };
    let accounts = split_into_batches(scenario.load.accounts)
        .map(|(first_index, count)| BatchDescription::Accounts { first_index, count });
    let id_count = scenario.load.id_history;
    let oldest_ms = (get_unix_time().as_millis() as u64).saturating_sub(ID_HISTORY_SPAN_MS);
    let mut rng = SmallRng::seed_from_u64(!scenario.seed);
    accounts.chain(split_into_batches(id_count).map(move |(start, count)| {
        let [first_time_ms, end_ms] = [start, start + u64::from(count)]
            .map(|index| oldest_ms + index * ID_HISTORY_SPAN_MS / id_count);
        let (span_ms, count) = ((end_ms - first_time_ms) as u32, count as u16);
        BatchDescription::OldTransfers { seed: rng.random(), first_time_ms, span_ms, count }
    }))
}

/// Submits `batches` in order through one session, pipelined, and waits for all replies.
pub(crate) async fn submit_batches<D: Driver>(
    client: &RecordedClient<D>,
    workload: &Workload,
    batches: impl Iterator<Item = BatchDescription>,
) -> Result<(), DriverError> {
    let mut replies = std::collections::VecDeque::new();
    for description in batches {
        let request = D::prepare_request(&workload.generate_batch(&description));
        replies.push_back(client.submit_request(description, request, None));
        if replies.len() == PRELOAD_BATCHES_IN_FLIGHT {
            replies.pop_front().expect("the queue is full").await?;
        }
    }
    for reply in replies {
        reply.await?;
    }
    Ok(())
}

/// A scenario's open-loop load.
pub(crate) struct OpenLoop<D> {
    pub(crate) scenario: Arc<Scenario>,
    pub(crate) workload: Arc<Workload>,
    pub(crate) clients: Vec<RecordedClient<D>>,
    /// The start of the warm-up. It should be at least [`LOOKAHEAD`] in the future.
    pub(crate) origin: Instant,
    /// Runs the tasks that wait for replies.
    pub(crate) runtime: Handle,
}

type PreparedBatch<D> = (Arrival, BatchDescription, <D as Driver>::Request);

/// Tells the threads of a load to return when it is dropped.
#[derive(Default)]
struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl<D: Driver> OpenLoop<D> {
    /// Sends every request of the schedule, and reads beside them. Returns the number of requests,
    /// without waiting for their replies. Dropping the future stops the load.
    pub(crate) async fn send_requests(self: &Arc<Self>) -> u64 {
        let stop = StopOnDrop::default();
        let mut threads = JoinSet::new();
        let shard_count = count_shards(&self.scenario);
        for shard in 0..shard_count {
            let (queue, batches) = sync_channel(MAX_QUEUED_BATCH_COUNT);
            let (load, schedule) =
                (Arc::clone(self), Schedule::new(&self.scenario, shard, shard_count));
            let generator =
                spawn_thread("generator", move || load.generate_batches(schedule, &queue));
            let (load, is_stopped) = (Arc::clone(self), Arc::clone(&stop.0));
            let sender = spawn_thread("sender", move || load.send_batches(batches, &is_stopped));
            threads.spawn_blocking(|| {
                let request_count = join_thread(sender);
                join_thread(generator);
                request_count
            });
        }
        let (request_counts, ()) = tokio::join!(threads.join_all(), self.send_reads());
        request_counts.into_iter().sum()
    }

    fn generate_batches(&self, schedule: Schedule, queue: &SyncSender<PreparedBatch<D>>) {
        let unix_origin = get_unix_time() + self.origin.saturating_duration_since(Instant::now());
        for arrival in schedule {
            let lead = (self.origin + arrival.intended).saturating_duration_since(Instant::now());
            if lead > LOOKAHEAD {
                std::thread::sleep((lead - LOOKAHEAD).max(MIN_GENERATOR_SLEEP));
            }
            let description = BatchDescription::Transfers {
                seed: arrival.seed,
                id_time_ms: (unix_origin + arrival.created).as_millis() as u64,
                count: arrival.transfer_count,
            };
            let request = D::prepare_request(&self.workload.generate_batch(&description));
            if queue.send((arrival, description, request)).is_err() {
                return;
            }
        }
    }

    fn send_batches(&self, batches: Receiver<PreparedBatch<D>>, is_stopped: &AtomicBool) -> u64 {
        // The default slack lets each sleep end 50 microseconds late.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        let mut request_count = 0;
        for (arrival, description, request) in batches {
            let Arrival { intended, transfer_count, is_duplicate, client, .. } = arrival;
            std::thread::sleep((self.origin + intended).saturating_duration_since(Instant::now()));
            if is_stopped.load(Ordering::Relaxed) {
                break;
            }
            let scheduled =
                ScheduledSend { origin: self.origin, intended, transfer_count, is_duplicate };
            let client = &self.clients[client as usize];
            self.runtime.spawn(client.submit_request(description, request, Some(scheduled)));
            request_count += 1;
        }
        request_count
    }

    /// Half of the reads go to a random replica, whatever its state, and half to the primary.
    async fn send_reads(self: &Arc<Self>) {
        let mut rng = SmallRng::seed_from_u64(self.scenario.seed.rotate_left(16) ^ u64::MAX << 8);
        let mut ticks = tokio::time::interval_at(self.origin.into(), READ_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        while ticks.tick().await.into_std() < self.origin + self.scenario.get_load_duration() {
            let client = rng.random_range(0..self.clients.len());
            let replica = ReplicaId(rng.random_range(0..REPLICA_COUNT as u8));
            let replica = rng.random_bool(0.5).then_some(replica);
            let ids = [(); ACCOUNTS_PER_READ].map(|()| self.workload.draw_account_id(&mut rng));
            let load = Arc::clone(self);
            self.runtime.spawn(async move {
                let read = load.clients[client].read_accounts(replica, &ids);
                tokio::time::timeout(READ_TIMEOUT, read).await
            });
        }
    }
}

/// Depends only on the scenario, so that a seed gives the same schedule on every machine.
fn count_shards(scenario: &Scenario) -> usize {
    let peak_factor = scenario.get_load_steps().iter().map(|step| step.1).fold(1.0, f64::max);
    let transfers_per_s = scenario.load.transfers_per_s * peak_factor;
    let requests_per_s = transfers_per_s / scenario.load.get_mean_batch_size();
    let shard_count = (transfers_per_s / TRANSFERS_PER_S_PER_SHARD)
        .max(requests_per_s / REQUESTS_PER_S_PER_SHARD);
    (shard_count.ceil() as usize).clamp(1, MAX_SHARD_COUNT)
}
