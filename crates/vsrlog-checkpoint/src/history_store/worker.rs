//! The background work on the history, one segment at a time.
//!
//! It runs in *workers*, each meant for its own thread, so that a slow archive does not delay the copy
//! from peers. A step performs the first task of its worker that has something to do. A task that lacks
//! block ranges returns them; the replica fetches them and asks for another step. A task that fails is passed
//! over for a while, so that it does not block the others.
//!
//! A segment with a block that no source has is *lost*. A replica that has its other blocks counts as its
//! holder, exactly like the replicas on which it was damaged, so nothing waits for it but its readers. Those are told of
//! the loss only once it is *confirmed*, because a silent member or a block with a read error may have the last copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::HistorySummary;
use super::archive::ArchiveError;
use super::copy_check::{CopyCheck, IntactCopy};
use super::index::HistoryRoot;
use super::inventory::Position;
use super::node_cache::NodeCache;
use super::reader::History;
use super::segment::SegmentId;
use super::segment_table::SegmentEntry;
use super::store::{PaceFn, TieredStore};
use crate::checkpoint::{CheckpointError, ChunkId};

/// A failed task is attempted again after this many steps, or when no other task has work.
const RETRY_STEP_COUNT: u32 = 64;
/// A step that frees one file looks for it under this many numbers.
pub(super) const MAX_PROBED_COUNT: usize = 4096;

/// One of the sequences of background work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryWorkerId {
    /// Copies, repairs, scrubs and frees the segments on the local disk.
    Local,
    /// Uploads, verifies and deletes the objects in the archive.
    Archive,
    /// Uploads and verifies the segments that the archive worker needs next, because one request at a time
    /// gets a fraction of an object store's throughput. There are several, from index 0.
    Lookahead(usize),
}

impl HistoryWorkerId {
    /// All workers, in the order of their indexes.
    pub const ALL: [Self; 5] =
        [Self::Local, Self::Archive, Self::Lookahead(0), Self::Lookahead(1), Self::Lookahead(2)];

    /// Returns the index of the worker in [`HistoryWorkerId::ALL`].
    pub fn to_index(self) -> usize {
        match self {
            Self::Local => 0,
            Self::Archive => 1,
            Self::Lookahead(index) => 2 + index,
        }
    }
}

/// The state of a replica's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct HistoryStatus {
    /// The size of the history as of the replica's latest checkpoint, without what was deleted.
    pub total_bytes: u64,
    /// The part of it that is on the replica's disk.
    pub local_bytes: u64,
    /// The part that the replica has neither on its disk nor left to the archive. It is being copied.
    pub missing_bytes: u64,
    /// The part that has been read back from the archive, if there is an archive.
    pub archived_bytes: Option<u64>,
    /// The number of segments on the replica's disk that are damaged and not yet repaired.
    pub damaged_segment_count: usize,
    /// The number of segments with a part that neither the replicas that answer nor the archive can supply.
    pub lost_segment_count: u64,
    /// The number of the first of them, which is its file's name in hexadecimal.
    pub first_lost_number: Option<u64>,
    /// Whether each of them may still be intact on a member that does not answer, or behind a read error.
    #[serde(default)]
    pub is_loss_unconfirmed: bool,
    /// The number of objects that it found missing or damaged in the archive, and has not yet replaced.
    pub damaged_object_count: usize,
    /// The error of its last request to the archive, if that failed.
    pub archive_error: Option<String>,
    /// The number of replicas, among this one and those linked to it, that lack no segment of the newest
    /// checkpoint. A segment that a replica can compute from its log counts as held.
    pub copy_count: usize,
    /// The same for voters only, and without regard to lost blocks, which no replica has.
    pub voter_copy_count: usize,
}

