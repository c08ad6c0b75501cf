//! What a replica has concluded about its own state from the results of its peers. It stores the
//! conclusion in its superblock, and announces it in its heartbeats.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::types::{OpNumber, ReplicaSet};

/// A difference between replicas that applied the same log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[non_exhaustive]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum Divergence {
    #[error(
        "replies differ between replicas for a request in ops {first_op} to {last_op}: \
         StateMachine::apply may depend only on the state, its context and the request; look for \
         clocks, random numbers, HashMap iteration, state that restore does not rebuild, and \
         different builds"
    )]
    Replies { first_op: OpNumber, last_op: OpNumber },
    #[error(
        "the checkpoint at op {last_op} differs between replicas, through a change in ops \
         {first_op} to {last_op}: look for clocks, random numbers, HashMap iteration, state that restore \
         does not rebuild, and different builds; a snapshot whose chunks vary between equal states must \
         call CheckpointWriter::set_comparison"
    )]
    Checkpoint { first_op: OpNumber, last_op: OpNumber },
}

impl Divergence {
    /// Returns the op at which the results were compared.
    #[doc(hidden)]
    pub fn get_last_op(self) -> OpNumber {
        let (Self::Replies { last_op, .. } | Self::Checkpoint { last_op, .. }) = self;
        last_op
    }

    /// Returns whether replies differ, as opposed to checkpoints.
    #[doc(hidden)]
    pub fn is_in_replies(self) -> bool {
        matches!(self, Self::Replies { .. })
    }
}

/// Why a replica's state cannot be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Verdict {
    /// Its results differ from those of a peer, and nothing shows which are right.
    #[error("no replica can be outvoted, so run `keep-state` to choose one: {}", .0.divergence)]
    Disputed(Dispute),
    /// A majority has other results.
    #[error("a majority has outvoted its state: {divergence}")]
    Outvoted {
        /// What differs.
        divergence: Divergence,
        /// The low bits of the majority's reply checksum or checkpoint digest at the last op of `divergence`.
        reply_checksum: u32,
    },
}

/// The data of [`Verdict::Disputed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dispute {
    /// What differs.
    pub divergence: Divergence,
    /// The earliest op at which one of `participants` had restored its state. A majority decides the dispute only
    /// if one of its states was restored at this op or earlier.
    pub restored_op: OpNumber,
    /// The replica, and the peers that differed from it.
    pub participants: ReplicaSet,
}

/// The encoding of an optional [`Verdict`], together with the operator's last choice of a state. Without a verdict,
/// its fields hold the evidence for the check of a replay, which releases up to 0.2.0 ignore and write as zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct VerdictRecord {
    /// The op of the last checkpoint that an operator has kept and from which the state descends, or zero.
    pub kept_op: OpNumber,
    /// Without a verdict, one more than [`Self::find_confirmed_op`], or zero.
    first_op: OpNumber,
    /// Without a verdict, [`Self::get_majority_op`], or in a heartbeat [`Self::get_recorded_executable`].
    last_op: OpNumber,
    restored_op: OpNumber,
    /// [`Dispute::participants`], the `reply_checksum` of [`Verdict::Outvoted`], or see [`Self::with_executable`].
    participants_or_checksum: u32,
    kind: u16,
    /// Without a verdict, see [`Self::find_contested_executable`].
    is_in_replies: u16,
}

impl VerdictRecord {
    const NO_VERDICT: u16 = 0;
    const DISPUTED: u16 = 1;
    const OUTVOTED: u16 = 2;

    /// Encodes `verdict`.
    pub fn new(kept_op: OpNumber, verdict: Option<Verdict>) -> Self {
        let (kind, divergence, restored_op, participants_or_checksum) = match verdict {
            None => return Self { kept_op, ..Self::default() },
            Some(Verdict::Disputed(Dispute { divergence, restored_op, participants })) => {
                (Self::DISPUTED, divergence, restored_op, participants.0)
            }
            Some(Verdict::Outvoted { divergence, reply_checksum }) => {
                (Self::OUTVOTED, divergence, OpNumber(0), reply_checksum)
            }
        };
        let (Divergence::Replies { first_op, last_op }
        | Divergence::Checkpoint { first_op, last_op }) = divergence;
        let is_in_replies = divergence.is_in_replies().into();
        Self {
            kept_op,
            first_op,
            last_op,
            restored_op,
            participants_or_checksum,
            kind,
            is_in_replies,
        }
    }

    /// Sets the result of [`get_computed_since_op`](Self::get_computed_since_op), unless a dispute determines it.
    pub fn with_computed_since_op(self, op: OpNumber) -> Self {
        if self.kind == Self::DISPUTED { self } else { Self { restored_op: op, ..self } }
    }

    /// Returns the op at which the process that captured the saved checkpoint had restored its state, or
    /// [`Dispute::restored_op`]. A copied checkpoint has its own op.
    pub fn get_computed_since_op(&self) -> OpNumber {
        self.restored_op
    }

