//! The interface that an application implements.

use crate::types::{OpNumber, Timestamp};

/// The position and time of a request in the log. Both are the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ApplyContext {
    /// The request's op number.
    pub op: OpNumber,
    /// The time at which the primary ordered the request. It never decreases along the log.
    pub timestamp: Timestamp,
}

impl ApplyContext {
    /// Creates a context, for tests that call [`StateMachine::apply`] directly.
    pub fn new(op: OpNumber, timestamp: Timestamp) -> Self {
        Self { op, timestamp }
    }
}

/// A deterministic application that every replica runs on the same sequence of requests.
///
/// A replica starts from the state machine's initial state and applies the log to it.
pub trait StateMachine {
    /// Applies a committed request and returns its reply.
    ///
    /// The new state and the reply may depend only on the previous state, `context` and `request`.
    /// `request` is whatever a client sent: answer a malformed one with an error reply, because a
    /// panic would stop every replica.
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8>;

    /// Answers a query from the current state.
    fn read(&self, query: &[u8]) -> Vec<u8>;
}
