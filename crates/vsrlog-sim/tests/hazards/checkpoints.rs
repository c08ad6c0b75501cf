//! Schedules around checkpoints, log trimming and state transfer.
//!
//! A checkpoint is taken about every five requests, and the log is trimmed up to it at once.

use std::collections::BTreeSet;
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::entry::{Entry, EntryKind};
use vsrlog_format::message::{Payload, RecoveryState, Role, TrafficClass};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, E, F, Packet, RuleId, Stage};
use vsrlog_storage::Disk;

use crate::script::*;

/// Starts a cluster whose checkpoint has about ten chunks.
pub(crate) fn start_with_checkpoints(
    configure: impl FnOnce(&mut ProtocolConfig),
) -> (Cluster, ClientId) {
    let mut options = ClusterOptions::default().with_checkpoints();
    configure(&mut options.protocol);
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_requests(client, 30);
    cluster.commit_checkpoint(client, &ALL);
    cluster.wait_for_convergence();
    (cluster, client)
}

/// Makes a transfer request one chunk at a time.
pub(crate) fn limit_window(protocol: &mut ProtocolConfig) {
    protocol.transfer_window_bytes = 1;
}

/// Isolates `lagging` until the other replicas have trimmed the entries that it lacks, and replaced
/// most of its chunks. The links stay cut.
#[track_caller]
pub(crate) fn trim_logs_beyond(cluster: &mut Cluster, client: ClientId, lagging: &[ReplicaId]) {
    let others: Vec<_> = ALL.into_iter().filter(|replica| !lagging.contains(replica)).collect();
    cluster.isolate_replicas(lagging);
    let lagging_op = cluster.get_commit();
    cluster.commit_requests(client, 30);
    cluster.commit_checkpoint(client, &others);
    cluster.run_for_timeouts(2);
    assert!(others.iter().all(|&replica| cluster.get_status(replica).trimmed_op > lagging_op));
}

fn copy_chunk_requests(cluster: &mut Cluster, replica: ReplicaId) -> RuleId {
    cluster.copy_packets(match_packets!(Payload::RequestChunk(_), |p| p.source == replica))
}

fn list_requested_chunks(cluster: &Cluster, rule: RuleId) -> Vec<ChunkId> {
    let find_chunk = |packet: &Packet| match packet.message.payload {
        Payload::RequestChunk(request) => Some(request.id),
        _ => None,
    };
    cluster.get_matched_packets(rule).iter().filter_map(find_chunk).collect()
}

/// Commits one more request, and asserts that every running replica then has its state.
#[track_caller]
pub(crate) fn assert_recovery(cluster: &mut Cluster, client: ClientId) {
    let answer = cluster.commit_request(client);
    cluster.wait_for_convergence();
    cluster.assert_state(client, answer);
}

#[test]
fn a16_replica_in_state_transfer_acknowledges_nothing_and_votes_with_its_live_log() {
    for (candidate, voters) in [(C, [D, E, F]), (F, [C, D, E])] {
        let (mut cluster, client) = start_with_checkpoints(|_| {});
        trim_logs_beyond(&mut cluster, client, &[F]);
        cluster.stall_stage(F, Stage::Chunk);
        cluster.restore_links();
        // F resets its log when its peers apply an entry that commits after the pin.
        cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some());
        cluster.commit_request(client);
        cluster.wait_until(|cluster| cluster.get_status(F).synced_op == cluster.get_commit());

        // A, B and F sync x, but F lacks the state before it and is no copy.
        let entries = cluster.drop_entries_to(&[C, D, E]);
        let call = cluster.submit_request(client);
        cluster.run_for_timeouts(2);
        let x = cluster.get_status(A).head;
        assert_eq!(cluster.list_replicas_with_entry(x), [A, B, F]);
        assert_eq!(cluster.get_status(F).standing, RecoveryState::Verified);
        assert!(cluster.get_commit() < x.op && cluster.get_result(call).is_none());

        [A, B].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.connect_star(candidate, &voters);
        cluster.wait_until(|cluster| cluster.get_status(candidate).view > View(1));
        cluster.remove_rule(entries);
        assert_eq!(cluster.wait_for_primary_after(View(1)), candidate);
        assert_eq!(cluster.get_status(candidate).head.op, x.op + 1);
        assert!(cluster.get_status(F).transfer.is_some());

        cluster.resume_stage(F, Stage::Chunk);
        assert_eq!(cluster.wait_for_reply(call).op, x.op);
        assert_recovery(&mut cluster, client);
    }
}

