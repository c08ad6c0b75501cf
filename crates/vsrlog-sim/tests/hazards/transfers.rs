//! Transfers over slow or paused links, and the last ways to replace a checkpoint that is damaged
//! everywhere.

use vsrlog_core::{FatalError, TraceEvent};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{Payload, Role, TrafficClass};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, DiskFaults, E, F, Packet, Stage};

use crate::checkpoints::{assert_recovery, limit_window, start_with_checkpoints, trim_logs_beyond};
use crate::script::*;

fn is_bulk_to(packet: &Packet, replica: ReplicaId) -> bool {
    packet.destination == replica
        && packet.message.payload.get_traffic_class() == TrafficClass::Bulk
}

/// Restores the links after a silence that is too long to raise the suspicion timeout.
fn end_outage(cluster: &mut Cluster) {
    cluster.run_for_timeouts(8);
    cluster.restore_links();
}

/// Delivers the bulk messages to F in order, one per `timeout_count` suspicion timeouts, until F has
/// caught up. Returns how many messages were sent, and how many of them were distinct. Fences have no
/// body, so they take no time and are not counted.
fn catch_up_over_slow_link(cluster: &mut Cluster, timeout_count: u32) -> (usize, usize) {
    let rule = cluster.drop_packets(|packet| is_bulk_to(packet, F));
    end_outage(cluster);
    let is_fence = match_packets!(Payload::BulkFence(_) | Payload::ChunkFence(_));
    let mut delivered_count = 0;
    for _ in 0..1000 {
        cluster.run_for_timeouts(timeout_count);
        let queued = &cluster.get_matched_packets(rule)[delivered_count..];
        let packets =
            queued.split_inclusive(|packet| !is_fence(packet)).next().unwrap_or_default().to_vec();
        delivered_count += packets.len();
        cluster.inject_packets(packets);
        if cluster.has_converged(&ALL) {
            break;
        }
    }
    assert!(cluster.has_converged(&ALL), "{cluster}");
    let mut contents = Vec::new();
    for packet in cluster.get_matched_packets(rule).iter().filter(|packet| !is_fence(packet)) {
        contents.push(match &packet.message.payload {
            Payload::Prepare(_, entries) => entries.get_head().checksum,
            Payload::Chunk(_, body) => body.get_checksum(),
            payload => panic!("{payload:?} is not a bulk message"),
        });
    }
    let sent_count = contents.len();
    contents.sort_by_key(|checksum| checksum.0);
    contents.dedup();
    (sent_count, contents.len())
}

#[test]
fn slow_link_carries_few_duplicates_of_entries() {
    let mut protocol = configure_single_entry_ranges();
    protocol.repair_window_bytes = 256;
    let (mut cluster, client) = start_with_protocol(protocol);
    cluster.isolate_replicas(&[F]);
    cluster.commit_requests(client, 50);

    let (sent_count, distinct_count) = catch_up_over_slow_link(&mut cluster, 2);

    assert_eq!(distinct_count, 50);
    assert!(2 * sent_count < 3 * distinct_count, "{sent_count} ranges were sent");
}

#[test]
fn slow_link_carries_no_duplicates_of_chunks() {
    for timeout_count in [6, 20] {
        let (mut cluster, client) = start_with_checkpoints(limit_window);
        trim_logs_beyond(&mut cluster, client, &[F]);

        let (sent_count, distinct_count) = catch_up_over_slow_link(&mut cluster, timeout_count);

        // The manifest has two chunks, and the executor and the state machine at least one each.
        assert!(distinct_count >= 4);
        assert_eq!(sent_count, distinct_count);
        assert_eq!(cluster.get_status(F).transfer_count, 1);
    }
}

#[test]
fn lost_chunk_is_requested_again_as_soon_as_a_fence_has_overtaken_it() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    trim_logs_beyond(&mut cluster, client, &[F]);
    let rule = cluster.drop_packets(match_packets!(Payload::Chunk(..)));
    end_outage(&mut cluster);
    cluster.wait_until(|cluster| !cluster.get_matched_packets(rule).is_empty());
    cluster.remove_rule(rule);

    cluster.run_for_timeouts(12);

    assert!(cluster.has_converged(&ALL), "{cluster}");
}

#[test]
fn source_whose_bulk_messages_are_all_lost_is_left_within_one_transfer() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    trim_logs_beyond(&mut cluster, client, &[F]);
    let rule = cluster.drop_packets(|packet| packet.source == E && is_bulk_to(packet, F));
    end_outage(&mut cluster);

    cluster.wait_for_convergence();

    assert!(!cluster.get_matched_packets(rule).is_empty());
    assert_eq!(cluster.count_event(TraceEvent::AbandonedStateTransfer), 0);
}

