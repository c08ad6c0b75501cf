//! A state machine that changes some methods of another, and forwards all others.

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, Snapshot};
use vsrlog_format::access::OperatorAction;
use vsrlog_format::memory::{MemoryBudget, RequestMemory};
use vsrlog_format::types::{ClientIdentity, OpNumber};

use crate::state_machine::{
    ApplyContext, CallerSelector, PrefetchJob, Prepared, ReadAnswer, ReadJob, RequestSelector,
    RequestValidator, StateMachine, StoredData, apply_request,
};
use crate::timer::Deadline;

/// A state machine around another one. Run it as [`Wrapped`].
///
/// An optional method of [`StateMachine`] does nothing by default, so a direct implementation that omits one
/// disables a part of the inner state machine. Here the default calls the inner one, also for the methods of
/// later releases.
pub trait Wrapper {
    /// The wrapped state machine.
    type Inner: StateMachine;

    /// Returns the wrapped state machine.
    fn get_inner(&self) -> &Self::Inner;

    /// Returns the wrapped state machine for a change.
    fn get_inner_mut(&mut self) -> &mut Self::Inner;

    /// Implements [`StateMachine::read`].
    fn read(&self, query: &[u8]) -> Vec<u8>;

    /// Implements [`StateMachine::defer_read`]. It has no default, because a job of the inner state machine
    /// bypasses [`Wrapper::read`]. Forward the queries that the wrapper does not change.
    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError>;

    /// Forwards both [`StateMachine::apply`] and [`StateMachine::apply_prepared`], so it gets every request.
    /// To pass a request on, call [`apply_request`].
    fn apply_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Option<Prepared>,
    ) -> Vec<u8> {
        apply_request(self.get_inner_mut(), context, request, prepared)
    }

    /// Implements [`StateMachine::has_fixed_logic`]. The default is false, because the wrapper's code can change.
    fn has_fixed_logic() -> bool {
        false
    }

    /// Implements [`StateMachine::has_verified_logic`]. The default is false, for the same reason.
    fn has_verified_logic() -> bool {
        false
    }

    /// Forwards [`StateMachine::get_name`].
    fn get_name() -> &'static str {
        Self::Inner::get_name()
    }

    /// Forwards [`StateMachine::capture`].
    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.get_inner_mut().capture()
    }

    /// Forwards [`StateMachine::restore`].
    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.get_inner_mut().restore(checkpoint)
    }

    /// Forwards [`StateMachine::find_next_deadline`].
    fn find_next_deadline(&self) -> Option<Deadline> {
        self.get_inner().find_next_deadline()
    }

    /// Forwards [`StateMachine::apply_timer`].
    fn apply_timer(&mut self, context: &ApplyContext) {
        self.get_inner_mut().apply_timer(context)
    }

    /// Forwards [`StateMachine::check_data`].
    fn check_data(&mut self, data: StoredData<'_>) -> Result<(), CheckpointError> {
        self.get_inner_mut().check_data(data)
    }

    /// Forwards [`StateMachine::supports_first_format`].
    fn supports_first_format() -> bool {
        Self::Inner::supports_first_format()
    }

    /// Forwards [`StateMachine::get_last_required_op`].
    fn get_last_required_op(&self) -> OpNumber {
        self.get_inner().get_last_required_op()
    }

    /// Forwards [`StateMachine::read_last_required_op`].
    fn read_last_required_op(checkpoint: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        Self::Inner::read_last_required_op(checkpoint)
    }

    /// Forwards [`StateMachine::get_excess_checkpoint_bytes`].
    fn get_excess_checkpoint_bytes(&self) -> u64 {
        self.get_inner().get_excess_checkpoint_bytes()
    }

    /// Forwards [`StateMachine::estimate_request_memory`].
    fn estimate_request_memory(request: &[u8]) -> RequestMemory {
        Self::Inner::estimate_request_memory(request)
    }

    /// Forwards [`StateMachine::fit_memory`].
    fn fit_memory(&mut self, limit_bytes: u64) -> MemoryBudget {
        self.get_inner_mut().fit_memory(limit_bytes)
    }

    /// Forwards [`StateMachine::get_version`].
    fn get_version(&self) -> u32 {
        self.get_inner().get_version()
    }

    /// Forwards [`StateMachine::get_request_validator`].
    fn get_request_validator(&self) -> Option<RequestValidator> {
        self.get_inner().get_request_validator()
    }

    /// Forwards [`StateMachine::get_replay_validator`].
    fn get_replay_validator(&self) -> Option<RequestValidator> {
        self.get_inner().get_replay_validator()
    }

    /// Forwards [`StateMachine::compute_reply_digest`].
    fn compute_reply_digest(&self, request: &[u8], reply: &[u8]) -> Option<u64> {
        self.get_inner().compute_reply_digest(request, reply)
    }

    /// Forwards [`StateMachine::prepare_capture`].
    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.get_inner_mut().prepare_capture(context)
    }

    /// Forwards [`StateMachine::frees_space`].
    fn frees_space(request: &[u8]) -> bool {
        Self::Inner::frees_space(request)
    }

    /// Forwards [`StateMachine::read_restricted`].
    fn read_restricted(
        &mut self,
        caller: ClientIdentity,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadAnswer>, CheckpointError> {
        self.get_inner_mut().read_restricted(caller, query, checkpoint)
    }

    /// Forwards [`StateMachine::get_log_readers`].
    fn get_log_readers(&self) -> Option<CallerSelector> {
        self.get_inner().get_log_readers()
    }

    /// Forwards [`StateMachine::record_operator_action`].
    fn record_operator_action(&mut self, context: &ApplyContext, action: OperatorAction<'_>) {
        self.get_inner_mut().record_operator_action(context, action)
    }

    /// Forwards [`StateMachine::finish_checkpoint`].
    fn finish_checkpoint(&mut self) {
        self.get_inner_mut().finish_checkpoint()
    }

    /// Forwards [`StateMachine::finish_request`].
    fn finish_request(&mut self) {
        self.get_inner_mut().finish_request()
    }

    /// Forwards [`StateMachine::prepare_batch`].
    fn prepare_batch(&mut self, requests: &[&[u8]]) {
        self.get_inner_mut().prepare_batch(requests)
    }

    /// Forwards [`StateMachine::prepare`].
    fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
        self.get_inner_mut().prepare(request)
    }

    /// Forwards [`StateMachine::prefetch_request`].
    fn prefetch_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.get_inner_mut().prefetch_request(context, request, checkpoint)
    }

    /// Forwards [`StateMachine::prefetch_query`].
    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.get_inner_mut().prefetch_query(query, checkpoint)
    }

    /// Forwards [`StateMachine::get_request_selector`].
    fn get_request_selector(&self) -> Option<RequestSelector> {
        self.get_inner().get_request_selector()
    }

    /// Forwards [`StateMachine::check_request_data`].
    fn check_request_data(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.get_inner_mut().check_request_data(context, request, checkpoint)
    }

    /// Forwards [`StateMachine::defer_prefetch`].
    fn defer_prefetch(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Option<PrefetchJob> {
        self.get_inner_mut().defer_prefetch(context, request, checkpoint)
    }
}

