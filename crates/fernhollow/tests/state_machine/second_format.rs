//! Repeats the other tests in format 2, in which the logs of earlier versions replay.

use std::process::Command;

use crate::fixture::CURRENT_FORMAT;

const FORMAT_VARIABLE: &str = "LEDGER_TEST_FORMAT";

/// The modules and tests of rules that a later format introduced.
const LATER_FORMAT_TESTS: &[&str] = &[
    "crowded_ids::",
    "jobs::",
    "past_writes::",
    "payment_model::",
    "payments::",
    "space::",
    "staging::",
    "statements::",
    "write_times::",
    "deletion::unfinished_deletion_finds_its_transfer_after_a_later_one_has_freed_it",
    "deletion::deletion_of_a_whole_chunk_finds_its_transfer_without_the_archive",
    "deletion::only_the_latest_deletion_results_are_kept",
    "history::last_deleted_transfer_outlives_its_record_and_later_deletions",
    "history::time_boundary_ignores_a_deleted_write_without_transfers",
    "window::current_id_is_accepted_at_the_time_of_an_archived_future_id",
];

/// Returns the format of a new `TestLedger`.
pub(crate) fn get_default_format() -> u32 {
    std::env::var(FORMAT_VARIABLE).map_or(CURRENT_FORMAT, |format| format.parse().unwrap())
}

#[test]
fn other_tests_pass_in_the_second_format() {
    let mut command = Command::new(std::env::current_exe().unwrap());
    // The simulator selects its own format.
    for name in ["second_format::", "simulation::"].iter().chain(LATER_FORMAT_TESTS) {
        command.args(["--skip", name]);
    }
    let output = command.env(FORMAT_VARIABLE, "2").output().unwrap();
    assert!(
        output.status.success(),
        "a test fails in format 2; if it needs a later one, add it to LATER_FORMAT_TESTS\n{}",
        String::from_utf8_lossy(&output.stdout)
    );
}
