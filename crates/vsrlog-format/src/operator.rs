//! The commands for one replica. All but [`OperatorCommand::MarkTime`] need an operator's certificate. A client may
//! repeat one, so each is idempotent.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::quorum::{Durability, InvalidMembership, Member};
use crate::stage_records::{StageBatch, StageQuery};
use crate::types::{Epoch, OpNumber, ReplicaId, ReplicaSet, Timestamp, View};

/// A command for one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorCommand {
    /// Asks the primary to hand over. The new primary does not yield to one that is merely nearer
    /// to a quorum.
    Handover {
        /// The view to end, so that a repetition does not end the next one.
        view: View,
        /// The new primary, or `None` for the best backup.
        successor: Option<ReplicaId>,
    },
    /// Asks the primary to start the next epoch.
    ChangeMembership(MembershipChange),
    /// Asks the primary to set log time to the replicas' wall clocks, even if that is earlier.
    ResetTime {
        /// The operator's wall clock, with which the replicas' must agree.
        operator_time: Timestamp,
    },
    /// Asks the primary to start an epoch with the same members and another rollback tolerance.
    SetRollbackTolerance {
        /// The epoch to end.
        epoch: Epoch,
        /// The number of disks that may be silently rolled back at the same time.
        tolerance: u8,
    },
    /// Asks the primary to append a checkpoint entry before one is due.
    TakeCheckpoint,
    /// Ends a divergence: every other replica adopts the state of the receiver.
    KeepState,
    /// Asks the primary to append an entry once log time has reached this timestamp, unless its log has such an entry.
    MarkTime(Timestamp),
    /// Asks for the timestamps of requests. The runtime answers it, because it has the clock.
    SampleStages(StageQuery),
    /// Asks the primary to start an epoch with the same members and another [far region](crate::far_region).
    SetFarRegion {
        /// The epoch to end.
        epoch: Epoch,
        /// The standbys of the far region, or none to detach it.
        replicas: ReplicaSet,
        /// See [`FarRegion::max_lag_ops`](crate::far_region::FarRegion::max_lag_ops).
        max_lag_ops: u64,
    },
    /// Asks a standby of the far region to make that region the voters. It cannot be undone.
    Failover {
        /// The epoch that attached the far region, so that a repetition has no effect.
        attach_epoch: Epoch,
    },
}

impl OperatorCommand {
    /// Returns the text that the log keeps of a command with which the primary changes the cluster.
    pub fn describe_change(&self) -> Option<String> {
        Some(match self {
            Self::Handover { view, successor: Some(id) } => {
                format!("hand over view {view} to replica {id}")
            }
            Self::Handover { view, successor: None } => format!("hand over view {view}"),
            Self::ChangeMembership(MembershipChange { epoch, members, .. }) => {
                let members = members.iter().map(|member| {
                    format!("{} {:?} in zone {}", member.id, member.role, member.zone)
                        .to_lowercase()
                });
                format!("end epoch {epoch} with the members {}", Vec::from_iter(members).join(", "))
            }
            Self::ResetTime { .. } => "reset log time".to_owned(),
            Self::SetRollbackTolerance { epoch, tolerance } => {
                format!("end epoch {epoch} with the rollback tolerance {tolerance}")
            }
            Self::SetFarRegion { epoch, replicas: ReplicaSet(0), .. } => {
                format!("end epoch {epoch} without a far region")
            }
            Self::SetFarRegion { epoch, replicas, max_lag_ops } => {
                let ids = Vec::from_iter(replicas.iter().map(|replica| replica.0));
                format!(
                    "end epoch {epoch} with the far region {ids:?} and a lag of {max_lag_ops} ops"
                )
            }
            Self::Failover { .. }
            | Self::TakeCheckpoint
            | Self::KeepState
            | Self::MarkTime(_)
            | Self::SampleStages(_) => {
                return None;
            }
        })
    }
}

/// The members of the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipChange {
    /// The epoch to end, so that neither a repetition nor a concurrent change has an effect.
    pub epoch: Epoch,
    /// All voters and standbys. A new member is a standby, and only a standby can be left out.
    pub members: Vec<Member>,
    /// Whether the voters may become fewer than three, those of one zone a majority, or all of them
    /// necessary for a commit. It implies `allows_fewer_copies`.
    pub allows_single_point_of_failure: bool,
    /// Whether a reply may prove fewer copies or zones.
    pub allows_fewer_copies: bool,
    /// Whether a member may be removed, or stop voting, although it may have the last copy of a part of
    /// the history.
    pub allows_history_loss: bool,
}

