//! Creates a cluster whose replicas all start with the same checkpoint and committed log.
//!
//! Entries and chunks do not name their cluster, so they keep their times and original ops. New ops
//! continue after a [gap](vsrlog_format::op_gaps). One call writes every data directory, because replicas
//! that were restored to different ops would each take their own log as committed.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, CheckpointError, ChunkStore};
use vsrlog_checkpoint::history_store::{SegmentId, TieredStore};
use vsrlog_core::config::MAX_ROLLBACK_TOLERANCE;
use vsrlog_executor::executor::Rebase;
use vsrlog_format::digest::ExecutableSet;
use vsrlog_format::entry::{EntryRange, LogHead};
use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::op_gaps::{OpGap, OpGaps};
use vsrlog_format::quorum::{MemberRole, Membership, MembershipRecord};
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::{ClusterId, Epoch, OpNumber, ReplicaId, StateMachineName};
use vsrlog_storage::{FileDisk, ReplicaIdentity, Storage, StorageError, format_directory};

use super::initial_state::create_initial_rebase;
use super::parallel::run_in_parallel;
use super::retirement::{Markers, Retirement};
use super::segment_loss::use_earlier_checkpoint;
use super::sources::{find_segment_numbers, iter_segments_after, open_checkpoint};
use super::{BackupError, Progress, Repository, RestoreRange, create_storage_error};
use crate::create::create_cluster_with;
use crate::group_import::GroupImport;
use crate::objects::{Location, SegmentObjects};
use crate::plain_log::compute_migration_space;
use crate::{ArchiveConfig, Config, PlainLog, ReplicaLocation, StateMachine};

/// The free blocks of a new log. A new directory has no reserve, and the entries that start a view, open a session
/// and delete history must fit even if the disk is full.
const MIN_FREE_LOG_BLOCK_COUNT: u32 = 32;

/// Creates a cluster in `directory`, like [`create_cluster`](crate::create_cluster), with the state and the
/// history that `repository` has at `last_op`, or else at its last op. Returns its configuration, which has
/// the old one's `[protocol]`, `[storage]`, `[network]` and `[archive]`, and its last entry.
///
/// Old history goes to the archive, below the new cluster's id, or else to every data directory.
/// If `locations` are those of [`Repository::list_locations`], standbys stay standbys.
pub fn restore_backup(
    repository: &Repository,
    last_op: Option<OpNumber>,
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
) -> Result<(Config, LogHead), BackupError> {
    let archive = repository.load_config()?.archive;
    restore_backup_with_archive(repository, last_op, directory, locations, archive)
}

/// Like [`restore_backup`], with `archive` in place of the old cluster's.
pub fn restore_backup_with_archive(
    repository: &Repository,
    last_op: Option<OpNumber>,
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
    archive: Option<ArchiveConfig>,
) -> Result<(Config, LogHead), BackupError> {
    restore_into(repository, last_op, Destination::Cluster(directory.as_ref(), locations), archive)
}

/// Like [`restore_backup`], into the directory of a new group. Old history goes to the deployment's archive.
pub fn restore_backup_as_group(
    repository: &Repository,
    last_op: Option<OpNumber>,
    import: &GroupImport,
) -> Result<LogHead, BackupError> {
    Ok(restore_into(repository, last_op, Destination::Group(import), None)?.1)
}

/// What gets the restored state.
#[derive(Clone, Copy)]
pub(super) enum Destination<'a> {
    /// A new cluster in this directory, with replicas at these locations.
    Cluster(&'a Path, &'a [ReplicaLocation]),
    Group(&'a GroupImport),
}

impl<'a> Destination<'a> {
    pub(super) fn get_locations(self) -> &'a [ReplicaLocation] {
        if let Self::Cluster(_, locations) = self { locations } else { &[] }
    }
}

