//! Which replica is the client's entry point, and which connections it keeps.
//!
//! The *plan* names a preferred replica, which is the nearest recommended one, and a spare in another zone.
//! The entry point is the best replica that is connected. So a client leaves a failed one at once, for its
//! spare, and makes new connections only at its next *review*. Reviews come at random times, which spreads the
//! handshakes of many clients.
//!
//! The replicas report most failures (see `replica::recommendation`). What only this client sees, such as a
//! broken link, is found by probes after a retry timeout. A client then leaves only for a replica that has
//! answered such a probe, so it stays where it is during an outage. A wrong choice costs only time.
//!
//! A client that has nothing in flight, and waits for credit at a backlogged entry point, moves to a replica that
//! has drained its own backlog. No uplink then idles at the end of an overload. The client returns afterwards.
//!
//! A client also stays connected to one standby of a far region, because a partitioned old site cannot report a failover.

use std::num::NonZero;
use std::time::Duration;

use vsrlog_format::message::{EntryPoints, Message, Payload, ViewNotification};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet, View};

use super::topology::{PROBE_ROUND_DURATION, Topology};

/// The longest time between two reviews of a client that makes calls.
const MAX_RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The consecutive probes of each replica in a probe round.
const PROBE_ROUND_PROBE_COUNT: u8 = 8;
/// A suspected replica is probed again after this long.
const SUSPICION_DURATION: Duration = Duration::from_secs(10);
/// An entry point that answers probes, but no request, is left after this many retry timeouts, unless it
/// reports a backlog.
const MAX_TIMEOUT_COUNT: u32 = 8;
/// A probe follows the requests on its connection, and gets one more timeout for every so many bytes of them.
const BYTES_PER_TIMEOUT: usize = 64 << 10;
/// Reports of silence that are less than this apart describe the same silence.
const MAX_SILENCE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The connection for a query or a copy stays for this long.
const QUERY_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(super) struct Router {
    membership: Membership,
    topology: Topology,
    /// Spreads the clients over replicas that are equally near.
    client_index: usize,
    rng: fastrand::Rng,
    /// The replica that the host knows to be nearest.
    nearest: Option<ReplicaId>,
    connected: ReplicaSet,
    /// Whether a connection or a dial has failed since the last one succeeded.
    has_failure: bool,
    entry_point: ReplicaId,
    preferred: ReplicaId,
    spare: Option<ReplicaId>,
    /// The standby of the far region that is probed at each review.
    far_contact: Option<ReplicaId>,
    recheck_at: Instant,
    /// The end of the client's probe round, and the answers that it awaits of each replica.
    probe_round: Option<(Instant, [u8; MAX_REPLICA_COUNT])>,
    /// The replicas that are due to be sent a probe.
    unprobed: ReplicaSet,
    /// The time of the last retry timeout, and the replicas that have since shown a link to a primary.
    responsive: (Instant, ReplicaSet),
    /// Whether the entry point's last notification reported a backlog.
    is_backlogged: bool,
    /// The replica that the client has left for lack of credit, until it reports no backlog.
    overloaded_replica: Option<ReplicaId>,
    /// By replica: the nonzero `session_timeout_ms` of its last notification.
    session_timeouts_ms: [Option<NonZero<u32>>; MAX_REPLICA_COUNT],
    /// The entry point that the transport last reported as silent, and the time of that report.
    last_silence: Option<(ReplicaId, Instant)>,
    suspected: ReplicaSet,
    suspected_until: Instant,
    /// The targets of queries and copies, since the start of the current period and in the one before.
    query_targets: (Instant, [ReplicaSet; 2]),
    /// The highest view that is known to have started, and its primary.
    primary: (View, ReplicaId),
    /// The highest view in which a registration or a request was answered.
    highest_replying_view: View,
}

