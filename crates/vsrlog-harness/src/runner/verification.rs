//! The end of a run: waits until all replicas have the same log, reads their states, stops them,
//! and gives the verifier the history and one replica's log.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use vsrlog::{Entry, LogHead, ReplicaStatus, read_log};

use super::progress::Progress;
use crate::driver::Driver;
use crate::faults::FaultRecord;
use crate::load::{BatchDescription, Workload};
use crate::monitor::{Monitor, is_serving};
use crate::records::{ClientHistory, ReplicaState};
use crate::report::Coverage;
use crate::verifier::verify_run;

/// This many popular accounts, and as many others, are read from each replica.
const SAMPLED_ACCOUNT_COUNT: u64 = 4000;
const PROGRESS_INTERVAL_OPS: u64 = 256;

/// Returns the state of each replica once all have synced and applied the same log.
pub(super) async fn read_final_states<D: Driver>(
    monitor: &Monitor,
    driver: &D,
    workload: &Workload,
    acknowledged_op: u64,
) -> anyhow::Result<Vec<ReplicaState>> {
    let is_settled = |status: &ReplicaStatus, head: LogHead| {
        let positions = [status.head.op, status.synced_op, status.applied_op];
        is_serving(status) && status.view == head.view && positions == [head.op; 3]
    };
    let find_statuses = || {
        let statuses = monitor.get_all_latest()?;
        let head = statuses[0].head;
        let are_settled = statuses.iter().all(|status| is_settled(status, head));
        // Without the second condition, all statuses could be from before the last request.
        (are_settled && head.op.0 >= acknowledged_op).then_some(statuses)
    };
    let statuses = monitor.wait_until("all replicas to apply the same log", find_statuses).await?;
    let ids = workload.sample_account_ids(SAMPLED_ACCOUNT_COUNT);
    let mut states = Vec::new();
    for ReplicaStatus { id, head, .. } in statuses {
        let context = || format!("cannot read the final state of replica {id}");
        let summary = driver.get_summary(id).await.with_context(context)?;
        let reply = driver.lookup_accounts(Some(id), &ids).await.with_context(context)?;
        let lookups = reply.into_lookups(&ids);
        states.push(ReplicaState {
            head_op: head.op.0,
            head_checksum: head.checksum,
            summary,
            lookups,
        });
    }
    Ok(states)
}

/// Everything that the verifier needs, after the replicas have stopped.
pub(super) struct Verification {
    pub(super) workload: Arc<Workload>,
    pub(super) histories: Vec<ClientHistory<BatchDescription>>,
    pub(super) states: Vec<ReplicaState>,
    pub(super) faults: Vec<FaultRecord>,
    pub(super) data_directories: Vec<PathBuf>,
    pub(super) progress: Arc<Progress>,
}

/// Counts the entries up to a backup's head that the final log lacks at the same op number.
struct DroppedOps {
    head: LogHead,
    last_kept_op: u64,
}

impl DroppedOps {
    /// Two logs are equal up to any op at which they have the same view, and an entry of a later
    /// view than the head's cannot be one that the backup held.
    fn observe_entry(&mut self, entry: LogHead) {
        if entry.view == self.head.view {
            self.last_kept_op = entry.op.0;
        }
    }

    fn count_ops(&self) -> u64 {
        self.head.op.0.saturating_sub(self.last_kept_op)
    }
}

impl Verification {
    /// Returns what was verified, and `dropped_ops`. Blocks while it reads the whole log.
    pub(super) fn verify_answers(self) -> anyhow::Result<(Coverage, Option<u64>)> {
        // The scrubber may not yet have found all the blocks that a fault damaged.
        let is_changed = |replica: &usize| {
            self.faults
                .iter()
                .any(|fault| fault.has_changed_disk && fault.replicas.contains(replica))
        };
        let replica = (0..self.data_directories.len()).min_by_key(is_changed).unwrap_or(0);
        let log = read_log(&self.data_directories[replica])
            .with_context(|| format!("cannot open the log of replica {replica}"))?;

        let backlogs = self.faults.iter().filter_map(|fault| fault.backlog);
        let mut dropped: Vec<_> =
            backlogs.map(|backlog| DroppedOps { head: backlog.head, last_kept_op: 0 }).collect();
        let head_op = log.get_head().op.0;
        let observe_entry = |entry: &Result<Entry, _>| {
            let Ok(entry) = entry.as_ref().map(|entry| entry.get_header().to_head()) else {
                return;
            };
            dropped.iter_mut().for_each(|dropped| dropped.observe_entry(entry));
            if entry.op.0.is_multiple_of(PROGRESS_INTERVAL_OPS) {
                self.progress.show_status(entry.op.0 as f64 / head_op as f64, "verifying");
            }
        };
        let generate_batch = |description: &_| self.workload.generate_batch(description);
        let result =
            verify_run(&self.histories, generate_batch, log.inspect(observe_entry), &self.states);
        let verified = result.context("verification failed")?;
        let coverage = Coverage {
            head_op: verified.head_op,
            requests: verified.acknowledged_request_count,
            reads: verified.read_count,
            accounts: verified.summary.account_count,
            transfers: verified.summary.transfer_count,
            accepted_transfers: verified.summary.ok_transfer_count,
            total_amount: verified.summary.total_debits,
        };
        Ok((coverage, dropped.iter().map(DroppedOps::count_ops).reduce(|sum, count| sum + count)))
    }
}

#[cfg(test)]
mod tests {
    use vsrlog::{OpNumber, View};

    use super::*;

    #[test]
    fn entries_replaced_by_a_later_view_count_as_dropped() {
        let create_head =
            |view, op| LogHead { view: View(view), op: OpNumber(op), ..LogHead::default() };
        let count_dropped = |views: &[u32]| {
            let mut dropped = DroppedOps { head: create_head(2, 4), last_kept_op: 0 };
            (1..).zip(views).for_each(|(op, &view)| dropped.observe_entry(create_head(view, op)));
            dropped.count_ops()
        };
        assert_eq!(count_dropped(&[1, 2, 2, 2, 2, 3]), 0);
        assert_eq!(count_dropped(&[1, 2, 2, 2, 3]), 0);
        assert_eq!(count_dropped(&[1, 2, 3, 3, 3]), 2);
    }
}
