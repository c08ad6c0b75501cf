//! Schedules that lose a committed entry, fork the log or return a stale read in other protocols.

use vsrlog_core::{ProtocolConfig, TraceEvent, WaitReason};
use vsrlog_format::message::{Payload, RecoveryState, Role};
use vsrlog_format::types::View;
use vsrlog_sim::{A, B, C, ClientLocation, Cluster, ClusterOptions, D, E, F, LinkState, Stage};

use crate::script::*;

/// The state transfer of the 2012 paper first truncates the log to the commit number.
#[test]
fn a01_backup_that_catches_up_keeps_its_acknowledged_entries() {
    let (mut cluster, client) = start_cluster();
    let (answer, x) = cluster.commit_on(&[A, B, C], client);
    cluster.crash_replica(A);
    let entries = cluster.drop_entries_to(&ALL);
    cluster.elect_primary(B, &[D, E, F]);
    let requests =
        cluster.copy_packets(match_packets!(Payload::RequestRange(_), |p| p.source == C));
    cluster.connect_star(B, &[C, D, E, F]);
    let Payload::RequestRange(request) = cluster.wait_for_packet(requests).message.payload else {
        unreachable!()
    };
    assert_eq!(cluster.get_role(C), (Role::Backup, View(4)));
    assert!(cluster.get_status(C).commit < x.op);
    assert_eq!(request.first_op, x.op + 1);

    cluster.erase_disk(A);
    cluster.erase_disk(B);
    assert_eq!(cluster.list_replicas_with_entry(x), [C]);
    cluster.partition_replicas(&[]);
    cluster.run_for_timeouts(1);
    cluster.remove_rule(entries);
    cluster.elect_primary(D, &[C, E, F]);

    cluster.assert_state(client, answer);
}

/// In the 2012 paper, the last normal view advances before the log of that view has arrived.
#[test]
fn a02_partial_log_of_a_new_view_does_not_outrank_a_complete_older_one() {
    let (mut cluster, client) = start_with_protocol(configure_single_entry_ranges());
    cluster.partition_replicas(&[&[A, B, C]]);
    let answers = cluster.commit_requests(client, 4);
    let (middle_op, last_op) = (answers[1].op, answers[3].op);
    cluster.crash_replica(A);
    let entries = cluster.drop_packets(match_packets!(Payload::Prepare(_, entries), |p| {
        p.destination != D || p.message.view == View(1) || entries.get_last_op() > middle_op
    }));
    cluster.elect_primary(C, &[B, D, E]);
    cluster.wait_until(|cluster| cluster.get_status(D).synced_op == middle_op);
    assert_eq!(cluster.get_role(D), (Role::Backup, View(2)));

    cluster.crash_replica(C);
    let votes = cluster.copy_packets(match_packets!(Payload::DoViewChange(..), |p| p.source == D));
    cluster.connect_star(E, &[B, D, F]);
    let Payload::DoViewChange(vote, _) = cluster.wait_for_packet(votes).message.payload else {
        unreachable!()
    };
    cluster.remove_rule(entries);

    assert_eq!(vote.head.get_viewstamp(), (View(1), middle_op));
    assert_eq!(cluster.wait_for_primary_after(View(2)), E);
    assert_eq!(cluster.get_status(E).head.op, last_op + 1);
    cluster.assert_state(client, answers[3]);
}

