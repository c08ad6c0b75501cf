//! Continues after the permanent loss of a quorum, from the data directories that are left.
//!
//! This is a view change by hand: the log with the highest viewstamp is kept whole, because its
//! uncommitted suffix may have been acknowledged. Unlike a view change it accepts too few logs, and says
//! whether that can lose anything. In that case a later view may have committed other entries at the ops
//! of the suffix, so the suffix gets new ops.
//!
//! Each entry, chunk and segment comes from any directory with an intact copy.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointError, ChunkStore,
};
use vsrlog_executor::executor::load_op_gaps;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::entry::{Entry, LogHead};
use vsrlog_format::op_gaps::OpGaps;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId};
use vsrlog_storage::{DirectoryMetadata, StorageError};

use super::confirmation::select_confirmed_checkpoints;
use super::earlier_log::{EarlierLog, find_first_omitted_op};
use super::initial_state::InitialStates;
use super::layout::{Layout, find_location};
use super::merged_log::{MergedLog, SourceLog};
use super::required_log::{
    RequiredOpReader, assume_required_op, check_unconfirmed_ops, is_log_required, to_stored_ranges,
};
use super::restore::{Destination, State, lacks_space};
use super::retirement::{Retirement, find_retirement_marker};
use super::segment_loss::use_earlier_checkpoint;
use super::sources::{read_directories, require_archive_marker};
use super::{BackupError, check_cluster, create_storage_error};
use crate::group_import::GroupImport;
use crate::log_reader::{refuse_restore, verify_checkpoint};
use crate::objects::SegmentObjects;
use crate::storage::LogReader;
use crate::{Config, ReplicaLocation, read_log};

/// One surviving data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Survivor {
    /// Its path.
    pub data_directory: PathBuf,
    /// The replica that wrote it.
    pub replica: ReplicaId,
    /// The last entry up to which it is intact, unless its checkpoint is damaged.
    pub restorable_head: Option<LogHead>,
    /// Whether the directories together can restore everything that the member with its id acknowledged.
    pub is_complete: bool,
    /// The file with which an earlier [`Survivors::create_cluster`] has retired it. Its name ends with the id of the new
    /// cluster.
    pub retirement_marker: Option<PathBuf>,
}

/// The verified data directories of stopped replicas. They stay locked, and their data is never changed.
pub struct Survivors {
    config: Config,
    source_directories: Vec<Survivor>,
    readers: Vec<LogReader>,
    log: MergedLog,
    initial_states: InitialStates,
    gaps: OpGaps,
    /// The latest one that a directory has.
    membership: Membership,
    /// Those of later epochs that the logs propose. They may have been committed.
    proposed_memberships: Vec<Membership>,
    required_op_reader: Option<RequiredOpReader>,
    allows_history_loss: bool,
    omits_recomputable_segments: bool,
    allows_unmarked_directories: bool,
    allows_unconfirmed_checkpoint: bool,
    skipped_ops: Vec<RangeInclusive<OpNumber>>,
}

/// Fails if a failover has replaced the log of one of `survivors`. Each has a membership, and whether it is empty.
fn check_same_site(
    survivors: &[Survivor],
    memberships: &[(Membership, bool)],
) -> Result<(), BackupError> {
    for (survivor, (own, is_empty)) in survivors.iter().zip(memberships) {
        let is_replaced_by = |(other, _): &(Membership, bool)| {
            other.get_epoch().get_generation() > own.get_epoch().get_generation()
                && !own.is_promoted_by(other, survivor.replica)
        };
        if !is_empty && memberships.iter().any(is_replaced_by) {
            return Err(BackupError::ReplacedSite(survivor.data_directory.clone()));
        }
    }
    Ok(())
}

impl Survivors {
    /// Reads and verifies the checkpoints and logs of `data_directories`, which belong to the cluster `config`.
    pub fn read_directories(
        config: &Config,
        data_directories: &[PathBuf],
    ) -> Result<Self, BackupError> {
        Self::read_directories_with_stores(config, data_directories, refuse_restore)
    }

