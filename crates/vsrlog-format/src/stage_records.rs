//! The timestamps that a replica takes of a sample of the requests, and the operator's query for them.

use serde::{Deserialize, Serialize};

use crate::types::{OpNumber, ReplicaId, RequestNumber, SessionId};

/// A hash of a request's session and number, so all replicas sample the same requests without coordination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestKey(#[serde(with = "postcard::fixint::le")] pub u64);

impl RequestKey {
    /// Returns the key of request `number` of `session`.
    pub fn new(session: SessionId, number: RequestNumber) -> Self {
        let bytes = (u128::from(session.0) << 64 | u128::from(number.0)).to_le_bytes();
        Self(twox_hash::XxHash3_128::oneshot(&bytes) as u64)
    }

    /// Returns whether the request is in the sample of one in `2^sample_level`. Each sample contains those of
    /// the higher levels.
    pub fn is_sampled(self, sample_level: u8) -> bool {
        self.0.trailing_zeros() >= sample_level.into()
    }
}

/// A point that a request has reached at one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The event loop has a client's message with the request.
    Received,
    /// The event loop has another replica's message with the request, which has no op yet.
    Forwarded,
    /// The primary has assigned the op.
    Ordered {
        /// The op.
        op: OpNumber,
        /// The size of the request.
        body_bytes: u32,
    },
    /// A backup has passed the entry to its log writer.
    Logged,
    /// The log writer has begun the write.
    WriteStarted,
    /// The entry is durable.
    Synced,
    /// The event loop has passed the committed entry to the apply thread.
    Committed(Option<CommitCause>),
    /// The apply thread has begun the range of entries that contains it.
    ApplyStarted,
    /// The apply thread has passed the reply to the transport.
    Replied,
    /// The apply thread has finished that range.
    Applied,
}

/// The last evidence that a replica received before it committed an op.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitCause {
    /// That replica has synced the op. It can be the replica itself.
    Acknowledgement(ReplicaId),
    /// That replica has committed the op.
    Notification(ReplicaId),
}

/// One timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageRecord {
    /// The request.
    pub key: RequestKey,
    /// The point that it has reached.
    pub stage: Stage,
    /// On the clock of [`StageBatch::time_ns`].
    #[serde(with = "postcard::fixint::le")]
    pub time_ns: i64,
}

/// Makes a replica record stages for the next seconds, and asks for records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageQuery {
    /// See [`RequestKey::is_sampled`].
    pub sample_level: u8,
    /// The index of the first record to return, or `None` for no records.
    pub first_index: Option<u64>,
    /// Whether to return [`StageBatch::usage`].
    pub includes_usage: bool,
}

/// The answer to a [`StageQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageBatch {
    /// Identifies the replica's run. Each run has its own clock and its own indexes.
    pub run_id: u64,
    /// The time of the answer, on a monotonic clock that is near Unix time.
    pub time_ns: i64,
    /// The index of the first of `records`. It is above the requested one if records were overwritten.
    pub first_index: u64,
    /// The index that the replica's next record gets.
    pub end_index: u64,
    /// Consecutive records.
    pub records: Vec<StageRecord>,
    /// The counters of the replica's process.
    pub usage: Option<ProcessUsage>,
}

/// The processor time that a process has had so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// The kernel's boot id. Processes with the same one have the same clock.
    pub machine_id: String,
    /// The time of all threads, also of those that have ended.
    pub running_ns: u64,
    /// The time for which the host of the virtual machine withheld the cores of the process.
    pub steal_ns: u64,
    /// The threads that exist.
    pub threads: Vec<ThreadUsage>,
}

/// The scheduler's counters of one thread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// The kernel's id of the thread.
    pub id: u32,
    /// Its name.
    pub name: String,
    /// Its time on a core.
    pub running_ns: u64,
    /// The time for which it was runnable without a core.
    pub runnable_ns: u64,
}
