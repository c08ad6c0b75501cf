//! Runs the state machine's validator for admission, without delaying heartbeats.
//!
//! A protocol step validates a few small requests itself. The executor validates the others while they
//! wait in the queue, because decoding a large request can take longer than a failure timeout.
//!
//! The executor also reads the stored data of the requests that the state machine selects. A request whose data
//! is unreadable counts as invalid. The log records that decision, so it may depend on this replica's disk. The wait for
//! a repair is a timer here, because a wait on the executor would delay the committed entries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::checkpoint::ChunkId;
use crate::entry::Body;
use crate::executor::{ExecutorCommand, FailedRead};
use crate::replica::replication::batch_timer::BatchTimer;
use crate::replica::time::clock::Clock;
use crate::state_machine::{RequestSelector, RequestValidator, validate_request};
use crate::types::{Checksum, Instant, Timestamp};

/// The total size of the requests that one protocol step validates.
const MAX_INLINE_BYTES: usize = 8 << 10;
/// A command ends with the request that reaches this size, so that its first one does not wait for long.
const MAX_COMMAND_BYTES: usize = 1 << 20;
/// How long the queue waits for the repair of data that is not known to be lost.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for a lost segment, whose other blocks can have intact copies.
const LOST_SEGMENT_REPAIR_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between two reads of data that awaits its repair.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// For this time after a refusal, another failed read of its chunk causes a refusal without a wait.
const REFUSED_CHUNK_RETENTION: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Validation {
    inline_bytes: usize,
    is_command_pending: bool,
    /// Whether each request of the last command is valid in `version`.
    results: BTreeMap<Checksum, bool>,
    version: u32,
    /// That of the last command. A request can need other data at an earlier timestamp.
    checked_timestamp: Timestamp,
    /// No entry of the current step has an earlier one.
    min_timestamp: Timestamp,
    /// The requests that await a repair, and the time of the first failed read of each.
    waiting_requests: BTreeMap<Checksum, Instant>,
    /// The requests of the last command whose repair timeout has expired. Each is refused once, because
    /// its data may be repaired before an equal request arrives.
    refused_requests: BTreeSet<Checksum>,
    /// The time of the last refusal that each chunk has caused.
    refused_chunks: BTreeMap<ChunkId, Instant>,
    retry_timer: BatchTimer,
}

impl Validation {
    pub(super) fn begin_step(&mut self, min_timestamp: Timestamp) {
        (self.inline_bytes, self.min_timestamp) = (0, min_timestamp);
    }

    /// Discards the results once no request is queued, because data may be damaged before an equal one arrives.
    pub(super) fn clear_results(&mut self) {
        self.results.clear();
    }

    /// Returns whether `body` is valid in `version`, or `None` if the executor must decide that.
    pub(super) fn find_result(
        &mut self,
        validator: Option<RequestValidator>,
        selector: Option<&RequestSelector>,
        body: &Body,
        version: u32,
    ) -> Option<bool> {
        if self.refused_requests.remove(&body.get_checksum()) {
            return Some(false);
        }
        let is_current = self.version == version && self.checked_timestamp <= self.min_timestamp;
        let result = self.results.get(&body.get_checksum()).filter(|_| is_current);
        result.copied().or_else(|| {
            if selector.is_some_and(|it| it.selects_request(body.get_bytes())) {
                return None;
            }
            if validator.is_none() {
                return Some(true);
            }
            self.inline_bytes += body.get_bytes().len();
            (self.inline_bytes <= MAX_INLINE_BYTES)
                .then(|| validate_request(validator, body.get_bytes(), version).is_ok())
        })
    }

