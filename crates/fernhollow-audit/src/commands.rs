//! The three ways to run: everything on one machine, or the load and each replica on their own.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use vsrlog::testing::find_free_address;
use vsrlog::{ArchiveConfig, Config, Epoch, Membership, ReplicaId, ReplicaLocation};

use crate::faults::{CLIENTS, FaultOptions, Scheduler, Scope, start_emulator};
use crate::recorder::{LoadOptions, create_accounts, record_history};
use crate::run::{Run, RunOptions};
use crate::{VOTER_COUNT, get_unix_time, print_event};

const ZONE_COUNT: usize = 3;
/// The id budget must hold this much of the load.
const MIN_ID_WINDOW_S: u64 = 100;
/// What an id of the window takes of a local disk budget, by `docs/ledger.md`.
const BUDGET_BYTES_PER_ID: u64 = 40;

#[derive(clap::Args)]
pub(crate) struct ClusterOptions {
    /// The size of the log between two checkpoints. The other sizes of the log follow from it
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u64).range(1..=1_024))]
    checkpoint_interval_mib: u64,
    /// The idle time after which a session expires
    #[arg(long, default_value_t = 8_000)]
    session_timeout_ms: u64,
    /// A factor for the heartbeat interval and the timeouts that suspect a replica. Raise it on few
    /// cores, where the heartbeats of a view change alone saturate the emulator
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100))]
    heartbeat_scale: u64,
}

impl ClusterOptions {
    /// Makes checkpoints, trimming and scrubbing frequent.
    fn apply_settings(&self, config: &mut Config) {
        let interval_mib = self.checkpoint_interval_mib;
        config.storage.checkpoint_interval_mib = Some(interval_mib);
        config.storage.segment_size_mib = interval_mib.div_ceil(2);
        config.storage.log_retention_mib = 2 * interval_mib;
        config.storage.max_log_size_mib = 64 + 16 * interval_mib;
        config.protocol.session_timeout_ms = self.session_timeout_ms;
        config.protocol.heartbeat_interval_ms *= self.heartbeat_scale;
        config.protocol.suspicion_timeout_ms *= self.heartbeat_scale;
        config.protocol.lag_timeout_ms *= self.heartbeat_scale;
        // Damage that stays latent on many replicas would leave the fault model.
        config.protocol.scrub_bytes_per_s = 16 << 20;
        config.protocol.scrub_interval_ms = 5_000;
    }
}

#[derive(clap::Args)]
pub(crate) struct LocalArguments {
    /// Where the cluster's temporary directory is created. A failed run leaves it there
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Move the history below the id window to an archive at this URL or in this existing directory
    #[arg(long)]
    archive: Option<String>,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    faults: FaultOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    run: RunOptions,
}

#[derive(clap::Args)]
pub(crate) struct LoadArguments {
    /// The configuration of a cluster with a new ledger
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    run: RunOptions,
}

#[derive(clap::Args)]
pub(crate) struct SuperviseArguments {
    /// The configuration of a cluster of six replicas, whose data may be destroyed
    #[arg(long)]
    config: PathBuf,
    /// The replica to run
    #[arg(long)]
    replica: u8,
    /// Where the replica's log and its effective configuration are written
    #[arg(long)]
    output_directory: PathBuf,
    /// The time after which no fault starts. It is absolute, so that it outlasts a power loss
    #[arg(long)]
    fault_end_unix_s: u64,
    #[command(flatten)]
    faults: FaultOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    run: RunOptions,
}

/// The checker must still remember a recent batch when it is repeated or looked up.
fn check_id_budget(load: &LoadOptions, id_budget: u64) -> Result<()> {
    let min_budget = MIN_ID_WINDOW_S.saturating_mul(load.transfers_per_s);
    ensure!(
        id_budget >= min_budget,
        "--id-budget is {id_budget}, but {MIN_ID_WINDOW_S} s of --transfers-per-s need {min_budget}"
    );
    Ok(())
}

/// Creates a cluster of six voters, with one spare replica per zone in its configuration.
fn create_local_cluster(directory: &Path) -> Result<Config> {
    let create_location = |zone| anyhow::Ok(ReplicaLocation::new(find_free_address()?, zone));
    let zones: Vec<_> =
        (0..VOTER_COUNT).map(|index| (index * ZONE_COUNT / VOTER_COUNT) as u8).collect();
    let locations = zones.iter().copied().map(create_location).collect::<Result<Vec<_>>>()?;
    let mut config = vsrlog::create_cluster(directory, &locations)?;
    let membership = Membership::new(Epoch::default(), zones)?;
    for zone in 0..ZONE_COUNT as u8 {
        config.add_replica(create_location(zone)?, &membership, directory)?;
    }
    Ok(config)
}

