//! The model check at small bounds, and a counterexample for each rule that is removed.
//! `docs/model-check.md` has the commands for larger bounds.

use vsrlog_sim::model::{
    COMMITS_SURVIVE, Detail, EpochOptions, EpochRule, Event, InvalidModelOptions, ModelOptions,
    READS_ARE_CURRENT, RESUMED_DISKS_ARE_CURRENT, Report, ResumptionOptions, ResumptionRule, Rule,
    VIEW_STARTS_ONCE, VIEWS_START_IN_ORDER, check_epochs, check_exhaustively, check_random_walks,
    check_resumption,
};

const STEPWISE_EVENTS: [Event; 2] = [Event::CountedVoteOfEarlierBoot, Event::SelectedAgain];

/// Returns options for `[replica_count, max_view, max_request_count]`.
fn create_options(detail: Detail, bounds: [u8; 3], max_fault_count: Option<u8>) -> ModelOptions {
    let [replica_count, max_view, max_request_count] = bounds;
    let options = ModelOptions::new(detail, replica_count.into(), max_view, max_request_count);
    ModelOptions { max_fault_count, ..options }
}

/// One thread keeps the search strictly breadth-first, and so its result repeatable.
fn run_check(options: &ModelOptions) -> Report {
    check_exhaustively(options, 1, None).unwrap()
}

#[track_caller]
fn assert_safe(options: &ModelOptions) -> Vec<Event> {
    let report = run_check(options);
    println!("{options}: {report}");
    assert!(report.is_complete, "{options}: {report}");
    report.unreached_events
}

#[track_caller]
fn assert_violation(options: &ModelOptions, report: Report, expected_property: &str) {
    println!("{options}: {report}");
    let property = report.counterexample.map(|counterexample| counterexample.property);
    assert_eq!(property, Some(expected_property), "{options}");
}

/// These searches have millions of states. `.config/nextest.toml` reserves a slot for each thread.
#[track_caller]
fn assert_real_replicas_safe(bounds: [u8; 3], max_fault_count: u8) {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let options = create_options(Detail::Real, bounds, Some(max_fault_count));
    let report = check_exhaustively(&options, thread_count, None).unwrap();
    println!("{options}: {report}");
    assert!(report.is_complete, "{options}: {report}");
}

#[test]
fn real_replicas_are_safe() {
    assert_real_replicas_safe([2, 2, 1], 1);
    assert_real_replicas_safe([3, 1, 1], 1);
    assert_real_replicas_safe([3, 1, 0], 2);
    assert_real_replicas_safe([4, 1, 0], 1);
}

#[test]
fn real_replicas_are_safe_through_a_view_change_with_a_request() {
    assert_real_replicas_safe([3, 2, 1], 0);
}

#[test]
fn stepwise_model_of_three_replicas_is_safe_and_reaches_every_event() {
    assert_eq!(assert_safe(&create_options(Detail::Stepwise, [3, 2, 1], Some(2))), []);
}

#[test]
fn merged_model_of_one_to_three_replicas_is_safe_with_unlimited_faults() {
    assert_safe(&create_options(Detail::Merged, [1, 3, 1], None));
    let options = create_options(Detail::Merged, [2, 3, 1], None);
    assert_safe(&ModelOptions { allows_trusted_restarts: true, ..options });
    assert_eq!(assert_safe(&create_options(Detail::Merged, [3, 2, 1], None)), STEPWISE_EVENTS);
}

#[test]
fn merged_model_of_six_replicas_is_safe() {
    assert_safe(&create_options(Detail::Merged, [6, 1, 1], Some(3)));
    assert_safe(&create_options(Detail::Merged, [6, 2, 0], Some(1)));
}

