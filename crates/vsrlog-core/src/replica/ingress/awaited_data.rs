//! The requests whose stored data the primary could not read, and the evidence that such data is lost.
//!
//! Such a request gets no entry. Its client is told to retry, so only its own session waits. A check stops at
//! the first chunks that it lacks, so the primary repeats it between those retries until it has fetched them all.
//!
//! No timeout proves a loss. A request is refused only if every other member has just said that it lacks the
//! chunk, and the loss of its segment is confirmed. A misread looks like damage, so the failure must also persist.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_executor::executor::FailedRead;
use vsrlog_format::entry::Body;
use vsrlog_format::types::{Checksum, Instant, ReplicaId, ReplicaSet};

/// Further requests are checked only when their clients retry.
const MAX_REQUEST_COUNT: usize = 64;
/// A request is dropped if its client has not retried for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest pause after a repeated check. It lasts at least as long as that check, which leaves half of
/// the executor's time to committed entries.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A request is checked for at least this long before its refusal, because a misread may be transient.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(1);
/// For this long after a refusal, the next one needs no such wait.
const REFUSAL_RETENTION: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
struct AwaitedRequest {
    body: Body,
    failed_read: FailedRead,
    first_attempt_at: Instant,
    retried_at: Instant,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct AwaitedData {
    /// In the order of their next checks.
    requests: VecDeque<AwaitedRequest>,
    /// Until when a member counts as lacking a chunk.
    absence_deadlines: BTreeMap<(ChunkId, ReplicaId), Instant>,
    next_check_at: Instant,
    last_refusal_at: Option<Instant>,
}

impl AwaitedData {
    /// Records that `member` lacks `chunk`. That report is valid until `deadline`.
    pub(super) fn record_absence(&mut self, chunk: ChunkId, member: ReplicaId, deadline: Instant) {
        if !self.requests.is_empty() {
            self.absence_deadlines.insert((chunk, member), deadline);
        }
    }

    /// Returns the result of the last check of `request`, if that is awaited.
    pub(super) fn find_failed_read(&self, request: Checksum) -> Option<FailedRead> {
        self.find_index(request).map(|index| self.requests[index].failed_read)
    }

    /// Returns since when the oldest request has been awaited.
    pub(super) fn find_wait_start(&self) -> Option<Instant> {
        self.requests.iter().map(|request| request.first_attempt_at).min()
    }

    /// Records an attempt to admit `body`. Returns whether the data of `failed_read` is lost, given the
    /// `other_members`. Otherwise the request is awaited.
    pub(super) fn record_attempt(
        &mut self,
        body: &Body,
        failed_read: FailedRead,
        other_members: ReplicaSet,
        now: Instant,
    ) -> bool {
        let FailedRead { request, chunk, is_lost: is_segment_lost } = failed_read;
        let lacks_chunk =
            |member| self.absence_deadlines.get(&(chunk, member)).is_some_and(|&time| now < time);
        let index = self.find_index(request);
        let is_persistent = self.last_refusal_at.is_some_and(|time| now - time < REFUSAL_RETENTION)
            || index.is_some_and(|index| {
                now - self.requests[index].first_attempt_at >= MIN_FAILURE_DURATION
            });
        let is_lost = is_persistent && is_segment_lost && other_members.iter().all(lacks_chunk);
        if is_lost {
            self.last_refusal_at = Some(now);
        }
        match index {
            Some(index) if is_lost => drop(self.requests.remove(index)),
            Some(index) => self.requests[index].retried_at = now,
            None if is_lost || self.requests.len() == MAX_REQUEST_COUNT => {}
            None => {
                let body = body.clone();
                self.requests.push_back(AwaitedRequest {
                    body,
                    failed_read,
                    first_attempt_at: now,
                    retried_at: now,
                });
            }
        }
        is_lost
    }

