//! Schedules that execute a request twice, out of order or never, or that leave a session stuck.

use std::time::Duration;

use vsrlog_client_core::{CallError, Execution};
use vsrlog_core::{ProtocolConfig, TraceEvent};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{
    CloseSession, EntryPoints, Payload, RejectionReason, Request, Role, ViewNotification,
};
use vsrlog_format::types::{Instant, ReplicaSet, RequestNumber, SessionId, View};
use vsrlog_sim::{
    A, B, C, CallOptions, ClientLocation, Cluster, ClusterOptions, D, E, F, LinkState,
    MIN_PAYLOAD_SIZE, Node,
};

use crate::script::*;

fn configure_short_sessions() -> ProtocolConfig {
    ProtocolConfig { session_timeout_ms: 1_000, ..ClusterOptions::default().protocol }
}

fn wait_for_expiry(cluster: &mut Cluster) {
    let expired_count = cluster.count_committed_entries(EntryKind::Expire);
    cluster
        .wait_until(|cluster| cluster.count_committed_entries(EntryKind::Expire) > expired_count);
    cluster.wait_for_convergence();
}

#[test]
fn c01_new_primary_repeats_a_lost_reply() {
    let (mut cluster, client) = start_cluster();
    let lost = cluster.drop_packets(
        match_packets!(Payload::Reply(..), |p| p.source != C || p.message.view == View(1))
    );
    let repeated = cluster.copy_packets(
        match_packets!(Payload::Reply(..), |p| p.source == C && p.message.view == View(2))
    );
    let call = cluster.submit_request(client);
    let original = cluster.wait_for_packet(lost).message.payload;

    cluster.crash_replica(A);
    let answer = cluster.wait_for_reply(call);

    assert_eq!(cluster.wait_for_packet(repeated).message.payload, original);
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), 2);
    cluster.assert_state(client, answer);
}

#[test]
fn c02_dropped_tail_of_a_pipeline_is_resent_in_order() {
    let (mut cluster, client) = start_cluster();
    let (kept_calls, kept) = cluster.prepare_on(&[A, B], client, 3);
    cluster.partition_replicas(&[]);
    let (dropped_calls, dropped) = cluster.prepare_on(&[A], client, 3);
    cluster.crash_replica(A);

    // The first request of the tail is lost again, so its successors reach the new primary before it.
    let mut is_first_copy = true;
    let lost = cluster.drop_packets(match_packets!(Payload::Request(request, _), |_p| {
        request.number.0 == 5 && std::mem::take(&mut is_first_copy)
    }));
    cluster.elect_primary(C, &[B, D, E]);
    cluster.wait_for_packet(lost);

    let calls = kept_calls.into_iter().chain(dropped_calls);
    let answers: Vec<_> = calls.map(|call| cluster.wait_for_reply(call)).collect();
    assert!(cluster.is_committed(kept) && !cluster.is_committed(dropped));
    assert!(answers.iter().map(|answer| answer.state.version).eq(2..=7));
    assert_eq!((answers[2].op, answers[3].op), (kept.op, kept.op + 2));
}

#[test]
fn c03_registration_at_the_end_of_a_view_yields_one_session() {
    for (voters, is_kept) in [([B, D, E], true), ([D, E, F], false)] {
        let mut cluster = Cluster::start(ClusterOptions::default());
        let client = cluster.add_client();
        let (calls, registration) = cluster.prepare_on(&[A, B], client, 1);
        assert_eq!(cluster.get_client(client).get_session(), None);
        cluster.crash_replica(A);
        let retries =
            cluster.copy_packets(match_packets!(Payload::Register(_), |p| p.destination == C));

        cluster.elect_primary(C, &voters);

        assert_eq!(cluster.wait_for_reply(calls[0]).state.version, 1);
        assert!(!cluster.get_matched_packets(retries).is_empty());
        assert_eq!(cluster.is_committed(registration), is_kept);
        let session = cluster.get_client(client).get_session();
        assert_eq!(session == Some(SessionId(registration.op.0)), is_kept);
        assert_eq!(cluster.commit_request(client).state.version, 2);
        assert_eq!(cluster.count_committed_entries(EntryKind::Register), 1);
    }
}