/// Holds the packets that match `is_held` for two seconds of a transfer to F, under load.
fn assert_pause_keeps_the_pinned_checkpoint(is_held: fn(&Packet) -> bool) {
    let (mut cluster, client) = start_with_options({
        let mut options = ClusterOptions::default().with_checkpoints();
        options.storage.log_retention = 512 << 10;
        options
    });
    cluster.isolate_replicas(&[F]);
    let head_op = cluster.get_status(F).head.op;
    while ALL[..5].iter().any(|&replica| cluster.get_status(replica).trimmed_op <= head_op) {
        cluster.commit_request(client);
    }
    // The entries after the pinned checkpoint are a gap that only a bulk transfer closes.
    cluster.commit_checkpoint(client, &ALL[..5]);
    cluster.commit_request(client);
    cluster.stall_stage(F, Stage::Chunk);
    let rule = cluster.hold_packets(is_held);
    end_outage(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some());
    let checkpoint_count = cluster.get_status(E).checkpoint_count;

    for index in 0..32 {
        cluster.commit_request(client);
        cluster.run_for_timeouts(1);
        if index == 16 && cluster.get_matched_packets(rule).is_empty() {
            cluster.resume_stage(F, Stage::Chunk);
        }
    }
    cluster.resume_stage(F, Stage::Chunk);
    cluster.commit_request(client);
    cluster.run_for_timeouts(24);
    cluster.remove_rule(rule);

    assert!(!cluster.get_matched_packets(rule).is_empty());
    assert!(cluster.get_status(E).checkpoint_count >= checkpoint_count + 2);
    assert_recovery(&mut cluster, client);
    assert_eq!(cluster.get_status(F).transfer_count, 1);
}

#[test]
fn pause_of_the_chunks_does_not_cause_a_second_transfer() {
    assert_pause_keeps_the_pinned_checkpoint(match_packets!(Payload::Chunk(..)));
}

#[test]
fn pause_of_the_entries_does_not_cause_a_second_transfer() {
    assert_pause_keeps_the_pinned_checkpoint(|packet| is_bulk_to(packet, F));
}

#[test]
fn entries_that_overtake_start_view_are_not_fetched_again() {
    let (mut cluster, client) = start_cluster();
    let announcements =
        cluster.hold_packets(match_packets!(Payload::StartView(..), |p| p.destination == F));
    let requests =
        cluster.copy_packets(match_packets!(Payload::RequestRange(_), |p| p.source == F));
    cluster.shut_down_replica(A);
    cluster.wait_for_primary_after(View(1));
    let op = cluster.commit_request(client).op;
    cluster.run_for_timeouts(1);
    assert_eq!(cluster.get_role(F).0, Role::Voter);

    cluster.remove_rule(announcements);
    cluster.wait_until(|cluster| cluster.get_status(F).synced_op >= op);

    assert!(cluster.get_matched_packets(requests).is_empty());
}

#[test]
fn chunks_that_are_damaged_during_a_stalled_save_are_written_again() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    let saved_op = cluster.get_status(F).checkpoint.head.op;
    cluster.stall_stage(F, Stage::Write);
    let op = cluster.commit_checkpoint(client, &ALL[..5]);
    cluster.run_for_timeouts(8);
    assert_eq!(cluster.get_status(F).checkpoint.head.op, saved_op);
    // F has written its chunks, and is the only replica that can still compute them.
    let manifest = cluster.get_status(A).checkpoint.manifest;
    assert!(ALL.iter().all(|&replica| cluster.corrupt_chunk(replica, manifest)));

    cluster.resume_stage(F, Stage::Write);
    cluster.wait_until(|cluster| cluster.get_status(F).checkpoint.head.op == op);
    cluster.run_for_timeouts(1);

    assert_eq!(cluster.list_damaged_chunks(F), []);
    ALL.into_iter().for_each(|replica| cluster.restart_replica(replica));
    assert_recovery(&mut cluster, client);
}

#[test]
fn failed_sync_during_the_rewrite_of_a_checkpoint_stops_the_replica() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    cluster.stall_stage(F, Stage::Write);
    let op = cluster.commit_checkpoint(client, &ALL[..5]);
    cluster.run_for_timeouts(8);
    cluster.stall_stage(F, Stage::Checkpoint);
    cluster.resume_stage(F, Stage::Write);
    cluster.wait_until(|cluster| cluster.get_status(F).checkpoint.head.op == op);
    cluster.run_for_timeouts(8);
    assert!(cluster.corrupt_chunk(F, cluster.get_status(F).checkpoint.manifest));
    cluster.get_disk(F).set_faults(DiskFaults { failed_sync: 1.0, ..Default::default() });
    // The collection that follows would fail too.
    cluster.stall_stage(F, Stage::Chunk);

    cluster.resume_stage(F, Stage::Checkpoint);
    cluster.run_for_timeouts(1);

    assert!(matches!(cluster.find_fatal_error(F), Some(FatalError::Checkpoint(_))), "{cluster}");
}

