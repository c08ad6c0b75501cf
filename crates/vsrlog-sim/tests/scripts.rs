//! Scripts that exercise the simulator's interface, and show how to write one.

use vsrlog_core::TraceEvent;
use vsrlog_format::message::{Payload, RecoveryState};
use vsrlog_format::types::View;
use vsrlog_sim::{A, B, C, ClientLocation, Cluster, ClusterOptions, D, E, F, Stage};

#[test]
fn every_cluster_size_survives_a_total_power_loss() {
    for replica_count in 1..=9 {
        let zones = (0..replica_count).map(|replica| replica % 3).collect();
        let mut cluster = Cluster::start(ClusterOptions { zones, ..Default::default() });
        let client = cluster.add_client();
        cluster.commit_request(client);
        let call = cluster.submit_request(client);
        cluster.wait_until(|cluster| cluster.get_status(A).head.op > cluster.get_commit());

        cluster.iter_replicas().for_each(|replica| cluster.crash_during_write(replica));
        cluster.iter_replicas().for_each(|replica| cluster.restart_replica(replica));

        assert_eq!(cluster.wait_for_reply(call).state.version, 2);
        cluster.wait_for_convergence();
    }
}

#[test]
fn lost_reply_is_repeated_by_the_next_primary() {
    let mut cluster = Cluster::start(ClusterOptions::default());
    let client = cluster.add_client();
    cluster.commit_request(client);
    let replies = cluster.drop_packets(|packet| {
        packet.source == A && matches!(packet.message.payload, Payload::Reply(..))
    });
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| !cluster.get_matched_packets(replies).is_empty());
    let op = cluster.find_executed_op(call);

    cluster.crash_replica(A);

    assert_eq!(cluster.wait_for_primary_after(View(1)), C);
    assert_eq!(Some(cluster.wait_for_reply(call).op), op);
}

#[test]
fn cluster_waits_for_a_source_after_a_rollback() {
    let mut cluster = Cluster::start(ClusterOptions::default());
    let client = cluster.add_client();
    let old_image = cluster.copy_disk(C);
    [D, E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    cluster.cut_links(&[A, B, C], &[D, E, F]);
    let answer = cluster.commit_request(client);

    cluster.restore_disk(C, &old_image);
    cluster.restore_links();
    cluster.isolate_replicas(&[A, B]);
    cluster.restart_replica(C);
    [D, E, F].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    cluster.run_for(20 * cluster.get_suspicion_timeout());
    assert_eq!(cluster.count_started_views(), 1);
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);

    cluster.restore_links();
    let read = cluster.start_read(client, C);
    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

#[test]
fn damaged_entry_is_repaired_from_a_peer() {
    let mut cluster = Cluster::start(ClusterOptions::default());
    let client = cluster.add_client();
    let op = cluster.commit_request(client).op;
    cluster.commit_request(client);
    cluster.wait_for_convergence();

    cluster.corrupt_entry(D, op);
    assert_eq!(cluster.list_damaged_ops(D), [op]);
    cluster.restart_replica(D);
    cluster.wait_for_convergence();

    assert_eq!(cluster.list_damaged_ops(D), []);
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::RepairedDamage), 1);
}

/// Random seeds almost never have one replica lead twice with such an acknowledgement in flight.
#[test]
fn acknowledgement_of_an_earlier_view_does_not_count() {
    let zones = vec![0, 1, 2, 3, 4];
    let mut cluster = Cluster::start(ClusterOptions { zones, ..Default::default() });
    let [first_client, second_client] =
        [cluster.add_client_at(ClientLocation::At(B)), cluster.add_client()];
    cluster.commit_request(first_client);
    cluster.commit_request(second_client);
    // B acknowledges ten ops that the next view discards.
    cluster.isolate_replicas(&[A, B]);
    let acknowledgements = cluster.copy_packets(|packet| {
        packet.source == B && matches!(packet.message.payload, Payload::PrepareOk(_))
    });
    let old_op = cluster.get_commit() + 10;
    (0..10).for_each(|_| _ = cluster.submit_request(first_client));
    cluster.run_for(cluster.get_suspicion_timeout() / 2);
    assert_eq!(cluster.get_status(B).synced_op, old_op);
    cluster.remove_rule(acknowledgements);
    cluster.restart_client(first_client);
    cluster.drop_packets(|packet| matches!(packet.message.payload, Payload::Submissions(..)));
    cluster.wait_for_primary_after(View(1));
    // A leads again, and only C receives its new entries.
    cluster.restore_links();
    cluster.wait_for_convergence();
    cluster.cut_links(&[B, C, D, E], &[B, C, D, E]);
    cluster.wait_until(|cluster| cluster.find_primary() == Some(A));
    let commit = cluster.commit_request(second_client).op;
    cluster.isolate_replicas(&[A, C]);
    (0..10).for_each(|_| _ = cluster.submit_request(second_client));
    cluster.wait_until(|cluster| cluster.get_status(C).synced_op >= old_op);

    cluster.replay_packets(acknowledgements);
    cluster.run_for(cluster.get_suspicion_timeout() / 2);

    assert!(commit < old_op);
    assert_eq!(cluster.get_status(A).commit, commit);
}
