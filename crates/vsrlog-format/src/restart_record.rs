//! The evidence that a disk holds every promise of the boots that ran on it.
//!
//! A running replica keeps it in a [`RestartRecord`], in memory that outlives its process. After the last message
//! of an orderly shutdown, the superblock gets a copy, the *shutdown marker*. A replica with neither restarts
//! unverified. See `replica/consensus/resumption.rs` for what the evidence proves.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::message::BootRecord;
use crate::quorum::{MAX_REPLICA_COUNT, Membership, VoteConditions};
use crate::storage::StoredState;
use crate::types::{BootId, Epoch, OpNumber, ReplicaSet, View};

/// The admission of any other boot than these is taken for one on another disk, which costs the resumption.
const COVERED_BOOT_COUNT: usize = 8;

/// States that a disk holds every promise of some boots. The default covers no boot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct DiskEvidence {
    /// The conditions under which the evidence counts in a vote.
    pub conditions: VoteConditions,
    /// The latest first, and then zeros.
    boot_ids: [BootId; COVERED_BOOT_COUNT],
}

impl DiskEvidence {
    /// Returns the evidence of the verified boot `boot_id`, whose log ends in `epoch`.
    pub fn new(boot_id: BootId, epoch: Epoch) -> Self {
        let mut evidence = Self::default();
        (evidence.conditions.epoch, evidence.boot_ids[0]) = (epoch, boot_id);
        evidence
    }

    /// Returns whether the disk holds every promise of `boot_id`.
    pub fn covers_boot(&self, boot_id: BootId) -> bool {
        boot_id != BootId(0) && self.boot_ids.contains(&boot_id)
    }

    /// Adds `boot_id` in place of the oldest boot other than `admitted_boot_id`, which a crash loop must not evict.
    pub fn add_boot(&mut self, boot_id: BootId, admitted_boot_id: BootId) {
        let index =
            self.boot_ids.iter().rposition(|&boot_id| boot_id != admitted_boot_id).unwrap_or(0);
        self.boot_ids[..=index].rotate_right(1);
        self.boot_ids[0] = boot_id;
    }
}

/// The latest promises of a replica, and the evidence for a disk that holds them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct RestartRecord {
    /// The evidence for a disk that holds the promises below.
    pub evidence: DiskEvidence,
    /// The synced epoch and view.
    pub epoch: Epoch,
    /// See `epoch`.
    pub view: View,
    /// The viewstamp of the last synced entry.
    pub head_op: OpNumber,
    /// See `head_op`.
    pub head_view: View,
    /// The voters of `epoch` or of a later one. Release 0.2.0 recorded none.
    pub voters: ReplicaSet,
    /// The op of the saved checkpoint.
    pub checkpoint_op: OpNumber,
    /// The result of [`get_admission_rank`] for each synced admission.
    pub admission_ranks: [[u32; 2]; MAX_REPLICA_COUNT],
}

/// Returns a value that orders the admissions of one replica.
pub fn get_admission_rank(admission: BootRecord) -> [u32; 2] {
    [admission.view.0, admission.number]
}

impl RestartRecord {
    /// Returns the evidence, which is valid only for a disk that holds the recorded promises.
    pub fn get_evidence(&self) -> DiskEvidence {
        self.evidence
    }

    /// Returns the voters that the cluster has gained since the stored `membership`, which is then outdated.
    /// With a record of release 0.2.0, that may be any other replica.
    pub fn get_added_voters(&self, membership: &Membership) -> ReplicaSet {
        let is_later = self.epoch > membership.get_epoch();
        let voters = if self.voters.0 == 0 { (1 << MAX_REPLICA_COUNT) - 1 } else { self.voters.0 };
        ReplicaSet(if is_later { voters & !membership.get_voters().0 } else { 0 })
    }

    /// Returns whether a disk with `stored` and `epoch` holds every recorded promise. It may be ahead, because a
    /// write completes before it is recorded.
    pub fn matches_disk(&self, stored: &StoredState, epoch: Epoch) -> bool {
        let state = &stored.durable_state;
        let ranks = state.boot_records.map(get_admission_rank).into_iter();
        epoch >= self.epoch
            && state.view >= self.view
            && stored.head.get_viewstamp() >= (self.head_view, self.head_op)
            && ranks.zip(self.admission_ranks).all(|(stored, recorded)| stored >= recorded)
            && stored.checkpoint.head.op >= self.checkpoint_op
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_epoch_without_recorded_voters_may_have_added_one() {
        let membership = Membership::new(Epoch(1), vec![0]).unwrap();
        let get_added_voters = |epoch| {
            RestartRecord { epoch: Epoch(epoch), ..Default::default() }
                .get_added_voters(&membership)
        };
        assert_eq!(get_added_voters(1), ReplicaSet(0));
        assert_eq!(get_added_voters(2).count_replicas(), MAX_REPLICA_COUNT - 1);
    }
}
