//! Polls the status of every replica. The queries bypass the emulator, so network faults do not
//! hide a replica from the runner.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::bail;
use tokio::task::JoinSet;
use vsrlog::status::WaitReason;
use vsrlog::{Client, ReplicaId, ReplicaStatus};
use vsrlog::{Role, Standing};

use crate::metrics::{CheckpointCounters, StatusSample};

/// The pause between two queries to one replica, and so the resolution of `catch_up_s`.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// A wait fails when no replica has synced, fetched or applied anything for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A wait fails after this long even if the replicas keep working.
const WAIT_TIMEOUT: Duration = Duration::from_secs(900);

struct State {
    /// `None` for a replica whose last query failed.
    latest: Vec<Option<ReplicaStatus>>,
    /// When the last completed query to each replica began.
    query_times: Vec<Option<Instant>>,
    highest_commit: u64,
    /// Samples are kept once this is set. Those from before it get the time zero.
    origin: Option<Instant>,
    samples: Vec<Vec<StatusSample>>,
}

pub(crate) struct Monitor {
    state: Mutex<State>,
}

/// Returns whether the replica is a verified member of a started view.
pub(crate) fn is_serving(status: &ReplicaStatus) -> bool {
    has_started_view(status) && status.standing == Standing::Verified
}

fn has_started_view(status: &ReplicaStatus) -> bool {
    matches!(status.role, Role::Primary | Role::Backup)
}

impl Monitor {
    /// Starts one task per replica. They run until the returned set is dropped.
    pub(crate) fn start_polling(
        client: &Client,
        replica_count: usize,
        interval: Duration,
    ) -> (Arc<Self>, JoinSet<()>) {
        let state = State {
            latest: vec![None; replica_count],
            query_times: vec![None; replica_count],
            highest_commit: 0,
            origin: None,
            samples: vec![Vec::new(); replica_count],
        };
        let monitor = Arc::new(Self { state: Mutex::new(state) });
        let mut tasks = JoinSet::new();
        for replica in 0..replica_count {
            let (monitor, client) = (Arc::clone(&monitor), client.with_timeout(QUERY_TIMEOUT));
            tasks.spawn(async move {
                loop {
                    let queried = Instant::now();
                    let status = client.get_status(ReplicaId(replica as u8)).await;
                    monitor.record_status(replica, queried, status.ok());
                    tokio::time::sleep(interval).await;
                }
            });
        }
        (monitor, tasks)
    }

    /// Starts to keep samples, with times since `origin`.
    pub(crate) fn start_sampling(&self, origin: Instant) {
        let state = &mut *self.lock_state();
        state.origin = Some(origin);
        for (status, samples) in state.latest.iter().zip(&mut state.samples) {
            let zero = Duration::ZERO;
            samples.extend(status.iter().map(|status| create_sample(status, zero, zero)));
        }
    }

    pub(crate) fn take_samples(&self) -> Vec<Vec<StatusSample>> {
        self.lock_state().samples.iter_mut().map(std::mem::take).collect()
    }

    pub(crate) fn get_latest(&self, replica: usize) -> Option<ReplicaStatus> {
        self.lock_state().latest[replica].clone()
    }

    /// Returns the latest status of every member, if every one has answered its last query.
    pub(crate) fn get_all_latest(&self) -> Option<Vec<ReplicaStatus>> {
        let latest = &self.lock_state().latest;
        let joined = latest
            .iter()
            .flatten()
            .filter(|status| status.wait_reason != Some(WaitReason::Membership));
        let membership = joined
            .map(|status| &status.membership)
            .max_by_key(|membership| membership.get_epoch())?;
        membership.iter_replicas().map(|id| latest.get(id.to_index())?.clone()).collect()
    }

    /// Returns the highest commit number that any replica has ever reported.
    pub(crate) fn get_highest_commit(&self) -> u64 {
        self.lock_state().highest_commit
    }

