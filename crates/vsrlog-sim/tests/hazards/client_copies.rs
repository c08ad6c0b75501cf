//! Large requests of which the client sends copies to the primary and to a second zone.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::entry::{Body, EntryKind};
use vsrlog_format::message::Payload;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, B, Bottleneck, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions,
    RuleId,
};

use crate::script::{Script, is_sent_to, match_packets, start_with_options};

pub(crate) fn submit_large_request(cluster: &mut Cluster, client: ClientId) -> CallId {
    let request_size = cluster.get_options().client.min_copied_request_bytes;
    cluster.submit_request_with(client, CallOptions { request_size, ..Default::default() })
}

pub(crate) fn commit_large_request(cluster: &mut Cluster, client: ClientId) {
    let call = submit_large_request(cluster, client);
    cluster.wait_for_reply(call);
}

/// Returns a cluster with 2 ms between the zones whose primary is A, and a client near `replica` that has sent a
/// large request.
pub(crate) fn start_with_client_at(replica: ReplicaId) -> (Cluster, ClientId) {
    let mut options = ClusterOptions::default();
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    let (mut cluster, _) = start_with_options(options);
    let client = cluster.add_client_at(ClientLocation::At(replica));
    cluster.commit_requests(client, 2);
    // The entry point declines copies until it has measured its links.
    for _ in 0..2 {
        commit_large_request(&mut cluster, client);
        cluster.run_for(Duration::from_millis(1100));
    }
    (cluster, client)
}