#[test]
fn a03_repeated_start_view_and_repair_response_change_nothing() {
    let (mut cluster, client) = start_cluster();
    cluster.commit_on(&[A, B, C], client);
    let starts =
        cluster.copy_packets(match_packets!(Payload::StartView(..), |p| p.destination == D));
    let ranges = cluster.copy_packets(match_packets!(Payload::Prepare(prepare, _), |p| {
        p.destination == D && prepare.transfer_id != 0
    }));
    cluster.elect_primary(C, &[D, E, F]);
    cluster.wait_until(|cluster| cluster.has_converged(&[C, D, E, F]));
    for rule in [starts, ranges] {
        cluster.wait_for_packet(rule);
        cluster.remove_rule(rule);
    }
    let assert_replay_is_ignored = |cluster: &mut Cluster| {
        let get_state = |cluster: &Cluster| {
            let status = cluster.get_status(D);
            (status.view, status.head, status.synced_op, status.commit)
        };
        let expected = get_state(cluster);
        [starts, ranges, starts].into_iter().for_each(|rule| cluster.replay_packets(rule));
        let timeout = cluster.get_suspicion_timeout() / 2;
        assert!(!cluster.run_until(timeout, |cluster| get_state(cluster) != expected), "{cluster}");
    };

    // In the same view, with an acknowledged entry above the commit number.
    cluster.commit_request(client);
    let (answer, _) = cluster.commit_on(&[C, D, E], client);
    cluster.partition_replicas(&[]);
    assert_replay_is_ignored(&mut cluster);

    // In a later view, which depends on that entry of D.
    cluster.crash_replica(C);
    cluster.crash_replica(E);
    cluster.elect_primary(F, &[A, B, D]);
    cluster.wait_for_convergence();
    assert_replay_is_ignored(&mut cluster);
    cluster.assert_state(client, answer);
}

#[test]
fn a04_old_primary_that_applied_more_than_any_voter_applies_nothing_twice() {
    let (mut cluster, client) = start_cluster();
    let (answer, x) = cluster.commit_on(&[A, B, C], client);
    let entries = cluster.drop_entries_to(&ALL);
    cluster.elect_primary(C, &[B, D, E]);
    assert_eq!(cluster.get_status(A).applied_op, x.op);
    assert!([B, C, D, E].iter().all(|&voter| cluster.get_status(voter).commit < x.op));

    // A joins the view while the new primary still does not know that x is committed.
    cluster.set_link(C, A, LinkState::Up);
    let starts =
        cluster.copy_packets(match_packets!(Payload::StartView(..), |p| p.destination == A));
    cluster.wait_for_packet(starts);
    assert_eq!(cluster.get_role(A), (Role::Backup, View(2)));
    assert!(cluster.get_status(C).commit < cluster.get_status(A).commit);
    cluster.remove_rule(entries);
    cluster.recover_cluster();

    cluster.assert_state(client, answer);
}

/// Michael et al., "Recovering Shared Objects Without Stable Storage".
#[test]
fn a05_vote_that_its_sender_has_forgotten_does_not_count() {
    let (mut cluster, client) = start_cluster();
    let vote = cluster.hold_packets(match_packets!(Payload::DoViewChange(..), |p| p.source == D));
    let evidence = cluster.drop_packets(|p| p.destination == F && p.message.view > View(1));
    cluster.connect_star(C, &[D, E, F]);
    assert_eq!(cluster.wait_for_packet(vote).message.view, View(2));

    cluster.erase_disk(D);
    cluster.partition_replicas(&[&[A, B, D, F], &[C, E]]);
    cluster.run_for_timeouts(1);
    cluster.restart_replica(D);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, B, D, F]));
    let (answer, x) = cluster.commit_on(&[A, B, D], client);
    assert_eq!(x.view, View(1));

    // With the old vote, C has four, and none of them includes x.
    let confirmations = cluster.copy_packets(match_packets!(Payload::ConfirmVoteOk(_)));
    cluster.partition_replicas(&[&[C, E, F]]);
    cluster.remove_rule(evidence);
    cluster.remove_rule(vote);
    cluster.run_for_timeouts(10);
    assert_eq!(cluster.list_senders(confirmations), [E, F]);
    assert_eq!(cluster.count_started_views(), 1);

    cluster.partition_replicas(&[&[C, D, E, F]]);
    cluster.wait_for_primary_after(View(1));
    cluster.recover_cluster();
    cluster.assert_state(client, answer);
}

