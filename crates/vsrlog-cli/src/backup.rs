//! `backup` and `restore`, over [`vsrlog::backup`].

use std::io::{IsTerminal, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use vsrlog::backup::{
    BackupError, BackupOptions, BackupVerification, Repository, create_backup_with_store,
    prune_backups_for, restore_backup_with_archive,
};
use vsrlog::op_ranges::parse_op_range;
use vsrlog::storage::LogHead;
use vsrlog::{Client, Config, OpNumber, ReplicaId, Role, StateMachine, View};

use crate::arguments::{CLIENT_LOG_FILTER, TIMEOUT_VARIABLE, create_connector};
use crate::init::{ArchiveArguments, LayoutArguments, print_new_cluster};
use crate::inspect::DirectoryArguments;
use crate::output::{create_header, format_head, format_mib, format_table};
use crate::process::{install_logger, run_async};
use crate::restorer::create_restorer;
use crate::status::ClusterStatus;

/// The time for which a replica that is down delays a round of statuses.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add what has changed to a backup directory, from a replica on this machine. It may be running.
    Create(CreateArguments),
    /// Show the ops to which a backup directory can be restored.
    List(RepositoryArguments),
    /// Check every file of a backup directory.
    Verify(RepositoryArguments),
    /// Delete the older checkpoints of a backup directory, and the log before the remaining ones.
    Prune {
        #[command(flatten)]
        repository: RepositoryArguments,
        /// The number of checkpoints to keep.
        #[arg(long, value_name = "COUNT")]
        keep: NonZeroUsize,
    },
}

#[derive(clap::Args)]
pub struct RepositoryArguments {
    /// The backup directory, or a URL such as s3://BUCKET/PREFIX.
    #[arg(value_name = "BACKUPS")]
    pub(crate) location: PathBuf,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    repository: RepositoryArguments,
    #[command(flatten)]
    pub(crate) source: DirectoryArguments,
    /// The rate at which the data directory is read.
    #[arg(long, value_name = "MIB_S", default_value_t = BackupOptions::default().rate_mib_s)]
    rate_mib_s: NonZeroU32,
    /// Do not ask the cluster what is committed, and copy the replica's whole log.
    #[arg(long)]
    offline: bool,
    /// Accept a checkpoint that the replica's peers have not confirmed, although its state may have diverged.
    #[arg(long)]
    allow_unconfirmed_checkpoint: bool,
    /// Also read all backups, replace what is missing or damaged, and fail if damage remains.
    #[arg(long)]
    repair: bool,
    /// Omit these ops if they await an import and are not known to be committed.
    #[arg(long, value_name = "OP|FIRST-LAST", value_delimiter = ',', value_parser = parse_op_range)]
    skip_ops: Vec<RangeInclusive<OpNumber>>,
    /// How long to wait for the cluster's answer.
    #[arg(long, value_name = "MS", env = TIMEOUT_VARIABLE, default_value_t = 10_000)]
    timeout_ms: u32,
}

#[derive(clap::Args)]
#[command(
    after_help = "Without a layout option, the replicas have the addresses of the old ones. Without an archive option, the new cluster has the old one's archive URL, and its own objects there."
)]
pub struct RestoreArguments {
    #[command(flatten)]
    pub(crate) repository: RepositoryArguments,
    /// Where to write the new cluster, as `init` does. Nothing is overwritten.
    directory: PathBuf,
    #[command(flatten)]
    options: RestoreOptions,
    #[command(flatten)]
    layout: LayoutArguments,
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Put the whole history in the data directories, although the old cluster had an archive.
    #[arg(long, conflicts_with = "archive")]
    no_archive: bool,
}

/// The options that select what is restored.
#[derive(clap::Args)]
#[command(about = None)]
pub(crate) struct RestoreOptions {
    /// The last op to restore [default: the last one in the backup].
    #[arg(long, value_name = "OP")]
    to_op: Option<u64>,
    /// Restore the ops before this log time, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = crate::parse_time, conflicts_with = "to_op")]
    to_time: Option<u64>,
    /// Omit the damaged segments of the history, and the ops that await an import and cannot be kept.
    #[arg(long)]
    allow_history_loss: bool,
    /// Also omit the damaged segments that a longer replay can recompute. Use it if that replay needs a lost segment.
    #[arg(long, requires = "allow_history_loss")]
    omit_recomputable_segments: bool,
}

pub(crate) fn run_command<S: StateMachine>(
    command: Command,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    let report = match command {
        Command::Create(arguments) => run_create(&arguments, create_state_machine)?,
        Command::List(arguments) => format_ranges(&Repository::open(arguments.location)?),
        Command::Verify(arguments) => run_verify(&Repository::open(arguments.location)?)?,
        Command::Prune { repository, keep } => {
            format_ranges(&prune_backups_for::<S>(repository.location, keep)?)
        }
    };
    Ok(std::io::stdout().write_all(report.as_bytes())?)
}

