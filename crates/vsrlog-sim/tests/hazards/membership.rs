//! Membership changes: their checks, their cost, and the restart rules across an epoch boundary.

use std::time::Duration;

use vsrlog_core::{FatalError, ProtocolConfig, TraceEvent, WaitReason};
use vsrlog_format::message::{Payload, RecoveryState, Role};
use vsrlog_format::operator::{ChangeRefusal, MembershipChange, OperatorError, decode_result};
use vsrlog_format::quorum::{Durability, InvalidMembership, MemberRole};
use vsrlog_format::types::{Epoch, ReplicaId, View};
use vsrlog_sim::{
    A, B, BootFailure, C, ClientId, Cluster, ClusterOptions, D, E, F, Nondeterminism, Stage,
};

use crate::script::*;

/// Starts the voters ABC, each in its own zone, and adds the standbys DEF.
fn start_with_standbys() -> (Cluster, ClientId) {
    let options =
        ClusterOptions { zones: vec![0, 1, 2], spare_zones: vec![0, 1, 2], ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&[A, B, C], &[D, E, F]);
    cluster.wait_for_convergence();
    (cluster, client)
}

fn start_with_demotion() -> (Cluster, ClientId) {
    start_with_protocol(ProtocolConfig {
        demotion_timeout_ms: 1_000,
        promotion_delay_ms: 2_000,
        ..ProtocolConfig::default()
    })
}

fn list_voters(cluster: &Cluster) -> Vec<ReplicaId> {
    cluster.get_membership().get_voters().iter().collect()
}

fn get_refusal(cluster: &mut Cluster, client: ClientId, change: MembershipChange) -> OperatorError {
    let rule = cluster
        .copy_packets(|packet| matches!(packet.message.payload, Payload::OperatorResponse(..)));
    cluster.request_membership_change(client, cluster.find_primary().unwrap(), change);
    let Payload::OperatorResponse(_, body) = cluster.wait_for_packet(rule).message.payload else {
        unreachable!("the rule matches only responses")
    };
    decode_result(body.get_bytes()).unwrap_err()
}

#[test]
fn loss_of_only_a_synced_membership_counts_as_a_rollback() {
    let (mut cluster, client) = start_with_standbys();
    let epoch = cluster.get_membership().get_epoch();
    cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| {
        p.destination == B && p.message.epoch > epoch
    }));
    let change = cluster.create_change(&[A, B, C], &[D, E]);
    cluster.request_membership_change(client, A, change);
    cluster.wait_until(|cluster| cluster.get_status(B).head.op > cluster.get_status(B).commit);
    let head = cluster.get_status(B).head;
    cluster.wait_until(|cluster| cluster.get_status(B).synced_op == head.op);
    let image = cluster.copy_disk(B);
    let confirmations =
        cluster.copy_packets(match_packets!(Payload::ConfirmEpochOk(..), |p| p.source == B));
    cluster.wait_for_packet(confirmations);
    assert_eq!(cluster.get_status(B).head, head);

    cluster.restore_disk(B, &image);

    assert_eq!(cluster.boot_replica(B, true), Err(BootFailure::ExcessRollback));
    assert_eq!(cluster.boot_replica(B, false), Ok(()));
    cluster.commit_request(client);
}

#[test]
fn every_voter_is_replaced_under_load_without_a_timeout() {
    let zones = vec![0, 0, 1, 1, 2, 2];
    let options = ClusterOptions { spare_zones: zones, ..Default::default() }.with_checkpoints();
    let (mut cluster, client) = start_with_options(options);
    let mut voters = vec![A, B, C, D, E, F];
    for index in 0..6 {
        let (old, new) = (voters[index], ReplicaId(6 + index as u8));
        let previous_voters = voters.clone();
        voters[index] = new;
        for (voters, standbys) in
            [(&previous_voters, &[new][..]), (&voters, &[old]), (&voters, &[])]
        {
            let (change, view_count) =
                (cluster.create_change(voters, standbys), cluster.count_started_views());
            let primary = cluster.find_primary().unwrap();
            cluster.request_membership_change(client, primary, change);
            let max_latency = run_load(&mut cluster, client, Duration::from_millis(30));
            assert!(max_latency < Duration::from_millis(10), "{max_latency:?}");
            assert_eq!(
                cluster.count_started_views(),
                view_count + usize::from(!voters.contains(&primary))
            );
            cluster.wait_for_convergence();
            // The promotion is requested only once, so it must not overtake the standby's heartbeat.
            cluster.commit_request(client);
        }
        cluster.wait_until(|cluster| !cluster.is_running(old));
        assert!(matches!(cluster.find_fatal_error(old), Some(FatalError::Removed { .. })));
    }
    assert_eq!((list_voters(&cluster), cluster.get_membership().get_epoch()), (voters, Epoch(18)));
}

