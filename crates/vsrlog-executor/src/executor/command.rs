//! What the replica and the executor tell each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    CheckpointDescriptor, CheckpointError, CheckpointJob, ChunkId, Manifest,
};
use vsrlog_checkpoint::history_store::HistoryRoot;
use vsrlog_format::access::Revocation;
use vsrlog_format::entry::LogHead;
use vsrlog_format::entry::{Body, Entry, EntryRange};
use vsrlog_format::message::{Message, ReplyMark};
use vsrlog_format::op_gaps::OpGaps;
use vsrlog_format::quorum::Membership;
use vsrlog_format::session::SessionSummary;
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{
    Checksum, ClientAddress, ClientIdentity, ConnectionId, OpNumber, RequestNumber, SessionId,
    Timestamp, View,
};

use super::{DeferredPrefetch, DeferredRead};
use crate::state_machine::{CallerSelector, RequestSelector};
use crate::timer::PendingTimer;

/// A chunk that a request needs, and that [`ExecutorCommand::Validate`] could not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailedRead {
    /// The checksum of the request's body.
    pub request: Checksum,
    /// The unavailable chunk.
    pub chunk: ChunkId,
    /// The value of [`ChunkStore::is_lost`](vsrlog_checkpoint::checkpoint::ChunkStore::is_lost) for `chunk`.
    pub is_lost: bool,
}

/// A request that a client has sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retry {
    /// The sender.
    pub client: ClientAddress,
    /// The session that it has named.
    pub session: SessionId,
    /// The position in the session.
    pub number: RequestNumber,
}

/// An instruction from the replica.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ExecutorCommand {
    /// Applies the next committed entries.
    Apply(EntryRange),
    /// Reports the session table to the new primary of `view`.
    LoadSessions { view: View },
    /// Sends the replies to these ops of the next `Apply`, in ascending order, to those of the clients that
    /// own their sessions.
    RouteReplies(Vec<(OpNumber, ClientAddress)>),
    /// Repeats the replies to those requests that have been applied, and whose clients own their sessions.
    RepeatReplies(Vec<Retry>),
    /// Validates requests that the primary has not admitted yet. Overtakes blocked commands. The results
    /// hold for entries with `timestamp` or a later one. No job is started for the `prefetched` bodies.
    Validate {
        version: u32,
        timestamp: Timestamp,
        bodies: Vec<Body>,
        prefetched: BTreeSet<Checksum>,
    },
    /// Loads the stored data of the requests in this body of a `PrefetchQuery`. Overtakes blocked commands.
    Prefetch(Body),
    /// Validates the `requests` of a `ValidationQuery`. Overtakes blocked commands.
    ValidateForPrimary { version: u32, requests: Body },
    /// Prepares a request that is in the log, ahead of its `Apply`.
    Prepare(Entry),
    /// Answers `query` from the current state.
    Read { connection: ConnectionId, caller: ClientIdentity, read_id: u64, query: Bytes },
    /// Captures the state, whose last entry is a `Checkpoint`.
    Capture { job_id: u64 },
    /// Reads chunks from the captured checkpoint, which is now written. Overtakes blocked commands.
    FinishCheckpoint(Arc<Manifest>),
    /// Replaces the state with a checkpoint, and cancels the blocked commands.
    Restore(CheckpointDescriptor),
    /// Holds what clients would learn from a state whose last request, or restored checkpoint, is at `first_op` or later,
    /// and releases the rest. Nothing is held before the first such command. Overtakes blocked commands.
    HoldOutput { first_op: OpNumber },
    /// Retries the blocked command.
    Resume,
    /// Shows that the executor's thread is not stuck. Overtakes blocked commands.
    Probe,
}