#[test]
fn c04_session_that_expires_while_idle_is_renewed_without_an_error() {
    let (mut cluster, client) = start_with_protocol(configure_short_sessions());
    let old_session = cluster.get_client(client).get_session();
    wait_for_expiry(&mut cluster);

    assert_eq!(cluster.commit_request(client).state.version, 2);
    assert!(cluster.get_client(client).get_session() > old_session);
}

#[test]
fn c04_session_that_expires_with_requests_in_flight_reports_unknown_outcomes() {
    let (mut cluster, client) = start_with_protocol(configure_short_sessions());
    ALL.into_iter().for_each(|replica| cluster.set_link(replica, client, LinkState::Cut));
    let executed = cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.find_executed_op(executed).is_some());
    ALL.into_iter().for_each(|replica| cluster.set_link(client, replica, LinkState::Cut));
    let lost = cluster.submit_request(client);
    wait_for_expiry(&mut cluster);

    cluster.restore_links();

    for call in [executed, lost] {
        let error = cluster.wait_for_result(call).expect_err("the session has expired");
        assert_eq!((error.get_execution(), error), (Execution::Unknown, CallError::SessionExpired));
    }
    assert_eq!(cluster.commit_request(client).state.version, 3);
    assert_eq!(cluster.find_executed_op(lost), None);
}

#[test]
fn c04_request_is_not_rejected_for_an_expiry_that_a_view_change_drops() {
    let (mut cluster, client) = start_with_protocol(configure_short_sessions());
    let (session, head_op) = (cluster.get_client(client).get_session(), cluster.get_commit());
    cluster.wait_for_convergence();
    let entries = cluster.drop_entries_to(&[B, C, D, E, F]);
    let submissions =
        cluster.hold_packets(match_packets!(Payload::Register(_) | Payload::Request(..)));
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(A).head.op > head_op);
    assert_eq!(cluster.count_event(TraceEvent::ExpiredSession), 1);
    // The request meets the uncommitted `Expire` entry.
    cluster.remove_rule(submissions);
    cluster.run_for_timeouts(2);

    cluster.crash_replica(A);
    cluster.wait_for_primary_after(View(1));
    cluster.remove_rule(entries);

    assert_eq!(cluster.wait_for_reply(call).state.version, 2);
    assert_eq!(cluster.get_client(client).get_session(), session);
}

#[test]
fn c05_higher_view_of_an_isolated_replica_does_not_divert_the_client() {
    let (mut cluster, client) = start_cluster();
    cluster.connect_star(C, &[D, E, F]);
    cluster.wait_until(|cluster| cluster.get_status(C).view == View(2));
    cluster.partition_replicas(&[&[A, B, D], &[E, F]]);
    let higher_views = cluster.copy_packets(move |p| p.destination == client && p.source == C);
    cluster.start_read(client, C);
    let mut packet = cluster.wait_for_packet(higher_views);
    assert_eq!(packet.message.view, View(2));
    assert_eq!(cluster.get_client(client).get_primary(), A);
    assert_eq!(cluster.commit_request(client).state.version, 2);

    // A replica announces only views that have started. The client does not depend on that.
    let entry_points = EntryPoints { replicas: ReplicaSet::from_iter([C]), version: 1 };
    let notification = ViewNotification {
        echo: Instant(0),
        entry_points,
        primary: C,
        is_backlogged: false,
        has_spare_capacity: false,
        reserved: [0; 1],
        session_timeout_ms: 0,
    };
    packet.message.payload = Payload::ViewNotification(notification);
    cluster.inject_packets([packet]);
    cluster.wait_until(|cluster| cluster.get_client(client).get_entry_point() == C);

    assert_eq!(cluster.commit_request(client).state.version, 3);
    assert_eq!(cluster.get_role(A), (Role::Primary, View(1)));
}