impl RestoreOptions {
    pub(crate) fn open_repository<S: StateMachine>(
        &self,
        arguments: &RepositoryArguments,
    ) -> anyhow::Result<Repository> {
        crate::ownership::check_repository(arguments, S::get_name())?;
        let mut repository = Repository::open(&arguments.location)?.with_state_machine::<S>();
        if self.allow_history_loss {
            repository = repository.with_history_loss_allowed();
        }
        if self.omit_recomputable_segments {
            repository = repository.with_recomputable_segments_omitted();
        }
        Ok(repository)
    }

    /// Calls `restore` with the last op to restore, and prints up to which entry it has restored `repository`.
    pub(crate) fn run_restore<T>(
        &self,
        repository: &Repository,
        restore: impl FnOnce(Option<OpNumber>) -> Result<(T, LogHead), BackupError>,
    ) -> anyhow::Result<T> {
        let last_kept_op = repository.find_last_kept_op()?;
        let last_op = match self.to_time.map(vsrlog::Timestamp) {
            Some(time) => Some(repository.find_op_before_time(time)?.ok_or_else(|| {
                let time = crate::format_timestamp(time);
                anyhow::anyhow!("the backups do not have the log on both sides of {time}; `backup list` shows what they cover")
            })?),
            None => self.to_op.map(OpNumber),
        };
        let (result, head) = restore(last_op).map_err(explain_lost_segment)?;
        let cluster_id = repository.get_cluster_id();
        let gaps = format_gaps(&repository.list_gaps());
        let head = match last_kept_op.filter(|&op| op < head.op) {
            Some(op) => format!(
                "op {op}\nThe later entries, up to {}, are restored with new ops, because they were not known to be committed",
                format_head(&head)
            ),
            None => format_head(&head),
        };
        writeln!(std::io::stdout(), "{gaps}Restored cluster {cluster_id} up to {head}")?;
        Ok(result)
    }
}

pub(crate) fn run_restore<S: StateMachine>(arguments: &RestoreArguments) -> anyhow::Result<()> {
    install_progress_logger();
    let RestoreArguments { repository, directory, options, layout, archive, no_archive } =
        arguments;
    let repository = options.open_repository::<S>(repository)?;
    let previous = repository.load_config()?;
    // The addresses of a group are those of nodes that still run.
    ensure!(
        previous.group_name.is_none() || layout.has_options(),
        "the backup is of a group; use `group restore`, or pass --replica or --base-port for a cluster of its own"
    );
    let locations = layout.to_locations(Some(repository.list_locations()?))?;
    let archive = archive.to_config()?.or(previous.archive).filter(|_| !no_archive);
    let config = options.run_restore(&repository, |last_op| {
        restore_backup_with_archive(&repository, last_op, directory, &locations, archive)
    })?;
    print_new_cluster(directory, &config)
}

pub(crate) fn explain_lost_segment(error: BackupError) -> anyhow::Error {
    match error {
        BackupError::DamagedSegment { .. } => {
            anyhow::anyhow!(
                "{error}; --allow-history-loss omits it, unless a replica needs it to start"
            )
        }
        error => error.into(),
    }
}

impl CreateArguments {
    pub(crate) fn find_path(&self) -> anyhow::Result<PathBuf> {
        self.source.select_path(self.offline)
    }
}

/// Progress is shown only on a terminal, so that a scheduled backup prints only its result and warnings.
pub(crate) fn install_progress_logger() {
    let level = if std::io::stderr().is_terminal() { "info" } else { "warn" };
    install_logger(&format!("{CLIENT_LOG_FILTER},vsrlog::backup={level}"));
}

