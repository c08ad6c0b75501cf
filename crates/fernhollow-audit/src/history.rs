//! What clients sent and got back, as a stream of events from the recorder to the checker.
//!
//! The history of a long run does not fit in memory, so [`Event::Barrier`] divides it: the checker
//! replays and discards everything up to a barrier's op. Times count from the start of the load.

use std::time::Duration;

use fernhollow::{AccountState, ExportedTransfer, Summary, TransferResult};
use vsrlog::{Execution, Standing};

use crate::digest::Digest;
use crate::workload::Batch;

/// Where a call's first transfer is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub(crate) op: u64,
    pub(crate) item_index: u32,
}

#[derive(Clone, Debug)]
pub(crate) enum Outcome {
    Reply {
        position: Position,
        timestamp_ns: u64,
        results: Vec<TransferResult>,
    },
    /// `execution` is the error's claim, and `position` is what later lookups found.
    Error {
        execution: Execution,
        position: Option<Position>,
    },
}

/// A call of `create_transfers` or `submit_batch`.
#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub(crate) session: u64,
    pub(crate) batch: Batch,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    pub(crate) outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Consistency {
    Linearizable,
    /// A linearizable read of one member after the last write.
    Final,
    /// `lookup_accounts_at`.
    ExactOp,
    /// `read_at` with this op, or `read_stale` with 0.
    MinimumOp(u64),
}

/// What a lookup returns for a decided id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Decision {
    pub(crate) op: u64,
    pub(crate) item_index: u32,
    pub(crate) result: TransferResult,
    /// The replay has 0 if no call of the op got a reply.
    pub(crate) timestamp_ns: u64,
    /// The `hash_transfer` of the transfer.
    pub(crate) transfer_hash: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Answer {
    Summary(Summary),
    Accounts { ids: Vec<u128>, states: Vec<Option<AccountState>> },
    Transfers { ids: Vec<u128>, states: Vec<Option<Decision>> },
}

/// An answered read of the state after `op`.
#[derive(Clone, Debug)]
pub(crate) struct Read {
    pub(crate) replica: Option<u8>,
    pub(crate) consistency: Consistency,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    pub(crate) op: u64,
    pub(crate) answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Consumer {
    /// One export from any replica.
    Export,
    /// An export that resumes on one replica after another.
    ResumedExport,
    Subscription,
}

impl Consumer {
    pub(crate) const ALL: [Self; 3] = [Self::Export, Self::ResumedExport, Self::Subscription];
}

#[derive(Clone, Debug)]
pub(crate) enum StreamItem {
    /// The transfers of one op.
    Request { op: u64, timestamp_ns: u64, digest: Digest },
    /// The consumer got `Trimmed`, and continues at `first_op`.
    Trimmed { first_op: u64 },
}

/// The status of a replica that the clients reach.
#[derive(Clone, Debug)]
pub(crate) struct ReplicaReport {
    pub(crate) replica: u8,
    pub(crate) standing: Standing,
    pub(crate) is_fetching_checkpoint: bool,
    pub(crate) has_divergence: bool,
    pub(crate) voters: Vec<u8>,
    /// The demoted voters.
    pub(crate) demoted: Vec<u8>,
    pub(crate) linked_replicas: Vec<u8>,
}

#[derive(Clone, Debug)]
pub(crate) enum Event {
    /// After `op`, the first `account_count` accounts exist. These events precede the load.
    AccountCreation {
        op: u64,
        account_count: u32,
    },
    Write(Write),
    Read(Read),
    Stream {
        consumer: Consumer,
        item: StreamItem,
    },
    /// `lookup_accounts_at` for the op and the ids of an earlier read, whose answer was `expected`.
    RepeatedRead {
        replica: Option<u8>,
        op: u64,
        expected: Vec<Option<AccountState>>,
        states: Vec<Option<AccountState>>,
    },
    /// After the load, `replica` has exported the ops from 1 to the last one of [`Consumer::Export`].
    FinalExport {
        replica: u8,
        digest: Digest,
    },
    /// A call reported that history is deleted, although no operator has deleted any.
    Deletion {
        call: String,
    },
    /// From an export of the ops up to the next barrier: the releases of expired holds, and the transfers with
    /// the result `pending_not_open`.
    Expiries {
        expiries: Vec<ExportedTransfer>,
        refused_release_ids: Vec<u128>,
    },
    /// Every call that started before a read of `op` was answered has been reported.
    Barrier {
        op: u64,
    },
    /// The replicas that answered at `time`, while writes were being submitted.
    Sample {
        time: Duration,
        reports: Vec<ReplicaReport>,
    },
    /// From now on, the disks of exactly these replicas are full.
    FullDisks {
        replicas: Vec<u8>,
    },
    Usage {
        replica: u8,
        memory_mib: u64,
        disk_mib: u64,
    },
    /// A replica's process ended although no fault stopped it.
    Exit {
        replica: u8,
        status: String,
    },
    /// `condition` was still false after the recovery timeout.
    RecoveryTimeout {
        condition: String,
    },
    /// The last event. Each of `members` has been sent the final reads and export, and each consumer has passed
    /// `last_write_op`.
    End {
        members: Vec<u8>,
        last_write_op: u64,
    },
}