/// Commits a large request of a client in the primary's zone, and returns the backup of another zone that got a copy.
pub(crate) fn find_remote_recipient(cluster: &mut Cluster, client: ClientId) -> ReplicaId {
    let copies =
        cluster.copy_packets(match_packets!(Payload::RequestCopy(..), |p| !is_sent_to(p, &[A, B])));
    commit_large_request(cluster, client);
    cluster.wait_for_convergence();
    let [packet] = cluster.get_matched_packets(copies) else { panic!("expected one copy") };
    let recipient = packet.message.receiver;
    cluster.remove_rule(copies);
    recipient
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
fn backup_of_a_second_zone_gets_the_body_only_from_a_client_in_the_zone_of_the_primary() {
    for entry_point in [A, B] {
        let (mut cluster, client) = start_with_client_at(entry_point);
        let recipient = find_remote_recipient(&mut cluster, client);
        let bodies = cluster.copy_packets(match_packets!(
            Payload::ForwardedRequest(..) | Payload::Prepare(..),
            |p| is_sent_to(p, &[A, recipient])
        ));
        let joined_count = cluster.count_event(TraceEvent::JoinedBackupCopy);

        commit_large_request(&mut cluster, client);
        cluster.wait_for_convergence();

        assert_eq!(cluster.list_senders(bodies), []);
        assert_eq!(cluster.count_event(TraceEvent::JoinedBackupCopy), joined_count + 1);
    }
}

#[test]
fn client_of_a_single_zone_sends_no_copy() {
    let options = ClusterOptions { zones: vec![0; 3], ..Default::default() };
    let (mut cluster, _) = start_with_options(options);
    let client = cluster.add_client_at(ClientLocation::At(B));
    let copies = cluster
        .copy_packets(match_packets!(Payload::RequestCopy(..) | Payload::RequestAnnouncement(_)));

    (0..2).for_each(|_| commit_large_request(&mut cluster, client));

    assert!(cluster.get_matched_packets(copies).is_empty());
}

#[test]
fn backup_fetches_an_entry_whose_copy_is_lost_or_wrong_and_copies_pause() {
    for (entry_point, is_wrong) in [(A, false), (B, false), (A, true), (B, true)] {
        let (mut cluster, client) = start_with_client_at(entry_point);
        let recipient = find_remote_recipient(&mut cluster, client);
        let joined_count = cluster.count_event(TraceEvent::JoinedBackupCopy);
        let copies = cluster.drop_packets(match_packets!(
            Payload::RequestCopy(..),
            |p| is_sent_to(p, &[recipient])
        ));
        let start_time = cluster.get_time();

        let call = submit_large_request(&mut cluster, client);
        let mut packet = cluster.wait_for_packet(copies);
        if let (true, Payload::RequestCopy(_, body)) = (is_wrong, &mut packet.message.payload) {
            *body = Body::new(vec![0; body.get_bytes().len()]);
            cluster.remove_rule(copies);
            cluster.inject_packets([packet]);
        }
        let op = cluster.wait_for_reply(call).op;
        cluster.wait_until(|cluster| cluster.get_status(recipient).synced_op >= op);

        assert!(cluster.get_time() - start_time < cluster.get_suspicion_timeout());
        assert_eq!(cluster.count_event(TraceEvent::JoinedBackupCopy), joined_count);
        cluster.remove_rule(copies);
        cluster.run_for_timeouts(1);
        let copies = cluster.drop_packets(match_packets!(
            Payload::RequestCopy(..),
            |p| is_sent_to(p, &[recipient])
        ));
        (0..3).for_each(|_| commit_large_request(&mut cluster, client));
        assert_eq!(cluster.get_matched_packets(copies).len(), 1, "that copy is declined");
        cluster.wait_for_convergence();
        assert_eq!(cluster.count_event(TraceEvent::MissedBody), 1);
    }
}

#[test]
fn client_on_a_narrow_link_rarely_sends_copies_until_the_link_is_fast() {
    for entry_point in [A, C] {
        let (mut cluster, client) = start_with_client_at(entry_point);
        let egress = Bottleneck::Egress(client.into());
        // A body takes 3.3 ms, so no replica waits long enough to find a copy late.
        cluster.set_bandwidth(egress, Some(40_000_000));
        let count_copied_requests = |cluster: &mut Cluster, request_count| {
            let rule = cluster.copy_packets(match_packets!(Payload::RequestCopy(..)));
            (0..request_count).for_each(|_| commit_large_request(cluster, client));
            cluster.remove_rule(rule);
            cluster.get_matched_packets(rule).len()
        };

        assert_eq!(count_copied_requests(&mut cluster, 50), 5);

        cluster.set_bandwidth(egress, None);
        count_copied_requests(&mut cluster, 15);
        assert_eq!(count_copied_requests(&mut cluster, 5), 5);
    }
}

#[test]
fn entry_point_with_narrow_links_declines_copies() {
    let (mut cluster, client) = start_with_client_at(C);
    cluster.set_bandwidth(Bottleneck::Egress(C.into()), Some(10_000_000));
    commit_large_request(&mut cluster, client);
    let joined_count = cluster.count_event(TraceEvent::JoinedClientCopy);
    let copies = cluster.copy_packets(match_packets!(Payload::RequestCopy(..)));

    (0..100).for_each(|_| commit_large_request(&mut cluster, client));

    assert_eq!(cluster.count_event(TraceEvent::JoinedClientCopy), joined_count);
    assert!(cluster.get_matched_packets(copies).len() < 10, "at most one for each second");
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
fn copy_executes_nothing_until_the_entry_point_forwards_the_request_or_its_announcement() {
    let (mut cluster, client) = start_with_client_at(C);
    let requests = cluster
        .hold_packets(match_packets!(Payload::Request(..) | Payload::RequestAnnouncement(_)));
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
        let admitted_count = cluster.count_event(TraceEvent::AdmittedAnnouncedRequest);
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
        assert_eq!(cluster.count_event(TraceEvent::AdmittedAnnouncedRequest), admitted_count);
    }
}

#[test]
fn new_primary_gets_the_body_from_the_entry_point() {
    let (mut cluster, client) = start_with_client_at(C);

    cluster.crash_replica(A);
    commit_large_request(&mut cluster, client);

    assert_eq!(cluster.count_event(TraceEvent::ReplacedClientCopy), 0);
}
