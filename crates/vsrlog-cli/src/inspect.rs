//! `inspect` and `verify` read the data directory of a stopped replica. They do not need the rest of the cluster.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use vsrlog::node::NodeId;
use vsrlog::storage::StorageError;
use vsrlog::storage::{EntryHeader, LogReader, Verification};
use vsrlog::{OpNumber, StateMachine, read_log};

use crate::arguments::{ConfigArguments, GroupArguments};
use crate::output::{format_head, format_list, format_table, format_timestamp};
use crate::restorer::create_restorer;

/// The damaged ranges or chunks that are named in a message.
const MAX_LISTED_COUNT: usize = 10;
const CATALOG_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// A data directory, by its path or by its replica.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct DirectoryArguments {
    /// The replica whose data directory the configuration names.
    #[arg(long, short, value_name = "ID", group = "source")]
    replica: Option<u8>,
    /// The node whose replica of --group has the data directory, instead of --replica.
    #[arg(long, value_name = "ID", group = "source", requires = "group")]
    node: Option<u16>,
    /// The data directory, instead of --replica.
    #[arg(long, value_name = "DIRECTORY", group = "source")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    config: ConfigArguments,
    #[command(flatten)]
    group: GroupArguments,
}

#[derive(clap::Args)]
pub struct InspectArguments {
    #[command(flatten)]
    pub(crate) directory: DirectoryArguments,
    /// Print the header of each entry as a line of JSON, instead of the summary.
    #[arg(long)]
    entries: bool,
    /// Start at this op.
    #[arg(long, value_name = "OP", default_value_t = 1, requires = "entries")]
    from_op: u64,
}

impl DirectoryArguments {
    /// If `is_offline`, the route of `--group` can be one that a node on this machine has saved.
    pub(crate) fn load_config(&self, is_offline: bool) -> anyhow::Result<vsrlog::Config> {
        let config = self.config.load_config()?;
        if is_offline {
            self.group.select_saved_route(&config, self.node.map(NodeId))?;
        }
        self.group.select_group(config, CATALOG_TIMEOUT)
    }

    pub(crate) fn find_path(&self) -> anyhow::Result<PathBuf> {
        self.select_path(self.node.is_some())
    }

    /// `is_offline` is as for [`Self::load_config`].
    pub(crate) fn select_path(&self, is_offline: bool) -> anyhow::Result<PathBuf> {
        if let Some(path) = &self.data_directory {
            return Ok(path.clone());
        }
        let config = self.load_config(is_offline)?;
        let id = match self.node {
            Some(node) => config.get_replica_on_node(NodeId(node))?.0,
            None => self.replica.expect("clap requires one of the three options"),
        };
        let replicas = config.replicas;
        let replica = replicas.get(usize::from(id)).with_context(|| {
            format!(
                "replica {id} does not exist; the configuration has {} replicas",
                replicas.len()
            )
        })?;
        Ok(replica.data_directory.clone())
    }

