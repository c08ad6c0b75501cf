//! The end of a run: waits until all replicas have the same log, reads their states, stops them,
//! and gives the verifier the history and one replica's log.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use foldhash::HashSet;
use vsrlog::storage::LogHead;
use vsrlog::{OpNumber, ReplicaStatus};
use vsrlog_format::history::ViewHistory;
use vsrlog_storage::{FileDisk, LogIterator};

use super::progress::Progress;
use crate::driver::Driver;
use crate::faults::FaultRecord;
use crate::load::{BatchDescription, Workload};
use crate::monitor::{Monitor, is_serving};
use crate::records::{ClientHistory, Decision, Expiry, ReplicaState, Transfer, Write};
use crate::report::{Coverage, Report};
use crate::verifier::verify_run;

/// This many popular accounts, and as many others, are read from each replica.
const SAMPLED_ACCOUNT_COUNT: u64 = 4000;
/// One transfer from each of this many writes is looked up on each replica.
const SAMPLED_WRITE_COUNT: usize = 1000;
const PROGRESS_STEP_COUNT: usize = 2000;
/// Ten times the timeout of a hold.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(300);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns transfer ids from writes that are spread evenly over the clients' histories, and beside
/// some of them an id that nobody has sent.
fn sample_transfer_ids(
    workload: &Workload,
    histories: &[ClientHistory<BatchDescription>],
) -> Vec<u128> {
    let writes = histories.iter().flat_map(|history| &history.writes);
    let step = writes.clone().count().div_ceil(SAMPLED_WRITE_COUNT).max(1);
    let sample_id = |(index, write): (usize, &Write<_>)| {
        let batch = workload.generate_batch(&write.description);
        Some(batch.get_transfers().get(index % batch.count_items())?.id)
    };
    let mut ids: Vec<_> = writes.step_by(step).enumerate().filter_map(sample_id).collect();
    ids.extend(ids.iter().step_by(10).map(|id| id ^ 1).collect::<Vec<_>>());
    ids
}

/// Returns the seeds of the batches that were submitted more than once.
fn list_repeated_seeds(histories: &[ClientHistory<BatchDescription>]) -> HashSet<u64> {
    let writes = histories.iter().flat_map(|history| &history.writes);
    let mut seeds: Vec<_> = writes.filter_map(|write| write.description.get_seed()).collect();
    seeds.sort_unstable();
    seeds.array_windows().filter(|[a, b]| a == b).map(|[seed, _]| *seed).collect()
}

/// Returns the status of each member once all have synced and applied the same log.
pub(super) async fn wait_until_settled(monitor: &Monitor) -> anyhow::Result<Vec<ReplicaStatus>> {
    let is_settled = |status: &ReplicaStatus, head: LogHead| {
        let positions = [status.head.op, status.synced_op, status.applied_op];
        is_serving(status) && status.view == head.view && positions == [head.op; 3]
    };
    let find_statuses = || {
        let statuses = monitor.get_all_latest()?;
        let head = statuses[0].head;
        statuses.iter().all(|status| is_settled(status, head)).then_some(statuses)
    };
    // A status from before the last reply, or before the end of the last fault, proves nothing.
    monitor.refresh_statuses().await;
    monitor.wait_until("all replicas to apply the same log", find_statuses).await
}

/// Waits until no hold is open, and returns a history with the expiries. No reply shows those, so it exports them.
pub(super) async fn record_expiries<D: Driver>(
    monitor: &Monitor,
    driver: &D,
    histories: &[ClientHistory<BatchDescription>],
) -> anyhow::Result<ClientHistory<BatchDescription>> {
    let deadline = Instant::now() + EXPIRY_TIMEOUT;
    while let count @ 1.. = driver.count_open_holds().await.context("cannot count the holds")? {
        anyhow::ensure!(
            Instant::now() < deadline,
            "{count} holds have not expired {EXPIRY_TIMEOUT:?} after the load"
        );
        tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
    }
    let last_op = wait_until_settled(monitor).await?[0].head.op.0;
    let load_ops = histories.iter().flat_map(|history| {
        let writes =
            history.writes.iter().enumerate().filter(|(_, write)| {
                matches!(write.description, BatchDescription::Transfers { .. })
            });
        writes.filter_map(|(index, _)| Some(history.get_reply(index)?.0.op))
    });
    let (sender, mut receiver) = tokio::sync::mpsc::channel::<Vec<Decision>>(8);
    let mut history = ClientHistory::default();
    let collect_expiries = async {
        while let Some(rows) = receiver.recv().await {
            let rows = rows.into_iter().filter(|row| row.transfer.flags & Transfer::EXPIRED != 0);
            history.expiries.extend(rows.map(|Decision { op, timestamp_ns, transfer, .. }| {
                Expiry {
                    op,
                    timestamp_ns,
                    id: transfer.id,
                    hold_id: transfer.pending_id,
                    amount: transfer.amount,
                }
            }));
        }
    };
    let export = driver.export_transfers(None, load_ops.min().unwrap_or(1)..=last_op, sender);
    tokio::join!(export, collect_expiries).0.context("cannot export the expiries")?;
    Ok(history)
}