impl Router {
    pub(super) fn new(membership: Membership, topology: Topology, mut rng: fastrand::Rng) -> Self {
        let primary = membership.get_primary(View(1));
        Self {
            client_index: topology.allocate_client_index(rng.u16(..).into()),
            membership,
            topology,
            rng,
            nearest: None,
            connected: ReplicaSet::default(),
            has_failure: false,
            entry_point: primary,
            preferred: primary,
            spare: None,
            far_contact: None,
            recheck_at: Instant(0),
            probe_round: None,
            unprobed: ReplicaSet::default(),
            responsive: Default::default(),
            is_backlogged: false,
            overloaded_replica: None,
            session_timeouts_ms: [None; MAX_REPLICA_COUNT],
            last_silence: None,
            suspected: ReplicaSet::default(),
            suspected_until: Instant(0),
            query_targets: Default::default(),
            primary: (View(0), primary),
            highest_replying_view: View(0),
        }
    }

    pub(super) fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Adopts `membership` unless a later one is known. The first one replaces the configured one.
    pub(super) fn learn_membership(&mut self, membership: Membership) {
        if membership.get_epoch() >= self.membership.get_epoch() && membership != self.membership {
            let lowest_view = membership.get_epoch().get_lowest_view();
            if lowest_view > self.membership.get_epoch().get_lowest_view() {
                // The old site's primary and entry points may still answer. Any report of the new site replaces these.
                let view = View(lowest_view.0 - 1);
                self.primary = self.primary.max((view, membership.get_primary(lowest_view)));
                let entry_points = EntryPoints { replicas: membership.get_voters(), version: 0 };
                self.topology.record_entry_points(view, entry_points);
            }
            self.membership = membership;
            self.probe_far_region();
            self.update_plan();
            self.select_entry_point(false);
        }
    }

    pub(super) fn get_view(&self) -> View {
        self.primary.0
    }

    pub(super) fn get_primary(&self) -> ReplicaId {
        self.primary.1
    }

    /// Returns the replicas to which a copy shortens the path of a large request, in the order of sending. The
    /// body must reach the primary and a second zone, so a client in the primary's zone also sends it to its spare.
    pub(super) fn list_copy_recipients(&self) -> Vec<ReplicaId> {
        let primary = self.get_primary();
        let is_remote = |&replica: &ReplicaId| {
            self.membership.find_zone(replica) != self.membership.find_zone(self.entry_point)
        };
        match self.spare.filter(is_remote) {
            _ if !self.membership.contains(primary) => Vec::new(),
            _ if is_remote(&primary) => vec![primary],
            Some(spare) if primary == self.entry_point => vec![spare],
            Some(spare) => vec![spare, primary],
            None => Vec::new(),
        }
    }

    pub(super) fn get_entry_point(&self) -> ReplicaId {
        self.entry_point
    }

    pub(super) fn get_recommended_replicas(&self) -> ReplicaSet {
        self.topology.get_entry_points(&self.membership)
    }

    pub(super) fn is_connected(&self, replica: ReplicaId) -> bool {
        self.connected.contains(replica) && self.membership.contains(replica)
    }

    /// Returns whether the entry point has shown a link to a primary since the last retry timeout, and has
    /// no backlog.
    pub(super) fn is_entry_point_keeping_up(&self) -> bool {
        self.responsive.1.contains(self.entry_point) && !self.is_backlogged
    }

    /// Returns the lowest of `timeout_ms` and the members' settings, which a restart may have lowered.
    pub(super) fn limit_session_timeout_ms(&self, timeout_ms: u64) -> u64 {
        let members = self.membership.iter_replicas();
        let settings = members.filter_map(|replica| self.session_timeouts_ms[replica.to_index()]);
        settings.map(|setting| setting.get().into()).fold(timeout_ms, u64::min)
    }

    /// A primary of such a view has been deposed, and may not even know the client's session.
    pub(super) fn is_stale(&self, view: View) -> bool {
        view < self.highest_replying_view
    }

    /// Handles the news that a replica in `view` knows the client's session. A higher view of an earlier answer may be
    /// one that a rollback of all disks has discarded.
    pub(super) fn record_session_view(&mut self, view: View) {
        self.highest_replying_view = view;
    }