pub(crate) fn run_local(arguments: &LocalArguments, id_budget: u64) -> Result<()> {
    check_id_budget(&arguments.load, id_budget)?;
    let directory = (tempfile::Builder::new()
        .prefix("fernhollow-audit-")
        .tempdir_in(&arguments.directory))
    .with_context(|| format!("cannot create a directory in {}", arguments.directory.display()))?;
    audit_local_cluster(arguments, directory.path(), id_budget).map_err(|error| {
        error.context(format!("the replicas' logs and data are in {}", directory.keep().display()))
    })
}

fn audit_local_cluster(arguments: &LocalArguments, directory: &Path, id_budget: u64) -> Result<()> {
    let LocalArguments { load, faults, cluster, .. } = arguments;
    let run = Run::start_checker(&arguments.run, load.accounts, id_budget);
    run.evidence.keep_gaps_in(directory)?;
    let mut config = create_local_cluster(directory)?;
    cluster.apply_settings(&mut config);
    // This budget holds every id of the window, so the id budget alone decides what is in it.
    let local_budget_mib = (id_budget * BUDGET_BYTES_PER_ID).div_ceil(1 << 20);
    config.archive =
        arguments.archive.as_ref().map(|url| ArchiveConfig::new(url, local_budget_mib));
    config.validate()?;
    if config.archive.is_some() {
        vsrlog::mark_archive(&config)?;
    }
    config.save(directory.join(vsrlog::CONFIG_FILE_NAME))?;
    let (emulator, rules) = start_emulator(&config, run.get_seed())?;
    let client_config = emulator.route_config(&config, CLIENTS);
    let scope = Scope::Cluster {
        emulator: Box::new(emulator),
        rules,
        transfers_per_s: load.transfers_per_s,
    };
    let scheduler = &Scheduler::start_replicas(
        run.clone(),
        faults.clone(),
        &config,
        scope,
        directory,
        id_budget,
    )?;
    let runtime = Runtime::new()?;
    runtime.block_on(create_accounts(&client_config, &run, load.accounts))?;

    let is_recorded = AtomicBool::new(false);
    let load_duration = std::thread::scope(|scope| {
        let (end_sender, end_receiver) = tokio::sync::oneshot::channel::<()>();
        let watcher =
            scope.spawn(|| scheduler.watch_replicas(|| is_recorded.load(Ordering::SeqCst)));
        let faults = scope.spawn(move || {
            let _end_sender = end_sender;
            scheduler.inject_faults(Duration::from_secs(load.duration_s))
        });
        let history =
            record_history(&client_config, &run, load, async { drop(end_receiver.await) });
        let load_duration = runtime.block_on(run.run_until_aborted(history));
        is_recorded.store(true, Ordering::SeqCst);
        for thread in [faults, watcher] {
            thread.join().expect("the scheduler panicked")?;
        }
        load_duration
    });
    drop(runtime);
    scheduler.log_emulator_load();
    run.print_verdict(load_duration)
}

pub(crate) fn run_load(arguments: &LoadArguments, id_budget: u64) -> Result<()> {
    let load = &arguments.load;
    check_id_budget(load, id_budget)?;
    let config = Config::load(&arguments.config)?;
    let run = Run::start_checker(&arguments.run, load.accounts, id_budget);
    let load_duration = Runtime::new()?.block_on(run.run_until_aborted(async {
        create_accounts(&config, &run, load.accounts).await?;
        print_event(format_args!("the load starts"));
        record_history(
            &config,
            &run,
            load,
            tokio::time::sleep(Duration::from_secs(load.duration_s)),
        )
        .await
    }));
    run.print_verdict(load_duration)
}

/// Runs one replica until this process is killed. Violations appear in the log of events.
pub(crate) fn supervise_replica(arguments: &SuperviseArguments, id_budget: u64) -> Result<()> {
    let mut config = Config::load(std::path::absolute(&arguments.config)?)?;
    let replica_count = config.replicas.len();
    ensure!(
        replica_count == VOTER_COUNT,
        "the cluster has {replica_count} replicas, not {VOTER_COUNT}"
    );
    arguments.cluster.apply_settings(&mut config);
    let id = ReplicaId(arguments.replica);
    ensure!(id.to_index() < replica_count, "the configuration has no replica {id}");
    let run = Run::start_checker(&arguments.run, 0, id_budget);
    let SuperviseArguments { faults, output_directory, .. } = arguments;
    let scope = Scope::Replica(id);
    let scheduler = Scheduler::start_replicas(
        run,
        faults.clone(),
        &config,
        scope,
        output_directory,
        id_budget,
    )?;
    let duration = Duration::from_secs(arguments.fault_end_unix_s).saturating_sub(get_unix_time());
    std::thread::scope(|scope| {
        // The replica keeps running after an error, which the scheduler has logged.
        scope.spawn(|| scheduler.inject_faults(duration));
        scheduler.watch_replicas(|| false)
    })
}