#[test]
fn coarse_model_of_four_to_six_replicas_is_safe_with_unlimited_faults() {
    for bounds in [[4, 2, 1], [5, 2, 0], [6, 2, 0]] {
        let unreached_events = assert_safe(&create_options(Detail::Coarse, bounds, None));
        for event in [
            Event::CommittedAfterLaterViewStarted,
            Event::TruncatedLog,
            Event::RolledBackCommittedEntry,
            Event::RecoveredRolledBackReplica,
            Event::RecoveredEmptyReplica,
            Event::VerifiedRolledBackVoter,
            Event::ReadAtReplacedPrimary,
        ] {
            assert!(!unreached_events.contains(&event), "{bounds:?} did not reach {event:?}");
        }
    }
}

/// R = V = 3, so three votes suffice although one voter is rolled back.
#[test]
fn coarse_model_of_four_replicas_in_two_zones_is_safe_without_a_larger_quorum() {
    assert_safe(&ModelOptions { zone_count: 2, ..create_options(Detail::Coarse, [4, 2, 1], None) });
}

#[test]
fn random_walks_of_up_to_nine_replicas_are_safe() {
    for replica_count in 1..=9 {
        for detail in [Detail::Stepwise, Detail::Merged] {
            let options = ModelOptions {
                allows_trusted_restarts: true,
                ..create_options(detail, [replica_count, 5, 8], None)
            };
            let report = check_random_walks(&options, 0..200).unwrap();
            assert!(report.is_complete, "{options}: {report}");
            assert!(!report.unreached_events.contains(&Event::CommittedRequestInLastView));
        }
    }
}

/// Each rule, the property that fails without it, and bounds and a fault count that suffice.
const REQUIRED_RULES: [(Rule, &str, [u8; 3], u8); 14] = [
    (Rule::Confirmation, VIEW_STARTS_ONCE, [6, 1, 0], 1),
    (Rule::OneBoot, VIEW_STARTS_ONCE, [6, 1, 0], 1),
    (Rule::LargerQuorum, COMMITS_SURVIVE, [6, 1, 0], 1),
    (Rule::ViewChangeQuorum, COMMITS_SURVIVE, [6, 1, 1], 0),
    (Rule::ReplicationQuorum, COMMITS_SURVIVE, [6, 1, 1], 0),
    (Rule::RecoveryQuorum, COMMITS_SURVIVE, [6, 2, 0], 1),
    (Rule::PrimaryAnswer, COMMITS_SURVIVE, [6, 1, 1], 1),
    (Rule::EmptyNeverVotes, COMMITS_SURVIVE, [6, 1, 0], 2),
    (Rule::ListedInStartView, COMMITS_SURVIVE, [6, 1, 1], 1),
    (Rule::VoteAboveStoredView, VIEW_STARTS_ONCE, [6, 1, 0], 1),
    (Rule::CommitInOwnView, COMMITS_SURVIVE, [3, 3, 1], 0),
    (Rule::HighestViewstamp, COMMITS_SURVIVE, [6, 2, 2], 0),
    (Rule::VerifiedReadQuorum, READS_ARE_CURRENT, [6, 2, 0], 1),
    (Rule::RollbackLimit, COMMITS_SURVIVE, [6, 1, 0], 2),
];

#[test]
fn removing_any_rule_violates_a_property() {
    for (rule, property, bounds, fault_count) in REQUIRED_RULES {
        let options = create_options(Detail::Merged, bounds, Some(fault_count));
        let options = ModelOptions { removed_rule: Some(rule), ..options };
        assert_violation(&options, run_check(&options), property);
    }
}

/// The coarse model must not have abstracted away what the rules protect against.
#[test]
fn coarse_model_finds_each_removed_rule() {
    for (rule, _, bounds, fault_count) in REQUIRED_RULES {
        let options = create_options(Detail::Coarse, bounds, Some(fault_count));
        let options = ModelOptions { removed_rule: Some(rule), ..options };
        assert!(run_check(&options).counterexample.is_some(), "{options}");
    }
}

#[test]
fn keeping_confirmations_across_nonces_loses_a_commit() {
    let options = create_options(Detail::Stepwise, [3, 2, 0], Some(2));
    let options = ModelOptions { removed_rule: Some(Rule::NewNonce), ..options };
    assert_violation(&options, run_check(&options), COMMITS_SURVIVE);
}