#[test]
fn a06_cluster_waits_for_a_source_when_the_third_copy_is_rolled_back_or_erased() {
    for (recovery_state, wait_reason) in [
        (
            RecoveryState::Unverified,
            WaitReason::VotesAfterRestart { vote_count: 4, required_count: 5 },
        ),
        (RecoveryState::Empty, WaitReason::Votes { vote_count: 3, required_count: 4 }),
    ] {
        let (mut cluster, client) = start_cluster();
        let old_image = cluster.copy_disk(C);
        let (answer, x) = cluster.commit_on(&[A, B, C], client);
        cluster.partition_replicas(&[&[C, D, E, F]]);
        match recovery_state {
            RecoveryState::Empty => cluster.erase_disk(C),
            _ => cluster.restore_disk(C, &old_image),
        }
        cluster.restart_replica(C);
        cluster.run_for_timeouts(50);
        assert_eq!(cluster.list_replicas_with_entry(x), [A, B]);
        assert_eq!(cluster.get_status(C).standing, recovery_state);
        assert_eq!(cluster.get_status(D).wait_reason, Some(wait_reason));
        assert_eq!(cluster.count_started_views(), 1);

        cluster.crash_replica(A);
        cluster.restore_links();

        cluster.assert_state(client, answer);
    }
}

/// Figure 8 of the Raft paper.
#[test]
fn a07_three_copies_of_an_entry_of_an_old_view_do_not_commit_it() {
    let (mut cluster, client) = start_with_protocol(configure_single_entry_ranges());
    let (calls, x) = cluster.prepare_on(&[A], client, 1);
    let view_starts = cluster.drop_packets(match_packets!(Payload::Prepare(_, entries), |_p| {
        matches!(entries.get_head().view, View(2) | View(7))
    }));
    cluster.elect_primary(C, &[D, E, F]);
    let rival = cluster.get_status(C).head;
    assert_eq!(rival.get_viewstamp(), (View(2), x.op));

    let acknowledgements = cluster.copy_packets(match_packets!(Payload::PrepareOk(ok), |p| {
        p.message.view == View(7) && ok.op == x.op
    }));
    assert_eq!(cluster.elect_primary(A, &[B, D, E]), View(7));
    cluster.wait_until(|cluster| cluster.list_senders(acknowledgements) == [B, D, E]);
    cluster.run_for_timeouts(1);
    assert_eq!(cluster.list_replicas_with_entry(x), [A, B, D, E]);
    assert!(cluster.get_status(A).commit < x.op);
    assert_eq!(cluster.get_result(calls[0]), None);

    cluster.crash_replica(A);
    cluster.run_for_timeouts(1);
    cluster.drop_packets(match_packets!(Payload::StartView(..), |p| p.destination == C));
    cluster.remove_rule(view_starts);
    cluster.elect_primary(C, &[B, D, E]);

    let answer = cluster.wait_for_reply(calls[0]);
    assert!(cluster.is_committed(rival) && answer.op > x.op);
    assert_eq!(answer.state.version, 2);
}

#[test]
fn a08_restarted_primary_never_assigns_an_unsynced_viewstamp_again() {
    for restart_replica in [Cluster::restart_replica, Cluster::restart_trusted] {
        let (mut cluster, client) = start_cluster();
        cluster.stall_stage(A, Stage::Write);
        let (_, x) = cluster.prepare_on(&[B], client, 1);
        cluster.isolate_replicas(&[B]);
        cluster.restart_client(client);
        restart_replica(&mut cluster, A);
        cluster.resume_stage(A, Stage::Write);
        assert_eq!(cluster.get_status(A).head.get_viewstamp(), (View(1), x.op - 1));
        assert_eq!(cluster.get_role(A), (Role::Observer, View(1)));

        let answer = cluster.commit_request(client);

        assert!(cluster.get_committed_entry(x.op).view > x.view);
        cluster.recover_cluster();
        assert_eq!(cluster.list_replicas_with_entry(x), []);
        cluster.assert_state(client, answer);
    }
}

