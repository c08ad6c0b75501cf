//! Schedules in which the load outruns the checkpoints.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::entry::{ENTRY_HEADER_SIZE, EntryKind};
use vsrlog_format::memory::{MemoryBudget, UNSAVED_BYTES_PER_ENTRY_BYTE};
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::View;
use vsrlog_sim::{
    A, B, C, CallOptions, ClientId, ClientLocation, Cluster, MIN_PAYLOAD_SIZE, Stage,
};

use crate::script::*;

const ENTRY_SIZE: usize = ENTRY_HEADER_SIZE + MIN_PAYLOAD_SIZE;
const INTERVAL_ENTRY_COUNT: usize = 100;
const OVERRUN_ENTRY_COUNT: usize = 200;

fn start_with_overrun_limit() -> (Cluster, ClientId) {
    start_with_protocol(ProtocolConfig {
        checkpoint_interval_bytes: INTERVAL_ENTRY_COUNT * ENTRY_SIZE,
        max_checkpoint_overrun_bytes: OVERRUN_ENTRY_COUNT * ENTRY_SIZE,
        ..Default::default()
    })
}

/// Returns the largest number of committed entries without a `Checkpoint` entry among them.
fn count_longest_interval(cluster: &Cluster) -> usize {
    let intervals = cluster.get_committed_log().split(|entry| entry.kind == EntryKind::Checkpoint);
    intervals.map(<[_]>::len).max().unwrap_or(0)
}

#[test]
fn overdue_checkpoint_slows_admission_without_a_gap() {
    let (mut cluster, client) = start_with_overrun_limit();
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));

    // Without a limit, this would commit 1,000 requests.
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(1));

    let overrun_count = count_longest_interval(&cluster) - INTERVAL_ENTRY_COUNT;
    assert!((OVERRUN_ENTRY_COUNT / 2..OVERRUN_ENTRY_COUNT).contains(&overrun_count));
    assert!(max_latency < Duration::from_millis(30), "{max_latency:?}");
    assert!(cluster.get_status(A).is_waiting_for_checkpoint);

    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    cluster.run_for_timeouts(2);
    assert!(!cluster.get_status(A).is_waiting_for_checkpoint);
    let max_latency = run_load(&mut cluster, client, Duration::from_millis(50));
    assert!(max_latency <= compute_latency_bound(&cluster), "{max_latency:?}");
    assert_eq!(cluster.count_event(TraceEvent::ReachedCheckpointOverrun), 0);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn light_requests_pass_a_bulk_load_that_waits_for_a_checkpoint() {
    const BATCH_BYTES: usize = 100_000;
    let (mut cluster, light_client) = start_with_protocol(ProtocolConfig {
        checkpoint_interval_bytes: 5 * BATCH_BYTES,
        max_checkpoint_overrun_bytes: 10 * BATCH_BYTES,
        ..Default::default()
    });
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    let (bulk_client, options) =
        (cluster.add_client(), CallOptions { request_size: BATCH_BYTES, ..Default::default() });
    let calls = Vec::from_iter((0..40).map(|_| cluster.submit_request_with(bulk_client, options)));
    cluster.run_for(Duration::from_millis(200));

    let max_latency = run_load(&mut cluster, light_client, Duration::from_millis(300));

    assert!(max_latency <= 2 * compute_latency_bound(&cluster), "{max_latency:?}");
    let reply_count = calls.iter().filter(|&&call| cluster.get_result(call).is_some()).count();
    assert!((12..20).contains(&reply_count), "{reply_count} batches are answered");
    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn sessions_do_not_expire_while_their_requests_wait_for_a_checkpoint() {
    const BATCH_BYTES: usize = 100_000;
    const SESSION_TIMEOUT: Duration = Duration::from_millis(400);
    let (mut cluster, idle_client) = start_with_protocol(ProtocolConfig {
        checkpoint_interval_bytes: 5 * BATCH_BYTES,
        max_checkpoint_overrun_bytes: 10 * BATCH_BYTES,
        // Requests then wait both at the primary and in the queues of the entry points.
        client_pipeline_bytes: BATCH_BYTES / 4,
        session_timeout_ms: SESSION_TIMEOUT.as_millis() as u64,
        ..Default::default()
    });
    let idle_session = cluster.get_client(idle_client).get_session().unwrap();
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    let locations = [A, B].into_iter().cycle().take(14).map(ClientLocation::At);
    let clients = Vec::from_iter(locations.map(|location| cluster.add_client_at(location)));
    let options = CallOptions { request_size: BATCH_BYTES, ..Default::default() };
    let senders = clients.iter().cycle().take(3 * clients.len());
    let calls = Vec::from_iter(senders.map(|&id| cluster.submit_request_with(id, options)));

    cluster.run_for(5 * SESSION_TIMEOUT);

    let waiting_count = calls.iter().filter(|&&call| cluster.get_result(call).is_none()).count();
    assert!(waiting_count >= 20, "{waiting_count} batches wait");
    let mut log = cluster.get_committed_log().iter();
    assert!(log.any(|entry| entry.kind == EntryKind::Expire && entry.session == idle_session));
    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
}

#[test]
fn overrun_is_spread_over_the_time_that_the_checkpoint_needs() {
    let (mut cluster, client) = start_with_overrun_limit();
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));
    cluster.commit_requests(client, 2 * INTERVAL_ENTRY_COUNT + OVERRUN_ENTRY_COUNT / 16);

    // Without the estimates, the first second would take over 140 entries, and the sixth fewer than 3.
    for second in 0..6 {
        let first_op = cluster.get_status(A).commit;
        for tenth in 0..10 {
            let remaining_time = Duration::from_millis(6_000 - 1_000 * second - 100 * tenth);
            cluster.set_checkpoint_remaining_time(A, remaining_time);
            let (start, end) = (cluster.get_time(), cluster.get_time() + Duration::from_millis(85));
            assert!(run_load(&mut cluster, client, end - start) < Duration::from_millis(100));
        }
        let entry_count = cluster.get_status(A).commit.count_since(first_op);
        assert!((15..40).contains(&entry_count), "{entry_count} entries in second {second}");
    }
    assert!(count_longest_interval(&cluster) > INTERVAL_ENTRY_COUNT + OVERRUN_ENTRY_COUNT * 7 / 8);
    assert_eq!(cluster.count_event(TraceEvent::ReachedCheckpointOverrun), 0);
}

