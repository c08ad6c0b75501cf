//! `force-new-cluster`, over [`Survivors`]. It changes no existing data, and refuses while any
//! replica of the old cluster answers, or while a possible loss has not been accepted.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use vsrlog::backup::Survivors;
use vsrlog::op_ranges::parse_op_range;
use vsrlog::{Config, OpNumber, ReplicaId, StateMachine};

use crate::address_probe::probe_address;
use crate::arguments::ConfigArguments;
use crate::backup::{explain_lost_segment, install_progress_logger};
use crate::init::{LayoutArguments, print_new_cluster};
use crate::output::{create_header, format_head, format_list, format_table};
use crate::restorer::create_restorer;

#[derive(clap::Args)]
#[command(
    after_help = "Without a layout option, the replicas have the addresses and roles of the old ones."
)]
pub struct Arguments {
    /// Where to write the new cluster, as `init` does. Nothing is overwritten.
    directory: PathBuf,
    #[command(flatten)]
    config: ConfigArguments,
    #[command(flatten)]
    source: SourceArguments,
    /// How long to wait for answers from the old cluster.
    #[arg(long, value_name = "MS", default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
    #[command(flatten)]
    layout: LayoutArguments,
}

/// The options that select the data of a stopped cluster.
#[derive(clap::Args)]
#[command(about = None)]
pub(crate) struct SourceArguments {
    /// The data directory of a stopped replica. Repeat it for every one that is left. Each is marked as retired, and
    /// no replica starts on it afterwards.
    #[arg(long = "data-directory", value_name = "DIRECTORY", required = true)]
    data_directories: Vec<PathBuf>,
    /// Continue although acknowledged requests after this op, which a run without this option names, may
    /// be lost.
    #[arg(long, value_name = "OP")]
    accept_loss_after_op: Option<u64>,
    /// Omit the segments of the history that neither a directory nor the archive has intact, and the ops that await
    /// an import and cannot be kept.
    #[arg(long)]
    allow_history_loss: bool,
    /// Also omit the damaged segments that a longer replay can recompute. Use it if that replay needs a lost segment.
    #[arg(long, requires = "allow_history_loss")]
    omit_recomputable_segments: bool,
    /// Continue if a data directory cannot be marked as retired, as on a read-only file system.
    #[arg(long)]
    allow_unmarked_directories: bool,
    /// Start from the latest checkpoint even if too few replicas have confirmed it, so that its state may have diverged.
    #[arg(long)]
    allow_unconfirmed_checkpoint: bool,
    /// Omit these ops if they await an import and are not known to be committed.
    #[arg(long, value_name = "OP|FIRST-LAST", value_delimiter = ',', value_parser = parse_op_range)]
    skip_ops: Vec<RangeInclusive<OpNumber>>,
}

pub(crate) fn run_command<S: StateMachine>(
    arguments: &Arguments,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    install_progress_logger();
    let config = arguments.config.load_cluster_config()?;
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    let survivors = read_survivors(&arguments.source, &config, timeout, create_state_machine)?;
    let locations = arguments.layout.to_locations(Some(survivors.list_locations()))?;
    let new_config =
        survivors.create_cluster(&arguments.directory, &locations).map_err(explain_lost_segment)?;
    print_new_cluster(&arguments.directory, &new_config)
}

/// Reads the directories of the cluster `config`, and prints what they hold. Fails if a replica answers within `timeout`, or
/// if a possible loss has not been accepted.
pub(crate) fn read_survivors<S: StateMachine>(
    arguments: &SourceArguments,
    config: &Config,
    timeout: Duration,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<Survivors> {
    for path in &arguments.data_directories {
        crate::ownership::check_directory(path, S::get_name())?;
    }
    let configured =
        config.iter_replicas().map(|(id, config)| (id, config.address.clone())).collect();
    check_replicas_are_stopped(&configured, timeout)?;
    let restore_state = create_restorer(create_state_machine);
    let mut source_directories = Survivors::read_directories_with_stores(
        config,
        &arguments.data_directories,
        restore_state,
    )?
    .with_state_machine::<S>()
    .with_skipped_ops(arguments.skip_ops.clone());
    check_replicas_are_stopped(
        &(&source_directories.list_member_addresses() - &configured),
        timeout,
    )?;
    std::io::stdout().write_all(format_report(&source_directories).as_bytes())?;
    let op = source_directories.get_selected().1.op;
    ensure!(
        !source_directories.may_lose_requests() || arguments.accept_loss_after_op == Some(op.0),
        "nothing was created; add further data directories, or pass --accept-loss-after-op {op}"
    );
    if arguments.allow_history_loss {
        source_directories = source_directories.with_history_loss_allowed();
    }
    if arguments.omit_recomputable_segments {
        source_directories = source_directories.with_recomputable_segments_omitted();
    }
    if arguments.allow_unmarked_directories {
        source_directories = source_directories.with_unmarked_directories_allowed();
    }
    if arguments.allow_unconfirmed_checkpoint {
        source_directories = source_directories.with_unconfirmed_checkpoint_allowed();
    }
    Ok(source_directories)
}

/// Fails if anything answers at one of the addresses of `replicas` within `timeout`.
fn check_replicas_are_stopped(
    replicas: &BTreeSet<(ReplicaId, String)>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = replicas
            .iter()
            .map(|(_, address)| scope.spawn(move || probe_address(address, timeout)));
        let threads: Vec<_> = threads.collect();
        threads.into_iter().map(|handle| handle.join().expect("a probe does not panic")).collect()
    });
    let mut running = Vec::new();
    for ((id, address), result) in replicas.iter().zip(results) {
        if result.with_context(|| format!("cannot check whether replica {id} runs at {address}"))? {
            running.push(format!("{id} at {address}"));
        }
    }
    ensure!(
        running.is_empty(),
        "these replicas are running: {}; if their cluster cannot serve, stop them, and pass their data \
         directories",
        format_list(running)
    );
    Ok(())
}

fn format_report(source_directories: &Survivors) -> String {
    let mut rows = vec![create_header("REPLICA DIRECTORY COMPLETE INTACT_UP_TO")];
    for source_directory in source_directories.get_survivors() {
        let head = source_directory.restorable_head;
        rows.push(vec![
            source_directory.replica.to_string(),
            source_directory.data_directory.display().to_string(),
            if source_directory.is_complete { "yes" } else { "no" }.to_owned(),
            head.map_or("nothing".to_owned(), |head| {
                format!("{} of view {}", format_head(&head), head.view)
            }),
        ]);
    }
    let (selected, head) = source_directories.get_selected();
    let (head, required_count) = (format_head(&head), source_directories.get_required_count());
    let loss = if source_directories.may_lose_requests() {
        format!(
            "Fewer than {required_count} directories of voters are complete, so acknowledged requests may be \
             lost: any after {head}, and any that a later view put in place of this log's last entries. \
             The entries that are not known to be committed get new ops, so the last kept op may be lower."
        )
    } else {
        "No acknowledged request is lost, unless a directory is an old copy.".to_owned()
    };
    let mut survivors = source_directories.get_survivors().iter();
    let marker = survivors.find_map(|survivor| survivor.retirement_marker.as_ref());
    let retirement = marker.map_or(String::new(), |path| {
        format!(
            "{} names a cluster that an earlier run has created. If that cluster has served, the new one lacks \
             its requests.\n",
            path.display()
        )
    });
    format!(
        "{}The new cluster gets the log of replica {} up to {head}, including requests that were \
         never answered.\n{loss}\n{retirement}",
        format_table(&rows),
        selected.replica
    )
}
