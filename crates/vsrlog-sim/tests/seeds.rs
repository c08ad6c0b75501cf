//! A fixed range of the random driver's seeds.

use vsrlog_core::TraceEvent;
use vsrlog_sim::{FIRST_PLAIN_LOG_SEED, Summary, Verbosity, check_seeds, run_seed};

const SEED_COUNT: u64 = 5000;
const PLAIN_LOG_SEED_COUNT: u64 = 3400;

fn assert_seeds_pass(first_seed: u64, seed_count: u64) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let summary = check_seeds(first_seed..first_seed + seed_count, thread_count, 1, |_| {});
    if let Some(failure) = summary.failures.first() {
        panic!("{failure}");
    }
    summary
}

#[test]
fn fixed_seeds_of_the_plain_log_pass() {
    let summary = assert_seeds_pass(FIRST_PLAIN_LOG_SEED, PLAIN_LOG_SEED_COUNT);

    assert!(summary.coverage.count_mark("liveness: AllProgressed") > PLAIN_LOG_SEED_COUNT * 8 / 10);
}

#[test]
fn fixed_seeds_pass_and_reach_every_rare_branch() {
    let summary = assert_seeds_pass(0, SEED_COUNT);

    let is_unreached = |&&event: &&TraceEvent| summary.coverage.count_event(event) == 0;
    let unreached_events: Vec<_> = TraceEvent::ALL.iter().filter(is_unreached).collect();
    // The simulator creates no membership of release 0.1.0. The cluster test
    // `zone_that_was_demoted_without_a_joint_vote_gets_one` covers that event.
    assert_eq!(unreached_events, [&TraceEvent::AddedTieBreakers], "no seed reached these events");
    for mark in [
        "liveness: RanUnderLoss",
        "liveness: ImpairedIdleReplica",
        "liveness: DemotedWithHungDisk",
        "liveness: HealedQuorumAfterDemotion",
        "liveness: AbandonedSessionExpired",
        "liveness: OperatorAcceptedExecutable",
        "call: ReplyOfClone",
        "call: SessionConflict",
        "poll: StaleRead",
        "poll: Entries",
        "poll: Trimmed",
        "history: LeftSegmentsToBackground",
        "history: ReadMissingBlockRange",
        "liveness: SettledHistory",
        "host: BackupReplied",
        "host: InterruptedCheckpoint",
        "overload: Drained",
        "boot: DuringStateTransfer",
        "boot: RolledBackWithRecord",
        "boot: ResumedFromMarker",
        "boot: ResumedWithOldDisk",
        "fault: ReturnedToOldDisk",
        "liveness: RebootedQuorumAfterShutdown",
        "liveness: RestartedProcessesOfQuorum",
    ] {
        assert!(summary.coverage.count_mark(mark) > 0, "no seed reached {mark}");
    }
    assert!(summary.coverage.count_event(TraceEvent::TrimmedLog) > SEED_COUNT / 2);
    // A fault model that leaves most clusters waiting would make the check of progress vacuous.
    assert!(summary.coverage.count_mark("liveness: AllProgressed") > SEED_COUNT * 8 / 10);
}

/// All members run in this seed. One voter cannot restore its damaged checkpoint, and the others have an earlier one.
#[test]
#[should_panic(expected = "a changed executable neither stops nor answers")]
fn changed_executable_does_not_wait_beside_a_later_damaged_checkpoint() {
    let summary = assert_seeds_pass(3539, 1);

    let wait_count = summary.coverage.count_mark("liveness: OperatorAcceptedWaitingExecutable");
    assert_eq!(wait_count, 0, "a changed executable neither stops nor answers");
}

/// The only copy of a chunk of the latest checkpoint is damaged, and the other voters have their whole logs.
#[test]
#[should_panic(expected = "no progress")]
fn voters_with_whole_logs_continue_beside_a_later_damaged_checkpoint() {
    assert_seeds_pass(20913, 1);
}

/// All members run without damage. Three have a recent checkpoint, and five wait for the check of an early one.
#[test]
#[should_panic(expected = "no progress")]
fn replay_check_ends_if_most_members_have_an_early_checkpoint() {
    assert_seeds_pass(22984, 1);
}

#[test]
fn tracing_does_not_change_a_run() {
    assert_eq!(run_seed(1, Verbosity::Silent), run_seed(1, Verbosity::Heartbeats));
}
