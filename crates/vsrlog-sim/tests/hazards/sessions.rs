//! Sessions that clones share, that outlive their clients, or that another session follows.

use std::time::Duration;

use vsrlog_client_core::{CallError, Execution};
use vsrlog_core::ProtocolConfig;
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{Payload, Rejection, RejectionReason};
use vsrlog_sim::{A, C, ClientId, ClientLocation, Cluster, ClusterOptions};

use crate::script::*;

const SESSION_TIMEOUT: Duration = Duration::from_secs(16);
const NOT_EXECUTED: CallError = CallError::SessionConflict { execution: Execution::NotExecuted };

fn add_clone(cluster: &mut Cluster, original: ClientId) -> ClientId {
    let clone = cluster.add_client();
    cluster.clone_client(original, clone);
    clone
}

fn start_with_zones(zones: Vec<u8>) -> (Cluster, ClientId) {
    let session_timeout_ms = SESSION_TIMEOUT.as_millis() as u64;
    let protocol = ProtocolConfig {
        // Sessions age only while a primary serves, so a restart of a sole voter must take no time.
        membership_check_ms: 0,
        session_timeout_ms,
        ..ClusterOptions::default().protocol
    };
    start_with_options(ClusterOptions { zones, protocol, ..Default::default() })
}

fn restart_primary(cluster: &mut Cluster) {
    let primary = cluster.find_primary().expect("a view has started");
    let view = cluster.get_status(primary).view;
    cluster.crash_replica(primary);
    cluster.restart_replica(primary);
    cluster.wait_for_primary_after(view);
    cluster.wait_for_convergence();
}

#[test]
fn clone_does_not_get_the_repeated_reply_of_the_original() {
    for location in [ClientLocation::AtPrimary, ClientLocation::At(C)] {
        let (mut cluster, original) = start_cluster();
        let clone = cluster.add_client_at(location);
        cluster.clone_client(original, clone);
        cluster.commit_request(original);

        let call = cluster.submit_request(clone);

        assert_eq!(cluster.wait_for_result(call), Err(NOT_EXECUTED));
        let is_at_primary = cluster.get_client(clone).get_entry_point() == A;
        assert_eq!(is_at_primary, location == ClientLocation::AtPrimary);
        assert_eq!(cluster.commit_request(clone).state.version, 3);
    }
}

#[test]
fn clone_does_not_get_the_first_reply_of_the_original() {
    for location in [ClientLocation::AtPrimary, ClientLocation::At(C)] {
        let (mut cluster, original) = start_cluster();
        let clone = cluster.add_client_at(location);
        cluster.clone_client(original, clone);
        let replies =
            cluster.drop_packets(match_packets!(Payload::Reply(..), |p| p.destination == original));
        // The clone's request is pending at its entry point before the original's commits.
        let entries = cluster.drop_entries_to(&ALL);
        let [original_call, call] = [original, clone].map(|client| {
            let call = cluster.submit_request(client);
            cluster.run_for(Duration::from_millis(10));
            call
        });
        cluster.remove_rule(entries);

        assert_eq!(cluster.wait_for_result(call), Err(NOT_EXECUTED));
        cluster.remove_rule(replies);
        assert!(cluster.find_executed_op(original_call).is_some());
    }
}

#[test]
fn clone_does_not_get_a_reply_that_a_checkpoint_holds() {
    let protocol = ProtocolConfig { checkpoint_interval_bytes: 1, ..Default::default() };
    let options = ClusterOptions { zones: vec![0], protocol, ..Default::default() };
    let (mut cluster, original) = start_with_options(options);
    let (clone, other) = (add_clone(&mut cluster, original), cluster.add_client());
    let op = cluster.commit_request(original).op;
    while cluster.get_status(A).checkpoint.head.op < op {
        cluster.commit_request(other);
    }
    restart_primary(&mut cluster);

    let call = cluster.submit_request(clone);

    assert_eq!(cluster.wait_for_result(call), Err(NOT_EXECUTED));
}

#[test]
fn clone_is_not_told_that_its_request_executed_when_the_reply_is_dropped() {
    let (mut cluster, original) = start_cluster();
    let clone = add_clone(&mut cluster, original);
    cluster.commit_requests(original, 3);

    let call = cluster.submit_request(clone);

    let expected = CallError::SessionConflict { execution: Execution::Unknown };
    assert_eq!(cluster.wait_for_result(call), Err(expected));
    assert_eq!(cluster.commit_request(clone).state.version, 5);
}