    /// Sets the result of [`find_confirmed_op`](Self::find_confirmed_op), unless there is a verdict.
    pub fn with_confirmed_op(self, op: Option<OpNumber>) -> Self {
        let first_op = op.map_or(OpNumber(0), |op| op + 1);
        if self.kind == Self::NO_VERDICT { Self { first_op, ..self } } else { self }
    }

    /// Returns the op of the replica's last checkpoint whose digest its peers have confirmed, or zero. Returns `None`
    /// if there is a verdict, if the state machine has fixed logic, or if a release up to 0.2.0 wrote the record.
    pub fn find_confirmed_op(&self) -> Option<OpNumber> {
        self.first_op.0.checked_sub(1).filter(|_| self.kind == Self::NO_VERDICT).map(OpNumber)
    }

    /// Sets the result of [`get_majority_op`](Self::get_majority_op), unless there is a verdict.
    pub fn with_majority_op(self, op: OpNumber) -> Self {
        if self.kind == Self::NO_VERDICT { Self { last_op: op, ..self } } else { self }
    }

    /// Returns the op up to which most voters ran the replica's executable, or zero. It is the highest possible op while
    /// they do. Only the superblock has it.
    pub fn get_majority_op(&self) -> OpNumber {
        if self.kind == Self::NO_VERDICT { self.last_op } else { OpNumber(0) }
    }

    /// Sets the result of [`find_contested_executable`](Self::find_contested_executable), unless there is a verdict.
    pub fn with_contested_executable(self, low_bits: Option<u32>) -> Self {
        match low_bits {
            Some(participants_or_checksum) if self.kind == Self::NO_VERDICT => {
                Self { participants_or_checksum, is_in_replies: 1, ..self }
            }
            _ => self,
        }
    }

    /// Returns the low bits of an executable under which the replica has learned that a voter records another one. That
    /// one may have given the clients their results. A heartbeat reports only the running executable.
    pub fn find_contested_executable(&self) -> Option<u32> {
        (self.kind == Self::NO_VERDICT && self.is_in_replies != 0)
            .then_some(self.participants_or_checksum)
    }

    /// Returns whether the replica's stored record shows that its executable is not that of most voters.
    pub fn has_minority_executable(&self) -> bool {
        self.find_contested_executable().is_some() && self.get_majority_op() == OpNumber(0)
    }

    /// Adds the low bits of `executable_id`, unless there is a verdict. That is for a heartbeat.
    pub fn with_executable(self, executable_id: u64) -> Self {
        let participants_or_checksum = executable_id as u32;
        if self.kind == Self::NO_VERDICT { Self { participants_or_checksum, ..self } } else { self }
    }

    /// Sets the result of [`get_recorded_executable`](Self::get_recorded_executable), unless there is a verdict.
    pub fn with_recorded_executable(self, low_bits: u32) -> Self {
        let last_op = OpNumber(low_bits.into());
        if self.kind == Self::NO_VERDICT { Self { last_op, ..self } } else { self }
    }

    /// Returns the low bits of the executable that the sender's directory records, or zero. Only a heartbeat has them,
    /// and only during the check of a replay.
    pub fn get_recorded_executable(&self) -> u32 {
        if self.kind == Self::NO_VERDICT { self.last_op.0 as u32 } else { 0 }
    }

    /// Returns whether the sender of this record runs the executable with `executable_id`.
    pub fn has_executable(&self, executable_id: u64) -> bool {
        let low_bits = self.get_running_executable();
        low_bits != 0 && low_bits == executable_id as u32
    }

    /// Returns the low bits of the executable that the sender of this record runs, or zero.
    pub fn get_running_executable(&self) -> u32 {
        if self.kind == Self::NO_VERDICT { self.participants_or_checksum } else { 0 }
    }

    /// Decodes the verdict. An unknown kind counts as [`Verdict::Outvoted`].
    pub fn find_verdict(&self) -> Option<Verdict> {
        let Self { first_op, last_op, restored_op, participants_or_checksum, .. } = *self;
        let divergence = match self.is_in_replies {
            0 => Divergence::Checkpoint { first_op, last_op },
            _ => Divergence::Replies { first_op, last_op },
        };
        match self.kind {
            Self::NO_VERDICT => None,
            Self::DISPUTED => {
                let participants = ReplicaSet(participants_or_checksum);
                Some(Verdict::Disputed(Dispute { divergence, restored_op, participants }))
            }
            _ => Some(Verdict::Outvoted { divergence, reply_checksum: participants_or_checksum }),
        }
    }

    /// Returns the divergence if the replica was outvoted, and its checkpoint at `checkpoint_op` contains the
    /// difference. No replay can correct such a directory, so it must not start.
    pub fn find_outvoted_checkpoint(&self, checkpoint_op: OpNumber) -> Option<Divergence> {
        let Verdict::Outvoted { divergence, .. } = self.find_verdict()? else { return None };
        (checkpoint_op >= self.last_op).then_some(divergence)
    }
}