/// Asks a [`HistoryWorker`] for one step, which one [`HistoryEvent`] answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryCommand {
    /// The worker that performs it.
    pub worker_id: HistoryWorkerId,
    /// The history of the saved checkpoint, which the executor uses too.
    pub root: Arc<HistoryRoot>,
    /// The limit on the size of the history, if there is one.
    pub budget_bytes: Option<u64>,
    /// Whether this replica is the primary.
    pub is_primary: bool,
    /// The summary of the peer that reports the most archived segments of `root`.
    pub archive_hint: HistorySummary,
    /// Whether a peer has archived segments beyond `root`. Its report cannot be checked against this history.
    pub is_archive_ahead: bool,
    /// The highest `damaged_object_end` of a linked peer.
    pub peer_damaged_object_end: u64,
    /// A replication quorum has deleted the segments below this number.
    pub deleted_end: u64,
    /// Committed entries that wait behind a blocked checkpoint delete the segments below this number.
    pub unapplied_deleted_end: u64,
    /// The lowest number of a segment that a linked peer reports on its disk.
    pub first_peer_number: Option<u64>,
    /// The highest `evicted_end` of a linked peer that exceeds its `archived_end`, as after a move of the archive.
    pub peer_unverified_end: u64,
    /// Whether the status reports an error of the archive.
    pub has_archive_error: bool,
    /// Whether the local disk is full.
    pub is_disk_full: bool,
    /// Whether the step may advance the scrubber.
    pub may_scrub: bool,
    /// The copy to verify, if any.
    pub copy_check: Option<CopyCheck>,
    /// Whether no peer has supplied the block ranges that the previous step lacked.
    pub has_fetch_failed: bool,
    /// The segment of such a block range, if the peers have lost it, and are not merely unreachable.
    pub lost_number: Option<u64>,
    /// The segments of which every member has shown, at the last failed fetch, that it lacks a block.
    pub confirmed_losses: BTreeSet<u64>,
}

/// How a step ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StepOutcome {
    /// There was no work.
    Idle,
    /// The step has done some work.
    Progressed,
    /// The scrubber has covered this many bytes, or has ended its pass.
    Scrubbed(Option<u64>),
    /// The command's `copy_check` has succeeded.
    Checked {
        /// What was read.
        copy: IntactCopy,
        /// Its size.
        size_bytes: u64,
    },
    /// The step needs these block ranges from peers.
    Missing(Vec<ChunkId>),
    /// The local disk is full.
    DiskFull,
    /// A request to the archive has failed.
    ArchiveFailed(ArchiveError),
    /// The replica stops with this message.
    Fatal(String),
}

impl From<CheckpointError> for StepOutcome {
    fn from(error: CheckpointError) -> Self {
        match error {
            CheckpointError::Unavailable(id) => Self::Missing(vec![id]),
            CheckpointError::DiskFull => Self::DiskFull,
            CheckpointError::Cancelled => Self::Idle,
            CheckpointError::Fatal(message) => Self::Fatal(message),
        }
    }
}

impl From<ArchiveError> for StepOutcome {
    fn from(error: ArchiveError) -> Self {
        Self::ArchiveFailed(error)
    }
}

/// The result of a task. An error is an outcome too, but the task has not finished its work.
pub(super) type TaskResult = Result<StepOutcome, StepOutcome>;
pub(super) type Task = fn(&mut HistoryWorker, &mut Step<'_>) -> TaskResult;

/// A report for `Replica::handle_history_event`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryEvent {
    /// The worker that ran the step.
    pub worker_id: HistoryWorkerId,
    /// How the step ended.
    pub outcome: StepOutcome,
    /// The inventory. The local worker reports it, once it refers to the root of the command.
    pub report: Option<(HistorySummary, HistoryStatus)>,
    /// Whether the step has made a successful request to the archive.
    pub has_reached_archive: bool,
    /// Whether the archive has failed the last attempt of any task of this worker.
    pub has_failing_task: bool,
}

/// The inputs of a task.
pub(super) struct Step<'a> {
    pub(super) command: &'a HistoryCommand,
    pub(super) history: History,
    pub(super) pace: PaceFn<'a>,
    pub(super) pace_deletion: PaceFn<'a>,
    /// That of the inventory at the start of the step.
    pub(super) generation: u64,
    pub(super) has_reached_archive: bool,
}

/// Performs the steps for one [`HistoryWorkerId`].
pub struct HistoryWorker {
    pub(super) store: Arc<TieredStore>,
    node_cache: Arc<NodeCache>,
    /// The task of the previous step, and the block ranges that it lacked.
    last_task_index: usize,
    last_missing: Vec<ChunkId>,
    pub(super) failed_task_indexes: BTreeSet<usize>,
    /// The tasks whose last attempt ended with an error of the archive.
    archive_failure_indexes: BTreeSet<usize>,
    step_count: u32,
    /// Whether missing block ranges are read from the archive, because peers have lacked the last ones.
    pub(super) prefers_archive: bool,
    /// The segment on which the running task works, and the last one on which each task has failed.
    pub(super) attempted_number: Option<u64>,
    failed_numbers: BTreeMap<usize, u64>,
    /// The segment whose file lacked the block ranges of the previous step.
    pub(super) incomplete_segment: Option<SegmentEntry>,
    /// The root for which the budget was last divided, and the first position that the replica copies.
    pub(super) plan: Option<(Arc<HistoryRoot>, Position)>,
    /// The segment whose file is the next to be checked for existence.
    pub(super) next_probed_number: u64,
    /// This boot has looked for the files of the unlinked segments from this number on.
    pub(super) unprobed_end: u64,
    /// The generation and the `deleted_stamp` of the inventory, and the first segment that may still link records below that.
    pub(super) link_cursor: Option<((u64, u64), u64)>,
    /// The last `peer_damaged_object_end` that needs no further read.
    pub(super) checked_damage_end: u64,
    /// Whether the archive has had its marker at some time since the start of this process.
    pub(super) has_seen_marker: bool,
}