    /// Returns the replicas to keep connected, or `None` for all that have an address.
    pub(super) fn find_required_replicas(&self) -> Option<ReplicaSet> {
        let is_searching = self.has_failure && !self.is_connected(self.entry_point);
        let [targets, previous_targets] = self.query_targets.1;
        let planned = [self.entry_point, self.preferred]
            .into_iter()
            .chain(self.spare)
            .chain(self.far_contact);
        (self.probe_round.is_none() && !is_searching)
            .then(|| ReplicaSet(planned.collect::<ReplicaSet>().0 | targets.0 | previous_targets.0))
    }

    pub(super) fn take_unprobed(&mut self) -> ReplicaSet {
        std::mem::take(&mut self.unprobed)
    }

    pub(super) fn record_query_target(&mut self, replica: ReplicaId) {
        self.query_targets.1[0].insert(replica);
    }

    pub(super) fn find_nearest_replica(&self) -> Option<ReplicaId> {
        self.nearest
    }

    pub(super) fn set_nearest_replica(&mut self, replica: Option<ReplicaId>) {
        self.nearest = replica;
        self.update_plan();
        self.select_entry_point(true);
    }

    /// Handles a new call, or a timer. A client that `is_idle` can move without resending anything.
    pub(super) fn handle_activity(&mut self, now: Instant, is_idle: bool) {
        let is_recheck_due = now >= self.recheck_at;
        if is_recheck_due {
            self.recheck_at = now + MAX_RECHECK_INTERVAL.mul_f64(self.rng.f64());
            self.recheck_connections(now);
        }
        let can_return = self.entry_point != self.preferred && self.is_connected(self.preferred);
        if is_recheck_due || is_idle && can_return {
            self.select_entry_point(true);
        }
    }

    fn recheck_connections(&mut self, now: Instant) {
        self.probe_round.take_if(|(ends_at, _)| now >= *ends_at);
        self.begin_probe_round(now, false);
        if now >= self.suspected_until {
            self.unprobed.0 |= self.suspected.0;
        }
        self.overloaded_replica.into_iter().for_each(|replica| self.unprobed.insert(replica));
        if now - self.query_targets.0 >= QUERY_CONNECTION_TIMEOUT {
            self.query_targets = (now, [ReplicaSet::default(), self.query_targets.1[0]]);
        }
        self.probe_far_region();
        self.update_plan();
    }

    /// Probes the far contact if that is connected, and otherwise chooses another one.
    fn probe_far_region(&mut self) {
        let standbys =
            self.membership.find_far_region().map(|region| region.replicas).unwrap_or_default();
        match self.far_contact.filter(|&id| standbys.contains(id) && self.is_connected(id)) {
            Some(contact) => self.unprobed.insert(contact),
            None if standbys == ReplicaSet(0) => self.far_contact = None,
            None => {
                self.far_contact = standbys.iter().nth(self.rng.usize(..standbys.count_replicas()))
            }
        }
    }

    pub(super) fn begin_probe_round(&mut self, now: Instant, is_urgent: bool) {
        if self.topology.try_begin_probe_round(now, is_urgent) {
            let probe_count = if is_urgent { 0 } else { PROBE_ROUND_PROBE_COUNT };
            self.probe_round = Some((now + PROBE_ROUND_DURATION, [probe_count; MAX_REPLICA_COUNT]));
            self.unprobed = self.connected;
            if is_urgent {
                self.primary.0 = self.highest_replying_view;
            }
        } else if is_urgent {
            self.dial_responsive_replica(now);
        }
    }

    /// Dials one of the replicas that answer the other clients, unless this one is connected to any of them.
    fn dial_responsive_replica(&mut self, now: Instant) {
        let responsive = self.topology.get_responsive_replicas(&self.membership, now);
        if responsive.0 & self.connected.0 == 0
            && let Some(replica) = self.choose_replica(responsive, 1)
        {
            self.record_query_target(replica);
        }
    }

    pub(super) fn handle_connection(&mut self, replica: ReplicaId, is_connected: bool) {
        self.connected.remove(replica);
        self.has_failure = !is_connected;
        if is_connected {
            self.connected.insert(replica);
            self.suspected.remove(replica);
            self.unprobed.insert(replica);
        }
        self.select_entry_point(false);
    }

    /// Records the end of a connection that was not required.
    pub(super) fn handle_released(&mut self, replica: ReplicaId) {
        self.connected.remove(replica);
    }