#[test]
fn second_run_of_a_memory_image_takes_no_answer_to_a_read_of_the_first() {
    for is_reply_delayed in [true, false] {
        let (mut cluster, image) = start_cluster();
        let (client, writer) = (add_clone(&mut cluster, image), cluster.add_client());
        let first_run_packets = if is_reply_delayed {
            cluster.drop_packets(match_packets!(Payload::ReadReply(..)))
        } else {
            cluster.drop_packets(match_packets!(Payload::Read(..)))
        };
        cluster.start_read(client, A);
        cluster.wait_until(|cluster| !cluster.get_matched_packets(first_run_packets).is_empty());
        cluster.remove_rule(first_run_packets);
        let written = cluster.commit_request(writer);

        cluster.clone_client(image, client);
        let call = cluster.start_read(client, A);
        cluster.replay_packets(first_run_packets);

        assert_eq!(cluster.wait_for_reply(call).state, written.state);
    }
}

#[test]
fn clones_register_different_sessions() {
    let mut cluster = Cluster::start(ClusterOptions::default());
    let original = cluster.add_client();
    let clients = [original, add_clone(&mut cluster, original)];
    let calls = clients.map(|client| cluster.submit_request(client));
    calls.into_iter().for_each(|call| _ = cluster.wait_for_reply(call));
    assert_eq!(cluster.count_committed_entries(EntryKind::Register), 2);
}

#[test]
fn request_of_an_ended_session_does_not_execute_after_the_next_session() {
    let (mut cluster, client) = start_cluster();
    let session = cluster.get_client(client).get_session().unwrap();
    let replies = cluster.copy_packets(match_packets!(Payload::Reply(..), |p| p.source == A));
    cluster.commit_request(client);
    let mut packet = cluster.wait_for_packet(replies);
    cluster.drop_packets(match_packets!(Payload::CloseSession(_)));
    let delayed = cluster.drop_packets(match_packets!(Payload::Request(request, _), |_p| {
        request.session == session
    }));
    let refused = cluster.submit_request(client);
    let request = cluster.wait_for_packet(delayed);
    // A primary with lower limits would send this, and its successor could admit the delayed copy.
    let rejection = Rejection { reason: RejectionReason::LimitExceeded, session, id: 3 };
    packet.message.payload = Payload::Rejection(rejection);
    cluster.inject_packets([packet]);
    assert_eq!(cluster.wait_for_result(refused), Err(CallError::LimitsChanged));
    cluster.commit_request(client);

    cluster.remove_rule(delayed);
    cluster.inject_packets([request]);
    cluster.run_for_timeouts(1);

    assert_eq!(cluster.find_executed_op(refused), None);
}

#[test]
fn abandoned_session_expires_while_the_primary_keeps_restarting() {
    for zones in [vec![0], vec![0, 0, 1, 1, 2, 2]] {
        let (mut cluster, client) = start_with_zones(zones);
        cluster.restart_client(client);
        let start = cluster.get_time();
        while cluster.count_committed_entries(EntryKind::Expire) == 0 {
            assert!(cluster.get_time() - start < 2 * SESSION_TIMEOUT, "the session is still alive");
            cluster.run_for(SESSION_TIMEOUT / 16);
            restart_primary(&mut cluster);
        }
        assert!(cluster.get_time() - start >= SESSION_TIMEOUT);

        // Without an idle session of an earlier view, an idle cluster appends nothing.
        let commit = cluster.get_commit();
        cluster.run_for(SESSION_TIMEOUT);
        assert_eq!(cluster.get_commit(), commit);
    }
}

#[test]
fn live_session_survives_view_changes_and_jumps_of_all_wall_clocks() {
    let (mut cluster, client) = start_with_zones(vec![0, 1, 2]);
    let session = cluster.get_client(client).get_session();
    for day_count in 1..=32 {
        for replica in cluster.iter_replicas() {
            cluster.set_wall_clock_offset(replica, day_count * 86_400_000);
        }
        restart_primary(&mut cluster);
        cluster.run_for(SESSION_TIMEOUT / 16);
        if day_count % 4 == 0 {
            cluster.commit_request(client);
        }
    }
    assert!(cluster.count_committed_entries(EntryKind::SessionTick) > 64);
    assert_eq!(cluster.get_client(client).get_session(), session);
}

