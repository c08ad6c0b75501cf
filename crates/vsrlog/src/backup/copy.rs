//! Copies a checkpoint, its history and the committed log from the data directory of a running replica.
//! The segments that the replica has freed come from the archive.
//!
//! The replica does not know of the backup, so it cannot be delayed by one that hangs. In return it may
//! free what is being copied. That reads as damage, and the next attempt continues with the replica's
//! newer checkpoint and keeps the chunks that it has.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkId, ChunkStore,
};
use vsrlog_checkpoint::history_store::SegmentId;
use vsrlog_format::entry::{Entry, LogHead};
use vsrlog_format::types::{OpNumber, ReplicaId, StateMachineName, View};
use vsrlog_storage::{DirectoryMetadata, Disk, FileDisk, LogIterator, StorageError};
use zerocopy::IntoBytes;

use super::catalog::{Catalog, LogRange};
use super::parallel::{run_in_parallel, run_on_all_threads};
use super::required_log::{RequiredOpReader, check_unconfirmed_ops};
use super::sources::{
    create_reader, find_segment_numbers, iter_segments_after, open_checkpoint, read_directories,
};
use super::{BackupError, Progress, Repository, check_cluster, create_storage_error};
use crate::log_reader::{read_log, refuse_restore};
use crate::objects::SegmentObjects;
use crate::replica::limit_read_rate;
use crate::store::PageClient;
use crate::{Config, PlainLog, StateMachine};

const LOG_RANGE_BYTES: usize = 8 << 20;
const MAX_ATTEMPT_COUNT: u32 = 10;
/// Multiplied by the number of the attempt.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The settings of [`create_backup`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct BackupOptions {
    /// The rate at which the data directory is read. Default: 128.
    pub rate_mib_s: NonZeroU32,
    /// The `view` and `commit` of any replica's status. The backup then includes that op, and ends at the
    /// replica's next stored reply checksum. It waits for that. Otherwise it
    /// includes the whole log, and a restore gives new ops to the entries not recorded as committed.
    pub commit: Option<(View, OpNumber)>,
    /// Whether to also read the whole repository, and to replace what is missing or damaged. The call
    /// then fails if any damage remains. It is off so that the cost of a backup follows only what is new. Turn it on
    /// after a verification has found damage (`journal/bugs/backup-2-repair-skips-log.md`).
    pub repairs: bool,
    /// The `trimmed_op` of each member's status, or `None` if it did not answer. The call fails with
    /// [`BackupError::RequiredLogMissing`] if a member may have required ops that the backup lacks. If this is
    /// empty and the state machine is named, the call reads the members' data directories that are on this machine.
    pub trimmed_ops: Vec<(ReplicaId, Option<OpNumber>)>,
    /// The ops that may be omitted although they would cause [`BackupError::UnconfirmedOpsOmitted`].
    pub skipped_ops: Vec<RangeInclusive<OpNumber>>,
    /// Whether to accept a checkpoint that the replica's peers have not confirmed, although a majority may have another
    /// state. Otherwise the call waits for that confirmation, and fails with [`BackupError::UnconfirmedCheckpoint`].
    /// Without `commit`, a [state machine](Self::with_state_machine) with verified logic needs no confirmation.
    pub allows_unconfirmed_checkpoint: bool,
    pub(super) has_verified_logic: bool,
    pub(super) required_op_reader: Option<RequiredOpReader>,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            rate_mib_s: NonZeroU32::new(128).expect("it is not zero"),
            commit: None,
            repairs: false,
            trimmed_ops: Vec::new(),
            skipped_ops: Vec::new(),
            allows_unconfirmed_checkpoint: false,
            has_verified_logic: false,
            required_op_reader: None,
        }
    }
}

/// What [`create_backup`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct BackupSummary {
    /// The last entry that the repository can restore.
    pub head: LogHead,
    /// The size of the chunks and entries that were written.
    pub copied_bytes: u64,
    /// The size of the checkpoint's chunks and segments that the repository already had.
    pub reused_bytes: u64,
    /// The repository's [gaps](Repository::list_gaps). A backup adds one if the replica has trimmed
    /// entries since the previous backup.
    pub gaps: Vec<RangeInclusive<OpNumber>>,
}

