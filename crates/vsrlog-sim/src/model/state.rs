//! A state of the modelled cluster, and its canonical form under renaming of replicas.
//!
//! There is no list of messages. A message is never consumed, so it is stored as the fact that it
//! conveys, beside the replica that it is about, and cleared when no receiver could act on it. There
//! are no boot ids either: only their equality matters, so a restart clears or flags every fact that
//! names the old boot.

use std::fmt;
use std::mem::offset_of;

use vsrlog_format::message::RecoveryState;
use vsrlog_format::quorum::MAX_VOTER_COUNT;
use zerocopy::{Immutable, IntoBytes};

use super::identity::implement_identity;
use super::tree::{LogTree, PerView, Viewstamp};

/// The highest view that a state can represent.
pub(super) const MAX_VIEW: u8 = 5;

/// A set of indexes into [`State::replicas`], as a bit mask.
pub(super) type ReplicaMask = u16;

/// Replaces a set of responders once it is a quorum, because its members no longer matter.
pub(super) const COMPLETE_QUORUM: ReplicaMask = ReplicaMask::MAX;

pub(super) fn iter_mask(mask: ReplicaMask) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_VOTER_COUNT).filter(move |index| mask >> index & 1 == 1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub(super) enum Phase {
    /// An observer or a backup. `StartView` turns one into the other at any time.
    #[default]
    Follower,
    Voter,
    /// The candidate has selected a log.
    Fetching,
    Primary,
}

/// The boot of its view's primary to which a voter has confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(u8)]
pub(super) enum ConfirmedBoot {
    #[default]
    None,
    Current,
    Earlier,
}

/// A vote that the primary of its view may count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Vote {
    pub(super) is_present: bool,
    pub(super) head: Viewstamp,
    pub(super) is_unverified: bool,
    /// Whether the boot that voted is still running.
    pub(super) is_current_boot: bool,
}

/// The messages between one replica and the primary of one view. They survive the replica's faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ViewMessages {
    /// Whether the replica is the primary of the view. Decided when it first acts as such.
    pub(super) is_primary: bool,
    /// The highest `PrepareOk`, if it is above the view's commit.
    pub(super) acknowledged_op: u8,
    /// Whether it confirmed the view to a read that began after a later view had committed.
    pub(super) has_confirmed_stale_read: bool,
    /// Whether it answered in the view after a later one had started. Coarse checks only.
    pub(super) has_answered: bool,
    pub(super) vote: Vote,
}

/// What is lost when a replica leaves its view or restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ViewProgress {
    pub(super) phase: Phase,
    pub(super) confirmed_boot: ConfirmedBoot,
    /// Whether a `ConfirmVote` with the candidate's current nonce names this boot.
    pub(super) is_asked: bool,
    /// Whether `StartView` lists this boot, which is not yet verified.
    pub(super) is_listed: bool,
    /// The selected log, while the phase is `Fetching`.
    pub(super) selected_log: Viewstamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ReplicaState {
    /// The synced view.
    pub(super) view: u8,
    /// The synced log.
    pub(super) log: Viewstamp,
    pub(super) recovery_state: RecoveryState,
    /// Whether the disk was rolled back and the replica has not been verified since. Only the fault
    /// model reads this.
    pub(super) is_rolled_back: bool,
    /// Zero. States are hashed and sorted as bytes, so they may have no padding.
    reserved: u8,
    pub(super) progress: ViewProgress,
    pub(super) messages: PerView<ViewMessages>,
    /// The lowest `head_op` with which each view's primary has answered this boot's probe, or 0.
    pub(super) primary_head_ops: PerView<u8>,
    /// The replicas that have answered this boot's probe in each view. It is the last field because
    /// it alone refers to other replicas, and so cannot be part of the sort key.
    pub(super) responders: PerView<ReplicaMask>,
}

impl ReplicaState {
    pub(super) fn is_verified(&self) -> bool {
        self.recovery_state == RecoveryState::Verified
    }

    pub(super) fn enter_view(&mut self, view: u8, phase: Phase) {
        self.view = view;
        self.progress = ViewProgress { phase, ..ViewProgress::default() };
    }

    /// Syncs `log` in `view`. A voter does so only after `StartView`, which ends its vote.
    pub(super) fn store_log(&mut self, view: u8, log: Viewstamp) {
        self.log = log;
        if view > self.view || self.progress.phase == Phase::Voter {
            let is_listed = view == self.view && self.progress.is_listed;
            self.enter_view(view, Phase::Follower);
            self.progress.is_listed = is_listed;
        }
    }

    fn get_sort_key(&self) -> &[u8] {
        &self.as_bytes()[..offset_of!(Self, responders)]
    }
}