#[test]
fn every_replica_learns_that_its_checkpoint_is_requested_or_awaited() {
    let (mut cluster, client) = start_with_overrun_limit();
    let assert_demands = |cluster: &mut Cluster, is_requested, is_awaited| {
        cluster.run_for_timeouts(2);
        for demand in ALL.map(|replica| cluster.get_checkpoint_demand(replica)) {
            assert_eq!((demand.is_requested, demand.is_awaited), (is_requested, is_awaited));
        }
    };
    let set_stalled = |cluster: &mut Cluster, is_stalled| {
        let set_stage = if is_stalled { Cluster::stall_stage } else { Cluster::resume_stage };
        ALL.into_iter().for_each(|replica| set_stage(cluster, replica, Stage::Checkpoint));
    };
    set_stalled(&mut cluster, true);
    cluster.commit_requests(client, INTERVAL_ENTRY_COUNT * 3 / 2);
    assert_demands(&mut cluster, false, false);
    let demand = cluster.get_checkpoint_demand(B);
    assert!(demand.captured_bytes >= demand.interval_bytes);
    assert!((45..60).contains(&(100 * demand.uncaptured_bytes / demand.interval_bytes)));

    // The first request concerns the running checkpoint, and the second only its own.
    for _ in 0..2 {
        set_stalled(&mut cluster, true);
        cluster.commit_request(client);
        cluster.send_operator_command(client, A, &OperatorCommand::TakeCheckpoint);
        assert_demands(&mut cluster, true, false);
        set_stalled(&mut cluster, false);
        assert_demands(&mut cluster, false, false);
    }

    set_stalled(&mut cluster, true);
    cluster.commit_requests(client, 2 * INTERVAL_ENTRY_COUNT + 5);
    assert_demands(&mut cluster, false, true);
}

#[test]
fn primary_whose_checkpoint_does_not_finish_is_replaced_at_the_overrun_limit() {
    let (mut cluster, client) = start_with_overrun_limit();
    cluster.stall_stage(A, Stage::Checkpoint);
    // Its peers have finished, so this must not slow the way to the limit.
    cluster.set_checkpoint_remaining_time(A, Duration::from_secs(3_600));
    let start = cluster.get_time();

    cluster.commit_requests(client, 3 * INTERVAL_ENTRY_COUNT + OVERRUN_ENTRY_COUNT);

    assert!(cluster.get_time() - start < Duration::from_secs(10));
    assert_eq!(cluster.count_event(TraceEvent::ReachedCheckpointOverrun), 1);
    assert_eq!(count_longest_interval(&cluster), INTERVAL_ENTRY_COUNT + OVERRUN_ENTRY_COUNT);
    assert_ne!(cluster.wait_for_primary_after(View(1)), A);
}