/// Why the primary refuses a [`MembershipChange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum ChangeRefusal {
    #[error(transparent)]
    Invalid(#[from] InvalidMembership),
    #[error("the change is for epoch {expected}, and the cluster is in epoch {actual}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("the primary is starting its view, has a full log or is making another change")]
    Busy,
    #[error("replica {replica} is a member with another zone or address; replace it instead")]
    MovedMember { replica: ReplicaId },
    #[error(
        "replica {replica} cannot vote until it is a reachable standby that has synced the log"
    )]
    NotReady { replica: ReplicaId },
    #[error(
        "the change needs {required_count} of the voters {:?}, and {live_count} are reachable and \
         verified, with a working disk", voters.iter().map(|replica| replica.0).collect::<Vec<_>>()
    )]
    NoLiveQuorum { voters: Vec<ReplicaId>, live_count: usize, required_count: usize },
    #[error("one zone would hold a majority of the voters, so its loss would stop the cluster")]
    ZoneMajority,
    #[error(
        "the voters would be only {:?}, so the failure of one replica would stop the cluster",
        voters.iter().map(|replica| replica.0).collect::<Vec<_>>()
    )]
    TooFewVoters { voters: Vec<ReplicaId> },
    #[error("a reply would prove only {actual}, instead of {expected}")]
    LowerDurability { expected: Durability, actual: Durability },
    #[error(
        "replica {replica} may have history that only {copy_count} of the remaining voters are known to \
         have, instead of {required_count}: keep it running until they have copied it"
    )]
    HistoryNotCopied { replica: ReplicaId, copy_count: usize, required_count: usize },
    #[error(
        "only {copy_count} of the new voters are known to have the whole history, instead of \
         {required_count}: wait until they have copied it"
    )]
    VotersLackHistory { copy_count: usize, required_count: usize },
    #[error(
        "with only one voter outside the largest zone, a commit would need all {voter_count} voters, so \
         the failure of one replica would stop the cluster"
    )]
    AllVotersRequired { voter_count: usize },
    #[error(
        "the loss of zone {zone} would stop the cluster, which now survives the loss of any zone: promote or \
         demote replicas of several zones in one step"
    )]
    ZoneRequired { zone: u8 },
    #[error(
        "none of the new voters is linked to quorums of the old and the new voters, so none could become \
         the primary: repair the links that `status` reports"
    )]
    NoLinkedSuccessor,
    #[error(
        "the log of replica {replica} may have ops that the state machine requires and that too few of the \
         remaining voters have: import them first, for a ledger with `import-log`"
    )]
    LogNotImported { replica: ReplicaId },
    #[error(
        "before a removal the primary reads the copies that remain, and it has verified only {verified_bytes} bytes \
         and has {missing_bytes} to copy: see `status` for damage or a failing archive, and repeat the command"
    )]
    CopiesNotVerified { verified_bytes: u64, missing_bytes: u64 },
    #[error(
        "rollbacks could undo this rollback tolerance unless more members store it: start and connect the \
         replicas {:?}, or remove and erase them", replicas.iter().map(|replica| replica.0).collect::<Vec<_>>()
    )]
    ToleranceNeedsMembers { replicas: Vec<ReplicaId> },
    #[error(
        "the rollback tolerance can be at most {max_tolerance}, because more rollbacks could lose a commit"
    )]
    ToleranceTooHigh { max_tolerance: usize },
    #[error(
        "the members, the rollback tolerance and the version cannot change while a far region is attached: \
         detach it first"
    )]
    FarRegionAttached,
    #[error(
        "a group of a deployment cannot have a far region, because its catalog would not follow a failover; \
         run it as a cluster of its own"
    )]
    FarRegionOfGroup,
    #[error(
        "only {copy_count} standbys of the far region are known to have the whole history, instead of \
         {required_count}: wait until they have copied it"
    )]
    StandbysLackHistory { copy_count: usize, required_count: usize },
}

