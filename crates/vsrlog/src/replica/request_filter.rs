//! Keeps requests that the state machine's validator refuses out of the log.
//!
//! Every path from a client to the protocol passes through here, on the thread that received the
//! message. A refused request continues with an empty body, so its session stays in order and it gets
//! its error reply like any other. A committed request that the validator refuses was therefore
//! accepted by another binary, and the apply thread stops before it.

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU32, Ordering};

use vsrlog_core::entry::Body;
use vsrlog_core::message::{Message, Payload};
use vsrlog_core::quorum::INITIAL_VERSION;
use vsrlog_core::state_machine::RequestValidator;

use super::describe_panic;

pub(super) struct RequestFilter {
    validator: Option<RequestValidator>,
    /// Never above the version in which a request that arrives now will be applied.
    active_version: AtomicU32,
}

impl RequestFilter {
    pub(super) fn new(validator: Option<RequestValidator>) -> Self {
        Self { validator, active_version: AtomicU32::new(INITIAL_VERSION) }
    }

    /// Records that a committed entry has activated `version`.
    pub(super) fn record_version(&self, version: u32) {
        self.active_version.fetch_max(version, Ordering::Relaxed);
    }

    /// Empties the body of each invalid request among `messages`.
    pub(super) fn filter_messages(&self, messages: &mut [Message]) {
        if self.validator.is_none() {
            return;
        }
        let version = self.active_version.load(Ordering::Relaxed);
        for message in messages {
            if let Payload::Request(_, body) = &mut message.payload
                && self.validate_request(body.get_bytes(), version).is_err()
            {
                *body = Body::new(Vec::new());
            }
        }
    }

    /// Returns the reason why `request` must not be in the log while `version` is active.
    pub(super) fn validate_request(&self, request: &[u8], version: u32) -> Result<(), String> {
        let Some(validator) = self.validator.filter(|_| !request.is_empty()) else { return Ok(()) };
        catch_unwind(|| validator(request, version)).unwrap_or_else(|panic| {
            Err(format!("the validator panicked: {}", describe_panic(&*panic)))
        })
    }
}