#[test]
fn c01_primary_restored_from_a_checkpoint_repeats_a_lost_reply() {
    for is_transferred in [false, true] {
        let (mut cluster, other_client) = start_with_checkpoints(|_| {});
        let client = cluster.add_client();
        cluster.commit_request(client);
        if is_transferred {
            cluster.isolate_replicas(&[C]);
        }
        let lost = cluster.drop_packets(match_packets!(Payload::Reply(..), |p| {
            p.destination == client && p.source != C
        }));
        let call = cluster.submit_request(client);
        let original = cluster.wait_for_packet(lost).message.payload;
        let op = cluster.find_executed_op(call).expect("the request has a reply");
        let old_count = cluster.get_status(C).checkpoint_count;
        if is_transferred {
            trim_logs_beyond(&mut cluster, other_client, &[C]);
            cluster.restore_links();
        } else {
            cluster.commit_checkpoint(other_client, &ALL);
            cluster.restart_replica(C);
        }
        cluster.wait_for_convergence();
        let status = cluster.get_status(C);
        assert!(status.trimmed_op > op);
        let expected_counts = if is_transferred { (1, old_count) } else { (0, 0) };
        assert_eq!((status.transfer_count, status.checkpoint_count), expected_counts);

        let repeated = cluster.copy_packets(match_packets!(Payload::Reply(..), |p| p.source == C));
        cluster.crash_replica(A);
        cluster.elect_primary(C, &[B, D, E, F]);

        assert_eq!(cluster.wait_for_reply(call).op, op);
        assert_eq!(cluster.wait_for_packet(repeated).message.payload, original);
    }
}

/// With five of the six shares damaged on every replica, each chunk and entry has one intact copy.
#[test]
fn s02_different_damaged_chunks_and_entries_on_every_replica_are_repaired() {
    for damaged_share_count in [1, 5] {
        let (mut cluster, client) = start_with_checkpoints(|protocol| {
            protocol.checkpoint_interval_bytes *= 4;
            protocol.scrub_interval_ms = 100;
        });
        let answers = cluster.commit_requests(client, 6);
        cluster.run_for_timeouts(1);
        let chunks = cluster.list_checkpoint_chunks(&cluster.get_status(A).checkpoint);
        assert!(chunks.len() >= 6 && cluster.get_checkpoint_op() < answers[0].op);
        for replica in ALL {
            let is_damaged = |index: &usize| (index + replica.to_index()) % 6 < damaged_share_count;
            let ops: Vec<_> = (0..6).filter(is_damaged).map(|index| answers[index].op).collect();
            let ids: Vec<_> =
                (0..chunks.len()).filter(is_damaged).map(|index| chunks[index]).collect();
            ops.iter().for_each(|&op| cluster.corrupt_entry(replica, op));
            assert!(ids.iter().all(|&id| cluster.corrupt_chunk(replica, id)));
            cluster.restart_replica(replica);
            assert_eq!(cluster.list_damaged_ops(replica), ops);
            assert_eq!(cluster.list_damaged_chunks(replica), ids);
        }

        // Chunks that no request reads are found by the scrubber.
        cluster.run_for(Duration::from_secs(2));

        for replica in ALL {
            assert_eq!(cluster.list_damaged_ops(replica), []);
            assert_eq!(cluster.list_damaged_chunks(replica), []);
        }
        assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 0);
        cluster.assert_state(client, answers[5]);
    }
}