/// Returns the state of each replica once all have synced and applied the same log.
pub(super) async fn read_final_states<D: Driver>(
    monitor: &Monitor,
    driver: &D,
    workload: &Workload,
    histories: &[ClientHistory<BatchDescription>],
) -> anyhow::Result<Vec<ReplicaState>> {
    let statuses = wait_until_settled(monitor).await?;
    let ids = workload.sample_account_ids(SAMPLED_ACCOUNT_COUNT);
    let transfer_ids = sample_transfer_ids(workload, histories);
    let mut states = Vec::new();
    for ReplicaStatus { id, head, .. } in statuses {
        let context = || format!("cannot read the final state of replica {id}");
        let summary = driver.get_summary(id).await.with_context(context)?;
        let reply = driver.lookup_accounts(Some(id), &ids).await.with_context(context)?;
        let lookups = reply.into_lookups(&ids);
        let mut transfer_lookups = Vec::new();
        if !transfer_ids.is_empty() {
            let states = driver.lookup_transfers(id, &transfer_ids).await.with_context(context)?;
            transfer_lookups.extend(transfer_ids.iter().copied().zip(states));
        }
        states.push(ReplicaState {
            head_op: head.op.0,
            head_checksum: head.checksum,
            summary,
            lookups,
            transfer_lookups,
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
    /// Empty if the logs are on other machines. The acknowledgements then stand for all ops.
    pub(super) data_directories: Vec<PathBuf>,
    pub(super) local_budget_mib: Option<u64>,
    pub(super) progress: Arc<Progress>,
}

/// What a successful verification adds to the report.
pub(super) struct Verified {
    pub(super) coverage: Coverage,
    /// For each `kill_with_backlog`, the backups' head and the count of its dropped ops, if known.
    dropped_ops: Vec<(LogHead, Option<u64>)>,
}

impl Verified {
    pub(super) fn fill_report(self, report: &mut Report) {
        (report.verified, report.coverage) = (true, Some(self.coverage));
        let counts = self.dropped_ops.iter().map(|&(_, count)| count);
        report.metrics.dropped_ops = counts.reduce(|sum, count| Some(sum? + count?)).flatten();
        let unknown = self.dropped_ops.iter().find(|(_, count)| count.is_none());
        if let Some((LogHead { view, op, .. }, _)) = unknown.filter(|_| !report.answers_only) {
            report.failures.push(format!(
                "dropped_ops is unknown: the backups held op {op} of view {view}, and the view \
                 history of the final log does not have that view"
            ));
        }
    }
}

/// Counts the entries up to a backup's `head` that the final log lacks at the same op number. The
/// log ends at `final_op`, and its view `history` also covers trimmed ops.
///
/// Two logs are equal up to any op at which they have the same view, and an entry of a later view
/// than the head's cannot be one that the backup held.
fn count_dropped_ops(head: LogHead, history: &ViewHistory, final_op: OpNumber) -> Option<u64> {
    Some(head.op.0.saturating_sub(history.find_last_op(head.view, final_op)?.0))
}

impl Verification {
    /// Blocks while it reads one replica's log and replays the whole history.
    pub(super) fn verify_answers(self) -> anyhow::Result<Verified> {
        let open_log = |replica: usize| {
            FileDisk::open_read_only(&self.data_directories[replica])
                .and_then(|disk| LogIterator::open(Arc::new(disk)))
                .with_context(|| format!("cannot open the log of replica {replica}"))
        };
        let log = self.choose_replica().map(open_log).transpose()?;
        let (mut dropped_ops, mut trimmed_op) = (Vec::new(), self.states[0].head_op);
        if let Some(stored) = log.as_ref().map(LogIterator::get_stored_state) {
            let heads = self.faults.iter().filter_map(|fault| Some(fault.backlog?.head));
            let count = |head| (head, count_dropped_ops(head, &stored.history, stored.head.op));
            (dropped_ops, trimmed_op) = (heads.map(count).collect(), stored.trimmed_op.0);
        }
        let log = log.into_iter().flatten();

        let write_count: usize = self.histories.iter().map(|history| history.writes.len()).sum();
        // The counter is shared by threads, so only a sample of the batches updates it.
        let step = write_count.div_ceil(PROGRESS_STEP_COUNT).max(1);
        let generated_count = AtomicUsize::new(0);
        let generate_batch = |description: &_| {
            if rand::random_range(0..step) == 0 {
                let count = generated_count.fetch_add(step, Ordering::Relaxed);
                self.progress
                    .show_status((count as f64 / write_count as f64).min(1.0), "verifying");
            }
            self.workload.generate_batch(description)
        };
        let repeated_seeds = list_repeated_seeds(&self.histories);
        let may_repeat = |batch: &BatchDescription| {
            batch.get_seed().is_some_and(|seed| repeated_seeds.contains(&seed))
        };
        let verified = verify_run(
            &self.histories,
            generate_batch,
            may_repeat,
            |seed| self.workload.list_read_ids(seed),
            trimmed_op,
            log,
            &self.states,
            self.local_budget_mib,
        )
        .context("verification failed")?;
        let coverage = Coverage {
            head_op: verified.head_op,
            trimmed_op,
            requests: verified.acknowledged_request_count,
            reads: verified.read_count,
            accounts: verified.summary.account_count,
            transfers: verified.summary.transfer_count,
            accepted_transfers: verified.summary.ok_transfer_count,
            total_amount: verified.summary.total_debits,
        };
        Ok(Verified { coverage, dropped_ops })
    }

    /// Returns the replica whose log is read. The scrubber may not yet have found all the blocks that
    /// a fault damaged, and a replica that lagged may have replaced its log by a checkpoint.
    fn choose_replica(&self) -> Option<usize> {
        let get_rank = |replica: &usize| {
            let faults = self.faults.iter().filter(|fault| fault.replicas.contains(replica));
            let is_cut_off = |fault: &FaultRecord| {
                fault.backlog.is_some_and(|backlog| backlog.cut_backups.contains(replica))
            };
            let has_changed_disk = faults.clone().any(|fault| fault.has_changed_disk);
            (has_changed_disk, faults.count(), self.faults.iter().any(is_cut_off))
        };
        (0..self.data_directories.len()).min_by_key(get_rank)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog::View;
    use vsrlog_format::history::ViewRun;
    use vsrlog_format::types::Epoch;
    use zerocopy::IntoBytes;

    use super::*;

    fn create_head() -> LogHead {
        LogHead { view: View(2), op: OpNumber(4), ..LogHead::default() }
    }

    #[test]
    fn entries_replaced_by_a_later_view_count_as_dropped() {
        let count_dropped = |runs: &[(u32, u64)]| {
            let create_run =
                |&(view, op)| ViewRun { first_op: OpNumber(op), epoch: Epoch(0), view: View(view) };
            let runs: Vec<_> = runs.iter().map(create_run).collect();
            let history = ViewHistory::decode(runs.as_bytes()).unwrap();
            count_dropped_ops(create_head(), &history, OpNumber(9))
        };
        assert_eq!(count_dropped(&[(1, 1), (2, 2), (3, 6)]), Some(0));
        assert_eq!(count_dropped(&[(1, 1), (2, 2), (3, 5)]), Some(0));
        assert_eq!(count_dropped(&[(1, 1), (2, 2), (3, 3)]), Some(2));
        assert_eq!(count_dropped(&[(3, 5)]), None);
    }

    #[test]
    fn unknown_count_of_dropped_ops_fails_the_run() {
        let dropped_ops = vec![(create_head(), Some(0)), (create_head(), None)];
        let mut report = Report::default();
        Verified { coverage: Coverage::default(), dropped_ops }.fill_report(&mut report);
        assert_eq!(report.metrics.dropped_ops, None);
        assert!(report.failures[0].starts_with("dropped_ops is unknown"));
    }
}