/// A state of the modelled cluster.
#[derive(Clone, Debug)]
pub(super) struct State {
    pub(super) replicas: Vec<ReplicaState>,
    pub(super) tree: LogTree,
    /// Stays 0 if faults are unlimited.
    pub(super) fault_count: u8,
    pub(super) has_view_started_twice: bool,
    /// The name of each replica in a printed schedule. Not part of the state's identity.
    pub(super) names: [u8; MAX_VOTER_COUNT],
}

impl State {
    /// Returns a cluster that has just been created.
    pub(super) fn new(replica_count: usize, recovery_state: RecoveryState) -> Self {
        let replica = ReplicaState {
            view: 0,
            log: Viewstamp::default(),
            recovery_state,
            is_rolled_back: false,
            reserved: 0,
            progress: ViewProgress::default(),
            messages: PerView::default(),
            primary_head_ops: PerView::default(),
            responders: PerView::default(),
        };
        Self {
            replicas: vec![replica; replica_count],
            tree: LogTree::default(),
            fault_count: 0,
            has_view_started_twice: false,
            names: *b"ABCDEFGHI",
        }
    }

    pub(super) fn select_replicas(&self, predicate: impl Fn(&ReplicaState) -> bool) -> ReplicaMask {
        let replicas = self.replicas.iter().enumerate();
        replicas.fold(0, |mask, (index, replica)| mask | u16::from(predicate(replica)) << index)
    }

    /// Returns the replica that started `view`, if it is still that view's primary.
    pub(super) fn find_active_primary(&self, view: u8) -> Option<&ReplicaState> {
        (self.replicas.iter())
            .find(|replica| replica.view == view && replica.progress.phase == Phase::Primary)
    }

    /// Sorts the replicas. The result is a renaming of this state, so the reduction is sound even
    /// where ties leave two equivalent states distinct.
    pub(super) fn sort_replicas(&mut self) {
        let mut order: [usize; MAX_VOTER_COUNT] = std::array::from_fn(|index| index);
        let order = &mut order[..self.replicas.len()];
        order.sort_by_key(|&index| self.replicas[index].get_sort_key());
        if order.is_sorted() {
            return;
        }
        let rename_members = |mask: ReplicaMask| match mask {
            0 | COMPLETE_QUORUM => mask,
            _ => order.iter().rfold(0, |renamed, &index| renamed << 1 | mask >> index & 1),
        };
        let rename_replica = |&index: &usize| {
            let replica = self.replicas[index];
            let responders = PerView(replica.responders.0.map(rename_members));
            ReplicaState { responders, ..replica }
        };
        self.replicas = order.iter().map(rename_replica).collect();
        let names = self.names;
        for (name, &index) in self.names.iter_mut().zip(order.iter()) {
            *name = names[index];
        }
    }

    /// Returns the replicas that can be swapped with their predecessor without changing the state.
    /// Their steps lead to renamings of the states that the predecessor's steps lead to.
    pub(super) fn find_duplicates(&self) -> ReplicaMask {
        let masks = self.replicas.iter().flat_map(|replica| replica.responders.0);
        let distinguished = masks.fold(0, |distinguished, mask| distinguished | mask ^ mask << 1);
        let equal = (1..self.replicas.len()).fold(0, |equal, index| {
            let is_equal = self.replicas[index].as_bytes() == self.replicas[index - 1].as_bytes();
            equal | u16::from(is_equal) << index
        });
        equal & !distinguished
    }

    fn get_identity(&self) -> (&[u8], &[u8], u8, bool) {
        let Self { replicas, tree, fault_count, has_view_started_twice, names: _ } = self;
        (replicas.as_bytes(), tree.as_bytes(), *fault_count, *has_view_started_twice)
    }
}

implement_identity!(State);

impl fmt::Display for State {
    /// Writes each replica's view, log and recovery state, and the highest commit of each view.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut replicas: Vec<_> = self.names.iter().zip(&self.replicas).collect();
        replicas.sort_by_key(|&(&name, _)| name);
        for (&name, ReplicaState { view, log, recovery_state, .. }) in replicas {
            let recovery_state = match recovery_state {
                RecoveryState::Verified => 'V',
                RecoveryState::Unverified => 'U',
                RecoveryState::Trusted | RecoveryState::Resumed => 'T',
                RecoveryState::Empty => 'E',
            };
            write!(formatter, "{}:v{view},{log},{recovery_state} ", char::from(name))?;
        }
        write!(formatter, "committed:")?;
        self.tree.iter_commits().try_for_each(|(_, entry)| write!(formatter, " {entry}"))
    }
}