    /// Does the same for a state machine with an [embedded store](crate::store). `restore_state` passes the checkpoint
    /// of each directory that has one to [`StateMachine::restore`], which opens that store as a start does.
    pub fn read_directories_with_stores(
        config: &Config,
        data_directories: &[PathBuf],
        mut restore_state: impl FnMut(&Checkpoint) -> Result<(), CheckpointError>,
    ) -> Result<Self, BackupError> {
        config.check_cluster_id()?;
        let (mut source_directories, mut readers) = (Vec::<Survivor>::new(), Vec::new());
        let (mut memberships, mut store_error) = (Vec::new(), None);
        for path in data_directories {
            let to_error = create_storage_error(path);
            let mut reader = read_log(path).map_err(to_error)?;
            let identity =
                reader.get_identity().ok_or_else(|| to_error(StorageError::NotFormatted))?;
            check_cluster(path, identity.cluster, config.cluster_id)?;
            let (replica, membership) = (identity.replica, identity.membership.clone());
            if let Some(other) = source_directories.iter().find(|other| other.replica == replica) {
                return Err(BackupError::DuplicateReplica(
                    other.data_directory.clone(),
                    path.clone(),
                ));
            }
            if reader.metadata.results.is_outvoted {
                return Err(BackupError::Diverged { data_directory: path.clone() });
            }
            if let Some(cause @ CheckpointError::Fatal(_)) =
                reader.attach_store(path, &mut restore_state)
            {
                store_error =
                    Some(BackupError::UnreadableStore { data_directory: path.clone(), cause });
            }
            // Any directory can supply a segment, so the best log counts even if its history is incomplete.
            let verification = reader.verify_live_data(true)?;
            source_directories.push(Survivor {
                data_directory: path.clone(),
                replica,
                restorable_head: verification.restorable_head,
                is_complete: !verification.is_empty,
                retirement_marker: find_retirement_marker(path, config.cluster_id)
                    .map_err(to_error)?,
            });
            // An empty directory may have only a placeholder.
            memberships.push((membership, verification.is_empty));
            readers.push(reader);
        }
        check_same_site(&source_directories, &memberships)?;
        let chunks = read_directories(readers.iter().map(|reader| &reader.metadata), None)?;
        let initial_states = InitialStates::compute(config.cluster_id)?;
        let chunks = initial_states.add_chunks(chunks);
        let kept_op = readers.iter().map(|reader| reader.metadata.results.kept_op).max();
        // A replay need not reach the state that `keep-state` has chosen.
        let initial_checkpoints: &[_] =
            if kept_op > Some(OpNumber(0)) { &[] } else { &initial_states.checkpoints };
        let mut checkpoints = Vec::new();
        for (source_directory, reader) in source_directories.iter().zip(&readers) {
            let checkpoint = reader.entries.get_stored_state().checkpoint;
            let is_usable = source_directory.restorable_head.is_some()
                || verify_checkpoint(&*chunks, &checkpoint)?.1.is_empty();
            let is_superseded = Some(reader.metadata.results.kept_op) < kept_op;
            checkpoints.push((is_usable && !is_superseded).then_some(checkpoint));
        }
        let mut sources = list_sources(&source_directories, &mut readers);
        let (mut proposed_memberships, mut committed_memberships) = (Vec::new(), Vec::new());
        let visit_entry = |entry: &Entry, is_committed: bool| {
            let membership = entry.find_membership();
            committed_memberships.extend(membership.clone().filter(|_| is_committed));
            proposed_memberships.extend(membership);
        };
        let log =
            MergedLog::find_latest(&mut sources, &checkpoints, initial_checkpoints, visit_entry)?;
        let log = log.ok_or(store_error.unwrap_or(BackupError::NoUsableSurvivor))?;
        let checkpoint = log.checkpoints.last().expect("a selected log has a checkpoint");
        let gaps = load_op_gaps(chunks, checkpoint)?;
        // As in a view change, a log has every committed entry of a log with a lower viewstamp.
        for (source_directory, reader) in source_directories.iter_mut().zip(&readers) {
            source_directory.is_complete &=
                reader.entries.get_stored_state().head.get_viewstamp() <= log.head.get_viewstamp();
            source_directory.restorable_head =
                source_directory.restorable_head.map(|head| gaps.to_original_head(head));
        }
        let latest = memberships
            .iter()
            .max_by_key(|(membership, is_empty)| (membership.get_epoch(), !is_empty));
        let membership = latest.expect("a directory was selected").0.clone();
        // Only the first entry for an epoch takes effect.
        committed_memberships.dedup_by_key(|other| other.get_epoch());
        committed_memberships.extend(
            memberships.iter().filter(|(_, is_empty)| !is_empty).map(|(other, _)| other.clone()),
        );
        for (source, (own_membership, _)) in source_directories.iter_mut().zip(&memberships) {
            if source.is_complete
                && may_be_reused(
                    source.replica,
                    own_membership,
                    &membership,
                    &committed_memberships,
                )
            {
                source.is_complete = false;
                tracing::warn!(
                    "{} does not count as complete, because replica id {} may have been removed and reused between its epoch {} and epoch {}",
                    source.data_directory.display(),
                    source.replica,
                    own_membership.get_epoch(),
                    membership.get_epoch()
                );
            }
        }
        proposed_memberships.retain(|other| other.get_epoch() > membership.get_epoch());
        Ok(Self {
            config: config.with_stored_values(&membership),
            source_directories,
            readers,
            log,
            initial_states,
            gaps,
            membership,
            proposed_memberships,
            required_op_reader: None,
            allows_history_loss: false,
            omits_recomputable_segments: false,
            allows_unmarked_directories: false,
            allows_unconfirmed_checkpoint: false,
            skipped_ops: Vec::new(),
        })
    }

