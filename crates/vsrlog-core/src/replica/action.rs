//! What a replica asks its environment to do.

use std::collections::VecDeque;

use vsrlog_checkpoint::checkpoint::ChunkCommand;
use vsrlog_checkpoint::history_store::HistoryCommand;
use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_executor::state_machine::UnsupportedVersion;
use vsrlog_format::digest::Divergence;
use vsrlog_format::message::Message;
use vsrlog_format::storage::{ReadCommand, WriteCommand};
use vsrlog_format::types::{ConnectionId, Epoch, Instant, ReplicaId};

use crate::replica::liveness::view_reason::ViewChangeReport;
use crate::replica::state::results::ReplayMismatch;

/// An effect. A message is yielded only when everything that it promises is already synced, so the
/// caller may send it at once. Only the order among writes, among executor commands, and after
/// [`Action::SaveRestartRecord`], matters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send the message to this replica, which is its receiver or a relay.
    SendToReplica(ReplicaId, Message),
    /// Send the message on this client connection.
    SendToClient(ConnectionId, Message),
    /// Send the message on every client connection.
    SendToAllClients(Message),
    /// Perform this write after all earlier ones.
    Write(WriteCommand),
    /// Copy [`Replica::get_restart_record`](crate::Replica) to memory that outlives the process, before
    /// any later action. A host that skips one must not pass an earlier record to the next boot.
    SaveRestartRecord,
    /// Perform this read.
    Read(ReadCommand),
    /// Pass this command to the executor after all earlier ones.
    Execute(ExecutorCommand),
    /// Pass this command to the chunk worker after all earlier ones.
    Chunk(ChunkCommand),
    /// Pass this command to the history worker that it names.
    History(HistoryCommand),
    /// Call [`Checkpointer::resume_job`](vsrlog_checkpoint::checkpoint::Checkpointer::resume_job).
    ResumeCheckpointer,
    /// Call [`Checkpointer::finish_job`](vsrlog_checkpoint::checkpoint::Checkpointer::finish_job).
    FinishCheckpointJob {
        /// The job whose snapshot is no longer needed.
        job_id: u64,
        /// Whether its chunks have waited so long for the superblock that they are checked first.
        must_rewrite: bool,
    },
    /// Stop the replica, and perform no later action.
    Stop(FatalError),
    /// The replica has entered a view. For logs; it needs no handling.
    ReportViewChange(ViewChangeReport),
    /// The executor has answered requests of this entry point. For metrics; it needs no handling.
    ReportAnswers(Vec<AnsweredRequest>),
    /// An infrequent branch was taken. For logs and coverage reports; it needs no handling.
    Trace(TraceEvent),
}

/// A request of [`Action::ReportAnswers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnsweredRequest {
    /// Where its last copy came from.
    pub connection: ConnectionId,
    /// The size of its entry's body.
    pub body_size: u32,
    /// The time since its arrival.
    pub latency: std::time::Duration,
}

/// Why a replica cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum FatalError {
    /// The state machine is not deterministic, and the log certifies other results than this replica.
    #[error(
        "this replica disagrees with a majority: {0}. Start the majority's binary, and erase the data \
         directory only if that is refused too. In an upgrade, other logic or a value in a new field needs \
         a new state machine version, and a new field with a nonempty default needs skip_serializing_if"
    )]
    Diverged(Divergence),
    /// This binary gives other results for committed requests than the one that first executed them.
    #[error(transparent)]
    ReplayMismatch(#[from] ReplayMismatch),
    /// A checkpoint cannot be written or read, and no peer can help.
    #[error("checkpoint failed: {0}")]
    Checkpoint(String),
    /// A message, an entry or a checkpoint has valid checksums, but contradicts this replica's state. A
    /// peer has a fault outside the model, such as a second rolled-back disk, or its binary has a bug.
    #[error("the replica stops to keep its data unchanged: {0}")]
    Inconsistent(String),
    /// The replica is not a member any more.
    #[error(
        "this replica was removed from the cluster, or its address was edited: epoch {epoch} has no \
         member with its id and its configured address; to be added again, a removed replica needs a \
         new key from `certificate issue`"
    )]
    Removed {
        /// An epoch without the replica.
        epoch: Epoch,
    },
    /// A failover has replaced the voters, and the log of this replica may have ops that the cluster has lost.
    #[error(
        "a failover has started epoch {epoch} without this replica's log: keep the data directory to list the \
         lost ops, and start the replica with an empty one"
    )]
    FailedOver {
        /// An epoch after the failover.
        epoch: Epoch,
    },
    /// The cluster has admitted another process as this replica.
    #[error(
        "another process has replaced this one as the same replica: run only one of them, and erase \
         the data directory of the other"
    )]
    Replaced,
    /// The binary is too old.
    #[error(transparent)]
    UnsupportedVersion(UnsupportedVersion),
}

/// The effects of a step, in order. Every part of the replica may append to it.
#[derive(Clone, Debug, Default)]
pub(super) struct Actions {
    queue: VecDeque<Action>,
    is_heartbeat_due: bool,
    is_step_due: bool,
    /// In machine time.
    next_step_at: Option<Instant>,
}

