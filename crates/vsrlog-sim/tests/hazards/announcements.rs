//! Large requests that the primary orders before their entry point has received them.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::entry::{Body, EntryKind};
use vsrlog_format::message::Payload;
use vsrlog_format::types::RequestNumber;
use vsrlog_sim::{A, B, C, Cluster, RuleId};

use crate::client_copies::{commit_large_request, start_with_client_at, submit_large_request};
use crate::script::{ALL, Script, match_packets};

fn count_admissions(cluster: &Cluster) -> u64 {
    cluster.count_event(TraceEvent::AdmittedAnnouncedRequest)
}

fn hold_requests(cluster: &mut Cluster) -> RuleId {
    cluster.hold_packets(match_packets!(Payload::Request(..)))
}

#[test]
fn primary_orders_a_copy_once_before_the_entry_point_has_the_request() {
    for entry_point in [B, C] {
        let (mut cluster, client) = start_with_client_at(entry_point);
        let head_op = cluster.get_status(A).head.op;
        let requests = hold_requests(&mut cluster);

        let call = submit_large_request(&mut cluster, client);
        cluster.wait_until(|cluster| cluster.get_status(A).head.op > head_op);
        cluster.run_for(Duration::from_micros(1500));
        cluster.remove_rule(requests);

        assert_eq!(cluster.wait_for_reply(call).op, head_op + 1);
        cluster.wait_for_convergence();
        assert_eq!(cluster.get_status(A).head.op, head_op + 1);
        assert_eq!(cluster.count_event(TraceEvent::MissedBody), 0, "the header waits for the body");
    }
}

#[test]
fn request_that_arrives_after_its_execution_is_answered_at_once() {
    let (mut cluster, client) = start_with_client_at(C);
    let requests = hold_requests(&mut cluster);

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_until(|cluster| cluster.find_executed_op(call).is_some());
    cluster.wait_for_convergence();
    cluster.remove_rule(requests);

    cluster.wait_for_reply(call);
    assert_eq!(cluster.get_matched_packets(requests).len(), 1);
    assert_eq!(cluster.count_event(TraceEvent::RepeatedReply), 1);
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 0);
}

#[test]
fn lost_or_wrong_announcement_delays_no_request() {
    for is_wrong in [false, true] {
        let (mut cluster, client) = start_with_client_at(C);
        let admission_count = count_admissions(&cluster);
        let rule = cluster.drop_packets(match_packets!(Payload::RequestAnnouncement(_)));
        let requests = hold_requests(&mut cluster);
        let start_time = cluster.get_time();

        let call = submit_large_request(&mut cluster, client);
        let mut packet = cluster.wait_for_packet(rule);
        cluster.remove_rule(rule);
        if let (true, Payload::RequestAnnouncement(fields)) =
            (is_wrong, &mut packet.message.payload)
        {
            fields.body_checksum = Body::new(vec![1]).get_checksum();
            cluster.inject_packets([packet]);
        }
        cluster.run_for(Duration::from_micros(500));
        cluster.remove_rule(requests);

        cluster.wait_for_reply(call);
        assert!(cluster.get_time() - start_time < Duration::from_millis(5));
        assert_eq!(count_admissions(&cluster), admission_count);
    }
}

#[test]
fn client_that_dies_before_its_copy_delays_no_other() {
    let (mut cluster, client) = start_with_client_at(C);
    let other_client = cluster.add_client_at(vsrlog_sim::ClientLocation::At(C));
    cluster.commit_request(other_client);
    let bodies = cluster
        .drop_packets(match_packets!(Payload::Request(..) | Payload::RequestCopy(..), |p| p
            .source
            == client));
    let announcements = cluster.copy_packets(match_packets!(Payload::ForwardedAnnouncement(..)));

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_for_packet(announcements);
    cluster.restart_client(client);
    let start_time = cluster.get_time();
    cluster.commit_request(other_client);

    assert!(cluster.get_time() - start_time < Duration::from_millis(4));
    cluster.remove_rule(bodies);
    cluster.run_for_timeouts(5);
    assert_eq!(cluster.find_executed_op(call), None);
}

#[test]
fn client_that_dies_after_its_copy_delays_the_log_once() {
    let (mut cluster, client) = start_with_client_at(C);
    let requests = cluster.drop_packets(match_packets!(Payload::Request(..)));
    let (admission_count, start_time) = (count_admissions(&cluster), cluster.get_time());

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_until(|cluster| count_admissions(cluster) > admission_count);
    cluster.restart_client(client);
    cluster.wait_until(|cluster| cluster.find_executed_op(call).is_some());

    assert!(cluster.get_time() - start_time < cluster.get_suspicion_timeout() / 2);
    cluster.remove_rule(requests);
    cluster.commit_requests(client, 2);
    cluster.run_for_timeouts(1);
    let requests = hold_requests(&mut cluster);
    let call = submit_large_request(&mut cluster, client);
    cluster.wait_for_packet(requests);
    cluster.run_for_timeouts(1);
    assert_eq!(count_admissions(&cluster), admission_count + 1, "announcements are declined");
    cluster.remove_rule(requests);
    cluster.wait_for_reply(call);
}

#[test]
fn announced_request_does_not_overtake_its_predecessor() {
    let (mut cluster, client) = start_with_client_at(C);

    let calls = [
        cluster.submit_request(client),
        submit_large_request(&mut cluster, client),
        cluster.submit_request(client),
        submit_large_request(&mut cluster, client),
    ];

    assert!(calls.map(|call| cluster.wait_for_reply(call).op).is_sorted());
    assert_eq!(cluster.count_event(TraceEvent::ReportedLostSubmission), 0);
}

#[test]
fn announced_request_commits_once_if_the_view_changes_before_it_arrives() {
    let (mut cluster, client) = start_with_client_at(C);
    let request_count = cluster.count_committed_entries(EntryKind::Request);
    let (admission_count, requests) = (count_admissions(&cluster), hold_requests(&mut cluster));

    let call = submit_large_request(&mut cluster, client);
    cluster.wait_until(|cluster| count_admissions(cluster) > admission_count);
    cluster.elect_primary(B, &ALL[2..]);
    cluster.remove_rule(requests);
    cluster.recover_cluster();

    cluster.wait_for_reply(call);
    commit_large_request(&mut cluster, client);
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), request_count + 2);
}

#[test]
fn entry_point_passes_on_a_bounded_size_of_announcements() {
    // The first size is limited by the count for one client, and the second by `client_pipeline_bytes`.
    for (body_size, expected_count) in [(4 << 10, 8), (400 << 10, 2), (u64::MAX, 0)] {
        let (mut cluster, client) = start_with_client_at(C);
        let rule = cluster.copy_packets(match_packets!(Payload::RequestAnnouncement(_)));
        commit_large_request(&mut cluster, client);
        let Payload::RequestAnnouncement(mut announcement) =
            cluster.wait_for_packet(rule).message.payload
        else {
            unreachable!("the rule matches only announcements")
        };
        cluster.wait_for_convergence();
        let forwarded = cluster.copy_packets(match_packets!(Payload::ForwardedAnnouncement(..)));

        for number in 100..200 {
            (announcement.request.number, announcement.body_size) =
                (RequestNumber(number), body_size);
            cluster.inject_client_message(client, C, Payload::RequestAnnouncement(announcement));
        }
        cluster.run_for_timeouts(1);

        assert_eq!(cluster.get_matched_packets(forwarded).len(), expected_count);
    }
}