    /// Lets a new cluster omit the log before its checkpoint if the disk is too small for it, unless `S`
    /// [requires](StateMachine::read_last_required_op) it. If `S` has [verified logic](StateMachine::has_verified_logic),
    /// its checkpoints need no confirmation.
    pub fn with_state_machine<S: StateMachine>(mut self) -> Self {
        self.allows_unconfirmed_checkpoint |= S::has_verified_logic();
        Self { required_op_reader: Some(S::read_last_required_op), ..self }
    }

    /// Lets a new cluster start at a checkpoint that too few replicas have confirmed, although a majority may have had
    /// another state. Otherwise it replays the log from an earlier one, or its creation fails with
    /// [`BackupError::NoConfirmedCheckpoint`].
    pub fn with_unconfirmed_checkpoint_allowed(self) -> Self {
        Self { allows_unconfirmed_checkpoint: true, ..self }
    }

    /// Lets a new cluster omit the segments of the history that have no intact copy, and required ops that it
    /// cannot keep.
    pub fn with_history_loss_allowed(self) -> Self {
        Self { allows_history_loss: true, ..self }
    }

    /// Does the same as [`Repository::with_recomputable_segments_omitted`](super::Repository::with_recomputable_segments_omitted).
    pub fn with_recomputable_segments_omitted(self) -> Self {
        Self { allows_history_loss: true, omits_recomputable_segments: true, ..self }
    }

    /// Lets [`create_cluster`](Self::create_cluster) succeed although it cannot mark a directory as retired, as on a
    /// read-only file system. The caller must make sure that no replica starts on that directory again.
    pub fn with_unmarked_directories_allowed(self) -> Self {
        Self { allows_unmarked_directories: true, ..self }
    }

    /// Lets a new cluster omit the required ops among `skipped_ops` that it cannot keep. Only this permits it for those
    /// that [are not known to be committed](BackupError::UnconfirmedOpsOmitted).
    pub fn with_skipped_ops(self, skipped_ops: Vec<RangeInclusive<OpNumber>>) -> Self {
        Self { skipped_ops, ..self }
    }

    /// Returns what each directory holds.
    pub fn get_survivors(&self) -> &[Survivor] {
        &self.source_directories
    }

    /// Returns the locations of the old cluster's members. A new cluster at exactly these keeps their roles.
    pub fn list_locations(&self) -> Vec<ReplicaLocation> {
        Layout::new(&self.config, Some(&self.membership)).locations
    }

    /// Returns the id and the address of every replica that may be a member according to the directories.
    /// None may be running when a new cluster is created.
    pub fn list_member_addresses(&self) -> BTreeSet<(ReplicaId, String)> {
        let memberships = self.proposed_memberships.iter().chain([&self.membership]);
        (memberships.flat_map(Membership::get_members))
            .filter_map(|member| Some((member.id, find_location(&self.config, member)?.address)))
            .collect()
    }

    /// Returns the last entry that a new cluster gets, and a directory that has it.
    pub fn get_selected(&self) -> (&Survivor, LogHead) {
        (
            &self.source_directories[self.log.head_source_index],
            self.gaps.to_original_head(self.log.head),
        )
    }

    /// Returns the number of complete directories of voters that are certain to hold every acknowledged request
    /// between them, unless one is an old copy.
    pub fn get_required_count(&self) -> usize {
        // They include one replica of every commit, and one that entered any later epoch.
        let quorum =
            self.membership.get_replication_quorum().min(self.membership.get_view_change_quorum());
        self.membership.get_total_weight() - quorum + 1
    }

