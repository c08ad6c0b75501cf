//! What replicas report about their readiness, and about the reasons for their views.

use std::time::Duration;

use vsrlog_core::{ProtocolConfig, WaitReason};
use vsrlog_format::message::{Payload, RecoveryState, ViewChangeReason};
use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, B, C, ClientId, Cluster, ClusterOptions, D, E, F, Stage};

use crate::script::*;

/// The longest time for which a fault may go unreported with the default configuration, and a tick.
const DETECTION_TIME: Duration = Duration::from_millis(3_010);

fn start_ready_cluster(zones: &[u8]) -> (Cluster, ClientId) {
    let options = ClusterOptions { zones: zones.to_vec(), ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    wait_for_readiness(&mut cluster);
    (cluster, client)
}

fn list_unready(cluster: &Cluster) -> Vec<ReplicaId> {
    let is_unready =
        |&id: &ReplicaId| cluster.find_status(id).is_some_and(|status| !status.is_ready());
    cluster.iter_replicas().filter(is_unready).collect()
}

#[track_caller]
fn wait_for_readiness(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| list_unready(cluster).is_empty());
}

#[test]
fn hung_disk_or_executor_is_not_ready_with_and_without_requests() {
    for (stage, is_idle) in
        [Stage::Write, Stage::Apply].into_iter().flat_map(|stage| [(stage, true), (stage, false)])
    {
        let (mut cluster, client) = start_ready_cluster(&[0, 1, 2]);
        let op = cluster.get_status(C).applied_op;
        cluster.stall_stage(C, stage);
        if is_idle {
            cluster.run_for(DETECTION_TIME);
        } else {
            run_load(&mut cluster, client, DETECTION_TIME);
        }

        let expected = if stage == Stage::Write {
            WaitReason::DiskStalled
        } else {
            WaitReason::ApplyStalled { op }
        };
        assert_eq!(cluster.get_status(C).wait_reason, Some(expected));
        assert_eq!(list_unready(&cluster), [C]);
        cluster.resume_stage(C, stage);
        wait_for_readiness(&mut cluster);
    }
}

#[test]
fn idle_cluster_whose_quorum_has_hung_disks_is_not_serving() {
    let (mut cluster, _) = start_ready_cluster(&[0, 0, 1, 1, 2, 2]);
    [C, D, E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));

    cluster.run_for(DETECTION_TIME + Duration::from_millis(500));

    let expected = WaitReason::ReplicationQuorum { replica_count: 2, required_count: 3 };
    assert_eq!(
        (cluster.get_status(A).is_serving, cluster.get_status(A).wait_reason),
        (false, Some(expected))
    );
    assert_eq!(
        cluster.get_status(B).wait_reason,
        Some(WaitReason::PrimaryNotServing { primary: A })
    );
}

/// As on a path that drops large packets.
#[test]
fn cluster_that_exchanges_heartbeats_but_no_entries_is_not_serving() {
    let (mut cluster, client) = start_ready_cluster(&[0, 1, 2]);
    let (op, entries) = (cluster.get_commit(), cluster.drop_entries_to(&[B, C]));
    cluster.submit_request(client);

    cluster.run_for(DETECTION_TIME);

    assert_eq!(cluster.get_status(A).wait_reason, Some(WaitReason::CommitStalled { op }));
    assert_eq!((cluster.get_status(A).is_serving, list_unready(&cluster)), (false, vec![A, B, C]));
    cluster.remove_rule(entries);
    wait_for_readiness(&mut cluster);
}

#[test]
fn replica_that_falls_behind_is_not_ready_although_it_makes_progress() {
    let (mut cluster, client) = start_ready_cluster(&[0, 1, 2]);
    cluster.slow_stage(C, Stage::Apply, 2_000);
    run_load(&mut cluster, client, DETECTION_TIME);

    assert!(matches!(cluster.get_status(C).wait_reason, Some(WaitReason::Behind { .. })));
    cluster.resume_stage(C, Stage::Apply);
    wait_for_readiness(&mut cluster);
}

