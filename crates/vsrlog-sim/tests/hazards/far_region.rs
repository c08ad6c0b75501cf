//! A far region of standbys: the bound on its lag, the failover to it, and the return of the old site.

use std::time::Duration;

use vsrlog_client_core::CallError;
use vsrlog_core::{FatalError, WaitReason};
use vsrlog_format::entry::EntryKind;
use vsrlog_format::message::{Payload, RecoveryState};
use vsrlog_format::operator::{
    ChangeRefusal, OperatorCommand, OperatorError, OperatorResult, decode_result,
};
use vsrlog_format::types::{Epoch, OpNumber, ReplicaId};
use vsrlog_sim::{
    A, B, C, CallId, CallOptions, ClientId, Cluster, ClusterOptions, D, E, F, LinkState, Node,
};

use crate::script::*;

const MAIN: [ReplicaId; 3] = [A, B, C];
const FAR: [ReplicaId; 3] = [D, E, F];
const ONE_WAY_DELAY: Duration = Duration::from_millis(35);
const OPERATOR: ClientId = ClientId(0);

/// Starts the voters `MAIN`, and attaches the standbys `FAR` at a round trip of 70 ms.
fn start_regions(options: ClusterOptions, max_lag_ops: u64) -> (Cluster, ClientId) {
    let options = ClusterOptions { zones: vec![0, 1, 2], spare_zones: vec![3, 4, 5], ..options };
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&MAIN, &FAR);
    for (near, far) in MAIN.into_iter().flat_map(|near| FAR.map(|far| (near, far))) {
        let delays = &mut cluster.get_network_options_mut().link_delays;
        delays[near.to_index()][far.to_index()] = ONE_WAY_DELAY;
        delays[far.to_index()][near.to_index()] = ONE_WAY_DELAY;
    }
    cluster.run_for(Duration::from_secs(1));
    set_far_region(&mut cluster, &FAR, max_lag_ops);
    cluster.commit_request(client);
    wait_for_far_region(&mut cluster);
    (cluster, client)
}

/// Returns options with frequent checkpoints, and a retention that covers the bounds of these tests.
fn configure_checkpoints() -> ClusterOptions {
    let mut options = ClusterOptions::default().with_checkpoints();
    options.storage.log_retention = options.storage.segment_size;
    options
}

/// Runs until the far region has the whole log, and the primary knows that.
fn wait_for_far_region(cluster: &mut Cluster) {
    cluster.wait_for_convergence();
    cluster.run_for(2 * ONE_WAY_DELAY);
}

fn run_command(
    cluster: &mut Cluster,
    replica: ReplicaId,
    command: OperatorCommand,
) -> OperatorResult {
    let rule = cluster.copy_packets(match_packets!(Payload::OperatorResponse(..)));
    cluster.send_operator_command(OPERATOR, replica, &command);
    let Payload::OperatorResponse(_, body) = cluster.wait_for_packet(rule).message.payload else {
        unreachable!("the rule matches only responses")
    };
    cluster.remove_rule(rule);
    decode_result(body.get_bytes())
}

#[track_caller]
fn set_far_region(cluster: &mut Cluster, replicas: &[ReplicaId], max_lag_ops: u64) {
    let (epoch, replicas) =
        (cluster.get_membership().get_epoch(), replicas.iter().copied().collect());
    for _ in 0..50 {
        if let Some(primary) = cluster.find_primary() {
            let command = OperatorCommand::SetFarRegion { epoch, replicas, max_lag_ops };
            cluster.send_operator_command(OPERATOR, primary, &command);
        }
        let has_started = |cluster: &Cluster| {
            cluster
                .find_primary()
                .is_some_and(|primary| cluster.get_status(primary).head.epoch > epoch)
        };
        if cluster.run_until(Duration::from_millis(200), has_started) {
            return;
        }
    }
    panic!("the far region did not become {replicas:?}\n{cluster}");
}

/// Sends the command to `standby`, and runs until the new voters have committed an entry.
#[track_caller]
fn fail_over(cluster: &mut Cluster, standby: ReplicaId) {
    let region = cluster.get_status(standby).membership.find_far_region().unwrap();
    let command = OperatorCommand::Failover { attach_epoch: region.attach_epoch };
    run_command(cluster, standby, command).unwrap();
    let epoch = cluster.get_membership().get_epoch();
    cluster.wait_until(|cluster| cluster.get_committed_log().last().unwrap().epoch == epoch);
}