#[test]
fn new_primary_fetches_entries_whose_only_source_has_missed_their_commit() {
    elect_primary_behind_a_lost_checkpoint(&[&[F, A, E], &[F, B], &[F, D]]);
}

#[test]
fn only_source_of_entries_learns_of_their_commit_from_the_new_primary() {
    elect_primary_behind_a_lost_checkpoint(&[&[F, A], &[F, E], &[F, B], &[F, D]]);
}

fn elect_primary_behind_a_lost_checkpoint(partitions: &[&[ReplicaId]]) {
    let mut options = ClusterOptions::default().with_checkpoints();
    options.protocol.max_history_views = 1;
    let (mut cluster, client) = start_with_options(options);
    // F misses the entries up to a checkpoint. E syncs them, and does not learn of their commit.
    cluster.isolate_replicas(&[F]);
    cluster.stall_stage(E, Stage::Apply);
    let rule = cluster.drop_packets(|p| p.destination == E && find_entries(p).is_none());
    let op = cluster.commit_checkpoint(client, &[A, B, C, D]);
    cluster.wait_until(|cluster| cluster.get_status(E).synced_op >= op);
    assert!(cluster.get_status(E).commit < op);
    cluster.isolate_replicas(&[E]);
    cluster.remove_rule(rule);
    // Two view changes remove view 1 from the history, and the checkpoint is lost everywhere.
    cluster.elect_primary(B, &[A, C, D]);
    cluster.commit_request(client);
    cluster.elect_primary(C, &[A, B, D]);
    cluster.run_for_timeouts(1);
    for replica in [A, B, C, D] {
        let status = cluster.get_status(replica);
        assert_eq!((status.trimmed_op, status.checkpoint.head.op), (op, op));
        assert!(cluster.corrupt_chunk(replica, status.checkpoint.manifest));
    }
    cluster.crash_replica(C);

    cluster.partition_replicas(partitions);

    assert_eq!(cluster.wait_for_primary_after(cluster.get_status(A).view), F);
    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
    cluster.resume_stage(E, Stage::Apply);
    cluster.recover_cluster();
    assert_recovery(&mut cluster, client);
}

#[test]
fn log_is_not_reset_while_a_peer_extends_it() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    // E saves no checkpoint, so it retains the entries that F lacks. F pins one before it meets E.
    cluster.stall_stage(E, Stage::Checkpoint);
    cluster.isolate_replicas(&[F]);
    cluster.commit_requests(client, 10);
    let op = cluster.commit_checkpoint(client, &[A, B, C, D]);
    cluster.run_for_timeouts(8);
    cluster.stall_stage(F, Stage::Chunk);
    cluster.partition_replicas(&[&[A, B, C, D, E], &[A, B, C, D, F]]);
    cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some());
    let entries = cluster.hold_packets(|packet| packet.source == E && is_bulk_to(packet, F));
    cluster.restore_links();
    cluster.wait_for_packet(entries);

    cluster.commit_request(client);
    cluster.run_for_timeouts(2);
    cluster.remove_rule(entries);
    cluster.wait_until(|cluster| cluster.get_status(F).commit > op);

    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
    cluster.resume_stage(E, Stage::Checkpoint);
    cluster.resume_stage(F, Stage::Chunk);
    assert_recovery(&mut cluster, client);
}

#[test]
fn log_is_not_reset_for_a_checkpoint_whose_chunk_is_refused() {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    trim_logs_beyond(&mut cluster, client, &[F]);
    let manifest = cluster.get_status(A).checkpoint.manifest;
    assert!(ALL[..5].iter().all(|&replica| cluster.corrupt_chunk(replica, manifest)));
    let refusals =
        cluster.copy_packets(match_packets!(Payload::ChunkUnavailable(_), |p| p.destination == F));
    end_outage(&mut cluster);
    cluster.wait_for_packet(refusals);
    cluster.run_for_timeouts(1);

    cluster.commit_request(client);
    cluster.run_for_timeouts(2);

    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
    cluster.commit_checkpoint(client, &ALL[..5]);
    assert_recovery(&mut cluster, client);
}

