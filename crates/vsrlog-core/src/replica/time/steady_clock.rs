//! The steady clock: a replica's estimate of the true time, which no wall clock can move at once.
//!
//! It runs at the rate of the replica's monotonic clock, and is set in only four ways:
//!
//! 1. The first primary after a total outage starts it from a majority of the *start times*: the wall
//!    clocks without their forward jumps since the boot. While an unheard voter could still settle a
//!    disagreement, it is provisional, and rises to the start time that a majority has reached.
//! 2. A replica copies its peers' median if that is more reliable, or more wall clocks agree with it.
//! 3. A replica adopts an offset that a majority of the wall clocks has shown for `jump_delay`.
//! 4. An operator resets it.
//!
//! Times here are nanoseconds since the Unix epoch.

use std::time::Duration;

use vsrlog_format::message::SteadyState;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::Instant;

/// The clocks of one voter. A peer's are lower bounds, because its heartbeat took some time.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::replica) struct ClockReading {
    pub(in crate::replica) wall_ns: u64,
    /// The wall clock without its forward jumps since the boot.
    pub(in crate::replica) start_ns: u64,
    /// Zero if `steady_state` is unset.
    pub(in crate::replica) steady_ns: u64,
    pub(in crate::replica) steady_state: SteadyState,
    pub(in crate::replica) is_own: bool,
}

/// The readings of the voters that a replica hears, and what it needs to judge them.
#[derive(Clone, Debug)]
pub(in crate::replica) struct ClockSample {
    pub(in crate::replica) readings: [Option<ClockReading>; MAX_REPLICA_COUNT],
    pub(in crate::replica) own_wall_ns: u64,
    /// A time that the log proves to have passed, or zero.
    pub(in crate::replica) past_ns: u64,
    pub(in crate::replica) voter_count: usize,
    pub(in crate::replica) majority: usize,
    /// `majority`, or the number of heard voters if that is lower, but at least a majority of the
    /// voters that are not demoted.
    pub(in crate::replica) heard_majority: usize,
    /// The number of voters without which log time does not advance.
    pub(in crate::replica) quorum: usize,
    /// The largest difference between two clocks that agree.
    pub(in crate::replica) tolerance_ns: u64,
}

/// Up to [`MAX_REPLICA_COUNT`] times in ascending order.
struct SortedTimes([u64; MAX_REPLICA_COUNT], usize);

impl SortedTimes {
    fn new(times: impl Iterator<Item = u64>) -> Self {
        let mut sorted = Self([0; MAX_REPLICA_COUNT], 0);
        for time in times {
            sorted.0[sorted.1] = time;
            sorted.1 += 1;
        }
        sorted.0[..sorted.1].sort_unstable();
        sorted
    }

    /// Returns the highest time that `count` of the times reach.
    fn find_reached_by(&self, count: usize) -> Option<u64> {
        Some(self.0[self.1.checked_sub(count)?])
    }

    fn find_lower_median(&self) -> Option<u64> {
        self.find_reached_by(self.1 / 2 + 1)
    }

    /// Returns the time nearest to `time_ns` that `majority` of the times are neither ahead of nor behind.
    fn clamp_time(&self, time_ns: u64, majority: usize) -> Option<u64> {
        Some(time_ns.clamp(self.find_reached_by(majority)?, self.0[majority - 1]))
    }
}

impl ClockSample {
    fn iter_readings(&self) -> impl Iterator<Item = &ClockReading> {
        self.readings.iter().flatten()
    }

    fn count_readings(&self) -> usize {
        self.iter_readings().count()
    }

    /// Returns the highest time that one of the two clocks of each of `majority` voters has reached, or of
    /// `quorum` voters if a single one could otherwise hold log time back. Either clock counts for the same reason.
    pub(super) fn find_quorum_time(&self) -> Option<u64> {
        let times = self.iter_readings().map(|reading| reading.wall_ns.max(reading.steady_ns));
        let count = self.count_readings().saturating_sub(1).min(self.majority).max(self.quorum);
        SortedTimes::new(times).find_reached_by(count)
    }

    /// Returns the highest time that log time may reach: [`Self::find_quorum_time`], unless a majority
    /// of the wall clocks, or all that are heard, are behind it. Monotonic clocks alone never raise it.
    pub(super) fn find_supported_time(&self) -> Option<u64> {
        let walls = SortedTimes::new(self.iter_readings().map(|reading| reading.wall_ns));
        Some(self.find_quorum_time()?.min(walls.0[self.majority.min(walls.1) - 1]))
    }

