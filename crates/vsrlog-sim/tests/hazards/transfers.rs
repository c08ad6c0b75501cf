//! Transfers over slow or paused links, and the last ways to replace a checkpoint that is damaged
//! everywhere.

use vsrlog_core::TraceEvent;
use vsrlog_core::message::{Lane, Payload, Role};
use vsrlog_core::types::{ReplicaId, View};
use vsrlog_sim::{A, B, C, Cluster, ClusterOptions, D, E, F, Packet, Stage};

use crate::checkpoints::{assert_recovery, limit_window, start_with_checkpoints, trim_logs_beyond};
use crate::script::*;

fn is_bulk_to(packet: &Packet, replica: ReplicaId) -> bool {
    packet.destination == replica && packet.message.payload.get_lane() == Lane::Bulk
}

/// Heals the links after a silence that is too long to raise the suspicion timeout.
fn end_outage(cluster: &mut Cluster) {
    cluster.run_for_timeouts(8);
    cluster.heal_links();
}

/// Delivers the bulk messages to F in order, one per `timeout_count` suspicion timeouts, until F has
/// caught up. Returns how many messages were sent, and how many of them were distinct.
fn catch_up_over_slow_link(cluster: &mut Cluster, timeout_count: u32) -> (usize, usize) {
    let rule = cluster.drop_packets(|packet| is_bulk_to(packet, F));
    end_outage(cluster);
    let mut delivered_count = 0;
    for _ in 0..1000 {
        cluster.run_for_timeouts(timeout_count);
        let packet = cluster.get_matched_packets(rule).get(delivered_count).cloned();
        delivered_count += usize::from(packet.is_some());
        cluster.inject_packets(packet);
        if cluster.has_converged(&ALL) {
            break;
        }
    }
    assert!(cluster.has_converged(&ALL), "{cluster}");
    let mut contents = Vec::new();
    for packet in cluster.get_matched_packets(rule) {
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
fn slow_link_carries_few_duplicates_of_chunks() {
    let (mut cluster, client) = start_with_checkpoints(limit_window);
    trim_logs_beyond(&mut cluster, client, &[F]);

    let (sent_count, distinct_count) = catch_up_over_slow_link(&mut cluster, 6);

    // The manifest has two chunks, and the executor and the state machine at least one each.
    assert!(distinct_count >= 4);
    assert!(sent_count <= distinct_count + 3, "{sent_count} chunks were sent");
    assert_eq!(cluster.get_status(F).transfer_count, 1);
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
fn new_primary_fetches_entries_whose_only_holder_has_missed_their_commit() {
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

    cluster.partition_replicas(&[&[F, A, E], &[F, B], &[F, D]]);

    assert_eq!(cluster.wait_for_primary_after(cluster.get_status(A).view), F);
    assert_eq!(cluster.count_event(TraceEvent::ResetLog), 0);
    cluster.resume_stage(E, Stage::Apply);
    cluster.heal_cluster();
    assert_recovery(&mut cluster, client);
}
