//! Runs a scenario: starts a cluster, loads the accounts, applies the load and the faults, verifies
//! every answer, and returns the report.
//!
//! The clients have threads to themselves. Another tokio runtime polls the replicas and injects
//! faults, so that it keeps its schedule under any load, and so that its blocking calls delay no
//! reply.

mod cluster;
mod figures;
mod progress;
mod verification;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};
use vsrlog::{Client, ClientOptions, Config, Connector};

use self::cluster::Cluster;
pub use self::cluster::Commands;
use self::progress::Progress;
use self::verification::{Verification, read_final_states};
use crate::driver::Driver;
use crate::faults::{FaultRecord, Injector};
use crate::launcher::{GIB, is_in_memory, watch_termination_signals};
use crate::load::{
    BatchDescription, ClientThreads, LOOKAHEAD, OpenLoop, RecordedClient, Recorder, Workload,
    list_preload_batches, submit_batches,
};
use crate::monitor::{Monitor, POLL_INTERVAL, is_serving};
use crate::processors::ProcessorSample;
use crate::report::Report;
use crate::scenario::{MAX_BATCH_SIZE, Scale, Scenario};

/// A request without a reply for this long fails, and with it the run.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// How long faults without an end stay active after the load, while requests await replies.
const FAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the concurrent TLS handshakes, whose cost could otherwise delay heartbeats.
const MAX_CONNECTING_CLIENT_COUNT: usize = 16;
/// A multiple of the number of zones, so that a thread's clients usually share one socket.
const CLIENT_THREAD_COUNT: usize = 6;
/// With more clients a request costs twice as much in cache misses, so they get twice the threads.
const MAX_CACHED_CLIENT_COUNT: usize = 2000;

/// How to run a scenario.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct RunOptions {
    /// Create the cluster's temporary directory here [default: $TMPDIR, or /var/tmp if that is in
    /// memory]
    #[arg(long, value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,
    /// Verify the answers, but ignore the scenario's `[expect]` table
    #[arg(long)]
    pub answers_only: bool,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would show the comment as the command's description")]
    pub scale: Scale,
}

/// SIGINT or SIGTERM ended a run. Its processes and data are gone.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by a signal")]
pub struct Interrupted;