fn partition_regions(cluster: &mut Cluster) {
    cluster.partition_replicas(&[&MAIN, &FAR]);
}

fn set_client_links(
    cluster: &mut Cluster,
    client: ClientId,
    replicas: &[ReplicaId],
    state: LinkState,
) {
    for &replica in replicas {
        cluster.set_link(client, replica, state);
        cluster.set_link(replica, client, state);
    }
}

/// Submits `count` requests, and returns those that are confirmed within one second.
fn submit_requests(cluster: &mut Cluster, client: ClientId, count: usize) -> Vec<CallId> {
    let calls: Vec<_> = (0..count).map(|_| cluster.submit_request(client)).collect();
    cluster.run_for(Duration::from_secs(1));
    calls.into_iter().filter(|&call| matches!(cluster.get_result(call), Some(Ok(_)))).collect()
}

fn count_lost_requests(cluster: &Cluster) -> usize {
    cluster.get_lost_entries().iter().filter(|header| header.kind == EntryKind::Request).count()
}

fn wait_for_old_site_to_stop(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    cluster.wait_until(|cluster| replicas.iter().all(|&replica| !cluster.is_running(replica)));
    for &replica in replicas {
        assert!(matches!(cluster.find_fatal_error(replica), Some(FatalError::FailedOver { .. })));
    }
}

#[test]
fn commits_do_not_wait_for_a_far_region_within_the_bound() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 1_000);
    let view_count = cluster.count_started_views();
    cluster.run_for(Duration::from_secs(2));

    let max_latency = run_load(&mut cluster, client, Duration::from_secs(1));

    assert!(max_latency < Duration::from_millis(5), "{max_latency:?}");
    assert_eq!(cluster.count_started_views(), view_count);
}

#[test]
fn partitioned_voters_stop_at_the_bound_and_continue_afterwards() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 5);
    partition_regions(&mut cluster);
    assert_eq!(submit_requests(&mut cluster, client, 20).len(), 5);

    // No new view or restart renews the bound.
    cluster.restart_replica(cluster.find_primary().unwrap());
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.count_committed_entries(EntryKind::Request), 2 + 5);
    let (primary, view_count) = (cluster.find_primary().unwrap(), cluster.count_started_views());
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.get_status(primary).wait_reason, Some(WaitReason::FarRegion));
    assert_eq!(cluster.count_started_views(), view_count);

    cluster.restore_links();
    cluster.wait_until(|cluster| cluster.count_committed_entries(EntryKind::Request) == 2 + 20);
}

#[test]
fn primary_reports_the_ops_that_a_failover_would_lose() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 5);
    let primary = cluster.find_primary().unwrap();
    assert_eq!(cluster.get_status(primary).far_lag_op_count, Some(0));
    partition_regions(&mut cluster);
    cluster.commit_requests(client, 3);
    cluster.run_for(ONE_WAY_DELAY);
    assert_eq!(cluster.get_status(primary).far_lag_op_count, Some(3));
}

#[test]
fn deletion_reaches_the_archive_only_if_a_failover_keeps_it() {
    let mut options = crate::history::create_options(true);
    options.storage.log_retention = options.storage.segment_size;
    let (mut cluster, client) = start_regions(options, 1_000);
    crate::history::commit_checkpoints(&mut cluster, client, &[A, B, C, D, E, F], 30);
    wait_for_far_region(&mut cluster);
    cluster.run_for_timeouts(16);
    let has_first_object =
        |cluster: &Cluster| cluster.list_objects().iter().any(|(id, _)| id.number == 0);
    assert!(has_first_object(&cluster));

    partition_regions(&mut cluster);
    let options = CallOptions { deletes_history: true, ..Default::default() };
    let call = cluster.submit_request_with(OPERATOR, options);
    assert!(cluster.wait_for_result(call).is_ok());
    cluster.commit_checkpoint(client, &MAIN);
    cluster.run_for_timeouts(16);

    assert!(cluster.list_segments(A).iter().all(|id| id.number > 0));
    assert!(has_first_object(&cluster));
    cluster.restore_links();
    cluster.wait_until(|cluster| !has_first_object(cluster));
}