/// Repeats a schedule with a power loss of D after 0, 1, 2, ... disk operations of `run`, until `run`
/// ends before it. Passes each restart to `inspect`, and returns the uninterrupted cluster.
fn interrupt_every_disk_operation(
    prepare: impl Fn(&mut Cluster, ClientId),
    run: impl Fn(&mut Cluster, ClientId),
    mut inspect: impl FnMut(&Cluster),
) -> Cluster {
    let mut operation_count = 0;
    loop {
        let (mut cluster, client) = start_with_checkpoints(|_| {});
        prepare(&mut cluster, client);
        cluster.get_disk(D).get_memory().schedule_power_loss(operation_count);
        run(&mut cluster, client);
        cluster.wait_until(|cluster| !cluster.is_running(D) || cluster.has_converged(&[D]));
        if cluster.get_disk(D).get_memory().has_power() {
            return cluster;
        }

        cluster.crash_replica(D);
        cluster.restart_replica(D);

        let status = cluster.get_status(D);
        assert_eq!((status.standing, status.damaged_op_count), (RecoveryState::Unverified, 0));
        assert_eq!(cluster.list_damaged_chunks(D), []);
        inspect(&cluster);
        assert_recovery(&mut cluster, client);
        operation_count += 1;
    }
}

#[test]
fn s07_power_loss_at_every_disk_operation_of_a_checkpoint_and_a_rename_is_survived() {
    let (mut checkpoint_ops, mut first_segments) = (BTreeSet::new(), BTreeSet::new());

    interrupt_every_disk_operation(
        |_, _| {},
        |cluster, client| (0..3).for_each(|_| _ = cluster.commit_checkpoint(client, &[A])),
        |cluster| {
            checkpoint_ops.insert(cluster.get_status(D).checkpoint.head.op);
            let names = cluster.get_disk(D).list_files().expect("the disk has power");
            first_segments.insert(names.into_iter().filter(|name| name.starts_with("wal-")).min());
        },
    );

    assert!(checkpoint_ops.len() >= 3, "the restarts found {checkpoint_ops:?}");
    // Only recycling, which renames a segment, removes a name.
    assert!(first_segments.len() >= 2, "the restarts found {first_segments:?}");
}

#[test]
fn s07_power_loss_at_every_disk_operation_of_a_state_transfer_is_survived() {
    let mut phases = BTreeSet::new();

    let cluster = interrupt_every_disk_operation(
        |cluster, client| trim_logs_beyond(cluster, client, &[D]),
        |cluster, _| cluster.restore_links(),
        |cluster| {
            let (status, op) = (cluster.get_status(D), cluster.get_checkpoint_op());
            phases.insert((status.trimmed_op == op, status.checkpoint.head.op == op));
        },
    );

    // Between the reset of the log and the installation of the checkpoint, and after both.
    assert!(phases.contains(&(true, false)) && phases.contains(&(true, true)), "{phases:?}");
    assert_eq!(cluster.get_status(D).transfer_count, 1);
}

#[test]
fn p08_one_transfer_suffices_while_the_peers_trim_their_logs_many_times() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    trim_logs_beyond(&mut cluster, client, &[F]);
    cluster.slow_stage(F, Stage::Chunk, 100);
    let requests = copy_chunk_requests(&mut cluster, F);
    cluster.restore_links();
    let old_count = cluster.get_status(E).checkpoint_count;
    let mut obsolete_chunks = BTreeSet::new();

    while cluster.count_event(TraceEvent::InstalledCheckpoint) == 0 {
        run_load(&mut cluster, client, Duration::from_millis(1));
        let current = cluster.list_checkpoint_chunks(&cluster.get_status(E).checkpoint);
        let last_requested = list_requested_chunks(&cluster, requests).pop();
        obsolete_chunks.extend(last_requested.filter(|id| !current.contains(id)));
        assert!(cluster.get_status(F).transfer_count <= 1, "{cluster}");
    }

    assert!(cluster.get_status(E).checkpoint_count > old_count + 10);
    assert!(obsolete_chunks.len() >= 3, "the peers would have kept the chunks anyway");
    cluster.resume_stage(F, Stage::Chunk);
    run_load(&mut cluster, client, Duration::from_millis(100));
    assert_recovery(&mut cluster, client);
    assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 1);
}