/// A report to the replica.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum ExecutorEvent {
    /// Every entry up to `op` is applied. `marks` has the reply checksum after each request or timer since the last event.
    Applied { op: OpNumber, marks: Vec<ReplyMark> },
    /// The `ViewStart` entry at the mark's op has discarded its checksum. An `Applied` with the earlier marks precedes it.
    ReplyChecksumReset(ReplyMark),
    /// The answer to [`ExecutorCommand::LoadSessions`], with the state machine's active `version`. Both are as of `op`.
    SessionsLoaded { view: View, op: OpNumber, version: u32, sessions: Vec<SessionSummary> },
    /// The answer to [`ExecutorCommand::Validate`]: whether each request is valid in `version`. A request
    /// whose stored data could not be read is in `failed_reads` instead of `results`, and one whose data a job
    /// loads is in `prefetch_query`.
    Validated {
        version: u32,
        timestamp: Timestamp,
        results: BTreeMap<Checksum, bool>,
        failed_reads: Vec<FailedRead>,
        prefetch_query: Option<Body>,
    },
    /// The jobs for an [`ExecutorCommand::Prefetch`], or for the `prefetch_query` of a `Validated`, have ended.
    Prefetched { query_checksum: Checksum },
    /// The answer to [`ExecutorCommand::ValidateForPrimary`], with the body of the `ValidationResult`.
    ValidatedForPrimary { query_checksum: Checksum, results: Body },
    /// The state machine has returned another selector for a finished or restored checkpoint.
    RequestSelectorChanged(Option<RequestSelector>),
    /// The state machine has returned another selector of the callers that may read the log.
    LogReadersChanged(Option<CallerSelector>),
    /// The host must close the connections with these keys before it passes on any later output, and call
    /// `Replica::revoke_keys` before it passes on any later event. The replica ignores this one.
    KeysRevoked(Vec<Revocation>),
    /// Precedes `SessionsLoaded` if a restart would read data without field names, which a checkpoint replaces.
    FirstFormatFound,
    /// The sessions are loaded after a request that frees space, and no capture has followed that request.
    UncapturedDeletionFound,
    /// [`StateMachine::get_last_required_op`](crate::state_machine::StateMachine::get_last_required_op) has
    /// a new value. Before the first such event, it counts as 0.
    LastRequiredOpChanged(OpNumber),
    /// A [`ExecutorCommand::Read`] of `query_bytes` from `connection` was answered.
    ReadAnswered { connection: ConnectionId, query_bytes: usize },
    /// Precedes an `Applied` whose state has another earliest deadline. It counts as `None` after `RestoreBegan`.
    PendingTimerChanged(Option<PendingTimer>),
    /// A `SessionTick` entry was applied.
    SessionTickApplied,
    /// A [`ExecutorCommand::RepeatReplies`] of `retry_count` requests has `answered` these.
    RepliesRepeated { retry_count: usize, answered: Vec<Retry> },
    /// The answer to [`ExecutorCommand::Probe`].
    ProbeAnswered,
    /// A [`ExecutorCommand::Restore`] arrived. Later events refer to the restored state.
    RestoreBegan,
    /// A `Reconfigure` entry with this membership was applied, or a checkpoint after it restored.
    MembershipApplied(Membership),
    /// A `ViewStart` entry was applied, or a checkpoint restored. Precedes the `Applied` that includes this head.
    ViewApplied(LogHead, TimelineId),
    /// The checkpoint that is being restored has these gaps.
    OpGapsLoaded(OpGaps),
    /// A checkpoint was finished or restored, and the chunks of earlier ones are no longer read.
    /// It has `history`, and other chunks of `chunk_bytes`. Replicas compare its `digest`.
    CheckpointAdopted { history: Arc<HistoryRoot>, chunk_bytes: u64, digest: u64 },
    /// A command failed. It and all later ones wait for [`ExecutorCommand::Resume`].
    Blocked(CheckpointError),
    /// An entry or a checkpoint has valid checksums, but no correct replica writes it. It was not applied,
    /// and the replica stops with this message.
    Inconsistent(String),
    /// The validator refuses the committed request at `op`, so nothing more is applied.
    IncompatibleRequest { op: OpNumber, cause: String },
}

/// A result of a command.
#[derive(Debug)]
pub enum ExecutorOutput {
    /// Send this message to a client.
    SendToClient(ConnectionId, Message),
    /// Pass this job to the [`Checkpointer`](vsrlog_checkpoint::checkpoint::Checkpointer).
    WriteCheckpoint(CheckpointJob),
    /// Call [`DeferredRead::run_job`] on another thread.
    RunRead(DeferredRead),
    /// Call [`DeferredPrefetch::run_jobs`] on another thread.
    RunPrefetch(DeferredPrefetch),
    /// Pass this event to `Replica::handle_executor_event`.
    Event(ExecutorEvent),
}
