//! Admits a request only if every binary in the cluster can apply it.
//!
//! A replica stops at a committed request that its validator refuses. While the members report different
//! validator ids, the primary therefore sends the queued requests to the others, and waits for one result
//! per id. Equal ids cost nothing.
//!
//! A binary whose replicas are all silent is skipped, so that a rolling upgrade can stop the last of them.
//! Those replicas may stop at a request when they return, so the running others must be able to commit without them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{ValidationResult, join_requests};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Checksum, Instant, ReplicaId, ReplicaSet};

use crate::replica::ResendTimer;

/// A replica is not awaited after this time without a heartbeat, or without a result. Each MiB of a query
/// adds as much to the latter.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a query is sent within its timeout.
const SEND_COUNT: u32 = 4;
/// The limit on the size of a query with several requests.
const MAX_QUERY_BYTES: usize = 1 << 20;
const MAX_QUERY_REQUEST_COUNT: usize = 4096;

/// The validator of a member, according to its last heartbeat.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerValidator {
    pub(super) replica: ReplicaId,
    /// `None` if the replica accepts every request that the primary does.
    pub(super) foreign_id: Option<u64>,
    pub(super) heard_at: Instant,
}

#[derive(Clone, Debug)]
struct PendingQuery {
    body: Body,
    /// Each request in `body`, and whether all results so far accept it.
    verdicts: Vec<(Checksum, bool)>,
    answered_ids: BTreeSet<u64>,
    created_at: Instant,
    resend_timer: ResendTimer,
}