#[test]
fn client_leaves_a_partitioned_old_site_that_still_answers() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 5);
    run_load(&mut cluster, client, Duration::from_secs(10));
    wait_for_far_region(&mut cluster);
    partition_regions(&mut cluster);
    assert_eq!(submit_requests(&mut cluster, client, 20).len(), 5);

    fail_over(&mut cluster, D);

    cluster.run_for(Duration::from_secs(5));
    assert_eq!(submit_requests(&mut cluster, client, 1).len(), 1);
    assert!(MAIN.iter().all(|&replica| cluster.is_running(replica)));
}

#[test]
fn round_trip_to_the_far_region_is_not_in_the_timeout_of_the_voters() {
    let (mut cluster, _) = start_regions(ClusterOptions::default(), 5);
    cluster.run_for(Duration::from_secs(5));
    let (primary, view_count) = (cluster.find_primary().unwrap(), cluster.count_started_views());
    let others = Vec::from_iter(MAIN.into_iter().chain(FAR).filter(|&id| id != primary));

    cluster.partition_replicas(&[&[primary], &others]);

    let timeout = Duration::from_millis(ClusterOptions::default().protocol.suspicion_timeout_ms);
    let has_started = |cluster: &Cluster| cluster.count_started_views() > view_count;
    assert!(cluster.run_until(timeout + ONE_WAY_DELAY, has_started), "{cluster}");
}

#[test]
fn one_lost_standby_does_not_stop_the_voters() {
    for lost in FAR {
        let (mut cluster, client) = start_regions(configure_checkpoints(), 5);
        cluster.crash_replica(lost);
        cluster.commit_requests(client, 30);
        cluster.erase_disk(lost);
        cluster.recover_cluster();
    }
}

#[test]
fn detaching_resumes_commits_during_a_partition() {
    for max_lag_ops in [0, 5] {
        let (mut cluster, client) = start_regions(ClusterOptions::default(), max_lag_ops);
        partition_regions(&mut cluster);
        assert_eq!(submit_requests(&mut cluster, client, 10).len() as u64, max_lag_ops);
        cluster.restart_replica(cluster.find_primary().unwrap());

        set_far_region(&mut cluster, &[], 0);

        cluster.commit_requests(client, 10);
        cluster.recover_cluster();
    }
}

#[test]
fn refused_detachment_leaves_commits_waiting_for_the_far_region() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 0);
    let (epoch, primary) = (cluster.get_membership().get_epoch(), cluster.find_primary().unwrap());
    cluster.drop_entries_to(&FAR);
    let create_command = |replicas: &[ReplicaId]| {
        let replicas = replicas.iter().copied().collect();
        OperatorCommand::SetFarRegion { epoch, replicas, max_lag_ops: 0 }
    };
    run_command(&mut cluster, primary, create_command(&FAR)).unwrap();
    let result = run_command(&mut cluster, primary, create_command(&[]));
    assert_eq!(result, Err(ChangeRefusal::Busy.into()));

    let call = cluster.submit_request(client);
    cluster.run_for(Duration::from_secs(10));

    assert_eq!(cluster.find_executed_op(call), None);
}

#[test]
fn far_region_fetches_no_checkpoint_that_a_failover_could_lose() {
    let (mut cluster, client) = start_regions(ClusterOptions::default().with_checkpoints(), 20);
    let commit = cluster.get_commit();
    partition_regions(&mut cluster);
    assert_eq!(submit_requests(&mut cluster, client, 10).len(), 10);

    // The voters have trimmed the entries that the standbys lack.
    cluster.restore_links();
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(FAR.map(|replica| cluster.get_status(replica).commit), [commit; 3]);

    set_far_region(&mut cluster, &[], 0);
    cluster.wait_for_convergence();
}

#[test]
fn failover_loses_at_most_the_bound_and_the_old_site_confirms_nothing_afterwards() {
    for max_lag_ops in [0, 5] {
        let (mut cluster, old_client) = start_regions(ClusterOptions::default(), max_lag_ops);
        let new_client = cluster.add_client();
        cluster.commit_request(new_client);
        wait_for_far_region(&mut cluster);
        partition_regions(&mut cluster);
        set_client_links(&mut cluster, old_client, &FAR, LinkState::Cut);
        let confirmed = submit_requests(&mut cluster, old_client, 20);
        assert_eq!(confirmed.len() as u64, max_lag_ops);
        set_client_links(&mut cluster, old_client, &FAR, LinkState::Up);
        cluster.run_for(Duration::from_secs(3));

        fail_over(&mut cluster, D);

        assert!(confirmed.iter().all(|&call| cluster.find_executed_op(call).is_none()));
        cluster.commit_requests(new_client, 10);
        cluster.commit_requests(old_client, 10);
        cluster.restore_links();
        wait_for_old_site_to_stop(&mut cluster, &MAIN);
    }
}

