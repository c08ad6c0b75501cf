//! What a replica keeps in memory that outlives its process, but not its machine's boot.
//!
//! The record is never needed: a replica without one restarts unverified. See `replica/resumption.rs`
//! for what it proves.

use std::fmt;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::quorum::MAX_REPLICA_COUNT;
use crate::storage::StoredState;
use crate::types::{BootId, Epoch, OpNumber, View};

/// The admission of an older boot than these is taken for a replacement, which costs the resumption.
const RECENT_BOOT_COUNT: usize = 8;

/// One token for each replica, or zero for none.
#[derive(Clone, Copy, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Tokens(pub(crate) [u64; MAX_REPLICA_COUNT]);

impl fmt::Debug for Tokens {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut tokens = self.0.iter().enumerate().filter(|&(_, &token)| token != 0);
        tokens.try_for_each(|(index, token)| write!(formatter, "[{index}:{token:x}]"))
    }
}

/// The latest promises of a replica, and the tokens that it has exchanged with its peers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct RestartRecord {
    /// The boot that created the record. The disk stores it too.
    pub(crate) id: BootId,
    /// The synced epoch and view.
    pub(crate) epoch: Epoch,
    pub(crate) view: View,
    /// The viewstamp of the last synced entry.
    pub(crate) head_op: OpNumber,
    pub(crate) head_view: View,
    pub(crate) reserved: u32,
    pub(crate) checkpoint_op: OpNumber,
    /// What this replica has issued to each peer and not revoked.
    pub(crate) issued_tokens: Tokens,
    /// What each peer had issued to this replica when it was last verified or resumed.
    pub(crate) held_tokens: Tokens,
    /// The last boots that ran on this disk, the latest first. One may have ended before it synced its admission.
    pub(crate) recent_boot_ids: [BootId; RECENT_BOOT_COUNT],
}

impl RestartRecord {
    /// Returns whether a disk with `stored` and `epoch` holds every recorded promise, and has made none
    /// under another record. It may be ahead, because a write completes before it is recorded.
    pub(crate) fn matches_disk(&self, stored: &StoredState, epoch: Epoch) -> bool {
        let state = &stored.durable_state;
        state.record_id == self.id
            && !state.is_empty
            && epoch >= self.epoch
            && state.view >= self.view
            && stored.head.get_viewstamp() >= (self.head_view, self.head_op)
            && stored.checkpoint.head.op >= self.checkpoint_op
    }
}
