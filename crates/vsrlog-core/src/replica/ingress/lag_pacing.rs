//! Slows admission before healthy members fall out of the retained log.
//!
//! A member *lags* if what it has stored and applied is a checkpoint interval behind the primary's log. Once per
//! period, the primary compares the rate of each such member with the *reference rate*, which is the highest recent
//! rate of its log without pacing. It then admits a little less than one member's rate, so that this member gains:
//!
//! - If members of several failure domains lag, the quorum is faster than the cluster. The second slowest domain
//!   then sets the rate, provided that it has half of the reference rate.
//! - A single domain never sets the rate. It gets a tenth of the reference rate if that is enough for it to gain,
//!   and only from an overloaded cluster, whose clients wait anyway.
//!
//! A failure domain is a zone, or a replica if there is only one zone. Nothing here affects safety. See
//! `journal/catch-up.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use crate::replica::context::StepContext;
use crate::replica::ingress::entry_point::EntryPoint;

/// The share of a lagging member's rate that is admitted.
const ADMITTED_SHARE: f64 = 0.9;
/// A member with less than this share of the reference rate is faulty, and is ignored.
const MIN_HEALTHY_SHARE: f64 = 0.5;
/// The factor per period by which the reference rate forgets an earlier peak.
const REFERENCE_DECAY: f64 = 0.95;
/// A limit that no member needs rises by this factor per period, and ends at twice the reference rate. Otherwise the
/// clients' backlog would put the members behind again at once.
const LIMIT_GROWTH: f64 = 1.5;
/// The weight of the last period in a member's average rate.
const RATE_WEIGHT: f64 = 0.25;
/// Unused budget is kept for a period divided by this.
const BURSTS_PER_PERIOD: u32 = 16;
/// The number of recorded positions per checkpoint interval, and in total.
const POSITIONS_PER_INTERVAL: u64 = 256;
const MAX_POSITION_COUNT: usize = 64 * POSITIONS_PER_INTERVAL as usize;

#[derive(Clone, Copy, Debug)]
struct Member {
    id: ReplicaId,
    domain: usize,
    processed_op: OpNumber,
}

/// The average rate of a lagging member.
#[derive(Clone, Copy, Debug)]
struct MemberRate {
    domain: usize,
    bytes_per_s: f64,
}

/// A position is the size of the entries that this primary has appended up to an op.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct LagPacing {
    head_position: u64,
    positions: VecDeque<(OpNumber, u64)>,
    /// The start of the period, with the position of the head at that time.
    period_start: Option<(Instant, u64)>,
    /// The position at that time of each member that lagged then or under the current limit, and its average rate
    /// while it lagged.
    lagging_members: BTreeMap<ReplicaId, (u64, Option<f64>)>,
    reference_bytes_per_s: f64,
    /// Whether the primary or several other entry points had a backlog at the reference rate.
    is_overloaded: bool,
    limit_bytes_per_s: Option<f64>,
    /// When the entries so far have used up their budget.
    next_admission_at: Instant,
}

impl LagPacing {
    /// Returns the bytes that may be admitted at `now`. The last entry may exceed them.
    pub(super) fn get_admissible_bytes(&self, now: Instant) -> usize {
        self.limit_bytes_per_s.map_or(usize::MAX, |rate| {
            ((now - self.next_admission_at).as_secs_f64() * rate) as usize
        })
    }

    pub(super) fn record_entries(
        &mut self,
        last_op: OpNumber,
        bytes: usize,
        interval_bytes: usize,
    ) {
        self.head_position += bytes as u64;
        if let Some(rate) = self.limit_bytes_per_s {
            self.next_admission_at =
                self.next_admission_at + Duration::from_secs_f64(bytes as f64 / rate);
        }
        let spacing = interval_bytes as u64 / POSITIONS_PER_INTERVAL;
        if self.positions.back().is_none_or(|(_, last)| self.head_position - last >= spacing) {
            if self.positions.len() == MAX_POSITION_COUNT {
                self.positions.pop_front();
            }
            self.positions.push_back((last_op, self.head_position));
        }
    }

    /// Returns whether the period has ended. It also bounds the unused budget, and the wait after a request that is
    /// large for the rate, which would otherwise look like a stall of the primary.
    fn poll_period_end(&mut self, now: Instant, period: Duration) -> bool {
        let max_burst = period / BURSTS_PER_PERIOD;
        let earliest_at = Instant(now.0.saturating_sub(max_burst.as_nanos() as u64));
        self.next_admission_at = self.next_admission_at.clamp(earliest_at, now + max_burst);
        now - self.period_start.get_or_insert((now, self.head_position)).0 >= period
    }

