//! Checks the ledger as a book of record, through its public client: exports, past balances, and
//! retries of old ids. Each export runs as a task, beside a thread that compares its rows as they arrive.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use vsrlog::{Config, ReplicaId};

use super::Run;
use super::clients::create_connector;
use crate::driver::Driver;
use crate::load::{BatchDescription, ClientThreads};
use crate::records::{Acknowledgement, ClientHistory, Read};
use crate::verifier::AcknowledgedWrites;

/// Each replica exports this many adjacent ranges of ops at once.
const RANGES_PER_REPLICA: usize = 3;
const MAX_QUEUED_BATCH_COUNT: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// This many writes, spread evenly over the histories, are repeated.
const REPEATED_WRITE_COUNT: usize = 500;
/// Each replica is asked for balances at about this many ops.
const PAST_OP_COUNT: usize = 12;
/// A quarter are the most popular ones, a quarter are spread evenly, and half are sampled by popularity.
const ACCOUNTS_PER_PAST_READ: u64 = 32;

pub(super) type History = ClientHistory<BatchDescription>;
type Writes = AcknowledgedWrites<BatchDescription>;

/// Exports `ops` through `driver`, and fails unless the rows are those of `writes`. Calls `count_rows`
/// with the size of each correct batch, and returns the number of rows.
async fn check_export(
    driver: &impl Driver,
    replica: Option<ReplicaId>,
    writes: Arc<Writes>,
    ops: RangeInclusive<u64>,
    count_rows: impl Fn(u64) + Send + 'static,
) -> anyhow::Result<u64> {
    let (sender, mut receiver) = mpsc::channel::<Vec<_>>(MAX_QUEUED_BATCH_COUNT);
    let expected_ops = ops.clone();
    let comparison = spawn_blocking(move || {
        vsrlog::resources::ThreadClass::Compute.assign_current_thread();
        let mut checker = writes.create_checker(expected_ops);
        while let Some(rows) = receiver.blocking_recv() {
            checker.check_rows(&rows)?;
            count_rows(rows.len() as u64);
        }
        checker.check_end()
    });
    let source = replica.map_or("any replica".to_owned(), |id| format!("replica {id}"));
    let description = format!("the export of ops {ops:?} from {source}");
    let result = driver.export_transfers(replica, ops, sender).await;
    result.with_context(|| format!("{description} failed"))?;
    comparison.await?.with_context(|| format!("{description} is wrong"))
}

impl<D: Driver> Run<D> {
    fn list_acknowledged_writes(&self, histories: Vec<History>) -> Arc<Writes> {
        let workload = Arc::clone(&self.workload);
        Arc::new(AcknowledgedWrites::new(histories, move |batch| workload.generate_batch(batch)))
    }

    /// Returns a client whose socket is on the thread with `index`.
    fn connect_exporter(
        &self,
        config: &Config,
        threads: &ClientThreads,
        index: usize,
    ) -> anyhow::Result<D> {
        let _guard = threads.get_runtime(index).enter();
        Ok((self.create_driver)(create_connector(config)?.connect_in_background()?))
    }

    /// Has the scenario's `exporters` export the writes of `preload` repeatedly, from `start` to the end
    /// of `window`. Returns the number of rows that they received within `window`.
    pub(super) async fn run_exporters(
        &self,
        preload: History,
        start: Instant,
        window: Range<Instant>,
    ) -> anyhow::Result<u64> {
        let exporter_count = self.scenario.load.exporters;
        let writes = self.list_acknowledged_writes(vec![preload]);
        let ops = writes.split_ops(1).pop().context("nothing was loaded")?;
        let (threads, row_count) =
            (ClientThreads::start_threads(exporter_count)?, Arc::new(AtomicU64::new(0)));
        tokio::time::sleep_until(start.into()).await;
        let mut tasks = JoinSet::<anyhow::Result<()>>::new();
        for index in 0..exporter_count {
            let config = self.get_client_config(self.scenario.load.get_client_zone(index));
            let driver = self.connect_exporter(config, &threads, index)?;
            let (writes, ops) = (Arc::clone(&writes), ops.clone());
            let (window, row_count) = (window.clone(), Arc::clone(&row_count));
            let count_rows = move |count| {
                if window.contains(&Instant::now()) {
                    row_count.fetch_add(count, Ordering::Relaxed);
                }
            };
            let export = async move {
                // It decodes for milliseconds at a time, on cores that a real client would not share.
                vsrlog::resources::ThreadClass::Compute.assign_current_thread();
                loop {
                    check_export(
                        &driver,
                        None,
                        Arc::clone(&writes),
                        ops.clone(),
                        count_rows.clone(),
                    )
                    .await?;
                }
            };
            tasks.spawn_on(export, threads.get_runtime(index));
        }
        // A task ends only with an error.
        if let Ok(Some(result)) =
            tokio::time::timeout_at(window.end.into(), tasks.join_next()).await
        {
            result??;
        }
        Ok(row_count.load(Ordering::Relaxed))
    }

