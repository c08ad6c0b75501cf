//! The contract between a replica and its storage.
//!
//! Writes are performed in the order of their ids, and a write is complete only when it and all
//! earlier writes are synced. Reads may complete in any order and at any later time. Only the state that a vote
//! needs can be synced before an earlier write: see [`LogSpace::promised_write_id`].

use std::ops::RangeInclusive;

use crate::chunk::CheckpointDescriptor;
use crate::digest::ResultRecord;
use crate::entry::{Body, EntryRange, LogHead};
use crate::history::ViewHistory;
use crate::legacy_results::StoredReplyMark;
use crate::message::BootRecord;
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::restart_record::DiskEvidence;
use crate::types::{BootId, OpNumber, View};

/// The protocol state that is stored outside the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DurableState {
    /// The highest view that the replica has entered.
    pub view: View,
    /// The last checksum of the replies that an earlier release has stored.
    pub reply_mark: StoredReplyMark,
    /// Whether the replica has lost synced data and not yet recovered. It then never votes.
    pub is_empty: bool,
    /// Whether the checkpoint is certified.
    pub results: ResultRecord,
    /// The boot that wrote this state, or zero.
    pub record_id: BootId,
    /// The latest known admission of each replica.
    pub boot_records: [BootRecord; MAX_REPLICA_COUNT],
    /// The last shutdown marker, until a later boot is verified. The replica decides whether it is still valid.
    pub shutdown_marker: DiskEvidence,
}

/// What storage found on disk. Everything described here is synced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredState {
    /// The last saved state. `is_empty` is also set, durably, when storage detects a loss of synced
    /// data that it cannot describe by `damaged_ranges`. `view` is at least `head.view`.
    pub durable_state: DurableState,
    /// The last entry, which may itself be damaged.
    pub head: LogHead,
    /// The last saved checkpoint. Its op is at most `head.op`.
    pub checkpoint: CheckpointDescriptor,
    /// The log holds the ops after this one. It exceeds the checkpoint's op only between a
    /// [`WriteOperation::ResetLog`] and the next checkpoint.
    pub trimmed_op: OpNumber,
    /// An op that is known to be committed: at least `trimmed_op` and the checkpoint's op, and at
    /// most `head.op`.
    pub commit: OpNumber,
    /// The viewstamps of the log. They cover every op from `commit` on, damaged or not.
    pub history: ViewHistory,
    /// The ops after `trimmed_op`, up to `head.op`, that cannot be read.
    pub damaged_ranges: Vec<RangeInclusive<OpNumber>>,
    /// Whether an incomplete or damaged last write was discarded.
    pub has_discarded_tail: bool,
}

impl StoredState {
    /// Returns whether its ops and views have the documented order, which a replica requires.
    pub fn is_consistent(&self) -> bool {
        (self.trimmed_op.max(self.checkpoint.head.op)..=self.head.op).contains(&self.commit)
            && self.head.view <= self.durable_state.view
    }
}

/// How full a disk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// It has room for more requests.
    Available,
    /// It has only its reserve, which holds some more entries and their checkpoint.
    Full,
    /// The reserve may not suffice for the checkpoint of more entries.
    Exhausted,
}

/// The argument of `Replica::handle_log_space`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogSpace {
    /// Whether the log has reached its configured size.
    pub is_log_full: bool,
    /// How full the disk is.
    pub disk: DiskState,
    /// The size of the entries between two checkpoints that the disk has room for; at least 1.
    pub max_checkpoint_interval_bytes: u64,
    /// The size of the entries that the reserve can still log and checkpoint if the disk fills now; at least 1.
    pub max_in_flight_bytes: u64,
    /// Whether the last write found no space, and is being retried.
    pub is_write_blocked: bool,
    /// The id of the last [`WriteOperation::SaveState`] whose `view`, `record_id` and `boot_records` were synced
    /// while an earlier write had no space, or 0. That does not complete it. No incomplete `SaveMembership` precedes it.
    pub promised_write_id: u64,
}

impl Default for LogSpace {
    fn default() -> Self {
        Self {
            is_log_full: false,
            disk: DiskState::Available,
            max_checkpoint_interval_bytes: u64::MAX,
            max_in_flight_bytes: u64::MAX,
            is_write_blocked: false,
            promised_write_id: 0,
        }
    }
}

impl LogSpace {
    /// Returns whether neither the log nor the disk is full.
    pub fn has_space(&self) -> bool {
        !self.is_log_full && self.disk == DiskState::Available
    }
}

/// A change to the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOperation {
    /// Replaces the durable state.
    SaveState(DurableState),
    /// Atomically replaces the membership and the durable state.
    SaveMembership(Membership, DurableState),
    /// Appends `entries`, after removing any stored entries from their first op on.
    Append {
        /// The entries. The first one follows a stored entry, or is op 1.
        entries: EntryRange,
        /// An op that is committed; at most the last op of `entries`.
        commit: OpNumber,
    },
    /// Announces the probable body of the next appended entry, which storage may write in advance. It changes nothing
    /// that a read or a recovery returns, so storage may also complete it without a write.
    Prewrite(Body),
    /// Stores intact copies of damaged entries. The head of the log does not change.
    /// Entries that have been trimmed meanwhile are ignored.
    Repair(EntryRange),
    /// Records a checkpoint whose chunks are synced and whose op is committed, at most the head of
    /// the log, and not below the previous checkpoint's op or the trimmed op.
    ///
    /// Storage may then trim any prefix of the log up to that op, and reports how far through
    /// `Replica::handle_log_trimmed`.
    SaveCheckpoint(CheckpointDescriptor),
    /// Atomically discards the whole log and continues it after the head of this checkpoint, which
    /// is above the commit number and not yet stored here. That op becomes the head, the commit
    /// number and the trimmed op, and the view history becomes the checkpoint's one run. The saved
    /// checkpoint does not change.
    ResetLog(CheckpointDescriptor),
}

/// A write, to be answered by `Replica::handle_write_completed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteCommand {
    /// Increases by one with each write of a boot.
    pub id: u64,
    /// The change.
    pub operation: WriteOperation,
}

/// A read of synced entries, to be answered by `Replica::handle_read_completed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadCommand {
    /// Identifies the read within a boot.
    pub id: u64,
    /// The first op to return.
    pub first_op: OpNumber,
    /// The last op that may be returned.
    pub last_op: OpNumber,
    /// The encoded size that the result may exceed only if it is a single entry.
    pub max_bytes: usize,
}

/// The result of a [`ReadCommand`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadOutcome {
    /// Verified entries that start at `first_op`. They may end before `last_op`.
    Entries(EntryRange),
    /// These ops, which include `first_op`, cannot be read.
    Damaged(RangeInclusive<OpNumber>),
    /// `first_op` was truncated or trimmed after the read was issued.
    Truncated,
}