/// The [`StateMachine`] of a [`Wrapper`].
#[derive(Clone, Debug, Default)]
pub struct Wrapped<W>(pub W);

#[deny(clippy::missing_trait_methods, reason = "a default would not reach the inner state machine")]
impl<W: Wrapper> StateMachine for Wrapped<W> {
    fn get_name() -> &'static str {
        W::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply_request(context, request, None)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }

    fn find_next_deadline(&self) -> Option<Deadline> {
        self.0.find_next_deadline()
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        self.0.apply_timer(context)
    }

    fn check_data(&mut self, data: StoredData<'_>) -> Result<(), CheckpointError> {
        self.0.check_data(data)
    }

    fn supports_first_format() -> bool {
        W::supports_first_format()
    }

    fn has_fixed_logic() -> bool {
        W::has_fixed_logic()
    }

    fn has_verified_logic() -> bool {
        W::has_verified_logic()
    }

    fn get_last_required_op(&self) -> OpNumber {
        self.0.get_last_required_op()
    }

    fn read_last_required_op(checkpoint: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        W::read_last_required_op(checkpoint)
    }

    fn get_excess_checkpoint_bytes(&self) -> u64 {
        self.0.get_excess_checkpoint_bytes()
    }

    fn estimate_request_memory(request: &[u8]) -> RequestMemory {
        W::estimate_request_memory(request)
    }

    fn fit_memory(&mut self, limit_bytes: u64) -> MemoryBudget {
        self.0.fit_memory(limit_bytes)
    }

    fn get_version(&self) -> u32 {
        self.0.get_version()
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        self.0.get_request_validator()
    }

    fn get_replay_validator(&self) -> Option<RequestValidator> {
        self.0.get_replay_validator()
    }

    fn compute_reply_digest(&self, request: &[u8], reply: &[u8]) -> Option<u64> {
        self.0.compute_reply_digest(request, reply)
    }

    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.0.prepare_capture(context)
    }

    fn frees_space(request: &[u8]) -> bool {
        W::frees_space(request)
    }

    fn read_restricted(
        &mut self,
        caller: ClientIdentity,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadAnswer>, CheckpointError> {
        self.0.read_restricted(caller, query, checkpoint)
    }

    fn get_log_readers(&self) -> Option<CallerSelector> {
        self.0.get_log_readers()
    }

    fn record_operator_action(&mut self, context: &ApplyContext, action: OperatorAction<'_>) {
        self.0.record_operator_action(context, action)
    }

    fn finish_checkpoint(&mut self) {
        self.0.finish_checkpoint()
    }

    fn finish_request(&mut self) {
        self.0.finish_request()
    }

    fn prepare_batch(&mut self, requests: &[&[u8]]) {
        self.0.prepare_batch(requests)
    }

    fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
        self.0.prepare(request)
    }

    fn apply_prepared(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Prepared,
    ) -> Vec<u8> {
        self.0.apply_request(context, request, Some(prepared))
    }

    fn prefetch_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.prefetch_request(context, request, checkpoint)
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.prefetch_query(query, checkpoint)
    }

    fn get_request_selector(&self) -> Option<RequestSelector> {
        self.0.get_request_selector()
    }

    fn check_request_data(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.check_request_data(context, request, checkpoint)
    }

    fn defer_prefetch(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Option<PrefetchJob> {
        self.0.defer_prefetch(context, request, checkpoint)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        self.0.defer_read(query, checkpoint)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::Timestamp;

    use super::*;

    /// Replies with the request, or with its length if it was prepared.
    struct Echo;

    impl StateMachine for Echo {
        fn get_name() -> &'static str {
            "echo"
        }

        fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
            request.to_vec()
        }

        fn read(&self, query: &[u8]) -> Vec<u8> {
            query.to_vec()
        }

        fn capture(&mut self) -> Box<dyn Snapshot> {
            vsrlog_checkpoint::checkpoint::capture_value(())
        }

        fn restore(&mut self, _: &Checkpoint) -> Result<(), CheckpointError> {
            Ok(())
        }

        fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
            Some(Box::new(request.len() as u8))
        }

        fn apply_prepared(&mut self, _: &ApplyContext, _: &[u8], prepared: Prepared) -> Vec<u8> {
            vec![*prepared.downcast().unwrap()]
        }

        fn get_last_required_op(&self) -> OpNumber {
            OpNumber(7)
        }

        fn has_fixed_logic() -> bool {
            true
        }
    }

    struct RequestCounter {
        inner: Echo,
        request_count: usize,
    }

    impl Wrapper for RequestCounter {
        type Inner = Echo;

        fn get_inner(&self) -> &Echo {
            &self.inner
        }

        fn get_inner_mut(&mut self) -> &mut Echo {
            &mut self.inner
        }

        fn read(&self, query: &[u8]) -> Vec<u8> {
            self.inner.read(query)
        }

        fn defer_read(
            &mut self,
            query: &[u8],
            checkpoint: &Checkpoint,
        ) -> Result<Option<ReadJob>, CheckpointError> {
            self.inner.defer_read(query, checkpoint)
        }

        fn apply_request(
            &mut self,
            context: &ApplyContext,
            request: &[u8],
            prepared: Option<Prepared>,
        ) -> Vec<u8> {
            self.request_count += 1;
            apply_request(&mut self.inner, context, request, prepared)
        }
    }

    #[test]
    fn wrapper_gets_prepared_requests_and_forwards_other_methods() {
        let mut wrapped = Wrapped(RequestCounter { inner: Echo, request_count: 0 });
        let (context, request) = (ApplyContext::new(OpNumber(1), Timestamp(1)), Bytes::from("abc"));
        let prepared = wrapped.prepare(&request);

        assert_eq!(apply_request(&mut wrapped, &context, &request, prepared), [3]);
        assert_eq!(wrapped.apply(&context, &request), b"abc");

        assert_eq!(wrapped.0.request_count, 2);
        assert_eq!(wrapped.get_last_required_op(), OpNumber(7));
        assert_eq!(Wrapped::<RequestCounter>::get_name(), "echo");
        assert!(!Wrapped::<RequestCounter>::has_fixed_logic());
    }
}