impl Actions {
    pub(super) fn push_back(&mut self, action: Action) {
        self.queue.push_back(action);
    }

    pub(super) fn push_front(&mut self, action: Action) {
        self.queue.push_front(action);
    }

    pub(super) fn pop_front(&mut self) -> Option<Action> {
        self.queue.pop_front()
    }

    pub(super) fn contains_stop(&self) -> bool {
        self.queue.iter().any(|action| matches!(action, Action::Stop(_)))
    }

    pub(super) fn trace_event(&mut self, event: TraceEvent) {
        self.push_back(Action::Trace(event));
    }

    /// Makes this step, or else the next one, run the periodic checks and send any news in a heartbeat.
    pub(super) fn request_heartbeat(&mut self) {
        self.is_heartbeat_due = true;
    }

    pub(super) fn is_heartbeat_due(&self) -> bool {
        self.is_heartbeat_due
    }

    pub(super) fn take_heartbeat_request(&mut self) -> bool {
        std::mem::take(&mut self.is_heartbeat_due)
    }

    /// Makes the next poll for an action run a step.
    pub(super) fn request_step(&mut self) {
        self.is_step_due = true;
    }

    /// Requests a step at `machine_time`, unless one is requested for an earlier time.
    pub(super) fn request_step_at(&mut self, machine_time: Instant) {
        self.next_step_at = self.next_step_at.into_iter().chain([machine_time]).min();
    }

    pub(super) fn find_next_step_time(&self) -> Option<Instant> {
        self.next_step_at
    }

    pub(super) fn handle_time(&mut self, machine_time: Instant) {
        self.is_step_due |= self.next_step_at.take_if(|time| *time <= machine_time).is_some();
    }

    pub(super) fn take_step_request(&mut self) -> bool {
        std::mem::take(&mut self.is_step_due)
    }
}

impl Extend<Action> for Actions {
    fn extend<I: IntoIterator<Item = Action>>(&mut self, actions: I) {
        self.queue.extend(actions);
    }
}

/// Stops the replica with [`FatalError::Inconsistent`]. The current step still runs to its end, so the
/// caller must leave its state as it was.
pub(super) fn stop_inconsistent(actions: &mut Actions, message: String) {
    actions.push_back(Action::Stop(FatalError::Inconsistent(message)));
}

