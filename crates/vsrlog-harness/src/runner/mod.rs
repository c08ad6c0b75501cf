//! Runs a scenario: starts a cluster, loads the accounts, applies the load and the faults, verifies
//! every answer, and returns the report.
//!
//! The clients have threads to themselves. Another tokio runtime polls the replicas and injects
//! faults, so that it keeps its schedule under any load, and so that its blocking calls delay no
//! reply.

mod clients;
mod cluster;
mod existing;
mod extension;
mod figures;
mod loading;
mod progress;
mod restoration;
mod verification;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::runtime::Builder;
use vsrlog::{Client, Config};

use self::clients::create_connector;
use self::cluster::Cluster;
pub use self::cluster::Commands;
use self::progress::Progress;
use self::verification::{Verification, read_final_states};
use crate::driver::Driver;
use crate::launcher::{GIB, is_in_memory, watch_termination_signals};
use crate::load::{ClientThreads, LOOKAHEAD, OpenLoop, Recorder, Workload};
use crate::monitor::{Monitor, POLL_INTERVAL, is_serving};
use crate::report::Report;
use crate::scenario::{Scale, Scenario, ZONE_COUNT};

/// A request without a reply for this long fails, and with it the run.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A multiple of the number of zones, so that a thread's clients usually share one socket.
const CLIENT_THREAD_COUNT: usize = 6;
/// With more clients a request costs twice as much in cache misses, so they get twice the threads.
const MAX_CACHED_CLIENT_COUNT: usize = 2000;
/// Above this rate those threads would be over half busy, so it doubles them too.
const MAX_REQUESTS_PER_S: f64 = 80_000.0;