    fn end_period(
        &mut self,
        now: Instant,
        members: &[Member],
        max_lag_bytes: u64,
        is_overloaded: bool,
    ) {
        let Some((started_at, start_position)) =
            self.period_start.replace((now, self.head_position))
        else {
            return;
        };
        let to_rate = |bytes: u64| bytes as f64 / (now - started_at).as_secs_f64();
        let log_rate = to_rate(self.head_position - start_position);
        if self.limit_bytes_per_s.is_none() {
            self.is_overloaded = is_overloaded;
            self.reference_bytes_per_s = log_rate.max(REFERENCE_DECAY * self.reference_bytes_per_s);
        }
        // With a short checkpoint interval, the entries in transit alone can exceed it.
        let min_position = start_position.min(self.head_position.saturating_sub(max_lag_bytes));
        // While admission is limited, a member that has lagged counts with half of that lag, or as soon as it is slower
        // than the log. Otherwise the limit would rise until the member has a rate again, and could end meanwhile.
        let min_known_position = min_position.midpoint(self.head_position);
        let min_progress = (ADMITTED_SHARE * (self.head_position - start_position) as f64) as u64;
        let (previous_samples, mut rates) = (std::mem::take(&mut self.lagging_members), Vec::new());
        for &Member { id, domain, processed_op } in members {
            let Some(position) = self.find_position(processed_op) else { continue };
            let previous_sample = previous_samples.get(&id).copied();
            let known_sample = previous_sample.filter(|_| self.limit_bytes_per_s.is_some());
            let required_position = known_sample.map_or(min_position, |(previous_position, _)| {
                min_known_position.max(previous_position + min_progress)
            });
            if position >= required_position {
                self.lagging_members.extend(known_sample.map(|(_, rate)| (id, (position, rate))));
                continue;
            }
            let mut average_rate = None;
            if let Some((previous_position, previous_rate)) = previous_sample {
                let rate = to_rate(position.saturating_sub(previous_position));
                let average =
                    previous_rate.map_or(rate, |average| average + RATE_WEIGHT * (rate - average));
                // A member that has stalled is faulty at once.
                rates.extend(
                    (rate > RATE_WEIGHT * average)
                        .then_some(MemberRate { domain, bytes_per_s: average }),
                );
                average_rate = Some(average);
            }
            self.lagging_members.insert(id, (position, average_rate));
        }
        let limit = compute_limit(rates, self.reference_bytes_per_s, self.is_overloaded);
        self.limit_bytes_per_s = match self
            .limit_bytes_per_s
            .map(|previous| LIMIT_GROWTH * previous)
        {
            None => limit.filter(|&limit| limit < log_rate),
            Some(raised) => limit.or((raised < 2.0 * self.reference_bytes_per_s).then_some(raised)),
        };
    }

    /// Returns the last recorded position up to `op`.
    fn find_position(&self, op: OpNumber) -> Option<u64> {
        let count = self.positions.partition_point(|&(last_op, _)| last_op <= op);
        Some(self.positions[count.checked_sub(1)?].1)
    }

    pub(super) fn advance_lag_pacing(&mut self, context: &StepContext, entry_point: &EntryPoint) {
        let (now, period) = (context.get_now(), context.config.get_health_timeout());
        if !self.poll_period_end(now, period) {
            return;
        }
        let peers = context.peers.iter_linked().filter(|(_, heartbeat)| heartbeat.is_backlogged);
        let is_overloaded = entry_point.is_backlogged(context) || peers.count() > 1;
        let members: Vec<Member> = (context.peers.iter_linked())
            .map(|(id, heartbeat)| Member {
                id,
                domain: get_failure_domain(context, id),
                processed_op: heartbeat.processed_op,
            })
            .collect();
        let max_lag_bytes = context.config.checkpoint_interval_bytes as u64;
        self.end_period(now, &members, max_lag_bytes, is_overloaded);
    }
}

/// Returns the rate to admit, given the `rates` of the lagging members.
fn compute_limit(mut rates: Vec<MemberRate>, reference: f64, is_overloaded: bool) -> Option<f64> {
    rates.retain(|rate| rate.bytes_per_s >= MIN_HEALTHY_SHARE * reference);
    rates.sort_by(|first, second| first.bytes_per_s.total_cmp(&second.bytes_per_s));
    let slowest_domain = rates.first()?.domain;
    let member_rate = match rates.iter().find(|rate| rate.domain != slowest_domain) {
        Some(second_slowest) => second_slowest.bytes_per_s,
        None => (rates.iter().map(|rate| rate.bytes_per_s))
            .find(|&rate| is_overloaded && rate > ADMITTED_SHARE * reference)?
            .max(reference),
    };
    Some(ADMITTED_SHARE * member_rate).filter(|&limit| limit < reference)
}

/// Returns the index of the first member in the failure domain of `replica`.
fn get_failure_domain(context: &StepContext, replica: ReplicaId) -> usize {
    let membership = context.consensus.get_membership();
    let is_in_zone = |id| membership.find_zone(id) == membership.find_zone(replica);
    let has_zones = !membership.iter_replicas().all(is_in_zone);
    membership.iter_replicas().find(|&id| has_zones && is_in_zone(id)).unwrap_or(replica).to_index()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_second_slowest_healthy_domain() {
        for (rates, is_overloaded, expected) in [
            (&[][..], true, None),
            (&[(0, 700), (0, 800)], true, None),
            (&[(0, 950)], false, None),
            (&[(0, 950)], true, Some(900)),
            (&[(0, 1100)], true, Some(990)),
            (&[(0, 1200)], true, None),
            (&[(1, 800), (0, 600), (0, 700)], false, Some(720)),
            (&[(0, 400), (1, 800)], true, None),
            (&[(0, 600), (1, 2000)], true, None),
        ] {
            let to_member_rate =
                |&(domain, rate): &(usize, u32)| MemberRate { domain, bytes_per_s: rate.into() };
            let limit =
                compute_limit(rates.iter().map(to_member_rate).collect(), 1000.0, is_overloaded);
            assert_eq!(limit.map(|limit| limit.round() as u32), expected, "{rates:?}");
        }
    }
}