impl PendingQuery {
    /// Returns the query for the first of `requests`, if there are any.
    fn new<'a>(requests: impl Iterator<Item = &'a Body>, now: Instant) -> Option<Self> {
        let (mut selected, mut total_bytes) = (Vec::new(), 0);
        for request in requests.take(MAX_QUERY_REQUEST_COUNT) {
            total_bytes += request.get_bytes().len();
            if total_bytes > MAX_QUERY_BYTES && !selected.is_empty() {
                break;
            }
            selected.push(request);
        }
        (!selected.is_empty()).then(|| Self {
            body: join_requests(selected.iter().map(|request| request.get_bytes())),
            verdicts: selected.iter().map(|request| (request.get_checksum(), true)).collect(),
            answered_ids: BTreeSet::new(),
            created_at: now,
            resend_timer: ResendTimer::default(),
        })
    }

    fn get_timeout(&self) -> Duration {
        PEER_TIMEOUT.mul_f64(1.0 + self.body.get_bytes().len() as f64 / f64::from(1 << 20))
    }

    fn has_result_for(&self, peer: &PeerValidator) -> bool {
        peer.foreign_id.is_none_or(|id| self.answered_ids.contains(&id))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct PeerValidation {
    is_required: bool,
    /// Whether the other binaries accept a queued request.
    verdicts: BTreeMap<Checksum, bool>,
    query: Option<PendingQuery>,
    /// The running replicas that have sent no result since a query timed out. They get empty queries.
    unresponsive: ReplicaSet,
    probe_timer: ResendTimer,
}

impl PeerValidation {
    /// Returns whether the other binaries accept `request`, or `None` if it must wait.
    pub(super) fn find_verdict(&self, request: &Body) -> Option<bool> {
        if !self.is_required {
            return Some(true);
        }
        self.verdicts.get(&request.get_checksum()).copied()
    }

    /// Updates the verdicts, and returns the body of a query to send, with its receivers. `peers` is empty if
    /// all members have the primary's validator.
    pub(super) fn poll_query<'a>(
        &mut self,
        queued_requests: impl Iterator<Item = &'a Body> + Clone,
        peers: &[PeerValidator],
        membership: &Membership,
        now: Instant,
    ) -> Option<(Body, ReplicaSet)> {
        if peers.is_empty() {
            *self = Self::default();
            return None;
        }
        self.is_required = true;
        let is_running = |peer: &&PeerValidator| now - peer.heard_at < PEER_TIMEOUT;
        let running_peers = peers.iter().filter(is_running);
        let running_replicas = running_peers.clone().map(|peer| peer.replica);
        self.unresponsive =
            running_replicas.filter(|&replica| self.unresponsive.contains(replica)).collect();
        loop {
            if self.query.is_none() {
                // A verdict ends with its request, because a binary may change before an equal one arrives.
                let checksums = queued_requests.clone().map(Body::get_checksum);
                self.verdicts = checksums
                    .filter_map(|checksum| Some((checksum, *self.verdicts.get(&checksum)?)))
                    .collect();
                let requests = queued_requests.clone();
                self.query = PendingQuery::new(
                    requests.filter(|request| self.find_verdict(request).is_none()),
                    now,
                );
            }
            let Some(query) = &mut self.query else {
                let is_due = self.unresponsive.count_replicas() > 0
                    && self.probe_timer.poll_due(now, PEER_TIMEOUT / SEND_COUNT);
                return is_due.then(|| (join_requests([]), self.unresponsive));
            };
            let unanswered = running_peers.clone().filter(|peer| !query.has_result_for(peer));
            let unanswered: ReplicaSet = unanswered.map(|peer| peer.replica).collect();
            let timeout = query.get_timeout();
            if now - query.created_at >= timeout {
                unanswered.iter().for_each(|replica| self.unresponsive.insert(replica));
            }
            let answered = peers.iter().filter(|peer| query.has_result_for(peer));
            let running_weight =
                membership.compute_weight(answered.filter(is_running).map(|peer| peer.replica));
            let can_skip_binaries = running_weight >= membership.get_replication_quorum();
            if unanswered.iter().any(|replica| !self.unresponsive.contains(replica))
                || !can_skip_binaries && peers.iter().any(|peer| !query.has_result_for(peer))
            {
                let is_due = query.resend_timer.poll_due(now, timeout / SEND_COUNT);
                return is_due.then(|| (query.body.clone(), unanswered));
            }
            self.verdicts.extend(self.query.take()?.verdicts);
        }
    }

    /// Takes a `ValidationResult` from `sender`, whose body is `results`.
    pub(super) fn record_result(
        &mut self,
        sender: ReplicaId,
        result: ValidationResult,
        results: &[u8],
    ) {
        self.unresponsive.remove(sender);
        if let Some(query) = &mut self.query
            && query.body.get_checksum() == result.query_checksum
            && query.verdicts.len() == results.len()
        {
            query.answered_ids.insert(result.validator_id);
            for ((_, is_valid), &result) in query.verdicts.iter_mut().zip(results) {
                *is_valid &= result == 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::message::split_requests;
    use vsrlog_format::types::Epoch;

    use super::*;

    /// The primary, replica 0, with two queued requests.
    struct Fixture {
        validation: PeerValidation,
        requests: Vec<Body>,
        peers: Vec<PeerValidator>,
        now: Instant,
    }

    impl Fixture {
        fn new<const N: usize>(foreign_ids: [Option<u64>; N]) -> Self {
            let now = Instant(0);
            let create_peer = |(index, foreign_id)| PeerValidator {
                replica: ReplicaId(index),
                foreign_id,
                heard_at: now,
            };
            Self {
                validation: PeerValidation::default(),
                requests: vec![Body::new(vec![1]), Body::new(vec![2, 2])],
                peers: (0..).zip(foreign_ids).map(create_peer).collect(),
                now,
            }
        }

        fn poll_query(&mut self) -> Option<(Body, ReplicaSet)> {
            let zones = Vec::from_iter((0..3).cycle().take(self.peers.len()));
            let membership = Membership::new(Epoch(0), zones).unwrap();
            self.peers[0].heard_at = self.now;
            self.validation.poll_query(self.requests.iter(), &self.peers, &membership, self.now)
        }

        fn poll_verdicts(&mut self) -> Vec<Option<bool>> {
            self.poll_query();
            self.requests.iter().map(|request| self.validation.find_verdict(request)).collect()
        }

        fn answer_query(&mut self, index: usize, query: &Body, results: &[u8]) {
            let PeerValidator { replica, foreign_id, .. } = self.peers[index];
            let (query_checksum, validator_id) = (query.get_checksum(), foreign_id.unwrap());
            self.validation.record_result(
                replica,
                ValidationResult { query_checksum, validator_id },
                results,
            );
        }
    }

    #[test]
    fn request_needs_the_result_of_each_binary() {
        let mut fixture = Fixture::new([None, Some(7), Some(8)]);
        let (query, receivers) = fixture.poll_query().unwrap();
        assert_eq!(receivers, ReplicaSet(0b110));
        assert_eq!(Vec::from_iter(split_requests(&query)), [&[1][..], &[2, 2]]);
        fixture.answer_query(1, &query, &[1, 0]);
        fixture.answer_query(2, &Body::new(Vec::new()), &[1, 1]);
        assert_eq!(fixture.poll_verdicts(), [None; 2]);

        fixture.now = fixture.now + PEER_TIMEOUT / 2;
        assert_eq!(fixture.poll_query(), Some((query.clone(), ReplicaSet(0b100))));
        fixture.answer_query(2, &query, &[1, 1]);
        assert_eq!(fixture.poll_verdicts(), [Some(true), Some(false)]);

        let requests = std::mem::take(&mut fixture.requests);
        fixture.poll_query();
        fixture.requests = requests;
        assert_eq!(fixture.poll_verdicts(), [None; 2], "a verdict outlives its request");
    }

    #[test]
    fn silent_binary_is_skipped_only_if_the_others_are_a_quorum() {
        for (second_id, expected) in [(None, Some(true)), (Some(7), None)] {
            let mut fixture = Fixture::new([None, second_id, Some(7)]);
            assert_eq!(fixture.poll_verdicts(), [None; 2]);
            fixture.now = fixture.now + PEER_TIMEOUT * 10;
            assert_eq!(fixture.poll_verdicts(), [None; 2], "a silent replica completes a quorum");
            fixture.peers[1].heard_at = fixture.now;
            assert_eq!(fixture.poll_verdicts(), [expected; 2]);
        }
    }

    #[test]
    fn half_of_six_voters_commits_without_the_silent_binary_of_the_others() {
        let mut fixture = Fixture::new([None, None, None, Some(7), Some(7), Some(7)]);
        assert_eq!(fixture.poll_verdicts(), [None; 2]);
        fixture.now = fixture.now + PEER_TIMEOUT * 10;
        fixture.peers[1].heard_at = fixture.now;
        assert_eq!(fixture.poll_verdicts(), [None; 2], "two of six voters are a quorum");
        fixture.peers[2].heard_at = fixture.now;
        assert_eq!(fixture.poll_verdicts(), [Some(true); 2]);
    }

    #[test]
    fn replica_that_sends_only_heartbeats_is_awaited_again_after_its_next_result() {
        let mut fixture = Fixture::new([None, None, Some(7)]);
        fixture.poll_query().unwrap();
        fixture.now = fixture.now + PEER_TIMEOUT * 2;
        fixture.peers.iter_mut().for_each(|peer| peer.heard_at = fixture.now);
        let (probe, _) = fixture.poll_query().unwrap();
        assert_eq!(fixture.poll_verdicts(), [Some(true); 2]);
        fixture.requests = vec![Body::new(vec![3])];
        assert_eq!(fixture.poll_verdicts(), [Some(true)]);

        fixture.answer_query(2, &probe, &[]);
        fixture.requests = vec![Body::new(vec![4])];
        assert_eq!(fixture.poll_verdicts(), [None]);
    }

    #[test]
    fn large_request_has_its_own_query() {
        let mut fixture = Fixture::new([None, None, Some(7)]);
        fixture.requests.insert(1, Body::new(vec![0; 2 * MAX_QUERY_BYTES]));
        for _ in 0..3 {
            let (query, _) = fixture.poll_query().unwrap();
            fixture.answer_query(2, &query, &[1]);
        }
        assert_eq!(fixture.poll_verdicts(), [Some(true); 3]);
    }
}