    /// Returns the primary of the highest started view, if it reports that role itself.
    pub(crate) fn find_primary(&self) -> Option<usize> {
        let state = self.lock_state();
        let started = state.latest.iter().flatten().filter(|status| has_started_view(status));
        let status = started.max_by_key(|status| (status.view, status.role == Role::Primary))?;
        (status.role == Role::Primary).then(|| status.id.to_index())
    }

    /// Returns whether each of `replicas` has reported that it has trimmed an op after `op`.
    pub(crate) fn have_trimmed_after(&self, replicas: &[usize], op: u64) -> bool {
        let get_trimmed_op = |&replica| self.get_latest(replica).map(|status| status.trimmed_op.0);
        replicas.iter().all(|replica| get_trimmed_op(replica) > Some(op))
    }

    /// Waits until every latest status, or its absence, results from a query made after this call.
    pub(crate) async fn refresh_statuses(&self) {
        let start = Some(Instant::now());
        while self.lock_state().query_times.iter().any(|&time| time < start) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Polls `find` until it returns a value. On a timeout, the error has every replica's status.
    pub(crate) async fn wait_until<T>(
        &self,
        condition: &str,
        mut find: impl FnMut() -> Option<T>,
    ) -> anyhow::Result<T> {
        let start = Instant::now();
        let (mut positions, mut change_time) = (self.list_positions(), start);
        loop {
            if let Some(value) = find() {
                return Ok(value);
            }
            if std::mem::replace(&mut positions, self.list_positions()) != positions {
                change_time = Instant::now();
            }
            if change_time.elapsed() > STALL_TIMEOUT || start.elapsed() > WAIT_TIMEOUT {
                let (waited_s, statuses) = (start.elapsed().as_secs(), self.format_statuses());
                bail!("timed out after waiting {waited_s} s for {condition}:\n{statuses}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn format_statuses(&self) -> String {
        let format_status = |(replica, status): (usize, &Option<ReplicaStatus>)| {
            let Some(status) = status else { return format!("  replica {replica}: no answer") };
            let ReplicaStatus { view, role, standing, synced_op, commit, applied_op, .. } = status;
            let reason = status.wait_reason.map(|reason| format!("; {reason}")).unwrap_or_default();
            format!(
                "  replica {replica}: view {view}, {role:?}, {standing:?}, head {}, synced \
                 {synced_op}, commit {commit}, applied {applied_op}{reason}",
                status.head.op
            )
        };
        self.lock_state()
            .latest
            .iter()
            .enumerate()
            .map(format_status)
            .collect::<Vec<_>>()
            .join("\n")
    }

    fn list_positions(&self) -> Vec<(u64, u64, [Option<u64>; 2])> {
        let state = self.lock_state();
        state
            .latest
            .iter()
            .flatten()
            .map(|status| {
                let remaining_bytes =
                    status.transfer.as_ref().map(|transfer| transfer.remaining_bytes);
                let missing_bytes = status.history.as_ref().map(|history| history.missing_bytes);
                (status.synced_op.0, status.applied_op.0, [remaining_bytes, missing_bytes])
            })
            .collect()
    }

    fn record_status(&self, replica: usize, queried: Instant, status: Option<ReplicaStatus>) {
        let mut state = self.lock_state();
        if let Some(status) = &status {
            state.highest_commit = state.highest_commit.max(status.commit.0);
            if let Some(origin) = state.origin {
                let queried = queried.saturating_duration_since(origin);
                state.samples[replica].push(create_sample(status, queried, origin.elapsed()));
            }
        }
        (state.latest[replica], state.query_times[replica]) = (status, Some(queried));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create_sample(status: &ReplicaStatus, queried: Duration, answered: Duration) -> StatusSample {
    StatusSample {
        queried,
        answered,
        started_view: has_started_view(status).then_some(status.view.0),
        is_verified: status.standing == Standing::Verified,
        applied_op: status.applied_op.0,
        processor_time: status.processor_time.unwrap_or_default(),
        checkpoints: CheckpointCounters {
            boot_id: status.boot_id,
            completed_count: status.checkpoint_count,
            transfer_count: status.transfer_count,
            is_fetching: status.transfer.is_some(),
        },
    }
}