#[test]
fn c06_cancelled_calls_do_not_block_their_session() {
    let (mut cluster, client) =
        start_with_protocol(ProtocolConfig { max_requests_in_flight: 2, ..Default::default() });
    let requests = cluster.drop_packets(match_packets!(Payload::Request(..)));
    let [sent, second, waiting, last] = [(); 4].map(|()| cluster.submit_request(client));
    cluster.wait_until(|cluster| cluster.get_matched_packets(requests).len() == 2);

    for (call, execution) in [(sent, Execution::Unknown), (waiting, Execution::NotExecuted)] {
        cluster.cancel_call(call);
        assert_eq!(cluster.get_result(call), Some(Err(CallError::Cancelled { execution })));
    }
    cluster.remove_rule(requests);

    assert_eq!([second, last].map(|call| cluster.wait_for_reply(call).state.version), [3, 4]);
    assert_eq!(cluster.find_executed_op(waiting), None);
    assert_eq!(cluster.get_client(client).get_next_deadline(), None);
}

/// The table holds one session, so the next client is served only if the first one leaks none.
#[test]
fn c06_client_that_ends_with_pending_requests_releases_its_session() {
    for is_closed in [true, false] {
        let (mut cluster, client) =
            start_with_protocol(ProtocolConfig { max_sessions: 1, ..configure_short_sessions() });
        let (calls, _) = cluster.prepare_on(&[A, B], client, 3);
        if is_closed {
            cluster.close_client(client);
            let error = CallError::Closed { execution: Execution::Unknown };
            assert!(calls.iter().all(|&call| cluster.get_result(call) == Some(Err(error.clone()))));
        } else {
            cluster.restart_client(client);
        }

        let next_client = cluster.add_client();

        assert_eq!(cluster.commit_request(next_client).state.version, 5);
        assert_eq!(cluster.count_event(TraceEvent::ExpiredSession), u64::from(!is_closed));
    }
}

#[test]
fn c07_duplicates_from_an_expired_session_execute_nothing() {
    let protocol = configure_short_sessions();
    let mut cluster = Cluster::start(ClusterOptions { protocol, ..Default::default() });
    let client = cluster.add_client();
    let duplicates =
        cluster.copy_packets(match_packets!(Payload::Register(_) | Payload::Request(..)));
    let answer = cluster.commit_request(client);
    cluster.remove_rule(duplicates);
    wait_for_expiry(&mut cluster);

    let rejections = cluster.copy_packets(match_packets!(Payload::Rejection(rejection), |_p| {
        rejection.reason == RejectionReason::SessionExpired
    }));
    cluster.replay_packets(duplicates);

    // The registration creates a second session, which the request meets when it arrives again.
    cluster.wait_until(|cluster| cluster.count_committed_entries(EntryKind::Register) == 2);
    cluster.replay_packets(duplicates);
    wait_for_expiry(&mut cluster);

    assert_eq!(cluster.get_matched_packets(rejections).len(), 2);
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), 1);
    cluster.assert_state(client, answer);
}

#[test]
fn client_without_a_link_to_the_primary_is_served_through_a_backup() {
    for (can_send, can_receive, has_session) in
        [(false, false, true), (true, false, true), (false, true, true), (false, false, false)]
    {
        let (mut cluster, first_client) = start_cluster();
        let client = if has_session { first_client } else { cluster.add_client() };
        let to_state = |is_up| if is_up { LinkState::Up } else { LinkState::Cut };
        cluster.set_link(client, A, to_state(can_send));
        cluster.set_link(A, client, to_state(can_receive));
        let forwarded = cluster.copy_packets(match_packets!(Payload::Submissions(..)));
        cluster.commit_request(client);

        let max_latency = run_load(&mut cluster, client, Duration::from_millis(100));
        assert!(max_latency <= 2 * compute_latency_bound(&cluster), "{max_latency:?}");

        let entry_point = cluster.get_matched_packets(forwarded).last().unwrap().message.sender;
        cluster.crash_replica(entry_point);
        let answer = cluster.commit_request(client);
        assert_eq!(
            cluster.count_committed_entries(EntryKind::Request) as u64,
            answer.state.version
        );
        assert_eq!(cluster.count_started_views(), 1);

        cluster.restore_links();
        cluster.reset_connection(client, A);
        cluster.run_for_timeouts(1);
        let forwarded_count = cluster.get_matched_packets(forwarded).len();
        cluster.commit_requests(client, 10);
        assert_eq!(cluster.get_matched_packets(forwarded).len(), forwarded_count);
    }
}