#[test]
fn a09_replaced_primary_answers_no_read_after_a_pause() {
    let (mut cluster, client) = start_cluster();
    let old_round = cluster.copy_packets(match_packets!(Payload::ConfirmViewOk(_)));
    let read = cluster.start_read(client, A);
    let old_answer = cluster.wait_for_reply(read);
    cluster.wait_until(|cluster| cluster.list_senders(old_round).len() == 5);
    cluster.remove_rule(old_round);
    cluster.pause_replica(A);
    cluster.elect_primary(C, &[D, E, F]);
    let answer = cluster.commit_request(client);
    assert_ne!(answer.state, old_answer.state);
    let queries = cluster.copy_packets(match_packets!(Payload::Read(..)));
    let read = cluster.start_read(client, A);
    cluster.wait_for_packet(queries);

    // B still confirms view 1, and the confirmations of the earlier round arrive again.
    cluster.partition_replicas(&[&[A, B], &[C, D, E, F]]);
    let new_round = cluster.copy_packets(match_packets!(Payload::ConfirmViewOk(_)));
    cluster.resume_replica(A);
    cluster.wait_for_packet(new_round);
    cluster.replay_packets(old_round);
    cluster.run_for_timeouts(10);
    assert_eq!(cluster.get_role(A), (Role::Primary, View(1)));
    assert_eq!(cluster.get_result(read), None);

    cluster.restore_links();
    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

#[test]
fn a10_write_that_completes_two_views_later_does_not_cover_its_replacement() {
    let (mut cluster, client) = start_cluster();
    let synced_op = cluster.get_commit();
    cluster.stall_stage(D, Stage::Write);
    cluster.partition_replicas(&[&[A, D]]);
    cluster.submit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(D).head.op > synced_op);
    let x = cluster.get_status(D).head;
    cluster.crash_replica(A);
    cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| p.source == D));
    cluster.elect_primary(C, &[B, D, E, F]);
    cluster.wait_until(|cluster| cluster.get_status(D).head.view == View(2));
    cluster.elect_primary(E, &[B, C, D, F]);
    cluster.wait_until(|cluster| cluster.get_status(D).head.view == View(3));

    cluster.resume_stage(D, Stage::Write);
    cluster.wait_until(|cluster| cluster.list_replicas_with_entry(x).contains(&D));

    assert_eq!(cluster.get_status(D).synced_op, synced_op);
    cluster.recover_cluster();
    assert_eq!(cluster.list_replicas_with_entry(x), []);
}

#[test]
fn a10_read_that_completes_two_views_later_is_ignored() {
    let (mut cluster, client) =
        start_with_protocol(ProtocolConfig { log_cache_bytes: 0, ..Default::default() });
    let (_, x) = cluster.prepare_on(&[A, D], client, 1);
    cluster.crash_replica(A);
    cluster.corrupt_entry(D, x.op);
    cluster.stall_stage(D, Stage::Read);
    let requests =
        cluster.copy_packets(match_packets!(Payload::RequestRange(_), |p| p.destination == D));
    cluster.connect_star(C, &[B, D, E]);
    cluster.wait_for_packet(requests);
    cluster.elect_primary(E, &[B, C, D, F]);
    cluster.wait_until(|cluster| cluster.get_status(D).head.view > x.view);
    let view = cluster.elect_primary(F, &[B, C, D, E]);
    cluster.wait_until(|cluster| cluster.get_status(D).head.view == view);
    assert!(!cluster.is_committed(x));
    let ignored_count = cluster.count_event(TraceEvent::IgnoredStaleRead);

    // The read reports damage at an op that now holds another, intact entry.
    cluster.resume_stage(D, Stage::Read);
    cluster.wait_for_convergence();

    assert!(cluster.count_event(TraceEvent::IgnoredStaleRead) > ignored_count);
    assert_eq!(cluster.count_event(TraceEvent::FoundDamage), 0);
}

#[test]
fn a11_single_replica_replies_only_after_its_sync() {
    let (mut cluster, client) =
        start_with_options(ClusterOptions { zones: vec![0], ..Default::default() });
    cluster.stall_stage(A, Stage::Write);
    let call = cluster.submit_request(client);
    cluster.run_for_timeouts(2);
    assert!(cluster.get_status(A).head.op > cluster.get_status(A).synced_op);
    assert_eq!(cluster.find_executed_op(call), None);

    // The power fails in the step that sends the reply.
    cluster.resume_stage(A, Stage::Write);
    cluster.wait_until(|cluster| cluster.find_executed_op(call).is_some());
    cluster.crash_during_write(A);
    let answer = cluster.wait_for_reply(call);
    cluster.restart_replica(A);

    cluster.assert_state(client, answer);
}

