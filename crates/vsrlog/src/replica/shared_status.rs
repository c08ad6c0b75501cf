//! The replica's latest status, for the threads that do not run the protocol.

use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_core::{ReplicaStatus, WaitReason};

pub(super) struct SharedStatus {
    /// The status, and when it was published.
    latest: Mutex<(ReplicaStatus, Instant)>,
    max_age: Duration,
    /// Only the metrics show it.
    pub(super) outvoted_peer_count: AtomicUsize,
    /// The monitor's last result of [`super::starvation`], which the protocol takes.
    pub(super) is_starved: AtomicBool,
    /// The monitor's last result of [`vsrlog_transport::CorePlacer::has_exclusive_cores`].
    pub(super) has_exclusive_cores: AtomicBool,
}

impl SharedStatus {
    pub(super) fn new(status: ReplicaStatus, max_age: Duration) -> Self {
        Self {
            latest: Mutex::new((status, Instant::now())),
            max_age,
            outvoted_peer_count: 0.into(),
            is_starved: false.into(),
            has_exclusive_cores: false.into(),
        }
    }

    /// Replaces the status, unless that would block.
    pub(super) fn publish_status(&self, status: ReplicaStatus) {
        if let Ok(mut latest) = self.latest.try_lock() {
            *latest = (status, Instant::now());
        }
    }

    /// Returns the latest status. From `max_age` on, it is not ready.
    pub(super) fn get_status(&self) -> ReplicaStatus {
        let (mut status, time) = self.latest.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if time.elapsed() >= self.max_age {
            mark_unready(&mut status, WaitReason::Unresponsive);
        }
        status
    }
}

pub(super) fn mark_unready(status: &mut ReplicaStatus, reason: WaitReason) {
    (status.wait_reason, status.is_serving) = (Some(reason), false);
}
