//! Gives a checkpoint more threads while committed requests wait for it.
//!
//! Every replica writes every checkpoint, and a saturating load follows the speed of the primary's. A replica that is
//! behind can then gain only if its checkpoints are faster. `journal/store-catch-up.md` has the figures.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use vsrlog_core::ReplicaStatus;

const HELPER_THREAD_COUNT: usize = 3;

/// Whether this replica has stopped applying until its checkpoint is written.
#[derive(Default)]
pub(crate) struct CatchUp(AtomicBool);

impl CatchUp {
    pub(crate) fn record_progress(&self, previous: &ReplicaStatus, status: &ReplicaStatus) {
        let is_stalled =
            status.applied_op == previous.applied_op && status.applied_op < previous.commit;
        self.0.store(is_stalled && status.is_waiting_for_checkpoint, Ordering::Relaxed);
    }

    /// During a stall, calls `task` on this thread and on as many helper threads as can be started.
    pub(super) fn run_task(&self, task: &(dyn Fn() + Sync)) {
        if !self.0.load(Ordering::Relaxed) {
            return;
        }
        thread::scope(|scope| {
            for _ in 0..HELPER_THREAD_COUNT {
                let _ =
                    thread::Builder::new().name("page-hash".to_owned()).spawn_scoped(scope, task);
            }
            task();
        });
    }
}
