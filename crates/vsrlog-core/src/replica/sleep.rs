//! Lets the replicas of an idle group sleep between two rounds of heartbeats.
//!
//! A *sleep* postpones a tick, and is no running time, so no timeout expires in it. A replica sleeps only directly after a
//! *round*, in which it and each peer that it hears have sent a heartbeat without news. Any event ends the sleep, and the
//! overdue tick then begins the next round, which wakes the peers. So the replica with the shortest sleep sets the pace, and
//! one that does not sleep sees its peers' heartbeats at the usual rate. Nothing here affects safety: to the protocol, a sleep is
//! a pause of the process. See `journal/sleeping-groups.md`.

use std::ops::Range;
use std::time::Duration;

use vsrlog_format::message::Heartbeat;
use vsrlog_format::types::Instant;

use crate::config::ProtocolConfig;
use crate::replica::Replica;
use crate::replica::context::create_context;

/// The longest sleep, in suspicion timeouts. With the tick that it postpones, it is shorter than the health timeout.
const MAX_SLEEP_TIMEOUTS: u32 = 4;
/// The heartbeats of a round arrive within the idle interval divided by this. That leaves a sleeping replica time to
/// answer a peer that is awake, before that peer finds it overdue.
const ROUND_DIVISOR: u32 = 6;
/// A replica stays awake from this many sleeps before a timer of the state machine.
const TIMER_LEAD_SLEEPS: u32 = 2;

impl ProtocolConfig {
    pub(crate) fn get_max_sleep_time(&self) -> Duration {
        Duration::from_millis(self.suspicion_timeout_ms) * MAX_SLEEP_TIMEOUTS
    }
}

impl Replica {
    /// Returns whether [`Replica::get_next_deadline`] ends a sleep.
    pub fn is_sleeping(&self) -> bool {
        self.find_sleep_period().is_some()
    }

    /// Returns the machine times from that of the next tick until the one to which it is postponed.
    pub(super) fn find_sleep_period(&self) -> Option<Range<Instant>> {
        let tick_at = self.ticks.find_postponed_time().filter(|_| self.config.sleeps_when_idle)?;
        let (announced_at, now) = (self.heartbeats.find_announcement_time()?, self.get_now());
        let (idle_interval, max_sleep_time) =
            (self.peers.get_idle_interval(), self.config.get_max_sleep_time());
        let machine_time = self.clock.get_machine_time();
        let is_timer_near = self.state.get_apply_feed().find_pending_timer().is_some_and(|timer| {
            Duration::from_nanos(timer.due_time.0.saturating_sub(machine_time.wall.0))
                < max_sleep_time * TIMER_LEAD_SLEEPS
        });
        let can_sleep = self.is_round_complete(announced_at)
            // It must join the round that wakes it.
            && (now - announced_at) + (tick_at - machine_time.monotonic) >= idle_interval / 2
            && !is_timer_near
            && !self.queries.has_expired_polls(Instant(u64::MAX))
            && self.log_time.is_settled()
            && self.find_wait_reason().is_none();
        // Groups that became idle together would otherwise keep waking up together.
        let percent = fastrand::Rng::with_seed(tick_at.0 ^ self.boot_id.0).u32(75..=100);
        can_sleep.then(|| tick_at..tick_at + max_sleep_time * percent / 100)
    }

    /// Answers the `heartbeat` of an idle peer at once if this replica's last one is old, so that both are in one round.
    pub(super) fn join_round(&mut self, heartbeat: &Heartbeat) {
        let is_idle = self.config.sleeps_when_idle && !heartbeat.is_active && !heartbeat.is_urgent;
        let Some(announced_at) = self.heartbeats.find_announcement_time().filter(|_| is_idle)
        else {
            return;
        };
        if self.get_now() - announced_at >= self.peers.get_idle_interval() / 2 {
            self.heartbeats.request_round();
            if !self.actions.is_heartbeat_due() {
                self.run_tick(Duration::ZERO, Duration::ZERO);
            }
        } else if self.ticks.find_postponed_time().is_some() && self.is_round_complete(announced_at)
        {
            // The next tick was postponed only until a peer would be overdue.
            self.ticks.postpone_tick(
                &create_context!(self),
                &self.liveness,
                &self.state,
                announced_at,
            );
        }
    }

    /// Returns whether each heard peer has sent a heartbeat that is not urgent at about the time `announced_at`.
    fn is_round_complete(&self, announced_at: Instant) -> bool {
        self.peers.get_heard().iter().all(|replica| {
            self.peers.find_last_heartbeat(replica).is_some_and(|(heartbeat, heard_at)| {
                let distance = heard_at.max(announced_at) - heard_at.min(announced_at);
                distance <= self.peers.get_idle_interval() / ROUND_DIVISOR && !heartbeat.is_urgent
            })
        })
    }
}
