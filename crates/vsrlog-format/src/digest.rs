//! The results that the log certifies: the body of a `Digest` entry, and what a replica stores about it.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, TryFromBytes};

use crate::chunk::CheckpointDescriptor;
use crate::entry::{Body, EntryContent, EntryKind};
use crate::types::{Checksum, OpNumber, ReplicaId};

/// A set of executables, as a Bloom filter. It contains a third executable beside two members with a probability of 1e-10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ExecutableSet([u64; 2]);

impl ExecutableSet {
    /// The set of all executables.
    pub const ALL: Self = Self([u64::MAX; 2]);

    /// Returns the set of the executable whose checksum is `id`.
    pub fn from_id(id: u64) -> Self {
        let hash = Checksum::compute(&id.to_le_bytes());
        let bits = hash.0.iter().fold(0_u128, |bits, byte| bits | 1 << (byte % 128));
        Self([bits as u64, (bits >> 64) as u64])
    }

    /// Returns the union with `other`.
    pub fn merge_with(self, other: Self) -> Self {
        Self([self.0[0] | other.0[0], self.0[1] | other.0[1]])
    }

    /// Returns whether `other` is a subset.
    pub fn contains_all(self, other: Self) -> bool {
        self.merge_with(other) == self
    }
}

/// What the value of a [`ResultDigest`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u64)]
pub enum DigestKind {
    /// The running checksum of the replies, after a request.
    Replies = 1,
    /// The digest of the latest checkpoint.
    Checkpoint = 2,
    /// Nothing, because a restore has renumbered the ops on which it depended. The executables remain valid.
    Renumbered = 3,
}

/// The body of a `Digest` entry: a result that a quorum has computed, and that every replica must reproduce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ResultDigest {
    /// What `value` covers.
    pub kind: DigestKind,
    /// The op of the entry minus the op of the result, which is at least 1. A restore renumbers both ops.
    pub op_distance: u64,
    /// The checksum or the digest.
    pub value: u64,
    /// The executables that may have answered clients from the state at the op of the result.
    pub executables: ExecutableSet,
}

impl ResultDigest {
    /// Returns the op of the result, if this is the body of the entry at `entry_op`.
    pub fn get_result_op(&self, entry_op: OpNumber) -> OpNumber {
        OpNumber(entry_op.0.saturating_sub(self.op_distance))
    }

    /// Returns the content of the entry.
    pub fn to_content(&self) -> EntryContent {
        EntryContent::new(EntryKind::Digest, Body::new(self.as_bytes().to_vec()))
    }
}

/// What a replica's superblock says about the state in its checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultRecord {
    /// The op of the last checkpoint that an operator has kept and from which the state descends, or zero.
    pub kept_op: OpNumber,
    /// The hash prefixes of the manifests of the last two certified checkpoints. The record is written before the later
    /// one is saved. Both are zero if the checkpoint needs no digest, as in a plain log or a restored directory.
    pub certified_manifests: [u64; 2],
    /// Whether a majority has outvoted the checkpoint under an earlier release. Such a directory never starts.
    pub is_outvoted: bool,
    /// A replica that has run since an earlier checkpoint and has another result at this op, until that is decided.
    pub opponent: Option<(ReplicaId, OpNumber)>,
}

impl ResultRecord {
    /// The value of `certified_manifests` that certifies no checkpoint.
    pub const NO_MANIFESTS: [u64; 2] = [u64::MAX; 2];

    /// Returns whether a quorum has computed `checkpoint`, or an operator has kept it.
    pub fn certifies_checkpoint(&self, checkpoint: &CheckpointDescriptor) -> bool {
        self.certified_manifests == [0; 2]
            || checkpoint.head.op == OpNumber(0)
            || self.certified_manifests.contains(&checkpoint.manifest.get_hash_prefix())
    }

    /// Returns the encoding in a superblock.
    pub fn encode(&self) -> [u64; 8] {
        let [first, second] = self.certified_manifests;
        let (opponent, disputed_op) = self.opponent.map_or((0, 0), |(id, op)| (id.0.into(), op.0));
        [self.kept_op.0, first, second, self.is_outvoted.into(), opponent, disputed_op, 0, 0]
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(words: [u64; 8]) -> Self {
        let [kept_op, first, second, is_outvoted, opponent, disputed_op, ..] = words;
        Self {
            kept_op: OpNumber(kept_op),
            certified_manifests: [first, second],
            is_outvoted: is_outvoted != 0,
            opponent: (disputed_op != 0)
                .then_some((ReplicaId(opponent as u8), OpNumber(disputed_op))),
        }
    }
}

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
    /// Returns the first op that may have caused the difference.
    #[doc(hidden)]
    pub fn get_first_op(self) -> OpNumber {
        let (Self::Replies { first_op, .. } | Self::Checkpoint { first_op, .. }) = self;
        first_op
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_contains_only_its_members() {
        let set = ExecutableSet::from_id(1).merge_with(ExecutableSet::from_id(2));
        let members = (0..100_000).filter(|&id| set.contains_all(ExecutableSet::from_id(id)));
        assert_eq!(Vec::from_iter(members), [1, 2]);
    }
}