    /// Handles the `timeout_count`th consecutive retry timeout. The last one has sent probes.
    pub(super) fn handle_timeout(
        &mut self,
        now: Instant,
        timeout_count: u32,
        in_flight_bytes: usize,
        is_rejected: bool,
    ) {
        let (_, mut responsive) =
            std::mem::replace(&mut self.responsive, (now, Default::default()));
        let probe_timeout_count = (1 + in_flight_bytes / BYTES_PER_TIMEOUT) as u32;
        let is_silent =
            !responsive.contains(self.entry_point) && timeout_count > probe_timeout_count;
        responsive.remove(self.entry_point);
        let is_stuck =
            timeout_count.is_multiple_of(MAX_TIMEOUT_COUNT) && !is_rejected && !self.is_backlogged;
        if is_stuck || is_silent {
            if responsive.count_replicas() > 0 {
                self.suspect_others(now, responsive);
            } else {
                self.begin_probe_round(now, true);
            }
        }
        self.unprobed = self.connected;
        self.select_entry_point(false);
    }

    /// Handles a report that the entry point acknowledges no packet. That shows what a probe behind many
    /// bytes cannot. The first report sends probes, and a later one leaves for a replica that has answered.
    pub(super) fn handle_silence(&mut self, now: Instant, in_flight_bytes: usize) {
        if in_flight_bytes < BYTES_PER_TIMEOUT {
            return;
        }
        let previous = self.last_silence.replace((self.entry_point, now));
        if previous.is_none_or(|(replica, time)| {
            replica != self.entry_point || now - time >= MAX_SILENCE_REPORT_INTERVAL
        }) {
            self.responsive = (now, ReplicaSet::default());
        }
        self.responsive.1.remove(self.entry_point);
        if self.responsive.1.count_replicas() > 0 {
            self.suspect_others(now, self.responsive.1);
            self.select_entry_point(false);
        } else {
            self.unprobed = self.connected;
        }
    }

    /// Handles a report that `replica` would grant credit at once, while the client only waits for credit.
    pub(super) fn handle_spare_capacity(&mut self, replica: ReplicaId) {
        if self.is_backlogged
            && replica != self.entry_point
            && self.is_connected(replica)
            && !self.suspected.contains(replica)
            && Some(replica) != self.far_contact
            && self.get_recommended_replicas().contains(replica)
        {
            self.overloaded_replica = Some(std::mem::replace(&mut self.entry_point, replica));
            self.is_backlogged = false;
        }
    }

    fn suspect_others(&mut self, now: Instant, responsive: ReplicaSet) {
        self.suspected = ReplicaSet(self.connected.0 & !responsive.0);
        self.suspected_until = now + SUSPICION_DURATION;
    }

    pub(super) fn observe_message(&mut self, now: Instant, message: &Message) {
        match &message.payload {
            Payload::ViewNotification(notification) if self.membership.contains(message.sender) => {
                self.handle_notification(now, message.sender, message.view, notification)
            }
            Payload::Registered(_) | Payload::Reply(..) => {
                self.highest_replying_view = self.highest_replying_view.max(message.view);
            }
            _ => {}
        }
    }

    fn handle_notification(
        &mut self,
        now: Instant,
        sender: ReplicaId,
        view: View,
        notification: &ViewNotification,
    ) {
        if view > self.primary.0 && self.membership.contains(notification.primary) {
            self.primary = (view, notification.primary);
        }
        self.session_timeouts_ms[sender.to_index()] = NonZero::new(notification.session_timeout_ms);
        if sender == self.entry_point {
            self.is_backlogged = notification.is_backlogged;
        }
        self.overloaded_replica
            .take_if(|replica| *replica == sender && !notification.is_backlogged);
        if notification.entry_points.replicas.count_replicas() > 0 {
            self.topology.record_entry_points(view, notification.entry_points);
            if notification.echo >= self.responsive.0 {
                self.responsive.1.insert(sender);
            }
            if notification.echo >= self.suspected_until {
                self.suspected.remove(sender);
            }
        }
        let is_response = (Instant(1)..=now).contains(&notification.echo);
        if is_response {
            self.topology.record_round_trip(sender, now - notification.echo);
            if notification.entry_points.replicas.count_replicas() > 0 {
                self.topology.record_response(sender, now);
            }
        }
        if let Some((_, probe_counts)) = &mut self.probe_round
            && is_response
            && let probe_count @ 1.. = &mut probe_counts[sender.to_index()]
        {
            *probe_count -= 1;
            match *probe_count {
                0 => self.update_plan(),
                _ => self.unprobed.insert(sender),
            }
        }
        self.select_entry_point(false);
    }