#[test]
fn idle_old_site_loses_its_lease_before_the_new_site_serves() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 1_000);
    let old_client = cluster.add_client();
    cluster.commit_request(old_client);
    cluster.wait_for_convergence();
    partition_regions(&mut cluster);
    set_client_links(&mut cluster, old_client, &FAR, LinkState::Cut);

    fail_over(&mut cluster, E);
    cluster.commit_request(client);

    let read = cluster.start_read(old_client, A);
    assert!(submit_requests(&mut cluster, old_client, 3).is_empty());
    assert!(!matches!(cluster.get_result(read), Some(Ok(_))));
}

#[test]
fn client_of_a_lost_session_gets_an_error_and_continues() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 3);
    partition_regions(&mut cluster);
    let late_client = cluster.add_client();
    assert_eq!(submit_requests(&mut cluster, late_client, 2).len(), 2);
    let unconfirmed = cluster.submit_request(late_client);
    MAIN.into_iter().for_each(|replica| cluster.crash_replica(replica));

    fail_over(&mut cluster, F);

    assert_eq!(count_lost_requests(&cluster), 2);
    // This session can get the id of the lost one.
    cluster.commit_request(client);
    assert_eq!(cluster.wait_for_result(unconfirmed), Err(CallError::SessionExpired));
    let answer = cluster.commit_request(late_client);
    cluster.assert_state(late_client, answer);
}

#[test]
fn standby_that_misses_the_failover_gives_up_its_longer_log() {
    let (mut cluster, client) = start_regions(configure_checkpoints(), 20);
    let commit = cluster.get_commit();
    cluster.partition_replicas(&[&[A, B, C, F], &[D, E]]);
    assert_eq!(submit_requests(&mut cluster, client, 10).len(), 10);
    assert!(cluster.get_status(F).synced_op >= commit + 10);
    assert_eq!(cluster.get_status(F).commit, commit);
    cluster.crash_replica(F);
    MAIN.into_iter().for_each(|replica| cluster.crash_replica(replica));

    fail_over(&mut cluster, D);
    cluster.commit_requests(client, 3);
    cluster.restore_links();
    cluster.restart_replica(F);

    assert_eq!(count_lost_requests(&cluster), 10);
    cluster.wait_for_convergence();
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
}

#[test]
fn standby_that_forgets_the_failover_does_not_revive_the_old_site() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 5);
    let old_client = cluster.add_client();
    set_client_links(&mut cluster, old_client, &FAR, LinkState::Cut);
    cluster.partition_replicas(&[&[A, B, C, F], &[D, E]]);
    fail_over(&mut cluster, D);
    cluster.commit_request(client);

    cluster.crash_replica(E);
    cluster.partition_replicas(&[&[A, B, C, E, F], &[D]]);
    cluster.run_for(Duration::from_secs(1));
    cluster.erase_disk(E);
    cluster.restart_replica(E);
    cluster.run_for(Duration::from_secs(5));

    assert_ne!(cluster.get_status(E).standing, RecoveryState::Verified);
    assert!(submit_requests(&mut cluster, old_client, 3).is_empty());
}

#[test]
fn old_site_rejoins_empty_and_switching_back_loses_nothing() {
    let (mut cluster, client) = start_regions(ClusterOptions::default().with_checkpoints(), 8);
    partition_regions(&mut cluster);
    submit_requests(&mut cluster, client, 6);
    fail_over(&mut cluster, D);
    cluster.commit_requests(client, 20);
    cluster.restore_links();
    wait_for_old_site_to_stop(&mut cluster, &MAIN);
    MAIN.into_iter().for_each(|replica| cluster.erase_disk(replica));
    cluster.recover_cluster();

    // The checker permits no loss without a failover.
    cluster.commit_requests(client, 5);
    cluster.commit_membership(&MAIN, &FAR);
    cluster.commit_requests(client, 5);
    set_far_region(&mut cluster, &FAR, 8);
    let answer = cluster.commit_request(client);
    cluster.wait_for_convergence();
    cluster.assert_state(client, answer);

    MAIN.into_iter().for_each(|replica| cluster.crash_replica(replica));
    fail_over(&mut cluster, E);
    assert_eq!(
        (cluster.get_membership().get_epoch().get_generation(), count_lost_requests(&cluster)),
        (2, 0)
    );
    cluster.commit_request(client);
}