fn restore_into(
    repository: &Repository,
    last_op: Option<OpNumber>,
    destination: Destination<'_>,
    archive: Option<ArchiveConfig>,
) -> Result<(Config, LogHead), BackupError> {
    let mut previous = repository.load_config()?;
    let inherits_archive = archive.as_ref().map(|config| &config.url)
        == previous.archive.as_ref().map(|config| &config.url);
    previous.archive = archive;
    let (ranges, chunks) = (repository.catalog.list_ranges(), repository.contents.to_reader());
    let (gaps, state_machine) = (repository.load_op_gaps()?, repository.read_state_machine_name()?);
    let head_op = repository.catalog.find_head().unwrap_or_default().op;
    if let Some(op) = last_op
        && let Some(OpGap { restored_op, next_op }) = gaps.find_gap(op)
    {
        return Err(BackupError::OpSkipped { op, restored_op, next_op });
    }
    let op = last_op.map_or(head_op, |op| gaps.to_stored_op(op));
    let common_op = repository.find_common_op(&gaps, op);
    // A replica rounds its retention up to whole segments, and also keeps that of its checkpoint.
    let retained_bytes = match crate::storage_options::create_storage_options(&previous.storage) {
        options if options.log_retention == 0 => 0,
        options => options.log_retention.saturating_add(2 * options.segment_size),
    };
    let roles = repository.load_layout()?.select_roles(destination.get_locations());
    let mut usable = ranges;
    usable.retain(|range| (range.checkpoint.head.op..=range.head.op).contains(&op));
    let read_log = |ops: RangeInclusive<OpNumber>| -> BoxedLog {
        let log_ranges = repository.catalog.get_log_ranges_after(*ops.start() - 1).iter();
        Box::new(
            log_ranges
                .filter_map(move |range| repository.read_entries(range, ops.clone()).transpose()),
        )
    };
    // The digest of the last restored requests may follow them.
    let end_op = usable.last().map_or(op, |range| range.head.op);
    let later_digest = (op < end_op).then(|| {
        let mut ranges = read_log(op + 1..=end_op).map_while(Result::ok);
        ranges.find_map(|entries| entries.iter().find_map(|entry| entry.find_digest()))
    });
    let executables = later_digest.flatten().map(|digest| digest.executables).unwrap_or_default();
    let restore_checkpoint = |checkpoint: CheckpointDescriptor, omits_damaged_segments| {
        let create_cluster = |earlier_ops: &[RangeInclusive<OpNumber>], trimmed_op: OpNumber| {
            let state = State {
                state_machine,
                checkpoint,
                chunks: chunks.clone(),
                earlier_logs: earlier_ops.iter().cloned().map(read_log).collect(),
                log: read_log(trimmed_op + 1..=op),
                common_op,
                reply_marks: &repository.catalog.reply_marks,
                executables,
                inherits_archive,
                omits_damaged_segments,
            };
            state.create_cluster(&previous, destination, &roles, None)
        };
        let select_log = |size| find_trimmed_op(repository, checkpoint.head, size);
        let start_op = repository.catalog.find_log_start(checkpoint.head.op);
        let is_required = repository.requires_log(&checkpoint, start_op)?;
        let mut trimmed_op = select_log(if is_required { u64::MAX } else { retained_bytes })?;
        let (earlier_ops, damaged_op) = list_earlier_ops(repository, &checkpoint, trimmed_op)?;
        if let Some(last_op) = damaged_op.map(|op| gaps.to_original_op(op)) {
            if !repository.allows_history_loss {
                return Err(BackupError::RequiredLogDamaged { last_op });
            }
            tracing::warn!(
                "the new cluster lacks the damaged pieces of the required log up to op {last_op}"
            );
        }
        let mut result = create_cluster(&earlier_ops, trimmed_op);
        // Like a replica, a restore retains less of the optional log if space is short.
        for size in [retained_bytes / 8, 0] {
            if lacks_space(&result) && !is_required {
                let previous_op = std::mem::replace(&mut trimmed_op, select_log(size)?);
                if trimmed_op != previous_op {
                    tracing::warn!("the disk is full, so the new log starts after op {trimmed_op}");
                    result = create_cluster(&earlier_ops, trimmed_op);
                }
            }
        }
        if lacks_space(&result) && repository.allows_history_loss && !earlier_ops.is_empty() {
            tracing::warn!(
                "the disk is full, so the new cluster lacks the required log up to op {trimmed_op}"
            );
            result = create_cluster(&[], trimmed_op);
        }
        result
    };
    let restore_last_intact = |omits_damaged_segments| {
        use_last_intact(repository, &usable, |&checkpoint| {
            restore_checkpoint(checkpoint, omits_damaged_segments)
        })
    };
    // An earlier checkpoint may recompute a damaged segment, so the first attempt omits none.
    let mut result = restore_last_intact(repository.omits_recomputable_segments);
    if repository.allows_history_loss
        && !repository.omits_recomputable_segments
        && matches!(&result, Some(Err(error)) if !matches!(error, BackupError::Create(_)))
    {
        let checkpoints = Vec::from_iter(usable.iter().map(|range| range.checkpoint));
        result = use_earlier_checkpoint(&chunks, &checkpoints, |checkpoint| {
            restore_checkpoint(checkpoint, true)
        })?
        .map(Ok)
        .or_else(|| restore_last_intact(true));
    }
    if let Some(Err(BackupError::Checkpoint(CheckpointError::Unavailable(_)))) = result
        && let Some(current) = repository.reopen_if_pruned()?
        && usable.iter().any(|range| current.catalog.checkpoints.contains(&range.checkpoint))
    {
        let archive = previous.archive;
        return restore_into(&current, last_op, destination, archive);
    }
    let (config, head) = result.ok_or_else(|| BackupError::OpNotCovered {
        op: gaps.to_original_op(op),
        ranges: repository.list_ranges(),
    })??;
    Ok((config, gaps.to_original_head(head)))
}

