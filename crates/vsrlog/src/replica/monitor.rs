//! Logs changes of the replica's status, watches its memory and cores, and waits for the other tasks when the replica stops.
//!
//! Logging can block, so it is done here, from snapshots. A healthy replica logs nothing here.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use vsrlog_core::{ReplicaStatus, TraceEvent, TransferProgress, ViewChangeReport};
use vsrlog_format::digest::Divergence;
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{CorePlacer, ReplicaEvent};

use super::clock_log::ClockLog;
use super::lifecycle::Lifecycle;
use super::memory_plan::release_memory_near_limit;
use super::shared_status::SharedStatus;
use super::starvation::StarvationMeter;
use super::task_group::TaskGroup;
use crate::store::CatchUp;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A shorter wait, such as a view change, is routine.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const TRANSFER_LOG_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn log_start(
    id: ReplicaId,
    directory: &Path,
    stored: &StoredState,
    trust_disk: bool,
    memory_limit: Option<u64>,
) {
    let (replica, directory) = (id.0, directory.display());
    let (view, head_op) = (stored.durable_state.view.0, stored.head.op.0);
    let checkpoint_op = stored.checkpoint.head.op.0;
    let memory_limit_mib = memory_limit.map(|bytes| bytes >> 20);
    tracing::info!(replica, %directory, view, head_op, checkpoint_op, trust_disk, memory_limit_mib, "starting");
    if stored.durable_state.is_empty {
        tracing::warn!(replica, %directory, "data is missing; no vote until it is copied from peers");
    }
    if !stored.damaged_ranges.is_empty() {
        tracing::warn!(replica, ops = ?stored.damaged_ranges, "damaged ops need repair from peers");
    }
}

pub(super) fn log_ignored_tolerance(
    id: ReplicaId,
    membership: &crate::Membership,
    configured: usize,
) {
    if let Some(stored) = membership.find_rollback_tolerance()
        && ![stored.into(), crate::tuning::ProtocolConfig::default().rollback_tolerance]
            .contains(&configured)
    {
        let message = "protocol.rollback_tolerance is ignored; use `member set-rollback-tolerance`";
        tracing::warn!(replica = id.0, configured, stored, "{message}");
    }
}

pub(super) fn log_link_event(id: ReplicaId, event: &ReplicaEvent) {
    match event {
        ReplicaEvent::ReplicaDisconnected(peer, cause) if cause.is_permanent() => {
            tracing::warn!(replica = id.0, peer = peer.0, "cannot connect: {cause}");
        }
        ReplicaEvent::NodeDisconnected(peer, cause) if cause.is_permanent() => {
            tracing::warn!(peer = peer.0, "cannot connect to a node: {cause}");
        }
        ReplicaEvent::ReplicaRefused(address, cause) => {
            tracing::warn!(replica = id.0, %address, "refused a replica's connection: {cause}");
        }
        ReplicaEvent::ReplicaDisconnected(peer, cause) => {
            tracing::debug!(replica = id.0, peer = peer.0, "disconnected: {cause}");
        }
        _ => {}
    }
}

/// Announces the stop however the monitor ends, even by a panic in a `tracing` subscriber.
struct StopGuard<'a> {
    lifecycle: &'a Lifecycle,
    workers: Option<TaskGroup>,
}

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.lifecycle.record_monitor_panic();
        }
        self.workers = None;
        self.lifecycle.mark_stopped();
    }
}

#[expect(clippy::too_many_arguments, reason = "each is the subject of one periodic job")]
pub(super) async fn run_monitor(
    lifecycle: &Lifecycle,
    workers: TaskGroup,
    shared_status: &SharedStatus,
    trace_events: &Receiver<TraceEvent>,
    view_changes: &Receiver<ViewChangeReport>,
    memory_limit: Option<u64>,
    catch_up: &CatchUp,
    mut placer: CorePlacer,
) {
    let _guard = StopGuard { lifecycle, workers: Some(workers) };
    let replica = lifecycle.replica.0;
    let mut previous = shared_status.get_status();
    let mut warning_time = Instant::now() + FIRST_WARNING_DELAY;
    let mut transfer_log_time = Instant::now();
    let mut clock_log = ClockLog::default();
    // The primaries of a node with many groups would all hand over at once.
    let mut starvation_meter = lifecycle.span.is_none().then(StarvationMeter::new);
    while lifecycle.wait_for_poll(POLL_INTERVAL).await {
        if let Some(is_starved) = starvation_meter.as_mut().and_then(StarvationMeter::poll_starved)
        {
            shared_status.is_starved.store(is_starved, Ordering::Relaxed);
        }
        placer.review_placement();
        shared_status.has_exclusive_cores.store(placer.has_exclusive_cores(), Ordering::Relaxed);
        memory_limit.into_iter().for_each(release_memory_near_limit);
        for event in trace_events.try_iter().take(trace_events.len()) {
            tracing::debug!(replica, ?event, "protocol event");
            // A node with many groups logs the failure of another once.
            if event == TraceEvent::LearnedOfCrash && lifecycle.span.is_none() {
                tracing::warn!(replica, "the watchdog of a peer has reported its crash");
            }
        }
        log_view_changes(replica, view_changes);
        let status = shared_status.get_status();
        catch_up.record_progress(&previous, &status);
        log_changes(&previous, &status);
        log_checkpoint_changes(&previous, &status);
        log_history_changes(&previous, &status);
        let now = Instant::now();
        clock_log.log_changes(&status, now);
        if let Some(TransferProgress { op, total_bytes, remaining_bytes, remaining_ms, .. }) =
            status.transfer
            && now >= transfer_log_time
        {
            tracing::info!(
                replica,
                op = op.0,
                total_bytes,
                remaining_bytes,
                remaining_ms,
                "fetching a checkpoint"
            );
            transfer_log_time = now + TRANSFER_LOG_INTERVAL;
        }
        match status.wait_reason {
            None => warning_time = now + FIRST_WARNING_DELAY,
            Some(reason) if now >= warning_time => {
                tracing::warn!(replica, "not serving: {reason}");
                warning_time = now + WARNING_INTERVAL;
            }
            Some(_) => {}
        }
        previous = status;
    }
    // A primary that shuts down stops right after its handover.
    log_view_changes(replica, view_changes);
}