#[test]
fn cluster_grows_from_one_voter_to_nine_and_shrinks_again() {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0; 8], ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    let all: Vec<_> = cluster.iter_replicas().collect();
    for indexes in [0..1, 0..9, 5..9, 1..3, 8..9] {
        let voters = &all[indexes];
        let standbys: Vec<_> = all.iter().copied().filter(|id| !voters.contains(id)).collect();
        cluster.commit_membership(voters, &standbys);
        let answer = cluster.commit_request(client);
        cluster.wait_for_convergence();
        cluster.assert_state(client, answer);
        assert_eq!(list_voters(&cluster), voters);
    }
}

#[test]
fn standby_answers_reads_and_never_counts() {
    let (mut cluster, client) = start_with_standbys();
    let answer = cluster.commit_request(client);
    let read = cluster.start_read(client, D);
    assert_eq!(cluster.wait_for_reply(read).state, answer.state);

    let view = cluster.get_status(A).view;
    [B, C].into_iter().for_each(|replica| cluster.crash_replica(replica));
    let calls = [cluster.submit_request(client), cluster.start_read(client, D)];
    cluster.run_for_timeouts(20);

    assert!(cluster.get_status(D).synced_op > cluster.get_commit());
    assert_eq!(calls.map(|call| cluster.get_result(call)), [None, None]);
    assert_eq!(cluster.get_status(D).view, view);
}

#[test]
fn unsafe_changes_are_refused_with_the_reason() {
    let (mut cluster, client) = start_with_standbys();
    cluster.crash_replica(C);
    cluster.erase_disk(F);
    cluster.run_for_timeouts(2);
    let create = |voters: &[_], standbys: &[_]| cluster.create_change(voters, standbys);
    let mut moved = create(&[A, B, C], &[D]);
    moved.members[3].address = Some("host:1".to_owned());
    let no_quorum =
        ChangeRefusal::NoLiveQuorum { voters: vec![A, C], live_count: 1, required_count: 2 };

    for (change, expected) in [
        (create(&[], &[A, B, C]), InvalidMembership::VoterCount(0).into()),
        (create(&[A, B], &[]), InvalidMembership::RemovedVoter(C).into()),
        (create(&[A, B, F], &[C]), ChangeRefusal::NotReady { replica: F }),
        (create(&[A, C], &[B]), no_quorum),
        (moved, ChangeRefusal::MovedMember { replica: D }),
        (
            MembershipChange { allows_single_point_of_failure: false, ..create(&[A, B, D], &[C]) },
            ChangeRefusal::ZoneMajority,
        ),
        (
            MembershipChange { allows_single_point_of_failure: false, ..create(&[A, B], &[C]) },
            ChangeRefusal::TooFewVoters { voters: vec![A, B] },
        ),
        (
            MembershipChange { epoch: Epoch(0), ..create(&[A, B, C], &[]) },
            ChangeRefusal::WrongEpoch { expected: Epoch(0), actual: Epoch(1) },
        ),
    ] {
        assert_eq!(get_refusal(&mut cluster, client, change), expected.into());
    }
    let (change, other_client) = (cluster.create_change(&[A, B, C], &[]), cluster.add_client());
    assert_eq!(get_refusal(&mut cluster, other_client, change), OperatorError::NotPermitted);
    assert_eq!(cluster.get_membership().get_epoch(), Epoch(1));
}

