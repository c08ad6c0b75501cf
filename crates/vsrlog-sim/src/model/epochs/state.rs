//! A state of the model of epochs.

use std::fmt;
use std::hash::{Hash, Hasher};

use zerocopy::{Immutable, IntoBytes};

use crate::model::state::ReplicaMask;
use crate::model::tree::{LogTree, PerView, Viewstamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub(super) enum Standing {
    #[default]
    Verified,
    /// Unverified. A restart that keeps the disk only removes choices, and is not modelled.
    RolledBack,
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ReplicaState {
    /// The synced view. It determines the replica's epoch.
    pub(super) view: u8,
    pub(super) log: Viewstamp,
    pub(super) standing: Standing,
    /// The lowest log that makes this boot verified, if it is synced in the view of its head.
    pub(super) recovery_log: Viewstamp,
    /// The highest `PrepareOk` in each view, if it is above the view's commit. Survives faults.
    pub(super) acknowledged_ops: PerView<u8>,
}

impl ReplicaState {
    /// Returns whether this boot could still act as a verified replica in `view`.
    pub(super) fn can_serve(&self, view: u8) -> bool {
        self.view.max(self.recovery_log.view) <= view
    }
}

#[derive(Clone, Debug)]
pub(super) struct State {
    pub(super) replicas: Vec<ReplicaState>,
    pub(super) tree: LogTree,
    /// The epoch of each started view.
    pub(super) epochs: PerView<u8>,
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

    pub(super) fn get_epoch(&self, view: u8) -> u8 {
        if view == 0 { 0 } else { self.epochs[view] }
    }

    fn get_identity(&self) -> [&[u8]; 3] {
        [self.replicas.as_bytes(), self.tree.as_bytes(), self.epochs.as_bytes()]
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_identity().hash(hasher);
    }
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut replicas: Vec<_> =
            self.names.map(char::from).into_iter().zip(&self.replicas).collect();
        replicas.sort_by_key(|&(name, _)| name);
        for (name, ReplicaState { view, log, standing, .. }) in replicas {
            let standing = match standing {
                Standing::Verified => 'V',
                Standing::RolledBack => 'U',
                Standing::Empty => 'E',
            };
            write!(formatter, "{name}:v{view},{log},{standing} ")?;
        }
        write!(formatter, "committed:")?;
        self.tree.iter_commits().try_for_each(|(_, entry)| write!(formatter, " {entry}"))
    }
}