    /// Requires that each of `replicas` exports exactly what `histories` acknowledge, and returns
    /// the number of rows. Adds a history with past balances from each replica, for the replay to check.
    pub(super) async fn verify_history(
        &self,
        config: &Config,
        replicas: &[ReplicaId],
        histories: &mut Vec<History>,
    ) -> anyhow::Result<u64> {
        self.progress
            .print_line("comparing the export of each replica with what the clients were told");
        let past_ops = sample_past_ops(histories);
        let item_count: usize = histories.iter().map(|history| history.result_codes.len()).sum();
        let writes = self.list_acknowledged_writes(std::mem::take(histories));
        let ranges = writes.split_ops(RANGES_PER_REPLICA);
        let replica_count = replicas.len();
        let threads = ClientThreads::start_threads(replica_count * RANGES_PER_REPLICA)?;
        let (mut tasks, row_count) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        for &replica in replicas {
            for ops in ranges.iter().cloned() {
                let driver = self.connect_exporter(config, &threads, tasks.len())?;
                let (writes, row_count) = (Arc::clone(&writes), Arc::clone(&row_count));
                let count_rows = move |count| _ = row_count.fetch_add(count, Ordering::Relaxed);
                let export = async move {
                    check_export(&driver, Some(replica), writes, ops, count_rows).await
                };
                tasks.spawn_on(export, threads.get_runtime(tasks.len()));
            }
        }
        let start = Instant::now();
        while !tasks.is_empty() {
            if let Ok(Some(result)) =
                tokio::time::timeout(PROGRESS_INTERVAL, tasks.join_next()).await
            {
                result??;
            }
            let count = row_count.load(Ordering::Relaxed) as f64;
            let status =
                format!("exporting {:.0} transfers/s", count / start.elapsed().as_secs_f64());
            self.progress.show_status(count / (item_count * replica_count) as f64, &status);
        }
        *histories = Arc::into_inner(writes).expect("the exports have ended").into_histories();

        self.progress.print_line(&format!("reading the balances at {} past ops", past_ops.len()));
        let driver = Arc::new(self.connect_exporter(config, &threads, 0)?);
        histories.push(self.read_past_balances(&driver, replicas, &past_ops).await?);
        Ok(row_count.load(Ordering::Relaxed) / replica_count as u64)
    }

    async fn read_past_balances(
        &self,
        driver: &Arc<D>,
        replicas: &[ReplicaId],
        ops: &[u64],
    ) -> anyhow::Result<History> {
        let (mut tasks, rng) = (JoinSet::new(), &mut SmallRng::seed_from_u64(self.scenario.seed));
        for &replica in replicas {
            let mut ids = self.workload.sample_account_ids(ACCOUNTS_PER_PAST_READ / 4);
            ids.resize_with(ACCOUNTS_PER_PAST_READ as usize, || {
                self.workload.sample_account_id(rng)
            });
            let (driver, ops) = (Arc::clone(driver), ops.to_vec());
            tasks.spawn(async move {
                let mut reads = Vec::new();
                for op in ops {
                    let reply = driver.lookup_past_accounts(replica, op, &ids).await;
                    let reply = reply
                        .with_context(|| format!("replica {replica} has no balances at op {op}"))?;
                    // A read of the past has no order in real time.
                    let lookups = reply.into_lookups(&ids);
                    reads.push(Read {
                        sent_at_ns: 0,
                        replied_at_ns: u64::MAX,
                        op,
                        lookups,
                        hashed_answer: None,
                    });
                }
                anyhow::Ok(reads)
            });
        }
        let mut history = History::default();
        while let Some(reads) = tasks.join_next().await {
            history.reads.extend(reads??);
        }
        Ok(history)
    }

    /// Submits a sample of the transfer batches in `histories` again, one at a time, from the earliest
    /// on. Every second one has some other amounts.
    pub(super) async fn repeat_writes(
        &self,
        driver: &D,
        histories: &[History],
    ) -> anyhow::Result<History> {
        let writes = histories.iter().flat_map(|history| &history.writes);
        let mut writes: Vec<_> =
            writes.filter(|write| write.description.get_seed().is_some()).collect();
        writes.sort_by_key(|write| write.sent_at_ns);
        let step = writes.len().div_ceil(REPEATED_WRITE_COUNT).max(1);
        // The verifier compares only the order of times, and these follow all of the run's.
        let (mut repetitions, mut time_ns) = (History::default(), u64::MAX / 2);
        for (number, write) in writes.into_iter().step_by(step).enumerate() {
            let description =
                if number % 2 == 0 { write.description.alter_amounts() } else { write.description };
            let request = D::prepare_request(&self.workload.generate_batch(&description));
            let index = repetitions.record_submission(description, time_ns + 1);
            let reply = driver.submit_request(request).await.context("a repetition failed")?;
            time_ns += 2;
            let (op, timestamp_ns) = (reply.op, reply.timestamp_ns);
            let acknowledgement = Acknowledgement { op, timestamp_ns, replied_at_ns: time_ns };
            repetitions.record_acknowledgement(index, acknowledgement, reply.result_codes);
        }
        Ok(repetitions)
    }
}

/// Returns the ops of the first and the last transfers, of those around each jump of the op numbers,
/// and of others that are spread evenly. All accounts exist at each.
fn sample_past_ops(histories: &[History]) -> Vec<u64> {
    let mut ops = Vec::new();
    for history in histories {
        let writes = history.writes.iter().enumerate();
        let transfers = writes.filter(|(_, write)| write.description.get_seed().is_some());
        ops.extend(transfers.filter_map(|(index, _)| Some(history.get_reply(index)?.0.op)));
    }
    ops.sort_unstable();
    let step = ops.len().div_ceil(PAST_OP_COUNT).max(1);
    let jumps = ops.array_windows().filter(|[before, after]| after - before > u32::MAX.into());
    ops.iter().step_by(step).chain(ops.last()).chain(jumps.flatten()).copied().collect()
}
