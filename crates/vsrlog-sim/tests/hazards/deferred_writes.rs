//! The zone that the quorum of a large request does not need, and that writes it later.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::Payload;
use vsrlog_format::types::{ReplicaId, ReplicaSet};
use vsrlog_sim::{A, B, C, ClientId, Cluster, D, E, F, Stage};

use crate::client_copies::{
    commit_large_request, find_remote_recipient, start_with_client_at, submit_large_request,
};
use crate::script::{Script, match_packets};

/// Commits a large request, and returns its latency and the replicas that the primary has allowed to defer it.
fn measure_request(cluster: &mut Cluster, client: ClientId) -> (Duration, Vec<ReplicaId>) {
    let headers = cluster.copy_packets(match_packets!(Payload::PrepareHeader(..)));
    let start_time = cluster.get_time();
    commit_large_request(cluster, client);
    let latency = cluster.get_time() - start_time;
    let replicas: ReplicaSet = match cluster.wait_for_packet(headers).message.payload {
        Payload::PrepareHeader(fields, _) => fields.prepare.deferring_replicas,
        _ => unreachable!("the rule matches only headers"),
    };
    cluster.remove_rule(headers);
    cluster.run_for(Duration::from_millis(10));
    (latency, replicas.iter().collect())
}

#[test]
fn zone_without_the_primary_and_the_body_writes_after_the_reply() {
    let (mut cluster, client) = start_with_client_at(C);

    let call = submit_large_request(&mut cluster, client);
    let op = cluster.wait_for_reply(call).op;

    for replica in [E, F] {
        let status = cluster.get_status(replica);
        assert_eq!((status.head.op, status.synced_op), (op, op - 1));
    }
    cluster.run_for(Duration::from_millis(3));
    assert_eq!([E, F].map(|replica| cluster.get_status(replica).synced_op), [op; 2]);

    let (mut cluster, client) = start_with_client_at(B);
    let is_copied_to_second_zone = [C, D].contains(&find_remote_recipient(&mut cluster, client));
    let expected_replicas = if is_copied_to_second_zone { [E, F] } else { [C, D] };
    assert_eq!(measure_request(&mut cluster, client).1, expected_replicas);
}

#[test]
fn deferred_write_is_issued_without_a_next_write() {
    let (mut cluster, client) = start_with_client_at(C);
    let get_unsynced_counts = |cluster: &Cluster| {
        [E, F]
            .map(|replica| cluster.get_status(replica))
            .map(|s| s.head.op.count_since(s.synced_op))
    };

    // A write that follows a held one is not deferred, so at most one of two requests could pass by that.
    for _ in 0..2 {
        let deferral_count = cluster.count_event(TraceEvent::DeferredWrite);
        commit_large_request(&mut cluster, client);
        assert_eq!(cluster.count_event(TraceEvent::DeferredWrite), deferral_count + 2);
        assert_eq!(get_unsynced_counts(&cluster), [1; 2]);

        cluster.run_for(Duration::from_millis(3));

        assert_eq!(get_unsynced_counts(&cluster), [0; 2]);
        cluster.run_for(Duration::from_millis(10));
    }
}

#[test]
fn next_write_ends_the_deferral_and_keeps_the_order() {
    let (mut cluster, client) = start_with_client_at(C);
    let deferral_count = cluster.count_event(TraceEvent::DeferredWrite);

    submit_large_request(&mut cluster, client);
    cluster.run_for(Duration::from_micros(500));
    let call = cluster.submit_request(client);
    let op = cluster.wait_for_reply(call).op;
    cluster.run_for(Duration::from_micros(500));

    assert_eq!(cluster.count_event(TraceEvent::DeferredWrite), deferral_count + 2);
    assert_eq!([E, F].map(|replica| cluster.get_status(replica).synced_op), [op; 2]);
}

#[test]
fn one_stalled_disk_makes_no_request_wait_for_a_deferred_write() {
    for stalled_replica in [A, B, C, D] {
        let (mut cluster, client) = start_with_client_at(C);
        let (normal_latency, _) = measure_request(&mut cluster, client);

        cluster.stall_stage(stalled_replica, Stage::Write);
        let (latency, deferring_replicas) = measure_request(&mut cluster, client);

        assert_eq!(deferring_replicas, [E, F]);
        assert!(
            latency < normal_latency + Duration::from_micros(500),
            "{stalled_replica}: {latency:?}"
        );
        assert_eq!(measure_request(&mut cluster, client).1, [], "{stalled_replica} lags");
    }
}

#[test]
fn commit_that_needs_a_deferred_write_pauses_the_deferral() {
    let (mut cluster, client) = start_with_client_at(C);
    [C, D].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));

    assert_eq!(measure_request(&mut cluster, client).1, [E, F]);
    [C, D].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    cluster.wait_for_convergence();

    assert_eq!(measure_request(&mut cluster, client).1, []);
    cluster.run_for_timeouts(20);
    assert_eq!(measure_request(&mut cluster, client).1, [E, F]);
}

#[test]
fn deferred_write_is_no_copy_for_a_commit() {
    let (mut cluster, client) = start_with_client_at(C);
    let deferral_count = cluster.count_event(TraceEvent::DeferredWrite);
    [B, C, D].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));

    let call = submit_large_request(&mut cluster, client);
    cluster
        .wait_until(|cluster| cluster.count_event(TraceEvent::DeferredWrite) == deferral_count + 2);
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(Duration::from_millis(20));

    assert_eq!(cluster.find_executed_op(call), None);
    cluster.resume_stage(C, Stage::Write);
    cluster.resume_stage(D, Stage::Write);
    cluster.wait_for_reply(call);
}