    /// Returns the request whose check is to be repeated at `now`.
    pub(super) fn poll_check(&mut self, now: Instant) -> Option<Body> {
        if self.requests.is_empty() || now < self.next_check_at {
            return None;
        }
        self.requests.retain(|request| now - request.retried_at < RETRY_TIMEOUT);
        self.absence_deadlines.retain(|_, deadline| now < *deadline);
        let body = self.requests.front()?.body.clone();
        self.requests.rotate_left(1);
        Some(body)
    }

    /// Records the result of a repeated check of `request`, which lasted from `started_at` until `now`.
    pub(super) fn record_check(
        &mut self,
        request: Checksum,
        failed_read: Option<FailedRead>,
        started_at: Instant,
        now: Instant,
    ) {
        self.next_check_at = now + MIN_CHECK_INTERVAL.max(now - started_at);
        match (self.find_index(request), failed_read) {
            (Some(index), Some(failed_read)) => self.requests[index].failed_read = failed_read,
            (Some(index), None) => drop(self.requests.remove(index)),
            (None, _) => {}
        }
    }

    fn find_index(&self, request: Checksum) -> Option<usize> {
        self.requests.iter().position(|other| other.failed_read.request == request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OTHER_MEMBERS: ReplicaSet = ReplicaSet(0b110);

    fn create_request() -> (Body, FailedRead) {
        let (body, chunk) = (Body::new("request"), ChunkId::compute(b"chunk"));
        let failed_read = FailedRead { request: body.get_checksum(), chunk, is_lost: true };
        (body, failed_read)
    }

    #[test]
    fn data_is_lost_only_while_every_other_member_reports_its_absence() {
        let (mut awaited, (body, failed_read)) = (AwaitedData::default(), create_request());
        let now = Instant(0) + Duration::from_secs(3_600);
        let deadline = now + Duration::from_secs(1);
        for (time, member) in [Instant(0), now].into_iter().zip(OTHER_MEMBERS.iter()) {
            assert!(!awaited.record_attempt(&body, failed_read, OTHER_MEMBERS, time));
            awaited.record_absence(ChunkId::compute(b"other"), ReplicaId(2), deadline);
            awaited.record_absence(failed_read.chunk, member, deadline);
        }

        assert!(awaited.record_attempt(&body, failed_read, OTHER_MEMBERS, now));

        assert_eq!(awaited.find_failed_read(failed_read.request), None);
        assert!(!awaited.record_attempt(&body, failed_read, OTHER_MEMBERS, deadline));
    }

    #[test]
    fn sole_member_refuses_no_request_for_a_transient_read_error() {
        let (mut awaited, (body, failed_read)) = (AwaitedData::default(), create_request());
        let refusals = [0, 999, 1_000, 1_001, 61_001].map(|time_ms| {
            let now = Instant(0) + Duration::from_millis(time_ms);
            awaited.record_attempt(&body, failed_read, ReplicaSet::default(), now)
        });
        assert_eq!(refusals, [false, false, true, true, false]);
    }

    #[test]
    fn sole_member_refuses_no_request_for_a_longer_transient_read_error() {
        let (mut awaited, (body, failed_read)) = (AwaitedData::default(), create_request());
        // A read error confirms no loss.
        let failed_read = FailedRead { is_lost: false, ..failed_read };
        for time_s in 0..5 {
            let now = Instant(0) + Duration::from_secs(time_s);
            let is_lost = awaited.record_attempt(&body, failed_read, ReplicaSet::default(), now);
            assert!(!is_lost, "intact data is refused after {time_s} s");
        }
    }

    #[test]
    fn check_is_repeated_after_its_own_duration_until_the_retries_end() {
        let (mut awaited, (body, failed_read)) = (AwaitedData::default(), create_request());
        let get_time = |time_ms| Instant(0) + Duration::from_millis(time_ms);
        awaited.record_attempt(&body, failed_read, OTHER_MEMBERS, get_time(0));
        awaited.record_check(failed_read.request, Some(failed_read), get_time(0), get_time(300));

        assert_eq!(awaited.poll_check(get_time(599)), None);
        assert_eq!(awaited.poll_check(get_time(600)), Some(body));
        assert_eq!(awaited.poll_check(get_time(0) + RETRY_TIMEOUT), None);
    }
}