/// How to run a scenario.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct RunOptions {
    /// Create the cluster's temporary directory here [default: $TMPDIR, or /var/tmp if that is in
    /// memory]
    #[arg(long, value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,
    /// Use the new, running cluster of this configuration file, and start no process
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with_all = ["directory", "complete_faults", "wait_for_trimming"]
    )]
    pub config: Option<PathBuf>,
    /// Verify the answers, but ignore the scenario's `[expect]` table
    #[arg(long)]
    pub answers_only: bool,
    /// Continue an unmeasured load until every fault with `for_s` or `until_lag_ops` has ended
    #[arg(long)]
    pub complete_faults: bool,
    /// Run one `kill` at a time on trimmed logs, until the killed replicas need a checkpoint, and
    /// end with trimmed logs; implies --complete-faults
    #[arg(long)]
    pub wait_for_trimming: bool,
    /// The pause between two status queries to a replica, if not the default of 10 ms.
    #[arg(skip)]
    pub status_interval: Option<Duration>,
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
        existing_cluster: options.config.is_some(),
        answers_only: options.answers_only,
        ..Report::default()
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let requests_per_s = scaled.load.transfers_per_s / scaled.load.get_mean_batch_size();
    let is_heavy =
        scaled.load.clients > MAX_CACHED_CLIENT_COUNT || requests_per_s > MAX_REQUESTS_PER_S;
    let max_thread_count = CLIENT_THREAD_COUNT * if is_heavy { 2 } else { 1 };
    let thread_count = (core_count / 2 / ZONE_COUNT * ZONE_COUNT).clamp(1, max_thread_count);
    let client_threads = Arc::new(ClientThreads::start_threads(thread_count)?);
    let control_runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("control")
        .enable_all()
        .build()?;
    let signal = control_runtime.block_on(async { watch_termination_signals() })?;

    let progress = Arc::new(Progress::new());
    let (config, local) = match &options.config {
        Some(path) => (existing::load_config(path, &scaled)?, None),
        None => {
            let directory = choose_directory(options, &progress);
            let path = directory.display();
            let count = scaled.replicas;
            progress.print_line(&format!("starting {count} replicas in 3 zones under {path}"));
            let cluster = Cluster::start(&scaled, commands, &directory)?;
            (cluster.direct_config.clone(), Some(cluster))
        }
    };
    let run = Run {
        workload: Arc::new(Workload::new(&scaled)),
        scenario: scaled,
        options: options.clone(),
        config,
        local,
        client_threads,
        create_driver,
        progress,
    };
    let wait_for_exit = async { Some(run.local.as_ref()?.processes.wait_for_exit().await) };
    let result = control_runtime.block_on(async {
        tokio::select! {
            result = run.run_steps(&mut report) => Some(result),
            () = signal => None,
            Some(exit) = wait_for_exit => Some(Err(exit.into())),
        }
    });
    run.progress.clear_status();
    control_runtime.shutdown_background();
    report.failures.extend(result.ok_or(Interrupted)?.err().map(|error| format!("{error:#}")));
    if let Some(cluster) = run.local.as_ref().filter(|_| !report.failures.is_empty()) {
        let replicas = 0..run.config.replicas.len();
        report.replica_logs =
            replicas.map(|index| cluster.processes.read_log_tail(index)).collect();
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

struct Run<D> {
    scenario: Arc<Scenario>,
    options: RunOptions,
    workload: Arc<Workload>,
    /// Has the replicas' own addresses.
    config: Config,
    /// The processes of the run, unless the cluster is an existing one.
    local: Option<Cluster>,
    client_threads: Arc<ClientThreads>,
    create_driver: fn(Client) -> D,
    progress: Arc<Progress>,
}

impl<D: Driver> Run<D> {
    /// Fills in as much of `report` as it can before an error.
    async fn run_steps(&self, report: &mut Report) -> anyhow::Result<()> {
        let replica_count = self.config.replicas.len();
        self.progress.print_line("waiting until all replicas serve");
        let direct_client = create_connector(&self.config)?.connect().await?;
        let interval = self.options.status_interval.unwrap_or(POLL_INTERVAL);
        let (monitor, _polling_tasks) =
            Monitor::start_polling(&direct_client, replica_count, interval);
        let is_ready = || monitor.get_all_latest().filter(|all| all.iter().all(is_serving));
        monitor.wait_until("the first view", is_ready).await?;
        let driver = (self.create_driver)(direct_client);
        existing::check_ledger_is_empty(&driver).await?;

        // The last history is that of the client that loads the accounts.
        let recorder = Recorder::start_thread(self.scenario.load.clients + 1);
        let connectors = self.create_connectors()?;
        // Dropping a client appends to the log, so all are kept until the replicas have stopped.
        let loader = self.preload_ledger(&connectors, &recorder).await?;
        let clients = self.connect_clients(&connectors, &recorder).await?;
        // The replicas outside the replication quorum may still be working on the preload.
        let preloaded_op = monitor.get_highest_commit();
        let is_preloaded =
            || is_ready().filter(|all| all.iter().all(|s| s.applied_op.0 >= preloaded_op));
        monitor.wait_until("all replicas to apply the accounts", is_preloaded).await?;

        crate::load::prefault_heap(&self.scenario);
        let load = Arc::new(OpenLoop {
            scenario: Arc::clone(&self.scenario),
            workload: Arc::clone(&self.workload),
            clients,
            replica_count,
            origin: Instant::now() + LOOKAHEAD,
            threads: Arc::clone(&self.client_threads),
        });
        let (mut faults, extension) =
            self.apply_load(&load, &loader, &recorder, &monitor, report).await?;
        let mut recording = recorder.finish_recording();
        report.generator_lateness = recording.lateness.get_percentiles();

        self.progress.print_line("waiting until all replicas have applied the same log");
        let states =
            read_final_states(&monitor, &driver, &self.workload, &recording.histories).await;
        // A catch-up needs a sample after the first one of a boot.
        monitor.refresh_statuses().await;
        let samples = monitor.take_samples();
        let count_voters =
            |all: Vec<vsrlog::ReplicaStatus>| all[0].membership.get_voter_count() as u64;
        report.figures.final_voters = monitor.get_all_latest().map(count_voters);
        if let Some(cluster) = &self.local {
            report.figures.rss_gib = Some(cluster.processes.get_peak_rss_bytes() as f64 / GIB);
            report.figures.disk_gib = Some(cluster.update_peak_disk_bytes() as f64 / GIB);
            cluster.processes.shut_down();
        } else {
            faults = existing::list_restarts(&samples);
        }
        let timings = std::mem::take(&mut recording.timings);
        figures::fill_report(report, &self.scenario, timings, &samples, &faults, extension);
        if let Some(error) = recording.first_error {
            let count = report.figures.failed_requests;
            report.failures.push(format!("{count} requests got no reply; the first: {error}"));
        }
        self.local.iter().try_for_each(|cluster| cluster.processes.check_for_exit())?;

        if let Some(restoration) = self.local.as_ref().and_then(Cluster::take_restoration) {
            let count = self.verify_backup(restoration, &recording.histories).await;
            report.figures.repeated_ids_after_restore =
                Some(count.context("cannot verify the backup")?);
        }
        self.progress.print_line("verifying every answer against a reference ledger");
        let verification = Verification {
            workload: Arc::clone(&self.workload),
            histories: recording.histories,
            states: states?,
            faults,
            data_directories: self.local.iter().flat_map(Cluster::list_data_directories).collect(),
            progress: Arc::clone(&self.progress),
        };
        let task = tokio::task::spawn_blocking(|| verification.verify_answers());
        task.await??.fill_report(report);
        Ok(())
    }
}