#[test]
fn change_that_lowers_the_copies_or_the_zones_of_a_reply_needs_the_option() {
    let create_durability = |(copy_count, zone_count)| Durability { copy_count, zone_count };
    for (zones, spare_zones, voters, expected, actual) in [
        (vec![0, 1, 2, 3, 4], vec![], &[A, B, C, D][..], (3, 2), (2, 2)),
        (vec![0, 0, 1], vec![0, 0, 0], &[A, B, D, E, F], (3, 2), (3, 1)),
    ] {
        let options = ClusterOptions { zones, spare_zones, ..Default::default() };
        let (mut cluster, client) = start_with_options(options);
        let list_others = |cluster: &Cluster, voters: &[ReplicaId]| -> Vec<_> {
            cluster.iter_replicas().filter(|id| !voters.contains(id)).collect()
        };
        let old_voters = list_voters(&cluster);
        cluster.commit_membership(&old_voters, &list_others(&cluster, &old_voters));
        cluster.wait_for_convergence();
        cluster.run_for_timeouts(1);
        let standbys = list_others(&cluster, voters);
        let mut change = cluster.create_change(voters, &standbys);
        change.allows_single_point_of_failure = false;

        let [expected, actual] = [expected, actual].map(create_durability);
        let refusal = ChangeRefusal::LowerDurability { expected, actual };
        assert_eq!(get_refusal(&mut cluster, client, change), refusal.into());
        cluster.commit_membership(voters, &standbys);
        assert_eq!(cluster.get_membership().get_durability(), actual);
    }
}

#[test]
fn change_that_would_depend_on_a_hung_disk_is_refused() {
    let (mut cluster, client) = start_cluster();
    cluster.stall_stage(D, Stage::Write);
    run_load(&mut cluster, client, Duration::from_millis(500));

    let change = cluster.create_change(&[A, B, D], &[C, E, F]);

    let expected =
        ChangeRefusal::NoLiveQuorum { voters: vec![A, B, D], live_count: 2, required_count: 3 };
    assert_eq!(get_refusal(&mut cluster, client, change), expected.into());
}

