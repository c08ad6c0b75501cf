//! Runs the state machine's validator for admission, without delaying heartbeats.
//!
//! A protocol step validates a few small requests itself. The executor validates the others while they
//! wait in the queue, because decoding a large request can take longer than a failure timeout.
//!
//! The executor also reads the stored data of the requests that the state machine selects. A request whose data
//! is unreadable counts as invalid. The log records that decision, so it may depend on this replica's disk.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::entry::Body;
use crate::executor::ExecutorCommand;
use crate::state_machine::{RequestSelector, RequestValidator, validate_request};
use crate::types::{Checksum, Instant};

/// The total size of the requests that one protocol step validates.
const MAX_INLINE_BYTES: usize = 8 << 10;
/// A command ends with the request that reaches this size, so that its first one does not wait for long.
const MAX_COMMAND_BYTES: usize = 1 << 20;
/// How long the queue waits for the repair of data that is not known to be lost.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
pub(super) struct Validation {
    inline_bytes: usize,
    is_command_pending: bool,
    /// Whether each request of the last command is valid in `version`.
    results: BTreeMap<Checksum, bool>,
    version: u32,
    /// The request whose data the last command could not read, and the time of its first failure.
    unreadable_request: Option<(Checksum, Instant)>,
}

impl Validation {
    pub(super) fn begin_step(&mut self) {
        self.inline_bytes = 0;
    }

    /// Discards the results once no request is queued, because data may be repaired before an equal one arrives.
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
        let result = self.results.get(&body.get_checksum()).filter(|_| self.version == version);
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
        Some(ExecutorCommand::Validate { version, bodies: bodies.cloned().collect() })
    }

    /// Takes the answer to the pending command, which could not read the data of `unreadable_request`.
    pub(super) fn record_results(
        &mut self,
        version: u32,
        mut results: BTreeMap<Checksum, bool>,
        unreadable_request: Option<Checksum>,
        now: Instant,
    ) {
        let previous = self.unreadable_request.take();
        if let Some(checksum) = unreadable_request {
            let first_failure_at = previous.filter(|it| it.0 == checksum).map_or(now, |it| it.1);
            if now - first_failure_at < REPAIR_TIMEOUT {
                self.unreadable_request = Some((checksum, first_failure_at));
            } else {
                results.insert(checksum, false);
            }
        }
        (self.version, self.results, self.is_command_pending) = (version, results, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_request_is_refused_after_the_repair_timeout_and_is_checked_again_later() {
        let (mut validation, body) = (Validation::default(), Body::new(vec![1]));
        let selector = RequestSelector::new(|request| request == [1]);
        let find_result = |validation: &mut Validation, body: &Body| {
            validation.find_result(None, Some(&selector), body, 1)
        };
        assert_eq!(find_result(&mut validation, &Body::new(vec![2])), Some(true));
        for start in [Instant(0), Instant(0) + 10 * REPAIR_TIMEOUT] {
            for elapsed in [Duration::ZERO, REPAIR_TIMEOUT / 2, REPAIR_TIMEOUT] {
                assert_eq!(find_result(&mut validation, &body), None);
                let checksum = Some(body.get_checksum());
                validation.record_results(1, BTreeMap::new(), checksum, start + elapsed);
            }
            assert_eq!(find_result(&mut validation, &body), Some(false));
            validation.clear_results();
        }
    }
}