    /// Returns whether fewer directories than that are complete, or none has an entry of the last
    /// epoch, whose previous voters may then hold more.
    pub fn may_lose_requests(&self) -> bool {
        let complete = self
            .source_directories
            .iter()
            .filter(|source| source.is_complete)
            .map(|source| source.replica);
        self.membership.compute_weight(complete) < self.get_required_count()
            || self.get_selected().1.epoch < self.membership.get_epoch()
    }

    /// Creates a cluster with the selected log in `directory`, like
    /// [`restore_backup`](super::restore_backup). Its history comes from all directories and the archive.
    ///
    /// It marks the directories as retired, so that no replica starts on them. They remain valid arguments of another
    /// call.
    pub fn create_cluster(
        self,
        directory: impl AsRef<Path>,
        locations: &[ReplicaLocation],
    ) -> Result<Config, BackupError> {
        self.copy_into(Destination::Cluster(directory.as_ref(), locations))
    }

    /// Like [`Self::create_cluster`], into the directory of a new group.
    pub fn create_group(self, import: &GroupImport) -> Result<(), BackupError> {
        self.copy_into(Destination::Group(import)).map(drop)
    }

    fn copy_into(mut self, destination: Destination<'_>) -> Result<Config, BackupError> {
        let archive = SegmentObjects::open_archive(&self.config)?;
        let directories = self.readers.iter().map(|reader| &reader.metadata);
        let checkpoints = match self.allows_unconfirmed_checkpoint {
            true => self.log.checkpoints.clone(),
            false => select_confirmed_checkpoints(&self.log.checkpoints, directories.clone()),
        };
        if checkpoints.is_empty() {
            return Err(BackupError::NoConfirmedCheckpoint);
        }
        let chunks =
            self.initial_states.add_chunks(read_directories(directories, archive.clone())?);
        self.create_retirement().check_directories()?;
        let marked_chunks = require_archive_marker(chunks.clone(), archive.clone());
        if self.omits_recomputable_segments {
            return self.create_from_chunks(destination, &checkpoints, marked_chunks, true);
        }
        // An earlier checkpoint may recompute a damaged segment, so the first attempt omits none.
        match (self.create_from_chunks(destination, &checkpoints, chunks, false), &archive) {
            (Err(error), _)
                if self.allows_history_loss && !matches!(error, BackupError::Create(_)) =>
            {
                let mut create_from = |checkpoints: &[CheckpointDescriptor]| {
                    self.create_from_chunks(destination, checkpoints, marked_chunks.clone(), true)
                };
                use_earlier_checkpoint(&marked_chunks, &checkpoints, |checkpoint| {
                    create_from(&[checkpoint])
                })?
                .map_or_else(|| create_from(&checkpoints), Ok)
            }
            (Err(error @ BackupError::DamagedSegment { .. }), Some(archive)) => {
                archive.require_marker()?;
                Err(error)
            }
            (result, _) => result,
        }
    }

    fn create_retirement(&self) -> Retirement {
        let paths = self.source_directories.iter().map(|source| source.data_directory.clone());
        Retirement {
            data_directories: paths.collect(),
            allows_failure: self.allows_unmarked_directories,
        }
    }

    /// Returns the directories whose states `keep-state` has not discarded.
    fn iter_kept_directories(&self) -> impl Iterator<Item = &DirectoryMetadata> {
        let directories = self.readers.iter().map(|reader| &reader.metadata);
        let kept_op = directories.clone().map(|metadata| metadata.results.kept_op).max();
        directories.filter(move |metadata| Some(metadata.results.kept_op) == kept_op)
    }

