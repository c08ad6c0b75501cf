//! Reachability: the situations that a check must reach for its result to mean anything.
//!
//! These are not `sometimes` properties of `stateright`, which see only states. Several events leave
//! no trace in the state: a replica that restarts and recovers returns to a state already visited.

use std::sync::atomic::{AtomicU32, Ordering};

use clap::ValueEnum;

/// A situation that occurs during a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Event {
    /// A request committed in the highest view of the bounds.
    CommittedRequestInLastView,
    /// A view committed an entry although a later view had started.
    CommittedAfterLaterViewStarted,
    /// A replica replaced a divergent suffix.
    TruncatedLog,
    /// A rollback removed a committed entry from a disk.
    RolledBackCommittedEntry,
    /// A restarted replica became verified through recovery.
    RecoveredRestartedReplica,
    /// A rolled-back replica became verified through recovery.
    RecoveredRolledBackReplica,
    /// An empty replica became verified through recovery.
    RecoveredEmptyReplica,
    /// A restarted replica became verified through a view change.
    VerifiedVoter,
    /// A rolled-back replica became verified through a view change.
    VerifiedRolledBackVoter,
    /// A primary began a read round after a later view had committed.
    ReadAtReplacedPrimary,
    /// A view started with the vote of a boot that had ended. Stepwise checks only.
    CountedVoteOfEarlierBoot,
    /// A candidate abandoned its selected log. Stepwise checks only.
    SelectedAgain,
}

#[derive(Debug, Default)]
pub(super) struct Coverage {
    reached_events: AtomicU32,
}

impl Coverage {
    fn has_reached(&self, event: Event) -> bool {
        self.reached_events.load(Ordering::Relaxed) >> event as u32 & 1 == 1
    }

    pub(super) fn record_event(&self, event: Event) {
        // Loading first keeps the cache line shared among the checker's threads.
        if !self.has_reached(event) {
            self.reached_events.fetch_or(1 << event as u32, Ordering::Relaxed);
        }
    }

    pub(super) fn list_unreached_events(&self) -> Vec<Event> {
        Event::value_variants().iter().copied().filter(|&event| !self.has_reached(event)).collect()
    }
}
