//! Runs the state machine's validator for admission, without delaying heartbeats.
//!
//! A protocol step validates a few small requests itself. The executor validates the others while they
//! wait in the queue, because decoding a large request can take longer than a failure timeout.
//!
//! The executor also reads the stored data of the requests that the state machine selects, if possible after a
//! [job](super::prefetch) has cached it. It never waits for a repair, which would delay the committed entries; see `awaited_data`.
//! A request whose data is lost counts
//! as invalid, and the log records that decision.

use std::collections::BTreeMap;

use vsrlog_executor::executor::{ExecutorCommand, FailedRead};
use vsrlog_executor::state_machine::{RequestSelector, RequestValidator, validate_request};
use vsrlog_format::entry::Body;
use vsrlog_format::types::{Checksum, Instant, ReplicaSet, Timestamp};

use crate::replica::ingress::awaited_data::AwaitedData;
use crate::replica::ingress::prefetch::Prefetches;

/// The total size of the requests that one protocol step validates.
pub(super) const MAX_INLINE_BYTES: usize = 8 << 10;
/// A command ends with the request that reaches this size, so that its first one does not wait for long.
const MAX_COMMAND_BYTES: usize = 1 << 20;

/// What admission does with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Valid,
    /// It gets a `RefusedRequest` entry.
    Invalid,
    /// Its stored data is unreadable, and may have an intact copy. Its client retries.
    DataUnavailable,
    /// The executor must run the validator.
    NeedsValidation,
    /// The executor must read its stored data.
    NeedsRead,
    /// A job is loading the stored data of it or of an earlier request of its session, or no further job may start.
    AwaitsPrefetch,
    /// It must stay behind a held item, or waits for a late checkpoint.
    Blocked,
}

/// The inputs of a verdict that do not change within a protocol step.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ValidationStep {
    pub(super) now: Instant,
    pub(super) version: u32,
    /// No entry of the step has an earlier one.
    pub(super) min_timestamp: Timestamp,
    pub(super) other_members: ReplicaSet,
}

#[derive(Clone, Copy, Debug)]
enum PendingCommand {
    QueuedRequests,
    AwaitedRequest { request: Checksum, started_at: Instant },
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Validation {
    step: ValidationStep,
    inline_bytes: usize,
    pending_command: Option<PendingCommand>,
    /// Whether each request of the last command for queued requests is valid.
    results: BTreeMap<Checksum, Result<bool, FailedRead>>,
    /// The version and the timestamp of that command. A request can need other data at an earlier timestamp.
    checked_version: u32,
    checked_timestamp: Timestamp,
    pub(super) awaited_data: AwaitedData,
    pub(super) prefetches: Prefetches,
}

impl Validation {
    pub(super) fn begin_step(&mut self, step: ValidationStep) {
        (self.step, self.inline_bytes) = (step, 0);
    }

    pub(super) fn has_pending_command(&self) -> bool {
        self.pending_command.is_some()
    }

    /// Discards the results once no request is queued, because data may be damaged before an equal one arrives.
    pub(super) fn clear_results(&mut self) {
        self.results.clear();
        self.prefetches.clear_finished();
    }

    pub(super) fn evaluate_body(
        &mut self,
        validator: Option<RequestValidator>,
        selector: Option<&RequestSelector>,
        body: &Body,
    ) -> Verdict {
        let ValidationStep { now, version, min_timestamp, other_members } = self.step;
        let (request, bytes) = (body.get_checksum(), body.get_bytes());
        let is_current = self.checked_version == version && self.checked_timestamp <= min_timestamp;
        let result = (self.results.get(&request).copied().filter(|_| is_current))
            .or_else(|| self.awaited_data.find_failed_read(request).map(Err));
        let is_valid = match result {
            Some(Ok(is_valid)) => is_valid,
            Some(Err(failed_read)) => {
                // The data may be repaired before an equal request arrives.
                self.results.remove(&request);
                if !self.awaited_data.record_attempt(body, failed_read, other_members, now) {
                    return Verdict::DataUnavailable;
                }
                false
            }
            None if self.prefetches.is_running(request) => return Verdict::AwaitsPrefetch,
            None if selector.is_some_and(|selector| selector.selects_request(bytes)) => {
                let must_wait = self.prefetches.must_wait(body);
                return if must_wait { Verdict::AwaitsPrefetch } else { Verdict::NeedsRead };
            }
            None if validator.is_none() => true,
            None => {
                self.inline_bytes += bytes.len();
                if self.inline_bytes > MAX_INLINE_BYTES {
                    return Verdict::NeedsValidation;
                }
                validate_request(validator, bytes, version).is_ok()
            }
        };
        if is_valid { Verdict::Valid } else { Verdict::Invalid }
    }