impl HistoryWorker {
    /// Creates a worker for `store`. Each [`HistoryWorkerId`] has its own.
    pub fn new(store: Arc<TieredStore>) -> Self {
        Self {
            store,
            node_cache: Arc::default(),
            last_task_index: 0,
            last_missing: Vec::new(),
            failed_task_indexes: BTreeSet::new(),
            archive_failure_indexes: BTreeSet::new(),
            step_count: 0,
            prefers_archive: false,
            attempted_number: None,
            failed_numbers: BTreeMap::new(),
            incomplete_segment: None,
            plan: None,
            next_probed_number: 0,
            unprobed_end: u64::MAX,
            link_cursor: None,
            checked_damage_end: 0,
            has_seen_marker: false,
        }
    }

    /// Performs one step. `pace_deletion` gets the size of each freed part of a file.
    pub fn handle_command(
        &mut self,
        command: &HistoryCommand,
        pace: PaceFn<'_>,
        pace_deletion: PaceFn<'_>,
    ) -> HistoryEvent {
        let is_local =
            command.worker_id == HistoryWorkerId::Local && command.root.count_segments() > 0;
        let has_archive = self.store.archive.is_some();
        if is_local {
            self.store.lock_state().confirmed_losses.clone_from(&command.confirmed_losses);
        }
        if command.has_fetch_failed {
            // The task gets a second attempt, with the archive as its source.
            self.prefers_archive = is_local && has_archive && !self.prefers_archive;
            self.last_missing.clear();
            if !self.prefers_archive {
                self.record_failure();
                command.lost_number.into_iter().for_each(|number| self.record_loss(number));
            }
        }
        self.incomplete_segment = None;
        let history = History {
            store: Arc::clone(&self.store) as _,
            root: Arc::clone(&command.root),
            cache: Arc::clone(&self.node_cache),
            lowest_stamp: command.root.deleted_stamp,
            uses_archive: !is_local || self.prefers_archive,
        };
        let generation = self.store.lock_state().generation;
        let mut step =
            Step { command, history, pace, pace_deletion, generation, has_reached_archive: false };
        let mut outcome = match command.worker_id {
            HistoryWorkerId::Local if is_local => {
                self.run_first_task(&Self::LOCAL_TASKS, &mut step)
            }
            // Without a history there are only chunks, and no inventory to keep.
            HistoryWorkerId::Local => self.run_first_task(&[Self::check_copy], &mut step),
            _ if !has_archive || !self.has_adopted(&command.root) => StepOutcome::Idle,
            HistoryWorkerId::Archive => self.run_first_task(&Self::ARCHIVE_TASKS, &mut step),
            HistoryWorkerId::Lookahead(_) => {
                self.archive_ahead(&mut step).unwrap_or_else(|outcome| outcome)
            }
        };
        if is_local && let Err(error @ CheckpointError::Fatal(_)) = self.store.save_inventory() {
            outcome = error.into();
        }
        HistoryEvent {
            worker_id: command.worker_id,
            outcome,
            report: (is_local && self.has_adopted(&command.root))
                .then(|| self.describe_inventory(&command.root)),
            has_reached_archive: step.has_reached_archive,
            has_failing_task: !self.archive_failure_indexes.is_empty(),
        }
    }

    fn run_first_task(&mut self, tasks: &[Task], step: &mut Step<'_>) -> StepOutcome {
        self.step_count += 1;
        if self.step_count.is_multiple_of(RETRY_STEP_COUNT) {
            self.failed_task_indexes.clear();
        }
        for (index, task) in tasks.iter().enumerate() {
            // The first task of a worker is the precondition of the others, and handles its own failure.
            if index > 0 && self.failed_task_indexes.contains(&index) {
                continue;
            }
            (self.last_task_index, self.attempted_number) = (index, None);
            let outcome = task(self, step).unwrap_or_else(|outcome| outcome);
            match outcome {
                StepOutcome::ArchiveFailed(_) => self.archive_failure_indexes.insert(index),
                _ => self.archive_failure_indexes.remove(&index),
            };
            let missing = match &outcome {
                StepOutcome::Idle => continue,
                StepOutcome::Missing(ids) => ids.clone(),
                _ => Vec::new(),
            };
            // The fetched block ranges did not stay, for example because the disk is full.
            let is_repeated = !missing.is_empty() && missing == self.last_missing;
            self.last_missing = missing;
            if is_repeated
                || matches!(outcome, StepOutcome::DiskFull | StepOutcome::ArchiveFailed(_))
            {
                self.record_failure();
            }
            return outcome;
        }
        self.failed_task_indexes.clear();
        self.prefers_archive = false;
        StepOutcome::Idle
    }

