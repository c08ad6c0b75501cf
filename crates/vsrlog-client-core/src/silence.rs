//! Which connected replicas send neither acknowledgements nor data.
//!
//! The connection to a crashed replica stays open for seconds, and its last report of progress stays valid.
//! Missing acknowledgements alone do not show a crash, because a full queue drops them while data arrives.

use std::time::Duration;

use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{Instant, ReplicaId};

/// A report of missing acknowledgements is ignored for this long after data has arrived.
const MIN_ARRIVAL_AGE: Duration = Duration::from_millis(500);
/// Such a report is valid for this long. The transport repeats it.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct SilenceTracker {
    arrival_times: [Option<Instant>; MAX_REPLICA_COUNT],
    report_times: [Option<Instant>; MAX_REPLICA_COUNT],
}

impl SilenceTracker {
    pub(super) fn record_arrival(&mut self, now: Instant, replica: ReplicaId) {
        let index = replica.to_index();
        if index < MAX_REPLICA_COUNT {
            (self.arrival_times[index], self.report_times[index]) = (Some(now), None);
        }
    }

    pub(super) fn record_missing_acks(&mut self, now: Instant, replica: ReplicaId) {
        if let Some(arrival_time) = self.arrival_times.get(replica.to_index())
            && arrival_time.is_none_or(|time| now - time >= MIN_ARRIVAL_AGE)
        {
            self.report_times[replica.to_index()] = Some(now);
        }
    }

    pub(super) fn is_silent(&self, now: Instant, replica: ReplicaId) -> bool {
        let report_time = self.report_times.get(replica.to_index()).copied().flatten();
        report_time.is_some_and(|time| now - time < REPORT_TIMEOUT)
    }
}
