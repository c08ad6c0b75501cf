//! Finds a group again when the members that its client knows have all left it.
//!
//! A route may be older than the client's membership, so it only adds replicas to dial, and only for a while. The
//! first of them that connects announces the group's membership, which is authoritative.

use std::sync::Arc;
use std::time::Duration;

use vsrlog_format::quorum::Membership;
use vsrlog_format::route::{GroupRoute, RouteMember};
use vsrlog_format::types::Instant;

use super::{Driver, Link, State};
use crate::client::router::GroupLocator;

/// Calls that wait this long without any result may have only removed replicas to wait for.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between lookups doubles from the first to the second value, so that an outage does not overload the source.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(8);
/// The time for which the members of a route are dialed. It exceeds that of a handshake.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(4);

/// What the last lookup has changed.
#[derive(Default)]
pub(super) struct RouteState {
    /// While a route is dialed: the membership that it extends, and the end of that time.
    trial: Option<(Membership, Instant)>,
    /// The group's name, if the source has reported it as deleted and no replica has connected since.
    pub(super) deleted_name: Option<String>,
}

impl State {
    /// Returns whether every known member has refused the client or has not answered.
    fn has_lost_group(&self) -> bool {
        self.iter_peers()
            .all(|id| matches!(self.links[id.to_index()], Link::Down | Link::Incompatible(_)))
    }

    fn apply_route(&mut self, now: Instant, route: &GroupRoute) {
        let membership = self.core.get_membership().clone();
        let is_new = |member: &&RouteMember| {
            !self.is_connected(member.replica)
                && membership
                    .find_member(member.replica)
                    .and_then(RouteMember::from_member)
                    .as_ref()
                    != Some(member)
        };
        let names = route
            .members
            .iter()
            .filter(is_new)
            .map(|member| (member.replica, member.to_member_address()));
        self.peers.route_names = names.collect();
        self.route =
            RouteState { trial: Some((membership, now + ROUTE_TIMEOUT)), deleted_name: None };
        self.update_peers(now);
    }

    /// Stops dialing the last route once it has led to another membership, or has timed out.
    pub(super) fn expire_route(&mut self, now: Instant) {
        let has_ended = |(membership, deadline): &mut (Membership, Instant)| {
            now >= *deadline || membership != self.core.get_membership()
        };
        if self.route.trial.take_if(has_ended).is_some() {
            self.peers.route_names.clear();
            self.required = None;
        }
    }

    fn record_deletion(&mut self, now: Instant, name: &str) {
        // A source that was restored from a backup may lack a group that runs.
        if self.has_lost_group() {
            self.route.deleted_name = Some(name.to_owned());
            self.result_senders.keys().for_each(|&id| self.core.cancel(now, id));
        }
    }
}

impl Driver {
    pub(super) async fn follow_route(self: Arc<Self>, locator: Arc<GroupLocator>) {
        let follow = async {
            let (mut interval, mut was_lost) = (MIN_LOOKUP_INTERVAL, false);
            loop {
                let is_lost = self.wait_for_stall().await;
                if is_lost != std::mem::replace(&mut was_lost, is_lost) {
                    interval = MIN_LOOKUP_INTERVAL;
                }
                let route = locator.find_route().await;
                self.update_state(|state, now| match &route {
                    Ok(Some(route)) => state.apply_route(now, route),
                    Ok(None) => state.record_deletion(now, &locator.name),
                    Err(_) => {}
                });
                self.timer_signal.notify_one();
                self.link_signal.notify_waiters();
                let is_found = self.wait_for_next_lookup(interval, is_lost).await;
                interval = (2 * interval).min(MAX_LOOKUP_INTERVAL);
                was_lost &= !is_found;
            }
        };
        tokio::select! {
            () = follow => {}
            () = self.wait_until_stopped() => {}
        }
    }

    /// Returns true once the client has lost its group, and false once its calls have stalled.
    async fn wait_for_stall(&self) -> bool {
        let find_first_call = || self.lock_state().result_senders.keys().next().copied();
        let mut timer = tokio::time::interval(STALL_TIMEOUT);
        timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut first_call = None;
        loop {
            let link_change = self.link_signal.notified();
            if self.lock_state().has_lost_group() {
                return true;
            }
            tokio::select! {
                () = link_change => {}
                _ = timer.tick() => {
                    let previous_call = std::mem::replace(&mut first_call, find_first_call());
                    if first_call.is_some() && first_call == previous_call {
                        return false;
                    }
                }
            }
        }
    }

    /// Waits for `interval`. Returns true, and earlier, if the client `is_lost` and then connects, and likewise false if
    /// it is not and then loses its group.
    async fn wait_for_next_lookup(&self, interval: Duration, is_lost: bool) -> bool {
        let wait_for_change = async {
            loop {
                let link_change = self.link_signal.notified();
                let has_changed = match &*self.lock_state() {
                    state if is_lost => state.iter_peers().any(|id| state.is_connected(id)),
                    state => state.has_lost_group(),
                };
                if has_changed {
                    return;
                }
                link_change.await;
            }
        };
        tokio::time::timeout(interval, wait_for_change).await.is_ok() && is_lost
    }
}
