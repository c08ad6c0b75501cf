//! Continues after the permanent loss of a quorum, from the data directories that are left.
//!
//! This is a view change by hand: the log with the highest viewstamp is kept whole, because its
//! uncommitted suffix may have been acknowledged. Unlike a view change it accepts too few logs, and says
//! whether that can lose anything. In that case a later view may have committed other entries at the ops
//! of the suffix, so the suffix gets new ops.

use std::path::{Path, PathBuf};

use vsrlog_core::entry::{EntryRange, LogHead};
use vsrlog_core::quorum::Membership;
use vsrlog_core::types::ReplicaId;
use vsrlog_storage::StorageError;

use super::restore::State;
use super::sources::read_directories;
use super::{BackupError, check_cluster, create_storage_error};
use crate::objects::SegmentObjects;
use crate::{Config, LogReader, ReplicaLocation, read_log};

const APPEND_BYTES: usize = 4 << 20;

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
    /// Whether it can restore everything that its replica acknowledged.
    pub is_complete: bool,
}

/// The verified data directories of stopped replicas. They stay locked, and are never changed.
pub struct Survivors {
    config: Config,
    survivors: Vec<Survivor>,
    readers: Vec<LogReader>,
    selected_index: usize,
    /// The latest one that a directory has.
    membership: Membership,
}

impl Survivors {
    /// Reads and verifies the checkpoints and logs of `data_directories`, which belong to the cluster `config`.
    pub fn read_directories(
        config: &Config,
        data_directories: &[PathBuf],
    ) -> Result<Self, BackupError> {
        let (mut survivors, mut readers) = (Vec::<Survivor>::new(), Vec::new());
        let mut memberships = Vec::new();
        for path in data_directories {
            let to_error = create_storage_error(path);
            let mut reader = read_log(path).map_err(to_error)?;
            let identity =
                reader.get_identity().ok_or_else(|| to_error(StorageError::NotFormatted))?;
            check_cluster(path, identity.cluster, config.cluster_id)?;
            let (replica, membership) = (identity.replica, identity.membership.clone());
            if let Some(other) = survivors.iter().find(|other| other.replica == replica) {
                return Err(BackupError::DuplicateReplica(
                    other.data_directory.clone(),
                    path.clone(),
                ));
            }
            // Any directory can supply a segment, so the best log counts even if its history is incomplete.
            let verification = reader.verify_live_data()?;
            let restorable_head = verification.restorable_head;
            let is_complete = !verification.is_empty && restorable_head == Some(reader.get_head());
            survivors.push(Survivor {
                data_directory: path.clone(),
                replica,
                restorable_head,
                is_complete,
            });
            // An empty directory may have only a placeholder.
            memberships.push((membership, verification.is_empty));
            readers.push(reader);
        }
        let heads = survivors.iter().map(|survivor| survivor.restorable_head).zip(0..);
        let best = heads.filter_map(|(head, index)| Some((head?.get_viewstamp(), index))).max();
        let (_, selected_index) = best.ok_or(BackupError::NoUsableSurvivor)?;
        let latest =
            memberships.into_iter().max_by_key(|(it, is_empty)| (it.get_epoch(), !is_empty));
        let (membership, _) = latest.expect("a directory was selected");
        Ok(Self {
            config: config.with_stored_values(&membership),
            survivors,
            readers,
            selected_index,
            membership,
        })
    }

    /// Returns what each directory holds.
    pub fn get_survivors(&self) -> &[Survivor] {
        &self.survivors
    }

    /// Returns the directory whose log a new cluster gets, and the last entry of that log.
    pub fn get_selected(&self) -> (&Survivor, LogHead) {
        let survivor = &self.survivors[self.selected_index];
        (survivor, survivor.restorable_head.unwrap_or_default())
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
        let complete = self.survivors.iter().filter(|it| it.is_complete).map(|it| it.replica);
        self.membership.compute_weight(complete) < self.get_required_count()
            || self.get_selected().1.epoch < self.membership.get_epoch()
    }

    /// Creates a cluster with the selected log in `directory`, like
    /// [`restore_backup`](super::restore_backup). Its history comes from all directories and the archive.
    pub fn create_cluster(
        mut self,
        directory: impl AsRef<Path>,
        locations: &[ReplicaLocation],
    ) -> Result<Config, BackupError> {
        let (survivor, head) = self.get_selected();
        let commit = self.readers.iter().map(LogReader::get_commit).max().unwrap_or_default();
        let common_op = if self.may_lose_requests() { commit.min(head.op) } else { head.op };
        let directories = self.readers.iter().map(|reader| &reader.metadata);
        let chunks = read_directories(directories, SegmentObjects::open_archive(&self.config)?)?;
        let (path, reader) =
            (survivor.data_directory.clone(), &mut self.readers[self.selected_index]);
        let (checkpoint, state_machine) = (reader.get_checkpoint(), reader.metadata.state_machine);
        reader.entries.seek_to_op(checkpoint.head.op + 1);
        let mut entries =
            reader.entries.by_ref().take(head.op.count_since(checkpoint.head.op) as usize);
        let mut read_range = || {
            let (mut range, mut size) = (Vec::new(), 0);
            while size < APPEND_BYTES
                && let Some(entry) = entries.next()
            {
                let entry = entry.map_err(create_storage_error(&path))?;
                size += entry.get_encoded_size();
                range.push(entry);
            }
            let Some(op) = range.first().map(|entry| entry.get_header().op) else {
                return Ok(None);
            };
            EntryRange::new(range).map(Some).map_err(|_| BackupError::BrokenChain(op))
        };
        let log = std::iter::from_fn(|| read_range().transpose());
        let state = State { state_machine, checkpoint, chunks, log, common_op };
        Ok(state.create_cluster(&self.config, directory.as_ref(), locations)?.0)
    }
}