#[test]
fn a12_empty_replica_does_not_recover_from_a_view_that_has_not_started() {
    let (mut cluster, client) = start_cluster();
    let (answer, x) = cluster.commit_on(&[A, B, C], client);
    let vote = cluster.drop_packets(match_packets!(Payload::DoViewChange(..), |p| p.source == C));
    let entries = cluster.drop_entries_to(&ALL);
    cluster.connect_star(D, &[C, E, F]);
    cluster.wait_for_packet(vote);
    cluster.wait_until(|cluster| {
        [D, E, F].map(|id| cluster.get_role(id)) == [(Role::Voter, View(5)); 3]
    });

    // C learns of view 1 from A, receives no entry, and probes. Its last heartbeats are lost first.
    cluster.erase_disk(C);
    cluster.run_for(cluster.get_options().network.max_delay);
    cluster.partition_replicas(&[&[A, B, C], &[D, E, F]]);
    cluster.set_links(&[C], &[D, E, F], LinkState::Up);

    let probes =
        cluster.hold_packets(match_packets!(Payload::Recovery(_), |p| is_sent_to(p, &[D, E, F])));
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.get_matched_packets(probes).len() >= 3);
    cluster.partition_replicas(&[&[C, D, E, F]]);
    let answers = cluster.copy_packets(match_packets!(Payload::RecoveryResponse(_)));
    [vote, entries, probes].into_iter().for_each(|rule| cluster.remove_rule(rule));
    cluster.run_for_timeouts(50);

    assert_eq!(cluster.list_senders(answers), [D, E, F]);
    assert_eq!(cluster.list_replicas_with_entry(x), [A, B]);
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Empty);
    assert_eq!(cluster.count_started_views(), 1);
    cluster.recover_cluster();
    cluster.assert_state(client, answer);
}

#[test]
fn delayed_recovery_responses_do_not_verify_a_later_boot() {
    let (mut cluster, client) = start_cluster();
    let delayed = cluster.copy_packets(match_packets!(Payload::RecoveryResponse(_)));
    cluster.restart_replica(C);
    cluster.wait_for_convergence();
    cluster.remove_rule(delayed);
    let old_image = cluster.copy_disk(C);
    let (answer, _) = cluster.commit_on(&[A, B, C], client);

    cluster.restore_links();
    let entries = cluster.drop_entries_to(&[C]);
    cluster.restore_disk(C, &old_image);
    cluster.restart_replica(C);
    let boot_id = cluster.get_status(C).boot_id;
    let current = cluster.drop_packets(match_packets!(Payload::RecoveryResponse(response), |p| {
        p.destination == C && response.boot_id == boot_id
    }));
    cluster.wait_for_packet(current);
    cluster.run_for_timeouts(2);
    cluster.replay_packets(delayed);
    cluster.run_for_timeouts(2);

    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);
    [entries, current].into_iter().for_each(|rule| cluster.remove_rule(rule));
    cluster.recover_cluster();
    cluster.assert_state(client, answer);
}

#[test]
fn a13_delayed_start_view_does_not_verify_a_rolled_back_voter() {
    let (mut cluster, client) = start_cluster();
    let (old_image, old_boot_id) = (cluster.copy_disk(C), cluster.get_status(C).boot_id);
    let delayed = cluster.copy_packets(|p| p.destination == C && p.message.view == View(4));
    let start = cluster.copy_packets(match_packets!(Payload::StartView(start, _), |p| {
        p.destination == C && start.voter_boot_ids.contains(&old_boot_id)
    }));
    cluster.elect_primary(B, &[C, D, E]);
    cluster.wait_for_packet(start);
    cluster.recover_cluster();
    cluster.remove_rule(delayed);
    let (answer, x) = cluster.commit_on(&[A, B, C], client);

    cluster.partition_replicas(&[&[C, D, E, F]]);
    cluster.restore_disk(C, &old_image);
    cluster.run_for_timeouts(2);
    cluster.restart_replica(C);
    assert_eq!(cluster.get_status(C).view, View(1));
    cluster.replay_packets(delayed);
    cluster.run_for_timeouts(50);

    assert_eq!(cluster.get_role(C), (Role::Backup, View(4)));
    assert_eq!(cluster.get_status(C).head.get_viewstamp(), (View(4), x.op - 1));
    assert_eq!(cluster.get_status(C).standing, RecoveryState::Unverified);
    assert_eq!(cluster.count_started_views(), 2);
    cluster.recover_cluster();
    cluster.assert_state(client, answer);
}