#[test]
fn p09_three_replicas_complete_their_transfers_at_once() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    let lagging = [D, E, F];
    trim_logs_beyond(&mut cluster, client, &lagging);
    lagging.into_iter().for_each(|replica| cluster.slow_stage(replica, Stage::Chunk, 20));
    cluster.restore_links();
    cluster
        .wait_until(|cluster| lagging.iter().all(|&id| cluster.get_status(id).transfer.is_some()));

    run_load(&mut cluster, client, Duration::from_millis(200));

    assert_recovery(&mut cluster, client);
    assert_eq!(lagging.map(|replica| cluster.get_status(replica).transfer_count), [1; 3]);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn p09_fetched_chunks_are_kept_when_the_source_crashes() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    trim_logs_beyond(&mut cluster, client, &[F]);
    let early_requests = copy_chunk_requests(&mut cluster, F);
    cluster.restore_links();
    cluster.wait_until(|cluster| cluster.get_matched_packets(early_requests).len() == 4);
    assert!(cluster.get_matched_packets(early_requests)[3].destination == E);
    let mut fetched = list_requested_chunks(&cluster, early_requests);
    let interrupted = fetched.pop().expect("four chunks were requested");

    let late_requests = copy_chunk_requests(&mut cluster, F);
    cluster.crash_replica(E);
    cluster.wait_for_convergence();

    let requested = list_requested_chunks(&cluster, late_requests);
    assert!(requested.contains(&interrupted));
    assert!(fetched.iter().all(|id| !requested.contains(id)));
    assert_eq!(cluster.count_event(TraceEvent::BeganStateTransfer), 1);
    assert_recovery(&mut cluster, client);
}

/// No write of the log and no reply is ordered after the work of a checkpoint.
#[test]
fn p10_commits_do_not_wait_for_a_checkpoint() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    // The checkpointer drops the last snapshot first, so that the stall hits the next checkpoint.
    cluster.run_for_timeouts(1);
    let saved_op = cluster.get_checkpoint_op();
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Checkpoint));

    let max_latency = run_load(&mut cluster, client, Duration::from_secs(1));

    assert!(cluster.get_checkpoint_op() > saved_op);
    assert!(ALL.iter().all(|&replica| cluster.get_status(replica).checkpoint.head.op == saved_op));
    assert!(max_latency <= compute_latency_bound(&cluster), "{max_latency:?}");
    ALL.into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Checkpoint));
    assert_recovery(&mut cluster, client);
}

#[test]
fn p10_state_transfer_spares_the_primary_and_stays_within_its_window() {
    const WINDOW_BYTES: u64 = 200;
    let (mut cluster, client) =
        start_with_checkpoints(|protocol| protocol.transfer_window_bytes = WINDOW_BYTES as usize);
    trim_logs_beyond(&mut cluster, client, &[F]);
    cluster.restore_links();
    cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some_and(|t| t.total_bytes > 0));
    let missing_bytes = cluster.get_status(F).transfer.expect("it has begun").remaining_bytes;
    let requests = copy_chunk_requests(&mut cluster, F);
    let chunks = cluster.copy_packets(match_packets!(Payload::Chunk(..)));

    // F stores nothing, so its window does not move.
    cluster.stall_stage(F, Stage::Chunk);
    run_load(&mut cluster, client, Duration::from_millis(100));

    let sizes: Vec<u64> =
        list_requested_chunks(&cluster, requests).iter().map(|id| id.size).collect();
    let (requested_bytes, max_size) =
        (sizes.iter().sum::<u64>(), sizes.iter().max().expect("some"));
    assert!(requested_bytes < missing_bytes && requested_bytes - max_size < WINDOW_BYTES);
    cluster.resume_stage(F, Stage::Chunk);
    assert_recovery(&mut cluster, client);
    assert_eq!(cluster.get_role(A), (Role::Primary, View(1)));
    let is_background =
        |p: &Packet| p.source != A && p.message.payload.get_traffic_class() == TrafficClass::Bulk;
    assert!(cluster.get_matched_packets(chunks).iter().all(is_background));
}

