//! The bugs that the random driver has found, as scripts. `journal/simulator-findings.md` explains
//! each.

use std::time::Duration;

use vsrlog_core::ProtocolConfig;
use vsrlog_core::message::Payload;
use vsrlog_sim::{A, B, C, Cluster, ClusterOptions, DiskFaults, get_true_wall_time};

fn start_three_replicas(protocol: ProtocolConfig) -> Cluster {
    Cluster::start(ClusterOptions { zones: vec![0, 1, 2], protocol, ..Default::default() })
}

#[test]
fn entries_are_read_again_after_a_transient_error_on_every_replica() {
    let mut cluster =
        start_three_replicas(ProtocolConfig { scrub_interval_ms: 100, ..Default::default() });
    let client = cluster.add_client();
    cluster.commit_request(client);
    cluster.wait_for_convergence();
    for replica in [A, B, C] {
        cluster.restart_replica(replica);
        cluster.get_disk(replica).set_faults(DiskFaults { read_error: 1.0, ..Default::default() });
    }
    cluster.wait_until(|cluster| {
        [A, B, C].map(|id| cluster.get_status(id).damaged_op_count > 0) == [true; 3]
    });

    for replica in [A, B, C] {
        cluster.get_disk(replica).set_faults(DiskFaults::default());
    }

    assert_eq!(cluster.commit_request(client).state.version, 2);
    cluster.wait_for_convergence();
}

#[test]
fn entries_older_than_the_view_history_are_repaired_from_a_stale_replica() {
    let mut cluster =
        start_three_replicas(ProtocolConfig { max_history_views: 1, ..Default::default() });
    let client = cluster.add_client();
    cluster.commit_request(client);
    // C syncs two entries and never learns that they are committed.
    let rule = cluster.drop_packets(|packet| {
        packet.destination == C && !matches!(packet.message.payload, Payload::Prepare(..))
    });
    let calls = [cluster.submit_request(client), cluster.submit_request(client)];
    let ops = calls.map(|call| cluster.wait_for_answer(call).op);
    cluster.wait_until(|cluster| cluster.get_status(C).synced_op == ops[1]);
    assert!(cluster.get_status(C).commit < ops[0]);
    cluster.isolate_replicas(&[C]);
    cluster.remove_rule(rule);
    // A new view pushes view 1 out of the history, and then the other two copies are damaged.
    cluster.restart_trusted(A);
    cluster.commit_request(client);
    cluster.commit_request(client);
    for replica in [A, B] {
        ops.into_iter().for_each(|op| cluster.corrupt_entry(replica, op));
        cluster.restart_trusted(replica);
    }

    cluster.heal_links();

    assert_eq!(cluster.commit_request(client).state.version, 6);
    cluster.wait_for_convergence();
}

#[test]
fn late_heartbeats_do_not_leave_a_wrong_clock_alone() {
    let mut cluster = start_three_replicas(ProtocolConfig::default());
    let client = cluster.add_client();
    let heartbeats = cluster.copy_packets(|packet| {
        packet.destination == A && matches!(packet.message.payload, Payload::Heartbeat(_))
    });
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.remove_rule(heartbeats);
    // A replica accepts any heartbeat of another boot than the one that it heard last.
    for replica in [B, C] {
        cluster.restart_replica(replica);
        cluster.wait_for_convergence();
        // A offers to resign if it is linked to neither backup.
        cluster.run_for(cluster.get_suspicion_timeout());
    }
    cluster.run_for(Duration::from_secs(5));
    cluster.set_wall_clock_offset(A, 86_400_000);
    cluster.commit_request(client);
    assert_eq!(cluster.find_primary(), Some(A));

    cluster.drop_packets(|packet| {
        packet.destination == A && matches!(packet.message.payload, Payload::Heartbeat(_))
    });
    cluster.replay_packets(heartbeats);
    let op = cluster.commit_request(client).op;

    let timestamp = cluster.get_committed_log()[op.0 as usize - 1].timestamp;
    assert!(timestamp <= get_true_wall_time(cluster.get_time() + Duration::from_secs(1)));
}