    fn open_log(&self) -> anyhow::Result<LogReader> {
        let path = self.find_path()?;
        read_log(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}

pub(crate) fn run_inspect(arguments: &InspectArguments) -> anyhow::Result<()> {
    let mut log = arguments.directory.open_log()?;
    if !arguments.entries {
        return Ok(std::io::stdout().write_all(format_summary(&log).as_bytes())?);
    }
    let mut output = BufWriter::new(std::io::stdout().lock());
    log.seek_to_op(OpNumber(arguments.from_op));
    for entry in log {
        let line = match entry {
            Ok(entry) => convert_header(entry.get_header()),
            Err(StorageError::DamagedEntries(ops)) => {
                json!({"op": ops.start(), "kind": "Damaged", "last_op": ops.end()})
            }
            Err(error) => return Err(error.into()),
        };
        writeln!(output, "{line}")?;
    }
    Ok(output.flush()?)
}

fn convert_header(header: &EntryHeader) -> serde_json::Value {
    json!({
        "op": header.op,
        "view": header.view,
        "kind": format!("{:?}", header.kind),
        "time": format_timestamp(header.timestamp),
        "session": header.session,
        "request_number": header.request_number,
        "body_bytes": header.body_size,
        "checksum": header.checksum.to_string(),
    })
}

fn format_summary(log: &LogReader) -> String {
    let mut rows = match log.get_identity() {
        Some(identity) => vec![
            ("cluster", identity.cluster.to_string()),
            ("replica", identity.replica.to_string()),
            ("epoch", identity.membership.get_epoch().to_string()),
            ("members", format_list(identity.membership.iter_replicas())),
            (
                "zones",
                format_list(identity.membership.get_members().iter().map(|member| member.zone)),
            ),
            ("voters", format_list(identity.membership.get_voters().iter())),
            ("state machine version", identity.membership.get_version().to_string()),
        ],
        None => vec![("cluster", "unknown, because the superblock is lost".to_owned())],
    };
    let (head, checkpoint) = (log.get_head(), log.get_checkpoint());
    rows.extend([
        ("view", log.get_view().to_string()),
        ("log starts after", format!("op {}", log.get_trimmed_op())),
        ("log ends at", format!("{} of view {}", format_head(&head), head.view)),
        ("recorded commit", format!("op {}", log.get_commit())),
        ("checkpoint", format_head(&checkpoint.head)),
    ]);
    rows.extend(checkpoint.find_manifest().map(|manifest| ("manifest", manifest.to_string())));
    rows.extend(log.find_last_segment().map(|id| ("last history segment", id.to_string())));
    format_table(&Vec::from_iter(
        rows.into_iter().map(|(name, value)| vec![format!("{name}:"), value]),
    ))
}

pub(crate) fn run_verify<S: StateMachine>(
    arguments: &DirectoryArguments,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    let mut log = arguments.open_log()?;
    let restorer = create_restorer(create_state_machine);
    let verification = log.verify_data_with_store(arguments.find_path()?, restorer)?;
    let Verification { entry_count, chunk_count, .. } = verification;
    let mut report = format!("{entry_count} entries and {chunk_count} chunks are intact\n");
    let history = &verification.history;
    for (count, state) in [
        (history.segment_count, "are intact"),
        (history.archived_segment_count, "are only in the archive, and were not read"),
    ] {
        if count > 0 {
            report += &format!("{count} segments of the history {state}\n");
        }
    }
    if verification.has_torn_write {
        report += "note: the last write is incomplete, as after a crash; a start discards it\n";
    }
    if verification.has_lost_metadata_copy {
        report += "note: a copy of the superblock or of the chunk index is damaged or outdated; \
                   a start rewrites it\n";
    }
    std::io::stdout().write_all(report.as_bytes())?;
    let problems = list_problems(&verification, &log);
    let advice = format_advice(&verification, log.get_trimmed_op(), problems.len());
    ensure!(problems.is_empty(), "{}; {advice}", problems.join("; "));
    Ok(())
}

/// Peers repair everything except a preserved log, which has only ops up to `trimmed_op`.
fn format_advice(
    verification: &Verification,
    trimmed_op: OpNumber,
    problem_count: usize,
) -> String {
    let damaged_ops = &verification.damaged_ops;
    let preserved_count = damaged_ops.iter().filter(|ops| *ops.end() <= trimmed_op).count();
    if preserved_count == 0 {
        return "start the replica, which then fetches this from its peers".to_owned();
    }
    let mut advice = format!(
        "the damaged ops up to op {trimmed_op} are in a preserved log, which peers do not repair: if no member \
         has an intact copy, pass them to `import-log --skip-ops`"
    );
    if preserved_count < damaged_ops.len() || problem_count > 1 {
        advice += "; start the replica, which then fetches the rest from its peers";
    }
    advice
}

fn list_problems(verification: &Verification, log: &LogReader) -> Vec<String> {
    let Verification { damaged_ops, damaged_chunks, is_empty, history, .. } = verification;
    let describe_damage = |noun: &str, items: Vec<String>| {
        let suffix = if items.len() > MAX_LISTED_COUNT { " and more" } else { "" };
        let list = format_list(items.iter().take(MAX_LISTED_COUNT));
        (!items.is_empty()).then(|| format!("damaged {noun}: {list}{suffix}"))
    };
    let ops = damaged_ops.iter().map(|ops| format!("{} to {}", ops.start(), ops.end()));
    let segments = history
        .damaged_segments
        .iter()
        .map(|range| format!("{} to {}", range.start(), range.end()));
    let uncopied_count = history.uncopied_segment_count;
    let (trimmed_op, checkpoint_op) = (log.get_trimmed_op(), log.get_checkpoint().head.op);
    let problems = [
        is_empty.then(|| "data that the replica may have acknowledged is missing".to_owned()),
        (trimmed_op > checkpoint_op)
            .then(|| format!("the transfer of the checkpoint at op {trimmed_op} is unfinished")),
        (verification.store_error.as_ref())
            .map(|error| format!("cannot read the embedded store: {error}")),
        describe_damage("ops", ops.collect()),
        describe_damage("chunks", damaged_chunks.iter().map(ToString::to_string).collect()),
        describe_damage("segments of the history", segments.collect()),
        (uncopied_count > 0)
            .then(|| format!("{uncopied_count} segments of the history are not copied yet")),
    ];
    problems.into_iter().flatten().collect()
}
