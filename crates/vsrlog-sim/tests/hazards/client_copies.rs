//! Large requests of which the client sends the primary a copy.

use vsrlog_core::TraceEvent;
use vsrlog_format::entry::{Body, EntryKind};
use vsrlog_format::message::Payload;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, B, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, RuleId};

use crate::script::{Script, is_sent_to, match_packets, start_cluster};

fn submit_large_request(cluster: &mut Cluster, client: ClientId) -> CallId {
    let request_size = cluster.get_options().client.min_copied_request_bytes;
    cluster.submit_request_with(client, CallOptions { request_size, ..Default::default() })
}

fn commit_large_request(cluster: &mut Cluster, client: ClientId) {
    let call = submit_large_request(cluster, client);
    cluster.wait_for_reply(call);
}

/// Returns a cluster whose primary is A, and a client near `replica` that has sent a large request.
fn start_with_client_at(replica: ReplicaId) -> (Cluster, ClientId) {
    let (mut cluster, _) = start_cluster();
    let client = cluster.add_client_at(ClientLocation::At(replica));
    cluster.commit_requests(client, 2);
    commit_large_request(&mut cluster, client);
    cluster.wait_for_convergence();
    (cluster, client)
}

fn copy_bodies_for_primary(cluster: &mut Cluster) -> RuleId {
    cluster.copy_packets(match_packets!(Payload::ForwardedRequest(..), |p| is_sent_to(p, &[A])))
}

#[test]
fn primary_gets_the_body_only_from_the_client() {
    let (mut cluster, client) = start_with_client_at(C);
    let bodies = copy_bodies_for_primary(&mut cluster);
    let joined_count = cluster.count_event(TraceEvent::JoinedClientCopy);

    commit_large_request(&mut cluster, client);

    assert_eq!(cluster.list_senders(bodies), []);
    assert_eq!(cluster.count_event(TraceEvent::JoinedClientCopy), joined_count + 1);
}

#[test]
fn client_in_the_zone_of_the_primary_sends_no_copy() {
    let (mut cluster, client) = start_with_client_at(B);
    let copies = cluster.copy_packets(match_packets!(Payload::RequestCopy(..)));

    commit_large_request(&mut cluster, client);

    assert!(cluster.get_matched_packets(copies).is_empty());
}

#[test]
fn lost_copies_are_replaced_in_order_and_pause_further_ones() {
    let (mut cluster, client) = start_with_client_at(C);
    let copies = cluster.drop_packets(match_packets!(Payload::RequestCopy(..)));
    let start_time = cluster.get_time();

    let calls = [(); 2].map(|()| submit_large_request(&mut cluster, client));
    let small_call = cluster.submit_request(client);
    for call in calls.into_iter().chain([small_call]) {
        cluster.wait_for_reply(call);
    }

    assert!(cluster.get_time() - start_time < cluster.get_suspicion_timeout());
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 0);
    (0..3).for_each(|_| commit_large_request(&mut cluster, client));
    assert_eq!(cluster.get_matched_packets(copies).len(), 3, "the third copy is declined");
    assert_eq!(cluster.count_event(TraceEvent::ReplacedClientCopy), 2);

    cluster.remove_rule(copies);
    cluster.run_for_timeouts(20);
    let bodies = copy_bodies_for_primary(&mut cluster);
    commit_large_request(&mut cluster, client);
    assert_eq!(cluster.list_senders(bodies), []);
}

#[test]
fn request_commits_once_if_its_copy_and_the_replacement_are_lost() {
    let (mut cluster, client) = start_with_client_at(C);
    let request_count = cluster.count_committed_entries(EntryKind::Request);
    cluster.drop_packets(match_packets!(Payload::RequestCopy(..)));
    let bodies = cluster
        .drop_packets(match_packets!(Payload::ForwardedRequest(..), |p| is_sent_to(p, &[A])));

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_for_packet(bodies);
    cluster.remove_rule(bodies);

    cluster.wait_for_reply(call);
    cluster.recover_cluster();
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), request_count + 1);
}

#[test]
fn copy_executes_nothing_until_the_entry_point_forwards_the_request() {
    let (mut cluster, client) = start_with_client_at(C);
    let requests = cluster.hold_packets(match_packets!(Payload::Request(..)));
    let copies = cluster.copy_packets(match_packets!(Payload::RequestCopy(..)));

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_for_packet(copies);
    cluster.run_for_timeouts(2);

    assert_eq!(cluster.find_executed_op(call), None);
    cluster.remove_rule(requests);
    cluster.wait_for_reply(call);
}

#[test]
fn copy_with_another_body_or_from_another_identity_is_not_joined() {
    for has_other_identity in [false, true] {
        let (mut cluster, client) = start_with_client_at(C);
        let other_client = cluster.add_client();
        cluster.commit_request(other_client);
        let joined_count = cluster.count_event(TraceEvent::JoinedClientCopy);
        let copies = cluster.drop_packets(match_packets!(Payload::RequestCopy(..)));
        let call = submit_large_request(&mut cluster, client);
        cluster.wait_for_packet(copies);
        cluster.remove_rule(copies);

        let mut packet = cluster.get_matched_packets(copies)[0].clone();
        if has_other_identity {
            packet.source = other_client.into();
        } else if let Payload::RequestCopy(_, body) = &mut packet.message.payload {
            *body = Body::new(vec![0; body.get_bytes().len()]);
        }
        cluster.inject_packets([packet]);

        cluster.wait_for_reply(call);
        assert_eq!(cluster.count_event(TraceEvent::JoinedClientCopy), joined_count);
    }
}

#[test]
fn new_primary_gets_the_body_from_the_entry_point() {
    let (mut cluster, client) = start_with_client_at(C);

    cluster.crash_replica(A);
    commit_large_request(&mut cluster, client);

    assert_eq!(cluster.count_event(TraceEvent::ReplacedClientCopy), 0);
}
