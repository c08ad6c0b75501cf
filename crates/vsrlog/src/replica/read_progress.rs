//! The reads that have an unfinished job or an unacknowledged answer.
//!
//! A client cannot tell a slow read from a failed replica, and a repetition makes the read slower still. So
//! the replica reports such reads to their clients, and ignores their repetitions.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_format::message::{Rejection, RejectionReason};
use vsrlog_format::types::{ConnectionId, SessionId};

/// Together with [`MIN_REPORTED_AGE`], it is below a client's default retry timeout.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A stage that ends within this time costs no message.
const MIN_REPORTED_AGE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadStage {
    Job,
    Transfer,
}

/// The last field is the read's id.
type StageKey = (ConnectionId, ReadStage, u64);

/// When each stage began.
#[derive(Default)]
pub(super) struct ReadProgress(Mutex<BTreeMap<StageKey, Instant>>);

impl ReadProgress {
    /// Returns `None` if the read is already in `stage`.
    pub(super) fn begin_stage(
        self: &Arc<Self>,
        connection: ConnectionId,
        read_id: u64,
        stage: ReadStage,
    ) -> Option<StageGuard> {
        let (mut start_times, key) = (self.lock_start_times(), (connection, stage, read_id));
        let job_start_time = start_times.get(&(connection, ReadStage::Job, read_id)).copied();
        let Entry::Vacant(entry) = start_times.entry(key) else { return None };
        entry.insert(job_start_time.unwrap_or_else(Instant::now));
        Some(StageGuard { progress: Arc::clone(self), key })
    }

    pub(super) fn contains_read(&self, connection: ConnectionId, read_id: u64) -> bool {
        let start_times = self.lock_start_times();
        [ReadStage::Job, ReadStage::Transfer]
            .iter()
            .any(|&stage| start_times.contains_key(&(connection, stage, read_id)))
    }

    /// Returns a report for each job, and one for all answers of a connection.
    pub(super) fn list_reports(&self) -> Vec<(ConnectionId, Rejection)> {
        let now = Instant::now();
        let keys: Vec<_> = (self.lock_start_times().iter())
            .filter_map(|(&key, &start_time)| (start_time + MIN_REPORTED_AGE <= now).then_some(key))
            .collect();
        let create_report = |(connection, stage, read_id)| {
            let (reason, id) = match stage {
                ReadStage::Job => (RejectionReason::ReadRunning, read_id),
                ReadStage::Transfer => (RejectionReason::AnswerInTransit, 0),
            };
            (connection, Rejection { reason, session: SessionId(0), id })
        };
        let mut reports: Vec<_> = keys.into_iter().map(create_report).collect();
        reports.dedup();
        reports
    }

    fn lock_start_times(&self) -> MutexGuard<'_, BTreeMap<StageKey, Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Ends a stage when it is dropped.
pub(super) struct StageGuard {
    progress: Arc<ReadProgress>,
    key: StageKey,
}

impl Drop for StageGuard {
    fn drop(&mut self) {
        self.progress.lock_start_times().remove(&self.key);
    }
}