/// Adds the state in `data_directory`, which belongs to a running or stopped replica of the cluster
/// `config`, to the repository at `location`. That is created if it is missing or empty.
pub fn create_backup(
    config: &Config,
    data_directory: impl AsRef<Path>,
    location: impl AsRef<Path>,
    options: &BackupOptions,
) -> Result<BackupSummary, BackupError> {
    create_backup_with_store(config, data_directory, location, options, refuse_restore)
}

/// Does the same, and without [`BackupOptions::commit`] also for a stopped replica with an [embedded store](crate::store).
/// That replica cannot start during the call. `restore_state` passes its checkpoint to [`StateMachine::restore`], which
/// opens the store as a start does.
pub fn create_backup_with_store(
    config: &Config,
    data_directory: impl AsRef<Path>,
    location: impl AsRef<Path>,
    options: &BackupOptions,
    restore_state: impl FnOnce(&Checkpoint) -> Result<(), CheckpointError>,
) -> Result<BackupSummary, BackupError> {
    config.check_cluster_id()?;
    let (archive, data_directory) =
        (SegmentObjects::open_archive(config)?, data_directory.as_ref());
    let mut source = Source { config, data_directory, options, archive, stopped_chunks: None };
    // The lock fails while the replica runs. An online backup waits for the replica, so it must let that start.
    let may_lock = options.commit.is_none() && source.has_embedded_store()?;
    let mut reader = may_lock.then(|| read_log(data_directory).ok()).flatten();
    if let Some(reader) = &mut reader {
        reader.attach_store(data_directory, restore_state);
        source.stopped_chunks = Some(&reader.metadata.chunks);
    }
    let DirectoryMetadata { identity, state_machine, .. } = source.read_metadata()?;
    let membership = identity.map(|identity| identity.membership);
    let stored_config = membership
        .as_ref()
        .map_or(config.clone(), |membership| config.with_stored_values(membership));
    let mut repository = Repository::open_for_backup(
        location.as_ref(),
        &stored_config,
        state_machine,
        membership,
        options.repairs,
    )?;
    repository.required_op_reader = options.required_op_reader;
    let previous = repository.catalog.checkpoints.last();
    let last_segment = repository.find_last_segment(&previous.copied().unwrap_or_default())?;
    let (summary, progress) = (BackupSummary::default(), Progress::new());
    let mut backup = Backup { source, repository, last_segment, summary, progress };
    let mut attempt_number = 1;
    loop {
        match backup.run_attempt(attempt_number == MAX_ATTEMPT_COUNT) {
            Err(BackupError::SourceUnavailable { .. }) if attempt_number < MAX_ATTEMPT_COUNT => {}
            result => return result.map(|()| backup.summary),
        }
        std::thread::sleep(RETRY_DELAY * attempt_number);
        attempt_number += 1;
    }
}

pub(super) struct Source<'a> {
    config: &'a Config,
    pub(super) data_directory: &'a Path,
    pub(super) options: &'a BackupOptions,
    archive: Option<Arc<SegmentObjects>>,
    /// The chunks of a stopped replica, with those of its embedded store.
    stopped_chunks: Option<&'a Arc<dyn ChunkStore>>,
}