    fn record_failure(&mut self) {
        self.failed_task_indexes.insert(self.last_task_index);
        self.failed_numbers
            .extend(self.attempted_number.map(|number| (self.last_task_index, number)));
    }

    /// Records that the peers have lost a block range of segment `number`, unless the archive may have it.
    fn record_loss(&mut self, number: u64) {
        let state = &mut *self.store.lock_state();
        let has_archive_failed = self.store.archive.is_some() && state.may_be_archived(number);
        if !has_archive_failed && number >= state.inventory.start.number {
            if let Some(entry) = self.incomplete_segment.take_if(|entry| entry.id.number == number)
            {
                state.inventory.insert_local(entry.range);
            }
            state.record_loss(number);
        }
    }

    /// Returns whether the running task has failed since failures were last forgotten.
    pub(super) fn has_task_failed(&self) -> bool {
        self.failed_task_indexes.contains(&self.last_task_index)
    }

    /// Chooses the segment of the running task. `find_below` returns the highest candidate below a
    /// number. The candidates take turns, so that one that always fails does not block the others.
    pub(super) fn choose_segment(
        &mut self,
        find_below: impl Fn(u64) -> Option<u64>,
    ) -> Option<u64> {
        let failed_number = self.failed_numbers.get(&self.last_task_index);
        self.attempted_number = failed_number.and_then(|&number| find_below(number));
        if self.attempted_number.is_none() {
            self.failed_numbers.remove(&self.last_task_index);
            self.attempted_number = find_below(u64::MAX);
        }
        self.attempted_number
    }

    /// Returns whether the inventory refers to `root`.
    pub(super) fn has_adopted(&self, root: &HistoryRoot) -> bool {
        self.store.lock_state().inventory.last_segment == root.last_segment
    }

    fn describe_inventory(&self, root: &HistoryRoot) -> (HistorySummary, HistoryStatus) {
        let state = self.store.lock_state();
        let (inventory, archive) = (&state.inventory, &state.inventory.archive);
        let count_bytes =
            |range: Range<Position>| range.end.offset.saturating_sub(range.start.offset);
        let kept_range = inventory.get_kept_start()..root.get_end();
        let evicted_end = archive.get_freed_end();
        let last_damaged_object =
            state.damaged_in_archive.range(..archive.evicted_end.number).next_back();
        let summary = HistorySummary {
            lineage: root.last_segment.map(SegmentId::get_lineage).unwrap_or_default(),
            deleted_end: inventory.start.number,
            is_deletion_adopted: inventory.adopted_stamp > root.deleted_stamp,
            evicted_end,
            complete_end: inventory.find_local_end(inventory.start.number.max(evicted_end)),
            archived_end: archive.archived_end.number,
            archive_tag: archive.tag,
            has_lost_segments: inventory.has_lost_segments() || !state.retained_numbers.is_empty(),
            has_read_errors: self.store.files.has_read_errors(),
            damaged_object_end: last_damaged_object.map_or(0, |number| number + 1),
            is_complete: inventory.find_local_end(kept_range.start.number) >= root.count_segments()
                && state.damaged.iter().all(|number| inventory.lost.contains(number)),
            ..Default::default()
        };
        let status = HistoryStatus {
            total_bytes: count_bytes(inventory.start..root.get_end()),
            local_bytes: inventory.local.iter().cloned().map(count_bytes).sum(),
            missing_bytes: inventory.local.gaps(&kept_range).map(count_bytes).sum(),
            archived_bytes: (self.store.archive.as_ref())
                .map(|_| count_bytes(inventory.start..archive.archived_end)),
            damaged_segment_count: state.damaged.len(),
            lost_segment_count: inventory.lost.iter().map(|range| range.end - range.start).sum(),
            first_lost_number: inventory.lost.first().map(|range| range.start),
            is_loss_unconfirmed: !inventory.lost.is_empty()
                && !state.confirmed_losses.iter().any(|&number| state.is_loss_confirmed(number)),
            damaged_object_count: state.damaged_in_archive.len(),
            ..Default::default()
        };
        (summary, status)
    }
}