impl Repository {
    /// Returns the op before the first entry with `timestamp` or a later one, or `None` unless the backups show which that is.
    pub fn find_op_before_time(
        &self,
        timestamp: vsrlog_format::types::Timestamp,
    ) -> Result<Option<OpNumber>, BackupError> {
        let ranges = &self.catalog.log_ranges;
        let Some(range) = ranges.iter().find(|range| range.head.timestamp >= timestamp) else {
            return Ok(None);
        };
        let Some(entries) = self.read_entries(range, range.first_op..=range.head.op)? else {
            return Ok(None);
        };
        let earlier_count =
            entries.iter().take_while(|entry| entry.get_header().timestamp < timestamp).count();
        let op = range.first_op - 1 + earlier_count as u64;
        // The time may lie in a gap of the log.
        let checkpoint_heads = self.catalog.checkpoints.iter().map(|checkpoint| checkpoint.head);
        let mut heads = ranges.iter().map(|range| range.head).chain(checkpoint_heads);
        let is_adjacent =
            earlier_count > 0 || heads.any(|head| head.op == op && head.timestamp < timestamp);
        Ok(is_adjacent.then_some(self.load_op_gaps()?.to_original_op(op)))
    }

    /// Returns the last op that a restore keeps, if later entries get new ops because they are not known to be committed.
    pub fn find_last_kept_op(&self) -> Result<Option<OpNumber>, BackupError> {
        if self.catalog.first_unconfirmed_op.is_none() {
            return Ok(None);
        }
        let gaps = self.load_op_gaps()?;
        let head_op = self.catalog.find_head().unwrap_or_default().op;
        let common_op = self.find_common_op(&gaps, head_op);
        Ok((common_op < head_op).then(|| gaps.to_original_op(common_op)))
    }

    /// Returns the last op that keeps its number in a restore up to `last_op`. Both are stored ops.
    fn find_common_op(&self, gaps: &OpGaps, last_op: OpNumber) -> OpNumber {
        (self.catalog.first_unconfirmed_op)
            .map_or(last_op, |first| last_op.min(gaps.get_initial_head_op().max(first - 1)))
    }
}