    /// Returns the time nearest to `time_ns` that a majority of the wall clocks is neither ahead of
    /// nor behind. A clock is never left out for being implausible, or a wrong one could remain alone.
    pub(super) fn clamp_to_wall_clocks(&self, time_ns: u64) -> Option<u64> {
        let walls = SortedTimes::new(self.iter_readings().map(|reading| reading.wall_ns));
        walls.clamp_time(time_ns, self.majority)
    }

    /// Returns the time on which a majority of the wall clocks agrees.
    pub(super) fn find_agreed_wall_time(&self) -> Option<u64> {
        let time_ns = self.clamp_to_wall_clocks(0)?;
        let is_agreed = |&time_ns: &u64| {
            let is_near =
                |reading: &&ClockReading| reading.wall_ns.abs_diff(time_ns) <= self.tolerance_ns;
            self.iter_readings().filter(is_near).count() >= self.majority
        };
        [time_ns, self.clamp_to_wall_clocks(u64::MAX)?].into_iter().find(is_agreed)
    }

    /// Returns the median of the peers' steady clocks that are set.
    pub(super) fn find_peer_steady_time(&self) -> Option<u64> {
        let peers = self.iter_readings().filter(|reading| !reading.is_own && reading.steady_ns > 0);
        SortedTimes::new(peers.map(|reading| reading.steady_ns)).find_lower_median()
    }

    /// Returns the best state of the peers' steady clocks.
    pub(super) fn get_peer_state(&self) -> SteadyState {
        let peers = self.iter_readings().filter(|reading| !reading.is_own);
        peers.map(|reading| reading.steady_state).max().unwrap_or_default()
    }

    /// Returns the time to copy from the peers. A copy counts as this replica's vote, so it needs
    /// the support of a quorum or of the own wall clock, unless that clock is certainly wrong.
    /// A copy that falls short of the median for lack of that support is provisional.
    fn find_peer_time(&self) -> Option<(u64, SteadyState)> {
        let state = Some(self.get_peer_state()).filter(|&state| state != SteadyState::Unset)?;
        let peers =
            self.iter_readings().filter(|reading| !reading.is_own && reading.steady_state == state);
        let median_ns =
            SortedTimes::new(peers.map(|reading| reading.steady_ns)).find_lower_median()?;
        let supported_ns = self.own_wall_ns.max(self.find_quorum_time().unwrap_or(0));
        let time_ns =
            if self.own_wall_ns < self.past_ns { median_ns } else { median_ns.min(supported_ns) };
        let is_complete = median_ns - time_ns <= self.tolerance_ns;
        Some((time_ns, if is_complete { state } else { SteadyState::Provisional }))
    }

    /// Returns the time from which a primary without a steady clock starts one.
    pub(super) fn find_start_time(&self) -> Option<u64> {
        let peer_ns = self.find_peer_time().map(|(time_ns, _)| time_ns);
        peer_ns.or_else(|| self.clamp_to_start_times(self.past_ns))
    }

    fn clamp_to_start_times(&self, time_ns: u64) -> Option<u64> {
        // Voters that can start a view must be able to start a steady clock, but not to raise one.
        let is_unset =
            self.iter_readings().all(|reading| reading.steady_state == SteadyState::Unset);
        let majority = if is_unset { self.heard_majority } else { self.majority };
        SortedTimes::new(self.iter_readings().map(|reading| reading.start_ns))
            .clamp_time(time_ns, majority)
    }

    fn count_agreeing_wall_clocks(&self, time_ns: u64) -> usize {
        let readings = self
            .iter_readings()
            .filter(|reading| !reading.is_own || reading.wall_ns >= self.past_ns);
        readings.filter(|reading| reading.wall_ns.abs_diff(time_ns) <= self.tolerance_ns).count()
    }
}

/// An offset of the wall clocks from the steady clock.
#[derive(Clone, Copy, Debug)]
struct PendingJump {
    /// The offset nearest to zero since the jump. A further jump therefore waits for its own delay.
    min_offset_ns: i128,
    offset_ns: i128,
    /// The running time for which a majority has shown it.
    duration: Duration,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct SteadyClock {
    /// An elapsed time, and what the clock read then.
    origin: Option<(Instant, u64)>,
    state: SteadyState,
    pending_jump: Option<PendingJump>,
    /// The number of resets. A peer's clock counts only if it has had as many.
    reset_count: u32,
}

impl SteadyClock {
    pub(super) fn find_time(&self, now: Instant) -> Option<u64> {
        self.origin.map(|(origin, time_ns)| time_ns.saturating_add(now.0 - origin.0))
    }