#[test]
fn restarted_replica_is_ready_only_after_its_backlog() {
    let (mut cluster, client) = start_ready_cluster(&[0, 1, 2]);
    let op = cluster.commit_requests(client, 20)[19].op;
    cluster.stall_stage(C, Stage::Apply);
    cluster.restart_replica(C);

    assert!(!cluster.run_until(DETECTION_TIME, |cluster| cluster.get_status(C).is_ready()));
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Verified);
    cluster.resume_stage(C, Stage::Apply);
    wait_for_readiness(&mut cluster);
    assert_eq!(cluster.get_status(C).applied_op, op);
}

#[test]
fn replica_that_waits_long_for_its_membership_reports_no_stall() {
    let (mut cluster, _) = start_ready_cluster(&[0, 1, 2]);
    cluster.isolate_replicas(&[C]);
    cluster.erase_disk(C);
    cluster.restart_replica(C);
    cluster.run_for(DETECTION_TIME);
    assert_eq!(cluster.get_status(C).wait_reason, Some(WaitReason::Membership));

    cluster.restore_links();
    let is_decided = |reason| matches!(reason, None | Some(WaitReason::DiskStalled));
    cluster.wait_until(|cluster| is_decided(cluster.get_status(C).wait_reason));

    assert!(cluster.get_status(C).is_ready());
}

/// Its timeouts did not run, and its first messages are as old as its pause.
#[test]
fn paused_replica_is_not_ready_when_it_resumes_behind() {
    for paused in [A, C] {
        let (mut cluster, client) = start_ready_cluster(&[0, 1, 2]);
        cluster.pause_replica(paused);
        run_load(&mut cluster, client, DETECTION_TIME);
        cluster.isolate_replicas(&[paused]);
        cluster.stall_stage(paused, Stage::Apply);
        cluster.resume_replica(paused);
        cluster.run_for(Duration::from_micros(1));

        assert!(
            !cluster.run_until(DETECTION_TIME, |cluster| cluster.get_status(paused).is_ready())
        );
    }
}

#[test]
fn replica_that_is_cut_off_from_the_primary_alone_is_not_ready() {
    for (source, destination) in [(A, F), (F, A)] {
        let (mut cluster, _) = start_ready_cluster(&[0, 0, 1, 1, 2, 2]);
        cluster.cut_links(&[source], &[destination]);
        cluster.run_for(DETECTION_TIME);

        assert_eq!(cluster.get_status(F).wait_reason, Some(WaitReason::PrimaryLink { primary: A }));
        assert_eq!(list_unready(&cluster), [F]);
    }
}

/// Every executor stays more than the health timeout behind the commit number.
#[test]
fn saturated_cluster_stays_ready() {
    let protocol = ProtocolConfig { max_range_bytes: 1, ..ProtocolConfig::default() };
    let mut options = ClusterOptions { protocol, ..Default::default() }.with_checkpoints();
    options.protocol.checkpoint_interval_bytes = 100 << 10;
    options.delays.apply = Duration::from_millis(2)..=Duration::from_millis(2);
    let (mut cluster, client) = start_with_options(options);
    wait_for_readiness(&mut cluster);
    let last_call = (0..3_000).map(|_| cluster.submit_request(client)).last().unwrap();
    let start = cluster.get_time();

    cluster.wait_until(|cluster| {
        cluster.get_result(last_call).is_some() || !list_unready(cluster).is_empty()
    });

    assert_eq!(list_unready(&cluster), [], "{cluster}");
    assert!(cluster.get_time() - start > DETECTION_TIME);
}

#[test]
fn cluster_stays_ready_when_it_is_idle_or_loses_packets() {
    let (mut cluster, _) = start_ready_cluster(&[0, 0, 1, 1, 2, 2]);
    for loss_probability in [0.0, 0.3] {
        cluster.get_network_options_mut().loss_probability = loss_probability;
        assert!(
            !cluster.run_until(DETECTION_TIME * 3, |cluster| !list_unready(cluster).is_empty()),
            "{cluster}"
        );
    }
}