macro_rules! define_trace_events {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// An infrequent branch of the protocol.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum TraceEvent { $($(#[$attribute])* $name,)* }

        impl TraceEvent {
            /// Every event.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_trace_events! {
    /// The replica began to complain about its view.
    Complained,
    /// The primary began to offer its resignation.
    OfferedStepDown,
    /// The primary named a successor because it lags or lacks space.
    YieldedForImpairment,
    /// The primary named a successor because it was often paused or cut off.
    YieldedForFlapping,
    /// The primary named a successor that is nearer to a quorum.
    YieldedForDistance,
    /// The replica entered the view that the primary had offered to it.
    AcceptedHandover,
    /// A suspected primary was heard again, so the timeout grew unless that took very long.
    SuspicionWasFalse,
    /// The replica was told that the process of a heard peer has ended.
    LearnedOfCrash,
    /// The replica had a quorum of complaints and entered a view that it would lead.
    ProposedView,
    /// The proposed view was not the next one.
    SkippedViews,
    /// The new primary waited for more votes because a voter had discarded a torn write.
    WaitedForAllVotes,
    /// The set of votes changed during its confirmation.
    RestartedConfirmation,
    /// A voter refused a second boot of the primary of its view.
    RefusedSecondPrimaryBoot,
    /// The new primary selected another replica's log.
    SelectedOtherLog,
    /// The new primary could not fetch the selected log and excluded the replicas that store it.
    ExcludedSources,
    /// The replica started a view as its primary.
    StartedView,
    /// The view started with an unverified voter in its quorum.
    StartedViewWithUnverifiedVoter,
    /// The replica became verified as a confirmed voter or as the primary.
    VerifiedByViewChange,
    /// The replica became verified through recovery.
    VerifiedByRecovery,
    /// An empty replica completed recovery.
    RecoveredFromEmpty,
    /// A replica that started without a membership received one.
    Joined,
    /// The replica entered a higher epoch.
    EnteredEpoch,
    /// The primary continued its view into the next epoch.
    ContinuedView,
    /// A later membership contained the replica again, after one without it.
    RejoinedAfterRemoval,
    /// The primary proposed to demote unreachable voters.
    DemotedVoter,
    /// The primary proposed to promote demoted voters.
    PromotedVoter,
    /// The primary proposed a higher version of the state machine.
    ActivatedVersion,
    /// The primary proposed to store a configured `rollback_tolerance` in the membership.
    StoredRollbackTolerance,
    /// The primary proposed a joint vote for voters that release 0.1.0 had demoted.
    AddedTieBreakers,
    /// A divergent suffix of the log was replaced.
    TruncatedLog,
    /// Entries older than the view history were accepted because they are committed.
    AcceptedEntriesBeforeHistory,
    /// Entries that arrived out of order were dropped because their queue was full.
    DroppedEarlyEntries,
    /// The primary stopped sending new entries to a backup that trails the quorum.
    SkippedLaggingBackup,
    /// A header from the primary was joined to a body from its entry point.
    JoinedBody,
    /// A header from the primary was dropped, because its body was lost or late.
    MissedBody,
    /// The primary sent a body itself, because the receipts for it were too late.
    SentLateBody,
    /// The primary joined a checksum from an entry point to a body from the client.
    JoinedClientCopy,
    /// An entry point sent the primary a body, because the client's copy was late.
    ReplacedClientCopy,
    /// A backup joined a header from the primary to a body from the client.
    JoinedBackupCopy,
    /// A backup wrote a body before it had the header.
    PrewroteBody,
    /// The primary admitted a client's copy before the entry point had forwarded the request.
    AdmittedAnnouncedRequest,
    /// A request followed its announcement too late for its copies to be of use.
    ReportedSlowTransfer,
    /// A backup held back a write that the quorum does not need.
    DeferredWrite,
    /// A commit needed a deferred write, so the primary defers none for a period.
    PausedDeferredWrites,
    /// A body was dropped, because too many had no entry yet.
    DroppedBody,
    /// A backup stopped taking bodies from an entry point, because one was too late.
    RefusedSlowEntryPoint,
    /// A transfer of entries failed or timed out.
    AbandonedTransfer,
    /// A read found damaged entries.
    FoundDamage,
    /// A read completed after the log had changed under it, and was ignored.
    IgnoredStaleRead,
    /// Intact copies of damaged entries were written.
    RepairedDamage,
    /// A message of another replica was relayed.
    RelayedMessage,
    /// A new primary began to admit requests behind unapplied ones of an earlier view.
    InheritedRequests,
    /// An entry point resent its submissions to the primary of a new view or epoch.
    ResentSubmissions,
    /// A fence showed that a forwarded submission has no entry.
    ReportedLostSubmission,
    /// A retry was not forwarded, because its submission was still pending.
    AbsorbedRetry,
    /// An entry point answered the retry of an executed request.
    RepeatedReply,
    /// The primary stopped recommending an entry point.
    ExcludedEntryPoint,
    /// The primary withdrew a silent entry point until its next heartbeat.
    SuspendedEntryPoint,
    /// A repeated request or registration was recognized.
    DeduplicatedRequest,
    /// An entry point granted a request for credit.
    GrantedCredit,
    /// A request was refused because its entry point's queue was full.
    RejectedOverload,
    /// A request was refused because the log was full.
    RejectedLogFull,
    /// The primary admitted an operator's submission although disks are full.
    AdmittedOnFullDisk,
    /// A `Checkpoint` entry was appended although the previous checkpoint was not finished.
    ReachedCheckpointOverrun,
    /// An idle session was expired.
    ExpiredSession,
    /// The primary's wall clock was too far from the cluster's time to be used.
    CorrectedClock,
    /// The steady clock was replaced with that of the peers.
    CorrectedSteadyClock,
    /// The steady clock adopted a lasting jump of the wall clocks.
    AdoptedClockJump,
    /// A `TimeStep` entry was appended.
    SteppedLogTime,
    /// A prefix of the log was trimmed.
    TrimmedLog,
    /// A checkpoint was written after a state transfer had superseded it.
    AbandonedCheckpoint,
    /// A checkpoint was attempted again after a repair or a full disk.
    ResumedCheckpoint,
    /// A checkpoint was written again, because its save had stalled.
    RewroteCheckpoint,
    /// A replay ended, and certified checkpoints cover every replayed request.
    ConfirmedReplay,
    /// A replay ended without a later checkpoint, because no other executable has answered from its requests.
    AcceptedUncomparedReplay,
    /// A replay gave other results than the earlier execution.
    RefusedReplay,
    /// The executor had to wait for a chunk.
    ExecutorBlocked,
    /// A read found a damaged chunk.
    FoundDamagedChunk,
    /// An intact copy of a damaged chunk was stored.
    RepairedChunk,
    /// The replica pinned a peer's checkpoint.
    BeganStateTransfer,
    /// The replica discarded its log and continued it after the pinned checkpoint.
    ResetLog,
    /// The pinned checkpoint could not be fetched.
    AbandonedStateTransfer,
    /// All chunks of the pinned checkpoint were stored.
    InstalledCheckpoint,
    /// No peer has supplied what a reader or a history worker lacks.
    AbandonedHistoryFetch,
    /// A request to the archive failed.
    ArchiveFailed,
    /// A serving replica had other results than the log certifies.
    Diverged,
    /// A `Digest` entry was appended although the replicas that would complete its quorum could not compute the result.
    CertifiedWithoutQuorum,
    /// A checkpoint was saved without its `Digest` entry.
    SavedUncertifiedCheckpoint,
    /// An operator chose this replica's state.
    KeptState,
}
