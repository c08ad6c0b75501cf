//! Requests whose stored data the primary reads before it admits them.

use std::time::Duration;

use vsrlog_checkpoint::history_store::ChunkIdExt;
use vsrlog_client_core::CallError;
use vsrlog_format::message::{Payload, RejectionReason, ViewChangeReason};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_sim::{A, B, C, CallId, CallOptions, ClientId, Cluster, ClusterOptions};
use vsrlog_sim::{ClientLocation, HistoryOptions, LinkState, Stage};
use vsrlog_storage::format_history_file_name;

use crate::history::{replace_replica, start_with_history};
use crate::script::*;
use crate::stalled_quorums::hand_over_to;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns three replicas, and two clients that have sessions and do not reach the primary A.
fn start_with_two_clients() -> (Cluster, [ClientId; 2]) {
    let history = Some(HistoryOptions {
        resident_count: u64::MAX,
        has_request_selector: true,
        ..Default::default()
    });
    let mut options = ClusterOptions { zones: vec![0, 1, 2], history, ..Default::default() };
    options.protocol.demotion_timeout_ms = 0;
    let (mut cluster, client) = start_with_history(options.with_checkpoints());
    let clients = [client, cluster.add_client()];
    for client in clients {
        cluster.set_link(client, A, LinkState::Cut);
        cluster.commit_request(client);
    }
    (cluster, clients)
}

fn submit_checked_request(cluster: &mut Cluster, client: ClientId) -> CallId {
    let options = CallOptions { checks_history: true, timeout: CALL_TIMEOUT, ..Default::default() };
    cluster.submit_request_with(client, options)
}

fn damage_first_block(cluster: &Cluster, replicas: &[ReplicaId]) {
    for &replica in replicas {
        cluster.get_disk(replica).flip_bit(&format_history_file_name(0), 100);
    }
}

#[test]
fn request_waits_for_the_only_intact_copy_and_delays_no_other_session() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    cluster.crash_replica(C);
    damage_first_block(&cluster, &[A, B]);

    let call = submit_checked_request(&mut cluster, client);
    let next_call = cluster.submit_request(client);
    while !cluster.run_until(Duration::from_secs(1), |cluster| cluster.get_result(call).is_some()) {
        cluster.commit_request(other_client);
    }

    let result = cluster.wait_for_result(call);
    let Err(CallError::Timeout { last_rejection, .. }) = result else { panic!("{result:?}") };
    assert_eq!(last_rejection, Some(RejectionReason::DataUnavailable));
    assert_eq!(cluster.find_executed_op(next_call), None);
    cluster.restart_replica(C);
    let next_op = cluster.wait_for_reply(next_call).op;
    assert!(cluster.find_executed_op(call).is_some_and(|op| op < next_op));
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn only_other_sessions_overtake_a_request_during_its_read() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    let rejections = cluster.copy_packets(match_packets!(Payload::Rejection(_)));
    cluster.stall_stage(A, Stage::Apply);
    let calls = [submit_checked_request(&mut cluster, client), cluster.submit_request(client)];
    cluster.run_for_timeouts(1);

    let other_op = cluster.commit_request(other_client).op;

    cluster.resume_stage(A, Stage::Apply);
    let [first_op, second_op] = calls.map(|call| cluster.wait_for_reply(call).op);
    assert!([other_op, first_op, second_op].is_sorted());
    assert_eq!((cluster.get_status(B).view, cluster.list_senders(rejections)), (View(1), vec![]));
}