#[test]
fn every_replica_learns_why_the_view_changed() {
    type Fault = fn(&mut Cluster, ClientId);
    let cases: [(ViewChangeReason, Fault); _] = [
        (ViewChangeReason::PrimarySilent, |cluster, _| cluster.crash_replica(A)),
        (ViewChangeReason::PrimaryRestarted, |cluster, _| cluster.restart_replica(A)),
        (ViewChangeReason::PrimaryShutdown, |cluster, _| cluster.shut_down_replica(A)),
        (ViewChangeReason::PrimaryLostQuorum, |cluster, _| cluster.cut_links(&[C, D, E, F], &[A])),
        (ViewChangeReason::PrimaryImpaired, |cluster, client| {
            cluster.stall_stage(A, Stage::Write);
            cluster.submit_request(client);
        }),
        (ViewChangeReason::OperatorRequest, |cluster, client| {
            let command =
                OperatorCommand::Handover { view: cluster.get_status(A).view, successor: None };
            cluster.send_operator_command(client, A, &command);
        }),
        (ViewChangeReason::MembershipChange, |cluster, _| {
            cluster.commit_membership(&[B, C, D, E, F], &[A]);
        }),
        (ViewChangeReason::ViewChangeFailed, |cluster, _| {
            let votes = cluster.drop_packets(match_packets!(Payload::DoViewChange(..)));
            cluster.crash_replica(A);
            let view = cluster.wait_for_packet(votes).message.view;
            cluster.wait_until(|cluster| {
                ALL[1..].iter().all(|&id| cluster.get_status(id).view > view)
            });
            cluster.remove_rule(votes);
        }),
        (ViewChangeReason::Boot, |cluster, _| {
            ALL.into_iter().for_each(|id| cluster.restart_replica(id))
        }),
    ];
    for (expected, start_fault) in cases {
        let (mut cluster, client) = start_cluster();
        let view = cluster.get_status(A).view;
        start_fault(&mut cluster, client);
        cluster.wait_for_primary_after(view);
        cluster.run_for_timeouts(1);

        let statuses = ALL.into_iter().filter_map(|replica| cluster.find_status(replica));
        let reasons: Vec<_> = statuses.map(|status| status.view_reason).collect();
        assert!(reasons.iter().all(|&reason| reason == expected), "{expected:?}: {reasons:?}");
    }
}

#[test]
fn primary_stops_serving_within_the_health_timeout_after_the_loss_of_its_quorum() {
    let faults: [fn(&mut Cluster, &[ReplicaId]); _] = [
        |cluster, lost| lost.iter().for_each(|&replica| cluster.crash_replica(replica)),
        |cluster, lost| lost.iter().for_each(|&replica| cluster.pause_replica(replica)),
        |cluster, lost| cluster.isolate_replicas(lost),
        |cluster, lost| cluster.cut_links(lost, &[A, B]),
        |cluster, lost| cluster.cut_links(&[A, B], lost),
    ];
    for (zones, lost) in [(&[0, 1, 2][..], &ALL[1..3]), (&[0, 0, 1, 1, 2, 2], &ALL[2..])] {
        for (fault_index, start_fault) in faults.iter().enumerate() {
            for has_request in [false, true] {
                let (mut cluster, client) = start_ready_cluster(zones);
                assert!(cluster.get_status(A).is_serving);
                start_fault(&mut cluster, lost);
                if has_request {
                    cluster.submit_request(client);
                }

                let timeout = cluster.get_options().protocol.get_health_timeout();
                let is_reported =
                    cluster.run_until(timeout, |cluster| !cluster.get_status(A).is_serving);

                assert!(is_reported, "fault {fault_index}\n{cluster}");
                assert!(!cluster.run_until(timeout, |cluster| cluster.get_status(A).is_serving));
            }
        }
    }
}
