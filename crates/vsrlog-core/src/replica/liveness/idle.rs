//! Lets an idle replica skip the ticks between two heartbeats, which would be a third of its wake-ups.
//!
//! A replica is idle once its heartbeats have had no news for as long as they stay urgent after a loss. Its next
//! tick is then the first at which a heartbeat or a health probe is due, or a peer is overdue. Any other timer was
//! started by an action, after which ticks are regular for an idle interval, and later at most
//! [`MAX_STEP_INTERVALS`] apart. See `journal/event-loop.md`.

use std::time::Duration;

use crate::message::{Message, Payload};
use crate::replica::context::create_context;
use crate::replica::time::clock::MAX_STEP_INTERVALS;
use crate::replica::{Action, Replica};
use crate::types::Instant;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct IdleState {
    /// The running time until which ticks are regular.
    busy_until: Instant,
    /// The machine times from which the next tick may run, and at which it must. A peer's heartbeat between
    /// them starts it, so the heartbeats of all replicas fall into rounds that share wake-ups.
    next_tick: Option<(Instant, Instant)>,
}

impl Replica {
    /// Returns the machine times from which the next tick may run, and at which it must.
    pub(in crate::replica) fn get_tick_times(&self) -> (Instant, Instant) {
        self.idle.next_tick.unwrap_or((self.next_tick_at, self.next_tick_at))
    }

    /// Makes ticks regular until the running time `end` at least.
    pub(super) fn require_ticks_until(&mut self, end: Instant) {
        self.idle = IdleState { busy_until: self.idle.busy_until.max(end), next_tick: None };
    }

    pub(in crate::replica) fn record_action(&mut self, action: &Action) {
        if !matches!(
            action,
            Action::SendToReplica(_, Message { payload: Payload::Heartbeat(_), .. })
        ) {
            self.require_ticks_until(self.get_now() + self.peers.get_idle_interval());
        }
    }

    /// Cancels the postponement of the tick that has begun.
    pub(in crate::replica) fn begin_tick(&mut self) {
        self.idle.next_tick = None;
    }

    /// Postpones the next tick after one without news. The last heartbeats left at `announced_at`.
    pub(super) fn postpone_tick(&mut self, announced_at: Instant) {
        let (now, machine_time) = (self.get_now(), self.clock.get_machine_time().monotonic);
        // It has the jitter of the tick.
        let interval = self.next_tick_at - machine_time;
        let limit = [self.peers.find_time_to_overdue(now), self.find_time_to_suspicion()]
            .into_iter()
            .flatten()
            .fold(
                self.health
                    .compute_time_to_probe(
                        &create_context!(self),
                        self.state.get_apply_feed().get_applied_op(),
                    )
                    .min(interval * MAX_STEP_INTERVALS),
                Duration::min,
            );
        if now < self.idle.busy_until || limit <= interval {
            return;
        }
        let latest = (announced_at + self.peers.get_idle_interval()) - now;
        let [earliest, latest] = [latest.saturating_sub(interval / 3), latest]
            .map(|time| machine_time + time.min(limit));
        self.idle.next_tick = Some((earliest, latest)).filter(|_| latest > self.next_tick_at);
    }
}
