//! Every entry that has ever been assigned, as a tree.
//!
//! A view starts at most once (a checked property) and its primary assigns each op once, so a
//! viewstamp identifies an entry and everything before it. A log is therefore just its head, and the
//! tree stands for every `StartView` and `Prepare` that was ever sent.

use std::fmt;
use std::ops::{Index, IndexMut};

use zerocopy::{Immutable, IntoBytes};

use super::state::MAX_VIEW;

/// An entry, or the log that ends with it. The default value is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Viewstamp {
    pub(super) view: u8,
    pub(super) op: u8,
}

impl fmt::Display for Viewstamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.view, self.op)
    }
}

/// One value for each of the views 1 to [`MAX_VIEW`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(transparent)]
pub(super) struct PerView<T>(pub(super) [T; MAX_VIEW as usize]);

impl<T> Index<u8> for PerView<T> {
    type Output = T;
    fn index(&self, view: u8) -> &T {
        &self.0[usize::from(view) - 1]
    }
}

impl<T> IndexMut<u8> for PerView<T> {
    fn index_mut(&mut self, view: u8) -> &mut T {
        &mut self.0[usize::from(view) - 1]
    }
}

/// The entries of one view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct ViewLog {
    /// The head of the selected log. The view's `ViewStart` follows it.
    pub(super) parent: Viewstamp,
    /// The highest op that the primary has assigned, or 0 if the view has not started.
    pub(super) head_op: u8,
    /// The highest op that the primary has committed by counting, or 0.
    pub(super) commit_op: u8,
}

impl ViewLog {
    pub(super) fn has_started(&self) -> bool {
        self.head_op != 0
    }

    pub(super) fn get_start_op(&self) -> u8 {
        self.parent.op + 1
    }
}

pub(super) type LogTree = PerView<ViewLog>;

impl LogTree {
    pub(super) fn iter_started_views(&self) -> impl Iterator<Item = u8> {
        (1..=MAX_VIEW).filter(|&view| self[view].has_started())
    }

    /// Returns the log of `view` as its primary last had it in memory.
    pub(super) fn get_head(&self, view: u8) -> Viewstamp {
        Viewstamp { view, op: self[view].head_op }
    }

    /// Iterates over every log that a disk can hold, the empty one included.
    pub(super) fn iter_logs(&self) -> impl Iterator<Item = Viewstamp> {
        let entries = self.iter_started_views().flat_map(|view| {
            (self[view].get_start_op()..=self[view].head_op).map(move |op| Viewstamp { view, op })
        });
        std::iter::once(Viewstamp::default()).chain(entries)
    }

    /// Iterates over the views that have committed an entry, each with its highest such entry.
    pub(super) fn iter_commits(&self) -> impl Iterator<Item = (u8, Viewstamp)> {
        (1..=MAX_VIEW)
            .filter(|&view| self[view].commit_op != 0)
            .map(|view| (view, self.get_prefix(self.get_head(view), self[view].commit_op)))
    }

    pub(super) fn count_requests(&self) -> u8 {
        self.iter_started_views().map(|view| self[view].head_op - self[view].get_start_op()).sum()
    }

    /// Returns `log` without its entries after `op`.
    pub(super) fn get_prefix(&self, mut log: Viewstamp, op: u8) -> Viewstamp {
        while log.op > op {
            let parent = self[log.view].parent;
            log = if op > parent.op { Viewstamp { view: log.view, op } } else { parent };
        }
        log
    }

    pub(super) fn contains(&self, log: Viewstamp, entry: Viewstamp) -> bool {
        self.get_prefix(log, entry.op) == entry
    }

    /// Returns the last op at which two logs are equal.
    pub(super) fn find_matched_op(&self, log: Viewstamp, other: Viewstamp) -> u8 {
        (1..=log.op.min(other.op))
            .rfind(|&op| self.get_prefix(log, op) == self.get_prefix(other, op))
            .unwrap_or(0)
    }
}
