//! Runs the state machine's validator for admission, without delaying heartbeats.
//!
//! A protocol step validates a few small requests itself. The executor validates the others while they
//! wait in the queue, because decoding a large request can take longer than a failure timeout.

use std::collections::BTreeMap;

use crate::entry::Body;
use crate::executor::ExecutorCommand;
use crate::state_machine::{RequestValidator, validate_request};
use crate::types::Checksum;

/// The total size of the requests that one protocol step validates.
const MAX_INLINE_BYTES: usize = 8 << 10;
/// A command ends with the request that reaches this size, so that its first one does not wait for long.
const MAX_COMMAND_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct Validation {
    inline_bytes: usize,
    is_command_pending: bool,
    /// Whether each request of the last command is valid in `version`.
    results: BTreeMap<Checksum, bool>,
    version: u32,
}

impl Validation {
    pub(super) fn begin_step(&mut self) {
        self.inline_bytes = 0;
    }

    /// Returns whether `body` is valid in `version`, or `None` if the executor must decide that.
    pub(super) fn find_result(
        &mut self,
        validator: Option<RequestValidator>,
        body: &Body,
        version: u32,
    ) -> Option<bool> {
        if validator.is_none() {
            return Some(true);
        }
        let result = self.results.get(&body.get_checksum()).filter(|_| self.version == version);
        result.copied().or_else(|| {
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

    pub(super) fn record_results(&mut self, version: u32, results: BTreeMap<Checksum, bool>) {
        (self.version, self.results, self.is_command_pending) = (version, results, false);
    }
}