#[test]
fn client_cannot_use_the_session_of_another_identity() {
    let protocol = ProtocolConfig { large_request_bytes: 1, ..Default::default() };
    let (mut cluster, owner) = start_with_protocol(protocol);
    let other = cluster.add_client();
    let session = cluster.get_client(owner).get_session().unwrap();
    let received = cluster.copy_packets(move |packet| packet.destination == other);
    let forged = cluster.copy_packets(move |packet| packet.source == owner);
    cluster.commit_request(owner);
    cluster.remove_rule(forged);
    cluster.wait_for_convergence();
    let create_request = |number| Request::new(session, RequestNumber(number), RequestNumber(0));

    // An executed request would reveal its reply, and the next one would execute.
    let calls = [2, 3].map(|number| cluster.inject_request(other, A, create_request(number), 64));
    cluster.inject_client_message(other, A, Payload::CloseSession(CloseSession { session }));
    cluster.inject_request(other, B, Request { retry_count: 1, ..create_request(2) }, 64);
    cluster.inject_request(other, B, create_request(3), 64);
    let mut through_backup = cluster.get_matched_packets(forged)[0].clone();
    (through_backup.source, through_backup.destination) = (other.into(), B.into());
    cluster.inject_packets([through_backup]);
    let large = CallOptions { request_size: 16 * MIN_PAYLOAD_SIZE, ..Default::default() };
    let call = cluster.submit_request_with(owner, large);

    assert_eq!(cluster.wait_for_reply(call).state.version, 3);
    cluster.run_for_timeouts(1);
    assert_eq!(calls.map(|call| cluster.find_executed_op(call)), [None; 2]);
    let answers = cluster.get_matched_packets(received).iter().filter_map(|packet| {
        match packet.message.payload {
            Payload::ViewNotification(_) | Payload::MembershipNotification(..) => None,
            Payload::Rejection(rejection) => Some((packet.source, rejection.reason)),
            ref payload => panic!("the other client received {payload:?}"),
        }
    });
    assert!(answers.eq([A, A, B, B].map(|id| (Node::from(id), RejectionReason::SessionExpired))));
}

#[test]
fn clients_do_not_stampede_during_an_outage_or_after_it() {
    let (mut cluster, _) = start_cluster();
    let clients = [(); 8].map(|()| cluster.add_client_at(ClientLocation::At(A)));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    cluster.run_for_timeouts(1);
    cluster.partition_replicas(&[]);
    let options = CallOptions { request_size: 2_000, ..Default::default() };
    let calls: Vec<_> =
        (0..800).map(|i| cluster.submit_request_with(clients[i % 8], options)).collect();
    cluster.run_for(Duration::from_millis(10));

    let retries = cluster.copy_packets(match_packets!(Payload::Request(..)));
    let probes = cluster.copy_packets(match_packets!(Payload::Probe(_), |p| p.destination == A));
    cluster.run_for(Duration::from_secs(10));
    [retries, probes].into_iter().for_each(|rule| cluster.remove_rule(rule));
    let resent = cluster.copy_packets(match_packets!(Payload::Request(..)));
    cluster.crash_replica(A);
    cluster.restore_links();
    calls.iter().for_each(|&call| _ = cluster.wait_for_reply(call));

    // About one probe per client and second, no request that is still queued, and then each once.
    assert!((8..=8 * 11).contains(&cluster.get_matched_packets(probes).len()));
    assert_eq!(cluster.get_matched_packets(retries).len(), 0);
    assert!(cluster.get_matched_packets(resent).len() <= calls.len() + clients.len());
}