impl Source<'_> {
    fn open_disk(&self) -> Result<Arc<dyn Disk>, BackupError> {
        let disk =
            FileDisk::open_unlocked(self.data_directory).map_err(|e| self.convert_error(e))?;
        Ok(limit_read_rate(Arc::new(disk), self.options.rate_mib_s.get().into()))
    }

    pub(super) fn read_metadata(&self) -> Result<DirectoryMetadata, BackupError> {
        let to_error = create_storage_error(self.data_directory);
        let metadata = DirectoryMetadata::read_from(self.open_disk()?).map_err(to_error)?;
        let identity =
            metadata.identity.as_ref().ok_or_else(|| to_error(StorageError::NotFormatted))?;
        check_cluster(self.data_directory, identity.cluster, self.config.cluster_id)?;
        if metadata.results.is_outvoted {
            return Err(BackupError::Diverged { data_directory: self.data_directory.to_owned() });
        }
        Ok(metadata)
    }

    /// Returns [`BackupOptions::trimmed_ops`], or what the data directories of the other members show.
    fn list_trimmed_ops(&self) -> Result<Vec<(ReplicaId, Option<OpNumber>)>, BackupError> {
        if !self.options.trimmed_ops.is_empty() || self.options.required_op_reader.is_none() {
            return Ok(self.options.trimmed_ops.clone());
        }
        let identity = self.read_metadata()?.identity.expect("read_metadata requires it");
        let peers = identity.membership.iter_replicas().filter(|&id| id != identity.replica);
        Ok(peers.map(|id| (id, self.read_lowest_trimmed_op(id))).collect())
    }

    /// Returns the op before the first one that `replica` retains or preserves, if its directory is readable here.
    fn read_lowest_trimmed_op(&self, replica: ReplicaId) -> Option<OpNumber> {
        let data_directory = &self.config.replicas.get(replica.to_index())?.data_directory;
        let peer = Source { data_directory, archive: None, ..*self };
        peer.read_metadata().ok()?.identity.filter(|identity| identity.replica == replica)?;
        let log = LogIterator::open_live(peer.open_disk().ok()?).ok()?;
        let preserved_ops = log.read_preserved_ops().ok()?;
        Some(
            preserved_ops.first().map_or(log.get_stored_state().trimmed_op, |ops| *ops.start() - 1),
        )
    }

    pub(super) fn open_chunks(
        &self,
        metadata: &DirectoryMetadata,
    ) -> Result<Arc<dyn ChunkStore>, CheckpointError> {
        let chunks = read_directories([metadata], self.archive.clone())?;
        let stopped_chunks = self.stopped_chunks.cloned();
        let client =
            PageClient::connect(self.data_directory, self.options.rate_mib_s).map(Mutex::new);
        if stopped_chunks.is_none() && client.is_err() {
            return Ok(chunks);
        }
        Ok(create_reader(move |id| {
            match chunks.read_chunk(id) {
                Err(CheckpointError::Unavailable(_)) if !id.is_segment() => {}
                result => return result.map(Some),
            }
            match (&stopped_chunks, &client) {
                (Some(chunks), _) => chunks.read_chunk(id).map(Some),
                // The next attempt has a new connection.
                (None, Ok(client)) => {
                    Ok(client.lock().expect("no holder panics").read_chunk(id).unwrap_or(None))
                }
                (None, Err(_)) => Ok(None),
            }
        }))
    }

    fn has_embedded_store(&self) -> Result<bool, BackupError> {
        let DirectoryMetadata { chunks, checkpoint, .. } = self.read_metadata()?;
        let checkpoint = open_checkpoint(chunks, &checkpoint);
        Ok(checkpoint.is_ok_and(|checkpoint| {
            checkpoint.get_manifest().iter_external_chunks().next().is_some()
        }))
    }

    fn is_store_closed(&self) -> bool {
        self.options.commit.is_some()
            && self.has_embedded_store().unwrap_or(false)
            && PageClient::connect(self.data_directory, self.options.rate_mib_s).is_err()
    }

    pub(super) fn report_unavailable(&self, reason: impl ToString) -> BackupError {
        let data_directory = self.data_directory.to_owned();
        BackupError::SourceUnavailable { data_directory, reason: reason.to_string() }
    }

    pub(super) fn convert_error(&self, error: StorageError) -> BackupError {
        match error {
            StorageError::DamagedEntries(_) => self.report_unavailable(error),
            _ => create_storage_error(self.data_directory)(error),
        }
    }

    fn convert_chunk_error(&self, error: CheckpointError) -> BackupError {
        match error {
            CheckpointError::Unavailable(id) if !id.is_segment() && self.is_store_closed() => self
                .report_unavailable(
                    "its replica is not running, so only an offline backup can read its embedded store",
                ),
            CheckpointError::Unavailable(_) => self.report_unavailable(BackupError::from(error)),
            _ => error.into(),
        }
    }

    /// Returns the log and its last op that is known to be committed.
    pub(super) fn open_log(&self) -> Result<(LogIterator, OpNumber), BackupError> {
        let log = LogIterator::open_live(self.open_disk()?).map_err(|e| self.convert_error(e))?;
        let (head, recorded_commit) = (log.get_stored_state().head, log.get_stored_state().commit);
        let (view, commit) = self.options.commit.unwrap_or_default();
        // A log that reaches into `view` or a later one agrees with everything that was committed by then.
        if commit > recorded_commit && (head.view < view || head.op < commit) {
            return Err(self.report_unavailable(format!(
                "its log ends at op {} of view {}, and the cluster has committed op {commit} in view {view}",
                head.op, head.view
            )));
        }
        Ok((log, commit.max(recorded_commit)))
    }
}