/// Runs `scenario` with the processes of `commands`, and with clients wrapped by `create_driver`.
///
/// An error means that the cluster could not be set up, or is [`Interrupted`]. Whatever goes wrong
/// later is in the report's `failures`.
pub fn run_scenario<D: Driver>(
    name: &str,
    scenario: &Scenario,
    options: &RunOptions,
    commands: &dyn Commands,
    create_driver: fn(Client) -> D,
) -> anyhow::Result<Report> {
    let scaled = Arc::new(options.scale.apply_to(scenario)?);
    let mut report = Report {
        scenario: name.to_owned(),
        scaled: (*scaled != *scenario).then(|| options.scale.clone()),
        answers_only: options.answers_only,
        ..Report::default()
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let max_thread_count =
        CLIENT_THREAD_COUNT * if scaled.load.clients > MAX_CACHED_CLIENT_COUNT { 2 } else { 1 };
    let thread_count = (core_count / 2).clamp(1, max_thread_count);
    let client_threads = Arc::new(ClientThreads::start_threads(thread_count)?);
    let control_runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("control")
        .enable_all()
        .build()?;
    let signal = control_runtime.block_on(async { watch_termination_signals() })?;

    let progress = Arc::new(Progress::new());
    let directory = choose_directory(options, &progress);
    progress.print_line(&format!("starting 6 replicas in 3 zones under {}", directory.display()));
    let cluster = Cluster::start(&scaled, commands, &directory)?;
    let run = Run {
        workload: Arc::new(Workload::new(&scaled)),
        scenario: scaled,
        cluster,
        client_threads,
        create_driver,
        progress,
        peak_disk_bytes: AtomicU64::new(0),
    };
    let result = control_runtime.block_on(async {
        tokio::select! {
            result = run.run_steps(&mut report) => Some(result),
            () = signal => None,
            exit = run.cluster.processes.wait_for_exit() => Some(Err(exit.into())),
        }
    });
    run.progress.clear_status();
    control_runtime.shutdown_background();
    report.failures.extend(result.ok_or(Interrupted)?.err().map(|error| format!("{error:#}")));
    if !report.failures.is_empty() {
        let replicas = 0..run.cluster.direct_config.replicas.len();
        report.replica_logs =
            replicas.map(|index| run.cluster.processes.read_log_tail(index)).collect();
    }
    report.evaluate_expectations(&scenario.expect);
    Ok(report)
}

fn choose_directory(options: &RunOptions, progress: &Progress) -> PathBuf {
    let default = Some(std::env::temp_dir()).filter(|directory| !is_in_memory(directory));
    let directory = options.directory.clone().or(default).unwrap_or_else(|| "/var/tmp".into());
    if is_in_memory(&directory) {
        progress.print_line("warning: the directory is in memory, so syncs cost nothing");
    }
    directory
}

fn create_connector(config: &Config) -> anyhow::Result<Connector> {
    let options = ClientOptions {
        timeout: REQUEST_TIMEOUT,
        connect_timeout: REQUEST_TIMEOUT,
        socket_count: 1,
        ..ClientOptions::default()
    };
    Ok(Connector::new(config, options)?)
}

struct Run<D> {
    scenario: Arc<Scenario>,
    workload: Arc<Workload>,
    cluster: Cluster,
    client_threads: Arc<ClientThreads>,
    create_driver: fn(Client) -> D,
    progress: Arc<Progress>,
    peak_disk_bytes: AtomicU64,
}

impl<D: Driver> Run<D> {
    /// Fills in as much of `report` as it can before an error.
    async fn run_steps(&self, report: &mut Report) -> anyhow::Result<()> {
        let direct_client =
            create_connector(&self.cluster.direct_config)?.connect_in_background()?;
        let (monitor, _polling_tasks) = Monitor::start_polling(&direct_client);
        let is_ready = || monitor.get_all_latest().filter(|all| all.iter().all(is_serving));
        monitor.wait_until("the first view", is_ready).await?;

        // The last history is that of the client that loads the accounts.
        let recorder = Recorder::start_thread(self.scenario.load.clients + 1);
        let connectors = self.create_connectors()?;
        // Dropping a client appends to the log, so all are kept until the replicas have stopped.
        let _loader = self.preload_ledger(&connectors, &recorder).await?;
        let clients = self.connect_clients(&connectors, &recorder).await?;
        // The replicas outside the replication quorum may still be working on the preload.
        let preloaded_op = monitor.get_highest_commit();
        let is_preloaded =
            || is_ready().filter(|all| all.iter().all(|s| s.applied_op.0 >= preloaded_op));
        monitor.wait_until("all replicas to apply the accounts", is_preloaded).await?;

        let load = Arc::new(OpenLoop {
            scenario: Arc::clone(&self.scenario),
            workload: Arc::clone(&self.workload),
            clients,
            origin: Instant::now() + LOOKAHEAD,
            threads: Arc::clone(&self.client_threads),
        });
        let faults = self.apply_load(&load, &recorder, &monitor, report).await?;
        let mut recording = recorder.finish_recording();
        report.generator_lateness = recording.lateness.get_percentiles();

        self.progress.print_line("waiting until all replicas have applied the same log");
        let acknowledged_op = recording.timings.iter().filter_map(|timing| timing.op).max();
        let driver = (self.create_driver)(direct_client.clone());
        let (histories, acknowledged_op) = (&recording.histories, acknowledged_op.unwrap_or(0));
        let states =
            read_final_states(&monitor, &driver, &self.workload, histories, acknowledged_op).await;
        // A fault may have been undone just now, and its catch-up needs a later sample.
        sleep(5 * POLL_INTERVAL).await;
        report.figures.rss_gib = self.cluster.processes.get_peak_rss_bytes() as f64 / GIB;
        report.figures.disk_gib = self.update_peak_disk_bytes() as f64 / GIB;
        self.cluster.processes.shut_down();
        let timings = std::mem::take(&mut recording.timings);
        figures::fill_report(report, &self.scenario, timings, &monitor.take_samples(), &faults);
        if let Some(error) = recording.first_error {
            let count = report.figures.failed_requests;
            report.failures.push(format!("{count} requests got no reply; the first: {error}"));
        }
        self.cluster.processes.check_for_exit()?;

        self.progress.print_line("verifying every answer against a reference ledger");
        let verification = Verification {
            workload: Arc::clone(&self.workload),
            histories: recording.histories,
            states: states?,
            faults,
            data_directories: self.cluster.list_data_directories(),
            progress: Arc::clone(&self.progress),
        };
        let task = tokio::task::spawn_blocking(|| verification.verify_answers());
        task.await??.fill_report(report);
        Ok(())
    }

    /// Returns a connector for each client thread and zone. Each opens a socket when first used.
    fn create_connectors(&self) -> anyhow::Result<Vec<Vec<Connector>>> {
        (0..self.client_threads.count_threads())
            .map(|_| self.cluster.client_configs.iter().map(create_connector).collect())
            .collect()
    }

    fn create_client(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
        index: usize,
    ) -> anyhow::Result<RecordedClient<D>> {
        let zone = self.scenario.load.get_client_zone(index);
        let connector = &connectors[self.client_threads.get_thread_index(index)][zone];
        let _guard = self.client_threads.get_runtime(index).enter();
        Ok(recorder.wrap_driver(index, (self.create_driver)(connector.connect_in_background()?)))
    }

    /// Creates the accounts and the id history, and returns the client that did.
    async fn preload_ledger(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
    ) -> anyhow::Result<RecordedClient<D>> {
        let load = &self.scenario.load;
        let history =
            (load.id_history > 0).then(|| format!(" and {} transfer ids", load.id_history));
        let step = format!("loading {} accounts{}", load.accounts, history.unwrap_or_default());
        self.progress.print_line(&step);
        let batch_count = (load.accounts + load.id_history) as f64 / f64::from(MAX_BATCH_SIZE);
        let batches = list_preload_batches(&self.scenario).enumerate().map(|(index, batch)| {
            self.progress.show_status(index as f64 / batch_count, &step);
            batch
        });
        let client = self.create_client(connectors, recorder, load.clients)?;
        submit_batches(&client, &self.workload, batches)
            .await
            .context("cannot load the accounts")?;
        Ok(client)
    }

    /// Returns the scenario's clients, each with a registered session.
    async fn connect_clients(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
    ) -> anyhow::Result<Vec<RecordedClient<D>>> {
        let load = &self.scenario.load;
        self.progress.print_line(&format!("connecting {} clients", load.clients));
        let mut tasks = JoinSet::new();
        let mut clients = Vec::new();
        while clients.len() < load.clients {
            let index = clients.len() + tasks.len();
            if index < load.clients && tasks.len() < MAX_CONNECTING_CLIENT_COUNT {
                let client = self.create_client(connectors, recorder, index)?;
                let workload = Arc::clone(&self.workload);
                tasks.spawn(async move {
                    // A session is registered by its first request. This one changes nothing.
                    let batch = BatchDescription::Accounts { first_index: 0, count: 1 };
                    let result = submit_batches(&client, &workload, [batch].into_iter()).await;
                    result
                        .map(|()| (index, client))
                        .with_context(|| format!("cannot connect client {index}"))
                });
            } else if let Some(result) = tasks.join_next().await {
                clients.push(result??);
                self.progress.show_status(clients.len() as f64 / load.clients as f64, "connecting");
            }
        }
        clients.sort_by_key(|&(index, _)| index);
        Ok(clients.into_iter().map(|(_, client)| client).collect())
    }

    /// Returns when every request has completed and every fault is undone.
    async fn apply_load(
        &self,
        load: &Arc<OpenLoop<D>>,
        recorder: &Recorder,
        monitor: &Arc<Monitor>,
        report: &mut Report,
    ) -> anyhow::Result<Vec<FaultRecord>> {
        let Scenario { warmup_s, duration_s, .. } = *self.scenario;
        let rate = self.scenario.load.transfers_per_s;
        self.progress.print_line(&format!(
            "offering {rate} transfers/s: {warmup_s:.1} s of warm-up, then {duration_s:.1} s"
        ));
        monitor.start_sampling(load.origin);
        let (end_faults, is_over) = watch::channel(false);
        let progress = Arc::clone(&self.progress);
        let injector = Injector {
            scenario: Arc::clone(&self.scenario),
            effects: Arc::clone(&self.cluster.effects),
            processes: Arc::clone(&self.cluster.processes),
            monitor: Arc::clone(monitor),
            data_directories: self.cluster.list_data_directories(),
            origin: load.origin,
            is_over,
            announce: Box::new(move |text| progress.print_line(&text)),
        };
        let send_and_drain = async {
            let request_count = load.send_requests().await;
            let wait_for_replies = || async {
                while recorder.get_progress().completed_requests < request_count {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let _ = timeout(FAULT_DRAIN_TIMEOUT, wait_for_replies()).await;
            end_faults.send_replace(true);
            let result = timeout(2 * REQUEST_TIMEOUT, wait_for_replies()).await;
            result.map_err(|_| {
                anyhow!("requests did not complete after their {REQUEST_TIMEOUT:?} timeout")
            })
        };
        let measure = self.measure_harness(load.origin, report);
        let run = async { tokio::try_join!(injector.run_faults(), measure, send_and_drain) };
        tokio::select! {
            result = run => result.map(|(faults, (), ())| faults),
            never = self.watch_load(load.origin, recorder, monitor) => match never {},
        }
    }

    /// Reports the emulator's counters and the use of processors during the measured time.
    async fn measure_harness(&self, origin: Instant, report: &mut Report) -> anyhow::Result<()> {
        let sample_at = async |offset: Duration| {
            sleep_until((origin + offset).into()).await;
            let replica_times = self.cluster.processes.list_processor_times();
            let counters = self.cluster.effects.take_emulator_counters()?;
            anyhow::Ok((ProcessorSample::read_counters(replica_times), counters))
        };
        let (start, _) = sample_at(self.scenario.get_warmup()).await?;
        let (end, counters) = sample_at(self.scenario.get_load_duration()).await?;
        report.processors = end.compute_usage_since(&start, counters.used_cores);
        report.emulator = counters;
        Ok(())
    }

    /// Shows the progress of the load, and samples the disk usage.
    async fn watch_load(
        &self,
        origin: Instant,
        recorder: &Recorder,
        monitor: &Monitor,
    ) -> std::convert::Infallible {
        let mut previous = (Instant::now(), 0);
        loop {
            sleep(STATUS_INTERVAL).await;
            self.update_peak_disk_bytes();
            let counts = recorder.get_progress();
            let rate = (counts.acknowledged_transfers - previous.1) as f64
                / previous.0.elapsed().as_secs_f64();
            previous = (Instant::now(), counts.acknowledged_transfers);
            let waiting_count = counts.submitted_requests - counts.completed_requests;
            let primary =
                monitor.find_primary().map_or("none".to_owned(), |index| index.to_string());
            self.progress.show_status(
                origin.elapsed().div_duration_f64(self.scenario.get_load_duration()).min(1.0),
                &format!(
                    "{rate:.0} transfers/s, {waiting_count} requests waiting, primary {primary}"
                ),
            );
        }
    }

    fn update_peak_disk_bytes(&self) -> u64 {
        let bytes = self.cluster.get_disk_usage_bytes();
        self.peak_disk_bytes.fetch_max(bytes, Ordering::Relaxed).max(bytes)
    }
}