/// Returns a cluster whose table of four sessions is full, its operator, and the client of the newest session.
fn start_with_full_table() -> (Cluster, ClientId, ClientId) {
    let protocol = ProtocolConfig {
        max_sessions: 4,
        session_timeout_ms: 3_600_000,
        ..ClusterOptions::default().protocol
    };
    let (mut cluster, operator) = start_with_protocol(protocol);
    let client = cluster.add_client();
    for _ in 0..3 {
        cluster.restart_client(client);
        cluster.commit_request(client);
    }
    (cluster, operator, client)
}

#[test]
fn abandoned_sessions_of_a_full_table_do_not_refuse_new_clients() {
    let (mut cluster, _, client) = start_with_full_table();
    for expected_version in 5..10 {
        cluster.restart_client(client);
        let start = cluster.get_time();
        assert_eq!(cluster.commit_request(client).state.version, expected_version);
        assert!(cluster.get_time() - start < Duration::from_secs(8));
        restart_primary(&mut cluster);
    }
}

#[test]
fn operator_registers_in_a_full_table_without_a_rejection() {
    let (mut cluster, operator, _) = start_with_full_table();
    let rejections = cluster.copy_packets(match_packets!(Payload::Rejection(_)));
    cluster.restart_client(operator);
    cluster.commit_request(operator);
    assert_eq!(cluster.get_matched_packets(rejections).len(), 0);
}

#[test]
fn evicted_client_gets_no_error_and_its_duplicates_execute_nothing() {
    let (mut cluster, oldest_client, evicted_client) = start_with_full_table();
    let duplicates = cluster.copy_packets(match_packets!(Payload::Request(..)));
    assert_eq!(cluster.commit_request(evicted_client).state.version, 5);
    cluster.remove_rule(duplicates);
    let get_sessions = |cluster: &Cluster| {
        [oldest_client, evicted_client].map(|client| cluster.get_client(client).get_session())
    };
    let [oldest_session, evicted_session] = get_sessions(&cluster);

    let new_client = cluster.add_client();
    assert_eq!(cluster.commit_request(new_client).state.version, 6);
    cluster.replay_packets(duplicates);
    cluster.run_for_timeouts(1);

    assert_eq!(cluster.commit_request(evicted_client).state.version, 7);
    assert_eq!(cluster.commit_request(oldest_client).state.version, 8);
    assert_eq!(get_sessions(&cluster)[0], oldest_session);
    assert_ne!(get_sessions(&cluster)[1], evicted_session);
}

#[test]
fn active_session_of_a_full_table_is_not_evicted() {
    let (mut cluster, _, active_client) = start_with_full_table();
    let (session, new_client) =
        (cluster.get_client(active_client).get_session(), cluster.add_client());
    let call = cluster.submit_request(new_client);
    for _ in 0..8 {
        cluster.run_for(Duration::from_secs(1));
        cluster.commit_request(active_client);
    }
    assert_eq!(cluster.find_executed_op(call), None);
    assert_eq!(cluster.get_client(active_client).get_session(), session);
}

#[test]
fn session_is_not_evicted_after_the_end_of_an_older_one_has_protected_it() {
    let (mut cluster, oldest_client, idle_client) = start_with_full_table();
    // The next scan for evictable sessions is 250 ms away.
    cluster.run_for(Duration::from_millis(5_250));
    cluster.close_client(oldest_client);
    cluster.wait_until(|cluster| cluster.count_committed_entries(EntryKind::Expire) == 1);
    cluster.restart_client(oldest_client);
    cluster.commit_request(oldest_client);

    let new_client = cluster.add_client();
    cluster.commit_request(new_client);

    let log = cluster.get_committed_log();
    let eviction =
        log.iter().find(|header| header.kind == EntryKind::Register && header.session.0 > 0);
    let evicted_session = eviction.map(|header| header.session);
    assert_ne!(evicted_session, cluster.get_client(idle_client).get_session());
    assert_eq!(evicted_session, cluster.get_client(oldest_client).get_session());
}