    /// Returns the command that validates the first of `queued_bodies`, unless one is pending.
    pub(super) fn create_command<'a>(
        &mut self,
        queued_bodies: impl Iterator<Item = &'a Body>,
    ) -> Option<ExecutorCommand> {
        if self.pending_command.is_some() {
            return None;
        }
        let mut total_bytes = 0;
        let bodies = queued_bodies.filter(|body| !self.prefetches.is_running(body.get_checksum()));
        let bodies = bodies.take_while(|body| {
            let has_capacity = total_bytes < MAX_COMMAND_BYTES;
            total_bytes += body.get_bytes().len();
            has_capacity
        });
        let bodies: Vec<_> = bodies.cloned().collect();
        let prefetched = self.prefetches.take_finished(&bodies);
        self.pending_command = Some(PendingCommand::QueuedRequests);
        let ValidationStep { version, min_timestamp: timestamp, .. } = self.step;
        Some(ExecutorCommand::Validate { version, timestamp, bodies, prefetched })
    }

    /// Returns the command that repeats the check of an awaited request, if that is due.
    pub(super) fn poll_repeated_check(
        &mut self,
        (version, timestamp): (u32, Timestamp),
        now: Instant,
    ) -> Option<ExecutorCommand> {
        if self.pending_command.is_some() {
            return None;
        }
        let body = self.awaited_data.poll_check(now)?;
        let request = body.get_checksum();
        self.pending_command = Some(PendingCommand::AwaitedRequest { request, started_at: now });
        Some(ExecutorCommand::Validate {
            version,
            timestamp,
            bodies: vec![body],
            prefetched: [request].into(),
        })
    }

    /// Takes the answer to the pending command.
    pub(super) fn record_results(
        &mut self,
        (version, timestamp): (u32, Timestamp),
        results: BTreeMap<Checksum, bool>,
        failed_reads: &[FailedRead],
        now: Instant,
    ) {
        if let Some(PendingCommand::AwaitedRequest { request, started_at }) =
            self.pending_command.take()
        {
            let failed_read = failed_reads.iter().copied().find(|read| read.request == request);
            return self.awaited_data.record_check(request, failed_read, started_at, now);
        }
        (self.checked_version, self.checked_timestamp) = (version, timestamp);
        self.results = (results.into_iter().map(|(request, is_valid)| (request, Ok(is_valid))))
            .chain(failed_reads.iter().map(|&read| (read.request, Err(read))))
            .collect();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vsrlog_checkpoint::checkpoint::ChunkId;

    use super::*;

    #[test]
    fn refusal_for_lost_data_is_not_used_twice() {
        let (mut validation, body) = (Validation::default(), Body::new(vec![1]));
        let (selector, chunk) = (RequestSelector::new(|_| true), ChunkId::compute(b"chunk"));
        let failed_read = FailedRead { request: body.get_checksum(), chunk, is_lost: true };
        for (time_s, expected) in [(0, Verdict::DataUnavailable), (1, Verdict::Invalid)] {
            let now = Instant(0) + Duration::from_secs(time_s);
            validation.begin_step(ValidationStep { now, ..Default::default() });
            validation.record_results(Default::default(), BTreeMap::new(), &[failed_read], now);
            assert_eq!(validation.evaluate_body(None, Some(&selector), &body), expected);
        }

        assert_eq!(validation.evaluate_body(None, Some(&selector), &body), Verdict::NeedsRead);
    }

    #[test]
    fn request_is_checked_again_after_a_reset_of_log_time() {
        let (mut validation, body) = (Validation::default(), Body::new(vec![1]));
        let selector = RequestSelector::new(|_| true);
        let results = [(body.get_checksum(), true)].into();
        validation.record_results((1, Timestamp(10)), results, &[], Instant(0));
        for (timestamp, expected) in
            [(10, Verdict::Valid), (11, Verdict::Valid), (9, Verdict::NeedsRead)]
        {
            let min_timestamp = Timestamp(timestamp);
            validation.begin_step(ValidationStep {
                version: 1,
                min_timestamp,
                ..Default::default()
            });
            assert_eq!(validation.evaluate_body(None, Some(&selector), &body), expected);
        }
    }
}
