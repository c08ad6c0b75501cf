//! Loads the stored data of requests on another thread, before the primary orders them.

use std::fmt;

use vsrlog_format::entry::Body;
use vsrlog_format::message::split_requests;
use vsrlog_format::types::Checksum;

use super::{Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput};
use crate::state_machine::{ApplyContext, PrefetchJob, StateMachine};

/// The [`PrefetchJob`]s of some requests. The host runs them on any thread but the executor's.
pub struct DeferredPrefetch {
    /// The checksum of the joined requests.
    pub(super) query_checksum: Checksum,
    pub(super) jobs: Vec<PrefetchJob>,
}

impl DeferredPrefetch {
    /// Runs the jobs, and returns the event that reports their end.
    pub fn run_jobs(self) -> ExecutorEvent {
        self.jobs.into_iter().for_each(|job| job());
        ExecutorEvent::Prefetched { query_checksum: self.query_checksum }
    }
}

impl fmt::Debug for DeferredPrefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("DeferredPrefetch").field(&self.query_checksum).finish()
    }
}

impl<S: StateMachine> Executor<S> {
    /// Starts the jobs for the `requests` of a `PrefetchQuery`.
    pub(super) fn prefetch_requests(&mut self, requests: &Body) -> ExecutorOutput {
        let (context, query_checksum) = (self.get_applied_context(), requests.get_checksum());
        let create_job = |request| {
            self.may_need_stored_data(request).then(|| self.create_job(&context, request))?
        };
        let jobs: Vec<_> = split_requests(requests).filter_map(create_job).collect();
        if jobs.is_empty() {
            return ExecutorOutput::Event(ExecutorEvent::Prefetched { query_checksum });
        }
        ExecutorOutput::RunPrefetch(DeferredPrefetch { query_checksum, jobs })
    }

    pub(super) fn create_job(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
    ) -> Option<PrefetchJob> {
        self.state_machine.defer_prefetch(context, request, &self.checkpoint)
    }

    /// Returns whether the state machine selects `request`, and may be asked for its data.
    pub(super) fn may_need_stored_data(&self, request: &[u8]) -> bool {
        // After a failed restore, the next call to the state machine must be another restore.
        let is_restoring = self
            .blocked_commands
            .iter()
            .any(|command| matches!(command, ExecutorCommand::Restore(_)));
        !is_restoring
            && self
                .request_selector
                .as_ref()
                .is_some_and(|selector| selector.selects_request(request))
    }
}