/// Returns the op after which `repository` has an intact log up to `checkpoint`. It goes back only
/// until that log has `retained_bytes`.
fn find_trimmed_op(
    repository: &Repository,
    checkpoint: LogHead,
    retained_bytes: u64,
) -> Result<OpNumber, BackupError> {
    let (mut op, mut checksum, mut size) = (checkpoint.op, checkpoint.checksum, 0);
    let log_ranges = repository.catalog.log_ranges.iter().rev();
    for log_range in log_ranges.skip_while(|log_range| log_range.first_op > checkpoint.op) {
        if size >= retained_bytes || log_range.head.op < op {
            break;
        }
        match repository.read_entries(log_range, log_range.first_op..=op) {
            Ok(Some(entries)) if entries.get_head().checksum == checksum => {
                (op, checksum) = (log_range.first_op - 1, entries[0].get_header().parent_checksum);
                size += entries.compute_encoded_size() as u64;
            }
            Ok(_) | Err(BackupError::Checkpoint(CheckpointError::Unavailable(_))) => {
                tracing::info!("the log up to op {op} is damaged, so the new log starts after it");
                break;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(op)
}

/// Returns the ascending runs of intact log ranges up to `trimmed_op` that `checkpoint` requires, and the
/// last op of the last damaged log range that it requires.
fn list_earlier_ops(
    repository: &Repository,
    checkpoint: &CheckpointDescriptor,
    trimmed_op: OpNumber,
) -> Result<(Vec<RangeInclusive<OpNumber>>, Option<OpNumber>), BackupError> {
    let log_ranges = &repository.catalog.log_ranges;
    if log_ranges.first().is_none_or(|first| first.first_op > trimmed_op) {
        return Ok((Vec::new(), None));
    }
    let last_required_op = repository.read_required_op(checkpoint)?;
    let (mut runs, mut damaged_op, mut end_op) = (Vec::new(), None, trimmed_op);
    for log_range in
        log_ranges.iter().rev().filter(|log_range| log_range.first_op <= last_required_op)
    {
        if log_range.first_op > end_op {
            continue;
        }
        // A required log range that contains `end_op` has ended the following run by its damage.
        if log_range.head.op < end_op {
            end_op = find_trimmed_op(repository, log_range.head, u64::MAX)?;
        }
        if end_op < log_range.first_op {
            runs.push(end_op + 1..=log_range.head.op);
        } else {
            damaged_op.get_or_insert(end_op);
        }
    }
    runs.reverse();
    Ok((runs, damaged_op))
}

pub(super) fn lacks_space<T>(result: &Result<T, BackupError>) -> bool {
    matches!(result, Err(BackupError::Storage { cause: StorageError::NoSpace { .. }, .. }))
}

/// Calls `action` with the checkpoints of `ranges`, last first, until one is not damaged. Returns the
/// result of the last call.
fn use_last_intact<T>(
    repository: &Repository,
    ranges: &[RestoreRange],
    action: impl Fn(&CheckpointDescriptor) -> Result<T, BackupError>,
) -> Option<Result<T, BackupError>> {
    let may_avoid = |checkpoint, error: &BackupError| match *error {
        BackupError::DamagedSegment { number } => (repository.find_last_segment(checkpoint))
            .is_ok_and(|last| last.is_none_or(|last| last.number < number)),
        BackupError::Checkpoint(CheckpointError::Unavailable(id)) => {
            !repository.catalog.log_ranges.iter().any(|log_range| log_range.id == id)
        }
        _ => false,
    };
    let (last, earlier) = ranges.split_last()?;
    let mut result = action(&last.checkpoint);
    for RestoreRange { checkpoint, .. } in earlier.iter().rev() {
        if let Err(error) = &result
            && may_avoid(checkpoint, error)
        {
            tracing::info!("{error}; trying the checkpoint at op {}", checkpoint.head.op);
            result = action(checkpoint);
        }
    }
    Some(result)
}

/// Consecutive entries.
pub(super) type BoxedLog<'a> = Box<dyn Iterator<Item = Result<EntryRange, BackupError>> + 'a>;

/// The initial state of a new cluster.
pub(super) struct State<'a, Log> {
    pub(super) state_machine: StateMachineName,
    pub(super) checkpoint: CheckpointDescriptor,
    pub(super) chunks: Arc<dyn ChunkStore>,
    /// Ascending runs of required entries before `log`.
    pub(super) earlier_logs: Vec<BoxedLog<'a>>,
    /// The retained entries up to the checkpoint, and all entries after it.
    pub(super) log: Log,
    /// The last op that is certain to be in the previous cluster's history. Later entries get new ops.
    pub(super) common_op: OpNumber,
    /// The reply checksums that replicas of the previous cluster have stored.
    pub(super) reply_marks: &'a [StoredReplyMark],
    /// The executables in the first `Digest` entry after `log`.
    pub(super) executables: ExecutableSet,
    /// Whether the archive's URL is that of the previous cluster.
    pub(super) inherits_archive: bool,
    /// Whether to omit the segments without an intact copy, unless a replica needs them to start.
    pub(super) omits_damaged_segments: bool,
}

impl<Log: Iterator<Item = Result<EntryRange, BackupError>>> State<'_, Log> {
    /// Writes the markers of `retirement` before the configuration file, so no complete cluster lacks them.
    pub(super) fn create_cluster(
        self,
        previous: &Config,
        destination: Destination<'_>,
        roles: &[MemberRole],
        retirement: Option<&Retirement>,
    ) -> Result<(Config, LogHead), BackupError> {
        let voter_count = roles.iter().filter(|role| **role == MemberRole::Voter).count();
        let (mut head, mut markers) = (LogHead::default(), Markers::default());
        let inherits_archive = self.inherits_archive;
        let write_state = |config: &Config,
                           archive: Option<Arc<SegmentObjects>>,
                           template_id: ClusterId| {
            let result = self.write_directories(config, roles, archive.as_ref()).and_then(|head| {
                let template_prefix = template_id.to_string();
                archive
                    .iter()
                    .try_for_each(|archive| archive.write_marker_like(&template_prefix))?;
                if let Some(retirement) = retirement {
                    markers = retirement.write_markers(previous.cluster_id, config.cluster_id)?;
                }
                Ok(head)
            });
            if let (Err(_), Some(archive)) = (&result, archive) {
                // The error that caused the removal is the one to report.
                let _ = archive.delete_before::<BackupError>(u64::MAX, &|| Ok(()));
            }
            result.map(|last_entry| head = last_entry)
        };
        let config = match destination {
            Destination::Cluster(directory, locations) => {
                create_cluster_with(directory, locations, voter_count, |config| {
                    config.protocol = previous.protocol.clone();
                    limit_rollback_tolerance(config);
                    config.storage = previous.storage.clone();
                    config.network = previous.network.clone();
                    let archive = configure_archive(config, previous, inherits_archive)?;
                    write_state(config, archive, previous.cluster_id)
                })?
            }
            Destination::Group(import) => import.write_directory(write_state)?,
        };
        markers.keep_files();
        Ok((config, head))
    }

    fn write_directories(
        self,
        config: &Config,
        roles: &[MemberRole],
        archive: Option<&Arc<SegmentObjects>>,
    ) -> Result<LogHead, BackupError> {
        let Self {
            state_machine, checkpoint, chunks, log, common_op, omits_damaged_segments, ..
        } = self;
        // Only the first start of a directory without a name checks the free space for this migration.
        let opened = open_checkpoint(Arc::clone(&chunks), &checkpoint)?;
        let needs_migration = state_machine == StateMachineName::new(PlainLog::get_name())
            && opened.has_first_format_value()
            && compute_migration_space(&opened) > 0;
        let state_machine =
            if needs_migration { StateMachineName::default() } else { state_machine };
        let paths = config.iter_replicas().map(|(id, replica)| (id, &*replica.data_directory));
        let mut targets = Targets::open(config, paths, state_machine)?;
        let progress = Progress::new();
        targets.copy_checkpoint(
            &chunks,
            &checkpoint,
            archive,
            omits_damaged_segments,
            &progress,
        )?;
        let random = rand::random();
        for log in self.earlier_logs {
            // Storage preserves it at the next reset.
            let mut rebase = Rebase::new(Arc::clone(&chunks), checkpoint, common_op, random)?;
            targets.write_log(log, checkpoint.head, &mut rebase, &progress)?;
        }
        let mut rebase = Rebase::new(chunks, checkpoint, common_op, random)?;
        let head = targets.write_log(log, checkpoint.head, &mut rebase, &progress)?;
        if let Some(entries) = rebase.create_digest_entry(self.executables) {
            let commit = entries.get_last_op();
            targets.perform_write(&WriteOperation::Append { entries, commit })?;
        }
        let mut rebased = CheckpointDescriptor::default();
        for (storage, _) in &targets.0 {
            rebased = rebase.write_checkpoint(storage.chunks.clone())?;
        }
        targets.perform_write(&WriteOperation::SaveCheckpoint(rebased))?;
        // The log and the checkpoint hold memberships of the old cluster, up to this epoch. A replica
        // adopts only those above its own.
        let record = create_membership(config, roles, Epoch(head.epoch.0 + 1))?.into();
        let record = MembershipRecord { version: rebase.get_active_version(), ..record };
        let membership = record.try_into().expect("the members were valid");
        let reply_mark = rebase.convert_reply_mark(self.reply_marks, &rebased).unwrap_or_default();
        let state = DurableState { view: head.view, reply_mark, ..Default::default() };
        targets.finish_directories(membership, state)?;
        Ok(head)
    }
}

/// Writes the initial directory of `replica` at `path`, as a restore of an empty log. The first op depends only on the
/// cluster id, so all replicas get the same checkpoint, and no position of another cluster is valid in it.
pub(crate) fn write_initial_directory(
    config: &Config,
    replica: ReplicaId,
    path: &Path,
    state_machine: StateMachineName,
) -> Result<(), BackupError> {
    let identity = ReplicaIdentity {
        cluster: config.cluster_id,
        replica,
        membership: config.to_membership()?,
    };
    FileDisk::open(path)
        .and_then(|disk| format_directory(&disk, &identity, DurableState::default()))
        .map_err(create_storage_error(path))?;
    let mut targets = Targets::open(config, [(replica, path)], state_machine)?;
    let chunks: Arc<dyn ChunkStore> = targets.0[0].0.chunks.clone();
    let mut rebase = create_initial_rebase(config.cluster_id, Arc::clone(&chunks))?;
    targets.perform_write(&WriteOperation::ResetLog(rebase.start_log(None)))?;
    targets.perform_write(&WriteOperation::SaveCheckpoint(rebase.write_checkpoint(chunks)?))?;
    targets.finish_directories(create_membership(config, &[], Epoch(1))?, DurableState::default())
}

fn create_membership(
    config: &Config,
    roles: &[MemberRole],
    epoch: Epoch,
) -> Result<Membership, BackupError> {
    let mut members = config.to_membership()?.get_members().to_vec();
    members.iter_mut().zip(roles).for_each(|(member, role)| member.role = *role);
    Ok(Membership::from_members(epoch, members).expect("the members were valid"))
}

/// Lowers a `rollback_tolerance` in `config` that only an earlier release supported.
fn limit_rollback_tolerance(config: &mut Config) {
    let (previous, limit) = (config.protocol.rollback_tolerance, MAX_ROLLBACK_TOLERANCE);
    if previous > limit {
        tracing::warn!("the new cluster has a rollback_tolerance of {limit}, not of {previous}");
        config.protocol.rollback_tolerance = limit;
    }
}

/// Gives `config` the archive of `previous`. Returns it, unless it is an inherited directory that may be unmounted.
fn configure_archive(
    config: &mut Config,
    previous: &Config,
    inherits_archive: bool,
) -> Result<Option<Arc<SegmentObjects>>, BackupError> {
    config.archive = previous.archive.clone();
    let Some(archive) = SegmentObjects::open_archive(config)? else { return Ok(None) };
    archive.storage.create_pinned_directory()?;
    let previous_archive = SegmentObjects::new(&archive.storage, previous.cluster_id);
    if inherits_archive
        && let Location::Directory(path) = archive.storage.get_location()
        && !previous_archive.has_marker()?
    {
        tracing::warn!(
            "the archive {} has no marker of the old cluster, so the data directories get the whole history; mount \
             it and run `mark-archive` for the new cluster. If the history does not fit, mount it, or create the \
             empty file {} in it, and repeat this command",
            path.display(),
            previous_archive.get_marker_name()
        );
        return Ok(None);
    }
    Ok(Some(archive))
}

/// The data directories of the new cluster.
struct Targets<'a>(Vec<(Storage, &'a Path)>);

