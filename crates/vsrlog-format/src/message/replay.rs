//! The part of a heartbeat with which replicas check each other's replays.

use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::define_wire_struct;
use crate::types::OpNumber;

/// How far a process has shown that its replay of the log gives the earlier results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum ReplayStage {
    /// The check has ended, and the replica answers clients.
    #[default]
    Finished = 0,
    /// The replay has not reached the op of the stored reply checksum.
    CheckingReplies = 1,
    /// The replay has another checksum at that op.
    RepliesDiffer = 2,
    /// The state has not been compared with that of a peer.
    CheckingState = 3,
}

/// How a process got a checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum CheckpointOrigin {
    /// It has not had the checkpoint, or no longer has its manifest's hash.
    #[default]
    Unknown = 0,
    /// It restored the checkpoint, or captured it in its own replay.
    Inherited = 1,
    /// It captured the checkpoint after it had joined the cluster.
    Captured = 2,
}

/// Whether a replica's log had requests after its latest checkpoint when its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum BootLog {
    /// The replay has not shown it yet, or has been checked. Release 0.2.0 reports nothing else.
    #[default]
    Unknown = 0,
    /// It had such a request, or may have lost one.
    HasRequests = 1,
    /// The replica has acknowledged no such request before.
    HasNoRequests = 2,
    /// It had such a request, and the stored checksum of the replies shows that the request was committed.
    HasExecutedRequests = 3,
}

/// What a replica's directory records about the executable that checks its replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum ExecutableState {
    /// It ran there last, the operator accepts it, or its check has ended. Release 0.2.0 reports nothing else.
    #[default]
    Unchanged = 0,
    /// Another executable ran there last.
    Changed = 1,
    /// The directory has lost its record, as on a replaced disk.
    Erased = 2,
    /// It is unchanged, and most voters ran it when the log received the requests that were replayed so far.
    Majority = 3,
}

define_wire_struct! {
    /// The sender's replay, and its answer about the receiver's.
    #[derive(Default)]
    ReplayReport {
        /// The commit number at which the sender's process joined the cluster, or zero.
        joined_op: OpNumber,
        /// The sender needs a `Checkpoint` entry after this op, unless it is zero.
        uncaptured_op: OpNumber,
        /// The op of the checkpoint that the sender has written and not compared, or zero.
        compared_op: OpNumber,
        /// The `compared_op` of the receiver's last heartbeat.
        echo_op: OpNumber,
        /// The digest of the checkpoint that the sender saved at `echo_op`.
        echo_hash: u64,
        /// How the sender got that checkpoint.
        echo_origin: CheckpointOrigin,
        /// The stage of the sender's replay.
        stage: ReplayStage,
        /// Whether the sender knows that replicas differ without a majority.
        has_divergence: bool,
        /// Whether the sender has begun an orderly shutdown.
        is_shutting_down: bool,
        /// What the sender's directory records about its executable.
        executable: ExecutableState,
        /// What the sender's log held at its boot.
        boot_log: BootLog,
        /// Whether the sender's clients wait for the reply checksum of a peer that has run longer.
        has_withheld_messages: bool,
        /// Zero.
        reserved: u8,
    }
}