#[test]
fn backup_with_an_unfinished_checkpoint_keeps_applying_for_a_quarter_of_the_interval() {
    for finishes_in_time in [true, false] {
        let (mut cluster, client) = start_with_overrun_limit();
        cluster.stall_stage(B, Stage::Checkpoint);

        cluster.commit_requests(client, 2 * INTERVAL_ENTRY_COUNT + 10);
        cluster.run_for_timeouts(1);
        assert_eq!(cluster.get_status(B).applied_op, cluster.get_status(A).commit);

        if finishes_in_time {
            cluster.resume_stage(B, Stage::Checkpoint);
        } else {
            cluster.commit_requests(client, INTERVAL_ENTRY_COUNT / 4);
        }
        cluster.run_for_timeouts(4);
        let entries = cluster.get_committed_log().iter();
        assert_eq!(entries.filter(|entry| entry.kind == EntryKind::Checkpoint).count(), 2);
        assert!(count_longest_interval(&cluster) <= INTERVAL_ENTRY_COUNT * 5 / 4);
    }
}

#[test]
fn backup_with_an_unfinished_checkpoint_keeps_applying_while_a_restarted_peer_needs_another() {
    for finishes_in_time in [true, false] {
        let protocol =
            ProtocolConfig { checks_replay: true, has_verified_logic: true, ..Default::default() };
        let (mut cluster, client) = start_with_protocol(protocol);
        cluster.stall_stage(B, Stage::Checkpoint);
        cluster.send_operator_command(client, A, &OperatorCommand::TakeCheckpoint);
        cluster.wait_until(|cluster| cluster.get_status(C).checkpoint.head.op.0 > 0);
        cluster.commit_requests(client, 10);
        cluster.kill_replica(C);
        cluster.restart_replica(C);

        cluster.run_for_timeouts(8);
        cluster.commit_request(client);
        cluster.run_for_timeouts(1);

        assert_eq!(cluster.get_status(B).applied_op, cluster.get_status(A).commit);
        assert!(!cluster.get_status(C).is_ready());
        assert!(cluster.get_checkpoint_demand(B).is_requested);

        let timeout = if finishes_in_time {
            cluster.resume_stage(B, Stage::Checkpoint);
            cluster.get_suspicion_timeout() * 4
        } else {
            cluster.get_options().protocol.get_health_timeout()
        };
        let is_ready = |cluster: &Cluster| cluster.get_status(C).is_ready();
        assert!(cluster.run_until(timeout, is_ready), "{cluster}");
    }
}

#[test]
fn entries_in_the_pipeline_count_towards_the_interval() {
    let (mut cluster, client) = start_with_overrun_limit();
    ALL.into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Write, 20));

    let calls: Vec<_> = (0..1_000).map(|_| cluster.submit_request(client)).collect();
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));

    assert!(count_longest_interval(&cluster) <= INTERVAL_ENTRY_COUNT + OVERRUN_ENTRY_COUNT / 2);
}

/// Returns a budget for two spans of `entry_count` entries between checkpoints.
fn create_budget(entry_count: usize) -> MemoryBudget {
    let max_unsaved_bytes = (2 * entry_count * ENTRY_SIZE) as u64 * UNSAVED_BYTES_PER_ENTRY_BYTE;
    MemoryBudget { max_unsaved_bytes, ..MemoryBudget::UNLIMITED }
}

#[test]
fn memory_of_a_backup_bounds_the_interval_also_while_it_is_down() {
    let (mut cluster, client) = start_with_overrun_limit();
    cluster.set_memory_budget(B, create_budget(30));
    cluster.run_for_timeouts(1);

    cluster.commit_requests(client, INTERVAL_ENTRY_COUNT);
    cluster.crash_replica(B);
    cluster.run_for_timeouts(3);
    cluster.commit_requests(client, INTERVAL_ENTRY_COUNT);

    assert!(count_longest_interval(&cluster) <= 30);
}

#[test]
fn backup_applies_a_longer_interval_only_as_far_as_it_fits_beside_its_checkpoint() {
    let (mut cluster, client) = start_with_overrun_limit();
    cluster.stall_stage(B, Stage::Checkpoint);
    cluster.commit_requests(client, INTERVAL_ENTRY_COUNT + 1);
    cluster.set_memory_budget(B, create_budget(55));

    cluster.commit_requests(client, 30);
    cluster.run_for_timeouts(1);

    let commit = cluster.get_status(A).commit;
    assert!(commit.count_since(cluster.get_status(B).applied_op) >= 15);
    cluster.resume_stage(B, Stage::Checkpoint);
    cluster.run_for_timeouts(2);
    assert!(cluster.get_status(B).applied_op >= commit);
}