/// Why a client does not request a failover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum FailoverRefusal {
    #[error("no member answers")]
    NoAnswer,
    #[error("no far region is attached in epoch {epoch}, so nothing bounds what the standbys lack")]
    NotAttached { epoch: Epoch },
    #[error(
        "replica {replica} is a primary that serves; `member promote` moves the voters without a loss"
    )]
    PrimaryIsServing { replica: ReplicaId },
    #[error(
        "it needs {required_count} standbys of the far region with their data, and {standby_count} answer"
    )]
    TooFewStandbys { standby_count: usize, required_count: usize },
}

/// The result of an accepted [`OperatorCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorReply {
    /// The primary has offered its role.
    Handover {
        /// The replica that received the offer.
        successor: ReplicaId,
    },
    /// The primary appends the change. It takes effect if that entry commits.
    ChangeMembership,
    /// The primary appends the reset. Its status shows when that entry has committed.
    ResetTime {
        /// The primary's view. If it ends first, the command has to be repeated.
        view: View,
    },
    /// The primary appends the entry once its previous checkpoint is finished, unless its view ends first.
    TakeCheckpoint,
    /// The replica announces the choice, and the others adopt its state when they hear of it.
    KeepState {
        /// The op of the kept checkpoint.
        op: OpNumber,
    },
    /// The primary appends the entry, unless its view ends first or it is asked for another timestamp.
    MarkTime,
    /// The replica records timestamps, and these are the requested ones.
    SampleStages(StageBatch),
}

/// Why a replica refuses an [`OperatorCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum OperatorError {
    #[error(
        "the command needs an operator certificate, and the connection has a client's or a reader's"
    )]
    NotPermitted,
    #[error("cannot decode the command or its result; the client and replica versions may differ")]
    InvalidEncoding,
    #[error("replica {replica} is not the current primary of view {view}")]
    NotPrimary { replica: ReplicaId, view: View },
    #[error("no backup is verified, up to date and linked to the voters that a view change needs")]
    NoSuccessor,
    #[error(
        "replica {replica} is not a backup that is verified, up to date and linked to the voters \
         that a view change needs"
    )]
    UnsuitableSuccessor { replica: ReplicaId },
    #[error("the membership change is refused: {0}")]
    ChangeRefused(#[from] ChangeRefusal),
    #[error(
        "the primary does not hear {required_count} voters whose wall clocks agree: correct the \
         clocks, or start more replicas"
    )]
    ClocksDisagree { required_count: usize },
    #[error(
        "the replicas' wall clocks differ from this machine's by {:+} s: correct the wrong ones first",
        offset_ms / 1_000
    )]
    OperatorClockDiffers { offset_ms: i64 },
    #[error("replica {replica} knows of no divergence, so there is no state to discard")]
    NoDivergence { replica: ReplicaId },
    #[error("a quorum has other results than replica {replica}, so its state cannot be kept")]
    OutvotedState { replica: ReplicaId },
    #[error("replica {replica} has no complete checkpoint of its state at op {min_op} or later")]
    CheckpointRequired { replica: ReplicaId, min_op: OpNumber },
    #[error("the cluster cannot record that the time has passed, because its disks are full")]
    NoSpaceForTimeMark,
    #[error("the failover is refused: {0}")]
    FailoverRefused(#[from] FailoverRefusal),
    #[error(
        "replica {replica} is not a standby of a far region that epoch {attach_epoch} attached"
    )]
    NotFarStandby { replica: ReplicaId, attach_epoch: Epoch },
    #[error(
        "the log of replica {replica} ends before epoch {attach_epoch}, which attached the far region"
    )]
    LogBeforeAttachment { replica: ReplicaId, attach_epoch: Epoch },
}

/// The answer to an [`OperatorCommand`].
pub type OperatorResult = Result<OperatorReply, OperatorError>;

fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("a vector has no size limit").into()
}

/// Returns the body of the call that carries `command`.
pub fn encode_command(command: &OperatorCommand) -> Bytes {
    encode_value(command)
}

/// Decodes what [`encode_command`] returns.
pub fn decode_command(body: &[u8]) -> Result<OperatorCommand, OperatorError> {
    postcard::from_bytes(body).map_err(|_| OperatorError::InvalidEncoding)
}

/// Encodes the body of the reply to a command.
pub fn encode_result(result: &OperatorResult) -> Bytes {
    encode_value(result)
}

/// Decodes the body of the reply to a command.
pub fn decode_result(body: &[u8]) -> OperatorResult {
    postcard::from_bytes(body).map_err(|_| OperatorError::InvalidEncoding)?
}