#[test]
fn p10_log_repair_spares_the_primary_and_stays_within_its_window() {
    let (repair_window_bytes, max_range_bytes) = (4_000, 1_000);
    let (mut cluster, client) = start_with_protocol(ProtocolConfig {
        repair_window_bytes,
        max_range_bytes,
        ..Default::default()
    });
    cluster.isolate_replicas(&[F]);
    run_load(&mut cluster, client, Duration::from_millis(500));
    let ranges = cluster
        .copy_packets(|packet| packet.message.payload.get_traffic_class() == TrafficClass::Bulk);
    cluster.stall_stage(F, Stage::Write);
    // F meets the backups first, so that it has a choice of sources.
    cluster.partition_replicas(&[&[A, B, C, D, E], &[B, C, D, E, F]]);
    cluster.wait_for_packet(ranges);
    cluster.restore_links();

    let max_latency = run_load(&mut cluster, client, Duration::from_millis(200));

    // One window waits for the disk of F, and one more was in flight when that one filled.
    let sent = cluster.get_matched_packets(ranges).iter().filter_map(find_entries);
    let sent_bytes: usize = sent.map(|entries| entries.compute_encoded_size()).sum();
    assert!(sent_bytes <= 2 * (repair_window_bytes + max_range_bytes), "{sent_bytes} bytes");
    assert!(max_latency <= compute_latency_bound(&cluster), "{max_latency:?}");
    cluster.resume_stage(F, Stage::Write);
    assert_recovery(&mut cluster, client);
    assert!(!cluster.list_senders(ranges).contains(&A));
}

#[test]
fn entries_committed_before_the_pin_do_not_cause_a_reset() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    trim_logs_beyond(&mut cluster, client, &[F]);
    cluster.stall_stage(F, Stage::Chunk);
    cluster.isolate_replicas(&[E]);
    cluster.commit_request(client);
    // F pins the checkpoint of E, whose commit number is stale.
    cluster.partition_replicas(&[&[A, B, C, D], &[E, F]]);
    cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some());

    cluster.restore_links();
    cluster.run_for_timeouts(2);

    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
    cluster.commit_request(client);
    cluster.wait_until(|cluster| cluster.count_event(TraceEvent::ResetLog) == 1);
    cluster.resume_stage(F, Stage::Chunk);
    assert_recovery(&mut cluster, client);
}

#[test]
fn unmatched_entries_before_the_view_history_are_matched_by_their_successor() {
    let mut options =
        ClusterOptions { zones: vec![0, 1, 2], ..Default::default() }.with_checkpoints();
    options.protocol.max_history_views = 1;
    let (mut cluster, client) = start_with_options(options);
    // C syncs the `Checkpoint` entry and does not learn that it is committed.
    let mut has_checkpoint = false;
    let rule = cluster.drop_packets(move |packet| {
        let is_checkpoint = |entry: &Entry| entry.get_header().kind == EntryKind::Checkpoint;
        packet.destination == C
            && find_entries(packet).is_none_or(|entries| {
                let had_checkpoint = has_checkpoint;
                has_checkpoint |= entries.iter().any(is_checkpoint);
                had_checkpoint
            })
    });
    let op = cluster.commit_checkpoint(client, &[A, B]);
    cluster.wait_until(|cluster| {
        cluster.get_status(C).synced_op >= op && cluster.get_status(B).trimmed_op == op
    });
    assert!(cluster.get_status(C).commit < op);
    cluster.isolate_replicas(&[C]);
    cluster.remove_rule(rule);
    // Two view changes remove view 1 from the history of `StartView`.
    for _ in 0..2 {
        cluster.restart_trusted(cluster.find_primary().expect("a view has started"));
        cluster.commit_request(client);
    }
    // Only B retains the entries after `op`, and C pins the later checkpoint of A.
    cluster.stall_stage(B, Stage::Checkpoint);
    cluster.commit_checkpoint(client, &[A]);
    cluster.drop_packets(match_packets!(Payload::Chunk(..)));
    cluster.connect_star(A, &[B, C]);
    cluster.wait_until(|cluster| cluster.get_status(C).transfer.is_some());

    cluster.restore_links();
    cluster.run_for_timeouts(8);

    assert_eq!(cluster.get_status(C).commit, cluster.get_commit(), "{cluster}");
    cluster.resume_stage(B, Stage::Checkpoint);
    cluster.wait_for_convergence();
    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
}