/// Makes F pin the checkpoint of E. F then holds the only intact copy of a chunk that this checkpoint
/// lacks and that the later one of A to D contains. The chunk worker of F is stalled.
fn pin_intermediate_checkpoint(is_restarted: bool) -> (Cluster, ClientId) {
    let (mut cluster, client) = start_with_checkpoints(|_| {});
    let list_chunks = |cluster: &Cluster, replica| {
        cluster.list_checkpoint_chunks(&cluster.get_status(replica).checkpoint)
    };
    trim_logs_beyond(&mut cluster, client, &[F]);
    trim_logs_beyond(&mut cluster, client, &[E, F]);
    let mut replaced_chunks = list_chunks(&cluster, F);
    replaced_chunks.retain(|id| !list_chunks(&cluster, E).contains(id));
    let shared_chunk = (0..100).find_map(|_| {
        cluster.commit_checkpoint(client, &[A, B, C, D]);
        list_chunks(&cluster, A).into_iter().find(|id| replaced_chunks.contains(id))
    });
    let shared_chunk = shared_chunk.expect("the values of the cells repeat");
    cluster.run_for_timeouts(8);
    assert!(ALL[..5].iter().all(|&replica| cluster.corrupt_chunk(replica, shared_chunk)));
    if is_restarted {
        cluster.restart_replica(F);
        cluster.run_for_timeouts(1);
    }
    cluster.stall_stage(F, Stage::Chunk);
    cluster.partition_replicas(&[&[A, B, C, D], &[E, F]]);
    cluster.wait_until(|cluster| cluster.get_status(F).transfer.is_some());
    (cluster, client)
}

#[test]
fn replaced_checkpoint_supplies_a_chunk_that_a_later_one_has_lost() {
    for is_restarted in [false, true] {
        let (mut cluster, client) = pin_intermediate_checkpoint(is_restarted);
        let (pinned, latest) = (cluster.get_status(E).checkpoint, cluster.get_status(A).checkpoint);
        // A restarted F installs the pinned checkpoint before it hears of the latest one.
        let heartbeats = cluster.drop_packets(match_packets!(Payload::Heartbeat(_), |p| {
            is_restarted && p.destination == F && p.source != E
        }));
        cluster.partition_replicas(&[&[A, B, C, D, F], &[E, F]]);
        cluster.run_for_timeouts(2);

        cluster.resume_stage(F, Stage::Chunk);
        cluster.wait_until(|cluster| cluster.get_status(F).checkpoint == pinned);
        cluster.run_for_timeouts(1);
        cluster.remove_rule(heartbeats);

        cluster.wait_until(|cluster| cluster.get_status(F).checkpoint == latest);
        cluster.restore_links();
        assert_recovery(&mut cluster, client);
    }
}

#[test]
fn unmatched_entries_are_matched_although_the_log_diverges_at_their_successor() {
    let mut options = ClusterOptions::default().with_checkpoints();
    (options.protocol.max_history_views, options.protocol.max_range_bytes) = (1, 1);
    let (mut cluster, client) = start_with_options(options);
    // A appends a `Checkpoint` entry and later ones. Only the entries up to it reach the backups.
    let rule = cluster.drop_entries_to(&[B, C, D, E, F]);
    for _ in 0..8 {
        let head_op = cluster.get_status(A).head.op;
        cluster.submit_request(client);
        cluster.wait_until(|cluster| cluster.get_status(A).synced_op > head_op);
    }
    let mut packets = cluster.get_matched_packets(rule).to_vec();
    let get_header = |packet: &Packet| *find_entries(packet).expect("a Prepare")[0].get_header();
    let checkpoint_entry =
        packets.iter().map(get_header).find(|header| header.kind == EntryKind::Checkpoint);
    let op = checkpoint_entry.expect("eight requests exceed the checkpoint interval").op;
    assert!(cluster.get_status(A).head.op > op);
    cluster.isolate_replicas(&[A]);
    cluster.remove_rule(rule);
    packets.retain(|packet| get_header(packet).op <= op);
    cluster.inject_packets(packets);
    cluster.wait_until(|cluster| cluster.get_status(B).trimmed_op == op);
    // Only B retains the entries after `op`, and two view changes remove view 1 from the history.
    cluster.stall_stage(B, Stage::Checkpoint);
    cluster.elect_primary(D, &[B, C, E, F]);
    cluster.commit_request(client);
    cluster.elect_primary(C, &[B, D, E, F]);
    cluster.partition_replicas(&[&ALL[1..]]);
    cluster.commit_checkpoint(client, &[C, D, E, F]);
    cluster.drop_packets(match_packets!(Payload::Chunk(..)));
    cluster.partition_replicas(&[&ALL[1..], &[A, C]]);
    cluster.wait_until(|cluster| cluster.get_status(A).transfer.is_some());
    assert!(cluster.get_status(A).commit < op);

    cluster.restore_links();
    cluster.run_for_timeouts(8);

    assert_eq!(cluster.get_status(A).commit, cluster.get_commit(), "{cluster}");
    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
}
