//! A state of the model of epochs.

use std::fmt;

use zerocopy::{Immutable, IntoBytes};

use super::options::MAX_CONTINUATION_COUNT;
use crate::model::identity::implement_identity;
use crate::model::state::ReplicaMask;
use crate::model::tree::{LogTree, PerView, Viewstamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub(super) enum RecoveryState {
    #[default]
    Verified,
    /// Unverified. A restart that keeps the disk only removes choices, and is not modelled.
    RolledBack,
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ReplicaState {
    /// The synced view and epoch.
    pub(super) view: u8,
    pub(super) epoch: u8,
    pub(super) log: Viewstamp,
    pub(super) recovery_state: RecoveryState,
    /// The lowest log that makes this boot verified, if it is synced in the view of its head.
    pub(super) recovery_log: Viewstamp,
    /// 1 for each lower view that answers this boot if its pending epoch starts.
    pub(super) awaited_epochs: PerView<u8>,
    /// The highest `PrepareOk` in each view, if it is above the view's commit. Survives faults.
    pub(super) acknowledged_ops: PerView<u8>,
    /// 1 for each view whose pending epoch it has confirmed. Survives faults.
    pub(super) confirmations: PerView<u8>,
}

impl ReplicaState {
    pub(super) fn can_vote(&self, epoch: u8) -> bool {
        self.recovery_state != RecoveryState::Empty && self.epoch <= epoch
    }
}

/// The epochs of one started view.
#[derive(Clone, Copy, Debug, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ViewEpochs {
    /// The epoch of its `ViewStart` entry.
    pub(super) first_epoch: u8,
    /// The last op of each epoch that its primary has left, followed by zeros.
    pub(super) last_ops: [u8; MAX_CONTINUATION_COUNT as usize],
}

#[derive(Clone, Debug)]
pub(super) struct State {
    pub(super) replicas: Vec<ReplicaState>,
    pub(super) tree: LogTree,
    pub(super) epochs: PerView<ViewEpochs>,
    /// The name of each replica in a printed schedule. Not part of the state's identity.
    pub(super) names: [u8; 9],
}

impl State {
    pub(super) fn select_replicas(&self, predicate: impl Fn(&ReplicaState) -> bool) -> ReplicaMask {
        let replicas = self.replicas.iter().enumerate();
        replicas.fold(0, |mask, (index, replica)| mask | u16::from(predicate(replica)) << index)
    }

    /// Returns the highest started view, or 0.
    pub(super) fn get_last_view(&self) -> u8 {
        self.tree.iter_started_views().last().unwrap_or(0)
    }

    /// Returns the epoch of `entry`, which may be the next one that its view will assign.
    pub(super) fn get_epoch(&self, entry: Viewstamp) -> u8 {
        if entry.view == 0 {
            return 0;
        }
        let ViewEpochs { first_epoch, last_ops } = self.epochs[entry.view];
        first_epoch + last_ops.iter().filter(|&&op| op != 0 && op < entry.op).count() as u8
    }

    /// Returns the highest epoch that has an entry.
    pub(super) fn get_started_epoch(&self) -> u8 {
        let heads = self.tree.iter_started_views().map(|view| self.tree.get_head(view));
        heads.map(|head| self.get_epoch(head)).max().unwrap_or(0)
    }

    /// Returns the epoch that the primary of the started `view` has entered.
    pub(super) fn get_primary_epoch(&self, view: u8) -> u8 {
        self.get_epoch(Viewstamp { view, op: u8::MAX })
    }

    /// Returns whether the primary of `view` waits for the confirmations of an epoch.
    pub(super) fn is_epoch_pending(&self, view: u8) -> bool {
        self.get_primary_epoch(view) > self.get_epoch(self.tree.get_head(view))
    }

    pub(super) fn count_continuations(&self) -> u8 {
        self.epochs.0.iter().flat_map(|epochs| epochs.last_ops).filter(|&op| op != 0).count() as u8
    }

    /// Returns the number of entries other than `ViewStart` and `EpochStart`.
    pub(super) fn count_requests(&self) -> u8 {
        let pending_views =
            self.tree.iter_started_views().filter(|&view| self.is_epoch_pending(view));
        self.tree.count_requests() + pending_views.count() as u8 - self.count_continuations()
    }

    /// Returns the replicas whose boots could still act as verified ones in `view` and `epoch`.
    pub(super) fn select_servers(&self, view: u8, epoch: u8) -> ReplicaMask {
        self.select_replicas(|state| {
            let can_recover =
                state.recovery_log.view <= view && self.get_epoch(state.recovery_log) <= epoch;
            state.view <= view
                && state.epoch <= epoch
                && (can_recover || state.awaited_epochs[view] != 0)
        })
    }

    fn get_identity(&self) -> [&[u8]; 3] {
        [self.replicas.as_bytes(), self.tree.as_bytes(), self.epochs.as_bytes()]
    }
}

implement_identity!(State);

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut replicas: Vec<_> =
            self.names.map(char::from).into_iter().zip(&self.replicas).collect();
        replicas.sort_by_key(|&(name, _)| name);
        for (name, ReplicaState { view, epoch, log, recovery_state, .. }) in replicas {
            let recovery_state = match recovery_state {
                RecoveryState::Verified => 'V',
                RecoveryState::RolledBack => 'U',
                RecoveryState::Empty => 'E',
            };
            write!(formatter, "{name}:e{epoch},v{view},{log},{recovery_state} ")?;
        }
        write!(formatter, "committed:")?;
        self.tree.iter_commits().try_for_each(|(_, entry)| write!(formatter, " {entry}"))
    }
}