    fn update_plan(&mut self) {
        let entry_points = self.topology.get_entry_points(&self.membership);
        self.preferred = self.choose_replica(entry_points, 1).expect("a cluster has a member");
        let zone = self.membership.find_zone(self.preferred);
        let others = entry_points.iter().filter(|&replica| replica != self.preferred);
        let remote: ReplicaSet =
            others.clone().filter(|&replica| self.membership.find_zone(replica) != zone).collect();
        // A better spare is not worth a handshake, unless the probe round's connections exist anyway.
        if self.probe_round.is_none() && self.spare.is_some_and(|replica| remote.contains(replica))
        {
            return;
        }
        // The clients of one replica have different spares.
        let stride = entry_points.count_replicas() - remote.count_replicas();
        self.spare = (self.choose_replica(remote, stride))
            .or_else(|| self.choose_replica(others.collect(), stride));
    }

    /// Returns one of the nearest `candidates`, the same for `stride` consecutive clients. A client whose
    /// first choice among all members is a candidate keeps it, whichever other replica fails.
    fn choose_replica(&self, candidates: ReplicaSet, stride: usize) -> Option<ReplicaId> {
        let pick = |replicas: ReplicaSet, index: usize| {
            replicas.iter().nth(index.checked_rem(replicas.count_replicas())?)
        };
        let index = self.client_index / stride;
        let members = self.membership.iter_replicas().collect();
        let nearest_members = self.topology.filter_nearest(&self.membership, members);
        let first_choices = self.nearest.into_iter().chain(pick(nearest_members, index));
        let nearest_candidates = self.topology.filter_nearest(&self.membership, candidates);
        let other_index = match nearest_members.0 & candidates.0 {
            0 => index,
            _ => index / nearest_members.count_replicas(),
        };
        first_choices
            .chain(pick(nearest_candidates, other_index))
            .find(|&replica| candidates.contains(replica))
    }