#[test]
fn a14_delayed_votes_do_not_start_a_view_twice_after_three_rollbacks() {
    let (mut cluster, client) = start_cluster();
    cluster.elect_primary(C, &[D, E, F]);
    cluster.recover_cluster();
    let old_images = [B, C, A].map(|replica| (replica, cluster.copy_disk(replica)));
    let votes = cluster.hold_packets(match_packets!(Payload::DoViewChange(..)));
    let confirmations = cluster.copy_packets(match_packets!(Payload::ConfirmVoteOk(_)));
    cluster.connect_star(A, &[B, C, D, E, F]);
    cluster.wait_until(|cluster| cluster.list_senders(votes) == [B, C, D, E, F]);
    cluster.remove_rule(votes);
    cluster.wait_for_primary_after(View(2));
    cluster.recover_cluster();
    cluster.remove_rule(confirmations);
    let answer = cluster.commit_request(client);

    for (replica, image) in &old_images {
        cluster.wait_for_convergence();
        assert_eq!(cluster.get_role(A), (Role::Primary, View(7)));
        cluster.restore_disk(*replica, image);
        cluster.restart_replica(*replica);
        assert_eq!(cluster.get_status(*replica).view, View(2));
    }
    let requests = cluster.copy_packets(match_packets!(Payload::ConfirmVote(_), |p| {
        p.source == A && p.message.view == View(7)
    }));
    cluster.replay_packets(votes);
    cluster.wait_for_packet(requests);
    cluster.replay_packets(confirmations);

    cluster.wait_until(|cluster| cluster.get_role(A) != (Role::Voter, View(7)));
    assert!(cluster.get_status(A).view > View(7));
    cluster.assert_state(client, answer);
}

/// The voters have not seen the view start, so their votes are current for both boots.
#[test]
fn a14_voters_confirm_to_only_one_boot_of_a_rolled_back_primary() {
    let (mut cluster, client) = start_cluster();
    let old_image = cluster.copy_disk(C);
    cluster.drop_packets(match_packets!(Payload::StartView(..), |p| p.message.view == View(2)));
    assert_eq!(cluster.elect_primary(C, &[A, B, D, E, F]), View(2));
    let view_start = cluster.get_status(C).head;

    cluster.restore_disk(C, &old_image);
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.count_event(TraceEvent::RefusedSecondPrimaryBoot) > 0);
    assert_eq!(cluster.get_role(C), (Role::Voter, View(2)));

    assert_eq!(cluster.commit_request(client).state.version, 2);
    assert!(cluster.get_committed_entry(view_start.op).view > View(2));
}

#[test]
fn a15_read_at_a_new_primary_sees_the_last_reply_of_the_old_one() {
    let (mut cluster, client) = start_cluster();
    let (answer, x) = cluster.commit_on(&[A, B, C], client);
    cluster.crash_replica(A);
    let entries = cluster.drop_entries_to(&ALL);
    cluster.elect_primary(C, &[B, D, E]);
    let confirmations = cluster.copy_packets(match_packets!(Payload::ConfirmViewOk(_)));

    let reads = [C, D].map(|replica| cluster.start_read(client, replica));
    cluster.run_for_timeouts(1);
    assert_eq!(cluster.list_senders(confirmations), [B, D, E]);
    assert_eq!(cluster.get_status(C).commit, x.op - 1);
    cluster.remove_rule(entries);

    assert_eq!(reads.map(|read| cluster.wait_for_reply(read).state), [answer.state; 2]);
}