#[test]
fn only_its_session_waits_for_the_prefetch_of_a_request() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    let results = cluster.copy_packets(match_packets!(Payload::PrefetchResult(_)));
    cluster.stall_stage(A, Stage::Read);
    let calls = [submit_checked_request(&mut cluster, client), cluster.submit_request(client)];
    cluster.run_for(Duration::from_millis(100));

    let other_op = cluster.commit_request(other_client).op;
    let other_call = submit_checked_request(&mut cluster, other_client);
    cluster.run_for(Duration::from_millis(100));

    assert_eq!(cluster.get_status(A).commit, other_op);
    assert_eq!(cluster.list_senders(results), [B, C]);
    assert_eq!(cluster.get_matched_packets(results).len(), 4);
    cluster.resume_stage(A, Stage::Read);
    let [first_op, second_op] = calls.map(|call| cluster.wait_for_reply(call).op);
    assert!([other_op, first_op, second_op].is_sorted());
    cluster.wait_for_reply(other_call);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn request_waits_for_the_prefetch_of_a_backup_only_until_a_timeout() {
    let (mut cluster, [client, _]) = start_with_two_clients();
    let results = cluster.copy_packets(match_packets!(Payload::PrefetchResult(_)));
    cluster.stall_stage(C, Stage::Read);
    let head_op = cluster.get_status(A).commit;

    let call = submit_checked_request(&mut cluster, client);
    cluster.run_for(Duration::from_millis(15));

    assert_eq!((cluster.list_senders(results), cluster.get_status(A).commit), (vec![B], head_op));
    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn slow_prefetches_delay_only_their_session_and_cause_no_handover() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Read));

    let call = submit_checked_request(&mut cluster, client);
    for _ in 0..5 {
        cluster.run_for(Duration::from_secs(1));
        cluster.commit_request(other_client);
    }

    assert_eq!(cluster.find_executed_op(call), None, "an executor has read the data itself");
    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Read));
    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn large_requests_that_arrive_together_get_separate_prefetches() {
    let (mut cluster, _) = start_with_two_clients();
    let clients = [(); 4].map(|()| cluster.add_client_at(ClientLocation::At(B)));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    let results = cluster.copy_packets(match_packets!(Payload::PrefetchResult(_)));
    let options = CallOptions { request_size: 10_000, checks_history: true, ..Default::default() };
    cluster.stall_stage(A, Stage::Apply);
    let calls = clients.map(|client| cluster.submit_request_with(client, options));
    cluster.run_for(Duration::from_millis(20));

    cluster.resume_stage(A, Stage::Apply);

    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    assert_eq!(cluster.get_matched_packets(results).len(), 2 * clients.len());
}

#[test]
fn primary_hands_over_if_only_its_prefetch_hangs() {
    let (mut cluster, [client, _]) = start_with_two_clients();
    cluster.run_for_timeouts(64);
    cluster.stall_stage(A, Stage::Read);

    let call = submit_checked_request(&mut cluster, client);

    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_started_views(), 2);
}

#[test]
fn held_requests_take_neither_the_credit_nor_the_window_of_their_entry_point() {
    let (mut cluster, _) = start_with_two_clients();
    let clients = [(); 9].map(|()| cluster.add_client_at(ClientLocation::At(B)));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Read));
    let request_size = cluster.get_options().protocol.max_range_bytes / 2;
    let options = CallOptions { request_size, timeout: CALL_TIMEOUT, ..Default::default() };
    let checked_options = CallOptions { checks_history: true, ..options };
    let calls = Vec::from_iter(
        clients[1..].iter().map(|&client| cluster.submit_request_with(client, checked_options)),
    );

    for _ in 0..10 {
        cluster.run_for(Duration::from_millis(100));
        let call = cluster.submit_request_with(clients[0], options);
        let is_answered = |cluster: &Cluster| cluster.get_result(call).is_some();
        assert!(cluster.run_until(Duration::from_millis(50), is_answered), "{cluster}");
    }

    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Read));
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn primary_hands_over_if_its_read_for_the_only_request_hangs() {
    let (mut cluster, [client, _]) = start_with_two_clients();
    cluster.run_for_timeouts(64);
    cluster.stall_stage(A, Stage::Apply);

    let call = submit_checked_request(&mut cluster, client);
    cluster.wait_for_reply(call);

    assert_eq!(cluster.count_started_views(), 2);
    assert_eq!(cluster.get_status(B).view_reason, ViewChangeReason::ReplicationStalled);
}