/// The schedule of Michael et al., which needs no rollback: a vote outlives its sender's disk.
#[test]
fn unconfirmed_vote_of_an_erased_replica_loses_a_commit() {
    let options = create_options(Detail::Stepwise, [3, 2, 1], Some(1));
    let options =
        ModelOptions { removed_rule: Some(Rule::Confirmation), rollback_tolerance: 0, ..options };
    assert_violation(&options, run_check(&options), COMMITS_SURVIVE);
}

#[test]
fn random_walks_find_a_removed_rule() {
    let options = create_options(Detail::Stepwise, [6, 5, 8], None);
    let options = ModelOptions { removed_rule: Some(Rule::PrimaryAnswer), ..options };
    assert_violation(&options, check_random_walks(&options, 0..10_000).unwrap(), COMMITS_SURVIVE);
}

#[test]
fn invalid_options_are_refused() {
    let get_error = |options| check_exhaustively(&options, 1, None).unwrap_err();
    assert_eq!(
        get_error(create_options(Detail::Merged, [10, 1, 0], None)).to_string(),
        "replica_count is 10, expected 1 to 9"
    );
    assert_eq!(
        get_error(create_options(Detail::Real, [3, 1, 0], None)),
        InvalidModelOptions::UnsupportedByRealReplicas("unlimited faults")
    );
}

fn run_epoch_check(
    voters: &str,
    [zone_count, max_view, max_continuation_count]: [u8; 3],
    removed_rule: Option<EpochRule>,
) -> Report {
    let voter_sets = voters.split(',').map(|names| names.parse().unwrap()).collect();
    let options = EpochOptions {
        voter_sets,
        zone_count,
        max_view,
        max_request_count: 0,
        max_continuation_count,
        removed_rule,
    };
    let report = check_epochs(&options, 1, None);
    println!("{voters} without {removed_rule:?}: {report}");
    report
}

#[test]
fn membership_changes_are_safe_with_unlimited_faults() {
    for (voters, bounds) in [
        ("ABC,ABD", [1, 2, 1]),
        ("ABC,CDE,CDE", [1, 2, 0]),
        ("A,ABC,C", [1, 3, 0]),
        ("ABCD,ABCDE", [2, 2, 0]),
        ("ABCD,ABC,ABCD", [1, 1, 2]),
    ] {
        assert!(run_epoch_check(voters, bounds, None).is_complete, "{voters}");
    }
}

#[test]
fn every_rule_of_a_membership_change_is_necessary() {
    for (rule, expected_property) in [
        (EpochRule::PreviousQuorum, COMMITS_SURVIVE),
        (EpochRule::NewQuorum, COMMITS_SURVIVE),
        (EpochRule::LargerPreviousQuorum, COMMITS_SURVIVE),
        (EpochRule::HeadInEpoch, COMMITS_SURVIVE),
        (EpochRule::HigherView, VIEWS_START_IN_ORDER),
        (EpochRule::CommittedReconfigure, COMMITS_SURVIVE),
        (EpochRule::VotersAcknowledge, COMMITS_SURVIVE),
        (EpochRule::VotersAnswerProbes, READS_ARE_CURRENT),
        (EpochRule::RollbackLimit, VIEWS_START_IN_ORDER),
    ] {
        let counterexample = run_epoch_check("ABC,CDE,CDE", [1, 2, 0], Some(rule)).counterexample;
        assert_eq!(
            counterexample.map(|counterexample| counterexample.property),
            Some(expected_property),
            "{rule:?}"
        );
    }
}

#[test]
fn every_rule_of_a_continued_view_is_necessary() {
    for rule in [
        EpochRule::ConfirmationQuorum,
        EpochRule::VerifiedConfirmation,
        EpochRule::PrimaryLeavesFirst,
        EpochRule::ProbesWaitForEpoch,
    ] {
        let counterexample = run_epoch_check("ABC,ABD", [1, 2, 1], Some(rule)).counterexample;
        assert_eq!(
            counterexample.map(|counterexample| counterexample.property),
            Some(VIEWS_START_IN_ORDER),
            "{rule:?}"
        );
    }
}

