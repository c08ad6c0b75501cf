//! A fixed range of the random driver's seeds.

use std::ops::Range;

use vsrlog_core::TraceEvent;
use vsrlog_sim::{FIRST_PLAIN_LOG_SEED, Summary, Verbosity, check_seeds, run_seed};

const SEED_COUNT: u64 = 5000;
const PLAIN_LOG_SEED_COUNT: u64 = 3400;

fn assert_seeds_pass(seeds: Range<u64>) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let summary = check_seeds(seeds, thread_count, 1, |_| {});
    if let Some(failure) = summary.failures.first() {
        panic!("{failure}");
    }
    summary
}

#[test]
fn fixed_seeds_of_the_plain_log_pass() {
    let seeds = FIRST_PLAIN_LOG_SEED..FIRST_PLAIN_LOG_SEED + PLAIN_LOG_SEED_COUNT;
    let summary = assert_seeds_pass(seeds);

    assert!(summary.coverage.count_mark("liveness: AllProgressed") > PLAIN_LOG_SEED_COUNT * 8 / 10);
}

#[test]
fn fixed_seeds_pass_and_reach_every_rare_branch() {
    let summary = assert_seeds_pass(0..SEED_COUNT);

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

#[test]
fn tracing_does_not_change_a_run() {
    assert_eq!(run_seed(1, Verbosity::Silent), run_seed(1, Verbosity::Heartbeats));
}