    /// Uses the last of `checkpoints` for which `chunks` has the necessary segments.
    fn create_from_chunks(
        &mut self,
        destination: Destination<'_>,
        checkpoints: &[CheckpointDescriptor],
        chunks: Arc<dyn ChunkStore>,
        omits_damaged_segments: bool,
    ) -> Result<Config, BackupError> {
        let common_op = match self.may_lose_requests() {
            true => self.log.commit.max(self.gaps.get_initial_head_op()).min(self.log.head.op),
            false => self.log.head.op,
        };
        let mut names = self.readers.iter().map(|reader| reader.metadata.state_machine);
        let state_machine = names.find(|name| !name.is_empty()).unwrap_or_default();
        let reply_marks =
            Vec::from_iter(self.iter_kept_directories().map(|metadata| metadata.reply_mark));
        let retirement = self.create_retirement();
        let mut sources = list_sources(&self.source_directories, &mut self.readers);
        let roles = Layout::new(&self.config, Some(&self.membership))
            .select_roles(destination.get_locations());
        let absent_member = (self.membership.iter_replicas())
            .find(|&id| self.source_directories.iter().all(|source| source.replica != id));
        let mut unconfirmed_ops = Vec::new();
        for SourceLog { path, entries } in &sources {
            unconfirmed_ops
                .extend(entries.read_unconfirmed_ops().map_err(create_storage_error(path))?);
        }
        let mut result = Err(BackupError::NoUsableSurvivor);
        // An earlier checkpoint may name deleted segments, but does not need the latest ones.
        for &checkpoint in checkpoints.iter().rev() {
            let reader = self.required_op_reader.unwrap_or(assume_required_op);
            let trimmed_op = self.log.get_trimmed_op();
            let is_required =
                |op: OpNumber| is_log_required(reader, chunks.clone(), &checkpoint, op - 1);
            let mut earlier_logs = Vec::new();
            if let Some((op, _)) = find_first_omitted_op(&sources, trimmed_op, &[])?
                && is_required(op)?
            {
                for log in EarlierLog::list_intact(&sources, trimmed_op)? {
                    if is_required(log.get_first_op())? {
                        earlier_logs.push(log);
                    }
                }
            }
            let mut kept_ops = Vec::from_iter(earlier_logs.iter().map(EarlierLog::get_ops));
            kept_ops.push(trimmed_op + 1..=self.log.head.op);
            if self.required_op_reader.is_some() {
                let (chunks, kept_ops, skipped_ops) =
                    (chunks.clone(), kept_ops.clone(), &self.skipped_ops);
                check_unconfirmed_ops(
                    reader,
                    chunks,
                    &checkpoint,
                    &unconfirmed_ops,
                    kept_ops,
                    skipped_ops,
                )?;
            }
            kept_ops.extend(to_stored_ranges(chunks.clone(), &checkpoint, &self.skipped_ops)?);
            if let Some((op, path)) = find_first_omitted_op(&sources, trimmed_op, &kept_ops)?
                && !self.allows_history_loss
                && is_required(op)?
            {
                let op = self.gaps.to_original_op(op);
                return Err(BackupError::RequiredOpOmitted { data_directory: path.to_owned(), op });
            }
            if let (Some(replica), Some(reader)) = (absent_member, self.required_op_reader)
                && !self.allows_history_loss
                && trimmed_op > OpNumber(0)
                && is_log_required(reader, chunks.clone(), &checkpoint, OpNumber(0))?
            {
                // The log of a restored cluster starts at the stored op of its original op 1.
                if trimmed_op > self.gaps.to_stored_op(OpNumber(1)) - 1 {
                    let last_op = self.gaps.to_original_op(trimmed_op);
                    return Err(BackupError::RequiredLogUnknown { replica, last_op });
                }
            }
            let mut create_cluster = |earlier_logs: &[EarlierLog], trimmed_op| {
                let log = self.log.read_entries(&mut sources, trimmed_op);
                let state = State {
                    state_machine,
                    checkpoint,
                    chunks: chunks.clone(),
                    earlier_logs: earlier_logs.iter().map(EarlierLog::to_entries).collect(),
                    log,
                    common_op,
                    reply_marks: &reply_marks,
                    executables: Default::default(),
                    inherits_archive: true,
                    omits_damaged_segments,
                };
                state.create_cluster(&self.config, destination, &roles, Some(&retirement))
            };
            let mut trimmed_op = trimmed_op;
            result = create_cluster(&earlier_logs, trimmed_op);
            if lacks_space(&result)
                && self.required_op_reader.is_some()
                && trimmed_op < checkpoint.head.op
                && !is_required(trimmed_op + 1)?
            {
                trimmed_op = checkpoint.head.op;
                tracing::warn!("the disk is full, so the new log starts after op {trimmed_op}");
                result = create_cluster(&earlier_logs, trimmed_op);
            }
            if lacks_space(&result) && self.allows_history_loss && !earlier_logs.is_empty() {
                tracing::warn!(
                    "the disk is full, so the new cluster lacks the required log up to op {trimmed_op}"
                );
                result = create_cluster(&[], trimmed_op);
            }
            if !matches!(result, Err(BackupError::DamagedSegment { .. })) {
                break;
            }
        }
        Ok(result?.0)
    }
}