pub(super) struct Backup<'a> {
    pub(super) source: Source<'a>,
    pub(super) repository: Repository,
    /// The repository has the history up to this segment.
    last_segment: Option<SegmentId>,
    summary: BackupSummary,
    progress: Progress,
}

/// Returns whether `committed` proves that `entry` is committed, because it follows all earlier entries of its view.
pub(super) fn confirms_entry(committed: &LogHead, entry: &LogHead) -> bool {
    committed.view == entry.view && committed.op >= entry.op
}

/// Returns whether an entry of `log` up to `commit` [confirms](confirms_entry) `entry`.
fn is_confirmed_by_log(log: &mut LogIterator, commit: OpNumber, entry: &LogHead) -> bool {
    log.seek_to_op(entry.op);
    let next = log.find_map(Result::ok).map(|entry| entry.get_header().to_head());
    next.is_some_and(|head| head.op <= commit && confirms_entry(&head, entry))
}

impl Backup<'_> {
    fn run_attempt(&mut self, is_last_attempt: bool) -> Result<(), BackupError> {
        // The log comes last. If it is gone after a long history, the next attempt has little to copy.
        self.copy_missing_segments()?;
        let kept_op = self.source.read_metadata()?.results.kept_op;
        let previous = self.repository.catalog.checkpoints.last().copied();
        match (self.copy_checkpoint(is_last_attempt), previous) {
            // A replay from the previous checkpoint needs nothing of the unavailable one, unless `keep-state` chose that.
            (Err(BackupError::SourceUnavailable { mut reason, .. }), Some(previous))
                if is_last_attempt && kept_op <= previous.head.op =>
            {
                if self.add_log(previous, kept_op).is_ok() {
                    let op = self.summary.head.op;
                    reason += &format!(", so only its log up to op {op} is stored");
                }
                Err(self.source.report_unavailable(reason))
            }
            (checkpoint, _) => self.add_log(checkpoint?, kept_op),
        }
    }

    /// Copies the log, and saves a catalog with it and with `checkpoint`, whose chunks the repository has.
    fn add_log(
        &mut self,
        checkpoint: CheckpointDescriptor,
        kept_op: OpNumber,
    ) -> Result<(), BackupError> {
        self.repository
            .catalog
            .add_reply_mark(self.source.read_metadata()?.reply_mark, &checkpoint);
        let (mut log, commit) = self.source.open_log()?;
        // A failover may have promoted the source during the copy.
        let membership = self.source.read_metadata()?.identity.map(|identity| identity.membership);
        self.repository.check_generation(membership.as_ref())?;
        let trimmed_op = log.get_stored_state().trimmed_op;
        let mut catalog = self.repository.catalog.clone();
        if catalog.checkpoints.is_empty() && self.may_start_at_first_op(&mut log, &checkpoint)? {
            catalog.checkpoints.push(CheckpointDescriptor::default());
        }
        let mut previous_suffix = catalog.take_unconfirmed_log_ranges();
        let suffix_ends = previous_suffix.first().zip(previous_suffix.last());
        let previous_suffix_ops = suffix_ends.map(|(first, last)| first.first_op..=last.head.op);
        // The source has trimmed at least the start of that suffix, so it cannot replace it.
        if let Some((first, last)) = previous_suffix.first().zip(previous_suffix.last())
            && first.first_op <= trimmed_op
            && (confirms_entry(&checkpoint.head, &last.head)
                || is_confirmed_by_log(&mut log, commit, &last.head))
        {
            catalog.log_ranges.append(&mut previous_suffix);
        }
        let previous_head = catalog.find_head();
        self.check_common_history(&mut log, &catalog, checkpoint.head, commit)?;
        // An earlier source may have had another state at this op, and have been outvoted or superseded since.
        catalog.checkpoints.pop_if(|last| last.head == checkpoint.head);
        if catalog.checkpoints.last().is_none_or(|last| last.head.op < checkpoint.head.op) {
            catalog.checkpoints.push(checkpoint);
        }
        // Continuing the previous backup makes every op in between restorable.
        let mut parents = previous_head.into_iter().chain([checkpoint.head]);
        let Some(parent) = parents.find(|head| head.op >= trimmed_op) else {
            let op = checkpoint.head.op;
            return Err(self.source.report_unavailable(format!(
                "its log starts after op {trimmed_op}, and its checkpoint was at op {op}"
            )));
        };
        // Damage before the checkpoint only adds a gap.
        let log_ranges = self.copy_intact_log(&mut log, parent, commit, checkpoint.head.op)?;
        let has_gap =
            log_ranges.last().map_or(parent, |log_range| log_range.head).op < checkpoint.head.op;
        catalog.log_ranges.extend(log_ranges);
        if has_gap {
            catalog.log_ranges.extend(self.copy_log(&mut log, checkpoint.head, commit)?);
        }
        let committed = catalog.find_head().unwrap_or_default();
        if committed.op < commit {
            return Err(self.source.report_unavailable(format!(
                "its log is readable only up to op {}, and op {commit} is committed",
                committed.op
            )));
        }
        // A lagging replica may not have recorded its last entries as committed.
        let head = log.get_stored_state().head;
        let is_head_committed =
            commit < head.op && self.is_confirmed_by_catalog(&catalog, &head)?;
        let last_op = if is_head_committed { head.op } else { commit };
        self.copy_required_log(&mut log, &mut catalog, last_op.max(checkpoint.head.op))?;
        let suffix = self.select_suffix(&mut log, committed, previous_suffix)?;
        catalog.first_unconfirmed_op = suffix.first().map(|log_range| log_range.first_op);
        catalog.log_ranges.extend(suffix);
        if let Some(reader) = self.source.options.required_op_reader {
            // This precedes the save, after which the previous suffix is gone.
            check_unconfirmed_ops(
                reader,
                self.repository.contents.to_reader(),
                &catalog.checkpoints.last().copied().unwrap_or_default(),
                &Vec::from_iter(previous_suffix_ops.into_iter().chain([commit + 1..=head.op])),
                catalog
                    .log_ranges
                    .iter()
                    .map(|log_range| log_range.first_op..=log_range.head.op)
                    .collect(),
                &self.source.options.skipped_ops,
            )?;
        }
        if catalog.checkpoints.last() != self.repository.catalog.checkpoints.last() {
            self.source.wait_for_confirmation(&checkpoint, kept_op)?;
        }
        self.repository.catalog = catalog;
        self.repository.save_catalog()?;
        if self.source.options.repairs {
            self.repair_contents()?;
        }
        self.repository.check_member_logs(|| self.source.list_trimmed_ops())?;
        let preserved_ops = log.read_preserved_ops().map_err(|e| self.source.convert_error(e))?;
        let ops = preserved_ops
            .into_iter()
            .next()
            .unwrap_or(trimmed_op + 1..=log.get_stored_state().head.op);
        if !ops.is_empty()
            && let Some(identity) = self.source.read_metadata()?.identity
        {
            self.repository
                .check_member_logs(|| Ok(vec![(identity.replica, Some(*ops.start() - 1))]))?;
        }
        self.check_missing_segments()?;
        let range = self.repository.list_ranges().pop();
        self.summary.head = range.map(|range| range.head).unwrap_or_default();
        self.summary.copied_bytes = self.progress.get_copied_bytes();
        self.summary.gaps = self.repository.list_gaps();
        Ok(())
    }

    /// Returns whether a first backup also gets the `log` before `checkpoint`, so that the checkpoint of an
    /// idle cluster makes no op unrestorable. That log must be intact, shorter than one checkpoint interval,
    /// and free of deleted history. If the backup lacks a segment, any intact log qualifies, because it recomputes that.
    fn may_start_at_first_op(
        &self,
        log: &mut LogIterator,
        checkpoint: &CheckpointDescriptor,
    ) -> Result<bool, BackupError> {
        let name = self.repository.read_state_machine_name()?;
        let has_idle_checkpoints =
            ![StateMachineName::default(), StateMachineName::new(PlainLog::get_name())]
                .contains(&name);
        let lacks_segment = !self.repository.catalog.missing_segments.is_empty();
        let history = self.repository.open_checkpoint(checkpoint)?.get_history();
        if log.get_stored_state().trimmed_op > OpNumber(0)
            || !lacks_segment && (!has_idle_checkpoints || history.get_lowest_stamp() > 0)
        {
            return Ok(false);
        }
        let mut protocol = self.source.config.protocol.clone();
        self.source.config.storage.apply_to(&mut protocol);
        let interval_bytes =
            if lacks_segment { usize::MAX } else { protocol.checkpoint_interval_bytes };
        log.seek_to_op(OpNumber(1));
        let remaining_bytes = (0..checkpoint.head.op.0).try_fold(interval_bytes, |bytes, _| {
            bytes.checked_sub(log.next()?.ok()?.get_encoded_size())
        });
        Ok(remaining_bytes.is_some())
    }

    /// Returns whether an entry of `catalog`, which has only committed ones, [confirms](confirms_entry) `entry`.
    fn is_confirmed_by_catalog(
        &self,
        catalog: &Catalog,
        entry: &LogHead,
    ) -> Result<bool, BackupError> {
        if catalog.checkpoints.iter().any(|checkpoint| confirms_entry(&checkpoint.head, entry)) {
            return Ok(true);
        }
        let Some(log_range) = catalog.get_log_ranges_after(entry.op - 1).first() else {
            return Ok(false);
        };
        let op = log_range.first_op.max(entry.op);
        let committed = match self.repository.read_entries(log_range, op..=op) {
            Err(BackupError::Checkpoint(CheckpointError::Unavailable(_))) => log_range.head,
            entries => entries?.map_or(log_range.head, |range| range.get_head()),
        };
        Ok(confirms_entry(&committed, entry))
    }

    /// If the last checkpoint of `catalog` requires `log`, adds the entries up to `last_op` that it lacks.
    fn copy_required_log(
        &self,
        log: &mut LogIterator,
        catalog: &mut Catalog,
        last_op: OpNumber,
    ) -> Result<(), BackupError> {
        let trimmed_op = log.get_stored_state().trimmed_op;
        let checkpoint = catalog.checkpoints.last().copied().unwrap_or_default();
        let mut missing_op = catalog.find_log_start(last_op.min(checkpoint.head.op));
        while missing_op > trimmed_op && self.repository.requires_log(&checkpoint, trimmed_op)? {
            let index =
                catalog.log_ranges.partition_point(|log_range| log_range.head.op < missing_op);
            let previous = catalog.log_ranges[..index].last();
            let op = previous.map_or(trimmed_op, |log_range| log_range.head.op.max(trimmed_op));
            let create_error =
                || self.source.report_unavailable(format!("its log ends before op {missing_op}"));
            log.seek_to_op(op + 1);
            let first = log.next().ok_or_else(create_error)?;
            let first = first.map_err(|error| self.source.convert_error(error))?;
            let parent =
                LogHead { op, checksum: first.get_header().parent_checksum, ..LogHead::default() };
            let log_ranges = self.copy_log(log, parent, missing_op)?;
            if log_ranges.last().is_none_or(|log_range| log_range.head.op != missing_op) {
                return Err(create_error());
            }
            catalog.log_ranges.splice(index..index, log_ranges);
            missing_op = catalog.find_log_start(op);
        }
        Ok(())
    }

    /// Returns the unconfirmed log ranges to keep after `committed`: those of an earlier backup, `previous`,
    /// or a copy of the rest of `log`. As in a view change, the higher viewstamp wins.
    fn select_suffix(
        &self,
        log: &mut LogIterator,
        committed: LogHead,
        mut previous: Vec<LogRange>,
    ) -> Result<Vec<LogRange>, BackupError> {
        let head = log.get_stored_state().head;
        previous.retain(|log_range| log_range.head.op > committed.op);
        let previous_head = previous.last().map_or(committed, |log_range| log_range.head);
        if self.source.options.commit.is_none()
            && head.op > committed.op
            && head.get_viewstamp() >= previous_head.get_viewstamp().max(committed.get_viewstamp())
        {
            return self.copy_log(log, committed, head.op);
        }
        if previous_head.get_viewstamp() <= committed.get_viewstamp() {
            return Ok(Vec::new());
        }
        let first_op = committed.op + 1;
        if self.repository.catalog.first_unconfirmed_op != Some(first_op) {
            let entries = self.repository.read_entries(&previous[0], first_op..=first_op)?;
            if entries
                .is_none_or(|range| range[0].get_header().parent_checksum != committed.checksum)
            {
                return Ok(Vec::new());
            }
            previous[0].first_op = first_op;
        }
        Ok(previous)
    }

    /// Copies those segments that earlier backups omitted and that this source has.
    fn copy_missing_segments(&mut self) -> Result<(), BackupError> {
        if self.repository.catalog.missing_segments.is_empty() {
            return Ok(());
        }
        let store = self.source.open_chunks(&self.source.read_metadata()?)?;
        for id in self.repository.catalog.missing_segments.clone() {
            if !self.repository.contents.reuse_object(id)? {
                match store.read_chunk(id) {
                    Err(CheckpointError::Unavailable(_)) => continue,
                    content => self.write_content(id, content?)?,
                }
            }
            self.repository.catalog.missing_segments.remove(&id);
        }
        Ok(())
    }

    /// Fails if the repository lacks a segment of its last checkpoint.
    fn check_missing_segments(&self) -> Result<(), BackupError> {
        let numbers = self.repository.list_missing_segments();
        let last = self.repository.catalog.checkpoints.last();
        let Some(last) = last.filter(|_| !numbers.is_empty()) else { return Ok(()) };
        let needed = find_segment_numbers(&self.repository.open_checkpoint(last)?.get_history())?;
        let number = numbers.into_iter().find(|number| needed.contains(number));
        number.map_or(Ok(()), |number| Err(BackupError::SegmentOmitted { number }))
    }

    /// If `is_last_attempt`, omits the unavailable segments that a replica does not need to start, unless the
    /// archive is down.
    fn copy_checkpoint(
        &mut self,
        is_last_attempt: bool,
    ) -> Result<CheckpointDescriptor, BackupError> {
        let metadata = self.source.read_metadata()?;
        let descriptor = metadata.checkpoint;
        self.repository.catalog.add_reply_mark(metadata.reply_mark, &descriptor);
        let last = self.repository.catalog.checkpoints.last();
        if last.is_some_and(|last| last.head.op > descriptor.head.op) {
            return Ok(descriptor);
        }
        let to_error = |error| self.source.convert_chunk_error(error);
        let store = self.source.open_chunks(&metadata)?;
        let checkpoint = open_checkpoint(Arc::clone(&store), &descriptor).map_err(to_error)?;
        let (history, contents) = (checkpoint.get_history(), &self.repository.contents);
        // The chunks come first, because the next checkpoint frees them.
        let chunks: BTreeSet<_> = checkpoint.get_manifest().iter_chunks().collect();
        let segments = iter_segments_after(&history, self.last_segment).map_err(to_error)?;
        let chunk_bytes: u64 = chunks.iter().map(|id| id.size).sum();
        let total_bytes = chunk_bytes + history.find_size_bytes().map_err(to_error)?;
        // The external ones outlast it.
        let external_ids = BTreeSet::from_iter(checkpoint.get_manifest().iter_external_chunks());
        let later_ids =
            external_ids.iter().copied().map(Ok).chain(segments).map(|id| id.map_err(to_error));
        let previous_bytes = self.progress.get_copied_bytes();
        let resident_numbers =
            find_segment_numbers(&checkpoint.get_resident_history()).map_err(to_error)?;
        let may_omit = |id| {
            is_last_attempt
                && SegmentId::from_chunk_id(id)
                    .is_some_and(|segment_id| segment_id.number < resident_numbers.start)
                && self.source.archive.iter().all(|archive| archive.require_marker().is_ok())
        };
        let omitted_ids = Mutex::new(Vec::new());
        let copy_object = |id| {
            if contents.reuse_object(id)? {
                return Ok(());
            }
            match store.read_chunk(id) {
                Err(CheckpointError::Unavailable(_)) if may_omit(id) => {
                    omitted_ids.lock().expect("no holder panics").push(id);
                    Ok(())
                }
                content => self.write_content(id, content.map_err(to_error)?),
            }
        };
        run_on_all_threads(chunks.difference(&external_ids).copied(), copy_object)?;
        run_in_parallel(later_ids, copy_object)?;
        let omitted_ids = omitted_ids.into_inner().expect("no holder panics");
        let total_bytes = total_bytes.saturating_sub(omitted_ids.iter().map(|id| id.size).sum());
        self.repository.catalog.missing_segments.extend(omitted_ids);
        let copied_bytes = self.progress.get_copied_bytes() - previous_bytes;
        self.summary.reused_bytes = total_bytes.saturating_sub(copied_bytes);
        self.last_segment = history.get_last_segment();
        Ok(descriptor)
    }

    /// Copies the entries after `parent`, up to `commit`.
    pub(super) fn copy_log(
        &self,
        log: &mut LogIterator,
        parent: LogHead,
        commit: OpNumber,
    ) -> Result<Vec<LogRange>, BackupError> {
        self.copy_intact_log(log, parent, commit, parent.op)
    }

    /// Does the same, but a damaged range with no op after `checkpoint_op` ends the copy without an error.
    fn copy_intact_log(
        &self,
        log: &mut LogIterator,
        parent: LogHead,
        commit: OpNumber,
        checkpoint_op: OpNumber,
    ) -> Result<Vec<LogRange>, BackupError> {
        let (mut log_ranges, mut head) = (Vec::new(), parent);
        log.seek_to_op(parent.op + 1);
        let ends_copy = |entry: &Result<Entry, StorageError>| match entry {
            Err(StorageError::DamagedEntries(ops)) => *ops.end() <= checkpoint_op,
            _ => false,
        };
        let entries = log.take(commit.count_since(parent.op) as usize);
        let mut entries = entries.take_while(|entry| !ends_copy(entry)).fuse();
        let mut read_log_range = || {
            let (first_op, mut bytes) = (head.op + 1, Vec::new());
            while bytes.len() < LOG_RANGE_BYTES
                && let Some(entry) = entries.next()
            {
                let entry = entry.map_err(|error| self.source.convert_error(error))?;
                let header = entry.get_header();
                if header.parent_checksum != head.checksum {
                    return Err(BackupError::BrokenChain(header.op));
                }
                head = header.to_head();
                encode_entry(&entry, &mut bytes);
            }
            Ok((!bytes.is_empty()).then(|| {
                let id = ChunkId::compute(&bytes);
                log_ranges.push(LogRange { first_op, head, id });
                (id, Bytes::from(bytes))
            }))
        };
        let contents = std::iter::from_fn(|| read_log_range().transpose());
        run_in_parallel(contents, |(id, bytes)| self.write_content(id, bytes))?;
        Ok(log_ranges)
    }

    pub(super) fn write_content(&self, id: ChunkId, bytes: Bytes) -> Result<(), BackupError> {
        self.repository.contents.write_content(id, bytes)?;
        self.progress.record_bytes(id.size);
        Ok(())
    }
}

/// Appends `entry` to the `bytes` of a log range.
pub(super) fn encode_entry(entry: &Entry, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(entry.get_header().as_bytes());
    bytes.extend_from_slice(entry.get_body());
}
