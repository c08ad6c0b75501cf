//! Whether this replica's link or process delays messages far more than those of its peers do.
//!
//! Each replica announces two round trips to its nearest replication quorum: the minimum, and the recent 90th
//! percentile. One slow peer affects neither. A heartbeat that waits for a paused process counts like one that a link
//! has delayed. The *excess* of a replica is its percentile above the lowest minimum of its zone, so a distant zone has
//! none, and a constant delay of one machine has.
//!
//! A replica is *degraded* once its excess has been far above the median of the others for a few seconds. It is then
//! no entry point, and no primary. Heartbeats keep measuring it, so it returns only when the delay has ended.
//!
//! A replica is also degraded after a second in which it is *starved* of processor time. That is no effect of its role, so
//! it counts under overload too. Nothing here affects safety.

use std::time::Duration;

use vsrlog_format::message::QuorumRoundTrips;
use vsrlog_format::types::{Instant, ReplicaId};

use crate::replica::context::StepContext;

/// An excess is tolerated up to this, plus twice the median excess, plus half of the zone's minimum.
const MIN_EXCESS_US: u32 = 5_000;
/// A replica is degraded when its score reaches this many `handover_interval_ms`, and until the score is zero again.
const DEGRADED_SCORE_INTERVALS: u32 = 3;
const EVALUATIONS_PER_INTERVAL: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Degradation {
    round_trips: QuorumRoundTrips,
    /// The time with too much excess, minus the time without.
    score: Duration,
    is_degraded: bool,
    pub(super) is_starved: bool,
    evaluated_at: Instant,
}

impl Degradation {
    pub(super) fn get_round_trips(&self) -> QuorumRoundTrips {
        self.round_trips
    }

    pub(super) fn is_degraded(&self) -> bool {
        self.is_degraded
    }

    pub(super) fn update_score(&mut self, context: &StepContext) {
        let (elapsed, interval) =
            (context.get_now() - self.evaluated_at, context.get_handover_interval());
        if elapsed < interval / EVALUATIONS_PER_INTERVAL {
            return;
        }
        self.evaluated_at = context.get_now();
        let membership = context.consensus.get_membership();
        // A standby is no part of its own quorum. Otherwise that could lie within its zone, and lower the zone's minimum.
        let is_voter = membership.get_voters().contains(context.id);
        let peer_count = membership.get_replication_quorum() - usize::from(is_voter);
        self.round_trips = context.peers.compute_quorum_round_trips(peer_count);
        let max_score = interval * DEGRADED_SCORE_INTERVALS;
        // The queues of an overloaded primary would move to its successor. Its entries take far longer than heartbeats.
        let max_delay =
            context.peers.get_timeout() + Duration::from_micros(self.round_trips.p90_us.into()) * 2;
        let is_overloaded = context.consensus.is_primary()
            && (context.are_links_saturated(max_delay)
                || context.peers.iter_linked().any(|(_, heartbeat)| heartbeat.is_backlogged));
        self.score = match !is_overloaded && self.has_excess(context) {
            _ if self.is_starved => {
                (self.score + elapsed * DEGRADED_SCORE_INTERVALS).min(max_score)
            }
            true => (self.score + elapsed).min(max_score),
            false => self.score.saturating_sub(elapsed),
        };
        self.is_degraded = self.score == max_score || self.is_degraded && !self.score.is_zero();
    }

    fn has_excess(&self, context: &StepContext) -> bool {
        let membership = context.consensus.get_membership();
        let peers = (context.peers.iter_linked())
            .map(|(replica, heartbeat)| (replica, heartbeat.round_trips))
            .filter(|(_, round_trips)| round_trips.is_known());
        let find_zone_minimum_us = |replica: ReplicaId| {
            let members = peers.clone().chain([(context.id, self.round_trips)]);
            members
                .filter(|&(other, _)| membership.find_zone(other) == membership.find_zone(replica))
                .map(|(_, round_trips)| round_trips.min_us)
                .fold(u32::MAX, u32::min)
        };
        let compute_excess_us = |(replica, round_trips): (ReplicaId, QuorumRoundTrips)| {
            round_trips.p90_us.saturating_sub(find_zone_minimum_us(replica))
        };
        let mut excesses_us: Vec<u32> = peers.clone().map(compute_excess_us).collect();
        excesses_us.sort_unstable();
        self.round_trips.is_known()
            && excesses_us.get(excesses_us.len() / 2).is_some_and(|median_us| {
                let margin_us = MIN_EXCESS_US + find_zone_minimum_us(context.id) / 2;
                compute_excess_us((context.id, self.round_trips))
                    > median_us.saturating_mul(2).saturating_add(margin_us)
            })
    }
}