    pub(super) fn get_state(&self) -> SteadyState {
        self.state
    }

    pub(super) fn set_time(&mut self, now: Instant, time_ns: u64, state: SteadyState) {
        (self.origin, self.state, self.pending_jump) = (Some((now, time_ns)), state, None);
    }

    pub(super) fn get_reset_count(&self) -> u32 {
        self.reset_count
    }

    /// Discards the time if `reset_count` is higher than any so far, and returns whether it is.
    pub(super) fn record_reset_count(&mut self, reset_count: u32) -> bool {
        let is_new = reset_count > self.reset_count;
        if is_new {
            *self = Self { reset_count, ..Self::default() };
        }
        is_new
    }

    /// Returns the offset of the wall clocks that is not adopted yet, and for how long it has lasted.
    pub(super) fn find_pending_jump(&self) -> Option<(i128, Duration)> {
        self.pending_jump.map(|jump| (jump.offset_ns, jump.duration))
    }

    /// Applies rule 1 at a primary whose clock is not confirmed.
    pub(super) fn start_from_wall_clocks(&mut self, now: Instant, sample: &ClockSample) {
        let (Some(reached_ns), Some(mut time_ns)) =
            (sample.clamp_to_start_times(0), self.find_time(now).or(sample.find_start_time()))
        else {
            return;
        };
        if self.state == SteadyState::Unset
            || reached_ns > time_ns.saturating_add(sample.tolerance_ns)
        {
            time_ns = time_ns.max(reached_ns);
            self.set_time(now, time_ns, SteadyState::Provisional);
        }
        if sample.count_agreeing_wall_clocks(time_ns) >= sample.majority
            || sample.count_readings() == sample.voter_count
        {
            self.state = SteadyState::Confirmed;
        }
    }

    /// Applies rule 2, and returns whether that replaced a time.
    pub(super) fn follow_peers(&mut self, now: Instant, sample: &ClockSample) -> bool {
        let (Some((peer_ns, peer_state)), own_ns) = (sample.find_peer_time(), self.find_time(now))
        else {
            return false;
        };
        let is_outvoted = own_ns.is_some_and(|own_ns| {
            own_ns.abs_diff(peer_ns) > sample.tolerance_ns
                && sample.count_agreeing_wall_clocks(peer_ns)
                    > sample.count_agreeing_wall_clocks(own_ns)
        });
        if is_outvoted || sample.get_peer_state() > self.state {
            // A peer's reading lacks its heartbeat's transit time, which restarts would accumulate.
            let is_wall_near = sample.own_wall_ns.abs_diff(peer_ns) <= sample.tolerance_ns;
            let time_ns = if is_wall_near { peer_ns.max(sample.own_wall_ns) } else { peer_ns };
            self.set_time(now, time_ns, peer_state);
        }
        is_outvoted
    }

    /// Applies rule 3 after `step` of running time, and returns whether it adopted a jump.
    pub(super) fn follow_wall_clocks(
        &mut self,
        now: Instant,
        sample: &ClockSample,
        step: Duration,
        jump_delay: Duration,
    ) -> bool {
        let Some(own_ns) = self.find_time(now) else { return false };
        let Some(wall_ns) = sample.clamp_to_wall_clocks(own_ns) else { return false };
        let offset_ns = i128::from(wall_ns) - i128::from(own_ns);
        let previous = self.pending_jump.take();
        if wall_ns.abs_diff(own_ns) <= sample.tolerance_ns {
            return false;
        }
        let mut jump =
            PendingJump { min_offset_ns: offset_ns, offset_ns, duration: Duration::ZERO };
        if let Some(previous) =
            previous.filter(|jump| jump.offset_ns.signum() == offset_ns.signum())
        {
            jump.min_offset_ns =
                std::cmp::min_by_key(previous.min_offset_ns, offset_ns, |offset_ns| {
                    offset_ns.abs()
                });
            jump.duration = previous.duration + step;
        }
        self.pending_jump = Some(jump);
        if jump.duration >= jump_delay {
            // The result lies between `own_ns` and `wall_ns`.
            self.set_time(now, (i128::from(own_ns) + jump.min_offset_ns) as u64, self.state);
        }
        self.pending_jump.is_none()
    }
}