#[test]
fn invalid_commands_are_refused() {
    let (mut cluster, _) = start_regions(ClusterOptions::default(), 5);
    let (epoch, primary) = (cluster.get_membership().get_epoch(), cluster.find_primary().unwrap());
    for (replica, attach_epoch) in [(A, epoch), (D, Epoch(epoch.0 - 1))] {
        let result = run_command(&mut cluster, replica, OperatorCommand::Failover { attach_epoch });
        assert_eq!(result, Err(OperatorError::NotFarStandby { replica, attach_epoch }));
    }
    let mut change = cluster.create_change(&MAIN, &FAR);
    change
        .members
        .push(vsrlog_format::quorum::Member { id: ReplicaId(6), ..change.members[3].clone() });
    let replicas = [D, E].into_iter().collect();
    for command in [
        OperatorCommand::ChangeMembership(change),
        OperatorCommand::SetFarRegion { epoch, replicas, max_lag_ops: 5 },
        OperatorCommand::SetRollbackTolerance { epoch, tolerance: 0 },
    ] {
        let result = run_command(&mut cluster, primary, command);
        assert_eq!(result, Err(ChangeRefusal::FarRegionAttached.into()));
    }
}

#[test]
fn one_copy_of_the_entries_crosses_the_link() {
    let (mut cluster, client) = start_regions(ClusterOptions::default(), 1_000);
    for lost_relay in [None, Some(D)] {
        lost_relay.into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.run_for(Duration::from_secs(2));
        let is_in = |node: Node, region: [ReplicaId; 3]| region.iter().any(|&id| node == id);
        let rule = cluster.copy_packets(match_packets!(Payload::Prepare(..), |packet| {
            is_in(packet.source, MAIN) && is_in(packet.destination, FAR)
        }));
        let first_op = cluster.get_commit();

        run_load(&mut cluster, client, Duration::from_millis(500));
        cluster.wait_for_convergence();

        let packets = cluster.get_matched_packets(rule).iter();
        let entry_count: usize =
            packets.filter_map(find_entries).map(|entries| entries.len()).sum();
        assert_eq!(OpNumber(first_op.0 + entry_count as u64), cluster.get_commit());
        cluster.remove_rule(rule);
    }
}

/// The checkers verify the bound of each request, and that the failover keeps what a far standby has committed.
#[test]
fn failover_after_random_faults_stays_within_the_bound() {
    let seed_count =
        std::env::var("VSRLOG_FAR_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut rng = fastrand::Rng::with_seed(seed);
        let options = if rng.bool() { configure_checkpoints() } else { ClusterOptions::default() };
        let (max_lag_ops, options) = (rng.u64(0..3) * 4, ClusterOptions { seed, ..options });
        let (mut cluster, client) = start_regions(options, max_lag_ops);
        let mut calls = Vec::new();
        for _ in 0..rng.usize(1..12) {
            calls.extend((0..rng.usize(0..8)).map(|_| cluster.submit_request(client)));
            cluster.run_for(Duration::from_millis(rng.u64(0..400)));
            let replica = ALL[rng.usize(..ALL.len())];
            match rng.u8(0..5) {
                0 => cluster.restart_replica(replica),
                1 => cluster.isolate_replicas(&[replica]),
                2 => cluster.cut_links(&MAIN, &[FAR[rng.usize(..FAR.len())]]),
                3 => cluster.restore_links(),
                _ => {}
            }
        }
        MAIN.into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.restore_links();
        cluster.run_for(Duration::from_millis(rng.u64(1..100)));
        calls.retain(|&call| matches!(cluster.get_result(call), Some(Ok(_))));

        fail_over(&mut cluster, FAR[rng.usize(..FAR.len())]);

        let lost_count =
            calls.iter().filter(|&&call| cluster.find_executed_op(call).is_none()).count();
        assert!(lost_count as u64 <= max_lag_ops, "{lost_count} confirmed requests are lost");
        cluster.restart_replica(FAR[rng.usize(..FAR.len())]);
        cluster.wait_until(|cluster| cluster.iter_pending_calls(client).len() == 0);
        let answer = cluster.commit_request(client);
        cluster.wait_for_convergence();
        cluster.assert_state(client, answer);
    }
}
