//! The contract between a replica and its storage.
//!
//! Writes are performed in the order of their ids, and a write is complete only when it and all
//! earlier writes are synced. Reads may complete in any order and at any later time. Only the state that a vote
//! needs can be synced before an earlier write: see [`LogSpace::promised_write_id`].

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::chunk::CheckpointDescriptor;
use crate::entry::{EntryRange, LogHead};
use crate::history::ViewHistory;
use crate::message::BootRecord;
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::restart_record::DiskEvidence;
use crate::types::{BootId, OpNumber, View};
use crate::verdict::VerdictRecord;

/// A checksum of the replies up to an op, which a replay of the log must reach again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
#[derive(Serialize, Deserialize)]
pub struct StoredReplyMark {
    /// The last op that it covers, or zero.
    pub op: OpNumber,
    /// The checksum.
    pub checksum: u64,
    /// The start of the manifest's hash in the saved checkpoint. The mark is valid only with that checkpoint.
    pub manifest_hash: u64,
}

impl StoredReplyMark {
    /// Returns whether a replay from `checkpoint` must reach this checksum.
    pub fn continues_checkpoint(&self, checkpoint: &CheckpointDescriptor) -> bool {
        self.manifest_hash == checkpoint.manifest.get_hash_prefix() && self.op > checkpoint.head.op
    }
}

/// The executable whose results the clients have got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutableRecord {
    /// The checksum of the executable, or zero if none is recorded.
    pub id: u64,
    /// It has executed the ops after this one. In an [erased](Self::ERASED) record, it is one more than the low 32 bits
    /// of the executable that the other voters record.
    pub start_op: OpNumber,
    /// The last op that a new cluster replays from its predecessor and that only this executable may replay without
    /// the operator's consent. Zero once that replay has finished.
    pub restored_op: OpNumber,
}

impl ExecutableRecord {
    /// The id for ops of which no single executable is recorded to have executed all.
    pub const UNKNOWN_ID: u64 = u64::MAX;

    /// The record of a directory that has lost its data, until a replay has finished on it. The default record is
    /// that of a new cluster, or of a release before 0.2.0.
    pub const ERASED: Self = Self { id: 0, start_op: OpNumber(1), restored_op: OpNumber(0) };

    /// Returns the record of an erased directory whose peers record the executable with `low_bits`.
    pub fn create_erased(low_bits: u32) -> Self {
        Self { start_op: Self::ERASED.start_op + u64::from(low_bits), ..Self::ERASED }
    }

    /// Returns whether this is [`Self::ERASED`], with or without the executable that the peers record.
    pub fn is_erased(self) -> bool {
        self.id == 0 && self.start_op >= Self::ERASED.start_op
    }

    /// Returns the low bits of `id`, or for an erased directory those that its peers record. Zero is unknown.
    pub fn get_low_bits(self) -> u32 {
        let id = if self.is_erased() { self.start_op.0 - Self::ERASED.start_op.0 } else { self.id };
        id as u32
    }
}

/// The protocol state that is stored outside the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DurableState {
    /// The highest view that the replica has entered.
    pub view: View,
    /// A recent checksum of the replies.
    pub reply_mark: StoredReplyMark,
    /// The last executable that finished its replay.
    pub executable: ExecutableRecord,
    /// Whether the replica has lost synced data and not yet recovered. It then never votes.
    pub is_empty: bool,
    /// An op up to which the state on this disk agreed with that of its peers, or was copied from them.
    pub shared_op: OpNumber,
    /// Whether the state on this disk differs from that of its peers.
    pub verdict: VerdictRecord,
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

    /// Returns the record of the executable that a boot from this state continues.
    pub fn get_executable(&self) -> ExecutableRecord {
        let DurableState { executable, is_empty, .. } = self.durable_state;
        let is_unmarked = is_empty && executable.id == 0 && !executable.is_erased();
        if is_unmarked { ExecutableRecord::ERASED } else { executable }
    }

    /// Returns the last op that the log had while most voters ran the recorded executable, or zero. A boot stores it
    /// before its log grows, because other executables may have executed the entries that it fetches.
    pub fn get_majority_op(&self) -> OpNumber {
        self.durable_state.verdict.get_majority_op().min(self.head.op)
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