impl<'a> Targets<'a> {
    fn open(
        config: &Config,
        paths: impl IntoIterator<Item = (ReplicaId, &'a Path)>,
        state_machine: StateMachineName,
    ) -> Result<Self, BackupError> {
        let (membership, mut options) = (
            config.to_membership()?,
            crate::storage_options::create_storage_options(&config.storage),
        );
        options.state_machine = Some(state_machine);
        let mut targets = Vec::new();
        for (replica, path) in paths {
            let membership = membership.clone();
            let identity = ReplicaIdentity { cluster: config.cluster_id, replica, membership };
            let storage = FileDisk::open(path)
                .and_then(|disk| Storage::open(Arc::new(disk), &identity, &options));
            let mut storage = storage.map_err(create_storage_error(path))?;
            // Only the state machine can tell whether it needs the log before the checkpoint.
            storage.writer.set_last_required_op(OpNumber(u64::MAX));
            targets.push((storage, path));
        }
        Ok(Self(targets))
    }

    /// Writes the chunks and the history. With an `archive`, that gets every segment, and the directories
    /// get only the resident ones.
    fn copy_checkpoint(
        &self,
        source: &Arc<dyn ChunkStore>,
        descriptor: &CheckpointDescriptor,
        archive: Option<&Arc<SegmentObjects>>,
        omits_damaged_segments: bool,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        let open_store = |(storage, _): &(Storage, _)| {
            TieredStore::open(
                storage.chunks.clone(),
                storage.segments.clone(),
                archive.map(|objects| Arc::clone(objects) as _),
            )
        };
        let stores = self.0.iter().map(open_store).collect::<Result<Vec<_>, _>>()?;
        let checkpoint = open_checkpoint(Arc::clone(source), descriptor)?;
        let chunks: BTreeSet<_> = checkpoint.get_manifest().iter_chunks().collect();
        let history = checkpoint.get_history();
        let first_resident_number = find_segment_numbers(&checkpoint.get_resident_history())?.start;
        let first_local_number = archive.map_or(0, |_| first_resident_number);
        let ids = chunks.into_iter().map(Ok).chain(iter_segments_after(&history, None)?);
        run_in_parallel(ids, |id| {
            let content = match source.read_chunk(id).map_err(BackupError::from) {
                Err(BackupError::DamagedSegment { number })
                    if omits_damaged_segments && number < first_resident_number =>
                {
                    tracing::warn!(
                        "segment {number:012x} has no intact copy, so the new cluster lacks it"
                    );
                    return Ok(());
                }
                content => content?,
            };
            progress.record_bytes(id.size);
            if let (Some(id), Some(archive)) = (SegmentId::from_chunk_id(id), archive) {
                archive.write_verified(id, &content)?;
                if id.number < first_local_number {
                    return Ok(());
                }
            }
            Ok(stores.iter().try_for_each(|store| store.write_chunk(id, &content))?)
        })?;
        Ok(stores
            .iter()
            .try_for_each(|store| store.record_restore(&history, first_local_number))?)
    }

    /// Resets the logs, and writes `log`, which starts at most one op after `checkpoint_head`. Returns its head.
    fn write_log(
        &mut self,
        log: impl Iterator<Item = Result<EntryRange, BackupError>>,
        checkpoint_head: LogHead,
        rebase: &mut Rebase,
        progress: &Progress,
    ) -> Result<LogHead, BackupError> {
        let mut log = log.peekable();
        let first = log.peek().and_then(|entries| Some(*entries.as_ref().ok()?[0].get_header()));
        self.perform_write(&WriteOperation::ResetLog(rebase.start_log(first.as_ref())))?;
        let mut head = checkpoint_head;
        if let Some(first) = first.filter(|first| first.op <= head.op) {
            (head.op, head.checksum) = (first.op - 1, first.parent_checksum);
        }
        for entries in log {
            let entries = entries?;
            if entries.get_first_op() != head.op + 1
                || entries[0].get_header().parent_checksum != head.checksum
            {
                return Err(BackupError::BrokenChain(entries.get_first_op()));
            }
            head = entries.get_head();
            progress.record_bytes(entries.compute_encoded_size() as u64);
            let entries = rebase.convert_entries(&entries);
            let commit = entries.get_last_op();
            self.perform_write(&WriteOperation::Append { entries, commit })?;
        }
        Ok(head)
    }

    fn finish_directories(
        &mut self,
        membership: Membership,
        state: DurableState,
    ) -> Result<(), BackupError> {
        self.perform_write(&WriteOperation::SaveMembership(membership, state))?;
        self.run_on_each(|storage, path| {
            (storage.writer.preallocate_blocks(MIN_FREE_LOG_BLOCK_COUNT))
                .map_err(create_storage_error(path))?;
            // Until the log is sealed, damage to its last record would pass as a torn write.
            while storage.writer.run_idle_step().map_err(create_storage_error(path))? {}
            Ok(())
        })
    }

    fn run_on_each(
        &mut self,
        action: impl Fn(&mut Storage, &Path) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        self.0.iter_mut().try_for_each(|(storage, path)| action(storage, path))
    }

    fn perform_write(&mut self, operation: &WriteOperation) -> Result<(), BackupError> {
        self.run_on_each(|storage, path| {
            let mut queue = VecDeque::from([WriteCommand { id: 1, operation: operation.clone() }]);
            while !queue.is_empty() {
                storage.writer.write_batch(&mut queue).map_err(create_storage_error(path))?;
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::sources::create_reader;
    use super::*;

    #[test]
    fn unmount_during_a_restore_fails_it_and_leaves_the_mount_point_empty() {
        let directory = tempfile::tempdir().unwrap();
        let join_path = |name| directory.path().join(name);
        let locations = [ReplicaLocation::new("127.0.0.1:7400", 0)];
        let mut previous = crate::create_cluster(join_path("old"), &locations).unwrap();
        let mount_point = join_path("archive");
        fs::create_dir(&mount_point).unwrap();
        previous.archive = Some(ArchiveConfig::new(mount_point.to_str().unwrap(), 64));
        SegmentObjects::open_archive(&previous).unwrap().unwrap().write_marker().unwrap();
        let unmount_archive = || {
            fs::rename(&mount_point, join_path("volume")).unwrap();
            fs::create_dir(&mount_point).unwrap();
            None
        };
        let state = State {
            state_machine: StateMachineName::default(),
            checkpoint: CheckpointDescriptor::default(),
            chunks: create_reader(|_| Ok(None)),
            earlier_logs: Vec::new(),
            log: std::iter::from_fn(unmount_archive).fuse(),
            common_op: OpNumber(0),
            reply_marks: &[],
            executables: ExecutableSet::default(),
            inherits_archive: true,
            omits_damaged_segments: false,
        };

        let result = state.create_cluster(
            &previous,
            Destination::Cluster(&join_path("new"), &locations),
            &[MemberRole::Voter],
            None,
        );

        let error = result.map(drop).unwrap_err().to_string();
        assert!(error.contains("unmounted or replaced"), "{error}");
        assert_eq!(mount_point.read_dir().unwrap().count(), 0);
    }
}