/// Backups count the acknowledgements of a large request and reply to it themselves.
#[test]
fn a15_read_at_the_primary_sees_the_reply_of_a_backup() {
    let (mut cluster, _) = start_cluster();
    let client = cluster.add_client_at(ClientLocation::At(C));
    cluster.commit_request(client);
    let acknowledgements = cluster
        .drop_packets(match_packets!(Payload::PrepareOk(_) | Payload::Heartbeat(_), |p| p
            .destination
            == A));
    let answer = cluster.commit_request(client);
    let confirmations = cluster.copy_packets(match_packets!(Payload::ConfirmViewOk(_)));

    let read = cluster.start_read(client, A);
    cluster.run_for(cluster.get_suspicion_timeout() / 4);
    assert_eq!(cluster.list_senders(confirmations), [B, C, D, E, F]);
    assert!(cluster.get_status(A).commit < answer.op);
    cluster.remove_rule(acknowledgements);

    assert_eq!(cluster.wait_for_reply(read).state, answer.state);
}

#[test]
fn a15_answer_to_a_read_round_counts_for_earlier_rounds_only() {
    let (mut cluster, client) = start_cluster();
    let old_answer = cluster.commit_request(client);
    let first_index = cluster.drop_packets(match_packets!(Payload::ReadIndex(_)));
    let first_read = cluster.start_read(client, F);
    cluster.wait_for_packet(first_index);
    cluster.remove_rule(first_index);
    let later_indexes = cluster.drop_packets(match_packets!(Payload::ReadIndex(_)));
    let second_round = cluster
        .copy_packets(match_packets!(Payload::RequestReadIndex(request), |_p| request.round == 2));
    let entries = cluster.drop_entries_to(&[F]);
    let answer = cluster.commit_request(client);
    let second_read = cluster.start_read(client, F);
    cluster.wait_for_packet(second_round);

    cluster.replay_packets(first_index);
    assert_eq!(cluster.wait_for_reply(first_read).state, old_answer.state);
    cluster.run_for(cluster.get_suspicion_timeout() / 4);
    assert_eq!(cluster.get_result(second_read), None);

    cluster.drop_packets(match_packets!(Payload::ReadIndex(index), |_p| index.request.round == 2));
    cluster.remove_rule(later_indexes);
    cluster.remove_rule(entries);
    let third_read = cluster.start_read(client, F);
    let states = [second_read, third_read].map(|read| cluster.wait_for_reply(read).state);
    assert_eq!(states, [answer.state; 2]);
}

#[test]
fn a16_entry_received_beyond_a_gap_counts_neither_as_a_copy_nor_in_a_vote() {
    let (mut cluster, client) = start_cluster();
    let (_, gap) = cluster.commit_on(&[A, B, C], client);
    let ranges = cluster.drop_packets(match_packets!(Payload::Prepare(prepare, _), |_p| {
        prepare.transfer_id != 0
    }));
    cluster.partition_replicas(&[&[A, B, F]]);
    let live_log =
        cluster.copy_packets(match_packets!(Payload::Prepare(..), |p| p.destination == F));
    let call = cluster.submit_request(client);
    let x = find_entries(&cluster.wait_for_packet(live_log)).expect("a Prepare").get_head();
    cluster.run_for_timeouts(2);
    assert_eq!((x.op, cluster.list_replicas_with_entry(x)), (gap.op + 1, vec![A, B]));
    assert_eq!(cluster.get_result(call), None);

    let votes = cluster.copy_packets(match_packets!(Payload::DoViewChange(..), |p| p.source == F));
    cluster.connect_star(C, &[D, E, F]);
    let Payload::DoViewChange(vote, _) = cluster.wait_for_packet(votes).message.payload else {
        unreachable!()
    };
    cluster.remove_rule(ranges);

    assert_eq!(vote.head.op, gap.op - 1);
    assert_eq!(cluster.wait_for_reply(call).state.version, 3);
    assert!(cluster.is_committed(gap) && !cluster.is_committed(x));
}