#[test]
fn new_voters_wait_until_a_quorum_of_the_previous_voters_has_left_its_epoch() {
    let (mut cluster, client) = start_with_standbys();
    let answer = cluster.commit_request(client);
    let votes = cluster.drop_packets(|packet| {
        matches!(packet.message.payload, Payload::DoViewChange(..))
            && [B, C].contains(&packet.message.sender)
    });
    let view_count = cluster.count_started_views();
    cluster.commit_membership(&[D, E, F], &[A, B, C]);
    cluster.run_for_timeouts(20);

    assert_eq!(cluster.get_status(D).membership.get_epoch(), Epoch(2));
    assert_eq!(cluster.count_started_views(), view_count);
    cluster.remove_rule(votes);
    cluster.assert_state(client, answer);

    // Once the epoch has started, they are not needed again, not even after a power loss.
    cluster.wait_for_convergence();
    [A, B, C].into_iter().for_each(|replica| cluster.erase_disk(replica));
    [D, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    assert!(cluster.commit_request(client).op > answer.op);
}

#[test]
fn epoch_starts_although_its_primary_dies_with_the_commit() {
    let (mut cluster, client) = start_with_standbys();
    cluster.commit_membership(&[A, E, F], &[B, C, D]);
    cluster.crash_replica(A);

    cluster.commit_request(client);

    assert_eq!(cluster.get_committed_log().last().unwrap().epoch, Epoch(2));
}

/// A is still the primary of the old epoch, and B, which has voted in the new one, forgets that.
#[test]
fn old_epoch_stays_ended_when_a_voter_is_erased_or_rolled_back_into_it() {
    for is_erased in [false, true] {
        let (mut cluster, client) = start_with_standbys();
        let image = cluster.copy_disk(B);
        cluster.commit_membership(&[B, D, F], &[A, C, E]);
        cluster.isolate_replicas(&[A]);
        let answer = cluster.commit_request(client);
        let (commit, view_count) = (cluster.get_commit(), cluster.count_started_views());
        cluster.partition_replicas(&[&[A, B], &[C], &[D], &[E], &[F]]);
        if is_erased {
            cluster.erase_disk(B)
        } else {
            cluster.restore_disk(B, &image)
        }
        cluster.restart_replica(B);
        let read = cluster.start_read(client, A);
        cluster.run_for_timeouts(40);

        assert_eq!(cluster.get_status(A).role, Role::Primary);
        assert_eq!(cluster.get_status(B).membership.get_epoch(), Epoch(1));
        assert_ne!(cluster.get_status(B).standing, RecoveryState::Verified);
        assert_eq!((cluster.get_commit(), cluster.count_started_views()), (commit, view_count));
        assert_eq!(cluster.get_result(read), None);
        cluster.recover_cluster();
        cluster.assert_state(client, answer);
    }
}

#[test]
fn message_of_an_earlier_epoch_does_not_change_the_view() {
    let (mut cluster, client) = start_with_standbys();
    let rule = cluster.copy_packets(match_packets!(Payload::PrepareOk(_), |p| p.destination == A));
    cluster.commit_request(client);
    let mut packet = cluster.wait_for_packet(rule);
    cluster.commit_membership(&[A, B, C, D, E, F], &[]);
    cluster.wait_for_convergence();
    let (view, epoch) = (cluster.get_status(A).view, cluster.get_membership().get_epoch());
    packet.message.view = View(view.0 + 100);

    cluster.inject_packets([packet.clone()]);
    cluster.run_for_timeouts(1);
    assert_eq!(cluster.get_status(A).view, view);

    packet.message.epoch = epoch;
    cluster.inject_packets([packet]);
    cluster.wait_until(|cluster| cluster.get_status(A).view > view);
}

#[test]
fn removed_replica_stops_when_it_returns_and_changes_no_view() {
    let (mut cluster, client) = start_with_standbys();
    cluster.crash_replica(C);
    cluster.commit_membership(&[A, B, F], &[C]);
    cluster.commit_membership(&[A, B, F], &[]);
    cluster.wait_for_convergence();
    let view = cluster.get_status(A).view;

    cluster.restart_replica(C);
    cluster.wait_until(|cluster| !cluster.is_running(C));
    assert_eq!(cluster.find_fatal_error(C), Some(&FatalError::Removed { epoch: Epoch(3) }));
    cluster.erase_disk(C);
    cluster.restart_replica(C);
    run_load(&mut cluster, client, Duration::from_secs(1));

    assert_eq!(cluster.get_status(C).wait_reason, Some(WaitReason::Membership));
    assert_eq!(cluster.get_status(A).view, view);
}

#[test]
fn lost_zone_is_demoted_so_that_the_primary_may_fail_too_and_is_promoted_again() {
    let (mut cluster, client) = start_with_demotion();
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    run_load(&mut cluster, client, Duration::from_millis(1_500));
    assert_eq!(list_voters(&cluster), [A, B, C, D]);
    assert_eq!(cluster.get_membership().get_epoch(), Epoch(1));

    cluster.crash_replica(A);
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(3));
    assert!(max_latency < Duration::from_millis(200), "{max_latency:?}");
    assert_eq!(list_voters(&cluster), [A, B, C, D], "four voters remain");

    [A, E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_until(|cluster| list_voters(cluster).len() == 6);
    assert_eq!(cluster.get_membership().get_epoch(), Epoch(2));
}

#[test]
fn default_demotion_and_promotion_of_a_zone_start_no_view() {
    let (mut cluster, client) = start_with_protocol(ProtocolConfig::default());
    let view_count = cluster.count_started_views();
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    let max_latency = run_load(&mut cluster, client, Duration::from_secs(11));
    assert_eq!(list_voters(&cluster), [A, B, C, D]);

    [E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    let max_latency = max_latency.max(run_load(&mut cluster, client, Duration::from_secs(1)));

    assert_eq!((list_voters(&cluster), cluster.count_started_views()), (ALL.to_vec(), view_count));
    assert!(max_latency < Duration::from_millis(10), "{max_latency:?}");
}

#[test]
fn view_does_not_continue_into_an_epoch_that_the_previous_voters_have_not_entered() {
    let (mut cluster, client) = start_with_standbys();
    let answer = cluster.commit_request(client);
    cluster.commit_membership(&[A, E, F], &[B, C, D]);
    let commits = cluster.drop_packets(|packet| {
        [B, C].into_iter().any(|replica| packet.destination == replica)
            && packet.message.epoch == Epoch(2)
    });
    let (call, read) = (cluster.submit_request(client), cluster.start_read(client, A));
    cluster.run_for_timeouts(1);

    let expected = WaitReason::EpochConfirmations { confirmed_count: 1, required_count: 2 };
    assert_eq!(cluster.get_status(A).wait_reason, Some(expected));
    assert_eq!([call, read].map(|call| cluster.get_result(call)), [None, None]);
    cluster.remove_rule(commits);
    assert!(cluster.wait_for_reply(call).op > answer.op);
}

#[test]
fn epoch_starts_by_a_view_change_if_the_voters_that_could_confirm_it_restart() {
    let (mut cluster, client) = start_with_standbys();
    let confirmations = cluster.drop_packets(match_packets!(Payload::ConfirmEpochOk(_)));
    cluster.commit_membership(&[A, B, C, D], &[E, F]);
    cluster.wait_until(|cluster| cluster.get_status(A).membership.get_epoch() == Epoch(2));
    let view_count = cluster.count_started_views();
    [B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.remove_rule(confirmations);

    cluster.commit_request(client);

    assert_eq!(cluster.count_started_views(), view_count + 1);
}

/// The request commits on A and B, and the other new voters that confirm the read do not hold it.
#[test]
fn read_in_a_continued_view_covers_the_commits_of_the_previous_voters() {
    let (mut cluster, client) = start_with_standbys();
    let entries = cluster.drop_packets(match_packets!(Payload::Prepare(..), |packet| {
        [D, E, F].into_iter().any(|replica| packet.destination == replica)
    }));
    let answer = cluster.commit_request(client);
    cluster.commit_membership(&[A, E, F], &[B, C, D]);
    cluster.wait_until(|cluster| cluster.get_status(A).head.epoch == Epoch(2));

    let read = cluster.start_read(client, D);
    cluster.run_for(Duration::from_millis(20));
    cluster.remove_rule(entries);

    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

/// E, which lags, tells F of its removal before any peer tells it of the epoch that adds it again.
#[test]
fn replica_that_is_added_again_keeps_its_old_disk() {
    let (mut cluster, client) = start_with_standbys();
    cluster.commit_membership(&[A, B, C], &[D, E]);
    cluster.wait_until(|cluster| !cluster.is_running(F));
    let image = cluster.copy_disk(E);
    cluster.commit_membership(&[A, B, C], &[D, E, F]);
    cluster.wait_until(|cluster| cluster.get_status(A).head.epoch == Epoch(3));
    let answer = cluster.commit_request(client);
    cluster.partition_replicas(&[&[A, B, C, D], &[E, F]]);
    cluster.restore_disk(E, &image);
    [E, F].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.run_for_timeouts(4);

    cluster.restore_links();
    cluster.run_for_timeouts(100);

    assert_eq!(cluster.count_event(TraceEvent::RejoinedAfterRemoval), 1);
    let read = cluster.start_read(client, F);
    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

#[test]
fn flapping_voter_is_demoted_once_and_not_promoted() {
    let (mut cluster, client) = start_with_demotion();
    for _ in 0..5 {
        cluster.isolate_replicas(&[F]);
        run_load(&mut cluster, client, Duration::from_millis(1_200));
        cluster.restore_links();
        run_load(&mut cluster, client, Duration::from_millis(1_200));
    }
    assert_eq!(cluster.get_membership().get_epoch(), Epoch(1));
    assert_eq!(cluster.get_membership().find_member(F).unwrap().role, MemberRole::Demoted);
}

#[test]
fn voter_that_only_the_primary_does_not_hear_is_not_demoted() {
    let (mut cluster, client) = start_with_demotion();
    cluster.cut_links(&[F], &[A]);
    run_load(&mut cluster, client, Duration::from_secs(3));
    assert_eq!(cluster.count_event(TraceEvent::DemotedVoter), 0);
}

#[test]
fn version_is_activated_after_the_last_member_has_it_and_then_stops_old_binaries() {
    let (mut cluster, client) = start_with_standbys();
    // The silent standby alone holds the version back in the last iteration.
    cluster.crash_replica(F);
    for replica in [A, B, D, E, C, F] {
        cluster.run_for_timeouts(4);
        assert_eq!(cluster.get_membership().get_version(), 1);
        cluster.set_binary_version(replica, 2);
        cluster.restart_replica(replica);
        cluster.commit_request(client);
        cluster.wait_for_convergence();
    }
    cluster.wait_until(|cluster| cluster.get_membership().get_version() == 2);
    cluster.wait_for_convergence();

    cluster.erase_disk(F);
    cluster.set_binary_version(F, 1);
    cluster.restart_replica(F);
    cluster.wait_until(|cluster| !cluster.is_running(F));
    assert!(matches!(cluster.find_fatal_error(F), Some(FatalError::UnsupportedVersion(_))));
    cluster.crash_replica(B);
    cluster.set_binary_version(B, 1);
    assert_eq!(cluster.boot_replica(B, false), Err(BootFailure::BinaryTooOld));
    cluster.commit_request(client);
}

#[test]
fn any_five_replicas_resume_after_a_power_loss_during_a_demotion() {
    for missing in ALL {
        let (mut cluster, client) = start_with_demotion();
        [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.wait_until(|cluster| list_voters(cluster).len() == 4);
        let answer = cluster.commit_request(client);
        cluster.wait_for_convergence();

        ALL.into_iter().for_each(|replica| cluster.crash_replica(replica));
        ALL.into_iter().filter(|&id| id != missing).for_each(|id| cluster.restart_replica(id));

        assert_eq!(cluster.commit_request(client).state.version, answer.state.version + 1);
    }
}

/// Only the primary A and the standby E hold the first entry of the epoch, and E does not vote.
#[test]
fn log_of_a_standby_does_not_make_voters_propose_views_that_cannot_start() {
    let (mut cluster, client) = start_with_standbys();
    let entries = cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| {
        p.message.epoch == Epoch(2) && p.destination != E
    }));
    cluster.commit_membership(&[A, B, F], &[C, D, E]);
    cluster.wait_until(|cluster| cluster.get_status(E).head.epoch == Epoch(2));
    cluster.partition_replicas(&[&[B, D, E, F]]);
    cluster.run_for_timeouts(4);
    let view = cluster.get_status(B).view;

    cluster.run_for_timeouts(100);

    assert_eq!(cluster.get_status(B).view, view);
    cluster.remove_rule(entries);
    cluster.restore_links();
    cluster.commit_request(client);
}

#[test]
fn voters_report_a_divergence_although_most_members_are_down() {
    let (mut cluster, client) = start_with_options(crate::replay::create_options(6));
    (3..6).rev().for_each(|count| cluster.commit_membership(&ALL[..count], &ALL[count..]));
    [C, D, E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.set_nondeterminism(B, Some(Nondeterminism::Replies));

    cluster.submit_request(client);

    cluster
        .wait_until(|cluster| [A, B].iter().all(|&id| cluster.get_status(id).divergence.is_some()));
}

/// Returns a change that waives only the check of the copies that a reply proves.
fn create_change_with_fewer_copies(
    cluster: &Cluster,
    voters: &[ReplicaId],
    standbys: &[ReplicaId],
) -> MembershipChange {
    MembershipChange {
        allows_single_point_of_failure: false,
        allows_fewer_copies: true,
        ..cluster.create_change(voters, standbys)
    }
}

#[test]
fn single_voter_in_a_second_zone_is_refused() {
    let options = ClusterOptions { zones: vec![0; 3], spare_zones: vec![1], ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&[A, B, C], &[D]);
    cluster.wait_for_convergence();
    cluster.run_for_timeouts(1);

    let change = create_change_with_fewer_copies(&cluster, &[A, B, C, D], &[]);
    let expected = ChangeRefusal::AllVotersRequired { voter_count: 4 };
    assert_eq!(get_refusal(&mut cluster, client, change), expected.into());
}

#[test]
fn zone_majority_includes_the_demoted_voters() {
    let protocol = ProtocolConfig { demotion_timeout_ms: 1_000, ..ProtocolConfig::default() };
    let (zones, spare_zones) = (vec![0, 0, 1, 1, 2, 2], vec![2; 3]);
    let options = ClusterOptions { zones, spare_zones, protocol, ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    let replicas: Vec<_> = cluster.iter_replicas().collect();
    cluster.commit_membership(&replicas[..6], &replicas[6..]);
    cluster.wait_for_convergence();
    [E, F].into_iter().for_each(|replica| cluster.crash_replica(replica));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(list_voters(&cluster), [A, B, C, D]);

    let mut change = create_change_with_fewer_copies(&cluster, &replicas, &[]);
    change.members[4..6].iter_mut().for_each(|member| member.role = MemberRole::Demoted);
    assert_eq!(get_refusal(&mut cluster, client, change), ChangeRefusal::ZoneMajority.into());
}

#[test]
fn primary_stays_a_voter_unless_a_successor_is_linked_to_both_quorums() {
    let (mut cluster, client) = start_with_options(ClusterOptions::default());
    cluster.cut_links(&[C, D], &[E, F]);
    cluster.run_for_timeouts(8);

    let change = cluster.create_change(&[C, D, E, F], &[A, B]);
    assert_eq!(get_refusal(&mut cluster, client, change), ChangeRefusal::NoLinkedSuccessor.into());

    cluster.restore_links();
    cluster.cut_links(&[C], &[E, F]);
    cluster.commit_membership(&[C, D, E, F], &[A, B]);
    cluster.commit_request(client);
}

/// The change may be refused, or the new membership may tolerate the loss.
#[test]
fn second_voter_in_one_of_three_zones_keeps_the_tolerance_of_a_zone_loss() {
    let (zones, spare_zones) = (vec![0, 1, 2], vec![2]);
    let (mut cluster, client) =
        start_with_options(ClusterOptions { zones, spare_zones, ..Default::default() });
    cluster.commit_membership(&[A, B, C], &[D]);
    cluster.wait_for_convergence();
    cluster.run_for_timeouts(1);
    let mut change = cluster.create_change(&[A, B, C, D], &[]);
    change.allows_single_point_of_failure = false;
    cluster.request_membership_change(client, A, change);
    cluster.run_for_timeouts(8);
    cluster.commit_request(client);

    [C, D].into_iter().for_each(|replica| cluster.crash_replica(replica));

    assert!(try_commit_request(&mut cluster, client), "the loss of one zone stops commits");
}

#[test]
fn removal_of_one_of_three_zones_is_refused() {
    let (mut cluster, client) = start_with_options(ClusterOptions::default());

    let change = create_change_with_fewer_copies(&cluster, &[A, B, C, D], &[E, F]);

    let expected = ChangeRefusal::ZoneRequired { zone: 0 };
    assert_eq!(get_refusal(&mut cluster, client, change), expected.into());
}

#[test]
fn removal_of_demoted_voters_is_refused_if_it_makes_a_zone_necessary() {
    for (removed, zone) in [([E, F], 0), ([B, C], 2)] {
        let (mut cluster, client) = start_with_demotion();
        removed.into_iter().for_each(|replica| cluster.crash_replica(replica));
        cluster.wait_until(|cluster| list_voters(cluster).len() == 4);
        cluster.commit_request(client);
        cluster.run_for_timeouts(2);

        let change = create_change_with_fewer_copies(&cluster, &list_voters(&cluster), &removed);

        let expected = ChangeRefusal::ZoneRequired { zone };
        assert_eq!(get_refusal(&mut cluster, client, change), expected.into());
    }
}

#[test]
fn restarted_sole_voter_learns_its_epoch_from_a_standby_that_it_cannot_reach() {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![1, 2], ..Default::default() };
    let (mut cluster, client) = start_with_options(options);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, B]));
    cluster.stall_stage(A, Stage::Apply);
    cluster.commit_membership(&[A], &[B, C]);
    cluster.wait_until(|cluster| cluster.get_status(B).membership.get_epoch() == Epoch(2));

    cluster.kill_replica(A);
    cluster.resume_stage(A, Stage::Apply);
    cluster.cut_links(&[A], &[B, C]);
    cluster.run_for_timeouts(1);
    cluster.restart_process(A);
    assert_eq!(cluster.get_status(A).membership.get_epoch(), Epoch(1));

    cluster.commit_request(client);
}

#[test]
fn removed_replica_does_not_offer_its_outdated_membership_to_an_erased_voter() {
    let options = ClusterOptions { zones: vec![0, 1], spare_zones: vec![2], ..Default::default() };
    let (mut cluster, _) = start_with_options(options);
    cluster.commit_membership(&[A, B], &[C]);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, B, C]));
    cluster.commit_membership(&[A, B], &[]);
    cluster.run_for_timeouts(2);

    cluster.isolate_replicas(&[A]);
    cluster.erase_disk(B);
    cluster.restart_replica(B);
    cluster.run_for_timeouts(8);

    assert!(cluster.is_running(C));
    assert_eq!(cluster.get_status(B).membership.get_epoch(), Epoch(0));
    cluster.restore_links();
    cluster.wait_until(|cluster| cluster.get_status(B).membership.get_epoch() == Epoch(2));
}
