//! The checkers fail a cluster that is given a fault outside the fault model: a forged message, or
//! more rollbacks than the guarantees cover. `src/checker/tests.rs` covers the remaining rules.

use vsrlog_core::ProtocolConfig;
use vsrlog_format::message::{Message, Payload, PrepareOk, ReadIndex};
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId, View};
use vsrlog_sim::{A, B, BootFailure, C, Cluster, ClusterOptions, Packet};
use vsrlog_storage::Disk;
use vsrlog_storage::memory_disk::MemoryDisk;

fn create_options() -> ClusterOptions {
    ClusterOptions { zones: vec![0, 1, 2], ..Default::default() }
}

fn forge_packet(sender: ReplicaId, receiver: ReplicaId, payload: Payload) -> Packet {
    let message = Message { epoch: Epoch(0), view: View(1), sender, receiver, payload };
    Packet { source: sender.into(), destination: receiver.into(), message }
}

/// Commits a request on A and B only, and then restores old copies of both disks.
fn roll_back_a_quorum(options: ClusterOptions) -> Cluster {
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    let images = [A, B].map(|replica| (replica, cluster.copy_disk(replica)));
    cluster.isolate_replicas(&[C]);
    cluster.commit_request(client);
    images.iter().for_each(|(replica, image)| cluster.restore_disk(*replica, image));
    cluster.restore_links();
    cluster.restart_replica(A);
    cluster
}

#[test]
fn second_rolled_back_disk_is_outside_the_fault_model() {
    let mut cluster = roll_back_a_quorum(create_options());
    assert_eq!(cluster.boot_replica(B, false), Err(BootFailure::ExcessRollback));
}

#[test]
#[should_panic(expected = "committed in view 1 but is missing from the log of view")]
fn lost_commit_is_caught() {
    let options = ClusterOptions { allows_excess_rollbacks: true, ..create_options() };
    let mut cluster = roll_back_a_quorum(options);
    cluster.restart_replica(B);
    cluster.wait_for_primary_after(View(1));
}

#[test]
#[should_panic(expected = "which no quorum has synced and acknowledged")]
fn commit_without_a_quorum_is_caught() {
    let mut cluster = Cluster::new(create_options());
    let copies =
        cluster.copy_packets(|packet| matches!(packet.message.payload, Payload::PrepareOk(_)));
    [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    let Payload::PrepareOk(genuine) =
        cluster.get_matched_packets(copies).last().unwrap().message.payload
    else {
        unreachable!()
    };
    let client = cluster.add_client();
    cluster.isolate_replicas(&[A]);
    cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(A).synced_op == OpNumber(2));
    cluster.inject_packets([forge_packet(
        B,
        A,
        Payload::PrepareOk(PrepareOk { op: OpNumber(2), ..genuine }),
    )]);
    cluster.run_for(cluster.get_suspicion_timeout());
}

#[test]
#[should_panic(expected = "is stale: it returned version 0")]
fn stale_read_is_caught() {
    let mut cluster = Cluster::start(create_options());
    let client = cluster.add_client();
    cluster.cut_links(&[A, B], &[C]);
    cluster.commit_request(client);
    let rule = cluster
        .hold_packets(|packet| matches!(packet.message.payload, Payload::RequestReadIndex(_)));
    let call = cluster.start_read(client, C);
    cluster.wait_until(|cluster| !cluster.get_matched_packets(rule).is_empty());
    let Payload::RequestReadIndex(request) = cluster.get_matched_packets(rule)[0].message.payload
    else {
        unreachable!("the rule matches only this command");
    };
    let index = ReadIndex { request, op: OpNumber(1) };
    cluster.inject_packets([forge_packet(A, C, Payload::ReadIndex(index))]);
    cluster.wait_for_reply(call);
}

#[test]
#[should_panic(expected = "silently lost synced data")]
fn loss_of_synced_data_without_a_fault_is_caught() {
    let mut cluster = Cluster::start(create_options());
    let client = cluster.add_client();
    let old_disk = MemoryDisk::clone(cluster.get_disk(A).get_memory());
    cluster.commit_request(client);
    cluster.kill_replica(A);
    for name in old_disk.list_files().unwrap() {
        cluster.get_disk(A).get_memory().restore_file(&name, &old_disk);
    }
    cluster.restart_replica(A);
}

#[test]
#[should_panic(expected = "ahead of the correct clocks")]
fn timestamp_far_from_the_correct_clocks_is_caught() {
    let protocol =
        ProtocolConfig { max_clock_offset_ms: 100, clock_jump_delay_ms: 1, ..Default::default() };
    let mut cluster = Cluster::start(ClusterOptions { protocol, ..create_options() });
    let client = cluster.add_client();
    cluster.run_for(cluster.get_suspicion_timeout());
    cluster.set_wall_clock_offset(A, 86_400_000);
    let rule = cluster.hold_packets(|packet| packet.source == B && packet.destination == A);
    cluster.wait_until(|cluster| !cluster.get_matched_packets(rule).is_empty());
    let mut packet = cluster.get_matched_packets(rule)[0].clone();
    if let Payload::Heartbeat(heartbeat) = &mut packet.message.payload {
        heartbeat.wall_time.0 += 86_400_000_000_000;
    }
    cluster.inject_packets([packet]);
    cluster.run_for(cluster.get_suspicion_timeout() / 4);
    cluster.commit_request(client);
}