fn log_view_changes(replica: u8, reports: &Receiver<ViewChangeReport>) {
    for ViewChangeReport { view, primary, reason } in reports.try_iter().take(reports.len()) {
        let (view, primary) = (view.0, primary.0);
        tracing::info!(replica, view, primary, "view or role changed, because {reason}");
    }
}

fn log_changes(previous: &ReplicaStatus, status: &ReplicaStatus) {
    let ReplicaStatus { id, view, primary, role, standing, damaged_op_count, .. } = *status;
    let replica = id.0;
    if role != previous.role {
        tracing::info!(replica, view = view.0, primary = primary.0, ?role, "view or role changed");
    }
    if standing != previous.standing {
        tracing::info!(replica, ?standing, commit = status.commit.0, "standing changed");
    }
    if damaged_op_count > previous.damaged_op_count {
        tracing::warn!(replica, damaged_op_count, "found damaged ops; repairing them from peers");
    } else if damaged_op_count == 0 && previous.damaged_op_count > 0 {
        tracing::info!(replica, "all damaged ops are repaired");
    }
}

fn log_checkpoint_changes(previous: &ReplicaStatus, status: &ReplicaStatus) {
    let ReplicaStatus { id, checkpoint, damaged_chunk_count, divergence, .. } = *status;
    let replica = id.0;
    if status.transfer_count > previous.transfer_count {
        let op = status.transfer.map(|transfer| transfer.op.0);
        tracing::info!(replica, op, "began a state transfer");
    }
    if let (Some(transfer), None) = (previous.transfer, status.transfer) {
        let (op, total_bytes) = (transfer.op.0, transfer.total_bytes);
        tracing::info!(replica, op, total_bytes, "the state transfer ended");
    }
    if checkpoint != previous.checkpoint {
        let (op, manifest) = (checkpoint.head.op.0, checkpoint.manifest);
        tracing::debug!(replica, op, %manifest, "saved a checkpoint");
    }
    if damaged_chunk_count > 0 && previous.damaged_chunk_count == 0 {
        tracing::warn!(
            replica,
            damaged_chunk_count,
            "found damaged chunks; repairing them from peers"
        );
    } else if damaged_chunk_count == 0 && previous.damaged_chunk_count > 0 {
        tracing::info!(replica, "all damaged chunks are repaired or replaced");
    }
    let get_kind = |divergence: Option<Divergence>| divergence.as_ref().map(std::mem::discriminant);
    match divergence {
        _ if get_kind(divergence) == get_kind(previous.divergence) => {}
        Some(divergence) => {
            tracing::error!(replica, "the state machine is not deterministic: {divergence}")
        }
        None => tracing::info!(replica, "the replicas' results agree again"),
    }
}

fn log_history_changes(previous: &ReplicaStatus, status: &ReplicaStatus) {
    let (replica, Some(history)) = (status.id.0, &status.history) else { return };
    let previous = previous.history.clone().unwrap_or_default();
    match (&previous.archive_error, &history.archive_error) {
        (None, Some(error)) => tracing::warn!(replica, "the archive fails: {error}"),
        (Some(_), None) => tracing::info!(replica, "the archive works again"),
        _ => {}
    }
    if history.damaged_segment_count > 0 && previous.damaged_segment_count == 0 {
        tracing::warn!(replica, "found damaged segments of the history; repairing them");
    }
    let segment_count = history.lost_segment_count;
    let has_new_loss = segment_count > previous.lost_segment_count;
    if history.is_loss_unconfirmed && has_new_loss {
        tracing::error!(replica, segment_count, "segments of the history cannot be read");
    } else if !history.is_loss_unconfirmed
        && (has_new_loss || previous.is_loss_unconfirmed && segment_count > 0)
    {
        tracing::error!(replica, segment_count, "segments of the history have no intact copy left");
    }
    if history.damaged_object_count > 0 && previous.damaged_object_count == 0 {
        tracing::warn!(replica, "found missing or damaged objects in the archive");
    }
}
