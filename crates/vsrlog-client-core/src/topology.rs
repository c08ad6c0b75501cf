//! What the clients of one location share: how far each replica is, and which ones the primary recommends.
//!
//! One client at a time runs a *probe round*: it connects to every replica and measures the round trips. So
//! ten thousand clients of one process make two handshakes each instead of six.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use vsrlog_format::message::EntryPoints;
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet, View};

/// The time for which a probe round keeps its connections. It spans two retry timeouts of the longest default.
pub(super) const PROBE_ROUND_DURATION: Duration = Duration::from_secs(3);
/// The time between regular probe rounds doubles up to this.
const MAX_PROBE_ROUND_INTERVAL: Duration = Duration::from_secs(600);
/// Round trips that differ by less than this, or than an eighth, count as equal.
const MIN_DISTANCE_MARGIN: Duration = Duration::from_micros(400);

/// What clients on one machine know of the replicas. Clones share it, and their users must share a clock.
#[derive(Clone, Debug, Default)]
pub struct Topology(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The lowest round trip to each replica, in the current period and in the one before. A period lasts
    /// for [`MAX_PROBE_ROUND_INTERVAL`], so that no overload makes another zone look nearer.
    round_trips: [[Option<Duration>; 2]; MAX_REPLICA_COUNT],
    /// When each replica last answered a probe with a link to a primary.
    response_times: [Option<Instant>; MAX_REPLICA_COUNT],
    view: View,
    entry_points: EntryPoints,
    surveyed_at: Option<Instant>,
    probe_round_interval: Duration,
    next_client_index: Option<usize>,
}

impl Topology {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns consecutive numbers from `first_index` of the first call on.
    pub(super) fn allocate_client_index(&self, first_index: usize) -> usize {
        let mut state = self.lock_state();
        let index = state.next_client_index.unwrap_or(first_index);
        state.next_client_index = Some(index + 1);
        index
    }

    /// Returns whether the caller is to begin a probe round. One that `is_urgent` looks for a usable
    /// replica, measures nothing, and waits only for the last one to end.
    pub(super) fn try_begin_probe_round(&self, now: Instant, is_urgent: bool) -> bool {
        let state = &mut *self.lock_state();
        let interval = if is_urgent { PROBE_ROUND_DURATION } else { state.probe_round_interval };
        if state.surveyed_at.is_some_and(|time| now - time < interval) {
            return false;
        }
        state.surveyed_at = Some(now);
        if is_urgent {
            // The set may be of a view that no reachable replica has.
            (state.view, state.entry_points.version) = Default::default();
        } else {
            state.probe_round_interval =
                (interval * 2).clamp(PROBE_ROUND_DURATION * 2, MAX_PROBE_ROUND_INTERVAL);
            if interval == MAX_PROBE_ROUND_INTERVAL {
                for [last, previous] in &mut state.round_trips {
                    *previous = last.take().or(*previous);
                }
            }
        }
        true
    }

    pub(super) fn record_round_trip(&self, replica: ReplicaId, sample: Duration) {
        let last = &mut self.lock_state().round_trips[replica.to_index()][0];
        *last = Some(last.map_or(sample, |duration| duration.min(sample)));
    }

    pub(super) fn record_response(&self, replica: ReplicaId, now: Instant) {
        self.lock_state().response_times[replica.to_index()] = Some(now);
    }

    /// Returns the members that have answered any client within the duration of a probe round.
    pub(super) fn get_responsive_replicas(
        &self,
        membership: &Membership,
        now: Instant,
    ) -> ReplicaSet {
        let times = self.lock_state().response_times;
        let is_responsive = |replica: &ReplicaId| {
            times[replica.to_index()].is_some_and(|time| now < time + PROBE_ROUND_DURATION)
        };
        membership.iter_replicas().filter(is_responsive).collect()
    }

    pub(super) fn record_entry_points(&self, view: View, entry_points: EntryPoints) {
        let mut state = self.lock_state();
        if (view, entry_points.version) > (state.view, state.entry_points.version) {
            (state.view, state.entry_points) = (view, entry_points);
        }
    }

    /// Returns the recommended members, or all of them if none is.
    pub(super) fn get_entry_points(&self, membership: &Membership) -> ReplicaSet {
        let replicas = self.lock_state().entry_points.replicas;
        let members: ReplicaSet = membership.iter_replicas().collect();
        if replicas.0 & members.0 == 0 { members } else { ReplicaSet(replicas.0 & members.0) }
    }

    /// Returns those of `candidates` whose zones are nearest. Queues only lengthen a sample, so the lowest
    /// one of a zone stands for all of its replicas.
    pub(super) fn filter_nearest(
        &self,
        membership: &Membership,
        candidates: ReplicaSet,
    ) -> ReplicaSet {
        let round_trips = self.lock_state().round_trips;
        let compute_distance = |replica| {
            let is_in_zone =
                |&other: &ReplicaId| membership.find_zone(other) == membership.find_zone(replica);
            let samples = membership
                .iter_replicas()
                .filter(is_in_zone)
                .map(|replica| round_trips[replica.to_index()]);
            samples.flatten().flatten().min().unwrap_or(Duration::MAX)
        };
        let min_distance = candidates.iter().map(compute_distance).min().unwrap_or_default();
        let max_distance = min_distance.saturating_add(MIN_DISTANCE_MARGIN.max(min_distance / 8));
        candidates.iter().filter(|&replica| compute_distance(replica) <= max_distance).collect()
    }
}