    /// Returns the command that validates the first of `queued_bodies`, unless one is pending.
    pub(super) fn create_command<'a>(
        &mut self,
        queued_bodies: impl Iterator<Item = &'a Body>,
        version: u32,
    ) -> Option<ExecutorCommand> {
        if std::mem::replace(&mut self.is_command_pending, true) {
            return None;
        }
        let mut total_bytes = 0;
        let bodies = queued_bodies.take_while(|body| {
            let has_room = total_bytes < MAX_COMMAND_BYTES;
            total_bytes += body.get_bytes().len();
            has_room
        });
        Some(ExecutorCommand::Validate {
            version,
            timestamp: self.min_timestamp,
            bodies: bodies.cloned().collect(),
        })
    }

    /// Takes the answer to the pending command.
    pub(in crate::replica) fn record_results(
        &mut self,
        version: u32,
        timestamp: Timestamp,
        results: BTreeMap<Checksum, bool>,
    ) {
        (self.version, self.checked_timestamp) = (version, timestamp);
        (self.results, self.is_command_pending) = (results, false);
    }

    /// Takes the `failed_reads` of that answer. Returns whether a request awaits a repair.
    pub(in crate::replica) fn record_failed_reads(
        &mut self,
        failed_reads: &[FailedRead],
        now: Instant,
    ) -> bool {
        let first_failures = std::mem::take(&mut self.waiting_requests);
        self.refused_requests.clear();
        self.refused_chunks.retain(|_, refused_at| now - *refused_at < REFUSED_CHUNK_RETENTION);
        for &FailedRead { request, chunk, is_lost } in failed_reads {
            let first_failure_at = first_failures.get(&request).copied().unwrap_or(now);
            let timeout = if is_lost { LOST_SEGMENT_REPAIR_TIMEOUT } else { REPAIR_TIMEOUT };
            if now - first_failure_at >= timeout || self.refused_chunks.contains_key(&chunk) {
                self.refused_requests.insert(request);
                self.refused_chunks.insert(chunk, now);
            } else {
                self.waiting_requests.insert(request, first_failure_at);
            }
        }
        !self.waiting_requests.is_empty()
    }

    pub(in crate::replica) fn delay_next_command(&mut self, clock: &Clock) {
        self.retry_timer = BatchTimer::start(clock, RETRY_INTERVAL);
    }

    /// No command may be created before this timer is due.
    pub(super) fn get_retry_timer(&self) -> BatchTimer {
        self.retry_timer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every request but `[0]` is selected.
    fn find_result(validation: &mut Validation, request: u8) -> Option<bool> {
        let selector = RequestSelector::new(|request| request != [0]);
        validation.find_result(None, Some(&selector), &Body::new(vec![request]), 1)
    }

    fn create_failed_read(request: u8, chunk: u8, is_lost: bool) -> FailedRead {
        let request = Body::new(vec![request]).get_checksum();
        FailedRead { request, chunk: ChunkId::compute(&[chunk]), is_lost }
    }

    #[test]
    fn unreadable_request_is_refused_after_the_repair_timeout_and_is_checked_again_later() {
        let mut validation = Validation::default();
        assert_eq!(find_result(&mut validation, 0), Some(true));
        for start in [Instant(0), Instant(0) + 2 * REFUSED_CHUNK_RETENTION] {
            for elapsed in [Duration::ZERO, REPAIR_TIMEOUT / 2, REPAIR_TIMEOUT] {
                assert_eq!(find_result(&mut validation, 1), None);
                validation.record_failed_reads(&[create_failed_read(1, 1, false)], start + elapsed);
            }
            assert_eq!(find_result(&mut validation, 1), Some(false));
            assert_eq!(find_result(&mut validation, 1), None, "the refusal is used twice");
        }
    }

    #[test]
    fn queued_requests_wait_concurrently_and_a_refused_chunk_is_not_awaited_again() {
        let mut validation = Validation::default();
        let failed_reads = [1, 2].map(|index| create_failed_read(index, index, true));
        assert!(validation.record_failed_reads(&failed_reads, Instant(0)));
        let now = Instant(0) + LOST_SEGMENT_REPAIR_TIMEOUT;
        assert!(!validation.record_failed_reads(&failed_reads, now));
        assert_eq!([1, 2].map(|it| find_result(&mut validation, it)), [Some(false); 2]);

        let failed_reads = [create_failed_read(3, 1, true), create_failed_read(4, 4, true)];
        assert!(validation.record_failed_reads(&failed_reads, now));
        assert_eq!([3, 4].map(|it| find_result(&mut validation, it)), [Some(false), None]);
    }

    #[test]
    fn request_is_checked_again_after_a_reset_of_log_time() {
        let mut validation = Validation::default();
        let results = [(Body::new(vec![1]).get_checksum(), true)].into();
        validation.record_results(1, Timestamp(10), results);
        for (timestamp, expected) in [(10, Some(true)), (11, Some(true)), (9, None)] {
            validation.begin_step(Timestamp(timestamp));
            assert_eq!(find_result(&mut validation, 1), expected);
        }
    }
}
