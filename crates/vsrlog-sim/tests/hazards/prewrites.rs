//! The backups that write a large body before they have its header.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::Payload;
use vsrlog_sim::{A, B, C, ClientId, ClientLocation, Cluster, D, E, F, Stage};
use vsrlog_storage::memory_disk::WriteFault;

use crate::client_copies::{commit_large_request, start_with_client_at, submit_large_request};
use crate::script::{Script, match_packets};

fn count_prewrites(cluster: &mut Cluster, run_load: impl FnOnce(&mut Cluster)) -> u64 {
    let previous_count = cluster.count_event(TraceEvent::PrewroteBody);
    run_load(cluster);
    cluster.run_for(Duration::from_millis(10));
    cluster.count_event(TraceEvent::PrewroteBody) - previous_count
}

fn count_prewrites_of_request(cluster: &mut Cluster, client: ClientId) -> u64 {
    count_prewrites(cluster, |cluster| commit_large_request(cluster, client))
}

#[test]
fn only_the_zone_of_a_client_outside_that_of_the_primary_prewrites() {
    for (entry_point, expected_count) in [(C, 2), (B, 0)] {
        let (mut cluster, client) = start_with_client_at(entry_point);
        assert_eq!(count_prewrites_of_request(&mut cluster, client), expected_count);
    }
}

#[test]
fn prewritten_body_is_no_copy_for_a_commit() {
    let (mut cluster, client) = start_with_client_at(C);
    let previous_count = cluster.count_event(TraceEvent::PrewroteBody);
    [B, E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    let headers = cluster.copy_packets(match_packets!(Payload::PrepareHeader(..)));

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_for_packet(headers);
    assert_eq!(cluster.count_event(TraceEvent::PrewroteBody), previous_count + 2);
    [C, D].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    cluster.run_for(Duration::from_millis(20));

    assert_eq!(cluster.find_executed_op(call), None);
    [C, D].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    cluster.wait_for_reply(call);
}

#[test]
fn lost_prewrites_of_two_holders_lose_no_commit_in_a_power_loss() {
    let (mut cluster, client) = start_with_client_at(C);
    [B, E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    [C, D]
        .into_iter()
        .for_each(|replica| cluster.get_disk(replica).fail_next_record(WriteFault::Lost));
    let previous_count = cluster.count_event(TraceEvent::PrewroteBody);
    let call = submit_large_request(&mut cluster, client);
    let op = cluster.wait_for_reply(call).op;
    assert_eq!(cluster.count_event(TraceEvent::PrewroteBody), previous_count + 2);

    [A, B, C, D, E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    for replica in [C, D] {
        let log = cluster.get_disk(replica).scan_log().unwrap();
        assert_eq!(log.get_stored_state().damaged_ranges, [op..=op]);
    }
    [B, C, D, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    [B, E, F].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    cluster.run_for_timeouts(10);
    cluster.restart_replica(A);

    cluster.commit_requests(client, 1);
    cluster.wait_for_convergence();
    assert!([C, D].into_iter().all(|replica| cluster.get_disk(replica).locate_entry(op).is_some()));
}

#[test]
fn requests_that_take_the_predicted_op_suspend_prewrites() {
    let (mut cluster, client) = start_with_client_at(C);
    let near_client = cluster.add_client_at(ClientLocation::At(B));
    cluster.commit_requests(near_client, 1);
    cluster.run_for(Duration::from_millis(10));
    let overtake_request = |cluster: &mut Cluster| {
        let calls = [submit_large_request(cluster, client), cluster.submit_request(near_client)];
        let [large_op, small_op] = calls.map(|call| cluster.wait_for_reply(call).op);
        assert!(small_op < large_op);
    };

    let counts = [(); 5].map(|()| count_prewrites(&mut cluster, overtake_request));
    assert_eq!(counts, [2, 2, 2, 0, 0]);

    let counts = [(); 7].map(|()| count_prewrites_of_request(&mut cluster, client));
    assert_eq!(counts, [0, 0, 0, 0, 0, 2, 2]);
}
