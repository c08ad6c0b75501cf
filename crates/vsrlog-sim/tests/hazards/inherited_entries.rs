//! A new primary that admits requests before its `ViewStart` has committed.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::Payload;
use vsrlog_format::operator::{ChangeRefusal, decode_result};
use vsrlog_format::types::OpNumber;
use vsrlog_sim::{A, B, C, ClientId, ClientLocation, Cluster, D, E, F, RuleId};

use crate::script::*;

/// Returns a cluster, and a client whose entry point is E.
fn start_with_remote_client() -> (Cluster, ClientId) {
    let (mut cluster, _) = start_cluster();
    let client = cluster.add_client_at(ClientLocation::At(E));
    run_load(&mut cluster, client, Duration::from_millis(100));
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_client(client).get_entry_point(), E);
    (cluster, client)
}

/// Replaces A by C, whose entries are dropped by the returned rule. Also returns the op of its `ViewStart`.
fn start_uncommitted_view(cluster: &mut Cluster) -> (RuleId, OpNumber) {
    let rule = cluster.drop_entries_to(&[B, D, E, F]);
    let view_start_op = cluster.get_status(C).head.op + 1;
    cluster.crash_replica(A);
    cluster.elect_primary(C, &[B, D, E, F]);
    cluster.restore_links();
    (rule, view_start_op)
}

#[test]
fn request_follows_an_uncommitted_view_start_and_no_inherited_request_is_repeated() {
    let (mut cluster, client) = start_with_remote_client();
    let (mut calls, last_entry) = cluster.prepare_on(&[A, C], client, 3);
    let (rule, view_start_op) = start_uncommitted_view(&mut cluster);

    calls.push(cluster.submit_request(client));
    cluster.run_for(2 * compute_latency_bound(&cluster));

    assert_eq!(cluster.count_event(TraceEvent::InheritedRequests), 1);
    assert_eq!(cluster.get_status(C).head.op, view_start_op + 1);
    assert_eq!(cluster.get_commit(), last_entry.op - 3);
    cluster.remove_rule(rule);
    let ops: Vec<_> = calls.into_iter().map(|call| cluster.wait_for_reply(call).op).collect();
    assert_eq!(ops, [last_entry.op - 2, last_entry.op - 1, last_entry.op, view_start_op + 1]);
}

#[test]
fn admission_waits_for_an_inherited_registration() {
    let (mut cluster, _) = start_with_remote_client();
    let (head_op, register_count) =
        (cluster.get_commit(), cluster.count_committed_entries(EntryKind::Register));
    let entries = cluster.drop_entries_to(&[B, D, E, F]);
    let client = cluster.add_client_at(ClientLocation::At(E));
    let call = cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(C).synced_op > head_op);
    let forwarded =
        cluster.copy_packets(match_packets!(Payload::Submissions(..), |p| p.destination == C));
    let (rule, view_start_op) = start_uncommitted_view(&mut cluster);

    cluster.wait_for_packet(forwarded);
    cluster.run_for(compute_latency_bound(&cluster));

    assert_eq!(cluster.get_status(C).head.op, view_start_op);
    [entries, rule].into_iter().for_each(|rule| cluster.remove_rule(rule));
    cluster.wait_for_reply(call);
    assert_eq!(cluster.count_committed_entries(EntryKind::Register), register_count + 1);
}

#[test]
fn membership_does_not_change_behind_an_uncommitted_view_start() {
    let (mut cluster, client) = start_with_remote_client();
    let (_, view_start_op) = start_uncommitted_view(&mut cluster);
    cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(C).synced_op > view_start_op);

    let answers = cluster.copy_packets(match_packets!(Payload::OperatorResponse(..)));
    let change = cluster.create_change(&[B, C, D, E, F], &[A]);
    cluster.request_membership_change(ClientId(0), C, change);
    let answer = cluster.wait_for_packet(answers);

    assert!(cluster.get_commit() < view_start_op);
    let Payload::OperatorResponse(_, body) = &answer.message.payload else { unreachable!() };
    assert_eq!(decode_result(body.get_bytes()), Err(ChangeRefusal::Busy.into()));
}
