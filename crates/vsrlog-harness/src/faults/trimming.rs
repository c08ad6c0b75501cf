//! The waits of `--wait-for-trimming`, which make a `kill` exercise checkpoints on any machine.

use tokio::sync::MutexGuard;
use tokio::time::sleep;

use super::Scheduler;
use crate::monitor::{POLL_INTERVAL, is_serving};

impl Scheduler {
    /// Waits until no other `kill` is active, and all replicas serve from a trimmed log. The next
    /// `kill` waits until the returned guard is dropped.
    pub(super) async fn wait_for_trimmed_logs(&self) -> MutexGuard<'_, ()> {
        let guard = self.kill_lock.lock().await;
        self.monitor.refresh_statuses().await;
        let is_ready = || {
            let statuses = self.monitor.get_all_latest();
            statuses.is_some_and(|all| all.iter().all(|s| is_serving(s) && s.trimmed_op.0 > 0))
        };
        while !is_ready() {
            sleep(POLL_INTERVAL).await;
        }
        guard
    }

    /// Waits until no running replica retains the ops that a replica killed before this call needs.
    pub(super) async fn wait_for_trimmed_gap(&self) {
        self.monitor.refresh_statuses().await;
        let statuses = self.processes.list_running_replicas().into_iter();
        let statuses = statuses.filter_map(|replica| self.monitor.get_latest(replica));
        let head_op = statuses.map(|status| status.head.op.0).max().unwrap_or(0);
        while !self.monitor.have_trimmed_after(&self.processes.list_running_replicas(), head_op) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