fn run_create<S: StateMachine>(
    arguments: &CreateArguments,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<String> {
    install_progress_logger();
    let (config, data_directory) =
        (arguments.source.load_config(arguments.offline)?, arguments.find_path()?);
    let mut options = BackupOptions::default().with_state_machine::<S>();
    (options.rate_mib_s, options.repairs) = (arguments.rate_mib_s, arguments.repair);
    options.skipped_ops.clone_from(&arguments.skip_ops);
    options.allows_unconfirmed_checkpoint = arguments.allow_unconfirmed_checkpoint;
    if !arguments.offline {
        let connector = create_connector(&config, STATUS_TIMEOUT)?;
        let timeout = Duration::from_millis(arguments.timeout_ms.into());
        let (commit, status) = run_async(async {
            fetch_commit(&connector.connect_in_background()?, &config, timeout).await
        })?;
        (options.commit, options.trimmed_ops) = (Some(commit), list_trimmed_ops(&status));
    }
    let (location, restorer) =
        (&arguments.repository.location, create_restorer(create_state_machine));
    let summary = create_backup_with_store(&config, data_directory, location, &options, restorer)?;
    Ok(format!(
        "{}Backed up to {}: copied {}, reused {}\n",
        format_gaps(&summary.gaps),
        format_head(&summary.head),
        format_mib(summary.copied_bytes),
        format_mib(summary.reused_bytes)
    ))
}

/// Returns the value for [`BackupOptions::trimmed_ops`].
fn list_trimmed_ops(status: &ClusterStatus) -> Vec<(ReplicaId, Option<OpNumber>)> {
    let latest = status
        .iter_statuses()
        .map(|status| &status.membership)
        .max_by_key(|membership| membership.get_epoch());
    let find_op =
        |id| status.iter_statuses().find(|status| status.id == id).map(|status| status.trimmed_op);
    latest
        .iter()
        .flat_map(|membership| membership.iter_replicas())
        .map(|id| (id, find_op(id)))
        .collect()
}

/// Returns a committed op that is at least every op that was acknowledged before this call, and its
/// view. A primary's own commit number can be behind the replies of backups or of its predecessor, but
/// its log has all of those ops. Also returns the statuses that show it.
async fn fetch_commit(
    client: &Client,
    config: &Config,
    timeout: Duration,
) -> anyhow::Result<((View, OpNumber), ClusterStatus)> {
    let (start_time, mut target) = (Instant::now(), None);
    loop {
        let status = ClusterStatus::fetch_statuses(client, config).await;
        let primaries = status.iter_statuses().filter(|status| status.role == Role::Primary);
        if let Some(primary) =
            primaries.max_by_key(|status| status.view).filter(|_| status.is_serving)
        {
            target.take_if(|(view, _)| *view != primary.view);
            let (view, op) = *target.get_or_insert((primary.view, primary.head.op));
            if primary.commit >= op && primary.is_confirmed_primary(status.iter_statuses()) {
                return Ok(((view, op), status));
            }
        }
        if start_time.elapsed() >= timeout {
            let reason = match status.is_serving {
                true => "no quorum confirms the primary's view and log",
                false => &status.explanation,
            };
            bail!("cannot learn what is committed, so --offline is needed: {reason}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn run_verify(repository: &Repository) -> anyhow::Result<String> {
    let BackupVerification { file_count, damaged_paths, unchecked_paths, gaps, .. } =
        repository.verify_files()?;
    std::io::stdout().write_all(format_gaps(&gaps).as_bytes())?;
    for path in &unchecked_paths {
        writeln!(
            std::io::stdout(),
            "Not checked, because it has no checksum until the next backup: {}",
            path.display()
        )?;
    }
    for path in &damaged_paths {
        writeln!(std::io::stdout(), "{}", path.display())?;
    }
    ensure!(
        damaged_paths.is_empty(),
        "{} of {file_count} files are missing or damaged; run `backup create --repair`",
        damaged_paths.len()
    );
    Ok(format!("{file_count} files are intact\n"))
}

fn format_ranges(repository: &Repository) -> String {
    let mut rows = vec![create_header("CHECKPOINT LOG_ENDS_AT")];
    for range in repository.list_ranges() {
        rows.push(vec![format_head(&range.checkpoint.head), format_head(&range.head)]);
    }
    let (cluster_id, gaps) = (repository.get_cluster_id(), format_gaps(&repository.list_gaps()));
    let mut text = format!("Backups of cluster {cluster_id}\n{}{gaps}", format_table(&rows));
    // The error of an unreadable checkpoint is reported below.
    if let Ok(Some(op)) = repository.find_last_kept_op() {
        text += &format!(
            "A restore gives new ops to the entries after op {op}, which are not known to be committed\n"
        );
    }
    match repository.list_skipped_ops() {
        Ok(ranges) if ranges.is_empty() => {}
        Ok(ranges) => {
            text += &format!("The cluster has skipped ops {}\n", format_op_ranges(&ranges));
        }
        Err(error) => {
            text += &format!(
                "The listed ops may be too high, because no checkpoint is readable: {error}\n"
            )
        }
    }
    if let numbers @ [first_number, ..] = &repository.list_missing_segments()[..] {
        text += &format!(
            "The backups lack {} of the history's segments, from {first_number:012x} on; `backup verify` names the affected ops\n",
            numbers.len()
        );
    }
    text
}

/// Returns one line, or nothing if there is no gap.
fn format_gaps(gaps: &[RangeInclusive<OpNumber>]) -> String {
    if gaps.is_empty() {
        return String::new();
    }
    format!("The backups cannot be restored to ops {}\n", format_op_ranges(gaps))
}

fn format_op_ranges(ranges: &[RangeInclusive<OpNumber>]) -> String {
    Vec::from_iter(ranges.iter().map(|ops| format!("{} to {}", ops.start(), ops.end()))).join(", ")
}