    /// Leaves an entry point that is worse than another connected replica. If `may_return`, it also leaves
    /// one that is as good as the preferred replica.
    fn select_entry_point(&mut self, may_return: bool) {
        let entry_points = self.topology.get_entry_points(&self.membership);
        let rate = |router: &Self, replica| {
            let is_suspected = router.suspected.contains(replica);
            (!router.is_connected(replica), is_suspected, !entry_points.contains(replica))
        };
        // Without a usable connection, no review is waited for.
        if !self.connected.iter().any(|replica| rate(self, replica) == Default::default()) {
            self.update_plan();
        }
        let order = [self.entry_point, self.preferred];
        let order = if may_return { [order[1], order[0]] } else { order };
        let candidates = order.into_iter().chain(self.spare).chain(self.connected.iter());
        self.entry_point = candidates
            .min_by_key(|&replica| (rate(self, replica), self.overloaded_replica == Some(replica)))
            .expect("there are candidates");
        if !self.is_connected(self.entry_point) {
            self.entry_point = self.preferred;
        }
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::message::CLIENT;
    use vsrlog_format::types::Epoch;

    use super::*;

    /// The round trips from zone 1.
    const ROUND_TRIPS_US: [u64; 6] = [2_000, 2_100, 150, 100, 2_050, 2_000];

    fn deliver_notification(
        router: &mut Router,
        now: Instant,
        sender: ReplicaId,
        notification: ViewNotification,
    ) {
        let (epoch, view, payload) = (Epoch(0), View(1), Payload::ViewNotification(notification));
        router.observe_message(now, &Message { epoch, view, sender, receiver: CLIENT, payload });
    }

    fn create_notification(echo: Instant, mask: u32, version: u32) -> ViewNotification {
        let entry_points = EntryPoints { replicas: ReplicaSet(mask), version };
        ViewNotification {
            echo,
            entry_points,
            primary: ReplicaId(0),
            is_backlogged: false,
            has_spare_capacity: false,
            reserved: [0; 1],
            session_timeout_ms: 0,
        }
    }

    /// Makes the connections that `router` requires, answers its probes, and returns the number of handshakes.
    fn settle_connections(router: &mut Router, now: Instant) -> usize {
        router.handle_activity(now, true);
        let required = router.find_required_replicas().unwrap_or(ReplicaSet(0b11_1111));
        let dialed = ReplicaSet(required.0 & !router.connected.0);
        router.connected.0 &= required.0;
        dialed.iter().for_each(|replica| router.handle_connection(replica, true));
        while let unprobed @ ReplicaSet(1..) = router.take_unprobed() {
            for replica in unprobed.iter() {
                let arrival = now + Duration::from_micros(ROUND_TRIPS_US[replica.to_index()]);
                deliver_notification(
                    router,
                    arrival,
                    replica,
                    create_notification(now, 0b11_1111, 1),
                );
            }
        }
        router.handle_activity(now, true);
        dialed.count_replicas()
    }

    fn count_clients(routers: &[Router]) -> [usize; 6] {
        std::array::from_fn(|id| {
            routers.iter().filter(|router| router.entry_point.to_index() == id).count()
        })
    }

    #[test]
    fn clients_move_to_the_only_replica_that_answers_the_probe_round_of_another() {
        let membership = Membership::new(Epoch(0), vec![0, 0, 1, 1, 2, 2]).unwrap();
        let (topology, mut now, reachable) = (Topology::default(), Instant(1), ReplicaId(5));
        let create_router = |seed| {
            Router::new(membership.clone(), topology.clone(), fastrand::Rng::with_seed(seed))
        };
        let mut routers: Vec<Router> = (0..80).map(create_router).collect();
        for router in &mut routers {
            settle_connections(router, now);
        }

        now = now + PROBE_ROUND_DURATION;
        for timeout_count in 1..=3 {
            now = now + Duration::from_millis(500);
            for router in &mut routers {
                router.handle_timeout(now, timeout_count, 0, false);
                if router
                    .find_required_replicas()
                    .is_none_or(|replicas| replicas.contains(reachable))
                {
                    router.handle_connection(reachable, true);
                    deliver_notification(
                        router,
                        now,
                        reachable,
                        create_notification(now, 0b11_1111, 1),
                    );
                }
            }
        }

        assert_eq!(count_clients(&routers), [0, 0, 0, 0, 0, 80]);
    }

    #[test]
    fn clients_of_one_topology_measure_once_and_spread_over_the_nearest_zone() {
        let membership = Membership::new(Epoch(0), vec![0, 0, 1, 1, 2, 2]).unwrap();
        let (topology, now) = (Topology::default(), Instant(1));
        let create_router = |seed| {
            Router::new(membership.clone(), topology.clone(), fastrand::Rng::with_seed(seed))
        };
        let mut routers: Vec<Router> = (0..80).map(create_router).collect();

        let handshake_count: usize =
            routers.iter_mut().map(|router| settle_connections(router, now)).sum();

        assert_eq!(handshake_count, 6 + 79 * 2);
        assert_eq!(count_clients(&routers), [0, 0, 40, 40, 0, 0]);

        // The clients of replica 2 move to their spares at once, and later to its neighbor.
        for router in &mut routers {
            let spare = router.spare.unwrap();
            deliver_notification(router, now, spare, create_notification(Instant(0), 0b11_1011, 2));
        }
        let counts = count_clients(&routers[1..]);
        assert!([0, 1, 4, 5].iter().all(|&id| (9..=10).contains(&counts[id])), "{counts:?}");
        for router in &mut routers {
            settle_connections(router, now + MAX_RECHECK_INTERVAL);
        }
        assert_eq!(count_clients(&routers), [0, 0, 0, 80, 0, 0]);
    }
}