/// The other client's requests commit meanwhile, so each primary lags behind its backups.
#[test]
fn handovers_end_if_the_read_for_one_request_is_slow_on_every_primary() {
    const READ_DURATION: Duration = Duration::from_secs(5);
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    let (mut reader, mut read_end) = (A, cluster.get_time() + READ_DURATION);
    cluster.stall_stage(reader, Stage::Apply);

    let call = submit_checked_request(&mut cluster, client);
    while cluster.get_time() < read_end {
        assert!(cluster.get_result(call).is_none(), "no primary has finished the read\n{cluster}");
        cluster.submit_request(other_client);
        let has_successor =
            |cluster: &Cluster| cluster.find_primary().is_some_and(|id| id != reader);
        if cluster.run_until(Duration::from_millis(200), has_successor) {
            cluster.resume_stage(reader, Stage::Apply);
            (reader, read_end) =
                (cluster.find_primary().unwrap(), cluster.get_time() + READ_DURATION);
            cluster.stall_stage(reader, Stage::Apply);
        }
    }
    cluster.resume_stage(reader, Stage::Apply);

    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_started_views(), 3);
}

#[test]
fn primary_that_is_copying_the_history_hands_over_only_if_a_request_needs_it() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    cluster.drop_packets(
        |packet| matches!(&packet.message.payload, Payload::Chunk(chunk, _) if chunk.id.is_block_range()),
    );
    replace_replica(&mut cluster, C);
    cluster.run_for_timeouts(16);
    cluster.set_link(client, A, LinkState::Up);
    let read = cluster.start_read(client, A);
    cluster.wait_for_reply(read);
    hand_over_to(&mut cluster, client, C);
    cluster.run_for_timeouts(128);
    assert_eq!(cluster.find_primary(), Some(C));

    let call = submit_checked_request(&mut cluster, other_client);
    cluster.wait_for_reply(call);

    assert_ne!(cluster.find_primary(), Some(C));
}

/// The backups are ahead only because they do not check requests.
#[test]
fn reads_of_a_second_cause_no_handover() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    for _ in 0..8 {
        cluster.run_for_timeouts(1);
        cluster.stall_stage(A, Stage::Apply);
        let call = submit_checked_request(&mut cluster, client);
        for _ in 0..10 {
            cluster.run_for(Duration::from_millis(100));
            cluster.commit_request(other_client);
        }
        cluster.resume_stage(A, Stage::Apply);
        cluster.wait_for_reply(call);
    }

    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn lag_from_before_a_read_causes_a_handover_however_many_preceded_it() {
    let (mut cluster, [client, other_client]) = start_with_two_clients();
    for stall_index in 0..5 {
        cluster.run_for(Duration::from_secs(5));
        let primary = cluster.find_primary().unwrap();
        cluster.stall_stage(primary, Stage::Apply);
        cluster.submit_request(other_client);
        cluster.run_for_timeouts(1);
        let call = submit_checked_request(&mut cluster, client);

        let has_successor =
            |cluster: &Cluster| cluster.find_primary().is_some_and(|id| id != primary);
        assert!(cluster.run_until(Duration::from_secs(1), has_successor), "stall {stall_index}");

        cluster.resume_stage(primary, Stage::Apply);
        cluster.wait_for_reply(call);
    }
}

#[test]
fn sole_member_refuses_no_request_during_a_long_read_error() {
    let history = Some(HistoryOptions {
        resident_count: u64::MAX,
        has_request_selector: true,
        ..Default::default()
    });
    let options = ClusterOptions { zones: vec![0], history, ..Default::default() };
    let (mut cluster, client) = start_with_history(options.with_checkpoints());
    cluster.get_disk(A).set_unreadable_prefix(Some(format_history_file_name(0).leak()));

    let call = submit_checked_request(&mut cluster, client);
    cluster.run_for(CALL_TIMEOUT / 2);

    assert_eq!(cluster.get_result(call), None, "intact data is refused");
    cluster.get_disk(A).set_unreadable_prefix(None);
    cluster.wait_for_reply(call);
}