/// E and F are demoted.
#[test]
fn tie_breakers_are_safe_only_with_a_joint_weight_that_raises_the_total() {
    assert!(run_epoch_check("ABCDef", [3, 2, 0], None).is_complete);
    assert!(run_epoch_check("ABCDef,ABCDEF", [3, 1, 1], None).is_complete);
    for rule in [EpochRule::JointWeight, EpochRule::TotalWeight] {
        let counterexample = run_epoch_check("ABCDef", [3, 2, 0], Some(rule)).counterexample;
        assert!(counterexample.is_some(), "{rule:?}");
    }
}

/// `bounds` are the numbers of zones, of replicas that restart, and of restarts.
fn run_resumption_check(
    voters: &str,
    bounds: [u8; 3],
    removed_rule: Option<ResumptionRule>,
) -> Report {
    let [zone_count, restarting_count, max_restart_count] = bounds;
    let voter_sets = voters.split(',').map(|voter_set| voter_set.parse().unwrap()).collect();
    let options = ResumptionOptions {
        voter_sets,
        zone_count,
        restarting_count,
        max_restart_count,
        walk_count: None,
        removed_rule,
    };
    let report = check_resumption(&options, 1, None);
    println!("{voters} {bounds:?} {removed_rule:?}: {report}");
    report
}

#[test]
fn resumed_replicas_have_current_disks() {
    for (voters, bounds) in [("ABC", [1, 1, 3]), ("ABC", [1, 2, 2]), ("ABCDEF", [3, 1, 3])] {
        assert!(run_resumption_check(voters, bounds, None).is_complete, "{voters} {bounds:?}");
    }
}

#[test]
fn resumed_replicas_have_current_disks_across_membership_changes() {
    for voters in ["ABCD,ABC", "ABC,ABCD", "ABC,AD", "ABC,BCD", "ABCD,ABC,ABC"] {
        assert!(run_resumption_check(voters, [1, 1, 2], None).is_complete, "{voters}");
    }
}

/// The unit tests of the model have the two counterexamples that are too long for a search.
#[test]
fn every_rule_of_resumption_is_necessary() {
    for (rule, voters, bounds) in [
        (ResumptionRule::DiskHoldsRecord, "ABC", [1, 1, 1]),
        (ResumptionRule::LatestAdmission, "ABC", [1, 1, 2]),
        (ResumptionRule::MarkerNeedsEvidence, "ABC", [1, 1, 2]),
        (ResumptionRule::RequiredPeer, "ABC", [1, 1, 2]),
        (ResumptionRule::ExcludedPeerConfirms, "ABC", [1, 1, 2]),
        (ResumptionRule::ExcludedBootIsAdmitted, "ABC", [1, 2, 3]),
        (ResumptionRule::MarkerReplacesRecord, "ABC", [1, 1, 2]),
        (ResumptionRule::RecordKeepsRequiredPeer, "ABC", [1, 1, 3]),
        (ResumptionRule::PreviousQuorum, "ABCD,ABC", [1, 1, 2]),
        (ResumptionRule::HeardBeforeAdmission, "ABC,AD", [1, 1, 2]),
        (ResumptionRule::TrustKeepsConditions, "ABC", [1, 1, 2]),
        (ResumptionRule::TrustWithoutOtherRecord, "ABC", [1, 1, 2]),
        (ResumptionRule::EvidenceExpires, "ABCD,ABC,ABC", [1, 1, 2]),
    ] {
        let counterexample = run_resumption_check(voters, bounds, Some(rule)).counterexample;
        assert_eq!(
            counterexample.map(|counterexample| counterexample.property),
            Some(RESUMED_DISKS_ARE_CURRENT),
            "{rule:?}"
        );
    }
}