/// Returns whether the member `id` of `latest` may be another replica than the one that has stored `own`. That is the
/// case unless `committed_memberships` show that `id` was a member in every epoch since.
fn may_be_reused(
    id: ReplicaId,
    own: &Membership,
    latest: &Membership,
    committed_memberships: &[Membership],
) -> bool {
    let Some(member) = latest.find_member(id) else { return false };
    // The log of a restored cluster has earlier memberships of another cluster.
    let later = committed_memberships.iter().filter(|other| other.get_epoch() > own.get_epoch());
    let is_proven =
        |epoch| later.clone().chain([own]).any(|other| proves_membership(other, id, Epoch(epoch)));
    // No change of the membership edits the zone or the address of a member.
    own.find_member(id).is_none_or(|own| (own.zone, &own.address) != (member.zone, &member.address))
        || !(own.get_epoch().0 + 1..latest.get_epoch().0).all(is_proven)
}

/// Returns whether the committed `membership` implies that `id` was a member in `epoch`. A new member starts as a
/// standby, and a voter becomes one before its removal, so a voter is also a member in both adjacent epochs.
fn proves_membership(membership: &Membership, id: ReplicaId, epoch: Epoch) -> bool {
    match i64::from(epoch.0) - i64::from(membership.get_epoch().0) {
        -2 => membership.get_previous_voters().contains(id),
        -1 => {
            membership.get_previous_voters().contains(id)
                || membership.is_voter(id)
                || membership.is_demoted(id)
        }
        0 => membership.contains(id),
        1 => membership.is_voter(id),
        _ => false,
    }
}

fn list_sources<'a>(
    source_directories: &'a [Survivor],
    readers: &'a mut [LogReader],
) -> Vec<SourceLog<'a>> {
    let logs = source_directories.iter().zip(readers);
    logs.map(|(source, reader)| SourceLog {
        path: &source.data_directory,
        entries: &mut reader.entries,
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use vsrlog_format::quorum::MemberRole::{self, Demoted, Standby, Voter};
    use vsrlog_format::quorum::{Member, MembershipRecord};

    use super::*;

    const ID: ReplicaId = ReplicaId(1);

    /// `roles` has that of [`ID`] in each epoch. Only the first and the last membership are known if `is_trimmed`.
    fn check_reuse(roles: &[Option<MemberRole>], is_trimmed: bool) -> bool {
        let create_member = |id, role| Member { id, zone: 0, role, address: None };
        let mut memberships = Vec::<Membership>::new();
        for (epoch, role) in (0..).map(Epoch).zip(roles) {
            let mut members = vec![create_member(ReplicaId(0), Voter)];
            members.extend(role.map(|role| create_member(ID, role)));
            let previous_voters =
                memberships.last().map(Membership::get_voters).unwrap_or_default();
            let record = MembershipRecord { epoch, members, previous_voters, ..Default::default() };
            memberships.push(record.try_into().unwrap());
        }
        if is_trimmed {
            memberships.drain(1..roles.len() - 1);
        }
        may_be_reused(ID, &memberships[0], memberships.last().unwrap(), &memberships)
    }

    #[test]
    fn directory_from_before_a_removal_does_not_count() {
        let [voter, standby] = [Voter, Standby].map(Some);
        for is_trimmed in [false, true] {
            assert!(check_reuse(&[None, standby, voter], is_trimmed));
            assert!(check_reuse(&[standby, None, standby, voter], is_trimmed));
            assert!(check_reuse(&[standby, None, standby, voter, voter], is_trimmed));
            assert!(check_reuse(&[voter, standby, None, standby, voter], is_trimmed));
            assert!(check_reuse(&[Some(Demoted), None, standby, voter], is_trimmed));
        }
    }

    #[test]
    fn directory_of_a_member_that_was_down_counts_if_no_removal_was_possible() {
        let [voter, demoted] = [Voter, Demoted].map(Some);
        assert!(!check_reuse(&[voter; 5], true));
        assert!(!check_reuse(&[voter, demoted, demoted, demoted], true));
        assert!(!check_reuse(&[Some(Standby), voter, voter, voter], true));
        assert!(!check_reuse(&[voter; 20], false));
    }
}
