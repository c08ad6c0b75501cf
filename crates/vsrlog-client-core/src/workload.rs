//! What an application supplies to have its state machine tested.

pub use fastrand::Rng;

use crate::{CallError, Reply};

/// Generates calls for the state machine `S`, and checks the application's own invariants.
///
/// All randomness must come from `rng`, so that a seed reproduces a failure. A check fails by
/// panicking. Sample keys from a small set, so that requests affect one another.
pub trait Workload<S> {
    /// Returns the next request.
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8>;

    /// Returns the next query. Only what replies, answers and checkpoints reveal is compared.
    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8>;

    /// Checks a state after a request or a restore. Replicas lag, so it need not be the latest one.
    fn check_state(&self, state_machine: &S) {
        let _ = state_machine;
    }

    /// Receives the result of `request`, in the order in which clients receive their results. A
    /// client that crashes receives none.
    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        let _ = (request, result);
    }

    /// Does the same for a linearizable read.
    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let _ = (query, result);
    }
}
